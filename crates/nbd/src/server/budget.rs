//! Limits on the memory that a connection's requests and replies may hold.
//!
//! Each connection has a small allowance of its own, and borrows the rest from a pool that the
//! whole process shares. A connection never waits for the pool, because stuck clients could keep it
//! empty for ever, and two hosts that forward to each other could deadlock on it. A connection that
//! cannot borrow works within its allowance instead, and runs a large request one piece at a time.

use std::sync::atomic::{AtomicUsize, Ordering};

use tidewater_device::PAYLOAD_BYTES_MAX;

/// The memory that all the connections of a process may hold beyond their own allowances. It is a
/// judgement: room for 16 requests of the largest size.
pub const SHARED_BUFFER_BYTES: usize = 512 << 20;
/// The memory that a connection may always hold. A listener's 2,048 connections then hold 512 MiB.
pub(super) const ALLOWANCE_BYTES: u32 = 256 << 10;
/// The most that one connection may hold, which is enough for the largest request.
const CONNECTION_BYTES_MAX: usize = PAYLOAD_BYTES_MAX as usize;

/// The free bytes in the pool. It guards no other memory, so relaxed ordering is enough.
static POOL_BYTES: AtomicUsize = AtomicUsize::new(SHARED_BUFFER_BYTES);

/// What one connection has borrowed from the pool. Dropping it returns everything.
#[derive(Debug, Default)]
pub(super) struct Budget {
    borrowed_bytes: usize,
}

impl Budget {
    /// Borrows whatever the connection needs to hold `bytes` in total. Returns false, and borrows
    /// nothing, if that is not possible.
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

    /// Returns to the pool whatever the connection does not need to hold `bytes` in total.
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
