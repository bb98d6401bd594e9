//! A host's drives as operators see them, and the alerts about them.

use tidewater_api::units::show_size;
use tidewater_api::{AlertKind, Drive};
use tidewater_ownership::{DriveId, HostName};

use super::space::shortage;
use crate::cluster::Cluster;
use crate::hosts;

/// The directories that `host` has reported, and then its missing drives.
pub(crate) fn drives(cluster: &Cluster, host: &HostName) -> Vec<Drive> {
    let copies_on = |id: DriveId| {
        let statuses = cluster.host_status(host).into_iter();
        let copies = statuses.flat_map(|status| status.copies.values());
        copies.filter(|copy| copy.drive == Some(id)).count() as u64
    };
    let reported = hosts::reported_drives(cluster, host).iter();
    let reported = reported.map(|drive| Drive {
        id: drive.id,
        path: drive.path.clone(),
        is_missing: false,
        copies: drive.id.map_or(0, copies_on),
        capacity_bytes: drive.capacity_bytes,
        free_bytes: drive.free_bytes,
        problem: drive.problem.clone(),
    });
    let missing = hosts::missing_drives(cluster, host).map(|(id, path)| Drive {
        id: Some(*id),
        path: path.clone(),
        is_missing: true,
        copies: 0,
        capacity_bytes: 0,
        free_bytes: 0,
        problem: Some("it is missing".to_owned()),
    });
    reported.chain(missing).collect()
}

/// The message of the alert about the drives of `host` that cannot be used, if there are any.
pub(crate) fn drive_alert(cluster: &Cluster, host: &HostName) -> Option<String> {
    let has_problem = (hosts::reported_drives(cluster, host).iter()).any(|it| it.problem.is_some());
    let is_missing = hosts::missing_drives(cluster, host).next().is_some();
    if cluster.is_known_down(host) || !(has_problem || is_missing) {
        return None;
    }
    let describe = |drive: Drive| {
        let (path, problem) = (drive.path.display(), drive.problem?);
        let Some(id) = drive.id else {
            return Some(format!("{host} does not use {path}: {problem}"));
        };
        Some(format!(
            "{host} cannot use its drive {id}, last seen at {path}: {problem}. Bring it back, or give \
             up its copies for good with `tidewater host retire-drive {host} {id}`"
        ))
    };
    let sentences = drives(cluster, host).into_iter().rev().filter_map(describe);
    Some(Vec::from_iter(sentences).join(". "))
}

/// The alert about the free space of `host`, and its message, if one is due. Of several drives, it is
/// about the fullest.
pub(crate) fn space_alert(cluster: &Cluster, host: &HostName) -> Option<(AlertKind, String)> {
    let status = cluster
        .host_status(host)
        .filter(|_| !cluster.is_known_down(host))?;
    let is_firing = |kind| {
        cluster
            .fleet
            .alerts
            .contains_key(&(kind, None, Some(host.clone())))
    };
    let was_short = is_firing(AlertKind::HostFull) || is_firing(AlertKind::HostSpaceLow);
    let whole = (status.free_bytes, status.capacity_bytes, None);
    let drives = status.drives.iter();
    let (kind, free_bytes, capacity_bytes, drive) = drives
        .map(|drive| (drive.free_bytes, drive.capacity_bytes, Some(&drive.path)))
        .chain(status.drives.is_empty().then_some(whole))
        .filter_map(|(free, all, drive)| Some((shortage(free, all, was_short)?, free, all, drive)))
        .min()?;
    let place = match drive {
        Some(path) => format!("the drive {} of {host}", path.display()),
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
        "Free space there, or move disks away with `tidewater move start DISK` or `tidewater \
         evacuate --host {host}`. A moved disk frees its space with `tidewater disk \
         discard-copy DISK --host {host}`"
    );
    Some((kind, format!("{problem}. {advice}")))
}
