//! Remembers since when the leader has wanted to know whether a copy is sound. The question is in its host's orders.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use parking_lot::Mutex;
use tidewater_api::agent::MonotonicTimestamp;
use tidewater_ownership::{CopyId, CopyLocation, HostName};
use tokio::sync::Notify;

use super::Cluster;
use crate::fleet::{Seconds, UP_SECONDS};

/// A question is forgotten once nobody has asked it for this long. Whoever waits asks much more often.
pub const FORGOTTEN_SECONDS: Seconds = UP_SECONDS;

/// The open questions. Decisions add to them while they only read the state, so they have a lock of their own.
#[derive(Debug, Default)]
pub struct SoundnessQuestions {
    pub lists: Mutex<Lists>,
    pub added: Notify,
}

#[derive(Debug, Default)]
pub struct Lists {
    /// The questions for each host, by the copy there and the one that is to be given up for it.
    pub open: HashMap<HostName, BTreeMap<(CopyId, CopyId), SoundnessQuestion>>,
    /// The hosts that have yet to be told of a question.
    pub unasked: BTreeSet<HostName>,
}

/// Whether one copy is sound enough for another to go.
#[derive(Clone, Copy, Debug)]
pub struct SoundnessQuestion {
    /// When the question arose.
    pub asked_at: Seconds,
    /// The same moment, as the host is told it.
    stamp: MonotonicTimestamp,
    repeated_at: Seconds,
}

impl SoundnessQuestion {
    /// Whether the latest report of `copy` has the findings of an examination that began after this question arose.
    pub fn is_examined(&self, cluster: &Cluster, copy: &CopyLocation) -> bool {
        match cluster.copy_report(copy).and_then(|it| it.examined_for) {
            Some(stamp) => stamp.clock == self.stamp.clock && stamp.micros >= self.stamp.micros,
            // An agent of version 10 examines nothing, and reports what it happens to know.
            None => cluster.has_reported_since(&copy.host, self.asked_at),
        }
    }

    /// Whether the question is still being asked, by a leader that has not been paused or replaced since.
    pub fn is_open(&self, cluster: &Cluster) -> bool {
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
    pub fn for_host(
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

    pub fn forget_closed(&self, cluster: &Cluster) {
        self.lists.lock().open.retain(|_, of_host| {
            of_host.retain(|_, question| question.is_open(cluster));
            !of_host.is_empty()
        });
    }
}
