//! Faults that only a cluster with etcd can have.

use reqwest::Method;
use tidewater_api::{AlertKind, Client};
use tidewater_transport::Security;
use tokio::net::TcpListener;
use tokio::task::JoinSet;

use crate::cluster::{Cluster, Kind, config, patiently, until};

#[tokio::test(flavor = "multi_thread")]
async fn a_full_etcd_raises_an_alert_and_fails_the_health_check() {
    let cluster = Cluster::without_hosts(Kind::Etcd, Security::insecure()).await;
    cluster.etcd.as_ref().unwrap().declare_full();
    let is_told = async || {
        let alerts = cluster.client.alerts().await.ok()?;
        let alert = (alerts.iter()).find(|alert| alert.kind == AlertKind::RegistryUnhealthy)?;
        let health = cluster.request(Method::GET, "/healthz").send().await.ok()?;
        (alert.message.contains("etcd is full") && health.status().is_server_error()).then_some(())
    };
    patiently(until(is_told)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_leader_that_nobody_can_reach_makes_way_for_another() {
    ensure_each_leads(Cluster::without_hosts(Kind::Etcd, Security::insecure()).await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_leader_that_only_one_of_many_hosts_can_reach_makes_way_for_another() {
    let mut cluster = patiently(Cluster::start(Kind::Etcd)).await;
    for host in ["aspen", "birch", "beech"] {
        cluster.agent(host).stop().await;
    }
    ensure_each_leads(cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_leader_that_half_of_the_hosts_reach_stays_although_another_controller_complains() {
    let mut cluster = patiently(Cluster::start(Kind::Etcd)).await;
    for host in ["birch", "beech"] {
        cluster.agent(host).stop().await;
    }
    // A leader that resigns does so within about ten seconds.
    let patience = std::time::Duration::from_secs(25);
    let both_have_led = tokio::time::timeout(patience, ensure_each_leads(cluster)).await;
    assert!(both_have_led.is_err(), "the first leader has resigned");
}

/// Starts a leader that the other controller cannot reach, and then that other controller.
async fn ensure_each_leads(mut cluster: Cluster) {
    cluster.kill_controllers().await;
    let nowhere = format!("--advertise={}:1", cluster.addresses[0].ip());
    let mut controllers = JoinSet::new();
    for (address, flags) in cluster.addresses.iter().zip([vec![nowhere], vec![]]) {
        controllers.spawn(tidewater_controller::run_on(
            until(async || TcpListener::bind(address).await.ok()).await,
            cluster.registry.clone(),
            config(*address, &flags),
            cluster.security.clone(),
            std::future::pending(),
        ));
        // Only a leader answers this, so each of the two has led in its turn.
        let alone = Client::new(vec![address.to_string()], &cluster.security);
        patiently(until(async || alone.alerts().await.ok())).await;
    }
}
