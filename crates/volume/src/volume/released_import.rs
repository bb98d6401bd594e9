//! Notices that an imported file has been put to another use since its copy became stale.
//!
//! The file is its operator's again from then on, but a disk can still be recovered from it. So the copy
//! stores which file it has left, and when that was last written. A change of owner or mode does not count.

use std::io;
use std::path::Path;

use serde::{Deserialize, Serialize};
use tidewater_ownership::Validity;

use super::Volume;
use crate::storage::{FileTime, Slot, is_same_time};

const RELEASED_FILE: &str = "released";

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct ReleasedImport {
    inode: u64,
    modified: FileTime,
}

impl Volume {
    /// Describes the imported file of a stale copy, unless that has been done. The copy must have made its
    /// last write to the file. It blocks.
    pub fn release_import(&self) -> io::Result<()> {
        let is_due = self.identity.image.is_absolute() && self.epochs().validity == Validity::Stale;
        if !is_due || self.released_import()?.is_some() {
            return Ok(());
        }
        self.state.check_open()?;
        let Some(released) = self.describe_import() else {
            return Ok(());
        };
        // An ordinary sync may leave out the time of the last write.
        self.image.sync_attributes()?;
        Slot::create(&*self.directory, Path::new(RELEASED_FILE), &released).map(drop)
    }

    /// Returns whether the imported file has been written, replaced or removed since
    /// [`Volume::release_import`]. It blocks.
    pub fn is_import_reused(&self) -> io::Result<bool> {
        Ok(self.released_import()?.is_some_and(|then| {
            !self.describe_import().is_some_and(|now| {
                now.inode == then.inode && is_same_time(now.modified, then.modified)
            })
        }))
    }

    fn released_import(&self) -> io::Result<Option<ReleasedImport>> {
        let stored = Slot::open(&*self.directory, Path::new(RELEASED_FILE))?;
        Ok(stored.map(|(_, released)| released))
    }

    fn describe_import(&self) -> Option<ReleasedImport> {
        let file = self.directory.metadata(&self.identity.image)?;
        Some(ReleasedImport {
            inode: file.inode,
            modified: file.modified,
        })
    }
}
