//! Tests of the epoch and the owner that are shown for a disk whose owner is lost.

use tidewater_api::{CopyRole, DiskCopy};
use tidewater_ownership::Epoch;

use crate::cluster::{Cluster, name, until};

on_both_registries! {
    the_epoch_of_a_written_off_disk_stays_when_its_owners_copy_is_discarded,
    the_epoch_of_a_rebuilt_record_stays_when_no_host_reports_it_any_more,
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
