//! The ways to read a controller's state, and to make sure that it is current.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use tidewater_cluster::store::{Catalog, Entry, Generation, HEAD, NameEntry};
use tidewater_cluster::{ApiResult, Cluster};
use tidewater_ownership::{DiskName, DiskRecord};

use crate::controller::Controller;
use crate::lanes;
use crate::live_state::lengthy;

/// In a larger fleet, hosts whose standbys keep up report once a second, and not two or four times. That adds up to
/// three quarters of a second to the lag that is shown (`journal/small-reports.md`). They also wait for late answers.
const SMALL_FLEET_HOSTS_MAX: usize = 500;

pub(crate) fn is_fleet_large(catalog: &Catalog) -> bool {
    catalog.hosts.len() > SMALL_FLEET_HOSTS_MAX
}

impl Controller {
    /// Calls `look` with the cluster as this controller knows it now. The
    /// catalog may be slightly behind the registry.
    pub(crate) fn read<T>(&self, look: impl FnOnce(&Cluster) -> T) -> T {
        look(&self.state.view().current())
    }

    /// Like [`Controller::read`], for a look at much of the fleet. Other tasks carry on without this thread meanwhile.
    pub(crate) fn scan<T>(&self, look: impl FnOnce(&Cluster) -> T) -> T {
        self.read(|it| lengthy(it.catalog.hosts.len() + it.catalog.disks.len(), || look(it)))
    }

    /// Like [`is_fleet_large`], for a caller that needs no view.
    pub(crate) fn is_fleet_large(&self) -> bool {
        self.has_large_fleet.load(Relaxed)
    }

    /// Like [`Controller::catch_up`], but all who call during one check share the next. After an
    /// election, every host asks for its orders at once.
    pub(crate) async fn catch_up_together(self: &Arc<Self>) -> ApiResult<()> {
        let this = Arc::clone(self);
        let check = lanes::run_on(&self.runtime, async move { this.catch_up().await });
        self.catch_ups.share(check).await
    }

    /// Like [`Controller::catch_up`], for a caller that reads only the disk `name`. If the catalog
    /// already has that disk as the registry does, this does not wait for changes to other disks.
    pub(crate) async fn catch_up_with_disk(&self, name: &DiskName) -> ApiResult<()> {
        let known = *self.cached_revision.borrow();
        let cached = self.read(|Cluster { catalog, .. }| {
            let generation = catalog.generation.clone()?;
            let record = catalog.named(name)?;
            let versions = [
                (Generation::key(Generation::ID), generation.version),
                (NameEntry::key(name), catalog.names.get(name)?.version),
                (DiskRecord::key(&record.id), record.version),
            ];
            Some((generation, versions))
        });
        let Some((known, (generation, versions))) = known.zip(cached) else {
            return self.catch_up().await;
        };
        let (mut keys, versions): (Vec<_>, Vec<_>) = versions.into_iter().unzip();
        keys.push(HEAD.to_owned());
        let began = std::time::Instant::now();
        let entries = self.store.registry.get_each(&keys).await?.into_iter();
        let read = began.elapsed();
        let mut stored = Vec::from_iter(entries.flatten().map(|entry| entry.version));
        let is_cached = stored.pop() >= Some(known) && stored == versions;
        let outcome = match is_cached {
            true => self.expect_run(&generation).await,
            false => self.catch_up().await,
        };
        let [read_micros, micros] = [read, began.elapsed()].map(|it| it.as_micros());
        tracing::debug!(read_micros, micros, is_cached, "a disk is current");
        outcome
    }
}
