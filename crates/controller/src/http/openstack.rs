//! What OpenStack's services may do. Both reach only the disks that are named like volumes.
//!
//! Cinder manages volumes and can fence their guests, but it cannot know that a migration has succeeded, so it
//! may not hand over. Nova runs beside tenants on every host, so it may change only the volumes that its host holds.

use axum::extract::Query;
use axum::http::Method;
use axum::http::request::Parts;
use serde::de::DeserializeOwned;
use tidewater_api::{
    AddStandby, AttachOptions, CreateDisk, DeleteOptions, DetachOptions, DiskHandover, Handover,
    LimitDisk, ResizeDisk, SetVm,
};
use tidewater_cluster::store::{RegistryUpdate, Versioned};
use tidewater_cluster::{ApiError, ApiResult, Cluster};
use tidewater_ownership::{AttachmentNumber, Change, DiskName, DiskRecord, Move};
use tidewater_planner::Purpose;
use tidewater_policy::changes::new_move;
use tidewater_policy::disks;
use tidewater_transport::{Role, is_volume_name};

use super::access::segments;
use super::destination;
use crate::controller::Caller;

/// Whether the method and the path allow a request. A change must also pass [`authorize`].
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
    let certificate = caller.certificate.as_ref()?;
    (certificate.role == role).then_some(&certificate.name)
}

pub(super) fn is_service(caller: &Caller) -> bool {
    is_cinder(caller) || name_as(caller, Role::Nova).is_some()
}

pub(super) fn is_cinder(caller: &Caller) -> bool {
    name_as(caller, Role::Cinder).is_some()
}

/// Decides the changes that `plan` makes of `record`, although the disk's move may be in their way if they are Cinder's. A
/// tenant knows of no moves and cannot wait for one, so the move starts again.
pub(super) fn revise_despite_move(
    cluster: &Cluster,
    caller: &Caller,
    record: &Versioned<DiskRecord>,
    plan: impl Fn(&DiskRecord) -> ApiResult<Vec<Change>>,
) -> ApiResult<RegistryUpdate> {
    let revise = |changes: &[Change]| disks::revise(cluster, record, changes);
    let plainly = plan(record).and_then(|changes| revise(&changes));
    let gives_way = |job: &&Move| plainly.is_err() && is_cinder(caller) && !job.may_fail_over;
    let Some(job) = record.foreground_move().filter(gives_way) else {
        return plainly;
    };
    let outcome = |changes: &[Change]| {
        let apply = |it: DiskRecord, change| it.apply(change, 0).map(|applied| applied.record);
        (changes.iter().try_fold(record.value.clone(), apply)).map_err(ApiError::conflict)
    };
    let mut changes = vec![Change::Withdraw {
        id: job.id,
        reason: "Cinder has changed the volume".to_owned(),
    }];
    changes.extend(plan(&outcome(&changes)?)?);
    // An intent that still wants the disk elsewhere makes another move by itself.
    if job.evacuation.is_some() {
        return revise(&changes);
    }
    let after = outcome(&changes)?;
    let fresh = new_move(&after, &job.to.host);
    let again = Change::StartMove(Move {
        admitted: !after.is_promotion(&fresh),
        held: job.held,
        may_go_elsewhere: job.may_go_elsewhere,
        limit_bytes_per_second: job.limit_bytes_per_second,
        give_up_seconds: job.give_up_seconds,
        rank: job.rank,
        ..fresh
    });
    // The volume may no longer fit its destination, or the rules of its new VM.
    destination::choose(cluster, &after, Some(&job.to.host), Purpose::Move)
        .and_then(|_| revise(&[&changes[..], &[again]].concat()))
        .or_else(|_| revise(&changes))
}

/// Refuses a service's change if any of its fields reaches beyond the volumes. Every field is named here, so a new one
/// does not compile until somebody has decided whether the services may set it. A call that is not listed is refused.
pub(super) fn authorize(
    cluster: &Cluster,
    caller: &Caller,
    parts: &Parts,
    body: &[u8],
) -> ApiResult<()> {
    let refuse = |what: String| {
        Err(ApiError::forbidden(format!(
            "{} may not {what}",
            caller.name
        )))
    };
    let expect_volume = |disk: &DiskName| match is_volume_name(disk.as_str()) {
        true => Ok(()),
        false => refuse(format!(
            "use {disk}, because its name is not the id of a volume"
        )),
    };
    // A VM's disks are moved and failed over together, so a volume can hold up all that have its label.
    let expect_server = |vm: Option<String>| match vm.filter(|vm| !is_server(cluster, vm)) {
        None => Ok(()),
        Some(vm) => refuse(format!(
            "add a disk to the VM {vm:?}, which is not a server of Nova's"
        )),
    };
    match (parts.method.as_str(), &segments(parts.uri.path())[1..]) {
        ("POST", ["disks"]) => {
            let CreateDisk {
                name,
                from,
                snapshot: _,
                vm,
                size_bytes: _,
                host: _,
                provisioning: _,
            } = json(body)?;
            from.iter().chain([&name]).try_for_each(expect_volume)?;
            expect_server(vm)
        }
        ("POST", ["handovers"]) => {
            let Handover { disks } = json(body)?;
            (disks.iter()).try_for_each(
                |DiskHandover {
                     disk,
                     from: _,
                     to: _,
                 }| expect_volume(disk),
            )
        }
        ("PUT", ["disks", _, "vm"]) => json(body).and_then(|SetVm { vm }| expect_server(vm)),
        ("DELETE", ["disks", _]) => query(parts).map(|DeleteOptions { force: _ }| ()),
        ("PUT", ["disks", _, "attachments", _]) => query(parts).map(
            |AttachOptions {
                 mode: _,
                 resume: _,
                 ended_run: _,
                 from: _,
             }| (),
        ),
        ("DELETE", ["disks", _, "attachments", _]) => {
            query(parts).map(|DetachOptions { force: _ }| ())
        }
        ("PUT", ["disks", _, "size"]) => json(body).map(|ResizeDisk { size_bytes: _ }| ()),
        ("POST", ["disks", _, "limits"]) => json(body).map(
            |LimitDisk {
                 iops: _,
                 bytes_per_second: _,
             }| (),
        ),
        ("POST" | "PUT", ["disks", _, "standby"]) => {
            json(body).map(|AddStandby { to: _, sync: _ }| ())
        }
        ("DELETE", ["disks", _, "standby"]) | ("POST", ["disks", _, "standby", "promote"])
            if parts.uri.query().is_none() =>
        {
            Ok(())
        }
        _ => refuse(format!("{} {}", parts.method, parts.uri)),
    }
}

/// Whether `vm` is a server of Nova's, or could become one.
fn is_server(cluster: &Cluster, vm: &str) -> bool {
    match cluster.catalog.machines.get(vm) {
        Some(entry) => entry.is_novas(),
        None => {
            is_volume_name(vm)
                && (cluster.catalog.of_vm(vm)).all(|it| is_volume_name(it.name.as_str()))
        }
    }
}

fn json<T: DeserializeOwned>(body: &[u8]) -> ApiResult<T> {
    serde_json::from_slice(body).map_err(ApiError::invalid)
}

fn query<T: DeserializeOwned>(parts: &Parts) -> ApiResult<T> {
    Ok(Query::try_from_uri(&parts.uri)
        .map_err(ApiError::invalid)?
        .0)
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
