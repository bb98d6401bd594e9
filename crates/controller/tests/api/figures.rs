//! A dry run, an estimate and a count of bytes are true, or say that they are not known.

use tidewater_api::agent::CopyState;
use tidewater_api::*;

use crate::agent::ALLOCATED_BYTES;
use crate::cluster::{Cluster, move_to, name, until};
use crate::evacuations::{evacuation_until, of};

on_both_registries! {
    a_dry_run_counts_the_standby_that_a_promotion_leaves_behind,
    a_copy_that_does_not_advance_gives_no_estimate,
    an_evacuation_that_is_blocked_or_paused_has_no_estimate,
    a_disk_whose_copy_is_lost_in_the_middle_of_its_move_is_blocked,
    a_lost_owner_that_has_not_given_up_its_former_standby_is_blocked,
    an_abort_hides_no_obstacle_of_the_standby,
    the_data_of_new_standbys_is_counted_and_outlasts_the_disk,
    a_disk_whose_owner_has_not_reported_is_not_counted_as_empty,
}

fn dry_run(host: &str) -> StartEvacuation {
    StartEvacuation {
        dry_run: true,
        ..of(host)
    }
}

async fn a_dry_run_counts_the_standby_that_a_promotion_leaves_behind(cluster: Cluster) {
    cluster.create("db", "ash").await;
    cluster.protect("db", Some("birch"), false).await;
    let plan = cluster.client.evacuate(&dry_run("ash")).await.unwrap();
    assert_eq!(plan.blocked, []);
    for host in ["aspen", "beech"] {
        cluster.client.cordon_host(&name(host)).await.unwrap();
    }
    let plan = cluster.client.evacuate(&dry_run("ash")).await.unwrap();
    assert!(
        plan.blocked[0]
            .reason
            .contains("no host can take its standby")
    );
    assert_eq!(plan.seconds_left, None);
}

async fn a_copy_that_does_not_advance_gives_no_estimate(cluster: Cluster) {
    cluster.create("db", "ash").await;
    cluster.create("log", "ash").await;
    cluster.protect("db", Some("birch"), false).await;
    cluster.decline_handoffs(true);
    // Only heartbeats are sent.
    cluster.agents["ash"].script(|report| {
        report.registration.uplink_bytes_per_second = None;
        (report.moves.iter_mut()).for_each(|job| job.copy_bytes_per_second = 100);
        for standby in &mut report.standbys {
            (standby.caught_up, standby.bytes_per_second) = (false, 100);
            standby.bytes_remaining = ALLOCATED_BYTES;
        }
    });
    until(async || {
        cluster
            .host("ash")
            .await
            .uplink_bytes_per_second
            .is_none()
            .then_some(())
    })
    .await;
    let ordered = cluster.client.evacuate(&of("birch")).await.unwrap();
    assert_eq!((ordered.standbys_left, ordered.seconds_left), (1, None));
    let id = cluster
        .client
        .start_move(&move_to("log", "beech"))
        .await
        .unwrap()
        .id;
    let shown = async || cluster.client.show_move(id).await.ok();
    let job = until(async || shown().await.filter(|it| it.copy_bytes_per_second > 0)).await;
    assert_eq!(job.seconds_left, None);
}

async fn an_evacuation_that_is_blocked_or_paused_has_no_estimate(mut cluster: Cluster) {
    cluster.create("db", "ash").await;
    cluster.decline_handoffs(true);
    let ordered = cluster.client.evacuate(&of("ash")).await.unwrap();
    let id = &ordered.id;
    assert!(ordered.seconds_left.is_some());
    assert_eq!(
        cluster
            .client
            .pause_evacuation(id)
            .await
            .unwrap()
            .seconds_left,
        None
    );
    cluster.client.resume_evacuation(id).await.unwrap();
    cluster.decline_handoffs(false);
    evacuation_until(&cluster, id, |it| it.state.is_final()).await;

    cluster.stop_until_down("ash").await;
    let request = ReturnEvacuation { hold: false };
    let returning = cluster
        .client
        .return_evacuation(id, &request)
        .await
        .unwrap();
    assert_eq!((returning.blocked.len(), returning.seconds_left), (1, None));
}

async fn a_disk_whose_copy_is_lost_in_the_middle_of_its_move_is_blocked(cluster: Cluster) {
    cluster.create("db", "ash").await;
    cluster.decline_handoffs(true);
    let id = cluster.client.evacuate(&of("ash")).await.unwrap().id;
    until(async || cluster.record("db").await.moving.filter(|it| it.admitted)).await;
    cluster.agents["ash"].script(|report| {
        report.moves.clear();
        (report.copies.iter_mut()).for_each(|copy| copy.state = CopyState::Missing);
    });
    let says_why = |it: &Blocked| it.reason.contains("its copy on ash does not serve");
    let shown = evacuation_until(&cluster, &id, |it| it.blocked.iter().any(says_why)).await;
    assert_eq!((shown.disks_left, shown.seconds_left), (1, None));
}

async fn a_lost_owner_that_has_not_given_up_its_former_standby_is_blocked(mut cluster: Cluster) {
    cluster.create("db", "ash").await;
    cluster.protect("db", Some("birch"), true).await;
    let old = cluster.record("db").await.standby.unwrap().location.copy;
    cluster.agents["ash"].script(move |report| {
        (report.copies.iter_mut()).for_each(|copy| copy.awaited_standby = Some(old));
    });
    let id = cluster.client.evacuate(&of("birch")).await.unwrap().id;
    let has_left = |standby: &Standby| standby.host.as_str() != "birch";
    cluster.standby_until("db", has_left).await;
    cluster.stop_until_down("ash").await;
    let says_why = |it: &Blocked| {
        it.reason
            .ends_with("former standby on birch, and ash is down")
    };
    let shown = evacuation_until(&cluster, &id, |it| it.blocked.iter().any(says_why)).await;
    assert_eq!(shown.state, EvacuationState::Running);
}

async fn an_abort_hides_no_obstacle_of_the_standby(mut cluster: Cluster) {
    cluster.create("db", "ash").await;
    cluster.protect("db", Some("aspen"), false).await;
    cluster.agents["ash"].script(|report| report.standbys.clear());
    cluster.decline_handoffs(true);
    let order = StartEvacuation {
        racks: vec!["a".to_owned()],
        ..Default::default()
    };
    let id = cluster.client.evacuate(&order).await.unwrap().id;
    let job = until(async || cluster.record("db").await.moving).await;
    cluster.client.abort_move(job.id).await.unwrap();
    cluster.stop_until_down("ash").await;
    let says_why = |it: &Blocked| {
        it.reason.starts_with("its move was aborted") && it.reason.ends_with("ash is down")
    };
    evacuation_until(&cluster, &id, |it| it.blocked.iter().any(says_why)).await;
}

async fn the_data_of_new_standbys_is_counted_and_outlasts_the_disk(mut cluster: Cluster) {
    cluster.create("promoted", "birch").await;
    cluster.protect("promoted", Some("aspen"), false).await;
    cluster.create("db", "ash").await;
    cluster.protect("db", Some("birch"), false).await;
    let id = cluster.client.evacuate(&of("birch")).await.unwrap().id;
    let ended = evacuation_until(&cluster, &id, |it| it.state.is_final()).await;
    assert_eq!(ended.bytes_seeded, Some(2 * ALLOCATED_BYTES));
    cluster.client.remove_standby(&name("db")).await.unwrap();
    cluster.replace_leader().await;
    let later = evacuation_until(&cluster, &id, |_| true).await;
    assert_eq!(later.bytes_seeded, ended.bytes_seeded);
}

async fn a_disk_whose_owner_has_not_reported_is_not_counted_as_empty(mut cluster: Cluster) {
    let size_bytes = cluster.create("db", "ash").await.size_bytes;
    cluster.decline_handoffs(true);
    let id = cluster.client.evacuate(&of("ash")).await.unwrap().id;
    cluster.agent("ash").stop().await;
    cluster.replace_leader().await;
    let shown = evacuation_until(&cluster, &id, |_| true).await;
    assert_eq!(
        (shown.bytes_remaining, shown.moves[0].bytes_remaining),
        (size_bytes, size_bytes)
    );
    assert!(shown.is_unheard && shown.seconds_left.is_none());
}
