//! The sockets that an earlier agent has left since the host booted.
//!
//! An idle guest on NBD does not reconnect. If the registry has forgotten its attachment too, its socket's file is the only sign of it.

use std::collections::BTreeSet;
use std::fs::{self, DirEntry};
use std::path::Path;
use std::time::Duration;

use tidewater_ownership::DiskName;

use super::sockets::NBD_EXTENSION;

/// The disks that have such a socket in `directory`. It blocks.
pub(crate) fn find_sockets(directory: &Path) -> BTreeSet<DiskName> {
    let uptime_seconds = rustix::system::sysinfo().uptime.unsigned_abs();
    find_younger(directory, Duration::from_secs(uptime_seconds + 1))
}

fn find_younger(directory: &Path, age_max: Duration) -> BTreeSet<DiskName> {
    let disk_of = |entry: DirEntry| {
        let made = entry.metadata().and_then(|it| it.modified()).ok()?;
        let path = entry.path();
        let is_old = made.elapsed().is_ok_and(|age| age > age_max);
        if is_old || path.extension()? != NBD_EXTENSION {
            return None;
        }
        path.file_stem()?.to_str()?.parse().ok()
    };
    let entries = fs::read_dir(directory).into_iter().flatten().flatten();
    entries.filter_map(disk_of).collect()
}

#[cfg(test)]
mod tests {
    use std::time::SystemTime;

    use super::*;

    #[test]
    fn a_socket_from_before_the_boot_has_no_guest() {
        let (directory, hour) = (tempfile::tempdir().unwrap(), Duration::from_secs(3600));
        let make = |name| fs::File::create(directory.path().join(name)).unwrap();
        make("db.1.nbd");
        make("other.txt");
        (make("old.nbd").set_modified(SystemTime::now() - 2 * hour)).unwrap();

        let found = find_younger(directory.path(), hour);

        assert_eq!(found, ["db.1".parse().unwrap()].into());
    }
}
