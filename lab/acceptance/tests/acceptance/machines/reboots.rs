//! Machines whose guests have ended with their hosts. Each runs again, or has an alert.

use std::fs;

use anyhow::Result;
use tidewater_rig::{TIMEOUT, wait_until};

use super::failovers::fail_ash;
use super::{Libvirt, with_libvirt};
use crate::harness::ClusterExt;

/// Does to the guest of `web` and to the service what a reboot of `host` would, but starts no domain.
fn reboot(libvirt: &Libvirt, host: &str) -> Result<()> {
    libvirt.kill_service(host);
    libvirt.set(host, "web/live", false)?;
    fs::remove_dir_all(libvirt.path(host, "run"))?;
    libvirt.start_service(host, "--memory 4G --no-follow")
}

#[test]
fn a_failover_starts_the_vm_of_a_host_that_has_come_back_without_its_agent() -> Result<()> {
    with_libvirt(|cluster, libvirt| {
        libvirt.boot("web", "ash", &["web"], "birch")?;
        libvirt.virsh("ash", "autostart --domain web")?;
        fail_ash(cluster, libvirt);
        reboot(libvirt, "ash")?;
        libvirt.await_alert("the VM web should run")?;

        cluster.operate("failover --host ash --wait")?;
        libvirt.write("web", "birch", 2)
    })
}

#[test]
fn a_vm_whose_new_host_has_rebooted_before_it_got_the_mark_for_autostart_is_started() -> Result<()>
{
    with_libvirt(|cluster, libvirt| {
        libvirt.boot("web", "ash", &["web"], "birch")?;
        libvirt.virsh("ash", "autostart --domain web")?;
        libvirt.set("ash", "stall", true)?;
        cluster.operate("vm move web --to birch")?;
        libvirt.await_incoming("web")?;
        libvirt.kill_service("birch");
        libvirt.set("ash", "stall", false)?;
        wait_until("the guest to be resumed", TIMEOUT, || {
            Ok(!libvirt.has("web", "ash", "stored") && !libvirt.has("web", "birch", "suspended"))
        })?;
        reboot(libvirt, "birch")?;
        libvirt.await_only_on("web", "birch", "running")?;
        libvirt.write("web", "birch", 2)
    })
}
