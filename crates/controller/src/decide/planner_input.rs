//! Translates the cluster into the plain data that the [`planner`](crate::planner) works on. The
//! planner calls a host a *site*.

use std::collections::BTreeMap;

use tidewater_api::{EvacuationState, MoveState};
use tidewater_ownership::{DiskRecord, Epoch, HostName};

use crate::assess;
use crate::cluster::Cluster;
use crate::planner::{Disk, Job, MoveStage, Order, Site, Sites};
use crate::store::EvacuationEntry;

/// The planner's view of `hosts`, including the bytes that moves and seeding standbys have yet to
/// bring them, and whether they are being evacuated.
pub(crate) fn sites<'a>(cluster: &Cluster, hosts: impl Iterator<Item = &'a HostName>) -> Sites {
    let mut sites = bare_sites(cluster, hosts);
    let mut expect = |host: &HostName, bytes: u64| {
        if let Some(site) = sites.hosts.get_mut(host) {
            site.incoming_bytes = site.incoming_bytes.saturating_add(bytes);
        }
    };
    for (record, job) in cluster.moves_under_way() {
        expect(&job.to.host, planner_disk(cluster, record).bytes_incoming());
    }
    for (copy, disk) in &cluster.fleet.seeding {
        let Some(record) = cluster.catalog.disks.get(disk) else {
            continue;
        };
        for location in record
            .standby_locations()
            .filter(|location| location.copy == *copy)
        {
            let lacking = cluster
                .allocated_bytes(&record.owner)
                .saturating_sub(cluster.allocated_bytes(location));
            expect(&location.host, lacking);
        }
    }
    mark_evacuating(
        &mut sites,
        cluster
            .catalog
            .active_evacuations()
            .flat_map(|evacuation| &evacuation.hosts),
    );
    sites
}

/// The planner's view of `hosts` without incoming bytes or evacuations, which is cheaper to build
/// than [`sites`].
pub(crate) fn bare_sites<'a>(
    cluster: &Cluster,
    hosts: impl Iterator<Item = &'a HostName>,
) -> Sites {
    let now = cluster.now;
    let site = |host: &HostName| {
        let entry = cluster.catalog.hosts.get(host)?;
        let status = cluster.host_status(host);
        let other_traffic = status.map_or(0, |status| {
            let standbys = status
                .standbys
                .values()
                .map(|standby| standby.bytes_per_second);
            standbys.fold(status.forwarded_bytes_per_second, u64::saturating_add)
        });
        let site = Site {
            rack: entry.registration.rack.clone(),
            up: status.is_some_and(|status| status.is_up(now)),
            cordoned: entry.cordoned,
            evacuating: false,
            capacity_bytes: status.map_or(0, |status| status.capacity_bytes),
            free_bytes: status.map_or(0, |status| status.free_bytes),
            incoming_bytes: 0,
            copies: cluster.catalog.count_on(host) as u64,
            uplink: entry.registration.uplink_bytes_per_second,
            other_traffic,
        };
        Some((host.clone(), site))
    };
    let caps = cluster
        .catalog
        .racks
        .iter()
        .map(|(name, rack)| (name.clone(), rack.uplink_bytes_per_second));
    Sites {
        hosts: hosts.filter_map(site).collect(),
        rack_uplinks: caps.collect(),
    }
}

/// The planner's view of a disk, without what any evacuation wants done with it.
pub(crate) fn planner_disk(cluster: &Cluster, record: &DiskRecord) -> Disk {
    let reusable = || {
        record
            .retired
            .iter()
            .filter(|retired| retired.is_expendable())
    };
    let seeds = reusable()
        .filter(|retired| retired.owned.is_some())
        .map(|retired| &retired.location);
    let abandoned = reusable().filter(|retired| retired.owned.is_none());
    let owner = cluster.copy_report(&record.owner);
    let standby = record.standby.as_ref();
    let job = record.moving.as_ref().map(|job| Job {
        to: job.to.host.clone(),
        planned: job.evacuation.is_some(),
        stage: match assess::move_state(cluster, record, job) {
            MoveState::Queued => MoveStage::Queued,
            MoveState::Ready | MoveState::Switching => MoveStage::Ready,
            _ => MoveStage::Copying,
        },
        held: job.held,
        rank: job.rank,
        limit_bytes_per_second: job.limit_bytes_per_second,
        bytes_remaining: assess::bytes_remaining(cluster, record, job),
        bytes_per_second: cluster
            .move_report(record, job)
            .map_or(0, |report| report.copy_bytes_per_second),
        seconds_admitted: cluster
            .fleet
            .progress
            .get(&job.id)
            .map_or(0.0, |progress| cluster.now - progress.since),
        // While there was no leader, the destination may have had no orders.
        silent_seconds: assess::silent_seconds(cluster, record, job)
            .min(cluster.seconds_listening()),
        waits_for_space: assess::is_short_of_space(cluster, &job.to.host)
            && cluster
                .move_report(record, job)
                .is_some_and(|report| report.error.is_some()),
    });
    Disk {
        id: record.id,
        vm: record.vm.clone(),
        owner: record.owner.host.clone(),
        is_served: cluster.is_serving(record),
        allocated_bytes: cluster.allocated_bytes(&record.owner),
        write_bytes_per_second: owner.map_or(0, |copy| copy.write_bytes_per_second),
        writes_per_second: owner.map_or(0, |copy| copy.writes_per_second),
        flushes_per_second: owner.map_or(0, |copy| copy.flushes_per_second),
        standby: standby.map(|standby| standby.location.host.clone()),
        standby_differs: standby.is_some_and(|standby| {
            record
                .expect_equal_after_handoff(&standby.location)
                .is_err()
        }),
        replacement: standby.and_then(|standby| Some(standby.replacement.as_ref()?.host.clone())),
        seeds: seeds
            .map(|location| (location.host.clone(), cluster.allocated_bytes(location)))
            .collect(),
        abandoned: abandoned
            .map(|retired| retired.location.host.clone())
            .collect(),
        siblings: siblings_host(cluster, record),
        order: None,
        standby_must_leave: false,
        job,
    }
}

/// Another host that has a disk of the same VM, or is about to get one.
fn siblings_host(cluster: &Cluster, record: &DiskRecord) -> Option<HostName> {
    let siblings = cluster
        .catalog
        .of_vm(record.vm.as_ref()?)
        .filter(|sibling| sibling.id != record.id);
    let hosts = siblings.map(|sibling| match &sibling.moving {
        Some(job) if job.admitted => &job.to.host,
        _ => &sibling.owner.host,
    });
    hosts
        .filter(|host| **host != record.owner.host)
        .min()
        .cloned()
}

/// All that the planner needs for the evacuations under way, and for `proposed` as well.
pub(crate) fn planner_input(
    cluster: &Cluster,
    proposed: Option<&EvacuationEntry>,
) -> (Sites, Vec<Disk>) {
    let mut sites = sites(cluster, cluster.catalog.hosts.keys());
    mark_evacuating(
        &mut sites,
        proposed.iter().flat_map(|evacuation| &evacuation.hosts),
    );
    let moving = cluster
        .moves_under_way()
        .map(|(record, _)| (record.id, planner_disk(cluster, record)));
    let mut disks: BTreeMap<_, _> = moving.collect();
    for evacuation in cluster
        .catalog
        .active_evacuations()
        .map(|evacuation| &evacuation.value)
        .chain(proposed)
    {
        let paused = evacuation.state == EvacuationState::Paused;
        let order = Order {
            paused,
            hold: evacuation.hold,
            all_at_once: evacuation.all_at_once,
        };
        let remaining = assess::remaining_work(cluster, evacuation);
        for (id, record) in remaining.disks {
            if evacuation.hosts.contains(&record.owner.host)
                && record.epoch > Epoch::UNINITIALIZED
                && !assess::is_spared(cluster, &evacuation.id, id)
            {
                disks
                    .entry(id)
                    .or_insert_with(|| planner_disk(cluster, record))
                    .order = Some(order);
            }
        }
        for (id, record) in remaining.standbys.into_iter().filter(|_| !paused) {
            disks
                .entry(id)
                .or_insert_with(|| planner_disk(cluster, record))
                .standby_must_leave = true;
        }
    }
    (sites, disks.into_values().collect())
}

fn mark_evacuating<'a>(sites: &mut Sites, hosts: impl Iterator<Item = &'a HostName>) {
    for host in hosts {
        sites
            .hosts
            .entry(host.clone())
            .and_modify(|site| site.evacuating = true);
    }
}
