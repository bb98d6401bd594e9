//! Works out the outcome of a compare-and-swap whose result was lost with the registry.
//!
//! A replica may have won the disk and never received the response, while its source did learn of
//! it and became stale for good. Retiring that replica would leave no copy that can serve. But the
//! replica's own record of having asked for the epoch proves nothing, because a destination stores
//! that before it receives the cutover message. The only proof is that some host has seen a disk
//! record which names the replica as the owner.

use tidewater_api::agent::{CopyReport, CopyState};
use tidewater_ownership::{Epoch, OwnerEpoch, Role, Validity};

use super::hosts::{awaited_hosts, post_restore_report};
use crate::cluster::Cluster;
use crate::fleet::UP_SECONDS;

/// What became of a replica's request for an epoch that the restored record does not have.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum LostCasOutcome {
    /// The latest record that any host saw names the replica as the owner. The replica has never
    /// served, so it cannot have passed the disk on, and it has every write.
    Won(OwnerEpoch),
    /// The replica's source can still serve, so it does not matter whether the replica won.
    Moot,
    /// A host that may know has yet to report.
    Pending,
    /// Every known host has reported, and none can tell.
    Unknown,
}

/// The outcome of the copy's request for an epoch, or `None` unless the copy is a replica that has
/// asked for a later epoch than the record has.
pub(crate) fn lost_cas_outcome(cluster: &Cluster, copy: &CopyReport) -> Option<LostCasOutcome> {
    let epochs = copy.epochs;
    let record = cluster.catalog.disks.get(&copy.disk);
    let recorded = record.map_or(Epoch::UNINITIALIZED, |record| record.epoch);
    if epochs.won > Epoch::UNINITIALIZED
        || epochs.asked <= recorded
        || epochs.validity == Validity::Stale
        || record
            .is_some_and(|record| record.deleted || record.role(copy.copy) == Some(Role::Owner))
    {
        return None;
    }
    let hosts = || cluster.catalog.hosts.keys();
    let copies = hosts()
        .filter_map(|host| post_restore_report(cluster, host))
        .flat_map(|status| status.copies.values());
    let copies_of_disk: Vec<_> = copies.filter(|other| other.disk == copy.disk).collect();

    let heard = copies_of_disk
        .iter()
        .filter_map(|other| other.last_heard)
        .max_by_key(|seen| seen.epoch);
    let last_won = copies_of_disk
        .iter()
        .map(|other| other.epochs.won)
        .fold(recorded, Epoch::max);
    let is_source = |other: &&CopyReport| {
        matches!(other.state, CopyState::Serving | CopyState::Closed)
            && other.epochs.won > Epoch::UNINITIALIZED
            && other.epochs.won.0 >= epochs.asked.0 - 1
    };
    // A registry that started empty knows only the hosts that have reported so far, so the others
    // are given time as well.
    let has_heard_all = cluster.seconds_listening() >= UP_SECONDS
        && awaited_hosts(cluster).all(|host| post_restore_report(cluster, host).is_some());
    Some(
        match heard.filter(|seen| seen.owner == copy.copy && seen.epoch > last_won) {
            Some(owner_epoch) => LostCasOutcome::Won(owner_epoch),
            None if copies_of_disk.iter().any(is_source) => LostCasOutcome::Moot,
            None if has_heard_all => LostCasOutcome::Unknown,
            None => LostCasOutcome::Pending,
        },
    )
}

/// The last epoch that `copy` has won, even if the copy never learnt that it won.
pub(crate) fn owner_epoch(cluster: &Cluster, copy: &CopyReport) -> OwnerEpoch {
    if let Some(LostCasOutcome::Won(owner_epoch)) = lost_cas_outcome(cluster, copy) {
        return owner_epoch;
    }
    let epoch = copy.epochs.won;
    // If this were later than the true value, guests that have lost nothing would be disconnected.
    let no_loss_since = copy.no_loss_since.unwrap_or(epoch).min(epoch);
    OwnerEpoch {
        owner: copy.copy,
        epoch,
        no_loss_since,
    }
}
