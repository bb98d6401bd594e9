//! Asking and telling the page cache about part of a file.

use std::num::NonZeroU64;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::{fs, io};

use rustix::fs::Advice;

/// The number of `cachestat`, which is the same on every architecture.
const CACHESTAT: libc::c_long = 451;

/// The kernel's `struct cachestat`: counts of pages.
#[derive(Debug, Default)]
#[repr(C)]
pub(super) struct Pages {
    pub cached: u64,
    pub dirty: u64,
    pub in_write_back: u64,
    evicted: [u64; 2],
}

/// `None` if the kernel does not tell. Linux 6.5 does.
pub(super) fn pages(file: &fs::File, bytes: Range<u64>) -> Option<Pages> {
    let (range, mut pages) = ([bytes.start, bytes.end - bytes.start], Pages::default());
    // SAFETY: the call reads the two words of `range`, and writes the five of `pages`.
    let result = unsafe { libc::syscall(CACHESTAT, file.as_raw_fd(), &range, &mut pages, 0) };
    (result == 0).then_some(pages)
}

pub(super) fn sync_range(
    file: &fs::File,
    bytes: Range<u64>,
    flags: libc::c_uint,
) -> io::Result<()> {
    let signed = |value: u64| i64::try_from(value).map_err(io::Error::other);
    let (offset, length) = (signed(bytes.start)?, signed(bytes.end - bytes.start)?);
    // SAFETY: the call takes no pointers, and the descriptor is open while `file` is borrowed.
    match unsafe { libc::sync_file_range(file.as_raw_fd(), offset, length, flags) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

pub(super) fn advise(file: &fs::File, bytes: Range<u64>, advice: Advice) {
    if let Some(length) = NonZeroU64::new(bytes.end - bytes.start) {
        // Only a hint.
        let _ = rustix::fs::fadvise(file, bytes.start, Some(length), advice);
    }
}
