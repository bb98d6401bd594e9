//! An image that is in place on a volume of its own, which is reverted to a snapshot while the agent's data
//! directory stays as it is. The previous release serves it, and this one starts after the revert.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use tidewater_acceptance::Connection;
use tidewater_device::Request;
use tidewater_rig::{Cluster, FileSystem, PowerLoss, TIMEOUT, have_root, wait_for};

use crate::harness::{ClusterExt, MIB, run_scenario};
use crate::in_place::{empty_disk_in_place, finish_without_ash, start_new_ash, three_old_hosts};
use crate::rollbacks::{NEW, OLD, add_standby, alert, connect, read, write, write_and_flush};

fn imported_image(cluster: &Cluster) -> PathBuf {
    cluster.node("ash").import_dir().join("db.raw")
}

/// Runs a scenario with the disk `db`, which holds `OLD` and was imported from such a volume on ash.
fn with_imported_disk(
    kind: FileSystem,
    scenario: impl FnOnce(&Cluster) -> Result<()>,
) -> Result<()> {
    if !have_root() {
        return Ok(());
    }
    let hosts = three_old_hosts()?
        .namespaces()
        .file_systems(kind, 512 * MIB);
    run_scenario(hosts.import_volumes(), |cluster| {
        empty_disk_in_place(cluster, 16 * MIB)?;
        write_and_flush(cluster, "ash", OLD)?;
        scenario(cluster)
    })
}

/// Writes and flushes `NEW`, and then another block. Recovery applies the last batch of writes
/// again, and would otherwise repair a reverted image by chance.
fn flush_new_data(cluster: &Cluster) -> Result<()> {
    write_and_flush(cluster, "ash", NEW)?;
    let guest = connect(cluster, "ash", "db")?;
    guest.write(MIB, &[NEW; 4096])?;
    guest.execute(Request::Flush).map(drop)
}

/// Flushes new data, stops the agent in good order, and starts it on the volume as it was before.
fn revert_while_stopped(cluster: &Cluster) -> Result<()> {
    let ash = cluster.node("ash");
    let saved_state = ash.save_import_volume()?;
    flush_new_data(cluster)?;
    ash.stop()?;
    ash.roll_back_import_volume(&saved_state)?;
    start_new_ash(cluster)
}

fn ensure_rebuilt(cluster: &Cluster) -> Result<()> {
    let first_read = wait_for("the owner", TIMEOUT, || read(cluster, "ash", "db"))?;
    assert_eq!(first_read, NEW);
    ensure!(
        cluster.image("db", "ash")? != imported_image(cluster),
        "the copy was not rebuilt"
    );
    Ok(())
}

fn ensure_quarantined(cluster: &Cluster) -> Result<()> {
    alert(cluster, "copy_quarantined")?;
    let uri = cluster.node("ash").copy_uri("db");
    let read = Connection::open(&uri).and_then(|guest| guest.read(0, 512));
    ensure!(read.is_err(), "the reverted image is served");
    Ok(())
}

#[test]
fn a_reverted_image_is_rebuilt_from_its_sync_standby() -> Result<()> {
    with_imported_disk(FileSystem::Xfs, |cluster| {
        add_standby(cluster, "--sync")?;
        revert_while_stopped(cluster)?;
        ensure_rebuilt(cluster)
    })
}

#[test]
fn a_revert_that_undoes_only_the_flushes_just_before_a_kill_is_noticed() -> Result<()> {
    with_imported_disk(FileSystem::Ext4, |cluster| {
        let ash = cluster.node("ash");
        add_standby(cluster, "--sync")?;
        // A report that never ends keeps the owner from storing anything for the next one.
        cluster.node("controller-0").pause()?;
        let saved_state = ash.save_import_volume()?;
        flush_new_data(cluster)?;
        ash.roll_back_import_volume(&saved_state)?;
        cluster.node("controller-0").resume()?;
        start_new_ash(cluster)?;
        ensure_rebuilt(cluster)
    })
}

#[test]
fn a_reverted_image_does_not_serve_or_overwrite_its_async_standby() -> Result<()> {
    with_imported_disk(FileSystem::Ext4, |cluster| {
        let ash = cluster.node("ash");
        add_standby(cluster, "")?;
        let saved_state = ash.save_import_volume()?;
        flush_new_data(cluster)?;
        wait_for("the standby to have it", TIMEOUT, || {
            ensure!(read(cluster, "birch", "db")? == NEW);
            Ok(())
        })?;
        ash.roll_back_import_volume(&saved_state)?;
        start_new_ash(cluster)?;
        ensure_quarantined(cluster)?;
        cluster.operate("disk recover db --as rescued")?;
        assert_eq!(read(cluster, "birch", "rescued")?, NEW);
        Ok(())
    })
}

#[test]
fn a_reverted_image_with_no_replica_does_not_serve_even_after_another_restart() -> Result<()> {
    with_imported_disk(FileSystem::Ext4, |cluster| {
        revert_while_stopped(cluster)?;
        ensure_quarantined(cluster)?;
        // A roll call keeps the copy, and gives the record an owner that never existed.
        alert(cluster, "copy_kept")?;
        wait_for("the owner's problem", TIMEOUT, || {
            let shown = cluster.operate("disk show db")?.to_string();
            ensure!(shown.contains("came back older"), "{shown}");
            Ok(())
        })?;
        ensure_quarantined(cluster)?;
        cluster.node("ash").restart()?;
        ensure_quarantined(cluster)?;
        let refusal = cluster.refusal("disk recover db --as older --from ash")?;
        ensure!(refusal.contains("import a copy of it"), "{refusal}");
        let copy = imported_image(cluster).with_extension("copy");
        std::fs::copy(imported_image(cluster), &copy)?;
        cluster.cli().disk_import("older", &copy, "ash")?;
        assert_eq!(read(cluster, "ash", "older")?, OLD);
        Ok(())
    })
}

#[test]
fn an_image_whose_volume_is_remounted_or_loses_power_serves_again() -> Result<()> {
    for kind in [FileSystem::Ext4, FileSystem::Xfs] {
        with_imported_disk(kind, |cluster| {
            cluster.shut_down_machine("ash")?;
            finish_without_ash(cluster)?;
            cluster.start_machine("ash")?;
            assert_eq!(read(cluster, "ash", "db")?, OLD);
            Ok(())
        })?;
        with_imported_disk(kind, |cluster| {
            let ash = cluster.node("ash");
            add_standby(cluster, "--sync")?;
            flush_new_data(cluster)?;
            write(&connect(cluster, "ash", "db")?, NEW)?;
            ash.cut_power(PowerLoss::Total)?;
            start_new_ash(cluster)?;
            assert_eq!(read(cluster, "ash", "db")?, NEW);
            ensure!(!ash.log()?.contains("rolled back"), "it was not trusted");
            Ok(())
        })?;
    }
    Ok(())
}
