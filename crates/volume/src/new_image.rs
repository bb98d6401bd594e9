//! The image of a new disk, while it is being filled with its first contents.
//!
//! Its checksums are those of the data that it is given. So whatever its drive does to a block meanwhile is noticed.

use std::io;
use std::path::Path;
use std::sync::Arc;

use crate::checksums::{Checksums, sums_of};
use crate::drive_queue::{CopyQueue, DriveQueue};
use crate::history::FrozenView;
use crate::image::{Image, Room, WriteBatch};
use crate::storage::{Directory, File, expect_room};
use crate::units::{BLOCK_BYTES, BlockRange, ByteRange, pieces};
use crate::write_op::WriteOp;

/// An image in a directory that holds no copy yet. Every method blocks.
///
/// Nothing serves or opens such an image, even after a crash. It becomes a copy only when it has been
/// [finished](NewImage::finish) and is given to [`crate::Volume::create_filled`]. This value must have been dropped by then.
#[derive(Debug)]
pub struct NewImage {
    directory: Arc<dyn Directory>,
    image: Arc<Image>,
    turns: CopyQueue,
}

impl NewImage {
    /// Makes an image of zeroes, in place of any file `name`. Its writes give way to the guests of `drive`.
    pub fn create(
        directory: Arc<dyn Directory>,
        name: &Path,
        size_bytes: u64,
        drive: &Arc<DriveQueue>,
    ) -> io::Result<Self> {
        let file = directory.create(name)?;
        file.set_length(size_bytes)?;
        let image = match directory.limits().keeps_checksums {
            true => Checksums::new_image(&directory, file, size_bytes)?,
            false => Image::new(file, size_bytes, None).into(),
        };
        Ok(Self {
            directory,
            image,
            turns: CopyQueue::new(drive),
        })
    }

    /// Makes `writes`. It fails before the file system is full, when that has no more free space than
    /// its headroom, because the guests of thin disks would get errors too.
    pub fn write(&self, writes: &[WriteOp]) -> io::Result<()> {
        if !self.image.is_thick() {
            self.expect_room(writes.iter().map(|it| it.payload().len() as u64).sum())?;
        }
        self.with_sums(|sums| sums.shed(false))?;
        (self.image).write_blocking(WriteBatch::of_copy(writes, &self.turns), Room::Free)
    }

    /// Gives `bytes`, which are whole blocks, the contents that `frozen_view` sees, by sharing the blocks
    /// of its image. After an error, which is certain on a file system that cannot share, `bytes` may
    /// hold anything until [`NewImage::erase`].
    pub fn share(&self, frozen_view: &FrozenView, bytes: ByteRange) -> io::Result<()> {
        if frozen_view.image().may_have_lost_blocks() {
            return Err(io::ErrorKind::Unsupported.into());
        }
        let file = frozen_view.image().file();
        // A check after the sharing would miss a block that has been repaired in between.
        let mut sums = Vec::new();
        if frozen_view
            .image()
            .checksums()
            .is_some_and(|it| it.is_started())
        {
            // This saves the check on a file system that cannot share.
            self.share_from(file, bytes.start..bytes.end.min(bytes.start + BLOCK_BYTES))?;
            for piece in pieces(bytes.clone(), 8 << 20) {
                let data =
                    (frozen_view.image()).read_all(&Vec::from_iter(pieces(piece, 1 << 20)))?;
                sums.extend(sums_of(data.iter().map(|it| &it[..])));
            }
        }
        self.share_from(file, bytes.clone())?;
        self.with_sums(|own| {
            own.note_shared(bytes.start / BLOCK_BYTES, sums);
            own.shed(false)
        })?;
        // A block is saved before it changes. So each one that was shared too late is listed by now,
        // unless the reader has been disconnected.
        for piece in
            (frozen_view.saved_in(&bytes)?.into_iter()).flat_map(|run| pieces(run, 1 << 20))
        {
            let data = frozen_view.read(piece.clone()).map_err(io::Error::other)?;
            self.write(&Vec::from_iter(WriteOp::sparse(piece.start, &data.into())))?;
        }
        frozen_view.image().check_readable()?;
        frozen_view.check().map_err(io::Error::other)
    }

    /// Like [`NewImage::share`], for a `file` that does not change.
    pub fn share_from(&self, file: &dyn File, bytes: ByteRange) -> io::Result<()> {
        self.expect_room(0)?;
        self.image.file().share_from(file, bytes)
    }

    /// Gives every hole its blocks if the file system can, so that no guest's write needs free space. From then on
    /// no write frees any.
    pub fn allocate(&self) -> io::Result<()> {
        let size_bytes = self.image.size_bytes();
        self.expect_room(size_bytes - self.image.allocated_bytes())?;
        match self.image.file().allocate(0..size_bytes) {
            Err(error) if error.kind() == io::ErrorKind::Unsupported => Ok(()),
            result => result.map(|()| self.image.set_thick(true)),
        }
    }

    /// Returns the space that the image takes so far.
    pub fn allocated_bytes(&self) -> u64 {
        self.image.allocated_bytes()
    }

    /// Returns the further space that the image would take if it were thick.
    pub fn hole_bytes(&self) -> u64 {
        self.image.size_bytes() - self.image.allocated_bytes()
    }

    /// Makes `bytes` a hole again.
    pub fn erase(&self, bytes: ByteRange) -> io::Result<()> {
        let blocks = BlockRange::inside(bytes.clone());
        (self.image).write_blocking(WriteBatch::single(&WriteOp::zero(bytes)), Room::Free)?;
        // A sharing that has failed may have left a hole without checksums.
        (self.image.checksums()).inspect(|sums| sums.note_erased(blocks));
        Ok(())
    }

    fn with_sums(&self, work: impl FnOnce(&Checksums) -> io::Result<()>) -> io::Result<()> {
        self.image.checksums().map_or(Ok(()), |sums| work(sums))
    }

    fn expect_room(&self, bytes: u64) -> io::Result<()> {
        expect_room(&*self.directory, bytes)
    }

    /// Does most of the work of [`NewImage::finish`] for the writes so far.
    pub fn sync(&self) -> io::Result<()> {
        self.with_sums(|sums| sums.shed(true))?;
        self.image.sync()
    }

    /// Makes the image and its checksums durable. A later sync through another descriptor might not hear of a failure.
    /// Nothing may be written afterwards.
    pub fn finish(&self) -> io::Result<()> {
        self.with_sums(Checksums::finish)?;
        // The time of the last write shows that the checksums are this image's.
        self.image.sync_attributes()
    }
}

#[cfg(test)]
mod tests;
