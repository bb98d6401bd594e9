//! An upgrade meets a VM's migration, which the last release has begun.

use std::thread;

use anyhow::{Result, ensure};
use serde_json::Value;
use tidewater_acceptance::Connection;
use tidewater_rig::{Cluster, built_binary};

use super::{NEW, attach, finish_upgrade, old_cluster, run_as};
use crate::attachments::{ensure_cannot_write, ensure_holds};
use crate::harness::{GIB, run_scenario, words};

/// The owner is `dogwood`. The VM migrates from `ash` to `birch`.
const ORDERS: [[&str; 5]; 2] = [
    ["controller-0", "birch", "ash", "cedar", "dogwood"],
    ["dogwood", "ash", "birch", "cedar", "controller-0"],
];

/// Begins a migration, and returns the URIs of its source and its destination.
fn begin_migration(cluster: &Cluster) -> Result<(String, String)> {
    cluster.cli().disk_create("db", GIB, "dogwood")?;
    let source = attach(cluster, "db", "--host ash")?;
    write(&source, 1)?;
    let destination = attach(cluster, "db", "--host birch --successor --from ash")?;
    Connection::open(&destination)?.read(0, 4096)?;
    Ok((source, destination))
}

fn write(uri: &str, byte: u8) -> Result<()> {
    Connection::open(uri)?.write(0, &[byte; 512])
}

fn ensure_is_fenced(uri: &str) -> Result<()> {
    Connection::open(uri).map_or(Ok(()), |guest| ensure_cannot_write(&guest))
}

fn hand_over(cluster: &Cluster) -> Result<Value> {
    let cli = cluster.cli().with_binary(&built_binary()?);
    Ok(cli.json(&words("disk handover db --to birch"))?)
}

#[test]
fn a_guest_that_has_migrated_keeps_its_disk_and_its_source_stays_fenced() -> Result<()> {
    for order in ORDERS {
        run_scenario(old_cluster()?, |cluster| {
            let (source, destination) = begin_migration(cluster)?;
            hand_over(cluster)?;
            write(&destination, 2)?;
            for (name, byte) in order.into_iter().zip(3..) {
                run_as(cluster, cluster.node(name), NEW)?;
                write(&destination, byte)?;
                ensure_is_fenced(&source)?;
                ensure_holds(cluster, &[byte; 512])?;
            }
            finish_upgrade(cluster)?;
            write(&destination, 9)?;
            ensure_is_fenced(&source)?;
            ensure_holds(cluster, &[9; 512])
        })?;
    }
    Ok(())
}

#[test]
fn a_source_keeps_its_disk_until_its_migration_is_ended_by_a_handover() -> Result<()> {
    for order in ORDERS {
        run_scenario(old_cluster()?, |cluster| {
            let (source, destination) = begin_migration(cluster)?;
            for (name, byte) in order.into_iter().zip(3..) {
                run_as(cluster, cluster.node(name), NEW)?;
                write(&source, byte)?;
                ensure_holds(cluster, &[byte; 512])?;
            }
            finish_upgrade(cluster)?;
            let arrived = Connection::open(&destination)?;
            thread::scope(|scope| {
                let first_write = scope.spawn(|| arrived.write(512, &[9; 512]));
                write(&source, 8)?;
                ensure!(
                    !first_write.is_finished(),
                    "it did not wait for the handover"
                );
                hand_over(cluster)?;
                first_write.join().expect("the write is answered")
            })?;
            ensure_is_fenced(&source)?;
            ensure!(arrived.read(0, 1024)? == [[8; 512], [9; 512]].concat());
            Ok(())
        })?;
    }
    Ok(())
}

#[test]
fn a_guest_that_has_arrived_and_only_read_gets_its_disk_by_a_handover_before_the_finish()
-> Result<()> {
    run_scenario(old_cluster()?, |cluster| {
        let (source, destination) = begin_migration(cluster)?;
        for name in ORDERS[0] {
            run_as(cluster, cluster.node(name), NEW)?;
        }
        hand_over(cluster)?;
        write(&destination, 2)?;
        ensure_is_fenced(&source)?;
        finish_upgrade(cluster)?;
        write(&destination, 3)?;
        ensure_holds(cluster, &[3; 512])
    })
}
