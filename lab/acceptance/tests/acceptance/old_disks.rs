//! Owners that come back with an old or an empty directory.

use std::time::Duration;

use anyhow::{Result, ensure};
use tidewater_acceptance::{Connection, Guest, Pattern};
use tidewater_rig::{Cluster, StandbyState, TIMEOUT, wait_for, wait_until};

use crate::harness::{ClusterExt, finish, with_cluster};
use crate::pasts::{Past, with_each_past};
use crate::waits::Wait;

fn write(cluster: &Cluster, guest: &Guest) -> Result<()> {
    let uri = cluster.node("ash").copy_uri("db");
    wait_for("the owner to serve", TIMEOUT, || {
        Connection::open(&uri)?.read(0, 512)
    })?;
    guest.start(&uri, Pattern::FlushHeavy)?.stop()
}

fn synchronized(cluster: &Cluster) -> Result<Guest> {
    let guest = cluster.small_disk("db", "ash")?;
    cluster.operate("standby add db --to birch --sync")?;
    write_in_sync(cluster, &guest).map(|()| guest)
}

fn write_in_sync(cluster: &Cluster, guest: &Guest) -> Result<()> {
    write(cluster, guest)?;
    cluster
        .cli()
        .wait_for_standby("db", StandbyState::Current)
        .map(drop)
}

#[test]
fn an_emptied_or_rolled_back_owner_catches_up_from_its_sync_standby() -> Result<()> {
    with_each_past(|cluster| {
        let guest = synchronized(cluster)?;
        let ash = cluster.node("ash");
        ash.kill();
        let old = Past::of(ash)?;
        ash.start()?;
        write_in_sync(cluster, &guest)?;
        let losses: [&dyn Fn() -> Result<()>; 2] = [&|| old.restore(ash), &|| ash.wipe()];
        for lose in losses {
            lose()?;
            ash.start()?;
            cluster.ensure_owner("db", "ash", &guest)?;
            write_in_sync(cluster, &guest)?;
        }
        cluster.cli().disk_verify("db")?;
        wait_until("only the alert about the rack to be left", TIMEOUT, || {
            Ok(cluster.alert_kinds()? == ["standby_shares_rack"])
        })
    })
}

#[test]
fn rebuilding_waits_for_the_standby_and_survives_crashes() -> Result<()> {
    with_cluster(|cluster| {
        let guest = synchronized(cluster)?;
        let ash = cluster.node("ash");
        ash.wipe()?;
        cluster.node("birch").kill();
        ash.start()?;
        Wait::for_hosts(&["birch"], &[]).await_shown(cluster)?;
        ensure!(
            Connection::open(&ash.copy_uri("db")).is_err(),
            "an empty owner answered"
        );
        ash.kill();
        cluster.node("birch").start()?;
        for point in [
            "rebuilt-before-point",
            "rebuilt-before-swap",
            "owner-before-open",
        ] {
            ash.start_with(|command| {
                command.env("TIDEWATER_CRASH_AT", point);
            })?;
            wait_until(point, TIMEOUT, || Ok(ash.exit_status().is_some()))?;
        }
        ash.start()?;
        cluster.ensure_owner("db", "ash", &guest)
    })
}

#[test]
fn a_promotion_that_races_with_rebuilding_succeeds_and_loses_nothing() -> Result<()> {
    with_cluster(|cluster| {
        let guest = synchronized(cluster)?;
        let birch = cluster.node("birch");
        let ash = cluster.node("ash");
        ash.wipe()?;
        ash.stall_at("rebuilt-before-point", Duration::from_secs(5))?;
        ash.start()?;
        wait_until("the rebuilding to begin", TIMEOUT, || {
            Ok(!ash.is_stall_pending("rebuilt-before-point"))
        })?;
        ash.pause()?;
        birch.pause()?;
        let promotion = cluster.begin("standby promote db")?;
        wait_until("both to be under way", TIMEOUT, || {
            Ok(cluster.cli().disk("db")?.copies.len() == 3 && !cluster.cli().moves()?.is_empty())
        })?;
        ash.resume()?;
        birch.resume()?;
        assert_eq!(finish(promotion)?.0, Some(0));
        cluster.ensure_owner("db", "birch", &guest)
    })
}

#[test]
fn with_no_better_copy_an_old_one_serves_nothing_until_an_operator_chooses_it() -> Result<()> {
    with_each_past(|cluster| {
        let guest = cluster.small_disk("db", "ash")?;
        let ash = cluster.node("ash");
        ash.kill();
        let old = Past::of(ash)?;
        ash.start()?;
        let uri = ash.copy_uri("db");
        wait_for("the owner to serve", TIMEOUT, || {
            Connection::open(&uri)?.write(0, &[7; 512])
        })?;
        old.restore(ash)?;
        ash.start()?;

        let wait = Wait::for_choice(&["ash"]).await_shown(cluster)?;
        wait.run_command(cluster.cli())?;
        cluster.ensure_owner("db", "ash", &guest)
    })
}
