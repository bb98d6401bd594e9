//! Hosts and racks.

use axum::extract::{Path, Query, State};
use axum::{Extension, Json};
use tidewater_api::agent::Revocation;
use tidewater_api::{Host, HostFilter, Page, Paging, Rack, SetRate};
use tidewater_ownership::{Change, HostName, Record};
use tidewater_transport::Role;
use utoipa_axum::routes;

use super::reply::{Reply, Routes, Shared, after, page};
use crate::clock;
use crate::controller::{CONFLICTS_MAX, Caller, Controller};
use crate::duties::distrust;
use crate::failure::{Answer, Failure};
use crate::store::{Edit, Heard, HostEntry, RackEntry, WitnessEntry};
use crate::view::Cluster;

pub(super) fn routes() -> Routes {
    Routes::new()
        .routes(routes!(list_hosts))
        .routes(routes!(remove_host))
        .routes(routes!(cordon_host))
        .routes(routes!(uncordon_host))
        .routes(routes!(revoke_host))
        .routes(routes!(list_racks))
        .routes(routes!(set_rack_uplink))
}

/// Hosts, by name.
#[utoipa::path(get, path = "/v1/hosts", tag = "hosts", params(HostFilter, Paging),
    responses((status = OK, body = Page<Host>)))]
async fn list_hosts(
    State(controller): Shared,
    Query(filter): Query<HostFilter>,
    Query(paging): Query<Paging>,
) -> Reply<Page<Host>> {
    let range = after(&paging, |cursor| cursor.parse::<HostName>().ok())?;
    controller.await_hosts().await;
    let hosts = controller.read_current(|cluster| {
        let hosts = cluster.catalog.hosts.range(range);
        let hosts = hosts.filter(|(_, it)| {
            filter.rack.as_ref().is_none_or(|rack| it.registration.rack == *rack)
        });
        Ok(page(&paging, hosts.map(|(name, it)| cluster.host(name, it)), |it| it.name.to_string()))
    });
    hosts.await.map(Json)
}

/// Keeps placement from choosing a host.
#[utoipa::path(post, path = "/v1/hosts/{host}/cordon", tag = "hosts", params(("host" = String, Path)),
    responses((status = OK, body = Host)))]
async fn cordon_host(
    State(controller): Shared,
    Extension(caller): Extension<Caller>,
    Path(host): Path<HostName>,
) -> Reply<Host> {
    set_cordon(&controller, &caller, &host, true).await
}

/// Lets placement choose a host again.
#[utoipa::path(post, path = "/v1/hosts/{host}/uncordon", tag = "hosts", params(("host" = String, Path)),
    responses((status = OK, body = Host)))]
async fn uncordon_host(
    State(controller): Shared,
    Extension(caller): Extension<Caller>,
    Path(host): Path<HostName>,
) -> Reply<Host> {
    set_cordon(&controller, &caller, &host, false).await
}

async fn set_cordon(
    controller: &Controller,
    caller: &Caller,
    host: &HostName,
    cordoned: bool,
) -> Reply<Host> {
    let decision = controller.decide(caller, |cluster| {
        let entry = cluster.host_entry(host)?;
        if let Some(evacuation) = cluster.catalog.evacuation_of(host).filter(|_| !cordoned) {
            let id = &evacuation.id;
            return Err(Failure::conflict(format!(
                "{host} is being evacuated. Cancel evacuation {id} first"
            )));
        }
        let changed = HostEntry { cordoned, ..entry.value.clone() };
        let note = format!("{host} is {}", if cordoned { "cordoned" } else { "uncordoned" });
        Ok((
            cluster.edit().replace(host, Some(entry), &changed).note(note),
            cluster.host(host, &changed),
        ))
    });
    decision.await.map(Json)
}

/// Voids every certificate that was issued to a host until now.
#[utoipa::path(post, path = "/v1/hosts/{host}/revoke", tag = "hosts", params(("host" = String, Path)),
    responses((status = OK)))]
async fn revoke_host(
    State(controller): Shared,
    Extension(caller): Extension<Caller>,
    Path(host): Path<HostName>,
) -> Reply<()> {
    // The time is kept in whole seconds. So it is rounded up, to cover all that was issued before
    // the request, and waited for, to cover nothing that is issued after the answer.
    let decision = controller.decide(&caller, |cluster| {
        let at_unix_seconds = clock::unix_seconds() + 1;
        let revocation =
            Revocation { role: Role::Host.to_string(), name: host.to_string(), at_unix_seconds };
        Ok((cluster.edit().put(&host, &revocation).note(format!("{host} is revoked")), ()))
    });
    decision.await?;
    tokio::time::sleep(std::time::Duration::from_secs(1)).await;
    Ok(Json(()))
}

/// Forgets a host that is down and owns no disk, with the copies that it held. After a restore
/// this ends the wait for the host, even if it is refused for owning disks.
#[utoipa::path(delete, path = "/v1/hosts/{host}", tag = "hosts", params(("host" = String, Path)),
    responses((status = OK, body = Host)))]
async fn remove_host(
    State(controller): Shared,
    Extension(caller): Extension<Caller>,
    Path(host): Path<HostName>,
) -> Reply<Host> {
    controller.await_hosts().await;
    for _ in 0..CONFLICTS_MAX {
        let edits = controller.read_current(|cluster| clearance(cluster, &host)).await?;
        if edits.is_empty() {
            break;
        }
        controller.commit_all(edits, &caller.name).await?;
    }
    let decision = controller.decide(&caller, |cluster| {
        let entry = cluster.host_entry(&host)?;
        if !clearance(cluster, &host)?.is_empty() {
            return Err(Failure::unavailable(format!("copies keep being placed on {host}")));
        }
        let edit = cluster.edit().expect(&host, Some(entry)).put(&host, &Heard::Removed);
        let edit = edit.delete::<HostEntry>(&host).delete::<WitnessEntry>(&host);
        Ok((edit.note(format!("{host} is removed")), cluster.host(&host, entry)))
    });
    decision.await.map(Json)
}

/// The next steps toward no record naming `host`.
fn clearance(cluster: &Cluster, host: &HostName) -> Answer<Vec<Edit>> {
    if cluster.is_up(host) {
        return Err(Failure::conflict(format!(
            "{host} is up. Evacuate it and stop its agent first"
        )));
    }
    if cluster.catalog.awaits(host) {
        return Ok(distrust(cluster, host));
    }
    if let Some(record) =
        cluster.catalog.on_host(host).find(|it| !it.deleted && it.owner.host == *host)
    {
        return Err(Failure::conflict(format!(
            "{host} still owns disks, such as {}. Promote their standbys, or recover and delete them",
            record.name
        )));
    }
    let clear = |record| {
        let cleared = cluster.change(cluster.edit(), record, &[next_change(record, host)], None);
        cleared.map(|(edit, _)| edit).map_err(Failure::conflict)
    };
    cluster.catalog.on_host(host).map(clear).collect()
}

fn next_change(record: &Record, host: &HostName) -> Change {
    if record.attached.contains(host) {
        return Change::Detach(host.clone());
    }
    if let Some(job) = record.moving.as_ref().filter(|job| job.to.host == *host) {
        return Change::Fail { id: job.id, reason: format!("{host} was removed") };
    }
    match (record.retired.iter().find(|it| it.holder.host == *host), &record.standby) {
        (Some(retired), _) if retired.discard => Change::Release { copy: retired.holder.copy },
        (Some(retired), _) => Change::Discard { copy: retired.holder.copy },
        (None, Some(standby)) if standby.holder.host == *host => match &standby.replacement {
            Some(replacement) => Change::ReplaceStandby { with: replacement.copy },
            None => Change::RemoveStandby,
        },
        (None, _) => Change::RehomeStandby(None),
    }
}

/// Racks that have hosts or a cap.
#[utoipa::path(get, path = "/v1/racks", tag = "hosts", responses((status = OK, body = [Rack])))]
async fn list_racks(State(controller): Shared) -> Reply<Vec<Rack>> {
    controller.read_current(|cluster| Ok(Json(cluster.racks()))).await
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
        let edit = match bytes_per_second {
            Some(0) => {
                return Err(Failure::invalid(
                    "an uplink of 0 would stop every move. Give a higher one",
                ));
            }
            Some(uplink_bytes_per_second) => {
                cluster.edit().put(name, &RackEntry { uplink_bytes_per_second })
            }
            None => cluster.edit().delete::<RackEntry>(name),
        };
        let hosts = cluster.racks().iter().find(|it| it.name == name).map_or(0, |it| it.hosts);
        let rack = Rack { name: name.to_owned(), uplink_bytes_per_second: bytes_per_second, hosts };
        Ok((edit.note(format!("the uplink of rack {name} is {bytes_per_second:?}")), rack))
    });
    decision.await.map(Json)
}
