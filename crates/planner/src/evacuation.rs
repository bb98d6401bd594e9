//! One round of planning for all evacuations.
//!
//! A round queues a move for each disk that must leave, redirects moves whose destinations are
//! lost, releases the holds of VMs whose disks are all ready, and admits queued moves while the links
//! have room. It keeps no state: the next round starts again from the records. The `standbys` module
//! hands disks over to their standbys and finds new hosts for standbys, and the `preparation` module
//! has the steps that only prepared evacuations need.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap, VecDeque};

use tidewater_ownership::{DiskId, HostName, Refusal};

use super::admission::{ASSUMED_UPLINK, AllLinks, is_scattered};
use super::fitness::NoPlace;
use super::model::{Decision, Disk, Job, MoveStage, Order, Plan, Sites, Step, Wait};
use super::placement::{Purpose, is_allowed, place_together, sample_size};
use crate::rule::Unfit;

/// The planner's moves have ranks from here on, so an operator's own moves go first.
const FIRST_RANK: u64 = 1 << 62;
/// No move is redirected until its destination has been silent for this long. The value is a
/// judgement, meant to outlast an agent's restart.
pub(super) const REDIRECT_SECONDS_MIN: f64 = 10.0;
/// The same, for a move that may only be crowded out. At a full queue, TCP was seen to leave one of
/// several connections silent for 20 s (`journal/scale.md`).
const CROWDED_REDIRECT_SECONDS_MIN: f64 = 60.0;
/// How many disks' changes fit in one registry transaction. The steps of a VM with more disks are stored
/// in parts, and the next round completes those of a part that has conflicted.
const TRANSACTION_DISKS_MAX: usize = 24;

/// Indexes into [`Round::disks`] of disks that go to one host, and are admitted and released
/// together. A group is either the disks of one VM whose orders agree, or a single disk.
pub(super) type Group = Vec<usize>;

/// The working state of a round. [`Round::apply`] keeps `sites`, `disks` and `links` as they will
/// be once `steps` are carried out, so that each decision sees the earlier ones.
pub(super) struct Round {
    pub sites: Sites,
    pub disks: Vec<Disk>,
    pub links: AllLinks,
    /// How many hosts each placement compares.
    pub sample_size: usize,
    /// The steps decided so far, for each of `disks`.
    steps: Vec<Vec<Step>>,
    pub waiting: BTreeMap<DiskId, Wait>,
    /// The indexes of the disks of each VM that is in several groups.
    divided_vms: BTreeMap<String, Vec<usize>>,
}

/// Plans one round. `disks` must include every disk that is moving, and every disk with a copy on a
/// host under evacuation.
pub fn plan(mut sites: Sites, disks: Vec<Disk>) -> Plan {
    sites.closed_racks = sites.rack_uplinks.keys().cloned().collect();
    for open in sites.hosts.values().filter(|site| site.is_open()) {
        sites.closed_racks.remove(&open.rack);
    }
    let mut links = AllLinks::default();
    for disk in &disks {
        links.count(&sites, disk);
        sites.expect_vm_of(disk);
        if let Some(replacement) = &disk.replacement {
            links.count_seeding(disk, replacement);
        }
    }
    let steps = vec![Vec::new(); disks.len()];
    let unplaced = disks.iter().filter(|it| {
        it.replacement.is_none()
            && it
                .job
                .as_ref()
                .is_none_or(|job| job.stage == MoveStage::Queued)
    });
    let mut round = Round {
        sample_size: sample_size(unplaced.count()),
        sites,
        disks,
        links,
        steps,
        waiting: BTreeMap::new(),
        divided_vms: BTreeMap::new(),
    };

    let mut groups = round.groups();
    round.divided_vms = round.find_divided_vms(&groups);
    round.queue(&mut groups);
    for group in &groups {
        round.redirect_if_lost(group);
        round.redirect_if_ailing(group);
        round.leave_unfit_destination(group);
        round.activate_if_nearly_done(group);
        round.release_hold(group);
    }
    round.promote_standbys(&groups);
    round.admit(&groups);
    round.settle_background_replacements();
    round.make_way_for_returning_standbys();
    round.rehome_standbys();

    let alone = (0..round.disks.len()).map(|index| vec![index]);
    let mut decide = |index: usize| {
        let steps = std::mem::take(&mut round.steps[index]);
        (!steps.is_empty()).then(|| Decision {
            disk: round.disks[index].id,
            steps,
        })
    };
    let parts = groups
        .iter()
        .flat_map(|it| it.chunks(TRANSACTION_DISKS_MAX));
    let together = parts.map(<[_]>::to_vec).chain(alone);
    let decisions = together.map(|group| group.into_iter().filter_map(&mut decide).collect());
    let mut decisions: Vec<Vec<_>> = decisions
        .filter(|group: &Vec<_>| !group.is_empty())
        .collect();
    // Admissions are committed first, so that links start to fill before the rest of the queue is
    // stored.
    decisions.sort_by_key(|group| {
        !group
            .iter()
            .any(|decision| decision.steps.contains(&Step::Admit))
    });
    Plan {
        decisions,
        waiting: round.waiting.into_iter().collect(),
        disks: round.disks,
        sites: round.sites,
    }
}

impl Round {
    /// Groups the disks whose moves the planner steers. A VM on several hosts may be part of several
    /// evacuations, and none of them may start or release a move that another keeps waiting.
    fn groups(&self) -> Vec<Group> {
        let mut groups = BTreeMap::<_, Group>::new();
        for (index, disk) in self.disks.iter().enumerate() {
            if let Some(order) = disk.order
                && disk.job.as_ref().is_none_or(|job| job.planned)
            {
                let waits = (order.is_preparing, order.hold, order.paused);
                groups
                    .entry((disk.vm.as_deref().ok_or(disk.id), &disk.home, waits))
                    .or_default()
                    .push(index);
            }
        }
        groups.into_values().collect()
    }

    fn find_divided_vms(&self, groups: &[Group]) -> BTreeMap<String, Vec<usize>> {
        let mut vms = BTreeMap::<_, Vec<&Group>>::new();
        for group in groups {
            if let Some(vm) = &self.disks[group[0]].vm {
                vms.entry(vm).or_default().push(group);
            }
        }
        (vms.into_iter().filter(|(_, groups)| groups.len() > 1))
            .map(|(vm, groups)| (vm.clone(), groups.into_iter().flatten().copied().collect()))
            .collect()
    }

    /// Makes the VM's disks on other hosts prefer `to`, where one disk is now bound, unless they have
    /// siblings on a host that is to stay in use.
    fn draw_siblings(&mut self, index: usize, to: &HostName) {
        let vm = self.disks[index].vm.as_ref();
        let stays = |host: &HostName| {
            (self.sites.hosts.get(host))
                .is_some_and(|it| !it.evacuating && it.preparation.is_none())
        };
        for &other in (vm.and_then(|vm| self.divided_vms.get(vm)).into_iter()).flatten() {
            let disk = &self.disks[other];
            if disk.owner != self.disks[index].owner
                && disk.owner != *to
                && !disk.siblings.as_ref().is_some_and(stays)
            {
                self.disks[other].siblings = Some(to.clone());
            }
        }
    }

    /// Gives every disk that must leave a queued move. Disks whose guests are busiest for their
    /// size go first: until they leave, they compete with every copy for the device, they grow, and
    /// their standbys take a share of the link. Only scattered disks go before them, the slowest first.
    fn queue(&mut self, groups: &mut [Group]) {
        let intensity = |group: &Group| {
            let sum = |of: fn(&Disk) -> f64| -> f64 {
                group.iter().map(|index| of(&self.disks[*index])).sum()
            };
            let to_standbys = sum(|disk| {
                disk.standby
                    .as_ref()
                    .map_or(0, |_| disk.write_bytes_per_second) as f64
            });
            (sum(Disk::load) + to_standbys) / sum(|disk| disk.allocated_bytes as f64).max(1.0)
        };
        groups.sort_by(|one, other| intensity(other).total_cmp(&intensity(one)));
        groups.sort_by_cached_key(|group| {
            let pieces = self.members(group).map(|disk| disk.pieces).max();
            Reverse(pieces.filter(|_| self.is_scattered(group)))
        });
        // A VM that may go anywhere must not take the place of one that has few hosts to choose from.
        groups.sort_by_key(|group| Reverse(self.disks[group[0]].wants.needs.require.len()));
        groups.sort_by_key(|group| self.order(group).rank);
        let ranks = self
            .disks
            .iter()
            .filter_map(|disk| disk.job.as_ref().map(|job| job.rank));
        let mut rank = ranks.fold(FIRST_RANK, u64::max);
        for group in groups.iter() {
            if self.jobs(group).count() < group.len()
                && let Some(to) = self.choose_or_wait(group)
            {
                self.send(group, &to, &mut rank);
            }
        }
        for (group, to) in self.pack(groups).unwrap_or_default() {
            for index in group {
                self.waiting.remove(&self.disks[*index].id);
            }
            self.send(group, &to, &mut rank);
        }
    }

    /// Gives each of the group's disks a move to `to`. New ones are ranked after `rank`.
    fn send(&mut self, group: &Group, to: &HostName, rank: &mut u64) {
        for &index in group {
            if self.disks[index].job.is_none() {
                // An agent shares its link among moves of one rank.
                *rank += u64::from(!self.order(group).all_at_once);
                let held = self.is_held(group) || self.order(group).is_preparing;
                let (to, rank) = (to.clone(), *rank);
                self.apply(index, Step::Start { to, rank, held });
            }
        }
        self.redirect(group, to);
    }

    /// Redirects a group if its destination is gone, is being evacuated or no longer suits
    /// its VM, or once waiting for a silent destination has cost as much time as starting over would.
    /// It also follows an intent that now names another host.
    fn redirect_if_lost(&mut self, group: &Group) {
        let is_preparing = self.order(group).is_preparing;
        let is_lost = |disk: &Disk| {
            let Some(job) = disk
                .job
                .as_ref()
                .filter(|job| job.stage != MoveStage::Queued)
            else {
                return false;
            };
            // Silence is the destination's fault only if the source is in a state to send.
            let source = self.sites.hosts.get(&disk.owner);
            let Some(source) = source.filter(|site| site.up && disk.is_served) else {
                return false;
            };
            let bytes_done = disk.allocated_bytes.saturating_sub(job.bytes_remaining) as f64;
            let redo_seconds = match source.uplink {
                Some(uplink) => bytes_done / uplink.max(1) as f64,
                // A background move may have done little in a long time.
                None if job.background => bytes_done / ASSUMED_UPLINK as f64,
                None => job.seconds_admitted - job.silent_seconds,
            };
            // A source whose orders are late would be no quicker with another destination.
            let is_overdue = |seconds_min| {
                !job.awaits_source && job.silent_seconds >= redo_seconds.max(seconds_min)
            };
            is_overdue(CROWDED_REDIRECT_SECONDS_MIN)
                || disk.home.as_ref().is_some_and(|home| *home != job.to)
                || (is_overdue(REDIRECT_SECONDS_MIN) && !self.may_be_crowded_out(disk, job))
                || (disk.home.is_none() && !is_allowed(&disk.only_to, &job.to))
                || self.sites.hosts.get(&job.to).is_none_or(|it| it.evacuating)
                || (self.sites.check_suitable(&job.to, disk))
                    .is_err_and(|it| it != Unfit::NoLibvirt && !(is_preparing && it.is_tie()))
        };
        if (self.is_parted(group) || group.iter().any(|index| is_lost(&self.disks[*index])))
            && let Ok(to) = self.choose(group)
        {
            self.redirect(group, &to);
        }
    }

    /// Redirects a group whose destination is slow or out of its guest's reach, if there is a better one.
    fn redirect_if_ailing(&mut self, group: &Group) {
        let is_held = self.order(group).hold;
        let ailing = self.members(group).find_map(|disk| {
            let job = disk
                .job
                .as_ref()
                .filter(|it| it.stage != MoveStage::Queued)?;
            // The operator may be migrating the guest there, or the VM's other disks may have arrived.
            let is_too_late = (is_held && job.is_copied)
                || (!job.held && disk.siblings.as_ref() == Some(&job.to));
            (!is_too_late && self.sites.is_ailing(&job.to, disk)).then(|| job.to.clone())
        });
        if let Some(slow) = ailing
            && let Ok(to) = self.choose(group)
            && (self.members(group))
                .all(|it| self.sites.is_better(it, [&slow, &to], it.standby.as_ref()))
        {
            self.redirect(group, &to);
        }
    }

    /// Whether the group's moves go to several hosts, because only some of its steps were stored.
    fn is_parted(&self, group: &Group) -> bool {
        let mut admitted = self.jobs(group).filter(|it| it.stage != MoveStage::Queued);
        let first = admitted.next();
        first.is_some_and(|first| admitted.any(|job| job.to != first.to))
    }

    /// Whether a silent move's destination is up, and the source's other moves use most of its link. They
    /// may be the cause of the silence, and waiting then costs the evacuation nothing.
    fn may_be_crowded_out(&self, disk: &Disk, job: &Job) -> bool {
        let others = (self.disks.iter())
            .filter(|other| other.owner == disk.owner && other.id != disk.id)
            .filter_map(|other| Some(other.job.as_ref()?.bytes_per_second));
        let used = others.fold(0, u64::saturating_add);
        let uplink = (self.sites.hosts.get(&disk.owner)).and_then(|source| source.uplink);
        self.sites.hosts.get(&job.to).is_some_and(|site| site.up)
            && uplink.is_some_and(|uplink| used > uplink / 2)
    }

    /// Lets a group hand over once all its moves are ready and its machine has migrated, unless the
    /// operator is to do that.
    fn release_hold(&mut self, group: &Group) {
        if self.order(group).hold || self.order(group).is_preparing {
            return;
        }
        let ready = self
            .jobs(group)
            .filter(|job| job.stage == MoveStage::Ready && !job.background)
            .count();
        for &index in group {
            let disk = &self.disks[index];
            if disk
                .job
                .as_ref()
                .is_some_and(|job| job.held && job.stage == MoveStage::Ready && !job.background)
            {
                if ready < group.len() || self.is_parted(group) {
                    self.waiting.insert(disk.id, Wait::Siblings);
                } else if disk.takes_machine {
                    self.waiting.insert(disk.id, Wait::Machine);
                } else {
                    self.apply(index, Step::ReleaseHold);
                }
            }
        }
    }

    /// Admits queued groups, one source at a time. The source with the fewest moves goes next, and
    /// among those the one with the most left to send. Under a rack's cap the sources then finish
    /// together. Otherwise the last would be left alone, with a link too narrow to fill the uplink.
    fn admit(&mut self, groups: &[Group]) {
        let mut queued: Vec<&Group> = groups.iter().collect();
        queued.retain(|group| {
            self.jobs(group).any(|job| job.stage == MoveStage::Queued)
                || self.awaits_activation(group)
        });
        queued.sort_by_cached_key(|group| {
            (
                self.needs_link(group),
                self.jobs(group).map(|job| job.rank).min(),
            )
        });
        let mut queues = BTreeMap::<HostName, VecDeque<&Group>>::new();
        for group in queued {
            queues
                .entry(self.disks[group[0]].owner.clone())
                .or_default()
                .push_back(group);
        }
        let priority = |round: &Self, source: HostName, queue: &VecDeque<&Group>| {
            let disks = queue
                .iter()
                .copied()
                .flatten()
                .map(|index| &round.disks[*index]);
            let bytes_left = disks
                .map(Disk::bytes_remaining)
                .fold(0, u64::saturating_add);
            let order = queue.front().map(|group| round.order(group));
            let moves = round
                .links
                .of(order.unwrap_or_default())
                .moves_from(&source);
            (Reverse(moves), bytes_left, source)
        };
        let mut sources: BinaryHeap<_> = queues
            .iter()
            .map(|(source, queue)| priority(self, source.clone(), queue))
            .collect();
        while let Some((.., source)) = sources.pop() {
            let Some(queue) = queues.get_mut(&source) else {
                continue;
            };
            let Some(group) = queue.pop_front() else {
                continue;
            };
            match self.try_admit(group, &source) {
                Ok(()) => {}
                Err(
                    wait @ (Wait::NoDestination(_)
                    | Wait::Tied(_)
                    | Wait::NotServed(_)
                    | Wait::Paused),
                ) => self.wait(group, &wait),
                // A later disk may be on a drive that has no move yet, or may fill the link.
                Err(wait @ Wait::SourceLink(_))
                    if self.disks[group[0]].drive.is_some() || self.is_scattered(group) =>
                {
                    self.wait(group, &wait)
                }
                Err(wait) => {
                    queue.push_front(group);
                    queue.drain(..).for_each(|group| self.wait(group, &wait));
                }
            }
            sources.push(priority(self, source, queue));
        }
    }

    /// Admits the group's queued moves and activates its prepared ones, or says why they must wait.
    fn try_admit(&mut self, group: &Group, source: &HostName) -> Result<(), Wait> {
        let order = self.order(group);
        if order.paused {
            return Err(Wait::Paused);
        }
        if self.sites.hosts.get(source).is_none_or(|site| !site.up) {
            return Err(Wait::SourceDown(source.clone()));
        }
        let is_queued = |disk: &Disk| {
            disk.job
                .as_ref()
                .is_some_and(|job| job.stage == MoveStage::Queued)
        };
        let mut disks = group.iter().map(|index| &self.disks[*index]);
        if disks.any(|disk| is_queued(disk) && !disk.is_served) {
            return Err(Wait::NotServed(source.clone()));
        }
        let takes_turns = !order.all_at_once && self.needs_link(group);
        if takes_turns && self.is_scattered(group) {
            self.links.of(order).check_scattered(source)?;
        } else if takes_turns {
            let drive = self.disks[group[0]].drive;
            self.links
                .of(order)
                .check_source(&self.sites, source, drive)?;
        }
        // The destination is chosen again, because only now is it known which links are free.
        let under_way = self.jobs(group).find(|job| job.stage != MoveStage::Queued);
        let to = match under_way.map(|job| job.to.clone()) {
            Some(to) => to,
            None => self.choose(group)?,
        };
        if takes_turns {
            self.links.of(order).check_rack(&self.sites, source, &to)?;
            self.links
                .of(order)
                .check_destination(&self.sites, source, &to)?;
        }
        self.redirect(group, &to);
        self.activate(group);
        self.admit_queued(group);
        Ok(())
    }

    fn is_scattered(&self, group: &Group) -> bool {
        (self.members(group)).all(|disk| is_scattered(&self.sites, disk))
    }

    /// Whether the group has more to do than to compare small disks with the stale copies that they go back to.
    fn needs_link(&self, group: &Group) -> bool {
        !self.members(group).all(super::admission::is_brief_return)
    }

    pub(super) fn admit_queued(&mut self, group: &Group) {
        for &index in group {
            if (self.disks[index].job.as_ref()).is_some_and(|job| job.stage == MoveStage::Queued) {
                self.apply(index, Step::Admit);
            }
        }
    }

    pub(super) fn jobs(&self, group: &Group) -> impl Iterator<Item = &Job> {
        group
            .iter()
            .filter_map(|index| self.disks[*index].job.as_ref())
    }

    pub(super) fn order(&self, group: &Group) -> Order {
        self.disks[group[0]].order.unwrap_or_default()
    }

    /// Whether the group's moves must stop short of their handoffs until they are released.
    pub(super) fn is_held(&self, group: &Group) -> bool {
        group.len() > 1 || self.order(group).hold || self.disks[group[0]].takes_machine
    }

    fn wait(&mut self, group: &Group, wait: &Wait) {
        self.waiting.extend(
            group
                .iter()
                .map(|index| (self.disks[*index].id, wait.clone())),
        );
    }

    /// Chooses a destination for a group, without counting the space that it has already reserved.
    pub(super) fn choose(&mut self, group: &Group) -> Result<HostName, NoPlace> {
        group
            .iter()
            .for_each(|index| self.sites.release(&self.disks[*index]));
        let disks: Vec<_> = group.iter().map(|index| &self.disks[*index]).collect();
        let place = |disks: &[&Disk]| {
            place_together(
                &self.sites,
                disks,
                Purpose::Move,
                &self.links,
                self.sample_size,
            )
        };
        let mut choice = place(&disks);
        // An operator may mean to shut such a VM down only once its disks have been copied.
        if self.order(group).is_preparing && choice.as_ref().is_err_and(|why| why.is_tied) {
            let alone = Vec::from_iter(disks.iter().map(|&disk| Disk {
                takes_machine: false,
                ..disk.clone()
            }));
            choice = place(&Vec::from_iter(&alone));
        }
        group
            .iter()
            .for_each(|index| self.sites.promise(&self.disks[*index]));
        choice
    }

    fn choose_or_wait(&mut self, group: &Group) -> Option<HostName> {
        let is_spoilt = |disk: &&Disk| disk.standby_differs && disk.standby == disk.home;
        let spoilt = self
            .members(group)
            .find(is_spoilt)
            .and_then(|it| it.home.clone());
        let choice = match spoilt {
            Some(home) => Err(Wait::NoDestination(Refusal::Differs(home).to_string())),
            None => self.choose(group).map_err(Wait::from),
        };
        (choice.map_err(|why| self.wait(group, &why))).ok()
    }

    pub(super) fn redirect(&mut self, group: &Group, to: &HostName) {
        for &index in group {
            if self.disks[index]
                .job
                .as_ref()
                .is_some_and(|job| job.to != *to)
            {
                self.apply(index, Step::Redirect(to.clone()));
            }
        }
    }

    /// Records a step, and makes the rest of the round see its effect.
    pub(super) fn apply(&mut self, index: usize, step: Step) {
        if let Step::Start { to, .. } | Step::Redirect(to) = &step {
            self.draw_siblings(index, to);
        }
        let disk = &mut self.disks[index];
        self.sites.release(disk);
        self.sites.withdraw_vm_of(disk);
        let is_preparing = disk.order.is_some_and(|order| order.is_preparing);
        let queued = |disk: &Disk, to: &HostName, rank, held, background| Job {
            to: to.clone(),
            planned: true,
            stage: MoveStage::Queued,
            held,
            background,
            is_comparing: super::admission::is_brief_return(disk),
            is_copied: false,
            rank,
            limit_bytes_per_second: None,
            bytes_remaining: disk.bytes_to_reach(to),
            bytes_per_second: 0,
            seconds_admitted: 0.0,
            silent_seconds: 0.0,
            awaits_source: false,
            waits_for_space: false,
        };
        match (&step, &mut disk.job) {
            (Step::Start { to, rank, held }, _) => {
                disk.job = Some(queued(disk, to, *rank, *held, is_preparing))
            }
            (Step::Redirect(to), Some(job)) => {
                let (rank, held, background) = (job.rank, job.held, job.background);
                // The record lets no move return to a standby that it has left.
                disk.standby_lacks = disk.standby_lacks.filter(|_| !disk.is_promoted());
                disk.job = Some(queued(disk, to, rank, held, background));
            }
            (Step::ReleaseHold, Some(job)) => job.held = false,
            (Step::Admit, Some(job)) => {
                job.stage = MoveStage::Copying;
                self.links.count(&self.sites, disk);
            }
            (Step::Activate, Some(job)) => {
                job.background = false;
                job.seconds_admitted = 0.0;
                self.links.count(&self.sites, disk);
            }
            (Step::Withdraw(_), job) => *job = None,
            (Step::ActivateReplacement, _) => disk.background_replacement = false,
            (Step::DropReplacement, _) => disk.replacement = None,
            (Step::RehomeStandby(to) | Step::PrepareReplacement(to), _) => {
                if let Some(site) = self.sites.hosts.get_mut(to) {
                    site.promise(to, disk);
                }
                disk.background_replacement = matches!(step, Step::PrepareReplacement(_));
                self.links.count_seeding(disk, to);
            }
            (Step::Redirect(_) | Step::ReleaseHold | Step::Admit | Step::Activate, None) => {
                unreachable!("{step:?} for a disk with no move")
            }
        }
        self.sites.promise(disk);
        self.sites.expect_vm_of(disk);
        self.steps[index].push(step);
    }
}
