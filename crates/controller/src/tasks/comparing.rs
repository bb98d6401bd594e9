//! Has owners compare the standbys that queued promotions go to, and those that a rollout will need next.
//! `moves::comparison` and `rollout::audits` make the decisions.
//!
//! Invariant: a move is admitted only by a comparison that began after its order, and ended within [`FINDING_LIFETIME`].
//! Suppose that a rollout queues a promotion whose standby is being audited ahead. The move takes that audit over, ended or not.

use std::collections::{HashMap, HashSet};
use std::time::Duration;

use tidewater_api::agent::HostTask;
use tidewater_cluster::Cluster;
use tidewater_cluster::store::RegistryUpdate;
use tidewater_ownership::{CopyLocation, DiskId, DiskRecord, HostName, MoveId};
use tidewater_policy::moves::comparison::{self, Finding};
use tidewater_policy::rollout::audits::{self, Foreseen};
use tokio::time::{Instant, timeout};

use crate::controller::Controller;
use crate::host_tasks::{HostTaskHandle, HostTaskState, TASKS_PER_HOST_MAX};

/// An owner makes this many comparisons at once, which leaves most of its tasks to operators.
const COMPARISONS_PER_OWNER_MAX: usize = TASKS_PER_HOST_MAX / 4;
/// A comparison that has failed is tried again after a delay, which doubles between these two judgements.
const RETRY_DELAY_MIN: Duration = Duration::from_millis(250);
const RETRY_DELAY_MAX: Duration = Duration::from_secs(8);
/// An audit that nothing waits for is not tried again any sooner, since it may have read a whole disk before it failed.
const RETRY_DELAY_AHEAD: Duration = Duration::from_mins(5);
/// An owner repeats an audit that is an hour old at its handoff. This leaves a move a quarter of that to get there.
const FINDING_LIFETIME: Duration = Duration::from_mins(45);
/// How often the next hosts of rollouts are looked at. It is a judgement.
const FORESIGHT_INTERVAL: Duration = Duration::from_millis(500);

/// The comparison of one standby.
struct Comparison<'a> {
    disk: DiskId,
    owner: HostName,
    standby: CopyLocation,
    task: Option<HostTaskHandle<'a>>,
    /// What the last try has shown, and when.
    finding: Option<(Finding, Instant)>,
    next_try: Instant,
    retry_delay: Duration,
    /// Why the last try has shown nothing.
    failure: Option<String>,
}

struct Comparer<'a> {
    controller: &'a Controller,
    of_moves: HashMap<MoveId, Comparison<'a>>,
    ahead: HashMap<Foreseen, Comparison<'a>>,
}

/// Runs for as long as this controller leads.
pub(crate) async fn run(controller: &Controller) {
    let mut comparer = Comparer {
        controller,
        of_moves: HashMap::new(),
        ahead: HashMap::new(),
    };
    let mut changes = controller.reconciled.subscribe();
    let mut foresight_due = Instant::now();
    while !matches!(
        timeout(FORESIGHT_INTERVAL, changes.changed()).await,
        Ok(Err(_))
    ) {
        let is_foresight_due = Instant::now() >= foresight_due;
        let (due, foreseen) = comparer.follow(is_foresight_due);
        let updates = comparer.collect_findings();
        comparer.start(&due, &foreseen);
        comparer.publish_failures();
        if is_foresight_due {
            foresight_due = Instant::now() + FORESIGHT_INTERVAL;
        }
        if !updates.is_empty()
            && let Err(error) = controller.commit_all(updates, "comparison").await
        {
            tracing::warn!(%error, "cannot store the results of comparisons");
        }
    }
}

impl<'a> Comparison<'a> {
    fn new(record: &DiskRecord, standby: &CopyLocation) -> Self {
        Self {
            disk: record.id,
            owner: record.owner.host.clone(),
            standby: standby.clone(),
            task: None,
            finding: None,
            next_try: Instant::now(),
            retry_delay: RETRY_DELAY_MIN,
            failure: None,
        }
    }

    /// Takes the result of the present try, if that has ended. The state's lock must not be held.
    fn collect(&mut self, controller: &Controller) {
        self.finding
            .take_if(|(_, at)| at.elapsed() > FINDING_LIFETIME);
        let Some(task) = &self.task else { return };
        let result = match controller.read(|cluster| task.state(cluster)) {
            HostTaskState::Running => return,
            HostTaskState::Forgotten => Err("the registry has restarted".to_owned()),
            HostTaskState::Done(result) => comparison::finding(&self.standby, result),
        };
        self.task = None;
        match result {
            Ok(finding) => (self.finding, self.failure) = (Some((finding, Instant::now())), None),
            Err(why) => self.fail(why),
        }
    }

    fn without_long_delay(self) -> Self {
        let next_try = self.next_try.min(Instant::now() + self.retry_delay);
        Self { next_try, ..self }
    }

    fn fail(&mut self, why: String) {
        self.failure = Some(why);
        self.next_try = Instant::now() + self.retry_delay;
        self.retry_delay = (self.retry_delay * 2).min(RETRY_DELAY_MAX);
    }

    /// Begins a try if one is due, and its owner has room. `running` counts each owner's tries.
    fn start(&mut self, controller: &'a Controller, running: &mut HashMap<HostName, usize>) {
        if self.task.is_none() && self.finding.is_none() && self.next_try <= Instant::now() {
            let count = running.entry(self.owner.clone()).or_default();
            if *count < COMPARISONS_PER_OWNER_MAX {
                *count += 1;
                let task = HostTask::Audit {
                    disk: self.disk,
                    is_hurried: false,
                };
                self.task = HostTaskHandle::new(controller, &self.owner, task);
            }
        }
    }
}

impl<'a> Comparer<'a> {
    /// Keeps one comparison for each promotion that awaits one, and if it `looks_ahead`, for each that is foreseen.
    /// Returns those of both kinds that may start, the most urgent first.
    fn follow(&mut self, looks_ahead: bool) -> (Vec<MoveId>, Vec<Foreseen>) {
        let mut former = std::mem::take(&mut self.of_moves);
        let mut former_ahead = HashMap::new();
        let (mut due, mut foreseen) = (Vec::new(), Vec::new());
        self.controller.read(|cluster| {
            for (record, _) in cluster.streaming_moves() {
                let Some(job) = comparison::awaiting(cluster, record) else {
                    continue;
                };
                let known = (former.remove(&job.id))
                    .or_else(|| self.ahead.remove(&Foreseen::of_move(cluster, record, job)?))
                    .map(Comparison::without_long_delay)
                    .unwrap_or_else(|| Comparison::new(record, &job.to));
                self.of_moves.insert(job.id, known);
                due.extend(cluster.is_serving(record).then_some((job.rank, job.id)));
            }
            if looks_ahead {
                former_ahead = std::mem::take(&mut self.ahead);
                foreseen = audits::foreseen(cluster);
                let ahead = foreseen.iter().filter_map(|it| {
                    let known = (former_ahead.remove(it)).or_else(|| new_ahead(cluster, it))?;
                    Some((it.clone(), known))
                });
                self.ahead.extend(ahead);
            }
        });
        // Withdrawing a task takes the state's lock, so the others are dropped only here.
        drop((former, former_ahead));
        for known in self.ahead.values_mut().filter(|_| looks_ahead) {
            known.collect(self.controller);
            // Its owner reports the difference, which may have been repaired by the time of a move.
            if (known.finding.take_if(|(it, _)| *it == Finding::Different)).is_some() {
                known.fail("the two differ".to_owned());
            }
            if known.failure.take().is_some() {
                known.next_try = Instant::now() + RETRY_DELAY_AHEAD;
            }
        }
        due.sort_by_key(|(rank, _)| *rank);
        (due.into_iter().map(|(_, id)| id).collect(), foreseen)
    }

    /// Returns the updates that store what has been found for moves.
    fn collect_findings(&mut self) -> Vec<RegistryUpdate> {
        let updates = self.of_moves.iter_mut().filter_map(|(id, known)| {
            known.collect(self.controller);
            let (finding, _) = known.finding?;
            self.controller.read(|cluster| {
                let record = cluster.catalog.disks.get(&known.disk)?;
                let job = comparison::awaiting(cluster, record).filter(|job| job.id == *id)?;
                comparison::conclude(cluster, record, job, finding)
            })
        });
        updates.collect()
    }

    /// Starts the comparisons that are not running. None is made ahead on a host that a move is waiting for.
    fn start(&mut self, due: &[MoveId], foreseen: &[Foreseen]) {
        let mut running = HashMap::new();
        let ahead = self.ahead.values().filter(|_| !foreseen.is_empty());
        for known in (self.of_moves.values().chain(ahead)).filter(|it| it.task.is_some()) {
            *running.entry(known.owner.clone()).or_default() += 1;
        }
        for id in due {
            let known = (self.of_moves.get_mut(id)).expect("each has a comparison");
            known.start(self.controller, &mut running);
        }
        let awaited = self.of_moves.values().filter(|it| it.task.is_some());
        let awaited: HashSet<_> = awaited.map(|it| &it.standby.host).collect();
        for key in foreseen {
            let known = self.ahead.get_mut(key);
            if let Some(known) = known.filter(|it| !awaited.contains(&it.standby.host)) {
                known.start(self.controller, &mut running);
            }
        }
    }

    fn publish_failures(&self) {
        let failures = self.of_moves.values().filter_map(|known| {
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

fn new_ahead<'a>(cluster: &Cluster, foreseen: &Foreseen) -> Option<Comparison<'a>> {
    let record = cluster.catalog.disks.get(&foreseen.disk)?;
    Some(Comparison::new(record, &record.standby.as_ref()?.location))
}
