//! Lets a guest's own thread send to its sync standby and read the replies, so that no request changes thread.
//!
//! While a stream only carries what guests wait for, its control loop *opens* the line. The next guest's thread then
//! starts a task, the *attendant*, which plans, writes and reads with the same planner and connection. It never waits
//! for the planner's lock, and leaves to the stream's thread whatever is large, slow or unusual.
//!
//! Locks are waited for only in this order: `outbound`, `wire`, `post`.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::future::poll_fn;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::task::{Context, Poll, Waker};
use std::thread::{self, ThreadId};
use std::time::Instant;

use futures_util::future::BoxFuture;
use futures_util::stream::{self, BoxStream};
use futures_util::task::AtomicWaker;
use futures_util::{FutureExt, StreamExt};
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use tidewater_volume::StandbyLine;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::runtime::{Handle, RuntimeFlavor};
use tokio::sync::Notify;

use super::budget::GuestFare;
use crate::protocol::message::Reply;
use crate::protocol::wire::{FrameReader, FrameWriter};
use crate::sender::error::Error;
use crate::sender::handle::{MirrorStats, unix_millis};
use crate::sender::planner::{Outbound, SendAllowance};

/// An attendant encrypts at most this much at a time, which takes about 100 µs. More goes to the stream's lanes.
const BYTES_MAX: u64 = 256 << 10;
/// Another thread takes over once it has made this many calls in a row. The value is a judgement.
const FOREIGN_CALLS_MAX: u32 = 64;

pub(super) type Writer = FrameWriter<Box<dyn AsyncWrite + Send + Unpin>>;

thread_local! {
    /// The attendants on this thread, with the wakers of their tasks.
    static ATTENDANTS: RefCell<Vec<(Arc<Attendant>, Waker)>> = const { RefCell::new(Vec::new()) };
    static THIS_THREAD: ThreadId = thread::current().id();
}

/// Runs this thread's attendants without its runtime's help. A thread that polls for its guests calls it often.
/// Returns whether it has any.
pub fn poll_lines() -> bool {
    ATTENDANTS.with_borrow(|attendants| {
        for (attendant, waker) in attendants {
            if attendant.line.is_busy.load(SeqCst) || attendant.line.is_called.load(SeqCst) {
                attendant.work(&mut Context::from_waker(waker));
            }
        }
        !attendants.is_empty()
    })
}

/// The parts of a stream that its own thread shares with an attendant.
pub(super) struct Line {
    /// It is `None` once the stream has ended.
    outbound: Mutex<Option<Outbound>>,
    wire: Mutex<Option<Wire>>,
    post: Mutex<Post>,
    stats: Arc<Mutex<MirrorStats>>,
    /// Whether guests have wanted more since the attendant last looked.
    is_called: AtomicBool,
    /// Whether a reply is due.
    is_busy: AtomicBool,
    /// Wakes the stream's loop for replies.
    reader: AtomicWaker,
    /// Wakes its control loop.
    pub changed: Notify,
}

struct Wire {
    /// The stream's thread holds this until every frame that it has begun is in the socket.
    writer: Arc<tokio::sync::Mutex<Writer>>,
    /// An attendant's write for which the socket had no room. Whoever reads the replies finishes it.
    writing: Option<BoxFuture<'static, io::Result<()>>>,
    replies: BoxStream<'static, io::Result<Reply>>,
    /// What has been read and not yet dealt with.
    unhandled: VecDeque<Result<Reply, Error>>,
    /// It is `None` unless the line is open.
    terms: Option<Terms>,
}

/// What the control loop allows an attendant.
pub(super) struct Terms {
    pub allowance: SendAllowance,
    pub fare: GuestFare,
    /// The control loop wants to hear of the replies to this many frames, since it has planned the last of them.
    pub own_frames: u64,
}

#[derive(Default)]
struct Post {
    is_open: bool,
    attendant: Option<Arc<Attendant>>,
    /// How many calls in a row have come from other threads than the attendant's.
    foreign_calls: u32,
}

struct Attendant {
    line: Arc<Line>,
    thread: ThreadId,
    waker: AtomicWaker,
    is_dismissed: AtomicBool,
}

impl std::fmt::Debug for Line {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("Line")
    }
}

impl Line {
    pub(super) fn new(
        outbound: Outbound,
        replies: FrameReader<impl AsyncRead + Send + Unpin + 'static>,
        writer: &Arc<tokio::sync::Mutex<Writer>>,
        stats: &Arc<Mutex<MirrorStats>>,
    ) -> Arc<Self> {
        let replies = stream::unfold(replies, |mut replies| async {
            Some((replies.read().await.map(|(reply, _)| reply), replies))
        });
        let wire = Wire {
            writer: Arc::clone(writer),
            writing: None,
            replies: replies.boxed(),
            unhandled: VecDeque::new(),
            terms: None,
        };
        Arc::new(Self {
            outbound: Some(outbound).into(),
            wire: Some(wire).into(),
            post: Mutex::default(),
            stats: Arc::clone(stats),
            is_called: false.into(),
            is_busy: false.into(),
            reader: AtomicWaker::new(),
            changed: Notify::new(),
        })
    }

    /// Locks the planner, for the stream's own thread.
    pub(super) fn outbound(&self) -> MappedMutexGuard<'_, Outbound> {
        MutexGuard::map(self.outbound.lock(), |it| {
            it.as_mut().expect("the stream is running")
        })
    }

    fn wire(&self) -> MappedMutexGuard<'_, Wire> {
        MutexGuard::map(self.wire.lock(), |it| {
            it.as_mut().expect("the stream is running")
        })
    }

    /// Opens the line on `terms`, or closes it. The caller must hold the planner. Returns whether it is attended.
    pub(super) fn set_terms(&self, terms: Option<Terms>) -> bool {
        let mut wire = self.wire();
        let mut post = self.post.lock();
        post.is_open = terms.is_some() && (post.is_open || wire.unhandled.is_empty());
        wire.terms = terms;
        if !post.is_open {
            self.dismiss(&mut post);
        }
        post.attendant.is_some()
    }

    /// Has the attendant look out for the reply to a frame that the stream's thread is sending.
    pub(super) fn expect_reply(&self) {
        self.is_busy.store(true, SeqCst);
    }

    /// Leaves the stream to its own thread, which must first look at all that it may have missed.
    fn dismiss(&self, post: &mut Post) {
        if let Some(attendant) = post.attendant.take() {
            attendant.is_dismissed.store(true, SeqCst);
            attendant.waker.wake();
            self.reader.wake();
            self.changed.notify_one();
        }
    }

    /// Drops the planner and the connection, which no other thread is using once this returns.
    pub(super) fn end(&self) {
        let mut outbound = self.outbound.lock();
        self.set_terms(None);
        *self.wire.lock() = None;
        *outbound = None;
    }

    /// Returns the next reply that no attendant has dealt with.
    pub(super) async fn next_reply(&self) -> Result<Reply, Error> {
        poll_fn(|context| {
            self.reader.register(context.waker());
            let is_attended = || self.post.lock().attendant.is_some();
            if is_attended() {
                return Poll::Pending;
            }
            let mut wire = self.wire();
            // The connection wakes only whoever has read it last.
            if wire.unhandled.is_empty() && !is_attended() {
                wire.poll(context);
            }
            wire.unhandled
                .pop_front()
                .map_or(Poll::Pending, Poll::Ready)
        })
        .await
    }

    /// Passes the acknowledgements to the planner, and sends what guests want next.
    fn exchange(
        &self,
        outbound: &mut Outbound,
        wire: &mut Wire,
        context: &mut Context<'_>,
    ) -> Result<(), Error> {
        let Some(terms) = &wire.terms else {
            return Ok(());
        };
        let now = Instant::now();
        let is_applied = |reply: &mut Result<_, _>| matches!(reply, Ok(Reply::Applied { .. }));
        let mut concerns_stream = false;
        while let Some(Ok(Reply::Applied { differing, durable })) =
            wire.unhandled.pop_front_if(is_applied)
        {
            concerns_stream |= outbound.acknowledged_frames() + 1 == terms.own_frames;
            let mut stats = self.stats.lock();
            (stats.durable, stats.heard_at) = (durable.max(stats.durable), now);
            drop(stats);
            outbound.applied(&differing, now)?;
        }
        let mut frames = None;
        if outbound.only_serves_guests() {
            outbound.plan_for_guests(now, unix_millis(), &terms.allowance)?;
            if terms.fare.is_affordable(now)
                && let Ok(writer) = Arc::clone(&wire.writer).try_lock_owned()
            {
                frames = outbound.take_small_frames(BYTES_MAX).zip(Some(writer));
            }
        }
        if concerns_stream || frames.is_none() {
            self.changed.notify_one();
        }
        if let Some((frames, mut writer)) = frames.filter(|(frames, _)| !frames.is_empty()) {
            for frame in frames {
                outbound.sending(now);
                writer.hold(&frame.message, &frame.payload)?;
            }
            let bytes = writer.held_bytes();
            let mut writing = async move { writer.write_held().await }.boxed();
            if writing.poll_unpin(context)?.is_pending() {
                wire.writing = Some(writing);
            }
            outbound.count_sent(bytes);
            terms.fare.pay(bytes, now);
        }
        (self.is_busy).store(
            outbound.acknowledged_frames() < outbound.sent_frames(),
            SeqCst,
        );
        Ok(())
    }
}

impl Wire {
    /// Bounds what a peer can make an owner keep.
    const UNHANDLED_MAX: usize = 256;

    /// Goes on with a write, and reads acknowledgements up to the first other reply. Returns whether there may be more.
    fn poll(&mut self, context: &mut Context<'_>) -> bool {
        if let Some(Poll::Ready(result)) = self.writing.as_mut().map(|it| it.poll_unpin(context)) {
            self.writing = None;
            self.unhandled
                .extend(result.err().map(|error| Err(error.into())));
        }
        let is_plain = |reply: &_| matches!(reply, Ok(Reply::Applied { differing, .. }) if differing.is_empty());
        while self.unhandled.len() < Self::UNHANDLED_MAX
            && self.unhandled.back().is_none_or(is_plain)
        {
            let Poll::Ready(Some(reply)) = self.replies.poll_next_unpin(context) else {
                return false;
            };
            self.unhandled.push_back(reply.map_err(Error::from));
        }
        true
    }
}

impl StandbyLine for Line {
    fn call(self: Arc<Self>, new_bytes: u64, starts_flush: bool) -> bool {
        let thread = THIS_THREAD.with(|thread| *thread);
        let mut post = self.post.lock();
        let is_here = post
            .attendant
            .as_ref()
            .is_some_and(|it| it.thread == thread);
        post.foreign_calls = if is_here {
            0
        } else {
            post.foreign_calls.saturating_add(1)
        };
        let mut new = None;
        if post.is_open
            && (post.attendant.is_none() || post.foreign_calls > FOREIGN_CALLS_MAX)
            && let Ok(runtime) = Handle::try_current()
            && runtime.runtime_flavor() == RuntimeFlavor::CurrentThread
        {
            self.dismiss(&mut post);
            let attendant = Arc::new(Attendant {
                line: Arc::clone(&self),
                thread,
                waker: AtomicWaker::new(),
                is_dismissed: false.into(),
            });
            (post.attendant, post.foreign_calls) = (Some(Arc::clone(&attendant)), 0);
            new = Some((runtime, Shift(attendant)));
        }
        let Some(attendant) = &post.attendant else {
            return false;
        };
        self.is_called.store(true, SeqCst);
        attendant.waker.wake();
        drop(post);
        if let Some((runtime, shift)) = new {
            runtime.spawn(shift.run());
        } else if is_here && (new_bytes > BYTES_MAX || starts_flush) {
            // The lanes can then carry a large write while the next is being staged. Of a flush's two syncs, the
            // standby's has the longer way, so it starts first.
            poll_lines();
        }
        true
    }
}

impl Attendant {
    fn work(&self, context: &mut Context<'_>) {
        let line = &*self.line;
        let mut wire = line.wire.lock();
        let Some(wire) = wire.as_mut().filter(|_| !self.is_dismissed.load(SeqCst)) else {
            return;
        };
        // A guest's request is sent first, because that is what it waits for.
        let mut is_done = self.try_exchange(wire, context);
        is_done &= !wire.poll(context);
        is_done &= self.try_exchange(wire, context);
        if wire
            .unhandled
            .front()
            .is_some_and(|reply| !matches!(reply, Ok(Reply::Applied { .. })))
        {
            // The control loop opens the line again, once the stream's thread has dealt with that.
            let mut post = line.post.lock();
            post.is_open = false;
            line.dismiss(&mut post);
        } else if !is_done {
            context.waker().wake_by_ref();
        }
    }

    /// Returns `false` if there is something to do, but the stream's thread has the planner.
    fn try_exchange(&self, wire: &mut Wire, context: &mut Context<'_>) -> bool {
        let line = &*self.line;
        if wire.unhandled.is_empty() && !line.is_called.load(SeqCst) {
            return true;
        }
        let Some(mut outbound) = line.outbound.try_lock() else {
            return false;
        };
        line.is_called.store(false, SeqCst);
        let outbound = outbound.as_mut().expect("the wire is dropped first");
        if let Err(error) = line.exchange(outbound, wire, context) {
            wire.unhandled.push_front(Err(error));
            wire.terms = None;
        }
        true
    }
}

/// An attendant's task. However that ends, the stream gets its connection back.
struct Shift(Arc<Attendant>);

impl Shift {
    async fn run(self) {
        let waker = poll_fn(|context| Poll::Ready(context.waker().clone())).await;
        ATTENDANTS.with_borrow_mut(|attendants| attendants.push((Arc::clone(&self.0), waker)));
        poll_fn(|context| {
            self.0.waker.register(context.waker());
            self.0.work(context);
            match self.0.is_dismissed.load(SeqCst) {
                true => Poll::Ready(()),
                false => Poll::Pending,
            }
        })
        .await;
    }
}

impl Drop for Shift {
    fn drop(&mut self) {
        let is_this = |other: &Arc<Attendant>| Arc::ptr_eq(other, &self.0);
        ATTENDANTS.with_borrow_mut(|attendants| attendants.retain(|(other, _)| !is_this(other)));
        let mut post = self.0.line.post.lock();
        if post.attendant.as_ref().is_some_and(is_this) {
            self.0.line.dismiss(&mut post);
        }
    }
}
