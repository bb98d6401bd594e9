//! Makes, opens and deletes the directories of copies on one drive. Every function here blocks.

use std::io::{Seek, SeekFrom};
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fs, io};

use tidewater_api::agent::{IMAGE_FILE, copy_directory};
use tidewater_ownership::{CopyId, DiskRecord, DurableEpochs, Epoch, HostName};
use tidewater_volume::storage::{LocalDirectory, OVERWRITTEN_FILES};
use tidewater_volume::{
    BlockSet, CHECKSUM_FILES, FrozenView, Heritage, Identity, LostMarks, NewImage, Salvage,
    Succession, UnreadableBlocks, Volume, WriteOp, crash, pieces,
};

use crate::context::Context;
use crate::drives::drive::{FILLING_FILE, copies_root, sync_directory};
use crate::drives::taken;
use crate::drives::{Drive, DriveError};
use crate::host::fill::FillError;
use crate::host::import::{ImportError, ImportPolicy, RawFile, taking};

/// How much is read at a time when a disk is recovered from another copy. It was not tuned.
const RECOVERY_PIECE_BYTES: u64 = 1 << 20;

/// The copies' directories on one drive.
#[derive(Clone, Debug)]
pub(crate) struct CopyStore {
    pub(super) context: Arc<Context>,
    pub drive: Arc<Drive>,
}

/// The file into which a new disk's first contents are written. It is held open, so that no other file gets its inode.
#[derive(Debug)]
pub(super) struct FilledFile {
    file: fs::File,
    size_bytes: u64,
}

impl FilledFile {
    /// Fails unless `path` still leads to this file, at its full length.
    fn expect_at(&self, path: &Path) -> Result<(), StoreError> {
        let held = self.file.metadata()?;
        let wanted = (held.dev(), held.ino(), self.size_bytes);
        match fs::metadata(path) {
            Ok(found) if (found.dev(), found.ino(), found.len()) == wanted => Ok(()),
            Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error.into()),
            _ => Err(FillError::ImageGone.into()),
        }
    }
}

/// Why a copy could not be made, opened, grown or deleted. The operator sees these messages.
#[derive(Debug, thiserror::Error)]
pub(crate) enum StoreError {
    /// The copy is really missing, unlike one that is there and cannot be opened.
    #[error("the copy's directory is gone")]
    DirectoryGone,
    #[error("cannot import {} on {host}: {cause}", path.display())]
    Import {
        path: PathBuf,
        host: HostName,
        cause: ImportError,
    },
    #[error("the copy to recover from is gone")]
    SourceGone,
    #[error(
        "{} is a file that was imported in place, and may have been changed since the disk left it. If \
         it still holds what you want, import a copy of it, which `cp -a` makes",
        .0.display()
    )]
    SourceGivenBack(PathBuf),
    #[error("that copy has no point to recover from")]
    NoRecoveryPoint,
    #[error("the copy to recover from has just grown; try again")]
    SourceHasGrown,
    #[error("the recovery was interrupted, and its common point is no longer held; try again")]
    CommonPointGone,
    #[error("its file system allows no file so large. Give a smaller size")]
    TooLarge(#[source] io::Error),
    #[error("cannot delete the copy: {0}")]
    Delete(io::Error),
    #[error(transparent)]
    Fill(#[from] FillError),
    #[error(transparent)]
    Drive(#[from] DriveError),
    #[error(transparent)]
    Frozen(#[from] tidewater_device::Error),
    #[error(transparent)]
    Io(#[from] io::Error),
}

impl StoreError {
    /// Returns whether the copy may exist, although no directory of it is known.
    pub(crate) fn may_hide_copy(&self) -> bool {
        matches!(self, Self::Drive(error) if !matches!(error, DriveError::NoDrive))
    }
}

/// Lets the blocks that comparisons have overwritten in an image follow it. Most images have none.
fn pass_on_overwritten(from: &LocalDirectory, to: &LocalDirectory) {
    let pass_on = |name| fs::rename(from.0.join(name), to.0.join(name));
    OVERWRITTEN_FILES.into_iter().try_for_each(pass_on).ok();
}

impl CopyStore {
    pub(crate) fn new(context: &Arc<Context>, drive: &Arc<Drive>) -> Self {
        Self {
            context: Arc::clone(context),
            drive: Arc::clone(drive),
        }
    }

    /// Opens a copy. Returns `None` if it does not exist, or its creation never finished. It `is_only_copy` if it is
    /// known to own a disk that has no standby.
    pub(crate) fn open(&self, copy: CopyId, is_only_copy: bool) -> io::Result<Option<Volume>> {
        tidewater_volume::crash::point("copy-before-open");
        let directory = self.drive.with_reserve(self.path(copy));
        let volume = match Volume::identify(&*directory) {
            Ok(Some(it)) if it.is_in_place() => {
                self.open_imported(directory, &it.image, is_only_copy)?
            }
            _ => Volume::open(directory)?,
        };
        match &volume {
            None => self.check_drive()?,
            // A registry that has forgotten this import gives the file back only if the copy has asked for its epoch.
            Some(volume)
                if volume.epochs() == DurableEpochs::default()
                    && taken::is_held(&self.path(copy))? =>
            {
                volume.persist_epochs(DurableEpochs {
                    asked: Epoch::UNINITIALIZED.next(),
                    ..DurableEpochs::default()
                })?;
            }
            Some(_) => {}
        }
        Ok(volume)
    }

    pub(crate) fn create_empty(&self, record: &DiskRecord, copy: CopyId) -> io::Result<Volume> {
        self.create(self.clear(copy)?, record, copy)
    }

    /// Makes a replica that takes over the image of `seed`, a copy that is closed and discarded. If that `is_sound`
    /// and its image is as it left it, the replica is its [heir](Heritage). After a crash on the way it is an ordinary replica.
    pub(crate) fn create_from_seed(
        &self,
        record: &DiskRecord,
        copy: CopyId,
        seed: &Volume,
        is_sound: bool,
    ) -> io::Result<Volume> {
        let heritage = self.heritage(record, seed).filter(|_| is_sound);
        let directory = self.clear_all_but_image(copy)?;
        let old = LocalDirectory(self.path(seed.identity().copy));
        Volume::erase_identity(&old)?;
        let pass_on = |name: &Path| fs::rename(old.0.join(name), directory.0.join(name));
        // Without the old image the replica starts empty, which only costs time.
        let has_image = pass_on(Path::new(IMAGE_FILE)).is_ok();
        crash::point("heir-after-image");
        pass_on_overwritten(&old, &directory);
        let pass_on_any = |name: PathBuf| match pass_on(&name) {
            Err(error) => error.kind() == io::ErrorKind::NotFound,
            Ok(()) => true,
        };
        // An heir is not sent the marks of lost blocks that it already has.
        let files = CHECKSUM_FILES.into_iter().chain([UnreadableBlocks::FILE]);
        // Nor is it sent the snapshots.
        let history = tidewater_volume::history_files(&old).unwrap_or_default();
        let mut files = files.map(PathBuf::from).chain(history);
        match heritage.filter(|_| has_image && files.all(pass_on_any)) {
            Some(heritage) => {
                sync_directory(&directory.0)?;
                let identity = self.enroll(record, copy)?;
                let directory = self.drive.with_reserve(directory.0);
                Volume::create_heir(directory, &identity, record.size_bytes, heritage)
            }
            None => self.create(directory, record, copy),
        }
    }

    /// Returns what a replica of the disk `record` may assume about the image of `seed`.
    fn heritage(&self, record: &DiskRecord, seed: &Volume) -> Option<Heritage> {
        let heritage = seed.heritage(record.size_bytes)?;
        // An audit compares the blocks without checksums far more slowly than a first pass does.
        let has_sums = (seed.image().checksums())
            .is_some_and(|it| it.unproven_bytes() <= seed.size_bytes() / 8);
        Some(heritage.filter_checkpoint(|checkpoint| {
            // An owner that has gone on from an earlier state may lack writes that this image has.
            let is_ancestor = checkpoint.position.epoch <= record.epoch
                && !record.gaps.contain(checkpoint.position);
            has_sums && is_ancestor && crate::copy::keeps_records(&self.context)
        }))
    }

    /// Stores what the standby `copy` is to be made from. [`CopyStore::create_successor`] follows.
    pub(crate) fn begin_succession(&self, copy: CopyId, succession: &Succession) -> io::Result<()> {
        succession.store(&self.clear(copy)?)
    }

    /// Makes the standby `copy` from a former owner's image, if that succession was begun and the
    /// image still exists. Each step may be repeated after a crash.
    pub(crate) fn create_successor(
        &self,
        record: &DiskRecord,
        copy: CopyId,
    ) -> io::Result<Option<Volume>> {
        let directory = LocalDirectory(self.path(copy));
        let Some(succession) = Succession::load(&directory)? else {
            return Ok(None);
        };
        if succession.image.is_absolute() {
            // An earlier version was passing on a file that is in place, which stays its operator's.
            return self.delete(copy).map(|()| None);
        }
        let old = LocalDirectory(self.path(succession.predecessor));
        let image = directory.0.join(&succession.image);
        if old.0.try_exists()? {
            Volume::erase_identity(&old)?;
            crash::point("successor-before-image");
            let old_image = old.0.join(&succession.image);
            if !image.try_exists()? && old_image.try_exists()? {
                fs::rename(old_image, &image)?;
            }
            let unreadable = UnreadableBlocks::FILE;
            if old.0.join(unreadable).try_exists()? {
                fs::rename(old.0.join(unreadable), directory.0.join(unreadable))?;
            }
            pass_on_overwritten(&old, &directory);
            // A successor without a recovery point discards these, because it cannot trust the image.
            let checksums = CHECKSUM_FILES.map(Into::into);
            let (backups, pins) = (Volume::backup_files(), tidewater_volume::pin_files(&old)?);
            for name in backups.iter().chain(&pins).chain(&checksums) {
                if old.0.join(name).try_exists()? {
                    fs::rename(old.0.join(name), directory.0.join(name))?;
                }
            }
        }
        if !image.try_exists()? {
            // An empty image must never be taken for the one that the succession describes.
            return self.delete(copy).map(|()| None);
        }
        let identity = Identity {
            disk: record.id,
            name: record.name.clone(),
            copy,
            image: succession.image.clone(),
        };
        self.context.index().add(&self.drive, &identity)?;
        let directory = self.drive.with_reserve(directory.0);
        Volume::create_successor(directory, &identity, record.size_bytes, &succession).map(Some)
    }

    /// Makes a replica, with any image that is already in its directory as its seed. Such an image
    /// belonged to a damaged replica, or was taken over just before a crash.
    pub(crate) fn create_replica(&self, record: &DiskRecord, copy: CopyId) -> io::Result<Volume> {
        self.create(self.clear_all_but_image(copy)?, record, copy)
    }

    /// Prepares the directory of a new replica. An old image may stay, since the sender compares it.
    fn clear_all_but_image(&self, copy: CopyId) -> io::Result<LocalDirectory> {
        let path = self.path(copy);
        if !path.join(IMAGE_FILE).exists() {
            return self.clear(copy);
        }
        for entry in fs::read_dir(&path)? {
            let entry = entry?;
            let name = entry.file_name();
            let is_of_image = name == IMAGE_FILE || name == UnreadableBlocks::FILE;
            if !is_of_image && OVERWRITTEN_FILES.iter().all(|kept| name != *kept) {
                fs::remove_file(entry.path())?;
            }
        }
        sync_directory(&path)?;
        Ok(LocalDirectory(path))
    }

    /// Makes the first copy of a disk from `file` itself. Returns `None` if that is on another file system.
    pub(super) fn create_by_taking(
        &self,
        record: &DiskRecord,
        file: &RawFile,
    ) -> Result<Option<Volume>, StoreError> {
        let copy = record.owner.copy;
        let directory = self.clear(copy)?;
        self.or_give_back(copy, || {
            let taken = taking::take_as_image(file, &directory.0, copy);
            if !taken.map_err(|cause| self.import_error(&file.path, cause))? {
                return Ok(None);
            }
            let record = DiskRecord {
                size_bytes: file.size_bytes,
                ..record.clone()
            };
            let volume = self.create(directory, &record, copy)?;
            // Attaching the drive anew may have given the file back, and the image would then be empty.
            taken::expect_taken(&self.path(copy))?;
            Ok(Some(volume))
        })
    }

    /// Like [`CopyStore::create_filled`], for an image that was filled from `file`, which is to be removed.
    pub(super) fn create_replacing(
        &self,
        record: &DiskRecord,
        file: &RawFile,
        filled: &FilledFile,
    ) -> Result<Volume, StoreError> {
        let copy = record.owner.copy;
        self.or_give_back(copy, || {
            let taken = taking::set_aside(file, &self.path(copy), copy);
            taken.map_err(|cause| self.import_error(&file.path, cause))?;
            self.create_filled(record, filled)
        })
    }

    /// Runs `make`. If that fails, any file that it has taken is back before the operator hears of it.
    fn or_give_back<T>(
        &self,
        copy: CopyId,
        make: impl FnOnce() -> Result<T, StoreError>,
    ) -> Result<T, StoreError> {
        make().or_else(|error| {
            self.delete(copy).map_err(StoreError::Delete)?;
            Err(error)
        })
    }

    /// Ends an import with `--move` for good, once its disk exists.
    pub(super) fn keep_taken_file(&self, copy: CopyId) -> io::Result<()> {
        taken::keep(&self.path(copy))
    }

    fn import_error(&self, path: &Path, cause: ImportError) -> StoreError {
        StoreError::Import {
            path: path.to_owned(),
            host: self.context.name().clone(),
            cause,
        }
    }

    /// Runs `check` of the file at `path` under this host's policy for imports.
    pub(super) fn check_import<T>(
        &self,
        path: &Path,
        check: impl FnOnce(&ImportPolicy) -> Result<T, ImportError>,
    ) -> Result<T, StoreError> {
        let Context {
            config,
            drives,
            security,
            ..
        } = &*self.context;
        let mut copies = drives.copies_beside(&self.drive);
        copies.extend(self.drive.identities()?);
        let policy = ImportPolicy {
            allowed: security.is_tls().then_some(&config.allow_import),
            own_copies: &Vec::from_iter(drives.paths().iter().map(|path| copies_root(path))),
            copies: &copies,
        };
        check(&policy).map_err(|cause| self.import_error(path, cause))
    }

    /// Makes the empty image of a new disk, which [`CopyStore::create_filled`] later turns into a copy.
    pub(super) fn begin_filling(
        &self,
        copy: CopyId,
        size_bytes: u64,
    ) -> io::Result<(NewImage, FilledFile)> {
        let directory = self.drive.with_reserve(self.clear(copy)?.0);
        fs::File::create(self.path(copy).join(FILLING_FILE))?;
        sync_directory(&self.path(copy))?;
        let share = self
            .context
            .drives
            .share_of(self.drive.device, &self.context.config);
        let image = NewImage::create(directory, Path::new(IMAGE_FILE), size_bytes, &share.queue)?;
        let file = fs::File::open(self.path(copy).join(IMAGE_FILE))?;
        Ok((image, FilledFile { file, size_bytes }))
    }

    /// Makes the first copy of a disk from its image, which must be complete.
    ///
    /// The copy opens the image by its name, and makes an empty one if there is none. The first check keeps a
    /// crash from leaving such a copy behind, and the second covers the moment between the two.
    pub(super) fn create_filled(
        &self,
        record: &DiskRecord,
        filled: &FilledFile,
    ) -> Result<Volume, StoreError> {
        let copy = record.owner.copy;
        let record = DiskRecord {
            size_bytes: filled.size_bytes,
            ..record.clone()
        };
        let directory = self.end_filling(copy)?;
        let image = directory.0.join(IMAGE_FILE);
        filled.expect_at(&image)?;
        let identity = self.enroll(&record, copy)?;
        let directory = self.drive.with_reserve(directory.0);
        let volume = Volume::create_filled(directory, &identity, record.size_bytes)?;
        filled.expect_at(&image)?;
        Ok(volume)
    }

    /// Durably notes that the image is complete, so that the next start does not delete it.
    fn end_filling(&self, copy: CopyId) -> io::Result<LocalDirectory> {
        let path = self.path(copy);
        fs::remove_file(path.join(FILLING_FILE))?;
        sync_directory(&path)?;
        Ok(LocalDirectory(path))
    }

    /// Makes a new disk with the bytes of `source`: a standby's recovery point, or a former owner's
    /// image. If a common point of the standby is `held`, that is read instead of its newest point.
    pub(crate) fn recover(
        &self,
        record: &DiskRecord,
        copy: CopyId,
        source: &Volume,
        held: Option<Arc<FrozenView>>,
        context: &Context,
    ) -> Result<Volume, StoreError> {
        let expect_ours = || match source.given_back_file() {
            Some(file) => Err(StoreError::SourceGivenBack(file.to_owned())),
            None => Ok(()),
        };
        expect_ours()?;
        let frozen_view = if held.is_none() && source.epochs().won == Epoch::UNINITIALIZED {
            // The copy's report has had the operator warned by now. Its log stays, since the drive may yet read that.
            let may_use_image = source.replica().has_only_its_image();
            match source.replica().open_frozen_view(u64::MAX) {
                Err(_) if may_use_image && source.replica().has_only_its_image() => None,
                opened => opened?,
            }
        } else {
            held
        };
        // The image of a copy without a point is read as it is, so nothing may be writing to it.
        if frozen_view.is_none() && !source.gate().is_refusing() {
            return Err(StoreError::NoRecoveryPoint);
        }
        source.apply_staged()?;
        let (image, filled) = self.begin_filling(copy, record.size_bytes)?;
        let size_bytes = (frozen_view.as_ref()).map_or(source.size_bytes(), |it| it.size_bytes());
        if size_bytes > record.size_bytes {
            return Err(StoreError::SourceHasGrown);
        }
        let (mut offset, mut lost) = (0, BlockSet::default());
        let (marks, own_marks) = (source.unreadable().marks(), LostMarks(record.id));
        let mut salvage = Salvage::new(source, frozen_view.as_deref());
        while offset < size_bytes {
            let extents = match &frozen_view {
                Some(frozen_view) => frozen_view.extents(offset..size_bytes)?,
                None => source.extents(offset..size_bytes)?,
            };
            for extent in extents {
                let bytes = offset..offset + extent.length;
                offset = bytes.end;
                for piece in pieces(bytes, RECOVERY_PIECE_BYTES).take_while(|_| !extent.hole) {
                    let mut data = salvage.read(piece.clone())?;
                    marks.pass_on(own_marks, piece.start, &mut data, &mut lost);
                    let writes = Vec::from_iter(WriteOp::sparse(piece.start, &data.into()));
                    let bytes = writes
                        .iter()
                        .filter_map(WriteOp::data)
                        .map(|it| it.len() as u64)
                        .sum();
                    (self.drive.expect_allowance(context, record.id, bytes))
                        .map_err(FillError::from)?;
                    while let Err(error) = image.write(&writes) {
                        if !tidewater_volume::storage::is_out_of_space(&error)
                            || !self.drive.reserve.await_room(RECOVERY_PIECE_BYTES)
                        {
                            return Err(FillError::from(error).into());
                        }
                    }
                }
            }
        }
        expect_ours()?;
        // Only the file through which they were written knows whether the drive has dropped them.
        image.finish()?;
        drop(image);
        let volume = self.create_filled(record, &filled)?;
        volume.unreadable().note_lost(volume.image(), &lost);
        Ok(volume)
    }

    /// Checks that the image could grow to `size_bytes`, and changes nothing. A file system refuses
    /// to seek further than its files can grow.
    pub(crate) fn check_fit(&self, identity: &Identity, size_bytes: u64) -> Result<(), StoreError> {
        let mut image = fs::File::open(self.path(identity.copy).join(&identity.image))?;
        image
            .seek(SeekFrom::Start(size_bytes))
            .map_err(StoreError::TooLarge)?;
        Ok(())
    }

    /// Deletes a copy's directory, if it exists. An image that is in place is not in the directory, so it
    /// stays. A file that was taken for a disk which never came to exist is given back.
    pub(crate) fn delete(&self, copy: CopyId) -> io::Result<()> {
        let directory = LocalDirectory(self.path(copy));
        let deleted = Volume::erase_identity(&directory)
            .and_then(|()| taken::give_back(&directory.0))
            .and_then(|()| fs::remove_dir_all(&directory.0));
        match deleted {
            Err(error) if error.kind() == io::ErrorKind::NotFound => self.check_drive(),
            result => result.and_then(|()| sync_directory(&copies_root(&self.drive.path))),
        }?;
        self.drive.set_held(copy, false);
        if let Err(error) = self.context.index().remove(&self.drive, copy) {
            tracing::warn!(%copy, %error, "cannot take a deleted copy out of the index");
        }
        Ok(())
    }

    fn create(
        &self,
        directory: LocalDirectory,
        record: &DiskRecord,
        copy: CopyId,
    ) -> io::Result<Volume> {
        let identity = self.enroll(record, copy)?;
        let directory = self.drive.with_reserve(directory.0);
        Volume::create(directory, &identity, record.size_bytes)
    }

    /// Lists a copy that is about to be made on this drive, and returns its identity.
    fn enroll(&self, record: &DiskRecord, copy: CopyId) -> io::Result<Identity> {
        let identity = Identity {
            disk: record.id,
            name: record.name.clone(),
            copy,
            image: IMAGE_FILE.into(),
        };
        self.context.index().add(&self.drive, &identity)?;
        self.drive.remember(&identity);
        Ok(identity)
    }

    /// Makes an empty directory for the copy, so that a new disk never shows an old one's bytes.
    fn clear(&self, copy: CopyId) -> io::Result<LocalDirectory> {
        self.delete(copy)?;
        fs::DirBuilder::new().mode(0o700).create(self.path(copy))?;
        self.drive.set_held(copy, true);
        sync_directory(&copies_root(&self.drive.path))?;
        Ok(LocalDirectory(self.path(copy)))
    }

    fn check_drive(&self) -> io::Result<()> {
        let failed = |problem| io::Error::other(format!("its drive has failed: {problem}"));
        self.drive.check().map_err(failed)
    }

    pub(super) fn path(&self, copy: CopyId) -> PathBuf {
        copy_directory(&self.drive.path, copy)
    }
}
