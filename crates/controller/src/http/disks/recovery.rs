//! Makes a new disk from what is left of another, and discards old copies that were kept for that.

use axum::extract::{Path, State};
use axum::{Extension, Json};
use jiff::Timestamp;
use tidewater_api::agent::CopyState;
use tidewater_api::{CopyRole, Disk, MoveState, RecoverDisk, RecoveredFrom};
use tidewater_ownership::{Change, CopyLocation, DiskName, DiskRecord, HostName, Origin, Retired};
use utoipa_axum::routes;

use super::creation::{await_created, insertion};
use crate::changes::new_copy_on;
use crate::cluster::Cluster;
use crate::controller::Caller;
use crate::failure::{ApiError, ApiResult};
use crate::http::reply::{REPORT_TIMEOUT, Reply, Routes, Shared};
use crate::store::Versioned;
use crate::{checks, clock, disks, roll_call, standbys};

pub(in crate::http) fn routes() -> Routes {
    Routes::new()
        .routes(routes!(recover_disk))
        .routes(routes!(discard_copy))
}

/// Makes a new disk from the standby's recovery point, or from a stale, quarantined or kept copy.
#[utoipa::path(post, path = "/v1/disks/{disk}/recover", tag = "disks", params(("disk" = String, Path)),
    responses((status = OK, body = Disk)))]
async fn recover_disk(
    State(controller): Shared,
    Extension(caller): Extension<Caller>,
    Path(disk): Path<DiskName>,
    Json(request): Json<RecoverDisk>,
) -> Reply<Disk> {
    controller.await_hosts().await;
    // A host that has just returned may not have heard yet that its copy is retired.
    let is_retired = |cluster: &Cluster| {
        let kept = request
            .from
            .as_ref()
            .and_then(|host| disks::kept_copy(cluster, &disk, host));
        let report = kept.and_then(|(_, retired)| cluster.copy_report(&retired.location));
        report.is_none_or(|copy| matches!(copy.state, CopyState::Stale | CopyState::Missing))
    };
    controller.wait_at_most(REPORT_TIMEOUT, is_retired).await;
    let decision = controller.decide(&caller, |cluster| {
        if let Some(host) = &request.from {
            checks::expect_host(cluster, host)?;
        }
        let (old, (source, mut from)) = choose_copy(cluster, &disk, request.from.as_ref())?;
        checks::expect_up(cluster, &source.host)?;
        if from.role != CopyRole::Standby {
            expect_not_overtaken(cluster, old, source)?;
            from.is_unfinished = disks::is_unfinished(cluster, source);
            from.may_be_overtaken = may_be_overtaken(cluster, old, source);
        }
        from.is_unfinished |= disks::has_unproven_point(cluster, source);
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
        // Rewriting the old record makes a concurrent update that would discard the source
        // conflict, and be decided again.
        Ok((
            insertion(cluster, &new)?.replace(&old.id, Some(old), &old.value),
            (new.id, from, (old.id, source.clone())),
        ))
    });
    let (id, mut from, (old, source)) = decision.await?;
    let disk = await_created(&controller, id, &request.new_name).await?;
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
    params(("disk" = String, Path), ("host" = String, Path)), responses((status = OK)))]
async fn discard_copy(
    State(controller): Shared,
    Extension(caller): Extension<Caller>,
    Path((disk, host)): Path<(DiskName, HostName)>,
) -> Reply<()> {
    let decision = controller.decide(&caller, |cluster| {
        let (record, change) = choose_discard(cluster, &disk, &host)?;
        Ok((disks::revise(cluster, record, &[change])?, ()))
    });
    decision.await.map(Json)
}

/// Chooses the copy to discard. If the host has both a stale and a kept copy, the stale one goes
/// first, because it holds nothing unique.
fn choose_discard<'a>(
    cluster: &'a Cluster,
    disk: &DiskName,
    host: &HostName,
) -> ApiResult<(&'a Versioned<DiskRecord>, Change)> {
    let is_stale_here = |retired: &&Retired| {
        retired.location.host == *host
            && retired.is_expendable()
            && !cluster.is_missing(&retired.location)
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
    Ok((
        record,
        Change::DiscardKept {
            copy: kept.location.copy,
        },
    ))
}

/// A copy to recover from, and its description for the operator.
type Source<'a> = (&'a CopyLocation, RecoveredFrom);

/// Chooses the copy to recover from, and the record that it belongs to. A copy that is kept on
/// `from` comes first, unless that host has a whole copy too, and the kept one is unfinished or superseded.
fn choose_copy<'a>(
    cluster: &'a Cluster,
    disk: &DiskName,
    from: Option<&HostName>,
) -> ApiResult<(&'a Versioned<DiskRecord>, Source<'a>)> {
    let kept = from.and_then(|host| disks::kept_copy(cluster, disk, host));
    let Some((record, kept)) = kept.filter(|(_, kept)| !cluster.is_missing(&kept.location)) else {
        let record = cluster.record(disk)?;
        return Ok((record, choose_unkept(cluster, record, from)?));
    };
    let whole = choose_unkept(cluster, record, from)
        .ok()
        .filter(|(other, _)| {
            (disks::is_unfinished(cluster, &kept.location)
                || disks::is_superseded(cluster, record, kept, other))
                && expect_not_overtaken(cluster, record, other).is_ok()
        });
    let kept = described(&kept.location, CopyRole::Stale, None);
    Ok((record, whole.unwrap_or(kept)))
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

/// Whether a former owner may have put writes in its image after its sync standby had taken the disk.
fn may_be_overtaken(cluster: &Cluster, record: &DiskRecord, source: &CopyLocation) -> bool {
    let retired = record.retired_copy(source.copy);
    let is_sound = cluster.copy_report(source).is_some_and(|copy| {
        let could_fail_over = copy
            .notes
            .in_sync
            .is_some_and(|(_, epoch)| epoch == copy.epochs.won);
        !could_fail_over || copy.state == CopyState::Quarantined
    });
    !is_sound && !retired.is_some_and(|old| old.stopped_first)
}

/// Refuses a former owner that may have been overtaken. A kept copy is exempt, because it may hold
/// flushed writes that no other copy has. The answer then warns the operator.
fn expect_not_overtaken(
    cluster: &Cluster,
    record: &DiskRecord,
    source: &CopyLocation,
) -> ApiResult<()> {
    let retired = record.retired_copy(source.copy);
    if retired.is_some_and(|old| old.kept.is_some()) || !may_be_overtaken(cluster, record, source) {
        return Ok(());
    }
    let (disk, host) = (&record.name, &source.host);
    Err(ApiError::conflict(format!(
        "cannot recover {disk}: the copy on {host} may have taken writes after its standby was \
         promoted, so it may match no point of the disk. If nothing better is left, copy the image \
         file that `tidewater disk show {disk}` lists, import it, and check its file system"
    )))
}

/// Chooses among the copies that are not kept. The standby's recovery point is preferred, unless its
/// replacement or one that the registry has forgotten has a newer one. Any
/// other copy is used only if `from` names its host.
fn choose_unkept<'a>(
    cluster: &'a Cluster,
    record: &'a DiskRecord,
    from: Option<&HostName>,
) -> ApiResult<Source<'a>> {
    let standby = match from {
        Some(host) => record.standby_locations().find(|at| at.host == *host),
        None => newest_standby(cluster, record),
    };
    let seeded = standby.filter(|location| standbys::is_seeded(cluster, record, location));
    let forgotten = disks::forgotten_standby(cluster, record, from);
    let durable = |at: &CopyLocation| cluster.copy_report(at).map(|copy| copy.durable);
    let newer = forgotten.filter(|at| {
        durable(at) > seeded.and_then(durable) && roll_call::is_genuine(cluster, record, at)
    });
    if let Some(standby) = newer.or(seeded).or(forgotten) {
        let (_, from) = described(
            standby,
            CopyRole::Standby,
            standbys::point_taken_at(cluster, standby),
        );
        let age_seconds = standbys::measured_lag(cluster, record, standby);
        return Ok((
            standby,
            RecoveredFrom {
                age_seconds,
                ..from
            },
        ));
    }
    let owner_state = cluster.copy_report(&record.owner).map(|copy| copy.state);
    let cannot_serve = matches!(owner_state, Some(CopyState::Quarantined | CopyState::Stale));
    if cannot_serve && from == Some(&record.owner.host) {
        return Ok(described(&record.owner, CopyRole::Owner, None));
    }
    // A restored registry retires a standby that it does not know, and that copy still has a point.
    let is_stale = |retired: &&Retired| {
        !retired.discard
            && (retired.owned.is_some()
                || standbys::point_taken_at(cluster, &retired.location).is_some())
    };
    let stale = record
        .retired
        .iter()
        .filter(is_stale)
        .filter(|retired| !cluster.is_missing(&retired.location));
    let named = stale
        .clone()
        .filter(|retired| retired.kept.is_none() && Some(&retired.location.host) == from);
    if let Some(newest) = named.max_by_key(|retired| retired.owned) {
        let taken_at = stale_copy_date(cluster, record, newest);
        return Ok(described(&newest.location, CopyRole::Stale, taken_at));
    }

    let why = match (standby, from) {
        (Some(_), _) => "its standby is still seeding, so it has no point".to_owned(),
        (None, Some(host)) => format!("{host} holds no stale copy of it"),
        (None, None) => "it has no standby".to_owned(),
    };
    let hosts: Vec<_> = stale
        .map(|retired| retired.location.host.as_str())
        .collect();
    let advice = match hosts[..] {
        [] => "No host has a stale copy for --from".to_owned(),
        _ => format!("--from can name a stale copy, on {}", hosts.join(" or ")),
    };
    Err(ApiError::conflict(format!(
        "cannot recover {}: {why}. {advice}",
        record.name
    )))
}

/// The record's standby, or its replacement if the owner is lost and that is known to have a newer point.
fn newest_standby<'a>(cluster: &Cluster, record: &'a DiskRecord) -> Option<&'a CopyLocation> {
    let mut standbys = record.standby_locations();
    let standby = standbys.next()?;
    // The last report of a host that is down may be out of date.
    let durable = |at: &CopyLocation| {
        let report = cluster.copy_report(at).filter(|_| cluster.is_up(&at.host));
        report
            .filter(|copy| !copy.is_unreadable)
            .map(|copy| copy.durable)
    };
    let is_newer = |replacement: &&CopyLocation| {
        cluster.is_owner_lost(record)
            && record.in_sync().is_none()
            && !record.differs(replacement.copy)
            && standbys::is_seeded(cluster, record, replacement)
            && durable(standby).is_some_and(|old| durable(replacement) > Some(old))
    };
    standbys.find(is_newer).or(Some(standby))
}

fn described(
    source: &CopyLocation,
    role: CopyRole,
    point_taken_at: Option<Timestamp>,
) -> Source<'_> {
    (
        source,
        RecoveredFrom {
            host: source.host.clone(),
            role,
            point_taken_at,
            age_seconds: None,
            is_unfinished: false,
            may_be_overtaken: false,
        },
    )
}
