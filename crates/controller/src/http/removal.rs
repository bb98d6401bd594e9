//! Forgetting a host that is gone for good, one change of each record at a time.

use axum::extract::{Path, State};
use axum::{Extension, Json};
use tidewater_api::Host;
use tidewater_ownership::{Change, HostName, Record};
use utoipa_axum::routes;

use super::reply::{Reply, Routes, Shared};
use crate::controller::{CONFLICTS_MAX, Caller};
use crate::duties::distrust;
use crate::failure::{Answer, Failure};
use crate::store::{Edit, Heard, HostEntry, Versioned, WitnessEntry};
use crate::view::Cluster;

pub(super) fn routes() -> Routes {
    Routes::new().routes(routes!(remove_host))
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
    let is_named = |record: &&Versioned<Record>| {
        let mut copies = record.copies().map(|(holder, _)| holder);
        record.attached.contains(host)
            || copies
                .any(|holder| holder.host == *host && record.keep_reason(holder.copy).is_none())
    };
    cluster.catalog.on_host(host).filter(is_named).map(clear).collect()
}

fn next_change(record: &Record, host: &HostName) -> Change {
    if record.attached.contains(host) {
        return Change::Detach(host.clone());
    }
    if let Some(job) = record.moving.as_ref().filter(|job| job.to.host == *host) {
        return Change::Fail { id: job.id, reason: format!("{host} was removed") };
    }
    match (
        record.retired.iter().find(|it| it.holder.host == *host && it.kept.is_none()),
        &record.standby,
    ) {
        (Some(retired), _) if retired.discard => Change::Release { copy: retired.holder.copy },
        (Some(retired), _) => Change::Discard { copy: retired.holder.copy },
        (None, Some(standby)) if standby.holder.host == *host => match &standby.replacement {
            Some(replacement) => Change::ReplaceStandby { with: replacement.copy },
            None => Change::RemoveStandby,
        },
        (None, _) => Change::RehomeStandby(None),
    }
}
