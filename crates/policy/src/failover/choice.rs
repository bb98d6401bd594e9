//! Decides whether a unit is failed over, and how. Every failover and every dry run asks [`decide`].
//!
//! Invariant: one decision covers all of a VM's disks and all the lost hosts. It gives a plan for every disk, or changes none.

use tidewater_cluster::fleet::{Seconds, UP_SECONDS};
use tidewater_cluster::store::{FailoverGroup, RegistryUpdate};
use tidewater_cluster::{Cluster, Flaw, flaws};
use tidewater_ownership::{DiskRecord, HostName};

use super::forced::{self, Fitness};
use super::lost::Terms;
use super::units::Unit;
use super::{DISKS_PER_STEP_MAX, loss, stages};
use crate::facts::standbys;
use crate::standbys::{
    OWNER_TIMEOUT, PromotionObstacle, check_failover, check_promotion, unsent_snapshot,
};

/// How long a unit may wait for reports. By then a silent host is known to be down, and a roll call has
/// said what it waits for.
const UNDECIDED_SECONDS_MAX: Seconds = 2.0 * UP_SECONDS;
/// What a plan leaves free in its transaction, for the order's entries and for what later steps add. It is a judgement.
const SPARE_BYTES: usize = 128 << 10;

/// Why one disk keeps its unit from failing over without loss.
#[derive(Debug)]
pub(crate) enum Obstacle {
    /// The disk's standby cannot take it without its owner.
    Standby(PromotionObstacle),
    /// The disk's standby is on this host, which is given up too.
    StandbyLost(HostName),
    /// The disk's owner is on a host that is down, and that has not been given up.
    OwnerDown,
    /// The disk's host is up, and has lost its copy.
    OwnerLost,
    /// A roll call has made the disk wait.
    Waiting,
    /// The registry has started cold, and no owner has confirmed that the standby is still in sync. Only
    /// an operator may rely on such a record.
    Unconfirmed,
    /// The unit is too large for one transaction.
    TooManyDisks,
}

/// What an order does about one unit.
#[derive(Debug)]
pub(crate) enum Decision {
    Accept(Plan),
    /// Some report has yet to arrive.
    Undecided,
    /// This has the reason, unless that is some disk's [`obstacle`].
    Refuse(Option<String>),
}

/// The first step of a unit's failover.
#[derive(Debug)]
pub(crate) struct Plan {
    /// What each host's entry is to say, in the order of the unit's groups.
    pub groups: Vec<FailoverGroup>,
    /// The changes of the disks' records.
    pub update: RegistryUpdate,
    /// Why guests will be kept out of a disk all the same, if they will.
    pub blocked: Option<String>,
}

/// What speaks for one way to fail a disk over. That of a unit is the greatest of its disks'.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Choice {
    Accept,
    Undecided,
    Refuse,
}

/// Decides about `unit`. It changes nothing, but may have standbys examined.
pub(crate) fn decide(cluster: &Cluster, unit: &Unit) -> Decision {
    let waited = cluster.now - unit.lost.asked_at;
    let undecided = |seconds_max, why: Option<&str>| match waited > seconds_max {
        true => Decision::Refuse(why.map(str::to_owned)),
        false => Decision::Undecided,
    };
    if unit.groups[1..].iter().any(|it| it.is_busy(cluster)) {
        let why = "the failover of another host is still at work on its VM";
        return undecided(UNDECIDED_SECONDS_MAX, Some(why));
    }
    let worst = |choose: fn(&Cluster, &Unit, &DiskRecord) -> Choice| {
        let choices = unit.members().map(|record| choose(cluster, unit, record));
        choices.max().expect("a unit has a disk")
    };
    let (choice, is_lossy) = match (worst(choose_lossless), unit.lost.terms) {
        (Choice::Refuse, Terms::Losing(_)) => (worst(choose_lossy), true),
        (choice, _) => (choice, false),
    };
    let plan = match choice {
        Choice::Refuse => return Decision::Refuse(None),
        Choice::Undecided => return undecided(UNDECIDED_SECONDS_MAX, None),
        Choice::Accept if !is_lossy => stages::begin(cluster, unit),
        Choice::Accept => {
            let standbys = unit
                .owned()
                .filter_map(|it| Some((it, &it.standby.as_ref()?.location)));
            match standbys
                .map(|(it, at)| forced::fitness(cluster, it, at))
                .max()
            {
                Some(Fitness::Unfit(why)) => return Decision::Refuse(Some(why)),
                Some(Fitness::Unknown(_)) => return Decision::Undecided,
                Some(Fitness::Fit) | None => loss::begin(cluster, unit),
            }
        }
    };
    match plan {
        Ok(Plan { update, .. }) if !update.has_room_for(unit.groups.len(), SPARE_BYTES) => {
            Decision::Refuse(Some(
                "the records of its VM's disks are too large for one transaction. Delete some of their snapshots, or \
                 run `tidewater standby promote` for each disk"
                    .to_owned(),
            ))
        }
        Ok(plan) => match plan.update.why_held_back() {
            Some(why) => undecided(2.0 * UNDECIDED_SECONDS_MAX, Some(why)),
            None => Decision::Accept(plan),
        },
        Err(why) => Decision::Refuse(Some(why.to_string())),
    }
}

/// Why `record`, which is one of the unit's members, keeps it from being failed over without loss if its hosts are dead.
pub(crate) fn obstacle(cluster: &Cluster, unit: &Unit, record: &DiskRecord) -> Option<Obstacle> {
    let (is_owned, is_settled) = (unit.owns(record), cluster.catalog.is_settled(record));
    if !unit.disks.iter().any(|it| it.id == record.id) {
        left_behind(cluster, unit, record)
    } else if unit.disks.len() > DISKS_PER_STEP_MAX {
        Some(Obstacle::TooManyDisks)
    } else if cluster.waiting(record).is_some() && (is_owned || !is_settled) {
        Some(Obstacle::Waiting)
    } else if !is_settled {
        Some(Obstacle::Standby(PromotionObstacle::Unsettled))
    } else if !is_owned {
        left_behind(cluster, unit, record)
    } else if let Some(obstacle) = standbys_host(cluster, unit, record) {
        Some(obstacle)
    } else if let Err(obstacle) = check_failover(cluster, record) {
        Some(Obstacle::Standby(obstacle))
    } else if let Some(name) = unsent_snapshot(cluster, record)
        && cluster.has_reported_since(&record.owner.host, unit.lost.asked_at)
    {
        Some(Obstacle::Standby(PromotionObstacle::LacksSnapshot(
            name.clone(),
        )))
    } else {
        let terms = unit.lost.terms_of(cluster, &record.owner.host);
        (terms == Some(Terms::Automatic) && record.provisional.is_some())
            .then_some(Obstacle::Unconfirmed)
    }
}

/// What speaks against promoting the unit's disks without `record`, whose host has not been given up. The VM could not start,
/// and a protected one would lose its common point.
fn left_behind(cluster: &Cluster, unit: &Unit, record: &DiskRecord) -> Option<Obstacle> {
    unit.owned().next()?;
    flaws(cluster, record, &record.owner).find_map(|flaw| match flaw {
        Flaw::Down => Some(Obstacle::OwnerDown),
        // A standby that is in sync has that copy rebuilt.
        Flaw::Lost | Flaw::WrittenOff if record.in_sync().is_none() => Some(Obstacle::OwnerLost),
        _ => None,
    })
}

/// Why the host of the disk's standby may not be given a disk, although it is up.
pub(super) fn standbys_host(
    cluster: &Cluster,
    unit: &Unit,
    record: &DiskRecord,
) -> Option<Obstacle> {
    let host = Some(&record.standby.as_ref()?.location.host).filter(|it| cluster.is_up(it))?;
    if unit.lost.includes(cluster, host) {
        return Some(Obstacle::StandbyLost(host.clone()));
    }
    let patching = || Obstacle::Standby(PromotionObstacle::Patching(host.clone()));
    cluster.catalog.rollouts.expects_reboot(host).then(patching)
}

/// Whether the host that is to serve the disk may have died together with the lost ones, and so only seems to be up.
fn awaits_next_owner(cluster: &Cluster, unit: &Unit, record: &DiskRecord) -> bool {
    let next_owner = match unit.owns(record) {
        true => record.standby.as_ref().map(|it| &it.location),
        false => unit.owned().next().map(|_| &record.owner),
    };
    next_owner.is_some_and(|at| unit.lost.awaits(cluster, &at.host))
}

fn choose_lossless(cluster: &Cluster, unit: &Unit, record: &DiskRecord) -> Choice {
    if awaits_next_owner(cluster, unit, record) {
        return Choice::Undecided;
    }
    let (host, asked_at) = (&record.owner.host, unit.lost.asked_at);
    let is_manual = unit.lost.terms_of(cluster, host) > Some(Terms::Automatic);
    match (obstacle(cluster, unit, record), &record.standby) {
        (None, _)
            if unit.owns(record)
                && unsent_snapshot(cluster, record).is_some()
                && cluster.now - asked_at < OWNER_TIMEOUT.as_secs_f64() =>
        {
            Choice::Undecided
        }
        (None, _) => Choice::Accept,
        (Some(Obstacle::Standby(PromotionObstacle::Unsettled)), _) => Choice::Undecided,
        // An owner that is alive hands over all that its standby lacks.
        (Some(Obstacle::Standby(_)), Some(standby)) if is_manual && cluster.is_serving(record) => {
            if cluster.has_reported_since(host, asked_at) {
                let can_hand_over = standbys::is_caught_up(cluster, record, &standby.location)
                    && check_promotion(cluster, record, true).is_ok();
                if can_hand_over {
                    Choice::Accept
                } else {
                    Choice::Refuse
                }
            } else if cluster.now - asked_at < OWNER_TIMEOUT.as_secs_f64() {
                Choice::Undecided
            } else {
                Choice::Refuse
            }
        }
        (Some(_), _) => Choice::Refuse,
    }
}

/// Whether a report may yet change what the unit's disks would lose.
pub(super) fn awaits_estimates(cluster: &Cluster, unit: &Unit) -> bool {
    cluster.now - unit.lost.asked_at <= UNDECIDED_SECONDS_MAX
        && unit.owned().any(|it| awaits_estimate(cluster, unit, it))
}

fn awaits_estimate(cluster: &Cluster, unit: &Unit, record: &DiskRecord) -> bool {
    awaits_next_owner(cluster, unit, record) || unit.lost.awaits(cluster, &record.owner.host)
}

fn choose_lossy(cluster: &Cluster, unit: &Unit, record: &DiskRecord) -> Choice {
    let is_acceptable = match obstacle(cluster, unit, record) {
        _ if awaits_estimate(cluster, unit, record) => return Choice::Undecided,
        Some(Obstacle::TooManyDisks) => false,
        obstacle if !unit.owns(record) => obstacle.is_none(),
        _ => loss::estimate(cluster, unit, record).is_ok_and(|it| {
            unit.lost.terms_of(cluster, &record.owner.host) >= Some(Terms::Losing(it.seconds))
        }),
    };
    match is_acceptable {
        true => Choice::Accept,
        false => Choice::Refuse,
    }
}
