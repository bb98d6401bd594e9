use tidewater_api::*;
use tidewater_ownership::{CopyId, Epoch, Position};
use tidewater_registry::Transaction;

use crate::agent::claim;
use crate::cluster::{Cluster, assert_refused, name, until};

on_both_registries! {
    a_former_owner_wins_nothing_from_a_restored_registry,
    a_restored_listing_in_sync_allows_no_promotion,
    a_registry_that_is_lost_for_good_is_rebuilt_from_the_hosts,
    a_stale_copy_rejoins_a_record_that_was_rebuilt_without_it,
    a_rollback_that_keeps_the_stores_identity_is_noticed,
    a_stranger_gets_the_disk_of_a_closed_owner_only_on_an_operators_word,
    the_next_leader_knows_where_a_silent_hosts_copy_was_seen,
}

async fn thawed(cluster: &Cluster, former_generation: u64) {
    let is_thawed = |it: &Status| it.generation > former_generation && it.awaited_hosts.is_empty();
    until(async || cluster.client.status().await.ok().filter(is_thawed)).await;
}

async fn awaits_only(cluster: &Cluster, host: &str) {
    until(async || {
        cluster.client.status().await.ok().filter(|it| it.awaited_hosts == [name(host)])
    })
    .await;
}

async fn a_former_owner_wins_nothing_from_a_restored_registry(mut cluster: Cluster) {
    cluster.create("db", "ash").await;
    cluster.create("reused", "aspen").await;
    let (old, generation) =
        (cluster.record("db").await, cluster.client.status().await.unwrap().generation);
    let backup = cluster.client.backup_registry().await.unwrap();
    cluster.relocate("db", "birch").await;
    cluster.client.delete_disk(&name("reused")).await.unwrap();
    let reused = cluster.create("reused", "beech").await;

    cluster.agent("birch").stop().await;
    cluster.restore(Some(&backup)).await;
    awaits_only(&cluster, "birch").await;
    assert!(cluster.alert(AlertKind::RegistryFrozen).await.is_some());
    let frozen = cluster.agents["ash"].swap(&old, claim(&old), &["birch"]).await;
    assert!(matches!(frozen, Err(ClientError::Unknown(_))), "{frozen:?}");

    cluster.agent("birch").start();
    thawed(&cluster, generation).await;
    let answer =
        until(async || cluster.agents["ash"].swap(&old, claim(&old), &["birch"]).await.ok()).await;
    let record = answer.located.record;
    assert_eq!((answer.won, record.owner.host.as_str(), record.epoch), (false, "birch", Epoch(2)));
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

    assert_refused(cluster.client.remove_host(&name("ash")).await, "still owns");
    assert_refused(cluster.client.promote_standby(&name("db")).await, "not in sync");
    cluster.client.delete_disk(&name("db")).await.unwrap();
    cluster.client.remove_host(&name("ash")).await.unwrap();
}

async fn a_registry_that_is_lost_for_good_is_rebuilt_from_the_hosts(mut cluster: Cluster) {
    let disk = cluster.create("db", "ash").await;
    cluster.relocate("db", "birch").await;
    cluster.restore(None).await;
    let rebuilt = cluster.disk_until("db", |it| it.serving && it.copies.len() == 2).await;
    assert_eq!((rebuilt.id, rebuilt.owner.as_str(), rebuilt.epoch), (disk.id, "birch", Epoch(2)));
}

async fn a_stale_copy_rejoins_a_record_that_was_rebuilt_without_it(mut cluster: Cluster) {
    cluster.create("db", "ash").await;
    cluster.relocate("db", "birch").await;
    let is_stale = |copy: &agent::CopyReport| copy.state == agent::CopyState::Stale;
    until(async || cluster.agents["ash"].state.lock().copies.values().any(is_stale).then_some(()))
        .await;
    cluster.agent("ash").stop().await;
    cluster.restore(None).await;
    cluster.disk_until("db", |it| it.serving).await;
    cluster.agent("ash").start();
    assert_eq!(cluster.disk_until("db", |it| it.copies.len() == 2).await.owner.as_str(), "birch");
}

async fn a_rollback_that_keeps_the_stores_identity_is_noticed(cluster: Cluster) {
    cluster.create("db", "ash").await;
    let generation = cluster.client.status().await.unwrap().generation;
    let id = cluster
        .client
        .start_move(&StartMove { hold: true, ..crate::cluster::move_to("db", "birch") })
        .await
        .unwrap()
        .id;
    let old = cluster.record("db").await;
    cluster.client.complete_move(id).await.unwrap();
    cluster.disk_until("db", |disk| disk.epoch == Epoch(2) && disk.serving).await;

    let rollback = Transaction::new()
        .put("head", "")
        .put(format!("disk/{}", old.id), serde_json::to_vec(&old).unwrap());
    let _ = cluster.registry.commit(rollback).await.unwrap();
    thawed(&cluster, generation).await;
    assert_eq!(cluster.record("db").await.owner.host.as_str(), "birch");
}

async fn a_stranger_gets_the_disk_of_a_closed_owner_only_on_an_operators_word(cluster: Cluster) {
    cluster.create("db", "ash").await;
    let (record, status) = (cluster.record("db").await, cluster.client.status().await.unwrap());
    cluster.agents["ash"].script(|report| report.copies[0].state = agent::CopyState::Closed);
    let mut claimed = cluster.agents["ash"].state.lock().copies[&record.owner.copy].clone();
    (claimed.copy, claimed.memory.won) = (CopyId(1), Epoch(9));
    let seen = agent::RegistryMark { generation: status.generation, revision: u64::MAX };
    cluster.agents["birch"].script(move |report| {
        (report.seen, report.copies) = (seen, vec![claimed.clone()]);
    });

    let is_dispute = |alert: &Alert| alert.message.contains("birch claims db");
    until(async || cluster.alert(AlertKind::RegistryFrozen).await.filter(is_dispute)).await;
    let waiting = [name("ash"), name("birch")];
    until(async || cluster.client.status().await.ok().filter(|it| it.awaited_hosts == waiting))
        .await;
    assert_eq!(cluster.record("db").await, record);

    cluster.client.new_generation().await.unwrap();
    cluster.disk_until("db", |disk| disk.owner.as_str() == "birch").await;
}

async fn the_next_leader_knows_where_a_silent_hosts_copy_was_seen(mut cluster: Cluster) {
    cluster.create("db", "ash").await;
    let copy = cluster.record("db").await.owner.copy;
    let seen = Position { epoch: Epoch(1), sequence: 7_654_321 };
    cluster.agents["ash"].script(move |report| report.copies[0].durable = seen);
    let client = cluster.agents["ash"].client.clone();
    let witnessed = async || client.orders(&name("ash"), None).await.ok()?.witnessed.remove(&copy);
    until(async || witnessed().await.filter(|at| *at == seen)).await;

    cluster.agent("ash").stop().await;
    let is_stored = |backup: &serde_json::Value| backup.to_string().contains("7654321");
    until(async || cluster.client.backup_registry().await.ok().filter(is_stored)).await;
    cluster.kill_controllers().await;
    cluster.start_controllers().await;
    assert_eq!(until(witnessed).await, seen);
}
