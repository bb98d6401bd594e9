//! Matches the addresses of controllers and of etcd's members with hosts, and keeps those hosts in their line.

use std::collections::{BTreeMap, BTreeSet};

use tidewater_cluster::Cluster;
use tidewater_cluster::fleet::{ControlPlane, Evidence, boot_of};
use tidewater_ownership::HostName;

use super::{could_go, rank};

/// Chooses the hosts that stand for a seat. Where several agents share a machine, only one that alone has the strongest
/// evidence does. Any host can report any address, so none counts against a host on another machine. Only those
/// on one machine know the id of its boot.
pub fn one_for_each_machine(
    cluster: &Cluster,
    candidates: &BTreeMap<HostName, Evidence>,
) -> BTreeSet<HostName> {
    let mut machines = BTreeMap::<_, BTreeMap<_, Vec<_>>>::new();
    for (host, evidence) in candidates {
        let machine = machines.entry(boot_of(cluster, host).ok_or(host));
        machine.or_default().entry(evidence).or_default().push(host);
    }
    let best = (machines.into_values()).filter_map(|it| it.into_values().next());
    best.filter(|hosts| hosts.len() == 1)
        .flatten()
        .cloned()
        .collect()
}

/// Whether anything shows that `host` has a seat, apart from its not having said where it is.
pub(super) fn is_shown_to_have_seat(cluster: &Cluster, host: &HostName) -> bool {
    let seats = cluster.fleet.control_plane.seats.iter();
    let mut evidence = seats.filter_map(|seat| seat.place.evidence(cluster, host));
    evidence.any(|it| it != Evidence::Unsaid)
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
