//! The [`Registry`] trait, which both stores implement, and the types that it returns.

use std::{
    fmt,
    hash::{BuildHasher, RandomState},
};

use async_trait::async_trait;
use bytes::Bytes;
use futures_util::{Stream, StreamExt, stream::BoxStream};
use tokio::sync::watch;

use crate::{
    error::Error,
    transaction::{Outcome, Revision, Transaction},
};

/// A store of versioned keys and values. Reads and transactions are linearizable.
///
/// To change a key, a caller reads it, and commits a [`Transaction`] on condition that its version
/// is unchanged. To keep a cache, a caller lists a prefix, and watches from the listing's revision.
///
/// Dropping the future of a [`commit`](Self::commit) leaves its outcome unknown.
#[async_trait]
pub trait Registry: fmt::Debug + Send + Sync {
    /// Returns the key's entry, or `None` if the key does not exist.
    async fn get(&self, key: &str) -> Result<Option<Entry>, Error>;

    /// Returns what [`get`](Self::get) would for each of `keys`, with as few requests as the store
    /// allows. The entries need not be of one revision.
    async fn get_each(&self, keys: &[String]) -> Result<Vec<Option<Entry>>, Error> {
        let mut entries = Vec::new();
        for key in keys {
            entries.push(self.get(key).await?);
        }
        Ok(entries)
    }

    /// Returns every entry under `prefix` as of one revision, in key order.
    async fn list(&self, prefix: &str) -> Result<Listing, Error>;

    /// Applies all of the transaction's writes durably if its conditions hold, and otherwise none.
    async fn commit(&self, transaction: Transaction) -> Result<Outcome, Error>;

    /// Follows the changes under `prefix` that are later than `after`, which is usually the
    /// revision of a listing.
    fn watch(&self, prefix: &str, after: Revision) -> Watch;

    /// Enters the election for leader, until the campaign is dropped.
    ///
    /// `advertised` must be unique to the candidate, as its address is. If a new campaign finds
    /// that the leader advertises the same value, it assumes that this process has restarted, and
    /// takes over without waiting for the old lease to expire.
    fn campaign(&self, advertised: &str) -> Campaign;

    /// Returns the value that the current leader advertised, or `None` if there is no leader.
    async fn leader(&self) -> Result<Option<String>, Error>;

    /// Names the store's current run, so that a caller can tell whether commits may have been lost.
    ///
    /// The answer covers every read and commit that this client completed before the call, but not
    /// what a watch has delivered. After a read or a commit, the call takes one round trip to a
    /// store that has several members. It can take a few seconds when the client has just started,
    /// or has been cut off.
    async fn status(&self) -> Result<Status, Error>;

    /// Describes, for an operator, each part of the store that does not work now. The store as a
    /// whole may still be available.
    async fn troubles(&self) -> Vec<String>;

    /// The `IP:PORT` of each voting member of a replicated store, as far as this client knows them. It is empty for
    /// a member that has never started. A store that is part of this process has no members.
    fn members(&self) -> Vec<String> {
        Vec::new()
    }

    /// Whether that one of the [`members`](Self::members) answers as part of a majority. The caller must apply a timeout.
    async fn is_member_working(&self, _address: &str) -> bool {
        false
    }

    /// Looks at how each member is secured. `stranger` shows a trusted certificate that the members must refuse, with
    /// the wrong key. Of a member that does not answer, this returns what was last known.
    async fn inspect(&self, _stranger: rustls::ClientConfig) -> Vec<Inspection> {
        Vec::new()
    }

    /// Removes the member that was [inspected](Registry::inspect) at `address`, so that the others send it nothing more.
    /// It is harmless to repeat.
    async fn remove_member(&self, _address: std::net::SocketAddr) -> Result<(), Error> {
        Ok(())
    }

    /// Whether the store is known to refuse every commit although it answers reads, as a full etcd does.
    async fn refuses_changes(&self) -> bool {
        false
    }

    /// Returns `failure`, followed by the reasons that the store has lately given for refusing any request. It is
    /// for a failure that such a refusal may have caused, such as that there is no leader.
    fn explain(&self, failure: &str) -> String {
        failure.to_owned()
    }

    /// Tells the leader that this candidate cannot reach it. A store that only one process can open
    /// has no use for that.
    async fn complain(&self, _evidence: &str) -> Result<(), Error> {
        Ok(())
    }

    /// Returns the evidence in the last call of [`complain`](Self::complain), by any client. The entry's version
    /// changes with each call.
    async fn last_complaint(&self) -> Result<Option<Entry>, Error> {
        Ok(None)
    }
}

/// How one member of a replicated store is secured.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Inspection {
    /// Whether the member has answered just now. Otherwise the rest is what was last known.
    pub has_answered: bool,
    /// Where it serves clients.
    pub address: std::net::SocketAddr,
    /// Its name, if the store has listed it.
    pub name: Option<String>,
    /// The certificate that it shows, in DER, if it has ever answered.
    pub certificate: Option<Vec<u8>>,
    /// The ports at which it is known to admit any trusted certificate, or to ask for none.
    pub open_ports: Vec<std::net::SocketAddr>,
}

/// A key with its current value.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry {
    /// The whole key, including any prefix that was asked for.
    pub key: String,
    /// The value, which the registry does not interpret.
    pub value: Bytes,
    /// The revision that last wrote this key.
    pub version: Revision,
}

/// The entries under one prefix, at one instant.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Listing {
    /// The entries, in key order.
    pub entries: Vec<Entry>,
    /// The store's revision at that instant.
    pub revision: Revision,
}

/// Which run of the store this is. A run is a period in which the store cannot have lost a commit.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Status {
    /// The run's random name. Two calls, by any clients, return the same name only if no commit can
    /// have been lost between them.
    ///
    /// A new name does not mean that anything was lost, because a store that has restarted cannot
    /// tell whether it was restored meanwhile. The embedded store begins a new run whenever it is
    /// opened, and after a failure if its file has changed meanwhile. In etcd, a run lasts while some
    /// client stays connected to a majority of the members.
    pub identity: String,
}

/// Returns a name that no other call returns, on any machine.
pub(crate) fn random_name() -> String {
    // This hasher's keys come from the operating system. A generator that is seeded from the clock
    // could repeat itself on a machine that was restored from a snapshot.
    let random = || RandomState::new().hash_one(());
    format!("{:016x}{:016x}", random(), random())
}

/// One key's change, as a [`Watch`] reports it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Change {
    /// The key that changed.
    pub key: String,
    /// The new value, or `None` if the key was deleted.
    pub value: Option<Bytes>,
    /// The revision of the transaction that made the change.
    pub revision: Revision,
}

/// The changes of one or more whole transactions, oldest first. The list is never empty.
pub type Changes = Vec<Change>;

/// A watch cannot continue without missing changes. The caller must list again, and start a new
/// watch from that listing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the registry no longer has the history to follow; list again and watch from there")]
pub struct Relist;

/// How many of a store's batches of changes a [`Watch`] delivers together, if they have arrived. It is only a bound.
const BATCHES_JOINED_MAX: usize = 256;

/// A stream of changes in order, with none missed and none repeated. While the store is
/// unavailable, the watch waits and does not fail.
pub struct Watch(BoxStream<'static, Changes>);

impl Watch {
    /// Wraps a store's stream of changes. The end of that stream is reported as [`Relist`].
    pub(crate) fn new(changes: impl Stream<Item = Changes> + Send + 'static) -> Self {
        // A caller that waits for a lock before each batch would otherwise fall behind a busy store.
        let batches = changes.ready_chunks(BATCHES_JOINED_MAX);
        Self(
            batches
                .map(|all| all.into_iter().flatten().collect())
                .boxed(),
        )
    }

    /// Waits for the next changes. It is safe to cancel. After [`Relist`], every call returns that.
    pub async fn next(&mut self) -> Result<Changes, Relist> {
        self.0.next().await.ok_or(Relist)
    }
}

impl fmt::Debug for Watch {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Watch").finish_non_exhaustive()
    }
}

/// A candidacy for leader, which stays in the election after losing it. Dropping the last clone
/// withdraws the candidacy, and gives up the leadership.
///
/// Leadership only avoids duplicate work. It is not a lock, because a leader that was paused learns
/// late that it has been replaced. Whatever must happen only once needs a transaction's conditions.
#[derive(Clone, Debug)]
pub struct Campaign(pub(crate) watch::Receiver<bool>);

impl Campaign {
    /// Waits until this candidate leads, which it never will once the election's task has ended.
    pub async fn won(&self) {
        if self.0.clone().wait_for(|leads| *leads).await.is_err() {
            std::future::pending().await
        }
    }

    /// Waits until the present term is over, if there is one. The candidate may have won the next by then.
    pub async fn lost(&self) {
        let mut leadership = self.0.clone();
        let leads = *leadership.borrow_and_update();
        if leads && leadership.changed().await.is_err() {
            std::future::pending().await
        }
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[test]
    fn the_end_of_a_term_is_noticed_although_the_next_has_begun() {
        let (leadership, leading) = watch::channel(true);
        let campaign = Campaign(leading);
        let mut lost = campaign.lost().boxed();
        assert_eq!((&mut lost).now_or_never(), None);
        leadership.send_replace(false);
        leadership.send_replace(true);
        assert_eq!(lost.now_or_never(), Some(()));
        assert_eq!(campaign.lost().now_or_never(), None);
    }
}
