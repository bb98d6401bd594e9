//! Says when a leader can judge an alert that began before it was listening.
//!
//! A new leader takes over the alerts that the history leaves open, and one that was paused keeps its own. Such an
//! alert is *unchecked*. It goes on, with its time, until the leader raises it too or knows enough to end it.

use tidewater_api::{AlertKind, MoveState};
use tidewater_cluster::Cluster;
use tidewater_cluster::fleet::{AlertKey, CINDER_UP_SECONDS, Seconds, UP_SECONDS};
use tidewater_ownership::{DiskRecord, HostName, Role};

use crate::facts::{moves, standbys};
use crate::intents::stalls;
use crate::moves::STUCK_SECONDS;
use crate::standbys::mending;

/// A leader has heard each host or has found it down within this time, and its loops have acted on that.
const ROUND_SECONDS: Seconds = 2.0 * UP_SECONDS;
/// Within this time it has also timed whatever must last before it raises an alert, such as a wait for a roll call
/// or a slow drive. Only the alerts of things that are stuck take longer.
const TIMING_SECONDS: Seconds = 35.0;

/// Whether this leader would have raised the alert by now, if its cause were still there.
pub fn can_judge(cluster: &Cluster, (kind, disk, host): &AlertKey) -> bool {
    use AlertKind::*;
    let record = disk.as_ref().and_then(|it| cluster.catalog.named(it));
    let (record, host) = (record.map(|it| &it.value), host.as_ref());
    if (disk.is_some() && record.is_none())
        || host.is_some_and(|it| !cluster.catalog.hosts.contains_key(it))
    {
        return true;
    }
    let has_led = |seconds| cluster.now >= seconds;
    let is_known = |host| cluster.is_up(host) || cluster.is_known_down(host);
    let knows_hosts = host.is_none_or(is_known) && record.is_none_or(|it| is_known(&it.owner.host));
    let knows_standby = || {
        knows_hosts
            && (has_led(UP_SECONDS)
                || record.is_none_or(|it| standbys::is_lag_reported(cluster, it)))
    };
    let is_served =
        record.is_some_and(|it| cluster.is_serving(it) && cluster.catalog.is_settled(it));
    let subject = record.zip(host);
    match kind {
        // The registry says all that these need.
        PatchFailed | RolloutHalted | CopyKept | CopyDiffers | StandbySharesRack
        | BackupOverdue => true,
        HostDown | HostFull | HostSpaceLow | HostOvercommitted | DriveUnavailable
        | GuestFailing | SecondWriter => knows_hosts,
        HostsSilent => cluster.seconds_listening() >= UP_SECONDS,
        CertificateExpiry if host.is_none() => cluster.fleet.registry_troubles.is_some(),
        // These outlast the death of their host, so only its report ends them.
        CertificateExpiry | DriveShared => host.is_none_or(|it| cluster.host_status(it).is_some()),
        CopyMissing | CopyQuarantined | CopyStale | CopyError | ImageInPlace | SnapshotLost => {
            subject.is_none_or(|(record, host)| {
                !has_live_copy(record, host)
                    || (cluster.host_status(host).is_some()
                        && (is_served || has_led(ROUND_SECONDS)))
            })
        }
        RegistryUnhealthy => cluster.fleet.registry_troubles.is_some(),
        FailoverHeldBack | RevocationLost | RuleBroken => has_led(ROUND_SECONDS),
        DriveSlow | PathSlow | OwnerUnreachable => has_led(TIMING_SECONDS),
        DiskWaiting => (is_served && host.is_some()) || has_led(TIMING_SECONDS),
        HandoverPending | AttachmentLeftBehind => {
            record.is_none_or(|it| it.attachments.live().len() < 2) || has_led(TIMING_SECONDS)
        }
        StandbyLag | StandbyError | StandbyReseeding => knows_standby(),
        StandbyLost => {
            knows_standby() && subject.is_none_or(|(it, host)| !awaits_mending(cluster, it, host))
        }
        MoveStuck if host.is_none() => stalls::are_judged(cluster),
        MoveStuck => {
            cluster.seconds_listening() >= STUCK_SECONDS + ROUND_SECONDS
                || host.is_none_or(|host| !may_be_stuck(cluster, record, host))
        }
        VmStuck => {
            let is_heard = host.is_some_and(|it| cluster.libvirt(it).is_some());
            knows_hosts && (is_heard || has_led(STUCK_SECONDS + ROUND_SECONDS))
        }
        VolumeUnmended => cluster.has_heard_cinder() || has_led(CINDER_UP_SECONDS),
        RolloutStuck => {
            has_led(ROUND_SECONDS)
                && host.is_none_or(|it| !crate::rollout::is_hindered(cluster, it))
        }
    }
}

fn has_live_copy(record: &DiskRecord, host: &HostName) -> bool {
    (record.copies()).any(|(at, role)| {
        at.host == *host && matches!(role, Role::Owner | Role::Standby | Role::Incoming)
    })
}

/// Whether the disk's standby on `host` is out of service, and no replacement has been begun.
fn awaits_mending(cluster: &Cluster, record: &DiskRecord, host: &HostName) -> bool {
    (record.standby.as_ref()).is_some_and(|it| it.location.host == *host && !it.is_excused)
        && mending::lacks_standby(cluster, record)
        && mending::may_mend(cluster, record)
        && mending::slow_standby(cluster, record).is_none()
}

/// Whether the disk is still being copied to `host`. Without a disk, whether one on that host may be blocked.
fn may_be_stuck(cluster: &Cluster, record: Option<&DiskRecord>, host: &HostName) -> bool {
    let Some(record) = record else {
        let mut blocked = cluster
            .catalog
            .records(cluster.fleet.obstacles.blocked.keys());
        return cluster.now < ROUND_SECONDS || blocked.any(|it| it.owner.host == *host);
    };
    record.moving.as_ref().is_some_and(|job| {
        job.to.host == *host && moves::move_state(cluster, record, job) < MoveState::Ready
    })
}
