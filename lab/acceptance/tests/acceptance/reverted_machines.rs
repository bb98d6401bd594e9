//! One machine boots from a snapshot, at a moment when nobody who is present can prove that.

use std::os::unix::fs::FileExt;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use tidewater_rig::{
    Builder, Cluster, FileSystem, StandbyState, TIMEOUT, have_root, wait_for, wait_until,
};

use crate::harness::{ClusterExt, MIB, run_scenario, three_hosts};
use crate::rollbacks::{NEW, OLD, add_standby, create_disk, read, write_and_flush};
use crate::waits::{Wait, assert_serves_nothing, ensure_kept, ensure_served};

/// Runs a scenario on machines that have a file system each.
pub(crate) fn with_machines(
    builder: Builder,
    scenario: impl FnOnce(&Cluster) -> Result<()>,
) -> Result<()> {
    if !have_root() {
        return Ok(());
    }
    run_scenario(builder.file_systems(FileSystem::Ext4, 1024 * MIB), scenario)
}

/// How a machine's older state is put back.
#[derive(Clone, Copy)]
enum Revert {
    Device,
    CopiedFiles,
}

/// The only controller shares the machine of `ash`, which owns the disk. That machine goes back to
/// before `change`, and `check` runs once it has been started again. The other hosts stay up.
fn revert_owner_and_registry(
    revert: Revert,
    change: impl FnOnce(&Cluster) -> Result<()>,
    check: impl FnOnce(&Cluster) -> Result<()>,
) -> Result<()> {
    let hosts = three_hosts()?.machine("ash", &["controller-0"]);
    with_machines(hosts, |cluster| {
        let ash = cluster.node("ash");
        let controller = cluster.node("controller-0");
        create_disk(cluster)?;
        match revert {
            Revert::Device => {
                let saved_state = ash.save_device()?;
                change(cluster)?;
                ash.roll_back_device(&saved_state)?;
            }
            Revert::CopiedFiles => {
                ash.pause()?;
                controller.pause()?;
                let (copies, store) = (ash.save_state()?, controller.save_state()?);
                controller.resume()?;
                ash.resume()?;
                change(cluster)?;
                controller.roll_back(&store)?;
                ash.roll_back(&copies)?;
            }
        }
        // The other hosts are slow to reach the controller, so that its own host answers first.
        cluster.partition(&["birch", "cedar"], &["controller-0"])?;
        cluster.start_machine("ash")?;
        Wait::for_hosts(&["birch", "cedar"], &["ash"]).await_shown(cluster)?;
        cluster.heal()?;
        check(cluster)
    })
}

fn revert_to_before_a_move(revert: Revert) -> Result<()> {
    let change = |cluster: &Cluster| {
        cluster.move_to("db", "birch")?;
        write_and_flush(cluster, "birch", NEW)
    };
    revert_owner_and_registry(revert, change, |cluster| {
        wait_until("the true owner to be named", TIMEOUT, || {
            assert_serves_nothing(cluster, "ash");
            Ok(cluster.cli().disk("db")?.owner == "birch")
        })?;
        ensure_served(cluster, "birch", NEW)?;
        ensure_kept(cluster, "ash", OLD)?;
        assert_serves_nothing(cluster, "ash");
        Ok(())
    })
}

#[test]
fn a_disk_stays_where_it_moved_when_its_source_and_the_registry_are_reverted() -> Result<()> {
    revert_to_before_a_move(Revert::Device)
}

#[test]
fn a_disk_stays_where_it_moved_when_its_source_and_the_registry_are_copied_back() -> Result<()> {
    revert_to_before_a_move(Revert::CopiedFiles)
}

fn revert_to_before_a_standby(revert: Revert) -> Result<()> {
    let change = |cluster: &Cluster| {
        add_standby(cluster, "--sync")?;
        write_and_flush(cluster, "ash", NEW)
    };
    revert_owner_and_registry(revert, change, |cluster| {
        let choice = || Wait::for_choice(&["birch", "ash"]).await_shown(cluster);
        choice()?;
        // The registry lists no standby. Whether or not this is accepted, it must not overwrite the
        // only copy that has the last write.
        if let Err(error) = cluster
            .cli()
            .standby_add("db", &["--to", "birch", "--sync"])
        {
            ensure!(error.is_refusal(), error);
        }
        choice()?.run_command(cluster.cli())?;
        ensure_served(cluster, "birch", NEW)?;
        ensure_kept(cluster, "ash", OLD)
    })
}

#[test]
fn a_forgotten_standby_is_offered_when_its_owner_and_the_registry_are_reverted() -> Result<()> {
    revert_to_before_a_standby(Revert::Device)
}

#[test]
fn a_forgotten_standby_is_offered_when_its_owner_and_the_registry_are_copied_back() -> Result<()> {
    revert_to_before_a_standby(Revert::CopiedFiles)
}

/// How long a replica stays away, to show that no timer ends its owner's wait.
const ABSENCE: Duration = Duration::from_secs(14);

/// `replicate` gives the disk a replica on `birch`. Both hosts lose the controller, and the guest
/// writes. The owner then returns from before that write, well ahead of its replica.
fn revert_owner_of_late_replica(
    replicate: impl FnOnce(&Cluster) -> Result<()>,
    check: impl FnOnce(&Cluster) -> Result<()>,
) -> Result<()> {
    with_machines(three_hosts()?, |cluster| {
        let (ash, birch) = (cluster.node("ash"), cluster.node("birch"));
        create_disk(cluster)?;
        replicate(cluster)?;
        let image = cluster.image("db", "birch")?;
        let replica = std::fs::File::open(&image)?;
        cluster.partition(&["ash", "birch"], &["controller-0"])?;
        let saved_state = ash.save_device()?;
        write_and_flush(cluster, "ash", NEW)?;
        wait_until("the replica to have the write", TIMEOUT, || {
            let mut first = [0];
            replica.read_exact_at(&mut first, 0)?;
            Ok(first == [NEW])
        })?;
        birch.kill();
        ash.roll_back_device(&saved_state)?;
        cluster.heal()?;
        ash.start()?;

        let started = Instant::now();
        let wait = Wait::for_hosts(&["birch"], &["ash"]).await_shown(cluster)?;
        wait_until("the replica's absence to end", TIMEOUT, || {
            assert_serves_nothing(cluster, "ash");
            Ok(started.elapsed() > ABSENCE)
        })?;
        wait.await_shown(cluster)?;
        birch.start()?;
        check(cluster)
    })
}

#[test]
fn a_reverted_owner_waits_without_limit_for_its_sync_standby_and_is_rebuilt() -> Result<()> {
    revert_owner_of_late_replica(
        |cluster| add_standby(cluster, "--sync"),
        |cluster| {
            let first = wait_for("the rebuilt copy", TIMEOUT, || read(cluster, "ash", "db"))?;
            assert_eq!(first, NEW);
            ensure_served(cluster, "ash", NEW)
        },
    )
}

#[test]
fn a_reverted_owner_waits_without_limit_for_its_async_standby_which_is_offered() -> Result<()> {
    revert_owner_of_late_replica(
        |cluster| add_standby(cluster, ""),
        |cluster| {
            let wait = Wait::for_choice(&["birch", "ash"]).await_shown(cluster)?;
            wait.run_command(cluster.cli())?;
            ensure_served(cluster, "birch", NEW)?;
            ensure_kept(cluster, "ash", OLD)
        },
    )
}

/// A move's destination is never offered, because it need not hold any one point of the disk.
#[test]
fn a_reverted_owner_waits_without_limit_for_its_moves_destination_which_is_kept() -> Result<()> {
    revert_owner_of_late_replica(
        |cluster| cluster.hold("db", "birch").map(drop),
        |cluster| {
            let wait = Wait::for_choice(&["ash"]).await_shown(cluster)?;
            wait.run_command(cluster.cli())?;
            ensure_served(cluster, "ash", OLD)?;
            ensure_kept(cluster, "birch", NEW)
        },
    )
}

/// Reverts the sync standby to before a flushed write, while its owner dies and the controller
/// restarts. The owner stays down.
fn revert_standby_unseen(cluster: &Cluster) -> Result<()> {
    let birch = cluster.node("birch");
    create_disk(cluster)?;
    add_standby(cluster, "--sync")?;
    let saved_state = birch.save_device()?;
    write_and_flush(cluster, "ash", NEW)?;
    cluster.node("controller-0").kill();
    cluster.node("ash").kill();
    birch.roll_back_device(&saved_state)?;
    cluster.node("controller-0").start()?;
    birch.start()?;
    cluster.wait_until_up()
}

#[test]
fn a_reverted_sync_standby_is_not_promoted_and_catches_up_once_its_owner_returns() -> Result<()> {
    with_machines(three_hosts()?, |cluster| {
        revert_standby_unseen(cluster)?;
        cluster.refusal("standby promote db")?;
        let wait = Wait::for_hosts(&["ash"], &["birch"]).await_shown(cluster)?;
        wait.run_command(cluster.cli())?;
        Wait::for_choice(&["birch"]).await_shown(cluster)?;
        let refusal = cluster.refusal("standby promote db")?;
        ensure!(refusal.contains("force-start"), "{refusal}");

        cluster.node("ash").start()?;
        ensure_served(cluster, "ash", NEW)?;
        cluster
            .cli()
            .wait_for_standby("db", StandbyState::Current)?;
        wait_for("the standby to catch up", TIMEOUT, || {
            ensure!(read(cluster, "birch", "db")? == NEW);
            Ok(())
        })
    })
}

#[test]
fn a_reverted_sync_standby_does_not_refill_an_emptied_owner() -> Result<()> {
    with_machines(three_hosts()?, |cluster| {
        revert_standby_unseen(cluster)?;
        cluster.node("ash").wipe()?;
        cluster.node("ash").start()?;
        let wait = Wait::for_choice(&["birch"]).await_shown(cluster)?;
        // The older data is all that is left, and only an operator may accept it.
        wait.run_command(cluster.cli())?;
        ensure_served(cluster, "birch", OLD)
    })
}
