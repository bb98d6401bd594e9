//! Starts a dead host's disks from standbys that may lack flushed writes, because an operator accepts that.
//!
//! A disk loses the writes after its standby's recovery point, and its [`estimate`] counts all the time since as lost. Silence
//! proves no death. Suppose that a rack's switch fails at 12:00, and that an operator powers the rack off at 12:10. Its guests may
//! have flushed writes until then, so the estimate at 12:11 is eleven minutes, as it would be if the power had failed at 12:00.
//!
//! The start is that of `disk force-start`: the old copy is kept, and every guest of the disk is outdated. Nothing stops an owner
//! that is cut off from both the controllers and its standby, so the operator must know that it is dead by now.

use std::time::Duration;

use tidewater_cluster::store::{FailoverStage, LostWrites};
use tidewater_cluster::{ApiError, ApiResult, Cluster};
use tidewater_ownership::{DiskRecord, HostName};

use super::choice::{Obstacle, Plan, standbys_host};
use super::stages::{begun, fences};
use super::units::Unit;
use crate::disks::{has_unproven_point, revise_within, why_start_tears};
use crate::facts::standbys::{measured_lag, point_taken_at};
use crate::reverts;
use crate::roll_call::{self, Absentees};
use crate::standbys::{PromotionObstacle, check_failover};

/// Why no loss can be accepted for a disk.
#[derive(Debug, thiserror::Error)]
pub(crate) enum LossObstacle {
    #[error(transparent)]
    Standby(PromotionObstacle),
    #[error("the standby's host, {0}, is being failed over too")]
    StandbyLost(HostName),
    #[error("the standby has no recovery point")]
    NoPoint,
    #[error("the standby's files were copied or changed from outside")]
    Unproven,
    #[error("{0}")]
    Tears(String),
    #[error("nobody has measured how far the standby is behind")]
    Unmeasured,
    #[error("{0} is not known to be down, or still streams to the standby")]
    OwnerAlive(HostName),
}

/// What the disk loses at most, if its standby takes over now.
pub(crate) fn estimate(
    cluster: &Cluster,
    unit: &Unit,
    record: &DiskRecord,
) -> Result<LostWrites, LossObstacle> {
    use PromotionObstacle::{Asynchronous, InDoubt, OutOfSync};
    match standbys_host(cluster, unit, record) {
        Some(Obstacle::StandbyLost(host)) => return Err(LossObstacle::StandbyLost(host)),
        Some(Obstacle::Standby(obstacle)) => return Err(LossObstacle::Standby(obstacle)),
        _ => {}
    }
    match check_failover(cluster, record) {
        Ok(_) | Err(Asynchronous | OutOfSync | InDoubt(_)) => {}
        Err(obstacle) => return Err(LossObstacle::Standby(obstacle)),
    }
    let standby = &record.standby.as_ref().expect("that was checked").location;
    let owner = &record.owner.host;
    if point_taken_at(cluster, standby).is_none() {
        return Err(LossObstacle::NoPoint);
    } else if has_unproven_point(cluster, standby) {
        return Err(LossObstacle::Unproven);
    } else if let Some(why) = why_start_tears(cluster, record, &standby.host) {
        return Err(LossObstacle::Tears(why));
    }
    let is_stream_silent = (cluster.copy_report(standby)).is_some_and(|it| it.is_owner_silent);
    if !is_stream_silent || !cluster.is_known_down(owner) {
        return Err(LossObstacle::OwnerAlive(owner.clone()));
    }
    let lag = measured_lag(cluster, record, standby).ok_or(LossObstacle::Unmeasured)?;
    Ok(LostWrites {
        seconds: Duration::from_secs_f64(lag).as_secs() + 1,
        point_taken_at: point_taken_at(cluster, standby),
    })
}

/// Plans to start all the disks that `unit` has on its hosts, and to fence its guests there.
pub(super) fn begin(cluster: &Cluster, unit: &Unit) -> ApiResult<Plan> {
    let (absentees, since) = (Absentees::of(cluster), unit.lost.asked_at);
    let (mut update, mut blocked) = (cluster.new_update(), None);
    for record in &unit.disks {
        let (disk, host) = (&record.name, &record.owner.host);
        if !unit.owns(record) {
            let changes = Vec::from_iter(fences(record, unit.hosts()));
            update = revise_within(cluster, update, record, &changes, None)?;
            blocked = blocked.or_else(|| reverts::why_stuck_on(cluster, record, &record.owner));
            continue;
        }
        update = roll_call::hold(cluster, record, &absentees, since, |call| {
            let mut next = record.start_from_standby(call).ok_or_else(|| {
                ApiError::conflict(format!(
                    "the standby of {disk} cannot serve, or another copy says that it owns the disk"
                ))
            })?;
            for change in Vec::from_iter(fences(&next, unit.hosts())) {
                next = (next.apply(&change, call.now).map_err(ApiError::conflict)?).record;
            }
            blocked =
                (blocked.take()).or_else(|| reverts::why_stuck_on(cluster, &next, &next.owner));
            let note = format!("an operator has given up the last writes of {disk} on {host}");
            ApiResult::Ok(roll_call::store_settlement(
                cluster,
                update.note(note),
                record,
                next,
                call,
            ))
        })?;
    }
    let mut groups = begun(unit, &FailoverStage::Promoting);
    for (begun, group) in groups.iter_mut().zip(&unit.groups) {
        let losses = group
            .owned()
            .filter_map(|it| Some((it.id, estimate(cluster, unit, it).ok()?)));
        begun.losses = losses.collect();
    }
    Ok(Plan {
        groups,
        update,
        blocked,
    })
}
