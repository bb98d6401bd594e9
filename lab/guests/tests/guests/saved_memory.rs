//! A VM's memory is saved to a file, and restored.

use anyhow::{Context, Result, ensure};
use serde_json::Value;
use tidewater_guests::Machine;
use tidewater_rig::{Cluster, TIMEOUT, wait_for, wait_until};

use crate::harness::{
    DISK, Protocol, attach, attach_with, await_failing_guest, boot, expect_no_harm, run_scenario,
    three_hosts,
};
use crate::power::WRITE;

on_both_protocols!(memory_is_restored_once_and_on_any_host);

/// Saves the guest and ends its QEMU. Returns the name of its run.
fn save(cluster: &Cluster, guest: &mut Machine) -> Result<String> {
    let file = cluster.sandbox().path("memory");
    guest.monitor("stop")?;
    guest.monitor(&format!(
        "migrate \"exec:cat >{0}.new && mv {0}.new {0}\"",
        file.display()
    ))?;
    wait_until("the memory to be saved", TIMEOUT, || Ok(file.exists()))?;
    guest.destroy();
    wait_for("the run to end", TIMEOUT, || {
        let disk: Value = cluster.cli().json(&["disk", "show", DISK])?;
        ensure!(disk["holder"]["process"].is_null());
        Ok(disk["holder"]["ended_run"]
            .as_str()
            .context("no run")?
            .to_owned())
    })
}

/// Loads that memory, and lets its guest run.
fn load(cluster: &Cluster, guest: &mut Machine, disks: &str) -> Result<()> {
    let file = cluster.sandbox().path("memory");
    let options = format!("{disks} -incoming 'exec:cat {}'", file.display());
    guest.start(cluster.client(), &options)?;
    wait_until("the memory to be loaded", TIMEOUT, || {
        Ok(!guest.monitor("info status")?.contains("inmigrate"))
    })?;
    guest.monitor("cont").map(drop)
}

fn memory_is_restored_once_and_on_any_host(protocol: Protocol) -> Result<()> {
    run_scenario(three_hosts()?, |cluster| {
        let cli = cluster.cli();
        let mut guest = boot(cluster, "birch", &attach(cluster, "birch", protocol)?)?;
        let run = save(cluster, &mut guest)?;
        guest.host = "cedar".into();
        let disks = attach_with(cluster, "cedar", &["--resume", &run], protocol)?;
        load(cluster, &mut guest, &disks)?;
        // Its requests wait meanwhile, and outlast its agent.
        guest.run("until awk '{ exit !($1 + $2) }' /sys/block/vda/inflight; do :; done")?;
        cluster.node("cedar").restart()?;
        cli.run(&["disk", "handover", DISK, "--to", "cedar"])?;
        guest.wait_for_more()?;
        expect_no_harm(cluster, &guest)?;

        guest.destroy();
        let again = cli.run(&["disk", "attach", DISK, "--host", "cedar", "--resume", &run]);
        ensure!(again.is_err_and(|error| error.is_refusal()));
        Ok(())
    })
}

#[test]
fn memory_that_is_restored_over_a_later_boot_gets_only_errors_until_it_reboots() -> Result<()> {
    run_scenario(three_hosts()?, |cluster| {
        let disks = attach(cluster, "birch", Protocol::Vhost)?;
        let mut guest = boot(cluster, "birch", &disks)?;
        guest.run("stop_writing && umount /mnt")?;
        save(cluster, &mut guest)?;
        guest.boot(cluster.client(), &disks)?;
        guest.run("open_disk && touch /mnt/later && umount /mnt")?;

        load(cluster, &mut guest, &disks)?;
        ensure!(!guest.attempt(WRITE)?.0, "outdated memory has written");
        await_failing_guest(cluster, "birch")?;
        guest.reboot()?;
        guest.run("open_disk && [ -e /mnt/later ]")?;
        expect_no_harm(cluster, &guest)
    })
}
