//! Takes one group of a failover from each stage to the next. The parent module describes the stages.

use tidewater_api::MoveState;
use tidewater_cluster::store::{FailoverGroup, FailoverStage, RegistryUpdate};
use tidewater_cluster::{ApiResult, Cluster};
use tidewater_ownership::{Change, DiskRecord, HostName, Move};

use super::choice::Group;
use crate::disks::revise_within;
use crate::facts::moves;
use crate::standbys::{check_failover, start_promotion, withdraw_for_failover};

/// A hold is released only on a report of the standby that is this recent. The host of a held
/// promotion reports twenty times a second, so this is time for four reports.
const STANDBY_REPORT_SECONDS: f64 = 0.2;

/// The entry of a `group` that has been accepted, with no disk's fate in it yet.
pub(super) fn begun(group: &Group, stage: FailoverStage) -> FailoverGroup {
    FailoverGroup {
        vm: group.vm.cloned(),
        disks: group.disks.iter().map(|record| record.id).collect(),
        promotions: Default::default(),
        losses: Default::default(),
        restart: None,
        attached: group.attached().map(|record| record.id).collect(),
        stage,
    }
}

/// Starts the promotions of a group that has been accepted. The update is `None` if they were refused
/// after all, and the group's stage then says why.
pub(super) fn begin(cluster: &Cluster, group: &Group) -> (FailoverGroup, Option<RegistryUpdate>) {
    let promotions = group.owned().count();
    let held = promotions > 1 || (promotions == 1 && group.attached().next().is_some());
    let stage = match held {
        true => FailoverStage::Preparing,
        false => FailoverStage::Promoting,
    };
    let mut begun = begun(group, stage);
    let mut update = Ok(cluster.new_update());
    for record in &group.disks {
        let mut changes = Vec::new();
        if let Some(standby) =
            (record.standby.as_ref()).filter(|_| record.owner.host == *group.host)
        {
            let id;
            (changes, id) = start_promotion(record, &standby.location, held, withdraw_for_failover);
            begun.promotions.insert(record.id, id);
        }
        changes.extend(fence(record, group.host).filter(|_| !held));
        update = update.and_then(|update| revise_within(cluster, update, record, &changes, None));
    }
    if let Err(why) = &update {
        begun.stage = FailoverStage::Failed(why.to_string());
    }
    (begun, update.ok())
}

/// Returns the group's next stage and the update that goes with it, or `None` if the group must wait.
/// `is_needless` says that the failover is automatic, and that its host has come back.
pub(super) fn advance(
    cluster: &Cluster,
    host: &HostName,
    group: &FailoverGroup,
    is_needless: bool,
) -> Option<(FailoverStage, Option<RegistryUpdate>)> {
    let records = Vec::from_iter(
        cluster
            .catalog
            .records(&group.disks)
            .filter(|it| !it.deleted),
    );
    if !records
        .iter()
        .all(|record| cluster.catalog.is_settled(record))
    {
        return None;
    }
    let mut under_way =
        (records.iter()).filter_map(|record| Some((record, promotion(group, record)?)));
    let failure = records
        .iter()
        .find_map(|record| failure(cluster, host, group, record));
    if group.stage == FailoverStage::Preparing {
        let returned = || is_needless.then(|| format!("{host} has reported again"));
        // A held promotion does not complete, so this stage is from before a restore of the registry.
        let has_ended = under_way.clone().next().is_none();
        let ended = || has_ended.then(|| "its promotions have ended without it".to_owned());
        if let Some(why) = failure.or_else(returned).or_else(ended) {
            let abort = |record: &DiskRecord| {
                let job = promotion(group, record).filter(|job| job.held);
                Vec::from_iter(job.map(|job| Change::Abort(job.id)))
            };
            let update = change_each(cluster, group, abort, Some(&why)).ok()?;
            return Some((FailoverStage::Failed(why), Some(update)));
        }
        if !under_way.all(|(record, job)| is_prepared(cluster, record, job)) {
            return None;
        }
        let release = |record: &DiskRecord| {
            let release = promotion(group, record).map(|job| Change::ReleaseHold(job.id));
            Vec::from_iter(release.into_iter().chain(fence(record, host)))
        };
        let update = change_each(cluster, group, release, None).ok()?;
        return Some((FailoverStage::Promoting, Some(update)));
    }
    if under_way.next().is_some() {
        // The standbys win their disks all together, so the others would wait for the failed one in vain.
        let mut promoted = records
            .iter()
            .filter(|it| group.promotions.contains_key(&it.id));
        let why = failure.filter(|_| promoted.all(|record| record.owner.host == *host))?;
        let abort =
            |it: &DiskRecord| Vec::from_iter(promotion(group, it).map(|job| Change::Abort(job.id)));
        let update = change_each(cluster, group, abort, Some(&why)).ok()?;
        return Some((FailoverStage::Failed(why), Some(update)));
    }
    if let Some(why) = failure {
        return Some((FailoverStage::Failed(why), None));
    }
    let is_ready =
        |record: &DiskRecord| cluster.is_serving(record) && cluster.are_fences_enforced(record);
    // A disk that has been taken out of the VM no longer keeps it down.
    let mut needed = records
        .iter()
        .filter(|it| group.vm.is_none() || it.vm == group.vm);
    (needed.all(|record| is_ready(record))).then_some((FailoverStage::Done, None))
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

/// The change that fences the guest on `host`, if the disk has one there.
pub(super) fn fence(record: &DiskRecord, host: &HostName) -> Option<Change> {
    (record.attachments.on(host)).map(|_| Change::Fence(host.clone()))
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

/// One update that makes the `changes` to every disk of `group`, and holds only if none of them has
/// changed meanwhile.
fn change_each(
    cluster: &Cluster,
    group: &FailoverGroup,
    changes: impl Fn(&DiskRecord) -> Vec<Change>,
    reason: Option<&str>,
) -> ApiResult<RegistryUpdate> {
    let mut records = cluster
        .catalog
        .records(&group.disks)
        .filter(|it| !it.deleted);
    records.try_fold(cluster.new_update(), |update, record| {
        revise_within(cluster, update, record, &changes(record), reason)
    })
}
