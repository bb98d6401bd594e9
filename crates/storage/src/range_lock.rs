//! Keeps the reads and writes of one file in order wherever they overlap.

use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::queue::begin_request;
use crate::units::{ByteRange, overlap};

/// A lock on ranges of bytes. A write runs after every earlier request that it overlaps, and a read
/// after every such write. Nothing else ever waits.
#[derive(Debug, Default)]
pub struct RangeLock {
    table: Mutex<Table>,
    released: Notify,
}

#[derive(Debug, Default)]
struct Table {
    tickets: u64,
    /// The requests that hold the lock or wait for it, in the order of their tickets.
    requests: Vec<Request>,
}

#[derive(Debug)]
struct Request {
    ticket: u64,
    bytes: ByteRange,
    access: Access,
    /// Whether a later request has had to wait for this one.
    is_awaited: bool,
}

/// What a request does to its range.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Access {
    /// It shares the range with other reads.
    Read,
    /// It has the range to itself.
    Write,
}

/// A place in the lock's queue. Dropping it gives the place up, or releases the range.
#[derive(Debug)]
pub struct RangeGuard {
    lock: Arc<RangeLock>,
    ticket: u64,
    /// Whether nothing conflicted with the request when it joined the queue, as is usual.
    was_free: bool,
}

impl RangeLock {
    /// Joins the queue for `bytes`. The caller must await [`RangeGuard::granted`] before it uses them.
    pub fn enqueue(self: &Arc<Self>, bytes: ByteRange, access: Access) -> RangeGuard {
        let mut table = self.table.lock();
        table.tickets += 1;
        let ticket = table.tickets;
        table.requests.push(Request {
            ticket,
            bytes,
            access,
            is_awaited: false,
        });
        RangeGuard {
            lock: Arc::clone(self),
            ticket,
            was_free: !table.must_wait(ticket),
        }
    }
}

impl Table {
    fn position(&self, ticket: u64) -> usize {
        self.requests.partition_point(|other| other.ticket < ticket)
    }

    /// Returns whether the request must wait, and if so marks one that it waits for.
    fn must_wait(&mut self, ticket: u64) -> bool {
        let position = self.position(ticket);
        let (earlier, later) = self.requests.split_at_mut(position);
        let Request { bytes, access, .. } = &later[0];
        let conflict = earlier.iter_mut().rfind(|other| {
            overlap(&other.bytes, bytes).is_some() && [*access, other.access] != [Access::Read; 2]
        });
        conflict.map(|other| other.is_awaited = true).is_some()
    }
}

impl RangeGuard {
    /// Waits until every earlier request that conflicts with this one has ended.
    pub async fn granted(&self) {
        if self.was_free {
            return;
        }
        // Later requests wait for this one, so its thread must go on polling it.
        let _request = begin_request();
        loop {
            let released = self.lock.released.notified();
            if !self.lock.table.lock().must_wait(self.ticket) {
                return;
            }
            released.await;
        }
    }
}

impl Drop for RangeGuard {
    fn drop(&mut self) {
        let mut table = self.lock.table.lock();
        let position = table.position(self.ticket);
        let request = table.requests.remove(position);
        drop(table);
        if request.is_awaited {
            self.lock.released.notify_waiters();
        }
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[test]
    fn only_requests_that_overlap_a_write_wait_and_they_keep_their_order() {
        let lock = Arc::new(RangeLock::default());
        let is_granted = |guard: &RangeGuard| guard.granted().now_or_never().is_some();
        let [read, other_read, write, late_read, apart] = [
            (0..8, Access::Read),
            (0..8, Access::Read),
            (4..12, Access::Write),
            (8..16, Access::Read),
            (16..24, Access::Write),
        ]
        .map(|(bytes, access)| lock.enqueue(bytes, access));
        assert!([&read, &other_read, &apart].into_iter().all(is_granted));
        assert!(!is_granted(&write) && !is_granted(&late_read));

        drop((read, other_read));
        assert!(is_granted(&write) && !is_granted(&late_read));
        drop(write);
        assert!(is_granted(&late_read));
    }
}
