//! Measures a file system.

use std::io;
use std::path::Path;

/// The size and the free space of a file system, as `df` counts them.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Space {
    /// What is used and what is free. It leaves out the blocks that are kept for root.
    pub capacity_bytes: u64,
    /// It is zero if the file system has run out of inodes, which makes it as good as full.
    pub free_bytes: u64,
    /// Whether the file system keeps blocks for root. That cannot be told once it is full.
    pub has_share_for_root: Option<bool>,
}

/// A file system with fewer free inodes than this counts as full. A move needs about ten.
const FREE_INODES_MIN: u64 = 32;
/// The type that `statfs` gives for ext2, ext3 and ext4.
const EXT4_MAGIC: rustix::fs::FsWord = 0xef53;
/// Even with no share for root, ext4 keeps 2% of its blocks for itself, up to this many.
const OWN_BLOCKS_MAX: u64 = 4096;

impl Space {
    /// Measures the file system that holds `path`.
    pub(crate) fn of(path: &Path) -> io::Result<Self> {
        let space = rustix::fs::statvfs(path)?;
        let root_only_blocks = space.f_bfree.saturating_sub(space.f_bavail);
        // Those 2% are of the whole device, of which `f_blocks` leaves the metadata out.
        let own_blocks = OWN_BLOCKS_MAX.min(space.f_blocks * 3 / 100);
        let is_ext4 = rustix::fs::statfs(path)?.f_type == EXT4_MAGIC;
        let has_share = is_ext4 && root_only_blocks > own_blocks;
        // A file system that makes inodes as it needs them may report none at all.
        let lacks_inodes = space.f_files > 0 && space.f_favail < FREE_INODES_MIN;
        Ok(Self {
            capacity_bytes: space.f_blocks.saturating_sub(root_only_blocks) * space.f_frsize,
            free_bytes: if lacks_inodes {
                0
            } else {
                space.f_bavail * space.f_frsize
            },
            has_share_for_root: (has_share || space.f_bavail > 0).then_some(has_share),
        })
    }
}

/// The size of the largest file that `directory` can hold, such as 16 TiB less a block on ext4. Linux refuses to
/// seek beyond that, so nothing is written.
pub(super) fn file_bytes_max(directory: &Path) -> Option<u64> {
    use rustix::fs::{Mode, OFlags, SeekFrom};
    let flags = OFlags::TMPFILE | OFlags::RDWR | OFlags::CLOEXEC;
    let file = rustix::fs::open(directory, flags, Mode::empty()).ok()?;
    let largest = (0..63).rev().fold(0, |size, bit| {
        rustix::fs::seek(&file, SeekFrom::Start(size | 1 << bit)).unwrap_or(size)
    });
    (largest > 0).then_some(largest)
}
