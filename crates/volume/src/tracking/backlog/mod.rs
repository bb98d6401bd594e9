//! The backlog of one peer: the blocks and writes that it may still lack. Nothing here does I/O.

mod additions;
mod cuts;
mod early;
mod instant;
mod packing;

use std::collections::VecDeque;
use std::sync::Weak;

use serde::{Deserialize, Serialize};
use tidewater_ownership::{CopyId, Sequence};

pub(super) use self::additions::Additions;
pub use self::early::Front;
use self::instant::Instant;
pub(crate) use self::packing::CheckpointDelta;
use super::cut::{CutInbox, PendingCut};
use super::mirror_queue::MirrorQueue;
use super::rewrites::Rewrites;
use crate::state::{COUNT_MAX, Checkpoint};
use crate::storage::Limits;
use crate::units::{BlockBitmap, BlockRange, BlockSet, PackedBlocks};
use crate::write_op::WriteOp;

/// What the change index keeps of a backlog, apart from its blocks, so that a stream can resume.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ResumeState {
    /// The copy that the stream goes to.
    pub peer: CopyId,
    /// See [`crate::Checkpoint::lineage`].
    pub lineage: u64,
    /// The number of the last checkpoint that the peer made durable.
    pub durable_checkpoint: u64,
    /// The block that the first pass had reached at that checkpoint.
    pub durable_cursor: u64,
    /// Whether the peer may have the data already, so that the first pass should send hashes.
    pub compare: bool,
    /// How many passes over the disk have begun. It is only a statistic.
    pub passes: u64,
    /// How much has been sent to the peer over all streams.
    pub bytes_sent: u64,
}

impl ResumeState {
    /// Returns the state for a peer to which nothing has been sent.
    pub fn new(peer: CopyId, lineage: u64, compare: bool) -> Self {
        Self {
            peer,
            lineage,
            durable_checkpoint: 0,
            durable_cursor: 0,
            compare,
            passes: 1,
            bytes_sent: 0,
        }
    }

    /// Whether the backlog has every block that a replica at `checkpoint` may lack. That checkpoint
    /// must be of the same lineage, and no older than the last that was completed.
    pub fn covers(&self, checkpoint: &Checkpoint) -> bool {
        self.lineage == checkpoint.lineage
            && checkpoint.number < COUNT_MAX
            && (1..=checkpoint.number).contains(&self.durable_checkpoint)
    }

    /// Returns the state for a `peer` that has taken over this peer's image. Its statistics start anew.
    pub(crate) fn transferred_to(self, peer: CopyId) -> Self {
        Self {
            peer,
            compare: true,
            passes: 0,
            bytes_sent: 0,
            ..self
        }
    }
}

/// How far the audit of a peer has got that has inherited its checkpoint with a retired copy's image.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum AuditState {
    /// The peer needs none, or no stream has heard from it yet.
    #[default]
    Unasked,
    /// The peer may differ in blocks that the backlog lacks.
    Owed,
    /// The opening of the peer's copy with this id has passed.
    Passed(u64),
    /// No stream may resume from this backlog.
    Failed,
}

/// The newest batch that is completely written to the image.
#[derive(Clone, Copy, Debug)]
pub(crate) struct AppliedBatch {
    pub sequence: Sequence,
    /// The total cost of all writes up to and including that batch. Backpressure compares it with
    /// the peer's progress.
    pub cost_bytes: u64,
}

/// A checkpoint that the peer has yet to make durable, with the blocks sent since the one before.
#[derive(Debug)]
struct PendingCheckpoint {
    number: u64,
    blocks: BlockSet,
    scan_cursor: u64,
    /// The checkpoint has been completed for the blocks before this one.
    completed_until: u64,
}

impl PendingCheckpoint {
    /// Returns the runs in `blocks` for which the checkpoint has yet to be completed.
    fn uncompleted_in(&self, blocks: BlockRange) -> impl Iterator<Item = BlockRange> {
        let start = blocks.start.max(self.completed_until);
        self.blocks.overlapping(BlockRange::new(start, blocks.end))
    }
}

/// The blocks and writes that one peer may still lack.
///
/// The *first pass* copies the disk from start to end, and the *scan cursor* is the block that it
/// has reached. A guest's write behind the cursor makes its blocks *dirty*, and later passes copy
/// those again. While the backlog is *mirroring*, such a write goes into the mirror queue instead,
/// and is sent from memory.
///
/// The tracker records each batch of writes here once the batch is in the image. The sender takes
/// queued writes and copy batches, and now and then begins a checkpoint. When the peer has made
/// that checkpoint durable, the blocks that it covers are forgotten.
///
/// Two rules keep the peer's copy correct:
///
/// - A block that may differ on the peer is at or past the scan cursor, or is dirty, or has been
///   sent since the last completed checkpoint.
/// - The sender puts what it takes from here on the stream in the order in which it took it. A
///   block that is read late may then be newer than its place in the stream. But every write since
///   then either follows it on the stream or has made it dirty, so the last data to land is the
///   newest.
#[derive(Debug)]
pub struct Backlog {
    resume_state: ResumeState,
    /// It is not stored, because the peer says on each stream whether it needs an audit.
    pub audit: AuditState,
    /// The size of the disk in blocks.
    blocks: u64,
    /// The first pass has yet to reach the blocks from this one on, so writes to them need no
    /// record.
    scan_cursor: u64,
    /// The block that the current later pass has reached.
    cursor: u64,
    dirty: BlockBitmap,
    additions: Weak<Additions>,
    /// The blocks that were taken or queued since the last checkpoint began.
    sent: BlockSet,
    pending_checkpoints: VecDeque<PendingCheckpoint>,
    /// The number of the newest checkpoint that any stream has begun since this backlog was made.
    pub(super) last_checkpoint_number: u64,
    /// Whether an empty batch has advanced the position since the last checkpoint began. Only a
    /// checkpoint tells a move's destination of that.
    has_new_position: bool,
    /// Present while writes are mirrored instead of being marked as dirty.
    mirror_queue: Option<MirrorQueue>,
    mirror_queue_bytes_max: u64,
    /// The mirror queue's share of the host's memory, which may be below its own limit.
    mirror_queue_share_bytes: u64,
    /// See [`Limits::slice_blocks`].
    slice_blocks: u64,
    /// The number of copy batches that have been taken, and not yet read or compared by the peer.
    open_copy_batches: usize,
    applied: AppliedBatch,
    /// The newest batch of which anything may be in the image.
    begun: Sequence,
    /// The newest batch of which the peer may have some writes and lack others, as it does when a copy
    /// batch has read them.
    read: Sequence,
    /// How far the queued writes reach, while that is beyond `applied`.
    early: Option<Front>,
    /// Present while blocks are sent from a frozen view. Nothing is mirrored meanwhile.
    instant: Option<Instant>,
    /// See [`Backlog::expect_cuts`].
    expects_cuts: bool,
    cut_inbox: CutInbox,
    /// A cut that lies beyond the writes which have been queued or marked.
    next_cut: Option<PendingCut>,
    rewrites: Rewrites,
    written_ahead_bytes: u64,
    /// Whether the first pass leaves the regions that the guest writes most for a later pass.
    pub(super) is_deferring: bool,
    /// Whether dirty blocks in a hole are sent together with the rest of that hole.
    pub(super) widens_holes: bool,
}

impl Backlog {
    pub(crate) fn new(
        resume_state: ResumeState,
        dirty: BlockBitmap,
        applied: AppliedBatch,
        limits: Limits,
    ) -> Self {
        let blocks = dirty.whole_disk().end;
        dirty.clear(BlockRange::new(resume_state.durable_cursor, blocks));
        Self {
            resume_state,
            audit: AuditState::default(),
            blocks,
            scan_cursor: resume_state.durable_cursor,
            cursor: 0,
            dirty,
            additions: Weak::new(),
            sent: BlockSet::default(),
            pending_checkpoints: VecDeque::new(),
            last_checkpoint_number: 0,
            has_new_position: false,
            mirror_queue: None,
            mirror_queue_bytes_max: limits.mirror_queue_bytes,
            mirror_queue_share_bytes: u64::MAX,
            slice_blocks: limits.slice_blocks,
            open_copy_batches: 0,
            applied,
            begun: applied.sequence,
            read: Sequence::ZERO,
            early: None,
            instant: None,
            expects_cuts: false,
            cut_inbox: CutInbox::default(),
            next_cut: None,
            rewrites: Rewrites::default(),
            written_ahead_bytes: 0,
            is_deferring: true,
            widens_holes: true,
        }
    }

    /// Returns the state as of the last completed checkpoint, with up-to-date statistics.
    pub fn resume_state(&self) -> ResumeState {
        self.resume_state
    }

    /// Returns the blocks that the first pass has yet to reach. They extend to the end of the disk.
    pub fn unscanned(&self) -> BlockRange {
        BlockRange::new(self.scan_cursor, self.blocks)
    }

    /// Returns whether a first pass that sends hashes has yet to reach the end of the disk.
    pub fn is_comparing(&self) -> bool {
        self.resume_state().compare && !self.unscanned().is_empty()
    }

    /// Returns the size of the dirty and the owed blocks, which are all behind the scan cursor.
    pub fn dirty_bytes(&self) -> u64 {
        let bytes = self.dirty.set_bytes() + self.owed().map_or(0, BlockBitmap::set_bytes);
        bytes.min(BlockRange::new(0, self.scan_cursor).len_bytes())
    }

    /// Returns the cost of the writes in the mirror queue.
    pub fn queued_write_bytes(&self) -> u64 {
        self.mirror_queue
            .as_ref()
            .map_or(0, MirrorQueue::cost_bytes)
    }

    /// Whether any block has yet to be read from the image and sent.
    pub fn has_blocks_to_copy(&self) -> bool {
        self.scan_cursor < self.blocks || !self.dirty.is_empty() || self.instant.is_some()
    }

    /// Returns the share, from 0 to 1, of the guest's latest writes behind the scan cursor that
    /// went to blocks which it had recently written.
    pub fn rewrites(&self) -> f64 {
        self.rewrites.share()
    }

    /// How much data the guest has written, in all, to blocks that the first pass had not reached.
    pub fn written_ahead_bytes(&self) -> u64 {
        self.written_ahead_bytes
    }

    /// Whether new writes go into the mirror queue.
    pub fn is_mirroring(&self) -> bool {
        self.mirror_queue.is_some()
    }

    fn is_dirty(&self, block: u64) -> bool {
        block >= self.scan_cursor || self.next_dirty(BlockRange::single(block)).is_some()
    }

    /// Returns the first run of dirty or of owed blocks in `blocks`.
    pub fn next_dirty(&self, blocks: BlockRange) -> Option<BlockRange> {
        let owed = self.owed().and_then(|owed| owed.next_run(blocks));
        let runs = self.dirty.next_run(blocks).into_iter().chain(owed);
        runs.min_by_key(|run| run.start)
    }

    /// Whether there is anything for a new checkpoint to cover.
    pub fn needs_checkpoint(&self) -> bool {
        !self.sent.is_empty() || self.has_new_position
    }

    /// Returns the number of the newest batch that is completely in the image and recorded here.
    pub fn sequence(&self) -> Sequence {
        self.applied.sequence
    }

    /// Returns the newest batch of which anything may be in the image. It is one ahead of
    /// [`Backlog::sequence`] while that batch is being applied.
    pub fn begun_sequence(&self) -> Sequence {
        self.begun
    }

    /// Returns how much of [`super::Backpressure::written`] has been applied to the image.
    pub fn applied_cost_bytes(&self) -> u64 {
        self.applied.cost_bytes
    }

    /// Whether the peer will equal the disk at [`Backlog::front`] once it has applied the stream
    /// so far and the mirror queue.
    pub fn is_consistent(&self) -> bool {
        !self.has_blocks_to_copy()
            && !self.owes_audit()
            && self.open_copy_batches == 0
            && !self.has_copied_unrecorded_writes()
    }

    /// Whether the peer must not be taken for a copy of the disk, whatever it has been sent.
    pub fn owes_audit(&self) -> bool {
        matches!(self.audit, AuditState::Owed | AuditState::Failed)
    }

    /// Whether a closed copy batch may have read part of a batch that has yet to be recorded here.
    pub fn has_copied_unrecorded_writes(&self) -> bool {
        self.read > self.applied.sequence
    }

    /// Returns how much of each of `slices` equal parts of the disk is left to send, from 0 to 255.
    /// It looks at 15 blocks of each slice, so that it costs the same for any disk.
    pub(crate) fn map(&self, slices: u64) -> Vec<u8> {
        let left = |slice: u64| {
            let blocks = self.blocks * slice / slices..self.blocks * (slice + 1) / slices;
            let sample = |index| blocks.start + (blocks.end - blocks.start) * index / 15;
            (0..15)
                .map(|index| if self.is_dirty(sample(index)) { 17 } else { 0 })
                .sum()
        };
        (0..slices).map(left).collect()
    }

    /// Puts new writes into the mirror queue from now on, until the queue outgrows its limit.
    pub fn start_mirroring(&mut self) {
        assert!(self.instant.is_none(), "writes would join an older instant");
        self.mirror_queue.get_or_insert_default();
    }

    /// Lets the first pass leave the regions that the guest writes most for a later pass, or forbids it.
    pub fn set_deferring(&mut self, is_deferring: bool) {
        self.is_deferring = is_deferring;
    }

    /// Has later passes zero only blocks that are dirty. The peer's other blocks in the same hole may not
    /// be zeroes, if the peer is known to differ.
    pub fn stop_widening_holes(&mut self) {
        self.widens_holes = false;
    }

    /// Lowers the mirror queue's limit to `share_bytes`, until this is called again.
    pub fn set_mirror_queue_share(&mut self, share_bytes: u64) {
        self.mirror_queue_share_bytes = share_bytes;
    }

    /// Goes back to marking writes as dirty. The blocks of the writes that are still queued become
    /// dirty.
    pub fn stop_mirroring(&mut self) {
        self.forget_early_writes();
        let Some(mut queue) = self.mirror_queue.take() else {
            return;
        };
        // The next checkpoint must cover every block that the first pass has passed since the last.
        let newest = self.pending_checkpoints.back();
        let covered_until = newest.map_or(self.resume_state.durable_cursor, |checkpoint| {
            checkpoint.scan_cursor
        });
        for write in queue.take() {
            self.mark(write.blocks());
            // A stalled standby's queue overflows again and again, and no checkpoint empties `sent`.
            if let Some(blocks) = write.blocks().before(covered_until) {
                self.sent.remove(blocks);
            }
        }
    }

    /// Empties the mirror queue, and returns its writes in the order in which they must be sent.
    pub fn take_queued_writes(&mut self) -> Vec<WriteOp> {
        self.mirror_queue
            .as_mut()
            .map(MirrorQueue::take)
            .unwrap_or_default()
    }

    /// Marks `blocks` as dirty. Those past the scan cursor need no mark, since they will be copied
    /// anyway.
    pub fn mark(&mut self, blocks: BlockRange) {
        if let Some(scanned) = blocks.before(self.scan_cursor) {
            self.set_dirty(scanned);
        }
    }

    /// Takes blocks for sending, which must start at or behind the scan cursor.
    ///
    /// Call this before reading the blocks. A write marks its blocks after it has reached the
    /// image, so a write that the read misses is sent again.
    pub(crate) fn take(&mut self, blocks: BlockRange) {
        assert!(
            blocks.start <= self.scan_cursor,
            "the first pass would skip blocks"
        );
        self.assert_queue_is_empty();
        self.scan_cursor = self.scan_cursor.max(blocks.end);
        self.dirty.clear(blocks);
        self.sent.insert(blocks);
    }

    /// Takes the next run of dirty blocks, and starts a new pass if there is none past the cursor.
    pub(crate) fn take_dirty(&mut self, blocks_max: u64) -> Option<BlockRange> {
        self.assert_queue_is_empty();
        let mut run = self
            .dirty
            .take_run(BlockRange::new(self.cursor, self.blocks), blocks_max);
        if run.is_none() || self.cursor == 0 {
            run = Some(run.or_else(|| {
                self.dirty
                    .take_run(BlockRange::new(0, self.cursor), blocks_max)
            })?);
            self.resume_state.passes = self.resume_state.passes.saturating_add(1);
        }
        run.inspect(|run| {
            self.cursor = run.end;
            self.sent.insert(*run);
        })
    }

    /// Counts a copy batch as open, until a matching call of [`Backlog::close_copy_batch`].
    pub(crate) fn open_copy_batch(&mut self) {
        self.forget_early_writes();
        self.open_copy_batches += 1;
    }

    /// Whether any copy batch has yet to be read, or to be compared by the peer.
    pub fn has_open_copy_batches(&self) -> bool {
        self.open_copy_batches > 0
    }

    /// Records that a copy batch has been read and, if it was sent as hashes, compared by the peer.
    pub fn close_copy_batch(&mut self) {
        self.open_copy_batches -= 1;
        self.read = self.read.max(self.begun);
    }

    /// Adds `bytes` to [`ResumeState::bytes_sent`].
    pub fn count_sent(&mut self, bytes: u64) {
        self.resume_state.bytes_sent = self.resume_state.bytes_sent.saturating_add(bytes);
    }

    /// Returns the number of the newest checkpoint that has begun since this copy was opened, or 0.
    pub fn last_checkpoint_number(&self) -> u64 {
        self.last_checkpoint_number
    }

    /// Begins checkpoint `number`, which covers everything that has been taken so far. The mirror
    /// queue must be empty.
    pub fn begin_checkpoint(&mut self, number: u64) {
        self.assert_queue_is_empty();
        self.last_checkpoint_number = number;
        self.has_new_position = false;
        let blocks = std::mem::take(&mut self.sent);
        self.pending_checkpoints.push_back(PendingCheckpoint {
            number,
            blocks,
            scan_cursor: self.scan_cursor,
            completed_until: 0,
        });
    }

    /// Goes back to the last completed checkpoint, so that everything sent since then is sent
    /// again. Call this when a stream ends or starts.
    pub fn rewind(&mut self) {
        self.end_instant();
        self.forget_early_writes();
        self.mirror_queue = None;
        self.open_copy_batches = 0;
        self.scan_cursor = self.resume_state.durable_cursor;
        self.dirty
            .clear(BlockRange::new(self.scan_cursor, self.blocks));
        for run in Vec::from_iter(self.in_flight_in(BlockRange::new(0, self.scan_cursor))) {
            self.set_dirty(run);
        }
        self.pending_checkpoints.clear();
        self.sent = BlockSet::default();
    }

    /// Adds `blocks`, and goes on from `resume_state`. No stream may have run yet.
    pub(crate) fn extend(&mut self, resume_state: ResumeState, blocks: &PackedBlocks) {
        self.dirty.set_packed(blocks, resume_state.durable_cursor);
        self.resume_state = resume_state;
        self.rewind();
    }

    /// Extends the disk to `blocks`. The new blocks are past the scan cursor, so they will be
    /// copied. No stream may be running.
    pub(crate) fn grow(&mut self, blocks: u64) {
        self.dirty.grow(blocks);
        self.blocks = blocks;
    }

    /// Marks `blocks` as dirty, unless the scan has yet to reach them.
    pub(crate) fn mark_changed(&mut self, blocks: BlockRange) {
        if let Some(blocks) = blocks.before(self.scan_cursor) {
            self.set_dirty(blocks);
        }
    }

    /// Records that batch `sequence` is about to be applied to the image.
    pub(crate) fn begin_batch(&mut self, sequence: Sequence) {
        self.freeze_if_due();
        self.begun = sequence;
    }

    /// Queues or marks the writes of a batch that is now completely in the image.
    pub(crate) fn record_batch(&mut self, writes: &[WriteOp], applied: AppliedBatch) {
        let mut early_bytes = self.front().cost_bytes - self.applied.cost_bytes;
        let mut cost_bytes = self.front().cost_bytes;
        let may_have_later_writes = self.has_copied_unrecorded_writes();
        self.receive_cut();
        self.applied = applied;
        self.early.take_if(|early| early.newest <= applied.sequence);
        self.has_new_position |= writes.is_empty();
        self.extend_tail(writes);
        for write in writes {
            if early_bytes > 0 {
                early_bytes -= write.cost_bytes();
                self.sent.insert(write.blocks());
                continue;
            }
            self.reach(cost_bytes, may_have_later_writes);
            cost_bytes += write.cost_bytes();
            let Some(blocks) = write.blocks().before(self.scan_cursor) else {
                self.written_ahead_bytes += write.payload().len() as u64;
                continue;
            };
            if self.scan_cursor < self.blocks {
                // A later pass must read these anyway, and by then they may have been rewritten.
                if self.dirty.next_run(blocks).is_some_and(|run| run == blocks) {
                    continue;
                }
                self.rewrites.note(blocks.start, blocks.len());
            }
            let Some(queue) = &mut self.mirror_queue else {
                self.set_dirty(blocks);
                continue;
            };
            queue.push(write.clone());
            // A block that is only partly covered stays dirty, if it was.
            if let Some(covered) = BlockRange::inside(write.bytes()).overlap(blocks) {
                self.dirty.clear(covered);
            }
            self.sent.insert(blocks);
        }
        if self.queued_write_bytes()
            > self
                .mirror_queue_bytes_max
                .min(self.mirror_queue_share_bytes)
        {
            self.stop_mirroring();
        }
        self.freeze_if_due();
    }

    /// Returns the runs in `blocks` that have been sent or queued since the last completed checkpoint.
    fn in_flight_in(&self, blocks: BlockRange) -> impl Iterator<Item = BlockRange> {
        self.pending_checkpoints
            .iter()
            .flat_map(move |checkpoint| checkpoint.uncompleted_in(blocks))
            .chain(self.sent.overlapping(blocks))
    }

    fn assert_queue_is_empty(&self) {
        assert_eq!(
            self.queued_write_bytes(),
            0,
            "older writes would follow newer data on the stream"
        );
    }
}
