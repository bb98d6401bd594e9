//! A file system that fills up, under each kind of copy.

use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use tidewater_acceptance::{Connection, Guest, Pattern};
use tidewater_device::Request;
use tidewater_rig::{
    Cluster, FileSystem, MoveState, StandbyState, TIMEOUT, have_root, image, wait_for, wait_until,
};

use crate::harness::{ClusterExt, GIB, MIB, run_scenario, three_hosts};

/// Where [`ClusterExt::small_disk`]'s guest never writes.
const UNUSED: u64 = GIB / 2 + MIB;
const FRESH_BYTES: u32 = 2 << 20;

fn on_small_drives(scenario: impl FnOnce(&Cluster, Guest) -> Result<()>) -> Result<()> {
    if !have_root() {
        return Ok(());
    }
    run_scenario(
        three_hosts()?.file_systems(FileSystem::Ext4, 256 * MIB),
        |cluster| scenario(cluster, cluster.small_disk("db", "ash")?),
    )
}

/// Returns the file that takes up all the room.
fn fill(cluster: &Cluster, host: &str) -> Result<PathBuf> {
    let path = cluster.node(host).import_dir().join("ballast");
    let mut file = File::create(&path)?;
    for chunk in [vec![1; 1 << 20], vec![1; 4096]] {
        let error = std::iter::repeat_with(|| file.write_all(&chunk)).find_map(Result::err);
        ensure!(error.is_some_and(|error| error.kind() == ErrorKind::StorageFull));
        file.sync_all()?;
    }
    Ok(path)
}

/// Needs new room on every copy.
fn write_fresh_blocks(cluster: &Cluster) -> Result<()> {
    let connection = Connection::open(&cluster.node("ash").follow_uri("db"))?;
    connection.write(UNUSED, &vec![7; FRESH_BYTES as usize])?;
    connection.execute(Request::Flush).map(drop)
}

fn has_fresh_blocks(cluster: &Cluster, host: &str) -> Result<bool> {
    let data = Connection::open(&cluster.node(host).copy_uri("db"))?.read(UNUSED, FRESH_BYTES)?;
    Ok(data.iter().all(|byte| *byte == 7))
}

fn complete(cluster: &Cluster, id: &str, guest: &Guest) -> Result<()> {
    let source = cluster.image("db", "ash")?;
    cluster.cli().move_complete(id, &["--wait"])?;
    image::ensure_identical(&source, &cluster.image("db", "birch")?)?;
    ensure!(has_fresh_blocks(cluster, "birch")?);
    cluster.ensure_owner("db", "birch", guest)
}

#[test]
fn a_full_source_tells_its_guest_and_loses_nothing() -> Result<()> {
    on_small_drives(|cluster, guest| {
        let run_out_of_room = || {
            let ballast = fill(cluster, "ash")?;
            let error = write_fresh_blocks(cluster).err().context("a flush lied")?;
            ensure!(format!("{error:#}").contains("space"), "{error:#}");
            guest.verify(&cluster.node("ash").copy_uri("db"))?;
            anyhow::Ok(fs::remove_file(ballast)?)
        };
        run_out_of_room()?;
        // Now that writes are tracked, they take another way to the image.
        let job = cluster.hold("db", "birch")?;
        run_out_of_room()?;
        wait_for("writes to work again", TIMEOUT, || {
            write_fresh_blocks(cluster)
        })?;
        complete(cluster, &job.id, &guest)
    })
}

#[test]
fn a_full_destination_holds_up_the_move_and_not_the_guest() -> Result<()> {
    on_small_drives(|cluster, guest| {
        let job = cluster.hold("db", "birch")?;
        let mut writing = guest.start(&cluster.node("ash").copy_uri("db"), Pattern::FlushHeavy)?;
        let ballast = fill(cluster, "birch")?;
        write_fresh_blocks(cluster)?;
        wait_for("the move to say why it waits", TIMEOUT, || {
            let job = cluster.cli().move_show(&job.id)?;
            let is_clear = job
                .error
                .as_ref()
                .is_some_and(|error| error.contains("No space"));
            ensure!(is_clear && job.state == MoveState::Copying, "{job:?}");
            Ok(())
        })?;
        writing.wait_for_more()?;
        writing.stop()?;
        fs::remove_file(ballast)?;
        complete(cluster, &job.id, &guest)
    })
}

#[test]
fn a_full_standby_keeps_its_last_point_and_an_alert_says_why() -> Result<()> {
    on_small_drives(|cluster, guest| {
        cluster.operate("standby add db --to birch")?;
        cluster
            .cli()
            .wait_for_standby("db", StandbyState::Current)?;
        let ballast = fill(cluster, "birch")?;
        write_fresh_blocks(cluster)?;
        wait_for("an alert", TIMEOUT, || {
            let alerts = cluster.cli().alerts()?;
            let is_clear =
                |message: &str| message.contains("no room") || message.contains("No space");
            ensure!(
                alerts.iter().any(|alert| is_clear(&alert.message)),
                "{alerts:?}"
            );
            Ok(())
        })?;
        assert_eq!(
            cluster.operate("disk show db")?["standby"]["state"],
            "behind"
        );
        guest.verify(&cluster.node("birch").copy_uri("db"))?;

        fs::remove_file(ballast)?;
        wait_until("the standby to catch up", TIMEOUT, || {
            has_fresh_blocks(cluster, "birch")
        })?;
        wait_until("only the alert about the rack to be left", TIMEOUT, || {
            Ok(cluster.alert_kinds()? == ["standby_shares_rack"])
        })?;
        guest.verify(&cluster.node("birch").copy_uri("db"))
    })
}
