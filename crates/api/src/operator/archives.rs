//! What a cluster knows of off-site backups: their schedules, and the new disks that a restore sends.

use std::fmt;
use std::num::ParseIntError;
use std::str::FromStr;

use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use tidewater_ownership::{BackupName, DiskId, DiskName, IoLimits};
use utoipa::ToSchema;

use super::{BackupSubject, CreateDisk};

/// Begins the name of the NBD export that takes a new disk's first contents. The disk's name and id follow.
pub const UPLOAD_EXPORTS: &str = "upload/";

/// The random name of an archive. A cluster is told neither its URL nor its keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(transparent)]
pub struct ArchiveId(pub u32);

impl fmt::Display for ArchiveId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:08x}", self.0)
    }
}

impl FromStr for ArchiveId {
    type Err = ParseIntError;

    fn from_str(text: &str) -> Result<Self, ParseIntError> {
        u32::from_str_radix(text, 16).map(Self)
    }
}

/// What the name of a backup says, if it was made for an archive. A disk's record lists its last one, so the cluster
/// knows how old that is without storing anything more.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ArchivedBackup {
    /// The archive that has it.
    pub archive: ArchiveId,
    is_of_vm: bool,
    /// When it began.
    pub at: Timestamp,
}

impl ArchivedBackup {
    /// Describes a backup of `subject`.
    pub fn new(archive: ArchiveId, subject: &BackupSubject, at: Timestamp) -> Self {
        let is_of_vm = matches!(subject, BackupSubject::Vm(_));
        Self {
            archive,
            is_of_vm,
            at,
        }
    }

    /// Returns its name, which a `random` number makes unique.
    pub fn name(self, random: u32) -> BackupName {
        let (archive, millis) = (self.archive, self.at.as_millisecond().max(0));
        let of = if self.is_of_vm { "vm" } else { "disk" };
        (format!("archive-{archive}-{of}-{millis}-{random:08x}").parse())
            .expect("it is short and plain")
    }

    /// Reads a name that [`ArchivedBackup::name`] has made.
    pub fn named(name: &BackupName) -> Option<Self> {
        let mut fields = name.as_str().strip_prefix("archive-")?.split('-');
        Some(Self {
            archive: fields.next()?.parse().ok()?,
            is_of_vm: fields.next()? == "vm",
            at: Timestamp::from_millisecond(fields.next()?.parse().ok()?).ok()?,
        })
    }

    /// Two backups of a disk that are of one kind belong to one chain.
    pub fn kind(self) -> (ArchiveId, bool) {
        (self.archive, self.is_of_vm)
    }
}

/// A request to say how often some disks are to be backed up to an archive.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SetSchedule {
    /// The VMs. If there is none, the request is about all disks.
    pub vms: Vec<String>,
    /// The time between backups. If it is null, that schedule ends.
    pub every_seconds: Option<u64>,
}

/// An archive's schedules, and what they ask for now.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct DueBackups {
    /// The seconds between backups of all disks, if there is such a schedule.
    pub all: Option<u64>,
    /// The same for each VM that has a schedule of its own.
    pub vms: std::collections::BTreeMap<String, u64>,
    /// The VMs, and the disks of no VM, that are due.
    pub due: Vec<BackupSubject>,
    /// The time by the controller's clock.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>, format = DateTime)]
    pub now: Option<Timestamp>,
}

/// A request to make a disk whose first contents the caller then writes to an NBD export.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct BeginUpload {
    /// The new disk, which has no template.
    pub disk: CreateDisk,
    /// How many bytes will be written. Once they have been, on one connection, a flush ends the upload.
    pub data_bytes: u64,
    /// The serial number that a disk of this name has had before.
    pub serial: Option<String>,
    /// The limits on its guests' I/O.
    #[schema(value_type = Object)]
    pub limits: IoLimits,
}

/// A disk that is not served until its upload has ended.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Upload {
    /// Its name.
    #[schema(value_type = String)]
    pub disk: DiskName,
    /// Its id.
    #[schema(value_type = String)]
    pub id: DiskId,
    /// The export to write to. Each connection begins with an empty disk.
    pub uri: String,
}
