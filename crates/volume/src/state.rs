//! The identity and the state that a copy keeps about itself, each in a small file beside its
//! image.

mod caches;
mod stamp;

use std::io;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU32, Ordering::SeqCst};
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use serde::{Deserialize, Deserializer, Serialize};
use tidewater_device::DISK_BYTES_MAX;
use tidewater_ownership::{
    CopyId, DiskId, DiskName, DurableEpochs, Epoch, Position, Sequence, Validity,
};
use tidewater_version::{FILE_FORMAT, FILE_FORMAT_STAMPS};

pub(crate) use self::caches::Caches;
pub(crate) use self::stamp::{ImageStamp, StampFinding};
use crate::error::{Corruption, VolumeError};
pub(crate) use crate::storage::IDENTITY_FILE;
use crate::storage::{Directory, Slot, Witness, Word, reuse_or_create};

/// The file of an owner's log.
pub(crate) const LOG_FILE: &str = "log";
/// The name of the file that holds the copy's state.
pub const STATE_FILE: &str = "state";
/// An empty file which says that [`Cache::Lost`] could not be stored in the state file, or has yet to be.
///
/// A failed sync leaves the state file's page clean, so the kernel may drop it. A file's name needs
/// no sync and stays until the file system is unmounted, which [`Cache::Held`] detects by itself.
const LOSS_MARKER_FILE: &str = "lost-writes";

/// Says which copy of which disk a directory holds. Only [`crate::Volume::open_imported`] changes it. Its file is
/// written last when a copy is created, so a directory without that file holds no copy yet.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Identity {
    /// The disk that this is a copy of.
    pub disk: DiskId,
    /// That disk's name.
    pub name: DiskName,
    /// This copy's own id.
    pub copy: CopyId,
    /// A name in the copy's directory, or the absolute path of an image that is in place.
    pub image: PathBuf,
}

/// A place in a stream up to which the replica has made everything durable, so that a later stream
/// can resume from there.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checkpoint {
    /// A random number that the sender chooses each time it starts from nothing. Checkpoints of
    /// different lineages cannot be compared.
    pub lineage: u64,
    /// Rises with each checkpoint of a lineage. No stream resumes from the number 0.
    pub number: u64,
    /// The sender's position when it began the checkpoint.
    pub position: Position,
}

/// A bound that no counter reaches by counting up from zero. A higher value from a peer or a file
/// is refused, because adding to it could overflow.
pub const COUNT_MAX: u64 = u64::MAX / 2;

/// An instant of the disk of which a standby holds an exact image.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecoveryPoint {
    /// The owner's position at that instant.
    pub position: Position,
    /// Milliseconds of Unix time on the owner's clock. It is only shown to people.
    pub taken_at: u64,
}

/// The contents of the state file, which are always replaced as a whole.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct StampedState {
    state: State,
    #[serde(deserialize_with = "stamp_or_end")]
    stamp: ImageStamp,
}

/// Before format 5, the value ends where the stamp would begin.
#[expect(clippy::unnecessary_wraps, reason = "serde asks for this signature")]
fn stamp_or_end<'de, D: Deserializer<'de>>(rest: D) -> Result<ImageStamp, D::Error> {
    Ok(ImageStamp::deserialize(rest).unwrap_or_default())
}

/// What a copy keeps about itself.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct State {
    pub size_bytes: u64,
    pub epochs: DurableEpochs,
    /// A sequence number that this copy has reached as the owner. While writes are tracked, the
    /// log may be further on.
    pub sequence: Sequence,
    pub cache: Cache,
    /// The salt of the current change index, while writes are tracked.
    pub intents: Option<u64>,
    /// The salt of the log, while that may hold flushed writes which the image lacks.
    pub commits: Option<u64>,
    /// The last checkpoint that this copy made durable as a replica.
    pub checkpoint: Option<Checkpoint>,
    /// The recovery point that the image equals, before any that are in the standby's log.
    pub point: Option<RecoveryPoint>,
    pub staging: Staging,
    /// A value that the image's sync counter has durably reached, or 0 if it never had one.
    pub sync_counter: u64,
    /// The highest position from which an owner has sent data straight into the image. Like that
    /// data, it is durable only from the next checkpoint on. An owner that distrusts its image raises it too.
    pub reached: Position,
}

/// Where a copy's acknowledged writes are. It tells a restart of the agent, which loses nothing,
/// from a power cut or a failed sync, which may lose unflushed writes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Cache {
    /// All of them are on the device.
    #[default]
    Empty,
    /// Some may be only in the page cache that has this identity.
    Held(u64),
    /// Some may have been lost, or it is impossible to tell.
    Lost,
}

/// What a standby has received and keeps outside its image.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Staging {
    /// Everything is in the image.
    #[default]
    Nothing,
    /// Like [`Staging::Log`], in the files of format 3 or 4.
    Journal {
        salt: u64,
        first: u64,
        saved: Option<JournalOffset>,
    },
    /// Part of a catch-up, which is durable up to `index_bytes` of the spill's index. Once it
    /// `is_sealed`, it is complete and must be applied to the image.
    Spill {
        salt: u64,
        index_bytes: u64,
        is_sealed: bool,
    },
    /// Everything is in the image, and a cutover has made that a whole disk, although the copy has no
    /// recovery point. This lasts until the next stream starts.
    CutOver,
    /// Recovery points, in the log's segments from `first` on. Writes that follow the last point
    /// are part of a catch-up if they end by `saved`, and are otherwise dropped. A log that ends before
    /// `saved` is damaged.
    Log {
        salt: u64,
        first: u64,
        saved: Option<JournalOffset>,
    },
}

impl Staging {
    /// Returns whether everything is in the image.
    pub(crate) fn is_empty(self) -> bool {
        matches!(self, Self::Nothing | Self::CutOver)
    }
}

/// A place in a standby's log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct JournalOffset {
    pub segment: u64,
    pub bytes: u64,
}

impl State {
    /// Marks a copy whose image may lack flushed writes. Its staged writes are given up, because
    /// applying them to an older image would make one that matches no point of the disk.
    pub(crate) fn quarantine(&mut self) {
        self.intents = None;
        self.commits = None;
        if self.epochs.validity == Validity::Live {
            self.epochs.validity = Validity::Quarantined;
        }
    }

    /// Panics if an epoch, the sequence number or the size is lower than in `earlier`.
    ///
    /// The positions of the checkpoint and of the recovery point are not checked, because a replica
    /// gives them up when its staging area is damaged or its sender starts over.
    fn assert_follows(&self, earlier: &Self) {
        self.epochs.assert_follows(&earlier.epochs);
        assert!(
            self.sequence >= earlier.sequence && self.size_bytes >= earlier.size_bytes,
            "a copy's sequence number and size never fall, but {self:?} follows {earlier:?}"
        );
    }

    /// Returns the copy's position: an owner's own, a standby's recovery point, or a destination's
    /// checkpoint. A standby's checkpoints run ahead of its recovery point during a catch-up, but
    /// they do not count, because it can neither serve nor be promoted with what they cover.
    pub(crate) fn position(&self) -> Position {
        if self.epochs.won > Epoch::UNINITIALIZED {
            return Position {
                epoch: self.epochs.won,
                sequence: self.sequence,
            };
        }
        let checkpoint = self.checkpoint.map(|checkpoint| checkpoint.position);
        self.point
            .map(|point| point.position)
            .or(checkpoint)
            .unwrap_or_default()
    }
}

/// What the state file holds when its copy is opened.
pub(crate) struct StoredState<'a> {
    pub state: State,
    pub stamp: ImageStamp,
    pub predates_stamps: bool,
    pub witness: &'a Witness,
    pub caches: Caches,
}

/// The state file, and its last durable contents. Reading them never waits for a sync.
#[derive(Debug)]
pub(crate) struct StateFile {
    directory: Arc<dyn Directory>,
    identity: Identity,
    /// Held while the state is stored. It is `None` once the copy has been closed.
    slot: Mutex<Option<Slot<StampedState>>>,
    durable: Mutex<StampedState>,
    /// Set by the first store that fails.
    failure: OnceLock<String>,
    /// The format that the file has, or gets with the next update.
    allowed_format: AtomicU32,
    stored_format: AtomicU32,
    witness: Arc<Witness>,
    pub(crate) caches: Caches,
}

/// What an owner's image may lack, because it was put back.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Distrust {
    /// It may lack any write after this position.
    pub after: Position,
    /// Whether it may also lack what the copy had when its epoch began.
    pub has_unknown_image: bool,
}

impl StateFile {
    pub(crate) fn create(directory: &dyn Directory, state: State) -> io::Result<()> {
        let stamp = ImageStamp::Absent;
        Slot::create(
            directory,
            Path::new(STATE_FILE),
            &StampedState { state, stamp },
        )
        .map(drop)
    }

    /// Returns whether the copy in `directory` has ever won an epoch.
    pub(crate) fn has_owned(directory: &dyn Directory) -> io::Result<bool> {
        let (_, stored) = Slot::<StampedState>::open(directory, Path::new(STATE_FILE))?
            .ok_or(Corruption::StateMissing)?;
        Ok(stored.state.epochs.won > Epoch::UNINITIALIZED)
    }

    /// Durably removes what the state file of a closed copy says about its image, which a migration is about to replace.
    pub(crate) fn forget_image(directory: &dyn Directory) -> io::Result<()> {
        let name = Path::new(STATE_FILE);
        let (mut slot, mut stored) =
            Slot::<StampedState>::open(directory, name)?.ok_or(Corruption::StateMissing)?;
        if matches!(stored.stamp, ImageStamp::Seen(_)) {
            stored.stamp = ImageStamp::Absent;
        }
        stored.state.sync_counter = 0;
        slot.store_anywhere(directory, name, &stored)
    }

    /// Opens the file, and renews its stamp. Call this before the image is opened. `judge` is shown what the file
    /// held, and says how far the image is trusted.
    pub(crate) fn open(
        directory: &Arc<dyn Directory>,
        identity: &Identity,
        judge: impl FnOnce(&StoredState) -> io::Result<Option<Distrust>>,
    ) -> io::Result<Self> {
        let (
            mut slot,
            StampedState {
                mut state,
                mut stamp,
            },
        ) = Slot::open(&**directory, Path::new(STATE_FILE))?.ok_or(Corruption::StateMissing)?;
        let State {
            size_bytes,
            sequence,
            ..
        } = state;
        if size_bytes > DISK_BYTES_MAX || sequence.0 > COUNT_MAX {
            return Err(Corruption::ImpossibleState {
                size_bytes,
                sequence,
            }
            .into());
        }
        let marker = Path::new(LOSS_MARKER_FILE);
        let has_marker = directory.open(marker)?.is_some();
        let witness = Witness::open(&**directory, slot.revision())?;
        let caches = Caches::of(&**directory, identity);
        let losses = [Word::HasLostWrites, Word::HasLostBlocks];
        if has_marker || losses.iter().any(|loss| witness.get(*loss) != 0) {
            state.cache = Cache::Lost;
        }
        let stored = StoredState {
            state,
            stamp,
            predates_stamps: slot.has_older_format(),
            witness: &witness,
            caches,
        };
        if let Some(distrust) = judge(&stored)? {
            let position = distrust.after;
            // An owner shows that it is behind by knowing of more than it claims, even if its guest has never written.
            if distrust.has_unknown_image {
                let sequence = position.sequence.next();
                state.reached = state.reached.max(Position {
                    sequence,
                    ..position
                });
            }
            stamp = ImageStamp::TrustedUpTo(position);
            state.cache = Cache::Lost;
        }
        let stamp = stamp.next(&**directory, identity, &state);
        let stamped = StampedState { state, stamp };
        // What was read may be what a failed sync left in the cache. Storing it also gives the file the
        // present format before any log is written, so that an older version refuses the copy.
        witness.set(Word::StateBegun, slot.revision() + 1);
        slot.store_anywhere(&**directory, Path::new(STATE_FILE), &stamped)?;
        witness.set(Word::StateSynced, slot.revision());
        witness.set(Word::HasLostWrites, 0);
        if has_marker {
            directory.remove(marker)?;
            directory.sync()?;
        }
        Ok(Self {
            directory: Arc::clone(directory),
            identity: identity.clone(),
            allowed_format: slot.format().into(),
            stored_format: slot.format().into(),
            slot: Mutex::new(Some(slot)),
            durable: Mutex::new(stamped),
            failure: OnceLock::new(),
            witness,
            caches,
        })
    }

    pub(crate) fn witness(&self) -> &Arc<Witness> {
        &self.witness
    }

    pub(crate) fn get(&self) -> State {
        self.durable.lock().state
    }

    pub(crate) fn stamp(&self) -> ImageStamp {
        self.durable.lock().stamp
    }

    fn stamped(&self, state: State) -> StampedState {
        let stamp = self.stamp().next(&*self.directory, &self.identity, &state);
        StampedState { state, stamp }
    }

    /// Stores the state again if the image has changed since, unless the copy has been closed or has failed.
    pub(crate) fn renew_stamp(&self) -> io::Result<()> {
        match self
            .slot
            .lock()
            .as_mut()
            .filter(|_| self.failure().is_none())
        {
            Some(slot) if self.stamped(self.get()).stamp != self.stamp() => {
                self.store(slot, self.get())
            }
            _ => Ok(()),
        }
    }

    /// Returns why the copy must change nothing more until it is opened anew.
    pub(crate) fn failure(&self) -> Option<&str> {
        self.failure.get().map(String::as_str)
    }

    /// Makes `change` durable. A change that alters nothing costs no I/O.
    ///
    /// After an error the device may hold the old state or the new one, so no file that either
    /// state refers to may change. The copy cannot sync its image after such an error either. So
    /// every later state says [`Cache::Lost`], and none can overwrite an earlier attempt to store
    /// that.
    pub(crate) fn update(&self, change: impl FnOnce(&mut State)) -> io::Result<()> {
        let mut slot = self.slot.lock();
        let mut state = self.get();
        change(&mut state);
        if self.failure().is_some() {
            state.cache = Cache::Lost;
        }
        let stored = self.get();
        if state == stored {
            return Ok(());
        }
        let Some(slot) = &mut *slot else {
            // A copy that could not be flushed when it was closed may still learn of a failed sync.
            if matches!(stored.cache, Cache::Held(_)) && state.cache == Cache::Lost {
                self.create_loss_marker();
            }
            return Err(VolumeError::Closed.into());
        };
        state.assert_follows(&stored);
        self.store(slot, state)
    }

    /// Stores the state again as it is.
    pub(crate) fn rewrite(&self) -> io::Result<()> {
        let mut slot = self.slot.lock();
        // After a failure the file may hold a later state, which must not be overwritten.
        let slot = slot.as_mut().filter(|_| self.failure().is_none());
        self.store(slot.ok_or(VolumeError::Closed)?, self.get())
    }

    /// Durably gives the file at least this `format`, so that a release which does not know it refuses the copy. It
    /// fails for [`FILE_FORMAT`] while the host may still go back to the previous release.
    pub(crate) fn raise_format(&self, format: u32) -> io::Result<()> {
        if format >= FILE_FORMAT && !self.has_newest_format() {
            let why = "this needs `tidewater upgrade finish`";
            return Err(io::Error::new(io::ErrorKind::Unsupported, why));
        }
        let mut slot = self.slot.lock();
        let slot = slot.as_mut().filter(|_| self.failure().is_none());
        let slot = slot.ok_or(VolumeError::Closed)?;
        match slot.raise_format(format) {
            true => self.store(slot, self.get()),
            false => Ok(()),
        }
    }

    /// Gives the file at least this `format` with its next update. This never waits for I/O.
    pub(crate) fn allow_format(&self, format: u32) {
        self.allowed_format.fetch_max(format, SeqCst);
    }

    /// Whether a file that the next update names may have a layout which the previous release does not know.
    pub(crate) fn has_newest_format(&self) -> bool {
        self.allowed_format.load(SeqCst) >= FILE_FORMAT
    }

    /// Whether a log that the next update names may have stamps.
    pub(crate) fn allows_stamps(&self) -> bool {
        self.allowed_format.load(SeqCst) >= FILE_FORMAT_STAMPS
    }

    /// Whether a release that does not know `format` is sure to refuse the copy. This never waits for I/O.
    pub(crate) fn has_stored_format(&self, format: u32) -> bool {
        self.stored_format.load(SeqCst) >= format
    }

    fn store(&self, slot: &mut Slot<StampedState>, state: State) -> io::Result<()> {
        slot.raise_format(self.allowed_format.load(SeqCst));
        let stamped = self.stamped(state);
        self.witness.set(Word::StateBegun, slot.revision() + 1);
        slot.store(&stamped).inspect_err(|error| {
            self.failure
                .get_or_init(|| format!("storing the copy's state failed: {error}"));
            if state.cache == Cache::Lost {
                self.create_loss_marker();
            }
        })?;
        self.witness.set(Word::StateSynced, slot.revision());
        *self.durable.lock() = stamped;
        self.stored_format.store(slot.format(), SeqCst);
        Ok(())
    }

    /// Raises [`State::reached`], and writes the state without a sync.
    pub(crate) fn raise_reached(&self, position: Position) -> io::Result<()> {
        // This saves waiting for an update that is being synced.
        if self.get().reached >= position {
            return Ok(());
        }
        self.update_without_sync(|state| state.reached = state.reached.max(position))
    }

    /// Takes from `log` how far a standby's stored log is durable, and writes the state without a sync.
    pub(crate) fn note_log_end(&self, log: Staging) -> io::Result<()> {
        self.update_without_sync(|state| {
            if let Staging::Log { salt, saved, .. } = &mut state.staging
                && let Staging::Log {
                    salt: same,
                    saved: end,
                    ..
                } = log
                && *salt == same
            {
                *saved = end.max(*saved);
            }
        })
    }

    /// Makes a change that survives a crash of the agent, and is durable from the next update on.
    fn update_without_sync(&self, change: impl FnOnce(&mut State)) -> io::Result<()> {
        let mut slot = self.slot.lock();
        let slot = slot.as_mut().ok_or(VolumeError::Closed)?;
        let mut state = self.get();
        change(&mut state);
        // After a failure the file may hold a later state, which must not be overwritten.
        if state != self.get() && self.failure().is_none() {
            let stamp = self.stamp();
            self.witness.set(Word::StateBegun, slot.revision() + 1);
            slot.store_without_sync(&StampedState { state, stamp })?;
            self.durable.lock().state = state;
        }
        Ok(())
    }

    /// Waits for an update that is under way, and refuses every later change.
    pub(crate) fn close(&self) {
        *self.slot.lock() = None;
    }

    /// Fails if the copy has been closed. It may wait for a sync.
    pub(crate) fn check_open(&self) -> io::Result<()> {
        match *self.slot.lock() {
            Some(_) => Ok(()),
            None => Err(VolumeError::Closed.into()),
        }
    }

    /// Leaves [`LOSS_MARKER_FILE`] for the next opening of the copy, unless it is there already.
    fn create_loss_marker(&self) {
        self.witness.set(Word::HasLostWrites, 1);
        let marker = Path::new(LOSS_MARKER_FILE);
        if let Err(error) = reuse_or_create(&*self.directory, marker) {
            tracing::error!(%error, "cannot record that unflushed writes may have been lost");
        }
    }
}

/// Leaves [`LOSS_MARKER_FILE`] in `directory`, unless it is there already or there is no room for it.
pub(crate) fn mark_loss(directory: &dyn Directory) {
    let marker = Path::new(LOSS_MARKER_FILE);
    let create = || directory.create(marker);
    if !matches!(directory.open(marker), Ok(Some(_)))
        && let Err(error) = directory.reserve().spend_without_waiting(0, create)
    {
        tracing::error!(%error, "cannot record that unflushed writes may have been lost");
    }
}
