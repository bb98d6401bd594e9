//! Evacuations and their dry runs, as operators see them.

use std::collections::{BTreeMap, BTreeSet};

use tidewater_api::{Blocked, Evacuation, EvacuationState, Move, MoveState, UnsafeHost, Vm};
use tidewater_cluster::Cluster;
use tidewater_cluster::store::{Avoid, Intent, MoveEntry, Versioned};
use tidewater_ownership::{self as ownership, DiskRecord};
use tidewater_planner::{self as planner, Step, Wait};

use super::hosts::unsafe_reasons;
use super::vms;
use crate::changes::new_move;
use crate::facts::{bottleneck, moves, units};
use crate::intents::{
    self, Tally, awaits_operator, claim, gives_way, progress_from, remaining_work, wait_for_move,
};
use crate::moves::show_move;
use crate::reconciler::Forecast;
use crate::{capacity, standbys};

/// The latest move that the evacuation has made of each disk, unless that was withdrawn.
fn latest_moves<'a>(
    cluster: &'a Cluster,
    evacuation: &str,
) -> impl Iterator<Item = &'a Versioned<MoveEntry>> {
    let latest = cluster
        .catalog
        .index
        .evacuated
        .get(evacuation)
        .into_iter()
        .flatten();
    let latest = latest.filter_map(|(_, (_, id))| cluster.catalog.moves.get(id));
    latest.filter(|entry| !entry.ending.as_ref().is_some_and(|it| it.is_withdrawn))
}

/// An operator's intent as the API shows it.
pub fn evacuation(cluster: &Cluster, entry: &Intent) -> Evacuation {
    let tally = &Tally::of(cluster, entry);
    let progress = progress_from(cluster, entry, tally);
    let machines = tally.machines.iter().filter(|_| entry.is_active());
    let other_moves = (tally.other_moves.iter()).filter_map(|id| cluster.catalog.moves.get(id));
    let state = match entry.announced_state() {
        EvacuationState::Preparing if !tally.is_unprepared => EvacuationState::Prepared,
        state => state,
    };
    let original = (entry.returns()).and_then(|id| cluster.catalog.intents.get(id));
    let avoid = original.map_or(entry, |it| &it.value).avoid();
    let (vm, to) = entry.moved_vm().unzip();
    let hosts = avoid.into_iter().flat_map(|it| &it.hosts).chain(to);
    let moves = moves_of(cluster, entry, tally);
    let mut shown = Evacuation {
        limited_by: bottleneck::shared(tally.limits.iter().cloned()),
        drive: avoid.and_then(|it| drive_path(cluster, it)),
        id: entry.id.clone(),
        state,
        is_preparing: entry.is_preparing && entry.is_active(),
        hold: Some(entry.hold),
        returns: entry.returns().cloned(),
        vm: vm.cloned(),
        vms_left: machines.map(|vm| vm_left(cluster, &entry.id, vm)).collect(),
        hosts: hosts.cloned().collect(),
        disks_left: tally.disks_left,
        standbys_left: tally.standbys_left,
        bytes_sent: progress.bytes_sent,
        bytes_seeded: progress.bytes_seeded,
        bytes_remaining: progress.bytes_remaining,
        is_unheard: progress.is_unheard,
        seconds_left: progress.seconds_left,
        blocked: progress.blocked,
        disks_moved: Some(
            moves
                .iter()
                .filter(|it| it.state == MoveState::Completed)
                .count() as u64,
        ),
        moves,
        other_moves: other_moves.map(|it| show_move(cluster, it)).collect(),
        unsafe_hosts: unsafe_hosts(cluster, entry),
        started_at: entry.started_at,
        ended_at: entry.ended_at,
        error: entry.error.clone(),
    };
    let emptied = entry
        .avoid()
        .filter(|_| entry.state != EvacuationState::Completed);
    for (host, departure) in emptied
        .into_iter()
        .flat_map(|it| capacity::local_departures(cluster, it))
    {
        let obstacle = departure
            .obstacle(cluster, host)
            .filter(|_| entry.is_active());
        add_departure(&mut shown, &departure, obstacle);
    }
    shown
}

/// Counts a copy that only changes drives. Nothing says how fast that goes.
fn add_departure(
    shown: &mut Evacuation,
    departure: &capacity::Departure,
    obstacle: Option<String>,
) {
    match departure.role {
        ownership::Role::Standby => shown.standbys_left += 1,
        _ => shown.disks_left += 1,
    }
    shown.bytes_remaining = (shown.bytes_remaining).saturating_add(departure.bytes_remaining());
    shown.seconds_left = None;
    let disk = departure.record.name.clone();
    shown
        .blocked
        .extend(obstacle.map(|reason| Blocked { disk, reason }));
}

/// The directory of the drive that `avoid` empties, or its id once it has been retired.
fn drive_path(cluster: &Cluster, avoid: &Avoid) -> Option<String> {
    let (drive, entry) = (
        avoid.drive?,
        cluster.catalog.hosts.get(avoid.hosts.first()?),
    );
    let path = entry.and_then(|it| it.drives.in_use.get(&drive));
    Some(path.map_or_else(|| drive.to_string(), |it| it.display().to_string()))
}

/// A VM that `evacuation` has yet to migrate. An error from before that evacuation is left out.
fn vm_left(cluster: &Cluster, evacuation: &str, vm: &str) -> Vm {
    let mut shown = vms::vm(cluster, vm);
    let failure = cluster
        .catalog
        .machines
        .get(vm)
        .and_then(|it| it.failure.as_ref());
    if let Some(machine) = &mut shown.machine
        && failure.is_some_and(|failure| failure.evacuation.as_deref() != Some(evacuation))
    {
        machine.error = None;
    }
    shown
}

/// The hosts that a completed evacuation has emptied, and that must stay on. A host that has been
/// uncordoned is back in use, and no longer the evacuation's concern.
fn unsafe_hosts(cluster: &Cluster, entry: &Intent) -> Vec<UnsafeHost> {
    let is_cordoned = |host| (cluster.catalog.hosts.get(host)).is_some_and(|host| host.cordoned);
    let emptied = (entry.hosts())
        .filter(|host| entry.state == EvacuationState::Completed && is_cordoned(*host));
    let hosts = emptied.map(|host| UnsafeHost {
        host: host.clone(),
        reasons: unsafe_reasons(cluster, host),
    });
    hosts.filter(|host| !host.reasons.is_empty()).collect()
}

/// Shows what the planner would do first for an evacuation that has not been started. Nothing is
/// changed.
pub fn dry_run(cluster: &Cluster, entry: &Intent, forecast: Forecast) -> Evacuation {
    let mut blocked = unplaced(cluster, entry, &forecast, true);
    blocked.extend(stranded(cluster, entry, &forecast));
    let Forecast {
        sites, mut plan, ..
    } = forecast;
    let remaining = remaining_work(cluster, entry);
    plan.disks.retain(|disk| {
        remaining.disks.contains_key(&disk.id) || remaining.standbys.contains_key(&disk.id)
    });
    plan.disks
        .sort_by_key(|disk| disk.job.as_ref().map(|job| job.rank));
    intents::assume_unreported_full(cluster, &mut plan.disks);
    let (mut moves, mut other_moves) = (Vec::new(), Vec::new());
    for disk in &mut plan.disks {
        let (Some(record), Some(job)) = (remaining.disks.get(&disk.id), &disk.job) else {
            continue;
        };
        // A move of the same hosts' evacuation or preparation would go on.
        let goes_on = |it: &&ownership::Move| {
            !job.planned || disk.home.is_some() || (it.to.host == job.to && !it.is_return)
        };
        match record.moving.as_ref().filter(goes_on) {
            Some(begun) => {
                let shown = cluster
                    .catalog
                    .moves
                    .get(&begun.id)
                    .map(|it| show_move(cluster, it));
                match job.planned && disk.home.is_none() {
                    true => moves.extend(shown),
                    false => other_moves.extend(shown),
                }
            }
            None if disk.home.is_none() => moves.extend(dry_run_move(cluster, record, disk)),
            None => {}
        }
    }
    let local = entry
        .avoid()
        .into_iter()
        .flat_map(|it| capacity::local_departures(cluster, it));
    let local_bytes = local.fold(0, |sum: u64, (_, it)| {
        sum.saturating_add(it.bytes_remaining())
    });
    Evacuation {
        state: EvacuationState::Planned,
        limited_by: Vec::new(),
        moves,
        other_moves,
        bytes_remaining: planner::bytes_left(&sites, &plan.disks).saturating_add(local_bytes),
        seconds_left: intents::seconds_left(cluster, entry, &remaining, &sites, &plan.disks)
            .filter(|_| blocked.is_empty() && local_bytes == 0),
        blocked,
        ..evacuation(cluster, entry)
    }
}

/// The disks for which `forecast` has found no place, and a disk of each VM for whose machine it has found
/// none. What other evacuations are waiting for does not block `entry`.
///
/// Only a dry run lists what is no reason for a refusal. That is a VM which cannot migrate, because the others must
/// still leave, and in a preparation the standbys that follow promotions.
pub fn unplaced(
    cluster: &Cluster,
    entry: &Intent,
    forecast: &Forecast,
    is_dry_run: bool,
) -> Vec<Blocked> {
    let remaining = std::cell::LazyCell::new(|| remaining_work(cluster, entry));
    let hands_over = is_dry_run || !entry.is_preparing;
    let successors = forecast.homeless_successors.iter().filter(|_| hands_over);
    let disks = (forecast.plan.waiting.iter().chain(successors)).filter_map(|(disk, wait)| {
        let is_listed = match wait {
            Wait::NoDestination(_) | Wait::NoStandbyHost(_) => true,
            Wait::Tied(_) => is_dry_run,
            _ => false,
        };
        is_listed.then_some(())?;
        let record = remaining.disks.get(disk).or(remaining.standbys.get(disk))?;
        Some(Blocked {
            disk: record.name.clone(),
            reason: wait.to_string(),
        })
    });
    let machines =
        (forecast.homeless_machines.iter()).filter(|(_, why)| is_dry_run || !why.is_tied);
    let homeless = machines.filter_map(|(vm, why)| {
        Some(Blocked {
            disk: cluster.catalog.of_vm(vm).next()?.name.clone(),
            reason: format!("its VM {vm} must leave too, and no host can take it: {why}"),
        })
    });
    disks.chain(homeless).collect()
}

/// The disks and standbys that an evacuation would accept, but could not move until their owners serve
/// again, until another order's hold has ended, or until
/// their VMs' disks and standbys have each been brought together.
fn stranded(cluster: &Cluster, entry: &Intent, forecast: &Forecast) -> Vec<Blocked> {
    let remaining = remaining_work(cluster, entry);
    let mut replacements = BTreeMap::new();
    for decision in forecast.plan.decisions.iter().flatten() {
        for step in &decision.steps {
            if let Step::RehomeStandby(host) = step {
                replacements.insert(decision.disk, host);
            }
        }
    }
    let jobs = (forecast.plan.disks.iter()).filter_map(|it| Some((it.id, &it.job.as_ref()?.to)));
    let destinations = BTreeMap::from_iter(jobs);
    let needs_reunion = |record: &Versioned<DiskRecord>| {
        let (vm, standby) = (record.vm.as_ref()?, record.standby.as_ref()?);
        let stays = |member: &Versioned<DiskRecord>| {
            !remaining.disks.contains_key(&member.id) && member.foreground_move().is_none()
        };
        let needs_point = record.needs_common_point()
            && !units::has_no_point_to_lose(cluster, record, &standby.location);
        // A disk that has nowhere to go is listed for that reason.
        let owners = units::unit(cluster, record).map(|member| match stays(member) {
            true => Some(&member.owner.host),
            false => destinations.get(&member.id).copied(),
        });
        let owners = owners.collect::<Option<BTreeSet<_>>>()?;
        if !needs_point || !remaining.standbys.contains_key(&record.id) {
            return None;
        } else if owners.len() > 1 {
            return Some(format!(
                "a new standby gets no common point while the disks of {vm} are on several hosts. \
                 Run `tidewater vm move {vm}`"
            ));
        } else if !units::unit(cluster, record).all(stays) {
            return None;
        }
        let begun = standby.replacement_location().map(|at| &at.host);
        let host = replacements.get(&record.id).copied().or(begun)?;
        let stays_elsewhere = |member: &Versioned<DiskRecord>| {
            !remaining.standbys.contains_key(&member.id)
                && member.standby_locations().all(|at| at.host != *host)
        };
        (units::unit(cluster, record).any(stays_elsewhere))
            .then(|| standbys::lone_standby_advice(vm, host, standby.mode))
    };
    let stranded = remaining.records().filter_map(|record| {
        let problem = moves::source_problem(cluster, record).map(|it| it.to_string());
        let is_in_the_way = |job: &&ownership::Move| {
            let of_host = cluster.catalog.evacuation_of(&record.owner.host);
            let is_other =
                job.evacuation.is_none() || job.evacuation.as_ref() != of_host.map(|it| &it.id);
            is_other
                && remaining.disks.contains_key(&record.id)
                && awaits_operator(cluster, job)
                && !gives_way(cluster, record, job, claim(cluster, entry, None))
        };
        let hold = record.moving.as_ref().filter(is_in_the_way);
        let hold = hold.map(|job| wait_for_move(cluster, job));
        Some(Blocked {
            disk: record.name.clone(),
            reason: problem.or(hold).or_else(|| needs_reunion(record))?,
        })
    });
    stranded.collect()
}

/// The move that the plan has for `disk`. A destination that holds a stale copy
/// is sent only what differs. That is not known beforehand, so the move is counted as what the
/// copy there lacks in size, and the plan's own figure is lowered to match.
fn dry_run_move(cluster: &Cluster, record: &DiskRecord, disk: &mut planner::Disk) -> Option<Move> {
    let to = disk.job.as_ref()?.to.clone();
    let needed = disk.bytes_needed_on(&to);
    let (bytes_remaining, waiting) = match cluster.copy_report(&record.owner) {
        Some(_) if disk.is_promoted() => (
            disk.bytes_to_reach(&to),
            Some(format!(
                "its standby on {to} is compared with it, takes over, and then seeds a new one"
            )),
        ),
        Some(_) => {
            let note = || format!("plus whatever differs from the copy that {to} has");
            (needed, (needed < disk.allocated_bytes).then(note))
        }
        None => (
            record.size_bytes,
            Some(format!("at most, since {} has not reported", disk.owner)),
        ),
    };
    disk.job.as_mut()?.bytes_remaining = bytes_remaining;
    let shown = show_move(
        cluster,
        &MoveEntry::new(record, new_move(record, &to), None),
    );
    Some(Move {
        state: MoveState::Queued,
        bytes_remaining,
        waiting,
        ..shown
    })
}

/// The evacuation's own moves, in the order of their rank.
fn moves_of(cluster: &Cluster, entry: &Intent, tally: &Tally) -> Vec<Move> {
    let mut moves = Vec::from_iter(latest_moves(cluster, &entry.id));
    moves.sort_by_cached_key(|entry| (entry.job.rank, entry.started_at));
    moves
        .into_iter()
        .map(|entry| match tally.under_way.get(&entry.job.id) {
            Some(shown) if entry.ending.is_none() => shown.clone(),
            _ => show_move(cluster, entry),
        })
        .collect()
}
