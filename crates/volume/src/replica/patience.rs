//! Keeps a standby from giving anything up for reads that fail only for a while.
//!
//! A bad sector in a standby's files costs its recovery point or its pins, and those may be all that is left of
//! the disk. A cable or a controller that fails some reads for a few seconds looks the same at first. So such an
//! error counts as damage only once it has lasted. Until then the step fails, is reported, and is tried again.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;
use std::time::Instant;

use parking_lot::Mutex;
use tidewater_ownership::CopyId;

use crate::error::{Corruption, VolumeError};
use crate::storage::Directory;

/// Since when each copy on a file system has been held up by an unreadable block. It is kept outside the copies,
/// because such a block can also keep one from being opened.
pub(crate) type UnreadableSince = Mutex<HashMap<CopyId, Instant>>;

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
        let reserve = self.directory.reserve();
        let since =
            *(reserve.unreadable_since.lock().entry(self.copy)).or_insert_with(Instant::now);
        match since.elapsed() < self.directory.limits().unreadable_time {
            true => VolumeError::UnreadableForNow { offset }.into(),
            false => error,
        }
    }

    /// Records that the copy has read all that it needs.
    pub(super) fn reset(&self) {
        (self.directory.reserve().unreadable_since.lock()).remove(&self.copy);
    }
}
