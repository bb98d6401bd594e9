//! VMs. A VM is the disks that share a label, and the machine of that name that uses them.

use serde::{Deserialize, Serialize};
use tidewater_ownership::{DiskName, HostName};
use utoipa::ToSchema;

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
}

/// A request to say which VM a disk belongs to.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SetVm {
    /// The label, or `null` to take the disk out of its VM.
    pub vm: Option<String>,
}
