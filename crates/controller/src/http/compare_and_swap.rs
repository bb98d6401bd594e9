//! The calls that a guest may be waiting on. They go straight to the registry, so they need
//! neither a leader nor a mirror that is up to date.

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

/// Less than an agent waits before it asks another controller too, which would double the work.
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
    let asker = request.change.requesting_copy().ok_or_else(not_its_own)?;
    let busy = |_| ApiError::unavailable("it is busy with other hosts' claims");
    let _turn = match request.change {
        Change::Claim { .. } => Some(
            timeout(PERMIT_TIMEOUT, controller.claim_permits.acquire())
                .await
                .map_err(busy)?,
        ),
        _ => None,
    };
    let store = &controller.store;
    for _ in 0..CONFLICTS_MAX {
        let ((generation, head), record) =
            tokio::try_join!(present(&controller), store.get::<DiskRecord>(&request.disk))?;
        let has_gone_back = request.noted.generation == generation.number
            && record
                .as_ref()
                .is_some_and(|record| record.value.version < request.noted.version);
        if generation.is_disproved_by(request.seen, head) || has_gone_back {
            let spoiled = generation.number.max(request.seen.generation);
            store.begin_generation_for(&host, spoiled).await?;
            continue;
        }
        expect_heard(&controller, &host, &request, record.as_deref())?;
        let gone = || ApiError::not_found(format!("disk {} has been deleted", request.disk));
        let record = record.ok_or_else(gone)?;
        if record
            .copies()
            .any(|(location, _)| location.copy == asker && location.host != host)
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

/// After a restore, any of these hosts may have won an epoch that the record knows nothing of.
fn expect_heard(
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
                .find(|rival| catalog.awaits(rival))
        })
    });
    awaited.map_or(Ok(()), |awaited| Err(unheard(awaited)))
}

fn unheard(host: &HostName) -> ApiError {
    ApiError::unavailable(format!(
        "the registry was restored, and what happened on {host} before that is not yet known"
    ))
}

/// A disk's record as it is now, and the addresses of the hosts in it.
#[utoipa::path(get, path = "/v1/disks/{disk}/location", tag = "agents", params(("disk" = String, Path)),
    responses((status = OK, body = Object)))]
async fn locate(State(controller): Shared, Path(disk): Path<DiskName>) -> Reply<LocatedRecord> {
    let store = &controller.store;
    let ((generation, head), name) =
        tokio::try_join!(present(&controller), store.get::<NameEntry>(&disk))?;
    let record = match name {
        Some(name) => store.get::<DiskRecord>(&name.0).await?,
        None => None,
    };
    // A guest is dropped if its disk is said not to exist, and an awaited host may have it.
    let absent = || match controller.read(|cluster| restore::awaited_hosts(cluster).next().cloned())
    {
        Some(awaited) => unheard(&awaited),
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

/// The generation and the head as they are now. The mirror is of that generation afterwards, so
/// that it can tell which hosts are awaited; if it lags, that errs on the side of waiting.
async fn present(controller: &Controller) -> ApiResult<(Versioned<Generation>, Revision)> {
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
    let is_mirrored =
        controller.read(|cluster| cluster.catalog.mark().generation == generation.number);
    is_mirrored
        .then_some((generation, head))
        .ok_or_else(unready)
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
