//! Tests of evacuations, from the operator's order to the empty host.

use futures_util::future::join_all;
use tidewater_api::*;

use crate::agent::ALLOCATED_BYTES;
use crate::cluster::{Cluster, Kind, assert_refused, move_to, name, patiently, until};

on_both_registries! {
    an_evacuation_outlives_its_leader_and_empties_a_rack_of_disks_and_standbys,
    a_dry_run_plans_and_an_impossible_order_is_refused_and_neither_changes_anything,
    an_evacuation_is_paused_resumed_and_cancelled,
    what_has_not_left_is_still_counted_after_the_end,
    a_disk_whose_standby_must_leave_too_is_blocked_once,
    cancelling_again_leaves_a_later_evacuation_alone,
    a_replacement_that_never_catches_up_takes_over_once_its_point_is_the_newer,
    a_silent_destination_is_replaced,
    a_host_is_not_empty_while_guests_wait_for_its_replaced_standby,
    a_return_does_not_wait_for_a_deleted_disk_whose_copy_is_kept,
    a_vms_disks_go_to_one_host_and_stay_if_one_of_them_does,
    an_evacuation_needs_two_other_hosts_for_a_disk_and_its_standby,
    a_cordoned_host_that_dies_with_a_guest_raises_an_alert_under_any_leader,
}

pub(crate) fn of(host: &str) -> StartEvacuation {
    StartEvacuation {
        hosts: vec![name(host)],
        ..Default::default()
    }
}

pub(crate) async fn evacuation_until(
    cluster: &Cluster,
    id: &str,
    is_so: impl Fn(&Evacuation) -> bool,
) -> Evacuation {
    until(async || cluster.client.evacuation(id).await.ok().filter(&is_so)).await
}

fn count(evacuation: &Evacuation, state: MoveState) -> usize {
    evacuation
        .moves
        .iter()
        .filter(|job| job.state == state)
        .count()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_evacuation_that_is_counted_in_slices_shows_each_disk_once() {
    patiently(async {
        let cluster = &Cluster::start(Kind::Embedded).await;
        for vm in 0..9 {
            let create = async |index| {
                let disk = format!("disk-{vm}-{index}");
                let vm = (index < 2).then(|| format!("vm-{vm}"));
                cluster.create_for(vm.as_deref(), &disk, "ash").await
            };
            join_all((0..30).map(create)).await;
        }
        cluster.decline_handoffs(true);
        let id = cluster.client.evacuate(&of("ash")).await.unwrap().id;
        let shown = evacuation_until(cluster, &id, |it| {
            let bytes = it.moves.iter().map(|job| job.bytes_remaining);
            it.moves.len() == 270
                && it.blocked.is_empty()
                && it.bytes_remaining == bytes.sum::<u64>()
        });
        let shown = shown.await;
        assert_eq!((shown.disks_left, shown.standbys_left), (270, 0));
        assert!(shown.bytes_remaining >= 250 * ALLOCATED_BYTES);
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_large_evacuation_is_answered_with_its_moves_unless_its_client_does_not_wait() {
    patiently(async {
        let cluster = &Cluster::start(Kind::Embedded).await;
        for (host, batch) in ["ash", "aspen"]
            .into_iter()
            .flat_map(|it| (0..9).map(move |n| (it, n)))
        {
            let create = async |index| {
                cluster
                    .create(&format!("{host}-{batch}-{index}"), host)
                    .await
            };
            join_all((0..30).map(create)).await;
        }
        cluster.decline_handoffs(true);
        let order = |host| StartEvacuation {
            to: vec![name("birch")],
            ..of(host)
        };

        let whole = cluster.client.evacuate(&order("ash")).await.unwrap();
        let prompt = cluster
            .client
            .evacuate_promptly(&order("aspen"))
            .await
            .unwrap();

        assert_eq!((whole.moves.len(), prompt.disks_left), (270, 270));
        evacuation_until(cluster, &prompt.id, |it| it.moves.len() == 270).await;
    })
    .await;
}

async fn an_evacuation_outlives_its_leader_and_empties_a_rack_of_disks_and_standbys(
    mut cluster: Cluster,
) {
    for index in 0..6 {
        cluster.create(&format!("disk-{index}"), "ash").await;
    }
    cluster.protect("disk-0", Some("birch"), false).await;
    cluster.create("guarded", "birch").await;
    cluster.protect("guarded", Some("aspen"), false).await;
    cluster.decline_handoffs(true);
    cluster.agent("ash").script(|report| {
        report.guests.insert(name("disk-1"), 1);
    });

    let order = StartEvacuation {
        racks: vec!["a".to_owned()],
        ..Default::default()
    };
    let ordered = cluster.client.evacuate(&order).await.unwrap();
    assert_eq!(ordered.moves.len(), 6);
    assert!(
        ordered.moves[5]
            .waiting
            .as_ref()
            .unwrap()
            .contains("fill the link of ash")
    );
    assert_eq!(
        cluster.client.evacuate(&of("ash")).await.unwrap().id,
        ordered.id
    );
    assert_refused(
        cluster.client.start_move(&move_to("guarded", "ash")).await,
        "being evacuated",
    );

    cluster.replace_leader().await;
    cluster.decline_handoffs(false);
    let ended = evacuation_until(&cluster, &ordered.id, |evacuation| {
        evacuation.state.is_final()
    })
    .await;
    assert_eq!(
        (ended.state, count(&ended, MoveState::Completed)),
        (EvacuationState::Completed, 6)
    );
    assert!(
        ordered
            .moves
            .iter()
            .all(|first| ended.moves.iter().any(|last| last.id == first.id))
    );
    let promoted = cluster.record("disk-0").await;
    assert_eq!(promoted.owner.host.as_str(), "birch");
    assert_eq!(promoted.standby.unwrap().location.host.as_str(), "beech");
    assert_eq!(
        cluster
            .standby_until("guarded", |_| true)
            .await
            .host
            .as_str(),
        "beech"
    );

    let ash = cluster.host("ash").await;
    let aspen = cluster.host("aspen").await;
    assert!(ash.cordoned && !ash.safe_to_power_off && aspen.safe_to_power_off);
    assert!(
        !cluster
            .client
            .uncordon_host(&ash.name)
            .await
            .unwrap()
            .cordoned
    );
}

async fn a_dry_run_plans_and_an_impossible_order_is_refused_and_neither_changes_anything(
    cluster: Cluster,
) {
    cluster.create("db", "ash").await;
    cluster.create("log", "ash").await;
    let plan = cluster
        .client
        .evacuate(&StartEvacuation {
            dry_run: true,
            ..of("ash")
        })
        .await
        .unwrap();
    assert_eq!(
        (plan.state, count(&plan, MoveState::Queued)),
        (EvacuationState::Planned, 2)
    );
    assert_eq!(plan.seconds_left.unwrap().round(), 21.0);

    let everything = StartEvacuation {
        racks: vec!["a".to_owned(), "b".to_owned()],
        ..Default::default()
    };
    assert_refused(
        cluster.client.evacuate(&everything).await,
        "no host can take it",
    );
    assert_refused(cluster.client.evacuate(&of("oak")).await, "no host oak");
    assert_eq!(cluster.client.evacuations().await.unwrap(), []);
    assert!(!cluster.host("ash").await.cordoned);
}

async fn an_evacuation_is_paused_resumed_and_cancelled(cluster: Cluster) {
    for index in 0..10 {
        cluster.create(&format!("disk-{index}"), "ash").await;
    }
    cluster.decline_handoffs(true);
    let id = cluster.client.evacuate(&of("ash")).await.unwrap().id;
    let queued = count(
        &cluster.client.pause_evacuation(&id).await.unwrap(),
        MoveState::Queued,
    );
    cluster.decline_handoffs(false);
    let paused = evacuation_until(&cluster, &id, |evacuation| {
        count(evacuation, MoveState::Completed) == 10 - queued
    })
    .await;
    assert_eq!(count(&paused, MoveState::Queued), queued);

    cluster.decline_handoffs(true);
    assert!(
        count(
            &cluster.client.resume_evacuation(&id).await.unwrap(),
            MoveState::Queued
        ) < queued
    );
    let cancelled = cluster.client.cancel_evacuation(&id).await.unwrap();
    assert!(
        cancelled.moves.iter().all(|job| job.state.is_final())
            && count(&cancelled, MoveState::Aborted) > 0
    );
    assert_refused(cluster.client.resume_evacuation(&id).await, "has ended");
}

async fn what_has_not_left_is_still_counted_after_the_end(cluster: Cluster) {
    cluster.create("db", "ash").await;
    cluster.decline_handoffs(true);
    let id = cluster.client.evacuate(&of("ash")).await.unwrap().id;
    let cancelled = cluster.client.cancel_evacuation(&id).await.unwrap();
    assert_eq!(
        (cancelled.disks_left, cancelled.bytes_remaining),
        (1, ALLOCATED_BYTES)
    );

    let second = cluster.client.evacuate(&of("ash")).await.unwrap();
    assert_eq!(
        cluster.client.evacuation(&id).await.unwrap().moves,
        cancelled.moves
    );
    cluster.client.abort_move(second.moves[0].id).await.unwrap();
    let failed = evacuation_until(&cluster, &second.id, |evacuation| {
        evacuation.state.is_final()
    })
    .await;
    assert_eq!(
        (failed.state, failed.disks_left),
        (EvacuationState::Failed, 1)
    );
    assert_eq!(failed.seconds_left, None);
}

async fn a_disk_whose_standby_must_leave_too_is_blocked_once(cluster: Cluster) {
    cluster.create("db", "ash").await;
    cluster.create("log", "ash").await;
    cluster.protect("db", Some("aspen"), false).await;
    cluster.agents["ash"].script(|report| {
        report
            .standbys
            .iter_mut()
            .for_each(|standby| standby.caught_up = false)
    });
    cluster.decline_handoffs(true);
    let order = StartEvacuation {
        racks: vec!["a".to_owned()],
        ..Default::default()
    };
    let id = cluster.client.evacuate(&order).await.unwrap().id;
    cluster
        .client
        .abort_move(cluster.record("db").await.moving.unwrap().id)
        .await
        .unwrap();

    let blocked = cluster.client.evacuation(&id).await.unwrap().blocked;
    assert_eq!(
        blocked,
        [Blocked {
            disk: name("db"),
            reason: "its move was aborted".to_owned()
        }]
    );
}

async fn cancelling_again_leaves_a_later_evacuation_alone(cluster: Cluster) {
    cluster.create("db", "ash").await;
    cluster.protect("db", Some("birch"), false).await;
    cluster.agents["ash"].script(|report| {
        report
            .standbys
            .iter_mut()
            .for_each(|standby| standby.caught_up = false)
    });
    let replacement = async || {
        cluster
            .record("db")
            .await
            .standby
            .unwrap()
            .replacement_location()
            .cloned()
    };
    let first = cluster.client.evacuate(&of("birch")).await.unwrap().id;
    cluster.client.cancel_evacuation(&first).await.unwrap();
    assert_eq!(replacement().await, None);

    cluster.client.evacuate(&of("birch")).await.unwrap();
    let seeding = until(&replacement).await;
    cluster.client.cancel_evacuation(&first).await.unwrap();
    assert_eq!(replacement().await, Some(seeding));
}

async fn a_replacement_that_never_catches_up_takes_over_once_its_point_is_the_newer(
    cluster: Cluster,
) {
    cluster.create("db", "ash").await;
    cluster.protect("db", Some("birch"), false).await;
    let old = cluster.record("db").await.standby.unwrap().location.copy;
    cluster.agents["ash"].script(move |report| {
        for standby in &mut report.standbys {
            let lag_seconds = if standby.copy == old { 20.0 } else { 10.0 };
            (standby.caught_up, standby.lag_seconds) = (false, Some(lag_seconds));
        }
    });
    cluster.client.evacuate(&of("birch")).await.unwrap();
    let standby = async || cluster.record("db").await.standby;
    until(async || standby().await.filter(|it| it.location.copy != old)).await;
}

async fn a_silent_destination_is_replaced(cluster: Cluster) {
    cluster.create("db", "ash").await;
    cluster.decline_handoffs(true);
    let ordered = cluster.client.evacuate(&of("ash")).await.unwrap();
    let first_try = cluster.record("db").await.moving.unwrap().to.copy;
    cluster.agents["ash"].script(move |report| {
        report
            .moves
            .iter_mut()
            .filter(|job| job.to == first_try)
            .for_each(|job| job.peer_silent_seconds = 11.0);
    });
    let turned = evacuation_until(&cluster, &ordered.id, |evacuation| {
        evacuation.moves[0].to != ordered.moves[0].to
    })
    .await;
    cluster.decline_handoffs(false);
    assert_eq!(
        cluster
            .move_until(ordered.moves[0].id, MoveState::Completed)
            .await
            .to,
        turned.moves[0].to
    );
}

async fn a_vms_disks_go_to_one_host_and_stay_if_one_of_them_does(cluster: Cluster) {
    for (vm, disk) in [
        ("web", "web-0"),
        ("web", "web-1"),
        ("web", "web-2"),
        ("db", "db-0"),
        ("db", "db-1"),
    ] {
        cluster.create_for(Some(vm), disk, "ash").await;
    }
    let late = cluster.record("db-1").await.id;
    cluster.agents["ash"].script(move |report| {
        report
            .moves
            .iter_mut()
            .filter(|job| job.disk == late)
            .for_each(|job| job.phase = agent::Phase::Mirroring);
    });
    let id = cluster.client.evacuate(&of("ash")).await.unwrap().id;
    let is_halfway = |evacuation: &Evacuation| {
        count(evacuation, MoveState::Completed) == 3 && count(evacuation, MoveState::Ready) == 1
    };
    let halfway = evacuation_until(&cluster, &id, is_halfway).await;
    let (web, db): (Vec<_>, Vec<_>) = halfway.moves.iter().partition(|job| job.state.is_final());
    assert!(
        web.iter().all(|job| job.to == web[0].to)
            && db.iter().all(|job| job.held && job.to == db[0].to)
    );

    cluster.client.abort_move(db[0].id).await.unwrap();
    let ended = evacuation_until(&cluster, &id, |evacuation| evacuation.state.is_final()).await;
    assert_eq!(
        (ended.state, count(&ended, MoveState::Aborted)),
        (EvacuationState::Failed, 2)
    );
}

async fn a_host_is_not_empty_while_guests_wait_for_its_replaced_standby(mut cluster: Cluster) {
    cluster.create("db", "ash").await;
    cluster.protect("db", Some("birch"), true).await;
    let old = cluster.record("db").await.standby.unwrap().location;
    cluster.agent("ash").script(move |report| {
        for copy in &mut report.copies {
            copy.awaited_standby = Some(old.copy);
        }
    });
    let ordered = cluster.client.evacuate(&of("birch")).await.unwrap();
    cluster
        .standby_until("db", |standby| standby.host.as_str() != "birch")
        .await;
    // The evacuation would end within this time, if it did not wait for the owner.
    tokio::time::sleep(std::time::Duration::from_secs(2)).await;
    assert!(!cluster.host("birch").await.safe_to_power_off);
    let waiting = cluster.client.evacuation(&ordered.id).await.unwrap();
    assert!(!waiting.state.is_final());

    cluster.agent("ash").script(|_| {});
    evacuation_until(&cluster, &ordered.id, |it| {
        it.state == EvacuationState::Completed
    })
    .await;
    assert!(cluster.host("birch").await.safe_to_power_off);
}

async fn a_return_does_not_wait_for_a_deleted_disk_whose_copy_is_kept(mut cluster: Cluster) {
    let is_completed = |it: &Evacuation| it.state == EvacuationState::Completed;
    cluster.create("db", "ash").await;
    let id = cluster.client.evacuate(&of("ash")).await.unwrap().id;
    evacuation_until(&cluster, &id, is_completed).await;
    let owner = cluster.record("db").await.owner.host;
    cluster.stop_until_down(owner.as_str()).await;
    cluster.client.delete_disk(&name("db")).await.unwrap();

    let request = ReturnEvacuation::default();
    let back = cluster.client.return_evacuation(&id, &request).await;
    evacuation_until(&cluster, &back.unwrap().id, is_completed).await;
}

async fn an_evacuation_needs_two_other_hosts_for_a_disk_and_its_standby(cluster: Cluster) {
    cluster.create("db", "ash").await;
    cluster.protect("db", Some("birch"), true).await;
    let order = StartEvacuation {
        hosts: ["ash", "birch", "aspen"].map(name).to_vec(),
        ..Default::default()
    };
    assert_refused(cluster.client.evacuate(&order).await, "cannot evacuate db");
}

async fn a_cordoned_host_that_dies_with_a_guest_raises_an_alert_under_any_leader(
    mut cluster: Cluster,
) {
    cluster.create("db", "birch").await;
    cluster.agent("ash").script(|report| {
        report.guests.insert(name("db"), 1);
    });
    cluster.client.cordon_host(&name("ash")).await.unwrap();
    until(async || {
        let entry = cluster.registry.get("host/ash").await.ok()??;
        (String::from_utf8_lossy(&entry.value).contains("has_guests")).then_some(())
    })
    .await;
    cluster.stop_until_down("ash").await;
    for _ in 0..2 {
        until(async || cluster.alert(AlertKind::HostDown).await).await;
        cluster.kill_controllers().await;
        cluster.start_controllers().await;
    }
}
