//! Turns goals into the input of one round of planning, and the planner's decisions into updates. Nothing here does I/O.

use std::collections::{BTreeSet, HashMap};

use tidewater_cluster::store::{Group, Intent, RegistryUpdate, Versioned};
use tidewater_cluster::{ApiError, ApiResult, Cluster};
use tidewater_ownership::{Change, DiskId, HostName, Move};
use tidewater_planner::{Decision, Disk, Sites, Step};
use tidewater_registry::Revision;

use crate::changes::{destination_on, make_way_for, new_copy_on, new_move};
use crate::disks;
use crate::intents::{self, Aim, DiskGoal, Fate, order};
use crate::moves::comparison;
use crate::placement::{mark_hosts, planner_disk, with_commitments};
use crate::vms::MachineInput;

/// The input of one round of planning.
#[derive(Debug, Default)]
pub struct PlannerInput {
    pub sites: Sites,
    pub disks: Vec<Disk>,
    pub machines: MachineInput,
    pub steering: HashMap<DiskId, Steering>,
    /// The disks whose moves give way. Such a move is hidden from the planner, and so lasts until there is one to take
    /// its place.
    displaced: Vec<Disk>,
}

/// The ids of the intents for which the planner acts on one disk.
#[derive(Debug)]
pub struct Steering {
    owner: Option<String>,
    standby: Option<String>,
}

/// The groups that compete for hosts and links: those that any intent may want, and those that are moving.
pub fn contenders(cluster: &Cluster, proposed: Option<&Intent>) -> Vec<Group> {
    let active = cluster.catalog.intents.active().map(|it| &it.value);
    let wanted = active
        .chain(proposed)
        .flat_map(|it| intents::scope(cluster, it));
    let moving = cluster
        .moves_under_way()
        .map(|(record, _)| Group::of(record));
    wanted.chain(moving).collect()
}

impl PlannerInput {
    /// Adds whatever of `group` is moving, or is not at its goal.
    pub fn add_group(&mut self, cluster: &Cluster, group: &Group, proposed: Option<&Intent>) {
        let goal = intents::goal(cluster, group, proposed);
        let first = self.disks.len();
        for disk in &goal.disks {
            let has_aim = disk.owner.is_some() || disk.standby.is_some();
            if has_aim || disk.awaits_standby.is_some() || disk.fate.is_some() {
                self.add_disk(cluster, disk);
            }
        }
        if let Some((vm, aim)) = group.vm().zip(goal.machine) {
            self.machines
                .add(cluster, vm, &aim, &mut self.disks[first..]);
        }
    }

    fn add_disk(&mut self, cluster: &Cluster, goal: &DiskGoal) {
        let (owner, standby) = (goal.owner.as_ref(), goal.standby.as_ref());
        let only_to = |aim: Option<&Aim>| aim.map(|it| it.intent.only_to()).unwrap_or_default();
        let mut disk = Disk {
            order: owner.map(|aim| order(aim.intent)),
            home: owner.and_then(|aim| aim.to.clone()),
            only_to: only_to(owner),
            // A promotion leaves a standby for the owner's evacuation to move.
            standby_only_to: only_to(standby.or(owner)),
            standby_must_leave: standby.is_some(),
            standby_home: standby.and_then(|aim| aim.to.clone()),
            ..planner_disk(cluster, goal.record)
        };
        match (&goal.fate, &mut disk.job) {
            (Some(Fate::Steered), Some(job)) => job.planned = true,
            (Some(Fate::GivesWay), _) => {
                self.displaced.push(disk.clone());
                disk.job = None;
            }
            _ => {}
        }
        let steering = Steering {
            owner: goal.mover().map(|intent| intent.id.clone()),
            standby: standby.map(|aim| aim.intent.id.clone()),
        };
        self.steering.insert(disk.id, steering);
        self.disks.push(disk);
    }

    /// The hosts that the disks and the machines name. One may be yielded many times.
    pub fn named_hosts(&self) -> impl Iterator<Item = &HostName> {
        let of_disks = self.disks.iter().flat_map(|disk| {
            let more = [&disk.replacement, &disk.home, &disk.standby_home];
            disk.related_hosts().chain(more.into_iter().flatten())
        });
        let of_machines = (self.machines.machines.iter())
            .flat_map(|it| it.home.iter().chain(&it.disks_host).chain([&it.host]));
        let in_transit = (self.machines.under_way.iter()).flat_map(|it| [&it.from, &it.to]);
        let lists = (self
            .disks
            .iter()
            .flat_map(|it| [&it.only_to, &it.standby_only_to]))
        .chain(self.machines.machines.iter().map(|it| &it.only_to));
        let lists = BTreeSet::from_iter(lists.map(|it| &**it));
        of_disks
            .chain(of_machines)
            .chain(in_transit)
            .chain(lists.into_iter().flatten())
    }

    /// If the planner may have to choose any host, about how many it must choose at once.
    pub fn choices(&self) -> Option<usize> {
        let free = self.disks.iter().filter(|disk| {
            (disk.order.is_some() && disk.home.is_none())
                || (disk.standby_must_leave && disk.standby_home.is_none())
        });
        let machines = (self.machines.machines.iter()).filter(|it| it.home.is_none());
        let machines = machines.count();
        let unplaced = free
            .clone()
            .filter(|it| it.job.is_none() && it.replacement.is_none());
        (free.count() + machines > 0).then(|| unplaced.count() + machines)
    }

    /// Completes the input with the [`bare_sites`](crate::placement::bare_sites) of the hosts that it needs.
    pub fn add_sites(&mut self, cluster: &Cluster, bare: Sites, proposed: Option<&Intent>) {
        self.sites = with_commitments(cluster, bare);
        if let Some(proposed) = proposed {
            mark_hosts(&mut self.sites, proposed);
        }
        for disk in self.displaced.drain(..) {
            self.sites.release(&disk);
        }
    }
}

/// Tells whether a plan is still good for an entry. Whatever it is not good for is left to the next round.
#[derive(Debug)]
pub struct Basis {
    /// The revision at which the round began to read.
    pub revision: Revision,
    /// The evacuations that had yet to note their homes.
    unready: BTreeSet<String>,
    /// Set once anything has been left to the next round.
    pub is_outdated: bool,
}

impl Basis {
    pub fn new(cluster: &Cluster) -> Self {
        let unready =
            (cluster.catalog.intents.active()).filter(|it| !intents::has_noted_homes(cluster, it));
        Self {
            revision: cluster.catalog.revision,
            unready: unready.map(|it| it.id.clone()).collect(),
            is_outdated: false,
        }
    }

    /// Whether any intent may move anything.
    pub fn has_ready_intent(&self, cluster: &Cluster) -> bool {
        (cluster.catalog.intents.active()).any(|it| !self.unready.contains(&it.id))
    }

    pub fn unchanged<'a, T>(
        &mut self,
        entry: Option<&'a Versioned<T>>,
    ) -> ApiResult<&'a Versioned<T>> {
        let unchanged = entry.filter(|it| it.version <= self.revision);
        self.is_outdated |= unchanged.is_none();
        unchanged.ok_or_else(outdated)
    }

    pub fn intent<'a>(&mut self, cluster: &Cluster<'a>, id: &str) -> ApiResult<&'a Intent> {
        let ready = cluster
            .catalog
            .intents
            .get(id)
            .filter(|_| !self.unready.contains(id));
        Ok(self.unchanged(Some(ready.ok_or_else(outdated)?))?)
    }
}

fn outdated() -> ApiError {
    ApiError::conflict("it has just changed, and is being planned again")
}

/// Adds one of the planner's decisions to `update`.
pub fn carry_out(
    cluster: &Cluster,
    basis: &mut Basis,
    update: RegistryUpdate,
    decision: &Decision,
    steering: &Steering,
) -> ApiResult<RegistryUpdate> {
    let record = basis.unchanged(cluster.catalog.disks.get(&decision.disk))?;
    // Replacing the replica that an owner waits for would end that wait, which only an operator may
    // do.
    if let Some(waiting) = cluster.waiting(record) {
        return Err(ApiError::conflict(format!(
            "it waits, because {}",
            waiting.reason
        )));
    }
    let mut intent =
        |id: &Option<String>| id.as_ref().map(|id| basis.intent(cluster, id)).transpose();
    let (mover, of_standby) = (intent(&steering.owner)?, intent(&steering.standby)?);
    let is_own = |job: &&Move| job.evacuation.as_ref() == mover.map(|it| &it.id);
    let mut changes = Vec::new();
    let mut job_id = record.moving.as_ref().filter(is_own).map(|job| job.id);
    let mut destination = record.moving.as_ref().map(|job| &job.to.host);
    for step in &decision.steps {
        if let Step::Start { to, .. } | Step::Redirect(to) = step {
            destination = Some(to);
        }
        // A promotion needs no link, and is admitted by the comparison of its standby.
        if *step == Step::Admit
            && destination.is_some_and(|to| comparison::is_needed(cluster, record, to, mover))
        {
            continue;
        }
        let id = mover.and(job_id).ok_or_else(outdated);
        let change = match step {
            Step::Start { to, rank, held } => {
                let mover = mover.ok_or_else(outdated)?;
                let job = Move {
                    admitted: false,
                    held: *held,
                    background: mover.is_preparing,
                    is_return: mover.avoid().is_none(),
                    is_round_trip: crate::rollout::puts::is_round_trip(cluster, mover, record),
                    rank: *rank,
                    give_up_seconds: mover.give_up_seconds,
                    evacuation: Some(mover.id.clone()),
                    ..new_move(record, to)
                };
                job_id = Some(job.id);
                changes.extend(make_way_for(record, &job));
                Change::StartMove(job)
            }
            Step::Redirect(to) => Change::Redirect {
                id: id?,
                to: destination_on(record, to),
            },
            Step::Admit => Change::Admit(id?),
            Step::Activate => Change::Activate(id?),
            Step::Withdraw(reason) => Change::Withdraw {
                id: id?,
                reason: reason.clone(),
            },
            Step::PrepareReplacement(to) => Change::PrepareReplacement(new_copy_on(to)),
            Step::ActivateReplacement => Change::ActivateReplacement,
            Step::DropReplacement => Change::RehomeStandby(None),
            Step::ReleaseHold => Change::ReleaseHold(id?),
            Step::RehomeStandby(to) => Change::RehomeStandby(Some(new_copy_on(to))),
        };
        changes.push(change);
    }
    // This condition ensures that nothing is started or admitted after an operator has been told
    // that the intent is paused or cancelled.
    let entries = mover.into_iter().chain(of_standby);
    let update = entries.fold(update, |update, it| {
        intents::expect(cluster, update, &it.id)
    });
    disks::revise_within(cluster, update, record, &changes, None)
}
