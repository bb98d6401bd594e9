//! The standby's side of a promotion whose owner does not hand the disk over.
//!
//! `standby promote` starts a move to the standby. If the owner is alive, that move ends in an
//! ordinary handoff. Otherwise a standby that the record lists as in sync takes the disk in three
//! steps. It durably fences the owner's epoch, so that the owner can never acknowledge again. It
//! then checks what it really holds. Last, it asks for the next epoch.
//!
//! Only a new epoch undoes a fence, and guests wait until then. So every wait that a fence may follow
//! ends only just after a controller has answered, and has shown that the promotion is still wanted.

use std::time::Duration;

use super::ownership::Event;
use super::{Context, Effect, Situation};
use crate::ids::{Epoch, MoveId};

/// Work that a failover waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum FailoverOperation {
    /// Wait until the owner has sent nothing for `silence`, but no longer than `timeout`. Both end
    /// in [`FailoverEvent::Finished`] if a controller then confirms the promotion. Otherwise the wait
    /// begins again.
    WatchOwner {
        /// How long the owner must have been silent.
        silence: Duration,
        /// How long an owner that is not silent gets to hand the disk over.
        timeout: Duration,
    },
    /// Discard any state of other standbys that an unsuccessful cutover delivered, and find out
    /// whether this copy is still current. Fencing reads the journal again, and may find that
    /// recovery points are missing.
    Inspect,
    /// Wait for this long, and again until a controller then confirms the promotion.
    Pause(Duration),
}

/// The result of a [`FailoverOperation`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FailoverEvent {
    /// The wait is over.
    Finished,
    /// The inspection found that this copy has every flushed write.
    Current {
        /// Whether a power cut or a failed sync may have dropped writes that were not flushed.
        lost_writes: bool,
    },
    /// The inspection failed, or found that this copy is not current.
    Unfit,
}

/// The state of the standby's side. It is idle unless the record asks for a promotion.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Failover {
    /// The promotion that the record asks for, and how far it has got.
    promotion: Option<(Promotion, Phase)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Promotion {
    id: MoveId,
    /// The owner's epoch, in which this standby is listed as in sync.
    from: Epoch,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Phase {
    Watching,
    /// The owner has had its time. It is fenced as soon as this copy is fit to take over.
    Due,
    Inspecting,
    Pausing,
}

impl Failover {
    /// Starts or cancels the failover as the record asks, and fences the owner once that is due.
    pub(super) fn observe(&mut self, situation: &Situation, context: &mut Context) {
        let Some(wanted) = wanted_promotion(situation, context) else {
            if self.promotion.take().is_some() {
                context.effects.push(Effect::Failover(None));
            }
            return;
        };
        match self.promotion.filter(|(promotion, _)| *promotion == wanted) {
            None => {
                let operation = FailoverOperation::WatchOwner {
                    silence: context.timing.owner_silence,
                    timeout: context.timing.promotion,
                };
                self.enter(wanted, Phase::Watching, operation, context);
            }
            Some((_, Phase::Due)) if context.ownership.is_asking() => {}
            Some((_, Phase::Due)) if situation.is_current_standby => {
                context.raise(Event::OwnerSilent { from: wanted.from });
                self.enter(
                    wanted,
                    Phase::Inspecting,
                    FailoverOperation::Inspect,
                    context,
                );
            }
            Some((_, Phase::Due)) => self.pause(wanted, context),
            Some((_, Phase::Watching | Phase::Inspecting | Phase::Pausing)) => {}
        }
    }

    /// Acts on the result of the current operation.
    pub(super) fn step(&mut self, event: FailoverEvent, context: &mut Context) {
        let (promotion, phase) = self.promotion.expect("only a promotion has operations");
        match (phase, event) {
            (Phase::Watching | Phase::Pausing, FailoverEvent::Finished) => {
                self.promotion = Some((promotion, Phase::Due));
            }
            (Phase::Inspecting, FailoverEvent::Current { lost_writes }) => {
                let Promotion { id, from } = promotion;
                context.raise(Event::OwnerFenced {
                    from,
                    id,
                    lost_writes,
                });
                self.pause(promotion, context);
            }
            (Phase::Inspecting, FailoverEvent::Unfit) => self.pause(promotion, context),
            (phase, event) => unreachable!("no operation of {phase:?} ends in {event:?}"),
        }
    }

    fn pause(&mut self, promotion: Promotion, context: &mut Context) {
        let operation = FailoverOperation::Pause(context.timing.retry);
        self.enter(promotion, Phase::Pausing, operation, context);
    }

    fn enter(
        &mut self,
        promotion: Promotion,
        phase: Phase,
        operation: FailoverOperation,
        context: &mut Context,
    ) {
        self.promotion = Some((promotion, phase));
        context.effects.push(Effect::Failover(Some(operation)));
    }
}

/// Returns the promotion that this copy may carry out alone, if the record asks for one.
///
/// There is none while the copy is asking for the disk after a cutover. The promotion outlasts its own request,
/// so that the pause still holds if that request is refused.
fn wanted_promotion(situation: &Situation, context: &Context) -> Option<Promotion> {
    let record = situation.record;
    let job = record.moving.as_ref()?;
    let is_wanted = job.may_fail_over
        && job.to.copy == context.ownership.copy()
        && record.in_sync().is_some()
        && !record.differs(job.to.copy)
        && (context.ownership.is_idle_replica()
            || context.ownership.is_failing_over(job.id, record.epoch));
    is_wanted.then_some(Promotion {
        id: job.id,
        from: record.epoch,
    })
}
