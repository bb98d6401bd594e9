//! Backups of a disk, or of all the disks of a VM.

use serde::{Deserialize, Serialize};
use tidewater_ownership::{BackupId, BackupName, DiskName, HostName};
use utoipa::ToSchema;

/// Begins the name of every backup's NBD export.
pub const BACKUP_EXPORTS: &str = "backup/";

/// Returns the name of a backup's NBD export. It has the backup's id and not its name, so that a client
/// which reconnects can never reach a later backup.
pub fn backup_export(disk: &DiskName, id: BackupId) -> String {
    format!("{BACKUP_EXPORTS}{disk}/{id}")
}

/// What a backup or a snapshot is of.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum BackupSubject {
    /// One disk.
    #[schema(value_type = String)]
    Disk(DiskName),
    /// All the disks of a VM, at one instant.
    Vm(String),
}

impl std::fmt::Display for BackupSubject {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Disk(disk) => disk.fmt(formatter),
            Self::Vm(vm) => write!(formatter, "the VM {vm}"),
        }
    }
}

/// A request to begin a backup.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct BeginBackup {
    /// The disk or the VM.
    pub of: BackupSubject,
    /// The backup's name. It replaces an earlier backup of that name, unless that is still open.
    #[schema(value_type = String)]
    pub name: BackupName,
    /// An earlier backup. The exports then offer the NBD context `qemu:dirty-bitmap:` with that name.
    #[serde(default)]
    #[schema(value_type = Option<String>)]
    pub since: Option<BackupName>,
    /// The most overwritten data that is kept for each export before it is given up. The default is 16 GiB.
    #[serde(default)]
    pub pinned_bytes_max: Option<u64>,
}

/// A request to end a backup.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct EndBackup {
    /// The disk or the VM.
    pub of: BackupSubject,
    /// The backup's name.
    #[schema(value_type = String)]
    pub name: BackupName,
    /// Whether to forget the backup, so that changes since then are no longer recorded.
    #[serde(default)]
    pub abandon: bool,
}

/// A backup that has been begun.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct BegunBackup {
    /// One export for each disk, by the disks' names.
    pub disks: Vec<BackupDisk>,
}

/// The export of one disk's backup.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct BackupDisk {
    /// The disk.
    #[schema(value_type = String)]
    pub disk: DiskName,
    /// The read-only NBD export of the backup's instant.
    pub uri: String,
    /// The host that serves the export.
    #[schema(value_type = String)]
    pub host: HostName,
    /// The size of the blocks that have been written since the earlier backup. It is null if none was named
    /// or if the changes are not known, in which case every block is marked as changed.
    pub changed_bytes: Option<u64>,
    /// Tells this backup from any other that has had its name, or will have it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub id: Option<String>,
    /// The id of the earlier backup that had the name `since`. The changes are of use only to somebody who has that very backup.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub base: Option<String>,
}

/// A backup that has been ended.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct EndedBackup {
    /// The disks that had the backup.
    #[schema(value_type = Vec<String>)]
    pub disks: Vec<DiskName>,
    /// The exports that had been given up before the request, and so may not have been read to the end.
    pub given_up: Vec<GivenUpExport>,
}

/// An export that was given up while its backup was open.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct GivenUpExport {
    /// The disk.
    #[schema(value_type = String)]
    pub disk: DiskName,
    /// Why the export was given up.
    pub reason: String,
}

/// A backup that is open, or that a later one can be based on.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ListedBackup {
    /// The backup's name.
    #[schema(value_type = String)]
    pub name: BackupName,
    /// The earlier backup that it named.
    #[schema(value_type = Option<String>)]
    pub since: Option<BackupName>,
    /// `beginning`, `open`, `ended` or `given_up`.
    pub state: String,
    /// The export, while the backup is open.
    pub uri: Option<String>,
}
