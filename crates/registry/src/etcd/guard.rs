//! Decides when one member of etcd may start, so that it cannot lose a commit unnoticed if its data has gone back.
//!
//! Raft assumes that no member forgets. One that has can form a quorum with a member that lags, and then overwrite the
//! only other that had a commit. No member can tell whether it has forgotten, so each is held back at every start until
//! one of these is true:
//!
//! 1. **The others have committed something without it.** A majority then has every earlier commit, whatever it lacks.
//! 2. **So many others have been down too that they make a majority together with it.** No client can have kept its
//!    connections to a majority, so a new run begins, and the clients expect that commits may have been lost.
//!
//! The second is what lets a cluster return from a power failure. For the case that a member stays dead, one that
//! runs must also stop for a moment, if nobody has a quorum and another member is waiting.
//!
//! A member counts as down only if its machine refuses the connection. Silence shows nothing, and time decides only
//! when to try something that is always safe. `journal/bugs/review-740-etcd-snapshot-overwrites-a-commit.md` has more.

use std::{io::ErrorKind, net::SocketAddr, sync::Arc, time::Duration};

use futures_util::future::{join_all, select_all};
use rustls::ClientConfig;
use tokio::{
    net::TcpStream,
    time::{Instant, sleep, timeout},
};

use super::{
    cluster::leader_request,
    connection::Connector,
    keys,
    member::Member,
    messages::{ListedMember, MemberList, Method, Operation, Txn},
};

/// The pause between two looks while the member is held back. The times here are judgements.
const HOLD_INTERVAL: Duration = Duration::from_millis(100);
/// The pause between two looks while it runs.
const WATCH_INTERVAL: Duration = Duration::from_secs(1);
/// How long a machine has to refuse a connection.
const CONNECT_TIMEOUT: Duration = Duration::from_millis(500);
/// How long a member has to answer a request.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);
/// How long a member stays down after it has seen the others down, so that they see it too. This outlasts two looks.
const LINGERING: Duration = Duration::from_millis(1500);
/// How long a member runs without a quorum before it makes way. This outlasts two of etcd's elections.
const PATIENCE: Duration = Duration::from_secs(5);

/// Says when one member of etcd may start, and when it must stop so that another can. Its caller runs that member.
#[derive(Debug)]
pub struct Guard {
    connector: Arc<Connector>,
    own: Member,
    others: Vec<Member>,
    /// This doubles with each stop that brings no quorum, because a member with a long log is slow to start. It does
    /// not apply while a stop is the only way to a quorum.
    patience: Duration,
}

impl Guard {
    /// Guards the member that serves clients at `own`. The other voting members serve them at `others`.
    pub fn new(own: SocketAddr, others: &[SocketAddr], tls: Option<ClientConfig>) -> Self {
        let connector = Connector::new(tls);
        let member = |&address| Member::new(address, &connector);
        Self {
            own: member(&own),
            others: others.iter().map(member).collect(),
            patience: PATIENCE,
            connector,
        }
    }

    /// Returns once the member may start. It must not be running.
    pub async fn until_safe_to_start(&self) {
        if self.others.is_empty() {
            return;
        }
        // A full etcd still accepts a deletion.
        let commit = &Txn::new(Vec::new(), vec![Operation::delete(keys::NOTHING.into())]);
        let commits = self.others.iter().map(|other| {
            Box::pin(async move {
                while ask(other, commit.clone()).await.is_none() {
                    sleep(HOLD_INTERVAL).await;
                }
            })
        });
        let majority_is_down = async {
            while self.look().await.down < self.others_for_majority() {
                sleep(HOLD_INTERVAL).await;
            }
            sleep(LINGERING).await;
        };
        tokio::select! {
            _ = select_all(commits) => tracing::info!("the other members have a quorum"),
            () = majority_is_down => tracing::info!("a majority of the members has been down"),
        }
    }

    /// Returns once the member, which is running, must be stopped so that another can start. Meanwhile it calls
    /// `on_change` with the other members' addresses whenever those have changed.
    pub async fn until_in_the_way(&mut self, mut on_change: impl FnMut(&[SocketAddr])) {
        let mut since = None;
        loop {
            sleep(WATCH_INTERVAL).await;
            if ask(&self.own, leader_request()).await.is_some() {
                (since, self.patience) = (None, PATIENCE);
                if let Some(others) = self.changed_others().await {
                    let member = |&address| Member::new(address, &self.connector);
                    self.others = others.iter().map(member).collect();
                    on_change(&others);
                }
                continue;
            }
            let reads = self.others.iter().map(|it| ask(it, leader_request()));
            let (reads, ports) = tokio::join!(join_all(reads), self.look());
            if ports.down == 0 || reads.iter().any(Option::is_some) {
                since = None;
            } else if self.makes_way(since.get_or_insert_with(Instant::now).elapsed(), ports) {
                return;
            }
        }
    }

    /// Decides whether the member stops now, after it has `waited` for a quorum while another was down.
    fn makes_way(&mut self, waited: Duration, Ports { down, open }: Ports) -> bool {
        // Those that run are too few for a quorum, and those that are down are too few to release each other.
        if open < self.others_for_majority() && down <= self.others_for_majority() {
            return waited >= PATIENCE;
        }
        let is_due = waited >= self.patience;
        if is_due {
            self.patience = self.patience.saturating_mul(2);
        }
        is_due
    }

    /// The addresses of the other voting members, if all are known and they are not those that this guard has.
    async fn changed_others(&self) -> Option<Vec<SocketAddr>> {
        let list = ask(&self.own, MemberList {}).await?;
        let others =
            (list.members.iter()).filter(|it| !it.is_learner && it.id != list.header.member_id);
        let others: Vec<_> = others.map(ListedMember::address).collect::<Option<_>>()?;
        let known = self.others.iter().map(|other| &other.address);
        known.ne(&others).then_some(others)
    }

    /// How many other members make a majority together with this one.
    fn others_for_majority(&self) -> usize {
        self.others.len().div_ceil(2)
    }

    async fn look(&self) -> Ports {
        let connect = |other: &Member| timeout(CONNECT_TIMEOUT, TcpStream::connect(other.address));
        let results = join_all(self.others.iter().map(connect)).await;
        let answers = || results.iter().flatten();
        let errors = answers().filter_map(|answer| answer.as_ref().err());
        Ports {
            down: (errors.filter(|error| error.kind() == ErrorKind::ConnectionRefused)).count(),
            open: answers().flatten().count(),
        }
    }
}

/// How many of the other members' ports are in each state. The rest are silent.
struct Ports {
    /// The member is down, on a machine that is up.
    down: usize,
    /// The member runs, or is starting.
    open: usize,
}

async fn ask<M: Method>(member: &Member, request: M) -> Option<M::Response> {
    let result = timeout(REQUEST_TIMEOUT, member.call(request)).await.ok()?;
    (result.inspect_err(|error| tracing::debug!(?error, "a member of etcd has failed a request")))
        .ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn patience_grows_only_while_a_quorum_could_form_without_a_stop() {
        let address = SocketAddr::from(([127, 0, 0, 1], 1));
        let mut guard = Guard::new(address, &[address; 2], None);
        let (beside_a_slow_one, beside_a_dead_one) = (1, 0);
        for (open, stops) in [
            (beside_a_dead_one, true),
            (beside_a_dead_one, true),
            (beside_a_slow_one, true),
            (beside_a_slow_one, false),
            (beside_a_dead_one, true),
        ] {
            assert_eq!(guard.makes_way(PATIENCE, Ports { down: 1, open }), stops);
        }
    }
}
