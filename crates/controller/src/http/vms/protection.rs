//! Protects a VM as a unit: gives all its disks standbys on one host, with points in common.

use axum::extract::{Path, State};
use axum::{Extension, Json};
use tidewater_api::{AddStandby, Vm};
use tidewater_cluster::store::Versioned;
use tidewater_cluster::{ApiError, ApiResult, Cluster};
use tidewater_ownership::{DiskRecord, HostName, Mode};
use tidewater_planner::{self as planner, Unfit};
use tidewater_policy::facts::units;
use tidewater_policy::{checks, placement, standbys, views};

use crate::controller::Caller;
use crate::http::destination;
use crate::http::reply::{Reply, Shared};

/// Gives every disk of the VM a standby on one host, and has those keep a point in common. Repeating the
/// request adds the disks that the VM has gained, or moves the standbys to another host.
#[utoipa::path(put, path = "/v1/vms/{vm}/protection", tag = "vms", params(("vm" = String, Path)),
    responses((status = OK, body = Vm)))]
pub(super) async fn protect_vm(
    State(controller): Shared,
    Extension(caller): Extension<Caller>,
    Path(vm): Path<String>,
    Json(request): Json<AddStandby>,
) -> Reply<Vm> {
    let largest = controller.read_current(|cluster| {
        let largest = cluster
            .catalog
            .of_vm(&vm)
            .max_by_key(|record| record.size_bytes);
        Ok(largest.map(|record| record.name.clone()))
    });
    if let Some(disk) = largest.await? {
        destination::await_sizes(&controller, &disk, request.to.as_ref()).await;
    }
    let decision = controller.decide(&caller, |cluster| {
        checks::expect_vm(cluster, &vm)?;
        let records = Vec::from_iter(cluster.catalog.of_vm(&vm));
        let mut standbys = records.iter().filter_map(|record| record.standby.as_ref());
        let is_sync = request.sync || standbys.any(|standby| standby.mode == Mode::Sync);
        let mode = if is_sync { Mode::Sync } else { Mode::Async };
        let host = choose_host(cluster, &vm, &records, request.to.as_ref())?;
        Ok((standbys::protect(cluster, &records, &host, mode)?, ()))
    });
    decision.await?;
    Ok(Json(controller.read(|cluster| views::vm(cluster, &vm))))
}

/// Checks that `to` can take the standbys. Without `to`, this keeps the host that has most of them already,
/// or else has the planner choose one.
fn choose_host(
    cluster: &Cluster,
    vm: &str,
    records: &[&Versioned<DiskRecord>],
    to: Option<&HostName>,
) -> ApiResult<HostName> {
    let refuse = |why: String| ApiError::conflict(format!("cannot protect {vm}: {why}"));
    let owner = &records[0].owner.host;
    if let Some(apart) = records.iter().find(|record| record.owner.host != *owner) {
        let other = &apart.owner.host;
        return Err(refuse(format!(
            "its disks are on both {owner} and {other}. Bring them together with `tidewater vm move {vm}`"
        )));
    }
    let lacks_copy_on = |host: &HostName, record: &DiskRecord| {
        record.standby_locations().all(|at| at.host != *host)
    };
    let Some(host) = to.or_else(|| units::standbys_host(records.iter().copied())) else {
        let disks = Vec::from_iter(
            records
                .iter()
                .map(|record| placement::planner_disk(cluster, record)),
        );
        let disks = Vec::from_iter(&disks);
        let place = |sites| planner::place_standbys(&sites, &disks);
        let place = placement::for_operator(cluster, planner::Purpose::Standby, &disks, place);
        return place.map_err(|why| refuse(why.to_string()));
    };
    if host == owner {
        return Err(refuse(format!(
            "its disks are on {host}. Choose another host"
        )));
    }
    let lacking = records.iter().filter(|record| lacks_copy_on(host, record));
    let disks = Vec::from_iter(lacking.map(|record| placement::planner_disk(cluster, record)));
    if !disks.is_empty() {
        checks::expect_usable(cluster, host)?;
        let sites = placement::sites(cluster, [host].into_iter());
        let verdict = sites.check_named(host, &Vec::from_iter(&disks), planner::Purpose::Standby);
        verdict.map_err(|why| match why {
            Unfit::Full => refuse(format!(
                "{host} has no room for all of its disks. Free some space, or name another host with --to"
            )),
            why => refuse(format!("{host} {why}. Name another host with --to")),
        })?;
    }
    Ok(host.clone())
}
