//! What is known of a damaged block, and which data may repair it.
//!
//! A damaged block that has been written in part has two checksums. Suppose that a bit has flipped in its first sector,
//! and that the guest then writes that very sector. [`BlockDamage::right`] now fits no data, since it has taken in the
//! flip. But in the block's own place, the table has the sum of the block before its damage and of the written sectors.
//! That *proof* recognizes a copy which has missed the write, and whose other sectors are therefore right.
//!
//! Invariant: a block that was found to be wrong is never taken as it is. Beyond the limit of their list, such blocks are
//! kept as runs, and too many runs are joined. A sound block in a run passes its checksum as before, and fails only if
//! that is lost.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tidewater_bitmap::RangeSet;
use tidewater_device::SECTOR_BYTES;

use super::table::sums_of;
use crate::units::{BLOCK_BYTES, BlockRange, ByteRange, in_memory};

/// The damaged blocks of an image.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct DamagedBlocks {
    /// Those that can be repaired now, by their numbers.
    pub listed: BTreeMap<u64, BlockDamage>,
    /// Those for which the list had no room, and perhaps sound ones between them.
    pub unlisted: RangeSet,
}

impl DamagedBlocks {
    pub(super) fn is_empty(&self) -> bool {
        self.listed.is_empty() && self.unlisted.is_empty()
    }

    pub(super) fn contains(&self, block: u64) -> bool {
        self.first_in(BlockRange::single(block)).is_some()
    }

    pub(super) fn first_in(&self, blocks: BlockRange) -> Option<u64> {
        let listed = self.listed.range(blocks.numbers()).next().map(|it| *it.0);
        let unlisted = self.unlisted.overlapping(blocks.numbers()).next();
        listed.into_iter().chain(unlisted.map(|it| it.start)).min()
    }

    /// Notes that `block` lacks the contents that have the checksum `right`, however long the list is.
    pub(super) fn list(&mut self, block: u64, right: u32) {
        let overwritten = 0;
        (self.listed.entry(block)).or_insert(BlockDamage { right, overwritten });
        self.unlisted.remove(block..block + 1);
    }

    /// Like [`DamagedBlocks::list`], but the list takes at most `count_max` blocks.
    pub(super) fn add(&mut self, block: u64, right: u32, count_max: usize) {
        if self.listed.len() < count_max {
            self.list(block, right);
        } else if !self.listed.contains_key(&block) {
            self.unlisted.insert(block..block + 1);
        }
    }

    pub(super) fn remove(&mut self, blocks: BlockRange) {
        self.listed.retain(|block, _| !blocks.contains(*block));
        self.unlisted.remove(blocks.numbers());
    }

    pub(super) fn extend(&mut self, other: &Self) {
        self.listed.extend(&other.listed);
        self.unlisted.extend(other.unlisted.iter());
    }

    /// If there are more than `count_max` runs, fills the smaller half of the gaps between them.
    pub(super) fn join_runs(&mut self, count_max: usize) {
        while self.unlisted.range_count() > count_max.max(1) {
            let pairs = self.unlisted.iter().zip(self.unlisted.iter().skip(1));
            let mut gaps = Vec::from_iter(pairs.map(|(run, next)| run.end..next.start));
            gaps.sort_by_key(|gap| gap.end - gap.start);
            gaps.truncate(gaps.len().div_ceil(2));
            self.unlisted.extend(gaps);
        }
    }

    /// Whether all that `earlier` says is still true.
    pub(super) fn upholds(&self, earlier: &Self) -> bool {
        let mut gone = earlier.unlisted.clone();
        self.unlisted.iter().for_each(|run| gone.remove(run));
        (earlier.listed.iter()).all(|(block, damage)| self.listed.get(block) == Some(damage))
            && gone
                .iter()
                .flatten()
                .all(|it| self.listed.contains_key(&it))
    }
}

/// What a damaged block should hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct BlockDamage {
    /// Its checksum, provided that no sector in `overwritten` was one of the wrong ones. If that has been lost, no data fits.
    pub right: u32,
    /// One bit for each sector that has been written since the damage was found, and so is right in the image.
    pub overwritten: u8,
}

impl BlockDamage {
    /// Whether `data` is what the block should hold. `present` is what it does hold, and may be empty if
    /// nothing has been overwritten.
    ///
    /// The checksum alone is not enough. A write that changes nothing in the image, as one that is replayed does,
    /// leaves `right` as it was, and a replica that lacks this write would then undo it.
    pub(super) fn is_repaired_by(self, data: &[u8], present: &[u8]) -> bool {
        sums_of([data]) == [self.right] && !self.would_undo_write(data, present)
    }

    /// Copies the sectors that have been overwritten from `present` to `data`.
    pub(super) fn copy_overwritten(self, present: &[u8], data: &mut [u8]) {
        for (at, (byte, written)) in data.iter_mut().zip(present).enumerate() {
            if self.overwritten >> (at / in_memory(SECTOR_BYTES)) & 1 == 1 {
                *byte = *written;
            }
        }
    }

    /// Whether `data` differs from `present` in a sector that has been overwritten.
    pub(super) fn would_undo_write(self, data: &[u8], present: &[u8]) -> bool {
        let sectors = |block| <[u8]>::chunks(block, in_memory(SECTOR_BYTES));
        let mut pairs = sectors(data).zip(sectors(present)).enumerate();
        pairs.any(|(sector, (new, old))| self.overwritten >> sector & 1 == 1 && new != old)
    }
}

/// Returns one bit for each sector of `block` that starts in `bytes`.
pub(super) fn sectors_in(block: u64, bytes: &ByteRange) -> u8 {
    let is_inside = |sector: &u64| bytes.contains(&(block * BLOCK_BYTES + sector * SECTOR_BYTES));
    (0..8).filter(is_inside).map(|sector| 1 << sector).sum()
}

/// Returns the share that the `sectors` of `block`, which have one bit each, have in its checksum.
pub(super) fn sum_of_sectors(block: &[u8], sectors: u8) -> u32 {
    const ZEROES: [u8; 512] = [0; 512];
    let parts = block.chunks(ZEROES.len()).enumerate();
    let parts = parts.map(|(at, it)| if sectors >> at & 1 == 1 { it } else { &ZEROES });
    sums_of(parts).first().copied().unwrap_or(0)
}
