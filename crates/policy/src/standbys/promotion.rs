//! Decides whether a standby can be promoted.
//!
//! The `can_promote` field of a standby comes from [`check_failover`], and so does the answer of
//! `standby promote` once the owner is gone. An operator is therefore shown what the command would
//! do if the owner died now.

use std::time::Duration;

use tidewater_cluster::{Cluster, drive_problem};
use tidewater_ownership::{
    Change, CopyLocation, DiskRecord, HostName, Mode, Move, MoveId, Refusal, SnapshotName, Standby,
};

use crate::changes::new_move;
use crate::disks;
use crate::facts::{snapshots, standbys};

/// How long an owner that counts as up gets to show that it is alive and serving. This is time for
/// two of its reports.
pub const OWNER_TIMEOUT: Duration = Duration::from_millis(2500);
/// The error of a move that a promotion has aborted.
pub const PROMOTED_INSTEAD: &str = "the standby was promoted instead";

/// Why a standby cannot be promoted now.
#[derive(Debug, thiserror::Error)]
pub enum PromotionObstacle {
    /// The disk has no standby, its standby differs, or another move is under way.
    #[error(transparent)]
    Refused(Refusal),
    #[error("the registry has restarted, and no roll call has settled the disk yet")]
    Unsettled,
    #[error("{0} is down")]
    StandbyDown(HostName),
    #[error("the standby's drive cannot be used: {0}")]
    Drive(String),
    #[error("the standby cannot be opened: {0}")]
    Unreadable(String),
    #[error("{0} has been handed out to be patched, and may reboot")]
    Patching(HostName),
    #[error("the standby is asynchronous, so it may lack flushed writes")]
    Asynchronous,
    #[error("the standby is not in sync, so it may lack flushed writes")]
    OutOfSync,
    #[error("the standby has lost its data")]
    DataLost,
    #[error("the standby was rolled back, so it may lack flushed writes")]
    RolledBack,
    #[error("the standby has rebooted since it last heard from its owner, and may be outdated")]
    InDoubt(HostName),
    #[error("the standby has yet to be sent the snapshot {0}")]
    LacksSnapshot(SnapshotName),
}

/// Returns a snapshot that a promotion would leave on an owner which still serves. The handoff would wait for that snapshot, but a
/// sync standby takes the disk alone if its handoff is late.
pub fn unsent_snapshot<'a>(
    cluster: &'a Cluster,
    record: &'a DiskRecord,
) -> Option<&'a SnapshotName> {
    let standby = record.standby.as_ref()?;
    (standby.mode == Mode::Sync && cluster.is_serving(record)).then_some(())?;
    Some(
        &snapshots::awaited_by(cluster, record, &standby.location)
            .next()?
            .name,
    )
}

/// Checks that the standby of `record` can become the owner without losing a flushed write.
///
/// An owner that is alive hands the disk over, so its standby may be any distance behind.
pub fn check_promotion<'a>(
    cluster: &Cluster,
    record: &'a DiskRecord,
    is_owner_alive: bool,
) -> Result<&'a CopyLocation, PromotionObstacle> {
    match record.foreground_move() {
        // A promotion is under way already, and a second request only waits for it.
        Some(job) if job.may_fail_over => Ok(&job.to),
        _ if !is_owner_alive => check_failover(cluster, record),
        moving => {
            let location = &usable_standby(cluster, record)?.location;
            match moving {
                Some(job) => Err(PromotionObstacle::Refused(Refusal::Moving(job.id))),
                None if cluster.catalog.rollouts.is_patching(&location.host) => {
                    Err(PromotionObstacle::Patching(location.host.clone()))
                }
                None => unsent_snapshot(cluster, record).map_or(Ok(location), |name| {
                    Err(PromotionObstacle::LacksSnapshot(name.clone()))
                }),
            }
        }
    }
}

/// Checks that the standby of `record` could take the disk alone if the owner died now. It must
/// already have every flushed write.
pub(crate) fn check_failover<'a>(
    cluster: &Cluster,
    record: &'a DiskRecord,
) -> Result<&'a CopyLocation, PromotionObstacle> {
    let standby = usable_standby(cluster, record)?;
    let location = &standby.location;
    record
        .expect_no_difference(location)
        .map_err(PromotionObstacle::Refused)?;
    if disks::says_it_differs(cluster, location) {
        let refusal = Refusal::Differs(location.host.clone());
        return Err(PromotionObstacle::Refused(refusal));
    }
    if let Some(why) = standbys::why_unreadable(cluster, location) {
        return Err(PromotionObstacle::Unreadable(why.to_owned()));
    }
    if standby.in_sync_from.is_none() {
        return Err(match standby.mode {
            Mode::Sync => PromotionObstacle::OutOfSync,
            Mode::Async => PromotionObstacle::Asynchronous,
        });
    }
    if !standbys::is_seeded(cluster, record, location) {
        return Err(PromotionObstacle::DataLost);
    }
    if is_rolled_back(cluster, record, location) {
        return Err(PromotionObstacle::RolledBack);
    }
    if cluster
        .copy_report(location)
        .is_some_and(|own| own.is_in_doubt)
    {
        return Err(PromotionObstacle::InDoubt(location.host.clone()));
    }
    Ok(location)
}

/// Returns the changes that start the promotion of `standby`, and the promotion's id. There are no changes
/// if a promotion is under way already. Any other move of the disk is ended with `end`.
pub fn start_promotion(
    record: &DiskRecord,
    standby: &CopyLocation,
    held: bool,
    end: fn(MoveId) -> Change,
) -> (Vec<Change>, MoveId) {
    if let Some(job) = record.moving.as_ref().filter(|job| job.may_fail_over) {
        return (Vec::new(), job.id);
    }
    let in_the_way = record.foreground_move().map(|job| end(job.id));
    let job = Move {
        may_fail_over: true,
        held,
        rank: 0,
        ..new_move(record, &standby.host)
    };
    let id = job.id;
    let changes = in_the_way.into_iter().chain([Change::StartMove(job)]);
    (changes.collect(), id)
}

/// Ends a move that a failover displaces. That is no operator's wish for the disk to stay, so the move's order
/// queues it again afterwards.
pub(crate) fn withdraw_for_failover(id: MoveId) -> Change {
    let reason = PROMOTED_INSTEAD.to_owned();
    Change::Withdraw { id, reason }
}

/// Returns the standby, unless something rules out its promotion with or without the owner.
fn usable_standby<'a>(
    cluster: &Cluster,
    record: &'a DiskRecord,
) -> Result<&'a Standby, PromotionObstacle> {
    let standby = record.standby.as_ref();
    let standby = standby.ok_or(PromotionObstacle::Refused(Refusal::NoStandby))?;
    if !cluster.catalog.is_settled(record) {
        return Err(PromotionObstacle::Unsettled);
    }
    record
        .expect_equal_after_handoff(&standby.location)
        .map_err(PromotionObstacle::Refused)?;
    if !cluster.is_up(&standby.location.host) {
        return Err(PromotionObstacle::StandbyDown(
            standby.location.host.clone(),
        ));
    }
    match drive_problem(cluster, &standby.location) {
        Some(problem) => Err(PromotionObstacle::Drive(problem.to_owned())),
        None => Ok(standby),
    }
}

/// Whether the standby reports a lower position than it has been seen at. The owner's reports
/// run ahead of the standby's own, so this can be told only from one made after the owner's last.
fn is_rolled_back(cluster: &Cluster, record: &DiskRecord, standby: &CopyLocation) -> bool {
    let owner_heard_at = cluster
        .host_status(&record.owner.host)
        .map_or(0.0, |owner| owner.received);
    cluster.has_reported_since(&standby.host, owner_heard_at)
        && cluster
            .copy_report(standby)
            .is_some_and(|own| Some(own.durable) < cluster.high_water_mark(standby))
}
