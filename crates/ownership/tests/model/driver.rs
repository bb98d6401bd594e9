//! Drives one [`CopyMachine`] as an agent's task does, but with no I/O and no clock.
//!
//! Some operations, such as a pause, change nothing that another copy or the registry could see.
//! They are finished at once. That loses no behaviour, because a slow one looks to everyone else
//! like a delay of the step before it or after it.

use std::time::Duration;

use tidewater_ownership::{
    CopyMachine, Doubling, Effect, EnrollmentEvent, EnrollmentOperation, FailoverEvent,
    FailoverOperation, HandoffEvent, HandoffOperation, Input, Situation, Timing,
};

const FIXED: Doubling = Doubling {
    first: Duration::ZERO,
    max: Duration::ZERO,
};

/// Any timeout may fire at any moment in the model, so their lengths would only multiply its states.
pub(crate) const TIMING: Timing = Timing {
    drain: FIXED,
    commit: FIXED,
    handoff_backoff: FIXED,
    ..Timing::DEFAULT
};

/// Passes `input` to the machine, and returns all of its effects in order.
pub(crate) fn step(machine: &mut CopyMachine, input: Input) -> Vec<Effect> {
    let effects = machine.step(input);
    finish_local_operations(machine, effects, None)
}

/// Shows `situation` to the machine, and returns all of its effects in order.
pub(crate) fn observe(machine: &mut CopyMachine, situation: &Situation) -> Vec<Effect> {
    let effects = machine.observe(situation);
    finish_local_operations(machine, effects, Some(situation))
}

fn finish_local_operations(
    machine: &mut CopyMachine,
    effects: Vec<Effect>,
    situation: Option<&Situation>,
) -> Vec<Effect> {
    let mut all = Vec::new();
    for effect in effects {
        match effect {
            Effect::Handoff(Some(HandoffOperation::Throttle(_) | HandoffOperation::BackOff(_))) => {
                all.push(Effect::Handoff(None));
                all.extend(step(machine, Input::Handoff(HandoffEvent::Finished)));
            }
            Effect::Enrollment(Some(
                EnrollmentOperation::CheckController | EnrollmentOperation::Pause(_),
            )) => {
                all.push(Effect::Enrollment(None));
                all.extend(step(machine, Input::Enrollment(EnrollmentEvent::Finished)));
            }
            Effect::Failover(Some(FailoverOperation::WatchOwner { .. })) => {
                all.extend(step(machine, Input::Failover(FailoverEvent::Finished)));
                all.extend(observe(
                    machine,
                    situation.expect("only a situation starts a failover"),
                ));
            }
            Effect::Failover(Some(FailoverOperation::Pause(_))) => {
                all.extend(step(machine, Input::Failover(FailoverEvent::Finished)));
            }
            // The agent's task takes no other input during an inspection.
            Effect::Failover(Some(FailoverOperation::Inspect)) => {
                let event = FailoverEvent::Current { lost_writes: false };
                all.extend(step(machine, Input::Failover(event)));
            }
            other => all.push(other),
        }
    }
    all
}
