//! Takes a removed host out of the disk records that name it, without losing data that only that
//! host may hold.
//!
//! Each round takes one step for each record, and the leader repeats the rounds until none is left.

use tidewater_ownership::{Change, DiskRecord, Epoch, HostName, KeepReason};

use crate::changes::{self, keep};
use crate::cluster::Cluster;
use crate::disks::{keep_unreached_copy, may_lack_owner};
use crate::failure::{ApiError, ApiResult};
use crate::store::{LostStandby, RegistryUpdate};

/// The next step for each record that `host`, which is gone for good, must still leave.
///
/// The host stays named for its kept copies, as the missing owner of the disks that were written
/// off, and as the destination of moves until these give up.
pub(crate) fn removal_steps(cluster: &Cluster, host: &HostName) -> ApiResult<Vec<RegistryUpdate>> {
    let mut updates = Vec::new();
    let records = cluster.catalog.on_host(host);
    for record in records.filter(|record| cluster.catalog.is_settled(record)) {
        let changes = next_removal_changes(cluster, record, host);
        if !changes.is_empty() {
            let changed =
                changes::apply_to_record(cluster, cluster.new_update(), record, &changes, None);
            let (mut update, after) = changed.map_err(ApiError::conflict)?;
            if record.standby.is_some() && after.standby.is_none() && !after.deleted {
                let lost = LostStandby::new(host, record);
                update = update.put(&record.id, &lost);
            }
            updates.push(update);
        }
    }
    Ok(updates)
}

/// The changes for the first of the host's parts in `record` that is left, in this order: an
/// attachment, the owner, a retired copy, a standby's replacement, and the standby.
fn next_removal_changes(cluster: &Cluster, record: &DiskRecord, host: &HostName) -> Vec<Change> {
    if record.attached.contains(host) {
        return vec![Change::Detach(host.clone())];
    }
    if record.owner.host == *host && !record.deleted && !record.is_written_off() {
        return vec![match record.epoch {
            Epoch::UNINITIALIZED => Change::Delete,
            epoch => keep(&record.owner, epoch, KeepReason::HostRemoved),
        }];
    }
    if let Some(keep) = keep_unreached_copy(cluster, record).filter(|_| record.owner.host == *host)
    {
        return vec![keep];
    }
    let may_be_newest = !record.deleted && may_lack_owner(cluster, record);
    let has_lost_writes = !record.deleted && cluster.may_have_lost_writes(record);
    let mut retired = record
        .retired
        .iter()
        .filter(|retired| retired.discard || retired.kept.is_none());
    if let Some(retired) = retired.find(|retired| retired.location.host == *host) {
        let copy = retired.location.copy;
        return vec![match retired.owned {
            _ if retired.is_awaited => Change::Dismiss { copy },
            _ if retired.discard => Change::Release { copy },
            Some(owned) if may_be_newest => keep(&retired.location, owned, KeepReason::HostRemoved),
            None if has_lost_writes => {
                keep(&retired.location, record.epoch, KeepReason::HostRemoved)
            }
            _ => Change::Discard { copy },
        }];
    }
    let Some(standby) = &record.standby else {
        return Vec::new();
    };
    if let Some(replacement) = standby.replacement.as_ref().filter(|at| at.host == *host) {
        let kept =
            has_lost_writes.then(|| keep(replacement, record.epoch, KeepReason::HostRemoved));
        return Vec::from_iter(std::iter::once(Change::RehomeStandby(None)).chain(kept));
    }
    let is_destination = record
        .moving
        .as_ref()
        .is_some_and(|job| record.is_promotion(job));
    if standby.location.host != *host || is_destination {
        return Vec::new();
    }
    let mut changes = vec![match &standby.replacement {
        Some(replacement) => Change::AbandonStandby {
            with: replacement.copy,
        },
        None => Change::RemoveStandby,
    }];
    if may_be_newest {
        changes.push(keep(
            &standby.location,
            record.epoch,
            KeepReason::HostRemoved,
        ));
    }
    changes
}
