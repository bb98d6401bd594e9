//! Opens and locks a file that is being imported or is served in place, and that other programs can reach too.
//!
//! The locks follow QEMU's convention, so that QEMU and Tidewater keep out of each other's way.
//! QEMU takes shared open-file-description locks on single bytes of an image. Byte `100 + N` says
//! that the holder uses permission `N`, and byte `200 + N` says that the holder lets nobody else
//! use it. Each program first takes its own locks and then looks for conflicting ones, so two
//! programs that start at the same moment cannot both succeed.

use std::ffi::OsStr;
use std::fs;
use std::io;
use std::ops::Range;
use std::os::fd::{AsRawFd, OwnedFd};
use std::path::{Component, Path};
use std::sync::Arc;

use rustix::fs::{CWD, Mode, OFlags, openat};
use tidewater_ownership::DiskId;

use super::file::LocalFile;
use crate::File;
use crate::error::VolumeError;

// These numbers are from QEMU's block/file-posix.c and its `BLK_PERM_*` flags.
const USES: i64 = 100;
const FORBIDS: i64 = 200;
const READ: i64 = 0;
const WRITE: i64 = 1;
const RESIZE: i64 = 3;

/// Each copy locks one byte of this range, which its disk's id selects. Guests' connections may keep
/// a closed copy's descriptor open, and that does not keep the copy from being opened again or its
/// successor from taking over the file. A copy of any other disk is kept out.
const DISK_BYTES: Range<i64> = 1 << 60..1 << 61;

/// The `fcntl` command that selects the signal for a lease. The `libc` crate lacks it.
const F_SETSIG: libc::c_int = 10;
/// NFS, CIFS and SMB2 refuse leases for reasons of their own, whether or not the file is open.
const NETWORK_FILE_SYSTEMS: [i64; 3] = [0x6969, 0xff53_4d42, 0xfe53_4d42];

/// An imported image that is open.
#[derive(Debug)]
pub struct ImportedFile(fs::File);

/// What the kernel can tell about other programs that could write to a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OtherUsers {
    /// Nothing has the file open for writing, or holds a lock on it.
    None,
    /// The file is open for writing, or a program holds a lock on it.
    Some,
    /// Nobody holds a lock, and the kernel tells only the file's owner whether the file is open.
    OwnerOnly,
    /// Nobody holds a lock, and the file system does not say whether the file is open.
    Unknown,
}

impl ImportedFile {
    /// Opens an absolute path, and fails if any part of it is a symbolic link. The path was checked
    /// against `--allow-import` with its links resolved, so a link that appears later is an attack.
    ///
    /// The path is opened one component at a time. `openat2` could do this in one call, but
    /// systemd's `RestrictSUIDSGID` and some container runtimes block that system call.
    pub fn open(path: &Path) -> io::Result<Self> {
        Self::open_with(path, OFlags::RDWR)
    }

    /// Like [`ImportedFile::open`], but for reading only.
    pub fn open_read_only(path: &Path) -> io::Result<Self> {
        Self::open_with(path, OFlags::RDONLY)
    }

    fn open_with(path: &Path, access: OFlags) -> io::Result<Self> {
        let (directory, name) = Self::open_parent(path)?;
        let flags = OFlags::NOFOLLOW | OFlags::CLOEXEC | access;
        Ok(Self(openat(&directory, name, flags, Mode::empty())?.into()))
    }

    /// Opens the directory of `path` as [`ImportedFile::open`] does, and returns it with the file's name.
    pub fn open_parent(path: &Path) -> io::Result<(OwnedFd, &OsStr)> {
        let is_resolved = |part| matches!(part, Component::RootDir | Component::Normal(_));
        let (true, Some(parent), Some(name)) = (
            path.is_absolute() && path.components().all(is_resolved),
            path.parent(),
            path.file_name(),
        ) else {
            let path = path.to_owned();
            return Err(VolumeError::UnresolvedPath { path }.into());
        };
        let directory_flags = OFlags::NOFOLLOW | OFlags::CLOEXEC | OFlags::PATH | OFlags::DIRECTORY;
        let mut directory = openat(CWD, "/", directory_flags, Mode::empty())?;
        for part in parent.iter().skip(1) {
            directory = openat(&directory, part, directory_flags, Mode::empty())?;
        }
        Ok((directory, name))
    }

    /// Returns the file for its blocking reads, its holes, and the sharing of its blocks.
    pub fn as_source(&self) -> io::Result<Arc<dyn File>> {
        Ok(Arc::new(LocalFile::new(self.0.try_clone()?)?))
    }

    /// The open file.
    pub fn file(&self) -> &fs::File {
        &self.0
    }

    pub(super) fn into_file(self) -> fs::File {
        self.0
    }

    /// Keeps QEMU from writing to the file for as long as this descriptor, or a duplicate of it, is open.
    pub fn lock_for(&self, disk: DiskId) -> io::Result<()> {
        lock(&self.0, disk)
    }

    /// Finds out whether anything has locked the file or has it open for writing. This descriptor
    /// counts too, so it must come from [`ImportedFile::open_read_only`].
    pub fn other_users(&self) -> io::Result<OtherUsers> {
        self.users_against(libc::F_RDLCK)
    }

    /// Like [`ImportedFile::other_users`], but those that only read count too.
    pub fn other_readers(&self) -> io::Result<OtherUsers> {
        self.users_against(libc::F_WRLCK)
    }

    fn users_against(&self, lease: libc::c_int) -> io::Result<OtherUsers> {
        if is_locked_by_another(&self.0, 0..i64::MAX)? {
            return Ok(OtherUsers::Some);
        }
        if NETWORK_FILE_SYSTEMS.contains(&rustix::fs::fstatfs(&self.0)?.f_type) {
            return Ok(OtherUsers::Unknown);
        }
        // The kernel grants a read lease only on a file that nothing has open for writing, and a write lease only
        // on one that nothing else has open. If a program breaks the lease, the holder gets a signal. The default,
        // SIGIO, would end this process, whereas SIGURG is ignored.
        fcntl(&self.0, F_SETSIG, libc::SIGURG)?;
        match fcntl(&self.0, libc::F_SETLEASE, lease) {
            Ok(()) => fcntl(&self.0, libc::F_SETLEASE, libc::F_UNLCK).map(|()| OtherUsers::None),
            Err(error) => match error.raw_os_error() {
                Some(libc::EAGAIN) => Ok(OtherUsers::Some),
                Some(libc::EACCES) => Ok(OtherUsers::OwnerOnly),
                Some(libc::EINVAL) => Ok(OtherUsers::Unknown),
                _ => Err(error),
            },
        }
    }
}

/// Keeps QEMU and other disks from writing to `file` until it is closed, and fails if one of them
/// is writing already.
///
/// The locks do not announce that Tidewater itself writes. If they did, `qemu-img compare` and
/// other read-only tools would refuse to open the image.
pub(super) fn lock(file: &fs::File, disk: DiskId) -> io::Result<()> {
    let (_, random) = disk.as_u64_pair();
    let own_byte = DISK_BYTES.start + random.cast_signed().rem_euclid(DISK_BYTES.start);
    for byte in [USES + READ, FORBIDS + WRITE, FORBIDS + RESIZE, own_byte] {
        match byte_lock(file, libc::F_OFD_SETLK, libc::F_RDLCK, byte..byte + 1) {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                return Err(VolumeError::LockedByAnotherProgram.into());
            }
            locked => locked?,
        };
    }
    for byte in [USES + WRITE, USES + RESIZE] {
        if is_locked_by_another(file, byte..byte + 1)? {
            return Err(VolumeError::OpenInQemu.into());
        }
    }
    for bytes in [DISK_BYTES.start..own_byte, own_byte + 1..DISK_BYTES.end] {
        if !bytes.is_empty() && is_locked_by_another(file, bytes)? {
            return Err(VolumeError::ImageOfAnotherDisk.into());
        }
    }
    Ok(())
}

fn is_locked_by_another(file: &fs::File, bytes: Range<i64>) -> io::Result<bool> {
    let conflict = byte_lock(file, libc::F_OFD_GETLK, libc::F_WRLCK, bytes)?;
    Ok(libc::c_int::from(conflict.l_type) != libc::F_UNLCK)
}

/// Runs one of the `F_OFD_*` commands, and returns the lock as the kernel left it.
pub(super) fn byte_lock(
    file: &fs::File,
    command: libc::c_int,
    kind: libc::c_int,
    bytes: Range<i64>,
) -> io::Result<libc::flock> {
    let mut lock = libc::flock {
        l_type: kind.try_into().map_err(io::Error::other)?,
        l_whence: 0,
        l_start: bytes.start,
        l_len: bytes.end - bytes.start,
        l_pid: 0,
    };
    // SAFETY: the descriptor is open, and these commands read and write only the one `flock`.
    match unsafe { libc::fcntl(file.as_raw_fd(), command, &raw mut lock) } {
        -1 => Err(io::Error::last_os_error()),
        _ => Ok(lock),
    }
}

/// Runs an `fcntl` command whose argument is an integer.
fn fcntl(file: &fs::File, command: libc::c_int, argument: libc::c_int) -> io::Result<()> {
    // SAFETY: the descriptor is open, and the callers' commands touch no memory of this process.
    match unsafe { libc::fcntl(file.as_raw_fd(), command, argument) } {
        -1 => Err(io::Error::last_os_error()),
        _ => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::symlink;

    use super::*;

    #[test]
    fn no_part_of_the_path_may_be_a_link() -> io::Result<()> {
        let temporary = tempfile::tempdir()?;
        let root = temporary.path().canonicalize()?;
        fs::create_dir(root.join("images"))?;
        fs::write(root.join("images/db"), [0; 512])?;
        symlink("images", root.join("linked"))?;
        symlink("db", root.join("images/link"))?;

        ImportedFile::open(&root.join("images/db"))?;
        for path in ["linked/db", "images/link", "images/../images/db"] {
            assert!(
                ImportedFile::open(&root.join(path)).is_err(),
                "{path} was opened"
            );
        }
        Ok(())
    }

    #[test]
    fn a_disk_may_lock_its_image_again_but_another_disk_may_not() -> io::Result<()> {
        let image = tempfile::NamedTempFile::new()?;
        let first = image.reopen()?;
        lock(&first, DiskId::max())?;
        lock(&image.reopen()?, DiskId::max())?;

        let refusal = lock(&image.reopen()?, DiskId::nil()).unwrap_err();
        assert_eq!(refusal.kind(), io::ErrorKind::ResourceBusy);
        Ok(())
    }
}
