//! The image of a new disk, while it is being filled with its first contents.

use std::io;
use std::path::Path;
use std::sync::Arc;

use crate::drive_queue::{CopyQueue, DriveQueue};
use crate::image::Image;
use crate::storage::Directory;
use crate::write_op::WriteOp;

/// An image in a directory that holds no copy yet. Every method blocks.
///
/// Nothing serves or opens such an image, even after a crash. It becomes a copy only when it is given to
/// [`crate::Volume::create`], which syncs it first. This value must have been dropped by then.
#[derive(Debug)]
pub struct NewImage {
    directory: Arc<dyn Directory>,
    image: Image,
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
            image: Image::new(file, size_bytes, None),
            turns: CopyQueue::new(drive),
        })
    }

    /// Makes `writes`. It fails before the file system is full, when that has no more free space than
    /// its reserve, because the guests of thin disks would get errors too.
    pub fn write(&self, writes: &[WriteOp]) -> io::Result<()> {
        let data_bytes: u64 = writes.iter().map(|it| it.payload().len() as u64).sum();
        if self.directory.free_bytes()? < self.directory.reserve().wanted_bytes() + data_bytes {
            return Err(io::ErrorKind::StorageFull.into());
        }
        self.image.apply_in_turns(writes, &self.turns)
    }

    /// Makes the image durable. A later sync through another descriptor might not hear of a failure.
    pub fn sync(&self) -> io::Result<()> {
        self.image.sync()
    }
}
