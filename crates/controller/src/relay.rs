//! The connections over which a follower forwards requests to the leader.
//!
//! They speak HTTP/2, so a few of them carry the reports and long polls of thousands of hosts. With a
//! connection for each request, a new leader would begin its term with that many TLS handshakes.

use std::time::Duration;

use tidewater_api::wire::http_client_with;
use tidewater_transport::Security;

use crate::lanes::Lane;

/// One task serves each connection at each end, so several spread the work over cores. The number is a
/// judgement. The main runtime has the first to itself, and each [`Lane`] has two.
const CONNECTIONS: usize = 5;
/// How often each end asks the other for a sign of life.
pub(crate) const PING_INTERVAL: Duration = Duration::from_secs(1);
/// A connection is replaced once a ping has had no answer for this long. After a partition, TCP alone
/// could leave it silent for minutes. The value is a judgement.
pub(crate) const PING_TIMEOUT: Duration = Duration::from_secs(4);
/// How much may be unread on one connection. It is room for about a thousand full reports.
pub(crate) const WINDOW_BYTES: u32 = 16 << 20;

/// A follower's clients of the leader. Each keeps one connection.
#[derive(Debug)]
pub(crate) struct Relay([reqwest::Client; CONNECTIONS]);

impl Relay {
    pub(crate) fn new(security: &Security) -> Self {
        Self(std::array::from_fn(|_| {
            http_client_with(security, |builder| {
                builder
                    .http2_prior_knowledge()
                    .http2_initial_connection_window_size(WINDOW_BYTES)
                    .http2_keep_alive_interval(PING_INTERVAL)
                    .http2_keep_alive_timeout(PING_TIMEOUT)
                    .http2_keep_alive_while_idle(true)
            })
        }))
    }

    /// The client for the next request.
    pub(crate) fn client(&self) -> &reqwest::Client {
        &self.0[match Lane::current() {
            None => 0,
            Some(Lane::Reports) => fastrand::usize(1..3),
            Some(Lane::Bulk) => fastrand::usize(3..CONNECTIONS),
        }]
    }
}
