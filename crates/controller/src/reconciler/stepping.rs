//! The leader's loop that works the agenda off, and commits the steps that it finds.

use std::sync::Arc;
use std::time::Duration;

use tidewater_cluster::fleet::{Fleet, Unprotected};
use tidewater_cluster::store::{Group, RegistryUpdate};
use tidewater_cluster::turns::ITEMS_PER_TURN;
use tidewater_cluster::{ApiError, ApiResult, Cluster};
use tidewater_policy::reconciler::Subject;
use tidewater_policy::reconciler::step::{Note, step};
use tidewater_registry::Revision;
use tokio::sync::{Mutex, MutexGuard};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use super::sweep::Sweep;
use crate::agenda::Term;
use crate::controller::Controller;
use crate::live_state::lengthy;

/// About how long a small pass waits for the registry, which is no reason to rest. The value is a judgement.
const COMMIT_TIME: Duration = Duration::from_millis(10);
/// Bounds the rest after work that was long only because the process was paused.
const REST_MAX: Duration = Duration::from_millis(100);
/// How many disks a new leader looks at before it has any report. Each other one is woken by its hosts' first
/// reports, or by their silence.
const FIRST_DISKS_MAX: usize = 16 * ITEMS_PER_TURN;

/// In a large fleet, the parts of a round that have not begun after this long are left to the next. No move is admitted
/// meanwhile, and links would run dry. It is a judgement.
const ROUND_TIME_MAX: Duration = Duration::from_secs(1);

/// What one pass has decided.
#[derive(Default)]
struct Pass {
    updates: Vec<RegistryUpdate>,
    /// The subjects that those updates are for.
    changing: Vec<Subject>,
    notes: Vec<Note>,
}

/// Runs for as long as this controller leads.
pub(crate) async fn run(controller: &Controller) {
    let mut sweep = Sweep::new();
    loop {
        let (began, sweeps) = (Instant::now(), sweep.is_due());
        if let Err(error) = take_steps_in_turn(controller).await {
            tracing::warn!(%error, "cannot reconcile");
        }
        if sweeps {
            sweep.advance(controller).await;
        }
        rest(began).await;
        controller.agenda.until_due().await;
    }
}

/// What a pass has found.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Steps {
    None,
    Taken,
    /// Some take room, and are left until the caller has its turn.
    Deferred,
}

/// Few steps take room, and only a pass that has one waits for the planner.
async fn take_steps_in_turn(controller: &Controller) -> ApiResult<()> {
    if take_steps(controller, None).await? == Steps::Deferred {
        take_steps(controller, Some(&controller.planning.lock().await)).await?;
    }
    Ok(())
}

/// Looks at everything that is due, and commits its next steps.
pub(crate) async fn take_steps(
    controller: &Controller,
    turn: Option<&MutexGuard<'_, ()>>,
) -> ApiResult<Steps> {
    let agenda = &controller.agenda;
    let mut term = agenda.pass.lock().await;
    controller.notice_pause();
    let as_of = controller.read(|cluster| {
        let now = Term::of(cluster.fleet);
        let former = term.replace(now);
        if former != Some(now) {
            let has_reports = former.is_some_and(|it| it.clock == now.clock);
            let disks_max = if has_reports {
                usize::MAX
            } else {
                FIRST_DISKS_MAX
            };
            agenda.wake(everything(cluster, disks_max));
        }
        cluster.catalog.revision
    });
    let Some(mut pass) = decide(controller) else {
        return Ok(Steps::None);
    };
    if !pass.notes.is_empty() {
        take_notes(&mut controller.state.write().fleet, pass.notes);
    }
    controller.reconciled.send_replace(());
    let must_wait = |update: &RegistryUpdate| update.takes_room() && turn.is_none();
    let steps = match pass.updates.iter().any(must_wait) {
        true => Steps::Deferred,
        false if pass.updates.is_empty() => Steps::None,
        false => Steps::Taken,
    };
    pass.updates.retain(|update| !must_wait(update));
    let has_conflict = commit(controller, as_of, pass.updates, &mut std::iter::empty()).await?;
    if has_conflict || steps == Steps::Deferred {
        agenda.wake(pass.changing);
    }
    Ok(steps)
}

/// Commits `updates`, and each part of `more` as soon as it has been made. All were decided from the revision `as_of`.
/// Returns whether any must be decided again, because it was left out or has conflicted with a change that the catalog then has.
pub(super) async fn commit(
    controller: &Controller,
    as_of: Revision,
    updates: Vec<RegistryUpdate>,
    more: &mut (dyn ExactSizeIterator<Item = Vec<RegistryUpdate>> + Send),
) -> ApiResult<bool> {
    if updates.is_empty() && more.len() == 0 {
        return Ok(false);
    }
    // This fails if the store has gone back, where it might accept what the lost one would have refused.
    controller.catch_up().await?;
    // The first part has whatever is urgent. The others take turns, so that no read queues behind them all.
    let (mut commits, turn) = (JoinSet::new(), Arc::new(Mutex::new(())));
    let store = controller.store.clone();
    let deadline = (controller.is_fleet_large()).then(|| Instant::now() + ROUND_TIME_MAX);
    commits.spawn(async move { Some(store.commit_all(updates, "controller").await) });
    for part in more {
        let (store, turn) = (controller.store.clone(), Arc::clone(&turn));
        commits.spawn(async move {
            let _turn = turn.lock().await;
            deadline
                .is_none_or(|it| Instant::now() < it)
                .then_some(())?;
            Some(store.commit_gently(part, "controller").await)
        });
    }
    let (mut latest, mut conflicts) = (Revision::default(), 0);
    let mut is_partial = false;
    while let Some(stored) = commits.join_next().await {
        let stored = stored.map_err(ApiError::unavailable)?.transpose()?;
        is_partial |= stored.is_none();
        let stored = stored.unwrap_or_default();
        (latest, conflicts) = (latest.max(stored.latest), conflicts + stored.conflicts);
    }
    match conflicts {
        0 => controller.reach(latest).await.map(|()| is_partial),
        _ => controller
            .catch_up()
            .await
            .map(|()| is_partial || *controller.cached_revision.borrow() > Some(as_of)),
    }
}

/// Rests for as long as the work has taken that `began` then, so that a large fleet's changes
/// are handled in batches. A small fleet's next step follows at once.
pub(super) async fn rest(began: Instant) {
    if let Some(work) = began.elapsed().checked_sub(COMMIT_TIME) {
        sleep(work.min(REST_MAX)).await;
    }
}

/// Takes the due subjects off the agenda, and puts back those that are not at rest. Nothing is awaited in between,
/// so none is lost if the caller is dropped.
fn decide(controller: &Controller) -> Option<Pass> {
    let agenda = &controller.agenda;
    let mut due = agenda.take(Instant::now());
    let mut pass = due.first().map(|_| Pass::default())?;
    let view = controller.state.view();
    lengthy(due.len(), || {
        let cluster = &view.current();
        while let Some(subject) = due.pop_first() {
            let next = step(cluster, &subject);
            (pass.changing).extend(next.updates.first().map(|_| subject.clone()));
            if let Some(seconds) = next.seconds_until_due() {
                agenda.wake_after(subject, Instant::now() + Duration::from_secs_f64(seconds));
            }
            pass.updates.extend(next.updates);
            pass.notes.extend(next.notes);
            due.extend(next.affected);
        }
    });
    Some(pass)
}

fn everything(cluster: &Cluster, disks_max: usize) -> Vec<Subject> {
    let catalog = cluster.catalog;
    let hosts = catalog.hosts.keys().chain(catalog.waivers.keys());
    let machines = catalog.machines.busy().map(|(vm, _)| Group::Vm(vm.clone()));
    let groups = catalog
        .disks
        .values()
        .take(disks_max)
        .map(|it| Group::of(it))
        .chain(machines);
    let intents = catalog
        .intents
        .all()
        .map(|it| Subject::Intent(it.id.clone()));
    (hosts.cloned().map(Subject::Host))
        .chain(groups.map(Subject::Group))
        .chain(intents)
        .collect()
}

fn take_notes(fleet: &mut Fleet, notes: Vec<Note>) {
    for note in notes {
        match note {
            Note::CreationFailed(disk, reason) => fleet.note_creation_failure(disk, reason),
            Note::SeededFor(copy, intent) => drop(fleet.seeded_for.insert(copy, intent)),
            Note::Unprotected(disk) => {
                let (since, obstacle) = (fleet.now(), None);
                fleet
                    .unprotected
                    .insert(disk, Unprotected { since, obstacle });
            }
            Note::Protected(disk) => drop(fleet.unprotected.remove(&disk)),
        }
    }
}
