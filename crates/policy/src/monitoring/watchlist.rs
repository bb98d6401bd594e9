//! Chooses the hosts whose alerts are checked, each with the standbys and the VMs that it has a part in.
//!
//! Those are the hosts that have news, an alert or an overdue report, those that the last check has left in doubt, and a slice of
//! the others in turn. The turns find what only time brings about, such as the end of a certificate.

use std::collections::BTreeSet;

use tidewater_cluster::fleet::{OVERDUE_SECONDS, ROUTINE_LAG_SECONDS};
use tidewater_cluster::turns::{ITEMS_PER_TURN, in_turn};
use tidewater_cluster::{Cluster, State};
use tidewater_ownership::{DiskId, HostName};

use super::{check_hosts, check_standbys};
use crate::facts::standbys;
use crate::firing::Firing;
use crate::placement::check_rules;

/// What one check looks at besides its hosts.
#[derive(Debug, Default)]
pub struct Watchlist {
    protected: BTreeSet<DiskId>,
    /// The VMs that have rules.
    vms: BTreeSet<String>,
    /// The owners whose reports do not vouch for their standbys.
    doubtful: Vec<HostName>,
}

/// Returns the hosts for the check that has this `number`.
pub fn take_hosts(state: &mut State, number: usize) -> Vec<HostName> {
    let overdue = state.fleet.now() - OVERDUE_SECONDS;
    let attention = &mut state.fleet.attention;
    let mut hosts = BTreeSet::from_iter(std::mem::take(&mut attention.for_alerts));
    hosts.extend(attention.unheard_since(overdue).cloned());
    hosts.extend(in_turn(state.catalog.index.hosts.all(), ITEMS_PER_TURN, number).cloned());
    for (_, disk, host) in state.fleet.alerts.keys() {
        let record = disk.as_ref().and_then(|it| state.catalog.named(it));
        hosts.extend(host.iter().chain(record.map(|it| &it.owner.host)).cloned());
    }
    Vec::from_iter(hosts)
}

impl Watchlist {
    /// Checks `hosts`, and the standbys and the VMs in which they have a part.
    pub fn check(cluster: &Cluster, hosts: &[HostName], firing: &mut Firing) -> Self {
        let mut list = Self::default();
        hosts.iter().for_each(|host| list.add(cluster, host));
        check_hosts(cluster, hosts, firing);
        check_standbys(
            cluster,
            &Vec::from_iter(list.protected.iter().copied()),
            firing,
        );
        check_rules(cluster, &Vec::from_iter(list.vms.iter().cloned()), firing);
        list
    }

    fn add(&mut self, cluster: &Cluster, host: &HostName) {
        let catalog = cluster.catalog;
        let has_rules = |vm: &&String| catalog.rules.of_vm(vm).is_some();
        let machines = catalog.machines.concerning(host).map(|(vm, _)| vm);
        self.vms.extend(machines.filter(has_rules).cloned());
        for record in catalog.on_host(host) {
            self.vms.extend(record.vm.iter().filter(has_rules).cloned());
            if let Some(standby) = record.standby_locations().next()
                && self.protected.insert(record.id)
            {
                let lag = standbys::standby_report(cluster, record, standby)
                    .and_then(|_| standbys::measured_lag(cluster, record, standby));
                if lag.is_none_or(|it| it > ROUTINE_LAG_SECONDS + OVERDUE_SECONDS) {
                    self.doubtful.push(record.owner.host.clone());
                }
            }
        }
    }

    /// Has the next check look at what is still in doubt, and at the hosts that have raised what is `firing`.
    pub fn carry_over(self, state: &mut State, firing: &Firing) {
        let next = &mut state.fleet.attention.for_alerts;
        next.extend(self.doubtful);
        next.extend(firing.raised_by.iter().cloned());
    }
}
