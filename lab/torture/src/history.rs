//! The history of a run, which is all that the checker knows about it.
//!
//! Every event has a [`Span`] and not a single time, because a client knows only that the event
//! happened between its request and the response.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    time::Duration,
};

use clap::ValueEnum;
use serde::{Deserialize, Serialize};
use tidewater_rig::{CopyRole, Disk, Move, MoveState};

use crate::{
    attachment::AttachmentCommand, backups::Backup, rollouts::history::RolloutHistory,
    vms::history::VmHistory,
};

/// Microseconds since the run began, on the one clock that stamps everything.
pub type Time = u64;
/// One second, as a [`Time`].
pub const SECOND: Time = 1_000_000;
/// The time of an event that did not happen. It is later than every other time.
pub const NEVER: Time = Time::MAX;

/// How soon after the last fault everything must work again.
pub const RECOVERY: Duration = Duration::from_secs(30);

/// The longest that a guest may go without an answer because of a host that it does not need. The
/// promises give no figure. This one is several times the product's timeouts, for a busy machine.
pub const GUEST_WAIT_MAX: Time = 10 * SECOND;

/// The number of sectors that guests use of each disk, whatever its size.
pub const SECTORS: u32 = 8192;

/// The sectors in a disk's first 4 KiB, which a hypervisor reads long before its guest runs there.
pub const HEADER_SECTORS: u32 = 8;

/// A period that contains an event. The clock is read before the request and after the response.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize, Serialize)]
pub struct Span {
    /// The first moment of the period.
    pub start: Time,
    /// The last moment of the period, or [`NEVER`] if it has not ended.
    pub end: Time,
}

impl Span {
    /// Whether the two periods have any moment in common.
    pub fn overlaps(self, other: Self) -> bool {
        self.start <= other.end && other.start <= self.end
    }

    /// Whether all of `other` lies within this period.
    pub fn contains(self, other: Self) -> bool {
        self.start <= other.start && other.end <= self.end
    }

    /// Returns the same period with a later end.
    pub fn extended(self, by: Time) -> Self {
        Self {
            end: self.end.saturating_add(by),
            ..self
        }
    }
}

/// Everything that was done to one cluster, and everything that was seen of it.
#[derive(Debug, Default, Deserialize, Serialize)]
pub struct History {
    /// Every fault, in the order in which they were recorded.
    pub faults: Vec<Fault>,
    /// The calms, which are the periods without faults. Each lasts from a proven recovery until the
    /// next round of faults.
    pub calms: Vec<Span>,
    /// Each wait for the cluster to recover from its faults.
    pub recoveries: Vec<Recovery>,
    /// Each wait for evacuations, returns and replacements to end, with what did not.
    #[serde(default)]
    pub endings: Vec<Seen<Option<String>>>,
    /// Processes that ended by themselves, and answers that the interface doesn't allow.
    pub surprises: Vec<Seen<String>>,
    /// The controllers and etcd members, and the agents that share a machine with one.
    #[serde(default)]
    pub registry_hosts: BTreeSet<String>,
    /// How many extra connections of streams were open as rounds began, summed over all rounds.
    #[serde(default)]
    pub lanes_seen: u64,
    /// How often the controllers have failed a host over, replaced a standby or scrubbed a disk, by name.
    #[serde(default)]
    pub controllers_work: BTreeMap<String, u64>,
    /// What happened to each disk, by its name. Names are never reused.
    pub disks: BTreeMap<String, DiskHistory>,
    /// What was read from the disks that were reverted.
    #[serde(default)]
    pub reverts: Vec<Seen<crate::reverts::Revert>>,
    /// What happened to each VM that is protected as a unit, by its name.
    #[serde(default)]
    pub vms: BTreeMap<String, VmHistory>,
    /// What happened in each rollout, by its id.
    #[serde(default)]
    pub rollouts: BTreeMap<String, RolloutHistory>,
    /// When each `rebalance` was started that was not refused.
    #[serde(default)]
    pub rebalancings: Vec<Time>,
    /// The ids of the evacuations and returns that operators have ordered, in a run with rollouts.
    #[serde(default)]
    pub evacuations: BTreeSet<String>,
    /// The id that each `evacuation return` printed.
    #[serde(default)]
    pub returns: BTreeSet<String>,
    /// When the latest `rollout list` that succeeded was started.
    #[serde(default)]
    pub rollouts_listed_at: Time,
}

impl History {
    /// Each time from the loss of the registry until the hosts had corrected its replacement.
    pub fn restores(&self) -> impl Iterator<Item = Span> {
        self.faults
            .iter()
            .filter(|fault| fault.kind.replaces_registry())
            .map(|fault| fault.span)
    }

    /// When the storage of `host` was last destroyed, if it ever was.
    pub fn last_destruction(&self, host: &str) -> Option<Span> {
        let destroys =
            |fault: &&Fault| fault.kind.destroys_storage() && fault.node.as_deref() == Some(host);
        self.faults.iter().rfind(destroys).map(|fault| fault.span)
    }

    /// Whether `host` may have had a replica of `disk` when its storage was last destroyed.
    ///
    /// Such a replica is in a view between the last one before the fault and the first one after it.
    /// If it came and went between two views, its move was seen under way in that time.
    pub fn had_replica_when_destroyed(&self, disk: &str, host: &str) -> bool {
        let Some((disk, fault)) = self.disks.get(disk).zip(self.last_destruction(host)) else {
            return false;
        };
        let Span { start, end } = disk.between_views(fault);
        let is_shown = disk.views.iter().any(|seen| {
            let role = seen.value.copy_on(host).map(|copy| copy.role);
            seen.span.overlaps(Span { start, end })
                && matches!(role, Some(CopyRole::Standby | CopyRole::Incoming))
        });
        let is_destination = disk.moves.iter().any(|Seen { span, value: job }| {
            let start = fault.start;
            let has_copy = job.state != MoveState::Queued && !job.state.is_final();
            span.overlaps(Span { start, end }) && has_copy && job.to.as_deref() == Some(host)
        });
        is_shown || is_destination
    }
}

/// One fault that the nemesis made.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Fault {
    /// The period in which the fault may have been in force.
    pub span: Span,
    /// What went wrong.
    pub kind: FaultKind,
    /// When the node was certainly off, after which a power cut could lose nothing more. For a
    /// fault that leaves its node running, this is the fault's end.
    pub off_since: Time,
    /// The node that suffered the fault, or `None` if it could have been any.
    pub node: Option<String>,
    /// A description for people. The summary's counts also search it for a few words.
    pub detail: String,
}

impl Fault {
    /// Whether reads may have failed on `host`. They do so too once failed writes have shut its file system down.
    pub(crate) fn may_fail_reads_on(&self, host: &str) -> bool {
        use FaultKind::{DroppedCache, FailingDevice, FailingReads, FailingSyncs};
        matches!(
            self.kind,
            FailingReads | FailingSyncs | FailingDevice | DroppedCache
        ) && self.node.as_deref() == Some(host)
    }
}

/// What went wrong. The methods of this type say everything that each kind of fault excuses.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize, Serialize, ValueEnum)]
#[value(rename_all = "verbatim")]
pub enum FaultKind {
    /// `kill -9`.
    Kill,
    /// The whole process is stopped.
    Pause,
    /// Packets are dropped, in one direction or both.
    Partition,
    /// An agent loses power.
    PowerCut,
    /// A controller or an etcd member loses power. Neither holds any guest's writes.
    RegistryPowerCut,
    /// An agent's data directory is emptied.
    Emptied,
    /// An agent's data directory goes back to a time when the agent was down.
    RolledBack,
    /// An agent loses power, and boots from a snapshot of its device that was taken while it ran.
    DeviceRolledBack,
    /// The registry is restored from a backup. This lasts until the hosts have corrected it.
    RegistryRestored,
    /// The registry is replaced by an empty one. This lasts until the hosts have corrected it.
    RegistryLost,
    /// One thread of a process is stopped.
    ThreadStall,
    /// An agent's device takes long over each read.
    SlowReads,
    /// A device takes long over each write, or each flush. With `--slow-registry` it may be the registry's.
    SlowSyncs,
    /// Reads of an agent's files fail.
    FailingReads,
    /// An agent's files can't be written back, so their syncs fail.
    FailingSyncs,
    /// Every write or flush of an agent's device fails, until its power is cut.
    FailingDevice,
    /// An agent's device, which has held other data, fails one flush and loses its unflushed writes.
    DroppedCache,
    /// An agent's file system has no free space.
    FullFileSystem,
    /// The wall clock of an agent or a controller jumps by minutes.
    ClockJump,
    /// A machine is shut down in good order, and started again.
    Reboot,
    /// A machine loses power, and boots from a snapshot with its agent, controller and etcd member.
    MachineRolledBack,
    /// A machine loses power, and boots with empty devices.
    MachineEmptied,
    /// A machine stays down until an operator has done without it. An empty one then takes its name.
    HostGone,
    /// The files of one etcd member go back in time.
    EtcdMemberRolledBack,
    /// One etcd member loses its files.
    EtcdMemberEmptied,
    /// One of the faults above has taken the whole registry back, and nobody has announced it. This
    /// lasts until the hosts have corrected the registry, and is not counted as a fault of its own.
    RegistryRolledBack,
    /// A file system that holds the registry has no free space.
    FullRegistry,
    /// One bit of an image changes in silence, on a disk that is made for that.
    FlippedBit,
}

impl FaultKind {
    /// Every kind of fault.
    pub fn all() -> BTreeSet<Self> {
        Self::value_variants().iter().copied().collect()
    }

    /// Whether the disks that its node owns may be unavailable afterwards.
    pub fn destroys_storage(self) -> bool {
        matches!(
            self,
            Self::Emptied
                | Self::RolledBack
                | Self::DeviceRolledBack
                | Self::MachineRolledBack
                | Self::MachineEmptied
                | Self::HostGone
        )
    }

    /// Whether writes that are unflushed while it lasts may be lost. No fault may lose others.
    pub fn may_lose_unflushed_writes(self) -> bool {
        matches!(
            self,
            Self::PowerCut
                | Self::DeviceRolledBack
                | Self::FailingSyncs
                | Self::FailingDevice
                | Self::DroppedCache
                | Self::MachineRolledBack
                | Self::MachineEmptied
                | Self::HostGone
        )
    }

    /// Whether controllers' answers may be stale while it lasts, and moves may be forgotten.
    pub fn replaces_registry(self) -> bool {
        matches!(
            self,
            Self::RegistryRestored | Self::RegistryLost | Self::RegistryRolledBack
        )
    }

    /// Whether any storage is lost or goes back in time, be it an agent's or the registry's.
    pub fn is_rollback(self) -> bool {
        self.destroys_storage()
            || self.replaces_registry()
            || matches!(self, Self::EtcdMemberRolledBack | Self::EtcdMemberEmptied)
    }

    /// Whether its node does nothing at all while it lasts.
    pub fn silences_node(self) -> bool {
        matches!(self, Self::Kill | Self::Pause | Self::PowerCut) || self.destroys_storage()
    }

    /// Whether making it takes a device that the rig serves itself.
    pub fn needs_faulty_device(self) -> bool {
        matches!(
            self,
            Self::SlowReads
                | Self::SlowSyncs
                | Self::FailingReads
                | Self::FailingSyncs
                | Self::FailingDevice
                | Self::DroppedCache
                | Self::DeviceRolledBack
                | Self::MachineRolledBack
        )
    }
}

/// One wait for a disk, or for the whole cluster, to work again after a round of faults.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Recovery {
    /// From the end of the last fault, until all was well or the rig stopped waiting.
    pub span: Span,
    /// The disk that was waited for, or `None` for the cluster.
    pub disk: Option<String>,
    /// What was still wrong when the rig stopped waiting, or `None` after a recovery.
    pub still_wrong: Option<String>,
}

/// A value that a command returned.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Seen<T> {
    /// The period in which the command ran.
    pub span: Span,
    /// What the command returned.
    pub value: T,
}

/// Everything that was done to one disk, and everything that was seen of it.
#[derive(Debug, Default, Deserialize, Serialize)]
pub struct DiskHistory {
    /// The size with which the disk was created.
    #[serde(default)]
    pub size_bytes: u64,
    /// Every NBD connection that sent a request, in the order in which they were closed.
    pub connections: Vec<Connection>,
    /// The commands about the disk, except those about attachments.
    pub commands: Vec<Command>,
    /// The commands about attachments, in the order in which they were given.
    #[serde(default)]
    pub attachment_commands: Vec<AttachmentCommand>,
    /// The backups that were begun, in that order.
    #[serde(default)]
    pub backups: Vec<Backup>,
    /// The snapshots that were taken, in that order.
    #[serde(default)]
    pub snapshots: Vec<crate::snapshots::Snapshot>,
    /// Each output of `disk show`, which the rig calls a view.
    pub views: Vec<Seen<Disk>>,
    /// Each sighting of one of the disk's moves, in the output of any command.
    pub moves: Vec<Seen<Move>>,
    /// For each run of `alerts`, whether it listed this disk's lag.
    pub lag_alerts: Vec<Seen<bool>>,
    /// The epoch that was shown after the owner's storage had been destroyed, if that happened.
    /// Only the registry still knows of that epoch.
    #[serde(default)]
    pub destroyed_epoch: Option<u64>,
    /// When the operator gave up the disk, because its owner's storage had been destroyed. It may
    /// then be started with an older copy, so no later view or answer is recorded.
    #[serde(default)]
    pub written_off: Option<Time>,
}

/// One command of an operator.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Command {
    /// From before the command was started until it had exited.
    pub span: Span,
    /// What the operator asked for.
    pub order: Order,
    /// How the command ended.
    pub outcome: Outcome,
}

/// What an operator asked for. A move is named by its id.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize, Serialize)]
pub enum Order {
    /// `move start --hold`. It is recorded as this only if the move's id became known.
    Hold(String),
    /// `move complete`.
    Complete(String),
    /// `move abort`.
    Abort(String),
    /// `standby promote`.
    Promote,
    /// `disk verify`.
    Verify,
    /// `host waive`, as an alert about this disk gave it.
    Waive,
    /// `disk force-start`, as an alert about this disk gave it.
    ForceStart,
    /// `evacuate --prepare`. It is recorded only if it showed this evacuation as not yet started.
    Prepare(String),
    /// `evacuation cancel`.
    Cancel(String),
    /// `evacuation return`, for an evacuation of this host.
    Return(String),
    /// `host wait --safe`, for this host.
    AwaitSafe(String),
    /// Any other command, described by its words.
    Other(String),
}

/// What an operator can conclude from the way in which a command ended.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize, Serialize)]
pub enum Outcome {
    /// It exited 0, so it took effect.
    Done,
    /// It exited 1 with this message, so it had no effect.
    Refused(String),
    /// It ended in another way, so it may have taken effect or may still do so.
    Unknown(String),
}

/// One NBD connection and all of its requests.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Connection {
    /// The host that the guest connected to.
    pub host: String,
    /// The kind of export that was opened.
    pub export: Export,
    /// From before connecting until hanging up.
    pub span: Span,
    /// The requests, in the order in which they were sent.
    pub requests: Vec<Request>,
}

/// The kinds of NBD export.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize, Serialize)]
pub enum Export {
    /// `follow/DISK`, which reaches the disk wherever its owner is. It is also called a plain
    /// export, because it belongs to no attachment.
    Follow,
    /// The export that was printed by the command at this position in `attachment_commands`.
    Attached(usize),
    /// A host's own copy, offered for writing.
    Copy,
    /// A host's own copy, offered read-only. It shows one recovery point of a standby.
    Frozen,
    /// Another disk, which `disk recover` made from this one.
    Recovered,
    /// The export of the backup at this position in `backups`.
    Backup(usize),
    /// The export of the snapshot at this position in `snapshots`.
    Snapshot(usize),
}

impl Export {
    /// Whether it shows the disk as it is now, rather than an earlier point.
    pub fn is_live(self) -> bool {
        self.follows_the_disk() || self == Self::Copy
    }

    /// Whether it passes requests to the disk's owner, wherever that is.
    pub fn follows_the_disk(self) -> bool {
        matches!(self, Self::Follow | Self::Attached(_))
    }
}

/// One NBD request and its response.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Request {
    /// From before the request was sent until the response arrived or the connection ended.
    pub span: Span,
    /// What the guest asked for.
    pub action: Action,
    /// How the request ended.
    pub answer: Answer,
}

/// What a guest asked for. Sectors are numbered within the [`SECTORS`] that guests use.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub enum Action {
    /// A write, or a trim if the content is zero.
    Write {
        /// The sectors that are written.
        sectors: Range<u32>,
        /// What every one of those sectors is given.
        content: Content,
        /// Whether the write must be durable before it is acknowledged (force unit access).
        fua: bool,
    },
    /// A request to make every acknowledged write durable.
    Flush,
    /// A read, together with what it returned.
    Read {
        /// The sectors that are read.
        sectors: Range<u32>,
        /// What they held, as runs of a number of sectors and their content.
        found: Vec<(u32, Content)>,
    },
}

/// What a sector holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize, Serialize)]
pub enum Content {
    /// All zeroes, as on a new disk or after a trim.
    Zero,
    /// The data of the write that has this number. No other write to the disk has the same number.
    Stamp(u32),
    /// Data that was never sent for this sector of this disk.
    Garbage,
}

/// How a request ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize, Serialize)]
pub enum Answer {
    /// The server reported success.
    Done,
    /// The server responded with this NBD error number.
    Error(u32),
    /// The server closed or reset the connection.
    Dropped,
    /// The guest timed out or died, and closed the connection before any response.
    Abandoned,
}

impl Request {
    /// Returns the number and content of each sector that a successful read returned.
    pub fn found(&self) -> impl Iterator<Item = (u32, Content)> {
        let (sectors, runs) = match &self.action {
            Action::Read { sectors, found } => (sectors.clone(), found.as_slice()),
            _ => (0..0, [].as_slice()),
        };
        sectors.zip(
            runs.iter()
                .flat_map(|&(count, content)| (0..count).map(move |_| content)),
        )
    }

    /// Whether a successor must wait for its handover with this request.
    pub fn needs_the_holder(&self) -> bool {
        match &self.action {
            Action::Write { .. } => true,
            Action::Read { sectors, .. } => sectors.end > HEADER_SECTORS,
            Action::Flush => false,
        }
    }

    /// Whether this is a read that succeeded.
    pub fn is_good_read(&self) -> bool {
        self.answer == Answer::Done && matches!(self.action, Action::Read { .. })
    }
}

impl Connection {
    /// When the first request succeeded. The server is known to have served the connection from
    /// then on.
    pub fn first_success(&self) -> Time {
        let done = self
            .requests
            .iter()
            .find(|request| request.answer == Answer::Done);
        done.map_or(NEVER, |request| request.span.end)
    }
}

impl DiskHistory {
    /// Widens `span` to include the last view before it, and the first one after it.
    pub fn between_views(&self, span: Span) -> Span {
        let views = || self.views.iter().map(|seen| seen.span);
        let before = views().filter(|view| view.end < span.start);
        let after = views().filter(|view| view.start > span.end);
        Span {
            start: before.map(|view| view.start).max().unwrap_or(0),
            end: after.map(|view| view.end).min().unwrap_or(NEVER),
        }
    }

    /// Adds a connection that has ended. Whatever was answered after the disk had been written off
    /// counts as never answered.
    pub fn add_connection(&mut self, mut connection: Connection) {
        let written_off = self.written_off.unwrap_or(NEVER);
        let requests = connection.requests.iter_mut();
        for request in requests.filter(|request| request.span.end > written_off) {
            request.answer = Answer::Abandoned;
            if let Action::Read { found, .. } = &mut request.action {
                found.clear();
            }
        }
        self.connections.push(connection);
    }

    /// Whether `connection` sent its first request only after the operator had written the disk off
    /// and had begun to start it by force. Such a guest writes on top of whichever copy was started.
    /// An earlier guest must be disconnected if that copy lacks any write.
    pub fn began_after_forced_start(&self, connection: &Connection) -> bool {
        let written_off = self.written_off.unwrap_or(NEVER);
        let first_request = connection.requests.first();
        self.commands.iter().any(|command| {
            command.order == Order::ForceStart
                && !matches!(command.outcome, Outcome::Refused(_))
                && command.span.start >= written_off
                && first_request.is_some_and(|first| first.span.start >= command.span.start)
        })
    }

    /// Whether a promotion may have taken the disk from `host`, which then owned it or was about to.
    pub fn was_promoted_over(&self, host: &str) -> bool {
        self.promotions().any(|promotion| {
            let views = self.views.iter();
            let earlier = views.clone().filter(|it| it.span.end < promotion.start);
            let during = views.filter(|it| it.span.overlaps(promotion));
            let copies = during
                .chain(earlier.max_by_key(|view| view.span.start))
                .flat_map(|view| &view.value.copies);
            (copies.filter(|copy| copy.host == host))
                .any(|copy| matches!(copy.role, CopyRole::Owner | CopyRole::Incoming))
        })
    }

    /// When a promotion, or a forced start that may have chosen another copy, may have taken effect.
    /// One whose outcome is unknown may land late.
    pub fn promotions(&self) -> impl Iterator<Item = Span> {
        let promotions = self
            .commands
            .iter()
            .filter(|command| matches!(command.order, Order::Promote | Order::ForceStart));
        promotions.filter_map(|command| match command.outcome {
            Outcome::Done => Some(command.span),
            Outcome::Unknown(_) => Some(command.span.extended(60 * SECOND)),
            Outcome::Refused(_) => None,
        })
    }
}
