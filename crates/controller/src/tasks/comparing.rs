//! Has owners compare the standbys that queued promotions go to. `moves::comparison` makes the decisions.

use std::collections::HashMap;
use std::time::Duration;

use tidewater_cluster::store::RegistryUpdate;
use tidewater_ownership::{DiskId, HostName, MoveId};
use tidewater_policy::moves::comparison;
use tokio::time::Instant;

use crate::controller::Controller;
use crate::host_tasks::{HostTaskHandle, HostTaskState, TASKS_PER_HOST_MAX};

/// An owner makes this many comparisons at once, which leaves most of its tasks to operators.
const COMPARISONS_PER_OWNER_MAX: usize = TASKS_PER_HOST_MAX / 4;
/// A comparison that has failed is tried again after a delay, which doubles between these two judgements.
const RETRY_DELAY_MIN: Duration = Duration::from_millis(250);
const RETRY_DELAY_MAX: Duration = Duration::from_secs(8);

/// The comparison for one queued promotion.
struct Comparison<'a> {
    disk: DiskId,
    owner: HostName,
    /// The present try. It is kept until its finding has been stored.
    task: Option<HostTaskHandle<'a>>,
    next_try: Instant,
    retry_delay: Duration,
    /// Why the last try has shown nothing.
    failure: Option<String>,
}

struct Comparer<'a> {
    controller: &'a Controller,
    comparisons: HashMap<MoveId, Comparison<'a>>,
}

/// Runs for as long as this controller leads.
pub(crate) async fn run(controller: &Controller) {
    let mut comparer = Comparer {
        controller,
        comparisons: HashMap::new(),
    };
    // A queued promotion has a deadline on the agenda, so there is a round at least in each of its ticks.
    let mut changes = controller.reconciled.subscribe();
    while changes.changed().await.is_ok() {
        let due = comparer.follow_promotions();
        let updates = comparer.collect_findings();
        comparer.start(&due);
        comparer.publish_failures();
        if !updates.is_empty()
            && let Err(error) = controller.commit_all(updates, "comparison").await
        {
            tracing::warn!(%error, "cannot store the results of comparisons");
        }
    }
}

impl Comparer<'_> {
    /// Keeps one comparison for each promotion that awaits one. Returns those whose owners serve, by rank.
    fn follow_promotions(&mut self) -> Vec<MoveId> {
        let mut former = std::mem::take(&mut self.comparisons);
        let mut due = Vec::new();
        self.controller.read(|cluster| {
            for (record, _) in cluster.streaming_moves() {
                let Some(job) = comparison::awaiting(cluster, record) else {
                    continue;
                };
                let known = former.remove(&job.id).unwrap_or_else(|| Comparison {
                    disk: record.id,
                    owner: record.owner.host.clone(),
                    task: None,
                    next_try: Instant::now(),
                    retry_delay: RETRY_DELAY_MIN,
                    failure: None,
                });
                self.comparisons.insert(job.id, known);
                due.extend(cluster.is_serving(record).then_some((job.rank, job.id)));
            }
        });
        // Withdrawing a task takes the state's lock, so the others are dropped only here.
        drop(former);
        due.sort_by_key(|(rank, _)| *rank);
        due.into_iter().map(|(_, id)| id).collect()
    }

    /// Returns the updates that store what has been found, and ends the tries that have failed.
    fn collect_findings(&mut self) -> Vec<RegistryUpdate> {
        let mut updates = Vec::new();
        for (id, known) in &mut self.comparisons {
            let Some(task) = &known.task else { continue };
            let failure = self.controller.read(|cluster| {
                let record = cluster.catalog.disks.get(&known.disk)?;
                let job = comparison::awaiting(cluster, record).filter(|job| job.id == *id)?;
                let finding = match task.state(cluster) {
                    HostTaskState::Running => return None,
                    HostTaskState::Forgotten => Err("the registry has restarted".to_owned()),
                    HostTaskState::Done(result) => comparison::finding(job, result),
                };
                let store = |it| updates.extend(comparison::conclude(cluster, record, job, it));
                finding.map(store).err()
            });
            if failure.is_some() {
                (known.task, known.failure) = (None, failure);
                known.next_try = Instant::now() + known.retry_delay;
                known.retry_delay = (known.retry_delay * 2).min(RETRY_DELAY_MAX);
            }
        }
        updates
    }

    /// Starts the comparisons among `due` that are not running, as far as their owners have room.
    fn start(&mut self, due: &[MoveId]) {
        let mut running = HashMap::<_, usize>::new();
        for known in self.comparisons.values().filter(|it| it.task.is_some()) {
            *running.entry(known.owner.clone()).or_default() += 1;
        }
        for id in due {
            let known = (self.comparisons.get_mut(id)).expect("each has a comparison");
            if known.task.is_none() && known.next_try <= Instant::now() {
                let count = running.entry(known.owner.clone()).or_default();
                if *count < COMPARISONS_PER_OWNER_MAX {
                    *count += 1;
                    let task = (self.controller).read(|it| comparison::task(it, known.disk, false));
                    known.task = HostTaskHandle::new(self.controller, &known.owner, task);
                }
            }
        }
    }

    fn publish_failures(&self) {
        let failures = self.comparisons.values().filter_map(|known| {
            let why = known.failure.as_ref()?;
            let reason = format!("the last comparison with its standby failed, because {why}");
            Some((known.disk, reason))
        });
        let failures = HashMap::from_iter(failures);
        if (self.controller).read(|it| it.fleet.obstacles.failed_comparisons != failures) {
            (self.controller.state.write().fleet.obstacles).failed_comparisons = failures;
        }
    }
}
