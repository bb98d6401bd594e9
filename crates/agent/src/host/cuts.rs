//! Takes the cuts of the protected VMs that this host owns, and waits for the standbys of those that it
//! protects.

use std::sync::Arc;
use std::time::{Duration, Instant};

use tidewater_mirror::{CUT_INTERVAL, Mirror};
use tidewater_ownership::{CopyId, DiskId, DiskRecord, HostName};
use tidewater_volume::StandbyGroup;

use super::Host;

/// How long a reader waits for the standbys of a VM to be opened. It is a judgement.
const OPENING_TIMEOUT: Duration = Duration::from_secs(10);
const OPENING_CHECK_INTERVAL: Duration = Duration::from_millis(20);

/// How often a VM's first cut is tried after new orders, which may have brought it here. Until that cut, it can be
/// recovered only from this host.
const FIRST_CUT_INTERVAL: Duration = Duration::from_millis(25);

/// Takes cuts for as long as the agent runs. A host with no part in any protected VM only waits for orders.
pub(crate) async fn keep_cutting(host: Arc<Host>) {
    let mut orders = host.has_orders.subscribe();
    let (mut due_at, mut ordered_at) = (Instant::now(), Instant::now());
    loop {
        orders.mark_unchanged();
        let records = host.records().map(|(_, record)| record);
        let records = Vec::from_iter(records.filter(|record| record.needs_common_point()));
        let firsts = records
            .iter()
            .filter(|record| record.protected_with[0] == record.id);
        let units = firsts.flat_map(|first| {
            // A replacement that is only prepared may be hours behind, and would keep its pins meanwhile.
            let hosts = first
                .standby_locations()
                .filter(|at| !first.is_background(at));
            hosts.filter_map(|standby| mirrors_of_unit(&host, first, &standby.host))
        });
        let now = Instant::now();
        host.context
            .common_points
            .cut(units.collect(), now, now < due_at);
        if now >= due_at {
            due_at = Instant::now() + CUT_INTERVAL;
        }
        for record in &records {
            release_outdated_pins(&host, record);
        }
        let mut pause = due_at.saturating_duration_since(Instant::now());
        if ordered_at.elapsed() < CUT_INTERVAL {
            pause = pause.min(FIRST_CUT_INTERVAL);
        }
        tokio::select! {
            _ = orders.changed() => ordered_at = Instant::now(),
            () = tokio::time::sleep(pause), if !records.is_empty() => {}
        }
    }
}

/// Has the disk's owner release the pins that it had as a standby, if it is on this host and the VM's
/// standbys have a new common point.
fn release_outdated_pins(host: &Host, record: &DiskRecord) {
    let owner = (host.disk(record.id)).and_then(|disk| disk.copy(record.owner.copy));
    let owner = owner.filter(|it| !it.volume.replica().pinned_cuts().is_empty());
    let common_points = &host.context.common_points;
    if let Some((owner, standby)) = owner.zip(record.standby.as_ref())
        && (common_points.as_of(standby.location.copy, Instant::now())).is_some()
    {
        owner.release_pins();
    }
}

/// Returns the mirror from each disk of the unit to its standby on `to`, if this host has all of them.
fn mirrors_of_unit(host: &Host, first: &DiskRecord, to: &HostName) -> Option<Vec<Arc<Mirror>>> {
    let mirror = |id: &DiskId| {
        let disk = host.disk(*id)?;
        let record = disk.record_cache.record()?;
        let standby = record.standby_locations().find(|at| at.host == *to)?;
        let owner = disk.copy(record.owner.copy)?;
        // No guest could boot from an instant at which a disk is half reverted.
        (record.attachments.reverting().is_none()).then(|| owner.mirror(standby.copy))?
    };
    first.protected_with.iter().map(mirror).collect()
}

/// Waits for a while if the standbys of the unit that `record` belongs to should all be on this host, but
/// are not all open yet, as after a restart.
pub(crate) async fn await_standby_group(host: &Host, record: &DiskRecord) {
    let is_expected = |id: &DiskId| {
        let sibling = host.disk(*id).and_then(|disk| disk.record_cache.record());
        sibling.is_some_and(|it| {
            it.standby_locations()
                .any(|at| at.host == *host.context.name())
        })
    };
    let deadline = Instant::now() + OPENING_TIMEOUT;
    while record.needs_common_point()
        && host.context.common_points.group(record).is_none()
        && record.protected_with.iter().all(is_expected)
        && Instant::now() < deadline
    {
        tokio::time::sleep(OPENING_CHECK_INTERVAL).await;
    }
}

/// Returns the group of these `standbys`, after waiting for a while until they are all open. It needs no
/// records, because a roll call withholds those for as long as it waits for an owner that is gone.
pub(crate) async fn group_of(host: &Host, standbys: &[CopyId]) -> Option<StandbyGroup> {
    let deadline = Instant::now() + OPENING_TIMEOUT;
    loop {
        let volume = |id: &CopyId| Some(Arc::clone(&host.copy(*id)?.volume));
        let group: Option<_> = standbys.iter().map(volume).collect();
        if group.is_some() || Instant::now() >= deadline {
            return group;
        }
        tokio::time::sleep(OPENING_CHECK_INTERVAL).await;
    }
}
