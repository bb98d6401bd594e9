//! Owners that may have been rolled back, while the controller or replica that saw their later
//! state is out of reach. The tests call such a controller or replica a witness.

use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use serde_json::json;
use tidewater_acceptance::Connection;
use tidewater_device::Request;
use tidewater_rig::{
    Cluster, FileSystem, PowerLoss, Run, Snapshot, StandbyState, TIMEOUT, have_root, wait_for,
    wait_until,
};

use crate::harness::{ClusterExt, MIB, run_scenario, three_hosts, with_cluster};
use crate::kept_copies::await_alert;

const BLOCK_BYTES: u32 = 4096;
const OLD: u8 = 1;
const NEW: u8 = 2;

fn connect(cluster: &Cluster, host: &str, disk: &str) -> Result<Connection> {
    wait_for("the copy to serve", TIMEOUT, || {
        Connection::open(&cluster.node(host).copy_uri(disk))
    })
}

fn write(guest: &Connection, value: u8) -> Result<()> {
    guest.write(0, &[value; BLOCK_BYTES as usize])
}

fn write_and_flush(cluster: &Cluster, host: &str, value: u8) -> Result<()> {
    let guest = connect(cluster, host, "db")?;
    write(&guest, value)?;
    guest.execute(Request::Flush).map(drop)
}

fn read(cluster: &Cluster, host: &str, disk: &str) -> Result<u8> {
    Ok(connect(cluster, host, disk)?.read(0, BLOCK_BYTES)?[0])
}

fn alert(cluster: &Cluster, kind: &str) -> Result<String> {
    wait_for(kind, TIMEOUT, || {
        let mut alerts = cluster.cli().alerts()?.into_iter();
        Ok(alerts
            .find(|alert| alert.kind == kind)
            .context("it does not fire")?
            .message)
    })
}

fn create_disk(cluster: &Cluster) -> Result<()> {
    cluster.cli().disk_create("db", 64 * MIB, "ash")?;
    write_and_flush(cluster, "ash", OLD)
}

fn add_standby(cluster: &Cluster, flags: &str) -> Result<()> {
    cluster.operate(&format!("standby add db --to birch {flags}"))?;
    cluster
        .cli()
        .wait_for_standby("db", StandbyState::Current)
        .map(drop)
}

/// Copies the owner's directory without a restart, so that the copy is of the present epoch.
fn copy_owners_directory(cluster: &Cluster) -> Result<Snapshot> {
    let ash = cluster.node("ash");
    ash.pause()?;
    let snapshot = ash.snapshot();
    ash.resume()?;
    snapshot
}

/// Makes a flushed write that only the standby witnesses, and then stops every process.
fn write_unwitnessed_and_stop(cluster: &Cluster) -> Result<()> {
    cluster.node("controller-0").kill();
    write_and_flush(cluster, "ash", NEW)?;
    wait_until("the standby to have it", TIMEOUT, || {
        Ok(read(cluster, "birch", "db")? == NEW)
    })?;
    cluster.node("ash").kill();
    cluster.node("birch").kill();
    Ok(())
}

fn start_all_but_birch(cluster: &Cluster) -> Result<()> {
    cluster.node("controller-0").start()?;
    cluster.node("ash").start()
}

fn ensure_owner_waits_for_birch(cluster: &Cluster) -> Result<()> {
    let message = alert(cluster, "owner_waiting")?;
    ensure!(
        message.contains("for birch") && message.contains("disk force-start db"),
        "{message}"
    );
    let disk = cluster.operate("disk show db")?;
    ensure!(
        disk["waiting"]["hosts"] == json!(["birch"]) && disk["serving"] == false,
        "{disk}"
    );
    Ok(())
}

#[test]
fn a_rolled_back_owner_waits_for_its_late_sync_standby_and_is_rebuilt_from_it() -> Result<()> {
    with_cluster(|cluster| {
        create_disk(cluster)?;
        let old = copy_owners_directory(cluster)?;
        add_standby(cluster, "--sync")?;
        write_unwitnessed_and_stop(cluster)?;
        cluster.node("ash").roll_back(&old)?;
        start_all_but_birch(cluster)?;
        ensure_owner_waits_for_birch(cluster)?;

        // The owner must still wait after another restart.
        cluster.node("ash").kill();
        wait_until("the owner to be missed", TIMEOUT, || {
            Ok(cluster.operate("disk show db")?["waiting"].is_null())
        })?;
        cluster.node("ash").start()?;
        ensure_owner_waits_for_birch(cluster)?;

        cluster.node("birch").start()?;
        assert_eq!(
            wait_for("the rebuilt copy", TIMEOUT, || read(cluster, "ash", "db"))?,
            NEW
        );
        Ok(())
    })
}

#[test]
fn a_directory_that_is_copied_back_over_the_same_inodes_is_not_taken_for_untouched() -> Result<()> {
    // The first rewrites every file. The second is like `rsync --inplace`, which skips equal files.
    let ways = [
        "cp -r $OLD/. $DATA",
        "cd $OLD && for file in copies/*/*; do cmp -s $file $DATA/$file || cp -p $file $DATA/$file; done",
    ];
    ways.into_iter().try_for_each(|copy_back| {
        with_cluster(|cluster| {
            let ash = cluster.node("ash");
            let old = cluster.sandbox().path("old");
            let shell = |script: &str| {
                let mut command = Command::new("sh");
                command
                    .args(["-ec", script])
                    .env("OLD", &old)
                    .env("DATA", ash.data_dir())
                    .run()
            };
            create_disk(cluster)?;
            ash.pause()?;
            shell("mkdir $OLD && cp -a $DATA/copies $OLD")?;
            ash.resume()?;
            add_standby(cluster, "")?;
            write_unwitnessed_and_stop(cluster)?;
            shell(copy_back)?;
            start_all_but_birch(cluster)?;
            ensure_owner_waits_for_birch(cluster)?;

            cluster.node("birch").start()?;
            alert(cluster, "copy_quarantined")?;
            assert_eq!(read(cluster, "birch", "db")?, NEW);
            Ok(())
        })
    })
}

#[test]
fn a_standby_that_is_ahead_of_a_force_started_disk_is_kept_even_after_a_move() -> Result<()> {
    with_cluster(|cluster| {
        create_disk(cluster)?;
        ensure!(
            cluster
                .refusal("disk force-start db")?
                .contains("not waiting")
        );
        let old = copy_owners_directory(cluster)?;
        add_standby(cluster, "--sync")?;
        write_unwitnessed_and_stop(cluster)?;
        cluster.node("ash").roll_back(&old)?;
        start_all_but_birch(cluster)?;
        ensure_owner_waits_for_birch(cluster)?;

        cluster.operate("disk force-start db")?;
        assert_eq!(read(cluster, "ash", "db")?, OLD);
        (10..20).try_for_each(|value| write_and_flush(cluster, "ash", value))?;
        cluster.move_to("db", "cedar")?;

        cluster.node("birch").start()?;
        alert(cluster, "copy_kept")?;
        cluster
            .cli()
            .wait_for_standby("db", StandbyState::Current)?;
        assert_eq!(read(cluster, "cedar", "db")?, 19);
        cluster.operate("disk recover db --as rescued --from birch")?;
        assert_eq!(read(cluster, "birch", "rescued")?, NEW);
        Ok(())
    })
}

/// Holds a move to birch, and waits until birch has a flushed write. Returns the move's id.
fn hold_move_and_write(cluster: &Cluster) -> Result<String> {
    create_disk(cluster)?;
    let job = cluster.hold("db", "birch")?;
    write_and_flush(cluster, "ash", NEW)?;
    let image = std::fs::File::open(cluster.image("db", "birch")?)?;
    wait_until("the destination to have it", TIMEOUT, || {
        let mut first = [0];
        image.read_exact_at(&mut first, 0)?;
        Ok(first == [NEW])
    })?;
    Ok(job.id)
}

/// The destination on birch is kept, outlives its disk, and yields the newest write.
fn ensure_destination_is_kept(cluster: &Cluster) -> Result<()> {
    await_alert(cluster, "copy_kept", "--from birch")?;
    await_alert(cluster, "copy_kept", "check the file system")?;
    ensure!(cluster.image("db", "birch")?.exists());
    cluster.cli().disk_delete("db")?;
    cluster.operate("disk recover db --as rescued --from birch")?;
    assert_eq!(read(cluster, "birch", "rescued")?, NEW);
    Ok(())
}

#[test]
fn the_destination_of_an_emptied_owner_is_named_and_then_kept_when_its_move_ends() -> Result<()> {
    with_cluster(|cluster| {
        let ash = cluster.node("ash");
        let id = hold_move_and_write(cluster)?;
        ash.kill();
        ash.wipe()?;
        ash.start()?;
        await_alert(cluster, "copy_missing", &format!("move abort {id}"))?;
        cluster.cli().move_abort(&id)?;
        ensure_destination_is_kept(cluster)
    })
}

#[test]
fn the_destination_of_an_ended_move_is_kept_once_its_dead_owner_is_written_off() -> Result<()> {
    with_cluster(|cluster| {
        let id = hold_move_and_write(cluster)?;
        cluster.node("ash").kill();
        await_alert(cluster, "host_down", "ash")?;
        cluster.cli().move_abort(&id)?;
        cluster.operate("host remove ash")?;
        ensure_destination_is_kept(cluster)
    })
}

#[test]
fn a_copy_that_is_put_back_without_its_intent_log_does_not_pass_for_newer() -> Result<()> {
    with_cluster(|cluster| {
        let ash = cluster.node("ash");
        create_disk(cluster)?;
        add_standby(cluster, "")?;
        let directory = cluster.image("db", "ash")?.with_file_name("");
        let old = copy_owners_directory(cluster)?;
        write_unwitnessed_and_stop(cluster)?;
        ash.roll_back(&old)?;
        Command::new("sh")
            .args(["-c", "rm intents.*"])
            .current_dir(directory)
            .run()?;
        cluster.node("birch").start()?;
        start_all_but_birch(cluster)?;
        alert(cluster, "copy_quarantined")?;
        assert_eq!(read(cluster, "birch", "db")?, NEW);
        Ok(())
    })
}

#[test]
fn a_standby_refuses_an_owner_that_went_back_several_epochs_with_the_registry() -> Result<()> {
    with_cluster(|cluster| {
        let ash = cluster.node("ash");
        let controller = cluster.node("controller-0");
        create_disk(cluster)?;
        add_standby(cluster, "")?;
        controller.kill();
        let old_registry = controller.snapshot()?;
        let old_owner = copy_owners_directory(cluster)?;
        controller.start()?;
        for _ in 0..3 {
            ash.restart()?;
            write_and_flush(cluster, "ash", OLD)?;
        }
        write_unwitnessed_and_stop(cluster)?;
        controller.roll_back(&old_registry)?;
        ash.roll_back(&old_owner)?;
        start_all_but_birch(cluster)?;
        ensure_owner_waits_for_birch(cluster)?;
        cluster.operate("disk force-start db")?;
        write_and_flush(cluster, "ash", 3)?;

        cluster.node("birch").start()?;
        alert(cluster, "copy_quarantined")?;
        assert_eq!(read(cluster, "birch", "db")?, NEW);
        Ok(())
    })
}

#[test]
fn an_owner_whose_process_alone_died_serves_without_its_async_standby_or_any_witness() -> Result<()>
{
    with_cluster(|cluster| {
        create_disk(cluster)?;
        add_standby(cluster, "")?;
        write_unwitnessed_and_stop(cluster)?;
        start_all_but_birch(cluster)?;
        assert_eq!(read(cluster, "ash", "db")?, NEW);
        Ok(())
    })
}

#[test]
fn a_killed_owner_waits_for_its_sync_standby_only_if_the_controller_has_restarted() -> Result<()> {
    with_cluster(|cluster| {
        let ash = cluster.node("ash");
        let birch = cluster.node("birch");
        create_disk(cluster)?;
        add_standby(cluster, "--sync")?;
        write_unwitnessed_and_stop(cluster)?;
        start_all_but_birch(cluster)?;
        ensure_owner_waits_for_birch(cluster)?;
        birch.start()?;
        cluster
            .cli()
            .wait_for_standby("db", StandbyState::Current)?;

        ash.kill();
        birch.kill();
        ash.start()?;
        assert_eq!(read(cluster, "ash", "db")?, NEW);
        Ok(())
    })
}

#[test]
fn a_sync_standby_that_was_put_back_from_a_copy_is_not_promoted() -> Result<()> {
    with_cluster(|cluster| {
        let birch = cluster.node("birch");
        create_disk(cluster)?;
        add_standby(cluster, "--sync")?;
        // With no controller, the pause cannot take the standby out of sync.
        cluster.node("controller-0").kill();
        birch.pause()?;
        let old = birch.snapshot();
        birch.resume()?;
        write_unwitnessed_and_stop(cluster)?;
        birch.roll_back(&old?)?;
        cluster.node("controller-0").start()?;
        birch.start()?;
        wait_until("the standby to open", TIMEOUT, || {
            Ok(read(cluster, "birch", "db")? == OLD)
        })?;
        ensure!(
            cluster
                .refusal("standby promote db")?
                .contains("may lack flushed writes")
        );

        cluster.node("ash").start()?;
        cluster
            .cli()
            .wait_for_standby("db", StandbyState::Current)?;
        cluster.node("ash").kill();
        cluster.operate("standby promote db")?;
        assert_eq!(read(cluster, "birch", "db")?, NEW);
        Ok(())
    })
}

/// Runs a scenario on hosts whose devices can lose power, or be reverted to a snapshot.
fn with_faulty_devices(scenario: impl FnOnce(&Cluster) -> Result<()>) -> Result<()> {
    if !have_root() {
        return Ok(());
    }
    let hosts = three_hosts()?
        .namespaces()
        .file_systems(FileSystem::Ext4, 512 * MIB);
    run_scenario(hosts.faulty_devices(), scenario)
}

#[test]
fn after_a_power_cut_an_owner_waits_for_a_dead_peer_only_if_no_controller_saw_it() -> Result<()> {
    with_faulty_devices(|cluster| {
        let ash = cluster.node("ash");
        let controller = cluster.node("controller-0");
        create_disk(cluster)?;
        let job = cluster.hold("db", "birch")?;
        // The destination may get this write, and the owner loses it. That is no rollback.
        write(&connect(cluster, "ash", "db")?, NEW)?;
        cluster.node("birch").kill();
        ash.cut_power(PowerLoss::Total)?;
        ash.start()?;
        write_and_flush(cluster, "ash", 3)?;

        ash.cut_power(PowerLoss::Total)?;
        controller.restart()?;
        ash.start()?;
        ensure_owner_waits_for_birch(cluster)?;
        cluster.node("birch").start()?;
        cluster.cli().move_complete(&job.id, &["--wait"])?;
        assert_eq!(read(cluster, "birch", "db")?, 3);
        Ok(())
    })
}

#[test]
fn after_a_power_cut_that_a_controller_saw_an_owner_carries_on_without_its_sync_standby()
-> Result<()> {
    with_faulty_devices(|cluster| {
        create_disk(cluster)?;
        add_standby(cluster, "--sync")?;
        write_and_flush(cluster, "ash", NEW)?;
        cluster.node("ash").cut_power(PowerLoss::Total)?;
        cluster.node("birch").kill();
        cluster.node("ash").start()?;
        assert_eq!(read(cluster, "ash", "db")?, NEW);
        write_and_flush(cluster, "ash", 3)?;

        cluster.node("birch").start()?;
        cluster
            .cli()
            .wait_for_standby("db", StandbyState::Current)?;
        assert_eq!(read(cluster, "birch", "db")?, 3);
        Ok(())
    })
}

#[test]
fn a_sync_standby_protects_a_flush_from_the_moment_that_it_is_acknowledged() -> Result<()> {
    with_faulty_devices(|cluster| {
        let ash = cluster.node("ash");
        create_disk(cluster)?;
        add_standby(cluster, "--sync")?;
        let first_copy = cluster.image("db", "ash")?;
        let guest = connect(cluster, "ash", "db")?;
        // A report that never ends keeps the owner from raising its position for the next one.
        cluster.node("controller-0").pause()?;
        write(&guest, NEW)?;
        let before_flush = ash.snapshot_device()?;
        guest.execute(Request::Flush)?;
        ash.kill();
        cluster.node("controller-0").resume()?;
        ash.roll_back_device(&before_flush)?;
        ash.start()?;
        assert_eq!(
            wait_for("the owner", TIMEOUT, || read(cluster, "ash", "db"))?,
            NEW
        );
        ensure!(
            cluster.image("db", "ash")? != first_copy,
            "the copy was not rebuilt"
        );
        Ok(())
    })
}

/// Reverts the owner's device to a moment between a write and its flush.
fn lose_a_flushed_write(cluster: &Cluster) -> Result<()> {
    let ash = cluster.node("ash");
    // Each raise of the position stores the state file, and a report follows it at once.
    let state_file = cluster.image("db", "ash")?.with_file_name("state");
    let await_raise = |step: &dyn Fn() -> Result<()>| {
        let before = std::fs::read(&state_file)?;
        step()?;
        wait_until("the position to rise", TIMEOUT, || {
            Ok(std::fs::read(&state_file)? != before)
        })?;
        anyhow::Ok(std::fs::File::open(&state_file)?.sync_data()?)
    };
    let guest = connect(cluster, "ash", "db")?;
    // The first raise may be left over from an earlier write.
    await_raise(&|| write(&guest, NEW))?;
    await_raise(&|| write(&guest, NEW))?;
    let before_flush = ash.snapshot_device()?;
    await_raise(&|| guest.execute(Request::Flush).map(drop))?;
    // A new disk is shown only once its host has reported it, so the position has been heard too.
    cluster.cli().disk_create("other", MIB, "ash")?;
    ash.roll_back_device(&before_flush)?;
    ash.start()
}

#[test]
fn a_device_reverted_to_between_a_write_and_its_flush_is_quarantined() -> Result<()> {
    with_faulty_devices(|cluster| {
        create_disk(cluster)?;
        lose_a_flushed_write(cluster)?;
        alert(cluster, "copy_quarantined").map(drop)
    })
}

#[test]
fn a_device_reverted_to_between_a_write_and_its_flush_is_rebuilt_from_its_standby() -> Result<()> {
    with_faulty_devices(|cluster| {
        create_disk(cluster)?;
        add_standby(cluster, "--sync")?;
        let first_copy = cluster.image("db", "ash")?;
        lose_a_flushed_write(cluster)?;
        wait_until("a new copy", TIMEOUT, || {
            Ok(cluster.image("db", "ash")? != first_copy)
        })?;
        assert_eq!(read(cluster, "ash", "db")?, NEW);
        Ok(())
    })
}

/// Writes and flushes `value` until the owner has stored a higher position three times. A whole round
/// of the stores that precede a report has then followed the first flush.
fn flush_across_reports(cluster: &Cluster, image: &Path, value: u8) -> Result<()> {
    let state_file = image.with_file_name("state");
    for _ in 0..3 {
        write_and_flush(cluster, "ash", value)?;
        let before = std::fs::read(&state_file)?;
        wait_until("the position to rise", TIMEOUT, || {
            write_and_flush(cluster, "ash", value)?;
            Ok(std::fs::read(&state_file)? != before)
        })?;
    }
    Ok(())
}

/// Waits until the disk has only its owner and its standby, and every alert has ended but the one
/// which says that those two share a rack.
fn await_no_old_copy(cluster: &Cluster) -> Result<()> {
    wait_for("the old copy and the alerts to go", TIMEOUT, || {
        let copies = cluster.cli().disk("db")?.copies;
        let mut alerts = cluster.cli().alerts()?;
        alerts.retain(|alert| alert.kind != "standby_shares_rack");
        ensure!(
            copies.len() == 2 && alerts.is_empty(),
            "{copies:?} {alerts:?}"
        );
        Ok(())
    })
}

#[test]
fn a_former_owner_is_kept_if_its_standby_was_reverted_before_the_failover() -> Result<()> {
    with_faulty_devices(|cluster| {
        let ash = cluster.node("ash");
        let birch = cluster.node("birch");
        let controller = cluster.node("controller-0");
        create_disk(cluster)?;
        add_standby(cluster, "--sync")?;
        let image = cluster.image("db", "ash")?;
        controller.kill();
        let old = birch.snapshot_device()?;
        flush_across_reports(cluster, &image, NEW)?;
        ash.cut_power(PowerLoss::Total)?;
        birch.roll_back_device(&old)?;
        controller.start()?;
        birch.start()?;
        // No survivor can know that the standby has gone back.
        wait_for("the failover", TIMEOUT, || {
            cluster.operate("standby promote db")
        })?;
        assert_eq!(read(cluster, "birch", "db")?, OLD);

        ash.start()?;
        ensure!(alert(cluster, "copy_kept")?.contains("--from ash"));
        cluster
            .cli()
            .wait_for_standby("db", StandbyState::Current)?;
        cluster.operate("disk recover db --as rescued --from ash")?;
        assert_eq!(read(cluster, "ash", "rescued")?, NEW);

        cluster.operate("disk discard-copy db --host ash")?;
        await_no_old_copy(cluster)
    })
}

#[test]
fn a_former_owner_that_is_ahead_only_by_unflushed_writes_seeds_the_new_standby() -> Result<()> {
    with_faulty_devices(|cluster| {
        let ash = cluster.node("ash");
        let birch = cluster.node("birch");
        create_disk(cluster)?;
        add_standby(cluster, "--sync")?;
        let image = cluster.image("db", "ash")?;
        // The open file keeps its inode number from being used again.
        let former_image = std::fs::File::open(&image)?;
        cluster.node("controller-0").kill();
        flush_across_reports(cluster, &image, NEW)?;
        write(&connect(cluster, "ash", "db")?, 3)?;
        birch.cut_power(PowerLoss::Total)?;
        // The standby may have synced that write by chance, but it cannot receive this one.
        let guest = connect(cluster, "ash", "db")?;
        let last_write = std::thread::spawn(move || write(&guest, 4));
        wait_until("the owner to be ahead", TIMEOUT, || {
            let mut first = [0];
            former_image.read_exact_at(&mut first, 0)?;
            Ok(first == [4])
        })?;
        ash.kill();
        let reply = last_write.join().expect("the guest does not panic");
        ensure!(
            reply.is_err(),
            "a write was acknowledged without the standby"
        );
        cluster.node("controller-0").start()?;
        birch.start()?;
        wait_for("the failover", TIMEOUT, || {
            cluster.operate("standby promote db")
        })?;
        let promoted = read(cluster, "birch", "db")?;
        ensure!(
            [NEW, 3].contains(&promoted),
            "the new owner reads {promoted}"
        );

        ash.start()?;
        cluster
            .cli()
            .wait_for_standby("db", StandbyState::Current)?;
        await_no_old_copy(cluster)?;
        assert_eq!(read(cluster, "birch", "db")?, promoted);
        assert_eq!(read(cluster, "ash", "db")?, promoted);
        let standby_image = std::fs::metadata(cluster.image("db", "ash")?)?;
        assert_eq!(standby_image.ino(), former_image.metadata()?.ino());
        Ok(())
    })
}
