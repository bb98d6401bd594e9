//! Binds an image that is on a file system of its own, or still in place, to the copy's state file.
//!
//! Such an image can be reverted to a snapshot while the state file, which holds the copy's
//! position, stays current. So the image carries a *sync counter* in an extended attribute, and the
//! state file holds a value that the counter is known to have reached. An image with a lower
//! counter was rolled back. The counter rises in four steps, each durable before the next begins:
//!
//! 1. The image's data is synced. No snapshot can then have the new counter without that data.
//! 2. The file `counter` announces the new counter. An image with a higher one than was announced is
//!    therefore newer than the copy's other files, which must have been rolled back.
//! 3. The image gets the new counter.
//! 4. The state file gets it too. A power cut can therefore leave the image's counter ahead of the
//!    stored one, but never behind it.
//!
//! A file system may have no extended attributes, or no room to change one. The time of the image's last
//! write then stands in for the counter, and is stored in `counter` once it is durable.

use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::error::VolumeError;
use crate::state::{COUNT_MAX, StateFile};
use crate::storage::{
    Directory, File, FileTime, LazySlot, Slot, is_corrupt, is_earlier, is_out_of_space,
};

const COUNTER_FILE: &str = "counter";
/// The stored counter of an image that was found in some other way to have been rolled back. No image
/// reaches it, so that finding lasts for as long as the copy does.
pub(crate) const ROLLED_BACK: u64 = u64::MAX;

/// Raises the sync counter of one image.
#[derive(Debug)]
pub(crate) struct SyncCounter {
    directory: Arc<dyn Directory>,
    /// The image's path.
    image: PathBuf,
    file: Arc<dyn File>,
    state: Arc<StateFile>,
    /// Whether the image was newer than the copy's other files when it was opened.
    is_image_ahead: bool,
    /// Held while the counter is raised.
    progress: Mutex<Progress>,
}

/// The contents of [`COUNTER_FILE`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct CounterBounds {
    /// The highest counter that this copy can have given its image.
    announced: u64,
    /// The time of the image's last write, if the last attempt to raise the counter was refused.
    modified: Option<FileTime>,
}

#[derive(Debug)]
struct Progress {
    /// The image's counter.
    value: u64,
    /// How many of the image's writes had been synced when the counter was last raised.
    covered_writes: u64,
    slot: LazySlot<CounterBounds>,
    bounds: CounterBounds,
    is_closed: bool,
}

impl SyncCounter {
    /// Reads the counter of the image `file`, whose path is `image`. Returns `None` if the image was
    /// rolled back. Its counter must then never rise, because that would hide the rollback.
    pub(crate) fn open(
        directory: &Arc<dyn Directory>,
        image: &Path,
        file: &Arc<dyn File>,
        state: &Arc<StateFile>,
    ) -> io::Result<Option<Self>> {
        let stored = state.get().sync_counter;
        if stored == ROLLED_BACK {
            return Ok(None);
        }
        let value = match file.sync_counter() {
            Err(error) if stored == 0 && is_refusal(&error) => 0,
            found => found?.min(COUNT_MAX),
        };
        let (slot, bounds) = match Slot::open_and_rewrite(&**directory, Path::new(COUNTER_FILE)) {
            Err(error) if is_corrupt(&error) => (None, None),
            found => found?.unzip(),
        };
        let is_image_ahead = match bounds {
            Some(CounterBounds { announced, .. }) => value > announced.max(stored),
            // A new copy takes its image as it finds it. An earlier version announced nothing.
            None => stored > 0 && value > stored + 1,
        };
        let bounds = bounds.unwrap_or_default();
        let modified = directory.metadata(image).map(|image| image.modified);
        let is_older =
            (modified.zip(bounds.modified)).is_some_and(|(now, then)| is_earlier(now, then));
        Ok((value >= stored && !is_older).then(|| Self {
            directory: Arc::clone(directory),
            image: image.to_owned(),
            file: Arc::clone(file),
            state: Arc::clone(state),
            is_image_ahead,
            progress: Mutex::new(Progress {
                value,
                covered_writes: 0,
                slot: slot.into(),
                bounds,
                is_closed: false,
            }),
        }))
    }

    /// Whether the image was newer than the copy's other files when it was opened. Raising the counter
    /// erases the proof of that.
    pub(crate) fn is_image_ahead(&self) -> bool {
        self.is_image_ahead
    }

    /// Whether the last attempt to raise the counter was refused, so that an image which is ahead
    /// cannot be told from one that is not.
    pub(crate) fn was_refused(&self) -> bool {
        self.progress.lock().bounds.modified.is_some()
    }

    /// Raises the counter, unless it already covers the `synced_writes` that the caller has made
    /// durable. An error must be treated as a failed sync.
    ///
    /// A lack of space is no error, because that would keep the disk from being moved off a full host.
    pub(crate) fn cover(&self, synced_writes: u64) -> io::Result<()> {
        let progress = &mut *self.progress.lock();
        if progress.covered_writes >= synced_writes {
            return Ok(());
        }
        if progress.is_closed {
            return Err(VolumeError::Closed.into());
        }
        let value = progress.value + 1;
        let announcement = CounterBounds {
            announced: value,
            ..progress.bounds
        };
        match self.store(progress, announcement) {
            Err(error) if is_out_of_space(&error) => {
                tracing::warn!(%error, "a rollback of the imported image may go unnoticed for now");
                return Ok(());
            }
            result => result?,
        }
        let is_raised = match self.file.set_sync_counter(value) {
            Err(error) if is_refusal(&error) => {
                if progress.bounds.modified.is_none() {
                    tracing::warn!(
                        %error,
                        "cannot set an extended attribute on the imported image, so only the time \
                         of its last write would show a rollback of its file system"
                    );
                }
                false
            }
            result => result.map(|()| true)?,
        };
        // The time is read before the sync, because a later write's may not be durable.
        let image = (!is_raised).then(|| self.directory.metadata(&self.image));
        let modified = image.flatten().map(|image| image.modified);
        if is_raised || modified != progress.bounds.modified {
            self.file.sync_with_attributes()?;
        }
        if is_raised {
            self.state.update(|state| state.sync_counter = value)?;
            progress.value = value;
        }
        let bounds = CounterBounds {
            modified,
            ..announcement
        };
        self.store(progress, bounds)?;
        // A counter that was refused is tried again at the next sync.
        if is_raised {
            progress.covered_writes = synced_writes;
        }
        Ok(())
    }

    /// Makes `bounds` durable, unless they are already.
    fn store(&self, progress: &mut Progress, bounds: CounterBounds) -> io::Result<()> {
        if bounds != progress.bounds {
            (progress.slot).store(&*self.directory, Path::new(COUNTER_FILE), &bounds)?;
            progress.bounds = bounds;
        }
        Ok(())
    }

    /// Waits for a raise that is under way, and refuses later ones. The copy may then be opened
    /// anew, and a thread that was stalled must not put a lower counter over the new one.
    pub(crate) fn close(&self) {
        self.progress.lock().is_closed = true;
    }
}

/// Forgets the counter of a closed copy's image, which is about to be replaced by one that needs none. The
/// caller syncs the directory.
pub(crate) fn forget(directory: &Arc<dyn Directory>) -> io::Result<()> {
    StateFile::forget_image(&**directory)?;
    directory.remove(Path::new(COUNTER_FILE))
}

fn is_refusal(error: &io::Error) -> bool {
    is_out_of_space(error)
        || matches!(
            error.kind(),
            ErrorKind::Unsupported | ErrorKind::PermissionDenied
        )
}
