//! The state of one disk everywhere, and what each step does to it.
//!
//! An event and its actions are one step. A pause between two actions looks, to everyone else,
//! like a late event or a late swap; a crash between them does not, and is a step of its own.

use std::ops::{Index, IndexMut};

use tidewater_ownership::{Action, Change, CopyId, Epoch, Event, Standing};

use crate::agent::{Agent, Call, Directory, Stream};
use crate::common::{ASH, ASH_AGAIN, BIRCH, CEDAR, index, unborn_disk};
use crate::registry::{Registry, expected_epoch};
use crate::scenario::{Flaw, Rollback, Scenario};
use crate::steps::{News, Step};

pub(crate) const COPIES: [CopyId; 4] = [ASH, BIRCH, CEDAR, ASH_AGAIN];

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct World {
    pub(crate) registry: Registry,
    pub(crate) agents: [Agent; 4],
    /// Every swap ever sent that might yet land, whether or not its sender lives or still cares.
    pub(crate) strays: Vec<Change>,
    pub(crate) snapshot: Option<(CopyId, Directory)>,
    pub(crate) rolled_back: Option<CopyId>,

    pub(crate) orders_given: usize,
    pub(crate) interruptions: u8,
    pub(crate) crashes: u8,

    /// For the promises alone, as is the next field: no agent reads them.
    pub(crate) highest_opened: Epoch,
    pub(crate) was_stale: [bool; 4],
}

impl Index<CopyId> for World {
    type Output = Agent;

    fn index(&self, copy: CopyId) -> &Agent {
        &self.agents[index(copy)]
    }
}

impl IndexMut<CopyId> for World {
    fn index_mut(&mut self, copy: CopyId) -> &mut Agent {
        &mut self.agents[index(copy)]
    }
}

impl World {
    pub(crate) fn new() -> Self {
        let directory = |copy| Directory { is_current: copy == ASH, ..Directory::default() };
        Self {
            registry: Registry::new(unborn_disk()),
            agents: COPIES.map(|copy| Agent::start(copy, directory(copy))),
            strays: Vec::new(),
            snapshot: None,
            rolled_back: None,
            orders_given: 0,
            interruptions: 0,
            crashes: 0,
            highest_opened: Epoch::UNBORN,
            was_stale: [false; 4],
        }
    }

    pub(crate) fn exists(&self, copy: CopyId) -> bool {
        self.registry.versions().any(|record| record.role(copy).is_some())
    }

    /// Reads wait for a sync standby as writes do, so this is also "can serve a read".
    pub(crate) fn can_acknowledge(&self, copy: CopyId) -> bool {
        self[copy].is_open && self[copy].waits_for.is_none_or(|it| self[it].takes_data_from(copy))
    }

    pub(crate) fn is_behind_witness(&self, scenario: &Scenario, copy: CopyId) -> bool {
        scenario.rollback == Some(Rollback::Witnessed)
            && self.rolled_back == Some(copy)
            && !self[copy].directory.is_current
    }

    pub(crate) fn take(&mut self, scenario: &Scenario, step: Step) {
        match step {
            Step::NextOrder => {
                let accepted = self.registry.swap(&scenario.orders[self.orders_given]);
                self.orders_given += usize::from(accepted);
            }
            Step::Interrupt(change) => self.interruptions += u8::from(self.registry.swap(&change)),
            Step::Land(change) => self.land(scenario, &change),
            Step::Tell(copy, news) => self.tell(scenario, copy, news, usize::MAX),
            Step::TellAndCrash(copy, news, done) => {
                self.tell(scenario, copy, news, done);
                self.take(scenario, Step::Crash(copy));
            }
            Step::Write(copy) => self.write(copy),
            Step::Connect { source, replica } => self.connect(scenario, source, replica),
            Step::Mirror { source, replica } => self.mirror(source, replica),
            Step::WaitForStandby { owner, standby } => {
                self[owner].waits_for = Some(standby);
                self.mirror(owner, standby);
                self[owner].caught_up = self[owner].opened.map(|epoch| (standby, epoch));
            }
            Step::Fetch { standby, copy, from } => {
                if scenario.flaw != Some(Flaw::NoFenceAtFetch) {
                    self.raise(standby, Event::Connected(from.next()));
                }
                if self[standby].custody.accepts_stream(from.next()) {
                    self.mirror(standby, copy);
                    self[copy].directory.rebuilt_at = Some(from);
                }
            }
            Step::Crash(copy) => {
                self.crashes += 1;
                self.restart(copy, self[copy].directory);
            }
            Step::Snapshot(copy) => self.snapshot = Some((copy, self[copy].directory)),
            Step::RollBack => self.roll_back(scenario),
        }
    }

    fn land(&mut self, scenario: &Scenario, change: &Change) {
        let mut sent = change.clone();
        let checks_epochs = scenario.flaw != Some(Flaw::NoEpochCheck);
        if !checks_epochs && let Change::Commit { from, .. } = &mut sent {
            *from = self.registry.record().epoch;
        }
        if !self.registry.swap(&sent) {
            return;
        }
        for call in self.agents.iter_mut().filter_map(|agent| agent.call.as_mut()) {
            call.has_won |= call.change == *change;
        }
        // A swap that is refused now that its epoch has passed is refused for good.
        let record = self.registry.record();
        self.strays.retain(|it| {
            !checks_epochs || expected_epoch(it) >= record.epoch || record.apply(it, 0).is_ok()
        });
    }

    fn tell(&mut self, scenario: &Scenario, copy: CopyId, news: News, actions_max: usize) {
        let event = self.event(copy, news);
        if let Event::Saw(record) | Event::Answered { record, .. } = &event
            && record.owner.copy == copy
            && self[copy].opened.is_none()
            && scenario.flaw != Some(Flaw::WitnessOnlyAtStart)
        {
            self.ask_witness(scenario, copy);
        }
        let agent = &mut self[copy];
        match news {
            News::Won | News::Refused { .. } => agent.call = None,
            News::GaveUp => {
                agent.handoff = None;
                agent.is_open |= scenario.flaw == Some(Flaw::ReopenAfterGo);
            }
            News::StandbyLost if scenario.flaw == Some(Flaw::DropStandbyAtOnce) => {
                agent.waits_for = None;
            }
            _ => {}
        }
        for action in agent.custody.step(event).into_iter().take(actions_max) {
            if let (Action::Drain, News::Switch(handoff)) = (&action, news) {
                self[copy].handoff = Some(handoff);
            }
            self.perform(copy, action);
        }
    }

    fn raise(&mut self, copy: CopyId, event: Event) {
        for action in self[copy].custody.step(event) {
            self.perform(copy, action);
        }
    }

    fn perform(&mut self, copy: CopyId, action: Action) {
        let agent = &mut self[copy];
        match action {
            Action::Remember(memory) => {
                agent.directory.memory = memory;
                agent.inbound.take_if(|stream| stream.epoch < memory.fence);
            }
            Action::Swap(change) => {
                agent.call = Some(Call { change: change.clone(), has_won: false });
                if !self.strays.contains(&change) {
                    self.strays.push(change);
                }
            }
            Action::Open(epoch) => {
                (agent.opened, agent.is_open, agent.waits_for) = (Some(epoch), true, None);
                (agent.inbound, agent.go, agent.caught_up) = (None, None, None);
                self.highest_opened = self.highest_opened.max(epoch);
            }
            Action::Drain => agent.is_open = false,
            Action::SayGo(epoch) => {
                let handoff = agent.handoff.expect("a handoff is under way");
                if self[handoff.to].takes_data_from(copy) {
                    self.mirror(copy, handoff.to);
                    self[handoff.to].go = Some((epoch, handoff.id));
                }
            }
            Action::Resume => agent.is_open = true,
            Action::Refuse => {
                let custody = agent.custody.clone();
                let is_stale = custody.memory().standing == Standing::Stale;
                self.restart(copy, self[copy].directory);
                self[copy].custody = custody;
                self.was_stale[index(copy)] |= is_stale;
            }
        }
    }

    fn write(&mut self, copy: CopyId) {
        let standby = self[copy].waits_for;
        let was_current = self[copy].directory.is_current;
        for other in COPIES {
            self[other].directory.is_current =
                was_current && (other == copy || standby == Some(other));
        }
        if let Some((_, snapshot)) = &mut self.snapshot {
            snapshot.is_current = false;
        }
    }

    fn connect(&mut self, scenario: &Scenario, source: CopyId, replica: CopyId) {
        let epoch = self[source].opened.expect("only a copy that has opened connects");
        if scenario.flaw != Some(Flaw::NoFenceAtConnection) {
            self.raise(replica, Event::Connected(epoch));
        }
        if self[replica].custody.accepts_stream(epoch) {
            (self[replica].inbound, self[replica].go) = (Some(Stream { source, epoch }), None);
            self.mirror(source, replica);
        }
    }

    fn mirror(&mut self, source: CopyId, replica: CopyId) {
        self[replica].directory.is_current = self[source].directory.is_current;
    }

    fn restart(&mut self, copy: CopyId, directory: Directory) {
        self[copy] = Agent::start(copy, directory);
        for agent in &mut self.agents {
            agent.inbound.take_if(|stream| stream.source == copy);
        }
    }

    /// An agent that starts takes no stream until it has read the record afresh. Only a rollback
    /// needs that, so after a plain crash the search allows it anything.
    fn roll_back(&mut self, scenario: &Scenario) {
        let (copy, directory) = self.snapshot.take().expect("a snapshot was taken");
        self.rolled_back = Some(copy);
        self.restart(copy, directory);
        if directory.memory.won > Epoch::UNBORN || self.registry.record().owner.copy == copy {
            self.ask_witness(scenario, copy);
        }
        self.raise(copy, Event::Saw(self.registry.record().clone()));
    }

    fn ask_witness(&mut self, scenario: &Scenario, copy: CopyId) {
        if self.is_behind_witness(scenario, copy) {
            self.raise(copy, Event::RolledBack);
        }
    }
}
