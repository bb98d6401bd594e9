//! Finds the write cache under a file, and which file systems share one.

use std::collections::{BTreeMap, BTreeSet};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};
use std::{fs, io};

use parking_lot::Mutex;
use rustix::fs::{major, minor};

use super::file::write_out;
use super::{Flusher, Mounting, Receipt, stops};
use crate::DriveCache;
use crate::queue::Helpers;

/// Each file system that this process has used.
static KNOWN: Mutex<BTreeMap<Mounting, FileSystem>> = Mutex::new(BTreeMap::new());

/// The file systems on which the last process may have left a flush to fail. With `None` that may be any.
static DOUBTED: OnceLock<Option<BTreeSet<Mounting>>> = OnceLock::new();

struct FileSystem {
    cache: Arc<DriveCache>,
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

/// Sets [`DOUBTED`]. No file may be open yet.
pub(super) fn inherit_doubts(doubted: Option<BTreeSet<Mounting>>) {
    DOUBTED.get_or_init(|| doubted);
}

/// Stops the file system `mounting`, and those that have the same drive under them. None of them waits for the others'
/// flushes, because one volume of a drive can be suspended alone.
pub(crate) fn stop_drive_of(mounting: Mounting) {
    // The next process passes over a failure whose own file system is stopped, so that comes last.
    for it in neighbours_of(mounting).into_iter().chain([mounting]) {
        let known = KNOWN.lock();
        stops::add(it);
        if let Some(system) = known.get(&it) {
            system.cache.stop();
        }
    }
}

/// Returns the other file systems that have the same drive under them.
pub(super) fn neighbours_of(mounting: Mounting) -> Vec<Mounting> {
    let mut all = Mounting::on_block_devices();
    let Some((_, own)) = all.extract_if(.., |it| it.0 == mounting).next() else {
        return Vec::new();
    };
    let drives = drives_under(&own);
    all.retain(|(_, entry)| !drives_under(entry).is_disjoint(&drives));
    all.into_iter().map(|(other, _)| other).collect()
}

/// Returns the cache under the file system that holds `file`.
pub fn cache_under(file: &fs::File) -> io::Result<Arc<DriveCache>> {
    Ok(drive_under(file)?.cache)
}

/// Returns the drive under the file system that holds `file`.
pub(super) fn drive_under(file: &fs::File) -> io::Result<Drive> {
    let (device, mounting) = (file.metadata()?.dev(), Mounting::of(file)?);
    let is_in_memory = mounting.is_in_memory();
    let mut known = KNOWN.lock();
    let system = known.entry(mounting).or_insert_with(|| {
        let drives = drives_of(device);
        // The record of the previous release names devices.
        let has_it = |all: &BTreeSet<_>| all.contains(&mounting) || all.contains(&Mounting(device));
        let is_doubted = (DOUBTED.get()).is_some_and(|it| it.as_ref().is_none_or(has_it));
        let is_stopped = stops::is_stopped(mounting);
        FileSystem {
            cache: DriveCache::of(mounting, is_stopped, is_doubted && !is_in_memory).into(),
            flushes_for_writes: drives.is_empty() || !drives.iter().all(|it| writes_through(it)),
            has_cache: drives.is_empty() || !drives.iter().all(|it| has_no_cache(it)),
        }
    });
    let flusher = Flusher::new(mounting);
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
/// so that a failure stops its drive.
pub fn sync_plain(file: &fs::File) -> io::Result<()> {
    let Drive { cache, flusher, .. } = drive_under(file)?;
    let mut receipt = Receipt::default();
    cache.check().and_then(|()| write_out(file))?;
    let flush = || flusher.sync(file, false, &mut receipt);
    // A helper must wait for nothing but the kernel, so whoever has given it the work confirms that.
    match Helpers::is_this_thread() {
        true => cache.flush_unconfirmed(flush),
        false => cache.flush(flush),
    }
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
