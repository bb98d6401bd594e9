//! Emptying one drive, onto its host's other drives or onto other hosts.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use tidewater_acceptance::{Guest, Pattern};
use tidewater_rig::{Cluster, PowerLoss, StandbyState, TIMEOUT, wait_until};

use crate::drives::{add_drive, is_on, list_drives, on_two_file_systems, restart_with};
use crate::harness::{ClusterExt, with_cluster};
use crate::kept_copies::await_no_alerts;

/// Runs `make` while only `drive` of `ash` takes new copies.
fn on_drive<T>(cluster: &Cluster, drive: &Path, make: impl FnOnce() -> Result<T>) -> Result<T> {
    let drives = list_drives(cluster, "ash")?;
    let mut paths = drives.iter().filter_map(|it| it["path"].as_str());
    let other = paths
        .find(|it| Path::new(it) != drive)
        .context("no other drive")?;
    cluster.operate(&format!("host cordon ash --drive {other}"))?;
    let made = make()?;
    cluster.operate(&format!("host uncordon ash --drive {other}/"))?;
    Ok(made)
}

fn order(drive: &Path) -> String {
    format!("evacuate --host ash --drive {}", drive.display())
}

fn count_copies(drive: &Path) -> Result<usize> {
    Ok(fs::read_dir(drive.join("copies"))?.count())
}

#[test]
fn owners_and_a_standby_change_drives_under_their_guests_and_nothing_crosses_the_network()
-> Result<()> {
    with_cluster(|cluster| {
        let (ash, drive) = (cluster.node("ash"), cluster.sandbox().path("drive"));
        let id = add_drive(cluster, "ash", &drive)?;
        let guests = on_drive(cluster, &drive, || {
            let guests = [
                cluster.small_disk("plain", "ash")?,
                cluster.small_disk("db", "ash")?,
                cluster.small_disk("far", "cedar")?,
            ];
            cluster.operate("standby add db --to cedar --sync")?;
            cluster.operate("standby add far --to ash --sync")?;
            for disk in ["db", "far"] {
                (cluster.cli()).wait_for_standby(disk, StandbyState::Current)?;
            }
            Ok(guests)
        })?;
        assert_eq!(count_copies(&drive)?, 3);
        let uris = [
            ash.copy_uri("plain"),
            cluster.node("birch").follow_uri("db"),
            cluster.node("cedar").follow_uri("far"),
        ];
        let writers = guests
            .iter()
            .zip(&uris)
            .map(|(guest, uri)| guest.start(uri, Pattern::Random));
        let writers = writers.collect::<Result<Vec<_>>>()?;

        let plan = cluster.operate(&format!("{} --dry-run", order(&drive)))?;
        ensure!(plan["disks_left"] == 2 && plan["standbys_left"] == 1, plan);
        let ended = cluster.operate(&format!("{} --wait", order(&drive)))?;
        ensure!(
            ended["state"] == "completed" && ended["bytes_sent"] == 0,
            ended
        );
        assert_eq!(count_copies(&drive)?, 0);
        for mut writing in writers {
            writing.wait_for_more()?;
            writing.stop()?;
        }
        for ((disk, owner), guest) in [("plain", "ash"), ("db", "ash"), ("far", "cedar")]
            .into_iter()
            .zip(&guests)
        {
            ensure!(is_on(cluster, disk, "ash", &ash.data_dir())?);
            cluster.ensure_owner(disk, owner, guest)?;
        }
        for disk in ["db", "far"] {
            (cluster.cli()).wait_for_standby(disk, StandbyState::Current)?;
            cluster.cli().disk_verify(disk)?;
        }

        cluster.small_disk("new", "ash")?;
        assert_eq!(count_copies(&drive)?, 0);
        cluster.operate(&format!("host retire-drive ash {id}"))?;
        ash.kill();
        fs::remove_dir_all(&drive)?;
        add_drive(cluster, "ash", &drive)?;
        wait_until("the new drive to take copies", TIMEOUT, || {
            let new = list_drives(cluster, "ash")?.remove(1);
            Ok(new["id"] != id.as_str() && new["space"]["room_bytes"].as_u64() > Some(0))
        })?;
        await_no_alerts(cluster)
    })
}

#[test]
fn a_disk_that_fits_on_no_other_drive_leaves_the_host_with_the_rest_of_its_vm() -> Result<()> {
    on_two_file_systems("ash", |cluster, drive| {
        let data = cluster.node("ash").data_dir();
        let root = on_drive(cluster, &data, || cluster.small_disk("root", "ash"))?;
        let other = on_drive(cluster, &data, || cluster.small_disk("other", "ash"))?;
        let db = on_drive(cluster, &drive, || cluster.small_disk("db", "ash"))?;
        for disk in ["root", "db"] {
            cluster.operate(&format!("disk set {disk} --vm web"))?;
        }
        cluster.operate(&format!("host cordon ash --drive {}", data.display()))?;
        let refusal = cluster.refusal(&order(Path::new("/no/such/drive")))?;
        ensure!(refusal.contains("host drives ash"), refusal);
        for host in ["birch", "cedar"] {
            cluster.operate(&format!("host cordon {host}"))?;
        }
        cluster.refusal(&order(&drive))?;

        cluster.operate("host uncordon birch")?;
        cluster.operate(&format!("{} --wait", order(&drive)))?;
        cluster.ensure_owner("db", "birch", &db)?;
        cluster.ensure_owner("root", "birch", &root)?;
        cluster.ensure_owner("other", "ash", &other)
    })
}

#[test]
fn a_drives_disk_and_standby_go_to_the_host_that_is_named_although_another_drive_has_room()
-> Result<()> {
    with_cluster(|cluster| {
        let drive = cluster.sandbox().path("drive");
        add_drive(cluster, "ash", &drive)?;
        cluster.small_disk("far", "cedar")?;
        let guest = on_drive(cluster, &drive, || {
            cluster.operate("standby add far --to ash")?;
            (cluster.cli()).wait_for_standby("far", StandbyState::Current)?;
            cluster.small_disk("db", "ash")
        })?;
        cluster.operate(&format!("{} --to birch --wait", order(&drive)))?;
        assert_eq!(
            cluster.operate("disk show far")?["standby"]["host"],
            "birch"
        );
        cluster.ensure_owner("db", "birch", &guest)
    })
}

#[test]
fn a_disk_whose_relocation_fails_loses_nothing_and_leaves_the_host() -> Result<()> {
    on_two_file_systems("ash", |cluster, drive| {
        let ash = cluster.node("ash");
        let guest = on_drive(cluster, &drive, || cluster.small_disk("db", "ash"))?;
        let copy = cluster.image("db", "ash")?.with_file_name("");
        fs::write(
            ash.data_dir()
                .join("copies")
                .join(copy.file_name().context("no name")?),
            "in the way",
        )?;
        cluster.operate(&format!("{} --wait", order(&drive)))?;
        let owner = cluster.cli().disk("db")?.owner;
        ensure!(owner != "ash");
        cluster.ensure_owner("db", &owner, &guest)
    })
}

/// Orders `from` emptied, and returns once its one disk has reached `point`.
fn relocate_until(cluster: &Cluster, from: &Path, point: &str) -> Result<(Guest, String)> {
    let ash = cluster.node("ash");
    let guest = on_drive(cluster, from, || cluster.small_disk("db", "ash"))?;
    ash.stall_at(point, 4 * TIMEOUT)?;
    let evacuation = cluster.operate(&order(from))?;
    wait_until("ash to stall", TIMEOUT, || Ok(!ash.is_stall_pending(point)))?;
    let id = evacuation["id"].as_str().context("no id")?;
    Ok((guest, format!("evacuation show {id} --wait")))
}

fn loses_power_at(point: &str) -> Result<()> {
    on_two_file_systems("ash", |cluster, drive| {
        let ash = cluster.node("ash");
        let (guest, wait) = relocate_until(cluster, &drive, point)?;
        ash.cut_power(PowerLoss::Total)?;
        ash.restore_power()?;
        restart_with(cluster, "ash", &[&drive])?;
        cluster.operate(&wait)?;
        cluster.ensure_owner("db", "ash", &guest)?;
        assert_eq!(
            (count_copies(&drive)?, count_copies(&ash.data_dir())?),
            (0, 1)
        );
        await_no_alerts(cluster)
    })
}

#[test]
fn a_relocation_outlasts_a_power_cut_before_the_new_directory_is_a_copy() -> Result<()> {
    loses_power_at("relocation-before-identity")
}

#[test]
fn a_relocation_outlasts_a_power_cut_while_both_drives_have_the_copy() -> Result<()> {
    loses_power_at("relocation-before-commit")
}

#[test]
fn a_relocation_outlasts_a_power_cut_once_it_is_committed() -> Result<()> {
    loses_power_at("relocation-after-commit")
}

#[test]
fn a_relocation_outlasts_a_power_cut_once_the_old_directory_is_gone() -> Result<()> {
    loses_power_at("relocation-after-deletion")
}

#[test]
fn a_relocation_outlasts_a_power_cut_before_the_new_directory_is_opened() -> Result<()> {
    loses_power_at("relocation-before-unmarking")
}

#[test]
fn a_relocation_outlasts_a_power_cut_before_the_old_directory_is_deleted() -> Result<()> {
    loses_power_at("relocation-before-deletion")
}

#[test]
fn a_new_directory_is_not_served_while_the_old_drive_is_missing() -> Result<()> {
    with_cluster(|cluster| {
        let (ash, drive) = (cluster.node("ash"), cluster.sandbox().path("drive"));
        add_drive(cluster, "ash", &drive)?;
        let (guest, wait) = relocate_until(cluster, &drive, "relocation-before-commit")?;
        ash.kill();
        let aside = PathBuf::from(format!("{}.aside", drive.display()));
        fs::rename(&drive, &aside)?;
        fs::remove_dir_all(ash.data_dir().join("drive-index"))?;
        restart_with(cluster, "ash", &[&drive])?;
        crate::kept_copies::await_alert(cluster, "copy_error", "which is missing")?;
        assert_eq!(cluster.operate("disk show db")?["serving"], false);

        fs::rename(&aside, &drive)?;
        cluster.operate(&wait)?;
        cluster.ensure_owner("db", "ash", &guest)
    })
}
