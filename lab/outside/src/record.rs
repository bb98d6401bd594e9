//! Everything that clients sent and got back in one run, timed by one clock.

use std::{collections::BTreeMap, ops::Range};

use serde::{Deserialize, Serialize};
use serde_json::Value;
use tidewater_rig::{Disk, Move};

use crate::{Claim, Verdict, sector::Stamp};

/// Seconds since the run began.
pub(crate) type Time = f64;

/// The time from just before something was asked until just after it was answered.
#[derive(Clone, Copy, Debug, Default, Deserialize, Serialize)]
pub(crate) struct Span {
    pub(crate) start: Time,
    pub(crate) end: Time,
}

/// The history of one run.
#[derive(Debug, Default, Deserialize, Serialize)]
#[serde(default)]
pub struct Record {
    pub(crate) connections: Vec<Connection>,
    pub(crate) images: Vec<Image>,
    pub(crate) bitmaps: Vec<Bitmap>,
    pub(crate) views: Vec<(Span, Disk)>,
    pub(crate) moves: Vec<(Span, Move)>,
    pub(crate) commands: Vec<Command>,
    pub(crate) faults: Vec<(Span, String)>,
    /// When a host that may have held unflushed writes lost its power.
    pub(crate) power_cuts: Vec<Span>,
    pub(crate) kills: Vec<(Span, String)>,
    /// When the cluster was seen to have recovered from all earlier faults.
    pub(crate) recoveries: Vec<Time>,
    /// The hosts for which `host wait --safe` exited 0, and when.
    pub(crate) safe_hosts: Vec<(Time, String)>,
    /// The URIs of attachments, and when a command said that they were fenced.
    pub(crate) fences: Vec<(Time, String)>,
    /// Whether the run replaces the devices that standbys are on.
    pub(crate) destroys_standbys: bool,
    /// The claims that need no history, and so were tested during the run.
    pub(crate) verdict: Verdict,
}

impl Record {
    /// The commands that may have taken a disk from an owner that did not answer.
    pub(crate) fn promotions(&self) -> impl Iterator<Item = Span> {
        let promotes =
            |line: &str| line.starts_with("standby promote") || line.starts_with("failover");
        (self.commands.iter().filter(move |it| promotes(&it.line))).map(|it| it.span)
    }

    /// The last time before `time` at which the cluster had recovered from all faults.
    pub(crate) fn last_recovery(&self, time: Time) -> Time {
        let recoveries = self.recoveries.iter().copied();
        recoveries.filter(|&it| it < time).fold(0.0, Time::max)
    }
}

/// One NBD connection to the live disk.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub(crate) struct Connection {
    pub(crate) disk: String,
    pub(crate) host: String,
    pub(crate) uri: String,
    /// Whether the export is the host's own copy, which never forwards.
    pub(crate) is_own_copy: bool,
    pub(crate) requests: Vec<Request>,
    /// When the server failed a request or dropped the connection, and with which `errno`.
    pub(crate) failure: Option<(Time, i32)>,
}

impl Connection {
    pub(crate) fn acknowledged_writes(&self) -> impl Iterator<Item = &Request> {
        let requests = self.requests.iter();
        requests.filter(|it| matches!(it.action, Action::Write { .. }) && it.answer == Answer::Done)
    }
}

#[derive(Clone, Debug, Deserialize, Serialize)]
pub(crate) struct Request {
    pub(crate) action: Action,
    pub(crate) sectors: Range<usize>,
    pub(crate) span: Span,
    pub(crate) answer: Answer,
}

#[derive(Clone, Debug, PartialEq, Deserialize, Serialize)]
pub(crate) enum Action {
    /// A write of [`Stamp::ZERO`] is sent as a trim.
    Write {
        stamp: Stamp,
        is_fua: bool,
    },
    Flush,
    /// Holds what each sector had, once the read has succeeded.
    Read(Vec<Stamp>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize, Serialize)]
pub(crate) enum Answer {
    Done,
    /// A copy that is not the owner turned the request down, so it must never land.
    Refused,
    /// The request got an I/O error or no answer, so it may land at any time.
    Unknown,
}

/// The whole contents of some disks, which `claim` says are those of one instant.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub(crate) struct Image {
    pub(crate) claim: Claim,
    pub(crate) origin: String,
    pub(crate) disks: BTreeMap<String, Vec<Stamp>>,
    pub(crate) floor: Floor,
    /// The instant cannot be later than this.
    pub(crate) ceiling: Time,
}

/// The writes that an image must have, whichever instant it is of.
#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
pub(crate) enum Floor {
    None,
    FlushedBefore(Time),
    AcknowledgedBefore(Time),
    /// The standby's reported lag reached back only to this time.
    Lag(Time),
}

/// The sectors of a disk that a backup marks as changed since an earlier backup.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub(crate) struct Bitmap {
    pub(crate) disk: String,
    /// The two backups, as indices into [`Record::images`].
    pub(crate) images: [usize; 2],
    pub(crate) is_marked: Vec<bool>,
}

/// One run of the command line.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub(crate) struct Command {
    pub(crate) line: String,
    pub(crate) span: Span,
    pub(crate) code: Option<i32>,
    pub(crate) output: Value,
    pub(crate) message: String,
}

impl Command {
    pub(crate) fn is_done(&self) -> bool {
        self.code == Some(0)
    }

    /// Returns a string field of the output, or an empty string if there is none.
    pub(crate) fn text(&self, field: &str) -> &str {
        self.output[field].as_str().unwrap_or_default()
    }

    pub(crate) fn describe(&self) -> String {
        let (line, end) = (&self.line, self.span.end);
        let code = self.code.unwrap_or(-1);
        format!("`{line}` exited {code} at {end:.3}: {}", self.message)
    }
}
