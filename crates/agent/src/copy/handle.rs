//! What the rest of the agent sees of a copy.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::future::poll_fn;
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::task::Poll;
use std::time::{Duration, Instant};

use futures_util::FutureExt;
use tidewater_api::ClientError;
use tidewater_api::IoStats;
use tidewater_api::agent::Grant;
use tidewater_device::{Error, Reply, Request};
use tidewater_mirror::{DriveShare, LaneTable, Mirror, StandbySeed};
use tidewater_ownership::{
    BackupId, CopyId, CopyLocation, DiskName, DiskRecord, Epoch, Event, HandoffAbort, MoveId,
    MoveStats, Requester,
};
use tidewater_transport::is_thread_shared;
use tidewater_volume::{DriveGuest, MoveBaseline, Staging, Volume};
use tidewater_waits::Cause;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::task::unconstrained;
use tokio_util::sync::CancellationToken;

use super::command::{Command, Refused};
use super::error::CopyError;
use super::limiter::Limiter;
use super::limping::Probation;
use super::open_backups::OpenBackups;
use super::seed::SeedSlot;
use crate::context::{CachedRecord, Context, RecordCache};
use crate::drives::Drive;
use crate::host::migration::Migrating;
use crate::peer::handshake::{PeerHello, PeerRequest, send_response};
use crate::request_stats::{Stopwatch, io_stats};

/// How long a copy that has been replaced gets to answer or refuse its requests. A sound copy needs
/// far less, and its refusal also tells the guest that a write did not land. It is a judgement.
const REPLACED_REQUEST_TIMEOUT: Duration = Duration::from_millis(500);

/// A handle on one open copy of a disk. Any thread may use it.
///
/// It holds nothing that a decision about ownership is made from. That state belongs to the copy's
/// task, which takes [`Command`]s and publishes a [`CopyStatus`].
#[derive(Debug)]
pub(crate) struct LocalCopy {
    pub context: Arc<Context>,
    pub record_cache: RecordCache,
    pub volume: Arc<Volume>,
    /// The drive that holds the copy's directory.
    pub drive: Arc<Drive>,
    /// The group of threads for the copy's connections.
    pub thread_group: u64,
    /// The limit on copying for the device that holds the image.
    pub(super) drive_share: Arc<DriveShare>,
    pub(super) drive_guest: DriveGuest,
    pub(super) limiter: Limiter,
    pub(super) commands: mpsc::Sender<Command>,
    pub(super) status: watch::Sender<CopyStatus>,
    /// The inbound stream's thread writes this for every frame, so it is kept out of the status.
    pub(super) received: watch::Sender<Received>,
    /// Where the extra connections of the inbound stream find that stream.
    pub(super) lanes: LaneTable,
    /// The thread that sends a cutover writes this, even if the handoff has been cancelled.
    pub(super) standby_seed: SeedSlot,
    /// The connections to the disk's plain exports, once they have stamps, which must outlast each of them.
    pub plain_group: std::sync::OnceLock<Arc<crate::export::Group>>,
    /// Who writes through those exports.
    pub writers: Arc<crate::export::seats::Writers>,
    pub(super) backups: OpenBackups,
    pub(super) received_snapshots: super::backups::ReceivedSnapshots,
    pub(super) snapshots: super::snapshots::SnapshotKeeper,
    /// Each instant that is held for a new disk has a clone of this, so that they can be counted.
    pub(super) lent: Arc<()>,
    /// How many verifications of the whole disk are under way.
    pub(super) verifications: watch::Sender<usize>,
    /// The registry's generation in which a record last said that this copy differs, since the copy was opened.
    pub(super) differed_in: parking_lot::Mutex<Option<u64>>,
    /// Notified when the image may have come to lack blocks.
    pub(super) provisioning_due: tokio::sync::Notify,
    /// Held while damaged blocks are fetched for a guest.
    pub(super) repairing: tokio::sync::Mutex<()>,
    pub migrating: Migrating,
    pub probation: Probation,
    pub census: parking_lot::Mutex<Option<super::census::Census>>,
    /// The free space for lack of which the last stream to this copy has ended, or zero.
    pub awaited_free_bytes: std::sync::atomic::AtomicU64,
    pub(super) findings: super::faults::Findings,
    /// The standby that has last confirmed this owner's attachments, and the list that it has stored.
    pub(super) shared_attachments:
        parking_lot::Mutex<Option<(CopyId, tidewater_ownership::Attachments)>>,
    /// How often this owner has given up a roll call's approval.
    pub(super) doubts_renewed: AtomicU64,
    /// Tells the task to shut the copy down.
    pub(super) stopped: CancellationToken,
    /// Fires once the task and all of its streams have ended.
    pub(super) finished: CancellationToken,
}

/// What a copy's task publishes for guests, peers and reports.
#[derive(Clone, Debug, Default)]
pub(super) struct CopyStatus {
    pub local_role: LocalRole,
    /// The last epoch that the registry has granted the copy. The copy may not have stored it yet.
    pub grant: Option<Grant>,
    /// The work that keeps failing, and the latest error of each.
    pub errors: BTreeMap<&'static str, String>,
    /// The replicas that this owner mirrors to.
    pub outgoing: BTreeMap<CopyId, Outgoing>,
    pub outgoing_move: Option<OutgoingMove>,
    /// The backups whose change records this owner will not drop, unless a later record says so.
    pub backups: Vec<BackupId>,
    /// Whether the copy has stopped serving for good, and has yet to make its image durable.
    pub is_retiring: bool,
    /// The sync standby that guests wait for, or may begin to wait for.
    pub awaited_standby: Option<CopyId>,
}

/// What a replica has received from its owner's streams.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Received {
    /// When the last frame came. It is `None` unless a stream is open.
    pub last_frame_at: Option<Instant>,
    /// The sender's count of bytes sent, as of the last frame that arrived.
    pub bytes: u64,
}

/// The copy's role as far as this host knows, which decides what its guests are told.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum LocalRole {
    /// The copy has seen no record since it was opened.
    #[default]
    Unknown,
    /// The record names another copy as the owner.
    Replica,
    /// The copy is asking for the disk.
    Claimant,
    /// The copy has opened its gate. From here on, the gate says whether it still serves.
    Owner {
        /// The epoch since which no acknowledged write can have been lost.
        no_loss_since: Epoch,
    },
}

impl LocalRole {
    /// Returns whether the copy serves in a write session that began after the epoch `since`.
    pub(crate) fn has_session_after(self, since: Epoch) -> bool {
        matches!(self, Self::Owner { no_loss_since } if no_loss_since > since)
    }
}

/// A replica that this owner mirrors to.
#[derive(Clone, Debug)]
pub(super) struct Outgoing {
    pub mirror: Arc<Mirror>,
    pub snapshots: Arc<super::backups::SentSnapshots>,
    /// When the last stream failed, and why.
    pub error: Option<(Instant, String)>,
}

/// The move that is taking the disk from this copy.
#[derive(Clone, Debug)]
pub(super) struct OutgoingMove {
    pub id: MoveId,
    pub to: CopyLocation,
    pub mirror: Arc<Mirror>,
    /// How the move's count of bytes follows from the mirror's.
    pub baseline: MoveBaseline,
    /// When a handoff closed the gate, for as long as that handoff is undecided.
    pub switching_since: Option<Instant>,
    /// When the disk was handed over, and what the move had cost by then.
    pub handed_over: Option<(Instant, MoveStats)>,
    /// Why the last attempt at a handoff was given up.
    pub last_abort: Option<HandoffAbort>,
}

impl OutgoingMove {
    /// Returns what the move has cost so far, if its handoff paused the guest for `pause`.
    pub(super) fn move_stats(&self, pause: Duration) -> MoveStats {
        let stats = self.mirror.stats();
        MoveStats {
            passes: stats.passes,
            bytes_sent: self.baseline.bytes_sent(stats.bytes_sent),
            pause_micros: u64::try_from(pause.as_micros()).unwrap_or(u64::MAX),
        }
    }
}

impl LocalCopy {
    pub(crate) fn id(&self) -> CopyId {
        self.volume.identity().copy
    }

    pub(crate) fn local_role(&self) -> LocalRole {
        self.status.borrow().local_role
    }

    /// Returns whether the copy has opened its gate as the owner since this agent opened the copy.
    pub(crate) fn has_opened(&self) -> bool {
        matches!(self.local_role(), LocalRole::Owner { .. })
    }

    /// Returns whether the copy has yet to learn its role since it was opened.
    pub(crate) fn is_undecided(&self) -> bool {
        self.local_role() == LocalRole::Unknown && !self.volume.gate().is_refusing()
    }

    /// Returns whether the copy owns the disk, or may be about to.
    pub(crate) fn may_own(&self) -> bool {
        matches!(
            self.local_role(),
            LocalRole::Claimant | LocalRole::Owner { .. }
        )
    }

    /// Returns the number by which a roll call approves this copy, if the copy is in doubt. A copy
    /// that is asking for an epoch has been approved already, or is taking the disk from its owner.
    pub(super) fn doubt(&self) -> Option<u64> {
        (self.volume.is_in_doubt() && !self.may_own()).then(|| self.open_id())
    }

    /// Returns the number that reports give for this opening of the copy. A new one calls for a new roll call.
    pub(super) fn open_id(&self) -> u64 {
        let renewals = self.doubts_renewed.load(Ordering::Relaxed);
        self.volume.open_id().wrapping_add(renewals)
    }

    /// Waits until `is_wanted` accepts the copy's local role.
    pub(crate) async fn await_local_role(&self, is_wanted: impl Fn(LocalRole) -> bool) {
        let mut status = self.status.subscribe();
        let found = status.wait_for(|status| is_wanted(status.local_role)).await;
        found.map(drop).expect("this handle keeps the sender alive");
    }

    /// Waits while ownership is undecided. If this copy has it, returns the epoch since which no
    /// acknowledged write can have been lost.
    pub(crate) async fn ownership(&self) -> Option<Epoch> {
        let is_owner = tokio::select! {
            biased;
            is_owner = self.volume.gate().decided() => is_owner,
            () = self.await_local_role(|local_role| local_role == LocalRole::Replica) => false,
        };
        match self.local_role() {
            LocalRole::Owner { no_loss_since } if is_owner => Some(no_loss_since),
            _ => None,
        }
    }

    /// Serves a guest's request, as [`Volume::execute`] does, unless another copy takes the disk
    /// and this one does not answer.
    ///
    /// Both the request and the copy's task may be waiting for a device that has hung, so this needs
    /// the help of neither. The abandoned work can still reach this copy's files until the copy is
    /// closed, but they no longer hold the disk.
    ///
    /// A request that has changed nothing is then refused, as it would be a moment later. Only a write
    /// that has passed the gate has no truthful answer, and a handoff leaves no such write.
    pub(crate) async fn execute(
        &self,
        requester: Requester,
        request: Request,
        hung_up: impl Future<Output = ()>,
    ) -> Result<Reply, Error> {
        let stopwatch = Stopwatch::start(&self.volume.waits, &request);
        let is_write = request.is_write();
        let (is_overdue, was_turned_away) = (AtomicBool::new(false), AtomicBool::new(false));
        // A request looks at this only until it has passed the gate.
        let mut hung_up = pin!(hung_up);
        let turned_away = poll_fn(|context| {
            if !is_overdue.load(Ordering::Relaxed) {
                return hung_up.as_mut().poll(context);
            }
            was_turned_away.store(true, Ordering::Relaxed);
            Poll::Ready(())
        });
        let mut executing = pin!(self.execute_within_limits(requester, request, turned_away));
        let mut reply = tokio::select! {
            biased;
            reply = &mut executing => reply,
            () = self.await_replaced() => {
                is_overdue.store(true, Ordering::Relaxed);
                let taken = || Err(Error::MustDisconnect("another copy has taken the disk".into()));
                unconstrained(executing).now_or_never().unwrap_or_else(taken)
            }
        };
        if matches!(reply, Err(Error::MustDisconnect(_)))
            && (!is_write || was_turned_away.load(Ordering::Relaxed))
            && (self.record_cache.record()).is_some_and(|it| self.is_replaced_in(&it))
        {
            reply = Err(Error::NotOwner);
        }
        stopwatch.stop(&reply);
        reply
    }

    fn is_replaced_in(&self, record: &DiskRecord) -> bool {
        record.owner.copy != self.id() && record.epoch > self.volume.epochs().won
    }

    /// Waits until another copy has the disk, and this one has had time to answer or refuse its requests.
    pub(crate) async fn await_replaced(&self) {
        let mut records = self.record_cache.subscribe();
        let found = records.wait_for(|newest| {
            newest
                .as_ref()
                .is_some_and(|newest| self.is_replaced_in(&newest.record))
        });
        found
            .await
            .map(drop)
            .expect("this handle keeps the cache alive");
        Box::pin(tokio::time::sleep(REPLACED_REQUEST_TIMEOUT)).await;
    }

    /// Waits until the copy has been closed. If it is opened again, that makes another handle.
    pub(crate) async fn await_closed(&self) {
        self.finished.cancelled().await;
    }

    /// The wait for the disk's limits comes before the gate, so that it never delays a handoff. A request
    /// that the gate will refuse neither waits nor pays, or a fenced guest could stall its successor.
    async fn execute_within_limits(
        &self,
        requester: Requester,
        request: Request,
        hung_up: impl Future<Output = ()>,
    ) -> Result<Reply, Error> {
        let mut hung_up = pin!(hung_up);
        if self.limiter.applies_to(&request) {
            // Few disks have limits, so this future is kept out of that of every request.
            tokio::select! {
                biased;
                () = Box::pin(self.volume.gate().await_forbidden(requester, request.is_write())) => {}
                () = Box::pin(self.volume.waits.during(|| Cause::Limit, self.limiter.admit(request.data_bytes()))) => {}
                () = &mut hung_up => return Err(Error::MustDisconnect("the guest has gone".into())),
            }
        }
        let is_staged =
            matches!(request, Request::Write { fua: false, .. }) && self.volume.is_tracked();
        let _on_drive = (!is_staged).then(|| self.drive_guest.begin_request());
        // Staging blocks its thread if the file system hangs. That is harmless only if the guest has the
        // thread to itself, and no standby could take the disk from this copy.
        let must_not_block = request.is_write()
            && self.volume.is_tracked()
            && (is_thread_shared() || self.volume.sync_acks().standby().is_some());
        let staging = match must_not_block {
            true => Staging::OnHelper,
            false => Staging::OnThisThread,
        };
        if request.is_write() && self.drive.pressure.has_stale_copies() {
            return Box::pin(self.write_with_room(staging, requester, request, hung_up)).await;
        }
        if let Some(sums) = self.volume.image().checksums()
            && let Request::Read { offset, length } = request
        {
            let blocks = tidewater_volume::BlockRange::covering(offset..offset + u64::from(length));
            let read =
                (self.volume).execute_with(staging, requester, request.clone(), &mut hung_up);
            let reply = read.await;
            if !matches!(reply, Err(Error::Io(_)))
                || !Box::pin(self.repair_for_guest(sums, blocks)).await
            {
                return reply;
            }
        }
        (self
            .volume
            .execute_with(staging, requester, request, hung_up))
        .await
    }

    /// Reports an error while a guest's request has waited for the device through `looks_max` calls of
    /// this. Returns through how many it has.
    pub(crate) fn look_for_stall(&self, looks_max: u32) -> u32 {
        const WORK: &str = "get an answer from its storage";
        let looks = self.volume.look_for_stall();
        if looks >= looks_max {
            self.set_error(
                WORK,
                "a guest's request is waiting. Repair the storage, or promote a standby",
            );
        } else {
            self.clear_error(WORK);
        }
        looks
    }

    /// Returns whether this copy is the source of a move that has not handed over, or is being compared for one.
    pub(crate) fn is_being_moved(&self) -> bool {
        let record = self.record_cache.record();
        // A source whose drive hangs may never get as far as its stream.
        let is_ordered = (record.as_ref().filter(|it| it.owner.copy == self.id()))
            .is_some_and(|it| it.moving.as_ref().is_some_and(|job| job.admitted));
        let is_queued = record.is_some_and(|it| it.queued_promotion().is_some());
        let is_compared = is_queued && *self.verifications.borrow() > 0;
        let status = self.status.borrow();
        is_compared
            || (status.outgoing_move.as_ref()).map_or(is_ordered, |it| it.handed_over.is_none())
    }

    /// Returns whether a backup or a new disk is being read from this copy, and would be given up with it.
    pub(crate) fn holds_instant(&self) -> bool {
        self.exports_backup() || Arc::strong_count(&self.lent) > 1
    }

    /// Returns the counters of the requests that this copy has served since it was opened.
    pub(crate) fn io_stats(&self) -> IoStats {
        io_stats(&self.volume.waits, self.limiter.waited())
    }

    /// Returns what a standby that takes over this image may assume, if the last cutover succeeded.
    pub(crate) fn standby_seed(&self) -> Option<StandbySeed> {
        self.standby_seed.get(self.volume.epochs().won)
    }

    /// Returns the mirror to the replica `peer`, if this owner replicates to it.
    pub(crate) fn mirror(&self, peer: CopyId) -> Option<Arc<Mirror>> {
        self.status
            .borrow()
            .outgoing
            .get(&peer)
            .map(|outgoing| Arc::clone(&outgoing.mirror))
    }

    /// Sends a command to the task, and waits for its reply. Returns `None` if the task declines
    /// to reply, or has ended. Giving up on the reply does not interrupt the task.
    pub(super) async fn ask<T>(
        &self,
        command: impl FnOnce(oneshot::Sender<T>) -> Command,
    ) -> Option<T> {
        let (reply, replied) = oneshot::channel();
        self.commands.send(command(reply)).await.ok()?;
        replied.await.ok()
    }

    /// Offers a peer's connection to the task. A refusal is sent from here, so that the task never
    /// waits for the network.
    pub(super) async fn offer(
        &self,
        command: impl FnOnce(oneshot::Sender<Result<(), Refused>>) -> Command,
    ) -> io::Result<()> {
        match self.ask(command).await {
            Some(Ok(())) => Ok(()),
            Some(Err(mut refused)) => {
                send_response(&mut refused.connection, &refused.response).await
            }
            None => Err(CopyError::Closed.into()),
        }
    }

    /// Passes `event` to the state machine, and waits until its actions have been carried out or
    /// the copy has been stopped.
    pub(super) async fn raise(&self, event: Event) {
        self.ask(|done| Command::Raise(Box::new(event), done)).await;
    }

    /// Reports that the copy cannot do `work`, until [`LocalCopy::clear_error`]. Only a change is logged.
    pub(super) fn set_error(&self, work: &'static str, error: impl Display) {
        let message = format!("cannot {work}: {error}");
        if self.status.borrow().errors.get(work) != Some(&message) {
            tracing::error!("{message}; will try again");
            self.status.send_modify(|status| {
                status.errors.insert(work, message);
            });
            self.context.report_due.notify_one();
        }
    }

    pub(super) fn clear_error(&self, work: &'static str) {
        self.status
            .send_if_modified(|status| status.errors.remove(work).is_some());
    }

    /// Builds the hello with which this copy makes `request` of the copy `to`.
    pub(super) fn hello(&self, to: &CopyLocation, request: PeerRequest) -> PeerHello {
        PeerHello {
            disk: self.volume.identity().disk,
            copy: to.copy,
            request,
        }
    }

    /// The disk's name. The copy's own files have the name at its creation, which a restore can change.
    pub(crate) fn disk_name(&self) -> DiskName {
        let record = self.record_cache.record();
        record.map_or_else(|| self.volume.identity().name.clone(), |it| it.name.clone())
    }

    /// Reads the disk's current record from the registry.
    pub(super) async fn locate(&self) -> Result<CachedRecord, ClientError> {
        let id = self.volume.identity().disk;
        self.context.locate(id, &self.disk_name()).await
    }

    pub(super) fn span(&self) -> tracing::Span {
        let identity = self.volume.identity();
        tracing::info_span!(parent: None, "copy", disk = %identity.name, copy = %identity.copy)
    }
}
