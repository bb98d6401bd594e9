//! Owners that may have been rolled back, while the controller or replica that saw their later
//! state is out of reach. The tests call such a controller or replica a witness.

use std::os::unix::fs::FileExt;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use tidewater_acceptance::Connection;
use tidewater_device::Request;
use tidewater_rig::{Cluster, Run, StandbyState, TIMEOUT, wait_for, wait_until};

use crate::harness::{ClusterExt, MIB, with_cluster};
use crate::kept_copies::await_alert;
use crate::pasts::{Past, with_each_past};
use crate::waits::{Wait, ensure_kept, ensure_served};

const BLOCK_BYTES: u32 = 4096;
pub(crate) const OLD: u8 = 1;
pub(crate) const NEW: u8 = 2;

pub(crate) fn connect(cluster: &Cluster, host: &str, disk: &str) -> Result<Connection> {
    wait_for("the copy to serve", TIMEOUT, || {
        Connection::open(&cluster.node(host).copy_uri(disk))
    })
}

pub(crate) fn write(guest: &Connection, value: u8) -> Result<()> {
    guest.write(0, &[value; BLOCK_BYTES as usize])
}

pub(crate) fn write_and_flush(cluster: &Cluster, host: &str, value: u8) -> Result<()> {
    let guest = connect(cluster, host, "db")?;
    write(&guest, value)?;
    guest.execute(Request::Flush).map(drop)
}

pub(crate) fn read(cluster: &Cluster, host: &str, disk: &str) -> Result<u8> {
    Ok(connect(cluster, host, disk)?.read(0, BLOCK_BYTES)?[0])
}

pub(crate) fn alert(cluster: &Cluster, kind: &str) -> Result<String> {
    wait_for(kind, TIMEOUT, || {
        let mut alerts = cluster.cli().alerts()?.into_iter();
        Ok(alerts
            .find(|alert| alert.kind == kind)
            .context("it does not fire")?
            .message)
    })
}

pub(crate) fn create_disk(cluster: &Cluster) -> Result<()> {
    cluster.cli().disk_create("db", 64 * MIB, "ash")?;
    write_and_flush(cluster, "ash", OLD)
}

pub(crate) fn add_standby(cluster: &Cluster, flags: &str) -> Result<()> {
    cluster.operate(&format!("standby add db --to birch {flags}"))?;
    cluster
        .cli()
        .wait_for_standby("db", StandbyState::Current)
        .map(drop)
}

/// Copies the owner's directory without a restart, so that the copy is of the present epoch.
fn copy_owners_directory(cluster: &Cluster) -> Result<Past> {
    let ash = cluster.node("ash");
    ash.pause()?;
    let saved_state = Past::of(ash);
    ash.resume()?;
    saved_state
}

/// Makes a flushed write that only the standby witnesses, and then stops every process.
pub(crate) fn write_unwitnessed_and_stop(cluster: &Cluster) -> Result<()> {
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

pub(crate) fn ensure_owner_waits_for_birch(cluster: &Cluster) -> Result<Wait> {
    Wait::for_hosts(&["birch"], &["ash"]).await_shown(cluster)
}

/// The owner is known to be behind its async standby, which an operator then chooses.
fn ensure_standby_is_offered(cluster: &Cluster) -> Result<()> {
    let wait = Wait::for_choice(&["birch", "ash"]).await_shown(cluster)?;
    assert_eq!(read(cluster, "birch", "db")?, NEW);
    // An operator may look at the standby's data first, and the disk then still waits.
    cluster.operate("disk recover db --as rescued")?;
    assert_eq!(read(cluster, "birch", "rescued")?, NEW);
    wait.check(cluster.cli())?;
    wait.run_command(cluster.cli())?;
    ensure_served(cluster, "birch", NEW)
}

#[test]
fn a_rolled_back_owner_waits_for_its_late_sync_standby_and_is_rebuilt_from_it() -> Result<()> {
    with_each_past(|cluster| {
        create_disk(cluster)?;
        let old = copy_owners_directory(cluster)?;
        add_standby(cluster, "--sync")?;
        write_unwitnessed_and_stop(cluster)?;
        old.restore(cluster.node("ash"))?;
        start_all_but_birch(cluster)?;
        ensure_owner_waits_for_birch(cluster)?;

        // The owner must still wait after another restart.
        cluster.node("ash").kill();
        wait_until("the owner to be missed", TIMEOUT, || {
            let waiting = cluster.cli().disk("db")?.waiting;
            Ok(waiting.is_some_and(|waiting| waiting.hosts == ["ash", "birch"]))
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
            ensure_standby_is_offered(cluster)
        })
    })
}

#[test]
fn a_standby_that_is_ahead_of_a_force_started_disk_is_kept_even_after_a_move() -> Result<()> {
    with_each_past(|cluster| {
        create_disk(cluster)?;
        ensure!(
            cluster
                .refusal("disk force-start db")?
                .contains("not waiting")
        );
        let old = copy_owners_directory(cluster)?;
        add_standby(cluster, "--sync")?;
        write_unwitnessed_and_stop(cluster)?;
        old.restore(cluster.node("ash"))?;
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
        old.restore(ash)?;
        Command::new("sh")
            .args(["-c", "rm intents.*"])
            .current_dir(directory)
            .run()?;
        cluster.node("birch").start()?;
        start_all_but_birch(cluster)?;
        ensure_standby_is_offered(cluster)
    })
}

#[test]
fn a_standby_is_kept_if_an_operator_starts_an_owner_that_went_back_with_the_registry() -> Result<()>
{
    with_each_past(|cluster| {
        let ash = cluster.node("ash");
        let controller = cluster.node("controller-0");
        create_disk(cluster)?;
        add_standby(cluster, "")?;
        controller.kill();
        let old_registry = controller.save_state()?;
        let old_owner = copy_owners_directory(cluster)?;
        controller.start()?;
        for _ in 0..3 {
            ash.restart()?;
            write_and_flush(cluster, "ash", OLD)?;
        }
        write_unwitnessed_and_stop(cluster)?;
        controller.roll_back(&old_registry)?;
        old_owner.restore(ash)?;
        start_all_but_birch(cluster)?;
        ensure_owner_waits_for_birch(cluster)?;
        cluster.operate("disk force-start db")?;
        write_and_flush(cluster, "ash", 3)?;

        cluster.node("birch").start()?;
        ensure_kept(cluster, "birch", NEW)?;
        ensure_served(cluster, "ash", 3)
    })
}

/// A registry that has restarted may have forgotten a forced start from that standby.
#[test]
fn a_killed_owner_waits_for_its_async_standby_only_if_the_controller_has_restarted() -> Result<()> {
    with_cluster(|cluster| {
        let (ash, birch) = (cluster.node("ash"), cluster.node("birch"));
        create_disk(cluster)?;
        add_standby(cluster, "")?;
        write_unwitnessed_and_stop(cluster)?;
        start_all_but_birch(cluster)?;
        ensure_owner_waits_for_birch(cluster)?;
        birch.start()?;
        assert_eq!(read(cluster, "ash", "db")?, NEW);

        ash.kill();
        birch.kill();
        ash.start()?;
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
        let old = birch.save_state();
        birch.resume()?;
        write_unwitnessed_and_stop(cluster)?;
        birch.roll_back(&old?)?;
        cluster.node("controller-0").start()?;
        birch.start()?;
        cluster.wait_until_up()?;
        cluster.refusal("standby promote db")?;
        cluster.operate("host waive ash")?;
        Wait::for_choice(&["birch"]).await_shown(cluster)?;
        assert_eq!(read(cluster, "birch", "db")?, OLD);
        let refusal = cluster.refusal("standby promote db")?;
        ensure!(refusal.contains("force-start"), "{refusal}");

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
