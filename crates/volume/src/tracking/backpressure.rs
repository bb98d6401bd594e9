//! Delays a guest's writes while a move's mirror is too far behind them.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use tidewater_ownership::CopyId;
use tokio::sync::{Mutex, MutexGuard, Notify};

/// Smaller writes need not wait for each other to be counted. A connection's 256 requests of this
/// size add up to 16 MiB, which is a quarter of what a mirror's queue may hold.
const LARGE_WRITE_BYTES: u64 = 64 << 10;

/// Lets writes in only while their total cost is below a limit.
///
/// The total is the sum of [`crate::WriteOp::cost_bytes`] over all writes that were staged since
/// the volume was opened. The agent grants one replica's stream the right to set the limit, and can
/// take that right back at any time. The stream raises the limit as its replica catches up.
#[derive(Debug)]
pub struct Backpressure {
    written: AtomicU64,
    limit: AtomicU64,
    /// The replica whose stream may set the limit. The limit changes only under this lock.
    holder: parking_lot::Mutex<Option<CopyId>>,
    raised: Notify,
    /// Serves waiting writes in the order of their arrival, so that no connection starves.
    queue: Mutex<()>,
    held_micros: AtomicU64,
}

impl Default for Backpressure {
    fn default() -> Self {
        Self {
            written: 0.into(),
            limit: u64::MAX.into(),
            holder: None.into(),
            raised: Notify::new(),
            queue: Mutex::new(()),
            held_micros: 0.into(),
        }
    }
}

impl Backpressure {
    /// Returns the total cost of the writes that have been staged.
    pub fn written(&self) -> u64 {
        self.written.load(Ordering::SeqCst)
    }

    /// Lets only the stream to `replica` set a limit from now on, and removes any other's limit.
    pub fn grant(&self, replica: Option<CopyId>) {
        let mut holder = self.holder.lock();
        if std::mem::replace(&mut *holder, replica) != replica {
            self.replace_limit(u64::MAX);
        }
    }

    /// Whether the stream to `replica` may set a limit.
    pub fn is_granted_to(&self, replica: CopyId) -> bool {
        *self.holder.lock() == Some(replica)
    }

    /// Lets writes in only while [`Backpressure::written`] is below `limit`, if there is one. This
    /// does nothing unless `replica` has the grant.
    pub fn set_limit(&self, replica: CopyId, limit: Option<u64>) {
        let holder = self.holder.lock();
        if *holder == Some(replica) {
            self.replace_limit(limit.unwrap_or(u64::MAX));
        }
    }

    fn replace_limit(&self, limit: u64) {
        if self.limit.swap(limit, Ordering::SeqCst) < limit {
            self.raised.notify_waiters();
        }
    }

    /// Returns for how long in all writes have been delayed.
    pub fn held(&self) -> Duration {
        Duration::from_micros(self.held_micros.load(Ordering::Relaxed))
    }

    pub(crate) fn count(&self, cost_bytes: u64) {
        self.written.fetch_add(cost_bytes, Ordering::SeqCst);
    }

    /// Waits until there is room for a write of `bytes`. `request_apply` is called before each
    /// wait.
    ///
    /// Keep the result until the write has been staged. A large write makes the next one wait until
    /// then. Otherwise several could pass the limit on the same room, and overflow the mirror
    /// queue.
    pub(crate) async fn admit(
        &self,
        bytes: u64,
        request_apply: impl Fn(),
    ) -> Option<MutexGuard<'_, ()>> {
        if self.limit.load(Ordering::SeqCst) == u64::MAX {
            return None;
        }
        let first = self.queue.lock().await;
        loop {
            let raised = self.raised.notified();
            if self.written() < self.limit.load(Ordering::SeqCst) {
                return (bytes > LARGE_WRITE_BYTES).then_some(first);
            }
            request_apply();
            let since = Instant::now();
            raised.await;
            let micros = u64::try_from(since.elapsed().as_micros()).unwrap_or(u64::MAX);
            self.held_micros.fetch_add(micros, Ordering::Relaxed);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;
    use std::task::{Context, Waker};

    use super::*;

    const REPLICA: CopyId = CopyId(2);

    #[test]
    fn a_stream_that_has_lost_its_grant_holds_no_write_even_if_it_sets_a_limit_again() {
        let backpressure = Backpressure::default();
        backpressure.grant(Some(REPLICA));
        backpressure.set_limit(REPLICA, Some(0));
        let context = &mut Context::from_waker(Waker::noop());
        let mut write = pin!(backpressure.admit(512, || {}));
        assert!(write.as_mut().poll(context).is_pending());

        backpressure.grant(None);
        backpressure.set_limit(REPLICA, Some(0));
        assert!(write.poll(context).is_ready());
    }

    #[test]
    fn two_large_writes_cannot_pass_on_the_same_room() {
        let backpressure = Backpressure::default();
        backpressure.grant(Some(REPLICA));
        backpressure.set_limit(REPLICA, Some(1));
        let context = &mut Context::from_waker(Waker::noop());
        let first = pin!(backpressure.admit(32 << 20, || {})).poll(context);
        let mut second = pin!(backpressure.admit(32 << 20, || {}));
        assert!(first.is_ready() && second.as_mut().poll(context).is_pending());

        backpressure.count(32 << 20);
        drop(first);
        assert!(second.as_mut().poll(context).is_pending());
        backpressure.set_limit(REPLICA, Some(33 << 20));
        assert!(second.poll(context).is_ready());
    }
}
