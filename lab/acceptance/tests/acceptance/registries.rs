//! A leader that stands still, and a registry that goes back in time, under real agents.

use std::fs;
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tidewater_acceptance::{Connection, Guest, Pattern};
use tidewater_rig::{Cluster, Node, Role, StandbyState, Store, TIMEOUT, wait_for, wait_until};

use crate::advice::{advice, follow};
use crate::harness::{ClusterExt, run_scenario, three_hosts, with_cluster};
use crate::hypervisor::{Attached, first_vm};
use crate::kept_copies::{await_alert, await_no_alerts, write_mark};
use crate::waits::Wait;

#[test]
fn a_member_of_etcd_that_is_down_raises_an_alert_until_it_is_back() -> Result<()> {
    run_scenario(
        three_hosts()?.store(Store::Etcd { members: 3 }),
        |cluster| {
            let member = cluster.node("etcd-2");
            member.kill();
            await_alert(
                cluster,
                "registry_unhealthy",
                &member.listen_address().to_string(),
            )?;
            member.start()?;
            await_no_alerts(cluster)
        },
    )
}

#[test]
fn a_paused_leader_is_replaced_and_says_nothing_stale_when_it_wakes() -> Result<()> {
    run_scenario(
        three_hosts()?
            .store(Store::Etcd { members: 1 })
            .controllers(2),
        |cluster| {
            let guest = cluster.small_disk("db", "ash")?;
            let mut writing =
                guest.start(&cluster.node("cedar").follow_uri("db"), Pattern::Random)?;
            let leads = |node: &&Node| {
                node.log()
                    .is_ok_and(|log| log.contains("this controller leads"))
            };
            let leader = cluster
                .with_role(Role::Controller)
                .find(leads)
                .context("nobody leads")?;

            leader.pause()?;
            writing.wait_for_more()?;
            wait_until("the other to lead", TIMEOUT, || {
                Ok(cluster.with_role(Role::Controller).filter(leads).count() == 2)
            })?;
            cluster.move_to("db", "birch")?;
            leader.resume()?;
            let woken = cluster.cli().through(leader.listen_address());
            assert_eq!(woken.disk("db")?.owner, "birch");
            woken.move_start("db", &["--to", "cedar", "--wait"])?;
            writing.wait_for_more()?;
            writing.stop()?;
            cluster.ensure_owner("db", "cedar", &guest)
        },
    )
}

#[test]
fn what_a_move_has_sent_never_falls_while_the_leader_or_etcd_stands_still() -> Result<()> {
    run_scenario(
        three_hosts()?
            .store(Store::Etcd { members: 1 })
            .controllers(2),
        |cluster| {
            cluster.small_disk("db", "ash")?;
            let job = cluster.hold("db", "birch")?;
            let has_not_fallen = |node: &Node| -> Result<()> {
                let cli = cluster.cli().through(node.listen_address());
                let shown = wait_for("an answer", TIMEOUT, || Ok(cli.moves()?))?;
                ensure!(
                    shown[0].bytes_sent >= job.bytes_sent,
                    "{} said {shown:?}",
                    node.name()
                );
                Ok(())
            };
            let controllers: Vec<_> = cluster.with_role(Role::Controller).collect();
            for (paused, other) in [(0, 1), (1, 0)] {
                controllers[paused].pause()?;
                has_not_fallen(controllers[other])?;
                controllers[paused].resume()?;
                has_not_fallen(controllers[paused])?;
            }

            let etcd = cluster
                .with_role(Role::Etcd)
                .next()
                .context("there is no etcd")?;
            etcd.pause()?;
            std::thread::scope(|scope| {
                // This is part of the fault. The leader's term runs out, and then so does the time
                // for which a request waits for an election.
                sleep(Duration::from_secs(3));
                let asking: Vec<_> = controllers
                    .iter()
                    .map(|node| scope.spawn(|| has_not_fallen(node)))
                    .collect();
                sleep(Duration::from_secs(5));
                etcd.resume()?;
                asking
                    .into_iter()
                    .try_for_each(|handle| handle.join().expect("no panic"))
            })
        },
    )
}

/// Calls `back_up`, moves one disk and creates another. It then restores the earlier registry with
/// the step that `back_up` returned.
fn forget_a_move<Restore: FnOnce() -> Result<()>>(
    cluster: &Cluster,
    back_up: impl FnOnce() -> Result<Restore>,
) -> Result<()> {
    let guest = cluster.small_disk("db", "ash")?;
    let restore = back_up()?;
    let mut writing = guest.start(&cluster.node("cedar").follow_uri("db"), Pattern::FlushHeavy)?;
    cluster.move_to("db", "birch")?;
    let epoch = cluster.cli().disk("db")?.epoch;
    let later = cluster.small_disk("later", "cedar")?;

    restore()?;
    cluster.node("controller-0").start()?;
    cluster.node("ash").restart()?;
    wait_for("the registry to catch up", TIMEOUT, || {
        let revived = Connection::open(&cluster.node("ash").copy_uri("db"));
        assert!(
            revived
                .and_then(|connection| connection.read(0, 512))
                .is_err(),
            "the former owner served"
        );
        ensure!(cluster.cli().disk("db")?.epoch >= epoch && cluster.cli().disk("later").is_ok());
        ensure!(cluster.cli().alerts()?.is_empty());
        Ok(())
    })?;
    assert_eq!(cluster.cli().disk("db")?.owner, "birch");
    writing.wait_for_more()?;
    cluster.move_to("db", "ash")?;
    writing.stop()?;
    cluster.ensure_owner("db", "ash", &guest)?;
    cluster.ensure_owner("later", "cedar", &later)
}

#[test]
fn a_name_that_is_given_back_takes_its_sockets_along() -> Result<()> {
    with_cluster(|cluster| {
        const FORGOTTEN: u8 = 77;
        let controller = cluster.node("controller-0");
        let restore = back_up(cluster)?;
        cluster.small_disk("db", "cedar")?;
        write_mark(cluster, "db", "cedar", FORGOTTEN)?;
        let id = cluster.operate("disk show db")?["id"].take();
        let forgotten = format!("db.{}", id.as_str().context("no id")?.replace('-', ""));
        cluster.node("cedar").kill();
        restore()?;
        controller.start()?;
        wait_for("a waiver", TIMEOUT, || cluster.operate("host waive cedar"))?;
        let (_, running) = first_vm(cluster, "birch")?;

        controller.restart()?;
        cluster.node("cedar").start()?;
        await_alert(cluster, "disk_waiting", "restore-name")?;
        cluster.operate(&format!("disk restore-name {forgotten}"))?;
        let attached = wait_for("db", TIMEOUT, || Attached::new(cluster, "--host birch"))?;
        ensure!(attached.start(cluster)?.disk.read(0, 512)? == [FORGOTTEN; 512][..]);
        running.disk.write(512, &[1; 512])
    })
}

/// Backs the registry up. Returns a step that restores that backup and leaves the controller
/// stopped.
pub(crate) fn back_up(cluster: &Cluster) -> Result<impl FnOnce() -> Result<()>> {
    let file = cluster.sandbox().path("backup");
    let controller = cluster.node("controller-0");
    cluster.operate(&format!("registry backup {}", file.display()))?;
    Ok(move || {
        controller.kill();
        let store = controller.data_dir();
        fs::remove_dir_all(&store)?;
        let file = file.display();
        let store = store.display();
        cluster
            .operate(&format!("registry restore {file} --store {store}"))
            .map(drop)
    })
}

/// Returns a step that takes the store back to now and leaves no trace, as a snapshot of the file
/// system would. The controller must be stopped at both moments.
pub(crate) fn save_store(cluster: &Cluster) -> Result<impl FnOnce() -> Result<()>> {
    let database = cluster
        .node("controller-0")
        .data_dir()
        .join("registry.redb");
    let old_bytes = fs::read(&database)?;
    Ok(move || Ok(fs::write(database, old_bytes)?))
}

#[test]
fn a_registry_restored_from_its_backup_catches_up_with_the_hosts() -> Result<()> {
    with_cluster(|cluster| forget_a_move(cluster, || back_up(cluster)))
}

#[test]
fn so_does_an_old_store_directory_that_is_put_back_without_a_word() -> Result<()> {
    with_cluster(|cluster| {
        let controller = cluster.node("controller-0");
        forget_a_move(cluster, || {
            controller.kill();
            let old = controller.save_state()?;
            controller.start()?;
            cluster.wait_until_up()?;
            Ok(move || controller.roll_back(&old))
        })
    })
}

/// The files stay the same files, so nothing shows that they have gone back.
#[test]
fn and_a_store_that_is_rolled_back_in_place() -> Result<()> {
    with_cluster(|cluster| {
        let controller = cluster.node("controller-0");
        forget_a_move(cluster, || {
            controller.kill();
            let revert = save_store(cluster)?;
            controller.start()?;
            cluster.wait_until_up()?;
            Ok(move || {
                controller.kill();
                revert()
            })
        })
    })
}

/// `birch` wins `db` from `ash`, and dies before it has noted that. `ash` hears of it, and then the
/// registry is restored to before the move. `meanwhile` happens while there is none.
fn lose_a_verdict(
    cluster: &Cluster,
    is_promotion: bool,
    meanwhile: impl FnOnce() -> Result<()>,
) -> Result<Guest> {
    let ash = cluster.node("ash");
    let birch = cluster.node("birch");
    let guest = cluster.small_disk("db", "ash")?;
    let restore = back_up(cluster)?;
    birch.kill();
    birch.start_with(|agent| {
        agent.env("TIDEWATER_CRASH_AT", "destination-after-swap");
    })?;
    if is_promotion {
        cluster.cli().standby_add("db", &["--to", "birch"])?;
        cluster
            .cli()
            .wait_for_standby("db", StandbyState::Current)?;
    }
    let source = cluster.image("db", "ash")?;
    cluster.cli().move_start("db", &["--to", "birch"])?;
    wait_until(
        "the destination to die",
        TIMEOUT,
        || Ok(!birch.is_running()),
    )?;
    wait_until("the source to hear", TIMEOUT, || {
        let is_deleted = source.parent().is_some_and(|directory| !directory.exists());
        Ok(if is_promotion {
            is_deleted
        } else {
            ash.log()?.contains("handed_over=true")
        })
    })?;

    restore()?;
    meanwhile()?;
    birch.start()?;
    cluster.node("controller-0").start()?;
    Ok(guest)
}

/// No copy says that it owns the disk, so an operator must choose the one that asked to.
fn the_winner_is_offered(
    cluster: &Cluster,
    is_promotion: bool,
    meanwhile: impl FnOnce() -> Result<()>,
) -> Result<()> {
    let guest = lose_a_verdict(cluster, is_promotion, meanwhile)?;
    // The source of a promotion has become a standby, which serves its point and is offered too.
    let candidates = if is_promotion {
        &["birch", "ash"][..]
    } else {
        &["birch"]
    };
    let wait = Wait::for_choice(candidates);
    wait_for("the choice", TIMEOUT, || wait.check(cluster.cli()))?;
    wait.run_command(cluster.cli())?;
    cluster.ensure_owner("db", "birch", &guest)?;
    if is_promotion {
        await_alert(cluster, "standby_lost", "standby remove db")?;
        cluster.operate("standby remove db")?;
    }
    await_no_alerts(cluster)
}

#[test]
fn the_destination_of_a_move_whose_verdict_was_lost_with_the_registry_is_offered() -> Result<()> {
    with_cluster(|cluster| the_winner_is_offered(cluster, false, || Ok(())))
}

#[test]
fn so_is_that_of_a_promotion_though_its_source_is_deleted() -> Result<()> {
    with_cluster(|cluster| the_winner_is_offered(cluster, true, || Ok(())))
}

#[test]
fn and_also_if_that_source_has_restarted() -> Result<()> {
    with_cluster(|cluster| the_winner_is_offered(cluster, true, || cluster.node("ash").restart()))
}

#[test]
fn a_verdict_that_no_host_remembers_raises_an_alert_and_loses_no_write() -> Result<()> {
    with_cluster(|cluster| {
        let guest = lose_a_verdict(cluster, false, || cluster.node("ash").restart())?;
        Wait::for_choice(&["birch"]).await_shown(cluster)?;
        let again = follow(cluster, &advice(cluster, "copy_stale", "recover db")?[0])?;
        cluster
            .cli()
            .disk_recover("db", "stale", &["--from", "ash"])?;
        cluster.cli().disk_delete("db")?;
        cluster.ensure_owner(&again, &cluster.cli().disk(&again)?.owner, &guest)?;
        cluster.ensure_owner("stale", "ash", &guest)
    })
}

#[test]
fn a_deleted_disk_that_a_rollback_brings_back_is_not_restored_but_deleted() -> Result<()> {
    with_cluster(|cluster| {
        let ash = cluster.node("ash");
        cluster.small_disk("db", "ash")?;
        let image = cluster.image("db", "ash")?;
        ash.kill();
        let old = ash.save_state()?;
        ash.start()?;
        cluster.wait_until_up()?;
        cluster.cli().disk_delete("db")?;
        wait_until("its copy to go", TIMEOUT, || Ok(!image.exists()))?;

        back_up(cluster)?()?;
        ash.roll_back(&old)?;
        ash.start()?;
        cluster.node("controller-0").start()?;
        wait_until("its copy to go again", TIMEOUT, || {
            assert!(cluster.cli().disk("db").is_err(), "the disk is back");
            Ok(!image.exists())
        })
    })
}
