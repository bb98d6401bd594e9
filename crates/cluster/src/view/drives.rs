//! Which of a host's drives are in use, and which are missing.

use std::path::{Path, PathBuf};

use tidewater_api::drives::{DriveReport, HUNG};
use tidewater_ownership::{CopyLocation, DiskRecord, DriveId, HostName};

use super::Cluster;
use crate::failure::{ApiError, ApiResult};

/// Whether the registry knows `host` to have drives beside its data directory.
pub fn has_drives(cluster: &Cluster, host: &HostName) -> bool {
    let entry = cluster.catalog.hosts.get(host);
    entry.is_some_and(|entry| !entry.drives.in_use.is_empty())
}

/// The drive of `host` that an operator means by `text`: its id, its directory, or the mount point above that.
pub fn find_drive(cluster: &Cluster, host: &HostName, text: &str) -> ApiResult<DriveId> {
    let (drives, text) = (&cluster.host_entry(host)?.drives.in_use, text.trim());
    if drives.is_empty() {
        return Err(ApiError::conflict(format!(
            "{host} has no drive beside its --data. Leave --drive out, to mean the whole host"
        )));
    }
    let given = Path::new(text);
    let exact = Vec::from_iter(
        drives
            .iter()
            .filter(|(id, path)| id.to_string() == text || *path == given),
    );
    let below = Vec::from_iter(
        drives
            .iter()
            .filter(|(_, path)| path.parent() == Some(given)),
    );
    match (&exact[..], &below[..]) {
        ([(id, _)], _) | ([], [(id, _)]) => Ok(**id),
        ([], []) => Err(ApiError::not_found(format!(
            "{host} has no drive {text}. `tidewater host drives {host}` lists them"
        ))),
        _ => Err(ApiError::conflict(format!(
            "{text} may mean several drives of {host}. Give the id that `tidewater host drives {host}` lists"
        ))),
    }
}

/// The directories that `host` last reported. There are none if it has only its data directory.
pub fn reported_drives<'a>(cluster: &'a Cluster, host: &HostName) -> &'a [DriveReport] {
    (cluster.host_status(host)).map_or(&[], |status| &status.drives)
}

/// The drives of `host` that its last report lacks, each with the path at which it was last seen. The
/// report then says nothing about any copy that it does not list.
pub fn missing_drives<'a>(
    cluster: &'a Cluster,
    host: &HostName,
) -> impl Iterator<Item = (&'a DriveId, &'a PathBuf)> + use<'a> {
    let reported = reported_drives(cluster, host);
    let entry = (cluster.catalog.hosts.get(host)).filter(|_| cluster.host_status(host).is_some());
    let in_use = entry.into_iter().flat_map(|entry| &entry.drives.in_use);
    in_use.filter(move |(id, _)| reported.iter().all(|drive| drive.id != Some(**id)))
}

/// The drive of the copy at `location`. A copy that names none depends on the host's `--data`, which is listed first.
fn drive_of<'a>(cluster: &'a Cluster, location: &CopyLocation) -> Option<&'a DriveReport> {
    let id = cluster.copy_report(location).and_then(|copy| copy.drive);
    (reported_drives(cluster, &location.host).iter()).find(|it| id.is_none() || it.id == id)
}

/// Why the drive of the copy at `location` cannot be used, if its host has said so.
pub fn drive_problem<'a>(cluster: &'a Cluster, location: &CopyLocation) -> Option<&'a str> {
    drive_of(cluster, location)?.problem.as_deref()
}

/// Says so if the drive of the copy at `location` hangs. The host is then up, but neither finishes nor fails
/// any work on that copy.
pub fn hung_drive(cluster: &Cluster, location: &CopyLocation) -> Option<String> {
    describe_if_hung(cluster, &location.host, drive_of(cluster, location)?)
}

/// Says so if the copy at `location` names no drive, and any drive of its host hangs.
pub fn hung_drive_of_unmade(cluster: &Cluster, location: &CopyLocation) -> Option<String> {
    let host = &location.host;
    let is_unmade = (cluster.copy_report(location)).is_none_or(|copy| copy.drive.is_none());
    let mut drives = reported_drives(cluster, host).iter().filter(|_| is_unmade);
    drives.find_map(|drive| describe_if_hung(cluster, host, drive))
}

/// Says so if the drive that its host has chosen for the new disk of `record` hangs.
pub fn hung_drive_of_fill(cluster: &Cluster, record: &DiskRecord) -> Option<String> {
    let host = &record.owner.host;
    let id = *cluster.host_status(host)?.filled_drives.get(&record.id)?;
    let drive = (reported_drives(cluster, host).iter()).find(|it| it.id == Some(id))?;
    describe_if_hung(cluster, host, drive)
}

fn describe_if_hung(cluster: &Cluster, host: &HostName, drive: &DriveReport) -> Option<String> {
    let is_hung = cluster.is_up(host) && drive.problem.as_deref() == Some(HUNG);
    is_hung.then(|| {
        format!(
            "the drive at {} on {host} does not respond",
            drive.path.display()
        )
    })
}

/// Whether the copy may be on a missing drive of its host.
pub fn may_be_on_missing_drive(cluster: &Cluster, location: &CopyLocation) -> bool {
    let report = cluster.copy_report(location);
    report.is_none_or(|copy| copy.is_unreadable)
        && missing_drives(cluster, &location.host).next().is_some()
}

/// Whether `host` has a missing drive, and its `--data` is not the one that had the index of that drive.
/// It may then have copies that neither its report nor a restored record lists.
pub fn lacks_index(cluster: &Cluster, host: &HostName) -> bool {
    let data = reported_drives(cluster, host).first();
    data.is_none_or(|data| data.id.is_none()) && missing_drives(cluster, host).next().is_some()
}

/// Whether that drive of `host` is to get no new copies.
pub fn is_drive_cordoned(cluster: &Cluster, host: &HostName, drive: DriveId) -> bool {
    (cluster.catalog.hosts.get(host)).is_some_and(|entry| entry.cordoned_drives.contains(&drive))
}
