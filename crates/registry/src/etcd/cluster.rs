//! Sends requests to an etcd cluster, and fails over between its members.
//!
//! A member that is paused or cut off cannot be told from one that is merely slow. If a request
//! were timed out and retried, the slow first attempt could commit, and the retry would then report
//! a conflict to the caller that had won. So the first attempt stays open while the next member is
//! asked too, and the first response wins. This is known as hedging, and [`Race`] implements it. It
//! is used only for requests that can take effect at most once, or that are harmless to repeat.

use std::{
    collections::BTreeSet,
    net::SocketAddr,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use futures_util::{
    StreamExt,
    future::{BoxFuture, join, join_all},
    stream::FuturesUnordered,
};
use rustls::ClientConfig;
use tokio::time::{Instant, sleep_until, timeout_at};

use super::{
    connection::Connector,
    keys,
    member::{Failure, FailureKind, Member},
    members::Members,
    messages::{MemberStatus, Method, Operation, Range, RangeResponse, Txn, TxnResponse},
    run::RunMonitor,
};
use crate::{
    error::Error,
    transaction::{Outcome, Revision},
};

/// The time allowed for a request. It outlasts two of etcd's elections at its default timing.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
/// How long a member may be silent before the next one is asked too. A guest is paused while a
/// handoff waits for its transaction, so this is short. It and the next value are judgements, and
/// `journal/registry.md` has the failover times that they give.
const PAUSE_AFTER_SILENCE: Duration = Duration::from_millis(300);
/// The same for a transaction of more than this many operations. No guest waits for one, and its copies would slow all else.
const PAUSE_IF_LARGE: Duration = Duration::from_secs(2);
const SMALL_OPERATIONS_MAX: usize = 64;
/// How long after a member's error the next one is asked.
const PAUSE_AFTER_FAILURE: Duration = Duration::from_millis(30);
/// After a conflict, how long to wait for the other open attempts. One of them may have committed,
/// and so have caused the conflict.
const CONFLICT_GRACE: Duration = Duration::from_secs(1);
const SILENCE: &str = "no member of etcd answered in time";

/// The connections to all the members of one etcd cluster.
#[derive(Debug)]
pub(super) struct Cluster {
    pub members: Arc<Members>,
    /// The place among [`Members::usable`] of the member that answered last, which is asked first.
    preferred: AtomicUsize,
    pub run: RunMonitor,
}

impl Cluster {
    pub(super) fn new(addresses: &[SocketAddr], tls: Option<ClientConfig>) -> Self {
        Self::with_connector(addresses, Connector::new(tls))
    }

    /// Another client of the same members. It has its own connections, which the caller's runtime serves.
    pub(super) fn apart(&self) -> Self {
        Self::with_connector(&self.addresses(), self.members.connector.clone())
    }

    /// The addresses that requests may go to.
    pub(super) fn addresses(&self) -> Vec<SocketAddr> {
        self.members.usable().iter().map(|it| it.address).collect()
    }

    fn with_connector(addresses: &[SocketAddr], connector: Arc<Connector>) -> Self {
        let members = Arc::new(Members::new(addresses, connector));
        Self {
            run: RunMonitor::new(members.clone()),
            members,
            preferred: AtomicUsize::new(0),
        }
    }

    /// Reads a range inside a transaction, so that the response names its run.
    pub(super) async fn read(&self, range: Range) -> Result<RangeResponse, Error> {
        Ok(self.read_each(vec![range]).await?.remove(0))
    }

    /// Reads several ranges in one transaction, and returns one result for each.
    pub(super) async fn read_each(&self, ranges: Vec<Range>) -> Result<Vec<RangeResponse>, Error> {
        let count = ranges.len();
        let request = Txn::new(
            Vec::new(),
            ranges.into_iter().map(Operation::read).collect(),
        );
        let results = self.ask(request).await?.results;
        if results.len() < count {
            return Err(Error::Unavailable("etcd left out a result".into()));
        }
        let ranges = results.into_iter().map(|result| result.range);
        Ok(ranges.take(count).collect())
    }

    /// Sends a request that is harmless to repeat, and returns the first response.
    pub(super) async fn ask<M: Method>(&self, request: M) -> Result<M::Response, Error> {
        let (_member, response) = self.first_response(request).await?;
        Ok(response)
    }

    /// Finds a member that has just been in touch with a quorum.
    pub(super) async fn probe(&self) -> Result<(Arc<Member>, RangeResponse), Error> {
        self.first_response(leader_request()).await
    }

    /// Asks every member for a read that needs a quorum, and describes each one that fails. It also
    /// describes the cluster's alarms, because a member that is full still answers reads.
    pub(super) async fn troubles(&self) -> Vec<String> {
        let deadline = Instant::now() + REQUEST_TIMEOUT;
        let checks = self
            .members
            .expected()
            .into_iter()
            .map(|member| async move {
                match timeout_at(deadline, member.call(leader_request())).await {
                    Ok(result) => result.err().map(|it| self.members.explain(&it.description)),
                    Err(_) => Some(format!("etcd at {} does not answer", member.address)),
                }
            });
        let (failures, status) = join(join_all(checks), self.ask(MemberStatus {})).await;
        let alarms = status.iter().flat_map(|status| status.alarms());
        let alarms = BTreeSet::from_iter(alarms)
            .into_iter()
            .map(|name| match name {
                "NOSPACE" => "etcd is full, and refuses every change".to_owned(),
                name => format!("etcd has the alarm {name}, and refuses every change"),
            });
        failures.into_iter().flatten().chain(alarms).collect()
    }

    /// Commits a transaction through whichever member responds first. The transaction's writes must
    /// make its own conditions false for good, because several members may receive it.
    pub(super) async fn commit_racing(&self, transaction: Txn) -> Result<Outcome, Error> {
        let pause = match transaction.success.len() > SMALL_OPERATIONS_MAX {
            true => PAUSE_IF_LARGE,
            false => PAUSE_AFTER_SILENCE,
        };
        let mut race = Race::new(self, transaction, pause);
        let mut conflict = false;
        while let Some((_, response)) = race.next_response().await {
            if response.succeeded {
                return Ok(outcome(&response));
            }
            conflict = true;
            race.finish_within(CONFLICT_GRACE);
        }
        // A conflict proves nothing while another attempt is unaccounted for: it may be the cause.
        match (race.in_doubt(), conflict) {
            (true, _) => Err(Error::OutcomeUnknown(race.into_failure().description)),
            (false, true) => Ok(Outcome::Conflict),
            (false, false) => Err(not_applied(race.into_failure())),
        }
    }

    /// Commits a transaction that must not be sent twice, because a second copy could take effect
    /// late, for example after a delete, which it would undo. This finds a healthy member first,
    /// and retries only when the request certainly did not reach etcd's log.
    pub(super) async fn commit_once(&self, transaction: Txn) -> Result<Outcome, Error> {
        let retry_until = Instant::now() + REQUEST_TIMEOUT;
        loop {
            let (member, _) = self.probe().await?;
            let deadline = Instant::now() + REQUEST_TIMEOUT;
            let failure = match timeout_at(deadline, self.call(&member, transaction.clone())).await
            {
                Ok(Ok(response)) => return Ok(outcome(&response)),
                Ok(Err(failure)) => self.explained(failure),
                Err(_) => return Err(Error::OutcomeUnknown(self.members.explain(SILENCE))),
            };
            match failure.kind {
                FailureKind::NotProposed if Instant::now() < retry_until => {
                    tokio::time::sleep(PAUSE_AFTER_FAILURE).await;
                }
                FailureKind::NotProposed | FailureKind::Refused => {
                    return Err(not_applied(failure));
                }
                FailureKind::OutOfRange | FailureKind::Unknown => {
                    return Err(Error::OutcomeUnknown(failure.description));
                }
            }
        }
    }

    /// Adds what other members have said. The last to fail may be one that is merely down.
    fn explained(&self, mut failure: Failure) -> Failure {
        if failure.kind != FailureKind::Refused {
            failure.description = self.members.explain(&failure.description);
        }
        failure
    }

    /// Sends a request to one member, and shows the response to the monitor of the run.
    async fn call<M: Method>(&self, member: &Member, request: M) -> Result<M::Response, Failure> {
        let sent_at = Instant::now();
        let (connection, response) = member.on_one_connection(member.call(request)).await?;
        if let Some(response) = M::as_transaction(&response) {
            self.run.observe(connection, response);
            *member.last_answer.lock() = Some((sent_at, Instant::now()));
        }
        Ok(response)
    }

    async fn first_response<M: Method>(
        &self,
        request: M,
    ) -> Result<(Arc<Member>, M::Response), Error> {
        let mut race = Race::new(self, request, PAUSE_AFTER_SILENCE);
        let response = race.next_response().await;
        response.ok_or_else(|| not_applied(race.into_failure()))
    }
}

/// Returns a read of the leader key. The read is small and linearizable, so it also serves to test
/// that a member is in touch with a quorum.
pub(super) fn leader_request() -> Range {
    Range::of(keys::LEADER)
}

fn outcome(response: &TxnResponse) -> Outcome {
    let revision = Revision(response.header.revision);
    if response.succeeded {
        Outcome::Committed(revision)
    } else {
        Outcome::Conflict
    }
}

/// Converts the failure of a request that is known to have changed nothing.
fn not_applied(failure: Failure) -> Error {
    match failure.kind {
        FailureKind::Refused => Error::Refused(failure.description),
        _ => Error::Unavailable(failure.description),
    }
}

type Attempt<'a, Response> = BoxFuture<'a, (usize, Result<Response, Failure>)>;

/// One request that is sent to one member after another, while the earlier attempts stay open.
struct Race<'a, M: Method> {
    cluster: &'a Cluster,
    members: Vec<Arc<Member>>,
    request: M,
    attempts: FuturesUnordered<Attempt<'a, M::Response>>,
    next_member: usize,
    /// When the next member is asked, or `None` if no more attempts are to be made.
    next_attempt: Option<Instant>,
    /// How long a member may be silent.
    pause: Duration,
    /// The member of the latest attempt, and when that began, unless any has failed since.
    awaited: Option<(usize, Instant)>,
    deadline: Instant,
    /// Whether an attempt has failed in a way that leaves its effect unknown.
    failed_in_doubt: bool,
    last_failure: Option<Failure>,
}

impl<'a, M: Method> Race<'a, M> {
    fn new(cluster: &'a Cluster, request: M, pause: Duration) -> Self {
        let members = cluster.members.usable();
        let mut race = Self {
            cluster,
            request,
            attempts: FuturesUnordered::new(),
            next_member: cluster.preferred.load(Relaxed) % members.len(),
            members,
            next_attempt: None,
            pause,
            awaited: None,
            deadline: Instant::now() + REQUEST_TIMEOUT,
            failed_in_doubt: false,
            last_failure: None,
        };
        race.attempt();
        race
    }

    /// Waits for the next response, and starts further attempts meanwhile. Returns `None` at the
    /// deadline, or when no attempt is open and none will follow.
    async fn next_response(&mut self) -> Option<(Arc<Member>, M::Response)> {
        while self.next_attempt.is_some() || !self.attempts.is_empty() {
            // An attempt is not started just before the deadline. It would probably still be open
            // then, and would make the outcome unknown.
            let next_attempt = self
                .next_attempt
                .filter(|at| *at + PAUSE_AFTER_SILENCE < self.deadline);
            tokio::select! {
                biased;
                Some((index, result)) = self.attempts.next() => match result {
                    Ok(response) => {
                        self.cluster.preferred.store(index, Relaxed);
                        return Some((self.members[index].clone(), response));
                    }
                    Err(failure) => self.failed(failure),
                },
                () = sleep_until(self.deadline) => break,
                () = sleep_until(next_attempt.unwrap_or(self.deadline)), if next_attempt.is_some() => {
                    match self.queue_advanced_at() {
                        Some(at) => self.next_attempt = Some(at + PAUSE_AFTER_SILENCE),
                        None => self.attempt(),
                    }
                }
            }
        }
        None
    }

    /// When the awaited member answered an earlier request, if it has just done so. It is then only slow, and a copy of
    /// this request would make it slower.
    fn queue_advanced_at(&self) -> Option<Instant> {
        let (index, began) = self.awaited?;
        let (sent_at, answered_at) = (*self.members[index].last_answer.lock())?;
        (sent_at < began && answered_at.elapsed() < PAUSE_AFTER_SILENCE).then_some(answered_at)
    }

    fn attempt(&mut self) {
        let index = self.next_member;
        self.awaited = Some((index, Instant::now()));
        let request = self.request.clone();
        let (cluster, member) = (self.cluster, self.members[index].clone());
        let attempt = async move { (index, cluster.call(&member, request).await) };
        self.attempts.push(Box::pin(attempt));
        self.next_member = (index + 1) % self.members.len();
        self.next_attempt = Some(Instant::now() + self.pause);
    }

    fn failed(&mut self, failure: Failure) {
        self.awaited = None;
        let soon = Instant::now() + PAUSE_AFTER_FAILURE;
        self.next_attempt = match failure.kind {
            FailureKind::NotProposed | FailureKind::Unknown => {
                self.next_attempt.map(|at| at.min(soon))
            }
            FailureKind::Refused | FailureKind::OutOfRange => None,
        };
        self.failed_in_doubt |= !matches!(
            failure.kind,
            FailureKind::NotProposed | FailureKind::Refused
        );
        self.last_failure = Some(failure);
    }

    /// Stops making attempts, and waits at most `grace` for the open ones.
    fn finish_within(&mut self, grace: Duration) {
        self.next_attempt = None;
        self.deadline = self.deadline.min(Instant::now() + grace);
    }

    /// Whether an attempt that gave no response may have reached etcd's log, or may still do so.
    fn in_doubt(&self) -> bool {
        self.failed_in_doubt || !self.attempts.is_empty()
    }

    fn into_failure(self) -> Failure {
        let silence = || Failure {
            kind: FailureKind::Unknown,
            description: SILENCE.into(),
        };
        (self.cluster).explained(self.last_failure.unwrap_or_else(silence))
    }
}
