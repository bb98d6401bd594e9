//! Divides each capped rack's uplink among its hosts. A host's share is its *grant*, which its
//! agent enforces on all that it sends to other racks. All rates are in bytes per second.

use std::collections::{BTreeMap, BTreeSet};

use tidewater_api::MoveState;
use tidewater_api::agent::RackGrant;
use tidewater_cluster::Cluster;
use tidewater_ownership::{CopyLocation, DiskRecord, HostName, Move};
use tidewater_planner::{Demand, IDLE_GRANT_DIVISOR, share_uplink};

use crate::facts::{moves, standbys};

/// An idle forwarded guest keeps this small part of the cap, so that its next burst need not wait
/// for a new grant. Forty such hosts in a rack cost its moves 4%.
const FORWARDING_GRANT_DIVISOR: u64 = 1000;

/// A standby whose owner measures more lag than this counts as behind. It is a judgement, which leaves
/// time for a new grant to help before the lag raises an alert.
const LATE_SECONDS: f64 = 1.0;

/// A standby that is behind asks for enough to catch up in this fraction of a second, which is about one report.
const CATCH_UPS_PER_SECOND: u64 = 4;

/// The demand of a stream that is running at `rate`. It is half as much again, plus 64 KiB a
/// second, so that the stream can speed up even from idle.
fn steady(rate: u64) -> u64 {
    rate.saturating_add(rate / 2).saturating_add(1 << 16)
}

/// The share of every host that sends out of `rack`, if that has a cap.
pub fn rack_grants(cluster: &Cluster, rack: &str) -> BTreeMap<HostName, u64> {
    let Some(cap) = (cluster.catalog.racks.get(rack)).map(|it| it.uplink_bytes_per_second) else {
        return BTreeMap::new();
    };
    let up = (cluster.catalog.index.hosts.in_rack(rack)).filter(|host| cluster.is_up(host));
    let (hosts, demands): (Vec<_>, Vec<_>) = up
        .filter_map(|host| Some((host.clone(), host_demand(cluster, host, rack, cap)?)))
        .unzip();
    let rest = cap
        .saturating_sub(migration_share(cluster, rack))
        .max(cap / 10);
    hosts
        .into_iter()
        .zip(share_uplink(rest, &demands))
        .collect()
}

/// What `host` would send out of its `rack`, if it has any stream that leaves that.
fn host_demand(cluster: &Cluster, host: &HostName, rack: &str, cap: u64) -> Option<Demand> {
    let entry = cluster.catalog.hosts.get(host)?;
    let link = entry.registration.uplink_bytes_per_second.unwrap_or(cap);
    let mut total = None::<Demand>;
    let mut want = |to, more: Demand| {
        if cluster.catalog.rack_of(to) != Some(rack) {
            let demand = total.get_or_insert_default();
            demand.standbys = demand.standbys.saturating_add(more.standbys).min(link);
            demand.moves = demand.moves.saturating_add(more.moves).min(link);
            demand.background = demand.background.saturating_add(more.background).min(link);
        }
    };
    for record in (cluster.catalog.on_host(host)).filter(|it| it.owner.host == *host) {
        if let Some(job) = record.moving.as_ref().filter(|job| job.admitted) {
            let demand = move_demand(cluster, record, job);
            want(&job.to.host, in_priority(record, &job.to, demand));
        }
        for location in record.standby_locations() {
            let demand = standby_demand(cluster, record, location);
            want(&location.host, in_priority(record, location, demand));
        }
    }
    for (peer, rate) in forwarding_demand(cluster, host) {
        let standbys = steady(rate).max(cap / FORWARDING_GRANT_DIVISOR);
        want(
            peer,
            Demand {
                standbys,
                ..Demand::default()
            },
        );
    }
    total
}

/// What is set aside for the migrations of VMs that leave `rack`.
fn migration_share(cluster: &Cluster, rack: &str) -> u64 {
    let is_inside = |host| cluster.catalog.rack_of(host) == Some(rack);
    let migrations = cluster.catalog.machines.migrations();
    let leaving =
        migrations.filter(|(from, migration)| is_inside(from) && !is_inside(&migration.to));
    leaving.filter_map(|(_, it)| it.bytes_per_second).sum()
}

/// The registered hosts to which `host` forwards guests' traffic, and the rates that it wants.
fn forwarding_demand<'a>(
    cluster: &'a Cluster,
    host: &HostName,
) -> impl Iterator<Item = (&'a HostName, u64)> {
    let demand = cluster
        .host_status(host)
        .into_iter()
        .flat_map(|host| &host.forwarding_demand);
    let known = demand.filter(|(peer, _)| cluster.catalog.hosts.contains_key(*peer));
    known.map(|(peer, rate)| (peer, *rate))
}

/// The grant for the orders of `host`, with those of its `peers` that it applies to. It is `None`
/// if the host's rack has no cap.
pub(crate) fn rack_grant<'a>(
    cluster: &'a Cluster,
    host: &'a HostName,
    peers: impl Iterator<Item = &'a HostName>,
) -> Option<RackGrant> {
    let (rack, cap) = capped_rack(cluster, host)?;
    let granted = cluster
        .fleet
        .grants
        .get(host)
        .copied()
        .unwrap_or(cap / IDLE_GRANT_DIVISOR);
    let forwarded = forwarding_demand(cluster, host).map(|(peer, _)| peer);
    let peers: BTreeSet<_> = peers.chain(forwarded).collect();
    let other_racks = peers
        .into_iter()
        .filter(|peer| cluster.catalog.rack_of(peer) != Some(rack));
    Some(RackGrant {
        bytes_per_second: granted.min(cap).max(1),
        other_racks: other_racks.cloned().collect(),
        own_rack: Some(Vec::from_iter(
            cluster.catalog.index.hosts.in_rack(rack).cloned(),
        )),
    })
}

/// The host's rack and its cap, if it has one.
fn capped_rack<'a>(cluster: &'a Cluster, host: &HostName) -> Option<(&'a str, u64)> {
    let rack = cluster.catalog.rack_of(host)?;
    Some((
        rack,
        cluster.catalog.racks.get(rack)?.uplink_bytes_per_second,
    ))
}

/// Puts all the `demand` of the stream to `replica` last, if that is a background stream.
fn in_priority(record: &DiskRecord, replica: &CopyLocation, demand: Demand) -> Demand {
    if !record.is_background(replica) {
        return demand;
    }
    Demand {
        background: demand.standbys.saturating_add(demand.moves),
        ..Demand::default()
    }
}

/// A move asks for all that its limit allows, unless it has caught up or has lost contact.
fn move_demand(cluster: &Cluster, record: &DiskRecord, job: &Move) -> Demand {
    let moves = match cluster.move_report(record, job) {
        Some(report) if report.peer_silent_seconds >= 1.0 => steady(0),
        Some(report) if moves::move_state(cluster, record, job) == MoveState::Ready => steady(
            report
                .copy_bytes_per_second
                .max(report.dirty_bytes_per_second),
        ),
        _ => job.limit_bytes_per_second.unwrap_or(u64::MAX),
    };
    Demand {
        moves,
        ..Demand::default()
    }
}

/// A standby that is being seeded copies in bulk, so its demand counts as that of a move. Any other asks for what its
/// guest writes, since the rate of its stream cannot rise above the grant that it has. One that is behind also asks
/// for what it lacks. Asking for a whole link instead would starve the rack's moves whenever a standby's host reboots.
fn standby_demand(cluster: &Cluster, record: &DiskRecord, standby: &CopyLocation) -> Demand {
    let (standbys, moves) = match standbys::standby_report(cluster, record, standby) {
        _ if !cluster.is_up(&standby.host) => (steady(0), 0),
        Some(report) if report.caught_up || report.seeded == Some(true) => {
            let owner = cluster.copy_report(&record.owner);
            let written = owner.map_or(0, |copy| copy.write_bytes_per_second);
            let is_behind = !report.caught_up || report.lag_seconds > Some(LATE_SECONDS);
            let arrears = report
                .bytes_remaining
                .saturating_add(written)
                .saturating_mul(CATCH_UPS_PER_SECOND * u64::from(is_behind));
            (
                steady(report.bytes_per_second.max(written)).saturating_add(arrears),
                0,
            )
        }
        // A new owner cannot tell until it has reached the standby.
        _ if standbys::is_seeded(cluster, record, standby) => (steady(0), 0),
        _ => (0, u64::MAX),
    };
    Demand {
        standbys,
        moves,
        background: 0,
    }
}
