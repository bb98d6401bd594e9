//! The bitmap that recovery rebuilds for one peer.
//!
//! The change index's tail changes about a million scattered bits of each peer's bitmap. Made in the log's
//! order, nearly every change misses the processor's caches. So they are collected, and made one region
//! of the disk at a time. `journal/durable-bitmap.md` has the figures.

use crate::units::{BlockBitmap, BlockRange, PackedBlocks, in_memory};

/// The bits of one region take 256 KiB, which a processor keeps at hand.
const REGION_BLOCKS: u64 = 1 << 21;
/// This many changes take 12 MiB, and are about 30 for each page of a 2 TiB disk's bitmap.
const WAITING_MAX: usize = 1 << 19;
/// A packed set that is longer than this is in order of address, and dense enough to be set at once.
const LISTED_BYTES_MAX: usize = 16 << 10;

/// A [`BlockBitmap`] whose changes take effect in order, but only when it is finished.
#[derive(Debug)]
pub(super) struct ReplayedBitmap {
    bitmap: BlockBitmap,
    /// For each region, the runs to be assigned, oldest first, and the value of each.
    waiting: Vec<Vec<(BlockRange, bool)>>,
    waiting_count: usize,
}

impl ReplayedBitmap {
    pub(super) fn new(blocks: u64) -> Self {
        Self {
            bitmap: BlockBitmap::new(blocks),
            waiting: vec![Vec::new(); in_memory(blocks.div_ceil(REGION_BLOCKS))],
            waiting_count: 0,
        }
    }

    /// Gives `value` to the bits of `run` that come before block `end`, and lie within the disk.
    pub(super) fn assign(&mut self, run: BlockRange, end: u64, value: bool) {
        let end = run.end.min(end).min(self.bitmap.whole_disk().end);
        let mut start = run.start;
        while start < end {
            let region = start / REGION_BLOCKS;
            let part = BlockRange::new(start, end.min((region + 1) * REGION_BLOCKS));
            self.waiting[in_memory(region)].push((part, value));
            self.waiting_count += 1;
            start = part.end;
        }
        if self.waiting_count >= WAITING_MAX {
            self.apply_waiting();
        }
    }

    /// Sets the bits of those `blocks` that come before block `end`, and lie within the disk.
    pub(super) fn set_packed(&mut self, blocks: &PackedBlocks, end: u64) {
        if self.waiting_count > 0 && blocks.len_bytes() <= LISTED_BYTES_MAX {
            return blocks.runs().for_each(|run| self.assign(run, end, true));
        }
        self.apply_waiting();
        self.bitmap.set_packed(blocks, end);
    }

    pub(super) fn finish(mut self) -> BlockBitmap {
        self.apply_waiting();
        self.bitmap
    }

    fn apply_waiting(&mut self) {
        for (run, value) in self.waiting.iter_mut().flat_map(|runs| runs.drain(..)) {
            match value {
                true => self.bitmap.set(run),
                false => self.bitmap.clear(run),
            }
        }
        self.waiting_count = 0;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::units::Runs;

    #[test]
    fn changes_across_regions_take_effect_in_their_order() {
        let blocks = 3 * REGION_BLOCKS + 5;
        let (mut replayed, plain) = (ReplayedBitmap::new(blocks), BlockBitmap::new(blocks));
        let mut random = fastrand::Rng::with_seed(1);
        for step in 0..300 {
            let start = random.u64(..blocks);
            let run = BlockRange::new(start, blocks.min(start + random.u64(..REGION_BLOCKS)));
            let value = step % 3 == 0;
            replayed.assign(run, u64::MAX, value);
            match value {
                true => plain.set(run),
                false => plain.clear(run),
            }
            let scattered = run.numbers().step_by(100).take(random.usize(..9000));
            let scattered: PackedBlocks =
                scattered.map(BlockRange::single).collect::<Runs>().into();
            replayed.set_packed(&scattered, blocks);
            plain.set_packed(&scattered, blocks);
        }
        let whole = plain.whole_disk();
        assert!(replayed.finish().runs(whole).eq(plain.runs(whole)));
    }
}
