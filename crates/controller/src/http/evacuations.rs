//! The calls that order, show and steer evacuations. They only store an intent, which the reconciler
//! carries out.

use std::collections::BTreeSet;
use std::time::Duration;

use axum::extract::{Path, State};
use axum::http::HeaderMap;
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use tidewater_api::wire::RESPOND_ASYNC;
use tidewater_api::{Blocked, Evacuation, EvacuationState, ReturnEvacuation, StartEvacuation};
use tidewater_cluster::store::{Avoid, Intent, Producer, Wish};
use tidewater_cluster::turns::ITEMS_PER_TURN;
use tidewater_cluster::{ApiError, ApiResult, Cluster, find_drive};
use tidewater_ownership::{DriveId, HostName};
use tidewater_policy::changes::{GIVE_UP_SECONDS, new_evacuation_id};
use tidewater_policy::{capacity, checks, hosts, intents, views};
use tokio::time::timeout;
use utoipa_axum::routes;

use super::reply::{Reply, Routes, Shared};
use crate::controller::{Caller, Controller};
use crate::live_state::lengthy;
use crate::reconciler::planning::{act, act_now, forecast};

/// How long the loops get to make the next host's moves in a large evacuation. It is a judgement.
const MOVES_TIMEOUT: Duration = Duration::from_secs(3);

pub(super) fn routes() -> Routes {
    Routes::new()
        .routes(routes!(list_evacuations, evacuate))
        .routes(routes!(show_evacuation))
        .routes(routes!(start_evacuation))
        .routes(routes!(return_evacuation))
        .routes(routes!(pause_evacuation))
        .routes(routes!(resume_evacuation))
        .routes(routes!(cancel_evacuation))
}

/// Evacuations, oldest first, without their moves. The move of a single VM is listed only until it ends.
#[utoipa::path(get, path = "/v1/evacuations", tag = "evacuations", responses((status = OK, body = [Evacuation])))]
async fn list_evacuations(State(controller): Shared) -> Reply<Vec<Evacuation>> {
    controller.catch_up().await?;
    controller.await_move_stats().await;
    let all = controller.read_moves(None, |cluster| {
        let entries = cluster.catalog.intents.of_producer(&Producer::Operator);
        Ok(entries
            .filter(|entry| entry.put().is_none() || entry.is_active())
            .map(|entry| Evacuation {
                moves: Vec::new(),
                other_moves: Vec::new(),
                unsafe_hosts: Vec::new(),
                ..views::evacuation(cluster, entry)
            })
            .collect())
    });
    let mut all: Vec<_> = all.await?;
    all.sort_by_key(|evacuation| evacuation.started_at);
    Ok(Json(all))
}

/// One evacuation.
#[utoipa::path(get, path = "/v1/evacuations/{id}", tag = "evacuations", params(("id" = String, Path)),
    responses((status = OK, body = Evacuation)))]
async fn show_evacuation(State(controller): Shared, Path(id): Path<String>) -> ApiResult<Response> {
    controller.catch_up().await?;
    controller.await_move_stats().await;
    let shown = show(&controller, &id).await?;
    Ok(lengthy(shown.moves.len(), || shown.into_response()))
}

async fn show(controller: &Controller, id: &str) -> Reply<Evacuation> {
    let show = |cluster: &Cluster| {
        Ok(Json(views::evacuation(
            cluster,
            cluster.evacuation_entry(id)?,
        )))
    };
    controller.read_moves(None, show).await
}

/// Cordons hosts, and moves every disk and standby off them. If one evacuation already covers
/// all those hosts, that one is the answer. Unless the request is only to prepare, it takes over
/// whatever has been prepared for those hosts.
///
/// With the header `Prefer: respond-async`, an order for more than 256 disks is answered once it is stored, and may not
/// have all its moves yet.
#[utoipa::path(post, path = "/v1/evacuations", tag = "evacuations", responses((status = OK, body = Evacuation)))]
async fn evacuate(
    State(controller): Shared,
    Extension(caller): Extension<Caller>,
    headers: HeaderMap,
    Json(request): Json<StartEvacuation>,
) -> Reply<Evacuation> {
    controller.await_hosts().await;
    controller.await_libvirt().await;
    controller.catch_up().await?;
    controller
        .examine_hosts(&request.hosts, &request.racks)
        .await;
    if request.dry_run {
        let entry = controller.read(|cluster| propose(cluster, &request))?;
        let forecast = forecast(&controller, &entry).await?;
        return Ok(Json(
            controller.read(|cluster| views::dry_run(cluster, &entry, forecast)),
        ));
    }
    let id = order(&controller, &caller, &request).await?;
    if !is_large(&controller, &id) {
        return plan_and_show(&controller, &id).await;
    }
    let (name, value) = RESPOND_ASYNC;
    if headers.get(name).is_none_or(|it| it != value) {
        await_moves(&controller, &id).await?;
    }
    show(&controller, &id).await
}

/// An evacuation, if there was one to check, with what it could not find a place for.
struct Checked(Option<(Intent, Vec<Blocked>)>);

impl Checked {
    async fn new(controller: &Controller, entry: Option<Intent>) -> ApiResult<Self> {
        let Some(entry) = entry else {
            return Ok(Self(None));
        };
        let forecast = forecast(controller, &entry).await?;
        let blocked = controller.read(|it| views::unplaced(it, &entry, &forecast, false));
        Ok(Self(Some((entry, blocked))))
    }

    /// Refuses `entry`, unless it is the evacuation that was checked, and everything has somewhere to go.
    fn expect_places(&self, entry: &Intent) -> ApiResult<()> {
        let (_, blocked) = (self.0.as_ref().filter(|(it, _)| it.wish == entry.wish))
            .ok_or_else(|| ApiError::unavailable("those hosts have just changed. Try again"))?;
        blocked.first().map_or(Ok(()), |Blocked { disk, reason }| {
            Err(ApiError::conflict(format!(
                "cannot evacuate {disk}, since {reason}"
            )))
        })
    }
}

/// Stores the evacuation if everything has somewhere to go, and returns its id.
async fn order(
    controller: &Controller,
    caller: &Caller,
    request: &StartEvacuation,
) -> ApiResult<String> {
    let _guard = controller.ordering_evacuation.lock().await;
    // Any refusal is left to the decision below, which knows what to do about a repeated request.
    let new = controller.read(|cluster| {
        let entry = propose(cluster, request).ok()?;
        matches!(covering(cluster, &entry), Ok(None)).then_some(entry)
    });
    let checked = Checked::new(controller, new).await?;
    let decision = controller.decide(caller, |cluster| {
        let entry = propose(cluster, request)?;
        if let Some(id) = covering(cluster, &entry)? {
            return Ok((cluster.new_update(), id));
        }
        checked.expect_places(&entry)?;
        let drive = emptied_drive(&entry).map(|(host, drive)| (host.clone(), drive));
        let (mut update, id) = intents::order_evacuation(cluster, entry);
        if let Some((host, drive)) = drive {
            update = hosts::cordon_drive(cluster, update, &host, drive, true)?;
        }
        Ok((update, id))
    });
    decision.await
}

/// The id of the evacuation that already covers all hosts of `entry`, if there is one. It is an error if
/// one covers only some of them.
fn covering(cluster: &Cluster, entry: &Intent) -> ApiResult<Option<String>> {
    if let Some((host, drive)) = emptied_drive(entry) {
        let existing = capacity::emptying(cluster, host, drive);
        return existing.map(|it| join(it, entry.hold)).transpose();
    }
    let mut others = entry.hosts().filter_map(|host| {
        let other = cluster.catalog.evacuation_of(host)?;
        (entry.is_preparing || !other.is_preparing).then_some((host, other))
    });
    let Some((host, other)) = others.next() else {
        return Ok(None);
    };
    let id = &other.id;
    if other
        .avoid()
        .is_some_and(|it| entry.hosts().all(|host| it.hosts.contains(host)))
    {
        let (wanted, allowed) = (entry.only_to(), other.only_to());
        if !wanted.is_empty() && wanted != allowed {
            return Err(ApiError::conflict(format!(
                "evacuation {id} already does that, with other destinations. Stop it with \
                 `tidewater evacuation cancel {id}`, and try again"
            )));
        }
        return join(other, entry.hold).map(Some);
    }
    Err(ApiError::conflict(format!(
        "{host} is already part of evacuation {id}. Leave it out"
    )))
}

fn emptied_drive(entry: &Intent) -> Option<(&HostName, DriveId)> {
    entry.avoid().and_then(|it| it.hosts.first().zip(it.drive))
}

/// The id of `existing`, as the answer to a request for the same work. A request to `hold` the moves is
/// refused if they would be handed over all the same.
fn join(existing: &Intent, hold: bool) -> ApiResult<String> {
    let id = &existing.id;
    if hold && !existing.hold && !existing.state.is_final() {
        return Err(ApiError::conflict(format!(
            "evacuation {id} already does that, and does not hold its moves. Stop it with \
             `tidewater evacuation cancel {id}`, and try again"
        )));
    }
    Ok(id.clone())
}

/// Plans at once, so that the response already shows the effect of the request.
pub(super) async fn plan_and_show(controller: &Controller, id: &str) -> Reply<Evacuation> {
    act_now(controller).await?;
    show(controller, id).await
}

/// Waits until the loops have made a move for each disk that is to leave. Their further rounds would take seconds, and
/// so would the hosts' examinations of their copies.
async fn await_moves(controller: &Controller, id: &str) -> ApiResult<()> {
    let lacks_move = |cluster: &Cluster, host: &HostName| {
        let mut owned = (cluster.catalog.on_host(host)).filter(|it| it.owner.host == *host);
        owned.any(|it| cluster.catalog.latest_move(id, it.id).is_none())
    };
    let mut hosts = controller.read(|cluster| {
        let intent = cluster.catalog.intents.get(id);
        Vec::from_iter(intent.into_iter().flat_map(|it| it.hosts()).cloned())
    });
    // They are stored in the order of their names.
    hosts.reverse();
    while !hosts.is_empty() {
        let before = hosts.len();
        let have_moves = controller.until(|cluster| {
            while hosts.pop_if(|host| !lacks_move(cluster, host)).is_some() {}
            (hosts.len() < before).then_some(())
        });
        // Some disk may be blocked. A round of the request's own then shows why.
        if timeout(MOVES_TIMEOUT, have_moves).await.is_err() {
            return act(controller).await;
        }
    }
    Ok(())
}

fn is_large(controller: &Controller, id: &str) -> bool {
    controller.read(|cluster| {
        let intent = (cluster.catalog.intents.get(id)).filter(|it| it.hosts().next().is_some());
        intent.is_some_and(|it| intents::scope(cluster, it).nth(ITEMS_PER_TURN).is_some())
    })
}

/// Builds the entry for a new evacuation, with the request's racks expanded into hosts.
fn propose(cluster: &Cluster, request: &StartEvacuation) -> ApiResult<Intent> {
    let mut hosts = BTreeSet::new();
    for host in &request.hosts {
        cluster.host_entry(host)?;
        hosts.insert(host);
    }
    for rack in &request.racks {
        checks::expect_rack(cluster, rack)?;
        hosts.extend(cluster.catalog.index.hosts.in_rack(rack));
    }
    if hosts.is_empty() {
        return Err(ApiError::invalid("name the hosts or racks to evacuate"));
    }
    for to in &request.to {
        cluster.host_entry(to)?;
        if hosts.contains(to) {
            return Err(ApiError::invalid(format!(
                "{to} is to be emptied, so leave it out of --to"
            )));
        }
    }
    let drive = match (&request.drive, &request.hosts[..]) {
        (None, _) => None,
        (Some(text), [host, ..]) if hosts.len() == 1 && !request.prepare => {
            Some(find_drive(cluster, host, text)?)
        }
        _ => {
            return Err(ApiError::invalid(
                "--drive goes with exactly one host, and not with --prepare",
            ));
        }
    };
    let avoid = Avoid {
        drive,
        hosts: hosts.into_iter().cloned().collect(),
        to: request.to.iter().cloned().collect(),
        ..Avoid::default()
    };
    Ok(Intent {
        is_preparing: request.prepare,
        hold: request.hold,
        all_at_once: request.all_at_once,
        give_up_seconds: request.give_up_seconds.unwrap_or(GIVE_UP_SECONDS),
        ..intents::new_intent(cluster, Wish::Avoid(avoid), Producer::Operator)
    })
}

/// Uncordons the hosts of an evacuation that has ended, and brings back the disks and standbys that left
/// them. The answer is a new evacuation, which is shown, paused and cancelled like any other. If such a
/// return is under way or has completed, that one is the answer.
#[utoipa::path(post, path = "/v1/evacuations/{id}/return", tag = "evacuations", params(("id" = String, Path)),
    responses((status = OK, body = Evacuation)))]
async fn return_evacuation(
    State(controller): Shared,
    Extension(caller): Extension<Caller>,
    Path(id): Path<String>,
    Json(request): Json<ReturnEvacuation>,
) -> Reply<Evacuation> {
    controller.await_hosts().await;
    // The hosts are opened first, so that a request which is cut short is completed by its retry.
    let uncordons = controller.read_current(|cluster| {
        // Any refusal is left to the decision, which knows what to do about a repeated request.
        let entry = (cluster.evacuation_entry(&id).ok()).filter(|_| caller.may_act(cluster));
        let due = entry.filter(|it| matches!(intents::existing_return(cluster, it), Ok(None)));
        let mut updates = due.map_or_else(Vec::new, |entry| intents::uncordons(cluster, entry));
        updates.extend(due.and_then(|entry| intents::reserve_return(cluster, entry)));
        Ok(updates)
    });
    controller
        .commit_all(uncordons.await?, &caller.name)
        .await?;
    let decision = controller.decide(&caller, |cluster| {
        let entry = cluster.evacuation_entry(&id)?;
        if let Some(existing) = intents::existing_return(cluster, entry)? {
            let existing = join(cluster.evacuation_entry(&existing)?, request.hold)?;
            return Ok((cluster.new_update(), existing));
        }
        if !intents::uncordons(cluster, entry).is_empty() {
            return Err(ApiError::unavailable("a host has just changed"));
        }
        let new = intents::reserved_return(cluster, entry)
            .ok_or_else(|| ApiError::unavailable("the evacuation has just changed"))?;
        Ok((
            intents::order_return(cluster, entry, new, request.hold),
            new.clone(),
        ))
    });
    plan_and_show(&controller, &decision.await?).await
}

/// Lets a prepared evacuation cordon its hosts, send what is left and hand its disks over. It need not
/// have copied everything yet. It is refused, and goes on preparing, if a disk or a standby has nowhere to go.
#[utoipa::path(post, path = "/v1/evacuations/{id}/start", tag = "evacuations", params(("id" = String, Path)),
    responses((status = OK, body = Evacuation)))]
async fn start_evacuation(
    State(controller): Shared,
    Extension(caller): Extension<Caller>,
    Path(id): Path<String>,
) -> Reply<Evacuation> {
    controller.await_hosts().await;
    controller.await_libvirt().await;
    let guard = controller.ordering_evacuation.lock().await;
    let started = |entry: &Intent| Intent {
        state: EvacuationState::Running,
        is_preparing: false,
        ..entry.clone()
    };
    let prepared = controller.read_current(|cluster| {
        let entry = cluster.evacuation_entry(&id).ok();
        let entry = entry.filter(|it| it.is_preparing && !it.state.is_final());
        // It is checked as a new evacuation that takes the preparation over.
        Ok(entry.map(|it| Intent {
            id: new_evacuation_id(),
            ..started(it)
        }))
    });
    let checked = Checked::new(&controller, prepared.await?).await?;
    let decision = controller.decide(&caller, |cluster| {
        let entry = cluster.evacuation_entry(&id)?;
        if matches!(
            entry.state,
            EvacuationState::Cancelled | EvacuationState::Failed
        ) {
            return Err(has_ended(entry));
        }
        if !entry.is_preparing {
            return Ok((cluster.new_update(), ()));
        }
        checked.expect_places(entry)?;
        let edit = intents::store(cluster, cluster.new_update(), &started(entry));
        Ok((edit.note(format!("evacuation {id} is started")), ()))
    });
    decision.await?;
    drop(guard);
    plan_and_show(&controller, &id).await
}

/// The refusal of a request for an evacuation that has ended.
fn has_ended(entry: &Intent) -> ApiError {
    let Intent { id, state, .. } = entry;
    let cause = entry.error.as_ref().map(|error| format!(" ({error})"));
    let cause = cause.unwrap_or_default();
    ApiError::conflict(format!(
        "evacuation {id} has ended as {state}{cause}. Start a new one"
    ))
}

/// Admits no more moves. Those that were admitted carry on.
#[utoipa::path(post, path = "/v1/evacuations/{id}/pause", tag = "evacuations", params(("id" = String, Path)),
    responses((status = OK, body = Evacuation)))]
async fn pause_evacuation(
    State(controller): Shared,
    Extension(caller): Extension<Caller>,
    Path(id): Path<String>,
) -> Reply<Evacuation> {
    set_state(&controller, &caller, &id, EvacuationState::Paused).await?;
    plan_and_show(&controller, &id).await
}

/// Admits moves again.
#[utoipa::path(post, path = "/v1/evacuations/{id}/resume", tag = "evacuations", params(("id" = String, Path)),
    responses((status = OK, body = Evacuation)))]
async fn resume_evacuation(
    State(controller): Shared,
    Extension(caller): Extension<Caller>,
    Path(id): Path<String>,
) -> Reply<Evacuation> {
    set_state(&controller, &caller, &id, EvacuationState::Running).await?;
    plan_and_show(&controller, &id).await
}

/// Aborts its moves, and leaves its standbys where they are unless they are out of service. Its hosts stay cordoned, if it
/// was started. Copies that were only prepared are deleted.
#[utoipa::path(post, path = "/v1/evacuations/{id}/cancel", tag = "evacuations", params(("id" = String, Path)),
    responses((status = OK, body = Evacuation)))]
async fn cancel_evacuation(
    State(controller): Shared,
    Extension(caller): Extension<Caller>,
    Path(id): Path<String>,
) -> Reply<Evacuation> {
    set_state(&controller, &caller, &id, EvacuationState::Cancelled).await?;
    plan_and_show(&controller, &id).await
}

/// Pauses, resumes or cancels an evacuation that has not ended.
async fn set_state(
    controller: &Controller,
    caller: &Caller,
    id: &str,
    state: EvacuationState,
) -> ApiResult<()> {
    let decision = controller.decide(caller, |cluster| {
        let entry = cluster.evacuation_entry(id)?;
        if entry.state.is_final() && entry.state != state {
            return Err(has_ended(entry));
        }
        let changed = match state.is_final() && entry.state != state {
            true => intents::ended(cluster, entry, state),
            false => Intent {
                state,
                ..entry.value.clone()
            },
        };
        let edit = intents::store(cluster, cluster.new_update(), &changed);
        Ok((edit.note(format!("evacuation {id} is {state}")), ()))
    });
    decision.await
}
