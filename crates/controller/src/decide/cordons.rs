//! Cordons a host, and keeps note of whether a host has guests. That note tells a cordoned host which has
//! died from one that was powered off on purpose. It also keeps a former data directory from taking the name back.

use tidewater_ownership::HostName;

use crate::cluster::Cluster;
use crate::store::{HostEntry, RegistryUpdate};

/// The `entry` of `host`, once that host is cordoned.
pub(crate) fn cordoned(cluster: &Cluster, host: &HostName, entry: &HostEntry) -> HostEntry {
    let has_died_with_guests = !entry.cordoned && cluster.may_have_died_with_guests(host);
    // The guests of a host that is down may have been started elsewhere since they were noted.
    let is_note_current = entry.cordoned || cluster.is_up(host);
    HostEntry {
        cordoned: true,
        has_guests: (entry.has_guests && is_note_current) || has_died_with_guests,
        ..entry.clone()
    }
}

/// The updates that store which hosts have guests. A host that is down keeps those that it had,
/// until a failover has fenced them.
pub(crate) fn note_guests(cluster: &Cluster) -> Vec<RegistryUpdate> {
    let catalog = cluster.catalog;
    let changed = catalog.hosts.iter().filter_map(|(host, entry)| {
        let status = cluster.host_status(host).filter(|_| cluster.is_up(host));
        let reported = status.map(|status| status.guests.values().any(|count| *count > 0));
        let is_failed_over = || {
            (catalog.failovers.get(host)).is_some_and(|it| !it.groups.is_empty())
                && (catalog.on_host(host)).all(|record| record.attachments.on(host).is_none())
        };
        let has_guests = entry.notes_guests()
            && reported.unwrap_or_else(|| entry.has_guests && !is_failed_over());
        (has_guests != entry.has_guests).then(|| {
            let noted = HostEntry {
                has_guests,
                ..entry.value.clone()
            };
            cluster.new_update().replace(host, Some(entry), &noted)
        })
    });
    changed.collect()
}
