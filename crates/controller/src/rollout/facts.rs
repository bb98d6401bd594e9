//! What the records and the reports say about a host that a rollout has out.

use tidewater_api::agent::RegistryMark;
use tidewater_ownership::HostName;

use super::entries::Baseline;
use super::machine::Facts;
use super::stored::Stored;
use crate::cluster::Cluster;
use crate::hosts::{self, Obstacle};

pub(crate) fn facts(cluster: &Cluster, rollout: Stored, host: &HostName) -> Facts {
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
    let baseline = status.map(|status| Baseline {
        boot: status.agent.as_ref().map_or(0, |agent| agent.boot),
        faulty_drives: hosts::drives(cluster, host)
            .iter()
            .filter(|it| it.problem.is_some())
            .count(),
        seats: hosts::working_seats(cluster, host),
        addresses: status.addresses.clone(),
    });
    let baseline = baseline.unwrap_or_default();
    let is_empty =
        hosts::power_off_obstacles(cluster, host).all(|(it, _)| it == Obstacle::KeptStandby);
    Facts {
        is_removed: cluster.catalog.is_removed(host),
        has_listened: cluster.fleet.has_long_listened(),
        is_empty,
        is_safe: is_empty && hosts::power_off_obstacles(cluster, host).next().is_none(),
        is_current: status.is_some_and(|status| status.seen >= mark)
            && cluster.fleet.control_plane.is_probed_since(host, changed),
        is_off: cluster.is_known_down(host) && cluster.has_nothing_to_lose(host),
        lack: lack(cluster, rollout, host, &baseline),
        baseline,
    }
}

/// What keeps a host from counting as back. A patch that breaks libvirt or a drive is as bad as one that does not boot.
fn lack(
    cluster: &Cluster,
    rollout: Stored,
    host: &HostName,
    now: &Baseline,
) -> Option<&'static str> {
    let before = rollout.turn(host).before.as_ref();
    if !cluster.is_up(host) {
        Some("its agent does not report")
    } else if cluster
        .host_status(host)
        .is_some_and(|it| it.is_shutting_down)
    {
        Some("it is about to reboot or shut down")
    } else if rollout.entry.options.expect_reboot
        && before.is_some_and(|before| before.boot == now.boot)
    {
        Some("it has not rebooted")
    } else if before.is_some_and(|before| now.faulty_drives > before.faulty_drives) {
        Some("one of its drives is missing or has failed")
    } else if before.is_some_and(|before| now.seats < before.seats) {
        Some("its controller or its member of etcd does not answer")
    } else if hosts::has_libvirt(cluster, host) && cluster.libvirt(host).is_none() {
        Some("its libvirt service does not report, or cannot ask libvirt")
    } else {
        crate::nova::lack(cluster, host)
    }
}
