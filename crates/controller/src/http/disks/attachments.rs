//! Attaches disks to hosts, hands them over, and detaches them. An attachment gives the guest on one host
//! the right to write. A fence takes that right away, and the disk's owner enforces it.

use std::collections::BTreeSet;

use axum::extract::{Path, Query, State};
use axum::{Extension, Json};
use percent_encoding::{AsciiSet, CONTROLS, utf8_percent_encode};
use tidewater_api::{AttachOptions, Attachment, DetachOptions, Disk, Handover};
use tidewater_cluster::store::Versioned;
use tidewater_cluster::{ApiError, ApiResult, Cluster};
use tidewater_ownership::{
    AttachmentNumber, Change, DiskId, DiskName, DiskRecord, HostName, Refusal,
};
use tidewater_policy::disks::{self, attachments};
use tidewater_policy::{checks, views, vms};
use utoipa_axum::routes;

use crate::controller::{Caller, Controller};
use crate::http::openstack;
use crate::http::reply::{REPORT_TIMEOUT, Reply, Routes, Shared};

/// The most disks that one transaction of the registry can hand over.
const HANDOVER_DISKS_MAX: usize = 100;

/// What must be escaped in a path that is part of a URI's query.
const RESERVED_IN_QUERY: &AsciiSet = &CONTROLS.add(b' ').add(b'#').add(b'%').add(b'&').add(b';');

pub(in crate::http) fn routes() -> Routes {
    Routes::new()
        .routes(routes!(attach_disk, detach_disk))
        .routes(routes!(hand_over))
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
    Query(options): Query<AttachOptions>,
) -> Reply<Attachment> {
    let attached = |record: &DiskRecord, attach: &[Change]| {
        let apply = |record: DiskRecord, change| record.apply(change, 0).map(|it| it.record);
        attach.iter().try_fold(record.clone(), apply)
    };
    controller.await_hosts().await;
    let asked_at = controller.read(|cluster| cluster.fleet.now());
    // The record and the reports may not show yet that a process has just exited.
    let is_settled = |cluster: &Cluster| {
        cluster.record(&disk).ok().is_none_or(|record| {
            let Ok(attach) = attachments::attaching(cluster, record, &host, &options) else {
                return true;
            };
            let is_due = match attached(record, &attach) {
                Err(Refusal::Running(..)) => false,
                Err(Refusal::OutdatedMemory) => (record.attachments.holder())
                    .is_none_or(|it| cluster.has_reported_since(&it.host, asked_at)),
                _ => true,
            };
            is_due
                && (options.from.is_some()
                    || attachments::expect_source(cluster, record, &options).is_ok())
        })
    };
    controller.catch_up().await?;
    controller.wait_at_most(REPORT_TIMEOUT, is_settled).await;
    let decision = controller.decide(&caller, |cluster| {
        let entry = cluster.host_entry(&host)?;
        checks::expect_up(cluster, &host)?;
        let record = cluster.record(&disk)?;
        openstack::expect_held(&caller, record, None)?;
        expect_socket_fits(cluster, &disk, &host)?;
        let attach = attachments::attaching(cluster, record, &host, &options)?;
        let edit = cluster.new_update().expect(&host, Some(entry));
        let edit = disks::revise_within(cluster, edit, record, &attach, None)?;
        attachments::expect_source(cluster, record, &options)?;
        let after = attached(record, &attach).map_err(ApiError::conflict)?;
        let made = after.attachments.on(&host);
        let made = made.expect("a host that is attached has an attachment");
        let edit = match &record.vm {
            Some(vm) if openstack::is_cinder(&caller) && made.is_holder() => {
                edit.and(vms::note_attachment(cluster, vm, &host))?
            }
            _ => edit,
        };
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
    // A successor fences nobody. But a restored registry could issue its number again, unless the owner has it.
    if !cluster.are_fences_enforced(record) {
        let owner = &record.owner.host;
        return Err(format!(
            "{disk} is attached to {host}, but its owner {owner} has not confirmed that, so another \
             guest may still write. Start the agent on {owner} or promote the standby, and run \
             this command again"
        ));
    }
    let entry = cluster.host_entry(host).map_err(|why| why.to_string())?;
    let nbd_export = vms::export_name(record, number);
    let nbd_socket = socket.with_extension("nbd").display().to_string();
    let path = utf8_percent_encode(&nbd_socket, RESERVED_IN_QUERY).to_string();
    Ok(Attachment {
        disk: disk.clone(),
        host: host.clone(),
        attachment: number,
        socket,
        nbd_socket,
        nbd_socket_uri: format!("nbd+unix:///{nbd_export}?socket={path}"),
        nbd_uri: views::uri(cluster, host, &nbd_export),
        nbd_address: entry.registration.nbd_address.clone(),
        nbd_export,
        nbd_tls: cluster.uses_tls,
    })
}

/// Makes each disk's successor its holder, and fences the former one. Call it only once the old guest has stopped
/// for good. Either all the disks are handed over, or none. Answers once their owners enforce that.
#[utoipa::path(post, path = "/v1/handovers", tag = "disks", request_body = Handover,
    responses((status = OK, body = [Disk])))]
async fn hand_over(
    State(controller): Shared,
    Extension(caller): Extension<Caller>,
    Json(request): Json<Handover>,
) -> Reply<Vec<Disk>> {
    let disks = BTreeSet::from_iter(request.disks.iter().map(|part| &part.disk));
    if disks.len() != request.disks.len() || !(1..=HANDOVER_DISKS_MAX).contains(&disks.len()) {
        return Err(ApiError::invalid(format!(
            "a handover needs 1 to {HANDOVER_DISKS_MAX} different disks"
        )));
    }
    controller.await_hosts().await;
    let decision = |cluster: &Cluster| {
        for part in &request.disks {
            openstack::expect_held(&caller, cluster.record(&part.disk)?, Some(part.to))?;
        }
        Ok((attachments::hand_over(cluster, &request)?, ()))
    };
    controller.decide(&caller, decision).await?;
    until_enforced(&controller, &Vec::from_iter(disks))
        .await
        .map(Json)
}

/// Returns the disks once their owners enforce a fence that has been committed. No failure is a refusal.
async fn until_enforced(controller: &Controller, disks: &[&DiskName]) -> ApiResult<Vec<Disk>> {
    let expect_enforced = |cluster: &Cluster, disk: &DiskName| {
        let record = cluster.record(disk).map_err(ApiError::unavailable)?;
        let owner = &record.owner.host;
        match cluster.are_fences_enforced(record) {
            true => Ok(views::disk(cluster, record)),
            false => Err(ApiError::unavailable(format!(
                "the change to {disk} is in the registry, but its owner {owner} has not confirmed it, so the \
                 old guest may still write. Start the agent on {owner} or promote the standby, and run \
                 this command again"
            ))),
        }
    };
    let all = |cluster: &Cluster| {
        let each = disks.iter().map(|disk| expect_enforced(cluster, disk));
        each.collect::<ApiResult<Vec<_>>>()
    };
    let enforced = controller.until(|cluster| all(cluster).ok());
    (tokio::time::timeout(REPORT_TIMEOUT, enforced).await).or_else(|_| controller.read(all))
}

/// Ends a host's attachment for good, and removes its socket. It never hands over. Without `force`, it is refused
/// while a guest there uses the disk, or one waits to succeed it.
#[utoipa::path(delete, path = "/v1/disks/{disk}/attachments/{host}", tag = "disks",
    params(("disk" = String, Path), ("host" = String, Path), DetachOptions), responses((status = OK, body = Disk)))]
async fn detach_disk(
    State(controller): Shared,
    Extension(caller): Extension<Caller>,
    Path((disk, host)): Path<(DiskName, HostName)>,
    Query(DetachOptions { force }): Query<DetachOptions>,
) -> Reply<Disk> {
    controller.await_hosts().await;
    controller
        .read_current(|cluster| checks::expect_host(cluster, &host))
        .await?;
    let asked_at = controller.read(|cluster| cluster.fleet.now());
    // A guest that has only just come, or just left, is in no report yet.
    let expect_vacant = |cluster: &Cluster, record: &DiskRecord| {
        attachments::expect_no_guest(cluster, record, &host)?;
        match !cluster.is_up(&host) || cluster.has_reported_since(&host, asked_at) {
            true => Ok(()),
            false => Err(ApiError::conflict(format!(
                "{host} has not said whether a guest is using {disk}. Try again, or pass --force"
            ))),
        }
    };
    let is_due = |cluster: &Cluster| {
        force || (cluster.record(&disk).ok()).is_none_or(|it| expect_vacant(cluster, it).is_ok())
    };
    controller.wait_at_most(REPORT_TIMEOUT, is_due).await;
    // The refusal is part of the decision, so that a retry gets the result of an earlier try.
    let decision = controller.decide(&caller, |cluster| {
        let record = cluster.record(&disk)?;
        openstack::expect_held(&caller, record, None)?;
        if !force {
            expect_vacant(cluster, record)?;
        }
        let detach = [Change::Detach(host.clone())];
        Ok((disks::revise(cluster, record, &detach)?, ()))
    });
    decision.await?;
    if force {
        return Ok(Json(until_enforced(&controller, &[&disk]).await?.remove(0)));
    }
    // Wait briefly for an owner that is up, so that plain exports can write when the response
    // comes.
    let is_decided = |cluster: &Cluster| {
        let record = cluster.record(&disk).ok();
        record.is_none_or(|record| {
            !cluster.is_up(&record.owner.host) || cluster.are_fences_enforced(record)
        })
    };
    controller.wait_at_most(REPORT_TIMEOUT, is_decided).await;
    controller.read(|cluster| Ok(Json(views::disk(cluster, cluster.record(&disk)?))))
}
