//! Moves as operators see them.

use tidewater_api::{Move, MoveState};
use tidewater_cluster::Cluster;
use tidewater_cluster::fleet::Seconds;
use tidewater_cluster::store::MoveEntry;
use tidewater_ownership::{self as ownership, DiskRecord};
use tidewater_planner::Wait;

use super::comparison;
use crate::facts::bottleneck::{self, is_crowded_out};
use crate::facts::moves;

/// A shorter silence is not shown. A new stream that waits for the link counts as silent for its
/// first 1.5 s, so this must be longer than that.
const NO_CONTACT_SECONDS: Seconds = 2.0;

/// A move as the API shows it, whether it is under way or has ended.
pub fn show_move(cluster: &Cluster, entry: &MoveEntry) -> Move {
    let under_way = cluster.under_way(entry);
    let job = under_way.map_or(&entry.job, |(_, job)| job);
    let move_stats = moves::move_stats(cluster, entry);
    let ending = entry.ending.as_ref();
    let mut shown = Move {
        id: job.id,
        disk: entry.name.clone(),
        from: entry.from.clone(),
        to: job.to.host.clone(),
        state: ending.map_or(MoveState::Failed, |ending| ending.state),
        passes: move_stats.passes,
        bytes_sent: move_stats.bytes_sent,
        bytes_remaining: 0,
        is_unheard: moves::is_unheard(cluster, entry),
        pause_ms: move_stats.pause_micros as f64 / 1000.0,
        error: ending.and_then(|ending| ending.error.clone()),
        held: job.held,
        background: job.background,
        limit_bytes_per_second: job.limit_bytes_per_second,
        copy_bytes_per_second: 0,
        dirty_bytes_per_second: 0,
        throttled: 0.0,
        seconds_left: None,
        waiting: None,
        limited_by: None,
        vm: entry.vm.clone(),
        evacuation: job.evacuation.clone(),
        started_at: entry.started_at,
        ended_at: ending.map(|ending| ending.at),
        dirty_map: Vec::new(),
    };
    let Some((record, job)) = under_way else {
        return shown;
    };
    shown.state = moves::move_state(cluster, record, job);
    shown.bytes_remaining = moves::bytes_remaining(cluster, record, job);
    if cluster.copy_report(&record.owner).is_none() {
        (shown.bytes_remaining, shown.is_unheard) = (record.size_bytes, true);
    }
    shown.limited_by = bottleneck::bottleneck(cluster, record, job);
    shown.waiting = why_waiting(cluster, record, job, shown.state);
    if let Some(report) = cluster.move_report(record, job) {
        let pace = moves::pace(cluster, record, job);
        shown.seconds_left = pace.map(|pace| report.bytes_remaining as f64 / pace);
        shown.copy_bytes_per_second = report.copy_bytes_per_second;
        shown.dirty_bytes_per_second = report.dirty_bytes_per_second;
        shown.throttled = report.throttled;
        shown.error.clone_from(&report.error);
    }
    shown
}

/// Why the move is not advancing at full speed, in words for the operator.
fn why_waiting(
    cluster: &Cluster,
    record: &DiskRecord,
    job: &ownership::Move,
    state: MoveState,
) -> Option<String> {
    let silent_seconds = moves::silent_seconds(cluster, record, job);
    if let Some(problem) = moves::source_problem(cluster, record).filter(|_| cluster.leading) {
        Some(problem.to_string())
    } else if moves::is_waiting_for_room(cluster, record, job) {
        Some("a drive is full, and the move carries on once that has room".to_owned())
    } else if cluster.leading && silent_seconds >= NO_CONTACT_SECONDS {
        let (from, to) = (&record.owner.host, &job.to.host);
        let silence = format!("no contact with {to} for {silent_seconds:.0} s");
        Some(match moves::awaits_source(cluster, record, job) {
            true => format!("{silence}, because {from} has not taken up the move"),
            false => silence,
        })
    } else if record.queued_promotion().is_some() {
        Some(why_promotion_waits(cluster, record, job))
    } else if job.background && moves::is_copied(cluster, record, job) {
        let waiting = cluster.fleet.waiting.get(&record.id).map(Wait::to_string);
        waiting.or_else(|| Some("copied, and kept near until its evacuation starts".to_owned()))
    } else if cluster
        .move_report(record, job)
        .is_some_and(|report| report.is_yielding)
    {
        let from = &record.owner.host;
        Some(format!(
            "copying is slowed for guests that wait on the disk of {from}"
        ))
    } else if state == MoveState::Copying && is_crowded_out(cluster, record, job) {
        Some(format!(
            "other moves have the link of {} first",
            record.owner.host
        ))
    } else {
        let held = (job.held && state == MoveState::Ready)
            .then(|| format!("held until `tidewater move complete {}`", job.id));
        cluster
            .fleet
            .waiting
            .get(&record.id)
            .map(Wait::to_string)
            .or(held)
    }
}

/// Why a promotion is still queued.
fn why_promotion_waits(cluster: &Cluster, record: &DiskRecord, job: &ownership::Move) -> String {
    if let Err(difference) = record.expect_equal_after_handoff(&job.to) {
        difference.to_string()
    } else if comparison::awaiting(cluster, record).is_none() {
        Wait::Paused.to_string()
    } else {
        let failure = cluster.fleet.obstacles.failed_comparisons.get(&record.id);
        let comparing = || format!("its standby on {} is being compared with it", job.to.host);
        failure.cloned().unwrap_or_else(comparing)
    }
}
