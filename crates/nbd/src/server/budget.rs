//! How much memory a connection's requests and replies may hold.
//!
//! Each connection has a small allowance of its own, and borrows the rest from a pool that the
//! whole process shares. Nobody ever waits for the pool: stuck clients could keep it empty for
//! ever, and two hosts that forward to each other could deadlock on it. A connection that cannot
//! borrow works within its allowance instead, a piece of a request at a time.

use std::sync::atomic::{AtomicUsize, Ordering};

use tidewater_device::PAYLOAD_BYTES_MAX;

/// What all the connections of a process may hold beyond their allowances.
pub const SHARED_BUFFER_BYTES: usize = 512 << 20;
pub(super) const ALLOWANCE_BYTES: u32 = 256 << 10;
const CONNECTION_BYTES_MAX: usize = PAYLOAD_BYTES_MAX as usize;

/// Only a count, which orders no other memory.
static POOL_BYTES: AtomicUsize = AtomicUsize::new(SHARED_BUFFER_BYTES);

#[derive(Debug, Default)]
pub(super) struct Budget {
    borrowed_bytes: usize,
}

impl Budget {
    /// Whether the connection may hold `bytes` in all.
    pub(super) fn try_grow_to(&mut self, bytes: usize) -> bool {
        let lacking = beyond_allowance(bytes).saturating_sub(self.borrowed_bytes);
        if lacking == 0 {
            return true;
        }
        let borrow = |free: usize| free.checked_sub(lacking);
        let granted = bytes <= CONNECTION_BYTES_MAX
            && POOL_BYTES
                .fetch_update(Ordering::Relaxed, Ordering::Relaxed, borrow)
                .is_ok();
        if granted {
            self.borrowed_bytes += lacking;
        }
        granted
    }

    pub(super) fn shrink_to(&mut self, bytes: usize) {
        let spare = self.borrowed_bytes.saturating_sub(beyond_allowance(bytes));
        if spare > 0 {
            let free_bytes = POOL_BYTES.fetch_add(spare, Ordering::Relaxed);
            debug_assert!(
                free_bytes + spare <= SHARED_BUFFER_BYTES,
                "more memory was returned to the pool than was borrowed"
            );
            self.borrowed_bytes -= spare;
        }
    }
}

impl Drop for Budget {
    fn drop(&mut self) {
        self.shrink_to(0);
    }
}

fn beyond_allowance(bytes: usize) -> usize {
    bytes.saturating_sub(ALLOWANCE_BYTES as usize)
}
