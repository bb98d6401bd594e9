//! The one task that owns a copy's state, from the copy's start to its end.
//!
//! | module | what the task does there |
//! | --- | --- |
//! | [`reconcile`] | brings the copy into line with each new version of the disk's record |
//! | [`effects`] | stores epochs, opens and closes the gate, and asks the registry for an epoch |
//! | [`handoff`] | runs the source's steps of a handoff |
//! | [`standby`] | runs the steps of a sync standby's enrollment and failover |
//! | [`inbound`] | takes an owner's stream on a replica, and the cutover at its end |
//! | [`retirement`] | makes a retired copy's image durable |

mod effects;
mod handoff;
mod inbound;
mod reconcile;
mod retirement;
mod standby;

use std::sync::Arc;
use std::time::Duration;

use tidewater_mirror::LaneTable;
use tidewater_ownership::{
    Change, CopyMachine, DiskRecord, Effect, EnrollmentEvent, Epoch, Event, FailoverEvent, Input,
    IoLimits, OwnershipMachine, Role, Situation, Timing, Validity,
};
use tidewater_version::Version;
use tidewater_volume::{Volume, unblock};
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;
use tokio_util::sync::DropGuard;
use tracing::Instrument;

use self::handoff::{HandoffResult, ThrottleGuard};
use crate::context::{CachedRecord, CasOutcome, Context, RecordCache};
use crate::copy::command::Command;
use crate::copy::error::CopyError;
use crate::copy::handle::{LocalCopy, LocalRole};
use crate::copy::inbound::InboundSlot;
use crate::copy::limiter::Limiter;
use crate::copy::open_backups::OpenBackups;
use crate::copy::operation::Operation;
use crate::copy::outbound::Streams;
use crate::copy::seed::SeedSlot;
use crate::copy::{attachments, backups, rebuild, space};
use crate::drives::Drive;

/// How long a stopping copy lets its guests' requests wait for the sync standby, and then how long
/// for its own device. It is a judgement.
const STOP_DRAIN_TIMEOUT: Duration = Duration::from_secs(2);
/// The length of the queue of commands. Each sender waits for its reply, and a copy has only a few
/// streams, so the queue is seldom full.
const QUEUED_COMMANDS_MAX: usize = 8;

/// The state of one copy, and the loop that changes it.
///
/// The loop takes one thing at a time: a new record, a command, or the result of an operation. It
/// passes that to the [`CopyMachine`], carries out the machine's effects in order, and then lets
/// the machine observe how things stand. Only what must be durable before the next decision is
/// awaited in the loop itself. All other slow work is an [`Operation`].
struct CopyTask {
    copy: Arc<LocalCopy>,
    machine: CopyMachine,
    commands: mpsc::Receiver<Command>,
    record_cache: watch::Receiver<Option<CachedRecord>>,
    verifications: watch::Receiver<usize>,
    /// The last record that the machine was shown by [`CopyTask::reconcile`].
    record: Option<Arc<DiskRecord>>,
    /// Whether something other than a new record calls for [`CopyTask::reconcile`].
    must_reconcile: bool,

    outgoing: Streams,
    inbound: InboundSlot,

    /// The latest compare-and-swap. Its result is `None` if the disk's record is gone.
    cas: Operation<Option<(Change, CasOutcome)>>,
    /// Where to send the result of the compare-and-swap that a cutover is about to start.
    cutover_reply: Option<oneshot::Sender<DiskRecord>>,
    /// Whether the copy last asked for an epoch as the destination of a handoff.
    has_asked_for_handoff: bool,
    handoff: Operation<HandoffResult>,
    /// Keeps the final throttle in force from the end of that step until the drain takes it over.
    throttle: Option<ThrottleGuard>,
    /// Dropping this ends the copy's turn among the host's handoffs.
    handoff_turn: Option<DropGuard>,
    enrollment: Operation<EnrollmentEvent>,
    failover: Operation<FailoverEvent>,
    /// The pause before the copy tries again to grow.
    growth_retry: Operation<()>,
}

/// Starts the task of a copy that has just been opened. Its gate stays closed until it wins an epoch.
pub(crate) fn start(
    context: &Arc<Context>,
    record_cache: &RecordCache,
    volume: Volume,
    drive: Arc<Drive>,
) -> Arc<LocalCopy> {
    if volume.epochs().validity != Validity::Live {
        volume.refuse();
    }
    let ownership = OwnershipMachine::new(
        volume.identity().copy,
        volume.size_bytes(),
        volume.epochs(),
        volume.lost_writes(),
    );
    let (sender, commands) = mpsc::channel(QUEUED_COMMANDS_MAX);
    context.guest_waits.align(&volume.waits);
    let drive_share = context.drives.share_of(drive.device, &context.config);
    let writers = (context.writers).of(volume.identity().copy, volume.plain_writer().get());
    let copy = Arc::new(LocalCopy {
        context: Arc::clone(context),
        record_cache: record_cache.clone(),
        volume: Arc::new(volume),
        thread_group: drive.device,
        drive,
        drive_guest: tidewater_volume::DriveGuest::new(&drive_share.queue),
        drive_share,
        limiter: Limiter::default(),
        commands: sender,
        status: watch::Sender::default(),
        lanes: LaneTable::default(),
        received: watch::Sender::default(),
        standby_seed: SeedSlot::default(),
        plain_group: Default::default(),
        writers,
        backups: OpenBackups::default(),
        snapshots: Default::default(),
        received_snapshots: Default::default(),
        lent: Arc::default(),
        verifications: watch::Sender::default(),
        differed_in: None.into(),
        provisioning_due: Default::default(),
        repairing: Default::default(),
        migrating: Default::default(),
        shared_attachments: Default::default(),
        probation: super::limping::Probation::default(),
        awaited_free_bytes: 0.into(),
        census: None.into(),
        findings: Default::default(),
        doubts_renewed: 0.into(),
        stopped: CancellationToken::new(),
        finished: CancellationToken::new(),
    });
    super::checksums::start_if_due(&copy);
    if context.has_version(Version::ADDITIONS) {
        copy.volume.allow_newest_format();
    } else if context.has_version(Version::FIRST) {
        copy.volume.allow_previous_format();
    }
    copy.restore_backups();
    let task = CopyTask {
        copy: Arc::clone(&copy),
        machine: CopyMachine::new(ownership, &Timing::DEFAULT),
        commands,
        record_cache: record_cache.subscribe(),
        record: None,
        must_reconcile: true,
        outgoing: Streams::new(&copy),
        inbound: InboundSlot::default(),
        cas: Operation::default(),
        cutover_reply: None,
        has_asked_for_handoff: false,
        handoff: Operation::default(),
        throttle: None,
        handoff_turn: None,
        enrollment: Operation::default(),
        failover: Operation::default(),
        growth_retry: Operation::default(),
        verifications: copy.verifications.subscribe(),
    };
    context.runtime.spawn(task.run().instrument(copy.span()));
    copy
}

/// Ends all of a copy's work, and makes its image durable. Guests' requests are left waiting.
pub(crate) async fn stop(copy: &LocalCopy) -> Result<(), CopyError> {
    copy.stopped.cancel();
    copy.finished.cancelled().await;
    if timeout(STOP_DRAIN_TIMEOUT, copy.volume.gate().drained())
        .await
        .is_err()
    {
        return Err(CopyError::RequestUnderWay);
    }
    let volume = Arc::clone(&copy.volume);
    Ok(unblock(move || volume.close()).await?)
}

impl CopyTask {
    async fn run(mut self) {
        let copy = Arc::clone(&self.copy);
        // These loops decide nothing about ownership, and must go on while this task waits for a sync.
        let side_work = copy.stopped.run_until_cancelled(async {
            tokio::join!(
                attachments::keep_enforced(&copy),
                super::plain_writer::keep_writer(&copy),
                backups::keep_shared(&copy),
                backups::keep_history(&copy),
                super::snapshots::keep_current(&copy),
                super::revert::revert_when_ordered(&copy),
                super::revert_room::claim_when_ordered(&copy),
                super::checksums::keep_checked(&copy),
                async {
                    copy.context.await_version(Version::FIRST).await;
                    copy.volume.allow_previous_format();
                    copy.context.await_version(Version::ADDITIONS).await;
                    copy.volume.allow_newest_format();
                },
                space::keep_provisioned(&copy),
                rebuild::rebuild_if_asked(&copy)
            )
        });
        let decisions = async {
            while !copy.stopped.is_cancelled() {
                self.run_once().await;
                self.finish_retiring().await;
            }
        };
        tokio::join!(side_work, decisions);

        self.shut_down().await;
        copy.finished.cancel();
    }

    /// Lets the requests that are inside the gate finish, and only then ends the streams, because
    /// those requests may be waiting for the sync standby.
    async fn shut_down(self) {
        let volume = Arc::clone(&self.copy.volume);
        volume.gate().close();
        self.copy.limiter.set(IoLimits::default());
        (self.copy.context.common_points).list_standby(&volume, false);
        // Dropping the operations first keeps any of them from acting while the streams end.
        let (mut inbound, outgoing) = self.into_streams();
        if timeout(STOP_DRAIN_TIMEOUT, volume.gate().drained())
            .await
            .is_err()
        {
            // These requests were never acknowledged, so their guests will send them again.
            volume.sync_acks().abandon();
        }
        inbound.end().await;
        outgoing.stop_all().await;
    }

    fn into_streams(self) -> (InboundSlot, Streams) {
        (self.inbound, self.outgoing)
    }

    /// Acts on how things stand, and then waits for one more thing to happen and handles it.
    async fn run_once(&mut self) {
        if self.must_reconcile || self.record_cache.has_changed().unwrap_or(false) {
            self.must_reconcile = false;
            let cached_record = self.record_cache.borrow_and_update().clone();
            if let Some(cached_record) = cached_record {
                self.reconcile(&cached_record.record).await;
            }
            return self.observe().await;
        }
        tokio::select! {
            biased;
            () = self.copy.stopped.cancelled() => return,
            outcome = self.cas.finished() => {
                if let Some((change, CasOutcome { won, cached_record, .. })) = outcome {
                    let record = DiskRecord::clone(&cached_record.record);
                    self.copy.record_cache.learn(cached_record);
                    self.raise(Event::CasResult { change, won, record }).await;
                }
            }
            _ = self.record_cache.changed() => {
                self.must_reconcile = true;
                return;
            }
            (event, throttle) = self.handoff.finished() => {
                self.throttle = throttle;
                self.step(Input::Handoff(event)).await;
            }
            event = self.enrollment.finished() => self.step(Input::Enrollment(event)).await,
            event = self.failover.finished() => self.step(Input::Failover(event)).await,
            cutover = self.inbound.cutover() => self.take_cutover(cutover).await,
            Some(command) = self.commands.recv() => self.handle_command(command).await,
            has_ended = self.outgoing.changed() => self.must_reconcile |= has_ended,
            () = self.growth_retry.finished() => self.must_reconcile = true,
            Ok(()) = self.verifications.changed() => {}
        }
        self.observe().await;
    }

    /// A reply that cannot be sent is dropped, because whoever asked has given up on it.
    async fn handle_command(&mut self, command: Command) {
        match command {
            Command::Raise(_, done) if done.is_closed() => {}
            Command::Raise(event, done) => {
                self.raise(*event).await;
                done.send(()).ok();
            }
            Command::TakeStream {
                registry_epoch,
                epoch,
                history,
                connection,
                reply,
            } => {
                let taken = self
                    .take_stream(registry_epoch, epoch, history, connection)
                    .await;
                reply.send(taken).ok();
            }
            Command::LendPoint {
                epoch,
                connection,
                reply,
            } => {
                reply.send(self.lend_point(epoch, connection).await).ok();
            }
        }
    }

    /// Passes an event to the ownership machine, and carries out all that follows from it.
    async fn raise(&mut self, event: Event) {
        let record = match &event {
            Event::RecordReceived(record) | Event::CasResult { record, .. } => Some(record),
            _ => None,
        };
        // The gate must know the fences in the record that opens it, before it opens.
        if let Some(record) = record {
            self.copy
                .volume
                .gate()
                .learn_attachments(&record.attachments);
            self.set_limits();
        }
        let no_loss_since = record.map(|record| record.no_loss_since);
        let names_another_owner =
            record.is_some_and(|record| record.role(self.copy.id()) != Some(Role::Owner));
        let effects = self.machine.step(Input::Ownership(event));
        self.apply(effects, no_loss_since).await;
        if names_another_owner && self.machine.ownership().is_idle_replica() {
            self.set_local_role(LocalRole::Replica);
        }
    }

    /// Applies the disk's limits, also to a replica, which may open its gate at any moment. A copy that
    /// no longer has a role has none, so that its waiting requests are refused and go to the next owner.
    fn set_limits(&self) {
        // The record in a late result of a compare-and-swap may have older limits than the cached one.
        let Some(record) = self.copy.record_cache.record() else {
            return;
        };
        self.copy.limiter.set(match record.role(self.copy.id()) {
            Some(Role::Owner | Role::Incoming | Role::Standby) => record.io_limits,
            Some(Role::Retired | Role::Discarded) | None => IoLimits::default(),
        });
    }

    async fn step(&mut self, input: Input) {
        let effects = self.machine.step(input);
        self.apply(effects, None).await;
    }

    /// Shows the machine the current record and streams, from which it may start a handoff or a
    /// failover, and decides which stream may slow the guest.
    async fn observe(&mut self) {
        let Some(record) = &self.record else { return };
        let situation = Situation {
            record,
            streams: &self.outgoing.states(),
            is_controller_in_touch: self.copy.context.is_in_touch(),
            is_current_standby: standby::is_current(&self.copy),
        };
        let effects = self.machine.observe(&situation);
        let is_comparing = *self.verifications.borrow_and_update() > 0;
        let holder = self.machine.may_slow_guest(&situation, is_comparing);
        let standbys = self.machine.sync_standbys_that_may_slow_guest(&situation);
        self.copy.volume.backpressure().grant(holder);
        (self.copy.volume.backpressure()).grant_to_sync_standbys(standbys);
        self.apply(effects, None).await;
        self.publish_awaited_standby();
    }

    /// Carries out `effects` in order. `no_loss_since` is from the record that led to them.
    async fn apply(&mut self, effects: Vec<Effect>, no_loss_since: Option<Epoch>) {
        for effect in effects {
            // A stop cuts short the retries of a store, and nothing that follows it may then be done.
            if self.copy.stopped.is_cancelled() {
                return;
            }
            match effect {
                Effect::Ownership(action) => self.perform(action, no_loss_since).await,
                Effect::Handoff(operation) => self.run_handoff(operation),
                Effect::Enrollment(operation) => self.run_enrollment(operation),
                Effect::Failover(operation) => self.run_failover(operation).await,
                Effect::WaitForStandby(standby) => self.copy.volume.sync_acks().engage(standby),
                Effect::StopWaitingFor(standby) => self.copy.volume.stop_awaiting(standby),
                Effect::EndOutbound(replica) => self.outgoing.hang_up(replica),
                Effect::Announce(record) => self.copy.record_cache.update_from_peer(*record),
                Effect::HandoffEnded { id, result } => self.report_handoff(id, result),
            }
        }
    }

    /// Publishes a new local role. A copy that has opened its gate keeps the role of an owner.
    fn set_local_role(&mut self, local_role: LocalRole) {
        let is_final = self.copy.has_opened() && !matches!(local_role, LocalRole::Owner { .. });
        if !is_final && self.copy.local_role() != local_role {
            self.copy
                .status
                .send_modify(|status| status.local_role = local_role);
            self.must_reconcile = true;
        }
    }
}
