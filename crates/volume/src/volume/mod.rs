//! The life cycle of a copy: creation, recovery after a crash, change tracking, growth and closing.

mod attributes;
mod backups;
mod committing;
mod eager_flush;
mod evidence;
mod guest;
mod heritage;
mod image_file;
mod interrupted;
mod last_run;
pub(crate) mod last_write;
pub(crate) mod migration;
mod missing_writes;
mod revert;
mod sequence;
mod snapshot_transfer;
mod snapshots;
mod stored_backups;
mod succession;
mod tails;

use std::collections::BTreeMap;
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use parking_lot::{Mutex, MutexGuard, RwLock};
use tidewater_ownership::{
    Attachments, BackupId, CopyId, DurableEpochs, Epoch, Position, Validity,
};
use tidewater_waits::{Cause, Waits};
use tokio::sync::Semaphore;

pub use self::backups::ChangedBlocks;
use self::committing::Commits;
use self::eager_flush::EagerFlush;
use self::guest::BLOCKING_JOBS_MAX;
pub use self::guest::Staging;
pub use self::heritage::Heritage;
use self::last_write::LastWrite;
pub use self::migration::Migration;
pub use self::missing_writes::MissingWrites;
pub use self::revert::RevertStep;
pub use self::snapshot_transfer::{AnchorState, SnapshotOffer, SnapshotReceiver, SnapshotSender};
pub use self::stored_backups::OpenBackup;
pub use self::succession::Succession;
use crate::attachments::AttachmentsFile;
use crate::differences::DifferencesFile;
use crate::gate::Gate;
use crate::history::{Opener, remove_history};
use crate::image::{Image, UnreadableBlocks};
use crate::io_wait::IoWaits;
use crate::legacy::in_place;
use crate::notes::NotesFile;
use crate::plain_writer::PlainWriterFile;
use crate::provenance::{DoubtFile, FileHistory, Fit, Verdict, closed};
use crate::replica::Replica;
use crate::state::{Cache, Checkpoint, IDENTITY_FILE, Identity, State, StateFile, mark_loss};
use crate::storage::{Directory, Piece, Slot, Witness, Word, block_on, free_memory};
use crate::sync_ack::SyncAckWaiter;
use crate::tracking::{Backpressure, Tracker};
use crate::uncompared::UncomparedStandbys;
use crate::units::{BLOCK_BYTES, BlockRange, block_count};
use crate::write_op::WriteOp;

/// One open copy of a disk, which is a directory with an image and some small files.
///
/// The agent gets a volume from [`Volume::create`] or [`Volume::open`], and shares it between
/// threads. The volume decides nothing about ownership. The agent stores the epochs that its state
/// machine chooses with [`Volume::persist_epochs`], and opens the [`Gate`] once the copy has won
/// one. Guests then call [`Volume::execute`], and each stream to a peer starts with
/// [`Volume::track`]. A copy that does not own the disk is written through [`Volume::replica`]
/// instead.
///
/// These things must stay true:
///
/// - A write is either staged through the tracker or made directly in the image. Tracking never
///   starts or stops in the middle of one.
/// - The stored epochs, sequence number and size never fall.
/// - If an acknowledged write may have been lost, [`Volume::lost_writes`] says so, even after a
///   restart.
/// - After [`Volume::close`], the copy's small files no longer change.
#[derive(Debug)]
pub struct Volume {
    identity: Identity,
    pub(crate) directory: Arc<dyn Directory>,
    /// The device that holds the directory.
    drive: Option<(u32, u32)>,
    pub(crate) state: Arc<StateFile>,
    pub(crate) doubt: DoubtFile,
    pub(crate) copied_from: Option<in_place::CopiedFrom>,
    notes: NotesFile,
    unreadable: Arc<UnreadableBlocks>,
    differences: DifferencesFile,
    uncompared: UncomparedStandbys,
    pub(crate) last_write: LastWrite,
    pub(crate) image: Arc<Image>,
    replica: Replica,
    /// The backups that have a file, by its number. The lock is held while those change.
    backup_files: Mutex<BTreeMap<usize, BackupId>>,
    restored_backups: Mutex<Vec<(BackupId, OpenBackup)>>,
    snapshot_notes: snapshots::SnapshotNotes,
    gate: Gate,
    attachments: AttachmentsFile,
    plain_writer: PlainWriterFile,
    sync_acks: SyncAckWaiter,
    pub(crate) eager_flush: EagerFlush,
    pub(crate) backpressure: Arc<Backpressure>,
    /// Present while writes are tracked. The lock is never held over I/O, because the agent's
    /// thread for ownership decisions takes it.
    tracker: RwLock<Option<Arc<Tracker>>>,
    /// Whether [`Volume::track`] starts the tracker's task.
    starts_tasks: AtomicBool,
    /// Each write holds this for reading, so that tracking cannot start or stop in the middle of
    /// one.
    pub(crate) write_barrier: RwLock<()>,
    /// Held while tracking starts or stops, while the sequence number is bumped, and while the copy
    /// grows or is closed.
    switching: Mutex<()>,
    open_id: u64,
    /// Whether the state file recorded a possible loss when the copy was opened, and no stream has
    /// made that good since.
    lost_writes: AtomicBool,
    /// Whether the copy has won an epoch since it was opened, and so has told the registry of any such loss.
    has_won: AtomicBool,
    /// Whether the image was found to be older than the state file when the copy was opened.
    is_image_rolled_back: bool,
    /// Whether the guest has written since the last [`Volume::bump_durable_sequence`].
    written_since_bump: AtomicBool,
    /// Whether the copy has been flushed since then.
    pub(crate) flushed_since_bump: AtomicBool,
    pub(crate) writes: AtomicU64,
    /// How many of `writes` have been flushed, and then followed by a batch for the sync standby.
    writes_marked: AtomicU64,
    written_bytes: AtomicU64,
    flushes: AtomicU64,
    commits: Commits,
    pub(crate) io_wait: IoWaits,
    /// The guests' requests, and what they have waited for.
    pub waits: Waits,
    pub(crate) blocking_jobs: Arc<Semaphore>,
}

/// What guests have asked of a copy since it was opened.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Activity {
    /// The number of writes. A request of more than 1 MiB counts once for each piece.
    pub writes: u64,
    /// The data in those writes. Trims and zeroing add nothing.
    pub written_bytes: u64,
    /// The number of flushes, including writes with FUA (force unit access).
    pub flushes: u64,
}

impl Volume {
    /// Creates and opens a copy in `directory`. An image that already exists keeps its data.
    pub fn create(
        directory: Arc<dyn Directory>,
        identity: &Identity,
        size_bytes: u64,
    ) -> io::Result<Self> {
        Self::disown_image(&*directory)?;
        Self::create_filled(directory, identity, size_bytes)
    }

    /// Like [`Volume::create`], for a [`crate::NewImage`] that has been finished, and that keeps its checksums.
    pub fn create_filled(
        directory: Arc<dyn Directory>,
        identity: &Identity,
        size_bytes: u64,
    ) -> io::Result<Self> {
        let state = State {
            size_bytes,
            ..State::default()
        };
        Self::create_with(directory, identity, state, false)
    }

    /// It `keeps_history` only if the image is known to be as its last copy left it.
    fn create_with(
        directory: Arc<dyn Directory>,
        identity: &Identity,
        state: State,
        keeps_history: bool,
    ) -> io::Result<Self> {
        let size_bytes = state.size_bytes;
        if !keeps_history {
            snapshots::distrust(&*directory)?;
            remove_history(&*directory)?;
        }
        // Only a successor goes on exporting them.
        if state.point.is_none() {
            stored_backups::distrust(&*directory)?;
        }
        let image = match image_file::open_and_lock(&*directory, identity)? {
            Some(image) => image,
            None => directory.create(&identity.image)?,
        };
        if image.length()? != size_bytes {
            image.set_length(size_bytes)?;
        }
        image.sync()?;
        StateFile::create(&*directory, state)?;
        crate::crash::point("copy-before-identity");
        Slot::create(&*directory, Path::new(IDENTITY_FILE), identity)?;
        crate::crash::point("copy-after-identity");
        Self::open_as_it_is(directory)?.ok_or_else(|| io::ErrorKind::NotFound.into())
    }

    pub(crate) fn limits(&self) -> crate::storage::Limits {
        self.directory.limits()
    }

    /// Makes sure that `directory` holds no copy, even after a power cut. Call this before removing
    /// any other file, because a copy that lacks one is taken for damaged, and may be waited for.
    pub fn erase_identity(directory: &dyn Directory) -> io::Result<()> {
        directory.remove(Path::new(IDENTITY_FILE))?;
        directory.sync()?;
        directory.release();
        for piece in Piece::ALL {
            free_memory(directory, piece);
        }
        Ok(())
    }

    /// Returns which copy `directory` holds, if any, without opening the copy.
    pub fn identify(directory: &dyn Directory) -> io::Result<Option<Identity>> {
        Slot::read(directory, Path::new(IDENTITY_FILE))
    }

    /// Opens the copy in `directory`, if there is one, and finishes whatever a crash interrupted.
    /// The copy's gate starts out closed. A copy whose image is older than its state is quarantined.
    /// One that is in an imported file needs [`Volume::open_imported`].
    pub fn open(directory: Arc<dyn Directory>) -> io::Result<Option<Self>> {
        match Self::open_as_it_is(directory)? {
            Some(volume) if volume.needs_own_image() => Err(io::ErrorKind::Unsupported.into()),
            found => Ok(found),
        }
    }

    pub(crate) fn open_as_it_is(directory: Arc<dyn Directory>) -> io::Result<Option<Self>> {
        Self::recover(Arc::clone(&directory)).inspect_err(|_| {
            // The drive may have dropped what the last process wrote, and the next would not know.
            if let Ok(Some(file)) = directory.open(Path::new(IDENTITY_FILE))
                && image_file::is_drive_doubted(&*file)
            {
                Witness::note_failed_flush(&*directory);
                mark_loss(&*directory);
            }
        })
    }

    fn recover(directory: Arc<dyn Directory>) -> io::Result<Option<Self>> {
        let Some(identity) = Self::identify(&*directory)? else {
            return Ok(None);
        };
        Succession::forget(&*directory)?;
        // A process that died while making this copy may have left its names only in the cache.
        directory.sync()?;
        in_place::tidy(&*directory, &identity);
        let (state, doubt, evidence) = evidence::open_files(&directory, &identity)?;
        let (image, verdict) = image_file::open(&directory, &identity, &state, evidence)?;
        let Verdict {
            files, writes, fit, ..
        } = verdict;
        let notes = NotesFile::open(&directory)?;
        let is_live = state.get().epochs.validity == Validity::Live;
        image.set_thick(notes.get().provisioning.is_thick() && is_live);
        // A standby's recovery may have to mark an old block as lost.
        let unreadable = Arc::new(UnreadableBlocks::open(&directory, identity.disk)?);
        image.set_unreadable(&unreadable);
        let replica = Replica::recover(&directory, identity.copy, &state, &image)?;
        if files == FileHistory::Replaced || fit != Fit::Matches {
            replica.discard_change_records()?;
        }
        if files == FileHistory::Replaced {
            replica.distrust_point()?;
        }
        let backpressure = Arc::new(Backpressure::default());
        let (attachments, stored_attachments) = AttachmentsFile::open(&*directory)?;
        let tracker = Tracker::recover(&directory, &state, &image, &backpressure, writes)?;
        if let Some(tracker) = &tracker {
            if files == FileHistory::Replaced {
                // Files that were copied while in use may not fit together either, so no backlog is trusted.
                tracker.retain_peer_trackers(&[])?;
            } else if fit == Fit::Unproven {
                tracker.distrust_backlogs()?;
            }
        } else {
            free_memory(&*directory, Piece::Writes);
        }
        let whole_disk = BlockRange::covering(0..image.size_bytes());
        let volume = Self {
            open_id: directory.salt()?,
            copied_from: in_place::CopiedFrom::load(&*directory, &state.get())?,
            drive: (directory.metadata(Path::new(IDENTITY_FILE))).map(|it| it.device),
            notes,
            unreadable,
            plain_writer: PlainWriterFile::open(&directory)?,
            differences: DifferencesFile::open(&directory)?,
            uncompared: UncomparedStandbys::open(&directory, whole_disk)?,
            last_write: LastWrite::default(),
            lost_writes: (state.get().cache == Cache::Lost).into(),
            has_won: false.into(),
            is_image_rolled_back: fit == Fit::RolledBack,
            tracker: RwLock::new(tracker),
            starts_tasks: false.into(),
            write_barrier: RwLock::new(()),
            identity,
            directory,
            state,
            doubt,
            image,
            replica,
            backup_files: Mutex::default(),
            restored_backups: Mutex::default(),
            snapshot_notes: Default::default(),
            backpressure,
            gate: Gate::new(stored_attachments),
            attachments,
            sync_acks: SyncAckWaiter::default(),
            eager_flush: EagerFlush::default(),
            switching: Mutex::new(()),
            written_since_bump: false.into(),
            flushed_since_bump: false.into(),
            writes: 0.into(),
            writes_marked: 0.into(),
            written_bytes: 0.into(),
            flushes: 0.into(),
            commits: Commits::default(),
            io_wait: IoWaits::default(),
            waits: Waits::new(Some(Cause::Drive)),
            blocking_jobs: Arc::new(Semaphore::new(BLOCKING_JOBS_MAX)),
        };
        if let Err(error) = volume.restore_snapshots() {
            tracing::warn!(%error, "cannot restore the snapshots");
        }
        if let Err(error) = volume.restore_backups() {
            tracing::warn!(%error, "cannot restore the open backups");
        }
        Ok(Some(volume))
    }

    /// Returns which disk and which copy this is.
    pub fn identity(&self) -> &Identity {
        &self.identity
    }

    /// Returns the disk's size as this copy has stored it.
    pub fn size_bytes(&self) -> u64 {
        self.image.size_bytes()
    }

    /// Returns the image. It lacks the writes that are still staged.
    pub fn image(&self) -> &Image {
        &self.image
    }

    /// Returns the interface through which an owner's stream writes to this copy.
    pub fn replica(&self) -> &Replica {
        &self.replica
    }

    /// Returns the gate that guests' requests must pass.
    pub fn gate(&self) -> &Gate {
        &self.gate
    }

    /// Returns what makes guests wait for a sync standby's acknowledgements.
    pub fn sync_acks(&self) -> &SyncAckWaiter {
        &self.sync_acks
    }

    /// Returns what delays the guest's writes while a move's mirror is too far behind.
    pub fn backpressure(&self) -> &Backpressure {
        &self.backpressure
    }

    /// Returns the tracker, if writes are being tracked for any peer.
    pub fn tracker(&self) -> Option<Arc<Tracker>> {
        self.tracker.read().clone()
    }

    /// Whether writes are tracked, and so are acknowledged before the drive has them.
    pub fn is_tracked(&self) -> bool {
        self.tracker.read().is_some()
    }

    /// Returns the epochs that were last made durable. This never waits for a sync.
    pub fn epochs(&self) -> DurableEpochs {
        self.state.get().epochs
    }

    /// Whether acknowledged, unflushed writes may have been lost, before this copy was opened or
    /// through a failed sync since. A standby's loss lasts only until [`Volume::rely_on_cache`].
    pub fn lost_writes(&self) -> bool {
        self.lost_writes.load(Ordering::Relaxed)
            || self.state.get().cache == Cache::Lost
            || self.image.failure().is_some()
    }

    /// Returns the counters of guests' requests.
    pub fn activity(&self) -> Activity {
        Activity {
            writes: self.writes.load(Ordering::Relaxed),
            written_bytes: self.written_bytes.load(Ordering::Relaxed),
            flushes: self.flushes.load(Ordering::Relaxed),
        }
    }

    /// Returns the lowest position that this copy can have after a power cut. That is zero if its
    /// image was rolled back, because nothing tells how far back it went.
    pub fn durable_position(&self) -> Position {
        if self.is_image_rolled_back {
            return Position::default();
        }
        self.state
            .get()
            .position()
            .max(self.replica.durable_position())
    }

    /// Returns the highest position that this copy knows the disk to have reached, whether or not
    /// the copy has all the data up to there.
    pub fn highest_known_position(&self) -> Position {
        let checkpoint = self
            .replica
            .checkpoint()
            .map(|checkpoint| checkpoint.position);
        let point = self.replica.point().map(|point| point.position);
        self.durable_position()
            .max(checkpoint.max(point).unwrap_or_default())
            .max(self.state.get().reached)
    }

    /// Returns a number that is chosen at random each time the copy is opened. The controller uses
    /// it to tell a report that is merely late from the report of a copy that was rolled back.
    pub fn open_id(&self) -> u64 {
        self.open_id
    }

    /// Returns whether this copy may have been rolled back. An owner's doubt ends when it wins an
    /// epoch, and a replica's as [`Volume::admit_owner`] says. This never waits for a sync.
    pub fn is_in_doubt(&self) -> bool {
        let point = self.replica.point().map(|point| point.position);
        let position = self.durable_position().max(point.unwrap_or_default());
        self.doubt.is_in_doubt(position) || self.replica.has_unproven_point()
    }

    /// Stops all work on the image of a copy that an evacuation has retired, and makes it durable, so that its
    /// host may be powered off. Nothing may write to the copy any more. A former owner gives the checkpoint that its cutover
    /// has `handed_over`, from which an [heir](Heritage) can then resume. It blocks.
    pub fn sync_retired(&self, handed_over: Option<Checkpoint>) -> io::Result<()> {
        // A standby that has been replaced goes on serving its backups.
        let has_owned = self.epochs().won > Epoch::UNINITIALIZED;
        for opener in [Opener::Owner, Opener::Backup]
            .into_iter()
            .filter(|_| has_owned)
        {
            (self.image.history()).disconnect(opener, "the disk has been evacuated from this host");
        }
        self.track_only(&[])?;
        let _switching = self.switching.lock();
        self.state.check_open()?;
        self.replica.reset_to_last_point()?;
        self.image.sync()?;
        self.store_parting(handed_over)
    }

    /// Stores that this stale copy has all that it ever held, if it has owned the disk and is in no doubt. It blocks.
    pub fn note_retirement(&self) -> io::Result<()> {
        let epochs = self.epochs();
        let has_retired = epochs.validity == Validity::Stale && epochs.won > Epoch::UNINITIALIZED;
        if !has_retired || self.is_in_doubt() || self.was_retired_whole() {
            return Ok(());
        }
        // An ordinary sync may leave out the time of the last write.
        self.image.sync_attributes()?;
        let image = self.directory.metadata(&self.identity.image);
        let modified = image.ok_or(io::ErrorKind::NotFound)?.modified;
        (self.doubt).note_retirement(self.durable_position(), modified)
    }

    /// Returns whether [`Volume::note_retirement`] has stored that. This never waits for a sync.
    pub fn was_retired_whole(&self) -> bool {
        self.doubt.was_retired_whole()
    }

    /// Returns a position that is as high as any which this owner has sent to a replica.
    pub fn sent_position(&self) -> Position {
        let mut position = self.durable_position();
        if let Some(tracker) = self.tracker() {
            position.sequence = position.sequence.max(tracker.front().logged);
        }
        position
    }

    /// Call before this replica takes a stream from an owner whose [`Volume::sent_position`] is
    /// `sent`. If the replica is in doubt, it stays so until it has reached that position.
    pub fn admit_owner(&self, sent: Position) -> io::Result<()> {
        self.doubt.end_at(sent)
    }

    /// Makes `epochs` durable. If they include a newly won epoch, this also ends the copy's
    /// doubt, and clears any loss of writes that belongs to earlier epochs.
    ///
    /// # Panics
    ///
    /// Panics unless `epochs` may follow the stored ones, as [`DurableEpochs::assert_follows`]
    /// says.
    pub fn persist_epochs(&self, epochs: DurableEpochs) -> io::Result<()> {
        epochs.assert_follows(&self.epochs());
        // A replica must not take the disk if it could not be opened again.
        let is_replica = self.epochs().won == Epoch::UNINITIALIZED;
        if is_replica && epochs.asked > self.epochs().asked && epochs.validity == Validity::Live {
            self.image.check_length()?;
        }
        let is_win = epochs.won > self.epochs().won;
        if is_win {
            self.doubt.end_at(Position {
                epoch: epochs.won,
                ..Position::default()
            })?;
        }
        self.state.update(|state| {
            if epochs.won > state.epochs.won {
                state.cache = self.cache();
            }
            state.epochs = epochs;
        })?;
        if is_win {
            let name = self.state.caches.for_witness;
            self.state.witness().set(Word::Files, name.unwrap_or(0));
        }
        self.has_won.fetch_or(is_win, Ordering::Relaxed);
        Ok(())
    }

    /// Lets the copy's files take layouts that the previous release refuses. Call this once no host can go back to that.
    /// It never waits for I/O.
    pub fn allow_newest_format(&self) {
        self.state.allow_format(tidewater_version::FILE_FORMAT);
    }

    /// Lets the copy's files take the layouts of the previous release, which those before it refuse. It never waits for I/O.
    pub fn allow_previous_format(&self) {
        (self.state).allow_format(tidewater_version::FILE_FORMAT_STAMPS);
    }

    /// Makes one small durable write that changes nothing, so that the caller can time this copy's drive. It blocks.
    pub fn try_drive(&self) -> io::Result<()> {
        self.state.rewrite()
    }

    /// Stores which page cache will hold unsynced writes. A standby calls this before it
    /// acknowledges any, so that it can tell after a restart whether they survived.
    ///
    /// The standby must have just made its stream's first recovery point durable. That point has
    /// every write that the owner has acknowledged, so it makes good any earlier loss.
    pub fn rely_on_cache(&self) -> io::Result<()> {
        self.state.update(|state| state.cache = self.cache())?;
        self.lost_writes.store(false, Ordering::Relaxed);
        Ok(())
    }

    /// Makes the disk's attachments durable, so that the gate knows them when the copy is next
    /// opened.
    pub fn store_attachments(&self, attachments: &Attachments) -> io::Result<()> {
        self.attachments.store(&*self.directory, attachments)
    }

    /// Returns the note of who writes through the disk's plain exports.
    pub fn plain_writer(&self) -> &PlainWriterFile {
        &self.plain_writer
    }

    /// Returns the facts that this copy keeps in case the registry is restored from a backup.
    pub fn notes(&self) -> &NotesFile {
        &self.notes
    }

    /// Returns the blocks of the image that are known to be unreadable.
    pub fn unreadable(&self) -> &UnreadableBlocks {
        &self.unreadable
    }

    /// Returns the list of the replicas that this owner knows to differ from it.
    pub fn differences(&self) -> &DifferencesFile {
        &self.differences
    }

    /// Returns the list of the standbys that this owner has yet to compare in the blocks which it has taken unchecked.
    pub fn uncompared(&self) -> &UncomparedStandbys {
        &self.uncompared
    }

    /// Starts tracking writes, unless they are tracked already, and runs `with` before tracking can
    /// stop again. The caller uses `with` to add its peer.
    pub fn track<T>(&self, with: impl FnOnce(&Arc<Tracker>) -> io::Result<T>) -> io::Result<T> {
        let switching = self.switching.lock();
        // A write that meets the sample waits for the drive, which one to a mirrored disk must not.
        self.withdraw_sample(&(0..u64::MAX))?;
        with(&self.start_tracking(&switching)?)
    }

    #[expect(clippy::disallowed_methods, reason = "it blocks")]
    fn start_tracking(&self, _switching: &MutexGuard<()>) -> io::Result<Arc<Tracker>> {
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
                    self.commits.wanted_log_bytes(),
                )?;
                let no_writes = self.write_barrier.write();
                *self.tracker.write() = Some(Arc::clone(&tracker));
                drop(no_writes);
                // An untracked write that is still in flight could land in what was taken for a hole.
                block_on(self.image.drained())?;
                // The peer is about to get writes whose flush left the counter for later.
                self.image.raise_sync_counter()?;
                tracker
            }
        };
        if self.starts_tasks.load(Ordering::SeqCst) {
            tracker.run_in_background()?;
        }
        Ok(tracker)
    }

    /// Makes every tracker that is created from now on run in the background, whatever it is created
    /// for. Returns the present one, which the caller must start. This never blocks.
    pub fn run_trackers_in_background(&self) -> Option<Arc<Tracker>> {
        self.starts_tasks.store(true, Ordering::SeqCst);
        self.tracker()
    }

    /// Drops the backlog of every peer that is not in `kept`. Tracking stops if nothing else needs it.
    pub fn track_only(&self, kept: &[CopyId]) -> io::Result<()> {
        self.stop_tracking_unless(|tracker| Ok(tracker.retain_peer_trackers(kept)? > 0))
    }

    /// Stops tracking writes, unless a peer, a frozen view or a guest that commits needs that.
    pub fn stop_tracking_if_unused(&self) -> io::Result<()> {
        self.stop_tracking_unless(|tracker| Ok(!tracker.peer_trackers().is_empty()))
    }

    fn stop_tracking_unless(
        &self,
        has_peers: impl FnOnce(&Tracker) -> io::Result<bool>,
    ) -> io::Result<()> {
        let _switching = self.switching.lock();
        let Some(tracker) = self.tracker() else {
            return Ok(());
        };
        if !has_peers(&tracker)? && !tracker.has_frozen_views() && !self.is_committing() {
            // This leaves little to do while the guest waits.
            tracker.apply_staged()?;
            tracker.sync_image()?;
            let no_writes = self.write_barrier.write();
            tracker.stop()?;
            *self.tracker.write() = None;
            // The change index's samples are gone, so this one must not be passed over for a busy guest.
            if let Err(error) = self.sample_last_write(|| Some(no_writes)) {
                tracing::warn!(%error, "cannot store a checksum of the last write");
            }
            tracker.remove_files();
        }
        Ok(())
    }

    /// Adds zeroes at the end of the disk. Guests may go on, but no stream may be running.
    ///
    /// The files grow before the new size is stored, so a crash leaves a complete disk of either
    /// size. The new blocks lie past every peer's scan cursor, so only an old last block that was partial
    /// has to be recorded as changed.
    pub fn grow(&self, size_bytes: u64) -> io::Result<()> {
        let _switching = self.switching.lock();
        assert!(size_bytes >= self.size_bytes(), "a disk never shrinks");
        self.state.check_open()?;
        self.image.lengthen(size_bytes)?;
        let old_bytes = self.size_bytes();
        if size_bytes > old_bytes && !old_bytes.is_multiple_of(BLOCK_BYTES) {
            let last = WriteOp::zero(old_bytes - 1..old_bytes);
            self.replica.record_change(&last)?;
            (self.tracker()).map_or(Ok(()), |tracker| {
                tracker.record_changes(&vec![last.blocks()])
            })?;
        }
        self.replica.grow(size_bytes, || {
            self.state.update(|state| state.size_bytes = size_bytes)?;
            let peer_trackers = (self.tracker()).map_or(Vec::new(), |it| it.peer_trackers());
            for peer_tracker in &peer_trackers {
                peer_tracker.backlog().grow(block_count(size_bytes));
            }
            self.image.grow(size_bytes);
            for peer_tracker in &peer_trackers {
                peer_tracker.backlog().drop_cuts();
            }
            Ok(())
        })
    }

    /// Gives a thick image the blocks that it lacks. Guests and streams may go on. It blocks.
    pub fn provision(&self) -> io::Result<()> {
        while self.image.awaits_blocks() {
            let switching = self.switching.lock();
            self.state.check_open()?;
            if self.image.awaits_blocks() {
                self.image.provision_step(&*self.directory)?;
            }
            parking_lot::MutexGuard::unlock_fair(switching);
        }
        Ok(())
    }

    /// Answers every request with an error from now on, including those that are waiting.
    pub fn refuse(&self) {
        self.gate.refuse();
        self.sync_acks.abandon();
        self.backpressure.grant(None);
        self.backpressure.grant_to_sync_standbys(Vec::new());
    }

    /// Flushes the copy and records whether any write was lost. The gate must be drained for good. After
    /// a success the image itself durably has every write, so another copy may take it over.
    ///
    /// Afterwards the copy's small files refuse every change, even if this fails. The directory may
    /// then be opened anew, and a thread that was stalled must not put older state over the new.
    pub fn close(&self) -> io::Result<()> {
        let _switching = self.switching.lock();
        self.attachments.close();
        self.plain_writer.close();
        self.notes.close();
        self.unreadable.close();
        self.differences.close();
        self.uncompared.close();
        self.doubt.close();
        self.last_write.close();
        let was_open = self.state.check_open().is_ok();
        let result = self.flush_and_record_losses();
        self.image.history().close();
        if let Some(Err(error)) = self.image.checksums().map(|it| it.close()) {
            tracing::warn!(%error, "some checksums will have to be computed anew");
        }
        // A reboot would take the list of those blocks with it.
        if was_open && let Err(error) = self.image.undo_lost_blocks() {
            tracing::warn!(%error, "the writes that the drive may have dropped cannot be undone yet");
        }
        self.image.close_sync_counter();
        self.state.close();
        self.state.witness().close();
        if was_open && result.is_ok() && self.image.failure().is_none() {
            free_memory(&*self.directory, Piece::Witness);
            free_memory(&*self.directory, Piece::Written);
        }
        let (directory, state) = (&*self.directory, self.state.get());
        if was_open
            && result.is_ok()
            && !self.is_image_rolled_back
            && let Err(error) = closed::store(directory, &self.identity, &state, &self.image)
        {
            tracing::warn!(%error, "a change of the closed image would go unnoticed");
        }
        result
    }

    /// Whether the image has been deleted or replaced while it was open, so that a close will lose it. It blocks.
    pub fn is_image_deleted(&self) -> bool {
        closed::last_write_if_deleted(&*self.directory, &self.identity, &self.image).is_some()
    }

    /// Frees the space of a closed copy's image if that has been deleted. An idle connection could otherwise hold
    /// it for as long as it lasts. Nothing may be reading the image. It blocks.
    pub fn free_deleted_image(&self) -> io::Result<()> {
        let file = self.image.file();
        let links = file.descriptor().map(rustix::fs::fstat).transpose()?;
        let is_deleted = links.is_some_and(|it| it.st_nlink == 0) && self.is_image_deleted();
        match is_deleted && self.state.check_open().is_err() && !self.identity.is_in_place() {
            true => file.set_length(0),
            false => Ok(()),
        }
    }

    fn flush_and_record_losses(&self) -> io::Result<()> {
        self.replica.disconnect_readers();
        let flushed = self
            .replica
            .reset_to_last_point()
            .and_then(|()| self.flush())
            .and_then(|()| self.image.raise_sync_counter());
        // After an earlier close, the buffer may belong to the copy's next opening.
        let was_tracked = self.is_tracked() && self.state.check_open().is_ok();
        let mut in_image = Ok(());
        if let Some(tracker) = self.tracker() {
            // The flush may have left writes that only the log has.
            in_image = tracker.apply_staged().and_then(|()| tracker.sync_image());
            if let Err(error) = tracker.close_log() {
                tracing::warn!(%error, "cannot close the log, so more blocks will be sent again");
            }
            tracker.halt();
        }
        // `Cache::Lost` also stands for a cache that has no identity, which a flush makes good.
        let is_untold =
            self.lost_writes.load(Ordering::Relaxed) && !self.has_won.load(Ordering::Relaxed);
        let is_real = is_untold || self.cache() != Cache::Lost;
        let unreported = is_real && self.state.get().cache == Cache::Lost;
        if self.image.failure().is_some() || unreported {
            self.state.update(|state| state.cache = Cache::Lost)?;
        } else if flushed.is_ok() {
            self.state.update(|state| state.cache = Cache::Empty)?;
            self.state.renew_stamp()?;
        }
        flushed.and(in_image)?;
        if was_tracked {
            free_memory(&*self.directory, Piece::Writes);
        }
        Ok(())
    }

    /// Returns what the state file should say while this copy has unsynced writes.
    fn cache(&self) -> Cache {
        let is_sound = self.image.failure().is_none();
        if is_sound {
            self.state.caches.of_all
        } else {
            Cache::Lost
        }
    }

    pub(crate) fn count_write(&self, write: &WriteOp) {
        self.written_since_bump.store(true, Ordering::Relaxed);
        if !write.payload().is_empty() {
            self.image.record_write(write.blocks());
            self.last_write.note(write);
        }
        self.writes.fetch_add(1, Ordering::Relaxed);
        let bytes = write.payload().len() as u64;
        (self.commits).note_write(self.written_bytes.fetch_add(bytes, Ordering::Relaxed));
    }
}
