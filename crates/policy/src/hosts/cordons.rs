//! Cordons a host or a drive, and keeps note of whether a host has guests. That note tells a cordoned host which has
//! died from one that was powered off on purpose. It also keeps a former data directory from taking the name back.

use tidewater_cluster::store::rollouts::Baseline;
use tidewater_cluster::store::{Hold, HostEntry, RegistryUpdate};
use tidewater_cluster::{ApiError, ApiResult, Cluster};
use tidewater_ownership::{DriveId, HostName};
use tidewater_version::Version;

/// The `entry` of `host`, once an operator has cordoned it.
pub fn cordoned(cluster: &Cluster, host: &HostName, entry: &HostEntry) -> HostEntry {
    add_hold(cluster, host, entry, Hold::Operator)
}

/// Like [`cordoned`], for the order that names only this host. It also says that a patch which was given up no longer runs.
pub fn cordoned_by_name(cluster: &Cluster, host: &HostName, entry: &HostEntry) -> HostEntry {
    HostEntry {
        is_patch_over: entry.has(Hold::Patch)
            && cluster.catalog.cluster_version() >= Version::ADDITIONS,
        ..cordoned(cluster, host, entry)
    }
}

/// The `entry` of `host`, once an operator has opened it. That is refused while it would stay closed for a rollout.
pub fn uncordoned(cluster: &Cluster, host: &HostName, entry: &HostEntry) -> ApiResult<HostEntry> {
    let rollouts = &cluster.catalog.rollouts;
    match rollouts.holding(host).map(|it| it.id()) {
        Some(id) if rollouts.is_patching(host) || !entry.cordoned => {
            Err(ApiError::conflict(format!(
                "{host} is out for its patch in rollout {id}, which opens it once it is done. See `tidewater rollout show {id}`"
            )))
        }
        _ => Ok(lifted(entry, &[Hold::Operator, Hold::Patch])),
    }
}

/// The `entry` of `host`, once its patch has been given up. Any later rollout demands what it had `before`.
pub(crate) fn held_for_patch(
    cluster: &Cluster,
    host: &HostName,
    entry: &HostEntry,
    before: Option<&Baseline>,
) -> HostEntry {
    HostEntry {
        is_patch_over: false,
        before_patch: Some(before.cloned().unwrap_or_default()),
        ..add_hold(cluster, host, entry, Hold::Patch)
    }
}

/// Whether `host` is cordoned for a patch that was given up. A command that has timed out may yet reboot it.
pub(crate) fn is_held_for_patch(cluster: &Cluster, host: &HostName) -> bool {
    (cluster.catalog.hosts.get(host)).is_some_and(|it| it.has(Hold::Patch))
}

/// Returns the `entry` of `host`, cordoned for the reason `hold`.
///
/// `has_guests` tells a host that has died in use from one that was powered off on purpose. If the host is down, that flag
/// stays set only while one of its guests may still be unfenced.
fn add_hold(cluster: &Cluster, host: &HostName, entry: &HostEntry, hold: Hold) -> HostEntry {
    let has_guests = match cluster.is_up(host) {
        true => entry.has_guests,
        false => (entry.has_guests || !entry.cordoned) && cluster.may_have_died_with_guests(host),
    };
    HostEntry {
        has_guests,
        ..entry.with_holds(|it| it == hold || entry.has(it))
    }
}

/// `entry` without these `holds`. A host that is open again no longer counts as one that may be powered off.
pub fn lifted(entry: &HostEntry, holds: &[Hold]) -> HostEntry {
    let mut lifted = entry.with_holds(|it| entry.has(it) && !holds.contains(&it));
    lifted.called_safe.take_if(|_| !lifted.cordoned);
    lifted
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

/// Makes `update` cordon or uncordon a drive of `host`.
pub fn cordon_drive(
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
