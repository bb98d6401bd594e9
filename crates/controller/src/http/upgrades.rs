//! Refuses callers whose versions do not fit, and lets an operator follow and finish an upgrade.

use std::collections::BTreeMap;
use std::time::Duration;

use axum::extract::{Request, State};
use axum::http::request::Parts;
use axum::middleware::Next;
use axum::response::Response;
use axum::{Extension, Json};
use tidewater_api::wire::VERSION_HEADER;
use tidewater_api::{FinishUpgrade, Upgrade};
use tidewater_cluster::{ApiError, ApiResult, Cluster};
use tidewater_ownership::HostName;
use tidewater_policy::{reminders, upgrades};
use tidewater_transport::Role;
use tidewater_version::Version;
use tokio::time::Instant;
use utoipa_axum::routes;

use super::access;
use super::reply::{REPORT_TIMEOUT, Reply, Routes, Shared};
use crate::controller::{Caller, Controller};
use crate::exposure;
use crate::followers::FOLLOWER_HEADER;

/// How long a new leader listens before it lists the followers. Each calls four times a second.
const FOLLOWERS_HEARD_AFTER: Duration = Duration::from_secs(2);

pub(super) fn routes() -> Routes {
    Routes::new()
        .routes(routes!(show_upgrade))
        .routes(routes!(finish_upgrade))
}

/// Notes a request from an agent of a version that is no longer supported. While the registry is not loaded, this refuses it
/// at once, so that the agent's next request soon shows whether it still runs.
pub(super) fn note_old_agent(controller: &Controller, request: &Parts) -> ApiResult<()> {
    let header = request.headers.get(VERSION_HEADER);
    let version = header.and_then(|it| it.to_str().ok()?.parse().ok());
    let host = access::reporting_host(&request.method, request.uri.path())
        .filter(|_| version.is_some_and(|it| Version(it) < Version::FIRST));
    let Some(Ok(host)) = host.map(str::parse::<HostName>) else {
        return Ok(());
    };
    *controller.old_caller.lock() = Some((format!("the host {host}"), Instant::now()));
    match *controller.cached_revision.borrow() {
        Some(_) => Ok(()),
        None => Err(ApiError::unavailable(
            "this controller has a newer release, and waits until every old daemon has been stopped",
        )),
    }
}

/// The middleware that checks the version which a caller gives. A caller that gives none, such as a
/// script or the dashboard, is served.
pub(super) async fn check_caller(
    State(controller): Shared,
    Extension(caller): Extension<Caller>,
    request: Request,
    next: Next,
) -> ApiResult<Response> {
    let headers = request.headers();
    let header = |name| headers.get(name)?.to_str().ok();
    let Some(version) = header(VERSION_HEADER) else {
        return Ok(next.run(request).await);
    };
    let unreadable = |_| ApiError::invalid(format!("{VERSION_HEADER} must be a number"));
    let version = Version(version.parse().map_err(unreadable)?);
    let is_controller = (caller.certificate.as_ref()).is_none_or(|it| it.role == Role::Controller);
    if let Some(address) = header(FOLLOWER_HEADER).filter(|_| is_controller) {
        controller.followers.hear(address, version);
        if request.uri().path() == "/healthz" {
            let mut response = next.run(request).await;
            let addresses = controller.followers.versions().into_keys();
            for address in addresses.filter_map(|it| it.parse().ok()) {
                response.headers_mut().append(FOLLOWER_HEADER, address);
            }
            return Ok(response);
        }
    }
    let path = request.uri().path();
    // The handler of reports makes its own check, whose refusal stops an agent that has just started.
    if version == Version::CURRENT || !path.starts_with("/v1/") || path.ends_with("/report") {
        return Ok(next.run(request).await);
    }
    if !access::is_for_agents(path) {
        Version::CURRENT.agree(version).map_err(|why| {
            ApiError::conflict(format!(
                "this command speaks protocol {version}, and the controller {}. {why}",
                Version::CURRENT
            ))
        })?;
        return Ok(next.run(request).await);
    }
    // An earlier try of the agent's request may have taken effect, so this is no final refusal.
    let admit = || {
        let admitted = controller.read(|it| upgrades::admit_agent(it, "this agent", version));
        admitted.map_err(ApiError::unavailable)
    };
    controller.reach(Default::default()).await?;
    admit()?;
    let response = next.run(request).await;
    // The cluster's version may have risen meanwhile, and the response may then be too new.
    admit()?;
    Ok(response)
}

/// The cluster's version, and that of each controller and host.
#[utoipa::path(get, path = "/v1/upgrade", tag = "upgrades", responses((status = OK, body = Upgrade)))]
async fn show_upgrade(State(controller): Shared) -> Reply<Upgrade> {
    let controllers = await_daemons(&controller).await;
    let upgrade = controller.read_current(|cluster| Ok(upgrades::upgrade(cluster, &controllers)));
    Ok(Json(upgrade.await?))
}

/// Raises the cluster's version to the one that all daemons run. This turns on that version's
/// features, and no daemon can go back afterwards.
#[utoipa::path(post, path = "/v1/upgrade/finish", tag = "upgrades", responses((status = OK, body = Upgrade)))]
async fn finish_upgrade(
    State(controller): Shared,
    Extension(caller): Extension<Caller>,
    Json(request): Json<FinishUpgrade>,
) -> Reply<Upgrade> {
    let controllers = await_daemons(&controller).await;
    let members = exposure::inspect(&controller).await;
    let decision = |cluster: &Cluster| {
        let upgrade = upgrades::upgrade(cluster, &controllers);
        let update = upgrades::finish_upgrade(cluster, &upgrade, request)?;
        if !request.skip_down_hosts {
            exposure::expect_all_heard(cluster)?;
        }
        exposure::expect_none(cluster, &members).map(|()| (update, ()))
    };
    controller.decide(&caller, decision).await?;
    // Until the hosts have heard of it, a restore would undo the upgrade.
    (controller.wait_at_most(REPORT_TIMEOUT, reminders::is_version_remembered)).await;
    Ok(Json(
        controller.read(|it| upgrades::upgrade(it, &controllers)),
    ))
}

/// Gives the daemons time to reach a new leader, and returns the version of each running controller.
async fn await_daemons(controller: &Controller) -> BTreeMap<String, Version> {
    controller.await_hosts().await;
    let has_listened = |it: &Cluster| it.seconds_listening() >= FOLLOWERS_HEARD_AFTER.as_secs_f64();
    (controller.wait_at_most(FOLLOWERS_HEARD_AFTER, has_listened)).await;
    let mut versions = controller.followers.versions();
    versions.insert(controller.address.clone(), Version::CURRENT);
    versions
}
