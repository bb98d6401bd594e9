//! One drive of a host hangs, or the volume of some imported images, and the other disks carry on.

use std::fs;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tidewater_acceptance::Connection;
use tidewater_device::Request;
use tidewater_rig::{
    Cluster, DeviceFault, FileSystem, Node, Operation, TIMEOUT, have_root, wait_for, wait_until,
};

use crate::drives::{import, on_two_file_systems, restart_with};
use crate::harness::{ClusterExt, MIB, run_scenario};
use crate::in_place::{finish_without_ash, put_in_place, three_old_hosts, upgrade_all_but_ash};
use crate::kept_copies::write_mark;

/// These are more disks than an agent starts at once on one drive.
const ON_HUNG_DRIVE: [&str; 6] = ["a", "b", "c", "d", "e", "f"];
const ON_SOUND_DRIVE: [&str; 3] = ["x", "y", "z"];

/// Runs `scenario` on ash, with [`ON_SOUND_DRIVE`] under its `--data` and [`ON_HUNG_DRIVE`] on the
/// drive whose path the scenario gets.
fn with_disks(scenario: impl FnOnce(&Cluster, &Path) -> Result<()>) -> Result<()> {
    on_two_file_systems("ash", |cluster, drive| {
        for (disk, path) in images(cluster, &drive) {
            import(cluster, disk, "ash", &path, MIB)?;
        }
        mark_and_run(cluster, &drive, scenario)
    })
}

/// Like [`with_disks`], but ash has only its `--data`, and just the images are in place on the other file system.
fn with_imports(scenario: impl FnOnce(&Cluster, &Path) -> Result<()>) -> Result<()> {
    if !have_root() {
        return Ok(());
    }
    let builder = three_old_hosts()?.file_systems(FileSystem::Ext4, 128 * MIB);
    run_scenario(builder.import_volumes().faulty_devices(), |cluster| {
        let volume = cluster.node("ash").import_dir();
        for (disk, path) in images(cluster, &volume) {
            fs::write(&path, vec![7; 1 << 20])?;
            cluster.cli().disk_import(disk, &path, "ash")?;
        }
        put_in_place(cluster, &images(cluster, &volume))?;
        upgrade_all_but_ash(cluster)?;
        mark_and_run(cluster, &volume, scenario)
    })
}

/// Returns each disk with a path for its image, on the file system of `drive` or of the `--data` of ash.
fn images(cluster: &Cluster, drive: &Path) -> Vec<(&'static str, std::path::PathBuf)> {
    let data = cluster.node("ash").data_dir();
    let on_hung = ON_HUNG_DRIVE.map(|disk| (disk, drive.with_file_name(disk)));
    let on_sound = ON_SOUND_DRIVE.map(|disk| (disk, data.with_file_name(disk)));
    on_hung.into_iter().chain(on_sound).collect()
}

fn mark_and_run(
    cluster: &Cluster,
    drive: &Path,
    scenario: impl FnOnce(&Cluster, &Path) -> Result<()>,
) -> Result<()> {
    let ash = cluster.node("ash");
    for (disk, _) in images(cluster, drive) {
        write_mark(cluster, disk, "ash", 1)?;
    }
    let result = catch_unwind(AssertUnwindSafe(|| scenario(cluster, drive)));
    // The device is repaired even after a failure, because an agent cannot end while it hangs.
    ash.set_import_volume_fault(None)?;
    result.unwrap_or_else(|panic| resume_unwind(panic))
}

fn hang_drive(cluster: &Cluster) -> Result<()> {
    let hang = DeviceFault::Slow(Operation::Flush, 10 * TIMEOUT);
    cluster.node("ash").set_import_volume_fault(Some(hang))
}

/// Hangs the drive, and has a guest on it send a write and then the `others`. Nothing waits for their answers: once the
/// agent has begun any sync of its own, even a write queues behind that flush.
fn hang_drive_under_guest(cluster: &Cluster, others: Vec<Request>) -> Result<()> {
    let guest = Connection::open(&cluster.node("ash").copy_uri(ON_HUNG_DRIVE[0]))?;
    hang_drive(cluster)?;
    std::thread::spawn(move || {
        guest.write(4096, &[2; 512])?;
        (others.into_iter()).try_for_each(|request| guest.execute(request).map(drop))
    });
    Ok(())
}

/// A position that stood still would hide a later rollback of the sound drive.
#[test]
fn the_disks_on_another_drive_keep_storing_their_positions() -> Result<()> {
    with_disks(|cluster, _| {
        let ash = cluster.node("ash");
        hang_drive_under_guest(cluster, vec![])?;
        wait_until("a sync to hang", TIMEOUT, || {
            ash.has_import_volume_fault_hit()
        })?;
        let read_states = || {
            let mut files = ash.data_files()?;
            files.retain(|file| file.ends_with("state"));
            files.sort();
            anyhow::Ok(files.iter().map(fs::read).collect::<Result<Vec<_>, _>>()?)
        };
        for mark in 2..5 {
            let before = read_states()?;
            write_mark(cluster, ON_SOUND_DRIVE[0], "ash", mark)?;
            wait_until("a new position to be stored", TIMEOUT, || {
                Ok(read_states()? != before)
            })?;
        }
        Ok(())
    })
}

/// The copies have been opened, and each must store its next epoch once the controller is back.
#[test]
fn the_disks_on_another_drive_start_while_those_on_the_hung_one_cannot() -> Result<()> {
    with_disks(|cluster, drive| {
        let (ash, controller) = (cluster.node("ash"), cluster.node("controller-0"));
        controller.kill();
        restart_with(cluster, "ash", &[drive])?;
        wait_until("every copy to be open", TIMEOUT, || {
            Ok(count_open_states(ash)? == ON_HUNG_DRIVE.len() + ON_SOUND_DRIVE.len())
        })?;
        hang_drive(cluster)?;
        controller.start()?;

        (ON_SOUND_DRIVE.iter()).try_for_each(|disk| write_mark(cluster, disk, "ash", 2))?;
        import(
            cluster,
            "new",
            "ash",
            &ash.data_dir().with_file_name("new"),
            MIB,
        )?;
        write_mark(cluster, "new", "ash", 2)
    })
}

/// The drive is slow at first, so that it can be made to hang after it has been attached and before
/// all of its copies are open. The controller restarts too, so that every disk needs the host's report.
#[test]
fn the_disks_on_another_drive_start_while_those_on_the_hung_one_are_being_opened() -> Result<()> {
    with_disks(|cluster, drive| {
        let (ash, controller) = (cluster.node("ash"), cluster.node("controller-0"));
        controller.kill();
        ash.kill();
        let slow = DeviceFault::Slow(Operation::Flush, Duration::from_millis(100));
        ash.set_import_volume_fault(Some(slow))?;
        restart_with(cluster, "ash", &[drive])?;
        wait_until("the slow drive's copies to begin opening", TIMEOUT, || {
            Ok(count_open_states(ash)? > ON_SOUND_DRIVE.len())
        })?;
        hang_drive(cluster)?;
        controller.start()?;
        (ON_SOUND_DRIVE.iter()).try_for_each(|disk| write_mark(cluster, disk, "ash", 2))?;

        ash.set_import_volume_fault(None)?;
        (ON_HUNG_DRIVE.iter()).try_for_each(|disk| write_mark(cluster, disk, "ash", 2))
    })
}

fn count_open_states(agent: &Node) -> Result<usize> {
    let process = agent.process_id().context("the agent is not running")?;
    let descriptors = fs::read_dir(format!("/proc/{process}/fd"))?.flatten();
    let files = descriptors.filter_map(|descriptor| fs::read_link(descriptor.path()).ok());
    Ok(files.filter(|file| file.ends_with("state")).count())
}

#[test]
fn a_stuck_nbd_thread_holds_up_no_guest_of_another_drive() -> Result<()> {
    with_disks(stop_a_thread)
}

#[test]
fn a_stuck_nbd_thread_holds_up_no_guest_whose_image_is_on_another_volume() -> Result<()> {
    with_imports(stop_a_thread)
}

/// A request can block its thread on a file system that has hung. Here the thread is stopped instead.
fn stop_a_thread(cluster: &Cluster, _: &Path) -> Result<()> {
    let ash = cluster.node("ash");
    let stuck = Connection::open(&ash.copy_uri(ON_HUNG_DRIVE[0]))?;
    stuck.read(0, 512)?;
    let thread = wait_for("the earlier connections to end", TIMEOUT, || {
        let mut threads = ash.threads()?;
        threads.retain(|thread| thread.name == "nbd");
        ensure!(threads.len() == 1, "{threads:?}");
        Ok(threads.remove(0))
    })?;
    // These are twice as many connections as there are threads for one drive.
    let open = |_| {
        let connection = Connection::open(&ash.follow_uri(ON_SOUND_DRIVE[0]))?;
        connection.read(0, 512).map(|_| connection)
    };
    let connections = (0..64).map(open).collect::<Result<Vec<_>>>()?;

    let _stopped = thread.stop()?;
    let read = |connection: &Connection| connection.read_within(0, 512, TIMEOUT).map(drop);
    connections.iter().try_for_each(read)
}

/// The controller restarts too, so that every disk needs the host's report.
#[test]
fn a_host_with_one_drive_starts_its_disks_while_imported_images_cannot_be_opened() -> Result<()> {
    with_imports(|cluster, _| {
        let (ash, controller) = (cluster.node("ash"), cluster.node("controller-0"));
        ash.kill();
        finish_without_ash(cluster)?;
        controller.kill();
        hang_drive(cluster)?;
        controller.start()?;
        ash.start()?;
        (ON_SOUND_DRIVE.iter()).try_for_each(|disk| write_mark(cluster, disk, "ash", 2))?;

        ash.set_import_volume_fault(None)?;
        (ON_HUNG_DRIVE.iter()).try_for_each(|disk| write_mark(cluster, disk, "ash", 2))
    })
}

#[test]
fn a_drive_that_leaves_a_guest_waiting_raises_alerts_until_it_answers() -> Result<()> {
    with_disks(|cluster, _| {
        let ash = cluster.node("ash");
        hang_drive_under_guest(cluster, vec![Request::Flush])?;
        let firing = || {
            let alerts = cluster.cli().alerts()?;
            let is_firing = |kind| alerts.iter().any(|alert| alert.kind == kind);
            anyhow::Ok(["drive_unavailable", "copy_error"].map(is_firing))
        };
        wait_until("both alerts", TIMEOUT, || Ok(firing()? == [true; 2]))?;

        ash.set_import_volume_fault(None)?;
        wait_until("the alerts to end", TIMEOUT, || Ok(firing()? == [false; 2]))
    })
}

#[test]
fn a_drive_that_hangs_while_a_disk_is_made_on_it_raises_an_alert() -> Result<()> {
    on_two_file_systems("ash", |cluster, drive| {
        let image = drive.with_file_name("new");
        fs::write(&image, vec![1; 1 << 20])?;
        hang_drive(cluster)?;
        let line = format!("disk import new --path {} --host ash", image.display());
        let mut importing = cluster.begin(&line)?;

        let alerted = wait_until("the alert", TIMEOUT, || {
            Ok((cluster.alert_kinds()?.iter()).any(|kind| kind == "drive_unavailable"))
        });

        cluster.node("ash").set_import_volume_fault(None)?;
        importing.wait()?;
        alerted
    })
}

#[test]
fn a_drive_that_hangs_under_a_move_and_an_idle_guest_raises_an_alert() -> Result<()> {
    on_two_file_systems("ash", |cluster, drive| {
        import(cluster, "db", "ash", &drive.with_file_name("db"), MIB)?;
        cluster.hold("db", "birch")?;
        hang_drive(cluster)?;

        let alerted = wait_until("the alert", TIMEOUT, || {
            Ok((cluster.alert_kinds()?.iter()).any(|kind| kind == "drive_unavailable"))
        });

        cluster.node("ash").set_import_volume_fault(None)?;
        alerted
    })
}
