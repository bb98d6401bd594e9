//! Delays a guest's writes while a move's mirror is too far behind them.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use tokio::sync::{Mutex, MutexGuard, Notify};

/// Smaller writes need not wait for each other to be counted. A connection's 256 requests of this
/// size add up to 16 MiB, which is a quarter of what a mirror's queue may hold.
const LARGE_WRITE_BYTES: u64 = 64 << 10;

/// Lets writes in only while their total cost is below a limit.
///
/// The total is the sum of [`crate::WriteOp::cost_bytes`] over all writes that were staged since
/// the volume was opened. A move's stream raises the limit as the destination catches up, and
/// removes it when the stream ends. There is no limit at first.
#[derive(Debug)]
pub struct Backpressure {
    written: AtomicU64,
    limit: AtomicU64,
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

    /// Lets writes in only while [`Backpressure::written`] is below `limit`.
    pub fn set_limit(&self, limit: u64) {
        if self.limit.swap(limit, Ordering::SeqCst) < limit {
            self.raised.notify_waiters();
        }
    }

    /// Removes the limit.
    pub fn release(&self) {
        self.set_limit(u64::MAX);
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

    #[test]
    fn two_large_writes_cannot_pass_on_the_same_room() {
        let backpressure = Backpressure::default();
        backpressure.set_limit(1);
        let context = &mut Context::from_waker(Waker::noop());
        let first = pin!(backpressure.admit(32 << 20, || {})).poll(context);
        let mut second = pin!(backpressure.admit(32 << 20, || {}));
        assert!(first.is_ready() && second.as_mut().poll(context).is_pending());

        backpressure.count(32 << 20);
        drop(first);
        assert!(second.as_mut().poll(context).is_pending());
        backpressure.set_limit(33 << 20);
        assert!(second.poll(context).is_ready());
    }
}
