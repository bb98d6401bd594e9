//! Brings a disk record up to date with one reported copy, or rebuilds a record that the registry
//! lacks.

use tidewater_api::agent::{CopyReport, CopyState};
use tidewater_ownership::{
    Change, CopyLocation, DiskRecord, Epoch, HostName, KeepReason, OwnerEpoch, Validity,
};

use super::branches::branch_of_displaced_owner;
use super::lost_cas::owner_epoch;
use super::updates::{amend, origin_of, retirement, single_change};
use crate::changes;
use crate::changes::{keep, new_copy_on};
use crate::cluster::Cluster;
use crate::store::{NameEntry, RegistryUpdate};

/// The next repair that `copy` calls for, if any. In order of precedence:
/// - A disk with no record gets one, if the copy has ever owned it.
/// - A copy that has won a later epoch than the record becomes the owner.
/// - The record takes over the copy's larger size, and then its newer attachments.
/// - A copy that the record does not know is listed as retired.
pub(super) fn adopt_copy(
    cluster: &Cluster,
    host: &HostName,
    copy: &CopyReport,
) -> Option<RegistryUpdate> {
    let location = CopyLocation {
        host: host.clone(),
        copy: copy.copy,
    };
    let OwnerEpoch {
        epoch: won,
        no_loss_since,
        ..
    } = owner_epoch(cluster, copy);
    let Some(record) = cluster.catalog.disks.get(&copy.disk) else {
        return (won > Epoch::UNINITIALIZED).then(|| recreate(cluster, location, copy));
    };
    if record.keep_reason(copy.copy).is_some() {
        return None;
    }
    // Even a stale copy becomes the owner. It cannot serve, but its epoch proves that the recorded
    // owner must not serve either.
    if won > record.epoch && !record.deleted {
        // A stale copy only stands in until the true owner reports. Guests are disconnected when
        // `no_loss_since` rises, so it is left as it is, which is safe while nothing can serve
        // under this record. The exception is a record with a move, whose destination could commit.
        let may_commit = record.owner == location && record.moving.is_some();
        let stands_in = copy.epochs.validity == Validity::Stale && !may_commit;
        let no_loss_since = if stands_in {
            record.no_loss_since
        } else {
            no_loss_since
        };
        let adopt = Change::Adopt {
            owner: location,
            epoch: won,
            no_loss_since,
            size_bytes: copy.size_bytes,
        };
        let branch = branch_of_displaced_owner(cluster, record, copy);
        let kept = branch.map(|owned| keep(&record.owner, owned, KeepReason::Diverged));
        let changes: Vec<_> = std::iter::once(adopt).chain(kept).collect();
        return changes::apply_to_record(cluster, cluster.new_update(), record, &changes, None)
            .ok()
            .map(|(update, _)| update);
    }
    if copy.size_bytes > record.size_bytes && record.role(copy.copy).is_some() {
        let grow = |record: &mut DiskRecord| record.size_bytes = copy.size_bytes;
        return Some(amend(
            cluster.new_update(),
            record,
            "it has grown since the backup",
            grow,
        ));
    }
    let lacks_attachments = !record.attachments().includes(&copy.attachments);
    if lacks_attachments && !record.deleted && record.role(copy.copy).is_some() {
        return single_change(
            cluster,
            record,
            Change::AdoptAttachments(copy.attachments.clone()),
        );
    }
    let is_queued = record.moving.as_ref().is_some_and(|job| job.to == location);
    if record.role(copy.copy).is_some() || is_queued || copy.state == CopyState::Missing {
        return None;
    }
    let retired = retirement(cluster, location, copy, record.deleted);
    let note = format!("a copy on {host} that is newer than the backup is retired");
    Some(amend(cluster.new_update(), record, &note, |record| {
        record.retired.push(retired);
        // The promotion that made this copy may be committed again, and must then make a new copy
        // instead of reviving this one.
        if let Some(job) = record
            .moving
            .as_mut()
            .filter(|job| job.successor == copy.copy)
        {
            job.successor = new_copy_on(host).copy;
        }
    }))
}

/// Rebuilds the record of a disk that was made after the backup, with `copy` as its owner.
fn recreate(cluster: &Cluster, owner: CopyLocation, copy: &CopyReport) -> RegistryUpdate {
    let origin = origin_of(copy);
    let mut record = DiskRecord::new(copy.disk, copy.name.clone(), copy.size_bytes, origin, owner);
    OwnerEpoch {
        epoch: record.epoch,
        no_loss_since: record.no_loss_since,
        ..
    } = owner_epoch(cluster, copy);
    if copy.epochs.validity == Validity::Stale {
        record.no_loss_since = Epoch::UNINITIALIZED;
    }
    record.owner_since = Some(record.epoch);
    record.rebuilt_in = Some(cluster.catalog.mark().generation);
    let Some(same_name) = cluster.catalog.named(&copy.name) else {
        return cluster.new_update().create(&record);
    };
    // Two disks have the same name, so the older one must have been deleted. Its data is kept under
    // a name of its own. Disk ids sort by their time of creation.
    let aside = |record: &DiskRecord| {
        let name: String = record.name.as_str().chars().take(80).collect();
        format!("{name}.{}", record.id.simple())
            .parse()
            .expect("a name with hex digits added")
    };
    if record.id < same_name.id {
        record.name = aside(&record);
        return cluster.new_update().create(&record);
    }
    let name = aside(same_name);
    let update = cluster
        .new_update()
        .replace(&record.id, None, &record)
        .put(&record.name, &NameEntry(record.id));
    let update = update.replace(&name, None, &NameEntry(same_name.id));
    amend(update, same_name, &format!("renamed to {name}"), |record| {
        record.name = name
    })
}
