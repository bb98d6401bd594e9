//! What a guard reads from the member that it runs.

use std::net::SocketAddr;

use rustls::ClientConfig;

use super::{
    connection::Connector,
    guard::ask,
    keys::{self, LINEAGE},
    member::Member,
    messages::{Compare, Operation, Range, Txn},
};
use crate::registry::{Entry, random_name};

/// A client of one member. Unlike a [`Registry`](crate::Registry), it takes no part in naming the run. Each call
/// returns `None` if the member does not answer as part of a majority.
#[derive(Debug)]
pub struct OwnMember(Member);

impl OwnMember {
    /// A client of the member that serves clients at `address`.
    pub fn new(address: SocketAddr, tls: Option<ClientConfig>) -> Self {
        Self(Member::new(address, &Connector::new(tls)))
    }

    /// The registry's entries under `prefix`.
    pub async fn entries(&self, prefix: &str) -> Option<Vec<Entry>> {
        let range = Range {
            range_end: keys::end_of(prefix),
            ..Range::of(keys::encode(prefix))
        };
        let stored = ask(&self.0, range).await?.entries;
        Some(stored.into_iter().map(super::entry).collect())
    }

    /// The name that tells this etcd from one that is made anew in its place. If it has none, it is given `known`, or
    /// else a random one.
    pub async fn lineage(&self, known: Option<&str>) -> Option<String> {
        if let Some(stored) = ask(&self.0, Range::of(LINEAGE)).await?.entries.pop() {
            return Some(String::from_utf8_lossy(&stored.value).into_owned());
        }
        let name = known.map_or_else(random_name, str::to_owned);
        let put = Operation::put(LINEAGE.into(), name.clone().into(), 0);
        let request = Txn::new(vec![Compare::has_value(LINEAGE, None)], vec![put]);
        ask(&self.0, request).await?.succeeded.then_some(name)
    }
}
