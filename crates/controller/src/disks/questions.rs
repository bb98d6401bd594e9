//! Remembers since when the leader has wanted to know whether a copy is sound, and puts that question to its host.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tidewater_api::agent::MonotonicTimestamp;
use tidewater_ownership::{CopyId, CopyLocation, HostName};
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use crate::cluster::Cluster;
use crate::controller::Controller;
use crate::fleet::{Seconds, UP_SECONDS};

/// A question is forgotten once nobody has asked it for this long. Whoever waits asks much more often.
const FORGOTTEN_SECONDS: Seconds = UP_SECONDS;
/// The least time between two rounds of asking, in which further questions may come up. It is a judgement.
const INTERVAL_MIN: Duration = Duration::from_millis(5);

/// The open questions. Decisions add to them while they only read the state, so they have a lock of their own.
#[derive(Debug, Default)]
pub(crate) struct SoundnessQuestions {
    lists: Mutex<Lists>,
    added: Notify,
}

#[derive(Debug, Default)]
struct Lists {
    /// The questions for each host, by the copy there and the one that is to be given up for it.
    open: HashMap<HostName, BTreeMap<(CopyId, CopyId), SoundnessQuestion>>,
    /// The hosts that have yet to be told of a question.
    unasked: BTreeSet<HostName>,
}

/// Whether one copy is sound enough for another to go.
#[derive(Clone, Copy, Debug)]
pub(super) struct SoundnessQuestion {
    /// When the question arose.
    pub asked_at: Seconds,
    /// The same moment, as the host is told it.
    stamp: MonotonicTimestamp,
    repeated_at: Seconds,
}

impl SoundnessQuestion {
    /// Whether the latest report of `copy` has the findings of an examination that began after this question arose.
    pub(super) fn is_examined(&self, cluster: &Cluster, copy: &CopyLocation) -> bool {
        match cluster.copy_report(copy).and_then(|it| it.examined_for) {
            Some(stamp) => stamp.clock == self.stamp.clock && stamp.micros >= self.stamp.micros,
            // An agent of version 10 examines nothing, and reports what it happens to know.
            None => cluster.has_reported_since(&copy.host, self.asked_at),
        }
    }

    /// Whether the question is still being asked, by a leader that has not been paused or replaced since.
    fn is_open(&self, cluster: &Cluster) -> bool {
        self.stamp.clock == cluster.fleet.stamp().clock
            && self.asked_at >= cluster.fleet.listening_since
            && cluster.now - self.repeated_at < FORGOTTEN_SECONDS
    }
}

impl SoundnessQuestions {
    /// Returns the open question about these copies, or opens one. A request never takes an earlier one's answer.
    pub(super) fn ask(
        &self,
        cluster: &Cluster,
        survivor: &CopyLocation,
        given_up: CopyId,
    ) -> SoundnessQuestion {
        let (lists, key) = (&mut *self.lists.lock(), (survivor.copy, given_up));
        let of_host = lists.open.entry(survivor.host.clone()).or_default();
        let is_recent = |it: &SoundnessQuestion| {
            (cluster.requested_at)
                .is_none_or(|at| at.clock != it.stamp.clock || at.micros <= it.stamp.micros)
        };
        if let Some(known) =
            (of_host.get_mut(&key)).filter(|it| it.is_open(cluster) && is_recent(it))
        {
            known.repeated_at = cluster.now;
            return *known;
        }
        let question = SoundnessQuestion {
            asked_at: cluster.now,
            stamp: cluster.fleet.stamp(),
            repeated_at: cluster.now,
        };
        of_host.insert(key, question);
        lists.unasked.insert(survivor.host.clone());
        self.added.notify_one();
        question
    }

    /// The copies that `host` is to examine, each with the time of the latest question about it.
    pub(crate) fn for_host(
        &self,
        cluster: &Cluster,
        host: &HostName,
    ) -> BTreeMap<CopyId, MonotonicTimestamp> {
        let lists = self.lists.lock();
        let all = lists.open.get(host).into_iter().flatten();
        let mut open = Vec::from_iter(all.filter(|(_, it)| it.is_open(cluster)));
        open.sort_by_key(|(_, it)| it.stamp.micros);
        (open.into_iter().map(|((copy, _), it)| (*copy, it.stamp))).collect()
    }

    fn forget_closed(&self, cluster: &Cluster) {
        self.lists.lock().open.retain(|_, of_host| {
            of_host.retain(|_, question| question.is_open(cluster));
            !of_host.is_empty()
        });
    }
}

/// Gives new orders to each host that has a new question, for as long as this controller leads.
pub(crate) async fn keep_asking(controller: &Controller) {
    let questions = Arc::clone(&controller.state.read().questions);
    loop {
        let patience = Duration::from_secs_f64(FORGOTTEN_SECONDS);
        timeout(patience, questions.added.notified()).await.ok();
        let hosts = std::mem::take(&mut questions.lists.lock().unasked);
        controller.ask_for_reports(&hosts);
        controller.read_briefly(|cluster| questions.forget_closed(cluster));
        sleep(INTERVAL_MIN).await;
    }
}

/// Gives the hosts time to answer the open questions, and returns the copies that those are about.
pub(crate) async fn await_answers(controller: &Controller) -> Vec<CopyLocation> {
    let mut asked = Vec::new();
    controller.read_briefly(|cluster| {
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
