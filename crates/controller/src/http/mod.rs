//! The controller's HTTP API, for operators, agents and the dashboard.
//!
//! `server` accepts connections. Every request then passes through `gate`, which authorizes it by
//! the rules in `access`, and forwards it to the leader if it needs one. The remaining modules hold
//! the handlers, by subject. Each handler's `utoipa::path` attribute declares both its route and
//! its OpenAPI description, and its doc comment becomes part of that description.
//!
//! A handler that makes a change usually has three steps. It waits for the reports that the
//! decision needs. It passes a function to [`Controller::decide`], which commits the result at most
//! once however often the request is retried. It then waits briefly for the hosts to act.

mod access;
mod agents;
mod bridge;
mod compare_and_swap;
mod dashboard;
mod destination;
mod disks;
mod early_reports;
mod evacuations;
mod failovers;
mod gate;
mod hosts;
mod libvirt;
mod metrics;
mod monitoring;
mod moves;
mod old_commands;
mod openstack;
mod parameters;
mod placement;
mod plain_text;
mod rebalancings;
mod relayed_reports;
mod reply;
mod revocations;
mod rollouts;
mod server;
mod signs_of_life;
mod standby_mode;
mod standbys;
mod top;
mod upgrades;
mod vms;

use std::sync::Arc;

use axum::extract::DefaultBodyLimit;
use axum::routing::{get, post};
use tokio::net::TcpListener;
use utoipa::openapi::{ContentBuilder, InfoBuilder, OpenApi, OpenApiBuilder, Ref, ResponseBuilder};
use utoipa_axum::router::OpenApiRouter;

use self::disks::{attachments, backups, creation, force_start, io, names, recovery, resizing};
use self::hosts::{drives, racks, removal, waivers};
use crate::controller::Controller;

/// Serves the API and the dashboard on `listener` until the future is dropped.
pub(crate) async fn serve(listener: TcpListener, controller: Arc<Controller>) {
    let (router, _) = routes().split_for_parts();
    let outbox = Arc::new(relayed_reports::Outbox::default());
    let description = async || ([("content-type", "application/json")], openapi_json());
    let router = router
        .route("/openapi.json", get(description))
        .route(relayed_reports::PATH, post(relayed_reports::receive))
        .route(early_reports::PATH, post(early_reports::receive))
        .merge(dashboard::routes())
        // The gate limits the size of request bodies itself.
        .layer(DefaultBodyLimit::disable())
        .layer(axum::middleware::from_fn_with_state(
            controller.clone(),
            upgrades::check_caller,
        ))
        .layer(axum::middleware::from_fn_with_state(
            (controller.clone(), outbox.clone()),
            gate::admit,
        ))
        .layer(axum::middleware::from_fn_with_state(
            controller.clone(),
            server::choose_threads,
        ))
        .layer(axum::middleware::from_fn_with_state(
            controller.clone(),
            signs_of_life::give,
        ))
        .with_state(controller.clone());
    tokio::join!(
        server::serve(listener, router, &controller),
        outbox.keep_sending(&controller)
    );
}

fn routes() -> OpenApiRouter<Arc<Controller>> {
    let info = InfoBuilder::new().title("Tidewater").version(env!("CARGO_PKG_VERSION")).description(Some(
        "Any controller may be asked. A change with an `Idempotency-Key` header (a UUID) is made \
         at most once, and the key may not be used for another request. An unknown parameter or field is refused. Status 503 means that the outcome is unknown: retry with the same key \
         and the header `Tidewater-Retry: 1`. If the response has the header `Tidewater-No-Retry`, \
         no retry can tell the outcome either. To make that rare, read `/v1/registry/mark` \
         before the first try, and send it with every try in the header `Tidewater-First-Mark`.",
    ));
    OpenApiRouter::with_openapi(OpenApiBuilder::new().info(info).build())
        .merge(hosts::routes())
        .merge(removal::routes())
        .merge(waivers::routes())
        .merge(drives::routes())
        .merge(racks::routes())
        .merge(revocations::routes())
        .merge(disks::routes())
        .merge(force_start::routes())
        .merge(names::routes())
        .merge(creation::routes())
        .merge(recovery::routes())
        .merge(backups::routes())
        .merge(disks::snapshots::routes())
        .merge(resizing::routes())
        .merge(io::routes())
        .merge(attachments::routes())
        .merge(standbys::routes())
        .merge(standby_mode::routes())
        .merge(top::routes())
        .merge(vms::routes())
        .merge(placement::routes())
        .merge(failovers::routes())
        .merge(moves::routes())
        .merge(evacuations::routes())
        .merge(rollouts::routes())
        .merge(rebalancings::routes())
        .merge(monitoring::routes())
        .merge(upgrades::routes())
        .merge(agents::routes())
        .merge(libvirt::routes())
        .merge(bridge::routes())
        .merge(compare_and_swap::routes())
}

/// The OpenAPI description of the API, as `/openapi.json` serves it.
pub fn openapi_json() -> String {
    #[derive(utoipa::OpenApi)]
    #[openapi(components(schemas(tidewater_api::Problem)))]
    struct SharedSchemas;

    let mut api: OpenApi = routes().into_openapi();
    api.merge(<SharedSchemas as utoipa::OpenApi>::openapi());
    let problem = ContentBuilder::new()
        .schema(Some(Ref::from_schema_name("Problem")))
        .build();
    let failure = ResponseBuilder::new()
        .description("Why the request failed")
        .content("application/json", problem)
        .build();
    for path in api.paths.paths.values_mut() {
        for operation in [
            &mut path.get,
            &mut path.post,
            &mut path.put,
            &mut path.delete,
        ]
        .into_iter()
        .flatten()
        {
            operation
                .responses
                .responses
                .insert("default".to_owned(), failure.clone().into());
        }
    }
    api.to_pretty_json().expect("the description is plain data")
}
