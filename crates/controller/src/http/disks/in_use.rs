//! Finds out whether a disk is in use, before it is deleted or reverted.
//!
//! A guest may be connected through any host, and only that host is sure to know. A report from
//! before the request could miss a guest that has just connected, or count one that has just left.
//! So the answer rests on reports that were measured after the request arrived.

use std::time::Duration;

use tidewater_cluster::{ApiError, ApiResult, Cluster};
use tidewater_ownership::{DiskName, DiskRecord, HostName};

use crate::controller::Controller;

/// How long to wait for new reports. Hosts report every second, and a silent one counts as down
/// after five, so by this time each has done one or the other.
const FRESH_REPORTS_TIMEOUT: Duration = Duration::from_secs(7);
/// How long a host gets to notice that a guest has closed its connection, and to report that.
pub(super) const DISCONNECT_TIMEOUT: Duration = Duration::from_secs(2);

/// Waits until every host that is up has counted its guests since the call.
pub(super) async fn await_guest_counts(controller: &Controller, disk: &DiskName) -> ApiResult<()> {
    controller
        .read_current(|cluster| expect_detached(cluster.record(disk)?))
        .await?;
    await_counts(controller, std::slice::from_ref(disk), ", or pass --force").await
}

/// Like [`await_guest_counts`], for `disks` that may be attached. A refusal ends with `advice`.
pub(super) async fn await_counts(
    controller: &Controller,
    disks: &[DiskName],
    advice: &str,
) -> ApiResult<()> {
    let asked_at = controller.read(|cluster| cluster.fleet.now());
    let late_host = |cluster: &Cluster| {
        let is_late = |host: &&HostName| !cluster.has_reported_since(host, asked_at);
        hosts_up(cluster).find(is_late).cloned()
    };
    controller
        .wait_at_most(FRESH_REPORTS_TIMEOUT, |cluster| {
            late_host(cluster).is_none()
        })
        .await;
    if let Some(host) = controller.read(late_host) {
        return Err(ApiError::conflict(format!(
            "{host} has not said whether a guest is using {}. Try again{advice}",
            Vec::from_iter(disks.iter().map(DiskName::as_str)).join(" or ")
        )));
    }
    controller
        .wait_at_most(DISCONNECT_TIMEOUT, |cluster| {
            disks.iter().all(|disk| guest_host(cluster, disk).is_none())
        })
        .await;
    Ok(())
}

/// Refuses a disk that is attached, or that a guest is known to be connected to.
pub(super) fn expect_unused(cluster: &Cluster, record: &DiskRecord) -> ApiResult<()> {
    expect_detached(record)?;
    let disk = &record.name;
    guest_host(cluster, disk).map_or(Ok(()), |host| {
        Err(ApiError::conflict(format!(
            "a guest on {host} is using {disk}, or may be reconnecting. Stop it first, or pass \
             --force to delete the disk under it"
        )))
    })
}

fn expect_detached(record: &DiskRecord) -> ApiResult<()> {
    let disk = &record.name;
    record.attachments.live().first().map_or(Ok(()), |attachment| {
        let host = &attachment.host;
        Err(ApiError::conflict(format!(
            "{disk} is attached to {host}. Run `tidewater disk detach {disk} --host {host}` first, \
             or pass --force to delete it anyway"
        )))
    })
}

/// A host on which a guest is using the disk. For a host that is silent, the owner answers: a host
/// that is only paused or cut off keeps its forwarded sessions open, and an agent that died does not.
pub(super) fn guest_host<'a>(cluster: &'a Cluster, disk: &DiskName) -> Option<&'a HostName> {
    let record = cluster.catalog.named(disk)?;
    hosts_up(cluster).find_map(|host| {
        let status = cluster.host_status(host)?;
        if status.has_guest_of(record) && !status.means_namesake(record) {
            return Some(host);
        }
        status
            .forwarders
            .get(disk)?
            .iter()
            .find(|forwarder| !cluster.is_up(forwarder))
    })
}

fn hosts_up<'a>(cluster: &'a Cluster) -> impl Iterator<Item = &'a HostName> {
    cluster
        .catalog
        .hosts
        .keys()
        .filter(|host| cluster.is_up(host))
}
