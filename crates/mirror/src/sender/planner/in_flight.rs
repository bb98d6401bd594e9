//! Tracks the frames that have been planned and not yet acknowledged, and bounds their size.
//!
//! The bound follows the bandwidth-delay product, which is measured from the acknowledgements. The
//! constants are judgements, and were not tuned one by one.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use tidewater_volume::StandbyProgress;

use crate::pacing::bytes_in;

/// Data for this much time is kept in flight, on top of the round trip. It covers a read on the
/// sender and a write on the receiver. More would only make the guest's writes queue.
const PIPELINE_TIME: Duration = Duration::from_millis(40);
/// The least that may be in flight, so that a stream can start before its rate is known.
const BYTES_MIN: u64 = 4 << 20;
/// Bounds the memory of one stream's frames.
const BYTES_MAX: u64 = 48 << 20;
/// At a limited rate, copy batches for at most this long are in flight, on top of the round trip. A receiver can slow a
/// copy only once those fill its socket, and [`BYTES_MIN`] is seconds of a slow link (`journal/races-in-tests.md`).
const LIMITED_COPY_TIME: Duration = Duration::from_millis(130);
const LIMITED_COPY_BYTES_MIN: u64 = 128 << 10;
/// Bounds the number of frames that have little or no payload.
const FRAMES_MAX: usize = 1024;
/// The rate is the best of this many periods, so that one slow moment does not shrink the bound.
const PERIODS: usize = 5;
const PERIOD: Duration = Duration::from_millis(50);

/// What the planner does when the peer acknowledges a frame.
#[derive(Clone, Copy, Debug)]
pub(crate) enum AckAction {
    Nothing,
    /// Record that the guest's writes have arrived, up to this value of `Backpressure::written`.
    Writes {
        cost_bytes: u64,
    },
    /// Close the oldest open copy batch.
    CopyBatch,
    /// Nothing is done on acknowledgement. The pre-sync notes when such a frame is sent.
    Checkpoint,
    /// Ignore the blocks that differ. The peer was only meant to keep them.
    Kept,
    /// Count the result of a verification step.
    Comparison,
    /// Release the guests that wait for `progress`. `as_of` is set if the recovery point is
    /// durable: the standby then has every write that was acknowledged to the guest before that
    /// time.
    Point {
        progress: StandbyProgress,
        as_of: Option<Instant>,
    },
    /// Start the pre-sync.
    Prepared,
}

/// How one frame has fared, from the socket to its acknowledgement.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Exchange {
    pub bytes: u64,
    /// The data that was in flight when the frame was planned.
    pub bytes_ahead: u64,
    pub took: Duration,
    /// The time since the previous acknowledgement.
    pub since_last: Duration,
}

#[derive(Debug)]
struct Entry {
    bytes: u64,
    bytes_ahead: u64,
    action: AckAction,
    sent_at: Option<Instant>,
}

/// The queue of unacknowledged frames, oldest first. Each frame is planned, sent and acknowledged,
/// and all frames go through each of these steps in the same order.
#[derive(Debug)]
pub(crate) struct InFlight {
    entries: VecDeque<Entry>,
    /// How many of the entries have been handed to the socket.
    sent: usize,
    bytes: u64,
    /// A further bound on `bytes`, for a peer that is very slow.
    pub width_bytes: u64,
    /// The part of `bytes` that is in copy batches.
    copy_bytes: u64,
    /// The rate limit of a move, if it has one.
    pub limit_bytes_per_second: Option<u64>,
    planned: u64,
    acknowledged_at: Instant,
    /// The peer's silence up to this time was the sender's own fault.
    excused_at: Instant,
    round_trip: Duration,
    /// The bytes that were acknowledged in each of the last periods, newest first.
    periods: [u64; PERIODS],
    period_started: Instant,
}

impl InFlight {
    pub(crate) fn new(now: Instant) -> Self {
        Self {
            entries: VecDeque::new(),
            sent: 0,
            bytes: 0,
            width_bytes: u64::MAX,
            copy_bytes: 0,
            limit_bytes_per_second: None,
            planned: 0,
            acknowledged_at: now,
            excused_at: now,
            round_trip: Duration::from_secs(1),
            periods: [0; PERIODS],
            period_started: now,
        }
    }

    /// How many frames have been planned in all.
    pub(crate) fn planned(&self) -> u64 {
        self.planned
    }

    /// How many frames the peer has applied in all.
    pub(crate) fn applied(&self) -> u64 {
        self.planned - self.entries.len() as u64
    }

    /// How many frames have gone to the socket in all.
    pub(crate) fn sent(&self) -> u64 {
        self.applied() + self.sent as u64
    }

    /// Returns the data in the frames that the peer has yet to apply.
    pub(crate) fn bytes(&self) -> u64 {
        self.bytes
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    /// Returns whether another planning round may start. That round may exceed the bound.
    pub(crate) fn has_room(&self) -> bool {
        self.bytes < self.bytes_max().min(self.width_bytes) && self.entries.len() < FRAMES_MAX
    }

    /// Returns whether another copy batch may be planned.
    pub(crate) fn has_room_to_copy(&self) -> bool {
        let bound =
            |rate| bytes_in(LIMITED_COPY_TIME + self.round_trip, rate).max(LIMITED_COPY_BYTES_MIN);
        self.has_room()
            && (self.limit_bytes_per_second).is_none_or(|rate| self.copy_bytes < bound(rate))
    }

    pub(crate) fn bytes_max(&self) -> u64 {
        bytes_in(PIPELINE_TIME + self.round_trip, self.bytes_per_second())
            .clamp(BYTES_MIN, BYTES_MAX)
    }

    /// Returns when a frame was last acknowledged, if the bound is reached although the path is short.
    /// A drive is then the stream's bottleneck, and not the time that frames spend on the way.
    pub(crate) fn last_progress_at_full_depth(&self) -> Option<Instant> {
        (!self.has_room() && self.round_trip < PIPELINE_TIME / 8).then_some(self.acknowledged_at)
    }

    /// Returns the shortest time in which a frame has been acknowledged.
    pub(crate) fn round_trip(&self) -> Duration {
        self.round_trip
    }

    /// The best recent rate.
    pub(crate) fn bytes_per_second(&self) -> u64 {
        let best = self.periods.iter().max().copied().unwrap_or(0);
        best * 1000 / u64::from(PERIOD.subsec_millis())
    }

    /// Returns how long the peer has sent no acknowledgement although one is due.
    pub(crate) fn silence(&self, now: Instant) -> Duration {
        let sent_at = self.entries.front().and_then(|entry| entry.sent_at);
        sent_at.map_or(Duration::ZERO, |at| {
            now.saturating_duration_since(at.max(self.acknowledged_at).max(self.excused_at))
        })
    }

    /// Returns how long ago the oldest unacknowledged frame was sent.
    pub(crate) fn oldest_wait(&self, now: Instant) -> Duration {
        let sent_at = self.entries.front().and_then(|entry| entry.sent_at);
        sent_at.map_or(Duration::ZERO, |at| {
            now.saturating_duration_since(at.max(self.excused_at))
        })
    }

    pub(crate) fn excuse_silence(&mut self, now: Instant) {
        self.excused_at = now;
    }

    pub(crate) fn plan(&mut self, bytes: u64, action: AckAction) {
        self.entries.push_back(Entry {
            bytes,
            bytes_ahead: self.bytes,
            action,
            sent_at: None,
        });
        self.bytes += bytes;
        if matches!(action, AckAction::CopyBatch) {
            self.copy_bytes += bytes;
        }
        self.planned += 1;
    }

    /// Records that the next frame is going to the socket, and returns that frame's action.
    pub(crate) fn sending(&mut self, now: Instant) -> AckAction {
        let entry = &mut self.entries[self.sent];
        entry.sent_at = Some(now);
        self.sent += 1;
        entry.action
    }

    /// Removes the oldest frame, and returns its action. Returns `None` if no frame was sent.
    pub(crate) fn acknowledge(&mut self, now: Instant) -> Option<(AckAction, Exchange)> {
        let sent_at = self.entries.front()?.sent_at?;
        let entry = self.entries.pop_front()?;
        let exchange = Exchange {
            bytes: entry.bytes,
            bytes_ahead: entry.bytes_ahead,
            took: now.saturating_duration_since(sent_at.max(self.excused_at)),
            since_last: now.saturating_duration_since(self.acknowledged_at),
        };
        self.sent -= 1;
        self.bytes -= entry.bytes;
        if matches!(entry.action, AckAction::CopyBatch) {
            self.copy_bytes -= entry.bytes;
        }
        self.acknowledged_at = now;
        self.round_trip = self.round_trip.min(now.saturating_duration_since(sent_at));
        if now >= self.period_started + PERIOD {
            self.periods.rotate_right(1);
            self.periods[0] = 0;
            self.period_started = now;
        }
        self.periods[0] += entry.bytes;
        Some((entry.action, exchange))
    }
}
