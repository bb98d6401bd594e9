//! Rollouts beside preparations, backups and changes of labels.

use super::*;
use crate::harness::{finish, with_cluster};

#[test]
fn every_disk_returns_to_its_own_host_even_if_that_is_prepared_or_its_vm_has_changed() -> Result<()>
{
    const HOMES: [(&str, &str, &str); 3] = [
        ("root", "ash", "--vm web"),
        ("data", "birch", "--vm web"),
        ("lone", "ash", "--vm old"),
    ];
    with_cluster(|cluster| {
        for (disk, host, vm) in HOMES {
            cluster.operate(&format!("disk create {disk} --size 4M --host {host} {vm}"))?;
        }
        cluster.operate("evacuate --host ash --prepare --wait")?;
        let patches = Patches::new(cluster)?;
        let worker = patches.worker("start --host ash --max-out 1 --return")?;
        let host = patches.nth(0)?;
        cluster.operate("disk set lone --vm new")?;
        patches.end(&host, 0)?;
        ensure!(finish(worker)?.0 == Some(0));
        for (disk, host, _) in HOMES {
            let shown = cluster.operate(&format!("disk show {disk}"))?;
            ensure!(shown["owner"] == host, "{shown}");
        }
        Ok(())
    })
}

#[test]
fn a_kept_standby_exports_no_backup_while_its_host_is_down() -> Result<()> {
    with_cluster(|cluster| {
        let exporter = || {
            anyhow::Ok(cluster.operate("backup begin db --name night")?["disks"][0]["host"].clone())
        };
        let abandon = || cluster.operate("backup end db --name night --abandon");
        cluster.operate("disk create db --size 4M --host ash")?;
        cluster.operate("standby add db --to birch")?;
        tidewater_rig::wait_until("the standby to export a backup", TIMEOUT, || {
            Ok(exporter()? == "birch" || abandon().map(|_| false)?)
        })?;
        let patches = Patches::new(cluster)?;
        let worker = patches.worker("start --host birch --max-out 1 --keep-standbys")?;
        until_blocked(cluster, "open backup")?;
        abandon()?;
        let host = patches.nth(0)?;
        ensure!(exporter()? == "ash");
        patches.end(&host, 0)?;
        ensure!(finish(worker)?.0 == Some(0));
        Ok(())
    })
}

#[test]
fn a_kept_standby_gets_back_in_sync_while_its_host_is_held_up() -> Result<()> {
    with_cluster(|cluster| {
        let until_promotable = || {
            tidewater_rig::wait_until("the standby to be in sync", TIMEOUT, || {
                Ok(cluster.operate("disk show db")?["standby"]["can_promote"] == true)
            })
        };
        let until_ready = || {
            tidewater_rig::wait_until("birch to be ready", TIMEOUT, || {
                Ok(cluster.operate("rollout list")?[0]["hosts"][0]["state"] == "ready")
            })
        };
        cluster.operate("disk create db --size 4M --host ash")?;
        cluster.operate("standby add db --to birch --sync")?;
        until_promotable()?;
        cluster.operate("rollout start --no-reboot --host birch --max-out 1 --keep-standbys")?;
        until_ready()?;
        let guest =
            tidewater_acceptance::Connection::open(&cluster.node("birch").follow_uri("db"))?;
        until_promotable()?;
        drop(guest);
        until_ready()
    })
}

/// A patched host counts as back only when its standbys show no error.
#[test]
fn a_standby_that_is_current_again_no_longer_shows_why_it_was_away() -> Result<()> {
    with_cluster(|cluster| {
        let standby = || anyhow::Ok(cluster.operate("disk show db")?["standby"].clone());
        let is_current = |it: &serde_json::Value| it["state"] == "current";
        cluster.operate("disk create db --size 4M --host ash")?;
        cluster.operate("standby add db --to birch")?;
        tidewater_rig::wait_until("the standby", TIMEOUT, || Ok(is_current(&standby()?)))?;
        cluster.node("birch").kill();
        tidewater_rig::wait_until("the standby to fall behind", TIMEOUT, || {
            Ok(standby()?["lag_seconds"].as_f64() > Some(2.0))
        })?;
        cluster.node("birch").start()?;
        tidewater_rig::wait_until("the standby to catch up", TIMEOUT, || {
            let shown = standby()?;
            ensure!(!is_current(&shown) || shown["error"].is_null(), "{shown}");
            Ok(is_current(&shown))
        })
    })
}
