//! Tests of clients that fail over between controllers, and of requests that arrive more than once.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use reqwest::{Method, StatusCode};
use tidewater_api::wire::{FIRST_MARK_HEADER, NO_RETRY_HEADER, REQUEST_ID_HEADER, RETRY_HEADER};
use tidewater_api::*;
use tidewater_registry::Transaction;
use tidewater_transport::Security;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;

use crate::cluster::{Cluster, Kind, assert_refused, move_to, name, patiently, until};
use crate::upgrades::edit_entry;

on_both_registries! {
    a_client_gets_past_dead_and_paused_controllers,
    a_request_that_arrives_twice_is_applied_once,
    a_retry_whose_result_has_expired_is_not_carried_out_again,
    a_refused_retry_keeps_the_first_try_from_landing_later,
    a_repeated_detach_is_not_refused_because_a_guest_has_come_since,
    a_replaced_registry_repeats_a_retried_change_only_if_it_is_idempotent,
    a_change_is_not_refused_because_the_registry_forgets_it_before_the_response,
    a_repeated_deletion_is_not_refused_because_it_has_taken_effect,
    a_deletion_whose_retry_was_refused_does_not_happen_later,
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
        size_bytes: Some(512),
        host: Some(name("ash")),
        vm: None,
        from: None,
        snapshot: None,
        provisioning: Default::default(),
    };
    client().create_disk(&create).await.unwrap();
    assert_eq!(
        client().locate(&create.name).await.unwrap().peers[&name("ash")],
        "ash:7001"
    );

    cluster.kill_controllers().await;
    let unanswered = cluster.client.delete_disk(&create.name).await;
    assert!(
        matches!(unanswered, Err(ClientError::Unknown(_))),
        "{unanswered:?}"
    );
}

async fn a_request_that_arrives_twice_is_applied_once(cluster: Cluster) {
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

async fn a_retry_whose_result_has_expired_is_not_carried_out_again(cluster: Cluster) {
    let new_request = async || {
        let response = cluster.request(Method::GET, "/v1/registry/mark").send();
        let first_mark = response.await.unwrap().text().await.unwrap();
        (uuid::Uuid::new_v4().to_string(), first_mark)
    };
    let delete = async |(id, first_mark): &(String, String)| {
        let request = cluster
            .request(Method::DELETE, "/v1/disks/db")
            .header(REQUEST_ID_HEADER, id)
            .header(RETRY_HEADER, "1")
            .header(FIRST_MARK_HEADER, first_mark);
        request.send().await.unwrap().status()
    };
    cluster.create("db", "ash").await;
    let old = new_request().await;
    assert_eq!(delete(&old).await, StatusCode::OK);
    let namesake = cluster.create("db", "birch").await;

    // To the leader, this is the same as a clock that has jumped ahead.
    let key = format!("request/{}", old.0);
    edit_entry(&cluster, &key, |it| {
        it["at"] = "2020-01-01T00:00:00Z".into()
    })
    .await;
    until(async || (cluster.registry.get(&key).await.unwrap().is_none()).then_some(())).await;

    assert_eq!(delete(&old).await, StatusCode::SERVICE_UNAVAILABLE);
    let without_mark = (cluster.request(Method::DELETE, "/v1/disks/db"))
        .header(REQUEST_ID_HEADER, &old.0)
        .header(RETRY_HEADER, "1");
    let status = without_mark.send().await.unwrap().status();
    assert_eq!(status, StatusCode::SERVICE_UNAVAILABLE);
    assert_eq!(cluster.record("db").await.id, namesake.id);
    assert_eq!(delete(&new_request().await).await, StatusCode::OK);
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

    cluster.agent("ash").script(|report| {
        report.guests.insert(name("db"), 1);
    });
    assert_eq!(retry.send().await.unwrap().status(), StatusCode::OK);
}

async fn a_replaced_registry_repeats_a_retried_change_only_if_it_is_idempotent(
    mut cluster: Cluster,
) {
    cluster.create("db", "ash").await;
    let response = cluster.request(Method::GET, "/v1/registry/mark").send();
    let first_mark = response.await.unwrap().text().await.unwrap();
    // The first tries went to the lost registry, and no host that is up has heard of them.
    cluster.restore(None).await;
    until(async || {
        cluster.client.disk(&name("db")).await.ok()?;
        let status = cluster.client.status().await.ok()?;
        let hosts = cluster.client.hosts(&HostFilter::default()).await.ok()?;
        (status.unsettled_disks == 0 && hosts.len() == cluster.agents.len()).then_some(())
    })
    .await;
    let retry = async |method, path| {
        let request = cluster
            .request(method, path)
            .header(REQUEST_ID_HEADER, uuid::Uuid::new_v4().to_string())
            .header(RETRY_HEADER, "1")
            .header(FIRST_MARK_HEADER, &first_mark);
        let response = request.send().await.unwrap();
        let is_last = response.headers().contains_key(NO_RETRY_HEADER);
        (response.status(), is_last)
    };

    let status = retry(Method::PUT, "/v1/disks/db/attachments/birch?mode=force").await;
    let attachments = cluster.record("db").await.attachments;
    assert!(attachments.is_unused(), "{attachments:?}");
    assert_eq!(status, (StatusCode::SERVICE_UNAVAILABLE, true));
    let status = retry(Method::POST, "/v1/hosts/birch/cordon").await;
    assert_eq!(status, (StatusCode::OK, false));
}

#[tokio::test]
async fn a_client_stops_once_no_retry_can_tell_the_outcome() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let (tries, mut counted) = mpsc::unbounded_channel();
    tokio::spawn(async move {
        while let Ok((mut connection, _)) = listener.accept().await {
            let mut head = Vec::new();
            while let Ok(byte) = connection.read_u8().await {
                head.push(byte);
                if head.ends_with(b"\r\n\r\n") {
                    break;
                }
            }
            if head.starts_with(b"GET /v1/status") {
                tries.send(()).unwrap();
            }
            let body = r#"{"kind":"unavailable","message":"the result was lost"}"#;
            let response = format!(
                "HTTP/1.1 503 Service Unavailable\r\nconnection: close\r\n{NO_RETRY_HEADER}: 1\r\n\r\n{body}"
            );
            connection.write_all(response.as_bytes()).await.ok();
        }
    });
    let outcome = Client::new(vec![address], &Security::insecure())
        .status()
        .await;
    assert!(matches!(outcome, Err(ClientError::Unknown(_))));
    assert!(counted.try_recv().is_ok());
    assert!(counted.try_recv().is_err(), "the request was repeated");
}

async fn a_change_is_not_refused_because_the_registry_forgets_it_before_the_response(
    cluster: Cluster,
) {
    cluster.create("db", "ash").await;
    let old = cluster.record("db").await;
    let generation = cluster.client.status().await.unwrap().generation;
    // A scripted agent makes no socket, so the request waits after it has changed the record.
    let attach = cluster.request(Method::PUT, "/v1/disks/db/attachments/birch?mode=force");
    let attaching = tokio::spawn(attach.send());
    until(async || (cluster.record("db").await.attachments != old.attachments).then_some(())).await;

    // A transaction cannot lower the store's revision, so a host says that it has seen a higher one.
    until(async || {
        let has_begun = cluster.client.status().await.ok()?.generation > generation;
        cluster.agents["beech"].state.lock().seen.revision += u64::from(!has_begun) * 1000;
        has_begun.then_some(())
    })
    .await;
    let rollback = Transaction::new().put("head", "").put(
        format!("disk/{}", old.id),
        serde_json::to_vec(&old).unwrap(),
    );
    let _ = cluster.registry.commit(rollback).await.unwrap();
    let status = attaching.await.unwrap().unwrap().status();
    assert_eq!(status, StatusCode::SERVICE_UNAVAILABLE);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_retry_that_a_replaced_registry_refuses_has_an_unknown_outcome() {
    let mut cluster = patiently(Cluster::start(Kind::Embedded)).await;
    cluster.create("db", "ash").await;
    let replace_registry = async |cluster: &mut Cluster| {
        cluster.agent("ash").stop().await;
        cluster.restore(None).await;
    };
    let outcome = patiently(delete_with_lost_response(&mut cluster, replace_registry)).await;
    assert!(
        matches!(outcome, Err(ClientError::Unknown(_))),
        "{outcome:?}"
    );
    let later_command = cluster.client.delete_disk(&name("db")).await;
    assert_refused(later_command, "db");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_retry_is_still_refused_after_an_election_in_a_registry_that_was_once_restored() {
    let mut cluster = patiently(Cluster::without_hosts(Kind::Embedded, Security::insecure())).await;
    cluster.restore(Some(&cluster.backup().await)).await;
    let outcome = patiently(delete_with_lost_response(
        &mut cluster,
        Cluster::replace_leader,
    ))
    .await;
    assert_refused(outcome, "db");
}

/// Deletes the disk `db` through a proxy that loses the response to the first try. The client can
/// retry only after `fault` has begun.
async fn delete_with_lost_response(
    cluster: &mut Cluster,
    fault: impl AsyncFnOnce(&mut Cluster),
) -> Result<Disk, ClientError> {
    let proxy = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let proxy_address = proxy.local_addr().unwrap().to_string();
    let client = Client::new(vec![proxy_address], &cluster.security);
    let controller_address = cluster.addresses[0];
    let (unanswered_sender, mut unanswered) = mpsc::channel(1);
    let has_seen_delete = Arc::new(AtomicBool::new(false));
    let proxying = tokio::spawn(async move {
        loop {
            let (client, _) = proxy.accept().await.unwrap();
            if let Ok(controller) = TcpStream::connect(controller_address).await {
                let unanswered = unanswered_sender.clone();
                tokio::spawn(relay(
                    client,
                    controller,
                    has_seen_delete.clone(),
                    unanswered,
                ));
            }
        }
    });
    let deleting = tokio::spawn(async move { client.delete_disk(&name("db")).await });
    let connection = unanswered.recv().await;
    fault(cluster).await;
    drop(connection);
    let outcome = deleting.await.unwrap();
    proxying.abort();
    outcome
}

/// Passes bytes both ways. When the response to the first `DELETE` arrives, it is discarded, and
/// the client's connection is sent to `unanswered`.
async fn relay(
    mut client: TcpStream,
    mut controller: TcpStream,
    has_seen_delete: Arc<AtomicBool>,
    unanswered: mpsc::Sender<TcpStream>,
) -> std::io::Result<()> {
    let mut loses_response = false;
    loop {
        let mut request = Vec::new();
        let mut response = Vec::new();
        tokio::select! {
            length = client.read_buf(&mut request) => if length? == 0 { return Ok(()) },
            length = controller.read_buf(&mut response) => if length? == 0 { return Ok(()) },
        }
        if loses_response && !response.is_empty() {
            unanswered.send(client).await.unwrap();
            return Ok(());
        }
        if request.starts_with(b"DELETE") {
            loses_response = !has_seen_delete.swap(true, Ordering::SeqCst);
        }
        controller.write_all(&request).await?;
        client.write_all(&response).await?;
    }
}

async fn a_repeated_deletion_is_not_refused_because_it_has_taken_effect(mut cluster: Cluster) {
    cluster.create("db", "ash").await;
    cluster.stop_until_down("birch").await;
    for path in ["/v1/disks/db", "/v1/hosts/birch"] {
        let first = cluster.request(Method::DELETE, path);
        let first = first.header(REQUEST_ID_HEADER, uuid::Uuid::new_v4().to_string());
        let retry = first.try_clone().unwrap().header(RETRY_HEADER, "1");
        assert_eq!(first.send().await.unwrap().status(), StatusCode::OK);
        assert_eq!(retry.send().await.unwrap().status(), StatusCode::OK);
    }
}

async fn a_deletion_whose_retry_was_refused_does_not_happen_later(cluster: Cluster) {
    let first = cluster.request(Method::DELETE, "/v1/disks/db");
    let first = first.header(REQUEST_ID_HEADER, uuid::Uuid::new_v4().to_string());
    let retry = first.try_clone().unwrap().header(RETRY_HEADER, "1");
    assert_eq!(retry.send().await.unwrap().status(), StatusCode::NOT_FOUND);
    cluster.create("db", "ash").await;
    assert_eq!(first.send().await.unwrap().status(), StatusCode::NOT_FOUND);
    cluster.client.disk(&name("db")).await.unwrap();
}
