//! The stored form of a [chain](super::chain).

use serde::{Deserialize, Serialize};
use tidewater_ownership::{BackupId, CutId, SnapshotId};

/// The value in [`LIST_FILE`](super::chain::LIST_FILE).
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct StoredChain {
    pub salt: u64,
    pub slots: u32,
    pub next_serial: u32,
    /// No layer's file has a higher number than this, even if it is not listed.
    pub names: u16,
    /// Oldest first.
    pub layers: Vec<StoredLayer>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct StoredLayer {
    pub serial: u32,
    pub name: u16,
    /// It is left out if the layer before has the same.
    pub size_bytes: Option<u64>,
    /// This many entries are durable. Any others count only if the layer `is_open`.
    pub length: u32,
    pub is_open: bool,
    pub holders: Vec<Holder>,
}

/// A [holder](super::Holder) as it is stored.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) enum Holder {
    Pin(CutId),
    Backup(BackupId),
    Snapshot(SnapshotId),
    /// It takes half the bytes, but needs format 8.
    PackedSnapshot([u8; 8]),
}

impl Holder {
    pub(super) fn new(holder: super::Holder, is_packed: bool) -> Self {
        match holder {
            super::Holder::Pin(id) => Self::Pin(id),
            super::Holder::Backup(id) => Self::Backup(id),
            super::Holder::Snapshot(id) if is_packed => Self::PackedSnapshot(id.0.to_le_bytes()),
            super::Holder::Snapshot(id) => Self::Snapshot(id),
        }
    }

    pub(super) fn holder(self) -> super::Holder {
        match self {
            Self::Pin(id) => super::Holder::Pin(id),
            Self::Backup(id) => super::Holder::Backup(id),
            Self::Snapshot(id) => super::Holder::Snapshot(id),
            Self::PackedSnapshot(id) => super::Holder::Snapshot(SnapshotId(u64::from_le_bytes(id))),
        }
    }
}

#[cfg(test)]
mod tests {
    use tidewater_ownership::{BACKUPS_MAX, PINS_MAX, SNAPSHOTS_MAX};

    use super::*;
    use crate::history::Holder as Live;
    use crate::history::chain::{LAYERS_MAX, LIST_FILE};
    use crate::history::layer::SLOTS_MAX;
    use crate::storage::{LocalDirectory, Slot};

    #[test]
    fn the_longest_list_fits_its_file() {
        let snapshots = (0..SNAPSHOTS_MAX).map(|_| Live::Snapshot(SnapshotId(u64::MAX)));
        let others = (0..PINS_MAX + BACKUPS_MAX).map(|_| Live::Backup(BackupId(u64::MAX)));
        let mut holders = snapshots.chain(others);
        // Each instant has a size of its own, and each layer a terabyte.
        let layers = (0..LAYERS_MAX).map(|name| {
            let holder = holders.next().map(|it| Holder::new(it, true));
            StoredLayer {
                serial: (1 << 28) - 1,
                name,
                size_bytes: holder.map(|_| 1 << 46),
                length: (1 << 28) - 1,
                is_open: true,
                holders: Vec::from_iter(holder),
            }
        });
        let stored = StoredChain {
            salt: u64::MAX,
            slots: SLOTS_MAX,
            next_serial: 1 << 28,
            names: LAYERS_MAX,
            layers: layers.collect(),
        };
        let root = tempfile::tempdir().unwrap();
        let directory = LocalDirectory(root.path().to_owned());
        Slot::create(&directory, LIST_FILE.as_ref(), &stored).unwrap();
    }
}
