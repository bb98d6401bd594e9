//! Each host's share of its rack's uplink. All rates are in bytes per second.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use tidewater_api::MoveState;
use tidewater_api::agent::RackGrant;
use tidewater_ownership::{CopyLocation, DiskRecord, HostName, Move};

use super::Cluster;
use crate::planner::{Demand, share_uplink};

/// What a host that sends nothing out of its capped rack may use until the next grant.
const IDLE_GRANT_DIVISOR: u64 = 100;

/// An idle forwarded guest keeps this small part of the cap, so that its next burst need not wait
/// for a new grant. Forty such hosts in a rack cost its moves 4%.
const FORWARDING_GRANT_DIVISOR: u64 = 1000;

/// A steady stream gets half as much again as it uses, so that it can grow.
fn steady(rate: u64) -> u64 {
    rate.saturating_add(rate / 2).saturating_add(1 << 16)
}

impl Cluster {
    /// For each capped rack, the share of every host that sends out of it.
    pub(crate) fn rack_grants(&self) -> HashMap<HostName, u64> {
        if self.catalog.racks.is_empty() {
            return HashMap::new();
        }
        let mut demands = BTreeMap::<(&str, u64), BTreeMap<&HostName, Demand>>::new();
        let mut want = |from, to, more: Demand| {
            let Some((rack, cap)) = self.capped_rack(from) else {
                return;
            };
            if self.catalog.rack_of(to) == Some(rack) {
                return;
            }
            let entry = self.catalog.hosts.get(from);
            let link = entry
                .and_then(|it| it.registration.uplink_bytes_per_second)
                .unwrap_or(cap);
            let demand = demands
                .entry((rack, cap))
                .or_default()
                .entry(from)
                .or_default();
            demand.standbys = demand.standbys.saturating_add(more.standbys).min(link);
            demand.moves = demand.moves.saturating_add(more.moves).min(link);
        };
        let may_send = |owner| self.capped_rack(owner).is_some() && self.is_up(owner);
        for (record, job) in self.moves_under_way() {
            if job.admitted && may_send(&record.owner.host) {
                want(
                    &record.owner.host,
                    &job.to.host,
                    self.move_demand(record, job),
                );
            }
        }
        let protected = self.catalog.records(&self.catalog.index.protected);
        for record in protected.filter(|record| may_send(&record.owner.host)) {
            for location in record.standby_locations() {
                want(
                    &record.owner.host,
                    &location.host,
                    self.standby_demand(record, location),
                );
            }
        }
        for host in self.catalog.hosts.keys().filter(|host| may_send(host)) {
            let floor = self
                .capped_rack(host)
                .map_or(0, |(_, cap)| cap / FORWARDING_GRANT_DIVISOR);
            for (peer, rate) in self.forwarding_demand(host) {
                want(
                    host,
                    peer,
                    Demand {
                        standbys: steady(rate).max(floor),
                        moves: 0,
                    },
                );
            }
        }
        let shares = demands.into_iter().flat_map(|((_, cap), hosts)| {
            let grants = share_uplink(cap, &hosts.values().copied().collect::<Vec<_>>());
            hosts.into_keys().cloned().zip(grants)
        });
        shares.collect()
    }

    /// The registered hosts to which `host` forwards guests' traffic, and the rates that it wants.
    fn forwarding_demand(&self, host: &HostName) -> impl Iterator<Item = (&HostName, u64)> {
        let demand = self
            .presence(host)
            .into_iter()
            .flat_map(|host| &host.forwarding_demand);
        let known = demand.filter(|(peer, _)| self.catalog.hosts.contains_key(*peer));
        known.map(|(peer, rate)| (peer, *rate))
    }

    pub(super) fn rack_grant<'a>(
        &'a self,
        host: &'a HostName,
        peers: impl Iterator<Item = &'a HostName>,
    ) -> Option<RackGrant> {
        let (rack, cap) = self.capped_rack(host)?;
        let granted = self
            .fleet
            .grants
            .get(host)
            .copied()
            .unwrap_or(cap / IDLE_GRANT_DIVISOR);
        let forwarded = self.forwarding_demand(host).map(|(peer, _)| peer);
        let peers: BTreeSet<_> = peers.chain(forwarded).collect();
        let other_racks = peers
            .into_iter()
            .filter(|it| self.catalog.rack_of(it) != Some(rack));
        Some(RackGrant {
            bytes_per_second: granted.min(cap).max(1),
            other_racks: other_racks.cloned().collect(),
        })
    }

    /// The host's rack and its cap, if it has one.
    fn capped_rack(&self, host: &HostName) -> Option<(&str, u64)> {
        let rack = self.catalog.rack_of(host)?;
        Some((rack, self.catalog.racks.get(rack)?.uplink_bytes_per_second))
    }

    fn move_demand(&self, record: &DiskRecord, job: &Move) -> Demand {
        let moves = match self.move_report(record, job) {
            Some(report) if report.peer_silent_seconds >= 1.0 => steady(0),
            Some(report) if self.move_state(record, job) == MoveState::Ready => steady(
                report
                    .copy_bytes_per_second
                    .max(report.dirty_bytes_per_second),
            ),
            _ => job.limit_bytes_per_second.unwrap_or(u64::MAX),
        };
        Demand { standbys: 0, moves }
    }

    /// A first seeding is bulk copy, and so counts as a move.
    fn standby_demand(&self, record: &DiskRecord, standby: &CopyLocation) -> Demand {
        let (standbys, moves) = match self.standby_report(record, standby) {
            _ if !self.is_up(&standby.host) => (steady(0), 0),
            Some(report) if report.caught_up => (steady(report.bytes_per_second), 0),
            Some(report) if report.seeded == Some(true) => (u64::MAX, 0),
            _ => (0, u64::MAX),
        };
        Demand { standbys, moves }
    }
}
