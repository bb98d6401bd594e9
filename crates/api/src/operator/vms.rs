//! VMs. A VM is the disks that share a label, and the machine of that name that uses them.

use serde::{Deserialize, Serialize};
use tidewater_ownership::{DiskName, HostName};
use utoipa::{IntoParams, ToSchema};

use super::{Apart, Labels, RecoveredFrom, VmProtection};

/// The disks that share a label, and the machine of that name that uses them.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Vm {
    /// The label of the disks, which is also the name of the libvirt domain.
    pub name: String,
    /// The host on which the machine runs. Without libvirt, this is the host that the disks are
    /// attached to, and there is none if they are not attached.
    #[schema(value_type = Option<String>)]
    pub host: Option<HostName>,
    /// The VM's disks, ordered by name.
    #[schema(value_type = Vec<String>)]
    pub disks: Vec<DiskName>,
    /// The hosts that own those disks.
    #[schema(value_type = Vec<String>)]
    pub disk_hosts: Vec<HostName>,
    /// The sum of the disks' sizes.
    pub size_bytes: u64,
    /// The group whose other members the VM is kept away from.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub apart: Option<Apart>,
    /// The labels that its hosts must have.
    #[serde(default, skip_serializing_if = "Labels::is_empty")]
    #[schema(value_type = std::collections::BTreeMap<String, String>)]
    pub require: Labels,
    /// How it breaks one of those rules where it is now, and what mends that.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub broken_rule: Option<String>,
    /// How the VM's standbys are doing, if it is protected as a unit.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub protection: Option<VmProtection>,
    /// In the response to a recovery, the point that the VM was made from.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub recovered_from: Option<RecoveredFrom>,
    /// The machine, if libvirt has a domain of this name.
    pub machine: Option<Machine>,
    /// The id of the evacuation that is moving this VM alone, as `vm move` starts it.
    pub moving: Option<String>,
    /// The latest `vm adopt` of the VM. One that has completed is shown until the VM next boots.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub adoption: Option<Adoption>,
}

/// The libvirt domain of a VM.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Machine {
    /// What the machine is doing.
    pub state: MachineState,
    /// The memory that it has while it runs.
    pub memory_bytes: u64,
    /// The destination of the migration that is under way.
    #[schema(value_type = Option<String>)]
    pub migrating_to: Option<HostName>,
    /// How far the migration has got, or what the machine is waiting for.
    pub note: Option<String>,
    /// Why the latest attempt to migrate or restart the machine failed.
    pub error: Option<String>,
    /// Whether the registry has the domain's definition, without which a failover cannot restart it.
    pub has_definition: bool,
}

/// What a VM's machine is doing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum MachineState {
    /// The guest runs.
    Running,
    /// The guest is paused.
    Paused,
    /// The domain is only defined.
    ShutOff,
    /// The machine is on its way to another host.
    Migrating,
    /// The machine is being defined and started on a new host, because its old one has failed.
    Restarting,
    /// The libvirt service on its host does not report.
    Unknown,
    /// libvirt no longer has the domain. The registry keeps its definition while the VM has disks.
    Undefined,
}

/// A request to move a VM's disks and its machine to one host.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct MoveVm {
    /// The destination. If it is left out, the controller chooses one.
    #[schema(value_type = Option<String>)]
    pub to: Option<HostName>,
    /// How long a disk's move may be without its peer before it fails. The default is 600.
    pub give_up_seconds: Option<u64>,
}

/// A request to take over the disks of a running libvirt domain.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct AdoptVm {
    /// The host that runs the domain.
    #[schema(value_type = String)]
    pub host: HostName,
}

/// The taking over of a running domain's disks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Adoption {
    /// Whether it has ended.
    pub state: AdoptionState,
    /// How far it has got, why it has failed, or what the operator must know now that it has completed.
    pub note: Option<String>,
}

/// Whether an adoption has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum AdoptionState {
    /// The disks are being copied.
    Running,
    /// The domain and its stored definition use the copies.
    Completed,
    /// It has failed or was cancelled. The domain keeps the originals that it had not switched from.
    Failed,
}

/// A request to say which VM a disk belongs to.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SetVm {
    /// The label, or `null` to take the disk out of its VM.
    pub vm: Option<String>,
}

/// A request to restart the machine of a VM whose host has failed.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RestartVm {
    /// The machine's new host.
    #[schema(value_type = String)]
    pub host: HostName,
}

/// The query that narrows a list of VMs.
#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct VmFilter {
    /// Only VMs whose machines are on this host.
    #[param(value_type = Option<String>)]
    pub host: Option<HostName>,
    /// Only names that start with this.
    pub prefix: Option<String>,
    /// Whether `prefix` matches capital and small letters alike.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub any_case: Option<bool>,
}
