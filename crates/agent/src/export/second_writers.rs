//! Does the I/O of [`tidewater_ownership::PlainWriter`], which lets one address at a time write through plain exports.
//!
//! Invariant: a write that waits for another address is nowhere but in its own agent's memory. The owner only refuses it,
//! as read-only. Were it to wait there, it would count as begun, and would hold up every newer connection, even a reader's.
//!
//! So a second client's write meets a [`Seat`] at the owner, and comes back refused. Its [`Queue`] then asks the owner
//! four times a second, and either fails it, or sends it again by a seat that carries its ticket.

use std::ops::Range;
use std::os::fd::OwnedFd;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use socket2::{SockRef, TcpKeepalive};
use tidewater_api::agent::this_boot;
use tidewater_device::{BlockDevice, ChangeExtent, Error, Reply, Request};
use tidewater_ownership::{
    ClientAddress, CopyLocation, Epoch, HandoffAbort, HostName, PlainClient, PlainPeriod,
    PlainWriter, Rivalry, Ticket, Tickets, WRITER_LINGER,
};
use tokio::sync::{OnceCell, OwnedMutexGuard};
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use super::connections::{Group, Ordered};
use super::nbd::Export;
use crate::copy::LocalCopy;
use crate::host::Host;
use crate::peer::handshake::{PeerHello, PeerRequest, dial};
use crate::peer::newcomers::plain_group;

/// How often a client that waits asks the owner. It is a judgement.
const ASK_INTERVAL: Duration = Duration::from_millis(250);

/// A writer's connection ends if another client is waiting, and the machine at its other end has answered nothing for
/// this long. It is the time that a client has for any other sign of life.
pub(super) const SILENCE_MAX: Duration = Duration::from_secs(5);

/// Who writes through one disk's plain exports.
#[derive(Debug, Default)]
pub(super) struct Writers {
    rule: PlainWriter,
    /// The sockets of the writer's connections, until another client has come.
    unwatched: Vec<Weak<OwnedFd>>,
}

impl Writers {
    /// Has the kernel find out soon whether the writer's machine has vanished, which otherwise takes two minutes.
    fn watch(&mut self) {
        let second = Duration::from_secs(1);
        for socket in self.unwatched.drain(..).filter_map(|it| it.upgrade()) {
            // Both fail on a Unix socket, which shows its peer's end at once.
            let socket = SockRef::from(&socket);
            socket
                .set_tcp_keepalive(&TcpKeepalive::new().with_time(second).with_interval(second))
                .ok();
            socket.set_tcp_user_timeout(Some(SILENCE_MAX)).ok();
        }
    }
}

/// What the owner in this epoch says to a client. There is nothing if no rival can be why its writes are refused.
pub(crate) type Answer = Option<(Epoch, Rivalry)>;

/// One connection's place among the writers of a disk's copy on this host.
#[derive(Debug)]
pub(crate) struct Seat {
    group: Arc<Group>,
    pub(super) client: PlainClient,
    socket: Arc<OwnedFd>,
    /// Whether the connection is only another agent's way to this one, which has not said that its client has gone.
    may_return: AtomicBool,
    has_joined: AtomicBool,
    /// While there is one, every write needs it to be valid.
    ticket: Mutex<Option<Ticket>>,
}

impl Seat {
    /// The seat of the client at the other end of `socket`.
    pub(super) fn of_socket(group: Arc<Group>, here: &HostName, socket: Arc<OwnedFd>) -> Self {
        let peer = SockRef::from(&socket)
            .peer_addr()
            .ok()
            .and_then(|it| it.as_socket());
        let ip = peer
            .map(|it| it.ip().to_canonical())
            .filter(|ip| !ip.is_loopback());
        let client = PlainClient {
            address: ip.map_or_else(|| ClientAddress::Machine(this_boot()), ClientAddress::Ip),
            through: here.clone(),
        };
        Self {
            group,
            client,
            socket,
            may_return: false.into(),
            has_joined: false.into(),
            ticket: None.into(),
        }
    }

    /// The seat of a client whose requests another host forwards.
    pub(crate) fn of_relay(
        group: Arc<Group>,
        client: PlainClient,
        ticket: Option<Ticket>,
        socket: Arc<OwnedFd>,
    ) -> Self {
        Self {
            group,
            client,
            socket,
            may_return: true.into(),
            has_joined: false.into(),
            ticket: ticket.into(),
        }
    }

    /// The ticket with which the client's writes must reach the owner just now.
    pub(super) fn ticket(&self) -> Option<Ticket> {
        *self.ticket.lock()
    }

    /// Has the place end with the connection.
    pub(super) fn note_goodbye(&self) {
        self.may_return.store(false, Ordering::Relaxed);
    }

    /// Takes the right to write, unless another address has it. A client that has written does so on each new route.
    pub(crate) fn join(&self) {
        self.join_in(&mut self.group.writers.lock());
    }

    fn join_in(&self, writers: &mut Writers) -> bool {
        if !self.has_joined.load(Ordering::Relaxed)
            && writers.rule.join(&self.client, Instant::now())
        {
            self.has_joined.store(true, Ordering::Relaxed);
            writers.unwatched.retain(|it| it.strong_count() > 0);
            writers.unwatched.push(Arc::downgrade(&self.socket));
        }
        self.has_joined.load(Ordering::Relaxed)
    }

    /// Call this before `request` goes to `copy`.
    pub(super) fn admit(&self, copy: &LocalCopy, request: &Request) -> Result<(), Error> {
        if !request.is_write() {
            return Ok(());
        }
        // A handoff finds the writer by way of the copy.
        copy.plain_group.get_or_init(|| Arc::clone(&self.group));
        let (writers, address) = (&mut *self.group.writers.lock(), self.client.address);
        let ticket = self.ticket();
        if ticket.is_some() && copy.volume.gate().is_refusing() {
            return Err(Error::NotOwner);
        }
        let is_let_in = ticket.is_none_or(|it| writers.rule.honours(address, it, period(copy)))
            && (self.has_joined.load(Ordering::Relaxed)
                || !takes_plain_writes(copy)
                || self.join_in(writers));
        if !is_let_in {
            return Err(Error::ReadOnly);
        }
        writers.rule.note_write(address);
        Ok(())
    }

    /// What keeps this client from writing to `copy`. Returns `None` unless that serves just now.
    pub(super) fn ask(&self, copy: &LocalCopy) -> Option<Answer> {
        answer_from(&self.group, copy, &self.client)
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        if *self.has_joined.get_mut() {
            self.group
                .writers
                .lock()
                .rule
                .leave(*self.may_return.get_mut(), Instant::now());
        }
    }
}

/// If not, the copy refuses every plain write by itself.
fn takes_plain_writes(copy: &LocalCopy) -> bool {
    !copy.volume.gate().is_refusing() && !is_attached(copy)
}

fn is_attached(copy: &LocalCopy) -> bool {
    (copy.record_cache.record()).is_some_and(|it| !it.attachments.live().is_empty())
}

fn period(copy: &LocalCopy) -> PlainPeriod {
    PlainPeriod {
        epoch: copy.volume.epochs().won,
        issued: copy.volume.gate().known_attachments().issued(),
    }
}

/// Tells another host what keeps its `client` from writing to `copy`. Returns `None` unless that serves just now.
pub(crate) fn answer(host: &Host, copy: &LocalCopy, client: &PlainClient) -> Option<Answer> {
    answer_from(plain_group(host, copy), copy, client)
}

fn answer_from(group: &Group, copy: &LocalCopy, client: &PlainClient) -> Option<Answer> {
    if is_attached(copy) {
        return copy.volume.gate().is_open().then_some(None);
    }
    let disk = copy.disk_name();
    let (mut writers, now) = (group.writers.lock(), Instant::now());
    // This is under the lock, so that no ticket is given out after the others have been handed over.
    let period = copy.volume.gate().is_open().then(|| period(copy))?;
    let fresh = Ticket(fastrand::u64(..));
    let rivalry = writers.rule.rivalry(client.address, period, fresh, now);
    if rivalry.is_taken {
        writers.watch();
    }
    if let Some((first, true)) = writers.rule.writer(now).filter(|_| rivalry.is_taken)
        && copy.context.guests.note_second_writer(disk, first, client)
    {
        copy.context.report_due.notify_one();
    }
    Some(Some((period.epoch, rivalry)))
}

/// Has a handoff's destination keep the writer's place. Without that, another address may be first to reach it.
/// So while one waits, the handoff goes on only once the destination has answered.
pub(crate) async fn hand_over(copy: &LocalCopy, to: &CopyLocation) -> Result<(), HandoffAbort> {
    let Some(group) = copy.plain_group.get() else {
        return Ok(());
    };
    let Some((client, time)) = group.writers.lock().rule.bequeath(Instant::now()) else {
        return Ok(());
    };
    let told = tell(copy, to, PeerRequest::InheritWriter(client, time));
    let told = timeout(ASK_INTERVAL * 4, told).await;
    match group.writers.lock().rule.has_waiters(Instant::now()) {
        true => told.unwrap_or(Err(HandoffAbort::StreamEnded)),
        false => Ok(()),
    }
}

/// Passes the tickets on to a handoff's destination, without which it fails the writes that wait. The gate must be
/// closed for good in the copy's epoch. If the handoff is given up instead, they stay valid here.
pub(crate) async fn hand_over_tickets(
    copy: &LocalCopy,
    to: &CopyLocation,
) -> Result<(), HandoffAbort> {
    let end = |group: &Arc<Group>| group.writers.lock().rule.end(period(copy), Instant::now());
    match copy.plain_group.get().and_then(end) {
        Some(tickets) => tell(copy, to, PeerRequest::InheritTickets(tickets)).await,
        None => Ok(()),
    }
}

/// Fails if the destination gives no answer. One that refuses would do so at every attempt.
async fn tell(
    copy: &LocalCopy,
    to: &CopyLocation,
    request: PeerRequest,
) -> Result<(), HandoffAbort> {
    let hello = PeerHello {
        disk: copy.volume.identity().disk,
        copy: to.copy,
        request,
    };
    match dial(&copy.context, to, &hello).await {
        Err(error) if !error.is_refusal() && !error.is_forbidden() => {
            tracing::info!(%error, "the destination has not been told who writes to the disk");
            Err(HandoffAbort::StreamEnded)
        }
        _ => Ok(()),
    }
}

/// Takes what [`hand_over`] has sent.
pub(crate) fn inherit(host: &Host, copy: &LocalCopy, client: PlainClient, time: Duration) {
    (plain_group(host, copy).writers.lock().rule).inherit(client, time);
}

/// Takes what [`hand_over_tickets`] has sent.
pub(crate) fn inherit_tickets(host: &Host, copy: &LocalCopy, tickets: Tickets) {
    // The epoch is read under the lock, so that no write in a later one has been noted.
    let mut writers = plain_group(host, copy).writers.lock();
    (writers.rule).inherit_tickets(tickets, copy.volume.epochs().won, Instant::now());
}

/// The error for a write that has met `refusal`, after a try that may have landed. A refusal promises that none has.
pub(super) fn unsure(refusal: Error) -> Error {
    Error::Io(refusal.to_string())
}

/// How a wait for another address has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Turn {
    /// The other has gone, and has not written meanwhile.
    Free,
    /// There was none.
    NoRival,
    /// It has written, or may have.
    Overtaken,
}

/// What the writes of one connection share while they wait together, and until the last of them has ended.
#[derive(Debug, Default)]
struct Wait {
    /// There is nothing if the owner's first answer named no rival.
    claim: OnceCell<Option<Claim>>,
    /// How often the owner has said that the place is free, unless the ticket is void. The write that asks holds the lock.
    turns: tokio::sync::Mutex<Option<u64>>,
    /// Whether a turn has come, after which no new write joins.
    is_closed: AtomicBool,
}

/// Keeps a ticket on a connection's seat.
#[derive(Debug)]
struct Claim {
    seat: Arc<Seat>,
    epoch: Epoch,
    ticket: Ticket,
    /// A later wait's ticket would let this one's writes in, so that wait does not begin before they have ended.
    _only: OwnedMutexGuard<()>,
}

impl Drop for Claim {
    fn drop(&mut self) {
        *self.seat.ticket.lock() = None;
    }
}

/// One NBD connection's device. Its writes wait here while another address has the right to write.
#[derive(Debug)]
pub(crate) struct Queue {
    pub(super) device: Ordered<Export>,
    wait: Mutex<Weak<Wait>>,
    claiming: Arc<tokio::sync::Mutex<()>>,
    hung_up: CancellationToken,
}

impl Queue {
    pub(super) fn new(device: Ordered<Export>) -> Self {
        Self {
            device,
            wait: Mutex::default(),
            claiming: Arc::default(),
            hung_up: CancellationToken::new(),
        }
    }

    /// Has `send` make a write, and make it again once the address that has kept it out has gone.
    async fn write<F: Future<Output = Result<Reply, Error>>>(
        &self,
        send: impl Fn() -> F,
    ) -> Result<Reply, Error> {
        let Some(seat) = self.device.inner().seat() else {
            return send().await;
        };
        let (mut wait, mut turns) = (open_wait(&self.wait.lock()), 0);
        let (mut last_turn, mut may_have_landed) = (None, false);
        loop {
            // A new write joins those that wait.
            if last_turn.is_some() || wait.is_none() {
                let sent_at = Instant::now();
                let reply = send().await;
                // A try that had landed would have kept the place for this long. So a quicker refusal, after a handoff has cut
                // the first answer off, is from an earlier rival. The write waits for that, but is never said not to have landed.
                let is_unsure = matches!(reply, Err(Error::Io(_)))
                    && reply == Err(unsure(Error::ReadOnly))
                    && sent_at.elapsed() < WRITER_LINGER;
                may_have_landed |= is_unsure;
                if is_unsure {
                    tracing::info!("a write that had no answer has been refused by the next owner");
                } else if reply != Err(Error::ReadOnly) || last_turn == Some(Turn::NoRival) {
                    return reply;
                }
            }
            let wait = wait.get_or_insert_with(|| self.join_wait());
            let turn = self.await_turn(seat, wait, &mut turns);
            last_turn = Box::pin(self.hung_up.run_until_cancelled(turn)).await;
            wait.is_closed.store(true, Ordering::Relaxed);
            match last_turn {
                Some(Turn::NoRival) if may_have_landed => return Err(unsure(Error::ReadOnly)),
                Some(Turn::Free | Turn::NoRival) => {}
                Some(Turn::Overtaken) => {
                    tracing::info!(
                        "a write that has waited fails, because another may have come after it"
                    );
                    return Err(Error::Io(
                        "a client at another address is writing to this disk".into(),
                    ));
                }
                None => return Err(Error::MustDisconnect("the guest has gone".into())),
            }
        }
    }

    fn join_wait(&self) -> Arc<Wait> {
        let mut latest = self.wait.lock();
        let wait = open_wait(&latest).unwrap_or_else(|| {
            Arc::new(Wait {
                turns: Some(0).into(),
                ..Wait::default()
            })
        });
        *latest = Arc::downgrade(&wait);
        wait
    }

    async fn ask(&self) -> Answer {
        loop {
            match self.device.inner().ask_owner().await {
                Some(answer) => return answer,
                None => sleep(ASK_INTERVAL).await,
            }
        }
    }

    async fn claim(&self, seat: &Arc<Seat>) -> Option<Claim> {
        let only = Arc::clone(&self.claiming).lock_owned().await;
        let (epoch, Rivalry { ticket, .. }) = self.ask().await.filter(|(_, it)| it.is_taken)?;
        *seat.ticket.lock() = Some(ticket);
        Some(Claim {
            seat: Arc::clone(seat),
            epoch,
            ticket,
            _only: only,
        })
    }

    /// Waits for a turn that is later than the ones that a write has `taken`.
    async fn await_turn(&self, seat: &Arc<Seat>, wait: &Wait, taken: &mut u64) -> Turn {
        let Some(claim) = wait.claim.get_or_init(|| self.claim(seat)).await else {
            return Turn::NoRival;
        };
        let mut turns = wait.turns.lock().await;
        while *turns == Some(*taken) {
            sleep(ASK_INTERVAL).await;
            *turns = match self.ask().await {
                Some((_, it)) if it.ticket == claim.ticket => {
                    Some(*taken + u64::from(!it.is_taken))
                }
                Some((epoch, _)) if epoch == claim.epoch => None,
                // The first client must find the new owner before this one's next write does.
                _ => {
                    sleep(WRITER_LINGER).await;
                    None
                }
            };
        }
        turns.map_or(Turn::Overtaken, |latest| {
            *taken = latest;
            Turn::Free
        })
    }
}

fn open_wait(latest: &Weak<Wait>) -> Option<Arc<Wait>> {
    (latest.upgrade()).filter(|it| !it.is_closed.load(Ordering::Relaxed))
}

impl BlockDevice for Queue {
    fn size_bytes(&self) -> u64 {
        self.device.size_bytes()
    }

    fn is_read_only(&self) -> bool {
        self.device.is_read_only()
    }

    async fn execute(&self, request: Request) -> Result<Reply, Error> {
        match request.is_write() {
            true => self.write(|| self.device.execute(request.clone())).await,
            false => self.device.execute(request).await,
        }
    }

    async fn zero_in_place(&self, bytes: Range<u64>, fua: bool) -> Result<Reply, Error> {
        self.write(|| self.device.zero_in_place(bytes.clone(), fua))
            .await
    }

    fn changes(&self, bytes: Range<u64>) -> Result<Vec<ChangeExtent>, Error> {
        self.device.changes(bytes)
    }

    fn start(&self) {
        self.device.start();
    }

    fn hang_up(&self) {
        self.hung_up.cancel();
        self.device.hang_up();
    }

    fn note_goodbye(&self) {
        self.device.note_goodbye();
    }

    fn poll_standbys(&self) -> bool {
        super::poll_standbys()
    }

    fn probe_client(&self, send: impl FnOnce()) {
        self.device.probe_client(send);
    }
}
