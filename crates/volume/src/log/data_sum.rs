//! The checksum that a record keeps of the data which a write puts into one block.
//!
//! Invariant: a checksum that stands for the table's was computed from the very bytes that the image is given. Suppose that
//! a guest writes all of block 7. The block is hashed as it is staged. The write buffer and the log keep both halves of that hash,
//! and the table of checksums later takes the upper one. A write to a part of a block gets a CRC and a hash of just that part.

use crc_fast::crc32_iscsi as crc;
use tidewater_device::sector_hashes;

use crate::data_hash::data_hash;
use crate::state::StateFile;
use crate::units::{BLOCK_BYTES, in_memory};
use crate::write_op::WriteOp;

/// How whole blocks are hashed. No record says which way it has used, so a reader accepts both.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Hashing {
    /// With the hash that the table has too.
    Once,
    /// Like parts of blocks, which is all that version 11 reads.
    Apart,
}

impl Hashing {
    /// Returns the best way for the copy that has this `state`.
    pub(crate) fn for_copy(state: &StateFile) -> Self {
        match state.has_stored_format(tidewater_version::FILE_FORMAT_STAMPS) {
            true => Self::Once,
            false => Self::Apart,
        }
    }
}

/// The checksum of the data that a write puts into one block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct DataSum {
    /// A CRC, which does not show [every other version](data_hash) of the data, or the lower half of the table's hash.
    pub first: u32,
    /// A hash, or the upper half. Version 10 stored none.
    pub(super) second: Option<u32>,
    /// Whether these are known to be the halves of the table's hash. That is not stored.
    is_tables: bool,
}

impl DataSum {
    #[expect(clippy::cast_possible_truncation, reason = "both halves are kept")]
    pub(crate) fn of(data: &[u8], hashing: Hashing) -> Self {
        let (Ok(block), Hashing::Once) = (data.try_into(), hashing) else {
            return Self::stored(crc(data), Some(data_hash(data)));
        };
        let hash = sector_hashes(block);
        Self {
            first: hash as u32,
            second: Some((hash >> 32) as u32),
            is_tables: true,
        }
    }

    /// Returns how many [`checksums`] `write` has.
    pub(crate) fn count_for(write: &WriteOp) -> usize {
        write.data().map_or(0, |_| in_memory(write.blocks().len()))
    }

    pub(super) fn stored(first: u32, second: Option<u32>) -> Self {
        Self {
            first,
            second,
            is_tables: false,
        }
    }

    pub(crate) fn matches(self, data: &[u8]) -> bool {
        let fits = |hashing| {
            let found = Self::of(data, hashing);
            self.first == found.first && (self.second.is_none() || self.second == found.second)
        };
        fits(Hashing::Once) || fits(Hashing::Apart)
    }

    /// Returns the upper half of the block's [`sector_hashes`], if that is known.
    pub(crate) fn for_table(self) -> Option<u32> {
        self.second.filter(|_| self.is_tables)
    }
}

/// Cuts the data of a write at `offset` wherever one of the disk's blocks ends.
pub(crate) fn blocks_of(offset: u64, data: &[u8]) -> impl Iterator<Item = &[u8]> {
    let to_next_block = in_memory(offset.wrapping_neg() % BLOCK_BYTES);
    let (first, rest) = data.split_at(to_next_block.min(data.len()));
    let first = Some(first).filter(|first| !first.is_empty());
    first.into_iter().chain(rest.chunks(in_memory(BLOCK_BYTES)))
}

/// Returns a checksum of the data that `write` puts into each block.
pub(crate) fn checksums(write: &WriteOp, hashing: Hashing) -> Vec<DataSum> {
    let blocks = blocks_of(write.bytes().start, write.payload());
    Vec::from_iter(blocks.map(|block| DataSum::of(block, hashing)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stored_checksum_of_either_kind_fits_only_its_own_data() {
        for hashing in [Hashing::Once, Hashing::Apart] {
            for length in [512, 4096] {
                let data = Vec::from_iter((0..=250).cycle().take(length));
                let sum = DataSum::of(&data, hashing);
                let is_tables = hashing == Hashing::Once && length == 4096;
                assert_eq!(sum.for_table().is_some(), is_tables);

                let stored = DataSum::stored(sum.first, sum.second);
                assert!(stored.matches(&data) && stored.for_table().is_none());
                assert!(!stored.matches(&[&data[1..], &data[..1]].concat()));
            }
        }
    }
}
