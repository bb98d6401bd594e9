//! One round of planning: queue, turn away from the silent, admit, let go, and re-home standbys.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap, VecDeque};

use tidewater_ownership::{DiskId, HostName};

use super::admission::Links;
use super::model::{Decision, Disk, Job, MoveStage, Order, Plan, Sites, Step, Wait};
use super::placement::{NoPlace, Purpose, place_together};

/// Ranks from here on are the planner's, so an operator's own moves go first.
const FIRST_RANK: u64 = 1 << 62;
/// No destination is given up sooner.
const REDIRECT_SECONDS_MIN: f64 = 10.0;
/// What fits in one transaction. A VM with more disks moves in parts.
const GROUP_MAX: usize = 24;

/// Disks that go to one host, and are admitted and let go together: a VM's, or a single one.
type Group = Vec<usize>;

struct Round {
    sites: Sites,
    disks: Vec<Disk>,
    links: Links,
    steps: Vec<Vec<Step>>,
    waiting: BTreeMap<DiskId, Wait>,
}

/// `disks` are all that move, and all that have a copy on a host under evacuation.
pub fn plan(sites: Sites, disks: Vec<Disk>) -> Plan {
    let mut links = Links::default();
    disks.iter().for_each(|disk| links.count(&sites, disk));
    let steps = vec![Vec::new(); disks.len()];
    let mut round = Round {
        sites,
        disks,
        links,
        steps,
        waiting: BTreeMap::new(),
    };

    let mut groups = round.groups();
    round.queue(&mut groups);
    for group in &groups {
        round.turn_away(group);
        round.release_hold(group);
    }
    round.admit(&groups);
    round.rehome_standbys();

    let alone = (0..round.disks.len()).map(|index| vec![index]);
    let mut decide = |index: usize| {
        let steps = std::mem::take(&mut round.steps[index]);
        (!steps.is_empty()).then(|| Decision {
            disk: round.disks[index].id,
            steps,
        })
    };
    let together = groups.into_iter().chain(alone);
    let decisions = together.map(|group| group.into_iter().filter_map(&mut decide).collect());
    let mut decisions: Vec<Vec<_>> = decisions
        .filter(|group: &Vec<_>| !group.is_empty())
        .collect();
    // Links start to fill before the rest of the queue is written down.
    decisions.sort_by_key(|group| {
        !group
            .iter()
            .any(|decision| decision.steps.contains(&Step::Admit))
    });
    Plan {
        decisions,
        waiting: round.waiting.into_iter().collect(),
        disks: round.disks,
    }
}

impl Round {
    fn groups(&self) -> Vec<Group> {
        let mut groups = BTreeMap::<_, Group>::new();
        for (index, disk) in self.disks.iter().enumerate() {
            if disk.order.is_some() && disk.job.as_ref().is_none_or(|job| job.planned) {
                groups
                    .entry(disk.vm.as_deref().ok_or(disk.id))
                    .or_default()
                    .push(index);
            }
        }
        groups
            .values()
            .flat_map(|group| group.chunks(GROUP_MAX).map(<[_]>::to_vec))
            .collect()
    }

    /// Gives every disk a move. Those whose guests are busiest for their size go first: until they
    /// leave, they compete with every copy for the device, their disks grow, and their standbys
    /// take a share of the link.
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
        let ranks = self
            .disks
            .iter()
            .filter_map(|disk| disk.job.as_ref().map(|job| job.rank));
        let mut rank = ranks.fold(FIRST_RANK, u64::max);
        for group in groups.iter() {
            if self.jobs(group).count() == group.len() {
                continue;
            }
            let Some(to) = self.choose_or_wait(group) else {
                continue;
            };
            for &index in group {
                if self.disks[index].job.is_none() {
                    // An agent shares its link among moves of one rank.
                    rank += u64::from(!self.order(group).all_at_once);
                    let held = group.len() > 1 || self.order(group).hold;
                    self.apply(
                        index,
                        Step::Start {
                            to: to.clone(),
                            rank,
                            held,
                        },
                    );
                }
            }
            self.redirect(group, &to);
        }
    }

    /// Gives a destination up once waiting for it has cost as much as starting over would.
    fn turn_away(&mut self, group: &Group) {
        let is_lost = |disk: &Disk| {
            let Some(job) = disk
                .job
                .as_ref()
                .filter(|job| job.stage != MoveStage::Queued)
            else {
                return false;
            };
            let Some(source) = self.sites.hosts.get(&disk.owner).filter(|site| site.up) else {
                return false;
            };
            let bytes_done = disk.allocated_bytes.saturating_sub(job.bytes_remaining) as f64;
            let redo_seconds = match source.uplink {
                Some(uplink) => bytes_done / uplink.max(1) as f64,
                None => job.seconds_admitted - job.silent_seconds,
            };
            job.silent_seconds >= redo_seconds.max(REDIRECT_SECONDS_MIN)
                || self
                    .sites
                    .hosts
                    .get(&job.to)
                    .is_none_or(|site| site.evacuating)
        };
        if group.iter().any(|index| is_lost(&self.disks[*index]))
            && let Ok(to) = self.choose(group)
        {
            self.redirect(group, &to);
        }
    }

    fn release_hold(&mut self, group: &Group) {
        if self.order(group).hold {
            return;
        }
        let ready = self
            .jobs(group)
            .filter(|job| job.stage == MoveStage::Ready)
            .count();
        for &index in group {
            let disk = &self.disks[index];
            if disk
                .job
                .as_ref()
                .is_some_and(|job| job.held && job.stage == MoveStage::Ready)
            {
                if ready == group.len() {
                    self.apply(index, Step::ReleaseHold);
                } else {
                    self.waiting.insert(disk.id, Wait::Siblings);
                }
            }
        }
    }

    /// Serves the sources in turn, the one with the most left first, so that under a rack's cap
    /// they end together rather than leave the last one to a link too narrow to fill it.
    fn admit(&mut self, groups: &[Group]) {
        let mut queued: Vec<&Group> = groups.iter().collect();
        queued.retain(|group| self.jobs(group).any(|job| job.stage == MoveStage::Queued));
        queued.sort_by_key(|group| self.jobs(group).map(|job| job.rank).min());
        let mut queues = BTreeMap::<HostName, VecDeque<&Group>>::new();
        for group in queued {
            queues
                .entry(self.disks[group[0]].owner.clone())
                .or_default()
                .push_back(group);
        }
        let turn = |round: &Self, source: HostName, queue: &VecDeque<&Group>| {
            let disks = queue
                .iter()
                .copied()
                .flatten()
                .map(|index| &round.disks[*index]);
            let bytes_left = disks
                .map(Disk::bytes_remaining)
                .fold(0, u64::saturating_add);
            (Reverse(round.links.moves_from(&source)), bytes_left, source)
        };
        let mut turns: BinaryHeap<_> = queues
            .iter()
            .map(|(source, queue)| turn(self, source.clone(), queue))
            .collect();
        while let Some((.., source)) = turns.pop() {
            let Some(queue) = queues.get_mut(&source) else {
                continue;
            };
            let Some(group) = queue.pop_front() else {
                continue;
            };
            match self.try_admit(group, &source) {
                Ok(()) => {}
                Err(wait @ Wait::NoDestination(_)) => self.wait(group, &wait),
                Err(wait) => {
                    queue.push_front(group);
                    queue.drain(..).for_each(|group| self.wait(group, &wait));
                }
            }
            turns.push(turn(self, source, queue));
        }
    }

    fn try_admit(&mut self, group: &Group, source: &HostName) -> Result<(), Wait> {
        let order = self.order(group);
        if order.paused {
            return Err(Wait::Paused);
        }
        if self.sites.hosts.get(source).is_none_or(|site| !site.up) {
            return Err(Wait::SourceDown(source.clone()));
        }
        if !order.all_at_once {
            self.links.check_source(&self.sites, source)?;
        }
        // The queue's destinations are only a plan: which links are free is known only now.
        let under_way = self.jobs(group).find(|job| job.stage != MoveStage::Queued);
        let to = match under_way.map(|job| job.to.clone()) {
            Some(to) => to,
            None => self
                .choose(group)
                .map_err(|why| Wait::NoDestination(why.to_string()))?,
        };
        if !order.all_at_once {
            self.links.check_rack(&self.sites, source, &to)?;
            self.links.check_destination(&self.sites, source, &to)?;
        }
        self.redirect(group, &to);
        for &index in group {
            if self.disks[index]
                .job
                .as_ref()
                .is_some_and(|job| job.stage == MoveStage::Queued)
            {
                self.apply(index, Step::Admit);
            }
        }
        Ok(())
    }

    /// A disk that has to move does so first: its owner's link is the narrow one.
    fn rehome_standbys(&mut self) {
        for index in 0..self.disks.len() {
            let disk = &self.disks[index];
            let replacement = disk
                .replacement
                .as_ref()
                .and_then(|host| self.sites.hosts.get(host));
            let is_under_way = replacement.is_some_and(|site| site.up && !site.evacuating);
            if !disk.standby_must_leave || disk.order.is_some() || is_under_way {
                continue;
            }
            match place_together(&self.sites, &[disk], Purpose::Standby, &self.links) {
                Ok(to) => self.apply(index, Step::RehomeStandby(to)),
                Err(why) => {
                    _ = self
                        .waiting
                        .insert(disk.id, Wait::NoStandbyHost(why.to_string()))
                }
            }
        }
    }

    fn jobs(&self, group: &Group) -> impl Iterator<Item = &Job> {
        group
            .iter()
            .filter_map(|index| self.disks[*index].job.as_ref())
    }

    fn order(&self, group: &Group) -> Order {
        self.disks[group[0]].order.unwrap_or_default()
    }

    fn wait(&mut self, group: &Group, wait: &Wait) {
        self.waiting.extend(
            group
                .iter()
                .map(|index| (self.disks[*index].id, wait.clone())),
        );
    }

    fn choose(&mut self, group: &Group) -> Result<HostName, NoPlace> {
        group
            .iter()
            .for_each(|index| self.reserve(*index, u64::saturating_sub));
        let disks: Vec<_> = group.iter().map(|index| &self.disks[*index]).collect();
        let choice = place_together(&self.sites, &disks, Purpose::Move, &self.links);
        group
            .iter()
            .for_each(|index| self.reserve(*index, u64::saturating_add));
        choice
    }

    fn choose_or_wait(&mut self, group: &Group) -> Option<HostName> {
        let choice = self.choose(group);
        choice
            .map_err(|why| self.wait(group, &Wait::NoDestination(why.to_string())))
            .ok()
    }

    fn redirect(&mut self, group: &Group, to: &HostName) {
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

    /// Adds what a disk's move has yet to bring to its destination's incoming bytes, or takes it off.
    fn reserve(&mut self, index: usize, adjust: fn(u64, u64) -> u64) {
        let disk = &self.disks[index];
        if let Some(job) = &disk.job
            && let Some(site) = self.sites.hosts.get_mut(&job.to)
        {
            site.incoming_bytes = adjust(site.incoming_bytes, disk.bytes_incoming());
        }
    }

    /// Records a step, and makes the rest of the round see its effect.
    fn apply(&mut self, index: usize, step: Step) {
        self.reserve(index, u64::saturating_sub);
        let disk = &mut self.disks[index];
        let queued = |to: &HostName, rank, held| Job {
            to: to.clone(),
            planned: true,
            stage: MoveStage::Queued,
            held,
            rank,
            limit_bytes_per_second: None,
            bytes_remaining: disk.allocated_bytes,
            bytes_per_second: 0,
            seconds_admitted: 0.0,
            silent_seconds: 0.0,
            waits_for_space: false,
        };
        match (&step, &mut disk.job) {
            (Step::Start { to, rank, held }, job) => *job = Some(queued(to, *rank, *held)),
            (Step::Redirect(to), Some(job)) => *job = queued(to, job.rank, job.held),
            (Step::ReleaseHold, Some(job)) => job.held = false,
            (Step::Admit, Some(job)) => {
                job.stage = MoveStage::Copying;
                self.links.count(&self.sites, disk);
            }
            (Step::RehomeStandby(to), _) => {
                if let Some(site) = self.sites.hosts.get_mut(to) {
                    site.incoming_bytes = site.incoming_bytes.saturating_add(disk.allocated_bytes);
                }
            }
            (Step::Redirect(_) | Step::ReleaseHold | Step::Admit, None) => {
                unreachable!("{step:?} for a disk with no move")
            }
        }
        self.reserve(index, u64::saturating_add);
        self.steps[index].push(step);
    }
}
