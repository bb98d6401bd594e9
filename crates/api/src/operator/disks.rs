//! Disks, with their copies and standbys.

use std::path::PathBuf;

use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use tidewater_ownership::{
    DiskId, DiskName, Epoch, HostName, IoLimits, Mode, MoveId, Provisioning,
};
use utoipa::{IntoParams, ToSchema};

use super::AttachmentState;

/// A virtual disk, and where its copies are.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Disk {
    /// The name that operators use. It can be reused once the disk is deleted.
    #[schema(value_type = String)]
    pub name: DiskName,
    /// The disk's id, which is never reused.
    #[schema(value_type = String)]
    pub id: DiskId,
    /// The serial number that a guest on vhost-user sees.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub serial: String,
    /// The size that a guest sees.
    pub size_bytes: u64,
    /// A number that rises each time a copy takes ownership of the disk.
    #[schema(value_type = u64)]
    pub epoch: Epoch,
    /// The host whose copy takes the guest's writes.
    #[schema(value_type = String)]
    pub owner: HostName,
    /// The NBD URI, on the owner's host, of an export that follows the disk wherever it moves. It is for tools.
    /// A guest should be given an attachment.
    pub attach_uri: String,
    /// The owner's copy, and every other that is in use or that a disk can be recovered from.
    pub copies: Vec<DiskCopy>,
    /// Every other image of the disk that takes space on a host.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub leftovers: Vec<Leftover>,
    /// The disk's standby, if it has one.
    pub standby: Option<Standby>,
    /// The label that the disks of one VM share.
    pub vm: Option<String>,
    /// The hosts that it is attached to. Those are the holder's and the successor's.
    #[serde(default)]
    #[schema(value_type = Vec<String>)]
    pub attached: Vec<HostName>,
    /// The host whose guest may write. If there is none, the disk's plain exports may.
    #[schema(value_type = Option<String>)]
    pub writer: Option<HostName>,
    /// The attachment that may read and write.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub holder: Option<AttachmentState>,
    /// The attachment that waits for a handover.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub successor: Option<AttachmentState>,
    /// The hosts on which a guest gets only errors from the disk.
    #[serde(default)]
    #[schema(value_type = Vec<String>)]
    pub failing_guests: Vec<HostName>,
    /// The hosts whose attachments have been fenced, and that have not been detached since.
    #[serde(default)]
    #[schema(value_type = Vec<String>)]
    pub fenced: Vec<HostName>,
    /// The move under way.
    #[schema(value_type = Option<String>)]
    pub moving: Option<MoveId>,
    /// Whether the owner's latest report has it serving.
    pub serving: bool,
    /// Set while the disk is not safe to serve without a silent host, or an operator's choice.
    pub waiting: Option<Waiting>,
    /// Why no copy serves the disk now, if that is known.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unserved: Option<String>,
    /// The space that the owner's sparse image takes up. If that is unknown, this is the disk's size.
    pub allocated_bytes: u64,
    /// Whether the owner's copy is lost, or its host has not reported it to this controller.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_allocation_unknown: bool,
    /// How much of the owner's image has no checksums yet, as after an import or a power cut. Reads of that part are not
    /// checked. It is absent if the owner does not say.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unchecked_bytes: Option<u64>,
    /// `thick` or `sparse`, unless the disk is thin. Every copy of a thick disk takes the disk's whole size.
    #[serde(default, skip_serializing_if = "Provisioning::is_thin")]
    #[schema(value_type = String)]
    pub provisioning: Provisioning,
    /// How fast the guest writes.
    pub write_bytes_per_second: u64,
    /// The limits on its guests' I/O: `iops` and `bytes_per_second`, each of which may be null.
    #[serde(default)]
    #[schema(value_type = Object)]
    pub limits: IoLimits,
    /// Set while the disk is being created from a template or a qcow2 image. It is not served until
    /// that has ended.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub filling: Option<Filling>,
    /// The snapshot to which the disk is going back. No guest can use it until that has ended.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reverting_to: Option<String>,
    /// The copy that the disk was made from. It is set only in the response to a recovery.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub recovered_from: Option<RecoveredFrom>,
}

/// How far a new disk's host has got with copying its first contents.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Filling {
    /// How much has been copied. It falls to 0 if the copy has to start again.
    pub bytes_copied: u64,
    /// How much is left. It rises at first, while the data is being counted.
    pub bytes_remaining: u64,
    /// Why the last try failed, until the next has begun to copy.
    pub error: Option<String>,
}

/// What a disk waits for. The wait ends when the hosts answer, or when an operator overrules it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Waiting {
    /// The silent hosts that the disk must hear from. At most 32 are listed.
    #[schema(value_type = Vec<String>)]
    pub hosts: Vec<HostName>,
    /// Why the disk is not safe to serve, as a clause that can follow "because".
    pub reason: String,
    /// The copies that `tidewater disk force-start --use` can choose, the newest first.
    pub candidates: Vec<Candidate>,
    /// The command that ends the wait, for when bringing the hosts back is not possible.
    pub command: String,
}

/// A copy that an operator can make the owner of a waiting disk.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Candidate {
    /// The host that has the copy.
    #[schema(value_type = String)]
    pub host: HostName,
    /// The epoch of the copy's newest writes.
    #[schema(value_type = u64)]
    pub epoch: Epoch,
    /// How far the copy has got within that epoch.
    pub sequence: u64,
}

/// The request of `tidewater disk force-start`.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ForceStart {
    /// The host whose copy is to serve. By default that is the recorded owner's.
    #[serde(rename = "use")]
    #[schema(value_type = Option<String>)]
    pub host: Option<HostName>,
    /// Whether a protected VM's standby may start from its own point, which gives up the VM's common point.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub own_point: bool,
}

/// One copy of a disk.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[schema(as = Copy)]
pub struct DiskCopy {
    /// The host that has the copy.
    #[schema(value_type = String)]
    pub host: HostName,
    /// What the copy is for.
    pub role: CopyRole,
    /// For a stale copy, the last epoch that it owned. For the standby of a lost owner, that of its recovery point.
    #[schema(value_type = u64)]
    pub epoch: Epoch,
    /// The NBD URI of this one copy.
    pub uri: String,
    /// The path of the raw image on its host.
    #[schema(value_type = String)]
    pub path: PathBuf,
    /// Why the copy cannot fulfil its role.
    pub problem: Option<String>,
}

/// An image that serves nobody, such as that of a replaced standby or of an aborted move's destination.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Leftover {
    /// The host that has the image.
    #[schema(value_type = String)]
    pub host: HostName,
    /// The path of the image on its host.
    #[schema(value_type = String)]
    pub path: PathBuf,
    /// The space that it takes, unless its host has not said.
    pub allocated_bytes: Option<u64>,
    /// Whether its host is to delete it. Otherwise it stays until it expires, to speed up a copy to that host.
    pub is_discarded: bool,
}

/// What a copy of a disk is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum CopyRole {
    /// The copy takes the guest's writes.
    Owner,
    /// The copy is the destination of a move.
    Incoming,
    /// The copy follows the owner, so that it can take over or be recovered from.
    Standby,
    /// The copy holds old data, and is no longer kept up to date.
    Stale,
}

/// A copy on another host that follows the owner's writes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Standby {
    /// The standby's host.
    #[schema(value_type = String)]
    pub host: HostName,
    /// `async` or `sync`.
    #[schema(value_type = String)]
    pub mode: Mode,
    /// How close the standby is to its owner.
    pub state: StandbyState,
    /// An upper bound on the age of the oldest acknowledged write that the standby lacks. If no
    /// bound was measured, this is a billion or more. A standby that is seeding for the first time
    /// has no recovery point to measure, and shows how long it has been seeding instead.
    pub lag_seconds: f64,
    /// Whether `lag_seconds` was measured.
    #[serde(default)]
    pub lag_is_known: bool,
    /// Whether `standby promote` would be accepted if the owner died now, going by the hosts' latest
    /// reports. An owner that is alive can also hand the disk to a standby that is behind.
    #[serde(default)]
    pub can_promote: bool,
    /// Why it could not be promoted without its owner.
    pub promotion_obstacle: Option<String>,
    /// How much the owner has yet to send to the standby.
    pub bytes_remaining: u64,
    /// How fast the owner sends to the standby.
    pub bytes_per_second: u64,
    /// Where its replacement is being seeded.
    #[schema(value_type = Option<String>)]
    pub moving_to: Option<HostName>,
    /// What is wrong with the standby, or with the stream to it.
    pub error: Option<String>,
    /// When a scrub of the disk last reached its end without finding a difference.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>, format = DateTime)]
    pub scrubbed_at: Option<Timestamp>,
}

/// How close a standby is to its owner.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum StandbyState {
    /// The standby is getting its first full copy, and has no recovery point.
    Seeding,
    /// The standby keeps up with its owner.
    Current,
    /// The standby has a recovery point, but is not known to keep up.
    Behind,
}

/// How many standbys are in each state, and the few that most need looking at.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Standbys {
    /// How many standbys are seeding.
    pub seeding: u64,
    /// How many standbys are current.
    pub current: u64,
    /// How many standbys are behind.
    pub behind: u64,
    /// Those that lag most come first, and those that are seeding last.
    pub worst: Vec<DiskStandby>,
}

/// A standby, with the name of its disk.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct DiskStandby {
    /// The disk's name.
    #[schema(value_type = String)]
    pub disk: DiskName,
    /// The disk's standby.
    pub standby: Standby,
}

/// The copy from which a disk was recovered.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct RecoveredFrom {
    /// The host of that copy, which owns the new disk.
    #[schema(value_type = String)]
    pub host: HostName,
    /// The role that the copy had for the old disk.
    pub role: CopyRole,
    /// When the old disk had these contents, by the wall clock of its owner or of a controller.
    #[schema(value_type = Option<String>, format = DateTime)]
    pub point_taken_at: Option<Timestamp>,
    /// The old disk had these contents at most this long ago. Only a standby's age is measured.
    pub age_seconds: Option<f64>,
    /// Whether the copy was still being filled, or may lack part of a revert, so that its image may be incomplete.
    pub is_unfinished: bool,
    /// Whether the copy may have taken writes after its sync standby had been promoted. Its image
    /// may then have those writes, and lack earlier ones that were flushed.
    #[serde(default)]
    pub may_be_overtaken: bool,
}

/// The query of a request to delete a disk.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct DeleteOptions {
    /// Delete the disk even if it is attached, or a guest is connected to it.
    #[serde(default)]
    pub force: bool,
}

/// The query of a request to discard a copy.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct DiscardOptions {
    /// Discard a stale copy even if the disk's owner is lost or damaged. A kept copy is then never chosen.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub force: bool,
    /// Discard the host's kept copy, and not its stale one.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub kept: bool,
}

/// The query that narrows a list of disks.
#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct DiskFilter {
    /// Only disks with a copy on this host.
    #[param(value_type = Option<String>)]
    pub host: Option<HostName>,
    /// Only disks with this VM label.
    pub vm: Option<String>,
    /// Only disks with a standby, or only those without.
    pub standby: Option<bool>,
    /// Only disks that no copy serves now, or only the others.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unserved: Option<bool>,
    /// Only names that start with this.
    pub prefix: Option<String>,
    /// Whether `prefix` matches capital and small letters alike.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub any_case: Option<bool>,
}

/// A request to make a disk of zeroes, or a copy of another disk.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct CreateDisk {
    /// A name that no other disk has.
    #[schema(value_type = String)]
    pub name: DiskName,
    /// A multiple of 512, up to 64 TiB. With `from` it may be left out, and must not be below that
    /// disk's size.
    pub size_bytes: Option<u64>,
    /// The host that is to own the disk. By default that is the host of its VM, or else one of the
    /// emptiest.
    #[schema(value_type = Option<String>)]
    pub host: Option<HostName>,
    /// Disks with one label are evacuated to one host, and hand over together.
    pub vm: Option<String>,
    /// The template: a disk whose contents at one instant the new disk is to have.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub from: Option<DiskName>,
    /// A snapshot of the template, which is copied in place of its present contents.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub snapshot: Option<tidewater_ownership::SnapshotName>,
    /// `thin`, which is the default, `thick` or `sparse`.
    #[serde(default, skip_serializing_if = "Provisioning::is_thin")]
    #[schema(value_type = String, required = false)]
    pub provisioning: Provisioning,
}

/// A request to make a disk of an existing image. The file is copied, unless it `is_moved`.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ImportDisk {
    /// A name that no other disk has.
    #[schema(value_type = String)]
    pub name: DiskName,
    /// An image on the host, by its absolute path.
    #[schema(value_type = String)]
    pub path: PathBuf,
    /// The host that has the image, and is to own the disk.
    #[schema(value_type = String)]
    pub host: HostName,
    /// Disks with one label are evacuated to one host, and hand over together.
    pub vm: Option<String>,
    /// Takes the file as raw, even if it looks like qcow2 or another image format.
    #[serde(default)]
    pub is_declared_raw: bool,
    /// Takes the file as qcow2, and converts it into a new image. The file is only read.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_qcow2: bool,
    /// Takes a raw file itself instead of a copy, so that it is gone from `path` afterwards.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_moved: bool,
}

/// A request to make a new disk from the standby or from an old copy of another disk.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RecoverDisk {
    /// The name of the new disk.
    #[schema(value_type = String)]
    pub new_name: DiskName,
    /// The host whose copy to use, instead of the standby's recovery point.
    #[schema(value_type = Option<String>)]
    pub from: Option<HostName>,
}

/// A request to grow a disk.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ResizeDisk {
    /// The new size: a multiple of 512, up to 64 TiB, and no less than the present size.
    pub size_bytes: u64,
}

/// A request to change whether a disk's copies take their space ahead of time.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ProvisionDisk {
    /// `thin`, `thick` or `sparse`.
    #[schema(value_type = String)]
    pub provisioning: Provisioning,
}

/// A request to give a disk a standby.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct AddStandby {
    /// The standby's host. If it is left out, the controller chooses one.
    #[schema(value_type = Option<String>)]
    pub to: Option<HostName>,
    /// Whether the guest waits for the standby's acknowledgements, so that the standby can be
    /// promoted without its owner.
    #[serde(default)]
    pub sync: bool,
}

/// The query of a request to verify a disk.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct VerifyOptions {
    /// Overwrite each block that differs with the owner's. Without this, no copy is changed.
    #[serde(default)]
    pub repair: bool,
}

/// The result of comparing a disk's replicas with its owner.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Verification {
    /// The disk that was verified.
    #[schema(value_type = String)]
    pub disk: DiskName,
    /// Whether no difference was found. It is also true if there was no replica to compare.
    pub equal: bool,
    /// `host`, `copy`, `bytes_compared` and `bytes_different`, for each replica. One that has yet to be sent some blocks also has `is_incomplete`.
    #[schema(value_type = Vec<Object>)]
    pub compared: Vec<crate::agent::Comparison>,
}
