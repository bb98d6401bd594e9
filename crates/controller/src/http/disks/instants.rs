//! Has one host take an instant of several disks, for a backup or a snapshot.

use std::time::Duration;

use tidewater_api::BackupSubject;
use tidewater_api::agent::{HostTask, Verified};
use tidewater_cluster::{ApiError, ApiResult, Cluster};
use tidewater_ownership::DiskRecord;
use tidewater_policy::checks::{self, records_of};
use tidewater_policy::vms;

use crate::controller::{Caller, Controller};
use crate::host_tasks::{HostTaskHandle, HostTaskState};

/// How many attempts a request gets. A handoff or a restart of an agent makes one fail.
pub(super) const ATTEMPTS_MAX: usize = 3;
/// How long the disks of a VM may be on different hosts before a request is refused. They are so for a
/// moment whenever the VM is moved.
const SPLIT_TIMEOUT: Duration = Duration::from_secs(5);

/// The caller of the steps that each try of a request makes anew.
pub(super) fn step_of(caller: &Caller) -> Caller {
    Caller {
        is_retry: false,
        ..caller.without_request()
    }
}

/// Waits for a while until one host owns all the disks.
pub(super) async fn await_one_owner(controller: &Controller, of: &BackupSubject) {
    let is_together =
        |cluster: &Cluster| records_of(cluster, of).map_or(true, |it| has_one_owner(&it));
    controller.wait_at_most(SPLIT_TIMEOUT, is_together).await;
}

/// Returns the records of the disks, if their owner can be asked for an instant. `verb` says what that is for.
pub(super) fn check(
    cluster: &Cluster,
    of: &BackupSubject,
    verb: &str,
) -> ApiResult<Vec<DiskRecord>> {
    let records = records_of(cluster, of)?;
    if let Some(lost) = records.iter().find(|record| cluster.is_owner_lost(record)) {
        return Err(ApiError::conflict(format!(
            "cannot {verb} {}: {} does not serve it. `tidewater disk show {0}` says why",
            lost.name, lost.owner.host
        )));
    }
    for record in &records {
        if let Some(why) = vms::why_guest_differs(cluster, record) {
            return Err(ApiError::conflict(format!(
                "cannot {verb} {}: {why}",
                record.name
            )));
        }
    }
    if !has_one_owner(&records) {
        return Err(ApiError::conflict(format!(
            "the VM's disks are on several hosts, which cannot take one instant together. Bring them \
             to one host with `tidewater vm move`, or {verb} each disk by itself",
        )));
    }
    expect_responsive_owners(cluster, &records)?;
    Ok(records)
}

fn expect_responsive_owners(cluster: &Cluster, records: &[DiskRecord]) -> ApiResult<()> {
    (records.iter()).try_for_each(|record| checks::expect_responsive(cluster, &record.owner))
}

fn has_one_owner(records: &[DiskRecord]) -> bool {
    (records.iter()).all(|record| record.owner.host == records[0].owner.host)
}

/// Whether the owner in one of these earlier `records` no longer serves its disk.
pub(super) fn have_changed_owner(cluster: &Cluster, records: &[DiskRecord]) -> bool {
    records.iter().any(|before| {
        let now = cluster.catalog.disks.get(&before.id);
        now.is_none_or(|now| now.owner != before.owner || cluster.is_owner_lost(now))
    })
}

/// Gives `task` to the host that owns the disks, and returns its result. `deed` names the task in errors.
pub(super) async fn ask_owner(
    controller: &Controller,
    records: &[DiskRecord],
    task: HostTask,
    deed: &str,
) -> ApiResult<Verified> {
    let host = &records[0].owner.host;
    let refuse = |why: &str| ApiError::conflict(format!("cannot {deed} on {host}: {why}"));
    let host_task = HostTaskHandle::new(controller, host, task)
        .ok_or_else(|| refuse("it is busy with too many other tasks. Try again later"))?;
    let outcome = controller.until(|cluster| match host_task.state(cluster) {
        HostTaskState::Done(outcome) => Some(outcome.map_err(|why| refuse(&why))),
        HostTaskState::Running if have_changed_owner(cluster, records) => {
            Some(Err(refuse("it no longer serves")))
        }
        HostTaskState::Running => expect_responsive_owners(cluster, records).err().map(Err),
        HostTaskState::Forgotten => Some(Err(ApiError::unavailable("the leader has changed"))),
    });
    outcome.await
}
