//! Empty files that a reserve keeps, for when its file system has no inode left, or no block that this
//! process may take.

use std::fs;
use std::io;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use rustix::fs::FallocateFlags;

/// The name of the directory that holds the spare files.
const SPARES_DIRECTORY: &str = "reserve.d";
/// The blocks that a spare file has, if it has any. A log or a change index can do with this much.
pub(crate) const SPARE_BYTES: u64 = (1 << 20) + (64 << 10);

/// Files that are named by the numbers from 0 up. The last is used first.
#[derive(Debug)]
pub(crate) struct Spares {
    directory: PathBuf,
    count: usize,
    /// How many of the first files have their blocks.
    allocated: usize,
}

impl Spares {
    /// Finds the spare files under `root`. This needs no free space.
    pub(crate) fn open(root: &Path) -> Self {
        let directory = root.join(SPARES_DIRECTORY);
        let files =
            (0_usize..).map_while(|number| directory.join(number.to_string()).metadata().ok());
        let sizes = Vec::from_iter(files.map(|file| file.blocks() * 512));
        Self {
            count: sizes.len(),
            allocated: sizes
                .iter()
                .take_while(|bytes| **bytes >= SPARE_BYTES)
                .count(),
            directory,
        }
    }

    /// Whether any of the files has its blocks.
    pub(crate) fn have_blocks(&self) -> bool {
        self.allocated > 0
    }

    /// Makes files until there are `count`, and gives those their blocks if `with_blocks`.
    pub(crate) fn refill(&mut self, count: usize, with_blocks: bool) -> io::Result<()> {
        while self.count < count {
            (fs::DirBuilder::new().recursive(true).mode(0o700)).create(&self.directory)?;
            self.open_file(self.count)?;
            self.count += 1;
        }
        while with_blocks && self.allocated < count {
            let file = self.open_file(self.allocated)?;
            rustix::fs::fallocate(&file, FallocateFlags::KEEP_SIZE, 0, SPARE_BYTES)?;
            self.allocated += 1;
        }
        Ok(())
    }

    /// Removes a file if the file system is out of inodes, and returns whether it has.
    pub(crate) fn free_inode(&mut self) -> bool {
        let is_needed = rustix::fs::statvfs(&self.directory)
            .is_ok_and(|system| system.f_files > 0 && system.f_favail == 0);
        if !is_needed || self.count == 0 {
            return false;
        }
        self.count -= 1;
        self.allocated = self.allocated.min(self.count);
        fs::remove_file(self.path(self.count)).is_ok()
    }

    /// Gives up a file that has its blocks, and returns its path. The caller must rename it.
    pub(crate) fn take_allocated(&mut self) -> Option<PathBuf> {
        self.allocated = self.allocated.checked_sub(1)?;
        // Any later files are found again as the gap is filled.
        self.count = self.allocated;
        Some(self.path(self.allocated))
    }

    fn open_file(&self, number: usize) -> io::Result<fs::File> {
        let mut options = fs::File::options();
        options.write(true).create(true).mode(0o600);
        options.open(self.path(number))
    }

    fn path(&self, number: usize) -> PathBuf {
        self.directory.join(number.to_string())
    }
}
