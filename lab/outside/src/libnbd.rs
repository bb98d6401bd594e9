//! The few calls of libnbd that guests need. The library is loaded at run time, so that the workspace
//! builds without it.

use std::{
    ffi::{CString, c_char, c_int, c_void},
    sync::LazyLock,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use libloading::Library;

const FLAG_FUA: u32 = 1;
const POLL_MS: c_int = 50;
/// libnbd's `nbd_completion_callback` is three pointers, which are all null if there is no callback.
#[repr(C)]
#[derive(Default)]
struct NoCallback([usize; 3]);

static LIBRARY: LazyLock<Library> = LazyLock::new(|| {
    // SAFETY: libnbd's initialisers have no preconditions.
    unsafe { Library::new("libnbd.so.0") }.expect("the package libnbd-bin is installed")
});

/// Calls a function of libnbd, whose signature is given as it is in `libnbd.h`.
macro_rules! call {
    ($name:ident($($value:expr => $type:ty),*) -> $result:ty) => {{
        let name = concat!(stringify!($name), "\0").as_bytes();
        // SAFETY: the signature is that of the header. The only pointers are a live handle, strings that
        // are copied, and buffers that `Handle` keeps until their command has ended or it is closed.
        unsafe {
            let function = LIBRARY.get::<unsafe extern "C" fn($($type),*) -> $result>(name);
            function.expect("libnbd has this function")($($value),*)
        }
    }};
}

type Raw = *mut c_void;

/// A request, with its offset in bytes.
pub(crate) enum Operation {
    Read { offset: u64, length: usize },
    Write { offset: u64, data: Vec<u8> },
    Trim { offset: u64, length: u64 },
    Flush,
}

/// How a request ended: with its buffer, or with an `errno`.
pub(crate) type Completion = Result<Vec<u8>, i32>;

/// One connection. Dropping it closes the socket without waiting for anything.
pub(crate) struct Handle {
    raw: Raw,
    /// The cookie and the buffer of each request that has not ended.
    pending: Vec<(i64, Vec<u8>)>,
}

impl Handle {
    pub(crate) fn connect(uri: &str, timeout: Duration) -> Result<Self> {
        let (uri, start) = (CString::new(uri)?, Instant::now());
        let raw = call!(nbd_create() -> Raw);
        ensure!(!raw.is_null(), "libnbd made no handle");
        let pending = Vec::new();
        let handle = Self { raw, pending };
        call!(nbd_set_uri_allow_local_file(raw => Raw, true => bool) -> c_int);
        // The server, and not the library, must refuse writes to a read-only export.
        call!(nbd_set_strict_mode(raw => Raw, 0 => u32) -> c_int);
        call!(nbd_aio_connect_uri(raw => Raw, uri.as_ptr() => *const c_char) -> c_int);
        while call!(nbd_aio_is_connecting(raw => Raw) -> c_int) == 1 {
            ensure!(start.elapsed() < timeout && handle.poll(), "no handshake");
        }
        ensure!(handle.is_alive(), "no handshake");
        Ok(handle)
    }

    pub(crate) fn is_alive(&self) -> bool {
        call!(nbd_aio_is_ready(self.raw => Raw) -> c_int) == 1
            || call!(nbd_aio_is_processing(self.raw => Raw) -> c_int) == 1
    }

    pub(crate) fn is_read_only(&self) -> bool {
        call!(nbd_is_read_only(self.raw => Raw) -> c_int) == 1
    }

    /// Sends a request, and returns its cookie. That is negative if the connection is dead.
    pub(crate) fn send(&mut self, operation: Operation, is_fua: bool) -> i64 {
        let (raw, none) = (self.raw, NoCallback::default());
        let flags = if is_fua { FLAG_FUA } else { 0 };
        let mut buffer = Vec::new();
        let cookie = match operation {
            Operation::Read { offset, length } => {
                buffer.resize(length, 0);
                call!(nbd_aio_pread(raw => Raw, buffer.as_mut_ptr() => *mut u8, length => usize,
                    offset => u64, none => NoCallback, 0 => u32) -> i64)
            }
            Operation::Write { offset, data } => {
                buffer = data;
                call!(nbd_aio_pwrite(raw => Raw, buffer.as_ptr() => *const u8, buffer.len() => usize,
                    offset => u64, none => NoCallback, flags => u32) -> i64)
            }
            Operation::Trim { offset, length } => {
                call!(nbd_aio_trim(raw => Raw, length => u64, offset => u64, none => NoCallback,
                    flags => u32) -> i64)
            }
            Operation::Flush => {
                call!(nbd_aio_flush(raw => Raw, none => NoCallback, 0 => u32) -> i64)
            }
        };
        self.pending.push((cookie, buffer));
        cookie
    }

    /// Waits for any request to end, and returns its cookie. Gives up at `deadline`, if nothing is
    /// pending, or if the connection has died.
    pub(crate) fn receive(&mut self, deadline: Instant) -> Option<(i64, Completion)> {
        while !self.pending.is_empty() {
            let cookie = call!(nbd_aio_peek_command_completed(self.raw => Raw) -> i64);
            if let Some(index) = self
                .pending
                .iter()
                .position(|it| cookie > 0 && it.0 == cookie)
            {
                let status =
                    call!(nbd_aio_command_completed(self.raw => Raw, cookie => i64) -> c_int);
                let errno = call!(nbd_get_errno() -> c_int);
                let (_, buffer) = self.pending.swap_remove(index);
                return Some((cookie, if status == 1 { Ok(buffer) } else { Err(errno) }));
            }
            if Instant::now() > deadline || cookie < 0 || !self.poll() {
                break;
            }
        }
        None
    }

    fn poll(&self) -> bool {
        call!(nbd_poll(self.raw => Raw, POLL_MS => c_int) -> c_int) >= 0
    }
}

impl Drop for Handle {
    fn drop(&mut self) {
        call!(nbd_close(self.raw => Raw) -> ());
    }
}
