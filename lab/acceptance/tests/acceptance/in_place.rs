//! Disks that version 9 imported in place, which get images of their own as this version opens them.
//!
//! Version 11 is the last that serves such a file, so these tests begin on that. The host of the file is down while its
//! cluster finishes the next upgrade, and comes back with this version.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use tidewater_acceptance::{Connection, Guest, Layout, Pattern};
use tidewater_rig::{
    Builder, Cluster, FileSystem, PowerLoss, Role, Run, StandbyState, TIMEOUT, built_binary,
    have_root, previous_binary, version_11_binary, wait_for, wait_until,
};
use tidewater_volume::storage::{LocalDirectory, Slot};
use tidewater_volume::{IDENTITY_FILE, Identity, Volume};

use crate::harness::{ClusterExt, MIB, run_scenario};
use crate::imports::{import, open_in_qemu, write_with_qemu};
use crate::kept_copies::{await_alert, await_no_alerts, read_mark, write_mark};
use crate::upgrades::{NEW, OLD, run_as};

/// The points at which a migration can be interrupted, in their order.
const STEPS: [&str; 4] = [
    "while-migrating",
    "migration-before-rename",
    "migration-before-identity",
    "migration-before-fingerprint",
];

/// Like [`crate::harness::three_hosts`], with a release that leaves imported files in place.
pub(crate) fn three_old_hosts() -> Result<Builder> {
    let builder =
        Cluster::builder(version_11_binary()?).env(Role::Agent, "TIDEWATER_HOLD_AT", "own-image");
    Ok(builder
        .host("ash", "north")
        .host("birch", "north")
        .host("cedar", "south"))
}

/// Moves the image of each disk on ash to its path, where version 9 would have had it.
pub(crate) fn put_in_place(cluster: &Cluster, disks: &[(&str, PathBuf)]) -> Result<()> {
    let images = disks.iter().map(|(disk, _)| cluster.image(disk, "ash"));
    let images = images.collect::<Result<Vec<_>>>()?;
    let ash = cluster.node("ash");
    ensure!(ash.stop()?.success());
    for (own, (_, path)) in images.iter().zip(disks) {
        Command::new("mv").arg(own).arg(path).run()?;
        Command::new("sync").arg("-f").arg(path).run()?;
        let directory = LocalDirectory(own.parent().context("no directory")?.to_owned());
        let identity = Identity {
            image: path.clone(),
            ..Volume::identify(&directory)?.context("no identity")?
        };
        Slot::create(&directory, Path::new(IDENTITY_FILE), &identity)?;
    }
    ash.start()?;
    for (disk, path) in disks {
        wait_until("the file to be in use", TIMEOUT, || {
            Ok(cluster.image(disk, "ash")? == *path)
        })?;
        await_serving(cluster, disk)?;
    }
    Ok(())
}

fn await_serving(cluster: &Cluster, disk: &str) -> Result<()> {
    let uri = cluster
        .node(&cluster.cli().disk(disk)?.owner)
        .copy_uri(disk);
    wait_for("the owner to serve", TIMEOUT, || {
        Connection::open(&uri)?.read(0, 512).map(drop)
    })
}

/// Gives every daemon but the agent of ash the last release. That agent gets this version when it next starts, which it can
/// only after [`finish_without_ash`].
pub(crate) fn upgrade_all_but_ash(cluster: &Cluster) -> Result<()> {
    cluster.cli().install(&previous_binary()?);
    for node in (cluster.with_role(Role::Controller)).chain(cluster.with_role(Role::Agent)) {
        match node.name() {
            "ash" => node.install(&built_binary()?),
            _ => run_as(cluster, node, OLD)?,
        }
    }
    Ok(())
}

/// Finishes the upgrade to the last release while ash is down.
fn leave_ash_behind(cluster: &Cluster) -> Result<()> {
    wait_for("ash to be left behind", TIMEOUT, || {
        cluster
            .operate("upgrade finish --skip-down-hosts")
            .map(drop)
    })
}

/// Does the same, and gives the controller this version.
pub(crate) fn finish_without_ash(cluster: &Cluster) -> Result<()> {
    leave_ash_behind(cluster)?;
    let controller = cluster.node("controller-0");
    ensure!(controller.stop()?.success());
    controller.install(&built_binary()?);
    cluster.cli().install(&built_binary()?);
    controller.start()
}

/// Starts the agent of ash with this version for the first time. The old one is killed, if it still runs.
pub(crate) fn start_new_ash(cluster: &Cluster) -> Result<()> {
    cluster.node("ash").kill();
    finish_without_ash(cluster)?;
    cluster.node("ash").start()
}

fn layout() -> Layout {
    Layout::scattered(64 * MIB, 16 * MIB)
}

/// Makes the empty disk `db` in a file on ash, and returns that file.
pub(crate) fn empty_disk_in_place(cluster: &Cluster, size_bytes: u64) -> Result<PathBuf> {
    let path = cluster.node("ash").import_dir().join("db.raw");
    cluster.cli().disk_create("db", size_bytes, "ash")?;
    put_in_place(cluster, &[("db", path.clone())])?;
    upgrade_all_but_ash(cluster).map(|()| path)
}

/// Like [`empty_disk_in_place`], and also returns a guest.
fn import_in_place(cluster: &Cluster) -> Result<(PathBuf, Guest)> {
    let path = empty_disk_in_place(cluster, layout().size_bytes)?;
    let guest = Guest::install(layout(), &cluster.node("ash").copy_uri("db"))?;
    Ok((path, guest))
}

fn protect(cluster: &Cluster, flags: &str) -> Result<()> {
    cluster.operate(&format!("standby add db --to cedar {flags}"))?;
    (cluster.cli().wait_for_standby("db", StandbyState::Current)).map(drop)
}

fn await_own_image(cluster: &Cluster) -> Result<()> {
    wait_until("ash to have an image of its own", TIMEOUT, || {
        let image = cluster.image("db", "ash")?;
        Ok(image.starts_with(cluster.node("ash").data_dir()) && image.exists())
    })
}

fn ensure_standby_is_equal(cluster: &Cluster) -> Result<()> {
    (cluster.cli()).wait_for_standby("db", StandbyState::Current)?;
    wait_for("a verification", TIMEOUT, || {
        cluster.operate("disk verify db").map(drop)
    })
}

fn overwrite(path: &Path) -> Result<()> {
    Ok(fs::write(path, vec![0xee; 1 << 20])?)
}

/// Stops the old agent of ash, and returns once the new one has reached `step`.
fn upgrade_ash_until(cluster: &Cluster, step: &str) -> Result<()> {
    let ash = cluster.node("ash");
    ensure!(ash.stop()?.success());
    ash.stall_at(step, 10 * TIMEOUT)?;
    start_new_ash(cluster)?;
    wait_until(step, TIMEOUT, || Ok(!ash.is_stall_pending(step)))
}

#[test]
fn a_guest_waits_while_its_file_is_copied_and_then_goes_on() -> Result<()> {
    for (host, standby) in [
        ("ash", Some("--sync")),
        ("birch", Some("")),
        ("birch", None),
    ] {
        run_scenario(three_old_hosts()?, |cluster| {
            let (path, guest) = import_in_place(cluster)?;
            let other_name = path.with_file_name("link.raw");
            fs::hard_link(&path, &other_name)?;
            standby.map(|flags| protect(cluster, flags)).transpose()?;
            let (ash, uri) = (cluster.node("ash"), cluster.node(host).follow_uri("db"));
            let mut writing = guest.start_reconnecting(&uri, Pattern::Overlapping)?;

            upgrade_ash_until(cluster, "while-migrating")?;
            await_alert(cluster, "image_in_place", "is being copied now")?;
            ensure!(write_with_qemu(&path).is_err(), "the file is not locked");
            let refusal = cluster.refusal(&import("twin", &other_name, "ash"))?;
            ensure!(refusal.contains("a copy of disk db"), "{refusal}");
            let refusal = cluster.refusal(&import("twin", &path, "birch"))?;
            ensure!(refusal.contains("in use"), "{refusal}");
            ash.end_stall("while-migrating")?;

            await_own_image(cluster)?;
            writing.wait_for_more()?;
            wait_for("the file to be released", TIMEOUT, || {
                write_with_qemu(&path)
            })?;
            overwrite(&path)?;
            writing.wait_for_more()?;
            writing.stop()?;
            guest.verify_whole_disk(&ash.copy_uri("db"))?;
            if standby.is_some() {
                ensure_standby_is_equal(cluster)?;
            }
            ash.kill();
            // The registry has heard of it too.
            cluster.node("controller-0").restart()?;
            let shown = wait_for("the disk", TIMEOUT, || cluster.image("db", "ash"))?;
            assert_ne!(shown, path);
            ash.start()?;
            cluster.ensure_owner("db", "ash", &guest)?;
            await_no_alerts(cluster)
        })?;
    }
    Ok(())
}

#[test]
fn a_migration_outlasts_a_crash_at_each_step_and_loses_no_acknowledged_write() -> Result<()> {
    for step in STEPS {
        run_scenario(three_old_hosts()?, |cluster| {
            let (path, guest) = import_in_place(cluster)?;
            protect(cluster, "")?;
            let ash = cluster.node("ash");
            // This guest is disconnected if the owner may have lost a write.
            let uri = cluster.node("birch").follow_uri("db");
            let mut writing = guest.start(&uri, Pattern::Random)?;
            ash.kill();
            ash.stall_at(step, TIMEOUT)?;
            start_new_ash(cluster)?;
            wait_until(step, TIMEOUT, || Ok(!ash.is_stall_pending(step)))?;
            ash.kill();
            ash.start()?;

            await_own_image(cluster)?;
            writing.wait_for_more()?;
            writing.stop()?;
            ensure!(path.exists(), "the operator's file was deleted");
            guest.verify_whole_disk(&uri)?;
            ensure_standby_is_equal(cluster)
        })?;
    }
    Ok(())
}

#[test]
fn a_migration_from_another_volume_outlasts_a_power_cut_at_each_step() -> Result<()> {
    if !have_root() {
        return Ok(());
    }
    for step in STEPS.map(Some).into_iter().chain([None]) {
        let hosts = three_old_hosts()?.file_systems(FileSystem::Ext4, 256 * MIB);
        run_scenario(hosts.import_volumes().faulty_devices(), |cluster| {
            let (_, guest) = import_in_place(cluster)?;
            let ash = cluster.node("ash");
            match step {
                Some(step) => upgrade_ash_until(cluster, step)?,
                None => start_new_ash(cluster).and_then(|()| await_own_image(cluster))?,
            }
            ash.cut_power(PowerLoss::Total)?;
            ash.start()?;
            await_own_image(cluster)?;
            cluster.ensure_owner("db", "ash", &guest)?;

            // Nothing depends on that volume any more.
            ash.fail_import_volume()?;
            guest
                .start(&ash.copy_uri("db"), Pattern::FlushHeavy)?
                .stop()?;
            guest.verify_whole_disk(&ash.copy_uri("db"))
        })?;
    }
    Ok(())
}

#[test]
fn a_file_waits_until_a_tenth_of_the_drive_stays_free_or_its_standby_is_promoted() -> Result<()> {
    if !have_root() {
        return Ok(());
    }
    // The larger room would hold the image several times, and is less than a tenth.
    for (room, is_promoted) in [("-l4K", false), ("-l160M", false), ("-l160M", true)] {
        let hosts = three_old_hosts()?.file_systems(FileSystem::Ext4, 2048 * MIB);
        run_scenario(hosts, |cluster| {
            let (path, guest) = import_in_place(cluster)?;
            protect(cluster, "--sync")?;
            let (ash, file) = (cluster.node("ash"), path.with_file_name("room"));
            Command::new("fallocate").arg(room).arg(&file).run()?;
            ash.fill_file_system()?;
            fs::remove_file(file)?;
            if is_promoted {
                // After the controller's restart, no standby would count as in sync until its owner's copy can be opened.
                ash.kill();
                leave_ash_behind(cluster)?;
                ash.start()?;
            } else {
                start_new_ash(cluster)?;
            }
            await_alert(cluster, "copy_error", "MiB free")?;
            assert_eq!(cluster.image("db", "ash")?, path);

            if is_promoted {
                cluster.operate("standby promote db")?;
                return cluster.ensure_owner("db", "cedar", &guest);
            }
            ash.free_file_system()?;
            await_own_image(cluster)?;
            cluster.ensure_owner("db", "ash", &guest)?;
            await_no_alerts(cluster)
        })?;
    }
    Ok(())
}

#[test]
fn an_agent_that_is_copying_a_file_stops_in_good_order() -> Result<()> {
    run_scenario(three_old_hosts()?, |cluster| {
        let (_, guest) = import_in_place(cluster)?;
        upgrade_ash_until(cluster, "while-migrating")?;
        let ash = cluster.node("ash");
        ensure!(ash.stop()?.success());
        ash.start()?;
        cluster.ensure_owner("db", "ash", &guest)
    })
}

#[test]
fn a_file_that_is_deleted_while_it_is_copied_is_read_to_its_end() -> Result<()> {
    run_scenario(three_old_hosts()?, |cluster| {
        let (path, guest) = import_in_place(cluster)?;
        upgrade_ash_until(cluster, "while-migrating")?;
        fs::remove_file(path)?;
        cluster.node("ash").end_stall("while-migrating")?;
        cluster.ensure_owner("db", "ash", &guest)
    })
}

#[test]
fn a_deleted_file_outlasts_a_power_cut_in_its_copying() -> Result<()> {
    if !have_root() {
        return Ok(());
    }
    for has_own_volume in [false, true] {
        let hosts = (three_old_hosts()?.file_systems(FileSystem::Ext4, 256 * MIB)).faulty_devices();
        let hosts = match has_own_volume {
            true => hosts.import_volumes(),
            false => hosts,
        };
        run_scenario(hosts, |cluster| {
            let (path, guest) = import_in_place(cluster)?;
            let (ash, directory) = (cluster.node("ash"), path.with_file_name(""));
            upgrade_ash_until(cluster, "while-migrating")?;
            fs::remove_file(&path)?;
            Command::new("sync").arg("-f").arg(&directory).run()?;
            ash.cut_power(PowerLoss::Total)?;
            ash.start()?;
            cluster.ensure_owner("db", "ash", &guest)?;
            let files = fs::read_dir(&directory)?.flatten();
            let left = Vec::from_iter(files.filter(|it| it.path().is_file()));
            ensure!(left.is_empty(), "{left:?} keeps the file's space");
            Ok(())
        })?;
    }
    Ok(())
}

#[test]
fn a_file_that_is_written_while_it_is_copied_is_copied_again() -> Result<()> {
    run_scenario(three_old_hosts()?, |cluster| {
        let path = empty_disk_in_place(cluster, 4 * MIB)?;
        write_mark(cluster, "db", "ash", 1)?;
        upgrade_ash_until(cluster, "migration-before-rename")?;
        (File::options().write(true).open(path)?).write_all_at(&[2; 512], MIB)?;
        cluster.node("ash").end_stall("migration-before-rename")?;
        await_serving(cluster, "db")?;
        let guest = Connection::open(&cluster.node("ash").copy_uri("db"))?;
        ensure!(guest.read(MIB, 512)?[..] == [2; 512]);
        Ok(())
    })
}

#[test]
fn a_migration_keeps_the_change_record_of_a_backup() -> Result<()> {
    run_scenario(three_old_hosts()?, |cluster| {
        empty_disk_in_place(cluster, 4 * MIB)?;
        cluster.operate("backup begin db --name first")?;
        cluster.operate("backup end db --name first")?;
        write_mark(cluster, "db", "ash", 4)?;
        ensure!(cluster.node("ash").stop()?.success());
        start_new_ash(cluster)?;
        await_own_image(cluster)?;
        assert_eq!(read_mark(cluster, "db", "ash")?, 4);
        (cluster.operate("backup begin db --name second --since first")).map(drop)
    })
}

/// Makes the disk `db` on cedar, with a standby that is in a file on ash. Returns that file and the guest.
pub(crate) fn standby_in_place(cluster: &Cluster) -> Result<(PathBuf, Guest)> {
    let guest = cluster.disk_with("db", "cedar", layout())?;
    cluster.operate("standby add db --to ash")?;
    (cluster.cli()).wait_for_standby("db", StandbyState::Current)?;
    let path = cluster.node("ash").import_dir().join("db.raw");
    put_in_place(cluster, &[("db", path.clone())])?;
    ensure_standby_is_equal(cluster).map(|()| (path, guest))
}

#[test]
fn a_standby_in_an_imported_file_gets_its_own_image_and_can_be_promoted() -> Result<()> {
    run_scenario(three_old_hosts()?, |cluster| {
        let (path, guest) = standby_in_place(cluster)?;
        upgrade_all_but_ash(cluster)?;
        let mut writing = guest.start(&cluster.node("cedar").follow_uri("db"), Pattern::Random)?;
        start_new_ash(cluster)?;
        await_own_image(cluster)?;
        overwrite(&path)?;
        writing.wait_for_more()?;
        writing.stop()?;
        ensure_standby_is_equal(cluster)?;
        cluster.operate("standby promote db")?;
        cluster.ensure_owner("db", "ash", &guest)
    })
}

#[test]
fn a_file_that_its_disk_has_left_is_neither_recovered_from_nor_written_by_a_return() -> Result<()> {
    run_scenario(three_old_hosts()?, |cluster| {
        let (path, guest) = import_in_place(cluster)?;
        let id = cluster.cli().evacuate(&["--host", "ash", "--wait"])?.id;
        cluster.operate("host wait ash --safe")?;
        ensure!(cluster.node("ash").stop()?.success());
        finish_without_ash(cluster)?;
        run_as(cluster, cluster.node("ash"), NEW)?;

        cluster.operate("host uncordon ash")?;
        let refusal = cluster.refusal("disk recover db --as old --from ash")?;
        ensure!(refusal.contains("import a copy of it"), "{refusal}");
        let owner = cluster.node(&cluster.cli().disk("db")?.owner);
        guest
            .start(&owner.copy_uri("db"), Pattern::Random)?
            .stop()?;
        let left = fs::read(&path)?;
        cluster.operate(&format!("evacuation return {id} --wait"))?;
        await_own_image(cluster)?;
        cluster.ensure_owner("db", "ash", &guest)?;
        guest.verify_whole_disk(&cluster.node("ash").copy_uri("db"))?;
        cluster.operate("disk delete db --force")?;
        ensure!(fs::read(&path)? == left, "the file was written");
        Ok(())
    })
}

/// The new agent cannot know that the disk has left, and so copies the file.
#[test]
fn a_file_that_was_reused_while_its_agent_was_down_is_not_recovered_from() -> Result<()> {
    run_scenario(three_old_hosts()?, |cluster| {
        let (path, _) = import_in_place(cluster)?;
        let ash = cluster.node("ash");
        ash.stall_at("source-before-retire", 10 * TIMEOUT)?;
        cluster.operate("move start db --to birch")?;
        // A stall that is still pending at the kill would strike the next agent.
        wait_until("the move", TIMEOUT, || {
            let has_stalled = !ash.is_stall_pending("source-before-retire");
            Ok(has_stalled && cluster.cli().disk("db")?.owner == "birch")
        })?;
        ash.kill();
        (File::options().write(true).open(path)?).write_all_at(b"another image", MIB / 2)?;
        finish_without_ash(cluster)?;
        run_as(cluster, ash, NEW)?;
        wait_for("the refusal", TIMEOUT, || {
            let refusal = cluster.refusal("disk recover db --as old --from ash")?;
            ensure!(refusal.contains("import a copy of it"), "{refusal}");
            Ok(())
        })?;
        ensure!(cluster.cli().disk("old").is_err());
        Ok(())
    })
}

/// The edit comes at once, so that no time of a file could tell it from the agent's own last write.
#[test]
fn an_edit_just_after_a_crash_reaches_the_standby() -> Result<()> {
    run_scenario(three_old_hosts()?, |cluster| {
        let (path, guest) = import_in_place(cluster)?;
        protect(cluster, "")?;
        let ash = cluster.node("ash");
        ensure_standby_is_equal(cluster)?;
        let writing = guest.start_reconnecting(&ash.copy_uri("db"), Pattern::Random)?;
        ash.kill();
        let file = File::options().write(true).open(&path)?;
        file.write_all_at(b"an operator's own", MIB / 2)?;
        drop(file);
        start_new_ash(cluster)?;
        writing.stop()?;
        ensure_standby_is_equal(cluster)
    })
}

#[test]
fn a_file_that_was_replaced_under_the_old_agent_is_not_served() -> Result<()> {
    run_scenario(three_old_hosts()?, |cluster| {
        let directory = cluster.node("ash").import_dir();
        let disks = ["replaced", "renamed"].map(|disk| (disk, directory.join(disk)));
        for (disk, _) in &disks {
            cluster.cli().disk_create(disk, 4 * MIB, "ash")?;
        }
        put_in_place(cluster, &disks)?;
        upgrade_all_but_ash(cluster)?;
        let mut copy = Command::new("cp");
        (copy.args(["-a", "replaced", "new"]).current_dir(&directory)).run()?;
        fs::rename(directory.join("new"), directory.join("replaced"))?;
        fs::rename(directory.join("renamed"), directory.join("old"))?;
        fs::copy(directory.join("old"), directory.join("renamed"))?;
        for disk in ["replaced", "renamed"] {
            await_alert(cluster, "copy_error", &format!("of {disk} on ash"))?;
            write_mark(cluster, disk, "ash", 2)?;
        }
        cluster.node("ash").stop()?;
        start_new_ash(cluster)?;
        await_alert(cluster, "copy_quarantined", "of replaced on ash")?;
        await_alert(cluster, "copy_quarantined", "of renamed on ash")
    })
}

#[test]
fn a_file_that_qemu_opened_while_the_agent_was_down_is_not_served_until_it_is_closed() -> Result<()>
{
    run_scenario(three_old_hosts()?, |cluster| {
        let path = empty_disk_in_place(cluster, 4 * MIB)?;
        cluster.node("ash").kill();
        let qemu = open_in_qemu(cluster, &path)?;
        start_new_ash(cluster)?;
        await_alert(cluster, "copy_error", "QEMU has it open for writing")?;
        drop(qemu);
        write_mark(cluster, "db", "ash", 7)
    })
}
