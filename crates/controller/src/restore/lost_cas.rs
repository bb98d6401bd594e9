//! Swaps whose verdict was lost with the registry.
//!
//! A replica may have won the disk and never heard so, while its source heard and went stale for
//! good. Retiring that replica would leave no copy that can serve. But having asked proves nothing,
//! since a destination notes that before "go". Only a record that some host has seen does.

use tidewater_api::agent::{CopyReport, CopyState};
use tidewater_ownership::{Epoch, OwnerEpoch, Role, Validity};

use super::hosts::{awaited_hosts, post_restore_report};
use crate::cluster::Cluster;
use crate::fleet::UP_SECONDS;

/// What became of a replica's bid for an epoch that the record does not have.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum LostCasOutcome {
    /// The latest record that any host saw names it. It has never opened, so it has every write.
    Won(OwnerEpoch),
    /// Its source can still serve, so it is not needed, whether or not it won.
    Moot,
    /// A host that may know has yet to report.
    Pending,
    Unknown,
}

/// `None` unless `copy` has made such a bid.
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
    // A registry that started empty knows only the hosts that have come so far.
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

/// The last epoch that `copy` has won, whether or not it knows.
pub(crate) fn owner_epoch(cluster: &Cluster, copy: &CopyReport) -> OwnerEpoch {
    if let Some(LostCasOutcome::Won(owner_epoch)) = lost_cas_outcome(cluster, copy) {
        return owner_epoch;
    }
    let epoch = copy.epochs.won;
    // A later epoch than the true one would drop guests that have lost nothing.
    let no_loss_since = copy.no_loss_since.unwrap_or(epoch).min(epoch);
    OwnerEpoch {
        owner: copy.copy,
        epoch,
        no_loss_since,
    }
}
