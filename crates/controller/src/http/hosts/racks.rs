//! Lists racks, and sets the caps on their uplinks.

use axum::extract::{Path, State};
use axum::{Extension, Json};
use tidewater_api::{Rack, SetRate};
use tidewater_cluster::ApiError;
use tidewater_cluster::store::RackEntry;
use tidewater_ownership::HostName;
use tidewater_policy::{checks, views};
use utoipa_axum::routes;

use crate::controller::Caller;
use crate::http::reply::{Reply, Routes, Shared};

pub(in crate::http) fn routes() -> Routes {
    Routes::new()
        .routes(routes!(list_racks))
        .routes(routes!(set_rack_uplink))
}

/// Racks that have hosts or a cap.
#[utoipa::path(get, path = "/v1/racks", tag = "hosts", responses((status = OK, body = [Rack])))]
async fn list_racks(State(controller): Shared) -> Reply<Vec<Rack>> {
    controller
        .read_current(|cluster| Ok(Json(views::racks(cluster))))
        .await
}

/// Sets or lifts the cap on what a rack's hosts together may send to other racks.
#[utoipa::path(put, path = "/v1/racks/{rack}/uplink", tag = "hosts", params(("rack" = String, Path)),
    responses((status = OK, body = Rack)))]
async fn set_rack_uplink(
    State(controller): Shared,
    Extension(caller): Extension<Caller>,
    Path(rack): Path<HostName>,
    Json(SetRate { bytes_per_second }): Json<SetRate>,
) -> Reply<Rack> {
    let name = rack.as_str();
    let decision = controller.decide(&caller, |cluster| {
        // A cap outlasts its rack's last host, and can still be changed or lifted then.
        if !cluster.catalog.racks.contains_key(name) {
            checks::expect_rack(cluster, name)?;
        }
        let edit = match bytes_per_second {
            Some(0) => {
                return Err(ApiError::invalid(
                    "an uplink of 0 would stop every move. Give a higher one",
                ));
            }
            Some(uplink_bytes_per_second) => cluster.new_update().put(
                name,
                &RackEntry {
                    uplink_bytes_per_second,
                },
            ),
            None => cluster.new_update().delete::<RackEntry>(name),
        };
        let hosts = views::racks(cluster)
            .iter()
            .find(|rack| rack.name == name)
            .map_or(0, |rack| rack.hosts);
        let rack = Rack {
            name: name.to_owned(),
            uplink_bytes_per_second: bytes_per_second,
            hosts,
        };
        Ok((
            edit.note(format!("the uplink of rack {name} is {bytes_per_second:?}")),
            rack,
        ))
    });
    decision.await.map(Json)
}
