//! The file in which an owner lists the replicas that it knows to differ, in case the registry forgets that.

use std::io;
use std::path::Path;
use std::sync::Arc;

use parking_lot::Mutex;
use tidewater_ownership::CopyId;

use crate::storage::{Directory, LazySlot, Slot, is_corrupt};

const FILE: &str = "differences";

/// The stored list. A copy that has never found a difference has no such file.
#[derive(Debug)]
pub struct DifferencesFile {
    directory: Arc<dyn Directory>,
    /// Held while the file is written.
    slot: Mutex<LazySlot<Vec<CopyId>>>,
    durable: Mutex<Vec<CopyId>>,
}

impl DifferencesFile {
    pub(crate) fn open(directory: &Arc<dyn Directory>) -> io::Result<Self> {
        let (slot, stored) = match Slot::open_and_rewrite(&**directory, Path::new(FILE)) {
            Ok(found) => found.unzip(),
            // The disk's record has the list too.
            Err(error) if is_corrupt(&error) => (None, None),
            Err(error) => return Err(error),
        };
        Ok(Self {
            directory: Arc::clone(directory),
            slot: Mutex::new(slot.into()),
            durable: Mutex::new(stored.unwrap_or_default()),
        })
    }

    /// The list as it was last made durable. This never waits for a sync.
    pub fn get(&self) -> Vec<CopyId> {
        self.durable.lock().clone()
    }

    /// Durably replaces the list with what `change` makes of it. Calls take turns.
    pub fn update(&self, change: impl FnOnce(&[CopyId]) -> Vec<CopyId>) -> io::Result<()> {
        let mut slot = self.slot.lock();
        let before = self.get();
        let after = change(&before);
        if after != before {
            slot.store(&*self.directory, Path::new(FILE), &after)?;
            *self.durable.lock() = after;
        }
        Ok(())
    }

    /// Waits for an update that is under way, and refuses later ones.
    pub(crate) fn close(&self) {
        *self.slot.lock() = LazySlot::Closed;
    }
}
