//! The cluster's version: whom it admits, when it rises, and what a controller does with entries that
//! are too new for it.

use reqwest::{Method, StatusCode};
use serde_json::{Value, json};
use tidewater_api::agent::AgentId;
use tidewater_api::pulse::Upgraded;
use tidewater_api::wire::VERSION_HEADER;
use tidewater_api::{BeginUpload, Disk, DiskFilter, FinishUpgrade};
use tidewater_registry::Transaction;
use tidewater_version::Version;
use tokio::net::TcpListener;

use crate::cluster::{Cluster, assert_refused, config, name, until};

pub(crate) const PREVIOUS: Version = Version(Version::CURRENT.0 - 1);
const GENERATION: &str = "generation/current";

on_both_registries!(
    the_version_rises_only_once_no_host_is_older_and_then_keeps_older_ones_out,
    an_upgrade_cannot_finish_while_a_controller_is_older_than_a_host,
    a_restart_and_a_restore_keep_the_clusters_version,
    new_disks_get_serial_numbers_of_their_own_during_and_after_an_upgrade,
    a_serial_number_is_restored_only_once_every_agent_tells_the_disk_from_the_deleted_one,
    a_volume_has_the_serial_number_that_openstack_gives_it,
    only_a_host_with_a_proof_makes_a_restored_registry_finish_its_upgrade_again,
    an_upgrade_is_finished_only_once_the_hosts_could_remind_a_registry_of_it,
    a_backup_from_before_the_upgrade_gives_no_name_back_to_a_deleted_disk,
    a_registry_and_a_backup_of_version_8_are_refused_and_stay_as_they_are,
    an_old_registry_is_taken_over_only_once_no_old_daemon_is_heard,
    agents_of_versions_before_12_are_refused,
    a_running_controller_stops_when_the_version_rises_past_it,
    a_controller_stops_rather_than_drop_or_misread_what_a_newer_one_stored,
    a_host_that_has_seen_a_later_upgrade_is_not_led,
    a_caller_two_versions_away_and_an_unknown_option_are_refused,
);

/// Changes a stored entry as another version of the controller might.
pub(crate) async fn edit_entry(cluster: &Cluster, key: &str, edit: impl FnOnce(&mut Value)) {
    let stored = cluster.registry.get(key).await.unwrap().unwrap();
    let mut value = serde_json::from_slice(&stored.value).unwrap();
    edit(&mut value);
    let json = serde_json::to_vec(&value).unwrap();
    let put = Transaction::new().put("head", "").put(key, json);
    let _ = cluster.registry.commit(put).await.unwrap();
}

pub(crate) async fn set_cluster_version(cluster: &Cluster, version: Version) {
    edit_entry(cluster, GENERATION, |it| it["format"] = version.0.into()).await;
}

async fn run_agent_as(cluster: &Cluster, host: &str, version: Version) {
    cluster.agents[host].script(move |report| {
        (report.protocol_version, report.agent) = (version, Some(AgentId::default()));
    });
    until(async || (cluster.host(host).await.protocol_version == version).then_some(())).await;
}

/// Starts a controller, makes `change` once it serves, and returns the error with which it stops.
async fn error_of_controller(cluster: &Cluster, change: impl Future<Output = ()>) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    let (registry, security) = (cluster.registry.clone(), cluster.security.clone());
    let client = tidewater_api::Client::new(vec![address.to_string()], &security);
    let never = std::future::pending();
    let run =
        tidewater_controller::run_on(listener, registry, config(address, &[]), security, never);
    let meanwhile = async {
        until(async || client.status().await.ok()).await;
        change.await;
        std::future::pending().await
    };
    tokio::select! {
        result = run => result.unwrap_err().to_string(),
        never = meanwhile => never,
    }
}

async fn the_version_rises_only_once_no_host_is_older_and_then_keeps_older_ones_out(
    mut cluster: Cluster,
) {
    set_cluster_version(&cluster, PREVIOUS).await;
    until(async || {
        (cluster.client.upgrade().await.ok()?.cluster_version == PREVIOUS).then_some(())
    })
    .await;
    run_agent_as(&cluster, "ash", PREVIOUS).await;
    let client = cluster.client.clone();
    let finish = async |skip_down_hosts| {
        let request = FinishUpgrade { skip_down_hosts };
        client.finish_upgrade(&request).await
    };
    assert_refused(finish(true).await, "ash. Upgrade them first");

    cluster.agent("ash").stop().await;
    until(async || (!cluster.host("ash").await.up).then_some(())).await;
    assert_refused(finish(false).await, "Give --skip-down-hosts");
    let finished = finish(true).await.unwrap();
    assert_eq!(finished.cluster_version, Version::CURRENT);
    assert_eq!(finished.controllers.len(), cluster.addresses.len());

    cluster.agent("ash").start();
    let refusal = until(async || cluster.agents["ash"].state.lock().refusal.clone()).await;
    assert_refused::<()>(Err(refusal), "It has missed an upgrade");
    let orders = cluster.request(Method::GET, "/v1/agents/ash/orders");
    let orders = orders.header(VERSION_HEADER, PREVIOUS.0).send().await;
    assert_eq!(orders.unwrap().status(), StatusCode::SERVICE_UNAVAILABLE);
}

async fn a_backup_from_before_the_upgrade_gives_no_name_back_to_a_deleted_disk(
    mut cluster: Cluster,
) {
    cluster.create("db", "ash").await;
    set_cluster_version(&cluster, PREVIOUS).await;
    let is_at = async |version| {
        (cluster.client.upgrade().await.ok()?.cluster_version == version).then_some(())
    };
    until(async || is_at(PREVIOUS).await).await;
    let backup = cluster.backup().await;
    set_cluster_version(&cluster, Version::CURRENT).await;
    until(async || is_at(Version::CURRENT).await).await;
    cluster.client.delete_disk(&name("db")).await.unwrap();
    until(async || cluster.agents["ash"].copies().is_empty().then_some(())).await;
    let newer = cluster.create("db", "birch").await;

    cluster.restore(Some(&backup)).await;
    let is_listed = |disks: &Vec<Disk>| disks.iter().any(|disk| disk.id == newer.id);
    let all = DiskFilter::default();
    until(async || cluster.client.disks(&all).await.ok().filter(is_listed)).await;
    assert_eq!(cluster.client.disk(&name("db")).await.unwrap().id, newer.id);
}

async fn an_upgrade_cannot_finish_while_a_controller_is_older_than_a_host(cluster: Cluster) {
    for host in cluster.agents.keys() {
        run_agent_as(&cluster, host, Version::CURRENT.next()).await;
    }
    let refusal = (cluster.client.finish_upgrade(&FinishUpgrade::default())).await;
    for address in &cluster.addresses {
        assert_refused(refusal.clone(), &address.to_string());
    }
}

async fn a_restart_and_a_restore_keep_the_clusters_version(mut cluster: Cluster) {
    set_cluster_version(&cluster, PREVIOUS).await;
    let backup = cluster.backup().await;
    cluster.restore(Some(&backup)).await;
    let upgrade = cluster.client.upgrade().await.unwrap();
    assert_eq!(upgrade.cluster_version, PREVIOUS);

    let mut newer = backup;
    newer["entries"][GENERATION]["format"] = Version::CURRENT.next().0.into();
    let store = cluster.directory.path().join("restored");
    let json = serde_json::to_vec(&newer).unwrap();
    let restored =
        tidewater_controller::restore(store.to_str().unwrap(), &cluster.security, &json).await;
    let refusal = restored.unwrap_err().to_string();
    assert!(refusal.contains("Upgrade it to version"), "{refusal}");
    assert!(!store.exists());
}

async fn a_running_controller_stops_when_the_version_rises_past_it(mut cluster: Cluster) {
    cluster.kill_controllers().await;
    let raise = set_cluster_version(&cluster, Version::CURRENT.next());
    let while_running = error_of_controller(&cluster, raise).await;
    assert!(while_running.contains("Upgrade it to"), "{while_running}");
    assert_eq!(error_of_controller(&cluster, async {}).await, while_running);
}

async fn a_controller_stops_rather_than_drop_or_misread_what_a_newer_one_stored(
    mut cluster: Cluster,
) {
    cluster.create("db", "ash").await;
    let key = format!("disk/{}", cluster.record("db").await.id);
    let original = cluster.registry.get(&key).await.unwrap().unwrap().value;
    cluster.kill_controllers().await;
    for (field, value, what) in [
        (
            "owner",
            json!({"host": "ash", "copy": "0000000000000001", "tier": 2}),
            "owner.tier",
        ),
        ("origin", json!("Clone"), "unknown variant `Clone`"),
    ] {
        let store = edit_entry(&cluster, &key, |it| it[field] = value.clone());
        let while_running = error_of_controller(&cluster, store).await;
        assert!(while_running.contains(what), "{while_running}");
        assert_eq!(error_of_controller(&cluster, async {}).await, while_running);
        let now = cluster.registry.get(&key).await.unwrap().unwrap().value;
        assert_eq!(serde_json::from_slice::<Value>(&now).unwrap()[field], value);
        let undo = Transaction::new().put(&key, original.clone());
        let _ = cluster.registry.commit(undo).await.unwrap();
    }
}

async fn a_host_that_has_seen_a_later_upgrade_is_not_led(mut cluster: Cluster) {
    let (sender, mut reports) = tokio::sync::mpsc::unbounded_channel();
    cluster.agents["ash"].script(move |report| drop(sender.send(report.clone())));
    let report = reports.recv().await.unwrap();
    cluster.agent("ash").stop().await;
    let send = async |reached| {
        let report = Upgraded::Since(reached, &report);
        cluster.client.report(&name("ash"), &report).await
    };
    assert_refused(send(Version::CURRENT.next()).await, "Upgrade it");
    send(Version::CURRENT).await.unwrap();
}

async fn a_caller_two_versions_away_and_an_unknown_option_are_refused(cluster: Cluster) {
    let Version(ours) = Version::CURRENT;
    for (version, status) in [
        (ours - 2, StatusCode::CONFLICT),
        (ours - 1, StatusCode::OK),
        (ours + 1, StatusCode::OK),
        (ours + 2, StatusCode::CONFLICT),
    ] {
        let request = cluster.request(Method::GET, "/v1/hosts");
        let response = request.header(VERSION_HEADER, version).send().await;
        assert_eq!(response.unwrap().status(), status, "version {version}");
    }

    let evacuate = cluster.request(Method::POST, "/v1/evacuations");
    let evacuate = evacuate.json(&json!({"hosts": ["ash"], "gently": true}));
    let refusal = evacuate.send().await.unwrap().text().await.unwrap();
    assert!(refusal.contains("unknown field `gently`"), "{refusal}");
    assert!(!cluster.host("ash").await.cordoned);
}

async fn only_a_host_with_a_proof_makes_a_restored_registry_finish_its_upgrade_again(
    mut cluster: Cluster,
) {
    let agent = |directory| {
        Some(AgentId {
            directory,
            boot: 1,
            ..Default::default()
        })
    };
    cluster.agents["ash"].script(move |report| report.agent = agent(1));
    until(async || cluster.agents["ash"].state.lock().standing).await;
    let mut backup = cluster.backup().await;
    backup["entries"][GENERATION]["format"] = PREVIOUS.0.into();
    cluster.agent("ash").stop().await;
    let stolen = cluster.agents["ash"].state.lock().standing;
    cluster.agents["birch"]
        .script(move |report| (report.agent, report.standing) = (agent(1), stolen));

    cluster.restore(Some(&backup)).await;
    until(async || cluster.host("birch").await.up.then_some(())).await;
    let version = async || Some(cluster.client.upgrade().await.ok()?.cluster_version);
    assert_eq!(until(version).await, PREVIOUS);
    cluster.agent("ash").start();
    until(async || cluster.host("ash").await.up.then_some(())).await;
    let upgrade = cluster.client.upgrade().await.unwrap();
    assert_eq!(upgrade.cluster_version, Version::CURRENT);
}

async fn an_upgrade_is_finished_only_once_the_hosts_could_remind_a_registry_of_it(
    cluster: Cluster,
) {
    set_cluster_version(&cluster, PREVIOUS).await;
    let version = async || Some(cluster.client.upgrade().await.ok()?.cluster_version);
    until(async || version().await.filter(|it| *it == PREVIOUS)).await;
    let agent = AgentId {
        directory: 1,
        boot: 1,
        ..Default::default()
    };
    cluster.agents["ash"].script(move |report| {
        (report.agent, report.free_bytes) = (Some(agent.clone()), 1);
    });
    until(async || (cluster.host("ash").await.free_bytes == 1).then_some(())).await;

    let finish = FinishUpgrade::default();
    cluster.client.finish_upgrade(&finish).await.unwrap();
    let standing = cluster.agents["ash"].state.lock().standing;
    assert_eq!(standing.unwrap().cluster_version, Version::CURRENT);
}

async fn a_registry_and_a_backup_of_version_8_are_refused_and_stay_as_they_are(
    mut cluster: Cluster,
) {
    cluster.create("db", "ash").await;
    let mut backup = cluster.backup().await;
    cluster.kill_controllers().await;
    set_cluster_version(&cluster, Version(8)).await;
    let contents = async || {
        let entries = cluster.registry.list("").await.unwrap().entries.into_iter();
        let stored = entries.filter(|entry| entry.key.contains('/'));
        Vec::from_iter(stored.map(|entry| (entry.key, entry.value, entry.version)))
    };
    let before = contents().await;
    let advice = "Run version 12 everywhere first, and then `tidewater upgrade finish`";
    let refusal = error_of_controller(&cluster, async {}).await;
    assert!(refusal.contains(advice), "{refusal}");
    assert_eq!(contents().await, before);

    backup["entries"][GENERATION]["format"] = 8.into();
    let store = cluster.directory.path().join("restored");
    let json = serde_json::to_vec(&backup).unwrap();
    let restored =
        tidewater_controller::restore(store.to_str().unwrap(), &cluster.security, &json).await;
    assert!(restored.unwrap_err().to_string().contains(advice));
    assert!(!store.exists());
}

async fn an_old_registry_is_taken_over_only_once_no_old_daemon_is_heard(mut cluster: Cluster) {
    let disk = cluster.create("db", "ash").await;
    cluster.kill_controllers().await;
    set_cluster_version(&cluster, Version::FIRST_STORED).await;
    let registry = cluster.registry.clone();
    let old_leader = registry.campaign("an old controller");
    old_leader.won().await;
    let before = registry.get(GENERATION).await.unwrap().unwrap().version;
    let report = cluster.request(Method::POST, "/v1/agents/ash/report");
    let old = [(VERSION_HEADER.parse().unwrap(), 9.into())];
    let report = report.headers(old.into_iter().collect());
    // Each lasts longer than the silence that a controller waits for.
    let watch = async |is_agent_running: bool| {
        for _ in 0..20 {
            if is_agent_running {
                let status = report.try_clone().unwrap().send().await.unwrap().status();
                assert_eq!(status, StatusCode::SERVICE_UNAVAILABLE);
            }
            let now = registry.get(GENERATION).await.unwrap().unwrap().version;
            assert_eq!(now, before);
            tokio::time::sleep(std::time::Duration::from_millis(200)).await;
        }
    };
    let old_daemons = async {
        watch(false).await;
        tokio::join!(watch(true), async {
            tokio::time::sleep(std::time::Duration::from_secs(1)).await;
            drop(old_leader);
        });
        watch(true).await;
    };
    tokio::join!(old_daemons, cluster.start_controllers());
    let upgrade = until(async || cluster.client.upgrade().await.ok()).await;
    assert_eq!(upgrade.cluster_version, Version::FIRST);
    assert_eq!(cluster.until_served_by("db", "ash").await.id, disk.id);
}

async fn agents_of_versions_before_12_are_refused(cluster: Cluster) {
    set_cluster_version(&cluster, PREVIOUS).await;
    let version = async || Some(cluster.client.upgrade().await.ok()?.cluster_version);
    until(async || version().await.filter(|it| *it == PREVIOUS)).await;
    for (host, version, advice) in [
        ("ash", Version(8), "Run version 12 everywhere first"),
        ("birch", Version(9), "Run version 12 everywhere first"),
        ("aspen", Version(11), "Run version 12 everywhere first"),
    ] {
        let agent = &cluster.agents[host];
        agent.script(move |report| (report.protocol_version, report.agent) = (version, None));
        let refusal = until(async || agent.state.lock().refusal.clone()).await;
        assert_refused::<()>(Err(refusal), advice);
        until(async || (!cluster.host(host).await.up).then_some(())).await;
    }
}

async fn new_disks_get_serial_numbers_of_their_own_during_and_after_an_upgrade(cluster: Cluster) {
    const LONG: &str = "postgres-production-01";
    let serial = async |disk: &str| cluster.client.disk(&name(disk)).await.unwrap().serial;
    for (version, disks) in [(PREVIOUS, &["data"][..]), (Version::CURRENT, &["wal"])] {
        set_cluster_version(&cluster, version).await;
        until(async || {
            (cluster.client.upgrade().await.ok()?.cluster_version == version).then_some(())
        })
        .await;
        for disk in disks {
            cluster.create(&format!("{LONG}-{disk}"), "ash").await;
        }
    }
    let (data, wal) = (
        serial(&format!("{LONG}-data")).await,
        serial(&format!("{LONG}-wal")).await,
    );
    assert!(
        data != wal && data.len() == 20 && data.starts_with(&LONG[..11]),
        "{data} {wal}"
    );
    cluster.create(&LONG[..20], "ash").await;
    assert_eq!(serial(&LONG[..20]).await, LONG[..20]);
}

async fn a_serial_number_is_restored_only_once_every_agent_tells_the_disk_from_the_deleted_one(
    cluster: Cluster,
) {
    const LONG: &str = "postgres-production-01";
    let disk = json!({"name": LONG, "size_bytes": 1 << 20, "host": "ash"});
    let request =
        json!({"disk": disk, "data_bytes": 0, "limits": {}, "serial": "postgres-pr-1234abcd"});
    let request: BeginUpload = serde_json::from_value(request).unwrap();
    for version in [PREVIOUS, Version::CURRENT] {
        set_cluster_version(&cluster, version).await;
        let found = async || Some(cluster.client.upgrade().await.ok()?.cluster_version);
        until(async || found().await.filter(|it| *it == version)).await;
        if version == PREVIOUS {
            assert_refused(
                cluster.client.begin_upload(&request).await,
                "upgrade finish",
            );
        }
    }
    cluster.client.begin_upload(&request).await.unwrap();
    let record = cluster.record(LONG).await;
    assert_eq!(Some(record.serial()), request.serial);
    assert_ne!(record.write_session().disk, 0x1234_abcd);
}

async fn a_volume_has_the_serial_number_that_openstack_gives_it(cluster: Cluster) {
    const VOLUME: &str = "41f559ad-ae84-4d4b-8c1e-0123456789ab";
    assert_eq!(cluster.create(VOLUME, "ash").await.serial, VOLUME[..20]);
}
