//! Runs an [`Outbound`] on a connection, with a thread to itself.
//!
//! Four loops share it: one plans turns, one writes frames in order, one reads replies, and one
//! settles checkpoints. The first to fail ends the stream.

use std::cell::{Cell, RefCell};
use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tidewater_ownership::{Position, Record};
use tidewater_volume::{Buffer, crash, unblock};
use tokio::io::{AsyncRead, AsyncWrite, BufReader};
use tokio::sync::{Notify, mpsc, oneshot, watch};
use tokio::task::JoinHandle;

use crate::flight::bytes_in;
use crate::link::{Class, Link, Rank};
use crate::message::{Frame, Reply, Welcome};
use crate::mirror::{Command, Mirror, Purpose, Status, Wishes, unix_millis};
use crate::outbound::{Error, Item, Outbound, Pace};
use crate::verify::Comparison;
use crate::wire::{FRAME_BYTES_MAX, FrameReader, FrameWriter};

/// Guests stop waiting for a sync standby that is silent for this long.
const LOST_AFTER: Duration = Duration::from_millis(1500);
/// A connection that is silent for this long is given up for a new one.
const SILENCE_MAX: Duration = Duration::from_secs(10);
/// A frame takes about this long on the link, so that nothing urgent waits longer behind one.
const FRAME_TIME: Duration = Duration::from_millis(3);
/// The gate is closed only once what trails the guest would take this long to send.
const TRAILING_TIME: Duration = Duration::from_millis(4);
/// The link counts as the limit for this long after it was waited for.
const LINK_BOUND_TIME: Duration = Duration::from_millis(500);
/// The longest sleep for a link's budget, so that a change of rate is soon noticed.
const NAP_MAX: Duration = Duration::from_millis(50);

enum Queued {
    Ready(Frame),
    /// With what its link was charged for it.
    Reading(JoinHandle<io::Result<Frame>>, u64),
}

struct Stream<'a> {
    mirror: &'a Mirror,
    outbound: RefCell<Outbound>,
    /// The stream's own `--limit`.
    limit: Link,
    /// Bytes on the link for each byte of a frame.
    overhead: f64,
    started: Instant,
    /// When the peer last said that it is there, and waiting for its disk.
    busy_at: Cell<Instant>,
    /// A reply has come.
    replied: Notify,
    verdict: RefCell<Option<oneshot::Sender<Record>>>,
}

/// The commands that are under way.
#[derive(Default)]
struct Pending {
    prepared: Option<oneshot::Sender<()>>,
    squeeze: Option<watch::Sender<bool>>,
    verified: Vec<oneshot::Sender<Comparison>>,
    has_said_go: bool,
    /// When copying last had to wait for a shared link.
    waited_at: Option<Instant>,
}

/// Undoes what a stream did to what outlives it, however it ends.
struct Leftovers<'a> {
    mirror: &'a Mirror,
    queued_on: Option<(Vec<Arc<Link>>, Rank)>,
    is_braking: bool,
}

impl Mirror {
    /// Runs one stream until it fails, or has brought a verdict. No other may be running.
    /// `overhead` is the bytes on the link for each byte of payload.
    pub async fn send(
        &self,
        connection: impl AsyncRead + AsyncWrite,
        overhead: f64,
    ) -> Result<(), Error> {
        let (reader, writer) = tokio::io::split(connection);
        let mut replies = FrameReader::new(BufReader::new(reader), FRAME_BYTES_MAX);
        let first =
            tokio::time::timeout(SILENCE_MAX, replies.read()).await.map_err(io::Error::from)?;
        let welcome = match first?.0 {
            Reply::Welcome(welcome) => welcome,
            other => return Err(failure(other)),
        };
        let is_standby = self.purpose == Purpose::Standby;
        let outbound =
            Outbound::open(&self.volume, self.peer, is_standby, &welcome, Instant::now())?;
        outbound.tracker().run_in_background()?;
        self.welcomed(&welcome);

        let stream = Stream {
            mirror: self,
            outbound: outbound.into(),
            limit: Link::default(),
            overhead,
            started: Instant::now(),
            busy_at: Instant::now().into(),
            replied: Notify::new(),
            verdict: None.into(),
        };
        // Bounded by the flight.
        let (queue, queued) = mpsc::unbounded_channel();
        let (saved, to_settle) = watch::channel(0);
        tokio::select! {
            result = stream.read_replies(replies, &saved) => result,
            Err(error) = stream.plan(&queue) => Err(error),
            Err(error) = stream.write_frames(FrameWriter::new(writer), queued) => Err(error.into()),
            Err(error) = stream.settle(to_settle) => Err(error.into()),
        }
    }

    fn welcomed(&self, welcome: &Welcome) {
        let mut gauges = self.gauges.lock();
        if welcome.durable < gauges.durable {
            // It has been rolled back, and is as old as its point.
            let age = welcome.point.map(|point| unix_millis().saturating_sub(point.taken_at));
            let then = age.and_then(|age| Instant::now().checked_sub(Duration::from_millis(age)));
            gauges.as_of = gauges.as_of.min(then);
        }
        gauges.durable = welcome.durable;
        gauges.has_point = Some(welcome.point.is_some());
    }
}

fn failure(reply: Reply) -> Error {
    match reply {
        Reply::Fenced => Error::Fenced,
        Reply::Failed(reason) => Error::Peer(reason.chars().take(500).collect()),
        _ => Error::Peer("the peer spoke out of turn".into()),
    }
}

impl Stream<'_> {
    async fn plan(&self, queue: &mpsc::UnboundedSender<Queued>) -> Result<Infallible, Error> {
        let mirror = self.mirror;
        let (sender, mut commands) = mpsc::channel(16);
        *mirror.commands.lock() = Some(sender);
        let mut leftovers = Leftovers { mirror, queued_on: None, is_braking: false };
        let mut wishes = mirror.wishes.subscribe();
        let view = Arc::clone(self.outbound.borrow().view());
        let (mut pending, mut command) = (Pending::default(), None);
        loop {
            let more_wanted = mirror.volume.lockstep().more_wanted();
            let wake_at = {
                let wishes = wishes.borrow_and_update().clone();
                self.step(&wishes, command.take(), &mut pending, &mut leftovers, queue)?
            };
            if wake_at <= Instant::now() {
                tokio::task::yield_now().await;
                command = commands.try_recv().ok();
                continue;
            }
            tokio::select! {
                next = commands.recv() => command = next,
                () = view.changed() => {}
                () = self.replied.notified() => {}
                () = more_wanted, if mirror.purpose == Purpose::Standby => {}
                () = async { pending.squeeze.as_ref().expect("guarded").closed().await }, if pending.squeeze.is_some() => {}
                _ = wishes.changed() => {}
                () = tokio::time::sleep_until(wake_at.into()) => {}
            }
        }
    }

    /// Does all that is due, and returns when more will be.
    fn step(
        &self,
        wishes: &Wishes,
        command: Option<Command>,
        pending: &mut Pending,
        leftovers: &mut Leftovers,
        queue: &mpsc::UnboundedSender<Queued>,
    ) -> Result<Instant, Error> {
        let (now, unix_millis) = (Instant::now(), unix_millis());
        let outbound = &mut *self.outbound.borrow_mut();
        if outbound.silence(now).min(now.saturating_duration_since(self.busy_at.get()))
            > SILENCE_MAX
        {
            return Err(Error::Peer(format!("the peer has been silent for {SILENCE_MAX:?}")));
        }
        self.limit.set_rate(wishes.limit_bytes_per_second);
        let class = self.copy_class(wishes);
        let pace = self.pace(wishes, class, now);
        if wishes.links.iter().any(|link| !link.delay(class, now).is_zero()) {
            pending.waited_at = Some(now);
        }
        let is_link_bound = pending.waited_at.is_some_and(|at| now < at + LINK_BOUND_TIME);
        outbound.reader().packer.set_wanted(is_link_bound);
        match command {
            None => {}
            Some(Command::Prepare(epoch, done)) => {
                outbound.prepare(epoch);
                pending.prepared = Some(done);
            }
            Some(Command::Squeeze(squeeze)) => pending.squeeze = Some(squeeze),
            Some(Command::Verify(done)) => pending.verified.push(done),
            Some(Command::Go { id, tally, standbys, verdict }) => {
                pending.has_said_go =
                    outbound.go(now, unix_millis, &pace, (id, tally), standbys)?;
                self.verdict.replace(pending.has_said_go.then_some(verdict));
            }
        }
        if !pending.has_said_go {
            if !pending.verified.is_empty()
                && let Some(comparison) = outbound.verify(now, unix_millis, &pace)?
            {
                for done in pending.verified.drain(..) {
                    let _ = done.send(comparison);
                }
            }
            let claimed = outbound.turn(now, unix_millis, &pace)?;
            self.charge(wishes, class, claimed, now);
        }
        while let Some(item) = outbound.next_item() {
            let queued = match item {
                Item::Ready(frame) => Queued::Ready(frame),
                Item::Unread(claim) => {
                    let reader = Arc::clone(outbound.reader());
                    let charged = if claim.compare { 0 } else { claim.data_bytes() };
                    let reading = tokio::task::spawn_blocking(move || reader.read(&claim));
                    Queued::Reading(reading, charged)
                }
            };
            queue.send(queued).map_err(|_| io::Error::from(io::ErrorKind::BrokenPipe))?;
        }

        if let Some(done) = pending.prepared.take_if(|_| outbound.is_prepared()) {
            let _ = done.send(());
        }
        pending.squeeze.take_if(|squeeze| squeeze.is_closed());
        self.brake(outbound, wishes, &pace, pending, leftovers);
        leftovers.queue(wishes, class, outbound.view().backlog().has_bulk());
        self.publish(outbound, now);

        Ok(if pending.has_said_go {
            now + NAP_MAX
        } else if outbound.wants_to_copy() {
            now + self.delay(wishes, class, now).min(NAP_MAX)
        } else {
            outbound.deadline(now)
        })
    }

    fn brake(
        &self,
        outbound: &Outbound,
        wishes: &Wishes,
        pace: &Pace,
        pending: &Pending,
        leftovers: &mut Leftovers,
    ) {
        let mut ceiling = outbound.ceiling(Instant::now(), pace).filter(|_| wishes.must_converge);
        if let Some(squeeze) = &pending.squeeze {
            let little = outbound.bytes_in(TRAILING_TIME, pace).max(64 << 10);
            let is_little = outbound.trailing_bytes() <= little;
            squeeze.send_if_modified(|said| is_little && !std::mem::replace(said, true));
            ceiling = ceiling.map(|_| 0);
        }
        if ceiling.is_some() || leftovers.is_braking {
            self.mirror.volume.brake().limit(ceiling.unwrap_or(u64::MAX));
        }
        leftovers.is_braking = ceiling.is_some();
    }

    fn publish(&self, outbound: &Outbound, now: Instant) {
        let (ledger, is_mirroring) = {
            let backlog = outbound.view().backlog();
            (backlog.ledger(), backlog.is_mirroring() && backlog.unswept().is_empty())
        };
        let bytes_remaining = outbound.bytes_remaining();
        {
            let mut gauges = self.mirror.gauges.lock();
            (gauges.passes, gauges.bytes_sent) = (ledger.passes, ledger.bytes_sent);
            gauges.bytes_remaining = bytes_remaining;
            // A stream that waits its turn on the link has a peer all the same.
            if outbound.is_at_rest() && self.started.elapsed() > LOST_AFTER {
                gauges.heard_at = now;
            }
            if let Some(as_of) = outbound.standby_as_of() {
                (gauges.as_of, gauges.has_point) = (Some(as_of), Some(true));
            }
        }
        if let Some(rest) = outbound.rest() {
            *self.mirror.rest.lock() = Some(rest);
        }
        let is_lost = outbound.silence(now) >= LOST_AFTER;
        let status =
            Status { is_connected: true, is_mirroring, is_level: outbound.is_level(), is_lost };
        self.mirror.status.send_if_modified(|old| std::mem::replace(old, status) != status);
    }

    async fn write_frames(
        &self,
        mut writer: FrameWriter<impl AsyncWrite + Unpin>,
        mut queue: mpsc::UnboundedReceiver<Queued>,
    ) -> io::Result<Infallible> {
        loop {
            let (frame, charged) = match queue.recv().await.ok_or(io::ErrorKind::BrokenPipe)? {
                Queued::Ready(frame) => {
                    if frame.payload_bytes() > 0 {
                        self.wait_for_link().await;
                    }
                    (frame, 0)
                }
                Queued::Reading(reading, charged) => (reading.await??, charged),
            };
            self.outbound.borrow_mut().sending(Instant::now());
            let bytes = writer.write(&frame.message, &frame.payload).await?;
            if self.verdict.borrow().is_some() && queue.is_empty() {
                crash::point("source-after-go");
            }
            self.outbound.borrow().view().backlog().count_sent(bytes);
            let wishes = self.mirror.wishes.borrow();
            if bytes >= charged {
                self.charge(&wishes, self.feed_class(), bytes - charged, Instant::now());
            } else {
                // Blocks of zeroes were claimed, and not sent.
                self.links(&wishes).for_each(|link| link.refund(charged - bytes));
            }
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
                    self.outbound.borrow_mut().applied(&differing, Instant::now())?;
                    self.witness(durable);
                }
                Reply::Saved { checkpoint, durable } => {
                    self.outbound.borrow_mut().saved(checkpoint);
                    saved.send_replace(checkpoint);
                    self.witness(durable);
                    // A stream that fails at every sync gets nowhere, however much it applies.
                    self.mirror.gauges.lock().heard_at = Instant::now();
                }
                Reply::Busy => self.busy_at.set(Instant::now()),
                Reply::Verdict(record) => {
                    let verdict = self
                        .verdict
                        .take()
                        .ok_or_else(|| failure(Reply::Verdict(record.clone())))?;
                    let _ = verdict.send(*record);
                    return Ok(());
                }
                other => return Err(failure(other)),
            }
            self.replied.notify_one();
        }
    }

    async fn settle(&self, mut saved: watch::Receiver<u64>) -> io::Result<Infallible> {
        loop {
            saved.changed().await.map_err(io::Error::other)?;
            let number = *saved.borrow_and_update();
            let (tracker, view) = {
                let outbound = self.outbound.borrow();
                (Arc::clone(outbound.tracker()), Arc::clone(outbound.view()))
            };
            unblock(move || tracker.settle(&view, number)).await?;
        }
    }

    fn witness(&self, durable: Position) {
        let is_level = self.mirror.status.borrow().is_level;
        let mut gauges = self.mirror.gauges.lock();
        gauges.durable = durable;
        if is_level {
            gauges.heard_at = Instant::now();
        }
    }

    fn feed_class(&self) -> Class {
        let is_awaited = self.mirror.volume.lockstep().standby() == Some(self.mirror.peer);
        if self.mirror.purpose == Purpose::Move || is_awaited {
            Class::Guest
        } else {
            Class::Standby
        }
    }

    /// A standby that has a point is catching up, which is more urgent than seeding one.
    fn copy_class(&self, wishes: &Wishes) -> Class {
        let is_catching_up = self.mirror.gauges.lock().has_point == Some(true);
        if is_catching_up {
            Class::Standby
        } else {
            Class::Bulk { rank: (wishes.rank, self.mirror.peer.0) }
        }
    }

    fn links<'a>(&'a self, wishes: &'a Wishes) -> impl Iterator<Item = &'a Link> {
        wishes.links.iter().map(|link| &**link).chain([&self.limit])
    }

    fn pace(&self, wishes: &Wishes, class: Class, now: Instant) -> Pace {
        let bytes_per_second = self.links(wishes).filter_map(Link::rate).min();
        let frame_bytes = bytes_per_second.map_or(u64::MAX, |rate| bytes_in(FRAME_TIME, rate));
        let frame_bytes = 1 << frame_bytes.clamp(16 << 10, 1 << 20).ilog2();
        Pace { frame_bytes, may_copy: self.delay(wishes, class, now).is_zero(), bytes_per_second }
    }

    fn delay(&self, wishes: &Wishes, class: Class, now: Instant) -> Duration {
        self.links(wishes).map(|link| link.delay(class, now)).max().unwrap_or_default()
    }

    fn charge(&self, wishes: &Wishes, class: Class, bytes: u64, now: Instant) {
        wishes.links.iter().for_each(|link| link.charge(class, bytes, self.overhead, now));
        self.limit.charge(class, bytes, 1.0, now);
    }

    async fn wait_for_link(&self) {
        loop {
            let delay = self.delay(&self.mirror.wishes.borrow(), self.feed_class(), Instant::now());
            if delay.is_zero() {
                return;
            }
            tokio::time::sleep(delay.min(NAP_MAX)).await;
        }
    }
}

impl Leftovers<'_> {
    /// Keeps the stream in its links' order of bulk copies for as long as it has any to do.
    fn queue(&mut self, wishes: &Wishes, class: Class, has_bulk: bool) {
        let rank = match class {
            Class::Bulk { rank } if has_bulk => Some(rank),
            _ => None,
        };
        let current = self.queued_on.as_ref().map(|(links, rank)| (links.len(), *rank));
        if current == rank.map(|rank| (wishes.links.len(), rank)) {
            return;
        }
        self.leave_queues();
        if let Some(rank) = rank {
            wishes.links.iter().for_each(|link| link.set_queued(rank, true));
            self.queued_on = Some((wishes.links.clone(), rank));
        }
    }

    fn leave_queues(&mut self) {
        if let Some((links, rank)) = self.queued_on.take() {
            links.iter().for_each(|link| link.set_queued(rank, false));
        }
    }
}

impl Drop for Leftovers<'_> {
    fn drop(&mut self) {
        self.leave_queues();
        if self.is_braking {
            self.mirror.volume.brake().release();
        }
        Buffer::free_spare();
        *self.mirror.rest.lock() = None;
        *self.mirror.commands.lock() = None;
        self.mirror.status.send_replace(Status { is_lost: true, ..Status::default() });
    }
}
