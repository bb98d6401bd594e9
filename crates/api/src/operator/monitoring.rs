use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use tidewater_ownership::{DiskName, HostName, MoveId};
use utoipa::{IntoParams, ToSchema};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Alert {
    pub kind: AlertKind,
    #[schema(value_type = Option<String>)]
    pub disk: Option<DiskName>,
    #[schema(value_type = Option<String>)]
    pub host: Option<HostName>,
    #[schema(value_type = String, format = DateTime)]
    pub since: Timestamp,
    pub message: String,
}

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, ToSchema,
)]
#[serde(rename_all = "snake_case")]
pub enum AlertKind {
    StandbyLag,
    /// A standby that had a point has lost it.
    StandbyReseeding,
    StandbyError,
    CopyQuarantined,
    CopyMissing,
    /// A restored registry names an owner that can never serve again.
    CopyStale,
    CopyError,
    HostDown,
    MoveStuck,
    CertificateExpiry,
    RegistryFrozen,
}

impl AlertKind {
    pub const ALL: [Self; 11] = [
        Self::StandbyLag,
        Self::StandbyReseeding,
        Self::StandbyError,
        Self::CopyQuarantined,
        Self::CopyMissing,
        Self::CopyStale,
        Self::CopyError,
        Self::HostDown,
        Self::MoveStuck,
        Self::CertificateExpiry,
        Self::RegistryFrozen,
    ];
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Event {
    #[schema(value_type = String, format = DateTime)]
    pub at: Timestamp,
    pub kind: EventKind,
    /// What the subject has become, such as `ready`, `down` or `firing`.
    pub state: String,
    #[schema(value_type = Option<String>)]
    pub disk: Option<DiskName>,
    #[schema(value_type = Option<String>)]
    pub host: Option<HostName>,
    #[serde(rename = "move")]
    #[schema(value_type = Option<String>)]
    pub move_id: Option<MoveId>,
    pub vm: Option<String>,
    pub evacuation: Option<String>,
    pub message: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum EventKind {
    Disk,
    Move,
    Evacuation,
    Host,
    Alert,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Events {
    pub events: Vec<Event>,
    /// The `after` for the next request.
    pub cursor: String,
    /// Some events are lost, since the reader fell behind or the leader changed: list again.
    pub missed: bool,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct EventCursor {
    /// Without it, the answer comes at once, with a cursor for the present.
    pub after: Option<String>,
}

/// The cluster at a glance.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Status {
    pub leader: String,
    /// Rises each time the registry is found to have been restored.
    pub generation: u64,
    pub revision: u64,
    /// After a restore: the hosts whose disks are frozen until they report.
    #[schema(value_type = Vec<String>)]
    pub awaited_hosts: Vec<HostName>,
    pub hosts: u64,
    pub hosts_up: u64,
    pub disks: u64,
    pub standbys: u64,
    pub moves: u64,
    pub alerts: u64,
}
