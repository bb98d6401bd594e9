//! A disk's life: made or imported, restarted, grown and deleted.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, symlink};

use anyhow::{Result, ensure};
use tidewater_acceptance::{Connection, Pattern};
use tidewater_device::Request;
use tidewater_rig::{Cluster, MoveState, TIMEOUT, image, wait_until};

use crate::harness::{ClusterExt, GIB, MIB, run_scenario, three_hosts, with_cluster};

on_both_registries!(
    an_import_copies_its_file_with_its_holes_and_leaves_it_alone,
    a_deleted_disk_frees_its_space_and_its_name_but_none_of_its_bytes,
    a_killed_agent_loses_no_acknowledged_write,
);

fn an_import_copies_its_file_with_its_holes_and_leaves_it_alone(cluster: &Cluster) -> Result<()> {
    let path = cluster.node("ash").import_dir().join("old.raw");
    let file = File::create(&path)?;
    file.set_len(GIB + 512)?;
    file.write_all_at(&[7; 1024], GIB - 512)?;
    drop(file);

    let disk = cluster.cli().disk_import("db", &path, "ash")?;
    assert_eq!(disk.size_bytes, GIB + 512);
    let own = cluster.image("db", "ash")?;
    ensure!(own.starts_with(cluster.node("ash").data_dir()));
    image::ensure_identical(&path, &own)?;
    ensure!(image::allocated_bytes(&own)? < MIB);
    let guest = Connection::open(&disk.attach_uri)?;
    assert_eq!(guest.read(GIB - 512, 1024)?, [7; 1024][..]);
    guest.write(4096, &[8; 512])?;

    cluster.move_to("db", "birch")?;
    let moved = cluster.image("db", "birch")?;
    image::ensure_identical(&own, &moved)?;
    cluster.operate("disk delete db --force")?;
    wait_until("the moved image to go", TIMEOUT, || Ok(!moved.exists()))?;
    // A later order to that host has been applied, so the deletion has been too.
    cluster.cli().disk_create("later", GIB, "ash")?;
    let twin = cluster.cli().disk_import("twin", &path, "ash")?;
    assert_eq!(twin.size_bytes, GIB + 512);
    let twin = Connection::open(&twin.attach_uri)?;
    assert_eq!(twin.read(4096, 512)?, [0; 512][..]);
    Ok(())
}

#[test]
fn the_trip_back_to_an_imported_image_sends_only_changes_and_leaves_that_file_alone() -> Result<()>
{
    with_cluster(|cluster| {
        let path = cluster.node("ash").import_dir().join("old.raw");
        let imported: Vec<_> = std::iter::repeat_with(|| fastrand::u8(..))
            .take((32 << 20) + 512)
            .collect();
        fs::write(&path, &imported)?;
        let guest = Connection::open(&cluster.cli().disk_import("db", &path, "ash")?.attach_uri)?;
        cluster.move_to("db", "birch")?;
        guest.write(MIB + 512, &[8; 8192])?;
        guest.execute(Request::Zero {
            offset: 4 * MIB - 4096,
            length: 2 * MIB,
            fua: false,
        })?;

        let back = cluster.cli().move_start("db", &["--to", "ash", "--wait"])?;
        assert!(back.bytes_sent < MIB, "{back:?}");
        image::ensure_identical(&cluster.image("db", "birch")?, &cluster.image("db", "ash")?)?;
        guest.write(0, &[9; 512])?;
        assert!(fs::read(&path)? == imported);
        Ok(())
    })
}

#[test]
fn the_trip_back_to_an_imported_image_sends_only_changes_though_its_destination_crashes()
-> Result<()> {
    with_cluster(|cluster| {
        let ash = cluster.node("ash");
        let path = ash.import_dir().join("old.raw");
        let mut imported = vec![0; 64 << 20];
        fastrand::fill(&mut imported);
        fs::write(&path, &imported)?;
        cluster.cli().disk_import("db", &path, "ash")?;
        cluster.move_to("db", "birch")?;

        ash.kill();
        ash.start_with(|command| {
            command.env("TIDEWATER_CRASH_AT", "checkpoint-after-sync");
        })?;
        cluster.wait_until_up()?;
        // At this limit the hashes take seconds, so most of them are sent after the crash.
        let back = cluster
            .cli()
            .move_start("db", &["--to", "ash", "--limit", "100kB"])?;
        wait_until("the destination to crash", TIMEOUT, || {
            Ok(ash.exit_status().is_some())
        })?;
        ash.start()?;
        let back = cluster
            .cli()
            .wait_for_move(&back.id, MoveState::Completed)?;
        assert!(back.bytes_sent < 2 * MIB, "{back:?}");
        image::ensure_identical(&path, &cluster.image("db", "ash")?)
    })
}

/// A copy without its image would be taken for a damaged one, which a roll call may wait for.
fn ensure_every_copy_has_its_image(host: &tidewater_rig::Node) -> Result<()> {
    for file in host.data_files()? {
        let is_copy = file.ends_with("identity");
        anyhow::ensure!(
            !is_copy || file.with_file_name("image.raw").exists(),
            "{file:?}"
        );
    }
    Ok(())
}

#[test]
fn a_trip_back_sends_only_changes_though_its_destination_crashes_while_making_the_copy()
-> Result<()> {
    for point in ["copy-before-identity", "copy-after-identity"] {
        with_cluster(|cluster| {
            let path = cluster.node("ash").import_dir().join("old.raw");
            let mut imported = vec![0; 16 << 20];
            fastrand::fill(&mut imported);
            fs::write(&path, &imported)?;
            cluster.cli().disk_import("db", &path, "ash")?;
            cluster.move_to("db", "birch")?;

            for host in ["ash", "birch"] {
                let destination = cluster.node(host);
                destination.kill();
                destination.start_with(|command| {
                    command.env("TIDEWATER_CRASH_AT", point);
                })?;
                cluster.wait_until_up()?;
                let back = cluster.cli().move_start("db", &["--to", host])?;
                wait_until(point, TIMEOUT, || Ok(destination.exit_status().is_some()))?;
                ensure_every_copy_has_its_image(destination)?;
                destination.start()?;
                let back = cluster
                    .cli()
                    .wait_for_move(&back.id, MoveState::Completed)?;
                ensure!(back.bytes_sent < MIB, "after a crash at {point}: {back:?}");
                image::ensure_identical(&path, &cluster.image("db", host)?)?;
            }
            Ok(())
        })?;
    }
    Ok(())
}

#[test]
fn under_tls_only_files_in_the_allowed_directories_are_imported() -> Result<()> {
    run_scenario(three_hosts()?.tls(true), |cluster| {
        let allowed = cluster.node("ash").import_dir();
        let secret = cluster.sandbox().path("secret");
        File::create(&secret)?.set_len(MIB)?;
        symlink(&secret, allowed.join("link"))?;
        for path in [
            secret,
            allowed.join("link"),
            allowed.join("../../secret"),
            allowed.clone(),
        ] {
            cluster.refusal(&format!(
                "disk import db --path {} --host ash",
                path.display()
            ))?;
        }
        File::create(allowed.join("image"))?.set_len(MIB)?;
        cluster
            .cli()
            .disk_import("db", &allowed.join("image"), "ash")?;
        Ok(())
    })
}

fn a_deleted_disk_frees_its_space_and_its_name_but_none_of_its_bytes(
    cluster: &Cluster,
) -> Result<()> {
    cluster.small_disk("db", "ash")?;
    cluster.move_to("db", "birch")?;
    let images = [cluster.image("db", "ash")?, cluster.image("db", "birch")?];
    let old_guest = Connection::open(&cluster.node("ash").follow_uri("db"))?;
    old_guest.write(0, &[9; 512])?;

    cluster.operate("disk delete db --force")?;
    cluster.refusal("disk show db")?;
    wait_until("the images to go", TIMEOUT, || {
        Ok(!images.iter().any(|path| path.exists()))
    })?;

    let reborn = cluster.cli().disk_create("db", GIB, "ash")?;
    ensure!(
        old_guest.write(0, &[9; 512]).is_err(),
        "the old guest reached the new disk"
    );
    let found = Connection::open(&reborn.attach_uri)?.read(0, 1 << 20)?;
    ensure!(
        found.iter().all(|&byte| byte == 0),
        "the new disk shows old bytes"
    );
    Ok(())
}

#[test]
fn deleting_a_disk_in_the_middle_of_its_move_leaves_nothing_in_the_way() -> Result<()> {
    with_cluster(|cluster| {
        cluster.small_disk("doomed", "ash")?;
        let guest = cluster.small_disk("next", "ash")?;
        let job = cluster.hold("doomed", "birch")?;
        let incoming = cluster.image("doomed", "birch")?;

        cluster.cli().disk_delete("doomed")?;
        let ended = cluster.cli().wait_for_move(&job.id, MoveState::Aborted)?;
        assert_eq!(ended.error.as_deref(), Some("the disk was deleted"));
        wait_until("the incoming image to go", TIMEOUT, || {
            Ok(!incoming.exists())
        })?;
        cluster.move_to("next", "birch")?;
        cluster.ensure_owner("next", "birch", &guest)
    })
}

fn a_killed_agent_loses_no_acknowledged_write(cluster: &Cluster) -> Result<()> {
    let guest = cluster.small_disk("db", "ash")?;
    let uri = cluster.node("birch").follow_uri("db");
    let mut writing = guest.start_reconnecting(&uri, Pattern::Overlapping)?;
    for host in ["ash", "birch", "ash"] {
        cluster.node(host).restart()?;
        writing.wait_for_more()?;
    }
    writing.stop()?;
    cluster.ensure_owner("db", "ash", &guest)
}

#[test]
fn verify_finds_a_copy_that_has_rotted() -> Result<()> {
    with_cluster(|cluster| {
        cluster.small_disk("db", "ash")?;
        cluster.hold("db", "birch")?;
        cluster.cli().disk_verify("db")?;

        let incoming = File::options()
            .read(true)
            .write(true)
            .open(cluster.image("db", "birch")?)?;
        let (mut sound, mut found) = ([0; 4096], [0; 4096]);
        incoming.read_exact_at(&mut sound, GIB - 4096)?;
        incoming.write_all_at(b"rot", GIB - 100)?;
        incoming.sync_all()?;
        cluster.cli().disk_verify("db")?;
        incoming.read_exact_at(&mut found, GIB - 4096)?;
        ensure!(found == sound, "a rotten copy was called equal");

        incoming.write_all_at(&crate::verifying::with_hidden_flip(&sound), GIB - 4096)?;
        incoming.sync_all()?;
        ensure!(cluster.refusal("disk verify db")?.contains("differ"));
        Ok(())
    })
}
