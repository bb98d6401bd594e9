//! Where the controllers and the members of etcd run, and which of them work. Each is called a *seat*.

mod place;

use std::collections::BTreeSet;

use tidewater_ownership::HostName;
use tidewater_registry::Revision;

pub use self::place::{Evidence, Place, boot_of, machine_of};
use super::host_status::Seconds;

/// What the leader has last found out about the controllers and etcd.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct ControlPlane {
    pub seats: Vec<Seat>,
    /// Whether the seats have been looked for. Until then any host may have one.
    pub is_located: bool,
    /// When the probe of the seats began, and the registry's revision then.
    pub probed: Option<(Seconds, Revision)>,
    /// The hosts with a seat that nothing else keeps on, in the order in which that came about. Each has the run of
    /// its agent, so that a host which has rebooted goes to the back.
    pub line: Vec<(HostName, u64)>,
}

/// One controller, or one voting member of etcd.
#[derive(Clone, Debug, PartialEq)]
pub struct Seat {
    pub service: Service,
    pub address: String,
    pub place: place::Place,
    /// The hosts on whose machines it may run. There is at most one, unless a host reports an address that is another's.
    pub hosts: BTreeSet<HostName>,
    /// The hosts that were known to have its address.
    pub considered: BTreeSet<HostName>,
    /// Whether it has answered the last probe.
    pub is_working: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Service {
    Etcd,
    Controller,
}

impl Seat {
    pub fn is_lost_with(&self, hosts: &[&HostName]) -> bool {
        !self.is_working || hosts.iter().any(|host| self.hosts.contains(*host))
    }
}

impl ControlPlane {
    /// What stays known when the leader's other soft state is dropped.
    pub(crate) fn unprobed(&self) -> Self {
        Self {
            probed: None,
            ..self.clone()
        }
    }

    pub fn of(&self, service: Service) -> impl Iterator<Item = &Seat> {
        self.seats
            .iter()
            .filter(move |seat| seat.service == service)
    }

    pub fn has_seat(&self, host: &HostName) -> bool {
        self.seats.iter().any(|seat| seat.hosts.contains(host))
    }

    pub fn hosts(&self) -> BTreeSet<&HostName> {
        self.seats.iter().flat_map(|seat| &seat.hosts).collect()
    }

    /// Whether `host` has no seat, or the seats were probed after the registry had reached `revision`.
    pub fn is_probed_since(&self, host: &HostName, revision: Revision) -> bool {
        !self.has_seat(host) || self.probed.is_some_and(|(_, reached)| reached >= revision)
    }

    /// Likewise, for a moment on the fleet's clock.
    pub fn is_probed_after(&self, host: &HostName, moment: Seconds) -> bool {
        !self.has_seat(host) || self.probed.is_some_and(|(at, _)| at >= moment)
    }

    /// How many seats of `service` must work.
    fn needed(&self, service: Service) -> usize {
        match service {
            Service::Etcd => self.of(service).count() / 2 + 1,
            Service::Controller => 1,
        }
    }

    /// The service that runs on `host`, and that would stop without it and the seats that are `lost`.
    pub fn stopped_without(
        &self,
        host: &HostName,
        lost: impl Fn(&Seat) -> bool,
    ) -> Option<Service> {
        let is_here = |seat: &Seat| seat.hosts.contains(host);
        [Service::Etcd, Service::Controller]
            .into_iter()
            .find(|&service| {
                let left = self
                    .of(service)
                    .filter(|seat| !is_here(seat) && !lost(seat));
                self.of(service).any(is_here) && left.count() < self.needed(service)
            })
    }

    /// The service that was set up so that it cannot do without `host`. No wait would change that. With several members
    /// of etcd, a lone controller more likely means that the others are down.
    pub fn rests_on(&self, host: &HostName) -> Option<Service> {
        let is_by_design =
            |service: &Service| *service == Service::Etcd || self.of(Service::Etcd).count() <= 1;
        self.stopped_without(host, |_| false).filter(is_by_design)
    }

    /// For each service, its hosts and how many of them can be down at once while all else works.
    pub fn quorums(&self) -> Vec<(Vec<HostName>, usize)> {
        let quorum = |service| {
            let hosts = BTreeSet::from_iter(self.of(service).flat_map(|seat| seat.hosts.clone()));
            let spare = self
                .of(service)
                .count()
                .saturating_sub(self.needed(service));
            (!hosts.is_empty()).then(|| (Vec::from_iter(hosts), spare.max(1)))
        };
        [Service::Etcd, Service::Controller]
            .into_iter()
            .filter_map(quorum)
            .collect()
    }
}
