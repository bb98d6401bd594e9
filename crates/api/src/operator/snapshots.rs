//! Snapshots of a disk, or of all the disks of a VM.

use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use tidewater_ownership::{DiskName, HostName, SnapshotId, SnapshotName};
use utoipa::ToSchema;

use super::BackupSubject;

/// Begins the name of every snapshot's NBD export.
pub const SNAPSHOT_EXPORTS: &str = "snapshot/";

/// Returns the name of a snapshot's NBD export. It has the snapshot's id and not its name, so that a client
/// which reconnects can never reach a later snapshot, or one of a later disk.
pub fn snapshot_export(disk: &DiskName, id: SnapshotId) -> String {
    format!("{SNAPSHOT_EXPORTS}{disk}/{id}")
}

/// Names the snapshot that a request is to take, to delete or to go back to.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NamedSnapshot {
    /// The disk or the VM.
    pub of: BackupSubject,
    /// The snapshot's name.
    #[schema(value_type = String)]
    pub name: SnapshotName,
}

/// Names the disks whose reverts are to be given up.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct AbandonRevert {
    /// The disk or the VM.
    pub of: BackupSubject,
}

/// One instant of one or more disks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Snapshot {
    /// The snapshot's name.
    #[schema(value_type = String)]
    pub name: SnapshotName,
    /// When it was ordered.
    #[schema(value_type = String, format = DateTime)]
    pub taken_at: Timestamp,
    /// The disks that were asked about and that have it, by their names.
    pub disks: Vec<SnapshotDisk>,
    /// How many disks were taken together.
    pub disks_taken: u32,
}

/// One disk's part of a snapshot.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SnapshotDisk {
    /// The disk.
    #[schema(value_type = String)]
    pub disk: DiskName,
    /// The disk's size at that instant.
    pub size_bytes: u64,
    /// The read-only NBD export on the first of `hosts`. It is null if there is none.
    pub uri: Option<String>,
    /// The hosts that are up and hold the snapshot. The owner comes first, and then the standby.
    #[schema(value_type = Vec<String>)]
    pub hosts: Vec<HostName>,
    /// The host of the disk's standby, unless that is known to hold the snapshot. The owner's loss may then cost it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub missing_on: Option<HostName>,
}
