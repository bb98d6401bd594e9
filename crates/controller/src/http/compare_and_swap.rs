//! The two calls that a guest may be waiting for: a compare-and-swap on a disk's record, and a
//! look-up of that record. They read the registry directly, so they need neither a leader nor an
//! up-to-date catalog.

use std::time::Duration;

use axum::Json;
use axum::extract::{Path, State};
use tidewater_api::agent::{CasRequest, CasResponse, LocatedRecord, RegistryMark};
use tidewater_ownership::{Change, DiskName, DiskRecord, HostName};
use tidewater_registry::Revision;
use tokio::time::timeout;
use utoipa_axum::routes;

use super::reply::{Reply, Routes, Shared};
use crate::cluster::Cluster;
use crate::cluster::no_such_disk;
use crate::controller::{CONFLICTS_MAX, Controller};
use crate::failure::{ApiError, ApiResult};
use crate::store::{Generation, NameEntry, RegistryUpdate, Versioned};
use crate::{changes, restore};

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
        let has_gone_back = request.noted.generation == generation.number
            && record
                .as_ref()
                .is_some_and(|record| record.value.version < request.noted.version);
        if generation.is_disproved_by(request.seen, head) || has_gone_back {
            let spoiled = generation.number.max(request.seen.generation);
            store.begin_generation_for(&host, spoiled).await?;
            continue;
        }
        expect_hosts_reported(&controller, &host, &request, record.as_deref())?;
        let gone = || ApiError::not_found(format!("disk {} has been deleted", request.disk));
        let record = record.ok_or_else(gone)?;
        if record
            .copies()
            .any(|(location, _)| location.copy == requesting_copy && location.host != host)
        {
            return Err(not_its_own());
        }
        let changes = std::slice::from_ref(&request.change);
        let applied = controller.read(|cluster| {
            changes::apply_to_record(
                cluster,
                RegistryUpdate::new(Some(&generation)),
                &record,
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
        return Ok(Json(CasResponse {
            won,
            located: located(&controller, record, &generation, revision),
        }));
    }
    Err(ApiError::unavailable(
        "too many other changes came in between",
    ))
}

/// After a restore, withholds a result until every host has reported that may have won an epoch
/// which the record knows nothing of.
fn expect_hosts_reported(
    controller: &Controller,
    host: &HostName,
    request: &CasRequest,
    record: Option<&DiskRecord>,
) -> ApiResult<()> {
    let awaited = controller.read(|Cluster { catalog, .. }| {
        if catalog.awaits(host) {
            return Some(host);
        }
        // The wait for other hosts is over for good once it has ended, or has been overruled.
        let generation = catalog.mark().generation;
        if record.is_some_and(|record| record.resumed_from(generation).is_some()) {
            return None;
        }
        let frozen = record.and_then(|record| catalog.freezing(record));
        frozen.or_else(|| {
            request
                .possible_owners
                .iter()
                .find(|possible_owner| catalog.awaits(possible_owner))
        })
    });
    awaited.map_or(Ok(()), |awaited| Err(not_reported(awaited)))
}

fn not_reported(host: &HostName) -> ApiError {
    ApiError::unavailable(format!(
        "the registry was restored, and what happened on {host} before that is not yet known"
    ))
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
    // A guest is dropped if its disk is said not to exist, and an awaited host may have it.
    let absent = || match controller.read(|cluster| restore::awaited_hosts(cluster).next().cloned())
    {
        Some(awaited) => not_reported(&awaited),
        None => no_such_disk(&disk),
    };
    let record = record.filter(|record| !record.deleted).ok_or_else(absent)?;
    let revision = head.max(record.version);
    Ok(Json(located(
        &controller,
        record.value,
        &generation,
        revision,
    )))
}

/// Reads the generation and the head revision from the registry, and waits until the catalog is of
/// that generation too. The catalog can then tell which hosts have yet to report. If it lags within
/// the generation, that only makes the caller wait longer.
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
        controller.suspect_restore.notify_one();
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
        mark: RegistryMark {
            generation: generation.number,
            revision: at.0,
        },
        record,
        peers,
    }
}
