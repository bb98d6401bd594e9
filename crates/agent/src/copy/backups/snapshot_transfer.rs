//! Sends an owner's snapshots to its replicas. Both ends are here, and [`SnapshotSender`] says why the steps are in this order.
//!
//! ```text
//! owner                                              replica
//!   │◀─────────────────────────────── the snapshots that it holds
//!   │ an offer, or that nothing is lacking ────────────▶│ takes its anchor
//!   │◀─────────────────────────────── how far it had got
//!   │ runs of blocks, and then none ───────────────────▶│ keeps the snapshot, and begins again
//! ```

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use parking_lot::Mutex;
use tidewater_ownership::{CopyId, CopyLocation, Mode, SnapshotId};
use tidewater_transport::Connection;
use tidewater_volume::{SnapshotOffer, SnapshotReceiver, SnapshotSender, unblock};
use tokio::sync::Notify;
use tokio::time::timeout;

use super::BackupError;
use super::exchange::{Exchange, await_point};
use crate::context::Backoff;
use crate::copy::handle::LocalCopy;
use crate::peer::forwarding::Pacer;
use crate::peer::handshake::PeerRequest;

/// The longest pause between two tries. The constants here are judgements.
const RETRY_MAX: Duration = Duration::from_secs(2);
/// A new snapshot waits this long for a sync standby to hold it too.
const SYNC_TIMEOUT: Duration = Duration::from_secs(10);

/// What an owner knows of its replicas' snapshots.
#[derive(Debug, Default)]
pub(crate) struct SentSnapshots {
    /// What each replica last said that it holds. Its lock is held during an exchange.
    peers: Mutex<BTreeMap<CopyId, Arc<Peer>>>,
    taken: Notify,
}

#[derive(Debug, Default)]
struct Peer {
    holds: Mutex<Vec<SnapshotId>>,
    exchanging: tokio::sync::Mutex<()>,
}

impl LocalCopy {
    fn snapshot_peer(&self, copy: CopyId) -> Arc<Peer> {
        Arc::clone(self.sent_snapshots.peers.lock().entry(copy).or_default())
    }

    fn wanted_snapshots(&self) -> Vec<SnapshotId> {
        let record = self.record_cache.record();
        let held = self.volume.snapshots().into_iter().map(|it| it.id);
        Vec::from_iter(held.filter(|id| record.as_ref().is_some_and(|it| it.wants_snapshot(*id))))
    }

    /// Whether the replica `copy` last said that it holds every snapshot which this owner does.
    pub(crate) fn has_sent_snapshots(&self, copy: CopyId) -> bool {
        let (wanted, peer) = (self.wanted_snapshots(), self.snapshot_peer(copy));
        let holds = peer.holds.lock();
        wanted.iter().all(|id| holds.contains(id))
    }

    /// Asks the replica `to` which snapshots it holds, and sends it the others. It does nothing if there are none at all.
    pub(crate) async fn send_snapshots(&self, to: &CopyLocation) -> Result<(), BackupError> {
        if self.wanted_snapshots().is_empty() {
            return Ok(());
        }
        let peer = self.snapshot_peer(to.copy);
        let _exchanging = peer.exchanging.lock().await;
        let mut exchange =
            Exchange::dial(self, to, PeerRequest::Snapshots { from: self.id() }).await?;
        let pacer = Pacer::new(&self.context, &to.host, 0.0);
        loop {
            let holds: Vec<SnapshotId> = exchange.receive_patiently().await?;
            peer.holds.lock().clone_from(&holds);
            let (volume, wanted, to) = (Arc::clone(&self.volume), self.wanted_snapshots(), to.copy);
            let sender = unblock(move || {
                SnapshotSender::begin(&volume, to, &holds, |it| wanted.contains(&it.id))
            });
            let sender = sender.await?;
            exchange
                .send(&sender.as_ref().map(SnapshotSender::offer))
                .await?;
            let Some(mut sender) = sender else {
                return Ok(());
            };
            let state = exchange.receive().await?;
            sender = unblock(move || sender.accept(state).map(|()| sender)).await?;
            loop {
                let runs;
                (sender, runs) =
                    unblock(move || sender.next_runs().map(|runs| (sender, runs))).await?;
                let lengths =
                    Vec::from_iter(runs.iter().map(|(first, data)| (*first, data.len() as u64)));
                let payload = Vec::from_iter(runs.into_iter().map(|(_, data)| data));
                pacer
                    .pay_for_write(lengths.iter().map(|(_, bytes)| bytes).sum())
                    .await;
                exchange.send_with(&lengths, &payload).await?;
                if lengths.is_empty() {
                    break;
                }
            }
        }
    }

    /// Has the replicas sent a snapshot that has just been taken, and waits a while for a sync standby to hold it.
    pub(in crate::copy) async fn spread_snapshot(&self) {
        self.sent_snapshots.taken.notify_one();
        let standby = self.record_cache.record().and_then(|it| it.standby.clone());
        if let Some(standby) = standby.filter(|it| it.mode == Mode::Sync) {
            timeout(SYNC_TIMEOUT, self.send_snapshots(&standby.location))
                .await
                .ok();
        }
    }
}

/// Runs beside a copy's task for as long as that does. It acts only while the copy is an owner with snapshots.
pub(in crate::copy) async fn keep_sent(copy: &LocalCopy) {
    let (mut records, mut status) = (copy.record_cache.subscribe(), copy.status.subscribe());
    let mut backoff = Backoff::up_to(RETRY_MAX);
    loop {
        let record = copy
            .record_cache
            .record()
            .filter(|it| it.owner.copy == copy.id() && !it.snapshots.is_empty());
        let mut replicas =
            Vec::from_iter(record.iter().flat_map(|it| it.replica_locations()).cloned());
        (copy.sent_snapshots.peers.lock()).retain(|id, _| replicas.iter().any(|it| it.copy == *id));
        replicas.retain(|it| copy.mirror(it.copy).is_some() && !copy.has_sent_snapshots(it.copy));
        if replicas.is_empty() {
            backoff = Backoff::up_to(RETRY_MAX);
            tokio::select! {
                _ = records.changed() => {}
                _ = status.changed() => {}
                () = copy.sent_snapshots.taken.notified() => {}
            }
            continue;
        }
        let send = async |to: &CopyLocation| {
            // A replica that is far behind would be sent much that its stream is about to bring.
            let is_near =
                (copy.mirror(to.copy)).is_some_and(|it| it.status().borrow().is_caught_up);
            if is_near && let Err(error) = copy.send_snapshots(to).await {
                tracing::debug!(%error, to = %to.host, "cannot send the snapshots yet");
            }
        };
        Box::pin(join_all(replicas.iter().map(send))).await;
        backoff.pause().await;
    }
}

/// Runs the replica's end of the exchange.
pub(crate) async fn take_snapshots(copy: Arc<LocalCopy>, connection: Connection) -> io::Result<()> {
    let mut exchange = Exchange::accept(connection).await?;
    loop {
        exchange
            .send(&Vec::from_iter(
                copy.volume.snapshots().iter().map(|it| it.id),
            ))
            .await?;
        let Some(offer) = exchange.receive::<Option<SnapshotOffer>>().await? else {
            return Ok(());
        };
        let (volume, id) = (Arc::clone(&copy.volume), offer.snapshot.id);
        let point = || copy.volume.replica().point();
        await_point(|| {
            offer.anchor.is_some() || point().is_none_or(|it| it.position >= offer.position)
        })
        .await?;
        await_point(|| {
            copy.record_cache
                .record()
                .is_some_and(|it| it.wants_snapshot(id))
        })
        .await?;
        let mut receiver = unblock(move || SnapshotReceiver::begin(&volume, &offer)).await?;
        exchange.send(&receiver.state()).await?;
        loop {
            let (lengths, mut payload) = exchange.receive_with::<Vec<(u64, u64)>>().await?;
            if lengths.is_empty() {
                break;
            }
            let add = move || {
                for (first, bytes) in lengths {
                    let bytes = usize::try_from(bytes)
                        .ok()
                        .filter(|it| *it <= payload.len());
                    receiver.add(
                        first,
                        &payload.split_to(bytes.ok_or(io::ErrorKind::InvalidInput)?),
                    )?;
                }
                io::Result::Ok(receiver)
            };
            receiver = unblock(add).await?;
        }
        copy.keep_snapshot_if_wanted(id, move || receiver.finish())
            .await?;
    }
}
