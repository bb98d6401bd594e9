//! What one peer is owed. No I/O.
//!
//! Invariant: a block that may differ on the peer is at or past the `scan_cursor`, or `dirty`, or
//! `sent` and not yet settled. It is forgotten only once the peer has made it durable.
//!
//! The sender must put what it takes from here on the stream in the order in which it took it.
//! A block that is read late may then be newer than its place in the stream, but every write
//! since follows it there, or is dirty, so the last to land is the newest.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use tidewater_ownership::{CopyId, Position, Sequence};

use super::mirror_queue::MirrorQueue;
use super::rewrites::Rewrites;
use crate::storage::Limits;
use crate::units::{BlockBitmap, BlockRange, BlockSet, Runs};
use crate::write_op::WriteOp;

/// A guest that writes nothing during this many claims is taken to be idle.
const QUIET_COPY_BATCHES: u32 = 32;

/// The part of a backlog that is kept on disk, apart from its blocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ResumeState {
    pub peer: CopyId,
    pub lineage: u64,
    /// The number of the last checkpoint that the peer made durable.
    pub durable_checkpoint: u64,
    /// How far the first pass had got at that checkpoint.
    pub durable_cursor: u64,
    /// Whether the peer may have the data already, so that the first pass should send hashes.
    pub compare: bool,
    pub passes: u64,
    pub bytes_sent: u64,
    /// Earlier versions noted a restart here. It is ignored, but the intent log's format has it.
    pub unused: Option<Position>,
}

impl ResumeState {
    /// For a peer of which nothing is known.
    pub fn new(peer: CopyId, lineage: u64, compare: bool) -> Self {
        Self {
            peer,
            lineage,
            durable_checkpoint: 0,
            durable_cursor: 0,
            compare,
            passes: 1,
            bytes_sent: 0,
            unused: None,
        }
    }
}

/// The newest batch that is completely written to the image.
#[derive(Clone, Copy, Debug)]
pub(crate) struct AppliedBatch {
    pub sequence: Sequence,
    /// The total cost of all writes up to and including that batch. Backpressure compares it with
    /// the peer's progress.
    pub cost_bytes: u64,
}

/// What was sent between two checkpoints.
#[derive(Debug)]
struct PendingCheckpoint {
    number: u64,
    blocks: BlockSet,
    scan_cursor: u64,
}

/// What a checkpoint changes on disk: `forget` is cleared, then `keep` is set.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct CheckpointDelta {
    pub resume_state: ResumeState,
    pub forget: Runs,
    pub keep: Runs,
}

#[derive(Debug)]
pub struct Backlog {
    resume_state: ResumeState,
    blocks: u64,
    /// The first pass has yet to reach these blocks, so writes to them need no record.
    scan_cursor: u64,
    /// Where a later pass has got to.
    cursor: u64,
    dirty: BlockBitmap,
    /// Taken or fed since the last cut.
    sent: BlockSet,
    pending_checkpoints: VecDeque<PendingCheckpoint>,
    /// The number of the newest checkpoint that has been cut, on any stream since this was made.
    last_checkpoint_number: u64,
    /// An empty batch has moved the position on since the last cut. Only a checkpoint tells a move's
    /// destination of that.
    has_new_position: bool,
    /// Present while writes are mirrored instead of marked.
    mirror_queue: Option<MirrorQueue>,
    mirror_queue_bytes_max: u64,
    /// See [`Limits::slice_blocks`].
    slice_blocks: u64,
    /// Claims that have been taken, and not yet read, or not yet compared by the peer.
    open_copy_batches: usize,
    applied: AppliedBatch,
    /// The last batch of which anything may be in the image.
    begun: Sequence,
    /// The last batch of which a claim may have read anything.
    read: Sequence,
    /// How many claims have been opened since the guest's last write.
    quiet_copy_batches: u32,
    rewrites: Rewrites,
    written_ahead_bytes: u64,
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
            blocks,
            scan_cursor: resume_state.durable_cursor,
            cursor: 0,
            dirty,
            sent: BlockSet::default(),
            pending_checkpoints: VecDeque::new(),
            last_checkpoint_number: 0,
            has_new_position: false,
            mirror_queue: None,
            mirror_queue_bytes_max: limits.mirror_queue_bytes,
            slice_blocks: limits.slice_blocks,
            open_copy_batches: 0,
            applied,
            begun: applied.sequence,
            read: Sequence::ZERO,
            quiet_copy_batches: 0,
            rewrites: Rewrites::default(),
            written_ahead_bytes: 0,
        }
    }

    pub fn resume_state(&self) -> ResumeState {
        self.resume_state
    }

    /// The blocks that the first pass has yet to reach.
    pub fn unscanned(&self) -> BlockRange {
        BlockRange::new(self.scan_cursor, self.blocks)
    }

    pub fn dirty_bytes(&self) -> u64 {
        self.dirty.set_bytes()
    }

    pub fn queued_write_bytes(&self) -> u64 {
        self.mirror_queue
            .as_ref()
            .map_or(0, MirrorQueue::cost_bytes)
    }

    /// Whether any block has yet to be read from the image and sent.
    pub fn has_blocks_to_copy(&self) -> bool {
        self.scan_cursor < self.blocks || !self.dirty.is_empty()
    }

    /// The share of the guest's latest writes behind the first pass that were rewrites.
    pub fn rewrites(&self) -> f64 {
        self.rewrites.share()
    }

    /// How much data the guest has written, in all, to blocks that the first pass had not reached.
    pub fn written_ahead_bytes(&self) -> u64 {
        self.written_ahead_bytes
    }

    pub(crate) fn is_quiet(&self) -> bool {
        self.quiet_copy_batches >= QUIET_COPY_BATCHES
    }

    pub fn is_mirroring(&self) -> bool {
        self.mirror_queue.is_some()
    }

    fn is_dirty(&self, block: u64) -> bool {
        block >= self.scan_cursor || self.dirty.contains(block)
    }

    /// The first dirty run in `blocks`.
    pub fn next_dirty(&self, blocks: BlockRange) -> Option<BlockRange> {
        self.dirty.next_run(blocks)
    }

    /// Whether there is anything for a new checkpoint to cover.
    pub fn needs_checkpoint(&self) -> bool {
        !self.sent.is_empty() || self.has_new_position
    }

    pub fn sequence(&self) -> Sequence {
        self.applied.sequence
    }

    /// The last batch of which anything may be in the image. It is one ahead of
    /// [`Backlog::sequence`] while that batch is being applied.
    pub fn begun_sequence(&self) -> Sequence {
        self.begun
    }

    /// How much of [`super::Backpressure::written`] has been applied.
    pub fn applied_cost_bytes(&self) -> u64 {
        self.applied.cost_bytes
    }

    /// Whether the stream, with the feed added to it, equals the disk at [`Backlog::sequence`].
    pub fn is_consistent(&self) -> bool {
        !self.has_blocks_to_copy()
            && self.open_copy_batches == 0
            && !self.has_copied_unrecorded_writes()
    }

    /// Whether a closed claim may have read part of a batch that has yet to be recorded here.
    pub fn has_copied_unrecorded_writes(&self) -> bool {
        self.read > self.applied.sequence
    }

    /// How much of each of `slices` equal parts of the disk is left to send, from 0 to 255.
    /// It samples, so that it costs the same for any disk.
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

    pub fn start_mirroring(&mut self) {
        self.mirror_queue.get_or_insert_default();
    }

    /// Goes back to marking writes. Those that were fed and not taken become dirty.
    pub fn stop_mirroring(&mut self) {
        for write in self
            .mirror_queue
            .take()
            .iter_mut()
            .flat_map(MirrorQueue::take)
        {
            self.mark(write.blocks());
        }
    }

    pub fn take_queued_writes(&mut self) -> Vec<WriteOp> {
        self.mirror_queue
            .as_mut()
            .map(MirrorQueue::take)
            .unwrap_or_default()
    }

    pub fn mark(&mut self, blocks: BlockRange) {
        if let Some(scanned) = blocks.before(self.scan_cursor) {
            self.dirty.set(scanned);
        }
    }

    /// Takes blocks for sending: the first pass's next, or any that are behind its frontier.
    /// Call before reading them. A write marks its blocks after it lands, so one that the read
    /// misses is sent again.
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

    /// Takes the next dirty run of a later pass.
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

    /// Counts a claim as open, until a matching call of [`Backlog::close_copy_batch`].
    pub(crate) fn open_copy_batch(&mut self) {
        self.open_copy_batches += 1;
        self.quiet_copy_batches = self.quiet_copy_batches.saturating_add(1);
    }

    pub fn has_open_copy_batches(&self) -> bool {
        self.open_copy_batches > 0
    }

    pub fn close_copy_batch(&mut self) {
        self.open_copy_batches -= 1;
        self.read = self.begun;
    }

    pub fn count_sent(&mut self, bytes: u64) {
        self.resume_state.bytes_sent = self.resume_state.bytes_sent.saturating_add(bytes);
    }

    /// The number of the newest checkpoint that has been cut since this copy was opened, or 0.
    pub fn last_checkpoint_number(&self) -> u64 {
        self.last_checkpoint_number
    }

    /// Closes the interval since the last checkpoint, as checkpoint `number`.
    pub fn begin_checkpoint(&mut self, number: u64) {
        self.assert_queue_is_empty();
        self.last_checkpoint_number = number;
        self.has_new_position = false;
        let blocks = std::mem::take(&mut self.sent);
        self.pending_checkpoints.push_back(PendingCheckpoint {
            number,
            blocks,
            scan_cursor: self.scan_cursor,
        });
    }

    /// A stream has ended, or is starting. All that it did not settle must be sent again.
    pub fn rewind(&mut self) {
        self.mirror_queue = None;
        self.open_copy_batches = 0;
        self.scan_cursor = self.resume_state.durable_cursor;
        self.dirty
            .clear(BlockRange::new(self.scan_cursor, self.blocks));
        let pending_checkpoints = std::mem::take(&mut self.pending_checkpoints)
            .into_iter()
            .map(|checkpoint| checkpoint.blocks);
        for blocks in pending_checkpoints.chain([std::mem::take(&mut self.sent)]) {
            blocks.iter().for_each(|run| self.mark(run));
        }
    }

    /// Call between streams. The new blocks are past the frontier, so they are owed.
    pub(crate) fn grow(&mut self, blocks: u64) {
        let smaller = std::mem::replace(&mut self.dirty, BlockBitmap::new(blocks));
        smaller
            .runs(BlockRange::new(0, self.blocks))
            .for_each(|run| self.dirty.set(run));
        self.blocks = blocks;
    }

    pub(crate) fn begin_batch(&mut self, sequence: Sequence) {
        self.begun = sequence;
    }

    /// Call once the batch is in the image.
    pub(crate) fn record_batch(&mut self, writes: &[WriteOp], applied: AppliedBatch) {
        self.applied = applied;
        self.quiet_copy_batches = 0;
        self.has_new_position |= writes.is_empty();
        for write in writes {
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
                self.dirty.set(blocks);
                continue;
            };
            queue.push(write.clone());
            // A block that is only partly covered stays dirty, if it was.
            if let Some(covered) = BlockRange::inside(write.bytes()).overlap(blocks) {
                self.dirty.clear(covered);
            }
            self.sent.insert(blocks);
        }
        if self.queued_write_bytes() > self.mirror_queue_bytes_max {
            self.stop_mirroring();
        }
    }

    /// The peer has made checkpoint `number` durable. Returns what must be added to the intent log,
    /// which is nothing if there is no such checkpoint.
    ///
    /// One checkpoint can leave more runs owed than fit in a record, so they are returned in parts,
    /// in the order of their blocks. A power cut may keep only the first few parts. Each part
    /// therefore moves the horizon only over the blocks that it and those before it account for.
    pub(crate) fn complete_checkpoint(&mut self, number: u64) -> Vec<CheckpointDelta> {
        let old_cursor = self.resume_state.durable_cursor;
        let mut forget = BlockSet::default();
        while let Some(checkpoint) = self
            .pending_checkpoints
            .pop_front_if(|checkpoint| checkpoint.number <= number)
        {
            checkpoint.blocks.iter().for_each(|run| forget.insert(run));
            self.resume_state.durable_checkpoint = checkpoint.number;
            self.resume_state.durable_cursor = checkpoint.scan_cursor;
        }
        if self.resume_state.durable_checkpoint != number {
            return Vec::new();
        }
        let new_part = || CheckpointDelta {
            resume_state: self.resume_state,
            forget: Runs::new(),
            keep: Runs::new(),
        };
        let mut parts = Vec::new();
        let mut part = new_part();
        for slice in forget.iter().flat_map(|run| run.pieces(self.slice_blocks)) {
            if (part.forget.len() + part.keep.len()) as u64 > self.slice_blocks / 8 {
                part.resume_state.durable_cursor = slice
                    .start
                    .max(old_cursor)
                    .min(self.resume_state.durable_cursor);
                parts.push(std::mem::replace(&mut part, new_part()));
            }
            part.keep.extend(self.unreplicated_in(slice));
            match part.forget.last_mut() {
                Some(last) if last.end == slice.start => last.end = slice.end,
                _ => part.forget.push(slice),
            }
        }
        parts.push(part);
        parts
    }

    /// The runs in `blocks` that the peer may lack, apart from those past the frontier.
    /// They come in no order, and may overlap.
    pub fn unreplicated_in(&self, blocks: BlockRange) -> impl Iterator<Item = BlockRange> {
        let in_flight = self
            .pending_checkpoints
            .iter()
            .map(|checkpoint| &checkpoint.blocks)
            .chain([&self.sent]);
        let dirty = self.dirty.runs(blocks);
        dirty.chain(in_flight.flat_map(move |set| set.overlapping(blocks)))
    }

    fn assert_queue_is_empty(&self) {
        assert_eq!(
            self.queued_write_bytes(),
            0,
            "older writes would follow newer data on the stream"
        );
    }
}
