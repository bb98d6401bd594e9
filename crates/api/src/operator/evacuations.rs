use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use tidewater_ownership::{DiskName, HostName};
use utoipa::ToSchema;

use super::moves::Move;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Evacuation {
    pub id: String,
    pub state: EvacuationState,
    #[schema(value_type = Vec<String>)]
    pub hosts: Vec<HostName>,
    /// The latest move of each disk. Not in lists.
    pub moves: Vec<Move>,
    /// The disks and standbys that have yet to leave, even if it was cancelled or has failed.
    pub disks_left: u64,
    pub standbys_left: u64,
    pub bytes_sent: u64,
    pub bytes_remaining: u64,
    /// Unknown until the links' rates are.
    pub seconds_left: Option<f64>,
    /// What has no move or replacement under way, and why.
    pub blocked: Vec<Blocked>,
    #[schema(value_type = String, format = DateTime)]
    pub started_at: Timestamp,
    #[schema(value_type = Option<String>, format = DateTime)]
    pub ended_at: Option<Timestamp>,
    pub error: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum EvacuationState {
    /// A dry run: nothing was changed.
    Planned,
    Running,
    /// No more moves are admitted. Those that were carry on.
    Paused,
    /// Every disk and standby has left.
    Completed,
    Cancelled,
    /// All else has left, but some disks stay because an operator aborted their moves.
    Failed,
}

impl EvacuationState {
    pub fn is_final(self) -> bool {
        !matches!(self, Self::Running | Self::Paused)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Blocked {
    #[schema(value_type = String)]
    pub disk: DiskName,
    pub reason: String,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(default)]
pub struct StartEvacuation {
    #[schema(value_type = Vec<String>)]
    pub hosts: Vec<HostName>,
    pub racks: Vec<String>,
    /// Only shows the plan.
    pub dry_run: bool,
    /// Each move stays `ready` until it is completed or aborted, for orchestrators.
    pub hold: bool,
    /// Turns admission off, so that every move copies at the same time.
    pub all_at_once: bool,
    pub give_up_seconds: Option<u64>,
}
