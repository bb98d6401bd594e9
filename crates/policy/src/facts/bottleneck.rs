//! The one rule for what limits a move, a new standby, or several of them together.
//!
//! A stream's sender knows where its frames are stuck. This adds what it cannot see.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use tidewater_api::{Bottleneck, BottleneckKind as Kind, MoveState, SharedBottleneck};
use tidewater_cluster::Cluster;
use tidewater_ownership::{DiskRecord, HostName, Move, Role};

use super::{moves, standbys};

/// How many places a [`SharedBottleneck`] names.
const PLACES_MAX: usize = 3;

/// What limits the move. It is `None` if the move is not trying to copy, or if that is not known.
pub fn bottleneck(cluster: &Cluster, record: &DiskRecord, job: &Move) -> Option<Bottleneck> {
    let kind = match moves::move_state(cluster, record, job) {
        MoveState::Queued => {
            let intent = (job.evacuation.as_ref()).and_then(|id| cluster.catalog.intents.get(id));
            let is_paused =
                intent.is_some_and(|it| it.state == tidewater_api::EvacuationState::Paused);
            let is_stopped = is_paused
                || (cluster.fleet.waiting.get(&record.id)).is_some_and(|it| !it.is_for_its_turn())
                || record.queued_promotion().is_some()
                || moves::source_problem(cluster, record).is_some();
            (!is_stopped).then_some(Kind::Turn)?
        }
        MoveState::Copying | MoveState::Mirroring => {
            let report = cluster.move_report(record, job)?;
            let is_outrun = report.move_stats.passes > 1
                && report.dirty_bytes_per_second > report.copy_bytes_per_second / 2;
            match report.waits_for? {
                // A rate that was chosen is no fault, unlike a drive or a path that cannot keep up.
                Kind::Limit | Kind::Uplink | Kind::RackCap if is_outrun => Kind::GuestWrites,
                Kind::Uplink | Kind::RackCap if is_crowded_out(cluster, record, job) => Kind::Turn,
                kind => kind,
            }
        }
        _ => return None,
    };
    locate(cluster, kind, &record.owner.host, &job.to.host)
}

/// Whether another move from the same source is more than ten times as fast. An agent gives its
/// link to one move after another, so that each is over sooner.
pub(crate) fn is_crowded_out(cluster: &Cluster, record: &DiskRecord, job: &Move) -> bool {
    let own = (cluster.move_report(record, job)).filter(|_| job.limit_bytes_per_second.is_none());
    let source = cluster.host_status(&record.owner.host);
    own.zip(source).is_some_and(|(own, source)| {
        let mut others = source.moves.values();
        others.any(|other| other.copy_bytes_per_second / 10 > own.copy_bytes_per_second)
    })
}

/// Says where the bottleneck of a stream is, if its sender's report is recent.
fn locate(cluster: &Cluster, kind: Kind, from: &HostName, to: &HostName) -> Option<Bottleneck> {
    cluster
        .host_status(from)
        .filter(|it| it.is_fresh(cluster.now))?;
    let activity = |host| cluster.host_status(host)?.activities.newest(cluster.now);
    // No drive is blamed until its host has ruled its processors out.
    let (kind, at) = match kind {
        Kind::SourceDrive if activity(from)?.lacks_processors? => {
            (Kind::Processor, Some(from.to_string()))
        }
        Kind::DestinationDrive if activity(to)?.lacks_processors? => {
            (Kind::Processor, Some(to.to_string()))
        }
        Kind::DestinationDrive if activity(to)?.has_held_copies_back => (Kind::Turn, None),
        Kind::DestinationDrive => (kind, Some(to.to_string())),
        Kind::Uplink | Kind::SourceDrive | Kind::Processor => (kind, Some(from.to_string())),
        Kind::RackCap => (kind, cluster.catalog.rack_of(from).map(str::to_owned)),
        Kind::Path => (kind, Some(format!("{from} to {to}"))),
        Kind::Limit | Kind::GuestWrites | Kind::Turn => (kind, None),
    };
    // A destination that is frozen or dead looks like a slow one to its sender.
    let is_heard = || {
        cluster
            .host_status(to)
            .is_some_and(|it| it.is_fresh(cluster.now))
    };
    (!matches!(kind, Kind::DestinationDrive | Kind::Path) || is_heard())
        .then_some(Bottleneck { kind, at })
}

/// What limits the disk's move, and how much that has left to send.
pub(crate) fn of_move(cluster: &Cluster, record: &DiskRecord) -> Option<(Bottleneck, u64)> {
    let job = record.moving.as_ref()?;
    Some((
        bottleneck(cluster, record, job)?,
        moves::bytes_remaining(cluster, record, job),
    ))
}

/// Likewise for the standby that is to replace the disk's present one.
pub(crate) fn of_new_standby(cluster: &Cluster, record: &DiskRecord) -> Option<(Bottleneck, u64)> {
    let new = record.standby.as_ref()?.replacement_location()?;
    let report = standbys::standby_report(cluster, record, new)?;
    let found = locate(cluster, report.waits_for?, &record.owner.host, &new.host)?;
    Some((found, report.bytes_remaining))
}

/// What limits the copies that take disks and standbys off `host`.
pub(crate) fn of_host(cluster: &Cluster, host: &HostName) -> Vec<SharedBottleneck> {
    let copies = cluster
        .host_status(host)
        .into_iter()
        .flat_map(|it| it.copies.values());
    shared(copies.filter_map(|copy| {
        let record = cluster.catalog.disks.get(&copy.disk)?;
        match record.role(copy.copy)? {
            Role::Owner => of_move(cluster, record),
            Role::Standby => of_new_standby(cluster, record),
            _ => None,
        }
    }))
}

/// Groups copies by their kind of bottleneck. The group with the most left to send comes first, but those that wait
/// for their turn come last, because they wait for the others.
pub fn shared(copies: impl Iterator<Item = (Bottleneck, u64)>) -> Vec<SharedBottleneck> {
    let mut kinds = BTreeMap::<Kind, (u64, BTreeMap<Option<String>, u64>)>::new();
    for (Bottleneck { kind, at }, bytes) in copies {
        let (count, places) = kinds.entry(kind).or_default();
        *count += 1;
        let left = places.entry(at).or_default();
        *left = left.saturating_add(bytes);
    }
    let mut groups = Vec::from_iter(kinds.into_iter().map(|(kind, (copies, places))| {
        let bytes_remaining = places.values().copied().fold(0, u64::saturating_add);
        let mut places = Vec::from_iter(places);
        places.sort_by_key(|(_, bytes)| Reverse(*bytes));
        let mut places = places.into_iter().filter_map(|(at, _)| at);
        SharedBottleneck {
            kind,
            at: places.by_ref().take(PLACES_MAX).collect(),
            elsewhere: places.count() as u64,
            copies,
            bytes_remaining,
        }
    }));
    groups.sort_by_key(|it| (it.kind == Kind::Turn, Reverse(it.bytes_remaining)));
    groups
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_evacuation_names_first_what_holds_most_back_and_its_queue_last() {
        let copy = |kind, at: Option<&str>, bytes| {
            (
                Bottleneck {
                    kind,
                    at: at.map(str::to_owned),
                },
                bytes,
            )
        };
        let hosts = [("a", 1), ("b", 2), ("c", 3), ("d", 4), ("a", 9)];
        let links = hosts.map(|(host, bytes)| copy(Kind::Uplink, Some(host), bytes));
        let others = [
            copy(Kind::Turn, None, 900),
            copy(Kind::RackCap, Some("r1"), 20),
        ];
        let groups = shared(links.into_iter().chain(others));
        assert_eq!(
            Vec::from_iter(groups.iter().map(ToString::to_string)),
            [
                "the cap of rack r1 (1 copy)",
                "the uplink of a, d, c and 1 more (5 copies)",
                "the wait for its turn (1 copy)"
            ]
        );
    }
}
