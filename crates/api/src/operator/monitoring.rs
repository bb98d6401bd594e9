//! Alerts, events and the summary of a cluster.

use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use tidewater_ownership::{DiskName, HostName, MoveId};
use utoipa::{IntoParams, ToSchema};

/// A problem that needs an operator's attention. It fires for as long as the problem lasts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Alert {
    /// What the alert is about.
    pub kind: AlertKind,
    /// The disk that is affected, if there is one.
    #[schema(value_type = Option<String>)]
    pub disk: Option<DiskName>,
    /// The host that is affected, if there is one.
    #[schema(value_type = Option<String>)]
    pub host: Option<HostName>,
    /// When the alert began to fire.
    #[schema(value_type = String, format = DateTime)]
    pub since: Timestamp,
    /// The problem, for a person to read.
    pub message: String,
    /// For `disk_waiting`, the command that ends the wait.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub command: Option<String>,
    /// Whether a rollout has caused it on purpose, so that nobody need be paged.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_planned: bool,
}

/// What an alert is about. Lists of alerts follow the order of these kinds, in which a cause
/// comes before its effects.
// Declare a new kind below everything that can cause it and above everything that it can cause,
// and put it at the same place in `ALL`.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, ToSchema,
)]
#[serde(rename_all = "snake_case")]
pub enum AlertKind {
    // Trouble with a whole host.
    /// A certificate expires within 30 days. Once it has expired, its host appears to be down.
    CertificateExpiry,
    /// A host's file system is full, so guests' writes that need new space fail.
    HostFull,
    /// Less than a tenth of a host's file system is free.
    HostSpaceLow,
    /// A host's patch has failed, or the host was not back in time. It has been cordoned.
    PatchFailed,
    /// Most hosts of a rack, or many of the fleet, have stopped reporting together, so their standbys' lag is unknown.
    HostsSilent,
    /// A host has stopped reporting.
    HostDown,
    /// So many hosts are silent that none of them is failed over automatically.
    FailoverHeldBack,
    /// One of a host's drives is missing or has failed, or a `--drive` cannot be used.
    DriveUnavailable,
    /// One of a host's drives works, but far more slowly than its peers.
    DriveSlow,
    /// The network between a host and others loses packets, or carries far less than it should.
    PathSlow,

    // Trouble with the registry.
    /// A member of etcd is down or has no quorum, or the embedded store's file cannot be written.
    RegistryUnhealthy,
    /// The registry has gone back to a time before a revocation, so the controllers accept that certificate again.
    RevocationLost,

    // Trouble with one copy of a disk.
    /// A copy that a disk needs is gone from its host.
    CopyMissing,
    /// A copy came back older than it was, and is not trusted.
    CopyQuarantined,
    /// A restored registry names an owner that can never serve again.
    CopyStale,
    /// A copy cannot be opened, or the storage of an owner's or an incoming copy has failed.
    CopyError,
    /// A disk is not safe to serve until a silent host answers, or an operator chooses a copy.
    DiskWaiting,
    /// A retired copy may hold flushed writes that no other copy has, and waits for an operator.
    CopyKept,
    /// `disk verify` or a scrub found that a replica differs from its owner.
    CopyDiffers,

    // What the trouble above does to guests, standbys and moves.
    /// A guest gets only errors, because it was fenced or its unflushed writes may have been lost.
    GuestFailing,
    /// A guest hangs, because its host cannot reach the disk's owner although both are up.
    OwnerUnreachable,
    /// A disk has no standby any more, or no host can take over from a standby that is out of service.
    StandbyLost,
    /// A standby that had a recovery point has lost it.
    StandbyReseeding,
    /// The stream to a standby keeps failing.
    StandbyError,
    /// A standby may be more than 5 seconds behind its owner.
    StandbyLag,
    /// A move has been without contact, or has come no closer to its end, for a minute.
    MoveStuck,
    /// A VM's migrations or restarts keep failing, or its host's libvirt service does not report.
    VmStuck,
    /// A guest's requests wait for a handover that has not come.
    HandoverPending,
    /// A rollout has stopped itself, and waits for an operator.
    RolloutHalted,
    /// A rollout has been unable to get on with a host for half an hour.
    RolloutStuck,

    // Risks that have not done any harm yet.
    /// A standby is in its owner's rack, although the cluster has another rack.
    StandbySharesRack,
    /// A VM is beside another member of its group, or on a host that lacks a label which it requires.
    RuleBroken,
    /// The sizes of a host's disks add up to many times its space.
    HostOvercommitted,
    /// A disk is still attached to a host that its guest has left, or never reached.
    AttachmentLeftBehind,
    /// A disk is not as Cinder records its volume, and cinder-volume cannot mend that.
    VolumeUnmended,
    /// A copy is still in the file that an earlier version imported, and cannot make an image of its own.
    ImageInPlace,
    /// A host keeps disks on a drive with a volatile cache that other programs may write to.
    DriveShared,
    /// Clients at two addresses want to write through a disk's plain exports, and the second is kept out.
    SecondWriter,
    /// A disk has missed a whole period of its schedule of off-site backups.
    BackupOverdue,
    /// A disk's owner or standby lacks one of its snapshots.
    SnapshotLost,
}

impl AlertKind {
    /// Every kind, in the order in which alerts are listed.
    pub const ALL: &[Self] = &[
        Self::CertificateExpiry,
        Self::HostFull,
        Self::HostSpaceLow,
        Self::PatchFailed,
        Self::HostsSilent,
        Self::HostDown,
        Self::FailoverHeldBack,
        Self::DriveUnavailable,
        Self::DriveSlow,
        Self::PathSlow,
        Self::RegistryUnhealthy,
        Self::RevocationLost,
        Self::CopyMissing,
        Self::CopyQuarantined,
        Self::CopyStale,
        Self::CopyError,
        Self::DiskWaiting,
        Self::CopyKept,
        Self::CopyDiffers,
        Self::GuestFailing,
        Self::OwnerUnreachable,
        Self::StandbyLost,
        Self::StandbyReseeding,
        Self::StandbyError,
        Self::StandbyLag,
        Self::MoveStuck,
        Self::VmStuck,
        Self::HandoverPending,
        Self::RolloutHalted,
        Self::RolloutStuck,
        Self::StandbySharesRack,
        Self::RuleBroken,
        Self::HostOvercommitted,
        Self::AttachmentLeftBehind,
        Self::VolumeUnmended,
        Self::ImageInPlace,
        Self::DriveShared,
        Self::SecondWriter,
        Self::BackupOverdue,
        Self::SnapshotLost,
    ];
}

/// An operator's order, or a change in the state of a disk, move, evacuation, host or alert.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Event {
    /// When the leader saw the change.
    #[schema(value_type = String, format = DateTime)]
    pub at: Timestamp,
    /// What kind of subject has changed.
    pub kind: EventKind,
    /// What the subject has become, such as `ready`, `down` or `firing`.
    pub state: String,
    /// The disk that the event concerns.
    #[schema(value_type = Option<String>)]
    pub disk: Option<DiskName>,
    /// The host that the event concerns.
    #[schema(value_type = Option<String>)]
    pub host: Option<HostName>,
    /// The move that the event concerns.
    #[serde(rename = "move")]
    #[schema(value_type = Option<String>)]
    pub move_id: Option<MoveId>,
    /// The VM label of the disk.
    pub vm: Option<String>,
    /// The evacuation that the event concerns.
    pub evacuation: Option<String>,
    /// Who gave the order: the role and the name in the certificate or, without TLS, the address.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub by: Option<String>,
    /// The change, for a person to read.
    pub message: String,
}

/// The kind of subject that an event is about.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum EventKind {
    /// A disk has changed.
    Disk,
    /// A move has changed its state.
    Move,
    /// An evacuation has changed its state.
    Evacuation,
    /// A host has changed its state.
    Host,
    /// An alert has begun or ceased to fire.
    Alert,
    /// A VM's machine has begun or ended a migration, or has been started on another host.
    Vm,
    /// An operator has asked for a change, and was not refused. The message is the request.
    Order,
    /// A rollout, or one of its hosts, has changed its state.
    Rollout,
}

/// The events that follow a cursor.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Events {
    /// The events, oldest first.
    pub events: Vec<Event>,
    /// The `after` for the next request.
    pub cursor: String,
    /// Whether some events are lost, because the reader fell behind or the leader changed. The
    /// reader should then list what it follows again.
    pub missed: bool,
}

/// The query of a request for alerts.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct AlertFilter {
    /// Also list each host and standby for which a `hosts_silent` stands, as an alert of its own.
    #[serde(default)]
    pub all: bool,
}

/// The query of a request for events.
#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct EventCursor {
    /// The previous response's `cursor`. Without it the response comes at once, with a cursor for
    /// the present.
    pub after: Option<String>,
}

/// The query that narrows a list of recent events.
#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct EventFilter {
    /// Only events that concern this disk.
    #[param(value_type = Option<String>)]
    pub disk: Option<DiskName>,
    /// Only events that concern this host.
    #[param(value_type = Option<String>)]
    pub host: Option<HostName>,
    /// Only events whose disk or VM has a name that starts with this.
    pub prefix: Option<String>,
    /// Whether `prefix` matches capital and small letters alike.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub any_case: Option<bool>,
    /// Only events from before this time.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[param(value_type = Option<String>, format = DateTime)]
    pub before: Option<Timestamp>,
}

/// The query of a request for past events.
#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct EventPeriod {
    /// Only events from this time on.
    #[param(value_type = Option<String>, format = DateTime)]
    pub since: Option<Timestamp>,
}

/// The holder of the certificate that a request was made with.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Whoami {
    /// The holder's role. There is none without TLS.
    #[schema(value_type = Option<String>)]
    pub role: Option<tidewater_transport::Role>,
    /// The holder's name. There is none without TLS.
    pub name: Option<String>,
}

/// The cluster at a glance.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Status {
    /// The address of the leading controller.
    pub leader: String,
    /// Rises each time that the registry starts cold, and so may have been rolled back.
    pub generation: u64,
    /// Rises with each transaction in the registry.
    pub revision: u64,
    /// How many disks have records that a roll call has yet to settle in this generation.
    pub unsettled_disks: u64,
    /// How many hosts are registered.
    pub hosts: u64,
    /// How many hosts are up.
    pub hosts_up: u64,
    /// How many of the others are off on purpose. A leader of version 11 does not say.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub hosts_off: Option<u64>,
    /// How many disks there are.
    pub disks: u64,
    /// How many of them no copy serves now. A leader of version 11 does not say.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unserved_disks: Option<u64>,
    /// How many disks have a standby.
    pub standbys: u64,
    /// How many moves are under way.
    pub moves: u64,
    /// How many alerts are firing.
    pub alerts: u64,
}

#[cfg(test)]
mod tests {
    use utoipa::PartialSchema;

    use super::*;

    #[test]
    fn the_list_of_all_alert_kinds_matches_their_declaration() {
        let schema = serde_json::to_value(AlertKind::schema()).unwrap();
        assert_eq!(
            serde_json::to_value(AlertKind::ALL).unwrap(),
            schema["enum"]
        );
    }
}
