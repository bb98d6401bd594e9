//! The calls on disks. This module shows them, and its submodules do the rest.

mod archives;
pub(crate) mod attachments;
pub(crate) mod backups;
pub(crate) mod creation;
mod deletion;
pub(crate) mod force_start;
mod in_use;
mod instants;
pub(crate) mod io;
pub(crate) mod names;
pub(crate) mod recovery;
pub(crate) mod resizing;
mod reverts;
pub(crate) mod snapshots;
pub(crate) mod verification;

use axum::Json;
use axum::extract::{Path, Query, State};
use imbl::OrdMap;
use tidewater_api::{Disk, DiskFilter, Page, Paging, has_prefix};
use tidewater_cluster::ApiError;
use tidewater_ownership::{DiskName, DiskRecord, HostName, Role};
use tidewater_policy::{checks, views};
use utoipa_axum::routes;

use super::reply::{Reply, Routes, Shared, after, page};

pub(super) fn routes() -> Routes {
    Routes::new()
        .routes(routes!(list_disks))
        .routes(routes!(show_disk, deletion::delete_disk))
        .routes(routes!(verification::verify_disk))
        .merge(archives::routes())
}

/// Disks, by name.
#[utoipa::path(get, path = "/v1/disks", tag = "disks", params(DiskFilter, Paging),
    responses((status = OK, body = Page<Disk>)))]
async fn list_disks(
    State(controller): Shared,
    Query(filter): Query<DiskFilter>,
    Query(paging): Query<Paging>,
) -> Reply<Page<Disk>> {
    let range = after(&paging, |cursor| cursor.parse::<DiskName>().ok())?;
    controller.await_figures().await;
    if filter.unserved.is_some() {
        controller.await_hosts().await;
    }
    let disks = controller.read_current(|cluster| {
        checks::check_disk_filter(cluster, &filter)?;
        if filter.unserved.is_some() && !cluster.leading {
            return Err(ApiError::unavailable(
                "only a leader knows which disks are served",
            ));
        }
        let unserved = filter
            .unserved
            .map(|wanted| (wanted, views::unserved(cluster)));
        let (catalog, mut few) = (cluster.catalog, OrdMap::new());
        let of_host = filter.host.iter().flat_map(|host| catalog.on_host(host));
        for record in of_host.chain(filter.vm.iter().flat_map(|vm| catalog.of_vm(vm))) {
            few.extend(
                catalog
                    .names
                    .get(&record.name)
                    .map(|id| (record.name.clone(), id.clone())),
            );
        }
        let names = if filter.host.is_some() || filter.vm.is_some() {
            &few
        } else {
            &catalog.names
        };
        let ids = names.range(range).map(|(_, id)| &id.0);
        let records = cluster
            .catalog
            .records(ids)
            .filter(|record| matches(record, &filter))
            .filter(|it| {
                (unserved.as_ref()).is_none_or(|(wanted, all)| all.contains(&it.id) == *wanted)
            });
        Ok(page(
            &paging,
            records.map(|record| views::disk(cluster, record)),
            |disk| disk.name.to_string(),
        ))
    });
    disks.await.map(Json)
}

fn matches(record: &DiskRecord, filter: &DiskFilter) -> bool {
    let is_on = |host: &HostName| {
        record
            .copies()
            .any(|(location, role)| location.host == *host && role != Role::Discarded)
    };
    filter.host.as_ref().is_none_or(is_on)
        && (filter.vm.is_none() || filter.vm == record.vm)
        && filter
            .standby
            .is_none_or(|wanted| wanted == record.standby.is_some())
        && has_prefix(
            record.name.as_str(),
            filter.prefix.as_ref(),
            filter.any_case,
        )
}

/// One disk.
#[utoipa::path(get, path = "/v1/disks/{disk}", tag = "disks", params(("disk" = String, Path)),
    responses((status = OK, body = Disk)))]
async fn show_disk(State(controller): Shared, Path(disk): Path<DiskName>) -> Reply<Disk> {
    controller.await_figures_of(&disk).await;
    controller.catch_up_with_disk(&disk).await?;
    controller.disk_after_role_change(&disk).await.map(Json)
}
