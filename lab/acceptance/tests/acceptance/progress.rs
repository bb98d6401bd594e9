//! A move's `bytes_sent` counts across restarts, and is marked as unknown without its source.

use anyhow::{Result, ensure};
use tidewater_acceptance::{Connection, Layout};
use tidewater_rig::{
    Cluster, Move, MoveState, Node, Role, StandbyState, TIMEOUT, wait_for, wait_until,
};

use crate::harness::{ClusterExt, GIB, MIB, with_cluster};

/// The most that a mirror copies beyond its last checkpoint, which a crash can leave uncounted.
const UNSAVED_BYTES_MAX: u64 = 96 * MIB;

fn shown_above(cluster: &Cluster, id: &str, bytes_sent: u64) -> Result<Move> {
    wait_for("the count to rise", TIMEOUT, || {
        let job = cluster.cli().move_show(id)?;
        ensure!(job.bytes_sent > bytes_sent, "it is at {}", job.bytes_sent);
        Ok(job)
    })
}

/// Kills every process, and starts only the controller and `hosts` again.
fn crash(cluster: &Cluster, hosts: &[&str]) -> Result<()> {
    cluster.nodes().iter().for_each(Node::kill);
    cluster
        .with_role(Role::Controller)
        .try_for_each(Node::start)?;
    hosts.iter().try_for_each(|host| cluster.node(host).start())
}

fn first_answer(cluster: &Cluster, id: &str) -> Result<Move> {
    wait_for("an answer", TIMEOUT, || Ok(cluster.cli().move_show(id)?))
}

/// A move that has copied the disk, and from then on has next to nothing to send.
fn held_move(cluster: &Cluster) -> Result<Move> {
    cluster.small_disk("db", "ash")?;
    let id = cluster.hold("db", "birch")?.id;
    shown_above(cluster, &id, MIB)
}

#[test]
fn the_count_is_unknown_until_the_source_returns_and_then_goes_on() -> Result<()> {
    with_cluster(|cluster| {
        cluster.disk_with("db", "ash", Layout::scattered(GIB, 192 * MIB))?;
        let before = cluster.hold("db", "birch")?;
        ensure!(
            before.bytes_sent > UNSAVED_BYTES_MAX + 48 * MIB,
            "{before:?}"
        );
        crash(cluster, &[])?;
        let unknown = first_answer(cluster, &before.id)?;
        ensure!(unknown.other["is_unheard"] == true, "{unknown:?}");

        // The source serves only once the roll call has heard that the destination has not taken the disk.
        for host in ["birch", "cedar"] {
            cluster.node(host).start()?;
        }
        wait_until("only the source to be awaited", TIMEOUT, || {
            Ok(cluster
                .cli()
                .disk("db")?
                .waiting
                .is_some_and(|it| it.hosts == ["ash"]))
        })?;
        cluster.node("birch").kill();

        // The destination is down again, so the count can come only from the source's disk.
        cluster.node("ash").start()?;
        let recalled = shown_above(
            cluster,
            &before.id,
            before.bytes_sent - UNSAVED_BYTES_MAX - MIB,
        )?;
        ensure!(recalled.other["is_unheard"] == false, "{recalled:?}");
        ensure!(
            recalled.bytes_sent < before.bytes_sent + MIB,
            "{before:?} was counted twice: {recalled:?}"
        );

        cluster.node("birch").start()?;
        shown_above(cluster, &before.id, recalled.bytes_sent)?;
        Ok(())
    })
}

#[test]
fn a_move_that_a_new_leader_aborts_keeps_its_count_for_good() -> Result<()> {
    with_cluster(|cluster| {
        let before = held_move(cluster)?;
        for controller in cluster.with_role(Role::Controller) {
            controller.kill();
            controller.start()?;
        }
        let aborted = wait_for("an answer", TIMEOUT, || {
            Ok(cluster.cli().move_abort(&before.id)?)
        })?;
        ensure!(
            aborted.bytes_sent >= before.bytes_sent,
            "{before:?} became {aborted:?}"
        );
        crash(cluster, &[])?;
        ensure!(first_answer(cluster, &before.id)?.bytes_sent == aborted.bytes_sent);
        Ok(())
    })
}

#[test]
fn a_move_to_the_standby_counts_on_after_a_restart_and_leaves_out_the_seeding() -> Result<()> {
    with_cluster(|cluster| {
        let guest = cluster.small_disk("db", "ash")?;
        cluster.cli().standby_add("db", &["--to", "birch"])?;
        cluster
            .cli()
            .wait_for_standby("db", StandbyState::Current)?;
        let id = cluster.hold("db", "birch")?.id;
        let write = |bytes: u64| {
            let data: Vec<_> = (0..bytes).map(|_| fastrand::u8(..)).collect();
            let uri = cluster.node("ash").copy_uri("db");
            wait_for("the owner to serve", TIMEOUT, || {
                Connection::open(&uri)?.write(0, &data)
            })
        };
        write(MIB)?;
        let before = shown_above(cluster, &id, MIB)?;

        // The standby stays up, and tells the source what was sent after the source last stored its
        // resume state.
        cluster.node("ash").kill();
        cluster.node("ash").start()?;
        write(MIB / 4)?;
        cluster.cli().move_complete(&id, &[])?;
        let sent_bytes = cluster
            .cli()
            .wait_for_move(&id, MoveState::Completed)?
            .bytes_sent;
        let expected = before.bytes_sent + MIB / 4..guest.layout.filled_bytes();
        ensure!(
            expected.contains(&sent_bytes),
            "{sent_bytes} is not in {expected:?}"
        );
        Ok(())
    })
}
