//! What this host has heard of a disk's record.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tidewater_ownership::{CopyId, DiskRecord, OwnerEpoch, Position};
use tokio::sync::watch;

/// A disk's record, as last heard of.
#[derive(Clone, Debug)]
pub(crate) struct CachedRecord {
    pub generation: u64,
    pub record: Arc<DiskRecord>,
    /// Where this host's copies have been seen. Only orders tell that.
    pub high_water_marks: Option<BTreeMap<CopyId, Position>>,
    /// Whether the owner's copy is in [`tidewater_api::agent::Orders::monitored`].
    pub is_owner_monitored: bool,
    /// Whether the owner's copy is in [`tidewater_api::agent::Orders::seen_this_term`].
    pub is_registry_vouched_for: bool,
}

/// News of one disk comes by several ways, in any order. This keeps the newest.
#[derive(Clone, Debug, Default)]
pub(crate) struct RecordCache {
    newest: watch::Sender<Option<CachedRecord>>,
    /// That of the highest epoch. It outlasts a restored registry's older records, to correct them.
    owner_epoch: Arc<Mutex<Option<OwnerEpoch>>>,
}

impl CachedRecord {
    /// The epoch counts for a record that was worked out from a verdict, whose version may be low.
    fn recency(&self) -> impl Ord + use<> {
        (
            self.generation,
            self.record.epoch,
            self.record.version,
            self.high_water_marks.is_some(),
        )
    }
}

impl RecordCache {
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

    /// A record that did not come from a controller.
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
