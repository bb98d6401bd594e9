//! Tells which hosts may be the machine that an address leads to.
//!
//! Invariant: how an address is written never hides its machine, and neither does a list that was cut short. Suppose that
//! a controller advertises `a.example.net:7400`, and the agent beside it listens at `10.0.0.2`. The name is looked up,
//! and so leads to that host. On that machine itself the name may lead to `127.0.1.1`, and the id of the boot then shows
//! which agent is there.

use std::collections::BTreeSet;
use std::net::IpAddr;
use std::time::Duration;

use tidewater_api::agent::{ADDRESSES_MAX, this_boot};
use tidewater_ownership::HostName;
use tokio::net::lookup_host;
use tokio::time::timeout;

use crate::cluster::Cluster;

/// A name that takes longer than this to look up keeps its last addresses. A probe allows as long.
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(2);
/// Every machine has these addresses, so a cluster that uses them is a trial on one.
const EVERY_MACHINES: [&str; 3] = ["127.0.0.1", "::1", "localhost"];

/// Where a controller or a member of etcd runs.
#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct Place {
    name: String,
    pub addresses: BTreeSet<IpAddr>,
    /// The id of the machine's boot, if it has a name that stands for the leader's own.
    boot: Option<u64>,
}

/// What shows that a host may be at a place.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Evidence {
    /// Its agent listens there.
    Listens,
    /// Its machine is there, or has not said all of where it is.
    MayHave,
}

/// The place of `address`, which `is_own` if it is the leader's. It was the `last` one at the survey before.
pub(super) async fn find_place(address: &str, is_own: bool, last: Option<&Place>) -> Place {
    let name = machine_of(address).to_ascii_lowercase();
    if EVERY_MACHINES.contains(&name.as_str()) {
        return Place::default();
    }
    let addresses = match timeout(LOOKUP_TIMEOUT, lookup_host((name.clone(), 0))).await {
        Ok(Ok(found)) => found.map(|it| it.ip().to_canonical()).collect(),
        _ => last.map(|it| it.addresses.clone()).unwrap_or_default(),
    };
    let is_here = name.parse::<IpAddr>().is_err()
        && (is_own || BTreeSet::iter(&addresses).any(IpAddr::is_loopback));
    Place {
        name,
        addresses,
        boot: is_here.then(this_boot),
    }
}

impl Place {
    pub(super) fn evidence(&self, cluster: &Cluster, host: &HostName) -> Option<Evidence> {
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
        let may_have = reported.len() >= ADDRESSES_MAX
            || reported.iter().any(is_here)
            || (self.boot.is_some() && self.boot == boot_of(cluster, host));
        may_have.then_some(Evidence::MayHave)
    }
}

/// The id of the boot of the machine that `host` is on, if that is known.
pub(super) fn boot_of(cluster: &Cluster, host: &HostName) -> Option<u64> {
    let reported = (cluster.host_status(host)).and_then(|it| Some(it.agent.as_ref()?.boot));
    let boot = reported.or_else(|| cluster.catalog.hosts.get(host)?.boot);
    boot.filter(|it| *it != 0)
}

/// The name or the IP address in `NAME:PORT`.
fn machine_of(address: &str) -> &str {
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
