//! Keeps a dead guest's writes from landing over those of the guest that replaces it.
//!
//! A guest's writes can outlive it: in a socket's buffer, in a thread that has stalled, or on their
//! way to the owner. A successor with a new attachment is protected by the fence. One that uses the
//! same attachment, or a plain export, is protected here. Its first write waits for each older
//! connection to this agent whose client is dead or may be, until that connection has ended.
//!
//! NBD connections, vhost-user connections and the sessions that other hosts forward all take part.

use std::collections::BTreeMap;
use std::io;
use std::os::fd::{BorrowedFd, OwnedFd};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock, Weak};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use tidewater_device::{BlockDevice, Error, Reply, Request};
use tidewater_ownership::{DiskName, HostName, Requester};
use tokio::sync::OnceCell;
use tokio_util::sync::CancellationToken;

/// TCP delivers a close only after the data ahead of it, so a dead client with unsent requests
/// looks alive until it answers a reply with a reset. This is how long that reset, or more of its
/// data, may take to arrive. It allows many round trips between two data centres of one region.
const RESET_TIMEOUT: Duration = Duration::from_millis(50);
/// How often a waiting write looks at the older connections. It is the timer's resolution, because
/// the wait can be part of a handoff's pause.
const POLL_INTERVAL: Duration = Duration::from_millis(1);

/// The connections through which guests' requests reach this agent, oldest first.
#[derive(Debug, Default)]
pub(crate) struct Connections(Mutex<Vec<Weak<Connection>>>);

/// The state of one connection that later connections can see. It is dropped once its last request
/// has ended.
#[derive(Debug)]
struct Connection {
    disk: DiskName,
    requester: Requester,
    /// The host that the guest is on, if this is a forwarded session.
    forwarder: OnceLock<HostName>,
    socket: OnceLock<Arc<OwnedFd>>,
    /// Rises whenever replies have been sent.
    sends: AtomicU64,
    /// Whether its own first write is waiting for older connections.
    is_waiting: AtomicBool,
}

/// One connection's device, whose writes come after those of its dead predecessors.
#[derive(Debug)]
pub(crate) struct Ordered<D> {
    device: D,
    connection: Arc<Connection>,
    older: Vec<Weak<Connection>>,
    may_write: OnceCell<()>,
    hung_up: CancellationToken,
}

impl Connections {
    /// Adds a connection that uses `device` on behalf of `requester`. Later connections wait for it
    /// only after [`Ordered::watch`].
    pub(crate) fn add<D>(&self, disk: &DiskName, requester: Requester, device: D) -> Ordered<D> {
        let connection = Arc::new(Connection {
            disk: disk.clone(),
            requester,
            forwarder: OnceLock::new(),
            socket: OnceLock::new(),
            sends: AtomicU64::new(0),
            is_waiting: AtomicBool::new(false),
        });
        let mut connections = self.0.lock();
        connections.retain(|other| other.strong_count() > 0);
        let is_predecessor = |other: &&Weak<Connection>| {
            other
                .upgrade()
                .is_some_and(|other| other.disk == *disk && other.requester == requester)
        };
        let older = connections.iter().filter(is_predecessor).cloned().collect();
        connections.push(Arc::downgrade(&connection));
        Ordered {
            device,
            connection,
            older,
            may_write: OnceCell::new(),
            hung_up: CancellationToken::new(),
        }
    }

    /// For each disk, the host at the other end of each forwarded session.
    pub(crate) fn forwarders(&self) -> BTreeMap<DiskName, Vec<HostName>> {
        let mut forwarders = BTreeMap::<_, Vec<_>>::new();
        for connection in self.0.lock().iter().filter_map(Weak::upgrade) {
            if let Some(host) = connection.forwarder.get() {
                forwarders
                    .entry(connection.disk.clone())
                    .or_default()
                    .push(host.clone());
            }
        }
        forwarders
    }
}

impl<D> Ordered<D> {
    /// Notes that the connection is a session that `host` forwards for its guest.
    pub(crate) fn forwarded_by(self, host: &HostName) -> Self {
        self.connection.forwarder.get_or_init(|| host.clone());
        self
    }

    /// Names the socket that shows whether this connection's client is alive.
    pub(crate) fn watch(&self, socket: Arc<OwnedFd>) {
        self.connection.socket.get_or_init(|| socket);
    }

    /// Like [`Ordered::watch`], with a duplicate of `socket`.
    pub(crate) fn watch_duplicate(&self, socket: BorrowedFd<'_>) -> io::Result<()> {
        socket
            .try_clone_to_owned()
            .map(|duplicate| self.watch(Arc::new(duplicate)))
    }

    async fn wait_for_predecessors(&self) {
        let mut suspects: Vec<_> = self
            .older
            .iter()
            .map(|older| (older, Suspicion::default()))
            .collect();
        loop {
            suspects.retain_mut(|(older, suspicion)| {
                let observed = older.upgrade().and_then(|older| older.observe());
                observed.is_some_and(|observed| suspicion.persists(observed, Instant::now()))
            });
            self.connection
                .is_waiting
                .store(!suspects.is_empty(), Ordering::Relaxed);
            if suspects.is_empty() {
                return;
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
}

impl<D: BlockDevice> BlockDevice for Ordered<D> {
    fn size_bytes(&self) -> u64 {
        self.device.size_bytes()
    }

    fn is_read_only(&self) -> bool {
        self.device.is_read_only()
    }

    async fn execute(&self, request: Request) -> Result<Reply, Error> {
        if request.is_write() && !self.may_write.initialized() {
            let waited = self.may_write.get_or_init(|| self.wait_for_predecessors());
            if Box::pin(self.hung_up.run_until_cancelled(waited))
                .await
                .is_none()
            {
                return Err(Error::MustDisconnect("the guest has gone".into()));
            }
        }
        self.device.execute(request).await
    }

    fn hang_up(&self) {
        self.hung_up.cancel();
        self.device.hang_up();
    }

    fn replies_sent(&self) {
        self.connection.sends.fetch_add(1, Ordering::Relaxed);
    }
}

impl Connection {
    /// The state of the connection now, unless it has no socket to judge it by.
    fn observe(&self) -> Option<Observation> {
        let sends = self.sends.load(Ordering::Relaxed);
        let wanted = PollFlags::IN | PollFlags::OUT | PollFlags::RDHUP;
        let mut sockets = [PollFd::new(self.socket.get()?, wanted)];
        let events = match poll(&mut sockets, Some(&Timespec::default())) {
            Ok(_) => sockets[0].revents(),
            Err(error) => {
                tracing::warn!(%error, "cannot tell whether a guest is alive; will try again");
                wanted
            }
        };
        Some(Observation {
            has_hung_up: events.intersects(PollFlags::RDHUP | PollFlags::HUP | PollFlags::ERR),
            has_unread_bytes: events.contains(PollFlags::IN),
            is_refusing_replies: !events.intersects(PollFlags::OUT | PollFlags::HUP),
            is_forwarded: self.forwarder.get().is_some(),
            is_waiting: self.is_waiting.load(Ordering::Relaxed),
            sends,
        })
    }
}

/// One look at an older connection that has not ended.
#[derive(Clone, Copy, Debug, Default)]
struct Observation {
    has_hung_up: bool,
    has_unread_bytes: bool,
    /// The socket's send buffer is full. A dead client would have reset the connection instead.
    is_refusing_replies: bool,
    /// A forwarding host closes with a reset, which does not wait behind unsent data.
    is_forwarded: bool,
    is_waiting: bool,
    sends: u64,
}

/// Decides, from a series of observations, whether an older connection's client may be dead.
#[derive(Debug, Default)]
struct Suspicion {
    sends_at_first: Option<u64>,
    /// When the socket was last seen to hold unread bytes.
    unread_at: Option<Instant>,
    /// When the client was first seen to have been sent a further reply.
    replied_at: Option<Instant>,
}

impl Suspicion {
    /// Whether the successor must go on waiting.
    fn persists(&mut self, observed: Observation, now: Instant) -> bool {
        if observed.is_refusing_replies {
            return false;
        }
        if observed.has_hung_up {
            return true;
        }
        // If waiting connections were suspected, the waits of a client that opens many busy
        // connections at once would add up.
        if observed.is_waiting {
            return false;
        }
        if observed.has_unread_bytes {
            self.unread_at = Some(now);
        }
        // A socket that has just been emptied may be about to receive a dead client's unsent data.
        let may_refill = !observed.is_forwarded
            && self
                .unread_at
                .is_some_and(|unread_at| now < unread_at + RESET_TIMEOUT);
        if !(observed.has_unread_bytes || may_refill) {
            return false;
        }
        if *self.sends_at_first.get_or_insert(observed.sends) == observed.sends {
            return true;
        }
        now < *self.replied_at.get_or_insert(now) + RESET_TIMEOUT
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_client_with_unread_requests_is_suspected_until_it_has_outlived_a_reply() {
        let start = Instant::now();
        let much_later = start + 1000 * RESET_TIMEOUT;
        let busy = Observation {
            has_unread_bytes: true,
            ..Observation::default()
        };
        let answered = Observation { sends: 1, ..busy };
        let mut suspicion = Suspicion::default();
        assert!(suspicion.persists(busy, start));
        assert!(suspicion.persists(busy, much_later));
        assert!(suspicion.persists(answered, much_later));
        assert!(!suspicion.persists(answered, much_later + RESET_TIMEOUT));
        let reset = Observation {
            has_hung_up: true,
            ..answered
        };
        assert!(suspicion.persists(reset, much_later + RESET_TIMEOUT));
    }

    #[test]
    fn a_socket_that_is_empty_for_a_moment_does_not_clear_its_client() {
        let start = Instant::now();
        let empty = Observation::default();
        let mut suspicion = Suspicion::default();
        assert!(suspicion.persists(
            Observation {
                has_unread_bytes: true,
                ..empty
            },
            start
        ));
        assert!(suspicion.persists(empty, start + RESET_TIMEOUT / 2));
        assert!(!suspicion.persists(empty, start + RESET_TIMEOUT));
    }

    #[test]
    fn a_live_client_holds_up_nobody_by_idling_or_by_ignoring_its_replies() {
        let idle = Observation::default();
        let deaf = Observation {
            has_unread_bytes: true,
            is_refusing_replies: true,
            ..idle
        };
        let half_closed = Observation {
            has_hung_up: true,
            ..deaf
        };
        for observed in [idle, deaf, half_closed] {
            assert!(!Suspicion::default().persists(observed, Instant::now()));
        }
    }
}
