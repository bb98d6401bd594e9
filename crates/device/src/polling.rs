//! Decides whether a server's thread polls for its next piece of work, or sleeps until it comes.
//!
//! Waking a thread takes about as long as a fast drive takes for a request, and a guest with one
//! request at a time pays for two wake-ups: one when it sends the request, and one when the drive
//! has finished. Polling avoids them, but uses a processor. A thread therefore polls only briefly,
//! and only while its recent waits of the same kind were short. An idle guest costs nothing.
//!
//! A guest that keeps a pace of its own has short waits too, and gains no requests from polling. Only
//! an experiment tells it from one that goes as fast as it is answered. So now and then a few
//! requests are served in the other way, and the two rates are compared.

use std::cell::Cell;
use std::time::{Duration, Instant};

/// The longest time for which a thread polls (see `journal/serving.md`).
const POLL_MAX: Duration = Duration::from_micros(150);
/// The same for requests that also wait for a sync standby (see `journal/parallel-flush.md`).
const REMOTE_POLL_MAX: Duration = Duration::from_micros(600);
/// A short wait adds one to a thread's credit, up to this limit, and a long wait takes away
/// [`LONG_WAIT_COST`]. A thread keeps polling while two thirds of its waits are short. Both values
/// are judgements.
const CREDIT_MAX: u8 = 8;
const LONG_WAIT_COST: u8 = 2;

/// A trial lasts for this many requests, and follows this many that were served in the usual way. A
/// guest that gains from polling therefore loses under 1% of its rate to the trials.
const TRIAL_REQUESTS: u32 = 64;
const USUAL_REQUESTS: u32 = 64 * TRIAL_REQUESTS;
/// After a trial that speaks against the usual way, the next one follows this many requests.
const DOUBTED_REQUESTS: u32 = 4 * TRIAL_REQUESTS;
/// This many such trials in a row change the usual way. The value is a judgement.
const DOUBTS_MAX: u8 = 3;
/// Polling pays if it raises the rate by this factor, which is above a paced guest's unevenness.
const GAIN_MIN: f64 = 1.08;
/// Polling also pays from this many requests a second on, because a sleep would save little.
const ALWAYS_FROM_RATE: f64 = 40_000.0;

/// A thread that has to wait this long for its processor has lost it to unrelated work, for a time slice.
const CROWDED_AFTER: Duration = Duration::from_micros(500);
/// It then does not poll for this many times as long, which bounds what polling costs on a starved machine.
const CROWDED_FACTOR: u32 = 50;
const CROWDED_TIME_MAX: Duration = Duration::from_millis(500);

/// A polling thread offers its processor to others this often. The value is a judgement.
const YIELD_INTERVAL: Duration = Duration::from_micros(10);

thread_local! {
    static NEXT_YIELD: Cell<Option<Instant>> = const { Cell::new(None) };
    static CROWDED_UNTIL: Cell<Option<Instant>> = const { Cell::new(None) };
}

/// Lets any thread run that wants this one's processor, and returns whether this one may go on polling.
///
/// The kernel often wakes the guest's thread, or a worker of the drive, on the very processor that polls for it.
/// But where other work wants the processor too, a thread that sleeps gets it back sooner than one that polls.
pub fn give_way() -> bool {
    let before = Instant::now();
    if CROWDED_UNTIL.get().is_some_and(|until| before < until) {
        return false;
    } else if NEXT_YIELD.get().is_some_and(|next| before < next) {
        return true;
    }
    std::thread::yield_now();
    let lost = before.elapsed();
    NEXT_YIELD.set(Some(before + lost + YIELD_INTERVAL));
    if lost >= CROWDED_AFTER {
        CROWDED_UNTIL.set(Some(
            before + lost + (lost * CROWDED_FACTOR).min(CROWDED_TIME_MAX),
        ));
    }
    true
}

/// The recent waits of one connection.
#[derive(Debug)]
pub struct Polling {
    poll_max: Duration,
    /// When the current wait began, and whether requests were running then.
    wait: Option<(Instant, bool)>,
    /// The credit for waits with no request running, and for waits with some.
    credit: [u8; 2],
    experiment: Experiment,
}

/// Finds out whether polling makes a guest faster. Periods of the usual way alternate with trials.
#[derive(Debug, Default)]
struct Experiment {
    /// Whether the usual way is not to poll.
    is_futile: bool,
    /// When the current period began, and its requests so far.
    since: Option<Instant>,
    requests: u32,
    /// During a trial, the requests a second of the period before it.
    usual_rate: Option<f64>,
    /// How many trials in a row have spoken against the usual way.
    doubts: u8,
}

impl Default for Polling {
    fn default() -> Self {
        Self::for_at_most(POLL_MAX)
    }
}

impl Polling {
    /// Like the default, for a thread whose waits count as short up to `poll_max`.
    pub fn for_at_most(poll_max: Duration) -> Self {
        Self {
            poll_max,
            wait: None,
            credit: [0; 2],
            experiment: Experiment::default(),
        }
    }

    /// Chooses between the default limit, and that for requests which wait for another host.
    pub fn allow_for_round_trips(&mut self, is_remote: bool) {
        self.poll_max = if is_remote { REMOTE_POLL_MAX } else { POLL_MAX };
    }

    /// Records that the server has taken a request.
    pub fn count_request(&mut self, now: impl FnOnce() -> Instant) {
        self.experiment.count_request(now);
    }

    /// Records that the thread has found work, which ends its wait.
    pub fn found_work(&mut self, now: impl FnOnce() -> Instant) {
        if let Some((start, has_running)) = self.wait.take() {
            let credit = &mut self.credit[usize::from(has_running)];
            *credit = if now() - start <= self.poll_max {
                CREDIT_MAX.min(*credit + 1)
            } else {
                credit.saturating_sub(LONG_WAIT_COST)
            };
        }
    }

    /// Returns whether a thread that has found no work should look again instead of sleeping.
    /// `has_running` says whether any of its requests are running.
    pub fn should_poll(&mut self, now: Instant, has_running: bool) -> bool {
        let (start, has_running) = *self.wait.get_or_insert((now, has_running));
        let polls = self.experiment.allows_polling()
            && self.credit[usize::from(has_running)] > LONG_WAIT_COST
            && now - start < self.poll_max;
        polls && give_way()
    }
}

impl Experiment {
    fn allows_polling(&self) -> bool {
        self.is_futile == self.usual_rate.is_some()
    }

    fn count_request(&mut self, now: impl FnOnce() -> Instant) {
        let Some(since) = self.since else {
            self.since = Some(now());
            return;
        };
        self.requests += 1;
        let period_requests = match (self.usual_rate, self.doubts) {
            (Some(_), _) => TRIAL_REQUESTS,
            (None, 0) => USUAL_REQUESTS,
            (None, _) => DOUBTED_REQUESTS,
        };
        if self.requests < period_requests {
            return;
        }
        let now = *self.since.insert(now());
        let rate = f64::from(std::mem::take(&mut self.requests)) / (now - since).as_secs_f64();
        match self.usual_rate.take() {
            None => self.usual_rate = Some(rate),
            Some(usual_rate) if self.is_futile => self.judge(rate, usual_rate),
            Some(usual_rate) => self.judge(usual_rate, rate),
        }
    }

    fn judge(&mut self, polled_rate: f64, unpolled_rate: f64) {
        let seems_futile = polled_rate < ALWAYS_FROM_RATE.min(GAIN_MIN * unpolled_rate);
        self.doubts = if seems_futile == self.is_futile {
            0
        } else {
            self.doubts + 1
        };
        if self.doubts == DOUBTS_MAX {
            self.is_futile = seems_futile;
            self.doubts = 0;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Makes one wait of `micros`, and returns whether the thread began it by polling.
    fn wait(polling: &mut Polling, micros: u64, has_running: bool) -> bool {
        let start = Instant::now();
        // A thread that really yields stops polling on a busy machine.
        NEXT_YIELD.set(Some(start + Duration::from_secs(3600)));
        let has_polled = polling.should_poll(start, has_running);
        polling.found_work(|| start + Duration::from_micros(micros));
        has_polled
    }

    #[test]
    fn a_busy_guest_is_polled_for_until_it_goes_idle() {
        let mut polling = Polling::default();
        let polled: Vec<_> = (0..10).map(|_| wait(&mut polling, 20, false)).collect();
        assert!(!polled[0] && polled[9]);
        let start = Instant::now();
        assert!(polling.should_poll(start, false));
        assert!(!polling.should_poll(start + POLL_MAX, false));
    }

    #[test]
    fn a_slow_guest_on_a_fast_drive_is_polled_for_only_while_its_request_runs() {
        let mut polling = Polling::default();
        let mut request = || {
            (
                wait(&mut polling, 1000, false),
                wait(&mut polling, 20, true),
            )
        };
        assert_eq!((0..10).fold(request(), |_, _| request()), (false, true));
    }

    /// Serves a guest whose requests are this many microseconds apart, with and without polling.
    /// Returns the share of them for which polling was allowed.
    fn polled_share(experiment: &mut Experiment, now: &mut Instant, micros: [u64; 2]) -> f64 {
        const REQUESTS: u32 = 100_000;
        let mut polled = 0;
        for _ in 0..REQUESTS {
            let is_polled = experiment.allows_polling();
            polled += u32::from(is_polled);
            *now += Duration::from_micros(micros[usize::from(!is_polled)]);
            experiment.count_request(|| *now);
        }
        f64::from(polled) / f64::from(REQUESTS)
    }

    #[test]
    fn a_guest_is_polled_for_only_while_that_makes_it_faster() {
        let (experiment, now) = (&mut Experiment::default(), &mut Instant::now());
        assert!(polled_share(experiment, now, [100, 100]) < 0.1);
        assert!(polled_share(experiment, now, [60, 100]) > 0.9);
        assert!(polled_share(experiment, now, [100, 100]) < 0.1);
    }
}
