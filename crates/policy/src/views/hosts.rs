//! Hosts, racks and the whole cluster as operators see them.

use std::collections::BTreeMap;

use tidewater_api::{Host, Rack, RolloutState, Status};
use tidewater_cluster::fleet::UP_SECONDS;
use tidewater_cluster::store::rollouts::Stage;
use tidewater_cluster::store::{Hold, HostEntry};
use tidewater_cluster::{Cluster, clock};
use tidewater_ownership::{HostName, Role};
use tidewater_version::Version;

use super::drives;
use crate::facts::machines;
use crate::power_off::{self, Obstacle, control_plane};

/// How many disks one reason names. The rest are counted.
const DISKS_NAMED_MAX: usize = 20;

/// A host as a list shows it.
pub fn host(cluster: &Cluster, name: &HostName, entry: &HostEntry) -> Host {
    let mut disks = 0;
    let mut standbys = 0;
    let mut incoming = 0;
    for (_, role) in cluster.catalog.live_copies_on(name) {
        match role {
            Role::Owner => disks += 1,
            Role::Standby => standbys += 1,
            Role::Incoming => incoming += 1,
            Role::Retired | Role::Discarded => {}
        }
    }
    let status = cluster.host_status(name);
    let up = cluster.is_up(name);
    let guests = status
        .iter()
        .flat_map(|status| status.guests.values())
        .map(|count| u64::from(*count))
        .sum();
    let system = status.and_then(|status| status.system.as_ref());
    let registration = &entry.registration;
    Host {
        name: name.clone(),
        rack: registration.rack.clone(),
        up,
        is_off_on_purpose: is_switched_off(cluster, name),
        labels: entry.labels.clone(),
        kernel: system.map(|it| it.kernel.clone()),
        booted_at: system.map(|it| clock::from_unix_seconds(it.booted_at)),
        protocol_version: entry.protocol_version,
        cordoned: entry.cordoned || cluster.catalog.emptying(name).is_some(),
        soaking: cluster.is_soaking(name),
        slow: crate::health::describe_host(cluster, name),
        safe_to_power_off: is_safe_to_power_off(cluster, name),
        unsafe_reasons: Vec::new(),
        disks,
        standbys,
        incoming,
        vms: machines::vms_on(cluster, name).len() as u64,
        guests,
        capacity_bytes: status.map_or(0, |status| status.capacity_bytes),
        free_bytes: status.map_or(0, |status| status.free_bytes),
        space: crate::capacity::host_space(cluster, name),
        drives: drives::drives(cluster, name),
        uplink_bytes_per_second: registration.uplink_bytes_per_second,
        peer_address: registration.peer_address.clone(),
        nbd_address: registration.nbd_address.clone(),
        last_report_seconds: status.map(|status| cluster.now - status.received),
        certificate_expires_at: status
            .and_then(|status| status.certificate_expires_at.map(clock::from_unix_seconds)),
    }
}

/// A host that has died of its patch is cordoned and empty too, but nobody has meant that.
fn is_switched_off(cluster: &Cluster, host: &HostName) -> bool {
    cluster.is_known_down(host)
        && cluster.is_off_on_purpose(host)
        && !crate::hosts::is_held_for_patch(cluster, host)
}

/// Whether an operator may power `host` off.
pub fn is_safe_to_power_off(cluster: &Cluster, host: &HostName) -> bool {
    power_off::power_off_obstacles(cluster, host)
        .next()
        .is_none()
        && unfinished_patch(cluster, host).is_none()
}

/// Why an operator may not, in words.
pub fn unsafe_reasons(cluster: &Cluster, host: &HostName) -> Vec<String> {
    let patch = unfinished_patch(cluster, host).into_iter();
    patch.chain(describe_obstacles(cluster, host)).collect()
}

/// Describes the patch that a power cut might leave half installed on `host`, or whose soak it would spoil. It is no
/// obstacle to a rollout, whose own worker reboots the host.
fn unfinished_patch(cluster: &Cluster, host: &HostName) -> Option<String> {
    let in_rollout = cluster.catalog.rollouts.active().find_map(|rollout| {
        let (id, entry, turn) = (rollout.id(), rollout.entry, rollout.turn(host));
        let is_due = entry.state == RolloutState::Running
            && rollout.parts.roster.contains(host)
            && !Stage::ENDED.contains(&turn.stage);
        // A worker always takes a host first. An orchestrator need not.
        if turn.has_gone_down() {
            Some(format!("rollout {id} is patching it"))
        } else if turn.may_be_patching() && !entry.options.exec {
            Some(format!("rollout {id} has handed it out, so its patch may have begun"))
        } else if is_due {
            Some(format!(
                "rollout {id} is about to patch it (to leave it out, run `tidewater rollout skip {id} --host {host}`)"
            ))
        } else {
            (rollout.is_soaking(host, cluster.soak))
                .then(|| format!("it soaks in rollout {id}, and would fail if it fell silent"))
        }
    });
    in_rollout.or_else(|| {
        let entry = cluster.catalog.hosts.get(host)?;
        let advice = match cluster.catalog.cluster_version() >= Version::ADDITIONS {
            true => "",
            false => "uncordon it, and then ",
        };
        (entry.has(Hold::Patch) && !entry.is_patch_over).then(|| {
            format!(
                "its patch has failed or was skipped, and may still be running (if it is not, {advice}run \
                 `tidewater host cordon {host}`)"
            )
        })
    })
}

/// What depends on `host`, in words for the operator.
pub fn describe_obstacles(cluster: &Cluster, host: &HostName) -> Vec<String> {
    let mut obstacles = BTreeMap::<Obstacle, Vec<&str>>::new();
    for (obstacle, disk) in power_off::power_off_obstacles(cluster, host) {
        let disks = obstacles.entry(obstacle).or_default();
        disks.extend(disk);
    }
    let explain = |(obstacle, mut names): (Obstacle, Vec<&str>)| {
        names.sort_unstable();
        names.dedup();
        let unnamed = names.split_off(names.len().min(DISKS_NAMED_MAX)).len();
        let mut disks = names.join(", ");
        if unnamed > 0 {
            disks += &format!(" and {unnamed} more");
        }
        match obstacle {
            Obstacle::Silent => "it does not report, so it may still have guests".to_owned(),
            Obstacle::Unsettled => {
                "the registry has restarted, and its disks are not all accounted for".to_owned()
            }
            Obstacle::StoppedDrive => "a drive has failed a flush, so the machine must be reset without unmounting, as `tidewater alerts` says".to_owned(),
            Obstacle::Retiring => "it is syncing the copies that stay behind".to_owned(),
            Obstacle::KeptStandby => {
                format!("guests of {disks} have yet to stop waiting for its standbys")
            }
            Obstacle::ControlPlane => control_plane::need_for(cluster, host).unwrap_or_default(),
            Obstacle::Owner => format!("it owns {disks}"),
            Obstacle::Standby => format!("it keeps the standby of {disks}"),
            Obstacle::LastSoundCopy => format!(
                "it may have the only sound copy of {disks}. `tidewater alerts` says what is wrong with the owner's"
            ),
            Obstacle::AwaitedStandby => {
                format!("writes to {disks} still wait for the former standby there")
            }
            Obstacle::Incoming => format!("it is receiving {disks}"),
            Obstacle::Guest => format!("guests there are connected to {disks}"),
            Obstacle::Forwarder => {
                format!("other hosts have yet to learn that {disks} left it")
            }
            Obstacle::Uninformed => format!(
                "guests on {disks} use disks that have left it, and may not know where those are now \
                 (if such a host stays down, run `tidewater host waive HOST`)"
            ),
            Obstacle::Unheard => format!(
                "nothing has been heard from {disks}, so it is not known whether guests there still look \
                 for their disks on {host} (if such a host stays down, run `tidewater host waive HOST`)"
            ),
            Obstacle::Backup => format!(
                "it serves an open backup of {disks} (`tidewater backup list DISK` shows it, and \
                 `tidewater backup end` ends it)"
            ),
            Obstacle::Template => format!("new disks are being copied from {disks} there"),
            Obstacle::Domain => format!("libvirt runs {disks} there"),
            Obstacle::UnknownDomains => format!(
                "{}, so domains may be running there (if libvirt has been taken off {host} for good, \
                 evacuate the host, stop its agent, run `tidewater host remove {host}`, and start the \
                 agent again)",
                machines::libvirt_problem(cluster, host)
            ),
            Obstacle::Server => format!("Nova runs {disks} there"),
            Obstacle::UnknownServers => {
                format!("{}, so servers may be running there", crate::nova::SILENCE)
            }
            Obstacle::EnabledInNova => {
                "Nova may start servers there until it is disabled, which follows a cordon"
                    .to_owned()
            }
            Obstacle::AbsentGuest => format!(
                "guests there have used {disks}, and may be idle (if one on TCP has stopped, run \
                 `tidewater disk detach DISK --host {host}`)"
            ),
            Obstacle::ForgottenGuest => {
                format!("an idle guest there may use {disks}, which only a silent host can confirm")
            }
            Obstacle::UnknownGuest => {
                format!("its agent has yet to say whether guests there use {disks}")
            }
        }
    };
    obstacles.into_iter().map(explain).collect()
}

/// Every rack that has a host or a cap.
pub fn racks(cluster: &Cluster) -> Vec<Rack> {
    let mut sizes: BTreeMap<_, u64> = cluster.catalog.racks.keys().map(|name| (name, 0)).collect();
    for host in cluster.catalog.hosts.values() {
        *sizes.entry(&host.registration.rack).or_default() += 1;
    }
    let rack = |(name, hosts): (&String, u64)| Rack {
        name: name.clone(),
        uplink_bytes_per_second: cluster
            .catalog
            .racks
            .get(name)
            .map(|rack| rack.uplink_bytes_per_second),
        hosts,
    };
    sizes.into_iter().map(rack).collect()
}

/// The summary of the cluster. `leader` is the leading controller's address.
pub fn status(cluster: &Cluster, leader: &str) -> Status {
    let mark = cluster.catalog.mark();
    Status {
        leader: leader.to_owned(),
        generation: mark.generation,
        revision: mark.revision,
        unsettled_disks: cluster.catalog.unsettled().count() as u64,
        hosts: cluster.catalog.hosts.len() as u64,
        hosts_up: cluster
            .catalog
            .hosts
            .keys()
            .filter(|host| cluster.is_up(host))
            .count() as u64,
        hosts_off: Some(
            (cluster
                .fleet
                .attention
                .unheard_since(cluster.now - UP_SECONDS))
            .filter(|host| is_switched_off(cluster, host))
            .count() as u64,
        ),
        disks: cluster.catalog.names.len() as u64,
        unserved_disks: Some(super::unserved(cluster).len() as u64),
        standbys: cluster.catalog.index.protected.len() as u64,
        moves: cluster.catalog.index.moving.len() as u64,
        alerts: cluster.fleet.alerts.len() as u64,
    }
}
