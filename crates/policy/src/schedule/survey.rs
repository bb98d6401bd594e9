//! Reads the whole cluster as the scheduler's plain data, in slices.

use std::collections::BTreeMap;

use tidewater_cluster::Cluster;
use tidewater_cluster::store::Group;
use tidewater_ownership::HostName;
use tidewater_planner::{ASSUMED_UPLINK, Compute, Ledger, Traits};
use tidewater_schedule::{self as pure, Fleet, Stage};

use super::Journey;
use super::groups::GroupFacts;
use crate::{capacity, placement};

/// The scheduler's input, and what its indices stand for.
#[derive(Debug, Default)]
pub struct Survey {
    pub fleet: Fleet,
    /// In the order of their names.
    pub hosts: Vec<HostFacts>,
    pub groups: Vec<GroupFacts>,
    /// The members of each set of VMs that must stay apart.
    pub(super) apart: BTreeMap<String, Vec<usize>>,
}

/// What the rule of placement needs to know of a host.
#[derive(Debug)]
pub struct HostFacts {
    pub name: HostName,
    pub rack: String,
    /// Whether its agent has been told the rate of its link.
    pub has_uplink: bool,
    pub(super) traits: Traits,
    /// What it would have for machines, if those of the groups were gone.
    pub(super) compute: Option<Compute>,
    /// Its ledger, if it has several drives, so that its total room says too little.
    pub drives: Option<Ledger>,
}

/// What a rollout adds to a survey.
#[derive(Clone, Copy, Debug)]
pub(super) struct Context<'a> {
    pub names: &'a [HostName],
    pub stages: &'a BTreeMap<HostName, Stage>,
    pub journeys: &'a BTreeMap<Group, Journey>,
}

impl Context<'_> {
    pub(crate) fn index(&self, host: &HostName) -> Option<usize> {
        self.names.binary_search(host).ok()
    }

    pub(crate) fn stage(&self, host: &HostName) -> Stage {
        self.stages.get(host).copied().unwrap_or(Stage::Skipped)
    }
}

pub(super) fn signed(bytes: u64) -> i64 {
    // The scheduler adds sizes up, so a host that reports nonsense must not make those sums overflow.
    bytes.min(1 << 52).cast_signed()
}

impl Survey {
    pub fn take(
        cluster: &Cluster,
        stages: &BTreeMap<HostName, Stage>,
        journeys: &BTreeMap<Group, Journey>,
    ) -> Self {
        let names = cluster.catalog.index.hosts.all();
        let context = Context {
            names,
            stages,
            journeys,
        };
        let mut this = Self::default();
        for (group, facts) in all_groups(cluster)
            .iter()
            .filter_map(|key| context.group(cluster, key))
        {
            this.fleet.groups.push(group);
            this.groups.push(facts);
        }
        let (mut racks, mut ledgers) = (BTreeMap::new(), Vec::new());
        for name in names {
            ledgers.push(this.add_host(cluster, name, context.stage(name), &mut racks));
        }
        (0..this.groups.len()).for_each(|group| this.relate(group, &mut ledgers));
        for ((host, facts), ledger) in this
            .fleet
            .hosts
            .iter_mut()
            .zip(&mut this.hosts)
            .zip(ledgers)
        {
            let total = ledger.total();
            let excess_bytes = total
                .load_bytes()
                .saturating_sub(total.limit_bytes(ledger.fill_max));
            host.room_bytes = signed(ledger.room_bytes()) - signed(excess_bytes);
            facts.drives = (ledger.drives.len() > 1).then_some(ledger);
        }
        this
    }

    fn add_host(
        &mut self,
        cluster: &Cluster,
        name: &HostName,
        stage: Stage,
        racks: &mut BTreeMap<String, usize>,
    ) -> Ledger {
        let (catalog, ledger) = (cluster.catalog, capacity::ledger(cluster, name));
        let entry = catalog.hosts.get(name);
        let rack = catalog.rack_of(name).unwrap_or_default().to_owned();
        let uplink = entry.and_then(|it| it.registration.uplink_bytes_per_second);
        // The rollout's own intent ends when the host is back.
        let emptying = catalog.intents.evacuating(name).filter(|it| it.is_active());
        // A preparation never ends by itself, and must not keep VMs from coming back.
        let mut emptying = emptying.filter(|it| !it.is_preparing || !stage.is_back());
        let is_closed = emptying.any(|it| it.is_operators() || !stage.is_out());
        // The scheduler knows when the soaks of its own hosts end.
        let soaks_elsewhere = !stage.is_back() && cluster.is_soaking(name);
        self.fleet.hosts.push(pure::Host {
            rack: *racks.entry(rack.clone()).or_insert_with(|| {
                let cap = catalog
                    .racks
                    .get(&rack)
                    .map(|it| it.uplink_bytes_per_second.max(1) as f64);
                self.fleet.uplinks.push(cap.unwrap_or(f64::INFINITY));
                self.fleet.uplinks.len() - 1
            }),
            bytes_per_second: uplink.unwrap_or(ASSUMED_UPLINK).max(1) as f64,
            reboot_seconds: 0.0,
            room_bytes: 0,
            freeing_bytes: signed(capacity::freeing_bytes(cluster, name, stage.is_out())),
            is_up: cluster.is_up(name),
            is_open: entry.is_some_and(|it| !it.cordoned)
                && !is_closed
                && !soaks_elsewhere
                && (stage.is_out() || cluster.is_up(name)),
            stage,
            turn: None,
        });
        self.hosts.push(HostFacts {
            name: name.clone(),
            rack,
            has_uplink: uplink.is_some(),
            traits: placement::traits(cluster, name),
            compute: placement::compute(cluster, name),
            drives: None,
        });
        ledger
    }

    /// Enters the group with this index into what is known of its hosts.
    fn relate(&mut self, group: usize, ledgers: &mut [Ledger]) {
        let facts = &self.groups[group];
        for &(host, disk, need) in &facts.unbegun {
            ledgers[host].promise(disk, need);
        }
        if let Some(apart) = &facts.needs.apart {
            self.apart
                .entry(apart.group.clone())
                .or_default()
                .push(group);
        }
        for host in &facts.runs_on {
            if let Some((compute, machine)) = self.hosts[*host]
                .compute
                .as_mut()
                .zip(facts.needs.machine.as_ref())
            {
                compute.free.memory_bytes = compute
                    .free
                    .memory_bytes
                    .saturating_add(machine.share.memory_bytes);
                compute.free.vcpus = compute.free.vcpus.saturating_add(machine.share.vcpus);
            }
        }
    }

    pub fn index(&self, host: &HostName) -> Option<usize> {
        self.hosts.binary_search_by(|it| it.name.cmp(host)).ok()
    }

    pub fn group_index(&self, key: &Group) -> Option<usize> {
        self.groups.binary_search_by(|it| it.key.cmp(key)).ok()
    }

    pub fn name(&self, host: usize) -> HostName {
        self.hosts[host].name.clone()
    }
}

/// Every group that has a disk on a registered host, in order.
fn all_groups(cluster: &Cluster) -> Vec<Group> {
    let mut groups = Vec::new();
    for host in cluster.catalog.hosts.keys() {
        let owned = (cluster.catalog.on_host(host)).filter(|it| it.owner.host == *host);
        groups.extend(owned.map(|record| Group::of(record)));
    }
    groups.sort_unstable();
    groups.dedup();
    groups
}
