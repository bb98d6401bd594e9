//! Snapshots that a schedule takes, on the owner or on the standby.

use anyhow::{Context, Result, ensure};
use serde_json::Value;
use tidewater_rig::{Cluster, TIMEOUT, wait_for};

use super::snapshots::{Known, ensure_clone};
use super::vms::{create_vm, ensure_counted_instant, while_counting};
use super::{Export, KnownDisk};
use crate::harness::{ClusterExt, with_cluster};

fn list(cluster: &Cluster, of: &str) -> Result<Vec<Value>> {
    let listed = cluster.operate(&format!("snapshot list {of}"))?;
    listed.as_array().cloned().context("no list")
}

impl KnownDisk<'_> {
    /// Waits for a scheduled snapshot of the present contents that is on `host` alone, and then changes the disk.
    fn scheduled_on(&self, host: &str) -> Result<Known> {
        let name = wait_for("a snapshot of the present", TIMEOUT, || {
            let last = list(self.cluster, self.name)?.pop().context("none yet")?;
            ensure!(last["name"] != "mine");
            let part = &last["disks"][0];
            ensure!(part["hosts"] == serde_json::json!([host]), "{last}");
            let uri = part["uri"].as_str().context("no URI")?.to_owned();
            let host = host.to_owned();
            Export { uri, host }.ensure_holds(&self.content())?;
            Ok(last["name"].as_str().context("no name")?.to_owned())
        })?;
        let content = self.content();
        self.change().map(|_| (name, content))
    }
}

#[test]
fn a_schedule_follows_its_disk_and_deletes_its_old_snapshots() -> Result<()> {
    with_cluster(|cluster| {
        let disk = KnownDisk::create(cluster, "db", "")?;
        cluster.operate("snapshot create db --name mine")?;
        cluster.operate("snapshot schedule db --every 1s --keep 5s")?;
        let (first, _) = disk.scheduled_on("ash")?;
        cluster.node("controller-0").restart()?;
        cluster.move_to("db", "birch")?;
        disk.scheduled_on("birch")?;
        wait_for("the first to expire", TIMEOUT, || {
            let all = list(cluster, "db")?;
            ensure!(all[0]["name"] == "mine" && all.len() > 5, "{all:?}");
            ensure!(all.iter().all(|it| it["name"] != first), "{all:?}");
            Ok(())
        })?;
        assert_eq!(
            cluster.operate("disk show db")?["snapshot_schedule"]["keep_seconds"],
            5
        );
        Ok(())
    })
}

#[test]
fn a_standbys_snapshots_cost_the_owner_nothing_and_undo_the_damage() -> Result<()> {
    with_cluster(|cluster| {
        let disk = KnownDisk::create(cluster, "db", "")?;
        disk.protect("--to birch")?;
        cluster.operate("snapshot schedule db --every 1s --keep 250s --on-standby")?;
        let [first, second] = [disk.scheduled_on("birch")?, disk.scheduled_on("birch")?];
        let files = cluster.node("ash").data_files()?;
        ensure!(
            files
                .iter()
                .all(|it| !it.to_string_lossy().contains("/layer.")),
            "{files:?}"
        );
        cluster.node("birch").kill();
        cluster.node("birch").start()?;
        disk.scheduled_on("birch")?;
        ensure_clone(cluster, &first, "cedar")?;

        cluster.operate("standby promote db")?;
        disk.revert(&second)?;
        disk.ensure_current("birch")?;
        let later = disk.scheduled_on("ash")?;

        cluster.operate("standby remove db")?;
        ensure_clone(cluster, &later, "ash")?;
        ensure!(!cluster.alert_kinds()?.contains(&"snapshot_lost".to_owned()));
        Ok(())
    })
}

#[test]
fn the_standbys_of_a_vm_take_one_instant() -> Result<()> {
    with_cluster(|cluster| {
        let disks = create_vm(cluster)?;
        cluster.operate("vm protect shop --to cedar")?;
        disks.iter().try_for_each(KnownDisk::await_standby)?;
        while_counting(&disks, |round| {
            cluster.operate("snapshot schedule --vm shop --every 1s --keep 200s --on-standby")?;
            // The guest's first writes may be too late for a common point.
            wait_for("a snapshot of the counting", TIMEOUT, || {
                let all = list(cluster, "--vm shop")?;
                let first = all.iter().position(|it| ensure_counted_instant(it).is_ok());
                let counted = &all[first.context("none yet")?..];
                ensure!(counted.len() > round as usize / 3, "too few");
                Ok(counted.to_vec())
            })?
            .iter()
            .try_for_each(ensure_counted_instant)
        })
    })
}
