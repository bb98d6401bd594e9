//! The leader's main loop. Each round looks at the cluster, decides, and commits.
//!
//! A round ends what is finished or cannot go on (`reconcile`), and asks the planner for the next
//! steps of the evacuations. Between rounds, the loop records events and updates the racks' grants.

use std::collections::HashMap;
use std::time::Duration;

use tidewater_ownership::{Change, DiskId, HostName, Move};
use tidewater_registry::Revision;
use tokio::time::{Instant, sleep};

use super::planner_input::PlannerInput;
use super::reconcile;
use crate::changes::{destination_on, make_way_for, new_copy_on, new_move};
use crate::cluster::Cluster;
use crate::controller::Controller;
use crate::failure::{ApiError, ApiResult};
use crate::fleet::{FRESH_SECONDS, Steering};
use crate::intents::Forecast;
use crate::monitoring::events;
use crate::moves::{self, comparison};
use crate::planner::{self, Decision, Machine, Plan, Sites, Step};
use crate::store::{EvacuationEntry, RegistryUpdate};
use crate::vms::{MachineInput, start_migration};
use crate::{disks, reconciler, standbys};

/// The longest wait for a reason to plan, after which a round runs anyway and notices timeouts. The
/// value is a judgement, and was not measured.
const ROUND_INTERVAL_MAX: Duration = Duration::from_millis(250);
/// The shortest time between two rounds. A round's input took 5 ms of the lock with 40,000 disks
/// (`journal/scale.md`), so rounds must not run back to back.
const ROUND_INTERVAL_MIN: Duration = Duration::from_millis(25);
/// Grants are updated at once if any has changed by a third, and after this interval if any has
/// changed by a tenth. Smaller changes are not worth new orders. These values are judgements.
const REGRANT_INTERVAL: Duration = Duration::from_secs(1);

/// Runs for as long as this controller leads.
pub(crate) async fn run(controller: &Controller) {
    let mut granted_at = Instant::now();
    loop {
        if let Err(error) = plan_once(controller).await {
            tracing::warn!(%error, "cannot plan");
        }
        events::announce_moves(controller);
        update_grants(controller, &mut granted_at);
        sleep(ROUND_INTERVAL_MIN).await;
        tokio::select! {
            () = controller.replan.notified() => {}
            () = sleep(ROUND_INTERVAL_MAX) => {}
        }
    }
}

/// Runs one round. HTTP handlers also call this, so that their response shows the first decisions.
pub(crate) async fn plan_once(controller: &Controller) -> ApiResult<()> {
    let _guard = controller.planning.lock().await;
    controller.catch_up().await?;
    controller.state.write().fleet.notice_pause();
    let failed_creations = controller.read(reconcile::failed_creations);
    for (disk, reason) in &failed_creations {
        controller
            .state
            .write()
            .fleet
            .note_creation_failure(*disk, reason.clone());
    }
    let mut updates = controller.read(|cluster| reconcile::reconcile(cluster, &failed_creations));

    let mut waiting = HashMap::new();
    let mut waiting_machines = HashMap::new();
    let mut blocked = HashMap::new();
    let mut steering = HashMap::new();
    if let Some((as_of, input)) = planner_input_if_due(controller) {
        // The planner runs outside the lock, because a guest's handoff may be waiting for the lock.
        let mut plan = planner::plan(input.sites, input.disks);
        let (migrations, waits) = migrate_machines(controller, as_of, &mut plan, input.machines);
        updates.extend(migrations);
        waiting_machines = waits;
        waiting.extend(
            plan.waiting
                .iter()
                .map(|(disk, wait)| (*disk, wait.to_string())),
        );
        let obstacles = plan.waiting.iter().filter(|(_, wait)| wait.is_obstacle());
        blocked.extend(obstacles.map(|(disk, wait)| (*disk, wait.to_string())));
        steering = input.orders;
        for together in &plan.decisions {
            let update = controller.read(|cluster| {
                together
                    .iter()
                    .try_fold(cluster.new_update(), |update, decision| {
                        let steering = steering.get(&decision.disk);
                        carry_out(cluster, as_of, update, decision, steering)
                    })
            });
            match update {
                Ok(update) => updates.push(update),
                Err(why) => waiting.extend(
                    together
                        .iter()
                        .map(|decision| (decision.disk, why.to_string())),
                ),
            }
        }
    }
    note_obstacles(controller, blocked);
    note_returning_standbys(controller, &steering);
    // The former reasons are freed outside the lock.
    {
        let fleet = &mut controller.state.write().fleet;
        std::mem::swap(&mut fleet.waiting, &mut waiting);
        std::mem::swap(&mut fleet.waiting_machines, &mut waiting_machines);
        std::mem::swap(&mut fleet.steering, &mut steering);
    }
    drop((waiting, waiting_machines, steering));
    controller.commit_all(updates, "controller").await
}

/// Remembers which disks the planner has found `blocked`, and which replacements do not advance.
fn note_obstacles(controller: &Controller, mut blocked: HashMap<DiskId, String>) {
    let mut replacements = Vec::new();
    controller.read(|cluster| {
        for record in cluster.catalog.records(&cluster.catalog.index.rehoming) {
            if let Some(reason) = standbys::replacement_obstacle(cluster, record) {
                blocked.entry(record.id).or_insert(reason);
            }
            replacements.extend(record.standby_locations().nth(1).map(|at| {
                // Silence is the replacement's fault only if the owner is in a state to send.
                let is_failing =
                    cluster.is_serving(record) && standbys::is_out_of_service(cluster, record, at);
                (record.id, at.clone(), is_failing)
            }));
        }
    });
    let fleet = &mut controller.state.write().fleet;
    let now = fleet.now();
    blocked.extend(fleet.obstacles.failed_comparisons.clone());
    fleet.obstacles.note(now, blocked, replacements);
}

/// Remembers for which return each replacement is being seeded. See [`comparison::is_needed`].
fn note_returning_standbys(controller: &Controller, steering: &HashMap<DiskId, Steering>) {
    if steering.values().all(|it| it.returning.is_none()) {
        return;
    }
    let state = &mut *controller.state.write();
    for record in state.catalog.records(&state.catalog.index.rehoming) {
        let its_return = steering.get(&record.id).and_then(|it| it.returning.clone());
        let replacement = record.standby_locations().nth(1).map(|at| at.copy);
        let seeding = replacement.filter(|_| record.background_replacement().is_none());
        state.fleet.seeded_for.extend(seeding.zip(its_return));
    }
}

/// Plans the migrations that follow from `plan`. Returns the updates that order them, and why each other
/// machine waits. A machine or an evacuation that has changed since `as_of` is left to the next round.
fn migrate_machines(
    controller: &Controller,
    as_of: Revision,
    plan: &mut Plan,
    input: MachineInput,
) -> (Vec<RegistryUpdate>, HashMap<String, String>) {
    let departures = planner::plan_migrations(
        &mut plan.sites,
        &plan.disks,
        &input.machines,
        input.under_way,
    );
    let (mut updates, mut waiting) = (Vec::new(), HashMap::new());
    let machines = input.machines.into_iter().zip(input.evacuations);
    for ((Machine { vm, .. }, evacuation), departure) in machines.zip(departures) {
        match departure {
            Ok(transit) => updates.extend(controller.read(|cluster| {
                let entry = cluster.catalog.machines.get(&vm)?;
                let evacuation = cluster.catalog.evacuations.get(&evacuation)?;
                (entry.version.max(evacuation.version) <= as_of)
                    .then(|| start_migration(cluster, &vm, entry, evacuation, &transit))
            })),
            Err(wait) => waiting.extend([(vm, wait.to_string())]),
        }
    }
    (updates, waiting)
}

/// The planner's input and the revision that it was taken at, or `None` if no evacuation is active
/// or it is too early to plan.
fn planner_input_if_due(controller: &Controller) -> Option<(Revision, PlannerInput)> {
    let is_due = |cluster: &Cluster| {
        // A new leader would take the hosts that have yet to report for dead ones.
        cluster.catalog.active_evacuations().next().is_some()
            && (cluster.seconds_listening() >= FRESH_SECONDS
                || cluster.catalog.hosts.keys().all(|host| cluster.is_up(host)))
    };
    controller.read(is_due).then_some(())?;
    read_with_sites(controller, |cluster, sites| {
        let input = reconciler::planner_input(cluster, sites, None);
        is_due(cluster).then_some((cluster.catalog.revision, input))
    })
}

/// Works out what the planner would do about `proposed`. Only the input is gathered under the lock.
pub(crate) async fn forecast(
    controller: &Controller,
    proposed: &EvacuationEntry,
) -> ApiResult<Forecast> {
    let input = read_with_sites(controller, |cluster, sites| {
        reconciler::planner_input(cluster, sites, Some(proposed))
    });
    let id = proposed.id.clone();
    let planned = tokio::task::spawn_blocking(move || Forecast::new(input, &id));
    planned.await.map_err(ApiError::unavailable)
}

/// Like [`Controller::read`], with the [`reconciler::bare_sites`] of every host, which are read in slices.
fn read_with_sites<T>(controller: &Controller, look: impl FnOnce(&Cluster, Sites) -> T) -> T {
    let mut hosts = Vec::new();
    controller.read_in_slices(&controller.host_names(), |cluster, names| {
        hosts.extend(reconciler::bare_sites(cluster, names.iter()).hosts);
    });
    let hosts = hosts.into_iter().collect();
    controller.read(|cluster| {
        let sites = Sites {
            hosts,
            ..reconciler::bare_sites(cluster, [].into_iter())
        };
        look(cluster, sites)
    })
}

/// Adds one of the planner's decisions to `update`. It fails if the disk or one of its orders has
/// changed since the revision `as_of`, which the plan was made from.
fn carry_out(
    cluster: &Cluster,
    as_of: Revision,
    update: RegistryUpdate,
    decision: &Decision,
    steering: Option<&Steering>,
) -> ApiResult<RegistryUpdate> {
    let outdated = || ApiError::conflict("it has just changed, and is being planned again");
    let record = cluster.catalog.disks.get(&decision.disk);
    let record = record
        .filter(|record| record.version <= as_of)
        .ok_or_else(outdated)?;
    // Replacing the replica that an owner waits for would end that wait, which only an operator may
    // do.
    if let Some(waiting) = cluster.waiting(record) {
        return Err(ApiError::conflict(format!(
            "it waits, because {}",
            waiting.reason
        )));
    }
    let entry = |id: Option<&String>| {
        let entry = id.map(|id| cluster.catalog.evacuations.get(id));
        let current =
            entry.map(|entry| entry.filter(|it| it.version <= as_of).ok_or_else(outdated));
        current.transpose()
    };
    let evacuation = entry(steering.and_then(|it| it.mover.as_ref()))?;
    let its_return = entry(steering.and_then(|it| it.returning.as_ref()))?;
    let is_own = |job: &&Move| job.evacuation.as_ref() == evacuation.map(|it| &it.id);
    let mut changes = Vec::new();
    let mut job_id = record.moving.as_ref().filter(is_own).map(|job| job.id);
    let mut destination = record.moving.as_ref().map(|job| &job.to.host);
    for step in &decision.steps {
        if let Step::Start { to, .. } | Step::Redirect(to) = step {
            destination = Some(to);
        }
        // A promotion needs no link, and is admitted by the comparison of its standby.
        if *step == Step::Admit
            && destination.is_some_and(|to| comparison::is_needed(cluster, record, to, evacuation))
        {
            continue;
        }
        let id = evacuation.and(job_id).ok_or_else(outdated);
        let change = match step {
            Step::Start { to, rank, held } => {
                let evacuation = evacuation.ok_or_else(outdated)?;
                let job = Move {
                    admitted: false,
                    held: *held,
                    background: evacuation.is_preparing,
                    is_return: evacuation.is_return(),
                    rank: *rank,
                    give_up_seconds: evacuation.give_up_seconds,
                    evacuation: Some(evacuation.id.clone()),
                    ..new_move(record, to)
                };
                job_id = Some(job.id);
                changes.extend(make_way_for(record, &job));
                Change::StartMove(job)
            }
            Step::Redirect(to) => Change::Redirect {
                id: id?,
                to: destination_on(record, to),
            },
            Step::Admit => Change::Admit(id?),
            Step::Activate => Change::Activate(id?),
            Step::Withdraw(reason) => Change::Withdraw {
                id: id?,
                reason: reason.clone(),
            },
            Step::PrepareReplacement(to) => Change::PrepareReplacement(new_copy_on(to)),
            Step::ActivateReplacement => Change::ActivateReplacement,
            Step::DropReplacement => Change::RehomeStandby(None),
            Step::ReleaseHold => Change::ReleaseHold(id?),
            Step::RehomeStandby(to) => Change::RehomeStandby(Some(new_copy_on(to))),
        };
        changes.push(change);
    }
    // This condition ensures that nothing is started or admitted after an operator has been told
    // that the evacuation is paused or cancelled.
    let entries = evacuation.into_iter().chain(its_return);
    let update = entries.fold(update, |update, it| update.expect(it.id.as_str(), Some(it)));
    disks::revise_within(cluster, update, record, &changes, None)
}

/// Recomputes the hosts' shares of their racks' uplinks, and sends them out if they have changed
/// enough. See [`REGRANT_INTERVAL`].
fn update_grants(controller: &Controller, granted_at: &mut Instant) {
    let changed: Vec<HostName> = {
        let grants = controller.read(moves::rack_grants);
        let current = &mut controller.state.write().fleet.grants;
        let differs_by = |divisor: u64| {
            grants.len() != current.len()
                || grants.iter().any(|(host, new)| {
                    current
                        .get(host)
                        .is_none_or(|old| old.abs_diff(*new) > new.max(old) / divisor)
                })
        };
        let is_due = granted_at.elapsed() >= REGRANT_INTERVAL;
        // All grants change together, so that those of one rack never add up to more than its cap.
        if !differs_by(if is_due { 10 } else { 3 }) {
            return;
        }
        let former = std::mem::replace(current, grants);
        let hosts = former.keys().chain(current.keys());
        hosts
            .filter(|host| former.get(*host) != current.get(*host))
            .cloned()
            .collect()
    };
    *granted_at = Instant::now();
    controller.notify(&changed);
}
