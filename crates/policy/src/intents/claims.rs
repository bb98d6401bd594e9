//! The claims that intents have to a disk or a machine, which [`steering`] ranks.

use tidewater_api::EvacuationState;
use tidewater_cluster::Cluster;
use tidewater_cluster::store::{Intent, Producer, Wish};
use tidewater_ownership::{DiskRecord, HostName, Move};
use tidewater_planner::{Claim, Order, OrderKind, Stake, steering};

/// The claim of `intent` to something of which it has no move. `to` is the only host that this may go to.
pub(crate) fn claim(cluster: &Cluster, intent: &Intent, to: Option<&HostName>) -> Claim {
    let has_machine = |vm: &String| cluster.catalog.machines.get(vm).is_some();
    let kind = match (&intent.producer, &intent.wish) {
        (Producer::Rebalance(_), _) => OrderKind::Rebalance,
        _ if intent.is_preparing => OrderKind::Preparation,
        (_, Wish::Return { .. }) => OrderKind::Return,
        (Producer::Rollout(_), Wish::Avoid(_)) => OrderKind::Drain,
        (Producer::Rollout(_), Wish::Put(_)) => OrderKind::Scheduled,
        (Producer::Operator, Wish::Avoid(_)) => OrderKind::Evacuation,
        (Producer::Operator, Wish::Put(put)) => {
            match put.leaves_machine && put.group.vm().is_some_and(has_machine) {
                true => OrderKind::Following,
                false => OrderKind::Operator,
            }
        }
    };
    let is_closed =
        |host| cluster.is_known_down(host) || (!intent.ignores_cordon() && cluster.is_closed(host));
    Claim {
        kind,
        is_stalled: intent.state != EvacuationState::Running || to.is_some_and(is_closed),
        stake: Stake::None,
    }
}

/// How firmly the order that made `job` has the disk. A VM's disks leave together, so the admission of one
/// counts for all.
pub(super) fn stake(cluster: &Cluster, record: &DiskRecord, job: &Move) -> Stake {
    let is_firm = |job: &Move| job.admitted && !job.background;
    let of_order = record.vm.iter().filter(|_| job.evacuation.is_some());
    let siblings = of_order.flat_map(|vm| cluster.catalog.of_vm(vm));
    let mut moves = siblings.filter_map(|sibling| sibling.moving.as_ref());
    match is_firm(job) || moves.any(|other| other.evacuation == job.evacuation && is_firm(other)) {
        true => Stake::Firm,
        false => Stake::Tentative,
    }
}

/// Whether `job` gives way to `rival`, which is the claim of another order than the one that made it.
pub(crate) fn gives_way(cluster: &Cluster, record: &DiskRecord, job: &Move, rival: Claim) -> bool {
    let intent = (job.evacuation.as_ref()).and_then(|id| cluster.catalog.intents.get(id));
    let own = match intent {
        Some(intent) => claim(cluster, intent, job.is_return.then_some(&job.to.host)),
        None if job.may_fail_over => Claim::of(OrderKind::Failover),
        None => Claim::of(OrderKind::Operator),
    };
    let stake = stake(cluster, record, job);
    steering([rival, Claim { stake, ..own }], |it| *it) == Some(rival)
}

/// The disk's move, if an operator cannot have the disk moved in its place.
pub fn move_in_the_way<'a>(cluster: &Cluster, record: &'a DiskRecord) -> Option<&'a Move> {
    let operator = Claim::of(OrderKind::Operator);
    (record.foreground_move()).filter(|job| !gives_way(cluster, record, job, operator))
}

/// The options of `intent`, as the planner needs them.
pub(crate) fn order(intent: &Intent) -> Order {
    Order {
        paused: intent.is_paused(),
        hold: intent.hold,
        all_at_once: intent.all_at_once,
        is_preparing: intent.is_preparing,
        use_standbys: !intent.is_preparing && intent.hosts().next().is_some(),
        keeps_standbys: intent.avoid().is_some_and(|it| it.keep_standbys),
        ignores_cordon: intent.ignores_cordon(),
        rank: intent.put().map_or(0, |it| it.rank),
    }
}
