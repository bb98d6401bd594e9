//! Shares a drive between copying and guests.
//!
//! Guests only say what they have on the drive, and never wait here. Each request of a copy waits for
//! its turn, as the [`rule`] decides.

mod guests;
mod lanes;
mod rule;

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use parking_lot::{Mutex, MutexGuard};
use tokio::sync::Notify;

pub use self::guests::{DriveGuest, GuestRequest, GuestUsage};
pub use self::lanes::LaneQueue;
use self::rule::Rule;
pub use self::rule::SlowRoom;
use crate::storage::Access;

/// A smaller request counts as this large, because it takes the drive about as long.
const COST_BYTES_MIN: u64 = 32 << 10;
/// A write counts as this many times smaller. It spends most of its time in the file system, which
/// must find blocks for it, and not on the drive.
const WRITE_DISCOUNT: u64 = 4;
/// Writes may have one part in this many of the copies' queue, even while reads fill all of it. Inspections do that, and a
/// stream that was left one write at a time held its guest for 0.6 s (`journal/return-times.md`).
const WRITE_SHARE: u64 = 2;
/// The size of the copies' requests. Smaller ones would waste the drive's time, and larger ones gain
/// nothing.
const REQUEST_BYTES_MIN: u64 = 128 << 10;
const REQUEST_BYTES_MAX: u64 = 1 << 20;
/// A hard disk transfers this much in about the time of a seek.
const SLOW_REQUEST_BYTES: u64 = 512 << 10;
/// Guests' requests come in bursts, so the rule goes by the most that they have had at once, in this
/// period and the one before. The value is a judgement.
const PERIOD: Duration = Duration::from_millis(10);

/// What guests and copies have queued on one drive.
#[derive(Debug, Default)]
pub struct DriveQueue {
    guest_requests: AtomicU64,
    /// The cost of the writes that have a [`Turn`].
    write_cost_bytes: AtomicU64,
    /// The highest value of `guest_requests` in the current period.
    guest_peak: AtomicU64,
    guest_slowness: guests::Slowness,
    state: Mutex<State>,
}

#[derive(Debug, Default)]
struct State {
    rule: Rule,
    period_end: Option<Instant>,
    last_guest_peak: u64,
    guests: BTreeMap<u64, Weak<guests::Counters>>,
    last_guest_number: u64,
}

/// Running totals of how a drive has been used.
#[derive(Clone, Debug, Default)]
pub struct DriveUsage {
    /// For how long the copies have had any request on it.
    pub copying: Duration,
    /// For how long they have now had none.
    pub idle_for: Duration,
    /// Its guests, each by a number that no other has had.
    pub guests: BTreeMap<u64, GuestUsage>,
}

/// The requests of one copying thread, which take turns on a drive in their order of arrival.
///
/// A thread never waits for another thread's requests. One that hangs can therefore slow other copies,
/// but not stop them. The default has a drive to itself.
#[derive(Debug, Default)]
pub struct CopyQueue {
    drive: Arc<DriveQueue>,
    /// Held by the request that is next.
    front: tokio::sync::Mutex<()>,
    requests: AtomicU64,
    request_ended: Notify,
}

/// Counts as one request of a copy until it is dropped.
pub(crate) struct Turn<'a> {
    queue: &'a CopyQueue,
    access: Access,
    cost_bytes: u64,
    began: Instant,
}

impl DriveQueue {
    /// Returns what the copies and each guest have had of the drive up to `now`.
    pub fn usage(&self, now: Instant) -> DriveUsage {
        let state = self.state.lock();
        let (copying, idle_for) = state.rule.occupancy(now);
        let guests = state.guests.iter();
        let guests = guests.filter_map(|(number, it)| Some((*number, it.upgrade()?.read())));
        DriveUsage {
            copying,
            idle_for,
            guests: guests.collect(),
        }
    }

    /// Returns the copies' room in requests, if the drive is slow and has guests.
    pub fn slow_room(&self, now: Instant) -> Option<SlowRoom> {
        self.state(now).rule.slow_room(now)
    }

    /// Records that the oldest staged write of a disk on this drive has `waited` this long.
    pub fn note_staged_wait(&self, waited: Duration, now: Instant) {
        self.state.lock().rule.note_staged_wait(waited, now);
    }

    /// Returns whether guests keep the copies from using the drive fully.
    pub fn is_limited_by_guests(&self, now: Instant) -> bool {
        self.state(now).rule.is_limited(now)
    }

    /// Returns whether any guest has lately used the drive.
    pub fn has_guests(&self, now: Instant) -> bool {
        self.state(now).rule.has_guests(now)
    }

    fn end_copy_request(&self, cost_bytes: u64, began: Instant) {
        (self.state.lock().rule).end(cost_bytes, began, Instant::now());
    }

    /// Locks the state, and tells the rule how many requests guests have.
    fn state(&self, now: Instant) -> MutexGuard<'_, State> {
        let mut state = self.state.lock();
        if state.period_end.is_none_or(|end| now >= end) {
            let requests = self.guest_requests.load(Relaxed);
            state.last_guest_peak = self.guest_peak.swap(requests, Relaxed);
            state.period_end = Some(now + PERIOD);
        }
        let requests = self.guest_peak.load(Relaxed).max(state.last_guest_peak);
        state.rule.note_guest_requests(requests, now);
        state.rule.guests_find_it_slow = self.guest_slowness.is_high();
        state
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

    /// Returns how large a request should be, so that at least two fit on the drive. A slow drive has room for few requests, whatever
    /// their size.
    pub(crate) fn request_bytes(&self, access: Access) -> u64 {
        let now = Instant::now();
        let rule = &self.drive.state(now).rule;
        if rule.slow_room(now).is_some() {
            return SLOW_REQUEST_BYTES;
        }
        let limit_bytes = rule.limit_bytes(now) * discount(access);
        let bytes = (limit_bytes / 2).clamp(REQUEST_BYTES_MIN, REQUEST_BYTES_MAX);
        1 << bytes.ilog2()
    }

    /// Waits until the drive has room for a request of `bytes`, which must end before the result is dropped.
    pub(crate) async fn turn(&self, access: Access, bytes: u64) -> Turn<'_> {
        let cost_bytes = bytes.max(COST_BYTES_MIN) / discount(access);
        let _front = self.front.lock().await;
        loop {
            let request_ended = self.request_ended.notified();
            let has_requests = self.requests.load(Relaxed) > 0;
            let now = Instant::now();
            if self.try_begin(access, cost_bytes, has_requests, now) {
                break;
            }
            request_ended.await;
        }
        self.requests.fetch_add(1, Relaxed);
        Turn {
            queue: self,
            access,
            cost_bytes,
            began: Instant::now(),
        }
    }

    fn try_begin(&self, access: Access, cost_bytes: u64, has_requests: bool, now: Instant) -> bool {
        let (rule, written) = (
            &mut self.drive.state(now).rule,
            &self.drive.write_cost_bytes,
        );
        let is_write = access == Access::Write;
        let is_within_share = is_write
            && rule.slow_room(now).is_none()
            && written.load(Relaxed) + cost_bytes <= rule.limit_bytes(now) / WRITE_SHARE;
        let may_go = rule.try_begin(cost_bytes, has_requests && !is_within_share, now);
        if may_go && is_write {
            written.fetch_add(cost_bytes, Relaxed);
        }
        may_go
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        let queue = self.queue;
        queue.drive.end_copy_request(self.cost_bytes, self.began);
        if self.access == Access::Write {
            (queue.drive.write_cost_bytes).fetch_sub(self.cost_bytes, Relaxed);
        }
        queue.requests.fetch_sub(1, Relaxed);
        queue.request_ended.notify_waiters();
    }
}

fn discount(access: Access) -> u64 {
    match access {
        Access::Read => 1,
        Access::Write => WRITE_DISCOUNT,
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    /// Takes all the turns that `queue` is given without waiting.
    fn turns(queue: &CopyQueue, access: Access, bytes: u64) -> Vec<Turn<'_>> {
        Vec::from_iter(std::iter::from_fn(|| {
            queue.turn(access, bytes).now_or_never()
        }))
    }

    #[test]
    fn small_writes_go_many_at_once_while_inspections_fill_the_queue() {
        let drive = Arc::default();
        let [one, other, readers @ ..] = &[(); 6].map(|()| CopyQueue::new(&drive));
        let reads = readers
            .each_ref()
            .map(|it| turns(it, Access::Read, 1 << 20));
        assert_eq!(reads.each_ref().map(Vec::len), [2, 1, 1, 1]);

        let writes = turns(one, Access::Write, 4096);
        assert_eq!(writes.len(), 128);
        assert_eq!(turns(other, Access::Write, 4096).len(), 1);
        drop(writes);
        assert_eq!(turns(other, Access::Write, 4096).len(), 128);
    }
}
