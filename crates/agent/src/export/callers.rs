//! What an agent knows of one connection to a plain export, whichever owners serve it.

use std::net::Shutdown;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use socket2::{SockRef, TcpKeepalive};
use tidewater_api::agent::this_boot;
use tidewater_ownership::{
    ClientAddress, ConnectionId, PlainClient, PlainConnection, Ticket, WRITER_SILENCE_MAX,
};
use tidewater_transport::{check_open, has_stopped_sending, unanswered_for};
use tokio::runtime::Handle;
use tokio::time::{Instant, sleep};

use crate::context::Context;
use crate::peer::handshake::PlainRelay;

/// A writer's socket is watched for this long after a rival was last heard of. It is a judgement.
const WATCH_TIME: Duration = Duration::from_secs(60);
/// How often its machine is probed meanwhile.
const PROBE_INTERVAL: Duration = Duration::from_secs(1);

/// The client at the other end of a connection. For one that another host forwards, it is what that host has said.
#[derive(Debug)]
pub(crate) struct Caller {
    pub connection: PlainConnection,
    /// Whether the client may have opened this connection by itself, in place of one that it has lost.
    pub reconnects: bool,
    socket: Arc<OwnedFd>,
    runtime: Handle,
    /// While there is one, every write needs it to be valid.
    ticket: Mutex<Option<Ticket>>,
    /// Whether an owner may have listed the connection, and whether one has taken a write of it.
    has_tried: AtomicBool,
    has_written: AtomicBool,
    /// It is false while the client ignores a request for a sign of life.
    is_in_sight: AtomicBool,
    /// Whether the client has given the connection up, so that it will not come back with its cache.
    has_closed: AtomicBool,
    watched_until: Mutex<Option<Instant>>,
}

impl Caller {
    /// The client at the other end of `socket`.
    pub(super) fn of_socket(context: &Context, socket: Arc<OwnedFd>, reconnects: bool) -> Self {
        let peer = (SockRef::from(&socket).peer_addr().ok()).and_then(|it| it.as_socket());
        let ip = (peer.map(|it| it.ip().to_canonical())).filter(|ip| !ip.is_loopback());
        let connection = PlainConnection {
            id: ConnectionId(fastrand::u64(1..)),
            client: PlainClient {
                address: ip.map_or_else(|| ClientAddress::Machine(this_boot()), ClientAddress::Ip),
                through: context.name().clone(),
            },
            incarnation: context.incarnation,
        };
        Self {
            reconnects,
            ..Self::new(context, connection, socket)
        }
    }

    /// The client whose requests another host forwards over `socket`.
    pub(crate) fn of_relay(
        context: &Context,
        connection: PlainConnection,
        relay: &PlainRelay,
        socket: Arc<OwnedFd>,
    ) -> Self {
        Self {
            reconnects: relay.reconnects,
            ticket: relay.ticket.into(),
            has_written: relay.has_written.into(),
            is_in_sight: relay.is_in_sight.into(),
            ..Self::new(context, connection, socket)
        }
    }

    fn new(context: &Context, connection: PlainConnection, socket: Arc<OwnedFd>) -> Self {
        Self {
            connection,
            reconnects: false,
            socket,
            runtime: context.runtime.clone(),
            ticket: None.into(),
            has_tried: false.into(),
            has_written: false.into(),
            is_in_sight: true.into(),
            has_closed: false.into(),
            watched_until: None.into(),
        }
    }

    /// What an owner on another host must know.
    pub(super) fn to_relay(&self) -> PlainRelay {
        PlainRelay {
            id: self.connection.id,
            address: self.connection.client.address,
            has_written: self.has_written(),
            reconnects: self.reconnects,
            is_in_sight: self.is_in_sight(),
            ticket: self.ticket(),
        }
    }

    /// The ticket with which the client's writes must reach the owner just now.
    pub(super) fn ticket(&self) -> Option<Ticket> {
        *self.ticket.lock()
    }

    pub(super) fn set_ticket(&self, ticket: Option<Ticket>) {
        *self.ticket.lock() = ticket;
    }

    /// Call this before a write goes to an owner.
    pub(super) fn note_try(&self) {
        self.has_tried.store(true, Ordering::Relaxed);
    }

    /// Notes that an owner has taken a write, or takes the client for one that had written before.
    pub(super) fn note_write(&self) {
        self.note_try();
        self.has_written.store(true, Ordering::Relaxed);
    }

    pub(crate) fn has_written(&self) -> bool {
        self.has_written.load(Ordering::Relaxed)
    }

    pub(super) fn is_in_sight(&self) -> bool {
        self.is_in_sight.load(Ordering::Relaxed)
    }

    /// Returns whether that is a change.
    pub(super) fn set_in_sight(&self, is_in_sight: bool) -> bool {
        self.is_in_sight.swap(is_in_sight, Ordering::Relaxed) != is_in_sight
    }

    pub(super) fn note_goodbye(&self) {
        self.has_closed.store(true, Ordering::Relaxed);
    }

    /// Notes whether the client's own side has ended the connection. Over a network, a reset or a timeout does not show
    /// that. Nor does any end on TCP for a client that reconnects by itself, whose proxy may have ended it.
    pub(super) fn note_hang_up(&self) {
        let socket = self.socket.as_fd();
        let is_unix = (SockRef::from(&socket).local_addr()).is_ok_and(|it| it.is_unix());
        let is_near = matches!(self.connection.client.address, ClientAddress::Machine(_));
        if has_stopped_sending(socket)
            && (is_unix || (!self.reconnects && (is_near || check_open(socket).is_ok())))
        {
            self.note_goodbye();
        }
    }

    /// If the owner must be told of the connection's end, returns whether the client has closed it.
    pub(super) fn farewell(&self) -> Option<bool> {
        (self.has_tried.load(Ordering::Relaxed)).then(|| self.has_closed.load(Ordering::Relaxed))
    }

    /// For a while, ends the connection once the machine at its other end falls silent. The kernel's own limit for that
    /// would also end one whose client only does not read.
    pub(super) fn watch(self: &Arc<Self>) {
        let began = Instant::now();
        if (self.watched_until.lock().replace(began + WATCH_TIME)).is_some() {
            return;
        }
        // These fail on a Unix socket, which shows its peer's end at once.
        let socket = SockRef::from(&self.socket);
        let (Ok(time), Ok(interval)) =
            (socket.tcp_keepalive_time(), socket.tcp_keepalive_interval())
        else {
            return;
        };
        self.set_keepalive(PROBE_INTERVAL, PROBE_INTERVAL);
        let caller = Arc::downgrade(self);
        self.runtime.spawn(async move {
            loop {
                sleep(PROBE_INTERVAL / 4).await;
                let Some(caller) = caller.upgrade() else {
                    return;
                };
                let silence = unanswered_for(caller.socket.as_fd()).ok().flatten();
                if silence.is_some_and(|it| it.min(began.elapsed()) >= WRITER_SILENCE_MAX) {
                    return drop(SockRef::from(&caller.socket).shutdown(Shutdown::Both));
                }
                let mut until = caller.watched_until.lock();
                if until.take_if(|it| *it <= Instant::now()).is_some() {
                    return caller.set_keepalive(time, interval);
                }
            }
        });
    }

    fn set_keepalive(&self, time: Duration, interval: Duration) {
        let keepalive = TcpKeepalive::new().with_time(time).with_interval(interval);
        SockRef::from(&self.socket)
            .set_tcp_keepalive(&keepalive)
            .ok();
    }
}
