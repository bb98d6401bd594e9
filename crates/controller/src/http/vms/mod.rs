//! The calls on VMs. This module shows them and says which disks they have, and its submodules do
//! the rest.

use axum::extract::{Path, Query, State};
use axum::{Extension, Json};
use tidewater_api::{Disk, Page, Paging, SetVm, Vm};
use tidewater_ownership::{Change, DiskName};
use utoipa_axum::routes;

use crate::controller::Caller;
use crate::failure::ApiError;
use crate::http::reply::{Reply, Routes, Shared, after, page};
use crate::{decide, render};

pub(super) fn routes() -> Routes {
    Routes::new()
        .routes(routes!(list_vms))
        .routes(routes!(show_vm))
        .routes(routes!(set_vm))
}

/// VMs, by name.
#[utoipa::path(get, path = "/v1/vms", tag = "vms", params(Paging),
    responses((status = OK, body = Page<Vm>)))]
async fn list_vms(State(controller): Shared, Query(paging): Query<Paging>) -> Reply<Page<Vm>> {
    let range = after(&paging, |cursor| Some(cursor.to_owned()))?;
    let listed = controller.read_current(|cluster| {
        let vms = (cluster.catalog.vm_names(range)).map(|name| render::vm(cluster, name));
        Ok(Json(page(&paging, vms, |vm| vm.name.clone())))
    });
    listed.await
}

/// One VM.
#[utoipa::path(get, path = "/v1/vms/{vm}", tag = "vms", params(("vm" = String, Path)),
    responses((status = OK, body = Vm)))]
async fn show_vm(State(controller): Shared, Path(vm): Path<String>) -> Reply<Vm> {
    let shown = controller.read_current(|cluster| {
        decide::expect_vm(cluster, &vm)?;
        Ok(Json(render::vm(cluster, &vm)))
    });
    shown.await
}

/// Makes a disk part of a VM, or of none. Refused while the disk is moving.
#[utoipa::path(put, path = "/v1/disks/{disk}/vm", tag = "vms", params(("disk" = String, Path)),
    responses((status = OK, body = Disk)))]
async fn set_vm(
    State(controller): Shared,
    Extension(caller): Extension<Caller>,
    Path(disk): Path<DiskName>,
    Json(SetVm { vm }): Json<SetVm>,
) -> Reply<Disk> {
    if let Some(vm) = &vm {
        vm.parse::<DiskName>().map_err(ApiError::invalid)?;
    }
    controller.await_hosts().await;
    let decision = controller.decide(&caller, |cluster| {
        let record = cluster.record(&disk)?;
        let update = match record.vm == vm {
            true => cluster.new_update(),
            false => decide::revise(cluster, record, &[Change::SetVm(vm.clone())])?,
        };
        Ok((update, ()))
    });
    decision.await?;
    controller.disk_after_role_change(&disk).await.map(Json)
}
