//! The owner's end.
//!
//! Invariant: a disk is handed over only to a copy that has just said that it holds every snapshot which this one does.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tidewater_mirror::{DriveShare, Mirror, SideCopy};
use tidewater_ownership::{CopyId, CopyLocation, Mode, SnapshotId};
use tidewater_volume::{Differences, LaneQueue, OldRun, SnapshotSender, block_count, unblock};
use tokio::sync::{Notify, mpsc, oneshot};
use tokio::time::timeout;

use super::lost_blocks::Incomplete;
use super::{QUEUED_STEPS_MAX, Reply, Request, on_thread, step_bytes};
use crate::context::Backoff;
use crate::copy::audit::CHECK_LIFETIME;
use crate::copy::backups::exchange::{Exchange, await_point};
use crate::copy::handle::{LocalCopy, Outgoing};
use crate::peer::handshake::PeerRequest;
use crate::threads;

/// How often a replica is asked what it holds, and the longest pause between two tries. The constants here are judgements.
const ASK_INTERVAL: Duration = Duration::from_secs(3);
/// A new snapshot waits this long for a sync standby to hold it too.
const SYNC_TIMEOUT: Duration = Duration::from_secs(10);
/// If a replica lacks no more than this, as just after a snapshot, that does not wait behind the host's moves.
const URGENT_BYTES_MAX: u64 = 16 << 20;
/// What a run costs on the wire beside its data.
const RUN_BYTES: u64 = 8;

/// What an owner knows of one replica's snapshots.
#[derive(Debug, Default)]
pub(in crate::copy) struct SentSnapshots {
    known: Mutex<Known>,
    /// Held during an exchange.
    turn: tokio::sync::Mutex<Turn>,
    taken: Notify,
}

#[derive(Debug, Default)]
struct Known {
    /// What the replica last said that it holds, unless an exchange has failed since.
    holds: Vec<SnapshotId>,
    /// How much it has been sent of the snapshot that is on its way.
    sent_bytes: u64,
    /// Why the last exchanges have failed, and how many have.
    failures: Option<(String, u32)>,
}

#[derive(Debug, Default)]
struct Turn {
    /// An exchange that is cancelled takes this with it.
    idle: Option<Exchange>,
    unfinished: Option<Arc<SnapshotSender>>,
    checked_at: Option<Instant>,
}

impl LocalCopy {
    fn outgoing_to(&self, replica: CopyId) -> Option<Outgoing> {
        self.status.borrow().outgoing.get(&replica).cloned()
    }

    pub(super) fn wanted_snapshots(&self) -> Vec<SnapshotId> {
        let record = self.record_cache.record();
        let held = self.volume.snapshots().into_iter().map(|it| it.id);
        Vec::from_iter(held.filter(|id| record.as_ref().is_some_and(|it| it.wants_snapshot(*id))))
    }

    fn unsent_snapshots(&self, replica: CopyId) -> Vec<SnapshotId> {
        let mut unsent = self.wanted_snapshots();
        if let Some(outgoing) = self.outgoing_to(replica) {
            let holds = &outgoing.snapshots.known.lock().holds;
            unsent.retain(|id| !holds.contains(id));
        }
        unsent
    }

    /// Whether `replica` last said that it holds every snapshot which this owner does.
    pub(in crate::copy) fn has_sent_snapshots(&self, replica: CopyId) -> bool {
        self.unsent_snapshots(replica).is_empty()
    }

    /// Estimates how much `replica` has yet to be sent of them.
    pub(in crate::copy) fn unsent_snapshot_bytes(&self, replica: CopyId) -> u64 {
        let unsent = self.unsent_snapshots(replica);
        let sent_bytes =
            (self.outgoing_to(replica)).map_or(0, |it| it.snapshots.known.lock().sent_bytes);
        (self.volume.bytes_of_snapshots(|id| unsent.contains(&id))).saturating_sub(sent_bytes)
    }

    /// Returns why `replica` cannot be sent them, if that has not passed at the next try.
    pub(in crate::copy) fn snapshots_obstacle(&self, replica: CopyId) -> Option<String> {
        let (why, count) = self
            .outgoing_to(replica)?
            .snapshots
            .known
            .lock()
            .failures
            .clone()?;
        (count > 1 && !self.has_sent_snapshots(replica))
            .then(|| format!("the disk's snapshots cannot be copied: {why}"))
    }

    /// Asks the replica `to` which snapshots it holds, and sends it the others. It does nothing if there are none at all. If it
    /// `needs_check`, the replica must have read its old blocks lately, and gets any damaged snapshots anew.
    pub(in crate::copy) async fn send_snapshots(
        &self,
        to: &CopyLocation,
        needs_check: bool,
    ) -> io::Result<()> {
        if self.volume.are_snapshots_unread() {
            let volume = Arc::clone(&self.volume);
            unblock(move || volume.restore_snapshots()).await?;
        }
        if self.wanted_snapshots().is_empty() {
            return Ok(());
        }
        let Outgoing {
            mirror, snapshots, ..
        } = self
            .outgoing_to(to.copy)
            .ok_or(io::ErrorKind::NotConnected)?;
        let turn = &mut *snapshots.turn.lock().await;
        let is_check_due = turn
            .checked_at
            .is_none_or(|at| at.elapsed() > CHECK_LIFETIME);
        let mut session = Session {
            copy: self,
            mirror: &mirror,
            snapshots: &snapshots,
            turn,
            wants_check: needs_check && is_check_due,
        };
        // An idle connection may have broken long ago.
        let may_be_stale = session.turn.idle.is_some();
        let sent = match Box::pin(session.run(to)).await {
            Err(_) if may_be_stale => Box::pin(session.run(to)).await,
            sent => sent,
        };
        let known = &mut *snapshots.known.lock();
        let count = known.failures.take().map_or(0, |(_, count)| count);
        if let Err(error) = &sent {
            known.failures = Some((error.to_string(), count.saturating_add(1)));
            known.holds.clear();
        }
        sent
    }

    /// Has the replicas sent a snapshot that has just been taken, and waits a while for a sync standby to hold it.
    pub(in crate::copy) async fn spread_snapshot(&self) {
        (self.status.borrow().outgoing.values()).for_each(|it| it.snapshots.taken.notify_one());
        let standby = self.record_cache.record().and_then(|it| it.standby.clone());
        if let Some(standby) = standby.filter(|it| it.mode == Mode::Sync) {
            timeout(SYNC_TIMEOUT, self.send_snapshots(&standby.location, false))
                .await
                .ok();
        }
    }
}

/// Keeps the snapshots of the replica `to` complete, for as long as `mirror` sends to that.
pub(in crate::copy) async fn keep_sent(
    copy: &LocalCopy,
    to: &CopyLocation,
    mirror: &Mirror,
) -> Infallible {
    let (mut records, mut status) = (copy.record_cache.subscribe(), mirror.status());
    let mut backoff = Backoff::up_to(ASK_INTERVAL);
    while let Some(Outgoing { snapshots, .. }) = copy.outgoing_to(to.copy) {
        let has_any = |it: &tidewater_ownership::DiskRecord| !it.snapshots.is_empty();
        if !copy.record_cache.record().is_some_and(|it| has_any(&it)) {
            *snapshots.turn.lock().await = Turn::default();
            let listed = records.wait_for(|it| it.as_ref().is_some_and(|it| has_any(&it.record)));
            if listed.await.is_err() {
                break;
            }
        }
        // A replica that is far behind would be sent much that its stream is about to bring.
        while !status.borrow_and_update().is_caught_up && !mirror.stats().is_sending_instants {
            timeout(ASK_INTERVAL, status.changed()).await.ok();
        }
        if let Err(error) = copy.send_snapshots(to, false).await {
            tracing::debug!(%error, "cannot send the snapshots yet");
            backoff.pause().await;
            continue;
        }
        backoff = Backoff::up_to(ASK_INTERVAL);
        tokio::select! {
            _ = timeout(ASK_INTERVAL, snapshots.taken.notified()) => {}
            _ = records.changed() => {}
        }
    }
    std::future::pending().await
}

/// One try to bring a replica's snapshots up to date.
struct Session<'a> {
    copy: &'a LocalCopy,
    mirror: &'a Arc<Mirror>,
    snapshots: &'a Arc<SentSnapshots>,
    turn: &'a mut Turn,
    wants_check: bool,
}

impl Session<'_> {
    /// A host that loses power resets no connection, and only the stream notices that soon. So this ends with the stream.
    async fn run(&mut self, to: &CopyLocation) -> io::Result<()> {
        let mut status = self.mirror.status();
        let was_connected = status.borrow().is_connected;
        tokio::select! {
            sent = self.send_all(to) => sent,
            _ = status.wait_for(|it| it.is_connected != was_connected) => {
                Err(io::Error::other("the stream to the other copy has been interrupted"))
            }
        }
    }

    async fn send_all(&mut self, to: &CopyLocation) -> io::Result<()> {
        let request = PeerRequest::Snapshots {
            from: self.copy.id(),
        };
        let mut exchange = match self.turn.idle.take() {
            Some(idle) => idle,
            None => (Exchange::dial(self.copy, to, request).await).map_err(io::Error::other)?,
        };
        while let Some(sender) = self.choose(&mut exchange).await? {
            self.send(&mut exchange, sender).await?;
        }
        self.turn.idle = Some(exchange);
        Ok(())
    }

    /// Asks what the replica holds, and returns the next snapshot to send.
    async fn choose(&mut self, exchange: &mut Exchange) -> io::Result<Option<Arc<SnapshotSender>>> {
        let (holds, wants_check) = (self.copy.wanted_snapshots(), self.wants_check);
        exchange.send(&Request::Ask { holds, wants_check }).await?;
        let Reply::Holds { holds, unfinished } = next_reply(exchange).await? else {
            return Err(io::ErrorKind::InvalidData.into());
        };
        if std::mem::take(&mut self.wants_check) {
            self.turn.checked_at = Some(Instant::now());
        }
        let wanted = self.copy.wanted_snapshots();
        let resumed = self.turn.unfinished.take().filter(|sender| {
            let offer = sender.offer();
            let mut needed = offer.anchor.iter().chain([&offer.snapshot.id]);
            Some(offer.number) == unfinished && needed.all(|id| wanted.contains(id))
        });
        if std::mem::replace(&mut self.snapshots.known.lock().holds, holds.clone()) != holds {
            self.copy.context.report_due.notify_one();
        }
        if resumed.is_some() {
            self.expect_no_difference()?;
            return Ok(resumed);
        }
        self.snapshots.known.lock().sent_bytes = 0;
        if wanted.iter().all(|id| holds.contains(id)) {
            return Ok(None);
        }
        self.expect_no_difference()?;
        // An image without a recovery point is an anchor only as far as its checkpoint says.
        let newest = self
            .copy
            .volume
            .newest_snapshot(|it| wanted.contains(&it.id));
        if self.mirror.stats().has_point != Some(true)
            && newest.is_some_and(|id| !holds.contains(&id))
        {
            self.mirror.settle().await.map_err(io::Error::other)?;
            await_point(|| self.copy.volume.has_filled(self.mirror.peer())).await?;
        }
        let (volume, to) = (Arc::clone(&self.copy.volume), self.mirror.peer());
        let begin =
            move || SnapshotSender::begin(&volume, to, &holds, |it| wanted.contains(&it.id));
        Ok(unblock(begin).await?.map(Arc::new))
    }

    async fn send(
        &mut self,
        exchange: &mut Exchange,
        sender: Arc<SnapshotSender>,
    ) -> io::Result<()> {
        let differences = make_offer(self.copy, exchange, &sender).await?;
        let id = sender.offer().snapshot.id;
        // An anchor that has been refused once would be refused for ever.
        self.turn.unfinished = Some(sender);
        let failures = self.snapshots.known.lock().failures.take();

        let is_urgent = self.copy.unsent_snapshot_bytes(self.mirror.peer()) <= URGENT_BYTES_MAX;
        let outflow = Outflow {
            exchange: exchange.clone(),
            mirror: Arc::clone(self.mirror),
            drive_share: Arc::clone(&self.copy.drive_share),
            snapshots: Arc::clone(self.snapshots),
        };
        let (incomplete, requests) = mpsc::channel(1);
        let sent = Box::pin(outflow.run(differences, is_urgent, incomplete));
        let sent = on_thread(&threads::LEND, self.copy.thread_group, sent);
        let completed = async {
            let completed = (self.copy).complete_snapshot(id, self.mirror.peer(), requests);
            // Every try would get this far, so this counts as a failure that has not passed.
            (completed.await).inspect_err(|_| self.snapshots.known.lock().failures = failures)
        };
        let ((), count) = tokio::try_join!(biased; completed, sent)?;
        (self.expect_no_difference()).inspect_err(|_| self.turn.unfinished = None)?;
        exchange.send(&Request::Finish(count)).await
    }

    /// A repair changes the replica's image and not its position, so an anchor is sound only once that has ended.
    fn expect_no_difference(&self) -> io::Result<()> {
        let record = self.copy.record_cache.record();
        let is_listed = record.is_some_and(|it| it.differs(self.mirror.peer()));
        match is_listed || self.mirror.findings() > 0 {
            true => Err(io::Error::other("the other copy differs from the disk")),
            false => Ok(()),
        }
    }
}

/// Sends one snapshot's blocks.
struct Outflow {
    exchange: Exchange,
    mirror: Arc<Mirror>,
    drive_share: Arc<DriveShare>,
    snapshots: Arc<SentSnapshots>,
}

impl Outflow {
    /// Sends all of `differences`, and returns their count. Runs with lost blocks go through `incomplete` first.
    async fn run(
        mut self,
        mut differences: Differences,
        is_urgent: bool,
        incomplete: mpsc::Sender<Incomplete>,
    ) -> io::Result<u64> {
        let (mirror, drive_share) = (Arc::clone(&self.mirror), Arc::clone(&self.drive_share));
        let (queue, mut queued) = mpsc::channel(QUEUED_STEPS_MAX);
        let read = async move {
            while let Ok(place) = queue.reserve().await {
                drive_share.rest().await;
                let turns = LaneQueue::for_reading(&drive_share.queue);
                let bytes = step_bytes(&drive_share);
                let step = move || {
                    (
                        turns.in_turn(bytes, || differences.read(bytes)),
                        differences,
                    )
                };
                let runs;
                (runs, differences) = unblock(step).await;
                let Some(mut runs) = runs? else { break };
                let lost = differences.lost_in(&runs);
                if !lost.is_empty() {
                    let (reply, replied) = oneshot::channel();
                    incomplete.send(Incomplete { runs, lost, reply }).await.ok();
                    runs = replied.await.map_err(io::Error::other)?;
                }
                place.send(runs);
            }
            Ok(differences.count())
        };
        let sent = async {
            let mut side_copy = mirror.begin_side_copy(self.exchange.overhead, is_urgent);
            while let Some(runs) = queued.recv().await {
                self.send(&mut side_copy, runs).await?;
            }
            Ok(())
        };
        tokio::try_join!(read, sent).map(|(count, ())| count)
    }

    /// Sends at least one frame, so that the replica knows that this end works.
    async fn send(&mut self, side_copy: &mut SideCopy<'_>, runs: Vec<OldRun>) -> io::Result<()> {
        let frame_bytes = side_copy.frame_bytes();
        let mut runs = runs
            .into_iter()
            .flat_map(|it| it.split(frame_bytes))
            .peekable();
        loop {
            let (mut list, mut payload, mut bytes) = (Vec::new(), Vec::new(), 0);
            while let Some(OldRun { blocks, data }) = runs.next_if(|_| bytes < frame_bytes) {
                bytes += RUN_BYTES + data.len() as u64;
                list.push((blocks, !data.is_empty()));
                payload.push(data);
            }
            side_copy.pay(bytes).await;
            self.exchange
                .send_with(&Request::Blocks(list), &payload)
                .await?;
            self.snapshots.known.lock().sent_bytes += bytes;
            if runs.peek().is_none() {
                return Ok(());
            }
        }
    }
}

/// Makes the offer of `sender`, and returns what the replica must be sent.
pub(super) async fn make_offer(
    copy: &LocalCopy,
    exchange: &mut Exchange,
    sender: &Arc<SnapshotSender>,
) -> io::Result<Differences> {
    let offer = Request::Offer(sender.offer().clone().into());
    exchange.send(&offer).await?;
    let Reply::Accepted(state) = next_reply(exchange).await? else {
        return Err(io::ErrorKind::InvalidData.into());
    };
    let (received, blocks) = (
        Mutex::new(Vec::new()),
        block_count(copy.volume.size_bytes()),
    );
    exchange
        .receive_blocks(blocks, |part| received.lock().push(part.clone()))
        .await?;
    let sender = Arc::clone(sender);
    unblock(move || sender.accept(&state, &received.into_inner())).await
}

pub(super) async fn next_reply(exchange: &mut Exchange) -> io::Result<Reply> {
    loop {
        match exchange.receive_with().await?.0 {
            Reply::Busy => {}
            Reply::Failed(why) => return Err(io::Error::other(why)),
            reply => return Ok(reply),
        }
    }
}
