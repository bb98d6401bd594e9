//! Makes a new disk from what is left of another, and discards old copies that were kept for that.

use axum::extract::{Path, Query, State};
use axum::{Extension, Json};
use jiff::Timestamp;
use tidewater_api::agent::{CopyState, HostTask};
use tidewater_api::{CopyRole, DiscardOptions, Disk, MoveState, RecoverDisk, RecoveredFrom};
use tidewater_cluster::store::{RegistryUpdate, Versioned};
use tidewater_cluster::{ApiError, ApiResult, Cluster, Flaw, clock, flaws, owner_flaw_beside};
use tidewater_ownership::{
    Change, CopyLocation, DiskName, DiskRecord, HostName, KeepReason, Origin, Retired,
};
use tidewater_policy::changes::{keep, new_copy_on};
use tidewater_policy::disks::{self, Condition, SurvivingCopy};
use tidewater_policy::facts::standbys;
use tidewater_policy::{capacity, checks};
use utoipa_axum::routes;

use super::creation::{await_created, insertion};
use crate::controller::{Caller, Controller};
use crate::host_tasks::{HostTaskHandle, HostTaskState};
use crate::http::reply::{REPORT_TIMEOUT, Reply, Routes, Shared};

pub(in crate::http) fn routes() -> Routes {
    Routes::new()
        .routes(routes!(recover_disk))
        .routes(routes!(discard_copy))
}

/// Makes a new disk from the standby's recovery point, or from a stale, unfinished, quarantined or kept copy.
/// While the owner is lost, a whole copy that is newer than the standby is used in its place.
#[utoipa::path(post, path = "/v1/disks/{disk}/recover", tag = "disks", params(("disk" = String, Path)),
    responses((status = OK, body = Disk)))]
async fn recover_disk(
    State(controller): Shared,
    Extension(caller): Extension<Caller>,
    Path(disk): Path<DiskName>,
    Json(request): Json<RecoverDisk>,
) -> Reply<Disk> {
    controller.await_hosts().await;
    let from = request.from.as_ref();
    // `copy_kept` names a host that has just returned before that has reported.
    let is_back = |cluster: &Cluster| {
        from.is_none_or(|host| {
            cluster.is_up(host) || disks::kept_copy(cluster, &disk, host).is_none()
        })
    };
    controller.wait_at_most(REPORT_TIMEOUT, is_back).await;
    await_owner_if_it_matters(&controller, &disk, from).await;
    let is_filling = |cluster: &Cluster| {
        choose_copy(cluster, &disk, from).is_ok_and(|(_, source)| is_being_filled(&source))
    };
    let was_filling = controller.read(is_filling);
    if was_filling {
        expect_room(&controller, &disk, &request).await?;
        let stop = |cluster: &Cluster| Ok((stop_filling(cluster, &disk, &request)?, ()));
        controller.decide(&caller.without_request(), stop).await?;
    }
    // Its host may not have heard yet that the copy is retired.
    let is_at_rest = |cluster: &Cluster| {
        let source = choose_copy(cluster, &disk, from)
            .ok()
            .map(|(_, source)| source);
        let retired = source.filter(|it| it.role == CopyRole::Stale);
        let report = retired.and_then(|it| cluster.copy_report(it.location));
        report.is_none_or(|copy| copy.state == CopyState::Stale)
    };
    controller.wait_at_most(REPORT_TIMEOUT, is_at_rest).await;
    let decision = controller.decide(&caller, |cluster| {
        let (old, surviving) = choose_copy(cluster, &disk, from)?;
        let (source, from) = (surviving.location, describe(cluster, old, &surviving));
        let origin = Origin::Recovery { from: source.copy };
        let name = request.new_name.clone();
        let owner = new_copy_on(&source.host);
        let new = disks::new_record(
            cluster,
            name,
            recovered_size_bytes(cluster, old, source),
            origin,
            owner,
            None,
        )?;
        let mut noted = old.value.clone();
        if let Some(retired) = noted.retired.iter_mut().find(|it| it.location == *source) {
            retired.recovered_as = Some(new.id);
            noted.version += 1;
        }
        // Rewriting the old record makes a concurrent update that would discard the source
        // conflict, and be decided again.
        Ok((
            insertion(cluster, &new)?.replace(&old.id, Some(old), &noted),
            (new.id, from, (old.id, source.clone())),
        ))
    });
    let tell_change = |mut error: ApiError| {
        if was_filling {
            error.0.message += ". The unfinished copy is kept now, and is no longer being filled";
        }
        error
    };
    let (id, mut from, (old, source)) = decision.await.map_err(tell_change)?;
    let created = await_created(&controller, &caller, id, &request.new_name).await;
    let disk = created.map_err(tell_change)?;
    // The decision may have gone by a report from before the host was restored. This one is from the
    // agent that has made the new disk.
    from.is_unfinished |= controller.read(|cluster| disks::has_unproven_point(cluster, &source));
    if from.role == CopyRole::Stale {
        from.point_taken_at = from.point_taken_at.and(controller.read(|cluster| {
            let record = cluster.catalog.disks.get(&old)?;
            stale_copy_date(cluster, record, record.retired_copy(source.copy)?)
        }));
    }
    Ok(Json(Disk {
        recovered_from: Some(from),
        ..disk
    }))
}

/// Returns the size of a disk that is made from the copy of `old` at `source`.
///
/// A kept copy may have grown without the registry's knowledge. A copy that is smaller than its disk keeps
/// its size, because its file system may allow no more, unless it is a standby that is about to grow.
pub(in crate::http) fn recovered_size_bytes(
    cluster: &Cluster,
    old: &DiskRecord,
    source: &CopyLocation,
) -> u64 {
    let is_standby = old.standby_locations().any(|standby| standby == source);
    match cluster.copy_report(source).filter(|it| it.size_bytes > 0) {
        Some(copy) if is_standby && copy.error.is_none() => copy.size_bytes.max(old.size_bytes),
        Some(copy) => copy.size_bytes,
        None => old.size_bytes,
    }
}

/// Deletes an old copy of a disk now, to free its space. That is the copy which a move left behind,
/// or else one that was kept because it may hold flushed writes that no other copy has. The disk of
/// a kept copy may have been deleted already.
#[utoipa::path(delete, path = "/v1/disks/{disk}/copies/{host}", tag = "disks",
    params(("disk" = String, Path), ("host" = String, Path), DiscardOptions), responses((status = OK)))]
async fn discard_copy(
    State(controller): Shared,
    Extension(caller): Extension<Caller>,
    Path((disk, host)): Path<(DiskName, HostName)>,
    Query(DiscardOptions { force, kept }): Query<DiscardOptions>,
) -> Reply<()> {
    let decision = controller.decide(&caller, |cluster| {
        let (record, change) = choose_discard(cluster, &disk, &host, kept)?;
        let update = match change {
            Change::Discard { copy } if force => {
                // Only the discard of a kept copy shows that an operator has accepted a loss.
                let at = CopyLocation { host: host.clone(), copy };
                let owned = record.retired_copy(copy).and_then(|old| old.owned);
                let keep = keep(&at, owned.unwrap_or(record.epoch), KeepReason::AheadOfOwner);
                disks::revise(cluster, record, &[keep, Change::DiscardKept { copy }])
            }
            _ if force => Err(ApiError::not_found(format!(
                "{host} has no stale copy of {disk}. Leave out --force to discard the one that is kept"
            ))),
            Change::Discard { copy } if owner_flaw_beside(cluster, record, copy).is_some() => {
                disks::revise(cluster, record, &[change]).map_err(|mut refusal| {
                    refusal.0.message += ", or pass --force to give up what only that copy has";
                    refusal
                })
            }
            Change::DiscardKept { copy } => {
                let at = CopyLocation { host: host.clone(), copy };
                tidewater_policy::snapshots::expect_not_last_holder(cluster, record, &at)?;
                disks::revise(cluster, record, &[change])
            }
            _ => disks::revise(cluster, record, &[change]),
        };
        Ok((update?, ()))
    });
    decision.await.map(Json)
}

/// Chooses the copy to discard. If the host has both a stale and a kept copy, the stale one goes
/// first, because it holds nothing unique. A request that may mean a stale copy never gets a kept one.
fn choose_discard<'a>(
    cluster: &'a Cluster,
    disk: &DiskName,
    host: &HostName,
    means_kept: bool,
) -> ApiResult<(&'a Versioned<DiskRecord>, Change)> {
    let is_stale_here = |retired: &&Retired| {
        !means_kept
            && retired.location.host == *host
            && retired.is_expendable()
            && !cluster.is_gone(&retired.location)
    };
    if let Ok(record) = cluster.record(disk)
        && let Some(stale) = record.retired.iter().find(is_stale_here)
    {
        return Ok((
            record,
            Change::Discard {
                copy: stale.location.copy,
            },
        ));
    }
    let (record, kept) = disks::kept_copy(cluster, disk, host).ok_or_else(|| {
        ApiError::not_found(format!(
            "no copy of {disk} is kept on {host}. `tidewater disk show {disk}` lists its copies"
        ))
    })?;
    if !means_kept && may_have_had_stale_copy(cluster, record, kept) {
        return Err(ApiError::conflict(format!(
            "{host} has no stale copy of {disk} any more. Its kept copy may hold flushed writes that no other \
             has. To delete that, add --kept"
        )));
    }
    Ok((
        record,
        Change::DiscardKept {
            copy: kept.location.copy,
        },
    ))
}

/// Whether a move may have left `kept` itself, or a copy beside it which has since expired or given way.
fn may_have_had_stale_copy(cluster: &Cluster, record: &DiskRecord, kept: &Retired) -> bool {
    let host = &kept.location.host;
    let kept_at = clock::from_unix_seconds(kept.since);
    (cluster.catalog.moves.values())
        .filter(|entry| entry.disk == record.id && !record.deleted)
        .any(|entry| {
            entry
                .ending
                .as_ref()
                .is_some_and(|ending| match ending.state {
                    MoveState::Completed => {
                        entry.from == *host && (kept.stopped_first || ending.at >= kept_at)
                    }
                    _ => {
                        entry.job.to.host == *host
                            && entry.job.to != kept.location
                            && ending.at >= kept_at
                    }
                })
        })
}

/// Waits until the owner has been heard or counts as down, if the choice of a copy depends on which.
async fn await_owner_if_it_matters(
    controller: &Controller,
    disk: &DiskName,
    from: Option<&HostName>,
) {
    let asked_at = controller.read(|cluster| cluster.fleet.now());
    let is_known = |cluster: &Cluster| {
        cluster.catalog.named(disk).is_none_or(|record| {
            let is_moot = match from {
                Some(host) => disks::source_on(cluster, record, host)
                    .is_none_or(|it| it.is_kept || it.condition != Condition::Unfinished),
                None => {
                    disks::default_source(cluster, record, true)
                        == disks::default_source(cluster, record, false)
                }
            };
            is_moot
                || !cluster.is_serving(record)
                || cluster.has_reported_since(&record.owner.host, asked_at)
        })
    };
    controller.wait_at_most(2 * REPORT_TIMEOUT, is_known).await;
}

/// Whether the copy is a replica without a recovery point, whose image its owner may still write to.
fn is_being_filled(source: &SurvivingCopy) -> bool {
    source.condition == Condition::Unfinished
        && matches!(source.role, CopyRole::Incoming | CopyRole::Standby)
}

/// Refuses a recovery that is known not to fit. A recovery leaves out blocks of zeroes, so if the image as a whole is too
/// large, its host counts the others.
async fn expect_room(
    controller: &Controller,
    disk: &DiskName,
    request: &RecoverDisk,
) -> ApiResult<()> {
    let fits = |cluster: &Cluster, at: &CopyLocation, data_bytes| {
        capacity::expect_room_to_recover(cluster, &at.host, &request.new_name, data_bytes)
    };
    let in_doubt = controller.read(|cluster| {
        let at = choose_copy(cluster, disk, request.from.as_ref())
            .ok()?
            .1
            .location;
        (fits(cluster, at, cluster.allocated_bytes(at)).is_err()).then(|| at.clone())
    });
    let Some(at) = in_doubt else { return Ok(()) };
    let Some(task) = HostTaskHandle::new(controller, &at.host, HostTask::CountData(at.copy)) else {
        return Ok(());
    };
    let counted = controller.until(|cluster| match task.state(cluster) {
        HostTaskState::Running if cluster.is_up(&at.host) => {
            checks::expect_responsive(cluster, &at).err().map(Err)
        }
        HostTaskState::Done(Ok(done)) => Some(fits(cluster, &at, done.data_bytes.unwrap_or(0))),
        // A copy with bad sectors may be all that is left, so the recovery is tried.
        _ => Some(Ok(())),
    });
    counted.await
}

/// The update that retires and keeps the replica which `request` is to read, if that is being filled. A new
/// copy takes its role, in case the owner returns.
fn stop_filling(
    cluster: &Cluster,
    disk: &DiskName,
    request: &RecoverDisk,
) -> ApiResult<RegistryUpdate> {
    let (old, source) = choose_copy(cluster, disk, request.from.as_ref())?;
    // A repeated request finds its disk made, and any other use of that name is about to be refused.
    if !is_being_filled(&source) || cluster.catalog.named(&request.new_name).is_some() {
        return Ok(cluster.new_update());
    }
    // Retiring the copy cannot be undone, so the controller's own checks come first.
    let (name, at) = (&request.new_name, source.location);
    let (origin, owner) = (Origin::Recovery { from: at.copy }, new_copy_on(&at.host));
    disks::new_record(cluster, name.clone(), old.size_bytes, origin, owner, None)?;
    disks::revise(
        cluster,
        old,
        &[keep(source.location, old.epoch, KeepReason::AheadOfOwner)],
    )
}

/// Chooses the copy to recover from, and the record that it belongs to. That may be a deleted disk's.
fn choose_copy<'a>(
    cluster: &'a Cluster,
    disk: &DiskName,
    from: Option<&HostName>,
) -> ApiResult<(&'a Versioned<DiskRecord>, SurvivingCopy<'a>)> {
    if let Some(host) = from {
        checks::expect_host(cluster, host)?;
    }
    let kept = from.and_then(|host| disks::kept_copy(cluster, disk, host));
    let record = match kept.filter(|(_, kept)| !cluster.is_gone(&kept.location)) {
        Some((record, _)) => record,
        None => cluster.record(disk)?,
    };
    let source = match from {
        Some(host) => disks::source_on(cluster, record, host),
        None => disks::default_source(cluster, record, !cluster.is_serving(record)),
    };
    let why = match (source, from) {
        (Some(source), _) => match obstacle(cluster, record, &source) {
            Some(why) => why,
            None => return Ok((record, source)),
        },
        (None, Some(host)) => {
            format!("{host} holds no stale copy of it, nor any other to recover from")
        }
        (None, None) => match &record.standby {
            Some(standby) if cluster.is_missing(&standby.location) => {
                "its standby is missing, or cannot be opened"
            }
            Some(_) => "its standby is still seeding, so it has no point",
            None => "it has no standby",
        }
        .to_owned(),
    };
    Err(ApiError::conflict(format!(
        "cannot recover {disk}: {why}. If its owner is lost, {}",
        disks::recovery_advice(cluster, record)
    )))
}

/// Why no disk can be made from `source` now, if that is so.
fn obstacle(cluster: &Cluster, record: &DiskRecord, source: &SurvivingCopy) -> Option<String> {
    let host = &source.location.host;
    // A replica that is seeded over an older image may have the only readable version of a block.
    let is_owner_damaged = flaws(cluster, record, &record.owner).any(Flaw::is_damage);
    let is_needless = match is_being_filled(source) {
        true => !cluster.is_owner_lost(record) && !record.is_written_off() && !is_owner_damaged,
        false => {
            !source.is_kept && owner_flaw_beside(cluster, record, source.location.copy).is_none()
        }
    };
    let why = match source.condition {
        _ if !source.is_reachable => return Some(format!("{host} is down")),
        Condition::Unopened => "cannot be opened",
        Condition::Overtaken if !source.is_recoverable() => {
            "may have taken writes after its standby was promoted, so it may match no point of the disk"
        }
        Condition::Unfinished if is_needless && source.role == CopyRole::Standby => {
            "is still seeding, so it has no point"
        }
        Condition::Unfinished if is_needless => {
            "is unfinished, and the owner has all that it holds"
        }
        _ => return None,
    };
    Some(format!("the copy on {host} {why}"))
}

/// Tells the operator what a disk that is made from `source` holds.
fn describe(cluster: &Cluster, record: &DiskRecord, source: &SurvivingCopy) -> RecoveredFrom {
    let location = source.location;
    let (point_taken_at, age_seconds) = match record.retired_copy(location.copy) {
        Some(old) if !source.is_kept => (stale_copy_date(cluster, record, old), None),
        None if source.role == CopyRole::Standby => (
            standbys::point_taken_at(cluster, location),
            standbys::measured_lag(cluster, record, location),
        ),
        _ => (None, None),
    };
    RecoveredFrom {
        host: location.host.clone(),
        role: source.role,
        point_taken_at,
        age_seconds,
        is_unfinished: source.condition == Condition::Unfinished
            || disks::has_unproven_point(cluster, location)
            || tidewater_policy::reverts::may_be_half_reverted(cluster, location),
        may_be_overtaken: source.condition == Condition::Overtaken,
    }
}

/// When the disk had the contents of its stale copy `old`, if that is known.
fn stale_copy_date(cluster: &Cluster, record: &DiskRecord, old: &Retired) -> Option<Timestamp> {
    standbys::point_taken_at(cluster, &old.location)
        .or_else(|| handed_over_at(cluster, record, old))
}

/// When a move took the disk from `old`, if that is how it was retired. A copy that a roll call or a rebuild
/// has retired may have been out of date long before. So may one whose host has been restored from a backup.
fn handed_over_at(cluster: &Cluster, record: &DiskRecord, old: &Retired) -> Option<Timestamp> {
    cluster.copy_report(&old.location).filter(|copy| {
        (!copy.is_in_doubt || copy.was_retired_whole) && Some(copy.durable.epoch) >= old.owned
    })?;
    let retired_at = clock::from_unix_seconds(old.since);
    let mut endings = (cluster.catalog.moves.values())
        .filter(|entry| entry.disk == record.id && entry.from == old.location.host)
        .filter_map(|entry| entry.ending.as_ref());
    // One update stores both times, but that of the retirement has only whole seconds.
    let is_its_move = endings.any(|ending| {
        ending.state == MoveState::Completed
            && ending.at.duration_since(retired_at).abs().as_secs() < 2
    });
    is_its_move.then_some(retired_at)
}
