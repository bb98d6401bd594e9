//! Keeps the newest version of a disk's record that this host has received.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tidewater_ownership::{CopyId, DiskRecord, OwnerEpoch, Position};
use tokio::sync::watch;

/// A disk's record, with what the controller said about it.
#[derive(Clone, Debug)]
pub(crate) struct CachedRecord {
    /// The generation of the registry that the record came from. Each restore begins a new
    /// generation.
    pub generation: u64,
    pub record: Arc<DiskRecord>,
    /// The furthest position at which each of this host's copies has been seen. A copy that is
    /// behind its mark has been rolled back. Only records that came in orders have these marks.
    pub high_water_marks: Option<BTreeMap<CopyId, Position>>,
    /// Whether the leader has been receiving the owner's reports with no gap, so that the owner's
    /// high-water mark is as recent as it could be.
    pub is_owner_monitored: bool,
    /// Whether the leader has seen the owner serve in its present term, and so would know if the
    /// registry had gone back since.
    pub is_registry_vouched_for: bool,
}

/// The newest known record of one disk. Clones share the same state.
///
/// Records arrive in any order: in orders, in the registry's responses, and from the other end of a
/// handoff. The cache never goes back to an older record within one generation of the registry.
#[derive(Clone, Debug, Default)]
pub(crate) struct RecordCache {
    newest: watch::Sender<Option<CachedRecord>>,
    /// The owner at the highest epoch that was ever seen. It survives the older records of a
    /// restored registry, so that this host's reports can correct them.
    owner_epoch: Arc<Mutex<Option<OwnerEpoch>>>,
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
            self.generation,
            self.record.epoch,
            self.record.version,
            self.came_in_orders(),
        )
    }
}

impl RecordCache {
    /// Caches the record and wakes the subscribers, unless a newer record is known.
    pub(crate) fn learn(&self, cached_record: CachedRecord) {
        let heard = cached_record.record.owner_epoch();
        let mut owner_epoch = self.owner_epoch.lock();
        *owner_epoch = owner_epoch
            .filter(|known| known.epoch > heard.epoch)
            .or(Some(heard));
        drop(owner_epoch);
        self.newest.send_if_modified(|known| {
            let is_new = known
                .as_ref()
                .is_none_or(|known| cached_record.recency() >= known.recency());
            if is_new {
                *known = Some(cached_record);
            }
            is_new
        });
    }

    /// Caches a record that came from a handoff and not from a controller.
    pub(crate) fn update_from_peer(&self, record: DiskRecord) {
        if let Some(known) = self
            .cached_record()
            .filter(|known| known.record.id == record.id)
        {
            self.learn(CachedRecord {
                record: Arc::new(record),
                high_water_marks: None,
                ..known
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

    pub(crate) fn owner_epoch(&self) -> Option<OwnerEpoch> {
        *self.owner_epoch.lock()
    }
}
