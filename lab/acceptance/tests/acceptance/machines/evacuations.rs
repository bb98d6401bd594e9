//! `evacuate`, `evacuation return` and `vm move` migrate the machines too.

use std::fs;

use anyhow::{Result, ensure};
use serde_json::json;
use tidewater_rig::StandbyState;

use super::{run_with_libvirt, text, with_libvirt};
use crate::harness::{ClusterExt, three_hosts};

#[test]
fn an_evacuation_empties_a_host_of_every_kind_of_vm_and_its_return_brings_them_back() -> Result<()>
{
    run_with_libvirt(three_hosts()?.tls(true), |cluster, libvirt| {
        libvirt.boot("web", "ash", &["web-root", "web-data"], "ash")?;
        libvirt.virsh("ash", "autostart --domain web")?;
        libvirt.define("off", "ash", &["off"], "ash")?;
        libvirt.boot("remote", "ash", &["remote"], "cedar")?;
        libvirt.boot("visitor", "birch", &["visitor"], "ash")?;
        cluster.operate("disk create bare --size 64M --host ash")?;

        let prepared = cluster.operate("evacuate --host ash --prepare --wait")?;
        ensure!(libvirt.host_of("web")? == "ash" && !libvirt.path("ash", "migrations").exists());
        let id = text(&prepared["id"]);
        cluster.operate(&format!("evacuation start {id} --wait"))?;
        cluster.operate("host wait ash --safe")?;
        let (web, off) = (libvirt.host_of("web")?, libvirt.host_of("off")?);
        libvirt.await_only_on("web", &web, "running")?;
        libvirt.await_only_on("off", &off, "shut_off")?;
        libvirt.await_only_on("remote", "cedar", "running")?;
        libvirt.await_only_on("visitor", "birch", "running")?;
        ensure!(libvirt.has("web", &web, "autostart") && !libvirt.has("off", &off, "autostart"));
        libvirt.write("web", &web, 2)?;
        libvirt.write("remote", "cedar", 2)?;

        cluster.operate(&format!("evacuation return {id} --wait"))?;
        libvirt.await_only_on("web", "ash", "running")?;
        libvirt.await_only_on("off", "ash", "shut_off")?;
        libvirt.await_only_on("remote", "ash", "running")?;
        ensure!(libvirt.host_of("visitor")? == "birch" && libvirt.has("web", "ash", "autostart"));
        libvirt.write("web", "ash", 3)
    })
}

#[test]
fn a_destination_needs_the_memory_and_a_libvirt_service() -> Result<()> {
    with_libvirt(|cluster, libvirt| {
        for vm in ["one", "two"] {
            libvirt.boot(vm, "ash", &[vm], "ash")?;
        }
        libvirt.start_service("birch", "--memory 512M")?;
        libvirt.start_service("cedar", "--memory 1536M")?;
        let refusal = cluster.refusal("evacuate --host ash")?;
        ensure!(refusal.contains("lack the memory"), refusal);
        ensure!(
            cluster
                .refusal("vm move one --to birch")?
                .contains("memory")
        );

        libvirt.start_service("birch", "--memory 1G")?;
        cluster.operate("evacuate --host ash --wait")?;
        ensure!(libvirt.host_of("one")? != libvirt.host_of("two")?);
        Ok(())
    })
}

#[test]
fn vm_move_takes_the_machine_along_with_its_share_of_the_link() -> Result<()> {
    let builder = three_hosts()?.args("ash", &["--uplink", "1000MB"]);
    run_with_libvirt(builder, |cluster, libvirt| {
        libvirt.boot("web", "ash", &["web-root", "web-data"], "ash")?;
        cluster.operate("host cordon cedar")?;
        let moved = cluster.operate("vm move web --to cedar --wait")?;
        ensure!(moved["moves"][1]["state"] == "completed", "{moved}");
        let shown = cluster.operate("vm show web")?;
        ensure!(shown["host"] == "cedar" && shown["disk_hosts"] == json!(["cedar"]));
        libvirt.write("web", "cedar", 2)?;
        let asked = fs::read_to_string(libvirt.path("ash", "migrations"))?;
        ensure!(asked.contains("--bandwidth 381"), asked);
        ensure!(
            cluster
                .refusal("vm move web --to cedar")?
                .contains("already")
        );
        Ok(())
    })
}

#[test]
fn an_evacuation_that_holds_its_moves_leaves_the_machines_to_its_operator() -> Result<()> {
    with_libvirt(|cluster, libvirt| {
        libvirt.boot("web", "ash", &["web"], "ash")?;
        let (virsh, hosts) = (super::VIRSH, libvirt.path("", ""));
        let hosts = hosts.display();
        let migrate = format!(
            "{virsh} --connect {hosts}/$TIDEWATER_FROM migrate --domain $TIDEWATER_VM --live \
             --persistent --undefinesource --desturi {hosts}/$TIDEWATER_TO"
        );
        cluster
            .cli()
            .run(&["evacuate", "--host", "ash", "--exec", &migrate])?;
        let there = cluster.cli().disk("web")?.owner;
        libvirt.await_only_on("web", &there, "running")?;
        let asked = fs::read_to_string(libvirt.path("ash", "migrations"))?;
        ensure!(asked.lines().count() == 1, asked);
        libvirt.write("web", &there, 2)
    })
}

#[test]
fn a_protected_vm_can_be_moved_to_the_host_of_its_standbys() -> Result<()> {
    with_libvirt(|cluster, libvirt| {
        libvirt.boot("web", "ash", &["web-root", "web-data"], "ash")?;
        cluster.operate("vm protect web --to cedar")?;
        cluster.operate("vm move web --to cedar --wait")?;
        libvirt.await_only_on("web", "cedar", "running")?;
        for disk in ["web-root", "web-data"] {
            let standby = cluster
                .cli()
                .wait_for_standby(disk, StandbyState::Current)?
                .standby;
            ensure!(standby.is_some_and(|standby| standby.host == "ash"));
        }
        libvirt.write("web", "cedar", 2)
    })
}
