//! What an agent and the controllers say to each other.
//!
//! Reports and orders are soft state, and go through the leading controller. Swaps and look-ups
//! go to the registry through any controller, so a handoff never waits for an election.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use tidewater_ownership::{
    AttachmentNumber, Attachments, Change, CopyId, CopyLocation, DiskId, DiskName, DiskRecord,
    DurableEpochs, Epoch, HostName, KeepReason, MoveId, MoveStats, OwnerEpoch, Position,
    Predecessors, ReplicaAhead,
};

use crate::OwnerWait;

/// Agents and controllers that disagree on this refuse each other.
pub const PROTOCOL_VERSION: u32 = 2;

/// Where a host keeps a copy, and the image's name in there unless it was imported.
pub fn copy_directory(data_directory: &Path, copy: CopyId) -> PathBuf {
    data_directory.join("copies").join(copy.to_string())
}

pub const IMAGE_FILE: &str = "image.raw";

/// What an agent was started with.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Registration {
    pub rack: String,
    /// `NAME:PORT`, for peers.
    pub peer_address: String,
    /// `NAME:PORT`, for guests.
    pub nbd_address: String,
    pub data_directory: PathBuf,
    pub uplink_bytes_per_second: Option<u64>,
}

/// A host's heartbeat: all its soft state. Sent every second, more often while it owns a disk
/// with a standby or a move, and at once when a move changes phase or an errand ends.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Report {
    pub protocol_version: u32,
    pub registration: Registration,
    /// Random, for each start of the agent.
    pub incarnation: u64,
    /// Rises within an incarnation. A report that was overtaken is ignored.
    pub number: u64,
    /// The last receipt's stamp, and how many microseconds after its arrival this was measured. That
    /// bounds the report's age on the controller's own clock, however long it was delayed.
    pub echo: Option<(MonotonicTimestamp, u64)>,
    /// The newest state of the registry that this host has ever seen, remembered through
    /// restarts. A registry that is behind it was restored from a backup.
    pub seen: RegistryMark,
    pub certificate_expires_at: Option<u64>,
    pub capacity_bytes: u64,
    pub free_bytes: u64,
    /// Guest connections to this host, by disk.
    pub guests: BTreeMap<DiskName, u32>,
    /// For each disk that this host owns, the other hosts that are forwarding a guest's requests.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub forwarders: BTreeMap<DiskName, Vec<HostName>>,
    /// The vhost-user-blk socket of each attached disk, or why there is none.
    #[serde(default)]
    pub sockets: BTreeMap<DiskName, Result<PathBuf, String>>,
    /// For each disk in `sockets`, the live attachment to this host that the agent has heard of.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub attachments: BTreeMap<DiskName, AttachmentNumber>,
    /// Guests' traffic to and from other hosts.
    pub forwarded_bytes_per_second: u64,
    /// The bytes a second that this host wants to send to each host for forwarded guests.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub forwarding_demand: BTreeMap<HostName, u64>,
    /// With the number of an earlier report, `copies` leaves out those that are as they were then.
    pub changed_since: Option<u64>,
    pub copies: Vec<CopyReport>,
    /// The moves that leave this host, and those that were completed in the last few seconds.
    pub moves: Vec<MoveReport>,
    /// The standbys of the disks that this host owns.
    pub standbys: Vec<StandbyReport>,
    /// For each standby on this host, the last [`Receipt::lag_bounds`] plus the time since then.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub lag_bounds: BTreeMap<CopyId, LagBound>,
    /// Repeated for as long as the orders list the errand.
    #[serde(rename = "errands")]
    pub host_tasks: Vec<(u64, Result<Verified, String>)>,
}

/// A moment on one controller's monotonic clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MonotonicTimestamp {
    pub clock: u64,
    pub micros: u64,
}

#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Serialize,
    Deserialize,
    utoipa::ToSchema,
)]
pub struct RegistryMark {
    /// Rises each time the registry is found to have been restored.
    pub generation: u64,
    pub revision: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Receipt {
    pub stamp: MonotonicTimestamp,
    /// The report was not taken, since the leader lacks the one that it builds on.
    pub wants_every_copy: bool,
    /// The registry's. The next report may be taken as all that the host has won in earlier ones.
    #[serde(default)]
    pub generation: u64,
    /// The lag of the standbys on this host, as their owners have reported it. The host keeps
    /// these for a later leader, which may not be able to reach those owners.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub lag_bounds: BTreeMap<CopyId, LagBound>,
}

/// An upper bound on a standby's lag, and the state of the standby for which it was measured.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct LagBound {
    /// The lag at the time of the message that carries this bound.
    pub seconds: f64,
    /// As in [`StandbyReport::open_id`].
    #[serde(rename = "opening")]
    pub open_id: u64,
    /// As in [`StandbyReport::durable`].
    pub durable: Position,
}

/// One for each copy on the host, and one for each that the orders expect and the host lacks.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CopyReport {
    pub disk: DiskId,
    pub name: DiskName,
    pub copy: CopyId,
    pub size_bytes: u64,
    pub imported_path: Option<PathBuf>,
    pub state: CopyState,
    #[serde(rename = "memory")]
    pub epochs: DurableEpochs,
    /// Survives power loss. Controllers keep the highest that they hear of, as its witness.
    pub durable: Position,
    /// Random, for each time that the copy is opened. Within one, `durable` never falls.
    #[serde(default)]
    #[serde(rename = "opening")]
    pub open_id: u64,
    pub allocated_bytes: u64,
    /// What the guest writes.
    pub write_bytes_per_second: u64,
    pub writes_per_second: u64,
    #[serde(default)]
    pub flushes_per_second: u64,
    /// For an incoming copy: how much its move's source had sent, up to the last frame that came.
    #[serde(default)]
    pub bytes_received: u64,
    /// A standby's newest point, as milliseconds of Unix time on the owner's clock. The time is a
    /// label for people, and is never used to work out a lag.
    pub point_taken_at: Option<u64>,
    /// As the record had it when this copy last opened. Only a restored registry needs telling.
    #[serde(rename = "unbroken_since")]
    pub no_loss_since: Option<Epoch>,
    /// The latest owner that the agent has heard of since it started, unless that is at the epoch
    /// which this copy has won. It too is for a restored registry.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub last_heard: Option<OwnerEpoch>,
    /// For an owner: the replicas that could have taken the disk from it without its knowledge.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[serde(rename = "rivals")]
    pub possible_owners: Vec<CopyLocation>,
    /// The earlier owners that this copy descends from. A restored registry keeps any other copy
    /// that has owned the disk and never handed it on.
    #[serde(default, skip_serializing_if = "Predecessors::is_empty")]
    pub predecessors: Predecessors,
    /// Whether the copy's files were copied or overwritten since it last won an epoch or took a
    /// stream. A standby may then be older than the record says.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub was_replaced: bool,
    /// Whether the copy waits for the verdict of a swap that would win it an epoch.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_claiming: bool,
    /// Why a registry has kept this copy, in case that registry has been lost.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub kept: Option<KeepReason>,
    /// Set while this copy is the owner, and must hear from another host before it serves.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub waiting: Option<OwnerWait>,
    /// The attachments that the copy has stored and enforces.
    #[serde(default, skip_serializing_if = "Attachments::is_unused")]
    pub attachments: Attachments,
    /// For a [`CopyState::Missing`] copy: its directory is not gone, but opening or making the copy
    /// failed, and `error` says why.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub cannot_open: bool,
    /// Set once this replica has refused an owner that lacks writes which the replica holds.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ahead_of_owner: Option<ReplicaAhead>,
    /// Why the copy can't do its part. For an unborn disk this is final: creation has failed.
    pub error: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CopyState {
    Serving,
    /// An owner that has yet to win its epoch, or is handing over.
    Closed,
    /// Incoming, or a standby.
    Replica,
    Stale,
    Quarantined,
    /// The directory is gone, or can't be read.
    Missing,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct MoveReport {
    pub disk: DiskId,
    pub id: MoveId,
    /// Tells this try from one that went to another destination.
    pub to: CopyId,
    pub phase: Phase,
    #[serde(rename = "tally")]
    pub move_stats: MoveStats,
    pub bytes_remaining: u64,
    pub copy_bytes_per_second: u64,
    pub dirty_bytes_per_second: u64,
    /// The share of the last second in which the guest was held back, from 0 to 1.
    pub throttled: f64,
    /// Copying is being slowed for guests that wait on the device at either end.
    #[serde(default)]
    pub is_yielding: bool,
    /// How long the destination has been unreachable or unable to take data.
    pub peer_silent_seconds: f64,
    /// The disk in equal slices, and how much of each is left to send, from 0 to 255.
    pub dirty_map: Vec<u8>,
    pub error: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Phase {
    Copying,
    Mirroring,
    Ready,
    Switching,
    /// The tally is final, and has the pause as the source measured it.
    HandedOver,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StandbyReport {
    pub disk: DiskId,
    pub copy: CopyId,
    /// The owner's.
    pub epoch: Epoch,
    /// Whether it has a point, if it has been reached since this owner started.
    pub seeded: Option<bool>,
    /// Connected, with no backlog. A sync standby is current only if the record lists it too.
    pub caught_up: bool,
    /// At the time of the report. `None` until this owner has had a point acknowledged, and again
    /// when it finds that the standby was rolled back.
    pub lag_seconds: Option<f64>,
    /// What the standby has said it holds durably: the owner is its witness too.
    pub durable: Position,
    /// The [`CopyReport::open_id`] in which it said that, and of which the lag was measured.
    #[serde(default)]
    #[serde(rename = "opening")]
    pub open_id: u64,
    pub bytes_per_second: u64,
    pub bytes_remaining: u64,
    pub error: Option<String>,
}

/// All that a host should be doing. An agent asks with the last `token` that it has, and is
/// answered once the orders differ from those, or after about 20 seconds.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Orders {
    pub token: u64,
    pub mark: RegistryMark,
    /// Every record that names a copy on this host, or is attached to it.
    pub records: Vec<DiskRecord>,
    /// The disks that this host reports a copy of, and of which only a tombstone is left.
    #[serde(default)]
    pub deleted: BTreeSet<DiskId>,
    /// The peer addresses of the hosts that those records name.
    pub peers: BTreeMap<HostName, String>,
    /// For each copy on this host, the highest position at which anyone has seen it; for an
    /// owner that includes its standbys' positions. A rise alone does not change the token.
    #[serde(rename = "witnessed")]
    pub high_water_marks: BTreeMap<CopyId, Position>,
    /// The owners on this host that the leader has heard at work, with no gap in its listening since.
    /// For these, `witnessed` is as recent as the last report that could be delivered. A change of
    /// this alone does not change the token.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub monitored: BTreeSet<CopyId>,
    /// The owners on this host that the leader has heard at work in its present term. The leader
    /// would know if the registry had gone back since. This does not change the token either.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    #[serde(rename = "vouched_for")]
    pub seen_this_term: BTreeSet<CopyId>,
    /// This host's share of its rack's uplink, and the peers that are behind it.
    pub rack_grant: Option<RackGrant>,
    #[serde(rename = "errands")]
    pub host_tasks: Vec<(u64, HostTask)>,
    pub revoked: Vec<crate::Revocation>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RackGrant {
    pub bytes_per_second: u64,
    pub other_racks: Vec<HostName>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum HostTask {
    /// For the owner: compare each replica with what it should hold.
    Verify(DiskId),
    /// Fails unless the host's file system allows this copy's image such a size.
    Fit { copy: CopyId, size_bytes: u64 },
    /// For an owner that reports [`CopyReport::waiting`]: stop waiting, and serve.
    ForceStart(CopyId),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Verified {
    pub compared: Vec<Comparison>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Comparison {
    pub host: HostName,
    pub bytes_compared: u64,
    /// These are sent again.
    pub bytes_different: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CasRequest {
    pub disk: DiskId,
    pub change: Change,
    /// As in [`Report::seen`].
    pub seen: RegistryMark,
    /// Hosts that this copy has mirrored to, and that may therefore have won an epoch which a
    /// restored registry knows nothing of.
    #[serde(rename = "rivals")]
    pub possible_owners: Vec<HostName>,
    /// The record from which this copy last learnt of a new replica. A registry with an older
    /// record has been rolled back, though its revision may have caught up through other changes.
    #[serde(default)]
    pub noted: RecordMark,
}

/// One version of a disk's record. Versions compare only within a generation.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecordMark {
    pub generation: u64,
    pub version: u64,
}

/// A verdict. When there is none to give (the registry is out of reach, or frozen after a
/// restore), the request fails instead, and the agent asks again.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CasResponse {
    pub won: bool,
    /// The record that the swap made, or the one that refused it.
    pub located: LocatedRecord,
}

/// A record as the registry has it now, and how to reach the hosts in it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LocatedRecord {
    pub mark: RegistryMark,
    pub record: DiskRecord,
    pub peers: BTreeMap<HostName, String>,
}
