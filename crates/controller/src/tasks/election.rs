//! Stands for election as the leader, and tracks which other controller leads in the meantime.

use std::cmp::Ordering;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tidewater_api::wire::base_url;
use tidewater_registry::Entry;
use tokio::time::{Instant, sleep, timeout};

use crate::controller::{Controller, Leader};
use crate::followers::FOLLOWER_HEADER;

/// How often a follower checks who leads, and how often the controller's own certificate is
/// checked. The value is a judgement, and was not measured.
const LOOK_INTERVAL: Duration = Duration::from_millis(250);
/// How long the registry or the leader may take to answer before the leader counts as unknown. The
/// value is a judgement, and was not measured.
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);

/// A leader that is still elected after it has been out of reach for this long has renewed its lease of three seconds.
const CUT_OFF_AFTER: Duration = Duration::from_millis(3250);
/// How long a leader must have been isolated before it looks for complaints, and how long a follower
/// must have failed to reach it before each complaint. The value is a judgement.
const ISOLATION: Duration = Duration::from_secs(2);
/// How long a leader that has resigned lets the others stand alone. They poll four times a second.
const ABSTENTION: Duration = Duration::from_secs(3);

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
    let mut campaign = controller.store.registry.campaign(&controller.address);
    // Whether this controller has resigned, and has not been in touch with another since.
    let has_made_way = &AtomicBool::new(false);
    loop {
        tokio::select! {
            () = campaign.won() => {}
            () = track_leader(controller, has_made_way) => {}
        }
        set_leading(controller, true);
        let is_out_of_reach = tokio::select! {
            () = campaign.lost() => false,
            () = lead() => false,
            () = until_out_of_reach(controller, has_made_way) => true,
        };
        set_leading(controller, false);
        if is_out_of_reach {
            tracing::warn!(
                "neither the other controllers nor most hosts can reach this one, so it has resigned"
            );
            has_made_way.store(true, Relaxed);
            drop(campaign);
            timeout(ABSTENTION, track_leader(controller, has_made_way))
                .await
                .ok();
            campaign = controller.store.registry.campaign(&controller.address);
        }
    }
}

/// Returns once this leader hears from no follower and from less than half of the hosts, while another
/// controller says through the registry that it has been trying. Silence alone would not do, because there
/// may be nobody to hear from. Nor is one host enough to stay, because it may be the leader's own machine.
///
/// With exactly half, the others may simply be down. So the complaint must name one of them that reaches its sender.
/// The next leader may fare no better, so each makes way only once for that.
async fn until_out_of_reach(controller: &Controller, has_made_way: &AtomicBool) {
    let is_alone = || {
        let has_followers = !controller.followers.versions().is_empty();
        has_made_way.fetch_and(!has_followers, Relaxed);
        !has_followers && controller.read(|cluster| cluster.fleet.has_long_listened())
    };
    let is_justified = |complaint: &Entry| {
        controller.read(|cluster| {
            let hosts = &cluster.catalog.hosts;
            let up = hosts.keys().filter(|host| cluster.is_up(host)).count();
            let names = String::from_utf8_lossy(&complaint.value);
            let mut stranded = names.split(' ').filter_map(|name| name.parse().ok());
            match (2 * up).cmp(&hosts.len().max(1)) {
                Ordering::Less => true,
                Ordering::Equal => {
                    !has_made_way.load(Relaxed)
                        && stranded.any(|host| hosts.contains_key(&host) && !cluster.is_up(&host))
                }
                Ordering::Greater => false,
            }
        })
    };
    let mut earlier = None;
    loop {
        sleep(ISOLATION).await;
        if !is_alone() {
            earlier = None;
        } else if let Ok(latest) = controller.store.registry.last_complaint().await
            && (earlier.replace(latest.clone())).is_some_and(|earlier| earlier != latest)
            && is_alone()
            && latest.as_ref().is_some_and(is_justified)
        {
            return;
        }
    }
}

/// Starts or ends a term as the leader. Either way, the soft state of the previous term is dropped.
pub(crate) fn set_leading(controller: &Controller, leading: bool) {
    tracing::info!(
        "this controller {}",
        if leading { "leads" } else { "no longer leads" }
    );
    // This outlasts the writer, so that nobody waits while the former term's reports are freed.
    let _former = controller.state.view();
    let mut state = controller.state.write();
    let warm = leading.then(|| controller.warm_start.take(&state));
    state.fleet =
        (warm.flatten()).unwrap_or_else(|| state.fleet.renewed(&state.catalog, &state.catalog));
    state.leading = leading;
    controller.is_cut_off.send_replace(false);
    controller.leader.send_replace(if leading {
        Leader::This
    } else {
        Leader::Unknown
    });
}

/// Keeps [`Controller::leader`] current while another controller leads. It never returns.
async fn track_leader(controller: &Controller, has_made_way: &AtomicBool) {
    let (mut waiting_since, mut reached_at) = (Instant::now(), Instant::now());
    loop {
        let mut is_unreachable = false;
        let elected = timeout(PROBE_TIMEOUT, controller.store.registry.leader()).await;
        let leader = match elected {
            Ok(Ok(Some(other))) if other != controller.address => {
                is_unreachable = tokio::select! {
                    is_reachable = is_reachable(controller, &other) => !is_reachable,
                    () = watch_lease(controller, &other, reached_at) => {
                        reached_at = Instant::now();
                        controller.is_cut_off.send_replace(false);
                        continue;
                    }
                };
                has_made_way.fetch_and(is_unreachable, Relaxed);
                match is_unreachable {
                    true => Leader::Unknown,
                    false => Leader::Other(other),
                }
            }
            // Giving a leader up ends every forwarded request, which a slow registry must not do to a large fleet.
            Err(_) | Ok(Err(_)) if controller.is_fleet_large() => {
                let known = controller.leader.borrow().clone();
                match &known {
                    Leader::Other(other) if is_reachable(controller, other).await => known,
                    _ => Leader::Unknown,
                }
            }
            _ => Leader::Unknown,
        };
        controller
            .leader
            .send_if_modified(|known| std::mem::replace(known, leader.clone()) != leader);
        if !is_unreachable {
            (waiting_since, reached_at) = (Instant::now(), Instant::now());
            controller.is_cut_off.send_if_modified(std::mem::take);
        } else if waiting_since.elapsed() >= ISOLATION {
            let hosts = controller.stranded_hosts.names();
            let complaint = timeout(PROBE_TIMEOUT, controller.store.registry.complain(&hosts));
            if !matches!(complaint.await, Ok(Ok(()))) {
                tracing::debug!("cannot tell the leader that it is out of reach");
            }
            waiting_since = Instant::now();
        }
        controller.warm_start.expire();
        if is_unreachable {
            note_if_cut_off(controller, reached_at);
        }
        sleep(LOOK_INTERVAL).await;
    }
}

/// Returns once the registry names another leader than `address`, or none. A probe of one that has lost power would take seconds.
async fn watch_lease(controller: &Controller, address: &str, reached_at: Instant) {
    loop {
        sleep(LOOK_INTERVAL).await;
        match controller.store.registry.leader().await {
            Ok(Some(leader)) if leader == address => note_if_cut_off(controller, reached_at),
            Ok(_) => return,
            Err(_) => {}
        }
    }
}

/// Call when the registry has just named a leader that was last `reached_at` that time.
fn note_if_cut_off(controller: &Controller, reached_at: Instant) {
    let is_cut_off = reached_at.elapsed() >= CUT_OFF_AFTER;
    (controller.is_cut_off).send_if_modified(|it| std::mem::replace(it, is_cut_off) != is_cut_off);
}

/// Checks that the leader answers. That also tells the leader of this controller and its version, and this controller
/// of the other followers.
async fn is_reachable(controller: &Controller, address: &str) -> bool {
    let url = format!("{}/healthz", base_url(address, &controller.security));
    let response = controller
        .peers
        .get(url)
        .header(FOLLOWER_HEADER, &controller.address)
        .timeout(PROBE_TIMEOUT)
        .send()
        .await;
    let note_fellows = |response: reqwest::Response| {
        let listed = response.headers().get_all(FOLLOWER_HEADER).iter();
        let others =
            (listed.filter_map(|it| it.to_str().ok())).filter(|it| *it != controller.address);
        *controller.fellows.lock() = others.map(str::to_owned).collect();
    };
    response.map(note_fellows).is_ok()
}
