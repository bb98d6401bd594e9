//! Tests of an `attach` that another operator overtakes after it has changed the record.

use std::time::{Duration, Instant};

use reqwest::{Method, StatusCode};
use tidewater_api::agent::CopyState;
use tidewater_device::marks::mark;
use tidewater_ownership::AttachmentNumber;
use tokio::task::JoinHandle;

use crate::cluster::{Cluster, name, until};

on_both_registries! {
    the_marks_of_a_disks_guests_follow_those_of_a_deleted_namesake,
    a_disk_whose_name_fits_no_socket_is_not_attached,
    an_attach_that_is_fenced_before_its_response_is_not_refused,
    an_attach_whose_disk_is_deleted_before_its_response_is_not_refused,
    an_attach_does_not_respond_with_a_later_attachment_of_its_host,
    an_attach_waits_for_an_owner_that_serves_and_for_its_standby,
    a_repeated_attach_does_not_believe_a_report_from_before_it,
    a_newcomer_whose_source_has_gone_counts_as_having_read,
    an_abandoned_migration_does_not_hide_that_a_newcomers_source_has_gone,
    a_vm_that_has_passed_through_a_host_can_go_on_after_that_is_detached,
    a_repeated_attach_does_not_bar_a_guest_that_is_connected,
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
    assert_eq!(attachments.writer(), Some(AttachmentNumber(1)));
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
    attach(&cluster, "beech?mode=migrating", 3).await;
    let migration = attach(&cluster, "birch?mode=migrating", 4).await;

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

async fn a_newcomer_whose_source_has_gone_counts_as_having_read(cluster: Cluster) {
    cluster.create("db", "ash").await;
    attach(&cluster, "ash", 1).await.abort();
    attach(&cluster, "birch?mode=migrating", 2).await.abort();
    cluster.agents["ash"].script(|report| {
        report.sockets.insert(name("db"), Ok("/db.sock".into()));
    });
    cluster.agents["birch"].script(|report| {
        report.guests.insert(name("db"), 1);
    });
    let marked = until(async || cluster.record("db").await.attachments.reading_newcomer());
    assert_eq!(marked.await, AttachmentNumber(2));
}

/// Makes `host` report a socket for the disk, and whether a guest is connected there.
async fn set_guest(cluster: &Cluster, host: &str, is_connected: bool) {
    let id = cluster.record("db").await.id;
    cluster.agents[host].script(move |report| {
        report.hypervisors = is_connected.then_some(id).into_iter().collect();
        report.sockets.insert(name("db"), Ok("/db.sock".into()));
        report.attachments.insert(name("db"), AttachmentNumber(2));
        report.guests.extend(is_connected.then(|| (name("db"), 1)));
    });
}

async fn an_abandoned_migration_does_not_hide_that_a_newcomers_source_has_gone(cluster: Cluster) {
    cluster.create("db", "ash").await;
    attach(&cluster, "ash", 1).await.abort();
    attach(&cluster, "birch?mode=migrating", 2).await.abort();
    attach(&cluster, "beech?mode=migrating", 3).await.abort();
    attach(&cluster, "birch?mode=migrating", 4).await.abort();
    for (host, is_connected) in [("ash", false), ("birch", false), ("beech", true)] {
        set_guest(&cluster, host, is_connected).await;
    }
    let marked = until(async || cluster.record("db").await.attachments.reading_newcomer());
    assert_eq!(marked.await, AttachmentNumber(3));
}

async fn detach(cluster: &Cluster, host: &str) {
    let request = cluster.request(Method::DELETE, &format!("/v1/disks/db/attachments/{host}"));
    assert_eq!(request.send().await.unwrap().status(), StatusCode::OK);
}

/// Whether a guest may come from the attachment `number` to the disk's newest.
async fn may_come_from(cluster: &Cluster, number: u32) -> bool {
    let record = cluster.record("db").await;
    let newest = record.attachments.live().last().unwrap().number;
    let ancestors = (record.lineage.unwrap()).ancestors(newest, &record.attachments);
    ancestors.contains(&AttachmentNumber(number))
}

async fn a_vm_that_has_passed_through_a_host_can_go_on_after_that_is_detached(cluster: Cluster) {
    cluster.create("db", "ash").await;
    attach(&cluster, "ash", 1).await.abort();
    attach(&cluster, "birch?mode=migrating", 2).await.abort();
    for (host, is_connected) in [("ash", false), ("birch", true), ("beech", true)] {
        set_guest(&cluster, host, is_connected).await;
    }
    until(async || cluster.record("db").await.attachments.reading_newcomer()).await;
    attach(&cluster, "beech?mode=migrating", 3).await.abort();
    set_guest(&cluster, "birch", false).await;
    detach(&cluster, "birch").await;
    assert!(may_come_from(&cluster, 2).await);
}

async fn a_repeated_attach_does_not_bar_a_guest_that_is_connected(cluster: Cluster) {
    cluster.create("db", "ash").await;
    attach(&cluster, "ash", 1).await.abort();
    attach(&cluster, "birch?mode=migrating", 2).await.abort();
    set_guest(&cluster, "birch", true).await;
    detach(&cluster, "ash").await;
    let attachments = cluster.record("db").await.attachments;
    cluster.agents["ash"].script(move |report| report.copies[0].attachments = attachments.clone());
    for is_connected in [true, true, false] {
        set_guest(&cluster, "birch", is_connected).await;
        attach(&cluster, "birch", 2).await.await.unwrap();
        assert_eq!(may_come_from(&cluster, 1).await, is_connected);
    }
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

async fn the_marks_of_a_disks_guests_follow_those_of_a_deleted_namesake(mut cluster: Cluster) {
    let mut next = None;
    for (host, leaves_tombstone) in [("ash", true), ("birch", false), ("ash", true)] {
        cluster.create("db", host).await;
        let record = cluster.record("db").await;
        let disk = record.write_session().disk;
        assert!(next.is_none_or(|next| mark(disk, 0, 1) == next));
        attach(&cluster, host, 1).await.abort();
        next = Some(mark(disk, 0, 2));

        // The record stays for as long as its owner has not released its copy.
        if !leaves_tombstone {
            cluster.stop_until_down(host).await;
        }
        cluster.client.force_delete_disk(&name("db")).await.unwrap();
        if leaves_tombstone {
            let key = format!("deleted/{}", record.id);
            until(async || cluster.registry.get(&key).await.ok()?).await;
        }
    }
}
