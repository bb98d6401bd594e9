//! Decides which of two disks has a name, after a registry that went back has let both be made.
//!
//! Only clocks say which of them is the newer, and a clock may be wrong. So the seemingly newer disk gets the name
//! only if the other is gone. Otherwise the name is among the [`disputes`](tidewater_cluster::disputes).

use tidewater_api::agent::{CopyReport, CopyState};
use tidewater_cluster::store::{NameEntry, RegistryUpdate, Versioned};
use tidewater_cluster::{Cluster, reported_copies};
use tidewater_ownership::{CopyLocation, DiskId, DiskName, DiskRecord, Epoch};

use super::has_been_granted;
use crate::facts::proofs::{has_proof_of_name, may_predate_registry};

/// Adds to `update` that the disk gives up its name, and takes `name` if that is free.
pub fn rename(
    cluster: &Cluster,
    update: RegistryUpdate,
    record: &Versioned<DiskRecord>,
    name: DiskName,
) -> RegistryUpdate {
    let mut renamed = record.value.clone();
    renamed.name = name;
    // An unsettled record keeps the version with which a roll call compares the copies' notes.
    renamed.version += u64::from(cluster.catalog.is_settled(record));
    update
        .replace(&record.id, Some(record), &renamed)
        .delete::<NameEntry>(&record.name)
        .replace(&renamed.name, None, &NameEntry(record.id))
        .note(format!("{} is now called {}", record.name, renamed.name))
}

/// Returns which has the right to the name: the unknown disk of `copy`, or its recorded `namesake`. It is `None`
/// if only an operator can say.
pub(super) fn winner(
    cluster: &Cluster,
    location: &CopyLocation,
    copy: &CopyReport,
    namesake: &DiskRecord,
) -> Option<DiskId> {
    let rivals = || reported_copies(cluster, namesake.id);
    let is_proven = has_proof_of_name(cluster, location, copy);
    let is_namesake_invented = namesake.is_hearsay()
        && rivals().any(|(_, rival)| rival.epochs.won > Epoch::UNINITIALIZED)
        && !has_been_granted(cluster, namesake.id);
    if is_proven && is_namesake_invented {
        return Some(copy.disk);
    }
    // Without a proof, both must be from before the registry, and the namesake must have no owner.
    let has_claim = is_proven
        || (may_predate_registry(cluster, &location.host)
            && namesake.is_hearsay()
            && !rivals().any(|(at, rival)| has_proof_of_name(cluster, at, rival)));
    // A disk can be forgotten only between generations, so one that was made in this generation is the newer.
    if !has_claim || namesake.created_in == Some(cluster.catalog.mark().generation) {
        return Some(namesake.id);
    }
    // Ids and generations both begin with the time.
    let seen = copy.notes.seen.generation;
    let was_created_since = (namesake.created_in).is_some_and(|it| (1..it).contains(&seen));
    match namesake.id < copy.disk && !was_created_since {
        true => is_gone(cluster, namesake.id).then_some(copy.disk),
        false => is_gone(cluster, copy.disk).then_some(namesake.id),
    }
}

/// Returns whether a host can prove that `disk` was deleted, or no copy is left that could serve it.
fn is_gone(cluster: &Cluster, disk: DiskId) -> bool {
    let record = cluster.catalog.disks.get(&disk);
    let mut named = (record.iter()).flat_map(|it| it.replica_locations().chain([&it.owner]));
    let could_serve = |(_, copy): (_, &CopyReport)| match copy.state {
        CopyState::Serving | CopyState::Closed | CopyState::Replica => copy.kept.is_none(),
        CopyState::Missing => copy.is_unreadable,
        CopyState::Stale | CopyState::Quarantined => false,
    };
    cluster.fleet.roll_calls.deletions.contains_key(&disk)
        || (named.all(|at| cluster.fleet.has_heard(&at.host))
            && !reported_copies(cluster, disk).any(could_serve))
}
