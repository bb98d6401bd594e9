//! Divides a failed host's disks into groups, and decides which of the groups can be failed over.

use std::collections::BTreeMap;

use tidewater_cluster::Cluster;
use tidewater_cluster::fleet::{Seconds, UP_SECONDS};
use tidewater_cluster::store::{FailoverEntry, Versioned};
use tidewater_ownership::{DiskRecord, HostName};

use super::DISKS_PER_STEP_MAX;
use crate::facts::standbys;
use crate::standbys::{OWNER_TIMEOUT, PromotionObstacle, check_failover, check_promotion};

/// How long a group may stay undecided. By then a silent host is known to be down, and a roll call has
/// said what it waits for.
const UNDECIDED_SECONDS_MAX: Seconds = 2.0 * UP_SECONDS;

/// The disks of one VM that a host owns or is attached to, or one such disk that belongs to no VM. If
/// the VM's machine is on that host, the group has all of its disks.
#[derive(Debug)]
pub(crate) struct Group<'a> {
    pub host: &'a HostName,
    pub vm: Option<&'a String>,
    pub disks: Vec<&'a Versioned<DiskRecord>>,
}

/// Why one disk keeps its group from failing over.
#[derive(Debug)]
pub(crate) enum Obstacle {
    /// The disk's standby cannot take it without its owner.
    Standby(PromotionObstacle),
    /// A roll call has made the disk wait.
    Waiting,
    /// The registry has started cold, and no owner has confirmed that the standby is still in sync. Only
    /// an operator may rely on such a record.
    Unconfirmed,
    /// The group is too large for one transaction.
    TooManyDisks,
}

/// What an order does about one group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Choice {
    Accept,
    /// Its disks are started from standbys that may lack writes.
    AcceptLoss,
    /// Some report has yet to arrive.
    Undecided,
    Refuse,
}

impl<'a> Group<'a> {
    /// The disks that need a promotion.
    pub(crate) fn owned(&self) -> impl Iterator<Item = &'a Versioned<DiskRecord>> {
        let disks = self.disks.iter().copied();
        disks.filter(|record| record.owner.host == *self.host)
    }

    /// The disks whose guest must be fenced.
    pub(crate) fn attached(&self) -> impl Iterator<Item = &'a Versioned<DiskRecord>> {
        let disks = self.disks.iter().copied();
        disks.filter(|record| record.attachments.on(self.host).is_some())
    }
}

/// Every group that still depends on `host`.
pub(crate) fn groups<'a>(cluster: &'a Cluster, host: &'a HostName) -> Vec<Group<'a>> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for record in cluster.catalog.on_host(host) {
        let is_attached = record.attachments.on(host).is_some();
        if !record.deleted && (record.owner.host == *host || is_attached) {
            let key = record.vm.as_ref().ok_or(&record.name);
            groups.entry(key).or_default().push(record);
        }
    }
    for (vm, machine) in cluster.catalog.machines.concerning(host) {
        let disks = Vec::from_iter(cluster.catalog.of_vm(vm));
        // A VM whose disks are all in use elsewhere has left, and its entry is about to say so.
        let has_left = !groups.contains_key(&Ok(vm))
            && machine.migration.is_none()
            && disks
                .iter()
                .all(|record| !record.attachments.live().is_empty());
        if machine.host == *host && !disks.is_empty() && !has_left {
            groups.insert(Ok(vm), disks);
        }
    }
    let group = |(key, disks): (Result<_, _>, _)| Group {
        host,
        vm: key.ok(),
        disks,
    };
    groups.into_iter().map(group).collect()
}

/// Why `record`, which is one of `group`, cannot be failed over if the group's host is dead.
pub(crate) fn obstacle(
    cluster: &Cluster,
    group: &Group,
    record: &DiskRecord,
    is_automatic: bool,
) -> Option<Obstacle> {
    let is_owned = record.owner.host == *group.host;
    let is_settled = cluster.catalog.is_settled(record);
    if group.disks.len() > DISKS_PER_STEP_MAX {
        Some(Obstacle::TooManyDisks)
    } else if cluster.waiting(record).is_some() && (is_owned || !is_settled) {
        Some(Obstacle::Waiting)
    } else if !is_settled {
        Some(Obstacle::Standby(PromotionObstacle::Unsettled))
    } else if !is_owned {
        None
    } else if let Err(obstacle) = check_failover(cluster, record) {
        Some(Obstacle::Standby(obstacle))
    } else {
        (is_automatic && record.provisional.is_some()).then_some(Obstacle::Unconfirmed)
    }
}

/// Decides about `group` for the order `entry`, which this leader first saw at `seen_at`.
pub(crate) fn choose(
    cluster: &Cluster,
    group: &Group,
    entry: &FailoverEntry,
    seen_at: Seconds,
) -> Choice {
    let choices =
        (group.disks.iter()).map(|it| choose_disk(cluster, group, it, entry.is_automatic, seen_at));
    let choice = match (
        choices.max().expect("a group has a disk"),
        entry.loss_seconds_max,
    ) {
        (Choice::Refuse, Some(seconds_max)) => choose_loss(cluster, group, seconds_max, seen_at),
        (choice, _) => choice,
    };
    match choice {
        Choice::Undecided if cluster.now - seen_at > UNDECIDED_SECONDS_MAX => Choice::Refuse,
        choice => choice,
    }
}

/// Decides about a `group` that cannot be failed over without loss.
fn choose_loss(cluster: &Cluster, group: &Group, seconds_max: u64, seen_at: Seconds) -> Choice {
    let standbys = group.owned().flat_map(|it| &it.standby);
    let mut hosts = standbys.map(|it| &it.location.host).chain([group.host]);
    if hosts.any(|it| !cluster.has_reported_since(it, seen_at) && !cluster.is_known_down(it)) {
        Choice::Undecided
    } else if super::loss::is_acceptable(cluster, group, seconds_max) {
        Choice::AcceptLoss
    } else {
        Choice::Refuse
    }
}

fn choose_disk(
    cluster: &Cluster,
    group: &Group,
    record: &DiskRecord,
    is_automatic: bool,
    seen_at: Seconds,
) -> Choice {
    let host = group.host;
    // The standby's host may have died together with the owner's, and would then still count as up.
    let standby = record
        .standby
        .as_ref()
        .filter(|_| record.owner.host == *host);
    let standby = standby.map(|standby| &standby.location);
    if standby.is_some_and(|standby| {
        !cluster.has_reported_since(&standby.host, seen_at) && !cluster.is_known_down(&standby.host)
    }) {
        return Choice::Undecided;
    }
    match (obstacle(cluster, group, record, is_automatic), standby) {
        (None, _) => Choice::Accept,
        (Some(Obstacle::Standby(PromotionObstacle::Unsettled)), _) => Choice::Undecided,
        // An owner that is alive hands over all that its standby lacks.
        (Some(Obstacle::Standby(_)), Some(standby))
            if !is_automatic && cluster.is_serving(record) =>
        {
            if cluster.has_reported_since(host, seen_at) {
                let can_hand_over = standbys::is_caught_up(cluster, record, standby)
                    && check_promotion(cluster, record, true).is_ok();
                if can_hand_over {
                    Choice::Accept
                } else {
                    Choice::Refuse
                }
            } else if cluster.now - seen_at < OWNER_TIMEOUT.as_secs_f64() {
                Choice::Undecided
            } else {
                Choice::Refuse
            }
        }
        (Some(_), _) => Choice::Refuse,
    }
}
