//! A registry that goes back to each stage of a migration, a failover or a restart harms no guest and no saved memory.

use std::collections::BTreeSet;
use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use tidewater_rig::{Cluster, TIMEOUT, wait_for, wait_until};

use super::restarts::{NETWORK_DISK, bring_ash_back, fail_over_with};
use super::{HOSTS, Libvirt, text, with_libvirt};
use crate::harness::ClusterExt;

/// What tells the stages apart in a backup.
const SIGNS: [&str; 10] = [
    r#""stage":"Sending""#,
    r#""stage":"Watching""#,
    r#""stage":"Receiving""#,
    r#""successions":{"#,
    r#""result":{"Ok":null},"started_at""#,
    r#""stage":"Preparing""#,
    r#""stage":"Promoting""#,
    r#""settling":{"#,
    r#""last_ran_on":"#,
    r#""leftovers":{""#,
];

/// Backs the registry up again and again during `work`, and returns the first backup of each stage. A brief stage may
/// be missed, but `work` can call its argument to wait for a backup that has some sign.
fn back_up_stages(
    cluster: &Cluster,
    work: impl FnOnce(&dyn Fn(&str) -> Result<()>) -> Result<()> + Send,
) -> Result<Vec<PathBuf>> {
    let seen = parking_lot::Mutex::new(BTreeSet::<Vec<&str>>::new());
    let await_sign = |sign: &str| {
        let is_seen = || seen.lock().iter().flatten().any(|it| it.contains(sign));
        wait_until(sign, TIMEOUT, || Ok(is_seen()))
    };
    std::thread::scope(|scope| {
        let worker = scope.spawn(|| work(&await_sign));
        let mut backups = Vec::new();
        while !worker.is_finished() {
            let file = cluster
                .sandbox()
                .path(&format!("backup-{}", fastrand::u64(..)));
            cluster.back_up_registry(&file)?;
            let stored = fs::read_to_string(&file)?;
            let stage = Vec::from_iter(SIGNS.into_iter().filter(|it| stored.contains(it)));
            if !stage.is_empty() && seen.lock().insert(stage.clone()) {
                println!("{} has {stage:?}", file.display());
                backups.push(file);
            } else {
                fs::remove_file(file)?;
            }
        }
        worker.join().expect("it does not panic").map(|()| backups)
    })
}

/// Waits until the registry has no order left about `web`, and has its machine in `state`. Returns its host.
fn await_rest(cluster: &Cluster, libvirt: &Libvirt, state: &str) -> Result<String> {
    let file = cluster.sandbox().path("present");
    wait_for("the old orders to end", TIMEOUT, || {
        let shown = cluster.operate("vm show web")?;
        if let Some(id) = shown["moving"].as_str() {
            cluster.operate(&format!("evacuation cancel {id}"))?;
        }
        let host = text(&shown["host"]);
        let is_at_rest = shown["machine"]["state"] == state && shown["moving"].is_null();
        ensure!(is_at_rest && libvirt.has("web", host, "stored"), "{shown}");
        let _absent = fs::remove_file(&file);
        cluster.back_up_registry(&file)?;
        let stored = fs::read_to_string(&file)?;
        let sign = SIGNS.into_iter().find(|it| stored.contains(it));
        ensure!(sign.is_none(), "the registry has {sign:?}");
        Ok(host.to_owned())
    })
}

/// Restores each backup while `web` is saved on `host`, and checks that its memory and its definition are kept.
fn restore_while_saved(libvirt: &Libvirt, backups: &[PathBuf], host: &str) -> Result<()> {
    let cluster = libvirt.cluster;
    libvirt.save("web", host)?;
    for backup in backups {
        cluster.replace_registry(Some(backup))?;
        await_rest(cluster, libvirt, "shut_off").with_context(|| backup.display().to_string())?;
        ensure!(
            libvirt.has("web", host, "saved"),
            "{backup:?} has cost the memory"
        );
    }
    wait_for("the restore", TIMEOUT, || {
        libvirt.virsh(host, "start --domain web")
    })
}

/// Restores each backup while `web` runs, and checks that its guest is never ended but by a migration.
fn restore_while_running(libvirt: &Libvirt, backups: &[PathBuf], first_turn: u8) -> Result<()> {
    let cluster = libvirt.cluster;
    let host = HOSTS.into_iter().find(|it| libvirt.has("web", it, "live"));
    let live = libvirt.path(host.context("it does not run")?, "web/live");
    let draft = live.with_extension("draft");
    fs::write(&draft, fs::read_to_string(&live)? + "<!-- this guest -->")?;
    fs::rename(draft, live)?;
    for (backup, turn) in backups.iter().zip(first_turn..) {
        cluster.replace_registry(Some(backup))?;
        let host = await_rest(cluster, libvirt, "running")
            .with_context(|| backup.display().to_string())?;
        let live = fs::read_to_string(libvirt.path(&host, "web/live"))?;
        ensure!(live.contains("this guest"), "{backup:?} has cost the guest");
        libvirt.write("web", &host, turn)?;
    }
    Ok(())
}

/// Backs up the move of `web` from ash to birch, and then moves it on to `end`.
fn restore_a_migration(end: &str) -> Result<()> {
    with_libvirt(|cluster, libvirt| {
        libvirt.boot("web", "ash", &["web"], "ash")?;
        cluster.operate("disk create spare --size 4M --host birch --vm web")?;
        let backups = back_up_stages(cluster, |await_sign| {
            libvirt.set("ash", "stall", true)?;
            cluster.operate("vm move web --to birch")?;
            libvirt.await_incoming("web")?;
            await_sign("successions")?;
            libvirt.set("birch", "web/locked", true)?;
            libvirt.set("ash", "stall", false)?;
            await_sign("Receiving")?;
            libvirt.set("birch", "web/locked", false)?;
            libvirt.await_only_on("web", "birch", "running")
        })?;
        if end != "birch" {
            cluster.operate(&format!("vm move web --to {end} --wait"))?;
        }
        libvirt.write("web", end, 2)?;
        restore_while_saved(libvirt, &backups, end)?;
        restore_while_running(libvirt, &backups, 3)
    })
}

#[test]
fn a_migration_of_a_vm_that_has_arrived_since() -> Result<()> {
    restore_a_migration("birch")
}

#[test]
fn a_migration_of_a_vm_that_has_come_back_since() -> Result<()> {
    restore_a_migration("ash")
}

#[test]
fn a_migration_of_a_vm_that_has_moved_on_since() -> Result<()> {
    restore_a_migration("cedar")
}

/// Backs up the failover of `web` from ash to cedar, whose restart waits for an operator, and then moves it to `end`.
fn restore_a_failover(end: &str) -> Result<()> {
    with_libvirt(|cluster, libvirt| {
        cluster.operate("disk create spare --size 4M --host birch --vm web")?;
        let backups = back_up_stages(cluster, |await_sign| {
            fail_over_with(cluster, libvirt, NETWORK_DISK, "is not Tidewater's")?;
            await_sign("last_ran_on")?;
            libvirt.virsh("cedar", "start --domain web")
        });
        let mut backups = backups?;
        libvirt.await_vm("web", "cedar", "running")?;
        backups.extend(back_up_stages(cluster, |await_sign| {
            await_sign("leftovers")
        })?);
        libvirt.write("web", "cedar", 2)?;
        libvirt.await_stamp("web", "cedar")?;
        bring_ash_back(cluster, libvirt)?;
        libvirt.await_only_on("web", "cedar", "running")?;
        if end != "cedar" {
            cluster.operate(&format!("vm move web --to {end} --wait"))?;
        }
        libvirt.write("web", end, 3)?;
        restore_while_saved(libvirt, &backups, end)?;
        restore_while_running(libvirt, &backups, 4)
    })
}

#[test]
fn a_failover_of_a_vm_that_has_restarted_since() -> Result<()> {
    restore_a_failover("cedar")
}

#[test]
fn a_failover_of_a_vm_that_has_come_back_since() -> Result<()> {
    restore_a_failover("ash")
}
