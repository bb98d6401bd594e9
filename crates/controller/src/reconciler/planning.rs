//! The leader's loop that has the planner allot hosts and links to the goals that need them, and commits the result.

use std::collections::{HashMap, HashSet};

use tidewater_ownership::DiskId;
use tokio::sync::MutexGuard;
use tokio::task::spawn_blocking;
use tokio::time::Instant;

use super::round::{Basis, PlannerInput, Steering, carry_out, contenders};
use super::stepping::{commit, rest, take_steps};
use crate::cluster::Cluster;
use crate::controller::Controller;
use crate::failure::{ApiError, ApiResult};
use crate::fleet::FRESH_SECONDS;
use crate::intents::Forecast;
use crate::planner::{self, Machine, Plan, Sites, StandbyPlacer};
use crate::reconciler::bare_sites;
use crate::standbys::{self, mending};
use crate::store::{Intent, RegistryUpdate};
use crate::vms::{MachineInput, start_migration};

/// How often a request redoes what has conflicted, before it leaves that to the loops.
const TRIES_PER_REQUEST: usize = 3;

/// What one round has decided.
#[derive(Default)]
struct Outcome {
    updates: Vec<RegistryUpdate>,
    /// Why each disk waits.
    waiting: HashMap<DiskId, String>,
    /// The same for those that have met an obstacle.
    blocked: HashMap<DiskId, String>,
    waiting_machines: HashMap<String, String>,
    /// The disks that were to be mended, with the reason if that failed.
    mended: Vec<(DiskId, Option<String>)>,
}

/// Runs for as long as this controller leads. Whatever needs planning has a deadline on the agenda, so there is a
/// round at least in each of its ticks.
pub(crate) async fn run(controller: &Controller) {
    let mut changes = controller.reconciled.subscribe();
    loop {
        let began = Instant::now();
        let planned = plan_once(controller, &controller.planning.lock().await).await;
        match planned {
            Ok(true) => changes.mark_changed(),
            Ok(false) => {}
            Err(error) => tracing::warn!(%error, "cannot plan"),
        }
        rest(began).await;
        changes.changed().await.ok();
    }
}

/// Acts on what a request has just stored, so that its response shows the effect.
pub(crate) async fn act_now(controller: &Controller) -> ApiResult<()> {
    // Otherwise the loop would begin the same round, and the request would wait for both.
    let turn = controller.planning.lock().await;
    for _ in 0..TRIES_PER_REQUEST {
        if !take_steps(controller).await? {
            break;
        }
    }
    for _ in 0..TRIES_PER_REQUEST {
        if !plan_once(controller, &turn).await? {
            break;
        }
    }
    Ok(())
}

/// Runs one round, and returns whether any of its decisions must be made again.
async fn plan_once(controller: &Controller, _turn: &MutexGuard<'_, ()>) -> ApiResult<bool> {
    controller.notice_pause();
    let (is_due, mut basis, unprotected) = controller.read(|cluster| {
        let (basis, unprotected) = (Basis::new(cluster), mending::due(cluster));
        let has_work = basis.has_ready_intent(cluster) || !unprotected.is_empty();
        (has_work && knows_hosts(cluster), basis, unprotected)
    });
    let mut outcome = Outcome::default();
    if is_due {
        let input = gather(controller, None, !unprotected.is_empty());
        let PlannerInput {
            sites,
            disks,
            machines,
            steering,
            ..
        } = input;
        let planned = spawn_blocking(move || planner::plan(sites, disks)).await;
        let mut plan = planned.map_err(ApiError::unavailable)?;
        outcome.migrate_machines(controller, &mut basis, &mut plan, machines);
        outcome.move_disks(controller, &mut basis, &plan, &steering);
        outcome.mend(controller, plan, &unprotected);
    }
    let updates = std::mem::take(&mut outcome.updates);
    outcome.publish(controller);
    Ok(commit(controller, basis.revision, updates).await? || basis.is_outdated)
}

/// Whether it is late enough to plan. A new leader would take the hosts that have yet to report for dead ones.
fn knows_hosts(cluster: &Cluster) -> bool {
    cluster.seconds_listening() >= FRESH_SECONDS
        || cluster.catalog.hosts.keys().all(|host| cluster.is_up(host))
}

/// Works out what the planner would do about the evacuation `proposed`.
pub(crate) async fn forecast(controller: &Controller, proposed: &Intent) -> ApiResult<Forecast> {
    let (input, id) = (
        gather(controller, Some(proposed), true),
        proposed.id.clone(),
    );
    let planned = spawn_blocking(move || Forecast::new(input, &id));
    planned.await.map_err(ApiError::unavailable)
}

/// Reads the planner's input in slices, so that no report or failover waits for all of it.
fn gather(
    controller: &Controller,
    proposed: Option<&Intent>,
    needs_every_host: bool,
) -> PlannerInput {
    let mut input = PlannerInput::default();
    let mut groups = controller.read(|cluster| {
        input.machines.add_migrations(cluster);
        contenders(cluster, proposed)
    });
    groups.sort();
    groups.dedup();
    controller.read_in_slices(&groups, |cluster, groups| {
        groups
            .iter()
            .for_each(|group| input.add_group(cluster, group, proposed));
    });
    // A disk may have changed its group between two slices.
    input.disks.sort_by_cached_key(|disk| disk.id);
    input.disks.dedup_by_key(|disk| disk.id);
    let names = match input.hosts_needed().filter(|_| !needs_every_host) {
        Some(needed) => needed.into_iter().cloned().collect(),
        None => controller.host_names(),
    };
    let mut hosts = Vec::new();
    controller.read_in_slices(&names, |cluster, names| {
        hosts.extend(bare_sites(cluster, names.iter()).hosts);
    });
    let hosts = hosts.into_iter().collect();
    controller.read(|cluster| {
        let sites = Sites {
            hosts,
            ..bare_sites(cluster, [].into_iter())
        };
        input.add_sites(cluster, sites, proposed);
    });
    input
}

impl Outcome {
    /// Orders the migrations that follow from `plan`.
    fn migrate_machines(
        &mut self,
        controller: &Controller,
        basis: &mut Basis,
        plan: &mut Plan,
        input: MachineInput,
    ) {
        let departures = planner::plan_migrations(
            &mut plan.sites,
            &plan.disks,
            &input.machines,
            input.under_way,
        );
        let machines = input.machines.into_iter().zip(input.evacuations);
        for ((Machine { vm, .. }, id), departure) in machines.zip(departures) {
            match departure {
                Ok(transit) => self.updates.extend(controller.read(|cluster| {
                    let entry = basis.unchanged(cluster.catalog.machines.get(&vm)).ok()?;
                    let intent = basis.intent(cluster, &id).ok()?;
                    Some(start_migration(cluster, &vm, entry, intent, &transit))
                })),
                Err(wait) => self.waiting_machines.extend([(vm, wait.to_string())]),
            }
        }
    }

    fn move_disks(
        &mut self,
        controller: &Controller,
        basis: &mut Basis,
        plan: &Plan,
        steering: &HashMap<DiskId, Steering>,
    ) {
        for (disk, wait) in &plan.waiting {
            self.waiting.insert(*disk, wait.to_string());
            self.blocked
                .extend(wait.is_obstacle().then(|| (*disk, wait.to_string())));
        }
        controller.read_in_slices(&plan.decisions, |cluster, decisions| {
            for together in decisions {
                let update = together
                    .iter()
                    .try_fold(cluster.new_update(), |update, decision| {
                        carry_out(cluster, basis, update, decision, &steering[&decision.disk])
                    });
                match update {
                    Ok(update) => self.updates.push(update),
                    Err(why) => {
                        (self.waiting).extend(together.iter().map(|it| (it.disk, why.to_string())))
                    }
                }
            }
        });
    }

    /// Gives new standbys to the `unprotected` groups, with the room that `plan` has left.
    fn mend(&mut self, controller: &Controller, plan: Plan, unprotected: &[mending::Group]) {
        if unprotected.is_empty() {
            return;
        }
        let changing: HashSet<_> = plan.decisions.iter().flatten().map(|it| it.disk).collect();
        let mut placer = StandbyPlacer::new(plan.sites);
        for group in unprotected {
            if !group.iter().any(|disk| changing.contains(disk)) {
                let mended = controller.read(|cluster| mending::mend(cluster, &mut placer, group));
                let obstacle = mended.as_ref().err();
                (self.mended).extend(group.iter().map(|disk| (*disk, obstacle.cloned())));
                self.updates.extend(mended.unwrap_or_default());
            }
        }
    }

    /// Stores why things wait, and which replacements do not advance.
    fn publish(mut self, controller: &Controller) {
        let mut replacements = Vec::new();
        controller.read(|cluster| {
            for record in cluster.catalog.records(&cluster.catalog.index.rehoming) {
                if let Some(reason) = standbys::replacement_obstacle(cluster, record) {
                    self.blocked.entry(record.id).or_insert(reason);
                }
                let replacing = record.standby.iter().flat_map(|it| &it.replacement);
                replacements.extend(replacing.map(|at| {
                    // Silence is the replacement's fault only if the owner is in a state to send.
                    let is_failing = cluster.is_serving(record)
                        && standbys::is_out_of_service(cluster, record, at);
                    (record.id, at.clone(), is_failing)
                }));
            }
        });
        let fleet = &mut controller.state.write().fleet;
        self.blocked
            .extend(fleet.obstacles.failed_comparisons.clone());
        fleet
            .obstacles
            .note(fleet.now(), self.blocked, replacements);
        for (disk, obstacle) in self.mended {
            (fleet.unprotected.entry(disk)).and_modify(|known| known.obstacle = obstacle);
        }
        // The former reasons are freed outside the lock.
        std::mem::swap(&mut fleet.waiting, &mut self.waiting);
        std::mem::swap(&mut fleet.waiting_machines, &mut self.waiting_machines);
    }
}
