//! Turns a fault in shared memory into an error for one connection.
//!
//! The hypervisor's memory is a mapped file. If the kernel cannot supply one of its pages, because
//! the file system is full or the file was shrunk, an access raises `SIGBUS`. That would end the
//! process, and with it every other guest's disk.
//!
//! Every access therefore runs inside [`FaultGuard::run`]. The signal handler puts a private page of
//! zeroes in place of the missing one, so that the access can finish, and marks the guard as
//! faulted. That access and all later ones then fail, and the connection ends. To the guest this is
//! the same as a server that died between two stores, so the next server recovers its requests.

use std::cell::Cell;
use std::ffi::{c_int, c_void};
use std::sync::atomic::{AtomicBool, Ordering, compiler_fence};
use std::sync::{Arc, Once};
use std::{io, mem, ptr};

use vm_memory::MmapRegion;

use crate::error::MemoryFault;

thread_local! {
    /// The access that this thread is making, or null.
    static CURRENT: Cell<*const Access<'static>> = const { Cell::new(ptr::null()) };
}

/// Whether any of one connection's shared memory has faulted. Its clones share that state.
#[derive(Clone)]
pub(crate) struct FaultGuard(Arc<AtomicBool>);

/// What the signal handler needs to know of an access that is under way.
struct Access<'a> {
    is_shared: &'a dyn Fn(usize) -> bool,
    has_faulted: &'a AtomicBool,
}

impl Default for FaultGuard {
    fn default() -> Self {
        static INSTALLED: Once = Once::new();
        INSTALLED.call_once(install_handler);
        Self(Arc::default())
    }
}

impl FaultGuard {
    /// Fails if any access has faulted.
    #[inline]
    pub(crate) fn check(&self) -> Result<(), MemoryFault> {
        if self.0.load(Ordering::Relaxed) {
            return Err(MemoryFault);
        }
        Ok(())
    }

    /// Runs `work`, which may touch the addresses for which `is_shared` is true. The signal handler
    /// calls `is_shared`, so that function must neither lock nor allocate.
    #[inline]
    pub(crate) fn run<T>(
        &self,
        is_shared: impl Fn(usize) -> bool,
        work: impl FnOnce() -> T,
    ) -> Result<T, MemoryFault> {
        self.check()?;
        let access = Access {
            is_shared: &is_shared,
            has_faulted: &self.0,
        };
        CURRENT.set(ptr::from_ref(&access).cast());
        // The fences keep the compiler from moving `work` to where the handler cannot see `access`.
        compiler_fence(Ordering::SeqCst);
        let result = work();
        compiler_fence(Ordering::SeqCst);
        drop(access);
        self.check().map(|()| result)
    }
}

impl Drop for Access<'_> {
    fn drop(&mut self) {
        CURRENT.set(ptr::null());
    }
}

/// Whether `address`, in this process, lies in `mapping`.
pub(crate) fn contains(mapping: &MmapRegion, address: usize) -> bool {
    address.wrapping_sub(mapping.as_ptr().addr()) < mapping.size()
}

fn install_handler() {
    // SAFETY: a `sigaction` of zeroes is valid, and `handle` has the signature for `SA_SIGINFO`.
    let result = unsafe {
        let mut action: libc::sigaction = mem::zeroed();
        action.sa_sigaction = handle as *const () as usize;
        action.sa_flags = libc::SA_SIGINFO;
        libc::sigaction(libc::SIGBUS, &action, ptr::null_mut())
    };
    assert_eq!(result, 0, "a handler may be installed for SIGBUS");
}

extern "C" fn handle(signal: c_int, info: *mut libc::siginfo_t, _context: *mut c_void) {
    // SAFETY: the kernel passes a valid `info`. `CURRENT` is null or points to an `Access` on this
    // thread's stack, which clears it before it goes.
    let (address, access) = unsafe { ((*info).si_addr().addr(), CURRENT.get().as_ref()) };
    if let Some(access) = access
        && (access.is_shared)(address)
        && replace_page(address)
    {
        return access.has_faulted.store(true, Ordering::Relaxed);
    }
    // The signal has some other cause, so it ends the process as it would without this handler.
    // SAFETY: both calls may be made in a signal handler.
    unsafe {
        libc::signal(signal, libc::SIG_DFL);
        libc::raise(signal);
    }
}

/// Maps zeroes over the page of shared memory at `address`, and returns whether that worked. The
/// kernel refuses a part of a page with `EINVAL`, so this tries each size from 4 KiB to 1 GiB.
fn replace_page(address: usize) -> bool {
    for bits in 12..=30 {
        let start = ptr::without_provenance_mut(address >> bits << bits);
        let protection = libc::PROT_READ | libc::PROT_WRITE;
        let flags = libc::MAP_FIXED | libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_NORESERVE;
        // SAFETY: the page belongs to a mapping whose contents another process may change at any
        // time, so nothing here relies on them.
        if unsafe { libc::mmap(start, 1 << bits, protection, flags, -1, 0) } != libc::MAP_FAILED {
            return true;
        } else if io::Error::last_os_error().raw_os_error() != Some(libc::EINVAL) {
            break;
        }
    }
    false
}
