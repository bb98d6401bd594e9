//! Tests of an `attach` that another operator overtakes after it has changed the record.

use std::time::{Duration, Instant};

use reqwest::{Method, StatusCode};
use tidewater_api::agent::CopyState;
use tidewater_ownership::AttachmentNumber;
use tokio::task::JoinHandle;

use crate::cluster::{Cluster, name, until};

on_both_registries! {
    a_disk_whose_name_fits_no_socket_is_not_attached,
    an_attach_that_is_fenced_before_its_response_is_not_refused,
    an_attach_whose_disk_is_deleted_before_its_response_is_not_refused,
    an_attach_does_not_respond_with_a_later_attachment_of_its_host,
    an_attach_waits_for_an_owner_that_serves_and_for_its_standby,
    a_repeated_attach_does_not_believe_a_report_from_before_it,
    a_restored_registry_gives_an_async_standby_time_to_report_its_fences,
}

/// Starts an `attach`, and returns once it has made the attachment `number`. A scripted agent makes
/// no socket by itself, so the request then waits.
async fn attach(cluster: &Cluster, host_and_mode: &str, number: u32) -> JoinHandle<StatusCode> {
    let path = format!("/v1/disks/db/attachments/{host_and_mode}");
    let request = cluster.request(Method::PUT, &path);
    let response = tokio::spawn(async { request.send().await.unwrap().status() });
    let number = AttachmentNumber(number);
    until(async || {
        let attachments = cluster.record("db").await.attachments;
        attachments.has_issued(number).then_some(())
    })
    .await;
    response
}

/// Attaches a disk to `ash`, and starts the `attach` to `birch` that fences that guest.
async fn fence_a_guest(cluster: &Cluster) -> JoinHandle<StatusCode> {
    cluster.create("db", "ash").await;
    attach(cluster, "ash", 1).await;
    attach(cluster, "birch?mode=force", 2).await
}

async fn a_disk_whose_name_fits_no_socket_is_not_attached(cluster: Cluster) {
    cluster.agents["ash"].script(|report| report.longest_socket_name = Some(2));
    cluster.agents["birch"].script(|report| report.longest_socket_name = Some(1));
    // Both hosts have reported by the time that their disks are served.
    cluster.create("db", "ash").await;
    cluster.create("other", "birch").await;
    attach(&cluster, "ash", 1).await;
    let request = cluster.request(Method::PUT, "/v1/disks/db/attachments/birch?mode=force");
    assert_eq!(request.send().await.unwrap().status(), StatusCode::CONFLICT);
    let attachments = cluster.record("db").await.attachments;
    assert_eq!(attachments.holder().unwrap().number, AttachmentNumber(1));
}

async fn an_attach_that_is_fenced_before_its_response_is_not_refused(cluster: Cluster) {
    let overtaken = fence_a_guest(&cluster).await;
    attach(&cluster, "beech?mode=force", 3).await;
    assert_eq!(overtaken.await.unwrap(), StatusCode::SERVICE_UNAVAILABLE);
}

async fn an_attach_whose_disk_is_deleted_before_its_response_is_not_refused(cluster: Cluster) {
    let overtaken = fence_a_guest(&cluster).await;
    let delete = cluster.request(Method::DELETE, "/v1/disks/db?force=true");
    assert_eq!(delete.send().await.unwrap().status(), StatusCode::OK);
    assert_eq!(overtaken.await.unwrap(), StatusCode::SERVICE_UNAVAILABLE);
}

async fn an_attach_does_not_respond_with_a_later_attachment_of_its_host(cluster: Cluster) {
    let overtaken = fence_a_guest(&cluster).await;
    attach(&cluster, "beech?mode=successor", 3).await;
    let migration = attach(&cluster, "birch?mode=successor", 4).await;

    let record = cluster.record("db").await;
    cluster.agents["birch"].script(|report| {
        report.attachments.insert(name("db"), AttachmentNumber(4));
        report.sockets.insert(name("db"), Ok("/db.sock".into()));
    });
    let owner = cluster.agents["ash"].edit(record.owner.copy, |copy| {
        copy.attachments = record.attachments.clone();
    });
    owner.await;
    assert_eq!(migration.await.unwrap(), StatusCode::OK);
    assert_eq!(overtaken.await.unwrap(), StatusCode::SERVICE_UNAVAILABLE);
}

async fn an_attach_waits_for_an_owner_that_serves_and_for_its_standby(cluster: Cluster) {
    cluster.create("db", "ash").await;
    attach(&cluster, "birch", 1).await;
    let record = cluster.record("db").await;
    cluster.agents["birch"].script(|report| {
        report.attachments.insert(name("db"), AttachmentNumber(1));
        report.sockets.insert(name("db"), Ok("/db.sock".into()));
    });
    for (state, standby_lacks_them, expected) in [
        (CopyState::Closed, false, StatusCode::SERVICE_UNAVAILABLE),
        (CopyState::Serving, true, StatusCode::SERVICE_UNAVAILABLE),
        (CopyState::Serving, false, StatusCode::OK),
    ] {
        let attachments = record.attachments.clone();
        cluster.agents["ash"].script(move |report| {
            for copy in &mut report.copies {
                copy.attachments = attachments.clone();
                copy.state = state;
                copy.standby_lacks_attachments = standby_lacks_them;
            }
        });
        let is_serving = state == CopyState::Serving;
        (cluster.disk_until("db", |disk| disk.serving == is_serving)).await;
        let response = attach(&cluster, "birch", 1).await;
        assert_eq!(response.await.unwrap(), expected, "{state:?}");
    }
}

async fn a_repeated_attach_does_not_believe_a_report_from_before_it(mut cluster: Cluster) {
    cluster.create("db", "ash").await;
    let first = attach(&cluster, "birch", 1).await;
    let record = cluster.record("db").await;
    cluster.agents["birch"].script(|report| {
        report.attachments.insert(name("db"), AttachmentNumber(1));
        report.sockets.insert(name("db"), Ok("/db.sock".into()));
    });
    let owner = cluster.agents["ash"].edit(record.owner.copy, |copy| {
        copy.attachments = record.attachments.clone();
    });
    owner.await;
    assert_eq!(first.await.unwrap(), StatusCode::OK);

    cluster.agent("ash").stop().await;
    let repeated = attach(&cluster, "birch", 1).await;
    assert_eq!(repeated.await.unwrap(), StatusCode::SERVICE_UNAVAILABLE);
}

async fn a_restored_registry_gives_an_async_standby_time_to_report_its_fences(
    mut cluster: Cluster,
) {
    cluster.create("db", "ash").await;
    cluster.protect("db", Some("birch"), false).await;
    attach(&cluster, "ash", 1).await.abort();
    let generation = cluster.record("db").await.generation;
    let backup = cluster.backup().await;
    cluster.agent("birch").stop().await;

    let started = Instant::now();
    cluster.restore(Some(&backup)).await;
    let is_settled =
        async || (cluster.stored_record("db").await.generation > generation).then_some(());
    crate::cluster::until(is_settled).await;
    assert!(started.elapsed() >= Duration::from_secs(5));
}
