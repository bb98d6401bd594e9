//! Tells when copying makes this host's guests wait for the device.
//!
//! Latency alone would say so all the time, and throughput alone whenever a guest has less to do.
//! A guest is strained when it both spends its time waiting and gets less done than it used to.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tidewater_volume::Activity;

use crate::host::Host;

const PERIOD: Duration = Duration::from_millis(100);
const IDLE_PERIOD: Duration = Duration::from_secs(1);
/// A guest that waits for less than this share of its time is not held up by the device.
const WAITING_MIN: f64 = 0.5;
/// The share of its usual requests that a guest is to keep.
const KEPT_MIN: f64 = 0.97;
/// A guest may fall this many seconds' work behind that, so that one slow moment costs no time.
const ARREARS_MAX: f64 = 0.06;
/// How long it takes a change to count as usual. While copying may be the cause, it takes long.
const HABIT_SECONDS: f64 = 1.0;
const DOUBTED_HABIT_SECONDS: f64 = 300.0;

#[derive(Debug)]
struct Guest {
    last: Activity,
    usual_requests_per_second: f64,
    /// In seconds at its usual rate.
    arrears: f64,
}

pub(crate) async fn keep_watching(host: Arc<Host>) {
    let (mut guests, mut looked_at) = (HashMap::new(), Instant::now());
    loop {
        let copies = host.copies();
        let is_copying = copies.iter().any(|copy| copy.is_copying());
        let period = std::mem::replace(&mut looked_at, Instant::now()).elapsed();
        let (mut known, mut is_strained, mut is_active) =
            (std::mem::take(&mut guests), false, false);
        for copy in copies {
            let activity = copy.volume.activity();
            let mut guest = known.remove(&copy.id()).unwrap_or(Guest::new(activity));
            is_active |= activity != guest.last;
            is_strained |= guest.observe(activity, period, is_copying);
            guests.insert(copy.id(), guest);
        }
        host.context.device.set_strained(is_strained);
        tokio::time::sleep(if is_active { PERIOD } else { IDLE_PERIOD }).await;
    }
}

impl Guest {
    fn new(activity: Activity) -> Self {
        Self { last: activity, usual_requests_per_second: 0.0, arrears: 0.0 }
    }

    /// Says whether it was strained in the `period` that ends with `activity`.
    fn observe(&mut self, activity: Activity, period: Duration, is_copying: bool) -> bool {
        let (last, seconds) = (std::mem::replace(&mut self.last, activity), period.as_secs_f64());
        let rate = activity.requests.saturating_sub(last.requests) as f64 / seconds.max(1e-3);
        let is_waiting = activity.waited.saturating_sub(last.waited) > period.mul_f64(WAITING_MIN);
        let is_doubted = is_waiting && is_copying;
        let habit_seconds = if is_doubted { DOUBTED_HABIT_SECONDS } else { HABIT_SECONDS };
        let usual = &mut self.usual_requests_per_second;
        *usual += (rate - *usual) * (seconds / habit_seconds).min(1.0);
        let lost = seconds * (KEPT_MIN - rate / usual.max(1.0));
        self.arrears =
            if is_doubted { (self.arrears + lost).clamp(0.0, 2.0 * ARREARS_MAX) } else { 0.0 };
        lost > 0.0 && self.arrears > ARREARS_MAX
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The last verdict of each phase: ten seconds with so many requests and milliseconds of waiting
    /// in each period, with or without copying.
    fn verdicts<const N: usize>(phases: [(u64, u64, bool); N]) -> [bool; N] {
        let mut guest = Guest::new(Activity::default());
        phases.map(|(requests, waited, is_copying)| {
            (0..100).fold(false, |_, _| {
                let requests = guest.last.requests + requests;
                let waited = guest.last.waited + Duration::from_millis(waited);
                guest.observe(Activity { requests, waited, ..guest.last }, PERIOD, is_copying)
            })
        })
    }

    #[test]
    fn a_guest_is_strained_for_as_long_as_waiting_costs_it_requests() {
        let phases = [(100, 30, false), (100, 90, true), (80, 95, true), (80, 95, true)];
        assert_eq!(verdicts(phases), [false, false, true, true]);
    }

    #[test]
    fn one_slow_moment_that_a_guest_makes_up_for_is_no_strain() {
        let mut guest = Guest { usual_requests_per_second: 1e3, ..Guest::new(Activity::default()) };
        let verdicts = [50, 150, 50, 150, 50, 50].map(|requests| {
            let (requests, waited) = (guest.last.requests + requests, guest.last.waited + PERIOD);
            guest.observe(Activity { requests, waited, ..guest.last }, PERIOD, true)
        });
        assert_eq!(verdicts, [false, false, false, false, false, true]);
    }

    #[test]
    fn a_guest_that_has_less_to_do_or_slowed_before_the_copying_is_not() {
        assert_eq!(verdicts([(100, 30, false), (10, 10, true)]), [false; 2]);
        assert_eq!(verdicts([(100, 30, false), (50, 95, false), (50, 95, true)]), [false; 3]);
    }
}
