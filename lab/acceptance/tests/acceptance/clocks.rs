//! Wall clocks that are wrong, or that jump. Nothing that is promised may depend on them.

use std::time::Instant;

use anyhow::{Context, Result, ensure};
use tidewater_rig::{Cluster, PATIENCE, Standby, StandbyState, wait_until};

use crate::stage::{Stage, play, three_hosts};

fn standby(cluster: &Cluster) -> Result<Standby> {
    cluster.cli().disk("db")?.standby.context("db has no standby")
}

/// Restarts `node` with its wall clock `seconds` ahead.
fn restart_with_clock(cluster: &Cluster, node: &str, seconds: i64) -> Result<()> {
    cluster.node(node).kill();
    cluster.node(node).set_clock_offset(seconds)?;
    cluster.node(node).start()
}

#[test]
fn lag_is_an_upper_bound_under_a_new_controller_while_an_owner_with_a_fast_clock_is_cut_off()
-> Result<()> {
    play(three_hosts()?.adjustable_clocks(), |cluster| {
        restart_with_clock(cluster, "ash", 600)?;
        cluster.wait_until_up()?;
        cluster.small_disk("db", "ash")?;
        cluster.operate("standby add db --to cedar")?;
        cluster.cli().wait_for_standby("db", StandbyState::Current)?;
        cluster.node("ash").pause()?;
        let silent_since = Instant::now();
        wait_until("ash to be down", PATIENCE, || Ok(!cluster.cli().hosts()?[0].up))?;
        cluster.node("cedar").set_clock_offset(-600)?;
        restart_with_clock(cluster, "controller-0", -600)?;

        let silent_seconds = silent_since.elapsed().as_secs_f64();
        let shown = standby(cluster)?;
        ensure!(shown.lag_seconds >= silent_seconds, "{shown:?} after {silent_seconds} s");
        ensure!(shown.other["lag_is_known"] == true, "cedar should have kept the lag: {shown:?}");
        ensure!(cluster.cli().alerts()?.iter().any(|alert| alert.kind == "standby_lag"));
        let recovered = cluster.operate("disk recover db --as rescued")?;
        let age = recovered["recovered_from"]["age_seconds"].as_f64();
        ensure!(age >= Some(silent_seconds), "{recovered}");
        Ok(())
    })
}

#[test]
fn a_new_standby_does_not_show_the_age_of_its_disk_as_lag() -> Result<()> {
    play(three_hosts()?.adjustable_clocks(), |cluster| {
        cluster.small_disk("db", "ash")?;
        restart_with_clock(cluster, "controller-0", 3600)?;
        cluster.wait_until_up()?;
        let started = Instant::now();
        let added = cluster.cli().standby_add("db", &["--to", "cedar"])?.standby;
        let added = added.context("db has no standby")?;
        ensure!(added.lag_seconds <= started.elapsed().as_secs_f64() + 1.0, "{added:?}");
        Ok(())
    })
}
