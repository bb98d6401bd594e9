//! What may happen next.
//!
//! Nothing ever has to happen, and that covers pauses, partitions and lost messages.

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
    /// The results of [`World::news_of_records`], by a hash of all that they depend on.
    static NEWS_OF_RECORDS: RefCell<AHashMap<u64, Vec<News>>> = RefCell::default();
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) enum Step {
    NextOrder,
    Interrupt(Change),
    /// Any try of any swap reaches the registry.
    Land(Change),
    Tell(CopyId, News),
    /// The agent crashes when it has performed only so many of the actions.
    TellAndCrash(CopyId, News, usize),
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
    Snapshot(CopyId),
    RollBack,
}

/// An [`Input`] or a [`Situation`], short enough to read in a trace.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum News {
    Saw {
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
    Go(Epoch, MoveId),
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
    /// Tells `news` to a machine in the state of `copy`'s, and returns the effects.
    pub(crate) fn drive(
        &self,
        scenario: &Scenario,
        copy: CopyId,
        machine: &mut CopyMachine,
        news: News,
    ) -> Vec<Effect> {
        let record = |version| self.registry.version(version).clone();
        let answer = |won, version| Event::CasResult {
            change: self[copy]
                .call
                .clone()
                .expect("a swap awaits its answer")
                .change,
            won,
            record: record(version),
        };
        let input = match news {
            News::Situation {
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
                    is_current_standby: !self.is_behind_witness(scenario, copy),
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
            News::Saw { version } => Input::Ownership(Event::RecordReceived(record(version))),
            News::Won => Input::Ownership(answer(true, self.registry.newest())),
            News::Refused { version } => Input::Ownership(answer(false, version)),
            News::Prepare(from) => Input::Ownership(Event::Prepare(from)),
            News::Go(from, id) => Input::Ownership(Event::Cutover {
                from,
                id,
                move_stats: MoveStats::default(),
            }),
            News::Fenced => Input::Ownership(Event::StandbyLost),
            News::Rebuilt(from) => Input::Ownership(Event::Rebuilt(from)),
            News::HandoffStepFinished => Input::Handoff(HandoffEvent::Finished),
            News::HandoffStepFailed => {
                Input::Handoff(HandoffEvent::Failed(HandoffAbort::Superseded))
            }
            News::CutoverAnswered { known } => Input::Handoff(HandoffEvent::Answered {
                claimed: Box::new(self.registry.record().clone()),
                known: Box::new(record(known)),
            }),
            News::ControllerChecked => Input::Enrollment(EnrollmentEvent::Finished),
            News::EnrollmentStepFailed => Input::Enrollment(EnrollmentEvent::Failed),
            News::Inspected(event) => Input::Failover(event),
            News::Confirmed => {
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
        self[attempt.to].directory.memory.asked > attempt.from
    }

    pub(crate) fn steps(&self, scenario: &Scenario, steps: &mut Vec<Step>) {
        if self.orders_given < scenario.orders.len() {
            steps.push(Step::NextOrder);
        }
        if self.interruptions < scenario.interruptions_max {
            steps.extend(scenario.interruptions.iter().cloned().map(Step::Interrupt));
        }
        steps.extend(self.strays.iter().cloned().map(Step::Land));
        if self.snapshot.is_some() {
            steps.push(Step::RollBack);
        }
        let may_crash = self.crashes < scenario.crashes_max;
        let may_snapshot =
            scenario.rollback.is_some() && self.snapshot.is_none() && self.rolled_back.is_none();
        for copy in COPIES.into_iter().filter(|&copy| self.exists(copy)) {
            steps.extend(may_crash.then_some(Step::Crash(copy)));
            steps.extend(may_snapshot.then_some(Step::Snapshot(copy)));
            steps.extend(self.can_acknowledge(copy).then_some(Step::Write(copy)));
            self.hearing(scenario, copy, steps);
            self.ending_operations(scenario, copy, steps);
            self.sending(copy, steps);
        }
        if may_crash {
            self.crashes_between_actions(scenario, steps);
        }
    }

    fn hearing(&self, scenario: &Scenario, copy: CopyId, steps: &mut Vec<Step>) {
        let agent = &self[copy];
        let mut news: Vec<_> = agent
            .go
            .map(|(from, id)| News::Go(from, id))
            .into_iter()
            .collect();
        news.extend(agent.directory.rebuilt_at.map(News::Rebuilt));
        let is_fenced = |epoch| {
            self.agents
                .iter()
                .any(|other| other.directory.memory.fence > epoch)
        };
        if agent.opened.is_some_and(is_fenced) {
            news.push(News::Fenced);
        }
        news.extend(
            agent
                .call
                .iter()
                .filter(|call| call.has_won)
                .map(|_| News::Won),
        );
        news.extend(self.remembered_news_of_records(scenario, copy));
        for record in self.registry.versions() {
            if let Some(standby) = record.in_sync()
                && record.is_rebuilding(copy)
                && agent.directory.rebuilt_at.is_none()
                && !self.is_behind_witness(scenario, standby.copy)
            {
                steps.push(Step::Fetch {
                    standby: standby.copy,
                    copy,
                    from: record.epoch,
                });
            }
        }
        steps.extend(news.into_iter().map(|news| Step::Tell(copy, news)));
    }

    /// Looks up [`World::news_of_records`], which is the same in a great many states.
    fn remembered_news_of_records(&self, scenario: &Scenario, copy: CopyId) -> Vec<News> {
        let agent = &self[copy];
        let peers = self.agents.each_ref();
        let key = digest(&(
            (&agent.machine, agent.opened, &agent.call),
            peers.map(|peer| (peer.takes_data_from(copy), peer.directory.memory.asked)),
            &self.registry,
            self.is_behind_witness(scenario, copy),
            scenario.prepares_at_once,
            scenario.has_slow_checks,
        ));
        NEWS_OF_RECORDS.with_borrow_mut(|known| {
            known
                .entry(key)
                .or_insert_with(|| self.news_of_records(scenario, copy))
                .clone()
        })
    }

    /// Returns what `copy` may hear from any version of the record. Where several versions would
    /// have exactly the same outcome, only the first of them is returned.
    fn news_of_records(&self, scenario: &Scenario, copy: CopyId) -> Vec<News> {
        let agent = &self[copy];
        let mut outcomes = Vec::new();
        let mut distinct = Vec::new();
        for (version, record) in self.registry.versions().enumerate() {
            let mut candidates = vec![News::Saw { version }];
            if agent.opened.is_some() || record.moving.is_some() {
                candidates.extend(self.situations(copy, version));
            }
            if let Some(call) = &agent.call
                && record.epoch >= expected_epoch(&call.change)
                && record.apply(&call.change, 0).is_err()
            {
                candidates.push(News::Refused { version });
            }
            for news in candidates {
                let mut machine = agent.machine.clone();
                let effects = self.drive(scenario, copy, &mut machine, news);
                let matters = !effects.is_empty()
                    || machine != agent.machine
                    || matches!(news, News::Refused { .. });
                // A record that names the copy as the owner also makes it ask its witness.
                let is_named = record.owner.copy == copy;
                let outcome = (std::mem::discriminant(&news), is_named, machine, effects);
                if matters && !outcomes.contains(&outcome) {
                    outcomes.push(outcome);
                    distinct.push(news);
                }
            }
        }
        distinct
    }

    /// Any stream that has a replica at its other end may seem caught up, or may seem lost.
    fn situations(&self, copy: CopyId, version: usize) -> impl Iterator<Item = News> {
        let record = self.registry.version(version);
        let mut choices = vec![[false; 4]];
        for replica in record
            .replicas()
            .filter(|replica| self[replica.copy].takes_data_from(copy))
        {
            for mut is_caught_up in choices.clone() {
                is_caught_up[index(replica.copy)] = true;
                choices.push(is_caught_up);
            }
        }
        choices
            .into_iter()
            .map(move |is_caught_up| News::Situation {
                version,
                is_caught_up,
            })
    }

    /// Any operation may time out or fail at any moment.
    fn ending_operations(&self, scenario: &Scenario, copy: CopyId, steps: &mut Vec<Step>) {
        let agent = &self[copy];
        let mut news = Vec::new();
        news.extend(agent.handoff.map(|_| News::HandoffStepFailed));
        match agent.handoff {
            Some(HandoffOperation::Prepare(attempt)) => {
                news.extend(
                    self.is_prepared(attempt)
                        .then_some(News::HandoffStepFinished),
                );
            }
            Some(HandoffOperation::Drain { .. }) => news.push(News::HandoffStepFinished),
            // While the epoch has not changed, the answer can only be a refusal. That differs
            // from a timeout in nothing but the reason that is reported.
            Some(HandoffOperation::CutOver { attempt, .. })
                if agent.cutovers.is_empty() && self.registry.record().epoch > attempt.from =>
            {
                news.extend(
                    (0..=self.registry.newest()).map(|known| News::CutoverAnswered { known }),
                );
            }
            _ => {}
        }
        if let Some(operation) = agent.enrollment {
            news.push(match operation {
                EnrollmentOperation::CheckController => News::ControllerChecked,
                _ => News::Confirmed,
            });
            news.extend(
                scenario
                    .has_slow_checks
                    .then_some(News::EnrollmentStepFailed),
            );
        }
        if agent.is_inspecting {
            news.push(News::Inspected(FailoverEvent::Current {
                lost_writes: false,
            }));
            news.push(News::Inspected(FailoverEvent::Unfit));
        }
        steps.extend(news.into_iter().map(|news| Step::Tell(copy, news)));
        steps.extend(agent.cutovers.first().map(|_| Step::SendCutover(copy)));
    }

    /// A source may be following any version that ever called it owner.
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
                    offer(Step::Tell(replica, News::Prepare(epoch)));
                }
            }
        }
    }

    fn crashes_between_actions(&self, scenario: &Scenario, steps: &mut Vec<Step>) {
        for offered in 0..steps.len() {
            if let Step::Tell(copy, news) = steps[offered] {
                let effects = self.drive(scenario, copy, &mut self[copy].machine.clone(), news);
                let actions = effects
                    .iter()
                    .filter(|effect| matches!(effect, Effect::Ownership(_)));
                steps.extend((1..actions.count()).map(|done| Step::TellAndCrash(copy, news, done)));
            }
        }
    }
}
