//! Takes a removed host out of the disk records that name it, without losing data that only that
//! host may hold.
//!
//! Each round takes one step for each record, and the leader repeats the rounds until none is left.

use tidewater_cluster::store::{LostStandby, RegistryUpdate};
use tidewater_cluster::{ApiResult, Cluster, Soundness, soundness};
use tidewater_ownership::{Change, CopyLocation, DiskRecord, Epoch, HostName, KeepReason};

use crate::changes::keep;
use crate::disks::{keep_unreached_copy, rely_on, revise};
use crate::facts::snapshots::may_hold_last_snapshot;

/// The next step for each record that `host`, which is gone for good, must still leave.
///
/// The host stays named for its kept copies, as the missing owner of the disks that were written
/// off, and as the destination of moves until these give up.
pub fn removal_steps(cluster: &Cluster, host: &HostName) -> ApiResult<Vec<RegistryUpdate>> {
    let mut updates = Vec::new();
    let records = cluster.catalog.on_host(host);
    for record in records.filter(|record| cluster.catalog.is_settled(record)) {
        let changes = next_removal_changes(cluster, record, host);
        if !changes.is_empty() {
            let mut update = revise(cluster, record, &changes)?;
            if let [Change::Discard { copy }, Change::Release { .. }] = changes[..]
                && let Some(retired) = record.retired_copy(copy)
            {
                update = rely_on(cluster, update, record, &record.owner, &retired.location)?;
            }
            if changes.contains(&Change::RemoveStandby) {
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
    // The host's removal goes ahead whatever has become of the owner.
    let keep_if_needed = |at: &CopyLocation, owned: Option<Epoch>| {
        let is_needed = !record.deleted
            && matches!(
                soundness(cluster, record, &record.owner, at.copy),
                Soundness::Unsound(_)
            );
        is_needed.then(|| keep(at, owned.unwrap_or(record.epoch), KeepReason::HostRemoved))
    };
    let mut retired = record
        .retired
        .iter()
        .filter(|retired| retired.discard || retired.kept.is_none());
    if let Some(retired) = retired.find(|retired| retired.location.host == *host) {
        let copy = retired.location.copy;
        let change = match retired.owned {
            _ if retired.is_awaited => Change::Dismiss { copy },
            _ if retired.discard => Change::Release { copy },
            owned => keep_if_needed(&retired.location, owned).unwrap_or(Change::Discard { copy }),
        };
        // The last holder of a snapshot may not be left discarded, so it goes in one step.
        let is_last = change == Change::Discard { copy }
            && may_hold_last_snapshot(cluster, record, &retired.location);
        return Vec::from_iter(
            [change]
                .into_iter()
                .chain(is_last.then_some(Change::Release { copy })),
        );
    }
    let Some(standby) = &record.standby else {
        return Vec::new();
    };
    if let Some(replacement) = standby.replacement_location().filter(|at| at.host == *host) {
        let kept = keep_if_needed(replacement, None);
        return Vec::from_iter(std::iter::once(Change::RehomeStandby(None)).chain(kept));
    }
    let is_destination = record
        .moving
        .as_ref()
        .is_some_and(|job| record.is_promotion(job));
    if standby.location.host != *host || is_destination {
        return Vec::new();
    }
    let mut changes = vec![match standby.replacement_location() {
        Some(replacement) => Change::AbandonStandby {
            with: replacement.copy,
        },
        None => Change::RemoveStandby,
    }];
    changes.extend(keep_if_needed(&standby.location, None));
    changes
}
