//! Chooses or checks the host for a move or a standby that an operator asks for.

use std::time::Duration;

use tidewater_cluster::turns::ITEMS_PER_TURN;
use tidewater_cluster::{ApiError, ApiResult, Cluster};
use tidewater_ownership::{DiskName, DiskRecord, HostName};
use tidewater_planner::{self as planner, Purpose, Unfit};
use tidewater_policy::{capacity, checks, placement};

use crate::controller::Controller;

/// How long to wait for the owner's next report. Hosts report every second.
const REPORT_TIMEOUT: Duration = Duration::from_millis(1500);

/// Waits for the owner's next report, because a guest may have filled the disk since the last one.
/// There is no wait if the possible destinations have room even for a full disk. Of a large fleet, a sample must.
pub(super) async fn await_sizes(controller: &Controller, disk: &DiskName, to: Option<&HostName>) {
    controller.await_hosts().await;
    let asked_at = controller.read(|cluster| cluster.fleet.now());
    let is_known = |cluster: &Cluster| {
        let Some(record) = cluster.catalog.named(disk) else {
            return true;
        };
        let fits = |host| capacity::has_plenty(cluster, host, record.size_bytes);
        let owner = cluster
            .host_status(&record.owner.host)
            .filter(|_| cluster.is_up(&record.owner.host));
        owner.is_none_or(|owner| owner.received > asked_at)
            || to.map_or_else(
                || cluster.fleet.hosts.keys().take(ITEMS_PER_TURN).all(fits),
                fits,
            )
    };
    controller.wait_at_most(REPORT_TIMEOUT, is_known).await;
}

/// Checks that `to` can take a copy of the disk or, without `to`, has the planner choose a host. A
/// move of the disk that gives way is no obstacle.
pub(super) fn choose(
    cluster: &Cluster,
    record: &DiskRecord,
    to: Option<&HostName>,
    purpose: Purpose,
) -> ApiResult<HostName> {
    let name = &record.name;
    let disk = placement::planner_disk(cluster, record);
    let is_replaced = purpose == Purpose::Move && record.foreground_move().is_some();
    let Some(to) = to else {
        let place = placement::for_operator(cluster, purpose, &[&disk], |mut sites| {
            let mut disk = disk.clone();
            if is_replaced {
                sites.release(&disk);
                disk.job = None;
            }
            let place = planner::place(&sites, &disk, purpose);
            match place.is_err() && disk.job.take_if(|job| job.background).is_some() {
                true => planner::place(&sites, &disk, purpose),
                false => place,
            }
        });
        return place.map_err(|why| ApiError::conflict(format!("no host can take {name}: {why}")));
    };
    if *to == record.owner.host {
        return Err(ApiError::conflict(format!(
            "{name} is already on {to}. Choose another host"
        )));
    }
    checks::expect_usable(cluster, to)?;
    let sites = placement::sites(cluster, [to].into_iter());
    let has_promise = |job: &planner::Job| (job.background || is_replaced) && job.to == *to;
    match sites.check_named(to, &[&disk], purpose) {
        Err(Unfit::Full) if !disk.job.as_ref().is_some_and(has_promise) => {}
        Ok(()) | Err(Unfit::Full) => return Ok(to.clone()),
        Err(why) => return Err(placement::refusal(name, to, &why)),
    }
    Err(capacity::no_room(
        &sites.hosts[to].space,
        to,
        name,
        capacity::copy_bytes(cluster, record),
    ))
}
