//! The machines of a host that is failed over.

use anyhow::{Result, ensure};
use serde_json::json;
use tidewater_rig::{Cluster, StandbyState};

use super::{LOCAL_DISK, Libvirt, with_libvirt};
use crate::harness::{ClusterExt, finish};

pub(super) fn protect(cluster: &Cluster, disk: &str, flags: &str) -> Result<()> {
    cluster.operate(&format!("standby add {disk} {flags}"))?;
    (cluster.cli().wait_for_standby(disk, StandbyState::Current)).map(drop)
}

pub(super) fn fail_ash(cluster: &Cluster, libvirt: &Libvirt) {
    libvirt.kill_service("ash");
    cluster.node("ash").kill();
}

#[test]
fn machines_restart_beside_their_disks_and_leave_their_old_host_when_it_returns() -> Result<()> {
    with_libvirt(|cluster, libvirt| {
        libvirt.boot("web", "ash", &["web-root", "web-data"], "ash")?;
        libvirt.boot("remote", "ash", &["remote"], "birch")?;
        libvirt.define("idle", "ash", &["idle"], "ash")?;
        libvirt.boot("mail", "ash", &["mail"], "ash")?;
        for disk in ["web-root", "web-data", "idle"] {
            protect(cluster, disk, "--to cedar --sync")?;
        }
        protect(cluster, "mail", "--to cedar")?;
        fail_ash(cluster, libvirt);

        let (code, result) = finish(cluster.begin("failover --host ash --wait")?)?;
        assert_eq!(
            (code, &result["refused"][0]["disk"]),
            (Some(1), &json!("mail"))
        );
        ensure!(libvirt.has("idle", "cedar", "stored") && !libvirt.has("idle", "cedar", "live"));
        libvirt.write("web", "cedar", 2)?;
        libvirt.write("remote", "birch", 2)?;

        cluster.node("ash").start()?;
        libvirt.start_service("ash", "--memory 4G")?;
        libvirt.await_only_on("web", "cedar", "running")?;
        libvirt.await_only_on("remote", "birch", "running")?;
        libvirt.await_only_on("idle", "cedar", "shut_off")?;
        libvirt.await_only_on("mail", "ash", "running")?;
        libvirt.write("mail", "ash", 2)
    })
}

#[test]
fn a_machine_goes_where_there_is_memory_and_says_so_if_there_is_none() -> Result<()> {
    with_libvirt(|cluster, libvirt| {
        for vm in ["one", "two"] {
            libvirt.boot(vm, "ash", &[vm], "ash")?;
            protect(cluster, vm, "--to cedar --sync")?;
        }
        libvirt.start_service("birch", "--memory 512M")?;
        libvirt.start_service("cedar", "--memory 1536M")?;
        fail_ash(cluster, libvirt);

        let (code, result) = finish(cluster.begin("failover --host ash --wait")?)?;
        assert_eq!(
            (code, &result["promoted"]),
            (Some(1), &json!(["one", "two"]))
        );
        let (placed, placeless) = match result["vms"][0]["is_done"] == true {
            true => ("one", "two"),
            false => ("two", "one"),
        };
        ensure!(
            result["vms"].to_string().contains("enough free memory"),
            "{result}"
        );
        libvirt.write(placed, "cedar", 2)?;

        libvirt.start_service("birch", "--memory 4G")?;
        cluster.operate("failover --host ash --wait")?;
        libvirt.write(placeless, "birch", 2)
    })
}

#[test]
fn a_machine_whose_host_fails_during_its_migration_is_restarted_on_a_third() -> Result<()> {
    with_libvirt(|cluster, libvirt| {
        libvirt.boot("web", "ash", &["web"], "birch")?;
        libvirt.set("ash", "stall", true)?;
        cluster.operate("vm move web --to birch")?;
        libvirt.await_incoming("web")?;
        fail_ash(cluster, libvirt);

        let result = cluster.operate("failover --host ash --wait")?;
        assert_eq!(result["vms"][0]["host"], "cedar");
        // The move goes on from there, once the domain that it had left on its destination is gone.
        libvirt.await_shown("web", |shown| shown["moving"].is_null())?;
        libvirt.await_vm("web", "birch", "running")?;
        libvirt.write("web", "birch", 2)
    })
}

#[test]
fn a_machine_that_was_taken_out_of_tidewater_is_not_restarted_from_its_old_disk() -> Result<()> {
    with_libvirt(|cluster, libvirt| {
        libvirt.boot("web", "ash", &["web"], "ash")?;
        protect(cluster, "web", "--to cedar --sync")?;
        libvirt.virsh("ash", "destroy --domain web")?;
        libvirt.put_definition("web", "ash", LOCAL_DISK)?;
        libvirt.virsh("ash", "start --domain web")?;
        libvirt.await_shown("web", |shown| shown["machine"].is_null())?;
        fail_ash(cluster, libvirt);

        cluster.operate("failover --host ash --wait")?;
        ensure!(!libvirt.has("web", "cedar", "stored"));
        Ok(())
    })
}

#[test]
fn a_machine_that_runs_on_an_overlay_is_not_restarted_from_the_disk_below_it() -> Result<()> {
    with_libvirt(|cluster, libvirt| {
        libvirt.boot("web", "ash", &["web"], "ash")?;
        protect(cluster, "web", "--to cedar --sync")?;
        let _backing = libvirt.connect("web", "ash")?;
        // An external snapshot changes the stored definition too. The new size shows when that has been reported.
        let overlay = format!(
            "<domain><name>web</name><memory>1024</memory><devices>{LOCAL_DISK}</devices></domain>"
        );
        std::fs::write(libvirt.path("ash", "web/stored"), overlay)?;
        libvirt.await_shown("web", |shown| shown["machine"]["memory_bytes"] != 1 << 30)?;
        fail_ash(cluster, libvirt);

        finish(cluster.begin("failover --host ash --wait")?)?;
        ensure!(!libvirt.has("web", "cedar", "stored"));
        Ok(())
    })
}
