//! Asking a host to do something once, on behalf of a request.

use tidewater_api::agent::{Errand, Verified};
use tidewater_ownership::HostName;

use crate::controller::Controller;
use crate::fleet::PendingErrand;
use crate::view::Cluster;

const ERRANDS_PER_HOST_MAX: usize = 64;

/// An errand that stays in a host's orders for as long as someone waits for it.
pub(super) struct Commission<'a> {
    controller: &'a Controller,
    host: &'a HostName,
    id: u64,
}

impl<'a> Commission<'a> {
    pub(super) fn new(
        controller: &'a Controller,
        host: &'a HostName,
        errand: Errand,
    ) -> Option<Self> {
        let id = fastrand::u64(..);
        let mut cluster = controller.cluster.write();
        let errands = cluster.fleet.errands.entry(host.clone()).or_default();
        (errands.len() < ERRANDS_PER_HOST_MAX).then(|| {
            errands.insert(id, PendingErrand { errand, outcome: None });
            controller.ring([host]);
            Self { controller, host, id }
        })
    }

    /// `None` if the errand is forgotten, and `Some(None)` while it runs.
    pub(super) fn outcome(&self, cluster: &Cluster) -> Option<Option<Result<Verified, String>>> {
        Some(cluster.fleet.errands.get(self.host)?.get(&self.id)?.outcome.clone())
    }
}

impl Drop for Commission<'_> {
    fn drop(&mut self) {
        if let Some(errands) = self.controller.cluster.write().fleet.errands.get_mut(self.host) {
            errands.remove(&self.id);
        }
        self.controller.ring([self.host]);
    }
}
