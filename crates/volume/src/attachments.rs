//! The file in which a copy keeps its disk's attachments, and so its fences against guests.

use std::io;
use std::path::Path;

use parking_lot::Mutex;
use tidewater_ownership::Attachments;

use crate::storage::{Directory, Slot};

const FILE: &str = "attachments";

/// A copy of a disk that has never been attached has no such file.
#[derive(Debug)]
pub(crate) struct AttachmentsFile(Mutex<State>);

#[derive(Debug)]
enum State {
    Absent,
    Open(Slot<Attachments>),
    /// The directory may be deleted or opened anew by now, so a late store must not touch it.
    Closed,
}

impl AttachmentsFile {
    /// Returns the file, and the attachments that were last stored in it.
    pub(crate) fn open(directory: &dyn Directory) -> io::Result<(Self, Attachments)> {
        let (state, stored) = match Slot::open(directory, Path::new(FILE))? {
            Some((slot, stored)) => (State::Open(slot), stored),
            None => (State::Absent, Attachments::default()),
        };
        Ok((Self(Mutex::new(state)), stored))
    }

    /// An existing file is overwritten in place, so that a full host can still fence a guest.
    pub(crate) fn store(
        &self,
        directory: &dyn Directory,
        attachments: &Attachments,
    ) -> io::Result<()> {
        let mut state = self.0.lock();
        match &mut *state {
            State::Absent => {
                *state = State::Open(Slot::create(directory, Path::new(FILE), attachments)?)
            }
            State::Open(slot) => slot.store_large(attachments)?,
            State::Closed => return Err(io::Error::other("the copy has been closed")),
        }
        Ok(())
    }

    /// Waits for a store that is under way, and refuses later ones.
    pub(crate) fn close(&self) {
        *self.0.lock() = State::Closed;
    }
}
