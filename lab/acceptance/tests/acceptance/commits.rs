//! A guest that keeps flushing small writes to a disk with no replica, which then has a log.

use std::os::unix::fs::FileExt;

use anyhow::{Result, ensure};
use tidewater_acceptance::Connection;
use tidewater_device::Request;
use tidewater_rig::{Cluster, FileSystem, PowerLoss, TIMEOUT, have_root, wait_for, wait_until};

use crate::harness::{ClusterExt, MIB, run_scenario, three_hosts};

const BLOCKS: u64 = 32;

/// Fills the first blocks with `value`, and flushes each, until the disk has had a log for a whole round.
fn commit_through_log(cluster: &Cluster, guest: &Connection, value: u8) -> Result<()> {
    let log = cluster.image("db", "ash")?.with_file_name("log");
    wait_until("the disk to have a log", TIMEOUT, || {
        let had_log = log.exists();
        for block in 0..BLOCKS {
            guest.write(block * 4096, &[value; 4096])?;
            guest.execute(Request::Flush)?;
        }
        Ok(had_log)
    })
}

#[test]
fn a_lone_disk_keeps_its_commits_and_has_a_log_only_while_they_go_on() -> Result<()> {
    if !have_root() {
        return Ok(());
    }
    let hosts = three_hosts()?
        .namespaces()
        .file_systems(FileSystem::Ext4, 512 * MIB);
    run_scenario(hosts.faulty_devices(), |cluster| {
        let ash = cluster.node("ash");
        cluster.cli().disk_create("db", 16 * MIB, "ash")?;
        let uri = cluster.node("birch").follow_uri("db");
        let guest = Connection::open(&uri)?;
        commit_through_log(cluster, &guest, 1)?;
        guest.write(0, &[2; 4096])?;
        ash.kill();
        ash.start()?;
        ensure!(
            guest.read(0, 8192)? == [[2; 4096], [1; 4096]].concat(),
            "a kill lost a write"
        );

        commit_through_log(cluster, &guest, 3)?;
        ash.cut_power(PowerLoss::Total)?;
        ash.start()?;
        let (guest, found) = wait_for("the disk to be served", TIMEOUT, || {
            let guest = Connection::open(&uri)?;
            let found = guest.read(0, (BLOCKS * 4096).try_into()?)?;
            Ok((guest, found))
        })?;
        ensure!(
            found.iter().all(|byte| *byte == 3),
            "a power cut lost a commit"
        );

        commit_through_log(cluster, &guest, 4)?;
        let image = cluster.image("db", "ash")?;
        wait_until("the log to go", TIMEOUT, || {
            Ok(!image.with_file_name("log").exists())
        })?;
        let mut found = found.to_vec();
        std::fs::File::open(image)?.read_exact_at(&mut found, 0)?;
        ensure!(
            found.iter().all(|byte| *byte == 4),
            "the image lacks a commit"
        );
        Ok(())
    })
}
