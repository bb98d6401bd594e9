//! The guest stays where it is, and its disk doesn't.

use std::time::Instant;

use anyhow::Result;
use tidewater_guests::{Machine, check_file_system};
use tidewater_rig::{Cluster, MoveState, Run, StandbyState, TIMEOUT, wait_for, wait_until};

use crate::harness::{DISK, Protocol, attach, boot, expect_no_harm, run_scenario, three_hosts};

on_both_protocols!(files_survive_moves_and_the_death_of_agents);

fn files_survive_moves_and_the_death_of_agents(protocol: Protocol) -> Result<()> {
    run_scenario(three_hosts()?.tls(true), |cluster| {
        let disks = attach(cluster, "ash", protocol)?;
        let guest = boot(cluster, "ash", &disks)?;
        guest.run("[ $(ls /sys/block/vda/mq | wc -l) = 2 ] && fstrim /mnt")?;
        for owner in ["birch", "cedar", "ash", "cedar"] {
            cluster.cli().move_start(DISK, &["--to", owner, "--wait"])?;
            for victim in ["ash", owner] {
                guest.wait_for_more()?;
                cluster.node(victim).restart()?;
            }
            guest.wait_for_more()?;
        }
        cluster.node("ash").stop()?;
        cluster.node("ash").start()?;
        guest.wait_for_more()?;
        expect_no_harm(cluster, &guest)
    })
}

#[test]
fn a_standbys_point_mounts_with_every_file_that_was_synced_before_it() -> Result<()> {
    run_scenario(three_hosts()?, |cluster| {
        let cli = cluster.cli();
        let guest = boot(cluster, "ash", &attach(cluster, "ash", Protocol::Vhost)?)?;
        cli.standby_add(DISK, &["--to", "cedar"])?;
        cli.wait_for_standby(DISK, StandbyState::Current)?;
        let first = guest.synced()?;
        let mut inspector = Machine::new(cluster.sandbox(), "inspector", "cedar")?;
        let mut inspect = || inspect_point(cluster, &guest, &mut inspector);

        inspect()?;
        let job = cli.move_start(DISK, &["--to", "birch"])?;
        inspect()?;
        cli.wait_for_move(&job.id, MoveState::Completed)?;
        // It is catching up, or about to.
        cluster.node("cedar").kill();
        guest.wait_for_more()?;
        cluster.node("cedar").start()?;
        first.expect_in(&inspect()?)?;

        guest.run("stop_writing")?;
        let all = guest.synced()?;
        let stopped_at = Instant::now();
        wait_until("the standby to have the last write", TIMEOUT, || {
            let quiet_seconds = stopped_at.elapsed().as_secs_f64();
            Ok(cli
                .disk(DISK)?
                .standby
                .is_some_and(|standby| standby.lag_seconds < quiet_seconds))
        })?;
        all.expect_in(&inspect()?)?;
        expect_no_harm(cluster, &guest)
    })
}

/// Mounts the standby's point as it is now, and returns the listing of its files.
fn inspect_point(cluster: &Cluster, guest: &Machine, inspector: &mut Machine) -> Result<String> {
    let uri = cluster.node("cedar").copy_uri(DISK);
    let image = cluster.sandbox().path("point.raw");
    // Each connection sees a point of its own.
    let copy = || {
        cluster
            .client()
            .command("nbdcopy")
            .args(["-C1", &uri])
            .arg(&image)
            .run()
    };
    wait_for("the standby's point", TIMEOUT, copy)?;
    inspector.boot(
        cluster.client(),
        &format!("-drive if=virtio,format=raw,file={}", image.display()),
    )?;
    let listing = inspector.run("open_disk && list_files && umount /mnt")?;
    check_file_system(&image)?;
    guest
        .synced()?
        .synced_before(&listing)
        .expect_in(&listing)?;
    Ok(listing)
}
