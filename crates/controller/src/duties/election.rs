//! Leading, or knowing who does.

use std::time::Duration;

use tidewater_api::wire::base_url;
use tokio::time::{sleep, timeout};

use crate::controller::{Controller, Leader};

const LOOK_INTERVAL: Duration = Duration::from_millis(250);
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);

/// Runs `lead` for each term of office.
pub(super) async fn run<Term: Future<Output = ()>>(
    controller: &Controller,
    lead: impl Fn() -> Term,
) {
    // A controller stands only once it could serve orders.
    let _ = controller.mirrored.subscribe().wait_for(Option::is_some).await;
    let campaign = controller.store.registry.campaign(&controller.address);
    loop {
        tokio::select! {
            () = campaign.won() => {}
            () = track_leader(controller) => {}
        }
        set_leading(controller, true);
        tokio::select! {
            () = campaign.lost() => {}
            () = lead() => {}
        }
        set_leading(controller, false);
    }
}

fn set_leading(controller: &Controller, leading: bool) {
    tracing::info!("this controller {}", if leading { "leads" } else { "no longer leads" });
    let mut cluster = controller.cluster.write();
    cluster.fleet = cluster.fleet.renewed(&cluster.catalog);
    cluster.leading = leading;
    controller.leader.send_replace(if leading { Leader::This } else { Leader::Unknown });
}

async fn track_leader(controller: &Controller) {
    loop {
        let elected = timeout(PROBE_TIMEOUT, controller.store.registry.leader()).await;
        let leader = match elected {
            Ok(Ok(Some(other)))
                if other != controller.address && answers(controller, &other).await =>
            {
                Leader::Other(other)
            }
            _ => Leader::Unknown,
        };
        controller
            .leader
            .send_if_modified(|known| std::mem::replace(known, leader.clone()) != leader);
        sleep(LOOK_INTERVAL).await;
    }
}

async fn answers(controller: &Controller, address: &str) -> bool {
    let url = format!("{}/healthz", base_url(address, &controller.security));
    controller.peers.get(url).timeout(PROBE_TIMEOUT).send().await.is_ok()
}
