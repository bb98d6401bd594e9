//! The values that the command line prints with `--json`.
//!
//! They are declared here again, because the rig shares no code with the product. Each type has the
//! fields of the fixed interface, and keeps any further fields in `other`.

use std::path::PathBuf;

use serde::{Deserialize, Serialize};

/// Fields that the fixed interface doesn't name.
pub type Other = serde_json::Map<String, serde_json::Value>;

/// One entry of `host list`.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Host {
    /// The agent's `--name`.
    pub name: String,
    /// The agent's `--rack`.
    pub rack: String,
    /// Whether the controller has had a recent report from the host.
    pub up: bool,
    /// Any further fields.
    #[serde(flatten)]
    pub other: Other,
}

/// The output of `disk show`.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Disk {
    /// The name that the operator gave the disk.
    pub name: String,
    /// The size that guests see.
    pub size_bytes: u64,
    /// The number of the current period of ownership, which only rises.
    pub epoch: u64,
    /// The host whose copy accepts writes.
    pub owner: String,
    /// The NBD URI that follows the disk, through its owner.
    pub attach_uri: String,
    /// Every copy that the controller knows of, including the owner's.
    pub copies: Vec<DiskCopy>,
    /// The disk's standby, if it has one.
    pub standby: Option<Standby>,
    /// What the disk waits for, if it is not yet safe to serve.
    #[serde(default)]
    pub waiting: Option<Waiting>,
    /// Any further fields.
    #[serde(flatten)]
    pub other: Other,
}

impl Disk {
    /// The first copy that is listed on `host`.
    pub fn copy_on(&self, host: &str) -> Option<&DiskCopy> {
        self.copies.iter().find(|copy| copy.host == host)
    }
}

/// Why a disk is not served, and what an operator can choose from.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Waiting {
    /// The hosts that the disk must hear from.
    pub hosts: Vec<String>,
    /// Why it waits, in words for an operator.
    pub reason: String,
    /// The copies that `disk force-start --use` could start it with.
    #[serde(default)]
    pub candidates: Vec<Candidate>,
}

/// A copy that a waiting disk could be started with.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Candidate {
    /// The host that has the copy.
    pub host: String,
    /// The epoch that the copy is at.
    pub epoch: u64,
    /// How far the copy has come within that epoch.
    pub sequence: u64,
}

/// One host's copy of a disk.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct DiskCopy {
    /// The host that has the copy.
    pub host: String,
    /// What the copy is used for.
    pub role: CopyRole,
    /// The epoch that the copy is at.
    pub epoch: u64,
    /// The NBD URI of this copy alone.
    pub uri: String,
    /// The copy's raw sparse image on its host.
    pub path: PathBuf,
}

/// What a copy is used for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum CopyRole {
    /// It is the live disk, and the only copy that accepts writes.
    Owner,
    /// It is the destination of a move, and serves nothing yet.
    Incoming,
    /// It is kept current for a failover, and serves a read-only recovery point.
    Standby,
    /// It was left behind, and serves nothing.
    Stale,
}

/// The output of `move show`.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Move {
    /// The id by which commands refer to the move.
    pub id: String,
    /// The name of the disk that is moved.
    pub disk: String,
    /// The source host.
    pub from: String,
    /// The destination host. It is absent while a queued move has no destination yet.
    pub to: Option<String>,
    /// How far the move has come.
    pub state: MoveState,
    /// The number of passes that the move has made over the disk.
    pub passes: u64,
    /// The bytes that the move has put on the wire. It may fall back a little after a crash.
    pub bytes_sent: u64,
    /// The bytes that are still to be sent.
    pub bytes_remaining: u64,
    /// How long the guest was paused for the handoff, once that is known.
    pub pause_ms: Option<f64>,
    /// The latest error, if the move has had one.
    pub error: Option<String>,
    /// Any further fields.
    #[serde(flatten)]
    pub other: Other,
}

/// How far a move has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum MoveState {
    /// It has not begun to copy.
    Queued,
    /// The disk's existing data is being copied.
    Copying,
    /// The first pass is over, and the guest's writes are being sent.
    Mirroring,
    /// It is held, and waits for `move complete`.
    Ready,
    /// The handoff is under way.
    Switching,
    /// The destination owns the disk.
    Completed,
    /// It was called off, and the source still owns the disk.
    Aborted,
    /// It made no progress for the time of `--give-up`.
    Failed,
}

impl MoveState {
    /// Whether the move has ended, after which its state never changes.
    pub fn is_final(self) -> bool {
        matches!(self, Self::Completed | Self::Aborted | Self::Failed)
    }
}

/// The output of `evacuate`.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Evacuation {
    /// The id by which commands refer to the evacuation.
    pub id: String,
    /// The moves that empty the host or rack.
    pub moves: Vec<Move>,
    /// Any further fields.
    #[serde(flatten)]
    pub other: Other,
}

/// The state of a disk's standby.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Standby {
    /// The host that has the standby.
    pub host: String,
    /// Whether guests wait for the standby.
    pub mode: StandbyMode,
    /// Whether the standby has a recovery point, and is keeping up.
    pub state: StandbyState,
    /// An upper bound on how far the standby's recovery point is behind the disk.
    pub lag_seconds: f64,
    /// Any further fields.
    #[serde(flatten)]
    pub other: Other,
}

/// Whether guests wait for a standby.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum StandbyMode {
    /// Writes are acknowledged without waiting for the standby.
    Async,
    /// Writes wait for the standby while it is in sync.
    Sync,
}

/// How well a standby protects its disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum StandbyState {
    /// It has no recovery point to offer.
    Seeding,
    /// It has a recovery point, and is keeping up.
    Current,
    /// It has a recovery point, but is not keeping up.
    Behind,
}

/// One entry of `alerts`.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Alert {
    /// The kind of alert, such as `standby_lag`.
    pub kind: String,
    /// The disk that the alert is about, if it is about one.
    pub disk: Option<String>,
    /// When the alert began. The interface does not fix the format.
    pub since: serde_json::Value,
    /// What is wrong, in words for an operator.
    pub message: String,
    /// For `disk_waiting`, the command line that ends the wait.
    #[serde(default)]
    pub command: Option<String>,
}
