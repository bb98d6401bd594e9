//! Tells the next agent of guests that have run on, while the drive does not take the list of guests.
//!
//! Invariant: a guest makes no request while its agent's successor could take it for stopped.
//!
//! Say that a guest is paused, and that the drive hangs once the list has that stop. The guest must go on, since its disk may
//! be elsewhere. So its disk gets an empty file in `/dev/shm`, and a successor that finds one disbelieves the listed stops.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::{fs, io};

use tidewater_ownership::{DiskId, HostName};

/// The disks of one host that have such a file.
#[derive(Debug)]
pub(super) struct Resumptions {
    host: HostName,
    disks: BTreeSet<DiskId>,
}

impl Resumptions {
    /// Finds those among `disks` that an earlier agent of `host` has noted.
    pub(super) fn find(host: HostName, disks: impl Iterator<Item = DiskId>) -> Self {
        let none = Self {
            host,
            disks: BTreeSet::new(),
        };
        let disks = disks.filter(|disk| none.path(*disk).exists()).collect();
        Self { disks, ..none }
    }

    fn path(&self, disk: DiskId) -> PathBuf {
        format!("/dev/shm/tidewater-resumed-{disk}-{}", self.host).into()
    }

    pub(super) fn has(&self, disk: DiskId) -> bool {
        self.disks.contains(&disk)
    }

    pub(super) fn note(&mut self, disk: DiskId) -> io::Result<()> {
        match fs::File::create_new(self.path(disk)) {
            Err(error) if error.kind() != io::ErrorKind::AlreadyExists => return Err(error),
            _ => self.disks.insert(disk),
        };
        Ok(())
    }

    /// Removes the files, once the list on the drive is current.
    pub(super) fn clear(&mut self) {
        for disk in std::mem::take(&mut self.disks) {
            fs::remove_file(self.path(disk)).ok();
        }
    }
}
