//! The file `sums`, which has a place for the checksum of every block.
//!
//! ```text
//! page:   8 sectors
//! sector: 126 checksums | generation: u32 | crc: u32
//! ```
//!
//! A sector vouches for itself, so a torn page is harmless. Its `crc` includes the table's salt and its place, which
//! shows a misplaced write, and corrects one flipped bit. The log has the least *generation* of each page, which shows a lost write.

use std::io;
use std::ops::Range;
use std::sync::{Arc, LazyLock};

use bytes::{Buf, BufMut};
use crc_fast::crc32_iscsi as crc;
use tidewater_device::{Buffer, sector_hashes};

use crate::storage::{File, Operation, is_media_error, zeroes};
use crate::units::{BLOCK_BYTES, in_memory};

const BLOCK: usize = 4096;
const SECTOR: usize = 512;
const SECTOR_SUMS: usize = 126;
/// How many blocks one page describes.
pub(super) const PAGE_BLOCKS: u64 = 8 * SECTOR_SUMS as u64;
/// Stands where a checksum is not known. One content in 2^32 really has this checksum, and is not checked.
pub(super) const UNKNOWN: u32 = u32::MAX;

/// The checksums of one page.
pub(super) type Page = Arc<[u32]>;

/// Returns the XOR of the hashes of a whole block's sectors, each of which is seeded with its place.
///
/// A CRC would not do. Guests' file systems end blocks with their own CRC, and all such blocks then have the same one.
fn hash(block: &[u8]) -> u32 {
    (sector_hashes(block.try_into().expect("the block is whole")) >> 32) as u32
}

/// Returns the checksum of a block that has this [`hash`].
pub(super) fn sum_of_hash(its_hash: u32) -> u32 {
    static OF_ZEROES: LazyLock<u32> = LazyLock::new(|| hash(&[0; BLOCK]));
    its_hash ^ *OF_ZEROES
}

/// Returns the checksum of each block in the concatenation of `parts`.
///
/// A short last block is filled with zeroes, so that growth leaves its checksum alone. Zeroes have the checksum 0.
/// What a write does to a checksum depends only on the sectors that it changes.
pub fn sums_of<'a>(parts: impl IntoIterator<Item = &'a [u8]>) -> Vec<u32> {
    let sum = |block: &[u8]| sum_of_hash(hash(block));
    let (mut sums, mut begun) = (Vec::new(), Vec::new());
    for mut part in parts {
        if !begun.is_empty() {
            let start;
            (start, part) = part.split_at(part.len().min(BLOCK - begun.len()));
            begun.extend_from_slice(start);
            if begun.len() == BLOCK {
                sums.push(sum(&std::mem::take(&mut begun)));
            }
        }
        let blocks = part.chunks_exact(BLOCK);
        begun.extend_from_slice(blocks.remainder());
        sums.extend(blocks.map(sum));
    }
    if !begun.is_empty() {
        begun.resize(BLOCK, 0);
        sums.push(sum(&begun));
    }
    sums
}

/// Reads the pages from `first` on, which must have reached `generations`. Whatever is missing, damaged or older
/// reads as [`UNKNOWN`]. A page of generation 0 describes only zeroes, whatever the file has. The numbers of the pages that
/// the drive could not read are returned too.
pub(super) async fn read(
    file: Option<&Arc<dyn File>>,
    salt: u64,
    first: u64,
    generations: &[u32],
) -> io::Result<(Vec<u32>, Vec<u64>)> {
    let pages = first..first + generations.len() as u64;
    let (mut stored, mut unreadable) = (None, Vec::new());
    if let Some(file) = file.filter(|_| generations.iter().any(|it| *it > 0)) {
        let read = |pages| Arc::clone(file).submit(Operation::Read(bytes_of(pages)));
        match read(pages.clone()).await {
            Err(error) if is_media_error(&error) => {
                let all = stored.insert(zeroes(generations.len() * BLOCK));
                for (page, place) in pages.zip(all.chunks_mut(BLOCK)) {
                    match read(page..page + 1).await {
                        Err(error) if is_media_error(&error) => unreadable.push(page),
                        found => place.copy_from_slice(&found?),
                    }
                }
            }
            found => stored = Some(found?),
        }
    }
    let mut sums = vec![0; generations.len() * in_memory(PAGE_BLOCKS)];
    for (index, sums) in sums.chunks_mut(SECTOR_SUMS).enumerate() {
        let least = generations[index / 8];
        let is_current = |sector: &[u8; SECTOR]| (&sector[4 * SECTOR_SUMS..]).get_u32_le() >= least;
        let sector = (stored.as_ref().filter(|_| least > 0))
            .and_then(|it| sound(it.as_chunks().0[index], salt, 8 * first + index as u64));
        match sector.filter(is_current) {
            _ if least == 0 => {}
            Some(sector) => {
                for (sum, word) in sums.iter_mut().zip(sector.as_chunks().0) {
                    *sum = u32::from_le_bytes(*word);
                }
            }
            None => sums.fill(UNKNOWN),
        }
    }
    Ok((sums, unreadable))
}

/// Returns the write that stores `sums` in the pages from `first` on.
pub(super) fn write(salt: u64, first: u64, generation: u32, sums: &[u32]) -> Operation {
    let mut encoded = Buffer::new(sums.len() / SECTOR_SUMS * SECTOR);
    let sectors = encoded.chunks_mut(SECTOR).zip(sums.chunks(SECTOR_SUMS));
    for (number, (sector, sums)) in (8 * first..).zip(sectors) {
        let mut rest = &mut *sector;
        sums.iter().for_each(|sum| rest.put_u32_le(*sum));
        rest.put_u32_le(generation);
        let seal = seal(sector, salt, number);
        (&mut sector[SECTOR - 4..]).put_u32_le(seal);
    }
    Operation::write(first * BLOCK_BYTES, encoded.freeze())
}

/// Returns `sector` as it was written, if at most one bit has flipped since. Any other damage passes for that once in a million times.
fn sound(mut sector: [u8; SECTOR], salt: u64, number: u64) -> Option<[u8; SECTOR]> {
    let is_sealed = |it: &[u8; SECTOR]| it[SECTOR - 4..] == seal(it, salt, number).to_le_bytes();
    if is_sealed(&sector) {
        return Some(sector);
    } else if sector == [0; SECTOR] {
        return None;
    }
    // A CRC is linear, so a sector from another place can pass for one with a flipped bit in the eight bytes before its seal.
    for bit in (0..8 * SECTOR).filter(|bit| !(SECTOR - 12..SECTOR - 4).contains(&(bit / 8))) {
        sector[bit / 8] ^= 1 << (bit % 8);
        if is_sealed(&sector) {
            return Some(sector);
        }
        sector[bit / 8] ^= 1 << (bit % 8);
    }
    None
}

fn seal(sector: &[u8], salt: u64, number: u64) -> u32 {
    crc(&sector[..SECTOR - 4]) ^ crc(&salt.wrapping_add(number).to_le_bytes())
}

fn bytes_of(pages: Range<u64>) -> Range<u64> {
    pages.start * BLOCK_BYTES..pages.end * BLOCK_BYTES
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_flipped_bit_of_a_sector_is_corrected_and_two_are_noticed() {
        let mut sector: [u8; SECTOR] = std::array::from_fn(|at| at.to_le_bytes()[0]);
        let sealed = seal(&sector, 7, 3).to_le_bytes();
        sector[SECTOR - 4..].copy_from_slice(&sealed);
        for at in [0, 1, 300, 499, 511] {
            let mut damaged = sector;
            damaged[at] ^= 4;
            assert_eq!(sound(damaged, 7, 3), Some(sector));
            damaged[200] ^= 1;
            assert_eq!(sound(damaged, 7, 3), None);
        }
        assert!((4..200).all(|number| sound(sector, 7, number).is_none()));
    }

    #[test]
    fn blocks_that_end_with_their_own_crc_have_different_checksums() {
        let sum = |data: &[u8]| sums_of([data, &crc(data).to_le_bytes()]);
        assert_ne!(sum(&[1; BLOCK - 4]), sum(&[2; BLOCK - 4]));
    }

    #[test]
    fn checksums_depend_neither_on_how_data_is_cut_nor_on_zeroes_at_its_end() {
        let data = Vec::from_iter((0..9000_u32).map(|at| (at % 251).to_le_bytes()[0]));
        let cut = [&data[..512], &data[512..600], &data[600..], &[0; 99]];
        assert_eq!(sums_of(cut), sums_of([&data[..]]));
        assert_eq!(sums_of([&[0; 4608][..]]), [0, 0]);
    }
}
