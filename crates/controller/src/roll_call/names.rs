//! Decides which of two disks has a name, after a registry that went back has let both be made.
//!
//! Only clocks say which of them is the newer, and a clock may be wrong. So the seemingly newer disk gets the name
//! only if the other is gone. Otherwise the name is *disputed*: each disk is listed under its *spare name*, which
//! is `NAME.ID`, and the name opens neither until an operator has given it to one. Nothing else is stored.

use std::collections::BTreeMap;

use tidewater_api::agent::{CopyReport, CopyState};
use tidewater_ownership::{CopyLocation, DiskId, DiskName, DiskRecord, Epoch};

use super::{has_been_granted, has_proof_of_name, may_predate_registry, reported_copies};
use crate::cluster::Cluster;
use crate::store::{NameEntry, RegistryUpdate, Versioned};

/// A spare name has room for this much of the disk's own name.
const PREFIX_CHARACTERS_MAX: usize = 80;

/// Returns the name under which a disk is listed when it cannot have its own.
pub(crate) fn spare_name(record: &DiskRecord) -> DiskName {
    spare(&record.name, record.id)
}

fn spare(name: &DiskName, id: DiskId) -> DiskName {
    let prefix = String::from_iter(name.as_str().chars().take(PREFIX_CHARACTERS_MAX));
    let spare = format!("{prefix}.{}", id.simple());
    spare.parse().expect("a name with hex digits added")
}

/// Returns the name that a disk had before it was given its spare name, if it has that.
pub(crate) fn own_name(cluster: &Cluster, record: &DiskRecord) -> Option<DiskName> {
    let suffix = format!(".{}", record.id.simple());
    let prefix = record.name.as_str().strip_suffix(&suffix)?;
    // Only the disk's copies know the rest of a name that was cut short.
    let reported = reported_copies(cluster, record.id).map(|(_, copy)| &copy.name);
    let mut whole =
        reported.filter(|name| **name != record.name && spare(name, record.id) == record.name);
    whole.next().cloned().or_else(|| prefix.parse().ok())
}

/// Returns each name that no disk has and several have had, with those disks.
pub(crate) fn disputes<'a>(cluster: &Cluster<'a>) -> BTreeMap<DiskName, Vec<&'a DiskRecord>> {
    let catalog = cluster.catalog;
    let mut claims = BTreeMap::<_, Vec<_>>::new();
    for record in catalog.records(&catalog.index.renamed) {
        if let Some(name) = own_name(cluster, record) {
            claims.entry(name).or_default().push(&record.value);
        }
    }
    claims.retain(|name, disks| disks.len() > 1 && !catalog.names.contains_key(name));
    claims
}

/// Returns whether `name` is among the [`disputes`].
pub(crate) fn is_disputed(cluster: &Cluster, name: &DiskName) -> bool {
    disputes(cluster).contains_key(name)
}

/// Adds to `update` that the disk gives up its name, and takes `name` if that is free.
pub(crate) fn rename(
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
    let mut named = (record.iter()).flat_map(|it| it.replicas().chain([&it.owner]));
    let could_serve = |(_, copy): (_, &CopyReport)| match copy.state {
        CopyState::Serving | CopyState::Closed | CopyState::Replica => copy.kept.is_none(),
        CopyState::Missing => copy.is_unreadable,
        CopyState::Stale | CopyState::Quarantined => false,
    };
    cluster.fleet.roll_calls.deletions.contains_key(&disk)
        || (named.all(|at| cluster.fleet.has_heard(&at.host))
            && !reported_copies(cluster, disk).any(could_serve))
}
