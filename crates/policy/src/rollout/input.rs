//! Tells the scheduler how far a rollout has got.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Unbounded};

use tidewater_api::EvacuationState;
use tidewater_cluster::reading::Reader;
use tidewater_cluster::store::Group;
use tidewater_cluster::store::rollouts::{JourneyEntry, Stage, Stored};
use tidewater_cluster::{ApiResult, Cluster, clock};
use tidewater_ownership::HostName;
use tidewater_schedule::{Limits, Waves};

use super::facts::{draft, facts};
use super::puts;
use super::source::Source;
use crate::power_off::control_plane;
use crate::schedule::{Journey, Roll};

/// How many journeys are copied in one hold of the lock. It is a judgement.
const JOURNEYS_PER_HOLD: usize = 2048;
/// A host that is held up for less than this may only be syncing, and is no reason to change a plan. It is a judgement.
const HELD_UP_SECONDS_MIN: f64 = 5.0;

/// Reads in slices. A host may move on meanwhile, and that calls for another round.
pub fn gather(reader: &impl Reader, source: Source) -> ApiResult<Roll> {
    let (mut hosts, mut journeys) = (Vec::new(), journeys(reader, source)?);
    source.read_each_host(reader, |cluster, rollout, host| {
        hosts.push((host.clone(), stage(cluster, rollout, host)))
    })?;
    let mut hosts = BTreeMap::from_iter(hosts);
    source.read(reader, |cluster, rollout| {
        for (group, (intent, put)) in puts::of(cluster, rollout) {
            if let Some(journey) = journeys.get_mut(group)
                && intent.state != EvacuationState::Completed
            {
                (journey.owner_to, journey.standby_to) = (put.owner.clone(), put.standby.clone());
            }
        }
        let (options, draft) = (&rollout.entry.options, draft(cluster, rollout));
        for (host, soak) in &draft.waves().soaking {
            let seconds_left = -clock::age(soak.until).as_secs_f64();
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
    })
}

fn journeys(reader: &impl Reader, source: Source) -> ApiResult<BTreeMap<Group, Journey>> {
    let mut journeys = Vec::<(Group, Option<Journey>)>::new();
    loop {
        let before = journeys.len();
        let after = journeys
            .last()
            .map_or(Unbounded, |(group, _)| Excluded(group.clone()));
        source.read(reader, |_, rollout| {
            let slice = rollout
                .parts
                .journeys
                .range((after, Unbounded))
                .take(JOURNEYS_PER_HOLD);
            journeys.extend(slice.map(|(group, it)| (group.clone(), journey(it))));
        })?;
        if journeys.len() - before < JOURNEYS_PER_HOLD {
            let open = journeys
                .into_iter()
                .filter_map(|(group, it)| Some((group, it?)));
            return Ok(open.collect());
        }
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
