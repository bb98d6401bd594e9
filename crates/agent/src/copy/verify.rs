//! Compares an owner with each of its replicas, for `tidewater disk verify`.

use std::time::Duration;

use tidewater_api::agent::{Comparison, Verified};
use tidewater_mirror::VerifyMode;
use tidewater_ownership::{CopyLocation, HostName};
use tokio::time::timeout;

use super::handle::LocalCopy;

/// How long to wait for a broken stream. This is a judgement that allows several reconnections.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);

/// Why the copies of a disk could not be compared. The operator sees these messages.
#[derive(Debug, thiserror::Error)]
pub(crate) enum VerifyError {
    #[error("the owner is not serving yet")]
    NotServing,
    #[error("the copy on {0} is out of reach; try again when it is back")]
    Unreachable(HostName),
}

/// Compares each replica with the owner, one after another.
pub(crate) async fn verify(copy: &LocalCopy, mode: VerifyMode) -> Result<Verified, VerifyError> {
    let record = copy
        .record_cache
        .record()
        .filter(|_| copy.has_opened())
        .ok_or(VerifyError::NotServing)?;
    let mut compared = Vec::new();
    for replica in record.replicas() {
        // The destination of a move that waits for its turn has been sent nothing.
        let mirror = copy.mirror(replica.copy);
        if mirror.is_none_or(|mirror| !mirror.stats().is_waiting) {
            compared.push(compare(copy, replica, mode).await?);
        }
    }
    Ok(Verified {
        compared,
        ..Verified::default()
    })
}

async fn compare(
    copy: &LocalCopy,
    replica: &CopyLocation,
    mode: VerifyMode,
) -> Result<Comparison, VerifyError> {
    let unreachable = || VerifyError::Unreachable(replica.host.clone());
    let mirror = copy.mirror(replica.copy).ok_or_else(unreachable)?;
    let mut status = mirror.status();
    let connected = status.wait_for(|status| status.is_connected);
    if timeout(CONNECT_TIMEOUT, connected).await.is_err() {
        return Err(unreachable());
    }
    let comparison = mirror.verify(mode).await.map_err(|error| {
        tracing::debug!(%error, "the verification did not finish");
        unreachable()
    })?;
    Ok(Comparison {
        host: replica.host.clone(),
        copy: replica.copy,
        bytes_compared: comparison.bytes_compared,
        bytes_different: comparison.bytes_different,
    })
}
