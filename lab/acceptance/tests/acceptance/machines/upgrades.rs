//! The last release's services and hooks are upgraded, under one VM that runs and one that is saved.

use std::fs;

use anyhow::{Result, ensure};
use parking_lot::Mutex;
use tidewater_rig::{Cluster, TIMEOUT, built_binary, previous_binary, wait_for};

use super::{HOSTS, Libvirt};
use crate::harness::{ClusterExt, run_scenario};
use crate::upgrades::{NEW, finish_upgrade, run_as};

const MEMORY: &str = "--memory 4G";

fn upgrade_in_order(order: [&str; 4]) -> Result<()> {
    run_scenario(
        Cluster::builder(previous_binary()?).hosts(HOSTS),
        |cluster| {
            let services = Mutex::default();
            let libvirt = Libvirt { cluster, services };
            for host in HOSTS {
                libvirt.start_service_of(&previous_binary()?, host, MEMORY)?;
            }
            libvirt.boot("web", "ash", &["web", "logs"], "ash")?;
            cluster.operate("vm move web --to birch --wait")?;
            libvirt.write("web", "birch", 2)?;
            libvirt.boot("idle", "cedar", &["idle"], "cedar")?;
            libvirt.save("idle", "cedar")?;
            libvirt.await_vm("idle", "cedar", "shut_off")?;

            let mut turns = 3..;
            let mut ensure_runs_on = |host| {
                libvirt.await_vm("web", host, "running")?;
                libvirt.write("web", host, turns.next().expect("it has no end"))
            };
            let mut has_new_controller = false;
            for name in order {
                run_as(cluster, cluster.node(name), NEW)?;
                ensure_runs_on("birch")?;
                if HOSTS.contains(&name) {
                    libvirt.start_service(name, MEMORY)?;
                } else {
                    has_new_controller = true;
                }
                if has_new_controller {
                    let refusal = libvirt.migrate("web", "birch", "ash").err();
                    ensure!(refusal.is_some(), "two rules of fencing are in force");
                    libvirt.refused_start("idle", "cedar")?;
                }
                ensure_runs_on("birch")?;
            }

            finish_upgrade(cluster)?;
            let cli = cluster.cli().with_binary(&built_binary()?);
            cli.run(&["vm", "move", "web", "--to", "ash", "--wait"])?;
            ensure_runs_on("ash")?;
            libvirt.await_only_on("web", "ash", "running")?;

            // That memory has no stamp, so it is restored only on the operator's word.
            libvirt.refused_start("idle", "cedar")?;
            fs::create_dir_all(libvirt.path("cedar", "state/trusted"))?;
            fs::write(libvirt.path("cedar", "state/trusted/idle"), "")?;
            wait_for("the restore", TIMEOUT, || {
                libvirt.virsh("cedar", "start --domain idle")
            })?;
            libvirt.write("idle", "cedar", 2)
        },
    )
}

#[test]
fn vms_outlive_an_upgrade_that_begins_with_the_controller() -> Result<()> {
    upgrade_in_order(["controller-0", "ash", "birch", "cedar"])
}

#[test]
fn vms_outlive_an_upgrade_that_ends_with_the_controller() -> Result<()> {
    upgrade_in_order(["birch", "cedar", "ash", "controller-0"])
}
