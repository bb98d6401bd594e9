//! A real guest that is replaced by another.

use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tidewater_rig::{Run, TIMEOUT, wait_for};

use crate::harness::{DISK, Protocol, attach, boot, expect_no_harm, run_scenario, three_hosts};
use crate::power::{FLUSH, WRITE};

on_both_protocols!(a_fenced_guest_is_not_revived_by_reconnecting_to_a_new_attachment);

fn a_fenced_guest_is_not_revived_by_reconnecting_to_a_new_attachment(
    protocol: Protocol,
) -> Result<()> {
    run_scenario(three_hosts()?, |cluster| {
        let force = |host| {
            cluster
                .cli()
                .run(&["disk", "attach", DISK, "--host", host, "--force"])
        };
        // QEMU fails a request only once this delay has passed.
        let disks = attach(cluster, "birch", protocol)?.replace("delay=60", "delay=2");
        let mut guest = boot(cluster, "birch", &disks)?;
        guest.run(&format!("stop_writing && umount /mnt && {FLUSH}"))?;

        // The guest sends nothing between the fence and its host's new attachment.
        cluster.node("birch").kill();
        force("cedar")?;
        cluster.node("birch").start()?;
        cluster.wait_until_up()?;
        force("birch")?;
        ensure!(!guest.attempt(WRITE)?.0, "a fenced guest has written");

        if matches!(protocol, Protocol::Vhost) {
            guest.reboot()?;
            ensure!(!guest.attempt(WRITE)?.0, "a reboot has lifted the fence");
        }
        guest.boot(cluster.client(), &attach(cluster, "birch", protocol)?)?;
        guest.run("open_disk")?;
        expect_no_harm(cluster, &guest)
    })
}

#[test]
fn a_dead_vhost_guests_write_does_not_land_over_a_successor_that_uses_nbd() -> Result<()> {
    run_scenario(three_hosts()?, |cluster| {
        let guest = boot(
            cluster,
            "birch",
            &attach(cluster, "birch", Protocol::Vhost)?,
        )?;
        guest.run(&format!("stop_writing && umount /mnt && {FLUSH}"))?;
        let mut forwarded = cluster.node("ash").threads()?;
        forwarded.retain(|thread| thread.name == "forwarded");
        let [serving] = &forwarded[..] else {
            anyhow::bail!("the owner runs {forwarded:?}")
        };
        let stopped = serving.stop()?;
        guest.run(&format!("({WRITE} &) && sleep 1"))?;
        drop(guest);

        let attachment: serde_json::Value = cluster
            .cli()
            .json(&["disk", "attach", DISK, "--host", "birch"])?;
        let uri = attachment["nbd_uri"].as_str().context("no nbd_uri")?;
        let successor = |verb: &str| {
            let request = format!("{verb} -P 2 {} 4k", 200_000 * 4096);
            cluster
                .client()
                .command("qemu-io")
                .args(["-f", "raw", "-c", &request, uri])
                .run()
        };
        thread::scope(|scope| {
            let writing = scope.spawn(|| successor("write"));
            // The successor gets a head start. A shorter one could only hide the flaw.
            thread::sleep(Duration::from_secs(1));
            drop(stopped);
            writing.join().expect("no panic")
        })?;
        wait_for("the dead guest's session to end", TIMEOUT, || {
            let threads = cluster.node("ash").threads()?;
            ensure!(
                threads.iter().all(|thread| thread.id != serving.id),
                "its thread is running"
            );
            Ok(())
        })?;
        successor("read").map(drop)
    })
}
