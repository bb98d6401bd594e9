//! Spaces a copy's frames out, so that they leave no queue on the drive or in the network.
//!
//! The token bucket lets a copy make up for a slow moment with a burst, and the queue that this leaves
//! on a full link takes seconds to drain. A guest's request waits in that queue whatever its priority was.
//! So a lane books its frame's time on the link, and reads the blocks only then. While guests wait for the
//! link, because their requests are forwarded or go to a sync standby, copies without lanes are paced too,
//! and all stay a little below the link's rate. `journal/forwarding.md` has the measurements.

use std::time::{Duration, Instant};

/// Guests count as waiting for the link for this long after a request has crossed it. The value is a judgement.
const APPLIES_FOR: Duration = Duration::from_millis(200);
/// How far the senders may be ahead of the link. A timer may be a millisecond late, so less would
/// leave the link idle.
const AHEAD_MAX: Duration = Duration::from_micros(1500);
/// Traffic that never waits could otherwise book the link for ever, if its rate is underestimated.
const BOOKED_MAX: Duration = Duration::from_millis(12);
/// Everything counts as this much larger, so that a queue which forms anyway soon drains.
const COST_FACTOR: f64 = 1.02;
/// The same while a queue has just been seen. TCP sends up to 2% twice on a link with a queue, which would
/// keep that queue there for good (`journal/lanes-that-write.md`).
const DRAINING_COST_FACTOR: f64 = 1.05;
const DRAINS_FOR: Duration = Duration::from_millis(10);

/// Follows how long one link needs for what has been sent to it.
#[derive(Debug, Default)]
pub(crate) struct BurstLimit {
    applies_until: Option<Instant>,
    drains_until: Option<Instant>,
    /// When the link will have carried everything that has been sent or booked.
    busy_until: Option<Instant>,
}

impl BurstLimit {
    pub(crate) fn note_forwarding(&mut self, now: Instant) {
        self.applies_until = Some(now + APPLIES_FOR);
    }

    pub(crate) fn note_queue(&mut self, now: Instant) {
        self.drains_until = Some(now + DRAINS_FOR);
    }

    /// Returns the factor by which the link is slower than its rate for those who obey this limit.
    pub(crate) fn cost_factor(&self, now: Instant) -> f64 {
        if self.drains_until.is_some_and(|until| now < until) {
            DRAINING_COST_FACTOR
        } else if self.applies(now) {
            COST_FACTOR
        } else {
            1.0
        }
    }

    /// Records that data which takes `time` on the link is being sent.
    pub(crate) fn sending(&mut self, time: Duration, now: Instant) {
        let start = self.busy_until.map_or(now, |until| until.max(now));
        let end = start + time.mul_f64(self.cost_factor(now));
        // One frame of a very slow link may take longer than the bound.
        self.busy_until = Some(end.min(now + BOOKED_MAX + time));
    }

    /// Takes back `time` that was booked and is not needed.
    pub(crate) fn cancel(&mut self, time: Duration) {
        self.busy_until = self.busy_until.and_then(|until| until.checked_sub(time));
    }

    /// Returns how long the next frame must wait, so that it is not too far ahead of the link.
    pub(crate) fn time_to_wait(&self, now: Instant) -> Duration {
        let until = self.busy_until.unwrap_or(now);
        until.saturating_duration_since(now + AHEAD_MAX)
    }

    /// Returns how long the next copy batch of a stream without lanes must wait.
    pub(crate) fn delay(&self, now: Instant) -> Duration {
        match self.applies(now) {
            true => self.time_to_wait(now),
            false => Duration::ZERO,
        }
    }

    fn applies(&self, now: Instant) -> bool {
        self.applies_until.is_some_and(|until| now < until)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns how many frames of 0.1 ms may be sent at the instant `now`, up to a hundred.
    fn burst(limit: &mut BurstLimit, now: Instant) -> usize {
        let frames = (0..100).take_while(|_| {
            limit.sending(Duration::from_micros(100), now);
            limit.delay(now).is_zero()
        });
        frames.count()
    }

    #[test]
    fn bursts_are_short_only_while_requests_are_forwarded() {
        let mut limit = BurstLimit::default();
        let now = Instant::now();
        assert_eq!(burst(&mut limit, now), 100);
        let now = now + APPLIES_FOR;
        limit.note_forwarding(now);
        assert_eq!(burst(&mut limit, now), 14);
        assert_eq!(burst(&mut limit, now + APPLIES_FOR), 100);
    }
}
