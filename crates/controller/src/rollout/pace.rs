//! Corrects a large rollout's forecast by how earlier ones have turned out.
//!
//! The model knows links and reboots. It does not know how long a busy leader, a worker or a slow check takes over each
//! host. Suppose that it expected the next 300 hosts to be back within 40 s, and they took 60 s. Its present forecast is
//! then stretched by half.

use std::time::Instant;

use tidewater_cluster::fleet::Forecast;

/// Fewer hosts than this say too little about the pace. It is a judgement.
const HOSTS_MIN: usize = 32;
/// One stoppage must not swamp the model.
const STRETCH_MIN: f64 = 0.5;
const STRETCH_MAX: f64 = 8.0;

#[derive(Debug, Default)]
pub(super) struct Pace {
    /// The earlier forecasts that are still of use, the oldest first.
    earlier: Vec<Expectation>,
    /// How many hosts are done, and since when.
    done: Option<(usize, Instant)>,
}

#[derive(Debug)]
struct Expectation {
    at: Instant,
    /// How many hosts were done then.
    done: usize,
    reboot_seconds: f64,
    /// After how long each of the others was to be back, in order.
    backs: Vec<f64>,
}

impl Pace {
    /// Call this while the rollout may not go on, which says nothing about its pace.
    pub(super) fn forget(&mut self) {
        self.earlier.clear();
    }

    /// Stretches `forecast`, which holds `now`, when this many hosts are `done` and `max_out` may be out at once.
    pub(super) fn correct(
        &mut self,
        forecast: &mut Forecast,
        now: Instant,
        done: usize,
        max_out: usize,
    ) {
        // A period that is shorter than two turns mostly shows when in their turns the hosts happened to be.
        let span = (2 * max_out).max(HOSTS_MIN);
        self.done = self.done.filter(|it| it.0 == done).or(Some((done, now)));
        if (self.earlier.last()).is_none_or(|last| done >= last.done + span / 4) {
            let mut backs = Vec::from_iter(forecast.hosts.iter().map(|(.., back)| *back));
            backs.sort_by(f64::total_cmp);
            let reboot_seconds = forecast.reboot_seconds;
            self.earlier.push(Expectation {
                at: now,
                done,
                reboot_seconds,
                backs,
            });
        }
        while self
            .earlier
            .get(1)
            .is_some_and(|next| done >= next.done + span)
        {
            self.earlier.remove(0);
        }
        let Some(then) = self
            .earlier
            .first()
            .filter(|it| done >= it.done + HOSTS_MIN)
        else {
            return;
        };
        let hosts = done - then.done;
        // The model has learnt by itself how long reboots take, and that must not count twice.
        let stretch_of = |hosts: usize, at: Instant| {
            let turns = hosts.div_ceil(max_out.max(1)) as f64;
            let learnt = (forecast.reboot_seconds - then.reboot_seconds) * turns;
            let expected = then.backs.get(hosts - 1)? + learnt;
            (expected > 0.0).then(|| (at - then.at).as_secs_f64() / expected)
        };
        // Hosts come back in waves. The time between two of those counts only once the next host is overdue.
        if let Some(past) = self.done.and_then(|(_, at)| stretch_of(hosts, at)) {
            let stretch = past.max(stretch_of(hosts + 1, now).unwrap_or(0.0));
            let stretch = stretch.clamp(STRETCH_MIN, STRETCH_MAX);
            forecast.seconds *= stretch;
            for (_, out, down, back) in &mut forecast.hosts {
                (*out, *down, *back) = (*out * stretch, *down * stretch, *back * stretch);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    /// The corrected time for 900 hosts, 100 at a time, after the 100 before them have taken `seconds` and not 10.
    fn estimate(seconds: u64, reboot_seconds: f64) -> f64 {
        estimate_after(seconds, 0, reboot_seconds)
    }

    /// The same, when no further host has come back in the `pause` since.
    fn estimate_after(seconds: u64, pause: u64, reboot_seconds: f64) -> f64 {
        let forecast = |turns: u32, reboot_seconds: f64| {
            let back = |host: u32| f64::from(host / 100 + 1) * (5.0 + reboot_seconds);
            let hosts = (0..100 * turns).map(|it| ("ash".parse().unwrap(), 0.0, 0.0, back(it)));
            let seconds = back(100 * turns - 1);
            Forecast {
                seconds,
                bytes: 0,
                reboot_seconds,
                hosts: hosts.collect(),
            }
        };
        let (mut pace, began) = (Pace::default(), Instant::now());
        pace.correct(&mut forecast(10, 5.0), began, 0, 100);
        let mut later = [seconds, seconds + pause].map(|at| (at, forecast(9, reboot_seconds)));
        for (at, forecast) in &mut later {
            pace.correct(forecast, began + Duration::from_secs(*at), 100, 100);
        }
        later[1].1.seconds
    }

    #[test]
    fn a_delay_that_the_model_does_not_know_stretches_its_forecast() {
        assert_eq!([estimate(10, 5.0), estimate(20, 5.0)], [90.0, 180.0]);
    }

    #[test]
    fn the_wait_for_the_next_wave_counts_only_once_that_is_overdue() {
        assert_eq!(estimate_after(10, 9, 5.0), 90.0);
        assert_eq!(estimate_after(10, 30, 5.0), 180.0);
    }

    #[test]
    fn a_longer_reboot_that_the_model_has_learnt_counts_only_once() {
        assert_eq!(estimate(20, 15.0), 180.0);
    }
}
