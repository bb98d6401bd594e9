//! A disk fails over, the registry forgets that, and the former owner is the first to return.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::process::Command;
use std::thread;

use anyhow::{Result, ensure};
use tidewater_acceptance::Connection;
use tidewater_rig::{Cluster, Run, StandbyState, TIMEOUT, wait_for, wait_until};

use crate::harness::{ClusterExt, GIB, run_scenario, three_hosts, with_cluster};
use crate::kept_copies::{await_alert, await_no_alerts, read_mark, write_mark};
use crate::registries::{back_up, snapshot_store};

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
    wait_for("the promotion", TIMEOUT, || {
        cluster.operate("standby promote db")
    })?;
    write_mark(cluster, "db", "birch", AFTER_FAILOVER)?;
    Ok(saved)
}

/// Starts the controller and `ash`, which must say that it waits for `birch`, and never serve.
fn former_owner_waits(cluster: &Cluster) -> Result<()> {
    cluster.node("controller-0").start()?;
    former_owner_is_started_and_waits(cluster)
}

/// As [`former_owner_waits`], under a controller that is running already.
fn former_owner_is_started_and_waits(cluster: &Cluster) -> Result<()> {
    cluster.node("ash").start()?;
    wait_for("the former owner to say that it waits", TIMEOUT, || {
        let disk = cluster.operate("disk show db")?;
        assert_eq!(disk["epoch"], 1, "the former owner won an epoch");
        ensure!(disk["waiting"]["hosts"][0] == "birch", "{disk}");
        Ok(())
    })?;
    await_alert(cluster, "owner_waiting", "force-start db")
}

fn true_owner_takes_over(cluster: &Cluster, host: &str) -> Result<()> {
    cluster.node(host).start()?;
    wait_for("the true owner to be named", TIMEOUT, || {
        ensure!(cluster.cli().disk("db")?.owner == host);
        Ok(())
    })?;
    assert_eq!(read_mark(cluster, "db", host)?, AFTER_FAILOVER);
    let former = Connection::open(&cluster.node("ash").copy_uri("db"));
    ensure!(
        former
            .and_then(|connection| connection.read(0, 512))
            .is_err(),
        "both serve"
    );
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
        let revert = snapshot_store(cluster)?;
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
        await_alert(cluster, "registry_frozen", "")?;
        cluster.node("cedar").start()?;
        true_owner_takes_over(cluster, "birch")
    })
}

#[test]
fn a_killed_owner_waits_for_its_standby_when_a_rollback_of_the_store_leaves_no_trace() -> Result<()>
{
    with_cluster(|cluster| {
        let revert = fail_over_unseen(cluster, || snapshot_store(cluster))?;
        cluster.node("birch").kill();
        cluster.node("controller-0").kill();
        revert()?;
        former_owner_waits(cluster)?;
        cluster.node("cedar").start()?;
        true_owner_takes_over(cluster, "birch")
    })
}

#[test]
fn an_owner_that_a_higher_epoch_displaces_is_kept_though_it_is_not_serving() -> Result<()> {
    displace_owner_that_has_own_writes(|cluster| {
        // Only `birch` tells of this restore, so the records stay as they are until `ash` reports.
        cluster.node("birch").start()?;
        await_alert(cluster, "registry_frozen", "")
    })
}

#[test]
fn an_owner_that_a_higher_epoch_displaces_is_kept_though_its_host_is_down() -> Result<()> {
    displace_owner_that_has_own_writes(|cluster| {
        cluster.operate("registry new-generation")?;
        cluster.node("birch").start()?;
        wait_until("the higher epoch", TIMEOUT, || {
            Ok(cluster.cli().disk("db")?.owner == "birch")
        })
    })
}

/// Takes `birch` to a higher epoch than `ash` will reach, stops it, and has the registry forget all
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
    await_alert(cluster, "copy_kept", "--from birch")?;
    let recover = || cluster.operate("disk recover db --as other --from birch");
    wait_for("the recovery", TIMEOUT, recover)?;
    assert_eq!(read_mark(cluster, "other", "birch")?, AFTER_FAILOVER);
    assert_eq!(read_mark(cluster, "db", "ash")?, AFTER_FORCING);
    Ok(())
}

#[test]
fn removing_a_standby_does_not_delete_it_if_it_had_taken_the_disk_over() -> Result<()> {
    with_cluster(|cluster| {
        let revert = fail_over_unseen(cluster, || snapshot_store(cluster))?;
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
        let revert = snapshot_store(cluster)?;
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

/// `ash` takes a write after the registry has forgotten the failover, and dies. It starts again
/// after `bring_back_true_owner`.
fn displace_owner_that_has_own_writes(
    bring_back_true_owner: impl FnOnce(&Cluster) -> Result<()>,
) -> Result<()> {
    with_cluster(|cluster| {
        let ash = cluster.node("ash");
        let revert = fail_over_unseen(cluster, || snapshot_store(cluster))?;
        force_former_owner(cluster, revert)?;
        ash.kill();

        bring_back_true_owner(cluster)?;
        ash.start()?;
        wait_until("the true owner to serve", TIMEOUT, || {
            let disk = cluster.operate("disk show db")?;
            Ok(disk["owner"] == "birch" && disk["serving"] == true)
        })?;
        await_alert(cluster, "copy_kept", "--from ash")?;
        wait_for("the recovery", TIMEOUT, || {
            cluster.operate("disk recover db --as other --from ash")
        })?;
        assert_eq!(read_mark(cluster, "other", "ash")?, AFTER_FORCING);
        assert_eq!(read_mark(cluster, "db", "birch")?, AFTER_FAILOVER);
        Ok(())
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
        await_alert(cluster, "owner_waiting", "passed on")?;
        true_owner_takes_over(cluster, "cedar")
    })
}

#[test]
fn the_copy_of_a_second_winner_is_kept_whatever_its_epoch() -> Result<()> {
    with_cluster(|cluster| {
        create(cluster)?;
        let restore = back_up(cluster)?;
        fail_over(cluster)?;
        // This takes `birch` to a higher epoch than `ash` will reach.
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

        // The copy itself remembers that it is kept.
        lose_registry(cluster)?;
        cluster.node("controller-0").start()?;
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
/// image. That image lacks what was flushed on the new owner before, so it is no point of the disk.
#[test]
fn an_owner_that_outlived_a_forgotten_promotion_is_not_recovered_from() -> Result<()> {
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

        lose_registry(cluster)?;
        cluster.heal()?;
        cluster.node("controller-0").start()?;
        former_owner_is_not_recovered_from(cluster)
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
        await_alert(cluster, "owner_waiting", "force-start db")?;
        wait_until("the former owner to hold back", TIMEOUT, || {
            Ok(read_standby().is_err() && ash.log()?.contains("no new stream starts"))
        })?;

        cluster.node("birch").start()?;
        wait_until("the true owner to seed the standby", TIMEOUT, || {
            Ok(read_standby().is_ok_and(|mark| mark == AFTER_FAILOVER))
        })?;
        assert!(late_write.join().is_ok_and(|result| result.is_err()));
        Ok(())
    })
}

#[test]
fn an_owner_that_restarted_after_a_forgotten_promotion_is_not_recovered_from() -> Result<()> {
    with_cluster(|cluster| {
        create(cluster)?;
        fail_over(cluster)?;
        lose_registry(cluster)?;
        cluster.node("controller-0").start()?;
        cluster.node("ash").start()?;
        former_owner_is_not_recovered_from(cluster)
    })
}

fn former_owner_is_not_recovered_from(cluster: &Cluster) -> Result<()> {
    wait_for("the recovery to be refused", TIMEOUT, || {
        let recovered = cluster.operate("disk recover db --as old --from ash");
        let Err(refusal) = recovered else {
            panic!("the overtaken copy was recovered from")
        };
        ensure!(
            format!("{refusal:#}").contains("no point of the disk"),
            "{refusal:#}"
        );
        Ok(())
    })?;
    assert_eq!(read_mark(cluster, "db", "birch")?, AFTER_FAILOVER);
    Ok(())
}

#[test]
fn a_standby_that_outlives_its_owner_and_the_registry_is_offered_for_recovery() -> Result<()> {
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

        await_alert(cluster, "copy_stale", "--from cedar")?;
        await_alert(cluster, "copy_kept", "--from cedar")?;
        cluster.operate("disk recover db --as db-2 --from cedar")?;
        assert_eq!(read_mark(cluster, "db-2", "cedar")?, AFTER_MOVE);
        Ok(())
    })
}
