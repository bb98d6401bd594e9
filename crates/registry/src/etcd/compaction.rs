//! Discards etcd's history, which would otherwise grow until etcd is full. The leader does this.
//!
//! A listing or a watch whose revision is discarded has to start again, so enough is kept for a reader
//! that is merely slow.

use std::{collections::VecDeque, time::Duration};

use tokio::{
    sync::watch,
    time::{Instant, sleep},
};

use super::{
    cluster::Cluster,
    messages::{Compact, MemberStatus},
};

/// The pause between two rounds. The values here are judgements.
const INTERVAL: Duration = Duration::from_secs(1);
/// This many revisions are kept whatever their age, so a quiet cluster's watches never start again.
const REVISIONS_KEPT: u64 = 1000;
/// Each compaction reads the whole index, so none is made for fewer revisions than this.
const REVISIONS_DISCARDED_MIN: u64 = 100;
/// A larger store takes longer to list. Its history is kept for a second for each MiB, within these
/// bounds. Listing 40,000 records took 154 ms.
const RETENTION_MIN: Duration = Duration::from_secs(2);
const RETENTION_MAX: Duration = Duration::from_mins(2);

/// Compacts whenever `leading` is true. It never returns.
pub(super) async fn run(cluster: &Cluster, leading: &watch::Sender<bool>) {
    // The revisions that etcd had reached at some recent moments, the oldest first.
    let mut samples = VecDeque::new();
    let mut compacted = (0, Instant::now());
    loop {
        sleep(INTERVAL).await;
        if !*leading.borrow() {
            // The store may be restored before the next term, and its revisions then start lower.
            (samples, compacted.0) = (VecDeque::new(), 0);
            continue;
        }
        let Ok(status) = cluster.ask(MemberStatus {}).await else {
            continue;
        };
        let (now, latest) = (Instant::now(), status.header.revision);
        samples.push_back((now, latest));
        let retention = Duration::from_secs(status.bytes_in_use >> 20);
        let retention = retention.clamp(RETENTION_MIN, RETENTION_MAX);
        let mut old_enough = 0;
        while let Some((_, revision)) = samples.pop_front_if(|(at, _)| now - *at >= retention) {
            old_enough = revision;
        }
        let revision = old_enough.min(latest.saturating_sub(REVISIONS_KEPT));
        if revision < compacted.0 + REVISIONS_DISCARDED_MIN || now - compacted.1 < retention / 2 {
            continue;
        }
        // This also fails if etcd or an earlier leader has compacted further.
        if let Err(error) = cluster.ask(Compact { revision }).await {
            tracing::debug!(%error, "cannot compact etcd's history");
        }
        compacted = (revision, now);
    }
}
