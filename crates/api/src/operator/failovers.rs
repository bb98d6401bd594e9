//! The failover of a whole host.

use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use tidewater_ownership::{DiskName, HostName};
use utoipa::{IntoParams, ToSchema};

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
    /// Whether this only shows what a failover would do.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub dry_run: bool,
    /// How far the failover has got.
    pub state: FailoverState,
    /// The disks that their standbys have taken over.
    #[schema(value_type = Vec<String>)]
    pub promoted: Vec<DiskName>,
    /// What those disks may have lost. A dry run also lists the disks that only an accepted loss would bring back.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub losses: Vec<Loss>,
    /// The disks that stay on the host. The list is empty while the state is `promoting`, unless the failover is blocked.
    pub refused: Vec<RefusedDisk>,
    /// The disks whose guests on the host have been fenced, whichever host owns them.
    #[schema(value_type = Vec<String>)]
    pub fenced: Vec<DiskName>,
    /// The VMs whose machines libvirt had on the host, and whose disks have been failed over.
    pub vms: Vec<RestartedVm>,
    /// Set if the failover cannot end until a host returns or an operator acts, or has lasted a minute, and says why. A dry run sets
    /// it if a revert would keep guests out of a disk.
    pub blocked: Option<String>,
}

/// What a disk loses if its standby takes over without its owner.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Loss {
    /// The disk's name.
    #[schema(value_type = String)]
    pub disk: DiskName,
    /// It loses no write that is older than this. The figure grows until the failover, because a silent host may still be running.
    pub loss_seconds: u64,
    /// It loses the writes after this moment on its old owner's clock. That is the standby's recovery point, and does not change.
    #[schema(value_type = Option<String>, format = DateTime)]
    pub point_taken_at: Option<Timestamp>,
}

/// Lets standbys that may lack flushed writes take over from a host that is down.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct AcceptLoss {
    /// How old the oldest write may be that any disk loses.
    pub loss_seconds: u64,
}

/// The query of a failover's dry run.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct FailoverQuery {
    /// How old the oldest write may be that any disk loses, if a loss is to be accepted.
    pub loss_seconds: Option<u64>,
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
