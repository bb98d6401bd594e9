//! Bounds how long guests wait for a sync standby that keeps answering.
//!
//! This module only decides that a wait has been too long. The guests go on waiting until the
//! owner has won the compare-and-swap that records the standby as out of sync, so no promise rests
//! on these timeouts.

use std::time::{Duration, Instant};

use tidewater_volume::StandbyProgress;

use super::hold::Hold;

/// A standby that is catching up confirms nothing until it has all that it lacks. This is long
/// enough to resend a few damaged blocks with the syncs around them, and close to the 1.5 s that a
/// silent standby gets.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(2);
/// A standby that is only behind a slow link gets longer, since slowing the guest is what its
/// operator asked for. A wait can last for twice this, which is still under the 30 s after which a
/// Linux guest gives a request up.
pub(super) const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(10);

/// Times the guests' waits from the stream's side, so that a guest's request reads no clock.
///
/// It follows one wait at a time, and takes the newest when that one ends. A wait that began just
/// after the followed one is therefore found overdue after at most twice the timeout.
#[derive(Debug, Default)]
pub(crate) struct SyncWait {
    confirmed: StandbyProgress,
    /// What guests were waiting for, and when that was first seen.
    followed: Option<(StandbyProgress, Instant)>,
    is_overdue: bool,
    /// When the standby last confirmed a guest's request.
    answered_at: Option<Instant>,
    pub(super) hold: Option<Hold>,
}

impl SyncWait {
    /// Records that the standby has applied a recovery point.
    pub(crate) fn confirm(&mut self, progress: StandbyProgress, now: Instant) {
        self.confirmed = self.confirmed.join(progress);
        if let Some((_, began)) = self.followed.filter(|(it, _)| self.confirmed.covers(*it)) {
            self.hold = self.hold.and_then(|it| it.after_wait(began, now));
        }
    }

    /// Returns for how long guests have waited for `progress`, which is about to be confirmed and `took` this long.
    /// Time in which they also waited for an earlier point is left out.
    pub(crate) fn time_ended_by(
        &mut self,
        progress: StandbyProgress,
        took: Duration,
        now: Instant,
    ) -> Duration {
        if progress.ticket <= self.confirmed.ticket {
            return Duration::ZERO;
        }
        let earlier = self.answered_at.replace(now);
        earlier.map_or(took, |at| took.min(now.saturating_duration_since(at)))
    }

    /// Whether the standby lacks something that guests have waited for.
    pub(crate) fn is_waiting(&self) -> bool {
        self.followed.is_some()
    }

    /// Takes in what guests want of the standby, which is `None` unless they wait for it.
    pub(crate) fn observe(
        &mut self,
        wanted: Option<StandbyProgress>,
        is_catching_up: bool,
        now: Instant,
    ) {
        let has_ended = |(followed, _): &mut (StandbyProgress, Instant)| match wanted {
            Some(_) => self.confirmed.covers(*followed),
            // The guests were released. The standby counts again once it has what they wanted.
            None => {
                let has_writes = self.confirmed.written >= followed.written;
                !is_catching_up && has_writes && self.confirmed.received >= followed.received
            }
        };
        if self.followed.take_if(has_ended).is_some() {
            self.is_overdue = false;
        }
        self.hold.take_if(|_| wanted.is_none());
        if let Some(wanted) = wanted.filter(|wanted| !self.confirmed.covers(*wanted)) {
            self.hold = Some(Hold::with_wait(self.hold, now));
            let (_, since) = *self.followed.get_or_insert((wanted, now));
            let timeout = if is_catching_up {
                CATCH_UP_TIMEOUT
            } else {
                CONFIRMATION_TIMEOUT
            };
            self.is_overdue |= now >= since + timeout;
        }
    }

    /// Whether guests have waited too long, and the standby still lacks what they waited for.
    pub(crate) fn is_overdue(&self) -> bool {
        self.is_overdue
    }
}

#[cfg(test)]
mod tests {
    use tidewater_ownership::Sequence;

    use super::*;

    fn up_to(number: u64) -> StandbyProgress {
        StandbyProgress {
            written: number,
            received: Sequence(number),
            durable: Sequence(number),
            synced: Sequence(number),
            ticket: number,
        }
    }

    /// Returns for how many milliseconds guests have been held, after waits and pauses of these lengths in turn.
    fn held_millis(lengths: &[u64], bytes_in_flight: u64) -> Option<u128> {
        let (mut wait, mut now) = (SyncWait::default(), Instant::now());
        for (number, pair) in (1..).zip(lengths.chunks(2)) {
            wait.observe(Some(up_to(number)), false, now);
            now += Duration::from_millis(pair[0]);
            wait.confirm(up_to(number), now);
            wait.observe(Some(up_to(number)), false, now);
            now += Duration::from_millis(pair[1]);
        }
        let since = wait.hold?.unexplained_since(bytes_in_flight, now)?;
        Some((now - since).as_millis())
    }

    #[test]
    fn late_waits_add_up_until_a_prompt_one_a_pause_or_much_data_ends_the_hold() {
        assert_eq!(held_millis(&[300, 10, 400, 0], 0), Some(710));
        assert_eq!(held_millis(&[300, 0, 5, 0, 400, 0], 0), Some(400));
        assert_eq!(held_millis(&[300, 150, 400, 0], 0), Some(400));
        assert_eq!(held_millis(&[300, 150], 0), None);
        assert_eq!(held_millis(&[300, 10, 400, 0], 2 << 20), None);
    }

    #[test]
    fn guests_that_always_wait_but_never_for_long_are_not_overdue() {
        let mut wait = SyncWait::default();
        let start = Instant::now();
        for second in 1..100 {
            wait.confirm(up_to(second - 1), start + Duration::from_secs(second));
            wait.observe(
                Some(up_to(second)),
                true,
                start + Duration::from_secs(second),
            );
            assert!(!wait.is_overdue());
        }
    }

    #[test]
    fn a_slow_link_gets_longer_than_a_catch_up_and_stays_overdue_until_it_has_delivered() {
        let mut wait = SyncWait::default();
        let start = Instant::now();
        wait.observe(Some(up_to(5)), false, start);
        wait.observe(Some(up_to(6)), false, start + CATCH_UP_TIMEOUT);
        assert!(!wait.is_overdue());
        let later = start + CONFIRMATION_TIMEOUT;
        wait.observe(Some(up_to(6)), false, later);
        assert!(wait.is_overdue());

        wait.confirm(
            StandbyProgress {
                ticket: 0,
                ..up_to(4)
            },
            later,
        );
        wait.observe(None, false, later);
        assert!(wait.is_overdue());
        wait.confirm(
            StandbyProgress {
                ticket: 0,
                ..up_to(5)
            },
            later,
        );
        wait.observe(None, false, later);
        assert!(!wait.is_overdue());
    }
}
