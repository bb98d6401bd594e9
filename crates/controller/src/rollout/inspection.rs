//! Gathers new evidence about a host that is about to be handed out, or to be called done.
//!
//! No report shows that an empty host can be reached, because nobody connects to it. So the leader tries that itself.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use tidewater_cluster::fleet::{Inspection, Seconds, UP_SECONDS};
use tidewater_cluster::store::rollouts::Stage;
use tidewater_cluster::{ApiError, ApiResult, Cluster};
use tidewater_ownership::HostName;
use tidewater_policy::rollout::{are_witnesses_heard, owners_of_standbys};
use tidewater_registry::Revision;
use tokio::net::TcpStream;
use tokio::task::JoinSet;
use tokio::time::timeout;

use crate::controller::Controller;

/// A port that takes longer than this to answer is closed. It allows for one lost packet.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// The pause between two tries of one port. It is a judgement.
const INTERVAL_SECONDS: Seconds = 0.5;

/// The inspections that are under way.
#[derive(Debug, Default)]
pub(super) struct Inspector {
    hosts: BTreeSet<HostName>,
    tasks: JoinSet<HostName>,
}

impl Inspector {
    /// Begins to inspect each host whose turn waits for evidence.
    pub(super) fn tend(&mut self, controller: &Arc<Controller>) {
        while let Some(Ok(host)) = self.tasks.try_join_next() {
            self.hosts.remove(&host);
        }
        for (host, turn) in controller.read(due) {
            if self.hosts.insert(host.clone()) {
                let controller = Arc::clone(controller);
                self.tasks.spawn(async move {
                    inspect(&controller, &host, turn).await;
                    host
                });
            }
        }
    }
}

fn due(cluster: &Cluster) -> Vec<(HostName, Revision)> {
    let rollouts = &cluster.catalog.rollouts;
    let hosts = rollouts.active().flat_map(|it| it.hosts_in(Stage::PLACED));
    let awaited = hosts.filter_map(|host| Some((host.clone(), rollouts.awaited_report(host)?)));
    let is_due = |(host, turn): &(HostName, Revision)| {
        let has_restarted = |since| {
            cluster
                .host_status(host)
                .is_some_and(|it| it.up_since > since)
        };
        (cluster.fleet.inspections.get(host)).is_none_or(|it| {
            it.turn != *turn
                || cluster.now - it.ended >= INTERVAL_SECONDS
                || has_restarted(it.ended)
        })
    };
    awaited.filter(is_due).collect()
}

async fn inspect(controller: &Controller, host: &HostName, turn: Revision) {
    let (now, address) = controller.read(|cluster| {
        let is_identified = cluster
            .host_status(host)
            .is_some_and(|it| it.agent.is_some());
        let entry = cluster.catalog.hosts.get(host).filter(|_| is_identified);
        let address = entry.map(|it| it.registration.peer_address.clone());
        (cluster.is_up(host).then_some(cluster.now), address)
    });
    let Some(now) = now else { return };
    let is_port_open = match address {
        Some(address) => matches!(
            timeout(CONNECT_TIMEOUT, TcpStream::connect(address)).await,
            Ok(Ok(_))
        ),
        None => false,
    };
    let mut state = controller.state.write();
    let fleet = &mut state.fleet;
    let earlier = fleet
        .inspections
        .get(host)
        .copied()
        .filter(|it| it.turn == turn);
    if earlier.is_none() {
        fleet.close_nova_question(host);
        fleet.ask_nova(host);
    }
    let inspection = Inspection {
        turn,
        // The fleet's clock may have started anew meanwhile.
        began: earlier.map_or(now.min(fleet.now()), |it| it.began),
        is_port_open,
        ended: fleet.now(),
    };
    fleet.inspections.insert(host.clone(), inspection);
    drop(state);
    controller.rollouts.news.notify_one();
    if is_port_open && !earlier.is_some_and(|it| it.is_port_open) {
        // Those owners then also try their standbys again at once.
        let owners = controller.read(|cluster| {
            let turn = cluster.catalog.rollouts.turn_of(host);
            let is_patched = turn.is_some_and(|it| it.stage == Stage::Patched);
            BTreeSet::from_iter(
                owners_of_standbys(cluster, host)
                    .filter(|_| is_patched)
                    .cloned(),
            )
        });
        controller.ask_for_reports(&owners);
    }
}

/// Renews the evidence about `host`, if it has failed in the rollout `id`. Such a host is called done by a request
/// alone, and so must not be judged by what was known before that request.
pub(crate) async fn inspect_if_failed(
    controller: &Controller,
    id: &str,
    host: &HostName,
) -> ApiResult<()> {
    let failed = controller.read(|cluster| {
        let turn = cluster
            .catalog
            .rollouts
            .get(id)
            .ok()?
            .parts
            .turns
            .get(host)?;
        (turn.stage == Stage::Failed).then_some(turn.version)
    });
    let Some(turn) = failed else {
        return Ok(());
    };
    controller.await_hosts().await;
    controller.state.write().fleet.inspections.remove(host);
    inspect(controller, host, turn).await;
    let since = controller.read(|cluster| cluster.now);
    let patience = Duration::from_secs_f64(UP_SECONDS);
    match controller
        .wait_at_most(patience, |it| are_witnesses_heard(it, host, since))
        .await
    {
        true => Ok(()),
        false => Err(ApiError::unavailable(format!(
            "the next report about {host} is late"
        ))),
    }
}
