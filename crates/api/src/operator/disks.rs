use std::path::PathBuf;

use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use tidewater_ownership::{AttachMode, DiskId, DiskName, Epoch, HostName, Mode, MoveId};
use utoipa::{IntoParams, ToSchema};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Disk {
    #[schema(value_type = String)]
    pub name: DiskName,
    #[schema(value_type = String)]
    pub id: DiskId,
    pub size_bytes: u64,
    #[schema(value_type = u64)]
    pub epoch: Epoch,
    #[schema(value_type = String)]
    pub owner: HostName,
    /// The disk wherever it is, as its owner exports it.
    pub attach_uri: String,
    pub copies: Vec<DiskCopy>,
    pub standby: Option<Standby>,
    pub vm: Option<String>,
    /// The hosts that it is attached to. The first may write. Any others are the destinations of a
    /// live migration, whose guest has not written yet.
    #[serde(default)]
    #[schema(value_type = Vec<String>)]
    pub attached: Vec<HostName>,
    /// The hosts whose attachments have been fenced, and that have not been detached since.
    #[serde(default)]
    #[schema(value_type = Vec<String>)]
    pub fenced: Vec<HostName>,
    /// The move under way.
    #[schema(value_type = Option<String>)]
    pub moving: Option<MoveId>,
    /// Whether the owner's latest report has it serving.
    pub serving: bool,
    /// Set while the owner does not serve because it must first hear from another host.
    #[serde(default)]
    pub waiting: Option<OwnerWait>,
    pub allocated_bytes: u64,
    pub write_bytes_per_second: u64,
    /// Only in the answer to a recovery.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub recovered_from: Option<RecoveredFrom>,
}

/// Why a disk's owner does not serve yet. The wait ends when the hosts answer, or when an operator
/// overrules it with `tidewater disk force-start`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct OwnerWait {
    /// The hosts that the owner must hear from.
    #[schema(value_type = Vec<String>)]
    pub hosts: Vec<HostName>,
    /// Why it cannot serve safely without them, as a clause that can follow "because".
    pub reason: String,
}

impl std::fmt::Display for OwnerWait {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        let hosts: Vec<_> = self.hosts.iter().map(HostName::as_str).collect();
        write!(
            formatter,
            "for {}, because {}",
            hosts.join(" and "),
            self.reason
        )
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[schema(as = Copy)]
pub struct DiskCopy {
    #[schema(value_type = String)]
    pub host: HostName,
    pub role: CopyRole,
    /// For a stale copy, the last epoch that it owned.
    #[schema(value_type = u64)]
    pub epoch: Epoch,
    pub uri: String,
    /// The raw image, on its host.
    #[schema(value_type = String)]
    pub path: PathBuf,
    /// Why it can't do its part.
    pub problem: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum CopyRole {
    Owner,
    Incoming,
    Standby,
    Stale,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Standby {
    #[schema(value_type = String)]
    pub host: HostName,
    /// `async` or `sync`.
    #[schema(value_type = String)]
    pub mode: Mode,
    pub state: StandbyState,
    /// An upper bound on the age of the oldest acknowledged write that it lacks. If no bound was
    /// measured, this is a billion or more. A standby that is seeding for the first time has no
    /// point to measure, and shows how long it has been seeding instead.
    pub lag_seconds: f64,
    /// Whether `lag_seconds` was measured.
    #[serde(default)]
    pub lag_is_known: bool,
    /// Whether `standby promote` would be accepted, going by the hosts' latest reports.
    #[serde(default)]
    pub can_promote: bool,
    /// Why it cannot be promoted now.
    pub promotion_obstacle: Option<String>,
    pub bytes_remaining: u64,
    pub bytes_per_second: u64,
    /// Where its replacement is being seeded.
    #[schema(value_type = Option<String>)]
    pub moving_to: Option<HostName>,
    pub error: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum StandbyState {
    Seeding,
    Current,
    Behind,
}

/// How many standbys are in each state, and the few that most need looking at.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Standbys {
    pub seeding: u64,
    pub current: u64,
    pub behind: u64,
    /// Those that lag most come first, and those that are seeding last.
    pub worst: Vec<DiskStandby>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct DiskStandby {
    #[schema(value_type = String)]
    pub disk: DiskName,
    pub standby: Standby,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct RecoveredFrom {
    #[schema(value_type = String)]
    pub host: HostName,
    pub role: CopyRole,
    /// When the old disk had these contents, by the wall clock of its owner or of a controller.
    #[schema(value_type = Option<String>, format = DateTime)]
    pub point_taken_at: Option<Timestamp>,
    /// The old disk had these contents at most this long ago. Only a standby's age is measured.
    pub age_seconds: Option<f64>,
}

/// The query of a request to attach a disk.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct AttachOptions {
    /// What to do if the disk is attached to another host. `exclusive`, the default, refuses.
    /// `migrating` fences the other guest at this guest's first write. `force` fences it at once.
    #[serde(default)]
    #[param(value_type = Option<String>)]
    pub mode: AttachMode,
}

/// The query of a request to delete a disk.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct DeleteOptions {
    /// Delete the disk even if it is attached, or a guest is connected to it.
    #[serde(default)]
    pub force: bool,
}

/// How a hypervisor on `host` reaches the disk, wherever that is.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Attachment {
    #[schema(value_type = String)]
    pub disk: DiskName,
    #[schema(value_type = String)]
    pub host: HostName,
    /// For vhost-user-blk.
    #[schema(value_type = String)]
    pub socket: PathBuf,
    /// The address and the export, together.
    pub nbd_uri: String,
    pub nbd_address: String,
    /// Safe to reconnect to: it is refused once the attachment is fenced, or acknowledged writes
    /// may have been lost.
    pub nbd_export: String,
    /// Whether NBD needs the guest's certificate.
    pub nbd_tls: bool,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct DiskFilter {
    /// Only disks with a copy on this host.
    #[param(value_type = Option<String>)]
    pub host: Option<HostName>,
    pub vm: Option<String>,
    /// Only disks with a standby, or only those without.
    pub standby: Option<bool>,
    /// Only names that start with this.
    pub prefix: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct CreateDisk {
    #[schema(value_type = String)]
    pub name: DiskName,
    /// A multiple of 512, up to 64 TiB.
    pub size_bytes: u64,
    #[schema(value_type = String)]
    pub host: HostName,
    /// Disks with one label are evacuated to one host, and hand over together.
    pub vm: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ImportDisk {
    #[schema(value_type = String)]
    pub name: DiskName,
    /// A raw image on the host, by its absolute path.
    #[schema(value_type = String)]
    pub path: PathBuf,
    #[schema(value_type = String)]
    pub host: HostName,
    pub vm: Option<String>,
    /// Takes the file as raw, even if it looks like qcow2 or another image format.
    #[serde(default)]
    pub is_declared_raw: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct RecoverDisk {
    #[schema(value_type = String)]
    pub new_name: DiskName,
    /// The host whose stale copy to use, instead of the standby's point.
    #[schema(value_type = Option<String>)]
    pub from: Option<HostName>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
pub struct ResizeDisk {
    pub size_bytes: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct AddStandby {
    #[schema(value_type = Option<String>)]
    pub to: Option<HostName>,
    #[serde(default)]
    pub sync: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Verification {
    #[schema(value_type = String)]
    pub disk: DiskName,
    /// Also true if there was no replica to compare.
    pub equal: bool,
    /// `host`, `bytes_compared` and `bytes_different`, for each replica.
    #[schema(value_type = Vec<Object>)]
    pub compared: Vec<crate::agent::Comparison>,
}
