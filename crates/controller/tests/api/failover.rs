use reqwest::{Method, StatusCode};
use tidewater_api::wire::{REQUEST_ID_HEADER, RETRY_HEADER};
use tidewater_api::*;
use tokio::net::TcpListener;

use crate::cluster::{Cluster, move_to, name};

on_both_registries! {
    a_client_gets_past_dead_and_paused_controllers,
    a_request_that_arrives_twice_is_obeyed_once,
    a_refused_retry_keeps_the_first_try_from_landing_later,
    a_repeated_detach_is_not_refused_because_a_guest_has_come_since,
}

async fn a_client_gets_past_dead_and_paused_controllers(mut cluster: Cluster) {
    // A socket that nobody accepts on is what a paused process leaves behind.
    let paused = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let list = vec![
        paused.local_addr().unwrap().to_string(),
        "127.0.0.1:1".to_owned(),
        cluster.addresses[0].to_string(),
    ];
    let client = || Client::new(list.clone(), &cluster.security);
    let create = CreateDisk {
        name: name("db"),
        size_bytes: 512,
        host: name("ash"),
        vm: None,
    };
    client().create_disk(&create).await.unwrap();
    assert_eq!(
        client().locate(&create.name).await.unwrap().peers[&create.host],
        "ash:7001"
    );

    cluster.kill_controllers().await;
    let unanswered = cluster.client.delete_disk(&create.name).await;
    assert!(
        matches!(unanswered, Err(ClientError::Unknown(_))),
        "{unanswered:?}"
    );
}

async fn a_request_that_arrives_twice_is_obeyed_once(cluster: Cluster) {
    cluster.create("db", "ash").await;
    let id = uuid::Uuid::new_v4().to_string();
    let delete = || {
        cluster
            .request(Method::DELETE, "/v1/disks/db")
            .header(REQUEST_ID_HEADER, &id)
            .send()
    };
    let first: Disk = delete().await.unwrap().json().await.unwrap();
    let namesake = cluster.create("db", "birch").await;
    let second: Disk = delete().await.unwrap().json().await.unwrap();
    assert_eq!(first.id, second.id);
    assert_eq!(cluster.record("db").await.id, namesake.id);
}

async fn a_refused_retry_keeps_the_first_try_from_landing_later(cluster: Cluster) {
    let id = uuid::Uuid::new_v4().to_string();
    let start = || {
        cluster
            .request(Method::POST, "/v1/moves")
            .header(REQUEST_ID_HEADER, &id)
            .json(&move_to("db", "birch"))
    };
    assert_eq!(
        start()
            .header(RETRY_HEADER, "1")
            .send()
            .await
            .unwrap()
            .status(),
        StatusCode::NOT_FOUND
    );
    cluster.create("db", "ash").await;
    assert_eq!(
        start().send().await.unwrap().status(),
        StatusCode::NOT_FOUND
    );
    assert_eq!(
        cluster.client.moves(&MoveFilter::default()).await.unwrap(),
        []
    );
}

async fn a_repeated_detach_is_not_refused_because_a_guest_has_come_since(mut cluster: Cluster) {
    cluster.create("db", "ash").await;
    let id = uuid::Uuid::new_v4().to_string();
    let path = "/v1/disks/db/attachments/ash";
    let first = cluster
        .request(Method::DELETE, path)
        .header(REQUEST_ID_HEADER, &id);
    let retry = first.try_clone().unwrap().header(RETRY_HEADER, "1");
    assert_eq!(first.send().await.unwrap().status(), StatusCode::OK);

    cluster
        .agent("ash")
        .script(|report| _ = report.guests.insert(name("db"), 1));
    assert_eq!(retry.send().await.unwrap().status(), StatusCode::OK);
}
