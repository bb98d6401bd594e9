//! Cordons a host or a drive, and keeps note of whether a host has guests. That note tells a cordoned host which has
//! died from one that was powered off on purpose. It also keeps a former data directory from taking the name back.

use tidewater_ownership::{DriveId, HostName};

use crate::cluster::Cluster;
use crate::failure::ApiResult;
use crate::store::{HostEntry, RegistryUpdate};

/// The `entry` of `host`, once an operator has cordoned it. Whoever cordons a host that is down knows of that, so
/// only the guests that have yet to be fenced count from then on.
pub(crate) fn cordoned(cluster: &Cluster, host: &HostName, entry: &HostEntry) -> HostEntry {
    let has_guests = match cluster.is_up(host) {
        true => entry.has_guests,
        false => (entry.has_guests || !entry.cordoned) && cluster.may_have_died_with_guests(host),
    };
    HostEntry {
        cordoned: true,
        is_cordoned_for_patch: false,
        has_guests,
        ..entry.clone()
    }
}

/// `entry` without its cordon.
pub(crate) fn uncordoned(entry: &HostEntry) -> HostEntry {
    HostEntry {
        cordoned: false,
        is_cordoned_for_patch: false,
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

/// Whether that drive of `host` is to get no new copies.
pub(crate) fn is_drive_cordoned(cluster: &Cluster, host: &HostName, drive: DriveId) -> bool {
    (cluster.catalog.hosts.get(host)).is_some_and(|entry| entry.cordoned_drives.contains(&drive))
}

/// Makes `update` cordon or uncordon a drive of `host`.
pub(crate) fn cordon_drive(
    cluster: &Cluster,
    update: RegistryUpdate,
    host: &HostName,
    drive: DriveId,
    is_cordoned: bool,
) -> ApiResult<RegistryUpdate> {
    let entry = cluster.host_entry(host)?;
    let mut changed = entry.value.clone();
    (changed.cordoned_drives).retain(|it| *it != drive && entry.drives.in_use.contains_key(it));
    changed.cordoned_drives.extend(is_cordoned.then_some(drive));
    let state = if is_cordoned {
        "cordoned"
    } else {
        "uncordoned"
    };
    Ok((update.replace(host, Some(entry), &changed))
        .note(format!("drive {drive} of {host} is {state}")))
}
