//! The leader's slow periodic work: it deletes what has expired, and stores the soft state that the
//! next leader should have.
//!
//! It discards retired copies after their retention, and prunes old moves, evacuations, request
//! results and tombstones. It stores the late statistics of moves, and the copies' high-water
//! marks.

use std::collections::BTreeSet;
use std::time::Duration;

use jiff::{SignedDuration, Timestamp};
use tidewater_api::agent::RegistryMark;
use tidewater_cluster::fleet::FRESH_SECONDS;
use tidewater_cluster::reading::{Cursor, Reader};
use tidewater_cluster::store::{
    self, Entry, FailoverEntry, HighWaterMarksEntry, HomesEntry, Intent, MoveEntry, RegistryUpdate,
    RequestEntry, ScrubEntry, Tombstone,
};
use tidewater_cluster::{Cluster, State, clock};
use tidewater_ownership::{HostName, Position};
use tidewater_policy::disks::reclaiming;
use tidewater_policy::facts::standbys;
use tidewater_policy::{intents, moves, vms};
use tidewater_registry::Transaction;
use tokio::time::sleep;

use crate::controller::Controller;

/// The period of the loop. It and the multiples below are judgements, and were not measured.
const TICK: Duration = Duration::from_millis(500);
/// Each host's high-water marks are stored every two minutes. With 2,000 hosts, that is at most 17
/// registry writes a second.
const TICKS_PER_HIGH_WATER_MARKS: usize = 240;
/// Retired copies and the results of requests are checked for expiry every two seconds.
const TICKS_PER_RETENTION: usize = 4;
/// The history is pruned once a minute, because that scans all of it.
const TICKS_PER_PRUNING: usize = 120;
/// How long a request's result is stored. The outcome of a retry that comes later is unknown. A day
/// is a judgement.
const KEEP_REQUESTS: SignedDuration = SignedDuration::from_hours(24);
/// How long the entry of a VM's move is kept. The moves of its disks stay in the history. A fleet
/// may move thousands of VMs a day.
const KEEP_VM_MOVES: SignedDuration = SignedDuration::from_hours(1);

/// Runs for as long as this controller leads.
pub(super) async fn run(controller: &Controller) {
    let (mut retaining, mut expiring) = (Cursor::default(), BTreeSet::new());
    for tick in 1_usize.. {
        sleep(TICK).await;
        forget_ended_moves(&mut controller.state.write());
        let mut updates = controller.read(|cluster| {
            let mut updates = moves::store_late_stats(cluster);
            if tick.is_multiple_of(TICKS_PER_RETENTION) {
                expiring.extend(retaining.next(&cluster.catalog.index.retaining));
                updates.extend(expired_results(cluster));
            }
            updates.extend(reclaiming::expired_copies(
                cluster,
                reclaiming::Retention {
                    abandoned: controller.config.keep_abandoned,
                    stale: controller.config.keep_stale,
                },
                &mut expiring,
            ));
            if tick.is_multiple_of(TICKS_PER_PRUNING) {
                updates.extend(old_history(cluster, controller.config.keep_history));
            }
            updates
        });
        updates.extend(due_high_water_marks(controller, tick));
        if let Err(error) = controller.commit_all(updates, "controller").await {
            tracing::warn!(%error, "cannot store statistics and high-water marks, or delete what has expired");
        }
    }
}

/// The updates that store the high-water marks of the hosts that are due in this `tick`.
fn due_high_water_marks(controller: &Controller, tick: usize) -> Vec<RegistryUpdate> {
    // The next leader has only the registry to tell it whether a standby that is down has a recovery
    // point, so a standby's first high-water mark is stored at once.
    let unmarked = Vec::from_iter(std::mem::take(&mut controller.state.write().fleet.unmarked));
    let (mut due, mut still_unmarked) = (BTreeSet::new(), Vec::new());
    controller.read_in_slices(&unmarked, |cluster, disks| {
        for record in cluster.catalog.records(disks) {
            let standbys = record.standby_locations();
            for at in standbys.filter(|at| cluster.stored_high_water_mark(at).is_none()) {
                still_unmarked.push(record.id);
                due.extend(standbys::has_unrecorded_point(cluster, at).then(|| at.host.clone()));
            }
        }
    });
    (controller.state.write().fleet.unmarked).extend(still_unmarked);
    // The other hosts take turns, so that the registry sees no bursts. A host that has fallen silent is
    // stored at once, because it will not tell the next leader itself.
    controller.read(|cluster| {
        let hosts = cluster.catalog.index.hosts.all().iter();
        let in_turn =
            (hosts.skip(tick % TICKS_PER_HIGH_WATER_MARKS)).step_by(TICKS_PER_HIGH_WATER_MARKS);
        let silent = (cluster.fleet.attention).unheard_since(cluster.now - FRESH_SECONDS);
        due.extend(
            in_turn
                .chain(silent.filter(|it| cluster.host_status(it).is_some()))
                .cloned(),
        );
    });
    let mut updates = Vec::new();
    controller.read_in_slices(&Vec::from_iter(due), |cluster, hosts| {
        let registered = hosts
            .iter()
            .filter(|host| cluster.catalog.hosts.contains_key(host));
        updates.extend(registered.filter_map(|host| store_high_water_marks(cluster, host)));
    });
    updates
}

fn forget_ended_moves(State { catalog, fleet, .. }: &mut State) {
    fleet.forget_ended_moves(catalog);
}

/// The update that stores the high-water marks of the live copies on `host`, if they have changed.
/// A mark never falls, because [`Cluster::high_water_mark`] includes the stored value.
fn store_high_water_marks(cluster: &Cluster, host: &HostName) -> Option<RegistryUpdate> {
    let live = cluster.catalog.live_copies_on(host);
    let positions =
        live.filter_map(|(location, _)| Some((location.copy, cluster.high_water_mark(location)?)));
    let entry = HighWaterMarksEntry(
        positions
            .filter(|(_, at)| *at > Position::default())
            .collect(),
    );
    let stored = cluster.catalog.stored_high_water_marks.get(host);
    let is_same = stored.map_or(entry.0.is_empty(), |stored| stored.value == entry);
    (!is_same).then(|| cluster.new_update().replace(host, stored, &entry))
}

/// The updates that delete the old results of requests. A result is deleted only once the registry has stored
/// that it may be missing, so that no retry is decided anew, whatever the clock says.
fn expired_results(cluster: &Cluster) -> Vec<RegistryUpdate> {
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
fn old_history(cluster: &Cluster, keep: SignedDuration) -> Vec<RegistryUpdate> {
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
    let diskless = (catalog.machines.all()).filter(|(vm, _)| catalog.of_vm(vm).next().is_none());
    updates.extend(diskless.map(|(vm, _)| vms::forget_machine(cluster, vm)));
    updates
}

/// Deletes the entries in as few transactions as fit. One operation of each is taken by the head
/// key.
pub(crate) fn deletions<T: Entry>(cluster: &Cluster, ids: Vec<&T::Id>) -> Vec<RegistryUpdate> {
    let batches = ids.chunks(Transaction::OPERATIONS_MAX - 1);
    batches
        .map(|ids| {
            ids.iter()
                .fold(cluster.new_update(), |update, id| update.delete::<T>(id))
        })
        .collect()
}
