//! Knows how far each batch has got, and decides which stage is due. Nothing here does I/O.
//!
//! ```text
//! open ──seal──▶ sealed ──Log──▶ logged ──Apply──▶ applied ──Sync──▶ synced, and then settled
//! ```
//!
//! Batches take each step in order, but the three stages overlap. One batch takes new writes while
//! the one before it is logged, and the one before that is written to the image.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tidewater_ownership::Sequence;

use crate::storage::Limits;
use crate::tracking::backlog::Front;
use crate::tracking::batch::{Batch, is_memory_short};
use crate::tracking::change_index::Change;
use crate::tracking::write_buffer::{Cursor, SLOTS};
use crate::units::ByteRange;
use crate::write_op::WriteOp;

/// How long a write that nobody waits for stays staged, so that later writes can share its record in
/// the log. The value is a judgement, and was not measured.
const BATCH_DELAY: Duration = Duration::from_millis(5);
/// The same while no peer needs the write. Its guest commits, so a flush will soon log it, and an earlier record would only
/// cost the drive a sync and a receipt. See `journal/commits-beside-a-copy.md`.
const LONE_BATCH_DELAY: Duration = Duration::from_millis(50);
/// How long a log is idle before it gets a receipt. A timer may be 1 ms late, and the receipt is promised within 5 ms.
const RECEIPT_DELAY: Duration = Duration::from_millis(3);
/// How long the image may hold unsynced writes, which are sent again after a crash.
/// `journal/data-path.md` measures the stalls at this interval, but records no comparison with
/// another.
const SYNC_INTERVAL: Duration = Duration::from_millis(2200);
/// Staged writes that are older than this show that the drive cannot keep up. See `journal/slow-source.md`.
const STAGED_TIME_MAX: Duration = Duration::from_millis(250);
/// The pause after a batch could not be logged or applied.
const RETRY_INTERVAL: Duration = Duration::from_millis(200);
/// A write that the image has refused this often, which takes 25 s, is taken to have met a bad sector.
/// Guests are then disconnected, so an error that passes gets time to do so. The value is a judgement.
const REFUSALS_MAX: u32 = 125;

/// One of the steps of a batch that need I/O.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Stage {
    /// Seals a batch, and appends it to the log.
    Log,
    /// Writes the logged batches to the image, and records them in the backlogs.
    Apply,
    /// Syncs the image, and settles the batches that it has.
    Sync,
    /// Notes in an idle log that its last record is durable.
    Receipt,
}

const STAGES: [Stage; 4] = [Stage::Apply, Stage::Log, Stage::Sync, Stage::Receipt];

/// When a stage should start. An earlier time compares as less.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Due {
    Now,
    At(Instant),
    Never,
}

/// The answer to a request for the next batch to log.
#[derive(Debug)]
pub(super) enum Sealing {
    Sealed(Arc<Batch>),
    /// Writes are being staged. The batch will be sealed when those have ended.
    AfterWrites,
    /// The next batch needs this one's slot in the write buffer, so this one must be applied first.
    AfterApplying(Sequence),
}

/// What the record of a batch holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Contents {
    /// It has no data, so the batch is durable only once the image has been synced.
    Bare,
    /// It has the batch's data.
    Data,
    /// It has the batch's data, and all earlier batches were durable before it was written.
    Proof,
}

/// Why a stage has failed.
#[derive(Clone, Debug)]
pub(super) struct Fault {
    pub kind: io::ErrorKind,
    pub message: String,
}

/// What the tracker's task is doing.
#[derive(Debug)]
struct Schedule {
    /// For each [`Stage`], the earliest time at which it may start. That is never while it runs.
    not_before: [Due; 4],
    /// When the task will next look at the pipeline without being woken.
    wakes: Due,
    is_parked: bool,
}

/// The batches that are not in the image yet, and the sequence number that each stage has reached.
#[derive(Debug)]
pub(super) struct Pipeline {
    batch_bytes_max: u64,
    commit_bytes_max: u64,
    open: Batch,
    /// How many writes are between [`Pipeline::begin_write`] and [`Pipeline::end_write`].
    writers: u32,
    /// Whether the open batch is to be sealed as soon as there is none.
    is_seal_due: bool,
    /// The batches that take no more writes, oldest first.
    sealed: VecDeque<Arc<Batch>>,
    /// The sum of their [`Batch::work_bytes`].
    sealed_bytes: u64,
    /// How much of that the running [`Stage::Apply`] has written.
    landed_bytes: u64,
    /// How much may be staged, while the drive cannot keep up.
    ration_bytes: Option<u64>,
    /// How long a write that nobody waits for stays out of the log.
    log_delay: Duration,

    logged: Sequence,
    applied: Sequence,
    /// The value of `Backpressure::written` up to the last batch that was applied.
    applied_cost_bytes: u64,
    /// The newest batch that is durable in the image. It is `None` until the first sync.
    synced: Option<Sequence>,
    /// The newest batch that is durable, in the image or in the log, together with all earlier ones.
    durable: Option<Sequence>,
    /// The newest batch whose data the log lacks.
    bare: Sequence,
    /// The newest batch whose record is a [`Contents::Proof`].
    proven: Sequence,
    /// The newest batch whose record recovery no longer needs.
    settled: Sequence,
    /// The applied batches that the change index has yet to be told of.
    changes: Vec<Change>,
    /// Whether the log is so full that [`Stage::Sync`] must not wait.
    wants_room_in_log: bool,

    /// The newest batch that a flush has waited for.
    flush_wanted: Sequence,
    /// The cost of the writes that came before the last flush, if there has been one.
    flushed_cost_bytes: Option<u64>,
    /// The newest batch that somebody has waited to see in the image.
    apply_wanted: Sequence,
    /// Since when there has been work for [`Stage::Sync`].
    unsynced_since: Option<Instant>,
    /// When the last record with data was logged, if [`Stage::Receipt`] has not started since.
    unconfirmed_since: Option<Instant>,
    /// The failures of [`Stage::Log`] and [`Stage::Apply`], each until a retry succeeds.
    faults: [Option<Fault>; 2],
    /// How often in a row the task has failed at [`Stage::Apply`].
    refusals: u32,
    /// Present while the tracker has a task.
    schedule: Option<Schedule>,
    is_halted: bool,
}

impl Pipeline {
    /// Returns an empty pipeline, whose first batch follows `applied`. `is_synced` says whether the
    /// image is durable.
    pub(super) fn new(
        applied: Sequence,
        applied_cost_bytes: u64,
        is_synced: bool,
        limits: Limits,
        now: Instant,
    ) -> Self {
        let synced = is_synced.then_some(applied);
        Self {
            batch_bytes_max: limits.batch_bytes,
            commit_bytes_max: limits.commit_bytes,
            open: Batch::new(applied.next()),
            writers: 0,
            is_seal_due: false,
            sealed: VecDeque::new(),
            sealed_bytes: 0,
            landed_bytes: 0,
            ration_bytes: None,
            log_delay: BATCH_DELAY,
            logged: applied,
            applied,
            applied_cost_bytes,
            synced,
            durable: synced,
            bare: applied,
            proven: Sequence::ZERO,
            settled: applied,
            changes: Vec::new(),
            wants_room_in_log: false,
            flush_wanted: Sequence::ZERO,
            flushed_cost_bytes: None,
            apply_wanted: Sequence::ZERO,
            unsynced_since: Some(now),
            unconfirmed_since: None,
            faults: [None, None],
            refusals: 0,
            schedule: None,
            is_halted: false,
        }
    }

    /// Returns the number of the batch that holds the newest write.
    pub(super) fn newest(&self) -> Sequence {
        Sequence(self.open.sequence.0 - u64::from(self.open.since.is_none()))
    }

    /// Returns the number of the newest batch that takes no more writes.
    pub(super) fn sealed(&self) -> Sequence {
        Sequence(self.open.sequence.0 - 1)
    }

    pub(super) fn proven(&self) -> Sequence {
        self.proven
    }

    pub(super) fn settled(&self) -> Sequence {
        self.settled
    }

    pub(super) fn logged(&self) -> Sequence {
        self.logged
    }

    pub(super) fn applied(&self) -> Sequence {
        self.applied
    }

    pub(super) fn applied_cost_bytes(&self) -> u64 {
        self.applied_cost_bytes
    }

    pub(super) fn synced(&self) -> Option<Sequence> {
        self.synced
    }

    pub(super) fn is_durable(&self, sequence: Sequence) -> bool {
        self.durable >= Some(sequence)
    }

    /// Returns the newest batch that only a sync of the image can make durable, if that has yet to come.
    pub(super) fn unsynced_bare(&self) -> Option<Sequence> {
        Some(self.bare).filter(|bare| self.synced < Some(*bare))
    }

    /// Returns what the record of `batch`, which is the next to be logged, should hold. Its data is worth
    /// writing twice if there is little of it, and a flush is waiting or is likely to follow.
    pub(super) fn contents_for(&self, batch: &Batch) -> Contents {
        let is_recent = |flushed| self.front().cost_bytes - flushed <= self.commit_bytes_max;
        let is_flushed =
            self.flush_wanted >= batch.sequence || self.flushed_cost_bytes.is_some_and(is_recent);
        let has_data =
            batch.writes.is_empty() || (is_flushed && batch.work_bytes() <= self.commit_bytes_max);
        match (has_data, self.is_durable(self.logged)) {
            (false, _) => Contents::Bare,
            (true, false) => Contents::Data,
            (true, true) => Contents::Proof,
        }
    }

    pub(super) fn is_halted(&self) -> bool {
        self.is_halted
    }

    /// Whether a task will start the stages that are due.
    pub(super) fn has_task(&self) -> bool {
        self.schedule.as_ref().is_some_and(|it| !it.is_parked) && !self.is_halted
    }

    /// Returns why new writes must be refused, if they must.
    pub(super) fn fault(&self) -> Option<&Fault> {
        self.faults.iter().flatten().next()
    }

    /// Whether a write is being staged, or is staged and has yet to reach the image.
    pub(super) fn has_unapplied_writes(&self) -> bool {
        self.writers > 0 || self.applied < self.newest()
    }

    /// Returns when the oldest write that is not in the image arrived.
    pub(super) fn waiting_since(&self) -> Option<Instant> {
        self.batches().next()?.since
    }

    /// Whether a trim that is not in the image yet touches `bytes`.
    pub(super) fn has_trim_in(&self, bytes: &ByteRange) -> bool {
        self.batches().any(|batch| batch.has_trim_in(bytes))
    }

    /// Returns the staged writes that touch `bytes`, oldest first.
    pub(super) fn writes_in(&self, bytes: &ByteRange) -> Vec<WriteOp> {
        Vec::from_iter(
            self.batches()
                .flat_map(|batch| batch.writes_in(bytes))
                .cloned(),
        )
    }

    /// Returns how far the staged writes reach.
    pub(super) fn front(&self) -> Front {
        let staged_bytes: u64 = self.batches().map(Batch::cost_bytes).sum();
        Front {
            cost_bytes: self.applied_cost_bytes + staged_bytes,
            newest: self.newest(),
            logged: self.logged,
        }
    }

    /// Returns the newest writes, from the one that follows `cost_bytes` on. They must all be staged.
    pub(super) fn writes_after(&self, cost_bytes: u64) -> Vec<WriteOp> {
        let mut left_bytes = self.front().cost_bytes - cost_bytes;
        let newest_first = self.batches().flat_map(|batch| &batch.writes).rev();
        let writes = newest_first.map_while(|write| {
            left_bytes = left_bytes.checked_sub(write.cost_bytes())?;
            Some(write.clone())
        });
        let mut writes: Vec<_> = writes.collect();
        writes.reverse();
        writes
    }

    fn batches(&self) -> impl DoubleEndedIterator<Item = &Batch> {
        self.sealed.iter().map(Arc::as_ref).chain([&self.open])
    }

    /// Whether `work_bytes` are worth a stage of their own. By default that is 1.5 MiB, which takes a
    /// drive longer to write than the next batch's record does.
    fn is_large(&self, work_bytes: u64) -> bool {
        work_bytes >= self.batch_bytes_max * 3 / 8
    }

    /// Returns the batch that the next write will join, or `None` if some staged writes
    /// must reach the image first. After a batch, the caller must call [`Pipeline::end_write`].
    ///
    /// Room is made as each write lands, and not a batch at a time. A guest that is faster than the
    /// device is therefore slowed evenly, and a flush never has much to wait for.
    pub(super) fn begin_write(&mut self) -> Option<&mut Batch> {
        let is_full = self.open.work_bytes() >= self.batch_bytes_max
            || self.unwritten_bytes() >= 2 * self.batch_bytes_max
            || (self.ration_bytes).is_some_and(|ration| self.unwritten_bytes() > ration)
            || (is_memory_short() && self.is_large(self.open.work_bytes()));
        if is_full {
            return None;
        }
        self.writers += 1;
        Some(&mut self.open)
    }

    fn unwritten_bytes(&self) -> u64 {
        self.sealed_bytes.saturating_sub(self.landed_bytes) + self.open.work_bytes()
    }

    /// Follows [`Pipeline::note_landed`]. While staged writes are late, only half of the `landed_bytes` are free for new
    /// ones. A full buffer would take a failing drive 20 s, and a flush or a handoff may have to wait for all of it.
    pub(super) fn ration_room(&mut self, landed_bytes: u64, now: Instant) {
        let ration = (self.ration_bytes).unwrap_or(self.unwritten_bytes() + landed_bytes);
        self.ration_bytes = (self.is_late(now)).then(|| ration.saturating_sub(landed_bytes / 2));
    }

    fn is_late(&self, now: Instant) -> bool {
        (self.waiting_since()).is_some_and(|since| now > since + STAGED_TIME_MAX)
    }

    /// Ends a write, which `join` may add to the batch that it began in. Returns whether that has sealed the batch.
    pub(super) fn end_write(&mut self, join: impl FnOnce(&mut Batch)) -> bool {
        join(&mut self.open);
        self.writers -= 1;
        let is_seal_due = self.writers == 0 && std::mem::take(&mut self.is_seal_due);
        if is_seal_due {
            self.seal_open_batch();
        }
        is_seal_due
    }

    /// Makes sure that there will be a batch after `sequence`, even if it gets no write. Returns
    /// `false` if there will be no more batches.
    pub(super) fn require_batch_after(&mut self, sequence: Sequence, now: Instant) -> bool {
        if !self.is_halted && self.newest() <= sequence {
            self.open.since.get_or_insert(now);
        }
        !self.is_halted
    }

    /// Records that a flush waits for the newest batch, and returns that batch's number.
    pub(super) fn want_flush(&mut self) -> Sequence {
        self.flush_wanted = self.newest();
        self.flushed_cost_bytes = Some(self.front().cost_bytes);
        self.flush_wanted
    }

    /// Records that somebody waits for every staged write to reach the image.
    pub(super) fn want_applied(&mut self) {
        self.apply_wanted = self.newest();
    }

    /// Records that a write waits for room. The open batch is left to grow while others make that room.
    pub(super) fn want_room(&mut self) {
        let last_sealed = self.sealed.back().map(|batch| batch.sequence);
        self.apply_wanted = self.apply_wanted.max(last_sealed.unwrap_or(self.newest()));
    }

    /// Records whether any peer needs the writes.
    pub(super) fn set_has_peers(&mut self, has_peers: bool) {
        self.log_delay = if has_peers {
            BATCH_DELAY
        } else {
            LONE_BATCH_DELAY
        };
    }

    /// Records that there is work for [`Stage::Sync`].
    pub(super) fn want_sync(&mut self, now: Instant) {
        self.unsynced_since.get_or_insert(now);
    }

    /// Records that a record with data has been logged without a receipt.
    pub(super) fn want_receipt(&mut self, now: Instant) {
        self.unconfirmed_since = Some(now);
    }

    /// Whether the log is still idle since [`Stage::Receipt`] has started.
    pub(super) fn is_receipt_next(&mut self) -> bool {
        self.unconfirmed_since.is_none() && !self.is_halted
    }

    /// Records that the log is short of room, so that its records must be settled at once.
    pub(super) fn want_room_in_log(&mut self) {
        self.wants_room_in_log = true;
    }

    pub(super) fn wants_room_in_log(&self) -> bool {
        self.wants_room_in_log
    }

    /// Whether a batch has been applied since the last [`Stage::Sync`] began.
    pub(super) fn is_sync_due(&self) -> bool {
        self.unsynced_since.is_some()
    }

    /// Returns the last batch of each slot of the write buffer, and how much of the slot that still needs.
    pub(super) fn slots(&self) -> Vec<(Sequence, Cursor)> {
        let last = (0..SLOTS).filter_map(|age| self.open.sequence.0.checked_sub(age));
        Vec::from_iter(last.map(Sequence).map(|sequence| {
            let batch = self.batches().rfind(|batch| batch.sequence == sequence);
            (sequence, batch.map_or_else(Cursor::default, |it| it.cursor))
        }))
    }

    fn first_unlogged(&self) -> Option<&Arc<Batch>> {
        let logged_count = usize::try_from(self.logged.0 - self.applied.0).ok()?;
        self.sealed.get(logged_count)
    }

    /// Returns the batch that still needs the slot of the write buffer which the next open batch would take.
    /// Recovery relies on this: only the last two logged batches can be missing from both the image and the log.
    fn holder_of_next_slot(&self) -> Option<Sequence> {
        let next = self.open.sequence.next();
        let holder = Sequence(next.0.checked_sub(SLOTS)?);
        (holder > self.applied && !self.is_durable(holder)).then_some(holder)
    }

    /// Returns the oldest batch that is not logged, and seals it if necessary. There must be one.
    pub(super) fn seal(&mut self) -> Sealing {
        assert!(self.logged < self.newest(), "there is a batch to log");
        if let Some(batch) = self.first_unlogged() {
            Sealing::Sealed(Arc::clone(batch))
        } else if let Some(holder) = self.holder_of_next_slot() {
            Sealing::AfterApplying(holder)
        } else if self.writers > 0 {
            self.is_seal_due = true;
            Sealing::AfterWrites
        } else {
            Sealing::Sealed(self.seal_open_batch())
        }
    }

    fn seal_open_batch(&mut self) -> Arc<Batch> {
        let next = Batch::new(self.open.sequence.next());
        let batch = Arc::new(std::mem::replace(&mut self.open, next));
        self.sealed_bytes += batch.work_bytes();
        self.sealed.push_back(Arc::clone(&batch));
        batch
    }

    fn update_durable(&mut self) {
        let through_log = self.unsynced_bare().is_none().then_some(self.logged);
        self.durable = self.durable.max(self.synced).max(through_log);
    }

    /// Records that the log durably has batch `sequence`.
    pub(super) fn note_logged(&mut self, sequence: Sequence, contents: Contents) {
        assert_eq!(sequence, self.logged.next(), "batches are logged in order");
        self.logged = sequence;
        match contents {
            Contents::Bare => self.bare = sequence,
            Contents::Data => {}
            Contents::Proof => self.proven = sequence,
        }
        self.update_durable();
        self.faults[Stage::Log as usize] = None;
    }

    /// Returns the batches that may be written to the image. No write may precede its record, so those
    /// are the logged ones.
    pub(super) fn logged_batches(&self) -> Vec<Arc<Batch>> {
        let is_logged = |batch: &&Arc<Batch>| batch.sequence <= self.logged;
        self.sealed.iter().take_while(is_logged).cloned().collect()
    }

    /// Returns the staged writes after batch `sequence`, if they are worth a stage or no more can come. `taken` has the count and
    /// the size of those that earlier calls have returned, which are left out.
    pub(super) fn take_staged_after(
        &self,
        sequence: Sequence,
        taken: &mut (usize, u64),
    ) -> Vec<WriteOp> {
        let later = || self.batches().filter(|it| it.sequence > sequence);
        let bytes: u64 = later().map(Batch::work_bytes).sum();
        let is_full = self.open.work_bytes() >= self.batch_bytes_max;
        if !is_full && !self.is_large(bytes.saturating_sub(taken.1)) {
            return Vec::new();
        }
        let writes = Vec::from_iter(later().flat_map(|it| &it.writes).skip(taken.0).cloned());
        *taken = (taken.0 + writes.len(), bytes);
        writes
    }

    /// Records that `bytes` more of the batches that are being applied have reached the image.
    pub(super) fn note_landed(&mut self, bytes: u64) {
        self.landed_bytes += bytes;
    }

    /// Drops the batches up to `sequence`, which are in the image and in the backlogs.
    pub(super) fn note_applied(&mut self, sequence: Sequence, changes: Vec<Change>, now: Instant) {
        assert!(sequence <= self.logged, "no write precedes its record");
        self.changes.extend(changes);
        while let Some(batch) = self.sealed.pop_front_if(|batch| batch.sequence <= sequence) {
            self.sealed_bytes -= batch.work_bytes();
            self.applied_cost_bytes += batch.cost_bytes();
        }
        self.applied = sequence;
        self.landed_bytes = 0;
        self.faults[Stage::Apply as usize] = None;
        self.refusals = 0;
        self.ration_bytes = self.ration_bytes.filter(|_| self.is_late(now));
        self.want_sync(now);
    }

    /// Records that the image is durable up to batch `sequence`.
    pub(super) fn note_synced(&mut self, sequence: Sequence) {
        assert!(
            sequence <= self.applied,
            "a sync covers only applied batches"
        );
        self.synced = self.synced.max(Some(sequence));
        self.update_durable();
    }

    /// Returns the batches that have been applied since the last call.
    pub(super) fn take_changes(&mut self) -> Vec<Change> {
        std::mem::take(&mut self.changes)
    }

    /// Records that the change index has the synced batches up to `sequence`.
    pub(super) fn note_settled(&mut self, sequence: Sequence) {
        self.settled = self.settled.max(sequence);
    }

    /// Records that batch `sequence` could not be logged, unless another attempt has succeeded since.
    pub(super) fn fail_log(&mut self, sequence: Sequence, error: &io::Error) {
        if sequence > self.logged {
            self.faults[Stage::Log as usize] = Some(Fault::of(error));
        }
    }

    /// Records that the logged batches could not be applied.
    pub(super) fn fail_apply(&mut self, error: &io::Error) {
        self.landed_bytes = 0;
        self.faults[Stage::Apply as usize] = Some(Fault::of(error));
    }

    /// Whether the logged batches have been refused for long. If so, the count starts over.
    pub(super) fn take_lasting_refusal(&mut self) -> bool {
        let is_lasting = self.refusals >= REFUSALS_MAX;
        if is_lasting {
            self.refusals = 0;
        }
        is_lasting
    }

    /// Makes sure that no stage is due ever again.
    pub(super) fn halt(&mut self) {
        self.is_halted = true;
    }

    /// Records that a task runs the stages from now on. Returns `false` if one does already.
    pub(super) fn attach_task(&mut self) -> bool {
        let is_first = self.schedule.is_none();
        self.schedule.get_or_insert(Schedule {
            not_before: [Due::Now; 4],
            wakes: Due::Now,
            is_parked: false,
        });
        is_first
    }

    pub(super) fn detach_task(&mut self) {
        self.schedule = None;
    }

    /// Records that the task has no thread, and needs one as soon as any stage is due.
    pub(super) fn park_task(&mut self) {
        if let Some(schedule) = &mut self.schedule {
            (schedule.is_parked, schedule.wakes) = (true, Due::Never);
        }
    }

    /// Parks the task unless a stage is going to be due, and returns whether it has.
    pub(super) fn park_idle_task(&mut self) -> bool {
        let is_idle = self.next_due() == Due::Never;
        if is_idle {
            self.park_task();
        }
        is_idle
    }

    /// Returns whether the task was parked, in which case the caller must give it a thread.
    pub(super) fn unpark_task(&mut self) -> bool {
        (self.schedule.as_mut()).is_some_and(|it| std::mem::take(&mut it.is_parked))
    }

    /// Returns a stage that the task must start now, with the batch that it is to reach.
    pub(super) fn start_stage(&mut self, now: Instant) -> Option<(Stage, Sequence)> {
        let stage = (STAGES.into_iter()).find(|stage| self.due(*stage) <= Due::At(now))?;
        self.schedule.as_mut()?.not_before[stage as usize] = Due::Never;
        let sequence = match stage {
            Stage::Log => self.logged.next(),
            Stage::Apply => self.logged,
            Stage::Sync => {
                self.unsynced_since = None;
                self.applied
            }
            Stage::Receipt => {
                self.unconfirmed_since = None;
                self.logged
            }
        };
        Some((stage, sequence))
    }

    /// Records the end of a stage that the task has started.
    pub(super) fn end_stage(&mut self, stage: Stage, has_succeeded: bool, now: Instant) {
        self.wants_room_in_log &= stage != Stage::Sync;
        self.refusals += u32::from(stage == Stage::Apply && !has_succeeded);
        let not_before = match stage {
            _ if has_succeeded => Due::Now,
            Stage::Receipt => Due::Now,
            Stage::Log | Stage::Apply => Due::At(now + RETRY_INTERVAL),
            Stage::Sync => {
                self.want_sync(now);
                Due::At(now + SYNC_INTERVAL)
            }
        };
        if let Some(schedule) = &mut self.schedule {
            schedule.not_before[stage as usize] = not_before;
        }
    }

    /// Returns until when the task may sleep, now that it has started every stage that is due.
    pub(super) fn sleep(&mut self) -> Option<Instant> {
        let due = self.next_due();
        self.schedule.as_mut()?.wakes = due;
        match due {
            Due::At(deadline) => Some(deadline),
            Due::Now | Due::Never => None,
        }
    }

    /// Whether the task must be woken, because a stage is due before it would wake by itself.
    pub(super) fn must_wake_task(&mut self) -> bool {
        let due = self.next_due();
        let schedule = self.schedule.as_mut();
        let late = schedule.filter(|schedule| due < schedule.wakes);
        late.map(|schedule| schedule.wakes = Due::Now).is_some()
    }

    fn next_due(&self) -> Due {
        STAGES
            .map(|stage| self.due(stage))
            .into_iter()
            .fold(Due::Never, Due::min)
    }

    fn due(&self, stage: Stage) -> Due {
        let Some(schedule) = self.schedule.as_ref().filter(|_| !self.is_halted) else {
            return Due::Never;
        };
        let due = match stage {
            Stage::Log => match self.first_unlogged() {
                Some(batch) => self.due_for(batch, batch.work_bytes(), BATCH_DELAY),
                None if self.holder_of_next_slot().is_some() => Due::Never,
                None => self.due_for(&self.open, self.open.work_bytes(), self.log_delay),
            },
            // Committed batches are in no hurry, so they gather here and are written together.
            Stage::Apply => match self.sealed.front() {
                Some(batch) if batch.sequence <= self.logged => {
                    self.due_for(batch, self.sealed_bytes, BATCH_DELAY)
                }
                _ => Due::Never,
            },
            Stage::Receipt => {
                (self.unconfirmed_since).map_or(Due::Never, |since| Due::At(since + RECEIPT_DELAY))
            }
            Stage::Sync if self.wants_room_in_log => Due::Now,
            Stage::Sync => {
                // A crash before the first sync voids every checkpoint, so that sync does not wait.
                let delay = self.synced.map_or(Duration::ZERO, |_| SYNC_INTERVAL);
                (self.unsynced_since).map_or(Due::Never, |since| Due::At(since + delay))
            }
        };
        due.max(schedule.not_before[stage as usize])
    }

    /// Returns when a stage is due whose oldest batch is `batch`, and that has `work_bytes` to do.
    fn due_for(&self, batch: &Batch, work_bytes: u64, delay: Duration) -> Due {
        match batch.since {
            None => Due::Never,
            Some(_) if batch.sequence <= self.apply_wanted || self.is_large(work_bytes) => Due::Now,
            Some(since) => Due::At(since + delay),
        }
    }
}

impl Fault {
    fn of(error: &io::Error) -> Self {
        Self {
            kind: error.kind(),
            message: error.to_string(),
        }
    }
}

#[cfg(test)]
mod tests;
