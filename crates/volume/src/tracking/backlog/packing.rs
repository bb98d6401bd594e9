//! Packs what a peer lacks into records of bounded size, for the change index and for a handoff.

use serde::{Deserialize, Serialize};
use tidewater_bitmap::Packer;

use super::{Backlog, ResumeState};
use crate::units::{BlockRange, PackedBlocks, in_memory};

/// What one part of a completed checkpoint changes in the change index. The blocks in `forget` stop
/// being unreplicated, and then those in `keep` are marked as unreplicated again.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct CheckpointDelta {
    pub resume_state: ResumeState,
    pub forget: PackedBlocks,
    pub keep: PackedBlocks,
}

impl Backlog {
    /// Whether a checkpoint up to `number` has begun, and has yet to be completed.
    pub(crate) fn has_checkpoint_up_to(&self, number: u64) -> bool {
        (self.pending_checkpoints.front()).is_some_and(|checkpoint| checkpoint.number <= number)
    }

    /// Completes one part of the checkpoints up to `number`, which the peer has made durable, and
    /// returns what must be added to the change index. Returns `None` once no part is left.
    ///
    /// A checkpoint can concern millions of runs, so it is completed in parts of bounded size, in the
    /// order of its blocks. Anything may happen between two parts, even a power cut. Each part
    /// therefore moves the durable cursor only over the blocks that it and the earlier parts account
    /// for.
    pub(crate) fn complete_checkpoint(&mut self, number: u64) -> Option<CheckpointDelta> {
        let mut checkpoint = self
            .pending_checkpoints
            .pop_front_if(|checkpoint| checkpoint.number <= number)?;
        let (mut forget, mut keep) = (Packer::for_speed(), Packer::for_speed());
        let mut slices = checkpoint
            .uncompleted_in(self.dirty.whole_disk())
            .flat_map(|run| run.pieces(self.slice_blocks));
        while forget.len_bytes() + keep.len_bytes() <= self.record_bytes()
            && let Some(slice) = slices.next()
        {
            forget.push(slice.numbers());
            self.pack_unreplicated_in(slice, &mut keep);
        }
        let next_block = slices.next().map(|slice| slice.start);
        drop(slices);

        let resume_state = &mut self.resume_state;
        resume_state.durable_checkpoint = checkpoint.number;
        resume_state.durable_cursor = (next_block.unwrap_or(u64::MAX))
            .clamp(resume_state.durable_cursor, checkpoint.scan_cursor);
        if let Some(block) = next_block {
            checkpoint.completed_until = block;
            self.pending_checkpoints.push_front(checkpoint);
        }
        Some(CheckpointDelta {
            resume_state: self.resume_state,
            forget: PackedBlocks(forget.finish()),
            keep: PackedBlocks(keep.finish()),
        })
    }

    /// Returns about one log record's worth of the blocks at the start of `blocks` that the peer may
    /// lack, and removes the range that they stand for from `blocks`.
    pub(crate) fn summary_part(&self, blocks: &mut BlockRange) -> PackedBlocks {
        self.pack_up_to(self.record_bytes(), blocks, Packer::for_speed())
    }

    /// Like [`Backlog::summary_part`], for a part that is worth a sync of its own.
    pub(crate) fn large_part(&self, blocks: &mut BlockRange) -> PackedBlocks {
        self.pack_up_to(8 * self.record_bytes(), blocks, Packer::for_speed())
    }

    /// Returns all the blocks that the peer may lack, apart from those past the scan cursor, unless
    /// they take more than `bytes_max`.
    pub fn unreplicated(&self, bytes_max: usize) -> Option<PackedBlocks> {
        let mut blocks = BlockRange::new(0, self.blocks);
        let packed = self.pack_up_to(bytes_max, &mut blocks, Packer::for_size());
        (packed.len_bytes() <= bytes_max).then_some(packed)
    }

    /// Packs slices from the start of `blocks`, and stops once the result is longer than `bytes`.
    pub(super) fn pack_up_to(
        &self,
        bytes: usize,
        blocks: &mut BlockRange,
        mut packer: Packer,
    ) -> PackedBlocks {
        let mut slices = blocks.pieces(self.slice_blocks);
        while packer.len_bytes() <= bytes
            && let Some(slice) = slices.next()
        {
            self.pack_unreplicated_in(slice, &mut packer);
            blocks.start = slice.end;
        }
        PackedBlocks(packer.finish())
    }

    fn pack_unreplicated_in(&self, blocks: BlockRange, packer: &mut Packer) {
        self.dirty.pack(blocks, packer);
        self.owed().inspect(|owed| owed.pack(blocks, packer));
        self.in_flight_in(blocks)
            .for_each(|run| packer.push(run.numbers()));
    }

    /// See [`crate::storage::Limits::slice_blocks`].
    pub(super) fn record_bytes(&self) -> usize {
        in_memory(self.slice_blocks / 4)
    }
}
