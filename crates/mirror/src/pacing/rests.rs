//! Decides when the bulk copies of one drive *rest*, so that its guests keep their speed.
//!
//! A guest that waits for each request loses about as much time as the copies spend on its drive, however their requests
//! are sized or spaced. So the copies *run* at full speed for some milliseconds, and then leave the drive alone until the
//! loss has become small enough. Each rest also shows what guests do by themselves, which gives the [`Harm`]. While there is
//! none, rests are short and rare. While no guest waits much for the drive, there are none at all.
//!
//! Nothing here reads a clock. `journal/rests.md` has the measurements, and the other designs.

use std::time::{Duration, Instant};

use tidewater_volume::DriveUsage;

use crate::pacing::harm::{Harm, Interval};

/// A shorter run would end before the lanes had reached their speed.
const RUN_MIN: Duration = Duration::from_millis(8);
/// A source plans many frames at once after a rest, so most of its run may be draining. This much of it never is.
const PLANNING_MIN: Duration = Duration::from_millis(2);
/// A guest that begins to suffer is noticed within this time.
const RUN_MAX: Duration = Duration::from_millis(200);
/// Runs grow by at most this factor, so that one lucky comparison does not cost a guest much.
const RUN_GROWTH: u32 = 2;
/// This is a few dozen requests of a busy guest, and 3% of the longest run.
const REST_MIN: Duration = Duration::from_millis(6);
/// A destination is silent while it rests, so this is far below any time after which a peer counts as slow.
const REST_MAX: Duration = Duration::from_millis(120);
/// A run is over once the copies have had nothing on the drive for this long, which is two frames of a fast link.
const DRAINED_AFTER: Duration = Duration::from_micros(400);
const DRAIN_MAX: Duration = Duration::from_millis(30);
/// After this long without a copy, what was learnt about the guests no longer counts.
const FORGET_AFTER: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Phase {
    Running,
    /// The copies start nothing new, and finish what they have started.
    Draining,
    /// The first half of a rest, in which a guest that has fallen behind makes up for it.
    Recovering,
    /// The second half, which shows the guests' own pace.
    Resting,
}

/// The state machine of one drive.
#[derive(Debug)]
pub(super) struct Rests {
    /// The share of its rate that a guest may lose.
    allowed_loss: f64,
    phase: Phase,
    until: Instant,
    /// The drive when the run or the second half of the rest began.
    since: Option<(Instant, DriveUsage)>,
    run_time: Duration,
    rest_time: Duration,
    last_run: Interval,
    /// The last run together with the first half of its rest.
    with_recovery: Interval,
    harm: Harm,
}

impl Rests {
    pub(super) fn new(allowed_loss: f64, now: Instant) -> Self {
        Self {
            allowed_loss,
            phase: Phase::Running,
            until: now,
            since: None,
            run_time: RUN_MIN,
            rest_time: Duration::ZERO,
            last_run: Interval::default(),
            with_recovery: Interval::default(),
            harm: Harm::default(),
        }
    }

    /// Returns how long a copy must wait before it asks again. With zero, it may copy.
    pub(super) fn delay(&mut self, usage: impl Fn() -> DriveUsage, now: Instant) -> Duration {
        if now > self.until + FORGET_AFTER {
            *self = Self::new(self.allowed_loss, now);
        }
        if self.phase == Phase::Draining {
            self.advance((now, usage()));
        }
        while now >= self.until {
            self.advance((now, usage()));
        }
        match self.phase {
            Phase::Running => Duration::ZERO,
            Phase::Draining => DRAINED_AFTER,
            Phase::Recovering | Phase::Resting => self.until - now,
        }
    }

    /// Returns whether the copies rest for longer than measuring needs.
    pub(super) fn is_yielding(&self, now: Instant) -> bool {
        now < self.until + RUN_MAX && self.owed() > REST_MIN
    }

    fn advance(&mut self, look: (Instant, DriveUsage)) {
        let now = look.0;
        let is_drained = look.1.idle_for >= DRAINED_AFTER || now >= self.until;
        let interval = Interval::between(self.since.as_ref().unwrap_or(&look), &look);
        let time;
        (self.phase, time) = match self.phase {
            Phase::Running if interval.loss_max() <= self.allowed_loss && self.owed().is_zero() => {
                self.last_run = Interval::default();
                (Phase::Running, self.run_time.max(RUN_MIN))
            }
            Phase::Running => (Phase::Draining, DRAIN_MAX),
            Phase::Draining if !is_drained => return,
            Phase::Draining => {
                self.last_run = interval;
                self.rest_time = self.owed().min(REST_MAX);
                (Phase::Recovering, self.rest_time / 2)
            }
            Phase::Recovering => {
                let rested = interval.time.saturating_sub(self.last_run.time);
                self.with_recovery = interval;
                (
                    Phase::Resting,
                    self.rest_time.saturating_sub(rested).max(REST_MIN),
                )
            }
            Phase::Resting => {
                self.harm.compare(&self.with_recovery, &interval);
                self.run_time = self.next_run_time();
                (Phase::Running, self.run_time)
            }
        };
        self.until = now + time;
        if matches!(self.phase, Phase::Running | Phase::Resting) {
            self.since = Some(look);
        }
    }

    /// Returns the rest after which the last run has cost guests no more than is allowed.
    fn owed(&self) -> Duration {
        let excess = self.harm.loss_at(self.last_run.occupancy) / self.allowed_loss - 1.0;
        self.last_run.time.mul_f64(excess.max(0.0))
    }

    /// Runs are as short as they can be without wasting time on rests that are not owed.
    fn next_run_time(&self) -> Duration {
        let wanted_rest = 2 * REST_MIN;
        let factor = wanted_rest.div_duration_f64(self.owed().max(wanted_rest / RUN_GROWTH));
        let factor = factor.max(RUN_MIN.div_duration_f64(self.last_run.time));
        self.run_time.mul_f64(factor).clamp(PLANNING_MIN, RUN_MAX)
    }
}

#[cfg(test)]
mod tests {
    use tidewater_volume::GuestUsage;

    use super::*;

    const STEP: Duration = Duration::from_micros(10);
    const STEPS: u32 = 200_000;

    /// A guest with one request at a time. All times are in steps.
    #[derive(Clone, Copy)]
    struct Guest {
        /// A request's latency, given the step and whether the drive is being copied.
        latency: fn(u32, bool) -> u32,
        /// It starts a request at most this often.
        pace: u32,
    }

    const EAGER: Guest = Guest {
        latency: |_, is_copied| if is_copied { 28 } else { 7 },
        pace: 0,
    };
    const PACED: Guest = Guest { pace: 30, ..EAGER };

    /// Plays two seconds. Returns the share of them in which the copy ran, and each guest's number of requests.
    fn play<const N: usize>(allowed_loss: f64, guests: [Guest; N]) -> (f64, [f64; N]) {
        let start = Instant::now();
        let mut rests = Rests::new(allowed_loss, start);
        let mut usage = DriveUsage::default();
        // Each guest's latest request began and ends at these steps.
        let mut requests = [(0, 0); N];
        for step in 0..STEPS {
            let is_copied = rests.delay(|| usage.clone(), start + step * STEP).is_zero();
            usage.copying += STEP * is_copied.into();
            usage.idle_for = (usage.idle_for + STEP) * (!is_copied).into();
            for ((guest, (began, ends)), number) in guests.iter().zip(&mut requests).zip(0..) {
                let GuestUsage { requests, waited } = usage.guests.entry(number).or_default();
                if step == *ends {
                    *requests += 1;
                    *waited += STEP * (*ends - *began);
                }
                if step >= (*began + guest.pace).max(*ends) {
                    (*began, *ends) = (step, step + (guest.latency)(step, is_copied));
                }
            }
        }
        let counts = std::array::from_fn(|number| usage.guests[&(number as u64)].requests as f64);
        (usage.copying.div_duration_f64(STEPS * STEP), counts)
    }

    #[test]
    fn a_guest_that_waits_for_each_request_loses_what_is_allowed_even_among_others() {
        let (copied, [.., requests]) = play(0.15, [PACED, PACED, PACED, EAGER]);
        let kept = requests / f64::from(STEPS / 7);
        assert!((0.83..0.87).contains(&kept), "it kept {kept}");
        assert!((0.19..0.22).contains(&copied), "the copy had {copied}");
    }

    #[test]
    fn guests_that_keep_their_pace_cost_the_copy_little() {
        let (copied, _) = play(0.15, [PACED; 4]);
        assert!((0.95..1.0).contains(&copied), "the copy had {copied}");
    }

    #[test]
    fn the_copy_never_rests_beside_a_guest_that_seldom_waits_or_if_any_loss_is_allowed() {
        assert_eq!(
            play(
                0.15,
                [Guest {
                    pace: 1000,
                    latency: |_, _| 20
                }]
            )
            .0,
            1.0
        );
        assert_eq!(play(1.0, [EAGER]).0, 1.0);
    }

    #[test]
    fn a_guest_that_the_copy_stops_altogether_still_leaves_it_the_allowed_share() {
        let latency = |_, is_copied| if is_copied { 700 } else { 1 };
        let (copied, _) = play(0.15, [Guest { latency, pace: 0 }]);
        assert!(copied >= 0.15, "the copy had {copied}");
    }

    #[test]
    fn a_guest_that_stalls_for_other_reasons_hardly_slows_the_copy() {
        let latency = |step: u32, _| match fastrand::Rng::with_seed(step.into()).u32(..50) {
            0 => 2000,
            steps => steps,
        };
        let (copied, _) = play(0.15, [Guest { latency, pace: 0 }]);
        assert!(copied > 0.7, "the copy had {copied}");
    }
}
