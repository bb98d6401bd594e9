//! Runs the operations of a handoff's source, and reports the state of the move.
//!
//! A handoff passes a disk to a replica that has caught up. The source has the destination prepare,
//! throttles the guest, closes and drains its gate, and sends the cutover message. The destination
//! then asks the registry for the next epoch. The order of the steps, their timeouts and the
//! retries are decided by [`tidewater_ownership::CopyMachine`].

use std::any::Any;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tidewater_mirror::{CommandError, OtherCopies, Presence};
use tidewater_ownership::{
    Attempt, DiskRecord, HandoffAbort, HandoffEvent, HandoffOperation, MoveId,
};
use tidewater_volume::{MoveBaseline, crash, unblock};
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

use super::CopyTask;
use crate::context::sleep_with_jitter;
use crate::copy::audit::renew_check;
use crate::copy::change_records;
use crate::copy::handle::{LocalCopy, OutgoingMove};
use crate::peer::{newcomers, reach};

/// After a preparation that has taken this long, the registry is asked again whether it works. A guest
/// waits for a whole election if etcd has lost its leader between that answer and the commit.
const REGISTRY_CHECK_LIFETIME: Duration = Duration::from_millis(50);

/// Keeps the final throttle on the guest's writes until it is dropped.
pub(super) type ThrottleGuard = Box<dyn Any + Send>;

/// How an operation ended. Only a final throttle that succeeded has a guard.
pub(super) type HandoffResult = (HandoffEvent, Option<ThrottleGuard>);

impl CopyTask {
    /// Cancels the handoff's operation, and starts `operation` if there is one.
    pub(super) fn run_handoff(&mut self, operation: Option<HandoffOperation>) {
        let throttle = self.throttle.take();
        let turn = self.renew_handoff_turn(operation);
        let Some(operation) = operation else {
            return self.handoff.cancel();
        };
        let throttle = throttle.filter(|_| matches!(operation, HandoffOperation::Drain { .. }));
        let copy = Arc::clone(&self.copy);
        self.handoff.start(async move {
            // These can take minutes, so they hold no turn.
            if let HandoffOperation::Prepare(attempt) = operation
                && let Err(reason) = check_and_complete(&copy, attempt).await
            {
                return (HandoffEvent::Failed(reason), None);
            }
            if let Some(ended) = turn {
                copy.context.handoff_turns.take(ended).await;
            }
            let result = run(&copy, operation).await;
            drop(throttle);
            result.unwrap_or_else(|reason| (HandoffEvent::Failed(reason), None))
        });
    }

    /// Ends this copy's turn among the host's handoffs, unless `operation` continues its attempt. If the
    /// operation must wait for a new turn, returns the token that will end that one. A promotion does not
    /// wait, because its standby would take the disk alone if it were late.
    fn renew_handoff_turn(
        &mut self,
        operation: Option<HandoffOperation>,
    ) -> Option<CancellationToken> {
        use HandoffOperation::{BackOff, CutOver, Drain, Prepare, Throttle};
        match operation {
            Some(Throttle(_) | Drain { .. } | CutOver { .. }) => None,
            None | Some(BackOff(_)) => {
                self.handoff_turn = None;
                None
            }
            Some(Prepare(attempt)) => {
                let job = attempt.move_in(self.record.as_ref()?)?;
                let ended = (!job.may_fail_over).then(CancellationToken::new);
                self.handoff_turn = ended.clone().map(CancellationToken::drop_guard);
                ended
            }
        }
    }

    /// Starts to report on the record's move, if that is new, and forgets a move that has ended.
    pub(super) async fn reconcile_outgoing_move(&mut self, record: &DiskRecord) {
        let baseline = self.reconcile_baseline(record).await;
        let job = record.moving.as_ref().filter(|job| job.admitted);
        let outgoing_move = job.and_then(|job| {
            let mirror = self.copy.mirror(job.to.copy)?;
            let known = self.copy.status.borrow().outgoing_move.clone();
            if let Some(known) = known.filter(|known| known.id == job.id && known.to == job.to) {
                return Some(OutgoingMove { mirror, ..known });
            }
            Some(OutgoingMove {
                id: job.id,
                to: job.to.clone(),
                mirror,
                baseline: baseline?,
                switching_since: None,
                handed_over: None,
                last_abort: None,
            })
        });
        if outgoing_move.is_some() {
            self.copy.context.report_due.notify_one();
        }
        self.copy
            .status
            .send_modify(|status| status.outgoing_move = outgoing_move);
    }

    /// Returns the baseline of the record's move, from which the move's count of bytes is derived.
    /// The baseline is stored in the copy's notes if it could not be worked out again after a
    /// restart.
    async fn reconcile_baseline(&mut self, record: &DiskRecord) -> Option<MoveBaseline> {
        let job = record.moving.as_ref()?;
        let known = self
            .copy
            .status
            .borrow()
            .outgoing_move
            .clone()
            .filter(|known| known.id == job.id);
        let noted = self
            .copy
            .volume
            .notes()
            .get()
            .move_baseline
            .filter(|noted| noted.id == job.id);
        let current = known.as_ref().map(|known| known.baseline).or(noted);
        if let Some(current) = current.filter(|current| current.peer == job.to.copy) {
            return Some(current);
        }
        let earlier_bytes = match known {
            Some(redirected) => redirected.move_stats(Duration::ZERO).bytes_sent,
            None => noted.map_or(0, |noted| noted.earlier_bytes),
        };
        let standby = self
            .copy
            .mirror(job.to.copy)
            .filter(|_| record.is_promotion(job));
        let mirror_bytes = standby.map_or(0, |mirror| mirror.stats().bytes_sent);
        let baseline = MoveBaseline {
            id: job.id,
            peer: job.to.copy,
            mirror_bytes,
            earlier_bytes,
        };
        if mirror_bytes > 0 || earlier_bytes > 0 {
            let stored = self
                .copy
                .update_notes(move |notes| notes.move_baseline = Some(baseline));
            // The count decides nothing, so the move goes on without the note.
            if let Err(error) = stored.await {
                tracing::warn!(%error, "cannot note where the move's count of bytes begins");
            }
        }
        Some(baseline)
    }

    /// Logs and publishes how an attempt at the handoff of move `id` has ended.
    pub(super) fn report_handoff(&mut self, id: MoveId, result: Result<(), HandoffAbort>) {
        let context = Arc::clone(&self.copy.context);
        self.update_outgoing_move(|outgoing_move| {
            if outgoing_move.id != id {
                return;
            }
            let pause = outgoing_move.switching_since.take().map(|since| since.elapsed());
            match &result {
                Ok(()) => {
                    tracing::info!(%id, ?pause, handed_over = true, "the handoff has ended");
                    let move_stats = outgoing_move.move_stats(pause.unwrap_or_default());
                    outgoing_move.handed_over = Some((Instant::now(), move_stats));
                    let mut handoffs = context.handoffs.lock();
                    handoffs.insert(0, (id, move_stats));
                    handoffs.truncate(tidewater_api::agent::HANDOFFS_MAX);
                }
                Err(reason) => {
                    tracing::warn!(%id, ?pause, handed_over = false, %reason, "the handoff has ended");
                }
            }
            outgoing_move.last_abort = result.err();
        });
        // A client that waits for the move gets no answer until the controller has the final
        // statistics.
        self.copy.context.report_due.notify_one();
    }

    pub(super) fn update_outgoing_move(&mut self, change: impl FnOnce(&mut OutgoingMove)) {
        self.copy
            .status
            .send_if_modified(|status| status.outgoing_move.as_mut().map(change).is_some());
    }
}

async fn run(
    copy: &Arc<LocalCopy>,
    operation: HandoffOperation,
) -> Result<HandoffResult, HandoffAbort> {
    match operation {
        HandoffOperation::Prepare(attempt) => prepare(copy, attempt).await?,
        HandoffOperation::Throttle(attempt) => {
            let OutgoingMove { mirror, to, .. } = outgoing_move(copy, attempt)?;
            // Frequent snapshots would otherwise end every attempt.
            let no_snapshots = copy.hold_snapshots().await;
            (copy.send_snapshots(&to, false).await).map_err(snapshots_failed)?;
            let guard = mirror.final_throttle().await.map_err(command_failed)?;
            return Ok((
                HandoffEvent::Finished,
                Some(Box::new((guard, no_snapshots))),
            ));
        }
        HandoffOperation::Drain { timeout: limit } => {
            timeout(limit, drain(copy))
                .await
                .map_err(|_| HandoffAbort::DrainTimedOut(limit))??;
        }
        HandoffOperation::CutOver {
            attempt,
            timeout: limit,
        } => {
            let answered = timeout(limit, cut_over(copy, attempt)).await;
            return Ok((
                answered.map_err(|_| HandoffAbort::CommitTimedOut(limit))??,
                None,
            ));
        }
        HandoffOperation::BackOff(duration) => sleep_with_jitter(duration).await,
    }
    Ok((HandoffEvent::Finished, None))
}

/// Returns the move that `attempt` is for, unless another has taken its place.
fn outgoing_move(copy: &LocalCopy, attempt: Attempt) -> Result<OutgoingMove, HandoffAbort> {
    let outgoing_move = copy.status.borrow().outgoing_move.clone();
    outgoing_move
        .filter(|outgoing_move| {
            outgoing_move.id == attempt.id && outgoing_move.to.copy == attempt.to
        })
        .ok_or(HandoffAbort::Superseded)
}

/// Logs why the stream did not carry out a command. The handoff is retried alike for every cause.
fn command_failed(error: CommandError) -> HandoffAbort {
    tracing::info!(%error, "the stream did not carry out a step of the handoff");
    HandoffAbort::StreamEnded
}

fn snapshots_failed(error: std::io::Error) -> HandoffAbort {
    HandoffAbort::Snapshots(error.to_string())
}

/// Has the destination prove what it was not sent for this move, and gives it any snapshots that it lacks.
async fn check_and_complete(copy: &LocalCopy, attempt: Attempt) -> Result<(), HandoffAbort> {
    renew_check(copy, attempt).await?;
    let OutgoingMove { mirror, to, .. } = outgoing_move(copy, attempt)?;
    let record = copy.record_cache.record().ok_or(HandoffAbort::Superseded)?;
    let job = attempt.move_in(&record).ok_or(HandoffAbort::Superseded)?;
    let needs_check =
        !job.may_fail_over && (record.is_promotion(job) || mirror.stats().has_old_image);
    (copy.send_snapshots(&to, needs_check).await).map_err(snapshots_failed)
}

/// Checks that the registry takes changes and that guests can follow, and has the destination get ready for the cutover.
async fn prepare(copy: &LocalCopy, attempt: Attempt) -> Result<(), HandoffAbort> {
    // The destination gets any block that was passed on as lost, and that can be read by now.
    if (copy.mirror(attempt.to)).is_some_and(|it| !it.peers_unreadable().is_empty()) {
        let volume = Arc::clone(&copy.volume);
        unblock(move || volume.unreadable().retry(volume.image())).await;
    }
    check_registry(copy).await?;
    let checked_at = Instant::now();
    let own_probe = check_guests(copy, attempt).await?;
    let OutgoingMove { mirror, to, .. } = outgoing_move(copy, attempt)?;
    let prepared = mirror.prepare(attempt.from, other_copies(copy, attempt)?);
    prepared.await.map_err(command_failed)?;
    if let Some(probe) = own_probe {
        probe.run(&copy.context).await?;
    }
    copy.hand_over_writer(&to, false).await?;
    if checked_at.elapsed() >= REGISTRY_CHECK_LIFETIME {
        check_registry(copy).await?;
    }
    Ok(())
}

async fn check_registry(copy: &LocalCopy) -> Result<(), HandoffAbort> {
    let (id, name) = (copy.volume.identity().disk, copy.disk_name());
    let located = copy.context.locate_to_change(id, &name).await;
    copy.record_cache
        .learn(located.map_err(|error| HandoffAbort::NoController(error.to_string()))?);
    Ok(())
}

async fn check_guests(
    copy: &LocalCopy,
    attempt: Attempt,
) -> Result<Option<reach::OwnProbe>, HandoffAbort> {
    let record = copy.record_cache.record().ok_or(HandoffAbort::Superseded)?;
    let job = attempt.move_in(&record).ok_or(HandoffAbort::Superseded)?;
    let guests_hosts = copy.context.sessions.forwarders_to(copy.id());
    reach::expect_reachable(&copy.context, &record, job, guests_hosts).await
}

fn other_copies(copy: &LocalCopy, attempt: Attempt) -> Result<OtherCopies, HandoffAbort> {
    let record = copy.record_cache.record().ok_or(HandoffAbort::Superseded)?;
    let job = attempt.move_in(&record).ok_or(HandoffAbort::Superseded)?;
    Ok(change_records::other_copies(&copy.context, &record, job))
}

/// Waits for the requests that are inside the closed gate, and applies the staged writes.
async fn drain(copy: &LocalCopy) -> Result<(), HandoffAbort> {
    copy.volume.gate().drained().await;
    let volume = Arc::clone(&copy.volume);
    let committed = unblock(move || volume.apply_staged()).await;
    committed.map_err(|error| HandoffAbort::Storage(error.to_string()))?;
    let to = (copy.status.borrow().outgoing_move.as_ref()).map(|it| it.to.copy);
    if !to.is_none_or(|to| copy.has_sent_snapshots(to)) {
        return Err(HandoffAbort::Snapshots(
            "it has lost one, or another has just been taken".into(),
        ));
    }
    crash::point("source-before-go");
    Ok(())
}

/// Sends the cutover message, and waits for the record that the destination answers with.
async fn cut_over(copy: &LocalCopy, attempt: Attempt) -> Result<HandoffEvent, HandoffAbort> {
    let outgoing_move = outgoing_move(copy, attempt)?;
    let others = other_copies(copy, attempt)?;
    let move_stats = outgoing_move.move_stats(
        outgoing_move
            .switching_since
            .map_or(Duration::ZERO, |at| at.elapsed()),
    );
    newcomers::hand_over(copy, attempt.from, outgoing_move.to.clone());
    copy.hand_over_writer(&outgoing_move.to, true).await?;
    let sent = (outgoing_move.mirror).send_cutover(attempt, move_stats, others);
    let (seed, answer) = sent.map_err(command_failed)?;
    if let Some(seed) = seed {
        copy.standby_seed.store(attempt.from, seed);
    }
    let claimed = tokio::select! {
        biased;
        answer = answer => answer.ok(),
        _ = outgoing_move.mirror.await_presence(|it| it == Presence::Gone) => None,
    };
    let claimed = claimed.ok_or(HandoffAbort::StreamEnded)?;
    let known = copy.record_cache.record().ok_or(HandoffAbort::Superseded)?;
    Ok(HandoffEvent::Answered {
        claimed: Box::new(claimed),
        known: Box::new(Arc::unwrap_or_clone(known)),
    })
}
