//! System calls that query and control the page cache for part of a file.

use std::num::NonZeroU64;
use std::os::fd::AsRawFd;
use std::{fs, io};

use rustix::fs::Advice;

use crate::units::ByteRange;

/// The number of `cachestat`, which is the same on every architecture.
const CACHESTAT: libc::c_long = 451;

/// How many bytes of a range are in the page cache, in each state.
#[derive(Clone, Copy, Debug)]
pub(super) struct Usage {
    pub cached: u64,
    pub dirty: u64,
    pub in_write_back: u64,
}

/// Returns the page cache's state for `bytes`, or `None` on a kernel older than Linux 6.5. The call
/// looks at every cached page in the range.
pub(super) fn usage(file: &fs::File, bytes: ByteRange) -> Option<Usage> {
    let range = [bytes.start, bytes.end - bytes.start];
    let mut pages = [0_u64; 5];
    // SAFETY: the call reads the two words of `range`, and writes the five of `pages`.
    let result = unsafe { libc::syscall(CACHESTAT, file.as_raw_fd(), &range, &mut pages, 0) };
    let [cached, dirty, in_write_back, ..] =
        pages.map(|count| count * rustix::param::page_size() as u64);
    (result == 0).then_some(Usage {
        cached,
        dirty,
        in_write_back,
    })
}

pub(super) fn sync_range(file: &fs::File, bytes: ByteRange, flags: libc::c_uint) -> io::Result<()> {
    let signed = |value: u64| i64::try_from(value).map_err(io::Error::other);
    let offset = signed(bytes.start)?;
    let length = signed(bytes.end - bytes.start)?;
    // SAFETY: the call takes no pointers, and the descriptor is open while `file` is borrowed.
    match unsafe { libc::sync_file_range(file.as_raw_fd(), offset, length, flags) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

pub(super) fn advise(file: &fs::File, bytes: ByteRange, advice: Advice) {
    if let Some(length) = NonZeroU64::new(bytes.end - bytes.start)
        && let Err(error) = rustix::fs::fadvise(file, bytes.start, Some(length), advice)
    {
        tracing::debug!(%error, "the kernel refused advice about the page cache");
    }
}
