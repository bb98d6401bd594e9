//! Follows a prefix through one member, and moves to another when that one falls silent.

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

/// Silence may mean no changes, or a member that is cut off. After this long, it is tested.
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
        Some((watcher.next().await.ok()?, watcher))
    }))
}

type Source = (Arc<Member>, Streaming<WatchResponse>);

struct Watcher {
    cluster: Arc<Cluster>,
    prefix: String,
    /// Every change up to here has been delivered. etcd never splits a revision's events.
    seen: Revision,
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

    /// `None` if no member can be followed just now.
    async fn connect(&mut self) -> Result<Option<Source>, Relist> {
        let Ok((member, probe)) = self.cluster.probe().await else {
            return Ok(None);
        };
        let cluster_id = *self.cluster_id.get_or_insert(probe.header.cluster_id);
        // A restored cluster would wait silently to reach the revision, by a different history.
        if cluster_id != probe.header.cluster_id || probe.header.revision < self.seen.0 {
            return Err(Relist);
        }
        let create = WatchCreate {
            key: keys::encode(&self.prefix),
            range_end: keys::end_of(&self.prefix),
            // One early: etcd 3.4 lets a watch start at the very revision that it compacted,
            // though that revision's deletes are gone. Zero would mean "from now".
            start_revision: self.seen.0.max(1),
        };
        let responses = timeout(MEMBER_TIMEOUT, member.watch(WatchRequest { create })).await;
        Ok(responses
            .ok()
            .and_then(Result::ok)
            .map(|responses| (member, responses)))
    }

    /// `None` if the member is lost.
    async fn receive(&mut self) -> Result<Option<Vec<Event>>, Relist> {
        let Some((member, responses)) = &mut self.source else {
            return Ok(None);
        };
        let member_lost = async {
            loop {
                sleep(SILENCE_MAX).await;
                let probe = timeout(MEMBER_TIMEOUT, member.call(leader_request())).await;
                if !matches!(probe, Ok(Ok(_))) {
                    break;
                }
            }
        };
        tokio::select! {
            biased;
            response = responses.message() => match response {
                Ok(Some(response)) if response.canceled => Err(Relist),
                Ok(response) => Ok(response.map(|response| response.events)),
                // Too large a backlog to receive.
                Err(status) if status.code() == Code::OutOfRange => Err(Relist),
                Err(_) => Ok(None),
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
