//! A slow check that no wake-up has been missed. Whatever it finds is a bug in `wakeups`, which then costs only time.

use std::collections::BTreeSet;
use std::ops::Bound;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tidewater_cluster::Cluster;
use tidewater_cluster::turns::ITEMS_PER_TURN;
use tidewater_ownership::HostName;
use tidewater_policy::reconciler::Subject;
use tidewater_policy::reconciler::step::{groups_on, step};
use tokio::time::Instant;

use crate::controller::Controller;

/// The time between two slices. A fleet with 60,000 copies is then swept in four minutes.
const SLICE_INTERVAL: Duration = Duration::from_secs(1);

pub(super) struct Sweep {
    /// The last host that has been swept.
    cursor: Bound<HostName>,
    swept_at: Instant,
    /// What the last slice found. A host may just have fallen silent, so only a second look shows a miss.
    suspects: BTreeSet<Subject>,
}

impl Sweep {
    pub(super) fn new() -> Self {
        Self {
            cursor: Bound::Unbounded,
            swept_at: Instant::now(),
            suspects: BTreeSet::new(),
        }
    }

    pub(super) fn is_due(&self) -> bool {
        self.swept_at.elapsed() >= SLICE_INTERVAL
    }

    /// Sweeps the next slice. The agenda must have been worked off since that became due.
    pub(super) async fn advance(&mut self, controller: &Controller) {
        let agenda = &controller.agenda;
        let _no_pass = agenda.pass.lock().await;
        controller.read(|cluster| {
            let is_overlooked =
                |it: &Subject| !agenda.has(it) && step(cluster, it).seconds_until_due().is_some();
            let former = std::mem::take(&mut self.suspects);
            let missed = Vec::from_iter(former.into_iter().filter(is_overlooked));
            for subject in &missed {
                let wait = step(cluster, subject).wait;
                tracing::warn!(?subject, ?wait, "the reconciler has missed a wake-up");
            }
            agenda
                .missed_wakeups
                .fetch_add(missed.len() as u64, Relaxed);
            agenda.wake(missed);
            self.suspects = self.next_slice(cluster);
            self.suspects.retain(is_overlooked);
        });
        self.swept_at = Instant::now();
    }

    fn next_slice(&mut self, cluster: &Cluster) -> BTreeSet<Subject> {
        let mut slice = BTreeSet::new();
        let after = std::mem::replace(&mut self.cursor, Bound::Unbounded);
        for (host, _) in cluster.catalog.hosts.range((after, Bound::Unbounded)) {
            slice.extend(groups_on(cluster, host).chain([Subject::Host(host.clone())]));
            if slice.len() >= ITEMS_PER_TURN {
                self.cursor = Bound::Excluded(host.clone());
                break;
            }
        }
        slice
    }
}
