//! Tells whether a move that is sending comes any closer to its end.

use super::host_status::Seconds;

/// What is left goes up and down with a guest's bursts, so the least in each period of this length counts.
const PERIOD_SECONDS: Seconds = 15.0;
/// A move must gain this fraction of what it sends. With less, it mostly sends the same blocks again.
const GAIN_DIVISOR: u64 = 20;

/// The recent history of one move.
#[derive(Clone, Copy, Debug)]
pub struct Headway {
    /// When the move last gained, or had no need to.
    pub at: Seconds,
    period_began: Seconds,
    /// What had been sent by then.
    bytes_sent: u64,
    /// The least that was left in the last period, and in this one.
    least_before: u64,
    least: u64,
}

impl Headway {
    pub fn new(now: Seconds) -> Self {
        Self {
            at: now,
            period_began: now,
            bytes_sent: 0,
            least_before: u64::MAX,
            least: u64::MAX,
        }
    }

    pub(crate) fn observe(&mut self, now: Seconds, bytes_remaining: u64, bytes_sent: u64) {
        self.least = self.least.min(bytes_remaining);
        let gain = self.least_before.saturating_sub(self.least);
        if now - self.period_began >= PERIOD_SECONDS {
            let has_gained = gain > bytes_sent.saturating_sub(self.bytes_sent) / GAIN_DIVISOR;
            *self = Self {
                at: if has_gained { now } else { self.at },
                bytes_sent,
                least_before: self.least,
                ..Self::new(now)
            };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// For how long a move has been without headway after five minutes of sending 1,000 bytes a second.
    fn seconds_without(remaining: impl Fn(u64) -> u64) -> Seconds {
        let mut headway = Headway::new(0.0);
        (0..=300).for_each(|at| headway.observe(at as f64, remaining(at), at * 1000));
        300.0 - headway.at
    }

    #[test]
    fn only_a_move_that_gains_a_part_of_what_it_sends_makes_headway() {
        assert_eq!(seconds_without(|at| (1 << 40) - at * 100), 0.0);
        assert_eq!(seconds_without(|at| 90_000 - at), 285.0);
        assert_eq!(seconds_without(|at| 90_000 + at * 7919 % 500), 285.0);
        assert_eq!(seconds_without(|_| 0), 285.0);
    }

    #[test]
    fn a_move_that_was_set_back_makes_headway_before_it_has_caught_up() {
        let set_back = |at| if at < 30 { 1000 } else { (1 << 40) - at * 900 };
        assert_eq!(seconds_without(set_back), 0.0);
    }
}
