//! Random orders and faults, after which each VM must run in exactly one place with all its writes.

use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use fastrand::Rng;
use serde_json::json;
use tidewater_rig::{Cluster, Role, TIMEOUT, wait_for};

use super::{HOSTS, Libvirt, text, with_libvirt};
use crate::harness::ClusterExt;

const VMS: [&str; 3] = ["one", "two", "three"];
const ROUNDS: u8 = 4;
const STEPS_PER_ROUND: usize = 12;

#[test]
fn every_vm_runs_exactly_once_after_random_orders_and_faults() -> Result<()> {
    let seed =
        std::env::var("TIDEWATER_SEED").map_or(Ok(fastrand::u64(..)), |seed| seed.parse())?;
    println!("TIDEWATER_SEED={seed}");
    let mut random = Rng::with_seed(seed);
    with_libvirt(|cluster, libvirt| {
        for (vm, host) in VMS.into_iter().zip(HOSTS) {
            libvirt.boot(vm, host, &[&format!("{vm}-a"), &format!("{vm}-b")], host)?;
        }
        for round in 0..ROUNDS {
            std::thread::scope(|scope| {
                let mut steps = (0..STEPS_PER_ROUND).map(|_| step(scope, libvirt, &mut random));
                let outcome = steps.try_for_each(|outcome| outcome);
                for host in HOSTS {
                    for switch in ["stall", "fail", "lose-reply"] {
                        let _was_off = libvirt.set(host, switch, false);
                    }
                }
                outcome
            })?;
            settle(cluster)?;
            for vm in VMS {
                let host = await_one_place(libvirt, vm)?;
                libvirt.write(vm, host, round + 2)?;
            }
        }
        Ok(())
    })
}

/// Gives one order or causes one fault. An order may well be refused.
fn step<'a>(
    scope: &'a std::thread::Scope<'a, '_>,
    libvirt: &'a Libvirt,
    random: &mut Rng,
) -> Result<()> {
    let cluster = libvirt.cluster;
    let (vm, host) = (VMS[random.usize(..3)], HOSTS[random.usize(..3)]);
    let running = HOSTS.into_iter().find(|host| libvirt.has(vm, host, "live"));
    let running = running.with_context(|| format!("{vm} runs nowhere"));
    let dice = random.u8(..12);
    println!("step {dice} with {vm} and {host}");
    match dice {
        0..3 => drop(cluster.operate(&format!("vm move {vm} --to {host}"))),
        3 => drop(cluster.operate(&format!("evacuate --host {host}"))),
        4 | 5 => {
            if let Ok(from) = running {
                scope.spawn(move || drop(libvirt.migrate(vm, from, host)));
            }
        }
        6 | 7 => {
            let switch = ["stall", "fail", "lose-reply"][random.usize(..3)];
            libvirt.set(host, switch, !libvirt.path(host, switch).exists())?;
        }
        8 => libvirt.start_service(host, "--memory 4G")?,
        9 => cluster.node(host).restart()?,
        10 => (cluster.with_role(Role::Controller)).try_for_each(|node| node.restart())?,
        _ => {
            if let Some(id) = active_evacuations(cluster)?.pop() {
                drop(cluster.operate(&format!("evacuation cancel {id}")));
            }
        }
    }
    sleep(Duration::from_millis(random.u64(..400)));
    Ok(())
}

fn active_evacuations(cluster: &Cluster) -> Result<Vec<String>> {
    let all = cluster.operate("evacuation list")?;
    let active = all
        .as_array()
        .into_iter()
        .flatten()
        .filter(|it| it["ended_at"].is_null());
    Ok(active.map(|it| text(&it["id"]).to_owned()).collect())
}

/// Waits until every order has ended. Two evacuations can leave each other no destination, so all but the
/// oldest are cancelled.
fn settle(cluster: &Cluster) -> Result<()> {
    for id in active_evacuations(cluster)?.iter().skip(1) {
        drop(cluster.operate(&format!("evacuation cancel {id}")));
    }
    wait_for("the orders to end", TIMEOUT, || {
        for host in HOSTS {
            drop(cluster.operate(&format!("host uncordon {host}")));
        }
        match active_evacuations(cluster)?.first() {
            Some(id) => anyhow::bail!("{}", cluster.operate(&format!("evacuation show {id}"))?),
            None => Ok(()),
        }
    })
}

/// Waits until libvirt, `vm show` and the disks' attachments agree on the one host that runs `vm`.
fn await_one_place(libvirt: &Libvirt, vm: &str) -> Result<&'static str> {
    wait_for(&format!("{vm} to run once"), TIMEOUT, || {
        let shown = libvirt.cluster.operate(&format!("vm show {vm}"))?;
        let hosts = Vec::from_iter(
            HOSTS
                .into_iter()
                .filter(|host| libvirt.has(vm, host, "live")),
        );
        ensure!(
            json!(hosts) == json!([shown["host"]]),
            "it runs on {hosts:?}: {shown}"
        );
        ensure!(
            shown["machine"]["state"] == "running" && shown["moving"].is_null(),
            "{shown}"
        );
        for disk in ["a", "b"] {
            let disk = libvirt.cluster.operate(&format!("disk show {vm}-{disk}"))?;
            ensure!(
                disk["attached"] == json!(hosts) && disk["fenced"] == json!([]),
                "{disk}"
            );
        }
        Ok(hosts[0])
    })
}
