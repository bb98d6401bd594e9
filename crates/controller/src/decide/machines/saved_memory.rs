//! Decides whether memory that a guest has saved still matches its disks.
//!
//! A guest that is resumed carries on from its caches. That is safe only if nobody else can have written its
//! disks meanwhile, and if none of them has lost a flushed write. The end of a write session alone does not
//! matter, because a guest's writes are flushed when it is saved.

use tidewater_ownership::{DiskRecord, HostName};

use crate::cluster::Cluster;
use crate::decide::expect_settled;
use crate::failure::{ApiError, ApiResult};
use crate::store::{FoundDisk, Versioned, VmEntry};

/// Notes in `entry` how the guest that runs or boots on its host finds the disks of these `records`. What
/// was noted earlier stays, except that the attachment follows a migration.
pub(super) fn note_disks<'a>(
    cluster: &Cluster,
    entry: &mut VmEntry,
    records: impl Iterator<Item = &'a Versioned<DiskRecord>>,
) {
    let mut earlier = std::mem::take(&mut entry.found);
    for record in records {
        let known = earlier.remove(&record.name).filter(|it| it.id == record.id);
        // The epoch is about to rise while the owner is starting.
        let is_steady = cluster.is_serving(record) && record.approved.is_none();
        let epoch = (known.as_ref().map(|it| it.epoch)).or(is_steady.then_some(record.epoch));
        let found = match epoch.zip(record.attachments.on(&entry.host)) {
            Some((epoch, attachment)) if known.as_ref().is_none_or(|it| it.host != entry.host) => {
                Some(FoundDisk {
                    id: record.id,
                    epoch,
                    host: entry.host.clone(),
                    attachment: attachment.number,
                })
            }
            _ => known,
        };
        entry
            .found
            .extend(found.map(|it| (record.name.clone(), it)));
    }
}

/// Refuses to resume saved memory of `vm` on `host` if the disk of `record` may have changed under it.
pub(super) fn expect_unchanged(
    cluster: &Cluster,
    host: &HostName,
    vm: &str,
    record: &DiskRecord,
) -> ApiResult<()> {
    let disk = &record.name;
    expect_settled(cluster, record).map_err(ApiError::unavailable)?;
    let entry = cluster.catalog.machines.stored(vm);
    // Only the verdict on a migration moves the notes to the guest's new host.
    if entry.is_some_and(|entry| entry.migration.is_some()) {
        return Err(ApiError::unavailable(format!(
            "the migration of {vm} has not ended"
        )));
    }
    let found = entry.and_then(|entry| entry.found.get(disk));
    let is_kept = record.attachments.live().first().is_some_and(|writer| {
        let is_same = |it: &FoundDisk| it.host == *host && it.attachment == writer.number;
        writer.host == *host && found.is_none_or(is_same)
    });
    let problem = if found.is_some_and(|it| it.id != record.id) {
        "has been replaced".to_owned()
    } else if found.is_some_and(|it| record.may_have_gone_back_since(it.epoch)) {
        // Such a start also replaces the attachments, so this reason comes first.
        "was started from a copy that may lack flushed writes".to_owned()
    } else if !is_kept {
        format!("has not stayed attached to {host}, so another guest may have written it")
    } else if cluster.is_serving(record) && record.approved.is_none() {
        return Ok(());
    } else {
        // The disk may yet be started from an older copy.
        return Err(ApiError::unavailable(format!(
            "{} does not serve {disk}. `tidewater alerts` says why",
            record.owner.host
        )));
    };
    Err(ApiError::conflict(format!(
        "the saved memory of {vm} may not match its disks, because {disk} {problem}. Discard that memory \
         with `virsh managedsave-remove {vm}`, and boot the VM anew"
    )))
}
