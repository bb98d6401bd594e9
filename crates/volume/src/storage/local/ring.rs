//! A direct read through io_uring, for which the calling thread still waits.
//!
//! The gain is that the file's lock is held only while the request is handed to the device. With
//! `pread`, ext4 keeps writers out until the device has answered.

use std::cell::RefCell;
use std::fs;
use std::os::fd::AsRawFd;

use io_uring::{IoUring, opcode, types};

thread_local! {
    /// `None` where io_uring is missing or forbidden.
    static RING: RefCell<Option<IoUring>> = IoUring::new(1)
        .inspect_err(|error| tracing::debug!(%error, "io_uring is not available"))
        .ok()
        .into();
}

/// Reads, and returns how much was read. Returns `None` on any error, or if the read would have to
/// wait for a lock or for dirty pages to be written first. The caller then reads in the ordinary
/// way.
pub(super) fn try_read(file: &fs::File, buffer: &mut [u8], offset: u64) -> Option<usize> {
    let length = buffer.len().try_into().ok()?;
    let read = opcode::Read::new(types::Fd(file.as_raw_fd()), buffer.as_mut_ptr(), length);
    let request = read.offset(offset).rw_flags(libc::RWF_NOWAIT).build();
    RING.with_borrow_mut(|slot| {
        let ring = slot.as_mut()?;
        // SAFETY: the file and the buffer stay borrowed until the request has completed, or is
        // known never to have reached the kernel.
        unsafe { ring.submission().push(&request) }.ok()?;
        loop {
            let waited = ring.submit_and_wait(1);
            if let Some(done) = ring.completion().next() {
                return done.result().try_into().ok();
            }
            if waited.is_err() && !ring.submission().is_empty() {
                *slot = None;
                return None;
            }
        }
    })
}
