//! The failover of hosts: which of their disks are promoted, and how a VM's disks stay together.
//!
//! An order is a [`FailoverEntry`] for each of its hosts, and those share one id. The leader carries it out in `steps`, each of which
//! is one transaction that changes the entries together with the disks' records. So a new leader goes on where the old one
//! stopped. The promotions themselves are those of `standby promote`, and their safety rests on the
//! disks' records alone.
//!
//! A *unit* is one VM, and a *group* is those of its disks that depend on one `lost` host. All the groups of a unit pass these stages together:
//!
//! 1. The unit is accepted only if every disk on a lost host can be promoted without loss, and no other has lost its owner. Or else,
//!    if the operator accepts a `loss`, they are all started from their standbys at once, and it goes on from step 3.
//! 2. **Preparing.** The promotions start, but are held. Each standby fences its owner and asks for the
//!    disk, which the hold refuses. If any promotion ends now, the others are aborted, so no disk has
//!    changed hands and the guest keeps its attachments. A unit with one promotion and no attachment
//!    skips this stage.
//! 3. **Promoting.** Once all standbys have reported their fences, and each has just reported again, one
//!    transaction releases every hold and fences the guest. Each standby asks again about 100 ms later. The leader
//!    collects those requests, and grants them all in one transaction (`together`).
//! 4. **Done.** Every disk is served, and its owner enforces the guest's fence. If libvirt had the VM's
//!    machine on the failed host, the same transaction has it restarted on another (`restart`).
//!
//! An owner that is alive hands its disks over, and the leader collects the commits of those handoffs in the
//! same way. `journal/host-failover.md` has the reasons.

mod choice;
mod forced;
mod loss;
mod lost;
mod restart;
mod stages;
mod steps;
mod together;
mod units;

use std::collections::BTreeSet;

use jiff::Timestamp;
use tidewater_cluster::fleet::Seconds;
use tidewater_cluster::store::{FailoverEntry, RegistryUpdate};
use tidewater_cluster::{ApiError, ApiResult, Cluster};
use tidewater_ownership::HostName;

pub(crate) use self::choice::{Decision, Obstacle, decide, obstacle};
pub use self::forced::force_start;
pub(crate) use self::loss::estimate;
pub(crate) use self::lost::Lost;
pub use self::lost::Terms;
pub(crate) use self::stages::is_awaited;
pub use self::steps::steps;
pub use self::together::companions;
pub(crate) use self::units::{Group, Unit, groups};

/// How many disks one step may change. A disk takes up to three of a transaction's 127 operations.
pub(crate) const DISKS_PER_STEP_MAX: usize = 40;
/// How many hosts one order may have. Each takes one of those operations.
const HOSTS_MAX: usize = 120;

/// Whether the reports since `asked_at` show what a failover of `hosts` would do with each disk, and what that would lose.
pub fn is_foreseeable(
    cluster: &Cluster,
    hosts: &[HostName],
    terms: Terms,
    asked_at: Seconds,
) -> bool {
    let is_open = |group| {
        let unit = Unit::of(cluster, Lost::planned(hosts, terms, asked_at), group);
        match decide(cluster, &unit) {
            Decision::Accept(_) => false,
            Decision::Undecided => true,
            Decision::Refuse(_) => choice::awaits_estimates(cluster, &unit),
        }
    };
    // Every unit is asked about, so that all the standbys are examined at once.
    let groups = hosts.iter().flat_map(|host| groups(cluster, host));
    groups.map(is_open).filter(|it| *it).count() == 0
}

/// Fails if one order cannot be for so many `hosts`.
pub fn expect_few_enough(hosts: &[HostName]) -> ApiResult<()> {
    match hosts.len() <= HOSTS_MAX {
        true => Ok(()),
        false => Err(ApiError::conflict(format!(
            "at most {HOSTS_MAX} hosts can be failed over at once. Run `tidewater failover --host HOST` for each"
        ))),
    }
}

/// The update that orders the failover of `hosts`. If a host's earlier order is still active, its groups carry
/// on under the new one, except that those which have ended or only wait, and depend on the host, are tried again.
pub fn order(cluster: &Cluster, hosts: &[HostName], terms: Terms) -> ApiResult<RegistryUpdate> {
    expect_few_enough(hosts)?;
    let new = FailoverEntry {
        id: uuid::Uuid::new_v4(),
        is_automatic: terms == Terms::Automatic,
        ordered_at: Timestamp::now(),
        loss_seconds_max: terms.loss_seconds_max(),
        choosing_in: Some(cluster.catalog.mark().generation),
        groups: Vec::new(),
    };
    let mut updates = hosts
        .iter()
        .map(|host| order_one(cluster, host, new.clone()));
    updates.try_fold(cluster.new_update(), RegistryUpdate::and)
}

fn order_one(cluster: &Cluster, host: &HostName, mut entry: FailoverEntry) -> RegistryUpdate {
    let earlier = cluster.catalog.failovers.get(host);
    let active = earlier.filter(|earlier| earlier.is_active());
    let (mut remaining, mut untaken) = (BTreeSet::new(), BTreeSet::new());
    for group in groups(cluster, host) {
        let disks = group.disks.iter().map(|record| record.id);
        remaining.extend(disks.clone());
        if !group.is_taken(cluster) {
            untaken.extend(disks);
        }
    }
    let groups = active.iter().flat_map(|earlier| &earlier.groups);
    let groups = groups.filter(|group| match group.is_active() {
        true => group.disks.is_disjoint(&untaken),
        false => group.disks.is_disjoint(&remaining),
    });
    entry.groups = groups.cloned().collect();
    let how = match entry.is_automatic {
        true => ", since it is silent",
        false => "",
    };
    let update = cluster.new_update().replace(host, earlier, &entry);
    update.note(format!("{host} is to be failed over{how}"))
}

/// Whether `host` is to be failed over now, by controllers that do so after `limit` seconds of silence.
///
/// The count starts afresh after automatic failovers were held back, because hosts that were cut off do
/// not all report again in the same instant. An order that leaves work behind is repeated after `limit`.
pub fn is_due(cluster: &Cluster, host: &HostName, limit: Seconds) -> bool {
    let soft = &cluster.fleet.failovers;
    let earlier = cluster.catalog.failovers.get(host);
    let is_promotable = |group: Group| {
        let is_taken = group.is_taken(cluster);
        let unit = Unit::of(cluster, Lost::silent(cluster, limit), group);
        !is_taken
            && unit
                .members()
                .all(|it| obstacle(cluster, &unit, it).is_none())
    };
    cluster.seconds_silent(host) >= limit
        && cluster.now - soft.held_back_at.max(soft.seen_at(host)) >= limit
        && earlier.is_none_or(|earlier| earlier.choosing_in.is_none())
        && groups(cluster, host).into_iter().any(is_promotable)
}
