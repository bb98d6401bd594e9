//! The HTTP conventions that clients and controllers share: the headers that make a retry safe, the
//! body of an error response, and how a client connects.

use reqwest::header::{HeaderMap, HeaderName};
use serde::{Deserialize, Serialize};
use tidewater_version::Version;
use utoipa::ToSchema;

/// Carries the caller's [`Version`], so that a controller can refuse a caller which would misread
/// its responses.
pub const VERSION_HEADER: &str = "tidewater-version";
/// Carries a UUID that identifies a change across its retries. The change is made at most once,
/// whichever controllers receive it.
pub const REQUEST_ID_HEADER: &str = "idempotency-key";
/// Marks a retry. An earlier try may still be on its way, so a controller that refuses the retry
/// stores the refusal, and the earlier try is then refused too.
pub const RETRY_HEADER: &str = "tidewater-retry";
/// Carries the response to `GET /v1/registry/mark` from before the request's first try.
///
/// The results of requests are stored in the registry, and are lost if it is replaced. With this
/// header a controller can tell whether the result of an earlier try may have been lost.
pub const FIRST_MARK_HEADER: &str = "tidewater-first-mark";
/// Marks a response which says that the outcome is unknown, and that no retry can tell it either.
pub const NO_RETRY_HEADER: &str = "tidewater-no-retry";
/// The header and the value of RFC 7240, with which a client asks not to wait for the effects of its order.
pub const RESPOND_ASYNC: (&str, &str) = ("prefer", "respond-async");

/// For how long a request for orders may be held, if it says that it is `patient`.
pub const LONG_POLL_SECONDS: u64 = 110;

/// Carries an agent's [`AgentKey`](crate::agent::AgentKey) with a compare-and-swap.
pub const AGENT_HEADER: &str = "tidewater-agent";

/// Marks a change that the dashboard's page asks for. A browser lets no other site's page send it.
pub const DASHBOARD_HEADER: &str = "tidewater-dashboard";

/// Whether the dashboard may ask for the change at `path`, with a `POST`. It may only direct
/// evacuations, and pause and resume rollouts. None of that can lose data.
pub fn is_dashboard_change(path: &str) -> bool {
    let segments: Vec<_> = path.split('/').take(6).collect();
    matches!(
        segments[..],
        ["", "v1", "evacuations"]
            | ["", "v1", "rollouts", _, "pause" | "resume"]
            | ["", "v1", "hosts", _, "uncordon"]
            | [
                "",
                "v1",
                "evacuations",
                _,
                "start" | "pause" | "resume" | "cancel"
            ]
    ) && !segments.contains(&"..")
}

/// The body of every error response.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, thiserror::Error)]
#[error("{message}")]
pub struct Problem {
    /// The class of the error, which also decides the HTTP status.
    pub kind: ProblemKind,
    /// What went wrong and what to do about it, for a person to read.
    pub message: String,
}

/// The class of an error. Every kind except `unavailable` is a final refusal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ProblemKind {
    /// The request is malformed, or a value in it is out of range.
    Invalid,
    /// The caller's certificate does not allow the request.
    Forbidden,
    /// The request names something that does not exist.
    NotFound,
    /// The cluster's present state does not allow the request.
    Conflict,
    /// The outcome is unknown: a change may or may not take effect. Retry the request.
    Unavailable,
    /// Another agent has the caller's name. Only agents get this.
    Superseded,
}

/// Why a call of [`crate::Client`] failed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ClientError {
    /// A controller refused the request, and the refusal is final.
    #[error("{message}")]
    Refused {
        /// The class of the refusal, which is never [`ProblemKind::Unavailable`].
        kind: ProblemKind,
        /// The controller's explanation.
        message: String,
    },
    /// No controller gave a final response, so a change may or may not have taken effect.
    #[error("{0}")]
    Unknown(String),
}

impl ClientError {
    /// Whether the request was refused because it names something that does not exist.
    pub fn is_not_found(&self) -> bool {
        matches!(
            self,
            Self::Refused {
                kind: ProblemKind::NotFound,
                ..
            }
        )
    }
}

impl From<Problem> for ClientError {
    fn from(Problem { kind, message }: Problem) -> Self {
        match kind {
            ProblemKind::Unavailable => Self::Unknown(message),
            kind => Self::Refused { kind, message },
        }
    }
}

/// How long a connection is idle before a TCP keepalive probe, and the time between probes. It is
/// short so that a restarted controller is noticed quickly. The value is a judgement.
const KEEPALIVE: std::time::Duration = std::time::Duration::from_secs(1);

/// Builds an HTTP client for talking to controllers. It uses no proxy and follows no redirect.
pub fn http_client(security: &tidewater_transport::Security) -> reqwest::Client {
    http_client_with(security, |builder| builder)
}

/// Like [`http_client`], with the further settings that `adjust` makes.
pub fn http_client_with(
    security: &tidewater_transport::Security,
    adjust: impl FnOnce(reqwest::ClientBuilder) -> reqwest::ClientBuilder,
) -> reqwest::Client {
    // Without TLS no handshake is ever made, but the library insists on a configuration.
    let tls = security.client_config().unwrap_or_else(|| {
        use tidewater_transport::rustls::{ClientConfig, RootCertStore, crypto::aws_lc_rs};
        ClientConfig::builder_with_provider(aws_lc_rs::default_provider().into())
            .with_safe_default_protocol_versions()
            .expect("aws-lc-rs supports the default TLS versions")
            .with_root_certificates(RootCertStore::empty())
            .with_no_client_auth()
    });
    let version = (
        HeaderName::from_static(VERSION_HEADER),
        Version::CURRENT.0.into(),
    );
    adjust(reqwest::Client::builder())
        .default_headers(HeaderMap::from_iter([version]))
        .no_proxy()
        .dns_resolver(crate::resolver::Resolver(security.clone()))
        .redirect(reqwest::redirect::Policy::none())
        .connect_timeout(std::time::Duration::from_secs(5))
        // A controller that lost power during a request resets the connection only once it receives
        // a packet from the client.
        .tcp_keepalive(KEEPALIVE)
        .tcp_keepalive_interval(KEEPALIVE)
        .tcp_keepalive_retries(30)
        // This is shorter than the 30 seconds after which a controller closes an idle connection.
        .pool_idle_timeout(std::time::Duration::from_secs(15))
        .tls_backend_preconfigured(tls)
        .build()
        .expect("a client with its own TLS configuration needs nothing from the system")
}

/// The URL of the controller at `address` (`NAME:PORT`), without a trailing slash. Clients of [`http_client`]
/// reach it at whichever address of that name answers first.
pub fn base_url(address: &str, security: &tidewater_transport::Security) -> String {
    crate::resolver::remember(address);
    format!(
        "{}://{address}",
        if security.is_tls() { "https" } else { "http" }
    )
}
