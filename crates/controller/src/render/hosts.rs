//! Hosts, racks and the whole cluster as operators see them.

use std::collections::BTreeMap;

use tidewater_api::{Host, Rack, Status};
use tidewater_ownership::{DiskRecord, HostName, Role};

use crate::clock;
use crate::cluster::Cluster;
use crate::store::HostEntry;

/// A host as the API shows it.
pub(crate) fn host(cluster: &Cluster, name: &HostName, entry: &HostEntry) -> Host {
    let mut disks = 0;
    let mut standbys = 0;
    let mut incoming = 0;
    for (_, role) in cluster.catalog.live_copies_on(name) {
        match role {
            Role::Owner => disks += 1,
            Role::Standby => standbys += 1,
            Role::Incoming => incoming += 1,
            Role::Retired | Role::Discarded => {}
        }
    }
    let status = cluster.host_status(name);
    let up = cluster.is_up(name);
    let guests = status
        .iter()
        .flat_map(|status| status.guests.values())
        .map(|count| u64::from(*count))
        .sum();
    // An agent that has just started does not know yet whether its guests will reconnect.
    let is_listening = |record: &DiskRecord| {
        status.is_some_and(|status| status.sockets.contains_key(&record.name))
    };
    let knows_guests = cluster
        .catalog
        .on_host(name)
        .all(|record| !record.attached.contains(name) || is_listening(record));
    let registration = &entry.registration;
    Host {
        name: name.clone(),
        rack: registration.rack.clone(),
        up,
        protocol_version: entry.protocol_version,
        cordoned: entry.cordoned || cluster.catalog.evacuation_of(name).is_some(),
        // A host that is only cut off from the controllers may still have its guests.
        safe_to_power_off: up && knows_guests && disks + standbys + incoming + guests == 0,
        disks,
        standbys,
        incoming,
        guests,
        capacity_bytes: status.map_or(0, |status| status.capacity_bytes),
        free_bytes: status.map_or(0, |status| status.free_bytes),
        drives: super::drives::drives(cluster, name),
        uplink_bytes_per_second: registration.uplink_bytes_per_second,
        peer_address: registration.peer_address.clone(),
        nbd_address: registration.nbd_address.clone(),
        last_report_seconds: status.map(|status| cluster.now - status.received),
        certificate_expires_at: status
            .and_then(|status| status.certificate_expires_at.map(clock::from_unix_seconds)),
    }
}

/// Every rack that has a host or a cap.
pub(crate) fn racks(cluster: &Cluster) -> Vec<Rack> {
    let mut sizes: BTreeMap<_, u64> = cluster.catalog.racks.keys().map(|name| (name, 0)).collect();
    for host in cluster.catalog.hosts.values() {
        *sizes.entry(&host.registration.rack).or_default() += 1;
    }
    let rack = |(name, hosts): (&String, u64)| Rack {
        name: name.clone(),
        uplink_bytes_per_second: cluster
            .catalog
            .racks
            .get(name)
            .map(|rack| rack.uplink_bytes_per_second),
        hosts,
    };
    sizes.into_iter().map(rack).collect()
}

/// The summary of the cluster. `leader` is the leading controller's address.
pub(crate) fn status(cluster: &Cluster, leader: &str) -> Status {
    let mark = cluster.catalog.mark();
    Status {
        leader: leader.to_owned(),
        generation: mark.generation,
        revision: mark.revision,
        unsettled_disks: cluster.catalog.unsettled().count() as u64,
        hosts: cluster.catalog.hosts.len() as u64,
        hosts_up: cluster
            .catalog
            .hosts
            .keys()
            .filter(|host| cluster.is_up(host))
            .count() as u64,
        disks: cluster.catalog.names.len() as u64,
        standbys: cluster.catalog.index.protected.len() as u64,
        moves: cluster.catalog.index.moving.len() as u64,
        alerts: cluster.fleet.alerts.len() as u64,
    }
}
