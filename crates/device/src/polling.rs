//! Decides whether a server's thread polls for its next piece of work, or sleeps until it comes.
//!
//! Waking a thread takes about as long as a fast drive takes for a request, and a guest with one
//! request at a time pays for two wake-ups: one when it sends the request, and one when the drive
//! has finished. Polling avoids them, but uses a processor. A thread therefore polls only briefly,
//! and only while its recent waits of the same kind were short. An idle guest costs nothing.

use std::time::{Duration, Instant};

/// The longest time for which a thread polls (see `journal/serving.md`).
const POLL_MAX: Duration = Duration::from_micros(150);
/// A short wait adds one to a thread's credit, up to this limit, and a long wait takes away
/// [`LONG_WAIT_COST`]. A thread keeps polling while two thirds of its waits are short. Both values
/// are judgements.
const CREDIT_MAX: u8 = 8;
const LONG_WAIT_COST: u8 = 2;

/// The recent waits of one connection's thread.
#[derive(Debug, Default)]
pub struct Polling {
    /// When the current wait began, and whether requests were running then.
    wait: Option<(Instant, bool)>,
    /// The credit for waits with no request running, and for waits with some.
    credit: [u8; 2],
}

impl Polling {
    /// Records that the thread has found work, which ends its wait.
    pub fn found_work(&mut self, now: impl FnOnce() -> Instant) {
        if let Some((start, has_running)) = self.wait.take() {
            let credit = &mut self.credit[usize::from(has_running)];
            *credit = if now() - start <= POLL_MAX {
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
        self.credit[usize::from(has_running)] > LONG_WAIT_COST && now - start < POLL_MAX
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Makes one wait of `micros`, and returns whether the thread began it by polling.
    fn wait(polling: &mut Polling, micros: u64, has_running: bool) -> bool {
        let start = Instant::now();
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
}
