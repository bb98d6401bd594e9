//! Notices that an imported file has been put to another use since its copy became stale.
//!
//! The file is its operator's again from then on, but a disk can still be recovered from it. So the copy
//! stores which file it has left, and when that was last changed. Unlike the time of the last write, that
//! time cannot be put back.

use std::io;
use std::path::Path;

use serde::{Deserialize, Serialize};
use tidewater_ownership::{Epoch, Validity};

use super::Volume;
use crate::storage::{FileTime, Slot, is_same_time};

const RELEASED_FILE: &str = "released";

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct ReleasedImport {
    inode: u64,
    changed: FileTime,
    /// Whether the copy was open when the disk left it. Otherwise the file may have been reused already.
    was_watched: bool,
}

impl Volume {
    /// Describes the imported file of a stale copy, unless that has been done. Nothing may write to the copy
    /// any more. `was_watched` says whether it has been open since before the disk left it. It blocks.
    pub fn release_import(&self, was_watched: bool) -> io::Result<()> {
        let is_due = self.identity.image.is_absolute() && self.epochs().validity == Validity::Stale;
        if !is_due || self.released_import()?.is_some() {
            return Ok(());
        }
        self.state.check_open()?;
        if self.epochs().won == Epoch::UNINITIALIZED {
            self.replica.reset_to_last_point()?;
        }
        // This raises the sync counter for the last time, which counts as a change of the file.
        self.image.sync()?;
        // An ordinary sync may leave out the time of the last change.
        self.image.sync_attributes()?;
        let Some(file) = self.directory.metadata(&self.identity.image) else {
            return Ok(());
        };
        let released = ReleasedImport {
            inode: file.inode,
            changed: file.changed,
            was_watched,
        };
        Slot::create(&*self.directory, Path::new(RELEASED_FILE), &released).map(drop)
    }

    /// Returns whether the imported file may have been changed, replaced or removed since the disk left it.
    /// It blocks.
    pub fn may_import_be_reused(&self) -> io::Result<bool> {
        let Some(then) = self.released_import()? else {
            return Ok(false);
        };
        // The file of a kept copy was never given back to its operator.
        let was_right = then.was_watched || self.notes.get().kept.is_some();
        let is_same = (self.directory.metadata(&self.identity.image))
            .is_some_and(|now| now.inode == then.inode && is_same_time(now.changed, then.changed));
        Ok(!was_right || !is_same)
    }

    fn released_import(&self) -> io::Result<Option<ReleasedImport>> {
        let stored = Slot::open(&*self.directory, Path::new(RELEASED_FILE))?;
        Ok(stored.map(|(_, released)| released))
    }
}
