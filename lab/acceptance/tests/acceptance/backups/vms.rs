//! Backups of all the disks of a VM, at one instant.

use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::{Context, Result, ensure};
use serde_json::Value;
use tidewater_acceptance::Connection;
use tidewater_device::Request;
use tidewater_rig::Cluster;

use super::chains::Chain;
use super::{Export, KnownDisk};
use crate::harness::{ClusterExt, finish, with_cluster};

const DISKS: [&str; 3] = ["data", "log", "root"];

pub(super) fn create_vm(cluster: &Cluster) -> Result<Vec<KnownDisk<'_>>> {
    let create = |name| KnownDisk::create(cluster, name, "--vm shop");
    DISKS.into_iter().map(create).collect()
}

/// Writes 1 to each disk in turn, then 2, and so on. At any instant, the numbers on the disks therefore
/// never rise from one disk to the next, and fall by one at most.
fn count(disks: &[Connection], is_over: &AtomicBool) -> Result<()> {
    for number in (1u64..).take_while(|_| !is_over.load(Ordering::Relaxed)) {
        for disk in disks {
            disk.write(0, &number.to_le_bytes().repeat(64))?;
            if fastrand::u8(..32) == 0 {
                disk.execute(Request::Flush)?;
            }
        }
    }
    Ok(())
}

/// Checks that the exports of a backup or a snapshot show one instant of [`count`].
pub(super) fn ensure_counted_instant(taken: &Value) -> Result<()> {
    let mut numbers = Vec::new();
    for (shown, disk) in taken["disks"].as_array().into_iter().flatten().zip(DISKS) {
        ensure!(shown["disk"] == disk, "{taken}");
        let sector = Connection::open(shown["uri"].as_str().context("no URI")?)?.read(0, 512)?;
        numbers.push(u64::from_le_bytes(*sector.first_chunk().context("empty")?));
    }
    let is_instant = matches!(numbers[..], [first, second, third]
        if first >= second && second >= third && first <= third + 1);
    ensure!(is_instant, "the disks hold {numbers:?}");
    Ok(())
}

/// Takes backups of the VM, and checks that each shows one instant, and comes from `host`.
fn ensure_instants_under_load(cluster: &Cluster, disks: &[KnownDisk], host: &str) -> Result<()> {
    while_counting(disks, |_| {
        let begun = cluster.operate("backup begin --vm shop --name now")?;
        let mut shown = begun["disks"].as_array().into_iter().flatten();
        ensure!(shown.all(|it| it["host"] == host), "{begun}");
        ensure_counted_instant(&begun)?;
        cluster.operate("backup end --vm shop --name now").map(drop)
    })
}

/// Runs fifteen rounds of `check` while a guest [counts](count) on `disks`.
pub(super) fn while_counting(disks: &[KnownDisk], check: impl Fn(u32) -> Result<()>) -> Result<()> {
    let connections = disks.iter().map(KnownDisk::connect);
    let connections = connections.collect::<Result<Vec<_>>>()?;
    for connection in &connections {
        connection.write(0, &[0; 512])?;
        connection.execute(Request::Flush)?;
    }
    let is_over = AtomicBool::new(false);
    std::thread::scope(|scope| {
        let counting = scope.spawn(|| count(&connections, &is_over));
        let checked = (0..15).try_for_each(check);
        is_over.store(true, Ordering::Relaxed);
        checked.and(counting.join().expect("the guest does not panic"))
    })
}

#[test]
fn the_disks_of_a_vm_without_standbys_are_backed_up_at_one_instant() -> Result<()> {
    with_cluster(|cluster| ensure_instants_under_load(cluster, &create_vm(cluster)?, "ash"))
}

#[test]
fn a_protected_vm_is_backed_up_from_a_common_point_of_its_standbys() -> Result<()> {
    for mode in ["", "--sync"] {
        with_cluster(|cluster| {
            let disks = create_vm(cluster)?;
            cluster.operate(&format!("vm protect shop --to cedar {mode}"))?;
            disks.iter().try_for_each(KnownDisk::await_standby)?;
            cluster.operate("backup begin --vm shop --name old")?;
            cluster.operate("backup end --vm shop --name old")?;
            let changed = disks.iter().map(KnownDisk::change);
            let changed = changed.collect::<Result<Vec<_>>>()?;
            let begun = cluster.operate("backup begin --vm shop --name new --since old")?;
            for (index, disk) in disks.iter().enumerate() {
                let export = Export::parse(&begun["disks"][index])?;
                assert_eq!(export.host, "cedar");
                export.ensure_holds(&disk.content())?;
                assert_eq!(export.marked("old")?, changed[index]);
            }
            ensure_instants_under_load(cluster, &disks, "cedar")
        })?;
    }
    Ok(())
}

#[test]
fn standbys_without_a_common_point_leave_a_vm_to_its_owner() -> Result<()> {
    with_cluster(|cluster| {
        let disks = create_vm(cluster)?;
        disks
            .iter()
            .try_for_each(|disk| disk.protect("--to cedar"))?;
        ensure_instants_under_load(cluster, &disks, "ash")
    })
}

#[test]
fn a_vm_has_a_qcow2_chain_for_each_disk_and_must_be_on_one_host() -> Result<()> {
    with_cluster(|cluster| {
        let (disks, chain) = (create_vm(cluster)?, Chain::new(cluster));
        chain.take(&["--vm", "shop"])?;
        disks.iter().try_for_each(|disk| disk.change().map(drop))?;
        let name = chain.take(&["--vm", "shop"])?;
        for disk in &disks {
            chain.ensure_restores(&name, disk.name, &disk.content())?;
        }

        cluster.operate("disk create stray --size 1M --host birch --vm shop")?;
        let message = cluster.refusal("backup begin --vm shop --name split")?;
        ensure!(message.contains("several hosts"), message);
        Ok(())
    })
}

#[test]
fn two_backups_of_one_common_point_end_independently() -> Result<()> {
    with_cluster(|cluster| {
        let disks = create_vm(cluster)?;
        cluster.operate("vm protect shop --to cedar")?;
        disks.iter().try_for_each(KnownDisk::await_standby)?;
        for _ in 0..10 {
            let begin = |name| cluster.begin(&format!("backup begin --vm shop --name {name}"));
            for command in [begin("one")?, begin("two")?] {
                let (code, shown) = finish(command)?;
                ensure!(code == Some(0), "{shown}");
            }
            // This exits 1 if any export has been given up.
            cluster.operate("backup end --vm shop --name one")?;
            cluster.operate("backup end --vm shop --name two")?;
        }
        Ok(())
    })
}

#[test]
fn a_vms_backup_ends_on_the_disks_that_it_began_with() -> Result<()> {
    with_cluster(|cluster| {
        for disk in DISKS {
            cluster.operate(&format!(
                "disk create {disk} --size 1M --host ash --vm shop"
            ))?;
        }
        let state = |disk| {
            let listed = cluster.operate(&format!("backup list {disk}"))?;
            anyhow::Ok(listed[0]["state"].clone())
        };
        cluster.operate("backup begin --vm shop --name now")?;
        cluster.operate("disk set log --vm other")?;
        cluster.refusal("backup end --vm other --name now")?;
        cluster.operate("backup end --vm shop --name now")?;
        assert_eq!(state("log")?, "ended");

        cluster.operate("backup begin --vm shop --name now")?;
        cluster.operate("disk delete data --force")?;
        for _ in 0..2 {
            cluster.refusal("backup end --vm shop --name now")?;
        }
        assert_eq!(state("root")?, "given_up");
        Ok(())
    })
}

#[test]
fn a_backup_of_more_disks_than_a_host_takes_tasks_can_be_ended() -> Result<()> {
    crate::harness::with_cluster(|cluster| {
        for number in 0..65 {
            cluster.operate(&format!(
                "disk create d{number} --size 1M --host ash --vm web"
            ))?;
        }
        cluster.operate("backup begin --vm web --name monday")?;
        cluster
            .operate("backup end --vm web --name monday")
            .map(drop)
    })
}
