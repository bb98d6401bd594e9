//! Takes a file from its operator for `disk import --move`, and gives it back unless the disk comes to exist.
//!
//! Before the file loses its name, that name is made durable in the copy's directory, in the file `taken`.
//! For as long as `taken` exists, whatever deletes the directory first gives the file back. It is removed
//! once the registry has given the disk its first epoch. Everything here blocks.

use std::ffi::{OsStr, OsString};
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::{fs, io};

use rustix::fs::{AtFlags, CWD, Mode, OFlags, RenameFlags};
use rustix::io::Errno;
use serde::{Deserialize, Serialize};
use tidewater_api::agent::IMAGE_FILE;
use tidewater_ownership::CopyId;
use tidewater_volume::crash;
use tidewater_volume::storage::{Directory, ImportedFile, LocalDirectory, Slot, sync_plain};

const TAKEN_FILE: &str = "taken";
/// Linux's `NAME_MAX`.
const NAME_BYTES_MAX: usize = 255;

#[derive(Debug, Serialize, Deserialize)]
struct TakenFile {
    /// Where the operator had the file.
    path: PathBuf,
    /// The copy that it was taken for.
    copy: CopyId,
    /// Whether the file is that copy's image. Otherwise it has been copied, and has its spare name.
    is_image: bool,
}

/// Takes the name from the file at `path`. Returns that name's directory, and where the file is from there.
pub(crate) fn hold(
    path: &Path,
    directory: &Path,
    copy: CopyId,
    is_image: bool,
) -> io::Result<(OwnedFd, PathBuf)> {
    let taken = TakenFile {
        path: path.to_owned(),
        copy,
        is_image,
    };
    let own = LocalDirectory(directory.to_owned());
    Slot::create(&own, Path::new(TAKEN_FILE), &taken)?;
    crash::point("import-before-taking");
    let (parent, name) = ImportedFile::open_parent(path)?;
    let held = taken.held_at(directory)?;
    rustix::fs::renameat(&parent, name, &parent, &held)?;
    own.sync()?;
    sync_parent(&parent)?;
    crash::point("import-after-taking");
    Ok((parent, held))
}

/// Whether a file has been taken for the copy in `directory`, and could still be given back.
pub(crate) fn is_held(directory: &Path) -> io::Result<bool> {
    Ok(TakenFile::load(directory)?.is_some())
}

/// Fails if the file that was taken for the copy in `directory` has been given back.
pub(crate) fn expect_taken(directory: &Path) -> io::Result<()> {
    let taken = TakenFile::load(directory)?.map(drop);
    taken.ok_or_else(|| io::Error::other("its drive was attached anew meanwhile; try again"))
}

/// Gives back the file that was taken for the copy in `directory`, if any. If another file has its name by
/// now, it gets its spare name. After an error the directory must not be deleted.
pub(crate) fn give_back(directory: &Path) -> io::Result<()> {
    let Some(taken) = TakenFile::load(directory)? else {
        return Ok(());
    };
    // No caller may take this error for that of a directory which is gone.
    taken.give_back(directory).map_err(|error| {
        let (held, path) = (directory.display(), taken.path.display());
        io::Error::other(format!("cannot give {path} back, so {held} stays: {error}"))
    })?;
    forget(directory)
}

/// Gives up the right to give back the file that was taken for the copy in `directory`, if any.
pub(crate) fn keep(directory: &Path) -> io::Result<()> {
    let Some(taken) = TakenFile::load(directory)? else {
        return Ok(());
    };
    if !taken.is_image
        && taken
            .path
            .parent()
            .is_some_and(|it| it.try_exists().ok() != Some(false))
    {
        let (parent, _) = ImportedFile::open_parent(&taken.path)?;
        match rustix::fs::unlinkat(&parent, taken.spare_name()?, AtFlags::empty()) {
            Ok(()) | Err(Errno::NOENT) => sync_parent(&parent)?,
            Err(error) => return Err(error.into()),
        }
    }
    forget(directory)
}

fn forget(directory: &Path) -> io::Result<()> {
    let directory = LocalDirectory(directory.to_owned());
    directory.remove(Path::new(TAKEN_FILE))?;
    directory.sync()
}

impl TakenFile {
    fn load(directory: &Path) -> io::Result<Option<Self>> {
        let stored = Slot::open(&LocalDirectory(directory.to_owned()), Path::new(TAKEN_FILE))?;
        Ok(stored.map(|(_, taken)| taken))
    }

    /// Returns a second name for the file in its own directory.
    fn spare_name(&self) -> io::Result<OsString> {
        let name = self.path.file_name().ok_or(io::ErrorKind::InvalidData)?;
        let suffix = format!(".{}", self.copy);
        let start = &name.as_bytes()[..name.len().min(NAME_BYTES_MAX - suffix.len())];
        Ok([OsStr::from_bytes(start), suffix.as_ref()].join(OsStr::new("")))
    }

    /// Returns where the file is once it has been taken, either absolutely or within its own directory.
    fn held_at(&self, directory: &Path) -> io::Result<PathBuf> {
        match self.is_image {
            true => Ok(directory.join(IMAGE_FILE)),
            false => self.spare_name().map(PathBuf::from),
        }
    }

    fn give_back(&self, directory: &Path) -> io::Result<()> {
        let held = self.held_at(directory)?;
        if !exists(CWD, &self.path.with_file_name("").join(&held))? {
            return Ok(());
        }
        let (parent, name) = ImportedFile::open_parent(&self.path)?;
        if !rename_unless_taken(&parent, &held, name)? {
            let spare = self.spare_name()?;
            if self.is_image && !rename_unless_taken(&parent, &held, &spare)? {
                return Err(io::ErrorKind::AlreadyExists.into());
            }
            let (path, name) = (self.path.display(), spare.display());
            tracing::warn!(%path, %name, "another file has that path, so this one is given back beside it");
        }
        sync_parent(&parent)
    }
}

/// Renames `from` to `name` in `parent`. Returns false if that name is in use.
fn rename_unless_taken(parent: &OwnedFd, from: &Path, name: &OsStr) -> io::Result<bool> {
    match rustix::fs::renameat_with(parent, from, parent, name, RenameFlags::NOREPLACE) {
        Ok(()) => Ok(true),
        Err(Errno::EXIST) => Ok(false),
        // NFS lacks that flag.
        Err(Errno::INVAL) if exists(parent, name.as_ref())? => Ok(false),
        Err(Errno::INVAL) => Ok(rustix::fs::renameat(parent, from, parent, name).map(|()| true)?),
        Err(error) => Err(error.into()),
    }
}

fn exists(directory: impl std::os::fd::AsFd, path: &Path) -> io::Result<bool> {
    match rustix::fs::statat(directory, path, AtFlags::SYMLINK_NOFOLLOW) {
        Ok(_) => Ok(true),
        Err(Errno::NOENT) => Ok(false),
        Err(error) => Err(error.into()),
    }
}

fn sync_parent(parent: &OwnedFd) -> io::Result<()> {
    let readable = rustix::fs::openat(parent, ".", OFlags::CLOEXEC, Mode::empty())?;
    sync_plain(&fs::File::from(readable))
}
