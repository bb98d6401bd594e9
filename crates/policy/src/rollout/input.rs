//! Tells the scheduler how far a rollout has got.

use std::collections::BTreeMap;

use jiff::Timestamp;
use tidewater_api::EvacuationState;
use tidewater_cluster::store::rollouts::{JourneyEntry, Stage, Stored};
use tidewater_cluster::{Cluster, clock};
use tidewater_ownership::HostName;
use tidewater_schedule::{Limits, Waves};

use super::facts::{draft, facts};
use super::puts;
use crate::power_off::control_plane;
use crate::schedule::{Journey, Roll};

/// A host that is held up for less than this may only be syncing, and is no reason to change a plan. It is a judgement.
const HELD_UP_SECONDS_MIN: f64 = 5.0;

pub fn gather(cluster: &Cluster, rollout: Stored) -> Roll {
    let hosts = rollout.parts.roster.iter();
    let mut hosts = BTreeMap::from_iter(hosts.map(|it| (it.clone(), stage(cluster, rollout, it))));
    let journeys = rollout.parts.journeys.iter();
    let mut journeys =
        BTreeMap::from_iter(journeys.filter_map(|(group, it)| Some((group.clone(), journey(it)?))));
    for (group, (intent, put)) in puts::of(cluster, rollout) {
        if let Some(journey) = journeys.get_mut(group)
            && intent.state != EvacuationState::Completed
        {
            (journey.owner_to, journey.standby_to) = (put.owner.clone(), put.standby.clone());
        }
    }
    let (options, draft) = (&rollout.entry.options, draft(cluster, rollout));
    let now = Timestamp::now();
    for (host, soak) in &draft.waves().soaking {
        let seconds_left = soak.until.duration_since(now).as_secs_f64();
        hosts.insert(
            host.clone(),
            tidewater_schedule::Stage::Soaking { seconds_left },
        );
    }
    Roll {
        hosts,
        journeys,
        limits: Limits {
            max_out: options.max_out,
            max_down: options.down_max(),
            max_out_per_rack: rollout.entry.safeguards.max_out_per_rack,
            keep_standbys: options.keep_standbys,
            go_home: options.returns,
        },
        waves: Waves {
            ends: draft.waves().ends.clone(),
            soak_seconds: draft.soak().as_secs_f64(),
        },
        may_start: draft.closure().is_none(),
        quorums: cluster.fleet.control_plane.quorums(),
        reboot_seconds: patch_seconds(cluster, rollout),
        seconds_down: rollout
            .seconds_down()
            .map(|(host, it)| (host.clone(), it))
            .collect(),
        seconds_held_up: seconds_held_up(cluster, rollout),
    }
}

fn journey(entry: &JourneyEntry) -> Option<Journey> {
    (!entry.is_over).then(|| Journey {
        home: entry.home.clone(),
        standby_home: entry.standby_home.clone(),
        handoffs: entry.handoffs,
        owner_to: None,
        standby_to: None,
    })
}

pub fn stage(cluster: &Cluster, rollout: Stored, host: &HostName) -> tidewater_schedule::Stage {
    let turn = rollout.turn(host);
    match turn.stage {
        // Emptying a host that may not go down would only tie up its space.
        Stage::Waiting
            if control_plane::indispensable(cluster, Some(rollout), host).is_some()
                || control_plane::must_let_another_go(cluster, rollout, host) =>
        {
            tidewater_schedule::Stage::Skipped
        }
        Stage::Waiting => tidewater_schedule::Stage::Waiting,
        Stage::Draining | Stage::Clearing if !facts(cluster, rollout, host).is_empty => {
            tidewater_schedule::Stage::Draining
        }
        Stage::Draining => tidewater_schedule::Stage::Ready,
        Stage::Clearing | Stage::Ready | Stage::Down | Stage::Patched => {
            tidewater_schedule::Stage::Down {
                seconds: (turn.times.down_at.or(turn.ready_at))
                    .map_or(0.0, |at| clock::age(at).as_secs_f64()),
            }
        }
        Stage::Done => tidewater_schedule::Stage::Done,
        Stage::Failed | Stage::Skipped => match is_given_up(cluster, rollout, host) {
            true => tidewater_schedule::Stage::Failed,
            false => tidewater_schedule::Stage::Skipped,
        },
    }
}

/// Whether nothing is to return to `host`, because it has failed, or was skipped and is not back in use.
pub(super) fn is_given_up(cluster: &Cluster, rollout: Stored, host: &HostName) -> bool {
    match rollout.turn(host).stage {
        Stage::Failed => true,
        Stage::Skipped => cluster.is_closed(host) || cluster.is_known_down(host),
        _ => false,
    }
}

/// How long each of the rollout's hosts is expected to be down, if there is anything to go by.
fn patch_seconds(cluster: &Cluster, rollout: Stored) -> Option<f64> {
    rollout.entry.options.patch_seconds.or_else(|| {
        let others = cluster
            .catalog
            .rollouts
            .all()
            .filter(|it| it.id() != rollout.id());
        let measured = others.filter(|it| it.seconds_down().next().is_some());
        let latest = measured.max_by_key(|it| it.entry.started_at)?;
        let sum: f64 = latest.seconds_down().map(|(_, seconds)| seconds).sum();
        Some(sum / latest.seconds_down().count() as f64)
    })
}

fn seconds_held_up(cluster: &Cluster, rollout: Stored) -> BTreeMap<HostName, f64> {
    let outlook = cluster.fleet.rollouts.get(rollout.id());
    let held = rollout.hosts_in(Stage::OUT).filter_map(|host| {
        let hindrance = outlook?.hindrance(cluster, rollout, host)?;
        let seconds = cluster.now - hindrance.since;
        (hindrance.is_unforeseen && seconds >= HELD_UP_SECONDS_MIN).then(|| (host.clone(), seconds))
    });
    held.collect()
}
