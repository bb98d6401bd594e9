//! What one intent still wants of one group. It is worked out from the records each time, so it includes disks that
//! have arrived or joined their VMs since the intent was stated.

use std::collections::{BTreeMap, BTreeSet};

use jiff::Timestamp;
use tidewater_api::MoveState;
use tidewater_cluster::Cluster;
use tidewater_cluster::store::{Avoid, Group, Home, Intent, Wish};
use tidewater_ownership::{CopyLocation, DiskId, DiskRecord, HostName};

use super::homes::{home, machine_home, source_of_homes, standbys_host};
use crate::capacity;
use crate::facts::units::unit;

/// Where an intent wants a copy or a machine.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Target {
    /// On any host that can take it.
    Away,
    On(HostName),
}

impl Target {
    pub(crate) fn host(&self) -> Option<&HostName> {
        match self {
            Self::Away => None,
            Self::On(host) => Some(host),
        }
    }
}

/// The parts of a group that are not where an intent wants them.
#[derive(Debug, Default)]
pub(super) struct Demand {
    pub owners: BTreeMap<DiskId, Target>,
    pub standbys: BTreeMap<DiskId, Target>,
    pub machine: Option<Target>,
}

/// Every group of which `intent` may want something. A group may be yielded more than once.
pub fn scope<'a>(cluster: &'a Cluster, intent: &'a Intent) -> Box<dyn Iterator<Item = Group> + 'a> {
    let catalog = cluster.catalog;
    match &intent.wish {
        Wish::Put(put) => Box::new([put.group.clone()].into_iter()),
        Wish::Avoid(avoid) => Box::new(avoid.hosts.iter().flat_map(|host| {
            let machines = catalog.machines.concerning(host);
            (catalog.on_host(host).map(|it| Group::of(it)))
                .chain(machines.map(|(vm, _)| Group::Vm(vm.clone())))
        })),
        Wish::Return { of } => {
            let noted = || catalog.homes.of_intent(source_of_homes(cluster, intent));
            let moved = [of, &intent.id].map(|id| catalog.index.evacuated.get(id));
            let disks = (noted().flat_map(|(_, it)| it.disks.keys()))
                .chain(moved.into_iter().flatten().flat_map(|it| it.keys()));
            let machines = noted().flat_map(|(_, it)| it.machines.keys().cloned());
            Box::new(
                (catalog.records(disks).map(|it| Group::of(it))).chain(machines.map(Group::Vm)),
            )
        }
    }
}

/// Each group of the intent's [`scope`] once.
pub(super) fn groups(cluster: &Cluster, intent: &Intent) -> BTreeSet<Group> {
    scope(cluster, intent).collect()
}

/// Every intent that has `group` in its [`scope`], including those that have ended. Of two returns, that of the
/// later evacuation comes last.
pub(crate) fn concerning<'a>(cluster: &Cluster<'a>, group: &Group) -> Vec<&'a Intent> {
    let (catalog, intents) = (cluster.catalog, &cluster.catalog.intents);
    let machine = group.vm().and_then(|vm| catalog.machines.get(vm));
    let hosts = (group.records(catalog).flat_map(|it| it.hosts()))
        .chain(machine.into_iter().flat_map(|it| it.hosts()));
    let acquainted = group.records(catalog).flat_map(|record| {
        let movers = catalog.index.moved_by.get(&record.id).into_iter().flatten();
        (catalog.homes.noted_by(record.id, group.vm())).chain(movers.map(String::as_str))
    });
    let returns = acquainted.filter_map(|id| match intents.get(id)? {
        intent if intent.returns().is_some() => Some(intent),
        intent => intents.get(intent.returned_by.as_ref()?),
    });
    let all = (hosts.flat_map(|host| intents.avoiding(host)))
        .chain(intents.putting(group))
        .chain(returns);
    let mut all = Vec::from_iter(all.map(|it| &it.value));
    all.sort_by_key(|it| (undoes_since(cluster, it), &it.id));
    all.dedup_by_key(|it| &it.id);
    all
}

/// What `intent` still wants of `group`, which must be in its [`scope`].
pub(super) fn demand(cluster: &Cluster, intent: &Intent, group: &Group) -> Demand {
    let mut demand = Demand {
        machine: machine_target(cluster, intent, group),
        ..Demand::default()
    };
    let Some(avoid) = intent.avoid() else {
        for (disk, to) in destinations(cluster, intent, group) {
            let target = |host| (disk, Target::On(host));
            demand.owners.extend(to.owner.map(target));
            demand.standbys.extend(to.standby.map(target));
        }
        return demand;
    };
    for record in group
        .records(cluster.catalog)
        .filter(|it| cluster.may_have_copy(it))
    {
        let is_covered = |at: &CopyLocation| covers(cluster, avoid, record, at);
        // A preparation can do nothing about a disk or a standby before it has arrived.
        let coming = (record.moving.iter()).filter(|job| job.admitted && !intent.is_preparing);
        if is_covered(&record.owner) || coming.map(|job| &job.to).any(is_covered) {
            demand.owners.insert(record.id, Target::Away);
        }
        let mut standbys = record.standby.iter().flat_map(|standby| {
            let coming = standby
                .replacement_location()
                .into_iter()
                .filter(|_| !intent.is_preparing);
            coming.chain([&standby.location])
        });
        if !avoid.keep_standbys && standbys.any(is_covered) {
            demand.standbys.insert(record.id, Target::Away);
        }
    }
    demand
}

/// Whether `avoid` wants the copy of `record` at `location` to leave its host.
pub(super) fn covers(
    cluster: &Cluster,
    avoid: &Avoid,
    record: &DiskRecord,
    location: &CopyLocation,
) -> bool {
    avoid.hosts.contains(&location.host)
        && (avoid.drive).is_none_or(|_| capacity::must_leave_host(cluster, avoid, record, location))
}

/// Where `intent` has yet to migrate the group's machine. If it holds its moves, the operator does that.
fn machine_target(cluster: &Cluster, intent: &Intent, group: &Group) -> Option<Target> {
    let vm = group.vm().filter(|_| !intent.hold)?;
    let entry = cluster.catalog.machines.get(vm)?;
    let mut disks = group.records(cluster.catalog).peekable();
    disks.peek()?;
    if disks.any(|it| it.moving.is_none() && must_stay(cluster, &intent.id, it.id)) {
        return None;
    }
    if let Some(avoid) = intent.avoid() {
        let mut hosts = (entry.migration.iter().map(|it| &it.to)).chain([&entry.host]);
        let is_covered = hosts.any(|host| {
            avoid.hosts.contains(host)
                && avoid
                    .drive
                    .is_none_or(|_| capacity::machine_must_leave(cluster, host, avoid, group))
        });
        return is_covered.then_some(Target::Away);
    }
    let home = machine_home(cluster, intent, vm)?;
    // A machine that has arrived once is its operator's to move again. A producer may have named another host since.
    let has_arrived = entry.host == *home
        || (intent.is_operators() && entry.moved_by.as_ref() == Some(&intent.id));
    let is_wanted = may_be_filled(cluster, intent, home)
        && !(group.records(cluster.catalog)).any(|it| is_overtaken(cluster, intent, it.id));
    (is_wanted && !has_arrived).then(|| Target::On(home.clone()))
}

/// Whether an operator has aborted the latest move that the intent `id` made of this disk, so that the disk is to
/// stay where it is. A move that merely gives way is withdrawn instead.
pub(super) fn must_stay(cluster: &Cluster, id: &str, disk: DiskId) -> bool {
    let latest = cluster.catalog.latest_move(id, disk);
    let ending = latest.and_then(|it| it.ending.as_ref());
    ending.is_some_and(|ending| ending.state == MoveState::Aborted && !ending.is_withdrawn)
}

/// Whether `intent` may still bring anything to `host`. A host that has been evacuated since is not to be filled,
/// even once that has ended.
pub(super) fn may_be_filled(cluster: &Cluster, intent: &Intent, host: &HostName) -> bool {
    let mut evacuations = cluster.catalog.intents.evacuating(host);
    cluster.catalog.hosts.contains_key(host)
        && !evacuations.any(|other| {
            let has_overlapped = other.ended_at.is_none_or(|at| at > intent.started_at);
            has_overlapped && !other.is_preparing && intent.returns() != Some(&other.id)
        })
}

/// When the evacuation began that `intent` undoes, if that is a return.
fn undoes_since(cluster: &Cluster, intent: &Intent) -> Option<Timestamp> {
    Some(cluster.catalog.intents.get(intent.returns()?)?.started_at)
}

/// Whether another intent has moved `disk` since `intent` was stated, and so has made that pointless.
///
/// The return of an earlier evacuation leaves a disk where it began. And a producer has chosen its destination for a
/// disk that was elsewhere.
pub(super) fn is_overtaken(cluster: &Cluster, intent: &Intent, disk: DiskId) -> bool {
    let catalog = cluster.catalog;
    let comes_first = |id: &String| match intent.is_operators() {
        true => (catalog.intents.get(id))
            .and_then(|other| undoes_since(cluster, other))
            .is_some_and(|since| Some(since) < undoes_since(cluster, intent)),
        false => *id != intent.id,
    };
    arrivals(cluster, disk).any(|(id, at)| at > intent.started_at && comes_first(id))
}

/// The id of each intent whose latest move of `disk` has completed, and when that was.
pub(super) fn arrivals<'a>(
    cluster: &'a Cluster,
    disk: DiskId,
) -> impl Iterator<Item = (&'a String, Timestamp)> {
    let movers = cluster
        .catalog
        .index
        .moved_by
        .get(&disk)
        .into_iter()
        .flatten();
    movers.filter_map(move |id| {
        let moved = cluster.catalog.completed_move(id, disk)?;
        Some((id, moved.ending.as_ref()?.at))
    })
}

/// The hosts to which a return or a put has yet to bring the group's disks and standbys.
fn destinations(cluster: &Cluster, intent: &Intent, group: &Group) -> BTreeMap<DiskId, Home> {
    let catalog = cluster.catalog;
    let is_wanted = |host: &HostName| may_be_filled(cluster, intent, host);
    let still_away = |(disk, home): (&DiskId, &Home)| {
        let record = (catalog.disks.get(disk)).filter(|_| !is_overtaken(cluster, intent, *disk))?;
        cluster.may_have_copy(record).then_some(())?;
        // A disk that has arrived once is its operator's to move again.
        let arrived = catalog.completed_move(&intent.id, *disk);
        let has_arrived = |host: &HostName| {
            record.owner.host == *host || arrived.is_some_and(|it| it.job.to.host == *host)
        };
        let owner = (home.owner.clone()).filter(|host| !has_arrived(host) && is_wanted(host));
        let owner_leaves = owner.is_some() && !must_stay(cluster, &intent.id, *disk);
        let standby = home.standby.clone().filter(|host| {
            let is_away = standbys_host(record).is_some_and(|it| it != host);
            is_away && is_wanted(host) && (record.owner.host != *host || owner_leaves)
        });
        Some((*disk, Home { owner, standby }.unless_empty()?))
    };
    let homes = (group.records(catalog)).filter_map(|it| Some((it.id, home(cluster, intent, it)?)));
    let homes = BTreeMap::from_iter(homes);
    let mut destinations = BTreeMap::from_iter(homes.iter().filter_map(still_away));
    let companions = companions(cluster, intent, group, &homes, &destinations);
    destinations.extend(companions.iter().filter_map(still_away));
    keep_units_together(cluster, &mut destinations);
    destinations
}

/// The homes of the disks that must go along with those that are `leaving`, so that a return parts no VM and no
/// unit's standbys that are together now. A VM may have gained a disk that is not among the `noted`.
fn companions(
    cluster: &Cluster,
    intent: &Intent,
    group: &Group,
    noted: &BTreeMap<DiskId, Home>,
    leaving: &BTreeMap<DiskId, Home>,
) -> BTreeMap<DiskId, Home> {
    let catalog = cluster.catalog;
    // Disks that are with a machine which stays are where they belong.
    let staying = (group.vm()).filter(|vm| machine_home(cluster, intent, vm).is_none());
    let machines_host = staying.and_then(|vm| Some(&catalog.machines.get(vm)?.host));
    let homes = group.records(catalog).map(|record| {
        let others = || leaving.iter().map(|(disk, to)| (&catalog.disks[disk], to));
        let own = noted.get(&record.id).cloned().unwrap_or_default();
        // A disk that has begun to go along stays a companion after the others have arrived.
        let begun = || {
            Some(
                catalog
                    .latest_move(&intent.id, record.id)?
                    .job
                    .to
                    .host
                    .clone(),
            )
        };
        let owner = own.owner.or_else(begun).or_else(|| {
            let host = Some(&record.owner.host).filter(|host| Some(*host) != machines_host)?;
            let mut neighbours = others().filter(|(other, _)| other.owner.host == *host);
            neighbours.find_map(|(_, to)| to.owner.clone())
        });
        let standby = own.standby.or_else(|| {
            let mut neighbours = others().filter(|(other, _)| {
                other.protected_with.contains(&record.id)
                    && standbys_host(other) == standbys_host(record)
            });
            neighbours.find_map(|(_, to)| to.standby.clone())
        });
        (record.id, Home { owner, standby })
    });
    homes.collect()
}

/// Leaves the standbys of a unit where they are, if they are together and could not all go to one host.
fn keep_units_together(cluster: &Cluster, destinations: &mut BTreeMap<DiskId, Home>) {
    let would_part = |(disk, to): &(&DiskId, &Home)| {
        let record = &cluster.catalog.disks[*disk];
        let members = || unit(cluster, record);
        let destination = |it: &DiskRecord| destinations.get(&it.id)?.standby.as_ref();
        to.standby.is_some()
            && members().all(|it| standbys_host(it) == standbys_host(record))
            && members().any(|it| destination(it) != to.standby.as_ref())
    };
    let staying = Vec::from_iter(destinations.iter().filter(would_part).map(|it| *it.0));
    for disk in staying {
        destinations.entry(disk).and_modify(|to| to.standby = None);
    }
}
