//! What holds each host of a rollout up, and when the rollout should end. Only the leader knows this.

use std::collections::BTreeMap;

use jiff::{SignedDuration, Timestamp};
use tidewater_api::RolloutState;
use tidewater_cluster::fleet::{Hindrance, Outlook};
use tidewater_cluster::store::rollouts::{Stage, Stored};
use tidewater_cluster::{Cluster, clock};
use tidewater_ownership::{DiskRecord, HostName};

use super::facts::facts;
use super::puts;
use super::standbys::{are_due, held_back};
use crate::power_off::{self, Obstacle, control_plane};
use crate::schedule::Next;
use crate::views;

/// A worker that runs takes a host in far less time than this.
const WORKER_TIMEOUT: SignedDuration = SignedDuration::from_secs(10);

/// Adds what only the reports show to what the scheduler has found.
pub fn outlook(cluster: &Cluster, rollout: Stored, next: Next) -> Outlook {
    let (mut foreseen, mut hindrances) = (next.blocked, BTreeMap::new());
    foreseen.extend(puts::hindrances(cluster, rollout));
    for host in rollout.parts.roster.iter() {
        let stage = rollout.turn(host).stage;
        let held = held_move(cluster, rollout, host);
        let foreseen = foreseen
            .remove(host)
            .filter(|_| held.is_none())
            .filter(|_| Stage::ENDED.contains(&stage) || cluster.is_up(host));
        // Once every host has had its turn, nothing that the scheduler expects will end a wait.
        let is_last = rollout.hosts_left() == 0;
        let is_unforeseen = foreseen.is_none() || is_last;
        let foreseen = foreseen.map(|why| match is_last {
            true => format!(
                "{why}. `tidewater rollout cancel {}` leaves it where it is",
                rollout.id()
            ),
            false => why,
        });
        if let Some(why) = foreseen
            .or(held)
            .or_else(|| trouble(cluster, rollout, host))
        {
            let earlier = cluster
                .fleet
                .rollouts
                .get(rollout.id())
                .and_then(|it| it.hindrances.get(host));
            let since = earlier
                .filter(|it| it.stage == stage)
                .map_or(cluster.now, |it| it.since);
            hindrances.insert(
                host.clone(),
                Hindrance {
                    why,
                    since,
                    is_unforeseen,
                    stage,
                },
            );
        }
    }
    Outlook {
        at: Timestamp::now(),
        forecast: next.forecast,
        hindrances,
    }
}

/// A move to or from `host` that waits for its operator. The scheduler takes every move to end by itself.
fn held_move(cluster: &Cluster, rollout: Stored, host: &HostName) -> Option<String> {
    matches!(rollout.turn(host).stage, Stage::Waiting | Stage::Draining).then_some(())?;
    cluster.catalog.on_host(host).find_map(|record| {
        let job = record.foreground_move()?;
        let maker = (job.evacuation.as_ref()).and_then(|id| cluster.catalog.intents.get(id));
        let is_held =
            job.held && !job.may_fail_over && maker.is_none_or(|it| it.hold && it.is_operators());
        (is_held && [&record.owner.host, &job.to.host].contains(&host)).then(|| {
            format!(
                "the move of {} is held. Run `tidewater move complete {}`, or abort it",
                record.name, job.id
            )
        })
    })
}

/// A backup that `host` serves, and so must stay on for. Nothing says when its program will end it.
fn open_backup(cluster: &Cluster, host: &HostName) -> Option<String> {
    let is_here = |record: &DiskRecord| {
        (record.backups.iter()).any(|it| it.exporter().is_some_and(|at| at.host == *host))
    };
    let disk = &cluster
        .catalog
        .on_host(host)
        .find(|it| !it.deleted && is_here(it))?
        .name;
    Some(format!(
        "it serves an open backup of {disk}, which must end first (`tidewater backup list {disk}` shows it)"
    ))
}

/// What holds `host` up that the scheduler knows nothing of.
fn trouble(cluster: &Cluster, rollout: Stored, host: &HostName) -> Option<String> {
    let (id, options, turn) = (rollout.id(), &rollout.entry.options, rollout.turn(host));
    let is_leaving = |record: &DiskRecord| {
        let is_replaced = (record.standby.iter())
            .any(|it| it.location.host == *host && it.replacement().is_some());
        is_replaced || (record.owner.host == *host && record.moving.is_some())
    };
    match turn.stage {
        Stage::Waiting | Stage::Draining if cluster.is_known_down(host) => Some(format!(
            "it does not report. Bring it back, or run `tidewater rollout skip {id} --host {host}`"
        )),
        Stage::Waiting => (control_plane::indispensable(cluster, Some(rollout), host))
            .filter(|_| !options.allow_controller_outage)
            .or_else(|| {
                Some(format!(
                    "a rollout cannot move {}. Move or stop that yourself",
                    power_off::immovable_guest(cluster, host, rollout.entry.safeguards.migrate)?
                ))
            })
            .or_else(|| open_backup(cluster, host)),
        Stage::Draining | Stage::Clearing if rollout.entry.state == RolloutState::Running => {
            let is_idle = !cluster.catalog.on_host(host).any(|it| is_leaving(it));
            let facts = is_idle.then(|| facts(cluster, rollout, host))?;
            // A standby is excused only once its host has a place.
            let awaits_excuses =
                || are_due(rollout, turn) && !held_back(cluster, rollout).contains(&host);
            let is_clear = facts.is_safe || (facts.is_empty && !awaits_excuses());
            let mut reasons = (!is_clear).then(|| views::describe_obstacles(cluster, host))?;
            let has =
                |it| power_off::power_off_obstacles(cluster, host).any(|(kind, _)| kind == it);
            if has(Obstacle::Server) {
                let advice = "migrate any server that has no volume in Tidewater yourself";
                reasons.push(advice.to_owned());
            } else if !has(Obstacle::UnknownServers)
                && has(Obstacle::Guest)
                && !has(Obstacle::Domain)
            {
                let advice = match rollout.entry.safeguards.migrate {
                    true => {
                        "--migrate moves a guest only with its disks, so move or disconnect those guests"
                    }
                    false => {
                        "a rollout migrates only libvirt's VMs, so move or disconnect those guests"
                    }
                };
                reasons.push(advice.to_owned());
            }
            Some(reasons.join("; "))
        }
        Stage::Ready
            if options.exec
                && turn
                    .ready_at
                    .is_some_and(|at| clock::age(at) > WORKER_TIMEOUT) =>
        {
            Some(format!(
                "no worker takes it. Run `tidewater rollout work {id} --exec CMD`"
            ))
        }
        _ => None,
    }
}
