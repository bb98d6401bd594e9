//! Tells which hosts may be the machine that an address leads to.
//!
//! Invariant: how an address is written never hides its machine, and neither does a list that was cut short. Suppose that
//! a controller advertises `a.example.net:7400`, and the agent beside it listens at `10.0.0.2`. The name is looked up,
//! and so leads to that host. On that machine itself the name may lead to `127.0.1.1`, and the id of the boot then shows
//! which agent is there.

use std::collections::BTreeSet;
use std::net::IpAddr;

use tidewater_api::agent::ADDRESSES_MAX;
use tidewater_ownership::HostName;

use crate::view::Cluster;

/// Where a controller or a member of etcd runs.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Place {
    pub name: String,
    pub addresses: BTreeSet<IpAddr>,
    /// The id of the machine's boot, if it has a name that stands for the leader's own.
    pub boot: Option<u64>,
}

/// What shows that a host may be at a place. The strongest comes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Evidence {
    /// Its agent listens there.
    Listens,
    /// It has that address, or more addresses than it can list.
    Has,
    /// Its agent runs on that machine, as several may.
    SameBoot,
    /// Its agent has yet to find its addresses, because the kernel holds that up.
    Unsaid,
}

impl Place {
    pub fn evidence(&self, cluster: &Cluster, host: &HostName) -> Option<Evidence> {
        let entry = cluster
            .catalog
            .hosts
            .get(host)
            .filter(|_| !self.name.is_empty())?;
        let listens_at = machine_of(&entry.registration.peer_address);
        let is_here = |ip: &IpAddr| self.addresses.contains(&ip.to_canonical());
        if listens_at.eq_ignore_ascii_case(&self.name)
            || listens_at.parse().is_ok_and(|it| is_here(&it))
        {
            return Some(Evidence::Listens);
        }
        let reported = addresses(cluster, host);
        let is_full = reported.len() >= ADDRESSES_MAX;
        let is_unsaid = is_full && reported.iter().all(IpAddr::is_unspecified);
        if (is_full && !is_unsaid) || reported.iter().any(is_here) {
            Some(Evidence::Has)
        } else if self.boot.is_some() && self.boot == boot_of(cluster, host) {
            Some(Evidence::SameBoot)
        } else {
            is_unsaid.then_some(Evidence::Unsaid)
        }
    }
}

/// The id of the boot of the machine that `host` is on, if that is known.
pub fn boot_of(cluster: &Cluster, host: &HostName) -> Option<u64> {
    let reported = (cluster.host_status(host)).and_then(|it| Some(it.agent.as_ref()?.boot));
    let boot = reported.or_else(|| cluster.catalog.hosts.get(host)?.boot);
    boot.filter(|it| *it != 0)
}

/// The name or the IP address in `NAME:PORT`.
pub fn machine_of(address: &str) -> &str {
    let name = address.rsplit_once(':').map_or(address, |(name, _)| name);
    name.trim_matches(['[', ']'])
}

fn addresses<'a>(cluster: &'a Cluster, host: &HostName) -> &'a [IpAddr] {
    let stored = || {
        let turn = cluster.catalog.rollouts.turn_of(host)?;
        Some(&turn.before.as_ref()?.addresses)
    };
    let reported = cluster.host_status(host).map(|status| &status.addresses);
    reported.or_else(stored).map_or(&[], Vec::as_slice)
}
