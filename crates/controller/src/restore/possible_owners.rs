//! Decides whether another copy may have taken a disk from its recorded owner before the registry
//! was restored.
//!
//! An owner reports the replicas that could have done so, and the disk record lists them as its
//! *possible owners*. No epoch is given out until each has been ruled out, or an operator ends the
//! wait. A copy that turns out to have served beside the owner is kept.

use std::collections::BTreeSet;

use tidewater_api::OwnerWait;
use tidewater_api::agent::{CopyReport, CopyState};
use tidewater_ownership::{CopyLocation, DiskRecord, Epoch, HostName, Validity};

use super::hosts::{awaited_hosts, post_restore_report};
use super::updates::amend;
use crate::cluster::Cluster;
use crate::fleet::UP_SECONDS;
use crate::store::{RegistryUpdate, Versioned};

/// The most possible owners that a record takes from a report. An honest owner has at most a
/// standby, its replacement and a move's destination, and as many again that it has yet to forget.
/// The bound stops a dishonest owner from inflating its record.
pub(crate) const POSSIBLE_OWNERS_MAX: usize = 16;

/// The possible owners that the recorded owner reports, and that cannot be ruled out yet.
pub(crate) fn reported_possible_owners(
    cluster: &Cluster,
    record: &DiskRecord,
) -> Vec<CopyLocation> {
    let reported = cluster
        .copy_report(&record.owner)
        .into_iter()
        .flat_map(|copy| &copy.possible_owners);
    reported
        .take(POSSIBLE_OWNERS_MAX)
        .filter(|candidate| may_have_won(cluster, record, candidate))
        .cloned()
        .collect()
}

/// Whether `candidate` may have taken the disk from the recorded owner. If it did, and its host
/// still has the copy, that host's report changes the owner before the wait for the host ends. So a
/// copy that is still there after that wait has not won.
pub(crate) fn may_have_won(
    cluster: &Cluster,
    record: &DiskRecord,
    candidate: &CopyLocation,
) -> bool {
    // An owner that cannot serve need not be stopped, and an operator must be able to delete its
    // disk.
    let owner_state = cluster.copy_report(&record.owner).map(|copy| copy.state);
    let is_owner_unusable = matches!(
        owner_state,
        Some(CopyState::Missing | CopyState::Quarantined | CopyState::Stale)
    );
    if is_owner_unusable || cluster.catalog.was_removed_since_restore(&candidate.host) {
        return false;
    }
    let status = post_restore_report(cluster, &candidate.host)
        .filter(|_| !cluster.catalog.awaits(&candidate.host));
    let Some(status) = status else {
        return true;
    };
    if status
        .copies
        .get(&candidate.copy)
        .is_some_and(|copy| copy.state != CopyState::Missing)
    {
        return false;
    }
    // The copy is gone. It may have won, passed the disk on to any host, and been deleted.
    let has_seen_later_owner = status.copies.values().any(|copy| {
        copy.disk == record.id && copy.kept.is_none() && copy.durable.epoch > record.epoch
    });
    // A registry that started empty cannot tell which hosts have yet to report.
    let knows_hosts = record.rebuilt_in != Some(cluster.catalog.mark().generation);
    has_seen_later_owner || !knows_hosts || awaited_hosts(cluster).next().is_some()
}

/// What the owner waits for, if it needs an epoch and the restored registry gives out none.
pub(crate) fn wait_after_restore(cluster: &Cluster, record: &DiskRecord) -> Option<OwnerWait> {
    let owner = cluster.copy_report(&record.owner)?;
    let is_blocked = (owner.is_claiming || owner.waiting.is_some())
        && cluster.is_up(&record.owner.host)
        && !cluster.catalog.awaits(&record.owner.host)
        && record
            .resumed_from(cluster.catalog.mark().generation)
            .is_none();
    if !is_blocked {
        return None;
    }
    let named = record.copies().map(|(location, _)| &location.host);
    let possible_owners = record
        .possible_owners
        .iter()
        .map(|candidate| &candidate.host);
    let hosts: BTreeSet<_> = named
        .filter(|host| cluster.catalog.awaits(host))
        .chain(possible_owners)
        .cloned()
        .collect();
    let reason = if hosts
        .iter()
        .any(|host| post_restore_report(cluster, host).is_none())
    {
        "the registry was restored, and the disk may have been taken over there before that"
    } else {
        "the registry was restored, and the disk may have been passed on from there to a host \
         that has not reported since"
    };
    (!hosts.is_empty()).then(|| OwnerWait {
        hosts: hosts.into_iter().collect(),
        reason: reason.to_owned(),
    })
}

/// Whether the reported copy acknowledges writes without depending on any other. Such a copy
/// cannot have been succeeded by another in the ordinary way.
pub(crate) fn serves_alone(copy: &CopyReport) -> bool {
    copy.state == CopyState::Serving && copy.possible_owners.is_empty()
}

/// The copies on `host` that act as owners, and that no record accounts for. The registry was
/// then probably rolled back without anyone saying so. A host could also make this up, so it
/// leads to nothing but an alert.
pub(crate) fn unknown_owners<'a>(
    cluster: &'a Cluster,
    host: &HostName,
) -> impl Iterator<Item = &'a CopyReport> {
    let has_had_time = !cluster.catalog.awaits(host) && cluster.seconds_listening() >= UP_SECONDS;
    let status = cluster
        .host_status(host)
        .filter(|_| has_had_time && cluster.is_up(host));
    status
        .into_iter()
        .flat_map(|status| status.copies.values())
        .filter(|copy| {
            let won = copy.epochs.won;
            if won == Epoch::UNINITIALIZED || copy.epochs.validity != Validity::Live {
                return false;
            }
            match cluster.catalog.disks.get(&copy.disk) {
                Some(record) => {
                    record.owner.copy != copy.copy
                        && record.role(copy.copy).is_none()
                        && won >= record.first_epoch_of_owner()
                }
                None => !cluster
                    .catalog
                    .tombstones
                    .get(&copy.disk)
                    .is_some_and(|end| end.covers(copy)),
            }
        })
}

/// Removes from the record the possible owners that are now known not to have won.
pub(super) fn rule_out_possible_owners(
    cluster: &Cluster,
    record: &Versioned<DiskRecord>,
) -> Option<RegistryUpdate> {
    let mut remaining = record.possible_owners.clone();
    remaining.retain(|candidate| may_have_won(cluster, record, candidate));
    let note = "a replica has turned out not to have taken it over";
    (remaining != record.possible_owners).then(|| {
        amend(cluster.new_update(), record, note, |record| {
            record.possible_owners = remaining
        })
    })
}

/// Lets the recorded owner win an epoch without the hosts that have yet to report. This is what
/// `disk force-start` does after a restore.
pub(crate) fn overrule_wait(cluster: &Cluster, record: &Versioned<DiskRecord>) -> RegistryUpdate {
    let note = "its owner no longer waits for the hosts that have not reported since the restore";
    amend(cluster.new_update(), record, note, |record| {
        record.resume(cluster.catalog.mark().generation)
    })
}
