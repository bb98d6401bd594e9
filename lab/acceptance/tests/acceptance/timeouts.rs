//! Timeouts: how long a silent destination is waited for, and how long a copy that nobody needs is
//! kept.

use std::fs;

use anyhow::{Result, ensure};
use tidewater_acceptance::{Guest, Layout, Pattern};
use tidewater_rig::{MoveState, Role, TIMEOUT, wait_until};

use crate::harness::{ClusterExt, GIB, MIB, run_scenario, with_cluster};
use crate::in_place::{empty_disk_in_place, start_new_ash, three_old_hosts};

#[test]
fn a_stalled_destination_does_not_hold_the_guest() -> Result<()> {
    with_cluster(|cluster| {
        let guest = cluster.small_disk("db", "ash")?;
        let mut writing =
            guest.start(&cluster.node("ash").follow_uri("db"), Pattern::FlushHeavy)?;
        let job = cluster.hold("db", "birch")?;
        cluster.node("birch").pause()?;
        cluster.cli().move_complete(&job.id, &[])?;
        cluster.cli().wait_for_move(&job.id, MoveState::Copying)?;
        writing.wait_for_more()?;

        cluster.node("birch").resume()?;
        cluster.cli().wait_for_move(&job.id, MoveState::Completed)?;
        writing.wait_for_more()?;
        writing.stop()?;
        cluster.ensure_owner("db", "birch", &guest)
    })
}

#[test]
fn a_move_gives_up_on_a_destination_that_stays_away() -> Result<()> {
    with_cluster(|cluster| {
        let guest = cluster.small_disk("db", "ash")?;
        let mut writing = guest.start(&cluster.node("ash").copy_uri("db"), Pattern::Random)?;
        let job = cluster
            .cli()
            .move_start("db", &["--to", "birch", "--hold", "--give-up", "3s"])?;
        cluster.node("birch").kill();
        let failed = cluster.cli().wait_for_move(&job.id, MoveState::Failed)?;
        ensure!(
            failed
                .error
                .is_some_and(|error| error.contains("gave up after 3 s"))
        );

        cluster.node("birch").start()?;
        cluster.wait_until_up()?;
        writing.wait_for_more()?;
        writing.stop()?;
        cluster.ensure_owner("db", "ash", &guest)
    })
}

#[test]
fn stale_and_abandoned_copies_expire_but_an_imported_image_stays() -> Result<()> {
    let retention = ["--keep-stale=1s", "--keep-abandoned=1s"];
    run_scenario(
        three_old_hosts()?.args(Role::Controller, &retention),
        |cluster| {
            let imported = empty_disk_in_place(cluster, GIB)?;
            let uri = cluster.node("ash").copy_uri("db");
            let guest = Guest::install(Layout::scattered(GIB, 8 * MIB), &uri)?;
            start_new_ash(cluster)?;
            cluster.ensure_owner("db", "ash", &guest)?;
            let expires_on = |host| {
                let copies = cluster.node(host).data_dir().join("copies");
                wait_until("the copy to go", TIMEOUT, || {
                    Ok(fs::read_dir(&copies)?.count() == 0)
                })
            };

            cluster.move_to("db", "birch")?;
            expires_on("ash")?;
            cluster.cli().move_abort(&cluster.hold("db", "cedar")?.id)?;
            expires_on("cedar")?;
            cluster.move_to("db", "ash")?;
            expires_on("birch")?;
            assert_eq!(cluster.cli().disk("db")?.copies.len(), 1);
            cluster.ensure_owner("db", "ash", &guest)?;

            guest.verify(
                &cluster
                    .cli()
                    .disk_import("again", &imported, "ash")?
                    .attach_uri,
            )
        },
    )
}
