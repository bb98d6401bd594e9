//! What is known of a damaged block, and which data may repair it.
//!
//! A damaged block that has been written in part has two checksums. Suppose that a bit has flipped in its first sector,
//! and that the guest then writes that very sector. [`BlockDamage::right`] now fits no data, since it has taken in the
//! flip. But in the block's own place, the table has the sum of the block before its damage and of the written sectors.
//! That *proof* recognizes a copy which has missed the write, and whose other sectors are therefore right.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tidewater_device::SECTOR_BYTES;

use super::table::sums_of;
use crate::units::{BLOCK_BYTES, ByteRange, in_memory};

/// The damaged blocks of an image, by their numbers.
pub(super) type DamagedBlocks = BTreeMap<u64, BlockDamage>;

/// What a damaged block should hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct BlockDamage {
    /// Its checksum, provided that no sector in `overwritten` was one of the wrong ones.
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
