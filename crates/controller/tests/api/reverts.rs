//! Tests of when the disks of a VM begin to revert. The agents here store a revert only when a test says so.

use tidewater_api::*;
use tidewater_ownership::{
    Change, ClientAddress, PlainClient, Position, Revert, RevertChange, RevertRoom, RevertStage,
};

use crate::cluster::{Cluster, assert_refused, name, until};

on_both_registries! {
    a_cold_start_before_every_owner_has_stored_the_order_calls_all_of_it_off,
    a_restored_registry_begins_every_disk_if_one_has_begun,
    a_second_order_that_a_cold_start_calls_off_leaves_no_half_reverted_vm_to_guests,
    a_standbys_word_reverts_no_disk,
    a_plain_writer_that_may_come_back_keeps_every_disk_from_its_revert,
    a_full_host_is_given_no_revert,
    a_revert_that_one_owner_has_no_room_for_is_called_off_for_all,
    a_revert_stops_waiting_for_an_owner_that_is_lost,
    a_vm_with_a_disk_that_lacks_the_snapshot_is_not_reverted,
}

const DISKS: [&str; 2] = ["logs", "root"];

fn monday() -> NamedSnapshot {
    NamedSnapshot {
        of: BackupSubject::Vm("web".to_owned()),
        name: name("monday"),
    }
}

async fn create_vm(cluster: &Cluster) {
    for disk in DISKS {
        cluster.create_for(Some("web"), disk, "ash").await;
    }
    cluster.client.create_snapshot(&monday()).await.unwrap();
}

async fn reverts(cluster: &Cluster) -> Option<[Revert; 2]> {
    let revert = async |disk| cluster.record(disk).await.attachments.revert().copied();
    Some([revert(DISKS[0]).await?, revert(DISKS[1]).await?])
}

async fn until_all_are(cluster: &Cluster, stage: RevertStage) -> [Revert; 2] {
    until(async || (reverts(cluster).await).filter(|all| all.iter().all(|it| it.stage == stage)))
        .await
}

/// Gives the order, and does not wait for the answer.
async fn order(cluster: &Cluster) {
    let request = monday();
    tokio::select! {
        answer = cluster.client.revert_to_snapshot(&request) => panic!("{answer:?}"),
        _ = until_all_are(cluster, RevertStage::Ordered) => {}
    }
}

/// Has the disk's copy on `host` store the attachments that its record has now.
async fn store(cluster: &Cluster, disk: &str, host: &str) {
    let record = cluster.record(disk).await;
    let mut state = cluster.agents[host].state.lock();
    let copy = state.copies.values_mut().find(|it| it.disk == record.id);
    copy.unwrap().attachments = record.attachments;
}

async fn a_cold_start_before_every_owner_has_stored_the_order_calls_all_of_it_off(
    mut cluster: Cluster,
) {
    create_vm(&cluster).await;
    order(&cluster).await;
    store(&cluster, "logs", "ash").await;
    // This returns only after further reports of ash.
    cluster.create("other", "ash").await;
    until_all_are(&cluster, RevertStage::Ordered).await;

    cluster.start_cold().await;
    let all = until_all_are(&cluster, RevertStage::Over).await;
    assert!(all.iter().all(|it| it.done.is_none()));
}

async fn a_plain_writer_that_may_come_back_keeps_every_disk_from_its_revert(cluster: Cluster) {
    create_vm(&cluster).await;
    order(&cluster).await;
    let root = cluster.record("root").await.id;
    for copy in cluster.agents["ash"].state.lock().copies.values_mut() {
        copy.plain_writer = (copy.disk == root).then(|| PlainClient {
            address: ClientAddress::Ip([10, 0, 0, 5].into()),
            through: name("birch"),
        });
    }
    for disk in DISKS {
        store(&cluster, disk, "ash").await;
    }
    let all = until_all_are(&cluster, RevertStage::Over).await;
    assert!(all.iter().all(|it| it.done.is_none()));

    let refusal = cluster
        .client
        .revert_to_snapshot(&monday())
        .await
        .unwrap_err();
    assert!(refusal.to_string().contains("10.0.0.5"), "{refusal}");
}

async fn a_restored_registry_begins_every_disk_if_one_has_begun(mut cluster: Cluster) {
    create_vm(&cluster).await;
    let backup = cluster.backup().await;
    order(&cluster).await;
    for disk in DISKS {
        store(&cluster, disk, "ash").await;
    }
    until_all_are(&cluster, RevertStage::Begun).await;
    store(&cluster, "root", "ash").await;

    cluster.restore(Some(&backup)).await;
    cluster.until_settled().await;
    until_all_are(&cluster, RevertStage::Begun).await;
    let request = AbandonRevert { of: monday().of };
    cluster.client.abandon_revert(&request).await.unwrap();
    until_all_are(&cluster, RevertStage::Over).await;
    assert_refused(cluster.client.abandon_revert(&request).await, "no revert");
}

async fn a_second_order_that_a_cold_start_calls_off_leaves_no_half_reverted_vm_to_guests(
    mut cluster: Cluster,
) {
    create_vm(&cluster).await;
    order(&cluster).await;
    for stage in [RevertStage::Ordered, RevertStage::Begun] {
        until_all_are(&cluster, stage).await;
        for disk in DISKS {
            store(&cluster, disk, "ash").await;
        }
    }
    let record = cluster.record("root").await;
    let end = RevertChange::End {
        copy: record.owner.copy,
        count: 1,
        position: Position {
            epoch: record.epoch,
            ..Position::default()
        },
    };
    let ended = cluster.agents["ash"].compare_and_swap(&record, Change::Revert(end));
    assert!(ended.await.unwrap().won);
    store(&cluster, "root", "ash").await;
    // The disk that is half done must wait for the other's owner to store this order.
    order(&cluster).await;

    cluster.start_cold().await;
    let is_decided =
        |[logs, root]: &[Revert; 2]| logs.is_halted() && root.stage == RevertStage::Over;
    until(async || reverts(&cluster).await.filter(is_decided)).await;
    let unserved = cluster.client.disk(&name("logs")).await.unwrap().unserved;
    assert!(unserved.unwrap().contains("--abandon"));
}

async fn a_standbys_word_reverts_no_disk(mut cluster: Cluster) {
    create_vm(&cluster).await;
    cluster.protect("root", Some("birch"), false).await;
    until(async || {
        let listed = cluster.client.snapshots(&monday().of).await.unwrap();
        (listed[0].disks[1].hosts.len() == 2).then_some(())
    })
    .await;
    let backup = cluster.backup().await;
    order(&cluster).await;
    store(&cluster, "root", "birch").await;

    cluster.restore(Some(&backup)).await;
    cluster.until_settled().await;
    assert_eq!(cluster.record("root").await.attachments.revert(), None);
}

async fn a_vm_with_a_disk_that_lacks_the_snapshot_is_not_reverted(cluster: Cluster) {
    create_vm(&cluster).await;
    cluster.create_for(Some("web"), "swap", "ash").await;
    let refusal = cluster.client.revert_to_snapshot(&monday()).await;
    assert_refused(refusal, "swap has no snapshot monday");
    assert_eq!(reverts(&cluster).await, None);
}

async fn a_full_host_is_given_no_revert(mut cluster: Cluster) {
    create_vm(&cluster).await;
    cluster
        .agent("ash")
        .script(|report| report.free_bytes = 1 << 20);
    until(async || (cluster.host("ash").await.free_bytes == 1 << 20).then_some(())).await;
    assert_refused(
        cluster.client.revert_to_snapshot(&monday()).await,
        "is full",
    );
}

async fn a_revert_that_one_owner_has_no_room_for_is_called_off_for_all(cluster: Cluster) {
    create_vm(&cluster).await;
    let root = cluster.record("root").await.id;
    let report_room = |room| {
        cluster.agents["ash"].script(move |report| {
            let copies = report.copies.iter_mut().filter(|it| it.disk == root);
            copies.for_each(|it| it.snapshots.revert_room = Some(room));
        });
    };
    report_room(RevertRoom::Unclaimed);
    let request = monday();
    let owner = async {
        let [Revert { id: revert, .. }, _] = until_all_are(&cluster, RevertStage::Ordered).await;
        for disk in DISKS {
            store(&cluster, disk, "ash").await;
        }
        // This returns only after further reports of ash.
        cluster.create("other", "ash").await;
        until_all_are(&cluster, RevertStage::Ordered).await;
        let bytes = 1 << 30;
        report_room(RevertRoom::Lacking { revert, bytes });
    };
    let (answer, ()) = tokio::join!(cluster.client.revert_to_snapshot(&request), owner);
    assert_refused(answer, "is too full");
    let all = until_all_are(&cluster, RevertStage::Over).await;
    assert!(all.iter().all(|it| it.done.is_none()));
}

async fn a_revert_stops_waiting_for_an_owner_that_is_lost(mut cluster: Cluster) {
    create_vm(&cluster).await;
    let request = cluster.request(reqwest::Method::POST, "/v1/snapshots/revert");
    let request = tokio::spawn(request.json(&monday()).send());
    until_all_are(&cluster, RevertStage::Ordered).await;
    cluster.agent("ash").revert(Default::default()).await;
    let answer = request.await.unwrap().unwrap().text().await.unwrap();
    assert!(answer.contains("the order is stored, but"), "{answer}");
}
