//! What the command line prints with `--json`: the fixed fields, and in `other` the rest.

use std::path::PathBuf;

use serde::{Deserialize, Serialize};

/// Fields that the fixed interface doesn't name.
pub type Other = serde_json::Map<String, serde_json::Value>;

#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Host {
    pub name: String,
    pub rack: String,
    pub up: bool,
    #[serde(flatten)]
    pub other: Other,
}

#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Disk {
    pub name: String,
    pub size_bytes: u64,
    pub epoch: u64,
    pub owner: String,
    pub attach_uri: String,
    pub copies: Vec<DiskCopy>,
    pub standby: Option<Standby>,
    #[serde(flatten)]
    pub other: Other,
}

impl Disk {
    pub fn copy_on(&self, host: &str) -> Option<&DiskCopy> {
        self.copies.iter().find(|copy| copy.host == host)
    }
}

#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct DiskCopy {
    pub host: String,
    pub role: CopyRole,
    pub epoch: u64,
    pub uri: String,
    pub path: PathBuf,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum CopyRole {
    Owner,
    Incoming,
    Standby,
    Stale,
}

#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Move {
    pub id: String,
    pub disk: String,
    pub from: String,
    /// Absent while a queued move has no destination yet.
    pub to: Option<String>,
    pub state: MoveState,
    pub passes: u64,
    pub bytes_sent: u64,
    pub bytes_remaining: u64,
    pub pause_ms: Option<f64>,
    pub error: Option<String>,
    #[serde(flatten)]
    pub other: Other,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize, Serialize)]
#[serde(rename_all = "lowercase")]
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

#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Evacuation {
    pub id: String,
    pub moves: Vec<Move>,
    #[serde(flatten)]
    pub other: Other,
}

#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Standby {
    pub host: String,
    pub mode: StandbyMode,
    pub state: StandbyState,
    pub lag_seconds: f64,
    #[serde(flatten)]
    pub other: Other,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum StandbyMode {
    Async,
    Sync,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum StandbyState {
    Seeding,
    Current,
    Behind,
}

#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Alert {
    pub kind: String,
    pub disk: Option<String>,
    pub since: serde_json::Value,
    pub message: String,
}
