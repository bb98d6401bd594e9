use tidewater_api::*;
use tidewater_ownership::Epoch;
use tidewater_registry::Transaction;

use crate::agent::claim;
use crate::cluster::{Cluster, assert_refused, name, until};

on_both_registries! {
    a_former_owner_wins_nothing_from_a_restored_registry,
    a_restored_listing_in_sync_allows_no_promotion,
    a_registry_that_is_lost_for_good_is_rebuilt_from_the_hosts,
    a_rollback_that_keeps_the_stores_identity_is_noticed,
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
