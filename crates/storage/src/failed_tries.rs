//! What the copies on one file system share about blocks that they cannot read.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tidewater_ownership::CopyId;

/// How long each copy on a file system has been held up by an unreadable block, and when it last tried. It is
/// kept outside the copies, because such a block can also keep one from being opened.
pub(crate) type UnreadableTimes = Mutex<HashMap<CopyId, FailedTries>>;

/// One copy's tries to read a block that it needs.
#[derive(Debug)]
pub struct FailedTries {
    /// How long the tries have failed.
    pub lasted: Duration,
    /// When the last one failed.
    pub last_at: Instant,
    /// When they had first failed for long enough to give up.
    pub ran_out_at: Option<Instant>,
}

/// What a standby would have to give up to get past a block that it cannot read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stake {
    /// The instants that it keeps for its VM.
    CommonPoint,
    /// Those, and its own recovery point.
    RecoveryPoint,
}

/// Whoever knows what else is left of the disks on one file system.
pub trait PointKeeper: std::fmt::Debug + Send + Sync {
    /// Whether `copy`, whose `stake` has counted as unreadable `since` then, may give that up. This never waits.
    fn may_give_up(&self, copy: CopyId, stake: Stake, since: Instant) -> bool;
}
