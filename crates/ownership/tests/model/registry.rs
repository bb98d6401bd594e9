//! The real record, and every version that it has had.

use tidewater_ownership::{Change, CopyLocation, DiskRecord, Epoch};

use crate::common::CEDAR;
use crate::shared::Shared;

/// Keeps every version of the record, because any copy may receive any version at any time.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Registry {
    versions: Shared<Vec<Shared<DiskRecord>>>,
}

impl Registry {
    pub(crate) fn new(record: DiskRecord) -> Self {
        Self {
            versions: Shared::new(vec![Shared::new(record)]),
        }
    }

    pub(crate) fn versions(&self) -> impl Iterator<Item = &DiskRecord> {
        self.versions.iter().map(|record| &**record)
    }

    pub(crate) fn version(&self, version: usize) -> &DiskRecord {
        &self.versions[version]
    }

    pub(crate) fn newest(&self) -> usize {
        self.versions.len() - 1
    }

    pub(crate) fn record(&self) -> &DiskRecord {
        self.version(self.newest())
    }

    /// Applies `change`, and returns whether it was accepted. A change that alters nothing makes no
    /// new version.
    pub(crate) fn compare_and_swap(&mut self, change: &Change) -> bool {
        let Ok(applied) = self.record().apply(change, 0) else {
            return false;
        };
        let record = DiskRecord {
            version: 0,
            ..applied.record
        };
        if record != *self.record() {
            self.versions.push(Shared::new(record));
        }
        true
    }

    /// Does what a roll call does about a lost owner, and returns whether that was possible.
    /// `CEDAR` lends only its id, since `ASH_AGAIN` is the successor in a promotion.
    pub(crate) fn start_rebuilding(&mut self) -> bool {
        let mut record = self.record().clone();
        let is_possible = record.in_sync().is_some();
        if is_possible {
            let host = record.owner.host.clone();
            record.rebuilding = Some(CopyLocation { host, copy: CEDAR });
            self.versions.push(Shared::new(record));
        }
        is_possible
    }
}

/// Returns the epoch that a copy's compare-and-swap expects the record to be at.
pub(crate) fn expected_epoch(change: &Change) -> Epoch {
    match change {
        Change::MarkInSync { from, .. } => from.epoch,
        _ => Epoch(
            change
                .target_epoch()
                .expect("a copy requests only an in-sync mark or an epoch")
                .0
                - 1,
        ),
    }
}
