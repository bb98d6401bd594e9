//! A copy's `doubt` file, which says whether the copy may have been rolled back.
//!
//! A copy cannot tell a rollback from a reboot. So it is *in doubt* whenever its files are not
//! provably the ones that it last knew to be current. The file holds a fingerprint of those files.
//! Merely restarting never renews that fingerprint. An owner renews it when it wins an epoch. A
//! replica renews it when it accepts a stream, but stays in doubt until that stream has brought it
//! as far as its owner was then.
//!
//! A stale copy's doubt never ends. But its data no longer changes either, so files from after its retirement
//! have all that it ever had. The file `retired` marks those. It names the image's time of last write, because
//! a restore may leave it beside an older image.

use std::io;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidewater_ownership::{Epoch, Position};

use super::fingerprint::{FileHistory, Fingerprint, FingerprintFinding};
use crate::state::{IDENTITY_FILE, Identity, STATE_FILE};
use crate::storage::{Directory, FileTime, LazySlot, Slot, is_corrupt, is_same_time};
use crate::units::ByteRange;

const DOUBT_FILE: &str = "doubt";
/// These bytes of an open copy's file are allocated, although it is shorter. A program that copies over the file
/// truncates it and so frees some of them, which a `chown` does not.
const SEAL: ByteRange = 0..16 << 10;
/// This file says that the copy was in no doubt when it became stale.
const RETIRED_FILE: &str = "retired";

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Contents {
    fingerprint: Fingerprint,
    /// The position that the copy must reach before its doubt ends.
    ends_at: Position,
}

/// The contents of [`RETIRED_FILE`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Retirement {
    image_modified: FileTime,
}

/// The doubt file, and its last durable contents.
#[derive(Debug)]
pub(crate) struct DoubtFile {
    directory: Arc<dyn Directory>,
    /// The fingerprint of the files that are open.
    fingerprint: Mutex<Fingerprint>,
    /// The space that the file takes with its [`SEAL`], once it has one.
    sealed_bytes: OnceLock<u64>,
    /// Held while the file is written.
    slot: Mutex<LazySlot<Contents>>,
    /// What had happened to the files when the copy was opened.
    history: FileHistory,
    /// [`Contents::ends_at`], once the stored fingerprint is known to be that of the open files.
    /// Reading this never waits for a sync.
    ends_at: Mutex<Option<Position>>,
    /// Whether [`RETIRED_FILE`] exists.
    is_retired: AtomicBool,
}

/// Whether [`RETIRED_FILE`] can be read, and the image is the one that it describes.
fn fits_retirement(directory: &dyn Directory, identity: &Identity) -> bool {
    let stored = Slot::<Retirement>::open(directory, Path::new(RETIRED_FILE));
    (stored
        .ok()
        .flatten()
        .zip(directory.metadata(&identity.image)))
    .is_some_and(|((_, then), now)| is_same_time(now.modified, then.image_modified))
}

impl DoubtFile {
    /// Returns the file, and how its fingerprint differs from the present one. Call this before the state file is opened.
    pub(crate) fn open(
        directory: &Arc<dyn Directory>,
        identity: &Identity,
    ) -> io::Result<(Self, FingerprintFinding)> {
        let (slot, stored) = match Slot::open_and_rewrite(&**directory, Path::new(DOUBT_FILE)) {
            Ok(found) => found.unzip(),
            Err(error) if is_corrupt(&error) => (None, Some(Contents::default())),
            Err(error) => return Err(error),
        };
        let mut slot = LazySlot::from(slot);
        let fingerprint = Fingerprint::take(&**directory, identity);
        let found = stored.map(|it| it.fingerprint.compare(&fingerprint, &**directory));
        let found = found.unwrap_or_default();
        let mut trusted = stored.filter(|_| found.history == FileHistory::Untouched);
        let is_retired = fits_retirement(&**directory, identity);
        if !is_retired && directory.metadata(Path::new(RETIRED_FILE)).is_some() {
            // The image may have been overwritten in place, which its fingerprint does not show.
            if let Some(trusted) = &mut trusted {
                trusted.ends_at.epoch = Epoch(u64::MAX);
                slot.store(&**directory, Path::new(DOUBT_FILE), trusted)?;
            }
            directory.remove(Path::new(RETIRED_FILE))?;
        }
        let doubt = Self {
            directory: Arc::clone(directory),
            fingerprint: fingerprint.into(),
            sealed_bytes: OnceLock::new(),
            slot: Mutex::new(slot),
            history: found.history,
            ends_at: Mutex::new(trusted.map(|stored| stored.ends_at)),
            is_retired: is_retired.into(),
        };
        Ok((doubt, found))
    }

    /// Stores that the files were overwritten from outside, unless their fingerprint shows that.
    pub(crate) fn note_replacement(&mut self) -> io::Result<()> {
        if self.history != FileHistory::Replaced {
            let (slot, erased) = (self.slot.get_mut(), Contents::default());
            slot.store(&*self.directory, Path::new(DOUBT_FILE), &erased)?;
            self.history = FileHistory::Replaced;
            *self.ends_at.get_mut() = None;
        }
        Ok(())
    }

    /// Returns whether a copy at `position` is in doubt.
    pub(crate) fn is_in_doubt(&self, position: Position) -> bool {
        self.ends_at.lock().is_none_or(|ends_at| position < ends_at)
    }

    /// Stores that the open files are current once the copy has reached `position`. Nothing is
    /// written if an earlier position will do.
    pub(crate) fn end_at(&self, position: Position) -> io::Result<()> {
        let mut slot = self.slot.lock();
        if self.is_in_doubt(position) {
            let contents = Contents {
                fingerprint: *self.fingerprint.lock(),
                ends_at: position,
            };
            slot.store(&*self.directory, Path::new(DOUBT_FILE), &contents)?;
            *self.ends_at.lock() = Some(position);
        }
        let has_fingerprint = *self.fingerprint.lock() != Fingerprint::default();
        if let LazySlot::Open(open) = &*slot
            && has_fingerprint
            && self.sealed_bytes.get().is_none()
            && let Ok(bytes) =
                (open.file().allocate(SEAL)).and_then(|()| open.file().allocated_bytes())
            && bytes >= SEAL.end
        {
            self.sealed_bytes.get_or_init(|| bytes);
        }
        Ok(())
    }

    /// Renews the fingerprint if it has changed although nothing has been copied over the files, and `confirm` agrees.
    pub(crate) fn follow_attributes(
        &self,
        identity: &Identity,
        confirm: impl FnOnce() -> io::Result<bool>,
    ) -> io::Result<()> {
        let directory = &*self.directory;
        let then = *self.fingerprint.lock();
        let now = Fingerprint::take(directory, identity);
        if then == now || !then.has_same_files(&now) {
            return Ok(());
        }
        let slot = &mut *self.slot.lock();
        let ends_at = *self.ends_at.lock();
        if let (LazySlot::Open(open), Some(ends_at)) = (&*slot, ends_at)
            && self.sealed_bytes.get() == Some(&open.file().allocated_bytes()?)
            && confirm()?
        {
            // A power cut must not bring back the times from before.
            for name in [IDENTITY_FILE, STATE_FILE] {
                (directory.open(Path::new(name))?)
                    .map_or(Ok(()), |it| it.sync_with_attributes())?;
            }
            let contents = Contents {
                fingerprint: now,
                ends_at,
            };
            slot.store(directory, Path::new(DOUBT_FILE), &contents)?;
            *self.fingerprint.lock() = now;
        }
        Ok(())
    }

    /// Keeps the closed copy's next image from being taken for one that was put back, should [`DoubtFile::carry_over`] not
    /// follow. The copy is then in doubt, as after a reboot. The caller syncs the directory.
    pub(crate) fn forget_image(&self) -> io::Result<()> {
        let (directory, name) = (&*self.directory, Path::new(DOUBT_FILE));
        match self.history {
            FileHistory::Replaced => Slot::create(directory, name, &Contents::default()).map(drop),
            _ => directory.remove(name),
        }
    }

    /// Stores that the closed copy's files, which are now in `directory` with `identity`, are as current as before.
    pub(crate) fn carry_over(
        &self,
        directory: &dyn Directory,
        identity: &Identity,
    ) -> io::Result<()> {
        let fingerprint = Fingerprint::take(directory, identity);
        let contents = match *self.ends_at.lock() {
            Some(ends_at) => Contents {
                fingerprint,
                ends_at,
            },
            None if self.history == FileHistory::Replaced => return Ok(()),
            None => Contents {
                fingerprint: fingerprint.remounted(),
                ..Contents::default()
            },
        };
        Slot::create(directory, Path::new(DOUBT_FILE), &contents).map(drop)
    }

    /// Stores that a stale copy at `position` has all the data that it ever had, unless it is in doubt. Its
    /// image was durably last written at `image_modified`.
    pub(crate) fn note_retirement(
        &self,
        position: Position,
        image_modified: FileTime,
    ) -> io::Result<()> {
        let slot = self.slot.lock();
        let is_open = !matches!(*slot, LazySlot::Closed);
        if is_open && !self.is_in_doubt(position) && !self.was_retired_whole() {
            let retirement = Retirement { image_modified };
            Slot::create(&*self.directory, Path::new(RETIRED_FILE), &retirement)?;
            self.is_retired.store(true, Ordering::Relaxed);
        }
        Ok(())
    }

    /// Returns whether the image is still the one that [`DoubtFile::note_retirement`] has described. It blocks.
    pub(crate) fn fits_retirement(&self, identity: &Identity) -> bool {
        fits_retirement(&*self.directory, identity)
    }

    /// Returns whether [`DoubtFile::note_retirement`] has stored that.
    pub(crate) fn was_retired_whole(&self) -> bool {
        self.is_retired.load(Ordering::Relaxed)
    }

    /// Waits for a store that is under way, and refuses later ones.
    pub(crate) fn close(&self) {
        *self.slot.lock() = LazySlot::Closed;
    }
}
