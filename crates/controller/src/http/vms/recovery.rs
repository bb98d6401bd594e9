//! Makes a new VM's disks from the common point of another's standbys.
//!
//! That point moves on several times a second, and each new disk is made by a task of its own. So the
//! standbys' host is first asked to hold one point open, and every new record names that point. A disk
//! whose host no longer holds it fails to be made, and is never made from another point.

use std::collections::BTreeSet;
use std::time::Duration;

use axum::extract::{Path, State};
use axum::{Extension, Json};
use tidewater_api::agent::HostTask;
use tidewater_api::{CopyRole, RecoverVm, RecoveredFrom, Vm};
use tidewater_cluster::store::RegistryUpdate;
use tidewater_cluster::{ApiError, ApiResult, Cluster, clock};
use tidewater_ownership::{
    Change, CopyId, CopyLocation, Cut, DiskId, DiskName, DiskRecord, HostName, Origin, Role,
};
use tidewater_policy::changes::new_copy_on;
use tidewater_policy::facts::{standbys, units};
use tidewater_policy::{checks, disks, views};

use crate::controller::{Caller, Controller};
use crate::host_tasks::{HostTaskHandle, HostTaskState};
use crate::http::disks::creation::{await_created, insertion};
use crate::http::disks::recovery::recovered_size_bytes;
use crate::http::reply::{Reply, Shared};

/// How long to wait for a report that shows a common point, which a host that has just started or has just
/// got one has yet to send. Hosts report every second.
const REPORT_TIMEOUT: Duration = Duration::from_millis(1500);

/// Makes new disks that together equal the VM's disks at one instant. The old VM is left as it is.
#[utoipa::path(post, path = "/v1/vms/{vm}/recover", tag = "vms", params(("vm" = String, Path)),
    responses((status = OK, body = Vm)))]
pub(super) async fn recover_vm(
    State(controller): Shared,
    Extension(caller): Extension<Caller>,
    Path(vm): Path<String>,
    Json(request): Json<RecoverVm>,
) -> Reply<Vm> {
    controller.await_hosts().await;
    let is_reported = |cluster: &Cluster| {
        !choose_standby(cluster, &vm).is_ok_and(|(record, at)| {
            cluster.is_up(&at.host) && units::lacks_common_point(cluster, record, at)
        })
    };
    controller.wait_at_most(REPORT_TIMEOUT, is_reported).await;
    let source = controller.read_current(|cluster| {
        if let Some((host, copies)) = forgotten_point(cluster, &vm) {
            checks::expect_up(cluster, host)?;
            return Ok((host.clone(), copies, None, None));
        }
        let (record, standby) = choose_standby(cluster, &vm)?;
        if let Some((host, copies)) = promoted_point(cluster, record)
            && (*host == standby.host || units::lacks_common_point(cluster, record, standby))
        {
            checks::expect_up(cluster, host)?;
            // No owner measures the age of such a point.
            return Ok((host.clone(), copies, None, None));
        }
        checks::expect_up(cluster, &standby.host)?;
        if let Some(why) = standbys::why_unreadable(cluster, standby) {
            return Err(refusal(&vm, format!("a standby cannot be opened: {why}")));
        }
        if !standbys::is_seeded(cluster, record, standby) {
            return Err(refusal(&vm, "its standbys are still seeding"));
        }
        let age_seconds = standbys::measured_lag(cluster, record, standby);
        let taken_at = standbys::point_taken_at(cluster, standby);
        // A VM of one disk takes no cuts, so it has only that disk's point while a second disk is seeded.
        if request.partial && is_only_point(cluster, record, standby) {
            return Ok((
                standby.host.clone(),
                vec![standby.copy],
                age_seconds,
                taken_at,
            ));
        }
        let copies = units::standbys_on(cluster, record, &standby.host).or_else(|| {
            // A disk that has joined the VM may have no standby there yet.
            let there = units::unit(cluster, record).flat_map(|it| it.standby_locations());
            let there = there.filter(|at| at.host == standby.host);
            (request.partial).then(|| there.map(|at| at.copy).collect())
        });
        let copies = copies.ok_or_else(|| refusal(&vm, "its standbys are not all on one host"))?;
        Ok((standby.host.clone(), copies, age_seconds, taken_at))
    });
    let prepared = async {
        let (host, standbys, age_seconds, own_point_taken_at) = source.await?;
        let held = match standbys.len() > 1 {
            true => Some(hold_common_point(&controller, &vm, &host, standbys.clone()).await?),
            false => None,
        };
        let cut_taken_at = (held.as_ref()).map(|(_, cut)| clock::from_unix_millis(cut.taken_at));
        let is_unfinished = controller.read(|cluster| {
            standbys.iter().any(|&copy| {
                let host = host.clone();
                let at = CopyLocation { host, copy };
                // No common point is taken during a revert.
                disks::has_unproven_point(cluster, &at)
                    || (held.is_none()
                        && tidewater_policy::reverts::may_be_half_reverted(cluster, &at))
            })
        });
        let from = RecoveredFrom {
            host,
            role: CopyRole::Standby,
            point_taken_at: cut_taken_at.or(own_point_taken_at),
            age_seconds,
            is_unfinished,
            may_be_overtaken: false,
        };
        ApiResult::Ok((held, from, standbys))
    };
    let prepared = prepared.await;
    // A repeated request gets the first one's disks and point, whatever it has found itself.
    let decision = controller.decide(&caller, |cluster| {
        let (held, from, standbys) = prepared.as_ref().map_err(Clone::clone)?;
        let cut = held.as_ref().map(|(_, cut)| cut);
        let (update, disks) = new_disks(cluster, &vm, &request, &from.host, standbys, cut)?;
        Ok((update, (disks, from.clone())))
    });
    let (disks, from) = decision.await?;
    for (id, name) in &disks {
        if let Err(error) = await_created(&controller, &caller, *id, name).await {
            // After any other error the recovery goes on, and a retry waits for it again.
            if error.is_refusal() {
                delete_all(&controller, &caller, &disks).await?;
            }
            return Err(error);
        }
    }
    let recovered_from = Some(from);
    let shown = controller.read(|cluster| views::vm(cluster, request.new_name.as_str()));
    Ok(Json(Vm {
        recovered_from,
        ..shown
    }))
}

fn refusal(vm: &str, why: impl std::fmt::Display) -> ApiError {
    ApiError::conflict(format!(
        "cannot recover {vm}: {why}. `tidewater disk recover` makes a disk from its own standby's newest \
         point, which may not fit the VM's other disks"
    ))
}

/// The record's standby and its replacement, and its present and former owners, which may have kept pins from
/// their time as standbys.
fn possible_holders(record: &DiskRecord) -> impl Iterator<Item = &CopyLocation> {
    let former = (record.retired.iter()).filter(|it| !it.discard && it.owned.is_some());
    (record.standby_locations().chain([&record.owner])).chain(former.map(|it| &it.location))
}

/// When the cut was taken that `copy` reports as its part in a common point.
fn pinned_at(cluster: &Cluster, copy: &CopyLocation) -> Option<u64> {
    cluster.copy_report(copy)?.common_point_taken_at
}

/// The copy on `host` that may have a part in the newest common point there. A standby counts even if it reports
/// none, because it judges only by the other standbys.
fn holder<'a>(
    cluster: &'a Cluster,
    record: &'a DiskRecord,
    host: &HostName,
) -> Option<&'a CopyLocation> {
    let is_standby = |at: &CopyLocation| record.role(at.copy) == Some(Role::Standby);
    possible_holders(record)
        .chain(units::forgotten_holders(cluster, record))
        .filter(|at| at.host == *host && !cluster.is_missing(at))
        .filter(|at| is_standby(at) || pinned_at(cluster, at).is_some())
        .max_by_key(|at| (pinned_at(cluster, at), is_standby(at)))
}

/// The host with the newest common point of the record's unit that a promoted copy has a part in, and each
/// disk's [`holder`] there. That host may have no standby left.
fn promoted_point<'a>(
    cluster: &'a Cluster,
    record: &'a DiskRecord,
) -> Option<(&'a HostName, Vec<CopyId>)> {
    let hosts = BTreeSet::from_iter(possible_holders(record).map(|at| &at.host));
    let points = hosts.into_iter().filter_map(|host| {
        let holders = units::unit(cluster, record).map(|it| holder(cluster, it, host));
        let holders: Vec<_> = holders.collect::<Option<_>>()?;
        let taken_at = holders.iter().filter_map(|at| pinned_at(cluster, at)).min();
        let copies = Vec::from_iter(holders.iter().map(|at| at.copy));
        let standbys = units::standbys_on(cluster, record, host);
        (standbys.as_ref() != Some(&copies)).then_some((taken_at, host, copies))
    });
    points.max().map(|(_, host, copies)| (host, copies))
}

/// The host with the newest common point of `vm` that the registry has forgotten, and the [`holder`]s there.
fn forgotten_point<'a>(cluster: &'a Cluster, vm: &'a str) -> Option<(&'a HostName, Vec<CopyId>)> {
    let disks = || cluster.catalog.of_vm(vm);
    let forgotten = disks().flat_map(|it| units::forgotten_holders(cluster, it));
    let newest = forgotten.max_by_key(|at| pinned_at(cluster, at))?;
    let mut known = disks().flat_map(|it| it.standby_locations());
    let host = known
        .all(|at| pinned_at(cluster, at) <= pinned_at(cluster, newest))
        .then_some(&newest.host)?;
    let holders = disks().filter_map(|it| holder(cluster, it, host));
    let pinned = holders.filter(|at| pinned_at(cluster, at).is_some());
    let copies = Vec::from_iter(pinned.map(|at| at.copy));
    (copies.len() > 1).then_some((host, copies))
}

/// Chooses one of the unit's standbys, whose host and lag stand for those of all.
fn choose_standby<'a>(
    cluster: &'a Cluster,
    vm: &str,
) -> ApiResult<(&'a DiskRecord, &'a CopyLocation)> {
    checks::expect_vm(cluster, vm)?;
    let members = cluster
        .catalog
        .of_vm(vm)
        .filter(|record| !record.protected_with.is_empty());
    let standbys =
        members.filter_map(|record| Some((&record.value, &record.standby.as_ref()?.location)));
    let best = standbys.min_by_key(|(record, at)| {
        let has_point =
            (cluster.copy_report(at)).is_some_and(|it| it.common_point_taken_at.is_some());
        let is_seeded = standbys::is_seeded(cluster, record, at);
        (
            units::lacks_common_point(cluster, record, at),
            !has_point,
            !is_seeded,
        )
    });
    best.ok_or_else(|| refusal(vm, "it has no standbys from `tidewater vm protect`"))
}

/// Whether `standby` has no part in a common point, and no other disk of its unit has a point on its host.
fn is_only_point(cluster: &Cluster, record: &DiskRecord, standby: &CopyLocation) -> bool {
    let has_point_there = |other: &DiskRecord| {
        let mut standbys = other.standby_locations();
        standbys.any(|at| at.host == standby.host && standbys::is_seeded(cluster, other, at))
    };
    units::lacks_common_point(cluster, record, standby)
        && units::unit(cluster, record).all(|it| it.id == record.id || !has_point_there(it))
}

/// Has `host` hold the common point of its `standbys` open, until the returned handle is dropped.
async fn hold_common_point<'a>(
    controller: &'a Controller,
    vm: &str,
    host: &HostName,
    standbys: Vec<CopyId>,
) -> ApiResult<(HostTaskHandle<'a>, Cut)> {
    let locate = |&copy| CopyLocation {
        host: host.clone(),
        copy,
    };
    let locations = Vec::from_iter(standbys.iter().map(locate));
    let task = HostTaskHandle::new(controller, host, HostTask::HoldCommonPoint(standbys));
    let task = task.ok_or_else(|| {
        ApiError::conflict(format!(
            "{host} is busy with too many tasks. Try again later"
        ))
    })?;
    let outcome = controller.until(|cluster| match task.state(cluster) {
        HostTaskState::Done(Ok(done)) => Some(
            done.held
                .ok_or_else(|| refusal(vm, "its host holds no point")),
        ),
        HostTaskState::Done(Err(why)) => Some(Err(refusal(vm, why))),
        HostTaskState::Running => {
            let check = |at| checks::expect_responsive(cluster, at);
            let able = checks::expect_up(cluster, host)
                .and_then(|()| locations.iter().try_for_each(check));
            able.err().map(Err)
        }
        HostTaskState::Forgotten => Some(Err(ApiError::unavailable("the leader has changed"))),
    });
    let cut = outcome.await?;
    Ok((task, cut))
}

/// Decides the update that creates a new disk from each copy on `host` that has a part in `cut`. If there
/// is only one of `standbys`, it needs no cut, and is recovered from its newest point.
fn new_disks(
    cluster: &Cluster,
    vm: &str,
    RecoverVm { new_name, partial }: &RecoverVm,
    host: &HostName,
    standbys: &[CopyId],
    cut: Option<&Cut>,
) -> ApiResult<(RegistryUpdate, Vec<(DiskId, DiskName)>)> {
    if cluster.catalog.of_vm(new_name.as_str()).next().is_some() {
        return Err(ApiError::conflict(format!(
            "there is a VM {new_name} already. Choose another name"
        )));
    }
    let mut update = cluster.new_update();
    let mut disks = Vec::new();
    for old in cluster.catalog.of_vm(vm) {
        let is_member = !old.protected_with.is_empty()
            || units::forgotten_holders(cluster, old).next().is_some();
        let is_in_point = is_member && cut.is_none_or(|cut| cut.disks.contains(&old.id));
        let is_chosen = |at: &CopyLocation| {
            standbys.contains(&at.copy) && old.standby_locations().any(|it| it == at)
        };
        let source = holder(cluster, old, host).filter(|at| cut.is_some() || is_chosen(at));
        let Some(source) = source.filter(|_| is_in_point) else {
            if *partial {
                continue;
            }
            return Err(ApiError::conflict(format!(
                "cannot recover {vm}: its disk {} has no part in the standbys' common point. --partial \
                 recovers the other disks",
                old.name
            )));
        };
        let name = format!("{new_name}-{}", old.name)
            .parse()
            .map_err(ApiError::invalid)?;
        let from = source.copy;
        let origin = cut.map_or(Origin::Recovery { from }, |cut| Origin::CommonPoint {
            from,
            cut: cut.id,
        });
        let new = disks::new_record(
            cluster,
            name,
            recovered_size_bytes(cluster, old, source),
            origin,
            new_copy_on(host),
            Some(new_name.to_string()),
        )?;
        // Rewriting the old record makes a concurrent update that would discard the standby conflict.
        update = update
            .and(insertion(cluster, &new)?)?
            .replace(&old.id, Some(old), &old.value);
        disks.push((new.id, new.name));
    }
    if disks.is_empty() {
        return Err(refusal(vm, "its standbys have changed meanwhile"));
    }
    Ok((update, disks))
}

/// Deletes what is left of a recovery that has failed, so that no VM remains with only some of its disks.
async fn delete_all(
    controller: &Controller,
    caller: &Caller,
    disks: &[(DiskId, DiskName)],
) -> ApiResult<()> {
    let deletion = |cluster: &Cluster| {
        let records = cluster.catalog.records(disks.iter().map(|(id, _)| id));
        let mut update = cluster.new_update();
        for record in records.filter(|record| !record.deleted) {
            update = disks::revise_within(cluster, update, record, &[Change::Delete], None)?;
        }
        Ok((update, ()))
    };
    controller.decide(&caller.without_request(), deletion).await
}
