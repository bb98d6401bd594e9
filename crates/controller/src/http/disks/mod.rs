//! The calls on disks. This module shows and deletes them, and its submodules do the rest.

pub(super) mod attachments;
pub(super) mod backups;
pub(super) mod creation;
pub(super) mod force_start;
mod in_use;
pub(super) mod io;
pub(super) mod names;
pub(super) mod recovery;
pub(super) mod resizing;
mod verification;

use axum::extract::{Path, Query, State};
use axum::{Extension, Json};
use tidewater_api::{DeleteOptions, Disk, DiskFilter, Page, Paging};
use tidewater_ownership::{DiskName, DiskRecord, HostName, Role};
use utoipa_axum::routes;

use self::in_use::{await_guest_counts, expect_unused};
use crate::cluster::Cluster;
use crate::controller::Caller;
use crate::http::reply::{REPORT_TIMEOUT, Reply, Routes, Shared, after, page};
use crate::reconciler::Subject;
use crate::reconciler::stepping::take_steps;
use crate::store::Group;
use crate::{checks, disks, vms};

pub(super) fn routes() -> Routes {
    Routes::new()
        .routes(routes!(list_disks))
        .routes(routes!(show_disk, delete_disk))
        .routes(routes!(verification::verify_disk))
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
    let disks = controller.read_current(|cluster| {
        checks::check_disk_filter(cluster, &filter)?;
        let (catalog, mut few) = (cluster.catalog, std::collections::BTreeMap::new());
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
            .filter(|record| matches(record, &filter));
        Ok(page(
            &paging,
            records.map(|record| disks::disk(cluster, record)),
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
        && filter
            .prefix
            .as_ref()
            .is_none_or(|prefix| record.name.as_str().starts_with(prefix))
}

/// One disk.
#[utoipa::path(get, path = "/v1/disks/{disk}", tag = "disks", params(("disk" = String, Path)),
    responses((status = OK, body = Disk)))]
async fn show_disk(State(controller): Shared, Path(disk): Path<DiskName>) -> Reply<Disk> {
    controller.await_figures_of(&disk).await;
    controller.catch_up_with_disk(&disk).await?;
    controller.disk_after_role_change(&disk).await.map(Json)
}

/// Deletes a disk and its copies. A file that an earlier version imported in place stays, and so does a kept copy, such as the
/// owner's if its host is down. Answers with the disk as it was.
/// Refused, without `force`, while the disk is attached or a guest is connected to it.
#[utoipa::path(delete, path = "/v1/disks/{disk}", tag = "disks",
    params(("disk" = String, Path), DeleteOptions),
    responses((status = OK, body = Disk)))]
async fn delete_disk(
    State(controller): Shared,
    Extension(caller): Extension<Caller>,
    Path(disk): Path<DiskName>,
    Query(DeleteOptions { force }): Query<DeleteOptions>,
) -> Reply<Disk> {
    controller.await_hosts().await;
    // Any refusal is left to the decision, which knows what to do about a repeated request.
    let counted = match force {
        true => Ok(()),
        false => await_guest_counts(&controller, &disk).await,
    };
    let decision = controller.decide(&caller, |cluster| {
        counted.clone()?;
        let record = cluster.record(&disk)?;
        vms::expect_not_being_adopted(cluster, record)?;
        if !force {
            expect_unused(cluster, record)?;
        }
        Ok((
            disks::revise(cluster, record, &disks::deletion(cluster, record))?,
            disks::disk(cluster, record),
        ))
    });
    let deleted = decision.await?;
    // Wait briefly for the hosts that are up, so that the exports are gone when the response comes.
    let is_released = |cluster: &Cluster| {
        let mut left = cluster
            .catalog
            .disks
            .get(&deleted.id)
            .into_iter()
            .flat_map(|record| record.copies());
        left.all(|(location, role)| role != Role::Discarded || !cluster.is_up(&location.host))
    };
    controller.wait_at_most(REPORT_TIMEOUT, is_released).await;
    // If the owner's host has turned out to be down, reconcile at once. That marks its copy as kept
    // before the host can return and delete it.
    let is_unreached = controller.read(|cluster| {
        let record = cluster.catalog.disks.get(&deleted.id);
        record.is_some_and(|record| disks::keep_unreached_copy(cluster, record).is_some())
    });
    if is_unreached {
        controller
            .agenda
            .wake(vec![Subject::Group(Group::Disk(deleted.id))]);
        if let Err(error) = take_steps(&controller).await {
            tracing::warn!(%disk, %error, "cannot reconcile after deleting a disk");
        }
    }
    Ok(Json(deleted))
}
