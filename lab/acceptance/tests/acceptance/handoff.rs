//! Either side dies or stalls at each step of the handoff: one writer is left, and nothing is lost.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use tidewater_acceptance::{Connection, Pattern};
use tidewater_rig::{Cluster, MoveState, TIMEOUT, wait_until};

use crate::harness::{ClusterExt, GIB, with_cluster};

const SOURCE: &str = "ash";
const DESTINATION: &str = "birch";

/// `owner` must own the disk while `victim` is dead, unless the two hosts' compare-and-swaps may
/// race.
fn dies_at(cluster: &Cluster, victim: &str, point: &str, owner: Option<&str>) -> Result<()> {
    let victim = cluster.node(victim);
    let source = cluster.node(SOURCE);
    let guest = cluster.small_disk("db", SOURCE)?;
    victim.kill();
    victim.start_with(|agent| {
        agent.env("TIDEWATER_CRASH_AT", point);
    })?;
    cluster.wait_until_up()?;
    let uri = cluster.node("cedar").follow_uri("db");
    let mut writing = guest.start_reconnecting(&uri, Pattern::Overlapping)?;
    let id = cluster.hold("db", DESTINATION)?.id;
    writing.wait_for_more()?;

    cluster.cli().move_complete(&id, &[])?;
    wait_until(&format!("the crash at {point}"), TIMEOUT, || {
        Ok(!victim.is_running())
    })?;
    ensure!(
        victim.log()?.contains(&format!("crashing at {point}")),
        "it died of something else"
    );
    if let Some(owner) = owner {
        if owner != victim.name() {
            writing.wait_for_more()?;
        }
        assert_eq!(cluster.cli().disk("db")?.owner, owner);
    }
    if cluster.cli().disk("db")?.owner == DESTINATION {
        let write = Connection::open(&source.copy_uri("db"))
            .and_then(|connection| connection.write(0, &[1; 512]));
        ensure!(
            write.is_err(),
            "the source took a write after the handoff was decided"
        );
        cluster.refusal(&format!("move abort {id}"))?;
    }

    // A move whose hold was released stays released, and tries again by itself.
    victim.start()?;
    cluster.cli().wait_for_move(&id, MoveState::Completed)?;
    writing.wait_for_more()?;
    writing.stop()?;
    cluster.ensure_owner("db", DESTINATION, &guest)
}

macro_rules! crashes {
    ($($scenario:ident: $victim:ident at $point:literal, $owner:expr;)+) => {$(
        on_both_registries!($scenario);

        fn $scenario(cluster: &Cluster) -> Result<()> {
            dies_at(cluster, $victim, $point, $owner)
        }
    )+};
}

crashes! {
    destination_dies_before_it_prepares: DESTINATION at "destination-before-prepare", Some(SOURCE);
    destination_dies_before_its_sync: DESTINATION at "destination-before-sync", Some(SOURCE);
    destination_dies_after_its_sync: DESTINATION at "destination-after-sync", Some(SOURCE);
    destination_dies_before_its_swap: DESTINATION at "destination-before-swap", Some(SOURCE);
    destination_dies_after_its_swap: DESTINATION at "destination-after-swap", None;
    destination_dies_before_its_verdict: DESTINATION at "destination-before-verdict", None;
    destination_dies_before_it_serves: DESTINATION at "owner-before-open", Some(DESTINATION);
    source_dies_before_it_drains: SOURCE at "source-before-drain", Some(SOURCE);
    source_dies_before_go: SOURCE at "source-before-go", Some(SOURCE);
    source_dies_after_go: SOURCE at "source-after-go", None;
    source_dies_before_it_retires: SOURCE at "source-before-retire", Some(DESTINATION);
}

/// Longer than the source waits for the destination's answer, so that it takes the disk back.
const STALL: Duration = Duration::from_secs(3);

/// One thread of `victim` stalls at `point`, under a guest that flushes and must see no error.
fn stalls_at(victim: &str, point: &str) -> Result<()> {
    with_cluster(|cluster| {
        let guest = cluster.small_disk("db", SOURCE)?;
        let uri = cluster.node(SOURCE).follow_uri("db");
        let mut writing = guest.start(&uri, Pattern::FlushHeavy)?;
        let id = cluster.hold("db", DESTINATION)?.id;
        cluster.node(victim).stall_at(point, STALL)?;

        cluster.cli().move_complete(&id, &["--wait"])?;
        ensure!(
            !cluster.node(victim).is_stall_pending(point),
            "no thread reached {point}"
        );
        writing.wait_for_more()?;
        writing.stop()?;
        cluster.ensure_owner("db", DESTINATION, &guest)
    })
}

#[test]
fn a_go_that_is_late_does_not_take_the_disk_from_a_source_that_serves_again() -> Result<()> {
    with_cluster(|cluster| {
        let guest = cluster.small_disk("db", SOURCE)?;
        let source = cluster.node(SOURCE);
        let mut writing = guest.start(&source.follow_uri("db"), Pattern::FlushHeavy)?;
        let id = cluster.hold("db", DESTINATION)?.id;
        source.stall_at("stream-before-go", STALL)?;
        // If the late cutover message were sent, the source would go on serving during this second
        // stall.
        cluster
            .node(DESTINATION)
            .stall_at("destination-before-swap", STALL / 3)?;

        cluster.cli().move_complete(&id, &["--wait"])?;
        writing.wait_for_more()?;
        writing.stop()?;
        cluster.ensure_owner("db", DESTINATION, &guest)
    })
}

#[test]
fn the_stream_stalls_before_it_slows_the_guest() -> Result<()> {
    stalls_at(SOURCE, "stream-before-throttle")
}

#[test]
fn the_destination_stalls_before_its_sync() -> Result<()> {
    stalls_at(DESTINATION, "destination-before-sync")
}

#[test]
fn the_destination_stalls_before_it_tells_its_task_of_the_cutover() -> Result<()> {
    stalls_at(DESTINATION, "destination-before-commit")
}

#[test]
fn the_destination_stalls_before_its_swap() -> Result<()> {
    stalls_at(DESTINATION, "destination-before-swap")
}

#[test]
fn the_destination_stalls_after_its_swap() -> Result<()> {
    stalls_at(DESTINATION, "destination-after-swap")
}

/// A Linux guest gives up on a request after this long.
const GUEST_WAIT_MAX: Duration = Duration::from_secs(30);

/// Writes more than a stream's window of 32 MiB, which no leftover backpressure would let through.
fn write_past_any_window(guest: &Connection) -> Result<()> {
    for _ in 0..64 {
        let started = Instant::now();
        guest.write(0, &vec![1; 1 << 20])?;
        let waited = started.elapsed();
        ensure!(waited < GUEST_WAIT_MAX, "a write waited for {waited:?}");
    }
    Ok(())
}

/// One thread of `victim` stalls at `point` for longer than the test lasts.
fn hangs_at(victim: &str, point: &str) -> Result<()> {
    with_cluster(|cluster| {
        cluster.cli().disk_create("db", GIB, SOURCE)?;
        let uri = cluster.node(SOURCE).follow_uri("db");
        let id = cluster.hold("db", DESTINATION)?.id;
        cluster.node(victim).stall_at(point, 10 * TIMEOUT)?;
        cluster.cli().move_complete(&id, &[])?;
        wait_until(&format!("a thread to reach {point}"), TIMEOUT, || {
            Ok(!cluster.node(victim).is_stall_pending(point))
        })?;

        write_past_any_window(&Connection::open(&uri)?)?;
        assert_eq!(cluster.cli().disk("db")?.owner, SOURCE);
        Ok(())
    })
}

#[test]
fn a_destination_that_hangs_at_the_cutover_does_not_hold_the_guest() -> Result<()> {
    hangs_at(DESTINATION, "destination-before-sync")
}

#[test]
fn a_stream_that_is_stuck_before_the_cutover_does_not_hold_the_guest() -> Result<()> {
    hangs_at(SOURCE, "stream-before-go")
}

#[test]
fn a_stream_that_is_stuck_before_the_preparation_does_not_hold_the_guest() -> Result<()> {
    hangs_at(SOURCE, "stream-before-prepare")
}

#[test]
fn a_stream_that_waits_for_a_stuck_read_does_not_hold_the_guest() -> Result<()> {
    with_cluster(|cluster| {
        let source = cluster.node(SOURCE);
        cluster.cli().disk_create("db", GIB, SOURCE)?;
        let guest = Connection::open(&source.follow_uri("db"))?;
        guest.write(0, &[1; 4096])?;
        source.stall_at("claim-before-read", 10 * TIMEOUT)?;
        cluster.cli().move_start("db", &["--to", DESTINATION])?;
        wait_until("a read to be stuck", TIMEOUT, || {
            Ok(!source.is_stall_pending("claim-before-read"))
        })?;
        write_past_any_window(&guest)
    })
}

#[test]
fn a_destination_whose_sync_is_always_slow_is_reported_and_then_waited_for() -> Result<()> {
    with_cluster(|cluster| {
        let guest = cluster.small_disk("db", SOURCE)?;
        let id = cluster.hold("db", DESTINATION)?.id;
        let slow_down = || {
            cluster
                .node(DESTINATION)
                .stall_at("destination-before-sync", STALL)
        };
        slow_down()?;
        cluster.cli().move_complete(&id, &[])?;

        let mut errors = Vec::new();
        wait_until("the move to complete", TIMEOUT, || {
            slow_down()?;
            let job = cluster.cli().move_show(&id)?;
            errors.extend(job.error);
            Ok(job.state == MoveState::Completed)
        })?;
        let is_explained = errors
            .iter()
            .any(|error| error.contains("did not take the disk within"));
        ensure!(
            is_explained,
            "the move never said why it was tried again: {errors:?}"
        );
        ensure!(
            cluster.cli().move_show(&id)?.error.is_none(),
            "a completed move has an error"
        );
        cluster.ensure_owner("db", DESTINATION, &guest)
    })
}
