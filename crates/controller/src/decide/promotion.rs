//! Decides whether a standby can be promoted.
//!
//! `standby promote` and the `can_promote` field of a standby both come from [`check_promotion`],
//! so what an operator is shown is what the command will do.

use tidewater_ownership::{CopyLocation, DiskRecord, HostName, Mode, Refusal};

use crate::assess;
use crate::cluster::Cluster;

/// Why a standby cannot be promoted now.
#[derive(Debug, thiserror::Error)]
pub(crate) enum PromotionObstacle {
    /// The disk has no standby, or another move is under way.
    #[error(transparent)]
    Refused(Refusal),
    #[error("the disk is frozen until {0} reports, since the registry was restored")]
    Frozen(HostName),
    #[error("a verification found that the standby differs from the owner")]
    Differs,
    #[error("{0} is down")]
    StandbyDown(HostName),
    #[error(
        "{0} does not serve it, and the standby is asynchronous, so it may lack flushed writes"
    )]
    Asynchronous(HostName),
    #[error("{0} does not serve it, and the standby is not in sync, so it may lack flushed writes")]
    OutOfSync(HostName),
    #[error("{0} does not serve it, and the standby has lost its data")]
    DataLost(HostName),
    #[error(
        "{0} does not serve it, and the standby was rolled back, so it may lack flushed writes"
    )]
    RolledBack(HostName),
    #[error(
        "{0} does not serve it, and the standby's files were copied or overwritten since it last \
         heard from there, so it may lack flushed writes"
    )]
    Replaced(HostName),
}

/// Checks that the standby of `record` can become the owner without losing a flushed write.
///
/// An owner that is alive hands the disk over, so its standby may be any distance behind.
/// Without the owner, the standby must already have every flushed write.
pub(crate) fn check_promotion<'a>(
    cluster: &Cluster,
    record: &'a DiskRecord,
    is_owner_alive: bool,
) -> Result<&'a CopyLocation, PromotionObstacle> {
    let standby = record.standby.as_ref();
    let standby = standby.ok_or(PromotionObstacle::Refused(Refusal::NoStandby))?;
    let location = &standby.location;
    let owner = || record.owner.host.clone();
    if record.moving.as_ref().is_some_and(|job| job.may_fail_over) {
        // A promotion is under way already, and a second request only waits for it.
        return Ok(location);
    }
    if let Some(host) = cluster.catalog.freezing(record) {
        return Err(PromotionObstacle::Frozen(host.clone()));
    }
    if assess::differs(cluster, record, location) {
        return Err(PromotionObstacle::Differs);
    }
    if !is_owner_alive && standby.in_sync_from.is_none() {
        return Err(match standby.mode {
            Mode::Sync => PromotionObstacle::OutOfSync(owner()),
            Mode::Async => PromotionObstacle::Asynchronous(owner()),
        });
    }
    if !cluster.is_up(&location.host) {
        return Err(PromotionObstacle::StandbyDown(location.host.clone()));
    }
    match &record.moving {
        Some(job) if is_owner_alive => Err(PromotionObstacle::Refused(Refusal::Moving(job.id))),
        _ if is_owner_alive => Ok(location),
        _ if !assess::is_seeded(cluster, record, location) => {
            Err(PromotionObstacle::DataLost(owner()))
        }
        _ if is_rolled_back(cluster, record, location) => {
            Err(PromotionObstacle::RolledBack(owner()))
        }
        _ if cluster
            .copy_report(location)
            .is_some_and(|own| own.was_replaced) =>
        {
            Err(PromotionObstacle::Replaced(owner()))
        }
        _ => Ok(location),
    }
}

/// Whether the standby reports a lower position than it has been seen at. The owner's reports
/// run ahead of the standby's own, so this can be told only from one made after the owner's last.
fn is_rolled_back(cluster: &Cluster, record: &DiskRecord, standby: &CopyLocation) -> bool {
    let owner_heard_at = cluster
        .host_status(&record.owner.host)
        .map_or(0.0, |owner| owner.received);
    cluster
        .host_status(&standby.host)
        .is_some_and(|host| host.measured_since(owner_heard_at))
        && cluster
            .copy_report(standby)
            .is_some_and(|own| Some(own.durable) < cluster.high_water_mark(standby))
}
