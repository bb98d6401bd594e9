//! Opens a copy's image, and finds out what has happened to it since the copy was last open.

use std::io;
use std::path::Path;
use std::sync::Arc;

use tidewater_ownership::{Epoch, Validity};

use crate::error::VolumeError;
use crate::fingerprint::FileEvidence;
use crate::image::Image;
use crate::state::{Cache, IDENTITY_FILE, Identity, State, StateFile};
use crate::storage::{Directory, File};
use crate::sync_counter::SyncCounter;

/// Opens the image of an existing copy, and returns it together with whether it was rolled back.
/// A rollback, or a possible loss of unsynced writes, is stored in `state` before this returns.
pub(super) fn open(
    directory: &dyn Directory,
    identity: &Identity,
    state: &Arc<StateFile>,
    files: FileEvidence,
) -> io::Result<(Arc<Image>, bool)> {
    let stored = state.get();
    let missing = || VolumeError::ImageMissing {
        image: identity.image.clone(),
    };
    let file = open_and_lock(directory, identity)?.ok_or_else(missing)?;
    let shares_space = directory.shares_space_with(&identity.image)?;
    let needs_counter = !shares_space || stored.sync_counter > 0;
    let sync_counter = if needs_counter {
        SyncCounter::open(&file, state)?
    } else {
        None
    };
    let is_rolled_back = needs_counter && sync_counter.is_none();
    if is_rolled_back {
        tracing::error!(image = %identity.image.display(), "the image was rolled back");
        state.update(quarantine)?;
    } else if !file.length().is_ok_and(|bytes| bytes >= stored.size_bytes) {
        return Err(missing().into());
    }

    let kept = match stored.cache {
        Cache::Empty => true,
        // Files that were overwritten in place are still in the same page cache.
        Cache::Held(_) if files == FileEvidence::Replaced => false,
        // The drive's cache may have held what the last process wrote.
        Cache::Held(_) if has_drive_failed(&*file) => false,
        Cache::Held(_) => stored.cache == cache_of(directory, identity),
        Cache::Lost => false,
    };
    if !kept {
        state.update(|state| state.cache = Cache::Lost)?;
        // Pages whose write-back failed look clean in the page cache. They are evicted so that
        // the copy serves what the device really has.
        file.evict(0..stored.size_bytes);
    }

    // A copy that will never serve again leaves its operator's file as it is.
    let sync_counter = sync_counter.filter(|_| stored.epochs.validity == Validity::Live);
    let mut image = Image::new(file, stored.size_bytes, Some(Arc::clone(state)))
        .with_sync_counter(sync_counter);
    if shares_space {
        image = image.with_reserve(directory.reserve());
    }
    let image = Arc::new(image);
    if let Some(unsynced) = image.file().unsynced_writes() {
        // Only an owner that was closed in good order is known to have left nothing unsynced.
        if stored.cache != Cache::Empty || stored.epochs.won == Epoch::UNINITIALIZED {
            drop(unsynced.begin_write());
        }
        let watcher = Arc::downgrade(&image);
        unsynced.cache().watch(watcher);
    }
    // The last process may have died between a flush and the next report.
    image.raise_sync_counter()?;
    Ok((image, is_rolled_back))
}

/// Whether the drive under `file` has failed a flush since this process began.
pub(super) fn has_drive_failed(file: &dyn File) -> bool {
    (file.unsynced_writes()).is_some_and(|unsynced| unsynced.cache().failures() > 0)
}

/// Changes the state of a copy whose image was rolled back. Its staged writes are given up, because
/// applying them to an older image would make one that matches no point of the disk.
fn quarantine(state: &mut State) {
    state.intents = None;
    state.commits = None;
    if state.epochs.validity == Validity::Live {
        state.epochs.validity = Validity::Quarantined;
    }
}

/// Combines the identities of the page caches that hold the image and the staging log. They differ
/// for an imported image on another file system.
pub(super) fn cache_of(directory: &dyn Directory, identity: &Identity) -> Cache {
    let image = directory.cache_identity(&identity.image);
    let staging = directory.cache_identity(Path::new(IDENTITY_FILE));
    image.zip(staging).map_or(Cache::Lost, |(image, staging)| {
        Cache::Held(image ^ staging.rotate_left(1))
    })
}

/// Opens a copy's image. An imported image is also locked, because other programs know its path.
pub(super) fn open_and_lock(
    directory: &dyn Directory,
    identity: &Identity,
) -> io::Result<Option<Arc<dyn File>>> {
    let Some(file) = directory.open(&identity.image)? else {
        return Ok(None);
    };
    if identity.image.is_absolute() {
        file.lock_for(identity.disk)
            .map_err(|cause| VolumeError::CannotLock {
                image: identity.image.clone(),
                cause,
            })?;
    }
    file.claim()?;
    Ok(Some(file))
}
