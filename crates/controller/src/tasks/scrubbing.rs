//! Has each disk scrubbed every `--scrub-interval`. `standbys::scrubbing` chooses the disks.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::time::Duration;

use jiff::SignedDuration;
use tidewater_api::agent::{HostTask, ScrubSlice};
use tidewater_cluster::store::RegistryUpdate;
use tidewater_cluster::turns::Cursor;
use tidewater_ownership::DiskId;
use tidewater_policy::standbys::scrubbing::{self, Candidate};
use tokio::time::{Instant, sleep};

use crate::controller::Controller;
use crate::host_tasks::{HostTaskHandle, HostTaskState};

/// The length of a slice. With 2,000 hosts that all scrub, the registry gets seven writes a second.
const SLICE_SECONDS: u64 = 300;
/// The time between two rounds is a tenth of the interval, within these bounds. They are judgements.
const ROUND_INTERVAL_MIN: Duration = Duration::from_millis(100);
const ROUND_INTERVAL_MAX: Duration = Duration::from_secs(5);
/// A disk whose slice has failed is passed over for this many rounds, so that its host scrubs the others.
const ROUNDS_AFTER_FAILURE: u32 = 60;

/// The slices that are under way. Each host is the owner in at most one, and the standby in at most one.
struct Scrubber<'a> {
    controller: &'a Controller,
    interval: SignedDuration,
    round_interval: Duration,
    running: Vec<(Candidate, HostTaskHandle<'a>)>,
    /// The disks whose last slices have failed, and when each may be tried again.
    postponed: HashMap<DiskId, Instant>,
    /// The disks of the owners whose slices have just ended. The others are looked at in turn.
    freed: BTreeSet<DiskId>,
    cursor: Cursor,
}

/// Runs for as long as this controller leads.
pub(crate) async fn run(controller: &Controller) {
    let Some(interval) = controller.config.scrub_interval.0 else {
        return;
    };
    let mut scrubber = Scrubber {
        controller,
        interval,
        round_interval: (interval.unsigned_abs() / 10)
            .clamp(ROUND_INTERVAL_MIN, ROUND_INTERVAL_MAX),
        running: Vec::new(),
        postponed: HashMap::new(),
        freed: BTreeSet::new(),
        cursor: Cursor::default(),
    };
    loop {
        sleep(scrubber.round_interval).await;
        let updates = scrubber.collect_results();
        if !updates.is_empty()
            && let Err(error) = controller.commit_all(updates, "scrub").await
        {
            tracing::warn!(%error, "cannot store the results of scrubs");
        }
        scrubber.start_slices();
    }
}

impl Scrubber<'_> {
    /// Drops the slices that have ended or cannot go on, and returns the updates that store their results.
    fn collect_results(&mut self) -> Vec<RegistryUpdate> {
        let mut updates = Vec::new();
        self.running.retain(|(slice, task)| {
            self.controller.read(|cluster| {
                match task.state(cluster) {
                    HostTaskState::Running => return cluster.is_up(&slice.owner),
                    HostTaskState::Forgotten => {}
                    HostTaskState::Done(Ok(result)) => {
                        updates.extend(scrubbing::conclude(cluster, slice, &result));
                    }
                    HostTaskState::Done(Err(why)) => {
                        tracing::info!(disk = %slice.disk, why, "a scrub is postponed");
                        let delay = self.round_interval * ROUNDS_AFTER_FAILURE;
                        self.postponed.insert(slice.disk, Instant::now() + delay);
                    }
                }
                (self.freed).extend(cluster.catalog.on_host(&slice.owner).map(|it| it.id));
                false
            })
        });
        updates
    }

    /// Starts the most urgent slices whose hosts are free.
    fn start_slices(&mut self) {
        let controller = self.controller;
        self.postponed.retain(|_, until| *until > Instant::now());
        let mut candidates = Vec::new();
        let mut disks = std::mem::take(&mut self.freed);
        disks.extend(controller.read(|it| self.cursor.next(&it.catalog.index.live)));
        controller.scan(|cluster| {
            let records = cluster.catalog.records(&disks);
            let records = records.filter(|record| !self.postponed.contains_key(&record.id));
            candidates
                .extend(records.filter_map(|it| scrubbing::candidate(cluster, it, self.interval)));
        });
        candidates.sort_unstable();
        let busy = self
            .running
            .iter()
            .map(|(it, _)| (it.owner.clone(), it.standby.clone()));
        let (mut owners, mut standbys): (HashSet<_>, HashSet<_>) = busy.unzip();
        for candidate in candidates {
            let is_standby_busy =
                candidate.standby.is_some() && standbys.contains(&candidate.standby);
            if owners.contains(&candidate.owner) || is_standby_busy {
                continue;
            }
            let slice = ScrubSlice {
                from_block: candidate.from_block,
                bytes_per_second: controller.config.scrub_rate,
                seconds: SLICE_SECONDS.min(self.interval.unsigned_abs().as_secs()),
            };
            let task = HostTask::Scrub(candidate.disk, slice);
            if let Some(task) = HostTaskHandle::new(controller, &candidate.owner, task) {
                owners.insert(candidate.owner.clone());
                standbys.insert(candidate.standby.clone());
                self.running.push((candidate, task));
            }
        }
    }
}
