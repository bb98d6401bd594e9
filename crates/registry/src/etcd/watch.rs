//! Watches a prefix through one member of etcd, and moves to another when that member fails.

use std::{sync::Arc, time::Duration};

use futures_util::stream;
use tokio::time::{sleep, timeout};
use tonic::{Code, Streaming};

use super::{
    cluster::{Cluster, leader_request},
    keys,
    member::Member,
    messages::{Event, WatchCreate, WatchRequest, WatchResponse},
};
use crate::{
    registry::{Change, Changes, Relist, Watch},
    transaction::Revision,
};

/// How long a watch may be silent before its member is tested with a read. Silence may mean that
/// nothing has changed, or that the member is cut off. The times here are judgements.
const SILENCE_MAX: Duration = Duration::from_millis(500);
const MEMBER_TIMEOUT: Duration = Duration::from_secs(1);
const RECONNECT_PAUSE: Duration = Duration::from_millis(100);

pub(super) fn watch(cluster: Arc<Cluster>, prefix: String, after: Revision) -> Watch {
    let watcher = Watcher {
        cluster,
        prefix,
        seen: after,
        cluster_id: None,
        source: None,
    };
    Watch::new(stream::unfold(watcher, |mut watcher| async {
        match watcher.next().await {
            Ok(changes) => Some((changes, watcher)),
            // `Watch` reports the end of its stream as `Relist`.
            Err(Relist) => None,
        }
    }))
}

type Source = (Arc<Member>, Streaming<WatchResponse>);

/// The state of one watch, which outlasts its connection to any one member.
struct Watcher {
    cluster: Arc<Cluster>,
    prefix: String,
    /// Every change up to this revision has been delivered. etcd never divides the events of one
    /// revision between responses.
    seen: Revision,
    /// The id of the cluster that the watch first connected to.
    cluster_id: Option<u64>,
    source: Option<Source>,
}

impl Watcher {
    async fn next(&mut self) -> Result<Changes, Relist> {
        loop {
            if self.source.is_none() {
                self.source = self.connect().await?;
            }
            let Some(events) = self.receive().await? else {
                self.source = None;
                sleep(RECONNECT_PAUSE).await;
                continue;
            };
            let changes = events.into_iter().map(change);
            let changes: Changes = changes
                .filter(|change| change.revision > self.seen)
                .collect();
            if let Some(last) = changes.last() {
                self.seen = last.revision;
                return Ok(changes);
            }
        }
    }

    /// Starts a watch on a healthy member. Returns `None` if there is none at the moment.
    async fn connect(&mut self) -> Result<Option<Source>, Relist> {
        let (member, probe) = match self.cluster.probe().await {
            Ok(healthy) => healthy,
            Err(error) => {
                tracing::debug!(%error, "no member of etcd can be watched");
                return Ok(None);
            }
        };
        let cluster_id = *self.cluster_id.get_or_insert(probe.header.cluster_id);
        // The cluster has been restored. A watch on it would wait silently until a different
        // history reached the same revision.
        if cluster_id != probe.header.cluster_id || probe.header.revision < self.seen.0 {
            return Err(Relist);
        }
        let create = WatchCreate {
            key: keys::encode(&self.prefix),
            range_end: keys::end_of(&self.prefix),
            // The watch starts one revision early, and `next` drops the repeated events. etcd 3.4
            // lets a watch start at exactly the revision that it compacted, although that
            // revision's deletes are gone. A start of zero would mean "from now".
            start_revision: self.seen.0.max(1),
        };
        let responses = timeout(MEMBER_TIMEOUT, member.watch(WatchRequest { create })).await;
        match responses {
            Ok(Ok(responses)) => return Ok(Some((member, responses))),
            Ok(Err(error)) => tracing::debug!(?error, "a member of etcd refused a watch"),
            Err(error) => tracing::debug!(%error, "a member of etcd did not start a watch in time"),
        }
        Ok(None)
    }

    /// Waits for the member's next events. Returns `None` if the member has failed.
    async fn receive(&mut self) -> Result<Option<Vec<Event>>, Relist> {
        let Some((member, responses)) = &mut self.source else {
            return Ok(None);
        };
        let member_lost = async {
            loop {
                sleep(SILENCE_MAX).await;
                let probe = timeout(MEMBER_TIMEOUT, member.call(leader_request())).await;
                match probe {
                    Ok(Ok(_)) => {}
                    Ok(Err(error)) => break tracing::debug!(?error, "a watched member has failed"),
                    Err(error) => break tracing::debug!(%error, "a watched member is silent"),
                }
            }
        };
        tokio::select! {
            biased;
            response = responses.message() => match response {
                Ok(Some(response)) if response.canceled => Err(Relist),
                Ok(response) => Ok(response.map(|response| response.events)),
                // The missed changes are too large to receive in one response.
                Err(status) if status.code() == Code::OutOfRange => Err(Relist),
                Err(status) => {
                      tracing::debug!(%status, "a watch has lost its member of etcd");
                      Ok(None)
                  }
            },
            () = member_lost => Ok(None),
        }
    }
}

fn change(event: Event) -> Change {
    let Event { deleted, entry } = event;
    let value = (!deleted).then(|| entry.value.into());
    Change {
        key: keys::decode(&entry.key),
        value,
        revision: Revision(entry.mod_revision),
    }
}
