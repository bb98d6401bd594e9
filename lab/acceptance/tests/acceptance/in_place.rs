//! Disks that version 9 imported in place, before and after they get images of their own.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tidewater_acceptance::{Connection, Guest, Layout, Pattern};
use tidewater_rig::{
    Builder, Cluster, FileSystem, PowerLoss, Role, StandbyState, TIMEOUT, binary_of, built_binary,
    have_root, wait_for, wait_until,
};

use crate::harness::{ClusterExt, MIB, run_scenario};
use crate::imports::{empty_image, import, open_in_qemu, write_with_qemu};
use crate::kept_copies::{await_alert, await_no_alerts, read_mark, write_mark};

use crate::upgrades::{VERSION_9, raise_to_version_10};

const OWN_IMAGE: &str = "own-image";
/// The points at which a migration can be interrupted, in their order.
const STEPS: [&str; 4] = [
    "while-migrating",
    "migration-before-rename",
    "migration-before-identity",
    "migration-before-fingerprint",
];

/// Like [`crate::harness::three_hosts`], with version 9, whose imports are in place.
pub(crate) fn three_old_hosts() -> Result<Builder> {
    let builder =
        Cluster::builder(binary_of(VERSION_9)?).env(Role::Agent, "TIDEWATER_HOLD_AT", OWN_IMAGE);
    Ok(builder
        .host("ash", "north")
        .host("birch", "north")
        .host("cedar", "south"))
}

/// Restarts every daemon with this version. Images stay in place until [`release_images`].
pub(crate) fn upgrade_daemons(cluster: &Cluster) -> Result<()> {
    for node in (cluster.with_role(Role::Agent)).chain(cluster.with_role(Role::Controller)) {
        ensure!(node.stop()?.success());
    }
    raise_to_version_10(cluster)?;
    cluster.cli().install(&built_binary()?);
    for node in (cluster.with_role(Role::Controller)).chain(cluster.with_role(Role::Agent)) {
        node.install(&built_binary()?);
        node.start()?;
    }
    wait_for("every disk to be served by this version", TIMEOUT, || {
        let status = cluster.operate("upgrade status")?;
        let mut hosts = status["hosts"].as_array().context("no hosts")?.iter();
        ensure!(hosts.all(|it| it["version"] != status["cluster_version"]));
        let disks = cluster.operate("disk list")?;
        let mut disks = disks.as_array().context("no disks")?.iter();
        ensure!(disks.all(|disk| disk["serving"] == true));
        Ok(())
    })?;
    cluster.wait_until_up()
}

fn release_images(cluster: &Cluster) -> Result<()> {
    cluster
        .with_role(Role::Agent)
        .try_for_each(|node| node.end_stall(OWN_IMAGE))
}

fn layout() -> Layout {
    Layout::scattered(64 * MIB, 16 * MIB)
}

/// Has version 9 import a file on ash as the disk `db`, and returns that file and the guest.
fn import_in_place(cluster: &Cluster) -> Result<(PathBuf, Guest)> {
    let path = cluster.node("ash").import_dir().join("db.raw");
    File::create(&path)?.set_len(layout().size_bytes)?;
    File::open(cluster.node("ash").import_dir())?.sync_all()?;
    let disk = cluster.cli().disk_import("db", &path, "ash")?;
    assert_eq!(cluster.image("db", "ash")?, path);
    Ok((path, Guest::install(layout(), &disk.attach_uri)?))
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

#[test]
fn a_disk_gets_its_own_image_under_a_guest_that_notices_nothing() -> Result<()> {
    for (way, standby) in [
        ("plain", None),
        ("local", Some("--sync")),
        ("remote", Some("")),
    ] {
        run_scenario(three_old_hosts()?, |cluster| {
            let (path, guest) = import_in_place(cluster)?;
            standby.map(|flags| protect(cluster, flags)).transpose()?;
            upgrade_daemons(cluster)?;
            let ash = cluster.node("ash");
            let uri = match way {
                "plain" => ash.copy_uri("db"),
                "local" => ash.follow_uri("db"),
                _ => cluster.node("birch").follow_uri("db"),
            };
            let mut writing = guest.start(&uri, Pattern::Overlapping)?;
            assert_eq!(cluster.image("db", "ash")?, path);
            ensure!(write_with_qemu(&path).is_err(), "the file is not locked");

            // The guest overwrites blocks that have been copied already.
            ash.stall_at("while-migrating", Duration::from_millis(500))?;
            release_images(cluster)?;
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
            upgrade_daemons(cluster)?;
            let ash = cluster.node("ash");
            ash.stall_at(step, TIMEOUT)?;
            // This guest is disconnected if the owner may have lost a write.
            let uri = cluster.node("birch").follow_uri("db");
            let mut writing = guest.start(&uri, Pattern::Random)?;
            release_images(cluster)?;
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
            upgrade_daemons(cluster)?;
            let ash = cluster.node("ash");
            step.map(|step| ash.stall_at(step, TIMEOUT)).transpose()?;
            release_images(cluster)?;
            match step {
                Some(step) => wait_until(step, TIMEOUT, || Ok(!ash.is_stall_pending(step)))?,
                None => await_own_image(cluster)?,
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
fn without_room_a_disk_stays_in_place_and_raises_an_alert_until_it_has_room_or_moves() -> Result<()>
{
    if !have_root() {
        return Ok(());
    }
    for is_moved in [false, true] {
        let hosts = three_old_hosts()?.file_systems(FileSystem::Ext4, 256 * MIB);
        run_scenario(hosts.import_volumes(), |cluster| {
            let (path, guest) = import_in_place(cluster)?;
            upgrade_daemons(cluster)?;
            let ash = cluster.node("ash");
            ash.fill_file_system()?;
            release_images(cluster)?;
            let cli = cluster.cli();
            let is_firing = || {
                let mut alerts = cli.alerts()?.into_iter();
                anyhow::Ok(
                    alerts.any(|it| it.kind == "image_in_place" && it.message.contains("MiB free")),
                )
            };
            wait_until("the alert", TIMEOUT, is_firing)?;
            guest
                .start(&ash.copy_uri("db"), Pattern::FlushHeavy)?
                .stop()?;
            ensure!(write_with_qemu(&path).is_err(), "the file is not locked");

            if is_moved {
                cluster.move_to("db", "birch")?;
            } else {
                ash.free_file_system()?;
                await_own_image(cluster)?;
            }
            wait_until("the alert to end", TIMEOUT, || Ok(!is_firing()?))?;
            cluster.ensure_owner("db", if is_moved { "birch" } else { "ash" }, &guest)
        })?;
    }
    Ok(())
}

#[test]
fn a_migration_leaves_a_tenth_of_its_drive_to_the_guests() -> Result<()> {
    if !have_root() {
        return Ok(());
    }
    let hosts = three_old_hosts()?.file_systems(FileSystem::Ext4, 2048 * MIB);
    run_scenario(hosts, |cluster| {
        let (path, _) = import_in_place(cluster)?;
        upgrade_daemons(cluster)?;
        // What stays free would hold the image several times, and is less than a tenth.
        let ash = cluster.node("ash");
        let room = ash.import_dir().join("room");
        let mut allocate = std::process::Command::new("fallocate");
        ensure!(allocate.arg("-l160M").arg(&room).status()?.success());
        ash.fill_file_system()?;
        fs::remove_file(room)?;
        release_images(cluster)?;
        let cli = cluster.cli();
        wait_until("the alert", TIMEOUT, || {
            Ok(cli.alerts()?.iter().any(|it| it.kind == "image_in_place"))
        })?;
        assert_eq!(cluster.image("db", "ash")?, path);
        ash.free_file_system()?;
        await_own_image(cluster)
    })
}

#[test]
fn a_deleted_file_is_kept_open_until_its_migration_has_succeeded() -> Result<()> {
    run_scenario(three_old_hosts()?, |cluster| {
        let (path, _) = import_in_place(cluster)?;
        upgrade_daemons(cluster)?;
        write_mark(cluster, "db", "ash", 1)?;
        fs::remove_file(path)?;
        let (ash, step) = (cluster.node("ash"), "migration-before-rename");
        ash.stall_at(step, Duration::from_secs(3600))?;
        release_images(cluster)?;
        wait_until("the last step", TIMEOUT, || Ok(!ash.is_stall_pending(step)))?;
        let draft = (ash.data_files()?.into_iter()).find(|file| file.ends_with("image.new"));
        let obstacle = draft.context("no draft")?.with_file_name("image.raw");
        fs::create_dir(&obstacle)?;
        ash.end_stall(step)?;
        wait_until("an alert", TIMEOUT, || {
            let alerts = cluster.operate("alerts")?;
            Ok(alerts.to_string().contains("Do not stop this agent"))
        })?;

        fs::remove_dir(obstacle)?;

        await_own_image(cluster)?;
        assert_eq!(read_mark(cluster, "db", "ash")?, 1);
        Ok(())
    })
}

#[test]
fn a_migration_waits_for_an_open_backup_and_keeps_its_change_record() -> Result<()> {
    run_scenario(three_old_hosts()?, |cluster| {
        let (path, _) = import_in_place(cluster)?;
        upgrade_daemons(cluster)?;
        write_mark(cluster, "db", "ash", 1)?;
        let begun = cluster.operate("backup begin db --name first")?;
        let ash = cluster.node("ash");
        ash.stall_at("while-migrating", Duration::ZERO)?;
        release_images(cluster)?;
        wait_until("the migration to begin", TIMEOUT, || {
            Ok(!ash.is_stall_pending("while-migrating"))
        })?;
        // Each write is copied in a round of its own, after which the migration could have ended.
        for mark in 2..5 {
            ash.stall_at("while-migrating", Duration::ZERO)?;
            write_mark(cluster, "db", "ash", mark)?;
            wait_until("another round", TIMEOUT, || {
                Ok(!ash.is_stall_pending("while-migrating"))
            })?;
        }
        assert_eq!(cluster.image("db", "ash")?, path);
        let uri = begun["disks"][0]["uri"].as_str().context("no URI")?;
        assert_eq!(Connection::open(uri)?.read(0, 512)?[0], 1);

        cluster.operate("backup end db --name first")?;
        await_own_image(cluster)?;
        assert_eq!(read_mark(cluster, "db", "ash")?, 4);
        cluster.operate("backup begin db --name second --since first")?;
        Ok(())
    })
}

#[test]
fn a_standby_in_an_imported_file_gets_its_own_image_and_can_be_promoted() -> Result<()> {
    run_scenario(three_old_hosts()?, |cluster| {
        let (path, guest) = import_in_place(cluster)?;
        protect(cluster, "")?;
        let evacuation = cluster.cli().evacuate(&["--host", "ash", "--hold"])?;
        let job = &evacuation.moves[0].id;
        (cluster.cli()).wait_for_move(job, tidewater_rig::MoveState::Ready)?;
        cluster.operate(&format!("evacuation pause {}", evacuation.id))?;
        cluster.cli().move_complete(job, &["--wait"])?;
        cluster.operate(&format!("evacuation cancel {}", evacuation.id))?;
        (cluster.cli()).wait_for_standby("db", StandbyState::Current)?;
        upgrade_daemons(cluster)?;
        assert_eq!(cluster.image("db", "ash")?, path);

        let mut writing = guest.start(&cluster.node("cedar").follow_uri("db"), Pattern::Random)?;
        release_images(cluster)?;
        await_own_image(cluster)?;
        overwrite(&path)?;
        writing.wait_for_more()?;
        writing.stop()?;
        ensure_standby_is_equal(cluster)?;
        cluster.operate("host uncordon ash")?;
        cluster.operate("standby promote db")?;
        cluster.ensure_owner("db", "ash", &guest)
    })
}

#[test]
fn a_file_that_its_disk_has_left_is_neither_recovered_from_nor_written_by_a_return() -> Result<()> {
    for has_left_before in [true, false] {
        run_scenario(three_old_hosts()?, |cluster| {
            let (path, guest) = import_in_place(cluster)?;
            let evacuate = || {
                let id = cluster.cli().evacuate(&["--host", "ash", "--wait"])?.id;
                cluster.operate("host wait ash --safe").map(|_| id)
            };
            let id = has_left_before.then(evacuate).transpose()?;
            upgrade_daemons(cluster)?;
            let id = id.map_or_else(evacuate, Ok)?;
            release_images(cluster)?;
            let files = cluster.node("ash").data_files()?;
            let is_leftover = |name| files.iter().any(|file| file.ends_with(name));
            ensure!(
                !["digest", "released", "final-checkpoint"]
                    .into_iter()
                    .any(is_leftover)
            );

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
        })?;
    }
    Ok(())
}

/// The edit comes at once, so that no time of a file could tell it from the agent's own last write.
#[test]
fn an_edit_just_after_a_crash_reaches_the_standby() -> Result<()> {
    run_scenario(three_old_hosts()?, |cluster| {
        let (path, guest) = import_in_place(cluster)?;
        protect(cluster, "")?;
        upgrade_daemons(cluster)?;
        let ash = cluster.node("ash");
        ensure_standby_is_equal(cluster)?;
        let writing = guest.start_reconnecting(&ash.copy_uri("db"), Pattern::Random)?;
        ash.kill();
        let file = File::options().write(true).open(&path)?;
        file.write_all_at(b"an operator's own", MIB / 2)?;
        drop(file);
        ash.start()?;
        writing.stop()?;
        ensure_standby_is_equal(cluster)
    })
}

#[test]
fn a_file_that_is_deleted_or_replaced_under_its_agent_is_not_lost_in_silence() -> Result<()> {
    run_scenario(three_old_hosts()?, |cluster| {
        let directory = cluster.node("ash").import_dir();
        for disk in ["deleted", "replaced", "renamed"] {
            File::create(directory.join(disk))?.set_len(4 * MIB)?;
            cluster.operate(&import(disk, &directory.join(disk), "ash"))?;
        }
        upgrade_daemons(cluster)?;
        fs::remove_file(directory.join("deleted"))?;
        write_mark(cluster, "deleted", "ash", 1)?;
        await_alert(cluster, "copy_error", "deleted or replaced")?;
        cluster.operate("move start deleted --to birch --wait")?;
        ensure!(read_mark(cluster, "deleted", "birch")? == 1);

        let mut copy = std::process::Command::new("cp");
        copy.args(["-a", "replaced", "new"]).current_dir(&directory);
        ensure!(copy.status()?.success());
        fs::rename(directory.join("new"), directory.join("replaced"))?;
        fs::rename(directory.join("renamed"), directory.join("old"))?;
        fs::copy(directory.join("old"), directory.join("renamed"))?;
        for disk in ["replaced", "renamed"] {
            await_alert(cluster, "copy_error", &format!("of {disk} on ash"))?;
            write_mark(cluster, disk, "ash", 2)?;
        }
        cluster.node("ash").stop()?;
        cluster.node("ash").start()?;
        await_alert(cluster, "copy_quarantined", "of replaced on ash")?;
        await_alert(cluster, "copy_quarantined", "of renamed on ash")
    })
}

#[test]
fn qemu_can_read_the_file_but_not_write_it_until_the_disk_is_deleted() -> Result<()> {
    run_scenario(three_old_hosts()?, |cluster| {
        let path = empty_image(cluster)?;
        let uri = cluster.cli().disk_import("db", &path, "ash")?.attach_uri;
        upgrade_daemons(cluster)?;
        write_mark(cluster, "db", "ash", 7)?;
        let refusal = write_with_qemu(&path).err();
        let refusal = refusal.context("QEMU wrote to the image")?;
        ensure!(refusal.to_string().contains("lock"), "{refusal}");
        let mut compare = std::process::Command::new("qemu-img");
        compare.args(["compare", "-f", "raw", "-F", "raw"]);
        ensure!(compare.arg(&path).arg(&uri).status()?.success());

        cluster.operate("disk delete db --force")?;
        wait_for("the image to be released", TIMEOUT, || {
            write_with_qemu(&path).map(drop)
        })
    })
}

#[test]
fn a_file_that_qemu_opened_while_the_agent_was_down_is_not_served_until_it_is_closed() -> Result<()>
{
    run_scenario(three_old_hosts()?, |cluster| {
        let path = empty_image(cluster)?;
        cluster.cli().disk_import("db", &path, "ash")?;
        upgrade_daemons(cluster)?;
        cluster.node("ash").kill();
        let qemu = open_in_qemu(cluster, &path)?;
        cluster.node("ash").start()?;
        await_alert(cluster, "copy_error", "QEMU has it open for writing")?;
        drop(qemu);
        write_mark(cluster, "db", "ash", 7)
    })
}

#[test]
fn a_file_that_is_in_place_is_not_imported_through_another_name_or_another_agent() -> Result<()> {
    run_scenario(three_old_hosts()?, |cluster| {
        let path = empty_image(cluster)?;
        let other_name = path.with_file_name("link.raw");
        fs::hard_link(&path, &other_name)?;
        cluster.cli().disk_import("db", &path, "ash")?;
        upgrade_daemons(cluster)?;

        let refusal = cluster.refusal(&import("twin", &other_name, "ash"))?;
        ensure!(refusal.contains("a copy of disk db"), "{refusal}");
        let refusal = cluster.refusal(&import("twin", &path, "birch"))?;
        ensure!(refusal.contains("in use"), "{refusal}");
        Ok(())
    })
}
