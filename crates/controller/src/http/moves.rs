//! The calls that start, show and steer single moves.

use axum::extract::{Path, Query, State};
use axum::{Extension, Json};
use tidewater_api::{Move, MoveFilter, MoveState, Page, Paging, SetRate, StartMove};
use tidewater_cluster::{ApiError, ApiResult};
use tidewater_ownership::{self as ownership, Change, MoveId, Refusal};
use tidewater_planner::Purpose;
use tidewater_policy::changes::{GIVE_UP_SECONDS, make_way_for, new_move};
use tidewater_policy::{checks, disks, intents, moves};
use utoipa_axum::routes;

use super::destination;
use super::reply::{Reply, Routes, Shared, after, page};
use crate::controller::{Caller, Controller};

pub(super) fn routes() -> Routes {
    Routes::new()
        .routes(routes!(list_moves, start_move))
        .routes(routes!(show_move))
        .routes(routes!(complete_move))
        .routes(routes!(abort_move))
        .routes(routes!(limit_move))
}

/// Moves, oldest first.
#[utoipa::path(get, path = "/v1/moves", tag = "moves", params(MoveFilter, Paging),
    responses((status = OK, body = Page<Move>)))]
async fn list_moves(
    State(controller): Shared,
    Query(filter): Query<MoveFilter>,
    Query(paging): Query<Paging>,
) -> Reply<Page<Move>> {
    let range = after(&paging, |cursor| {
        let (started_at, id) = cursor.split_once('_')?;
        Some((
            started_at.parse::<jiff::Timestamp>().ok()?,
            id.parse::<MoveId>().ok()?,
        ))
    })?;
    controller.catch_up().await?;
    controller.await_move_stats().await;
    let listed = controller.read_moves(None, |cluster| {
        checks::check_move_filter(cluster, &filter)?;
        let catalog = &cluster.catalog;
        let entries = catalog
            .index
            .history
            .range(range)
            .filter_map(|(_, id)| catalog.moves.get(id));
        let entries = entries.filter(|entry| {
            filter.disk.as_ref().is_none_or(|disk| entry.name == *disk)
                && (filter.evacuation.is_none() || filter.evacuation == entry.job.evacuation)
                && filter
                    .active
                    .is_none_or(|active| active == entry.ending.is_none())
        });
        let moves = entries.map(|entry| moves::show_move(cluster, entry));
        let moves = moves.filter(|shown| {
            filter
                .host
                .as_ref()
                .is_none_or(|host| [&shown.from, &shown.to].contains(&host))
        });
        Ok(Json(page(&paging, moves, |shown| {
            format!("{}_{}", shown.started_at, shown.id)
        })))
    });
    listed.await
}

/// One move, with its map of what is left to send.
#[utoipa::path(get, path = "/v1/moves/{id}", tag = "moves", params(("id" = String, Path)),
    responses((status = OK, body = Move)))]
async fn show_move(State(controller): Shared, Path(id): Path<MoveId>) -> Reply<Move> {
    controller.catch_up().await?;
    controller.await_move_stats().await;
    move_with_dirty_map(&controller, id).await
}

/// One move as it is shown, with the map of what is left to send, which lists leave out.
async fn move_with_dirty_map(controller: &Controller, id: MoveId) -> Reply<Move> {
    let shown = controller.read_moves(Some(id), |cluster| {
        let entry = cluster.move_entry(id)?;
        let report = cluster
            .under_way(entry)
            .and_then(|(record, job)| cluster.move_report(record, job));
        let dirty_map = report
            .map(|report| report.dirty_map.clone())
            .unwrap_or_default();
        Ok(Json(Move {
            dirty_map,
            ..moves::show_move(cluster, entry)
        }))
    });
    shown.await
}

/// Starts a move at once, ahead of any evacuation's. It replaces one of theirs that is queued or only prepared.
/// A move to the standby's host is queued until that standby has been compared with the disk.
#[utoipa::path(post, path = "/v1/moves", tag = "moves", responses((status = OK, body = Move)))]
async fn start_move(
    State(controller): Shared,
    Extension(caller): Extension<Caller>,
    Json(request): Json<StartMove>,
) -> Reply<Move> {
    check_limit(request.limit_bytes_per_second)?;
    let disk = &request.disk;
    destination::await_sizes(&controller, disk, request.to.as_ref()).await;
    let decision = controller.decide(&caller, |cluster| {
        let record = cluster.record(disk)?;
        if let Some(job) = intents::move_in_the_way(cluster, record) {
            return Err(ApiError::conflict(format!(
                "cannot move {disk}: {}",
                Refusal::Moving(job.id)
            )));
        }
        let to = destination::choose(cluster, record, request.to.as_ref(), Purpose::Move)?;
        let fresh = new_move(record, &to);
        // What a background move has copied to that host is not sent again.
        let prepared = (record.moving.as_ref()).filter(|job| job.background && job.to.host == to);
        let job = ownership::Move {
            to: prepared.map_or(&fresh.to, |job| &job.to).clone(),
            admitted: !record.is_promotion(&fresh),
            held: request.hold,
            may_go_elsewhere: request.to.is_none(),
            limit_bytes_per_second: request.limit_bytes_per_second,
            give_up_seconds: request.give_up_seconds.unwrap_or(GIVE_UP_SECONDS),
            ..fresh
        };
        let id = job.id;
        let mut changes = Vec::from_iter(make_way_for(record, &job));
        changes.push(Change::StartMove(job));
        Ok((disks::revise(cluster, record, &changes)?, id))
    });
    move_with_dirty_map(&controller, decision.await?).await
}

fn check_limit(bytes_per_second: Option<u64>) -> ApiResult<()> {
    match bytes_per_second {
        Some(0) => Err(ApiError::invalid(
            "a limit of 0 would stop the guest. Give a higher one, or none",
        )),
        _ => Ok(()),
    }
}

/// Lets a held move hand over.
#[utoipa::path(post, path = "/v1/moves/{id}/complete", tag = "moves", params(("id" = String, Path)),
    responses((status = OK, body = Move)))]
async fn complete_move(
    State(controller): Shared,
    Extension(caller): Extension<Caller>,
    Path(id): Path<MoveId>,
) -> Reply<Move> {
    steer(
        &controller,
        &caller,
        id,
        Change::ReleaseHold(id),
        &[MoveState::Completed],
    )
    .await
}

/// Leaves the disk with its source. Refused once the handoff has been decided.
#[utoipa::path(post, path = "/v1/moves/{id}/abort", tag = "moves", params(("id" = String, Path)),
    responses((status = OK, body = Move)))]
async fn abort_move(
    State(controller): Shared,
    Extension(caller): Extension<Caller>,
    Path(id): Path<MoveId>,
) -> Reply<Move> {
    steer(
        &controller,
        &caller,
        id,
        Change::Abort(id),
        &[MoveState::Aborted, MoveState::Failed],
    )
    .await
}

/// Changes or lifts the cap on a move's bytes.
#[utoipa::path(put, path = "/v1/moves/{id}/limit", tag = "moves", params(("id" = String, Path)),
    responses((status = OK, body = Move)))]
async fn limit_move(
    State(controller): Shared,
    Extension(caller): Extension<Caller>,
    Path(id): Path<MoveId>,
    Json(SetRate { bytes_per_second }): Json<SetRate>,
) -> Reply<Move> {
    check_limit(bytes_per_second)?;
    steer(
        &controller,
        &caller,
        id,
        Change::SetLimit {
            id,
            bytes_per_second,
        },
        &[],
    )
    .await
}

/// Applies `change` to a move that is under way. If the move has already ended in one of the
/// `wanted` states, the request succeeds without a change.
async fn steer(
    controller: &Controller,
    caller: &Caller,
    id: MoveId,
    change: Change,
    wanted: &[MoveState],
) -> Reply<Move> {
    // A source no longer reports on a move that was aborted, so its figures must come first.
    if matches!(change, Change::Abort(_)) {
        controller.await_move_report(id).await;
    }
    let decision = controller.decide(caller, |cluster| {
        let entry = cluster.move_entry(id)?;
        if let Some((record, _)) = cluster.under_way(entry) {
            return Ok((
                disks::revise(cluster, record, std::slice::from_ref(&change))?,
                (),
            ));
        }
        match moves::show_move(cluster, entry).state {
            state if wanted.contains(&state) => Ok((cluster.new_update(), ())),
            MoveState::Completed => Err(ApiError::conflict(format!(
                "move {id} has already handed {} over to {}. To undo that, start a move back",
                entry.name, entry.job.to.host
            ))),
            state => Err(ApiError::conflict(format!(
                "move {id} has ended as {state}. Start a new one"
            ))),
        }
    });
    decision.await?;
    controller.await_move_stats().await;
    move_with_dirty_map(controller, id).await
}
