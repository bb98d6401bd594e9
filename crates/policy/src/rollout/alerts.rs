//! The alerts and events of rollouts.

use tidewater_api::{AlertKind, Event, EventKind, RolloutState};
use tidewater_cluster::fleet::{Hindrance, Seconds};
use tidewater_cluster::store::rollouts::{RolloutChange, Stage, Stored};
use tidewater_cluster::store::{Catalog, event};
use tidewater_cluster::{Cluster, clock};
use tidewater_ownership::HostName;

use super::facts::{draft, facts};
use super::machine::UNTAKEN_MAX;
use crate::firing::Firing;
use crate::hosts;

/// How long a host may be blocked before that raises an alert. It is a judgement, which outlasts the reboot of a
/// host that it waits for.
const STUCK_SECONDS: Seconds = 30.0 * 60.0;

pub(crate) fn check_rollouts(cluster: &Cluster, firing: &mut Firing) {
    let mut halts = Vec::new();
    for rollout in cluster.catalog.rollouts.all() {
        let (id, entry) = (rollout.id(), rollout.entry);
        if let (RolloutState::Halted, Some(reason)) = (entry.state, &entry.reason) {
            halts.push(format!(
                "rollout {id} has halted, because {reason}. No more hosts go down until you run \
                 `tidewater rollout resume {id}` or `tidewater rollout cancel {id}`"
            ));
        }
        check_failed_hosts(cluster, rollout, firing);
        check_stuck_hosts(cluster, rollout, firing);
        if entry.state == RolloutState::Running {
            check_long_soaks(cluster, rollout, firing);
        }
        if entry.safeguards.check && entry.state == RolloutState::Running {
            check_unchecked_hosts(cluster, rollout, firing);
        }
    }
    if !halts.is_empty() {
        firing.about_host(AlertKind::RolloutHalted, None, halts.join(". Also, "));
    }
}

fn check_failed_hosts(cluster: &Cluster, rollout: Stored, firing: &mut Firing) {
    let id = rollout.id();
    for host in rollout.hosts_in(&[Stage::Failed]) {
        let turn = rollout.turn(host);
        let mut turns = cluster.catalog.rollouts.all().map(|it| it.turn(host));
        let is_superseded = turns.any(|it| {
            matches!(it.stage, Stage::Done | Stage::Failed)
                && it.times.ended_at > turn.times.ended_at
        });
        let is_held = hosts::is_held_for_patch(cluster, host);
        if let Some(why) = turn.error.as_ref().filter(|_| is_held && !is_superseded) {
            let message = format!(
                "{host} has failed in rollout {id}, and is cordoned: {why}. Once you have repaired it, run \
                 `tidewater rollout done {id} --host {host}`"
            );
            firing.about_host(AlertKind::PatchFailed, Some(host), message);
        }
    }
}

fn check_stuck_hosts(cluster: &Cluster, rollout: Stored, firing: &mut Firing) {
    let id = rollout.id();
    for host in rollout.hosts_in(&[Stage::Ready]) {
        if rollout
            .turn(host)
            .ready_at
            .is_some_and(|at| clock::age(at) > UNTAKEN_MAX)
        {
            let message = format!(
                "{host} is ready in rollout {id}, and nobody patches it. Run `tidewater rollout work {id} --exec CMD`, \
                 or check the orchestrator or that host's tidewater-patcher.service"
            );
            firing.about_host(AlertKind::RolloutStuck, Some(host), message);
        }
    }
    // A host that is not out holds the rollout up only when none is, because the others' turns may make room for it.
    let matters = |host| rollout.turn(host).stage.is_out() || rollout.count(Stage::OUT) == 0;
    let outlook = cluster
        .fleet
        .rollouts
        .get(id)
        .filter(|_| rollout.entry.state == RolloutState::Running);
    let mut hindered = outlook
        .into_iter()
        .flat_map(|it| it.hindered(cluster, rollout));
    // One cause, such as a full fleet, can block every host. So they share an alert.
    if let Some((host, Hindrance { why, .. })) =
        hindered.find(|(host, it)| cluster.now - it.since > STUCK_SECONDS && matters(host))
    {
        let message = format!(
            "rollout {id} cannot get on with {host}: {why}. `tidewater rollout show {id}` lists all that is blocked"
        );
        firing.about_host(AlertKind::RolloutStuck, Some(host), message);
    }
}

/// Only the time in which a host is heard counts, so one that keeps falling silent for a moment can soak for ever.
fn check_long_soaks(cluster: &Cluster, rollout: Stored, firing: &mut Firing) {
    let (id, soak) = (rollout.id(), rollout.entry.soak(cluster.soak).as_secs_f64());
    let is_overdue = |host: &&HostName| {
        let turn = rollout.turn(host);
        let seconds = (turn.times.ended_at).map_or(0.0, |at| clock::age(at).as_secs_f64());
        let unheard = seconds.min(cluster.seconds_listening()) - soak;
        unheard > STUCK_SECONDS
            && turn.soaked_seconds < Some(soak)
            && rollout.is_soaking(host, cluster.soak)
    };
    if let Some(host) = rollout.hosts_in(&[Stage::Done]).find(is_overdue) {
        let message = format!(
            "{host} has long overrun its soak in rollout {id}. Check whether its reports keep breaking off"
        );
        firing.about_host(AlertKind::RolloutStuck, Some(host), message);
    }
}

/// A check gets as long as a patch, and its worker then fails the host. So after that, no worker is left.
fn check_unchecked_hosts(cluster: &Cluster, rollout: Stored, firing: &mut Firing) {
    let (id, draft) = (rollout.id(), draft(cluster, rollout));
    let mut hosts =
        (rollout.hosts_in(&[Stage::Patched, Stage::Failed])).chain(draft.waves().soaking.keys());
    let is_overdue = |host: &&HostName| {
        let due = draft.check_due(host, || facts(cluster, rollout, host));
        due.is_some_and(|at| {
            clock::age(at).as_secs_f64() > rollout.entry.options.host_timeout_seconds
        })
    };
    if let Some(host) = hosts.find(is_overdue) {
        let message = format!(
            "{host} still waits for its check in rollout {id}. If none runs, run `tidewater rollout work {id} --check CMD`"
        );
        firing.about_host(AlertKind::RolloutStuck, Some(host), message);
    }
}

/// Whether a running rollout may be unable to get on with `host`, for however short a time.
pub(crate) fn is_hindered(cluster: &Cluster, host: &HostName) -> bool {
    let all = cluster.catalog.rollouts.all();
    all.filter(|it| it.entry.state == RolloutState::Running)
        .any(|rollout| {
            (cluster.fleet.rollouts.get(rollout.id()))
                .is_none_or(|it| it.hindered(cluster, rollout).any(|(it, _)| it == host))
        })
}

/// The event for `change`, unless operators cannot see that change.
pub(crate) fn announce(catalog: &Catalog, change: RolloutChange) -> Option<Event> {
    let because = |cause: &Option<String>| {
        cause
            .as_ref()
            .map(|it| format!(": {it}"))
            .unwrap_or_default()
    };
    match change {
        RolloutChange::State(id) => {
            let entry = catalog.rollouts.get(&id).ok()?.entry;
            let message = format!("rollout {id} is {}{}", entry.state, because(&entry.reason));
            Some(event(EventKind::Rollout, entry.state, message))
        }
        RolloutChange::Turn {
            rollout,
            host,
            before,
        } => {
            let turn = catalog.rollouts.get(&rollout).ok()?.turn(&host);
            let state = turn.stage.shown();
            let message = format!(
                "{host} is {state} in rollout {rollout}{}",
                because(&turn.error)
            );
            (state != before.shown()).then(|| Event {
                host: Some(host),
                ..event(EventKind::Rollout, state, message)
            })
        }
    }
}
