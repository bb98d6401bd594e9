//! Where an evacuation's disks and standbys came from, and what its return has yet to bring back.
//!
//! A *return* is an evacuation entry that empties no host. Its moves are queued, admitted, paused and
//! cancelled as any evacuation's are, but each has a fixed destination.

use std::collections::{BTreeMap, HashSet};

use jiff::{SignedDuration, Timestamp};
use tidewater_api::MoveState;
use tidewater_api::agent::CopyState;
use tidewater_ownership::{DiskId, DiskRecord, HostName, Retired};

use super::remaining::{RemainingWork, is_spared, remaining_work};
use crate::clock;
use crate::cluster::Cluster;
use crate::standbys::unit;
use crate::store::{EvacuationEntry, Home, MoveEntry, Versioned};

/// How long after a copy's retirement its host is given to make its image durable. That takes a few
/// syncs, and the value is a judgement.
const RETIRING_SECONDS_MAX: u64 = 10;

/// Where each disk is now that has its owner or its standby on the hosts of `evacuation`.
pub(crate) fn homes(cluster: &Cluster, evacuation: &EvacuationEntry) -> BTreeMap<DiskId, Home> {
    let remaining = remaining_work(cluster, evacuation);
    let home = |record: &Versioned<DiskRecord>| Home {
        owner: Some(record.owner.host.clone()).filter(|host| evacuation.hosts.contains(host)),
        standby: (record.standby.as_ref()).map(|standby| standby.location.host.clone()),
    };
    (remaining.records().map(|record| (record.id, home(record)))).collect()
}

/// What a return of `evacuation` that is ordered now has to bring back, and to where.
pub(crate) fn homes_to_restore(
    cluster: &Cluster,
    evacuation: &EvacuationEntry,
) -> BTreeMap<DiskId, Home> {
    let mut homes = evacuation.homes.clone();
    // A disk that was on its way to one of the hosts has left it again.
    for (disk, moved) in completed_moves(cluster, &evacuation.id) {
        let home = homes.entry(disk).or_default();
        home.owner.get_or_insert_with(|| moved.from.clone());
    }
    homes.retain(|disk, home| {
        let Some(record) = cluster.catalog.disks.get(disk) else {
            return false;
        };
        // A standby on any other host has left only if the disk was handed over to it.
        let is_open = |host| (cluster.catalog.hosts.get(host)).is_some_and(|it| !it.cordoned);
        home.standby = home.standby.take().filter(|host| {
            evacuation.hosts.contains(host)
                || (*host == record.owner.host && is_open(&record.owner.host))
        });
        home.owner.is_some() || home.standby.is_some()
    });
    homes
}

fn completed_moves<'a>(
    cluster: &'a Cluster,
    evacuation: &str,
) -> impl Iterator<Item = (DiskId, &'a MoveEntry)> {
    let latest = cluster.catalog.index.evacuated.get(evacuation);
    latest.into_iter().flatten().filter_map(|(disk, (_, id))| {
        let moved = cluster.catalog.moves.get(id)?;
        (moved.ending.as_ref()?.state == MoveState::Completed).then_some((*disk, &moved.value))
    })
}

/// The time at which an evacuation, a return or the move of a VM starts if it is ordered now.
///
/// This and [`end_time`] keep the stored times in the order of the events, whatever the clock has done, because
/// [`may_be_filled`] and the order of returns rest on them.
pub(crate) fn start_time(cluster: &Cluster) -> Timestamp {
    let emptying = (cluster.catalog.evacuations.values()).filter(|it| !it.is_return());
    now_but_after(emptying.filter_map(|it| it.ended_at))
}

/// The time at which `entry` ends if that happens now.
pub(crate) fn end_time(cluster: &Cluster, entry: &EvacuationEntry) -> Timestamp {
    let active = cluster.catalog.active_evacuations();
    now_but_after(
        active
            .filter(|_| !entry.is_return())
            .map(|it| it.started_at),
    )
}

fn now_but_after(times: impl Iterator<Item = Timestamp>) -> Timestamp {
    let later = times.filter_map(|at| at.checked_add(SignedDuration::from_micros(1)).ok());
    later.fold(Timestamp::now(), Timestamp::max)
}

/// Returns a test of whether the return `entry` may still bring anything to a host. A host that has been
/// evacuated again is not to be filled, even once that has ended.
pub(crate) fn may_be_filled<'a>(
    cluster: &Cluster<'a>,
    entry: &EvacuationEntry,
) -> impl Fn(&HostName) -> bool + use<'a> {
    let later = cluster.catalog.evacuations.values().filter(|other| {
        let has_overlapped = other.ended_at.is_none_or(|at| at > entry.started_at);
        has_overlapped && !other.is_preparing && entry.returns.as_ref() != Some(&other.id)
    });
    let emptied: HashSet<_> = later.flat_map(|other| &other.hosts).collect();
    let hosts = &cluster.catalog.hosts;
    move |host| hosts.contains_key(host) && !emptied.contains(host)
}

/// When the evacuation began that `entry` undoes, if that is a return.
pub(crate) fn undoes_since(cluster: &Cluster, entry: &EvacuationEntry) -> Option<Timestamp> {
    Some((cluster.catalog.evacuations.get(entry.returns.as_ref()?)?).started_at)
}

/// The disks that the return of an earlier evacuation has brought back since the return `entry` was ordered.
/// They are where they began, so `entry` leaves them there.
pub(crate) fn overtaken(cluster: &Cluster, entry: &EvacuationEntry) -> HashSet<DiskId> {
    let since = undoes_since(cluster, entry);
    let earlier = cluster.catalog.evacuations.values().filter(|other| {
        other.ended_at.is_none_or(|at| at > entry.started_at)
            && undoes_since(cluster, other).is_some_and(|at| Some(at) < since)
    });
    (earlier.flat_map(|other| completed_moves(cluster, &other.id)))
        .filter(|(_, moved)| (moved.ending.as_ref()).is_some_and(|it| it.at > entry.started_at))
        .map(|(disk, _)| disk)
        .collect()
}

/// The hosts to which a return still has to bring each disk and each standby. No entry is empty.
pub(crate) fn destinations(cluster: &Cluster, entry: &EvacuationEntry) -> BTreeMap<DiskId, Home> {
    let is_wanted = may_be_filled(cluster, entry);
    // A disk that has come back once is its operator's to move again.
    let arrived: BTreeMap<_, _> = completed_moves(cluster, &entry.id).collect();
    let overtaken = overtaken(cluster, entry);
    let still_away = |(disk, home): (&DiskId, &Home)| {
        let record = cluster.catalog.disks.get(disk);
        let record = record.filter(|it| !it.deleted && !overtaken.contains(disk))?;
        let has_arrived = |host: &HostName| {
            record.owner.host == *host
                || arrived.get(disk).is_some_and(|it| it.job.to.host == *host)
        };
        let owner = (home.owner.clone()).filter(|host| is_wanted(host) && !has_arrived(host));
        let owner_leaves = owner.is_some() && !is_spared(cluster, &entry.id, *disk);
        let standby = home.standby.clone().filter(|host| {
            let is_away = (record.standby.as_ref()).is_some_and(|it| it.location.host != *host);
            is_away && is_wanted(host) && (record.owner.host != *host || owner_leaves)
        });
        (owner.is_some() || standby.is_some()).then_some((*disk, Home { owner, standby }))
    };
    let mut destinations = BTreeMap::from_iter(entry.homes.iter().filter_map(still_away));
    let companions = companions(cluster, entry, &destinations);
    destinations.extend(companions.iter().filter_map(still_away));
    keep_units_together(cluster, &mut destinations);
    destinations
}

/// The homes of the disks that must go along with those in `listed`, so that a return parts no VM and no
/// unit's standbys that are together now. A VM may have gained a disk since its evacuation.
fn companions(
    cluster: &Cluster,
    entry: &EvacuationEntry,
    listed: &BTreeMap<DiskId, Home>,
) -> BTreeMap<DiskId, Home> {
    let catalog = cluster.catalog;
    let stored = |disk| entry.homes.get(&disk);
    let mut homes = BTreeMap::<_, Home>::new();
    // A disk that has begun to go along stays a companion after the others have arrived.
    for (disk, (_, id)) in catalog.index.evacuated.get(&entry.id).into_iter().flatten() {
        if stored(*disk).is_none_or(|home| home.owner.is_none()) {
            let home = Home {
                owner: catalog.moves.get(id).map(|it| it.job.to.host.clone()),
                ..stored(*disk).cloned().unwrap_or_default()
            };
            homes.insert(*disk, home);
        }
    }
    for (disk, to) in listed {
        let record = &catalog.disks[disk];
        let Some(vm) = &record.vm else {
            continue;
        };
        // Disks that are with a machine which stays are where they belong.
        let machine_stays = !entry.machine_homes.contains_key(vm)
            && (catalog.machines.get(vm)).is_some_and(|it| it.host == record.owner.host);
        for other in catalog.of_vm(vm).filter(|other| other.id != *disk) {
            let own = stored(other.id);
            let goes_along = own.is_none_or(|home| home.owner.is_none())
                && other.owner.host == record.owner.host
                && !machine_stays;
            let standby_goes_along = own.is_none_or(|home| home.standby.is_none())
                && record.protected_with.contains(&other.id)
                && standbys_host(other) == standbys_host(record);
            let owner = to.owner.as_ref().filter(|_| goes_along);
            let standby = to.standby.as_ref().filter(|_| standby_goes_along);
            if owner.or(standby).is_some() {
                let home = homes.entry(other.id);
                let home = home.or_insert_with(|| own.cloned().unwrap_or_default());
                home.owner = home.owner.take().or(owner.cloned());
                home.standby = home.standby.take().or(standby.cloned());
            }
        }
    }
    homes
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
    destinations.retain(|_, to| to.owner.is_some() || to.standby.is_some());
}

fn standbys_host(record: &DiskRecord) -> Option<&HostName> {
    Some(&record.standby.as_ref()?.location.host)
}

/// The disks and standbys that a return has yet to bring back.
pub(super) fn remaining_to_return<'a>(
    cluster: &'a Cluster,
    entry: &EvacuationEntry,
) -> RemainingWork<'a> {
    let mut remaining = RemainingWork::default();
    for (disk, to) in destinations(cluster, entry) {
        let record = &cluster.catalog.disks[&disk];
        remaining.disks.extend(to.owner.map(|_| (disk, record)));
        remaining
            .standbys
            .extend(to.standby.map(|_| (disk, record)));
    }
    remaining
}

/// Whether `retired` is a copy whose host is about to make its image durable. If that host were
/// powered off now, a return would have more to send.
fn is_retiring(cluster: &Cluster, retired: &Retired) -> bool {
    let is_recent = clock::unix_seconds().abs_diff(retired.since) <= RETIRING_SECONDS_MAX;
    retired.is_tracked
        && retired.is_expendable()
        && is_recent
        && cluster.is_up(&retired.location.host)
        && cluster.copy_report(&retired.location).is_some_and(|copy| {
            let has_yet_to_hear = matches!(
                copy.state,
                CopyState::Serving | CopyState::Closed | CopyState::Replica
            );
            has_yet_to_hear || copy.is_retiring
        })
}

/// Whether any copy on `host` [`is_retiring`].
pub(crate) fn has_retiring_copies(cluster: &Cluster, host: &HostName) -> bool {
    let mut retired = cluster.catalog.on_host(host).flat_map(|it| &it.retired);
    retired.any(|retired| retired.location.host == *host && is_retiring(cluster, retired))
}
