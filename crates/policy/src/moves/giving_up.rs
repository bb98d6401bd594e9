//! Says when a move cannot complete, and has to end.

use tidewater_api::agent::FaultKind;
use tidewater_cluster::Cluster;
use tidewater_ownership::{DiskRecord, HandoffAbort, Move, Refusal};

use crate::facts::moves::{out_of_touch_seconds, source_problem};
use crate::facts::standbys;

/// A promotion that has come no closer to its handoff for this long is aborted, because an operator
/// is waiting for it. The value is a judgement, and was not measured.
const PROMOTION_STALL_SECONDS: f64 = 30.0;

/// Why a promotion that may fail over cannot complete, if it cannot.
pub(crate) fn why_promotion_fails(
    cluster: &Cluster,
    record: &DiskRecord,
    job: &Move,
) -> Option<String> {
    job.may_fail_over.then_some(())?;
    let advanced = cluster
        .fleet
        .progress
        .get(&job.id)?
        .advanced
        .max(cluster.fleet.listening_since);
    // A roll call makes a disk wait if its owner is lost and its standby is in doubt.
    let is_unfit = record.in_sync().is_none() || cluster.waiting(record).is_some();
    let unreached_by = (cluster.move_report(record, job))
        .and_then(|report| report.unreached_by.clone())
        .filter(|_| !cluster.is_owner_lost(record));
    if cluster.is_owner_lost(record) && is_unfit {
        let owner = &record.owner.host;
        Some(format!(
            "{owner} does not serve it, and the standby may lack flushed writes"
        ))
    } else if cluster.is_owner_lost(record) && record.differs(job.to.copy) {
        Some(Refusal::Differs(job.to.host.clone()).to_string())
    } else if cluster.is_known_down(&job.to.host) {
        Some(format!("{} went down", job.to.host))
    } else if let Some(host) = unreached_by {
        // The standby would otherwise take the disk alone, and the guest would hang.
        Some(HandoffAbort::Unreached(host).to_string())
    } else if cluster.now - advanced >= PROMOTION_STALL_SECONDS {
        let error = standbys::standby_error(cluster, record, &job.to);
        let cause = error.map(|error| format!(" ({error})")).unwrap_or_default();
        Some(format!(
            "the handoff made no progress for {PROMOTION_STALL_SECONDS} s{cause}"
        ))
    } else {
        None
    }
}

/// Why the move gives up, if its destination has lost its image, or it has been without contact for its `--give-up` time.
pub(crate) fn why_fail(cluster: &Cluster, record: &DiskRecord, job: &Move) -> Option<String> {
    // Without its destination the owner would stop waiting, and only an operator may decide that.
    // The wait of an owner in doubt is shown only after some seconds, but it begins at once.
    let owner = cluster.copy_report(&record.owner);
    let is_in_doubt = cluster.is_up(&record.owner.host) && owner.is_some_and(|own| own.is_in_doubt);
    if is_in_doubt || cluster.waiting(record).is_some() {
        return None;
    }
    let fault = cluster
        .copy_report(&job.to)
        .and_then(|copy| copy.fault_kind);
    if fault == Some(FaultKind::DeletedImage) && !job.may_fail_over {
        let to = &job.to.host;
        return Some(format!(
            "the image of its copy on {to} was deleted or replaced"
        ));
    }
    let seconds = job.give_up_seconds;
    if out_of_touch_seconds(cluster, record, job) < seconds.max(1) as f64 {
        return None;
    }
    let from = &record.owner.host;
    let to = &job.to.host;
    let error = cluster
        .move_report(record, job)
        .and_then(|report| report.error.clone())
        .or_else(|| Some(source_problem(cluster, record)?.to_string()));
    let cause = error.map(|error| format!(" ({error})")).unwrap_or_default();
    let are_up = cluster.is_up(from) && cluster.is_up(to);
    if are_up && (cluster.move_report(record, job)).is_some_and(|it| it.has_drive_error()) {
        return Some(format!(
            "gave up after {seconds} s without progress, because of a drive's error on {from} or {to}{cause}"
        ));
    }
    Some(format!(
        "gave up after {seconds} s without contact between {from} and {to}{cause}"
    ))
}
