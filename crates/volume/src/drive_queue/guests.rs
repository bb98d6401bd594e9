//! Counts each guest's requests to a drive, and how long they take.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use super::DriveQueue;
use super::rule::SLOW_REQUEST;

/// Rises with each slow request of a drive's guests, and falls with each quick one.
#[derive(Debug, Default)]
pub(super) struct Slowness(AtomicU64);

impl Slowness {
    const HIGH: u64 = 32;

    fn note(&self, latency: Duration) {
        let next = |level: u64| match latency >= SLOW_REQUEST {
            true => (level < 2 * Self::HIGH).then_some(level + 1),
            false => level.checked_sub(1),
        };
        self.0.fetch_update(Relaxed, Relaxed, next).ok();
    }

    pub(super) fn is_high(&self) -> bool {
        self.0.load(Relaxed) >= Self::HIGH
    }
}

/// The guest of one disk, as its drive's queue knows it.
#[derive(Debug)]
pub struct DriveGuest {
    drive: Arc<DriveQueue>,
    counters: Arc<Counters>,
}

/// What one guest has got from its drive so far.
#[derive(Clone, Copy, Debug, Default)]
pub struct GuestUsage {
    /// How many of its requests have ended.
    pub requests: u64,
    /// The sum of their latencies.
    pub waited: Duration,
}

#[derive(Debug, Default)]
pub(super) struct Counters {
    requests: AtomicU64,
    waited_micros: AtomicU64,
}

/// Counts as one request of a guest until it is dropped.
#[derive(Debug)]
pub struct GuestRequest<'a> {
    guest: &'a DriveGuest,
    began: Instant,
}

impl DriveGuest {
    /// Adds a guest to `drive`, until the result is dropped.
    pub fn new(drive: &Arc<DriveQueue>) -> Self {
        let counters = Arc::default();
        let state = &mut *drive.state.lock();
        state.guests.retain(|_, it| it.strong_count() > 0);
        state.last_guest_number += 1;
        (state.guests).insert(state.last_guest_number, Arc::downgrade(&counters));
        let drive = Arc::clone(drive);
        Self { drive, counters }
    }

    /// Records that the guest waits for the drive.
    pub fn begin_request(&self) -> GuestRequest<'_> {
        let requests = self.drive.guest_requests.fetch_add(1, Relaxed) + 1;
        if requests > self.drive.guest_peak.load(Relaxed) {
            self.drive.guest_peak.fetch_max(requests, Relaxed);
        }
        GuestRequest {
            guest: self,
            began: Instant::now(),
        }
    }
}

impl Drop for GuestRequest<'_> {
    fn drop(&mut self) {
        let DriveGuest { drive, counters } = self.guest;
        drive.guest_requests.fetch_sub(1, Relaxed);
        let latency = self.began.elapsed();
        drive.guest_slowness.note(latency);
        let micros = u64::try_from(latency.as_micros()).unwrap_or(0);
        counters.requests.fetch_add(1, Relaxed);
        counters.waited_micros.fetch_add(micros, Relaxed);
    }
}

impl Counters {
    pub(super) fn read(&self) -> GuestUsage {
        GuestUsage {
            requests: self.requests.load(Relaxed),
            waited: Duration::from_micros(self.waited_micros.load(Relaxed)),
        }
    }
}
