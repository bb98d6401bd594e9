//! Routes a stream's writes to the image, the log or the spill.

mod changes;
mod cuts;
mod filling;
mod fold;
mod heir;
mod inspection;
mod lost_blocks;
#[path = "../../legacy/old_journal/mod.rs"]
mod old_journal;
mod points;
mod reload;
mod replaced;
mod room;
mod unproven;

pub(crate) use heir::{INHERITED_FILE, Inherited};
pub use inspection::Inspection;
pub use replaced::is_unreadable;

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};

use bytes::Bytes;
use parking_lot::{Mutex, RwLock};
use tidewater_ownership::{CopyId, Cut, Epoch, Position};

use super::change_log::ChangeLog;
use super::fill_log::FillLog;
use super::log::{Segment, StandbyLog};
use super::pins::{PinnedCuts, Pins};
use super::spill::{SPILL_FILES, Spill};
use super::tail::TAIL_FILE;
use crate::checksums::Listing;
use crate::crash;
use crate::drive_queue::CopyQueue;
use crate::error::VolumeError;
use crate::history::Opener;
use crate::image::{Image, Room, WriteBatch};
use crate::log::{DataSum, Hashing};
use crate::patience::Patience;
use crate::state::{Checkpoint, RecoveryPoint, Staging, State, StateFile};
pub(super) use crate::storage::expect_room;
use crate::storage::{Access, Directory, Overwritten, Place, RoomClaim, block_on};
use crate::units::{BlockRange, ByteRange, block_count};
use crate::write_op::WriteOp;

/// The free space is looked up once for this much data, or for a quarter of the headroom if that is less.
const ROOM_CHECK_BYTES: u64 = 1 << 20;

/// The interface through which an owner's stream writes to a copy.
///
/// One stream at a time drives it. The stream passes writes to [`Replica::apply`] or
/// [`Replica::fill`], and makes its progress durable with [`Replica::save`]. A standby's stream
/// also calls [`Replica::seal_point`] whenever its writes so far add up to an instant of the disk.
/// Another thread should call [`Replica::fold_some`] meanwhile, or the stream has to do that work.
/// Every stream starts with [`Replica::begin_stream`], and ends at its first error.
///
/// Once a copy has a durable recovery point, a crash or a power cut at any moment leaves it equal
/// to that point or to a later one. Only damage to its files can take the point away.
///
/// A copy that has won an epoch refuses every write that comes through this interface.
#[derive(Debug)]
pub struct Replica {
    directory: Arc<dyn Directory>,
    state: Arc<StateFile>,
    image: Arc<Image>,
    /// Held by whoever changes a standby's image. It is taken before `inner`.
    folder: Arc<Mutex<Folder>>,
    inner: Mutex<Inner>,
    /// Shared by those who write to the image without holding `inner`. It is taken first.
    filling: RwLock<()>,
    fill_log: FillLog,
    /// The room that folding the log will take, while a pin or a snapshot needs its old blocks.
    fold_claim: Arc<RoomClaim>,
    /// Separate from `inner`, so that a report never waits while writes are applied to the image.
    points: Mutex<Points>,
    pinned_cuts: PinnedCuts,
    patience: Patience,
    /// See [`Replica::why_unread`].
    unread: Mutex<Option<String>>,
    /// See [`Replica::has_only_its_image`].
    keeps_unreadable_points: AtomicBool,
    /// Held by the [`super::StandbyGroup`] that is changing or opening the pins. It is taken first.
    pub(super) group_lock: Mutex<()>,
    /// The common point that was last found under that lock.
    pub(super) last_common_point: Mutex<Option<Cut>>,
    /// Set when damaged staging has been dropped, until the next stream begins. A stream that is
    /// running has had those writes acknowledged, and would never send them again.
    has_dropped_damage: AtomicBool,
    had_change_records: bool,
    /// No other lock of this copy's is taken while this one is held.
    place: Mutex<Place>,
    /// Whether there may be a file that lists the blocks of a tail.
    has_stored_tail: AtomicBool,
    /// Whether [`unproven::UNPROVEN_FILE`] exists.
    is_unproven: AtomicBool,
    overwritten: Arc<Overwritten>,
    /// Held while a file of kept blocks is made longer.
    shaping_kept_files: Mutex<()>,
    read_count: AtomicU64,
    /// The latest one, which outlasts its stream.
    inspection: Mutex<Option<Arc<Inspection>>>,
}

#[derive(Clone, Copy, Debug, Default)]
struct Points {
    /// The newest recovery point, whose writes survive a crash of the agent.
    newest: Option<RecoveryPoint>,
    /// The newest recovery point that also survives a power cut.
    durable: Option<RecoveryPoint>,
    /// The newest recovery point in the log's file, unless it is durable. With a tail, it can have the same
    /// position as `durable`.
    unsynced: Option<RecoveryPoint>,
    /// How far the tail reached when the files were last read anew.
    doubtful_tail: Position,
}

#[derive(Debug)]
struct Folder {
    image: Arc<Image>,
    claim: Arc<RoomClaim>,
    pins: Pins,
    changes: ChangeLog,
    /// The log's segment that was last being folded. Having it here saves waiting for `inner`,
    /// which a busy stream holds nearly all the time.
    segment: Option<Arc<Segment>>,
    /// Set once a guest or another copy may write to the image, so that no frozen view can be opened.
    is_given_up: bool,
    /// Set once the staging area has been read as far as its newest point and its tail.
    has_found_points: bool,
    /// Whether the stream has announced a promotion. Folding then does not stop at a pin, so that little
    /// is left for the guest's pause.
    expects_cutover: bool,
    /// Whether the copy is an owner whose pins may be read, although it has been given up as a standby.
    ///
    /// A VM's disks are handed to their standbys one after the other. If the old host dies in between, the last common point
    /// is all that is left of the VM at one instant. So a promoted copy keeps its pins until the VM has a new one.
    shows_owners_pins: bool,
}

impl Folder {
    /// Applies staged `writes` to the image, once the change records list them. They are among `records`, if those are named,
    /// and `sums` are their checksums there, if any.
    fn apply_all(
        &mut self,
        writes: &[WriteOp],
        mut sums: &[DataSum],
        records: Option<Listing>,
    ) -> io::Result<()> {
        self.pins.expect_known()?;
        self.changes.prepare_for(writes)?;
        self.image.for_each_part(writes, |part| {
            let count = part.iter().map(DataSum::count_for).sum();
            let own = sums.split_off(..count).unwrap_or_default();
            let batch = WriteBatch::new(part).with_sums(own).listed_in(records);
            self.image.write_blocking(batch, Room::Free)?;
            let bytes = part.iter().map(WriteOp::cost_bytes).sum();
            (self.claim).shrink_to(self.claim.bytes().saturating_sub(bytes));
            Ok(())
        })
    }
}

#[derive(Debug)]
struct Inner {
    area: StagingArea,
    /// A file of the log that is to be set aside instead of removed.
    refused_file: Option<&'static str>,
    /// How much more data may be written before the free space is looked up again.
    unchecked_bytes_left: u64,
}

#[derive(Debug)]
#[allow(clippy::large_enum_variant, reason = "a replica has just one")]
enum StagingArea {
    /// There is nothing outside the image.
    Empty,
    Log(StandbyLog),
    Spill(Spill),
    /// After an error, what is in memory may not match the files, so they must be read again.
    Unknown,
}

impl Replica {
    pub(crate) fn recover(
        directory: &Arc<dyn Directory>,
        copy: CopyId,
        state: &Arc<StateFile>,
        image: &Arc<Image>,
    ) -> io::Result<Self> {
        let pinned_cuts = PinnedCuts::default();
        let patience = Patience {
            directory: Arc::clone(directory),
            copy,
            state: Arc::clone(state),
        };
        let pins = Pins::new(directory, image, &pinned_cuts, patience.clone());
        let changes = ChangeLog::open(directory, block_count(image.size_bytes()))?;
        let unproven = directory.open(Path::new(unproven::UNPROVEN_FILE))?;
        let fold_claim = Arc::new(RoomClaim::new(directory.reserve()));
        let replica = Self {
            had_change_records: !changes.records().is_empty(),
            directory: Arc::clone(directory),
            state: Arc::clone(state),
            image: Arc::clone(image),
            folder: Arc::new(Mutex::new(Folder {
                image: Arc::clone(image),
                claim: Arc::clone(&fold_claim),
                pins,
                changes,
                segment: None,
                is_given_up: false,
                has_found_points: false,
                expects_cutover: false,
                shows_owners_pins: false,
            })),
            inner: Mutex::new(Inner {
                area: StagingArea::Unknown,
                refused_file: None,
                unchecked_bytes_left: 0,
            }),
            filling: RwLock::default(),
            fill_log: FillLog::new(directory, image, copy),
            fold_claim,
            points: Mutex::default(),
            pinned_cuts,
            patience,
            unread: Mutex::default(),
            keeps_unreadable_points: false.into(),
            group_lock: Mutex::default(),
            last_common_point: Mutex::default(),
            has_dropped_damage: false.into(),
            place: Mutex::default(),
            has_stored_tail: directory.open(Path::new(TAIL_FILE))?.is_some().into(),
            is_unproven: unproven.is_some().into(),
            overwritten: Overwritten::open(directory),
            shaping_kept_files: Mutex::default(),
            read_count: 0.into(),
            inspection: Mutex::default(),
        };
        replica.load()?;
        if state.get().epochs.won > Epoch::UNINITIALIZED {
            let is_folded = matches!(replica.inner.lock().area, StagingArea::Empty);
            let folder = &mut *replica.folder.lock();
            folder.shows_owners_pins = is_folded && !folder.pins.is_empty();
        }
        Ok(replica)
    }

    /// Returns the last checkpoint that is durable here.
    pub fn checkpoint(&self) -> Option<Checkpoint> {
        self.state.get().checkpoint
    }

    /// Returns the newest sealed recovery point.
    pub fn point(&self) -> Option<RecoveryPoint> {
        self.points.lock().newest
    }

    /// Returns the position of the newest recovery point that would survive a power cut, or zero.
    pub fn durable_position(&self) -> Position {
        self.points
            .lock()
            .durable
            .map(|point| point.position)
            .unwrap_or_default()
    }

    /// Drops the writes that belong to no recovery point, and makes the image durable and equal to
    /// the newest point, if there is one. An unfinished catch-up stays staged. Call this only
    /// between streams.
    pub fn reset_to_last_point(&self) -> io::Result<()> {
        let folder = &mut *self.folder.lock();
        let inner = &mut *self.inner.lock();
        self.image.check()?;
        if matches!(inner.area, StagingArea::Log(_) | StagingArea::Unknown) {
            self.reload(folder, inner)?;
        }
        self.fold_claim.shrink_to(0);
        Ok(())
    }

    /// Drops the writes that the previous stream left unfinished. It is like
    /// [`Replica::reset_to_last_point`], but leaves a long fold to be done beside the new stream.
    pub fn begin_stream(&self) -> io::Result<()> {
        let is_far_ahead =
            |inner: &Inner| matches!(&inner.area, StagingArea::Log(log) if log.is_far_ahead());
        if !is_far_ahead(&self.inner.lock()) {
            self.reset_to_last_point()?;
            // A reader that is dropping damage now must have finished before the stream begins.
            let mut folder = self.folder.lock();
            folder.expects_cutover = false;
            self.has_dropped_damage.store(false, SeqCst);
            return Ok(());
        }
        self.run_step(|inner| {
            let log = self.log(inner)?;
            log.sync_points()?;
            self.note_durable(log);
            self.move_tail_out_of(log)?;
            log.rewind()
        })
    }

    /// Runs `enlarge`, which grows the image, and keeps the recovery point and any staged catch-up.
    /// Call this between streams.
    pub(crate) fn grow(
        &self,
        size_bytes: u64,
        enlarge: impl FnOnce() -> io::Result<()>,
    ) -> io::Result<()> {
        self.reset_to_last_point()?;
        self.run_image_step(|folder, inner| {
            match &inner.area {
                StagingArea::Spill(spill) => spill.lengthen(size_bytes)?,
                StagingArea::Log(_) => {}
                _ => return enlarge(),
            }
            enlarge()?;
            // The catch-up is opened again with the new size.
            inner.area = StagingArea::Unknown;
            self.reload(folder, inner)
        })
    }

    /// Makes sure that no stream resumes from the stored checkpoint. Call this when the sender
    /// starts its first pass over.
    ///
    /// A copy that has asked for a later epoch than its sender's keeps the checkpoint's position,
    /// under the number 0, from which no stream resumes. Its commit of the handoff may still take
    /// effect. If it then started as the owner from position zero, its replicas would take that for
    /// a rollback.
    pub fn forget_checkpoint(&self) -> io::Result<()> {
        // A comparison by hash leaves out the blocks that were written with the data that they had.
        self.discard_change_records()?;
        // Snapshots were sent as their differences from what the checkpoint said of the image.
        if self.point().is_none() && !self.image.history().is_inherited() {
            self.image.history().doubt_snapshots()?;
        }
        // The image may come from an earlier copy whose sync failed. Pages that were never written
        // look clean, and would compare equal.
        self.image.file().evict(0..self.image.size_bytes());
        // A block that compares equal is not sent again, whatever the log says.
        self.end_fill_log()?;
        self.state.update(|state| {
            let may_win = state.epochs.asked > state.epochs.fence;
            state.checkpoint = state.checkpoint.filter(|_| may_win).map(|old| Checkpoint {
                lineage: 0,
                number: 0,
                position: old.position,
            });
        })?;
        self.forget_inheritance()?;
        self.begin_fill_log()
    }

    /// Notes that the following writes may come from as late as `position`. A copy with a recovery
    /// point notes nothing, because those writes stay out of its image until the next point.
    pub fn note_reached(&self, position: Position) -> io::Result<()> {
        match self.point() {
            None => self.state.raise_reached(position),
            Some(_) => Ok(()),
        }
    }

    /// Allows for any amount of writes, and for checkpoints, before the next recovery point.
    pub fn begin_catch_up(&self) -> io::Result<()> {
        self.expect_turn_to_catch_up()?;
        self.run_step(|inner| {
            if self.point().is_some() && !matches!(inner.area, StagingArea::Spill(_)) {
                let log = self.log(inner)?;
                log.sync_points()?;
                self.note_durable(log);
                log.begin_catch_up()?;
            }
            Ok(())
        })
    }

    /// Writes to the image if the copy has no recovery point, and otherwise stages the write.
    pub fn apply(&self, write: WriteOp) -> io::Result<()> {
        self.apply_all(vec![write])
    }

    /// Has the effect of [`Replica::apply`] for each of `writes` in order, but is faster.
    pub fn apply_all(&self, writes: Vec<WriteOp>) -> io::Result<()> {
        self.apply_in_turns(writes, &CopyQueue::default())
    }

    /// Like [`Replica::apply_all`], on a drive that is shared. Staged writes do not wait for their
    /// turn, because a guest may be waiting for them.
    pub fn apply_in_turns(&self, writes: Vec<WriteOp>, turns: &CopyQueue) -> io::Result<()> {
        let bytes = writes.iter().map(WriteOp::cost_bytes).sum();
        self.sync_overwritten_for(&writes)?;
        let lost = self.admit_marks(&writes)?;
        // No crash may leave a mark unlisted. But the list forgets a block that it finds sound before the mark has landed.
        self.image.note_lost(&lost);
        self.or_start_over(bytes, self.stage(writes, turns))?;
        self.image.note_lost(&lost);
        self.note_room_taken();
        Ok(())
    }

    fn stage(&self, writes: Vec<WriteOp>, turns: &CopyQueue) -> io::Result<()> {
        if self.try_fill(&writes, turns)? {
            return Ok(());
        }
        self.wait_for_folding()?;
        if matches!(self.inner.lock().area, StagingArea::Spill(_)) {
            self.folder.lock().record_trims(&writes)?;
        }
        let must_spill = self.run_step(|inner| {
            self.admit_write(inner, writes.iter().map(WriteOp::cost_bytes).sum())?;
            match &mut inner.area {
                StagingArea::Spill(spill) => spill.push_all(&writes, &self.image)?,
                _ if self.point().is_none() => self.fill_image(&writes, turns)?,
                _ => {
                    let log = self.log(inner)?;
                    log.push(writes)?;
                    return self.must_spill(log);
                }
            }
            Ok(false)
        })?;
        if must_spill {
            self.run_image_step(|folder, inner| self.spill_catch_up(folder, inner))?;
        }
        Ok(())
    }

    /// Reads the disk as the stream has made it so far, including a staged catch-up. Other
    /// staged writes are seen only once they have been sealed.
    ///
    /// A failure to read the image changes nothing, so the stream may go on and rewrite the blocks.
    pub fn read(&self, bytes: ByteRange) -> io::Result<Bytes> {
        self.read_count.fetch_add(1, SeqCst);
        if self.point().is_none() {
            // Nothing is staged, so several threads can read at once.
            return self
                .image
                .check()
                .and_then(|()| self.image.read_shared(bytes));
        }
        let read = self.run_image_step(|folder, inner| {
            let blocks = BlockRange::covering(bytes.clone());
            match &inner.area {
                StagingArea::Log(log) if log.first_of_catch_up_in(blocks).is_some() => {
                    self.spill_catch_up(folder, inner)?
                }
                _ => self.fold_to_newest(folder, inner)?,
            }
            // This error is the step's result. As the step's own error, it would fail every later
            // step of the stream.
            let mut buffer = match self.image.read(bytes.clone()) {
                Ok(buffer) => buffer,
                Err(unreadable) => return Ok(Err(unreadable)),
            };
            if let StagingArea::Spill(spill) = &inner.area {
                match spill.overlay(&mut buffer, bytes.start) {
                    Err(unreadable) if is_unreadable(&unreadable) => return Ok(Err(unreadable)),
                    result => result?,
                }
            }
            Ok(Ok(buffer.into()))
        });
        self.or_start_over(0, read)?
    }

    /// Like [`Replica::read`], on a drive that is shared.
    #[expect(clippy::disallowed_methods, reason = "it blocks")]
    pub fn read_in_turn(&self, bytes: ByteRange, turns: &CopyQueue) -> io::Result<Bytes> {
        // A standby's read may first have to fold, which says nothing of how quick the drive is.
        let turn = || block_on(turns.turn(Access::Read, bytes.end - bytes.start));
        let _turn = self.point().is_none().then(turn);
        self.read(bytes)
    }

    /// Returns how many calls of [`Replica::read`] have begun.
    pub fn read_count(&self) -> u64 {
        self.read_count.load(SeqCst)
    }

    /// Makes everything that was received before this call durable, and stores `checkpoint`. A copy
    /// with no recovery point can go on applying writes meanwhile.
    pub fn save(&self, checkpoint: Checkpoint) -> io::Result<()> {
        self.save_with(Some(checkpoint), |state| {
            state.checkpoint = Some(checkpoint)
        })
    }

    /// Like [`Replica::save`], for the checkpoint of a cutover, with which the image is a whole disk.
    pub fn save_cutover(&self, checkpoint: Checkpoint) -> io::Result<()> {
        let has_point = self.point().is_some();
        self.fill_log.stop();
        self.save_with(None, |state| {
            state.checkpoint = Some(checkpoint);
            if !has_point {
                state.staging = Staging::CutOver;
            }
        })
    }

    /// Durably takes back what [`Replica::save_cutover`] has said. Call this before a stream writes.
    pub fn forget_cutover(&self) -> io::Result<()> {
        if self.state.get().staging != Staging::CutOver {
            return Ok(());
        }
        self.end_fill_log()?;
        self.state.update(|state| state.staging = Staging::Nothing)
    }

    /// Returns whether this replica may match no state that the disk ever had. It takes a proven
    /// recovery point or a cutover to rule that out.
    pub fn may_be_incomplete(&self) -> bool {
        self.has_unproven_point()
            || self.has_only_its_image()
            || (self.point().is_none() && self.state.get().staging != Staging::CutOver)
    }

    /// The log of filled blocks is made to cover any `checkpoint`.
    fn save_with(
        &self,
        checkpoint: Option<Checkpoint>,
        store: impl Fn(&mut State) + Copy,
    ) -> io::Result<()> {
        crash::point("checkpoint-before-sync");
        if self.point().is_none() {
            self.expect_no_damage()?;
            self.sync_overwritten_if(|_| true)?;
            self.sync_filled(checkpoint)?;
            crash::point("checkpoint-after-sync");
            return self.state.update(store);
        }
        self.run_step(|inner| {
            let staging = match &mut inner.area {
                StagingArea::Spill(spill) => spill.sync(false)?,
                StagingArea::Log(log) if log.is_catching_up() => {
                    log.save_catch_up()?;
                    log.staging()
                }
                StagingArea::Log(log) if log.has_unsealed_writes() => {
                    return Err(VolumeError::CheckpointInsidePoint.into());
                }
                StagingArea::Log(log) => {
                    log.sync_points()?;
                    self.note_durable(log);
                    return self.state.update(store);
                }
                _ => return self.state.update(store),
            };
            crash::point("checkpoint-after-sync");
            self.state.update(|state| {
                state.staging = staging;
                store(state);
            })
        })
    }

    /// Disconnects every frozen view but those of backups that may last, and refuses new ones.
    pub(crate) fn disconnect_readers(&self) {
        let folder = &mut *self.folder.lock();
        (self.image.history()).disconnect(Opener::Replica, "the copy is no longer a standby");
        folder.is_given_up = true;
        self.fold_claim.shrink_to(0);
        folder.shows_owners_pins = false;
    }

    /// Prepares the image to be written by a guest. This waits for a write that was admitted before
    /// the copy won its epoch, disconnects the frozen views, and drops an unfinished catch-up.
    /// The pins are discarded, unless the copy `keeps_pins`.
    pub(crate) fn become_owner(&self, keeps_pins: bool) -> io::Result<()> {
        self.disconnect_readers();
        self.fill_log.stop();
        drop(self.filling.write());
        let folder = &mut *self.folder.lock();
        let inner = &mut *self.inner.lock();
        if !keeps_pins {
            folder.pins.discard_all()?;
        }
        if matches!(inner.area, StagingArea::Log(_) | StagingArea::Unknown) {
            // No recovery point may be folded over a guest's write. After an error, such as one in
            // an earlier call of this function, the files may still hold a log.
            self.reload(folder, inner)?;
        }
        // Folding has pinned any cut that the stream had only marked.
        if !keeps_pins || folder.pins.drop_those_in_log().is_err() {
            folder.pins.discard_all()?;
        }
        folder.shows_owners_pins = !folder.pins.is_empty();
        if matches!(inner.area, StagingArea::Spill(_) | StagingArea::Log(_)) {
            self.state.update(|state| {
                state.checkpoint = None;
                state.point = self.points.lock().durable;
                state.staging = Staging::Nothing;
            })?;
            inner.area = StagingArea::Empty;
            self.remove_log()?;
            self.remove_files(SPILL_FILES)?;
        }
        Ok(())
    }

    /// Fails if writes of the running stream have been lost to damage.
    fn expect_no_damage(&self) -> io::Result<()> {
        match self.has_dropped_damage.load(SeqCst) {
            true => Err(VolumeError::StagingDropped.into()),
            false => Ok(()),
        }
    }

    /// Runs one step of the stream. After an error, every step fails until
    /// [`Replica::reset_to_last_point`] is called.
    ///
    /// A refusal for lack of headroom is the exception, because it leaves memory equal to the files.
    /// A catch-up that has filled its host would otherwise be read again at every try.
    fn run_step<T>(&self, step: impl FnOnce(&mut Inner) -> io::Result<T>) -> io::Result<T> {
        let inner = &mut *self.inner.lock();
        self.image.check()?;
        if matches!(inner.area, StagingArea::Unknown) {
            return Err(VolumeError::Recovering.into());
        }
        step(inner).inspect_err(|error| {
            let cause = error.get_ref().and_then(|cause| cause.downcast_ref());
            if !matches!(cause, Some(VolumeError::NoHeadroom { .. })) {
                self.distrust_staging(inner);
            }
        })
    }

    /// Like [`Replica::run_step`], for a step that may change a standby's image.
    fn run_image_step<T>(
        &self,
        step: impl FnOnce(&mut Folder, &mut Inner) -> io::Result<T>,
    ) -> io::Result<T> {
        let folder = &mut *self.folder.lock();
        self.run_step(|inner| step(folder, inner))
    }

    /// Returns the log, and creates it if nothing is staged.
    fn log<'a>(&self, inner: &'a mut Inner) -> io::Result<&'a mut StandbyLog> {
        if matches!(inner.area, StagingArea::Empty) {
            let log = StandbyLog::create(&*self.directory, self.image.size_bytes())?;
            self.state.update(|state| state.staging = log.staging())?;
            inner.area = StagingArea::Log(log);
        }
        let StagingArea::Log(log) = &mut inner.area else {
            unreachable!("a spill has no log")
        };
        log.hashing = Hashing::for_copy(&self.state);
        Ok(log)
    }

    /// Fails if the copy has won an epoch, or if the host has too little free space for `bytes` more
    /// of the stream. It asks the file system only once for every [`ROOM_CHECK_BYTES`].
    fn admit_write(&self, inner: &mut Inner, bytes: u64) -> io::Result<()> {
        if self.state.get().epochs.won > Epoch::UNINITIALIZED {
            return Err(VolumeError::NotReplica.into());
        }
        if inner.unchecked_bytes_left < bytes {
            let foldable_bytes = match &inner.area {
                StagingArea::Log(log) if log.is_catching_up() => log.foldable_bytes(),
                StagingArea::Log(log) => log.unfolded_bytes(),
                _ => 0,
            };
            match self.point() {
                Some(_) => self.expect_room_to_fold(bytes, foldable_bytes)?,
                // The write goes straight to the image, where only holes need space.
                None => self.expect_room_to_fold(0, bytes + foldable_bytes)?,
            }
            let headroom_bytes = self.directory.reserve().headroom_bytes();
            inner.unchecked_bytes_left = bytes.max(ROOM_CHECK_BYTES.min(headroom_bytes / 4));
        }
        inner.unchecked_bytes_left -= bytes;
        Ok(())
    }
}
