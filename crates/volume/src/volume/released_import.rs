//! Notices that an imported file has been put to another use since its copy became stale.
//!
//! The file is its operator's again from then on, but a disk can still be recovered from it. So the copy
//! stores which file it has left, and when that was last changed. Unlike the time of the last write, that
//! time cannot be put back. A copy may learn late that it is stale, so it watches the file for as long as
//! the disk can leave without its knowledge, which is whenever it is not serving guests. A power cut can undo
//! that time, so after a reboot the file must also have [its digest](super::import_digest).

use std::io;
use std::path::Path;

use serde::{Deserialize, Serialize};
use tidewater_ownership::{Epoch, Validity};

use super::Volume;
use crate::storage::{EditWatch, FileTime, Slot, is_same_time};

const RELEASED_FILE: &str = "released";

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct ReleasedImport {
    inode: u64,
    changed: FileTime,
    /// Whether the file was watched since before the disk left it, and nothing else had changed it.
    was_watched: bool,
}

impl Volume {
    /// Starts to watch an imported file for other programs' changes, as opening the copy does. An owner calls
    /// this before it hands the disk over. It blocks.
    pub fn watch_import(&self) {
        self.import_watch().inspect(|watch| watch.start());
    }

    /// Stops watching an imported file. Call this before guests may write. It never blocks.
    pub fn stop_watching_import(&self) {
        self.import_watch().inspect(|watch| watch.stop());
    }

    /// Whether no other program can have changed the image since it began to be watched. It blocks.
    pub(super) fn is_import_unedited(&self) -> bool {
        self.import_watch().is_none_or(EditWatch::is_unedited)
    }

    fn import_watch(&self) -> Option<&EditWatch> {
        (self.image.file().edit_watch()).filter(|_| self.identity.image.is_absolute())
    }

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
            was_watched: was_watched && self.is_import_unedited(),
        };
        if released.was_watched {
            self.import_check.trust_times();
        }
        Slot::create(&*self.directory, Path::new(RELEASED_FILE), &released).map(drop)
    }

    /// Returns whether the imported file may have been changed, replaced or removed since the disk left it.
    /// It blocks, and after a reboot may read the whole file.
    pub fn may_import_be_reused(&self) -> io::Result<bool> {
        // The file of a kept copy was never given back to its operator.
        let is_kept = self.notes.get().kept.is_some();
        let Some(then) = self.released_import()? else {
            let is_stale = self.epochs().validity == Validity::Stale;
            let was_unwatched = self.was_opened_stale && self.identity.image.is_absolute();
            return Ok(is_stale && !is_kept && (was_unwatched || !self.is_import_unedited()));
        };
        let is_same = self.has_times_of(&then)
            && (is_kept || (then.was_watched && self.would_import_show_edits()));
        Ok(!is_same)
    }

    /// Whether the imported file is as the disk left it, to judge by its times.
    pub(super) fn is_import_as_released(&self) -> bool {
        matches!(self.released_import(), Ok(Some(then)) if then.was_watched && self.has_times_of(&then))
    }

    fn has_times_of(&self, then: &ReleasedImport) -> bool {
        (self.directory.metadata(&self.identity.image))
            .is_some_and(|now| now.inode == then.inode && is_same_time(now.changed, then.changed))
    }

    fn released_import(&self) -> io::Result<Option<ReleasedImport>> {
        let stored = Slot::open(&*self.directory, Path::new(RELEASED_FILE))?;
        Ok(stored.map(|(_, released)| released))
    }
}
