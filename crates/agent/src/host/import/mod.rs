//! Decides whether a file may become a disk's image, or be converted into one. Everything here blocks.

mod format;

use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime};
use std::{fs, io, thread};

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
    #[error("it already holds a copy of disk {0}")]
    AlreadyImported(DiskName),
    #[error(
        "it looks like {0}. If it is a raw image whose guest wrote that header, leave it as it is, \
         and import it with --format raw"
    )]
    NotRaw(format::Foreign),
    #[error("it has {0} bytes; a disk has a multiple of 512, from 512 to 64T")]
    BadSize(u64),
    #[error(
        "it is in use: another process has locked it or has it open for writing. Shut down the VM \
         or the program that uses it (`fuser -v FILE` names it), and try again"
    )]
    InUse,
    #[error(
        "it does not belong to the agent's user, so the agent cannot tell whether another program has \
         it open for writing. Give it to that user with `chown`, and try again"
    )]
    NotOwned,
    #[error("it was written while it was being converted. Stop the program that uses it")]
    Changed,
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

/// A file that may be imported.
#[derive(Debug)]
pub(crate) struct CheckedImage {
    /// The file's absolute path, with every symbolic link resolved.
    pub path: PathBuf,
    pub size_bytes: u64,
}

/// A qcow2 image that may be converted. QEMU cannot write to it while this exists.
#[derive(Debug)]
pub(crate) struct Qcow2File {
    pub image: tidewater_qcow2::Image,
    file: ImportedFile,
    modified: SystemTime,
}

impl Qcow2File {
    /// Fails if a program that ignores locks has written to the file since it was opened.
    pub(crate) fn expect_unchanged(&self) -> Result<(), ImportError> {
        match self.file.file().metadata()?.modified()? == self.modified {
            true => Ok(()),
            false => Err(ImportError::Changed),
        }
    }
}

impl ImportPolicy<'_> {
    /// Checks the file at `path`, and changes nothing in it. If the operator has declared that the
    /// file is raw, its contents are not examined.
    pub(crate) fn check(
        &self,
        path: &Path,
        is_declared_raw: bool,
    ) -> Result<CheckedImage, ImportError> {
        let path = self.resolve(path)?;
        // The agent must be able to write the file, but must not be a writer while it looks for others.
        drop(ImportedFile::open(&path)?);
        let image = self.open_unused(&path)?;
        // An unseen writer would go on writing to the disk itself.
        if image.other_users()? == OtherUsers::OwnerOnly {
            return Err(ImportError::NotOwned);
        }
        let size_bytes = image.file().metadata()?.len();
        if !is_declared_raw && let Some(format) = detect_format(image.file(), size_bytes)? {
            return Err(ImportError::NotRaw(format));
        }
        check_size(size_bytes)?;
        Ok(CheckedImage { path, size_bytes })
    }

    /// Opens the qcow2 image at `path` for reading only, to be converted into `disk`.
    pub(crate) fn open_qcow2(&self, path: &Path, disk: DiskId) -> Result<Qcow2File, ImportError> {
        let file = self.open_unused(&self.resolve(path)?)?;
        file.lock_for(disk)?;
        let modified = file.file().metadata()?.modified()?;
        let image = tidewater_qcow2::Image::open(file.file().try_clone()?)?;
        check_size(image.size_bytes())?;
        Ok(Qcow2File {
            image,
            file,
            modified,
        })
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

    fn open_unused(&self, path: &Path) -> Result<ImportedFile, ImportError> {
        let image = ImportedFile::open_read_only(path)?;
        if let Some(copy) = self.copy_in(&image.file().metadata()?) {
            return Err(ImportError::AlreadyImported(copy.name.clone()));
        }
        wait_until_unused(&image, path).map(|()| image)
    }

    fn allows(&self, path: &Path) -> bool {
        let contains_it =
            |directory| fs::canonicalize(directory).is_ok_and(|found| path.starts_with(found));
        self.allowed
            .is_none_or(|directories| directories.iter().any(contains_it))
    }

    /// Finds the copy whose imported image is this file, under any of the file's names.
    fn copy_in(&self, file: &fs::Metadata) -> Option<&Identity> {
        let is_same = |other: fs::Metadata| other.dev() == file.dev() && other.ino() == file.ino();
        let mut imported = self.copies.iter().filter(|copy| copy.image.is_absolute());
        imported.find(|copy| fs::metadata(&copy.image).is_ok_and(is_same))
    }
}

fn check_size(size_bytes: u64) -> Result<(), ImportError> {
    if !is_disk_size(size_bytes) {
        return Err(ImportError::BadSize(size_bytes));
    }
    Ok(())
}

fn wait_until_unused(image: &ImportedFile, path: &Path) -> Result<(), ImportError> {
    let deadline = Instant::now() + CLOSE_TIMEOUT;
    loop {
        match image.other_users()? {
            OtherUsers::None => return Ok(()),
            OtherUsers::OwnerOnly | OtherUsers::Unknown => {
                tracing::warn!(
                    path = %path.display(),
                    "QEMU is not using this image, but the agent cannot tell whether another \
                     program is writing to it. It can only for a local file that its own user owns"
                );
                return Ok(());
            }
            OtherUsers::Some if Instant::now() >= deadline => return Err(ImportError::InUse),
            OtherUsers::Some => thread::sleep(CLOSE_POLL_INTERVAL),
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
            policy.check(file.path(), true)
        };
        let checked = thread::scope(|scope| scope.spawn(check).join().unwrap());
        assert!(matches!(checked, Err(ImportError::NotOwned)), "{checked:?}");
    }
}
