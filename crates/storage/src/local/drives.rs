//! Finds the write cache under a file, and which file systems share one.

use std::collections::{BTreeMap, BTreeSet};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};
use std::{fs, io};

use parking_lot::Mutex;
use rustix::fs::{major, minor};

use super::{Flusher, Receipt};
use crate::DriveCache;

/// Each file system that this process has used, by its device.
static KNOWN: Mutex<BTreeMap<u64, FileSystem>> = Mutex::new(BTreeMap::new());

/// Says of a file system's device and drives whether an earlier process may have left a flush to fail there.
type Inherited = Box<dyn Fn(u64, &BTreeSet<PathBuf>) -> bool + Send + Sync>;
static INHERITED: OnceLock<Inherited> = OnceLock::new();

struct FileSystem {
    cache: Arc<DriveCache>,
    drives: BTreeSet<PathBuf>,
    /// Whether a durable write is followed by a flush, because some drive has a cache and no FUA.
    flushes_for_writes: bool,
    has_cache: bool,
}

/// How the files of one file system reach their drive.
#[derive(Debug)]
pub(super) struct Drive {
    pub cache: Arc<DriveCache>,
    pub flusher: Flusher,
    /// Whether durable writes must go through `flusher` too.
    pub records_writes: bool,
    /// Whether any drive may have a volatile cache.
    pub has_cache: bool,
}

/// Counts a failed flush for each of `devices`, or with `None` for every device. No file may be open yet.
pub(super) fn inherit_failures(devices: Option<&BTreeSet<u64>>) {
    let failed = devices.map(|devices| {
        let drives = BTreeSet::from_iter(devices.iter().flat_map(|device| drives_of(*device)));
        (devices.clone(), drives)
    });
    INHERITED.get_or_init(|| {
        Box::new(move |device, under| {
            (failed.as_ref()).is_none_or(|(devices, drives)| {
                devices.contains(&device) || !drives.is_disjoint(under)
            })
        })
    });
}

/// Returns the drive under the file system that holds `file`.
pub(super) fn drive_under(file: &fs::File) -> io::Result<Drive> {
    let device = file.metadata()?.dev();
    // A device's number is used again after an unmount, so this is not remembered.
    let is_in_memory = major(device) == 0
        && rustix::fs::fstatfs(file).is_ok_and(|system| system.f_type == libc::TMPFS_MAGIC);
    let mut known = KNOWN.lock();
    if !known.contains_key(&device) {
        let drives = drives_of(device);
        let system = FileSystem {
            cache: Arc::default(),
            flushes_for_writes: drives.is_empty() || !drives.iter().all(|it| writes_through(it)),
            has_cache: drives.is_empty() || !drives.iter().all(|it| has_no_cache(it)),
            drives,
        };
        if !is_in_memory && INHERITED.get().is_some_and(|it| it(device, &system.drives)) {
            system.cache.note_failure();
        }
        for other in known.values() {
            if !other.drives.is_disjoint(&system.drives) {
                system.cache.share_with(&other.cache);
            }
        }
        known.insert(device, system);
    }
    let system = &known[&device];
    let flusher = Flusher::new(device, !is_in_memory);
    Ok(Drive {
        cache: Arc::clone(&system.cache),
        records_writes: system.flushes_for_writes && flusher.is_recording(),
        has_cache: system.has_cache && !is_in_memory,
        flusher,
    })
}

pub(super) fn drives_of(device: u64) -> BTreeSet<PathBuf> {
    drives_under(&entry_of(device))
}

/// The block device's entry in sysfs.
pub(super) fn entry_of(device: u64) -> PathBuf {
    format!("/sys/dev/block/{}:{}", major(device), minor(device)).into()
}

/// Whether `drive` makes one write durable without flushing its cache.
fn writes_through(drive: &Path) -> bool {
    says(drive, "queue/fua", "1") || has_no_cache(drive)
}

fn has_no_cache(drive: &Path) -> bool {
    says(drive, "queue/write_cache", "write through")
}

fn says(drive: &Path, name: &str, value: &str) -> bool {
    fs::read_to_string(drive.join(name)).is_ok_and(|it| it.trim() == value)
}

/// Follows a block device's entry in sysfs through partitions, logical volumes and arrays, down to
/// whole drives. A file system that has no block device has no entry.
fn drives_under(entry: &Path) -> BTreeSet<PathBuf> {
    let Ok(mut device) = entry.canonicalize() else {
        return BTreeSet::new();
    };
    if device.join("partition").exists() {
        device.pop();
    }
    let lower = fs::read_dir(device.join("slaves")).into_iter().flatten();
    let drives = BTreeSet::from_iter(lower.flatten().flat_map(|it| drives_under(&it.path())));
    match drives.is_empty() {
        true => [device].into(),
        false => drives,
    }
}

/// Syncs a file or a directory that is not opened through a [`LocalDirectory`](super::LocalDirectory),
/// so that the other files on its drive learn of a failure.
pub fn sync_plain(file: &fs::File) -> io::Result<()> {
    let Drive { cache, flusher, .. } = drive_under(file)?;
    let mut receipt = Receipt::default();
    cache.flush(|| flusher.sync(file, false, &mut receipt))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_partition_and_a_logical_volume_on_another_lead_to_the_same_drive() -> io::Result<()> {
        let temporary = tempfile::tempdir()?;
        let root = temporary.path().canonicalize()?;
        for partition in ["sda/sda1", "sda/sda2"] {
            fs::create_dir_all(root.join(partition))?;
            fs::write(root.join(partition).join("partition"), "1")?;
        }
        fs::create_dir_all(root.join("dm-0/slaves"))?;
        std::os::unix::fs::symlink("../../sda/sda2", root.join("dm-0/slaves/sda2"))?;

        for device in ["sda", "sda/sda1", "dm-0"] {
            assert_eq!(drives_under(&root.join(device)), [root.join("sda")].into());
        }
        Ok(())
    }
}
