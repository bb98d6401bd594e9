//! The steps that are possible in each state of the model.
//!
//! No step ever has to be taken, and that is how the model covers pauses, partitions and lost
//! messages.

use std::cell::RefCell;

use ahash::AHashMap;
use tidewater_ownership::{
    Attempt, Change, CopyId, CopyMachine, Effect, EnrollmentEvent, EnrollmentOperation, Epoch,
    Event, FailoverEvent, HandoffAbort, HandoffEvent, HandoffOperation, Input, MoveId, MoveStats,
    Position, Role, Sequence, Situation, StreamState,
};

use crate::common::index;
use crate::driver;
use crate::registry::expected_epoch;
use crate::scenario::Scenario;
use crate::shared::digest;
use crate::world::{COPIES, World};

thread_local! {
    /// The results of [`World::messages_from_records`], by a hash of all that they depend on.
    static MESSAGES_FROM_RECORDS: RefCell<AHashMap<u64, Vec<Message>>> = RefCell::default();
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) enum Step {
    NextOrder,
    Interrupt(Change),
    /// One try of a compare-and-swap reaches the registry.
    Land(Change),
    Deliver(CopyId, Message),
    /// The agent crashes when it has performed only so many of the actions.
    DeliverAndCrash(CopyId, Message, usize),
    Write(CopyId),
    /// Replaces the replica's stream, and makes its data the source's.
    Connect {
        source: CopyId,
        replica: CopyId,
    },
    Mirror {
        source: CopyId,
        replica: CopyId,
    },
    /// The stream's thread takes the oldest command from its queue.
    SendCutover(CopyId),
    /// The standby fences `from`, and the copy takes its data.
    Fetch {
        standby: CopyId,
        copy: CopyId,
        from: Epoch,
    },
    Crash(CopyId),
    SaveState(CopyId),
    RollBack,
}

/// An [`Input`] or a [`Situation`], short enough to read in a trace.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Message {
    Record {
        version: usize,
    },
    /// The machine observes this version of the record. The streams to the copies that are marked
    /// are caught up, and all others are lost.
    Situation {
        version: usize,
        is_caught_up: [bool; 4],
    },
    Won,
    Refused {
        version: usize,
    },
    Prepare(Epoch),
    Cutover(Epoch, MoveId),
    HandoffStepFinished,
    HandoffStepFailed,
    /// The destination answers the cutover, while the source knows this version of the record.
    CutoverAnswered {
        known: usize,
    },
    Confirmed,
    ControllerChecked,
    EnrollmentStepFailed,
    /// The standby's inspection has ended.
    Inspected(FailoverEvent),
    /// A replica has answered that it has fenced this owner's epoch.
    Fenced,
    Rebuilt(Epoch),
}

impl World {
    /// Passes `message` to `machine`, which is in the same state as that of `copy`, and returns the
    /// effects.
    pub(crate) fn drive(
        &self,
        scenario: &Scenario,
        copy: CopyId,
        machine: &mut CopyMachine,
        message: Message,
    ) -> Vec<Effect> {
        let record = |version| self.registry.version(version).clone();
        let answer = |won, version| Event::CasResult {
            change: self[copy]
                .pending_cas
                .clone()
                .expect("a compare-and-swap is pending")
                .change,
            won,
            record: record(version),
        };
        let input = match message {
            Message::Situation {
                version,
                is_caught_up,
            } => {
                let caught_up = COPIES.into_iter().filter(|copy| is_caught_up[index(*copy)]);
                let streams: Vec<_> = caught_up
                    .map(|copy| (copy, StreamState::CaughtUp))
                    .collect();
                let situation = Situation {
                    record: self.registry.version(version),
                    streams: &streams,
                    is_controller_in_touch: true,
                    is_current_standby: !self.is_behind_high_water_mark(scenario, copy),
                };
                let mut effects = driver::observe(scenario, machine, &situation);
                if scenario.prepares_at_once {
                    effects.extend(self.end_preparation(scenario, machine, &effects));
                }
                if !scenario.has_slow_checks
                    && machine.ownership().epochs().won == Epoch::UNINITIALIZED
                {
                    // A failover's waits take no time here, so one that is forgotten starts again
                    // at no cost. Showing a replica the first record makes it forget.
                    let first = Situation {
                        record: self.registry.version(0),
                        ..situation
                    };
                    driver::observe(scenario, machine, &first);
                }
                return effects;
            }
            Message::Record { version } => Input::Ownership(Event::RecordReceived(record(version))),
            Message::Won => Input::Ownership(answer(true, self.registry.newest())),
            Message::Refused { version } => Input::Ownership(answer(false, version)),
            Message::Prepare(from) => Input::Ownership(Event::Prepare(from)),
            Message::Cutover(from, id) => Input::Ownership(Event::Cutover {
                from,
                id,
                move_stats: MoveStats::default(),
            }),
            Message::Fenced => Input::Ownership(Event::StandbyLost),
            Message::Rebuilt(from) => Input::Ownership(Event::Rebuilt(from)),
            Message::HandoffStepFinished => Input::Handoff(HandoffEvent::Finished),
            Message::HandoffStepFailed => {
                Input::Handoff(HandoffEvent::Failed(HandoffAbort::Superseded))
            }
            Message::CutoverAnswered { known } => Input::Handoff(HandoffEvent::Answered {
                claimed: Box::new(self.registry.record().clone()),
                known: Box::new(record(known)),
            }),
            Message::ControllerChecked => Input::Enrollment(EnrollmentEvent::Finished),
            Message::EnrollmentStepFailed => Input::Enrollment(EnrollmentEvent::Failed),
            Message::Inspected(event) => Input::Failover(event),
            Message::Confirmed => {
                let epoch = self[copy].opened.expect("only an owner enrolls a standby");
                Input::Enrollment(EnrollmentEvent::Confirmed(Position {
                    epoch,
                    sequence: Sequence(0),
                }))
            }
        };
        driver::step(scenario, machine, input)
    }

    /// If `effects` start a handoff, ends its preparation, with success if the destination is ready.
    fn end_preparation(
        &self,
        scenario: &Scenario,
        machine: &mut CopyMachine,
        effects: &[Effect],
    ) -> Vec<Effect> {
        let started = effects.iter().find_map(|effect| match effect {
            Effect::Handoff(Some(HandoffOperation::Prepare(attempt))) => Some(*attempt),
            _ => None,
        });
        let event = match started {
            None => return Vec::new(),
            Some(attempt) if self.is_prepared(attempt) => HandoffEvent::Finished,
            Some(_) => HandoffEvent::Failed(HandoffAbort::Superseded),
        };
        driver::step(scenario, machine, Input::Handoff(event))
    }

    fn is_prepared(&self, attempt: Attempt) -> bool {
        self[attempt.to].directory.epochs.asked > attempt.from
    }

    pub(crate) fn steps(&self, scenario: &Scenario, steps: &mut Vec<Step>) {
        if self.orders_given < scenario.order_count() {
            steps.push(Step::NextOrder);
        }
        if self.interruptions < scenario.interruptions_max {
            steps.extend(scenario.interruptions.iter().cloned().map(Step::Interrupt));
        }
        steps.extend(self.in_flight.iter().cloned().map(Step::Land));
        if self.saved_state.is_some() {
            steps.push(Step::RollBack);
        }
        let may_crash = self.crashes < scenario.crashes_max;
        let may_save =
            scenario.rollback.is_some() && self.saved_state.is_none() && self.rolled_back.is_none();
        for copy in COPIES.into_iter().filter(|&copy| self.exists(copy)) {
            steps.extend(may_crash.then_some(Step::Crash(copy)));
            steps.extend(may_save.then_some(Step::SaveState(copy)));
            steps.extend(self.can_acknowledge(copy).then_some(Step::Write(copy)));
            self.receiving(scenario, copy, steps);
            self.ending_operations(scenario, copy, steps);
            self.sending(copy, steps);
        }
        if may_crash {
            self.crashes_between_actions(scenario, steps);
        }
    }

    fn receiving(&self, scenario: &Scenario, copy: CopyId, steps: &mut Vec<Step>) {
        let agent = &self[copy];
        let mut messages: Vec<_> = agent
            .received_cutover
            .map(|(from, id)| Message::Cutover(from, id))
            .into_iter()
            .collect();
        messages.extend(agent.directory.rebuilt_at.map(Message::Rebuilt));
        let is_fenced = |epoch| {
            self.agents
                .iter()
                .any(|other| other.directory.epochs.fence > epoch)
        };
        if agent.opened.is_some_and(is_fenced) {
            messages.push(Message::Fenced);
        }
        messages.extend(
            agent
                .pending_cas
                .iter()
                .filter(|pending_cas| pending_cas.has_won)
                .map(|_| Message::Won),
        );
        messages.extend(self.cached_messages_from_records(scenario, copy));
        for record in self.registry.versions() {
            if let Some(standby) = record.in_sync()
                && record.is_rebuilding(copy)
                && agent.directory.rebuilt_at.is_none()
                && !self.is_behind_high_water_mark(scenario, standby.copy)
            {
                steps.push(Step::Fetch {
                    standby: standby.copy,
                    copy,
                    from: record.epoch,
                });
            }
        }
        steps.extend(
            messages
                .into_iter()
                .map(|message| Step::Deliver(copy, message)),
        );
    }

    /// Returns [`World::messages_from_records`] from a cache, because it is the same in a great
    /// many states. The key must include everything that the result depends on.
    fn cached_messages_from_records(&self, scenario: &Scenario, copy: CopyId) -> Vec<Message> {
        let agent = &self[copy];
        let peers = self.agents.each_ref();
        let key = digest(&(
            (&agent.machine, agent.opened, &agent.pending_cas),
            peers.map(|peer| (peer.takes_data_from(copy), peer.directory.epochs.asked)),
            &self.registry,
            self.is_behind_high_water_mark(scenario, copy),
            scenario.prepares_at_once,
            scenario.has_slow_checks,
        ));
        MESSAGES_FROM_RECORDS.with_borrow_mut(|known| {
            known
                .entry(key)
                .or_insert_with(|| self.messages_from_records(scenario, copy))
                .clone()
        })
    }

    /// Returns the messages that `copy` may receive about any version of the record. Where several
    /// versions would have exactly the same outcome, only the first of them is returned.
    fn messages_from_records(&self, scenario: &Scenario, copy: CopyId) -> Vec<Message> {
        let agent = &self[copy];
        let mut outcomes = Vec::new();
        let mut distinct = Vec::new();
        for (version, record) in self.registry.versions().enumerate() {
            let mut candidates = vec![Message::Record { version }];
            if agent.opened.is_some() || record.moving.is_some() {
                candidates.extend(self.situations(copy, version));
            }
            if let Some(pending_cas) = &agent.pending_cas
                && record.epoch >= expected_epoch(&pending_cas.change)
                && record.apply(&pending_cas.change, 0).is_err()
            {
                candidates.push(Message::Refused { version });
            }
            for message in candidates {
                let mut machine = agent.machine.clone();
                let effects = self.drive(scenario, copy, &mut machine, message);
                let matters = !effects.is_empty()
                    || machine != agent.machine
                    || matches!(message, Message::Refused { .. });
                // A record that names the copy as the owner also makes it check for a rollback.
                let is_named = record.owner.copy == copy;
                let outcome = (std::mem::discriminant(&message), is_named, machine, effects);
                if matters && !outcomes.contains(&outcome) {
                    outcomes.push(outcome);
                    distinct.push(message);
                }
            }
        }
        distinct
    }

    /// Any stream that has a replica at its other end may seem caught up, or may seem lost.
    fn situations(&self, copy: CopyId, version: usize) -> impl Iterator<Item = Message> {
        let record = self.registry.version(version);
        let mut choices = vec![[false; 4]];
        for replica in record
            .replica_locations()
            .filter(|replica| self[replica.copy].takes_data_from(copy))
        {
            for mut is_caught_up in choices.clone() {
                is_caught_up[index(replica.copy)] = true;
                choices.push(is_caught_up);
            }
        }
        choices
            .into_iter()
            .map(move |is_caught_up| Message::Situation {
                version,
                is_caught_up,
            })
    }

    /// Any operation may time out or fail at any moment.
    fn ending_operations(&self, scenario: &Scenario, copy: CopyId, steps: &mut Vec<Step>) {
        let agent = &self[copy];
        let mut messages = Vec::new();
        messages.extend(agent.handoff.map(|_| Message::HandoffStepFailed));
        match agent.handoff {
            Some(HandoffOperation::Prepare(attempt)) => {
                messages.extend(
                    self.is_prepared(attempt)
                        .then_some(Message::HandoffStepFinished),
                );
            }
            Some(HandoffOperation::Drain { .. }) => messages.push(Message::HandoffStepFinished),
            // While the epoch has not changed, the answer can only be a refusal. That differs
            // from a timeout in nothing but the reason that is reported.
            Some(HandoffOperation::CutOver { attempt, .. })
                if agent.cutovers.is_empty() && self.registry.record().epoch > attempt.from =>
            {
                messages.extend(
                    (0..=self.registry.newest()).map(|known| Message::CutoverAnswered { known }),
                );
            }
            _ => {}
        }
        if let Some(operation) = agent.enrollment {
            messages.push(match operation {
                EnrollmentOperation::CheckController => Message::ControllerChecked,
                _ => Message::Confirmed,
            });
            messages.extend(
                scenario
                    .has_slow_checks
                    .then_some(Message::EnrollmentStepFailed),
            );
        }
        if agent.is_inspecting {
            messages.push(Message::Inspected(FailoverEvent::Current {
                lost_writes: false,
            }));
            messages.push(Message::Inspected(FailoverEvent::Unfit));
        }
        steps.extend(
            messages
                .into_iter()
                .map(|message| Step::Deliver(copy, message)),
        );
        steps.extend(agent.cutovers.first().map(|_| Step::SendCutover(copy)));
    }

    /// Offers the steps of a source's streams. The source may be acting on any version of the
    /// record that named it as the owner.
    fn sending(&self, source: CopyId, steps: &mut Vec<Step>) {
        let agent = &self[source];
        let Some(epoch) = agent.opened else { return };
        let mut offer = |step| {
            if !steps.contains(&step) {
                steps.push(step);
            }
        };
        for record in self
            .registry
            .versions()
            .filter(|record| record.owner.copy == source)
        {
            for (location, role) in record.copies() {
                let replica = location.copy;
                if !matches!(role, Role::Incoming | Role::Standby) || record.is_rebuilding(replica)
                {
                    continue;
                }
                offer(Step::Connect { source, replica });
                if !self[replica].takes_data_from(source) {
                    continue;
                }
                offer(Step::Mirror { source, replica });
                // The message may have been sent for an attempt that has been given up since.
                let job = record.moving.as_ref().filter(|job| job.to == *location);
                if job.is_some_and(|job| job.admitted && !job.held) {
                    offer(Step::Deliver(replica, Message::Prepare(epoch)));
                }
            }
        }
    }

    fn crashes_between_actions(&self, scenario: &Scenario, steps: &mut Vec<Step>) {
        for offered in 0..steps.len() {
            if let Step::Deliver(copy, message) = steps[offered] {
                let effects = self.drive(scenario, copy, &mut self[copy].machine.clone(), message);
                let actions = effects
                    .iter()
                    .filter(|effect| matches!(effect, Effect::Ownership(_)));
                steps.extend(
                    (1..actions.count()).map(|done| Step::DeliverAndCrash(copy, message, done)),
                );
            }
        }
    }
}
