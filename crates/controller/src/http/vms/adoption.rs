//! Starts and cancels the adoption of a running libvirt domain's disks.

use std::collections::BTreeMap;

use axum::extract::{Path, State};
use axum::{Extension, Json};
use tidewater_api::libvirt::{LocalDisk, Task};
use tidewater_api::{AdoptVm, Vm};
use tidewater_cluster::{ApiError, ApiResult, Cluster};
use tidewater_ownership::{DiskName, HostName, Origin};
use tidewater_policy::changes::new_copy_on;
use tidewater_policy::{checks, disks, views, vms};
use utoipa_axum::routes;

use crate::controller::{Caller, Controller};
use crate::http::disks::creation::{check_size, insertion};
use crate::http::reply::{Reply, Routes, Shared};

pub(super) fn routes() -> Routes {
    Routes::new().routes(routes!(adopt_vm, cancel_adoption))
}

/// Starts to take over the disks that a running domain has in files or on block devices. Each becomes a
/// disk named VM-TARGET, such as `web-vda`. The VM's `adoption` shows the progress. Asking again continues
/// an adoption that has failed, and changes nothing otherwise.
#[utoipa::path(put, path = "/v1/vms/{vm}/adoption", tag = "vms", params(("vm" = String, Path)),
    responses((status = OK, body = Vm)))]
async fn adopt_vm(
    State(controller): Shared,
    Extension(caller): Extension<Caller>,
    Path(vm): Path<DiskName>,
    Json(AdoptVm { host }): Json<AdoptVm>,
) -> Reply<Vm> {
    let vm = vm.as_str();
    controller.await_hosts().await;
    let under_way = controller.read_current(|cluster| {
        checks::expect_host(cluster, &host)?;
        vms::expect_adoptable(cluster, vm, &host)?;
        let entry = cluster.catalog.machines.get(vm);
        Ok(entry
            .and_then(|it| it.adopting())
            .map(|_| views::vm(cluster, vm)))
    });
    if let Some(shown) = under_way.await? {
        return Ok(Json(shown));
    }
    let local = local_disks(&controller, vm, &host).await?;
    let decision = controller.decide(&caller, |cluster| {
        let create = |target: &str, size_bytes| {
            checks::expect_usable(cluster, &host)?;
            check_size(size_bytes)?;
            let name = format!("{vm}-{target}")
                .parse()
                .map_err(ApiError::invalid)?;
            let owner = new_copy_on(&host);
            let mut record = disks::new_record(
                cluster,
                name,
                size_bytes,
                Origin::Zeroes,
                owner,
                Some(vm.into()),
            )?;
            record.provisioning = tidewater_ownership::Provisioning::Sparse;
            Ok((insertion(cluster, &record)?, record.id))
        };
        Ok((vms::begin_adoption(cluster, vm, &host, &local, create)?, ()))
    });
    decision.await?;
    Ok(Json(controller.read(|cluster| views::vm(cluster, vm))))
}

/// Tells the host to stop an adoption. Its state stays `running`, and a disk may still be switched over, until
/// the host has confirmed that. Its note then names the disks that have been switched over, which stay on
/// Tidewater. The others stay on their originals.
#[utoipa::path(delete, path = "/v1/vms/{vm}/adoption", tag = "vms", params(("vm" = String, Path)),
    responses((status = OK, body = Vm)))]
async fn cancel_adoption(
    State(controller): Shared,
    Extension(caller): Extension<Caller>,
    Path(vm): Path<String>,
) -> Reply<Vm> {
    let cancel = |cluster: &Cluster| Ok((vms::cancel_adoption(cluster, &vm)?, ()));
    controller.decide(&caller, cancel).await?;
    Ok(Json(controller.read(|cluster| views::vm(cluster, &vm))))
}

/// Asks libvirt on `host` which of the domain's disks are to be adopted.
async fn local_disks(
    controller: &Controller,
    vm: &str,
    host: &HostName,
) -> ApiResult<BTreeMap<String, LocalDisk>> {
    let refuse = |why: String| ApiError::conflict(format!("cannot adopt {vm} on {host}: {why}"));
    match controller
        .ask_libvirt(host, Task::Inspect { vm: vm.into() })
        .await
    {
        Ok(json) => serde_json::from_str(&json).map_err(|why| refuse(why.to_string())),
        Err(why) if why.is_refusal() => Err(refuse(why.to_string())),
        Err(unknown) => Err(unknown),
    }
}
