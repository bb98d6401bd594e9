//! A drive that is not mounted, left out of the flags, emptied, old, swapped or another host's.
//!
//! Every scenario begins with the disk `other` under the `--data` of ash, and `db` on its second drive.
//! A directory that is renamed stands for a drive that is not mounted.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use tidewater_rig::{Cluster, StandbyState, TIMEOUT, wait_until};

use crate::drives::{add_drive, is_on, list_drives, restart_with};
use crate::harness::{ClusterExt, GIB, with_cluster};
use crate::kept_copies::{await_alert, await_no_alerts, read_mark, write_mark};
use crate::waits::{Wait, assert_serves_nothing, ensure_served};

const OTHER_MARK: u8 = 7;

/// The second drive of ash.
struct Drive<'a> {
    cluster: &'a Cluster,
    path: PathBuf,
    id: String,
}

fn with_drive(scenario: impl FnOnce(&Cluster, &Drive) -> Result<()>) -> Result<()> {
    with_cluster(|cluster| {
        cluster.cli().disk_create("other", GIB, "ash")?;
        write_mark(cluster, "other", "ash", OTHER_MARK)?;
        let path = cluster.sandbox().path("drive");
        let id = add_drive(cluster, "ash", &path)?;
        cluster.cli().disk_create("db", GIB, "ash")?;
        write_mark(cluster, "db", "ash", 1)?;
        ensure!(is_on(cluster, "db", "ash", &path)?);
        scenario(cluster, &Drive { cluster, path, id })
    })
}

/// Leaves an empty directory in place of `path`.
fn unmount(path: &Path) -> Result<()> {
    fs::rename(path, path.with_extension("away"))?;
    Ok(fs::create_dir(path)?)
}

/// Puts the directory back. This fails if anything has been written to the mount point.
fn mount(path: &Path) -> Result<()> {
    Ok(fs::rename(path.with_extension("away"), path)?)
}

fn duplicate(from: &Path, to: &Path) -> Result<()> {
    let mut copy = Command::new("cp");
    ensure!(copy.arg("-aT").args([from, to]).status()?.success());
    Ok(())
}

fn count_copies(drive: &Path) -> Result<usize> {
    Ok(fs::read_dir(drive.join("copies"))?.count())
}

impl Drive<'_> {
    fn restart_agent(&self) -> Result<()> {
        restart_with(self.cluster, "ash", &[&self.path])
    }

    fn restart_unmounted(&self) -> Result<()> {
        self.cluster.node("ash").kill();
        unmount(&self.path)?;
        self.restart_agent()?;
        self.await_missing()
    }

    fn retirement(&self) -> String {
        format!("host retire-drive ash {}", self.id)
    }

    fn await_missing(&self) -> Result<()> {
        await_alert(self.cluster, "drive_unavailable", &self.retirement())
    }

    /// Waits until `db` is said to be out of reach, and checks that it is not said to be gone.
    fn ensure_db_is_awaited(&self) -> Result<()> {
        await_alert(self.cluster, "copy_error", &format!("drive {}", self.id))?;
        let alerts = self.cluster.cli().alerts()?;
        let mut gone = alerts.iter().filter(|alert| alert.kind == "copy_missing");
        ensure!(
            gone.all(|it| it.disk.as_deref() != Some("db")),
            "{alerts:?}"
        );
        assert_serves_nothing(self.cluster, "ash");
        Ok(())
    }

    fn ensure_other_is_served(&self) -> Result<()> {
        assert_eq!(read_mark(self.cluster, "other", "ash")?, OTHER_MARK);
        Ok(())
    }

    /// Moves `db` to birch, and gives it a standby that takes over its old image on this drive.
    fn make_standby(&self) -> Result<()> {
        self.cluster.move_to("db", "birch")?;
        self.cluster.operate("standby add db --to ash")?;
        (self.cluster.cli()).wait_for_standby("db", StandbyState::Current)?;
        tidewater_rig::wait_until("ash to report the standby's drive", TIMEOUT, || {
            is_on(self.cluster, "db", "ash", &self.path)
        })
    }
}

#[test]
fn an_unmounted_drive_is_awaited_through_a_cold_start_and_serves_once_it_is_mounted() -> Result<()>
{
    with_drive(|cluster, drive| {
        drive.restart_unmounted()?;
        drive.ensure_db_is_awaited()?;
        drive.ensure_other_is_served()?;
        cluster.node("controller-0").restart()?;
        drive.restart_agent()?;
        drive.ensure_other_is_served()?;
        drive.ensure_db_is_awaited()?;
        cluster.cli().disk_create("new", GIB, "ash")?;

        mount(&drive.path)?;
        ensure_served(cluster, "ash", 1)?;
        await_no_alerts(cluster)
    })
}

#[test]
fn a_drive_that_is_left_out_of_the_flags_is_awaited_even_if_the_data_was_emptied() -> Result<()> {
    with_drive(|cluster, drive| {
        restart_with(cluster, "ash", &[])?;
        drive.await_missing()?;
        drive.ensure_db_is_awaited()?;
        drive.ensure_other_is_served()?;

        cluster.node("ash").wipe()?;
        cluster.node("ash").start()?;
        await_alert(
            cluster,
            "copy_error",
            "copy of other on ash cannot be opened: it may be",
        )?;
        drive.ensure_db_is_awaited()?;
        cluster.refusal("disk create new --size 1G --host ash")?;

        drive.restart_agent()?;
        ensure_served(cluster, "ash", 1)?;
        let drives = list_drives(cluster, "ash")?;
        let lost = drives.iter().find(|drive| drive["is_missing"] == true);
        let lost = lost.and_then(|lost| lost["id"].as_str());
        cluster.operate(&format!("host retire-drive ash {}", lost.context("none")?))?;
        await_alert(cluster, "copy_missing", "other")?;
        cluster.operate("disk delete other")?;
        await_no_alerts(cluster)
    })
}

#[test]
fn an_unmounted_data_directory_takes_no_copy_and_loses_none() -> Result<()> {
    with_drive(|cluster, drive| {
        let data = cluster.node("ash").data_dir();
        cluster.node("ash").kill();
        unmount(&data)?;
        drive.restart_agent()?;
        await_alert(cluster, "copy_error", "copy of other")?;
        ensure_served(cluster, "ash", 1)?;
        for disk in ["new-1", "new-2", "new-3"] {
            cluster.cli().disk_create(disk, GIB, "ash")?;
        }
        assert_eq!(count_copies(&data)?, 0);

        cluster.node("ash").kill();
        fs::remove_dir_all(&data)?;
        mount(&data)?;
        drive.restart_agent()?;
        drive.ensure_other_is_served()?;
        await_no_alerts(cluster)
    })
}

#[test]
fn an_emptied_drive_is_retired_and_replaced_and_is_never_used_if_it_turns_up() -> Result<()> {
    with_drive(|cluster, drive| {
        drive.restart_unmounted()?;
        cluster.operate(&drive.retirement())?;
        await_alert(cluster, "copy_missing", "db")?;
        await_alert(cluster, "drive_unavailable", "it is empty")?;
        ensure!(fs::read_dir(&drive.path)?.next().is_none());
        assert_ne!(add_drive(cluster, "ash", &drive.path)?, drive.id);

        let retired = drive.path.with_extension("away");
        restart_with(cluster, "ash", &[&drive.path, &retired])?;
        await_alert(cluster, "drive_unavailable", "has been retired")?;
        drive.ensure_other_is_served()?;
        assert_serves_nothing(cluster, "ash");
        cluster.operate("disk delete db")?;
        assert_eq!(count_copies(&retired)?, 1);
        Ok(())
    })
}

#[test]
fn a_drive_that_comes_back_old_is_not_served_and_the_other_is() -> Result<()> {
    with_drive(|cluster, drive| {
        cluster.operate("standby add db --to cedar")?;
        (cluster.cli()).wait_for_standby("db", StandbyState::Current)?;
        let old = drive.path.with_extension("old");
        cluster.node("ash").kill();
        duplicate(&drive.path, &old)?;
        drive.restart_agent()?;
        write_mark(cluster, "db", "ash", 2)?;
        wait_until("the standby to have the write", TIMEOUT, || {
            Ok(read_mark(cluster, "db", "cedar")? == 2)
        })?;

        restart_with(cluster, "ash", &[&old, &drive.path])?;
        await_alert(cluster, "drive_unavailable", "the same label")?;
        drive.ensure_db_is_awaited()?;
        restart_with(cluster, "ash", &[&old])?;
        let wait = Wait::for_choice(&["cedar", "ash"]).await_shown(cluster)?;
        drive.ensure_other_is_served()?;
        wait.run_command(cluster.cli())?;
        ensure_served(cluster, "cedar", 2)
    })
}

#[test]
fn drives_that_have_swapped_places_are_known_by_their_labels() -> Result<()> {
    with_drive(|cluster, drive| {
        let data = cluster.node("ash").data_dir();
        cluster.node("ash").kill();
        unmount(&drive.path)?;
        fs::rename(&data, &drive.path)?;
        fs::rename(drive.path.with_extension("away"), &data)?;
        drive.restart_agent()?;
        ensure_served(cluster, "ash", 1)?;
        drive.ensure_other_is_served()?;
        ensure!(is_on(cluster, "db", "ash", &data)?);
        await_no_alerts(cluster)
    })
}

#[test]
fn another_hosts_drive_is_left_alone() -> Result<()> {
    with_drive(|cluster, drive| {
        restart_with(cluster, "ash", &[])?;
        restart_with(cluster, "birch", &[&drive.path])?;
        await_alert(cluster, "drive_unavailable", "it belongs to host ash")?;
        drive.ensure_db_is_awaited()?;
        assert_serves_nothing(cluster, "birch");

        let birch = cluster.node("birch");
        birch.kill();
        unmount(&birch.data_dir())?;
        fs::rename(&drive.path, birch.data_dir())?;
        birch.start()?;
        wait_until("birch to give up", TIMEOUT, || Ok(!birch.is_running()))?;
        ensure!(
            birch
                .log()?
                .contains("belongs to host ash; use that --name")
        );
        birch.kill();

        fs::rename(birch.data_dir(), &drive.path)?;
        drive.restart_agent()?;
        ensure_served(cluster, "ash", 1)
    })
}

#[test]
fn an_owner_in_doubt_waits_for_a_standby_whose_drive_is_missing() -> Result<()> {
    with_drive(|cluster, drive| {
        drive.make_standby()?;
        drive.restart_unmounted()?;
        let birch = cluster.node("birch");
        birch.stop()?;
        birch.roll_back(&birch.save_state()?)?;
        birch.start()?;
        await_alert(cluster, "disk_waiting", "the copy on ash cannot be opened")?;
        assert_serves_nothing(cluster, "birch");
        assert_eq!(count_copies(&cluster.node("ash").data_dir())?, 1);

        cluster.operate(&drive.retirement())?;
        ensure_served(cluster, "birch", 1)?;
        (cluster.cli()).wait_for_standby("db", StandbyState::Current)?;
        assert_eq!(read_mark(cluster, "db", "ash")?, 1);
        Ok(())
    })
}

#[test]
fn a_standby_on_a_missing_drive_is_not_said_to_have_lost_its_point() -> Result<()> {
    with_drive(|cluster, drive| {
        drive.make_standby()?;
        drive.restart_unmounted()?;
        await_alert(cluster, "copy_error", "db")?;
        await_alert(cluster, "standby_lag", "db")?;
        let firing = cluster.alert_kinds()?;
        ensure!(!firing.contains(&"standby_reseeding".into()), "{firing:?}");
        Ok(())
    })
}

#[test]
fn a_standby_on_a_missing_drive_is_not_made_anew_even_if_the_index_is_lost() -> Result<()> {
    with_drive(|cluster, drive| {
        drive.make_standby()?;
        let data = cluster.node("ash").data_dir();
        cluster.node("ash").kill();
        fs::remove_dir_all(data.join("drive-index"))?;
        drive.restart_unmounted()?;
        await_alert(cluster, "copy_error", "it may be on the drive")?;
        assert_eq!(count_copies(&data)?, 1);
        write_mark(cluster, "db", "birch", 2)?;

        mount(&drive.path)?;
        wait_until("the standby to catch up", TIMEOUT, || {
            Ok(read_mark(cluster, "db", "ash")? == 2)
        })?;
        // Birch and ash are in one rack.
        wait_until("the other alerts to end", TIMEOUT, || {
            Ok(cluster.alert_kinds()? == ["standby_shares_rack"])
        })
    })
}

#[test]
fn a_registry_that_forgot_a_move_waits_for_the_missing_drive_that_has_the_disk() -> Result<()> {
    with_drive(|cluster, drive| {
        cluster.move_to("db", "birch")?;
        let machine = [cluster.node("birch"), cluster.node("controller-0")];
        machine.iter().for_each(|node| node.kill());
        let saved_states = [machine[0].save_state()?, machine[1].save_state()?];
        machine.iter().try_for_each(|node| node.start())?;
        ensure_served(cluster, "birch", 1)?;
        cluster.move_to("db", "ash")?;
        ensure!(is_on(cluster, "db", "ash", &drive.path)?);
        write_mark(cluster, "db", "ash", 2)?;

        cluster.node("ash").kill();
        unmount(&drive.path)?;
        for (node, saved_state) in machine.iter().zip(&saved_states) {
            node.roll_back(saved_state)?;
            node.start()?;
        }
        drive.restart_agent()?;
        await_alert(cluster, "disk_waiting", "the copy on ash cannot be opened")?;
        assert_serves_nothing(cluster, "birch");
        mount(&drive.path)?;
        ensure_served(cluster, "ash", 2)
    })
}

#[test]
fn a_disk_that_is_deleted_while_its_drive_is_missing_is_kept() -> Result<()> {
    with_drive(|cluster, drive| {
        drive.restart_unmounted()?;
        cluster.operate("disk delete db")?;
        await_alert(cluster, "copy_kept", "--from ash")?;
        mount(&drive.path)?;
        crate::waits::ensure_kept(cluster, "ash", 1)
    })
}

#[test]
fn a_copy_that_is_on_two_drives_is_neither_served_nor_deleted() -> Result<()> {
    with_drive(|cluster, drive| {
        let copy = cluster.image("db", "ash")?.with_file_name("");
        let name = copy.file_name().context("no name")?;
        let twin = cluster.node("ash").data_dir().join("copies").join(name);
        cluster.node("ash").kill();
        duplicate(&copy, &twin)?;
        drive.restart_agent()?;
        await_alert(cluster, "copy_error", "has a directory on both")?;
        assert_serves_nothing(cluster, "ash");

        cluster.node("ash").kill();
        fs::remove_dir_all(twin)?;
        drive.restart_agent()?;
        ensure_served(cluster, "ash", 1)
    })
}
