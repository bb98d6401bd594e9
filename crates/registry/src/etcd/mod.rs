//! The store that keeps the registry in an etcd cluster, for several controllers.

mod cluster;
mod compaction;
mod connection;
mod election;
mod guard;
mod inspection;
mod keys;
mod member;
mod members;
mod messages;
mod own_member;
mod run;
mod watch;

use std::{net::SocketAddr, sync::Arc, time::Duration};

use async_trait::async_trait;
use rustls::ClientConfig;
use tokio::time::{Instant, sleep};

use self::{
    cluster::{Cluster, leader_request},
    messages::{Compare, KeyValue, MemberList, MemberRemove, MemberStatus, Operation, Range, Txn},
};
pub use self::{
    guard::{Guard, Release},
    own_member::OwnMember,
};
use crate::{
    error::Error,
    registry::{Campaign, Entry, Inspection, Listing, Registry, Status, Watch},
    transaction::{Outcome, Revision, Transaction},
};

/// The most entries in one page of a listing, which bounds the size of a response. The value is a
/// judgement; with it, listing 40,000 records took 154 ms.
const PAGE_ENTRIES: u64 = 4096;

/// How long the removal of a member is tried. etcd refuses it until the others have been connected for 5 s.
const REMOVAL_TIMEOUT: Duration = Duration::from_secs(10);
const REMOVAL_RETRY_DELAY: Duration = Duration::from_millis(250);

/// A client of an etcd cluster.
#[derive(Debug)]
pub(crate) struct Etcd(Arc<Cluster>);

impl Etcd {
    pub(crate) fn new(addresses: &[SocketAddr], tls: Option<ClientConfig>) -> Self {
        Self(Arc::new(Cluster::new(addresses, tls)))
    }
}

#[async_trait]
impl Registry for Etcd {
    async fn get(&self, key: &str) -> Result<Option<Entry>, Error> {
        let request = Range::of(keys::encode(key));
        Ok(self.0.read(request).await?.entries.pop().map(entry))
    }

    async fn get_each(&self, wanted: &[String]) -> Result<Vec<Option<Entry>>, Error> {
        let mut entries = Vec::new();
        for some in wanted.chunks(Transaction::OPERATIONS_MAX) {
            let ranges = some.iter().map(|key| Range::of(keys::encode(key)));
            let results = self.0.read_each(ranges.collect()).await?.into_iter();
            entries.extend(results.map(|mut result| result.entries.pop().map(entry)));
        }
        Ok(entries)
    }

    async fn list(&self, prefix: &str) -> Result<Listing, Error> {
        let key = keys::encode(prefix);
        let range_end = keys::end_of(prefix);
        let mut request = Range {
            key,
            range_end,
            limit: PAGE_ENTRIES,
            revision: 0,
        };
        let mut entries = Vec::new();
        loop {
            let page = self.0.read(request.clone()).await?;
            // Later pages are read at the first page's revision, so that the listing is a snapshot.
            if request.revision == 0 {
                request.revision = page.header.revision;
            }
            if let Some(last) = page.entries.last() {
                request.key = [last.key.as_slice(), &[0]].concat();
            }
            entries.extend(page.entries.into_iter().map(entry));
            if !page.more {
                return Ok(Listing {
                    entries,
                    revision: Revision(request.revision),
                });
            }
        }
    }

    async fn commit(&self, transaction: Transaction) -> Result<Outcome, Error> {
        transaction.validate()?;
        if applies_at_most_once(&transaction) {
            self.0.commit_racing(encode(transaction)).await
        } else {
            self.0.commit_once(encode(transaction)).await
        }
    }

    fn watch(&self, prefix: &str, after: Revision) -> Watch {
        watch::watch(self.0.clone(), prefix.to_owned(), after)
    }

    fn campaign(&self, advertised: &str) -> Campaign {
        election::campaign(self.0.clone(), advertised.to_owned())
    }

    async fn leader(&self) -> Result<Option<String>, Error> {
        let holder = self.0.ask(leader_request()).await?.entries.pop();
        Ok(holder.map(|holder| String::from_utf8_lossy(&holder.value).into_owned()))
    }

    async fn status(&self) -> Result<Status, Error> {
        let identity = self.0.run.name().await?;
        Ok(Status { identity })
    }

    async fn troubles(&self) -> Vec<String> {
        self.0.troubles().await
    }

    fn members(&self) -> Vec<String> {
        self.0
            .members
            .voters()
            .into_iter()
            .map(|(address, _)| address)
            .collect()
    }

    async fn is_member_working(&self, address: &str) -> bool {
        match self
            .0
            .members
            .voters()
            .into_iter()
            .find(|(at, _)| at == address)
        {
            Some((_, Some(member))) => member.call(leader_request()).await.is_ok(),
            _ => false,
        }
    }

    async fn inspect(&self, stranger: ClientConfig) -> Vec<Inspection> {
        inspection::inspect(&self.0.members, stranger).await
    }

    async fn remove_member(&self, address: SocketAddr) -> Result<(), Error> {
        let Some(id) = self.0.members.listed_at(address).map(|it| it.id) else {
            return Ok(());
        };
        let deadline = Instant::now() + REMOVAL_TIMEOUT;
        // The request may reach several members, and fails at all but the first.
        while let Err(error) = self.0.ask(MemberRemove { id }).await {
            let listed = self.0.ask(MemberList {}).await;
            if listed.is_ok_and(|list| list.members.iter().all(|it| it.id != id)) {
                break;
            } else if Instant::now() > deadline {
                return Err(error);
            }
            sleep(REMOVAL_RETRY_DELAY).await;
        }
        Ok(())
    }

    async fn refuses_changes(&self) -> bool {
        let status = self.0.ask(MemberStatus {}).await;
        status.is_ok_and(|status| status.alarms().next().is_some())
    }

    fn explain(&self, failure: &str) -> String {
        self.0.members.explain(failure)
    }

    async fn complain(&self, evidence: &str) -> Result<(), Error> {
        let put = Operation::put(keys::COMPLAINT.into(), evidence.to_owned().into(), 0);
        let request = Txn::new(Vec::new(), vec![put]);
        self.0.ask(request).await.map(drop)
    }

    async fn last_complaint(&self) -> Result<Option<Entry>, Error> {
        let complaint = self.0.ask(Range::of(keys::COMPLAINT)).await?.entries.pop();
        Ok(complaint.map(entry))
    }
}

/// Whether the transaction can take effect only once, however often it is sent.
///
/// That is so if it requires a version of a key that it also writes, because a version never
/// recurs. Requiring that a key is absent is not enough, since the key may be deleted again.
fn applies_at_most_once(transaction: &Transaction) -> bool {
    let mut conditions = transaction.conditions.iter();
    conditions.any(|(key, version)| version.is_some() && transaction.writes.contains_key(key))
}

fn encode(transaction: Transaction) -> Txn {
    let compare = transaction.conditions.iter().map(|(key, version)| {
        Compare::version(keys::encode(key), version.map_or(0, |version| version.0))
    });
    let success = transaction.writes.into_iter().map(|(key, value)| {
        let key = keys::encode(&key);
        match value {
            Some(value) => Operation::put(key, value, 0),
            None => Operation::delete(key),
        }
    });
    Txn::new(compare.collect(), success.collect())
}

fn entry(stored: KeyValue) -> Entry {
    let version = Revision(stored.mod_revision);
    Entry {
        key: keys::decode(&stored.key),
        value: stored.value.into(),
        version,
    }
}
