//! One round of roll calls: which are due, and the updates that settle their disks.

use std::collections::BTreeSet;

use tidewater_cluster::fleet::{OpenRollCall, RollCallSubject};
use tidewater_cluster::store::{RegistryUpdate, Versioned};
use tidewater_cluster::{Cluster, State, reported_copies};
use tidewater_ownership::{Attendance, DiskId, DiskRecord};

use super::waiting;
use crate::roll_call::{self, Absentees, UnprovenRecords};

/// Returns the disks that may need a roll call. One may be listed more than once.
pub fn due<'a>(cluster: &'a Cluster) -> impl Iterator<Item = &'a DiskId> {
    let Cluster { catalog, fleet, .. } = cluster;
    troubled(cluster)
        .chain(&fleet.roll_calls.unaccounted)
        .chain(catalog.unsettled())
        .chain(&catalog.index.ownerless)
        .chain(fleet.roll_calls.open.keys())
}

fn troubled<'a>(Cluster { fleet, .. }: &'a Cluster) -> impl Iterator<Item = &'a DiskId> {
    let hosts = (fleet.attention.troubled.iter()).filter_map(|host| fleet.hosts.get(host));
    hosts.flat_map(|host| {
        let copies = host.troubled.iter();
        copies.filter_map(|copy| Some(&host.copies.get(copy)?.disk))
    })
}

/// Returns the recorded disks that are due, with those of each owner's host together. A host then
/// gets its new orders once or twice, and not once for every disk.
pub fn due_by_owner(cluster: &Cluster) -> Vec<DiskId> {
    let records = cluster.catalog.records(due(cluster));
    let mut sorted = Vec::from_iter(records.map(|record| (&record.owner.host, record.id)));
    sorted.sort_unstable();
    sorted.dedup();
    sorted.into_iter().map(|(_, disk)| disk).collect()
}

/// Returns the unsettled disks that are moving. A handoff waits for each, so they go before the others.
pub fn urgent(cluster: &Cluster) -> Vec<DiskId> {
    let moving = cluster.catalog.records(&cluster.catalog.index.moving);
    let unsettled = moving.filter(|record| !cluster.catalog.is_settled(record));
    unsettled.map(|record| record.id).collect()
}

/// Returns the due disks that have no record.
pub fn unknown_disks(cluster: &Cluster) -> BTreeSet<DiskId> {
    let roll_calls = &cluster.fleet.roll_calls;
    let suspects = (troubled(cluster).chain(&roll_calls.unaccounted)).chain(roll_calls.open.keys());
    let unknown = suspects.filter(|disk| !cluster.catalog.disks.contains_key(disk));
    unknown.copied().collect()
}

/// Returns the updates that make records for the due disks which have none. The disks whose names are
/// `undecided` must not be served yet.
pub fn record_unknown_disks(
    state: &mut State,
    undecided: &mut BTreeSet<DiskId>,
) -> Vec<RegistryUpdate> {
    let cluster = &state.current();
    let mut updates = Vec::new();
    let mut finished = Vec::new();
    let mut unproven = UnprovenRecords::default();
    for disk in unknown_disks(cluster) {
        let update = roll_call::record_unknown_disk(cluster, disk, &mut unproven, undecided);
        // The update may conflict, or wait for another disk of the same name. So it is tried again.
        let is_reported = reported_copies(cluster, disk).next().is_some();
        if update.is_none() && !(is_reported && cluster.catalog.unsettled().next().is_some()) {
            finished.push(disk);
        }
        updates.extend(update);
    }
    for disk in finished {
        state.fleet.roll_calls.open.remove(&disk);
        state.fleet.roll_calls.unaccounted.remove(&disk);
    }
    updates
}

/// Holds the roll call of each of `disks` once, and returns the updates that follow. They share
/// as few transactions as their size allows.
pub fn settle_disks(
    state: &mut State,
    absentees: &Absentees,
    disks: &[DiskId],
) -> Vec<RegistryUpdate> {
    let mut settled = Vec::<RegistryUpdate>::new();
    for &disk in disks {
        if roll_call::awaits_late_answers(&state.current(), disk) {
            continue;
        }
        let earlier = state.fleet.roll_calls.open.remove(&disk);
        state.fleet.roll_calls.unaccounted.remove(&disk);
        let cluster = &state.current();
        let Some(record) = cluster.catalog.disks.get(&disk) else {
            continue;
        };
        let mut call = continue_or_open(cluster, record, earlier);
        let since = call.since;
        let mut is_owner_unfinished = false;
        let (settlement, waiting) = roll_call::hold(cluster, record, absentees, since, |call| {
            let settlement = record.settle(call);
            let waiting = waiting::waiting(cluster, record, absentees, since, call, &settlement);
            is_owner_unfinished = record.is_owner_unfinished(call);
            if let Some(next) = settlement.record.clone() {
                let update = cluster.new_update();
                let update = roll_call::store_settlement(cluster, update, record, next, call);
                let update = match settled.pop_if(|last| last.can_join(&update)) {
                    Some(last) => last.and(update).expect("they can be joined"),
                    None => update,
                };
                settled.push(update);
            }
            (settlement, waiting)
        });
        // A host that is up will answer within a second, so it is not worth telling the operator.
        let is_answer_due = roll_call::hosts_concerned(cluster, record)
            .into_iter()
            .any(|host| {
                roll_call::attendance(cluster, disk, since, host) == Attendance::Silent
                    && !roll_call::is_overdue(cluster, disk, since, host)
            });
        call.is_complete = !is_answer_due;
        let after = settlement.record.as_ref().unwrap_or(record);
        let is_approved = cluster.catalog.is_settled(after)
            && after.provisional.is_none()
            && (after.approved.is_some() || cluster.is_serving(after));
        if call.is_complete || (is_approved && waiting.is_none()) {
            call.waiting = waiting;
            call.is_owner_unfinished = is_owner_unfinished;
        }
        if is_answer_due || is_owner_unfinished || settlement != Default::default() {
            state.fleet.roll_calls.open.insert(disk, call);
        }
    }
    settled
}

/// Returns the `earlier` roll call if it is still about the same question, and otherwise a new one.
fn continue_or_open(
    cluster: &Cluster,
    record: &Versioned<DiskRecord>,
    earlier: Option<OpenRollCall>,
) -> OpenRollCall {
    let owner = cluster.copy_report(&record.owner);
    let question = RollCallSubject {
        generation: cluster.catalog.mark().generation,
        record: record.version,
        doubt: owner.and_then(|owner| owner.is_in_doubt.then_some(owner.open_id)),
    };
    match earlier {
        Some(call) if call.question == question => call,
        _ => OpenRollCall {
            question,
            // An unsettled record has not changed since the generation began.
            since: if question.doubt.is_none() && !cluster.catalog.is_settled(record) {
                cluster.fleet.generation_since
            } else {
                cluster.now
            },
            is_complete: false,
            is_owner_unfinished: (earlier.as_ref()).is_some_and(|call| call.is_owner_unfinished),
            waiting: earlier.and_then(|call| call.waiting),
        },
    }
}
