//! A move that is held, released, aborted or given up.

use anyhow::{Result, ensure};
use tidewater_acceptance::{Connection, Pattern};
use tidewater_rig::{Cluster, CopyRole, MoveState};

use crate::harness::{ClusterExt, active_move, finish, with_cluster};

on_both_registries!(
    a_held_move_hands_over_only_when_it_is_completed,
    an_aborted_move_leaves_the_source_writing_and_can_be_tried_again,
    an_abort_that_races_the_handoff_tells_the_truth,
);

fn a_held_move_hands_over_only_when_it_is_completed(cluster: &Cluster) -> Result<()> {
    let guest = cluster.small_disk("db", "ash")?;
    let mut writing = guest.start(&cluster.node("ash").follow_uri("db"), Pattern::Random)?;
    let mut waiting = cluster.begin("move start db --to birch --hold --wait")?;
    let id = active_move(cluster)?.id;
    cluster.cli().wait_for_move(&id, MoveState::Ready)?;
    writing.wait_for_more()?;

    let disk = cluster.cli().disk("db")?;
    assert_eq!(disk.owner, "ash");
    assert_eq!(
        disk.copy_on("birch").map(|copy| copy.role),
        Some(CopyRole::Incoming)
    );
    let peek = Connection::open(&cluster.node("birch").copy_uri("db"))
        .and_then(|connection| connection.read(0, 512));
    ensure!(peek.is_err(), "the incoming copy served a read");
    ensure!(
        waiting.try_wait()?.is_none(),
        "--wait ended while the move was held"
    );

    assert_eq!(
        cluster.cli().move_complete(&id, &["--wait"])?.state,
        MoveState::Completed
    );
    assert_eq!(finish(waiting)?.0, Some(0));
    cluster.refusal(&format!("move abort {id}"))?;
    writing.wait_for_more()?;
    writing.stop()?;
    cluster.ensure_owner("db", "birch", &guest)
}

fn an_aborted_move_leaves_the_source_writing_and_can_be_tried_again(
    cluster: &Cluster,
) -> Result<()> {
    let guest = cluster.small_disk("db", "ash")?;
    let mut writing = guest.start(&cluster.node("ash").copy_uri("db"), Pattern::Overlapping)?;
    for (flag, state) in [
        ("--limit 100kB", MoveState::Copying),
        ("--hold", MoveState::Ready),
    ] {
        let waiting = cluster.begin(&format!("move start db --to birch --wait {flag}"))?;
        let id = active_move(cluster)?.id;
        if state == MoveState::Ready {
            cluster.cli().wait_for_move(&id, state)?;
        }
        assert_eq!(cluster.cli().move_abort(&id)?.state, MoveState::Aborted);
        let (code, job) = finish(waiting)?;
        assert_eq!((code, &job["state"]), (Some(1), &"aborted".into()));
        cluster.refusal(&format!("move complete {id}"))?;
        writing.wait_for_more()?;
    }
    cluster.move_to("db", "birch")?;
    writing.until_refused()?;
    cluster.ensure_owner("db", "birch", &guest)
}

fn an_abort_that_races_the_handoff_tells_the_truth(cluster: &Cluster) -> Result<()> {
    let guest = cluster.small_disk("db", "ash")?;
    let mut writing = guest.start(&cluster.node("cedar").follow_uri("db"), Pattern::Random)?;
    let [mut owner, mut other] = ["ash", "birch"];
    for _ in 0..10 {
        let id = cluster.hold("db", other)?.id;
        let completing = cluster.begin(&format!("move complete {id}"))?;
        // This sleep waits for nothing. It varies when the abort arrives, from before the handoff
        // to after it.
        std::thread::sleep(std::time::Duration::from_millis(fastrand::u64(..30)));
        match cluster.cli().move_abort(&id) {
            Ok(_) => drop(cluster.cli().wait_for_move(&id, MoveState::Aborted)?),
            Err(error) => {
                ensure!(error.is_refusal(), error);
                cluster.cli().wait_for_move(&id, MoveState::Completed)?;
                std::mem::swap(&mut owner, &mut other);
            }
        }
        finish(completing)?;
        assert_eq!(cluster.cli().disk("db")?.owner, owner);
        writing.wait_for_more()?;
    }
    writing.stop()?;
    cluster.ensure_owner("db", owner, &guest)
}

#[test]
fn a_move_fails_when_its_destination_stays_away_and_the_guest_carries_on() -> Result<()> {
    with_cluster(|cluster| {
        let guest = cluster.small_disk("db", "ash")?;
        let mut writing = guest.start(&cluster.node("ash").copy_uri("db"), Pattern::FlushHeavy)?;
        let waiting = cluster.begin("move start db --to birch --hold --give-up 3s --wait")?;
        cluster
            .cli()
            .wait_for_move(&active_move(cluster)?.id, MoveState::Ready)?;

        cluster.node("birch").pause()?;
        writing.wait_for_more()?;
        let (code, job) = finish(waiting)?;
        assert_eq!((code, &job["state"]), (Some(1), &"failed".into()));
        assert!(
            job["error"]
                .as_str()
                .is_some_and(|error| error.contains("birch")),
            "{job}"
        );
        cluster.node("birch").resume()?;
        writing.wait_for_more()?;
        writing.stop()?;
        cluster.ensure_owner("db", "ash", &guest)
    })
}

#[test]
fn a_held_move_outlives_a_crash_of_each_party() -> Result<()> {
    with_cluster(|cluster| {
        let guest = cluster.small_disk("db", "ash")?;
        let uri = cluster.node("cedar").follow_uri("db");
        let mut writing = guest.start_reconnecting(&uri, Pattern::Overlapping)?;
        let id = cluster.hold("db", "birch")?.id;
        for party in ["birch", "ash", "controller-0"] {
            cluster.node(party).restart()?;
            writing.wait_for_more()?;
            cluster.cli().wait_for_move(&id, MoveState::Ready)?;
        }
        writing.stop()?;
        cluster.cli().move_complete(&id, &["--wait"])?;
        cluster.ensure_owner("db", "birch", &guest)
    })
}
