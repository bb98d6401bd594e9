//! Keeps a standby from giving anything up for reads that fail only for a while.
//!
//! A bad sector in a standby's files costs its recovery point or its pins, and those may be all that is left of
//! the disk. A cable or a controller that fails some reads for a few seconds looks the same at first. So such an
//! error counts as damage only once it has lasted. Until then the step fails, is reported, and is tried again.
//!
//! No time proves that a fault will not end. So a standby's recovery point and its pins also stay until a
//! [`PointKeeper`](crate::PointKeeper) lets them go. If the owner is dead and the log cannot be read for an hour, the
//! standby fails every read for that hour, and then has its point again.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tidewater_ownership::{CopyId, Epoch};

use crate::error::{Corruption, VolumeError};
use crate::state::StateFile;
use crate::storage::{Directory, FailedTries, Stake};

/// The drive may have been sound between two tries, so each pause counts for at most one of this many shares of
/// the time that makes a bad sector. The agent's own retries are more frequent than that.
const PAUSES_MIN: u32 = 5;

/// Decides whether one copy's unreadable blocks are damage.
#[derive(Clone, Debug)]
pub(crate) struct Patience {
    pub directory: Arc<dyn Directory>,
    pub copy: CopyId,
    pub state: Arc<StateFile>,
}

impl Patience {
    /// Returns `error`, unless it reports a bad sector too early. It is then replaced by one that is not damage.
    pub(crate) fn judge(&self, error: io::Error) -> io::Error {
        match bad_sector(&error) {
            Some(offset) if !self.has_run_out() => VolumeError::UnreadableForNow { offset }.into(),
            _ => error,
        }
    }

    /// Like [`Patience::judge`], for a bad sector that would cost a standby its `stake`. An owner has the disk itself.
    pub(crate) fn judge_for(&self, stake: Stake, error: io::Error) -> io::Error {
        let Some(offset) = bad_sector(&error) else {
            return error;
        };
        let Some(ran_out_at) = self.note_failure() else {
            return VolumeError::UnreadableForNow { offset }.into();
        };
        let reserve = self.directory.reserve();
        let keeper = reserve.point_keeper.get().filter(|_| !self.is_owner());
        match keeper.is_none_or(|it| it.may_give_up(self.copy, stake, ran_out_at)) {
            true => error,
            false => VolumeError::PointUnreadable { offset }.into(),
        }
    }

    /// Whether the copy has ever owned the disk.
    pub(crate) fn is_owner(&self) -> bool {
        self.state.get().epochs.won > Epoch::UNINITIALIZED
    }

    /// Records a failed try, and returns whether the tries have failed for long enough to give up.
    pub(crate) fn has_run_out(&self) -> bool {
        self.note_failure().is_some()
    }

    /// Records a failed try, and returns since when the tries have failed for long enough.
    fn note_failure(&self) -> Option<Instant> {
        let reserve = self.directory.reserve();
        let (limit, now) = (self.directory.limits().unreadable_time, Instant::now());
        let mut times = reserve.unreadable_times.lock();
        let tries = times.entry(self.copy).or_insert(FailedTries {
            lasted: Duration::ZERO,
            last_at: now,
            ran_out_at: None,
        });
        tries.lasted += (now - std::mem::replace(&mut tries.last_at, now)).min(limit / PAUSES_MIN);
        (tries.lasted >= limit).then(|| *tries.ran_out_at.get_or_insert(now))
    }

    /// Records that the copy has read all that it needs.
    pub(crate) fn reset(&self) {
        (self.directory.reserve().unreadable_times.lock()).remove(&self.copy);
    }
}

/// Whether `error` says that a standby keeps what it has long been unable to read.
pub(crate) fn is_kept_unread(error: &io::Error) -> bool {
    let cause = error.get_ref().and_then(|cause| cause.downcast_ref());
    matches!(cause, Some(VolumeError::PointUnreadable { .. }))
}

/// Returns the offset of the bad sector that `error` reports.
fn bad_sector(error: &io::Error) -> Option<u64> {
    match error.get_ref()?.downcast_ref()? {
        VolumeError::Corrupt(Corruption::BadSector { offset }) => Some(*offset),
        _ => None,
    }
}
