//! Makes the background streams that arrive at a host yield to the moves that arrive there.
//!
//! A sender puts its background streams last only on its own link and drive. A move from another host
//! would still share the destination's link and drive with them equally. So while moves arrive fast, the
//! destination reads its background streams slowly, and TCP's flow control passes that on to their
//! senders. The constants are judgements.

use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::pacing::bytes_in;

/// Moves count as fast from this fraction of the link on. A held move that only mirrors its guest's
/// writes, perhaps for hours, usually stays below it.
const FAST_DIVISOR: u64 = 10;
/// The time over which the moves' rate is measured. Background streams yield for twice as long.
const PERIOD: Duration = Duration::from_millis(100);
/// A background stream that yields keeps this fraction of the link, so that it stays in contact.
const KEPT_DIVISOR: u64 = 32;
/// The longest pause of one stream. Its sender takes 600 ms of silence for a stall.
const PAUSE_MAX: Duration = Duration::from_millis(200);
/// The rate that is assumed for a host with no configured uplink.
const ASSUMED_BYTES_PER_SECOND: u64 = 1_000_000_000;

/// What has lately arrived at one host. It never sleeps or reads a clock.
#[derive(Debug)]
pub struct Arrivals {
    bytes_per_second: u64,
    moves: Mutex<Moves>,
}

#[derive(Debug, Default)]
struct Moves {
    period_ends: Option<Instant>,
    bytes_in_period: u64,
    fast_until: Option<Instant>,
}

impl Arrivals {
    /// Describes a host whose link has the given rate, if that is known.
    pub fn new(bytes_per_second: Option<u64>) -> Self {
        Self {
            bytes_per_second: bytes_per_second.unwrap_or(ASSUMED_BYTES_PER_SECOND).max(1),
            moves: Mutex::default(),
        }
    }

    /// Counts data that has arrived for an ordinary move, or for a standby that is being seeded.
    pub fn count_move(&self, bytes: u64, now: Instant) {
        let mut moves = self.moves.lock();
        if moves.period_ends.is_none_or(|end| now >= end) {
            moves.period_ends = Some(now + PERIOD);
            moves.bytes_in_period = 0;
        }
        moves.bytes_in_period += bytes;
        if moves.bytes_in_period >= bytes_in(PERIOD, self.bytes_per_second) / FAST_DIVISOR {
            moves.fast_until = Some(now + 2 * PERIOD);
        }
    }

    /// Returns how long a background stream must pause after it has received `bytes`.
    pub fn background_pause(&self, bytes: u64, now: Instant) -> Duration {
        if self.moves.lock().fast_until.is_none_or(|end| now >= end) {
            return Duration::ZERO;
        }
        let seconds = (bytes * KEPT_DIVISOR) as f64 / self.bytes_per_second as f64;
        Duration::from_secs_f64(seconds).min(PAUSE_MAX)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const RATE: u64 = 100_000_000;

    /// The percentage of the link that a background stream gets in a second, if it could fill the link,
    /// while moves bring `moves_percent` of the link.
    fn background_percent(moves_percent: u64) -> u64 {
        let arrivals = Arrivals::new(Some(RATE));
        let start = Instant::now();
        let mut paused_until = start;
        let mut received = 0;
        for tick in 0..1000 {
            let now = start + Duration::from_millis(tick);
            arrivals.count_move(RATE / 1000 * moves_percent / 100, now);
            if now >= paused_until {
                paused_until = now + arrivals.background_pause(RATE / 1000, now);
                received += RATE / 1000;
            }
        }
        received * 100 / RATE
    }

    #[test]
    fn a_background_stream_yields_to_a_fast_move_and_not_to_a_slow_one() {
        assert!((3..=5).contains(&background_percent(50)));
        assert_eq!(background_percent(5), 100);
    }
}
