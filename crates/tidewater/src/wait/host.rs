//! `host wait --safe`, which waits until a host may be powered off.

use std::time::Duration;

use tidewater_api::{Client, ClientError, Host};
use tidewater_ownership::HostName;
use tokio::time::{Instant, sleep};

use super::REFRESH;
use crate::output::remark;

/// Returns the host once it is safe to power off, and meanwhile says why it is not whenever that
/// changes. Fails if no controller has responded for `silence_timeout`.
pub(crate) async fn until_safe(
    client: &Client,
    name: &HostName,
    silence_timeout: Duration,
) -> Result<Host, ClientError> {
    let mut answered_at = Instant::now();
    let mut said = String::new();
    loop {
        let text = match client.host(name).await {
            Ok(host) if host.safe_to_power_off => return Ok(host),
            Ok(host) => {
                answered_at = Instant::now();
                format!("{name} must stay on: {}.", host.unsafe_reasons.join("; "))
            }
            Err(ClientError::Unknown(_)) if answered_at.elapsed() < silence_timeout => {
                "No controller answers. Still waiting.".to_owned()
            }
            Err(error) => return Err(error),
        };
        if text != said {
            remark(&text);
            said = text;
        }
        sleep(REFRESH).await;
    }
}
