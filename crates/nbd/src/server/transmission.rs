//! The transmission phase, in which one task reads requests, runs them and writes their replies.
//!
//! Each request is polled as soon as it has been read. The replies of requests that finish together
//! are sent in one system call. A busy connection's task keeps its thread awake, as [`Polling`] says.

use std::future::poll_fn;
use std::io;
use std::pin::{Pin, pin};
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use bytes::{BufMut, Bytes};
use futures_util::future::FusedFuture;
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use tidewater_device::{BlockDevice, Error, Extent, Polling, Reply, Request};
use tokio::io::BufReader;

use super::hang_up::{ClientStream, HangUpWatch};
use super::reply::{self, Dialect};
use super::request_reader::{Arrival, Load, Piece, RequestReader};
use crate::outbox::{Frame, Outbox};
use crate::protocol::{Command, RECEIVE_BUFFER_BYTES, command, command_flag};

/// Reading stops after this many requests or bytes, even if more are waiting, so that the drive can
/// start on them and finished requests are answered. Batches of 1 to 256 requests gave the same
/// throughput from the page cache, within the noise (see `journal/nbd.md`).
const BATCH_REQUESTS: usize = 16;
const BATCH_BYTES: usize = 256 << 10;
/// A connection that is to be suspended reads no new request for this long. If those that are running have not ended by then,
/// it goes on, and tries again after the second time. Both are judgements.
const DRAIN_TIMEOUT: Duration = Duration::from_millis(100);
const DRAIN_INTERVAL: Duration = Duration::from_secs(2);

/// A connection between two requests, with none running and no reply owed.
pub(super) struct Suspended<Stream> {
    pub stream: Stream,
    /// See [`Session::sent_early`].
    pub sent_early: usize,
}

impl<Stream> Suspended<Stream> {
    pub(super) fn new(stream: Stream) -> Self {
        Self {
            stream,
            sent_early: 0,
        }
    }
}

/// Serves `device` to another agent, with no handshake. The other end is [`crate::Client::over`].
///
/// No request is started after `stop` has ended or the stream has failed. Every request that was
/// started has finished by the time this function returns, so the caller must not drop the future
/// early. After `stop`, only the replies that the stream accepts without waiting are sent.
pub async fn transmit(
    stream: impl ClientStream,
    device: &impl BlockDevice,
    stop: impl Future<Output = ()>,
) -> io::Result<()> {
    run(
        stream,
        device,
        Dialect {
            structured: true,
            allocation: true,
            dirty_bitmap: false,
            is_for_agent: true,
        },
        stop,
    )
    .await
}

pub(super) async fn run(
    stream: impl ClientStream,
    device: &impl BlockDevice,
    dialect: Dialect,
    stop: impl Future<Output = ()>,
) -> io::Result<()> {
    let never = std::future::pending();
    (resume(Suspended::new(stream), device, dialect, stop, never).await).map(drop)
}

/// Serves a connection until it ends. Once `suspend` has completed, this returns it as soon as it can be at rest.
pub(super) async fn resume<Stream: ClientStream>(
    Suspended { stream, sent_early }: Suspended<Stream>,
    device: &impl BlockDevice,
    dialect: Dialect,
    stop: impl Future<Output = ()>,
    suspend: impl Future<Output = ()>,
) -> io::Result<Option<Suspended<Stream>>> {
    let is_draining = AtomicBool::new(false);
    let mut drain = pin!(async {
        suspend.await;
        loop {
            is_draining.store(true, Ordering::Relaxed);
            tokio::time::sleep(DRAIN_TIMEOUT).await;
            is_draining.store(false, Ordering::Relaxed);
            tokio::time::sleep(DRAIN_INTERVAL).await;
        }
    });
    // Once a task has used up its budget, tokio makes its futures return `Pending` even if they are
    // ready. That must not hide `stop`, or a request could start after it.
    let mut stop = pin!(tokio::task::unconstrained(stop).fuse());
    let start = |piece: Piece, request| async move {
        match request {
            // The client wants only the dirty bitmap, so the drive need not be searched for holes.
            Request::Extents { .. } if !dialect.allocation => (piece, Ok(Reply::Done)),
            Request::Zero {
                offset,
                length,
                fua,
            } if piece.command.has(command_flag::NO_HOLE) => {
                // The box keeps the future of every other request small.
                let zeroing = device.zero_in_place(offset..offset + length, fua);
                (piece, Box::pin(zeroing).await)
            }
            request => (piece, device.execute(request).await),
        }
    };
    device.start();
    let mut session = Session {
        device,
        stream: Ok(BufReader::with_capacity(RECEIVE_BUFFER_BYTES, stream)),
        dialect,
        reader: RequestReader::new(device, dialect),
        hang_up: HangUpWatch::default(),
        client_finished: false,
        is_half_closed: false,
        running: FuturesUnordered::new(),
        running_bytes: 0,
        outbox: Outbox::default(),
        sent_early,
        is_draining: false,
        is_within_reply: false,
        polling: Polling::default(),
    };
    let is_suspended = poll_fn(|context| {
        let _never: Poll<()> = drain.as_mut().poll(context);
        session.is_draining = is_draining.load(Ordering::Relaxed);
        match session.poll(context, stop.as_mut(), start) {
            Poll::Pending if session.is_drained() => Poll::Ready(true),
            polled => polled.map(|()| false),
        }
    });
    let is_suspended = is_suspended.await;
    let (stream, sent_early) = (session.stream?.into_inner(), session.sent_early);
    Ok(is_suspended.then_some(Suspended { stream, sent_early }))
}

/// The state of one connection in its transmission phase.
struct Session<'a, Stream, Device, Running> {
    device: &'a Device,
    /// The client's stream. The first failure replaces it with the error, which closes it.
    stream: io::Result<BufReader<Stream>>,
    dialect: Dialect,
    reader: RequestReader<'a, Device>,
    hang_up: HangUpWatch,
    /// The client has disconnected or hung up, so no more requests are read.
    client_finished: bool,
    /// The client has closed at least its sending side, and has been probed.
    is_half_closed: bool,
    running: FuturesUnordered<Running>,
    /// The memory that is set aside for the running requests.
    running_bytes: usize,
    outbox: Outbox,
    /// How many bytes of the next reply [`Session::probe`] has sent already.
    sent_early: usize,
    /// No request is read, unless some of it has left the stream already.
    is_draining: bool,
    /// Only some pieces of a read's reply have been queued, so nothing but the rest of its data may follow.
    is_within_reply: bool,
    polling: Polling,
}

impl<Stream, Device, Running> Session<'_, Stream, Device, Running>
where
    Stream: ClientStream,
    Device: BlockDevice,
    Running: Future<Output = (Piece, Result<Reply, Error>)>,
{
    /// Collects results, starts a batch of requests and sends replies. Is ready once the
    /// connection is over and no request is running.
    fn poll(
        &mut self,
        context: &mut Context<'_>,
        mut stop: Pin<&mut impl FusedFuture>,
        start: impl Fn(Piece, Request) -> Running,
    ) -> Poll<()> {
        let mut progressed = self.collect(context);
        let bytes_before = self.load().bytes;
        let mut stopped = false;
        for _ in 0..BATCH_REQUESTS {
            stopped = stop.is_terminated() || stop.as_mut().poll(context).is_ready();
            if stopped || !self.start_next_request(context, &start) {
                break;
            }
            progressed = true;
            if self.load().bytes >= bytes_before + BATCH_BYTES {
                break;
            }
        }
        let has_standby = self.device.poll_standbys();
        self.polling.allow_for_round_trips(has_standby);
        progressed |= has_standby && self.collect(context);
        self.device.probe_client(|| self.probe_for_write(context));
        if self.client_finished
            && !self.running.is_empty()
            && let Poll::Ready(error) = self.poll_gone(context)
        {
            self.fail(error);
        }
        let unsent = self.outbox.len();
        let all_sent = self.send(context);
        self.reader.release_unused_buffers(self.load());

        let is_cut_off = stopped || self.stream.is_err();
        let over = is_cut_off || (self.client_finished && all_sent);
        if over && self.running.is_empty() {
            return Poll::Ready(());
        } else if is_cut_off {
            self.device.hang_up();
        }
        // If a request finished or a reply was sent, the reader may have room again. Nothing
        // would wake this task for that, so it goes round once more.
        if progressed || self.outbox.len() != unsent {
            self.polling.found_work(Instant::now);
        } else if !self
            .polling
            .should_poll(Instant::now(), !self.running.is_empty())
        {
            return Poll::Pending;
        }
        // Yielding lets the runtime run the device's tasks, and poll its descriptors.
        if pin!(tokio::task::yield_now()).poll(context).is_ready() {
            context.waker().wake_by_ref();
        }
        Poll::Pending
    }

    /// Whether no request is to be read now, so that the connection comes to rest.
    fn holds_back(&self) -> bool {
        self.is_draining
            && self.reader.is_between_commands()
            && (self.stream.as_ref()).is_ok_and(|stream| stream.buffer().is_empty())
    }

    fn is_drained(&self) -> bool {
        self.holds_back()
            && self.load().requests == 0
            && !self.client_finished
            && !self.is_half_closed
    }

    fn load(&self) -> Load {
        Load {
            requests: self.running.len() + self.outbox.len(),
            bytes: self.running_bytes + self.outbox.held_bytes(),
        }
    }

    /// Starts or refuses the next request. Returns whether there was one.
    fn start_next_request(
        &mut self,
        context: &mut Context<'_>,
        start: impl Fn(Piece, Request) -> Running,
    ) -> bool {
        let load = self.load();
        if self.client_finished || self.holds_back() {
            return false;
        }
        let Ok(stream) = &mut self.stream else {
            return false;
        };
        let Poll::Ready(arrival) = self.reader.poll_next(context, stream, load) else {
            return false;
        };
        match arrival {
            Ok(Arrival::Request(piece, request)) => {
                self.polling.count_request(Instant::now);
                self.running_bytes += piece.buffer_bytes();
                self.running.push(start(piece, request));
                self.collect(context);
            }
            Ok(Arrival::Refused(command, error)) => self.refuse(&command, &error),
            Ok(Arrival::End) => self.client_finished = true,
            // A goodbye may be among the unread requests. An agent sends none.
            Ok(Arrival::NoRoom) if !self.dialect.is_for_agent => match self.poll_gone(context) {
                Poll::Pending => return false,
                Poll::Ready(error) => self.fail(error),
            },
            Ok(Arrival::NoRoom) => match self.hang_up.poll_close(context, stream.get_ref()) {
                Poll::Pending => return false,
                // Nobody waits for what is still unread, so it must not start.
                Poll::Ready(Ok(())) => {
                    self.client_finished = true;
                    self.device.hang_up();
                }
                Poll::Ready(Err(error)) => self.fail(error),
            },
            Err(error) => self.fail(error),
        }
        true
    }

    /// Is ready once a client from which nothing is being read can no longer receive its replies.
    ///
    /// A client may say goodbye, close its sending side and wait, as libnbd does. On TCP that looks
    /// just like a client that has died, until a probe is answered with a reset.
    fn poll_gone(&mut self, context: &mut Context<'_>) -> Poll<io::Error> {
        while let Ok(stream) = &self.stream {
            if self.is_half_closed {
                let reset = ready!(self.hang_up.poll_reset(context, stream.get_ref()));
                return Poll::Ready(reset.err().unwrap_or(io::ErrorKind::ConnectionReset.into()));
            }
            if let Err(error) = ready!(self.hang_up.poll_close(context, stream.get_ref())) {
                return Poll::Ready(error);
            }
            self.is_half_closed = true;
            if !self.probe(context) {
                self.device.hang_up();
            }
        }
        Poll::Pending
    }

    /// Queues the replies of the requests that have finished. Returns whether there were any.
    fn collect(&mut self, context: &mut Context<'_>) -> bool {
        let before = self.running.len();
        while !self.running.is_empty()
            && let Poll::Ready(Some((piece, outcome))) = self.running.poll_next_unpin(context)
        {
            self.running_bytes -= piece.buffer_bytes();
            if self.stream.is_ok() {
                self.answer(&piece, outcome);
            }
        }
        self.running.len() < before
    }

    /// Queues the reply to a piece that has finished, or closes the connection if no truthful reply
    /// is possible.
    fn answer(&mut self, piece: &Piece, outcome: Result<Reply, Error>) {
        match outcome.and_then(|reply| encode(piece, self.dialect, self.device, reply)) {
            Ok(frame) => {
                self.reader.succeeded(piece);
                self.is_within_reply = piece.command.kind == command::READ && !piece.is_last();
                if let Some(frame) = frame {
                    self.queue(frame);
                }
            }
            Err(error) if would_mislead(piece, &error) => self.fail(io::Error::other(error)),
            Err(error) => {
                if let Some(error) = self.reader.failed(piece, error) {
                    self.refuse(&piece.command, &error);
                }
            }
        }
    }

    fn refuse(&mut self, command: &Command, error: &Error) {
        tracing::debug!(?command, %error, "a request failed");
        self.queue(reply::error(command, self.dialect, error));
    }

    fn queue(&mut self, reply: Frame) {
        let sent_early = std::mem::take(&mut self.sent_early);
        self.outbox.push(reply.without_first(sent_early));
    }

    /// Probes the client for a write that may not start without a sign of life.
    ///
    /// Once the magic number is used up, the reply to the write that first probed serves instead.
    /// There is no such reply if all the probes were for the pieces of one command.
    fn probe_for_write(&mut self, context: &mut Context<'_>) {
        if !self.probe(context) && self.reader.is_running_piece() {
            let why = "a newer connection has written, and this client can be probed no more";
            self.fail(io::Error::other(why));
        }
    }

    /// Sees to it that the client is sent more bytes, and returns false if there are none to send.
    ///
    /// NBD has no ping, so the start of the next reply's magic number is sent early. Linux delays
    /// its acknowledgement of one small segment by 40 ms, so the first probe sends two.
    fn probe(&mut self, context: &mut Context<'_>) -> bool {
        if self.outbox.len() > 0 {
            return true;
        } else if self.is_within_reply {
            return false;
        }
        let count = if self.sent_early == 0 { 2 } else { 1 };
        let magic = self.dialect.magic();
        let has_bytes = self.sent_early < magic.len();
        for byte in magic.into_iter().skip(self.sent_early).take(count) {
            self.outbox
                .push(Frame::new(|header| header.put_u8(byte), Bytes::new()));
            self.sent_early += 1;
            self.send(context);
        }
        has_bytes
    }

    /// Returns whether nothing is left to send.
    fn send(&mut self, context: &mut Context<'_>) -> bool {
        let Ok(stream) = &mut self.stream else {
            return true;
        };
        match self.outbox.poll_send(context, stream) {
            Poll::Pending => return false,
            Poll::Ready(Ok(())) => {}
            Poll::Ready(Err(error)) => self.fail(error),
        }
        true
    }

    /// Closes the connection and discards the unsent replies. Running requests still finish.
    fn fail(&mut self, error: io::Error) {
        self.stream = Err(error);
        // The watch's descriptor would keep the socket open.
        self.hang_up = HangUpWatch::default();
        self.outbox = Outbox::default();
    }
}

/// Encodes the device's reply to a piece. Returns `None` for a piece of a write other than its
/// last, and an error if the reply does not fit the request.
fn encode(
    piece: &Piece,
    dialect: Dialect,
    device: &impl BlockDevice,
    reply: Reply,
) -> Result<Option<Frame>, Error> {
    let command = &piece.command;
    let block_status = |extents: &[Extent]| {
        let changes = match dialect.dirty_bitmap {
            true => device.changes(command.offset..command.offset + u64::from(command.length))?,
            false => Vec::new(),
        };
        Ok(Some(reply::block_status(command, extents, &changes)))
    };
    match (command.kind, reply) {
        (command::READ, Reply::Data(data)) if data.len() == piece.buffer_bytes() => {
            let first = piece.start == 0;
            Ok(Some(if first {
                reply::data(command, dialect, data)
            } else {
                reply::more_data(data)
            }))
        }
        (command::BLOCK_STATUS, Reply::Extents(extents))
            if extents.first().is_some_and(|first| first.length > 0) =>
        {
            block_status(&extents)
        }
        (command::BLOCK_STATUS, Reply::Done) if !dialect.allocation => block_status(&[]),
        (command::READ | command::BLOCK_STATUS, _) | (_, Reply::Data(_) | Reply::Extents(_)) => {
            Err(Error::Io(
                "the device's reply does not fit the request".into(),
            ))
        }
        (_, Reply::Done) => Ok(piece.is_last().then(|| reply::done(command, dialect))),
    }
}

/// Whether the connection must be closed instead of reporting `error`.
///
/// After a command's first piece, the header of a read's reply has already announced success. A
/// refusal would tell the client that a write had no effect, although its first piece has landed.
fn would_mislead(piece: &Piece, error: &Error) -> bool {
    match error {
        Error::MustDisconnect(_) => true,
        _ => piece.start > 0 && (error.is_refusal() || piece.command.kind == command::READ),
    }
}
