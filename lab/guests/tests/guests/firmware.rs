//! A VM whose firmware loads its kernel from one of Tidewater's disks.

use std::process::Command;

use anyhow::Result;
use tidewater_guests::{Firmware, Machine};
use tidewater_rig::Run;

use crate::harness::{Protocol, attach, expect_no_harm, recipe, run_scenario, three_hosts};

on_both_protocols!(
    seabios_boots_with_a_queue_of_128,
    seabios_boots_with_a_queue_of_256,
    seabios_boots_with_a_queue_of_1024,
    ovmf_boots,
);

fn seabios_boots_with_a_queue_of_128(protocol: Protocol) -> Result<()> {
    boots(Firmware::SeaBios, 128, protocol)
}

fn seabios_boots_with_a_queue_of_256(protocol: Protocol) -> Result<()> {
    boots(Firmware::SeaBios, 256, protocol)
}

fn seabios_boots_with_a_queue_of_1024(protocol: Protocol) -> Result<()> {
    boots(Firmware::SeaBios, 1024, protocol)
}

fn ovmf_boots(protocol: Protocol) -> Result<()> {
    boots(Firmware::Ovmf, 256, protocol)
}

/// The VM boots, lives through a restart of its agent, and boots again inside the same QEMU.
fn boots(firmware: Firmware, queue_size: u16, protocol: Protocol) -> Result<()> {
    run_scenario(three_hosts()?, |cluster| {
        let mut guest = Machine::new(cluster.sandbox(), "web", "birch")?;
        let image = guest.use_firmware(firmware)?;
        let root = cluster.cli().disk_create("root", 64 << 20, "ash")?;
        Command::new("nbdcopy")
            .arg(image)
            .arg(root.attach_uri)
            .run()?;
        let root = recipe(cluster, "root", &["--host", "birch"], protocol)?;
        let (data, root) = (
            attach(cluster, "birch", protocol)?,
            root.replace("disk0", "disk1"),
        );
        let size = format!("queue-size={queue_size}");
        let disks = format!("{data},{size} {root},{size},bootindex=0");

        guest.boot(cluster.client(), &disks)?;
        guest.run("open_disk && start_writing")?;
        guest.wait_for_more()?;
        cluster.node("birch").restart()?;
        guest.wait_for_more()?;
        guest.run("stop_writing && umount /mnt")?;
        guest.reboot()?;
        guest.run("open_disk")?;
        expect_no_harm(cluster, &guest)
    })
}
