//! Opens a copy's image, and does what follows from the [verdict](crate::provenance) on the copy's files.
//!
//! A log is replayed, and a backlog is trusted, only if the image is the one that they were written for.
//! An image that may be newer than the other files keeps what it has, and is compared with the disk's
//! other copies. One that may be older is quarantined.

use std::io;
use std::sync::Arc;

use tidewater_ownership::{Epoch, Validity};

use super::last_run::Crash;
use super::{last_write, stored_backups};
use crate::checksums::{Checksums, remove_files};
use crate::error::VolumeError;
use crate::history::{History, remove_history};
use crate::image::Image;
use crate::image::sync_counter::{ROLLED_BACK, SyncCounter};
use crate::legacy::in_place::{self, is_open_in_qemu};
use crate::patience::Patience;
use crate::provenance::{Evidence, FileHistory, Fit, Verdict, closed, judge, seal};
use crate::replica::{fill_log, remove_pins};
use crate::state::{Cache, Identity, Staging, StateFile};
use crate::storage::{Directory, File, HOLE_MAP_FILE, Word};
use crate::tracking::discard_logs;

/// Opens the image of an existing copy, and returns it together with the verdict.
/// What follows from that, or a possible loss of unsynced writes, is stored in `state` before this returns.
pub(super) fn open(
    shared_directory: &Arc<dyn Directory>,
    identity: &Identity,
    state: &Arc<StateFile>,
    mut evidence: Evidence,
) -> io::Result<(Arc<Image>, Verdict)> {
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
    let counter = needs_counter.then_some(sync_counter.as_ref());
    let lacking = evidence.add_image(
        shared_directory,
        identity,
        &file,
        counter,
        is_drive_doubted(&*file),
    )?;
    let verdict = judge(&evidence);
    let Verdict {
        fit, is_as_closed, ..
    } = verdict;
    // The mark of a quarantine is no real counter.
    let has_counter =
        is_in_place || !shares_space || ![0, ROLLED_BACK].contains(&stored.sync_counter);
    let has_checksums = directory.limits().keeps_checksums && !has_counter;

    if fit == Fit::RolledBack {
        tracing::error!(image = %identity.image.display(), "the image was rolled back or overwritten");
        // The samples are about to go, and a disk that is recovered from this copy must not serve those blocks.
        if verdict.lacks_write && has_checksums && verdict.keeps_checksums {
            Checksums::list_as_damaged(
                shared_directory,
                identity,
                &file,
                &Crash::default(),
                &lacking,
            )?;
        }
    } else if !file.length().is_ok_and(|bytes| bytes >= stored.size_bytes) {
        return Err(missing().into());
    } else if fit == Fit::Parted {
        tracing::warn!(
            image = %identity.image.display(),
            "the image may be newer than the copy's other files, so it will be compared by hash"
        );
    }
    give_up_distrusted(directory, state, verdict, has_checksums)?;
    if !verdict.keeps_cache {
        // Pages whose write-back failed look clean in the page cache. They are evicted so that
        // the copy serves what the device really has.
        file.evict(0..stored.size_bytes);
    }
    last_write::forget(directory)?;

    // A copy that will never serve again leaves its operator's file as it is.
    let is_live = state.get().epochs.validity == Validity::Live;
    if is_in_place && !is_live {
        discard_logs(directory, state)?;
    }
    let sync_counter = sync_counter.filter(|_| is_live);
    let modified = directory.metadata(&identity.image).map(|it| it.modified);
    let is_newly_sealed = is_live && !is_in_place && seal::put_on(&*file, stored.size_bytes);
    let allocation = directory.allocation(&identity.image, &*file);
    let mut image = Image::new(
        Arc::clone(&file),
        stored.size_bytes,
        Some(Arc::clone(state)),
    )
    .with_allocation(allocation)
    .with_sync_counter(sync_counter)
    .with_history(History::open(Patience {
        directory: Arc::clone(shared_directory),
        copy: identity.copy,
        state: Arc::clone(state),
    })?);
    if shares_space {
        image = image.with_reserve(directory.reserve());
    }
    let witness = state.witness();
    // The witness outlasts the replay of a file system, which costs unsynced writes just as a power cut does.
    let page_cache = if let Cache::Held(it) = state.caches.of_all {
        it
    } else {
        0
    };
    let is_remounted = ![0, page_cache].contains(&witness.get(Word::PageCache));
    if has_checksums {
        let has_cache = witness.is_inherited()
            && state.caches.of_all == Cache::Held(witness.get(Word::PageCache))
            && state.get().cache != Cache::Lost
            && (witness.get(Word::HasLostBlocks) == 0 && !is_drive_doubted(&*file));
        let crash = Crash {
            cached: modified.filter(|_| has_cache),
            staging: stored.staging,
        };
        let sums = Checksums::open(shared_directory, &identity.name, Arc::clone(&file), &crash)?;
        image = image.with_checksums(sums.into());
    }
    let image = Arc::new(image);
    History::join_drive(&image);
    image.file().watch_new_blocks(Some(Arc::clone(witness)))?;
    if witness.is_inherited() && is_drive_doubted(image.file()) {
        witness.set(Word::HasLostBlocks, 1);
    }
    if witness.get(Word::HasLostBlocks) != 0 {
        state.update(|state| state.cache = Cache::Lost)?;
        image.undo_lost_blocks()?;
        witness.set(Word::HasLostBlocks, 0);
    }
    let may_lose_writes = match state.get().cache {
        Cache::Lost => true,
        Cache::Held(_) => false,
        Cache::Empty => !is_as_closed && (is_remounted || !witness.is_inherited()),
    };
    let undo = || {
        if may_lose_writes && is_remounted && verdict.writes != FileHistory::Replaced {
            file.undo_new_blocks()?;
        }
        file.end_earlier_hole_map(shared_directory, may_lose_writes)
    };
    (directory.reserve().spend(0, undo)).inspect_err(|_| image.store_failure())?;
    seal::store(directory, identity, &image, is_newly_sealed)?;
    if let Some(checksums) = image.checksums() {
        checksums.attach(&image)?;
    }
    let undoes = may_lose_writes && verdict.keeps_hole_map;
    fill_log::end_earlier(directory, &image, identity.copy, &state.get(), undoes)?;
    witness.set(Word::PageCache, page_cache);
    // The last process may have died between a flush and the next report.
    image.raise_sync_counter()?;
    Ok((image, verdict))
}

/// Durably gives up what the copy's files say and the `verdict` does not trust.
fn give_up_distrusted(
    directory: &dyn Directory,
    state: &StateFile,
    verdict: Verdict,
    has_checksums: bool,
) -> io::Result<()> {
    // These go first, because they would be trusted again if a crash came after any of the evidence had gone.
    if !has_checksums {
        Checksums::forget(directory)?;
    } else if !verdict.keeps_checksums {
        Checksums::discard(directory)?;
    }
    if verdict.fit != Fit::Matches || verdict.files == FileHistory::Replaced {
        stored_backups::distrust(directory)?;
    }
    if !verdict.keeps_snapshots {
        super::snapshots::distrust(directory)?;
    }
    if !verdict.keeps_hole_map {
        remove_files(directory, &[HOLE_MAP_FILE, fill_log::FILL_LOG_FILE])?;
    }
    state.update(|state| {
        if verdict.fit == Fit::RolledBack {
            state.quarantine();
        }
        if verdict.lacks_write {
            state.sync_counter = ROLLED_BACK;
        }
        if !verdict.keeps_cache {
            state.cache = Cache::Lost;
        }
        // A replica keeps its recovery point and its position, but no stream resumes from this checkpoint.
        if let Some(checkpoint) = state
            .checkpoint
            .as_mut()
            .filter(|_| !verdict.keeps_checkpoint)
        {
            (checkpoint.lineage, checkpoint.number) = (0, 0);
        }
    })?;
    if verdict.fit == Fit::Parted {
        part(directory, state)?;
    }
    if !verdict.keeps_pins && !verdict.keeps_snapshots {
        remove_history(directory)?;
    }
    if !verdict.keeps_pins {
        remove_pins(directory)?;
    }
    // The proof of a rollback stays, because the copy has no position for as long as it exists.
    match verdict.fit {
        Fit::RolledBack => Ok(()),
        _ => closed::forget(directory),
    }
}

/// Durably gives up all that the copy's other files say about the contents of its image.
fn part(directory: &dyn Directory, state: &StateFile) -> io::Result<()> {
    discard_logs(directory, state)?;
    remove_history(directory)?;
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
