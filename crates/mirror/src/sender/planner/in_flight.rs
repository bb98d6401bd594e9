//! The frames that have been planned and not yet applied by the peer, and how fast that goes.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use tidewater_volume::StandbyProgress;

use crate::pacing::bytes_in;

/// How much time's worth of data to keep in flight, beyond the round trip. It covers a read here
/// and a write over there; more would only make the guest's writes queue.
const PIPELINE_TIME: Duration = Duration::from_millis(40);
const BYTES_MIN: u64 = 4 << 20;
const BYTES_MAX: u64 = 48 << 20;
const FRAMES_MAX: usize = 1024;
/// The rate is the best of this many periods, so that one slow moment doesn't shrink the flight.
const PERIODS: usize = 5;
const PERIOD: Duration = Duration::from_millis(50);

/// What it means when a frame has been applied.
#[derive(Clone, Copy, Debug)]
pub(crate) enum AckAction {
    Nothing,
    /// The guest's writes have arrived, up to this much of `Backpressure::written`.
    Writes {
        cost_bytes: u64,
    },
    CopyBatch,
    Checkpoint,
    Comparison,
    /// If the point is durable, the standby has all that was acknowledged before `as_of`.
    Point {
        progress: StandbyProgress,
        as_of: Option<Instant>,
    },
    Prepared,
}

#[derive(Debug)]
struct Entry {
    bytes: u64,
    action: AckAction,
    sent_at: Option<Instant>,
}

#[derive(Debug)]
pub(crate) struct InFlight {
    entries: VecDeque<Entry>,
    /// How many of the entries have been handed to the socket.
    sent: usize,
    bytes: u64,
    planned: u64,
    acknowledged_at: Instant,
    round_trip: Duration,
    periods: [u64; PERIODS],
    period_started: Instant,
}

impl InFlight {
    pub(crate) fn new(now: Instant) -> Self {
        Self {
            entries: VecDeque::new(),
            sent: 0,
            bytes: 0,
            planned: 0,
            acknowledged_at: now,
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

    pub(crate) fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub(crate) fn has_room(&self) -> bool {
        self.bytes < self.bytes_max() && self.entries.len() < FRAMES_MAX
    }

    pub(crate) fn bytes_max(&self) -> u64 {
        bytes_in(PIPELINE_TIME + self.round_trip, self.bytes_per_second())
            .clamp(BYTES_MIN, BYTES_MAX)
    }

    /// The shortest so far.
    pub(crate) fn round_trip(&self) -> Duration {
        self.round_trip
    }

    /// The best recent rate.
    pub(crate) fn bytes_per_second(&self) -> u64 {
        let best = self.periods.iter().max().copied().unwrap_or(0);
        best * 1000 / u64::from(PERIOD.subsec_millis())
    }

    /// How long the peer has left a frame unanswered.
    pub(crate) fn silence(&self, now: Instant) -> Duration {
        let sent_at = self.entries.front().and_then(|entry| entry.sent_at);
        sent_at.map_or(Duration::ZERO, |at| {
            now.saturating_duration_since(at.max(self.acknowledged_at))
        })
    }

    pub(crate) fn plan(&mut self, bytes: u64, action: AckAction) {
        self.entries.push_back(Entry {
            bytes,
            action,
            sent_at: None,
        });
        self.bytes += bytes;
        self.planned += 1;
    }

    /// The next frame is going to the socket. Returns what that frame means.
    pub(crate) fn sending(&mut self, now: Instant) -> AckAction {
        let entry = &mut self.entries[self.sent];
        entry.sent_at = Some(now);
        self.sent += 1;
        entry.action
    }

    /// The oldest frame has been applied. `None` if none was sent.
    pub(crate) fn acknowledge(&mut self, now: Instant) -> Option<AckAction> {
        let sent_at = self.entries.front()?.sent_at?;
        let entry = self.entries.pop_front()?;
        self.sent -= 1;
        self.bytes -= entry.bytes;
        self.acknowledged_at = now;
        self.round_trip = self.round_trip.min(now.saturating_duration_since(sent_at));
        if now >= self.period_started + PERIOD {
            self.periods.rotate_right(1);
            self.periods[0] = 0;
            self.period_started = now;
        }
        self.periods[0] += entry.bytes;
        Some(entry.action)
    }
}
