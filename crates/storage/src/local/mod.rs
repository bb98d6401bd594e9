//! Storage on this host's file system.

mod allocation;
mod direct;
mod drives;
mod extent_map;
mod file;
mod flush_record;
mod held_file;
mod hole_map;
mod imported;
mod mounts;
mod new_blocks;
mod shared_memory;
mod spares;
mod stops;
mod unsynced_blocks;
mod work;
mod written_ranges;

use std::fs;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::io;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use rustix::fs::{AtFlags, StatxFlags};

pub(crate) use self::drives::stop_drive_of;
pub use self::drives::{cache_under, sync_plain};
use self::file::LocalFile;
pub(crate) use self::file::write_out;
pub(crate) use self::flush_record::{Flusher, Receipt};
pub use self::flush_record::{forget_earlier_flushes, record_flushes};
pub use self::hole_map::HOLE_MAP_FILE;
pub use self::imported::{ImportedFile, OtherUsers};
pub use self::mounts::Mounting;
pub(crate) use self::new_blocks::ListedWrite;
pub use self::shared_memory::{SharedNote, remove_orphaned_memory};
pub(crate) use self::spares::{SPARE_BYTES, Spares};
pub use self::stops::stopped_file_systems;
pub use self::work::{DriveWork, WorkCounter};
use super::{Allocation, Directory, File, Metadata};

/// The type that `statfs` gives for ZFS, whose `zfs rollback` works on a mounted file system.
const ZFS_MAGIC: rustix::fs::FsWord = 0x2fc1_2fc1;

/// The directory at this path on a local file system.
#[derive(Debug)]
pub struct LocalDirectory(pub PathBuf);

impl LocalDirectory {
    /// Fails on a stopped drive, where each change brings the file system closer to reusing its journal.
    fn expect_running(&self) -> io::Result<()> {
        match stops::is_any_stopped().then(|| fs::File::open(&self.0)) {
            Some(Ok(directory)) => cache_under(&directory)?.check(),
            Some(Err(_)) | None => Ok(()),
        }
    }

    fn path_of(&self, name: &Path) -> PathBuf {
        held_file::path_of(&self.0, name)
    }

    /// Whether the file `name` can be read and written past the page cache.
    pub fn has_direct_io(&self, name: &Path) -> io::Result<bool> {
        let file = fs::File::open(self.0.join(name))?;
        Ok(direct::Direct::of(&file)?.is_direct)
    }
}

/// Returns the answer to a question about the file system, or logs why there is none. Some kernels
/// and file systems cannot answer, so every caller has to handle an unknown answer anyway.
fn probe<T>(name: &str, answer: Result<T, impl std::fmt::Display>) -> Option<T> {
    answer
        .inspect_err(|error| tracing::debug!(%error, name, "a probe of the file system failed"))
        .ok()
}

impl Directory for LocalDirectory {
    fn open(&self, name: &Path) -> io::Result<Option<Arc<dyn File>>> {
        let opened = if name.is_absolute() {
            held_file::open(&self.0, name)
        } else {
            fs::File::options()
                .read(true)
                .write(true)
                .open(self.0.join(name))
        };
        match opened {
            Ok(file) => Ok(Some(Arc::new(LocalFile::new(file)?))),
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            Err(error) => Err(error),
        }
    }

    fn hold(&self, name: &Path, file: &dyn File) -> io::Result<()> {
        (file.descriptor()).map_or(Ok(()), |file| held_file::hold(&self.0, name, file))
    }

    fn release(&self) {
        held_file::release(&self.0);
    }

    fn create(&self, name: &Path) -> io::Result<Arc<dyn File>> {
        self.remove(name)?;
        let mut options = fs::File::options();
        options.read(true).write(true).create_new(true).mode(0o600);
        let file = options.open(self.0.join(name))?;
        probe("overwrite in place", allocation::overwrite_in_place(&file));
        Ok(Arc::new(LocalFile::new(file)?))
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        self.expect_running()?;
        fs::rename(self.0.join(from), self.0.join(to))
    }

    fn remove(&self, name: &Path) -> io::Result<()> {
        self.expect_running()?;
        match fs::remove_file(self.0.join(name)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            result => result,
        }
    }

    fn sync(&self) -> io::Result<()> {
        sync_plain(&fs::File::open(&self.0)?)
    }

    fn free_bytes(&self) -> io::Result<u64> {
        let space = rustix::fs::statvfs(&self.0)?;
        Ok(space.f_bavail * space.f_frsize)
    }

    fn memory(&self) -> &dyn super::Memory {
        self
    }

    fn shares_space_with(&self, name: &Path) -> io::Result<bool> {
        Ok(rustix::fs::stat(&self.0)?.st_dev == rustix::fs::stat(self.path_of(name))?.st_dev)
    }

    fn allocation(&self, name: &Path, file: &dyn File) -> Allocation {
        let find = || {
            let descriptor = file.descriptor().ok_or(io::ErrorKind::Unsupported)?;
            let file = fs::File::from(descriptor.try_clone_to_owned()?);
            allocation::of(&file, self.0.join(name).parent().unwrap_or(&self.0))
        };
        probe("allocation", find()).unwrap_or_default()
    }

    fn metadata(&self, name: &Path) -> Option<Metadata> {
        let path = self.path_of(name);
        let wanted = StatxFlags::BASIC_STATS | StatxFlags::BTIME;
        let file = probe(
            "statx",
            rustix::fs::statx(rustix::fs::CWD, &path, AtFlags::empty(), wanted),
        )?;
        let [created, changed, modified] = [file.stx_btime, file.stx_ctime, file.stx_mtime]
            .map(|time| (time.tv_sec, time.tv_nsec));
        Some(Metadata {
            device: (file.stx_dev_major, file.stx_dev_minor),
            inode: file.stx_ino,
            created,
            changed,
            modified,
            was_last_written: changed == modified,
            can_revert_while_mounted: probe("statfs", rustix::fs::statfs(&path))?.f_type
                == ZFS_MAGIC,
        })
    }

    /// A file system loses its page cache only by being unmounted or by a reboot, and a file that
    /// was put back from a backup has another creation time.
    fn cache_identity(&self, name: &Path) -> Option<u64> {
        let wanted = StatxFlags::INO | StatxFlags::BTIME;
        let file = probe(
            "statx",
            rustix::fs::statx(
                rustix::fs::CWD,
                self.path_of(name),
                AtFlags::empty(),
                wanted,
            ),
        )?;
        let mount = mounts::number_of(self, name)?;
        let boot = probe("boot_id", fs::read("/proc/sys/kernel/random/boot_id"))?;
        let created = (file.stx_btime.tv_sec, file.stx_btime.tv_nsec);
        let mut hasher = DefaultHasher::new();
        (boot, mount, file.stx_ino, created).hash(&mut hasher);
        Some(hasher.finish())
    }
}
