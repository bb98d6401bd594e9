//! The sender's end of a stream's [lanes](crate::protocol::lane).
//!
//! Lanes are opened when the stream becomes fast, and closed when it has been slow for a while. So a
//! slow or idle stream has only its own connection and thread. The constants are judgements.

use std::cell::{Cell, RefCell};
use std::convert::Infallible;
use std::io;
use std::pin::pin;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures_util::future::try_join_all;
use tokio::io::AsyncWrite;
use tokio::sync::{Notify, mpsc, oneshot};
use tokio::time::sleep;

use crate::pacing::bytes_in;
use crate::protocol::lane::{LANES, LaneId, StreamId};
use crate::protocol::message::{Frame, Message};
use crate::protocol::wire::FrameWriter;

/// A smaller payload is sent sooner by the stream's own thread than by waking another. It still
/// counts as large if it is enough by itself to make the stream fast.
const PAYLOAD_BYTES_MIN: u64 = 64 << 10;
/// By default a stream is fast if it sends this much in large payloads within [`FAST_PERIOD`]. That
/// is 2.7 Gb/s, or about a quarter of what one connection can carry.
const FAST_BYTES: u64 = 16 << 20;
const FAST_PERIOD: Duration = Duration::from_millis(50);
/// Lanes are closed once the stream has not been fast for this long.
const CLOSE_AFTER: Duration = Duration::from_secs(2);
/// How many payloads may wait for one lane's thread.
const QUEUED_PAYLOADS_MAX: usize = 4;

/// What a stream needs from the agent in order to open lanes.
pub trait LaneDialer {
    /// Connects to the stream's peer, has it accept the lane `id`, and then calls
    /// [`OutgoingLane::run`] on a thread of its own. It returns that call's result.
    fn run_lane(&self, id: LaneId, lane: OutgoingLane) -> impl Future<Output = io::Result<()>>;
}

/// The work of one lane's thread at the sender.
#[derive(Debug)]
pub struct OutgoingLane {
    payloads: mpsc::Receiver<(u64, Vec<Bytes>)>,
    started: oneshot::Sender<()>,
    /// Its sender is dropped when the lane must end, even in the middle of a write.
    closed: oneshot::Receiver<Infallible>,
}

impl OutgoingLane {
    /// Sends payloads on `connection`, until the stream closes the lane or ends.
    pub async fn run(mut self, connection: impl AsyncWrite + Unpin) -> io::Result<()> {
        self.started.send(()).ok();
        let mut writer = FrameWriter::new(connection);
        let sending = async {
            while let Some((frame_number, payload)) = self.payloads.recv().await {
                writer.write(&frame_number, &payload).await?;
            }
            Ok(())
        };
        tokio::select! {
            biased;
            _ = self.closed => Ok(()),
            result = sending => result,
        }
    }
}

#[derive(Clone)]
struct OpenLane {
    index: u8,
    payloads: mpsc::Sender<(u64, Vec<Bytes>)>,
}

/// The lanes of one stream. The stream passes every frame through [`Lanes::divert`] and every
/// acknowledgement to [`Lanes::acknowledged`], while [`Lanes::maintain`] runs beside them.
pub(super) struct Lanes {
    stream: StreamId,
    /// The stream is fast if it sends this much in large payloads within [`FAST_PERIOD`].
    fast_bytes: u64,
    /// The lanes that take new payloads, with the one that was used longest ago first.
    open: RefCell<Vec<OpenLane>>,
    sent_frames: Cell<u64>,
    acknowledged_frames: Cell<u64>,
    /// The lanes are empty once this many frames have been acknowledged.
    empty_after_frames: Cell<u64>,
    /// When the current measurement of the rate began, and the bytes since then.
    period: Cell<(Instant, u64)>,
    fast_at: Cell<Instant>,
    is_fast: Notify,
}

impl Lanes {
    /// Lanes will open above `bytes_per_second`, or above the default rate if that is `None`.
    pub(super) fn new(stream: StreamId, bytes_per_second: Option<u64>, now: Instant) -> Self {
        let fast_bytes = bytes_per_second.map_or(FAST_BYTES, |rate| bytes_in(FAST_PERIOD, rate));
        Self {
            stream,
            fast_bytes: fast_bytes.max(1),
            open: RefCell::default(),
            sent_frames: 0.into(),
            acknowledged_frames: 0.into(),
            empty_after_frames: 0.into(),
            period: (now, 0).into(),
            fast_at: now.into(),
            is_fast: Notify::new(),
        }
    }

    /// Gives the payload of the stream's next frame to a lane, if that is worthwhile. Returns what
    /// must be written to the stream's own connection, and how many bytes the lane has taken.
    pub(super) async fn divert(&self, frame: Frame) -> io::Result<(Frame, u64)> {
        let number = self.sent_frames.replace(self.sent_frames.get() + 1);
        let bytes = frame.payload_bytes();
        let lane = (bytes >= PAYLOAD_BYTES_MIN.min(self.fast_bytes)).then(|| {
            self.measure(bytes, Instant::now());
            self.choose()
        });
        match (frame.message, lane.flatten()) {
            (Message::Blocks(spans), Some(OpenLane { index, payloads })) => {
                self.empty_after_frames.set(number + 1);
                let sent = payloads.send((number, frame.payload)).await;
                sent.or(Err(io::ErrorKind::BrokenPipe))?;
                Ok((Message::BlocksOnLane { spans, index }.into(), bytes))
            }
            (message, _) => Ok((Frame { message, ..frame }, 0)),
        }
    }

    /// Records that the peer has acknowledged another frame.
    pub(super) fn acknowledged(&self) {
        self.acknowledged_frames.update(|frames| frames + 1);
    }

    /// Opens and closes lanes as the stream's rate changes. It fails if an open lane fails.
    pub(super) async fn maintain(&self, dialer: &impl LaneDialer) -> io::Result<Infallible> {
        loop {
            self.is_fast.notified().await;
            let lanes = try_join_all((0..LANES).map(|index| self.run_lane(dialer, index)));
            tokio::select! {
                Err(error) = lanes => return Err(error),
                () = self.drain_when_slow() => {}
            }
        }
    }

    /// Opens one lane, which stays open until this future is dropped. A lane that cannot be opened
    /// is not an error, because the stream works without it.
    async fn run_lane(&self, dialer: &impl LaneDialer, index: u8) -> io::Result<()> {
        let id = LaneId {
            stream: self.stream,
            index,
        };
        loop {
            let (sender, payloads) = mpsc::channel(QUEUED_PAYLOADS_MAX);
            let (started, has_started) = oneshot::channel();
            let (_keep_open, closed) = oneshot::channel();
            let lane = OutgoingLane {
                payloads,
                started,
                closed,
            };
            let mut running = pin!(dialer.run_lane(id, lane));
            tokio::select! {
                Ok(()) = has_started => {
                    let payloads = sender.clone();
                    self.open.borrow_mut().push(OpenLane { index, payloads });
                    return running.await.and(Err(io::ErrorKind::BrokenPipe.into()));
                }
                _ = &mut running => sleep(CLOSE_AFTER).await,
            }
        }
    }

    /// Returns once the stream is slow, no lane takes payloads, and the peer has all that they took.
    async fn drain_when_slow(&self) {
        loop {
            sleep(CLOSE_AFTER / 4).await;
            if self.fast_at.get().elapsed() < CLOSE_AFTER {
                continue;
            }
            loop {
                self.open.borrow_mut().clear();
                if self.acknowledged_frames.get() >= self.empty_after_frames.get() {
                    return;
                }
                sleep(FAST_PERIOD).await;
            }
        }
    }

    fn measure(&self, bytes: u64, now: Instant) {
        let (mut started, mut sent_bytes) = self.period.get();
        if now > started + FAST_PERIOD {
            (started, sent_bytes) = (now, 0);
        }
        if sent_bytes + bytes < self.fast_bytes {
            self.period.set((started, sent_bytes + bytes));
        } else {
            self.period.set((now, 0));
            self.fast_at.set(now);
            self.is_fast.notify_waiters();
        }
    }

    /// Returns the open lane with the shortest queue. Lanes with equal queues take turns.
    fn choose(&self) -> Option<OpenLane> {
        let mut open = self.open.borrow_mut();
        let queued = |lane: &OpenLane| QUEUED_PAYLOADS_MAX - lane.payloads.capacity();
        let best = (0..open.len()).min_by_key(|&place| queued(&open[place]))?;
        open[best..].rotate_left(1);
        open.last().cloned()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::protocol::error::ProtocolError;
    use crate::receiver::lanes::{JoinedLanes, LaneTable};

    /// Connects lanes in memory. Each is cut when `cut` is notified.
    #[derive(Default)]
    struct Network {
        table: LaneTable,
        cut: Notify,
    }

    impl LaneDialer for Network {
        async fn run_lane(&self, id: LaneId, lane: OutgoingLane) -> io::Result<()> {
            let incoming = self.table.join(id).ok_or(io::ErrorKind::NotFound)?;
            // Buffers of different sizes make the lanes run at different speeds.
            let (near, far) = tokio::io::duplex(1024 << (3 * id.index));
            let receiving = tokio::spawn(incoming.run(far));
            let mut sending = pin!(lane.run(near));
            tokio::select! {
                result = &mut sending => return result,
                () = self.cut.notified() => receiving.abort(),
            }
            sending.await
        }
    }

    fn stream(key: u8) -> StreamId {
        StreamId::of(&[key; 32])
    }

    /// Sends a frame whose payload is all `mark`, and returns the lane that took it.
    async fn send(lanes: &Lanes, mark: u8) -> io::Result<Option<u8>> {
        let frame = Frame {
            message: Message::Blocks(Vec::new()),
            payload: vec![vec![mark; 64 << 10].into()],
        };
        Ok(match lanes.divert(frame).await?.0.message {
            Message::BlocksOnLane { index, .. } => Some(index),
            _ => None,
        })
    }

    /// Runs `test` on a stream whose lanes are all open. It fails if the lanes end the stream.
    async fn with_lanes(
        test: impl AsyncFnOnce(&Lanes, JoinedLanes<'_>, &Network),
    ) -> io::Result<()> {
        let network = Network::default();
        let joined = network.table.open(stream(1));
        let lanes = Lanes::new(stream(1), None, Instant::now());
        let testing = async {
            lanes.measure(FAST_BYTES, lanes.period.get().0);
            while lanes.open.borrow().len() < LANES.into() {
                tokio::task::yield_now().await;
            }
            test(&lanes, joined, &network).await;
        };
        tokio::select! {
            biased;
            Err(error) = lanes.maintain(&network) => Err(error),
            () = testing => Ok(()),
        }
    }

    #[tokio::test]
    async fn payloads_are_spread_over_the_lanes_and_rejoin_their_frames() {
        let result = with_lanes(async |lanes, mut joined, _| {
            let mut used = Vec::new();
            for mark in 0..24 {
                used.push(send(lanes, mark).await.unwrap().unwrap());
            }
            assert!((0..LANES).all(|index| used.contains(&index)));
            for (mark, index) in (0..24).zip(used) {
                let payload = joined.payload(index, mark.into()).await.unwrap();
                assert!(payload == vec![mark; 64 << 10]);
            }
        });
        result.await.unwrap();
    }

    #[tokio::test]
    async fn a_payload_is_refused_for_any_frame_but_its_own() {
        let result = with_lanes(async |lanes, mut joined, _| {
            let index = send(lanes, 0).await.unwrap().unwrap();
            for index in [index, LANES] {
                let error = joined.payload(index, 1).await.unwrap_err();
                let error = error.downcast::<ProtocolError>().unwrap();
                assert!(matches!(error, ProtocolError::MissingFromLane));
            }
        });
        result.await.unwrap();
    }

    #[tokio::test]
    async fn a_lane_that_is_cut_ends_the_stream() {
        let result = with_lanes(async |lanes, _joined, network| {
            network.cut.notify_one();
            while send(lanes, 0).await.is_ok() {}
            std::future::pending().await
        });
        result.await.unwrap_err();
    }

    #[tokio::test]
    async fn a_slow_stream_closes_its_lanes_but_only_once_they_are_empty() {
        let result = with_lanes(async |lanes, mut joined, _| {
            let index = send(lanes, 0).await.unwrap().unwrap();
            let lane = lanes.choose().unwrap().payloads;
            while lanes.choose().is_some() {
                sleep(FAST_PERIOD).await;
            }
            assert_eq!(send(lanes, 1).await.unwrap(), None);
            assert!(!lane.is_closed());
            joined.payload(index, 0).await.unwrap();
            lanes.acknowledged();
            lane.closed().await;
        });
        result.await.unwrap();
    }

    #[tokio::test]
    async fn a_lane_joins_only_its_own_stream_and_ends_with_it() {
        let table = LaneTable::default();
        let id = |key, index| LaneId::new(&[key; 32], index);
        let joined = table.open(stream(1));
        assert!(table.join(id(2, 0)).is_none() && table.join(id(1, LANES)).is_none());
        let lane = table.join(id(1, 0)).unwrap();
        drop(joined);
        let (_silent, connection) = tokio::io::duplex(1);
        lane.run(connection).await;
        assert!(table.join(id(1, 0)).is_none());
    }
}
