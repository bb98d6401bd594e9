//! Everything that can happen next.

use tidewater_ownership::{Attendance, CopyId, Epoch, Event};

use crate::controller::{EVERYONE, Roll, waive};
use crate::scenario::{HOSTS, HostId, Order, Scenario};
use crate::world::{LocalCopy, Rollback, World};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Step {
    ReceiveRecord(HostId),
    Write(CopyId),
    Mirror { source: CopyId, replica: CopyId },
    Enroll(CopyId),
    EnrollAgain(CopyId),
    DropStandby(CopyId),
    HandOver { source: CopyId, arrives: bool },
    AbandonHandoff(CopyId),
    FailOver(CopyId),
    Rebuild(CopyId),
    Swap { copy: CopyId, is_answered: bool },

    NextOrder,
    Give(Order),
    Expire,
    CallRoll(Roll),
    ForceStart(Roll, Option<HostId>),
    AcceptLoss(Roll),

    Restart(HostId),
    Reboot(HostId),
    CutPowerInFlush { owner: CopyId, standby: CopyId },
    RebootAndFailToOpen(CopyId),
    OpenUnreadable(HostId),
    StartCold,
    CutAllPower,
    SaveState,
    RollBack,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Kind {
    /// The step happens by itself sooner or later, if every host is up.
    Due,
    /// The step need never happen, and can happen only so often. Silence is of this kind.
    Optional,
    /// The step could be repeated for ever, so a search allows only so many.
    Fault,
}

fn due_if(is_due: bool) -> Kind {
    if is_due { Kind::Due } else { Kind::Fault }
}

impl World {
    /// Returns the steps that are worth trying. [`World::after`] finds out which are possible.
    pub(crate) fn steps(&self, scenario: &Scenario) -> Vec<(Step, Kind)> {
        let mut steps = Vec::with_capacity(64);
        for host in HOSTS {
            steps.push((Step::ReceiveRecord(host), Kind::Due));
            if self.hosts[host].unreadable.is_some() {
                steps.push((Step::OpenUnreadable(host), Kind::Due));
            }
            if !self.hosts[host].copies.is_empty() {
                steps.push((Step::Restart(host), Kind::Fault));
                steps.push((Step::Reboot(host), Kind::Fault));
            }
        }
        for (_, copy) in self.copies().filter(|(_, copy)| copy.machine.is_live()) {
            self.steps_of_copy(copy, scenario, &mut steps);
        }
        self.steps_of_roll_calls(scenario, &mut steps);
        steps.extend([
            (Step::NextOrder, Kind::Optional),
            (Step::Expire, Kind::Optional),
            (Step::StartCold, Kind::Fault),
            (Step::CutAllPower, Kind::Fault),
        ]);
        if scenario.takes_any_order {
            steps.extend(Order::all().map(|order| (Step::Give(order), Kind::Fault)));
        }
        if scenario.takes_any_order && scenario.exchanges_standbys {
            steps.extend(Order::EXCHANGE.map(|order| (Step::Give(order), Kind::Fault)));
        }
        if scenario.machine.is_some() && self.rollback != Rollback::Done {
            steps.push((Step::RollBack, Kind::Optional));
            if self.rollback == Rollback::Possible {
                steps.push((Step::SaveState, Kind::Optional));
            }
        }
        steps
    }

    fn steps_of_copy(&self, copy: &LocalCopy, scenario: &Scenario, steps: &mut Vec<(Step, Kind)>) {
        let (id, memory) = (copy.id, &copy.memory);
        if scenario.has_unreadable_copies {
            steps.push((Step::RebootAndFailToOpen(id), Kind::Fault));
        }
        if memory.request.is_some() {
            steps.extend([true, false].map(|is_answered| {
                let copy = id;
                (Step::Swap { copy, is_answered }, due_if(is_answered))
            }));
        }
        if copy.machine.is_idle_replica() {
            // An owner that keeps dropping its standby could beat it to every epoch.
            let is_first_try = copy.machine.epochs().asked == Epoch::UNINITIALIZED;
            steps.push((Step::FailOver(id), due_if(is_first_try)));
            steps.push((Step::Rebuild(id), Kind::Due));
        }
        if memory.is_handing_over {
            let is_asking = |(_, other): (_, &LocalCopy)| other.machine.is_asking_for_epoch();
            let is_hopeless = !self.copies().any(is_asking);
            steps.push((Step::AbandonHandoff(id), due_if(is_hopeless)));
        }
        if memory.has_opened {
            let replicas = self
                .record_at(id)
                .into_iter()
                .flat_map(|at| at.replica_locations());
            steps.extend(replicas.map(|replica| {
                let (source, replica) = (id, replica.copy);
                (Step::Mirror { source, replica }, Kind::Due)
            }));
        }
        if copy.machine.serving().is_none() {
            return;
        }
        if self.ledger.writes_made < scenario.writes_max {
            steps.push((Step::Write(id), Kind::Optional));
            let standbys = copy.awaited().filter(|_| scenario.has_tails);
            let cut = |standby| (Step::CutPowerInFlush { owner: id, standby }, Kind::Fault);
            steps.extend(standbys.map(cut));
        }
        let is_owner = self.record.as_ref().is_some_and(|at| at.owner.copy == id);
        let must_drop = is_owner && !self.can_answer(copy);
        match memory.awaited {
            Some(_) => steps.push((Step::DropStandby(id), due_if(must_drop))),
            None => steps.push((Step::Enroll(id), Kind::Due)),
        }
        if scenario.exchanges_standbys {
            steps.push((Step::EnrollAgain(id), Kind::Due));
        }
        steps.extend([true, false].map(|arrives| {
            let source = id;
            (Step::HandOver { source, arrives }, due_if(arrives))
        }));
    }

    /// Any set of hosts may be silent in a roll call.
    fn steps_of_roll_calls(&self, scenario: &Scenario, steps: &mut Vec<(Step, Kind)>) {
        steps.push((Step::CallRoll(EVERYONE), Kind::Due));
        steps.push((Step::ForceStart(EVERYONE, None), Kind::Optional));
        for silent in 0..1 << HOSTS.len() {
            let roll = HOSTS.map(|host| match silent >> host & 1 {
                0 => Attendance::Answered,
                _ => Attendance::Silent,
            });
            if roll != EVERYONE {
                steps.push((Step::CallRoll(roll), Kind::Optional));
            }
            if scenario.accepts_losses {
                steps.push((Step::AcceptLoss(roll), Kind::Fault));
            }
            if scenario.has_rash_operator {
                steps.push((Step::CallRoll(waive(roll)), Kind::Fault));
                let heard = HOSTS.into_iter().filter(|host| silent >> host & 1 == 0);
                steps.extend(heard.map(|host| (Step::ForceStart(roll, Some(host)), Kind::Fault)));
            }
        }
    }

    /// Returns the checked state after `step`, unless the step is impossible or changes nothing.
    pub(crate) fn after(&self, step: Step, scenario: &Scenario) -> Option<Self> {
        let mut next = self.clone();
        next.take(step, scenario)?;
        next.check();
        (next != *self).then_some(next)
    }

    fn take(&mut self, step: Step, scenario: &Scenario) -> Option<()> {
        match step {
            Step::ReceiveRecord(host) => self.receive_record(host, scenario)?,
            Step::Write(id) => {
                let write = self.ledger.next_write();
                let copy = self.copy_mut(id);
                copy.writes |= write;
                copy.position.sequence = copy.position.sequence.next();
            }
            Step::Mirror { source, replica } => self.mirror(source, replica, scenario)?,
            Step::Enroll(id) => self.enroll(id, scenario)?,
            Step::EnrollAgain(id) => self.enroll_again(id, scenario)?,
            Step::DropStandby(id) => self.copy_mut(id).raise(Event::StandbyLost),
            Step::HandOver { source, arrives } => self.hand_over(source, arrives, scenario)?,
            Step::AbandonHandoff(id) => {
                let copy = self.copy_mut(id);
                copy.memory.is_handing_over = false;
                copy.raise(Event::HandoffAbandoned);
            }
            Step::FailOver(id) => self.fail_over(id)?,
            Step::Rebuild(id) => self.rebuild(id)?,
            Step::Swap { copy, is_answered } => self.swap(copy, is_answered, scenario)?,

            Step::NextOrder => {
                self.obey(*scenario.orders.get(self.orders_given)?)?;
                self.orders_given += 1;
            }
            Step::Give(order) => self.obey(order)?,
            Step::Expire => self.expire()?,
            Step::CallRoll(roll) => self.call_roll(roll, scenario)?,
            Step::ForceStart(roll, host) => self.force_start(roll, host, scenario)?,
            Step::AcceptLoss(roll) => self.accept_loss(roll, scenario)?,

            Step::Restart(host) => self.restart(host),
            Step::Reboot(host) => self.reboot(host, scenario),
            Step::CutPowerInFlush { owner, standby } => {
                self.cut_power_in_flush(owner, standby, scenario)?;
            }
            Step::RebootAndFailToOpen(id) => self.reboot_and_fail_to_open(id, scenario),
            Step::OpenUnreadable(host) => self.hosts[host].open_unreadable(),
            Step::StartCold => self.start_cold(scenario),
            Step::CutAllPower => {
                for host in HOSTS {
                    self.reboot(host, scenario);
                }
                self.start_cold(scenario);
            }
            Step::SaveState => self.save_state(scenario.machine?, scenario),
            Step::RollBack => self.roll_back(scenario.machine?, scenario),
        }
        Some(())
    }

    /// Returns the steps that are due and the states after them. The hosts that have not answered in
    /// `roll` are dead.
    pub(crate) fn due(&self, roll: Roll, scenario: &Scenario) -> Vec<(Step, Self)> {
        let steps = self.steps(scenario).into_iter();
        let due = steps.filter_map(|(step, kind)| match step {
            _ if kind != Kind::Due => None,
            Step::ReceiveRecord(host) if roll[host] != Attendance::Answered => None,
            Step::CallRoll(_) => Some(Step::CallRoll(roll)),
            _ => Some(step),
        });
        Vec::from_iter(due.filter_map(|step| Some((step, self.after(step, scenario)?))))
    }

    /// Returns the state from which a search of `scenario` begins.
    pub(crate) fn set_up(scenario: &Scenario) -> Self {
        if scenario.begins_unborn {
            return Self::new();
        }
        let come_to_rest = |mut world: Self| {
            while let Some((_, next)) = world.due(EVERYONE, scenario).pop() {
                world = next;
            }
            world
        };
        let mut world = come_to_rest(Self::new());
        for order in &scenario.setup {
            world.obey(*order).expect("the order is accepted");
            world = come_to_rest(world);
        }
        world
    }
}
