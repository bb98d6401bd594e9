//! Gathers the next steps of all failovers, and packs them into transactions that fit.
//!
//! A step is for one unit, and changes its disks together with the entries of all its hosts. Two transactions that wrote one entry
//! would conflict, so each entry belongs to one of them. A step that finds no room is taken in the next round.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use tidewater_cluster::Cluster;
use tidewater_cluster::store::{FailoverEntry, FailoverGroup, FailoverStage, RegistryUpdate};
use tidewater_ownership::HostName;

use super::choice::{Decision, decide};
use super::lost::Lost;
use super::restart;
use super::stages::{self, Progress};
use super::together::{Crew, crews};
use super::units::{Unit, groups};

/// The next steps of all the failovers that this leader has seen.
pub fn steps(cluster: &Cluster) -> Vec<RegistryUpdate> {
    let entries = cluster.catalog.failovers.iter();
    let is_seen = |host, entry: &FailoverEntry| cluster.fleet.failovers.has_seen(host, entry.id);
    let active = Vec::from_iter(
        (entries.map(|(host, it)| (host, &it.value)))
            .filter(|(host, it)| it.is_active() && is_seen(host, it)),
    );
    let mut round = Round {
        cluster,
        batches: Vec::new(),
        places: HashMap::new(),
        restarting: BTreeSet::new(),
    };
    for crew in crews(&active) {
        round.advance(&crew);
    }
    for (host, entry) in active.iter().filter(|(_, it)| it.choosing_in.is_some()) {
        if !round.choose(host, entry) {
            let end = |_: &HostName, entry: &mut FailoverEntry| entry.choosing_in = None;
            round.add(&[host], cluster.new_update(), end);
        }
    }
    (round.batches.iter().filter_map(|it| it.update(cluster))).collect()
}

struct Round<'a> {
    cluster: &'a Cluster<'a>,
    batches: Vec<Batch>,
    /// The batch that has each host's entry.
    places: HashMap<HostName, usize>,
    /// The hosts from which or on which a machine is restarted in this round.
    restarting: BTreeSet<HostName>,
}

/// One transaction.
#[derive(Clone)]
struct Batch {
    entries: BTreeMap<HostName, FailoverEntry>,
    changes: RegistryUpdate,
    is_full: bool,
}

impl Batch {
    /// Returns `None` if that would not fit.
    fn update(&self, cluster: &Cluster) -> Option<RegistryUpdate> {
        let entries = (self.entries.iter()).fold(cluster.new_update(), |update, (host, entry)| {
            update.replace(host, cluster.catalog.failovers.get(host), entry)
        });
        entries.and(self.changes.clone()).ok()
    }
}

impl Round<'_> {
    /// Whether a step for `hosts` may still find room.
    fn is_open_to<'a>(&self, hosts: impl Iterator<Item = &'a HostName>) -> bool {
        let places = BTreeSet::from_iter(hosts.filter_map(|host| self.places.get(host)));
        places.len() <= 1 && places.iter().all(|place| !self.batches[**place].is_full)
    }

    /// The entry of `host`, as it will be after this round.
    fn entry(&self, host: &HostName) -> Option<&FailoverEntry> {
        match self.places.get(host) {
            Some(place) => self.batches[*place].entries.get(host),
            None => (self.cluster.catalog.failovers.get(host)).map(|it| &it.value),
        }
    }

    /// Adds a step that makes `changes`, and `edit`s the entry of each of `hosts`. Returns whether it has found room.
    fn add(
        &mut self,
        hosts: &[&HostName],
        changes: RegistryUpdate,
        edit: impl Fn(&HostName, &mut FailoverEntry),
    ) -> bool {
        if !self.is_open_to(hosts.iter().copied()) || changes.why_held_back().is_some() {
            return false;
        }
        let place = hosts.iter().find_map(|it| self.places.get(*it).copied());
        let empty = || Batch {
            entries: BTreeMap::new(),
            changes: self.cluster.new_update(),
            is_full: false,
        };
        let grow = |mut batch: Batch| {
            for host in hosts {
                let mut entry = self.entry(host)?.clone();
                edit(host, &mut entry);
                batch.entries.insert((*host).clone(), entry);
            }
            batch.changes.can_join(&changes).then_some(())?;
            batch.changes = batch.changes.and(changes).ok()?;
            batch.update(self.cluster).map(|_| batch)
        };
        let Some(grown) = grow(place.map_or_else(empty, |it| self.batches[it].clone())) else {
            place
                .into_iter()
                .for_each(|it| self.batches[it].is_full = true);
            return false;
        };
        match place {
            Some(place) => self.batches[place] = grown,
            None => self.batches.push(grown),
        }
        let place = place.unwrap_or(self.batches.len() - 1);
        (self.places).extend(hosts.iter().map(|host| ((*host).clone(), place)));
        true
    }

    /// Like [`Round::add`], for a step that gives each host a group in place of any that it had for those disks.
    fn put(&mut self, groups: &[(&HostName, FailoverGroup)], changes: RegistryUpdate) -> bool {
        let hosts = Vec::from_iter(groups.iter().map(|(host, _)| *host));
        self.add(&hosts, changes, |host, entry| {
            for (_, new) in groups.iter().filter(|(it, _)| *it == host) {
                let is_other = |it: &FailoverGroup| it.disks.is_disjoint(&new.disks);
                let place = entry.groups.iter().take_while(|it| is_other(it)).count();
                entry.groups.retain(is_other);
                entry.groups.insert(place, new.clone());
            }
        })
    }

    fn advance(&mut self, crew: &Crew) {
        if !self.is_open_to(crew.hosts()) {
            return;
        }
        match stages::advance(self.cluster, crew) {
            Some(Progress::Next(stage, changes)) => {
                let next = |group: &FailoverGroup| FailoverGroup {
                    stage: stage.clone(),
                    ..group.clone()
                };
                let groups = crew.members.iter().map(|(host, it)| (*host, next(it)));
                self.put(&Vec::from_iter(groups), changes);
            }
            Some(Progress::Served) => {
                (crew.members.iter()).for_each(|(host, it)| self.finish(host, it))
            }
            None => {}
        }
    }

    /// Ends a group whose disks are served, and has its machine restarted if that is due.
    fn finish(&mut self, host: &HostName, group: &FailoverGroup) {
        let cluster = self.cluster;
        let mut done = FailoverGroup {
            stage: FailoverStage::Done,
            ..group.clone()
        };
        let mut changes = cluster.new_update();
        if restart::is_undecided(cluster, host, group) {
            return;
        } else if restart::is_due(cluster, host, group) {
            // Each choice of a host must see the memory that was promised by the one before.
            if !self.restarting.insert(host.clone()) {
                return;
            }
            done.restart = Some(match restart::decide(cluster, host, group) {
                Some(Ok((to, update))) if self.restarting.insert(to.clone()) => {
                    changes = update;
                    Ok(to)
                }
                Some(Err(why)) => Err(why),
                Some(Ok(_)) => return,
                None => {
                    self.restarting.remove(host);
                    return;
                }
            });
        }
        self.put(&[(host, done)], changes);
    }

    /// Begins those units of `host` that can be begun. Returns whether any is left to decide.
    fn choose(&mut self, host: &HostName, entry: &FailoverEntry) -> bool {
        let cluster = self.cluster;
        let is_held_back = cluster.fleet.failovers.held_back.is_some();
        if entry.choosing_in != Some(cluster.catalog.mark().generation)
            || (entry.is_automatic && (is_held_back || cluster.is_up(host)))
        {
            return false;
        }
        let mut has_more = false;
        for group in groups(cluster, host) {
            let drafted = self.entry(host).unwrap_or(entry);
            if (group.disks.iter()).any(|it| drafted.group_of(it.id).is_some()) {
                continue;
            }
            let unit = Unit::of(cluster, Lost::stored(cluster, host, entry), group);
            has_more |= !self.is_open_to(unit.hosts())
                || match decide(cluster, &unit) {
                    Decision::Accept(plan) => {
                        !self.put(&Vec::from_iter(unit.hosts().zip(plan.groups)), plan.update)
                    }
                    Decision::Undecided => true,
                    Decision::Refuse(_) => false,
                };
        }
        has_more
    }
}
