//! Does the I/O of [`tidewater_ownership::PlainWriter`], which lets one address at a time write through plain exports.
//!
//! Invariant: a write that waits for another address is nowhere but in its own agent's memory. The owner only refuses it,
//! as read-only. Were it to wait there, it would count as begun, and would hold up every newer connection, even a reader's.
//!
//! So a second client's write meets a [`Seat`] at the owner, and comes back refused. Its [`Queue`] then asks the owner
//! four times a second, and either sends it again or fails it.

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
    ClientAddress, CopyLocation, Epoch, HostName, PlainClient, PlainWriter, Rivalry, WRITER_LINGER,
};
use tidewater_version::Version;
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

/// A client no longer counts as waiting once it has not asked for this long. It is a judgement.
const WAITER_SILENCE_MAX: Duration = Duration::from_secs(2);

/// Who writes through one disk's plain exports.
#[derive(Debug)]
pub(super) struct Writers {
    rule: PlainWriter,
    /// The sockets of the writer's connections, until another client has come.
    unwatched: Vec<Weak<OwnedFd>>,
    /// When a client was last told to wait, unless the place has changed hands since.
    waiter_seen_at: Option<Instant>,
}

impl Default for Writers {
    fn default() -> Self {
        Self {
            rule: PlainWriter::counting_from(fastrand::u64(..u64::MAX / 2)),
            unwatched: Vec::new(),
            waiter_seen_at: None,
        }
    }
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
    is_relay: bool,
    has_joined: AtomicBool,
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
            is_relay: false,
            has_joined: false.into(),
        }
    }

    /// The seat of a client whose requests another host forwards.
    pub(crate) fn of_relay(group: Arc<Group>, client: PlainClient, socket: Arc<OwnedFd>) -> Self {
        Self {
            group,
            client,
            socket,
            is_relay: true,
            has_joined: false.into(),
        }
    }

    /// Takes the right to write, unless another address has it. A client that has written does so on each new route.
    pub(crate) fn join(&self) -> bool {
        let writers = &mut *self.group.writers.lock();
        let now = Instant::now();
        let is_vacant = writers.rule.writer(now).is_none();
        if !self.has_joined.load(Ordering::Relaxed) && writers.rule.join(&self.client, now) {
            writers.waiter_seen_at.take_if(|_| is_vacant);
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
        if self.has_joined.load(Ordering::Relaxed) || !takes_plain_writes(copy) || self.join() {
            self.group.writers.lock().rule.note_write();
            return Ok(());
        }
        Err(Error::ReadOnly)
    }

    /// What keeps this client from writing to `copy`.
    pub(super) fn ask(&self, copy: &LocalCopy) -> Answer {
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
                .leave(self.is_relay, Instant::now());
        }
    }
}

/// If not, the copy refuses every plain write by itself.
fn takes_plain_writes(copy: &LocalCopy) -> bool {
    !copy.volume.gate().is_refusing()
        && (copy.record_cache.record()).is_none_or(|it| it.attachments.live().is_empty())
}

/// Tells another host what keeps its `client` from writing to `copy`.
pub(crate) fn answer(host: &Host, copy: &LocalCopy, client: &PlainClient) -> Answer {
    answer_from(plain_group(host, copy), copy, client)
}

fn answer_from(group: &Group, copy: &LocalCopy, client: &PlainClient) -> Answer {
    let (is_open, epoch, disk) = (
        takes_plain_writes(copy),
        copy.volume.epochs().won,
        copy.disk_name(),
    );
    let (mut writers, now) = (group.writers.lock(), Instant::now());
    let rivalry = is_open.then(|| writers.rule.rivalry(client.address, now))?;
    if rivalry.is_taken {
        writers.watch();
        writers.waiter_seen_at = Some(now);
    }
    if let Some((first, true)) = writers.rule.writer(now).filter(|_| rivalry.is_taken)
        && copy.context.guests.note_second_writer(disk, first, client)
    {
        copy.context.report_due.notify_one();
    }
    Some((epoch, rivalry))
}

/// Puts a handoff off for a few seconds while a write waits, which the change of owner would fail. That write may be the
/// first of a guest that has just migrated, and then has its turn once its source's place is no longer kept.
pub(crate) async fn await_waiters(copy: &LocalCopy) {
    let seen_at = || copy.plain_group.get()?.writers.lock().waiter_seen_at;
    let served = async {
        while seen_at().is_some_and(|at| at.elapsed() < WAITER_SILENCE_MAX) {
            sleep(ASK_INTERVAL).await;
        }
    };
    timeout(WRITER_LINGER + WAITER_SILENCE_MAX, served)
        .await
        .ok();
}

/// Has a handoff's destination keep the writer's place. Without that, another address may be first to reach it.
pub(crate) async fn hand_over(copy: &LocalCopy, to: &CopyLocation) {
    let writer =
        |group: &Arc<Group>| Some(group.writers.lock().rule.writer(Instant::now())?.0.clone());
    let client = copy.plain_group.get().and_then(writer);
    if let Some(client) = client.filter(|_| copy.context.has_version(Version::ONE_PLAIN_WRITER)) {
        let hello = PeerHello {
            disk: copy.volume.identity().disk,
            copy: to.copy,
            request: PeerRequest::InheritWriter(client),
        };
        timeout(ASK_INTERVAL * 4, dial(&copy.context, to, &hello))
            .await
            .ok();
    }
}

/// Takes what [`hand_over`] has sent.
pub(crate) fn inherit(host: &Host, copy: &LocalCopy, client: PlainClient) {
    plain_group(host, copy).writers.lock().rule.inherit(client);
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

/// One NBD connection's device. Its writes wait here while another address has the right to write.
#[derive(Debug)]
pub(crate) struct Queue {
    pub(super) device: Ordered<Export>,
    /// Held by the one write that asks the owner for all of them.
    asking: tokio::sync::Mutex<()>,
    /// How many waits have ended, and the number of the latest that was overtaken.
    waits: Mutex<(u64, u64)>,
    hung_up: CancellationToken,
}

impl Queue {
    pub(super) fn new(device: Ordered<Export>) -> Self {
        Self {
            device,
            asking: tokio::sync::Mutex::default(),
            waits: Mutex::default(),
            hung_up: CancellationToken::new(),
        }
    }

    /// Has `send` make a write, and make it again once the address that has kept it out has gone.
    async fn write<F: Future<Output = Result<Reply, Error>>>(
        &self,
        send: impl Fn() -> F,
    ) -> Result<Reply, Error> {
        if self.device.inner().seat().is_none() {
            return send().await;
        }
        let overtaken = || Error::Io("a client at another address is writing to this disk".into());
        let mut last_turn = None;
        loop {
            let (ended, _) = *self.waits.lock();
            // A new write joins those that wait.
            if last_turn.is_some() || self.asking.try_lock().is_ok() {
                let reply = send().await;
                if reply != Err(Error::ReadOnly) || last_turn == Some(Turn::NoRival) {
                    return reply;
                } else if last_turn == Some(Turn::Free) {
                    // The place has been taken again, and a second wait would not count the writes until now.
                    return Err(overtaken());
                }
            }
            last_turn = Box::pin(self.hung_up.run_until_cancelled(self.await_turn(ended))).await;
            match last_turn {
                Some(Turn::Free | Turn::NoRival) => {}
                Some(Turn::Overtaken) => return Err(overtaken()),
                None => return Err(Error::MustDisconnect("the guest has gone".into())),
            }
        }
    }

    /// Waits for the turn of a write that was begun after so many waits had `ended`.
    async fn await_turn(&self, ended: u64) -> Turn {
        let _asking = self.asking.lock().await;
        match *self.waits.lock() {
            (_, overtaken) if overtaken > ended => return Turn::Overtaken,
            (latest, _) if latest > ended => return Turn::Free,
            _ => {}
        }
        let turn = self.watch_rival().await;
        let (latest, overtaken) = &mut *self.waits.lock();
        *latest += u64::from(turn != Turn::NoRival);
        if turn == Turn::Overtaken {
            *overtaken = *latest;
        }
        turn
    }

    async fn watch_rival(&self) -> Turn {
        let ask = async || loop {
            match self.device.inner().ask_owner().await {
                Some(answer) => break answer,
                None => sleep(ASK_INTERVAL).await,
            }
        };
        let Some(first) = ask().await.filter(|(_, rivalry)| rivalry.is_taken) else {
            return Turn::NoRival;
        };
        loop {
            sleep(ASK_INTERVAL).await;
            match ask().await {
                Some((epoch, rivalry))
                    if (epoch, rivalry.others_writes) == (first.0, first.1.others_writes) =>
                {
                    if !rivalry.is_taken {
                        return Turn::Free;
                    }
                }
                Some((epoch, _)) if epoch == first.0 => return Turn::Overtaken,
                // The first client must find the new owner before this one's next write does.
                _ => {
                    sleep(WRITER_LINGER).await;
                    return Turn::Overtaken;
                }
            }
        }
    }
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

    fn probe_client(&self, send: impl FnOnce()) {
        self.device.probe_client(send);
    }
}
