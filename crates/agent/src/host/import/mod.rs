//! Decides whether a file may be copied or taken for a new disk. Everything here blocks.

mod format;
pub(crate) mod taking;

use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use std::{fs, io, thread};

use rustix::fs::{Access, AtFlags, accessat};
use tidewater_device::is_disk_size;
use tidewater_ownership::{DiskId, DiskName};
use tidewater_volume::Identity;
use tidewater_volume::storage::{ImportedFile, OtherUsers};

/// How long another program is given to close the file. A script that has just stopped a VM or
/// deleted a disk imports the file at once, and closing takes milliseconds.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(1);
const CLOSE_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// Why a file may not be imported. Each message is written to follow the file's name.
#[derive(Debug, thiserror::Error)]
pub(crate) enum ImportError {
    #[error(
        "it is outside the directories that the host may import from; start its agent with \
         --allow-import DIR"
    )]
    NotAllowed,
    #[error("it must be a regular file, and none of the agent's own")]
    NotAnImage,
    #[error(
        "it already holds a copy of disk {0}. If that disk has left it, copy the file with `cp -a`, and \
         import the new file"
    )]
    AlreadyImported(DiskName),
    #[error(
        "it looks like {0}. If it is a raw image whose guest wrote that header, leave it as it is, \
         and import it with --format raw"
    )]
    NotRaw(format::Foreign),
    #[error("it has {0} bytes; a disk has a multiple of 512, from 512 to 64T")]
    BadSize(u64),
    #[error(
        "it is in use: another process has locked it or has it open. Shut down the VM \
         or the program that uses it (`fuser -v FILE` names it), and try again"
    )]
    InUse,
    #[error(
        "it does not belong to the agent's user, so the agent cannot tell whether another program has \
         it open for writing. Give it to that user with `chown`, and try again"
    )]
    NotOwned,
    #[error(
        "it was written, replaced or given other attributes while it was being imported. Stop the \
         program that uses it, and try again"
    )]
    Changed,
    #[error(
        "it has other hard links, through which the disk could be changed. Remove them, or import it \
         without --move"
    )]
    Linked,
    #[error(
        "the agent's user must be able to read and write both the file and its directory ({0}). Allow \
         that, or import it without --move"
    )]
    NotMovable(io::Error),
    #[error(transparent)]
    Qcow2(#[from] tidewater_qcow2::Error),
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// What a host knows that bears on an import.
#[derive(Debug)]
pub(crate) struct ImportPolicy<'a> {
    /// The directories that images may come from. `None` allows every directory.
    pub allowed: Option<&'a [PathBuf]>,
    /// The directories of the agent's own copies.
    pub own_copies: &'a [PathBuf],
    /// The copies that this host has already.
    pub copies: &'a [Identity],
}

/// A file that nothing was writing to when it was opened. QEMU cannot write to it while this exists.
#[derive(Debug)]
pub(crate) struct LockedFile {
    file: ImportedFile,
    path: PathBuf,
    opened_as: fs::Metadata,
}

/// A raw image that may be imported.
#[derive(Debug)]
pub(crate) struct RawFile {
    /// The file's absolute path, with every symbolic link resolved.
    pub path: PathBuf,
    pub size_bytes: u64,
    pub file: LockedFile,
    /// Whether the kernel would show a program that has the file open for writing.
    pub shows_writers: bool,
}

/// A qcow2 image that may be converted.
#[derive(Debug)]
pub(crate) struct Qcow2File {
    pub image: tidewater_qcow2::Image,
    pub file: LockedFile,
}

impl LockedFile {
    pub(crate) fn opened(&self) -> &ImportedFile {
        &self.file
    }

    /// Fails if a program that ignores locks has written to the file since it was opened, or still could.
    /// It goes by the time of the last change, because a program can put that of the last write back.
    pub(crate) fn expect_unchanged(&self) -> Result<(), ImportError> {
        match self.expect_same(|file| (file.ctime(), file.ctime_nsec())) {
            // A deletion changes that time too, and what has been copied is then all that is left.
            Err(ImportError::Changed) if self.is_deleted() => {}
            checked => checked?,
        }
        self.expect_unwritten()
    }

    /// Whether the file has no name left, and no newer one has taken its place.
    fn is_deleted(&self) -> bool {
        self.file.file().metadata().is_ok_and(|it| it.nlink() == 0) && !self.path.exists()
    }

    /// Like [`LockedFile::expect_unchanged`], for a file that the agent has changed by renaming it.
    fn expect_unwritten(&self) -> Result<(), ImportError> {
        self.expect_same(|file| (file.mtime(), file.mtime_nsec()))
    }

    fn expect_same(&self, time: fn(&fs::Metadata) -> (i64, i64)) -> Result<(), ImportError> {
        wait_until_unused(|| self.file.other_users())?;
        match time(&self.file.file().metadata()?) == time(&self.opened_as) {
            true => Ok(()),
            false => Err(ImportError::Changed),
        }
    }
}

impl RawFile {
    /// Fails unless the agent could take the file, and nobody could reach it afterwards. It changes nothing.
    pub(crate) fn expect_movable(&self) -> Result<(), ImportError> {
        if self.file.is_deleted() {
            return Ok(());
        }
        let (directory, name) = ImportedFile::open_parent(&self.path)?;
        let access = Access::READ_OK | Access::WRITE_OK;
        for name in [name, ".".as_ref()] {
            accessat(&directory, name, access, AtFlags::empty())
                .map_err(|error| ImportError::NotMovable(error.into()))?;
        }
        self.expect_one_link()
    }

    /// Fails if the file is open anywhere else, even in this process. A reader could reopen it for writing.
    pub(crate) fn expect_no_reader(&self) -> Result<(), ImportError> {
        wait_until_unused(|| self.file.file.other_readers()).map(drop)
    }

    fn expect_one_link(&self) -> Result<(), ImportError> {
        match self.file.file.file().metadata()?.nlink() {
            ..=1 => Ok(()),
            _ => Err(ImportError::Linked),
        }
    }
}

impl ImportPolicy<'_> {
    /// Opens the raw image at `path` for reading only, to become `disk`. If the operator has declared that
    /// the file is raw, its contents are not examined.
    pub(crate) fn open_raw(
        &self,
        path: &Path,
        disk: DiskId,
        is_declared_raw: bool,
    ) -> Result<RawFile, ImportError> {
        let path = self.resolve(path)?;
        let (file, users) = self.open_unused(&path, disk)?;
        // The image of a VM that is running would make a torn disk.
        if users == OtherUsers::OwnerOnly {
            return Err(ImportError::NotOwned);
        }
        let image = &file.file;
        let size_bytes = image.file().metadata()?.len();
        if !is_declared_raw && let Some(format) = detect_format(image.file(), size_bytes)? {
            return Err(ImportError::NotRaw(format));
        }
        check_size(size_bytes)?;
        Ok(RawFile {
            path,
            size_bytes,
            file,
            shows_writers: users == OtherUsers::None,
        })
    }

    /// Opens the qcow2 image at `path` for reading only, to be converted into `disk`.
    pub(crate) fn open_qcow2(&self, path: &Path, disk: DiskId) -> Result<Qcow2File, ImportError> {
        let (file, _) = self.open_unused(&self.resolve(path)?, disk)?;
        let image = tidewater_qcow2::Image::open(file.file.file().try_clone()?)?;
        check_size(image.size_bytes())?;
        Ok(Qcow2File { image, file })
    }

    /// Resolves the symbolic links in `path`, and checks that it may be imported from.
    fn resolve(&self, path: &Path) -> Result<PathBuf, ImportError> {
        let resolved = fs::canonicalize(path);
        // This comes first, so that the answer does not tell which files exist elsewhere.
        if !self.allows(resolved.as_deref().unwrap_or(path)) {
            return Err(ImportError::NotAllowed);
        }
        let path = resolved?;
        let is_own = self.own_copies.iter().any(|own| path.starts_with(own));
        if !fs::symlink_metadata(&path)?.is_file() || is_own {
            return Err(ImportError::NotAnImage);
        }
        Ok(path)
    }

    /// Opens and locks a file. Also returns how sure it is that nothing else is writing to that.
    fn open_unused(
        &self,
        path: &Path,
        disk: DiskId,
    ) -> Result<(LockedFile, OtherUsers), ImportError> {
        let file = ImportedFile::open_read_only(path)?;
        if let Some(copy) = self.copy_in(&file.file().metadata()?) {
            return Err(ImportError::AlreadyImported(copy.name.clone()));
        }
        let users = wait_until_unused(|| file.other_users())?;
        if users != OtherUsers::None {
            tracing::warn!(
                path = %path.display(),
                "QEMU is not using this image, but the agent cannot tell whether another \
                 program is writing to it. It can only for a local file that its own user owns"
            );
        }
        file.lock_for(disk)?;
        let opened_as = file.file().metadata()?;
        let path = path.to_owned();
        Ok((
            LockedFile {
                file,
                path,
                opened_as,
            },
            users,
        ))
    }

    fn allows(&self, path: &Path) -> bool {
        let contains_it =
            |directory| fs::canonicalize(directory).is_ok_and(|found| path.starts_with(found));
        self.allowed
            .is_none_or(|directories| directories.iter().any(contains_it))
    }

    /// Finds the copy that is in place in this file, under any of the file's names.
    fn copy_in(&self, file: &fs::Metadata) -> Option<&Identity> {
        let is_same = |other: fs::Metadata| other.dev() == file.dev() && other.ino() == file.ino();
        let mut imported = self.copies.iter().filter(|copy| copy.is_in_place());
        imported.find(|copy| fs::metadata(&copy.image).is_ok_and(is_same))
    }
}

fn check_size(size_bytes: u64) -> Result<(), ImportError> {
    if !is_disk_size(size_bytes) {
        return Err(ImportError::BadSize(size_bytes));
    }
    Ok(())
}

fn wait_until_unused(
    users: impl Fn() -> io::Result<OtherUsers>,
) -> Result<OtherUsers, ImportError> {
    let deadline = Instant::now() + CLOSE_TIMEOUT;
    loop {
        match users()? {
            OtherUsers::Some if Instant::now() >= deadline => return Err(ImportError::InUse),
            OtherUsers::Some => thread::sleep(CLOSE_POLL_INTERVAL),
            users => return Ok(users),
        }
    }
}

fn detect_format(file: &fs::File, size_bytes: u64) -> io::Result<Option<format::Foreign>> {
    let probe_bytes = size_bytes.min(format::PROBE_BYTES);
    let mut head = vec![0; usize::try_from(probe_bytes).map_err(io::Error::other)?];
    let mut tail = head.clone();
    file.read_exact_at(&mut head, 0)?;
    file.read_exact_at(&mut tail, size_bytes - probe_bytes)?;
    Ok(format::detect(&head, &tail))
}

#[cfg(test)]
mod tests {
    use rustix::thread::{CapabilitySet, capabilities, set_capabilities};

    use super::*;

    #[test]
    fn a_raw_image_whose_writers_only_its_owner_can_see_is_refused() {
        let file = tempfile::NamedTempFile::new().unwrap();
        file.as_file().set_len(4096).unwrap();
        if std::os::unix::fs::chown(file.path(), Some(65534), None).is_err() {
            eprintln!("SKIPPED: only root can give a file away");
            return;
        }
        let check = || {
            // The packaged agent has no capabilities. Each thread has its own.
            let mut own = capabilities(None).unwrap();
            own.effective.remove(CapabilitySet::LEASE);
            set_capabilities(None, own).unwrap();
            let policy = ImportPolicy {
                allowed: None,
                own_copies: &[],
                copies: &[],
            };
            policy.open_raw(file.path(), DiskId::nil(), true)
        };
        let checked = thread::scope(|scope| scope.spawn(check).join().unwrap());
        assert!(matches!(checked, Err(ImportError::NotOwned)), "{checked:?}");
    }
}
