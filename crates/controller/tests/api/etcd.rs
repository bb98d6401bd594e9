//! Faults that only a cluster with etcd can have.

use reqwest::Method;
use tidewater_api::{AlertKind, Client};
use tidewater_transport::Security;
use tokio::net::TcpListener;
use tokio::task::JoinSet;

use crate::agent::Agent;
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
async fn a_full_etcd_fails_the_check_before_a_handoff_and_no_other_look_up() {
    let cluster = patiently(Cluster::start(Kind::Etcd)).await;
    cluster.create("db", "ash").await;
    let (client, record) = (&cluster.client, cluster.record("db").await);
    patiently(until(async || {
        client.locate_to_change(record.id, &record.name).await.ok()
    }))
    .await;
    cluster.etcd.as_ref().unwrap().declare_full();
    assert!(
        client
            .locate_to_change(record.id, &record.name)
            .await
            .is_err()
    );
    patiently(until(async || {
        client.locate_id(record.id, &record.name).await.ok()
    }))
    .await;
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
    cluster.kill_controllers().await;
    let mut controllers = JoinSet::new();
    let first = start_controller(&cluster, 0, &mut controllers).await;
    patiently(until(async || first.alerts().await.ok())).await;
    let half_are_up = async || {
        let hosts = first.hosts(&Default::default()).await.ok()?;
        (2 * hosts.iter().filter(|host| host.up).count() == hosts.len()).then_some(())
    };
    patiently(until(half_are_up)).await;

    start_controller(&cluster, 1, &mut controllers).await;
    // The other controller complains every two seconds. A leader that resigns does so within five complaints.
    let mut last = None;
    for _ in 0..10 {
        let next_complaint = async || {
            let leader = cluster.registry.leader().await.ok()?;
            let is_first = leader.is_some_and(|address| address.ends_with(":1"));
            assert!(is_first, "the leader has resigned");
            let latest = cluster.registry.last_complaint().await.ok()?;
            (latest != last).then_some(latest)
        };
        last = patiently(until(next_complaint)).await;
    }
    patiently(until(half_are_up)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_leader_that_half_of_the_hosts_reach_makes_way_for_one_that_the_others_reach() {
    let mut cluster = Cluster::without_hosts(Kind::Etcd, Security::insecure()).await;
    for (host, address) in ["ash", "birch"].into_iter().zip(cluster.addresses.clone()) {
        let client = Client::new(vec![address.to_string()], &cluster.security);
        let agent = cluster
            .agents
            .entry(host)
            .or_insert(Agent::new(host, "a", client));
        agent.start();
    }
    let are_up = async || (cluster.client.status().await.ok()?.hosts_up == 2).then_some(());
    patiently(until(are_up)).await;
    ensure_each_leads(cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_controller_that_starts_on_a_full_etcd_says_why_it_cannot_serve() {
    let mut cluster = Cluster::without_hosts(Kind::Etcd, Security::insecure()).await;
    cluster.kill_controllers().await;
    cluster.etcd.as_ref().unwrap().declare_full();
    let mut controllers = JoinSet::new();
    let client = start_controller(&cluster, 1, &mut controllers).await;
    let has_reason = |text: String| text.contains("database space exceeded").then_some(());
    let read = async || has_reason(client.alerts().await.err()?.to_string());
    let change = async || {
        let failure = client
            .cordon_host(&crate::cluster::name("ash"))
            .await
            .err()?;
        has_reason(failure.to_string())
    };
    patiently(async { tokio::join!(until(read), until(change)) }).await;
}

/// Starts a leader that the other controller cannot reach, and then that other controller.
async fn ensure_each_leads(mut cluster: Cluster) {
    cluster.kill_controllers().await;
    let mut controllers = JoinSet::new();
    for index in 0..2 {
        let alone = start_controller(&cluster, index, &mut controllers).await;
        // Only a leader answers this, so each of the two has led in its turn.
        patiently(until(async || alone.alerts().await.ok())).await;
    }
}

/// Starts one of the two controllers, and returns a client that asks only that one. The second cannot reach the first.
async fn start_controller(cluster: &Cluster, index: usize, tasks: &mut JoinSet<()>) -> Client {
    let address = cluster.addresses[index];
    let nowhere = (index == 0).then(|| format!("--advertise={}:1", address.ip()));
    let running = tidewater_controller::run_on(
        until(async || TcpListener::bind(address).await.ok()).await,
        cluster.registry.clone(),
        config(address, nowhere.as_slice()),
        cluster.security.clone(),
        std::future::pending(),
    );
    tasks.spawn(async move { drop(running.await) });
    Client::new(vec![address.to_string()], &cluster.security)
}
