//! A host's drives as operators see them, and the alerts about them.

use tidewater_api::Drive;
use tidewater_cluster::{Cluster, is_drive_cordoned, missing_drives, reported_drives};
use tidewater_ownership::{DriveId, HostName};

use crate::capacity;

/// The directories that `host` has reported, and then its missing drives.
pub(crate) fn drives(cluster: &Cluster, host: &HostName) -> Vec<Drive> {
    let copies_on = |id: DriveId| {
        let statuses = cluster.host_status(host).into_iter();
        let copies = statuses.flat_map(|status| status.copies.values());
        copies.filter(|copy| copy.drive == Some(id)).count() as u64
    };
    let reported = reported_drives(cluster, host).iter();
    let spaces = capacity::drive_spaces(cluster, host);
    let reported = reported.map(|drive| Drive {
        id: drive.id,
        path: drive.path.clone(),
        is_missing: false,
        cordoned: drive
            .id
            .is_some_and(|id| is_drive_cordoned(cluster, host, id)),
        copies: drive.id.map_or(0, copies_on),
        capacity_bytes: drive.capacity_bytes,
        free_bytes: drive.free_bytes,
        space: spaces.get(&drive.id).copied().unwrap_or_default(),
        problem: drive.problem.clone(),
    });
    let missing = missing_drives(cluster, host).map(|(id, path)| Drive {
        id: Some(*id),
        path: path.clone(),
        is_missing: true,
        cordoned: is_drive_cordoned(cluster, host, *id),
        copies: 0,
        capacity_bytes: 0,
        free_bytes: 0,
        space: Default::default(),
        problem: Some("it is missing".to_owned()),
    });
    reported.chain(missing).collect()
}

/// The message of the alert about the drives of `host` that cannot be used, if there are any.
pub(crate) fn drive_alert(cluster: &Cluster, host: &HostName) -> Option<String> {
    let has_problem = (reported_drives(cluster, host).iter()).any(|it| it.problem.is_some());
    let is_missing = missing_drives(cluster, host).next().is_some();
    if cluster.is_known_down(host) || !(has_problem || is_missing) {
        return None;
    }
    let describe = |drive: Drive| {
        let (path, problem) = (drive.path.display(), drive.problem?);
        let Some(id) = (drive.id).filter(|_| problem != tidewater_api::drives::STOPPED) else {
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
