//! A host is given up for lost, and returns with the only copy of a disk.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use tidewater_acceptance::Connection;
use tidewater_device::Request;
use tidewater_rig::{Cluster, StandbyState, TIMEOUT, wait_for, wait_until};

use crate::harness::{ClusterExt, GIB, with_cluster};
use crate::in_sync::{InSync, with_sync_standbys};

/// Fills the disk's first sector with `mark`, durably, once the copy on `host` serves.
pub(crate) fn write_mark(cluster: &Cluster, disk: &str, host: &str, mark: u8) -> Result<()> {
    wait_for("the copy to take a write", TIMEOUT, || {
        let connection = Connection::open(&cluster.node(host).copy_uri(disk))?;
        connection.write(0, &[mark; 512])?;
        connection.execute(Request::Flush).map(drop)
    })
}

/// The first byte of the disk, once the copy on `host` serves.
pub(crate) fn read_mark(cluster: &Cluster, disk: &str, host: &str) -> Result<u8> {
    wait_for("the copy to serve", TIMEOUT, || {
        Ok(Connection::open(&cluster.node(host).copy_uri(disk))?.read(0, 512)?[0])
    })
}

/// Waits for an alert of this kind whose message contains `saying`.
pub(crate) fn await_alert(cluster: &Cluster, kind: &str, saying: &str) -> Result<()> {
    wait_for(&format!("the alert {kind}"), TIMEOUT, || {
        let alerts = cluster.cli().alerts()?;
        let is_firing = alerts
            .iter()
            .any(|alert| alert.kind == kind && alert.message.contains(saying));
        ensure!(is_firing, "{alerts:?}");
        Ok(())
    })
}

pub(crate) fn await_no_alerts(cluster: &Cluster) -> Result<()> {
    wait_for("every alert to end", TIMEOUT, || {
        let alerts = cluster.cli().alerts()?;
        ensure!(alerts.is_empty(), "{alerts:?}");
        Ok(())
    })
}

fn lose_host(cluster: &Cluster, host: &str) -> Result<()> {
    cluster.node(host).kill();
    await_alert(cluster, "host_down", host)
}

/// `host` returns with a copy of `db` that holds `mark`. That copy stays until it is discarded.
fn copy_survives_return(cluster: &Cluster, host: &str, mark: u8) -> Result<()> {
    copy_survives_return_as(cluster, "db", host, mark)
}

fn copy_survives_return_as(cluster: &Cluster, disk: &str, host: &str, mark: u8) -> Result<()> {
    cluster.node(host).start()?;
    cluster.wait_until_up()?;
    await_alert(
        cluster,
        "copy_kept",
        &format!("disk recover {disk} --as NEW --from {host}"),
    )?;
    cluster
        .cli()
        .disk_recover(disk, "again", &["--from", host])?;
    assert_eq!(read_mark(cluster, "again", host)?, mark);
    Ok(())
}

#[test]
fn removing_a_host_writes_its_disks_off_and_keeps_their_copies_for_its_return() -> Result<()> {
    with_cluster(|cluster| {
        cluster.cli().disk_create("db", GIB, "ash")?;
        write_mark(cluster, "db", "ash", 7)?;
        let image = cluster.image("db", "ash")?;
        lose_host(cluster, "ash")?;
        cluster.operate("host remove ash")?;
        assert_eq!(cluster.operate("disk show db")?["serving"], false);

        copy_survives_return(cluster, "ash", 7)?;
        let written_off = Connection::open(&cluster.node("ash").copy_uri("db"));
        ensure!(
            written_off
                .and_then(|connection| connection.read(0, 512))
                .is_err(),
            "it serves"
        );
        cluster.cli().disk_delete("db")?;
        ensure!(image.exists(), "deleting the disk deleted the kept copy");
        cluster.operate("disk discard-copy db --host ash")?;
        wait_until("the copy to go", TIMEOUT, || Ok(!image.exists()))?;
        await_no_alerts(cluster)
    })
}

#[test]
fn a_disk_that_is_deleted_while_its_host_is_away_can_be_recovered_under_a_reused_name() -> Result<()>
{
    with_cluster(|cluster| {
        cluster.cli().disk_create("db", GIB, "ash")?;
        write_mark(cluster, "db", "ash", 7)?;
        let id = cluster.operate("disk show db")?["id"].to_string();
        let deleted = format!("db.{}", id.replace(['"', '-'], ""));
        lose_host(cluster, "ash")?;
        cluster.cli().disk_delete("db")?;
        cluster.operate("host remove ash")?;
        cluster.cli().disk_create("db", GIB, "birch")?;
        await_no_alerts(cluster)?;
        copy_survives_return_as(cluster, &deleted, "ash", 7)?;

        // The plain name means only the disk that has it now, which has never been on ash.
        cluster.refusal("disk recover db --as wrong --from ash")?;
        cluster.refusal("disk discard-copy db --host ash")?;
        cluster.operate(&format!("disk discard-copy {deleted} --host ash"))?;
        await_no_alerts(cluster)
    })
}

/// The host has died so recently that it still counts as up.
#[test]
fn a_disk_that_is_deleted_just_after_its_host_has_died_is_kept_too() -> Result<()> {
    with_cluster(|cluster| {
        cluster.cli().disk_create("db", GIB, "ash")?;
        write_mark(cluster, "db", "ash", 7)?;
        cluster.node("ash").kill();
        cluster.cli().disk_delete("db")?;
        copy_survives_return(cluster, "ash", 7)
    })
}

#[test]
fn the_standby_on_a_removed_host_is_kept_if_the_owner_is_lost_too() -> Result<()> {
    with_cluster(|cluster| {
        cluster.cli().disk_create("db", GIB, "ash")?;
        write_mark(cluster, "db", "ash", 7)?;
        cluster.operate("standby add db --to birch")?;
        cluster
            .cli()
            .wait_for_standby("db", StandbyState::Current)?;
        cluster.node("birch").kill();
        lose_host(cluster, "ash")?;
        await_alert(cluster, "host_down", "birch")?;
        cluster.operate("host remove birch")?;
        cluster.operate("host remove ash")?;
        cluster.cli().disk_delete("db")?;

        cluster.node("ash").wipe()?;
        cluster.node("ash").start()?;
        copy_survives_return(cluster, "birch", 7)
    })
}

const DAMAGE: [u8; 16384] = [0xff; 16384];

/// Kills the owner of a new disk, and restarts its standby with one file damaged. Returns that file.
fn damage_last_copy(cluster: &Cluster, file: &str) -> Result<PathBuf> {
    cluster.cli().disk_create("db", GIB, "ash")?;
    write_mark(cluster, "db", "ash", 7)?;
    cluster.operate("standby add db --to birch")?;
    cluster
        .cli()
        .wait_for_standby("db", StandbyState::Current)?;
    let file = cluster.image("db", "birch")?.with_file_name(file);
    cluster.node("ash").kill();
    cluster.node("birch").stop()?;
    std::fs::write(&file, DAMAGE)?;
    cluster.node("birch").start()?;
    Ok(file)
}

#[test]
fn a_standby_whose_notes_are_damaged_can_be_recovered() -> Result<()> {
    with_cluster(|cluster| {
        damage_last_copy(cluster, "notes")?;
        assert_eq!(read_mark(cluster, "db", "birch")?, 7);
        cluster.operate("disk recover db --as new")?;
        assert_eq!(read_mark(cluster, "new", "birch")?, 7);
        Ok(())
    })
}

#[test]
fn a_damaged_standby_keeps_its_files_while_no_owner_can_send_it_again() -> Result<()> {
    with_cluster(|cluster| {
        let state = damage_last_copy(cluster, "state")?;
        await_alert(cluster, "standby_error", "birch")?;
        await_alert(cluster, "host_down", "ash")?;
        assert!(std::fs::read(&state)? == DAMAGE, "the standby started over");
        let mut first_byte = [0];
        let image = cluster.image("db", "birch")?;
        std::io::Read::read_exact(&mut std::fs::File::open(&image)?, &mut first_byte)?;
        assert_eq!(first_byte, [7]);
        cluster.cli().wait_for_standby("db", StandbyState::Behind)?;
        for command in ["standby promote db", "disk recover db --as new"] {
            let refusal = format!("{:#}", cluster.operate(command).unwrap_err());
            assert!(refusal.contains("cannot be opened"), "{refusal}");
        }

        cluster.node("ash").start()?;
        cluster
            .cli()
            .wait_for_standby("db", StandbyState::Current)?;
        let standby = Connection::open(&cluster.node("birch").copy_uri("db"))?;
        assert_eq!(standby.read(0, 512)?[0], 7);
        cluster.operate("disk verify db").map(drop)
    })
}

/// A move that starts while its owner is lost does not take the stale copy on its host as a seed.
#[test]
fn a_whole_stale_copy_is_recovered_from_before_an_unfinished_one_on_its_host() -> Result<()> {
    with_cluster(|cluster| {
        cluster.cli().disk_create("db", GIB, "ash")?;
        write_mark(cluster, "db", "ash", 1)?;
        cluster.move_to("db", "birch")?;
        let whole = cluster.image("db", "ash")?;
        cluster.node("birch").wipe()?;
        cluster.node("birch").start()?;
        await_alert(cluster, "copy_missing", "birch")?;
        let job = cluster.cli().move_start("db", &["--to", "ash"])?;
        wait_until("the destination to be made", TIMEOUT, || {
            let copies = cluster.cli().disk("db")?.copies;
            let mut here = copies.iter().filter(|copy| copy.host == "ash");
            // A directory holds no copy until it has this file, which is made last.
            Ok(
                here.any(|copy| {
                    copy.path != whole && copy.path.with_file_name("identity").exists()
                }),
            )
        })?;
        lose_host(cluster, "ash")?;
        cluster.operate(&format!("move abort {}", job.id))?;
        cluster.node("ash").start()?;
        await_alert(cluster, "copy_kept", "may be incomplete")?;

        let made = cluster.operate("disk recover db --as whole --from ash")?;
        assert_eq!(read_mark(cluster, "whole", "ash")?, 1);
        assert_eq!(made["recovered_from"]["is_unfinished"], false);
        assert_eq!(made["recovered_from"]["may_be_overtaken"], false);
        // The other image can be imported, so the operator must be able to tell which it is.
        let shown = cluster.operate("disk show db")?["copies"].to_string();
        assert_eq!(shown.matches("may be incomplete").count(), 1, "{shown}");

        cluster.cli().disk_delete("db")?;
        let made = cluster.operate("disk recover db --as partial --from ash")?;
        assert_eq!(read_mark(cluster, "partial", "ash")?, 0);
        assert_eq!(made["recovered_from"]["is_unfinished"], true);
        Ok(())
    })
}

#[test]
fn a_stale_copy_is_not_given_up_as_a_seed_for_an_owner_that_has_just_died() -> Result<()> {
    with_cluster(|cluster| {
        cluster.operate("disk create db --size 16M --host ash")?;
        write_mark(cluster, "db", "ash", 1)?;
        cluster.move_to("db", "birch")?;
        cluster.node("birch").kill();
        cluster.operate("standby add db --to ash")?;
        await_alert(cluster, "host_down", "birch")?;
        wait_for("the stale copy to be recovered", TIMEOUT, || {
            cluster.operate("disk recover db --as saved --from ash")
        })?;
        assert_eq!(read_mark(cluster, "saved", "ash")?, 1);
        Ok(())
    })
}

#[test]
fn an_owner_that_was_failed_over_is_kept_if_its_successor_has_lost_its_copy() -> Result<()> {
    with_sync_standbys(|cluster| {
        cluster.operate("disk create db --size 16M --host ash")?;
        cluster.operate("standby add db --to birch --sync")?;
        let in_sync = InSync::reach(cluster, &["db"])?;
        write_mark(cluster, "db", "ash", 1)?;
        cluster.node("ash").kill();
        in_sync.promote()?;
        let shown = cluster.operate("disk show db")?;
        let image = std::path::Path::new(shown["copies"][0]["path"].as_str().unwrap_or_default());
        cluster.node("birch").kill();
        std::fs::remove_dir_all(image.parent().unwrap_or(image))?;
        cluster.node("birch").start()?;
        cluster.node("ash").start()?;
        await_alert(cluster, "copy_kept", "--from ash")?;
        cluster.operate("disk recover db --as saved --from ash")?;
        assert_eq!(read_mark(cluster, "saved", "ash")?, 1);
        Ok(())
    })
}
