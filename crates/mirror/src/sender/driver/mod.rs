//! Runs an [`Outbound`] on a connection.
//!
//! Six loops share the stream's own thread. The [`control`] loop plans frames and carries out
//! commands, one loop writes the frames in order, one reads replies, one completes the checkpoints
//! that the peer has saved, one opens and closes [`lanes`], and one looks for the [`bottleneck`]. The first loop to fail ends the
//! stream. They share the planner and the connection with each other, and with a guest's thread, through the
//! [`line`]. None may keep a lock or a `RefCell` across an `await`.
//!
//! The timeouts are judgements, and no promise rests on them.

mod bottleneck;
mod budget;
mod control;
mod lane;
mod lanes;
mod line;
mod read_queue;

use std::cell::{Cell, RefCell};
use std::convert::Infallible;
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use futures_util::future::poll_immediate;
use tidewater_ownership::{DiskRecord, Position};
use tidewater_volume::{crash, unblock};
use tokio::io::{AsyncRead, AsyncWrite, BufReader};
use tokio::sync::{Mutex, mpsc, oneshot, watch};

pub use self::bottleneck::SocketHold;
use self::budget::Budget;
pub use self::budget::Route;
use self::control::ControlLoop;
pub use self::lane::OutgoingLane;
use self::lane::{Job, Jobs};
pub use self::lanes::LaneDialer;
use self::lanes::Lanes;
pub use self::line::poll_lines;
use self::line::{Line, Writer};
use self::read_queue::{PendingFrame, ReadQueue};
use crate::protocol::error::ProtocolError;
use crate::protocol::lane::StreamId;
use crate::protocol::message::{Frame, ReceiverHello, Reply};
use crate::protocol::wire::{FRAME_BYTES_MAX, FrameReader, FrameWriter};
use crate::sender::error::Error;
use crate::sender::handle::{Mirror, Purpose};
use crate::sender::planner::{Item, Outbound};

/// A connection is replaced if the peer leaves a frame unacknowledged for this long, without saying
/// that it is busy.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(10);
/// By this age a stream has been through its first checkpoint, which is due after a second.
const ESTABLISHED_AFTER: Duration = Duration::from_millis(1500);

/// Copying this much takes less than a system call of its own does.
const HELD_BYTES_MAX: u64 = 64 << 10;

/// A planned frame that is waiting to be written.
struct Queued {
    way: Way,
    /// The bytes that were paid for in advance. With `None`, blocks must still wait for the token buckets.
    prepaid: Option<u64>,
}

enum Way {
    Ready(Frame),
    /// A copy batch that a helper is reading.
    Reading(PendingFrame),
    OnLane(Item),
}

/// What the loops of one stream share.
struct Stream<'a> {
    mirror: &'a Mirror,
    line: Arc<Line>,
    budget: Budget<'a>,
    lanes: Lanes,
    reads: Arc<ReadQueue>,
    started: Instant,
    /// When the peer last said that it is waiting for its disk.
    busy_at: Cell<Instant>,
    /// Since when the next frame has been waiting for another thread to read it from the image.
    reading_since: Cell<Option<Instant>>,
    /// Where the result of the destination's compare-and-swap goes. It is set when the cutover
    /// message is planned.
    cas_result: RefCell<Option<oneshot::Sender<DiskRecord>>>,
}

impl Drop for Stream<'_> {
    fn drop(&mut self) {
        self.mirror
            .volume
            .sync_acks()
            .set_line(self.mirror.peer, None);
        self.mirror.stats.lock().waits_for = None;
        self.line.end();
    }
}

impl Mirror {
    /// Runs one stream on `connection`. It returns `Ok` only once the destination has responded to
    /// the cutover message.
    ///
    /// It blocks its thread while it looks up the image's extents. No other stream of this mirror may
    /// be running. A caller that drops the future must then wait for [`Mirror::await_end`].
    pub async fn send(
        &self,
        connection: impl AsyncRead + AsyncWrite + Send + 'static,
        route: &(impl Route + LaneDialer),
    ) -> Result<(), Error> {
        let (reader, writer) = tokio::io::split(connection);
        let mut replies = FrameReader::new(BufReader::new(reader), FRAME_BYTES_MAX);
        let first = tokio::time::timeout(SILENCE_TIMEOUT, replies.read())
            .await
            .map_err(io::Error::from)?;
        let mut hello = match first?.0 {
            Reply::Hello(hello) => hello,
            Reply::HelloOfHeir(hello) => ReceiverHello {
                is_heir: true,
                ..hello
            },
            other => return Err(failure(other)),
        };
        hello.bytes_received = hello.bytes_received.max(self.stats.lock().bytes_sent);
        let outbound = self.open(hello.clone()).await?;
        self.record_hello(&hello);
        let is_at_start = outbound.peer_tracker().backlog().unscanned().start == 0;
        self.stats.lock().is_in_first_pass |= is_at_start;

        let id = StreamId::of(&outbound.reader().key);
        let lanes_above = self.mirror_config.borrow().lanes_above_bytes_per_second;
        let jobs = Jobs::new(outbound.reader(), &self.drive.queue);
        let writer = Arc::new(Mutex::new(Writer::new(Box::new(writer))));
        let stream = Stream {
            mirror: self,
            lanes: Lanes::new(id, jobs, lanes_above, Instant::now()),
            reads: ReadQueue::new(outbound.reader(), &self.drive.queue),
            budget: Budget::new(self, route, outbound.reader()),
            line: Line::new(outbound, replies, &writer, &self.stats),
            started: Instant::now(),
            busy_at: Instant::now().into(),
            reading_since: None.into(),
            cas_result: None.into(),
        };
        // The planner's limit on frames in flight bounds this queue.
        let (queue, queued) = mpsc::unbounded_channel();
        let (saved, to_complete) = watch::channel(0);
        let result = tokio::select! {
            result = stream.read_replies(&saved) => result,
            Err(error) = ControlLoop::new(&stream, &queue).run() => Err(error),
            Err(error) = stream.write_frames(&writer, queued) => Err(error.into()),
            Err(error) = stream.complete_checkpoints(to_complete) => Err(error.into()),
            Err(error) = stream.lanes.maintain(route) => Err(error.into()),
            never = stream.watch_bottleneck() => match never {},
        };
        drop(stream);
        if result.is_err() && self.purpose != Purpose::Standby {
            self.recount().await;
        }
        result
    }

    /// Counts what is left after a stream has failed. All that the peer has not saved must be sent again.
    async fn recount(&self) {
        let Some(tracker) = self
            .volume
            .tracker()
            .and_then(|it| it.peer_tracker(self.peer))
        else {
            return;
        };
        let dirty_bytes = tracker.backlog().dirty_bytes();
        if let Ok(unscanned_bytes) = unblock(move || tracker.unscanned_data_bytes()).await {
            let mut stats = self.stats.lock();
            stats.bytes_remaining = stats.bytes_remaining.max(unscanned_bytes + dirty_bytes);
        }
    }

    /// Waits until a stream whose future was dropped no longer changes the peer's backlog.
    pub async fn await_end(&self) {
        drop(self.opening.lock().await);
    }

    /// Opens the planner on another thread. That takes several syncs, and other disks' streams may share
    /// this thread.
    async fn open(&self, hello: ReceiverHello) -> Result<Outbound, Error> {
        let opening = Arc::clone(&self.opening).lock_owned().await;
        let (volume, peer) = (Arc::clone(&self.volume), self.peer);
        let is_standby = self.purpose == Purpose::Standby;
        (volume.image()).set_drive_slow(self.drive.queue.slow_room(Instant::now()).is_some());
        let open = move || {
            let outbound = Outbound::open(&volume, peer, is_standby, &hello, Instant::now())?;
            outbound.tracker().run_in_background()?;
            Ok(outbound)
        };
        // A planner that nobody waits for rewinds the backlog as it is dropped, so the lock goes last.
        let (outbound, _opening) = unblock(move || (open(), opening)).await;
        outbound
    }

    fn record_hello(&self, hello: &ReceiverHello) {
        let mut stats = self.stats.lock();
        if hello.durable < stats.durable {
            // The standby has been rolled back, and nothing measures the age of its older point.
            stats.as_of = None;
        }
        stats.common_point = None;
        self.peers_unreadable.lock().clear();
        stats.durable = hello.durable;
        if std::mem::replace(&mut stats.open_id, hello.open_id) != hello.open_id {
            stats.checked_at = None;
        }
        stats.has_point = Some(hello.point.is_some());
    }
}

/// Gives a command's result to its caller. A caller that has timed out or was cancelled no longer
/// wants the result, which is not an error of the stream.
fn respond<T>(caller: oneshot::Sender<T>, result: T) {
    caller.send(result).ok();
}

/// Waits for `event`. Frames are held only so that they can share a packet with the next, so they are sent
/// first unless `event` is ready at once.
async fn flush_and_wait<T>(
    writer: &mut FrameWriter<impl AsyncWrite + Unpin>,
    event: impl Future<Output = T>,
) -> io::Result<T> {
    let mut event = pin!(event);
    if writer.held_bytes() > 0 {
        match poll_immediate(&mut event).await {
            Some(result) => return Ok(result),
            None => writer.write_held().await?,
        }
    }
    Ok(event.await)
}

/// Returns the error for a reply that ends the stream. The peer's text is cut to a safe length.
fn failure(reply: Reply) -> Error {
    match reply {
        Reply::Failed(reason) => Error::PeerFailed(reason.chars().take(500).collect()),
        _ => ProtocolError::UnexpectedReply.into(),
    }
}

impl Stream<'_> {
    /// Writes the planned frames in order, as the token buckets allow.
    async fn write_frames(
        &self,
        writer: &Mutex<Writer>,
        mut queue: mpsc::UnboundedReceiver<Queued>,
    ) -> io::Result<Infallible> {
        loop {
            let Queued { way, prepaid } = queue.recv().await.ok_or(io::ErrorKind::BrokenPipe)?;
            let mut writer = writer.lock().await;
            let mut charged = prepaid.unwrap_or(0);
            let frame = async {
                let tokens = async {
                    if prepaid.is_none() {
                        self.budget.wait_to_send().await;
                    }
                };
                match way {
                    Way::Ready(frame) => {
                        if frame.message.can_fill_link() {
                            tokens.await;
                        }
                        io::Result::Ok(frame)
                    }
                    Way::Reading(reading) => {
                        self.reading_since.set(Some(Instant::now()));
                        let frame = reading.await.map_err(io::Error::other)??;
                        self.reading_since.set(None);
                        tokens.await;
                        self.budget.wait_for_short_queue().await;
                        Ok(frame)
                    }
                    Way::OnLane(item) => {
                        tokens.await;
                        Ok(self.send_on_lane(item, std::mem::take(&mut charged)))
                    }
                }
            };
            let frame = flush_and_wait(&mut writer, frame).await??;
            self.line.outbound().sending(Instant::now());
            self.line.expect_reply();
            self.lanes.measure(frame.payload_bytes(), Instant::now());
            let fits = writer.held_bytes() + frame.payload_bytes() <= HELD_BYTES_MAX;
            let bytes = match fits && !queue.is_empty() {
                true => writer.hold(&frame.message, &frame.payload)?,
                false => writer.write(&frame.message, &frame.payload).await?,
            };
            if self.cas_result.borrow().is_some() && queue.is_empty() {
                crash::point("source-after-go");
            }
            self.line.outbound().count_sent(bytes);
            self.budget.charge_frame(bytes, charged);
        }
    }

    /// Gives the next frame to the lanes, and returns its placeholder.
    fn send_on_lane(&self, item: Item, charged: u64) -> Frame {
        let number = self.line.outbound().sent_frames();
        let placeholder = item.placeholder(self.mirror.volume.size_bytes());
        self.lanes.measure(item.payload_bytes(), Instant::now());
        let fare = self.budget.fare(item.payload_bytes(), charged);
        self.lanes.jobs.push(Job { number, item, fare });
        placeholder.into()
    }

    /// Returns since when the oldest frame that has yet to be read has been waiting for the image.
    fn reading_since(&self) -> Option<Instant> {
        let on_lanes = self.lanes.jobs.reading_since();
        on_lanes.into_iter().chain(self.reading_since.get()).min()
    }

    /// Passes the peer's replies to the planner, until one of them ends the stream.
    async fn read_replies(&self, saved: &watch::Sender<u64>) -> Result<(), Error> {
        loop {
            match self.line.next_reply().await? {
                Reply::Applied { differing, durable } => {
                    // Whoever has waited for this frame may look at the position next.
                    self.record_peer_position(durable);
                    self.line.outbound().applied(&differing, Instant::now())?;
                    if !differing.is_empty() && self.line.outbound().has_found_difference() {
                        (self.mirror.volume.differences())
                            .note_blocks(self.mirror.peer, &differing);
                        self.mirror.note_difference();
                    }
                }
                Reply::Saved {
                    checkpoint,
                    durable,
                } => {
                    self.line.outbound().saved(checkpoint);
                    saved.send_replace(checkpoint);
                    self.mirror.has_failed.store(false, Relaxed);
                    self.record_peer_position(durable);
                    // A saved checkpoint always counts as contact. Applied frames alone may not,
                    // because a peer that fails at every sync makes no progress.
                    self.mirror.stats.lock().heard_at = Instant::now();
                }
                Reply::CommonPoint(cut) => self.mirror.stats.lock().common_point = Some(cut),
                Reply::Unreadable(blocks) => {
                    self.line.outbound().mend(&blocks)?;
                    *self.mirror.peers_unreadable.lock() = blocks;
                }
                Reply::Busy => self.busy_at.set(Instant::now()),
                Reply::Comparing => {
                    self.busy_at.set(Instant::now());
                    let mut stats = self.mirror.stats.lock();
                    if self.is_established() && !stats.is_sync_overdue {
                        stats.heard_at = Instant::now();
                    }
                }
                Reply::Inspecting { id, bytes_left } => {
                    (self.line.outbound()).inspecting(id, bytes_left, Instant::now());
                }
                Reply::Inspected { id, doubtful } => {
                    self.line.outbound().inspected(id, &doubtful)?
                }
                Reply::ShortOfCpu => {
                    let outbound = self.line.outbound();
                    (outbound.reader().compressor).peer_is_short_of_cpu(Instant::now());
                }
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
            self.line.changed.notify_one();
        }
    }

    /// Records each checkpoint that the peer has saved, so that its blocks are not sent again after
    /// a restart. That takes a sync, so it runs on another thread.
    async fn complete_checkpoints(
        &self,
        mut saved: watch::Receiver<u64>,
    ) -> io::Result<Infallible> {
        loop {
            saved.changed().await.map_err(io::Error::other)?;
            let number = *saved.borrow_and_update();
            let tracker = Arc::clone(self.line.outbound().tracker());
            let peer_tracker = Arc::clone(self.line.outbound().peer_tracker());
            unblock(move || tracker.complete_checkpoint(&peer_tracker, number)).await?;
        }
    }

    /// Returns whether any acknowledgement counts as contact with the peer. In a new stream or
    /// after a failure it does not, so that a move to a peer whose every sync fails is given up in
    /// the end.
    fn is_established(&self) -> bool {
        self.started.elapsed() > ESTABLISHED_AFTER && !self.mirror.has_failed.load(Relaxed)
    }

    fn record_peer_position(&self, durable: Position) {
        let is_caught_up = self.mirror.status.borrow().is_caught_up;
        let mut stats = self.mirror.stats.lock();
        stats.durable = durable;
        if (is_caught_up || self.is_established()) && !stats.is_sync_overdue {
            stats.heard_at = Instant::now();
        }
    }
}
