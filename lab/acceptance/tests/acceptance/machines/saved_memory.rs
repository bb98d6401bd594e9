//! Guests that are resumed from saved memory.

use anyhow::{Result, ensure};
use tidewater_rig::{Cluster, TIMEOUT, wait_for};

use super::failovers::protect;
use super::{Libvirt, with_libvirt};
use crate::harness::ClusterExt;

/// Boots `web` on ash, with its disk on birch.
fn boot(cluster: &Cluster, libvirt: &Libvirt) -> Result<()> {
    libvirt.start_service("ash", "--no-follow")?;
    libvirt.boot("web", "ash", &["web"], "birch")?;
    ensure!(cluster.operate("vm show web")?["disk_hosts"][0] == "birch");
    Ok(())
}

fn save(libvirt: &Libvirt) -> Result<()> {
    libvirt.set("ash", "web/saved", true)?;
    libvirt.virsh("ash", "destroy --domain web")?;
    libvirt.await_vm("web", "ash", "shut_off").map(drop)
}

/// Checks that the memory is not resumed because of `reason`, and that the VM boots without it.
fn ensure_outdated(libvirt: &Libvirt, reason: &str) -> Result<()> {
    let refusal = libvirt.refused_start("web", "ash")?;
    ensure!(
        refusal.contains(reason) && refusal.contains("managedsave-remove"),
        refusal
    );
    libvirt.virsh("ash", "managedsave-remove --domain web")?;
    wait_for("the boot", TIMEOUT, || {
        libvirt.virsh("ash", "start --domain web")
    })?;
    save(libvirt)?;
    libvirt.virsh("ash", "start --domain web")
}

#[test]
fn it_is_not_resumed_over_a_disk_that_has_gone_back_in_time() -> Result<()> {
    with_libvirt(|cluster, libvirt| {
        boot(cluster, libvirt)?;
        let birch = cluster.node("birch");
        birch.kill();
        let old = birch.snapshot()?;
        birch.start()?;
        libvirt.write("web", "ash", 2)?;
        save(libvirt)?;
        birch.roll_back(&old)?;
        birch.start()?;
        wait_for("the forced start", TIMEOUT, || {
            cluster.operate("disk force-start web --use birch")
        })?;
        ensure_outdated(libvirt, "may lack flushed writes")
    })
}

#[test]
fn it_is_not_resumed_over_a_disk_that_was_attached_elsewhere_meanwhile() -> Result<()> {
    with_libvirt(|cluster, libvirt| {
        boot(cluster, libvirt)?;
        save(libvirt)?;
        for host in ["cedar", "ash"] {
            cluster.operate(&format!("disk attach web --host {host} --force"))?;
        }
        ensure_outdated(libvirt, "has not stayed attached")
    })
}

#[test]
fn it_is_resumed_after_a_promotion_that_has_lost_no_flushed_write() -> Result<()> {
    with_libvirt(|cluster, libvirt| {
        boot(cluster, libvirt)?;
        protect(cluster, "web", "--to cedar --sync")?;
        save(libvirt)?;
        cluster.node("birch").kill();
        cluster.operate("standby promote web")?;
        wait_for("the guest to resume", TIMEOUT, || {
            libvirt.virsh("ash", "start --domain web")
        })?;
        libvirt.write("web", "ash", 2)
    })
}
