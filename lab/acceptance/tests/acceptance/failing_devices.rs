//! A device that rejects writes for a while, under a file system that stays mounted.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use tidewater_acceptance::Connection;
use tidewater_device::Request;
use tidewater_rig::{
    Cluster, DeviceFault, FileSystem, Node, Operation, PowerLoss, Run, StandbyState, TIMEOUT,
    have_root, wait_for, wait_until,
};

use crate::harness::{ClusterExt, MIB, run_scenario, three_hosts};

/// Makes the disk "db" on ash, and returns a guest that has not flushed its last write.
fn unflushed_guest(cluster: &Cluster) -> Result<Connection> {
    cluster.cli().disk_create("db", 16 * MIB, "ash")?;
    let guest = Connection::open(&cluster.node("birch").follow_uri("db"))?;
    guest.write(0, &[1; 4096])?;
    guest.execute(Request::Flush)?;
    guest.write(0, &[2; 4096])?;
    Ok(guest)
}

/// Has the drive refuse writes to ash's `files`, so that the next sync of the image of "db" fails.
fn fail_next_sync(cluster: &Cluster, files: Vec<PathBuf>) -> Result<()> {
    let (ash, image) = (cluster.node("ash"), cluster.image("db", "ash")?);
    let file = File::options().write(true).open(&image)?;
    ash.break_device(DeviceFault::FailingIn(Operation::Write, files))?;
    // The agent leaves nothing in the page cache, so its sync needs this page to fail on.
    Ok(file.write_all_at(&[2; 4096], 0)?)
}

fn wait_for_log(host: &Node, words: &str, times: usize) -> Result<()> {
    wait_until(words, TIMEOUT, || {
        Ok(host.log()?.matches(words).count() >= times)
    })
}

/// The agent's own sync tells a page's failure from its flush's. So the drive goes on, and no power cut tells the guest.
#[test]
fn a_guest_is_dropped_after_a_failed_sync_that_the_state_file_could_not_record() -> Result<()> {
    if !have_root() {
        return Ok(());
    }
    let hosts = three_hosts()?
        .namespaces()
        .file_systems(FileSystem::Ext4, 512 * MIB);
    run_scenario(hosts.faulty_devices(), |cluster| {
        let ash = cluster.node("ash");
        let guest = unflushed_guest(cluster)?;
        let image = cluster.image("db", "ash")?;
        // A state file on bad sectors would be moved off them.
        let state = image.with_file_name("state");
        Command::new("chattr").arg("+i").arg(&state).run()?;
        fail_next_sync(cluster, vec![image])?;
        wait_for_log(ash, "storing the copy's state failed", 1)?;
        wait_for_log(ash, "closed uncleanly", 1)?;
        ash.drop_caches()?;
        ash.repair_device()?;
        Command::new("chattr").arg("-i").arg(&state).run()?;

        wait_for_log(ash, "serving epoch=2", 1)?;
        ensure!(
            guest.execute(Request::Flush).is_err(),
            "a flush hid the loss of a write"
        );
        Ok(())
    })
}

/// A guest's flush cannot tell a page's failure from its flush's, so it stops the drive.
#[test]
fn a_guest_is_dropped_after_a_failed_sync_that_has_stopped_the_drive() -> Result<()> {
    if !have_root() {
        return Ok(());
    }
    let hosts = three_hosts()?
        .namespaces()
        .file_systems(FileSystem::Ext4, 512 * MIB);
    run_scenario(hosts.faulty_devices(), |cluster| {
        let ash = cluster.node("ash");
        let guest = unflushed_guest(cluster)?;
        fail_next_sync(cluster, ash.data_files()?)?;
        // If a sync of the agent's own has stopped the drive first, this flush gets its error only once ash serves again.
        std::thread::scope(|scope| {
            let flush = scope.spawn(|| guest.execute(Request::Flush));
            wait_for_log(ash, "closed uncleanly", 1)?;
            ash.drop_caches()?;
            ash.repair_device()?;
            if ash.log()?.contains("so its drive is stopped") {
                ash.kill();
                let refusals = ash.log()?.matches("cannot open a copy").count();
                ash.start()?;
                wait_for_log(ash, "cannot open a copy", refusals + 1)?;
                ensure!(
                    !ash.log()?.contains("serving epoch=2"),
                    "a stopped drive has served"
                );
                ash.cut_power(PowerLoss::Total)?;
                ash.start()?;
            }

            wait_for_log(ash, "serving epoch=2", 1)?;
            ensure!(
                flush.join().expect("the flush is answered").is_err(),
                "the device took the write"
            );
            Ok(())
        })?;
        ensure!(
            guest.execute(Request::Flush).is_err(),
            "a flush hid the loss of a write"
        );
        Ok(())
    })
}

/// Has the drive refuse writes to `image`, and keeps its copy from moving a block elsewhere. The copy first tries a new
/// block out in a file, and a directory now has that file's name.
fn refuse_writes_to(host: &Node, image: PathBuf) -> Result<()> {
    std::fs::create_dir(image.with_file_name("trial"))?;
    host.break_device(DeviceFault::FailingIn(Operation::Write, vec![image]))
}

#[test]
fn a_write_that_the_image_refuses_for_a_while_is_still_read_and_moves_with_the_disk() -> Result<()>
{
    if !have_root() {
        return Ok(());
    }
    let hosts = three_hosts()?
        .namespaces()
        .file_systems(FileSystem::Ext4, 512 * MIB);
    run_scenario(hosts.faulty_devices(), |cluster| {
        let ash = cluster.node("ash");
        cluster.cli().disk_create("db", 16 * MIB, "ash")?;
        let guest = Connection::open(&cluster.node("birch").follow_uri("db"))?;
        guest.write(0, &[1; 4096])?;
        guest.execute(Request::Flush)?;
        let job = cluster.hold("db", "cedar")?;
        let image = cluster.image("db", "ash")?;

        refuse_writes_to(ash, image)?;
        guest.write(0, &[2; 2048])?;
        wait_until("the image to refuse the write", TIMEOUT, || {
            Ok(ash
                .log()?
                .contains("cannot apply the guest's staged writes"))
        })?;
        ash.drop_caches()?;
        ensure!(guest.read(0, 4096)?[0] == 2, "the guest read old data");
        ensure!(
            guest.execute(Request::Flush).is_err(),
            "the device took the write"
        );
        ash.repair_device()?;

        cluster.operate(&format!("move complete {} --wait", job.id))?;
        guest.execute(Request::Flush)?;
        ensure!(guest.read(0, 4096)?[0] == 2, "the write was lost");
        Ok(())
    })
}

/// XFS gives the blocks that were freed last to the next write, and here those are bad.
#[test]
fn a_flushed_write_is_moved_off_several_bad_blocks_on_xfs() -> Result<()> {
    move_a_flushed_write_on_xfs::<{ 4 * 4096 }>()
}

#[test]
fn a_flushed_write_is_moved_off_forty_bad_blocks_on_xfs() -> Result<()> {
    move_a_flushed_write_on_xfs::<{ 40 * 4096 }>()
}

fn move_a_flushed_write_on_xfs<const BYTES: usize>() -> Result<()> {
    if !have_root() {
        return Ok(());
    }
    let hosts = three_hosts()?
        .namespaces()
        .file_systems(FileSystem::Xfs, 512 * MIB);
    run_scenario(hosts.faulty_devices(), |cluster| {
        let (ash, cli) = (cluster.node("ash"), cluster.cli());
        cli.disk_create("db", 16 * MIB, "ash")?;
        cli.standby_add("db", &["--to", "birch"])?;
        cli.wait_for_standby("db", StandbyState::Current)?;
        let guest = Connection::open(&ash.copy_uri("db"))?;
        let write_and_flush = |value| {
            guest.write(0, &[value; BYTES])?;
            guest.execute(Request::Flush)
        };
        let image = cluster.image("db", "ash")?;
        // A flush needs the image if it finds the log full, so a try may fail.
        wait_for("the log to take a refused write", TIMEOUT, || {
            ash.repair_device()?;
            for _ in 0..10 {
                write_and_flush(1)?;
            }
            let files = vec![image.clone()];
            ash.break_device(DeviceFault::FailingIn(Operation::Write, files))?;
            write_and_flush(2)?;
            Ok(())
        })?;

        ash.restart()?;
        let read = wait_for("the disk to be served", TIMEOUT, || {
            Connection::open(&ash.copy_uri("db"))?.read(0, BYTES.try_into()?)
        })?;
        ensure!(read[..] == [2; BYTES], "the write was lost");
        Ok(())
    })
}

/// The owner cannot hand over. It must not drop its standby either, once that has fenced it.
#[test]
fn a_promotion_takes_the_disk_from_an_image_that_refuses_a_write() -> Result<()> {
    if !have_root() {
        return Ok(());
    }
    let hosts = three_hosts()?
        .namespaces()
        .file_systems(FileSystem::Ext4, 512 * MIB);
    run_scenario(hosts.faulty_devices(), |cluster| {
        let (ash, cli) = (cluster.node("ash"), cluster.cli());
        cli.disk_create("db", 16 * MIB, "ash")?;
        let guest = Connection::open(&ash.follow_uri("db"))?;
        guest.write(0, &[1; 8192])?;
        guest.execute(Request::Flush)?;
        cli.standby_add("db", &["--to", "birch", "--sync"])?;
        cli.wait_for_standby("db", StandbyState::Current)?;
        let image = cluster.image("db", "ash")?;
        refuse_writes_to(ash, image)?;
        guest.write(0, &[2; 2048])?;
        wait_until("the image to refuse the write", TIMEOUT, || {
            Ok((ash.log()?).contains("cannot apply the guest's staged writes"))
        })?;

        cli.standby_promote("db")?;
        let guest = Connection::open(&cluster.node("birch").copy_uri("db"))?;
        ensure!(guest.read(0, 4096)?[0] == 2, "the write was lost");
        Ok(())
    })
}

#[test]
fn a_controller_recovers_from_a_failed_sync_and_shows_only_what_its_device_has() -> Result<()> {
    if !have_root() {
        return Ok(());
    }
    let hosts = three_hosts()?.file_systems(FileSystem::Xfs, 512 * MIB);
    let hosts = hosts.faulty_devices().machine("cedar", &["controller-0"]);
    run_scenario(hosts, |cluster| {
        let controller = cluster.node("controller-0");
        let create = |name: &str| cluster.cli().disk_create(name, MIB, "ash");
        let names = || -> Result<Vec<_>> {
            let disks = cluster.operate("disk list")?;
            let disks = disks.as_array().context("no list")?;
            Ok(disks.iter().map(|disk| disk["name"].clone()).collect())
        };
        create("before")?;

        let files = controller.data_files()?;
        controller.break_device(DeviceFault::FailingIn(Operation::Write, files))?;
        let failure = create("during")
            .err()
            .context("the device took the write")?;
        ensure!(!failure.is_refusal(), failure);
        controller.repair_device()?;
        let shown = wait_for("the registry to be back", TIMEOUT, names)?;
        ensure!(shown.contains(&"before".into()));

        controller.kill();
        controller.drop_caches()?;
        controller.start()?;
        assert_eq!(wait_for("the controller to start", TIMEOUT, names)?, shown);
        cluster.wait_until_up()?;
        create("after")?;
        Ok(())
    })
}
