//! Reconciliation: ends the operations that cannot go on, and finishes those that are done.
//!
//! The leader decides this in each round of planning, from the records and the reports alone. No
//! operation depends on the request that started it, so a controller that dies midway leaves
//! nothing half done. The functions here do no I/O.

use tidewater_api::agent::CopyState;
use tidewater_api::{EvacuationState, MoveState};
use tidewater_ownership::{
    Change, Difference, DiskId, DiskRecord, KeepReason, Move, Origin, Refusal,
};
use tidewater_version::Version;

use crate::cluster::Cluster;
use crate::store::{EvacuationEntry, RegistryUpdate, Versioned};
use crate::{changes, disks, hosts, intents, moves, roll_call, standbys, vms};

/// A promotion that has come no closer to its handoff for this long is aborted, because an operator
/// is waiting for it. The value is a judgement, and was not measured.
const PROMOTION_STALL_SECONDS: f64 = 30.0;
/// The move of one VM gives up after this many migrations, which take at least half a minute. The value is
/// a judgement.
const MIGRATION_TRIES: u32 = 5;

/// The uninitialized disks whose creation has failed, each with the reason.
pub(super) fn failed_creations(cluster: &Cluster) -> Vec<(DiskId, String)> {
    let uninitialized = cluster
        .catalog
        .records(&cluster.catalog.index.uninitialized);
    let failed = uninitialized
        .filter(|record| cluster.catalog.is_settled(record) && record.provisional.is_none())
        .filter(|record| !roll_call::has_been_granted(cluster, record.id))
        .filter_map(|record| {
            let host = &record.owner.host;
            let error = cluster
                .copy_report(&record.owner)
                .and_then(|copy| copy.error.clone());
            let down = || {
                cluster
                    .is_known_down(host)
                    .then(|| format!("{host} went down"))
            };
            Some((record.id, error.or_else(down)?))
        });
    failed.collect()
}

/// The registry updates of one round.
pub(super) fn reconcile(
    cluster: &Cluster,
    failed_creations: &[(DiskId, String)],
) -> Vec<RegistryUpdate> {
    let catalog = &cluster.catalog;
    let mut updates = Vec::new();
    // `extend` skips a change that is refused, as it is for an unsettled disk. That is not an error:
    // the next round tries again.
    for record in catalog.records(failed_creations.iter().map(|(disk, _)| disk)) {
        if catalog.index.uninitialized.contains(&record.id) {
            updates.extend(abandon_creation(cluster, record));
        }
    }
    updates.extend(reported_differences(cluster));
    for (record, job) in cluster.moves_under_way() {
        if let Some(take_over) = intents::take_over(cluster, record, job) {
            updates.extend(disks::revise(cluster, record, &[take_over]));
        } else if let Some(reason) = why_abort(cluster, record, job) {
            let abort = [Change::Abort(job.id)];
            updates.extend(disks::revise_within(
                cluster,
                cluster.new_update(),
                record,
                &abort,
                Some(&reason),
            ));
        } else if let Some(reason) = why_fail(cluster, record, job) {
            updates.extend(disks::revise(
                cluster,
                record,
                &[Change::Fail { id: job.id, reason }],
            ));
        }
    }
    for record in catalog.records(&catalog.index.rehoming) {
        if standbys::mending::is_replacement_needless(cluster, record) {
            updates.extend(disks::revise(
                cluster,
                record,
                &[Change::RehomeStandby(None)],
            ));
            continue;
        }
        let changes = standbys::dismiss_standby(cluster, record).map(|change| vec![change]);
        if let Some(changes) = changes.or_else(|| standbys::reseed_differing_replacement(record)) {
            updates.extend(disks::revise(cluster, record, &changes));
        }
        updates.extend(standbys::replace_standbys(cluster, record));
    }
    for record in catalog.records(&catalog.index.reusing) {
        if let Some(change) = disks::save_seed(cluster, record) {
            updates.extend(disks::revise(cluster, record, &[change]));
        }
    }
    for record in catalog.records(&catalog.index.in_place) {
        if catalog.cluster_version() >= Version::OWN_IMAGES && has_left_import(cluster, record) {
            updates.extend(disks::revise(cluster, record, &[Change::EndImport]));
        }
    }
    for record in catalog.records(&catalog.index.in_units) {
        updates.extend(
            standbys::prune_unit(cluster, record)
                .or_else(|| standbys::follow_unit(cluster, record)),
        );
    }
    for record in catalog.records(&catalog.index.deleted) {
        if let Some(keep) = disks::keep_unreached_copy(cluster, record) {
            updates.extend(disks::revise(cluster, record, &[keep]));
        }
    }
    for host in hosts::removed_hosts(cluster) {
        match hosts::removal_steps(cluster, host) {
            Ok(steps) => updates.extend(steps),
            Err(error) => tracing::warn!(%host, %error, "cannot clear up after a removed host"),
        }
    }
    updates.extend(hosts::note_guests(cluster));
    updates.extend(vms::advance_machines(cluster));
    for evacuation in catalog.active_evacuations().filter(|it| !it.is_preparing) {
        let cordons = cordons(cluster, evacuation);
        if cordons.is_empty() {
            updates.extend(conclusion(cluster, evacuation));
        }
        updates.extend(cordons);
    }
    updates
}

/// Whether each copy that the record takes to be in its imported file has an image of its own.
fn has_left_import(cluster: &Cluster, record: &DiskRecord) -> bool {
    let mut users = (record.copies()).filter(|(at, _)| record.imported_path(at.copy).is_some());
    let has_own_image = |at| {
        cluster.copy_report(at).is_some_and(|copy| {
            // A copy that is not open reports no path.
            let is_open = !matches!(copy.state, CopyState::Missing | CopyState::Closed);
            is_open && copy.imported_path.is_none()
        })
    };
    !record.deleted && users.all(|(at, _)| has_own_image(at))
}

/// Stores the differences that owners report and the records lack. A verification may have been cut short
/// after it had found one, and a restore may have undone its result. A retired copy that remembers its own
/// difference is kept.
fn reported_differences(cluster: &Cluster) -> impl Iterator<Item = RegistryUpdate> {
    let reported = (cluster.fleet.hosts.iter())
        .flat_map(|(host, status)| status.differing.iter().map(move |found| (host, found)));
    reported.filter_map(|(host, found)| {
        let record = cluster.catalog.disks.get(&found.disk)?;
        if found.owner == found.replica {
            let own = (record.retired_copy(found.replica))
                .filter(|it| it.location.host == *host && it.is_expendable())?;
            let epoch = cluster.copy_report(&own.location)?.durable.epoch;
            let keep = changes::keep(&own.location, epoch.min(record.epoch), KeepReason::Differs);
            return disks::revise(cluster, record, &[keep]).ok();
        }
        let is_owner = record.owner.copy == found.owner && record.owner.host == *host;
        // A roll call retires a replica that the registry has forgotten. Its difference makes it a kept copy.
        let forgotten = record.retired.iter().filter(|it| it.is_expendable());
        let replica = record
            .standby_locations()
            .chain(record.moving.iter().map(|job| &job.to))
            .chain(forgotten.map(|it| &it.location));
        let mut replica = replica.filter(|_| is_owner && !record.differs(found.replica));
        let change = Change::Verified {
            equal: Vec::new(),
            found: vec![Difference {
                replica: replica.find(|it| it.copy == found.replica)?.clone(),
                owner: host.clone(),
                repaired_in: None,
            }],
        };
        disks::revise(cluster, record, &[change]).ok()
    })
}

/// The update that deletes a disk whose creation has failed. If it was part of the recovery of a VM, the
/// other disks go with it, unless somebody has attached them already.
fn abandon_creation(cluster: &Cluster, record: &Versioned<DiskRecord>) -> Option<RegistryUpdate> {
    let cut_of = |record: &DiskRecord| match record.origin {
        Origin::CommonPoint { cut, .. } => Some(cut),
        _ => None,
    };
    let is_sibling = |other: &&Versioned<DiskRecord>| {
        cut_of(record).is_some_and(|cut| cut_of(other) == Some(cut))
            && other.id != record.id
            && other.attached.is_empty()
    };
    let of_vm = record.vm.iter().flat_map(|vm| cluster.catalog.of_vm(vm));
    (of_vm.filter(is_sibling).chain([record])).try_fold(cluster.new_update(), |update, disk| {
        disks::revise_within(cluster, update, disk, &[Change::Delete], None).ok()
    })
}

/// Why the move has to be aborted, if it does. The disks of one VM leave together or not at all.
fn why_abort(cluster: &Cluster, record: &DiskRecord, job: &Move) -> Option<String> {
    if job.may_fail_over {
        return why_promotion_fails(cluster, record, job);
    }
    let id = job.evacuation.as_ref()?;
    let has_ended = (cluster.catalog.evacuations.get(id)).is_none_or(|it| it.state.is_final());
    let to = &job.to.host;
    let is_unwanted =
        cluster.catalog.emptying(to).is_some() || !cluster.catalog.hosts.contains_key(to);
    // A return may end by itself once its host is unwanted, and has then not been cancelled.
    if job.is_return && is_unwanted {
        return Some(format!("{to} is no longer to be filled"));
    } else if has_ended {
        return Some("its evacuation was cancelled".to_owned());
    }
    let mut siblings = cluster.catalog.of_vm(record.vm.as_ref()?);
    let spared = siblings
        .find(|sibling| sibling.moving.is_none() && intents::is_spared(cluster, id, sibling.id))?;
    Some(format!(
        "the move of {}, a disk of the same VM, was aborted",
        spared.name
    ))
}

/// Why a promotion cannot complete, if it cannot.
fn why_promotion_fails(cluster: &Cluster, record: &DiskRecord, job: &Move) -> Option<String> {
    let advanced = cluster
        .fleet
        .progress
        .get(&job.id)?
        .advanced
        .max(cluster.fleet.listening_since);
    // A roll call makes a disk wait if its owner is lost and its standby is in doubt.
    let is_unfit = record.in_sync().is_none() || cluster.waiting(record).is_some();
    if cluster.is_owner_lost(record) && is_unfit {
        let owner = &record.owner.host;
        Some(format!(
            "{owner} does not serve it, and the standby may lack flushed writes"
        ))
    } else if cluster.is_owner_lost(record) && record.differs(job.to.copy) {
        Some(Refusal::Differs(job.to.host.clone()).to_string())
    } else if cluster.is_known_down(&job.to.host) {
        Some(format!("{} went down", job.to.host))
    } else if cluster.now - advanced >= PROMOTION_STALL_SECONDS {
        let error = standbys::standby_error(cluster, record, &job.to);
        let cause = error.map(|error| format!(" ({error})")).unwrap_or_default();
        Some(format!(
            "the handoff made no progress for {PROMOTION_STALL_SECONDS} s{cause}"
        ))
    } else {
        None
    }
}

/// Why the move gives up, if it has been without contact for its `--give-up` time.
fn why_fail(cluster: &Cluster, record: &DiskRecord, job: &Move) -> Option<String> {
    // Without its destination the owner would stop waiting, and only an operator may decide that.
    // The wait of an owner in doubt is shown only after some seconds, but it begins at once.
    let owner = cluster.copy_report(&record.owner);
    let is_in_doubt = cluster.is_up(&record.owner.host) && owner.is_some_and(|own| own.is_in_doubt);
    if is_in_doubt || cluster.waiting(record).is_some() {
        return None;
    }
    let seconds = job.give_up_seconds;
    if moves::out_of_touch_seconds(cluster, record, job) < seconds.max(1) as f64 {
        return None;
    }
    let from = &record.owner.host;
    let to = &job.to.host;
    let error = cluster
        .move_report(record, job)
        .and_then(|report| report.error.clone())
        .or_else(|| Some(moves::source_problem(cluster, record)?.to_string()));
    let cause = error.map(|error| format!(" ({error})")).unwrap_or_default();
    let are_up = cluster.is_up(from) && cluster.is_up(to);
    if are_up && (cluster.move_report(record, job)).is_some_and(|it| it.has_drive_error()) {
        return Some(format!(
            "gave up after {seconds} s without progress, because of a drive's error on {from} or {to}{cause}"
        ));
    }
    Some(format!(
        "gave up after {seconds} s without contact between {from} and {to}{cause}"
    ))
}

/// The updates that cordon the evacuation's hosts. The cordons outlast the evacuation, because its
/// hosts are about to be powered off.
fn cordons(cluster: &Cluster, evacuation: &Versioned<EvacuationEntry>) -> Vec<RegistryUpdate> {
    let cordon = |host| {
        let entry = cluster
            .catalog
            .hosts
            .get(host)
            .filter(|entry| !entry.cordoned)?;
        let cordoned = hosts::cordoned(cluster, host, entry);
        let update = cluster
            .new_update()
            .expect(evacuation.id.as_str(), Some(evacuation));
        Some(
            update
                .replace(host, Some(entry), &cordoned)
                .note(format!("{host} is cordoned")),
        )
    };
    evacuation.hosts.iter().filter_map(cordon).collect()
}

/// Why the move of one VM gives up, if `entry` is such a move. An evacuation must empty its hosts, and so
/// tries for ever. But this move has one destination, and an operator may be waiting for it.
fn why_vm_move_fails(cluster: &Cluster, entry: &EvacuationEntry) -> Option<String> {
    let (vm, to) = entry.vm.as_ref()?;
    let catalog = &cluster.catalog;
    if !intents::may_be_filled(cluster, entry)(to) {
        return Some(format!("{to} is no longer to be filled"));
    }
    // A move that has been admitted counts its own silence, and a migration has its own end.
    let seconds = entry.give_up_seconds;
    let is_admitted = |record: &DiskRecord| record.foreground_move().is_some_and(|it| it.admitted);
    if cluster.is_known_down(to)
        && cluster.seconds_silent(to) >= seconds as f64
        && !catalog.of_vm(vm).any(|record| is_admitted(record))
        && (catalog.machines.get(vm)).is_none_or(|it| it.migration.is_none() && it.host != *to)
        && !intents::destinations(cluster, entry).is_empty()
    {
        return Some(format!(
            "gave up after {seconds} s without contact with {to}"
        ));
    }
    let latest = catalog.index.evacuated.get(&entry.id).into_iter().flatten();
    let mut endings = latest.filter_map(|(_, (_, id))| catalog.moves.get(id)?.ending.as_ref());
    if let Some(failed) = endings.find(|ending| ending.state == MoveState::Failed) {
        return failed.error.clone();
    }
    let failure = catalog.machines.get(vm)?.failure.as_ref()?;
    let is_hopeless =
        failure.evacuation.as_ref() == Some(&entry.id) && failure.count >= MIGRATION_TRIES;
    is_hopeless.then(|| format!("{MIGRATION_TRIES} migrations failed: {}", failure.reason))
}

/// The update that ends the evacuation, once nothing is left that it could move. It has failed if
/// some disk stays because its move was aborted.
fn conclusion(
    cluster: &Cluster,
    evacuation: &Versioned<EvacuationEntry>,
) -> Option<RegistryUpdate> {
    let id = evacuation.id.as_str();
    let remaining = intents::remaining_work(cluster, evacuation);
    let stays = |record: &&Versioned<DiskRecord>| {
        intents::move_in_the_way(cluster, record).is_none()
            && intents::is_spared(cluster, id, record.id)
    };
    // A record that was rolled back may not show that its disk is on one of these hosts. And a host
    // that is powered off before its retired copies are synced makes a return slow. Guests that
    // still wait for a replaced standby would stall if the controllers were powered off too.
    let is_certain = evacuation.hosts.iter().all(|host| {
        !cluster.has_unsettled_disks(host)
            && !intents::has_retiring_copies(cluster, host)
            && !hosts::has_awaited_retired_standby(cluster, host)
    });
    let mut homes = cluster.catalog.records(evacuation.homes.keys());
    let is_certain = is_certain
        && (!evacuation.is_return() || homes.all(|record| cluster.catalog.is_settled(record)));
    let is_done = is_certain
        && remaining.standbys.is_empty()
        && remaining.disks.values().all(stays)
        && vms::machines_left(cluster, evacuation).is_empty();
    let failure = why_vm_move_fails(cluster, evacuation);
    if !is_done && failure.is_none() {
        return None;
    }
    let error = failure.or_else(|| {
        let (count, first) = (
            remaining.disks.len(),
            &remaining.disks.values().next()?.name,
        );
        Some(format!(
            "{count} disks, such as {first}, stay because their moves were aborted"
        ))
    });
    let state = if error.is_some() {
        EvacuationState::Failed
    } else {
        EvacuationState::Completed
    };
    let ended = EvacuationEntry {
        error,
        ..intents::ended(cluster, evacuation, state)
    };
    let update = cluster.new_update().replace(id, Some(evacuation), &ended);
    Some(update.note(format!("evacuation {id} is {state}")))
}
