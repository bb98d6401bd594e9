//! Runs. A *run* is one process's use of an attachment.
//!
//! What has a cache, and must therefore be kept apart from other writers, is a hypervisor's process.
//! So an attachment serves one process at a time, and counts the processes that it has served. Saved
//! memory [names](crate::ResumeName) the run that it was saved from, and is valid only while that run is the disk's latest.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::attachments::AttachmentNumber;
use crate::ids::serde_as_text;
use crate::record::DiskRecord;

/// The client at the other end of a connection to an attachment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Process {
    /// A process on the attachment's host, as the kernel names it.
    Local {
        /// Identifies the boot of the host.
        boot: u64,
        /// The id of the process.
        pid: u32,
        /// When the process started, in clock ticks since that boot. Ids are reused, and this is not.
        started: u64,
    },
    /// A client that the kernel cannot name, such as one on TCP. All of those pass for one process.
    Remote,
}

impl fmt::Display for Process {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Local { pid, .. } => write!(formatter, "process {pid}"),
            Self::Remote => formatter.write_str("a remote client"),
        }
    }
}

/// Identifies one run of a disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RunId {
    /// The attachment that the process uses.
    pub attachment: AttachmentNumber,
    /// The attachment's first process has 1. Until that has come, the count is 0.
    pub count: u32,
}

impl RunId {
    /// It comes before every run, and stands for memory whose origin is not known.
    pub const UNKNOWN: Self = Self {
        attachment: AttachmentNumber::NONE,
        count: 0,
    };
}

/// Identifies one run among those of all disks. It is written like `9f2c41ab-3-5`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RunName {
    /// 32 bits from the disk's id, which distinguish it from a later disk of the same name.
    pub disk: u32,
    /// The run of that disk.
    pub run: RunId,
}

/// The error for text that is not a [`RunName`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a run's name looks like 9f2c41ab-3-5, and `tidewater disk show` prints it")]
pub struct InvalidRunName;

impl DiskRecord {
    /// Returns the name of one of this disk's runs.
    pub fn run_name(&self, run: RunId) -> RunName {
        RunName {
            disk: self.tag(),
            run,
        }
    }
}

impl fmt::Display for RunName {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let RunId { attachment, count } = self.run;
        write!(formatter, "{:08x}-{attachment}-{count}", self.disk)
    }
}

impl FromStr for RunName {
    type Err = InvalidRunName;

    fn from_str(text: &str) -> Result<Self, InvalidRunName> {
        let parse = || {
            let (disk, run) = text.split_once('-')?;
            let (attachment, count) = run.split_once('-')?;
            Some(Self {
                disk: u32::from_str_radix(disk, 16).ok()?,
                run: RunId {
                    attachment: attachment.parse().ok()?,
                    count: count.parse().ok()?,
                },
            })
        };
        parse().ok_or(InvalidRunName)
    }
}

serde_as_text!(RunName);

/// An attachment's latest run. Later states compare as greater.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub(crate) struct Run {
    pub count: u32,
    pub has_ended: bool,
    /// It is kept after the end, so that two runs which a restore has given one count can be told apart.
    pub process: Option<Process>,
    /// The oldest run from which the guest may bring memory. Without one, this run begins with a boot.
    pub oldest_memory: Option<RunId>,
}
