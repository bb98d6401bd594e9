//! The two calls that a guest may be waiting for: a compare-and-swap on a disk's record, and a
//! look-up of that record. They read the registry directly, so they need neither a leader nor an
//! up-to-date catalog.

use std::time::Duration;

use axum::Json;
use axum::extract::{Path, State};
use tidewater_api::agent::{CasRequest, CasResponse, Grant, LocatedRecord, RegistryMark};
use tidewater_ownership::{Change, DiskName, DiskRecord, HostName};
use tidewater_registry::Revision;
use tokio::time::timeout;
use utoipa_axum::routes;

use super::reply::{Reply, Routes, Shared};
use crate::changes;
use crate::cluster::no_such_disk;
use crate::controller::{CONFLICTS_MAX, Controller};
use crate::failure::{ApiError, ApiResult};
use crate::store::{Generation, NameEntry, RegistryUpdate, Tombstone, Versioned};

/// How long a claim waits for a permit. It is less than the second after which an agent asks
/// another controller too, which would double the work.
const PERMIT_TIMEOUT: Duration = Duration::from_millis(600);

pub(super) fn routes() -> Routes {
    Routes::new().routes(routes!(swap)).routes(routes!(locate))
}

/// One compare-and-swap on a disk's record, for a copy on the host that asks.
#[utoipa::path(post, path = "/v1/agents/{host}/swap", tag = "agents", params(("host" = String, Path)),
    request_body = Object, responses((status = OK, body = Object)))]
async fn swap(
    State(controller): Shared,
    Path(host): Path<HostName>,
    Json(request): Json<CasRequest>,
) -> Reply<CasResponse> {
    let not_its_own = || ApiError::forbidden(format!("{host} may ask only for its own copies"));
    let requesting_copy = request.change.requesting_copy().ok_or_else(not_its_own)?;
    let busy = |_| ApiError::unavailable("it is busy with other hosts' claims");
    let _permit = match request.change {
        Change::Claim { .. } => Some(
            timeout(PERMIT_TIMEOUT, controller.claim_permits.acquire())
                .await
                .map_err(busy)?,
        ),
        _ => None,
    };
    let store = &controller.store;
    for _ in 0..CONFLICTS_MAX {
        let ((generation, head), record) = tokio::try_join!(
            current_generation(&controller),
            store.get::<DiskRecord>(&request.disk)
        )?;
        controller.expect_run(&generation).await?;
        if request.seen > mark(&generation, head) {
            let why = format!("{host} has seen a later state of it");
            store
                .begin_generation(request.seen.generation, &why)
                .await?;
            continue;
        }
        // A disk that has neither a record nor a tombstone is about to get its record back.
        let is_settled = match &record {
            Some(record) => record.is_settled_for(&request.change, generation.number),
            None => {
                store.get::<Tombstone>(&request.disk).await?.is_some()
                    || matches!(request.change, Change::Release { .. })
            }
        };
        if !is_settled {
            return Err(unsettled());
        }
        let gone = || ApiError::not_found(format!("disk {} has been deleted", request.disk));
        let record = record.ok_or_else(gone)?;
        if record
            .copies()
            .any(|(location, _)| location.copy == requesting_copy && location.host != host)
        {
            return Err(not_its_own());
        }
        let epoch = request.change.target_epoch();
        let mut witnessed = record.clone();
        if epoch.is_some() {
            // This may be lower than before, because a standby lacks unacknowledged writes.
            witnessed.value.reached = request.position;
        }
        let changes = std::slice::from_ref(&request.change);
        let applied = controller.read(|cluster| {
            changes::apply_to_record(
                cluster,
                RegistryUpdate::new(Some(&generation)),
                &witnessed,
                changes,
                None,
            )
        });
        let (won, record, revision) = match applied {
            Err(_) => (false, record.value, head.max(record.version)),
            Ok((edit, after)) => match store.commit(edit, &format!("host {host}")).await? {
                Some(revision) => (true, after, revision),
                None => continue,
            },
        };
        let grant = epoch.filter(|_| won).map(|epoch| Grant {
            epoch,
            proof: generation.proof(record.id, &record.owner, epoch),
        });
        return Ok(Json(CasResponse {
            won,
            grant,
            located: located(&controller, record, &generation, revision),
        }));
    }
    Err(ApiError::unavailable(
        "too many other changes came in between",
    ))
}

fn unsettled() -> ApiError {
    ApiError::unavailable("the registry has restarted, and no roll call has settled the disk yet")
}

fn mark(generation: &Generation, at: Revision) -> RegistryMark {
    RegistryMark {
        generation: generation.number,
        revision: at.0,
    }
}

/// A disk's record as it is now, and the addresses of the hosts in it.
#[utoipa::path(get, path = "/v1/disks/{disk}/location", tag = "agents", params(("disk" = String, Path)),
    responses((status = OK, body = Object)))]
async fn locate(State(controller): Shared, Path(disk): Path<DiskName>) -> Reply<LocatedRecord> {
    let store = &controller.store;
    let ((generation, head), name) = tokio::try_join!(
        current_generation(&controller),
        store.get::<NameEntry>(&disk)
    )?;
    let record = match name {
        Some(name) => store.get::<DiskRecord>(&name.0).await?,
        None => None,
    };
    controller.expect_run(&generation).await?;
    let is_early = controller.read(|cluster| cluster.may_have_forgotten_disks());
    let record = match record.filter(|record| !record.deleted) {
        Some(record) if record.generation == generation.number => record,
        None if !is_early => return Err(no_such_disk(&disk)),
        _ => return Err(unsettled()),
    };
    let revision = head.max(record.version);
    Ok(Json(located(
        &controller,
        record.value,
        &generation,
        revision,
    )))
}

/// Reads the generation and the head revision from the registry, and waits until the catalog is of
/// that generation too.
async fn current_generation(
    controller: &Controller,
) -> ApiResult<(Versioned<Generation>, Revision)> {
    let store = &controller.store;
    let known = *controller.cached_revision.borrow();
    let (generation, head) =
        tokio::try_join!(store.get::<Generation>(Generation::ID), store.head())?;
    let unready = || ApiError::unavailable("it has not loaded the registry yet");
    let generation = generation.ok_or_else(unready)?;
    if known > Some(head) {
        controller.suspect_restart.notify_one();
        return Err(unready());
    }
    controller.reach(generation.version).await?;
    let is_cached =
        controller.read(|cluster| cluster.catalog.mark().generation == generation.number);
    is_cached.then_some((generation, head)).ok_or_else(unready)
}

fn located(
    controller: &Controller,
    record: DiskRecord,
    generation: &Generation,
    at: Revision,
) -> LocatedRecord {
    let peers = controller.read(|cluster| cluster.catalog.peers([&record]));
    LocatedRecord {
        mark: mark(generation, at),
        record,
        peers,
    }
}
