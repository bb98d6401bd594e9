//! Finds the write cache under a file, and which file systems share one.

use std::collections::{BTreeMap, BTreeSet};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fs, io};

use parking_lot::Mutex;
use rustix::fs::{major, minor};

use crate::storage::DriveCache;

/// Each file system that this process has used, by its device.
static KNOWN: Mutex<BTreeMap<u64, FileSystem>> = Mutex::new(BTreeMap::new());

struct FileSystem {
    cache: Arc<DriveCache>,
    drives: BTreeSet<PathBuf>,
}

/// Returns the cache of the file system that holds `file`.
pub(super) fn cache_under(file: &fs::File) -> io::Result<Arc<DriveCache>> {
    let device = file.metadata()?.dev();
    let mut known = KNOWN.lock();
    if let Some(system) = known.get(&device) {
        return Ok(Arc::clone(&system.cache));
    }
    let entry = format!("/sys/dev/block/{}:{}", major(device), minor(device));
    let system = FileSystem {
        cache: Arc::default(),
        drives: drives_under(Path::new(&entry)),
    };
    for other in known.values() {
        if !other.drives.is_disjoint(&system.drives) {
            system.cache.share_with(&other.cache);
        }
    }
    Ok(Arc::clone(&known.entry(device).or_insert(system).cache))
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
    cache_under(file)?.flush(|| file.sync_all())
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
