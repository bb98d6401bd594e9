//! Hosts and racks.

use std::path::PathBuf;

use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use tidewater_ownership::{DriveId, HostName};
use tidewater_version::Version;
use utoipa::{IntoParams, ToSchema};

/// A machine that runs an agent.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Host {
    /// The name that the agent was started with.
    #[schema(value_type = String)]
    pub name: HostName,
    /// The rack that the host is in.
    pub rack: String,
    /// The labels that operators have given the host.
    #[serde(default, skip_serializing_if = "super::Labels::is_empty")]
    #[schema(value_type = std::collections::BTreeMap<String, String>)]
    pub labels: super::Labels,
    /// The release of the kernel that the host ran when it last reported to the present leader.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub kernel: Option<String>,
    /// When that kernel booted, by the host's own clock.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>, format = DateTime)]
    pub booted_at: Option<Timestamp>,
    /// Whether it has reported in the last 5 seconds.
    pub up: bool,
    /// Whether it is down because it was emptied and powered off, or is being patched.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_off_on_purpose: bool,
    /// The version that the agent last reported.
    #[schema(value_type = u32)]
    pub protocol_version: Version,
    /// Nothing is placed on a cordoned host.
    pub cordoned: bool,
    /// A host whose patch is still on trial takes only what is sent there by name.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub soaking: bool,
    /// Describes each of the host's drives and paths that is far slower than its peers.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub slow: Vec<String>,
    /// Whether the host has no owner, incoming copy or standby, and no guest is attached to it.
    pub safe_to_power_off: bool,
    /// What keeps the host from being powered off. Not in lists.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unsafe_reasons: Vec<String>,
    /// How many disks the host owns.
    pub disks: u64,
    /// How many standbys the host has.
    pub standbys: u64,
    /// How many disks are moving to the host.
    pub incoming: u64,
    /// How many VMs are on the host, wherever their disks are.
    #[serde(default)]
    pub vms: u64,
    /// How many connections guests have to the host.
    pub guests: u64,
    /// The size of the file system that holds the agent's data directory, or the sum over `drives`.
    pub capacity_bytes: u64,
    /// The free space there. A disk needs room on a single drive.
    pub free_bytes: u64,
    /// What that space is used for.
    #[serde(default, skip_serializing_if = "Space::is_unknown")]
    pub space: Space,
    /// The host's drives, as last reported. It is empty if the host has only its data directory.
    #[serde(default)]
    pub drives: Vec<Drive>,
    /// How fast the host may send to other hosts, if that was configured.
    pub uplink_bytes_per_second: Option<u64>,
    /// The `NAME:PORT` at which other agents reach the host.
    pub peer_address: String,
    /// The `NAME:PORT` of the host's NBD server.
    pub nbd_address: String,
    /// The age of the host's last report. There is none if it has not reported to the present
    /// leader.
    pub last_report_seconds: Option<f64>,
    /// When the agent's certificate expires.
    #[schema(value_type = Option<String>, format = DateTime)]
    pub certificate_expires_at: Option<Timestamp>,
}

/// The space of a drive, or of all of a host's, as the planner counts it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Space {
    /// What every file but the agent's reserve takes, other programs' too.
    pub used_bytes: u64,
    /// The part of that which stale copies give up when it is needed.
    pub reclaimable_bytes: u64,
    /// What moves, new standbys and new disks have yet to take.
    pub promised_bytes: u64,
    /// What the agent lets no incoming copy take.
    pub reserved_bytes: u64,
    /// What further copies may take, within the controller's `--fill-max`.
    pub room_bytes: u64,
    /// The sum of the sizes of the disks that have a live copy there.
    pub provisioned_bytes: u64,
}

impl Space {
    fn is_unknown(&self) -> bool {
        *self == Self::default()
    }
}

/// A directory that an agent was started with, or a drive that it lacks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Drive {
    /// The drive's id. There is none for a directory that the agent does not use as a drive.
    #[schema(value_type = Option<String>)]
    pub id: Option<DriveId>,
    /// Where the drive is, or was last seen.
    #[schema(value_type = String)]
    pub path: PathBuf,
    /// Whether the host is known to have this drive, and has not found it.
    pub is_missing: bool,
    /// Nothing is placed on a cordoned drive.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub cordoned: bool,
    /// How many copies are open on the drive.
    pub copies: u64,
    /// The size of the drive's file system, or zero if the drive takes no new copies.
    pub capacity_bytes: u64,
    /// The free space on that file system, or zero likewise.
    pub free_bytes: u64,
    /// What the drive's space is used for.
    #[serde(default, skip_serializing_if = "Space::is_unknown")]
    pub space: Space,
    /// Why the drive takes no new copies.
    pub problem: Option<String>,
}

/// A request to cordon or uncordon one drive.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct CordonDrive {
    /// A directory as `tidewater host drives` lists it, or a drive's id.
    pub drive: String,
    /// Whether nothing is to be placed there.
    pub cordoned: bool,
}

/// The request of `tidewater host retire-drive`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RetireDrive {
    /// The drive's id.
    #[schema(value_type = String)]
    pub drive: DriveId,
    /// Whether to retire it even if it may still work, and hold copies that disks need.
    #[serde(default)]
    pub force: bool,
}

/// The query that narrows a list of hosts.
#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct HostFilter {
    /// Only hosts in this rack.
    pub rack: Option<String>,
}

/// A group of hosts that share an uplink, and may fail together.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Rack {
    /// The name that the rack's agents were started with.
    pub name: String,
    /// What all its hosts together may send to other racks.
    pub uplink_bytes_per_second: Option<u64>,
    /// How many hosts the rack has.
    pub hosts: u64,
}

/// A request to set or lift a rate limit.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SetRate {
    /// The new limit, or `null` for none.
    pub bytes_per_second: Option<u64>,
}

/// The request of `tidewater host waive`.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Waive {
    /// The hosts that no disk is to wait for, until they are next heard.
    #[schema(value_type = Vec<String>)]
    pub hosts: Vec<HostName>,
    /// Whether to waive every host that is silent now, too.
    pub silent: bool,
}
