//! The file beside a spill that has a checksum for each staged block.
//!
//! ```text
//! head:  the spill's salt: u64 | the length of its index at the last sync: u64
//! block: checksum: u32 | its complement: u32
//! ```
//!
//! Invariant: a block that the index lists, and that has not been written since, has its true checksum or none. Suppose
//! that a block is staged, a checkpoint syncs both files, and the block is staged again just before a power cut. It may
//! then differ from its checksum, but the owner sends it once more before the spill is checked. So unlike an image's
//! checksums, these need no sync before a write.
//!
//! A hole or a damaged place has no checksum. Nor has any block if the head is behind the index, as it is once a release
//! that ignores this file has written to the spill.

use std::io;
use std::path::Path;
use std::sync::Arc;

use crate::storage::{
    Directory, File, checked_word, data_in, is_media_error, read_around, sync_and_evict,
};
use crate::units::{BlockRange, ByteRange, in_memory, pieces};

const HEAD_BYTES: u64 = 16;

#[derive(Debug)]
pub(super) struct StagedSums(Arc<dyn File>);

fn place_of(blocks: BlockRange) -> ByteRange {
    HEAD_BYTES + 8 * blocks.start..HEAD_BYTES + 8 * blocks.end
}

impl StagedSums {
    pub(super) fn create(directory: &dyn Directory, name: &str) -> io::Result<Self> {
        directory.create(Path::new(name)).map(Self)
    }

    /// Opens the checksums of the spill that has this `salt`, as it was when its index had `index_bytes`.
    pub(super) fn open(
        directory: &dyn Directory,
        name: &str,
        salt: u64,
        index_bytes: u64,
    ) -> io::Result<Self> {
        if let Some(file) = directory.open(Path::new(name))? {
            sync_and_evict(&*file)?;
            let mut head = [[0; 8]; 2];
            read_around(&file, head.as_flattened_mut(), 0)?;
            let [found_salt, found_bytes] = head.map(u64::from_le_bytes);
            if found_salt == salt && found_bytes >= index_bytes {
                return Ok(Self(file));
            }
        }
        let sums = Self::create(directory, name)?;
        directory.sync().map(|()| sums)
    }

    /// Gives the blocks from `first` on these `sums`.
    pub(super) fn note(&self, first: u64, sums: &[u32]) -> io::Result<()> {
        let words = sums.iter().map(|sum| checked_word((*sum).into()));
        let words = Vec::from_iter(words.flat_map(u64::to_le_bytes));
        self.write(&words, place_of(BlockRange::single(first)).start)
    }

    /// Leaves `blocks` without checksums. That takes no space, however many they are.
    pub(super) fn forget(&self, blocks: BlockRange) -> io::Result<()> {
        for used in data_in(&*self.0, place_of(blocks)) {
            for piece in pieces(used?, 1 << 20) {
                self.write(&vec![0; in_memory(piece.end - piece.start)], piece.start)?;
            }
        }
        Ok(())
    }

    /// A bad sector here costs the checksums, and not the catch-up.
    fn write(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        match self.0.write_at(&[bytes], offset) {
            Err(error) if is_media_error(&error) => self.0.set_length(0),
            result => result,
        }
    }

    /// Returns the first of the blocks from `first` on that should not have the checksum which it was `found` to have.
    pub(super) fn first_wrong(&self, first: u64, found: &[u32]) -> io::Result<Option<u64>> {
        let mut words = vec![[0; 8]; found.len()];
        let offset = place_of(BlockRange::single(first)).start;
        match self.0.read_at(words.as_flattened_mut(), offset) {
            Err(error) if is_media_error(&error) => return Ok(None),
            read => read?,
        }
        let is_wrong = |(word, found): (&[u8; 8], &u32)| {
            let word = u64::from_le_bytes(*word);
            word == checked_word(word & u64::from(u32::MAX))
                && word != checked_word((*found).into())
        };
        let place = words.iter().zip(found).position(is_wrong);
        Ok(place.map(|place| first + place as u64))
    }

    /// Makes the checksums durable, for the spill that has this `salt` and an index of `index_bytes`.
    pub(super) fn sync(&self, salt: u64, index_bytes: u64) -> io::Result<()> {
        self.write([salt, index_bytes].map(u64::to_le_bytes).as_flattened(), 0)?;
        self.0.sync()
    }
}
