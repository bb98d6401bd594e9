//! Lets a client tell a controller that is slow from one that has hung, on the request's own connection.
//!
//! Suppose that the leader of 10,000 hosts falls three seconds behind. If each host then asked the next controller, that
//! would add 10,000 handshakes and as many reports, all for the same leader. So the client sends [`WAIT_HEADER`], and a
//! controller whose answer is late responds at once with that header too. The body then has a space for each *sign of
//! life*, the real status in three digits, and the real body. `journal/slow-answers.md` has the measurements.

use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use reqwest::{Response, StatusCode};
use tokio::time::{Instant, sleep_until};

/// In a request, says that the client understands signs of life. In a response, says that the body begins with them.
pub const WAIT_HEADER: &str = "tidewater-wait";
/// One sign of life.
pub const SIGN: &[u8] = b" ";

/// When a request last had a sign of life.
#[derive(Debug, Default)]
pub(crate) struct Signs(Mutex<Option<Instant>>);

impl Signs {
    /// Returns once there has been no sign for `time`, counted from this call at the earliest.
    pub(crate) async fn until_silent_for(&self, time: Duration) {
        let mut since = Instant::now();
        loop {
            sleep_until(since + time).await;
            match *self.0.lock() {
                Some(last) if last > since => since = last,
                _ => return,
            }
        }
    }

    /// Reads the real status and body of `response`, and notes its signs as they come.
    pub(crate) async fn read(
        &self,
        mut response: Response,
    ) -> reqwest::Result<(StatusCode, Bytes)> {
        if !response.headers().contains_key(WAIT_HEADER) {
            return Ok((response.status(), response.bytes().await?));
        }
        let mut all = Vec::new();
        while let Some(chunk) = response.chunk().await? {
            *self.0.lock() = Some(Instant::now());
            all.extend_from_slice(&chunk);
        }
        let (status, body) = (all.trim_ascii_start().split_at_checked(3)).unwrap_or_default();
        let status = StatusCode::from_bytes(status).unwrap_or(StatusCode::BAD_GATEWAY);
        Ok((status, Bytes::copy_from_slice(body)))
    }
}
