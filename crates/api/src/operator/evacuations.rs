//! Evacuations, which empty hosts so that they can be powered off.

use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use tidewater_ownership::{DiskName, HostName};
use utoipa::ToSchema;

use super::moves::Move;
use super::slowness::SharedBottleneck;
use super::vms::Vm;

/// An order to move every disk and standby off some hosts, and its progress.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Evacuation {
    /// The id by which the evacuation is shown, paused, resumed or cancelled.
    pub id: String,
    /// Whether the evacuation is under way, or how it ended.
    pub state: EvacuationState,
    /// Whether the evacuation only copies ahead, and has yet to be started. It may be paused as well.
    #[serde(default)]
    pub is_preparing: bool,
    /// Whether its moves stay `ready` until they are completed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub hold: Option<bool>,
    /// For a return, the id of the evacuation whose disks and standbys it brings back.
    #[serde(default)]
    pub returns: Option<String>,
    /// The VM, if this only moves one VM to the host in `hosts`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub vm: Option<String>,
    /// The VMs whose machines have yet to be migrated.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub vms_left: Vec<Vm>,
    /// The hosts that are to be emptied or, by a return, filled again.
    #[schema(value_type = Vec<String>)]
    pub hosts: Vec<HostName>,
    /// The drive's directory, if this empties only one drive of its host.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub drive: Option<String>,
    /// The latest move that it has made of each disk. It is empty in a list of evacuations.
    pub moves: Vec<Move>,
    /// The moves of other orders that it waits for. It is empty in a list of evacuations.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub other_moves: Vec<Move>,
    /// How many disks have yet to leave, even if the evacuation was cancelled or has failed.
    pub disks_left: u64,
    /// How many of its moves have completed. A leader of version 11 does not say.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub disks_moved: Option<u64>,
    /// How many standbys have yet to leave.
    pub standbys_left: u64,
    /// How much its moves have sent, including those that have failed or given way.
    pub bytes_sent: u64,
    /// How much data its new standbys have been given. Less may have been sent, because of compression or an old
    /// copy. It is not known if the evacuation ended before the cluster had version 10.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub bytes_seeded: Option<u64>,
    /// How much is left to send at most, for its moves and for the standbys that replace those on its hosts.
    pub bytes_remaining: u64,
    /// Whether some source has not reported to the leader, so that more may have been sent and less may be left.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_unheard: bool,
    /// An estimate of the time left. Before the evacuation is started, this is how long it would take
    /// if it were started now. There is none until the links' rates are known, and none while the evacuation is
    /// paused or something is blocked or out of contact. The migrations of VMs are not included.
    pub seconds_left: Option<f64>,
    /// What limits its moves and its new standbys, with the most important first.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub limited_by: Vec<SharedBottleneck>,
    /// What has no move or replacement under way, and why.
    pub blocked: Vec<Blocked>,
    /// Once the evacuation has completed, what still keeps each of its cordoned hosts from being
    /// powered off. Hosts that are safe are left out. It is empty in a list of evacuations.
    #[serde(default)]
    pub unsafe_hosts: Vec<UnsafeHost>,
    /// When the evacuation was ordered.
    #[schema(value_type = String, format = DateTime)]
    pub started_at: Timestamp,
    /// When the evacuation ended.
    #[schema(value_type = Option<String>, format = DateTime)]
    pub ended_at: Option<Timestamp>,
    /// Why the evacuation failed.
    pub error: Option<String>,
}

/// Whether an evacuation is under way, or how it ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum EvacuationState {
    /// A dry run: nothing was changed.
    Planned,
    /// Moves are admitted as the links have room for them.
    Running,
    /// No more moves are admitted. Those that were carry on.
    Paused,
    /// Every disk and standby has left.
    Completed,
    /// An operator ended the evacuation, and its moves were aborted.
    Cancelled,
    /// All else has left, but some disks stay because an operator aborted their moves.
    Failed,
    /// The evacuation copies ahead, and has yet to copy every disk and standby once.
    Preparing,
    /// Every disk and standby has been copied once, and the copies are kept near until the
    /// evacuation is started. A new disk makes it `preparing` again.
    Prepared,
}

impl EvacuationState {
    /// Whether the state can no longer change.
    pub fn is_final(self) -> bool {
        !matches!(
            self,
            Self::Running | Self::Paused | Self::Preparing | Self::Prepared
        )
    }
}

/// A disk, or its standby, that an evacuation cannot move now.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Blocked {
    /// The disk's name.
    #[schema(value_type = String)]
    pub disk: DiskName,
    /// What is in the way.
    pub reason: String,
}

/// A host that an evacuation has emptied, but that must not be powered off yet.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct UnsafeHost {
    /// The host's name.
    #[schema(value_type = String)]
    pub host: HostName,
    /// What is in the way.
    pub reasons: Vec<String>,
}

/// A request to evacuate hosts.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct StartEvacuation {
    /// The hosts to empty.
    #[schema(value_type = Vec<String>)]
    pub hosts: Vec<HostName>,
    /// The racks whose hosts are to be emptied as well.
    pub racks: Vec<String>,
    /// The only hosts that disks, standbys and machines may go to, cordoned or not. By default any open host may.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    #[schema(value_type = Vec<String>)]
    pub to: Vec<HostName>,
    /// Only shows the plan.
    pub dry_run: bool,
    /// Each move stays `ready` until it is completed or aborted, for orchestrators.
    pub hold: bool,
    /// Turns admission off, so that every move copies at the same time.
    pub all_at_once: bool,
    /// How long each move may be without its peer before it fails. The default is 600.
    pub give_up_seconds: Option<u64>,
    /// Only copies ahead, at the lowest priority. Nothing is cordoned or handed over until the
    /// evacuation is started.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub prepare: bool,
    /// Empties and cordons only this drive of the one host. It is a directory as `tidewater host drives` lists
    /// it, or a drive's id.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub drive: Option<String>,
}

/// A request to bring back what an evacuation took away.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct ReturnEvacuation {
    /// Each move stays `ready` until it is completed or aborted, for orchestrators.
    pub hold: bool,
}
