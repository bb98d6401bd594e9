//! Counts the guest traffic that this host forwards to each other host, for its reports.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Instant;

use parking_lot::Mutex;
use tidewater_ownership::HostName;

use crate::meter::Meter;

/// Bytes that wait ask for a rate that would send them in a tenth of a second. A request for the
/// measured rate alone would take tens of reports to grow out of an idle host's grant.
const WAITING_BYTES_FACTOR: u64 = 10;

/// What this host forwards to each other host, from which the controller sizes its rack grant.
#[derive(Debug, Default)]
pub(crate) struct Forwarding(Mutex<BTreeMap<HostName, (Arc<Traffic>, Meter)>>);

/// The counters that all forwarded connections to one host share.
#[derive(Debug, Default)]
pub(crate) struct Traffic {
    pub paid_bytes: AtomicU64,
    /// What is left of each connection's current request, while that waits for a link.
    waiting_bytes: AtomicU64,
}

impl Forwarding {
    pub(crate) fn traffic_to(&self, peer: &HostName) -> Arc<Traffic> {
        let mut hosts = self.0.lock();
        let (traffic, _) = hosts.entry(peer.clone()).or_default();
        Arc::clone(traffic)
    }

    /// Returns the bytes per second that are wanted toward each host to which a connection is open.
    pub(crate) fn demand(&self, now: Instant) -> BTreeMap<HostName, u64> {
        let mut hosts = self.0.lock();
        hosts.retain(|_, (traffic, _)| Arc::strong_count(traffic) > 1);
        let mut demand = BTreeMap::new();
        for (host, (traffic, meter)) in hosts.iter_mut() {
            let rate = meter.rate(traffic.paid_bytes.load(Ordering::Relaxed), now);
            let waiting_bytes = traffic.waiting_bytes.load(Ordering::Relaxed);
            demand.insert(
                host.clone(),
                rate.saturating_add(waiting_bytes * WAITING_BYTES_FACTOR),
            );
        }
        demand
    }
}

/// Counts bytes as waiting until it is dropped.
pub(crate) struct Waiting<'a> {
    traffic: &'a Traffic,
    bytes: u64,
}

impl<'a> Waiting<'a> {
    pub(crate) fn new(traffic: &'a Traffic, bytes: u64) -> Self {
        traffic.waiting_bytes.fetch_add(bytes, Ordering::Relaxed);
        Self { traffic, bytes }
    }
}

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        self.traffic
            .waiting_bytes
            .fetch_sub(self.bytes, Ordering::Relaxed);
    }
}
