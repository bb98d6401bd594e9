//! A leader that stands still, and a registry that goes back in time, under real agents.

use std::fs;
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tidewater_acceptance::{Connection, Pattern};
use tidewater_rig::{Cluster, Node, PATIENCE, Role, Store, wait_for, wait_until};

use crate::stage::{Stage, play, story, three_hosts};

#[test]
fn a_paused_leader_is_replaced_and_says_nothing_stale_when_it_wakes() -> Result<()> {
    play(three_hosts()?.store(Store::Etcd { members: 1 }).controllers(2), |cluster| {
        let guest = cluster.small_disk("db", "ash")?;
        let mut writing = guest.start(&cluster.node("cedar").follow_uri("db"), Pattern::Random)?;
        let leads = |node: &&Node| node.log().is_ok_and(|it| it.contains("this controller leads"));
        let leader = cluster.with_role(Role::Controller).find(leads).context("nobody leads")?;

        leader.pause()?;
        writing.wait_for_more()?;
        wait_until("the other to lead", PATIENCE, || {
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
    })
}

#[test]
fn what_a_move_has_sent_never_falls_while_the_leader_or_etcd_stands_still() -> Result<()> {
    play(three_hosts()?.store(Store::Etcd { members: 1 }).controllers(2), |cluster| {
        cluster.small_disk("db", "ash")?;
        let job = cluster.hold("db", "birch")?;
        let has_not_fallen = |node: &Node| -> Result<()> {
            let cli = cluster.cli().through(node.listen_address());
            let shown = wait_for("an answer", PATIENCE, || Ok(cli.moves()?))?;
            ensure!(shown[0].bytes_sent >= job.bytes_sent, "{} said {shown:?}", node.name());
            Ok(())
        };
        let controllers: Vec<_> = cluster.with_role(Role::Controller).collect();
        for (paused, other) in [(0, 1), (1, 0)] {
            controllers[paused].pause()?;
            has_not_fallen(controllers[other])?;
            controllers[paused].resume()?;
            has_not_fallen(controllers[paused])?;
        }

        let etcd = cluster.with_role(Role::Etcd).next().context("there is no etcd")?;
        etcd.pause()?;
        std::thread::scope(|scope| {
            // Part of the fault: the term runs out, and then a request's patience with elections.
            sleep(Duration::from_secs(3));
            let asking: Vec<_> =
                controllers.iter().map(|node| scope.spawn(|| has_not_fallen(node))).collect();
            sleep(Duration::from_secs(5));
            etcd.resume()?;
            asking.into_iter().try_for_each(|it| it.join().expect("no panic"))
        })
    })
}

/// After `back_up`, one disk moves, and another is made. Then what it returned puts the past back.
fn forget_a_move<Restore: FnOnce() -> Result<()>>(
    cluster: &Cluster,
    back_up: impl FnOnce() -> Result<Restore>,
) -> Result<()> {
    let guest = cluster.small_disk("db", "ash")?;
    let restore = back_up()?;
    let mut writing = guest.start(&cluster.node("cedar").follow_uri("db"), Pattern::FlushHeavy)?;
    cluster.move_to("db", "birch")?;
    let (epoch, later) = (cluster.cli().disk("db")?.epoch, cluster.small_disk("later", "cedar")?);

    restore()?;
    cluster.node("controller-0").start()?;
    cluster.node("ash").restart()?;
    wait_for("the registry to catch up", PATIENCE, || {
        let revived = Connection::open(&cluster.node("ash").copy_uri("db"));
        assert!(revived.and_then(|it| it.read(0, 512)).is_err(), "the former owner served");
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
fn a_registry_restored_from_its_backup_catches_up_with_the_hosts() -> Result<()> {
    story(|cluster| {
        let (file, controller) = (cluster.sandbox().path("backup"), cluster.node("controller-0"));
        forget_a_move(cluster, || {
            cluster.operate(&format!("registry backup {}", file.display()))?;
            Ok(|| {
                controller.kill();
                let store = controller.data_dir();
                fs::remove_dir_all(&store)?;
                let (file, store) = (file.display(), store.display());
                cluster.operate(&format!("registry restore {file} --store {store}")).map(drop)
            })
        })
    })
}

#[test]
fn so_does_an_old_store_directory_that_is_put_back_without_a_word() -> Result<()> {
    story(|cluster| {
        let controller = cluster.node("controller-0");
        forget_a_move(cluster, || {
            controller.kill();
            let old = controller.snapshot()?;
            controller.start()?;
            cluster.wait_until_up()?;
            Ok(move || controller.roll_back(&old))
        })
    })
}

/// The files stay the same files, so only the hosts can tell.
#[test]
fn and_a_store_that_is_rolled_back_in_place() -> Result<()> {
    story(|cluster| {
        let controller = cluster.node("controller-0");
        forget_a_move(cluster, || {
            controller.kill();
            let mut old = Vec::new();
            for entry in fs::read_dir(controller.data_dir())? {
                let path = entry?.path();
                old.push((fs::read(&path)?, path));
            }
            controller.start()?;
            cluster.wait_until_up()?;
            Ok(move || {
                controller.kill();
                Ok(old.iter().try_for_each(|(bytes, path)| fs::write(path, bytes))?)
            })
        })?;
        ensure!(controller.log()?.contains("knows more than it"));
        Ok(())
    })
}
