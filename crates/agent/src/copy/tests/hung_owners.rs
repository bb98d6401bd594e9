//! An owner's own device hangs while its sync standby is well.

use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use tidewater_device::{Error, Reply, Request};
use tidewater_ownership::Requester;
use tokio::task::JoinHandle;
use tokio::time::sleep;

use super::cluster::{Cluster, Node, until};
use super::device::SEEKS;

/// This is longer than the 10 s for which a standby may leave a guest's request unconfirmed.
const LONG_HANG: Duration = Duration::from_secs(12);
/// A standby whose syncs take this long is well, but is slower to ask for an epoch than its owner.
const SLOW_SYNC: Duration = Duration::from_millis(100);

/// Makes `birch` the sync standby, and flushes a write of 7. It then hangs the owner's files whose
/// names begin with `name_prefix`, and starts a write with FUA elsewhere on the disk.
async fn hang_owner(
    cluster: &Cluster,
    name_prefix: &'static str,
) -> JoinHandle<Result<Reply, Error>> {
    let Cluster { ash, birch, .. } = cluster;
    cluster.protect(birch).await;
    ash.write(7).await.unwrap();
    ash.execute(Request::Flush).await.unwrap();
    ash.device.hang_files(name_prefix);
    let owner = Arc::clone(&ash.copy);
    let write = Request::Write {
        offset: 4096,
        data: vec![8; 4096].into(),
        fua: true,
    };
    let write =
        tokio::spawn(async move { owner.execute(Requester::Plain, write, pending()).await });
    until("the owner hangs", || ash.device.is_hung()).await;
    write
}

/// Promotes `standby`, which must stay in sync until it serves the flushed write.
async fn rescue(cluster: &Cluster, standby: &Node) {
    cluster.promote(standby);
    until("the standby serves", || {
        let record = cluster.registry.record();
        let has_won = record.owner == standby.location;
        assert!(has_won || record.in_sync().is_some(), "it was dropped");
        standby.is_serving()
    })
    .await;
    assert_eq!(standby.read().await, 7);
}

#[tokio::test]
async fn a_standby_can_be_promoted_long_after_its_owner_has_stopped_applying_writes() {
    let cluster = Cluster::start().await;
    let _write = hang_owner(&cluster, "log").await;

    sleep(LONG_HANG).await;

    rescue(&cluster, &cluster.birch).await;
}

/// The promotion is first tried as a handoff, whose drain never ends. The standby's fence then ends
/// the stream, and the owner can still store a claim.
#[tokio::test]
async fn an_owner_whose_image_hangs_does_not_claim_the_epoch_that_its_standby_is_taking() {
    let cluster = Cluster::start().await;
    let _write = hang_owner(&cluster, "image").await;
    cluster.birch.device.hang_when(|| {
        std::thread::sleep(SLOW_SYNC);
        false
    });

    rescue(&cluster, &cluster.birch).await;
}

#[tokio::test]
async fn an_owner_that_recovers_from_a_long_hang_keeps_its_standby() {
    let cluster = Cluster::start().await;
    let Cluster { ash, birch, .. } = &cluster;
    let write = hang_owner(&cluster, "").await;
    let epoch = cluster.registry.record().epoch;
    let mirror = ash.copy.mirror(birch.copy.id()).unwrap();

    sleep(LONG_HANG).await;
    assert!(!mirror.status().borrow().is_lost, "the standby was blamed");
    ash.device.repair();

    write.await.unwrap().unwrap();
    assert_eq!(ash.copy.volume.epochs().asked, epoch);
}

#[tokio::test]
async fn a_promotion_ends_a_write_that_the_former_owners_file_system_has_blocked() {
    let cluster = Cluster::start().await;
    let Cluster { ash, birch, .. } = &cluster;
    cluster.protect(birch).await;
    ash.write(7).await.unwrap();
    ash.execute(Request::Flush).await.unwrap();
    // The guest's own thread is spared, because the test could not even fail if that blocked.
    let guest = std::thread::current().id();
    ash.device.hang_files(SEEKS);
    (ash.device).hang_when(move || std::thread::current().id() != guest);

    let (written, ()) = tokio::join!(ash.write(8), async {
        until("the write is blocked", || ash.device.is_hung()).await;
        rescue(&cluster, birch).await;
    });

    assert!(matches!(written, Err(Error::MustDisconnect(_))));
}
