//! Runs the real [`super::task::CopyTask`] under scripted events.
//!
//! The tasks, their volumes and their streams are the ones that ship. The test plays the operator
//! and the registry, and hangs a host's device at the moment that it chooses. Every guest's request
//! must be answered within a bound.

mod cluster;
mod device;
mod forwarding;
mod hung_owners;
mod inbound;
mod registry;

use std::future::pending;
use std::num::NonZeroU64;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use futures_util::FutureExt;
use tidewater_device::{Error, Request};
use tidewater_ownership::{AttachMode, Change, DiskId, IoLimits, Requester, Timing};
use tidewater_volume::{BlockRange, BlockSet, WriteOp};

use self::cluster::{Cluster, MOVE, Node, until};
use crate::copy;

/// Writes more than a stream's window of 32 MiB, which no leftover backpressure would let through.
async fn write_past_any_window(owner: &Node) {
    for byte in 0..64 {
        owner.write(byte).await.unwrap();
    }
}

/// Hangs `standby`, and waits until it confirms nothing more. Its next heartbeat needs a sync.
async fn hang(standby: &Node) {
    standby.device.hang_when(|| true);
    until("the standby hangs", || standby.device.is_hung()).await;
}

#[tokio::test]
async fn a_handoff_passes_on_a_write_that_was_never_flushed() {
    let cluster = Cluster::start().await;
    cluster.hold_move(&cluster.birch).await;
    cluster.ash.write(7).await.unwrap();

    cluster.registry.order(&Change::ReleaseHold(MOVE));

    until("birch serves", || cluster.birch.is_serving()).await;
    assert_eq!(cluster.birch.read().await, 7);
    assert!(matches!(cluster.ash.write(8).await, Err(Error::NotOwner)));
}

#[tokio::test]
async fn a_write_at_the_gate_of_a_replaced_copy_is_refused_even_if_the_copys_task_is_stuck() {
    let cluster = Cluster::start().await;
    let Cluster { ash, birch, .. } = &cluster;
    let mut handed_over = cluster.registry.record();
    handed_over.owner = birch.location.clone();
    handed_over.epoch = handed_over.epoch.next();
    // This closes the gate, and leaves no task that could make it refuse.
    ash.orders.abort();
    ash.copy.stopped.cancel();
    ash.copy.await_closed().await;
    let mut write = pin!(ash.write(7));
    assert!(write.as_mut().now_or_never().is_none());

    ash.copy.record_cache.update_from_peer(handed_over);

    assert_eq!(write.await, Err(Error::NotOwner));
}

#[tokio::test]
async fn a_replica_with_a_fence_that_the_registry_has_forgotten_is_not_handed_the_disk() {
    let cluster = Cluster::start().await;
    let Cluster { ash, birch, .. } = &cluster;
    cluster.hold_move(birch).await;
    let attach = Change::Attach(cluster.cedar.location.host.clone(), AttachMode::Force);
    let forgotten = cluster.registry.record().apply(&attach, 0).unwrap().record;
    let gate = birch.copy.volume.gate();
    gate.learn_attachments(&forgotten.attachments);
    gate.await_enforced(|it| *it == forgotten.attachments).await;

    cluster.registry.order(&Change::ReleaseHold(MOVE));

    until("an attempt has ended", || {
        let status = ash.copy.status.borrow();
        birch.is_serving() || (status.outgoing_move.iter()).any(|it| it.last_abort.is_some())
    })
    .await;
    assert!(!birch.is_serving());
    ash.write(8).await.unwrap();
}

#[tokio::test]
async fn a_replica_with_a_damaged_image_is_not_handed_the_disk() {
    let cluster = Cluster::start().await;
    let Cluster { ash, birch, .. } = &cluster;
    cluster.hold_move(birch).await;
    let (block, mut bad) = (BlockRange::single(0), BlockSet::default());
    bad.insert(block);
    birch.copy.volume.unreadable().note(block, &bad);

    cluster.registry.order(&Change::ReleaseHold(MOVE));

    until("an attempt has ended", || {
        let status = ash.copy.status.borrow();
        birch.is_serving() || (status.outgoing_move.iter()).any(|it| it.last_abort.is_some())
    })
    .await;
    assert!(!birch.is_serving());
    ash.write(8).await.unwrap();
}

#[tokio::test]
async fn a_disk_whose_name_another_has_taken_is_moved_all_the_same() {
    let cluster = Cluster::start().await;
    let mut namesake = cluster.registry.record();
    namesake.id = DiskId::max();
    namesake.epoch = namesake.epoch.next().next();
    *cluster.registry.namesake.lock() = Some(namesake);
    cluster.hold_move(&cluster.birch).await;
    cluster.ash.write(7).await.unwrap();

    cluster.registry.order(&Change::ReleaseHold(MOVE));

    until("birch serves", || cluster.birch.is_serving()).await;
    assert_eq!(cluster.birch.read().await, 7);
}

#[tokio::test]
async fn a_source_that_takes_the_disk_back_frees_its_guest_and_tries_again_on_a_new_stream() {
    let cluster = Cluster::start().await;
    let Cluster { ash, birch, .. } = &cluster;
    cluster.hold_move(birch).await;
    let source = Arc::clone(&ash.copy);
    birch.device.hang_when(move || {
        // A write follows each earlier sync, so the cutover is sure to need a sync of its own.
        let is_switching = !source.volume.gate().is_open();
        if !is_switching {
            let write = WriteOp::zero(0..512);
            source.volume.write_blocking(&write).unwrap();
        }
        is_switching
    });
    cluster.registry.order(&Change::ReleaseHold(MOVE));
    until("the destination hangs", || birch.device.is_hung()).await;

    write_past_any_window(ash).await;

    birch.device.repair();
    until("birch serves", || birch.is_serving()).await;
    assert_eq!(birch.read().await, 63);
}

#[tokio::test]
async fn a_standby_that_hangs_during_a_handoff_is_dropped_and_the_move_completes() {
    let cluster = Cluster::start().await;
    let Cluster {
        ash, birch, cedar, ..
    } = &cluster;
    cluster.protect(cedar).await;
    cluster.hold_move(birch).await;
    hang(cedar).await;
    let mut write = pin!(ash.write(7));
    assert!(write.as_mut().now_or_never().is_none());

    cluster.registry.order(&Change::ReleaseHold(MOVE));

    write.await.unwrap();
    until("birch serves", || birch.is_serving()).await;
    assert_eq!(birch.read().await, 7);
}

#[tokio::test]
async fn a_stopping_owner_keeps_its_stream_until_the_standby_has_confirmed_its_requests() {
    let cluster = Cluster::start().await;
    let Cluster { ash, birch, .. } = &cluster;
    cluster.protect(birch).await;
    let mut write = pin!(ash.write(7));
    assert!(write.as_mut().now_or_never().is_none());

    let (stopped, written) = tokio::join!(copy::stop(&ash.copy), write);

    written.unwrap();
    stopped.unwrap();
}

#[tokio::test]
async fn an_owner_whose_standby_hangs_still_stops_cleanly_and_acknowledges_nothing_alone() {
    let cluster = Cluster::start().await;
    let Cluster { ash, birch, .. } = &cluster;
    cluster.protect(birch).await;
    hang(birch).await;
    let mut write = pin!(ash.write(7));
    assert!(write.as_mut().now_or_never().is_none());

    let (stopped, written) = tokio::join!(copy::stop(&ash.copy), write);

    assert!(matches!(written, Err(Error::MustDisconnect(_))));
    stopped.unwrap();
}

#[tokio::test]
async fn a_promotion_ends_a_flush_that_waits_for_the_former_owners_device() {
    let cluster = Cluster::start().await;
    let Cluster { ash, birch, .. } = &cluster;
    cluster.protect(birch).await;
    ash.write(7).await.unwrap();
    ash.device.hang_when(|| true);

    cluster.promote(birch);
    let flushed = ash.execute(Request::Flush).await;

    assert_eq!(flushed, Err(Error::NotOwner));
    assert_eq!(birch.read().await, 7);
}

#[tokio::test]
async fn a_standby_that_has_caught_up_since_a_power_cut_admits_no_loss_when_it_is_promoted() {
    let cluster = Cluster::start_with(|volume, device| {
        volume.rely_on_cache().unwrap();
        device.reboot();
    })
    .await;
    let Cluster { ash, birch, .. } = &cluster;
    assert!(birch.copy.volume.lost_writes());
    cluster.protect(birch).await;
    let before = cluster.registry.record();
    ash.device.hang_when(|| true);

    cluster.promote(birch);

    until("birch serves", || birch.is_serving()).await;
    let after = cluster.registry.record();
    assert!(!after.has_session_ended(before.write_session()));
}

#[tokio::test]
async fn a_standby_fences_its_owner_only_while_a_controller_answers() {
    let cluster = Cluster::start().await;
    let Cluster { ash, birch, .. } = &cluster;
    cluster.protect(birch).await;
    let fence = birch.copy.volume.epochs().fence;
    cluster.registry.is_down.store(true, Ordering::Relaxed);

    cluster.promote(birch);

    let began = Instant::now();
    until("the owner has had its time", || {
        assert_eq!(birch.copy.volume.epochs().fence, fence);
        began.elapsed() > 2 * Timing::DEFAULT.promotion
    })
    .await;
    ash.write(7).await.unwrap();
    cluster.registry.is_down.store(false, Ordering::Relaxed);
    until("birch serves", || birch.is_serving()).await;
    assert_eq!(birch.read().await, 7);
}

#[tokio::test]
async fn a_destination_that_hangs_in_a_sync_stops_counting_as_in_contact() {
    let cluster = Cluster::start().await;
    let Cluster { ash, birch, .. } = &cluster;
    cluster.hold_move(birch).await;
    let mirror = ash.copy.mirror(birch.copy.id()).unwrap();
    let is_silent = || mirror.stats().heard_at.elapsed() > Duration::from_secs(3);
    birch.device.hang_files("image");
    ash.write(7).await.unwrap();

    until("the destination counts as silent", is_silent).await;

    birch.device.repair();
    until("the destination is in contact", || !is_silent()).await;
}

#[tokio::test]
async fn a_fenced_guests_requests_neither_wait_for_the_disks_limit_nor_use_it_up() {
    let cluster = Cluster::start().await;
    let Cluster { ash, registry, .. } = &cluster;
    let attach = async |node: &Node| {
        let host = node.location.host.clone();
        registry.order(&Change::Attach(host.clone(), AttachMode::Force));
        let attachments = registry.record().attachments;
        let gate = ash.copy.volume.gate();
        gate.await_enforced(|it| it.includes(&attachments)).await;
        Requester::Attached(attachments.on(&host).unwrap().number)
    };
    registry.order(&Change::SetIoLimits(IoLimits {
        iops: None,
        bytes_per_second: NonZeroU64::new(1),
    }));
    let old = attach(ash).await;
    let write = || {
        let (offset, data, fua) = (0, vec![1; 4096].into(), false);
        (ash.copy).execute(old, Request::Write { offset, data, fua }, pending())
    };
    // This leaves the disk in debt for over an hour.
    write().await.unwrap();
    let mut waiting = pin!(write());
    assert!(waiting.as_mut().now_or_never().is_none());

    attach(&cluster.birch).await;

    assert_eq!(waiting.now_or_never(), Some(Err(Error::Fenced)));
    assert_eq!(write().now_or_never(), Some(Err(Error::Fenced)));
}
