//! Checks that a request's names exist, and that its disks and hosts can be used. Each error tells
//! the operator what to do next.
//!
//! A name that does not exist is an error even where it only filters a list. An empty list would
//! let a mistyped name pass for a host with no disks, or for a disk with no moves.

use tidewater_api::{BackupSubject, DiskFilter, MoveFilter, Waiting};
use tidewater_cluster::{ApiError, ApiResult, Cluster, hung_drive};
use tidewater_ownership::{CopyLocation, DiskRecord, Epoch, HostName};

/// Fails unless `host` has joined. A host that was removed still counts while a disk keeps a
/// copy on it.
pub fn expect_host(cluster: &Cluster, host: &HostName) -> ApiResult<()> {
    if cluster.catalog.count_on(host) == 0 {
        cluster.host_entry(host)?;
    }
    Ok(())
}

/// Fails unless some host is in `rack`.
pub fn expect_rack(cluster: &Cluster, rack: &str) -> ApiResult<()> {
    if cluster.catalog.index.hosts.in_rack(rack).next().is_some() {
        return Ok(());
    }
    Err(ApiError::not_found(format!(
        "no host is in rack {rack}. `tidewater host list` shows the racks"
    )))
}

/// Fails unless some disk has the label `vm`.
pub fn expect_vm(cluster: &Cluster, vm: &str) -> ApiResult<()> {
    if cluster.catalog.of_vm(vm).next().is_some() {
        return Ok(());
    }
    Err(ApiError::not_found(format!(
        "no disk belongs to a VM {vm}. `tidewater disk list` shows each disk's VM"
    )))
}

/// Returns the records of the disks that `subject` stands for, by name.
pub fn records_of(cluster: &Cluster, subject: &BackupSubject) -> ApiResult<Vec<DiskRecord>> {
    let mut records = match subject {
        BackupSubject::Disk(disk) => vec![cluster.record(disk)?.value.clone()],
        BackupSubject::Vm(vm) => {
            expect_vm(cluster, vm)?;
            Vec::from_iter(cluster.catalog.of_vm(vm).map(|record| record.value.clone()))
        }
    };
    records.sort_by(|one, other| one.name.cmp(&other.name));
    Ok(records)
}

/// Fails if `filter` names a host or a VM that does not exist.
pub fn check_disk_filter(cluster: &Cluster, filter: &DiskFilter) -> ApiResult<()> {
    if let Some(host) = &filter.host {
        expect_host(cluster, host)?;
    }
    filter
        .vm
        .as_ref()
        .map_or(Ok(()), |vm| expect_vm(cluster, vm))
}

/// Fails if `filter` names a disk, a host or an evacuation that does not exist. A disk that was
/// deleted or a host that was removed still counts while the history has a move of it.
pub fn check_move_filter(cluster: &Cluster, filter: &MoveFilter) -> ApiResult<()> {
    let history = || cluster.catalog.moves.values();
    if let Some(disk) = &filter.disk
        && let Err(unknown) = cluster.record(disk)
        && !history().any(|entry| entry.name == *disk)
    {
        return Err(unknown);
    }
    if let Some(host) = &filter.host
        && let Err(unknown) = cluster.host_entry(host)
        && !history().any(|entry| entry.from == *host || entry.job.to.host == *host)
    {
        return Err(unknown);
    }
    if let Some(id) = &filter.evacuation {
        cluster.evacuation_entry(id)?;
    }
    Ok(())
}

/// Fails unless a roll call has settled the record since the registry last started cold.
pub fn expect_settled(cluster: &Cluster, record: &DiskRecord) -> ApiResult<()> {
    if cluster.catalog.is_settled(record) {
        return Ok(());
    }
    let subject = format!("disk {}", record.name);
    Err(match cluster.waiting(record) {
        Some(waiting) => ApiError::conflict(explain_wait(&subject, waiting)),
        None => ApiError::unavailable(format!(
            "the registry has restarted, and the hosts of {subject} have yet to report"
        )),
    })
}

/// Fails unless `host`, which an operator has named, can take a new copy. A cordon only steers
/// automatic placement, so it is no obstacle.
pub fn expect_usable(cluster: &Cluster, host: &HostName) -> ApiResult<()> {
    cluster.host_entry(host)?;
    let rollout = cluster.catalog.rollouts.holding(host);
    if let Some(id) = (rollout.filter(|it| it.entry.state.is_final())).map(|it| it.id()) {
        return Err(ApiError::conflict(format!(
            "{host} may still be being patched, although rollout {id} was cancelled. Choose another host, or see \
             `tidewater rollout show {id}`"
        )));
    } else if let Some(evacuation) = cluster.catalog.emptying(host) {
        return Err(ApiError::conflict(format!(
            "{host} is being evacuated. Choose another host, or cancel {}",
            evacuation.value
        )));
    }
    expect_up(cluster, host)
}

/// Fails if a rollout has handed `host` out. It may reboot at any moment, so it must get no guest and no owner.
pub(crate) fn expect_no_patch(cluster: &Cluster, host: &HostName) -> ApiResult<()> {
    let rollouts = &cluster.catalog.rollouts;
    match rollouts
        .holding(host)
        .filter(|_| rollouts.is_patching(host))
    {
        Some(rollout) => Err(ApiError::conflict(format!(
            "{host} has been handed out to be patched, and may reboot. Wait until `tidewater rollout show {}` has it \
             as done",
            rollout.id()
        ))),
        None => Ok(()),
    }
}

/// Fails unless `host` has reported recently.
pub fn expect_up(cluster: &Cluster, host: &HostName) -> ApiResult<()> {
    if cluster.is_up(host) {
        return Ok(());
    }
    Err(ApiError::conflict(format!(
        "{host} is down. Start its agent, and check that it can reach a controller"
    )))
}

/// Ends a wait for work on the copy at `location` if its drive hangs. This is no refusal, because that work
/// may still be done when the drive recovers.
pub fn expect_responsive(cluster: &Cluster, location: &CopyLocation) -> ApiResult<()> {
    hung_drive(cluster, location).map_or(Ok(()), |why| Err(ApiError::unavailable(why)))
}

/// Fails if nobody will serve the disk until an operator acts. A command whose order is stored then stops waiting for it.
pub fn expect_no_operator_needed(cluster: &Cluster, record: &DiskRecord) -> ApiResult<()> {
    let (disk, host) = (&record.name, &record.owner.host);
    let is_lost = cluster.is_gone(&record.owner)
        && record.epoch > Epoch::UNINITIALIZED
        && record.in_sync().is_none();
    let why = match cluster.waiting(record) {
        _ if cluster.is_serving(record) => return Ok(()),
        Some(waiting) if waiting.hosts.iter().all(|it| cluster.is_known_down(it)) => {
            explain_wait(disk.as_str(), waiting)
        }
        None if is_lost || record.is_written_off() => {
            format!("the copy of {disk} on {host} is lost. `tidewater alerts` says what is left")
        }
        _ => return Ok(()),
    };
    Err(ApiError::unavailable(format!(
        "the order is stored, but {why}"
    )))
}

/// Says what `subject` waits for and how to end the wait, in sentences for an alert or a refusal.
pub(crate) fn explain_wait(subject: &str, waiting: &Waiting) -> String {
    let Waiting {
        reason, command, ..
    } = waiting;
    let recovers_vm = command.starts_with("tidewater vm recover");
    let risk = match recovers_vm {
        true => "The old disks stay as they are, and wait until you delete them",
        false => "Any copy that may hold writes which the disk then lacks is kept",
    };
    if waiting.hosts.is_empty() {
        let effect = match recovers_vm {
            true => "makes new disks from that point instead",
            false if command.ends_with("--use HOST") => "starts the copy that you choose",
            false => "starts the newest copy that can serve",
        };
        return format!(
            "{subject} waits for an operator, because {reason}. `{command}` {effect}. {risk}"
        );
    }
    let hosts = names(&waiting.hosts, ", ");
    format!(
        "{subject} waits for {hosts}, because {reason}. Bring back what it waits for, or run \
         `{command}` to go on without that. {risk}"
    )
}

pub(super) fn names(hosts: &[HostName], separator: &str) -> String {
    Vec::from_iter(hosts.iter().map(HostName::as_str)).join(separator)
}
