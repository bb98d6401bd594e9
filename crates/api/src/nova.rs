//! The protocol between the controllers and the *bridge*, which speaks to OpenStack's Nova for them.
//!
//! About once a second the bridge sends the leader a [`NovaReport`], and gets [`NovaOrders`] back. The orders say
//! what the leader knows already, so neither side needs any history.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tidewater_ownership::{DiskName, HostName};

use crate::agent::MonotonicTimestamp;
use crate::libvirt::{DomainState, PrerequisiteId, TaskId};

/// What the leader has yet to learn about the cloud. Hosts have Nova's names, which need not be valid in Tidewater.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct NovaReport {
    /// Hosts that differ from [`NovaOrders::digests`]. One that Nova no longer has is `None`.
    pub hosts: BTreeMap<String, Option<NovaHost>>,
    /// How many hosts Nova has, once no further one differs. By that a new leader sees that it lacks some.
    pub hosts_in_all: Option<usize>,
    /// The migrations that Nova is done with, each with the reason if it has failed.
    pub ended: BTreeMap<TaskId, Option<String>>,
    /// The [`NovaOrders::stamp`] that the bridge had when it last began to ask Nova. A bridge of version 10 does not say.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub surveyed_after: Option<MonotonicTimestamp>,
}

/// A compute host.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct NovaHost {
    /// Changes whenever any other field does.
    pub digest: String,
    /// Whether Nova counts its nova-compute as up, which it does for a minute after the last heartbeat.
    pub is_up: bool,
    /// Changes with each heartbeat. It is reported only for [`NovaOrders::closed`] hosts.
    pub heartbeat: Option<String>,
    /// Who has disabled the host, if anybody has.
    pub disabled_by: Option<Disabler>,
    /// The memory that Placement has yet to give out.
    pub free_memory_bytes: u64,
    /// The same for virtual processors.
    pub free_vcpus: u32,
    /// Those of all servers' [`NovaServer::prerequisites`] that the host lacks.
    pub unmet: BTreeSet<PrerequisiteId>,
    /// Every server on the host, by its id, which is also the VM label of its volumes.
    pub servers: BTreeMap<String, NovaServer>,
}

/// Who has disabled a compute host.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Disabler {
    /// The bridge, which enables the host again once that is open.
    Tidewater,
    /// Anybody else. The bridge leaves such a host as it is.
    Operator,
}

/// One of Nova's VMs.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NovaServer {
    /// Whether its guest runs, or is about to.
    pub state: DomainState,
    /// What Nova is doing with it.
    pub task: Option<String>,
    /// The memory that Placement sets aside for it, even while it is shut off.
    pub memory_bytes: u64,
    /// The same for virtual processors.
    pub vcpus: u32,
    /// Why Nova cannot migrate it to any host, and what an operator can do about that.
    pub tie: Option<String>,
    /// The zone and the traits that its host must have, each with its description.
    pub prerequisites: BTreeMap<PrerequisiteId, String>,
    /// Further hosts that it cannot go to, each with a clause that follows the host's name.
    pub barred: BTreeMap<String, String>,
    /// The id of the server group whose members must each have a host of their own.
    pub group: Option<String>,
    /// The other members of that group, with their hosts.
    pub peers: BTreeMap<String, String>,
}

/// All that the bridge should be doing.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct NovaOrders {
    /// When the leader gave these orders.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub stamp: Option<MonotonicTimestamp>,
    /// Whether Nova is to be asked at once, because somebody waits to hear that a host is safe to power off.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_survey_due: bool,
    /// The [`NovaHost::digest`] of each host that the leader knows.
    pub digests: BTreeMap<String, String>,
    /// The hosts that are to be disabled.
    pub closed: BTreeSet<HostName>,
    /// The migrations to carry out. Each is listed until it has been reported as ended.
    pub migrations: BTreeMap<TaskId, NovaMigration>,
}

/// An order to have Nova migrate a server: live if it runs, and cold if it is shut off.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NovaMigration {
    /// The server's id.
    pub server: String,
    /// The migration fails if the server is found on any host but this and `to`.
    pub from: HostName,
    /// The destination, which Nova's scheduler may refuse.
    pub to: HostName,
    /// Whether the migration is not to be begun any more, and is to be aborted if Nova still can.
    pub is_called_off: bool,
}

/// What one back end of cinder-volume has found in a comparison of its volumes with their disks.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct CinderReport {
    /// The back end's name in Cinder.
    pub backend: String,
    /// The disks that it has failed to mend, each with the reason.
    pub problems: BTreeMap<DiskName, String>,
}
