//! Detects device pressure, which means that bulk copying is making guests wait for the device.
//!
//! Latency alone would signal it all the time, and throughput alone whenever a guest has less to
//! do. So a guest is under pressure when it both spends its time waiting and completes fewer
//! requests than it used to. An overdue background sync also counts, because a guest whose writes
//! pile up in the page cache would soon stall. `journal/device.md` has the runs that these rules
//! and constants came from.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tidewater_volume::Activity;

use crate::host::Host;

/// How often the guests are sampled while any of them is active.
const PERIOD: Duration = Duration::from_millis(100);
/// How often they are sampled while all are idle.
const IDLE_PERIOD: Duration = Duration::from_secs(1);
/// A guest that waits for less than this share of its time is not held up by the device.
const WAITING_MIN: f64 = 0.5;
/// The target: the share of its usual request rate that a guest should keep.
const KEPT_MIN: f64 = 0.97;
/// A guest may fall this many seconds of work behind its target, so that one slow moment does not
/// slow the copying.
const DEFICIT_MAX: f64 = 0.06;
/// The window of the moving average that gives a guest's usual rate.
const EWMA_WINDOW_SECONDS: f64 = 0.7;
/// The window while copying may be what slows the guest, so that the slowed rate does not become
/// usual.
const SLOW_EWMA_WINDOW_SECONDS: f64 = 300.0;
/// After this much pressure, copying is as slow as it gets. The guest's remaining loss must have
/// another cause, such as the tracking of its own writes, so its target is reduced.
const SUSTAINED_PRESSURE_SECONDS: f64 = 2.0;
/// The reduced target, as a share of the guest's recent rate.
const REDUCED_TARGET_SHARE: f64 = 0.8;
/// How long the first reduced target lasts, since its cause may pass. Each later one lasts twice as
/// long.
const FIRST_REDUCTION_SECONDS: f64 = 4.0;

/// The recent history of one copy's guests. Rates are in requests per second.
#[derive(Debug, Default)]
struct Guest {
    last: Activity,
    recent: f64,
    usual: f64,
    /// How far the guest is behind its target, in seconds of work.
    deficit: f64,
    /// How much longer the guest has lately been under pressure than not.
    pressure_seconds: f64,
    reduced_target: ReducedTarget,
}

/// A lower rate that stands in for the guest's usual one until `seconds_left` runs out.
#[derive(Debug, Default)]
struct ReducedTarget {
    rate: f64,
    seconds: f64,
    seconds_left: f64,
}

/// Samples every copy for as long as the agent runs, and tells the device throttle the result.
pub(crate) async fn monitor(host: Arc<Host>) {
    let mut guests = HashMap::new();
    let mut looked_at = Instant::now();
    loop {
        let copies = host.copies();
        let is_copying = copies.iter().any(|copy| copy.is_copying());
        let period = std::mem::replace(&mut looked_at, Instant::now()).elapsed();
        let mut known = std::mem::take(&mut guests);
        let mut is_under_pressure = false;
        let mut is_active = false;
        for copy in copies {
            let activity = copy.volume.activity();
            let mut guest = known.remove(&copy.id()).unwrap_or(Guest {
                last: activity,
                ..Guest::default()
            });
            is_active |= activity != guest.last;
            is_under_pressure |=
                guest.observe(activity, period, is_copying) || copy.volume.is_sync_overdue();
            guests.insert(copy.id(), guest);
        }
        host.context.device.set_under_pressure(is_under_pressure);
        tokio::time::sleep(if is_active { PERIOD } else { IDLE_PERIOD }).await;
    }
}

impl Guest {
    /// Returns whether the guest was under pressure in the `period` that ends with `activity`.
    fn observe(&mut self, activity: Activity, period: Duration, is_copying: bool) -> bool {
        let last = std::mem::replace(&mut self.last, activity);
        let seconds = period.as_secs_f64();
        let rate = activity.requests.saturating_sub(last.requests) as f64 / seconds.max(1e-3);
        let is_waiting = activity.waited.saturating_sub(last.waited) > period.mul_f64(WAITING_MIN);
        let follow =
            |mean: f64, ewma_window: f64| mean + (rate - mean) * (seconds / ewma_window).min(1.0);
        self.recent = follow(self.recent, EWMA_WINDOW_SECONDS);
        self.reduced_target.seconds_left -= seconds;
        if !is_copying {
            self.reduced_target = ReducedTarget::default();
        }
        if !(is_waiting && is_copying) {
            self.usual = follow(self.usual, EWMA_WINDOW_SECONDS);
            self.deficit = 0.0;
            self.pressure_seconds = (self.pressure_seconds - seconds).max(0.0);
            return false;
        }
        self.usual = follow(self.usual, SLOW_EWMA_WINDOW_SECONDS);
        let due = if self.reduced_target.seconds_left > 0.0 {
            self.reduced_target.rate
        } else {
            self.usual
        };
        let lost = seconds * (KEPT_MIN - rate / due.max(1.0));
        self.deficit = (self.deficit + lost).clamp(0.0, 2.0 * DEFICIT_MAX);
        let is_under_pressure = lost > 0.0 && self.deficit > DEFICIT_MAX;
        self.pressure_seconds =
            (self.pressure_seconds + if is_under_pressure { seconds } else { -seconds }).max(0.0);
        if self.pressure_seconds >= SUSTAINED_PRESSURE_SECONDS {
            let seconds = (2.0 * self.reduced_target.seconds).max(FIRST_REDUCTION_SECONDS);
            self.reduced_target = ReducedTarget {
                rate: self.recent * REDUCED_TARGET_SHARE,
                seconds,
                seconds_left: seconds,
            };
            self.pressure_seconds = 0.0;
        }
        is_under_pressure
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns whether the guest is under pressure at the end of each phase. A phase gives its
    /// number of periods, the requests and the milliseconds of waiting in each period, and whether
    /// a copy is running.
    fn pressure_after<const N: usize>(phases: [(u32, u64, u64, bool); N]) -> [bool; N] {
        let mut guest = Guest::default();
        phases.map(|(periods, requests, waited, is_copying)| {
            (0..periods).fold(false, |_, _| {
                let requests = guest.last.requests + requests;
                let waited = guest.last.waited + Duration::from_millis(waited);
                guest.observe(
                    Activity {
                        requests,
                        waited,
                        ..guest.last
                    },
                    PERIOD,
                    is_copying,
                )
            })
        })
    }

    const USUAL: (u32, u64, u64, bool) = (100, 100, 30, false);

    #[test]
    fn a_guest_is_under_pressure_once_waiting_costs_it_requests() {
        assert_eq!(
            pressure_after([USUAL, (100, 100, 90, true), (5, 80, 95, true)]),
            [false, false, true]
        );
    }

    #[test]
    fn a_slow_moment_that_a_guest_makes_up_for_is_no_pressure() {
        let slow = (1, 50, 100, true);
        let quick = (1, 150, 100, true);
        assert_eq!(
            pressure_after([USUAL, slow, quick, slow, quick]),
            [false; 5]
        );
    }

    #[test]
    fn a_guest_that_has_less_to_do_or_slowed_before_the_copying_is_not_under_pressure() {
        assert_eq!(pressure_after([USUAL, (5, 10, 10, true)]), [false; 2]);
        assert_eq!(
            pressure_after([USUAL, (100, 50, 95, false), (5, 50, 95, true)]),
            [false; 3]
        );
    }

    #[test]
    fn a_loss_that_slowing_does_not_mend_is_accepted_but_starving_is_not() {
        let phases = [
            USUAL,
            (15, 60, 95, true),
            (15, 60, 95, true),
            (5, 10, 100, true),
        ];
        assert_eq!(pressure_after(phases), [false, true, false, true]);
    }

    #[test]
    fn a_reduced_target_lapses_and_the_next_lasts_longer() {
        let slow = |periods| (periods, 60, 95, true);
        let phases = [USUAL, slow(50), slow(25), slow(70), slow(35)];
        assert_eq!(pressure_after(phases), [false, false, true, false, true]);
    }
}
