//! Answers other agents, for the parts that the registry gives them.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tidewater_ownership::{CopyId, Epoch, Record, Role};
use tidewater_transport::{Connection, Identity, Listener, Lobby, Voucher, on_own_thread};
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

use crate::access::{has_part, is_owner, may_open, no_part};
use crate::copy::{self, Copy, Tenure};
use crate::disk::Disk;
use crate::greeting::{Answer, Greeting, PATIENCE, Session, Wish, answer, hear};
use crate::guests::OwnCopy;
use crate::host::Host;

const GREETINGS_MAX: usize = 512;
const SESSIONS_MAX: usize = 2048;
/// For each host and copy, so that no peer takes the places of the others.
const SESSIONS_PER_PEER_MAX: usize = 2 * tidewater_nbd::CONNECTIONS_PER_EXPORT_MAX;
/// How long a peer waits for a copy that this host may be about to hear of, or to open.
const COPY_PATIENCE: Duration = Duration::from_secs(3);

struct Peers {
    host: Arc<Host>,
    sessions: Mutex<HashMap<Key, Attempt>>,
}

type Key = (CopyId, Session);

/// The newest connection of a session.
#[derive(Clone)]
struct Attempt {
    number: u64,
    stop: CancellationToken,
    /// Held by the attempt whose requests are running.
    turn: Arc<tokio::sync::Mutex<()>>,
}

/// What a peer has been found to have a right to.
enum Grant {
    Stream { copy: Arc<Copy>, record: Arc<Record>, epoch: Epoch },
    Forward { copy: Arc<Copy>, session: Session, attempt: u64 },
    Fetch { copy: Arc<Copy>, epoch: Epoch },
}

pub(crate) async fn serve(listener: Listener, host: Arc<Host>) {
    let peers = Arc::new(Peers { host, sessions: Mutex::default() });
    let lobby = Lobby::new(GREETINGS_MAX, PATIENCE);
    loop {
        let (connection, peers) = (listener.accept().await, Arc::clone(&peers));
        // Whoever has no right to anything never leaves the lobby.
        let admitted = lobby.admit(connection.origin(), Arc::clone(&peers).admit(connection));
        tokio::spawn(async move {
            let served = async {
                match admitted.await? {
                    Some((connection, Grant::Stream { copy, record, epoch })) => {
                        copy::take_stream(copy, &record, epoch, connection).await
                    }
                    Some((connection, Grant::Forward { copy, session, attempt })) => {
                        peers.forward(connection, copy, session, attempt).await
                    }
                    Some((connection, Grant::Fetch { copy, epoch })) => {
                        copy::lend_point(copy, epoch, connection).await
                    }
                    None => Ok(()),
                }
            };
            if let Err(error) = served.await {
                tracing::debug!(%error, "a peer's connection ended");
            }
        });
    }
}

/// Whether two sessions come through one host, to one copy.
fn is_alike(one: &Key, other: &Key) -> bool {
    (one.0, &one.1.through) == (other.0, &other.1.through)
}

impl Peers {
    /// `None` if an answer was all that the peer gets.
    async fn admit(
        self: Arc<Self>,
        connection: Connection,
    ) -> io::Result<Option<(Connection, Grant)>> {
        let mut connection = self.host.context.security.accept(connection).await?;
        let greeting = hear(&mut connection).await?;
        match self.judge(&greeting, connection.peer()).await {
            Ok(grant) => Ok(Some((connection, grant))),
            Err(verdict) => answer(&mut connection, &verdict).await.map(|()| None),
        }
    }

    async fn judge(&self, greeting: &Greeting, peer: Option<&Identity>) -> Result<Grant, Answer> {
        if let Some(peer) = peer.filter(|peer| peer.role != tidewater_transport::Role::Host) {
            return Err(Answer::Forbidden(format!("{peer} is not a host")));
        }
        let found = timeout(COPY_PATIENCE, self.find(greeting)).await;
        let (disk, copy) =
            found.unwrap_or(Err("this host has no such copy".into())).map_err(Answer::Refused)?;
        // A handshake may come before the first orders, which bring the revocations.
        if let Some(peer) = peer.filter(|peer| self.host.context.security.is_revoked(peer)) {
            return Err(Answer::Forbidden(format!("{peer} has been revoked")));
        }
        let (from, epoch) = match greeting.wish {
            Wish::Forward { ref session, attempt, ref voucher } => {
                // No host may end the sessions of another.
                if let Some(peer) = peer.filter(|peer| peer.name != session.through.as_str()) {
                    return Err(Answer::Forbidden(format!("{peer} is not {}", session.through)));
                }
                self.check_forwarder(&disk, peer, voucher.as_ref()).await?;
                return Ok(Grant::Forward { copy, session: session.clone(), attempt });
            }
            Wish::Fetch { from, epoch } => {
                let is_due = |record: &Record| {
                    is_owner(peer, record.owner.copy, record)
                        && record.is_rebuilding(from)
                        && record.epoch == epoch
                        && record.in_sync().is_some_and(|standby| standby.copy == copy.id())
                };
                let record = self.record(&disk, is_due).await?;
                let refusal = Answer::Forbidden("the record asks for no such rebuilding".into());
                return is_due(&record).then_some(Grant::Fetch { copy, epoch }).ok_or(refusal);
            }
            Wish::Mirror { from, epoch } => (from, epoch),
            Wish::Probe { from } => (from, Epoch::UNBORN),
        };
        let is_known = |record: &Record| is_owner(peer, from, record) && record.epoch >= epoch;
        let record = self.record(&disk, is_known).await?;
        let is_owner = is_owner(peer, from, &record);
        let is_replica = matches!(record.role(copy.id()), Some(Role::Incoming | Role::Standby));
        Err(match greeting.wish {
            _ if !is_owner && record.epoch > epoch => Answer::Fenced,
            _ if !is_owner => Answer::Forbidden("only the disk's owner may".into()),
            Wish::Probe { .. } => Answer::Probe(copy.volume.durable_position()),
            _ if !is_replica => Answer::Refused("the copy is no longer wanted".into()),
            _ => return Ok(Grant::Stream { copy, record, epoch }),
        })
    }

    async fn find(&self, greeting: &Greeting) -> Result<(Arc<Disk>, Arc<Copy>), String> {
        let mut orders = self.host.has_orders.subscribe();
        let disk = loop {
            match self.host.disk(greeting.disk).filter(|disk| disk.news.record().is_some()) {
                Some(disk) => break disk,
                None => drop(orders.changed().await),
            }
        };
        let copy = disk.await_copy(greeting.copy).await;
        let why = || disk.missing.lock().get(&greeting.copy).cloned().unwrap_or_default();
        let copy = copy.ok_or_else(why)?;
        match greeting.wish {
            Wish::Forward { .. } => drop(copy.ownership().await),
            Wish::Mirror { .. } | Wish::Fetch { .. } if !copy.volume.gate().is_refusing() => {
                drop(copy.tenure.subscribe().wait_for(|tenure| *tenure != Tenure::Unknown).await);
            }
            Wish::Mirror { .. } | Wish::Probe { .. } | Wish::Fetch { .. } => {}
        }
        Ok((disk, copy))
    }

    async fn check_forwarder(
        &self,
        disk: &Disk,
        peer: Option<&Identity>,
        voucher: Option<&Voucher>,
    ) -> Result<(), Answer> {
        let Some(Identity { name: host, .. }) = peer else { return Ok(()) };
        let guest = voucher.map(|voucher| self.host.context.security.vouched_for(voucher));
        let is_allowed = |record: &Record| {
            matches!(&guest, Some(Ok(guest)) if may_open(Some(guest), &record.name))
                || has_part(host, record)
        };
        let record = self.record(disk, is_allowed).await?;
        if is_allowed(&record) {
            return Ok(());
        }
        let refusal = no_part(host, &record.name);
        Err(Answer::Forbidden(match guest {
            Some(Ok(guest)) => format!("{guest} may not open this disk, and {refusal}"),
            Some(Err(error)) => format!("the guest is not believed ({error}), and {refusal}"),
            None => refusal,
        }))
    }

    /// The disk's record. Unless it `suffices`, the registry is asked for a newer one first.
    async fn record(
        &self,
        disk: &Disk,
        suffices: impl Fn(&Record) -> bool,
    ) -> Result<Arc<Record>, Answer> {
        let known = || disk.news.record().ok_or(Answer::Refused("the disk is unknown".into()));
        let record = known()?;
        if !suffices(&record)
            && let Ok(briefing) = self.host.context.locate(&record.name).await
            && briefing.record.id == record.id
        {
            disk.news.learn(briefing);
        }
        known()
    }

    /// A request that a session sends again must not have its first try land later, over newer
    /// data. So an attempt is served only once every request of the one before has ended.
    async fn forward(
        &self,
        mut connection: Connection,
        copy: Arc<Copy>,
        session: Session,
        number: u64,
    ) -> io::Result<()> {
        let key = (copy.id(), session);
        self.end_other_incarnations(&key).await;
        let tenure = *copy.tenure.borrow();
        let (Tenure::Owner { unbroken_since }, false) = (tenure, copy.volume.gate().is_refusing())
        else {
            return answer(
                &mut connection,
                &Answer::Refused("the copy does not own the disk".into()),
            )
            .await;
        };
        let Some(Attempt { stop, turn, .. }) = self.supersede(&key, number) else {
            return answer(
                &mut connection,
                &Answer::Refused("too late, or too many sessions".into()),
            )
            .await;
        };
        let Some(turn) = stop.run_until_cancelled(turn.lock()).await else { return Ok(()) };
        let revoked = self.host.context.security.revoked(connection.peer());
        let (size_bytes, device) = (copy.volume.size_bytes(), OwnCopy::new(copy));
        let served = on_own_thread("forwarded", connection, async move |mut connection| {
            answer(&mut connection, &Answer::Forward { unbroken_since, size_bytes }).await?;
            let stop = async { stop.run_until_cancelled(revoked).await.unwrap_or_default() };
            tidewater_nbd::transmit(connection, &device, stop).await
        })
        .await;
        drop(turn);
        self.forget(&key, number);
        served?
    }

    /// What a dead agent forwarded may still be waiting here, while its guest is back already.
    async fn end_other_incarnations(&self, key: &Key) {
        let is_other =
            |other: &Key| is_alike(key, other) && other.1.incarnation != key.1.incarnation;
        let others: Vec<_> = (self.sessions.lock().iter())
            .filter(|(other, _)| is_other(other))
            .map(|(other, attempt)| (other.clone(), attempt.clone()))
            .collect();
        others.iter().for_each(|(_, attempt)| attempt.stop.cancel());
        for (other, attempt) in others {
            drop(attempt.turn.lock().await);
            self.forget(&other, attempt.number);
        }
    }

    fn forget(&self, key: &Key, number: u64) {
        let mut sessions = self.sessions.lock();
        if sessions.get(key).is_some_and(|newest| newest.number == number) {
            sessions.remove(key);
        }
    }

    fn supersede(&self, key: &Key, number: u64) -> Option<Attempt> {
        let mut sessions = self.sessions.lock();
        let turn = match sessions.get(key) {
            Some(newest) if newest.number >= number => return None,
            Some(older) => {
                older.stop.cancel();
                Arc::clone(&older.turn)
            }
            None if sessions.len() >= SESSIONS_MAX => return None,
            None if sessions.keys().filter(|other| is_alike(key, other)).count()
                >= SESSIONS_PER_PEER_MAX =>
            {
                return None;
            }
            None => Arc::default(),
        };
        let attempt = Attempt { number, stop: CancellationToken::new(), turn };
        sessions.insert(key.clone(), attempt.clone());
        Some(attempt)
    }
}
