//! The checksums of the blocks that a frozen view has saved.

use std::io;
use std::sync::Arc;

use crate::checksums::sums_of;
use crate::storage::File;
use crate::units::{BLOCK_BYTES, in_memory};

const SUM_BYTES: u64 = 4;

/// A sparse file with a place for each block of the disk, so it takes no memory. Zeroes have the checksum 0, so
/// a block that was a hole needs no entry. Damage to this file only gives the frozen view up.
#[derive(Debug)]
pub(super) struct SavedSums(pub Arc<dyn File>);

impl SavedSums {
    /// Notes that the whole blocks from `offset` on have been saved with this `data`.
    pub(super) fn note(&self, offset: u64, data: &[u8]) -> io::Result<()> {
        self.0.write_at(&[&encode(data)], place_of(offset))
    }

    /// Whether `data` is what was noted for the whole blocks from `offset` on.
    pub(super) fn fit(&self, offset: u64, data: &[u8]) -> io::Result<bool> {
        let mut noted = vec![0; data.len().div_ceil(in_memory(BLOCK_BYTES)) * in_memory(SUM_BYTES)];
        self.0.read_at(&mut noted, place_of(offset))?;
        Ok(noted == encode(data))
    }
}

fn place_of(offset: u64) -> u64 {
    offset / BLOCK_BYTES * SUM_BYTES
}

fn encode(data: &[u8]) -> Vec<u8> {
    Vec::from_iter(sums_of([data]).into_iter().flat_map(u32::to_le_bytes))
}
