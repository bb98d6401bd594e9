//! Making, showing, checking and deleting disks.

use std::time::Duration;

use axum::extract::{Path, Query, State};
use axum::{Extension, Json};
use tidewater_api::agent::{CopyState, Errand};
use tidewater_api::{
    CopyRole, CreateDisk, Disk, DiskFilter, ImportDisk, Page, Paging, RecoverDisk, RecoveredFrom,
    Verification,
};
use tidewater_device::DISK_BYTES_MAX;
use tidewater_ownership::{Change, DiskId, DiskName, Epoch, Holder, HostName, Origin, Record};
use utoipa_axum::routes;

use super::errands::Commission;
use super::reply::{Reply, Routes, Shared, after, page};
use crate::clock;
use crate::controller::{Caller, Controller};
use crate::failure::{Answer, Failure};
use crate::store::Edit;
use crate::view::{Cluster, new_holder};

const SECTOR_BYTES: u64 = 512;
/// How long an owner gets to show in a report that it has done what the record says.
pub(super) const REPORT_PATIENCE: Duration = Duration::from_secs(5);
const SERVING_PATIENCE: Duration = Duration::from_millis(500);

pub(super) fn routes() -> Routes {
    Routes::new()
        .routes(routes!(list_disks, create_disk))
        .routes(routes!(import_disk))
        .routes(routes!(show_disk, delete_disk))
        .routes(routes!(recover_disk))
        .routes(routes!(verify_disk))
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
        let ids = cluster.catalog.names.range(range).map(|(_, id)| &id.0);
        let records = cluster.catalog.records(ids).filter(|it| Cluster::matches(it, &filter));
        Ok(page(&paging, records.map(|it| cluster.disk(it)), |disk| disk.name.to_string()))
    });
    disks.await.map(Json)
}

/// One disk.
#[utoipa::path(get, path = "/v1/disks/{disk}", tag = "disks", params(("disk" = String, Path)),
    responses((status = OK, body = Disk)))]
async fn show_disk(State(controller): Shared, Path(disk): Path<DiskName>) -> Reply<Disk> {
    controller.await_figures().await;
    controller.catch_up().await?;
    controller.settled_disk(&disk).await.map(Json)
}

/// Makes a thin disk of zeroes, and waits until its owner has claimed it.
#[utoipa::path(post, path = "/v1/disks", tag = "disks", responses((status = OK, body = Disk)))]
async fn create_disk(
    State(controller): Shared,
    Extension(caller): Extension<Caller>,
    Json(request): Json<CreateDisk>,
) -> Reply<Disk> {
    check_size(request.size_bytes)?;
    let CreateDisk { name, size_bytes, host, vm } = request;
    let record = conceive(name, size_bytes, Origin::Zeroes, new_holder(&host), vm)?;
    bear(&controller, &caller, &record).await.map(Json)
}

/// Adopts a raw image on a host, in place.
#[utoipa::path(post, path = "/v1/imports", tag = "disks", responses((status = OK, body = Disk)))]
async fn import_disk(
    State(controller): Shared,
    Extension(caller): Extension<Caller>,
    Json(request): Json<ImportDisk>,
) -> Reply<Disk> {
    let ImportDisk { name, path, host, vm } = request;
    if !path.is_absolute() || path.as_os_str().len() > 4096 {
        return Err(Failure::invalid(format!("give the image's absolute path on {host}")));
    }
    let owner = new_holder(&host);
    let record = conceive(name, 0, Origin::Import { copy: owner.copy, path }, owner, vm)?;
    bear(&controller, &caller, &record).await.map(Json)
}

pub(super) fn check_size(size_bytes: u64) -> Answer<()> {
    if size_bytes == 0 || size_bytes > DISK_BYTES_MAX || !size_bytes.is_multiple_of(SECTOR_BYTES) {
        return Err(Failure::invalid(format!(
            "a disk cannot have {size_bytes} bytes: give a multiple of 512, from 512 up to 64T"
        )));
    }
    Ok(())
}

fn conceive(
    name: DiskName,
    size_bytes: u64,
    origin: Origin,
    owner: Holder,
    vm: Option<String>,
) -> Answer<Record> {
    vm.as_deref().map(str::parse::<DiskName>).transpose().map_err(Failure::invalid)?;
    // The time in the id is the disk's age.
    Ok(Record { vm, ..Record::new(DiskId::now_v7(), name, size_bytes, origin, owner) })
}

async fn bear(controller: &Controller, caller: &Caller, record: &Record) -> Answer<Disk> {
    controller.await_hosts().await;
    let id = controller.decide(caller, |cluster| {
        cluster.expect_usable(&record.owner.host)?;
        Ok((insertion(cluster, record)?, record.id))
    });
    birth(controller, id.await?, &record.name).await
}

fn insertion(cluster: &Cluster, record: &Record) -> Answer<Edit> {
    let (name, host) = (&record.name, &record.owner.host);
    if cluster.catalog.names.contains_key(name) {
        return Err(Failure::conflict(format!(
            "disk {name} already exists. Choose another name, or delete that disk first"
        )));
    }
    if let Some(path) = record.imported_path(record.owner.copy) {
        let uses_it = |other: &Record| {
            other
                .copies()
                .any(|(it, _)| it.host == *host && other.imported_path(it.copy) == Some(path))
        };
        if let Some(other) = cluster.catalog.on_host(host).find(|it| !it.deleted && uses_it(it)) {
            let (path, other) = (path.display(), &other.name);
            return Err(Failure::conflict(format!(
                "{path} is a copy of disk {other}. Import another file"
            )));
        }
    }
    cluster.expect_thawed(record)?;
    Ok(cluster.edit().expect(host, Some(cluster.host_entry(host)?)).create(record))
}

/// Waits until the owner has claimed the disk, or the leader has given it up.
async fn birth(controller: &Controller, id: DiskId, name: &DiskName) -> Answer<Disk> {
    let outcome = controller.until(|cluster| match cluster.catalog.disks.get(&id) {
        Some(record) if record.epoch > Epoch::UNBORN => Some(Ok(())),
        Some(record) if !record.deleted => None,
        _ => {
            let why = cluster.fleet.stillbirth(id).unwrap_or("it was deleted. See its host's log");
            Some(Err(Failure::conflict(format!("cannot make disk {name}: {why}"))))
        }
    });
    outcome.await?;
    once_serving(controller, name).await
}

/// A disk that has just got an owner, which is given a moment to report that it serves.
pub(super) async fn once_serving(controller: &Controller, name: &DiskName) -> Answer<Disk> {
    let is_serving =
        |it: &Cluster| it.catalog.named(name).is_none_or(|record| it.is_serving(record));
    controller.briefly(SERVING_PATIENCE, is_serving).await;
    controller.settled_disk(name).await
}

/// Makes a new disk from the standby's point, or from a stale or quarantined copy.
#[utoipa::path(post, path = "/v1/disks/{disk}/recover", tag = "disks", params(("disk" = String, Path)),
    responses((status = OK, body = Disk)))]
async fn recover_disk(
    State(controller): Shared,
    Extension(caller): Extension<Caller>,
    Path(disk): Path<DiskName>,
    Json(request): Json<RecoverDisk>,
) -> Reply<Disk> {
    controller.await_hosts().await;
    let decision = controller.decide(&caller, |cluster| {
        let old = cluster.record(&disk)?;
        let (source, from) = recovery_source(cluster, old, request.from.as_ref())?;
        cluster.expect_up(&source.host)?;
        let origin = Origin::Recovery { from: source.copy };
        let new = conceive(
            request.new_name.clone(),
            old.size_bytes,
            origin,
            new_holder(&source.host),
            None,
        )?;
        // Rewriting the old record makes whoever is about to discard the source look again.
        Ok((insertion(cluster, &new)?.replace(&old.id, Some(old), &old.value), (new.id, from)))
    });
    let (id, from) = decision.await?;
    let disk = birth(&controller, id, &request.new_name).await?;
    Ok(Json(Disk { recovered_from: Some(from), ..disk }))
}

fn recovery_source<'a>(
    cluster: &Cluster,
    record: &'a Record,
    from: Option<&HostName>,
) -> Answer<(&'a Holder, RecoveredFrom)> {
    let disk = &record.name;
    let standby = record.standby.as_ref().map(|it| &it.holder);
    let owner_state = cluster.copy_report(&record.owner).map(|it| it.state);
    let is_shut = matches!(owner_state, Some(CopyState::Quarantined | CopyState::Stale));
    let (source, role, point_taken_at) = match standby
        .filter(|it| from.is_none_or(|from| it.host == *from))
    {
        Some(standby) if cluster.is_seeded(record, standby) => {
            (standby, CopyRole::Standby, cluster.point_taken_at(standby))
        }
        _ if is_shut && from == Some(&record.owner.host) => (&record.owner, CopyRole::Owner, None),
        unseeded => {
            let stale = record.retired.iter().filter(|it| it.owned.is_some() && !it.discard);
            let stale = stale.filter(|it| !cluster.is_missing(&it.holder));
            let hosts: Vec<_> = stale.clone().map(|it| it.holder.host.as_str()).collect();
            let newest = stale.filter(|it| Some(&it.holder.host) == from).max_by_key(|it| it.owned);
            let newest = newest.ok_or_else(|| {
                let why = match (unseeded, from) {
                    (Some(_), _) => "its standby is still seeding, so it has no point".to_owned(),
                    (None, Some(host)) => format!("{host} holds no stale copy of it"),
                    (None, None) => "it has no standby".to_owned(),
                };
                let advice = match hosts[..] {
                    [] => "No host has a stale copy for --from".to_owned(),
                    _ => format!("--from can name a stale copy, on {}", hosts.join(" or ")),
                };
                Failure::conflict(format!("cannot recover {disk}: {why}. {advice}"))
            })?;
            (&newest.holder, CopyRole::Stale, Some(clock::from_unix_seconds(newest.since)))
        }
    };
    let age_seconds = point_taken_at.map(|at| clock::age(at).as_secs_f64());
    Ok((source, RecoveredFrom { host: source.host.clone(), role, point_taken_at, age_seconds }))
}

/// Deletes a disk and all its copies, except for an imported image. Answers with the disk as it was.
#[utoipa::path(delete, path = "/v1/disks/{disk}", tag = "disks", params(("disk" = String, Path)),
    responses((status = OK, body = Disk)))]
async fn delete_disk(
    State(controller): Shared,
    Extension(caller): Extension<Caller>,
    Path(disk): Path<DiskName>,
) -> Reply<Disk> {
    let decision = controller.decide(&caller, |cluster| {
        let record = cluster.record(&disk)?;
        Ok((cluster.revise(record, &[Change::Delete])?, cluster.disk(record)))
    });
    let deleted = decision.await?;
    // Hosts that are up get a moment, so that the exports are gone when the answer comes.
    let is_released = |cluster: &Cluster| {
        let mut left =
            cluster.catalog.disks.get(&deleted.id).into_iter().flat_map(|it| it.copies());
        left.all(|(holder, _)| !cluster.is_up(&holder.host))
    };
    controller.briefly(REPORT_PATIENCE, is_released).await;
    Ok(Json(deleted))
}

/// Has the owner compare each replica with what it should hold.
#[utoipa::path(post, path = "/v1/disks/{disk}/verify", tag = "disks", params(("disk" = String, Path)),
    responses((status = OK, body = Verification)))]
async fn verify_disk(State(controller): Shared, Path(disk): Path<DiskName>) -> Reply<Verification> {
    controller.await_hosts().await;
    let (id, owner) =
        controller.read_current(|it| it.record(&disk).map(|it| (it.id, it.owner.clone()))).await?;
    let refuse = |why: &str| Failure::conflict(format!("cannot verify {disk}: {why}"));
    let errand = Commission::new(&controller, &owner.host, Errand::Verify(id))
        .ok_or_else(|| refuse("its owner is busy with too many others. Try again later"))?;
    let outcome = controller.until(|cluster| {
        let record = cluster.catalog.disks.get(&id).filter(|it| it.owner == owner && !it.deleted);
        match (errand.outcome(cluster), record) {
            (Some(Some(outcome)), _) => Some(outcome.map_err(|why| refuse(&why))),
            (Some(None), Some(record)) => cluster
                .is_owner_lost(record)
                .then(|| Err(refuse(&format!("{} does not serve it", owner.host)))),
            _ => Some(Err(Failure::unavailable("the disk changed hands while it was verified"))),
        }
    });
    let compared = outcome.await?.compared;
    let equal = compared.iter().all(|comparison| comparison.bytes_different == 0);
    Ok(Json(Verification { disk, equal, compared }))
}
