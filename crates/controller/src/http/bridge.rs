//! The reports of the bridge to OpenStack's Nova, and of cinder-volume.

use axum::Json;
use axum::extract::State;
use tidewater_api::nova::{CinderReport, NovaOrders, NovaReport};
use tidewater_policy::nova;
use tidewater_policy::reconciler::wakeups;
use utoipa_axum::routes;

use super::reply::{Reply, Routes, Shared};

pub(super) fn routes() -> Routes {
    Routes::new()
        .routes(routes!(report_cloud))
        .routes(routes!(report_volumes))
}

/// The heartbeat of the bridge to Nova. The answer is all that the bridge should be doing.
#[utoipa::path(post, path = "/v1/bridge/report", tag = "agents", request_body = Object,
    responses((status = OK, body = Object)))]
async fn report_cloud(
    State(controller): Shared,
    Json(report): Json<NovaReport>,
) -> Reply<NovaOrders> {
    controller.reach(Default::default()).await?;
    {
        let state = &mut *controller.state.write();
        let affected = wakeups::of_nova_report(&state.current(), &report);
        state.fleet.absorb_nova_report(report);
        controller.agenda.wake(affected);
    }
    let orders = controller.read_current(|cluster| Ok(nova::orders(cluster)));
    orders.await.map(Json)
}

/// The volumes that one back end of cinder-volume cannot mend. Each has an alert until a report leaves it out.
#[utoipa::path(post, path = "/v1/cinder/report", tag = "agents", request_body = Object,
    responses((status = OK)))]
async fn report_volumes(State(controller): Shared, Json(report): Json<CinderReport>) -> Reply<()> {
    controller.reach(Default::default()).await?;
    controller.state.write().fleet.absorb_cinder_report(report);
    Ok(Json(()))
}
