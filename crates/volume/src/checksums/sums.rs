//! What is known of an image's checksums beyond its table. Nothing here does I/O.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use tidewater_bitmap::RangeSet;

use super::pending::Pending;
use super::table::{PAGE_BLOCKS, UNKNOWN};
use crate::units::{BlockRange, in_memory, within};

/// With this many unproven runs, a write no longer splits one. That bounds their memory at about 2 MiB.
const UNPROVEN_RUNS_MAX: usize = 1 << 16;
/// One merge reads and writes at most this many pages, which are 256 KiB. The constants are judgements.
const MERGED_PAGES_MAX: u64 = 64;
/// It takes in no further page once it has this many checksums, because guests wait while those are copied.
const COPIED_SUMS_MAX: usize = 16384;
/// It rewrites up to this many unchanged pages to save a request.
const MERGED_GAP_MAX: u64 = 8;

/// One change to [`Sums`], as the log stores it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum SumsChange {
    /// The blocks from `first` on have these checksums.
    Written { first: u64, sums: Vec<u32> },
    /// These blocks are zeroes.
    Zeroed(BlockRange),
    /// Nobody knows what these blocks should hold.
    Unproven(BlockRange),
    /// The table's pages from `first` on have reached these generations.
    Merged { first: u64, generations: Vec<u32> },
    /// Like [`SumsChange::Written`] for one block after another, in a quarter of the memory.
    Scattered(Vec<(u64, u32)>),
}

impl SumsChange {
    /// Returns the blocks whose checksums this changes.
    pub(super) fn blocks(&self) -> Vec<BlockRange> {
        match self {
            Self::Written { first, sums } => {
                vec![BlockRange::new(*first, first + sums.len() as u64)]
            }
            Self::Zeroed(blocks) | Self::Unproven(blocks) => vec![*blocks],
            Self::Merged { .. } => Vec::new(),
            Self::Scattered(sums) => Vec::from_iter(sums.iter().map(|it| BlockRange::single(it.0))),
        }
    }
}

/// A block has no checksum if it is unproven. Otherwise it has its pending one, or else the table's.
#[derive(Debug, Default)]
pub(super) struct Sums {
    pub unproven: RangeSet,
    pub pending: Pending,
    /// One for each page of the table. It is 0, or missing, for a page that describes only zeroes.
    pub generations: Vec<u32>,
}

/// Returns the pages that describe any of `blocks`.
pub(super) fn pages_of(blocks: BlockRange) -> Range<u64> {
    blocks.start / PAGE_BLOCKS..blocks.end.div_ceil(PAGE_BLOCKS)
}

/// Returns the blocks that `pages` describe.
pub(super) fn blocks_of(pages: Range<u64>) -> BlockRange {
    BlockRange::new(pages.start * PAGE_BLOCKS, pages.end * PAGE_BLOCKS)
}

/// Whether `set` has all of `blocks`.
pub(super) fn covers(set: &RangeSet, blocks: BlockRange) -> bool {
    blocks.is_empty() || set.overlapping(blocks.numbers()).next() == Some(blocks.numbers())
}

/// Returns each page of `blocks`, with the part of them that it describes.
pub(super) fn by_page(blocks: BlockRange) -> impl Iterator<Item = (u64, BlockRange)> {
    pages_of(blocks)
        .filter_map(move |page| Some((page, blocks_of(page..page + 1).overlap(blocks)?)))
}

impl Sums {
    pub(super) fn apply(&mut self, change: &SumsChange) {
        match change {
            SumsChange::Written { first, sums } => self.write(*first, sums),
            SumsChange::Scattered(sums) => {
                (sums.iter()).for_each(|(block, sum)| self.write(*block, &[*sum]))
            }
            SumsChange::Zeroed(blocks) => {
                self.pending.remove(*blocks);
                for (page, part) in by_page(*blocks) {
                    match self.generations.get_mut(in_memory(page)) {
                        None | Some(0) => {}
                        Some(generation) if part.len() == PAGE_BLOCKS => *generation = 0,
                        Some(_) => self
                            .pending
                            .insert(part.start, &vec![0; in_memory(part.len())]),
                    }
                }
                self.prove(*blocks);
            }
            SumsChange::Unproven(blocks) => self.unproven.insert(blocks.numbers()),
            SumsChange::Merged { first, generations } => {
                let pages = in_memory(*first)..in_memory(*first) + generations.len();
                (self.generations).resize(self.generations.len().max(pages.end), 0);
                self.generations[pages].copy_from_slice(generations);
            }
        }
    }

    fn write(&mut self, first: u64, sums: &[u32]) {
        self.pending.insert(first, sums);
        self.prove(BlockRange::new(first, first + sums.len() as u64));
    }

    fn prove(&mut self, blocks: BlockRange) {
        let around = BlockRange::new(blocks.start.saturating_sub(1), blocks.end + 1);
        let would_split = || blocks.start > 0 && covers(&self.unproven, around);
        if self.unproven.range_count() < UNPROVEN_RUNS_MAX || !would_split() {
            self.unproven.remove(blocks.numbers());
        }
    }

    pub(super) fn generation(&self, page: u64) -> u32 {
        (self.generations.get(in_memory(page)).copied()).unwrap_or(0)
    }

    /// Whether the table has the last word on any of `blocks`, which lie in one page.
    pub(super) fn needs_table(&self, blocks: BlockRange) -> bool {
        self.generation(blocks.start / PAGE_BLOCKS) > 0
            && !covers(&self.unproven, blocks)
            && (self.pending.range(blocks).count() as u64) < blocks.len()
    }

    /// Returns the first part of `blocks` that lies in one page, and is not sure to be all zeroes or unproven.
    pub(super) fn first_unblank(&self, blocks: BlockRange) -> Option<BlockRange> {
        let pending = self
            .pending
            .range(blocks)
            .next()
            .map(|it| it.0 / PAGE_BLOCKS);
        let pages = pages_of(blocks);
        let end = pending
            .unwrap_or(pages.end)
            .min(self.generations.len() as u64);
        let generations = self.generations.get(in_memory(pages.start)..in_memory(end));
        let stored = generations.and_then(|it| it.iter().position(|it| *it > 0));
        let page = stored.map(|at| pages.start + at as u64).or(pending)?;
        blocks_of(page..page + 1).overlap(blocks)
    }

    /// Corrects `sums`, which is what the table has for `blocks`.
    pub(super) fn overlay(&self, blocks: BlockRange, sums: &mut [u32]) {
        for (block, sum) in self.pending.range(blocks) {
            sums[in_memory(block - blocks.start)] = sum;
        }
        for run in self.unproven.overlapping(blocks.numbers()) {
            sums[within(&run, blocks.start)].fill(UNKNOWN);
        }
    }

    /// Returns the blocks that turn out to be unproven, now that the table has `stored` from block `first` on.
    pub(super) fn lost_in(&self, first: u64, stored: &[u32]) -> RangeSet {
        let unknown = (first..).zip(stored).filter(|(_, sum)| **sum == UNKNOWN);
        let lost = unknown.map(|(block, _)| BlockRange::single(block));
        lost.filter(|it| self.pending.range(*it).next().is_none() && !covers(&self.unproven, *it))
            .map(BlockRange::numbers)
            .collect()
    }

    /// Returns the next pages to merge pending checksums into, in a sweep that has reached page `from`.
    pub(super) fn next_merge(&self, from: u64) -> Option<Range<u64>> {
        let pending = self
            .pending
            .range(BlockRange::new(from * PAGE_BLOCKS, u64::MAX));
        let mut changed = pending.map(|(block, _)| block / PAGE_BLOCKS);
        let first = changed.next()?;
        let mut end = first + 1;
        for (count, page) in changed.enumerate() {
            // A page that was never written takes no space, and stays so.
            let is_near =
                page <= end + MERGED_GAP_MAX && (end..page).all(|it| self.generation(it) > 0);
            if page >= end
                && !(is_near && count < COPIED_SUMS_MAX && page < first + MERGED_PAGES_MAX)
            {
                break;
            }
            end = page + 1;
        }
        Some(first..end)
    }

    /// Returns the change that makes the next pending checksums from block `from` on, and the block after them.
    pub(super) fn pending_from(&self, from: u64) -> Option<(SumsChange, u64)> {
        let pending = self.pending.range(BlockRange::new(from, u64::MAX));
        let sums = Vec::from_iter(pending.take(COPIED_SUMS_MAX));
        let end = sums.last()?.0 + 1;
        Some((SumsChange::Scattered(sums), end))
    }
}
