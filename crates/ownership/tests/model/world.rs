//! The state of one disk on every host, and what each step does to it.
//!
//! An event and its actions are one step. To every other host, a pause between two actions looks
//! like a late event or a late compare-and-swap. A crash between them does not, so it is a step of
//! its own.

use std::ops::{Index, IndexMut};

use tidewater_ownership::{
    Action, Change, CopyId, CopyMachine, Effect, Epoch, Event, HandoffOperation, Input, Validity,
};

use crate::agent::{Agent, Directory, PendingCas, Stream};
use crate::common::{ASH, ASH_AGAIN, BIRCH, CEDAR, index, uninitialized_disk};
use crate::driver;
use crate::registry::{Registry, expected_epoch};
use crate::scenario::{Flaw, Rollback, Scenario};
use crate::shared::{Shared, digest};
use crate::steps::{Message, Step};

pub(crate) const COPIES: [CopyId; 4] = [ASH, BIRCH, CEDAR, ASH_AGAIN];

/// One state of the model.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct World {
    pub(crate) registry: Registry,
    pub(crate) agents: [Shared<Agent>; 4],
    /// Every compare-and-swap that was sent and might still take effect, even if its sender has
    /// crashed or given up. They may arrive in any order, so the list is kept sorted, and its order
    /// does not make a new state.
    pub(crate) in_flight: Shared<Vec<Change>>,
    pub(crate) saved_state: Option<(CopyId, Directory)>,
    pub(crate) rolled_back: Option<CopyId>,

    pub(crate) orders_given: usize,
    pub(crate) interruptions: u8,
    pub(crate) crashes: u8,

    /// Only the promises read this field and the next one. No agent does.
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
        let directory = |copy| Directory {
            is_current: copy == ASH,
            ..Directory::default()
        };
        Self {
            registry: Registry::new(uninitialized_disk()),
            agents: COPIES.map(|copy| Shared::new(Agent::start(copy, directory(copy)))),
            in_flight: Shared::new(Vec::new()),
            saved_state: None,
            rolled_back: None,
            orders_given: 0,
            interruptions: 0,
            crashes: 0,
            highest_opened: Epoch::UNINITIALIZED,
            was_stale: [false; 4],
        }
    }

    pub(crate) fn exists(&self, copy: CopyId) -> bool {
        self.registry
            .versions()
            .any(|record| record.role(copy).is_some())
    }

    /// Returns whether `copy` can acknowledge a write. Reads wait for a sync standby as writes do,
    /// so this also says whether the copy can serve a read.
    pub(crate) fn can_acknowledge(&self, copy: CopyId) -> bool {
        self[copy].is_open
            && (self[copy]
                .waits_for
                .iter()
                .chain(&self[copy].also_waits_for))
            .all(|&standby| self[standby].takes_data_from(copy))
    }

    /// Returns whether `copy` was rolled back to before a write that another host knows about.
    pub(crate) fn is_behind_high_water_mark(&self, scenario: &Scenario, copy: CopyId) -> bool {
        scenario.rollback == Some(Rollback::Detectable)
            && self.rolled_back == Some(copy)
            && !self[copy].directory.is_current
    }

    pub(crate) fn take(&mut self, scenario: &Scenario, step: Step) {
        match step {
            Step::NextOrder => {
                let accepted = match scenario.orders.get(self.orders_given) {
                    Some(order) => self.registry.compare_and_swap(order),
                    None => self.registry.start_rebuilding(),
                };
                self.orders_given += usize::from(accepted);
            }
            Step::Interrupt(change) => {
                self.interruptions += u8::from(self.registry.compare_and_swap(&change))
            }
            Step::Land(change) => self.land(scenario, &change),
            Step::Deliver(copy, message) => self.deliver(scenario, copy, message, usize::MAX),
            Step::DeliverAndCrash(copy, message, done) => {
                self.deliver(scenario, copy, message, done);
                self.take(scenario, Step::Crash(copy));
            }
            Step::Write(copy) => self.write(copy),
            Step::Connect { source, replica } => self.connect(scenario, source, replica),
            Step::Mirror { source, replica } => self.mirror(source, replica),
            Step::SendCutover(source) => self.send_cutover(scenario, source),
            Step::Fetch {
                standby,
                copy,
                from,
            } => {
                if scenario.flaw != Some(Flaw::NoFenceAtFetch) {
                    self.raise(scenario, standby, Event::Connected(from.next()));
                }
                if self[standby]
                    .machine
                    .ownership()
                    .accepts_stream(from.next())
                {
                    self.mirror(standby, copy);
                    self[copy].directory.rebuilt_at = Some(from);
                }
            }
            Step::Crash(copy) => {
                self.crashes += 1;
                self.restart(copy, self[copy].directory);
            }
            Step::SaveState(copy) => self.saved_state = Some((copy, self[copy].directory)),
            Step::RollBack => self.roll_back(scenario),
        }
    }

    fn land(&mut self, scenario: &Scenario, change: &Change) {
        let mut sent = change.clone();
        let checks_epochs = scenario.flaw != Some(Flaw::NoEpochCheck);
        if !checks_epochs && let Change::Commit { from, .. } = &mut sent {
            *from = self.registry.record().epoch;
        }
        if !self.registry.compare_and_swap(&sent) {
            return;
        }
        for agent in &mut self.agents {
            if agent
                .pending_cas
                .as_ref()
                .is_some_and(|pending_cas| pending_cas.change == *change && !pending_cas.has_won)
            {
                agent.pending_cas = Some(PendingCas {
                    change: change.clone(),
                    has_won: true,
                });
            }
        }
        self.forget_refused_requests(scenario);
    }

    /// Drops the requests that are refused and whose epoch has passed. The record's epoch never
    /// falls, so they would be refused for good.
    fn forget_refused_requests(&mut self, scenario: &Scenario) {
        let record = self.registry.record();
        let is_dead = |request: &Change| {
            expected_epoch(request) < record.epoch && record.apply(request, 0).is_err()
        };
        if scenario.flaw != Some(Flaw::NoEpochCheck) && self.in_flight.iter().any(is_dead) {
            self.in_flight.retain(|request| !is_dead(request));
        }
    }

    /// Passes `message` to the machine of `copy`, and carries out at most `actions_max` of its
    /// actions.
    fn deliver(&mut self, scenario: &Scenario, copy: CopyId, message: Message, actions_max: usize) {
        let shown = match message {
            Message::Record { version } | Message::Refused { version } => Some(version),
            Message::Won => Some(self.registry.newest()),
            _ => None,
        };
        let pending_cas = self[copy].pending_cas.clone();
        if shown.is_some_and(|version| self.registry.version(version).owner.copy == copy)
            && self[copy].opened.is_none()
            && scenario.flaw != Some(Flaw::RollbackCheckOnlyAtStart)
        {
            self.check_high_water_mark(scenario, copy);
        }
        // A quarantine forgets the pending request, but its result is on its way all the same.
        self[copy].pending_cas = pending_cas;
        let mut machine = self[copy].machine.clone();
        let effects = self.drive(scenario, copy, &mut machine, message);
        let agent = &mut self[copy];
        agent.machine = machine;
        match message {
            Message::Won | Message::Refused { .. } => agent.pending_cas = None,
            Message::HandoffStepFailed => {
                agent.is_open |= scenario.flaw == Some(Flaw::ReopenAfterCutover)
            }
            _ => {}
        }
        let mut actions_left = actions_max;
        for effect in effects {
            if actions_left == 0 {
                break;
            }
            actions_left -= usize::from(matches!(effect, Effect::Ownership(_)));
            if scenario.flaw == Some(Flaw::DropStandbyAtOnce)
                && matches!(
                    effect,
                    Effect::Ownership(Action::CompareAndSwap(Change::Claim { .. }))
                )
            {
                self[copy].waits_for = None;
            }
            self.apply(scenario, copy, effect);
        }
        // A command that the stream would drop can do nothing more, since epochs only rise.
        let epoch = self[copy].directory.epochs.won;
        self[copy]
            .cutovers
            .retain(|attempt| scenario.obeys_cutover(attempt, epoch));
        self.forget_refused_requests(scenario);
    }

    fn raise(&mut self, scenario: &Scenario, copy: CopyId, event: Event) {
        for effect in driver::step(scenario, &mut self[copy].machine, Input::Ownership(event)) {
            self.apply(scenario, copy, effect);
        }
    }

    fn apply(&mut self, scenario: &Scenario, copy: CopyId, effect: Effect) {
        let agent = &mut self[copy];
        match effect {
            Effect::Ownership(action) => self.perform(scenario, copy, action),
            Effect::Handoff(operation) => {
                agent.handoff = operation;
                if let Some(HandoffOperation::CutOver { attempt, .. }) = operation {
                    agent.cutovers.push(attempt);
                    agent.spent_stream = Some(attempt.to);
                }
            }
            Effect::Enrollment(operation) => agent.enrollment = operation,
            Effect::Failover(operation) => agent.is_inspecting = operation.is_some(),
            Effect::WaitForStandby(standby) => {
                if *agent.waits_for.get_or_insert(standby) != standby
                    && scenario.flaw != Some(Flaw::NoWaitForReplacement)
                {
                    agent.also_waits_for = Some(standby);
                }
                self.mirror(copy, standby);
            }
            Effect::StopWaitingFor(standby) => {
                let replacement = agent.also_waits_for.take();
                if agent.waits_for == Some(standby) {
                    agent.waits_for = replacement;
                }
            }
            // The stream's thread may be stuck, so it can still send a cutover that it was given.
            Effect::EndOutbound(replica) => {
                if scenario.flaw != Some(Flaw::KeepStreamAfterCutover) {
                    agent.spent_stream.take_if(|spent| *spent == replica);
                }
            }
            Effect::Announce(_) | Effect::HandoffEnded { .. } => {}
        }
    }

    /// The cutover names the epoch that the source has by now, as the real stream's does.
    fn send_cutover(&mut self, scenario: &Scenario, source: CopyId) {
        let attempt = self[source].cutovers.remove(0);
        let epoch = self[source].directory.epochs.won;
        if scenario.obeys_cutover(&attempt, epoch) && self[attempt.to].takes_data_from(source) {
            self.mirror(source, attempt.to);
            // The cutover is the stream's last message.
            self[attempt.to].inbound = None;
            self[attempt.to].received_cutover = Some((epoch, attempt.id));
        }
    }

    fn perform(&mut self, scenario: &Scenario, copy: CopyId, action: Action) {
        let agent = &mut self[copy];
        match action {
            Action::EndInbound if scenario.flaw == Some(Flaw::CutoverOutlivesStream) => {
                let fence = agent.machine.ownership().epochs().fence;
                agent.inbound.take_if(|stream| stream.epoch < fence);
            }
            Action::EndInbound => {
                agent.inbound = None;
                agent.received_cutover = None;
            }
            Action::Persist(epochs) => agent.directory.epochs = epochs,
            Action::CompareAndSwap(change) => {
                agent.pending_cas = Some(PendingCas {
                    change: change.clone(),
                    has_won: false,
                });
                if !self.in_flight.contains(&change) {
                    self.in_flight.push(change);
                    self.in_flight.sort_by_key(digest);
                }
            }
            Action::Open(epoch) => {
                agent.opened = Some(epoch);
                agent.is_open = true;
                (agent.waits_for, agent.also_waits_for) = (None, None);
                self.highest_opened = self.highest_opened.max(epoch);
            }
            Action::Drain => agent.is_open = false,
            Action::Resume => agent.is_open = true,
            Action::Refuse => {
                // A stale or quarantined copy ignores everything else, so only its epochs are kept.
                let machine = CopyMachine::new(agent.machine.ownership().clone(), &driver::TIMING);
                let is_stale = machine.ownership().epochs().validity == Validity::Stale;
                self.restart(copy, self[copy].directory);
                self[copy].machine = machine;
                self.was_stale[index(copy)] |= is_stale;
            }
        }
    }

    fn write(&mut self, copy: CopyId) {
        let standbys = [self[copy].waits_for, self[copy].also_waits_for];
        let was_current = self[copy].directory.is_current;
        for other in COPIES {
            self.set_current(
                other,
                was_current && (other == copy || standbys.contains(&Some(other))),
            );
        }
        if let Some((_, saved_state)) = &mut self.saved_state {
            saved_state.is_current = false;
        }
    }

    fn connect(&mut self, scenario: &Scenario, source: CopyId, replica: CopyId) {
        let epoch = self[source]
            .opened
            .expect("only a copy that has opened connects");
        if scenario.flaw != Some(Flaw::NoFenceAtConnection) {
            self.raise(scenario, replica, Event::Connected(epoch));
        }
        if self[replica].machine.ownership().accepts_stream(epoch) {
            self[replica].inbound = Some(Stream { source, epoch });
            if scenario.flaw != Some(Flaw::CutoverOutlivesStream) {
                self[replica].received_cutover = None;
            }
            // A command never reaches a later stream.
            if !self[source].cutovers.is_empty() {
                self[source]
                    .cutovers
                    .retain(|attempt| attempt.to != replica);
            }
            self.mirror(source, replica);
        }
    }

    fn mirror(&mut self, source: CopyId, replica: CopyId) {
        self.set_current(replica, self[source].directory.is_current);
    }

    /// An agent that does not change is left alone, so that it stays shared with other states.
    fn set_current(&mut self, copy: CopyId, is_current: bool) {
        if self[copy].directory.is_current != is_current {
            self[copy].directory.is_current = is_current;
        }
    }

    fn restart(&mut self, copy: CopyId, directory: Directory) {
        self.agents[index(copy)] = Shared::new(Agent::start(copy, directory));
        for agent in &mut self.agents {
            if agent.inbound.is_some_and(|stream| stream.source == copy) {
                agent.inbound = None;
            }
        }
    }

    /// Puts a copy's directory back to the snapshot, and restarts its agent.
    ///
    /// An agent that starts accepts no stream until it has read the record afresh. Only a rollback
    /// depends on that, so the search does not impose it after a plain crash.
    fn roll_back(&mut self, scenario: &Scenario) {
        let (copy, directory) = self.saved_state.take().expect("a state was saved");
        self.rolled_back = Some(copy);
        self.restart(copy, directory);
        if directory.epochs.won > Epoch::UNINITIALIZED || self.registry.record().owner.copy == copy
        {
            self.check_high_water_mark(scenario, copy);
        }
        self.raise(
            scenario,
            copy,
            Event::RecordReceived(self.registry.record().clone()),
        );
    }

    fn check_high_water_mark(&mut self, scenario: &Scenario, copy: CopyId) {
        if self.is_behind_high_water_mark(scenario, copy) {
            self.raise(scenario, copy, Event::RolledBack);
        }
    }
}
