//! The record of a run: all that the checker is told.

use std::{collections::BTreeMap, ops::Range, time::Duration};

use serde::{Deserialize, Serialize};
use tidewater_rig::{Disk, Move};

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
        Self { end: self.end.saturating_add(by), ..self }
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

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize, Serialize)]
pub enum FaultKind {
    Kill,
    Pause,
    Partition,
    /// Of an agent: the one fault that may lose unflushed writes.
    PowerCut,
    /// Of a controller or an etcd member, which hold no writes.
    RegistryPowerCut,
    Emptied,
    RolledBack,
}

impl FaultKind {
    pub fn destroys_storage(self) -> bool {
        matches!(self, Self::Emptied | Self::RolledBack)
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
    pub connections: Vec<Connection>,
    pub commands: Vec<Command>,
    pub views: Vec<Seen<Disk>>,
    pub moves: Vec<Seen<Move>>,
    /// Whether `alerts` listed this disk's lag.
    pub lag_alerts: Vec<Seen<bool>>,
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
        matches!(self, Self::Follow | Self::Copy)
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
        sectors.zip(runs.iter().flat_map(|&(count, content)| (0..count).map(move |_| content)))
    }

    pub fn is_good_read(&self) -> bool {
        self.answer == Answer::Done && matches!(self.action, Action::Read { .. })
    }
}

impl Connection {
    /// From when the server is known to have been serving it.
    pub fn first_success(&self) -> Time {
        let done = self.requests.iter().find(|request| request.answer == Answer::Done);
        done.map_or(NEVER, |request| request.span.end)
    }
}

impl DiskHistory {
    /// When a promotion may have taken effect. One whose outcome is unknown may land late.
    pub fn promotions(&self) -> impl Iterator<Item = Span> {
        let promotions = self.commands.iter().filter(|command| command.order == Order::Promote);
        promotions.filter_map(|command| match command.outcome {
            Outcome::Done => Some(command.span),
            Outcome::Unknown(_) => Some(command.span.extended(60 * SECOND)),
            Outcome::Refused(_) => None,
        })
    }
}
