//! Takes over the registry of a cluster that an old release has stopped.
//!
//! Invariant: a registry's version rises without an operator's order only while no daemon of its own version is heard.
//! Suppose that a cluster of version 9 is stopped, and this release is installed everywhere. Its entries can all be read,
//! so the first controller raises the registry to [`Version::FIRST`], and `upgrade finish` does the rest. Had the cluster
//! still been running, that would have locked its daemons out for good. So the controller then waits, and changes nothing.

use std::time::Duration;

use tidewater_cluster::ApiResult;
use tidewater_version::Version;
use tokio::time::{Instant, sleep};

use crate::controller::Controller;
use crate::store::RETRY_DELAY;

/// How long no old daemon must have called. Their agents report at least once a second.
const SILENCE: Duration = Duration::from_secs(3);

/// Returns once the registry is not of a version that has to be raised. This controller must not stand for election
/// until then, so that any leader is known to be an old one.
pub(super) async fn take_over(controller: &Controller) {
    let began = Instant::now();
    loop {
        match try_to_take_over(controller, began).await {
            Ok(true) => return,
            Ok(false) => {}
            Err(error) => {
                tracing::warn!(%error, "cannot load the registry");
                sleep(RETRY_DELAY).await;
            }
        }
    }
}

/// Returns whether nothing is left to do.
async fn try_to_take_over(controller: &Controller, began: Instant) -> ApiResult<bool> {
    let Some(generation) = controller.store.old_generation().await? else {
        return Ok(true);
    };
    let leader = controller.store.registry.leader().await?;
    let caller = controller.old_caller.lock().clone();
    let caller = caller.filter(|(_, heard_at)| heard_at.elapsed() < SILENCE);
    let leader = leader.map(|address| format!("the controller at {address}"));
    if let Some(daemon) = leader.or(caller.map(|(name, _)| name)) {
        tracing::warn!(
            "the registry has version {}, and {daemon} still runs an old release, so this controller waits. Stop \
             every old daemon. To upgrade without a stop, go back, and install one release at a time",
            generation.cluster_version
        );
        sleep(SILENCE).await;
    } else if began.elapsed() < SILENCE {
        sleep(SILENCE).await;
    } else {
        (controller.store.raise(&generation, Version::FIRST)).await?;
    }
    Ok(false)
}
