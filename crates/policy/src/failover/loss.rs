//! Starts a dead host's disks from standbys that may lack flushed writes, because an operator accepts that.
//!
//! A disk loses the writes after its standby's recovery point, and its [`estimate`] counts all the time since as lost. Silence
//! proves no death. Suppose that a rack's switch fails at 12:00, and that an operator powers the rack off at 12:10. Its guests may
//! have flushed writes until then, so the estimate at 12:11 is eleven minutes, as it would be if the power had failed at 12:00.
//!
//! The start is that of `disk force-start`: the old copy is kept, and every guest of the disk is outdated. Nothing stops an owner
//! that is cut off from both the controllers and its standby, so the operator must know that it is dead by now.

use std::time::Duration;

use tidewater_cluster::fleet::Seconds;
use tidewater_cluster::store::{
    FailoverGroup, FailoverStage, LostWrites, RegistryUpdate, Versioned,
};
use tidewater_cluster::{ApiError, ApiResult, Cluster};
use tidewater_ownership::{DiskRecord, HostName};

use super::choice::{Group, Obstacle, obstacle};
use super::stages::{begun, fence};
use crate::disks::{has_unproven_point, revise_within, why_start_tears};
use crate::facts::standbys::{measured_lag, point_taken_at};
use crate::roll_call::{self, Absentees};
use crate::standbys::{PromotionObstacle, check_failover};

/// Why no loss can be accepted for a disk.
#[derive(Debug, thiserror::Error)]
pub(crate) enum LossObstacle {
    #[error(transparent)]
    Standby(PromotionObstacle),
    #[error("the registry has restarted, and may not know the disk's last owner")]
    Unconfirmed,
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
pub(crate) fn estimate(cluster: &Cluster, record: &DiskRecord) -> Result<LostWrites, LossObstacle> {
    use PromotionObstacle::{Asynchronous, InDoubt, OutOfSync};
    match check_failover(cluster, record) {
        Ok(_) | Err(Asynchronous | OutOfSync | InDoubt(_)) => {}
        Err(obstacle) => return Err(LossObstacle::Standby(obstacle)),
    }
    let standby = &record.standby.as_ref().expect("that was checked").location;
    let owner = &record.owner.host;
    if record.provisional.is_some() {
        return Err(LossObstacle::Unconfirmed);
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

/// Whether every disk of `group` can be started with a loss of at most `seconds_max`.
pub(super) fn is_acceptable(cluster: &Cluster, group: &Group, seconds_max: u64) -> bool {
    group
        .disks
        .iter()
        .all(|record| match obstacle(cluster, group, record, false) {
            Some(Obstacle::TooManyDisks) => false,
            obstacle if record.owner.host != *group.host => obstacle.is_none(),
            _ => estimate(cluster, record).is_ok_and(|it| it.seconds <= seconds_max),
        })
}

/// Starts all the disks that `group` has on its host, and fences its guest there, in one update. The standbys must have
/// reported since `seen_at`. The update is `None` if that was refused after all, and the group's stage then says why.
pub(super) fn begin(
    cluster: &Cluster,
    group: &Group,
    seen_at: Seconds,
) -> (FailoverGroup, Option<RegistryUpdate>) {
    let mut begun = begun(group, FailoverStage::Promoting);
    let absentees = Absentees::of(cluster);
    let update = group
        .disks
        .iter()
        .try_fold(cluster.new_update(), |update, record| {
            match record.owner.host == *group.host {
                true => start(cluster, update, record, &absentees, seen_at),
                false => {
                    let changes = Vec::from_iter(fence(record, group.host));
                    revise_within(cluster, update, record, &changes, None)
                }
            }
        });
    match &update {
        Ok(_) => {
            let losses = group
                .owned()
                .filter_map(|it| Some((it.id, estimate(cluster, it).ok()?)));
            begun.losses = losses.collect();
        }
        Err(why) => begun.stage = FailoverStage::Failed(why.to_string()),
    }
    (begun, update.ok())
}

fn start(
    cluster: &Cluster,
    update: RegistryUpdate,
    record: &Versioned<DiskRecord>,
    absentees: &Absentees,
    since: Seconds,
) -> ApiResult<RegistryUpdate> {
    roll_call::hold(cluster, record, absentees, since, |call| {
        let (disk, host) = (&record.name, &record.owner.host);
        let mut next = (record.start_from_standby(call))
            .ok_or_else(|| ApiError::conflict(format!("the standby of {disk} cannot serve")))?;
        if let Some(change) = fence(&next, host) {
            next = next
                .apply(&change, call.now)
                .map_err(ApiError::conflict)?
                .record;
        }
        let update = update.note(format!(
            "an operator has given up the last writes of {disk} on {host}"
        ));
        Ok(roll_call::store_settlement(
            cluster, update, record, next, call,
        ))
    })
}
