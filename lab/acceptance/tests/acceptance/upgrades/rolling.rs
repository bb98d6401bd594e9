//! A cluster is upgraded one daemon at a time, while its guests write.

use anyhow::{Context, Result, ensure};
use tidewater_acceptance::Pattern;
use tidewater_rig::{
    Cluster, Move, MoveState, Node, Role, StandbyState, Store, TIMEOUT, built_binary, wait_for,
};

use super::going_back::refusal_of_old;
use super::guests::Guests;
use super::{NEW, OLD, binary, finish_upgrade, followers, leader, old_cluster, run_as};
use crate::harness::{ClusterExt, run_scenario, words};

/// Lets a held move hand over.
fn complete(cluster: &Cluster, job: &Move) -> Result<()> {
    cluster.cli().move_complete(&job.id, &["--wait"])?;
    Ok(())
}

fn has_met_unknown_frame(node: &Node) -> Result<bool> {
    Ok(node.log()?.contains("cannot be decoded"))
}

/// A guest's migration can begin, and be called off, at each stage of an upgrade.
fn ensure_a_successor_is_attached(cluster: &Cluster) -> Result<()> {
    let cli = cluster.cli().with_binary(&built_binary()?);
    cli.run(&words("disk attach sync --host ash --successor"))?;
    Ok(cli.run(&words("disk detach sync --host ash"))?)
}

#[test]
fn a_cluster_is_upgraded_daemon_by_daemon_during_an_evacuation() -> Result<()> {
    let builder = (old_cluster()?.tls(true).controllers(3))
        .store(Store::Etcd { members: 3 })
        .args(
            Role::Agent,
            &words("--uplink 20MB --lanes-above 1KB --compression-cpus 2"),
        );
    run_scenario(builder, |cluster| {
        let cli = cluster.cli();
        let mut guests = Guests::new(cluster);
        let patterns = [Pattern::Random, Pattern::FlushHeavy, Pattern::Overlapping];
        for (index, pattern) in (0..6).zip(patterns.into_iter().cycle()) {
            let through = ["ash", "dogwood"][index % 2];
            guests.start(&format!("leaving-{index}"), "ash", through, pattern)?;
        }
        guests.start("async", "cedar", "birch", Pattern::FlushHeavy)?;
        guests.attach("sync", "birch", "cedar", Pattern::FlushHeavy)?;
        cli.standby_add("async", &["--to", "birch"])?;
        cli.standby_add("sync", &["--to", "dogwood", "--sync"])?;
        cli.wait_for_standby("sync", StandbyState::Current)?;

        // The moves are held, so that each step below can hand one over.
        let id = cli.evacuate(&words("--host ash --hold --all-at-once"))?.id;
        let held = wait_for("every move to have a destination", TIMEOUT, || {
            let moves = cli.moves()?;
            let admitted = moves.iter().filter(|job| job.state != MoveState::Queued);
            ensure!(admitted.count() == 6, "{moves:?}");
            Ok(moves)
        })?;
        let moves_to = |host| held.iter().filter(move |job| job.to == host).count();
        let least_used = held.iter().min_by_key(|job| moves_to(job.to.clone()));
        let early = cluster.node(
            least_used
                .and_then(|job| job.to.as_deref())
                .context("none moves")?,
        );
        let (to_early, to_others): (Vec<_>, Vec<_>) =
            (held.iter()).partition(|job| job.to.as_deref() == Some(early.name()));
        let (mut to_early, mut to_others) = (to_early.into_iter(), to_others.into_iter());
        let too_few = "the moves have too few destinations";

        // An old leader has a new follower and a new agent. An old agent hands over to the new one.
        let old_leader = leader(cluster)?;
        let [first, second] = followers(cluster)?[..] else {
            anyhow::bail!("there are not two followers")
        };
        run_as(cluster, first, NEW)?;
        run_as(cluster, early, NEW)?;
        complete(cluster, to_early.next().context(too_few)?)?;
        ensure_a_successor_is_attached(cluster)?;
        guests.ensure_all_is_well()?;

        // A new leader has an old follower, because one controller has gone back.
        run_as(cluster, second, NEW)?;
        run_as(cluster, old_leader, NEW)?;
        let undone = followers(cluster)?[0];
        run_as(cluster, undone, OLD)?;
        ensure_a_successor_is_attached(cluster)?;
        complete(cluster, to_others.next().context(too_few)?)?;
        guests.ensure_all_is_well()?;

        // The source crashes, and the new version recovers its logs. It hands over to an old agent.
        cluster.node("ash").kill();
        run_as(cluster, cluster.node("ash"), NEW)?;
        complete(cluster, to_others.next().context(too_few)?)?;
        guests.ensure_all_is_well()?;

        for host in ["birch", "cedar", "dogwood"] {
            if host != early.name() {
                let refusal = cluster.refusal("upgrade finish")?;
                ensure!(refusal.contains(host), "{refusal}");
                run_as(cluster, cluster.node(host), NEW)?;
                guests.ensure_all_is_well()?;
            }
        }
        let refusal = cluster.refusal("upgrade finish")?;
        ensure!(refusal.contains(&undone.listen_address().to_string()));
        run_as(cluster, undone, NEW)?;
        ensure_a_successor_is_attached(cluster)?;
        cli.run(&words("snapshot create leaving-0 --name before"))?;
        finish_upgrade(cluster)?;
        cli.run(&words("snapshot create leaving-0 --name after"))?;
        ensure!((cli.hosts()?.iter()).all(|host| host.other["protocol_version"] == NEW));

        for job in to_early.chain(to_others) {
            complete(cluster, job)?;
        }
        cluster.operate(&format!("evacuation show {id} --wait"))?;
        ensure!((cli.moves()?.iter()).all(|job| job.state == MoveState::Completed));
        ensure_a_successor_is_attached(cluster)?;
        guests.ensure_all_is_well()?;
        guests.stop_and_verify()?;
        for node in cluster.nodes() {
            ensure!(!has_met_unknown_frame(node)?, "see {}", node.name());
        }

        undone.stop()?;
        let refusal = refusal_of_old(undone, &binary(OLD)?)?;
        ensure!(refusal.contains("It has missed an upgrade"), "{refusal}");
        Ok(())
    })
}

#[test]
fn each_host_may_be_evacuated_upgraded_and_given_its_disks_back() -> Result<()> {
    run_scenario(old_cluster()?, |cluster| {
        let mut guests = Guests::new(cluster);
        guests.start("plain", "ash", "dogwood", Pattern::Overlapping)?;
        guests.start("protected", "ash", "dogwood", Pattern::FlushHeavy)?;
        guests.start("other", "birch", "dogwood", Pattern::Random)?;
        cluster.cli().standby_add("protected", &["--to", "cedar"])?;
        (cluster.cli()).wait_for_standby("protected", StandbyState::Current)?;
        let placement = || -> Result<Vec<_>> {
            let disks = cluster.cli().disks()?.into_iter();
            Ok(Vec::from_iter(disks.map(|disk| {
                (disk.name, disk.owner, disk.standby.map(|it| it.host))
            })))
        };
        let before = placement()?;

        run_as(cluster, leader(cluster)?, NEW)?;
        for host in ["ash", "birch", "cedar", "dogwood"] {
            let id = cluster.cli().evacuate(&["--host", host, "--wait"])?.id;
            run_as(cluster, cluster.node(host), NEW)?;
            cluster.operate(&format!("evacuation return {id} --wait"))?;
            assert_eq!(placement()?, before, "after {host} was upgraded");
            guests.ensure_all_is_well()?;
        }
        finish_upgrade(cluster)?;
        guests.stop_and_verify()
    })
}

/// Evacuates `ash`, makes `change` while the moves are held, and then brings everything back.
fn during_an_evacuation(cluster: &Cluster, change: impl FnOnce() -> Result<()>) -> Result<()> {
    let cli = cluster.cli();
    let id = cli.evacuate(&words("--host ash --hold --all-at-once"))?.id;
    change()?;
    wait_for("the evacuation to end", TIMEOUT, || {
        for job in cli
            .moves()?
            .iter()
            .filter(|job| job.state == MoveState::Ready)
        {
            complete(cluster, job)?;
        }
        let shown = cluster.operate(&format!("evacuation show {id}"))?;
        ensure!(shown["state"] == "completed", "{shown}");
        Ok(())
    })?;
    for disk in cli.disks()? {
        let standby = disk.standby.as_ref().map(|it| it.host.as_str());
        ensure!(disk.owner != "ash" && standby != Some("ash"), "{disk:?}");
    }
    cluster.operate(&format!("evacuation return {id} --wait"))?;
    Ok(())
}

/// Upgrades the daemons in this `order`. Each of them, and `upgrade finish`, comes during an evacuation
/// that both moves the owner of a sync standby and replaces a sync standby.
fn upgrade_in_order(order: [&str; 5]) -> Result<()> {
    run_scenario(old_cluster()?, |cluster| {
        let (cli, mut guests) = (cluster.cli(), Guests::new(cluster));
        guests.attach("owned", "ash", "ash", Pattern::FlushHeavy)?;
        guests.attach("standing-by", "cedar", "dogwood", Pattern::FlushHeavy)?;
        guests.attach("unprotected", "ash", "birch", Pattern::Overlapping)?;
        guests.import("imported", "ash", Pattern::FlushHeavy)?;
        let standbys = [("owned", "cedar"), ("standing-by", "ash")];
        for (disk, host) in standbys {
            cli.standby_add(disk, &["--to", host, "--sync"])?;
        }
        let ensure_protected = || {
            wait_for("both standbys to be in sync", TIMEOUT, || {
                for (disk, host) in standbys {
                    let standby = cli.disk(disk)?.standby.context("it has no standby")?;
                    let is_in_sync = standby.other["can_promote"] == true;
                    ensure!(standby.host == host && is_in_sync, "{standby:?}");
                }
                Ok(())
            })
        };
        for (step, name) in order.into_iter().enumerate() {
            ensure_protected()?;
            during_an_evacuation(cluster, || {
                let node = cluster.node(name);
                if step % 2 == 1 {
                    node.kill();
                }
                run_as(cluster, node, NEW)
            })?;
            guests.ensure_all_is_well()?;
        }
        ensure_protected()?;
        during_an_evacuation(cluster, || finish_upgrade(cluster))?;
        ensure_protected()?;
        guests.ensure_all_is_well()?;
        for node in cluster.nodes() {
            ensure!(!has_met_unknown_frame(node)?, "see {}", node.name());
        }
        guests.stop_and_verify()
    })
}

#[test]
fn the_controller_may_be_upgraded_first_and_the_evacuated_host_last() -> Result<()> {
    upgrade_in_order(["controller-0", "dogwood", "birch", "cedar", "ash"])
}

#[test]
fn the_evacuated_host_may_be_upgraded_first_and_the_controller_last() -> Result<()> {
    upgrade_in_order(["ash", "birch", "dogwood", "cedar", "controller-0"])
}

#[test]
fn the_controller_may_be_upgraded_between_the_agents() -> Result<()> {
    upgrade_in_order(["cedar", "controller-0", "ash", "dogwood", "birch"])
}

#[test]
fn an_older_leader_is_said_not_to_fail_a_rack_over() -> Result<()> {
    run_scenario(old_cluster()?, |cluster| {
        cluster.cli().install(&built_binary()?);
        let refusal = cluster.refusal("failover --rack north --dry-run")?;
        ensure!(refusal.contains("`failover --host`"), "{refusal}");
        Ok(())
    })
}
