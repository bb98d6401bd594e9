//! A disk that grows under a running guest.

use anyhow::{Result, ensure};
use tidewater_guests::Machine;
use tidewater_rig::{Cluster, TIMEOUT, have_root, wait_until};

use crate::harness::{DISK, Protocol, attach, boot, expect_no_harm, run_scenario, three_hosts};

fn resize(cluster: &Cluster, gib: u64) -> Result<()> {
    let size = format!("{gib}G");
    cluster
        .cli()
        .run(&["disk", "resize", DISK, "--size", &size])?;
    Ok(())
}

/// Waits until the guest's kernel has the size, and then writes and reads the disk's last block.
fn expect_size(guest: &Machine, gib: u64) -> Result<()> {
    let (sectors, last_block) = (gib << 21, (gib << 18) - 1);
    wait_until("the guest to see the new size", TIMEOUT, || {
        let has_size = format!("[ $(cat /sys/block/vda/size) = {sectors} ]");
        Ok(guest.attempt(&has_size)?.0)
    })?;
    let (is_usable, output) = guest.attempt(&format!(
        "head -c 4096 /dev/urandom >/tmp/end && \
         dd if=/tmp/end of=/dev/vda bs=4K seek={last_block} oflag=direct && \
         dd if=/dev/vda bs=4K skip={last_block} iflag=direct | cmp - /tmp/end"
    ))?;
    ensure!(is_usable, "the new part of the disk is of no use: {output}");
    guest.wait_for_more()
}

#[test]
fn a_running_guest_sees_its_disk_grow_wherever_that_is_and_even_if_its_agent_was_down() -> Result<()>
{
    run_scenario(three_hosts()?, |cluster| {
        let guest = boot(cluster, "ash", &attach(cluster, "ash", Protocol::Vhost)?)?;
        resize(cluster, 2)?;
        expect_size(&guest, 2)?;

        cluster
            .cli()
            .move_start(DISK, &["--to", "birch", "--wait"])?;
        resize(cluster, 3)?;
        expect_size(&guest, 3)?;

        cluster.node("ash").kill();
        resize(cluster, 4)?;
        cluster.node("ash").start()?;
        expect_size(&guest, 4)?;
        expect_no_harm(cluster, &guest)
    })
}

#[test]
fn a_guest_that_boots_on_a_host_which_has_missed_a_resize_sees_the_new_size() -> Result<()> {
    if !have_root() {
        return Ok(());
    }
    run_scenario(three_hosts()?.namespaces(), |cluster| {
        let disk = attach(cluster, "birch", Protocol::Vhost)?;
        // A new hypervisor needs a controller, so it starts first, with its guest paused.
        let mut guest = Machine::new(cluster.sandbox(), "web", "birch")?;
        guest.start(cluster.client(), &format!("{disk} -S"))?;
        guest.monitor("info status")?;
        cluster.partition(&["birch"], &["controller-0"])?;
        resize(cluster, 2)?;
        guest.monitor("cont")?;
        guest.await_boot()?;
        guest.run("open_disk && start_writing")?;
        expect_size(&guest, 2)
    })
}
