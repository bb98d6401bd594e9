//! A real guest whose disk is attached to another host by force.

use anyhow::{Result, ensure};

use crate::power::{FLUSH, WRITE};
use crate::stage::{DISK, Protocol, attach, boot, expect_no_harm, play, three_hosts};

on_both_protocols!(a_fenced_guest_is_not_revived_by_reconnecting_to_a_new_attachment);

fn a_fenced_guest_is_not_revived_by_reconnecting_to_a_new_attachment(
    protocol: Protocol,
) -> Result<()> {
    play(three_hosts()?, |cluster| {
        let force = |host| cluster.cli().run(&["disk", "attach", DISK, "--host", host, "--force"]);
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

        match protocol {
            Protocol::Vhost => guest.reboot()?,
            Protocol::Nbd => guest.boot(cluster.client(), &attach(cluster, "birch", protocol)?)?,
        }
        guest.run("open_disk")?;
        expect_no_harm(cluster, &guest)
    })
}
