//! The calls that start, show and steer rollouts, and those with which hosts are taken and given back.

use std::time::Duration;

use axum::extract::{Path, Query, State};
use axum::{Extension, Json};
use tidewater_api::{
    CheckedHost, FailedMigration, FinishHost, Move, OwnTurn, Rollout, RolloutCursor, RolloutQuery,
    RolloutState, SetRollout, StartRollout, TakeHost,
};
use tidewater_cluster::store::rollouts::{Stage, Stored};
use tidewater_cluster::{ApiError, ApiResult, Cluster};
use tidewater_ownership::HostName;
use tidewater_policy::rollout::{self, facts};
use tidewater_policy::views;
use tokio::time::timeout;
use utoipa_axum::routes;

use super::agents::POLL_SECONDS;
use super::reply::{Reply, Routes, Shared};
use crate::controller::{Caller, Controller};
use crate::rollout::{change, change_turn, dry_run, inspect_if_failed};

/// The worker that a host is when it patches itself.
const OWN_SCRIPT: &str = "its own script";
/// How long an answer waits for a change, or for what its own change sets off. It is a judgement.
const CHANGE_TIMEOUT: Duration = Duration::from_secs(1);

pub(super) fn routes() -> Routes {
    Routes::new()
        .routes(routes!(list_rollouts, start_rollout))
        .routes(routes!(show_rollout))
        .routes(routes!(pause_rollout))
        .routes(routes!(resume_rollout))
        .routes(routes!(cancel_rollout))
        .routes(routes!(set_rollout))
        .routes(routes!(take_host))
        .routes(routes!(finish_host))
        .routes(routes!(report_check))
        .routes(routes!(due_migrations))
        .routes(routes!(report_failed_migration))
        .routes(routes!(skip_host))
        .routes(routes!(retry_host))
        .routes(routes!(await_own_turn))
        .routes(routes!(take_own_turn))
        .routes(routes!(finish_own_turn))
}

/// Rollouts, oldest first.
#[utoipa::path(get, path = "/v1/rollouts", tag = "rollouts", params(RolloutQuery),
    responses((status = OK, body = [Rollout])))]
async fn list_rollouts(
    State(controller): Shared,
    Query(query): Query<RolloutQuery>,
) -> Reply<Vec<Rollout>> {
    let ids = controller.read_current(|it| {
        Ok(Vec::from_iter(
            it.catalog.rollouts.all().map(|it| it.id().to_owned()),
        ))
    });
    let mut all = Vec::from_iter(
        ids.await?
            .iter()
            .filter_map(|id| show(&controller, id, query.brief).ok()),
    );
    all.sort_by_key(|rollout| rollout.started_at);
    Ok(Json(all))
}

/// One rollout.
#[utoipa::path(get, path = "/v1/rollouts/{id}", tag = "rollouts",
    params(("id" = String, Path), RolloutQuery, RolloutCursor), responses((status = OK, body = Rollout)))]
async fn show_rollout(
    State(controller): Shared,
    Path(id): Path<String>,
    Query(query): Query<RolloutQuery>,
    Query(cursor): Query<RolloutCursor>,
) -> Reply<Rollout> {
    controller.catch_up().await?;
    await_rollout(&controller, &id, |_, it| {
        Some(it.entry.version.0) != cursor.after
    })
    .await;
    show(&controller, &id, query.brief).map(Json)
}

fn show(controller: &Controller, id: &str, brief: bool) -> ApiResult<Rollout> {
    controller.scan(|cluster| rollout::show(cluster, id, brief))
}

/// Like [`show`], but the hundreds of workers that may ask at once share the work.
async fn show_to_worker(controller: &Controller, id: &str, brief: bool) -> ApiResult<Rollout> {
    if brief {
        let own = async { (id.to_owned(), show(controller, id, true)) };
        let (of, answer) = controller.rollouts.answers.share(own).await;
        if of == id {
            return answer;
        }
    }
    show(controller, id, brief)
}

async fn await_rollout(
    controller: &Controller,
    id: &str,
    condition: impl Fn(&Cluster, Stored) -> bool,
) {
    let holds = |cluster: &Cluster| {
        cluster
            .catalog
            .rollouts
            .get(id)
            .ok()
            .is_none_or(|it| condition(cluster, it))
    };
    controller.wait_at_most(CHANGE_TIMEOUT, holds).await;
}

/// Starts to empty hosts, a few at a time, and to hand each out to be patched. A host can be part of only one
/// rollout that has not ended. Except in a dry run, `options.expect_reboot` must be given.
#[utoipa::path(post, path = "/v1/rollouts", tag = "rollouts", request_body = StartRollout,
    responses((status = OK, body = Rollout)))]
async fn start_rollout(
    State(controller): Shared,
    Extension(caller): Extension<Caller>,
    Json(request): Json<serde_json::Value>,
) -> Reply<Rollout> {
    let has_chosen = request["options"].get("expect_reboot").is_some();
    let request: StartRollout = serde_json::from_value(request).map_err(ApiError::invalid)?;
    if !has_chosen && !request.dry_run {
        return Err(ApiError::invalid(
            "set options.expect_reboot to true if a host is back only once it has rebooted, and otherwise to false",
        ));
    }
    controller.await_hosts().await;
    controller.await_libvirt().await;
    let propose = |cluster: &Cluster| rollout::propose(cluster, &request, &caller.name);
    // Any refusal is left to the decision below, which knows what to do about a repeated request.
    if let Ok((_, roster)) = controller.read(propose) {
        controller.examine_machines(roster.0).await;
    }
    if request.dry_run {
        let proposed = controller.read_current(propose).await?;
        return dry_run(&controller, proposed).await.map(Json);
    }
    let decision = controller.decide(&caller, |cluster| {
        let (entry, roster) = propose(cluster)?;
        Ok((rollout::store(cluster, &entry, &roster), entry.id))
    });
    let id = decision.await?;
    await_rollout(&controller, &id, |cluster, _| {
        cluster.fleet.rollouts.contains_key(&id)
    })
    .await;
    show(&controller, &id, false).map(Json)
}

/// Lets no more moves start, and no more hosts go down. Moves and patches that are under way carry on.
#[utoipa::path(post, path = "/v1/rollouts/{id}/pause", tag = "rollouts", params(("id" = String, Path)),
    responses((status = OK, body = Rollout)))]
async fn pause_rollout(
    State(controller): Shared,
    Extension(caller): Extension<Caller>,
    Path(id): Path<String>,
) -> Reply<Rollout> {
    set_state(&controller, &caller, &id, RolloutState::Paused).await
}

/// Lets a rollout that is paused or halted go on. Hosts that have failed stay so.
#[utoipa::path(post, path = "/v1/rollouts/{id}/resume", tag = "rollouts", params(("id" = String, Path)),
    responses((status = OK, body = Rollout)))]
async fn resume_rollout(
    State(controller): Shared,
    Extension(caller): Extension<Caller>,
    Path(id): Path<String>,
) -> Reply<Rollout> {
    set_state(&controller, &caller, &id, RolloutState::Running).await
}

/// Aborts its moves, and puts its hosts back in use. One that is down is still waited for, and so is one that
/// an orchestrator may have seen ready.
#[utoipa::path(post, path = "/v1/rollouts/{id}/cancel", tag = "rollouts", params(("id" = String, Path)),
    responses((status = OK, body = Rollout)))]
async fn cancel_rollout(
    State(controller): Shared,
    Extension(caller): Extension<Caller>,
    Path(id): Path<String>,
) -> Reply<Rollout> {
    set_state(&controller, &caller, &id, RolloutState::Cancelled).await
}

async fn set_state(
    controller: &Controller,
    caller: &Caller,
    id: &str,
    state: RolloutState,
) -> Reply<Rollout> {
    change(controller, caller, id, |_, draft| draft.set_state(state)).await?;
    await_rollout(controller, id, rollout::has_taken_effect).await;
    show(controller, id, false).map(Json)
}

/// Changes the limits of a rollout that has not ended.
#[utoipa::path(post, path = "/v1/rollouts/{id}/set", tag = "rollouts", params(("id" = String, Path)),
    request_body = SetRollout, responses((status = OK, body = Rollout)))]
async fn set_rollout(
    State(controller): Shared,
    Extension(caller): Extension<Caller>,
    Path(id): Path<String>,
    Json(request): Json<SetRollout>,
) -> Reply<Rollout> {
    let command = change(&controller, &caller, &id, |cluster, draft| {
        rollout::set_limits(cluster, draft, &request)
    });
    command.await?;
    show(&controller, &id, false).map(Json)
}

/// Makes the caller the one who patches a host that is ready. This is refused if another has taken the host, or if
/// it may not go down any more. The host's timeout starts now.
#[utoipa::path(post, path = "/v1/rollouts/{id}/hosts/{host}/take", tag = "rollouts",
    params(("id" = String, Path), ("host" = String, Path), RolloutQuery), responses((status = OK, body = Rollout)))]
async fn take_host(
    State(controller): Shared,
    Extension(caller): Extension<Caller>,
    Path((id, host)): Path<(String, HostName)>,
    Query(query): Query<RolloutQuery>,
    Json(request): Json<TakeHost>,
) -> Reply<Rollout> {
    take(&controller, &caller, &id, &host, &request).await?;
    show_to_worker(&controller, &id, query.brief)
        .await
        .map(Json)
}

async fn take(
    controller: &Controller,
    caller: &Caller,
    id: &str,
    host: &HostName,
    request: &TakeHost,
) -> ApiResult<()> {
    // A new leader must hear from the hosts before it can tell that one is safe.
    await_rollout(controller, id, |cluster, it| {
        let is_known =
            || facts(cluster, it, host).is_safe && rollout::draft(cluster, it).doubt().is_none();
        cluster.fleet.has_long_listened() || is_known()
    })
    .await;
    let (name, request) = (host.clone(), request.clone());
    let command = change_turn(controller, caller, id, host, move |cluster, draft| {
        let hindrance = || views::describe_obstacles(cluster, &name).join("; ");
        draft.take(
            &name,
            &request,
            facts(cluster, draft.stored, &name),
            hindrance,
        )
    });
    command.await
}

/// Says that a host has been patched, or that its patch has failed. A patched host is done once it reports again.
#[utoipa::path(post, path = "/v1/rollouts/{id}/hosts/{host}/done", tag = "rollouts",
    params(("id" = String, Path), ("host" = String, Path), RolloutQuery), responses((status = OK, body = Rollout)))]
async fn finish_host(
    State(controller): Shared,
    Extension(caller): Extension<Caller>,
    Path((id, host)): Path<(String, HostName)>,
    Query(query): Query<RolloutQuery>,
    Json(request): Json<FinishHost>,
) -> Reply<Rollout> {
    finish(&controller, &caller, &id, &host, &request).await?;
    await_rollout(&controller, &id, |cluster, it| {
        it.turn(&host).stage != Stage::Patched || !cluster.is_up(&host)
    })
    .await;
    show_to_worker(&controller, &id, query.brief)
        .await
        .map(Json)
}

async fn finish(
    controller: &Controller,
    caller: &Caller,
    id: &str,
    host: &HostName,
    request: &FinishHost,
) -> ApiResult<()> {
    if request.failure.is_none() {
        inspect_if_failed(controller, id, host).await?;
    }
    let (name, request) = (host.clone(), request.clone());
    let command = change_turn(controller, caller, id, host, move |cluster, draft| {
        draft.finish(&name, &request, &facts(cluster, draft.stored, &name))
    });
    command.await
}

/// Says how the operator's check of a patched host has gone. A pass need only be reported while `check_due` is set.
#[utoipa::path(post, path = "/v1/rollouts/{id}/hosts/{host}/checked", tag = "rollouts",
    params(("id" = String, Path), ("host" = String, Path), RolloutQuery), responses((status = OK, body = Rollout)))]
async fn report_check(
    State(controller): Shared,
    Extension(caller): Extension<Caller>,
    Path((id, host)): Path<(String, HostName)>,
    Query(query): Query<RolloutQuery>,
    Json(request): Json<CheckedHost>,
) -> Reply<Rollout> {
    let command = change(&controller, &caller, &id, |cluster, draft| {
        draft.take_check(&host, &request, &facts(cluster, draft.stored, &host))
    });
    command.await?;
    show(&controller, &id, query.brief).map(Json)
}

/// With `safeguards.migrate`, the moves of the VMs whose disks are all ready. Migrate each VM, and then complete its moves.
#[utoipa::path(get, path = "/v1/rollouts/{id}/migrations", tag = "rollouts", params(("id" = String, Path)),
    responses((status = OK, body = [Move])))]
async fn due_migrations(State(controller): Shared, Path(id): Path<String>) -> Reply<Vec<Move>> {
    let moves = controller.read_current(|cluster| {
        Ok(rollout::due_migrations(
            cluster,
            cluster.catalog.rollouts.get(&id)?,
        ))
    });
    moves.await.map(Json)
}

/// Says that a VM could not be migrated, which counts towards `max_failures`. Abort its moves afterwards.
#[utoipa::path(post, path = "/v1/rollouts/{id}/migrations/failed", tag = "rollouts", params(("id" = String, Path)),
    request_body = FailedMigration, responses((status = OK)))]
async fn report_failed_migration(
    State(controller): Shared,
    Extension(caller): Extension<Caller>,
    Path(id): Path<String>,
    Json(request): Json<FailedMigration>,
) -> Reply<()> {
    change(&controller, &caller, &id, |_, draft| {
        draft.fail_migration(&request)
    })
    .await
    .map(Json)
}

/// Leaves a host out of the rollout. One that has gone down is cordoned.
#[utoipa::path(post, path = "/v1/rollouts/{id}/hosts/{host}/skip", tag = "rollouts",
    params(("id" = String, Path), ("host" = String, Path)), responses((status = OK, body = Rollout)))]
async fn skip_host(
    State(controller): Shared,
    Extension(caller): Extension<Caller>,
    Path((id, host)): Path<(String, HostName)>,
) -> Reply<Rollout> {
    change(&controller, &caller, &id, |_, draft| draft.skip(&host)).await?;
    show(&controller, &id, false).map(Json)
}

/// Has a host handed out again, which has failed, was skipped, or is down with nobody patching it.
#[utoipa::path(post, path = "/v1/rollouts/{id}/hosts/{host}/retry", tag = "rollouts",
    params(("id" = String, Path), ("host" = String, Path)), responses((status = OK, body = Rollout)))]
async fn retry_host(
    State(controller): Shared,
    Extension(caller): Extension<Caller>,
    Path((id, host)): Path<(String, HostName)>,
) -> Reply<Rollout> {
    change(&controller, &caller, &id, |_, draft| draft.retry(&host)).await?;
    show(&controller, &id, false).map(Json)
}

/// The turn that `host` is to take or to finish by itself, if it has one.
fn own_turn(controller: &Controller, host: &HostName) -> Option<OwnTurn> {
    controller.read(|cluster| {
        let rollout = cluster
            .catalog
            .rollouts
            .holding(host)
            .filter(|it| !it.entry.options.exec)?;
        let turn = rollout.turn(host);
        let is_free = turn
            .worker
            .as_ref()
            .is_none_or(|worker| worker == OWN_SCRIPT);
        (is_free && matches!(turn.stage, Stage::Ready | Stage::Down)).then(|| OwnTurn {
            rollout: rollout.id().to_owned(),
            taken_at: turn.worker.as_ref().and(turn.times.down_at),
        })
    })
}

/// The host's turn in a rollout, once it has one, or null after about 20 seconds.
#[utoipa::path(get, path = "/v1/agents/{host}/turn", tag = "agents", params(("host" = String, Path)),
    responses((status = OK, body = Option<OwnTurn>)))]
async fn await_own_turn(
    State(controller): Shared,
    Path(host): Path<HostName>,
) -> Reply<Option<OwnTurn>> {
    controller.catch_up_together().await?;
    controller.read(|cluster| cluster.host_entry(&host).map(drop))?;
    let mut wakeups = controller.subscribe(&host);
    let turn = async {
        loop {
            match own_turn(&controller, &host) {
                Some(turn) => return turn,
                None => _ = wakeups.changed().await,
            }
        }
    };
    Ok(Json(
        timeout(Duration::from_secs(fastrand::u64(POLL_SECONDS)), turn)
            .await
            .ok(),
    ))
}

/// The host takes its own turn, and is about to run its own script.
#[utoipa::path(post, path = "/v1/agents/{host}/turn/{id}/take", tag = "agents",
    params(("host" = String, Path), ("id" = String, Path)), responses((status = OK, body = OwnTurn)))]
async fn take_own_turn(
    State(controller): Shared,
    Extension(caller): Extension<Caller>,
    Path((host, id)): Path<(HostName, String)>,
) -> Reply<OwnTurn> {
    let expect_turn = || {
        let turn = own_turn(&controller, &host).filter(|turn| turn.rollout == id);
        turn.ok_or_else(|| ApiError::conflict(format!("it is not the turn of {host}")))
    };
    let request = TakeHost {
        worker: OWN_SCRIPT.to_owned(),
        from: None,
    };
    expect_turn()?;
    take(&controller, &caller.without_request(), &id, &host, &request).await?;
    expect_turn().map(Json)
}

/// The host says how its own script has done.
#[utoipa::path(post, path = "/v1/agents/{host}/turn/{id}/done", tag = "agents",
    params(("host" = String, Path), ("id" = String, Path)), responses((status = OK)))]
async fn finish_own_turn(
    State(controller): Shared,
    Extension(caller): Extension<Caller>,
    Path((host, id)): Path<(HostName, String)>,
    Json(mut request): Json<FinishHost>,
) -> Reply<()> {
    request.worker = Some(OWN_SCRIPT.to_owned());
    finish(&controller, &caller.without_request(), &id, &host, &request)
        .await
        .map(Json)
}
