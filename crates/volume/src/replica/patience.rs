//! Keeps a standby from giving anything up for reads that fail only for a while.
//!
//! A bad sector in a standby's files costs its recovery point or its pins, and those may be all that is left of
//! the disk. A cable or a controller that fails some reads for a few seconds looks the same at first. So such an
//! error counts as damage only once it has lasted. Until then the step fails, is reported, and is tried again.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tidewater_ownership::CopyId;

use crate::error::{Corruption, VolumeError};
use crate::storage::Directory;

/// The drive may have been sound between two tries, so each pause counts for at most one of this many shares of
/// the time that makes a bad sector. The agent's own retries are more frequent than that.
const PAUSES_MIN: u32 = 5;

/// How long each copy on a file system has been held up by an unreadable block, and when it last tried. It is
/// kept outside the copies, because such a block can also keep one from being opened.
pub(crate) type UnreadableTimes = Mutex<HashMap<CopyId, (Duration, Instant)>>;

/// Decides whether one copy's unreadable blocks are damage.
#[derive(Clone, Debug)]
pub(super) struct Patience {
    pub directory: Arc<dyn Directory>,
    pub copy: CopyId,
}

impl Patience {
    /// Returns `error`, unless it reports a bad sector too early. It is then replaced by one that is not damage.
    pub(super) fn judge(&self, error: io::Error) -> io::Error {
        let cause = error.get_ref().and_then(|cause| cause.downcast_ref());
        let Some(&VolumeError::Corrupt(Corruption::BadSector { offset })) = cause else {
            return error;
        };
        match self.has_run_out() {
            false => VolumeError::UnreadableForNow { offset }.into(),
            true => error,
        }
    }

    /// Records a failed try, and returns whether the tries have failed for long enough to give up.
    pub(super) fn has_run_out(&self) -> bool {
        let reserve = self.directory.reserve();
        let (limit, now) = (self.directory.limits().unreadable_time, Instant::now());
        let mut times = reserve.unreadable_times.lock();
        let (lasted, tried_at) = times.entry(self.copy).or_insert((Duration::ZERO, now));
        *lasted += (now - std::mem::replace(tried_at, now)).min(limit / PAUSES_MIN);
        *lasted >= limit
    }

    /// Records that the copy has read all that it needs.
    pub(super) fn reset(&self) {
        (self.directory.reserve().unreadable_times.lock()).remove(&self.copy);
    }
}
