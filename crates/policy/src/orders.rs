//! Builds each host's *orders*: the disk records that name it, and all else that its agent needs to
//! know.

use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hash, Hasher};

use tidewater_api::agent::{CopyReport, CopyState, Deletion, Orders};
use tidewater_cluster::{Cluster, has_drives};
use tidewater_ownership::{CopyId, DiskRecord, HostName, Position};

use crate::roll_call::is_unborn;
use crate::{capacity, moves, reminders};

/// The current orders of `host`, unless their token is `unwanted`.
///
/// An agent asks for orders with the token of those that it has, and waits until the token differs.
/// The token is a hash of the contents, so it means the same to the next leader. It leaves out what
/// changes all the time, such as the high-water marks.
pub fn orders(cluster: &Cluster, host: &HostName, unwanted: Option<u64>) -> Option<Orders> {
    let (records, withheld): (Vec<_>, Vec<_>) = cluster
        .catalog
        .on_host(host)
        .map(|record| &record.value)
        .partition(|record| cluster.catalog.is_settled(record));
    // A record that was rolled back or lost may not name this host at all.
    let status = (cluster.host_status(host)).filter(|_| cluster.may_have_forgotten_disks());
    let reported = status.into_iter().flat_map(|status| {
        let copies = status.copies.values().map(|copy| &copy.name);
        copies.chain(status.sockets.keys())
    });
    let forgotten = reported.filter(|name| match cluster.catalog.named(name) {
        Some(record) => !cluster.catalog.is_settled(record),
        None => cluster.may_have_forgotten_disks(),
    });
    let unsettled = withheld.iter().map(|record| &record.name).chain(forgotten);
    let peers = cluster.catalog.peers(records.iter().copied());
    let host_tasks = cluster.fleet.host_tasks.get(host).into_iter().flatten();
    let held = cluster
        .host_status(host)
        .into_iter()
        .flat_map(|status| status.copies.values());
    let tombstones = &cluster.catalog.tombstones;
    // A copy on a missing drive may be opened by the time these orders arrive, and its report has said
    // nothing about what it holds. The same goes for one that is still being opened.
    let may_be_opened =
        |copy: &CopyReport| copy.state != CopyState::Missing || has_drives(cluster, host);
    let is_known = |copy: &CopyReport| !(copy.is_unreadable && may_be_opened(copy));
    let (covered, spared): (Vec<_>, Vec<_>) = held
        .filter_map(|copy| match tombstones.get(&copy.disk) {
            Some(tombstone) => Some((copy.disk, tombstone.covers(copy) && is_known(copy))),
            None if cluster.catalog.disks.contains_key(&copy.disk) => None,
            // The registry has forgotten this creation, which no guest has used. Deleting it gives an imported file back.
            None => Some((
                copy.disk,
                is_unborn(copy) && !copy.is_in_doubt && copy.kept.is_none(),
            )),
        })
        .partition(|(_, is_covered)| *is_covered);
    // An agent deletes all of its copies of a disk at once, so a disk is listed as deleted only if
    // its tombstone covers every one of them.
    let deleted = covered.into_iter().map(|(disk, _)| disk);
    let deleted = deleted.filter(|disk| spared.iter().all(|(other, _)| other != disk));
    let awaited_report = cluster.catalog.rollouts.awaited_report(host);
    let orders = Orders {
        wants_report: awaited_report.is_some() || cluster.owes_report(host),
        is_soaking: cluster.is_soaking(host),
        mark: cluster.catalog.mark(),
        rack_grant: moves::rack_grant(cluster, host, peers.keys()),
        migration_share: Some(cluster.catalog.machines.share_of(host)).filter(|rate| *rate > 0),
        drives: (cluster.catalog.hosts.get(host))
            .map(|entry| entry.drives.clone())
            .unwrap_or_default(),
        drive_orders: capacity::drive_orders(cluster, host),
        unsettled: unsettled.cloned().collect(),
        host_tasks: host_tasks
            .map(|(id, pending)| (*id, pending.host_task.clone()))
            .collect(),
        revoked: reminders::proven_revocations(cluster.catalog),
        deleted: deleted.collect(),
        peers,
        ..Orders::default()
    };
    let mut hasher = DefaultHasher::new();
    (
        orders.mark.generation,
        &records,
        &orders.unsettled,
        &orders.deleted,
        &orders.peers,
        &orders.drives,
        &orders.drive_orders,
        orders.migration_share,
        orders.is_soaking,
    )
        .hash(&mut hasher);
    let grant = orders.rack_grant.as_ref();
    grant
        .map(|grant| (grant.bytes_per_second, &grant.other_racks, &grant.own_rack))
        .hash(&mut hasher);
    orders
        .host_tasks
        .iter()
        .for_each(|(id, _)| id.hash(&mut hasher));
    orders.revoked.hash(&mut hasher);
    awaited_report.hash(&mut hasher);
    let asked_at = cluster.fleet.report_asked_at.get(host);
    asked_at.map(|at| at.to_bits()).hash(&mut hasher);
    let token = Some(hasher.finish()).filter(|token| Some(*token) != unwanted)?;
    // Every second call ends above, so whatever the token does not cover is left until now.
    let records = Vec::from_iter(records.into_iter().cloned());
    let with_drives = (orders.peers.keys()).filter(|peer| has_drives(cluster, peer));
    Some(Orders {
        token,
        examinations: cluster.questions.for_host(cluster, host),
        high_water_marks: high_water_marks_on(cluster, host),
        fill_limit: capacity::fill_limit(cluster, host),
        placements: capacity::placements(cluster, host),
        peers_with_drives: with_drives.cloned().collect(),
        deletions: deletions(cluster, &records),
        replica_proofs: replica_proofs(cluster, host, &records),
        records,
        ..orders
    })
}

fn high_water_marks_on(cluster: &Cluster, host: &HostName) -> BTreeMap<CopyId, Position> {
    let copies = cluster.catalog.live_copies_on(host);
    copies
        .filter_map(|(location, _)| Some((location.copy, cluster.high_water_mark(location)?)))
        .collect()
}

fn deletions(cluster: &Cluster, records: &[DiskRecord]) -> Vec<Deletion> {
    let deletion = |record: &DiskRecord| {
        let generation = cluster.catalog.generation.as_ref()?;
        record.deleted.then(|| Deletion {
            disk: record.id,
            generation: generation.number,
            proof: generation.proof_of_deletion(record.id, generation.number),
        })
    };
    records.iter().filter_map(deletion).collect()
}

fn replica_proofs(
    cluster: &Cluster,
    host: &HostName,
    records: &[DiskRecord],
) -> BTreeMap<CopyId, u64> {
    let Some(generation) = &cluster.catalog.generation else {
        return BTreeMap::new();
    };
    let replicas =
        (records.iter()).flat_map(|record| record.replica_locations().map(|at| (record.id, at)));
    replicas
        .filter(|(_, at)| {
            at.host == *host && cluster.copy_report(at).is_none_or(|it| it.proof.is_none())
        })
        .map(|(disk, at)| (at.copy, generation.proof_of_replica(disk, at)))
        .collect()
}
