//! The rules that every change by a controller keeps to, beyond those of the disk record itself.

use tidewater_cluster::store::{RegistryUpdate, Versioned};
use tidewater_cluster::{ApiError, ApiResult, Cluster};
use tidewater_ownership::{Change, CopyLocation, DiskRecord, Epoch, Origin, Role};

use super::dropped::{
    discard_prepared_copies, keep_dropped_replicas, keep_unused_seeds, spare_unused_seeds,
};
use super::survivor::expect_survivors;
use crate::changes;
use crate::checks::{expect_no_patch, expect_settled};
use crate::facts::guests::note_abandoned_hosts;
use crate::facts::snapshots::may_hold_last_instant;

/// A new registry update that applies `changes` to `record`. See [`revise_within`].
pub fn revise(
    cluster: &Cluster,
    record: &Versioned<DiskRecord>,
    changes: &[Change],
) -> ApiResult<RegistryUpdate> {
    revise_within(cluster, cluster.new_update(), record, changes, None)
}

/// Adds `changes` to `update`. A move that they abort is given `reason`.
///
/// This enforces the rules that need more than the record itself:
/// - A record that is not settled is not changed.
/// - A copy goes only while a sound one survives. The update is held back until that is known.
/// - A copy that may be the last to hold a snapshot stays.
/// - A replica that may be newer than its owner is kept, not dropped.
/// - A new replica goes only to a registered host, and reuses a retired copy there as its seed.
/// - A move keeps the rules of its VM.
/// - A seed that was never used is a stale copy again.
/// - A copy that was only prepared is discarded when its move ends.
/// - There are no successors and no runs until every daemon knows of them.
/// - A disk of a VM that is being recovered is not attached before all are made.
/// - No disk is attached to a host that is being patched.
/// - A host that is detached is remembered while it may have a guest.
/// - A copy is not discarded while a disk is being recovered from it.
/// - A deletion revokes the guests' certificates that a later disk could not refuse by their dates.
pub fn revise_within(
    cluster: &Cluster,
    mut update: RegistryUpdate,
    record: &Versioned<DiskRecord>,
    changes: &[Change],
    reason: Option<&str>,
) -> ApiResult<RegistryUpdate> {
    expect_settled(cluster, record)?;
    let refuse = |why| ApiError::conflict(format!("cannot change disk {}: {why}", record.name));
    for change in changes {
        if let Change::Attach(host, _) = change {
            expect_no_patch(cluster, host)?;
            expect_whole_recovery(cluster, record)?;
        }
    }
    let (ordered, mut changes) = (changes, changes.to_vec());
    let outcome = |changes: &[Change]| {
        let apply = |it: DiskRecord, change| it.apply(change, 0).map(|applied| applied.record);
        (changes.iter().try_fold(record.value.clone(), apply)).map_err(refuse)
    };
    let after = outcome(&changes)?;
    update = crate::placement::guard_move(cluster, update, record, &after)?;
    changes.extend(keep_dropped_replicas(cluster, record, &after));

    let after = outcome(&changes)?;
    changes.extend(spare_unused_seeds(cluster, record, &after));
    changes.extend(keep_unused_seeds(cluster, record, &after));
    changes.extend(discard_prepared_copies(record, &after));
    changes.extend(note_abandoned_hosts(cluster, record, &after));

    let is_new = |(location, role): &(&CopyLocation, Role)| {
        matches!(role, Role::Incoming | Role::Standby)
            && record.role(location.copy).is_none()
            && !after.is_rebuilding(location.copy)
    };
    for (new, _) in after.copies().filter(is_new) {
        // A cordon that commits first makes this update conflict, so no evacuation overlooks the
        // new copy.
        update = update.expect(&new.host, Some(cluster.host_entry(&new.host)?));
        // Discarding a retired copy lets the new copy take its files as a seed.
        let seeds = after.retired.iter().filter(|retired| {
            retired.location.host == new.host
                && retired.is_expendable()
                && !may_hold_last_instant(cluster, record, retired)
        });
        changes.extend(seeds.map(|seed| Change::Discard {
            copy: seed.location.copy,
        }));
    }
    let (update, savings) =
        expect_survivors(cluster, update, record, &outcome(&changes)?, ordered)?;
    changes.extend(savings);
    let update = match after.deleted && !record.deleted {
        true => super::name_reuse::revoke_postdated(cluster, update, record),
        false => update,
    };
    let (update, after) =
        changes::apply_to_record(cluster, update, record, &changes, reason).map_err(refuse)?;
    for (location, _) in after.copies().filter(|(_, role)| *role == Role::Discarded) {
        if let Some(recovery) = cluster.catalog.recovery_from(location.copy) {
            return Err(ApiError::conflict(format!(
                "disk {} is being recovered from the copy of {} on {}. Wait for that to end",
                recovery.name, record.name, location.host
            )));
        }
    }
    Ok(update)
}

/// Refuses a disk that was recovered together with another which has not been made yet. If that one fails, the
/// disk is deleted with it, so that no partial VM is left.
fn expect_whole_recovery(cluster: &Cluster, record: &DiskRecord) -> ApiResult<()> {
    let Origin::CommonPoint { cut: own, .. } = record.origin else {
        return Ok(());
    };
    let mut siblings = record.vm.iter().flat_map(|vm| cluster.catalog.of_vm(vm));
    let unfinished = siblings.find(|other| {
        other.epoch == Epoch::UNINITIALIZED
            && matches!(other.origin, Origin::CommonPoint { cut, .. } if cut == own)
    });
    unfinished.map_or(Ok(()), |other| {
        Err(ApiError::conflict(format!(
            "cannot attach {}: {} is still being recovered with it. Wait for `tidewater vm recover` to end",
            record.name, other.name
        )))
    })
}
