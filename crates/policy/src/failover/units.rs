//! Divides the disks of the lost hosts into units, each of which is failed over wholly or not at all.

use std::collections::{BTreeMap, BTreeSet};

use tidewater_cluster::Cluster;
use tidewater_cluster::store::Versioned;
use tidewater_ownership::{DiskRecord, HostName};

use super::lost::Lost;
use super::stages;

type Record<'a> = &'a Versioned<DiskRecord>;

/// The disks of one VM that a host owns or is attached to, or one such disk that belongs to no VM. If
/// the VM's machine is on that host, the group has all of its disks.
#[derive(Debug)]
pub(crate) struct Group<'a> {
    pub host: &'a HostName,
    pub vm: Option<&'a String>,
    pub disks: Vec<Record<'a>>,
}

/// One VM, or one disk that belongs to no VM, with its group on each of the lost hosts.
#[derive(Debug)]
pub(crate) struct Unit<'a> {
    pub lost: Lost<'a>,
    /// The first is the group from which the unit was made.
    pub groups: Vec<Group<'a>>,
    /// The disks of all the groups.
    pub disks: Vec<Record<'a>>,
    /// The VM's other disks, which stay as they are.
    pub others: Vec<Record<'a>>,
}

impl<'a> Group<'a> {
    /// The group that `host` has among `all` the disks of a VM, if it has one.
    fn on(cluster: &Cluster, host: &'a HostName, all: &[Record<'a>]) -> Option<Self> {
        let vm = all.first()?.vm.as_ref();
        let own = Vec::from_iter(all.iter().copied().filter(|it| depends_on(it, host)));
        let machine = vm.and_then(|vm| cluster.catalog.machines.get(vm));
        let has_machine = machine.is_some_and(|machine| {
            // A VM whose disks are all in use elsewhere has left, and its entry is about to say so.
            let has_left = own.is_empty()
                && machine.migration.is_none()
                && all.iter().all(|it| !it.attachments.live().is_empty());
            machine.host == *host && !has_left
        });
        let disks = if has_machine { all.to_vec() } else { own };
        (!disks.is_empty()).then_some(Self { host, vm, disks })
    }

    /// The disks that need a promotion.
    pub(crate) fn owned(&self) -> impl Iterator<Item = Record<'a>> {
        let disks = self.disks.iter().copied();
        disks.filter(|record| record.owner.host == *self.host)
    }

    /// The disks whose guest must be fenced.
    pub(crate) fn attached(&self) -> impl Iterator<Item = Record<'a>> {
        let disks = self.disks.iter().copied();
        disks.filter(|record| record.attachments.on(self.host).is_some())
    }

    /// Whether an earlier order is still promoting some of these disks, or has yet to fence them.
    pub(super) fn is_busy(&self, cluster: &Cluster) -> bool {
        let earlier = cluster.catalog.failovers.get(self.host);
        let mut taken = self.disks.iter().filter_map(|it| earlier?.group_of(it.id));
        taken.any(|it| stages::is_at_work(cluster, it))
    }

    /// Whether an earlier order has done all that it can for the group, and waits for its disks to be served.
    fn is_awaited(&self, cluster: &Cluster) -> bool {
        let earlier = cluster.catalog.failovers.get(self.host);
        let mut taken = self.disks.iter().filter_map(|it| earlier?.group_of(it.id));
        taken.any(|it| it.is_active()) && !self.disks.iter().any(|it| depends_on(it, self.host))
    }

    /// Whether an earlier order is still dealing with the group.
    pub(super) fn is_taken(&self, cluster: &Cluster) -> bool {
        self.is_busy(cluster) || self.is_awaited(cluster)
    }
}

impl<'a> Unit<'a> {
    /// The unit of `group`, whose host is among the `lost`.
    pub(crate) fn of(cluster: &'a Cluster, lost: Lost<'a>, group: Group<'a>) -> Self {
        let all = match group.vm {
            Some(vm) => Vec::from_iter(cluster.catalog.of_vm(vm)),
            None => group.disks.clone(),
        };
        let machine = group.vm.and_then(|vm| cluster.catalog.machines.get(vm));
        let mut hosts = BTreeSet::from_iter(machine.map(|it| &it.host));
        for record in &all {
            hosts.insert(&record.owner.host);
            hosts.extend(record.attachments.live().iter().map(|it| &it.host));
        }
        hosts.retain(|host| *host != group.host && lost.includes(cluster, host));
        let others = hosts
            .into_iter()
            .filter_map(|it| Group::on(cluster, it, &all));
        let others = Vec::from_iter(others.filter(|it| !it.is_awaited(cluster)));
        let groups = Vec::from_iter([group].into_iter().chain(others));
        let ids = BTreeSet::from_iter(groups.iter().flat_map(|it| &it.disks).map(|it| it.id));
        let (disks, others) = all.into_iter().partition(|it| ids.contains(&it.id));
        Self {
            lost,
            groups,
            disks,
            others,
        }
    }

    /// The disks that need a promotion.
    pub(crate) fn owned(&self) -> impl Iterator<Item = Record<'a>> {
        self.groups.iter().flat_map(Group::owned)
    }

    /// Whether the disk needs a promotion.
    pub(crate) fn owns(&self, record: &DiskRecord) -> bool {
        self.hosts().any(|host| *host == record.owner.host)
    }

    pub(super) fn hosts(&self) -> impl Iterator<Item = &'a HostName> + Clone {
        self.groups.iter().map(|it| it.host)
    }

    /// Every disk of the VM.
    pub(crate) fn members(&self) -> impl Iterator<Item = Record<'a>> {
        self.disks.iter().chain(&self.others).copied()
    }
}

fn depends_on(record: &DiskRecord, host: &HostName) -> bool {
    record.owner.host == *host || record.attachments.on(host).is_some()
}

/// Every group that still depends on `host`.
pub(crate) fn groups<'a>(cluster: &'a Cluster, host: &'a HostName) -> Vec<Group<'a>> {
    let catalog = cluster.catalog;
    let (mut vms, mut single) = (BTreeSet::new(), BTreeMap::new());
    for record in (catalog.on_host(host)).filter(|it| !it.deleted && depends_on(it, host)) {
        match &record.vm {
            Some(vm) => drop(vms.insert(vm)),
            None => drop(single.insert(&record.name, vec![record])),
        }
    }
    vms.extend(catalog.machines.concerning(host).map(|(vm, _)| vm));
    let all =
        (vms.into_iter().map(|vm| Vec::from_iter(catalog.of_vm(vm)))).chain(single.into_values());
    all.filter_map(|all| Group::on(cluster, host, &all))
        .collect()
}
