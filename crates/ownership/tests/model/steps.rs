//! What may happen next.
//!
//! Nothing ever has to happen, and that covers pauses, partitions and lost messages.

use tidewater_ownership::{Change, CopyId, Epoch, Event, Mode, MoveId, Position, Role, Tally};

use crate::agent::{Call, Handoff};
use crate::registry::expected_epoch;
use crate::scenario::Scenario;
use crate::world::{COPIES, World};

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
    WaitForStandby {
        owner: CopyId,
        standby: CopyId,
    },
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

/// An [`Event`], short enough to read in a trace.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum News {
    Saw { version: usize },
    Won,
    Refused { version: usize },
    Prepare(Epoch),
    Switch(Handoff),
    Drained,
    Go(Epoch, MoveId),
    GaveUp,
    StandbyCaughtUp(CopyId, Epoch),
    StandbyLost,
    OwnerSilent(Epoch),
    OwnerFenced(Epoch, MoveId),
    Rebuilt(Epoch),
}

impl World {
    pub(crate) fn event(&self, copy: CopyId, news: News) -> Event {
        let answer = |won, version| Event::Answered {
            change: self[copy].call.clone().expect("a swap awaits its answer").change,
            won,
            record: self.registry.version(version).clone(),
        };
        match news {
            News::Saw { version } => Event::Saw(self.registry.version(version).clone()),
            News::Won => answer(true, self.registry.newest()),
            News::Refused { version } => answer(false, version),
            News::Prepare(from) => Event::Prepare(from),
            News::Switch(_) => Event::Switch,
            News::Drained => Event::Drained,
            News::Go(from, id) => Event::Go { from, id, tally: Tally::default() },
            News::GaveUp => Event::GaveUp,
            News::StandbyCaughtUp(standby, epoch) => {
                Event::StandbyCaughtUp { standby, at: Position { epoch, sequence: 0 } }
            }
            News::StandbyLost => Event::StandbyLost,
            News::OwnerSilent(from) => Event::OwnerSilent { from },
            News::OwnerFenced(from, id) => Event::OwnerFenced { from, id, lost_writes: false },
            News::Rebuilt(from) => Event::Rebuilt(from),
        }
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
            self.sending(copy, steps);
        }
        if may_crash {
            self.crashes_between_actions(steps);
        }
    }

    fn hearing(&self, scenario: &Scenario, copy: CopyId, steps: &mut Vec<Step>) {
        let agent = &self[copy];
        let mut news: Vec<_> = agent.go.map(|(from, id)| News::Go(from, id)).into_iter().collect();
        news.extend(agent.caught_up.map(|(standby, at)| News::StandbyCaughtUp(standby, at)));
        news.extend(agent.directory.rebuilt_at.map(News::Rebuilt));
        if agent.handoff.is_some() {
            news.extend([News::Drained, News::GaveUp]);
        }
        let is_fenced = |epoch| self.agents.iter().any(|it| it.directory.memory.fence > epoch);
        if agent.waits_for.is_some() || agent.opened.is_some_and(is_fenced) {
            news.push(News::StandbyLost);
        }
        news.extend(agent.call.iter().filter(|call| call.has_won).map(|_| News::Won));
        for (version, record) in self.registry.versions().enumerate() {
            if !agent.custody.clone().step(Event::Saw(record.clone())).is_empty() {
                news.push(News::Saw { version });
            }
            if let Some(Call { change, .. }) = &agent.call
                && record.epoch >= expected_epoch(change)
                && record.apply(change, 0).is_err()
            {
                news.push(News::Refused { version });
            }
            if let Some(standby) = record.in_sync()
                && record.is_rebuilding(copy)
                && agent.directory.rebuilt_at.is_none()
                && !self.is_behind_witness(scenario, standby.copy)
            {
                steps.push(Step::Fetch { standby: standby.copy, copy, from: record.epoch });
            }
            if let Some(job) = &record.moving
                && job.may_seize
                && job.to.copy == copy
                && record.standby.as_ref().is_some_and(|it| it.in_sync_from.is_some())
                && !self.is_behind_witness(scenario, copy)
            {
                news.push(News::OwnerSilent(record.epoch));
                news.push(News::OwnerFenced(record.epoch, job.id));
            }
        }
        steps.extend(news.into_iter().map(|news| Step::Tell(copy, news)));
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
        for record in self.registry.versions().filter(|record| record.owner.copy == source) {
            for (holder, role) in record.copies() {
                let replica = holder.copy;
                if !matches!(role, Role::Incoming | Role::Standby) || record.is_rebuilding(replica)
                {
                    continue;
                }
                offer(Step::Connect { source, replica });
                if !self[replica].takes_data_from(source) {
                    continue;
                }
                offer(Step::Mirror { source, replica });
                let standby = record.standby.as_ref().filter(|it| it.holder == *holder);
                if standby.is_some_and(|it| it.mode == Mode::Sync) && agent.waits_for.is_none() {
                    offer(Step::WaitForStandby { owner: source, standby: replica });
                }
                let job = record.moving.as_ref().filter(|job| job.to == *holder);
                if let Some(job) = job.filter(|job| job.admitted && !job.held) {
                    offer(if self[replica].directory.memory.asked > epoch {
                        Step::Tell(source, News::Switch(Handoff { id: job.id, to: replica }))
                    } else {
                        Step::Tell(replica, News::Prepare(epoch))
                    });
                }
            }
        }
    }

    fn crashes_between_actions(&self, steps: &mut Vec<Step>) {
        for offered in 0..steps.len() {
            if let Step::Tell(copy, news) = steps[offered] {
                let actions = self[copy].custody.clone().step(self.event(copy, news));
                steps.extend((1..actions.len()).map(|done| Step::TellAndCrash(copy, news, done)));
            }
        }
    }
}
