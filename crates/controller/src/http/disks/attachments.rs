//! Attaches disks to hosts, and detaches them. An attachment gives the guest on one host the right
//! to write. A fence takes that right away, and the disk's owner enforces it.

use axum::extract::{Path, Query, State};
use axum::{Extension, Json};
use tidewater_api::{AttachOptions, Attachment, Disk};
use tidewater_ownership::{
    AttachMode, AttachmentNumber, Change, DiskId, DiskName, DiskRecord, HostName, Lineage,
    NewcomerStage,
};
use utoipa_axum::routes;

use crate::cluster::Cluster;
use crate::controller::Caller;
use crate::decide;
use crate::failure::{ApiError, ApiResult};
use crate::http::reply::{REPORT_TIMEOUT, Reply, Routes, Shared};
use crate::render;
use crate::store::Versioned;

pub(in crate::http) fn routes() -> Routes {
    Routes::new().routes(routes!(attach_disk, detach_disk))
}

/// Gives a host's guest the right to use the disk, with a vhost-user-blk socket and an NBD export
/// that follow the disk. Answers once the socket exists and the owner enforces any new fence.
#[utoipa::path(put, path = "/v1/disks/{disk}/attachments/{host}", tag = "disks",
    params(("disk" = String, Path), ("host" = String, Path), AttachOptions),
    responses((status = OK, body = Attachment)))]
async fn attach_disk(
    State(controller): Shared,
    Extension(caller): Extension<Caller>,
    Path((disk, host)): Path<(DiskName, HostName)>,
    Query(AttachOptions { mode }): Query<AttachOptions>,
) -> Reply<Attachment> {
    controller.await_hosts().await;
    let asked_at = controller.read(|cluster| cluster.fleet.now());
    // The host's guest may have changed attachments since its last report.
    let is_guest_known = |cluster: &Cluster| {
        let live = cluster.record(&disk).map(|it| it.attachments.live());
        let mut own = live.into_iter().flatten().filter(|it| it.host == host);
        let depends_on_guest = match mode {
            AttachMode::Force => own.nth(1).is_some(),
            AttachMode::Exclusive => {
                (cluster.record(&disk)).is_ok_and(|it| is_repeated(cluster, it, &host))
            }
            AttachMode::Migrating => false,
        };
        !depends_on_guest || cluster.has_reported_since(&host, asked_at)
    };
    controller
        .wait_at_most(REPORT_TIMEOUT, is_guest_known)
        .await;
    let decision = controller.decide(&caller, |cluster| {
        let entry = cluster.host_entry(&host)?;
        decide::expect_up(cluster, &host)?;
        let record = cluster.record(&disk)?;
        expect_socket_fits(cluster, &disk, &host)?;
        let edit = cluster.new_update().expect(&host, Some(entry));
        let mut attach = match mode {
            AttachMode::Force => fence_unused(cluster, record, &host),
            AttachMode::Exclusive | AttachMode::Migrating => Vec::new(),
        };
        if mode != AttachMode::Exclusive || !is_repeated(cluster, record, &host) {
            attach.push(Change::Attach(host.clone(), mode));
        }
        let edit = decide::revise_within(cluster, edit, record, &attach, None)?;
        let apply = |record: DiskRecord, change| record.apply(change, 0).map(|it| it.record);
        let after = attach.iter().try_fold(record.value.clone(), apply);
        let after = after.map_err(ApiError::conflict)?;
        let made = after.attachments.on(&host);
        let made = made.expect("a host that is attached has an attachment");
        Ok((edit, (record.id, made.number)))
    });
    let before = controller.read(|cluster| Some(cluster.record(&disk).ok()?.attachments.clone()));
    let made = decision.await?;
    // The change may have fenced a guest, so no failure from here on is a refusal.
    let ready = |cluster: &Cluster| {
        let attachment = ready_attachment(cluster, &disk, &host, made);
        let attachment = attachment.map_err(ApiError::unavailable)?;
        let record = cluster.record(&disk)?;
        // An owner that has stored an attachment which this request made has outlived the request's start.
        let is_new = before.as_ref().is_some_and(|it| !it.has_issued(made.1));
        let owner = &record.owner.host;
        if !is_new && !cluster.has_reported_since(owner, asked_at) {
            return Err(ApiError::unavailable(format!(
                "{disk} is attached, but its owner {owner} does not answer, so its export is not known. \
                 Run this command again once {owner} is back"
            )));
        }
        expect_current_session(cluster, record).map(|()| attachment)
    };
    controller
        .wait_at_most(REPORT_TIMEOUT, |cluster| ready(cluster).is_ok())
        .await;
    controller.read(ready).map(Json)
}

/// Refuses an attachment whose socket could never be made, before it has fenced anybody.
fn expect_socket_fits(cluster: &Cluster, disk: &DiskName, host: &HostName) -> ApiResult<()> {
    let status = cluster.host_status(host);
    match status.and_then(|status| status.longest_socket_name) {
        Some(longest) if disk.as_str().len() > longest => Err(ApiError::conflict(format!(
            "cannot attach {disk} to {host}, because the path of its socket would be too long. That \
             agent's --vhost-dir leaves room for names of {longest} characters, so give it a shorter one"
        ))),
        _ => Ok(()),
    }
}

/// Whether a plain request to attach the disk to `host` would only bar the memory of earlier guests, although no guest
/// can boot there, because a hypervisor has the socket. Its guest may have arrived paused, with just such memory.
fn is_repeated(cluster: &Cluster, record: &DiskRecord, host: &HostName) -> bool {
    matches!(record.attachments.live(), [only] if only.host == *host)
        && (record.lineage.as_ref()).is_some_and(Lineage::has_only_replaced)
        && (cluster.host_status(host)).is_some_and(|it| it.hypervisors.contains(&record.id))
}

/// The changes that fence the attachments to `host` which have no guest, if another of them has one.
fn fence_unused(cluster: &Cluster, record: &DiskRecord, host: &HostName) -> Vec<Change> {
    let status = cluster.host_status(host);
    let used = status.and_then(|status| status.used_attachments.get(&record.name));
    let own = (record.attachments.live().iter())
        .filter(|it| it.host == *host && it.stage != NewcomerStage::SecondBoot);
    let (used, unused): (Vec<_>, Vec<_>) =
        (own.map(|it| it.number)).partition(|number| used.is_some_and(|it| it.contains(number)));
    match used.is_empty() {
        true => Vec::new(),
        false => unused.into_iter().map(Change::FenceAttachment).collect(),
    }
}

/// Fails unless the owner serves in the write session that the record names. The name of an export includes
/// that session, and an owner that has rebooted ends it with its next claim.
fn expect_current_session(cluster: &Cluster, record: &DiskRecord) -> ApiResult<()> {
    let since = (cluster.copy_report(&record.owner)).and_then(|copy| copy.no_loss_since);
    if cluster.is_serving(record) && since.is_none_or(|since| since <= record.no_loss_since) {
        return Ok(());
    }
    let (disk, owner) = (&record.name, &record.owner.host);
    Err(ApiError::unavailable(format!(
        "{disk} is attached, but its owner {owner} does not serve it yet, so its export is not known. \
         `tidewater disk show {disk}` says why. Run this command again once it is served"
    )))
}

/// The attachment that a request has made, once a guest can rely on it. Otherwise this says why no
/// guest can.
pub(in crate::http) fn ready_attachment(
    cluster: &Cluster,
    disk: &DiskName,
    host: &HostName,
    (id, number): (DiskId, AttachmentNumber),
) -> Result<Attachment, String> {
    let is_current = |record: &&Versioned<DiskRecord>| {
        let newest = record.attachments.on(host);
        newest.is_some_and(|newest| newest.number == number)
    };
    let record = cluster.catalog.disks.get(&id).filter(is_current);
    let record = record.ok_or_else(|| {
        format!(
            "{disk} was attached to {host}, and any guest which that has fenced stays fenced. But \
             the attachment has since been ended or replaced, so do not use it. `tidewater disk \
             show {disk}` says which host may write now"
        )
    })?;
    let attachments = &record.attachments;
    let socket = cluster
        .host_status(host)
        .filter(|status| status.attachments.get(disk) == Some(&number))
        .and_then(|status| status.sockets.get(disk).cloned())
        .ok_or_else(|| format!("{host} has yet to make the socket"))?
        .map_err(|why| {
            format!(
                "{disk} is attached to {host}, but {host} {why}. It keeps trying; check its \
                 --vhost-dir, and run this command again"
            )
        })?;
    // The destination of a live migration fences nobody until its first write. Until then the owner
    // need only know which guest writes now, and that the new number has been issued. Otherwise a
    // restored registry could issue that number again.
    let is_alone = attachments.live().iter().all(|other| other.host == *host);
    let is_confirmed = if is_alone || attachments.writer() == Some(number) {
        cluster.are_fences_enforced(record)
    } else {
        let owner = cluster.copy_report(&record.owner);
        owner.is_some_and(|copy| {
            copy.attachments.writer() == attachments.writer() && copy.attachments.has_issued(number)
        })
    };
    if !is_confirmed {
        let owner = &record.owner.host;
        return Err(format!(
            "{disk} is attached to {host}, but its owner {owner} has not confirmed that, so another \
             guest may still write. Start the agent on {owner} or promote the standby, and run \
             this command again"
        ));
    }
    let entry = cluster.host_entry(host).map_err(|why| why.to_string())?;
    let nbd_export = render::export_name(record, number);
    Ok(Attachment {
        disk: disk.clone(),
        host: host.clone(),
        socket,
        nbd_uri: render::uri(cluster, host, &nbd_export),
        nbd_address: entry.registration.nbd_address.clone(),
        nbd_export,
        nbd_tls: cluster.uses_tls,
    })
}

/// Ends a host's attachment for good, and removes its socket. Refused while a guest there uses the
/// disk.
#[utoipa::path(delete, path = "/v1/disks/{disk}/attachments/{host}", tag = "disks",
    params(("disk" = String, Path), ("host" = String, Path)), responses((status = OK, body = Disk)))]
async fn detach_disk(
    State(controller): Shared,
    Extension(caller): Extension<Caller>,
    Path((disk, host)): Path<(DiskName, HostName)>,
) -> Reply<Disk> {
    controller.await_hosts().await;
    controller
        .read_current(|cluster| decide::expect_host(cluster, &host))
        .await?;
    let asked_at = controller.read(|cluster| cluster.fleet.now());
    // A guest that has only just come, or just left, is in no report yet.
    let is_vacant = |cluster: &Cluster| {
        let status = cluster.host_status(&host).filter(|_| cluster.is_up(&host));
        status.is_none_or(|status| {
            status.measured_since(asked_at) && !status.guests.contains_key(&disk)
        })
    };
    let is_vacant = controller.wait_at_most(REPORT_TIMEOUT, is_vacant).await;
    // The refusal is part of the decision, so that a retry gets the result of an earlier try.
    let decision = controller.decide(&caller, |cluster| {
        if !is_vacant {
            return Err(ApiError::conflict(format!(
                "a guest on {host} is using {disk}, or may be reconnecting. Stop or migrate it first"
            )));
        }
        Ok((decide::revise(cluster, cluster.record(&disk)?, &[Change::Detach(host.clone())])?, ()))
    });
    decision.await?;
    // Wait briefly for an owner that is up, so that plain exports can write when the response
    // comes.
    let is_decided = |cluster: &Cluster| {
        let record = cluster.record(&disk).ok();
        record.is_none_or(|record| {
            !cluster.is_up(&record.owner.host) || cluster.are_fences_enforced(record)
        })
    };
    controller.wait_at_most(REPORT_TIMEOUT, is_decided).await;
    controller.read(|cluster| Ok(Json(render::disk(cluster, cluster.record(&disk)?))))
}
