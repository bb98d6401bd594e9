//! Decides what a new disk is made from, how large it is, and which host gets it.

use tidewater_api::CreateDisk;
use tidewater_cluster::{ApiError, ApiResult, Cluster, is_disputed};
use tidewater_ownership::{
    CopyLocation, DiskId, DiskName, DiskRecord, Epoch, HostName, Origin, Snapshot,
    has_borrowed_end, with_former_serial, with_name_freed_at, with_own_serial,
};
use tidewater_planner::{self as planner, Needs, Seat};
use tidewater_transport::is_volume_name;
use tidewater_version::Version;

use crate::capacity;
use crate::checks::{expect_settled, expect_usable};
use crate::facts::machines;
use crate::facts::snapshots::holders;
use crate::placement::{self, sites};

/// What a request to create a disk has left open.
#[derive(Debug)]
pub struct NewDisk {
    pub size_bytes: u64,
    pub origin: Origin,
    pub host: HostName,
}

/// Completes `request`, or says why no such disk can be made. A disk that is to be uploaded has `upload_bytes`.
pub fn new_disk(
    cluster: &Cluster,
    request: &CreateDisk,
    upload_bytes: Option<u64>,
) -> ApiResult<NewDisk> {
    let template = match &request.from {
        Some(name) => Some(&cluster.record(name)?.value),
        None => None,
    };
    let snapshot = snapshot_to_copy(cluster, template, request)?;
    let least_bytes = (snapshot.map(|it| it.size_bytes)).or(template.map(|it| it.size_bytes));
    let size_bytes = (request.size_bytes.or(least_bytes))
        .ok_or_else(|| ApiError::invalid("give the disk's size, or a disk to copy"))?;
    let untemplated =
        upload_bytes.map_or(Origin::Zeroes, |data_bytes| Origin::Upload { data_bytes });
    let origin = template.map_or(Ok(untemplated), |it| {
        copy_of(cluster, it, snapshot, size_bytes)
    })?;
    let is_thick = request.provisioning.is_thick();
    let data_bytes = match is_thick {
        true => size_bytes,
        false => template.map_or(upload_bytes.unwrap_or(0), |it| match snapshot {
            Some(snapshot) => cluster.bytes_of_data(&it.owner).min(snapshot.size_bytes),
            None => cluster.allocated_bytes(&it.owner),
        }),
    };

    let name = &request.name;
    let of_vm = (request.vm.as_ref()).map(|vm| placement::needs_of_vm(cluster, vm));
    let needs = Needs {
        largest_disk_bytes: size_bytes,
        ..of_vm.unwrap_or_default()
    };
    let wants = placement::wants(cluster, needs);
    let place = |may_overcommit: bool| {
        placement::among_sample(cluster, &wants, &[], |mut sites| {
            let is_within = |host: &_| !capacity::is_overcommitted_by(cluster, host, size_bytes);
            (sites.hosts).retain(|host, _| may_overcommit || is_within(host));
            planner::place_new(&sites, &wants, data_bytes)
        })
    };
    let with_vm = || host_of_vm(cluster, request.vm.as_deref()?);
    let host = match request.host.as_ref().or_else(with_vm) {
        Some(host) => host.clone(),
        None => (place(false).or_else(|_| place(true)))
            .map_err(|why| ApiError::conflict(format!("no host can take {name}: {why}")))?,
    };
    expect_usable(cluster, &host)?;
    let sites = sites(cluster, [&host].into_iter());
    (sites.check_seat(&host, &wants, Seat::Disks))
        .map_err(|why| placement::refusal(name, &host, &why))?;
    // On the template's own host the copy may share its blocks, and so need no space.
    if is_thick
        || upload_bytes.is_some()
        || snapshot.is_some()
        || template.is_some_and(|template| template.owner.host != host)
    {
        capacity::expect_room(cluster, &host, name, &[data_bytes])?;
    }
    capacity::expect_may_provision(cluster, &host, size_bytes)?;
    Ok(NewDisk {
        size_bytes,
        origin,
        host,
    })
}

/// The snapshot of `template` that `request` names, if it names one.
fn snapshot_to_copy<'a>(
    cluster: &Cluster,
    template: Option<&'a DiskRecord>,
    request: &CreateDisk,
) -> ApiResult<Option<&'a Snapshot>> {
    let Some(name) = &request.snapshot else {
        return Ok(None);
    };
    let template = template
        .ok_or_else(|| ApiError::invalid("give the disk whose snapshot is to be copied"))?;
    expect_settled(cluster, template)?;
    let disk = &template.name;
    template.snapshot_named(name).map(Some).ok_or_else(|| {
        ApiError::not_found(format!("{disk} has no snapshot {name}. `tidewater snapshot list {disk}` shows those that it has"))
    })
}

/// Returns the origin of a copy of `template` or of its `snapshot`, if one of `size_bytes` can be made now.
fn copy_of(
    cluster: &Cluster,
    template: &DiskRecord,
    snapshot: Option<&Snapshot>,
    size_bytes: u64,
) -> ApiResult<Origin> {
    let bytes = snapshot.map_or(template.size_bytes, |it| it.size_bytes);
    let lacks = |it: &&Snapshot| !holders(cluster, template, it.id).any(|at| *at == template.owner);
    let (name, owner) = (&template.name, &template.owner.host);
    let refuse = |why: String| Err(ApiError::conflict(format!("cannot copy {name}: {why}")));
    expect_settled(cluster, template)?;
    if template.epoch == Epoch::UNINITIALIZED {
        refuse("it is still being created".to_owned())
    } else if !cluster.is_up(owner) {
        refuse(format!("its owner, {owner}, is down"))
    } else if let Some(lacked) = snapshot.filter(lacks) {
        refuse(format!(
            "its owner, {owner}, lacks the snapshot {}. `tidewater snapshot list {name}` gives its export on any other host",
            lacked.name
        ))
    } else if size_bytes < bytes {
        refuse(format!(
            "it has {bytes} bytes, and a copy cannot be smaller"
        ))
    } else {
        Ok(Origin::Template {
            disk: template.id,
            name: name.clone(),
            snapshot: snapshot.map(|it| it.id),
        })
    }
}

/// The host on which the VM runs or, failing that, the host that has the VM's largest disk or is about to
/// get it. A host that is closed is passed over.
fn host_of_vm<'a>(cluster: &Cluster<'a>, vm: &str) -> Option<&'a HostName> {
    let catalog = cluster.catalog;
    let is_open = |host: &HostName| !catalog.hosts.contains_key(host) || !cluster.is_closed(host);
    let disks = catalog.of_vm(vm).map(|record| {
        let destination = record.foreground_move().map(|job| &job.to.host);
        (record.size_bytes, destination.unwrap_or(&record.owner.host))
    });
    let largest = disks
        .filter(|(_, host)| is_open(host))
        .max_by_key(|it| it.0);
    let runs_on = machines::vm_host(cluster, vm).filter(|host| is_open(host));
    runs_on.or(largest.map(|(_, host)| host))
}

/// Builds the record of an uninitialized disk. A VM label must follow the rule for disk names.
pub fn new_record(
    cluster: &Cluster,
    name: DiskName,
    size_bytes: u64,
    origin: Origin,
    owner: CopyLocation,
    vm: Option<String>,
) -> ApiResult<DiskRecord> {
    vm.as_deref()
        .map(str::parse::<DiskName>)
        .transpose()
        .map_err(ApiError::invalid)?;
    crate::checks::expect_no_patch(cluster, &owner.host)?;
    if is_disputed(cluster, &name) {
        return Err(ApiError::conflict(format!(
            "two disks claim the name {name}. `tidewater alerts` says how to give it to one"
        )));
    }
    let catalog = cluster.catalog;
    // OpenStack's guests look for a volume by the beginning of its name, which is random already.
    let id = match is_volume_name(name.as_str()) {
        true => new_disk_id(cluster, &name),
        false => with_own_serial(new_disk_id(cluster, &name), &name),
    };
    Ok(DiskRecord {
        vm,
        created_in: Some(catalog.mark().generation),
        ..DiskRecord::new(id, name, size_bytes, origin, owner)
    })
}

/// Returns the id that gives the new disk of `record` the `serial` number of an earlier one.
pub fn id_with_serial(cluster: &Cluster, record: &DiskRecord, serial: &str) -> ApiResult<DiskId> {
    let name = &record.name;
    let id = with_former_serial(record.id, name, serial).ok_or_else(|| {
        ApiError::invalid(format!("no disk called {name} has had that serial number"))
    })?;
    if has_borrowed_end(id) && cluster.catalog.cluster_version() < Version::ADDITIONS {
        return Err(ApiError::conflict(format!(
            "restoring {name} with its serial number needs `tidewater upgrade finish`, because older agents would \
             take it for the deleted disk. Until then, restore it under another name with --as"
        )));
    }
    Ok(id)
}

/// Returns an id that is higher than that of any earlier disk, even if the clock has gone back. After a restore,
/// that order suggests which of two disks keeps their name.
///
/// The id is a version 7 UUID, which begins with a time in milliseconds. The disk's age is read from that later.
/// It also says when `name` was last freed.
fn new_disk_id(cluster: &Cluster, name: &DiskName) -> DiskId {
    // A host can make up an id. One that is a century ahead is ignored, so that the times cannot run out.
    const CENTURY_MILLIS: u128 = 100 * 365 * 24 * 3600 * 1000;
    const MILLISECOND: u128 = 1 << 80;
    let freed_at = super::name_reuse::trusted_from(cluster, name);
    let id = with_name_freed_at(DiskId::now_v7(), freed_at).as_u128();
    let limit = DiskId::from_u128(id + CENTURY_MILLIS * MILLISECOND);
    let highest = cluster
        .catalog
        .highest_disk_id(limit)
        .map(|it| it.as_u128());
    DiskId::from_u128(match highest.filter(|highest| *highest >= id) {
        Some(highest) => (highest / MILLISECOND + 1) * MILLISECOND + id % MILLISECOND,
        None => id,
    })
}
