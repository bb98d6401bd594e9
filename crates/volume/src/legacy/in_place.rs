//! Gives an image of its own to a copy that version 9 imported *in place*, and that is still in its operator's file.
//!
//! Invariant: no such file is ever served, and none is deleted. Suppose that an old agent was killed while a guest wrote to
//! `/srv/db.raw`. The copy is first recovered in that file, with every check for an edit or an older file, and is closed.
//! The file is then copied, and a new identity file names the new image in one step. A crash or a full drive before that
//! step leaves every write in the file, and the next opening starts again. The directory holds the file until then, so
//! its operator cannot lose the disk by deleting or replacing it too early.
//!
//! A copy that is no longer live is not copied. Its file is its operator's again, and may hold anything.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidewater_ownership::{Epoch, Validity};

use crate::crash;
use crate::drive_queue::DriveQueue;
use crate::error::VolumeError;
use crate::image::sync_counter;
use crate::state::{Checkpoint, IDENTITY_FILE, Identity, State};
use crate::storage::{Directory, File, Slot, is_corrupt, is_media_error};
use crate::volume::migration::DRAFT_FILE;
use crate::volume::{Migration, Volume};

const COPIED_FILE: &str = "copied-from";
/// What earlier versions stored about imported files, and what an interrupted migration has left.
const LEFTOVERS: [&str; 5] = ["digest", "final-checkpoint", "released", "seed", DRAFT_FILE];

/// The contents of [`COPIED_FILE`]. The disk may have left this host before its file was copied, and the operator may have
/// reused that file since. Only a later epoch or stream shows that the copy was still in use.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct CopiedFrom {
    file: PathBuf,
    won: Epoch,
    checkpoint: Option<Checkpoint>,
}

impl CopiedFrom {
    /// Reads the file, and removes it once it says nothing any more.
    pub(crate) fn load(directory: &dyn Directory, state: &State) -> io::Result<Option<Self>> {
        let name = Path::new(COPIED_FILE);
        let found = match Slot::<Self>::open(directory, name) {
            Err(error) if is_corrupt(&error) => Some(Self::new("its former file".into(), state)),
            found => found?.map(|(_, copied)| copied),
        };
        match found {
            Some(copied) if copied.was_used_since(state) => directory.remove(name).map(|()| None),
            found => Ok(found),
        }
    }

    fn new(file: PathBuf, state: &State) -> Self {
        Self {
            file,
            won: state.epochs.won,
            checkpoint: state.checkpoint,
        }
    }

    fn was_used_since(&self, state: &State) -> bool {
        let is_later = |it: Checkpoint| it.number > 0 && Some(it) != self.checkpoint;
        state.epochs.won > self.won || state.checkpoint.is_some_and(is_later)
    }
}

impl Identity {
    /// Whether the image is a file that an earlier version imported in place.
    pub fn is_in_place(&self) -> bool {
        self.image.is_absolute()
    }
}

impl Volume {
    /// Like [`Volume::open`], but first gives a live copy that is in place an image of its own, called `name`. The copying
    /// gives way to the guests of `drive`, and fails if it would leave less than `spare_bytes` free. It also fails at a bad
    /// sector, unless this `is_only_copy` of its disk. That sector is then marked as lost, so that all others can be served.
    pub fn open_imported(
        directory: Arc<dyn Directory>,
        name: &Path,
        drive: &Arc<DriveQueue>,
        spare_bytes: u64,
        is_only_copy: bool,
    ) -> io::Result<Option<Self>> {
        let opened = Self::open_as_it_is(Arc::clone(&directory));
        // A file that has been cut short must not keep a whole one from being put in its place.
        if opened.as_ref().is_err_and(is_missing) {
            directory.release();
        }
        match opened? {
            Some(volume) if volume.needs_own_image() => {
                let file = volume.identity().image.clone();
                if let Err(error) = directory.hold(&file, volume.image.file()) {
                    tracing::warn!(%error, file = %file.display(), "cannot hold the file, so it must not be deleted");
                }
                let failed = |cause| {
                    let cause = match has_no_name(&*directory, &file) {
                        true => VolumeError::OnlyCopyIsOpen(cause).into(),
                        false => cause,
                    };
                    VolumeError::NoOwnImage { file, cause }
                };
                match copy_out(Arc::new(volume), name, drive, spare_bytes) {
                    Err(error) if is_only_copy && is_media_error(&error) => {
                        copy_around_bad_sectors(&directory, name, drive, spare_bytes)
                    }
                    copied => copied,
                }
                .map_err(failed)?;
                Self::open(directory)
            }
            found => {
                directory.release();
                Ok(found)
            }
        }
    }

    pub(crate) fn needs_own_image(&self) -> bool {
        self.identity().is_in_place() && self.epochs().validity == Validity::Live
    }

    /// Returns the operator's file that the image is, or that it was copied from unless the copy has been in use since.
    pub fn imported_file(&self) -> Option<&Path> {
        let (identity, state) = (self.identity(), self.state.get());
        let copied = (self.copied_from.as_ref()).filter(|it| !it.was_used_since(&state));
        (identity.is_in_place().then_some(&*identity.image)).or(copied.map(|it| &*it.file))
    }

    /// Returns the [`Volume::imported_file`] of a stale copy. It has gone back to its operator, so the image may hold anything.
    pub fn given_back_file(&self) -> Option<&Path> {
        (self.imported_file()).filter(|_| self.epochs().validity == Validity::Stale)
    }
}

/// Closes `volume`, and makes a copy of its file the image.
fn copy_out(
    volume: Arc<Volume>,
    name: &Path,
    drive: &Arc<DriveQueue>,
    spare_bytes: u64,
) -> io::Result<()> {
    volume.close()?;
    let (directory, file) = (&volume.directory, &volume.identity().image);
    let last_write = || directory.metadata(file).map(|it| it.modified);
    let before = last_write();
    // An earlier try may have crashed just before its end.
    directory.remove(name)?;
    let mut migration = Migration::begin(&volume, directory, drive, spare_bytes)?;
    migration.finish_image(name)?;
    if last_write().is_some_and(|now| Some(now) != before) {
        directory.remove(name)?;
        return Err(VolumeError::WrittenWhileCopied.into());
    }
    let copied = CopiedFrom::new(file.clone(), &volume.state.get());
    Slot::create(&**directory, Path::new(COPIED_FILE), &copied)?;
    // From here on, the time that the close has stored shows a revert of the file.
    sync_counter::forget(directory)?;
    volume.doubt.forget_image()?;
    directory.sync()?;
    crash::point("migration-before-identity");
    let identity = Identity {
        image: name.to_owned(),
        ..volume.identity().clone()
    };
    Slot::create(&**directory, Path::new(IDENTITY_FILE), &identity)?;
    migration.vouch_for(&identity);
    tracing::info!(disk = %identity.name, file = %file.display(), "the copy has an image of its own, and no longer needs its imported file");
    Ok(())
}

/// Like [`copy_out`], for a file with bad sectors. Only an open copy can list those, and wait until they have lasted. So one
/// round does that first, and its draft is dropped.
fn copy_around_bad_sectors(
    directory: &Arc<dyn Directory>,
    name: &Path,
    drive: &Arc<DriveQueue>,
    spare_bytes: u64,
) -> io::Result<()> {
    let reopened = Volume::open_as_it_is(Arc::clone(directory))?;
    let Some(volume) = reopened.filter(Volume::needs_own_image).map(Arc::new) else {
        return Ok(());
    };
    volume.unreadable().allow_giving_up(true);
    let listed = Migration::begin(&volume, directory, drive, spare_bytes).and_then(|mut round| {
        while !round.step()? {}
        Ok(())
    });
    match listed {
        Ok(()) => copy_out(volume, name, drive, spare_bytes),
        Err(error) => volume.close().and(Err(error)),
    }
}

fn has_no_name(directory: &dyn Directory, file: &Path) -> bool {
    let links = |file: Arc<dyn File>| Some(rustix::fs::fstat(file.descriptor()?).ok()?.st_nlink);
    directory.open(file).ok().flatten().and_then(links) == Some(0)
}

fn is_missing(error: &io::Error) -> bool {
    let cause = error.get_ref().and_then(|cause| cause.downcast_ref());
    matches!(cause, Some(VolumeError::ImageMissing { .. }))
}

/// Removes the files that nothing reads any more. The `identity` must be durable.
pub(crate) fn tidy(directory: &dyn Directory, identity: &Identity) {
    if !identity.is_in_place() {
        directory.release();
    }
    for name in LEFTOVERS.map(Path::new) {
        if directory.metadata(name).is_some()
            && let Err(error) = directory.remove(name)
        {
            tracing::warn!(%error, file = %name.display(), "cannot remove a leftover file");
        }
    }
}

/// Locks an image that is in place, because other programs know its path.
pub(crate) fn lock(file: &dyn File, identity: &Identity) -> io::Result<()> {
    if !identity.is_in_place() {
        return Ok(());
    }
    file.lock_for(identity.disk).map_err(|cause| {
        let image = identity.image.clone();
        VolumeError::CannotLock { image, cause }.into()
    })
}

/// Whether `error` says that QEMU may be writing to the image.
pub(crate) fn is_open_in_qemu(error: &io::Error) -> bool {
    match error.get_ref().and_then(|cause| cause.downcast_ref()) {
        Some(VolumeError::CannotLock { cause, .. }) => is_open_in_qemu(cause),
        cause => matches!(cause, Some(VolumeError::OpenInQemu)),
    }
}
