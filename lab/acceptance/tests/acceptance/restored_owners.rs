//! A disk fails over, the registry forgets that, and the former owner is the first to return.

use anyhow::{Result, ensure};
use tidewater_acceptance::Connection;
use tidewater_rig::{Cluster, PATIENCE, StandbyState, wait_for, wait_until};

use crate::kept_copies::{await_alert, await_no_alerts, read_mark, write_mark};
use crate::registries::back_up;
use crate::stage::{GIB, Stage, story};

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
    cluster.cli().wait_for_standby("db", StandbyState::Current)?;
    cluster.node("ash").kill();
    cluster.operate("standby promote db")?;
    write_mark(cluster, "db", "birch", AFTER_FAILOVER)
}

fn lose_registry(cluster: &Cluster) -> Result<()> {
    cluster.node("controller-0").wipe()
}

/// Starts the controller and `ash`, which must say that it waits for `birch`, and never serve.
fn former_owner_waits(cluster: &Cluster) -> Result<()> {
    cluster.node("controller-0").start()?;
    cluster.node("ash").start()?;
    wait_for("the former owner to say that it waits", PATIENCE, || {
        let disk = cluster.operate("disk show db")?;
        assert_eq!(disk["epoch"], 1, "the former owner won an epoch");
        ensure!(disk["waiting"]["hosts"][0] == "birch", "{disk}");
        Ok(())
    })?;
    await_alert(cluster, "owner_waiting", "force-start db")
}

fn true_owner_takes_over(cluster: &Cluster, host: &str) -> Result<()> {
    cluster.node(host).start()?;
    wait_for("the true owner to be named", PATIENCE, || {
        ensure!(cluster.cli().disk("db")?.owner == host);
        Ok(())
    })?;
    assert_eq!(read_mark(cluster, "db", host)?, AFTER_FAILOVER);
    let former = Connection::open(&cluster.node("ash").copy_uri("db"));
    ensure!(former.and_then(|connection| connection.read(0, 512)).is_err(), "both serve");
    await_no_alerts(cluster)
}

#[test]
fn an_owner_waits_for_a_standby_that_is_newer_than_the_backup() -> Result<()> {
    story(|cluster| {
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
    story(|cluster| {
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
    story(|cluster| {
        let controller = cluster.node("controller-0");
        create(cluster)?;
        controller.kill();
        let mut old_files = Vec::new();
        for entry in std::fs::read_dir(controller.data_dir())? {
            let path = entry?.path();
            old_files.push((std::fs::read(&path)?, path));
        }
        controller.start()?;
        cluster.wait_until_up()?;
        fail_over(cluster)?;
        cluster.node("birch").kill();
        cluster.node("cedar").kill();
        controller.kill();
        old_files.iter().try_for_each(|(bytes, path)| std::fs::write(path, bytes))?;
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
fn an_owner_waits_on_when_its_standby_has_passed_the_disk_on_and_kept_nothing() -> Result<()> {
    story(|cluster| {
        create(cluster)?;
        let restore = back_up(cluster)?;
        fail_over(cluster)?;
        let promoted = cluster.image("db", "birch")?;
        cluster.operate("standby remove db")?;
        cluster.operate("standby add db --to cedar")?;
        cluster.cli().wait_for_standby("db", StandbyState::Current)?;
        cluster.operate("standby promote db")?;
        cluster.operate("standby remove db")?;
        wait_until("the copy on birch to go", PATIENCE, || Ok(!promoted.exists()))?;
        cluster.node("cedar").kill();
        restore()?;

        former_owner_waits(cluster)?;
        await_alert(cluster, "owner_waiting", "passed on")?;
        true_owner_takes_over(cluster, "cedar")
    })
}

#[test]
fn the_copy_of_a_second_winner_is_kept_whatever_its_epoch() -> Result<()> {
    story(|cluster| {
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
        cluster.cli().disk_recover("db", "other", &["--from", "birch"])?;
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
    story(|cluster| {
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
        cluster.cli().disk_recover("db", "again", &["--from", "birch"])?;
        assert_eq!(read_mark(cluster, "again", "birch")?, AFTER_FAILOVER);
        Ok(())
    })
}
