//! Puts [marks](crate::lost_marks) into the copies of an image that has bad sectors, and keeps them from readers.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use tidewater_device::SECTOR_BYTES;

use super::{Image, UnreadableBlocks};
use crate::storage::is_media_error;
use crate::units::{BlockRange, BlockSet, ByteRange, in_memory, overlap, pieces, within};

/// How often a sector that is about to be replaced is read before it is given up.
const READ_TRIES: usize = 3;

impl Image {
    /// Gives a copy's own image its list of unreadable blocks. No other image has marks that count.
    pub(crate) fn set_unreadable(&self, list: &Arc<UnreadableBlocks>) {
        self.unreadable.get_or_init(|| Arc::clone(list));
    }

    /// Returns the blocks in which `data`, which holds the disk from `offset` on, has marks.
    pub(crate) fn lost_in(&self, offset: u64, data: &[u8]) -> impl Iterator<Item = BlockRange> {
        (self.unreadable.get().into_iter()).flat_map(move |list| list.marks().blocks(offset, data))
    }

    /// Fails as a bad sector does if `data` has a mark. All data must pass this before it leaves the disk's copies.
    pub(crate) fn expect_none_lost(&self, offset: u64, data: &[u8]) -> io::Result<()> {
        let Some(block) = self.lost_in(offset, data).next() else {
            return Ok(());
        };
        (self.failed_reads).note_failure(block.to_bytes(self.size_bytes()));
        Err(rustix::io::Errno::IO.into())
    }

    /// Returns the marks that stand for all of `block`.
    pub(crate) fn marks_for(&self, block: u64) -> io::Result<Bytes> {
        let marks = self.unreadable.get().ok_or(rustix::io::Errno::IO)?.marks();
        let sectors = pieces(BlockRange::single(block).to_bytes(u64::MAX), SECTOR_BYTES);
        Ok(sectors.flat_map(|it| marks.at(it.start)).collect())
    }

    /// Whether the image may have marks, so that another disk must not be given its blocks unread.
    pub(crate) fn may_have_lost_blocks(&self) -> bool {
        self.unreadable.get().is_some_and(|list| list.has_had_any())
    }

    /// Lists `blocks`, which a stream gives marks. It blocks.
    pub(crate) fn note_lost(&self, blocks: &BlockSet) {
        self.unreadable
            .get()
            .inspect(|it| it.note_lost(self, blocks));
    }

    /// Reads a `sector` of a block that the drive refuses to write, and that is about to be moved. The result is its mark
    /// if the drive fails it again and again, while it reads another file. It blocks.
    pub(crate) fn read_or_mark(&self, sector: ByteRange) -> io::Result<Bytes> {
        let Some(list) = self.unreadable.get() else {
            return self.read_shared(sector);
        };
        for _ in 0..READ_TRIES {
            match self.read_shared(sector.clone()) {
                Err(error) if is_media_error(&error) => list.expect_drive_answers()?,
                read => return read,
            }
        }
        let offset = sector.start;
        tracing::error!(
            offset,
            "the drive can neither read nor write a sector, which is marked as lost"
        );
        Ok(Bytes::copy_from_slice(&list.marks().at(offset)))
    }

    /// Reads `bytes` for another image of the same disk, after that has failed with `error`. The result has marks for
    /// the bad sectors, if the copy may give those up. It blocks.
    ///
    /// A cable that fails for a while looks like a bad sector at first. So this returns `None` until the same blocks
    /// have been unreadable for long.
    pub(crate) fn salvage(&self, bytes: ByteRange, error: io::Error) -> io::Result<Option<Bytes>> {
        let list = self.unreadable.get();
        let Some(list) = list.filter(|it| is_media_error(&error) && it.may_give_up()) else {
            return Err(error);
        };
        list.expect_drive_answers()?;
        let mut data = vec![0; in_memory(bytes.end - bytes.start)];
        let mut read = |part: ByteRange| match self.read_shared(part.clone()) {
            Err(error) if is_media_error(&error) => Ok(false),
            found => found.map(|found| {
                data[within(&part, bytes.start)].copy_from_slice(&found);
                true
            }),
        };
        let (mut bad_blocks, mut bad_sectors) = (BlockSet::default(), Vec::new());
        for block in BlockRange::covering(bytes.clone()).pieces(1) {
            let part = overlap(&block.to_bytes(bytes.end), &bytes).unwrap_or_default();
            if read(part.clone())? {
                continue;
            }
            for sector in pieces(part, SECTOR_BYTES) {
                if !read(sector.clone())? {
                    bad_blocks.insert(block);
                    bad_sectors.push(sector);
                }
            }
        }
        list.note(BlockRange::default(), &bad_blocks);
        list.expect_drive_answers()?;
        for sector in bad_sectors {
            let offset = sector.start;
            if !list.may_give_up() {
                return Err(error);
            } else if !list.has_lasted() {
                return Ok(None);
            }
            data[within(&sector, bytes.start)].copy_from_slice(&list.marks().at(offset));
        }
        for blocks in bad_blocks.iter() {
            tracing::error!(?blocks, "no copy has these, so they are passed on as lost");
        }
        Ok(Some(data.into()))
    }
}
