//! Finds out whether a guest's speed is set by the latency of its drive. Nothing here does I/O.

use std::time::{Duration, Instant};

/// A guest is judged over periods of about this length.
const PERIOD: Duration = Duration::from_millis(20);
/// A serial guest waits for at least this share of its time. One that is paced and keeps up waits for
/// less. The value is a judgement.
const WAITING_SHARE_MIN: f64 = 0.7;
/// A serial guest has no more requests than this at once. A guest with more is nearly always waiting
/// for one of them, however well it keeps up.
const REQUESTS_MAX: u64 = 2;

/// The requests of one disk's guests that wait for the drive.
#[derive(Debug, Default)]
pub(super) struct Waits {
    requests: u64,
    waiting_since: Option<Instant>,
    period: Option<Period>,
}

#[derive(Debug)]
struct Period {
    start: Instant,
    waited: Duration,
    requests_max: u64,
}

impl Waits {
    /// Records that a request has begun. The clock is read only if it is the only one.
    pub(super) fn begin(&mut self, now: impl FnOnce() -> Instant) {
        self.requests += 1;
        let start = *self.waiting_since.get_or_insert_with(now);
        let period = self.period.get_or_insert(Period {
            start,
            waited: Duration::ZERO,
            requests_max: 0,
        });
        period.requests_max = period.requests_max.max(self.requests);
    }

    /// Records that a request has ended. Returns the time if that ends a period in which the guest
    /// was *serial*, which means that it mostly waited for one request after another.
    pub(super) fn end(&mut self, now: impl FnOnce() -> Instant) -> Option<Instant> {
        self.requests -= 1;
        let since = self.waiting_since.take_if(|_| self.requests == 0)?;
        let now = now();
        self.period.as_mut()?.waited += now - since;
        let period = self.period.take_if(|period| now >= period.start + PERIOD)?;
        let share = period.waited.div_duration_f64(now - period.start);
        (share >= WAITING_SHARE_MIN && period.requests_max <= REQUESTS_MAX).then_some(now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs a guest that has `depth` requests for `wait_micros` of each millisecond.
    fn is_serial(depth: u64, wait_micros: u64) -> bool {
        let mut waits = Waits::default();
        let start = Instant::now();
        (0..100).any(|millis| {
            let begun = start + Duration::from_millis(millis);
            let ended = begun + Duration::from_micros(wait_micros);
            (0..depth).for_each(|_| waits.begin(|| begun));
            (0..depth).any(|_| waits.end(|| ended).is_some())
        })
    }

    #[test]
    fn only_a_guest_that_mostly_waits_for_single_requests_is_serial() {
        assert!(is_serial(1, 900));
        assert!(!is_serial(1, 500));
        assert!(!is_serial(8, 900));
    }
}
