//! Asks the scheduler which hosts drain next and where their groups go, and stores its choices as intents.
//!
//! A rollout has at most one intent for each group. Once that has ended, the rollout adds up what it has sent, and
//! withdraws it.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Unbounded};
use std::sync::Arc;
use std::time::Duration;

use jiff::{SignedDuration, Timestamp};
use tidewater_api::{Blocked, EvacuationState, RolloutState};
use tidewater_ownership::HostName;
use tokio::time::Instant;

use super::entries::{JourneyEntry, RolloutEntry, Roster, Stage, journey_id};
use super::machine::{Draft, TURNS_PER_STEP_MAX};
use super::stored::{Parts, Stored};
use super::task::commit;
use super::{facts, update, view};
use crate::cluster::Cluster;
use crate::controller::Controller;
use crate::failure::ApiResult;
use crate::fleet::Seconds;
use crate::intents;
use crate::schedule::{self, Forecast, Journey, Limits, Role, Roll, Scheduler};
use crate::store::{Group, Intent, Producer, Put, RegistryUpdate, Versioned, Wish};
use crate::{clock, hosts};

/// How long an intent that has failed keeps its group from getting another, so that the cause can be seen and
/// may pass. It is a judgement.
const FAILURE_PAUSE: SignedDuration = SignedDuration::from_secs(2);
/// Each intent takes one of a transaction's 127 operations, and its journey another.
const INTENTS_PER_STEP_MAX: usize = 60;
/// How many journeys are copied in one hold of the lock, which takes well under a millisecond.
const JOURNEYS_PER_HOLD: usize = 2048;

/// What the leader has last worked out about a rollout.
#[derive(Debug)]
pub(crate) struct Outlook {
    pub at: Timestamp,
    /// Why the scheduler or the reconciler cannot get on with a host.
    pub blocked: BTreeMap<HostName, String>,
    pub forecast: Option<Forecast>,
    /// Since when this leader has seen each host in need of an operator.
    pub stuck_since: BTreeMap<HostName, Seconds>,
}

impl Outlook {
    fn new(blocked: BTreeMap<HostName, String>, forecast: Option<Forecast>) -> Self {
        Self {
            at: Timestamp::now(),
            blocked,
            forecast,
            stuck_since: BTreeMap::new(),
        }
    }
}

/// A rollout that is not stored, with what would become of it.
#[derive(Debug)]
pub(crate) struct Plan {
    pub entry: Versioned<RolloutEntry>,
    pub parts: Parts,
    pub outlook: Outlook,
}

pub(crate) async fn plan(
    controller: &Arc<Controller>,
    (value, roster): (RolloutEntry, Roster),
) -> Plan {
    let version = Default::default();
    let (entry, parts) = (Versioned { value, version }, Parts::new(roster.0));
    let mut roll = controller.read(|cluster| {
        roll(
            cluster,
            Stored {
                entry: &entry,
                parts: &parts,
            },
        )
    });
    roll.may_start = true;
    let next = Scheduler::default().next(controller, &Arc::new(roll)).await;
    let outlook = Outlook::new(next.blocked, next.forecast);
    Plan {
        entry,
        parts,
        outlook,
    }
}

/// The ids of the rollouts that have not ended, or still have intents for groups.
pub(super) fn in_need(cluster: &Cluster) -> Vec<String> {
    let all = cluster.catalog.rollouts.all();
    let needy = all.filter(|it| !it.entry.state.is_final() || !puts(cluster, *it).is_empty());
    needy.map(|it| it.id().to_owned()).collect()
}

/// Steers the rollout `id` once. Returns for how long it has read the state.
pub(super) async fn steer(
    controller: &Arc<Controller>,
    id: &str,
    scheduler: &mut Scheduler,
) -> ApiResult<Duration> {
    step(controller, id, tend_puts).await?;
    let began = Instant::now();
    let Some(roll) = gather(controller, id).map(Arc::new) else {
        return Ok(Duration::ZERO);
    };
    let work = began.elapsed();
    let next = scheduler.next(controller, &roll).await;
    for hosts in next.drain.chunks(TURNS_PER_STEP_MAX) {
        edit(controller, id, |_, draft| {
            hosts.iter().for_each(|host| draft.drain(host))
        })
        .await?;
    }
    for wishes in next.moves.chunks(INTENTS_PER_STEP_MAX) {
        step(controller, id, |cluster, draft| {
            // No byte may leave a host that a pause or a limit has just kept from going out.
            let is_as_planned = next
                .drain
                .iter()
                .all(|host| draft.turn(host).stage.is_out());
            (is_as_planned && draft.entry.state == RolloutState::Running)
                .then(|| order(cluster, draft, wishes))?
        })
        .await?;
    }
    let has_ended = |stage: &_| {
        matches!(
            stage,
            schedule::Stage::Done | schedule::Stage::Failed | schedule::Stage::Skipped
        )
    };
    let is_over = next.is_settled && roll.hosts.values().all(has_ended);
    edit(controller, id, |cluster, draft| {
        skip_removed(cluster, draft);
        // The scheduler must have seen each host as it is now, because one that is back may be due its VMs.
        let is_seen = |(host, stage): (&HostName, &_)| {
            matches!(stage, schedule::Stage::Done) == (draft.turn(host).stage == Stage::Done)
        };
        if is_over && roll.hosts.iter().all(is_seen) && puts(cluster, draft.stored).is_empty() {
            draft.complete();
        }
    })
    .await?;
    let began = Instant::now();
    publish(controller, id, Outlook::new(next.blocked, next.forecast));
    Ok(work + began.elapsed())
}

async fn step(
    controller: &Controller,
    id: &str,
    decide: impl FnOnce(&Cluster, Draft) -> Option<RegistryUpdate>,
) -> ApiResult<()> {
    commit(controller, |cluster| {
        decide(
            cluster,
            Draft::new(cluster.catalog.rollouts.get(id).ok()?, Timestamp::now()),
        )
    })
    .await
}

async fn edit(
    controller: &Controller,
    id: &str,
    change: impl FnOnce(&Cluster, &mut Draft),
) -> ApiResult<()> {
    step(controller, id, |cluster, mut draft| {
        change(cluster, &mut draft);
        (!draft.is_unchanged()).then(|| update::of(cluster, draft))
    })
    .await
}

fn skip_removed(cluster: &Cluster, draft: &mut Draft) {
    let removed = cluster
        .catalog
        .waivers
        .keys()
        .filter(|host| cluster.catalog.is_removed(host));
    for host in removed {
        if draft.turn(host).stage == Stage::Waiting && draft.turns.len() < TURNS_PER_STEP_MAX {
            // A host that is not the rollout's is refused.
            draft.skip(host).ok();
        }
    }
}

/// The rollout's intent for each group that has one.
fn puts<'a>(cluster: &Cluster<'a>, rollout: Stored) -> BTreeMap<&'a Group, (&'a Intent, &'a Put)> {
    let producer = Producer::Rollout(rollout.id().to_owned());
    let puts = cluster
        .catalog
        .intents
        .of_producer(&producer)
        .filter_map(|intent| match &intent.wish {
            Wish::Put(put) => Some((&put.group, (&intent.value, put))),
            _ => None,
        });
    puts.collect()
}

fn bytes_of(cluster: &Cluster, intent: &Intent) -> u64 {
    let (moved, _) = intents::bytes_sent(cluster, intent);
    moved + intents::bytes_seeded(cluster, intent).unwrap_or(0)
}

/// All that the rollout has sent.
pub(super) fn bytes_sent(cluster: &Cluster, rollout: Stored) -> u64 {
    let open = puts(cluster, rollout)
        .into_values()
        .map(|(intent, _)| bytes_of(cluster, intent));
    rollout.entry.bytes_sent + open.sum::<u64>()
}

/// Withdraws the intents that have ended or are not wanted, and pauses or resumes the others with their rollout.
fn tend_puts(cluster: &Cluster, mut draft: Draft) -> Option<RegistryUpdate> {
    let (rollout, state) = (draft.stored, draft.entry.state);
    let is_over = |intent: &Intent| match intent.state {
        _ if state.is_final() => true,
        EvacuationState::Failed => intent
            .ended_at
            .is_none_or(|at| Timestamp::now().duration_since(at).abs() > FAILURE_PAUSE),
        state => state.is_final(),
    };
    let wanted = match state {
        RolloutState::Running => EvacuationState::Running,
        _ => EvacuationState::Paused,
    };
    let all = puts(cluster, draft.stored)
        .into_values()
        .map(|(intent, _)| intent);
    let due = all.filter(|it| is_over(it) || (!it.state.is_final() && it.state != wanted));
    let due = Vec::from_iter(due.take(INTENTS_PER_STEP_MAX));
    due.first()?;
    let ended = due.iter().filter(|intent| is_over(intent));
    draft.entry.bytes_sent += ended.map(|intent| bytes_of(cluster, intent)).sum::<u64>();
    let tend = |update, intent: &Intent| {
        let mut changed = intent.clone();
        changed.state = wanted;
        match is_over(intent) {
            true => intents::withdraw(
                cluster,
                uncount_handoff(update, rollout, intent),
                &intent.id,
            ),
            false => intents::store(cluster, update, &changed),
        }
    };
    Some(due.into_iter().fold(update::of(cluster, draft), tend))
}

/// Takes the handoff that `intent` was to make off its group's journey, if the intent has failed.
fn uncount_handoff(update: RegistryUpdate, rollout: Stored, intent: &Intent) -> RegistryUpdate {
    let failed = intent
        .put()
        .filter(|put| put.owner.is_some() && intent.state == EvacuationState::Failed);
    let Some((group, journey)) =
        failed.and_then(|put| rollout.parts.journeys.get_key_value(&put.group))
    else {
        return update;
    };
    let handoffs = journey.handoffs.saturating_sub(1);
    update.put(
        &*journey_id(rollout.id(), group),
        &JourneyEntry {
            handoffs,
            ..journey.clone()
        },
    )
}

/// The update that stores `wishes`. Each joins its group's intent, or else makes one.
fn order(cluster: &Cluster, draft: Draft, wishes: &[schedule::Wish]) -> Option<RegistryUpdate> {
    let (id, open) = (draft.stored.id(), puts(cluster, draft.stored));
    let mut changed = BTreeMap::new();
    let first_rank = cluster.catalog.revision.0 * INTENTS_PER_STEP_MAX as u64;
    for (
        rank,
        schedule::Wish {
            group,
            role,
            to,
            journey,
        },
    ) in wishes.iter().enumerate()
    {
        let earlier = open.get(group).map(|(intent, _)| *intent);
        // The scheduler asks again once that has been withdrawn.
        if earlier.is_some_and(|intent| intent.state.is_final()) {
            continue;
        }
        let (intent, latest) = changed.entry(group).or_insert_with(|| {
            let put = Put {
                group: group.clone(),
                owner: None,
                standby: None,
                leaves_machine: false,
                rank: first_rank + rank as u64,
            };
            let new = || Intent::new(cluster, Wish::Put(put), Producer::Rollout(id.to_owned()));
            (earlier.cloned().unwrap_or_else(new), journey)
        });
        *latest = journey;
        match (&mut intent.wish, role) {
            (Wish::Put(put), Role::Owner) => put.owner = Some(to.clone()),
            (Wish::Put(put), Role::Standby) => put.standby = Some(to.clone()),
            _ => unreachable!("only intents for groups are looked up"),
        }
    }
    changed.first_key_value()?;
    let store = |update, (group, (intent, journey)): (_, (_, &Journey))| {
        let journey = JourneyEntry {
            home: journey.home.clone(),
            standby_home: journey.standby_home.clone(),
            handoffs: journey.handoffs,
        };
        intents::store(cluster, update, &intent).put(&*journey_id(id, group), &journey)
    };
    Some(
        changed
            .into_iter()
            .fold(update::in_sequence(cluster), store),
    )
}

/// What the scheduler needs to know of the rollout `id`, unless that has ended.
fn gather(controller: &Controller, id: &str) -> Option<Roll> {
    let mut journeys = BTreeMap::<Group, Journey>::new();
    loop {
        let after = journeys
            .keys()
            .next_back()
            .cloned()
            .map_or(Unbounded, Excluded);
        let slice = controller.read(|cluster| {
            let rest = cluster
                .catalog
                .rollouts
                .get(id)
                .ok()?
                .parts
                .journeys
                .range((after, Unbounded));
            Some(Vec::from_iter(
                rest.take(JOURNEYS_PER_HOLD)
                    .map(|(group, it)| (group.clone(), journey(it))),
            ))
        })?;
        let is_last = slice.len() < JOURNEYS_PER_HOLD;
        journeys.extend(slice);
        if is_last {
            break;
        }
    }
    controller.read(|cluster| {
        let rollout = cluster
            .catalog
            .rollouts
            .get(id)
            .ok()
            .filter(|it| !it.entry.state.is_final())?;
        for (group, (intent, put)) in puts(cluster, rollout) {
            if let Some(journey) = journeys
                .get_mut(group)
                .filter(|_| intent.state != EvacuationState::Completed)
            {
                (journey.owner_to, journey.standby_to) = (put.owner.clone(), put.standby.clone());
            }
        }
        Some(Roll {
            journeys,
            ..roll(cluster, rollout)
        })
    })
}

fn journey(entry: &JourneyEntry) -> Journey {
    Journey {
        home: entry.home.clone(),
        standby_home: entry.standby_home.clone(),
        handoffs: entry.handoffs,
        owner_to: None,
        standby_to: None,
    }
}

fn roll(cluster: &Cluster, rollout: Stored) -> Roll {
    let options = &rollout.entry.options;
    let stage = |host| {
        let turn = rollout.turn(host);
        match turn.stage {
            // Emptying a host that may not go down would only tie up its space.
            Stage::Waiting if hosts::indispensable(cluster, Some(rollout), host).is_some() => {
                schedule::Stage::Skipped
            }
            Stage::Waiting => schedule::Stage::Waiting,
            Stage::Draining | Stage::Clearing if !facts(cluster, rollout, host).is_empty => {
                schedule::Stage::Draining
            }
            Stage::Draining => schedule::Stage::Ready,
            Stage::Clearing | Stage::Ready | Stage::Down | Stage::Patched => {
                schedule::Stage::Down {
                    seconds: turn
                        .times
                        .down_at
                        .map_or(0.0, |at| clock::age(at).as_secs_f64()),
                }
            }
            Stage::Done => schedule::Stage::Done,
            Stage::Failed => schedule::Stage::Failed,
            Stage::Skipped => schedule::Stage::Skipped,
        }
    };
    Roll {
        hosts: rollout
            .parts
            .roster
            .iter()
            .map(|host| (host.clone(), stage(host)))
            .collect(),
        limits: Limits {
            max_out: options.max_out,
            max_down: options.down_max(),
            canary: options.canary,
            keep_standbys: options.keep_standbys,
            go_home: options.returns,
        },
        may_start: Draft::new(rollout, Timestamp::now()).closure().is_none(),
        quorums: cluster.fleet.control_plane.quorums(),
        reboot_seconds: patch_seconds(cluster, rollout),
        journeys: BTreeMap::new(),
    }
}

/// How long each of the rollout's hosts is expected to be down, if there is anything to go by.
fn patch_seconds(cluster: &Cluster, rollout: Stored) -> Option<f64> {
    let earlier = || {
        let measured = cluster
            .catalog
            .rollouts
            .all()
            .filter(|it| it.count(&[Stage::Done]) > 0);
        measured
            .max_by_key(|it| it.entry.started_at)?
            .mean_seconds_down()
    };
    let known = rollout
        .mean_seconds_down()
        .or(rollout.entry.options.patch_seconds);
    known.or_else(earlier)
}

/// Why `intent` does not advance, with the host that is held up by that.
fn hindrance(
    cluster: &Cluster,
    rollout: Stored,
    intent: &Intent,
    put: &Put,
) -> Option<(HostName, String)> {
    let records = || put.group.records(cluster.catalog);
    let failure = || {
        Some(Blocked {
            reason: intent.error.clone()?,
            disk: records().next()?.name.clone(),
        })
    };
    let blocked = || records().find_map(|record| intents::blockage(cluster, intent, record));
    let Blocked { disk, reason } = failure().or_else(blocked)?;
    let sources = records()
        .flat_map(|record| record.hosts())
        .filter(|it| rollout.turn(it).stage.is_out());
    let host = sources.chain(&put.owner).chain(&put.standby).next()?;
    Some((host.clone(), format!("{disk} cannot move: {reason}")))
}

/// Adds what blocks the rollout's intents to `outlook`, and makes that the one that is shown.
fn publish(controller: &Controller, id: &str, mut outlook: Outlook) {
    controller.read(|cluster| {
        let rollout = cluster.catalog.rollouts.get(id).ok()?;
        let intents = puts(cluster, rollout).into_values();
        outlook
            .blocked
            .extend(intents.filter_map(|(intent, put)| hindrance(cluster, rollout, intent, put)));
        let earlier = cluster.fleet.rollouts.get(id);
        let since = |host: &HostName| earlier.and_then(|it| it.stuck_since.get(host).copied());
        let stuck = view::stuck_hosts(cluster, rollout, &outlook).into_keys();
        outlook.stuck_since = stuck
            .map(|host| (host.clone(), since(&host).unwrap_or(cluster.now)))
            .collect();
        Some(())
    });
    let state = &mut *controller.state.write();
    state.fleet.rollouts.insert(id.to_owned(), outlook);
    let is_unfinished = |id: &str| {
        state
            .catalog
            .rollouts
            .get(id)
            .is_ok_and(|it| !it.entry.state.is_final())
    };
    state.fleet.rollouts.retain(|id, _| is_unfinished(id));
}
