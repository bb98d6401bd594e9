//! Holds guests' requests back to the disk's [`IoLimits`].
//!
//! Each limit is a token bucket. A request waits until no bucket is in debt, and then takes its whole
//! cost, which may put a bucket into debt. So a request of any size passes in the end, and one that is
//! given up while it waits has cost nothing. Requests pass in the order of their arrival.

use std::num::NonZeroU64;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tidewater_device::Request;
use tidewater_ownership::IoLimits;
use tokio::sync::Notify;
use tokio::time::timeout;

/// A bucket holds the tokens of this long. That makes up for timers that fire late, and is the most
/// by which a guest that was idle can get ahead of its limit. The value is a judgement.
const BURST: Duration = Duration::from_millis(100);

/// The limits of one copy, which all its guests' connections share.
#[derive(Debug, Default)]
pub(super) struct Limiter {
    /// Whether any limit is set. It is all that the requests of other disks look at.
    is_set: AtomicBool,
    buckets: Mutex<Buckets>,
    /// Held by the request that is next.
    front: tokio::sync::Mutex<()>,
    limits_changed: Notify,
}

/// The state of both limits. It never sleeps or reads a clock.
#[derive(Debug, Default)]
struct Buckets {
    requests: Bucket,
    bytes: Bucket,
    refilled_at: Option<Instant>,
    /// Since when the next request has been waiting, if it has.
    waiting_since: Option<Instant>,
    waited: Duration,
}

#[derive(Debug, Default)]
struct Bucket {
    per_second: Option<NonZeroU64>,
    /// It is negative while the bucket is in debt.
    tokens: f64,
}

impl Limiter {
    /// Replaces the limits, also for the requests that are waiting.
    pub(super) fn set(&self, limits: IoLimits) {
        self.buckets.lock().set(limits, Instant::now());
        self.is_set.store(!limits.is_unlimited(), Ordering::Relaxed);
        self.limits_changed.notify_waiters();
    }

    /// Returns whether `request` must pass [`Limiter::admit`].
    pub(super) fn applies_to(&self, request: &Request) -> bool {
        self.is_set.load(Ordering::Relaxed) && !matches!(request, Request::Flush)
    }

    /// Waits until the limits allow one more request, which carries `bytes`.
    pub(super) async fn admit(&self, bytes: u64) {
        let _front = self.front.lock().await;
        loop {
            let limits_changed = self.limits_changed.notified();
            let Err(delay) = self.buckets.lock().try_take(bytes, Instant::now()) else {
                return;
            };
            // Whichever comes first, the buckets are asked again.
            timeout(delay, limits_changed).await.ok();
        }
    }

    /// Returns for how long in all at least one request has been waiting.
    pub(super) fn waited(&self) -> Duration {
        self.buckets.lock().waited
    }
}

impl Buckets {
    fn set(&mut self, limits: IoLimits, now: Instant) {
        self.refill(now);
        self.requests.per_second = limits.iops;
        self.bytes.per_second = limits.bytes_per_second;
    }

    /// Takes the tokens for a request of `bytes`, or else says when to ask again.
    fn try_take(&mut self, bytes: u64, now: Instant) -> Result<(), Duration> {
        self.refill(now);
        let delay = self.requests.time_in_debt().max(self.bytes.time_in_debt());
        if !delay.is_zero() {
            self.waiting_since = Some(now);
            return Err(delay);
        }
        self.requests.tokens -= 1.0;
        self.bytes.tokens -= bytes as f64;
        Ok(())
    }

    fn refill(&mut self, now: Instant) {
        // A request that was given up has waited no longer than the debt lasted.
        if let Some(since) = self.waiting_since.take() {
            let debt = self.requests.time_in_debt().max(self.bytes.time_in_debt());
            self.waited += now.saturating_duration_since(since).min(debt + BURST);
        }
        let last = self.refilled_at.replace(now).unwrap_or(now);
        let elapsed = now.saturating_duration_since(last);
        self.requests.refill(elapsed);
        self.bytes.refill(elapsed);
    }
}

impl Bucket {
    /// Adds the tokens of `elapsed`. A bucket without a limit has neither tokens nor a debt.
    fn refill(&mut self, elapsed: Duration) {
        self.tokens = self.per_second.map_or(0.0, |rate| {
            let earned = |time: Duration| rate.get() as f64 * time.as_secs_f64();
            (self.tokens + earned(elapsed)).min(earned(BURST))
        });
    }

    fn time_in_debt(&self) -> Duration {
        match self.per_second {
            Some(rate) if self.tokens < 0.0 => {
                Duration::from_secs_f64(-self.tokens / rate.get() as f64)
            }
            _ => Duration::ZERO,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use futures_util::FutureExt;

    use super::*;

    fn limits(iops: u64, bytes_per_second: u64) -> IoLimits {
        IoLimits {
            iops: NonZeroU64::new(iops),
            bytes_per_second: NonZeroU64::new(bytes_per_second),
        }
    }

    /// Counts the requests of `bytes` that pass in ten seconds, after an idle minute, if every timer
    /// fires a millisecond late.
    fn passed_in_ten_seconds(limits: IoLimits, bytes: u64) -> u64 {
        let mut buckets = Buckets::default();
        let mut now = Instant::now();
        buckets.set(limits, now);
        now += Duration::from_secs(60);
        let end = now + Duration::from_secs(10);
        let mut passed = 0;
        while now < end {
            match buckets.try_take(bytes, now) {
                Ok(()) => passed += 1,
                Err(delay) => now += delay + Duration::from_millis(1),
            }
        }
        passed
    }

    #[test]
    fn the_stricter_limit_is_kept_to_within_one_burst() {
        for (limits, bytes, expected) in [
            (limits(75_000, 0), 4096, 750_000),
            (limits(1, 0), 4096, 10),
            (limits(0, 409_600), 4096, 1000),
            (limits(50, 409_600), 4096, 500),
            (limits(5000, 409_600), 4096, 1000),
            (limits(5000, 1), 0, 50_000),
            (limits(0, 8 << 20), 32 << 20, 3),
        ] {
            let passed = passed_in_ten_seconds(limits, bytes);
            let allowed = expected..=expected + expected / 100 + 1;
            assert!(allowed.contains(&passed), "{passed} under {limits:?}");
        }
    }

    #[tokio::test]
    async fn removing_a_limit_lets_the_waiting_requests_pass() {
        let limiter = Limiter::default();
        limiter.set(limits(0, 1));
        limiter.admit(32 << 20).await;
        let mut waiting = pin!(limiter.admit(512));
        assert!(waiting.as_mut().now_or_never().is_none());

        limiter.set(IoLimits::default());
        assert!(waiting.now_or_never().is_some());
    }
}
