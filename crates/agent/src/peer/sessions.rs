//! The owner's end of the guests' requests that other hosts forward.
//!
//! A session is one guest's connection to the forwarding host, and an attempt is one connection
//! from there to here. A request that a session sends again must not have its first try land later,
//! over newer data. So an attempt is served only once every request of the one before has ended.

use std::collections::HashMap;
use std::io;
use std::os::fd::AsFd;
use std::sync::Arc;

use parking_lot::Mutex;
use tidewater_ownership::CopyId;
use tidewater_transport::{Connection, Identity, on_own_thread};
use tokio_util::sync::CancellationToken;

use crate::copy::{LocalCopy, LocalRole};
use crate::export::OwnCopy;
use crate::host::Host;
use crate::peer::forwarding::{PacedReads, Pacer};
use crate::peer::handshake::{PeerResponse, Session, send_response};
use crate::peer::socket_route::overhead;

/// The most sessions that other hosts may have open here. It equals the NBD server's limit on
/// connections.
const SESSIONS_MAX: usize = 2048;
/// The limit for each forwarding host and copy, so that one peer cannot use up the others'
/// sessions.
const SESSIONS_PER_PEER_MAX: usize = 2 * tidewater_nbd::CONNECTIONS_PER_EXPORT_MAX;

/// The sessions that other hosts have open to this one.
pub(super) struct Sessions {
    host: Arc<Host>,
    attempts: Mutex<HashMap<Key, SessionConnection>>,
}

/// Identifies one session to one copy.
#[derive(Clone, PartialEq, Eq, Hash)]
struct Key {
    copy: CopyId,
    session: Session,
}

/// The newest connection of a session.
#[derive(Clone)]
struct SessionConnection {
    number: u64,
    stop: CancellationToken,
    /// Held by the attempt whose requests are running.
    running: Arc<tokio::sync::Mutex<()>>,
}

/// Whether two sessions come through one host, to one copy.
fn has_same_peer_and_copy(one: &Key, other: &Key) -> bool {
    one.copy == other.copy && one.session.through == other.session.through
}

impl Sessions {
    pub(super) fn new(host: Arc<Host>) -> Self {
        Self {
            host,
            attempts: Mutex::default(),
        }
    }

    /// Serves attempt `number` of `session` until the connection ends, or a later attempt replaces
    /// it.
    pub(super) async fn forward(
        &self,
        mut connection: Connection,
        copy: Arc<LocalCopy>,
        session: Session,
        number: u64,
        guest: Option<Identity>,
    ) -> io::Result<()> {
        let requester = session.requester;
        let key = Key {
            copy: copy.id(),
            session,
        };
        self.end_other_incarnations(&key).await;
        let no_loss_since = match copy.local_role() {
            LocalRole::Owner { no_loss_since } if !copy.volume.gate().is_refusing() => {
                no_loss_since
            }
            _ => {
                let refusal = PeerResponse::Refused("the copy does not own the disk".into());
                return send_response(&mut connection, &refusal).await;
            }
        };
        let Some(SessionConnection { stop, running, .. }) = self.supersede(&key, number) else {
            let refusal = PeerResponse::Refused("too late, or too many sessions".into());
            return send_response(&mut connection, &refusal).await;
        };
        let Some(running) = stop.run_until_cancelled(running.lock()).await else {
            return Ok(());
        };
        let pacer = Pacer::new(&copy.context, &key.session.through, overhead(&connection));
        let host_revoked = copy.context.security.revoked(connection.peer());
        let guest_revoked = copy.context.security.revoked(guest.as_ref());
        let revoked = async {
            tokio::select! {
                () = host_revoked => {}
                () = guest_revoked => {}
            }
        };
        let size_bytes = copy.volume.size_bytes();
        let disk = copy.volume.identity().name.clone();
        let device = PacedReads::new(OwnCopy::new(copy, requester), pacer);
        let device = self
            .host
            .connections
            .add(&disk, requester, device)
            .forwarded_by(&key.session.through);
        let served = on_own_thread("forwarded", connection, async move |mut connection| {
            device.watch_duplicate(connection.as_fd())?;
            send_response(
                &mut connection,
                &PeerResponse::Forward {
                    no_loss_since,
                    size_bytes,
                },
            )
            .await?;
            let stop = async { stop.run_until_cancelled(revoked).await.unwrap_or_default() };
            tidewater_nbd::transmit(connection, &device, stop).await
        })
        .await;
        drop(running);
        self.forget(&key, number);
        served?
    }

    /// Ends the sessions of the forwarding agent's other runs, and waits for their requests. What a
    /// dead agent forwarded may still be queued here when its guest has already reconnected.
    async fn end_other_incarnations(&self, key: &Key) {
        let is_other = |other: &Key| {
            has_same_peer_and_copy(key, other)
                && other.session.incarnation != key.session.incarnation
        };
        let others: Vec<_> = (self.attempts.lock().iter())
            .filter(|(other, _)| is_other(other))
            .map(|(other, attempt)| (other.clone(), attempt.clone()))
            .collect();
        others.iter().for_each(|(_, attempt)| attempt.stop.cancel());
        for (other, attempt) in others {
            drop(attempt.running.lock().await);
            self.forget(&other, attempt.number);
        }
    }

    /// Forgets the session, unless a later attempt than `number` has begun.
    fn forget(&self, key: &Key, number: u64) {
        let mut sessions = self.attempts.lock();
        if sessions
            .get(key)
            .is_some_and(|newest| newest.number == number)
        {
            sessions.remove(key);
        }
    }

    /// Makes `number` the session's newest attempt, and tells the previous one to stop. Returns
    /// `None` if a later attempt has begun already, or if there are too many sessions.
    fn supersede(&self, key: &Key, number: u64) -> Option<SessionConnection> {
        let mut sessions = self.attempts.lock();
        let running = match sessions.get(key) {
            Some(newest) if newest.number >= number => return None,
            Some(older) => {
                older.stop.cancel();
                Arc::clone(&older.running)
            }
            None if sessions.len() >= SESSIONS_MAX => return None,
            None if sessions
                .keys()
                .filter(|other| has_same_peer_and_copy(key, other))
                .count()
                >= SESSIONS_PER_PEER_MAX =>
            {
                return None;
            }
            None => Arc::default(),
        };
        let attempt = SessionConnection {
            number,
            stop: CancellationToken::new(),
            running,
        };
        sessions.insert(key.clone(), attempt.clone());
        Some(attempt)
    }
}
