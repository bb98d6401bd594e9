//! Up to three descriptors of one file. All but the first are opened when they are first needed.

use std::fs;
use std::os::fd::AsRawFd;
use std::sync::OnceLock;

use rustix::fs::{Advice, Mode, OFlags};

use crate::buffer::ALIGNMENT;

/// Smaller writes are cheaper through the page cache, which merges them before they reach the
/// device. The value is a judgement, and was not measured.
const DIRECT_BYTES_MIN: usize = 64 << 10;

#[derive(Debug)]
pub(super) struct Descriptors {
    /// The descriptor that syncs use. The kernel reports a failed write-back once to each
    /// descriptor, so nothing that can run during a sync may wait for write-back on this one.
    pub plain: fs::File,
    exact: OnceLock<fs::File>,
    /// Holds `None` if the file system does not support direct I/O.
    direct: OnceLock<Option<fs::File>>,
}

impl Descriptors {
    pub(super) fn new(plain: fs::File) -> Self {
        Self {
            plain,
            exact: OnceLock::new(),
            direct: OnceLock::new(),
        }
    }

    /// Returns a descriptor without read-ahead. The kernel takes any read that follows cached pages
    /// for a sequential one, and fetches megabytes after it. A guest's other reads would wait
    /// behind those.
    pub(super) fn exact(&self) -> Option<&fs::File> {
        self.exact.get().or_else(|| {
            let file = self.reopen(OFlags::empty())?;
            rustix::fs::fadvise(&file, 0, None, Advice::Random)
                .inspect_err(|error| tracing::debug!(%error, "cannot turn read-ahead off"))
                .ok()?;
            Some(self.exact.get_or_init(|| file))
        })
    }

    /// Returns a descriptor that bypasses the page cache, if that is possible and worthwhile for
    /// `parts`.
    pub(super) fn direct(&self, parts: &[&[u8]], offset: u64) -> Option<&fs::File> {
        let is_aligned =
            |part: &&[u8]| (part.as_ptr().addr() | part.len()).is_multiple_of(ALIGNMENT);
        let is_large = parts.iter().map(|part| part.len()).sum::<usize>() >= DIRECT_BYTES_MIN;
        if !is_large || !offset.is_multiple_of(ALIGNMENT as u64) || !parts.iter().all(is_aligned) {
            return None;
        }
        self.direct
            .get_or_init(|| self.reopen(OFlags::DIRECT))
            .as_ref()
    }

    /// Opens the file again with `flags`. A failure is not an error, because some file systems
    /// refuse direct I/O and the plain descriptor can serve every read and write.
    fn reopen(&self, flags: OFlags) -> Option<fs::File> {
        let path = format!("/proc/self/fd/{}", self.plain.as_raw_fd());
        let flags = flags | OFlags::RDWR | OFlags::CLOEXEC;
        rustix::fs::open(path, flags, Mode::empty())
            .inspect_err(|error| tracing::debug!(%error, ?flags, "cannot open a file again"))
            .ok()
            .map(fs::File::from)
    }
}
