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
//! A member counts as down only if its machine refuses the connection, or if its guard says so on the port that the
//! member would have for its peers. Silence shows nothing, and time decides only
//! when to try something that is always safe. `journal/bugs/review-740-etcd-snapshot-overwrites-a-commit.md` has more.

use std::{
    future::pending,
    io::ErrorKind,
    net::{IpAddr, SocketAddr},
    sync::Arc,
    time::Duration,
};

use futures_util::future::{join_all, select_all};
use rustls::ClientConfig;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    sync::mpsc,
    time::{Instant, sleep, sleep_until, timeout},
};

use super::{
    cluster::leader_request,
    connection::Connector,
    keys,
    member::Member,
    messages::{ListedMember, MemberList, Method, Operation, Range, Txn},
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
/// What a guard says to whoever connects while it holds its member back.
const GREETING: &[u8] = b"tidewater etcd-guard holds this member back\n";

/// Why a member need not be held back any longer.
#[derive(Debug, PartialEq, Eq)]
pub enum Release {
    /// It has no others, or a majority has been down.
    ColdStart,
    /// The others have committed without it. It must not join them if it is of another etcd than theirs.
    Quorum {
        /// Their [lineage](super::OwnMember::lineage).
        lineage: Option<String>,
    },
}

/// Says when one member of etcd may start, and when it must stop so that another can. Its caller runs that member.
#[derive(Debug)]
pub struct Guard {
    connector: Arc<Connector>,
    own: Member,
    others: Vec<Member>,
    peer_port: Option<u16>,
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
            peer_port: None,
            patience: PATIENCE,
            connector,
        }
    }

    /// Has the guards speak to each other on this port, which the members use among themselves.
    #[must_use]
    pub fn with_peer_port(self, peer_port: Option<u16>) -> Self {
        Self { peer_port, ..self }
    }

    /// Returns once the member may start. It must not be running.
    pub async fn until_safe_to_start(&self) -> Release {
        if self.others.is_empty() {
            return Release::ColdStart;
        }
        let commits = self.others.iter().map(|other| {
            Box::pin(async move {
                loop {
                    match commit(other).await {
                        Some(release) => return release,
                        None => sleep(HOLD_INTERVAL).await,
                    }
                }
            })
        });
        let (callers, unknown) = mpsc::channel(self.others.len());
        let majority_is_down = async {
            while self.look().await.down < self.others_for_majority() {
                sleep(HOLD_INTERVAL).await;
            }
            sleep(LINGERING).await;
        };
        tokio::select! {
            (release, ..) = select_all(commits) => release,
            Some(release) = self.commit_with_successors(unknown) => release,
            () = majority_is_down => Release::ColdStart,
            never = self.greet(callers) => never,
        }
    }

    /// Whether the others know the member to have run before. Returns `None` if none of them answers.
    pub async fn has_run_before(&self) -> Option<bool> {
        let lists = join_all(self.others.iter().map(|it| ask(it, MemberList {}))).await;
        let own = Some(self.own.address);
        (lists.into_iter().flatten())
            .map(|list| list.members.iter().any(|it| it.address() == own))
            .max()
    }

    /// Tells whoever connects to the member's port for peers that it is down, because a firewall may drop the kernel's
    /// refusal. It passes on the `callers` that are not known as members, and never returns.
    async fn greet(&self, callers: mpsc::Sender<IpAddr>) -> Release {
        let Some(port) = self.peer_port else {
            return pending().await;
        };
        loop {
            if let Ok(listener) = TcpListener::bind((self.own.address.ip(), port)).await {
                while let Ok((mut socket, caller)) = listener.accept().await {
                    let _has_hung_up = socket.write_all(GREETING).await;
                    if self.others.iter().all(|it| it.address.ip() != caller.ip()) {
                        let _will_call_again = callers.try_send(caller.ip());
                    }
                }
            }
            sleep(HOLD_INTERVAL).await;
        }
    }

    /// Commits through one of the `callers` that counts this member as its peer. Every member that this one knew may
    /// have been replaced while it was down.
    async fn commit_with_successors(&self, mut callers: mpsc::Receiver<IpAddr>) -> Option<Release> {
        let own = self.own.address;
        loop {
            let caller = Member::new((callers.recv().await?, own.port()).into(), &self.connector);
            if let Some(list) = ask(&caller, MemberList {}).await
                && list.members.iter().any(|it| it.address() == Some(own))
                && let Some(release) = commit(&caller).await
            {
                return Some(release);
            }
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

    /// Returns after `turn`, or later if another member is seen to be down: then it returns once none has been for `rest`.
    pub async fn until_turn(&self, turn: Duration, rest: Duration) {
        let mut due = Instant::now() + turn;
        while Instant::now() < due {
            sleep_until(due.min(Instant::now() + WATCH_INTERVAL)).await;
            if self.look().await.down > 0 {
                due = due.max(Instant::now() + rest);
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
        let ask = |other: &Member| timeout(CONNECT_TIMEOUT, self.is_down(other.address));
        let results = join_all(self.others.iter().map(ask)).await;
        let count = |is_down| {
            results
                .iter()
                .filter(|it| **it == Ok(Some(is_down)))
                .count()
        };
        Ports {
            down: count(true),
            open: count(false),
        }
    }

    /// Whether the member that would serve clients at `address` is down, if its machine or its guard says.
    async fn is_down(&self, address: SocketAddr) -> Option<bool> {
        let by_machine = async {
            match TcpStream::connect(address).await {
                Ok(_) => Some(false),
                Err(error) => (error.kind() == ErrorKind::ConnectionRefused).then_some(true),
            }
        };
        let by_guard = async {
            // A member that runs would log the connection, and has usually answered by then.
            sleep(HOLD_INTERVAL).await;
            let mut socket = TcpStream::connect((address.ip(), self.peer_port?))
                .await
                .ok()?;
            let mut said = [0; GREETING.len()];
            socket.read_exact(&mut said).await.ok()?;
            (said == GREETING).then_some(true)
        };
        tokio::select! {
            answer @ Some(_) = by_machine => answer,
            answer @ Some(_) = by_guard => answer,
            else => None,
        }
    }
}

/// Has `member` commit something that changes nothing. A full etcd still accepts a deletion.
async fn commit(member: &Member) -> Option<Release> {
    let operations = vec![
        Operation::delete(keys::NOTHING.into()),
        Operation::read(Range::of(keys::LINEAGE)),
    ];
    let response = ask(member, Txn::new(Vec::new(), operations)).await?;
    let lineage = response.value_of(keys::LINEAGE);
    Some(Release::Quorum { lineage })
}

/// How many of the other members' ports are in each state. The rest are silent.
struct Ports {
    /// The member is down, on a machine that is up.
    down: usize,
    /// The member runs, or is starting.
    open: usize,
}

pub(super) async fn ask<M: Method>(member: &Member, request: M) -> Option<M::Response> {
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
