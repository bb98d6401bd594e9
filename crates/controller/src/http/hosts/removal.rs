//! Removes a host that is gone for good.
//!
//! A host may be named in more records than fit in one transaction. Those records are therefore
//! changed first, one step at a time, and the host's own entry is deleted last. A removal that is
//! interrupted can be repeated.

use axum::extract::{Path, State};
use axum::{Extension, Json};
use tidewater_api::Host;
use tidewater_cluster::store::{HighWaterMarksEntry, HostEntry, RegistryUpdate};
use tidewater_cluster::{ApiError, ApiResult, Cluster};
use tidewater_ownership::{DiskRecord, HostName};
use tidewater_policy::{checks, hosts, views};
use tokio::time::Instant;
use utoipa_axum::routes;

use crate::controller::{CONFLICTS_MAX, Caller, pause_for_answer};
use crate::http::reply::{REPORT_TIMEOUT, Reply, Routes, Shared};

pub(in crate::http) fn routes() -> Routes {
    Routes::new().routes(routes!(remove_host))
}

/// Forgets a host that is down. A disk that it owns must be promoted first if its standby is in sync.
/// Any other is written off: the disk is unavailable, and its copy is kept in case the host returns.
/// No disk waits for a host that was removed.
#[utoipa::path(delete, path = "/v1/hosts/{host}", tag = "hosts", params(("host" = String, Path)),
    responses((status = OK, body = Host)))]
async fn remove_host(
    State(controller): Shared,
    Extension(caller): Extension<Caller>,
    Path(host): Path<HostName>,
) -> Reply<Host> {
    controller.await_hosts().await;
    let is_settled = |cluster: &Cluster| {
        let mut records = cluster.catalog.on_host(&host);
        records
            .all(|record| cluster.catalog.is_settled(record) || cluster.waiting(record).is_some())
    };
    // Nothing is waived in order to settle them, because the removal may yet be refused.
    if controller.read(|cluster| !cluster.is_up(&host) && !is_settled(cluster)) {
        controller.wait_at_most(REPORT_TIMEOUT, is_settled).await;
    }
    let (mut waiting_since, mut rounds) = (Instant::now(), 0);
    while rounds < CONFLICTS_MAX {
        // Any refusal is left to the decision, which knows what to do about a repeated request.
        let edits = controller.read_current(|cluster| match caller.may_act(cluster) {
            true => Ok(remaining_steps(cluster, &host).unwrap_or_default()),
            false => Ok(Vec::new()),
        });
        let edits = edits.await?;
        if edits.is_empty() {
            break;
        }
        if let Some(why) = edits.iter().find_map(RegistryUpdate::why_held_back) {
            pause_for_answer(waiting_since, why).await?;
            continue;
        }
        controller.commit_all(edits, &caller.name).await?;
        (waiting_since, rounds) = (Instant::now(), rounds + 1);
    }
    let decision = controller.decide(&caller, |cluster| {
        let entry = cluster.host_entry(&host)?;
        if !remaining_steps(cluster, &host)?.is_empty() {
            return Err(ApiError::unavailable(format!(
                "copies keep being placed on {host}"
            )));
        }
        let waiver = hosts::removal_waiver(entry);
        let edit = cluster
            .new_update()
            .expect(&host, Some(entry))
            .put(&host, &waiver)
            .delete::<HostEntry>(&host)
            .delete::<HighWaterMarksEntry>(&host);
        Ok((
            edit.note(format!("{host} is removed")),
            views::host(cluster, &host, entry),
        ))
    });
    decision.await.map(Json)
}

/// The next updates that must be committed before `host` can be removed, or why it cannot be.
fn remaining_steps(cluster: &Cluster, host: &HostName) -> ApiResult<Vec<RegistryUpdate>> {
    cluster.host_entry(host)?;
    if cluster.is_up(host) {
        return Err(ApiError::conflict(format!(
            "{host} is up. Evacuate it and stop its agent first"
        )));
    }
    for record in cluster.catalog.on_host(host) {
        checks::expect_settled(cluster, record)?;
    }
    let mut owned = cluster
        .catalog
        .on_host(host)
        .filter(|record| record.owner.host == *host);
    // A standby that differs cannot be promoted. It stays, so that a disk can be recovered from it.
    let has_heir =
        |record: &DiskRecord| record.in_sync().is_some_and(|at| !record.differs(at.copy));
    if let Some(record) = owned.find(|record| has_heir(record)) {
        return Err(ApiError::conflict(format!(
            "{host} still owns disks whose standbys have every write, such as {0}. Promote each \
             first, with `tidewater standby promote {0}`",
            record.name
        )));
    }
    hosts::removal_steps(cluster, host)
}
