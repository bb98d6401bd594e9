//! What a move has sent never falls, though every process loses its memory at once.

use anyhow::{Result, ensure};
use tidewater_acceptance::Connection;
use tidewater_rig::{Cluster, Move, MoveState, Node, PATIENCE, Role, StandbyState, wait_for};

use crate::stage::{MIB, Stage, story};

fn shown_above(cluster: &Cluster, id: &str, bytes_sent: u64) -> Result<Move> {
    wait_for("the count to rise", PATIENCE, || {
        let job = cluster.cli().move_show(id)?;
        ensure!(job.bytes_sent > bytes_sent, "it is at {}", job.bytes_sent);
        Ok(job)
    })
}

/// Kills every process, and starts only the controller and `hosts` again.
fn crash(cluster: &Cluster, hosts: &[&str]) -> Result<()> {
    cluster.nodes().iter().for_each(Node::kill);
    cluster.with_role(Role::Controller).try_for_each(Node::start)?;
    hosts.iter().try_for_each(|host| cluster.node(host).start())
}

/// The first answer must do: a later one would hide a fall.
fn ensure_no_fall(cluster: &Cluster, before: &Move) -> Result<Move> {
    let after = wait_for("an answer", PATIENCE, || Ok(cluster.cli().move_show(&before.id)?))?;
    ensure!(after.bytes_sent >= before.bytes_sent, "it fell from {before:?} to {after:?}");
    Ok(after)
}

/// A move that has sent a MiB, and from then on sends next to nothing.
fn crawling_move(cluster: &Cluster) -> Result<Move> {
    cluster.small_disk("db", "ash")?;
    let id = cluster.cli().move_start("db", &["--to", "birch", "--hold", "--limit", "1MB"])?.id;
    shown_above(cluster, &id, MIB)?;
    cluster.operate(&format!("move limit {id} 5kB"))?;
    Ok(cluster.cli().move_show(&id)?)
}

fn is_recalled_by(host: &str) -> Result<()> {
    story(|cluster| {
        let before = crawling_move(cluster)?;
        crash(cluster, &[host])?;
        ensure_no_fall(cluster, &before).map(drop)
    })
}

#[test]
fn the_source_alone_recalls_the_count() -> Result<()> {
    is_recalled_by("ash")
}

#[test]
fn the_destination_alone_recalls_the_count() -> Result<()> {
    is_recalled_by("birch")
}

#[test]
fn a_third_host_recalls_the_count_while_both_ends_are_down() -> Result<()> {
    is_recalled_by("cedar")
}

#[test]
fn a_source_that_restarts_counts_on_from_what_was_shown() -> Result<()> {
    story(|cluster| {
        let before = crawling_move(cluster)?;
        crash(cluster, &["ash", "birch", "cedar"])?;
        let after = ensure_no_fall(cluster, &before)?;
        shown_above(cluster, &before.id, after.bytes_sent).map(drop)
    })
}

#[test]
fn a_move_that_a_new_leader_aborts_keeps_its_count_for_good() -> Result<()> {
    story(|cluster| {
        let before = crawling_move(cluster)?;
        crash(cluster, &["birch"])?;
        wait_for("an answer", PATIENCE, || Ok(cluster.cli().move_abort(&before.id)?))?;
        crash(cluster, &[])?;
        ensure_no_fall(cluster, &before).map(drop)
    })
}

#[test]
fn a_move_to_the_standby_counts_on_after_a_restart_and_leaves_out_the_seeding() -> Result<()> {
    story(|cluster| {
        let guest = cluster.small_disk("db", "ash")?;
        cluster.cli().standby_add("db", &["--to", "birch"])?;
        cluster.cli().wait_for_standby("db", StandbyState::Current)?;
        let id = cluster.hold("db", "birch")?.id;
        let write = |bytes: u64| {
            let data: Vec<_> = (0..bytes).map(|_| fastrand::u8(..)).collect();
            let uri = cluster.node("ash").copy_uri("db");
            wait_for("the owner to serve", PATIENCE, || Connection::open(&uri)?.write(0, &data))
        };
        write(MIB)?;
        let before = shown_above(cluster, &id, MIB)?;

        crash(cluster, &["ash", "birch", "cedar"])?;
        ensure_no_fall(cluster, &before)?;
        write(MIB / 4)?;
        cluster.cli().move_complete(&id, &[])?;
        let sent_bytes = cluster.cli().wait_for_move(&id, MoveState::Completed)?.bytes_sent;
        let expected = before.bytes_sent + MIB / 4..guest.layout.filled_bytes();
        ensure!(expected.contains(&sent_bytes), "{sent_bytes} is not in {expected:?}");
        Ok(())
    })
}
