//! Answers other agents, for the parts that the registry gives them.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tidewater_ownership::{CopyId, Epoch, Record, Role};
use tidewater_transport::{Connection, Identity, Listener, Lobby, on_own_thread};
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

use crate::copy::{self, Copy, Tenure};
use crate::disk::Disk;
use crate::greeting::{Answer, Greeting, PATIENCE, Wish, answer, hear};
use crate::guests::OwnCopy;
use crate::host::Host;

const GREETINGS_MAX: usize = 512;
const SESSIONS_MAX: usize = 2048;
/// How long a peer waits for a copy that this host may be about to hear of, or to open.
const COPY_PATIENCE: Duration = Duration::from_secs(3);

struct Peers {
    host: Arc<Host>,
    sessions: Mutex<HashMap<(CopyId, u64), Attempt>>,
}

/// The newest connection of one forwarded guest.
#[derive(Clone)]
struct Attempt {
    number: u64,
    stop: CancellationToken,
    /// Held by the attempt whose requests are running.
    turn: Arc<tokio::sync::Mutex<()>>,
}

pub(crate) async fn serve(listener: Listener, host: Arc<Host>) {
    let peers = Arc::new(Peers { host, sessions: Mutex::default() });
    let lobby = Lobby::new(GREETINGS_MAX, PATIENCE);
    loop {
        let (connection, peers) = (listener.accept().await, Arc::clone(&peers));
        let finder = Arc::clone(&peers);
        let greeted = lobby.admit(async move {
            let mut connection = finder.host.context.security.accept(connection).await?;
            let greeting = hear(&mut connection).await?;
            let found = timeout(COPY_PATIENCE, finder.find(&greeting, connection.peer())).await;
            Ok((connection, greeting, found.unwrap_or(Err("this host has no such copy".into()))))
        });
        tokio::spawn(async move {
            let served = async {
                match greeted.await? {
                    (connection, greeting, Ok((disk, copy))) => {
                        peers.serve(connection, greeting, &disk, copy).await
                    }
                    (mut connection, _, Err(reason)) => {
                        answer(&mut connection, &Answer::Refused(reason)).await
                    }
                }
            };
            if let Err(error) = served.await {
                tracing::debug!(%error, "a peer's connection ended");
            }
        });
    }
}

/// Whether `peer` is the host that `record` gives the copy `from`, as the disk's owner.
fn is_owner(record: &Record, from: CopyId, peer: Option<&Identity>) -> bool {
    let host = record.owner.host.as_str();
    record.owner.copy == from
        && peer.is_none_or(|peer| peer.is(tidewater_transport::Role::Host, host))
}

impl Peers {
    async fn find(
        &self,
        greeting: &Greeting,
        peer: Option<&Identity>,
    ) -> Result<(Arc<Disk>, Arc<Copy>), String> {
        if let Some(peer) = peer.filter(|peer| peer.role != tidewater_transport::Role::Host) {
            return Err(format!("{peer} is not a host"));
        }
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
            Wish::Mirror { .. } if !copy.volume.gate().is_refusing() => {
                drop(copy.tenure.subscribe().wait_for(|tenure| *tenure != Tenure::Unknown).await);
            }
            Wish::Mirror { .. } | Wish::Probe { .. } => {}
        }
        Ok((disk, copy))
    }

    async fn serve(
        &self,
        mut connection: Connection,
        greeting: Greeting,
        disk: &Disk,
        copy: Arc<Copy>,
    ) -> io::Result<()> {
        let peer = connection.peer().cloned();
        let (from, epoch) = match greeting.wish {
            Wish::Forward { session, attempt } => {
                return self.forward(connection, copy, session, attempt).await;
            }
            Wish::Mirror { from, epoch } => (from, epoch),
            Wish::Probe { from } => (from, Epoch::UNBORN),
        };
        let is_known =
            |record: &Record| is_owner(record, from, peer.as_ref()) && record.epoch >= epoch;
        if !disk.news.record().is_some_and(|record| is_known(&record))
            && let Ok(briefing) = self.host.context.locate(&greeting.name).await
            && briefing.record.id == greeting.disk
        {
            disk.news.learn(briefing);
        }
        let record = disk.news.record().ok_or(io::ErrorKind::NotFound)?;
        let is_replica = matches!(record.role(copy.id()), Some(Role::Incoming | Role::Standby));
        let verdict = match greeting.wish {
            _ if !is_owner(&record, from, peer.as_ref()) && record.epoch > epoch => Answer::Fenced,
            _ if !is_owner(&record, from, peer.as_ref()) => {
                Answer::Refused("only the disk's owner may".into())
            }
            Wish::Probe { .. } => Answer::Probe(copy.volume.durable_position()),
            _ if !is_replica => Answer::Refused("the copy is no longer wanted".into()),
            _ => return copy::take_stream(copy, &record, epoch, connection).await,
        };
        answer(&mut connection, &verdict).await
    }

    /// A request that a session sends again must not have its first try land later, over newer
    /// data. So an attempt is served only once every request of the one before has ended.
    async fn forward(
        &self,
        mut connection: Connection,
        copy: Arc<Copy>,
        session: u64,
        number: u64,
    ) -> io::Result<()> {
        let key = (copy.id(), session);
        let tenure = *copy.tenure.borrow();
        let (Tenure::Owner { unbroken_since }, false) = (tenure, copy.volume.gate().is_refusing())
        else {
            return answer(
                &mut connection,
                &Answer::Refused("the copy does not own the disk".into()),
            )
            .await;
        };
        let Some(Attempt { stop, turn, .. }) = self.supersede(key, number) else {
            return answer(
                &mut connection,
                &Answer::Refused("too late, or too many sessions".into()),
            )
            .await;
        };
        let turn = turn.lock().await;
        let revoked = self.host.context.security.revoked(connection.peer());
        let device = OwnCopy::new(copy);
        let served = on_own_thread("forwarded", connection, async move |mut connection| {
            answer(&mut connection, &Answer::Forward { unbroken_since }).await?;
            let stop = async { stop.run_until_cancelled(revoked).await.unwrap_or_default() };
            tidewater_nbd::transmit(connection, &device, stop).await
        })
        .await;
        drop(turn);
        let mut sessions = self.sessions.lock();
        if sessions.get(&key).is_some_and(|newest| newest.number == number) {
            sessions.remove(&key);
        }
        served?
    }

    fn supersede(&self, key: (CopyId, u64), number: u64) -> Option<Attempt> {
        let mut sessions = self.sessions.lock();
        let turn = match sessions.get(&key) {
            Some(newest) if newest.number >= number => return None,
            Some(older) => {
                older.stop.cancel();
                Arc::clone(&older.turn)
            }
            None if sessions.len() >= SESSIONS_MAX => return None,
            None => Arc::default(),
        };
        let attempt = Attempt { number, stop: CancellationToken::new(), turn };
        sessions.insert(key, attempt.clone());
        Some(attempt)
    }
}
