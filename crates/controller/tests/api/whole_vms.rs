//! Tests that a VM is placed, moved, mended and failed over as a whole, and that work which cannot go on is
//! redirected, given up or listed as blocked.

use reqwest::Method;
use tidewater_api::agent::{CopyReport, Report};
use tidewater_api::*;
use tidewater_ownership::{Change, CopyId, DiskRecord, Epoch, MoveId};

use crate::agent::ALLOCATED_BYTES;
use crate::cluster::{Cluster, move_to, name, until};
use crate::evacuations::{evacuation_until, of};
use crate::protected_vms::{DISKS, protect, protected_vm, with_common_point};

on_both_registries! {
    a_new_disk_does_not_join_its_vm_on_a_cordoned_host,
    a_host_that_is_cordoned_after_it_has_died_with_a_guest_keeps_its_alert,
    the_standbys_of_a_vm_on_two_hosts_are_mended_on_one,
    a_vm_on_two_hosts_keeps_its_common_point_while_that_host_restarts,
    a_vm_that_has_lost_an_owner_keeps_its_common_point,
    a_vm_on_two_hosts_has_only_its_dead_standby_replaced,
    the_standbys_of_a_large_vm_are_mended_on_one_host,
    a_dead_standby_is_replaced_although_a_move_waits_for_it,
    a_return_takes_along_a_disk_that_its_vm_has_gained,
    a_return_takes_along_a_standby_that_its_unit_has_gained,
    a_return_that_waits_for_its_host_holds_up_no_other_order,
    a_cancelled_evacuation_leaves_the_standbys_that_an_operator_is_moving,
    a_repeated_cancellation_leaves_the_replacement_of_a_dead_standby,
    an_evacuation_whose_entry_fills_most_of_a_transaction_can_be_returned,
    a_replacement_that_cannot_be_reached_is_blocked_and_then_redirected,
    a_dry_run_adds_up_the_standbys_that_leave_after_their_disks,
    a_dry_run_lists_a_standby_whose_owner_is_down,
    a_dry_run_lists_the_standbys_of_a_vm_on_two_hosts,
    a_dry_run_lists_the_standby_of_a_vm_whose_disks_stay_apart_after_one_has_left,
    a_vm_on_two_hosts_is_not_moved_to_the_new_standbys_that_wait_for_that_move,
    a_new_standby_that_is_alone_on_its_host_is_blocked_until_the_others_join_it,
    a_queued_move_of_a_vm_gives_up_on_a_dead_host,
    a_vm_with_a_disk_on_every_host_is_brought_together_on_one,
    the_standbys_of_a_vm_win_their_disks_in_one_transaction,
    a_failover_that_only_waits_keeps_no_vm_from_the_next,
    a_failover_of_a_live_host_commits_its_handoffs_in_one_transaction,
}

const RETURN: ReturnEvacuation = ReturnEvacuation { hold: false };

async fn until_completed(cluster: &Cluster, ordered: Result<Evacuation, ClientError>) -> String {
    let is_completed = |it: &Evacuation| it.state == EvacuationState::Completed;
    (evacuation_until(cluster, &ordered.unwrap().id, is_completed).await).id
}

pub(crate) async fn mend_at_once(cluster: &mut Cluster) {
    cluster.flags.push("--replace-standby-after=1s".to_owned());
    cluster.kill_controllers().await;
    cluster.start_controllers().await;
    cluster.until_settled().await;
}

/// Stops `birch`, and has the other hosts report that the standbys of `disks` there have fallen behind.
async fn lose_standbys(cluster: &mut Cluster, disks: &[&str]) {
    let mut lost = Vec::new();
    for disk in disks {
        lost.push(cluster.record(disk).await.standby.unwrap().location.copy);
    }
    cluster.agent("birch").stop().await;
    for owner in ["ash", "aspen", "beech"] {
        let lost = lost.clone();
        cluster.agents[owner].script(move |report| {
            for standby in &mut report.standbys {
                standby.caught_up = !lost.contains(&standby.copy);
            }
        });
    }
}

fn is_being_mended(standby: &Standby) -> bool {
    standby.moving_to.is_some() || standby.host.as_str() != "birch"
}

/// Waits until no standby of `disks` is on `birch`, and checks that they are on one host.
async fn until_mended(cluster: &Cluster, disks: &[&str]) {
    let mut hosts = Vec::new();
    for disk in disks {
        let has_left = |standby: &Standby| standby.host.as_str() != "birch";
        hosts.push(cluster.standby_until(disk, has_left).await.host);
    }
    hosts.dedup();
    assert_eq!(hosts.len(), 1, "{hosts:?}");
}

/// Attaches the disk to `ash`. A scripted agent makes no socket, so the request itself never succeeds.
async fn attach(cluster: &Cluster, disk: &str) {
    let request = cluster.request(Method::PUT, &format!("/v1/disks/{disk}/attachments/ash"));
    tokio::spawn(request.send());
    let is_attached = |record: DiskRecord| record.attachments.on(&name("ash")).map(drop);
    until(async || is_attached(cluster.record(disk).await)).await;
}

async fn a_new_disk_does_not_join_its_vm_on_a_cordoned_host(cluster: Cluster) {
    cluster.create_for(Some("web"), "root", "birch").await;
    attach(&cluster, "root").await;
    for (cordoned, disk) in [("ash", "data"), ("birch", "logs")] {
        cluster.client.cordon_host(&name(cordoned)).await.unwrap();
        let request = CreateDisk {
            name: name(disk),
            size_bytes: Some(1 << 20),
            host: None,
            vm: Some("web".to_owned()),
            from: None,
            snapshot: None,
            provisioning: Default::default(),
        };
        let owner = cluster.client.create_disk(&request).await.unwrap().owner;
        assert!(!cluster.host(owner.as_str()).await.cordoned, "{owner}");
    }
}

async fn a_host_that_is_cordoned_after_it_has_died_with_a_guest_keeps_its_alert(
    mut cluster: Cluster,
) {
    cluster.create("db", "birch").await;
    cluster.agents["ash"].script(|report| {
        report.guests.insert(name("db"), 1);
        report.free_bytes = 1 << 39;
    });
    attach(&cluster, "db").await;
    until(async || (cluster.host("ash").await.free_bytes == 1 << 39).then_some(())).await;
    cluster.stop_until_down("ash").await;
    cluster.client.cordon_host(&name("ash")).await.unwrap();
    cluster.kill_controllers().await;
    cluster.start_controllers().await;
    until(async || cluster.alert(AlertKind::HostDown).await).await;
}

async fn the_standbys_of_a_vm_on_two_hosts_are_mended_on_one(mut cluster: Cluster) {
    mend_at_once(&mut cluster).await;
    protected_vm(&cluster).await;
    cluster.relocate(DISKS[0], "aspen").await;
    lose_standbys(&mut cluster, &DISKS).await;
    until_mended(&cluster, &DISKS).await;
}

/// Waits until the leader has had the chance to exchange a standby for its replacement, and checks that the
/// standbys are still on `birch`.
async fn assert_standbys_stay(cluster: &Cluster) {
    let is_down = async || (!cluster.host("birch").await.up).then_some(());
    until(is_down).await;
    // A move needs several of the leader's rounds, any of which would make the exchange.
    cluster.create_for(Some("other"), "other", "ash").await;
    let request = MoveVm {
        to: Some(name("beech")),
        ..Default::default()
    };
    until_completed(cluster, cluster.client.move_vm("other", &request).await).await;
    for disk in DISKS {
        let standby = cluster.record(disk).await.standby.unwrap();
        assert_eq!(standby.location.host.as_str(), "birch");
    }
}

async fn a_vm_on_two_hosts_keeps_its_common_point_while_that_host_restarts(mut cluster: Cluster) {
    protected_vm(&cluster).await;
    cluster.relocate(DISKS[0], "aspen").await;
    cluster.client.evacuate(&of("birch")).await.unwrap();
    (cluster.standby_until(DISKS[0], |it| it.moving_to.is_some())).await;
    lose_standbys(&mut cluster, &DISKS).await;
    assert_standbys_stay(&cluster).await;
}

async fn a_vm_that_has_lost_an_owner_keeps_its_common_point(mut cluster: Cluster) {
    mend_at_once(&mut cluster).await;
    protected_vm(&cluster).await;
    cluster.relocate(DISKS[0], "aspen").await;
    cluster.agent("aspen").stop().await;
    lose_standbys(&mut cluster, &DISKS).await;
    cluster.standby_until(DISKS[1], is_being_mended).await;
    assert_standbys_stay(&cluster).await;
}

async fn a_vm_on_two_hosts_has_only_its_dead_standby_replaced(mut cluster: Cluster) {
    mend_at_once(&mut cluster).await;
    protected_vm(&cluster).await;
    for host in ["birch", "aspen"] {
        cluster.relocate(DISKS[0], host).await;
    }
    let sound = cluster.record(DISKS[0]).await.standby.unwrap().location;
    let keep_point = |copy: &mut CopyReport| copy.common_point_taken_at = Some(1);
    cluster.agents["ash"].edit(sound.copy, keep_point).await;
    lose_standbys(&mut cluster, &DISKS[1..]).await;

    cluster.standby_until(DISKS[1], is_being_mended).await;

    let standby = cluster.record(DISKS[0]).await.standby.unwrap();
    assert_eq!((&standby.location, standby.replacement()), (&sound, None));
    until_mended(&cluster, &DISKS[1..]).await;
}

async fn the_standbys_of_a_large_vm_are_mended_on_one_host(mut cluster: Cluster) {
    mend_at_once(&mut cluster).await;
    let disks = Vec::from_iter((0..26).map(|number| format!("web-{number}")));
    let disks = Vec::from_iter(disks.iter().map(String::as_str));
    let creations = disks
        .iter()
        .map(|it| cluster.create_for(Some("web"), it, "beech"));
    futures_util::future::join_all(creations).await;
    protect(&cluster, "birch").await;
    lose_standbys(&mut cluster, &disks).await;
    let mut hosts = Vec::new();
    for disk in disks {
        let newest = |it: DiskRecord| Some(it.standby_locations().last()?.host.clone());
        let new = async || newest(cluster.record(disk).await).filter(|it| it.as_str() != "birch");
        hosts.push(until(new).await);
    }
    hosts.dedup();
    assert_eq!(hosts.len(), 1, "{hosts:?}");
}

async fn a_dead_standby_is_replaced_although_a_move_waits_for_it(mut cluster: Cluster) {
    mend_at_once(&mut cluster).await;
    cluster.create("db", "ash").await;
    cluster.protect("db", Some("birch"), false).await;
    let held = StartMove {
        hold: true,
        ..move_to("db", "birch")
    };
    let id = cluster.client.start_move(&held).await.unwrap().id;
    lose_standbys(&mut cluster, &["db"]).await;
    let is_seeded = |standby: &Standby| standby.moving_to.is_some();
    cluster.standby_until("db", is_seeded).await;
    // Only `--give-up` or an operator may end the move, however ready the replacement is.
    tokio::time::sleep(std::time::Duration::from_secs(3)).await;
    let waiting = cluster.record("db").await.moving;
    assert_eq!(waiting.map(|job| job.id), Some(id));
    cluster.client.abort_move(id).await.unwrap();
    until_mended(&cluster, &["db"]).await;
}

async fn a_return_takes_along_a_disk_that_its_vm_has_gained(cluster: Cluster) {
    cluster.create_for(Some("web"), "root", "ash").await;
    let id = until_completed(&cluster, cluster.client.evacuate(&of("ash")).await).await;
    let away = cluster.record("root").await.owner.host;
    cluster.create_for(Some("web"), "logs", away.as_str()).await;
    until_completed(
        &cluster,
        cluster.client.return_evacuation(&id, &RETURN).await,
    )
    .await;
    for disk in ["root", "logs"] {
        assert_eq!(cluster.record(disk).await.owner.host.as_str(), "ash");
    }
}

async fn a_return_that_waits_for_its_host_holds_up_no_other_order(mut cluster: Cluster) {
    cluster.create_for(Some("web"), "root", "ash").await;
    let id = until_completed(&cluster, cluster.client.evacuate(&of("ash")).await).await;
    cluster.stop_until_down("ash").await;
    let returning = cluster.client.return_evacuation(&id, &RETURN).await;

    let request = MoveVm::default();
    until_completed(&cluster, cluster.client.move_vm("web", &request).await).await;
    let request = StartEvacuation {
        prepare: true,
        ..of(cluster.record("root").await.owner.host.as_str())
    };
    cluster.client.evacuate(&request).await.unwrap();
    let prepared = until(async || cluster.record("root").await.moving).await;
    assert!(prepared.background);

    cluster.agent("ash").start();
    until_completed(&cluster, returning).await;
    assert_eq!(cluster.record("root").await.owner.host.as_str(), "ash");
}

async fn a_cancelled_evacuation_leaves_the_standbys_that_an_operator_is_moving(cluster: Cluster) {
    protected_vm(&cluster).await;
    let id = cluster.client.evacuate(&of("birch")).await.unwrap().id;
    protect(&cluster, "beech").await;
    cluster.client.cancel_evacuation(&id).await.unwrap();
    for disk in DISKS {
        let standby = cluster.standby_until(disk, |_| true).await;
        assert_eq!(standby.moving_to, Some(name("beech")));
    }
}

async fn a_repeated_cancellation_leaves_the_replacement_of_a_dead_standby(mut cluster: Cluster) {
    mend_at_once(&mut cluster).await;
    protected_vm(&cluster).await;
    let id = cluster.client.evacuate(&of("birch")).await.unwrap().id;
    cluster.client.cancel_evacuation(&id).await.unwrap();
    lose_standbys(&mut cluster, &DISKS).await;
    cluster.standby_until(DISKS[0], is_being_mended).await;
    let newest = async || {
        let record = cluster.record(DISKS[0]).await;
        record.standby_locations().last().cloned()
    };
    let before = newest().await;
    cluster.client.cancel_evacuation(&id).await.unwrap();
    assert_eq!(newest().await, before);
}

async fn a_return_takes_along_a_standby_that_its_unit_has_gained(cluster: Cluster) {
    (cluster.agents.values()).for_each(|agent| agent.script(with_common_point));
    protected_vm(&cluster).await;
    let id = until_completed(&cluster, cluster.client.evacuate(&of("birch")).await).await;
    let away = cluster.standby_until(DISKS[0], |_| true).await.host;
    cluster.create_for(Some("web"), "web-new", "ash").await;
    protect(&cluster, away.as_str()).await;
    until_completed(
        &cluster,
        cluster.client.return_evacuation(&id, &RETURN).await,
    )
    .await;
    for disk in [DISKS[0], DISKS[1], "web-new"] {
        let standby = cluster.standby_until(disk, |_| true).await;
        assert_eq!(standby.host.as_str(), "birch");
    }
}

async fn an_evacuation_whose_entry_fills_most_of_a_transaction_can_be_returned(cluster: Cluster) {
    cluster.create("db", "ash").await;
    let id = until_completed(&cluster, cluster.client.evacuate(&of("ash")).await).await;
    // Machines stand in for thousands of disks, since a return lists them even if they have gone.
    let machines = (0..5000).map(|number| (format!("{number:0>120}"), "ash".into()));
    let machines = serde_json::Value::Object(machines.collect());
    crate::intents::store_as_version_9(&cluster, &id, machines).await;
    until_completed(
        &cluster,
        cluster.client.return_evacuation(&id, &RETURN).await,
    )
    .await;
    assert_eq!(cluster.record("db").await.owner.host.as_str(), "ash");
}

async fn a_replacement_that_cannot_be_reached_is_blocked_and_then_redirected(cluster: Cluster) {
    cluster.create("db", "ash").await;
    cluster.protect("db", Some("birch"), false).await;
    cluster.client.cordon_host(&name("aspen")).await.unwrap();
    let old = cluster.record("db").await.standby.unwrap().location.copy;
    let first = std::sync::OnceLock::new();
    cluster.agents["ash"].script(move |report: &mut Report| {
        for standby in report.standbys.iter_mut().filter(|it| it.copy != old) {
            if *first.get_or_init(|| standby.copy) == standby.copy {
                (standby.caught_up, standby.seeded) = (false, Some(false));
                standby.error = Some("no route".to_owned());
            }
        }
    });
    let ordered = cluster.client.evacuate(&of("birch")).await;
    let id = &ordered.as_ref().unwrap().id;
    let is_blocked = |it: &Evacuation| it.blocked.iter().any(|it| it.reason.contains("no route"));
    evacuation_until(&cluster, id, is_blocked).await;
    cluster.client.uncordon_host(&name("aspen")).await.unwrap();
    until_completed(&cluster, ordered).await;
    let standby = cluster.standby_until("db", |_| true).await;
    assert_eq!(standby.host.as_str(), "aspen");
}

async fn a_dry_run_adds_up_the_standbys_that_leave_after_their_disks(cluster: Cluster) {
    for disk in ["first", "second"] {
        cluster.create_for(Some("web"), disk, "ash").await;
        cluster.protect(disk, Some("aspen"), false).await;
    }
    let request = StartEvacuation {
        hosts: vec![name("ash"), name("aspen")],
        dry_run: true,
        ..Default::default()
    };
    // Each disk needs a copy on both of the other hosts.
    for (room, blocked) in [(5 * ALLOCATED_BYTES / 2, 0), (3 * ALLOCATED_BYTES / 2, 1)] {
        cluster.agents["beech"]
            .script(move |report| (report.capacity_bytes, report.free_bytes) = (room, room));
        until(async || (cluster.host("beech").await.free_bytes == room).then_some(())).await;
        let plan = cluster.client.evacuate(&request).await.unwrap();
        assert_eq!(plan.blocked.len(), blocked, "{:?}", plan.blocked);
    }
}

async fn blocked_in_dry_run(cluster: &Cluster, host: &str) -> Vec<Blocked> {
    let request = StartEvacuation {
        dry_run: true,
        ..of(host)
    };
    cluster.client.evacuate(&request).await.unwrap().blocked
}

async fn a_dry_run_lists_a_standby_whose_owner_is_down(mut cluster: Cluster) {
    cluster.create("db", "ash").await;
    cluster.protect("db", Some("birch"), false).await;
    assert!(blocked_in_dry_run(&cluster, "birch").await.is_empty());
    cluster.agent("ash").stop().await;
    until(async || blocked_in_dry_run(&cluster, "birch").await.pop()).await;
}

async fn a_dry_run_lists_the_standbys_of_a_vm_on_two_hosts(cluster: Cluster) {
    protected_vm(&cluster).await;
    assert!(blocked_in_dry_run(&cluster, "birch").await.is_empty());
    cluster.relocate(DISKS[0], "aspen").await;
    let blocked = blocked_in_dry_run(&cluster, "birch").await;
    assert!(blocked[0].reason.contains("vm move web"), "{blocked:?}");
}

async fn a_dry_run_lists_the_standby_of_a_vm_whose_disks_stay_apart_after_one_has_left(
    cluster: Cluster,
) {
    protected_vm(&cluster).await;
    cluster.relocate(DISKS[0], "birch").await;
    // The first disk cannot rejoin the second, whose standby must leave birch too.
    cluster.client.cordon_host(&name("ash")).await.unwrap();
    let blocked = blocked_in_dry_run(&cluster, "birch").await;
    assert_eq!(blocked.len(), 1, "{blocked:?}");
    assert_eq!(blocked[0].disk.as_str(), DISKS[1]);
    assert!(blocked[0].reason.contains("vm move web"), "{blocked:?}");
}

async fn a_vm_on_two_hosts_is_not_moved_to_the_new_standbys_that_wait_for_that_move(
    cluster: Cluster,
) {
    protected_vm(&cluster).await;
    cluster.relocate(DISKS[0], "aspen").await;
    cluster.client.evacuate(&of("birch")).await.unwrap();
    let standby = (cluster.standby_until(DISKS[0], |it| it.moving_to.is_some())).await;
    let request = MoveVm {
        to: standby.moving_to,
        ..Default::default()
    };
    let refusal = cluster.client.move_vm("web", &request).await.unwrap_err();
    assert!(refusal.to_string().contains("new standby"), "{refusal}");
}

async fn a_new_standby_that_is_alone_on_its_host_is_blocked_until_the_others_join_it(
    cluster: Cluster,
) {
    protected_vm(&cluster).await;
    // The first disk's standby ends up on aspen, and the second's keeps its old point on birch.
    for host in ["aspen", "birch", "ash"] {
        cluster.relocate(DISKS[0], host).await;
    }
    cluster.client.cordon_host(&name("aspen")).await.unwrap();
    let advises = |it: &Blocked| it.reason.contains("vm protect web --to beech");
    let foreseen = blocked_in_dry_run(&cluster, "birch").await;
    assert!(foreseen.iter().any(advises), "{foreseen:?}");
    let ordered = cluster.client.evacuate(&of("birch")).await;
    let id = &ordered.as_ref().unwrap().id;
    evacuation_until(&cluster, id, |it| it.blocked.iter().any(advises)).await;
    cluster.agents["beech"].script(with_common_point);
    protect(&cluster, "beech").await;
    until_completed(&cluster, ordered).await;
}

async fn a_vm_with_a_disk_on_every_host_is_brought_together_on_one(cluster: Cluster) {
    let hosts = ["ash", "aspen", "birch", "beech"];
    for host in hosts {
        cluster.create_for(Some("web"), host, host).await;
    }
    let ordered = cluster.client.move_vm("web", &MoveVm::default()).await;
    until_completed(&cluster, ordered).await;
    let home = cluster.record("ash").await.owner.host;
    for disk in hosts {
        assert_eq!(cluster.record(disk).await.owner.host, home);
    }
}

async fn a_queued_move_of_a_vm_gives_up_on_a_dead_host(mut cluster: Cluster) {
    cluster.create_for(Some("web"), "db", "ash").await;
    cluster.agents["beech"].state.lock().declines = true;
    for disk in ["first", "second"] {
        cluster.create(disk, "ash").await;
        (cluster.client.start_move(&move_to(disk, "beech")).await).unwrap();
    }
    let request = MoveVm {
        to: Some(name("birch")),
        give_up_seconds: Some(1),
    };
    let ordered = cluster.client.move_vm("web", &request).await.unwrap();
    assert_eq!(ordered.moves[0].state, MoveState::Queued);
    cluster.agent("birch").stop().await;
    let ended = evacuation_until(&cluster, &ordered.id, |it| it.state.is_final()).await;
    assert!(ended.error.unwrap().contains("gave up"));
}

async fn the_standbys_of_a_vm_win_their_disks_in_one_transaction(cluster: Cluster) {
    assert_no_standby_wins_alone(cluster, |copy, from, id| Change::Failover {
        copy,
        from,
        id,
        lost_writes: false,
    })
    .await;
}

async fn a_failover_of_a_live_host_commits_its_handoffs_in_one_transaction(cluster: Cluster) {
    assert_no_standby_wins_alone(cluster, |copy, from, id| Change::Commit {
        copy,
        from,
        id,
        move_stats: Default::default(),
    })
    .await;
}

async fn assert_no_standby_wins_alone(
    cluster: Cluster,
    change: fn(CopyId, Epoch, MoveId) -> Change,
) {
    let disks = [("root", "birch"), ("data", "beech")];
    for (disk, standby) in disks {
        cluster.create_for(Some("web"), disk, "ash").await;
        cluster.protect(disk, Some(standby), true).await;
        cluster.standby_until(disk, |it| it.can_promote).await;
    }
    cluster.decline_handoffs(true);
    let client = cluster.client.clone();
    let order = tokio::spawn(async move { client.start_failover(&name("ash")).await });
    let ask = async |(disk, standby): (&str, &str)| {
        let is_released = |it: &DiskRecord| it.moving.as_ref().is_some_and(|job| !job.held);
        let record = until(async || Some(cluster.record(disk).await).filter(is_released)).await;
        let job = record.moving.as_ref().unwrap();
        let change = change(job.to.copy, record.epoch, job.id);
        (cluster.agents[standby].compare_and_swap(&record, change)).await
    };
    assert!(ask(disks[0]).await.is_err());
    assert_eq!(cluster.record("root").await.owner.host.as_str(), "ash");

    cluster.decline_handoffs(false);
    for (disk, standby) in disks {
        cluster.until_served_by(disk, standby).await;
    }
    order.abort();
}

async fn a_failover_that_only_waits_keeps_no_vm_from_the_next(cluster: Cluster) {
    // The first disk is promoted, but is never said to be served.
    cluster.agents["birch"].script(|report| {
        let owners = report
            .copies
            .iter_mut()
            .filter(|it| it.state == agent::CopyState::Serving);
        owners.for_each(|it| it.state = agent::CopyState::Closed);
    });
    let fail_over = async |disk, standby: &str| {
        cluster.protect(disk, Some(standby), true).await;
        cluster.standby_until(disk, |it| it.can_promote).await;
        cluster.client.start_failover(&name("ash")).await.unwrap();
        cluster
            .disk_until(disk, |it| it.owner.as_str() == standby)
            .await;
    };
    for disk in ["root", "data"] {
        cluster.create_for(Some("web"), disk, "ash").await;
    }
    cluster.protect("root", Some("birch"), true).await;
    cluster.standby_until("root", |it| it.can_promote).await;
    fail_over("data", "beech").await;
    until(async || cluster.client.remove_standby(&name("data")).await.ok()).await;
    cluster.relocate("data", "ash").await;
    fail_over("data", "aspen").await;
}
