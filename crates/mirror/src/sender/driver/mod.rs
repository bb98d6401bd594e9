//! Runs an [`Outbound`] on a connection, with a thread to itself.
//!
//! Four loops share it: one plans turns, one writes frames in order, one reads replies, and one
//! settles checkpoints. The first to fail ends the stream.

mod budget;
mod control;

use std::cell::{Cell, RefCell};
use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use tidewater_ownership::{DiskRecord, Position};
use tidewater_volume::{crash, unblock};
use tokio::io::{AsyncRead, AsyncWrite, BufReader};
use tokio::sync::{Notify, mpsc, oneshot, watch};
use tokio::task::JoinHandle;

use self::budget::Budget;
pub use self::budget::Route;
use self::control::ControlLoop;
use crate::protocol::error::ProtocolError;
use crate::protocol::message::{Frame, Message, ReceiverHello, Reply};
use crate::protocol::wire::{FRAME_BYTES_MAX, FrameReader, FrameWriter};
use crate::sender::error::Error;
use crate::sender::handle::{Mirror, Purpose};
use crate::sender::planner::Outbound;

/// A connection that is silent for this long is given up for a new one.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(10);
/// By then a stream has been through its first checkpoint.
const ESTABLISHED_AFTER: Duration = Duration::from_millis(1500);

enum Queued {
    Ready(Frame),
    /// With what its links were charged for it, unless it has yet to wait for them.
    Reading(JoinHandle<io::Result<Frame>>, Option<u64>),
}

struct Stream<'a> {
    mirror: &'a Mirror,
    outbound: RefCell<Outbound>,
    budget: Budget<'a>,
    started: Instant,
    /// When the peer last said that it is there, and waiting for its disk.
    busy_at: Cell<Instant>,
    /// A reply has come.
    replied: Notify,
    cas_result: RefCell<Option<oneshot::Sender<DiskRecord>>>,
}

impl Mirror {
    /// Runs one stream until it fails, or has brought a verdict. No other may be running.
    pub async fn send(
        &self,
        connection: impl AsyncRead + AsyncWrite,
        route: &impl Route,
    ) -> Result<(), Error> {
        let (reader, writer) = tokio::io::split(connection);
        let mut replies = FrameReader::new(BufReader::new(reader), FRAME_BYTES_MAX);
        let first = tokio::time::timeout(SILENCE_TIMEOUT, replies.read())
            .await
            .map_err(io::Error::from)?;
        let mut hello = match first?.0 {
            Reply::Hello(hello) => hello,
            other => return Err(failure(other)),
        };
        hello.bytes_received = hello.bytes_received.max(self.stats.lock().bytes_sent);
        let is_standby = self.purpose == Purpose::Standby;
        let outbound = Outbound::open(&self.volume, self.peer, is_standby, &hello, Instant::now())?;
        outbound.tracker().run_in_background()?;
        self.record_hello(&hello);

        let stream = Stream {
            mirror: self,
            outbound: outbound.into(),
            budget: Budget::new(self, route),
            started: Instant::now(),
            busy_at: Instant::now().into(),
            replied: Notify::new(),
            cas_result: None.into(),
        };
        // Bounded by the flight.
        let (queue, queued) = mpsc::unbounded_channel();
        let (saved, to_complete) = watch::channel(0);
        tokio::select! {
            result = stream.read_replies(replies, &saved) => result,
            Err(error) = ControlLoop::new(&stream, &queue).run() => Err(error),
            Err(error) = stream.write_frames(FrameWriter::new(writer), queued) => Err(error.into()),
            Err(error) = stream.complete_checkpoints(to_complete) => Err(error.into()),
        }
    }

    fn record_hello(&self, hello: &ReceiverHello) {
        let mut stats = self.stats.lock();
        if hello.durable < stats.durable {
            // The standby has been rolled back, and nothing measures the age of its older point.
            stats.as_of = None;
        }
        stats.durable = hello.durable;
        stats.open_id = hello.open_id;
        stats.has_point = Some(hello.point.is_some());
    }
}

/// Gives a command's result to its caller. A caller that has timed out or was cancelled no longer
/// wants the result, which is not an error of the stream.
fn respond<T>(caller: oneshot::Sender<T>, result: T) {
    caller.send(result).ok();
}

fn failure(reply: Reply) -> Error {
    match reply {
        Reply::Fenced => Error::Fenced,
        Reply::Failed(reason) => Error::PeerFailed(reason.chars().take(500).collect()),
        _ => ProtocolError::UnexpectedReply.into(),
    }
}

impl Stream<'_> {
    async fn write_frames(
        &self,
        mut writer: FrameWriter<impl AsyncWrite + Unpin>,
        mut queue: mpsc::UnboundedReceiver<Queued>,
    ) -> io::Result<Infallible> {
        loop {
            let (frame, charged) = match queue.recv().await.ok_or(io::ErrorKind::BrokenPipe)? {
                Queued::Ready(frame) => {
                    // Trims have no payload, but a flood of them fills a link like any other.
                    if matches!(frame.message, Message::Blocks(_)) {
                        self.budget.wait_to_send().await;
                    }
                    (frame, 0)
                }
                Queued::Reading(reading, Some(charged)) => (reading.await??, charged),
                Queued::Reading(reading, None) => {
                    let frame = reading.await??;
                    self.budget.wait_to_send().await;
                    (frame, 0)
                }
            };
            self.outbound.borrow_mut().sending(Instant::now());
            let bytes = writer.write(&frame.message, &frame.payload).await?;
            if self.cas_result.borrow().is_some() && queue.is_empty() {
                crash::point("source-after-go");
            }
            self.outbound
                .borrow()
                .peer_tracker()
                .backlog()
                .count_sent(bytes);
            self.budget.charge_frame(bytes, charged);
        }
    }

    async fn read_replies(
        &self,
        mut replies: FrameReader<impl AsyncRead + Unpin>,
        saved: &watch::Sender<u64>,
    ) -> Result<(), Error> {
        loop {
            match replies.read().await?.0 {
                Reply::Applied { differing, durable } => {
                    self.outbound
                        .borrow_mut()
                        .applied(&differing, Instant::now())?;
                    self.record_peer_position(durable);
                }
                Reply::Saved {
                    checkpoint,
                    durable,
                } => {
                    self.outbound.borrow_mut().saved(checkpoint);
                    saved.send_replace(checkpoint);
                    self.mirror.has_failed.store(false, Relaxed);
                    self.record_peer_position(durable);
                    // A stream that fails at every sync gets nowhere, however much it applies.
                    self.mirror.stats.lock().heard_at = Instant::now();
                }
                Reply::Busy => self.busy_at.set(Instant::now()),
                Reply::DevicePressure(is_under_pressure) => self
                    .budget
                    .peer_device
                    .set_under_pressure(is_under_pressure),
                Reply::CasResult(record) => {
                    let cas_result = self
                        .cas_result
                        .take()
                        .ok_or(ProtocolError::UnexpectedReply)?;
                    respond(cas_result, *record);
                    return Ok(());
                }
                other => {
                    self.mirror.has_failed.store(true, Relaxed);
                    return Err(failure(other));
                }
            }
            self.replied.notify_one();
        }
    }

    async fn complete_checkpoints(
        &self,
        mut saved: watch::Receiver<u64>,
    ) -> io::Result<Infallible> {
        loop {
            saved.changed().await.map_err(io::Error::other)?;
            let number = *saved.borrow_and_update();
            let (tracker, peer_tracker) = {
                let outbound = self.outbound.borrow();
                (
                    Arc::clone(outbound.tracker()),
                    Arc::clone(outbound.peer_tracker()),
                )
            };
            unblock(move || tracker.complete_checkpoint(&peer_tracker, number)).await?;
        }
    }

    /// Whether mere answers count as contact. A peer whose every sync fails must be given up.
    fn is_established(&self) -> bool {
        self.started.elapsed() > ESTABLISHED_AFTER && !self.mirror.has_failed.load(Relaxed)
    }

    fn record_peer_position(&self, durable: Position) {
        let is_caught_up = self.mirror.status.borrow().is_caught_up;
        let mut stats = self.mirror.stats.lock();
        stats.durable = durable;
        if is_caught_up || self.is_established() {
            stats.heard_at = Instant::now();
        }
    }
}
