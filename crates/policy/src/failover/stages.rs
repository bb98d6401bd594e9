//! Takes one unit of a failover from each stage to the next. The parent module describes the stages.

use std::collections::BTreeMap;

use tidewater_api::MoveState;
use tidewater_cluster::store::{FailoverGroup, FailoverStage, RegistryUpdate};
use tidewater_cluster::{ApiResult, Cluster};
use tidewater_ownership::{Change, DiskRecord, HostName, Move};

use super::choice::Plan;
use super::together::Crew;
use super::units::Unit;
use crate::disks::revise_within;
use crate::facts::moves;
use crate::reverts;
use crate::standbys::{check_failover, start_promotion, withdraw_for_failover};

/// A hold is released only on a report of the standby that is this recent. The host of a held
/// promotion reports twenty times a second, so this is time for four reports.
const STANDBY_REPORT_SECONDS: f64 = 0.2;

/// What has become of a crew.
#[derive(Debug)]
pub(super) enum Progress {
    /// All of its groups go to this stage, with this update.
    Next(FailoverStage, RegistryUpdate),
    /// Its disks are served, and their guests fenced.
    Served,
}

/// The entries of a `unit` that has been accepted, with no disk's fate in them yet.
pub(super) fn begun(unit: &Unit, stage: &FailoverStage) -> Vec<FailoverGroup> {
    let groups = unit.groups.iter().map(|group| FailoverGroup {
        vm: group.vm.cloned(),
        disks: unit.disks.iter().map(|record| record.id).collect(),
        promotions: Default::default(),
        losses: Default::default(),
        restart: None,
        attached: group.attached().map(|record| record.id).collect(),
        stage: stage.clone(),
    });
    groups.collect()
}

/// Plans the promotions of a unit that loses no write.
pub(super) fn begin(cluster: &Cluster, unit: &Unit) -> ApiResult<Plan> {
    let promotions = unit.owned().count();
    let has_guest = unit.groups.iter().any(|it| it.attached().next().is_some());
    let held = promotions > 1 || (promotions == 1 && has_guest);
    let stage = match held {
        true => FailoverStage::Preparing,
        false => FailoverStage::Promoting,
    };
    let (mut update, mut started, mut blocked) = (cluster.new_update(), BTreeMap::new(), None);
    for record in &unit.disks {
        let (mut changes, mut next_owner) = (Vec::new(), &record.owner);
        if let Some(standby) = record.standby.as_ref().filter(|_| unit.owns(record)) {
            let id;
            (changes, id) = start_promotion(record, &standby.location, held, withdraw_for_failover);
            started.insert(record.id, id);
            next_owner = &standby.location;
        }
        changes.extend(fences(record, unit.hosts()).filter(|_| !held));
        update = revise_within(cluster, update, record, &changes, None)?;
        blocked = blocked.or_else(|| reverts::why_stuck_on(cluster, record, next_owner));
    }
    let mut groups = begun(unit, &stage);
    for (begun, group) in groups.iter_mut().zip(&unit.groups) {
        let own = group
            .owned()
            .filter_map(|it| Some((it.id, *started.get(&it.id)?)));
        begun.promotions = own.collect();
    }
    Ok(Plan {
        groups,
        update,
        blocked,
    })
}

/// Returns how far the crew has got, or `None` if it must wait.
pub(super) fn advance(cluster: &Cluster, crew: &Crew) -> Option<Progress> {
    let records = Vec::from_iter(cluster.catalog.records(crew.disks).filter(|it| !it.deleted));
    if !records.iter().all(|it| cluster.catalog.is_settled(it)) {
        return None;
    }
    let groups = || crew.members.iter().map(|(_, group)| *group);
    let job_of = |record: &DiskRecord| groups().find_map(|it| promotion(it, record)).cloned();
    let under_way = Vec::from_iter(records.iter().filter_map(|it| Some((it, job_of(it)?))));
    let failure = (crew.members.iter()).find_map(|(host, group)| {
        records
            .iter()
            .find_map(|it| failure(cluster, host, group, it))
    });
    let fail = |why: String, is_ended: fn(&Move) -> bool| {
        let abort = |it: &DiskRecord| {
            Vec::from_iter(job_of(it).filter(is_ended).map(|job| Change::Abort(job.id)))
        };
        let update = change_each(cluster, crew, abort, Some(&why)).ok()?;
        Some(Progress::Next(FailoverStage::Failed(why), update))
    };
    if crew.is_preparing {
        let is_back = |host: &&HostName| {
            cluster.is_up(host)
                && (cluster.catalog.failovers.get(*host)).is_some_and(|it| it.is_automatic)
        };
        let returned =
            || (crew.hosts().find(is_back)).map(|host| format!("{host} has reported again"));
        // A held promotion does not complete, so this stage is from before a restore of the registry.
        let ended =
            || (under_way.is_empty()).then(|| "its promotions have ended without it".to_owned());
        if let Some(why) = failure.or_else(returned).or_else(ended) {
            return fail(why, |job| job.held);
        }
        if !(under_way.iter()).all(|(record, job)| is_prepared(cluster, record, job)) {
            return None;
        }
        let release = |record: &DiskRecord| {
            let release = job_of(record).map(|job| Change::ReleaseHold(job.id));
            Vec::from_iter(release.into_iter().chain(fences(record, crew.hosts())))
        };
        let update = change_each(cluster, crew, release, None).ok()?;
        return Some(Progress::Next(FailoverStage::Promoting, update));
    }
    if !under_way.is_empty() {
        // The standbys win their disks all together, so the others would wait for the failed one in vain.
        let has_moved = |(host, group): &(&HostName, &FailoverGroup)| {
            (records.iter())
                .any(|it| group.promotions.contains_key(&it.id) && it.owner.host != **host)
        };
        return fail(
            failure.filter(|_| !crew.members.iter().any(has_moved))?,
            |_| true,
        );
    }
    if let Some(why) = failure {
        return Some(Progress::Next(
            FailoverStage::Failed(why),
            cluster.new_update(),
        ));
    }
    let mut unready =
        (records.iter()).filter(|it| groups().any(|group| is_awaited(cluster, group, it)));
    unready.next().is_none().then_some(Progress::Served)
}

/// Whether the group cannot be done, because no guest can use the disk yet, or the old one still can.
pub(crate) fn is_awaited(cluster: &Cluster, group: &FailoverGroup, record: &DiskRecord) -> bool {
    let is_ready = cluster.is_serving(record)
        && cluster.are_fences_enforced(record)
        && record.attachments.reverting().is_none();
    // A disk that has been taken out of the VM no longer keeps it down.
    !is_ready && !record.deleted && (group.vm.is_none() || record.vm == group.vm)
}

/// Whether the group is still promoting or has yet to fence. After that it only waits for its disks to be served, which
/// may never happen, and so it must not keep a later failover from them.
pub(super) fn is_at_work(cluster: &Cluster, group: &FailoverGroup) -> bool {
    let mut records = cluster.catalog.records(&group.disks);
    let may_be_promoted =
        |it: &DiskRecord| promotion(group, it).is_some() || !cluster.catalog.is_settled(it);
    group.stage == FailoverStage::Preparing
        || (group.is_active() && records.any(|it| may_be_promoted(it)))
}

/// The changes that fence the disk's guests on `hosts`.
pub(super) fn fences<'a>(
    record: &DiskRecord,
    hosts: impl Iterator<Item = &'a HostName>,
) -> impl Iterator<Item = Change> {
    let attached = hosts.filter(|host| record.attachments.on(host).is_some());
    attached.map(|host| Change::Fence(host.clone()))
}

/// The promotion that `group` has started for the disk, unless it has ended.
fn promotion<'a>(group: &FailoverGroup, record: &'a DiskRecord) -> Option<&'a Move> {
    let id = group.promotions.get(&record.id)?;
    record.moving.as_ref().filter(|job| job.id == *id)
}

/// Says why the disk's promotion has ended, if it has left the disk on `host`.
fn failure(
    cluster: &Cluster,
    host: &HostName,
    group: &FailoverGroup,
    record: &DiskRecord,
) -> Option<String> {
    let id = group.promotions.get(&record.id)?;
    if record.owner.host != *host || promotion(group, record).is_some() {
        return None;
    }
    let ending = cluster
        .catalog
        .moves
        .get(id)
        .and_then(|it| it.ending.as_ref());
    let cause = ending.and_then(|ending| ending.error.as_ref());
    let cause = cause.map(|cause| format!(" ({cause})")).unwrap_or_default();
    Some(format!(
        "the promotion of {} was aborted{cause}",
        record.name
    ))
}

/// Whether nothing but its hold keeps the promotion from completing. Either the standby has fenced the
/// owner and is fit to take over, or an owner that is alive is ready to hand over. In both cases the
/// standby must be alive now, which the owner would be slow to notice.
fn is_prepared(cluster: &Cluster, record: &DiskRecord, job: &Move) -> bool {
    let has_fenced = (cluster.copy_report(&job.to)).is_some_and(|standby| {
        standby.epochs.fence > record.epoch
            && standby.fault().is_none_or(|(kind, _)| kind.is_damage())
    });
    let is_alive = (cluster.host_status(&job.to.host))
        .is_some_and(|status| cluster.now - status.received < STANDBY_REPORT_SECONDS);
    let is_ready = (has_fenced && check_failover(cluster, record).is_ok())
        || moves::move_state(cluster, record, job) == MoveState::Ready;
    !job.held || (is_ready && is_alive)
}

/// One update that makes the `changes` to every disk of `crew`, and holds only if none of them has
/// changed meanwhile.
fn change_each(
    cluster: &Cluster,
    crew: &Crew,
    changes: impl Fn(&DiskRecord) -> Vec<Change>,
    reason: Option<&str>,
) -> ApiResult<RegistryUpdate> {
    let mut records = cluster.catalog.records(crew.disks).filter(|it| !it.deleted);
    records.try_fold(cluster.new_update(), |update, record| {
        revise_within(cluster, update, record, &changes(record), reason)
    })
}
