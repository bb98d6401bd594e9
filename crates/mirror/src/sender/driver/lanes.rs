//! Decides how many [lanes](crate::protocol::lane) a stream has, and which frames go on them.
//!
//! Lanes are opened as the stream becomes fast, and closed when it has been slow for a while. So a
//! slow or idle stream has only its own connection and thread. The constants are judgements, except where
//! they name `journal/lanes-that-write.md`.

use std::cell::Cell;
use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::TryStreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::sync::{oneshot, watch};
use tokio::time::sleep;

use super::lane::{Jobs, OutgoingLane};
use crate::pacing::bytes_in;
use crate::protocol::lane::{LANES_MAX, LaneId, StreamId};

/// A smaller payload is sent sooner by the stream's own thread than by waking another. It still
/// counts as large if it is enough by itself to make the stream fast.
const PAYLOAD_BYTES_MIN: u64 = 64 << 10;
/// By default a stream is fast if it sends this much in large payloads within [`FAST_PERIOD`]. That
/// is 2.7 Gb/s, or about a quarter of what one connection can carry.
const FAST_BYTES: u64 = 16 << 20;
const FAST_PERIOD: Duration = Duration::from_millis(50);
/// A fast stream has a lane for this much of its rate. That is about half of what one can read and send, so
/// a stream that its lanes hold back gets more (`journal/lanes-that-write.md`).
const LANE_BYTES_PER_SECOND: u64 = 400_000_000;
const LANES_MIN: u8 = 4;
/// A stream gets no more than this many for its link's rate alone, because its drive may be slower.
const UNPROVEN_LANES_MAX: u8 = 8;
/// Lanes that compress are several times slower, and a write that a guest waits for should find several idle.
const SPARE_LANES_MIN: u8 = 8;
/// A smaller copy would be over before lanes had paid for their handshakes.
const LARGE_COPY_BYTES: u64 = 64 << 20;
/// Lanes are closed once the stream has not been fast for this long.
const CLOSE_AFTER: Duration = Duration::from_secs(2);
/// After a lane has ended, the peer has this long to acknowledge its frames, or to say why it cannot.
const LAST_WORD_TIME: Duration = Duration::from_millis(200);

/// What a stream needs from the agent in order to open lanes.
pub trait LaneDialer {
    /// Connects to the stream's peer, has it accept the lane `id`, and then calls
    /// [`OutgoingLane::run`] on a thread of its own. It returns that call's result.
    fn run_lane(&self, id: LaneId, lane: OutgoingLane) -> impl Future<Output = io::Result<()>>;
}

/// The lanes of one stream. The stream offers them every frame with [`Lanes::take`], and tells them of
/// every acknowledgement, while [`Lanes::maintain`] runs beside it.
pub(super) struct Lanes {
    stream: StreamId,
    pub jobs: Arc<Jobs>,
    /// The stream is fast if it sends this much in large payloads within [`FAST_PERIOD`].
    fast_bytes: u64,
    /// How many lanes there should be. While this is zero, those that are open take no new frames.
    wanted: watch::Sender<u8>,
    open: Cell<u8>,
    acknowledged_frames: Cell<u64>,
    /// The lanes are empty once this many frames have been acknowledged.
    empty_after_frames: Cell<u64>,
    /// When the current measurement of the rate began, and the bytes since then.
    period: Cell<(Instant, u64)>,
    fast_at: Cell<Instant>,
    has_copied: Cell<bool>,
}

impl Lanes {
    /// Lanes will open above `bytes_per_second`, or above the default rate if that is `None`.
    pub(super) fn new(
        stream: StreamId,
        jobs: Arc<Jobs>,
        bytes_per_second: Option<u64>,
        now: Instant,
    ) -> Self {
        let fast_bytes = bytes_per_second.map_or(FAST_BYTES, |rate| bytes_in(FAST_PERIOD, rate));
        Self {
            stream,
            jobs,
            fast_bytes: fast_bytes.max(1),
            wanted: watch::Sender::new(0),
            open: 0.into(),
            acknowledged_frames: 0.into(),
            empty_after_frames: 0.into(),
            period: (now, 0).into(),
            fast_at: now.into(),
            has_copied: false.into(),
        }
    }

    /// Returns how many lanes take new frames.
    pub(super) fn count(&self) -> u8 {
        self.open.get().min(*self.wanted.borrow())
    }

    /// Returns whether a frame with a payload of `bytes`, which is the last of `frames`, is to go on a lane.
    /// The lanes then stay open until it has been acknowledged.
    pub(super) fn take(&self, bytes: u64, frames: u64) -> bool {
        let is_taken = self.is_large(bytes) && self.count() > 0;
        if is_taken {
            self.empty_after_frames.set(frames);
        }
        is_taken
    }

    /// Records that the peer has acknowledged this many frames in all.
    pub(super) fn acknowledged(&self, frames: u64) {
        self.acknowledged_frames.set(frames);
    }

    /// Counts a payload of `bytes` that is being sent, on any connection.
    pub(super) fn measure(&self, bytes: u64, now: Instant) {
        if !self.is_large(bytes) {
            return;
        }
        let (mut started, mut sent_bytes) = self.period.get();
        if now > started + FAST_PERIOD {
            (started, sent_bytes) = (now, 0);
        }
        if sent_bytes + bytes < self.fast_bytes {
            self.period.set((started, sent_bytes + bytes));
        } else {
            self.period.set((now, 0));
            self.fast_at.set(now);
            self.want(LANES_MIN);
        }
    }

    /// Records that blocks are about to be copied, with `bytes_remaining` to go. The first time, a large copy
    /// whose links are known to be fast gets its lanes without having to prove its rate.
    pub(super) fn note_copying(
        &self,
        bytes_remaining: impl FnOnce() -> u64,
        link_bytes_per_second: Option<u64>,
        now: Instant,
    ) {
        if !self.has_copied.replace(true)
            && let Some(rate) = link_bytes_per_second
            && bytes_in(FAST_PERIOD, rate) >= self.fast_bytes
            && bytes_remaining() >= LARGE_COPY_BYTES
        {
            self.fast_at.set(now);
            self.want(lanes_for(rate).min(UNPROVEN_LANES_MAX));
        }
    }

    /// Adds lanes to a fast stream, if its rate calls for more or it `needs_spare` ones.
    pub(super) fn keep_up_with(&self, bytes_per_second: u64, needs_spare: bool) {
        if self.count() > 0 {
            let least = if needs_spare { SPARE_LANES_MIN } else { 0 };
            self.want(lanes_for(bytes_per_second).max(least));
        }
    }

    /// Opens and closes lanes as the stream's rate changes. It fails if a lane has lost a frame.
    pub(super) async fn maintain(&self, dialer: &impl LaneDialer) -> io::Result<Infallible> {
        loop {
            self.until_wanted(0).await;
            let lanes = (0..LANES_MAX).map(|index| self.keep_open(dialer, index));
            let mut lanes = FuturesUnordered::from_iter(lanes);
            tokio::select! {
                Err(error) = lanes.try_next() => return Err(error),
                () = self.drain_when_slow() => self.open.set(0),
            }
        }
    }

    /// Keeps one lane open from when it is wanted until this future is dropped. A lane that cannot be
    /// opened is not an error, because the stream works without it.
    async fn keep_open(&self, dialer: &impl LaneDialer, index: u8) -> io::Result<Infallible> {
        self.until_wanted(index).await;
        let stream = self.stream;
        loop {
            let (started, has_started) = oneshot::channel();
            let (_keep_open, closed) = oneshot::channel();
            let lane = OutgoingLane {
                jobs: Arc::clone(&self.jobs),
                started,
                closed,
            };
            let running = dialer.run_lane(LaneId { stream, index }, lane);
            let is_open = Cell::new(false);
            let (result, ()) = tokio::join!(running, async {
                is_open.set(has_started.await.is_ok());
                self.open.update(|open| open + u8::from(is_open.get()));
            });
            if is_open.get() {
                self.open.update(|open| open - 1);
                let frames = self.empty_after_frames.get();
                sleep(LAST_WORD_TIME).await;
                if self.acknowledged_frames.get() < frames {
                    return result.and(Err(io::ErrorKind::BrokenPipe.into()));
                }
            }
            // Only the first lane goes on asking a peer that takes none.
            sleep(CLOSE_AFTER).await;
            while index > 0 && self.open.get() == 0 {
                sleep(CLOSE_AFTER).await;
            }
        }
    }

    /// Returns once the stream is slow, no lane takes frames, and the peer has all that they took.
    async fn drain_when_slow(&self) {
        loop {
            sleep(CLOSE_AFTER / 4).await;
            if self.fast_at.get().elapsed() >= CLOSE_AFTER {
                self.wanted.send_replace(0);
                if self.acknowledged_frames.get() >= self.empty_after_frames.get() {
                    return;
                }
            }
        }
    }

    async fn until_wanted(&self, index: u8) {
        let mut wanted = self.wanted.subscribe();
        let waited = wanted.wait_for(|wanted| *wanted > index).await;
        waited.expect("the sender is a field of this value");
    }

    fn want(&self, count: u8) {
        if count > *self.wanted.borrow() {
            self.wanted.send_replace(count);
        }
    }

    fn is_large(&self, bytes: u64) -> bool {
        bytes >= PAYLOAD_BYTES_MIN.min(self.fast_bytes)
    }
}

fn lanes_for(bytes_per_second: u64) -> u8 {
    let count = u8::try_from(bytes_per_second.div_ceil(LANE_BYTES_PER_SECOND));
    count.unwrap_or(u8::MAX).clamp(LANES_MIN, LANES_MAX)
}
