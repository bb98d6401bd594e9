//! Matches the addresses of controllers and of etcd's members with hosts, and keeps those hosts in their line.

use std::collections::{BTreeMap, BTreeSet};

use tidewater_cluster::Cluster;
use tidewater_cluster::fleet::{ControlPlane, boot_of};
use tidewater_ownership::HostName;

use super::{could_go, rank};

/// Chooses the hosts that stand for a seat. Where several agents share a machine, only one that alone listens at the
/// seat's address does. Any host can report any address, so none counts against a host on another machine. Only those
/// on one machine know the id of its boot.
pub fn one_for_each_machine(
    cluster: &Cluster,
    candidates: [BTreeSet<HostName>; 2],
) -> BTreeSet<HostName> {
    let mut machines = BTreeMap::<_, [Vec<_>; 2]>::new();
    for (rank, hosts) in candidates.iter().enumerate() {
        for host in hosts {
            let machine = boot_of(cluster, host).ok_or(host);
            machines.entry(machine).or_default()[rank].push(host);
        }
    }
    let best =
        (machines.into_values()).filter_map(|it| it.into_iter().find(|hosts| !hosts.is_empty()));
    best.filter(|hosts| hosts.len() == 1)
        .flatten()
        .cloned()
        .collect()
}

/// Whether `host` has the address of a seat, and the last survey did not know that. A new leader makes its first
/// survey before any host has reported.
pub(super) fn has_overlooked(cluster: &Cluster, host: &HostName) -> bool {
    let mut seats = cluster.fleet.control_plane.seats.iter();
    seats
        .any(|seat| seat.place.evidence(cluster, host).is_some() && !seat.considered.contains(host))
}

/// A host whose claim has grown goes behind those that already had such a claim, because one of them may have been
/// called safe.
pub fn line(cluster: &Cluster, plane: &ControlPlane) -> Vec<(HostName, u64)> {
    let clear = plane
        .hosts()
        .into_iter()
        .filter(|host| could_go(cluster, host));
    let runs =
        clear.filter_map(|host| Some((host.clone(), cluster.host_status(host)?.incarnation)));
    let (mut line, earlier) = (Vec::from_iter(runs), &cluster.fleet.control_plane.line);
    line.sort_by_key(|run| {
        let place = earlier.iter().position(|it| it == run);
        (rank(cluster, &run.0).0, place.unwrap_or(usize::MAX))
    });
    line
}
