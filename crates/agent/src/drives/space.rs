//! Measures a file system.

use std::io;
use std::path::Path;

/// The size and the free space of a file system, as `df` counts them.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Space {
    /// What is used and what is free. It leaves out the blocks that are kept for root.
    pub capacity_bytes: u64,
    pub free_bytes: u64,
    /// Free blocks that only root may use.
    pub root_only_bytes: u64,
}

impl Space {
    /// Measures the file system that holds `path`.
    pub(crate) fn of(path: &Path) -> io::Result<Self> {
        let space = rustix::fs::statvfs(path)?;
        let root_only_blocks = space.f_bfree.saturating_sub(space.f_bavail);
        Ok(Self {
            capacity_bytes: space.f_blocks.saturating_sub(root_only_blocks) * space.f_frsize,
            free_bytes: space.f_bavail * space.f_frsize,
            root_only_bytes: root_only_blocks * space.f_frsize,
        })
    }
}
