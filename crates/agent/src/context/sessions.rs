//! The sessions over which other hosts forward their guests' requests to this one.
//!
//! A session is one connection from the forwarding host, which carries one guest connection's
//! requests. A write that got no answer must not land later, over newer data. So a forwarding host
//! that gives up on a write raises the number of its sessions, and the owner serves a session only
//! once every request of the sessions that it revokes has ended.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};
use std::time::Instant;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidewater_ownership::{CopyId, DiskName, HostName, Requester};
use tokio_util::sync::{CancellationToken, DropGuard};

/// Describes a connection over which a host forwards a guest's requests to the owner.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Session {
    /// The forwarding host.
    pub through: HostName,
    /// Identifies the run of that host's agent. A guest can outlive one run, and sends its requests
    /// again through the next.
    pub incarnation: u64,
    /// Rises whenever that agent has given up on a session for the same disk and requester.
    pub number: u64,
    /// The attachment that the guest connected through, if any. It must be one to `through`.
    pub requester: Requester,
}

impl Session {
    /// Whether this session revokes `other`, which the same host opened to the same copy. Runs of
    /// an agent have no order, so a dead run's late hello makes the live run connect again.
    pub(crate) fn revokes(&self, other: &Self) -> bool {
        self.incarnation != other.incarnation
            || (self.requester.attachment() == other.requester.attachment()
                && self.number > other.number)
    }
}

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

/// A session, for as long as any of its requests may run.
#[derive(Debug)]
pub(crate) struct OpenSession {
    pub session: Session,
    pub disk: DiskName,
    copy: CopyId,
    pub stop: CancellationToken,
    ended: CancellationToken,
    _ends_when_dropped: DropGuard,
}

impl Sessions {
    /// Lists `session`, stops the sessions that it revokes, and waits until they have ended.
    /// Returns `None` if it has been revoked itself, or if there are too many sessions.
    pub(crate) async fn open(
        &self,
        disk: DiskName,
        copy: CopyId,
        session: Session,
    ) -> Option<Arc<OpenSession>> {
        let ended = CancellationToken::new();
        let open = Arc::new(OpenSession {
            session,
            disk,
            copy,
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

    /// Keeps `open` in the reports until a leader has heard of it, even if it ends before.
    pub(crate) fn note_unreported(&self, open: &OpenSession) {
        let key = (open.disk.clone(), open.session.through.clone());
        self.unreported.lock().insert(key, Instant::now());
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
