//! The call that compares a disk's copies, and stores what it finds.

use std::time::Duration;

use axum::extract::{Path, Query, State};
use axum::{Extension, Json};
use tidewater_api::agent::{HostTask, Verified};
use tidewater_api::{Verification, VerifyOptions};
use tidewater_cluster::fleet::HEARING_SECONDS;
use tidewater_cluster::{ApiError, ApiResult, Cluster, owner_flaw};
use tidewater_ownership::{Change, CopyLocation, Difference, DiskId, DiskName};
use tidewater_policy::facts::standbys::is_limping;
use tidewater_policy::{checks, disks, standbys};

use crate::controller::{Caller, Controller};
use crate::host_tasks::{HostTaskHandle, HostTaskState};
use crate::http::reply::{Reply, Shared};

/// A promotion gives its comparison this long, and the time to read the disk's data at the rate below. An owner
/// that is slower may be the very reason for the promotion. Both values are judgements.
const COMPARISON_SECONDS_MIN: u64 = 10;
const COMPARED_BYTES_PER_SECOND_MIN: u64 = 20_000_000;

/// Has the owner compare each replica with what it should hold. A difference raises an alert, which
/// lasts until a later verification finds none.
#[utoipa::path(post, path = "/v1/disks/{disk}/verify", tag = "disks", params(("disk" = String, Path), VerifyOptions),
    responses((status = OK, body = Verification)))]
pub(super) async fn verify_disk(
    State(controller): Shared,
    Extension(caller): Extension<Caller>,
    Path(disk): Path<DiskName>,
    Query(VerifyOptions { repair }): Query<VerifyOptions>,
) -> Reply<Verification> {
    let shared = (caller.request).map(|id| (id, disk.clone(), repair));
    let result = shared.map(|request| controller.verifications.result_of(request));
    let result = result.unwrap_or_default();
    let work = || async {
        let work = verify_and_repair(&controller, caller.clone(), disk, repair);
        // A late try may reach another leader, and must not repair what has come to differ since.
        match repair {
            true => controller.once(&caller, work).await,
            false => work.await,
        }
    };
    Ok(Json(result.get_or_try_init(work).await?.clone()))
}

async fn verify_and_repair(
    controller: &Controller,
    caller: Caller,
    disk: DiskName,
    repair: bool,
) -> ApiResult<Verification> {
    controller.await_hosts().await;
    // A repair destroys the evidence of a difference, and may be cut short. So it begins only once the
    // difference is stored, which also ends the trust in the backups that the replica has served.
    let is_stored = |cluster: &Cluster| {
        let record = cluster.record(&disk)?;
        Ok(record
            .replica_locations()
            .all(|replica| record.differs(replica.copy)))
    };
    if !repair || !controller.read_current(is_stored).await? {
        let verification =
            verify(controller, caller.clone(), disk.clone(), HostTask::Verify).await?;
        if !repair || verification.equal {
            return Ok(verification);
        }
    }
    verify(controller, caller, disk, HostTask::Repair).await
}

/// Compares the standby with an owner that serves and has no known flaw, before an operator's promotion. That is
/// refused if a difference gets stored. An owner that falls silent or cannot compare does not stop it.
pub(in crate::http) async fn compare_before_promotion(
    controller: &Controller,
    caller: &Caller,
    disk: &DiskName,
) {
    let is_useful = |cluster: &Cluster| {
        cluster.catalog.named(disk).is_some_and(|record| {
            cluster.is_serving(record)
                && cluster.has_reported_since(&record.owner.host, cluster.now - HEARING_SECONDS)
                && owner_flaw(cluster, record).is_none()
                && record.foreground_move().is_none()
                && standbys::check_promotion(cluster, record, true)
                    .is_ok_and(|standby| !is_limping(cluster, record, standby))
        })
    };
    let shared = (caller.request).map(|id| (id, disk.clone(), false));
    let shared = shared.map(|request| controller.verifications.result_of(request));
    let shared = shared.unwrap_or_default();
    let task = |id| HostTask::Audit {
        disk: id,
        is_hurried: true,
    };
    let work = || verify(controller, caller.clone(), disk.clone(), task);
    let data_bytes = controller.read(|cluster| {
        let owner = cluster.copy_report(&cluster.catalog.named(disk)?.owner)?;
        Some(owner.allocated_bytes)
    });
    let seconds = COMPARISON_SECONDS_MIN + data_bytes.unwrap_or(0) / COMPARED_BYTES_PER_SECOND_MIN;
    tokio::select! {
        biased;
        () = tokio::time::sleep(Duration::from_secs(seconds)) => {
            tracing::warn!(%disk, "promoting a standby whose comparison does not end");
        }
        () = controller.until(|cluster| (!is_useful(cluster)).then_some(())) => {}
        result = shared.get_or_try_init(work) => {
            if let Err(error) = result {
                tracing::warn!(%disk, %error, "promoting a standby that could not be compared");
            }
        }
    }
}

/// Has the owner compare its replicas once, and stores the result.
async fn verify(
    controller: &Controller,
    caller: Caller,
    disk: DiskName,
    task: impl FnOnce(DiskId) -> HostTask,
) -> ApiResult<Verification> {
    let before = controller
        .read_current(|cluster| cluster.record(&disk).map(|record| record.value.clone()))
        .await?;
    let (id, owner, epoch) = (before.id, before.owner.clone(), before.epoch);
    let refuse = |why: &str| ApiError::conflict(format!("cannot verify {disk}: {why}"));
    let task = task(id);
    let repair = matches!(task, HostTask::Repair(_));
    let host_task = HostTaskHandle::new(controller, &owner.host, task)
        .ok_or_else(|| refuse("its owner is busy with too many others. Try again later"))?;
    let outcome = controller.until(|cluster| {
        let record = cluster
            .catalog
            .disks
            .get(&id)
            .filter(|record| record.owner == owner && !record.deleted);
        match (host_task.state(cluster), record) {
            (HostTaskState::Done(outcome), _) => Some(outcome.map_err(|why| refuse(&why))),
            (HostTaskState::Running, Some(record)) => cluster
                .is_owner_lost(record)
                .then(|| refuse(&format!("{} does not serve it", owner.host)))
                .or_else(|| checks::expect_responsive(cluster, &owner).err())
                .map(Err),
            _ => Some(Err(ApiError::unavailable(
                "the disk changed hands while it was verified",
            ))),
        }
    });
    let Verified {
        compared,
        bytes_unreadable,
        ..
    } = outcome.await?;
    let differing = compared
        .iter()
        .filter(|replica| replica.bytes_different > 0);
    let found = Vec::from_iter(differing.map(|replica| Difference {
        replica: CopyLocation {
            host: replica.host.clone(),
            copy: replica.copy,
        },
        owner: owner.host.clone(),
        repaired_in: repair.then_some(epoch),
    }));
    let equal = found.is_empty();
    // The owner makes sure of the blocks that it has left out only if it knows of the difference.
    let replicas = compared
        .iter()
        .filter(|replica| replica.bytes_different == 0 && before.differs(replica.copy));
    let change = [Change::Verified {
        equal: replicas.map(|replica| replica.copy).collect(),
        found,
    }];
    // A retry that gets here has compared the copies anew, so it must store its own finding.
    let caller = Caller {
        is_retry: false,
        ..caller.without_request()
    };
    if !equal || controller.read(|cluster| cluster.catalog.index.differing.contains(&id)) {
        let decision = controller.decide(&caller, |cluster| {
            let record = cluster.catalog.disks.get(&id);
            let record = record.ok_or_else(|| refuse("it has been deleted"))?;
            Ok((disks::revise(cluster, record, &change)?, ()))
        });
        decision.await?;
    }
    if let Some(bytes) = bytes_unreadable.filter(|_| equal) {
        return Err(refuse(&Verified::only_unreadable(bytes)));
    }
    if let Some(new) = before.active_replacement()
        && equal
        && before.queued_promotion().is_some()
        && compared.iter().all(|it| it.copy != new.copy)
    {
        let host = &new.host;
        return Err(refuse(&format!(
            "the copy on {host} could not be compared; try again later"
        )));
    }
    Ok(Verification {
        disk,
        equal,
        compared,
    })
}
