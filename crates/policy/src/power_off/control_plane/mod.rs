//! Which hosts also run a controller or a member of etcd, and which of those can be spared.
//!
//! There is one rule, for rollouts and for `host wait --safe`. Such hosts stand in a line. One may go down only if a
//! majority of etcd and a controller would still work without it, and without every host before it that could go
//! down too. So all hosts that are called safe at one moment can be powered off together.

mod seats;

use std::collections::BTreeSet;
use std::net::IpAddr;

use jiff::Timestamp;
use tidewater_cluster::fleet::{Seat, Service};
use tidewater_cluster::store::rollouts::{Stage, Stored};
use tidewater_cluster::store::{HostEntry, PowerOffQuestion, RegistryUpdate};
use tidewater_cluster::{Cluster, clock};
use tidewater_ownership::HostName;

pub use self::seats::{line, one_for_each_machine};
use super::{Obstacle, local_obstacles};
use crate::hosts::is_held_for_patch;

/// Why `rollout` cannot take `host` down, however long it waits. Without a rollout, a service that runs only there is no
/// such reason. Guests outlast the loss of every controller, and an operator who has only one must be able to reboot it.
pub(crate) fn indispensable(
    cluster: &Cluster,
    rollout: Option<Stored>,
    host: &HostName,
) -> Option<String> {
    why_all_rests_on(cluster, rollout, host).filter(|_| seats::is_shown_to_have_seat(cluster, host))
}

/// Like [`indispensable`], also for a host that is merely not known to be elsewhere.
fn why_all_rests_on(cluster: &Cluster, rollout: Option<Stored>, host: &HostName) -> Option<String> {
    let plane = &cluster.fleet.control_plane;
    let what = match plane.rests_on(host)? {
        Service::Etcd => "etcd has no majority without it",
        Service::Controller => "it runs the only controller",
    };
    let Some(rollout) = rollout else {
        let has_other_members = plane.of(Service::Etcd).count() > 1
            && (plane.of(Service::Etcd)).any(|seat| !seat.hosts.contains(host));
        return has_other_members.then(|| format!("{what}. Add a member on another machine"));
    };
    if !rollout.entry.options.allow_controller_outage {
        return Some(format!(
            "{what}. Skip it, and patch it by hand or in a rollout with --allow-controller-outage"
        ));
    }
    let is_left = |other: &&HostName| {
        rollout.parts.roster.contains(*other) && !Stage::ENDED.contains(&rollout.turn(other).stage)
    };
    let last = plane
        .hosts()
        .into_iter()
        .filter(|it| plane.rests_on(it).is_some())
        .filter(is_left);
    let last = Vec::from_iter(last);
    (rollout.hosts_left() > last.len() || last.first() != Some(&host))
        .then(|| format!("{what}, so it goes alone and last"))
}

/// Why the controllers or etcd need `host` now, if they do.
pub(crate) fn need_for(cluster: &Cluster, host: &HostName) -> Option<String> {
    need_for_seats(cluster, host).or_else(|| need_for_vms(cluster, host))
}

/// A seat that is at no host's address may be in any VM. So a rollout takes no VM down while there is such a seat.
fn need_for_vms(cluster: &Cluster, host: &HostName) -> Option<String> {
    let options = &cluster.catalog.rollouts.holding(host)?.entry.options;
    (cluster.host_status(host)?.runs_vms && !options.allow_controller_outage).then_some(())?;
    let seat = (cluster.fleet.control_plane.seats.iter()).find(|it| it.considered.is_empty())?;
    could_go(cluster, host).then(|| format!(
        "a VM still runs there, and may have the controller or the member of etcd at {}. Stop or migrate it, or use a \
         rollout with --allow-controller-outage",
        seat.address
    ))
}

fn need_for_seats(cluster: &Cluster, host: &HostName) -> Option<String> {
    let plane = &cluster.fleet.control_plane;
    let is_overlooked = seats::has_overlooked(cluster, host);
    if !plane.is_located {
        return Some("the controllers and etcd have yet to be looked for".to_owned());
    } else if !plane.has_seat(host) && !is_overlooked {
        return None;
    } else if plane.rests_on(host).is_some() {
        let why = why_all_rests_on(cluster, cluster.catalog.rollouts.holding(host), host)?;
        return Some(match seats::is_shown_to_have_seat(cluster, host) {
            true => why,
            false => "its agent has yet to find its addresses, so it may run a controller or a member of etcd".to_owned(),
        });
    } else if plane.probed.is_none() || is_overlooked || has_unlocated_answer(cluster) {
        return Some(
            "it runs a controller or a member of etcd, and the others have yet to be checked"
                .to_owned(),
        );
    } else if let Some(rollout) = rollout_relying_on(cluster, host) {
        let id = rollout.id();
        return Some(format!(
            "rollout {id} counts on its controller or its member of etcd, unless you cordon it"
        ));
    }
    let before = going_before(cluster, host);
    let is_lost = |seat: &Seat| seat.is_lost_with(&before);
    let service = plane.stopped_without(host, is_lost)?;
    let others = plane
        .of(service)
        .filter(|seat| !seat.hosts.contains(host) && is_lost(seat));
    let causes = others.map(|seat| match seat.hosts.iter().max_by_key(|it| before.contains(it)) {
        Some(other) if cluster.catalog.rollouts.is_patching(other) => {
            format!("{other} is being patched")
        }
        Some(other) if is_held_for_patch(cluster, other) => format!("{other} has failed its patch or was skipped in it, and is neither done nor uncordoned"),
        Some(other) if seat.is_working && matches!(rank(cluster, other).0, Claim::Answer | Claim::Question) => format!(
            "{other} was called safe first (that holds for ten minutes, or until it is rebooted or uncordoned)"
        ),
        Some(other) if seat.is_working => format!("{other} may be powered off first"),
        _ => format!("the one at {} does not answer", seat.address),
    });
    let causes = Vec::from_iter(causes).join(" and ");
    Some(match service {
        Service::Etcd => format!("etcd needs its member for a majority, since {causes}"),
        Service::Controller if causes.is_empty() => {
            "it runs the last controller. Start another".to_owned()
        }
        Service::Controller => format!("it runs the last controller, since {causes}"),
    })
}

/// The rollout that `host` is part of and is in use for, if that has yet to patch another host with a seat. To call `host`
/// safe would hold that rollout up, which a mere look at it must not do.
fn rollout_relying_on<'a>(cluster: &Cluster<'a>, host: &HostName) -> Option<Stored<'a>> {
    let seated = cluster.fleet.control_plane.hosts();
    cluster.catalog.rollouts.active().find(|it| {
        let is_left = |other: &&HostName| {
            *other != host
                && it.parts.roster.contains(*other)
                && !Stage::ENDED.contains(&it.turn(other).stage)
        };
        !it.entry.state.is_final()
            && it.parts.roster.contains(host)
            && !cluster.is_closed(host)
            && seated.iter().any(is_left)
    })
}

/// Whether a host has been called safe, and this leader has yet to find its seat. That may take a report of its addresses.
fn has_unlocated_answer(cluster: &Cluster) -> bool {
    cluster.catalog.hosts.iter().any(|(host, entry)| {
        counts(cluster, host, entry.called_safe.as_ref())
            && !cluster.fleet.control_plane.has_seat(host)
            && (cluster.host_status(host).is_none() || seats::has_overlooked(cluster, host))
    })
}

/// The other hosts with a seat that have a place in a rollout, or that stand before `host` in the line and may go.
fn going_before<'a>(cluster: &'a Cluster, host: &HostName) -> Vec<&'a HostName> {
    let plane = &cluster.fleet.control_plane;
    let others = plane.hosts().into_iter().filter(|other| *other != host);
    let mut going = Vec::new();
    for other @ (claim, _, name) in BTreeSet::from_iter(others.map(|other| rank(cluster, other))) {
        let can_be_spared = || {
            plane
                .stopped_without(name, |seat| seat.is_lost_with(&going))
                .is_none()
        };
        // A host that was called safe may be shutting down, or may not have reported to this leader yet.
        let is_silent = claim == Claim::Answer && !cluster.is_up(name);
        if matches!(claim, Claim::Patch | Claim::Place)
            || (other < rank(cluster, host)
                && can_be_spared()
                && (is_silent || could_go(cluster, name)))
        {
            going.push(name);
        }
    }
    going
}

/// How strong a host's claim is to be the one that goes down, from the strongest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Claim {
    /// It has been handed out, which cannot be taken back.
    Patch,
    /// It has been called safe, and somebody may be acting on that. This is stored, so it outlasts the leader.
    Answer,
    /// A rollout has given it a place, and is about to hand it out.
    Place,
    /// Somebody has asked whether it is safe.
    Question,
    /// A host that stays cordoned for good must not hold the others up.
    Draining,
    Cordon,
    None,
}

fn rank<'a>(cluster: &Cluster, host: &'a HostName) -> (Claim, usize, &'a HostName) {
    let claim = match cluster.catalog.rollouts.turn_of(host) {
        Some(turn) if turn.may_be_patching() => Claim::Patch,
        _ if is_held_for_patch(cluster, host) => Claim::Patch,
        Some(turn) if turn.stage.has_place() => Claim::Place,
        _ if counts(cluster, host, answered(cluster, host)) => Claim::Answer,
        Some(_) => Claim::Draining,
        None if is_asked_about(cluster, host) => Claim::Question,
        None if cluster
            .catalog
            .hosts
            .get(host)
            .is_some_and(|entry| entry.cordoned) =>
        {
            Claim::Cordon
        }
        None => Claim::None,
    };
    let place = cluster
        .fleet
        .control_plane
        .line
        .iter()
        .position(|(it, _)| it == host);
    (claim, place.unwrap_or(usize::MAX), host)
}

/// Whether `host` would be drained in vain, because `rollout` has yet to patch another host that stands before it.
pub(crate) fn must_let_another_go(cluster: &Cluster, rollout: Stored, host: &HostName) -> bool {
    let plane = &cluster.fleet.control_plane;
    let counts_as_gone = |host| rank(cluster, host).0 <= Claim::Answer;
    let is_next = |other| {
        rollout.parts.roster.contains(other)
            && rollout.turn(other).stage == Stage::Waiting
            && cluster.is_up(other)
            && counts_as_gone(other)
    };
    plane.has_seat(host) && !counts_as_gone(host) && plane.hosts().into_iter().any(is_next)
}

/// Whether somebody waits to hear that `host` is safe. That does not put it before the other hosts of its rollout.
fn is_asked_about(cluster: &Cluster, host: &HostName) -> bool {
    let is_due = |it: Stored| {
        it.parts.roster.contains(host)
            && matches!(it.turn(host).stage, Stage::Waiting | Stage::Done)
    };
    counts(cluster, host, cluster.fleet.power_off_questions.get(host))
        && !cluster.catalog.rollouts.active().any(is_due)
}

/// The question that is asked about `host` now, if that host has a seat.
pub fn question_about(cluster: &Cluster, host: &HostName) -> Option<PowerOffQuestion> {
    cluster
        .fleet
        .control_plane
        .has_seat(host)
        .then_some(PowerOffQuestion {
            at: Timestamp::now(),
            incarnation: cluster.host_status(host)?.incarnation,
            is_cordoned: cluster.catalog.hosts.get(host)?.cordoned,
        })
}

fn answered<'a>(cluster: &Cluster<'a>, host: &HostName) -> Option<&'a PowerOffQuestion> {
    cluster.catalog.hosts.get(host)?.called_safe.as_ref()
}

/// The update that must be stored before `host` is called safe, if one must.
pub fn note_answer(cluster: &Cluster, host: &HostName) -> Option<RegistryUpdate> {
    let (question, entry) = (
        question_about(cluster, host)?,
        cluster.catalog.hosts.get(host)?,
    );
    let recent = answered(cluster, host).filter(|it| clock::age(it.at) < PowerOffQuestion::RENEWAL);
    let is_due = cluster.fleet.control_plane.rests_on(host).is_none()
        && counts(cluster, host, Some(&question))
        && !counts(cluster, host, recent);
    let noted = is_due.then(|| HostEntry {
        called_safe: Some(question),
        ..entry.value.clone()
    })?;
    Some(cluster.new_update().replace(host, Some(entry), &noted))
}

/// Whether a question that was `asked` about `host` still counts. A rollout that has patched the host since has ended it.
fn counts(cluster: &Cluster, host: &HostName, asked: Option<&PowerOffQuestion>) -> bool {
    let is_patched_since = |at| {
        let mut turns = cluster.catalog.rollouts.all().map(|it| it.turn(host));
        turns.any(|it| it.stage == Stage::Done && it.times.ended_at > Some(at))
    };
    asked
        .zip(cluster.catalog.hosts.get(host))
        .is_some_and(|(then, entry)| {
            clock::age(then.at) < PowerOffQuestion::LIFETIME
                && (cluster.host_status(host)).is_none_or(|it| it.incarnation == then.incarnation)
                && (entry.cordoned || !then.is_cordoned)
                && !is_patched_since(then.at)
        })
}

fn could_go(cluster: &Cluster, host: &HostName) -> bool {
    local_obstacles(cluster, host).all(|(obstacle, _)| obstacle == Obstacle::KeptStandby)
}

/// Whether `trouble`, which the registry has described, is only that of a member whose host is down for its patch.
pub fn is_planned_trouble(cluster: &Cluster, trouble: &str) -> bool {
    cluster.fleet.control_plane.of(Service::Etcd).any(|seat| {
        let rest = trouble.strip_prefix(&format!("etcd at {}", seat.address));
        rest.is_some_and(|rest| rest.starts_with([' ', ':']))
            && seat
                .hosts
                .iter()
                .any(|host| cluster.catalog.rollouts.is_patching(host))
    })
}

/// The addresses of the seats that may be on `host`, by which the next leader finds those while the host is down.
pub(crate) fn seat_addresses(cluster: &Cluster, host: &HostName) -> Vec<IpAddr> {
    let places = (cluster.fleet.control_plane.seats.iter()).map(|seat| &seat.place);
    let here = places.filter(|place| place.evidence(cluster, host).is_some());
    here.flat_map(|place| &place.addresses).copied().collect()
}

/// How many controllers and members of etcd work on `host`.
pub(crate) fn working_seats(cluster: &Cluster, host: &HostName) -> usize {
    let seats = cluster.fleet.control_plane.seats.iter();
    seats
        .filter(|seat| seat.is_working && seat.hosts.contains(host))
        .count()
}

/// How many run there, whether or not they work.
pub(crate) fn all_seats(cluster: &Cluster, host: &HostName) -> usize {
    let seats = cluster.fleet.control_plane.seats.iter();
    seats.filter(|seat| seat.hosts.contains(host)).count()
}
