//! The HTTP API. Each route and its description come from one declaration.

mod access;
mod agents;
mod compare_and_swap;
mod dashboard;
mod destination;
mod disks;
mod evacuations;
mod gate;
mod hosts;
mod metrics;
mod monitoring;
mod moves;
mod reply;
mod revocations;
mod server;
mod standbys;

use std::sync::Arc;

use axum::extract::DefaultBodyLimit;
use axum::routing::get;
use tokio::net::TcpListener;
use utoipa::openapi::{ContentBuilder, InfoBuilder, OpenApi, OpenApiBuilder, Ref, ResponseBuilder};
use utoipa_axum::router::OpenApiRouter;

use crate::controller::Controller;

pub(crate) async fn serve(listener: TcpListener, controller: Arc<Controller>) {
    let (router, _) = routes().split_for_parts();
    let description = async || ([("content-type", "application/json")], openapi_json());
    let router = router
        .route("/openapi.json", get(description))
        .merge(dashboard::routes())
        // The gate has its own bounds.
        .layer(DefaultBodyLimit::disable())
        .layer(axum::middleware::from_fn_with_state(
            controller.clone(),
            gate::admit,
        ))
        .with_state(controller.clone());
    server::serve(listener, router, controller.security.clone()).await;
}

fn routes() -> OpenApiRouter<Arc<Controller>> {
    let info = InfoBuilder::new().title("Tidewater").version(env!("CARGO_PKG_VERSION")).description(Some(
        "Any controller may be asked. A change with an `Idempotency-Key` header (a UUID) is made \
         at most once. Status 503 means that there is no verdict: ask again.",
    ));
    OpenApiRouter::with_openapi(OpenApiBuilder::new().info(info).build())
        .merge(hosts::routes())
        .merge(hosts::removal::routes())
        .merge(hosts::racks::routes())
        .merge(revocations::routes())
        .merge(disks::routes())
        .merge(disks::force_start::routes())
        .merge(disks::creation::routes())
        .merge(disks::recovery::routes())
        .merge(disks::resizing::routes())
        .merge(disks::attachments::routes())
        .merge(standbys::routes())
        .merge(moves::routes())
        .merge(evacuations::routes())
        .merge(monitoring::routes())
        .merge(agents::routes())
        .merge(compare_and_swap::routes())
}

/// What `/openapi.json` serves.
pub fn openapi_json() -> String {
    #[derive(utoipa::OpenApi)]
    #[openapi(components(schemas(tidewater_api::Problem)))]
    struct Shared;

    let mut api: OpenApi = routes().into_openapi();
    api.merge(<Shared as utoipa::OpenApi>::openapi());
    let problem = ContentBuilder::new()
        .schema(Some(Ref::from_schema_name("Problem")))
        .build();
    let failure = ResponseBuilder::new()
        .description("Why not")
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
