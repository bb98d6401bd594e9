//! Tells whether a file system has stayed mounted since the last process used it.
//!
//! A mount's number would tell that, but each mount namespace has its own numbers, and an agent in a container gets a
//! new namespace at each start. So a copy remembers in shared memory by which number it has first known its file
//! system, and keeps that number for as long as the kernel's *superblock* is the same.

use std::fs;
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{DirEntryExt, MetadataExt};
use std::path::{Path, PathBuf};

use rustix::fs::{AtFlags, CWD, FsWord, StatxFlags};
use serde::{Deserialize, Serialize};

use super::{LocalDirectory, drives, probe};
use crate::{IDENTITY_FILE, Memory, Piece};

/// `STATX_MNT_ID_UNIQUE`: a mount's number, never reused until the next boot. Linux 6.8 has it.
const UNIQUE_MOUNT_ID: StatxFlags = StatxFlags::from_bits_retain(0x4000);
/// `BTRFS_IOC_FS_INFO`, whose answer has 1,024 bytes.
const BTRFS_INFO: u32 = 0x8400_941f;

/// Has a directory for each type of file system, with one for each that is mounted.
const SYSFS: &str = "/sys/fs";
/// The types whose directories there are named after their devices.
const ON_ONE_DEVICE: [&str; 2] = ["ext4", "xfs"];

/// One stay of a file system in the kernel, from its first mount to its last unmount.
///
/// It is the inode number of its directory in sysfs, which nothing else gets in this boot. A file system that has no
/// such directory goes by its device, and so counts as the same until a reboot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Mounting(pub(super) u64);

impl Mounting {
    /// No device's number has these bits.
    const IN_SYSFS: u64 = 1 << 63;
    const IN_MEMORY: u64 = 1 << 62;

    pub(super) fn of(file: &fs::File) -> io::Result<Self> {
        let (device, kind) = (file.metadata()?.dev(), rustix::fs::fstatfs(file)?.f_type);
        Ok(Self(
            match number_in_sysfs(device, kind, || btrfs_id(file)) {
                _ if kind == libc::TMPFS_MAGIC => Self::IN_MEMORY | device,
                Ok(number) => Self::IN_SYSFS | number,
                Err(_) => device,
            },
        ))
    }

    /// Returns the mounting of the ext4 or the XFS on `device`, if there is one. It asks no drive.
    pub fn of_device(device: u64) -> Option<Self> {
        let kinds = [libc::EXT4_SUPER_MAGIC, libc::XFS_SUPER_MAGIC].into_iter();
        let mut numbers = kinds.filter_map(|kind| {
            number_in_sysfs(device, kind, || Err(io::ErrorKind::Unsupported.into())).ok()
        });
        numbers.next().map(|number| Self(Self::IN_SYSFS | number))
    }

    /// Lists the mountings of ext4 and XFS, each with its block device's entry in sysfs.
    pub(super) fn on_block_devices() -> Vec<(Self, PathBuf)> {
        let all = ON_ONE_DEVICE.into_iter().flat_map(Self::all_of_type);
        all.map(|(it, name)| (it, Path::new("/sys/class/block").join(name)))
            .collect()
    }

    fn all_of_type(kind: &str) -> impl Iterator<Item = (Self, std::ffi::OsString)> + use<> {
        let entries = fs::read_dir(Path::new(SYSFS).join(kind));
        (entries.into_iter().flatten().flatten())
            .map(|it| (Self(Self::IN_SYSFS | it.ino()), it.file_name()))
    }

    pub(super) fn is_in_memory(self) -> bool {
        self.0 & Self::IN_MEMORY != 0
    }

    /// Whether the file system is known to have been unmounted.
    pub(super) fn has_ended(self) -> bool {
        let lacks = |kind: &str| match fs::read_dir(Path::new(SYSFS).join(kind)) {
            Ok(mut all) => all.all(|it| it.is_ok_and(|it| Self::IN_SYSFS | it.ino() != self.0)),
            Err(error) => error.kind() == io::ErrorKind::NotFound && Path::new(SYSFS).exists(),
        };
        self.0 & Self::IN_SYSFS != 0 && ON_ONE_DEVICE.into_iter().chain(["btrfs"]).all(lacks)
    }
}

/// How a process sees a file system.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct View {
    /// The device's number, and a number that no other mounting of it has in this boot.
    superblock: (u64, u64),
    /// The number of the root's mount, which differs between namespaces.
    root: u64,
    mount: u64,
}

/// The last view of a file system, and the number by which it was known then.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct Sighting {
    view: View,
    known_as: u64,
}

impl Sighting {
    /// Returns the sighting that follows this one. A mount that someone has replaced within its namespace counts as
    /// a new one, because that is how other files are put in a copy's place.
    fn followed_by(self, view: View) -> Self {
        let has_stayed = self.view == view
            || (self.view.superblock == view.superblock && self.view.root != view.root);
        let known_as = if has_stayed {
            self.known_as
        } else {
            view.mount
        };
        Self { view, known_as }
    }

    fn encode(self) -> [[u8; 8]; 5] {
        let View {
            superblock,
            root,
            mount,
        } = self.view;
        [superblock.0, superblock.1, root, mount, self.known_as].map(u64::to_le_bytes)
    }

    fn decode(words: [[u8; 8]; 5]) -> Self {
        let [device, mounting, root, mount, known_as] = words.map(u64::from_le_bytes);
        let superblock = (device, mounting);
        let view = View {
            superblock,
            root,
            mount,
        };
        Self { view, known_as }
    }
}

/// Returns a number that changes when the file system that holds `name` is mounted anew, if that can be told.
pub(super) fn number_of(directory: &LocalDirectory, name: &Path) -> Option<u64> {
    let path = directory.path_of(name);
    let superblock = probe("superblock", superblock_of(&path));
    let Some(mount) = mount_of(&path) else {
        return superblock.map(|(device, mounting)| device.rotate_left(32) ^ mounting);
    };
    let Some((superblock, root)) = superblock.zip(mount_of(Path::new("/"))) else {
        return Some(mount);
    };
    // An image may be on another file system than the copy's other files.
    let index = usize::from(name != Path::new(IDENTITY_FILE));
    let view = View {
        superblock,
        root,
        mount,
    };
    Some(remember(directory, index, view))
}

/// Stores `view` as one of a copy's two sightings, and returns the number by which its file system is known. They
/// change only as the copy is opened, so no two threads replace them at once.
fn remember(memory: &dyn Memory, index: usize, view: View) -> u64 {
    let mut stored = [Sighting::default().encode(); 2];
    if let Ok(Some(mapping)) = memory.open(Piece::Mounts) {
        probe(
            "sightings",
            mapping.read(stored.as_flattened_mut().as_flattened_mut(), 0),
        );
    }
    let now = Sighting::decode(stored[index]).followed_by(view);
    if std::mem::replace(&mut stored[index], now.encode()) != now.encode() {
        let bytes = stored.as_flattened().as_flattened();
        probe(
            "sightings",
            memory.create(Piece::Mounts, bytes.len() as u64, bytes),
        );
    }
    now.known_as
}

fn mount_of(path: &Path) -> Option<u64> {
    let found = probe(
        "statx",
        rustix::fs::statx(CWD, path, AtFlags::empty(), UNIQUE_MOUNT_ID),
    )?;
    (found.stx_mask & UNIQUE_MOUNT_ID.bits() != 0).then_some(found.stx_mnt_id)
}

/// A tmpfs needs no number for its mounting, because its files end with it.
fn superblock_of(path: &Path) -> io::Result<(u64, u64)> {
    let device = fs::metadata(path)?.dev();
    let number = match rustix::fs::statfs(path)?.f_type {
        libc::TMPFS_MAGIC => 0,
        kind => number_in_sysfs(device, kind, || btrfs_id(&fs::File::open(path)?))?,
    };
    Ok((device, number))
}

/// A file system has a directory in sysfs for as long as it is mounted anywhere, and each such directory gets a new
/// inode number.
fn number_in_sysfs(
    device: u64,
    kind: FsWord,
    btrfs_id: impl FnOnce() -> io::Result<String>,
) -> io::Result<u64> {
    let named_after_device = |folder: &str| -> io::Result<PathBuf> {
        let entry = fs::read_link(drives::entry_of(device))?;
        Ok(Path::new(folder).join(entry.file_name().ok_or(io::ErrorKind::NotFound)?))
    };
    let entry = match kind {
        libc::EXT4_SUPER_MAGIC => named_after_device("ext4")?,
        libc::XFS_SUPER_MAGIC => named_after_device("xfs")?,
        libc::BTRFS_SUPER_MAGIC => Path::new("btrfs").join(btrfs_id()?),
        _ => return Err(io::ErrorKind::Unsupported.into()),
    };
    Ok(fs::metadata(Path::new(SYSFS).join(entry))?.ino())
}

/// Returns the UUID of the Btrfs that holds `file`.
fn btrfs_id(file: &fs::File) -> io::Result<String> {
    let mut answer = [0_u8; 1024];
    // SAFETY: the call writes only to `answer`, which has the size that the request names.
    if unsafe { libc::ioctl(file.as_raw_fd(), BTRFS_INFO as _, answer.as_mut_ptr()) } != 0 {
        return Err(io::Error::last_os_error());
    }
    let mut id = format!("{:032x}", u128::from_be_bytes(answer.as_chunks().0[1]));
    for place in [20, 16, 12, 8] {
        id.insert(place, '-');
    }
    Ok(id)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_system_keeps_its_number_in_a_new_namespace_but_not_once_it_is_mounted_anew() {
        let folder = tempfile::tempdir().unwrap();
        let memory = LocalDirectory(folder.path().to_owned());
        for (what, mounting, root, mount, known_as) in [
            ("the first start", 1, 10, 11, 11),
            ("a new namespace", 1, 20, 21, 11),
            ("a restart in that one", 1, 20, 21, 11),
            ("a third namespace", 1, 30, 31, 11),
            ("a new mounting in a new namespace", 2, 40, 41, 41),
            ("a new mounting in the same one", 3, 40, 42, 42),
            ("a mount that was replaced", 3, 40, 43, 43),
        ] {
            let superblock = (7, mounting);
            let view = View {
                superblock,
                root,
                mount,
            };
            assert_eq!(remember(&memory, 0, view), known_as, "{what}");
        }
        memory.remove(Piece::Mounts).unwrap();
    }
}
