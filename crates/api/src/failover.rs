//! Getting one verdict from a list of controllers, of which any may be dead, paused or cut off.
//!
//! A controller that seems unwell is not given up on: the next is asked as well, and the first
//! verdict counts. So a slow registry costs time, but never starves a request. That is safe
//! because every request may be repeated.

use std::error::Error;
use std::sync::OnceLock;
use std::time::Duration;

use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use parking_lot::Mutex;
use reqwest::{Method, RequestBuilder};
use tidewater_transport::{Security, rustls};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use crate::agent::RegistryMark;
use crate::wire::{
    self, ClientError, FIRST_MARK_HEADER, Problem, ProblemKind, REQUEST_ID_HEADER, RETRY_HEADER,
};

/// How long a controller has to itself, before the next is asked too.
const HEAD_START: Duration = Duration::from_secs(1);
const BRIEF_TIMEOUT: Duration = Duration::from_millis(2500);
const POLL_TIMEOUT: Duration = Duration::from_secs(30);
const HEALTH_TIMEOUT: Duration = Duration::from_secs(5);
/// Long enough for an election, or if nothing listens, for a restart.
const TIMEOUT: Duration = Duration::from_secs(12);
const TIMEOUT_WHEN_ABSENT: Duration = Duration::from_secs(2);
const PASS_DELAY: Duration = Duration::from_millis(200);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum RetryPolicy {
    /// One pass over the list, for callers that try again anyway.
    Brief,
    /// One pass, and the answer may be held back until there is news.
    Poll,
    /// Takes as long as the controller stays healthy, and waits out an election.
    WaitForLeader,
}

#[derive(Debug)]
pub(crate) struct Controllers {
    /// Replaced as a whole, since that is the only way to empty its pool of connections.
    http: Mutex<reqwest::Client>,
    security: Security,
    urls: Vec<String>,
    /// The one to ask first. Touched whenever it proves unwell, which ends the polls on it.
    preferred: watch::Sender<usize>,
}

enum Failure {
    Refused(ClientError),
    /// The request cannot have arrived.
    Absent(String),
    Unsure(String),
    /// A controller answered that it cannot give a verdict yet, and said why.
    Undecided(String),
}

/// Why one pass over the controllers gave no verdict.
struct NoVerdict {
    /// What each controller did.
    reasons: Vec<String>,
    /// Whether any of them answered at all.
    was_answered: bool,
}

/// The value of [`FIRST_MARK_HEADER`] for all tries of one change. It is set before the first try
/// is sent, to `None` if the controller would not tell the registry's mark.
type FirstMark = OnceLock<Option<String>>;

impl Controllers {
    pub(crate) fn new(addresses: &[String], security: &Security) -> Self {
        let urls = addresses
            .iter()
            .map(|address| wire::base_url(address, security))
            .collect();
        Self {
            http: wire::http_client(security).into(),
            security: security.clone(),
            urls,
            preferred: watch::Sender::new(0),
        }
    }

    pub(crate) fn reconnect(&self) {
        *self.http.lock() = wire::http_client(&self.security);
    }

    fn http(&self) -> reqwest::Client {
        self.http.lock().clone()
    }

    pub(crate) async fn call(
        &self,
        pace: RetryPolicy,
        method: Method,
        path: &str,
        fill: impl Fn(RequestBuilder) -> RequestBuilder,
    ) -> Result<Bytes, ClientError> {
        let id =
            (pace == RetryPolicy::WaitForLeader && method != Method::GET).then(uuid::Uuid::new_v4);
        let build = |url: &str, is_retry: bool| {
            let mut request = fill(self.http().request(method.clone(), format!("{url}{path}")));
            if let Some(id) = id {
                request = request.header(REQUEST_ID_HEADER, id.to_string());
            }
            if is_retry {
                request.header(RETRY_HEADER, "1")
            } else {
                request
            }
        };
        let first_mark = id.map(|_| FirstMark::new());
        let (started, mut delivered) = (Instant::now(), false);
        let mut first_failure = None;
        loop {
            let NoVerdict {
                reasons,
                was_answered,
            } = match self
                .pass(pace, &build, first_mark.as_ref(), &mut delivered)
                .await
            {
                Ok(verdict) => return verdict,
                Err(no_verdict) => no_verdict,
            };
            // A request that ran long before it failed still gets its full share of retries.
            let ran_long = started.elapsed() > TIMEOUT;
            let since =
                *first_failure.get_or_insert(if ran_long { Instant::now() } else { started });
            let patience = if delivered {
                TIMEOUT
            } else {
                TIMEOUT_WHEN_ABSENT
            };
            if pace != RetryPolicy::WaitForLeader || since.elapsed() > patience {
                let effect = if delivered && id.is_some() {
                    "The change may still take effect: look before trying again"
                } else if was_answered {
                    "Try again"
                } else {
                    "Check that the controllers run, and that the addresses and --tls are right"
                };
                let summary = if was_answered {
                    "the request could not be completed"
                } else {
                    "no controller gave an answer"
                };
                let message = format!("{summary} ({}). {effect}", reasons.join("; "));
                return Err(ClientError::Unknown(message));
            }
            sleep(PASS_DELAY).await;
        }
    }

    /// Asks each controller at most once. Without a verdict, says what each one did.
    async fn pass(
        &self,
        pace: RetryPolicy,
        build: impl Fn(&str, bool) -> RequestBuilder,
        first_mark: Option<&FirstMark>,
        delivered: &mut bool,
    ) -> Result<Result<Bytes, ClientError>, NoVerdict> {
        let first = *self.preferred.borrow();
        let mut untried = (0..self.urls.len()).map(|step| (first + step) % self.urls.len());
        let mut attempts = FuturesUnordered::new();
        let mut reasons = Vec::new();
        let mut was_answered = false;
        let mut overlapped = false;
        loop {
            let newest = untried.next();
            if let Some(index) = newest {
                overlapped |= !attempts.is_empty();
                let is_retry = *delivered || overlapped;
                let request = build(&self.urls[index], is_retry);
                let attempt = self.attempt(pace, index, request, first_mark);
                attempts.push(async move { (index, is_retry, attempt.await) });
            }
            let (index, is_retry, outcome) = tokio::select! {
                biased;
                ended = attempts.next() => match ended {
                    Some(ended) => ended,
                    None => return Err(NoVerdict { reasons, was_answered }),
                },
                () = self.suspect(pace, newest) => continue,
            };
            was_answered |= matches!(outcome, Err(Failure::Undecided(_)));
            let verdict = match outcome {
                Ok(body) => Ok(body),
                // Only the refusal of a retry rules out the other tries.
                Err(Failure::Refused(refusal))
                    if pace == RetryPolicy::WaitForLeader && overlapped && !is_retry =>
                {
                    *delivered = true;
                    reasons.push(format!("{}: {refusal}", self.urls[index]));
                    continue;
                }
                Err(Failure::Refused(refusal)) => Err(refusal),
                Err(Failure::Absent(reason)) => {
                    reasons.push(format!("{}: {reason}", self.urls[index]));
                    continue;
                }
                Err(Failure::Unsure(reason) | Failure::Undecided(reason)) => {
                    *delivered = true;
                    reasons.push(format!("{}: {reason}", self.urls[index]));
                    continue;
                }
            };
            if index != first {
                self.preferred
                    .send_if_modified(|now| std::mem::replace(now, index) != index);
            }
            return Ok(verdict);
        }
    }

    /// Ends when it is time to ask the next controller as well.
    async fn suspect(&self, pace: RetryPolicy, index: Option<usize>) {
        match (pace, index) {
            (RetryPolicy::Brief, Some(_)) => sleep(HEAD_START).await,
            (RetryPolicy::WaitForLeader, Some(index)) => self.unwell(index, HEAD_START).await,
            (RetryPolicy::Poll, _) | (_, None) => std::future::pending().await,
        }
    }

    async fn unwell(&self, index: usize, patience: Duration) {
        loop {
            sleep(HEAD_START / 2).await;
            let probe = self
                .http()
                .get(format!("{}/healthz", self.urls[index]))
                .send();
            if !matches!(timeout(patience, probe).await, Ok(Ok(_))) {
                return;
            }
        }
    }

    async fn attempt(
        &self,
        pace: RetryPolicy,
        index: usize,
        mut request: RequestBuilder,
        first_mark: Option<&FirstMark>,
    ) -> Result<Bytes, Failure> {
        let send = async {
            if let Some(first_mark) = first_mark
                && let Some(mark) = self.learn_first_mark(index, first_mark).await?
            {
                request = request.header(FIRST_MARK_HEADER, mark);
            }
            exchange(request).await
        };
        let mut preferred = self.preferred.subscribe();
        let gave_up = async {
            match pace {
                RetryPolicy::Brief => {
                    sleep(BRIEF_TIMEOUT).await;
                    self.preferred.send_modify(|_| ());
                }
                RetryPolicy::Poll => drop(timeout(POLL_TIMEOUT, preferred.changed()).await),
                RetryPolicy::WaitForLeader => self.unwell(index, HEALTH_TIMEOUT).await,
            }
        };
        tokio::select! {
            biased;
            outcome = send => outcome,
            () = gave_up => Err(Failure::Unsure("it does not answer".to_owned())),
        }
    }

    /// Asks controller `index` for the registry's mark, unless an earlier try has learned it.
    async fn learn_first_mark(
        &self,
        index: usize,
        first_mark: &FirstMark,
    ) -> Result<Option<String>, Failure> {
        if let Some(known) = first_mark.get() {
            return Ok(known.clone());
        }
        let url = format!("{}/v1/registry/mark", self.urls[index]);
        let mark = match exchange(self.http().get(url)).await {
            Ok(body) => {
                let mark: RegistryMark = serde_json::from_slice(&body).map_err(|error| {
                    Failure::Unsure(format!("it answered unlike a controller ({error})"))
                })?;
                Some(serde_json::to_string(&mark).expect("a mark is plain data"))
            }
            // An older controller lacks the call. If instead the caller is not allowed to make
            // it, the change is refused too, and that refusal is the one to show.
            Err(Failure::Refused(_)) => None,
            Err(failure) => return Err(failure),
        };
        Ok(first_mark.get_or_init(|| mark).clone())
    }
}

async fn exchange(request: RequestBuilder) -> Result<Bytes, Failure> {
    let response = request.send().await.map_err(|error| classify(&error))?;
    let status = response.status();
    let body = response.bytes().await.map_err(|error| classify(&error))?;
    if status.is_success() {
        return Ok(body);
    }
    Err(
        match serde_json::from_slice::<Problem>(&body).map(ClientError::from) {
            Ok(ClientError::Unknown(reason)) => Failure::Undecided(reason),
            Ok(refusal) => Failure::Refused(refusal),
            Err(_) => Failure::Unsure(format!("it answered {status}, unlike a controller")),
        },
    )
}

fn classify(error: &reqwest::Error) -> Failure {
    let mut cause: &(dyn Error + 'static) = error;
    // An `io::Error` leaves what it wraps out of its chain of sources.
    while let Some(deeper) = match cause.downcast_ref::<std::io::Error>() {
        Some(wrapper) => wrapper.get_ref().map(|inner| inner as _),
        None => cause.source(),
    } {
        cause = deeper;
    }
    if let Some(rustls::Error::AlertReceived(alert)) = cause.downcast_ref() {
        let message = format!(
            "the controller turned this certificate down ({alert:?}). Check that it is from the \
             cluster's authority, and neither expired nor revoked"
        );
        return Failure::Refused(ClientError::Refused {
            kind: ProblemKind::Forbidden,
            message,
        });
    }
    if error.is_connect() || error.is_builder() {
        Failure::Absent(cause.to_string())
    } else {
        Failure::Unsure(cause.to_string())
    }
}
