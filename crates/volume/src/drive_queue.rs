//! Shares a drive between copying and guests, by a fixed rule.
//!
//! A drive serves requests roughly in their order of arrival. So a guest's request waits behind
//! whatever the copies have queued, and each side's share of a busy drive is its share of the queue.
//! The rule therefore lets the copies queue about as much as the guests have. A lone guest with one
//! request at a time meets a short queue, and a crowd of guests cannot shut the copies out.
//! `journal/device.md` has the measurements.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::storage::Access;

/// What the copies may queue while no guest waits for the drive, and the most that they ever may.
const QUEUE_BYTES_MAX: u64 = 2 << 20;
/// What they may queue beside guests, however few requests those have.
const QUEUE_BYTES_MIN: u64 = 256 << 10;
/// What each request of a guest adds to that.
const BYTES_PER_GUEST_REQUEST: u64 = 64 << 10;
/// What they may queue while guests' staged writes reach the drive too slowly.
const QUEUE_BYTES_WHILE_LATE: u64 = 512 << 10;
/// A smaller request counts as this large, because it takes the drive about as long.
const COST_BYTES_MIN: u64 = 32 << 10;
/// A write counts as this many times smaller. It spends most of its time in the file system, which
/// must find blocks for it, and not on the drive.
const WRITE_DISCOUNT: u64 = 4;
/// The size of the copies' requests. Smaller ones would waste the drive's time, and larger ones gain
/// nothing.
const REQUEST_BYTES_MIN: u64 = 128 << 10;
const REQUEST_BYTES_MAX: u64 = 512 << 10;
/// Guests' requests come in bursts, so the rule goes by the most that they have had at once, in this
/// period and the one before. The value is a judgement.
const PERIOD: Duration = Duration::from_millis(10);
/// Staged writes count as late for this long after the last report of that. The value is a judgement.
const LATE_FOR: Duration = Duration::from_millis(5);

/// What guests and copies have queued on one drive.
#[derive(Debug, Default)]
pub struct DriveQueue {
    guest_requests: AtomicU64,
    /// The highest value of `guest_requests` in the current period.
    guest_peak: AtomicU64,
    copies: Mutex<Copies>,
}

/// The copies' side of a [`DriveQueue`].
#[derive(Debug, Default)]
struct Copies {
    queued_bytes: u64,
    period_end: Option<Instant>,
    last_guest_peak: u64,
    late_until: Option<Instant>,
}

/// Counts as one request of a guest until it is dropped.
#[derive(Debug)]
pub struct GuestRequest<'a>(&'a DriveQueue);

/// The requests of one copying thread, which take turns on a drive in their order of arrival.
///
/// A thread may always have one request on the drive, and so never waits for another thread. A
/// request that hangs can therefore slow other copies, but not stop them. The default has a drive
/// to itself.
#[derive(Debug, Default)]
pub struct CopyQueue {
    drive: Arc<DriveQueue>,
    /// Held by the request that is next.
    front: tokio::sync::Mutex<()>,
    requests: AtomicU64,
    request_ended: Notify,
}

struct Turn<'a> {
    queue: &'a CopyQueue,
    cost_bytes: u64,
}

impl DriveQueue {
    /// Records that a guest waits for the drive.
    pub fn begin_guest_request(&self) -> GuestRequest<'_> {
        let requests = self.guest_requests.fetch_add(1, Relaxed) + 1;
        self.guest_peak.fetch_max(requests, Relaxed);
        GuestRequest(self)
    }

    /// Records that a guest's staged writes have waited too long for the drive.
    pub fn note_late_writes(&self, now: Instant) {
        self.copies.lock().late_until = Some(now + LATE_FOR);
    }

    /// Returns whether guests keep the copies below their full depth.
    pub fn is_limited_by_guests(&self, now: Instant) -> bool {
        self.limit_bytes(&mut self.copies.lock(), now) < QUEUE_BYTES_MAX
    }

    fn limit_bytes(&self, copies: &mut Copies, now: Instant) -> u64 {
        if copies.period_end.is_none_or(|end| now >= end) {
            let requests = self.guest_requests.load(Relaxed);
            copies.last_guest_peak = self.guest_peak.swap(requests, Relaxed);
            copies.period_end = Some(now + PERIOD);
        }
        let beside_guests = match self.guest_peak.load(Relaxed).max(copies.last_guest_peak) {
            0 => QUEUE_BYTES_MAX,
            requests => QUEUE_BYTES_MIN + requests * BYTES_PER_GUEST_REQUEST,
        };
        let is_late = copies.late_until.is_some_and(|until| now < until);
        beside_guests.min(if is_late {
            QUEUE_BYTES_WHILE_LATE
        } else {
            QUEUE_BYTES_MAX
        })
    }
}

impl Drop for GuestRequest<'_> {
    fn drop(&mut self) {
        self.0.guest_requests.fetch_sub(1, Relaxed);
    }
}

impl CopyQueue {
    /// Creates the queue of a thread that reads or writes `drive`.
    pub fn new(drive: &Arc<DriveQueue>) -> Self {
        Self {
            drive: Arc::clone(drive),
            ..Self::default()
        }
    }

    /// Returns how large a request should be, so that at least two fit on the drive.
    pub(crate) fn request_bytes(&self, access: Access) -> u64 {
        let limit_bytes = (self.drive).limit_bytes(&mut self.drive.copies.lock(), Instant::now());
        1 << (limit_bytes * discount(access) / 2)
            .clamp(REQUEST_BYTES_MIN, REQUEST_BYTES_MAX)
            .ilog2()
    }

    /// Waits until the drive has room for a request of `bytes`, and then makes it with `submit`.
    pub(crate) async fn in_turn<T>(
        &self,
        access: Access,
        bytes: u64,
        submit: impl AsyncFnOnce() -> T,
    ) -> T {
        let front = self.front.lock().await;
        let _turn = loop {
            let request_ended = self.request_ended.notified();
            match self.try_begin(bytes.max(COST_BYTES_MIN) / discount(access)) {
                Some(turn) => break turn,
                None => request_ended.await,
            }
        };
        drop(front);
        submit().await
    }

    fn try_begin(&self, cost_bytes: u64) -> Option<Turn<'_>> {
        let copies = &mut *self.drive.copies.lock();
        let limit_bytes = self.drive.limit_bytes(copies, Instant::now());
        if self.requests.load(Relaxed) > 0 && copies.queued_bytes + cost_bytes > limit_bytes {
            return None;
        }
        copies.queued_bytes += cost_bytes;
        self.requests.fetch_add(1, Relaxed);
        Some(Turn {
            queue: self,
            cost_bytes,
        })
    }
}

fn discount(access: Access) -> u64 {
    match access {
        Access::Read => 1,
        Access::Write => WRITE_DISCOUNT,
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        let mut copies = self.queue.drive.copies.lock();
        copies.queued_bytes -= self.cost_bytes;
        self.queue.requests.fetch_sub(1, Relaxed);
        drop(copies);
        self.queue.request_ended.notify_waiters();
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use futures_util::FutureExt;

    use super::*;

    fn limit_bytes(drive: &DriveQueue, now: Instant) -> u64 {
        drive.limit_bytes(&mut drive.copies.lock(), now)
    }

    #[test]
    fn copies_may_queue_more_as_guests_do_and_all_that_they_like_once_guests_have_gone() {
        let drive = DriveQueue::default();
        let now = Instant::now();
        assert_eq!(limit_bytes(&drive, now), QUEUE_BYTES_MAX);
        drop(drive.begin_guest_request());
        assert_eq!(limit_bytes(&drive, now), 320 << 10);
        let mut requests: Vec<_> = (0..12).map(|_| drive.begin_guest_request()).collect();
        assert_eq!(limit_bytes(&drive, now), 1 << 20);
        requests.extend((0..100).map(|_| drive.begin_guest_request()));
        requests.truncate(1);
        assert_eq!(limit_bytes(&drive, now + PERIOD), QUEUE_BYTES_MAX);
        drop(requests);
        assert_eq!(limit_bytes(&drive, now + 2 * PERIOD), 320 << 10);
        assert_eq!(limit_bytes(&drive, now + 3 * PERIOD), QUEUE_BYTES_MAX);
    }

    #[test]
    fn late_writes_keep_the_queue_short_however_many_requests_wait_for_them() {
        let drive = DriveQueue::default();
        let now = Instant::now();
        let _requests: Vec<_> = (0..100).map(|_| drive.begin_guest_request()).collect();
        drive.note_late_writes(now);
        assert_eq!(limit_bytes(&drive, now), QUEUE_BYTES_WHILE_LATE);
        assert_eq!(limit_bytes(&drive, now + LATE_FOR), QUEUE_BYTES_MAX);
    }

    #[test]
    fn a_request_that_hangs_leaves_another_stream_one_request_at_a_time() {
        let drive = Arc::new(DriveQueue::default());
        let [hung, other] = [(); 2].map(|()| CopyQueue::new(&drive));
        let mut hanging =
            pin!(hung.in_turn(Access::Read, QUEUE_BYTES_MAX, std::future::pending::<()>));
        assert!((&mut hanging).now_or_never().is_none());

        let first = other
            .try_begin(4096)
            .expect("a stream always gets one turn");
        let mut second = pin!(other.in_turn(Access::Read, 4096, async || {}));
        assert!((&mut second).now_or_never().is_none());
        drop(first);
        assert!(second.now_or_never().is_some());
    }
}
