//! Cordons a host, and keeps note of whether a host has guests. That note tells a cordoned host which has
//! died from one that was powered off on purpose. It also keeps a former data directory from taking the name back.

use tidewater_ownership::HostName;

use crate::cluster::Cluster;
use crate::store::{HostEntry, RegistryUpdate};

/// The `entry` of `host`, once that host is cordoned. Whoever cordons a host that is down knows of that, so
/// only the guests that have yet to be fenced count from then on.
pub(crate) fn cordoned(cluster: &Cluster, host: &HostName, entry: &HostEntry) -> HostEntry {
    let has_guests = match cluster.is_up(host) {
        true => entry.has_guests,
        false => (entry.has_guests || !entry.cordoned) && cluster.may_have_died_with_guests(host),
    };
    HostEntry {
        cordoned: true,
        has_guests,
        ..entry.clone()
    }
}

/// The update that stores whether `host` has guests. A host that is down keeps those that it had, even after a
/// failover: it has died all the same, and an operator must hear of that.
pub(crate) fn note_guests(cluster: &Cluster, host: &HostName) -> Option<RegistryUpdate> {
    let entry = cluster.catalog.hosts.get(host)?;
    let status = cluster.host_status(host).filter(|_| cluster.is_up(host));
    let reported = status.map(|status| status.guests.values().any(|count| *count > 0));
    let has_guests = entry.notes_guests() && reported.unwrap_or(entry.has_guests);
    (has_guests != entry.has_guests).then(|| {
        let noted = HostEntry {
            has_guests,
            ..entry.value.clone()
        };
        cluster.new_update().replace(host, Some(entry), &noted)
    })
}
