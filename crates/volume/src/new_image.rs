//! The image of a new disk, while it is being filled with its first contents.

use std::io;
use std::path::Path;
use std::sync::Arc;

use crate::drive_queue::{CopyQueue, DriveQueue};
use crate::history::FrozenView;
use crate::image::{Image, Room, WriteBatch};
use crate::storage::{Directory, File, expect_room};
use crate::units::{BLOCK_BYTES, ByteRange, pieces};
use crate::write_op::WriteOp;

/// An image in a directory that holds no copy yet. Every method blocks.
///
/// Nothing serves or opens such an image, even after a crash. It becomes a copy only when it is given to
/// [`crate::Volume::create`], which syncs it first. This value must have been dropped by then.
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
        Ok(Self {
            directory,
            image: Image::new(file, size_bytes, None).into(),
            turns: CopyQueue::new(drive),
        })
    }

    /// Makes `writes`. It fails before the file system is full, when that has no more free space than
    /// its headroom, because the guests of thin disks would get errors too.
    pub fn write(&self, writes: &[WriteOp]) -> io::Result<()> {
        if !self.image.is_thick() {
            self.expect_room(writes.iter().map(|it| it.payload().len() as u64).sum())?;
        }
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
        // The new disk's checksums will take its blocks as they are. A check after the sharing would
        // miss a block that has been repaired in between.
        if frozen_view
            .image()
            .checksums()
            .is_some_and(|it| it.is_started())
        {
            // This saves the check on a file system that cannot share.
            self.share_from(file, bytes.start..bytes.end.min(bytes.start + BLOCK_BYTES))?;
            for piece in pieces(bytes.clone(), 8 << 20) {
                (frozen_view.image()).read_all(&Vec::from_iter(pieces(piece, 1 << 20)))?;
            }
        }
        self.share_from(file, bytes.clone())?;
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
        (self.image).write_blocking(WriteBatch::single(&WriteOp::zero(bytes)), Room::Free)
    }

    fn expect_room(&self, bytes: u64) -> io::Result<()> {
        expect_room(&*self.directory, bytes)
    }

    /// Makes the image durable. A later sync through another descriptor might not hear of a failure.
    pub fn sync(&self) -> io::Result<()> {
        self.image.sync()
    }
}

#[cfg(test)]
mod tests;
