//! The write heat map, which says where a guest has lately written most, and where a guest that
//! writes sequentially is about to.
//!
//! The first pass leaves such *hot* regions for last, since they would soon be dirty again. The map
//! is only a hint, so races between its updates do no harm. `journal/convergence.md` measures the
//! gain with the values of `SLICES` and `HOT_FACTOR` below.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use crate::units::BlockRange;

/// Into how many equal slices a disk is divided.
const SLICES: u64 = 512;
/// A slice is hot from this many times the mean count, so at most a third of a disk can be hot.
const HOT_FACTOR: u64 = 3;
/// A slice with fewer written blocks is not hot, unless the whole slice is smaller than this. The
/// value is a judgement, and was not measured.
const HOT_BLOCKS_MIN: u64 = 256;
/// The counts are halved whenever they add up to this, which is 1 GiB of writes. The value is a
/// judgement, and was not measured.
const DECAY_BLOCKS: u64 = 1 << 18;
/// A write continues a sequential stream if it starts within this many blocks of the stream's end.
/// That allows for the reordering in a guest's queue.
const STREAM_GAP_BLOCKS: u64 = 4096;
/// A stream counts once it leads all other writes by this many blocks, which is 64 MiB. Its lead is
/// kept below twice that, so that it is soon forgotten. The value is a judgement.
const STREAM_BLOCKS_MIN: u64 = 1 << 14;
/// This fraction of the disk is hot in front of a stream. A stream gets that far during the first
/// pass if it has a third of the link's rate.
const AHEAD_DIVISOR: u64 = 4;

/// Counts the blocks that were lately written to each slice of a disk.
#[derive(Debug, Default)]
pub(crate) struct WriteHeatMap {
    /// One count for each slice. They are allocated at the first write, since many disks get none.
    counts: OnceLock<Box<[AtomicU64]>>,
    total: AtomicU64,
    /// The block at which the guest's main sequential stream has arrived, if it has one.
    stream_end: AtomicU64,
    /// How many more blocks that stream has written than all other writes together.
    stream_lead: AtomicU64,
}

impl WriteHeatMap {
    pub(crate) fn record_write(&self, written: BlockRange, disk_blocks: u64) {
        let counts = self
            .counts
            .get_or_init(|| (0..SLICES).map(|_| 0.into()).collect());
        let blocks = written.len();
        self.follow_stream(written);
        count_of(counts, written.start, disk_blocks).fetch_add(blocks, Relaxed);
        if self.total.fetch_add(blocks, Relaxed) >= DECAY_BLOCKS {
            counts
                .iter()
                .chain([&self.total])
                .for_each(|count| count.store(count.load(Relaxed) / 2, Relaxed));
        }
    }

    /// Finds the stream that has most of the writes, in the way of a majority vote.
    fn follow_stream(&self, written: BlockRange) {
        let lead = self.stream_lead.load(Relaxed);
        let continues = written.start.abs_diff(self.stream_end.load(Relaxed)) <= STREAM_GAP_BLOCKS;
        if continues || lead < written.len() {
            self.stream_end.store(written.end, Relaxed);
        }
        let lead = if continues {
            (lead + written.len()).min(2 * STREAM_BLOCKS_MIN)
        } else {
            lead.abs_diff(written.len())
        };
        self.stream_lead.store(lead, Relaxed);
    }

    fn is_ahead_of_stream(&self, block: u64, disk_blocks: u64) -> bool {
        let slice_end = (block + 1).next_multiple_of(slice_blocks(disk_blocks));
        let stream_end = self.stream_end.load(Relaxed);
        self.stream_lead.load(Relaxed) >= STREAM_BLOCKS_MIN
            && (stream_end..stream_end + disk_blocks / AHEAD_DIVISOR).contains(&slice_end)
    }

    /// If `block` is in a hot slice, returns the block at which that slice ends.
    pub(crate) fn hot_until(&self, block: u64, disk_blocks: u64) -> Option<u64> {
        let count = count_of(self.counts.get()?, block, disk_blocks).load(Relaxed);
        let mean = self.total.load(Relaxed) / disk_blocks.div_ceil(slice_blocks(disk_blocks));
        let is_hot =
            count >= (HOT_FACTOR * (mean + 1)).max(HOT_BLOCKS_MIN.min(slice_blocks(disk_blocks)));
        (is_hot || self.is_ahead_of_stream(block, disk_blocks))
            .then(|| (block + 1).next_multiple_of(slice_blocks(disk_blocks)))
    }
}

fn slice_blocks(disk_blocks: u64) -> u64 {
    disk_blocks.div_ceil(SLICES).max(1)
}

fn count_of(counts: &[AtomicU64], block: u64, disk_blocks: u64) -> &AtomicU64 {
    let slice = (block / slice_blocks(disk_blocks)).min(SLICES - 1);
    &counts[usize::try_from(slice).expect("there are few slices")]
}

#[cfg(test)]
mod tests {
    use super::*;

    const DISK: u64 = 1 << 29;

    fn write(heat_map: &WriteHeatMap, within: BlockRange) {
        let mut random = fastrand::Rng::with_seed(1);
        let blocks = std::iter::repeat_with(|| random.u64(within.numbers()));
        blocks
            .take(1_000_000)
            .for_each(|block| heat_map.record_write(BlockRange::single(block), DISK));
    }

    fn hot_slices(heat_map: &WriteHeatMap) -> Vec<u64> {
        (0..SLICES)
            .filter(|slice| heat_map.hot_until(DISK / SLICES * slice, DISK).is_some())
            .collect()
    }

    #[test]
    fn the_region_in_front_of_a_stream_is_hot_until_other_writes_outweigh_it() {
        let heat_map = WriteHeatMap::default();
        let stream = BlockRange::new(DISK / 2, DISK / 2 + 2 * STREAM_BLOCKS_MIN);
        for written in stream.pieces(256) {
            heat_map.record_write(written, DISK);
            heat_map.record_write(BlockRange::single(DISK - 1), DISK);
        }
        assert_eq!(hot_slices(&heat_map), Vec::from_iter(256..384));
        write(&heat_map, BlockRange::new(0, DISK));
        assert_eq!(hot_slices(&heat_map), []);
    }

    #[test]
    fn a_busy_region_is_hot_until_the_guest_writes_all_over() {
        let heat_map = WriteHeatMap::default();
        write(&heat_map, BlockRange::new(0, DISK / 128));
        assert_eq!(hot_slices(&heat_map), [0, 1, 2, 3]);
        write(&heat_map, BlockRange::new(0, DISK));
        assert_eq!(hot_slices(&heat_map), []);
    }
}
