//! What keeps a host from being powered off.

pub mod control_plane;
mod servers;

use tidewater_api::agent::RegistryMark;
use tidewater_cluster::store::Versioned;
use tidewater_cluster::{Cluster, has_found_no_copy, owner_flaw};
use tidewater_ownership::{Attachment, CopyLocation, DiskName, DiskRecord, HostName, Origin, Role};

use crate::facts::{standbys, units};
use crate::hosts::{has_retiring_copies, is_awaited};
use crate::standbys::mending;

/// One reason why a host must stay on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Obstacle {
    /// The host is down. If it is only cut off from the controllers, it may still have its guests.
    Silent,
    /// A record that was rolled back may not show that its disk is on the host.
    Unsettled,
    /// A drive has failed a flush, and an orderly shutdown could destroy the copies on it.
    StoppedDrive,
    Owner,
    Standby,
    /// A rollout leaves a standby on the host, and has yet to have it excused.
    KeptStandby,
    /// A rollout would leave a standby on the host, but the disk's owner has a flaw.
    LastSoundCopy,
    /// A disk's guests still wait for the sync standby that it had on the host. Its owner cannot
    /// release them without a controller, which may be powered off together with the host.
    AwaitedStandby,
    Incoming,
    Guest,
    /// Another host still forwards a guest's requests to a disk's former owner here. Without a controller,
    /// only this host can tell it where the disk has gone.
    Forwarder,
    /// Another host has a guest of a disk that has left, and has not shown that it knows the new owner.
    Uninformed,
    /// This leader has never heard another host, so it does not know whether that has such a guest.
    Unheard,
    /// A retired copy, or a standby that stays, exports a backup that is open.
    Backup,
    /// A new disk is being copied from a retired copy of its template.
    Template,
    /// libvirt runs a domain on the host, whose disks need not be Tidewater's.
    Domain,
    /// The host has a libvirt service, which does not say what runs there.
    UnknownDomains,
    /// Nova runs a server on the host, whose disks need not be Tidewater's.
    Server,
    /// The host may be one of Nova's, and the bridge does not say what runs there.
    UnknownServers,
    /// Nova may start a server on the host at any moment.
    EnabledInNova,
    /// The agent has just started, and does not know yet whether a disk's guest will reconnect.
    UnknownGuest,
    /// A run has not ended, although its process is not connected. QEMU's NBD client stays away while it is idle.
    AbsentGuest,
    /// The host has a disk's socket, and only a silent host can say whether the registry has forgotten its attachment.
    ForgottenGuest,
    /// A copy that has just been retired is making its image durable. This only saves time later.
    Retiring,
    /// etcd or the controllers cannot do without the host now.
    ControlPlane,
}

/// Each obstacle to powering `host` off, with the name of the disk, domain or other host that it concerns.
pub(crate) fn power_off_obstacles<'a>(
    cluster: &'a Cluster,
    host: &'a HostName,
) -> impl Iterator<Item = (Obstacle, Option<&'a str>)> {
    let need = control_plane::need_for(cluster, host);
    local_obstacles(cluster, host).chain(need.map(|_| (Obstacle::ControlPlane, None)))
}

/// Those of the obstacles that do not depend on which other hosts are powered off.
pub(super) fn local_obstacles<'a>(
    cluster: &'a Cluster,
    host: &'a HostName,
) -> impl Iterator<Item = (Obstacle, Option<&'a str>)> {
    let status = cluster.host_status(host);
    let copies = cluster.catalog.on_host(host).flat_map(move |record| {
        let here = record.copies().filter(|(at, _)| at.host == *host);
        let obstacles = here.filter_map(|(at, role)| match role {
            Role::Owner => (!has_found_no_copy(cluster, record)).then_some(Obstacle::Owner),
            Role::Standby => standby_obstacle(cluster, record, at),
            Role::Incoming => Some(Obstacle::Incoming),
            Role::Retired | Role::Discarded => {
                is_awaited(cluster, record, at).then_some(Obstacle::AwaitedStandby)
            }
        });
        let is_listening = status.is_some_and(|status| status.sockets.contains_key(&record.name));
        let is_unknown = record.attached.contains(host) && !is_listening;
        let obstacles = obstacles.chain(is_unknown.then_some(Obstacle::UnknownGuest));
        let is_absent = has_run(cluster, record, host)
            && status.is_none_or(|status| !status.guests.contains_key(&record.name));
        let obstacles = obstacles.chain(is_absent.then_some(Obstacle::AbsentGuest));
        obstacles.map(|obstacle| (obstacle, Some(record.name.as_str())))
    });
    let forwarded = status.into_iter().flat_map(|it| it.forwarders.keys());
    let has_left = move |disk: &&DiskName| {
        (cluster.catalog.named(disk)).is_some_and(|record| record.owner.host != *host)
    };
    let forwarded = forwarded.filter(has_left);
    let general = [
        (!cluster.is_up(host)).then_some(Obstacle::Silent),
        (cluster.has_unsettled_disks(host)).then_some(Obstacle::Unsettled),
        (has_libvirt(cluster, host) && cluster.libvirt(host).is_none())
            .then_some(Obstacle::UnknownDomains),
        has_retiring_copies(cluster, host).then_some(Obstacle::Retiring),
        (status.iter().flat_map(|it| &it.drives))
            .any(|it| it.problem.as_deref() == Some(tidewater_api::drives::STOPPED))
            .then_some(Obstacle::StoppedDrive),
    ];
    (general.into_iter().flatten().map(|it| (it, None)))
        .chain(copies)
        .chain(guest_obstacles(cluster, host))
        .chain(forwarded.map(|disk| (Obstacle::Forwarder, Some(disk.as_str()))))
        .chain(forgotten_guests(cluster, host))
        .chain(left_behind(cluster, host))
}

/// Names something that runs on `host` and that no order would take away, if there is such a thing. An order that
/// `has_command` has the operator migrate the guests of the disks that it moves.
pub(crate) fn immovable_guest(
    cluster: &Cluster,
    host: &HostName,
    has_command: bool,
) -> Option<String> {
    let is_machine = |vm: &str| cluster.catalog.machines.get(vm).is_some();
    // A disk that was plugged in for one boot has no label until its machine migrates.
    let is_plugged_in = |disk: &str| {
        let mut guests = cluster
            .libvirt(host)
            .into_iter()
            .flat_map(|it| &it.report.guest_disks);
        guests.any(|(vm, disks)| is_machine(vm) && disks.iter().any(|it| it.as_str() == disk))
    };
    let has_machine = |disk: &str| {
        let record = disk.parse().ok().and_then(|it| cluster.catalog.named(&it));
        record
            .and_then(|it| it.vm.as_deref())
            .is_some_and(is_machine)
            || is_plugged_in(disk)
            || (has_command && record.is_some_and(|it| it.owner.host == *host))
    };
    guest_obstacles(cluster, host).find_map(|(obstacle, name)| match (obstacle, name?) {
        (Obstacle::Guest | Obstacle::AbsentGuest, disk) if !has_machine(disk) => Some(format!(
            "the guest of {disk}, which is neither libvirt's nor Nova's, {}",
            if has_command {
                "and is not on its disk's host"
            } else {
                "without --migrate"
            }
        )),
        (Obstacle::Domain | Obstacle::Server, vm) if !is_machine(vm) => {
            Some(format!("{vm}, which has none of Tidewater's disks"))
        }
        _ => None,
    })
}

/// The obstacles that come from what is reported to run on `host`.
fn guest_obstacles<'a>(
    cluster: &'a Cluster,
    host: &'a HostName,
) -> impl Iterator<Item = (Obstacle, Option<&'a str>)> {
    let status = cluster.host_status(host);
    let guests = status.into_iter().flat_map(|status| &status.guests);
    let guests = guests.filter(|(_, connections)| **connections > 0);
    let absent = status.into_iter().flat_map(|status| &status.absent_guests);
    let absent = absent.filter(move |disk| {
        !(cluster.catalog.named(disk)).is_some_and(|record| is_libvirts(cluster, record, host))
    });
    let domains = (cluster.libvirt(host).into_iter()).flat_map(|status| &status.report.domains);
    let active = domains.filter(|(_, domain)| domain.state.is_active());
    (guests.map(|(disk, _)| (Obstacle::Guest, Some(disk.as_str()))))
        .chain(absent.map(|disk| (Obstacle::AbsentGuest, Some(disk.as_str()))))
        .chain(active.map(|(name, _)| (Obstacle::Domain, Some(name.as_str()))))
        .chain(servers::power_off_obstacles(cluster, host))
}

/// The obstacles that come from sockets on `host` which no confirmed record accounts for.
fn forgotten_guests<'a>(
    cluster: &'a Cluster,
    host: &'a HostName,
) -> impl Iterator<Item = (Obstacle, Option<&'a str>)> {
    let catalog = cluster.catalog;
    // libvirt knows which guests still run.
    let status = (cluster.host_status(host)).filter(|_| !has_libvirt(cluster, host));
    let sockets = (status.into_iter()).flat_map(|it| it.sockets.keys().chain(&it.found_sockets));
    let may_be_forgotten = move |disk: &&DiskName| match catalog.named(disk) {
        Some(record) => {
            let is_confirmed = record.provisional.is_none() && catalog.is_settled(record);
            !is_confirmed && !record.attached.contains(host)
        }
        None => (catalog.hosts.keys()).any(|other| cluster.host_status(other).is_none()),
    };
    (sockets.filter(may_be_forgotten)).map(|disk| (Obstacle::ForgottenGuest, Some(disk.as_str())))
}

/// A rollout may leave a standby on a host that goes down, unless that is the disk's only copy that works.
fn standby_obstacle(cluster: &Cluster, record: &DiskRecord, at: &CopyLocation) -> Option<Obstacle> {
    let rollout = cluster.catalog.rollouts.holding(&at.host);
    let may_stay = rollout.is_some_and(|it| it.entry.options.keep_standbys)
        && record.standby.as_ref().is_some_and(|it| it.location == *at)
        && cluster.is_serving(record)
        && record.moving.as_ref().is_none_or(|job| job.to != *at)
        && !standbys::awaits_successor(cluster, record)
        && (!units::lacks_common_point(cluster, record, at)
            || units::is_unit_apart(cluster, record)
            || mending::cannot_gather(cluster, record));
    let is_released = record.has_excused_standby() && !is_awaited(cluster, record, at);
    match may_stay {
        true if owner_flaw(cluster, record).is_some() => Some(Obstacle::LastSoundCopy),
        true => {
            lent_instant(cluster, record, at).or((!is_released).then_some(Obstacle::KeptStandby))
        }
        false => Some(Obstacle::Standby),
    }
}

/// The obstacles that come from the disks which have left `host`.
fn left_behind<'a>(
    cluster: &'a Cluster,
    host: &'a HostName,
) -> impl Iterator<Item = (Obstacle, Option<&'a str>)> {
    let retired = move || {
        let records = cluster.catalog.on_host(host);
        let records = records.filter(move |record| !record.deleted && record.owner.host != *host);
        records.flat_map(move |record| {
            let copies = record.retired.iter().map(|retired| &retired.location);
            copies
                .filter(move |at| at.host == *host)
                .map(move |at| (record, at))
        })
    };
    let lent = retired().filter_map(|(record, at)| {
        Some((lent_instant(cluster, record, at)?, record.name.as_str()))
    });
    let uninformed = retired().flat_map(move |(record, _)| {
        let others = cluster.fleet.hosts_with_guests(&record.name);
        others.filter(move |other| *other != host && may_miss_owner(cluster, record, other))
    });
    let is_unheard = move |other: &&HostName| {
        *other != host
            && cluster.host_status(other).is_none()
            && !cluster.is_waived(other)
            && !cluster.is_off_on_purpose(other)
    };
    // An attached disk has guests only on the hosts of its attachments. Any other may have them anywhere.
    let plain = move || retired().filter(|(record, _)| record.attachments.live().is_empty());
    // The hosts without a dated report include all that have none, and are usually few. Only a leader keeps track of them.
    let untracked = (cluster.catalog.hosts.keys()).take_while(|_| !cluster.leading);
    let undated = (cluster.fleet.attention.unheard_since(0.0)).take_while(|_| cluster.leading);
    let anywhere = (untracked.chain(undated))
        .take_while(move |_| plain().next().is_some())
        .filter(is_unheard)
        .filter(move |other| !plain().all(|(record, _)| is_fenced(record, other)));
    let attached = retired().flat_map(|(record, _)| record.attachments.live());
    let unheard = anywhere.chain(attached.map(|it| &it.host).filter(is_unheard));
    lent.chain(uninformed.map(|other| (Obstacle::Uninformed, other.as_str())))
        .chain(unheard.map(|other| (Obstacle::Unheard, other.as_str())))
        .map(|(obstacle, name)| (obstacle, Some(name)))
}

/// Who still needs an instant that the copy `at` took while it was in use. Unless the copy says
/// that it holds none, the records decide.
fn lent_instant(cluster: &Cluster, record: &DiskRecord, at: &CopyLocation) -> Option<Obstacle> {
    let copy = cluster.copy_report(at)?;
    if copy.holds_instant == Some(false) || cluster.is_missing(at) {
        return None;
    }
    let is_exported = (record.backups.iter()).any(|backup| backup.exporter() == Some(at));
    let catalog = cluster.catalog;
    let is_copied = (catalog.records(&catalog.index.uninitialized))
        .any(|new| matches!(new.origin, Origin::Template { disk, .. } if disk == record.id));
    (is_exported.then_some(Obstacle::Backup)).or(is_copied.then_some(Obstacle::Template))
}

/// Whether `other`, whose last report had a guest of this disk, may know only a former owner. Without a controller,
/// only that owner's host could then tell it where the disk has gone.
///
/// That a host is up shows nothing, because one that has just been paused still counts as up.
fn may_miss_owner(cluster: &Cluster, record: &Versioned<DiskRecord>, other: &HostName) -> bool {
    let sessions = cluster.host_status(&record.owner.host);
    let sessions = sessions.and_then(|owner| owner.forwarders.get(&record.name));
    // A hypervisor that has yet to start its disk, or a reader of a standby, has no session. But its host gets the record.
    let stored = RegistryMark {
        revision: record.version.0,
        ..cluster.catalog.mark()
    };
    let has_record = record.hosts().any(|named| named == other)
        && (cluster.host_status(other)).is_some_and(|status| status.seen >= stored);
    let knows_owner = record.owner.host == *other
        || sessions.is_some_and(|hosts| hosts.contains(other))
        || has_record;
    let attachments = &record.attachments;
    let has_lost_disk = (!attachments.live().is_empty() && attachments.on(other).is_none())
        || is_fenced(record, other)
        || cluster.host_status(other).is_some_and(|status| {
            status.failing_guests.contains(&record.name) || status.means_namesake(record)
        });
    // A host that is up can have no session with an owner that does not serve.
    let could_show = cluster.is_serving(record) || !cluster.is_up(other);
    could_show && !knows_owner && !has_lost_disk && !cluster.is_waived(other)
}

/// Whether the disk's guest on `host` has been fenced, and so needs nothing of any other host.
fn is_fenced(record: &DiskRecord, host: &HostName) -> bool {
    record.attached.contains(host) && record.attachments.on(host).is_none()
}

/// Whether a run of the disk on `host` may not have ended. Only libvirt can show that one over TCP has, or that
/// there is none which a provisional record has forgotten.
fn has_run(cluster: &Cluster, record: &DiskRecord, host: &HostName) -> bool {
    let mut here = (record.attachments.live().iter()).filter(|it| it.host == *host);
    let is_unknown = |it: &Attachment| it.process().is_some() || record.provisional.is_some();
    here.any(|it| it.has_local_process() || (is_unknown(it) && !is_libvirts(cluster, record, host)))
}

/// Whether libvirt on `host` knows if the disk's guest still runs. It knows nothing of a client on another machine.
fn is_libvirts(cluster: &Cluster, record: &DiskRecord, host: &HostName) -> bool {
    let machine = record
        .vm
        .as_ref()
        .and_then(|vm| cluster.catalog.machines.get(vm));
    has_libvirt(cluster, host) && machine.is_some_and(|it| !it.is_without(record.id))
}

/// Whether `host` is known to have a libvirt service, even if that does not report now.
pub fn has_libvirt(cluster: &Cluster, host: &HostName) -> bool {
    (cluster.catalog.hosts.get(host)).is_some_and(|entry| entry.has_libvirt)
        || cluster.fleet.libvirt.contains_key(host)
}
