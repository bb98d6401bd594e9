//! The calls that a guest may be waiting for: compare-and-swaps on disks' records, and a look-up of
//! one record. They read the registry directly, so they need neither a leader nor an up-to-date
//! catalog. The exception is the failover of a VM with several disks.

use std::collections::BTreeSet;
use std::time::Duration;

use axum::Json;
use axum::extract::{Path, Query, State};
use axum::http::HeaderMap;
use serde::Deserialize;
use tidewater_api::agent::{
    AgentKey, CLAIMS_MAX, CasRequest, CasResponse, Grant, LocatedRecord, RegistryMark,
};
use tidewater_api::wire::AGENT_HEADER;
use tidewater_cluster::fleet::{Seconds, WaitingRequest};
use tidewater_cluster::store::{
    Generation, HostEntry, NameEntry, RegistryUpdate, Tombstone, Versioned,
};
use tidewater_cluster::{ApiError, ApiResult, Cluster};
use tidewater_ownership::{Change, DiskId, DiskName, DiskRecord, HostName, Refusal};
use tidewater_policy::changes;
use tidewater_policy::failover::companions;
use tidewater_registry::Revision;
use tokio::sync::oneshot;
use tokio::time::timeout;
use utoipa_axum::routes;

use super::reply::{Reply, Routes, Shared};
use crate::controller::{CONFLICTS_MAX, Controller, Leader};

/// How long a claim waits for a permit. It is less than the second after which an agent asks
/// another controller too, which would double the work.
const PERMIT_TIMEOUT: Duration = Duration::from_millis(600);
/// The same for an agent that gets signs of life meanwhile. It is a judgement.
const PERMIT_TIMEOUT_WITH_SIGNS: Duration = Duration::from_secs(15);

/// How long a standby's request is kept open for the other standbys of its VM. Like [`PERMIT_TIMEOUT`], it is less
/// than the second after which an agent asks another controller too.
const COMPANIONS_TIMEOUT: Duration = Duration::from_millis(600);
/// How long such a request counts. It outlasts an agent's pause between two tries, and a disk is not given to a
/// standby that has stopped asking for longer.
const WAITING_REQUEST_SECONDS: Seconds = 3.0;

pub(super) fn routes() -> Routes {
    Routes::new()
        .routes(routes!(swap))
        .routes(routes!(claims))
        .routes(routes!(locate))
}

/// One compare-and-swap on a disk's record, for a copy or an attachment on the host that asks.
#[utoipa::path(post, path = "/v1/agents/{host}/swap", tag = "agents", params(("host" = String, Path)),
    request_body = Object, responses((status = OK, body = Object)))]
async fn swap(
    State(controller): Shared,
    Path(host): Path<HostName>,
    headers: HeaderMap,
    Json(request): Json<CasRequest>,
) -> Reply<CasResponse> {
    let change = &request.change;
    if change.requesting_copy().is_none() && change.requesting_host() != Some(&host) {
        return Err(not_its_own(&host));
    }
    let mut results = swap_each(&controller, &host, &headers, &[request]).await?;
    results.remove(0).map(Json)
}

/// Several claims of one host, each for another disk. A claim that `swap` would fail has no result.
#[utoipa::path(post, path = "/v1/agents/{host}/claims", tag = "agents", params(("host" = String, Path)),
    request_body = Vec<Object>, responses((status = OK, body = Vec<Object>)))]
async fn claims(
    State(controller): Shared,
    Path(host): Path<HostName>,
    headers: HeaderMap,
    Json(requests): Json<Vec<CasRequest>>,
) -> Reply<Vec<Option<CasResponse>>> {
    // Two claims for one disk would be decided from the same record, and both would win.
    let disks = BTreeSet::from_iter(requests.iter().map(|request| request.disk));
    if disks.len() != requests.len() || disks.len() > CLAIMS_MAX || !requests.iter().all(is_claim) {
        return Err(ApiError::invalid(format!(
            "this call takes only claims, for at most {CLAIMS_MAX} different disks"
        )));
    }
    let results = swap_each(&controller, &host, &headers, &requests).await?;
    Ok(Json(results.into_iter().map(Result::ok).collect()))
}

fn is_claim(request: &CasRequest) -> bool {
    matches!(request.change, Change::Claim { .. })
}

/// Decides each of `requests`, which must be for different disks, and returns one result for each.
/// The changes that win are committed in one transaction, and all are decided again if it conflicts.
async fn swap_each(
    controller: &Controller,
    host: &HostName,
    headers: &HeaderMap,
    requests: &[CasRequest],
) -> ApiResult<Vec<ApiResult<CasResponse>>> {
    let busy = |_| ApiError::unavailable("it is busy with other hosts' claims");
    let patience = match super::signs_of_life::can_wait(controller, headers) {
        true => PERMIT_TIMEOUT_WITH_SIGNS,
        false => PERMIT_TIMEOUT,
    };
    let _permit = match requests.iter().any(is_claim) {
        true => Some(
            timeout(patience, controller.claim_permits.acquire())
                .await
                .map_err(busy)?,
        ),
        false => None,
    };
    let store = &controller.store;
    let disks = Vec::from_iter(requests.iter().map(|request| request.disk));
    let seen = requests.iter().map(|request| request.seen).max();
    let key = headers.get(AGENT_HEADER);
    let key = key.map(|key| AgentKey(String::from_utf8_lossy(key.as_bytes()).into()));
    for _ in 0..CONFLICTS_MAX {
        let known = *controller.cached_revision.borrow();
        let read = store.read::<HostEntry, DiskRecord>(host, &disks).await?;
        let (generation, head) =
            current_generation(controller, known, read.generation, read.head).await?;
        let (entry, records) = (read.one, read.many);
        controller.expect_run(&generation).await?;
        if let Some(seen) = seen.filter(|seen| *seen > mark(&generation, head)) {
            let why = format!("{host} has seen a later state of it");
            store.begin_generation(seen.generation, &why).await?;
            continue;
        }
        if entry.as_ref().is_some_and(|it| !it.admits(key.as_ref())) {
            return Err(ApiError::superseded(format!(
                "another agent is registered as {host}"
            )));
        }
        let mut updates = Vec::new();
        let mut decisions = Vec::new();
        for (request, record) in requests.iter().zip(records.iter().cloned()) {
            let record = changeable(controller, host, &generation, request, record).await;
            decisions.push(record.map(|record| {
                let Ok((update, after)) = apply(controller, &generation, request, &record) else {
                    return Decision::Lost(record);
                };
                updates.push(update);
                Decision::Won(after)
            }));
        }
        let mut others = Vec::new();
        if let ([request], [Ok(Decision::Won(_))], [Some(record)]) =
            (requests, &decisions[..], &records[..])
        {
            match gather(controller, &generation, request, record, &mut updates).await? {
                Gathered::All(records) => others = records,
                Gathered::Waiting(answer) => {
                    let answer = timeout(COMPANIONS_TIMEOUT, answer).await;
                    let answer = answer.ok().and_then(Result::ok).ok_or_else(|| {
                        ApiError::unavailable("the other standbys of the VM have not asked yet")
                    });
                    return Ok(vec![answer]);
                }
            }
        }
        let mut updates = updates.into_iter();
        let revision = match updates.next() {
            Some(first) => {
                // A host whose claims are refused together asks for each by itself.
                let update = updates.try_fold(first, RegistryUpdate::and)?;
                let mut update = update.expect(host, entry.as_ref());
                let wins_epoch = (requests.iter().zip(&decisions)).any(|(request, decision)| {
                    request.change.target_epoch().is_some()
                        && matches!(decision, Ok(Decision::Won(_)))
                });
                if let Some(entry) = &entry
                    && wins_epoch
                    && entry.directory.is_some()
                    && !entry.has_owned
                {
                    let noted = HostEntry {
                        has_owned: true,
                        ..entry.value.clone()
                    };
                    update = update.put(host, &noted);
                }
                store.commit(update, &format!("host {host}")).await?
            }
            None => Some(head),
        };
        let Some(revision) = revision else {
            continue;
        };
        let respond = |request: &CasRequest, decision| match decision {
            Decision::Won(record) => CasResponse {
                won: true,
                grant: request.change.target_epoch().map(|epoch| Grant {
                    epoch,
                    proof: generation.grant(&record, epoch),
                }),
                located: located(controller, record, &generation, revision),
            },
            Decision::Lost(Versioned { value, version }) => CasResponse {
                won: false,
                grant: None,
                located: located(controller, value, &generation, head.max(version)),
            },
        };
        for (request, record) in others {
            let waiting =
                controller.read(|it| it.fleet.failovers.requests.lock().remove(&record.id));
            if let Some(waiting) = waiting.filter(|it| it.request.change == request.change) {
                (waiting
                    .answer
                    .send(respond(&request, Decision::Won(record))))
                .ok();
            }
        }
        let results = requests.iter().zip(decisions);
        return Ok(results
            .map(|(request, decision)| Ok(respond(request, decision?)))
            .collect());
    }
    Err(ApiError::unavailable(
        "too many other changes came in between",
    ))
}

/// Whether `request` must wait for those of other standbys, which only the leader collects. The answer may be
/// out of date, and the agent then asks again.
pub(super) fn needs_leader(controller: &Controller, request: &CasRequest) -> bool {
    matches!(
        request.change,
        Change::Failover { .. } | Change::Commit { .. }
    ) && controller.read(|cluster| {
        let record = cluster.catalog.disks.get(&request.disk);
        record.is_some_and(|it| !companions(cluster, it, &request.change).is_empty())
    })
}

/// Whether the standbys that must win their disks together have all asked.
enum Gathered {
    /// They have. These are the requests of the others, each with the record that it makes.
    All(Vec<(CasRequest, DiskRecord)>),
    /// The last one to ask will send the answer.
    Waiting(oneshot::Receiver<CasResponse>),
}

/// Adds to `updates` the requests that must win together with `request`, or leaves that one waiting for them.
async fn gather(
    controller: &Controller,
    generation: &Versioned<Generation>,
    request: &CasRequest,
    record: &Versioned<DiskRecord>,
    updates: &mut Vec<RegistryUpdate>,
) -> ApiResult<Gathered> {
    let may_have_companions = match request.change {
        Change::Failover { .. } => true,
        // An ordinary handoff has a guest paused, so it must not wait for this controller to catch up. The
        // record tells them apart, because it has just been read, whereas the catalog may lag.
        Change::Commit { .. } => (record.moving.as_ref()).is_some_and(|job| job.may_fail_over),
        _ => false,
    };
    if record.vm.is_none() || !may_have_companions {
        return Ok(Gathered::All(Vec::new()));
    }
    controller.reach(record.version).await?;
    let others = controller.read(|cluster| {
        Vec::from_iter(
            companions(cluster, record, &request.change)
                .into_iter()
                .cloned(),
        )
    });
    if others.is_empty() {
        return Ok(Gathered::All(Vec::new()));
    } else if *controller.leader.borrow() != Leader::This {
        return Err(ApiError::unavailable("it does not lead"));
    }
    let (answer, answered) = oneshot::channel();
    let asked: Option<Vec<_>> = {
        let view = controller.state.view();
        let (received, mut requests) = (view.fleet.now(), view.fleet.failovers.requests.lock());
        requests.retain(|_, it| received - it.received < WAITING_REQUEST_SECONDS);
        let waiting = WaitingRequest {
            request: request.clone(),
            version: record.version,
            received,
            answer,
        };
        requests.insert(record.id, waiting);
        let request_for = |other: &Versioned<DiskRecord>| {
            let waiting = requests.get(&other.id)?;
            (waiting.version == other.version && other.generation == generation.number)
                .then(|| waiting.request.clone())
        };
        others.iter().map(request_for).collect()
    };
    let Some(asked) = asked else {
        return Ok(Gathered::Waiting(answered));
    };
    let mut granted = Vec::new();
    for (request, record) in asked.into_iter().zip(&others) {
        let Ok((update, after)) = apply(controller, generation, &request, record) else {
            return Ok(Gathered::Waiting(answered));
        };
        updates.push(update);
        granted.push((request, after));
    }
    Ok(Gathered::All(granted))
}

/// What the rules of a disk's record make of one request.
enum Decision {
    /// The change is allowed, and makes this record once it is committed.
    Won(DiskRecord),
    /// This record rules the change out.
    Lost(Versioned<DiskRecord>),
}

/// Returns the `record` that was read for `request`, if it is settled and `host` may ask to change it.
async fn changeable(
    controller: &Controller,
    host: &HostName,
    generation: &Generation,
    request: &CasRequest,
    record: Option<Versioned<DiskRecord>>,
) -> ApiResult<Versioned<DiskRecord>> {
    // A disk that has neither a record nor a tombstone is about to get its record back.
    let is_settled = match &record {
        Some(record) => record.is_settled_for(&request.change, generation.number),
        None => {
            let tombstone = controller.store.get::<Tombstone>(&request.disk).await?;
            tombstone.is_some() || matches!(request.change, Change::Release { .. })
        }
    };
    if !is_settled {
        return Err(unsettled());
    }
    let gone = || ApiError::not_found(format!("disk {} has been deleted", request.disk));
    let record = record.ok_or_else(gone)?;
    let requesting_copy = request.change.requesting_copy();
    if record
        .copies()
        .any(|(location, _)| Some(location.copy) == requesting_copy && location.host != *host)
    {
        return Err(not_its_own(host));
    }
    Ok(record)
}

/// Returns the update that makes the requested change to `record`, and the record that results.
fn apply(
    controller: &Controller,
    generation: &Versioned<Generation>,
    request: &CasRequest,
    record: &Versioned<DiskRecord>,
) -> Result<(RegistryUpdate, DiskRecord), Refusal> {
    let mut witnessed = record.clone();
    if request.change.target_epoch().is_some() {
        // This may be lower than before, because a standby lacks unacknowledged writes.
        witnessed.value.reached = request.position;
    }
    let changes = std::slice::from_ref(&request.change);
    let update = RegistryUpdate::new(Some(generation));
    controller.read(|cluster| changes::apply_to_record(cluster, update, &witnessed, changes, None))
}

fn not_its_own(host: &HostName) -> ApiError {
    ApiError::forbidden(format!(
        "{host} may ask only for its own copies and attachments"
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

#[derive(Deserialize, utoipa::IntoParams)]
struct LocationQuery {
    /// The disk's id. If it is given, the name in the path does not matter.
    #[param(value_type = Option<String>)]
    id: Option<DiskId>,
    /// Fail if the registry takes no change. A source asks this before it closes its gate for a handoff.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    to_change: bool,
}

/// A disk's record as it is now, and the addresses of the hosts in it.
#[utoipa::path(get, path = "/v1/disks/{disk}/location", tag = "agents", params(("disk" = String, Path), LocationQuery),
    responses((status = OK, body = Object)))]
async fn locate(
    State(controller): Shared,
    Path(disk): Path<DiskName>,
    Query(query): Query<LocationQuery>,
) -> Reply<LocatedRecord> {
    let store = &controller.store;
    if query.to_change && store.registry.refuses_changes().await {
        return Err(ApiError::unavailable(
            "the registry takes no change. `tidewater alerts` says why",
        ));
    }
    let known = *controller.cached_revision.borrow();
    let read = store.read::<NameEntry, DiskRecord>(&disk, &[]).await?;
    let (generation, head) =
        current_generation(&controller, known, read.generation, read.head).await?;
    let record = match query.id.or(read.one.map(|name| name.0)) {
        Some(id) => store.get::<DiskRecord>(&id).await?,
        None => None,
    };
    controller.expect_run(&generation).await?;
    let is_early = controller.read(|cluster| {
        cluster.may_have_forgotten_disks() || query.id.is_some_and(|id| may_return(cluster, id))
    });
    let record = match record.filter(|record| !record.deleted) {
        Some(record) if record.generation == generation.number => record,
        None if !is_early => return Err(controller.read(|it| it.no_such_disk(&disk))),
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

/// Whether a disk that has no record may only have been forgotten. Its guest is dropped if it is said not to exist, so
/// that takes its tombstone, or the word of every host.
fn may_return(cluster: &Cluster, id: DiskId) -> bool {
    let may_have = |host| {
        let status = (cluster.host_status(host))
            .filter(|_| cluster.has_reported_since(host, cluster.fleet.generation_since));
        status.map_or_else(
            || !cluster.is_waived(host),
            |status| status.copies.values().any(|copy| copy.disk == id),
        )
    };
    let catalog = &cluster.catalog;
    let is_deleted = catalog.tombstones.contains_key(&id)
        || catalog.disks.get(&id).is_some_and(|record| record.deleted);
    !is_deleted && catalog.hosts.keys().any(may_have)
}

/// Checks the `generation` and the `head` revision that have just been read, against the revision that was `known` before.
/// It waits until the catalog is of that generation too.
async fn current_generation(
    controller: &Controller,
    known: Option<Revision>,
    generation: Option<Versioned<Generation>>,
    head: Revision,
) -> ApiResult<(Versioned<Generation>, Revision)> {
    let unready = || controller.lacks_registry("it has not loaded the registry yet");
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
