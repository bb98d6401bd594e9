//! The calls that add, remove and promote standbys. A promotion is a move to the standby that may
//! fail over if the owner is silent.

use axum::extract::{Path, State};
use axum::{Extension, Json};
use tidewater_api::{AddStandby, Disk, MoveState, Standbys};
use tidewater_cluster::store::{LostStandby, RegistryUpdate, Versioned};
use tidewater_cluster::{ApiError, ApiResult, Cluster};
use tidewater_ownership::{Change, DiskName, DiskRecord, Mode, MoveId, Refusal};
use tidewater_planner::Purpose;
use tidewater_policy::facts::standbys::is_limping;
use tidewater_policy::facts::units;
use tidewater_policy::standbys::{self, OWNER_TIMEOUT, PromotionObstacle};
use tidewater_policy::{checks, disks, placement, views};
use utoipa_axum::routes;

use super::destination;
use super::disks::creation::once_serving;
use super::disks::verification::compare_before_promotion;
use super::openstack::revise_despite_move;
use super::reply::{Reply, Routes, Shared};
use crate::controller::Caller;

/// How long a promotion waits for the snapshots that are on their way to its standby, before it is refused. It is a judgement.
const SNAPSHOTS_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(10);

pub(super) fn routes() -> Routes {
    Routes::new()
        .routes(routes!(summarize_standbys))
        .routes(routes!(add_standby, remove_standby))
        .routes(routes!(promote_standby))
}

/// How the standbys are doing, and the hundred that lag most.
#[utoipa::path(get, path = "/v1/standbys", tag = "standbys", responses((status = OK, body = Standbys)))]
async fn summarize_standbys(State(controller): Shared) -> Reply<Standbys> {
    controller.await_figures().await;
    controller
        .read_current(|cluster| Ok(Json(views::standbys(cluster))))
        .await
}

/// Starts to seed a standby, in another rack if there is one.
#[utoipa::path(post, path = "/v1/disks/{disk}/standby", tag = "standbys", params(("disk" = String, Path)),
    responses((status = OK, body = Disk)))]
async fn add_standby(
    State(controller): Shared,
    Extension(caller): Extension<Caller>,
    Path(disk): Path<DiskName>,
    Json(request): Json<AddStandby>,
) -> Reply<Disk> {
    destination::await_sizes(&controller, &disk, request.to.as_ref()).await;
    let mode = if request.sync {
        Mode::Sync
    } else {
        Mode::Async
    };
    let decision = controller.decide(&caller, |cluster| {
        let record = cluster.record(&disk)?;
        if let Some(standby) = &record.standby {
            let why = Refusal::HasStandby(standby.location.host.clone());
            return Err(ApiError::conflict(format!(
                "cannot add a standby to {disk}: {why}"
            )));
        }
        // A disk that has lost its standby stays in its unit, and so needs the new one beside the others.
        let beside_siblings = units::standbys_host(units::unit(cluster, record));
        let to = request.to.as_ref().or(beside_siblings);
        if let Some(host) = beside_siblings.filter(|host| to != Some(host)) {
            return Err(ApiError::conflict(format!(
                "the other standbys of the VM of {disk} are on {host}. Leave out --to, or move them all with `tidewater vm protect`"
            )));
        }
        let update = revise_despite_move(cluster, &caller, record, |record| {
            let host = destination::choose(cluster, record, to, Purpose::Standby)?;
            standbys::standby_changes(record, &host, mode)
        });
        Ok((update?, ()))
    });
    decision.await?;
    controller.read(|cluster| Ok(Json(views::disk(cluster, cluster.record(&disk)?))))
}

/// Deletes the standby, and takes the disk out of its VM's common points. For a disk that lost its standby with a host, ends the alert about that.
#[utoipa::path(delete, path = "/v1/disks/{disk}/standby", tag = "standbys", params(("disk" = String, Path)),
    responses((status = OK, body = Disk)))]
async fn remove_standby(
    State(controller): Shared,
    Extension(caller): Extension<Caller>,
    Path(disk): Path<DiskName>,
) -> Reply<Disk> {
    let decision = controller.decide(&caller, |cluster| {
        let record = cluster.record(&disk)?;
        let leave_unit =
            (!record.protected_with.is_empty()).then_some(Change::ProtectWith(Vec::new()));
        let has_lost_standby = cluster.catalog.lost_standbys.contains_key(&record.id);
        if record.standby.is_none() && (has_lost_standby || leave_unit.is_some()) {
            let edit = match leave_unit {
                Some(change) => disks::revise(cluster, record, &[change])?,
                None => cluster.new_update().expect(&record.id, Some(record)),
            };
            let note = format!("{disk} needs no standby");
            return Ok((edit.delete::<LostStandby>(&record.id).note(note), ()));
        }
        let mut changes = Vec::from_iter([Change::RemoveStandby].into_iter().chain(leave_unit));
        changes.extend(standbys::await_removed_standby(cluster, record));
        let update = revise_despite_move(cluster, &caller, record, |_| Ok(changes.clone()));
        Ok((update?, ()))
    });
    decision.await?;
    controller.read(|cluster| Ok(Json(views::disk(cluster, cluster.record(&disk)?))))
}

/// Makes the standby the owner, and waits for that. Refused if a flushed write could be lost.
#[utoipa::path(post, path = "/v1/disks/{disk}/standby/promote", tag = "standbys", params(("disk" = String, Path)),
    responses((status = OK, body = Disk)))]
async fn promote_standby(
    State(controller): Shared,
    Extension(caller): Extension<Caller>,
    Path(disk): Path<DiskName>,
) -> Reply<Disk> {
    controller.await_hosts().await;
    // An owner that has just died still counts as up. That matters only if its move, or a rule of its VM, is
    // in the way.
    let as_asked = |cluster: &Cluster| {
        let standby = cluster
            .catalog
            .named(&disk)
            .and_then(|record| record.standby.as_ref());
        Ok((
            cluster.fleet.now(),
            standby.map(|standby| standby.location.copy),
        ))
    };
    let (asked_at, standby_copy) = controller.read_current(as_asked).await?;
    compare_before_promotion(&controller, &caller, &disk).await;
    let is_alive = |cluster: &Cluster, record: &DiskRecord| {
        let has_reported = cluster.has_reported_since(&record.owner.host, asked_at);
        let has_rules =
            (record.vm.as_ref()).is_some_and(|vm| cluster.catalog.rules.of_vm(vm).is_some());
        let is_free = record.foreground_move().is_none()
            && !has_rules
            && standbys::unsent_snapshot(cluster, record).is_none();
        cluster.is_serving(record) && (is_free || has_reported)
    };
    let is_clear = |cluster: &Cluster| {
        cluster.catalog.named(&disk).is_none_or(|record| {
            // A standby's doubt may have ended since its last report.
            let is_known = record.in_sync().is_none_or(|standby| {
                cluster
                    .copy_report(standby)
                    .is_none_or(|copy| !copy.is_in_doubt)
                    || cluster.has_reported_since(&standby.host, asked_at)
            });
            // An owner that lives is about to clear the mark of a standby that limps.
            let is_leaving = (record.in_sync()).is_some_and(|it| is_limping(cluster, record, it));
            (is_alive(cluster, record) && !is_leaving)
                || (cluster.is_owner_lost(record) && is_known)
                || record.standby.is_none()
        })
    };
    controller.wait_at_most(OWNER_TIMEOUT, is_clear).await;
    let has_snapshots = |cluster: &Cluster| {
        (cluster.catalog.named(&disk)).is_none_or(|it| {
            !is_alive(cluster, it) || standbys::unsent_snapshot(cluster, it).is_none()
        })
    };
    (controller.wait_at_most(SNAPSHOTS_TIMEOUT, has_snapshots)).await;

    let decision = controller.decide(&caller, |cluster| {
        let record = cluster.record(&disk)?;
        // Another request has promoted it meanwhile. Going on would promote the old owner back.
        if Some(record.owner.copy) == standby_copy {
            return Ok((cluster.new_update(), None));
        }
        let (edit, id) = promotion(cluster, record, is_alive(cluster, record))?;
        let other_move = record.foreground_move().map(|job| job.id);
        Ok((edit, Some((id, other_move.filter(|other| *other != id)))))
    });
    let Some((id, aborted)) = decision.await? else {
        return once_serving(&controller, &disk).await.map(Json);
    };
    // The leader's reconciliation aborts a promotion that cannot succeed, so this wait ends.
    let ending = controller
        .until(|cluster| match cluster.catalog.moves.get(&id) {
            Some(entry) => entry.ending.clone().map(Ok),
            None => Some(Err(ApiError::unavailable(
                "the registry has forgotten the promotion",
            ))),
        })
        .await?;
    if ending.state != MoveState::Completed {
        let why = ending.error.as_deref().unwrap_or("it was aborted");
        let loss = aborted.map(|id| format!(". Its move {id} was aborted to make way"));
        let why = format!("{why}{}", loss.unwrap_or_default());
        return Err(controller.read(|cluster| failure(cluster, &disk, &why)));
    }
    once_serving(&controller, &disk).await.map(Json)
}

/// Decides the update that starts a promotion, and aborts any other move of the disk. If a
/// promotion is already under way, returns the id of that one.
fn promotion(
    cluster: &Cluster,
    record: &Versioned<DiskRecord>,
    is_owner_alive: bool,
) -> ApiResult<(RegistryUpdate, MoveId)> {
    checks::expect_settled(cluster, record)?;
    let standby =
        standbys::check_promotion(cluster, record, is_owner_alive).map_err(|obstacle| {
            let disk = &record.name;
            let advice = match &obstacle {
                PromotionObstacle::Refused(_) | PromotionObstacle::Patching(_) => String::new(),
                PromotionObstacle::StandbyDown(_) => {
                    ". Start its agent, and check that it can reach a controller".to_owned()
                }
                PromotionObstacle::LacksSnapshot(_) => format!(
                    ". Try again when `tidewater snapshot list {disk}` shows it there, or delete it"
                ),
                PromotionObstacle::InDoubt(host) => format!(
                    ". Bring its owner back, or accept that with `{}`",
                    disks::start_command(cluster, record, host)
                ),
                _ => {
                    let owner = &record.owner.host;
                    return refusal(
                        cluster,
                        disk,
                        &format!("{owner} does not serve it, and {obstacle}"),
                    );
                }
            };
            ApiError::conflict(format!("cannot promote {disk}: {obstacle}{advice}"))
        })?;
    let (changes, id) = standbys::start_promotion(record, standby, false, Change::Abort);
    if changes.is_empty() {
        return Ok((cluster.new_update(), id));
    }
    // Its guest would be held up for a handoff that the standby is too slow to reach. One that is in sync
    // is never refused, because its owner may have died since that report.
    if is_limping(cluster, record, standby) && record.in_sync().is_none() {
        let (disk, host) = (&record.name, &standby.host);
        let why = format!("the drive of {host}, or the path to it, is too slow");
        return Err(failure(cluster, disk, &why));
    }
    let mut update = cluster.new_update();
    if is_owner_alive {
        update = placement::arrive(cluster, update, record.vm.as_deref(), &standby.host)?;
    }
    let reason = Some(standbys::PROMOTED_INSTEAD);
    Ok((
        disks::revise_within(cluster, update, record, &changes, reason)?,
        id,
    ))
}

/// The error of a promotion that has begun and failed. An owner that still serves needs no recovery.
fn failure(cluster: &Cluster, disk: &DiskName, why: &str) -> ApiError {
    let Some(record) = (cluster.catalog.named(disk)).filter(|record| cluster.is_serving(record))
    else {
        return refusal(cluster, disk, why);
    };
    let mut standbys = record.standby_locations();
    ApiError::conflict(
        match standbys
            .next()
            .map(|at| record.expect_equal_after_handoff(at))
        {
            Some(Err(difference)) => format!("cannot promote {disk}: {difference}"),
            _ => format!(
                "cannot promote {disk}: {why}. {} still serves it. Try again when `tidewater disk show \
             {disk}` lists its standby as current",
                record.owner.host
            ),
        },
    )
}

/// The refusal of a promotion, with advice on what else the operator can do.
fn refusal(cluster: &Cluster, disk: &DiskName, why: &str) -> ApiError {
    let advice = (cluster.catalog.named(disk))
        .map(|it| format!(", or {}", disks::recovery_advice(cluster, it)));
    let advice = advice.unwrap_or_default();
    ApiError::conflict(format!(
        "cannot promote {disk}: {why}. Bring its hosts back{advice}"
    ))
}
