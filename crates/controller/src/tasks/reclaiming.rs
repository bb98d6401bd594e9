//! The leader's loop that has stale copies give way, to incoming copies and to guests.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_cluster::fleet::Seconds;
use tidewater_cluster::store::RegistryUpdate;
use tidewater_ownership::HostName;
use tidewater_policy::disks::reclaiming::discards;
use tokio::time::{sleep, timeout};

use crate::controller::Controller;

/// The pause before another look at a host whose shortage has to wait for a report. It is a judgement.
const RETRY_INTERVAL: Duration = Duration::from_millis(20);
/// The least time between two rounds, in which further hosts may come up.
const INTERVAL_MIN: Duration = Duration::from_millis(2);

/// Runs for as long as this controller leads. A wake-up that is missed costs only time, because a host that
/// is refused space says so in its reports.
pub(crate) async fn run(controller: &Controller) {
    let suspects = &controller.may_lack_space;
    let mut short_since = BTreeMap::<HostName, Seconds>::new();
    loop {
        let patience = if short_since.is_empty() {
            Duration::MAX
        } else {
            RETRY_INTERVAL
        };
        timeout(patience, suspects.added.notified()).await.ok();
        let now = controller.read(|cluster| cluster.now);
        for host in std::mem::take(&mut *suspects.hosts.lock()) {
            short_since.entry(host).or_insert(now);
        }
        let (hosts, mut updates) = (Vec::from_iter(std::mem::take(&mut short_since)), Vec::new());
        controller.read(|cluster| {
            for (host, since) in &hosts {
                let discards = discards(cluster, host, *since);
                let is_held_back = |it: &RegistryUpdate| it.why_held_back().is_some();
                if (discards.as_ref()).is_none_or(|all| all.iter().any(is_held_back)) {
                    short_since.insert(host.clone(), *since);
                }
                updates.extend(discards.into_iter().flatten());
            }
        });
        if !updates.is_empty()
            && let Err(error) = controller.commit_all(updates, "controller").await
        {
            tracing::warn!(%error, "cannot discard stale copies to make room");
        }
        sleep(INTERVAL_MIN).await;
    }
}
