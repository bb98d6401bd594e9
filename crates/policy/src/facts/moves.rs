//! The state and progress of moves.
//!
//! The registry says whether a move is queued, and whether and how it has ended. The states in
//! between come from the report of its source, which is the disk's owner.

use tidewater_api::MoveState;
use tidewater_api::agent::{CopyState, MoveReport, Phase};
use tidewater_cluster::Cluster;
use tidewater_cluster::fleet::{FRESH_SECONDS, Seconds};
use tidewater_cluster::store::MoveEntry;
use tidewater_ownership::{self as ownership, DiskRecord, MoveStats};
use tidewater_planner::Wait;

use super::standbys;

/// Whether this leader knows the statistics of the record's move, because it admitted the move or
/// the source has reported on it. A source that has just restarted does not report the move yet.
pub fn is_move_reported(cluster: &Cluster, record: &DiskRecord) -> bool {
    record
        .moving
        .as_ref()
        .filter(|job| job.admitted)
        .is_none_or(|job| {
            cluster
                .fleet
                .progress
                .get(&job.id)
                .is_some_and(|progress| progress.is_heard)
        })
}

/// The state of a move that has not ended. Without a current report, an admitted move counts as
/// copying, so that it is never shown as ready on old evidence.
pub fn move_state(cluster: &Cluster, record: &DiskRecord, job: &ownership::Move) -> MoveState {
    if !job.admitted {
        return MoveState::Queued;
    }
    // A new epoch means that the source has started over since it reported.
    let is_current = cluster
        .host_status(&record.owner.host)
        .is_some_and(|source| source.is_fresh(cluster.now))
        && cluster
            .copy_report(&record.owner)
            .is_some_and(|copy| copy.epochs.won == record.epoch);
    match cluster
        .move_report(record, job)
        .filter(|_| is_current)
        .map(|report| report.phase)
    {
        None | Some(Phase::Copying) => MoveState::Copying,
        Some(Phase::Mirroring) => MoveState::Mirroring,
        Some(Phase::Ready) => MoveState::Ready,
        Some(Phase::Switching | Phase::HandedOver) => MoveState::Switching,
    }
}

/// Whether the move's destination has been sent the whole disk once.
pub(crate) fn is_copied(cluster: &Cluster, record: &DiskRecord, job: &ownership::Move) -> bool {
    (cluster.move_report(record, job)).is_some_and(|report| report.is_copied)
}

/// Whether the move is admitted, and its source is up but does not report it. Its orders may be late.
pub(crate) fn awaits_source(cluster: &Cluster, record: &DiskRecord, job: &ownership::Move) -> bool {
    job.admitted && cluster.is_up(&record.owner.host) && cluster.move_report(record, job).is_none()
}

/// How long the move has been without contact, either between its source and its destination or
/// between its source and this leader.
pub(crate) fn silent_seconds(
    cluster: &Cluster,
    record: &DiskRecord,
    job: &ownership::Move,
) -> Seconds {
    let needs_peer = job.admitted || record.is_promotion(job);
    let Some(progress) = cluster.fleet.progress.get(&job.id).filter(|_| needs_peer) else {
        return 0.0;
    };
    let now = cluster.now;
    let heard = cluster
        .host_status(&record.owner.host)
        .map_or(0.0, |source| source.received);
    let (reported, last_report) = match cluster.move_report(record, job) {
        Some(report) => (report.peer_silent_seconds, heard),
        None => (0.0, progress.contact),
    };
    if now - last_report.max(cluster.fleet.listening_since) < FRESH_SECONDS {
        reported
    } else {
        now - progress.contact.max(cluster.fleet.listening_since)
    }
}

/// How long neither end of the move is known to have heard the other, which counts towards its `--give-up`.
/// A destination that is full has answered, and one that receives data has heard a source that is cut off
/// from this leader.
pub(crate) fn out_of_touch_seconds(
    cluster: &Cluster,
    record: &DiskRecord,
    job: &ownership::Move,
) -> Seconds {
    let progress = cluster.fleet.progress.get(&job.id);
    let answered = progress.and_then(|progress| progress.answered);
    let unanswered = answered.map_or(Seconds::INFINITY, |at| cluster.now - at);
    silent_seconds(cluster, record, job).min(unanswered)
}

/// Whether the move's source has last reported that a full drive stops the move.
pub(crate) fn is_waiting_for_room(
    cluster: &Cluster,
    record: &DiskRecord,
    job: &ownership::Move,
) -> bool {
    (cluster.move_report(record, job)).is_some_and(MoveReport::is_waiting_for_room)
}

/// The statistics of a move: the stored ones if they are final, and otherwise the highest that are
/// known.
pub(crate) fn move_stats(cluster: &Cluster, entry: &MoveEntry) -> MoveStats {
    let progress = cluster.fleet.progress.get(&entry.job.id);
    match &entry.ending {
        None => progress.map(|it| it.move_stats).unwrap_or_default(),
        Some(ending) if ending.are_stats_final => ending.move_stats,
        Some(ending) => {
            let last = progress.and_then(|it| it.last_stats);
            ending.move_stats.higher(last.unwrap_or_default())
        }
    }
}

/// Whether this leader has had a report from the source of every current or recent move.
pub fn have_sources_reported(cluster: &Cluster) -> bool {
    let mut entries = cluster
        .fleet
        .progress
        .keys()
        .filter_map(|id| cluster.catalog.moves.get(id));
    entries.all(|entry| cluster.host_status(&entry.from).is_some())
}

/// Whether the move's statistics may be too low, because its source had not reported them to the
/// leader.
pub(crate) fn is_unheard(cluster: &Cluster, entry: &MoveEntry) -> bool {
    match cluster.under_way(entry) {
        Some((record, _)) => !is_move_reported(cluster, record),
        None => entry
            .ending
            .as_ref()
            .is_some_and(|ending| ending.is_unheard),
    }
}

/// What the move has left to send. Until its source has counted that, it is the disk's allocated
/// size, or for a promotion what the standby lacks.
pub fn bytes_remaining(cluster: &Cluster, record: &DiskRecord, job: &ownership::Move) -> u64 {
    // Until it has sent anything, a source may not have counted what there is to send.
    let has_begun =
        |report: &&MoveReport| report.bytes_remaining > 0 || report.move_stats.bytes_sent > 0;
    let report = cluster.move_report(record, job).filter(has_begun);
    (report.map(|report| report.bytes_remaining))
        .or_else(|| standbys::bytes_lacking(cluster, record, &job.to))
        .unwrap_or_else(|| cluster.bytes_of_data(&record.owner))
}

/// How fast what the move has left is falling, if it is measured to.
pub(crate) fn pace(cluster: &Cluster, record: &DiskRecord, job: &ownership::Move) -> Option<f64> {
    let is_heard = silent_seconds(cluster, record, job) < FRESH_SECONDS;
    cluster.move_report(record, job).filter(|_| is_heard)?;
    cluster.fleet.progress.get(&job.id)?.pace.bytes_per_second
}

/// How fast the owner is measured to copy the disk, for its move and for its standby's replacement together.
/// A copy that does not advance says nothing about the link, and counts as zero.
pub(crate) fn measured_bytes_per_second(cluster: &Cluster, record: &DiskRecord) -> f64 {
    let moving = record.moving.as_ref().and_then(|job| {
        let on_wire = cluster.move_report(record, job)?.copy_bytes_per_second;
        Some(pace(cluster, record, job)?.max(on_wire as f64))
    });
    let seeding = record.standby_locations().nth(1).and_then(|at| {
        let on_wire = standbys::standby_report(cluster, record, at)?.bytes_per_second;
        let pace = cluster
            .fleet
            .seeding_paces
            .get(&at.copy)?
            .bytes_per_second?;
        Some(pace.max(on_wire as f64))
    });
    moving.into_iter().chain(seeding).sum()
}

/// What keeps the disk from moving to any destination, if its owner is lost or is waiting.
pub(crate) fn source_problem(cluster: &Cluster, record: &DiskRecord) -> Option<Wait> {
    let host = || record.owner.host.clone();
    if cluster.is_known_down(&record.owner.host) {
        return Some(Wait::SourceDown(host()));
    }
    // A registry that has gone back may name a former owner. Any other is stale only for a moment after a handoff.
    let is_stale =
        (cluster.copy_report(&record.owner)).is_some_and(|it| it.state == CopyState::Stale);
    let is_unserved = cluster.is_owner_lost(record)
        || cluster.waiting(record).is_some()
        || (is_stale && record.provisional.is_some());
    is_unserved.then(|| Wait::NotServed(host()))
}
