//! Deletes the entries that are no longer needed: the results of requests, and the history of moves and orders.
//!
//! Invariant: nothing expires while something that is kept still needs it. Suppose that an evacuation ended long ago, and
//! was returned only today. Its entry, its homes and its moves then stay until that return has expired too.

use jiff::{SignedDuration, Timestamp};
use tidewater_api::agent::RegistryMark;
use tidewater_cluster::store::{
    self, Entry, FailoverEntry, HomesEntry, Intent, MoveEntry, RegistryUpdate, RequestEntry,
    ScrubEntry, Tombstone, VmEntry,
};
use tidewater_cluster::{Cluster, clock};
use tidewater_registry::Transaction;

use crate::{intents, vms};

/// How long a request's result is stored. The outcome of a retry that comes later is unknown. A day
/// is a judgement.
const KEEP_REQUESTS: SignedDuration = SignedDuration::from_hours(24);
/// How long the entry of a VM's move is kept. The moves of its disks stay in the history. A fleet
/// may move thousands of VMs a day.
const KEEP_VM_MOVES: SignedDuration = SignedDuration::from_hours(1);

/// The updates that delete the old results of requests. A result is deleted only once the registry has stored
/// that it may be missing, so that no retry is decided anew, whatever the clock says.
pub fn expired_results(cluster: &Cluster) -> Vec<RegistryUpdate> {
    let (catalog, now) = (cluster.catalog, Timestamp::now());
    let through = catalog.results_expired_through();
    let old = (catalog.index.results.iter())
        .take_while(|(at, _)| now.duration_since(*at) > KEEP_REQUESTS);
    let (covered, uncovered): (Vec<_>, Vec<_>) = old
        .filter_map(|(_, id)| catalog.requests.get_key_value(id))
        .filter(|(id, _)| **id != RequestEntry::EXPIRY)
        .partition(|(_, it)| it.version.0 <= through);
    let mut updates = deletions::<RequestEntry>(cluster, covered.iter().map(|it| it.0).collect());
    if let Some(revision) = uncovered.iter().map(|(_, it)| it.version.0).max() {
        let mark = RegistryMark {
            revision,
            ..catalog.mark()
        };
        let result = Ok(serde_json::to_value(mark).expect("a mark is plain data"));
        let (id, entry) = (
            &RequestEntry::EXPIRY,
            RequestEntry {
                at: now,
                result,
                digest: None,
            },
        );
        updates.push((cluster.new_update()).replace(id, catalog.requests.get(id), &entry));
    }
    updates
}

/// The updates that delete expired entries. Moves and evacuations expire `keep` after they ended.
pub fn old_history(cluster: &Cluster, keep: SignedDuration) -> Vec<RegistryUpdate> {
    let catalog = &cluster.catalog;
    let has_expired = |evacuation: &Intent| {
        let keep = match evacuation.is_operators() && evacuation.put().is_some() {
            true => keep.min(KEEP_VM_MOVES),
            false => keep,
        };
        evacuation.ended_at.is_some_and(|at| clock::age(at) > keep)
    };
    // A return needs the homes and the moves of the evacuation that it undoes.
    let is_old = |intent: &Intent| {
        let its_return = intent
            .returned_by
            .as_ref()
            .and_then(|id| catalog.intents.get(id));
        has_expired(intent) && its_return.is_none_or(|it| has_expired(it))
    };
    // An evacuation's moves are deleted only with the evacuation.
    let moves = catalog.moves.iter().filter(|(_, entry)| {
        let evacuation = entry
            .job
            .evacuation
            .as_ref()
            .and_then(|id| catalog.intents.get(id));
        entry
            .ending
            .as_ref()
            .is_some_and(|ending| clock::age(ending.at) > keep)
            && evacuation.is_none_or(|evacuation| is_old(evacuation))
    });
    let tombstones = catalog
        .tombstones
        .iter()
        .filter(|(_, tombstone)| clock::age(tombstone.at) > Tombstone::KEPT_FOR);
    let failovers = (catalog.failovers.iter())
        .filter(|(_, entry)| !entry.is_active() && clock::age(entry.ordered_at) > keep);
    let old = catalog.intents.all().filter(|it| is_old(it));
    let mut updates =
        Vec::from_iter(old.map(|it| intents::withdraw(cluster, cluster.new_update(), &it.id)));
    let withdrawn = catalog
        .homes
        .intents()
        .filter(|id| catalog.intents.get(id).is_none());
    let homes = withdrawn.flat_map(|id| catalog.homes.of_intent(id));
    updates.extend(deletions::<HomesEntry>(
        cluster,
        homes.map(|(id, _)| id.as_str()).collect(),
    ));
    // A host's next failover has the same key, so each deletion expects the entry that has expired.
    updates.extend(failovers.map(|(host, entry)| {
        let update = cluster.new_update().expect(host, Some(entry));
        update.delete::<FailoverEntry>(host)
    }));
    updates.extend(deletions::<MoveEntry>(
        cluster,
        moves.map(|(id, _)| id).collect(),
    ));
    let scrubs = (catalog.scrubs.keys()).filter(|disk| !catalog.disks.contains_key(disk));
    updates.extend(deletions::<ScrubEntry>(cluster, scrubs.collect()));
    updates.extend(deletions::<Tombstone>(
        cluster,
        tombstones.map(|(id, _)| id).collect(),
    ));
    // Rules outlast their VM only if its last disks were deleted at the same moment.
    let unused = (catalog.rules.vms()).filter(|vm| catalog.of_vm(vm).next().is_none());
    updates.extend(unused.map(|vm| store::forget_rules(catalog, cluster.new_update(), vm)));
    // A host that reports does this for its own machines at once.
    let diskless = (catalog.machines.all()).filter(|(vm, entry)| {
        catalog.of_vm(vm).next().is_none() && !may_be_restored(cluster, entry, keep)
    });
    updates.extend(diskless.map(|(vm, _)| vms::forget_machine(cluster, vm)));
    updates
}

/// Whether the registry may have a machine's only definition, and its disks have lately been deleted. A restore from an
/// archive needs their names, so that is how a lost host's VM begins to come back.
fn may_be_restored(cluster: &Cluster, machine: &VmEntry, keep: SignedDuration) -> bool {
    let catalog = cluster.catalog;
    let is_lately_deleted = |disk| {
        catalog.disks.get(disk).is_some_and(|it| it.deleted)
            || (catalog.tombstones.get(disk)).is_some_and(|it| clock::age(it.at) <= keep)
    };
    machine.definition.is_some()
        && !cluster.is_up(&machine.host)
        && machine.disks.iter().any(is_lately_deleted)
}

/// Deletes the entries in as few transactions as fit. One operation of each is taken by the head
/// key.
pub fn deletions<T: Entry>(cluster: &Cluster, ids: Vec<&T::Id>) -> Vec<RegistryUpdate> {
    let batches = ids.chunks(Transaction::OPERATIONS_MAX - 1);
    batches
        .map(|ids| {
            ids.iter()
                .fold(cluster.new_update(), |update, id| update.delete::<T>(id))
        })
        .collect()
}
