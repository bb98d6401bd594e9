//! The contract that both stores keep.

use std::fmt;

use async_trait::async_trait;
use bytes::Bytes;
use futures_util::{Stream, StreamExt, stream::BoxStream};
use tokio::sync::watch;

use crate::{
    error::Error,
    transaction::{Outcome, Revision, Transaction},
};

/// Versioned keys and values. Reads and transactions are linearizable.
///
/// Dropping the future of a [`commit`](Self::commit) leaves its outcome unknown.
#[async_trait]
pub trait Registry: fmt::Debug + Send + Sync {
    async fn get(&self, key: &str) -> Result<Option<Entry>, Error>;

    /// Every entry under `prefix` at one revision, in key order.
    async fn list(&self, prefix: &str) -> Result<Listing, Error>;

    async fn commit(&self, transaction: Transaction) -> Result<Outcome, Error>;

    /// Every change under `prefix` that is later than `after`, usually a listing's revision.
    fn watch(&self, prefix: &str, after: Revision) -> Watch;

    /// Stands for leader until the campaign is dropped. `advertised` must be unique to the
    /// candidate, like its address: a new campaign that finds its own value in office takes it
    /// for its previous life's, and succeeds it at once.
    fn campaign(&self, advertised: &str) -> Campaign;

    /// What the current leader advertised.
    async fn leader(&self) -> Result<Option<String>, Error>;

    async fn status(&self) -> Result<Status, Error>;
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry {
    pub key: String,
    pub value: Bytes,
    /// The revision that last wrote this key.
    pub version: Revision,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Listing {
    pub entries: Vec<Entry>,
    pub revision: Revision,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Status {
    pub revision: Revision,
    /// The same across restarts. It differs in a [`backup`](crate::backup), in a copy of the
    /// embedded store's file, even one that is put back over the original, and in an etcd cluster
    /// with another id.
    ///
    /// Not every rollback changes it: a file system snapshot does not, nor does an etcd snapshot
    /// restored under the same peer URLs and cluster token. Those show only as a lower revision.
    pub identity: String,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Change {
    pub key: String,
    /// `None` if the key was deleted.
    pub value: Option<Bytes>,
    pub revision: Revision,
}

/// Whole transactions' changes, oldest first. Never empty.
pub type Changes = Vec<Change>;

/// A watch cannot go on without a gap.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the registry no longer has the history to follow; list again and watch from there")]
pub struct Relist;

/// Changes in order, none missed and none repeated. It waits out the store's outages.
pub struct Watch(BoxStream<'static, Changes>);

impl Watch {
    /// The stream ends where the watcher must list again.
    pub(crate) fn new(changes: impl Stream<Item = Changes> + Send + 'static) -> Self {
        Self(changes.fuse().boxed())
    }

    /// Waits for the next changes. Safe to cancel. [`Relist`] is final.
    pub async fn next(&mut self) -> Result<Changes, Relist> {
        self.0.next().await.ok_or(Relist)
    }
}

impl fmt::Debug for Watch {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Watch").finish_non_exhaustive()
    }
}

/// A standing candidacy: after a loss it runs again. Dropping the last clone resigns.
///
/// Leadership saves duplicate work and is no lock: a paused leader learns late that it was
/// replaced. Whatever must happen once needs a transaction's conditions.
#[derive(Clone, Debug)]
pub struct Campaign(pub(crate) watch::Receiver<bool>);

impl Campaign {
    /// Waits until this candidate leads.
    pub async fn won(&self) {
        self.until(true).await;
    }

    /// Waits until this candidate does not lead.
    pub async fn lost(&self) {
        self.until(false).await;
    }

    async fn until(&self, leading: bool) {
        let mut leadership = self.0.clone();
        if leadership.wait_for(|now| *now == leading).await.is_err() {
            // The result is final, and it is the other one.
            std::future::pending().await
        }
    }
}
