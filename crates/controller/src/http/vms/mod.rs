//! The calls on VMs. This module shows and moves them and says which disks they have, and its submodules do
//! the rest.

mod adoption;
mod protection;
mod recovery;

use axum::extract::{Path, Query, State};
use axum::{Extension, Json};
use futures_util::future::join_all;
use tidewater_api::{Disk, Evacuation, MoveVm, Page, Paging, RestartVm, SetVm, Vm, VmFilter};
use tidewater_cluster::ApiError;
use tidewater_ownership::{Change, DiskName};
use tidewater_policy::facts::machines;
use tidewater_policy::{checks, placement, snapshots, views, vms};
use utoipa_axum::routes;

use super::destination::await_sizes;
use super::evacuations::plan_and_show;
use super::openstack::revise_despite_move;
use super::reply::{Reply, Routes, Shared, after, page};
use crate::controller::Caller;

pub(super) fn routes() -> Routes {
    Routes::new()
        .routes(routes!(list_vms))
        .routes(routes!(show_vm))
        .routes(routes!(move_vm))
        .routes(routes!(restart_vm))
        .routes(routes!(set_vm))
        .routes(routes!(protection::protect_vm))
        .routes(routes!(recovery::recover_vm))
        .merge(adoption::routes())
}

/// VMs, by name.
#[utoipa::path(get, path = "/v1/vms", tag = "vms", params(VmFilter, Paging),
    responses((status = OK, body = Page<Vm>)))]
async fn list_vms(
    State(controller): Shared,
    Query(filter): Query<VmFilter>,
    Query(paging): Query<Paging>,
) -> Reply<Page<Vm>> {
    let range = after(&paging, |cursor| Some(cursor.to_owned()))?;
    controller.await_libvirt().await;
    let listed = controller.read_current(|cluster| {
        let on_host = (filter.host.as_ref()).map(|host| machines::vms_on(cluster, host));
        let vms = (cluster.catalog.vm_names(range))
            .filter(|name| tidewater_api::has_prefix(name, filter.prefix.as_ref(), filter.any_case))
            .filter(|name| {
                on_host
                    .as_ref()
                    .is_none_or(|vms| vms.contains(name.as_str()))
            })
            .map(|name| views::vm(cluster, name));
        Ok(Json(page(&paging, vms, |vm| vm.name.clone())))
    });
    listed.await
}

/// One VM.
#[utoipa::path(get, path = "/v1/vms/{vm}", tag = "vms", params(("vm" = String, Path)),
    responses((status = OK, body = Vm)))]
async fn show_vm(State(controller): Shared, Path(vm): Path<String>) -> Reply<Vm> {
    controller.await_libvirt().await;
    let shown = controller.read_current(|cluster| {
        checks::expect_vm(cluster, &vm)?;
        Ok(Json(views::vm(cluster, &vm)))
    });
    shown.await
}

/// Moves all of a VM's disks to one host, and migrates its machine if libvirt has one. The answer is an
/// evacuation that empties no host, which is shown, paused and cancelled like any other.
#[utoipa::path(post, path = "/v1/vms/{vm}/move", tag = "vms", params(("vm" = String, Path)),
    responses((status = OK, body = Evacuation)))]
async fn move_vm(
    State(controller): Shared,
    Extension(caller): Extension<Caller>,
    Path(vm): Path<String>,
    Json(request): Json<MoveVm>,
) -> Reply<Evacuation> {
    let to = request.to.as_ref();
    controller.await_hosts().await;
    controller.await_libvirt().await;
    let source = controller.read(|cluster| machines::vm_host(cluster, &vm).cloned());
    controller.examine_machines(source).await;
    let disks = controller.read(|cluster| views::vm(cluster, &vm).disks);
    join_all(disks.iter().map(|disk| await_sizes(&controller, disk, to))).await;
    let decision = controller.decide(&caller, |cluster| {
        checks::expect_vm(cluster, &vm)?;
        let may_go_elsewhere = to.is_none();
        let to = vms::choose_host(cluster, &vm, to)?;
        vms::order_vm_move(cluster, &vm, &to, may_go_elsewhere, request.give_up_seconds)
    });
    plan_and_show(&controller, &decision.await?).await
}

/// Fences the machine of a VM whose host is down, and has another host define it and, if it was running,
/// start it. Its disks must be served. The answer does not wait for the start.
#[utoipa::path(post, path = "/v1/vms/{vm}/restart", tag = "vms", params(("vm" = String, Path)),
    responses((status = OK, body = Vm)))]
async fn restart_vm(
    State(controller): Shared,
    Extension(caller): Extension<Caller>,
    Path(vm): Path<String>,
    Json(RestartVm { host }): Json<RestartVm>,
) -> Reply<Vm> {
    controller.await_hosts().await;
    controller.await_libvirt().await;
    let decision = controller.decide(&caller, |cluster| {
        checks::expect_vm(cluster, &vm)?;
        Ok((vms::order_restart(cluster, &vm, &host)?, ()))
    });
    decision.await?;
    Ok(Json(controller.read(|cluster| views::vm(cluster, &vm))))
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
            false => {
                if !record.snapshots.taken.is_empty() {
                    snapshots::expect_room_in(cluster, vm.as_deref(), Some(record))?;
                }
                let update = revise_despite_move(cluster, &caller, record, |_| {
                    Ok(vec![Change::SetVm(vm.clone())])
                })?;
                placement::join(cluster, update, record, vm.as_deref())?
            }
        };
        Ok((update, ()))
    });
    decision.await?;
    controller.disk_after_role_change(&disk).await.map(Json)
}
