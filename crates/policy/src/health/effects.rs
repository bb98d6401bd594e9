//! What the verdicts mean for one host or one disk. In a fleet that is well, each question is answered at once.

use tidewater_cluster::fleet::Seconds;
use tidewater_cluster::{Cluster, hung_drive, is_drive_cordoned, reported_drives};
use tidewater_ownership::{CopyLocation, DiskRecord, HostName};
use tidewater_planner::{Ailment, DriveKey, Unfit};

/// What keeps all new copies off `host`, if anything does.
pub(crate) fn ailment(cluster: &Cluster, host: &HostName) -> Option<Ailment> {
    let verdicts = &cluster.fleet.health.verdicts;
    if verdicts.at_fault.contains(host) {
        return Some(Ailment::Network);
    }
    let slow = verdicts.drives.get(host)?;
    let has_another = reported_drives(cluster, host).iter().any(|drive| {
        drive.problem.is_none()
            && !slow.contains_key(&drive.id)
            && (drive.id).is_some_and(|id| !is_drive_cordoned(cluster, host, id))
    });
    (!has_another).then_some(Ailment::Drive)
}

/// Whether `host` may be the cause of a move's lag, or of a slow path.
pub(crate) fn is_suspect(cluster: &Cluster, host: &HostName) -> bool {
    let verdicts = &cluster.fleet.health.verdicts;
    let mut peers = verdicts.paths.get(host).into_iter().flatten();
    cluster.fleet.has_lagged(host, cluster.now)
        || peers.any(|(peer, _)| !verdicts.at_fault.contains(peer))
}

fn is_drive_slow(cluster: &Cluster, host: &HostName, drive: DriveKey) -> bool {
    (cluster.fleet.health.verdicts.drives.get(host)).is_some_and(|it| it.contains_key(&drive))
}

/// Whether `drive` is slow, and the new copies of `host` go to its other drives.
pub(crate) fn is_drive_avoided(cluster: &Cluster, host: &HostName, drive: DriveKey) -> bool {
    is_drive_slow(cluster, host, drive) && ailment(cluster, host).is_none()
}

/// The hosts to which the disk's owner has a slow path. There are none if the owner is the cause, because any
/// other path would be as slow.
fn slow_peers<'a>(
    cluster: &Cluster<'a>,
    record: &DiskRecord,
) -> impl Iterator<Item = &'a HostName> + use<'a> {
    let (verdicts, owner) = (&cluster.fleet.health.verdicts, &record.owner.host);
    let peers = (verdicts.paths.get(owner)).filter(|_| !verdicts.at_fault.contains(owner));
    peers.into_iter().flat_map(|peers| peers.keys())
}

/// What slows the disk's `replica`, if one on another host would do better.
fn replica_ailment(
    cluster: &Cluster,
    record: &DiskRecord,
    replica: &CopyLocation,
) -> Option<Ailment> {
    let job = record.moving.as_ref().filter(|job| job.to == *replica);
    let progress = job.and_then(|job| cluster.fleet.progress.get(&job.id));
    let lag = progress
        .filter(|it| it.watch.is_lagging() || cluster.fleet.is_bound_to_lag(record, cluster.now))
        .map(|_| Ailment::Intake);
    if cluster.fleet.health.verdicts.is_empty() {
        return lag;
    }
    let host = &replica.host;
    let drive = cluster.copy_report(replica).map(|copy| copy.drive);
    let of_host = match (ailment(cluster, host), drive) {
        (_, Some(drive)) if is_drive_slow(cluster, host, drive) => Some(Ailment::Drive),
        (Some(Ailment::Drive), Some(_)) => None,
        (ailment, _) => ailment,
    };
    of_host
        .or_else(|| (slow_peers(cluster, record).any(|it| it == host)).then_some(Ailment::Path))
        .or(lag)
}

/// Whether the disk's `replica` is on a slow drive or behind a slow path.
pub(crate) fn limps(cluster: &Cluster, record: &DiskRecord, replica: &CopyLocation) -> bool {
    replica_ailment(cluster, record, replica).is_some()
}

/// The hosts that the disk's copies should leave and stay away from, if any other will do.
pub(crate) fn avoided_hosts(cluster: &Cluster, record: &DiskRecord) -> Vec<HostName> {
    let limping = record
        .replica_locations()
        .filter(|at| limps(cluster, record, at));
    let hosts = limping
        .map(|at| &at.host)
        .chain(slow_peers(cluster, record));
    hosts.cloned().collect()
}

/// Each host that the host of one of the disk's guests has lately failed to reach, with the latter.
pub(crate) fn unreached_hosts(cluster: &Cluster, record: &DiskRecord) -> Vec<(HostName, HostName)> {
    let unreached = &cluster.fleet.health.unreached;
    if unreached.is_empty() {
        return Vec::new();
    }
    let pairs = (cluster.fleet.hosts_with_guests(&record.name)).flat_map(|guests| {
        let hosts = unreached.get(guests).into_iter().flatten();
        hosts.map(move |host| (host.clone(), guests.clone()))
    });
    pairs.collect()
}

/// Why the copy of the disk that is bound for `to` should go elsewhere, if it should.
pub(crate) fn why_leave(cluster: &Cluster, record: &DiskRecord, to: &HostName) -> Option<Unfit> {
    let ailment = match record.replica_locations().find(|at| at.host == *to) {
        _ if record.owner.host == *to => return None,
        Some(replica) => replica_ailment(cluster, record, replica),
        None => ailment(cluster, to),
    };
    ailment.map(Unfit::Slow).or_else(|| {
        record.moving.as_ref().filter(|job| job.to.host == *to)?;
        let mut unreached = unreached_hosts(cluster, record).into_iter();
        Some(Unfit::Unreached(unreached.find(|it| it.0 == *to)?.1))
    })
}

/// The disks that a guest has been unable to reach for `seconds`, although its host and the owner's have both
/// been up for as long. Each comes with the guest's host.
pub(crate) fn outages<'a>(
    cluster: &Cluster<'a>,
    seconds: Seconds,
) -> impl Iterator<Item = (&'a DiskRecord, &'a HostName)> + use<'a> {
    let (cluster, judge) = (*cluster, &cluster.fleet.health);
    let all = (judge.outages.iter()).flat_map(|(host, all)| all.iter().map(move |it| (host, it)));
    all.filter_map(move |(host, outage)| {
        let record = &cluster.catalog.disks.get(&outage.disk)?.value;
        let counts = record.owner.host == outage.owner
            && !record.deleted
            && (outage.seconds as f64).min(judge.seconds_heard(&outage.owner)) >= seconds
            && cluster.is_up(host)
            && cluster.is_serving(record)
            && hung_drive(&cluster, &record.owner).is_none();
        counts.then_some((record, host))
    })
}
