//! What is known of a guest's memory, which may outlive its hypervisor.
//!
//! Invariant: memory uses a disk only if the disk has every write that this memory was told of, and no later one.
//!
//! Suppose that a guest stops with its rings at 70, and a script copies its memory. The guest then writes, and is shut
//! down with its rings at 72. Its run had no [`ResumeName`] when the copy was made, so the script has none to keep.
//! If it passes the name that the run has now, the [`LastStop`] is 72, and on vhost-user the copy gets only errors.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::ids::{Epoch, serde_as_text};
use crate::record::DiskRecord;
use crate::runs::{RunId, RunName};

/// The name under which saved memory is restored. It is written like `9f2c41ab-3-5-7c1e09d4`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ResumeName {
    /// The run from which the memory was saved.
    pub run: RunName,
    /// It is shown only once that run has ended. It guards against mistakes, and is no secret.
    seal: Option<u32>,
}

/// The error for text that is not a [`ResumeName`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "an ended run's name looks like 9f2c41ab-3-5-7c1e09d4, and `tidewater disk show` prints it once the \
     hypervisor has exited"
)]
pub struct InvalidResumeName;

impl DiskRecord {
    /// Returns the name of `run` for a restore. Nobody may be shown it until that run has ended.
    pub fn resume_name(&self, run: RunId) -> ResumeName {
        // This is Fibonacci hashing, with the constant for 64 bits.
        let (high, low) = self.id.as_u64_pair();
        let key = high ^ low ^ (u64::from(run.attachment.0) << 32 | u64::from(run.count));
        ResumeName {
            run: self.run_name(run),
            seal: Some((key.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) as u32),
        }
    }
}

impl From<RunName> for ResumeName {
    fn from(run: RunName) -> Self {
        Self { run, seal: None }
    }
}

impl fmt::Display for ResumeName {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.run.fmt(formatter)?;
        (self.seal).map_or(Ok(()), |seal| write!(formatter, "-{seal:08x}"))
    }
}

impl FromStr for ResumeName {
    type Err = InvalidResumeName;

    /// A run's own name is accepted too, since an operator may force a restore with it.
    fn from_str(text: &str) -> Result<Self, InvalidResumeName> {
        let sealed = || {
            let (run, seal) = text.rsplit_once('-')?;
            Some((run.parse().ok()?, Some(u32::from_str_radix(seal, 16).ok()?)))
        };
        let plain = text.parse().ok().map(|run| (run, None));
        let (run, seal) = plain.or_else(sealed).ok_or(InvalidResumeName)?;
        Ok(Self { run, seal })
    }
}

serde_as_text!(ResumeName);

/// Where an agent has last seen a guest on vhost-user. A *position* stands for how far each of its rings has got.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum LastStop {
    /// It had stopped at this position.
    At(u64),
    /// It was running. It may have been saved since, but only while it had no agent.
    Left,
    /// The same, and it had been answered beyond this position, at which its rings were last started.
    Passed(u64),
}

impl LastStop {
    /// Whether memory with its rings at `position` can be the guest's last. An agent has marked it if it `has_stopped`.
    pub fn allows(self, position: u64, has_stopped: bool) -> bool {
        match self {
            Self::At(last) => position == last,
            Self::Left => !has_stopped,
            Self::Passed(start) => !has_stopped && position != start,
        }
    }
}

/// Which write sessions a guest on vhost-user may rely on. That outlasts a reset of its device, since a guest that
/// sleeps resets it too.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Reliance {
    /// It relies on no session that began before this epoch.
    Since(Epoch),
    /// It has been refused, and no session suits it.
    Broken,
}

impl Default for Reliance {
    /// A guest of which nothing is known may rely on the disk's first session.
    fn default() -> Self {
        Self::Since(Epoch::UNINITIALIZED)
    }
}

impl Reliance {
    /// Whether the guest may be served in the session that began in the epoch `since`.
    pub fn allows(self, since: Epoch) -> bool {
        matches!(self, Self::Since(oldest) if oldest >= since)
    }

    pub(crate) fn is_default(&self) -> bool {
        *self == Self::default()
    }
}
