//! Images that change behind their agents' backs.

use std::fs::File;
use std::os::unix::fs::FileExt;

use anyhow::{Result, ensure};
use tidewater_acceptance::Connection;
use tidewater_device::Request;
use tidewater_rig::{Cluster, StandbyState, TIMEOUT, wait_for, wait_until};

use crate::harness::{ClusterExt, MIB, hosts_in_memory, run_scenario};
use crate::kept_copies::{await_alert, await_no_alerts};

const OFFSET: u64 = 8192;

/// Makes a disk on ash whose first MiB holds ones, and returns its guest.
fn filled_disk(cluster: &Cluster) -> Result<Connection> {
    cluster.cli().disk_create("db", 16 * MIB, "ash")?;
    let guest = Connection::open(&cluster.node("birch").follow_uri("db"))?;
    guest.write(0, &[1; 1 << 20])?;
    guest.execute(Request::Flush)?;
    let log = cluster.image("db", "ash")?.with_file_name("sums.log");
    wait_until("the checksums to be stored", TIMEOUT, || Ok(log.exists()))?;
    Ok(guest)
}

fn protect(cluster: &Cluster) -> Result<()> {
    cluster.operate("standby add db --to cedar")?;
    (cluster.cli().wait_for_standby("db", StandbyState::Current)).map(drop)
}

fn damage(cluster: &Cluster, host: &str) -> Result<()> {
    let image = File::options()
        .write(true)
        .open(cluster.image("db", host)?)?;
    Ok(image.write_all_at(&[3], OFFSET)?)
}

fn is_sound(cluster: &Cluster, host: &str) -> Result<bool> {
    let mut byte = [0];
    File::open(cluster.image("db", host)?)?.read_exact_at(&mut byte, OFFSET)?;
    Ok(byte == [1])
}

#[test]
fn a_disk_shows_when_it_has_all_its_checksums() -> Result<()> {
    run_scenario(hosts_in_memory()?, |cluster| {
        filled_disk(cluster)?;
        wait_until("the checksums to be complete", TIMEOUT, || {
            Ok(cluster
                .cli()
                .json::<serde_json::Value>(&["disk", "show", "db"])?["unchecked_bytes"]
                == 0)
        })
    })
}

#[test]
fn a_damaged_block_with_no_good_copy_fails_alone_until_it_is_overwritten() -> Result<()> {
    run_scenario(hosts_in_memory()?, |cluster| {
        let guest = filled_disk(cluster)?;
        damage(cluster, "ash")?;
        ensure!(guest.read(OFFSET, 4096).is_err(), "the block was served");
        cluster.node("ash").kill();
        cluster.node("ash").start()?;
        let guest = wait_for("the disk to be served", TIMEOUT, || {
            let guest = Connection::open(&cluster.node("birch").follow_uri("db"))?;
            ensure!(guest.read(0, 8192)? == [1; 8192][..]);
            Ok(guest)
        })?;
        ensure!(guest.read(OFFSET, 512).is_err(), "a crash hid the damage");
        await_alert(cluster, "copy_error", "has damaged 4096 bytes")?;

        guest.write(OFFSET, &[2; 4096])?;
        ensure!(guest.read(OFFSET, 4096)? == [2; 4096][..]);
        await_no_alerts(cluster)
    })
}

#[test]
fn a_guest_and_a_move_get_an_owners_damaged_block_from_its_standby() -> Result<()> {
    run_scenario(hosts_in_memory()?, |cluster| {
        let guest = filled_disk(cluster)?;
        protect(cluster)?;
        damage(cluster, "ash")?;
        // A read fails if a starved machine takes too long over the repair.
        let found = std::thread::scope(|scope| {
            let read = scope.spawn(|| wait_for("a read", TIMEOUT, || guest.read(OFFSET, 4096)));
            while !read.is_finished() {
                guest.write(MIB, &[4; 4096])?;
            }
            read.join().expect("a read does not panic")
        })?;
        ensure!(found == [1; 4096][..] && is_sound(cluster, "ash")?);

        damage(cluster, "ash")?;
        cluster.move_to("db", "birch")?;
        ensure!(
            guest.read(OFFSET, 4096)? == [1; 4096][..],
            "the damage was moved"
        );
        Ok(())
    })
}

#[test]
fn a_standby_that_finds_a_damaged_block_gets_it_from_its_owner() -> Result<()> {
    run_scenario(hosts_in_memory()?, |cluster| {
        let _guest = filled_disk(cluster)?;
        protect(cluster)?;
        damage(cluster, "cedar")?;
        cluster.cli().disk_verify("db")?;
        wait_until("the block to be repaired", TIMEOUT, || {
            is_sound(cluster, "cedar")
        })
    })
}

#[test]
fn an_owner_gets_a_damaged_block_from_the_copy_that_it_has_left() -> Result<()> {
    run_scenario(hosts_in_memory()?, |cluster| {
        let guest = filled_disk(cluster)?;
        cluster.move_to("db", "cedar")?;
        damage(cluster, "cedar")?;
        let found = wait_for("a read", TIMEOUT, || guest.read(OFFSET, 4096))?;
        ensure!(found == [1; 4096][..] && is_sound(cluster, "cedar")?);
        Ok(())
    })
}
