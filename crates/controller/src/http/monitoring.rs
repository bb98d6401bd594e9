//! The calls that show the cluster's health and events, and those that treat the registry as a
//! whole.

use std::ops::Bound;
use std::time::Duration;

use axum::extract::{Query, State};
use axum::http::HeaderMap;
use axum::response::IntoResponse;
use axum::{Extension, Json};
use tidewater_api::agent::RegistryMark;
use tidewater_api::{
    Alert, AlertFilter, AlertKind, Event, EventCursor, EventFilter, EventPeriod, Events, Page,
    Paging, Status, Whoami,
};
use tidewater_cluster::fleet::{EventLog, HEARING_SECONDS};
use tidewater_cluster::{ApiError, ApiResult};
use tidewater_policy::monitoring::silence;
use tidewater_policy::{capacity, events, views};
use utoipa_axum::routes;

use super::old_commands;
use super::reply::{PAGE_ITEMS_MAX, Reply, Routes, Shared, after, page};
use crate::controller::Caller;
use crate::store::Backup;
use crate::tasks::alerting::refresh_alerts;

/// The health check fails once the registry has not responded for this long. It is asked every
/// second.
const REGISTRY_SILENCE_MAX: Duration = Duration::from_secs(5);
/// How long a long poll for events lasts.
const EVENT_TIMEOUT: Duration = Duration::from_secs(20);

pub(super) fn routes() -> Routes {
    Routes::new()
        .routes(routes!(health))
        .routes(routes!(metrics))
        .routes(routes!(status))
        .routes(routes!(alerts))
        .routes(routes!(events))
        .routes(routes!(recent_events))
        .routes(routes!(past_events))
        .routes(routes!(whoami))
        .routes(routes!(backup_registry))
        .routes(routes!(registry_mark))
}

/// Whether this controller has loaded the registry, and can still use it.
#[utoipa::path(get, path = "/healthz", tag = "monitoring", responses((status = OK, body = String)))]
async fn health(State(controller): Shared) -> ApiResult<&'static str> {
    let is_recent = controller
        .confirmed_at
        .lock()
        .is_some_and(|at| at.elapsed() < REGISTRY_SILENCE_MAX);
    is_recent
        .then_some("ok\n")
        .ok_or_else(|| controller.lacks_registry("the registry is unavailable"))
}

/// This controller's metrics. Only the leader's cover the cluster.
#[utoipa::path(get, path = "/metrics", tag = "monitoring", responses((status = OK, body = String)))]
async fn metrics(State(controller): Shared) -> impl IntoResponse {
    let space = controller.scan(capacity::FleetSpace::measure);
    (
        [("content-type", tidewater_api::metrics::CONTENT_TYPE)],
        controller.read(|cluster| super::metrics::render(cluster, space, &controller.agenda)),
    )
}

/// The cluster at a glance.
#[utoipa::path(get, path = "/v1/status", tag = "monitoring", responses((status = OK, body = Status)))]
async fn status(State(controller): Shared) -> Reply<Status> {
    controller
        .read_current(|cluster| Ok(Json(views::status(cluster, &controller.address))))
        .await
}

/// The alerts that are firing now.
#[utoipa::path(get, path = "/v1/alerts", tag = "monitoring", params(AlertFilter),
    responses((status = OK, body = [Alert])))]
async fn alerts(
    State(controller): Shared,
    Query(filter): Query<AlertFilter>,
    headers: HeaderMap,
) -> Reply<Vec<Alert>> {
    // A new leader must listen for long enough to notice silent hosts. Otherwise it would show no
    // alerts for them. But a lag alert is promised sooner than that. It waits only for the command
    // of a disk that the last leader has left waiting.
    let has_heard = async {
        controller.await_hosts().await;
        controller.await_figures().await;
    };
    let has_lag_alert = controller.until(|cluster| {
        let mut kinds = cluster.fleet.alerts.keys().map(|(kind, ..)| *kind);
        let mut unchecked = cluster.fleet.unchecked_alerts.iter();
        let has_listened = cluster.seconds_listening() >= HEARING_SECONDS
            && !unchecked.any(|(kind, ..)| *kind == AlertKind::DiskWaiting);
        (has_listened
            && kinds.any(|it| matches!(it, AlertKind::StandbyLag | AlertKind::HostsSilent)))
        .then_some(())
    });
    tokio::select! {
        biased;
        () = has_heard => {}
        () = has_lag_alert => {}
    }
    crate::live_state::blocking(|| refresh_alerts(&controller));
    let mut alerts = controller.read(|cluster| match filter.all {
        true => silence::unfolded(cluster),
        false => Vec::from_iter(cluster.fleet.alerts.values().cloned()),
    });
    old_commands::make_readable(&headers, &mut alerts);
    Ok(Json(alerts))
}

/// The events after a cursor, once there are any or after 20 seconds.
#[utoipa::path(get, path = "/v1/events", tag = "monitoring", params(EventCursor),
    responses((status = OK, body = Events)))]
async fn events(
    State(controller): Shared,
    Query(EventCursor { after }): Query<EventCursor>,
    headers: HeaderMap,
) -> Reply<Events> {
    if let Some(cursor) = after.as_ref().filter(|cursor| !EventLog::is_cursor(cursor)) {
        return Err(ApiError::invalid(format!(
            "{cursor:?} is not a cursor. `tidewater events --once` gives one"
        )));
    }
    let events = controller.until(|cluster| {
        let events = cluster.fleet.events.after(after.as_deref());
        (Some(&events.cursor) != after.as_ref()).then_some(events)
    });
    let events = tokio::time::timeout(EVENT_TIMEOUT, events).await;
    let no_events = |_| controller.read(|cluster| cluster.fleet.events.after(after.as_deref()));
    let mut events = events.unwrap_or_else(no_events);
    old_commands::keep_readable(&headers, &mut events.events);
    Ok(Json(events))
}

/// The newest 200 events, newest first.
#[utoipa::path(get, path = "/v1/events/recent", tag = "monitoring", params(EventFilter),
    responses((status = OK, body = [Event])))]
async fn recent_events(
    State(controller): Shared,
    Query(filter): Query<EventFilter>,
) -> Json<Vec<Event>> {
    Json(controller.read(|cluster| events::recent(cluster, &filter)))
}

/// The events that outlive their leader, oldest first. Of a move, that is only its end.
#[utoipa::path(get, path = "/v1/events/past", tag = "monitoring", params(EventPeriod, Paging),
    responses((status = OK, body = Page<Event>)))]
async fn past_events(
    State(controller): Shared,
    Query(EventPeriod { since }): Query<EventPeriod>,
    Query(paging): Query<Paging>,
    headers: HeaderMap,
) -> Reply<Page<Event>> {
    let start = match after(&paging, |cursor| cursor.parse().ok())? {
        (Bound::Unbounded, _) => since.map_or(Bound::Unbounded, Bound::Included),
        (next, _) => next,
    };
    let listed = controller.read_current(|cluster| {
        let events = events::since(cluster, start, PAGE_ITEMS_MAX + 1);
        Ok(page(&paging, events.into_iter(), |it| it.at.to_string()))
    });
    let mut listed = listed.await?;
    old_commands::keep_readable(&headers, &mut listed.items);
    Ok(Json(listed))
}

/// Whose certificate this request was made with.
#[utoipa::path(get, path = "/v1/whoami", tag = "certificates", responses((status = OK, body = Whoami)))]
async fn whoami(Extension(caller): Extension<Caller>) -> Json<Whoami> {
    let (role, name) = caller.certificate.map(|it| (it.role, it.name)).unzip();
    Json(Whoami { role, name })
}

/// The whole registry at one revision.
#[utoipa::path(get, path = "/v1/registry/backup", tag = "registry", responses((status = OK, body = Object)))]
async fn backup_registry(State(controller): Shared) -> Reply<Backup> {
    // A backup leaves out the moves whose figures may still rise. It must not fail for their sake.
    if controller.read(|cluster| cluster.leading)
        && let Err(error) = controller.read_moves(None, |_| Ok(())).await
    {
        tracing::debug!(%error, "cannot make the figures of ended moves final");
    }
    Ok(Json(Backup::take(&*controller.store.registry).await?))
}

/// The registry's generation and revision, as this controller last saw them.
///
/// A client that may retry a change reads this first, and sends it with every try in the header
/// `Tidewater-First-Mark`.
#[utoipa::path(get, path = "/v1/registry/mark", tag = "registry", responses((status = OK, body = RegistryMark)))]
async fn registry_mark(State(controller): Shared) -> Reply<RegistryMark> {
    controller.reach(Default::default()).await?;
    Ok(Json(controller.read(|cluster| cluster.catalog.mark())))
}
