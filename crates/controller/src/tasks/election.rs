//! Stands for election as the leader, and tracks which other controller leads in the meantime.

use std::time::Duration;

use tidewater_api::wire::base_url;
use tokio::time::{sleep, timeout};

use crate::controller::{Controller, Leader};
use crate::followers::FOLLOWER_HEADER;

/// How often a follower checks who leads, and how often the controller's own certificate is
/// checked. The value is a judgement, and was not measured.
const LOOK_INTERVAL: Duration = Duration::from_millis(250);
/// How long the registry or the leader may take to answer before the leader counts as unknown. The
/// value is a judgement, and was not measured.
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);

/// Runs `lead` each time that this controller is elected, and drops it when the leadership is lost.
pub(super) async fn run<Term: Future<Output = ()>>(
    controller: &Controller,
    lead: impl Fn() -> Term,
) {
    // A controller stands for election only once it has loaded the registry, and so could serve
    // orders.
    controller
        .cached_revision
        .subscribe()
        .wait_for(Option::is_some)
        .await
        .expect("the controller holds the sender");
    loop {
        // A revoked controller can serve nobody, so it must not keep the others from leading.
        tokio::select! {
            biased;
            () = until_own_certificate(controller, Certificate::Revoked) => {}
            () = stand_for_election(controller, &lead) => {}
        }
        tracing::error!(
            "this controller's certificate is revoked, so it will neither serve nor lead. Issue a \
             new one into its --tls directory"
        );
        set_leading(controller, false);
        until_own_certificate(controller, Certificate::Valid).await;
    }
}

/// Gives the registry a moment to learn that this controller has left the election, which dropping
/// [`run`] has told it. Otherwise the next leader would have to wait for the lease to expire, and no
/// standby's lag would be measured meanwhile.
pub(crate) async fn await_resignation(controller: &Controller) {
    let is_own = |leader: Option<String>| leader.as_ref() == Some(&controller.address);
    let resigned = async {
        while (controller.store.registry.leader().await).is_ok_and(is_own) {
            sleep(LOOK_INTERVAL / 25).await;
        }
    };
    if *controller.leader.borrow() == Leader::This {
        timeout(LOOK_INTERVAL * 2, resigned).await.ok();
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Certificate {
    Valid,
    Revoked,
}

/// Waits until this controller's certificate is in the state `wanted`. It polls, because a renewal
/// is noticed only by looking at the files.
async fn until_own_certificate(controller: &Controller, wanted: Certificate) {
    let security = &controller.security;
    let is_revoked = || {
        security
            .identity()
            .is_some_and(|own| security.is_revoked(&own))
    };
    while is_revoked() != (wanted == Certificate::Revoked) {
        sleep(LOOK_INTERVAL).await;
    }
}

/// Campaigns and leads, over and over. Dropping the future withdraws this controller from the
/// election.
async fn stand_for_election<Term: Future<Output = ()>>(
    controller: &Controller,
    lead: impl Fn() -> Term,
) {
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

/// Starts or ends a term as the leader. Either way, the soft state of the previous term is dropped.
fn set_leading(controller: &Controller, leading: bool) {
    tracing::info!(
        "this controller {}",
        if leading { "leads" } else { "no longer leads" }
    );
    let mut state = controller.state.write();
    state.fleet = state.fleet.renewed(&state.catalog, &state.catalog);
    state.leading = leading;
    controller.leader.send_replace(if leading {
        Leader::This
    } else {
        Leader::Unknown
    });
}

/// Keeps [`Controller::leader`] current while another controller leads. It never returns.
async fn track_leader(controller: &Controller) {
    loop {
        let elected = timeout(PROBE_TIMEOUT, controller.store.registry.leader()).await;
        let leader = match elected {
            Ok(Ok(Some(other)))
                if other != controller.address && is_reachable(controller, &other).await =>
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

/// Checks that the leader answers, which also tells the leader of this controller and its version.
async fn is_reachable(controller: &Controller, address: &str) -> bool {
    let url = format!("{}/healthz", base_url(address, &controller.security));
    controller
        .peers
        .get(url)
        .header(FOLLOWER_HEADER, &controller.address)
        .timeout(PROBE_TIMEOUT)
        .send()
        .await
        .is_ok()
}
