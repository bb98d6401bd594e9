//! The leader's loops that carry out the decisions of [`tidewater_policy::rollout`].
//!
//! One loop advances the hosts' turns, with the new evidence that `inspection` gathers. The other is `steering`, which asks the
//! `scheduler` what to do next. That has a `search` for a better strategy run meanwhile, and learns `speeds` and its `pace`.

mod inspection;
mod pace;
mod scheduler;
mod search;
mod speeds;
mod steering;
mod workers;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tidewater_cluster::store::RegistryUpdate;
use tidewater_cluster::{ApiResult, Cluster};
use tidewater_policy::rollout::{self, Draft, TURNS_PER_STEP_MAX, facts, update};
use tokio::sync::MutexGuard;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use self::inspection::Inspector;
pub(crate) use self::inspection::inspect_if_failed;
use self::scheduler::Scheduler;
pub(crate) use self::steering::dry_run;
pub(crate) use self::workers::{Request, change_turn};
use crate::controller::{Caller, Controller};
use crate::store::RETRY_DELAY;

/// How often each loop runs without a cause, for timeouts, windows and estimates. It is a judgement.
const TICK: Duration = Duration::from_millis(250);
/// The same while a scheduler is in haste. It is about the time that a report takes.
const HASTY_TICK: Duration = Duration::from_millis(20);
/// After each look at the state, a loop rests this many times as long. In a large fleet something changes all the
/// time, and the loops must leave the processors to others.
const REST_PER_WORK: u32 = 10;

/// Bounds a turn whose steps keep conflicting. It is enough to withdraw 6,000 intents.
const STEPS_PER_TURN_MAX: usize = 100;

/// Carries out a request, which `command` makes of the rollout `id`.
pub(crate) async fn change(
    controller: &Controller,
    caller: &Caller,
    id: &str,
    command: impl Fn(&Cluster, &mut Draft) -> ApiResult<()>,
) -> ApiResult<()> {
    let decision = |cluster: &Cluster| {
        let mut draft = rollout::draft(cluster, cluster.catalog.rollouts.get(id)?);
        command(cluster, &mut draft)?;
        let going_down = draft.hosts_going_down();
        let update = update::of(cluster, draft);
        Ok((
            rollout::expect_sound_owners(cluster, update, &going_down)?,
            (),
        ))
    };
    (controller.decide_in(Some(&controller.rollouts.changing), caller, decision)).await
}

/// The right to change rollouts on the leader's own authority. A round keeps it for all its steps, so that it queues only
/// once behind the requests of hundreds of workers.
pub(super) struct Turn<'a> {
    controller: &'a Controller,
    _place: MutexGuard<'a, ()>,
}

impl<'a> Turn<'a> {
    pub(super) async fn take(controller: &'a Controller) -> Self {
        let _place = controller.rollouts.changing.lock().await;
        Self { controller, _place }
    }

    /// Stores the update that `step` decides, and returns whether it has decided one.
    pub(super) async fn commit(
        &self,
        step: impl FnOnce(&Cluster) -> Option<RegistryUpdate>,
    ) -> ApiResult<bool> {
        let updates = Vec::from_iter(self.controller.scan(step));
        let is_due = !updates.is_empty();
        if is_due {
            self.controller.commit_all(updates, "rollout").await?;
        }
        Ok(is_due)
    }
}

/// Runs for as long as this controller leads. The loops have tasks of their own, so that they never delay a failover.
pub(crate) async fn run(controller: &Arc<Controller>) {
    let mut loops = JoinSet::new();
    loops.spawn(keep_advancing(Arc::clone(controller)));
    loops.spawn(keep_steering(Arc::clone(controller)));
    loops.join_all().await;
}

async fn keep_advancing(controller: Arc<Controller>) {
    let mut inspector = Inspector::default();
    loop {
        let work = advance(&controller).await;
        inspector.tend(&controller);
        rest(work).await;
        timeout(TICK, controller.rollouts.news.notified())
            .await
            .ok();
    }
}

/// Advances every turn that can be, and returns how long it took to decide that.
async fn advance(controller: &Controller) -> ApiResult<Duration> {
    let began = Instant::now();
    let (ids, excuses) = controller.read(|cluster| {
        let ids = cluster
            .catalog
            .rollouts
            .active()
            .map(|it| it.id().to_owned());
        (Vec::from_iter(ids), rollout::excuses(cluster))
    });
    let mut work = began.elapsed();
    controller.commit_all(excuses, "rollout").await?;
    for id in ids {
        let turn = Turn::take(controller).await;
        // A step changes only so many turns.
        for _ in 0..STEPS_PER_TURN_MAX {
            let mut is_full = false;
            let step = |cluster: &Cluster| {
                let began = Instant::now();
                let stored = cluster.catalog.rollouts.get(&id).ok()?;
                let mut draft = rollout::draft(cluster, stored);
                draft.advance(|host| facts(cluster, stored, host));
                work += began.elapsed();
                is_full = draft.turns.len() >= TURNS_PER_STEP_MAX;
                (!draft.is_unchanged()).then(|| update::of(cluster, draft))
            };
            turn.commit(step).await?;
            if !is_full {
                break;
            }
        }
    }
    Ok(work)
}

async fn keep_steering(controller: Arc<Controller>) {
    let mut schedulers = BTreeMap::<String, Scheduler>::new();
    let mut reconciled = controller.reconciled.subscribe();
    loop {
        let ids = controller.read(steering::in_need);
        schedulers.retain(|id, _| ids.contains(id));
        let round = async {
            let mut work = Duration::ZERO;
            for id in &ids {
                work += steering::steer(&controller, id, schedulers.entry(id.clone()).or_default())
                    .await?;
            }
            let expired = |it: &Cluster| update::expired(it, controller.config.keep_history);
            if controller.read(expired).is_some() {
                Turn::take(&controller).await.commit(expired).await?;
            }
            Ok(work)
        };
        rest(round.await).await;
        let is_in_haste = schedulers.values().any(Scheduler::is_in_haste);
        tokio::select! {
            _ = reconciled.changed(), if !ids.is_empty() => {}
            () = controller.rollouts.replan.notified() => {}
            () = sleep(if is_in_haste { HASTY_TICK } else { TICK }) => {}
        }
    }
}

async fn rest(work: ApiResult<Duration>) {
    match work {
        Ok(work) => sleep((work * REST_PER_WORK).min(TICK)).await,
        Err(error) => {
            tracing::warn!(%error, "cannot go on with the rollouts");
            sleep(RETRY_DELAY).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::store::Store;
    use jiff::Timestamp;
    use tidewater_api::RolloutOptions;
    use tidewater_cluster::store::Catalog;
    use tidewater_cluster::store::rollouts::{RolloutEntry, Roster};
    use tidewater_policy::rollout::ROSTER_BYTES_MAX;

    #[tokio::test]
    async fn the_largest_roster_is_stored_in_one_transaction_and_read_back() {
        const HOSTS: usize = ROSTER_BYTES_MAX / 66;
        const { assert!(HOSTS > 15_000) };
        let directory = tempfile::tempdir().unwrap();
        let registry = tidewater_registry::open(directory.path().to_str().unwrap(), None);
        let store = Store {
            registry: registry.await.unwrap(),
        };
        let roster = Roster(
            (0..HOSTS)
                .map(|number| format!("h{number:062}").parse().unwrap())
                .collect(),
        );
        let entry = RolloutEntry::new(
            "r".into(),
            RolloutOptions::default(),
            "anyone",
            Timestamp::now(),
        );
        let update = RegistryUpdate::new(None).put("r", &entry).put("r", &roster);
        store.commit(update, "test").await.unwrap();

        let mut catalog = Catalog::default();
        for entry in store.registry.list("").await.unwrap().entries {
            catalog.apply(&entry.key, Some(&entry.value), entry.version);
        }
        assert_eq!(catalog.rollouts.get("r").unwrap().hosts_left(), HOSTS);
    }
}
