//! The owner's end of the guests' requests that other hosts forward.
//!
//! A session is one connection from the forwarding host, which carries one guest connection's
//! requests. A write that got no answer must not land later, over newer data. So a forwarding host
//! that gives up on a write raises the number of its sessions, and the owner serves a session only
//! once every request of the sessions that it revokes has ended.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::os::fd::AsFd;
use std::sync::{Arc, Weak};
use std::time::Instant;

use parking_lot::Mutex;
use tidewater_ownership::{ClientAddress, CopyId, DiskName, HostName, PlainClient};
use tidewater_transport::{Connection, Identity};
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::copy::{LocalCopy, LocalRole};
use crate::export::second_writers::Seat;
use crate::export::{Connections, OwnCopy};
use crate::peer::forwarding::{PacedReads, Pacer};
use crate::peer::handshake::{PeerResponse, Session, Standing, send_response};
use crate::peer::socket_route::overhead;
use crate::threads;

/// The most sessions that other hosts may have open here. It equals the NBD server's limit on
/// connections.
const SESSIONS_MAX: usize = 2048;
/// The limit for each forwarding host and copy, so that one peer cannot use up the others'
/// sessions.
const SESSIONS_PER_PEER_MAX: usize = 2 * tidewater_nbd::CONNECTIONS_PER_EXPORT_MAX;

/// The sessions that other hosts have open to this one.
#[derive(Debug, Default)]
pub(crate) struct Sessions {
    open: Mutex<Vec<Weak<OpenSession>>>,
    /// When each host last began a session of each disk, until a leader has heard of that.
    unreported: Mutex<BTreeMap<(DiskName, HostName), Instant>>,
}

/// What the forwarding host says of a guest on a plain export.
#[derive(Clone, Copy, Debug)]
pub(super) struct Relay {
    pub standing: Standing,
    /// It is not sent until the cluster's upgrade is finished.
    pub address: Option<ClientAddress>,
    pub has_written: bool,
}

/// A session, for as long as any of its requests may run.
#[derive(Debug)]
struct OpenSession {
    session: Session,
    disk: DiskName,
    copy: CopyId,
    stop: CancellationToken,
    ended: CancellationToken,
    _ends_when_dropped: DropGuard,
}

impl Sessions {
    /// Serves `session` until its connection ends, a later session revokes it, the copy serves no more,
    /// or the disk's write session ends. The forwarding agent learns of the last two when it dials again.
    pub(super) async fn forward(
        &self,
        connections: &Connections,
        mut connection: Connection,
        copy: Arc<LocalCopy>,
        session: Session,
        guest: Option<Identity>,
        relay: Option<Relay>,
    ) -> io::Result<()> {
        let Some(open) = self.open(&copy, session).await else {
            let refusal = PeerResponse::Refused("too late, or too many sessions".into());
            return send_response(&mut connection, &refusal).await;
        };
        let no_loss_since = match copy.local_role() {
            LocalRole::Owner { no_loss_since } if !copy.volume.gate().is_refusing() => {
                no_loss_since
            }
            _ => {
                let refusal = PeerResponse::Refused("the copy does not own the disk".into());
                return send_response(&mut connection, &refusal).await;
            }
        };
        // The former owner's host must stay on until the leader knows that this guest has found the new one.
        let key = (open.disk.clone(), open.session.through.clone());
        self.unreported.lock().insert(key, Instant::now());
        copy.context.report_due.notify_one();
        let pacer = Pacer::new(&copy.context, &open.session.through, overhead(&connection));
        let host_revoked = copy.context.security.revoked(connection.peer());
        let guest_revoked = copy.context.security.revoked(guest.as_ref());
        let stopped = open.stop.clone().cancelled_owned();
        let owner = Arc::clone(&copy);
        let stop = async move {
            tokio::select! {
                () = stopped => {}
                () = host_revoked => {}
                () = guest_revoked => {}
                () = owner.await_replaced() => {}
                () = owner.await_closed() => {}
                () = owner.await_local_role(|role| role.has_session_after(no_loss_since)) => {}
            }
        };
        let response = PeerResponse::Forward {
            no_loss_since,
            size_bytes: copy.volume.size_bytes(),
        };
        let drive = copy.thread_group;
        let requester = open.session.requester;
        let disk = copy.volume.identity().disk;
        let (context, served) = (Arc::clone(&copy.context), Arc::clone(&copy.volume));
        let pacer = pacer.for_guests_of(disk, &open.disk);
        let socket = Arc::new(connection.as_fd().try_clone_to_owned()?);
        let device = OwnCopy::new(Arc::clone(&copy), requester);
        if let Some(Relay {
            address: Some(address),
            has_written,
            ..
        }) = relay
        {
            let group = (copy.plain_group).get_or_init(|| connections.group(disk, requester));
            let through = open.session.through.clone();
            let seat = Seat::of_relay(
                Arc::clone(group),
                PlainClient { address, through },
                Arc::clone(&socket),
            );
            if has_written {
                seat.join();
            }
            device.set_seat(seat.into());
        }
        drop(copy);
        let device = PacedReads::new(device, pacer);
        let device = connections.add(disk, requester, device);
        let device = match relay {
            Some(relay) => device.relayed(open.session.through.clone(), relay.standing),
            None => device,
        };
        let ended = threads::FORWARDED
            .serve(drive, connection, async move |mut connection| {
                device.set_socket(socket);
                send_response(&mut connection, &response).await?;
                tidewater_nbd::transmit(connection, &device, stop).await
            })
            .await;
        drop(open);
        // An operator may be waiting to power this host off.
        if served.gate().is_refusing() {
            context.report_due.notify_one();
        }
        ended?
    }

    /// Lists `session`, stops the sessions that it revokes, and waits until they have ended.
    /// Returns `None` if it has been revoked itself, or if there are too many sessions.
    async fn open(&self, copy: &LocalCopy, session: Session) -> Option<Arc<OpenSession>> {
        let ended = CancellationToken::new();
        let open = Arc::new(OpenSession {
            session,
            disk: copy.disk_name(),
            copy: copy.id(),
            stop: CancellationToken::new(),
            _ends_when_dropped: ended.clone().drop_guard(),
            ended,
        });
        let mut revoked = Vec::new();
        {
            let mut sessions = self.open.lock();
            sessions.retain(|other| other.strong_count() > 0);
            let of_peer: Vec<_> = (sessions.iter().filter_map(Weak::upgrade))
                .filter(|other| other.copy == open.copy)
                .filter(|other| other.session.through == open.session.through)
                .collect();
            for other in &of_peer {
                if open.session.revokes(&other.session) {
                    other.stop.cancel();
                    revoked.push(other.ended.clone());
                } else if other.session.revokes(&open.session) {
                    return None;
                }
            }
            if sessions.len() >= SESSIONS_MAX || of_peer.len() >= SESSIONS_PER_PEER_MAX {
                return None;
            }
            sessions.push(Arc::downgrade(&open));
        }
        for ended in revoked {
            open.stop.run_until_cancelled(ended.cancelled()).await?;
        }
        Some(open)
    }

    /// The hosts that have sessions with `copy`.
    pub(crate) fn forwarders_to(&self, copy: CopyId) -> BTreeSet<HostName> {
        let sessions = self.open.lock();
        let own = (sessions.iter().filter_map(Weak::upgrade)).filter(|open| open.copy == copy);
        own.map(|open| open.session.through.clone()).collect()
    }

    /// Like [`Self::forwarders`], with the sessions that have ended before any leader heard of them. A handoff ends
    /// a session, and its guest's host may be silent.
    pub(crate) fn to_report(&self) -> BTreeMap<DiskName, Vec<HostName>> {
        let mut forwarders = self.forwarders();
        for (disk, host) in self.unreported.lock().keys() {
            let hosts = forwarders.entry(disk.clone()).or_default();
            if !hosts.contains(host) {
                hosts.push(host.clone());
            }
        }
        forwarders
    }

    /// Notes that a leader has taken in a report which was begun at `moment`.
    pub(crate) fn note_reported(&self, moment: Instant) {
        self.unreported.lock().retain(|_, began| *began >= moment);
    }

    /// For each disk, the host at the other end of each session.
    pub(crate) fn forwarders(&self) -> BTreeMap<DiskName, Vec<HostName>> {
        let mut forwarders = BTreeMap::<_, Vec<_>>::new();
        for open in self.open.lock().iter().filter_map(Weak::upgrade) {
            let hosts = forwarders.entry(open.disk.clone()).or_default();
            hosts.push(open.session.through.clone());
        }
        forwarders
    }
}
