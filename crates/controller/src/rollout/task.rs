//! Runs the rollouts on the leader.
//!
//! One loop advances the turns, and another asks the scheduler. So a host that is back frees its place at once,
//! however long a search takes.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::{Mutex, Notify};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use super::inspection::Inspector;
use super::machine::Draft;
use super::{facts, standbys, steering, update};
use crate::cluster::Cluster;
use crate::controller::{Caller, Controller};
use crate::failure::ApiResult;
use crate::schedule::Scheduler;
use crate::store::{RETRY_DELAY, RegistryUpdate};

/// How often each loop runs without a cause, for timeouts, windows and estimates. It is a judgement.
const TICK: Duration = Duration::from_millis(250);
/// After each look at the state, a loop rests this many times as long. In a large fleet something changes all the
/// time, and the loops must leave the lock and the processors to others.
const REST_PER_WORK: u32 = 10;

/// What the handlers and the other tasks share with these loops.
#[derive(Debug, Default)]
pub(crate) struct Signals {
    /// Notified when reports have arrived, or a rollout has changed.
    pub news: Notify,
    /// Notified when the scheduler has something new to decide.
    pub replan: Notify,
    /// Held while a change of a rollout is decided and stored. Any two such changes would conflict.
    changing: Mutex<()>,
}

/// Carries out a request, which `command` makes of the rollout `id`.
pub(crate) async fn change(
    controller: &Controller,
    caller: &Caller,
    id: &str,
    command: impl Fn(&Cluster, &mut Draft) -> ApiResult<()>,
) -> ApiResult<()> {
    let _guard = controller.rollouts.changing.lock().await;
    let decision = |cluster: &Cluster| {
        let mut draft = super::draft(cluster, cluster.catalog.rollouts.get(id)?);
        command(cluster, &mut draft)?;
        let going_down = draft.hosts_going_down();
        let update = update::of(cluster, draft);
        Ok((
            standbys::expect_sound_owners(cluster, update, &going_down)?,
            (),
        ))
    };
    controller.decide(caller, decision).await
}

/// Stores the update that `step` decides on the leader's own authority, if it decides one.
pub(super) async fn commit(
    controller: &Controller,
    step: impl FnOnce(&Cluster) -> Option<RegistryUpdate>,
) -> ApiResult<()> {
    let _guard = controller.rollouts.changing.lock().await;
    match controller.read(step) {
        Some(update) => controller.commit_all(vec![update], "rollout").await,
        None => Ok(()),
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
        (Vec::from_iter(ids), standbys::excuses(cluster))
    });
    let mut work = began.elapsed();
    controller.commit_all(excuses, "rollout").await?;
    for id in ids {
        let step = |cluster: &Cluster| {
            let began = Instant::now();
            let stored = cluster.catalog.rollouts.get(&id).ok()?;
            let mut draft = super::draft(cluster, stored);
            draft.advance(|host| facts(cluster, stored, host));
            work += began.elapsed();
            (!draft.is_unchanged()).then(|| update::of(cluster, draft))
        };
        commit(controller, step).await?;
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
            commit(&controller, |it| {
                update::expired(it, controller.config.keep_history)
            })
            .await?;
            Ok(work)
        };
        rest(round.await).await;
        tokio::select! {
            _ = reconciled.changed(), if !ids.is_empty() => {}
            () = controller.rollouts.replan.notified() => {}
            () = sleep(TICK) => {}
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
