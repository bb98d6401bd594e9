//! The owner's host loses power under a guest that runs elsewhere.

use anyhow::{Result, ensure};
use tidewater_guests::Machine;
use tidewater_rig::{Builder, Cluster, FileSystem, PowerLoss, TIMEOUT, have_root, wait_until};

use crate::harness::{
    DISK, Protocol, attach, await_failing_guest, boot, expect_no_harm, run_scenario, three_hosts,
};

/// Acknowledged, and not flushed. The files never reach this block.
pub(crate) const WRITE: &str =
    "dd if=/dev/urandom of=/dev/vda bs=4K seek=200000 count=1 oflag=direct";
pub(crate) const FLUSH: &str = "dd if=/dev/null of=/dev/vda conv=notrunc,fsync";

pub(crate) fn hosts_with_plugs() -> Result<Builder> {
    Ok(three_hosts()?
        .namespaces()
        .file_systems(FileSystem::Ext4, 2 << 30))
}

/// Leaves the guest idle, with one write that is lost when ash's power is cut. ash is back after
/// `meanwhile`.
pub(crate) fn lose_a_write(
    cluster: &Cluster,
    guest: &Machine,
    meanwhile: impl FnOnce() -> Result<()>,
) -> Result<()> {
    guest.run(&format!(
        "stop_writing && umount /mnt && {FLUSH} && {WRITE}"
    ))?;
    let epoch = cluster.cli().disk(DISK)?.epoch;
    cluster.node("ash").cut_power(PowerLoss::Total)?;
    meanwhile()?;
    cluster.node("ash").start()?;
    wait_until("ash to serve again", TIMEOUT, || {
        Ok(cluster.cli().disk(DISK)?.epoch > epoch)
    })?;
    cluster.wait_until_up()
}

on_both_protocols!(a_guest_whose_writes_may_be_lost_gets_errors_until_it_reboots);

fn a_guest_whose_writes_may_be_lost_gets_errors_until_it_reboots(protocol: Protocol) -> Result<()> {
    if !have_root() {
        return Ok(());
    }
    run_scenario(hosts_with_plugs()?, |cluster| {
        // QEMU fails a request only once this delay has passed.
        let disks = attach(cluster, "birch", protocol)?;
        let mut guest = boot(cluster, "birch", &disks.replace("delay=60", "delay=2"))?;
        // The agent that comes back never saw the write.
        lose_a_write(cluster, &guest, || cluster.node("birch").restart())?;
        for _ in 0..2 {
            ensure!(!guest.attempt(FLUSH)?.0, "a flush covered up a lost write");
            ensure!(
                !guest.attempt(WRITE)?.0,
                "a write was taken after one was lost"
            );
            await_failing_guest(cluster, "birch")?;
            cluster.node("birch").restart()?;
            ensure!(
                (attach(cluster, "birch", protocol)? == disks) == (protocol == Protocol::Vhost)
            );
        }
        match protocol {
            Protocol::Vhost => guest.reboot()?,
            Protocol::Nbd => guest.boot(cluster.client(), &attach(cluster, "birch", protocol)?)?,
        }
        guest.run("open_disk")?;
        expect_no_harm(cluster, &guest)
    })
}
