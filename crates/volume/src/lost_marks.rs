//! The *mark* that stands in an image for a sector whose data is lost.
//!
//! A mark takes the place of its sector. So logs, streams, frozen views and comparisons carry it as they carry data, no
//! crash can part it from its image, and a guest's write ends it. It becomes an I/O error wherever data leaves the disk.
//!
//! A mark names its disk and its offset, and no guest can read one. So the only data that passes for a mark is data
//! that was made for that purpose, from the disk's random id. `journal/lost-blocks.md` has the other designs.

use std::ops::Range;

use tidewater_ownership::DiskId;

use crate::units::{BLOCK_BYTES, BlockRange, BlockSet, in_memory};

const SECTOR: usize = 512;
const TEXT: &[u8; 64] = b"\xffTidewater could not read this sector, and had no other copy.\r\n\xff";

/// Makes and finds the marks of one disk.
#[derive(Clone, Copy, Debug)]
pub struct LostMarks(pub DiskId);

impl LostMarks {
    /// Returns the mark for the sector at `offset`.
    pub fn at(self, offset: u64) -> [u8; SECTOR] {
        let start = [&TEXT[..], self.0.as_bytes(), &offset.to_le_bytes()].concat();
        let mut mark = [0xff; SECTOR];
        mark[..start.len()].copy_from_slice(&start);
        mark
    }

    /// Returns where `data`, which holds the disk from `offset` on, has marks.
    pub(crate) fn find(self, offset: u64, data: &[u8]) -> impl Iterator<Item = Range<usize>> {
        let first = in_memory(offset.next_multiple_of(SECTOR as u64) - offset).min(data.len());
        let (sectors, _) = data[first..].as_chunks::<SECTOR>();
        ((first..).step_by(SECTOR).zip(sectors))
            .filter(move |(at, it)| it[..8] == TEXT[..8] && **it == self.at(offset + *at as u64))
            .map(|(at, _)| at..at + SECTOR)
    }

    /// Returns the blocks in which `data`, which holds the disk from `offset` on, has marks.
    pub(crate) fn blocks(self, offset: u64, data: &[u8]) -> impl Iterator<Item = BlockRange> {
        (self.find(offset, data))
            .map(move |at| BlockRange::single((offset + at.start as u64) / BLOCK_BYTES))
    }

    /// Turns the marks in `data` into those of another disk, and adds their blocks to `lost`.
    pub fn pass_on(self, to: Self, offset: u64, data: &mut [u8], lost: &mut BlockSet) {
        self.blocks(offset, data).for_each(|it| lost.insert(it));
        for place in Vec::from_iter(self.find(offset, data)) {
            let mark = to.at(offset + place.start as u64);
            data[place].copy_from_slice(&mark);
        }
    }
}
