//! The facts that a copy keeps in case the registry is lost, or is restored from a backup.

use std::io;
use std::path::Path;
use std::sync::Arc;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidewater_ownership::{CopyId, KeepReason, MoveId, Provisioning, ReplicaNotes};

use crate::error::VolumeError;
use crate::state::StateFile;
use crate::storage::{Directory, Slot};

const NOTES_FILE: &str = "notes";
/// It exists only for a disk that has not always been thin.
const PROVISIONING_FILE: &str = "provisioning";

/// The facts about a copy that only the registry would otherwise hold.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Notes {
    /// The replicas that could take the disk from this copy.
    pub replicas: ReplicaNotes,
    /// The registry's proof that it granted this copy the last epoch that it won, or else that it made
    /// this copy a replica.
    pub proof: Option<u64>,
    /// Set once the record keeps this copy until an operator discards it.
    pub kept: Option<KeepReason>,
    /// The baseline of the latest move that needed one. It serves only to show progress.
    pub move_baseline: Option<MoveBaseline>,
    /// The disk's provisioning. It has a file of its own, so that the others keep their format.
    #[serde(skip)]
    pub provisioning: Provisioning,
}

/// Relates a move's count of bytes to the count of the mirror that carries the move.
///
/// The two differ if the mirror served a standby before the move, or if the move was redirected.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MoveBaseline {
    /// The move.
    pub id: MoveId,
    /// The copy that the mirror sends to.
    pub peer: CopyId,
    /// What the mirror had sent before the move began.
    pub mirror_bytes: u64,
    /// What the move had sent to its earlier destinations.
    pub earlier_bytes: u64,
}

impl MoveBaseline {
    /// Returns what the move has sent, given that its mirror has sent `mirror_bytes` in all.
    pub fn bytes_sent(&self, mirror_bytes: u64) -> u64 {
        mirror_bytes
            .saturating_sub(self.mirror_bytes)
            .saturating_add(self.earlier_bytes)
    }
}

/// A copy's [`Notes`] as they are on the device. Reading them never waits for a sync.
#[derive(Debug)]
pub struct NotesFile {
    directory: Arc<dyn Directory>,
    durable: Mutex<Notes>,
    /// Held while the file is replaced, so that no update overwrites a later one or follows the
    /// closing.
    is_closed: Mutex<bool>,
}

impl NotesFile {
    pub(crate) fn open(directory: &Arc<dyn Directory>) -> io::Result<Self> {
        let name = Path::new(NOTES_FILE);
        let stored = match Slot::open_and_rewrite(&**directory, name) {
            // A replica notes only what its record says, and does so again. An owner's notes cannot be replaced.
            Err(error)
                if error.kind() == io::ErrorKind::InvalidData
                    && !StateFile::has_owned(&**directory)? =>
            {
                tracing::error!(%error, "replacing the damaged notes of a replica");
                Slot::create(&**directory, name, &Notes::default())?;
                None
            }
            opened => opened?,
        };
        let provisioning = Slot::open_and_rewrite(&**directory, Path::new(PROVISIONING_FILE))?;
        let notes = Notes {
            provisioning: provisioning.map(|(_, it)| it).unwrap_or_default(),
            ..stored.map(|(_, notes)| notes).unwrap_or_default()
        };
        Ok(Self {
            directory: Arc::clone(directory),
            durable: Mutex::new(notes),
            is_closed: Mutex::new(false),
        })
    }

    /// The notes as they were last made durable.
    pub fn get(&self) -> Notes {
        self.durable.lock().clone()
    }

    /// Makes `change` durable. A change that alters nothing costs no I/O.
    pub fn update(&self, change: impl FnOnce(&mut Notes)) -> io::Result<()> {
        let is_closed = self.is_closed.lock();
        let mut notes = self.get();
        change(&mut notes);
        if notes != self.get() {
            if *is_closed {
                return Err(VolumeError::Closed.into());
            }
            Slot::create(&*self.directory, Path::new(NOTES_FILE), &notes)?;
            if notes.provisioning != self.get().provisioning {
                let name = Path::new(PROVISIONING_FILE);
                Slot::create(&*self.directory, name, &notes.provisioning)?;
            }
            *self.durable.lock() = notes;
        }
        Ok(())
    }

    /// Waits for an update that is under way, and refuses every later change.
    pub(crate) fn close(&self) {
        *self.is_closed.lock() = true;
    }
}
