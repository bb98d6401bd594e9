//! What the copy's other files tell its checksums about the blocks that a crash has left open.

use std::io;
use std::path::Path;

use tidewater_ownership::Sequence;

use crate::checksums::{LastRun, Listing, ListingLog};
use crate::state::{LOG_FILE, Staging};
use crate::storage::{Directory, FileTime, is_corrupt};
use crate::tracking::is_log_damaged;
use crate::units::Runs;
use crate::{log, replica};

/// What is known of how the copy was last left.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Crash {
    /// The time of the image's last write, if it is known to have kept its unsynced writes.
    pub cached: Option<FileTime>,
    /// What the state file says about a standby's log.
    pub staging: Staging,
}

impl LastRun for Crash {
    fn cached(&self) -> Option<FileTime> {
        self.cached
    }

    fn blocks_of(
        &self,
        directory: &dyn Directory,
        Listing { log, from }: Listing,
    ) -> io::Result<Option<Runs>> {
        let blocks = match log {
            ListingLog::Owner { salt } => {
                log::blocks_after(directory, Path::new(LOG_FILE), salt, Sequence(from))
            }
            ListingLog::Standby { salt, segment } => {
                replica::blocks_from(directory, self.staging, salt, segment, from)
            }
        };
        match blocks {
            Err(error) if is_corrupt(&error) || is_log_damaged(&error) => Ok(None),
            blocks => blocks,
        }
    }
}
