//! The budgets that this host's streams share: its own uplink, and its part of its rack's.

use std::sync::Arc;

use parking_lot::Mutex;
use tidewater_api::agent::RackGrant;
use tidewater_mirror::PriorityTokenBucket;
use tidewater_ownership::HostName;

#[derive(Debug)]
pub(crate) struct Links {
    uplink: Arc<PriorityTokenBucket>,
    rack: Arc<PriorityTokenBucket>,
    other_racks: Mutex<Vec<HostName>>,
}

impl Links {
    pub(super) fn new(uplink: PriorityTokenBucket) -> Self {
        Self {
            uplink: Arc::new(uplink),
            rack: Arc::default(),
            other_racks: Mutex::default(),
        }
    }

    pub(crate) fn set_rack_grant(&self, grant: Option<RackGrant>) {
        self.rack
            .set_rate(grant.as_ref().map(|grant| grant.bytes_per_second));
        *self.other_racks.lock() = grant.map(|grant| grant.other_racks).unwrap_or_default();
    }

    pub(super) fn toward(&self, host: &HostName) -> Vec<Arc<PriorityTokenBucket>> {
        let rack = self.other_racks.lock().contains(host).then_some(&self.rack);
        [&self.uplink].into_iter().chain(rack).cloned().collect()
    }
}
