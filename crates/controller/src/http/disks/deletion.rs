//! Deletes a disk.
//!
//! A host that has just died still counts as up. So the owner is *away* unless it has reported since the request
//! arrived, without having rebooted. The copies that are kept for that reason are kept by the very update that
//! deletes the disk, and are released if the owner was only slow. A controller that dies in between keeps too much.

use std::collections::BTreeSet;
use std::time::Duration;

use axum::extract::{Path, Query, State};
use axum::{Extension, Json};
use parking_lot::Mutex;
use tidewater_api::{DeleteOptions, Disk};
use tidewater_cluster::fleet::Seconds;
use tidewater_cluster::{ApiError, ApiResult, Cluster, owner_flaw};
use tidewater_ownership::{
    Change, CopyId, CopyLocation, DiskId, DiskName, DiskRecord, Origin, Role,
};
use tidewater_policy::{disks, views, vms};

use super::in_use::{await_guest_counts, expect_unused};
use crate::controller::{Caller, Controller};
use crate::http::reply::{REPORT_TIMEOUT, Reply, Shared};

/// How long the owner's host gets to report before the disk is deleted without its word. It is asked to do so at once,
/// and would within a second anyway.
const OWNER_TIMEOUT: Duration = Duration::from_millis(1200);

/// What was known of the disk's owner when the request arrived.
struct Asked {
    at: Seconds,
    /// The owner's copy, and its open id if that had been reported.
    owner: Option<(CopyLocation, Option<u64>)>,
}

impl Asked {
    fn now(cluster: &Cluster, disk: &DiskName) -> Self {
        let with_open_id = |at: &CopyLocation| {
            let open = cluster.copy_report(at).filter(|it| !it.is_unreadable);
            (at.clone(), open.map(|it| it.open_id))
        };
        Self {
            at: cluster.fleet.now(),
            owner: cluster
                .catalog
                .named(disk)
                .map(|it| with_open_id(&it.owner)),
        }
    }

    /// A host that is still opening the copy cannot tell yet whether it has rebooted.
    fn is_known(&self, cluster: &Cluster, owner: &CopyLocation) -> bool {
        let is_opening = (cluster.copy_report(owner)).is_some_and(|it| it.is_unreadable)
            && !cluster.is_missing(owner);
        (cluster.has_reported_since(&owner.host, self.at) && !is_opening)
            || cluster.is_known_down(&owner.host)
    }

    fn has_answer(&self, cluster: &Cluster) -> bool {
        self.owner
            .as_ref()
            .is_none_or(|(at, _)| self.is_known(cluster, at))
    }

    fn is_owner_away(&self, cluster: &Cluster, record: &DiskRecord) -> bool {
        let owner = &record.owner;
        let before =
            (self.owner.as_ref()).and_then(|(at, open_id)| open_id.filter(|_| at == owner));
        let has_rebooted = (before.zip(cluster.copy_report(owner))).is_some_and(|(id, it)| {
            it.open_id != id && (it.is_in_doubt || cluster.is_missing(owner))
        });
        has_rebooted
            || !cluster.is_up(&owner.host)
            || !cluster.has_reported_since(&owner.host, self.at)
    }
}

/// Deletes a disk and its copies. A file that an earlier version imported in place stays, and so does a kept copy, such as the
/// owner's if its host is down. Answers with the disk as it was.
/// Refused, without `force`, while the disk is attached or a guest is connected to it.
#[utoipa::path(delete, path = "/v1/disks/{disk}", tag = "disks",
    params(("disk" = String, Path), DeleteOptions),
    responses((status = OK, body = Disk)))]
pub(super) async fn delete_disk(
    State(controller): Shared,
    Extension(caller): Extension<Caller>,
    Path(disk): Path<DiskName>,
    Query(DeleteOptions { force }): Query<DeleteOptions>,
) -> Reply<Disk> {
    let is_filling = |cluster: &Cluster| {
        Ok(cluster
            .catalog
            .named(&disk)
            .is_some_and(|it| it.is_being_filled()))
    };
    let was_filling = controller.read_current(is_filling).await?;
    controller.await_hosts().await;
    let asked = controller
        .read_current(|cluster| Ok(Asked::now(cluster, &disk)))
        .await?;
    let hosts = BTreeSet::from_iter(asked.owner.iter().map(|(at, _)| at.host.clone()));
    controller.ask_for_reports(&hosts);
    // Any refusal is left to the decision, which knows what to do about a repeated request.
    let counted = match force || was_filling {
        true => Ok(()),
        false => await_guest_counts(&controller, &disk).await,
    };
    (controller.wait_at_most(OWNER_TIMEOUT, |cluster| {
        was_filling || asked.has_answer(cluster)
    }))
    .await;
    let for_silence = Mutex::new(Vec::new());
    let decision = controller.decide(&caller, |cluster| {
        counted.clone()?;
        let record = cluster.record(&disk)?;
        // The operator may count on getting the file back.
        if was_filling && !record.is_being_filled() && matches!(record.origin, Origin::Raw { is_moved: true, .. }) {
            return Err(ApiError::conflict(format!(
                "the import of {disk} has ended meanwhile, so the disk is now the only copy of its file. To delete \
                 it all the same, give the command again"
            )));
        }
        vms::expect_not_being_adopted(cluster, record)?;
        if !force {
            expect_unused(cluster, record)?;
        }
        let changes = disks::deletion(cluster, record, asked.is_owner_away(cluster, record));
        // Unless more than its silence is known against the owner, its word is enough to release these.
        let is_only_silent = owner_flaw(cluster, record).is_none();
        *for_silence.lock() = Vec::from_iter(changes.iter().filter_map(|change| match change {
            Change::Keep { location, .. } if is_only_silent => Some(location.copy),
            _ => None,
        }));
        Ok((disks::revise(cluster, record, &changes)?, views::disk(cluster, record)))
    });
    let deleted: Disk = decision.await?;
    let for_silence = for_silence.into_inner();
    if !for_silence.is_empty() {
        release_if_owner_was_slow(&controller, &caller, &asked, deleted.id, &for_silence).await?;
    }
    // Wait briefly for the hosts that are up, so that the exports are gone when the response comes.
    let is_released = |cluster: &Cluster| {
        let record = cluster.catalog.disks.get(&deleted.id);
        let mut left = record.into_iter().flat_map(|record| record.copies());
        left.all(|(location, role)| role != Role::Discarded || !cluster.is_up(&location.host))
    };
    controller.wait_at_most(REPORT_TIMEOUT, is_released).await;
    Ok(Json(deleted))
}

/// Discards the `kept` copies of a deleted disk, if its owner turns out to have been there all along.
async fn release_if_owner_was_slow(
    controller: &Controller,
    caller: &Caller,
    asked: &Asked,
    disk: DiskId,
    kept: &[CopyId],
) -> ApiResult<()> {
    let is_known = |cluster: &Cluster| {
        cluster
            .catalog
            .disks
            .get(&disk)
            .is_none_or(|record| asked.is_known(cluster, &record.owner))
    };
    controller.wait_at_most(REPORT_TIMEOUT, is_known).await;
    let release = |cluster: &Cluster| {
        let record = cluster.catalog.disks.get(&disk);
        let Some(record) = record.filter(|it| !asked.is_owner_away(cluster, it)) else {
            return Ok((cluster.new_update(), ()));
        };
        let kept = kept
            .iter()
            .filter(|copy| record.keep_reason(**copy).is_some());
        let changes = Vec::from_iter(kept.map(|&copy| Change::DiscardKept { copy }));
        Ok((disks::revise(cluster, record, &changes)?, ()))
    };
    controller.decide(&caller.without_request(), release).await
}
