//! A disk fails over, the registry forgets that, and the former owner is the first to return.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::process::Command;
use std::thread;

use anyhow::{Result, ensure};
use tidewater_acceptance::Connection;
use tidewater_rig::{Cluster, CopyRole, Role, Run, StandbyState, TIMEOUT, wait_for, wait_until};

use crate::harness::{ClusterExt, GIB, run_scenario, three_hosts, with_cluster};
use crate::kept_copies::{await_alert, await_no_alerts, read_mark, write_mark};
use crate::registries::{back_up, save_store};
use crate::waits::{Wait, assert_serves_nothing, ensure_kept, ensure_served};

const BEFORE_FAILOVER: u8 = 1;
const AFTER_FAILOVER: u8 = 2;
const AFTER_FORCING: u8 = 3;

fn create(cluster: &Cluster) -> Result<()> {
    cluster.cli().disk_create("db", GIB, "ash")?;
    write_mark(cluster, "db", "ash", BEFORE_FAILOVER)
}

/// `ash` gets a sync standby on `birch` and dies. `birch` is promoted, and takes a write.
fn fail_over(cluster: &Cluster) -> Result<()> {
    cluster.operate("standby add db --to birch --sync")?;
    cluster
        .cli()
        .wait_for_standby("db", StandbyState::Current)?;
    cluster.node("ash").kill();
    cluster.operate("standby promote db")?;
    write_mark(cluster, "db", "birch", AFTER_FAILOVER)
}

fn lose_registry(cluster: &Cluster) -> Result<()> {
    cluster.node("controller-0").wipe()
}

/// Gives `ash` a sync standby, and stops all but `birch`. `copy` then saves the store. `birch` is
/// promoted while the others stay down, so that they see nothing later than that copy.
fn fail_over_unseen<T>(cluster: &Cluster, copy: impl FnOnce() -> Result<T>) -> Result<T> {
    let controller = cluster.node("controller-0");
    create(cluster)?;
    cluster.operate("standby add db --to birch --sync")?;
    cluster
        .cli()
        .wait_for_standby("db", StandbyState::Current)?;
    for name in ["ash", "cedar", "controller-0"] {
        cluster.node(name).kill();
    }
    let saved = copy()?;
    controller.start()?;
    cluster.wait_until_up()?;
    cluster.operate("host waive ash cedar")?;
    wait_for("the promotion", TIMEOUT, || {
        cluster.operate("standby promote db")
    })?;
    write_mark(cluster, "db", "birch", AFTER_FAILOVER)?;
    Ok(saved)
}

/// Starts the controller and `ash`, which must wait for the hosts that are down, and never serve.
fn former_owner_waits(cluster: &Cluster) -> Result<()> {
    cluster.node("controller-0").start()?;
    former_owner_is_started_and_waits(cluster)
}

/// As [`former_owner_waits`], under a controller that is running already.
fn former_owner_is_started_and_waits(cluster: &Cluster) -> Result<()> {
    cluster.node("ash").start()?;
    let down = cluster
        .with_role(Role::Agent)
        .filter(|host| !host.is_running());
    let down: Vec<_> = down.map(|host| host.name()).collect();
    Wait::for_hosts(&down, &["ash"]).await_shown(cluster)?;
    assert_eq!(
        cluster.cli().disk("db")?.epoch,
        1,
        "the former owner won an epoch"
    );
    Ok(())
}

/// Starts `host`, which must get the disk back. The former owner never learnt of it, and is kept.
fn true_owner_takes_over(cluster: &Cluster, host: &str) -> Result<()> {
    cluster.node(host).start()?;
    ensure_served(cluster, host, AFTER_FAILOVER)?;
    assert_serves_nothing(cluster, "ash");
    ensure_kept(cluster, "ash", BEFORE_FAILOVER)?;
    cluster.operate("disk discard-copy db --host ash")?;
    if cluster.alert_kinds()?.contains(&"standby_lost".into()) {
        cluster.operate("standby remove db")?;
    }
    await_no_alerts(cluster)
}

#[test]
fn an_owner_waits_for_a_standby_that_is_newer_than_the_backup() -> Result<()> {
    with_cluster(|cluster| {
        create(cluster)?;
        let restore = back_up(cluster)?;
        fail_over(cluster)?;
        cluster.node("birch").kill();
        restore()?;
        former_owner_waits(cluster)?;
        true_owner_takes_over(cluster, "birch")
    })
}

#[test]
fn an_owner_waits_for_its_standby_when_there_is_no_backup() -> Result<()> {
    with_cluster(|cluster| {
        create(cluster)?;
        fail_over(cluster)?;
        cluster.node("birch").kill();
        lose_registry(cluster)?;
        former_owner_waits(cluster)?;
        true_owner_takes_over(cluster, "birch")
    })
}

/// The store keeps its identity, and gets past every revision that `ash` has seen.
#[test]
fn an_owner_waits_for_its_standby_when_nobody_says_that_the_store_was_rolled_back() -> Result<()> {
    with_cluster(|cluster| {
        let controller = cluster.node("controller-0");
        create(cluster)?;
        controller.kill();
        let revert = save_store(cluster)?;
        controller.start()?;
        cluster.wait_until_up()?;
        fail_over(cluster)?;
        cluster.node("birch").kill();
        cluster.node("cedar").kill();
        controller.kill();
        revert()?;
        controller.start()?;
        for megabits in 1..40 {
            cluster.operate(&format!("rack set north --uplink {megabits}00Mbit"))?;
        }
        controller.kill();

        former_owner_waits(cluster)?;
        cluster.node("cedar").start()?;
        true_owner_takes_over(cluster, "birch")
    })
}

#[test]
fn a_store_that_is_copied_back_in_place_counts_as_restored() -> Result<()> {
    with_cluster(|cluster| {
        let controller = cluster.node("controller-0");
        let store = controller.data_dir();
        let old = cluster.sandbox().path("old");
        let copy = |from: &Path, to: &Path| Command::new("cp").arg("-aT").args([from, to]).run();
        fail_over_unseen(cluster, || copy(&store, &old))?;
        cluster.node("birch").kill();
        controller.kill();
        copy(&old, &store)?;
        former_owner_waits(cluster)?;
        cluster.node("cedar").start()?;
        true_owner_takes_over(cluster, "birch")
    })
}

#[test]
fn a_killed_owner_waits_for_its_standby_when_a_rollback_of_the_store_leaves_no_trace() -> Result<()>
{
    with_cluster(|cluster| {
        let revert = fail_over_unseen(cluster, || save_store(cluster))?;
        cluster.node("birch").kill();
        cluster.node("controller-0").kill();
        revert()?;
        former_owner_waits(cluster)?;
        cluster.node("cedar").start()?;
        true_owner_takes_over(cluster, "birch")
    })
}

#[test]
fn a_forced_owner_keeps_the_disk_if_the_true_owner_returns_while_it_is_down() -> Result<()> {
    true_owner_returns_while_forced_owner_is_down(|_| Ok(()))
}

#[test]
fn a_forced_owner_keeps_the_disk_even_if_the_controller_has_restarted_too() -> Result<()> {
    true_owner_returns_while_forced_owner_is_down(|cluster| cluster.node("controller-0").restart())
}

/// Takes `birch` to a later epoch, stops it, and has the registry forget all
/// that with `revert`. `ash` is then forced to start, and takes a write.
fn force_former_owner(cluster: &Cluster, revert: impl FnOnce() -> Result<()>) -> Result<()> {
    let birch = cluster.node("birch");
    let controller = cluster.node("controller-0");
    birch.restart()?;
    read_mark(cluster, "db", "birch")?;
    birch.kill();
    controller.kill();
    revert()?;
    controller.start()?;
    // The store gets past every revision that a host has seen.
    for megabits in 1..20 {
        cluster.operate(&format!("rack set north --uplink {megabits}00Mbit"))?;
    }
    former_owner_is_started_and_waits(cluster)?;
    cluster.operate("disk force-start db")?;
    write_mark(cluster, "db", "ash", AFTER_FORCING)
}

/// Starts `birch`, whose copy must be kept while `ash` goes on serving.
fn true_owner_is_kept(cluster: &Cluster) -> Result<()> {
    cluster.node("birch").start()?;
    ensure_kept(cluster, "birch", AFTER_FAILOVER)?;
    ensure_served(cluster, "ash", AFTER_FORCING)
}

#[test]
fn a_forced_start_that_ends_the_write_session_drops_its_guests_then_and_not_at_the_next_move()
-> Result<()> {
    with_cluster(|cluster| {
        create(cluster)?;
        let restore = back_up(cluster)?;
        cluster.move_to("db", "birch")?;
        cluster.operate("standby add db --to cedar --sync")?;
        (cluster.cli()).wait_for_standby("db", StandbyState::Current)?;
        let connect = |host| -> Result<Connection> {
            let guest = Connection::open(&cluster.node(host).follow_uri("db"))?;
            guest.read(0, 512)?;
            Ok(guest)
        };
        let old_guests = [("local", connect("birch")?), ("remote", connect("ash")?)];
        restore()?;
        // Nobody can now rule out that the standby has taken the disk over.
        cluster.node("cedar").wipe()?;
        cluster.node("cedar").start()?;
        cluster.node("controller-0").start()?;
        wait_for("the forced start", TIMEOUT, || {
            cluster.operate("disk force-start db --use birch")
        })?;
        ensure_served(cluster, "birch", BEFORE_FAILOVER)?;

        for (which, guest) in old_guests {
            wait_until(&format!("the {which} guest to be dropped"), TIMEOUT, || {
                Ok(guest.read(0, 512).is_err())
            })?;
        }
        let new_guests = [connect("birch")?, connect("ash")?];
        cluster.move_to("db", "ash")?;
        (new_guests.iter()).try_for_each(|guest| guest.read(0, 512).map(drop))
    })
}

#[test]
fn removing_a_standby_does_not_delete_it_if_it_had_taken_the_disk_over() -> Result<()> {
    with_cluster(|cluster| {
        let revert = fail_over_unseen(cluster, || save_store(cluster))?;
        force_former_owner(cluster, revert)?;
        cluster.operate("standby remove db")?;
        true_owner_is_kept(cluster)
    })
}

#[test]
fn a_source_waits_for_a_destination_whose_handoff_was_forgotten_and_that_copy_is_kept() -> Result<()>
{
    with_cluster(|cluster| {
        let ash = cluster.node("ash");
        let controller = cluster.node("controller-0");
        create(cluster)?;
        let job = cluster.hold("db", "birch")?;
        cluster.node("cedar").kill();
        controller.kill();
        let revert = save_store(cluster)?;
        controller.start()?;
        ash.stall_at("source-before-retire", TIMEOUT)?;
        cluster.cli().move_complete(&job.id, &[])?;
        wait_until("the handoff", TIMEOUT, || {
            Ok(!ash.is_stall_pending("source-before-retire"))
        })?;
        ash.kill();
        write_mark(cluster, "db", "birch", AFTER_FAILOVER)?;
        force_former_owner(cluster, revert)?;
        true_owner_is_kept(cluster)
    })
}

/// `ash` is forced to start after the registry has forgotten the failover, takes a write, and dies.
/// `birch` returns after `meanwhile`, and before `ash` does. Neither host's writes may be lost.
fn true_owner_returns_while_forced_owner_is_down(
    meanwhile: impl FnOnce(&Cluster) -> Result<()>,
) -> Result<()> {
    with_cluster(|cluster| {
        let ash = cluster.node("ash");
        let revert = fail_over_unseen(cluster, || save_store(cluster))?;
        force_former_owner(cluster, revert)?;
        ash.kill();

        meanwhile(cluster)?;
        cluster.node("cedar").start()?;
        cluster.node("birch").start()?;
        cluster.wait_until_up()?;
        await_alert(cluster, "host_down", "ash")?;
        ash.start()?;
        true_owner_is_kept(cluster)
    })
}

#[test]
fn an_owner_waits_on_when_its_standby_has_passed_the_disk_on_and_kept_nothing() -> Result<()> {
    with_cluster(|cluster| {
        create(cluster)?;
        let restore = back_up(cluster)?;
        fail_over(cluster)?;
        let promoted = cluster.image("db", "birch")?;
        cluster.operate("standby remove db")?;
        cluster.operate("standby add db --to cedar")?;
        cluster
            .cli()
            .wait_for_standby("db", StandbyState::Current)?;
        cluster.operate("standby promote db")?;
        cluster.operate("standby remove db")?;
        wait_until(
            "the copy on birch to go",
            TIMEOUT,
            || Ok(!promoted.exists()),
        )?;
        cluster.node("cedar").kill();
        restore()?;

        former_owner_waits(cluster)?;
        true_owner_takes_over(cluster, "cedar")
    })
}

#[test]
fn the_copy_of_a_second_winner_is_kept_whatever_its_epoch() -> Result<()> {
    with_cluster(|cluster| {
        create(cluster)?;
        let restore = back_up(cluster)?;
        fail_over(cluster)?;
        // This takes `birch` to a later epoch.
        cluster.operate("standby remove db")?;
        cluster.node("birch").restart()?;
        read_mark(cluster, "db", "birch")?;
        cluster.node("birch").kill();
        restore()?;
        former_owner_waits(cluster)?;
        cluster.operate("disk force-start db")?;
        assert_eq!(read_mark(cluster, "db", "ash")?, BEFORE_FAILOVER);
        write_mark(cluster, "db", "ash", AFTER_FORCING)?;

        cluster.node("birch").start()?;
        await_alert(cluster, "copy_kept", "--from birch")?;
        assert_eq!(read_mark(cluster, "db", "ash")?, AFTER_FORCING);
        cluster
            .cli()
            .disk_recover("db", "other", &["--from", "birch"])?;
        assert_eq!(read_mark(cluster, "other", "birch")?, AFTER_FAILOVER);

        // The owner remembers that it was forced, and the other copy that it is kept.
        lose_registry(cluster)?;
        cluster.node("controller-0").start()?;
        await_alert(cluster, "disk_waiting", "force-start db --use ash")?;
        cluster.operate("disk force-start db --use ash")?;
        assert_eq!(read_mark(cluster, "db", "ash")?, AFTER_FORCING);
        await_alert(cluster, "copy_kept", "--from birch")?;
        assert_eq!(cluster.cli().disk("db")?.owner, "ash");
        cluster.operate("disk discard-copy db --host birch")?;
        await_no_alerts(cluster)
    })
}

#[test]
fn deleting_the_disk_spares_a_newer_copy_that_the_restored_registry_never_knew() -> Result<()> {
    with_cluster(|cluster| {
        create(cluster)?;
        let restore = back_up(cluster)?;
        fail_over(cluster)?;
        cluster.node("birch").kill();
        restore()?;
        former_owner_waits(cluster)?;
        cluster.operate("disk force-start db")?;
        cluster.cli().disk_delete("db")?;

        cluster.node("birch").start()?;
        await_alert(cluster, "copy_kept", "--from birch")?;
        cluster
            .cli()
            .disk_recover("db", "again", &["--from", "birch"])?;
        assert_eq!(read_mark(cluster, "again", "birch")?, AFTER_FAILOVER);
        Ok(())
    })
}

/// The former owner cannot acknowledge a write without its standby, but it does put the write in its
/// image. So it must never serve again, and only an operator may make a disk of it.
#[test]
fn an_owner_that_outlived_a_forgotten_promotion_is_displaced_and_kept() -> Result<()> {
    run_scenario(three_hosts()?.namespaces(), |cluster| {
        let others = ["birch", "cedar", "controller-0"];
        create(cluster)?;
        cluster.operate("standby add db --to birch --sync")?;
        cluster
            .cli()
            .wait_for_standby("db", StandbyState::Current)?;
        cluster.partition(&["ash"], &others)?;
        cluster.operate("standby promote db")?;
        write_mark(cluster, "db", "birch", AFTER_FAILOVER)?;

        // The former owner answers the roll call first, before it can learn of its successor.
        cluster.node("birch").pause()?;
        lose_registry(cluster)?;
        cluster.heal()?;
        cluster.node("controller-0").start()?;
        Wait::for_hosts(&["birch"], &["ash"]).await_shown(cluster)?;
        cluster.node("birch").resume()?;
        ensure_served(cluster, "birch", AFTER_FAILOVER)?;
        await_alert(cluster, "copy_kept", "--from ash")?;
        let made = cluster
            .cli()
            .disk_recover("db", "warned", &["--from", "ash"])?;
        assert_eq!(made.other["recovered_from"]["may_be_overtaken"], true);
        ensure_kept(cluster, "ash", BEFORE_FAILOVER)?;
        assert_serves_nothing(cluster, "ash");
        Ok(())
    })
}

/// The backup lists a standby on `cedar` that has been removed since, so the restored registry has a
/// new one made there. The former owner must not fill it from an image that is no point of the disk.
#[test]
fn an_owner_that_outlived_a_forgotten_promotion_seeds_no_standby() -> Result<()> {
    const UNACKNOWLEDGED: u8 = 4;
    run_scenario(three_hosts()?.namespaces(), |cluster| {
        let ash = cluster.node("ash");
        create(cluster)?;
        cluster.operate("standby add db --to cedar")?;
        let restore = back_up(cluster)?;
        cluster.operate("standby remove db")?;
        cluster.operate("standby add db --to birch --sync")?;
        cluster
            .cli()
            .wait_for_standby("db", StandbyState::Current)?;
        let image = File::open(cluster.image("db", "ash")?)?;
        let guest = Connection::open(&ash.copy_uri("db"))?;
        cluster.partition(&["ash"], &["birch", "cedar", "controller-0"])?;
        cluster.operate("standby promote db")?;
        write_mark(cluster, "db", "birch", AFTER_FAILOVER)?;
        cluster.node("birch").kill();
        restore()?;
        cluster.heal()?;

        let late_write = thread::spawn(move || guest.write(512, &[UNACKNOWLEDGED; 512]));
        wait_until("the write to reach the old image", TIMEOUT, || {
            let mut byte = [0];
            image.read_exact_at(&mut byte, 512)?;
            Ok(byte == [UNACKNOWLEDGED])
        })?;
        let read_standby = || {
            let point = Connection::open(&cluster.node("cedar").copy_uri("db"))?.read(0, 1024)?;
            assert_ne!(point[512], UNACKNOWLEDGED, "this is no point of the disk");
            anyhow::Ok(point[0])
        };
        cluster.node("controller-0").start()?;
        wait_for("the former owner to wait", TIMEOUT, || {
            ensure!(read_standby().is_err(), "the standby has a point");
            Wait::for_hosts(&["birch"], &["ash"]).check(cluster.cli())
        })?;

        cluster.node("birch").start()?;
        wait_until("the true owner to seed the standby", TIMEOUT, || {
            Ok(read_standby().is_ok_and(|mark| mark == AFTER_FAILOVER))
        })?;
        assert!(late_write.join().is_ok_and(|result| result.is_err()));
        Ok(())
    })
}

/// The former owner's image has a write that was never acknowledged, and lacks one that was flushed
/// before it. Only a kept copy may be in that state, and `disk recover` then warns the operator.
#[test]
fn an_overtaken_owner_that_is_not_kept_is_not_recovered_from() -> Result<()> {
    const UNACKNOWLEDGED: u8 = 4;
    run_scenario(three_hosts()?.namespaces(), |cluster| {
        create(cluster)?;
        cluster.operate("standby add db --to birch --sync")?;
        cluster
            .cli()
            .wait_for_standby("db", StandbyState::Current)?;
        let image = File::open(cluster.image("db", "ash")?)?;
        let guest = Connection::open(&cluster.node("ash").copy_uri("db"))?;
        cluster.partition(&["ash"], &["birch", "cedar", "controller-0"])?;
        cluster.operate("standby promote db")?;
        write_mark(cluster, "db", "birch", AFTER_FAILOVER)?;
        thread::spawn(move || guest.write(512, &[UNACKNOWLEDGED; 512]));
        wait_until("the write to reach the old image", TIMEOUT, || {
            let mut byte = [0];
            image.read_exact_at(&mut byte, 512)?;
            Ok(byte == [UNACKNOWLEDGED])
        })?;

        // The former owner learns of its successor before any roll call has heard from it.
        lose_registry(cluster)?;
        cluster.node("controller-0").start()?;
        ensure_served(cluster, "birch", AFTER_FAILOVER)?;
        cluster.heal()?;
        wait_until("the old copy to be listed as stale", TIMEOUT, || {
            let disk = cluster.cli().disk("db")?;
            Ok(disk
                .copy_on("ash")
                .is_some_and(|copy| copy.role == CopyRole::Stale))
        })?;

        ensure_kept_or_refused(cluster)
    })
}

/// Checks that no disk is recovered from the former owner on `ash`, unless its copy is kept. A
/// kept copy must be recoverable.
fn ensure_kept_or_refused(cluster: &Cluster) -> Result<()> {
    wait_for("the copy to be kept or refused", TIMEOUT, || {
        let recovered = cluster.operate("disk recover db --as old --from ash");
        if cluster.alert_kinds()?.contains(&"copy_kept".into()) {
            return recovered.map(drop);
        }
        let Err(refusal) = recovered else {
            let old = Connection::open(&cluster.node("ash").copy_uri("old"))?.read(0, 1024)?;
            panic!("a disk was recovered with {} and {}", old[0], old[512]);
        };
        let refusal = format!("{refusal:#}");
        ensure!(refusal.contains("no point of the disk"), refusal);
        assert!(cluster.cli().disk("old").is_err(), "a refusal left a disk");
        Ok(())
    })
}

/// The disk has been settled by then, so the former owner may learn of its successor before any roll
/// call hears from it. It is then stale, and need not be kept. It cannot tell whether it took writes
/// after the promotion.
#[test]
fn an_owner_that_restarts_after_a_forgotten_promotion_never_serves_and_is_not_recovered_from()
-> Result<()> {
    with_cluster(|cluster| {
        create(cluster)?;
        fail_over(cluster)?;
        lose_registry(cluster)?;
        cluster.node("controller-0").start()?;
        ensure_served(cluster, "birch", AFTER_FAILOVER)?;
        cluster.node("ash").start()?;
        wait_until("the old copy to be listed as stale", TIMEOUT, || {
            assert_serves_nothing(cluster, "ash");
            let disk = cluster.cli().disk("db")?;
            Ok(disk
                .copy_on("ash")
                .is_some_and(|copy| copy.role == CopyRole::Stale))
        })?;
        ensure_kept_or_refused(cluster)?;
        ensure_served(cluster, "birch", AFTER_FAILOVER)
    })
}

#[test]
fn a_standby_that_outlives_its_owner_and_the_registry_is_offered() -> Result<()> {
    const AFTER_MOVE: u8 = 4;
    with_cluster(|cluster| {
        create(cluster)?;
        cluster.operate("move start db --to birch --wait")?;
        cluster.operate("standby add db --to cedar --sync")?;
        cluster
            .cli()
            .wait_for_standby("db", StandbyState::Current)?;
        write_mark(cluster, "db", "birch", AFTER_MOVE)?;
        cluster.node("birch").kill();
        lose_registry(cluster)?;
        cluster.node("controller-0").start()?;

        let wait = Wait::for_choice(&["cedar"]).await_shown(cluster)?;
        await_alert(cluster, "copy_missing", "standby's point")?;
        // An operator may look at the standby's data first, and the disk then still waits.
        cluster.operate("disk recover db --as db-2")?;
        assert_eq!(read_mark(cluster, "db-2", "cedar")?, AFTER_MOVE);
        wait.check(cluster.cli())?;
        wait.run_command(cluster.cli())?;
        ensure_served(cluster, "cedar", AFTER_MOVE)
    })
}
