//! What a new leader makes of early reports. The controllers are real, apart from their election.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use serde_json::json;
use tidewater_api::Client;
use tidewater_api::agent::Report;
use tidewater_cluster::fleet::UP_SECONDS;
use tidewater_registry::Revision;
use tidewater_transport::Security;
use tidewater_version::Version;
use tokio::net::TcpListener;

use super::*;
use crate::controller::{Controller, Leader};
use crate::tasks::alerting::tests::{host, host_entry, leader, record, report};
use crate::tasks::election::set_leading;
use crate::tasks::ingest::receive_all;

/// A follower of four hosts that has lost its leader.
async fn follower(directory: &tempfile::TempDir) -> Controller {
    let controller = leader(directory, 4).await;
    set_leading(&controller, false);
    controller
}

/// Applies what waits, and keeps the early reports from ageing while the machine is slow.
fn apply(controller: &Controller) {
    receive_all(controller);
    if let Some((began, _)) = &mut *controller.warm_start.0.lock() {
        *began += Duration::from_secs(3600);
    }
}

fn hear_early(controller: &Controller, from: u64) {
    let report = report(controller, from);
    controller.inbox.submit_early(host(from), report).unwrap();
    apply(controller);
}

fn hosts_up(controller: &Controller) -> Vec<u64> {
    controller.read(|it| Vec::from_iter((0..4).filter(|number| it.at(0.0).is_up(&host(*number)))))
}

trait At {
    fn at(&self, now: f64) -> Self;
}

impl At for tidewater_cluster::Cluster<'_> {
    fn at(&self, now: f64) -> Self {
        Self { now, ..*self }
    }
}

/// Changes the catalog as the registry watch does.
fn store(controller: &Controller, key: &str, value: Option<serde_json::Value>) {
    let (mut state, value) = (controller.state.write(), value.map(|it| it.to_string()));
    let change = (state.catalog).apply(key, value.as_ref().map(String::as_bytes), Revision(2));
    (controller.warm_start).follow(&state.catalog, Vec::from_iter(change));
}

#[tokio::test]
async fn early_reports_count_only_from_the_election_and_prove_nothing_about_the_present() {
    let directory = tempfile::tempdir().unwrap();
    let controller = follower(&directory).await;

    (0..3).for_each(|from| hear_early(&controller, from));
    assert_eq!(hosts_up(&controller), [0; 0]);
    set_leading(&controller, true);

    assert_eq!(hosts_up(&controller), [0, 1, 2]);
    controller.read(|cluster| {
        assert!((0..4).all(|it| !cluster.has_reported_since(&host(it), 0.0)));
        assert_eq!(cluster.fleet.lag_bounds(&host(1)), [].into());
        assert!(cluster.at(UP_SECONDS).is_known_down(&host(0)));
        assert!(cluster.now > 0.0);
    });
}

#[tokio::test]
async fn an_early_report_has_no_date_even_if_it_echoes_the_next_terms_clock() {
    let directory = tempfile::tempdir().unwrap();
    let controller = follower(&directory).await;
    hear_early(&controller, 0);
    let stamp = (controller.warm_start.0.lock().as_ref()).map(|(_, it)| (it.fleet.stamp(), 0));

    let echoing = Report {
        echo: stamp,
        ..report(&controller, 1)
    };
    controller.inbox.submit_early(host(1), echoing).unwrap();
    apply(&controller);
    set_leading(&controller, true);

    assert_eq!(hosts_up(&controller), [0, 1]);
    assert!(!controller.read(|it| it.has_reported_since(&host(1), 0.0)));
}

#[tokio::test]
async fn early_reports_follow_the_registry_until_the_election() {
    let directory = tempfile::tempdir().unwrap();
    let controller = follower(&directory).await;
    (0..4).for_each(|from| hear_early(&controller, from));

    store(&controller, "host/h3", None);
    store(&controller, &format!("disk/{}", record(0).id), None);
    set_leading(&controller, true);

    assert_eq!(hosts_up(&controller), [0, 1, 2]);
    assert_eq!(
        controller.read(|it| it.fleet.high_water_mark(&record(0).owner)),
        None
    );
    assert!(controller.read(|it| it.fleet.high_water_mark(&record(2).owner).is_some()));
}

#[tokio::test]
async fn early_reports_are_dropped_by_age_by_a_new_generation_and_by_a_missed_change() {
    let spoilers: [fn(&Controller); 3] = [
        |it| {
            it.warm_start.0.lock().as_mut().unwrap().0 =
                Instant::now().checked_sub(AGE_MAX).unwrap()
        },
        |it| {
            let generation = json!({"format": Version::CURRENT, "number": 1, "identity": ""});
            store(it, "generation/current", Some(generation));
        },
        |it| it.state.write().catalog.revision = Revision(9),
    ];
    for spoil in spoilers {
        let directory = tempfile::tempdir().unwrap();
        let controller = follower(&directory).await;
        hear_early(&controller, 0);

        spoil(&controller);
        set_leading(&controller, true);

        assert_eq!(hosts_up(&controller), [0; 0]);
    }
}

#[tokio::test]
async fn an_early_report_that_differs_from_its_hosts_entry_is_left_to_the_leader() {
    let directory = tempfile::tempdir().unwrap();
    let controller = follower(&directory).await;
    let mut moved = report(&controller, 0);
    moved.registration.rack = "elsewhere".to_owned();

    controller.inbox.submit_early(host(0), moved).unwrap();
    hear_early(&controller, 1);
    set_leading(&controller, true);

    assert_eq!(hosts_up(&controller), [1]);
}

/// Serves a follower of a large fleet, and returns its address.
async fn serve(directory: &tempfile::TempDir) -> (Arc<Controller>, String) {
    let controller = Arc::new(follower(directory).await);
    let mut entry = host_entry(0);
    entry["protocol_version"] = json!(Version::CURRENT);
    store(&controller, "host/h0", Some(entry));
    controller.has_large_fleet.store(true, SeqCst);
    *controller.confirmed_at.lock() = Some(tokio::time::Instant::now() + Duration::from_secs(3600));
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    tokio::spawn(crate::http::serve(listener, Arc::clone(&controller)));
    (controller, address)
}

#[tokio::test]
async fn a_follower_asks_for_a_full_report_and_shares_it_with_the_one_that_is_then_elected() {
    let directories = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let ((near, address), (far, far_address)) =
        (serve(&directories[0]).await, serve(&directories[1]).await);
    *near.fellows.lock() = vec![far_address.clone()];
    let client = Client::new(vec![address], &Security::insecure());
    let full = Report {
        protocol_version: Version::CURRENT,
        ..report(&near, 0)
    };
    let abridged = Report {
        changed_since: Some(0),
        ..full.clone()
    };
    // Like an agent, this tries until it has a receipt.
    let send = async move |report: Report| loop {
        if let Ok(receipt) = client.report(&host(0), &report).await {
            return receipt;
        }
    };
    let pause = || tokio::time::sleep(Duration::from_millis(10));

    assert!(send(abridged).await.wants_every_copy);
    let elect = async {
        while far.inbox.waiting.lock().is_empty() {
            pause().await;
        }
        apply(&far);
        set_leading(&far, true);
        assert_eq!(hosts_up(&far), [0]);
        near.leader.send_replace(Leader::Other(far_address));
        loop {
            pause().await;
            apply(&far);
        }
    };
    let receipt = tokio::select! {
        receipt = send(full) => receipt,
        never = elect => never,
    };

    assert!(!receipt.wants_every_copy);
    assert_eq!(receipt.stamp.clock, far.read(|it| it.fleet.stamp().clock));
    assert_eq!(far.read(|it| it.fleet.hosts[&host(0)].copies.len()), 1);
}

#[tokio::test]
async fn a_follower_that_finds_itself_cut_off_lets_a_waiting_report_go_to_another_controller() {
    let directory = tempfile::tempdir().unwrap();
    let (near, address) = serve(&directory).await;
    let report = Report {
        protocol_version: Version::CURRENT,
        ..report(&near, 0)
    };
    let request = (tidewater_api::wire::http_client(&Security::insecure()))
        .post(format!("http://{address}/v1/agents/h0/report"))
        .header(tidewater_api::signs_of_life::WAIT_HEADER, "1")
        .header(
            tidewater_api::wire::VERSION_HEADER,
            Version::CURRENT.to_string(),
        )
        .json(&report);
    // Its head comes with the first sign of life.
    let mut response = request.send().await.unwrap();
    assert_eq!(response.status(), 202);

    near.is_cut_off.send_replace(true);

    // A report that waited to the end would get nine signs.
    let mut signs = 0;
    while response
        .chunk()
        .await
        .unwrap()
        .is_some_and(|it| it == tidewater_api::signs_of_life::SIGN)
    {
        signs += 1;
    }
    assert!(signs < 6, "{signs}");
}
