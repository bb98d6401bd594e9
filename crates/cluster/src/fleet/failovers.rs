//! The leader's soft state about the failovers of hosts.

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tidewater_api::agent::{CasRequest, CasResponse};
use tidewater_ownership::{DiskId, HostName};
use tidewater_registry::Revision;
use tokio::sync::oneshot;

use super::host_status::Seconds;

/// When this leader learnt of each order, and whether it is holding automatic failovers back.
#[derive(Clone, Debug, Default)]
pub struct Failovers {
    /// For each host, the id of its latest order, and when this leader first saw that order. Only a
    /// report that was made after that moment shows that a host is still alive.
    orders: HashMap<HostName, (uuid::Uuid, Seconds)>,
    /// Set while too many hosts are silent.
    pub held_back: Option<Silence>,
    /// When too many hosts were last silent.
    pub held_back_at: Seconds,
    /// The latest request of each standby that waits for the other standbys of its VM.
    pub requests: Arc<Mutex<HashMap<DiskId, WaitingRequest>>>,
}

/// A standby's request for its disk, which would have won by itself. To its agent, it is a request that is
/// slow, and that may take effect after its answer was lost.
#[derive(Debug)]
pub struct WaitingRequest {
    pub request: CasRequest,
    /// The version of the disk's record that the request was checked against.
    pub version: Revision,
    pub received: Seconds,
    pub answer: oneshot::Sender<CasResponse>,
}

impl Failovers {
    /// Notes that `id` is the latest order for `host` at the time `now`.
    pub fn see(&mut self, host: &HostName, id: uuid::Uuid, now: Seconds) {
        if !self.has_seen(host, id) {
            self.orders.insert(host.clone(), (id, now));
        }
    }

    pub fn has_seen(&self, host: &HostName, id: uuid::Uuid) -> bool {
        self.orders.get(host).is_some_and(|(seen, _)| *seen == id)
    }

    /// When this leader first saw the latest order for `host`, or zero if it has seen none.
    pub fn seen_at(&self, host: &HostName) -> Seconds {
        self.orders.get(host).map_or(0.0, |(_, at)| *at)
    }
}

/// How many of the hosts that should be running are silent.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Silence {
    pub silent: usize,
    pub expected: usize,
}

impl Silence {
    /// Whether the controllers or their network are a likelier fault than all of these hosts. One host
    /// is always plausible. A quarter is a judgement, which lets a rack fail in a fleet of four or more.
    pub fn is_implausible(self) -> bool {
        self.silent > 1 && self.silent * 4 > self.expected
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_host_or_a_quarter_of_the_fleet_may_be_silent() {
        let is_implausible = |silent, expected| Silence { silent, expected }.is_implausible();
        assert!(!is_implausible(1, 2) && !is_implausible(2, 8) && !is_implausible(500, 2000));
        assert!(is_implausible(2, 3) && is_implausible(2, 7) && is_implausible(501, 2000));
    }
}
