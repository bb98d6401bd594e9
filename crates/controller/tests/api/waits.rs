//! Tests of disks that wait, and of the commands with which an operator ends a wait.

use futures_util::future::join_all;
use reqwest::Method;
use serde_json::{Value, json};
use tidewater_api::*;
use tidewater_ownership::{CopyId, DriveId, Epoch, Sequence};
use tidewater_registry::Transaction;

use crate::agent::{Agent, claim};
use crate::cluster::{Cluster, Kind, assert_refused, move_to, name, patiently, until};

on_both_registries! {
    a_rebooted_owner_waits_for_its_standby_and_starts_when_that_is_heard,
    a_waiver_ends_a_wait_and_the_newer_standby_is_kept_when_it_returns,
    all_silent_hosts_are_waived_at_once_and_no_others,
    a_host_that_the_registry_has_forgotten_can_be_waived,
    a_waiver_outlasts_the_controllers_and_ends_when_its_host_is_heard,
    a_waiver_that_has_ended_does_not_come_back_with_a_restore,
    a_host_that_joined_after_the_backup_is_waited_for,
    a_removal_that_is_refused_waives_nobody,
    a_host_without_the_index_of_its_missing_drive_is_waited_for,
    a_forgotten_owner_takes_the_disk_in_one_generation_and_ends_the_session,
    a_waiver_has_no_effect_on_a_host_that_is_up,
    waive_after_ends_a_wait_without_an_operator,
    removing_a_host_ends_the_wait_for_it_and_keeps_its_copy,
    a_forced_start_serves_the_owners_copy_and_needs_a_wait,
    a_forced_start_can_use_a_standby_that_is_newer_than_the_owner,
    a_standby_in_doubt_replaces_a_dead_owner_only_by_a_forced_start,
    a_move_does_not_give_up_on_a_destination_that_its_rebooted_source_has_yet_to_hear,
    a_destination_is_kept_whenever_its_move_is_aborted_after_the_source_is_lost,
    a_forced_start_after_a_cold_start_aborts_a_move_that_cannot_have_ended,
    an_owner_that_goes_back_to_an_unfinished_copy_raises_an_alert,
}

/// Creates `db` on `ash`, with an asynchronous standby on `birch`. Returns the standby's copy.
async fn create_with_standby(cluster: &Cluster) -> CopyId {
    cluster.create("db", "ash").await;
    cluster.protect("db", Some("birch"), false).await;
    let standby = cluster.record("db").await.standby.unwrap().location.copy;
    cluster.agents["birch"].edit(standby, |_| {}).await;
    standby
}

async fn reboot(cluster: &mut Cluster, host: &str) {
    cluster.agent(host).reboot().await;
    cluster.agent(host).start();
}

/// Has `db` wait for `birch`, whose standby has writes that the owner on `ash` has lost. Returns
/// the standby's copy.
async fn wait_for_newer_standby(cluster: &mut Cluster) -> CopyId {
    let standby = create_with_standby(cluster).await;
    cluster.agent("birch").stop().await;
    let advance = |copy: &mut agent::CopyReport| {
        copy.durable.sequence = Sequence(9);
        copy.furthest = copy.durable;
    };
    cluster.agents["birch"].edit(standby, advance).await;
    reboot(cluster, "ash").await;
    cluster.until_waiting("db", "host waive birch").await;
    standby
}

/// Starts `birch` again, and checks that `standby` is kept there.
async fn assert_kept_on_return(cluster: &mut Cluster, standby: CopyId) {
    cluster.agent("birch").start();
    let alert = until(async || cluster.alert(AlertKind::CopyKept).await).await;
    assert_eq!(alert.host, Some(name("birch")));
    assert!(cluster.record("db").await.keep_reason(standby).is_some());
}

async fn has_waiver(cluster: &Cluster, host: &str) -> bool {
    let entry = cluster.registry.get(&format!("waiver/{host}")).await;
    entry.unwrap().is_some()
}

async fn get_json(cluster: &Cluster, path: &str) -> Value {
    let response = cluster.request(Method::GET, path).send().await;
    response.unwrap().json().await.unwrap()
}

async fn a_rebooted_owner_waits_for_its_standby_and_starts_when_that_is_heard(
    mut cluster: Cluster,
) {
    create_with_standby(&cluster).await;
    let shown = get_json(&cluster, "/v1/disks/db").await;
    assert_eq!(shown.get("waiting"), Some(&Value::Null));
    cluster.agent("birch").stop().await;
    reboot(&mut cluster, "ash").await;

    cluster.until_waiting("db", "host waive birch").await;
    let shown = get_json(&cluster, "/v1/disks/db").await;
    let expected = json!({
        "hosts": ["birch"],
        "reason": "the owner's copy may be older than a replica there",
        "candidates": [{ "host": "ash", "epoch": 1, "sequence": 0 }],
        "command": "tidewater host waive birch",
    });
    assert_eq!((&shown["waiting"], &shown["epoch"]), (&expected, &json!(1)));
    let alert = cluster.alert(AlertKind::DiskWaiting).await.unwrap();
    assert!(
        alert.message.contains("`tidewater host waive birch`"),
        "{alert:?}"
    );

    cluster.agent("birch").start();
    assert_eq!(cluster.until_served_by("db", "ash").await.epoch, Epoch(2));
    until(async || cluster.client.alerts().await.ok().filter(Vec::is_empty)).await;
}

async fn a_waiver_ends_a_wait_and_the_newer_standby_is_kept_when_it_returns(mut cluster: Cluster) {
    let standby = wait_for_newer_standby(&mut cluster).await;
    cluster.waive("birch").await;
    cluster.until_served_by("db", "ash").await;
    assert_eq!(cluster.alert(AlertKind::DiskWaiting).await, None);
    assert_kept_on_return(&mut cluster, standby).await;
}

async fn all_silent_hosts_are_waived_at_once_and_no_others(mut cluster: Cluster) {
    cluster.create("db", "ash").await;
    let backup = cluster.backup().await;
    cluster.kill_controllers().await;
    cluster.agent("beech").stop().await;
    cluster.agent("birch").stop().await;
    reboot(&mut cluster, "ash").await;
    cluster.restore(Some(&backup)).await;
    cluster.until_waiting("db", "host waive beech birch").await;
    let record = cluster.stored_record("db").await;
    let early = cluster.agents["ash"]
        .compare_and_swap(&record, claim(&record))
        .await;
    assert!(matches!(early, Err(ClientError::Unknown(_))), "{early:?}");

    let request = Waive {
        hosts: Vec::new(),
        silent: true,
    };
    let waived = cluster.client.waive_hosts(&request).await.unwrap();
    assert_eq!(waived, [name("beech"), name("birch")]);
    let disk = cluster.until_served_by("db", "ash").await;
    assert!(
        disk.epoch > Epoch(1000),
        "a silent host may have won the next epochs"
    );
}

async fn a_host_that_the_registry_has_forgotten_can_be_waived(mut cluster: Cluster) {
    cluster.create("db", "ash").await;
    let backup = cluster.backup().await;
    let mut oak = Agent::new("oak", "o", cluster.new_client(&cluster.security));
    oak.start();
    until(async || (cluster.client.status().await.ok()?.hosts_up == 5).then_some(())).await;
    cluster.protect("db", Some("oak"), true).await;
    oak.stop().await;
    cluster.restore(Some(&backup)).await;
    cluster.until_waiting("db", "host waive oak").await;
    assert_eq!(cluster.client.status().await.unwrap().hosts, 4);

    let mistyped = Waive {
        hosts: vec![name("oak"), name("elm")],
        silent: false,
    };
    assert_refused(cluster.client.waive_hosts(&mistyped).await, "no host elm");
    assert!(!has_waiver(&cluster, "oak").await);
    cluster.waive("oak").await;
    cluster.until_settled().await;
    cluster.until_served_by("db", "ash").await;
}

async fn a_waiver_outlasts_the_controllers_and_ends_when_its_host_is_heard(mut cluster: Cluster) {
    create_with_standby(&cluster).await;
    cluster.stop_until_down("birch").await;
    cluster.waive("birch").await;
    let backup = cluster.backup().await;
    cluster.kill_controllers().await;
    reboot(&mut cluster, "ash").await;
    cluster.restore(Some(&backup)).await;
    cluster.until_served_by("db", "ash").await;

    cluster.agent("birch").start();
    until(async || cluster.host("birch").await.up.then_some(())).await;
    cluster.agent("birch").stop().await;
    reboot(&mut cluster, "ash").await;
    cluster.until_waiting("db", "host waive birch").await;
}

async fn a_waiver_has_no_effect_on_a_host_that_is_up(mut cluster: Cluster) {
    create_with_standby(&cluster).await;
    cluster.waive("birch").await;
    until(async || (!has_waiver(&cluster, "birch").await).then_some(())).await;

    cluster.agent("birch").stop().await;
    reboot(&mut cluster, "ash").await;
    cluster.until_waiting("db", "host waive birch").await;
}

async fn waive_after_ends_a_wait_without_an_operator(mut cluster: Cluster) {
    let standby = wait_for_newer_standby(&mut cluster).await;
    cluster.kill_controllers().await;
    cluster.flags = vec!["--waive-after=1h".to_owned()];
    cluster.start_controllers().await;
    cluster.until_waiting("db", "host waive birch").await;

    cluster.kill_controllers().await;
    cluster.flags = vec!["--waive-after=6s".to_owned()];
    cluster.start_controllers().await;
    cluster.until_served_by("db", "ash").await;
    assert_kept_on_return(&mut cluster, standby).await;
}

async fn removing_a_host_ends_the_wait_for_it_and_keeps_its_copy(mut cluster: Cluster) {
    let standby = wait_for_newer_standby(&mut cluster).await;
    cluster.client.remove_host(&name("birch")).await.unwrap();
    cluster.until_served_by("db", "ash").await;
    assert_kept_on_return(&mut cluster, standby).await;
}

async fn a_forced_start_serves_the_owners_copy_and_needs_a_wait(mut cluster: Cluster) {
    let standby = wait_for_newer_standby(&mut cluster).await;
    let before = cluster.record("db").await;
    assert_refused(cluster.force_start("log", None).await, "no disk log");
    for host in ["birch", "beech"] {
        assert_refused(
            cluster.force_start("db", Some(host)).await,
            "offered no copy",
        );
    }
    assert_eq!(cluster.record("db").await, before);

    cluster.force_start("db", None).await.unwrap();
    cluster.until_served_by("db", "ash").await;
    assert_ne!(
        cluster.record("db").await.write_session(),
        before.write_session()
    );
    assert_refused(cluster.force_start("db", None).await, "not waiting");
    assert_kept_on_return(&mut cluster, standby).await;
}

async fn a_forced_start_can_use_a_standby_that_is_newer_than_the_owner(mut cluster: Cluster) {
    let standby = wait_for_newer_standby(&mut cluster).await;
    let former = cluster.record("db").await.owner.copy;
    cluster.agent("birch").start();
    let waiting = cluster
        .until_waiting("db", "disk force-start db --use birch")
        .await;
    let candidates = waiting
        .candidates
        .iter()
        .map(|copy| (copy.host.as_str(), copy.sequence));
    assert_eq!(Vec::from_iter(candidates), [("birch", 9), ("ash", 0)]);
    assert!(waiting.hosts.is_empty());

    cluster.force_start("db", Some("birch")).await.unwrap();
    cluster.until_served_by("db", "birch").await;
    let record = cluster.record("db").await;
    assert_eq!(record.owner.copy, standby);
    assert!(record.keep_reason(former).is_some(), "{record:?}");
}

async fn a_standby_in_doubt_replaces_a_dead_owner_only_by_a_forced_start(mut cluster: Cluster) {
    cluster.create("db", "ash").await;
    cluster.protect("db", Some("birch"), true).await;
    let before = cluster.record("db").await;
    cluster.agents["birch"]
        .edit(before.in_sync().unwrap().copy, |_| {})
        .await;
    cluster.agent("ash").stop().await;
    reboot(&mut cluster, "birch").await;
    let command = "disk force-start db --use birch";
    assert_eq!(
        cluster.until_waiting("db", command).await.hosts,
        [name("ash")]
    );
    assert_refused(cluster.client.promote_standby(&name("db")).await, command);
    assert_refused(cluster.force_start("db", None).await, "offered no copy");

    cluster.force_start("db", Some("birch")).await.unwrap();
    cluster.until_served_by("db", "birch").await;
    assert!(
        cluster
            .record("db")
            .await
            .keep_reason(before.owner.copy)
            .is_some()
    );
}

async fn a_move_does_not_give_up_on_a_destination_that_its_rebooted_source_has_yet_to_hear(
    mut cluster: Cluster,
) {
    cluster.create("db", "ash").await;
    let held = StartMove {
        hold: true,
        give_up_seconds: Some(2),
        ..move_to("db", "birch")
    };
    let id = cluster.client.start_move(&held).await.unwrap().id;
    cluster.move_until(id, MoveState::Ready).await;
    cluster.agent("birch").stop().await;
    cluster.agent("ash").script(|report| report.moves.clear());
    reboot(&mut cluster, "ash").await;

    let has_outcome = |disk: &Disk| disk.waiting.is_some() || disk.moving.is_none();
    assert_eq!(cluster.disk_until("db", has_outcome).await.moving, Some(id));
}

/// Such disks' roll calls close and open again all the time, and the aborts meet them in both states.
async fn a_destination_is_kept_whenever_its_move_is_aborted_after_the_source_is_lost(
    cluster: Cluster,
) {
    let mut moves = Vec::new();
    for index in 0..12 {
        let disk = format!("disk-{index}");
        cluster.create(&disk, "ash").await;
        let held = StartMove {
            hold: true,
            ..move_to(&disk, "birch")
        };
        let id = cluster.client.start_move(&held).await.unwrap().id;
        cluster.move_until(id, MoveState::Ready).await;
        let destination = cluster.record(&disk).await.moving.unwrap().to.copy;
        moves.push((disk, id, destination));
    }
    cluster.agents["ash"].state.lock().copies.clear();
    until(async || cluster.alert(AlertKind::CopyMissing).await).await;

    for (disk, id, destination) in moves {
        cluster.client.abort_move(id).await.unwrap();
        let record = cluster.record(&disk).await;
        assert!(record.keep_reason(destination).is_some(), "{record:?}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_wait_is_shown_for_a_host_that_is_up_and_never_opens_its_copy() {
    patiently(async {
        let mut cluster = Cluster::start(Kind::Embedded).await;
        create_with_standby(&cluster).await;
        cluster.agent("birch").stop().await;
        cluster
            .agent("birch")
            .script(|report| report.copies[0].is_unreadable = true);
        cluster.agent("birch").start();
        reboot(&mut cluster, "ash").await;

        let waiting = cluster.until_waiting("db", "host waive birch").await;
        assert!(waiting.reason.contains("still opening"), "{waiting:?}");
        cluster.force_start("db", None).await.unwrap();
        cluster.until_served_by("db", "ash").await;
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn many_disks_that_wait_for_one_host_share_one_alert() {
    patiently(async {
        let mut cluster = Cluster::start(Kind::Embedded).await;
        let disks = Vec::from_iter((0..101).map(|index| format!("disk-{index}")));
        join_all(disks.iter().map(|disk| cluster.create(disk, "ash"))).await;
        let backup = cluster.backup().await;
        cluster.kill_controllers().await;
        cluster.agent("birch").stop().await;
        reboot(&mut cluster, "ash").await;
        cluster.restore(Some(&backup)).await;

        let waiting_alerts = async || {
            let mut alerts = cluster.client.alerts().await.unwrap();
            alerts.retain(|alert| alert.kind == AlertKind::DiskWaiting);
            alerts
        };
        let is_complete = |alert: &Alert| alert.message.contains("101 disks");
        let alerts =
            until(async || Some(waiting_alerts().await).filter(|all| all.iter().any(is_complete)))
                .await;
        let shown = alerts
            .iter()
            .map(|alert| (&alert.disk, alert.command.as_deref()));
        assert_eq!(
            Vec::from_iter(shown),
            [(&None, Some("tidewater host waive birch"))]
        );

        cluster.waive("birch").await;
        for disk in &disks {
            cluster.until_served_by(disk, "ash").await;
        }
        assert_eq!(waiting_alerts().await, []);
    })
    .await;
}

async fn a_forced_start_after_a_cold_start_aborts_a_move_that_cannot_have_ended(
    mut cluster: Cluster,
) {
    create_with_standby(&cluster).await;
    let held = StartMove {
        hold: true,
        ..move_to("db", "beech")
    };
    let id = cluster.client.start_move(&held).await.unwrap().id;
    cluster.move_until(id, MoveState::Ready).await;
    cluster.kill_controllers().await;
    cluster.agent("ash").revert(Default::default()).await;
    cluster.start_cold().await;

    let command = "disk force-start db --use birch";
    cluster.until_waiting("db", command).await;
    cluster.force_start("db", Some("birch")).await.unwrap();
    let job = cluster.client.show_move(id).await.unwrap();
    assert_eq!(job.state, MoveState::Aborted);
}

/// No copy is a candidate, so there is no wait that a command could end.
async fn an_owner_that_goes_back_to_an_unfinished_copy_raises_an_alert(mut cluster: Cluster) {
    cluster.create("db", "ash").await;
    let source = cluster.record("db").await.owner.copy;
    let held = StartMove {
        hold: true,
        ..move_to("db", "birch")
    };
    let id = cluster.client.start_move(&held).await.unwrap().id;
    let birch = &cluster.agents["birch"];
    let unfinished = until(async || Some(birch.copies()).filter(|copies| !copies.is_empty())).await;
    cluster.client.complete_move(id).await.unwrap();
    cluster.until_served_by("db", "birch").await;
    cluster.until_stale("ash", source).await;
    let current = cluster.agents["birch"].copies();

    cluster.agent("birch").revert(unfinished).await;
    let alert = until(async || cluster.alert(AlertKind::CopyQuarantined).await).await;
    assert_eq!(alert.disk, Some(name("db")));
    assert!(alert.message.contains("--as NEW --from ash"), "{alert:?}");
    assert!(!cluster.client.disk(&name("db")).await.unwrap().serving);

    cluster.agent("birch").revert(current).await;
    cluster.until_served_by("db", "birch").await;
    until(async || cluster.client.alerts().await.ok().filter(Vec::is_empty)).await;
}

/// Waits until `aspen` has been told that `host` has arrived after the arrival `last`.
async fn until_arrival_is_known(cluster: &Cluster, host: &str, last: u64) -> u64 {
    until(async || {
        let arrivals = cluster.agents["aspen"].state.lock().arrivals.clone();
        let arrival = arrivals.iter().find(|it| it.host.as_str() == host)?;
        (arrival.number > last).then_some(arrival.number)
    })
    .await
}

/// Restores `backup` while `ash` reboots, and checks that `db` then waits for `host`.
async fn assert_awaited_after_restore(cluster: &mut Cluster, backup: &Value, host: &str) {
    cluster.kill_controllers().await;
    reboot(cluster, "ash").await;
    cluster.restore(Some(backup)).await;
    let is_decided = |disk: &Disk| disk.serving || disk.waiting.is_some();
    let disk = cluster.disk_until("db", is_decided).await;
    assert_eq!(disk.waiting.map(|it| it.hosts), Some(vec![name(host)]));
}

async fn a_waiver_that_has_ended_does_not_come_back_with_a_restore(mut cluster: Cluster) {
    cluster.create("db", "ash").await;
    let first = until_arrival_is_known(&cluster, "birch", 0).await;
    cluster.stop_until_down("birch").await;
    cluster.waive("birch").await;
    let backup = cluster.backup().await;
    cluster.agent("birch").start();
    until_arrival_is_known(&cluster, "birch", first).await;
    cluster.agent("birch").stop().await;
    assert_awaited_after_restore(&mut cluster, &backup, "birch").await;
    cluster.waive("birch").await;
    cluster.until_served_by("db", "ash").await;
}

async fn a_host_that_joined_after_the_backup_is_waited_for(mut cluster: Cluster) {
    cluster.create("db", "ash").await;
    let backup = cluster.backup().await;
    let mut oak = Agent::new("oak", "o", cluster.new_client(&cluster.security));
    oak.start();
    until_arrival_is_known(&cluster, "oak", 0).await;
    oak.stop().await;
    assert_awaited_after_restore(&mut cluster, &backup, "oak").await;
    cluster.waive("oak").await;
    cluster.until_served_by("db", "ash").await;
}

async fn a_removal_that_is_refused_waives_nobody(mut cluster: Cluster) {
    cluster.create("db", "ash").await;
    cluster.create("other", "birch").await;
    cluster.protect("other", Some("beech"), true).await;
    let backup = cluster.backup().await;
    cluster.agent("birch").stop().await;
    assert_awaited_after_restore(&mut cluster, &backup, "birch").await;
    cluster.until_waiting("other", "host waive birch").await;
    let removal = cluster.client.remove_host(&name("birch")).await;
    assert!(!has_waiver(&cluster, "birch").await);
    assert_refused(removal, "host waive birch");
}

async fn a_host_without_the_index_of_its_missing_drive_is_waited_for(mut cluster: Cluster) {
    cluster.create("db", "ash").await;
    let backup = cluster.backup().await;
    cluster.agents["birch"].script(|report| {
        let in_use = &mut report.registration.drives.in_use;
        in_use.extend([(DriveId(1), "/data".into()), (DriveId(2), "/more".into())]);
        let drive = |(path, id): (&str, _)| drives::DriveReport {
            file_bytes_max: None,
            path: path.into(),
            id,
            capacity_bytes: 1 << 40,
            free_bytes: 1 << 40,
            problem: None,
        };
        report.drives = [("/data", None), ("/more", Some(DriveId(2)))]
            .map(drive)
            .into();
    });
    assert_awaited_after_restore(&mut cluster, &backup, "birch").await;
}

async fn a_forgotten_owner_takes_the_disk_in_one_generation_and_ends_the_session(
    mut cluster: Cluster,
) {
    cluster.create("db", "ash").await;
    let (backup, saved_state) = (cluster.backup().await, cluster.agents["ash"].copies());
    cluster.hand_over("db", "birch").await;
    let record = cluster.record("db").await;
    let birch = &cluster.agents["birch"];
    let answer = birch.compare_and_swap(&record, claim(&record)).await;
    assert!(answer.unwrap().won);
    cluster.agent("birch").stop().await;
    cluster.kill_controllers().await;

    // The registry has no record of birch, and nobody remembers that host.
    cluster.agent("ash").revert(saved_state).await;
    for agent in cluster.agents.values() {
        agent.script(|report| report.arrivals.clear());
    }
    cluster.restore(Some(&backup)).await;
    let forget = Transaction::new().put("head", "");
    let forget = forget.delete("host/birch").delete("arrival/birch");
    let _ = cluster.registry.commit(forget).await.unwrap();
    cluster.until_served_by("db", "ash").await;
    let forked = cluster.record("db").await;

    // Birch reports its grant, and is then slow to answer the roll call which that begins.
    cluster.agents["birch"].script(|report| report.echo = None);
    cluster.agent("birch").start();
    let has_begun = |status: &Status| status.generation > forked.generation;
    until(async || cluster.client.status().await.ok().filter(has_begun)).await;
    cluster.create("other", "ash").await;
    assert_eq!(cluster.stored_record("db").await, forked);

    cluster.agents["birch"].script(|_| {});
    cluster.until_served_by("db", "birch").await;
    let record = cluster.record("db").await;
    assert!(record.has_session_ended(forked.write_session()));
    assert!(record.keep_reason(forked.owner.copy).is_some());
}
