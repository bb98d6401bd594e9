//! Counts the time for which this machine has been suspended.
//!
//! An [`Instant`] stands still during a suspension. That suits a timeout, but a standby's lag is promised to
//! be an upper bound, and so must include such time.

use std::sync::LazyLock;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};

/// The two clocks are read one after the other, so a smaller difference between them may be noise.
const SUSPENSION_MIN: Duration = Duration::from_millis(10);
/// Beyond this many, the oldest suspensions are merged, which can only make a time longer.
const SUSPENSIONS_MAX: usize = 16;

static SUSPENSIONS: LazyLock<Mutex<Suspensions>> = LazyLock::new(|| {
    let uptime = uptime();
    Mutex::new(Suspensions::new(Instant::now(), uptime))
});

/// Returns the time from `earlier` until `now`, which must have been read a moment ago. It includes every
/// suspension that may have come between them.
pub fn time_between(earlier: Instant, now: Instant) -> Duration {
    let mut suspensions = SUSPENSIONS.lock();
    let uptime = uptime();
    suspensions.notice(Instant::now(), uptime);
    now.saturating_duration_since(earlier) + suspensions.since(earlier)
}

/// Looks for a suspension. A process calls this as it starts, and regularly afterwards, because a suspension
/// counts for every instant before the call that notices it.
pub fn notice() {
    let now = Instant::now();
    time_between(now, now);
}

/// The time since this machine booted, including its suspensions.
fn uptime() -> Duration {
    (clock_gettime(ClockId::Boottime).try_into()).expect("it is never negative")
}

#[derive(Debug)]
struct Suspensions {
    /// A reading of both clocks, from after the latest suspension.
    reading: (Instant, Duration),
    /// When each suspension was noticed, and how long it was.
    noticed: Vec<(Instant, Duration)>,
}

impl Suspensions {
    fn new(now: Instant, uptime: Duration) -> Self {
        Self {
            reading: (now, uptime),
            noticed: Vec::new(),
        }
    }

    /// `uptime` must have been read before `now`, so that a delay between the two is not taken for a suspension.
    fn notice(&mut self, now: Instant, uptime: Duration) {
        let (then, uptime_then) = self.reading;
        let suspended = uptime.saturating_sub(uptime_then + now.saturating_duration_since(then));
        if suspended >= SUSPENSION_MIN {
            self.reading = (now, uptime);
            self.noticed.push((now, suspended));
        }
        if self.noticed.len() > SUSPENSIONS_MAX {
            let (_, oldest) = self.noticed.remove(0);
            self.noticed[0].1 += oldest;
        }
    }

    fn since(&self, earlier: Instant) -> Duration {
        let later = self.noticed.iter().filter(|(at, _)| *at >= earlier);
        later.map(|(_, length)| *length).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_suspension_counts_for_the_instants_before_it_and_for_no_later_ones() {
        let (start, second) = (Instant::now(), Duration::from_secs(1));
        let mut suspensions = Suspensions::new(start, 100 * second);
        suspensions.notice(start + second, 101 * second);
        assert_eq!(suspensions.since(start), Duration::ZERO);

        for count in 1..=40 {
            let awake = (1 + 2 * count) * second;
            suspensions.notice(start + awake, awake + (100 + 20 * count) * second);
            assert_eq!(suspensions.since(start), 20 * count * second);
            assert_eq!(suspensions.since(start + awake - second), 20 * second);
            assert_eq!(suspensions.since(start + awake + second), Duration::ZERO);
        }
    }
}
