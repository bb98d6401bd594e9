//! What fits on a host, when stale copies give way, and thick disks.

use std::fs;
use std::os::unix::fs::{FileExt, MetadataExt};

use anyhow::{Context, Result, ensure};
use serde_json::Value;
use tidewater_acceptance::Connection;
use tidewater_device::Request;
use tidewater_rig::{
    Cluster, FileSystem, Role, StandbyState, TIMEOUT, have_root, wait_for, wait_until,
};

use crate::harness::{ClusterExt, MIB, run_scenario, three_hosts};

/// Runs `scenario` on hosts that have about 220 MiB each if they use ext4, and 256 MiB if XFS.
fn on_drives(
    kind: FileSystem,
    options: &[&str],
    scenario: impl FnOnce(&Cluster) -> Result<()>,
) -> Result<()> {
    if !have_root() {
        return Ok(());
    }
    let mib = if kind == FileSystem::Xfs { 320 } else { 256 };
    let hosts = three_hosts()?.file_systems(kind, mib * MIB);
    run_scenario(hosts.args(Role::Controller, options), scenario)
}

fn connect(cluster: &Cluster, disk: &str, host: &str) -> Result<Connection> {
    let uri = cluster.node(host).follow_uri(disk);
    wait_for("the disk to serve", TIMEOUT, || Connection::open(&uri))
}

fn fill(guest: &Connection, mibs: std::ops::Range<u64>) -> Result<()> {
    for mib in mibs {
        guest.write(mib * MIB, &vec![7; 1 << 20])?;
    }
    guest.execute(Request::Flush).map(drop)
}

/// Makes a thin disk of 200 MiB with `mib` of data, and waits until the controller knows of that.
fn disk(cluster: &Cluster, name: &str, host: &str, mib: u64) -> Result<()> {
    cluster.cli().disk_create(name, 200 * MIB, host)?;
    fill(&connect(cluster, name, host)?, 0..mib)?;
    wait_until("the disk's size to be reported", TIMEOUT, || {
        Ok(
            cluster.operate(&format!("disk show {name}"))?["allocated_bytes"].as_u64()
                >= Some(mib * MIB),
        )
    })
}

fn space(cluster: &Cluster, host: &str, field: &str) -> Result<u64> {
    let hosts: Vec<Value> = cluster.cli().json(&["host", "list"])?;
    let host = hosts.iter().find(|it| it["name"] == host);
    host.and_then(|it| it["space"][field].as_u64())
        .context("no such figure")
}

fn await_reclaimable(cluster: &Cluster, host: &str, mib: u64) -> Result<()> {
    wait_until("the stale copies to be counted", TIMEOUT, || {
        Ok(space(cluster, host, "reclaimable_bytes")? / MIB == mib)
    })
}

/// Leaves a stale copy of a new disk on `ash`, and returns the path of its image.
fn stale_copy(cluster: &Cluster, name: &str, mib: u64, to: &str) -> Result<std::path::PathBuf> {
    disk(cluster, name, "ash", mib)?;
    let image = cluster.image(name, "ash")?;
    cluster.move_to(name, to)?;
    Ok(image)
}

fn ensure_no_space(result: Result<()>) -> Result<()> {
    let error = format!("{:#}", result.err().context("the writes have found room")?);
    ensure!(error.contains("space"), error);
    Ok(())
}

/// Damages the standby of `db` on `cedar`, and has a verification find that.
fn find_difference(cluster: &Cluster) -> Result<()> {
    (cluster.cli()).wait_for_standby("db", StandbyState::Current)?;
    let standby = fs::File::options()
        .read(true)
        .write(true)
        .open(cluster.image("db", "cedar")?)?;
    let mut block = [0; 4096];
    standby.read_exact_at(&mut block, 30 * MIB)?;
    standby.write_all_at(&crate::verifying::with_hidden_flip(&block), 30 * MIB)?;
    standby.sync_all()?;
    cluster.refusal("disk verify db").map(drop)
}

#[test]
fn only_the_least_useful_stale_copy_gives_way_to_a_move_and_the_other_to_a_guest() -> Result<()> {
    on_drives(FileSystem::Ext4, &[], |cluster| {
        // A return may want what an evacuation has left, although that is the older copy.
        disk(cluster, "evacuated", "ash", 60)?;
        let evacuated = cluster.image("evacuated", "ash")?;
        let _idle = Connection::open(&cluster.node("ash").copy_uri("evacuated"))?;
        cluster.cli().evacuate(&["--host", "ash", "--wait"])?;
        cluster.operate("host uncordon ash")?;
        let moved = stale_copy(cluster, "moved", 60, "birch")?;
        disk(cluster, "new", "cedar", 100)?;
        await_reclaimable(cluster, "ash", 120)?;

        cluster.move_to("new", "ash")?;
        ensure!(!moved.exists() && evacuated.exists());
        fill(&connect(cluster, "new", "ash")?, 100..190)?;
        ensure!(!evacuated.exists());
        Ok(())
    })
}

#[test]
fn a_stale_copy_stays_while_its_owner_is_down_or_differs_or_no_controller_answers() -> Result<()> {
    on_drives(FileSystem::Ext4, &[], |cluster| {
        let image = stale_copy(cluster, "db", 60, "birch")?;
        disk(cluster, "tenant", "ash", 100)?;
        let guest = connect(cluster, "tenant", "ash")?;
        let is_refused = || {
            ensure_no_space(fill(&guest, 100..180))?;
            ensure!(image.exists(), "the stale copy has gone");
            Ok(())
        };
        cluster.operate("standby add db --to cedar")?;
        (cluster.cli()).wait_for_standby("db", StandbyState::Current)?;
        // The owner still counts as up when the drive fills.
        cluster.node("birch").kill();
        is_refused()?;

        let (offset, length, fua) = (100 * MIB, 80 * MIB, true);
        guest.execute(Request::Zero {
            offset,
            length,
            fua,
        })?;
        // The agent forgets that it has wanted space.
        cluster.node("ash").kill();
        cluster.node("ash").start()?;
        let guest = connect(cluster, "tenant", "ash")?;
        guest.read(0, 512)?;
        cluster.node("birch").start()?;
        await_reclaimable(cluster, "ash", 60)?;
        find_difference(cluster)?;
        await_reclaimable(cluster, "ash", 0)?;
        ensure_no_space(fill(&guest, 100..180))?;

        cluster.node("controller-0").kill();
        ensure_no_space(fill(&guest, 100..180))?;
        ensure!(image.exists(), "the stale copy has gone");
        Ok(())
    })
}

#[test]
fn a_stale_copy_stays_until_a_kept_copy_that_differs_has_been_discarded() -> Result<()> {
    on_drives(FileSystem::Ext4, &[], |cluster| {
        let image = stale_copy(cluster, "db", 60, "birch")?;
        disk(cluster, "tenant", "ash", 100)?;
        cluster.operate("standby add db --to cedar")?;
        find_difference(cluster)?;
        cluster.operate("standby remove db")?;
        ensure_no_space(fill(&connect(cluster, "tenant", "ash")?, 100..180))?;
        ensure!(image.exists(), "the stale copy has gone");
        cluster.operate("disk discard-copy db --host cedar")?;
        // Having just waited in vain, writes fail at once until the copy has gone.
        wait_for("the stale copy to give way", TIMEOUT, || {
            fill(&connect(cluster, "tenant", "ash")?, 100..180)
        })?;
        ensure!(!image.exists(), "the room has come from elsewhere");
        Ok(())
    })
}

#[test]
fn a_stale_copy_does_not_give_way_to_a_new_disk_just_after_its_owner_has_died() -> Result<()> {
    on_drives(FileSystem::Ext4, &[], |cluster| {
        let image = stale_copy(cluster, "db", 60, "birch")?;
        await_reclaimable(cluster, "ash", 60)?;
        cluster.node("birch").kill();
        cluster.refusal("disk create new --size 180M --thick --host ash")?;
        ensure!(image.exists(), "the stale copy has gone");

        cluster.node("birch").start()?;
        wait_until("the room to be counted", TIMEOUT, || {
            Ok(space(cluster, "ash", "room_bytes")? > 190 * MIB)
        })?;
        cluster.operate("disk create next --size 180M --thick --host ash")?;
        ensure!(!image.exists());
        Ok(())
    })
}

#[test]
fn a_disk_that_takes_all_the_room_arrives_and_a_larger_one_is_refused() -> Result<()> {
    on_drives(FileSystem::Ext4, &["--fill-max", "100"], |cluster| {
        cluster.operate("disk create ballast --size 190M --thick --host birch")?;
        let mib = (space(cluster, "birch", "room_bytes")? - MIB / 2) / MIB;
        disk(cluster, "large", "ash", mib + 2)?;
        let refusal = cluster.refusal("move start large --to birch")?;
        ensure!(refusal.contains("no room"), refusal);
        disk(cluster, "fitting", "ash", mib)?;
        cluster.move_to("fitting", "birch").map(drop)
    })
}

#[test]
fn the_limits_on_filling_and_overcommitting_are_kept() -> Result<()> {
    let options = ["--fill-max", "50%", "--overcommit-max", "2x"];
    on_drives(FileSystem::Ext4, &options, |cluster| {
        let refusal = cluster.refusal("disk create big --size 150M --thick --host ash")?;
        ensure!(refusal.contains("--fill-max 50"), refusal);
        cluster.operate("disk create first --size 400M --host ash")?;
        cluster.operate("disk create second --size 400M --host birch")?;
        for line in [
            "disk create third --size 400M --host ash",
            "disk resize first --size 1G",
        ] {
            let refusal = cluster.refusal(line)?;
            ensure!(refusal.contains("--overcommit-max"), refusal);
        }
        // A host must still be able to be emptied.
        cluster.move_to("second", "ash")?;
        wait_until("the alert", TIMEOUT, || {
            Ok(cluster
                .operate("alerts")?
                .to_string()
                .contains("host_overcommitted"))
        })
    })
}

fn await_thick(cluster: &Cluster, host: &str, mib: u64) -> Result<()> {
    wait_until("the copy to have its space", TIMEOUT, || {
        Ok(fs::metadata(cluster.image("db", host)?)?.blocks() * 512 >= mib * MIB)
    })
}

fn a_thick_disk_stays_thick(cluster: &Cluster) -> Result<()> {
    cluster.operate("disk create db --size 16M --thick --host ash")?;
    fill(&connect(cluster, "db", "ash")?, 0..8)?;
    cluster.move_to("db", "birch")?;
    await_thick(cluster, "birch", 16)?;
    cluster.operate("standby add db --to cedar --sync")?;
    let await_standby = || (cluster.cli()).wait_for_standby("db", StandbyState::Current);
    await_standby()?;
    let refusal = cluster.refusal("disk resize db --size 1G")?;
    ensure!(refusal.contains("no room"), refusal);
    cluster.operate("disk resize db --size 24M")?;
    let (offset, length, fua) = (MIB, 4 * MIB, true);
    connect(cluster, "db", "birch")?.execute(Request::Zero {
        offset,
        length,
        fua,
    })?;
    await_standby()?;
    cluster.operate("standby promote db")?;
    await_standby()?;
    await_thick(cluster, "birch", 24)?;
    await_thick(cluster, "cedar", 24)?;

    let guest = connect(cluster, "db", "cedar")?;
    ensure!(guest.read(MIB - 512, 1024)? == [[7; 512], [0; 512]].concat());
    cluster.node("cedar").fill_file_system()?;
    fill(&guest, 0..24)
}

#[test]
fn a_thick_disk_on_ext4_stays_thick_and_its_guest_outlasts_a_full_drive() -> Result<()> {
    on_drives(FileSystem::Ext4, &[], a_thick_disk_stays_thick)
}

#[test]
fn a_thick_disk_on_xfs_stays_thick_and_its_guest_outlasts_a_full_drive() -> Result<()> {
    on_drives(FileSystem::Xfs, &[], a_thick_disk_stays_thick)
}

#[test]
fn a_clone_that_is_made_thick_shares_no_block_and_frees_space_once_it_is_thin_again() -> Result<()>
{
    on_drives(FileSystem::Xfs, &[], |cluster| {
        cluster.cli().disk_create("template", 32 * MIB, "ash")?;
        fill(&connect(cluster, "template", "ash")?, 0..16)?;
        cluster.operate("disk create db --from template --host ash")?;
        assert_eq!(
            cluster.operate("disk provision db --thick")?["provisioning"],
            "thick"
        );
        let guest = connect(cluster, "db", "ash")?;
        cluster.node("ash").fill_file_system()?;
        fill(&guest, 0..32)?;

        let trim = || {
            let (offset, length, fua) = (0, 32 * MIB, true);
            guest.execute(Request::Zero {
                offset,
                length,
                fua,
            })
        };
        // This leaves blocks that read as a hole.
        trim()?;
        cluster.operate("disk provision db --thin")?;
        wait_until("a trim to free space", TIMEOUT, || {
            trim()?;
            Ok(fs::metadata(cluster.image("db", "ash")?)?.blocks() * 512 < MIB)
        })
    })
}

#[test]
fn an_import_and_a_recovery_leave_the_room_that_a_move_was_given() -> Result<()> {
    on_drives(FileSystem::Ext4, &["--fill-max", "50"], |cluster| {
        disk(cluster, "a", "ash", 60)?;
        disk(cluster, "c", "cedar", 30)?;
        cluster.operate("standby add c --to birch")?;
        wait_until("the standby", TIMEOUT, || {
            Ok(cluster.operate("disk show c")?["standby"]["state"] == "current")
        })?;
        cluster.operate("move start a --to birch --limit 100KB")?;
        let refusal = cluster.refusal("disk recover c --as b")?;
        ensure!(refusal.contains("too little free space"), refusal);
        let file = cluster.node("birch").import_dir().join("file");
        fs::write(&file, vec![7; 60 << 20])?;
        let import = format!("disk import b --host birch --path {}", file.display());
        let refusal = cluster.refusal(&import)?;
        ensure!(refusal.contains("too little free space"), refusal);
        fs::write(&file, vec![7; 4 << 20])?;
        wait_for("the smaller import", TIMEOUT, || cluster.operate(&import)).map(drop)
    })
}

#[test]
fn a_stale_copy_gives_way_to_a_recovery_and_to_a_backup() -> Result<()> {
    on_drives(FileSystem::Ext4, &[], |cluster| {
        stale_copy(cluster, "a", 50, "birch")?;
        let image = stale_copy(cluster, "b", 125, "cedar")?;
        await_reclaimable(cluster, "ash", 175)?;
        cluster.operate("disk recover a --from ash --as copy")?;
        ensure!(!image.exists());

        stale_copy(cluster, "c", 70, "birch")?;
        cluster.operate("backup begin copy --name monday")?;
        fill(&connect(cluster, "copy", "ash")?, 0..50)?;
        cluster.operate("backup end copy --name monday").map(drop)
    })
}
