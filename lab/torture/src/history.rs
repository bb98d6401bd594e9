//! The record of a run: all that the checker is told.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    time::Duration,
};

use clap::ValueEnum;
use serde::{Deserialize, Serialize};
use tidewater_rig::{Disk, Move};

use crate::attachment::AttachmentCommand;

/// Microseconds since the run began, on the one clock that stamps everything.
pub type Time = u64;
pub const SECOND: Time = 1_000_000;
pub const NEVER: Time = Time::MAX;

/// How soon after the last fault everything must work again.
pub const RECOVERY: Duration = Duration::from_secs(30);

/// The sectors that guests use of each disk, whatever its size.
pub const SECTORS: u32 = 8192;

/// Stamped before asking and after the answer, so the real event lies within it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize, Serialize)]
pub struct Span {
    pub start: Time,
    pub end: Time,
}

impl Span {
    pub fn overlaps(self, other: Self) -> bool {
        self.start <= other.end && other.start <= self.end
    }

    pub fn contains(self, other: Self) -> bool {
        self.start <= other.start && other.end <= self.end
    }

    pub fn extended(self, by: Time) -> Self {
        Self {
            end: self.end.saturating_add(by),
            ..self
        }
    }
}

#[derive(Debug, Default, Deserialize, Serialize)]
pub struct History {
    pub faults: Vec<Fault>,
    /// From a proven recovery to the next fault.
    pub calms: Vec<Span>,
    /// Each wait for the cluster to recover from its faults.
    pub recoveries: Vec<Recovery>,
    /// Processes that ended by themselves, and answers that the interface doesn't allow.
    pub surprises: Vec<Seen<String>>,
    /// Names are never reused.
    pub disks: BTreeMap<String, DiskHistory>,
}

impl History {
    /// Each time from the loss of the registry until the hosts had corrected its replacement.
    pub fn restores(&self) -> impl Iterator<Item = Span> {
        self.faults
            .iter()
            .filter(|fault| fault.kind.replaces_registry())
            .map(|fault| fault.span)
    }
}

#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Fault {
    pub span: Span,
    pub kind: FaultKind,
    /// From when a power cut could lose no more, its node being off.
    pub off_since: Time,
    /// `None` if it could have been any.
    pub node: Option<String>,
    pub detail: String,
}

/// What went wrong. The methods say all that a fault excuses.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize, Serialize, ValueEnum)]
#[value(rename_all = "verbatim")]
pub enum FaultKind {
    /// `kill -9`.
    Kill,
    /// The whole process is stopped.
    Pause,
    /// Packets are dropped, in one direction or both.
    Partition,
    /// Of an agent.
    PowerCut,
    /// Of a controller or an etcd member, which hold no writes.
    RegistryPowerCut,
    /// An agent's data directory is emptied.
    Emptied,
    /// An agent's data directory goes back to a time when the agent was down.
    RolledBack,
    /// An agent loses power, and boots from a snapshot of its device that was taken while it ran.
    DeviceRolledBack,
    /// The registry is restored from a backup. This lasts until the hosts have corrected it.
    RegistryRestored,
    /// The same, with an empty registry.
    RegistryLost,
    /// One thread of a process is stopped.
    ThreadStall,
    /// An agent's device takes long over each read.
    SlowReads,
    /// An agent's device takes long over each write, or each flush.
    SlowSyncs,
    /// Reads of an agent's files fail.
    FailingReads,
    /// An agent's files can't be written back, so their syncs fail.
    FailingSyncs,
    /// Every write or flush of an agent's device fails, until its power is cut.
    FailingDevice,
    /// An agent's file system has no free space.
    FullFileSystem,
    /// The wall clock of an agent or a controller jumps by minutes.
    ClockJump,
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
            Self::Emptied | Self::RolledBack | Self::DeviceRolledBack
        )
    }

    /// Whether writes that are unflushed while it lasts may be lost. No fault may lose others.
    pub fn may_lose_unflushed_writes(self) -> bool {
        matches!(
            self,
            Self::PowerCut | Self::DeviceRolledBack | Self::FailingSyncs | Self::FailingDevice
        )
    }

    /// Whether controllers' answers may be stale while it lasts, and moves may be forgotten.
    pub fn replaces_registry(self) -> bool {
        matches!(self, Self::RegistryRestored | Self::RegistryLost)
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
                | Self::DeviceRolledBack
        )
    }
}

#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Recovery {
    /// From the end of the last fault, until all was well or the rig stopped waiting.
    pub span: Span,
    pub disk: Option<String>,
    pub still_wrong: Option<String>,
}

#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Seen<T> {
    pub span: Span,
    pub value: T,
}

#[derive(Debug, Default, Deserialize, Serialize)]
pub struct DiskHistory {
    #[serde(default)]
    pub size_bytes: u64,
    pub connections: Vec<Connection>,
    pub commands: Vec<Command>,
    /// In the order in which they were given.
    #[serde(default)]
    pub attachment_commands: Vec<AttachmentCommand>,
    pub views: Vec<Seen<Disk>>,
    pub moves: Vec<Seen<Move>>,
    /// Whether `alerts` listed this disk's lag.
    pub lag_alerts: Vec<Seen<bool>>,
    /// The epoch that was shown after the owner's storage had been destroyed, if that happened.
    /// Only the registry still knows of that epoch.
    #[serde(default)]
    pub destroyed_epoch: Option<u64>,
}

#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Command {
    pub span: Span,
    pub order: Order,
    pub outcome: Outcome,
}

#[derive(Clone, Debug, PartialEq, Eq, Deserialize, Serialize)]
pub enum Order {
    /// Recorded only once the move's id is known.
    Hold(String),
    Complete(String),
    Abort(String),
    Promote,
    Verify,
    Other(String),
}

#[derive(Clone, Debug, PartialEq, Eq, Deserialize, Serialize)]
pub enum Outcome {
    Done,
    Refused(String),
    Unknown(String),
}

#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Connection {
    pub host: String,
    pub export: Export,
    /// From before connecting until hanging up.
    pub span: Span,
    pub requests: Vec<Request>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize, Serialize)]
pub enum Export {
    Follow,
    /// The export that was printed by the command at this position in `attachment_commands`.
    Attached(usize),
    /// A host's own copy, offered for writing.
    Copy,
    /// A host's own copy, offered read-only: a standby's point.
    Frozen,
    /// Another disk, which `disk recover` made from this one.
    Recovered,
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

#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Request {
    pub span: Span,
    pub action: Action,
    pub answer: Answer,
}

#[derive(Clone, Debug, Deserialize, Serialize)]
pub enum Action {
    /// A trim, if the content is zero.
    Write {
        sectors: Range<u32>,
        content: Content,
        fua: bool,
    },
    Flush,
    /// What was found, as runs of (sectors, content).
    Read {
        sectors: Range<u32>,
        found: Vec<(u32, Content)>,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize, Serialize)]
pub enum Content {
    Zero,
    /// From the write of this number, which no other write to the disk has.
    Stamp(u32),
    /// Nothing that was ever sent for this sector of this disk.
    Garbage,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize, Serialize)]
pub enum Answer {
    Done,
    Error(u32),
    /// The server closed or reset the connection.
    Dropped,
    /// The guest got tired of waiting, and hung up.
    Abandoned,
}

impl Request {
    /// Each sector that a successful read returned.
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

    pub fn is_good_read(&self) -> bool {
        self.answer == Answer::Done && matches!(self.action, Action::Read { .. })
    }
}

impl Connection {
    /// From when the server is known to have been serving it.
    pub fn first_success(&self) -> Time {
        let done = self
            .requests
            .iter()
            .find(|request| request.answer == Answer::Done);
        done.map_or(NEVER, |request| request.span.end)
    }
}

impl DiskHistory {
    /// When a promotion may have taken effect. One whose outcome is unknown may land late.
    pub fn promotions(&self) -> impl Iterator<Item = Span> {
        let promotions = self
            .commands
            .iter()
            .filter(|command| command.order == Order::Promote);
        promotions.filter_map(|command| match command.outcome {
            Outcome::Done => Some(command.span),
            Outcome::Unknown(_) => Some(command.span.extended(60 * SECOND)),
            Outcome::Refused(_) => None,
        })
    }
}
