//! What OpenStack's services may do. Both reach only the disks that are named like volumes.
//!
//! Cinder manages volumes and can fence their guests, but it cannot know that a migration has succeeded, so it
//! may not hand over. Nova runs beside tenants on every host, so it may change only the volumes that its host holds.

use axum::http::Method;
use tidewater_ownership::{AttachmentNumber, Change, DiskName, DiskRecord};
use tidewater_transport::{Role, is_volume_name};

use crate::controller::Caller;
use crate::failure::{ApiError, ApiResult};

/// Whether the method and the path allow a request. Its handler checks the disks that its body names.
pub(super) fn allows(role: Role, name: &str, method: &Method, path: &[&str]) -> bool {
    let is_cinder = role == Role::Cinder;
    match (method.as_str(), path) {
        ("GET", ["healthz"] | ["v1", "whoami"] | ["v1", "registry", "mark"]) => true,
        ("GET", ["v1", "hosts"] | ["v1", "hosts", _]) | ("POST", ["v1", "disks"]) => is_cinder,
        ("POST", ["v1", "handovers"]) => !is_cinder,
        (method, ["v1", "disks", disk, rest @ ..]) if is_volume_name(disk) => {
            match (method, rest) {
                ("GET", []) | ("DELETE", ["attachments", _]) => true,
                ("PUT", ["attachments", host]) => is_cinder || *host == name,
                ("DELETE", [] | ["standby"])
                | ("PUT", ["size" | "vm" | "standby"])
                | ("POST", ["limits" | "standby"] | ["standby", "promote"]) => is_cinder,
                _ => false,
            }
        }
        _ => false,
    }
}

/// The name in the caller's certificate, if that has this role.
fn name_as(caller: &Caller, role: Role) -> Option<&str> {
    caller.name.strip_prefix(role.as_str())?.strip_prefix(' ')
}

pub(super) fn is_cinder(caller: &Caller) -> bool {
    name_as(caller, Role::Cinder).is_some()
}

/// The change that lets Cinder grow a disk or give it another VM label, which is refused during a move. A tenant
/// knows of no moves and cannot wait for one. An intent that still wants the disk elsewhere makes another.
pub(super) fn make_way(caller: &Caller, record: &DiskRecord) -> Option<Change> {
    let job = record
        .foreground_move()
        .filter(|it| it.evacuation.is_some())?;
    is_cinder(caller).then(|| Change::Withdraw {
        id: job.id,
        reason: "Cinder has changed the volume".to_owned(),
    })
}

/// Refuses OpenStack's services a disk that is no volume.
pub(super) fn expect_volume(caller: &Caller, disk: &DiskName) -> ApiResult<()> {
    let service = name_as(caller, Role::Cinder).or(name_as(caller, Role::Nova));
    if service.is_some() && !is_volume_name(disk.as_str()) {
        return Err(ApiError::forbidden(format!(
            "{} may not use {disk}, because its name is not the id of a volume",
            caller.name
        )));
    }
    Ok(())
}

/// Refuses Nova a disk that its host does not hold. A handover to the attachment `to` may be repeated, though.
pub(super) fn expect_held(
    caller: &Caller,
    record: &DiskRecord,
    to: Option<AttachmentNumber>,
) -> ApiResult<()> {
    let holder = record.attachments.holder();
    match name_as(caller, Role::Nova) {
        Some(host) if holder.is_none_or(|it| it.host.as_str() != host && Some(it.number) != to) => {
            Err(ApiError::conflict(format!(
                "{host} does not hold {}, so its Nova may not change it",
                record.name
            )))
        }
        _ => Ok(()),
    }
}
