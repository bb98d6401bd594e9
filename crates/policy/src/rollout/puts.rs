//! The intents with which a rollout puts groups of disks where the scheduler wants them.
//!
//! A rollout has at most one for each group. Once that has ended, the rollout adds up what it has sent, and
//! withdraws it.

use std::collections::BTreeMap;

use jiff::{SignedDuration, Timestamp};
use tidewater_api::{Blocked, EvacuationState, RolloutState};
use tidewater_cluster::Cluster;
use tidewater_cluster::store::rollouts::{JourneyEntry, Stored, journey_id};
use tidewater_cluster::store::{Group, Intent, Producer, Put, RegistryUpdate, Wish};
use tidewater_ownership::{DiskRecord, HostName};

use super::machine::Draft;
use super::update;
use crate::intents;
use crate::schedule::{self, Journey, Role};

/// How long an intent that has failed keeps its group from getting another, so that the cause can be seen and
/// may pass. It is a judgement.
const FAILURE_PAUSE: SignedDuration = SignedDuration::from_secs(2);
/// Each intent takes one of a transaction's 127 operations, and its journey another.
pub const INTENTS_PER_STEP_MAX: usize = 60;

/// The rollout's intent for each group that has one.
pub fn of<'a>(
    cluster: &Cluster<'a>,
    rollout: Stored,
) -> BTreeMap<&'a Group, (&'a Intent, &'a Put)> {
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
    let open = of(cluster, rollout)
        .into_values()
        .map(|(intent, _)| bytes_of(cluster, intent));
    rollout.entry.bytes_sent + open.sum::<u64>()
}

/// Withdraws the intents that have ended or are not wanted, and pauses or resumes the others with their rollout.
pub fn tend(cluster: &Cluster, mut draft: Draft) -> Option<RegistryUpdate> {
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
    let all = of(cluster, draft.stored)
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

/// The rollout's intent for `put`.
pub(super) fn new_intent(cluster: &Cluster, rollout: Stored, put: Put) -> Intent {
    let producer = Producer::Rollout(rollout.id().to_owned());
    Intent {
        hold: rollout.entry.safeguards.migrate,
        ..intents::new_intent(cluster, Wish::Put(put), producer)
    }
}

/// The update that stores `wishes`. Each joins its group's intent, or else makes one.
pub fn order(cluster: &Cluster, draft: Draft, wishes: &[schedule::Wish]) -> Option<RegistryUpdate> {
    let (id, open) = (draft.stored.id(), of(cluster, draft.stored));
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
                disks: Default::default(),
                may_go_elsewhere: false,
                leaves_machine: false,
                rank: first_rank + rank as u64,
            };
            let new = || new_intent(cluster, draft.stored, put);
            (earlier.cloned().unwrap_or_else(new), journey)
        });
        *latest = journey;
        match (&mut intent.wish, role) {
            (Wish::Put(put), Role::Owner) => put.owner = Some(to.clone()),
            (Wish::Put(put), Role::Standby) => put.standby = Some(to.clone()),
            _ => unreachable!("only intents for groups are looked up"),
        }
        crate::intents::date_after_evacuations(intent, cluster);
    }
    changed.first_key_value()?;
    let store = |update, (group, (intent, journey)): (_, (_, &Journey))| {
        let journey = JourneyEntry {
            home: journey.home.clone(),
            standby_home: journey.standby_home.clone(),
            handoffs: journey.handoffs,
            disks: super::strays::note(cluster, draft.stored, group),
            is_over: false,
        };
        intents::store(cluster, update, &intent).put(&*journey_id(id, group), &journey)
    };
    Some(
        changed
            .into_iter()
            .fold(update::in_sequence(cluster), store),
    )
}

/// Whether `intent` takes this disk from its home, for a rollout that will bring it back. Its next owner then keeps
/// a record of changes.
pub(crate) fn is_round_trip(cluster: &Cluster, intent: &Intent, record: &DiskRecord) -> bool {
    let (Producer::Rollout(id), Some(put)) = (&intent.producer, intent.put()) else {
        return false;
    };
    let will_return = |rollout: Stored| {
        let journey = rollout.parts.journeys.get(&put.group);
        rollout.entry.options.returns && journey.is_some_and(|it| it.home == record.owner.host)
    };
    cluster.catalog.rollouts.get(id).is_ok_and(will_return)
}

/// Whether the intents are paused, or are gone together with their moves, if the rollout's state asks for that.
pub(super) fn have_obeyed(cluster: &Cluster, rollout: Stored) -> bool {
    let is_withdrawn = |id: &String| cluster.catalog.intents.get(id).is_none();
    let mut makers = cluster
        .moves_under_way()
        .filter_map(|(_, job)| job.evacuation.as_ref());
    tend(cluster, Draft::new(rollout, Timestamp::now())).is_none() && !makers.any(is_withdrawn)
}

/// Each host that waits for an intent which does not advance, with the reason.
pub(super) fn hindrances(cluster: &Cluster, rollout: Stored) -> Vec<(HostName, String)> {
    let intents = of(cluster, rollout).into_values();
    intents
        .filter_map(|(intent, put)| hindrance(cluster, rollout, intent, put))
        .collect()
}

fn hindrance(
    cluster: &Cluster,
    rollout: Stored,
    intent: &Intent,
    put: &Put,
) -> Option<(HostName, String)> {
    let records = || put.group.records(cluster.catalog);
    let failure = || {
        let silent = put
            .owner
            .iter()
            .chain(&put.standby)
            .find(|to| cluster.is_known_down(to));
        Some(Blocked {
            reason: intent
                .error
                .clone()
                .or(silent.map(|to| format!("{to} does not report")))?,
            disk: records().next()?.name.clone(),
        })
    };
    let blocked = || records().find_map(|record| intents::blockage(cluster, intent, record));
    let unmigrated = || {
        super::migrations::is_due(cluster, intent, put).then_some(())?;
        Some(Blocked {
            disk: records().next()?.name.clone(),
            reason: format!(
                "its VM has yet to be migrated. If no command runs, run `tidewater rollout work {} --migrate CMD`",
                rollout.id()
            ),
        })
    };
    let Blocked { disk, reason } = failure().or_else(blocked).or_else(unmigrated)?;
    let sources = records()
        .flat_map(|record| record.hosts())
        .filter(|it| rollout.turn(it).stage.is_out());
    let homes = put.disks.values().flat_map(|home| home.hosts());
    let homes = homes.filter(|it| rollout.parts.roster.contains(*it));
    let host = sources
        .chain(&put.owner)
        .chain(&put.standby)
        .chain(homes)
        .next()?;
    Some((host.clone(), format!("{disk} cannot move: {reason}")))
}
