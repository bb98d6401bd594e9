//! Hosts that lose power, or whose block device is reverted to a snapshot. The tests in
//! `rollbacks.rs` put a copy of a directory back instead.

use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::time::Duration;

use anyhow::{Result, ensure};
use tidewater_device::Request;
use tidewater_rig::{
    Cluster, FileSystem, PowerLoss, StandbyState, TIMEOUT, have_root, wait_for, wait_until,
};

use crate::harness::{ClusterExt, MIB, run_scenario, three_hosts};
use crate::rollbacks::{
    NEW, OLD, add_standby, alert, connect, create_disk, ensure_owner_waits_for_birch, read, write,
    write_and_flush,
};
use crate::verifying::{damage, damaged_byte};
use crate::waits::{Wait, ensure_served};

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
fn after_a_power_cut_an_owner_waits_for_the_dead_destination_of_its_move() -> Result<()> {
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
        ensure_owner_waits_for_birch(cluster)?;
        cluster.operate("disk force-start db")?;
        write_and_flush(cluster, "ash", 3)?;

        ash.cut_power(PowerLoss::Total)?;
        controller.restart()?;
        ash.start()?;
        ensure_owner_waits_for_birch(cluster)?;
        cluster.node("birch").start()?;
        ensure_served(cluster, "ash", 3)?;
        cluster.cli().move_complete(&job.id, &["--wait"])?;
        assert_eq!(read(cluster, "birch", "db")?, 3);
        Ok(())
    })
}

#[test]
fn after_a_power_cut_an_owner_carries_on_once_its_dead_sync_standby_is_waived() -> Result<()> {
    with_faulty_devices(|cluster| {
        create_disk(cluster)?;
        add_standby(cluster, "--sync")?;
        write_and_flush(cluster, "ash", NEW)?;
        cluster.node("ash").cut_power(PowerLoss::Total)?;
        cluster.node("birch").kill();
        cluster.node("ash").start()?;
        ensure_owner_waits_for_birch(cluster)?.run_command(cluster.cli())?;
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
        let before_flush = ash.save_device()?;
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

/// Unless a heartbeat has come in between, the standby has the flush only as its tail.
#[test]
fn a_sync_standby_that_has_restarted_still_protects_the_last_flush() -> Result<()> {
    with_faulty_devices(|cluster| {
        let [ash, birch] = ["ash", "birch"].map(|host| cluster.node(host));
        create_disk(cluster)?;
        add_standby(cluster, "--sync")?;
        write_and_flush(cluster, "ash", OLD)?;
        let guest = connect(cluster, "ash", "db")?;
        cluster.node("controller-0").pause()?;
        // The first write after a pause is followed by a checkpoint, which would store the position too.
        std::thread::sleep(std::time::Duration::from_millis(250));
        let before_write = ash.save_device()?;
        write(&guest, NEW)?;
        guest.execute(Request::Flush)?;
        birch.kill();
        ash.kill();
        cluster.node("controller-0").resume()?;
        ash.roll_back_device(&before_write)?;
        birch.start()?;
        ash.start()?;
        ensure_served(cluster, "ash", NEW)
    })
}

#[test]
fn an_owner_takes_no_block_from_a_sync_standby_that_is_known_to_differ() -> Result<()> {
    const POINT: &str = "batch-before-intent";
    with_faulty_devices(|cluster| {
        let [ash, birch] = ["ash", "birch"].map(|host| cluster.node(host));
        create_disk(cluster)?;
        add_standby(cluster, "--sync")?;
        damage(cluster, "birch")?.sync_all()?;
        ensure!(cluster.refusal("disk verify db")?.contains("differ"));
        alert(cluster, "copy_differs")?;
        let guest = connect(cluster, "ash", "db")?;
        ash.stall_at(POINT, Duration::from_secs(600))?;
        std::thread::scope(|scope| {
            // This shares a block with the damage, and may get no answer.
            scope.spawn(move || guest.write((1 << 20) + 512, &[NEW; 512]));
            let stalled = wait_until("the stall", TIMEOUT, || Ok(!ash.is_stall_pending(POINT)));
            // A power cut alone would leave the guest waiting.
            ash.kill();
            ash.cut_power(PowerLoss::Total).and(stalled)
        })?;
        birch.restart()?;
        ash.start()?;
        ensure_served(cluster, "ash", OLD)?;
        assert_eq!(damaged_byte(cluster, "db", "ash")?, 0);
        Ok(())
    })
}

/// The owner is also restarted, and cut off from its standby, before it has the write again.
#[test]
fn an_owner_takes_a_flush_that_nobody_has_heard_of_back_from_its_async_standby() -> Result<()> {
    with_faulty_devices(|cluster| {
        let ash = cluster.node("ash");
        create_disk(cluster)?;
        add_standby(cluster, "")?;
        let guest = connect(cluster, "ash", "db")?;
        guest.execute(Request::Flush)?;
        // A write into a hole needs a sync of the image itself. Any sync on the device would save another.
        guest.write(8 * MIB, &[NEW; 4096])?;
        let written = |host| anyhow::Ok(connect(cluster, host, "db")?.read(8 * MIB, 512)?[0]);
        wait_until("the standby to have it", TIMEOUT, || {
            Ok(written("birch")? == NEW)
        })?;
        // The device is left as a snapshot from now would be, if a flush followed and nobody heard of it.
        ash.cut_power(PowerLoss::Total)?;
        cluster.partition(&["ash"], &["birch"])?;
        ash.start()?;
        // The tracker syncs the image every few seconds. If it has just done so, there is nothing to wait for.
        wait_until("the owner to serve or to say why not", TIMEOUT, || {
            let mut alerts = cluster.cli().alerts()?.into_iter();
            let command = "`tidewater standby remove db`";
            Ok(
                alerts.any(|it| it.kind == "copy_error" && it.message.contains(command))
                    || cluster.cli().disk("db")?.epoch > 1,
            )
        })?;
        ash.kill();
        ash.start()?;
        cluster.heal()?;
        ensure_served(cluster, "ash", OLD)?;
        assert_eq!(written("ash")?, NEW);
        Ok(())
    })
}

#[test]
fn an_owner_takes_a_flush_that_nobody_has_heard_of_back_from_its_destination() -> Result<()> {
    with_faulty_devices(|cluster| {
        let ash = cluster.node("ash");
        create_disk(cluster)?;
        let job = cluster.hold("db", "birch")?;
        let guest = connect(cluster, "ash", "db")?;
        // The log has the data of a guest that has flushed lately, unless that writes this much.
        for offset in (4..12).map(|at| at * MIB) {
            guest.write(offset, &vec![NEW; 1 << 20])?;
        }
        let (image, last) = (
            std::fs::File::open(cluster.image("db", "birch")?)?,
            12 * MIB - 512,
        );
        wait_until("the destination to have it", TIMEOUT, || {
            let mut byte = [0];
            image.read_exact_at(&mut byte, last)?;
            Ok(byte == [NEW])
        })?;
        ash.cut_power(PowerLoss::Total)?;
        cluster.partition(&["ash"], &["birch"])?;
        ash.start()?;
        // The tracker syncs the image every few seconds. If it has just done so, there is nothing to wait for.
        wait_until("the owner to serve or to say why not", TIMEOUT, || {
            let command = format!("`tidewater move abort {}`", job.id);
            let mut alerts = cluster.cli().alerts()?.into_iter();
            Ok(alerts.any(|it| it.message.contains(&command))
                || cluster.cli().disk("db")?.epoch > 1)
        })?;
        ash.kill();
        ash.start()?;
        cluster.heal()?;
        ensure_served(cluster, "ash", OLD)?;
        assert_eq!(connect(cluster, "ash", "db")?.read(last, 512)?[0], NEW);
        Ok(())
    })
}

/// The standby could not send the trimmed bytes within the test's limit.
#[test]
fn an_owner_takes_a_large_trim_back_from_its_async_standby_without_reading_it() -> Result<()> {
    const SIZE_BYTES: u64 = 16 << 30;
    with_faulty_devices(|cluster| {
        let ash = cluster.node("ash");
        cluster.operate("rack set south --uplink 10MB")?;
        cluster.cli().disk_create("db", SIZE_BYTES, "ash")?;
        write_and_flush(cluster, "ash", OLD)?;
        cluster.operate("standby add db --to cedar")?;
        cluster
            .cli()
            .wait_for_standby("db", StandbyState::Current)?;
        let guest = connect(cluster, "ash", "db")?;
        for offset in (0..SIZE_BYTES).step_by(1 << 30) {
            guest.execute(Request::Zero {
                offset,
                length: 1 << 30,
                fua: false,
            })?;
        }
        guest.write(8 * MIB, &[NEW; 4096])?;
        let written = |host| anyhow::Ok(connect(cluster, host, "db")?.read(8 * MIB, 512)?[0]);
        wait_until("the standby to have it", TIMEOUT, || {
            Ok(written("cedar")? == NEW)
        })?;
        ash.cut_power(PowerLoss::Total)?;
        ash.start()?;
        ensure_served(cluster, "ash", 0)?;
        assert_eq!(written("ash")?, NEW);
        Ok(())
    })
}

/// Cuts the owner's power while 64 MiB that its asynchronous standby has are not synced.
fn lose_a_burst_of_writes(cluster: &Cluster) -> Result<()> {
    cluster.cli().disk_create("db", 128 * MIB, "ash")?;
    write_and_flush(cluster, "ash", OLD)?;
    cluster.operate("standby add db --to cedar")?;
    cluster
        .cli()
        .wait_for_standby("db", StandbyState::Current)?;
    let guest = connect(cluster, "ash", "db")?;
    for mib in 8..72 {
        guest.write(mib * MIB, &vec![NEW; 1 << 20])?;
    }
    wait_until("the standby to have it", TIMEOUT, || {
        Ok(connect(cluster, "cedar", "db")?.read(71 * MIB, 512)?[0] == NEW)
    })?;
    cluster.node("ash").cut_power(PowerLoss::Total)
}

/// Starts the owner, and waits for an alert that says `words`. The tracker syncs the image every few seconds.
/// If it had just done so, the owner has nothing to wait for, and serves instead.
fn ensure_owner_serves_or_says(cluster: &Cluster, words: &str) -> Result<()> {
    cluster.node("ash").start()?;
    wait_until("the owner to serve or to say why not", TIMEOUT, || {
        let mut alerts = cluster.cli().alerts()?.into_iter();
        Ok(
            alerts.any(|it| it.kind == "copy_error" && it.message.contains(words))
                || cluster.cli().disk("db")?.epoch > 1,
        )
    })
}

#[test]
fn an_owner_that_is_slow_to_take_its_writes_back_says_how_to_end_the_wait() -> Result<()> {
    with_faulty_devices(|cluster| {
        lose_a_burst_of_writes(cluster)?;
        cluster.operate("rack set south --uplink 100KB")?;
        ensure_owner_serves_or_says(cluster, "`tidewater standby remove db`")?;
        // The owner cannot tell a slow link from storage of its own that has stalled.
        for alert in cluster.cli().alerts()? {
            let advice = alert.message;
            assert!(!advice.contains("still reading") || advice.contains("disk recover"));
        }
        cluster.operate("standby remove db")?;
        ensure_served(cluster, "ash", OLD)
    })
}

#[test]
fn an_owner_with_no_room_for_the_writes_it_takes_back_says_to_save_the_standby() -> Result<()> {
    with_faulty_devices(|cluster| {
        let ash = cluster.node("ash");
        lose_a_burst_of_writes(cluster)?;
        ash.restore_power()?;
        ash.fill_file_system()?;
        ensure_owner_serves_or_says(cluster, "`tidewater disk recover db --as NEW`")?;
        cluster.operate("disk recover db --as saved")?;
        let saved = connect(cluster, "cedar", "saved")?;
        assert_eq!(saved.read(71 * MIB, 512)?[0], NEW);
        cluster.operate("standby remove db")?;
        ensure_served(cluster, "ash", OLD)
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
    let before_flush = ash.save_device()?;
    await_raise(&|| guest.execute(Request::Flush).map(drop))?;
    // A new disk is shown only once its host has reported it, so the position has been heard too.
    cluster.cli().disk_create("other", MIB, "ash")?;
    ash.roll_back_device(&before_flush)?;
    ash.start()
}

#[test]
fn a_device_reverted_to_between_a_write_and_its_flush_waits_for_an_operator() -> Result<()> {
    with_faulty_devices(|cluster| {
        create_disk(cluster)?;
        lose_a_flushed_write(cluster)?;
        Wait::for_choice(&["ash"]).await_shown(cluster).map(drop)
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

/// Writes and flushes `value` until the copy with `image` has stored a higher position three times.
/// A whole round of its stores has then followed the first flush.
pub(crate) fn flush_across_reports(cluster: &Cluster, image: &Path, value: u8) -> Result<()> {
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
        let old = birch.save_device()?;
        flush_across_reports(cluster, &image, NEW)?;
        ash.cut_power(PowerLoss::Total)?;
        birch.roll_back_device(&old)?;
        controller.start()?;
        birch.start()?;
        // No survivor can know whether the standby has gone back, so an operator must choose it.
        Wait::for_hosts(&["ash"], &["birch"])
            .await_shown(cluster)?
            .run_command(cluster.cli())?;
        let wait = Wait::for_choice(&["birch"]).await_shown(cluster)?;
        cluster.refusal("standby promote db")?;
        wait.run_command(cluster.cli())?;
        ensure_served(cluster, "birch", OLD)?;

        ash.start()?;
        ensure!(alert(cluster, "copy_kept")?.contains("--from ash"));
        cluster.wait_until_up()?;
        cluster.operate("standby add db --to ash --sync")?;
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
        flush_across_reports(cluster, &image, NEW)?;
        // The owner cannot have its standby dropped.
        cluster.partition(&["ash"], &["controller-0"])?;
        write(&connect(cluster, "ash", "db")?, 3)?;
        birch.kill();
        // The standby has that write, but it cannot receive this one.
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
        birch.start()?;
        wait_for("the failover", TIMEOUT, || {
            cluster.operate("standby promote db")
        })?;
        let promoted = read(cluster, "birch", "db")?;
        ensure!(
            [NEW, 3].contains(&promoted),
            "the new owner reads {promoted}"
        );
        cluster.heal()?;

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
