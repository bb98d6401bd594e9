//! Direct I/O through io_uring, by a thread that waits for it all the same.
//!
//! What it gains is that the file's lock is held only while a request is handed to the device.
//! With `pread`, ext4 and XFS keep writers out until the device has answered.

use std::cell::RefCell;
use std::fs;
use std::io;
use std::os::fd::AsRawFd;

use io_uring::{IoUring, opcode, squeue, types};

const ENTRIES: u32 = 16;

thread_local! {
    /// `None` where io_uring is missing or forbidden.
    static RING: RefCell<Option<IoUring>> = IoUring::new(ENTRIES).ok().into();
}

/// Reads, unless that means waiting for a lock, or for dirty pages to be written first.
/// Returns how much was read.
pub(super) fn try_read(file: &fs::File, buffer: &mut [u8], offset: u64) -> Option<usize> {
    let length = buffer.len().try_into().ok()?;
    let read = opcode::Read::new(types::Fd(file.as_raw_fd()), buffer.as_mut_ptr(), length);
    let entry = read.offset(offset).rw_flags(libc::RWF_NOWAIT).build();
    // SAFETY: the file and the buffer are borrowed until this returns.
    unsafe { run(&[entry]) }?.pop()?.try_into().ok()
}

/// Writes all at once. Returns how much of each was written.
pub(super) fn write(file: &fs::File, writes: &[(u64, Vec<io::IoSlice<'_>>)]) -> Option<Vec<i32>> {
    let entry = |(index, (offset, slices)): (usize, &(u64, Vec<io::IoSlice<'_>>))| {
        opcode::Writev::new(
            types::Fd(file.as_raw_fd()),
            slices.as_ptr().cast(),
            slices.len() as u32,
        )
        .offset(*offset)
        .build()
        .user_data(index as u64)
    };
    let entries: Vec<_> = writes.iter().enumerate().map(entry).collect();
    // SAFETY: the file and the buffers are borrowed until this returns.
    unsafe { run(&entries) }
}

/// Returns once the kernel has finished with the requests, with their results.
///
/// # Safety
/// What they point to must stay valid until then.
unsafe fn run(entries: &[squeue::Entry]) -> Option<Vec<i32>> {
    RING.with_borrow_mut(|ring| {
        let ring = ring.as_mut()?;
        // SAFETY: the caller keeps them valid.
        unsafe { ring.submission().push_multiple(entries) }.ok()?;
        while ring.completion().len() < entries.len() {
            if let Err(error) = ring.submit_and_wait(entries.len())
                && !matches!(error.raw_os_error(), Some(libc::EINTR | libc::EAGAIN))
            {
                // Returning or unwinding would free memory that the device may be writing to.
                tracing::error!(%error, "cannot wait for a read");
                std::process::abort();
            }
        }
        let mut results = vec![0; entries.len()];
        ring.completion().for_each(|done| results[done.user_data() as usize] = done.result());
        Some(results)
    })
}
