//! Finds the drives whose volatile cache other programs share.
//!
//! A drive that loses its cache says so only once, to whichever program has asked for the flush. If that is not
//! the agent, a guest's writes are gone and its next flush succeeds.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use tidewater_volume::unblock;
use tokio::time::{sleep, timeout};

use crate::context::Context;
use crate::mount_table::{MountTable, neighbour_of};

/// How often the drives are looked at. The value is a judgement.
const INTERVAL: Duration = Duration::from_secs(5);
/// How long a drive that hangs may hold up the agent's start. The value is a judgement.
const FIRST_LOOK_TIMEOUT: Duration = Duration::from_secs(1);

/// Who writes to a drive's volatile cache.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WriteCache {
    /// The drive has none.
    Absent,
    /// Only the agent does.
    Private,
    /// Other programs may do so too.
    Shared,
}

impl WriteCache {
    /// Describes the drive that holds `directory`, if its file system names a block device.
    pub fn of(directory: &Path) -> Option<Self> {
        let directory = directory.canonicalize().ok()?;
        let device = directory.metadata().ok()?.dev();
        let (major, minor) = (rustix::fs::major(device), rustix::fs::minor(device));
        let device = fs::canonicalize(format!("/sys/dev/block/{major}:{minor}")).ok()?;
        judge(&device, has_neighbours(&directory))
    }
}

/// Fills in [`Context::shared_drives`] for the first report, and returns the task that keeps it current.
pub(crate) async fn watch(context: Arc<Context>) -> impl Future<Output = ()> {
    timeout(FIRST_LOOK_TIMEOUT, look(&context)).await.ok();
    async move {
        loop {
            sleep(INTERVAL).await;
            look(&context).await;
        }
    }
}

async fn look(context: &Context) {
    if context.config.accept_shared_drive {
        return;
    }
    let paths = context.drives.paths().into_iter();
    let shared = paths.filter(|path| WriteCache::of(path) == Some(WriteCache::Shared));
    let shared = unblock(move || shared.collect()).await;
    *context.shared_drives.lock() = shared;
}

/// `device` is the directory of a block device in sysfs.
fn judge(device: &Path, has_neighbours: bool) -> Option<WriteCache> {
    let cache = fs::read_to_string(whole(device).join("queue/write_cache")).ok()?;
    Some(if cache.trim() != "write back" {
        WriteCache::Absent
    } else if has_neighbours || is_divided(device) {
        WriteCache::Shared
    } else {
        WriteCache::Private
    })
}

/// Whether the file system that holds `directory` may have anything else on it. What cannot be seen may be anything.
fn has_neighbours(directory: &Path) -> bool {
    let is_alone = || {
        let table = MountTable::read().ok()?;
        let (whole, directory) = table.whole_of(directory)?;
        Some(neighbour_of(&whole.point, &[directory]).ok()?.is_none())
    };
    is_alone() != Some(true)
}

/// Whether `device`, or any that it is made of, shares its drive with another partition or logical volume.
fn is_divided(device: &Path) -> bool {
    let partitions = entries(whole(device))
        .into_iter()
        .filter(|it| is_partition(it));
    let parts = entries(&device.join("slaves")).into_iter();
    partitions.count() > 1
        || entries(&device.join("holders")).len() > 1
        || (parts.filter_map(|part| part.canonicalize().ok())).any(|part| is_divided(&part))
}

/// The drive that `device` is a partition of, or else that device itself.
fn whole(device: &Path) -> &Path {
    (device.parent().filter(|_| is_partition(device))).unwrap_or(device)
}

fn is_partition(device: &Path) -> bool {
    device.join("partition").exists()
}

fn entries(directory: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(directory).into_iter().flatten().flatten();
    entries.map(|entry| entry.path()).collect()
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::symlink;

    use super::*;

    fn write(path: PathBuf, text: &str) -> PathBuf {
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(&path, text).unwrap();
        path
    }

    #[test]
    fn a_volatile_cache_is_a_hazard_only_on_a_drive_that_is_shared() {
        let root = tempfile::tempdir().unwrap();
        let sys = |path| root.path().join(path);
        let warns = |device, has_neighbours| {
            judge(&sys(device), has_neighbours).unwrap() == WriteCache::Shared
        };
        write(sys("sda/queue/write_cache"), "write back\n");
        write(sys("sda/sda1/partition"), "1");
        write(sys("dm-0/queue/write_cache"), "write back\n");
        fs::create_dir(sys("dm-0/slaves")).unwrap();
        symlink(sys("sda/sda1"), sys("dm-0/slaves/sda1")).unwrap();
        write(sys("sda/sda1/holders/dm-0"), "");
        assert!(!warns("sda/sda1", false) && !warns("dm-0", false));
        assert!(warns("sda/sda1", true));

        let volume = write(sys("sda/sda1/holders/dm-1"), "");
        assert!(warns("dm-0", false));
        fs::remove_file(volume).unwrap();
        write(sys("sda/sda2/partition"), "2");
        assert!(warns("sda/sda1", false) && warns("dm-0", false));

        write(sys("sda/queue/write_cache"), "write through\n");
        assert!(!warns("sda/sda1", true));
    }
}
