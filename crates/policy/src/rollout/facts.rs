//! What the records and the reports say about a host that a rollout has out, or has patched.

use std::cell::LazyCell;

use jiff::Timestamp;
use tidewater_api::RolloutState;
use tidewater_api::agent::RegistryMark;
use tidewater_cluster::fleet::{Seconds, UP_SECONDS};
use tidewater_cluster::store::HostEntry;
use tidewater_cluster::store::rollouts::{Baseline, Stage, Stored, Turn};
use tidewater_cluster::{Cluster, missing_drives, owner_flaw, reported_drives};
use tidewater_ownership::{CopyLocation, DiskRecord, HostName};
use tidewater_version::Version;

use super::machine::{Draft, Facts, Knowledge, Sign, Surroundings, Symptom, TURNS_PER_STEP_MAX};
use crate::facts::standbys;
use crate::power_off::{self, Obstacle, control_plane};

const IDLE_STANDBYS: &str = "not all of its standbys follow their owners again";

/// Begins a step of `rollout`.
pub fn draft<'a>(cluster: &Cluster<'a>, rollout: Stored<'a>) -> Draft<'a> {
    let is_silence_a_fault = LazyCell::new(|| is_silence_a_fault(cluster, rollout));
    let watched =
        (rollout.hosts_in(&[Stage::Done])).take_while(|_| !rollout.entry.state.is_final());
    let signs = watched.filter_map(|host| {
        let (entry, turn) = (cluster.catalog.hosts.get(host)?, rollout.turn(host));
        let is_emptied = entry.cordoned && cluster.is_emptied(host);
        let new_boot = || match (turn.boot, is_emptied) {
            (Some(_), true) => Some(Symptom::Boot(None)),
            (None, false) => Some(Symptom::Boot(Some(storable_boot(cluster, host)?))),
            _ => None,
        };
        let restart = || {
            let restarted_at = cluster.host_status(host)?.restarted_at?;
            (restarted_at > turn_changed_at(cluster, host)).then_some(Symptom::Restart)
        };
        let symptom = match cluster.is_up(host) {
            true => illness(cluster, host, entry, turn)
                .or_else(new_boot)
                .or_else(restart)?,
            false if cluster.is_known_down(host) && *is_silence_a_fault => {
                Symptom::Fault("it stopped reporting")
            }
            false => Symptom::Silence,
        };
        Some(Sign {
            host: host.clone(),
            symptom,
            is_emptied,
        })
    });
    Draft::new(rollout, Timestamp::now()).knowing(Knowledge {
        default_soak: cluster.soak,
        surroundings: Some(Box::new(*cluster)),
        signs: signs.collect(),
    })
}

impl Surroundings for Cluster<'_> {
    fn rack(&self, host: &HostName) -> Option<&str> {
        self.catalog.rack_of(host)
    }

    fn seconds_heard(&self, host: &HostName) -> Seconds {
        let changed_at = turn_changed_at(self, host);
        let status = self.host_status(host);
        let heard = status.and_then(|it| Some(it.measured? - it.up_since.max(changed_at)));
        heard.unwrap_or(0.0).max(0.0)
    }
}

fn turn_changed_at(cluster: &Cluster, host: &HostName) -> Seconds {
    cluster
        .fleet
        .turn_changed_at
        .get(host)
        .copied()
        .unwrap_or(0.0)
}

/// Whether a patched host that is known to be down has failed. The leader must be hearing the others.
///
/// A halt keeps a leader that is cut off from much of the fleet from cordoning all of that. So a halted rollout blames
/// no host for its silence while more are faltering than one step could fail.
fn is_silence_a_fault(cluster: &Cluster, rollout: Stored) -> bool {
    let falters = |host: &&HostName| {
        let is_steady = (cluster.host_status(host))
            .is_some_and(|it| it.is_fresh(cluster.now) && cluster.now - it.up_since >= UP_SECONDS);
        !is_steady && !cluster.is_emptied(host)
    };
    cluster.fleet.has_long_heard_hosts(cluster.now)
        && !cluster.fleet.is_still_gathering(cluster.now)
        && (rollout.entry.state != RolloutState::Halted
            || rollout.hosts_in(&[Stage::Done]).filter(falters).count() <= TURNS_PER_STEP_MAX)
}

/// What has gone wrong with a host that is up, since it was done in `turn`. This runs for every such host at each step, so it only
/// looks at what the host says of itself.
fn illness(cluster: &Cluster, host: &HostName, entry: &HostEntry, turn: &Turn) -> Option<Symptom> {
    let agent = cluster.host_status(host)?.agent.as_ref()?;
    if agent.boot != 0 && turn.boot.is_some_and(|boot| boot != agent.boot) {
        return Some(Symptom::Fault("it rebooted again"));
    }
    let before = turn.before.as_ref()?;
    (before.lack_of_storage(&storage(cluster, host), &entry.drives.retired)).map(Symptom::Fault)
}

fn storable_boot(cluster: &Cluster, host: &HostName) -> Option<u64> {
    let boot = cluster.host_status(host)?.agent.as_ref()?.boot;
    (boot != 0).then_some(boot)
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
    let lack = lack(cluster, rollout, host, &baseline);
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
        is_emptied: cluster.is_emptied(host),
        boot: storable_boot(cluster, host),
        lack,
        lacks_only_standbys: lack == Some(IDLE_STANDBYS),
        may_note_return: cluster.catalog.cluster_version() >= Version::ADDITIONS,
        baseline,
        before_failure: (cluster.catalog.hosts.get(host)).and_then(|it| it.before_patch.clone()),
    }
}

/// What works on `host` now.
fn present(cluster: &Cluster, host: &HostName) -> Baseline {
    let Some(status) = cluster.host_status(host) else {
        return Baseline::default();
    };
    let faulty_standbys = standbys_on(cluster, host)
        .filter(|(record, at)| standbys::standby_error(cluster, record, at).is_some());
    Baseline {
        boot: status.agent.as_ref().map_or(0, |agent| agent.boot),
        seats: control_plane::working_seats(cluster, host),
        addresses: control_plane::seat_addresses(cluster, host),
        is_port_open: (cluster.fleet.inspections.get(host)).is_some_and(|it| it.is_port_open),
        faulty_standbys: Some(faulty_standbys.count()).filter(|count| *count > 0),
        ..storage(cluster, host)
    }
}

/// The part of [`present`] that concerns storage.
fn storage(cluster: &Cluster, host: &HostName) -> Baseline {
    let agent = cluster.host_status(host).and_then(|it| it.agent.as_ref());
    let drives = reported_drives(cluster, host);
    let working = drives.iter().filter(|it| it.problem.is_none());
    Baseline {
        directory: agent.map(|it| it.directory),
        faulty_drives: drives.len() - working.clone().count()
            + missing_drives(cluster, host).count(),
        drives: working.filter_map(|it| it.id).collect(),
        ..Baseline::default()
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

/// The hosts whose disks have standbys on `host`.
pub fn owners_of_standbys<'a>(
    cluster: &'a Cluster,
    host: &'a HostName,
) -> impl Iterator<Item = &'a HostName> {
    standbys_on(cluster, host).map(|(record, _)| &record.owner.host)
}

/// Whether all who can tell if `host` is back have been heard `since` then, apart from those that are known to fail.
pub fn are_witnesses_heard(cluster: &Cluster, host: &HostName, since: Seconds) -> bool {
    (owners_of_standbys(cluster, host).chain([host]))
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
        Some(IDLE_STANDBYS)
    } else if power_off::has_libvirt(cluster, host)
        && !cluster
            .libvirt(host)
            .is_some_and(|it| it.is_heard_since(since))
    {
        Some("its libvirt service does not report, or cannot ask libvirt")
    } else {
        // A host that has failed is judged anew at each request, which cannot wait for a heartbeat.
        let is_patched = rollout.turn(host).stage == Stage::Patched;
        crate::nova::lack(cluster, host, is_patched.then_some(since))
    }
}
