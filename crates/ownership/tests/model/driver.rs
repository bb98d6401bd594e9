//! Drives one [`CopyMachine`] as an agent's task does, but with no I/O and no clock.
//!
//! Pauses, the final throttle and the wait for a silent owner are always finished at once. They
//! change nothing that another copy or the registry could see, so a slow one looks like a delay of
//! the step before it or after it.
//!
//! That is not true of an owner's check of its controller, or of a standby's inspection. Another
//! input can arrive before the result of either, and the machine then acts on a result that is out
//! of date. They are finished at once only in searches without [`Scenario::has_slow_checks`].

use std::time::Duration;

use tidewater_ownership::{
    CopyMachine, Doubling, Effect, EnrollmentEvent, EnrollmentOperation, FailoverEvent,
    FailoverOperation, HandoffEvent, HandoffOperation, Input, Situation, Timing,
};

use crate::scenario::Scenario;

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
pub(crate) fn step(scenario: &Scenario, machine: &mut CopyMachine, input: Input) -> Vec<Effect> {
    let effects = machine.step(input);
    finish_local_operations(scenario, machine, effects, None)
}

/// Shows `situation` to the machine, and returns all of its effects in order.
pub(crate) fn observe(
    scenario: &Scenario,
    machine: &mut CopyMachine,
    situation: &Situation,
) -> Vec<Effect> {
    let effects = machine.observe(situation);
    finish_local_operations(scenario, machine, effects, Some(situation))
}

fn finish_local_operations(
    scenario: &Scenario,
    machine: &mut CopyMachine,
    effects: Vec<Effect>,
    situation: Option<&Situation>,
) -> Vec<Effect> {
    let mut all = Vec::new();
    for effect in effects {
        match effect {
            Effect::Enrollment(Some(EnrollmentOperation::CheckController))
            | Effect::Failover(Some(FailoverOperation::Inspect))
                if scenario.has_slow_checks =>
            {
                all.push(effect);
            }
            Effect::Handoff(Some(HandoffOperation::Throttle(_) | HandoffOperation::BackOff(_))) => {
                all.push(Effect::Handoff(None));
                all.extend(step(
                    scenario,
                    machine,
                    Input::Handoff(HandoffEvent::Finished),
                ));
            }
            Effect::Enrollment(Some(
                EnrollmentOperation::CheckController | EnrollmentOperation::Pause(_),
            )) => {
                all.push(Effect::Enrollment(None));
                all.extend(step(
                    scenario,
                    machine,
                    Input::Enrollment(EnrollmentEvent::Finished),
                ));
            }
            Effect::Failover(Some(FailoverOperation::WatchOwner { .. })) => {
                all.extend(scenario.has_slow_checks.then_some(Effect::Failover(None)));
                all.extend(step(
                    scenario,
                    machine,
                    Input::Failover(FailoverEvent::Finished),
                ));
                all.extend(observe(
                    scenario,
                    machine,
                    situation.expect("only a situation starts a failover"),
                ));
            }
            Effect::Failover(Some(FailoverOperation::Pause(_))) => {
                all.extend(scenario.has_slow_checks.then_some(Effect::Failover(None)));
                all.extend(step(
                    scenario,
                    machine,
                    Input::Failover(FailoverEvent::Finished),
                ));
            }
            Effect::Failover(Some(FailoverOperation::Inspect)) => {
                let event = FailoverEvent::Current { lost_writes: false };
                all.extend(step(scenario, machine, Input::Failover(event)));
            }
            other => all.push(other),
        }
    }
    all
}
