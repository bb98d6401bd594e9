//! Carries out the failovers of hosts, and orders them for silent hosts if `--failover-after` is set.
//! `failover` makes the decisions.

use std::time::Duration;

use tidewater_cluster::State;
use tidewater_cluster::fleet::{FRESH_SECONDS, Seconds, Silence};
use tidewater_cluster::store::RegistryUpdate;
use tidewater_ownership::HostName;
use tidewater_policy::failover;
use tokio::time::sleep;

use crate::controller::Controller;

/// The time between two steps of a failover. A VM needs three steps, so this adds little to its outage.
const STEP_INTERVAL: Duration = Duration::from_millis(50);
/// How often the silent hosts are looked at. It is a judgement: a twentieth of the shortest
/// `--failover-after`.
const SILENCE_CHECK_INTERVAL: Duration = Duration::from_millis(500);

/// Runs for as long as this controller leads.
pub(crate) async fn run(controller: &Controller) {
    let carry_out = async {
        loop {
            commit(controller, next_steps(controller)).await;
            sleep(STEP_INTERVAL).await;
        }
    };
    let watch = async {
        while let Some(limit) = controller.config.failover_after {
            commit(
                controller,
                automatic_orders(controller, limit.as_secs_f64()),
            )
            .await;
            sleep(SILENCE_CHECK_INTERVAL).await;
        }
    };
    tokio::join!(carry_out, watch);
}

async fn commit(controller: &Controller, updates: Vec<RegistryUpdate>) {
    if !updates.is_empty()
        && let Err(error) = controller.commit_all(updates, "failover").await
    {
        tracing::warn!(%error, "cannot go on with a failover");
    }
}

/// The next step of each failover that has one.
fn next_steps(controller: &Controller) -> Vec<RegistryUpdate> {
    let has_news = controller.read(|cluster| {
        let mut active = (cluster.catalog.failovers.iter()).filter(|(_, entry)| entry.is_active());
        active.any(|(host, entry)| !cluster.fleet.failovers.has_seen(host, entry.id))
    });
    if has_news {
        note_orders(&mut controller.state.write());
    }
    controller.read(failover::steps)
}

fn note_orders(State { catalog, fleet, .. }: &mut State) {
    let now = fleet.now();
    for (host, entry) in catalog.failovers.iter().filter(|(_, it)| it.is_active()) {
        fleet.failovers.see(host, entry.id, now);
    }
}

/// Decides whether automatic failovers are held back, and otherwise orders those that are due after
/// `limit` seconds of silence.
fn automatic_orders(controller: &Controller, limit: Seconds) -> Vec<RegistryUpdate> {
    controller.state.write().fleet.notice_pause();
    let mut silent = Vec::<HostName>::new();
    let mut expected = 0;
    controller.scan(|cluster| {
        expected = cluster.catalog.hosts.len();
        for host in (cluster.fleet.attention).unheard_since(cluster.now - FRESH_SECONDS) {
            match cluster.is_off_on_purpose(host) {
                true => expected -= 1,
                false => silent.extend(cluster.is_known_down(host).then(|| host.clone())),
            }
        }
    });
    let silence = Silence {
        silent: silent.len(),
        expected,
    };
    {
        let fleet = &mut controller.state.write().fleet;
        fleet.failovers.held_back = silence.is_implausible().then_some(silence);
        if silence.is_implausible() {
            fleet.failovers.held_back_at = fleet.now();
        }
    }
    let order = |host| {
        controller.read(|cluster| {
            let is_due = failover::is_due(cluster, host, limit);
            is_due.then(|| {
                failover::order(
                    cluster,
                    std::slice::from_ref(host),
                    failover::Terms::Automatic,
                )
                .ok()
            })?
        })
    };
    silent.iter().filter_map(order).collect()
}
