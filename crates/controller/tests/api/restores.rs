//! Tests of a registry that is restored from a backup, rolled back or lost.

use tidewater_api::*;
use tidewater_ownership::{CopyId, DiskRecord, Epoch, Origin, Position, Role, Sequence};
use tidewater_registry::Transaction;

use crate::agent::claim;
use crate::cluster::{Cluster, assert_refused, move_to, name, until};

on_both_registries! {
    a_former_owner_wins_nothing_from_a_restored_registry,
    a_restored_listing_in_sync_allows_no_promotion,
    a_registry_that_is_lost_for_good_is_rebuilt_from_the_hosts,
    a_stale_copy_rejoins_a_record_that_was_rebuilt_without_it,
    a_rollback_that_keeps_the_stores_identity_is_noticed,
    the_next_leader_knows_where_a_silent_hosts_copy_was_seen,
    a_destination_that_may_have_won_is_kept_until_a_host_that_knows_reports,
    a_destination_that_only_asked_is_not_given_the_disk,
    a_standby_that_has_owned_the_disk_since_starts_over,
    a_move_that_was_aborted_after_the_backup_is_aborted_again,
    a_promotion_that_is_committed_anew_does_not_revive_its_first_successor,
    no_guest_is_told_of_a_loss_while_its_disks_owner_has_yet_to_report,
    a_disk_that_is_uninitialized_in_the_backup_is_not_made_again,
    a_move_that_is_under_way_at_the_backup_carries_on_with_a_new_copy,
    a_removed_host_that_returns_with_the_disk_gets_it_if_nobody_has_served_since,
    a_second_winner_of_an_epoch_is_kept_though_nobody_tells_of_the_rollback,
    an_owner_that_no_record_knows_raises_an_alert,
    a_standby_that_is_newer_than_a_rebuilt_record_is_kept,
    a_newer_standby_is_kept_though_it_reported_before_the_record_was_rebuilt,
}

async fn thawed(cluster: &Cluster, former_generation: u64) {
    let is_thawed =
        |status: &Status| status.generation > former_generation && status.awaited_hosts.is_empty();
    until(async || cluster.client.status().await.ok().filter(is_thawed)).await;
}

async fn awaits_only(cluster: &Cluster, host: &str) {
    until(async || {
        cluster
            .client
            .status()
            .await
            .ok()
            .filter(|status| status.awaited_hosts == [name(host)])
    })
    .await;
}

async fn a_former_owner_wins_nothing_from_a_restored_registry(mut cluster: Cluster) {
    cluster.create("db", "ash").await;
    cluster.create("reused", "aspen").await;
    let old = cluster.record("db").await;
    let generation = cluster.client.status().await.unwrap().generation;
    let backup = cluster.client.backup_registry().await.unwrap();
    cluster.relocate("db", "birch").await;
    cluster.client.delete_disk(&name("reused")).await.unwrap();
    let reused = cluster.create("reused", "beech").await;

    cluster.agent("birch").stop().await;
    cluster.restore(Some(&backup)).await;
    awaits_only(&cluster, "birch").await;
    assert!(cluster.alert(AlertKind::RegistryFrozen).await.is_some());
    let frozen = cluster.agents["ash"]
        .compare_and_swap(&old, claim(&old), &["birch"])
        .await;
    assert!(matches!(frozen, Err(ClientError::Unknown(_))), "{frozen:?}");

    cluster.agent("birch").start();
    thawed(&cluster, generation).await;
    let answer = until(async || {
        cluster.agents["ash"]
            .compare_and_swap(&old, claim(&old), &["birch"])
            .await
            .ok()
    })
    .await;
    let record = answer.located.record;
    assert_eq!(
        (answer.won, record.owner.host.as_str(), record.epoch),
        (false, "birch", Epoch(2))
    );
    assert_eq!(cluster.record("reused").await.id, reused.id);
}

async fn a_restored_listing_in_sync_allows_no_promotion(mut cluster: Cluster) {
    cluster.create("db", "ash").await;
    cluster.protect("db", Some("birch"), true).await;
    let backup = cluster.client.backup_registry().await.unwrap();
    cluster.agent("ash").stop().await;
    cluster.restore(Some(&backup)).await;
    awaits_only(&cluster, "ash").await;
    assert_refused(cluster.client.promote_standby(&name("db")).await, "frozen");
    assert_refused(cluster.client.delete_disk(&name("db")).await, "frozen");

    cluster.client.remove_host(&name("ash")).await.unwrap();
    assert_refused(
        cluster.client.promote_standby(&name("db")).await,
        "not in sync",
    );
    cluster.client.delete_disk(&name("db")).await.unwrap();
}

async fn a_registry_that_is_lost_for_good_is_rebuilt_from_the_hosts(mut cluster: Cluster) {
    let disk = cluster.create("db", "ash").await;
    cluster.relocate("db", "birch").await;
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
    cluster.relocate("db", "birch").await;
    let is_stale = |copy: &agent::CopyReport| copy.state == agent::CopyState::Stale;
    until(async || {
        cluster.agents["ash"]
            .state
            .lock()
            .copies
            .values()
            .any(is_stale)
            .then_some(())
    })
    .await;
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

async fn a_rollback_that_keeps_the_stores_identity_is_noticed(cluster: Cluster) {
    cluster.create("db", "ash").await;
    let generation = cluster.client.status().await.unwrap().generation;
    let id = cluster
        .client
        .start_move(&StartMove {
            hold: true,
            ..move_to("db", "birch")
        })
        .await
        .unwrap()
        .id;
    let old = cluster.record("db").await;
    cluster.client.complete_move(id).await.unwrap();
    cluster
        .disk_until("db", |disk| disk.epoch == Epoch(2) && disk.serving)
        .await;

    let rollback = Transaction::new().put("head", "").put(
        format!("disk/{}", old.id),
        serde_json::to_vec(&old).unwrap(),
    );
    let _ = cluster.registry.commit(rollback).await.unwrap();
    thawed(&cluster, generation).await;
    assert_eq!(cluster.record("db").await.owner.host.as_str(), "birch");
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
    assert_eq!(until(witnessed).await, seen);
}

async fn generation_and_backup(cluster: &Cluster) -> (u64, serde_json::Value) {
    let generation = cluster.client.status().await.unwrap().generation;
    (generation, cluster.client.backup_registry().await.unwrap())
}

async fn until_stale(cluster: &Cluster, host: &str, copy: CopyId) {
    let state = || Some(cluster.agents[host].state.lock().copies.get(&copy)?.state);
    until(async || state().filter(|state| *state == agent::CopyState::Stale)).await;
}

/// Moves `db` from `ash` to `birch`. `birch` is left stopped, as if it had never received the
/// result of its compare-and-swap.
async fn hand_over_unheard(cluster: &mut Cluster) -> DiskRecord {
    let source = cluster.record("db").await.owner.copy;
    cluster.relocate("db", "birch").await;
    until_stale(cluster, "ash", source).await;
    let record = cluster.record("db").await;
    cluster.agent("birch").stop().await;
    let mut birch = cluster.agents["birch"].state.lock();
    birch.orders.records.clear();
    let copy = birch.copies.get_mut(&record.owner.copy).unwrap();
    copy.epochs.won = Epoch::UNINITIALIZED;
    copy.epochs.asked = record.epoch;
    copy.state = agent::CopyState::Closed;
    record
}

async fn a_destination_that_may_have_won_is_kept_until_a_host_that_knows_reports(
    mut cluster: Cluster,
) {
    cluster.create("db", "ash").await;
    let (_, backup) = generation_and_backup(&cluster).await;
    let lost = hand_over_unheard(&mut cluster).await;
    let owner_epoch = lost.owner_epoch();
    cluster.agents["ash"].script(move |report| report.copies[0].last_heard = Some(owner_epoch));

    cluster.agent("ash").stop().await;
    cluster.restore(Some(&backup)).await;
    cluster.agent("birch").start();
    let is_ash_missed = |alert: &Alert| alert.message.contains("2 hosts, such as ash");
    until(async || cluster.alert(AlertKind::HostDown).await).await;
    until(async || {
        cluster
            .alert(AlertKind::RegistryFrozen)
            .await
            .filter(is_ash_missed)
    })
    .await;

    cluster.agent("ash").start();
    cluster.disk_until("db", |disk| disk.serving).await;
    let record = cluster.record("db").await;
    assert_eq!(
        (record.owner, record.no_loss_since),
        (lost.owner, lost.no_loss_since)
    );
}

async fn a_destination_that_only_asked_is_not_given_the_disk(mut cluster: Cluster) {
    cluster.create("db", "ash").await;
    let (generation, backup) = generation_and_backup(&cluster).await;
    let lost = hand_over_unheard(&mut cluster).await;
    cluster.restore(Some(&backup)).await;
    cluster.agent("birch").start();
    thawed(&cluster, generation).await;
    let record = cluster.record("db").await;
    assert_eq!(
        (record.epoch, record.role(lost.owner.copy)),
        (Epoch(1), Some(Role::Retired))
    );
}

async fn a_standby_that_has_owned_the_disk_since_starts_over(mut cluster: Cluster) {
    cluster.create("db", "ash").await;
    cluster.protect("db", Some("birch"), false).await;
    let (generation, backup) = generation_and_backup(&cluster).await;
    cluster.client.promote_standby(&name("db")).await.unwrap();
    let promoted = cluster.record("db").await.owner;
    cluster.disk_until("db", |disk| disk.serving).await;
    // It is not told that the disk has gone on, so only its epoch gives it away.
    cluster.agent("birch").stop().await;
    cluster.relocate("db", "beech").await;

    cluster.restore(Some(&backup)).await;
    awaits_only(&cluster, "birch").await;
    cluster.agent("birch").start();
    thawed(&cluster, generation).await;
    let record = cluster.record("db").await;
    assert_eq!(record.role(promoted.copy), Some(Role::Retired));
    assert_eq!(record.standby.unwrap().location.host, promoted.host);
}

async fn a_move_that_was_aborted_after_the_backup_is_aborted_again(mut cluster: Cluster) {
    cluster.create("db", "ash").await;
    let held = StartMove {
        hold: true,
        ..move_to("db", "birch")
    };
    let id = cluster.client.start_move(&held).await.unwrap().id;
    let destination = cluster.record("db").await.moving.unwrap().to.copy;
    let (generation, backup) = generation_and_backup(&cluster).await;
    cluster.client.abort_move(id).await.unwrap();
    until_stale(&cluster, "birch", destination).await;

    // An owner that has restarted can't say which moves it had.
    cluster.agents["ash"].script(|report| report.copies[0].state = agent::CopyState::Closed);
    cluster.restore(Some(&backup)).await;
    thawed(&cluster, generation).await;
    assert_eq!(
        cluster.client.show_move(id).await.unwrap().state,
        MoveState::Aborted
    );
}

async fn a_promotion_that_is_committed_anew_does_not_revive_its_first_successor(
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
    let first = cluster.record("db").await.moving.unwrap().successor;
    let (_, backup) = generation_and_backup(&cluster).await;
    cluster.decline_handoffs(false);
    cluster.move_until(id, MoveState::Completed).await;
    until(async || {
        cluster.agents["ash"]
            .state
            .lock()
            .copies
            .get(&first)
            .map(drop)
    })
    .await;

    cluster.agent("birch").stop().await;
    cluster.restore(Some(&backup)).await;
    awaits_only(&cluster, "birch").await;
    let record = cluster.record("db").await;
    assert_eq!(record.role(first), Some(Role::Retired));
    assert_ne!(record.moving.unwrap().successor, first);
}

async fn no_guest_is_told_of_a_loss_while_its_disks_owner_has_yet_to_report(mut cluster: Cluster) {
    cluster.create("db", "ash").await;
    let (_, backup) = generation_and_backup(&cluster).await;
    cluster.relocate("db", "birch").await;
    let between = cluster.record("db").await;
    cluster.relocate("db", "beech").await;
    until_stale(&cluster, "birch", between.owner.copy).await;
    cluster.create("later", "beech").await;

    cluster.agent("beech").stop().await;
    cluster.restore(Some(&backup)).await;
    awaits_only(&cluster, "beech").await;
    let record = cluster.record("db").await;
    assert_eq!(
        (record.owner_epoch(), record.write_session()),
        (between.owner_epoch(), between.write_session())
    );
    let later = cluster.agents["ash"].client.locate(&name("later")).await;
    assert!(matches!(later, Err(ClientError::Unknown(_))), "{later:?}");
}

async fn a_disk_that_is_uninitialized_in_the_backup_is_not_made_again(mut cluster: Cluster) {
    cluster.decline_handoffs(true);
    let back_up = async {
        let uninitialized = cluster.record("db").await;
        let (_, backup) = generation_and_backup(&cluster).await;
        cluster.decline_handoffs(false);
        (uninitialized, backup)
    };
    let (_, (uninitialized, backup)) = tokio::join!(cluster.create("db", "ash"), back_up);
    cluster.relocate("db", "birch").await;
    let owner = cluster.record("db").await.owner;

    // Its first copy has been discarded since.
    cluster.agent("birch").stop().await;
    cluster.agent("ash").stop().await;
    cluster.agents["ash"].state.lock().copies.clear();
    cluster.restore(Some(&backup)).await;
    cluster.agent("ash").start();
    awaits_only(&cluster, "birch").await;
    let answer = until(async || {
        cluster.agents["ash"]
            .compare_and_swap(&uninitialized, claim(&uninitialized), &[])
            .await
            .ok()
    })
    .await;
    let record = answer.located.record;
    assert_eq!(
        (answer.won, record.role(uninitialized.owner.copy)),
        (false, Some(Role::Retired))
    );
    assert!(
        record.epoch > Epoch::UNINITIALIZED,
        "an agent makes an unborn disk's copy"
    );

    cluster.agent("birch").start();
    cluster
        .disk_until("db", |disk| disk.owner == owner.host && disk.serving)
        .await;
    assert_eq!(cluster.record("db").await.owner, owner);
}

async fn a_move_that_is_under_way_at_the_backup_carries_on_with_a_new_copy(mut cluster: Cluster) {
    cluster.create("db", "ash").await;
    let held = StartMove {
        hold: true,
        ..move_to("db", "birch")
    };
    let id = cluster.client.start_move(&held).await.unwrap().id;
    cluster.move_until(id, MoveState::Ready).await;
    let first = cluster.record("db").await.moving.unwrap().to;
    let (generation, backup) = generation_and_backup(&cluster).await;

    cluster.agent("birch").stop().await;
    cluster.agents["birch"].state.lock().copies.clear();
    cluster.restore(Some(&backup)).await;
    cluster.agent("birch").start();
    thawed(&cluster, generation).await;
    assert_ne!(cluster.record("db").await.moving.unwrap().to, first);
    cluster.client.complete_move(id).await.unwrap();
    cluster.move_until(id, MoveState::Completed).await;
}

async fn a_removed_host_that_returns_with_the_disk_gets_it_if_nobody_has_served_since(
    mut cluster: Cluster,
) {
    cluster.create("db", "ash").await;
    let source = cluster.record("db").await.owner.copy;
    let (_, backup) = generation_and_backup(&cluster).await;
    cluster.relocate("db", "birch").await;
    until_stale(&cluster, "ash", source).await;
    cluster.agent("birch").stop().await;
    cluster.restore(Some(&backup)).await;
    cluster.client.remove_host(&name("birch")).await.unwrap();

    cluster.agent("birch").start();
    cluster
        .disk_until("db", |disk| disk.owner.as_str() == "birch" && disk.serving)
        .await;
}

async fn a_second_winner_of_an_epoch_is_kept_though_nobody_tells_of_the_rollback(cluster: Cluster) {
    cluster.create("db", "ash").await;
    cluster.protect("db", Some("birch"), false).await;
    let record = cluster.record("db").await;
    let standby = record.standby.as_ref().unwrap().location.copy;
    assert!(
        cluster.agents["ash"]
            .compare_and_swap(&record, claim(&record), &[])
            .await
            .unwrap()
            .won
    );
    let won = record.epoch.next();
    cluster.agents["ash"]
        .state
        .lock()
        .copies
        .get_mut(&record.owner.copy)
        .unwrap()
        .epochs
        .won = won;

    // The standby won the same epoch, before the store was rolled back.
    until(async || {
        let mut birch = cluster.agents["birch"].state.lock();
        birch
            .copies
            .get_mut(&standby)
            .map(|copy| copy.epochs.won = won)
    })
    .await;
    until(async || cluster.alert(AlertKind::CopyKept).await).await;
    assert!(cluster.record("db").await.keep_reason(standby).is_some());
}

async fn an_owner_that_no_record_knows_raises_an_alert(cluster: Cluster) {
    cluster.create("db", "ash").await;
    let record = cluster.record("db").await;
    let mut stranger = cluster.agents["ash"].state.lock().copies[&record.owner.copy].clone();
    stranger.copy = CopyId(1);
    cluster.agents["birch"]
        .state
        .lock()
        .copies
        .insert(stranger.copy, stranger);
    until(async || cluster.alert(AlertKind::CopyUnknown).await).await;
    assert_eq!(cluster.record("db").await, record);

    cluster.client.new_generation().await.unwrap();
    until(async || cluster.alert(AlertKind::CopyKept).await).await;
}

/// Leaves `db` with a stale copy of epoch 1 on `ash` and a standby of epoch 2 on `beech`. Its owner
/// is gone for good. Returns the standby's copy.
async fn lose_owner_after_a_move(cluster: &mut Cluster) -> CopyId {
    cluster.create("db", "ash").await;
    let source = cluster.record("db").await.owner.copy;
    cluster.relocate("db", "birch").await;
    until_stale(cluster, "ash", source).await;
    cluster.protect("db", Some("beech"), false).await;
    let standby = cluster.record("db").await.standby.unwrap().location.copy;
    until(async || {
        let mut beech = cluster.agents["beech"].state.lock();
        beech
            .copies
            .get_mut(&standby)
            .map(|copy| copy.durable.epoch = Epoch(2))
    })
    .await;
    cluster.agent("birch").stop().await;
    // A real agent reports an error for a stale copy that the record names as the owner.
    cluster.agents["ash"].script(|report| report.copies[0].error = Some("stale".to_owned()));
    standby
}

async fn assert_standby_is_kept_and_offered(cluster: &Cluster, standby: CopyId) {
    let stale = until(async || cluster.alert(AlertKind::CopyStale).await).await;
    assert!(stale.message.contains("--from beech"), "{}", stale.message);
    let kept = until(async || cluster.alert(AlertKind::CopyKept).await).await;
    assert_eq!(kept.host, Some(name("beech")));

    let disk = cluster.disk_until("db", |_| true).await;
    let listed = disk.copies.iter().find(|copy| copy.host == name("beech"));
    assert_eq!(listed.map(|copy| copy.epoch), Some(Epoch(2)));

    let request = RecoverDisk {
        new_name: name("db-2"),
        from: Some(name("beech")),
    };
    cluster
        .client
        .recover_disk(&name("db"), &request)
        .await
        .unwrap();
    assert_eq!(
        cluster.record("db-2").await.origin,
        Origin::Recovery { from: standby }
    );
}

async fn a_standby_that_is_newer_than_a_rebuilt_record_is_kept(mut cluster: Cluster) {
    let standby = lose_owner_after_a_move(&mut cluster).await;
    cluster.agent("beech").stop().await;
    cluster.restore(None).await;
    cluster.record("db").await;
    cluster.agent("beech").start();
    cluster
        .disk_until("db", |disk| disk.copies.len() == 2)
        .await;
    assert_standby_is_kept_and_offered(&cluster, standby).await;
}

async fn a_newer_standby_is_kept_though_it_reported_before_the_record_was_rebuilt(
    mut cluster: Cluster,
) {
    let standby = lose_owner_after_a_move(&mut cluster).await;
    let generation = cluster.client.status().await.unwrap().generation;
    cluster.agent("ash").stop().await;
    cluster.restore(None).await;
    until(async || {
        cluster
            .client
            .hosts(&HostFilter::default())
            .await
            .ok()?
            .into_iter()
            .find(|host| host.name == name("beech"))
    })
    .await;
    thawed(&cluster, generation).await;
    cluster.agent("ash").start();
    cluster
        .disk_until("db", |disk| disk.copies.len() == 2)
        .await;
    assert_standby_is_kept_and_offered(&cluster, standby).await;
}
