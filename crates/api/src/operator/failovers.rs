//! The failover of a whole host.

use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use tidewater_ownership::{DiskName, HostName};
use utoipa::ToSchema;

/// The latest failover of a host, and where the host's disks stand now.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Failover {
    /// The host that has failed.
    #[schema(value_type = String)]
    pub host: HostName,
    /// Whether the controllers began the failover, because the host was silent.
    pub is_automatic: bool,
    /// When the failover was ordered.
    #[schema(value_type = String, format = DateTime)]
    pub ordered_at: Timestamp,
    /// How far the failover has got.
    pub state: FailoverState,
    /// The disks that their standbys have taken over.
    #[schema(value_type = Vec<String>)]
    pub promoted: Vec<DiskName>,
    /// The disks that stay on the host. The list is empty while the state is `promoting`.
    pub refused: Vec<RefusedDisk>,
    /// The disks whose guests on the host have been fenced, whichever host owns them.
    #[schema(value_type = Vec<String>)]
    pub fenced: Vec<DiskName>,
    /// The VMs whose machines libvirt had on the host, and whose disks have been failed over.
    pub vms: Vec<RestartedVm>,
    /// Set if the failover cannot end until a host returns or an operator acts, and says why.
    pub blocked: Option<String>,
}

/// How far a failover has got.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum FailoverState {
    /// Some disks are being promoted, or some fences are not yet enforced.
    Promoting,
    /// The disks are done, and some VMs are being started on their new hosts.
    Restarting,
    /// Nothing is left to do.
    Ended,
}

/// A disk that a failover has left where it was.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RefusedDisk {
    /// The disk's name.
    #[schema(value_type = String)]
    pub disk: DiskName,
    /// Why the disk was not promoted, and what to do next.
    pub reason: String,
}

/// A VM whose machine a failover has taken from its host.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RestartedVm {
    /// The VM's name.
    pub vm: String,
    /// The machine's new host, if one was found.
    #[schema(value_type = Option<String>)]
    pub host: Option<HostName>,
    /// Whether the machine is defined there, and has been started if it was running.
    pub is_done: bool,
    /// Why it is not, and what to do next. It is not set while the first attempt is under way.
    pub error: Option<String>,
}
