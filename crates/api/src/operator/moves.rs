use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use tidewater_ownership::{DiskName, HostName, MoveId};
use utoipa::{IntoParams, ToSchema};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Move {
    #[schema(value_type = String)]
    pub id: MoveId,
    #[schema(value_type = String)]
    pub disk: DiskName,
    #[schema(value_type = String)]
    pub from: HostName,
    #[schema(value_type = String)]
    pub to: HostName,
    pub state: MoveState,
    pub passes: u64,
    /// All that the move has put on the wire, across restarts. It trails a little under way.
    pub bytes_sent: u64,
    pub bytes_remaining: u64,
    /// The figures are unknown and may be too low, because the leader has not heard from the source.
    #[serde(default)]
    pub is_unheard: bool,
    /// How long the guest waited for the handoff. 0 until then.
    pub pause_ms: f64,
    /// Why it failed, or what is in its way now.
    pub error: Option<String>,
    /// It stays `ready` until it is completed or aborted.
    pub held: bool,
    pub limit_bytes_per_second: Option<u64>,
    pub copy_bytes_per_second: u64,
    pub dirty_bytes_per_second: u64,
    /// The share of the last second in which the guest was held back, from 0 to 1.
    pub throttled: f64,
    /// At the present rates, if they converge.
    pub seconds_left: Option<f64>,
    /// What it is waiting for.
    pub waiting: Option<String>,
    pub vm: Option<String>,
    pub evacuation: Option<String>,
    #[schema(value_type = String, format = DateTime)]
    pub started_at: Timestamp,
    #[schema(value_type = Option<String>, format = DateTime)]
    pub ended_at: Option<Timestamp>,
    /// The disk in equal slices, and how much of each is left, from 0 to 255. Not in lists.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[schema(value_type = Vec<u32>)]
    pub dirty_map: Vec<u8>,
}

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, ToSchema,
)]
#[serde(rename_all = "snake_case")]
pub enum MoveState {
    Queued,
    Copying,
    Mirroring,
    Ready,
    Switching,
    Completed,
    Aborted,
    Failed,
}

impl MoveState {
    pub fn is_final(self) -> bool {
        matches!(self, Self::Completed | Self::Aborted | Self::Failed)
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct MoveFilter {
    #[param(value_type = Option<String>)]
    pub disk: Option<DiskName>,
    /// Only moves from or to this host.
    #[param(value_type = Option<String>)]
    pub host: Option<HostName>,
    pub evacuation: Option<String>,
    /// Only moves under way, or only those that have ended.
    pub active: Option<bool>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct StartMove {
    #[schema(value_type = String)]
    pub disk: DiskName,
    #[schema(value_type = Option<String>)]
    pub to: Option<HostName>,
    pub limit_bytes_per_second: Option<u64>,
    #[serde(default)]
    pub hold: bool,
    /// How long it may be without its peer before it fails. The default is 600.
    pub give_up_seconds: Option<u64>,
}
