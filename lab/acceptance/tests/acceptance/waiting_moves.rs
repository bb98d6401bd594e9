//! A move that waits behind another costs its guest and its hosts nothing.

use std::{thread, time::Duration};

use anyhow::{Result, ensure};
use tidewater_acceptance::{Guest, Layout, Pattern};
use tidewater_rig::{Cluster, Move, MoveState, TIMEOUT, wait_for};

use crate::harness::{ClusterExt, GIB, MIB, run_scenario, three_hosts};

/// Runs `scenario` while the disk `large` fills the slow link of ash for 100 s, and the disk
/// `next` waits behind it. The scenario gets both moves, and the guest of `next`.
///
/// The second move rightly starts if the first leaves the link idle, as a slow sync would make it do. So the
/// hosts' files are in memory.
fn behind_a_large_disk(
    scenario: impl FnOnce(&Cluster, [Move; 2], &Guest) -> Result<()>,
) -> Result<()> {
    let builder = three_hosts()?
        .args("ash", &["--uplink", "1MB"])
        .under("/dev/shm");
    run_scenario(builder, |cluster| {
        cluster.disk_with("large", "ash", Layout::scattered(GIB, 128 * MIB))?;
        let guest = cluster.disk_with("next", "ash", Layout::scattered(GIB, 4 * MIB))?;
        let first = cluster.cli().move_start("large", &["--to", "birch"])?;
        let flags = ["--to", "cedar", "--give-up", "3s"];
        let second = cluster.cli().move_start("next", &flags)?;
        await_bytes(cluster, &first, MIB)?;
        scenario(cluster, [first, second], &guest)
    })
}

fn await_bytes(cluster: &Cluster, job: &Move, bytes_sent: u64) -> Result<Move> {
    wait_for("the move to advance", TIMEOUT, || {
        let job = cluster.cli().move_show(&job.id)?;
        ensure!(job.bytes_sent >= bytes_sent, "{job:?}");
        Ok(job)
    })
}

fn is_tracked(cluster: &Cluster, disk: &str) -> Result<bool> {
    let files = std::fs::read_dir(cluster.image(disk, "ash")?.with_file_name(""))?;
    let mut names = files.flatten().map(|file| file.file_name());
    Ok(names.any(|name| name.to_string_lossy().starts_with("intents")))
}

#[test]
fn a_waiting_move_is_not_tracked_has_no_stream_and_starts_when_the_link_is_free() -> Result<()> {
    behind_a_large_disk(|cluster, [first, second], guest| {
        let writing = guest.start(&cluster.node("ash").follow_uri("next"), Pattern::Random)?;
        // By then the second move has waited for longer than its `--give-up`.
        await_bytes(cluster, &first, 5 * MIB)?;
        writing.stop()?;
        ensure!(is_tracked(cluster, "large")? && !is_tracked(cluster, "next")?);
        let threads = cluster.node("ash").threads()?;
        assert_eq!(threads.iter().filter(|it| it.name == "send").count(), 1);
        let shown = cluster.cli().move_show(&second.id)?;
        assert_eq!((shown.state, shown.bytes_sent), (MoveState::Copying, 0));
        assert_eq!(
            shown.other["waiting"],
            "other moves have the link of ash first"
        );
        cluster.cli().disk_verify("next")?;

        cluster.cli().move_abort(&first.id)?;
        (cluster.cli()).wait_for_move(&second.id, MoveState::Completed)?;
        cluster.ensure_owner("next", "cedar", guest)
    })
}

#[test]
fn a_move_does_not_wait_behind_one_whose_destination_has_gone() -> Result<()> {
    behind_a_large_disk(|cluster, [_, second], guest| {
        cluster.node("birch").pause()?;
        (cluster.cli()).wait_for_move(&second.id, MoveState::Completed)?;
        cluster.node("birch").kill();
        cluster.ensure_owner("next", "cedar", guest)
    })
}

#[test]
fn after_a_restart_the_first_move_resumes_and_the_second_waits_again() -> Result<()> {
    behind_a_large_disk(|cluster, [first, _], _| {
        let before = await_bytes(cluster, &first, 4 * MIB)?;
        cluster.node("ash").restart()?;
        let resumed = await_bytes(cluster, &first, before.bytes_sent + 4 * MIB)?;
        ensure!(
            resumed.bytes_remaining + MIB < before.bytes_remaining,
            "{before:?} became {resumed:?}"
        );
        ensure!(!is_tracked(cluster, "next")?);
        Ok(())
    })
}

/// The pause stands for a busy drive, which keeps the destination from opening the new stream.
#[test]
fn the_second_move_waits_while_the_first_is_slow_to_resume() -> Result<()> {
    behind_a_large_disk(|cluster, [first, _], _| {
        cluster.node("ash").kill();
        cluster.node("birch").pause()?;
        cluster.node("ash").start()?;
        thread::sleep(Duration::from_secs(3));
        cluster.node("birch").resume()?;
        await_bytes(cluster, &first, 5 * MIB)?;
        ensure!(!is_tracked(cluster, "next")?);
        Ok(())
    })
}
