//! The last release's services and hooks are upgraded, under one VM that runs and one that is saved.

use anyhow::Result;
use parking_lot::Mutex;
use tidewater_rig::{Cluster, built_binary, previous_binary};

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
            libvirt.await_stamp("idle", "cedar")?;
            libvirt.save("idle", "cedar")?;
            libvirt.await_vm("idle", "cedar", "shut_off")?;

            let mut turns = 3..;
            let mut ensure_runs_on = |host| {
                libvirt.await_vm("web", host, "running")?;
                libvirt.write("web", host, turns.next().expect("it has no end"))
            };
            for name in order {
                run_as(cluster, cluster.node(name), NEW)?;
                ensure_runs_on("birch")?;
                if HOSTS.contains(&name) {
                    libvirt.start_service(name, MEMORY)?;
                }
                for host in ["ash", "birch"] {
                    cluster.operate(&format!("vm move web --to {host} --wait"))?;
                    ensure_runs_on(host)?;
                }
            }

            finish_upgrade(cluster)?;
            let cli = cluster.cli().with_binary(&built_binary()?);
            cli.run(&["vm", "move", "web", "--to", "ash", "--wait"])?;
            ensure_runs_on("ash")?;
            libvirt.await_only_on("web", "ash", "running")?;

            libvirt.virsh("cedar", "start --domain idle")?;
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
