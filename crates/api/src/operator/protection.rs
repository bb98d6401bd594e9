//! VMs that are protected as a unit, whose standbys are on one host and have points in common.

use serde::{Deserialize, Serialize};
use tidewater_ownership::{DiskName, HostName, Mode};
use utoipa::ToSchema;

use super::StandbyState;

/// How the standbys of a VM are doing, taken together.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct VmProtection {
    /// The host that has the standbys, or is getting them. There is none if they have all been lost.
    #[schema(value_type = Option<String>)]
    pub host: Option<HostName>,
    /// `sync` if the guest waits for the standbys, and otherwise `async`.
    #[schema(value_type = String)]
    pub mode: Mode,
    /// The worst state of any of them. It is `seeding` until they have a point in common.
    pub state: StandbyState,
    /// An upper bound on the age of that point.
    pub lag_seconds: f64,
    /// The VM's disks that are no part of the unit. Protecting the VM again adds them.
    #[schema(value_type = Vec<String>)]
    pub unprotected_disks: Vec<DiskName>,
}

/// A request to make a new VM's disks from the common point of another's standbys.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RecoverVm {
    /// The label of the new disks. Each is named after it, a hyphen, and the disk that it is made from.
    #[schema(value_type = String)]
    pub new_name: DiskName,
    /// Whether to go on without the disks that have no part in the common point.
    #[serde(default)]
    pub partial: bool,
}
