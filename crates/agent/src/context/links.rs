//! The rate limits that all of this host's outgoing traffic shares.

use std::sync::Arc;

use parking_lot::Mutex;
use tidewater_api::agent::RackGrant;
use tidewater_mirror::PriorityTokenBucket;
use tidewater_ownership::HostName;

/// One token bucket for the host's uplink, and one for its share of its rack's uplink.
#[derive(Debug)]
pub(crate) struct Links {
    uplink: Arc<PriorityTokenBucket>,
    /// The rate that the uplink was configured with.
    uplink_rate: Option<u64>,
    rack: Arc<PriorityTokenBucket>,
    /// Says which peers' traffic is charged to the rack's bucket.
    grant: Mutex<Option<RackGrant>>,
}

impl Links {
    pub(super) fn new(uplink: PriorityTokenBucket) -> Self {
        Self {
            uplink_rate: uplink.rate(),
            uplink: Arc::new(uplink),
            rack: Arc::default(),
            grant: Mutex::default(),
        }
    }

    /// Applies the share of the rack's uplink that the controller grants. `None` removes the limit.
    pub(crate) fn set_rack_grant(&self, grant: Option<RackGrant>) {
        self.rack
            .set_rate(grant.as_ref().map(|grant| grant.bytes_per_second));
        *self.grant.lock() = grant;
    }

    /// Leaves `bytes_per_second` of the uplink to the hypervisor's migrations. The agent always keeps a
    /// tenth for itself.
    pub(crate) fn set_aside(&self, bytes_per_second: u64) {
        let rest = |rate: u64| rate.saturating_sub(bytes_per_second).max(rate.div_ceil(10));
        let rate = self.uplink_rate.map(rest);
        if rate != self.uplink.rate() {
            self.uplink.set_rate(rate);
        }
    }

    /// Returns the buckets that traffic to `host` must be charged to.
    pub(super) fn toward(&self, host: &HostName) -> Vec<Arc<PriorityTokenBucket>> {
        let is_capped = (self.grant.lock().as_ref()).is_some_and(|grant| grant.applies_to(host));
        let rack = is_capped.then_some(&self.rack);
        [&self.uplink].into_iter().chain(rack).cloned().collect()
    }
}
