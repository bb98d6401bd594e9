//! What the records and the reports say about a host that a rollout has out.

use jiff::Timestamp;
use tidewater_api::agent::RegistryMark;
use tidewater_cluster::fleet::Seconds;
use tidewater_cluster::store::rollouts::{Baseline, Stage, Stored};
use tidewater_cluster::{Cluster, owner_flaw};
use tidewater_ownership::{CopyLocation, DiskRecord, HostName};

use super::machine::{Draft, Facts, Silence};
use crate::facts::standbys;
use crate::power_off::{self, Obstacle, control_plane};
use crate::views;

/// Begins a step of `rollout`.
pub fn draft<'a>(cluster: &Cluster, rollout: Stored<'a>) -> Draft<'a> {
    let is_silent = |host: &&HostName| {
        !cluster.is_up(host)
            && cluster.catalog.hosts.contains_key(*host)
            && !cluster.is_off_on_purpose(host)
    };
    let silence = |host: &HostName| Silence {
        host: host.clone(),
        is_certain: cluster.is_known_down(host)
            && cluster.fleet.has_long_heard_hosts(cluster.now)
            && !cluster.fleet.is_still_gathering(cluster.now),
    };
    let watched =
        (rollout.hosts_in(&[Stage::Done])).take_while(|_| !rollout.entry.state.is_final());
    Draft::new(rollout, Timestamp::now()).knowing(watched.filter(is_silent).map(silence).collect())
}

pub fn facts(cluster: &Cluster, rollout: Stored, host: &HostName) -> Facts {
    let status = cluster.host_status(host);
    let changed = rollout
        .parts
        .turns
        .get(host)
        .map(|turn| turn.version)
        .unwrap_or_default();
    let mark = RegistryMark {
        revision: changed.0,
        ..cluster.catalog.mark()
    };
    let inspection = cluster.fleet.inspections.get(host);
    let baseline = present(cluster, host);
    let is_empty =
        power_off::power_off_obstacles(cluster, host).all(|(it, _)| it == Obstacle::KeptStandby);
    Facts {
        is_removed: cluster.catalog.is_removed(host),
        has_listened: cluster.fleet.has_long_listened(),
        is_empty,
        is_safe: is_empty
            && power_off::power_off_obstacles(cluster, host)
                .next()
                .is_none(),
        is_current: status.is_some_and(|status| status.seen >= mark)
            && inspection.is_some_and(|it| {
                it.turn == changed && cluster.has_asked_nova_since(host, it.began)
            })
            && cluster.fleet.control_plane.is_probed_since(host, changed),
        is_off: cluster.is_known_down(host) && cluster.has_nothing_to_lose(host),
        lack: lack(cluster, rollout, host, &baseline),
        baseline,
        before_failure: (cluster.catalog.hosts.get(host)).and_then(|it| it.before_patch.clone()),
    }
}

/// What works on `host` now.
fn present(cluster: &Cluster, host: &HostName) -> Baseline {
    let Some(status) = cluster.host_status(host) else {
        return Baseline::default();
    };
    let (faulty, working): (Vec<_>, Vec<_>) =
        (views::drives(cluster, host).into_iter()).partition(|it| it.problem.is_some());
    let faulty_standbys = standbys_on(cluster, host)
        .filter(|(record, at)| standbys::standby_error(cluster, record, at).is_some());
    Baseline {
        boot: status.agent.as_ref().map_or(0, |agent| agent.boot),
        faulty_drives: faulty.len(),
        seats: control_plane::working_seats(cluster, host),
        addresses: control_plane::seat_addresses(cluster, host),
        directory: status.agent.as_ref().map(|agent| agent.directory),
        drives: working.iter().filter_map(|it| it.id).collect(),
        is_port_open: (cluster.fleet.inspections.get(host)).is_some_and(|it| it.is_port_open),
        faulty_standbys: Some(faulty_standbys.count()).filter(|count| *count > 0),
    }
}

fn standbys_on<'a>(
    cluster: &'a Cluster,
    host: &'a HostName,
) -> impl Iterator<Item = (&'a DiskRecord, &'a CopyLocation)> {
    let records = cluster.catalog.on_host(host).filter(|it| !it.deleted);
    let standbys = records.filter_map(|it| Some((&it.value, &it.standby.as_ref()?.location)));
    standbys.filter(move |(_, at)| at.host == *host)
}

/// How many standbys on `host` have not shown that they follow their owners `since` then. The patch is
/// not to blame for one whose owner has a flaw.
fn idle_standbys(cluster: &Cluster, host: &HostName, since: Seconds) -> usize {
    let follows = |record: &DiskRecord, at| {
        cluster.has_reported_since(&record.owner.host, since)
            && standbys::standby_error(cluster, record, at).is_none()
            && standbys::standby_report(cluster, record, at)
                .is_some_and(|it| it.caught_up || it.bytes_per_second > 0 || it.waits_for.is_some())
    };
    standbys_on(cluster, host)
        .filter(|(record, at)| !follows(record, at) && owner_flaw(cluster, record).is_none())
        .count()
}

/// Whether all who can tell if `host` is back have been heard `since` then, apart from those that are known to fail.
pub fn are_witnesses_heard(cluster: &Cluster, host: &HostName, since: Seconds) -> bool {
    let owners = standbys_on(cluster, host).map(|(record, _)| &record.owner.host);
    (owners.chain([host]))
        .all(|it| cluster.is_known_down(it) || cluster.has_reported_since(it, since))
        && cluster
            .libvirt(host)
            .is_none_or(|it| it.is_heard_since(since))
        && cluster.fleet.control_plane.is_probed_after(host, since)
}

/// What keeps a host from counting as back. A patch that breaks libvirt or a drive is as bad as one that does not boot.
fn lack(
    cluster: &Cluster,
    rollout: Stored,
    host: &HostName,
    now: &Baseline,
) -> Option<&'static str> {
    let Some(entry) = cluster.catalog.hosts.get(host) else {
        return Some("it has been removed");
    };
    // Version 10 erases the baseline of a host that fails. All of such a host must work, and no reboot can be shown.
    let flawless = Baseline {
        seats: control_plane::all_seats(cluster, host),
        ..Baseline::default()
    };
    let before = rollout.turn(host).before.as_ref().unwrap_or(&flawless);
    let since = (cluster.fleet.inspections.get(host)).map_or(cluster.now, |it| it.began);
    if !cluster.is_up(host) {
        Some("its agent does not report")
    } else if cluster
        .host_status(host)
        .is_some_and(|it| it.is_shutting_down)
    {
        Some("it is about to reboot or shut down")
    } else if rollout.entry.options.expect_reboot && [0, now.boot].contains(&before.boot) {
        Some(match before.boot {
            0 => "it is not known to have rebooted",
            _ => "it has not rebooted",
        })
    } else if let Some(lack) = before.lack(now, &entry.drives.retired) {
        Some(lack)
    } else if idle_standbys(cluster, host, since) > before.faulty_standbys.unwrap_or(0) {
        Some("not all of its standbys follow their owners again")
    } else if power_off::has_libvirt(cluster, host)
        && !cluster
            .libvirt(host)
            .is_some_and(|it| it.is_heard_since(since))
    {
        Some("its libvirt service does not report, or cannot ask libvirt")
    } else {
        crate::nova::lack(cluster, host)
    }
}
