//! The file in which a copy keeps who writes through its disk's plain exports.

use std::io;
use std::path::Path;
use std::sync::Arc;

use parking_lot::Mutex;
use tidewater_ownership::WriterNote;

use crate::storage::{Directory, LazySlot, Slot, is_corrupt};

const FILE: &str = "plain-writer";

/// The stored note. A copy of a disk that no plain client has written has no such file.
#[derive(Debug)]
pub struct PlainWriterFile {
    directory: Arc<dyn Directory>,
    /// It is held while the file is written.
    slot: Mutex<LazySlot<WriterNote>>,
    durable: Mutex<WriterNote>,
}

impl PlainWriterFile {
    /// A damaged file does not keep the disk from its guests. A client that is still connected is noted again.
    pub(crate) fn open(directory: &Arc<dyn Directory>) -> io::Result<Self> {
        let (slot, stored) = match Slot::open_and_rewrite(&**directory, Path::new(FILE)) {
            Err(error) if is_corrupt(&error) => {
                tracing::error!(%error, "it is not known who has written through the plain exports");
                (None, None)
            }
            found => found?.unzip(),
        };
        Ok(Self {
            directory: Arc::clone(directory),
            slot: Mutex::new(slot.into()),
            durable: Mutex::new(stored.unwrap_or_default()),
        })
    }

    /// Returns the note as it was last made durable. This never waits for I/O.
    pub fn get(&self) -> WriterNote {
        self.durable.lock().clone()
    }

    /// Makes `note` durable. It blocks.
    pub fn store(&self, note: &WriterNote) -> io::Result<()> {
        let mut slot = self.slot.lock();
        slot.store(&*self.directory, Path::new(FILE), note)?;
        self.durable.lock().clone_from(note);
        Ok(())
    }

    /// Waits for a store that is under way, and refuses later ones.
    pub(crate) fn close(&self) {
        *self.slot.lock() = LazySlot::Closed;
    }
}
