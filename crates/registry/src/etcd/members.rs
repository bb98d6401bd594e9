//! The members that a client talks to: those whose addresses it was given, and those that etcd has listed since.
//!
//! Members are told apart by their ids. An address may lead to a member through a proxy, and so differ from the
//! one that the member advertises.

use std::{
    net::SocketAddr,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use parking_lot::Mutex;

use super::{connection::Connector, member::Member, messages::ListedMember};

#[derive(Debug)]
pub(super) struct Members {
    pub connector: Arc<Connector>,
    /// These are never dropped, because the cluster may be restored at its old addresses.
    given: Vec<Arc<Member>>,
    listed: Mutex<Listed>,
}

#[derive(Debug, Default)]
struct Listed {
    /// The voting members, as etcd last listed them.
    voters: Vec<ListedMember>,
    /// The connections to those of them that no given address leads to.
    added: Vec<Arc<Member>>,
}

impl Members {
    pub(super) fn new(addresses: &[SocketAddr], connector: Arc<Connector>) -> Self {
        let member = |&address| Arc::new(Member::new(address, &connector));
        Self {
            given: addresses.iter().map(member).collect(),
            listed: Mutex::default(),
            connector,
        }
    }

    /// See [`crate::Registry::explain`].
    pub(super) fn explain(&self, failure: &str) -> String {
        self.connector.explain(failure)
    }

    /// Every address that may lead to a member.
    pub(super) fn all(&self) -> Vec<Arc<Member>> {
        [&self.given[..], &self.listed.lock().added].concat()
    }

    /// The addresses that requests may go to. One that was added counts once the listed member has answered there.
    pub(super) fn usable(&self) -> Vec<Arc<Member>> {
        let Listed { voters, added } = &*self.listed.lock();
        let added = (added.iter()).filter(|member| voters.iter().any(|it| is_at(it, member)));
        self.given.iter().chain(added).cloned().collect()
    }

    /// The addresses that ought to answer, which leaves out that of a member which has been removed.
    pub(super) fn expected(&self) -> Vec<Arc<Member>> {
        let mut members = self.all();
        let voters = &self.listed.lock().voters;
        let is_found = |voter| members.iter().any(|member| may_be_at(voter, member));
        if !voters.is_empty() && voters.iter().all(is_found) {
            members.retain(|member| voters.iter().any(|voter| may_be_at(voter, member)));
        }
        members
    }

    /// The address of each voting member, and the connection to it. Until etcd has listed them, they are the given ones.
    pub(super) fn voters(&self) -> Vec<(String, Option<Arc<Member>>)> {
        let members = self.all();
        let voters = &self.listed.lock().voters;
        let find = |voter: &ListedMember| {
            let member = members.iter().find(|it| may_be_at(voter, it));
            // A member that listens on every interface often advertises that.
            let advertised = voter.address().filter(|it| !it.ip().is_unspecified());
            let address = advertised.or(member.map(|it| it.address));
            (
                address.map(|it| it.to_string()).unwrap_or_default(),
                member.cloned(),
            )
        };
        match voters.is_empty() {
            true => members
                .iter()
                .map(|it| (it.address.to_string(), Some(it.clone())))
                .collect(),
            false => voters.iter().map(find).collect(),
        }
    }

    /// The voting member that `address` leads to, as etcd last listed it.
    pub(super) fn listed_at(&self, address: SocketAddr) -> Option<ListedMember> {
        let member = self.all().into_iter().find(|it| it.address == address)?;
        let voters = &self.listed.lock().voters;
        voters.iter().find(|it| may_be_at(it, &member)).cloned()
    }

    /// Takes in etcd's list of `voters`, and connects to those that no given address leads to.
    pub(super) fn follow(&self, voters: Vec<ListedMember>) {
        let is_given = |voter: &&ListedMember| {
            (self.given.iter()).any(|it| is_at(voter, it) || voter.address() == Some(it.address))
        };
        let missing = voters.iter().filter(|voter| !is_given(voter));
        let mut listed = self.listed.lock();
        let added = missing.filter_map(ListedMember::address).map(|address| {
            let known = listed.added.iter().find(|it| it.address == address);
            (known.cloned()).unwrap_or_else(|| Arc::new(Member::new(address, &self.connector)))
        });
        let added = added.collect();
        *listed = Listed { voters, added };
    }
}

fn may_be_at(voter: &ListedMember, member: &Member) -> bool {
    is_at(voter, member) || voter.address() == Some(member.address)
}

/// Whether `voter` is the last that has answered at the address of `member`.
fn is_at(voter: &ListedMember, member: &Member) -> bool {
    voter.id == member.id.load(Relaxed)
}
