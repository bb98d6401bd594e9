//! Sets the limits on a disk's I/O, and fetches the statistics of it.
//!
//! The counters are asked of the hosts when somebody wants them. If they were in the hosts'
//! reports, every disk that is merely read would be in every report.

use std::time::Duration;

use axum::extract::{Path, State};
use axum::{Extension, Json};
use tidewater_api::agent::HostTask;
use tidewater_api::{Disk, DiskLoad, DiskStats, GuestStats, LimitDisk};
use tidewater_cluster::{ApiError, Cluster};
use tidewater_ownership::{Change, DiskName, DiskRecord, HostName};
use tidewater_policy::disks::{self, load};
use tidewater_policy::views;
use utoipa_axum::routes;

use crate::controller::{Caller, Controller};
use crate::host_tasks::{HostTaskHandle, HostTaskState};
use crate::http::reply::{Reply, Routes, Shared};

/// How long the owner has to confirm new limits. A host that is silent for this long counts as down.
const OWNER_TIMEOUT: Duration = Duration::from_secs(5);
/// How long the hosts of guests have to answer, once the owner has. It is a judgement.
const GUESTS_TIMEOUT: Duration = Duration::from_secs(2);

pub(in crate::http) fn routes() -> Routes {
    Routes::new()
        .routes(routes!(limit_disk))
        .routes(routes!(disk_stats))
        .routes(routes!(disk_load))
}

/// Changes the limits on a disk's I/O, and waits until the owner has heard of them. They apply to
/// running guests, and stay with the disk wherever it goes.
#[utoipa::path(post, path = "/v1/disks/{disk}/limits", tag = "disks", params(("disk" = String, Path)),
    responses((status = OK, body = Disk)))]
async fn limit_disk(
    State(controller): Shared,
    Extension(caller): Extension<Caller>,
    Path(disk): Path<DiskName>,
    Json(request): Json<LimitDisk>,
) -> Reply<Disk> {
    controller.await_hosts().await;
    let decision = controller.decide(&caller, |cluster| {
        let record = cluster.record(&disk)?;
        let change = Change::SetIoLimits(request.applied_to(record.io_limits));
        Ok((disks::revise(cluster, record, &[change])?, ()))
    });
    decision.await?;
    // Orders that carry a task from after the decision carry the limits too.
    let owner = controller.read(|cluster| cluster.record(&disk).map(|it| it.owner.clone()))?;
    let unconfirmed = || {
        ApiError::unavailable(format!(
            "the limits of {disk} are stored, and apply once {} hears of them",
            owner.host
        ))
    };
    let task = HostTaskHandle::new(&controller, &owner.host, HostTask::IoStats(owner.copy));
    let task = task.ok_or_else(unconfirmed)?;
    let has_heard = |cluster: &Cluster| matches!(task.state(cluster), HostTaskState::Done(_));
    if !controller.wait_at_most(OWNER_TIMEOUT, has_heard).await {
        return Err(unconfirmed());
    }
    controller.read(|cluster| Ok(Json(views::disk(cluster, cluster.record(&disk)?))))
}

/// The counters of the requests that the disk's owner has served. They start again at zero when the
/// disk moves, and when its agent restarts. The hosts of its guests add their own counters.
#[utoipa::path(get, path = "/v1/disks/{disk}/stats", tag = "disks", params(("disk" = String, Path)),
    responses((status = OK, body = DiskStats)))]
async fn disk_stats(State(controller): Shared, Path(disk): Path<DiskName>) -> Reply<DiskStats> {
    controller.await_hosts().await;
    let record = controller.read_current(|cluster| Ok(cluster.record(&disk)?.value.clone()));
    let record = record.await?;
    let owner = &record.owner;
    let host = &owner.host;
    let refuse =
        |why: &str| ApiError::conflict(format!("{host} has no statistics of {disk}: {why}"));
    let host_task = HostTaskHandle::new(&controller, host, HostTask::IoStats(owner.copy))
        .ok_or_else(|| ApiError::unavailable(format!("{host} is busy with too many requests")))?;
    let asked = ask_guests_hosts(&controller, &record);
    let outcome = controller.until(|cluster| match host_task.state(cluster) {
        HostTaskState::Done(outcome) => Some(outcome.map_err(|why| refuse(&why))),
        HostTaskState::Running if cluster.is_up(host) => None,
        HostTaskState::Running => Some(Err(refuse("it is down"))),
        HostTaskState::Forgotten => Some(Err(ApiError::unavailable("the leader has changed"))),
    });
    let io_stats = outcome.await?.io_stats;
    let io = *io_stats.ok_or_else(|| refuse("it answered without them"))?;
    Ok(Json(DiskStats {
        disk,
        owner: host.clone(),
        io,
        guests: answers(&controller, asked).await,
        recent: Some(controller.read(|cluster| load::of_disk(cluster, &record))),
    }))
}

/// The host of a guest, and its task unless it cannot be asked.
type Asked<'a> = (HostName, Option<HostTaskHandle<'a>>);

fn ask_guests_hosts<'a>(controller: &'a Controller, record: &DiskRecord) -> Vec<Asked<'a>> {
    let mut hosts = controller.read(|cluster| {
        let can_answer = |host| {
            cluster.is_up(host)
                && (cluster.host_status(host)).is_some_and(|it| it.activities.are_measured())
        };
        Vec::from_iter(load::guest_hosts(cluster, record).map(|it| (it.clone(), can_answer(it))))
    });
    hosts.sort();
    let ask = |(host, can_answer): (HostName, bool)| {
        let task = || HostTaskHandle::new(controller, &host, HostTask::GuestStats(record.id));
        let task = can_answer.then(task).flatten();
        (host, task)
    };
    hosts.into_iter().map(ask).collect()
}

async fn answers(controller: &Controller, asked: Vec<Asked<'_>>) -> Vec<GuestStats> {
    let tasks = || asked.iter().filter_map(|(_, task)| task.as_ref());
    let answered = controller.wait_at_most(GUESTS_TIMEOUT, |cluster| {
        !tasks().any(|task| matches!(task.state(cluster), HostTaskState::Running))
    });
    answered.await;
    controller.read(|cluster| {
        let answer = |(host, task): &Asked| GuestStats {
            host: host.clone(),
            io: match task.as_ref().map(|task| task.state(cluster)) {
                Some(HostTaskState::Done(Ok(outcome))) => outcome.io_stats.map(|it| *it),
                _ => None,
            },
        };
        asked.iter().map(answer).collect()
    })
}

/// What the disk's guests have lately asked and waited for. It comes from the hosts' reports, so it is
/// there even if the owner is down.
#[utoipa::path(get, path = "/v1/disks/{disk}/load", tag = "disks", params(("disk" = String, Path)),
    responses((status = OK, body = DiskLoad)))]
async fn disk_load(State(controller): Shared, Path(disk): Path<DiskName>) -> Reply<DiskLoad> {
    let found =
        controller.read_current(|cluster| Ok(load::of_disk(cluster, cluster.record(&disk)?)));
    found.await.map(Json)
}
