//! The failover of a host: which of its disks are promoted, and how a VM's disks stay together.
//!
//! An order is a [`FailoverEntry`]. The leader carries it out in steps, each of which is one transaction
//! that changes the entry together with the disks' records. So a new leader goes on where the old one
//! stopped. The promotions themselves are those of `standby promote`, and their safety rests on the
//! disks' records alone.
//!
//! A *group* is the disks of one VM that depend on the host. Each group passes these stages:
//!
//! 1. It is accepted only if every disk that the host owns can be promoted without loss. Or else, if the operator accepts
//!    a `loss`, they are all started from their standbys at once, and the group goes on from step 3.
//! 2. **Preparing.** The promotions start, but are held. Each standby fences its owner and asks for the
//!    disk, which the hold refuses. If any promotion ends now, the others are aborted, so no disk has
//!    changed hands and the guest keeps its attachments. A group with one promotion and no attachment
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
mod loss;
mod restart;
mod stages;
mod together;

use std::collections::BTreeSet;

use jiff::Timestamp;
use tidewater_cluster::fleet::Seconds;
use tidewater_cluster::store::{FailoverEntry, FailoverStage, RegistryUpdate};
use tidewater_cluster::{ApiResult, Cluster};
use tidewater_ownership::HostName;

pub(crate) use self::choice::{Choice, Group, Obstacle, choose, groups, obstacle};
pub(crate) use self::loss::estimate;
pub use self::together::companions;

/// How many disks one step may change. A disk takes up to three of a transaction's 127 operations.
pub(crate) const DISKS_PER_STEP_MAX: usize = 40;

/// Who orders a failover, and what it may cost.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Terms {
    /// The controllers order it for a silent host.
    Automatic,
    /// An operator does.
    Lossless,
    /// An operator does, and lets each disk lose the writes of this many seconds.
    Losing(u64),
}

/// An order that has dealt with no disk yet.
pub(crate) fn new_entry(cluster: &Cluster, terms: Terms) -> FailoverEntry {
    FailoverEntry {
        id: uuid::Uuid::new_v4(),
        is_automatic: terms == Terms::Automatic,
        ordered_at: Timestamp::now(),
        loss_seconds_max: match terms {
            Terms::Losing(seconds) => Some(seconds),
            Terms::Automatic | Terms::Lossless => None,
        },
        choosing_in: Some(cluster.catalog.mark().generation),
        groups: Vec::new(),
    }
}

/// Whether the reports since `asked_at` show what any failover of `host` would do with each disk, and what that would lose.
pub fn is_foreseeable(cluster: &Cluster, host: &HostName, asked_at: Seconds) -> bool {
    let entry = new_entry(cluster, Terms::Losing(u64::MAX));
    (groups(cluster, host).iter())
        .all(|it| choose(cluster, it, &entry, asked_at) != Choice::Undecided)
}

/// The update that orders the failover of `host`. If an earlier order is still active, its groups carry
/// on under the new one, except that those which have ended or only wait, and depend on the host, are tried again.
pub fn order(cluster: &Cluster, host: &HostName, terms: Terms) -> ApiResult<RegistryUpdate> {
    let earlier = cluster.catalog.failovers.get(host);
    let active = earlier.filter(|earlier| earlier.is_active());
    let untaken = groups(cluster, host)
        .into_iter()
        .filter(|it| !is_taken(cluster, it));
    let untaken = BTreeSet::from_iter(untaken.flat_map(|it| it.disks).map(|record| record.id));
    let remaining = groups(cluster, host)
        .into_iter()
        .flat_map(|group| group.disks);
    let remaining = BTreeSet::from_iter(remaining.map(|record| record.id));
    let groups = active.iter().flat_map(|earlier| &earlier.groups);
    let groups = groups.filter(|group| match group.is_active() {
        true => group.disks.is_disjoint(&untaken),
        false => group.disks.is_disjoint(&remaining),
    });
    let entry = FailoverEntry {
        groups: groups.cloned().collect(),
        ..new_entry(cluster, terms)
    };
    let how = if entry.is_automatic {
        ", since it is silent"
    } else {
        ""
    };
    let update = cluster.new_update().replace(host, earlier, &entry);
    Ok(update.note(format!("{host} is to be failed over{how}")))
}

/// Whether an earlier order is still dealing with `group`. One that only waits does not, if the VM has a disk or an
/// attachment on the host again.
fn is_taken(cluster: &Cluster, group: &Group) -> bool {
    let (host, earlier) = (group.host, cluster.catalog.failovers.get(group.host));
    let is_back =
        (group.disks.iter()).any(|it| it.owner.host == *host || it.attachments.on(host).is_some());
    let mut taken = (group.disks.iter()).filter_map(|record| earlier?.group_of(record.id));
    taken.any(|it| stages::is_at_work(cluster, it) || (it.is_active() && !is_back))
}

/// Whether `host` is to be failed over now, by controllers that do so after `limit` seconds of silence.
///
/// The count starts afresh after automatic failovers were held back, because hosts that were cut off do
/// not all report again in the same instant. An order that leaves work behind is repeated after `limit`.
pub fn is_due(cluster: &Cluster, host: &HostName, limit: Seconds) -> bool {
    let soft = &cluster.fleet.failovers;
    let earlier = cluster.catalog.failovers.get(host);
    let is_promotable = |group: &Group| {
        let mut disks = group.disks.iter();
        !is_taken(cluster, group)
            && disks.all(|record| obstacle(cluster, group, record, true).is_none())
    };
    cluster.seconds_silent(host) >= limit
        && cluster.now - soft.held_back_at.max(soft.seen_at(host)) >= limit
        && earlier.is_none_or(|earlier| earlier.choosing_in.is_none())
        && groups(cluster, host).iter().any(is_promotable)
}

/// The next step of the failover of `host`, if there is one now.
pub fn step(cluster: &Cluster, host: &HostName) -> Option<RegistryUpdate> {
    let soft = &cluster.fleet.failovers;
    let read = (cluster.catalog.failovers.get(host)).filter(|it| soft.has_seen(host, it.id))?;
    let mut entry = read.value.clone();
    let is_needless = entry.is_automatic && cluster.is_up(host);
    let mut updates = Vec::new();
    let mut room = DISKS_PER_STEP_MAX;
    let mut has_restarted = false;
    for group in entry.groups.iter_mut().filter(|group| group.is_active()) {
        let Some(room_left) = room.checked_sub(group.disks.len()) else {
            continue;
        };
        let Some((stage, changes)) = stages::advance(cluster, host, group, is_needless) else {
            continue;
        };
        if stage == FailoverStage::Done && restart::is_undecided(cluster, host, group) {
            continue;
        } else if stage == FailoverStage::Done && restart::is_due(cluster, host, group) {
            // Each choice of a host must see the memory that was promised by the one before.
            let Some(restart) = restart::decide(cluster, host, group).filter(|_| !has_restarted)
            else {
                continue;
            };
            group.restart = Some(restart.map(|(to, update)| {
                updates.push(update);
                to
            }));
            has_restarted = true;
        }
        group.stage = stage;
        updates.extend(changes);
        room = room_left;
    }

    let is_held_back = entry.is_automatic && soft.held_back.is_some();
    let is_current = entry.choosing_in == Some(cluster.catalog.mark().generation);
    let mut has_more = false;
    if is_current && !is_needless && !is_held_back {
        for group in groups(cluster, host) {
            if (group.disks.iter()).any(|record| read.group_of(record.id).is_some()) {
                continue;
            }
            let (begun, changes) = match choose(cluster, &group, &entry, soft.seen_at(host)) {
                Choice::Refuse => continue,
                Choice::Accept if group.disks.len() <= room => stages::begin(cluster, &group),
                Choice::AcceptLoss if group.disks.len() <= room => {
                    loss::begin(cluster, &group, soft.seen_at(host))
                }
                Choice::Accept | Choice::AcceptLoss | Choice::Undecided => {
                    has_more = true;
                    continue;
                }
            };
            room -= group.disks.len();
            entry.groups.push(begun);
            updates.extend(changes);
        }
    }
    if !has_more {
        entry.choosing_in = None;
    }
    (entry != read.value).then(|| {
        let update = cluster.new_update().replace(host, Some(read), &entry);
        updates.into_iter().fold(update, RegistryUpdate::and)
    })
}
