//! Copies that have just been retired, and whose images are not durable yet.

use tidewater_api::agent::CopyState;
use tidewater_cluster::{Cluster, clock};
use tidewater_ownership::{CopyLocation, DiskRecord, HostName, Retired};

/// How long after a copy's retirement its host is given to make its image durable. That takes a few
/// syncs, and the value is a judgement.
const RETIRING_SECONDS_MAX: u64 = 10;

/// Whether `retired` is a copy whose host is about to make its image durable. If that host were
/// powered off now, a return would have more to send.
fn is_retiring(cluster: &Cluster, retired: &Retired) -> bool {
    let is_recent = clock::unix_seconds().abs_diff(retired.since) <= RETIRING_SECONDS_MAX;
    retired.is_tracked
        && retired.is_expendable()
        && is_recent
        && cluster.is_up(&retired.location.host)
        && cluster.copy_report(&retired.location).is_some_and(|copy| {
            let has_yet_to_hear = matches!(
                copy.state,
                CopyState::Serving | CopyState::Closed | CopyState::Replica
            );
            has_yet_to_hear || copy.is_retiring
        })
}

/// Whether any copy on `host` [`is_retiring`].
pub(crate) fn has_retiring_copies(cluster: &Cluster, host: &HostName) -> bool {
    let mut retired = cluster.catalog.on_host(host).flat_map(|it| &it.retired);
    retired.any(|retired| retired.location.host == *host && is_retiring(cluster, retired))
}

/// Whether the guests of any disk may still wait for a retired standby on `host`.
pub(crate) fn has_awaited_retired_standby(cluster: &Cluster, host: &HostName) -> bool {
    cluster.catalog.on_host(host).any(|record| {
        let mut retired = record.retired.iter().map(|retired| &retired.location);
        retired.any(|at| at.host == *host && is_awaited(cluster, record, at))
    })
}

/// Whether guests may wait for `copy`. Either the record says so, or the disk's owner is up and says so.
pub(crate) fn is_awaited(cluster: &Cluster, record: &DiskRecord, copy: &CopyLocation) -> bool {
    let owner = cluster.copy_report(&record.owner);
    let is_reported = owner.is_some_and(|owner| owner.awaited_standby == Some(copy.copy));
    record.is_awaited(copy.copy) || (is_reported && cluster.is_up(&record.owner.host))
}
