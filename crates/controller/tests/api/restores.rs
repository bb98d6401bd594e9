//! Tests of a registry that is restored from a backup, rolled back or lost.

use futures_util::future::join_all;
use tidewater_api::*;
use tidewater_ownership::{Change, CopyId, Epoch, MoveId, Position, Role, Sequence};
use tidewater_registry::Transaction;
use tokio::net::TcpListener;

use crate::agent::claim;
use crate::cluster::{Cluster, assert_refused, config, move_to, name, until};

on_both_registries! {
    a_former_owner_wins_nothing_from_a_restored_registry,
    a_restored_listing_in_sync_allows_no_promotion_until_the_owner_is_waived,
    a_registry_that_is_lost_for_good_is_rebuilt_from_the_hosts,
    a_stale_copy_rejoins_a_record_that_was_rebuilt_without_it,
    a_rollback_that_keeps_the_stores_identity_is_noticed,
    a_rollback_that_only_an_owners_epoch_shows_is_corrected,
    the_next_leader_knows_where_a_silent_hosts_copy_was_seen,
    a_destination_that_may_have_won_gets_the_disk_only_from_an_operator,
    a_standby_that_has_owned_the_disk_since_starts_over,
    a_promotion_that_was_completed_after_the_backup_does_not_revive_its_successor,
    no_guest_is_told_of_a_loss_while_its_disks_owner_has_yet_to_report,
    a_disk_that_is_uninitialized_in_the_backup_is_not_made_again,
    a_disk_that_is_uninitialized_in_the_backup_is_not_made_again_though_no_copy_is_left,
    a_creation_that_a_roll_call_has_given_up_fails_and_says_what_to_do,
    the_deletion_of_a_disk_whose_record_is_provisional_ends,
    a_removed_host_that_returns_with_the_disk_gets_it_if_nobody_has_served_since,
    a_standby_that_is_newer_than_a_rebuilt_record_is_kept,
    a_newer_standby_is_kept_though_it_reported_before_the_record_was_rebuilt,
    a_sync_standby_is_offered_when_its_owner_is_lost_with_the_registry,
    a_forgotten_standby_is_recovered_from_after_its_owner_is_waived,
    a_move_that_is_under_way_at_a_cold_start_carries_on,
    a_move_whose_abort_no_host_has_heard_of_is_forgotten,
    a_move_that_was_aborted_after_the_backup_is_forgotten,
    a_move_that_was_completed_after_the_backup_is_forgotten_and_never_aborted,
    an_evacuation_completes_though_its_move_is_forgotten,
    a_registry_or_a_backup_of_the_old_format_is_refused_and_left_alone,
    a_name_stays_with_the_newer_disk_when_a_deleted_one_comes_back,
    a_rebuilt_record_shows_the_last_owner_that_is_known,
    a_restored_record_learns_that_its_owner_uses_an_imported_file,
}

async fn a_former_owner_wins_nothing_from_a_restored_registry(mut cluster: Cluster) {
    cluster.create("db", "ash").await;
    cluster.create("reused", "aspen").await;
    let old = cluster.record("db").await;
    let backup = cluster.backup().await;
    cluster.hand_over("db", "birch").await;
    cluster.client.delete_disk(&name("reused")).await.unwrap();
    until(async || cluster.agents["aspen"].copies().is_empty().then_some(())).await;
    let reused = cluster.create("reused", "beech").await;

    cluster.agent("birch").stop().await;
    cluster.restore(Some(&backup)).await;
    cluster.until_waiting("db", "host waive birch").await;
    let early = cluster.agents["ash"]
        .compare_and_swap(&old, claim(&old))
        .await;
    assert!(matches!(early, Err(ClientError::Unknown(_))), "{early:?}");
    assert_eq!(cluster.stored_record("db").await, old);

    cluster.agent("birch").start();
    let answer = until(async || {
        cluster.agents["ash"]
            .compare_and_swap(&old, claim(&old))
            .await
            .ok()
    })
    .await;
    let record = answer.located.record;
    assert_eq!(
        (answer.won, record.owner.host.as_str(), record.epoch),
        (false, "birch", Epoch(2))
    );
    assert_eq!(
        cluster.until_served_by("reused", "beech").await.id,
        reused.id
    );
}

async fn a_restored_listing_in_sync_allows_no_promotion_until_the_owner_is_waived(
    mut cluster: Cluster,
) {
    cluster.create("db", "ash").await;
    cluster.protect("db", Some("birch"), true).await;
    let former = cluster.record("db").await.owner.copy;
    let backup = cluster.backup().await;
    cluster.agent("ash").stop().await;
    cluster.restore(Some(&backup)).await;
    cluster.until_waiting("db", "host waive ash").await;
    let db = name("db");
    assert_refused(cluster.client.promote_standby(&db).await, "waits for ash");
    assert_refused(cluster.client.delete_disk(&db).await, "waits for ash");

    cluster.waive("ash").await;
    cluster.until_settled().await;
    cluster.client.promote_standby(&db).await.unwrap();
    let record = cluster.record("db").await;
    assert!(record.keep_reason(former).is_some(), "{record:?}");
}

async fn a_registry_that_is_lost_for_good_is_rebuilt_from_the_hosts(mut cluster: Cluster) {
    let disk = cluster.create("db", "ash").await;
    cluster.hand_over("db", "birch").await;
    cluster.restore(None).await;
    let rebuilt = cluster
        .disk_until("db", |disk| disk.serving && disk.copies.len() == 2)
        .await;
    assert_eq!(
        (rebuilt.id, rebuilt.owner.as_str(), rebuilt.epoch),
        (disk.id, "birch", Epoch(2))
    );
}

async fn a_stale_copy_rejoins_a_record_that_was_rebuilt_without_it(mut cluster: Cluster) {
    cluster.create("db", "ash").await;
    cluster.hand_over("db", "birch").await;
    cluster.agent("ash").stop().await;
    cluster.restore(None).await;
    cluster.disk_until("db", |disk| disk.serving).await;
    cluster.agent("ash").start();
    assert_eq!(
        cluster
            .disk_until("db", |disk| disk.copies.len() == 2)
            .await
            .owner
            .as_str(),
        "birch"
    );
}

async fn a_rollback_that_keeps_the_stores_identity_is_noticed(mut cluster: Cluster) {
    cluster.create("db", "ash").await;
    let generation = cluster.client.status().await.unwrap().generation;
    let id = start_held_move(&cluster).await;
    let old = cluster.record("db").await;
    cluster.client.complete_move(id).await.unwrap();
    cluster.until_served_by("db", "birch").await;
    cluster.until_stale("ash", old.owner.copy).await;

    cluster.agent("birch").stop().await;
    let rollback = Transaction::new().put("head", "").put(
        format!("disk/{}", old.id),
        serde_json::to_vec(&old).unwrap(),
    );
    let _ = cluster.registry.commit(rollback).await.unwrap();
    // A real rollback lowers the store's revision, which a transaction cannot do.
    cluster.agents["birch"].state.lock().seen.revision += 1000;
    cluster.agent("birch").start();
    until(async || (cluster.client.status().await.ok()?.generation > generation).then_some(()))
        .await;
    assert_eq!(cluster.record("db").await.owner.host.as_str(), "birch");
}

/// The store's revision has passed the one that the hosts saw before any of them reports.
async fn a_rollback_that_only_an_owners_epoch_shows_is_corrected(cluster: Cluster) {
    cluster.create("db", "ash").await;
    let id = start_held_move(&cluster).await;
    let old = cluster.record("db").await;
    cluster.client.complete_move(id).await.unwrap();
    cluster.until_served_by("db", "birch").await;
    cluster.until_stale("ash", old.owner.copy).await;

    let rollback = Transaction::new().put("head", "").put(
        format!("disk/{}", old.id),
        serde_json::to_vec(&old).unwrap(),
    );
    let _ = cluster.registry.commit(rollback).await.unwrap();
    until(async || (cluster.stored_record("db").await != old).then_some(())).await;
    let record = cluster.record("db").await;
    assert_eq!(record.owner.host.as_str(), "birch", "{record:?}");
    cluster.until_served_by("db", "birch").await;
}

async fn the_next_leader_knows_where_a_silent_hosts_copy_was_seen(mut cluster: Cluster) {
    cluster.create("db", "ash").await;
    let copy = cluster.record("db").await.owner.copy;
    let seen = Position {
        epoch: Epoch(1),
        sequence: Sequence(7_654_321),
    };
    cluster.agents["ash"].script(move |report| report.copies[0].durable = seen);
    let client = cluster.agents["ash"].client.clone();
    let witnessed = async || {
        client
            .orders(&name("ash"), None)
            .await
            .ok()?
            .high_water_marks
            .remove(&copy)
    };
    until(async || witnessed().await.filter(|at| *at == seen)).await;

    cluster.agent("ash").stop().await;
    let is_stored = |backup: &serde_json::Value| backup.to_string().contains("7654321");
    until(async || {
        cluster
            .client
            .backup_registry()
            .await
            .ok()
            .filter(is_stored)
    })
    .await;
    cluster.kill_controllers().await;
    cluster.start_controllers().await;
    // A host gets orders only once it has reported. This report has the copy at an earlier position.
    cluster.agent("ash").script(|_| {});
    cluster.agent("ash").start();
    assert_eq!(until(witnessed).await, seen);
}

async fn a_destination_that_may_have_won_gets_the_disk_only_from_an_operator(mut cluster: Cluster) {
    cluster.create("db", "ash").await;
    let backup = cluster.backup().await;
    cluster.hand_over("db", "birch").await;
    let lost = cluster.record("db").await;
    // The destination never received the result of its compare-and-swap.
    cluster.agent("birch").stop().await;
    cluster.agents["birch"].state.lock().orders.records.clear();
    let forget_result = |copy: &mut agent::CopyReport| {
        copy.epochs.won = Epoch::UNINITIALIZED;
        copy.durable.epoch = Epoch(1);
        copy.furthest = copy.durable;
        copy.proof = None;
        copy.state = agent::CopyState::Closed;
    };
    cluster.agents["birch"]
        .edit(lost.owner.copy, forget_result)
        .await;

    cluster.agent("ash").stop().await;
    cluster.restore(Some(&backup)).await;
    cluster.agent("birch").start();
    cluster.until_waiting("db", "host waive ash").await;

    cluster.agent("ash").start();
    cluster
        .until_waiting("db", "disk force-start db --use birch")
        .await;
    let record = cluster.record("db").await;
    assert_eq!(
        (record.epoch, record.owner.host.as_str()),
        (Epoch(1), "ash")
    );
    assert_eq!(
        record.role(lost.owner.copy),
        None,
        "the copy is left as it is"
    );

    cluster.force_start("db", Some("birch")).await.unwrap();
    cluster.until_served_by("db", "birch").await;
    assert_eq!(cluster.record("db").await.owner, lost.owner);
}

async fn a_standby_that_has_owned_the_disk_since_starts_over(mut cluster: Cluster) {
    cluster.create("db", "ash").await;
    cluster.protect("db", Some("birch"), false).await;
    let backup = cluster.backup().await;
    cluster.client.promote_standby(&name("db")).await.unwrap();
    let promoted = cluster.record("db").await.owner;
    cluster.disk_until("db", |disk| disk.serving).await;
    // It is not told that the disk has gone on, so only its epoch gives it away.
    cluster.agent("birch").stop().await;
    cluster.relocate("db", "beech").await;

    cluster.restore(Some(&backup)).await;
    cluster.until_served_by("db", "beech").await;
    cluster.agent("birch").start();
    cluster.until_stale("birch", promoted.copy).await;
    let record = cluster.record("db").await;
    assert_eq!(record.role(promoted.copy), Some(Role::Retired));
    assert_eq!(record.standby.unwrap().location.host, promoted.host);
}

async fn a_promotion_that_was_completed_after_the_backup_does_not_revive_its_successor(
    mut cluster: Cluster,
) {
    cluster.create("db", "ash").await;
    cluster.protect("db", Some("birch"), false).await;
    cluster.decline_handoffs(true);
    let id = cluster
        .client
        .start_move(&move_to("db", "birch"))
        .await
        .unwrap()
        .id;
    let successor = cluster.record("db").await.moving.unwrap().successor;
    let backup = cluster.backup().await;
    cluster.decline_handoffs(false);
    cluster.move_until(id, MoveState::Completed).await;
    cluster.until_served_by("db", "birch").await;
    until(async || cluster.agents["ash"].copies().remove(&successor)).await;

    cluster.agent("birch").stop().await;
    cluster.restore(Some(&backup)).await;
    cluster.until_waiting("db", "host waive birch").await;
    cluster.agent("birch").start();
    cluster.until_stale("ash", successor).await;
    let record = cluster.record("db").await;
    assert_eq!(
        (record.owner.host.as_str(), &record.moving),
        ("birch", &None)
    );
    assert_eq!(record.role(successor), Some(Role::Retired));
    until(async || cluster.alert(AlertKind::StandbyLost).await).await;
}

async fn no_guest_is_told_of_a_loss_while_its_disks_owner_has_yet_to_report(mut cluster: Cluster) {
    cluster.create("db", "ash").await;
    let backup = cluster.backup().await;
    cluster.hand_over("db", "birch").await;
    cluster.hand_over("db", "beech").await;
    let lost = cluster.record("db").await;
    cluster.create("later", "beech").await;

    cluster.agent("beech").stop().await;
    cluster.restore(Some(&backup)).await;
    cluster.until_waiting("db", "host waive beech").await;
    for disk in ["db", "later"] {
        let located = cluster.agents["ash"].client.locate(&name(disk)).await;
        assert!(
            matches!(located, Err(ClientError::Unknown(_))),
            "{located:?}"
        );
    }

    cluster.agent("beech").start();
    let record = cluster.record("db").await;
    assert_eq!(
        (&record.owner, record.epoch, record.write_session()),
        (&lost.owner, lost.epoch, lost.write_session())
    );
}

async fn a_disk_that_is_uninitialized_in_the_backup_is_not_made_again(mut cluster: Cluster) {
    cluster.decline_handoffs(true);
    let back_up = async {
        let uninitialized = cluster.record("db").await;
        let backup = cluster.backup().await;
        cluster.decline_handoffs(false);
        (uninitialized, backup)
    };
    let (_, (uninitialized, backup)) = tokio::join!(cluster.create("db", "ash"), back_up);
    cluster.relocate("db", "birch").await;
    let owner = cluster.record("db").await.owner;

    // Its first copy has been discarded since.
    cluster.agent("birch").stop().await;
    cluster.agent("ash").reboot().await;
    cluster.agents["ash"].state.lock().copies.clear();
    cluster.restore(Some(&backup)).await;
    cluster.agent("ash").start();
    cluster.until_waiting("db", "host waive birch").await;
    cluster.waive("birch").await;
    let record = cluster.record("db").await;
    assert!(record.is_written_off(), "{record:?}");
    let claim = claim(&uninitialized);
    let answer = cluster.agents["ash"]
        .compare_and_swap(&uninitialized, claim)
        .await;
    assert!(!answer.is_ok_and(|answer| answer.won));
    assert!(cluster.agents["ash"].copies().is_empty());

    cluster.agent("birch").start();
    cluster.until_served_by("db", "birch").await;
    assert_eq!(cluster.record("db").await.owner, owner);
}

async fn a_disk_that_is_uninitialized_in_the_backup_is_not_made_again_though_no_copy_is_left(
    mut cluster: Cluster,
) {
    cluster.decline_handoffs(true);
    let back_up = async {
        cluster.record("db").await;
        let backup = cluster.backup().await;
        cluster.decline_handoffs(false);
        backup
    };
    let (_, backup) = tokio::join!(cluster.create("db", "ash"), back_up);
    cluster.kill_controllers().await;
    cluster.agent("ash").revert(Default::default()).await;
    cluster.restore(Some(&backup)).await;
    cluster.until_settled().await;
    let record = cluster.record("db").await;
    assert!(record.is_written_off(), "{record:?}");
    let alert = until(async || cluster.alert(AlertKind::CopyMissing).await).await;
    assert!(alert.message.contains("disk delete db"), "{alert:?}");

    let order = StartEvacuation {
        hosts: vec![name("ash")],
        ..Default::default()
    };
    let id = cluster.client.evacuate(&order).await.unwrap().id;
    until(async || {
        let shown = cluster.client.evacuation(&id).await.ok()?;
        (shown.state == EvacuationState::Completed && shown.unsafe_hosts.is_empty()).then_some(())
    })
    .await;
    assert!(cluster.alert(AlertKind::CopyMissing).await.is_some());
}

async fn a_creation_that_a_roll_call_has_given_up_fails_and_says_what_to_do(mut cluster: Cluster) {
    cluster.decline_handoffs(true);
    let client = cluster.client.clone();
    let request = serde_json::json!({"name": "db", "size_bytes": 1 << 20, "host": "ash"});
    let request = serde_json::from_value(request).unwrap();
    let lose_order = async {
        cluster.record("db").await;
        cluster.kill_controllers().await;
        cluster.agent("ash").revert(Default::default()).await;
        cluster.start_cold().await;
    };
    let (created, ()) = tokio::join!(client.create_disk(&request), lose_order);
    assert_refused(created, "disk delete db");
}

/// A roll call that happens to be open hides the flaw, so this deletes many disks.
async fn the_deletion_of_a_disk_whose_record_is_provisional_ends(mut cluster: Cluster) {
    let disks = Vec::from_iter((0..24).map(|number| format!("db{number}")));
    cluster.decline_handoffs(true);
    let back_up = async {
        join_all(disks.iter().map(|disk| cluster.record(disk))).await;
        let backup = cluster.backup().await;
        cluster.decline_handoffs(false);
        backup
    };
    let create = join_all(disks.iter().map(|disk| cluster.create(disk, "ash")));
    let (_, backup) = tokio::join!(create, back_up);
    cluster.kill_controllers().await;
    cluster.agent("ash").revert(Default::default()).await;
    cluster.restore(Some(&backup)).await;
    cluster.until_settled().await;
    cluster.agents["ash"].script(|report| report.copies.clear());
    for disk in &disks {
        let record = cluster.record(disk).await;
        assert!(record.provisional.is_some(), "{record:?}");
        cluster.client.delete_disk(&record.name).await.unwrap();
        let copy = record.owner.copy;
        until(async || {
            let answer = cluster.agents["ash"].compare_and_swap(&record, Change::Release { copy });
            (!matches!(answer.await, Err(ClientError::Unknown(_)))).then_some(())
        })
        .await;
    }
}

async fn a_removed_host_that_returns_with_the_disk_gets_it_if_nobody_has_served_since(
    mut cluster: Cluster,
) {
    cluster.create("db", "ash").await;
    let backup = cluster.backup().await;
    cluster.hand_over("db", "birch").await;
    cluster.agent("birch").stop().await;
    cluster.restore(Some(&backup)).await;
    cluster.client.remove_host(&name("birch")).await.unwrap();
    cluster.until_settled().await;

    cluster.agent("birch").start();
    cluster.until_served_by("db", "birch").await;
}

/// Leaves `db` with a stale copy of epoch 1 on `ash` and a standby of epoch 2 on `beech`. Its owner
/// is gone for good. Returns the standby's copy.
async fn lose_owner_after_a_move(cluster: &mut Cluster) -> CopyId {
    cluster.create("db", "ash").await;
    cluster.hand_over("db", "birch").await;
    cluster.protect("db", Some("beech"), false).await;
    let standby = cluster.record("db").await.standby.unwrap().location.copy;
    until(async || cluster.agents["beech"].copies().remove(&standby)).await;
    cluster.agent("birch").stop().await;
    standby
}

/// Checks that nothing serves `db` until an operator chooses `standby`, which is on `beech`.
async fn assert_standby_is_kept_and_offered(cluster: &Cluster, standby: CopyId, epoch: Epoch) {
    let waiting = cluster
        .until_waiting("db", "disk force-start db --use beech")
        .await;
    let offered = waiting
        .candidates
        .iter()
        .map(|copy| (copy.host.as_str(), copy.epoch));
    assert_eq!(Vec::from_iter(offered), [("beech", epoch)]);
    assert!(!cluster.disk_until("db", |_| true).await.serving);

    cluster.force_start("db", Some("beech")).await.unwrap();
    assert!(cluster.until_served_by("db", "beech").await.epoch > epoch);
    assert_eq!(cluster.record("db").await.owner.copy, standby);
}

async fn a_standby_that_is_newer_than_a_rebuilt_record_is_kept(mut cluster: Cluster) {
    let standby = lose_owner_after_a_move(&mut cluster).await;
    cluster.agent("beech").stop().await;
    cluster.restore(None).await;
    cluster.record("db").await;
    cluster.agent("beech").start();
    assert_standby_is_kept_and_offered(&cluster, standby, Epoch(2)).await;
}

async fn a_newer_standby_is_kept_though_it_reported_before_the_record_was_rebuilt(
    mut cluster: Cluster,
) {
    let standby = lose_owner_after_a_move(&mut cluster).await;
    cluster.agent("ash").stop().await;
    cluster.restore(None).await;
    cluster.record("db").await;
    cluster.agent("ash").start();
    cluster
        .disk_until("db", |disk| disk.copies.len() == 2)
        .await;
    assert_standby_is_kept_and_offered(&cluster, standby, Epoch(2)).await;
}

async fn a_sync_standby_is_offered_when_its_owner_is_lost_with_the_registry(mut cluster: Cluster) {
    cluster.create("db", "ash").await;
    cluster.protect("db", Some("beech"), true).await;
    let standby = cluster.record("db").await.standby.unwrap().location.copy;
    until(async || cluster.agents["beech"].copies().remove(&standby)).await;
    cluster.kill_controllers().await;
    cluster.agent("ash").revert(Default::default()).await;
    cluster.restore(None).await;
    // The standby's host did not own epoch 1, and nobody is left to say who did.
    let rebuilt = cluster.disk_until("db", |_| true).await;
    assert_eq!(rebuilt.epoch, Epoch::UNINITIALIZED, "{rebuilt:?}");
    assert_standby_is_kept_and_offered(&cluster, standby, Epoch(1)).await;
}

async fn a_forgotten_standby_is_recovered_from_after_its_owner_is_waived(mut cluster: Cluster) {
    cluster.create("db", "ash").await;
    let backup = cluster.backup().await;
    cluster.protect("db", Some("birch"), false).await;
    cluster.agent("ash").stop().await;
    cluster.restore(Some(&backup)).await;
    cluster.until_waiting("db", "host waive ash").await;
    cluster.waive("ash").await;
    cluster.until_settled().await;
    (cluster.disk_until("db", |disk| disk.waiting.is_none())).await;

    let request = RecoverDisk {
        new_name: name("new"),
        from: None,
    };
    let new = cluster.client.recover_disk(&name("db"), &request).await;
    assert_eq!(new.unwrap().owner.as_str(), "birch");
    let alert = until(async || cluster.alert(AlertKind::HostDown).await).await;
    assert!(alert.message.contains("disk recover"), "{alert:?}");
}

/// Starts a move of `db` to `birch`, and waits until it is ready.
async fn start_held_move(cluster: &Cluster) -> MoveId {
    let held = StartMove {
        hold: true,
        ..move_to("db", "birch")
    };
    let id = cluster.client.start_move(&held).await.unwrap().id;
    cluster.move_until(id, MoveState::Ready).await;
    id
}

/// Waits until the move is forgotten, and checks that it is shown with no ending until then.
async fn until_forgotten(cluster: &Cluster, id: MoveId) {
    until(async || match cluster.client.show_move(id).await {
        Ok(job) if job.state.is_final() => panic!("the move was given an ending: {job:?}"),
        answer => answer.err().filter(ClientError::is_not_found),
    })
    .await;
}

async fn a_move_whose_abort_no_host_has_heard_of_is_forgotten(mut cluster: Cluster) {
    cluster.create("db", "ash").await;
    let id = start_held_move(&cluster).await;
    let backup = cluster.backup().await;
    for host in ["ash", "birch"] {
        cluster.agent(host).stop().await;
    }
    cluster.client.abort_move(id).await.unwrap();

    cluster.restore(Some(&backup)).await;
    for host in ["ash", "birch"] {
        cluster.agent(host).start();
    }
    cluster.until_settled().await;
    assert_eq!(cluster.record("db").await.moving, None);
    until_forgotten(&cluster, id).await;
}

async fn a_move_that_is_under_way_at_a_cold_start_carries_on(mut cluster: Cluster) {
    cluster.create("db", "ash").await;
    let id = start_held_move(&cluster).await;

    cluster.kill_controllers().await;
    cluster.agent("birch").revert(Default::default()).await;
    cluster.start_cold().await;
    cluster.until_settled().await;
    cluster.client.complete_move(id).await.unwrap();
    cluster.move_until(id, MoveState::Completed).await;
}

async fn a_move_that_was_aborted_after_the_backup_is_forgotten(mut cluster: Cluster) {
    cluster.create("db", "ash").await;
    let id = start_held_move(&cluster).await;
    let destination = cluster.record("db").await.moving.unwrap().to.copy;
    let backup = cluster.backup().await;
    cluster.client.abort_move(id).await.unwrap();
    cluster.until_stale("birch", destination).await;

    cluster.restore(Some(&backup)).await;
    until_forgotten(&cluster, id).await;
    let record = cluster.record("db").await;
    assert_eq!((record.owner.host.as_str(), &record.moving), ("ash", &None));
    assert_eq!(record.role(destination), Some(Role::Retired));
}

async fn a_move_that_was_completed_after_the_backup_is_forgotten_and_never_aborted(
    mut cluster: Cluster,
) {
    cluster.create("db", "ash").await;
    let id = start_held_move(&cluster).await;
    let backup = cluster.backup().await;
    cluster.client.complete_move(id).await.unwrap();
    cluster.move_until(id, MoveState::Completed).await;
    cluster.until_served_by("db", "birch").await;
    // The disk goes on, so that no copy is left which won it through the first move.
    cluster.hand_over("db", "beech").await;

    cluster.restore(Some(&backup)).await;
    until_forgotten(&cluster, id).await;
    assert_eq!(cluster.until_served_by("db", "beech").await.moving, None);
}

async fn an_evacuation_completes_though_its_move_is_forgotten(mut cluster: Cluster) {
    cluster.create("db", "ash").await;
    let source = cluster.record("db").await.owner.copy;
    cluster.decline_handoffs(true);
    let order = StartEvacuation {
        hosts: vec![name("ash")],
        ..Default::default()
    };
    let evacuation = cluster.client.evacuate(&order).await.unwrap();
    let job = &evacuation.moves[0];
    let backup = cluster.backup().await;
    cluster.decline_handoffs(false);
    cluster.until_served_by("db", job.to.as_str()).await;
    cluster.until_stale("ash", source).await;

    cluster.restore(Some(&backup)).await;
    until_forgotten(&cluster, job.id).await;
    let ended = until(async || {
        let shown = cluster.client.evacuation(&evacuation.id).await.ok();
        shown.filter(|shown| shown.state.is_final())
    })
    .await;
    assert_eq!(
        (ended.state, ended.moves),
        (EvacuationState::Completed, vec![])
    );
    cluster.until_served_by("db", job.to.as_str()).await;
}

async fn a_registry_or_a_backup_of_the_old_format_is_refused_and_left_alone(mut cluster: Cluster) {
    let mut backup = cluster.backup().await;
    cluster.kill_controllers().await;
    let old = r#"{"number": 1, "identity": "an earlier run"}"#;
    let downgrade = Transaction::new().put("generation/current", old);
    let _ = cluster.registry.commit(downgrade).await.unwrap();

    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let config = config(listener.local_addr().unwrap(), &[]);
    let (registry, security) = (cluster.registry.clone(), cluster.security.clone());
    let run =
        tidewater_controller::run_on(listener, registry, config, security, std::future::pending());
    let refusal = run.await.unwrap_err().to_string();
    assert!(refusal.contains("the registry has format 0"), "{refusal}");
    let stored = cluster.registry.get("generation/current").await.unwrap();
    assert_eq!(stored.unwrap().value, old.as_bytes());

    backup["format"] = 1.into();
    let store = cluster.directory.path().join("restored");
    let json = serde_json::to_vec(&backup).unwrap();
    let restored =
        tidewater_controller::restore(store.to_str().unwrap(), &cluster.security, &json).await;
    let refusal = restored.unwrap_err().to_string();
    assert!(refusal.contains("its format is 1"), "{refusal}");
    assert!(!store.exists());
}

async fn a_name_stays_with_the_newer_disk_when_a_deleted_one_comes_back(mut cluster: Cluster) {
    cluster.create("db", "ash").await;
    let (backup, saved_state) = (cluster.backup().await, cluster.agents["ash"].copies());
    cluster.client.delete_disk(&name("db")).await.unwrap();
    until(async || cluster.agents["ash"].copies().is_empty().then_some(())).await;
    let newer = cluster.create("db", "birch").await;

    cluster.kill_controllers().await;
    cluster.agent("ash").revert(saved_state).await;
    cluster.restore(Some(&backup)).await;
    let served = cluster.disk_until("db", |disk| disk.serving).await;
    assert_eq!(served.id, newer.id);
}

async fn a_rebuilt_record_shows_the_last_owner_that_is_known(mut cluster: Cluster) {
    cluster.create("db", "ash").await;
    cluster.hand_over("db", "birch").await;
    cluster.hand_over("db", "beech").await;
    cluster.agent("beech").stop().await;
    cluster.restore(None).await;
    let shown = cluster.disk_until("db", |disk| disk.epoch > Epoch(1)).await;
    assert_eq!((shown.owner.as_str(), shown.epoch), ("birch", Epoch(2)));
}

async fn a_restored_record_learns_that_its_owner_uses_an_imported_file(mut cluster: Cluster) {
    cluster.create("db", "ash").await;
    let backup = cluster.backup().await;
    cluster.hand_over("db", "birch").await;
    let owner = cluster.record("db").await.owner.copy;
    let import = |copy: &mut agent::CopyReport| copy.imported_path = Some("/db.raw".into());
    cluster.agents["birch"].edit(owner, import).await;
    cluster.restore(Some(&backup)).await;
    let record = cluster.record("db").await;
    assert_eq!(record.imported_path(owner), Some(&"/db.raw".into()));
}
