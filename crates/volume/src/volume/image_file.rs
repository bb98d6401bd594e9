//! Opens a copy's image, and finds out what has happened to it since the copy was last open.
//!
//! A log is replayed, and a backlog is trusted, only if the image is the one that they were written for.
//! An image that may be newer than the other files keeps what it has, and is compared with the disk's
//! other copies. One that may be older is quarantined.

use std::io;
use std::sync::Arc;

use tidewater_ownership::{Epoch, Validity};

use super::last_write;
use crate::checksums::Checksums;
use crate::error::VolumeError;
use crate::image::Image;
use crate::legacy::in_place::{self, is_open_in_qemu, may_be_out_of_step};
use crate::provenance::DoubtFile;
use crate::provenance::FileHistory;
use crate::provenance::closed::{self, Edit};
use crate::replica::remove_pins;
use crate::state::{Cache, Identity, Staging, StateFile};
use crate::storage::{Directory, File, Word};
use crate::sync_counter::{ROLLED_BACK, SyncCounter};
use crate::tracking::{discard_logs, lacking_durable_writes};

/// Whether an image fits the copy's other files.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Fit {
    /// Nothing speaks against it.
    Matches,
    /// It may hold unflushed writes, or an edit, of which they know nothing. The logs may be replayed, because that
    /// undoes no flushed write, but the backlogs may be incomplete.
    Unproven,
    /// It may hold writes of which they know nothing.
    Parted,
    /// It may lack writes that they say it has.
    RolledBack,
}

/// Opens the image of an existing copy, and returns it together with how it fits.
/// What follows from that, or a possible loss of unsynced writes, is stored in `state` before this returns.
pub(super) fn open(
    shared_directory: &Arc<dyn Directory>,
    identity: &Identity,
    state: &Arc<StateFile>,
    doubt: &DoubtFile,
) -> io::Result<(Arc<Image>, Fit)> {
    let files = doubt.evidence_on_writes();
    let directory = &**shared_directory;
    let is_in_place = identity.is_in_place();
    let stored = state.get();
    let missing = || VolumeError::ImageMissing {
        image: identity.image.clone(),
    };
    let opened = open_and_lock(directory, identity);
    // QEMU may be gone by the next attempt, and after a crash nothing else would show its writes.
    if opened.as_ref().is_err_and(is_open_in_qemu) {
        state.update(|state| state.cache = Cache::Lost)?;
        part(directory, state)?;
    }
    let file = opened?.ok_or_else(missing)?;
    let shares_space = directory.shares_space_with(&identity.image)?;
    let needs_counter = is_in_place || !shares_space || stored.sync_counter > 0;
    let sync_counter = if needs_counter {
        SyncCounter::open(shared_directory, &identity.image, &file, state)?
    } else {
        None
    };
    let edit = closed::find_edit(directory, identity, &stored)?;
    let is_as_closed = edit == Some(Edit::Unchanged);
    let edit = edit.filter(|_| !is_as_closed);
    let is_counter_ahead = (sync_counter.as_ref()).is_some_and(SyncCounter::is_image_ahead);
    // A replica is simply compared with its owner. An operator may edit the imported file of an owner.
    let may_edit = is_in_place && stored.epochs.validity == Validity::Live;
    let is_overwritten = stored.epochs.won > Epoch::UNINITIALIZED
        && edit.is_some_and(|edit| edit == Edit::Older || !may_edit);
    // Logs that were put back say nothing about an image that lies elsewhere, and may have stayed current.
    let are_logs_current = !is_counter_ahead
        && (!may_be_out_of_step(identity, files) || doubt.was_only_image_replaced());
    let is_live_owner =
        stored.epochs.won > Epoch::UNINITIALIZED && stored.epochs.validity == Validity::Live;
    let has_checksums = directory.limits().keeps_checksums && !needs_counter;
    // Files that were copied while in use may each be from another moment, and sound blocks would then look damaged.
    let were_copied = [files, doubt.evidence()].contains(&FileHistory::Replaced);
    let lacks_write = is_live_owner && are_logs_current && {
        let image = Image::new(Arc::clone(&file), stored.size_bytes, None);
        // An operator may overwrite the last write of an imported file, but that changes the file's time.
        let is_refused = sync_counter.as_ref().is_some_and(SyncCounter::was_refused);
        let must_hold_last_write = !is_in_place || (is_refused && is_as_closed);
        let mut lacking = lacking_durable_writes(directory, &state.get(), &image, files)?;
        if must_hold_last_write {
            lacking.extend(last_write::lacking(directory, &image)?);
        }
        // Only an image that keeps its checksums below can go on with a damaged block.
        let may_be_damage = has_checksums && !were_copied && edit.is_none();
        !(lacking.is_empty()
            || (may_be_damage && Checksums::explain(shared_directory, identity, &file, &lacking)?))
    };
    let is_rolled_back = is_overwritten || lacks_write || (needs_counter && sync_counter.is_none());
    if is_rolled_back {
        tracing::error!(image = %identity.image.display(), "the image was rolled back or overwritten");
        state.update(|state| {
            state.quarantine();
            if lacks_write {
                state.sync_counter = ROLLED_BACK;
            }
        })?;
    } else if !file.length().is_ok_and(|bytes| bytes >= stored.size_bytes) {
        return Err(missing().into());
    }

    let is_ahead = edit.is_some() || is_counter_ahead;
    let cache = state.caches.of_all;
    let kept = match stored.cache {
        _ if is_ahead => false,
        Cache::Empty => true,
        // Files that were overwritten in place are still in the same page cache.
        Cache::Held(_) if files == FileHistory::Replaced => false,
        // The drive's cache may have held what the last process wrote.
        Cache::Held(_) if is_drive_doubted(&*file) => false,
        Cache::Held(_) => stored.cache == cache,
        Cache::Lost => false,
    };
    if !kept {
        state.update(|state| state.cache = Cache::Lost)?;
        // Pages whose write-back failed look clean in the page cache. They are evicted so that
        // the copy serves what the device really has.
        file.evict(0..stored.size_bytes);
    }

    // A power cut cannot be told from a rollback of the other files to just before the image's last
    // writes, because the counter rises only once those are synced.
    let may_be_ahead = sync_counter.is_some() && files != FileHistory::Untouched && !is_as_closed;
    // Without a counter those writes may have been flushed too, so nothing is replayed over them.
    let may_have_flushes = matches!((stored.cache, cache), (Cache::Held(then), Cache::Held(now)) if then != now)
        && stored.intents.is_some()
        && sync_counter.as_ref().is_some_and(SyncCounter::was_refused);
    // Only an orderly close leaves a time to compare with, and a power cut can undo a later one.
    let may_be_edited = may_edit && !(files == FileHistory::Untouched && is_as_closed);
    let fit = if is_rolled_back {
        Fit::RolledBack
    } else if is_ahead || may_have_flushes || may_be_out_of_step(identity, files) {
        tracing::warn!(
            image = %identity.image.display(),
            "the image may be newer than the copy's other files, so it will be compared by hash"
        );
        part(directory, state)?;
        Fit::Parted
    } else if may_be_edited || (may_be_ahead && is_live_owner) {
        Fit::Unproven
    } else {
        Fit::Matches
    };
    if !has_checksums || fit != Fit::Matches || were_copied {
        Checksums::forget(directory)?;
    }
    // A backup may have copied a replica's image long before its state.
    let is_copied_replica =
        files == FileHistory::Replaced && stored.epochs.won == Epoch::UNINITIALIZED;
    if is_copied_replica || (fit == Fit::Unproven && !is_live_owner) {
        // A replica keeps its recovery point and its position, but no stream resumes from this checkpoint.
        state.update(|state| {
            if let Some(checkpoint) = &mut state.checkpoint {
                (checkpoint.lineage, checkpoint.number) = (0, 0);
            }
        })?;
    }
    let may_not_fit = fit == Fit::RolledBack || doubt.evidence() == FileHistory::Replaced;
    if may_not_fit && stored.epochs.won > Epoch::UNINITIALIZED {
        remove_pins(directory)?;
    }
    // The proof of a rollback stays, because the copy has no position for as long as it exists.
    if fit != Fit::RolledBack {
        closed::forget(directory)?;
    }

    last_write::forget(directory)?;

    // A copy that will never serve again leaves its operator's file as it is.
    let is_live = state.get().epochs.validity == Validity::Live;
    if is_in_place && !is_live {
        discard_logs(directory, state)?;
    }
    let sync_counter = sync_counter.filter(|_| is_live);
    let allocation = directory.allocation(&identity.image, &*file);
    let mut image = Image::new(
        Arc::clone(&file),
        stored.size_bytes,
        Some(Arc::clone(state)),
    )
    .with_allocation(allocation)
    .with_sync_counter(sync_counter);
    if shares_space {
        image = image.with_reserve(directory.reserve());
    }
    if has_checksums {
        image = image.with_checksums(
            Checksums::open(shared_directory, &identity.name, Arc::clone(&file))?.into(),
        );
    }
    let image = Arc::new(image);
    let witness = state.witness();
    image.file().watch_new_blocks(Some(Arc::clone(witness)))?;
    if witness.is_inherited() && is_drive_doubted(image.file()) {
        witness.set(Word::HasLostBlocks, 1);
    }
    if witness.get(Word::HasLostBlocks) != 0 {
        state.update(|state| state.cache = Cache::Lost)?;
        image.undo_lost_blocks()?;
        witness.set(Word::HasLostBlocks, 0);
    }
    // The witness outlasts the replay of a file system, which costs unsynced writes just as a power cut does.
    let page_cache = if let Cache::Held(it) = cache { it } else { 0 };
    let is_remounted = ![0, page_cache].contains(&witness.get(Word::PageCache));
    let may_lose_writes = match state.get().cache {
        Cache::Lost => true,
        Cache::Held(_) => false,
        Cache::Empty => !is_as_closed && (is_remounted || !witness.is_inherited()),
    };
    let undo = || {
        if may_lose_writes && is_remounted && files != FileEvidence::Replaced {
            file.undo_new_blocks()?;
        }
        file.end_earlier_hole_map(shared_directory, may_lose_writes)
    };
    (directory.reserve().spend(0, undo)).inspect_err(|_| image.store_failure())?;
    witness.set(Word::PageCache, page_cache);
    if let Some(checksums) = image.checksums() {
        checksums.attach(&image)?;
    }
    // The last process may have died between a flush and the next report.
    image.raise_sync_counter()?;
    Ok((image, fit))
}

/// Durably gives up all that the copy's other files say about the contents of its image.
fn part(directory: &dyn Directory, state: &StateFile) -> io::Result<()> {
    discard_logs(directory, state)?;
    if state.get().epochs.won > Epoch::UNINITIALIZED {
        return remove_pins(directory);
    }
    state.update(|state| {
        state.point = None;
        state.checkpoint = None;
        state.staging = Staging::Nothing;
    })
}

/// Whether the drive under `file` may have failed a flush as the last process died.
pub(super) fn is_drive_doubted(file: &dyn File) -> bool {
    (file.drive_cache()).is_some_and(|cache| cache.is_doubted() && !cache.is_stopped())
}

/// Opens a copy's image, and waits until no write of an earlier process can land in it.
pub(super) fn open_and_lock(
    directory: &dyn Directory,
    identity: &Identity,
) -> io::Result<Option<Arc<dyn File>>> {
    let Some(file) = directory.open(&identity.image)? else {
        return Ok(None);
    };
    in_place::lock(&*file, identity)?;
    file.claim()?;
    Ok(Some(file))
}
