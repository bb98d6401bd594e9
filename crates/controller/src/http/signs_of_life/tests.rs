//! Counts the connections and the reports that real clients make while their leader applies nothing. The clock advances
//! only in [`Scene::pass`], so the machine's speed does not matter.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;

use serde_json::json;
use tidewater_api::Client;
use tidewater_registry::Revision;
use tidewater_transport::Security;
use tidewater_version::Version;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::{JoinSet, spawn_blocking, yield_now};

use super::*;
use crate::controller::Leader;
use crate::tasks::alerting::tests::{host, leader};
use crate::tasks::ingest::receive_all;

const HOSTS: usize = 8;

/// Hosts that each wait for their orders and for one receipt. They know two addresses, which both lead to the leader.
struct Scene {
    controller: Arc<Controller>,
    connections: Arc<AtomicUsize>,
    reports: JoinSet<bool>,
    /// Keeps a blocking task running, so that the clock does not jump ahead whenever the test waits.
    _brake: std::sync::mpsc::Sender<()>,
    _directory: tempfile::TempDir,
}

impl Scene {
    async fn new(is_fleet_large: bool) -> Self {
        let (brake, released) = std::sync::mpsc::channel();
        spawn_blocking(move || released.recv());
        let directory = tempfile::tempdir().unwrap();
        let controller = Arc::new(leader(&directory, HOSTS as u64).await);
        let identity = controller.store.registry.status().await.unwrap().identity;
        let generation = json!({"format": Version::CURRENT, "number": 0, "identity": identity});
        let generation = serde_json::to_vec(&generation).unwrap();
        (controller.state.write().catalog).apply(
            "generation/current",
            Some(&generation),
            Revision(1),
        );
        controller.cached_revision.send_replace(Some(Revision(0)));
        controller.leader.send_replace(Leader::This);
        controller.has_large_fleet.store(is_fleet_large, SeqCst);

        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (address, connections) = (listener.local_addr().unwrap(), Arc::default());
        tokio::spawn(crate::http::serve(listener, Arc::clone(&controller)));
        let addresses = vec![
            count(address, &connections).await,
            count(address, &connections).await,
        ];
        let mut reports = JoinSet::new();
        for number in 0..HOSTS as u64 {
            let client = Client::new(addresses.clone(), &Security::insecure());
            let polling = client.clone();
            tokio::spawn(async move { polling.orders(&host(number), None).await });
            let pulse = json!({"pulse": {"agent": 0, "incarnation": 1, "number": 1, "free_bytes": 0,
                "seen": {"generation": 0, "revision": 0}, "forwarded_bytes_per_second": 0}});
            reports.spawn(async move { client.report(&host(number), &pulse).await.is_ok() });
        }
        let scene = Self {
            controller,
            connections,
            reports,
            _brake: brake,
            _directory: directory,
        };
        scene.until_counts_reach(2 * HOSTS, HOSTS).await;
        scene
    }

    /// How many connections have been made, and how many reports wait for the leader.
    fn counts(&self) -> (usize, usize) {
        let reports = self.controller.inbox.waiting.lock().len();
        (self.connections.load(SeqCst), reports)
    }

    async fn until_counts_reach(&self, connections: usize, reports: usize) {
        while self.counts().0 < connections || self.counts().1 < reports {
            breathe().await;
        }
    }

    async fn pass(&self, time: Duration) {
        let step = Duration::from_millis(50);
        for _ in 0..time.as_millis() / step.as_millis() {
            tokio::time::advance(step).await;
            breathe().await;
        }
    }
}

/// Lets the sockets deliver what has been written.
async fn breathe() {
    std::thread::sleep(Duration::from_millis(1));
    for _ in 0..16 {
        yield_now().await;
    }
}

/// Returns an address that leads to `target`, and counts its `connections`.
async fn count(target: std::net::SocketAddr, connections: &Arc<AtomicUsize>) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (address, connections) = (listener.local_addr().unwrap(), Arc::clone(connections));
    tokio::spawn(async move {
        while let Ok((mut near, _)) = listener.accept().await {
            connections.fetch_add(1, SeqCst);
            let mut far = TcpStream::connect(target).await.unwrap();
            (near.set_nodelay(true).and(far.set_nodelay(true))).unwrap();
            tokio::spawn(async move { tokio::io::copy_bidirectional(&mut near, &mut far).await });
        }
    });
    address.to_string()
}

#[tokio::test(start_paused = true)]
async fn a_leader_that_is_ten_seconds_behind_gets_no_further_connection_or_report() {
    let scene = Scene::new(true).await;

    scene.pass(Duration::from_secs(10)).await;

    assert_eq!(scene.counts(), (2 * HOSTS, HOSTS));
    receive_all(&scene.controller);
    assert_eq!(scene.reports.join_all().await, [true; HOSTS]);
    assert_eq!(scene.connections.load(SeqCst), 2 * HOSTS);
}

#[tokio::test(start_paused = true)]
async fn a_late_failure_is_still_a_failure() {
    let scene = Scene::new(true).await;
    scene.pass(Duration::from_secs(2)).await;

    // Both addresses fail in turn.
    for _ in 0..2 {
        scene.until_counts_reach(0, HOSTS).await;
        scene.controller.inbox.waiting.lock().clear();
    }

    assert_eq!(scene.reports.join_all().await, [false; HOSTS]);
}

#[tokio::test(start_paused = true)]
async fn a_report_that_hangs_goes_to_another_controller_in_the_end() {
    let scene = Scene::new(true).await;

    scene.pass(WAIT_MAX + Duration::from_millis(1200)).await;

    scene.until_counts_reach(3 * HOSTS, 2 * HOSTS).await;
}

#[tokio::test(start_paused = true)]
async fn a_small_fleets_hosts_ask_another_controller_after_a_second() {
    let scene = Scene::new(false).await;

    scene.pass(Duration::from_millis(1200)).await;

    scene.until_counts_reach(3 * HOSTS, 2 * HOSTS).await;
}
