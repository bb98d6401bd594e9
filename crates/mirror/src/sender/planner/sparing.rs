//! Has a peer that is known to differ keep its own version of each block that a copy batch replaces.
//!
//! A dirty block is sent whole, although the guest may have written little or nothing of it. The peer may
//! have the only good version of the rest. So each copy batch follows a repair's comparison that its blocks
//! cannot pass, and the peer keeps them as it does in any repair.

use tidewater_volume::{BlockRange, BlockSet, CopyBatch, Runs};

use crate::protocol::message::{Blocks, Frame, HASH_BYTES};

/// Bounds the memory of the set of kept blocks. Beyond it the peer begins another pair of files.
const KEPT_RUNS_MAX: usize = 1 << 16;

#[derive(Debug)]
pub(super) struct Sparing {
    /// Names the peer's files.
    repair_id: u64,
    /// The blocks that the peer has kept. Keeping one again would overwrite its first version.
    kept: BlockSet,
}

impl Sparing {
    pub(super) fn new(repair_id: u64) -> Self {
        let kept = BlockSet::default();
        Self { repair_id, kept }
    }

    pub(super) fn note_kept(&mut self, runs: &Runs) {
        runs.iter().for_each(|run| self.kept.insert(*run));
    }

    /// Returns the frame that must come before `copy_batch`, if it needs one.
    pub(super) fn keep(
        &mut self,
        copy_batch: &CopyBatch,
        is_first_pass: bool,
        size_bytes: u64,
    ) -> Option<Frame> {
        if self.kept.range_count() > KEPT_RUNS_MAX {
            *self = Self::new(self.repair_id + 1);
        }
        let mut blocks = Blocks::default();
        for run in copy_batch.runs() {
            // Zeroes are worth keeping only where the peer has been sent something, and is to get data.
            let ignores_zeroes = is_first_pass || copy_batch.holes().contains(&run);
            for run in self.take_unkept(run).iter() {
                let bytes = run.to_bytes(size_bytes);
                if ignores_zeroes {
                    blocks.expect_zeroes(bytes);
                } else {
                    let count = usize::try_from(run.len()).expect("a copy batch is short");
                    blocks.expect_hashes(bytes, vec![0; count * HASH_BYTES].into());
                }
            }
        }
        (blocks.len() > 0).then(|| blocks.into_repair(self.repair_id))
    }

    fn take_unkept(&mut self, run: BlockRange) -> BlockSet {
        let mut unkept = BlockSet::default();
        unkept.insert(run);
        (self.kept.overlapping(run)).for_each(|kept| unkept.remove(kept));
        self.kept.insert(run);
        unkept
    }
}
