//! Tests of single moves, and of the figures that are shown for them.

use tidewater_api::agent::Phase;
use tidewater_api::*;
use tidewater_ownership::{Change, Epoch, MoveStats};

use crate::agent::{ALLOCATED_BYTES, PAUSE_MICROS};
use crate::cluster::{Cluster, assert_refused, move_to, name, until};

on_both_registries! {
    a_destination_that_its_owner_waits_for_outlasts_the_give_up_time_and_an_abort,
    a_stale_copy_is_no_seed_while_the_owners_copy_is_unusable,
    a_move_to_a_host_that_is_removed_fails_only_when_it_gives_up,
    a_held_move_waits_in_ready_and_its_statistics_outlive_the_leader,
    an_abort_and_a_handoff_never_both_win,
    ready_is_never_shown_from_an_old_report_and_bytes_sent_never_falls,
    the_destination_counts_for_a_source_that_is_out_of_reach,
    a_sources_last_word_counts_with_the_next_leader,
    an_ending_without_word_from_the_source_is_flagged_and_its_figures_stand,
    a_restore_shows_the_figures_that_were_shown_after_its_backup,
    a_move_needs_a_destination_with_room,
    a_move_without_its_peer_fails_after_its_time,
    a_move_whose_hosts_hear_each_other_outlasts_its_give_up_time,
    a_move_that_gives_up_at_a_bad_sector_blames_the_drive,
    a_drive_with_a_stale_copy_is_retired_only_while_the_owner_serves,
    a_former_owner_is_needed_while_a_guest_is_forwarded_to_it,
    a_stale_copy_seeds_the_trip_back_or_a_recovery_and_expires,
    a_capped_rack_grants_its_uplink_to_those_who_send,
}

fn held(disk: &str, to: &str) -> StartMove {
    StartMove {
        hold: true,
        ..move_to(disk, to)
    }
}

async fn a_held_move_waits_in_ready_and_its_statistics_outlive_the_leader(mut cluster: Cluster) {
    cluster.create("db", "ash").await;
    let id = cluster
        .client
        .start_move(&held("db", "birch"))
        .await
        .unwrap()
        .id;
    cluster.move_until(id, MoveState::Ready).await;
    assert_refused(
        cluster.client.start_move(&move_to("db", "beech")).await,
        "under way",
    );
    let limited = cluster.client.limit_move(id, Some(1000)).await.unwrap();
    assert_eq!(limited.limit_bytes_per_second, Some(1000));

    cluster.client.complete_move(id).await.unwrap();
    // Showing the ended move makes its figures final, and waits only briefly for a late source.
    let stored = async || {
        cluster.client.backup_registry().await.unwrap()["entries"][format!("move/{id}")].take()
    };
    until(async || {
        (stored().await["ending"]["move_stats"]["pause_micros"] == PAUSE_MICROS).then_some(())
    })
    .await;
    cluster.move_until(id, MoveState::Completed).await;
    let disk = cluster.client.disk(&name("db")).await.unwrap();
    let copies: Vec<_> = disk
        .copies
        .iter()
        .map(|copy| (copy.host.as_str(), copy.role, copy.epoch))
        .collect();
    assert_eq!(
        copies,
        [
            ("birch", CopyRole::Owner, Epoch(2)),
            ("ash", CopyRole::Stale, Epoch(1))
        ]
    );
    assert_refused(cluster.client.abort_move(id).await, "already handed");

    cluster.replace_leader().await;
    let listed = cluster.client.moves(&MoveFilter::default()).await.unwrap();
    assert_eq!(
        (
            listed[0].pause_ms,
            listed[0].bytes_sent,
            listed[0].from.as_str()
        ),
        (4.0, 1000, "ash")
    );
}

async fn an_abort_and_a_handoff_never_both_win(cluster: Cluster) {
    cluster.create("db", "ash").await;
    cluster.decline_handoffs(true);
    for _ in 0..20 {
        let from = cluster.record("db").await.owner.host;
        let to = if from.as_str() == "ash" {
            "birch"
        } else {
            "ash"
        };
        let id = cluster
            .client
            .start_move(&move_to("db", to))
            .await
            .unwrap()
            .id;
        let record = cluster.record("db").await;
        let copy = record.moving.as_ref().unwrap().to.copy;
        let commit = Change::Commit {
            copy,
            from: record.epoch,
            id,
            move_stats: MoveStats::default(),
        };
        let (_, aborted) = tokio::join!(
            cluster.agents[to].compare_and_swap(&record, commit),
            cluster.client.abort_move(id)
        );
        let state = cluster.client.show_move(id).await.unwrap().state;
        let owner = cluster.client.disk(&name("db")).await.unwrap().owner;
        let expected = if aborted.is_ok() {
            (MoveState::Aborted, from)
        } else {
            (MoveState::Completed, name(to))
        };
        assert_eq!((state, owner), expected);
    }
}

async fn ready_is_never_shown_from_an_old_report_and_bytes_sent_never_falls(mut cluster: Cluster) {
    cluster.create("db", "ash").await;
    let id = cluster
        .client
        .start_move(&held("db", "birch"))
        .await
        .unwrap()
        .id;
    cluster.move_until(id, MoveState::Ready).await;

    // The reports still arrive, but each could have been on its way for any length of time.
    cluster.agent("ash").script(|report| report.echo = None);
    cluster.move_until(id, MoveState::Copying).await;
    cluster.agent("ash").script(|report| {
        report.moves[0].phase = Phase::Mirroring;
        report.moves[0].move_stats.bytes_sent = 10;
    });
    assert_eq!(
        cluster
            .move_until(id, MoveState::Mirroring)
            .await
            .bytes_sent,
        1000
    );
    cluster.agent("ash").stop().await;
    cluster.move_until(id, MoveState::Copying).await;
    assert_eq!(
        cluster.client.abort_move(id).await.unwrap().bytes_sent,
        1000
    );
    cluster.replace_leader().await;
    assert_eq!(
        until(async || cluster.client.show_move(id).await.ok())
            .await
            .bytes_sent,
        1000
    );
}

async fn the_destination_counts_for_a_source_that_is_out_of_reach(mut cluster: Cluster) {
    cluster.create("db", "ash").await;
    let id = cluster
        .client
        .start_move(&held("db", "birch"))
        .await
        .unwrap()
        .id;
    cluster.move_until(id, MoveState::Ready).await;
    cluster.agent("ash").stop().await;
    cluster.agent("birch").script(|report| {
        report
            .copies
            .iter_mut()
            .for_each(|copy| copy.bytes_received = 2000);
    });
    let shown = async || {
        cluster
            .client
            .show_move(id)
            .await
            .ok()
            .filter(|job| job.bytes_sent == 2000)
    };
    assert!(!until(shown).await.is_unheard);

    cluster.replace_leader().await;
    let shown = until(async || cluster.client.show_move(id).await.ok()).await;
    assert_eq!(
        (shown.bytes_sent, shown.passes, shown.is_unheard),
        (2000, 1, true)
    );
}

async fn a_sources_last_word_counts_with_the_next_leader(mut cluster: Cluster) {
    cluster.create("db", "ash").await;
    cluster.agent("ash").script(|report| report.moves.clear());
    // The finished move is not looked at yet, since that would make its figures final.
    cluster.decline_handoffs(true);
    let id = cluster
        .client
        .start_move(&move_to("db", "birch"))
        .await
        .unwrap()
        .id;
    cluster.decline_handoffs(false);
    cluster
        .disk_until("db", |disk| disk.owner.as_str() == "birch")
        .await;

    cluster.kill_controllers().await;
    cluster.agent("ash").script(|_| {});
    cluster.start_controllers().await;
    assert_eq!(
        cluster
            .move_until(id, MoveState::Completed)
            .await
            .bytes_sent,
        1000
    );
}

async fn an_ending_without_word_from_the_source_is_flagged_and_its_figures_stand(
    mut cluster: Cluster,
) {
    cluster.create("db", "ash").await;
    let id = cluster
        .client
        .start_move(&held("db", "birch"))
        .await
        .unwrap()
        .id;
    cluster.move_until(id, MoveState::Ready).await;
    for host in ["ash", "birch"] {
        cluster.agent(host).stop().await;
    }
    cluster.replace_leader().await;
    let aborted = until(async || cluster.client.abort_move(id).await.ok()).await;
    assert_eq!((aborted.bytes_sent, aborted.is_unheard), (0, true));

    cluster.agent("ash").start();
    until(async || cluster.host("ash").await.free_bytes.checked_sub(1)).await;
    let shown = cluster.client.show_move(id).await.unwrap();
    assert_eq!((shown.bytes_sent, shown.is_unheard), (0, true));
}

async fn a_move_needs_a_destination_with_room(cluster: Cluster) {
    cluster.create("db", "ash").await;
    cluster.create("log", "ash").await;
    for (host, free_bytes) in [
        ("aspen", 1),
        ("birch", 1),
        ("beech", ALLOCATED_BYTES * 3 / 2),
    ] {
        cluster.agents[host].script(move |report| {
            let used_bytes = report.copies.iter().map(|it| it.allocated_bytes).sum();
            report.capacity_bytes = free_bytes;
            report.free_bytes = free_bytes.saturating_sub(used_bytes);
        });
        until(async || (cluster.host(host).await.free_bytes == free_bytes).then_some(())).await;
    }
    cluster.decline_handoffs(true);
    let anywhere = |disk| StartMove {
        to: None,
        ..move_to(disk, "ash")
    };
    assert_refused(
        cluster.client.start_move(&move_to("db", "ash")).await,
        "already on ash",
    );
    assert_refused(
        cluster.client.start_move(&move_to("db", "birch")).await,
        "no room",
    );
    assert_eq!(
        cluster
            .client
            .start_move(&anywhere("db"))
            .await
            .unwrap()
            .to
            .as_str(),
        "beech"
    );
    assert_refused(
        cluster.client.start_move(&anywhere("log")).await,
        "3 without room",
    );
}

async fn a_move_without_its_peer_fails_after_its_time(mut cluster: Cluster) {
    cluster.create("db", "ash").await;
    cluster.create("log", "aspen").await;
    cluster.agent("ash").script(|report| {
        report
            .moves
            .iter_mut()
            .for_each(|job| job.peer_silent_seconds = 600.0)
    });
    let silent = cluster
        .client
        .start_move(&held("db", "birch"))
        .await
        .unwrap();
    let orphan = StartMove {
        give_up_seconds: Some(4),
        ..held("log", "birch")
    };
    let orphan = cluster.client.start_move(&orphan).await.unwrap();
    cluster.agent("aspen").stop().await;
    for started in [silent, orphan] {
        assert!(
            cluster
                .move_until(started.id, MoveState::Failed)
                .await
                .error
                .unwrap()
                .contains("gave up")
        );
        assert_eq!(
            cluster.client.disk(&started.disk).await.unwrap().owner,
            started.from
        );
    }
}

async fn a_stale_copy_seeds_the_trip_back_or_a_recovery_and_expires(mut cluster: Cluster) {
    cluster.create("db", "ash").await;
    cluster.relocate("db", "birch").await;
    let recover = |from: &str| RecoverDisk {
        new_name: name("old"),
        from: Some(name(from)),
    };
    assert_refused(
        cluster
            .client
            .recover_disk(&name("db"), &recover("beech"))
            .await,
        "on ash",
    );

    cluster.decline_handoffs(true);
    let db = name("db");
    let from_ash = recover("ash");
    let (recovered, ()) = tokio::join!(cluster.client.recover_disk(&db, &from_ash), async {
        cluster.record("old").await;
        assert_refused(cluster.client.delete_disk(&db).await, "being recovered");
        assert_refused(
            cluster.client.start_move(&move_to("db", "ash")).await,
            "being recovered",
        );
        cluster.decline_handoffs(false);
    });
    assert_eq!(
        recovered.unwrap().recovered_from.unwrap().role,
        CopyRole::Stale
    );

    let back = cluster
        .client
        .start_move(&StartMove {
            to: None,
            ..move_to("db", "ash")
        })
        .await
        .unwrap();
    assert_eq!(
        cluster
            .move_until(back.id, MoveState::Completed)
            .await
            .to
            .as_str(),
        "ash"
    );
    assert_eq!(cluster.client.disk(&db).await.unwrap().copies.len(), 2);

    cluster.kill_controllers().await;
    cluster.flags.push("--keep-stale=1s".to_owned());
    cluster.start_controllers().await;
    until(async || cluster.record("db").await.retired.is_empty().then_some(())).await;
}

async fn a_capped_rack_grants_its_uplink_to_those_who_send(cluster: Cluster) {
    cluster.create("db", "ash").await;
    cluster.create("log", "aspen").await;
    cluster.decline_handoffs(true);
    cluster
        .client
        .set_rack_uplink("a", Some(10_000_000))
        .await
        .unwrap();
    let granted = async |host: &str, rate: u64| {
        let grant = || cluster.agents[host].state.lock().orders.rack_grant.clone();
        until(async || grant().filter(|grant| grant.bytes_per_second == rate)).await
    };
    cluster
        .client
        .start_move(&move_to("db", "birch"))
        .await
        .unwrap();
    assert_eq!(
        granted("ash", 10_000_000).await.other_racks,
        [name("birch")]
    );
    cluster
        .client
        .start_move(&move_to("log", "beech"))
        .await
        .unwrap();
    granted("ash", 5_000_000).await;
    granted("aspen", 5_000_000).await;
}

async fn a_move_to_a_host_that_is_removed_fails_only_when_it_gives_up(mut cluster: Cluster) {
    cluster.create("db", "ash").await;
    cluster.create("log", "ash").await;
    cluster.protect("log", Some("birch"), false).await;
    cluster.decline_handoffs(true);
    let mut ids = Vec::new();
    for disk in ["db", "log"] {
        let request = StartMove {
            give_up_seconds: Some(1000),
            ..move_to(disk, "birch")
        };
        ids.push(cluster.client.start_move(&request).await.unwrap().id);
    }
    cluster.stop_until_down("birch").await;
    cluster.client.remove_host(&name("birch")).await.unwrap();
    for id in &ids {
        assert_eq!(
            cluster.client.show_move(*id).await.unwrap().state,
            MoveState::Copying
        );
    }

    cluster.agents["ash"].script(|report| {
        report
            .moves
            .iter_mut()
            .for_each(|job| job.peer_silent_seconds = 1000.0);
    });
    for id in ids {
        cluster.move_until(id, MoveState::Failed).await;
    }
    for disk in ["db", "log"] {
        until(async || (cluster.record(disk).await.copies().count() == 1).then_some(())).await;
    }
}

async fn a_destination_that_its_owner_waits_for_outlasts_the_give_up_time_and_an_abort(
    mut cluster: Cluster,
) {
    cluster.create("db", "ash").await;
    cluster.create("log", "ash").await;
    let mut ids = Vec::new();
    for disk in ["db", "log"] {
        let held = StartMove {
            hold: true,
            ..move_to(disk, "birch")
        };
        ids.push(cluster.client.start_move(&held).await.unwrap().id);
    }
    cluster.agent("birch").stop().await;
    let owner = cluster.record("db").await.owner.copy;
    cluster.agents["ash"].edit(owner, crate::agent::doubt).await;
    cluster.until_waiting("db", "host waive birch").await;
    cluster.agents["ash"].script(|report| {
        report
            .moves
            .iter_mut()
            .for_each(|job| job.peer_silent_seconds = 1e6);
    });
    cluster.move_until(ids[1], MoveState::Failed).await;

    let destination = cluster
        .record("db")
        .await
        .moving
        .expect("it has not failed")
        .to
        .copy;
    cluster.client.abort_move(ids[0]).await.unwrap();
    assert!(
        cluster
            .record("db")
            .await
            .keep_reason(destination)
            .is_some()
    );
}

async fn a_drive_with_a_stale_copy_is_retired_only_while_the_owner_serves(mut cluster: Cluster) {
    let drive = tidewater_ownership::DriveId(1);
    cluster.create("db", "ash").await;
    cluster.relocate("db", "birch").await;
    cluster.agent("ash").script(move |report| {
        (report.registration.drives.in_use).insert(drive, "/data".into());
        (report.copies.iter_mut()).for_each(|copy| copy.drive = Some(drive));
        report.drives = vec![drives::DriveReport {
            file_bytes_max: None,
            path: "/data".into(),
            id: Some(drive),
            capacity_bytes: 1 << 40,
            free_bytes: 1 << 40,
            problem: None,
        }];
    });
    until(async || cluster.host("ash").await.drives.pop()).await;
    let (ash, force) = (name("ash"), false);
    let request = RetireDrive { drive, force };

    cluster.stop_until_down("birch").await;
    let answer = cluster.client.retire_drive(&ash, &request).await;
    assert_refused(answer, "all that is left of db");

    cluster.agent("birch").start();
    until(async || cluster.client.retire_drive(&ash, &request).await.ok()).await;
}

async fn a_stale_copy_is_no_seed_while_the_owners_copy_is_unusable(cluster: Cluster) {
    cluster.create("db", "ash").await;
    let stale = cluster.record("db").await.owner.copy;
    cluster.relocate("db", "birch").await;
    cluster.agents["birch"].script(|report| report.copies[0].state = agent::CopyState::Quarantined);
    until(async || cluster.alert(AlertKind::CopyQuarantined).await).await;

    let request = AddStandby {
        to: Some(name("ash")),
        sync: false,
    };
    cluster
        .client
        .add_standby(&name("db"), &request)
        .await
        .unwrap();
    assert_eq!(
        cluster.record("db").await.role(stale),
        Some(tidewater_ownership::Role::Retired)
    );
}

async fn a_restore_shows_the_figures_that_were_shown_after_its_backup(mut cluster: Cluster) {
    cluster.create("db", "ash").await;
    cluster.agent("ash").script(|report| report.moves.clear());
    cluster.decline_handoffs(true);
    let started = cluster.client.start_move(&move_to("db", "birch")).await;
    let id = started.unwrap().id;
    cluster.decline_handoffs(false);
    cluster.until_served_by("db", "birch").await;
    let backup = cluster.backup().await;

    // The source's last word arrives only now.
    cluster
        .agent("ash")
        .script(|report| report.free_bytes = 1 << 39);
    until(async || (cluster.host("ash").await.free_bytes == 1 << 39).then_some(())).await;
    let before = cluster.move_until(id, MoveState::Completed).await;
    cluster.agent("ash").script(|report| report.moves.clear());
    cluster.restore(Some(&backup)).await;
    let after = cluster.move_until(id, MoveState::Completed).await;
    assert_eq!(
        (after.bytes_sent, after.pause_ms),
        (before.bytes_sent, before.pause_ms)
    );
}

async fn a_move_that_gives_up_at_a_bad_sector_blames_the_drive(mut cluster: Cluster) {
    cluster.agent("ash").script(|report| {
        for job in &mut report.moves {
            job.peer_silent_seconds = 600.0;
            job.error = Some("Input/output error (os error 5)".to_owned());
        }
    });
    cluster.create("db", "ash").await;
    let request = StartMove {
        give_up_seconds: Some(4),
        ..held("db", "birch")
    };
    let id = cluster.client.start_move(&request).await.unwrap().id;

    let error = cluster.move_until(id, MoveState::Failed).await.error;
    let error = error.unwrap();
    assert!(error.contains("a drive's error"), "{error}");
}

async fn a_move_whose_hosts_hear_each_other_outlasts_its_give_up_time(mut cluster: Cluster) {
    let mut moves = Vec::new();
    cluster.agent("ash").script(|report| {
        for job in &mut report.moves {
            job.peer_silent_seconds = 600.0;
            job.error = Some("No space left for this copy".to_owned());
        }
    });
    cluster.agent("birch").script(|report| {
        for copy in &mut report.copies {
            copy.bytes_received = report.number;
        }
    });
    // The last move has no sign of life, and shows when the others have had their time.
    for (disk, from, to, seconds) in [
        ("full", "ash", "birch", 4),
        ("cut-off", "aspen", "birch", 4),
        ("lost", "aspen", "beech", 6),
    ] {
        cluster.create(disk, from).await;
        let request = StartMove {
            give_up_seconds: Some(seconds),
            ..held(disk, to)
        };
        moves.push(cluster.client.start_move(&request).await.unwrap());
    }
    cluster.agent("aspen").stop().await;

    cluster.move_until(moves[2].id, MoveState::Failed).await;

    for started in &moves[..2] {
        let record = cluster.record(started.disk.as_str()).await;
        assert!(record.moving.is_some(), "{} gave up", started.disk);
    }
}

async fn a_former_owner_is_needed_while_a_guest_is_forwarded_to_it(mut cluster: Cluster) {
    cluster.create("db", "ash").await;
    cluster.relocate("db", "birch").await;
    let is_safe = async |cluster: &Cluster| {
        let hosts = cluster.client.hosts(&HostFilter::default()).await.unwrap();
        (hosts.iter()).any(|host| host.name == name("ash") && host.safe_to_power_off)
    };
    until(async || is_safe(&cluster).await.then_some(())).await;

    cluster.agent("ash").script(|report| {
        report.forwarders.insert(name("db"), vec![name("beech")]);
    });

    until(async || (!is_safe(&cluster).await).then_some(())).await;
}
