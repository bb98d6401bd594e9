//! Keeps an operator's file within a copy's reach until the copy has an image of its own.
//!
//! Invariant: from [`hold`] until [`release`], the file's path stands for the same file, whatever happens to that name.
//! Suppose that `/srv/db.raw` is deleted while the drive is too full for its copy, and the machine then reboots. The hard
//! link `imported` in the copy's directory still has the data, and the next try reads that.
//!
//! A link cannot cross mounts. It is then made beside the file, and `imported` is a symbolic link to it. That directory may
//! be read-only or be deleted whole, so this process also keeps the file open.

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::os::fd::{AsRawFd, BorrowedFd};
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::{fs, io};

use parking_lot::Mutex;
use rustix::fs::{AtFlags, CWD, Mode, OFlags, linkat, openat, unlinkat};

use super::{ImportedFile, sync_plain};

const LINK: &str = "imported";

/// The files that are kept open, by their copies' directories. They must outlast every opening of those copies.
static OPEN: Mutex<BTreeMap<PathBuf, fs::File>> = Mutex::new(BTreeMap::new());

fn path_to(file: &impl AsRawFd) -> PathBuf {
    format!("/proc/self/fd/{}", file.as_raw_fd()).into()
}

/// Returns a path that leads to the file which the copy in `directory` knows as `name`.
pub(super) fn path_of(directory: &Path, name: &Path) -> PathBuf {
    if name.is_relative() {
        return directory.join(name);
    }
    let open = OPEN.lock().get(directory).map(path_to);
    let link = || Some(directory.join(LINK)).filter(|it| it.exists());
    open.or_else(link).unwrap_or_else(|| name.to_owned())
}

/// Opens the file that the copy in `directory` knows by the absolute path `name`.
pub(super) fn open(directory: &Path, name: &Path) -> io::Result<fs::File> {
    let path = path_of(directory, name);
    let in_operators_hands = match path == directory.join(LINK) {
        true => fs::read_link(&path).ok(),
        false => (path == name).then(|| name.to_owned()),
    };
    match in_operators_hands {
        Some(path) => ImportedFile::open(&path).map(ImportedFile::into_file),
        None => fs::File::options().read(true).write(true).open(path),
    }
}

/// Holds `file`, which the copy in `directory` has opened as `name`.
pub(super) fn hold(directory: &Path, name: &Path, file: BorrowedFd) -> io::Result<()> {
    let (source, link) = (path_to(&file), directory.join(LINK));
    let is_linked = || fs::symlink_metadata(&link).is_ok_and(|it| it.is_file());
    if is_linked() || linkat(CWD, &source, CWD, &link, AtFlags::SYMLINK_FOLLOW).is_ok() {
        return sync_plain(&fs::File::open(directory)?);
    }
    if !OPEN.lock().contains_key(directory) {
        // A duplicate would keep the locks of this opening, and the next one would wait for those.
        let open = fs::File::open(&source)?;
        OPEN.lock().insert(directory.to_owned(), open);
    }
    if let Err(error) = link_beside(directory, name, &source) {
        tracing::warn!(%error, file = %name.display(), "cannot give the file a second name, so it must not be deleted");
    }
    Ok(())
}

fn link_beside(directory: &Path, name: &Path, source: &Path) -> io::Result<()> {
    let link = directory.join(LINK);
    if link.exists() {
        return Ok(());
    }
    let second = [
        ".tidewater-".as_ref(),
        directory.file_name().unwrap_or_default(),
    ];
    let second = second.join(OsStr::new(""));
    // The pointer comes first, so that no crash leaves a name that nothing would remove.
    if !link.is_symlink() {
        symlink(name.with_file_name(&second), &link)?;
    }
    sync_plain(&fs::File::open(directory)?)?;
    let (parent, _) = ImportedFile::open_parent(name)?;
    linkat(CWD, source, &parent, &second, AtFlags::SYMLINK_FOLLOW)?;
    sync_plain(&openat(&parent, ".", OFlags::CLOEXEC, Mode::empty())?.into())
}

/// Lets go of the file that the copy in `directory` holds, if any.
pub(super) fn release(directory: &Path) {
    // Closing a deleted file frees its blocks, which may take long.
    let open = OPEN.lock().remove(directory);
    drop(open);
    let link = directory.join(LINK);
    let remove_beside = |second: PathBuf| -> io::Result<()> {
        let (parent, name) = ImportedFile::open_parent(&second)?;
        unlinkat(&parent, name, AtFlags::empty())?;
        sync_plain(&openat(&parent, ".", OFlags::CLOEXEC, Mode::empty())?.into())
    };
    let beside = fs::read_link(&link).map_or(Ok(()), remove_beside);
    for error in [beside.err(), fs::remove_file(&link).err()]
        .into_iter()
        .flatten()
    {
        if error.kind() != io::ErrorKind::NotFound {
            tracing::warn!(%error, directory = %directory.display(), "an imported file keeps its second name");
        }
    }
}
