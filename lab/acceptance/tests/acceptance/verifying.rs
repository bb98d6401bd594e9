//! `disk verify` beside the guest and the stream that it shares.

use std::os::unix::fs::FileExt;
use std::time::Duration;

use anyhow::{Result, ensure};
use serde_json::Value;
use tidewater_acceptance::{Connection, Pattern};
use tidewater_rig::{Cluster, StandbyState, TIMEOUT, wait_until};

use crate::harness::{ClusterExt, finish, with_cluster};
use crate::kept_copies::read_mark;

/// Outlasts every test, so whatever waits for the stalled thread fails the test.
const FOR_GOOD: Duration = Duration::from_secs(3600);

fn add_sync_standby(cluster: &Cluster) -> Result<()> {
    cluster.operate("standby add db --to birch --sync")?;
    cluster
        .cli()
        .wait_for_standby("db", StandbyState::Current)
        .map(drop)
}

#[test]
fn a_damaged_block_on_a_sync_standby_is_found_and_repaired_under_a_guest() -> Result<()> {
    with_cluster(|cluster| {
        let guest = cluster.small_disk("db", "ash")?;
        add_sync_standby(cluster)?;
        let mut writing = guest.start(&cluster.node("ash").copy_uri("db"), Pattern::Overlapping)?;
        // The guest never writes this block.
        let image = std::fs::File::options()
            .write(true)
            .open(cluster.image("db", "birch")?)?;
        image.write_all_at(&[1], 1 << 20)?;

        assert_eq!(finish(cluster.begin("disk verify db")?)?.0, Some(1));
        writing.wait_for_more()?;
        cluster.cli().disk_verify("db")?;
        writing.stop()
    })
}

#[test]
fn a_verification_whose_read_hangs_holds_up_neither_the_guest_nor_a_promotion() -> Result<()> {
    with_cluster(|cluster| {
        let guest = cluster.small_disk("db", "ash")?;
        add_sync_standby(cluster)?;
        let owner = cluster.node("ash");
        owner.stall_at("verify-before-read", FOR_GOOD)?;
        let mut verification = cluster.begin("disk verify db")?;
        wait_until("the read to hang", TIMEOUT, || {
            Ok(!owner.is_stall_pending("verify-before-read"))
        })?;

        guest
            .start(&owner.copy_uri("db"), Pattern::FlushHeavy)?
            .stop()?;
        ensure!(
            verification.try_wait()?.is_none(),
            "the verification ended without its read"
        );
        cluster.cli().standby_promote("db")?;
        // The command either fails, or asks the new owner. It must not report on the comparison
        // with birch, which was cut short.
        let output = verification.wait_with_output()?;
        let printed = String::from_utf8_lossy(&output.stdout);
        let verdict: Value = serde_json::from_str(&printed).unwrap_or_default();
        let mut compared = verdict["compared"].as_array().into_iter().flatten();
        let is_honest = match output.status.code() {
            Some(0) => verdict["equal"] == true && compared.all(|copy| copy["host"] == "ash"),
            Some(1) => verdict["equal"].is_null(),
            _ => false,
        };
        ensure!(is_honest, "{}: {printed}", output.status);
        cluster.ensure_owner("db", "birch", &guest)
    })
}

#[test]
fn a_guest_stops_waiting_for_a_sync_standby_that_answers_but_cannot_catch_up() -> Result<()> {
    with_cluster(|cluster| {
        cluster.small_disk("db", "ash")?;
        add_sync_standby(cluster)?;
        let epoch = cluster.cli().disk("db")?.epoch;
        let owner = cluster.node("ash");
        let image = std::fs::File::options()
            .write(true)
            .open(cluster.image("db", "birch")?)?;
        image.write_all_at(&[1], 1 << 20)?;
        owner.stall_at("claim-before-read", FOR_GOOD)?;
        let mut verification = cluster.begin("disk verify db")?;
        wait_until("the repair to hang", TIMEOUT, || {
            Ok(!owner.is_stall_pending("claim-before-read"))
        })?;

        let count_ended_streams = || anyhow::Ok(owner.log()?.matches("the stream ended").count());
        let ended_before = count_ended_streams()?;
        Connection::open(&owner.copy_uri("db"))?.write(0, &[7; 4096])?;
        ensure!(
            count_ended_streams()? == ended_before,
            "the guest waited until the stream broke"
        );
        ensure!(
            cluster.cli().disk("db")?.epoch > epoch,
            "the owner went on without a new epoch"
        );
        owner.kill();
        wait_until("ash to be down", TIMEOUT, || {
            Ok(!cluster.cli().hosts()?[0].up)
        })?;
        cluster.refusal("standby promote db")?;
        ensure!(
            !verification.wait()?.success(),
            "a verification of a damaged copy succeeded"
        );

        // The repair never happened, so the owner must find the difference when it returns.
        owner.start()?;
        read_mark(cluster, "db", "ash")?;
        cluster
            .cli()
            .wait_for_standby("db", StandbyState::Current)?;
        let (code, verdict) = finish(cluster.begin("disk verify db")?)?;
        ensure!(
            code == Some(1) && verdict["equal"] == false,
            "the damage was not reported: {verdict}"
        );
        cluster.cli().disk_verify("db")?;
        Ok(())
    })
}
