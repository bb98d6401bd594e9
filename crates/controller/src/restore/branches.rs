//! Finds and keeps the copies whose writes may be missing from the recorded owner. Such a copy is a
//! *branch* of the disk's history.
//!
//! An owner with a lower epoch is usually a predecessor of the owner with the higher epoch, and
//! then has nothing that the later one lacks. But a registry that had gone backwards may have let
//! it win an epoch after the disk was taken from it. Each copy stores a list of its predecessors,
//! which tells the two cases apart.

use tidewater_api::agent::{CopyReport, CopyState};
use tidewater_ownership::{
    CopyLocation, DiskRecord, Epoch, HostName, KeepReason, Retired, Role, Validity,
};

use super::hosts::post_restore_report;
use super::possible_owners::serves_alone;
use super::updates::{origin_of, retirement, single_change};
use crate::changes::keep;
use crate::cluster::Cluster;
use crate::store::{RegistryUpdate, Tombstone, Versioned};

/// If the recorded owner may hold writes that `winner` lacks, the last epoch that it owned.
/// `winner` has a higher epoch than the record, and is about to take the owner's place.
pub(crate) fn branch_of_displaced_owner(
    cluster: &Cluster,
    record: &DiskRecord,
    winner: &CopyReport,
) -> Option<Epoch> {
    let owner = &record.owner;
    if owner.copy == winner.copy || record.is_written_off() {
        return None;
    }
    if let Some(status) = post_restore_report(cluster, &owner.host) {
        let copy = status.copies.get(&owner.copy)?;
        let is_branch = serves_alone(copy)
            || (has_last_writes(copy) && !winner.predecessors.include(copy.copy, copy.epochs.won));
        return is_branch.then_some(copy.epochs.won);
    }
    let is_branch = match winner.predecessors.last_epoch_of(owner.copy) {
        Some(last) => last < record.epoch,
        // The copy may have been deleted long ago. A report that is still awaited will tell.
        None => !cluster.catalog.awaits(&owner.host) && record.epoch > Epoch::UNINITIALIZED,
    };
    is_branch.then_some(record.epoch)
}

/// Whether `copy` is a former owner whose last writes the recorded owner cannot be shown to have.
pub(crate) fn is_stranded_owner(cluster: &Cluster, record: &DiskRecord, copy: &CopyReport) -> bool {
    let won = copy.epochs.won;
    if !has_last_writes(copy)
        || copy.copy == record.owner.copy
        || won > record.epoch
        || record.deleted
    {
        return false;
    }
    let owner = cluster
        .copy_report(&record.owner)
        .filter(|own| own.state != CopyState::Missing);
    // A copy that was made by an older version lists no predecessors.
    let noted = owner
        .map(|own| &own.predecessors)
        .filter(|noted| !noted.is_empty());
    match noted {
        Some(predecessors) => !predecessors.include(copy.copy, won),
        None => !record
            .retired
            .iter()
            .any(|retired| retired.location.copy == copy.copy && retired.owned >= Some(won)),
    }
}

/// Whether the copy has owned the disk, and has never learnt of a successor.
fn has_last_writes(copy: &CopyReport) -> bool {
    copy.epochs.won > Epoch::UNINITIALIZED && copy.epochs.validity == Validity::Live
}

/// Keeps a copy that the lost registry had kept, or that has served beside the recorded owner.
pub(super) fn keep_copy(
    cluster: &Cluster,
    host: &HostName,
    copy: &CopyReport,
) -> Option<RegistryUpdate> {
    let record = cluster.catalog.disks.get(&copy.disk)?;
    let won = copy.epochs.won;
    let generation = cluster.catalog.mark().generation;
    let is_spared = record.discards_unknown_winner(copy.copy, won, generation);
    let is_possible_owner = is_spared
        || record.has_diverged(copy.copy, won, generation)
        || (serves_alone(copy) && record.owner.copy != copy.copy && won <= record.epoch)
        || is_stranded_owner(cluster, record, copy);
    let reason = copy
        .kept
        .or(is_possible_owner.then_some(KeepReason::Diverged))?;
    let is_discarded = copy.kept.is_some() && record.role(copy.copy) == Some(Role::Discarded);
    if (is_discarded && !is_spared) || record.keep_reason(copy.copy).is_some() {
        return None;
    }
    let location = CopyLocation {
        host: host.clone(),
        copy: copy.copy,
    };
    single_change(
        cluster,
        record,
        keep(&location, won.max(copy.durable.epoch), reason),
    )
}

/// Keeps a listed copy that reports a later epoch and is not trusted. If the report is true, the
/// copy holds writes that the owner lacks. If the copy were left as it is, its reports would also
/// start one generation after another.
pub(super) fn keep_unfounded_winner(
    cluster: &Cluster,
    host: &HostName,
    copy: &CopyReport,
) -> Option<RegistryUpdate> {
    let won = copy.epochs.won;
    let record = cluster
        .catalog
        .disks
        .get(&copy.disk)
        .filter(|record| won > record.epoch)?;
    let location = CopyLocation {
        host: host.clone(),
        copy: copy.copy,
    };
    single_change(cluster, record, keep(&location, won, KeepReason::Diverged))
}

/// Brings back the record of a deleted disk, to list a copy that the deletion was not meant for.
pub(super) fn keep_despite_deletion(
    cluster: &Cluster,
    host: &HostName,
    copy: &CopyReport,
    tombstone: &Versioned<Tombstone>,
) -> RegistryUpdate {
    let location = CopyLocation {
        host: host.clone(),
        copy: copy.copy,
    };
    let mut record = DiskRecord::new(
        copy.disk,
        copy.name.clone(),
        copy.size_bytes,
        origin_of(copy),
        location.clone(),
    );
    record.deleted = true;
    record.epoch = copy.epochs.won;
    record.owner_since = tombstone.last_owner.map(|(_, since)| since);
    let kept = Some(KeepReason::DeletedWhileAway);
    record.retired.push(Retired {
        kept,
        ..retirement(cluster, location, copy, false)
    });
    let update = cluster
        .new_update()
        .expect(&copy.disk, Some(tombstone))
        .delete::<Tombstone>(&copy.disk);
    let note = format!(
        "the copy of the deleted disk {} on {host} is kept",
        copy.name
    );
    update.replace(&record.id, None, &record).note(note)
}
