//! Tests of what the hosts can and cannot tell a registry that has gone back.

use tidewater_api::agent::{CopyReport, LATEST_ARRIVALS};
use tidewater_api::*;
use tidewater_ownership::{CopyId, DiskId, Sequence};

use crate::agent::Agent;
use crate::cluster::{Cluster, assert_refused, name, proof, until};

/// The rules do not depend on the kind of registry, and each test waits out some of the leader's limits.
macro_rules! on_the_embedded_registry {
    ($($test:ident,)+) => {
        mod embedded {$(
            #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
            async fn $test() {
                use crate::cluster::{Cluster, Kind, patiently};
                patiently(async { super::$test(Cluster::start(Kind::Embedded).await).await }).await;
            }
        )+}
    };
}

on_the_embedded_registry! {
    a_deleted_disk_that_comes_back_waits_for_an_operator_once,
    a_host_cannot_invent_a_deletion,
    a_host_that_gets_no_receipts_is_named_and_can_be_waived,
    a_host_is_waited_for_however_many_have_joined_after_it,
    the_alert_offers_a_forgotten_standby_and_not_a_strangers_copy,
    a_forgotten_disk_does_not_take_the_name_of_one_that_was_created_since,
    a_name_that_two_live_disks_claim_opens_neither_until_an_operator_chooses,
    a_disk_that_is_gone_gives_up_its_name_without_an_operator,
}

/// Waits until `db` either serves or waits, and returns what it waits for.
async fn outcome(cluster: &Cluster) -> Option<Waiting> {
    let is_decided = |disk: &Disk| disk.serving || disk.waiting.is_some();
    cluster.disk_until("db", is_decided).await.waiting
}

/// Reboots `ash`, and starts the registry cold.
async fn cut_power(cluster: &mut Cluster) {
    cluster.kill_controllers().await;
    cluster.agent("ash").reboot().await;
    cluster.agent("ash").start();
    cluster.start_cold().await;
}

async fn a_deleted_disk_that_comes_back_waits_for_an_operator_once(mut cluster: Cluster) {
    cluster.create("db", "ash").await;
    let (backup, saved_state) = (cluster.backup().await, cluster.agents["ash"].copies());
    cluster.protect("db", Some("birch"), false).await;
    cluster.client.delete_disk(&name("db")).await.unwrap();
    until(async || {
        cluster.agents["birch"]
            .state
            .lock()
            .deletions
            .first()
            .copied()
    })
    .await;

    cluster.kill_controllers().await;
    cluster.agent("ash").revert(saved_state).await;
    cluster.agents["ash"].state.lock().deletions.clear();
    cluster.restore(Some(&backup)).await;
    let waiting = outcome(&cluster).await.expect("the disk waits");
    assert!(waiting.reason.contains("had been deleted"), "{waiting:?}");

    cluster.force_start("db", None).await.unwrap();
    cluster.until_served_by("db", "ash").await;
    cut_power(&mut cluster).await;
    assert_eq!(outcome(&cluster).await, None);
}

async fn a_host_cannot_invent_a_deletion(mut cluster: Cluster) {
    cluster.create("db", "ash").await;
    let record = cluster.record("db").await;
    let lie = agent::Deletion {
        disk: record.id,
        generation: record.generation,
        proof: 7,
    };
    cluster.agents["birch"].state.lock().deletions.push(lie);
    cut_power(&mut cluster).await;
    assert_eq!(outcome(&cluster).await, None);
}

async fn a_host_that_gets_no_receipts_is_named_and_can_be_waived(mut cluster: Cluster) {
    cluster.create("db", "ash").await;
    cluster.agents["birch"].script(|report| report.echo = None);
    cut_power(&mut cluster).await;
    cluster.until_waiting("db", "host waive birch").await;
    cluster.waive("birch").await;
    cluster.until_served_by("db", "ash").await;

    cluster.agents["birch"].script(|_| {});
    let waiver = async || cluster.registry.get("waiver/birch").await.unwrap();
    until(async || waiver().await.is_none().then_some(())).await;
}

async fn a_host_is_waited_for_however_many_have_joined_after_it(mut cluster: Cluster) {
    cluster.create("db", "ash").await;
    let backup = cluster.backup().await;
    let mut joined = Vec::new();
    for index in 0..LATEST_ARRIVALS + 2 {
        let host = format!("oak-{index}");
        let mut agent = Agent::new(&host, "o", cluster.new_client(&cluster.security));
        agent.start();
        until(async || agent.state.lock().arrivals.first().cloned()).await;
        joined.push(agent);
    }
    let last = &joined.last().unwrap().name;
    for agent in joined.iter().chain(cluster.agents.values()) {
        until(async || (agent.state.lock().arrivals.first()?.host == *last).then_some(())).await;
    }
    joined[0].stop().await;

    cluster.kill_controllers().await;
    cluster.agent("ash").reboot().await;
    cluster.agent("ash").start();
    cluster.restore(Some(&backup)).await;
    outcome(&cluster).await.expect("the disk waits");
    cluster.until_waiting("db", "host waive oak-0").await;
}

async fn the_alert_offers_a_forgotten_standby_and_not_a_strangers_copy(mut cluster: Cluster) {
    cluster.create("db", "ash").await;
    let backup = cluster.backup().await;
    cluster.protect("db", Some("birch"), false).await;
    let standby = until(async || cluster.agents["birch"].copies().into_values().next()).await;
    let mut lie = CopyReport {
        copy: CopyId(7),
        ..standby
    };
    lie.durable.sequence = Sequence(9);
    lie.furthest = lie.durable;

    cluster.kill_controllers().await;
    cluster.agent("ash").revert(Default::default()).await;
    cluster.agents["beech"].script(move |report| report.copies.push(lie.clone()));
    cluster.restore(Some(&backup)).await;
    let waiting = outcome(&cluster).await.expect("the disk waits");
    assert_eq!(waiting.command, "tidewater disk force-start db --use birch");
    assert!(waiting.reason.contains("a copy on beech"), "{waiting:?}");
}

/// Has a restore forget the disk `db` on `ash`, which is left off, and makes another `db`. That is given the lower
/// id, as it is if the controller's clock has gone back. Returns the ids of the forgotten disk and of the new one.
async fn reuse_forgotten_name(cluster: &mut Cluster) -> (DiskId, DiskId) {
    let backup = cluster.backup().await;
    cluster.create("db", "ash").await;
    cluster.agent("ash").reboot().await;
    cluster.restore(Some(&backup)).await;
    until(async || cluster.host("birch").await.up.then_some(())).await;
    cluster.create("db", "birch").await;
    let new = cluster.record("db").await.id;

    // The forgotten disk gets a higher id, with the proof that the registry would have given it.
    let forgotten = DiskId::from_u128(new.as_u128() + (1 << 100));
    for copy in cluster.agents["ash"].state.lock().copies.values_mut() {
        copy.proof = Some(proof(
            &backup,
            &format!("{forgotten} ash {} 1 db", copy.copy),
        ));
        copy.disk = forgotten;
    }
    (forgotten, new)
}

async fn until_recorded(cluster: &Cluster, disk: DiskId) {
    let key = format!("disk/{disk}");
    until(async || cluster.registry.get(&key).await.unwrap()).await;
    cluster.until_settled().await;
}

async fn a_forgotten_disk_does_not_take_the_name_of_one_that_was_created_since(
    mut cluster: Cluster,
) {
    let (forgotten, new) = reuse_forgotten_name(&mut cluster).await;
    cluster.agent("ash").start();
    until_recorded(&cluster, forgotten).await;
    assert_eq!(cluster.record("db").await.id, new);
}

async fn a_name_that_two_live_disks_claim_opens_neither_until_an_operator_chooses(
    mut cluster: Cluster,
) {
    let (forgotten, new) = reuse_forgotten_name(&mut cluster).await;
    cluster.start_cold().await;
    cluster.agent("ash").start();
    until_recorded(&cluster, forgotten).await;
    let client = &cluster.client;
    assert_refused(client.disk(&name("db")).await, "two disks claim");
    let third = CreateDisk {
        name: name("db"),
        size_bytes: Some(512),
        host: None,
        vm: None,
        from: None,
        snapshot: None,
        provisioning: Default::default(),
    };
    assert_refused(client.create_disk(&third).await, "two disks claim");
    let [forgotten_name, new_name] = [forgotten, new].map(|id| format!("db.{}", id.simple()));
    cluster.until_served_by(&forgotten_name, "ash").await;
    cluster.until_served_by(&new_name, "birch").await;
    let commands = async || {
        let alerts = client.alerts().await.unwrap().into_iter();
        Vec::from_iter(alerts.filter_map(|alert| alert.command))
    };
    let command = |disk| format!("tidewater disk restore-name {disk}");
    assert_eq!(commands().await, [&new_name, &forgotten_name].map(command));

    client.restore_disk_name(&name(&new_name)).await.unwrap();
    assert_eq!(cluster.record("db").await.id, new);
    assert!(commands().await.is_empty());
    let late = client.restore_disk_name(&name(&forgotten_name)).await;
    assert_refused(late, "another disk is called db");
}

async fn a_disk_that_is_gone_gives_up_its_name_without_an_operator(mut cluster: Cluster) {
    cluster.create("db", "ash").await;
    let backup = cluster.backup().await;
    cluster.client.delete_disk(&name("db")).await.unwrap();
    until(async || cluster.agents["ash"].copies().is_empty().then_some(())).await;
    let newer = cluster.create("db", "birch").await;

    cluster.kill_controllers().await;
    cluster.agent("ash").revert(Default::default()).await;
    cluster.agents["ash"].state.lock().deletions.clear();
    cluster.restore(Some(&backup)).await;
    assert_eq!(cluster.until_served_by("db", "birch").await.id, newer.id);
}
