//! The ways in which a VM comes to be booted a second time, while it still runs on another host.
//!
//! Each scenario runs with a VM that keeps writing, and with one that is idle.

use anyhow::{Result, ensure};
use tidewater_guests::Machine;
use tidewater_rig::{Cluster, StandbyState};

use crate::harness::{
    DISK, Protocol, attach, attach_with, await_failing_guest, boot, expect_no_harm, run_scenario,
    three_hosts,
};
use crate::power::WRITE;

const READ: &str = "dd if=/dev/vda of=/dev/null bs=4K skip=1 count=1 iflag=direct";

/// What the VM that really runs is doing while the second one boots.
#[derive(Clone, Copy, PartialEq)]
enum Load {
    Writing,
    Idle,
}

macro_rules! under_both_loads {
    ($($scenario:ident),+ $(,)?) => {$(
        mod $scenario {
            #[test]
            fn writing() -> anyhow::Result<()> {
                super::$scenario(super::Load::Writing)
            }

            #[test]
            fn idle() -> anyhow::Result<()> {
                super::$scenario(super::Load::Idle)
            }
        }
    )+};
}

under_both_loads!(
    a_vm_that_its_returning_host_starts_is_fenced,
    a_start_that_was_abandoned_while_it_waited_for_its_socket_is_fenced,
    a_fenced_vm_that_reboots_stays_fenced,
);
on_both_protocols!(
    a_second_boot_on_a_leftover_attachment_is_fenced,
    a_second_qemu_does_not_start_beside_a_paused_vm_whose_agent_has_restarted,
);

/// Boots the VM that really runs.
fn run_on<'a>(cluster: &'a Cluster, host: &str, load: Load) -> Result<Machine<'a>> {
    let disks = attach_with(cluster, host, &["--force"], Protocol::Vhost)?;
    let running = boot(cluster, host, &disks)?;
    if load == Load::Idle {
        // Nothing is left for the kernel to write later.
        running.run("stop_writing && sync && mount -o remount,ro /mnt")?;
    }
    Ok(running)
}

fn detach(cluster: &Cluster, host: &str) -> Result<()> {
    Ok(cluster
        .cli()
        .run(&["disk", "detach", DISK, "--host", host])?)
}

/// The second VM, which has booted, can neither read nor write, and fails once its attachment has ended. The real
/// one has suffered no harm.
fn expect_fenced(cluster: &Cluster, second: &Machine, running: &Machine) -> Result<()> {
    second.run(&format!(
        "for request in '{READ}' '{WRITE}'; do ($request && touch /tmp/served) & done; \
         until awk '{{ exit !($1 && $2) }}' /sys/block/vda/inflight; do :; done; sleep 1"
    ))?;
    attach_with(cluster, &running.host, &["--force"], Protocol::Vhost)?;
    second.run("wait; [ ! -e /tmp/served ]")?;
    expect_errors(cluster, second, running)
}

/// The second VM gets only errors, and the real one has suffered no harm.
fn expect_errors(cluster: &Cluster, second: &Machine, running: &Machine) -> Result<()> {
    ensure!(!second.attempt(READ)?.0, "the second boot has read");
    ensure!(!second.attempt(WRITE)?.0, "the second boot has written");
    await_failing_guest(cluster, &second.host)?;
    running.run("mount -o remount,rw /mnt && touch /mnt/later && sync")?;
    expect_no_harm(cluster, running)
}

/// Starts QEMU on a host that has no socket for `disks`, and then prepares a migration to it.
fn start_and_wake<'a>(cluster: &'a Cluster, host: &str, disks: &str) -> Result<Machine<'a>> {
    let mut second = Machine::new(cluster.sandbox(), "second", host)?;
    second.start(cluster.client(), disks)?;
    attach_with(
        cluster,
        host,
        &["--successor", "--from", "cedar"],
        Protocol::Vhost,
    )?;
    second.await_boot()?;
    Ok(second)
}

fn a_vm_that_its_returning_host_starts_is_fenced(load: Load) -> Result<()> {
    run_scenario(three_hosts()?, |cluster| {
        let cli = cluster.cli();
        let disks = attach(cluster, "ash", Protocol::Vhost)?;
        cli.run(&["standby", "add", DISK, "--to", "cedar", "--sync"])?;
        cli.wait_for_standby(DISK, StandbyState::Current)?;
        cluster.node("ash").kill();
        cli.standby_promote(DISK)?;
        let running = run_on(cluster, "cedar", load)?;
        detach(cluster, "ash")?;
        cluster.node("ash").start()?;
        cluster.wait_until_up()?;
        expect_fenced(cluster, &start_and_wake(cluster, "ash", &disks)?, &running)
    })
}

fn a_start_that_was_abandoned_while_it_waited_for_its_socket_is_fenced(load: Load) -> Result<()> {
    run_scenario(three_hosts()?, |cluster| {
        let disks = attach(cluster, "birch", Protocol::Vhost)?;
        detach(cluster, "birch")?;
        let running = run_on(cluster, "cedar", load)?;
        expect_fenced(
            cluster,
            &start_and_wake(cluster, "birch", &disks)?,
            &running,
        )
    })
}

fn a_fenced_vm_that_reboots_stays_fenced(load: Load) -> Result<()> {
    run_scenario(three_hosts()?, |cluster| {
        let mut second = Machine::new(cluster.sandbox(), "second", "birch")?;
        second.boot(
            cluster.client(),
            &attach(cluster, "birch", Protocol::Vhost)?,
        )?;
        let running = run_on(cluster, "cedar", load)?;
        attach_with(
            cluster,
            "birch",
            &["--successor", "--from", "cedar"],
            Protocol::Vhost,
        )?;
        second.reboot()?;
        expect_errors(cluster, &second, &running)
    })
}

fn a_second_boot_on_a_leftover_attachment_is_fenced(protocol: Protocol) -> Result<()> {
    run_scenario(three_hosts()?, |cluster| {
        let running = boot(cluster, "birch", &attach(cluster, "birch", protocol)?)?;
        let leftover = attach_with(cluster, "cedar", &["--successor"], protocol)?;
        let mut second = Machine::new(cluster.sandbox(), "second", "cedar")?;
        second.boot(cluster.client(), &leftover)?;
        running.wait_for_more()?;
        expect_fenced(cluster, &second, &running)
    })
}

fn a_second_qemu_does_not_start_beside_a_paused_vm_whose_agent_has_restarted(
    protocol: Protocol,
) -> Result<()> {
    run_scenario(three_hosts()?, |cluster| {
        let disks = attach(cluster, "birch", protocol)?;
        let mut running = boot(cluster, "birch", &disks)?;
        // Its whole process is stopped, so that the second one is sure to connect first.
        running.freeze(|| {
            cluster.node("birch").restart()?;
            cluster.wait_until_up()?;
            attach(cluster, "birch", protocol)?;
            let mut second = Machine::new(cluster.sandbox(), "second", "birch")?;
            second.start(cluster.client(), &disks)?;
            second.await_exit()
        })?;
        ensure!(cluster.node("birch").log()?.contains("turned away"));
        running.wait_for_more()?;
        expect_no_harm(cluster, &running)
    })
}
