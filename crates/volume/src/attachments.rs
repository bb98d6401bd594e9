//! The file in which a copy keeps its disk's attachments, and so its fences against guests.

use std::io;
use std::path::Path;

use parking_lot::Mutex;
use tidewater_ownership::Attachments;

use crate::storage::{Directory, LazySlot, Slot};

const FILE: &str = "attachments";

/// The stored attachments. A copy of a disk that has never been attached has no such file.
#[derive(Debug)]
pub(crate) struct AttachmentsFile(Mutex<LazySlot<Attachments>>);

impl AttachmentsFile {
    /// Returns the file, and the attachments that were last stored in it.
    pub(crate) fn open(directory: &dyn Directory) -> io::Result<(Self, Attachments)> {
        let (slot, stored) = Slot::open_and_rewrite(directory, Path::new(FILE))?.unzip();
        Ok((Self(Mutex::new(slot.into())), stored.unwrap_or_default()))
    }

    /// An existing file is overwritten in place, so that a full host can still fence a guest.
    pub(crate) fn store(
        &self,
        directory: &dyn Directory,
        attachments: &Attachments,
    ) -> io::Result<()> {
        self.0.lock().store(directory, Path::new(FILE), attachments)
    }

    /// Waits for a store that is under way, and refuses later ones.
    pub(crate) fn close(&self) {
        *self.0.lock() = LazySlot::Closed;
    }
}
