//! The owner's side of a sync standby: marking it as in sync, and dropping it when it is lost.
//!
//! Invariant: while the record may list the standby as in sync, guests' requests wait for that
//! standby's acknowledgement. So the owner makes guests wait *before* it asks for the in-sync mark.
//! It stops waiting only when it has won a new epoch, because every new epoch clears the mark.
//!
//! A standby is replaced without a moment in which no copy is in sync. Guests wait for both the standby
//! and its replacement, and the owner has both marked. They stop waiting for one of the two as soon as
//! any record has retired it, because a retired copy never takes the disk. If a restored record has lost
//! that change, its roll call clears the marks.

use std::time::Duration;

use super::ownership::Event;
use super::{Context, Effect, Situation, StreamState};
use crate::ids::{CopyId, Epoch, Position};
use crate::record::{DiskRecord, Replica};

/// Work that the enrollment waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum EnrollmentOperation {
    /// Wait until the standby durably has every write made so far. This ends in
    /// [`EnrollmentEvent::Confirmed`] or [`EnrollmentEvent::Failed`].
    Confirm {
        /// The standby that guests now wait for.
        standby: CopyId,
        /// When to fail.
        timeout: Duration,
    },
    /// Ask a controller for the record, and fail if there is no response. Fail without asking while
    /// any of the guests' work is waiting for the owner's own device.
    ///
    /// An owner that can send but not receive would clear its standby's in-sync mark and never
    /// learn that it had. Then neither copy could serve. So the owner first checks that responses
    /// reach it. Nor could an owner whose device has hung serve alone, and only a standby that is
    /// still in sync can take the disk from it. A device that works soon runs out of work, because
    /// every request goes on to wait for the standby.
    CheckController,
    /// Wait for this long.
    Pause(Duration),
}

/// The result of an [`EnrollmentOperation`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum EnrollmentEvent {
    /// The standby has confirmed every write, and durably holds this position.
    Confirmed(Position),
    /// The controller has answered, or the pause is over.
    Finished,
    /// The operation has failed or timed out.
    Failed,
}

/// The state of the owner's side. It is idle on a copy that has no sync standby.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Enrollment {
    phase: Phase,
    /// The standby that guests wait for, and the epoch in which they began to.
    awaited: Option<(CopyId, Epoch)>,
    /// That standby's replacement, if guests wait for it too.
    replacement: Option<CopyId>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Phase {
    #[default]
    Idle,
    Confirming(CopyId),
    CheckingController,
    Pausing,
}

impl Enrollment {
    /// Returns the standby that guests wait for, if there is one. They may wait for its replacement too.
    pub(super) fn awaited(&self) -> Option<CopyId> {
        self.awaited.map(|(standby, _)| standby)
    }

    /// Starts to drop a standby that guests wait for in vain, or to mark one that has caught up.
    pub(super) fn observe(&mut self, situation: &Situation, context: &mut Context) {
        let record = situation.record;
        self.stop_waiting_for_retired(record, context);
        let is_lost = |copy| situation.stream(copy) == StreamState::Lost;
        let standby = record.standby.as_ref().filter(|standby| {
            record.owner.copy == context.ownership.copy()
                && standby.is_to_be_awaited()
                && !is_lost(standby.location.copy)
        });
        let replacement =
            standby.and_then(|standby| Some(standby.enrolled_replacement()?.location.copy));
        let is_in_vain = |(awaited, _)| {
            standby.is_none_or(|standby| standby.location.copy != awaited)
                || (self.replacement).is_some_and(|copy| replacement != Some(copy) || is_lost(copy))
        };
        if self.awaited.is_some_and(is_in_vain) {
            let may_start = matches!(self.phase, Phase::Idle | Phase::Confirming(_));
            if may_start && !context.ownership.is_asking_for_epoch() {
                let operation = EnrollmentOperation::CheckController;
                self.enter(Phase::CheckingController, Some(operation), context);
            }
            return;
        }

        let Some(standby) = standby else { return };
        let Some(epoch) = context.ownership.serving() else {
            return;
        };
        // The standby comes first, because its replacement can be marked only after it.
        let is_unlisted =
            |it: &Replica| it.is_enrolled() && it.mark().is_none_or(|mark| mark.epoch != epoch);
        let Some(copy) = standby
            .replicas()
            .find(is_unlisted)
            .map(|it| it.location.copy)
        else {
            return;
        };
        if self.phase != Phase::Idle || situation.stream(copy) != StreamState::CaughtUp {
            return;
        }
        // Guests can stop waiting only through a compare-and-swap. So they are not made to start
        // waiting while no controller is reachable.
        if !situation.is_controller_in_touch {
            return self.pause(context);
        }
        self.awaited = Some((standby.location.copy, epoch));
        if copy != standby.location.copy {
            self.replacement = Some(copy);
        }
        context.effects.push(Effect::WaitForStandby(copy));
        let timeout = context.timing.confirmation;
        let operation = EnrollmentOperation::Confirm {
            standby: copy,
            timeout,
        };
        self.enter(Phase::Confirming(copy), Some(operation), context);
    }

    /// If guests wait for a standby and its replacement, and `record` has retired one of the two in favour
    /// of the other, lets them wait for that other alone. This needs no controller.
    fn stop_waiting_for_retired(&mut self, record: &DiskRecord, context: &mut Context) {
        let Some(((old, since), new)) = self.awaited.zip(self.replacement) else {
            return;
        };
        let is_asking = context.ownership.is_asking();
        let Some(remaining) = record.remaining_standby(old, new, is_asking) else {
            return;
        };
        let retired = if remaining == new { old } else { new };
        if record.owner.copy != context.ownership.copy() || record.epoch != since {
            return;
        }
        (self.awaited, self.replacement) = (Some((remaining, since)), None);
        context.effects.push(Effect::StopWaitingFor(retired));
        if self.phase == Phase::Confirming(retired) {
            self.pause(context);
        }
    }

    /// Acts on the result of the current operation, and then pauses before any other.
    pub(super) fn step(&mut self, event: EnrollmentEvent, context: &mut Context) {
        match (self.phase, event) {
            (Phase::Confirming(standby), EnrollmentEvent::Confirmed(at)) => {
                context.raise(Event::StandbyCaughtUp { standby, at });
                self.pause(context);
            }
            (Phase::CheckingController, EnrollmentEvent::Finished) => {
                context.raise(Event::StandbyLost);
                self.pause(context);
            }
            (Phase::Confirming(_) | Phase::CheckingController, EnrollmentEvent::Failed) => {
                self.pause(context);
            }
            (Phase::Pausing, EnrollmentEvent::Finished) => self.phase = Phase::Idle,
            (phase, event) => unreachable!("no operation of {phase:?} ends in {event:?}"),
        }
    }

    /// Starts afresh once guests no longer wait, which is after a new epoch or when the copy has
    /// become stale or quarantined.
    ///
    /// A confirmation that is under way must be cancelled then. Guests were released during it, so
    /// it no longer proves that the standby has every acknowledged write.
    pub(super) fn follow_ownership(&mut self, context: &mut Context) {
        let Some((_, since)) = self.awaited else {
            return;
        };
        if !context.ownership.is_live() || context.ownership.epochs().won > since {
            (self.awaited, self.replacement) = (None, None);
            self.enter(Phase::Idle, None, context);
        }
    }

    fn pause(&mut self, context: &mut Context) {
        let operation = EnrollmentOperation::Pause(context.timing.retry);
        self.enter(Phase::Pausing, Some(operation), context);
    }

    fn enter(
        &mut self,
        phase: Phase,
        operation: Option<EnrollmentOperation>,
        context: &mut Context,
    ) {
        self.phase = phase;
        context.effects.push(Effect::Enrollment(operation));
    }
}
