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

pub(super) enum Progress {
    Running,
    Done(Result<Verified, String>),
    /// With the rest of the soft state.
    Forgotten,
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
            errands.insert(
                id,
                PendingErrand {
                    errand,
                    outcome: None,
                },
            );
            controller.ring([host]);
            Self {
                controller,
                host,
                id,
            }
        })
    }

    pub(super) fn progress(&self, cluster: &Cluster) -> Progress {
        match cluster
            .fleet
            .errands
            .get(self.host)
            .and_then(|all| all.get(&self.id))
        {
            Some(pending) => pending
                .outcome
                .clone()
                .map_or(Progress::Running, Progress::Done),
            None => Progress::Forgotten,
        }
    }
}

impl Drop for Commission<'_> {
    fn drop(&mut self) {
        if let Some(errands) = self
            .controller
            .cluster
            .write()
            .fleet
            .errands
            .get_mut(self.host)
        {
            errands.remove(&self.id);
        }
        self.controller.ring([self.host]);
    }
}
