//! Completes the statistics of a move that has ended.
//!
//! Invariant: those statistics follow from the stored ending and the source's last report alone, and are stored before
//! they are first shown. A move ends by a compare-and-swap, and only the source learns how long that paused the guest.
//! Suppose that the registry goes back to the moment in between. The source then repeats its last report, so the same
//! figures are stored again.

use std::time::Duration;

use tidewater_api::MoveState;
use tidewater_cluster::Cluster;
use tidewater_cluster::fleet::MoveProgress;
use tidewater_cluster::store::{Ending, MoveEntry, RegistryUpdate, Versioned};
use tidewater_ownership::MoveId;

use crate::facts::moves;

/// How long a reader of a completed move waits for the source's last report, which has the pause.
/// The source sends that report as soon as it learns of the handoff. `journal/monitoring.md`
/// records the decision.
pub const LAST_REPORT_TIMEOUT: Duration = Duration::from_millis(300);

/// The ended moves whose statistics a host's report could still raise.
fn moves_with_open_stats<'a>(
    cluster: &'a Cluster,
) -> impl Iterator<Item = (&'a Versioned<MoveEntry>, &'a Ending)> {
    cluster.fleet.progress.keys().filter_map(|id| {
        let entry = cluster.catalog.moves.get(id)?;
        Some((
            entry,
            entry
                .ending
                .as_ref()
                .filter(|ending| !ending.are_stats_final)?,
        ))
    })
}

fn store_stats(cluster: &Cluster, entry: &Versioned<MoveEntry>, ending: &Ending) -> RegistryUpdate {
    let ending = Ending {
        move_stats: moves::move_stats(cluster, entry),
        are_stats_final: true,
        ..ending.clone()
    };
    let changed = MoveEntry {
        ending: Some(ending),
        ..entry.value.clone()
    };
    cluster
        .new_update()
        .replace(&entry.job.id, Some(entry), &changed)
}

/// How long the last report of a move that nobody asks for may take. It is a judgement, which allows for a new leader.
const LAST_REPORT_SECONDS_MAX: f64 = 45.0;

/// The updates that store the statistics of the moves whose last reports have come, or will not.
pub fn store_late_stats(cluster: &Cluster) -> Vec<RegistryUpdate> {
    let is_due = |progress: &MoveProgress| {
        progress.last_stats.is_some()
            || (progress.ended).is_some_and(|at| cluster.now - at > LAST_REPORT_SECONDS_MAX)
    };
    let due = moves_with_open_stats(cluster).filter(|(entry, _)| {
        cluster
            .fleet
            .progress
            .get(&entry.job.id)
            .is_some_and(is_due)
    });
    due.map(|(entry, ending)| store_stats(cluster, entry, ending))
        .collect()
}

/// The updates that make the statistics of all ended moves final, or only those of the move `only`.
pub fn finalize_stats(cluster: &Cluster, only: Option<MoveId>) -> Vec<RegistryUpdate> {
    let moves = moves_with_open_stats(cluster);
    let wanted = moves.filter(|(entry, _)| only.is_none_or(|id| id == entry.job.id));
    wanted
        .map(|(entry, ending)| store_stats(cluster, entry, ending))
        .collect()
}

/// Whether any move, or the move `only`, has just completed and its source has yet to report.
pub fn awaits_last_report(cluster: &Cluster, only: Option<MoveId>) -> bool {
    let is_awaited = |progress: &MoveProgress| {
        let deadline = progress
            .ended
            .map(|ended| ended + LAST_REPORT_TIMEOUT.as_secs_f64());
        progress.last_stats.is_none() && deadline.is_some_and(|deadline| cluster.now < deadline)
    };
    moves_with_open_stats(cluster).any(|(entry, ending)| {
        only.is_none_or(|id| id == entry.job.id)
            && ending.state == MoveState::Completed
            && cluster
                .fleet
                .progress
                .get(&entry.job.id)
                .is_some_and(is_awaited)
    })
}
