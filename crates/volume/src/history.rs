//! A copy's `history` file, which holds what is needed to notice that an owner was rolled back.
//!
//! The file has the disk's [`RestartHistory`], and a fingerprint of this copy's files. The
//! fingerprint is renewed only when the copy is known to be current or is about to be made so: when
//! it wins an epoch, and when it accepts a stream. Merely restarting never clears the evidence of a
//! rollback.

use std::io;
use std::path::Path;
use std::sync::Arc;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidewater_ownership::{Epoch, FileEvidence, Position, Restart, RestartHistory, StartGrounds};

use crate::fingerprint::{Fingerprint, was_state_restored_in_place};
use crate::state::Identity;
use crate::storage::{Directory, LazySlot, Slot, is_corrupt};

const HISTORY_FILE: &str = "history";

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Contents {
    fingerprint: Fingerprint,
    restarts: RestartHistory,
}

/// The history file, and its last durable contents.
#[derive(Debug)]
pub(crate) struct HistoryFile {
    directory: Arc<dyn Directory>,
    /// The fingerprint of the files that are open. It does not change while they are.
    fingerprint: Fingerprint,
    /// Held while the file is written.
    slot: Mutex<LazySlot<Contents>>,
    /// Reading this never waits for a sync.
    stored: Mutex<Option<Contents>>,
    /// Where a starting owner found its copy, and why it may serve, until it has won an epoch.
    starting: Mutex<Option<(Position, StartGrounds)>>,
}

impl HistoryFile {
    /// Call before the state file is opened, since that erases a trace which this looks for.
    pub(crate) fn open(directory: &Arc<dyn Directory>, identity: &Identity) -> io::Result<Self> {
        let (slot, stored) = match Slot::open(&**directory, Path::new(HISTORY_FILE)) {
            Ok(found) => found.unzip(),
            Err(error) if is_corrupt(&error) => {
                tracing::error!(%error, "the disk's earlier restarts are forgotten");
                (None, Some(Contents::default()))
            }
            Err(error) => return Err(error),
        };
        let file = Self {
            directory: Arc::clone(directory),
            fingerprint: Fingerprint::take(&**directory, identity),
            slot: Mutex::new(slot.into()),
            stored: stored.into(),
            starting: None.into(),
        };
        if file.evidence() == FileEvidence::Untouched && was_state_restored_in_place(&**directory) {
            file.store(Fingerprint::default(), file.restarts())?;
        }
        Ok(file)
    }

    /// What has happened to the copy's files since it was last known to be current.
    pub(crate) fn evidence(&self) -> FileEvidence {
        match &*self.stored.lock() {
            Some(stored) => stored.fingerprint.compare(&self.fingerprint),
            // The copy is new, or was written by a version that kept no fingerprint.
            None => FileEvidence::Remounted,
        }
    }

    pub(crate) fn restarts(&self) -> RestartHistory {
        self.stored
            .lock()
            .as_ref()
            .map(|stored| stored.restarts.clone())
            .unwrap_or_default()
    }

    pub(crate) fn begin_restart(&self, from: Position, grounds: StartGrounds) {
        *self.starting.lock() = Some((from, grounds));
    }

    /// Adds the pending restart to the history. Call this before storing that the copy has won
    /// `epoch`. A handoff has nothing to write, because the destination stored the history when it
    /// accepted the stream.
    pub(crate) fn record_win(&self, epoch: Epoch) -> io::Result<()> {
        let mut restarts = self.restarts();
        if let Some((from, grounds)) = *self.starting.lock() {
            restarts.record(Restart {
                from,
                resumed_in: epoch,
                grounds,
            });
        }
        self.confirm(restarts)?;
        *self.starting.lock() = None;
        Ok(())
    }

    /// Stores `restarts`, and that the files which are open are the current ones.
    pub(crate) fn confirm(&self, restarts: RestartHistory) -> io::Result<()> {
        self.store(self.fingerprint, restarts)
    }

    fn store(&self, fingerprint: Fingerprint, restarts: RestartHistory) -> io::Result<()> {
        let contents = Contents {
            fingerprint,
            restarts,
        };
        let mut slot = self.slot.lock();
        if slot.is_open() && self.stored.lock().as_ref() == Some(&contents) {
            return Ok(());
        }
        slot.store(&*self.directory, Path::new(HISTORY_FILE), &contents)?;
        *self.stored.lock() = Some(contents);
        Ok(())
    }

    /// Waits for a store that is under way, and refuses later ones.
    pub(crate) fn close(&self) {
        *self.slot.lock() = LazySlot::Closed;
    }
}
