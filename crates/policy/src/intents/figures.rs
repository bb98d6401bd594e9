//! An evacuation's counts of bytes and its estimate. Each is true, is marked as a bound, or is left out.

use tidewater_api::EvacuationState;
use tidewater_cluster::Cluster;
use tidewater_cluster::fleet::{FRESH_SECONDS, Seconds};
use tidewater_cluster::store::{Intent, Versioned};
use tidewater_ownership::DiskRecord;
use tidewater_planner::{self as planner, Disk, MoveStage, Sites};

use super::claims;
use super::goal::own_move;
use super::progress::RemainingWork;
use crate::facts::moves;
use crate::placement;

/// How fast an owner compares one disk with its standby, if the drives keep up. That was measured for
/// `journal/bugs/finding-23-promotion-of-a-damaged-standby.md`.
const COMPARED_BYTES_PER_SECOND: f64 = 1e9;

/// All that the evacuation's moves have sent, and whether some source has yet to report on that.
pub(crate) fn bytes_sent(cluster: &Cluster, entry: &Intent) -> (u64, bool) {
    let ids = cluster
        .catalog
        .index
        .moves_of
        .get(&entry.id)
        .into_iter()
        .flatten();
    let moves = ids.filter_map(|id| cluster.catalog.moves.get(id));
    moves.fold((0, false), |(sum, is_unheard), job| {
        let sent = moves::move_stats(cluster, job).bytes_sent;
        (
            sum.saturating_add(sent),
            is_unheard || moves::is_unheard(cluster, job),
        )
    })
}

/// The disks that the evacuation has yet to move or to protect anew, and the hosts that send them.
pub(super) fn work_left(
    cluster: &Cluster,
    entry: &Intent,
    remaining: &RemainingWork,
) -> (Sites, Vec<Disk>) {
    let as_ordered = |record: &Versioned<DiskRecord>| {
        let mut disk = placement::planner_disk(cluster, record);
        let must_move = remaining.disks.contains_key(&record.id);
        disk.order = must_move.then(|| claims::order(entry));
        disk.home = remaining.destinations.get(&record.id).cloned();
        // A return's promotion leaves the standby where it belongs.
        let is_exchanged = disk.home.is_some() && disk.home == disk.standby;
        disk.standby_must_leave = remaining.standbys.contains_key(&record.id) && !is_exchanged;
        // Another order's move is none of this work, unless it takes the disk away.
        disk.job
            .take_if(|job| !must_move || (job.background && own_move(entry, record).is_none()));
        disk
    };
    let mut disks = Vec::from_iter(remaining.records().map(as_ordered));
    assume_unreported_full(cluster, &mut disks);
    // A destination matters only if the way there may cross a cap, or if it seeds the next standby.
    let is_capped = |host| {
        (cluster.catalog.rack_of(host)).is_some_and(|it| cluster.catalog.racks.contains_key(it))
    };
    let far = disks
        .iter()
        .filter(|it| it.is_promoted() || it.standby_must_leave || is_capped(&it.owner));
    let destinations = far.filter_map(|disk| Some(&disk.job.as_ref()?.to));
    let hosts = disks.iter().map(|disk| &disk.owner).chain(destinations);
    let hosts = std::collections::BTreeSet::from_iter(hosts);
    (placement::bare_sites(cluster, hosts.into_iter()), disks)
}

/// Counts each disk whose owner has not reported as full of data, because it may be.
pub(crate) fn assume_unreported_full(cluster: &Cluster, disks: &mut [Disk]) {
    for disk in disks {
        let record = cluster.catalog.disks.get(&disk.id);
        if let Some(record) = record.filter(|it| cluster.copy_report(&it.owner).is_none()) {
            disk.allocated_bytes = record.size_bytes;
            (disk.job.iter_mut()).for_each(|job| job.bytes_remaining = record.size_bytes);
        }
    }
}

/// How long `disks` should take, if nothing that they need is out of reach. The caller must know that none is blocked.
pub(crate) fn seconds_left(
    cluster: &Cluster,
    entry: &Intent,
    remaining: &RemainingWork,
    sites: &Sites,
    disks: &[Disk],
) -> Option<Seconds> {
    let has_machines = !remaining.machines.is_empty();
    estimate(
        entry,
        seconds_comparing(cluster, disks)?,
        has_machines,
        sites,
        disks,
    )
}

/// How long the slowest comparison of a standby among `disks` has left, unless any of them is out of reach.
pub(super) fn seconds_comparing(cluster: &Cluster, disks: &[Disk]) -> Option<Seconds> {
    let mut comparing: Seconds = 0.0;
    for disk in disks {
        let record = cluster.catalog.disks.get(&disk.id)?;
        let is_stuck =
            |job: &planner::Job| job.silent_seconds >= FRESH_SECONDS || job.waits_for_space;
        let is_away = |home| cluster.is_known_down(home);
        if !disk.is_served
            || disk.job.as_ref().is_some_and(is_stuck)
            || disk.home.iter().any(is_away)
        {
            return None;
        }
        let has_begun = |job: &tidewater_ownership::Move| job.admitted && record.is_promotion(job);
        if disk.is_promoted() && !record.moving.as_ref().is_some_and(has_begun) {
            let job = (disk.job.as_ref()).filter(|job| job.stage == MoveStage::Comparing);
            let whole = disk.allocated_bytes as f64 / COMPARED_BYTES_PER_SECOND;
            let rest = whole - job.map_or(0.0, |job| job.seconds_admitted);
            // An owner does not report how far a comparison has got.
            comparing = comparing.max((rest >= 0.0).then_some(rest)?);
        }
    }
    Some(comparing)
}

/// The part of [`seconds_left`] that needs no look at the cluster.
pub(super) fn estimate(
    entry: &Intent,
    comparing: Seconds,
    has_machines: bool,
    sites: &Sites,
    disks: &[Disk],
) -> Option<Seconds> {
    let is_started = entry.state == EvacuationState::Running;
    (is_started || (entry.is_preparing && !entry.state.is_final())).then_some(())?;
    let seconds = comparing + planner::seconds_left(sites, disks)?;
    // Nothing but machines may be left, and their migrations are not estimated.
    (seconds > 0.0 || !has_machines).then_some(seconds)
}
