//! Measures how promptly a standby confirms recovery points. The agent judges from that whether it limps.
//!
//! A point is timed from when it goes to the socket, so no wait for a rate limit counts against the standby.

use std::time::Duration;

use super::in_flight::Exchange;

/// A point that takes this long is late. Sound drives of every kind are faster, and TCP needs twice
/// as long to send a lost packet again.
pub const LATE_AFTER: Duration = Duration::from_millis(100);
/// The data ahead of a point is given the time that it would take at this rate. A standby that takes more
/// than this is busy, and not late. It is 64 writes of 4 KiB.
const BUSY_BYTES_PER_SECOND: u64 = 256 << 10;
/// A guest that gets this much through, although it is held at times, is saturating its standby.
pub const SATURATED_BYTES_PER_SECOND: u64 = 8 * BUSY_BYTES_PER_SECOND;

/// What a standby's confirmations have shown over some time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Lateness {
    /// The data that the standby has taken.
    pub bytes: u64,
    /// How many points it has confirmed within [`LATE_AFTER`].
    pub prompt: u64,
    /// How many have taken longer, whether or not they had an excuse.
    pub slow: u64,
    /// The longest that any of those has taken.
    pub slowest: Duration,
    /// The most time that any of those had no excuse for, if that made it late. Otherwise it is zero.
    pub worst: Duration,
    /// For how long guests have waited for late points.
    pub held: Duration,
}

impl Lateness {
    /// Counts a point. If guests waited for it, `waited` is the part of that wait which has not been counted yet.
    pub(super) fn count_point(&mut self, exchange: Exchange, is_excused: bool, waited: Duration) {
        if exchange.took < LATE_AFTER {
            self.prompt += 1;
            return;
        }
        self.slow += 1;
        self.slowest = self.slowest.max(exchange.took);
        let for_data = exchange.bytes_ahead as f64 / BUSY_BYTES_PER_SECOND as f64;
        let unexplained = (exchange.took).saturating_sub(Duration::from_secs_f64(for_data));
        if unexplained >= LATE_AFTER && !is_excused {
            self.worst = self.worst.max(unexplained);
            self.held += waited;
        }
    }

    pub(crate) fn add(&mut self, later: Self) {
        self.bytes += later.bytes;
        self.prompt += later.prompt;
        self.slow += later.slow;
        self.slowest = self.slowest.max(later.slowest);
        self.worst = self.worst.max(later.worst);
        self.held += later.held;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_point_is_not_late_behind_much_data_or_behind_the_owners_own_work() {
        let is_late = |millis, kib_ahead: u64, is_excused| {
            let took = Duration::from_millis(millis);
            let exchange = Exchange {
                bytes_ahead: kib_ahead << 10,
                took,
                ..Exchange::default()
            };
            let mut lateness = Lateness::default();
            lateness.count_point(exchange, is_excused, took);
            lateness.held == took
        };
        assert!(is_late(170, 8, false));
        assert!(!is_late(90, 0, false));
        assert!(!is_late(3000, 1024, false));
        assert!(!is_late(3000, 0, true));
    }
}
