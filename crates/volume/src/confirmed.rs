//! The file in which an owner remembers how far its sync standby has confirmed durable writes.
//!
//! A standby whose device is reverted to a snapshot cannot tell, and may take over from a dead
//! owner with old data. The former owner compares this position with the one at which the standby
//! took over, and so finds out whether it holds flushed writes that its successor lacks.
//!
//! The position is stored before each report and never on a guest's path, so it is a lower bound.

use std::io;
use std::path::Path;

use parking_lot::Mutex;
use tidewater_ownership::Position;

use crate::storage::{Directory, LazySlot, Slot, is_corrupt};

const FILE: &str = "confirmed";

/// The stored position. A copy that has never had a sync standby has no such file.
#[derive(Debug)]
pub(crate) struct ConfirmedFile {
    /// Held while the file is written.
    slot: Mutex<LazySlot<Position>>,
    /// Reading this never waits for a sync.
    stored: Mutex<Position>,
}

impl ConfirmedFile {
    /// Opens the file. A damaged one counts as absent, because zero is a valid lower bound too.
    pub(crate) fn open(directory: &dyn Directory) -> io::Result<Self> {
        let (slot, stored) = match Slot::open(directory, Path::new(FILE)) {
            Ok(found) => found.unzip(),
            Err(error) if is_corrupt(&error) => {
                tracing::error!(%error, "what the sync standby had confirmed is forgotten");
                (None, None)
            }
            Err(error) => return Err(error),
        };
        Ok(Self {
            slot: Mutex::new(slot.into()),
            stored: Mutex::new(stored.unwrap_or_default()),
        })
    }

    pub(crate) fn get(&self) -> Position {
        *self.stored.lock()
    }

    /// Makes `position` durable, if it is higher than the stored one.
    pub(crate) fn raise(&self, directory: &dyn Directory, position: Position) -> io::Result<()> {
        let mut slot = self.slot.lock();
        if position > self.get() {
            slot.store(directory, Path::new(FILE), &position)?;
            *self.stored.lock() = position;
        }
        Ok(())
    }

    /// Waits for a store that is under way, and refuses later ones.
    pub(crate) fn close(&self) {
        *self.slot.lock() = LazySlot::Closed;
    }
}
