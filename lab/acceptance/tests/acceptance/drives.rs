//! A host with several drives: where its copies go, and how they leave.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde_json::Value;
use tidewater_acceptance::{Layout, Pattern};
use tidewater_rig::{
    Cluster, DeviceFault, FileSystem, MoveState, Operation, StandbyState, TIMEOUT, have_root,
    wait_for, wait_until,
};

use crate::harness::{ClusterExt, GIB, MIB, run_scenario, three_hosts, with_cluster};
use crate::kept_copies::{await_alert, await_no_alerts};

/// Kills the agent of `host`, and starts it with these drives beside its `--data`.
pub(crate) fn restart_with(cluster: &Cluster, host: &str, drives: &[&Path]) -> Result<()> {
    cluster.node(host).kill();
    cluster.node(host).start_with(|command| {
        for drive in drives {
            command.arg("--drive").arg(drive);
        }
    })
}

pub(crate) fn list_drives(cluster: &Cluster, host: &str) -> Result<Vec<Value>> {
    Ok(cluster.cli().json(&["host", "drives", host])?)
}

/// Gives `host` a new drive at `path`, as its only one beside `--data`. Returns the drive's id.
pub(crate) fn add_drive(cluster: &Cluster, host: &str, path: &Path) -> Result<String> {
    fs::create_dir_all(path)?;
    restart_with(cluster, host, &[path])?;
    wait_for("the drive to be in use", TIMEOUT, || {
        let drives = list_drives(cluster, host)?;
        let is_sound = |drive: &Value| drive["id"].is_string() && drive["problem"].is_null();
        ensure!(
            drives.len() == 2 && drives.iter().all(is_sound),
            "{drives:?}"
        );
        Ok(drives[1]["id"].as_str().context("no id")?.to_owned())
    })
}

pub(crate) fn is_on(cluster: &Cluster, disk: &str, host: &str, drive: &Path) -> Result<bool> {
    Ok(cluster.image(disk, host)?.starts_with(drive))
}

/// Runs `scenario` on hosts that have two file systems of 128 MiB each. It gets a path on the second.
pub(crate) fn on_two_file_systems(
    host: &str,
    scenario: impl FnOnce(&Cluster, PathBuf) -> Result<()>,
) -> Result<()> {
    if !have_root() {
        return Ok(());
    }
    let builder = three_hosts()?.file_systems(FileSystem::Ext4, 128 * MIB);
    let builder = builder.import_volumes().faulty_devices();
    run_scenario(builder.args(host, &["--uplink", "40MB"]), |cluster| {
        let drive = cluster.node(host).import_dir().with_file_name("drive");
        add_drive(cluster, host, &drive)?;
        scenario(cluster, drive)
    })
}

/// Imports an image that is full of data, from a new file at `path`. It goes to the drive on that file system.
pub(crate) fn import(
    cluster: &Cluster,
    disk: &str,
    host: &str,
    path: &Path,
    bytes: u64,
) -> Result<()> {
    let mut data = vec![0; usize::try_from(bytes)?];
    fastrand::fill(&mut data);
    fs::write(path, data)?;
    fs::File::open(path)?.sync_all()?;
    let line = crate::imports::import(disk, path, host);
    cluster.operate(&format!("{line} --move")).map(drop)
}

#[test]
fn a_lone_data_directory_gets_no_label_and_shows_no_drives() -> Result<()> {
    with_cluster(|cluster| {
        cluster.small_disk("db", "ash")?;
        let data = cluster.node("ash").data_dir();
        ensure!(!data.join("drive").exists() && !data.join("drive-index").exists());
        ensure!(list_drives(cluster, "ash")?.is_empty());
        Ok(())
    })
}

#[test]
fn disks_spread_over_the_drives_leave_under_their_guests_and_return_to_their_old_images()
-> Result<()> {
    with_cluster(|cluster| {
        let drive = cluster.sandbox().path("drive");
        add_drive(cluster, "ash", &drive)?;
        let mut machines = Vec::new();
        for disk in ["a", "b", "c", "d"] {
            let guest = cluster.small_disk(disk, "ash")?;
            let writing = guest.start(&cluster.node("ash").follow_uri(disk), Pattern::Random)?;
            machines.push((disk, is_on(cluster, disk, "ash", &drive)?, guest, writing));
        }
        assert_eq!(machines.iter().filter(|machine| machine.1).count(), 2);

        cluster.cli().evacuate(&["--host", "ash", "--wait"])?;
        for (disk, was_on_drive, guest, writing) in machines {
            writing.stop()?;
            cluster.move_to(disk, "ash")?;
            cluster.ensure_owner(disk, "ash", &guest)?;
            wait_until("the copy to be on its old drive", TIMEOUT, || {
                let image = cluster.image(disk, "ash")?;
                Ok(image.exists() && image.starts_with(&drive) == was_on_drive)
            })?;
        }
        await_no_alerts(cluster)
    })
}

#[test]
fn a_disk_needs_room_on_one_drive_and_goes_to_the_drive_that_has_it() -> Result<()> {
    on_two_file_systems("birch", |cluster, drive| {
        let birch = cluster.node("birch");
        let fillers = [birch.data_dir().join("filler"), drive.join("filler")];
        for filler in &fillers {
            fs::write(filler, vec![1; 58 << 20])?;
            fs::File::open(filler)?.sync_all()?;
        }
        let guest = cluster.disk_with("db", "ash", Layout::scattered(GIB, 64 * MIB))?;
        let free_bytes = || cluster.operate("host list").ok()?[1]["free_bytes"].as_u64();
        wait_until("birch to report its space", TIMEOUT, || {
            Ok(free_bytes().is_some_and(|bytes| (80 * MIB..120 * MIB).contains(&bytes)))
        })?;
        let refusal = cluster.refusal("move start db --to birch")?;
        ensure!(refusal.contains("none of its drives"), refusal);
        cluster.operate("host cordon cedar")?;
        cluster.refusal("evacuate --host ash")?;

        fs::remove_file(&fillers[1])?;
        birch.fill_file_system()?;
        let full = format!("the drive {} of birch", birch.data_dir().display());
        await_alert(cluster, "host_full", &full)?;
        cluster.cli().evacuate(&["--host", "ash", "--wait"])?;
        ensure!(is_on(cluster, "db", "birch", &drive)?);
        cluster.ensure_owner("db", "birch", &guest)
    })
}

#[test]
fn an_evacuation_empties_a_second_drive_while_the_first_is_slow() -> Result<()> {
    on_two_file_systems("ash", |cluster, drive| {
        let ash = cluster.node("ash");
        // Idle disks leave in the order in which they were made.
        for (disk, mib) in [("a", 40), ("b", 4), ("c", 4), ("d", 4), ("e", 4)] {
            import(cluster, disk, "ash", &ash.data_dir().join(disk), mib * MIB)?;
        }
        import(cluster, "last", "ash", &drive.join("last"), 8 * MIB)?;
        assert_eq!(list_drives(cluster, "ash")?[1]["copies"], 1);

        let delay = Duration::from_millis(300);
        ash.break_device(DeviceFault::Slow(Operation::Read, delay))?;
        let evacuation = cluster.cli().evacuate(&["--host", "ash"])?;
        let id = |disk| {
            let job = evacuation.moves.iter().find(|job| job.disk == disk);
            Ok::<_, anyhow::Error>(&job.context("it has no move")?.id)
        };
        (cluster.cli()).wait_for_move(id("last")?, MoveState::Completed)?;
        assert_eq!(cluster.cli().move_show(id("e")?)?.bytes_sent, 0);
        ash.repair_device()?;
        cluster.operate(&format!("evacuation show {} --wait", evacuation.id))?;
        Ok(())
    })
}

#[test]
fn a_drive_that_fails_is_retired_while_the_other_goes_on_serving() -> Result<()> {
    on_two_file_systems("ash", |cluster, drive| {
        let guest = cluster.small_disk("first", "ash")?;
        let other = cluster.small_disk("second", "ash")?;
        let ((doomed, doomed_guest), (spared, guest)) = if is_on(cluster, "first", "ash", &drive)? {
            (("first", guest), ("second", other))
        } else {
            (("second", other), ("first", guest))
        };
        cluster.operate(&format!("standby add {doomed} --to cedar --sync"))?;
        (cluster.cli()).wait_for_standby(doomed, StandbyState::Current)?;
        let id = list_drives(cluster, "ash")?[1]["id"].clone();
        let retire = format!("host retire-drive ash {}", id.as_str().context("no id")?);
        let refusal = cluster.refusal(&retire)?;
        ensure!(refusal.contains(doomed), refusal);

        let ash = cluster.node("ash");
        let mut writing = guest.start(&ash.follow_uri(spared), Pattern::FlushHeavy)?;
        ash.fail_import_volume()?;
        await_alert(cluster, "drive_unavailable", &retire)?;
        cluster.small_disk("new", "ash")?;
        ensure!(is_on(cluster, "new", "ash", &ash.data_dir())?);
        cluster.operate(&retire)?;
        wait_until("the disk to be rebuilt", TIMEOUT, || {
            is_on(cluster, doomed, "ash", &ash.data_dir())
        })?;
        cluster.ensure_owner(doomed, "ash", &doomed_guest)?;
        writing.wait_for_more()?;
        writing.stop()?;
        cluster.ensure_owner(spared, "ash", &guest)
    })
}
