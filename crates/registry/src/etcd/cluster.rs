//! Gets an answer from whichever member can give one.
//!
//! A member that is paused or cut off says nothing, and neither does one that is merely slow.
//! So a request is not timed out and retried: it stays open while the next member is asked too,
//! and the first answer wins. That is only done with requests that can take effect at most once.

use std::{
    net::SocketAddr,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use futures_util::{StreamExt, future::BoxFuture, stream::FuturesUnordered};
use rustls::ClientConfig;
use tokio::time::{Instant, sleep_until, timeout_at};

use super::{
    keys,
    member::{Failure, FailureKind, Member},
    messages::{Method, Range, RangeResponse, Txn, TxnResponse},
};
use crate::{
    error::Error,
    transaction::{Outcome, Revision},
};

/// Outlasts two of etcd's elections at its default timing.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
const PAUSE_AFTER_SILENCE: Duration = Duration::from_millis(300);
const PAUSE_AFTER_FAILURE: Duration = Duration::from_millis(30);
/// How long a conflict waits to hear whether an earlier attempt was its cause.
const CONFLICT_GRACE: Duration = Duration::from_secs(1);
const SILENCE: &str = "no member of etcd answered in time";

#[derive(Debug)]
pub(super) struct Cluster {
    members: Vec<Arc<Member>>,
    /// The member that answered last, which is asked first.
    preferred: AtomicUsize,
}

impl Cluster {
    pub(super) fn new(addresses: &[SocketAddr], tls: Option<ClientConfig>) -> Self {
        let tls = tls.map(|mut tls| {
            tls.alpn_protocols = vec![b"h2".to_vec()];
            Arc::new(tls)
        });
        let members = addresses
            .iter()
            .map(|&address| Arc::new(Member::new(address, tls.clone())));
        Self {
            members: members.collect(),
            preferred: AtomicUsize::new(0),
        }
    }

    /// For a request that does no harm if repeated.
    pub(super) async fn ask<M: Method>(&self, request: M) -> Result<M::Response, Error> {
        Ok(self.first_response(request).await?.1)
    }

    /// Finds a member that has just been in touch with a quorum.
    pub(super) async fn probe(&self) -> Result<(Arc<Member>, RangeResponse), Error> {
        self.first_response(leader_request()).await
    }

    /// For a transaction whose writes falsify its own conditions for good.
    pub(super) async fn commit_racing(&self, transaction: Txn) -> Result<Outcome, Error> {
        let mut race = Race::new(self, transaction);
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

    /// For any other transaction: a second copy could land late, say after a delete, and undo it.
    pub(super) async fn commit_once(&self, transaction: Txn) -> Result<Outcome, Error> {
        let retry_until = Instant::now() + REQUEST_TIMEOUT;
        loop {
            let (member, _) = self.probe().await?;
            let deadline = Instant::now() + REQUEST_TIMEOUT;
            let failure = match timeout_at(deadline, member.call(transaction.clone())).await {
                Ok(Ok(response)) => return Ok(outcome(&response)),
                Ok(Err(failure)) => failure,
                Err(_) => return Err(Error::OutcomeUnknown(SILENCE.into())),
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

    async fn first_response<M: Method>(
        &self,
        request: M,
    ) -> Result<(Arc<Member>, M::Response), Error> {
        let mut race = Race::new(self, request);
        let response = race.next_response().await;
        response.ok_or_else(|| not_applied(race.into_failure()))
    }
}

/// Linearizable, and small, so it also serves to test a member.
pub(super) fn leader_request() -> Range {
    Range {
        key: keys::LEADER.into(),
        ..Range::default()
    }
}

fn outcome(response: &TxnResponse) -> Outcome {
    let revision = Revision(response.header.revision);
    if response.succeeded {
        Outcome::Committed(revision)
    } else {
        Outcome::Conflict
    }
}

fn not_applied(failure: Failure) -> Error {
    match failure.kind {
        FailureKind::Refused => Error::Refused(failure.description),
        _ => Error::Unavailable(failure.description),
    }
}

type Attempt<'a, Response> = BoxFuture<'a, (usize, Result<Response, Failure>)>;

/// One request, put to one member after another.
struct Race<'a, M: Method> {
    cluster: &'a Cluster,
    request: M,
    attempts: FuturesUnordered<Attempt<'a, M::Response>>,
    next_member: usize,
    /// `None` once no more attempts are to be made.
    next_attempt: Option<Instant>,
    deadline: Instant,
    failed_in_doubt: bool,
    last_failure: Option<Failure>,
}

impl<'a, M: Method> Race<'a, M> {
    fn new(cluster: &'a Cluster, request: M) -> Self {
        let mut race = Self {
            cluster,
            request,
            attempts: FuturesUnordered::new(),
            next_member: cluster.preferred.load(Relaxed),
            next_attempt: None,
            deadline: Instant::now() + REQUEST_TIMEOUT,
            failed_in_doubt: false,
            last_failure: None,
        };
        race.attempt();
        race
    }

    /// `None` when time is up, or when no attempt is open and none will follow.
    async fn next_response(&mut self) -> Option<(Arc<Member>, M::Response)> {
        while self.next_attempt.is_some() || !self.attempts.is_empty() {
            // No attempt starts without time to finish: it could only add doubt.
            let next_attempt = self
                .next_attempt
                .filter(|at| *at + PAUSE_AFTER_SILENCE < self.deadline);
            tokio::select! {
                biased;
                Some((index, result)) = self.attempts.next() => match result {
                    Ok(response) => {
                        self.cluster.preferred.store(index, Relaxed);
                        return Some((self.cluster.members[index].clone(), response));
                    }
                    Err(failure) => self.failed(failure),
                },
                () = sleep_until(self.deadline) => break,
                () = sleep_until(next_attempt.unwrap_or(self.deadline)), if next_attempt.is_some() => {
                    self.attempt();
                }
            }
        }
        None
    }

    fn attempt(&mut self) {
        let index = self.next_member;
        let request = self.request.clone();
        let member = &self.cluster.members[index];
        self.attempts
            .push(Box::pin(async move { (index, member.call(request).await) }));
        self.next_member = (index + 1) % self.cluster.members.len();
        self.next_attempt = Some(Instant::now() + PAUSE_AFTER_SILENCE);
    }

    fn failed(&mut self, failure: Failure) {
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

    /// Makes no more attempts, and waits only so long for the open ones.
    fn finish_within(&mut self, grace: Duration) {
        self.next_attempt = None;
        self.deadline = self.deadline.min(Instant::now() + grace);
    }

    /// Whether an attempt that gave no answer may have reached the log, or may yet.
    fn in_doubt(&self) -> bool {
        self.failed_in_doubt || !self.attempts.is_empty()
    }

    fn into_failure(self) -> Failure {
        let silence = || Failure {
            kind: FailureKind::Unknown,
            description: SILENCE.into(),
        };
        self.last_failure.unwrap_or_else(silence)
    }
}
