//! Binds an image on a file system of its own to the copy's state file.
//!
//! Such an image can be reverted to a snapshot while the state file, which holds the copy's
//! position, stays current. So the image carries a *sync counter* in an extended attribute, and the
//! state file holds a value that the counter is known to have reached. An image with a lower
//! counter was rolled back. The counter rises in three steps, each durable before the next begins:
//!
//! 1. The image's data is synced. No snapshot can then have the new counter without that data.
//! 2. The image gets the new counter.
//! 3. The state file gets it too. A power cut can therefore leave the image's counter ahead of the
//!    stored one, but never behind it.

use std::io::{self, ErrorKind};
use std::sync::Arc;

use parking_lot::Mutex;

use crate::error::VolumeError;
use crate::state::{COUNT_MAX, StateFile};
use crate::storage::{File, is_out_of_space};

/// Raises the sync counter of one image.
#[derive(Debug)]
pub(crate) struct SyncCounter {
    file: Arc<dyn File>,
    state: Arc<StateFile>,
    /// Held while the counter is raised.
    progress: Mutex<Progress>,
}

#[derive(Debug, Default)]
struct Progress {
    /// The image's counter.
    value: u64,
    /// How many of the image's writes had been synced when the counter was last raised.
    covered_writes: u64,
    /// Whether the file system refused the last attempt to raise it.
    was_refused: bool,
    is_closed: bool,
}

impl SyncCounter {
    /// Reads the counter of the image `file`. Returns `None` if the image was rolled back. Its
    /// counter must then never rise, because that would hide the rollback.
    pub(crate) fn open(file: &Arc<dyn File>, state: &Arc<StateFile>) -> io::Result<Option<Self>> {
        let stored = state.get().sync_counter;
        let value = match file.sync_counter() {
            Err(error) if stored == 0 && is_refusal(&error) => 0,
            found => found?.min(COUNT_MAX),
        };
        Ok((value >= stored).then(|| Self {
            file: Arc::clone(file),
            state: Arc::clone(state),
            progress: Mutex::new(Progress {
                value,
                ..Progress::default()
            }),
        }))
    }

    /// Raises the counter, unless it already covers the `synced_writes` that the caller has made
    /// durable. An error must be treated as a failed sync.
    ///
    /// The counter stays as it is if the file system has no extended attributes, or no room to
    /// change one. Failing instead would keep the disk from being moved off that file system.
    pub(crate) fn cover(&self, synced_writes: u64) -> io::Result<()> {
        let mut progress = self.progress.lock();
        if progress.covered_writes >= synced_writes {
            return Ok(());
        }
        if progress.is_closed {
            return Err(VolumeError::Closed.into());
        }
        let value = progress.value + 1;
        match self.file.set_sync_counter(value) {
            Err(error) if is_refusal(&error) => {
                if !std::mem::replace(&mut progress.was_refused, true) {
                    tracing::warn!(
                        %error,
                        "cannot set an extended attribute on the imported image, so a rollback of \
                         its file system may go unnoticed"
                    );
                }
                return Ok(());
            }
            result => result?,
        }
        self.file.sync_with_attributes()?;
        self.state.update(|state| state.sync_counter = value)?;
        *progress = Progress {
            value,
            covered_writes: synced_writes,
            ..Progress::default()
        };
        Ok(())
    }

    /// Waits for a raise that is under way, and refuses later ones. The copy may then be opened
    /// anew, and a thread that was stalled must not put a lower counter over the new one.
    pub(crate) fn close(&self) {
        self.progress.lock().is_closed = true;
    }
}

fn is_refusal(error: &io::Error) -> bool {
    is_out_of_space(error)
        || matches!(
            error.kind(),
            ErrorKind::Unsupported | ErrorKind::PermissionDenied
        )
}
