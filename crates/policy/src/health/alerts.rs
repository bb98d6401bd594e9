//! Puts the verdicts into words, for alerts and for the list of hosts.

use tidewater_api::AlertKind;
use tidewater_api::health::Symptom;
use tidewater_api::units::show_size;
use tidewater_cluster::Cluster;
use tidewater_cluster::fleet::Seconds;
use tidewater_ownership::{DiskRecord, HostName};

use super::effects::outages;
use crate::firing::Firing;

/// How long a guest may be cut off from its disk before the alert starts. It is a third of the time after which
/// Linux begins to complain of a disk.
const OUTAGE_SECONDS: Seconds = 10.0;

/// Raises the alerts about slow drives, slow paths, and guests that are cut off.
pub(crate) fn check(cluster: &Cluster, firing: &mut Firing) {
    let verdicts = &cluster.fleet.health.verdicts;
    for (host, drives) in &verdicts.drives {
        let which = drives.keys().flatten().next();
        let which = which.map(|id| format!(" --drive {id}")).unwrap_or_default();
        let message = format!(
            "on {host}, {}. Guests whose disks are there are slowed. It gets no new copies, and its \
             standbys are replaced if other hosts can take them. To move its disks too, run \
             `tidewater evacuate --host {host}{which}`",
            describe_drives(cluster, host).join(", and ")
        );
        firing.about_host(AlertKind::DriveSlow, Some(host), message);
    }
    for host in &verdicts.at_fault {
        let message = format!(
            "on {host}, {}. It gets no new copies, and its standbys are replaced if other hosts can \
             take them. Check its cable, its card and its port on the switch",
            describe_paths(cluster, host).join(", and ")
        );
        firing.about_host(AlertKind::PathSlow, Some(host), message);
    }
    for (one, other, symptom) in verdicts.lone_paths() {
        let message = format!(
            "the path between {one} and {other} {}. Copies of the disks on either go to other hosts \
             where they can. Run `tidewater doctor` on both, and check the switches between them",
            describe(symptom)
        );
        firing.about_host(AlertKind::PathSlow, Some(one), message.clone());
        firing.about_host(AlertKind::PathSlow, Some(other), message);
    }
    for (record, host) in outages(cluster, OUTAGE_SECONDS) {
        let message = describe_outage(record, host);
        firing.about_disk(AlertKind::OwnerUnreachable, record, host, message);
    }
}

/// Says that a guest on `host` cannot reach the disk, and what to do.
pub(crate) fn describe_outage(record: &DiskRecord, host: &HostName) -> String {
    let (disk, owner) = (&record.name, &record.owner.host);
    format!(
        "a guest on {host} hangs, because that host cannot reach {disk} on {owner}, although both are \
         up. Check the firewall and the MTU between them with `tidewater doctor`, or run `tidewater \
         move start {disk}`"
    )
}

/// Everything that is slow about `host`.
pub(crate) fn describe_host(cluster: &Cluster, host: &HostName) -> Vec<String> {
    [
        describe_drives(cluster, host),
        describe_paths(cluster, host),
    ]
    .concat()
}

fn describe_drives(cluster: &Cluster, host: &HostName) -> Vec<String> {
    let drives = cluster.fleet.health.verdicts.drives.get(host);
    let described = drives.into_iter().flatten().map(|(drive, symptom)| {
        let path = cluster.catalog.hosts.get(host).map(|entry| {
            let own = drive.and_then(|id| entry.drives.in_use.get(&id));
            own.unwrap_or(&entry.registration.data_directory).clone()
        });
        let (path, how) = (path.unwrap_or_default(), describe(*symptom));
        format!("the drive at {} {how}", path.display())
    });
    described.collect()
}

/// A path whose other end is the cause is left out.
fn describe_paths(cluster: &Cluster, host: &HostName) -> Vec<String> {
    let verdicts = &cluster.fleet.health.verdicts;
    let Some(peers) = verdicts.paths.get(host) else {
        return Vec::new();
    };
    let path = |(peer, it): (_, &Symptom)| format!("the path to {peer} {}", describe(*it));
    if verdicts.at_fault.contains(host) {
        let count = peers.len();
        let sum_up = |example| format!("the paths to {count} hosts are slow ({example})");
        return peers.iter().map(path).take(1).map(sum_up).collect();
    }
    let own = (peers.iter()).filter(|(peer, _)| !verdicts.at_fault.contains(*peer));
    own.map(path).collect()
}

fn describe(symptom: Symptom) -> String {
    match symptom {
        Symptom::Lateness => "gives answers too late for a guest to wait for".to_owned(),
        Symptom::ServiceMicros(micros) => format!(
            "needs {:.1} ms for each request, which is far more than a sound one does",
            f64::from(micros) / 1000.0
        ),
        Symptom::LostPerMille(lost) => {
            format!("loses {:.1}% of its packets", f64::from(lost) / 10.0)
        }
        Symptom::BytesPerSecond(rate) => format!("delivers only {}/s", show_size(rate)),
    }
}
