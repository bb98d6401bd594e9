//! Follows how long a sync standby has held its guests without a break.
//!
//! Suppose that a guest waits 0.4 s for a write, and then as long for its flush. No silence was long, but the guest has
//! been held for 0.8 s. The agent then tries the standby's drive, and gives the standby up if that *crawls*.

use std::time::{Duration, Instant};

use super::lateness::{LATE_AFTER, SATURATED_BYTES_PER_SECOND};

/// A standby's data is spread over at least this long, when its rate is worked out. The value is a judgement.
const RATE_TIME_MIN: Duration = Duration::from_millis(500);

/// A series of waits, each of which was late and began soon after the last had ended.
#[derive(Clone, Copy, Debug)]
pub(super) struct Hold {
    since: Instant,
    /// When the last wait ended, unless one is under way.
    ended_at: Option<Instant>,
    /// The data that the standby has taken meanwhile.
    pub bytes: u64,
}

impl Hold {
    /// Returns the hold that a wait which begins `now` is a part of.
    pub(super) fn with_wait(earlier: Option<Self>, now: Instant) -> Self {
        let earlier = earlier.filter(|it| it.lasts(now));
        Self {
            since: earlier.map_or(now, |it| it.since),
            ended_at: None,
            bytes: earlier.map_or(0, |it| it.bytes),
        }
    }

    /// Returns what is left of the hold, now that the wait which `began` at this time has ended.
    pub(super) fn after_wait(self, began: Instant, now: Instant) -> Option<Self> {
        let ended_at = self.ended_at.or(Some(now));
        (now >= began + LATE_AFTER).then_some(Self { ended_at, ..self })
    }

    /// Returns when the hold began, unless it is over or the guests' own data explains it.
    pub(super) fn unexplained_since(self, bytes_in_flight: u64, now: Instant) -> Option<Instant> {
        let time = now.saturating_duration_since(self.since).max(RATE_TIME_MIN);
        let saturating_bytes = crate::pacing::bytes_in(time, SATURATED_BYTES_PER_SECOND);
        (self.lasts(now) && self.bytes + bytes_in_flight < saturating_bytes).then_some(self.since)
    }

    fn lasts(self, now: Instant) -> bool {
        self.ended_at.is_none_or(|at| now < at + LATE_AFTER)
    }
}
