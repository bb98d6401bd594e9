//! Comparisons of disks with their standbys that the controllers start by themselves, and what a repair keeps.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;

use anyhow::{Context, Result, ensure};
use serde_json::Value;
use tidewater_acceptance::{Connection, Layout, Pattern};
use tidewater_rig::{Builder, Cluster, Role, StandbyState, TIMEOUT, wait_for};

use crate::harness::{ClusterExt, GIB, MIB, run_scenario, three_hosts};
use crate::kept_copies::{await_alert, await_no_alerts};
use crate::verifying::with_hidden_flip;

/// Hosts whose disks are scrubbed without a break, in slices of a second.
fn scrubbing_at(rate: &str) -> Result<Builder> {
    Ok(three_hosts()?.args(
        Role::Controller,
        &["--scrub-interval", "1s", "--scrub-rate", rate],
    ))
}

fn protect(cluster: &Cluster, flags: &str) -> Result<()> {
    cluster.operate(&format!("standby add db --to cedar {flags}"))?;
    (cluster.cli().wait_for_standby("db", StandbyState::Current)).map(drop)
}

/// Waits until a pass has ended after the one that ended at `earlier`, and returns when it did.
fn await_pass(cluster: &Cluster, earlier: &Value) -> Result<Value> {
    wait_for("a scrub to end", TIMEOUT, || {
        let at = cluster.operate("disk show db")?["standby"]["scrubbed_at"].take();
        ensure!(!at.is_null() && at != *earlier, "none has");
        Ok(at)
    })
}

#[test]
fn a_scrub_has_a_block_repaired_that_fails_its_checksum_on_either_host() -> Result<()> {
    run_scenario(scrubbing_at("16MB")?, |cluster| {
        let uri = cluster.cli().disk_create("db", 4 * MIB, "ash")?.attach_uri;
        Connection::open(&uri)?.write(0, &[3; 1 << 20])?;
        protect(cluster, "")?;
        await_pass(cluster, &Value::Null)?;
        for (host, offset) in [("cedar", 4096), ("ash", 8192)] {
            let path = cluster.image("db", host)?;
            File::options()
                .write(true)
                .open(&path)?
                .write_all_at(&[2], offset)?;
            wait_for("the block to be repaired", TIMEOUT, || {
                ensure!(
                    std::fs::read(&path)?.starts_with(&[3; 1 << 20]),
                    "on {host}"
                );
                Ok(())
            })?;
        }
        wait_for("the copies to be equal", TIMEOUT, || {
            cluster.operate("disk verify db")
        })
        .map(drop)
    })
}

#[test]
fn a_verification_or_a_scrub_finds_the_damage_of_a_disk_that_has_no_replica() -> Result<()> {
    for (builder, is_scrubbed) in [(three_hosts()?, false), (scrubbing_at("16MB")?, true)] {
        run_scenario(builder, |cluster| {
            let uri = cluster.cli().disk_create("db", 64 * MIB, "ash")?.attach_uri;
            let guest = Connection::open(&uri)?;
            for offset in (0..48 * MIB).step_by(4 << 20) {
                guest.write(offset, &[3; 1 << 20])?;
            }
            cluster.operate("disk verify db")?;

            let image = File::options()
                .write(true)
                .open(cluster.image("db", "ash")?)?;
            image.write_all_at(&[2], 40 * MIB + 4096)?;

            if !is_scrubbed {
                let error = cluster.operate("disk verify db").unwrap_err();
                ensure!(
                    format!("{error:#}").contains("cannot read 4096 bytes"),
                    "{error:#}"
                );
            }
            wait_for("the alert", TIMEOUT, || {
                let alerts = cluster.operate("alerts")?.to_string();
                ensure!(alerts.contains("has damaged 4096 bytes"), "{alerts}");
                Ok(())
            })
        })?;
    }
    Ok(())
}

#[test]
fn a_scrub_finds_a_damaged_block_and_a_repair_keeps_the_standbys_version() -> Result<()> {
    run_scenario(scrubbing_at("16MB")?, |cluster| {
        let uri = cluster.cli().disk_create("db", 64 * MIB, "ash")?.attach_uri;
        let guest = Connection::open(&uri)?;
        (0..64).try_for_each(|mib| guest.write(mib * MIB, &[3; 1 << 20]))?;
        protect(cluster, "--sync")?;
        await_pass(cluster, &Value::Null)?;

        // A pass takes several slices to get this far.
        let offset = 63 * MIB;
        let path = cluster.image("db", "cedar")?;
        let image = File::options().read(true).write(true).open(&path)?;
        image.write_all_at(&with_hidden_flip(&[3; 4096]), offset)?;
        await_alert(cluster, "copy_differs", "disk verify db --repair")?;
        let byte_of = |file: &File| {
            let mut byte = [0];
            file.read_exact_at(&mut byte, offset).map(|()| byte[0])
        };
        assert_eq!(byte_of(&image)?, 2);

        let repair = cluster
            .cli()
            .command(&["disk", "verify", "db", "--repair", "--json"])
            .output()?;
        let result: Value = serde_json::from_slice(&repair.stdout)?;
        assert_eq!(
            (repair.status.code(), &result["overwritten_on"][0]),
            (Some(1), &"cedar".into())
        );
        cluster.cli().disk_verify("db")?;
        await_no_alerts(cluster)?;
        let files = fs::read_dir(path.parent().context("no directory")?)?;
        let mut paths = files.flatten().map(|file| file.path());
        let list = paths.find(|path| path.extension().is_some_and(|it| it == "txt"));
        let list = list.context("the standby has kept nothing")?;
        assert_eq!(fs::read_to_string(&list)?, format!("{offset} 4096\n"));
        assert_eq!(byte_of(&File::open(list.with_extension("raw"))?)?, 2);
        Ok(())
    })
}

#[test]
fn scrubs_go_on_under_a_busy_guest_through_restarts_and_a_move_and_find_nothing() -> Result<()> {
    run_scenario(scrubbing_at("100MB")?, |cluster| {
        let guest = cluster.disk_with("db", "ash", Layout::scattered(GIB, 32 * MIB))?;
        protect(cluster, "")?;
        let uri = cluster.node("birch").follow_uri("db");
        let writing = guest.start(&uri, Pattern::Overlapping)?;
        let mut last = await_pass(cluster, &Value::Null)?;
        for node in ["cedar", "ash", "controller-0"] {
            cluster.node(node).restart()?;
            last = await_pass(cluster, &last)?;
        }
        cluster.move_to("db", "birch")?;
        last = await_pass(cluster, &last)?;
        await_pass(cluster, &last)?;
        writing.stop()?;
        ensure!(!cluster.node("controller-0").log()?.contains("copy_differs"));
        cluster.ensure_owner("db", "birch", &guest)
    })
}
