//! Decides which copies outlast the deletion of their disk.
//!
//! An operator who deletes a disk whose owner is lost has given it up for lost, perhaps only to free its name. So the
//! copies that may hold more than those in use are kept.

use tidewater_api::CopyRole;
use tidewater_api::agent::CopyState;
use tidewater_cluster::{Cluster, may_be_on_missing_drive, owner_flaw};
use tidewater_ownership::{Change, CopyLocation, DiskRecord, Epoch, KeepReason};

use super::dropped::unheard_discards;
use super::remains::{Condition, SurvivingCopy, remains};
use crate::changes::keep;

/// The changes that delete a disk. `is_owner_away` says that the owner's host has not been shown to have been up
/// when the operator asked.
pub fn deletion(cluster: &Cluster, record: &DiskRecord, is_owner_away: bool) -> Vec<Change> {
    let mut changes = vec![Change::Delete];
    let is_stale =
        (cluster.copy_report(&record.owner)).is_some_and(|it| it.state == CopyState::Stale);
    let lacks_owner = is_owner_away
        || is_stale
        || record.is_written_off()
        || cluster.is_owner_lost(record)
        || may_be_on_missing_drive(cluster, &record.owner);
    if !lacks_owner || record.epoch == Epoch::UNINITIALIZED {
        return changes;
    }
    let is_away = |at: &&CopyLocation| {
        let is_owner = **at == record.owner;
        !(is_owner && record.is_written_off())
            && cluster.catalog.hosts.contains_key(&at.host)
            && ((is_owner && is_owner_away)
                || !cluster.is_up(&at.host)
                || may_be_on_missing_drive(cluster, at))
    };
    let in_use = std::iter::once(&record.owner).chain(record.standby_locations());
    let away = Vec::from_iter(in_use.filter(is_away));
    changes.extend((away.iter()).map(|at| keep(at, record.epoch, KeepReason::DeletedWhileAway)));
    for at in unique_copies(cluster, record, is_owner_away) {
        let owned = record.retired_copy(at.copy).and_then(|old| old.owned);
        if !away.contains(&at) {
            changes.push(keep(
                at,
                owned.unwrap_or(record.epoch),
                KeepReason::AheadOfOwner,
            ));
        }
    }
    changes
}

/// The copies that may hold more than any which the operator knowingly gives up, and than any which is kept.
/// The operator knows of an owner that could serve, of the standbys, and of the stale copies that have been recovered.
fn unique_copies<'a>(
    cluster: &'a Cluster,
    record: &'a DiskRecord,
    is_owner_away: bool,
) -> Vec<&'a CopyLocation> {
    let is_given_up = |it: &SurvivingCopy| {
        let new = (record.retired_copy(it.location.copy))
            .and_then(|old| cluster.catalog.disks.get(&old.recovered_as?));
        let was_recovered = new.is_some_and(|new| {
            !new.deleted && new.epoch > Epoch::UNINITIALIZED && owner_flaw(cluster, new).is_none()
        });
        (it.role == CopyRole::Standby && it.condition != Condition::Unopened) || was_recovered
    };
    let (mut known, others): (Vec<_>, Vec<_>) =
        (remains(cluster, record).into_iter()).partition(|it| it.is_kept || is_given_up(it));
    if crate::standbys::check_failover(cluster, record).is_ok() {
        return Vec::new();
    }
    let owner = (cluster.copy_report(&record.owner)).filter(|it| {
        !is_owner_away && it.state == CopyState::Closed && it.epochs.won > Epoch::UNINITIALIZED
    });
    let mut unique = Vec::new();
    for other in others {
        let is_covered = owner.is_some_and(|owner| !other.may_exceed(owner.durable))
            || known.iter().any(|it| it.covers(cluster, &other));
        if !is_covered {
            unique.push(other.location);
            known.push(other);
        }
    }
    if owner.is_none()
        && !known
            .iter()
            .any(|it| it.condition == Condition::Whole && it.is_reachable)
    {
        unique.extend(unheard_discards(cluster, record).map(|old| &old.location));
    }
    unique
}
