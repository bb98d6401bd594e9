//! Gets one final response from a list of controllers, any of which may be dead, paused or cut off.
//!
//! A *try* is one request to one controller, and a *pass* tries each controller in turn. A
//! response is *final* if it is a success or a refusal. A rejected TLS handshake is not, because it
//! rests on one controller's clock and files, and says nothing about earlier tries.
//!
//! When a controller is slow or unhealthy, its try is left running and the next controller is asked
//! as well. The first final response counts. A slow registry therefore delays a request, but does
//! not make every try time out. This is safe because every request may be repeated. A host's request goes to no other
//! controller while it has [signs of life](crate::signs_of_life).

use std::error::Error;
use std::sync::OnceLock;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use parking_lot::Mutex;
use reqwest::{Method, RequestBuilder};
use tidewater_transport::Security;
use tidewater_transport::rustls::{self, AlertDescription};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use crate::agent::RegistryMark;
use crate::signs_of_life::{Signs, WAIT_HEADER};
use crate::wire::{
    self, ClientError, FIRST_MARK_HEADER, NO_RETRY_HEADER, Problem, ProblemKind, REQUEST_ID_HEADER,
    RETRY_HEADER,
};

/// How long one controller is asked alone before the next is asked too. This and the other
/// durations here are judgements that were not tuned by measurement.
const HEAD_START: Duration = Duration::from_secs(1);
/// A guest may be waiting for a compare-and-swap. Its controller is sent a health check after half of this time, and
/// the next one is asked too if that goes unanswered for this long. A slow registry does not set that off.
const SWAP_HEALTH_TIMEOUT: Duration = Duration::from_millis(300);
/// A large fleet's controller gives signs of life instead, and may be silent for as long as that check would take.
const SWAP_SILENCE_MAX: Duration = Duration::from_millis(450);
/// How long one try may be silent under [`RetryPolicy::Brief`].
const BRIEF_TIMEOUT: Duration = Duration::from_millis(2500);
/// In a large fleet, the times of a brief try grow to this many times the last answers', and to at most the next factor.
/// That still lets a host leave a controller that has hung before it is taken to be down.
const PATIENCE_PER_SECOND: f64 = 6.0;
const PATIENCE_MAX: f64 = 3.0;
/// How long one try may take at most under [`RetryPolicy::Swap`].
const SWAP_TIMEOUT_MAX: Duration = Duration::from_secs(20);
/// For how long a timeout under [`RetryPolicy::Swap`] lengthens the later tries.
const SWAP_MEMORY: Duration = Duration::from_secs(60);
/// How long a long poll may take. A controller answers one within about 22 seconds.
const POLL_TIMEOUT: Duration = Duration::from_secs(30);
const LONG_POLL_TIMEOUT: Duration = Duration::from_secs(wire::LONG_POLL_SECONDS + 8);
/// A try is abandoned when its controller leaves a health check unanswered for this long.
const HEALTH_TIMEOUT: Duration = Duration::from_secs(5);
/// How long an operator's request is retried. This outlasts an election, whose duration is measured
/// in journal/registry.md.
const RETRY_TIMEOUT: Duration = Duration::from_secs(12);
/// How long a request is retried while no controller accepts a connection. This allows for a
/// restart, and still reports a wrong address quickly.
const RETRY_TIMEOUT_IF_NOT_SENT: Duration = Duration::from_secs(2);
/// How often a host that has left its own controller checks whether it can return.
const RETURN_INTERVAL: Duration = Duration::from_secs(20);
/// An operator's request that has had no response for this long is sent again, and then after twice as
/// long each time, in case only its connection has failed. It is longer than any long poll.
const REPEAT_AFTER: Duration = Duration::from_secs(30);
/// The pause between two passes.
const PASS_DELAY: Duration = Duration::from_millis(200);
/// Ends the error of a change whose outcome is unknown.
const MAY_TAKE_EFFECT: &str = "The change may still take effect: look before trying again";

/// How long a call waits for a controller, and whether it makes more than one pass.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum RetryPolicy {
    /// One pass with a short timeout, for callers that have a retry loop of their own.
    Brief,
    /// Like `Brief`, but after a timeout a try lasts twice as long, if its controller stays healthy. A claim whose
    /// response is missed must be followed by another, so a fixed timeout would never get past a slow registry.
    Swap,
    /// One pass, for a long poll: the controller responds only once something has changed.
    Poll,
    /// Likewise, for a poll that a controller may hold for [`wire::LONG_POLL_SECONDS`].
    LongPoll,
    /// A try lasts as long as its controller stays healthy, and passes are repeated for long enough
    /// to outlast an election. A change carries a request id, so it is made at most once.
    WaitForLeader,
}

/// The controllers that a client knows, and its connections to them.
#[derive(Debug)]
pub(crate) struct Controllers {
    /// The client is replaced as a whole, since that is the only way to empty its connection pool.
    http: Mutex<reqwest::Client>,
    security: Security,
    urls: Vec<String>,
    /// The index of the controller to ask first. Subscribers are also notified when a brief try
    /// times out, which ends the long polls, because they may be waiting on the same controller.
    preferred: watch::Sender<usize>,
    /// The index of the controller to which a host returns.
    home: Mutex<usize>,
    /// When a try under [`RetryPolicy::Swap`] last timed out, and the timeout that it had.
    last_slow_swap: Mutex<Option<(Instant, Duration)>>,
    /// By how much the times of a brief try are multiplied, if that is more than one. It is `None` once a receipt has said
    /// that the fleet is small.
    patience: Mutex<Option<f64>>,
    /// Whether a receipt has said that the fleet is large.
    is_fleet_large: AtomicBool,
    /// This is [`REPEAT_AFTER`], except in tests.
    repeat_after: Duration,
}

/// Why one try did not succeed.
enum TryFailure {
    /// The controller gave a final refusal.
    Refused(ClientError),
    /// The controller rejected the client's certificate in the handshake, so it has not read the request.
    Rejected(String),
    /// No connection was made, so the request cannot have arrived.
    NotSent(String),
    /// The request may have arrived, but no controller's response came back.
    NoResponse(String),
    /// The controller responded that it cannot give a final response yet, and said why.
    Unavailable(String),
    /// The controller responded that it will never be able to give a final response, and said why.
    Unknowable(String),
}

/// Why one pass over the controllers gave no final response.
struct NoFinalResponse {
    /// What each controller did.
    reasons: Vec<String>,
    /// Whether any of them answered at all.
    was_answered: bool,
    /// Whether every one of them rejected the client's certificate.
    is_rejected_by_all: bool,
    /// Whether one of them said that another pass is of no use.
    is_unknowable: bool,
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
            home: Mutex::default(),
            last_slow_swap: Mutex::default(),
            patience: Mutex::new(Some(0.0)),
            is_fleet_large: AtomicBool::new(false),
            repeat_after: REPEAT_AFTER,
        }
    }

    pub(crate) fn reconnect(&self) {
        *self.http.lock() = wire::http_client(&self.security);
    }

    /// Chooses another home, if that is the controller which has just answered. The host stays until its new home
    /// has passed a health check.
    pub(crate) fn avoid_preferred(&self) {
        let (mut home, count) = (self.home.lock(), self.urls.len());
        if *home == *self.preferred.borrow() && count > 1 {
            *home = (*home + fastrand::usize(1..count)) % count;
        }
    }

    /// Prefers the home controller again from time to time, if it is healthy. It never returns.
    pub(crate) async fn keep_returning_home(&self) {
        loop {
            sleep(RETURN_INTERVAL.mul_f64(0.5 + fastrand::f64())).await;
            let home = *self.home.lock();
            if *self.preferred.borrow() == home {
                continue;
            }
            let probe = self.http().get(format!("{}/healthz", self.urls[home]));
            if exchange(probe.timeout(HEAD_START), &Signs::default())
                .await
                .is_ok()
            {
                self.preferred.send_replace(home);
            }
        }
    }

    /// Notes that a report has taken this `time`, and what its receipt has said. Every controller waits for one leader, so
    /// asking another while it is slow would only add a connection, a copy of the report and a request for orders.
    pub(crate) fn note_answer(&self, time: Duration, is_fleet_large: Option<bool>) {
        is_fleet_large.inspect(|it| self.is_fleet_large.store(*it, Relaxed));
        let patience = &mut *self.patience.lock();
        let wanted = (PATIENCE_PER_SECOND * time.as_secs_f64()).min(PATIENCE_MAX);
        *patience = match is_fleet_large.unwrap_or(patience.is_some()) {
            true => Some(wanted.max(0.9 * patience.unwrap_or(0.0))),
            false => None,
        };
    }

    /// Whether no receipt has said that the fleet is small.
    pub(crate) fn may_be_large_fleet(&self) -> bool {
        self.patience.lock().is_some()
    }

    fn stretched(&self, usual: Duration) -> Duration {
        usual.mul_f64(self.patience.lock().map_or(1.0, |it| it.max(1.0)))
    }

    fn http(&self) -> reqwest::Client {
        self.http.lock().clone()
    }

    /// Sends a request until `policy` gives up, and returns the body of a successful response.
    /// `fill` adds the query or the body to each try.
    pub(crate) async fn call(
        &self,
        policy: RetryPolicy,
        method: Method,
        path: &str,
        fill: impl Fn(RequestBuilder) -> RequestBuilder,
    ) -> Result<Bytes, ClientError> {
        let id = (policy == RetryPolicy::WaitForLeader && method != Method::GET)
            .then(uuid::Uuid::new_v4);
        let build = |url: &str, is_retry: bool| {
            let mut request = fill(self.http().request(method.clone(), format!("{url}{path}")));
            if let Some(id) = id {
                request = request.header(REQUEST_ID_HEADER, id.to_string());
            }
            if matches!(policy, RetryPolicy::Brief | RetryPolicy::Swap) {
                request = request.header(WAIT_HEADER, "1");
            }
            if is_retry {
                request.header(RETRY_HEADER, "1")
            } else {
                request
            }
        };
        let first_mark = id.map(|_| FirstMark::new());
        let started = Instant::now();
        let mut may_have_arrived = false;
        let mut first_failure = None;
        loop {
            let NoFinalResponse {
                reasons,
                was_answered,
                is_rejected_by_all,
                is_unknowable,
            } = match self
                .pass(policy, &build, first_mark.as_ref(), &mut may_have_arrived)
                .await
            {
                Ok(response) => return response,
                Err(failed_pass) => failed_pass,
            };
            if is_rejected_by_all {
                let message = format!(
                    "{}. Check that it is from the cluster's authority, and neither expired nor revoked",
                    reasons.join("; ")
                );
                // No try of a change is sent before its first mark is set.
                let may_be_made =
                    may_have_arrived && first_mark.is_some_and(|mark| mark.get().is_some());
                return Err(match may_be_made {
                    true => ClientError::Unknown(format!("{message}. {MAY_TAKE_EFFECT}")),
                    false => ClientError::Refused {
                        kind: ProblemKind::Forbidden,
                        message,
                    },
                });
            }
            // A request that ran long before it failed still gets its full share of retries.
            let ran_long = started.elapsed() > RETRY_TIMEOUT;
            let since =
                *first_failure.get_or_insert(if ran_long { Instant::now() } else { started });
            let retry_for = if may_have_arrived {
                RETRY_TIMEOUT
            } else {
                RETRY_TIMEOUT_IF_NOT_SENT
            };
            if policy != RetryPolicy::WaitForLeader || is_unknowable || since.elapsed() > retry_for
            {
                let effect = if may_have_arrived && id.is_some() {
                    MAY_TAKE_EFFECT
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

    /// Tries each controller once, beginning with the preferred one, and repeats a slow try. Sets
    /// `may_have_arrived` once a try may have reached a controller, which makes all later tries
    /// retries.
    async fn pass(
        &self,
        policy: RetryPolicy,
        build: impl Fn(&str, bool) -> RequestBuilder,
        first_mark: Option<&FirstMark>,
        may_have_arrived: &mut bool,
    ) -> Result<Result<Bytes, ClientError>, NoFinalResponse> {
        let first = *self.preferred.borrow();
        let mut untried = (0..self.urls.len()).map(|step| (first + step) % self.urls.len());
        let signs = &Signs::default();
        let mut attempts = FuturesUnordered::new();
        let mut reasons = Vec::new();
        let (mut was_answered, mut is_unknowable) = (false, false);
        let mut rejections = 0;
        let mut overlapped = false;
        let (mut latest, mut repeated) = (first, None);
        let mut repeat_after = self.repeat_after;
        loop {
            let newest = repeated.take().or_else(|| untried.next());
            latest = newest.unwrap_or(latest);
            if let Some(index) = newest {
                overlapped |= !attempts.is_empty();
                let is_retry = *may_have_arrived || overlapped;
                let request = build(&self.urls[index], is_retry);
                let attempt = self.attempt(policy, index, request, first_mark, signs);
                attempts.push(async move { (index, is_retry, attempt.await) });
            }
            let (index, is_retry, outcome) = tokio::select! {
                biased;
                ended = attempts.next() => match ended {
                    Some(ended) => ended,
                    None => {
                        let is_rejected_by_all = rejections > 0 && rejections == reasons.len();
                        return Err(NoFinalResponse { reasons, was_answered, is_rejected_by_all, is_unknowable });
                    }
                },
                () = self.until_next_try(policy, newest, signs) => continue,
                () = sleep(repeat_after), if policy == RetryPolicy::WaitForLeader => {
                    repeat_after = repeat_after.saturating_mul(2);
                    repeated = Some(latest);
                    continue;
                }
            };
            is_unknowable |= matches!(outcome, Err(TryFailure::Unknowable(_)));
            was_answered |= is_unknowable || matches!(outcome, Err(TryFailure::Unavailable(_)));
            rejections += usize::from(matches!(outcome, Err(TryFailure::Rejected(_))));
            let response = match outcome {
                Ok(body) => Ok(body),
                // A controller stores only the refusal of a retry. After the refusal of a first
                // try, a try that overlaps it could still take effect.
                Err(TryFailure::Refused(refusal))
                    if policy == RetryPolicy::WaitForLeader && overlapped && !is_retry =>
                {
                    *may_have_arrived = true;
                    reasons.push(format!("{}: {refusal}", self.urls[index]));
                    continue;
                }
                Err(TryFailure::Refused(refusal)) => Err(refusal),
                Err(TryFailure::NotSent(reason) | TryFailure::Rejected(reason)) => {
                    reasons.push(format!("{}: {reason}", self.urls[index]));
                    continue;
                }
                Err(
                    TryFailure::NoResponse(reason)
                    | TryFailure::Unavailable(reason)
                    | TryFailure::Unknowable(reason),
                ) => {
                    *may_have_arrived = true;
                    reasons.push(format!("{}: {reason}", self.urls[index]));
                    continue;
                }
            };
            if index != first {
                self.preferred
                    .send_if_modified(|now| std::mem::replace(now, index) != index);
            }
            return Ok(response);
        }
    }

    /// Returns when it is time to ask another controller as well as controller `index`.
    async fn until_next_try(&self, policy: RetryPolicy, index: Option<usize>, signs: &Signs) {
        match (policy, index) {
            (RetryPolicy::Swap, Some(_)) if self.is_fleet_large.load(Relaxed) => {
                signs.until_silent_for(SWAP_SILENCE_MAX).await;
            }
            (RetryPolicy::Swap, Some(index)) if self.urls.len() > 1 => {
                let unhealthy = self.until_unhealthy(index, SWAP_HEALTH_TIMEOUT);
                timeout(HEAD_START, unhealthy).await.ok();
            }
            (RetryPolicy::Brief, Some(_)) => {
                signs.until_silent_for(self.stretched(HEAD_START)).await
            }
            (RetryPolicy::Swap, Some(_)) => sleep(HEAD_START).await,
            (RetryPolicy::WaitForLeader, Some(index)) => {
                self.until_unhealthy(index, HEAD_START).await
            }
            (RetryPolicy::Poll | RetryPolicy::LongPoll, _) | (_, None) => {
                std::future::pending().await
            }
        }
    }

    /// Returns once controller `index` fails to answer a health check within `probe_timeout`.
    async fn until_unhealthy(&self, index: usize, probe_timeout: Duration) {
        loop {
            sleep(HEAD_START.min(probe_timeout) / 2).await;
            let probe = self
                .http()
                .get(format!("{}/healthz", self.urls[index]))
                .send();
            if !matches!(timeout(probe_timeout, probe).await, Ok(Ok(_))) {
                return;
            }
        }
    }

    /// Returns when a try on controller `index` under [`RetryPolicy::Swap`] is to be abandoned.
    async fn until_swap_is_overdue(&self, index: usize, signs: &Signs) {
        let recent = (*self.last_slow_swap.lock()).filter(|(at, _)| at.elapsed() < SWAP_MEMORY);
        let limit = recent.map_or(BRIEF_TIMEOUT, |(_, last)| (last * 2).min(SWAP_TIMEOUT_MAX));
        let extended = async {
            if limit > BRIEF_TIMEOUT {
                timeout(limit, self.until_unhealthy(index, HEAD_START))
                    .await
                    .ok();
            }
        };
        tokio::join!(signs.until_silent_for(BRIEF_TIMEOUT), extended);
        *self.last_slow_swap.lock() = Some((Instant::now(), limit));
    }

    /// Makes one try on controller `index`, and abandons it when `policy` says so.
    async fn attempt(
        &self,
        policy: RetryPolicy,
        index: usize,
        mut request: RequestBuilder,
        first_mark: Option<&FirstMark>,
        signs: &Signs,
    ) -> Result<Bytes, TryFailure> {
        let send = async {
            if let Some(first_mark) = first_mark
                && let Some(mark) = self.learn_first_mark(index, first_mark).await?
            {
                request = request.header(FIRST_MARK_HEADER, mark);
            }
            exchange(request, signs).await
        };
        let mut preferred = self.preferred.subscribe();
        // Brief tries notice when the preferred controller falls silent, but nothing else watches another.
        let is_unwatched = *preferred.borrow() != index;
        let gave_up = async {
            match policy {
                RetryPolicy::Brief => {
                    signs.until_silent_for(self.stretched(BRIEF_TIMEOUT)).await;
                    self.preferred.send_modify(|_| ());
                }
                RetryPolicy::Swap => {
                    self.until_swap_is_overdue(index, signs).await;
                    self.preferred.send_modify(|_| ());
                }
                RetryPolicy::Poll | RetryPolicy::LongPoll => tokio::select! {
                    () = sleep(POLL_TIMEOUT), if policy == RetryPolicy::Poll => {}
                    () = sleep(LONG_POLL_TIMEOUT) => {}
                    _ = preferred.changed() => {}
                    () = self.until_unhealthy(index, BRIEF_TIMEOUT), if is_unwatched => {}
                },
                RetryPolicy::WaitForLeader => self.until_unhealthy(index, HEALTH_TIMEOUT).await,
            }
        };
        tokio::select! {
            biased;
            outcome = send => outcome,
            () = gave_up => Err(TryFailure::NoResponse("it does not answer".to_owned())),
        }
    }

    /// Asks controller `index` for the registry's mark, unless an earlier try has learned it.
    async fn learn_first_mark(
        &self,
        index: usize,
        first_mark: &FirstMark,
    ) -> Result<Option<String>, TryFailure> {
        if let Some(known) = first_mark.get() {
            return Ok(known.clone());
        }
        let url = format!("{}/v1/registry/mark", self.urls[index]);
        let mark = match exchange(self.http().get(url), &Signs::default()).await {
            Ok(body) => {
                let mark: RegistryMark = serde_json::from_slice(&body).map_err(|error| {
                    TryFailure::NoResponse(format!("it answered unlike a controller ({error})"))
                })?;
                Some(serde_json::to_string(&mark).expect("a mark is plain data"))
            }
            // If the caller is not allowed to make this call,
            // the change is refused too, and that refusal is the one to show.
            Err(TryFailure::Refused(_)) => None,
            Err(failure) => return Err(failure),
        };
        Ok(first_mark.get_or_init(|| mark).clone())
    }
}

/// Sends one request and reads its response.
async fn exchange(request: RequestBuilder, signs: &Signs) -> Result<Bytes, TryFailure> {
    let response = request.send().await.map_err(|error| classify(&error))?;
    let is_unknowable = response.headers().contains_key(NO_RETRY_HEADER);
    let (status, body) = signs
        .read(response)
        .await
        .map_err(|error| classify(&error))?;
    if status.is_success() {
        return Ok(body);
    }
    Err(
        match serde_json::from_slice::<Problem>(&body).map(ClientError::from) {
            Ok(ClientError::Unknown(reason)) if is_unknowable => TryFailure::Unknowable(reason),
            Ok(ClientError::Unknown(reason)) => TryFailure::Unavailable(reason),
            Ok(refusal) => TryFailure::Refused(refusal),
            Err(_) => TryFailure::NoResponse(format!("it answered {status}, unlike a controller")),
        },
    )
}

/// Works out from a transport error whether the request can have arrived.
fn classify(error: &reqwest::Error) -> TryFailure {
    let mut cause: &(dyn Error + 'static) = error;
    // An `io::Error` leaves what it wraps out of its chain of sources.
    while let Some(deeper) = match cause.downcast_ref::<std::io::Error>() {
        Some(wrapper) => wrapper.get_ref().map(|inner| inner as _),
        None => cause.source(),
    } {
        cause = deeper;
    }
    // Other alerts, such as the one for a damaged record, can also come after the request was read.
    if let Some(rustls::Error::AlertReceived(
        alert @ (AlertDescription::AccessDenied
        | AlertDescription::BadCertificate
        | AlertDescription::CertificateExpired
        | AlertDescription::CertificateRequired
        | AlertDescription::CertificateRevoked
        | AlertDescription::CertificateUnknown
        | AlertDescription::DecryptError
        | AlertDescription::HandshakeFailure
        | AlertDescription::UnknownCA
        | AlertDescription::UnsupportedCertificate),
    )) = cause.downcast_ref()
    {
        return TryFailure::Rejected(format!("it turned this certificate down ({alert:?})"));
    }
    if error.is_connect() || error.is_builder() {
        TryFailure::NotSent(cause.to_string())
    } else {
        TryFailure::NoResponse(cause.to_string())
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
    use tokio::net::{TcpListener, TcpStream};

    use super::*;

    /// Answers one request, unless it is the first try of a change.
    async fn withhold_first_try(connection: TcpStream) -> std::io::Result<()> {
        let (mut connection, mut head) = (BufReader::new(connection), String::new());
        while connection.read_line(&mut head).await? > "\r\n".len() {}
        if head.starts_with("POST") && !head.contains(RETRY_HEADER) {
            std::future::pending::<()>().await;
        }
        let body = serde_json::to_string(&RegistryMark::default())?;
        let head = "HTTP/1.1 200 OK\r\nconnection: close\r\ncontent-length:";
        let response = format!("{head} {}\r\n\r\n{body}", body.len());
        connection.write_all(response.as_bytes()).await
    }

    #[tokio::test]
    async fn a_request_is_repeated_if_a_healthy_controllers_response_never_arrives() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        tokio::spawn(async move {
            while let Ok((connection, _)) = listener.accept().await {
                tokio::spawn(withhold_first_try(connection));
            }
        });
        let controllers = Controllers {
            repeat_after: Duration::from_millis(100),
            ..Controllers::new(&[address], &Security::insecure())
        };

        let called = controllers.call(RetryPolicy::WaitForLeader, Method::POST, "/", |it| it);

        timeout(REPEAT_AFTER, called).await.unwrap().unwrap();
    }

    #[tokio::test(start_paused = true)]
    async fn a_swap_does_not_give_a_frozen_controller_its_whole_head_start() {
        let frozen = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let addresses = vec![frozen.local_addr().unwrap().to_string(); 2];
        let controllers = Controllers::new(&addresses, &Security::insecure());
        let began = Instant::now();

        controllers
            .until_next_try(RetryPolicy::Swap, Some(0), &Signs::default())
            .await;

        assert!(began.elapsed() < HEAD_START / 2);
    }

    #[tokio::test(start_paused = true)]
    async fn slow_answers_put_off_a_second_try_until_they_are_prompt_again() {
        let controllers =
            Controllers::new(&vec!["127.0.0.1:1".to_owned(); 2], &Security::insecure());
        let head_start = async || {
            let began = Instant::now();
            controllers
                .until_next_try(RetryPolicy::Brief, Some(0), &Signs::default())
                .await;
            began.elapsed().as_secs()
        };

        controllers.note_answer(Duration::from_secs(60), None);
        assert_eq!(head_start().await, 3);

        (0..12).for_each(|_| controllers.note_answer(Duration::from_millis(5), Some(true)));
        assert_eq!(head_start().await, 1);

        controllers.note_answer(Duration::from_secs(60), Some(false));
        controllers.note_answer(Duration::from_secs(60), None);
        assert_eq!(head_start().await, 1);
    }

    #[test]
    fn a_host_that_is_sent_away_chooses_another_home_once() {
        let controllers = Controllers::new(&vec![String::new(); 2], &Security::insecure());

        for _ in 0..2 {
            controllers.avoid_preferred();
            assert_eq!(*controllers.home.lock(), 1);
        }
        assert_eq!(*controllers.preferred.borrow(), 0);
    }

    #[tokio::test]
    async fn a_long_poll_does_not_wait_for_a_silent_controller_that_is_not_the_preferred_one() {
        let paused = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let addresses = [
            "127.0.0.1:1".to_owned(),
            paused.local_addr().unwrap().to_string(),
        ];
        let controllers = Controllers::new(&addresses, &Security::insecure());

        let called = controllers.call(RetryPolicy::Poll, Method::GET, "/", |it| it);

        timeout(POLL_TIMEOUT / 2, called)
            .await
            .unwrap()
            .unwrap_err();
    }
}
