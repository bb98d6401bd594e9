//! The rules that every change by a controller keeps to, beyond those of the disk record itself.

use tidewater_ownership::{Change, CopyLocation, DiskRecord, Role};

use super::checks::expect_unfrozen;
use super::kept::{keep_awaited_replicas, may_lack_owner};
use crate::changes;
use crate::cluster::Cluster;
use crate::failure::{ApiError, ApiResult};
use crate::store::{RegistryUpdate, Versioned};

pub(crate) fn revise(
    cluster: &Cluster,
    record: &Versioned<DiskRecord>,
    changes: &[Change],
) -> ApiResult<RegistryUpdate> {
    revise_within(cluster, cluster.new_update(), record, changes, None)
}

/// Adds `changes` to `edit`. A move that they abort is given `reason`.
pub(crate) fn revise_within(
    cluster: &Cluster,
    mut update: RegistryUpdate,
    record: &Versioned<DiskRecord>,
    changes: &[Change],
    reason: Option<&str>,
) -> ApiResult<RegistryUpdate> {
    expect_unfrozen(cluster, record)?;
    let refuse = |why| ApiError::conflict(format!("cannot change disk {}: {why}", record.name));
    let mut changes = changes.to_vec();
    let apply = |record: DiskRecord, change| record.apply(change, 0).map(|applied| applied.record);
    let after = changes
        .iter()
        .try_fold(record.value.clone(), apply)
        .map_err(refuse)?;

    changes.extend(keep_awaited_replicas(cluster, record, &after));

    let is_new = |(location, role): &(&CopyLocation, Role)| {
        matches!(role, Role::Incoming | Role::Standby)
            && record.role(location.copy).is_none()
            && !after.is_rebuilding(location.copy)
    };
    for (new, _) in after.copies().filter(is_new) {
        // A cordon that lands first makes this conflict, so no evacuation overlooks the copy.
        update = update.expect(&new.host, Some(cluster.host_entry(&new.host)?));
        // The new copy takes over these bytes as its seed, unless they may be all that is left.
        let seeds = after.retired.iter().filter(|retired| {
            retired.location.host == new.host
                && retired.is_expendable()
                && !may_lack_owner(cluster, record)
        });
        changes.extend(seeds.map(|seed| Change::Discard {
            copy: seed.location.copy,
        }));
    }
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
