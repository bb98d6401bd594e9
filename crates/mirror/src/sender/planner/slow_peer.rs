//! Fits a move to a destination that is slower than its guest, for a reason that no rate limit knows of.
//!
//! Backpressure follows the destination's acknowledgements, and lets the guest go if none comes in time. A slow
//! drive needs many seconds for the usual amount in flight, so the guest would be stopped and let go in turns, and the
//! move would never end. Such a stream is *narrowed*: its frames, its amount in flight and its guest's window
//! shrink until acknowledgements come several times a second. `journal/slow-destinations.md` has the measurements.

use std::time::{Duration, Instant};

use super::STALL_TIMEOUT;
use super::in_flight::Exchange;

/// A destination is slow once its frames have taken longer than [`STALL_TIMEOUT`] for this long.
const SLOW_AFTER: Duration = Duration::from_secs(5);
/// One silence counts for at most this much of that, so a single stall of any length is not enough.
const SILENCE_COUNTED_MAX: Duration = Duration::from_secs(2);
/// A guest that is less far ahead does not keep the move from ending, and large frames copy faster.
const OUTRUN_BYTES: u64 = 256 << 10;
/// The least that may be in flight, which is eight scattered writes.
const WIDTH_BYTES_MIN: u64 = 32 << 10;
/// At this width the stream is no longer narrowed.
const WIDTH_BYTES_MAX: u64 = 4 << 20;
/// The width grows while frames take less than the first of these times, and shrinks above the second.
const QUICK: Duration = Duration::from_millis(100);
const SLUGGISH: Duration = Duration::from_millis(300);
/// A narrowed move is judged by its headway over this long.
const HEADWAY_PERIOD: Duration = Duration::from_secs(30);

/// What a move's stream has learned of its destination's speed.
#[derive(Debug, Default)]
pub(super) struct SlowPeer {
    slow_for: Duration,
    /// How much may be in flight, while the stream is narrowed.
    width_bytes: Option<u64>,
    /// The value of `Backpressure::written` that the guest may reach, however far ahead it is.
    earned: u64,
    period: Option<Period>,
    cannot_converge: bool,
}

#[derive(Debug)]
struct Period {
    began: Instant,
    written: u64,
    taken_bytes: u64,
    has_stalled: bool,
}

impl SlowPeer {
    /// Takes in an acknowledgement. `round_trip` is the least time that any has taken.
    pub(super) fn acknowledged(&mut self, exchange: Exchange, round_trip: Duration) {
        let took = exchange.took.saturating_sub(round_trip);
        let counted = exchange.since_last.min(SILENCE_COUNTED_MAX);
        self.slow_for = match took >= STALL_TIMEOUT {
            true => (self.slow_for + counted).min(2 * SLOW_AFTER),
            false => self.slow_for.saturating_sub(counted),
        };
        let Some(width) = self.width_bytes else {
            return;
        };
        let width = if took < QUICK {
            width + exchange.bytes
        } else if took > SLUGGISH {
            WIDTH_BYTES_MIN.max(width.saturating_sub(exchange.bytes / 2))
        } else {
            width
        };
        self.width_bytes = Some(width);
        self.earned += exchange.bytes / 2;
        if let Some(period) = &mut self.period {
            period.taken_bytes += exchange.bytes;
        }
        if width >= WIDTH_BYTES_MAX {
            *self = Self::default();
        }
    }

    /// Takes in the state of a move that may slow its guest, which has `written` this much and is `lag_bytes` ahead.
    pub(super) fn observe(&mut self, written: u64, lag_bytes: u64, is_stalled: bool, now: Instant) {
        if self.width_bytes.is_none() && self.is_slow() && lag_bytes >= OUTRUN_BYTES {
            (self.width_bytes, self.earned) = (Some(WIDTH_BYTES_MIN), written);
        }
        let Some(width) = self.width_bytes else {
            return;
        };
        // A guest saves nothing up, and does not pay later for what it wrote while it was free to.
        self.earned = self.earned.min(written + width);
        if is_stalled || lag_bytes <= width {
            self.earned = self.earned.max(written);
        }
        if let Some(ended) = self.period.take_if(|it| now >= it.began + HEADWAY_PERIOD) {
            self.cannot_converge = ended.has_stalled && written - ended.written > ended.taken_bytes;
        }
        let period = self.period.get_or_insert(Period {
            began: now,
            written,
            taken_bytes: 0,
            has_stalled: false,
        });
        period.has_stalled |= is_stalled;
    }

    pub(super) fn is_slow(&self) -> bool {
        self.slow_for >= SLOW_AFTER || self.width_bytes.is_some()
    }

    /// Whether even the narrowest stream stalls so often that the guest outruns it.
    pub(super) fn cannot_converge(&self) -> bool {
        self.cannot_converge
    }

    /// Returns the most that may be in flight, and that the guest's window may be.
    pub(super) fn width_bytes(&self) -> u64 {
        self.width_bytes.unwrap_or(u64::MAX)
    }

    /// Returns the most data that one frame may have.
    pub(super) fn frame_bytes(&self) -> u64 {
        1 << (self.width_bytes() / 4).ilog2()
    }

    /// Returns the lowest limit that the guest may be given. A guest that is beyond its narrowed window is not
    /// stopped, but may write one byte for every two that the destination takes.
    pub(super) fn least_limit(&self) -> u64 {
        self.earned
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn acknowledge(peer: &mut SlowPeer, count: u32, millis: u64) {
        let took = Duration::from_millis(millis);
        let exchange = Exchange {
            bytes: 8 << 10,
            bytes_ahead: 0,
            took,
            since_last: took,
        };
        (0..count).for_each(|_| peer.acknowledged(exchange, Duration::ZERO));
    }

    fn narrowed(now: Instant) -> SlowPeer {
        let mut peer = SlowPeer::default();
        acknowledge(&mut peer, 5, 1000);
        peer.observe(32 << 20, 32 << 20, false, now);
        peer
    }

    #[test]
    fn neither_one_long_stall_nor_a_slow_drive_under_a_quiet_guest_narrows_a_stream() {
        let mut peer = SlowPeer::default();
        acknowledge(&mut peer, 1, 60_000);
        peer.observe(32 << 20, 32 << 20, false, Instant::now());
        assert!(!peer.is_slow());
        acknowledge(&mut peer, 10, 1000);
        peer.observe(32 << 20, 4096, false, Instant::now());
        assert_eq!((peer.is_slow(), peer.width_bytes()), (true, u64::MAX));
    }

    #[test]
    fn a_guest_that_is_far_ahead_goes_on_at_half_of_the_destinations_rate() {
        let mut peer = narrowed(Instant::now());
        acknowledge(&mut peer, 10, 400);
        assert_eq!(peer.width_bytes(), WIDTH_BYTES_MIN);
        assert_eq!(peer.least_limit(), (32 << 20) + (40 << 10));
    }

    #[test]
    fn a_move_that_stalls_and_is_outrun_says_so_until_its_destination_recovers() {
        let now = Instant::now();
        let mut peer = narrowed(now);
        acknowledge(&mut peer, 30, 1000);
        peer.observe(40 << 20, 0, true, now + HEADWAY_PERIOD / 2);
        assert!(!peer.cannot_converge());
        peer.observe(48 << 20, 0, false, now + HEADWAY_PERIOD);
        assert!(peer.cannot_converge());
        acknowledge(&mut peer, 512, 1);
        assert!(!peer.cannot_converge() && !peer.is_slow());
    }
}
