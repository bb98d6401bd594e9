//! What keeps a host from being powered off.

use tidewater_ownership::{HostName, Role};

use super::returns::has_retiring_copies;
use crate::cluster::Cluster;

/// One reason why a host must stay on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Obstacle {
    /// The host is down. If it is only cut off from the controllers, it may still have its guests.
    Silent,
    /// A record that was rolled back may not show that its disk is on the host.
    Unsettled,
    Owner,
    Standby,
    Incoming,
    Guest,
    /// libvirt runs a domain on the host, whose disks need not be Tidewater's.
    Domain,
    /// The agent has just started, and does not know yet whether a disk's guest will reconnect.
    UnknownGuest,
    /// A copy that has just been retired is storing what a return needs. This only saves time later.
    Retiring,
}

/// Each obstacle to powering `host` off, with the name of the disk or the domain that it concerns.
pub(crate) fn power_off_obstacles<'a>(
    cluster: &'a Cluster,
    host: &'a HostName,
) -> impl Iterator<Item = (Obstacle, Option<&'a str>)> {
    let status = cluster.host_status(host);
    let copies = cluster.catalog.on_host(host).flat_map(move |record| {
        let here = record.copies().filter(|(at, _)| at.host == *host);
        let obstacles = here.filter_map(|(_, role)| match role {
            Role::Owner => Some(Obstacle::Owner),
            Role::Standby => Some(Obstacle::Standby),
            Role::Incoming => Some(Obstacle::Incoming),
            Role::Retired | Role::Discarded => None,
        });
        let is_listening = status.is_some_and(|status| status.sockets.contains_key(&record.name));
        let is_unknown = record.attached.contains(host) && !is_listening;
        let obstacles = obstacles.chain(is_unknown.then_some(Obstacle::UnknownGuest));
        obstacles.map(|obstacle| (obstacle, Some(record.name.as_str())))
    });
    let guests = status.into_iter().flat_map(|status| &status.guests);
    let guests = guests.filter(|(_, connections)| **connections > 0);
    let domains = (cluster.libvirt(host).into_iter()).flat_map(|status| &status.report.domains);
    let active = domains.filter(|(_, domain)| domain.state.is_active());
    let general = [
        (!cluster.is_up(host)).then_some(Obstacle::Silent),
        (cluster.has_unsettled_disks(host)).then_some(Obstacle::Unsettled),
        has_retiring_copies(cluster, host).then_some(Obstacle::Retiring),
    ];
    (general.into_iter().flatten().map(|it| (it, None)))
        .chain(copies)
        .chain(guests.map(|(disk, _)| (Obstacle::Guest, Some(disk.as_str()))))
        .chain(active.map(|(name, _)| (Obstacle::Domain, Some(name.as_str()))))
}
