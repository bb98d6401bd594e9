//! The registry's entry for the failover of a host. `failover` describes its stages.

use std::collections::{BTreeMap, BTreeSet};

use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use tidewater_ownership::{DiskId, HostName, MoveId};

/// The latest order to fail a host over, and what has been done about it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FailoverEntry {
    /// Tells this order from the host's earlier ones.
    pub id: uuid::Uuid,
    pub is_automatic: bool,
    pub ordered_at: Timestamp,
    /// How many seconds of writes each disk may lose, if the operator accepts any loss.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub loss_seconds_max: Option<u64>,
    /// Until every disk has been accepted or refused, the generation in which the order was given. An
    /// order from another generation may come from a backup, so it accepts no further disks.
    pub choosing_in: Option<u64>,
    pub groups: Vec<FailoverGroup>,
}

/// Disks that fail over together. They are the disks of one VM, or one disk that belongs to no VM.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FailoverGroup {
    pub vm: Option<String>,
    pub disks: BTreeSet<DiskId>,
    /// The disks that the failed host owned, each with its promotion.
    pub promotions: BTreeMap<DiskId, MoveId>,
    /// The disks that were started from their standbys instead, each with what it may have lost.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub losses: BTreeMap<DiskId, LostWrites>,
    /// The disks that were attached to the failed host.
    pub attached: BTreeSet<DiskId>,
    pub stage: FailoverStage,
    /// The host on which the VM's machine was told to restart, or why there was none. It is not set if
    /// libvirt had no such machine on the failed host.
    pub restart: Option<Result<HostName, String>>,
}

/// What a disk loses if its standby takes over alone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LostWrites {
    /// No write is lost that is older than this.
    pub seconds: u64,
    /// When the standby's recovery point was taken, by the owner's clock.
    pub point_taken_at: Option<Timestamp>,
}

/// How far one group has got.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FailoverStage {
    /// The promotions are held until every standby is ready, and the guest is not fenced yet.
    Preparing,
    /// The guest is fenced, and the standbys may take the disks.
    Promoting,
    /// Every disk is served elsewhere, its owner enforces the fence, and any machine has a new host.
    Done,
    /// Some promotion did not complete, for this reason.
    Failed(String),
}

impl FailoverEntry {
    /// Whether the leader has more to do for this order.
    pub fn is_active(&self) -> bool {
        self.choosing_in.is_some() || self.groups.iter().any(FailoverGroup::is_active)
    }

    /// The group that includes `disk`, if the order has accepted that disk.
    pub fn group_of(&self, disk: DiskId) -> Option<&FailoverGroup> {
        self.groups.iter().find(|group| group.disks.contains(&disk))
    }
}

impl FailoverGroup {
    pub fn is_active(&self) -> bool {
        !matches!(self.stage, FailoverStage::Done | FailoverStage::Failed(_))
    }
}
