//! Keeps the newest version of a disk's record that this host has received.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidewater_ownership::{CopyId, DiskRecord, Position};
use tokio::sync::watch;

/// A disk's record, with what the controller said about it.
#[derive(Clone, Debug)]
pub(crate) struct CachedRecord {
    pub record: Arc<DiskRecord>,
    /// The furthest position at which each of this host's copies has been seen. A copy that is
    /// behind its mark has been rolled back. Only records that came in orders have these marks.
    pub high_water_marks: Option<BTreeMap<CopyId, Position>>,
}

/// The newest known record of one disk. Clones share the same state.
///
/// Records arrive in any order: in orders, in the registry's responses, and from the other end of a
/// handoff. The cache never goes back to an older record within one generation of the registry.
#[derive(Clone, Debug, Default)]
pub(crate) struct RecordCache {
    newest: watch::Sender<Option<CachedRecord>>,
}

impl CachedRecord {
    /// Returns whether a controller sent this record as part of this host's orders.
    pub(crate) fn came_in_orders(&self) -> bool {
        self.high_water_marks.is_some()
    }

    /// Orders records from old to new. The epoch comes before the version, because a record that
    /// was derived from a handoff's result may have a low version.
    fn recency(&self) -> impl Ord + use<> {
        (
            self.record.generation,
            self.record.epoch,
            self.record.version,
            self.came_in_orders(),
        )
    }
}

impl RecordCache {
    /// Caches the record and wakes the subscribers, unless a newer record is known or it is another disk's.
    pub(crate) fn learn(&self, cached_record: CachedRecord) {
        self.newest.send_if_modified(|known| {
            let is_new = known.as_ref().is_none_or(|known| {
                known.record.id == cached_record.record.id
                    && cached_record.recency() >= known.recency()
            });
            if is_new {
                *known = Some(cached_record);
            }
            is_new
        });
    }

    /// Caches a record that came from a handoff and not from a controller.
    pub(crate) fn update_from_peer(&self, mut record: DiskRecord) {
        if let Some(known) = self
            .cached_record()
            .filter(|known| known.record.id == record.id)
        {
            // A peer must not make this host ignore the registry's own records.
            record.generation = known.record.generation;
            self.learn(CachedRecord {
                record: Arc::new(record),
                high_water_marks: None,
            });
        }
    }

    pub(crate) fn cached_record(&self) -> Option<CachedRecord> {
        self.newest.borrow().clone()
    }

    pub(crate) fn record(&self) -> Option<Arc<DiskRecord>> {
        self.newest
            .borrow()
            .as_ref()
            .map(|cached_record| Arc::clone(&cached_record.record))
    }

    pub(crate) fn subscribe(&self) -> watch::Receiver<Option<CachedRecord>> {
        self.newest.subscribe()
    }
}
