//! Tests of what is shown and kept of a disk whose owner is lost.

use tidewater_api::{AlertKind, CopyRole, DiscardOptions, DiskCopy, MoveState};
use tidewater_ownership::{DiskId, DiskRecord, Epoch};

use crate::cluster::{Cluster, assert_refused, move_to, name, until};

on_both_registries! {
    the_epoch_of_a_written_off_disk_stays_when_its_owners_copy_is_discarded,
    the_epoch_of_a_rebuilt_record_stays_when_no_host_reports_it_any_more,
    a_deletion_keeps_the_newest_stale_copy_of_a_lost_owner_and_no_other,
    a_deletion_keeps_an_owner_that_was_down_for_a_moment,
    a_deletion_keeps_nothing_of_an_owner_that_answers,
    a_seed_on_a_silent_host_is_spared_when_the_owner_goes_down,
    a_seed_is_spared_when_its_owner_is_waived,
    a_deletion_keeps_the_destination_of_a_move_that_a_waiver_has_ended,
    a_discard_that_may_mean_a_stale_copy_spares_the_kept_one,
}

async fn shown(cluster: &Cluster) -> (Epoch, String) {
    let disk = cluster.disk_until("db", |_| true).await;
    (disk.epoch, disk.owner.to_string())
}

async fn the_epoch_of_a_written_off_disk_stays_when_its_owners_copy_is_discarded(
    mut cluster: Cluster,
) {
    let (db, ash) = (name("db"), name("ash"));
    cluster.create("db", "ash").await;
    cluster.stop_until_down("ash").await;
    cluster.client.remove_host(&ash).await.unwrap();
    assert_eq!(shown(&cluster).await, (Epoch(1), "ash".into()));

    cluster.client.discard_copy(&db, &ash).await.unwrap();
    until(async || cluster.record("db").await.retired.is_empty().then_some(())).await;
    assert_eq!(shown(&cluster).await, (Epoch(1), "ash".into()));
}

async fn the_epoch_of_a_rebuilt_record_stays_when_no_host_reports_it_any_more(
    mut cluster: Cluster,
) {
    cluster.create("db", "ash").await;
    cluster.hand_over("db", "birch").await;
    cluster.hand_over("db", "beech").await;
    cluster.agent("beech").stop().await;
    cluster.restore(None).await;
    let is_listed = |copy: &DiskCopy| copy.host.as_str() == "birch" && copy.role == CopyRole::Stale;
    cluster
        .disk_until("db", |disk| disk.copies.iter().any(is_listed))
        .await;
    assert_eq!(shown(&cluster).await, (Epoch(2), "birch".into()));

    cluster.agent("birch").stop().await;
    cluster.replace_leader().await;
    assert_eq!(shown(&cluster).await, (Epoch(2), "birch".into()));
}

/// The hosts on which copies of a disk are kept, once it has been deleted.
async fn keepers(cluster: &Cluster, disk: DiskId) -> Vec<String> {
    until(async || {
        let Some(stored) = cluster.registry.get(&format!("disk/{disk}")).await.unwrap() else {
            return Some(Vec::new());
        };
        let record: DiskRecord = serde_json::from_slice(&stored.value).unwrap();
        let hosts = record
            .kept_copies()
            .map(|(kept, _)| kept.location.host.to_string());
        record.deleted.then(|| hosts.collect())
    })
    .await
}

async fn a_deletion_keeps_the_newest_stale_copy_of_a_lost_owner_and_no_other(mut cluster: Cluster) {
    let disk = cluster.create("db", "ash").await;
    cluster.hand_over("db", "birch").await;
    cluster.hand_over("db", "beech").await;
    cluster.agent("beech").revert(Default::default()).await;
    until(async || cluster.alert(AlertKind::CopyMissing).await).await;
    cluster.client.delete_disk(&disk.name).await.unwrap();
    assert_eq!(keepers(&cluster, disk.id).await, ["birch"]);
}

/// The deletion itself must keep the copy, because the host may be back before it counts as down.
async fn a_deletion_keeps_an_owner_that_was_down_for_a_moment(mut cluster: Cluster) {
    let disk = cluster.create("db", "ash").await;
    cluster.agent("ash").reboot().await;
    let request = cluster.request(reqwest::Method::DELETE, "/v1/disks/db?force=true");
    let request = tokio::spawn(request.send());
    assert_eq!(keepers(&cluster, disk.id).await, ["ash"]);
    cluster.agent("ash").start();
    request.await.unwrap().unwrap().error_for_status().unwrap();
    assert_eq!(keepers(&cluster, disk.id).await, ["ash"]);
}

async fn a_deletion_keeps_nothing_of_an_owner_that_answers(cluster: Cluster) {
    let disk = cluster.create("db", "ash").await;
    cluster.hand_over("db", "birch").await;
    cluster.client.delete_disk(&disk.name).await.unwrap();
    assert_eq!(keepers(&cluster, disk.id).await, [""; 0]);
}

async fn a_discard_that_may_mean_a_stale_copy_spares_the_kept_one(mut cluster: Cluster) {
    let (disk, birch) = (cluster.create("db", "ash").await, name("birch"));
    cluster.protect("db", Some("birch"), false).await;
    cluster.stop_until_down("ash").await;
    cluster.client.remove_standby(&disk.name).await.unwrap();
    cluster.agent("ash").start();
    cluster.until_served_by("db", "ash").await;
    cluster.hand_over("db", "birch").await;
    cluster.hand_over("db", "beech").await;

    cluster
        .client
        .discard_copy(&disk.name, &birch)
        .await
        .unwrap();
    assert_refused(
        cluster.client.discard_copy(&disk.name, &birch).await,
        "--kept",
    );
    assert_eq!(cluster.record("db").await.kept_copies().count(), 1);
    cluster
        .client
        .discard_copy_with(
            &disk.name,
            &birch,
            DiscardOptions {
                force: false,
                kept: true,
            },
        )
        .await
        .unwrap();
    assert_eq!(cluster.stored_record("db").await.kept_copies().count(), 0);
}

async fn a_deletion_keeps_the_destination_of_a_move_that_a_waiver_has_ended(mut cluster: Cluster) {
    let disk = cluster.create("db", "ash").await;
    let mut request = move_to("db", "birch");
    request.hold = true;
    let id = cluster.client.start_move(&request).await.unwrap().id;
    cluster.move_until(id, MoveState::Ready).await;
    cluster.agent("ash").stop().await;
    cluster.agent("birch").stop().await;
    cluster.start_cold().await;
    cluster.until_waiting("db", "host waive ash birch").await;
    cluster.waive("ash").await;
    cluster.waive("birch").await;
    until(async || {
        cluster
            .stored_record("db")
            .await
            .moving
            .is_none()
            .then_some(())
    })
    .await;
    cluster.client.delete_disk(&disk.name).await.unwrap();
    assert_eq!(keepers(&cluster, disk.id).await, ["ash", "birch"]);
}

/// Leaves the disk on birch, which is stopped, and its stale copy on ash, which has not heard that it is a seed.
async fn lose_owner_of_an_untouched_seed(cluster: &mut Cluster) {
    cluster.create("db", "ash").await;
    cluster.hand_over("db", "birch").await;
    cluster.agent("ash").stop().await;
    cluster
        .client
        .start_move(&move_to("db", "ash"))
        .await
        .unwrap();
    until(async || is_seed_discarded(cluster).await.then_some(())).await;
    cluster.agent("birch").stop().await;
}

async fn is_seed_discarded(cluster: &Cluster) -> bool {
    let record = cluster.stored_record("db").await;
    record
        .retired
        .iter()
        .find(|it| it.owned.is_some())
        .unwrap()
        .discard
}

async fn a_seed_on_a_silent_host_is_spared_when_the_owner_goes_down(mut cluster: Cluster) {
    lose_owner_of_an_untouched_seed(&mut cluster).await;
    until(async || (!is_seed_discarded(&cluster).await).then_some(())).await;
}

async fn a_seed_is_spared_when_its_owner_is_waived(mut cluster: Cluster) {
    lose_owner_of_an_untouched_seed(&mut cluster).await;
    cluster.start_cold().await;
    cluster.agent("ash").start();
    cluster.until_waiting("db", "host waive birch").await;
    cluster.waive("birch").await;
    until(async || cluster.stored_record("db").await.provisional).await;
    assert!(!is_seed_discarded(&cluster).await);
}
