//! The claims that orders have to a disk, which [`steering`] ranks.

use tidewater_api::EvacuationState;
use tidewater_ownership::{DiskRecord, HostName, Move};

use crate::cluster::Cluster;
use crate::planner::{Claim, OrderKind, Stake, steering};
use crate::store::EvacuationEntry;

/// The claim of `entry` to something of which it has no move. `home` is the only host that this may go to.
pub(crate) fn claim(cluster: &Cluster, entry: &EvacuationEntry, home: Option<&HostName>) -> Claim {
    let has_machine = |vm| cluster.catalog.machines.get(vm).is_some();
    let kind = match &entry.vm {
        Some((vm, _)) if entry.machine_homes.is_empty() && has_machine(vm) => OrderKind::Following,
        Some(_) => OrderKind::Operator,
        None if entry.returns.is_some() => OrderKind::Return,
        None if entry.is_preparing => OrderKind::Preparation,
        None => OrderKind::Evacuation,
    };
    let is_closed = |host| {
        let is_cordoned = (cluster.catalog.hosts.get(host)).is_some_and(|it| it.cordoned);
        cluster.is_known_down(host) || (is_cordoned && kind == OrderKind::Return)
    };
    Claim {
        kind,
        is_stalled: entry.state != EvacuationState::Running || home.is_some_and(is_closed),
        stake: Stake::None,
    }
}

/// How firmly the order that made `job` has the disk. A VM's disks leave together, so the admission of one
/// counts for all.
pub(crate) fn stake(cluster: &Cluster, record: &DiskRecord, job: &Move) -> Stake {
    let is_firm = |job: &Move| job.admitted && !job.background;
    let of_order = record.vm.iter().filter(|_| job.evacuation.is_some());
    let siblings = of_order.flat_map(|vm| cluster.catalog.of_vm(vm));
    let mut moves = siblings.filter_map(|sibling| sibling.moving.as_ref());
    match is_firm(job) || moves.any(|other| other.evacuation == job.evacuation && is_firm(other)) {
        true => Stake::Firm,
        false => Stake::Tentative,
    }
}

/// The claim of `entry` to the machine of `vm`. It is as firm as that to the disks which go with the machine.
pub(crate) fn machine_claim(cluster: &Cluster, entry: &EvacuationEntry, vm: &str) -> Claim {
    let own = cluster.catalog.of_vm(vm).find_map(|record| {
        let job = record.moving.as_ref()?;
        (job.evacuation.as_ref() == Some(&entry.id)).then(|| stake(cluster, record, job))
    });
    let home = entry.machine_homes.get(vm).filter(|_| entry.is_return());
    Claim {
        stake: own.unwrap_or(Stake::None),
        ..claim(cluster, entry, home)
    }
}

/// Whether `job` gives way to `rival`, which is the claim of another order than the one that made it.
pub(crate) fn gives_way(cluster: &Cluster, record: &DiskRecord, job: &Move, rival: Claim) -> bool {
    let entry = (job.evacuation.as_ref()).and_then(|id| cluster.catalog.evacuations.get(id));
    let own = match entry {
        Some(entry) => claim(cluster, entry, job.is_return.then_some(&job.to.host)),
        None if job.may_fail_over => Claim::of(OrderKind::Failover),
        None => Claim::of(OrderKind::Operator),
    };
    let stake = stake(cluster, record, job);
    steering([rival, Claim { stake, ..own }], |it| *it) == Some(rival)
}

/// The disk's move, if an operator cannot have the disk moved in its place.
pub(crate) fn move_in_the_way<'a>(cluster: &Cluster, record: &'a DiskRecord) -> Option<&'a Move> {
    let operator = Claim::of(OrderKind::Operator);
    (record.foreground_move()).filter(|job| !gives_way(cluster, record, job, operator))
}
