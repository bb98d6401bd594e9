//! Tests of adding, watching and promoting standbys.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Instant;

use tidewater_api::*;
use tidewater_ownership::{Epoch, KeepReason, Sequence};

use crate::cluster::{Cluster, assert_refused, move_to, name, until};

on_both_registries! {
    a_removed_standby_keeps_its_stream_while_guests_wait_for_it,
    a_removed_standbys_enrolled_replacement_keeps_its_stream_too,
    a_standby_goes_to_another_rack_and_exchanges_roles_on_promotion,
    lag_grows_in_silence_and_through_a_change_of_leader_and_its_alert_clears,
    a_lag_alert_outlasts_a_report_of_unknown_age,
    a_lag_alert_outlasts_a_dip_below_its_level,
    prometheus_is_told_of_a_lag_of_six_seconds_and_not_of_four,
    a_new_leader_gives_an_owner_that_is_connecting_time_to_measure_the_lag,
    a_new_leader_alerts_on_an_owner_that_never_reaches_its_standby,
    a_new_leader_shows_a_lag_alert_before_it_can_call_the_silent_owner_down,
    no_leader_credits_a_rolled_back_standby_with_the_lag_that_its_owner_still_reports,
    a_new_leader_knows_no_lag_of_a_standby_that_nobody_hears,
    a_standby_that_lost_its_point_is_seeding_and_offers_nothing,
    a_standby_that_fell_silent_while_seeding_stays_seeded_when_its_owner_forgets_it,
    without_its_owner_an_async_standby_is_recovered_from_and_never_promoted,
    a_standby_that_could_not_grow_is_recovered_at_its_own_size,
    a_disk_that_is_recovered_from_a_replaced_standby_is_dated_by_its_point,
    a_sync_standby_is_promoted_over_a_dead_owner_and_its_move,
    a_promotion_that_fails_names_the_move_that_it_has_aborted,
    a_promotion_that_loses_its_owner_is_withdrawn_even_if_nobody_waits,
    the_second_of_two_overlapping_promotions_succeeds_and_promotes_nothing_back,
    lag_is_unknown_when_no_host_has_measured_it_whatever_the_point_is_dated,
    a_standby_that_is_down_is_behind_if_it_has_a_point_and_seeding_if_not_under_any_leader,
    a_standby_says_whether_it_can_be_promoted_and_promotion_agrees,
    a_standby_that_goes_with_its_host_raises_an_alert_until_an_operator_acts,
    a_copy_that_was_kept_before_the_registry_was_lost_is_no_lost_standby,
    a_standby_in_its_owners_rack_raises_an_alert,
    a_standby_that_is_removed_just_after_its_owner_has_died_is_kept,
    a_vm_is_not_failed_over_on_the_owners_word_for_a_standby_that_has_stopped,
}

async fn a_standby_goes_to_another_rack_and_exchanges_roles_on_promotion(cluster: Cluster) {
    cluster.create("db", "ash").await;
    assert_refused(
        cluster.client.promote_standby(&name("db")).await,
        "no standby",
    );
    let standby = cluster.protect("db", None, false).await;
    assert_eq!(cluster.host(standby.host.as_str()).await.rack, "b");
    assert_refused(
        cluster
            .client
            .add_standby(&name("db"), &AddStandby::default())
            .await,
        "already has",
    );

    let disk = cluster.client.promote_standby(&name("db")).await.unwrap();
    assert_eq!((disk.owner, disk.epoch), (standby.host, Epoch(2)));
    assert_eq!(disk.standby.unwrap().host.as_str(), "ash");
    assert_eq!(
        cluster
            .client
            .remove_standby(&name("db"))
            .await
            .unwrap()
            .standby,
        None
    );
}

async fn lag_grows_in_silence_and_through_a_change_of_leader_and_its_alert_clears(
    mut cluster: Cluster,
) {
    cluster.create("db", "ash").await;
    cluster.protect("db", Some("birch"), false).await;
    cluster.agent("ash").stop().await;
    let stopped = Instant::now();
    for _ in 0..2 {
        let alert = until(async || cluster.alert(AlertKind::StandbyLag).await).await;
        let silent_seconds = stopped.elapsed().as_secs_f64();
        let standby = cluster.standby_until("db", |_| true).await;
        assert!(
            standby.lag_seconds >= silent_seconds.max(5.0),
            "{standby:?} after {silent_seconds}"
        );
        assert_eq!(
            (standby.state, alert.disk),
            (StandbyState::Behind, Some(name("db")))
        );
        cluster.kill_controllers().await;
        cluster.start_controllers().await;
    }
    cluster.agent("ash").start();
    until(async || {
        cluster
            .client
            .alerts()
            .await
            .unwrap()
            .is_empty()
            .then_some(())
    })
    .await;
}

/// Replaces the leader. The owner's first `reports` to the new one have no lag, as after a handoff, and
/// the standby's host has only an old measurement. Returns whether a lag alert is firing.
async fn alerts_on_connecting_owner(mut cluster: Cluster, reports: u64) -> bool {
    cluster.create("db", "ash").await;
    cluster.protect("db", Some("birch"), false).await;
    cluster.kill_controllers().await;
    cluster.agents["birch"].script(|report| {
        (report.lag_bounds.values_mut()).for_each(|bound| bound.seconds += 6.0);
    });
    cluster.agent("ash").stop().await;
    let answered = AtomicU64::new(0);
    cluster.agents["ash"].script(move |report| {
        if answered.fetch_add(report.echo.is_some().into(), Relaxed) < reports {
            let standby = &mut report.standbys[0];
            (standby.lag_seconds, standby.seeded, standby.caught_up) = (None, None, false);
        }
    });
    cluster.start_controllers().await;
    cluster.agent("ash").start();
    cluster.alert(AlertKind::StandbyLag).await.is_some()
}

async fn a_new_leader_gives_an_owner_that_is_connecting_time_to_measure_the_lag(cluster: Cluster) {
    assert!(!alerts_on_connecting_owner(cluster, 10).await);
}

async fn a_new_leader_alerts_on_an_owner_that_never_reaches_its_standby(cluster: Cluster) {
    assert!(alerts_on_connecting_owner(cluster, u64::MAX).await);
}

async fn a_new_leader_shows_a_lag_alert_before_it_can_call_the_silent_owner_down(
    mut cluster: Cluster,
) {
    cluster.create("db", "ash").await;
    cluster.protect("db", Some("birch"), false).await;
    cluster.agent("ash").stop().await;
    until(async || cluster.alert(AlertKind::StandbyLag).await).await;
    cluster.kill_controllers().await;
    cluster.start_controllers().await;

    let alerts = cluster.client.alerts().await.unwrap();
    let kinds = Vec::from_iter(alerts.iter().map(|alert| alert.kind));
    assert_eq!(kinds, [AlertKind::StandbyLag]);
}

/// An agent's first report is such a one, and a new leader has no other way to know the lag.
async fn a_lag_alert_outlasts_a_report_of_unknown_age(mut cluster: Cluster) {
    cluster.create("db", "ash").await;
    cluster.protect("db", Some("birch"), false).await;
    let lagging = |report: &mut agent::Report| report.standbys[0].lag_seconds = Some(60.0);
    cluster.agents["ash"].script(lagging);
    cluster.kill_controllers().await;
    cluster.start_controllers().await;
    let since = until(async || cluster.alert(AlertKind::StandbyLag).await)
        .await
        .since;

    cluster.agents["ash"].script(move |report| {
        lagging(report);
        report.echo = None;
        report.standbys[0].error = Some("restarted".to_owned());
    });
    until(async || cluster.alert(AlertKind::StandbyError).await).await;
    assert_eq!(
        cluster
            .alert(AlertKind::StandbyLag)
            .await
            .map(|alert| alert.since),
        Some(since)
    );
}

async fn prometheus_is_told_of_a_lag_of_six_seconds_and_not_of_four(cluster: Cluster) {
    cluster.create("db", "ash").await;
    cluster.protect("db", Some("birch"), false).await;
    let pages_at = async |seconds: f64| {
        cluster.agents["ash"].script(move |report| {
            let standby = &mut report.standbys[0];
            (standby.lag_seconds, standby.caught_up) = (Some(seconds), false);
        });
        let shown = seconds..seconds + 1.0;
        cluster
            .standby_until("db", |it| shown.contains(&it.lag_seconds))
            .await;
        crate::alerts::is_paging_for_lag(&cluster).await
    };
    // A late report adds to the lag, and the alert then rightly lasts until the lag is small again.
    until(async || (!pages_at(1.0).await && !pages_at(4.0).await).then_some(())).await;
    until(async || pages_at(6.0).await.then_some(())).await;
}

async fn a_lag_alert_outlasts_a_dip_below_its_level(cluster: Cluster) {
    cluster.create("db", "ash").await;
    cluster.protect("db", Some("birch"), false).await;
    let report_lag = |seconds| {
        cluster.agents["ash"].script(move |report| {
            let standby = &mut report.standbys[0];
            (standby.lag_seconds, standby.caught_up) = (Some(seconds), false);
        });
    };
    report_lag(60.0);
    let alert = until(async || cluster.alert(AlertKind::StandbyLag).await).await;

    report_lag(3.5);
    cluster.standby_until("db", |it| it.lag_seconds < 5.0).await;
    let after_the_dip = cluster.alert(AlertKind::StandbyLag).await;
    assert_eq!(after_the_dip.map(|it| it.since), Some(alert.since));

    report_lag(1.0);
    let has_ended = async || cluster.alert(AlertKind::StandbyLag).await.is_none();
    until(async || has_ended().await.then_some(())).await;
}

async fn no_leader_credits_a_rolled_back_standby_with_the_lag_that_its_owner_still_reports(
    mut cluster: Cluster,
) {
    cluster.create("db", "ash").await;
    cluster.protect("db", Some("birch"), false).await;
    cluster.agents["ash"].script(|report| report.standbys[0].durable.sequence = Sequence(9));
    // Until then birch repeats a lag that was measured at sequence 0, which is still true of a standby at 4.
    let is_at_9 = || {
        (cluster.agents["birch"].state.lock().lag_bounds.values())
            .any(|(bound, _)| bound.durable.sequence == Sequence(9))
    };
    until(async || is_at_9().then_some(())).await;
    cluster.agents["birch"].script(|report| {
        let copy = &mut report.copies[0];
        copy.open_id += 1;
        copy.durable.sequence = Sequence(4);
        copy.point_taken_at = copy.point_taken_at.map(|millis| millis - 60_000);
    });
    for _ in 0..2 {
        until(async || cluster.alert(AlertKind::StandbyLag).await).await;
        let standby = cluster.standby_until("db", |_| true).await;
        assert!(
            standby.lag_seconds >= 60.0 && standby.state == StandbyState::Behind,
            "{standby:?}"
        );
        cluster.kill_controllers().await;
        cluster.start_controllers().await;
    }
}

async fn a_new_leader_knows_no_lag_of_a_standby_that_nobody_hears(mut cluster: Cluster) {
    cluster.create("db", "ash").await;
    cluster.protect("db", Some("birch"), false).await;
    cluster.agent("birch").stop().await;
    cluster.kill_controllers().await;
    cluster.start_controllers().await;
    let standby = cluster.standby_until("db", |_| true).await;
    assert!(!standby.lag_is_known, "{standby:?}");

    cluster.agent("birch").start();
    cluster.standby_until("db", |it| it.lag_is_known).await;
}

async fn a_standby_that_lost_its_point_is_seeding_and_offers_nothing(cluster: Cluster) {
    cluster.create("db", "ash").await;
    cluster.protect("db", Some("birch"), false).await;
    cluster.agents["birch"]
        .script(|report| report.copies[0].error = Some("staging is full".to_owned()));
    let alert = until(async || cluster.alert(AlertKind::StandbyError).await).await;
    assert!(alert.message.contains("staging is full"));

    cluster.agents["ash"].script(|report| report.standbys[0].caught_up = false);
    cluster.agents["birch"].script(|report| report.copies[0].point_taken_at = None);
    until(async || cluster.alert(AlertKind::StandbyReseeding).await).await;
    cluster
        .standby_until("db", |standby| standby.state == StandbyState::Seeding)
        .await;
    let recover = RecoverDisk {
        new_name: name("new"),
        from: None,
    };
    assert_refused(
        cluster.client.recover_disk(&name("db"), &recover).await,
        "seeding",
    );
}

async fn a_standby_that_fell_silent_while_seeding_stays_seeded_when_its_owner_forgets_it(
    mut cluster: Cluster,
) {
    cluster.create("db", "ash").await;
    cluster.protect("db", Some("birch"), true).await;
    cluster
        .agent("ash")
        .script(|report| report.standbys[0].caught_up = false);
    cluster
        .agent("birch")
        .script(|report| report.copies[0].point_taken_at = None);
    let seeding = cluster
        .standby_until("db", |standby| standby.state == StandbyState::Seeding)
        .await;
    assert!(!seeding.can_promote, "{seeding:?}");
    cluster.stop_until_down("birch").await;
    cluster.agent("ash").script(|_| {});
    cluster
        .standby_until("db", |standby| standby.state == StandbyState::Behind)
        .await;

    cluster
        .agent("ash")
        .script(|report| report.standbys.clear());
    let standby = cluster
        .standby_until("db", |standby| standby.lag_seconds > 2.0)
        .await;
    assert_eq!(standby.state, StandbyState::Behind);
}

async fn without_its_owner_an_async_standby_is_recovered_from_and_never_promoted(
    mut cluster: Cluster,
) {
    cluster.create("db", "ash").await;
    cluster.protect("db", Some("birch"), false).await;
    cluster.stop_until_down("ash").await;
    assert_refused(
        cluster.client.promote_standby(&name("db")).await,
        "disk recover db --as",
    );
    assert_eq!(
        cluster.client.moves(&MoveFilter::default()).await.unwrap(),
        []
    );

    let recover = RecoverDisk {
        new_name: name("new"),
        from: None,
    };
    let new = cluster
        .client
        .recover_disk(&name("db"), &recover)
        .await
        .unwrap();
    assert_eq!(new.owner.as_str(), "birch");
    assert!(new.recovered_from.unwrap().age_seconds.unwrap() >= 4.0);
    assert_eq!(cluster.record("db").await.owner.host.as_str(), "ash");
}

async fn a_disk_that_is_recovered_from_a_replaced_standby_is_dated_by_its_point(cluster: Cluster) {
    cluster.create("db", "ash").await;
    cluster.protect("db", Some("birch"), false).await;
    let old = cluster.record("db").await.standby.unwrap().location.copy;
    cluster.agents["birch"].script(move |report| {
        for copy in report.copies.iter_mut().filter(|copy| copy.copy == old) {
            copy.point_taken_at = Some(1000);
        }
    });
    let request = crate::evacuations::of("birch");
    cluster.client.evacuate(&request).await.unwrap();
    cluster.until_stale("birch", old).await;
    let request = RecoverDisk {
        new_name: name("new"),
        from: Some(name("birch")),
    };
    let new = cluster.client.recover_disk(&name("db"), &request).await;
    let taken_at = new.unwrap().recovered_from.unwrap().point_taken_at;
    assert_eq!(taken_at.unwrap().as_millisecond(), 1000);
}

async fn a_standby_that_could_not_grow_is_recovered_at_its_own_size(mut cluster: Cluster) {
    cluster.create("db", "ash").await;
    cluster.protect("db", Some("birch"), false).await;
    let size_bytes = cluster.record("db").await.size_bytes / 2;
    cluster.agents["birch"].script(move |report| {
        for copy in (report.copies.iter_mut()).filter(|copy| copy.name == name("db")) {
            (copy.size_bytes, copy.error) = (size_bytes, Some("File too large".into()));
        }
    });
    until(async || cluster.alert(AlertKind::StandbyError).await).await;
    cluster.stop_until_down("ash").await;
    let recover = RecoverDisk {
        new_name: name("new"),
        from: None,
    };
    let new = cluster.client.recover_disk(&name("db"), &recover).await;
    assert_eq!(new.unwrap().size_bytes, size_bytes);
}

async fn a_sync_standby_is_promoted_over_a_dead_owner_and_its_move(mut cluster: Cluster) {
    cluster.create("db", "ash").await;
    cluster.protect("db", Some("birch"), true).await;
    let held = cluster
        .client
        .start_move(&StartMove {
            hold: true,
            ..move_to("db", "beech")
        })
        .await
        .unwrap();
    assert_refused(
        cluster.client.promote_standby(&name("db")).await,
        "under way",
    );

    cluster.agent("ash").stop().await;
    assert_eq!(
        cluster
            .client
            .promote_standby(&name("db"))
            .await
            .unwrap()
            .owner
            .as_str(),
        "birch"
    );
    assert_eq!(
        cluster.client.show_move(held.id).await.unwrap().state,
        MoveState::Aborted
    );
}

async fn a_promotion_that_fails_names_the_move_that_it_has_aborted(mut cluster: Cluster) {
    cluster.create("db", "ash").await;
    cluster.protect("db", Some("birch"), true).await;
    let request = StartMove {
        hold: true,
        ..move_to("db", "beech")
    };
    let held = cluster.client.start_move(&request).await.unwrap();
    cluster.decline_handoffs(true);
    cluster.agent("ash").stop().await;
    let client = cluster.client.clone();
    let promotion = tokio::spawn(async move { client.promote_standby(&name("db")).await });
    cluster.move_until(held.id, MoveState::Aborted).await;
    cluster.agent("birch").stop().await;
    let advice = format!("move {} was aborted", held.id);
    assert_refused(promotion.await.unwrap(), &advice);
}

async fn a_promotion_that_loses_its_owner_is_withdrawn_even_if_nobody_waits(mut cluster: Cluster) {
    cluster.create("db", "ash").await;
    cluster.protect("db", Some("birch"), false).await;
    cluster.decline_handoffs(true);
    let db = name("db");
    let id = tokio::select! {
        answer = cluster.client.promote_standby(&db) => panic!("{answer:?}"),
        disk = cluster.disk_until("db", |disk| disk.moving.is_some()) => disk.moving.unwrap(),
    };
    cluster.agent("ash").stop().await;
    cluster.replace_leader().await;
    assert!(
        cluster
            .move_until(id, MoveState::Aborted)
            .await
            .error
            .unwrap()
            .contains("flushed writes")
    );
}

async fn the_second_of_two_overlapping_promotions_succeeds_and_promotes_nothing_back(
    mut cluster: Cluster,
) {
    cluster.create("db", "ash").await;
    cluster.protect("db", Some("birch"), true).await;
    cluster.decline_handoffs(true);
    let promote =
        |client: Client| tokio::spawn(async move { client.promote_standby(&name("db")).await });
    let first = promote(cluster.client.clone());
    cluster.disk_until("db", |disk| disk.moving.is_some()).await;

    // The second waits to hear from the silent owner, and meanwhile the first completes.
    cluster.agent("ash").stop().await;
    let second = promote(cluster.client.clone());
    cluster
        .standby_until("db", |standby| standby.lag_seconds > 1.5)
        .await;
    cluster.decline_handoffs(false);

    for promotion in [first, second] {
        let disk = promotion.await.unwrap().unwrap();
        assert_eq!(
            (disk.owner.as_str(), disk.epoch, disk.moving),
            ("birch", Epoch(2), None)
        );
    }
}

async fn lag_is_unknown_when_no_host_has_measured_it_whatever_the_point_is_dated(
    mut cluster: Cluster,
) {
    cluster.create("db", "ash").await;
    cluster.protect("db", Some("birch"), false).await;
    // The owner's clock was an hour ahead, and the standby's agent has restarted.
    cluster.agents["birch"].script(|report| {
        report.lag_bounds.clear();
        let copy = &mut report.copies[0];
        copy.point_taken_at = copy.point_taken_at.map(|millis| millis + 3_600_000);
    });
    cluster.agent("ash").stop().await;
    cluster.replace_leader().await;

    let standby = cluster.standby_until("db", |_| true).await;
    assert!(
        standby.lag_seconds >= 1e9 && !standby.lag_is_known,
        "{standby:?}"
    );
    assert_eq!(standby.state, StandbyState::Behind);
    assert!(
        cluster
            .alert(AlertKind::StandbyLag)
            .await
            .unwrap()
            .message
            .contains("unknown")
    );
    let recover = RecoverDisk {
        new_name: name("new"),
        from: None,
    };
    let new = cluster
        .client
        .recover_disk(&name("db"), &recover)
        .await
        .unwrap();
    assert_eq!(new.recovered_from.unwrap().age_seconds, None);
}

async fn a_standby_that_is_down_is_behind_if_it_has_a_point_and_seeding_if_not_under_any_leader(
    mut cluster: Cluster,
) {
    cluster.agents["ash"].script(|report| report.standbys.clear());
    cluster.agents["birch"].script(|report| {
        for copy in &mut report.copies {
            copy.durable.sequence = Sequence(9);
            copy.point_taken_at
                .take_if(|_| copy.name.as_str() == "empty");
        }
    });
    for disk in ["empty", "seeded"] {
        cluster.create(disk, "ash").await;
        let request = AddStandby {
            to: Some(name("birch")),
            sync: false,
        };
        cluster
            .client
            .add_standby(&name(disk), &request)
            .await
            .unwrap();
    }
    until(async || cluster.registry.get("witness/birch").await.unwrap()).await;
    cluster.agent("birch").stop().await;
    cluster.replace_leader().await;

    assert_eq!(
        cluster.standby_until("empty", |_| true).await.state,
        StandbyState::Seeding
    );
    assert_eq!(
        cluster.standby_until("seeded", |_| true).await.state,
        StandbyState::Behind
    );
}

async fn a_standby_says_whether_it_can_be_promoted_and_promotion_agrees(mut cluster: Cluster) {
    let standbys = [
        ("safe", "birch", true),
        ("async", "birch", false),
        ("older", "beech", true),
    ];
    cluster.agents["beech"].script(|report| {
        report
            .copies
            .iter_mut()
            .for_each(|copy| copy.durable.sequence = Sequence(9));
    });
    for (disk, host, sync) in standbys {
        cluster.create(disk, "ash").await;
        assert_eq!(
            cluster.protect(disk, Some(host), sync).await.can_promote,
            sync
        );
    }
    cluster.stop_until_down("ash").await;
    cluster.agents["beech"].script(|report| report.copies[0].open_id += 1);

    for (disk, why) in [("async", "asynchronous"), ("older", "rolled back")] {
        let standby = cluster
            .standby_until(disk, |standby| !standby.can_promote)
            .await;
        let obstacle = standby.promotion_obstacle.unwrap();
        assert!(obstacle.contains(why), "{obstacle}");
        assert_refused(cluster.client.promote_standby(&name(disk)).await, &obstacle);
    }
    let standby = cluster.standby_until("safe", |_| true).await;
    assert_eq!(
        (standby.state, standby.can_promote),
        (StandbyState::Behind, true)
    );
    let promoted = cluster.client.promote_standby(&name("safe")).await.unwrap();
    assert_eq!(
        promoted.standby.unwrap().promotion_obstacle.unwrap(),
        "ash is down"
    );
}

async fn a_standby_that_goes_with_its_host_raises_an_alert_until_an_operator_acts(
    mut cluster: Cluster,
) {
    for disk in ["deleted", "protected", "spared"] {
        cluster.create(disk, "ash").await;
        cluster.protect(disk, Some("birch"), false).await;
    }
    cluster.stop_until_down("birch").await;
    cluster.client.remove_host(&name("birch")).await.unwrap();
    cluster.replace_leader().await;
    let alerts = until(async || cluster.client.alerts().await.ok()).await;
    let kinds: Vec<_> = alerts.iter().map(|alert| alert.kind).collect();
    assert_eq!(kinds, [AlertKind::StandbyLost; 3]);

    cluster.client.delete_disk(&name("deleted")).await.unwrap();
    cluster.protect("protected", Some("beech"), false).await;
    cluster
        .client
        .remove_standby(&name("spared"))
        .await
        .unwrap();
    assert_eq!(cluster.alert(AlertKind::StandbyLost).await, None);
}

async fn a_copy_that_was_kept_before_the_registry_was_lost_is_no_lost_standby(
    mut cluster: Cluster,
) {
    cluster.create("db", "ash").await;
    cluster.protect("db", Some("birch"), false).await;
    let mut kept = until(async || cluster.agents["birch"].copies().into_values().next()).await;
    kept.kept = Some(KeepReason::AheadOfOwner);
    cluster.agent("birch").stop().await;
    cluster.restore(None).await;
    cluster
        .agent("birch")
        .revert([(kept.copy, kept)].into())
        .await;
    until(async || cluster.alert(AlertKind::CopyKept).await).await;
    assert_eq!(cluster.alert(AlertKind::StandbyLost).await, None);
}

async fn a_standby_in_its_owners_rack_raises_an_alert(cluster: Cluster) {
    cluster.create("db", "ash").await;
    cluster.protect("db", Some("birch"), false).await;
    assert_eq!(cluster.alert(AlertKind::StandbySharesRack).await, None);
    cluster.relocate("db", "beech").await;
    assert_eq!(
        cluster
            .alert(AlertKind::StandbySharesRack)
            .await
            .unwrap()
            .disk,
        Some(name("db"))
    );
}

async fn a_standby_that_is_removed_just_after_its_owner_has_died_is_kept(mut cluster: Cluster) {
    cluster.create("db", "ash").await;
    cluster.protect("db", Some("birch"), true).await;
    let standby = cluster.record("db").await.standby.unwrap().location;
    cluster.agent("ash").stop().await;
    cluster.client.remove_standby(&name("db")).await.unwrap();
    let record = cluster.record("db").await;
    assert_eq!(record.standby, None);
    assert!(record.keep_reason(standby.copy).is_some(), "{record:?}");
}

async fn a_removed_standby_keeps_its_stream_while_guests_wait_for_it(cluster: Cluster) {
    cluster.create("db", "ash").await;
    cluster.protect("db", Some("birch"), true).await;
    let standby = cluster.record("db").await.standby.unwrap().location.copy;
    cluster.agents["ash"].script(move |report| {
        for copy in &mut report.copies {
            copy.awaited_standby = Some(standby);
        }
    });
    cluster.client.remove_standby(&name("db")).await.unwrap();
    assert!(cluster.record("db").await.is_awaited(standby));

    cluster.agents["ash"].script(|_| {});
    until(async || cluster.record("db").await.retired.is_empty().then_some(())).await;
}

async fn a_removed_standbys_enrolled_replacement_keeps_its_stream_too(cluster: Cluster) {
    cluster.create("db", "ash").await;
    cluster.protect("db", Some("birch"), true).await;
    let standby = until(async || Some(cluster.record("db").await.in_sync()?.copy)).await;
    cluster.agents["ash"].script(move |report| {
        for copy in &mut report.copies {
            copy.awaited_standby = Some(standby);
        }
    });
    // The owner never has the replacement marked, so the exchange stays at this step.
    cluster.decline_handoffs(true);
    let request = crate::evacuations::of("birch");
    cluster.client.evacuate(&request).await.unwrap();
    let replacement = until(async || {
        let standby = cluster.record("db").await.standby?;
        Some(standby.enrolled_replacement()?.location.copy)
    })
    .await;
    cluster.client.remove_standby(&name("db")).await.unwrap();
    let record = cluster.record("db").await;
    assert!(record.is_awaited(standby) && record.is_awaited(replacement));

    cluster.agents["ash"].script(|_| {});
    until(async || cluster.record("db").await.retired.is_empty().then_some(())).await;
}

async fn a_vm_is_not_failed_over_on_the_owners_word_for_a_standby_that_has_stopped(
    mut cluster: Cluster,
) {
    let disks = [("root", "birch"), ("data", "beech")];
    for (disk, standby) in disks {
        cluster.create_for(Some("web"), disk, "ash").await;
        cluster.protect(disk, Some(standby), true).await;
    }
    cluster.agents["ash"].script(|report| report.moves.clear());
    let (client, ash) = (cluster.client.clone(), name("ash"));
    let order = tokio::spawn(async move { client.start_failover(&ash).await });
    until(async || cluster.record("data").await.moving).await;
    cluster.agent("beech").stop().await;
    // The stop must be further back than a report may be old. A longer pause does no harm.
    tokio::time::sleep(std::time::Duration::from_secs(1)).await;
    cluster.agents["ash"].script(|_| {});

    for (disk, _) in disks {
        let record =
            until(async || Some(cluster.record(disk).await).filter(|it| it.moving.is_none()));
        assert_eq!(record.await.owner.host.as_str(), "ash");
    }
    order.abort();
}
