//! Says why a move does not end, both for its alert and for the order that waits for it.

use tidewater_api::MoveState;
use tidewater_api::agent::{FaultKind, MoveReport};
use tidewater_api::units::show_size;
use tidewater_cluster::Cluster;
use tidewater_cluster::fleet::Seconds;
use tidewater_ownership::{DiskRecord, Move};

use crate::facts::bottleneck::bottleneck;
use crate::facts::moves::{is_waiting_for_room, move_state, silent_seconds, source_problem};
use crate::health;

/// How long a move may be without contact or without headway before its alert starts. It is a judgement, and is a
/// tenth of the default time after which a move without contact gives up.
pub(crate) const STUCK_SECONDS: Seconds = 60.0;

/// What holds up the disk's move, if that has left the planner's queue. The planner says why a queued move waits.
pub(crate) fn obstacle(cluster: &Cluster, record: &DiskRecord) -> Option<String> {
    let has_stream = cluster.catalog.index.streaming.contains(&record.id);
    let job = record.moving.as_ref().filter(|_| has_stream)?;
    let problem = source_problem(cluster, record).map(|it| it.to_string());
    (problem.or_else(|| bad_sector(cluster, record, job)))
        .or_else(|| why_stuck(cluster, record, job))
}

/// Says so if either end of the move has a bad sector, and the move has met a drive's error or a refusal.
fn bad_sector(cluster: &Cluster, record: &DiskRecord, job: &Move) -> Option<String> {
    cluster.move_report(record, job)?.error.as_ref()?;
    [&record.owner, &job.to].into_iter().find_map(|at| {
        let (kind, text) = cluster.copy_report(at)?.fault()?;
        let (id, host) = (job.id, &at.host);
        (kind == FaultKind::BadSector)
            .then(|| format!("move {id} cannot go on, since the copy on {host} is damaged: {text}"))
    })
}

/// The message of the move's alert, if it is stuck.
pub(crate) fn why_stuck(cluster: &Cluster, record: &DiskRecord, job: &Move) -> Option<String> {
    let (id, from, to) = (job.id, &record.owner.host, &job.to.host);
    let is_silent = silent_seconds(cluster, record, job) >= STUCK_SECONDS
        && move_state(cluster, record, job) <= MoveState::Copying;
    if !is_silent {
        let gained_at = cluster
            .fleet
            .progress
            .get(&id)
            .filter(|_| !job.background)?
            .headway
            .at;
        ((cluster.now - gained_at).min(cluster.seconds_listening()) >= STUCK_SECONDS)
            .then_some(())?;
        let cause = cause(cluster, record, job, cluster.move_report(record, job)?);
        return Some(format!(
            "move {id} from {from} to {to} has come no closer to its end for over a minute: {cause}. \
             Remove the cause, or run `tidewater move abort {id}` and choose another host"
        ));
    }
    let drive_error = cluster
        .move_report(record, job)
        .filter(|it| it.has_drive_error());
    Some(match source_problem(cluster, record) {
        Some(problem) => format!("move {id} cannot go on, since {problem}"),
        None if is_waiting_for_room(cluster, record, job) => format!(
            "move {id} to {to} has waited for room on a drive for over a minute. Make room, \
             or run `tidewater move abort {id}`"
        ),
        None if let Some(damage) = bad_sector(cluster, record, job) => damage,
        None if let Some(error) = drive_error.and_then(|it| it.error.as_ref()) => format!(
            "move {id} has met a drive's error on {from} or {to} for over a minute ({error}). Check \
             both, or run `tidewater move abort {id}`"
        ),
        None => format!(
            "move {id} has had no contact between {from} and {to} for over a minute. Check \
             both, or run `tidewater move abort {id}`"
        ),
    })
}

/// The likeliest reason why a move that is in contact makes no headway.
fn cause(cluster: &Cluster, record: &DiskRecord, job: &Move, report: &MoveReport) -> String {
    let slow = |host| {
        Some(format!(
            "on {host}, {}",
            health::describe_host(cluster, host).first()?
        ))
    };
    let known =
        (slow(&job.to.host).or_else(|| report.error.clone())).or_else(|| slow(&record.owner.host));
    known.unwrap_or_else(|| {
        let limit = bottleneck(cluster, record, job).map(|it| format!(", and is limited by {it}"));
        format!(
            "it sends {}/s while its guest changes {}/s{}",
            show_size(report.copy_bytes_per_second),
            show_size(report.dirty_bytes_per_second),
            limit.unwrap_or_default()
        )
    })
}
