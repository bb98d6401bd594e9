//! What a rollout's planned outage excuses: the lag of a standby that stays on its host through a patch, and the
//! errors of the stream to it while that host is away.

use tidewater_api::AlertKind;
use tidewater_cluster::Cluster;
use tidewater_cluster::fleet::{AlertKey, Seconds};
use tidewater_ownership::{CopyLocation, DiskRecord};

use crate::facts::standbys;

/// How long owners get to reach a host that reports again. It covers a connection that times out, the pause before
/// the next, and the opening of the standbys.
const RETURN_SECONDS: Seconds = 20.0;

/// The disk's standby, if a rollout keeps it through a patch and the disk does not need it now.
fn kept_standby<'a>(cluster: &Cluster, record: &'a DiskRecord) -> Option<&'a CopyLocation> {
    let standby = &record.standby.as_ref().filter(|it| it.is_excused)?.location;
    let has_died =
        cluster.is_known_down(&standby.host) && !cluster.is_off_on_purpose(&standby.host);
    (!has_died && !cluster.is_owner_lost(record)).then_some(standby)
}

/// Whether the host of the disk's standby is going down for its patch, is down for it, or has only just returned.
pub(super) fn is_standby_away(cluster: &Cluster, record: &DiskRecord) -> bool {
    kept_standby(cluster, record).is_some_and(|standby| {
        cluster.host_status(&standby.host).is_none_or(|status| {
            !status.is_fresh(cluster.now)
                || status.is_shutting_down
                || cluster.now - status.up_since < RETURN_SECONDS
        })
    })
}

/// Whether the alert is of a kept standby that is away, or is catching up afterwards. An alert that has once called
/// for an operator does so until it ends.
pub(super) fn is_planned(cluster: &Cluster, key: &AlertKey) -> bool {
    let (AlertKind::StandbyLag, Some(disk), _) = key else {
        return false;
    };
    let Some(record) = cluster.catalog.named(disk) else {
        return false;
    };
    let is_catching_up = kept_standby(cluster, record).is_some_and(|standby| {
        standbys::standby_error(cluster, record, standby).is_none()
            && !standbys::has_lost_point(cluster, record, standby)
    });
    match cluster.fleet.alerts.get(key) {
        None => is_standby_away(cluster, record),
        Some(alert) => alert.is_planned && (is_standby_away(cluster, record) || is_catching_up),
    }
}
