//! A drive of a fixed size, whose space several simulated directories share.

use std::collections::BTreeSet;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use tidewater_volume::storage::Limits;

use super::{Disk, State};

/// Counts exactly what the files of its directories take. A removed file takes its space for as long as it is open.
#[derive(Debug)]
pub struct SharedDrive {
    capacity_bytes: Mutex<u64>,
    directories: Mutex<Vec<Weak<Mutex<State>>>>,
}

impl SharedDrive {
    /// Returns an empty drive with plenty of space.
    pub fn new() -> Arc<Self> {
        Arc::new(Self {
            capacity_bytes: (1 << 40).into(),
            directories: Mutex::default(),
        })
    }

    /// Makes an empty directory on this drive.
    pub fn directory(self: &Arc<Self>, limits: Limits) -> Disk {
        let disk = Disk::new(limits);
        disk.0.lock().shared_drive = Some(Arc::clone(self));
        self.directories.lock().push(Arc::downgrade(&disk.0));
        disk
    }

    /// Has another program take or free space, so that `bytes` are free now.
    pub fn leave_free(&self, bytes: u64) {
        *self.capacity_bytes.lock() = self.used_bytes() + bytes;
    }

    /// Returns the free space.
    pub fn free_bytes(&self) -> u64 {
        (*self.capacity_bytes.lock()).saturating_sub(self.used_bytes())
    }

    /// Returns the space that the directories take.
    pub fn used_bytes(&self) -> u64 {
        let used_by = |state: Arc<Mutex<State>>| {
            let State { files, handles, .. } = &mut *state.lock();
            handles.retain(|(_, handle)| handle.strong_count() > 0);
            let open = handles.iter().map(|(inode, _)| inode);
            let live = BTreeSet::from_iter(files.names.values().chain(open));
            let sizes = live
                .into_iter()
                .map(|it| files.inodes[*it].allocated_bytes());
            sizes.sum::<u64>()
        };
        let directories = self.directories.lock();
        directories
            .iter()
            .filter_map(Weak::upgrade)
            .map(used_by)
            .sum()
    }
}
