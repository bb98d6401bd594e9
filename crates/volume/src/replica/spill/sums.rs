//! The checksums of the blocks that this process has staged in a spill. They are only in memory.

use std::collections::BTreeMap;
use std::ops::Range;

use crate::data_hash::data_hash;
use crate::units::{BLOCK_BYTES, BlockRange, in_memory};

/// The length of each array of checksums.
const GROUP_BLOCKS: u64 = 16;
/// This many groups take about 30 MiB, and cover up to 16 GiB. Further ones get no checksums.
const GROUPS_MAX: usize = 1 << 18;
/// Stands for a block that has no checksum.
const UNKNOWN: u32 = 0;

#[derive(Debug, Default)]
pub(super) struct StagedSums(BTreeMap<u64, [u32; 16]>);

fn groups_of(blocks: BlockRange) -> Range<u64> {
    blocks.start / GROUP_BLOCKS..blocks.end.div_ceil(GROUP_BLOCKS)
}

/// Returns the numbers and contents of the blocks in `data`, which begins at block `first`.
fn blocks_in(first: u64, data: &[u8]) -> impl Iterator<Item = (u64, &[u8])> {
    (first..).zip(data.chunks(in_memory(BLOCK_BYTES)))
}

impl StagedSums {
    /// Notes that the blocks from `first` on hold `data`.
    pub(super) fn note(&mut self, first: u64, data: &[u8]) {
        for (block, data) in blocks_in(first, data) {
            let group = block / GROUP_BLOCKS;
            if self.0.len() < GROUPS_MAX || self.0.contains_key(&group) {
                self.0.entry(group).or_default()[in_memory(block % GROUP_BLOCKS)] = data_hash(data);
            }
        }
    }

    /// Whether any of `blocks` may have a checksum.
    pub(super) fn has_any_in(&self, blocks: BlockRange) -> bool {
        self.0.range(groups_of(blocks)).next().is_some()
    }

    pub(super) fn forget(&mut self, blocks: BlockRange) {
        for (group, sums) in self.0.range_mut(groups_of(blocks)) {
            for (block, sum) in (group * GROUP_BLOCKS..).zip(sums) {
                if blocks.contains(block) {
                    *sum = UNKNOWN;
                }
            }
        }
    }

    /// Whether no block of `data`, which begins at block `first`, contradicts its checksum.
    pub(super) fn fit(&self, first: u64, data: &[u8]) -> bool {
        blocks_in(first, data).all(|(block, data)| {
            let sums = self.0.get(&(block / GROUP_BLOCKS));
            let sum = sums.map_or(UNKNOWN, |sums| sums[in_memory(block % GROUP_BLOCKS)]);
            sum == UNKNOWN || sum == data_hash(data)
        })
    }
}
