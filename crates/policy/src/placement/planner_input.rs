//! Translates the cluster into the plain data that the [`planner`](tidewater_planner) works on. The
//! planner calls a host a *site*.

use tidewater_api::MoveState;
use tidewater_api::agent::FaultKind;
use tidewater_cluster::store::Intent;
use tidewater_cluster::{Cluster, owner_flaw_beside};
use tidewater_ownership::{DiskRecord, HostName};
use tidewater_planner::{Disk, Job, MoveStage, Site, Sites};

use super::facts;
use crate::capacity;
use crate::facts::snapshots::may_hold_last_instant;
use crate::facts::{machines, moves, standbys};

/// The planner's view of `hosts`, including whether they are being evacuated.
pub fn sites<'a>(cluster: &Cluster, hosts: impl Iterator<Item = &'a HostName>) -> Sites {
    with_commitments(cluster, bare_sites(cluster, hosts))
}

/// Adds to `sites` what [`bare_sites`] leaves out.
pub(crate) fn with_commitments(cluster: &Cluster, mut sites: Sites) -> Sites {
    for evacuation in cluster.catalog.intents.active() {
        mark_hosts(&mut sites, evacuation);
    }
    sites
}

/// The planner's view of `hosts` without evacuations. It looks at no other host, so it can be built in slices.
pub fn bare_sites<'a>(cluster: &Cluster, hosts: impl Iterator<Item = &'a HostName>) -> Sites {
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
        let other_traffic = other_traffic.saturating_add(cluster.catalog.machines.share_of(host));
        let site = Site {
            rack: entry.registration.rack.clone(),
            up: status.is_some_and(|status| status.is_up(now)),
            cordoned: cluster.is_set_aside(host),
            evacuating: false,
            preparation: None,
            space: capacity::ledger(cluster, host),
            copies: cluster.catalog.count_on(host) as u64,
            uplink: entry.registration.uplink_bytes_per_second,
            other_traffic,
            compute: facts::compute(cluster, host),
            traits: facts::traits(cluster, host),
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
        ..Sites::default()
    }
}

/// The planner's view of a disk, without what any evacuation wants done with it.
pub fn planner_disk(cluster: &Cluster, record: &DiskRecord) -> Disk {
    let reusable = || {
        record
            .retired
            .iter()
            .filter(|retired| retired.is_expendable())
            .filter(|it| owner_flaw_beside(cluster, record, it.location.copy).is_none())
            .filter(|retired| !may_hold_last_instant(cluster, record, retired))
    };
    let seeds = reusable()
        .filter(|retired| !retired.is_abandoned())
        .filter(|retired| record.imported_path(retired.location.copy).is_none())
        .map(|retired| &retired.location);
    let abandoned = reusable().filter(|retired| retired.is_abandoned());
    let owner = cluster.copy_report(&record.owner);
    let standby = record.standby.as_ref();
    let obstacles = &cluster.fleet.obstacles;
    let job = record.moving.as_ref().map(|job| Job {
        to: job.to.host.clone(),
        planned: false,
        stage: match moves::move_state(cluster, record, job) {
            MoveState::Queued if record.is_promotion(job) => MoveStage::Comparing,
            MoveState::Queued => MoveStage::Queued,
            MoveState::Ready | MoveState::Switching => MoveStage::Ready,
            _ => MoveStage::Copying,
        },
        held: job.held,
        background: job.background,
        is_comparing: (cluster.move_report(record, job))
            .map_or_else(|| record.has_seed_on(&job.to.host), |it| it.is_comparing),
        is_copied: moves::is_copied(cluster, record, job),
        rank: job.rank,
        limit_bytes_per_second: job.limit_bytes_per_second,
        bytes_remaining: moves::bytes_remaining(cluster, record, job),
        bytes_per_second: cluster
            .move_report(record, job)
            .map_or(0, |report| report.copy_bytes_per_second),
        seconds_admitted: cluster
            .fleet
            .progress
            .get(&job.id)
            .map_or(0.0, |progress| cluster.now - progress.since),
        // While there was no leader, the destination may have had no orders.
        silent_seconds: moves::silent_seconds(cluster, record, job)
            .min(cluster.seconds_listening()),
        awaits_source: moves::awaits_source(cluster, record, job),
        waits_for_space: capacity::is_short_of_space(cluster, &job.to)
            && cluster
                .move_report(record, job)
                .is_some_and(|report| report.error.is_some()),
    });
    Disk {
        id: record.id,
        vm: record.vm.clone(),
        wants: facts::wants(cluster, facts::needs(cluster, record)),
        is_in_unit: record.needs_common_point(),
        owner: record.owner.host.clone(),
        drive: owner.and_then(|copy| copy.drive),
        thick_bytes: capacity::thick_bytes(record),
        is_served: cluster.is_serving(record),
        allocated_bytes: cluster.bytes_of_data(&record.owner),
        pieces: owner.and_then(|copy| copy.pieces).unwrap_or(0),
        write_bytes_per_second: owner.map_or(0, |copy| copy.write_bytes_per_second),
        writes_per_second: owner.map_or(0, |copy| copy.writes_per_second),
        flushes_per_second: owner.map_or(0, |copy| copy.flushes_per_second),
        measured_bytes_per_second: moves::measured_bytes_per_second(cluster, record),
        standby: standby.map(|standby| standby.location.host.clone()),
        standby_differs: standby.is_some_and(|standby| {
            record
                .expect_equal_after_handoff(&standby.location)
                .is_err()
        }),
        standby_lacks: standbys::promotable_standby_lacks(cluster, record),
        has_bad_sector: owner.is_some_and(|copy| copy.fault_kind == Some(FaultKind::BadSector)),
        replacement_lacks: standby.and_then(|standby| {
            standbys::bytes_lacking(cluster, record, standby.replacement_location()?)
        }),
        replacement: standby.and_then(|standby| Some(standby.replacement_location()?.host.clone())),
        replacement_failing_seconds: (standby.and_then(|it| it.replacement_location()))
            .map_or(0.0, |at| {
                obstacles.seconds_failing(record.id, at, cluster.now)
            }),
        background_replacement: record.background_replacement().is_some(),
        seeds: seeds
            .map(|location| (location.host.clone(), cluster.allocated_bytes(location)))
            .collect(),
        abandoned: abandoned
            .map(|retired| retired.location.host.clone())
            .chain(obstacles.unreached(record.id).cloned())
            .collect(),
        siblings: siblings_host(cluster, record),
        order: None,
        home: None,
        only_to: Default::default(),
        standby_only_to: Default::default(),
        standby_must_leave: false,
        standby_home: None,
        takes_machine: false,
        job,
    }
}

/// Another host that runs the disk's VM, has a disk of that VM, or is about to get one.
fn siblings_host(cluster: &Cluster, record: &DiskRecord) -> Option<HostName> {
    let vm = record.vm.as_ref()?;
    let stays = |host: &&HostName| {
        **host != record.owner.host
            && !cluster
                .catalog
                .intents
                .evacuating(host)
                .any(|it| it.is_active())
    };
    if let Some(machines_host) = machines::vm_host(cluster, vm).filter(stays) {
        return Some(machines_host.clone());
    }
    let siblings = cluster
        .catalog
        .of_vm(vm)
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

/// Records on the intent's hosts that they are being emptied, or being prepared for that.
pub(crate) fn mark_hosts(sites: &mut Sites, intent: &Intent) {
    for host in intent.hosts() {
        if let Some(site) = sites.hosts.get_mut(host) {
            site.evacuating |= !intent.is_preparing;
            site.preparation = (!site.evacuating).then(|| intent.id.clone());
        }
    }
}
