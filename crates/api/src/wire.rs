//! How requests are marked, and how they fail.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// A change is made at most once for each value of this header, whichever controllers see it.
pub const REQUEST_ID_HEADER: &str = "idempotency-key";
/// Says that an earlier try may still be on its way, so that a refusal must rule that one out.
pub const RETRY_HEADER: &str = "tidewater-retry";
/// Carries the response to `GET /v1/registry/mark` from before the request's first try.
///
/// The results of requests are stored in the registry, and are lost if it is replaced. With this
/// header a controller can tell whether the result of an earlier try may have been lost.
pub const FIRST_MARK_HEADER: &str = "tidewater-first-mark";

/// The body of every answer that is not a success.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, thiserror::Error)]
#[error("{message}")]
pub struct Problem {
    pub kind: ProblemKind,
    pub message: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ProblemKind {
    /// The request makes no sense.
    Invalid,
    Forbidden,
    NotFound,
    /// The cluster's state does not allow it.
    Conflict,
    /// No verdict: a change may or may not take effect. Ask again.
    Unavailable,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ClientError {
    /// For good. The kind is never [`ProblemKind::Unavailable`].
    #[error("{message}")]
    Refused { kind: ProblemKind, message: String },
    /// No controller gave a verdict.
    #[error("{0}")]
    Unknown(String),
}

impl ClientError {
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

const KEEPALIVE: std::time::Duration = std::time::Duration::from_secs(1);

/// An HTTP client that reaches only controllers, and never through a proxy.
pub fn http_client(security: &tidewater_transport::Security) -> reqwest::Client {
    // Without TLS no handshake is ever made, but the library insists on a configuration.
    let tls = security.client_config().unwrap_or_else(|| {
        use tidewater_transport::rustls::{ClientConfig, RootCertStore, crypto::ring};
        #[allow(deprecated, reason = "the provider that the transport builds with")]
        ClientConfig::builder_with_provider(ring::default_provider().into())
            .with_safe_default_protocol_versions()
            .expect("ring supports the default TLS versions")
            .with_root_certificates(RootCertStore::empty())
            .with_no_client_auth()
    });
    reqwest::Client::builder()
        .no_proxy()
        .redirect(reqwest::redirect::Policy::none())
        .connect_timeout(std::time::Duration::from_secs(5))
        // A controller that lost power under a request resets it only when it hears from us.
        .tcp_keepalive(KEEPALIVE)
        .tcp_keepalive_interval(KEEPALIVE)
        .tcp_keepalive_retries(30)
        // Shorter than a controller's patience with an idle connection.
        .pool_idle_timeout(std::time::Duration::from_secs(15))
        .tls_backend_preconfigured(tls)
        .build()
        .expect("a client with its own TLS configuration needs nothing from the system")
}

pub fn base_url(address: &str, security: &tidewater_transport::Security) -> String {
    format!(
        "{}://{address}",
        if security.is_tls() { "https" } else { "http" }
    )
}
