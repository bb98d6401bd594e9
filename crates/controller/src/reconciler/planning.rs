//! The leader's loop that has the planner allot hosts and links to the goals that need them, and commits the result.

use std::collections::{HashMap, HashSet};
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tidewater_cluster::fleet::{FRESH_SECONDS, UP_SECONDS};
use tidewater_cluster::store::{Group, Intent, RegistryUpdate};
use tidewater_cluster::{ApiError, ApiResult, Cluster};
use tidewater_ownership::{CopyLocation, DiskId};
use tidewater_planner::{
    self as planner, Decision, Departure, Machine, MachineWait, Plan, StandbyPlacer, Step, Wait,
};
use tidewater_policy::facts::standbys::is_out_of_service;
use tidewater_policy::placement::{bare_sites, sample_for_round};
use tidewater_policy::reconciler::{
    self, Basis, Forecast, PlannerInput, Steering, carry_out, contenders,
};
use tidewater_policy::standbys::{self, mending};
use tidewater_policy::vms::start_migration;
use tokio::sync::MutexGuard;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, timeout};

use super::stepping::{Steps, commit, rest, take_steps};
use crate::controller::Controller;
use crate::live_state::lengthy;

/// How often a request redoes what has conflicted, before it leaves that to the loops.
const TRIES_PER_REQUEST: usize = 3;
/// A large round's decisions are stored in parts of this many, so that the registry works on one while the next is made.
const DECISIONS_AT_ONCE: usize = 500;
/// How often a new leader looks for moves that it can admit already. The reconciler's passes are long just then.
const EARLY_INTERVAL: Duration = Duration::from_millis(50);

/// What the planner has made of one round's input.
struct Planned {
    plan: Plan,
    /// Each machine that must leave, with the id of its intent.
    departures: Vec<((Machine, String), Departure)>,
    steering: HashMap<DiskId, Steering>,
}

/// What one round has decided.
#[derive(Default)]
struct Outcome {
    updates: Vec<RegistryUpdate>,
    /// Why each disk waits.
    waiting: HashMap<DiskId, tidewater_planner::Wait>,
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
        let is_new = controller.read(|it| it.seconds_listening() < FRESH_SECONDS);
        let patience = if is_new {
            EARLY_INTERVAL
        } else {
            Duration::MAX
        };
        timeout(patience, changes.changed()).await.ok();
    }
}

/// Acts on what a request has just stored, so that its response shows the effect.
pub(crate) async fn act_now(controller: &Controller) -> ApiResult<()> {
    act(controller).await?;
    // A step that gives a copy up is held back at first.
    let survivors = await_answers(controller).await;
    if survivors.is_empty() {
        return Ok(());
    }
    controller.read(|cluster| {
        let disks = survivors
            .iter()
            .filter_map(|at| Some(&cluster.copy_report(at)?.disk));
        let groups = cluster.catalog.records(disks).map(|it| Group::of(it));
        controller
            .agenda
            .wake(groups.map(reconciler::Subject::Group).collect());
    });
    act(controller).await
}

/// The first half of [`act_now`], which waits for no host.
pub(crate) async fn act(controller: &Controller) -> ApiResult<()> {
    // Otherwise the loop would begin the same round, and the request would wait for both.
    let turn = controller.planning.lock().await;
    for _ in 0..TRIES_PER_REQUEST {
        if take_steps(controller, Some(&turn)).await? == Steps::None {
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
    let (has_work, is_early, mut basis, unprotected) = controller.read(|cluster| {
        let (basis, unprotected) = (Basis::new(cluster), mending::due(cluster));
        let has_work = basis.has_ready_intent(cluster) || !unprotected.is_empty();
        (
            has_work,
            !knows_hosts(controller, cluster),
            basis,
            unprotected,
        )
    });
    let (began, mut outcome) = (Instant::now(), Outcome::default());
    let (mut decisions, mut steering) = (Vec::new(), HashMap::new());
    if has_work && !is_early {
        let (input, is_sample) = controller.scan(|it| gather(it, None, !unprotected.is_empty()));
        let mut planned = Planned::new(input).await?;
        if is_sample && planned.lacks_hosts() {
            planned = Planned::new(controller.scan(|it| gather(it, None, true)).0).await?;
        }
        (decisions, steering) = (
            std::mem::take(&mut planned.plan.decisions),
            planned.steering,
        );
        lengthy(planned.plan.disks.len(), || {
            outcome.migrate_machines(controller, &mut basis, planned.departures);
            outcome.note_waits(&planned.plan);
            outcome.mend(controller, planned.plan, &decisions, &unprotected);
        });
    } else if has_work && controller.read(may_admit_early) {
        let planned = Planned::new(controller.scan(|it| gather(it, None, false)).0).await?;
        (decisions, steering) = (plain_admissions(planned.plan), planned.steering);
    }
    let seconds_planning = began.elapsed().as_secs_f64();
    let (first, rest) = decisions.split_at(DECISIONS_AT_ONCE.min(decisions.len()));
    outcome.move_disks(controller, &mut basis, first, &steering);
    let updates = std::mem::take(&mut outcome.updates);
    outcome.publish(controller);
    let as_of = basis.revision;
    let mut later = rest.chunks(DECISIONS_AT_ONCE).map(|part| {
        // The next round says why any of these was refused.
        let mut outcome = Outcome::default();
        outcome.move_disks(controller, &mut basis, part, &steering);
        outcome.updates
    });
    let has_conflicted = commit(controller, as_of, updates, &mut later).await?;
    if !decisions.is_empty() {
        let (count, seconds) = (decisions.len(), began.elapsed().as_secs_f64());
        tracing::debug!(
            count,
            seconds_planning,
            seconds,
            "a round's decisions are stored"
        );
    }
    Ok(has_conflicted || basis.is_outdated)
}

/// Whether it is late enough to plan. A new leader would take the hosts that have yet to report for dead ones, and so would
/// one that is behind with its reports. Sending their moves elsewhere would then bring it yet more reports.
fn knows_hosts(controller: &Controller, cluster: &Cluster) -> bool {
    let is_behind = controller.inbox.is_behind.load(Relaxed)
        || (controller.is_fleet_large() && cluster.fleet.is_still_gathering(cluster.now));
    (cluster.seconds_listening() >= FRESH_SECONDS && !is_behind)
        || cluster.catalog.hosts.keys().all(|host| cluster.is_up(host))
}

fn may_admit_early(cluster: &Cluster) -> bool {
    (cluster.moves_under_way()).any(|(record, job)| {
        !job.admitted && cluster.is_serving(record) && cluster.is_up(&job.to.host)
    })
}

/// The decisions of `plan` that no host which has yet to report could change. Each only admits queued moves to the
/// destinations that those have, and all of whose hosts are up. So the links need not run dry after an election.
fn plain_admissions(mut plan: Plan) -> Vec<Vec<Decision>> {
    let is_up = |host| plan.sites.hosts.get(host).is_some_and(|it| it.up);
    let heard = plan.disks.iter().filter(|it| it.related_hosts().all(is_up));
    let heard = HashSet::<_>::from_iter(heard.map(|it| it.id));
    let is_plain = |it: &Decision| it.steps == [Step::Admit] && heard.contains(&it.disk);
    plan.decisions.retain(|group| group.iter().all(is_plain));
    plan.decisions
}

/// Works out what the planner would do about the evacuation `proposed`.
pub(crate) async fn forecast(controller: &Controller, proposed: &Intent) -> ApiResult<Forecast> {
    let (input, id) = (
        controller.scan(|it| gather(it, Some(proposed), true)).0,
        proposed.id.clone(),
    );
    let planned = spawn_blocking(move || Forecast::new(input, &id));
    planned.await.map_err(ApiError::unavailable)
}

/// Gathers the planner's input. Returns with it whether the planner has to choose among only a sample of the hosts.
fn gather(
    cluster: &Cluster,
    proposed: Option<&Intent>,
    needs_every_host: bool,
) -> (PlannerInput, bool) {
    let mut input = PlannerInput::default();
    input.machines.add_migrations(cluster);
    let mut groups = contenders(cluster, proposed);
    groups.sort_unstable();
    groups.dedup();
    (groups.iter()).for_each(|group| input.add_group(cluster, group, proposed));
    input.disks.sort_by_cached_key(|disk| disk.id);
    input.disks.dedup_by_key(|disk| disk.id);
    let choices = input.choices();
    let sample = match choices {
        _ if needs_every_host => None,
        None => Some(Vec::new()),
        Some(count) => sample_for_round(cluster, count, input.disks.iter().map(|it| &it.owner)),
    };
    let is_sample = choices.is_some() && sample.is_some();
    let sites = match sample {
        Some(sample) => {
            let names = HashSet::<_>::from_iter(input.named_hosts().chain(&sample));
            bare_sites(cluster, names.into_iter())
        }
        None => bare_sites(cluster, cluster.catalog.index.hosts.all().iter()),
    };
    input.add_sites(cluster, sites, proposed);
    (input, is_sample)
}

/// Puts each source's decisions of a large round together, so that it gets new orders once and not for each disk. But
/// the admissions come first, so that no link waits while thousands of queued moves are stored.
fn gather_by_source(plan: &mut Plan) {
    if plan.decisions.len() > DECISIONS_AT_ONCE {
        let sources = HashMap::<_, _>::from_iter(plan.disks.iter().map(|it| (it.id, &it.owner)));
        plan.decisions.sort_by_cached_key(|group| {
            let only_queues = !group.iter().any(|it| it.steps.contains(&Step::Admit));
            (
                only_queues,
                group.first().and_then(|it| sources.get(&it.disk).copied()),
            )
        });
    }
}

impl Planned {
    async fn new(input: PlannerInput) -> ApiResult<Self> {
        let planned = spawn_blocking(move || {
            let PlannerInput {
                sites,
                disks,
                machines,
                steering,
                ..
            } = input;
            let mut plan = planner::plan(sites, disks);
            gather_by_source(&mut plan);
            let departures = planner::plan_migrations(
                &mut plan.sites,
                &plan.disks,
                &machines.machines,
                machines.under_way,
            );
            let wanted = machines.machines.into_iter().zip(machines.evacuations);
            Self {
                plan,
                departures: wanted.zip(departures).collect(),
                steering,
            }
        });
        planned.await.map_err(ApiError::unavailable)
    }

    /// Whether anything has found no place.
    fn lacks_hosts(&self) -> bool {
        let is_homeless = |wait: &Wait| {
            matches!(
                wait,
                Wait::NoDestination(_) | Wait::Tied(_) | Wait::NoStandbyHost(_)
            )
        };
        self.plan.waiting.iter().any(|(_, wait)| is_homeless(wait))
            || (self.departures.iter())
                .any(|(_, it)| matches!(it, Err(MachineWait::NoDestination(_))))
    }
}

impl Outcome {
    fn migrate_machines(
        &mut self,
        controller: &Controller,
        basis: &mut Basis,
        departures: Vec<((Machine, String), Departure)>,
    ) {
        for ((Machine { vm, .. }, id), departure) in departures {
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

    fn note_waits(&mut self, plan: &Plan) {
        for (disk, wait) in &plan.waiting {
            self.waiting.insert(*disk, wait.clone());
            self.blocked
                .extend(wait.is_obstacle().then(|| (*disk, wait.to_string())));
        }
    }

    fn move_disks(
        &mut self,
        controller: &Controller,
        basis: &mut Basis,
        decisions: &[Vec<Decision>],
        steering: &HashMap<DiskId, Steering>,
    ) {
        controller.scan(|cluster| {
            for together in decisions {
                let was_outdated = std::mem::take(&mut basis.is_outdated);
                let update = together
                    .iter()
                    .try_fold(cluster.new_update(), |update, decision| {
                        carry_out(cluster, basis, update, decision, &steering[&decision.disk])
                    });
                match update {
                    Ok(update) => self.updates.push(update),
                    Err(why) => {
                        for Decision { disk, .. } in together {
                            self.waiting.insert(*disk, Wait::Refused(why.to_string()));
                            // The next round will decide the same, and be refused again.
                            if !basis.is_outdated {
                                self.blocked.entry(*disk).or_insert_with(|| why.to_string());
                            }
                        }
                    }
                }
                basis.is_outdated |= was_outdated;
            }
        });
    }

    /// Gives new standbys to the `unprotected` groups, with the room that `plan` has left.
    fn mend(
        &mut self,
        controller: &Controller,
        plan: Plan,
        decisions: &[Vec<Decision>],
        unprotected: &[mending::Group],
    ) {
        if unprotected.is_empty() {
            return;
        }
        let changing: HashSet<_> = decisions.iter().flatten().map(|it| it.disk).collect();
        let mut placer = StandbyPlacer::new(plan.sites);
        // Any number of groups are tried that found no host last time, and all may find one now.
        let mut turns = mending::Turns::default();
        for group in unprotected {
            if !group.iter().any(|disk| changing.contains(disk)) {
                let mended = controller.read(|cluster| mending::mend(cluster, &mut placer, group));
                let obstacle = mended.as_ref().err();
                (self.mended).extend(group.iter().map(|disk| (*disk, obstacle.cloned())));
                let updates = mended.unwrap_or_default();
                if !updates.is_empty() && controller.read(|it| turns.take(it, group, group.len())) {
                    self.updates.extend(updates);
                }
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
                let replacing = record.replacement().into_iter().map(|it| it.location);
                replacements.extend(replacing.map(|at| {
                    // Silence is the replacement's fault only if the owner is in a state to send.
                    let is_failing =
                        cluster.is_serving(record) && is_out_of_service(cluster, record, at);
                    (record.id, at.clone(), is_failing)
                }));
            }
        });
        let fleet = &mut controller.state.write().fleet;
        self.blocked
            .extend(fleet.obstacles.failed_comparisons.clone());
        let now = fleet.now();
        fleet.obstacles.note(now, self.blocked, replacements);
        for (disk, obstacle) in self.mended {
            (fleet.unprotected.entry(disk)).and_modify(|known| known.obstacle = obstacle);
        }
        fleet.waiting = self.waiting.into();
        fleet.waiting_machines = self.waiting_machines.into();
    }
}

/// Gives the hosts time to answer the open questions, and returns the copies that those are about.
pub(crate) async fn await_answers(controller: &Controller) -> Vec<CopyLocation> {
    let mut asked = Vec::new();
    controller.read(|cluster| {
        for (host, of_host) in &cluster.questions.lists.lock().open {
            let recent = of_host.iter().filter(|(_, it)| it.is_open(cluster));
            asked.extend(recent.map(|(&(copy, _), it)| {
                (
                    CopyLocation {
                        host: host.clone(),
                        copy,
                    },
                    *it,
                )
            }));
        }
    });
    let are_over = |cluster: &Cluster| {
        (asked.iter())
            .all(|(at, it)| it.is_examined(cluster, at) || cluster.now - it.asked_at >= UP_SECONDS)
    };
    let limit = Duration::from_secs_f64(UP_SECONDS);
    controller.wait_at_most(limit, are_over).await;
    asked.into_iter().map(|(at, _)| at).collect()
}
