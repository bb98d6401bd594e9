//! Delays a guest's writes while a move's mirror or a sync standby is too far behind them, and their replies until
//! the destination of a ready move has them.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use tidewater_ownership::CopyId;
use tidewater_waits::Cause;
use tokio::sync::{Mutex, MutexGuard, Notify};

/// Smaller writes need not wait for each other to be counted. A connection's 256 requests of this
/// size add up to 16 MiB, which is a quarter of what a mirror's queue may hold.
const LARGE_WRITE_BYTES: u64 = 64 << 10;

/// Lets writes in only while their total cost is below a limit.
///
/// The total is the sum of [`crate::WriteOp::cost_bytes`] over all writes that were staged since
/// the volume was opened. The agent grants streams the right to set a limit, and can take that right
/// back at any time. The lowest limit counts. A stream raises its limit as its replica catches up.
#[derive(Debug)]
pub struct Backpressure {
    written: AtomicU64,
    limit: AtomicU64,
    /// The writes up to here may be acknowledged.
    arrived: AtomicU64,
    has_arrived: Notify,
    /// `limit` and `arrived` change only under this lock.
    grants: parking_lot::Mutex<Grants>,
    /// When the write that has waited longest arrived, while it waits for the limit.
    waiting_since: parking_lot::Mutex<Option<Instant>>,
    raised: Notify,
    /// Serves waiting writes in the order of their arrival, so that no connection starves.
    queue: Mutex<()>,
    held_micros: AtomicU64,
}

/// The replicas whose streams may set a limit, and the limits that they have set.
#[derive(Debug, Default)]
struct Grants {
    destination: Option<CopyId>,
    sync_standbys: Vec<CopyId>,
    limits: BTreeMap<CopyId, u64>,
}

/// Forgets a write's wait when that ends, even if the write is cancelled.
struct Waiting<'a>(&'a parking_lot::Mutex<Option<Instant>>);

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        *self.0.lock() = None;
    }
}

impl Default for Backpressure {
    fn default() -> Self {
        Self {
            written: 0.into(),
            limit: u64::MAX.into(),
            arrived: u64::MAX.into(),
            has_arrived: Notify::new(),
            grants: Grants::default().into(),
            waiting_since: None.into(),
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

    /// Lets the stream to `replica`, and to no other destination of a move, set a limit from now on.
    pub fn grant(&self, replica: Option<CopyId>) {
        self.change(|grants| {
            if std::mem::replace(&mut grants.destination, replica) != replica {
                self.raise_arrived(u64::MAX);
            }
        });
    }

    /// Lets the streams to `standbys`, and to no other sync standby, set a limit from now on.
    pub fn grant_to_sync_standbys(&self, standbys: Vec<CopyId>) {
        self.change(|grants| grants.sync_standbys = standbys);
    }

    /// Whether the stream to `replica` may set a limit, because the disk is moving there.
    pub fn is_granted_to(&self, replica: CopyId) -> bool {
        self.grants.lock().destination == Some(replica)
    }

    /// Whether the stream to `replica` may set a limit, because that is a sync standby.
    pub fn is_granted_to_sync_standby(&self, replica: CopyId) -> bool {
        self.grants.lock().sync_standbys.contains(&replica)
    }

    /// Lets writes in only while [`Backpressure::written`] is below `limit`, if there is one. This
    /// does nothing unless `replica` has a grant.
    pub fn set_limit(&self, replica: CopyId, limit: Option<u64>) {
        self.change(|grants| {
            grants.limits.insert(replica, limit.unwrap_or(u64::MAX));
        });
    }

    /// Lets only the writes up to `arrived` be acknowledged, or all if that is `None`. This does nothing unless the disk
    /// is moving to `replica`.
    pub fn set_arrived(&self, replica: CopyId, arrived: Option<u64>) {
        let grants = self.grants.lock();
        if grants.destination == Some(replica) {
            self.raise_arrived(arrived.unwrap_or(u64::MAX));
        }
    }

    fn raise_arrived(&self, arrived: u64) {
        if self.arrived.swap(arrived, Ordering::SeqCst) < arrived {
            self.has_arrived.notify_waiters();
        }
    }

    /// Whether writes wait for a move's destination before they are acknowledged.
    pub fn is_awaiting(&self) -> bool {
        self.arrived.load(Ordering::SeqCst) < u64::MAX
    }

    /// Waits until the writes up to `written` may be acknowledged.
    pub(crate) async fn await_arrival(&self, written: u64) {
        loop {
            let has_arrived = self.has_arrived.notified();
            if self.arrived.load(Ordering::SeqCst) >= written {
                return;
            }
            has_arrived.await;
        }
    }

    /// Returns for how long the write that has waited longest has done so.
    pub fn longest_wait(&self, now: Instant) -> Duration {
        let since = *self.waiting_since.lock();
        since.map_or(Duration::ZERO, |since| now.saturating_duration_since(since))
    }

    /// Whether a move may hand the disk over.
    pub(crate) fn has_destination(&self) -> bool {
        self.grants.lock().destination.is_some()
    }

    /// Names what a write of `bytes` would wait for here, if anything.
    pub(crate) fn cause(&self, bytes: u64) -> Option<Cause> {
        let grants = self.grants.lock();
        let (replica, limit) = grants.limits.iter().min_by_key(|(_, limit)| **limit)?;
        (*limit < u64::MAX).then(|| match grants.destination == Some(*replica) {
            // It is only behind another large write, which is being staged.
            _ if bytes > LARGE_WRITE_BYTES && self.written() + bytes < *limit => Cause::Drive,
            true => Cause::Move,
            false => Cause::Standby,
        })
    }

    fn change(&self, change: impl FnOnce(&mut Grants)) {
        let grants = &mut *self.grants.lock();
        change(grants);
        let is_granted = |copy: &CopyId| {
            grants.destination == Some(*copy) || grants.sync_standbys.contains(copy)
        };
        grants.limits.retain(|copy, _| is_granted(copy));
        let limit = grants.limits.values().copied().fold(u64::MAX, u64::min);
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
        let arrived = Instant::now();
        let first = self.queue.lock().await;
        loop {
            let raised = self.raised.notified();
            if self.written() < self.limit.load(Ordering::SeqCst) {
                return (bytes > LARGE_WRITE_BYTES).then_some(first);
            }
            request_apply();
            *self.waiting_since.lock() = Some(arrived);
            let _waiting = Waiting(&self.waiting_since);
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
