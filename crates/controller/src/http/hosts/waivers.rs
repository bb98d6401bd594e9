//! Lets disks stop waiting for hosts that are silent.

use std::collections::BTreeSet;

use axum::extract::State;
use axum::{Extension, Json};
use tidewater_api::Waive;
use tidewater_cluster::store::Waiver;
use tidewater_cluster::{ApiError, ApiResult, Cluster};
use tidewater_ownership::HostName;
use tidewater_policy::checks;
use tidewater_registry::Transaction;
use utoipa_axum::routes;

use crate::controller::{Caller, Controller};
use crate::http::reply::{Reply, Routes, Shared};

pub(in crate::http) fn routes() -> Routes {
    Routes::new().routes(routes!(waive_hosts))
}

/// Lets no disk wait for these hosts, until they are next heard. A disk may then lack flushed writes
/// which only such a host holds. If so, that host's copy is kept when it returns.
#[utoipa::path(post, path = "/v1/waivers", tag = "hosts", responses((status = OK, body = Vec<String>)))]
async fn waive_hosts(
    State(controller): Shared,
    Extension(caller): Extension<Caller>,
    Json(request): Json<Waive>,
) -> Reply<Vec<HostName>> {
    controller.await_hosts().await;
    let hosts = controller.read_current(|cluster| {
        // A registry that was rolled back may not know a host that a disk waits for.
        let waits = cluster.fleet.roll_calls.open.values();
        let awaited: BTreeSet<_> = waits
            .flat_map(|call| call.waiting.iter().flat_map(|waiting| &waiting.hosts))
            .collect();
        for host in request.hosts.iter().filter(|host| !awaited.contains(host)) {
            checks::expect_host(cluster, host)?;
        }
        let known = cluster.catalog.hosts.keys().chain(awaited);
        let silent = known.filter(|host| request.silent && cluster.is_out_of_touch(host));
        let hosts: BTreeSet<_> = silent.chain(&request.hosts).cloned().collect();
        Ok(Vec::from_iter(hosts))
    });
    let work = async {
        let hosts = hosts.await?;
        waive(&controller, &hosts, &caller).await?;
        Ok(hosts)
    };
    controller.once(&caller, work).await.map(Json)
}

/// Stores a waiver for each of `hosts` that has none.
async fn waive(controller: &Controller, hosts: &[HostName], caller: &Caller) -> ApiResult<()> {
    for hosts in hosts.chunks(Transaction::OPERATIONS_MAX - 1) {
        let decision = |cluster: &Cluster| {
            let mut update = cluster.new_update();
            for host in hosts {
                if !cluster.catalog.waivers.contains_key(host) {
                    update = update
                        .replace(host, None, &Waiver::UntilHeard)
                        .note(format!("no disk waits for {host} until it is next heard"));
                }
            }
            Ok::<_, ApiError>((update, ()))
        };
        controller
            .decide(&caller.without_request(), decision)
            .await?;
    }
    Ok(())
}
