//! Tests of what each role may do. They use TLS and etcd, so that each refusal must also hold when
//! a follower forwards the request.

use std::path::Path;

use reqwest::{Method, StatusCode};
use tidewater_api::*;
use tidewater_transport::{Role, Security, authority};

use crate::agent::{Agent, claim};
use crate::cluster::{Cluster, Kind, assert_refused, name, patiently, until};

fn issue(directory: &Path, role: Role, holder: &str) -> Security {
    let out = directory.join(format!("{role}-{holder}-{}", fastrand::u32(..)));
    authority::issue(
        &directory.join("ca"),
        role,
        holder,
        &[],
        authority::DEFAULT_VALIDITY,
        &out,
    )
    .unwrap();
    Security::load(out).unwrap()
}

async fn start(directory: &Path) -> Cluster {
    authority::init(&directory.join("ca")).unwrap();
    let mut cluster =
        Cluster::without_hosts(Kind::Etcd, issue(directory, Role::Controller, "one")).await;
    cluster.client = cluster.new_client(&issue(directory, Role::Operator, "olga"));
    for host in ["ash", "birch"] {
        let mut agent = Agent::new(
            host,
            "a",
            cluster.new_client(&issue(directory, Role::Host, host)),
        );
        agent.start();
        cluster.agents.insert(host, agent);
    }
    until(async || (cluster.client.status().await.ok()?.hosts_up == 2).then_some(())).await;
    cluster.create("db", "ash").await;
    cluster
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn each_role_may_do_only_its_part() {
    let directory = tempfile::tempdir().unwrap();
    let cluster = patiently(start(directory.path())).await;
    let db = name("db");
    let ash = name("ash");
    let record = cluster.record("db").await;
    let client = |role, holder| cluster.new_client(&issue(directory.path(), role, holder));

    let viewer = client(Role::Viewer, "vera");
    viewer.disk(&db).await.unwrap();
    assert_refused(viewer.delete_disk(&db).await, "viewer vera may not");
    assert_refused(viewer.backup_registry().await, "may not");
    assert_refused(viewer.orders(&ash, None).await, "may not");

    let birch = client(Role::Host, "birch");
    patiently(until(async || birch.locate(&db).await.ok())).await;
    assert_refused(birch.disk(&db).await, "may not");
    assert_refused(birch.delete_disk(&db).await, "may not");
    assert_refused(birch.orders(&ash, None).await, "may not");
    for impostor in [birch, cluster.client.clone(), client(Role::Viewer, "ash")] {
        assert_refused(
            Agent::new("ash", "a", impostor)
                .compare_and_swap(&record, claim(&record))
                .await,
            "may not",
        );
    }
    assert_refused(client(Role::Guest, "db").locate(&db).await, "may not");

    let posing = wire::http_client(&issue(directory.path(), Role::Viewer, "vera"))
        .delete(format!("https://{}/v1/disks/db", cluster.addresses[0]))
        .header("tidewater-caller", "operator olga");
    assert_eq!(posing.send().await.unwrap().status(), StatusCode::FORBIDDEN);
    let relaying = wire::http_client(&issue(directory.path(), Role::Operator, "olga"))
        .post(format!(
            "https://{}/v1/relayed/report",
            cluster.addresses[0]
        ))
        .body("[]");
    assert_eq!(
        relaying.send().await.unwrap().status(),
        StatusCode::FORBIDDEN
    );
    let oversized = cluster
        .request(Method::POST, "/v1/disks")
        .body(vec![b' '; 513 << 10])
        .send()
        .await;
    assert!(oversized.map_or(true, |answer| answer.status() == StatusCode::BAD_REQUEST));
    assert_eq!(cluster.record("db").await, record);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_revoked_host_is_shut_out_until_it_has_a_new_certificate() {
    let directory = tempfile::tempdir().unwrap();
    patiently(async {
        let cluster = start(directory.path()).await;
        cluster.client.revoke_host(&name("birch")).await.unwrap();
        until(async || {
            cluster.agents["ash"]
                .state
                .lock()
                .orders
                .revoked
                .first()
                .cloned()
        })
        .await;
        let refusal = until(async || cluster.agents["birch"].state.lock().refusal.clone()).await;
        assert_refused::<()>(Err(refusal), "revoked");

        let renewed = cluster.new_client(&issue(directory.path(), Role::Host, "birch"));
        until(async || renewed.orders(&name("birch"), None).await.ok()).await;
    })
    .await;
}
