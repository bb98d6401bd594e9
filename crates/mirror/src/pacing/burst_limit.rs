//! Keeps bulk copy from building a queue in the network while guests' requests are being forwarded.
//!
//! The token bucket lets a copy make up for a slow moment with a burst, and the queue that this leaves
//! on a full link takes seconds to drain. A forwarded request waits in that queue whatever its
//! priority was. So while there are such requests, copy batches are also paced as they go to the
//! socket, a little below the link's rate. `journal/forwarding.md` has the measurements.

use std::time::{Duration, Instant};

/// The limit applies for this long after a request was forwarded. The value is a judgement.
const APPLIES_FOR: Duration = Duration::from_millis(200);
/// How far the senders may be ahead of the link. A timer may be a millisecond late, so less would
/// leave the link idle.
const AHEAD_MAX: Duration = Duration::from_micros(1500);
/// Everything counts as this much larger, so that a queue which forms anyway soon drains.
const COST_FACTOR: f64 = 1.02;

/// Follows how long one link needs for what has been sent to it.
#[derive(Debug, Default)]
pub(crate) struct BurstLimit {
    applies_until: Option<Instant>,
    /// When the link will have carried everything that was sent while the limit applied.
    busy_until: Option<Instant>,
}

impl BurstLimit {
    pub(crate) fn note_forwarding(&mut self, now: Instant) {
        self.applies_until = Some(now + APPLIES_FOR);
    }

    /// Returns the factor by which the link is slower than its rate for those who obey this limit.
    pub(crate) fn cost_factor(&self, now: Instant) -> f64 {
        if self.applies(now) { COST_FACTOR } else { 1.0 }
    }

    /// Records that data which takes `time` on the link is being sent.
    pub(crate) fn sending(&mut self, time: Duration, now: Instant) {
        let start = self.busy_until.map_or(now, |until| until.max(now));
        self.busy_until = self.applies(now).then(|| start + time.mul_f64(COST_FACTOR));
    }

    /// Returns how long the next copy batch must wait.
    pub(crate) fn delay(&self, now: Instant) -> Duration {
        let until = self.busy_until.unwrap_or(now);
        until.saturating_duration_since(now + AHEAD_MAX)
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
        limit.note_forwarding(now);
        assert_eq!(burst(&mut limit, now), 14);
        assert_eq!(burst(&mut limit, now + APPLIES_FOR), 100);
    }
}
