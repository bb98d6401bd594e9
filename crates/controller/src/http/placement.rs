//! The calls that change hosts' labels and VMs' rules.

use axum::extract::{Path, State};
use axum::{Extension, Json};
use tidewater_api::{Host, SetLabels, SetRules, Vm};
use tidewater_ownership::HostName;
use tidewater_policy::{placement, views};
use utoipa_axum::routes;

use super::reply::{Reply, Routes, Shared};
use crate::controller::Caller;

pub(super) fn routes() -> Routes {
    Routes::new()
        .routes(routes!(set_labels))
        .routes(routes!(set_rules))
}

/// Sets or removes some of a host's labels.
#[utoipa::path(post, path = "/v1/hosts/{host}/labels", tag = "hosts", params(("host" = String, Path)),
    responses((status = OK, body = Host)))]
async fn set_labels(
    State(controller): Shared,
    Extension(caller): Extension<Caller>,
    Path(host): Path<HostName>,
    Json(request): Json<SetLabels>,
) -> Reply<Host> {
    let decision = controller.decide(&caller, |cluster| {
        let (update, entry) = placement::set_labels(cluster, &host, &request.labels)?;
        Ok((update, views::host(cluster, &host, &entry)))
    });
    decision.await.map(Json)
}

/// Changes the rules for where a VM may be. Nothing is moved. If the VM breaks a rule where it is, the answer's
/// `broken_rule` says so, and an alert fires.
#[utoipa::path(post, path = "/v1/vms/{vm}/rules", tag = "vms", params(("vm" = String, Path)),
    responses((status = OK, body = Vm)))]
async fn set_rules(
    State(controller): Shared,
    Extension(caller): Extension<Caller>,
    Path(vm): Path<String>,
    Json(request): Json<SetRules>,
) -> Reply<Vm> {
    let decision = controller.decide(&caller, |cluster| {
        Ok((placement::set_rules(cluster, &vm, &request)?, ()))
    });
    decision.await?;
    Ok(Json(controller.read(|cluster| views::vm(cluster, &vm))))
}
