//! A copy's life: made, opened after a crash, tracked, and closed.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::{Mutex, RwLock};
use tidewater_ownership::{
    Attachments, CopyId, DurableEpochs, Epoch, FileEvidence, Position, ReplicaAhead,
    RestartHistory, Sequence, StartGrounds,
};

use crate::attachments::AttachmentsFile;
use crate::gate::Gate;
use crate::history::HistoryFile;
use crate::image::Image;
use crate::io_wait::IoWaitTime;
use crate::notes::NotesFile;
use crate::replica::Replica;
use crate::state::{Cache, IDENTITY_FILE, Identity, State, StateFile};
use crate::storage::{Directory, File, Slot};
use crate::sync_ack::SyncAckWaiter;
use crate::tracking::{Backpressure, Tracker};
use crate::units::block_count;
use crate::write_op::WriteOp;

const SEED_FILE: &str = "seed";

#[derive(Debug)]
pub struct Volume {
    identity: Identity,
    directory: Arc<dyn Directory>,
    state: Arc<StateFile>,
    history: HistoryFile,
    notes: NotesFile,
    image: Arc<Image>,
    replica: Replica,
    gate: Gate,
    attachments: AttachmentsFile,
    sync_acks: SyncAckWaiter,
    pub(crate) backpressure: Arc<Backpressure>,
    /// The lock is never held over I/O, because the agent's deciding thread takes it.
    tracker: RwLock<Option<Arc<Tracker>>>,
    /// Each edit holds this for reading, so that tracking cannot start or stop in the middle of one.
    pub(crate) write_barrier: RwLock<()>,
    /// Held while tracking starts or stops, and while the sequence advances without it.
    switching: Mutex<()>,
    open_id: u64,
    lost_writes: bool,
    written_since_bump: AtomicBool,
    pub(crate) flushed_since_bump: AtomicBool,
    writes: AtomicU64,
    /// How many of `writes` have been flushed, and then followed by a batch for the sync standby.
    writes_marked: AtomicU64,
    written_bytes: AtomicU64,
    pub(crate) flushes: AtomicU64,
    pub(crate) requests: AtomicU64,
    pub(crate) io_wait: IoWaitTime,
}

/// What guests have asked of a copy since it was opened.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Activity {
    pub writes: u64,
    pub written_bytes: u64,
    /// Writes with FUA count too.
    pub flushes: u64,
    /// Of every kind.
    pub requests: u64,
    /// For how long any of them was waiting for the device, or for a mirror.
    pub waited: Duration,
}

impl Volume {
    /// Makes a copy in `directory`. An image that is there already is kept as it is.
    pub fn create(
        directory: Arc<dyn Directory>,
        identity: &Identity,
        size_bytes: u64,
    ) -> io::Result<Self> {
        let image = match open_image(&*directory, identity)? {
            Some(image) => image,
            None if identity.image.is_relative() => directory.create(&identity.image)?,
            None => return Err(io::ErrorKind::NotFound.into()),
        };
        if image.length()? != size_bytes {
            image.set_length(size_bytes)?;
        }
        image.sync()?;
        StateFile::create(
            &*directory,
            State {
                size_bytes,
                ..State::default()
            },
        )?;
        Slot::create(&*directory, Path::new(IDENTITY_FILE), identity)?;
        Self::open(directory)?.ok_or_else(|| io::ErrorKind::NotFound.into())
    }

    /// Which copy `directory` holds, if any.
    pub fn identify(directory: &dyn Directory) -> io::Result<Option<Identity>> {
        Ok(Slot::open(directory, Path::new(IDENTITY_FILE))?.map(|(_, identity)| identity))
    }

    /// Opens the copy in `directory`, if there is one, and finishes what a crash interrupted.
    /// Its gate is closed.
    pub fn open(directory: Arc<dyn Directory>) -> io::Result<Option<Self>> {
        let Some(identity) = Self::identify(&*directory)? else {
            return Ok(None);
        };
        // A process that died while making this copy may have left its names only in the cache.
        directory.sync()?;
        let history = HistoryFile::open(&directory, &identity)?;
        let state = Arc::new(StateFile::open(&directory)?);
        let State {
            size_bytes, cache, ..
        } = state.get();
        let file = open_image(&*directory, &identity)?;
        let Some(file) = file.filter(|file| file.length().is_ok_and(|bytes| bytes >= size_bytes))
        else {
            let image = identity.image.display();
            let message = format!("{image} is missing, or has been cut short");
            return Err(io::Error::new(io::ErrorKind::InvalidData, message));
        };
        let kept = match cache {
            Cache::Empty => true,
            Cache::Held(_) => cache == cache_of(&*directory, &identity),
            Cache::Lost => false,
        };
        if !kept {
            state.update(|state| state.cache = Cache::Lost)?;
            // Pages whose writing failed look clean. What is served must be what the device has.
            file.evict(0..size_bytes);
        }
        let mut image = Image::new(file, size_bytes, Some(Arc::clone(&state)));
        if directory.shares_space_with(&identity.image)? {
            image = image.with_reserve(directory.reserve());
        }
        let image = Arc::new(image);
        let replica = Replica::recover(&directory, &state, &image)?;
        if replica.point().is_none()
            && state.get().epochs.won == Epoch::UNINITIALIZED
            && let Err(error) = open_seed(&*directory, &replica)
        {
            tracing::warn!(%error, "cannot reuse the imported image, so its blocks will be sent");
        }
        let backpressure = Arc::new(Backpressure::default());
        let (attachments, stored_attachments) = AttachmentsFile::open(&*directory)?;
        let tracker = Tracker::recover(
            &directory,
            &state,
            &image,
            &backpressure,
            history.evidence(),
        )?;
        Ok(Some(Self {
            open_id: directory.salt()?,
            notes: NotesFile::open(&directory)?,
            lost_writes: state.get().cache == Cache::Lost,
            tracker: RwLock::new(tracker),
            write_barrier: RwLock::new(()),
            identity,
            directory,
            state,
            history,
            image,
            replica,
            backpressure,
            gate: Gate::new(stored_attachments),
            attachments,
            sync_acks: SyncAckWaiter::default(),
            switching: Mutex::new(()),
            written_since_bump: false.into(),
            flushed_since_bump: false.into(),
            writes: 0.into(),
            writes_marked: 0.into(),
            written_bytes: 0.into(),
            flushes: 0.into(),
            requests: 0.into(),
            io_wait: IoWaitTime::default(),
        }))
    }

    /// Lets a new replica take from the imported image at `path` the blocks that the sender's
    /// hashes vouch for, until it has a point or owns the disk. The path is stored, because the
    /// copy that knew it is deleted long before the replica has been filled.
    pub fn seed_from(&self, path: &Path) -> io::Result<()> {
        Slot::create(&*self.directory, Path::new(SEED_FILE), &path.to_path_buf())?;
        open_seed(&*self.directory, &self.replica)
    }

    pub fn identity(&self) -> &Identity {
        &self.identity
    }

    pub fn size_bytes(&self) -> u64 {
        self.image.size_bytes()
    }

    pub fn image(&self) -> &Image {
        &self.image
    }

    pub fn replica(&self) -> &Replica {
        &self.replica
    }

    pub fn gate(&self) -> &Gate {
        &self.gate
    }

    pub fn sync_acks(&self) -> &SyncAckWaiter {
        &self.sync_acks
    }

    pub fn backpressure(&self) -> &Backpressure {
        &self.backpressure
    }

    pub fn tracker(&self) -> Option<Arc<Tracker>> {
        self.tracker.read().clone()
    }

    pub fn epochs(&self) -> DurableEpochs {
        self.state.get().epochs
    }

    /// Whether acknowledged, unflushed writes may have been lost, before this copy was opened or
    /// through a failed sync since.
    pub fn lost_writes(&self) -> bool {
        self.lost_writes || self.state.get().cache == Cache::Lost || self.image.failure().is_some()
    }

    pub fn activity(&self) -> Activity {
        Activity {
            writes: self.writes.load(Ordering::Relaxed),
            written_bytes: self.written_bytes.load(Ordering::Relaxed),
            flushes: self.flushes.load(Ordering::Relaxed),
            requests: self.requests.load(Ordering::Relaxed),
            waited: self.io_wait.total() + self.backpressure.held(),
        }
    }

    /// Whether writes that were acknowledged from the cache are piling up there.
    pub fn is_sync_overdue(&self) -> bool {
        self.tracker()
            .is_some_and(|tracker| tracker.is_sync_overdue())
    }

    /// Where this copy will be after a power cut, at the least.
    pub fn durable_position(&self) -> Position {
        self.state
            .get()
            .position()
            .max(self.replica.durable_position())
    }

    /// The furthest that this copy knows the disk to have got, whether or not it has all of that.
    pub fn highest_known_position(&self) -> Position {
        let checkpoint = self
            .replica
            .checkpoint()
            .map(|checkpoint| checkpoint.position);
        let point = self.replica.point().map(|point| point.position);
        self.durable_position()
            .max(checkpoint.max(point).unwrap_or_default())
    }

    /// Random, for each time that the copy is opened. Within one, it never loses ground.
    pub fn open_id(&self) -> u64 {
        self.open_id
    }

    /// What has happened to this copy's files since it last won an epoch or took a stream.
    pub fn file_evidence(&self) -> FileEvidence {
        self.history.evidence()
    }

    /// What an owner presents to a replica, for [`Volume::admit_owner`].
    pub fn restart_history(&self) -> RestartHistory {
        self.history.restarts()
    }

    /// Call when an owner that has just been opened is about to claim an epoch. Once it has won
    /// one, its history says that it went on from the position at which it is now.
    pub fn begin_restart(&self, grounds: StartGrounds) {
        self.history.begin_restart(self.durable_position(), grounds);
    }

    /// Decides whether an owner with this `history` may write to this replica, and if so stores the
    /// history. Call between streams.
    pub fn admit_owner(&self, history: RestartHistory) -> io::Result<Result<(), ReplicaAhead>> {
        if let Err(ahead) = history.check_replica(self.highest_known_position()) {
            return Ok(Err(ahead));
        }
        self.history.confirm(history).map(Ok)
    }

    /// Stores `memory`. Winning an epoch also ends the last one's doubts about the cache.
    pub fn persist_epochs(&self, epochs: DurableEpochs) -> io::Result<()> {
        epochs.assert_follows(&self.epochs());
        if epochs.won > self.epochs().won {
            self.history.record_win(epochs.won)?;
        }
        self.state.update(|state| {
            if epochs.won > state.epochs.won {
                state.cache = self.cache();
            }
            state.epochs = epochs;
        })
    }

    /// Notes, before a standby acknowledges unsynced writes, which cache will hold them.
    pub fn rely_on_cache(&self) -> io::Result<()> {
        self.state.update(|state| state.cache = self.cache())
    }

    /// Makes the disk's attachments durable, so that the gate knows them when the copy is next
    /// opened.
    pub fn store_attachments(&self, attachments: &Attachments) -> io::Result<()> {
        self.attachments.store(&*self.directory, attachments)
    }

    /// What this copy remembers for a registry that is restored from a backup.
    pub fn notes(&self) -> &NotesFile {
        &self.notes
    }

    /// Whether [`Volume::bump_durable_sequence`] has anything to do.
    pub fn needs_sequence_bump(&self) -> bool {
        self.written_since_bump.load(Ordering::Relaxed)
            || (self.flushed_since_bump.load(Ordering::Relaxed) && self.gate.is_open())
    }

    /// Stores a higher sequence number if the guest has written or flushed since the last call.
    ///
    /// The agent calls this before each report, and the controller and the replicas remember the
    /// number. A snapshot of this directory from before the write or the flush has a lower one, so
    /// it is recognized if it is ever put back. A flush counts too, because a snapshot of the block
    /// device may hold a write's sequence number and yet lack its data until the flush.
    pub fn bump_durable_sequence(&self) -> io::Result<()> {
        let _switching = self.switching.lock();
        let has_written = self.written_since_bump.swap(false, Ordering::Relaxed);
        let has_flushed = self.flushed_since_bump.swap(false, Ordering::AcqRel);
        if !has_written && !has_flushed {
            return Ok(());
        }
        self.store_higher_sequence(has_flushed).inspect_err(|_| {
            self.written_since_bump
                .fetch_or(has_written, Ordering::Relaxed);
            self.flushed_since_bump
                .fetch_or(has_flushed, Ordering::Relaxed);
        })
    }

    fn store_higher_sequence(&self, has_flushed: bool) -> io::Result<()> {
        let Some(tracker) = self.tracker() else {
            return self
                .state
                .update(|state| state.sequence = state.sequence.next());
        };
        let newest = tracker.newest_sequence();
        tracker.apply_staged()?;
        // Recovery from a snapshot can find one batch more than the newest: a write that reached the
        // stage's file, but was refused or not yet answered. A flush must get past that batch too.
        if has_flushed && !self.add_batches(&tracker, newest.through(newest.next()))? {
            self.flushed_since_bump.store(true, Ordering::Relaxed);
        }
        let sequence = tracker.applied_sequence();
        self.state
            .update(|state| state.sequence = state.sequence.max(sequence))
    }

    /// Flushes for a guest, and returns a sequence that covers the writes which were flushed.
    ///
    /// With a sync standby, the position then rises past any that a snapshot of the device from
    /// before the flush could show. Once the standby has that position, it recognizes such a
    /// snapshot. Otherwise it would take it for a power cut, and give up the flushed writes.
    pub(crate) fn flush_for_guest(&self) -> io::Result<Sequence> {
        let writes = self.writes.load(Ordering::Acquire);
        self.flush()?;
        let Some(tracker) = self.tracker() else {
            return Ok(Sequence::ZERO);
        };
        let flushed = tracker.newest_sequence();
        if self.sync_acks.standby().is_some() && self.writes_marked.load(Ordering::Acquire) < writes
        {
            let recoverable = tracker.highest_recoverable_sequence();
            tracker.apply_staged()?;
            if self.add_batches(&tracker, tracker.applied_sequence().through(recoverable))? {
                self.writes_marked.fetch_max(writes, Ordering::AcqRel);
            }
        }
        Ok(flushed)
    }

    /// Commits a batch after each sequence in `after`, which must start at a committed one. A batch
    /// is empty if the guest has not written meanwhile. Returns `false` if the gate was closed.
    fn add_batches(
        &self,
        tracker: &Tracker,
        after: impl Iterator<Item = Sequence>,
    ) -> io::Result<bool> {
        for applied in after {
            // A handoff relies on the sequence standing still once the gate has drained. So a
            // batch is added from inside the gate, as a write's would be.
            let Some(permit) = self.gate.try_enter() else {
                return Ok(false);
            };
            let write_barrier = self.write_barrier.read();
            tracker.require_batch_after(applied);
            drop(write_barrier);
            drop(permit);
            tracker.apply_staged()?;
        }
        Ok(true)
    }

    /// Starts tracking writes, unless that is under way, and runs `with` before it can stop.
    pub fn track<T>(&self, with: impl FnOnce(&Arc<Tracker>) -> io::Result<T>) -> io::Result<T> {
        let _switching = self.switching.lock();
        self.state.check_open()?;
        self.image.check()?;
        let tracker = match self.tracker() {
            Some(tracker) => tracker,
            None => {
                let tracker = Tracker::create(
                    &self.directory,
                    &self.state,
                    &self.image,
                    &self.backpressure,
                )?;
                let _no_writes = self.write_barrier.write();
                self.tracker.write().insert(tracker).clone()
            }
        };
        with(&tracker)
    }

    /// Forgets what is owed to every peer but `kept`. With no peer left, tracking stops.
    pub fn track_only(&self, kept: &[CopyId]) -> io::Result<()> {
        let _switching = self.switching.lock();
        let Some(tracker) = self.tracker() else {
            return Ok(());
        };
        if tracker.retain_peer_trackers(kept)? == 0 {
            tracker.apply_staged()?;
            let no_writes = self.write_barrier.write();
            tracker.stop()?;
            *self.tracker.write() = None;
            drop(no_writes);
            tracker.remove_files();
        }
        Ok(())
    }

    /// Adds zeroes at the end. Guests may go on, but no stream may be running.
    ///
    /// The files grow first and the stored size next, so a crash leaves either size, whole. Peers
    /// need no new record: to a backlog, the new blocks are some that its first pass has yet to reach.
    pub fn grow(&self, size_bytes: u64) -> io::Result<()> {
        let _switching = self.switching.lock();
        assert!(size_bytes >= self.size_bytes(), "a disk never shrinks");
        self.state.check_open()?;
        self.image.lengthen(size_bytes)?;
        self.replica.grow(size_bytes, || {
            self.state.update(|state| state.size_bytes = size_bytes)?;
            for peer_tracker in self
                .tracker()
                .iter()
                .flat_map(|tracker| tracker.peer_trackers())
            {
                peer_tracker.backlog().grow(block_count(size_bytes));
            }
            self.image.grow(size_bytes);
            Ok(())
        })
    }

    /// Answers every request with an error from now on, those that wait included.
    pub fn refuse(&self) {
        self.gate.refuse();
        self.sync_acks.abandon();
        self.backpressure.release();
    }

    /// Flushes the copy and records whether any write was lost. The gate must be drained for good.
    ///
    /// Afterwards the copy's small files refuse every change, even if this fails. The directory may
    /// then be opened anew, and a thread that was stalled must not put older state over the new.
    pub fn close(&self) -> io::Result<()> {
        let _switching = self.switching.lock();
        self.attachments.close();
        self.notes.close();
        self.history.close();
        let result = self.flush_and_record_losses();
        self.state.close();
        result
    }

    fn flush_and_record_losses(&self) -> io::Result<()> {
        self.replica.disconnect_readers();
        let flushed = self
            .replica
            .reset_to_last_point()
            .and_then(|()| self.flush());
        if let Some(tracker) = self.tracker() {
            if let Err(error) = tracker.record_sync() {
                tracing::warn!(%error, "cannot log the last sync, so more blocks will be sent again");
            }
            tracker.halt();
        }
        let unreported = self.lost_writes && self.state.get().cache == Cache::Lost;
        if self.image.failure().is_some() || unreported {
            self.state.update(|state| state.cache = Cache::Lost)?;
        } else if flushed.is_ok() {
            self.state.update(|state| state.cache = Cache::Empty)?;
        }
        flushed
    }

    fn cache(&self) -> Cache {
        let is_sound = self.image.failure().is_none();
        if is_sound {
            cache_of(&*self.directory, &self.identity)
        } else {
            Cache::Lost
        }
    }

    pub(crate) fn count_write(&self, write: &WriteOp) {
        self.written_since_bump.store(true, Ordering::Relaxed);
        if !write.payload().is_empty() {
            self.image.record_write(write.blocks());
        }
        self.writes.fetch_add(1, Ordering::Relaxed);
        self.written_bytes
            .fetch_add(write.payload().len() as u64, Ordering::Relaxed);
    }
}

/// Gives `replica` the image that was named to [`Volume::seed_from`], if there was one and it still
/// exists. It may have changed since, which is safe because only blocks with the right hash are used.
fn open_seed(directory: &dyn Directory, replica: &Replica) -> io::Result<()> {
    if let Some((_, path)) = Slot::<PathBuf>::open(directory, Path::new(SEED_FILE))?
        && let Some(file) = directory.open(&path)?
    {
        let size_bytes = file.length()?;
        replica.set_seed(&Arc::new(Image::new(file, size_bytes, None)));
    }
    Ok(())
}

fn cache_of(directory: &dyn Directory, identity: &Identity) -> Cache {
    let image = directory.cache_identity(&identity.image);
    let staging = directory.cache_identity(Path::new(IDENTITY_FILE));
    image.zip(staging).map_or(Cache::Lost, |(image, staging)| {
        Cache::Held(image ^ staging.rotate_left(1))
    })
}

/// Opens a copy's image. An imported image is also locked, because other programs know its path.
fn open_image(directory: &dyn Directory, identity: &Identity) -> io::Result<Option<Arc<dyn File>>> {
    let Some(file) = directory.open(&identity.image)? else {
        return Ok(None);
    };
    if identity.image.is_absolute() {
        file.lock_for(identity.copy).map_err(|error| {
            let image = identity.image.display();
            io::Error::new(error.kind(), format!("cannot lock {image}: {error}"))
        })?;
    }
    Ok(Some(file))
}
