//! Combines all the rate limits that apply to one stream.
//!
//! They are the token buckets of the shared links, and the stream's own limit. A stream waits for
//! the slowest of them. The constants are judgements.

use std::cell::{Cell, RefCell};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use tidewater_device::SECTOR_BYTES;
use tidewater_version::Version;
use tidewater_waits::{BottleneckKind, Cause};

use super::bottleneck::SocketHold;
use crate::pacing::bandwidth::{SocketCounters, SocketSampler};
use crate::pacing::blame::tightest_link;
use crate::pacing::bytes_in;
use crate::pacing::precedence::Bottleneck;
use crate::pacing::token_bucket::{Class, MemberCount, PriorityTokenBucket, Rank};
use crate::sender::compressor::{Compressor, LinkState, LinkUse, PERIOD};
use crate::sender::handle::{Mirror, MirrorConfig, Purpose};
use crate::sender::planner::SendAllowance;
use crate::sender::reader::Reader;

/// Frames are sized to take about this long on the link, so that urgent traffic never waits longer
/// behind one. It is less than a step of the token bucket.
const FRAME_TIME: Duration = Duration::from_millis(3);
/// On a slow link, frames stay large enough that their headers and system calls cost little.
const FRAME_DATA_BYTES_MIN: u64 = 16 << 10;
/// On a fast link, larger frames would only wait longer for their last byte.
const FRAME_DATA_BYTES_MAX: u64 = 512 << 10;
/// While no guest uses the drive, frames may be this large, which halves the lanes' wake-ups.
const FRAME_DATA_BYTES_ALONE_MAX: u64 = 1 << 20;
/// Hashes take next to nothing of a link, so a move reads this much for one frame of them however slow that is.
const COMPARED_BYTES_MIN: u64 = 256 << 10;
/// After a wait for a shared link, that link counts as the bottleneck for this long.
const LINK_BOUND_TIME: Duration = Duration::from_millis(500);
/// A background frame that has been planned waits no longer than this for its tokens. The receiver
/// would otherwise end the stream, and the frame's memory would stay in use.
const BACKGROUND_WAIT_MAX: Duration = Duration::from_secs(5);
/// A limit still counts as holding the stream back for this long after a wait for it has ended.
const HOLD_SLACK: Duration = Duration::from_millis(10);
/// The longest sleep for tokens, so that a change of rate is soon noticed.
pub(super) const SLEEP_MAX: Duration = Duration::from_millis(50);

/// What a stream needs to know about its connection and that connection's network path.
pub trait Route {
    /// Returns the number of bytes on the link for each byte that is sent, which covers packet
    /// headers.
    fn overhead(&self) -> f64;

    /// Returns the kernel's counters, which show the link's rate and its queue. It is `None` if the rate
    /// is known and the stream has no lanes, or if the sockets have no counters.
    fn socket_counters(&self) -> Option<SocketCounters>;

    /// Returns what keeps the sockets from sending more now, if anything.
    fn socket_hold(&self) -> Option<SocketHold> {
        None
    }

    /// Returns the version on which the two agents have agreed.
    fn version(&self) -> Version {
        Version::CURRENT
    }
}

/// One stream's use of the rate limits. Dropping it removes the stream from their queues.
pub(super) struct Budget<'a> {
    mirror: &'a Mirror,
    route: &'a dyn Route,
    reader: Arc<Reader>,
    /// The stream's own `--limit`.
    limit: Arc<PriorityTokenBucket>,
    sampler: RefCell<SocketSampler>,
    /// The buckets in which the stream is queued as a bulk copy, and its rank there.
    queued_on: RefCell<Option<(Vec<Arc<PriorityTokenBucket>>, Rank)>>,
    /// When copying last had to wait for a shared link.
    waited_at: Cell<Option<Instant>>,
    /// What has last made the stream wait, and until when.
    held: Cell<Option<(BottleneckKind, Instant)>>,
    /// Has a member while a planned frame waits for its tokens.
    waiting_frames: MemberCount,
    /// When the compressor's period began, and each link's idle time until then.
    period: RefCell<Option<(Instant, Vec<Duration>)>>,
    /// Counts this stream among the moves that leave the host, if it is one.
    move_membership: RefCell<Option<Arc<()>>>,
    /// Counts this stream among the host's busy standbys, while it is one.
    standby_membership: RefCell<Option<Arc<()>>>,
}

/// What has been paid for one frame on a lane. The lane books its time on the links, and then settles.
#[derive(Debug)]
pub(super) struct Fare {
    links: Vec<Arc<PriorityTokenBucket>>,
    limit: Arc<PriorityTokenBucket>,
    overhead: f64,
    bytes: u64,
    paid_at: Instant,
}

impl Fare {
    /// Takes the next free time on each link, and returns how far off the last of those is.
    pub(super) fn book(&self, now: Instant) -> Duration {
        let delays =
            (self.links.iter()).map(|it| it.book(self.bytes, self.overhead, self.paid_at, now));
        delays.max().unwrap_or_default()
    }

    /// Gives back what the frame has not needed, because zeroes were left out or the data was compressed.
    pub(super) fn settle(self, sent_bytes: u64) {
        let unused_bytes = self.bytes.saturating_sub(sent_bytes);
        if unused_bytes > 0 {
            self.limit.refund(unused_bytes);
            for link in &self.links {
                link.refund(unused_bytes);
                link.cancel_booking(unused_bytes, self.overhead);
            }
        }
    }
}

/// Lets a guest's thread pay for the frames that it waits for.
pub(super) struct GuestFare {
    links: Vec<Arc<PriorityTokenBucket>>,
    limit: Arc<PriorityTokenBucket>,
    overhead: f64,
}

impl GuestFare {
    pub(super) fn is_affordable(&self, now: Instant) -> bool {
        let mut buckets = self.links.iter().chain([&self.limit]);
        buckets.all(|bucket| bucket.delay(Class::Guest, now).is_zero())
    }

    pub(super) fn pay(&self, bytes: u64, now: Instant) {
        self.limit.charge(Class::Guest, bytes, 1.0, now);
        for link in &self.links {
            link.note_sending(bytes, self.overhead, now);
            if bytes >= SECTOR_BYTES {
                link.note_forwarding(now);
            }
            link.charge(Class::Guest, bytes, self.overhead, now);
        }
    }
}

impl<'a> Budget<'a> {
    /// Returns the means for a guest's thread to pay, unless the stream must give way to others.
    pub(super) fn guest_fare(&self) -> Option<GuestFare> {
        (self.write_class() == Class::Guest).then(|| GuestFare {
            links: self.mirror.mirror_config.borrow().links.clone(),
            limit: Arc::clone(&self.limit),
            overhead: self.route.overhead(),
        })
    }

    pub(super) fn new(mirror: &'a Mirror, route: &'a dyn Route, reader: &Arc<Reader>) -> Self {
        Self {
            reader: Arc::clone(reader),
            mirror,
            route,
            limit: Arc::clone(&mirror.limit),
            sampler: RefCell::default(),
            queued_on: RefCell::default(),
            waited_at: Cell::default(),
            held: Cell::default(),
            waiting_frames: MemberCount::default(),
            period: RefCell::default(),
            move_membership: RefCell::default(),
            standby_membership: RefCell::default(),
        }
    }

    /// Takes in the latest settings and socket counters, and returns what the next planning round
    /// may do.
    pub(super) fn allowance(&self, now: Instant) -> SendAllowance {
        let class = self.copy_class();
        let mirror_config = self.mirror.mirror_config.borrow().clone();
        self.limit.set_rate(mirror_config.limit_bytes_per_second);
        if self.sampler.borrow().is_due(now)
            && let Some(counters) = self.route.socket_counters()
        {
            let sample = self.sampler.borrow_mut().sample(counters, now);
            mirror_config
                .links
                .iter()
                .for_each(|link| link.observe(sample, self.route.overhead(), now));
        }
        if mirror_config
            .links
            .iter()
            .any(|link| !link.delay(class, now).is_zero())
        {
            self.waited_at.set(Some(now));
        }
        let moves = mirror_config
            .links
            .first()
            .filter(|_| mirror_config.must_converge)
            .map(|link| match mirror_config.is_background {
                true => &link.background_moves,
                false => &link.moves,
            });
        self.move_membership.replace(moves.map(MemberCount::join));
        let links = || {
            mirror_config
                .links
                .iter()
                .chain([&self.limit])
                .map(Arc::as_ref)
        };
        let bytes_per_second = links().filter_map(PriorityTokenBucket::rate).min();
        let frame_bytes = bytes_per_second.map_or(u64::MAX, |rate| bytes_in(FRAME_TIME, rate));
        let frame_bytes_max = match self.mirror.drive.queue.has_guests(now) {
            true => FRAME_DATA_BYTES_MAX,
            false => FRAME_DATA_BYTES_ALONE_MAX,
        };
        SendAllowance {
            frame_bytes: 1
                << frame_bytes
                    .clamp(FRAME_DATA_BYTES_MIN, frame_bytes_max)
                    .ilog2(),
            compared_bytes_min: match self.mirror.drive.queue.slow_room(now) {
                None if self.mirror.purpose == Purpose::Move => COMPARED_BYTES_MIN,
                _ => 0,
            },
            may_copy: self.copy_delay(now).is_zero(),
            bytes_per_second: links().filter_map(PriorityTokenBucket::guest_share).min(),
            other_moves: moves.map_or(0, |moves| moves.count() - 1),
            is_background: mirror_config.is_background,
        }
    }

    /// Notes whether this stream is to a busy standby, and returns how many others on the host are.
    pub(super) fn other_busy_standbys(&self, is_busy_standby: bool) -> u64 {
        let mirror_config = self.mirror.mirror_config.borrow();
        let Some(standbys) = mirror_config.links.first().map(|link| &link.busy_standbys) else {
            return 0;
        };
        self.standby_membership
            .replace(is_busy_standby.then(|| standbys.join()));
        standbys.count() - u64::from(is_busy_standby)
    }

    /// Returns whether copying has lately waited for a shared link.
    pub(super) fn is_link_bound(&self, now: Instant) -> bool {
        self.waited_at
            .get()
            .is_some_and(|at| now < at + LINK_BOUND_TIME)
    }

    /// Tells `compressor` how long copying must now wait for the links, and after each period how well
    /// they were used. Call it after paying for the batches that were planned.
    pub(super) fn steer(&self, compressor: &Compressor, now: Instant) {
        let class = self.copy_class();
        let mirror_config = self.mirror.mirror_config.borrow();
        let links = &mirror_config.links;
        if let Some(fullest) = self.end_period_if_due(links, now) {
            compressor.end_period(fullest, now);
        }
        let waits = links.iter().map(|link| link.delay(class, now));
        let rates = links.iter().filter_map(|link| link.rate());
        let link = rates.min().map(|bytes_per_second| LinkState {
            bytes_per_second,
            wait: waits.max().unwrap_or_default(),
        });
        compressor.update(mirror_config.compression.as_ref(), link, now);
    }

    /// If a period of the compressor is over, begins the next and returns how the fullest link was used.
    fn end_period_if_due(
        &self,
        links: &[Arc<PriorityTokenBucket>],
        now: Instant,
    ) -> Option<LinkUse> {
        let mut period = self.period.borrow_mut();
        if matches!(*period, Some((began, _)) if now < began + PERIOD) {
            return None;
        }
        let idle_times: Vec<_> = links.iter().map(|link| link.idle_time(now)).collect();
        let (_, earlier) = period.replace((now, idle_times.clone()))?;
        let link_use =
            |(link, (idle, earlier)): (&Arc<PriorityTokenBucket>, (Duration, Duration))| {
                Some(LinkUse {
                    bytes_per_second: link.rate()?,
                    idle: idle.saturating_sub(earlier),
                })
            };
        let uses = links.iter().zip(idle_times.into_iter().zip(earlier));
        uses.filter_map(link_use).min_by_key(|link| link.idle)
    }

    /// Returns how long the next copy batch must wait for the links, for guests, and for copies that go first.
    pub(super) fn copy_delay(&self, now: Instant) -> Duration {
        let class = self.copy_class();
        let for_links = self.delay(class, now);
        let Class::Bulk { rank: (rank, _) } = class else {
            return for_links;
        };
        let to = &self.mirror.mirror_config.borrow().to;
        let for_others = self.mirror.drive.precedence.delay(rank, to.as_ref(), now);
        let for_guests = (self.mirror.drive).read_delay(self.reader.unread.load(Relaxed), now);
        if for_others > for_links {
            self.held
                .set(Some((BottleneckKind::Turn, now + for_others)));
        } else if for_guests > for_links {
            self.held
                .set(Some((BottleneckKind::SourceDrive, now + for_guests)));
        }
        for_links.max(for_others).max(for_guests)
    }

    /// Returns the limit that the stream is waiting for, or has only just stopped waiting for.
    pub(super) fn held_by(&self, now: Instant) -> Option<BottleneckKind> {
        let (kind, until) = self.held.get()?;
        (now < until + HOLD_SLACK || self.is_waiting_to_send()).then_some(kind)
    }

    /// Returns whether a frame that has been planned is waiting for its tokens.
    pub(super) fn is_waiting_to_send(&self) -> bool {
        self.waiting_frames.count() > 0
    }

    /// See [`Route::socket_hold`].
    pub(super) fn socket_hold(&self) -> Option<SocketHold> {
        self.route.socket_hold()
    }

    /// Keeps later copies off the drive that this one is waiting for. That is the source's drive if
    /// that `is_source_slow`, and otherwise the destination's.
    pub(super) fn claim_drive(&self, is_source_slow: bool, progressed_at: Instant) {
        let class = self.copy_class();
        let bottleneck = if is_source_slow {
            Some(Bottleneck::Source)
        } else {
            let to = self.mirror.mirror_config.borrow().to.clone();
            to.map(Bottleneck::Destination)
        };
        if let (Class::Bulk { rank: (rank, _) }, Some(bottleneck)) = (class, bottleneck) {
            (self.mirror.drive.precedence).claim(rank, bottleneck, progressed_at);
        }
    }

    /// Pays for a copy batch when it is planned. Mirrored writes then never queue behind a copy
    /// batch that is waiting for tokens.
    pub(super) fn charge_copy_batch(&self, bytes: u64, now: Instant) {
        self.charge(self.copy_class(), bytes, now);
    }

    /// Pays for a frame of `bytes` that was sent, of which `charged` were paid for in advance.
    pub(super) fn charge_frame(&self, bytes: u64, charged: u64) {
        for link in &self.mirror.mirror_config.borrow().links {
            link.note_sending(bytes, self.route.overhead(), Instant::now());
        }
        if bytes >= charged {
            self.charge_writes(bytes - charged);
        } else {
            // Blocks of zeroes were left out, or the data was compressed.
            self.limit.refund(charged - bytes);
            self.mirror
                .mirror_config
                .borrow()
                .links
                .iter()
                .for_each(|link| link.refund(charged - bytes));
        }
    }

    /// Pays for a frame with up to `bytes` that a lane is to send, of which `charged` were paid for in advance.
    pub(super) fn fare(&self, bytes: u64, charged: u64) -> Fare {
        if bytes > charged {
            self.charge_writes(bytes - charged);
        }
        Fare {
            links: self.mirror.mirror_config.borrow().links.clone(),
            limit: Arc::clone(&self.limit),
            overhead: self.route.overhead(),
            bytes,
            paid_at: Instant::now(),
        }
    }

    fn charge_writes(&self, bytes: u64) {
        let now = Instant::now();
        // A heartbeat is smaller than any write.
        if bytes >= SECTOR_BYTES && self.mirror.volume.sync_acks().awaits(self.mirror.peer) {
            let links = &self.mirror.mirror_config.borrow().links;
            links.iter().for_each(|link| link.note_forwarding(now));
        }
        self.charge(self.write_class(), bytes, now);
    }

    /// Waits until the token buckets allow a frame that was not paid for in advance.
    pub(super) async fn wait_to_send(&self) {
        let mut memberships = None;
        let since = Instant::now();
        loop {
            let class = self.write_class();
            let delay = self.delay(class, Instant::now());
            if delay.is_zero() || (self.is_background() && since.elapsed() >= BACKGROUND_WAIT_MAX) {
                return;
            }
            if class == Class::Guest && memberships.is_none() {
                let mirror_config = self.mirror.mirror_config.borrow();
                memberships = Some(
                    mirror_config
                        .links
                        .iter()
                        .map(|link| link.waiting_guests.join())
                        .collect::<Vec<_>>(),
                );
            }
            let _waiting = (self.waiting_frames.join(), self.hold_guests(class));
            tokio::time::sleep(delay.min(SLEEP_MAX)).await;
        }
    }

    /// If guests wait for this stream, has their time put down to the link that it is waiting for.
    fn hold_guests(&self, class: Class) -> Option<tidewater_waits::Held<'a>> {
        let Mirror {
            volume,
            peer,
            mirror_config,
            ..
        } = self.mirror;
        volume.sync_acks().awaits(*peer).then(|| {
            let link = tightest_link(&mirror_config.borrow().links, class, Instant::now());
            volume.waits.hold_standby(link)
        })
    }

    /// Waits until a copy batch would leave no queue in front of forwarded requests. It waits only
    /// once and briefly, so that other traffic cannot keep the batch waiting.
    pub(super) async fn wait_for_short_queue(&self) {
        let delay = |link: &Arc<PriorityTokenBucket>| link.burst_delay(Instant::now());
        let delay = self
            .mirror
            .mirror_config
            .borrow()
            .links
            .iter()
            .map(delay)
            .max();
        if let Some(delay) = delay.filter(|delay| !delay.is_zero()) {
            tokio::time::sleep(delay.min(FRAME_TIME)).await;
        }
    }

    /// Keeps the stream among the buckets' competing bulk copies for as long as it has blocks to
    /// copy.
    pub(super) fn set_queued(&self, has_blocks_to_copy: bool) {
        let rank = match self.copy_class() {
            Class::Bulk { rank } if has_blocks_to_copy => Some(rank),
            _ => None,
        };
        let MirrorConfig { links, .. } = &*self.mirror.mirror_config.borrow();
        let queued_on = &mut *self.queued_on.borrow_mut();
        if queued_on.as_ref().map(|(links, rank)| (links.len(), *rank))
            == rank.map(|rank| (links.len(), rank))
        {
            return;
        }
        if let Some((links, rank)) = queued_on.take() {
            links.iter().for_each(|link| link.set_queued(rank, false));
        }
        if let Some(rank) = rank {
            links.iter().for_each(|link| link.set_queued(rank, true));
            *queued_on = Some((links.clone(), rank));
        }
    }

    /// Returns the class of mirrored writes, which depends on whether a guest may wait for them.
    fn write_class(&self) -> Class {
        let is_awaited = self.mirror.volume.sync_acks().awaits(self.mirror.peer);
        if self.is_background() {
            self.copy_class()
        } else if self.mirror.purpose == Purpose::Move || is_awaited {
            Class::Guest
        } else {
            Class::Standby
        }
    }

    /// Returns the class of copy batches. A standby that has a recovery point is catching up, which
    /// is more urgent than filling a new one. One that is outrun copies what it would otherwise mirror.
    fn copy_class(&self) -> Class {
        let stats = self.mirror.stats.lock();
        let is_catching_up = stats.has_point == Some(true) || stats.is_outrun;
        drop(stats);
        if is_catching_up && !self.is_background() {
            Class::Standby
        } else {
            Class::Bulk {
                rank: (self.mirror.rank(), self.mirror.peer.0),
            }
        }
    }

    fn is_background(&self) -> bool {
        self.mirror.mirror_config.borrow().is_background
    }

    fn delay(&self, class: Class, now: Instant) -> Duration {
        let mirror_config = self.mirror.mirror_config.borrow();
        let shared = mirror_config
            .links
            .iter()
            .map(|link| link.delay(class, now));
        let own = self.limit.delay(class, now);
        let delay = shared.fold(own, Duration::max);
        if !delay.is_zero() {
            let links = &mirror_config.links;
            let kind = match (delay > own).then(|| tightest_link(links, class, now)) {
                None => BottleneckKind::Limit,
                Some(Cause::RackCap) => BottleneckKind::RackCap,
                Some(_) if links[0].is_estimated() => BottleneckKind::Path,
                Some(_) => BottleneckKind::Uplink,
            };
            self.held.set(Some((kind, now + delay.min(SLEEP_MAX))));
        }
        delay
    }

    fn charge(&self, class: Class, bytes: u64, now: Instant) {
        let mirror_config = self.mirror.mirror_config.borrow();
        let overhead = self.route.overhead();
        mirror_config
            .links
            .iter()
            .for_each(|link| link.charge(class, bytes, overhead, now));
        self.limit.charge(class, bytes, 1.0, now);
    }
}

impl Drop for Budget<'_> {
    fn drop(&mut self) {
        self.set_queued(false);
    }
}
