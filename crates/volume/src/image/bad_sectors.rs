//! Reads and writes an image so that a bad sector costs only its own block.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;

use super::{Image, Room, whole_blocks_in};
use crate::error::Corruption;
use crate::storage::{
    Directory, Operation, block_on, file_clock, is_media_error, read_each_block, set_aside_if_bad,
};
use crate::units::{BLOCK_BYTES, BlockRange, BlockSet, ByteRange, in_memory, overlap, within};
use crate::write_op::{WriteOp, net_effect};

/// An image that refuses more blocks than this has a drive that fails as a whole, and that may take them
/// all later. The value is a judgement.
const REFUSED_BLOCKS_MAX: usize = 256;
/// The file in which a block is tried out before the image is given it.
pub(crate) const TRIAL_FILE: &str = "trial";

impl Image {
    /// Like [`Image::read`], with zeroes for bad sectors. It also returns the numbers of their blocks.
    pub(crate) fn read_around_bad_sectors(
        &self,
        bytes: ByteRange,
    ) -> io::Result<(Vec<u8>, Vec<u64>)> {
        match self.read(bytes.clone()) {
            Err(error) if is_media_error(&error) => {
                let mut data = vec![0; in_memory(bytes.end - bytes.start)];
                let unreadable = read_each_block(&self.file, &mut data, bytes.start)?;
                Ok((data, unreadable))
            }
            data => Ok((data?, Vec::new())),
        }
    }

    /// Reads `blocks`, with zeroes for those that the drive cannot read. Those and the lost ones are added to `unreadable`.
    pub fn read_what_is_readable(
        &self,
        blocks: BlockRange,
        unreadable: &mut BlockSet,
    ) -> io::Result<Vec<u8>> {
        let bytes = blocks.to_bytes(self.size_bytes());
        let (data, bad) = match self.read_around_bad_sectors(bytes.clone()) {
            Err(error) if is_media_error(&error) => {
                let zeroes = vec![0; in_memory(bytes.end - bytes.start)];
                (zeroes, blocks.numbers().collect())
            }
            read => read?,
        };
        (bad.into_iter()).for_each(|block| unreadable.insert(BlockRange::single(block)));
        (self.lost_in(bytes.start, &data)).for_each(|block| unreadable.insert(block));
        Ok(data)
    }

    /// Like [`Image::read_all`], but reports a bad sector as damage, since another try would not help.
    pub(crate) fn read_all_or_find_damage(&self, pieces: &[ByteRange]) -> io::Result<Vec<Bytes>> {
        let read_again = |piece: &ByteRange| {
            let (data, unreadable) = self.read_around_bad_sectors(piece.clone())?;
            match unreadable.first().map(|block| block * BLOCK_BYTES) {
                Some(offset) => Err(Corruption::BadSector { offset }.into()),
                None => Ok(data.into()),
            }
        };
        match self.read_all(pieces) {
            Err(error) if is_media_error(&error) => pieces.iter().map(read_again).collect(),
            result => result,
        }
    }

    /// Makes as much of `writes` as the drive takes, after it has refused them together. Returns the parts
    /// that the image still lacks, each of which lies within one block. It blocks.
    pub(crate) fn apply_around_bad_sectors(&self, writes: &[WriteOp]) -> io::Result<Vec<WriteOp>> {
        // What the drive refused may have been the saving of their old blocks.
        self.preserve(writes, Room::Reserve)?;
        let mut lacking = Vec::new();
        for write in net_effect(writes) {
            if self.write_one(&write, Room::Reserve).is_ok() {
                continue;
            }
            for part in parts_of(&write) {
                match self.write_one(&part, Room::Reserve) {
                    Err(error) if is_media_error(&error) && part.blocks().len() == 1 => {
                        if lacking.len() == REFUSED_BLOCKS_MAX {
                            return Err(error);
                        } else if !self.holds(&part) {
                            lacking.push(part);
                        }
                    }
                    result => result?,
                }
            }
        }
        Ok(lacking)
    }

    #[expect(clippy::disallowed_methods, reason = "it blocks")]
    fn holds(&self, write: &WriteOp) -> bool {
        let read = Arc::clone(&self.file).submit(Operation::Read(write.bytes()));
        block_on(read).is_ok_and(|found| {
            let mut wanted = found.to_vec();
            write.overlay(&mut wanted, write.bytes().start);
            found[..] == wanted
        })
    }

    /// Writes the block at `offset` to another place on the drive. Its old contents go first, so `data`
    /// must be durable elsewhere. Readers are given `data` until [`Image::end_relocation`], also after an error.
    pub(crate) fn relocate(
        &self,
        directory: &dyn Directory,
        offset: u64,
        data: Bytes,
    ) -> io::Result<()> {
        // Each try that fails takes one bad block out of use.
        let mut tries =
            (0..REFUSED_BLOCKS_MAX).map(|_| self.share_sound_block(directory, offset, &data));
        let shared = tries.find(|shared| !shared.as_ref().is_err_and(is_media_error));
        directory.remove(Path::new(TRIAL_FILE))?;
        if matches!(shared, Some(Ok(()))) {
            return Ok(());
        }
        let write = WriteOp::Data { offset, data };
        self.moving.set(Some(write.clone()));
        let replace = || {
            // Even a thick image must let go of this block.
            let (block, began) = (offset..offset + BLOCK_BYTES, file_clock());
            let freed = self.reserve.spend(0, || self.file.punch(block.clone()));
            self.note_change(block);
            freed.map(|()| self.tell_witness(began))?;
            // The write may first sync the map of holes, and reports any error that matters.
            drop(self.file.allocate(offset..offset + BLOCK_BYTES));
            self.write_one(&write, Room::Reserve)
        };
        // ext4 gives the same block out again if its journal commits between the two.
        replace().or_else(|_| replace())
    }

    /// Says that the block of the last [`Image::relocate`] has been written.
    pub(crate) fn end_relocation(&self) {
        self.moving.set(None);
    }

    /// Gives the image a block that the drive has just taken, if the file system can share blocks. XFS
    /// would otherwise fill the hole with the bad sector that was freed last, at every try.
    fn share_sound_block(
        &self,
        directory: &dyn Directory,
        offset: u64,
        data: &[u8],
    ) -> io::Result<()> {
        let name = Path::new(TRIAL_FILE);
        let trial = directory.create(name)?;
        (trial.write_at(&[data], offset).and_then(|()| trial.sync()))
            .inspect_err(|error| set_aside_if_bad(directory, name, error))?;
        let shared = (self.file).share_from(&*trial, offset..offset + data.len() as u64);
        self.note_change(offset..offset + data.len() as u64);
        self.write_count.fetch_add(1, Ordering::Release);
        shared
    }

    /// Treats the image as if a sync had failed, so that its copy is opened anew and admits a loss.
    pub(crate) fn fail_for_refused_write(&self, error: &io::Error) {
        (self.failure).get_or_init(|| format!("the drive keeps refusing a write: {error}"));
        self.store_failure();
    }
}

/// Cuts data into its blocks, and a trim into its hole and the parts of blocks at its ends.
fn parts_of(write: &WriteOp) -> Vec<WriteOp> {
    let bytes = write.bytes();
    let Some(data) = write.data() else {
        let hole = whole_blocks_in(&bytes);
        let parts = [bytes.start..hole.start, hole.end..bytes.end, hole];
        return Vec::from_iter(
            parts
                .into_iter()
                .filter(|it| !it.is_empty())
                .map(WriteOp::zero),
        );
    };
    let blocks = write.blocks().numbers().map(BlockRange::single);
    let parts = blocks.filter_map(|block| overlap(&block.to_bytes(bytes.end), &bytes));
    Vec::from_iter(parts.map(|part| WriteOp::Data {
        offset: part.start,
        data: data.slice(within(&part, bytes.start)),
    }))
}
