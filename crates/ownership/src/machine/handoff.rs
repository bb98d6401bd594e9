//! The source's side of a handoff, which passes the disk to a move's destination.
//!
//! ```text
//!                     the guest runs          │            the gate is closed
//!                                             │
//!  Idle ──▶ Preparing ──▶ Throttling ─────────┼──▶ Draining ──▶ AwaitingCommit ──▶ Done
//!   ▲           │             │               │       │               │             ▲
//!   │           ▼             ▼               │       │               ▼             │
//!   └────────────── BackingOff ◀──────────────┼───────┴────────── Reclaiming ───────┘
//! ```
//!
//! Before the cutover is sent, an attempt can be given up by simply opening the gate. After it,
//! the destination may be about to ask for the next epoch. So the source must ask for that epoch
//! too (`Reclaiming`), and the registry lets exactly one of them win.
//!
//! An attempt that is given up keeps nothing that it held. Its final throttle ends with its
//! operation. The cutover is a stream's last message, so an attempt that got that far also holds
//! the stream, and ends it.

use std::time::Duration;

use super::ownership::{Event, GateState};
use super::{Context, Effect, Situation, StreamState};
use crate::change::Change;
use crate::ids::{CopyId, Epoch, HostName, MoveId};
use crate::record::{DiskRecord, Move, MoveStats};

/// One attempt to hand the disk over.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Attempt {
    /// The move that the handoff would complete.
    pub id: MoveId,
    /// The destination's copy.
    pub to: CopyId,
    /// The epoch at which the source was serving when the attempt began.
    pub from: Epoch,
}

impl Attempt {
    /// Returns whether a stream whose source is now at `epoch` may send this attempt's cutover.
    ///
    /// The command may have waited in the stream's queue while the source gave up, won a later
    /// epoch and served again. A cutover names the source's current epoch, so sending it then
    /// would let the destination win without the guest's latest writes.
    pub fn may_cut_over_at(&self, epoch: Epoch) -> bool {
        epoch == self.from
    }

    /// Returns the attempt's move, for as long as `record` still has it under way.
    pub fn move_in<'a>(&self, record: &'a DiskRecord) -> Option<&'a Move> {
        record
            .moving
            .as_ref()
            .filter(|job| job.id == self.id && job.to.copy == self.to)
    }
}

/// Work that a handoff waits for. Any operation may end in [`HandoffEvent::Failed`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum HandoffOperation {
    /// Do all that can be done while the guest runs. Both ends check that they can reach a
    /// controller, because a closed gate opens only through one, and the destination syncs.
    Prepare(Attempt),
    /// Throttle the guest until the writes that the destination lacks would take only a moment to
    /// send. Keep that final throttle in force until the next operation has ended.
    Throttle(Attempt),
    /// Wait until no request is inside the closed gate, and every write is in the image.
    Drain {
        /// When to fail with [`HandoffAbort::DrainTimedOut`].
        timeout: Duration,
    },
    /// Have the stream send the cutover, and wait for [`HandoffEvent::Answered`].
    CutOver {
        /// The attempt that the cutover is for.
        attempt: Attempt,
        /// When to fail with [`HandoffAbort::CommitTimedOut`].
        timeout: Duration,
    },
    /// Wait for about this long.
    BackOff(Duration),
}

/// The result of a [`HandoffOperation`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum HandoffEvent {
    /// The operation has done its work.
    Finished,
    /// The destination has tried its compare-and-swap, and has responded to the cutover.
    Answered {
        /// The record after that compare-and-swap, as the destination reports it.
        claimed: Box<DiskRecord>,
        /// The newest record that the source has from a controller.
        known: Box<DiskRecord>,
    },
    /// The operation has failed or timed out.
    Failed(HandoffAbort),
}

/// Why an attempt ended with the disk still at its source.
#[derive(Clone, Debug, PartialEq, Eq, Hash, thiserror::Error)]
pub enum HandoffAbort {
    /// The source asked a controller for the record, and got this error.
    #[error("the source cannot reach a controller: {0}")]
    NoController(String),
    /// This host has a guest of the disk, and cannot reach the destination.
    #[error("the disk's guest on {0} cannot reach the destination")]
    Unreached(HostName),
    /// The source's own storage failed with this error.
    #[error("the source cannot write to its own disk: {0}")]
    Storage(String),
    /// The stream ended, or stopped being caught up.
    #[error("the stream to the destination ended or fell behind")]
    StreamEnded,
    /// The move ended, or the source began to ask for a new epoch for another reason.
    #[error("the move or the disk's epoch changed")]
    Superseded,
    /// The drain took longer than this.
    #[error(
        "the source's disk or its sync standby did not finish the guest's requests within {0:?}"
    )]
    DrainTimedOut(Duration),
    /// The destination did not answer the cutover within this time.
    #[error("the destination did not take the disk within {0:?}")]
    CommitTimedOut(Duration),
    /// The destination answered that it had lost its compare-and-swap.
    #[error("the destination could not take the disk")]
    CommitRefused,
    /// The destination lacks some of the disk's snapshots, for this reason.
    #[error("the destination has yet to get the disk's snapshots: {0}")]
    Snapshots(String),
}

/// The state of the source's side. It is idle on any copy that is not moving its disk away.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Handoff {
    phase: Phase,
    failures: Failures,
}

/// The phases in this module's diagram. Each of the first four after `Idle` waits for one
/// [`HandoffOperation`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
enum Phase {
    #[default]
    Idle,
    Preparing(Attempt),
    Throttling(Attempt),
    Draining(Attempt),
    AwaitingCommit(Attempt),
    /// The attempt was given up after the cutover, and the registry has yet to decide.
    Reclaiming(Attempt, HandoffAbort),
    BackingOff,
    /// The copy has lost the disk, and will never serve again.
    Done,
}

/// How the attempts of the current move have failed. Each count lengthens one timeout, and stops
/// rising once that timeout is at its limit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Failures {
    /// The last attempt that was counted. The counts say nothing about another move or destination.
    last: Option<Attempt>,
    attempts: u32,
    drain_timeouts: u32,
    commit_timeouts: u32,
}

impl Failures {
    /// One commit timeout may be a passing stall, so the timeout grows only from the second on.
    fn commit_doublings(self) -> u32 {
        self.commit_timeouts.saturating_sub(1)
    }
}

impl Handoff {
    fn has_closed_gate(&self) -> bool {
        matches!(
            self.phase,
            Phase::Draining(_) | Phase::AwaitingCommit(_) | Phase::Reclaiming(..)
        )
    }

    /// Starts an attempt when a move is ready, and gives one up when its move or stream has ended.
    pub(super) fn observe(&mut self, situation: &Situation, context: &mut Context) {
        let is_caught_up = |copy| situation.stream(copy) == StreamState::CaughtUp;
        self.forget_failures_of_other_move(situation.record, context);
        match self.phase {
            Phase::Idle => {
                let Some(job) = &situation.record.moving else {
                    return;
                };
                if let Some(from) = context.ownership.serving()
                    && job.admitted
                    && !job.held
                    && is_caught_up(job.to.copy)
                {
                    let attempt = Attempt {
                        id: job.id,
                        to: job.to.copy,
                        from,
                    };
                    let prepare = HandoffOperation::Prepare(attempt);
                    self.enter(Phase::Preparing(attempt), Some(prepare), context);
                }
            }
            Phase::Preparing(attempt)
            | Phase::Throttling(attempt)
            | Phase::Draining(attempt)
            | Phase::AwaitingCommit(attempt)
                if attempt.move_in(situation.record).is_none() =>
            {
                self.give_up(attempt, HandoffAbort::Superseded, context);
            }
            Phase::Throttling(attempt) | Phase::Draining(attempt) if !is_caught_up(attempt.to) => {
                self.give_up(attempt, HandoffAbort::StreamEnded, context);
            }
            _ => {}
        }
    }

    /// Resets the timeouts and the backoff when the move or its destination has changed. Otherwise
    /// a destination that dies could pause the guest for as long as an earlier, slow one needed.
    fn forget_failures_of_other_move(&mut self, record: &DiskRecord, context: &mut Context) {
        if self
            .failures
            .last
            .is_some_and(|attempt| attempt.move_in(record).is_none())
        {
            self.failures = Failures::default();
            if self.phase == Phase::BackingOff {
                self.enter(Phase::Idle, None, context);
            }
        }
    }

    /// Goes on to the next phase when the current phase's operation has ended.
    pub(super) fn step(&mut self, event: HandoffEvent, context: &mut Context) {
        match (&self.phase, event) {
            (&Phase::Preparing(attempt), HandoffEvent::Finished) => {
                let throttle = HandoffOperation::Throttle(attempt);
                self.enter(Phase::Throttling(attempt), Some(throttle), context);
            }
            (&Phase::Throttling(attempt), HandoffEvent::Finished) => {
                self.close_gate(attempt, context);
            }
            (&Phase::Draining(attempt), HandoffEvent::Finished) => self.cut_over(attempt, context),
            (&Phase::AwaitingCommit(attempt), HandoffEvent::Answered { claimed, known }) => {
                if let Some(record) = validate_commit(attempt, &claimed, *known) {
                    context
                        .effects
                        .push(Effect::Announce(Box::new(record.clone())));
                    context.raise(Event::RecordReceived(record));
                }
                // If the destination has won, this copy is now stale and has nothing to give up.
                self.give_up(attempt, HandoffAbort::CommitRefused, context);
            }
            (
                &(Phase::Preparing(attempt)
                | Phase::Throttling(attempt)
                | Phase::Draining(attempt)
                | Phase::AwaitingCommit(attempt)),
                HandoffEvent::Failed(reason),
            ) => self.give_up(attempt, reason, context),
            (Phase::BackingOff, HandoffEvent::Finished) => self.phase = Phase::Idle,
            (phase, event) => unreachable!("no operation of {phase:?} ends in {event:?}"),
        }
    }

    /// Ends the attempt if the copy has won a later epoch or has lost the disk. Until then, it
    /// makes sure that a source which gave up after the cutover is asking for the disk.
    pub(super) fn follow_ownership(&mut self, context: &mut Context) {
        // The ownership machine ignores this event while another compare-and-swap is pending. A
        // restored registry may refuse that one without deciding anything, so the event is repeated
        // until the machine has accepted it.
        if matches!(self.phase, Phase::Reclaiming(..))
            && context.ownership.gate() == GateState::CutoverMayBeSent
        {
            context.raise(Event::HandoffAbandoned);
        }
        let (attempt, reason) = match &self.phase {
            Phase::Idle | Phase::BackingOff | Phase::Done => return,
            Phase::Reclaiming(attempt, reason) => (*attempt, reason.clone()),
            Phase::Preparing(attempt)
            | Phase::Throttling(attempt)
            | Phase::Draining(attempt)
            | Phase::AwaitingCommit(attempt) => (*attempt, HandoffAbort::Superseded),
        };
        if !context.ownership.is_live() {
            let result = if self.has_closed_gate() {
                Ok(())
            } else {
                Err(reason)
            };
            context.effects.push(Effect::HandoffEnded {
                id: attempt.id,
                result,
            });
            self.enter(Phase::Done, None, context);
        } else if context
            .ownership
            .serving()
            .is_some_and(|epoch| epoch > attempt.from)
        {
            self.back_off(attempt, reason, context);
        }
    }

    fn close_gate(&mut self, attempt: Attempt, context: &mut Context) {
        assert_eq!(
            context.ownership.serving(),
            Some(attempt.from),
            "a new epoch ends an attempt"
        );
        context.raise(Event::StartHandoff);
        if context.ownership.gate() != GateState::Draining {
            // The copy is waiting for the result of some other compare-and-swap.
            return self.back_off(attempt, HandoffAbort::Superseded, context);
        }
        let timeout = context.timing.drain.after(self.failures.drain_timeouts);
        self.enter(
            Phase::Draining(attempt),
            Some(HandoffOperation::Drain { timeout }),
            context,
        );
    }

    fn cut_over(&mut self, attempt: Attempt, context: &mut Context) {
        context.raise(Event::Drained);
        assert_eq!(
            context.ownership.gate(),
            GateState::CutoverMayBeSent,
            "only a drained gate is handed over"
        );
        let timeout = context
            .timing
            .commit
            .after(self.failures.commit_doublings());
        let operation = HandoffOperation::CutOver { attempt, timeout };
        self.enter(Phase::AwaitingCommit(attempt), Some(operation), context);
    }

    /// Abandons the attempt. Before the cutover that reopens the gate, and after it the source must
    /// reclaim the disk.
    fn give_up(&mut self, attempt: Attempt, reason: HandoffAbort, context: &mut Context) {
        let timing = context.timing;
        let failures = &mut self.failures;
        match reason {
            // The guest waits for this host's slow disk in any case, so the next drain gets longer.
            HandoffAbort::DrainTimedOut(_) if timing.drain.can_grow(failures.drain_timeouts) => {
                failures.drain_timeouts += 1;
            }
            // A destination whose sync is always slow must be able to win in the end.
            HandoffAbort::CommitTimedOut(_)
                if timing.commit.can_grow(failures.commit_doublings()) =>
            {
                failures.commit_timeouts += 1;
            }
            _ => {}
        }
        if self.has_closed_gate() {
            context.raise(Event::HandoffAbandoned);
        }
        if context.ownership.serving().is_some() {
            self.back_off(attempt, reason, context);
        } else {
            self.enter(Phase::Reclaiming(attempt, reason), None, context);
        }
    }

    /// Reports that the attempt has failed, and waits before the next one.
    fn back_off(&mut self, attempt: Attempt, reason: HandoffAbort, context: &mut Context) {
        // The stream was left alone until now. If the source could not reach a controller, a slow
        // destination was the only copy that could have served again.
        if matches!(self.phase, Phase::AwaitingCommit(_) | Phase::Reclaiming(..)) {
            context.effects.push(Effect::EndOutbound(attempt.to));
        }
        context.effects.push(Effect::HandoffEnded {
            id: attempt.id,
            result: Err(reason),
        });
        let backoff = context.timing.handoff_backoff;
        let operation = HandoffOperation::BackOff(backoff.after(self.failures.attempts));
        if backoff.can_grow(self.failures.attempts) {
            self.failures.attempts += 1;
        }
        if self.failures != Failures::default() {
            self.failures.last = Some(attempt);
        }
        self.enter(Phase::BackingOff, Some(operation), context);
    }

    fn enter(&mut self, phase: Phase, operation: Option<HandoffOperation>, context: &mut Context) {
        self.phase = phase;
        context.effects.push(Effect::Handoff(operation));
    }
}

/// Returns the record after the handoff, if the destination reports that it has won.
///
/// A destination that has received the cutover can win whenever it likes, so the source trusts it
/// on that one point. The rest of the record is derived from the `known` one. A forged record could
/// otherwise make this host delete its copy, send data to a stranger, or ignore the registry from
/// then on.
fn validate_commit(
    attempt: Attempt,
    claimed: &DiskRecord,
    known: DiskRecord,
) -> Option<DiskRecord> {
    if known.epoch > attempt.from {
        return Some(known);
    }
    let job = attempt.move_in(&known)?;
    if claimed.owner != job.to || claimed.epoch <= attempt.from {
        return None;
    }
    let commit = Change::Commit {
        copy: attempt.to,
        from: attempt.from,
        id: attempt.id,
        move_stats: MoveStats::default(),
    };
    Some(known.apply(&commit, job.started_at).ok()?.record)
}
