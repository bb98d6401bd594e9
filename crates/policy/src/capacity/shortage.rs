//! How short of space each host is, and the alerts about that.

use tidewater_api::AlertKind;
use tidewater_api::units::show_size;
use tidewater_cluster::Cluster;
use tidewater_cluster::fleet::{HostStatus, figures, shortage};
use tidewater_ownership::{CopyLocation, HostName};
use tidewater_planner::DriveKey;
use tidewater_space::Margins;

use super::accounts::ledger;
use super::admission::is_overcommitted_by;

/// The [`figures`] of the copy's drive if that is short of space. If it is not known, any of the host's counts.
fn short_drives(
    cluster: &Cluster,
    location: &CopyLocation,
) -> impl Iterator<Item = (DriveKey, u64, u64)> {
    let own = cluster.copy_report(location).and_then(|copy| copy.drive);
    (cluster
        .host_status(&location.host)
        .into_iter()
        .flat_map(figures))
    .filter(move |(drive, free, all)| {
        (own.is_none() || *drive == own) && shortage(*free, *all, false).is_some()
    })
}

/// `free_bytes`, and what stale copies would add to that on a drive of `host`.
fn with_reclaimable(cluster: &Cluster, host: &HostName, drive: DriveKey, free_bytes: u64) -> u64 {
    let account = ledger(cluster, host).drives.remove(&drive);
    free_bytes.saturating_add(account.map_or(0, |it| it.reclaimable_bytes))
}

/// Whether the copy's drive was low on space, or full, when its host last reported.
pub(crate) fn is_short_of_space(cluster: &Cluster, location: &CopyLocation) -> bool {
    short_drives(cluster, location).next().is_some()
}

/// Whether the copy's drive has no room for a standby's logs, even if every stale copy gives way.
pub(crate) fn is_nearly_full(cluster: &Cluster, location: &CopyLocation) -> bool {
    short_drives(cluster, location).any(|(drive, free, all)| {
        with_reclaimable(cluster, &location.host, drive, free)
            < Margins::new(all, None).headroom_bytes * 5 / 4
    })
}

/// The alerts about the space of `host`, each with its message.
pub(crate) fn alerts(
    cluster: &Cluster,
    host: &HostName,
) -> impl Iterator<Item = (AlertKind, String)> {
    let status = cluster
        .host_status(host)
        .filter(|_| !cluster.is_known_down(host));
    let both = status.map(|it| {
        [
            space_alert(cluster, host, it),
            overcommit_alert(cluster, host, it),
        ]
    });
    both.into_iter().flatten().flatten()
}

/// Of several drives, the alert is about the fullest. Stale copies that would give way do not make a drive low.
fn space_alert(
    cluster: &Cluster,
    host: &HostName,
    status: &HostStatus,
) -> Option<(AlertKind, String)> {
    let is_firing = |kind| (cluster.fleet.alerts).contains_key(&(kind, None, Some(host.clone())));
    let was_short = is_firing(AlertKind::HostFull) || is_firing(AlertKind::HostSpaceLow);
    let judge = |(drive, free, all)| {
        let kind = shortage(free, all, was_short)?;
        let stays_short =
            || shortage(with_reclaimable(cluster, host, drive, free), all, was_short).is_some();
        (kind == AlertKind::HostFull || stays_short()).then_some((kind, free, all, drive))
    };
    let (kind, free_bytes, capacity_bytes, drive) = figures(status).filter_map(judge).min()?;
    let place = match status.drives.iter().find(|it| it.id == drive) {
        Some(drive) => format!("the drive {} of {host}", drive.path.display()),
        None => host.to_string(),
    };
    let problem = if kind == AlertKind::HostFull {
        format!(
            "the file system of {place} is full, or out of inodes. Guests' writes that need new \
             space fail, and standbys and moves to {place} wait"
        )
    } else {
        format!(
            "{place} is running out of space, with {} of {} free",
            show_size(free_bytes),
            show_size(capacity_bytes)
        )
    };
    let advice = format!(
        "Free space there, as by deleting snapshots, or move disks away with `tidewater move start DISK` or `tidewater \
         evacuate --host {host}`. A moved disk's space is freed when it is needed, or at once by \
         `tidewater disk discard-copy DISK --host {host}`"
    );
    Some((kind, format!("{problem}. {advice}")))
}

fn overcommit_alert(
    cluster: &Cluster,
    host: &HostName,
    status: &HostStatus,
) -> Option<(AlertKind, String)> {
    is_overcommitted_by(cluster, host, 0).then(|| {
        let message = format!(
            "the disks on {host} add up to {}, which is more than {} times its {}. Their guests' writes will \
             fail long before those disks are full. Move some away with `tidewater move start DISK`, or give \
             the controllers a higher --overcommit-max",
            show_size(cluster.catalog.index.loads.provisioned_bytes(host)),
            cluster.space_policy.overcommit().0,
            show_size(status.capacity_bytes)
        );
        (AlertKind::HostOvercommitted, message)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    const GIB: u64 = 1 << 30;

    #[test]
    fn a_host_is_low_on_space_before_it_is_full_and_recovers_with_a_margin() {
        assert_eq!(shortage(110 * GIB, 1000 * GIB, false), None);
        assert_eq!(
            shortage(90 * GIB, 1000 * GIB, false),
            Some(AlertKind::HostSpaceLow)
        );
        assert_eq!(
            shortage(1 << 20, 1000 * GIB, true),
            Some(AlertKind::HostFull)
        );
        assert_eq!(
            shortage(110 * GIB, 1000 * GIB, true),
            Some(AlertKind::HostSpaceLow)
        );
        assert_eq!(shortage(130 * GIB, 1000 * GIB, true), None);
    }

    #[test]
    fn space_that_could_not_be_measured_raises_no_alert() {
        assert_eq!(shortage(0, 0, false), None);
    }
}
