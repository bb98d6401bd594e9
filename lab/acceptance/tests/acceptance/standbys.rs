//! Standbys, where they meet moves and failures.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tidewater_acceptance::{Connection, Guest, Pattern};
use tidewater_device::Request;
use tidewater_rig::{
    Cluster, DeviceFault, FileSystem, Operation, StandbyState, TIMEOUT, have_root, http, wait_for,
    wait_until,
};

use crate::harness::{ClusterExt, GIB, MIB, run_scenario, three_hosts, with_cluster};
use crate::in_sync::{InSync, with_sync_standbys};

/// The standby comes to hold all that an idle guest wrote.
fn catches_up(cluster: &Cluster, host: &str, guest: &Guest) -> Result<()> {
    let uri = cluster.node(host).copy_uri("db");
    wait_for("the standby to catch up", TIMEOUT, || guest.verify(&uri))
}

fn protected_disk(cluster: &Cluster, flags: &[&str]) -> Result<Guest> {
    let guest = cluster.small_disk("db", "ash")?;
    cluster.cli().standby_add("db", flags)?;
    cluster
        .cli()
        .wait_for_standby("db", StandbyState::Current)?;
    Ok(guest)
}

#[test]
fn a_standby_in_another_rack_lives_through_a_move() -> Result<()> {
    with_cluster(|cluster| {
        let guest = protected_disk(cluster, &[])?;
        let mut writing =
            guest.start(&cluster.node("ash").follow_uri("db"), Pattern::Overlapping)?;
        cluster.move_to("db", "birch")?;
        let standby = cluster
            .cli()
            .disk("db")?
            .standby
            .context("the standby is gone")?;
        assert_eq!(standby.host, "cedar");
        assert_ne!(standby.state, StandbyState::Seeding);
        writing.wait_for_more()?;
        writing.stop()?;
        catches_up(cluster, "cedar", &guest)?;
        cluster.ensure_owner("db", "birch", &guest)
    })
}

#[test]
fn after_a_swap_of_roles_the_former_owner_is_never_shown_as_seeding() -> Result<()> {
    crate::harness::run_scenario(crate::harness::hosts_in_memory()?, |cluster| {
        let guest = protected_disk(cluster, &["--to", "cedar"])?;
        let mut writing = guest.start(&cluster.node("birch").follow_uri("db"), Pattern::Random)?;
        for _ in 0..5 {
            let promoted = cluster.cli().standby_promote("db")?;
            cluster.move_to("db", "ash")?;
            for disk in [promoted, cluster.cli().disk("db")?] {
                let standby = disk.standby.context("the standby is gone")?;
                assert_ne!(standby.state, StandbyState::Seeding);
            }
            writing.wait_for_more()?;
        }
        writing.stop()?;
        ensure!(
            !cluster
                .node("controller-0")
                .log()?
                .contains("kind=standby_"),
            "an alert fired"
        );
        catches_up(cluster, "cedar", &guest)
    })
}

#[test]
fn an_evacuation_rehomes_the_standbys_too() -> Result<()> {
    with_cluster(|cluster| {
        let guest = protected_disk(cluster, &["--to", "birch"])?;
        cluster.cli().evacuate(&["--host", "birch", "--wait"])?;
        let standby = cluster
            .cli()
            .disk("db")?
            .standby
            .context("the standby is gone")?;
        assert_eq!(standby.host, "cedar");
        guest.verify(&cluster.node("cedar").copy_uri("db"))
    })
}

#[test]
fn a_paused_owner_wakes_to_find_its_standby_promoted_and_serves_nothing() -> Result<()> {
    with_sync_standbys(|cluster| {
        let guest = protected_disk(cluster, &["--to", "birch", "--sync"])?;
        let early = Connection::open(&cluster.node("ash").copy_uri("db"))?;
        let uri = cluster.node("ash").copy_uri("db");
        let in_sync = InSync::reach(cluster, &["db"])?;
        guest.start(&uri, Pattern::FlushHeavy)?.stop()?;

        cluster.node("ash").pause()?;
        in_sync.promote()?;
        cluster.node("ash").resume()?;
        ensure!(early.read(0, 512).is_err(), "the old owner served a read");
        ensure!(
            early.write(0, &[1; 512]).is_err(),
            "the old owner acknowledged a write"
        );
        cluster.ensure_owner("db", "birch", &guest)
    })
}

#[test]
fn a_stuck_stream_to_a_sync_standby_does_not_hold_the_guest() -> Result<()> {
    with_cluster(|cluster| {
        let guest = protected_disk(cluster, &["--to", "birch", "--sync"])?;
        let ash = cluster.node("ash");
        // A move to the standby uses the standby's own stream.
        ash.stall_at("stream-before-prepare", 10 * TIMEOUT)?;
        cluster.cli().move_start("db", &["--to", "birch"])?;
        wait_until("the stream to be stuck", TIMEOUT, || {
            Ok(!ash.is_stall_pending("stream-before-prepare"))
        })?;

        guest
            .start(&ash.copy_uri("db"), Pattern::FlushHeavy)?
            .stop()?;
        guest.verify(&ash.copy_uri("db"))
    })
}

#[test]
fn a_promotion_rescues_a_guest_on_the_host_whose_device_has_hung() -> Result<()> {
    if !have_root() {
        return Ok(());
    }
    let hosts = three_hosts()?
        .namespaces()
        .file_systems(FileSystem::Ext4, 512 * MIB);
    run_scenario(hosts.faulty_devices(), |cluster| {
        let guest = protected_disk(cluster, &["--to", "birch", "--sync"])?;
        let ash = cluster.node("ash");
        let mut writing = guest.start(&ash.follow_uri("db"), Pattern::FlushHeavy)?;
        ash.break_device(DeviceFault::Slow(Operation::Flush, 10 * TIMEOUT))?;

        let promoted = cluster.cli().standby_promote("db");
        let rescued = std::thread::spawn(move || {
            writing.wait_for_more()?;
            writing.stop()
        })
        .join();
        // The device is repaired even after a failure, because an agent cannot end while it hangs.
        ash.repair_device()?;
        promoted?;
        rescued.expect("every request is answered")?;
        guest.verify(&cluster.node("birch").copy_uri("db"))
    })
}

/// The owner's requests to mark its standby as out of sync would arrive, but it would never get the
/// responses.
fn promote_past_a_deaf_owner(delay: Duration) -> Result<()> {
    if !have_root() {
        return Ok(());
    }
    run_scenario(three_hosts()?.namespaces(), |cluster| {
        cluster.cli().disk_create("db", GIB, "ash")?;
        cluster
            .cli()
            .standby_add("db", &["--to", "birch", "--sync"])?;
        cluster
            .cli()
            .wait_for_standby("db", StandbyState::Current)?;
        let early = Connection::open(&cluster.node("ash").copy_uri("db"))?;
        early.execute(Request::Write {
            offset: 0,
            data: vec![7; 4096].into(),
            fua: true,
        })?;

        cluster.block(&["controller-0", "birch", "cedar"], &["ash"])?;
        // Part of the fault: time for the owner to give up on its standby.
        std::thread::sleep(delay);
        assert_eq!(cluster.cli().standby_promote("db")?.owner, "birch");
        assert_eq!(
            Connection::open(&cluster.node("birch").copy_uri("db"))?.read(0, 4096)?,
            [7; 4096][..]
        );
        Ok(())
    })
}

#[test]
fn a_sync_standby_is_promoted_as_its_owner_goes_deaf() -> Result<()> {
    promote_past_a_deaf_owner(Duration::ZERO)
}

#[test]
fn a_sync_standby_is_promoted_after_its_deaf_owner_has_given_up_on_it() -> Result<()> {
    promote_past_a_deaf_owner(Duration::from_secs(5))
}

#[test]
fn lag_raises_an_alert_while_the_standby_is_away_and_then_clears() -> Result<()> {
    with_cluster(|cluster| {
        let guest = protected_disk(cluster, &["--to", "birch"])?;
        let is_firing = || {
            Ok(cluster
                .cli()
                .alerts()?
                .iter()
                .any(|alert| alert.kind == "standby_lag"))
        };
        cluster.node("birch").pause()?;
        guest
            .start(&cluster.node("ash").copy_uri("db"), Pattern::Random)?
            .stop()?;
        wait_until("the alert to fire", TIMEOUT, is_firing)?;
        assert!(
            cluster
                .cli()
                .disk("db")?
                .standby
                .is_some_and(|standby| standby.lag_seconds > 5.0)
        );

        cluster.node("birch").resume()?;
        wait_until("the alert to clear", TIMEOUT, || Ok(!is_firing()?))?;
        catches_up(cluster, "birch", &guest)
    })
}

#[test]
fn an_asynchronous_standby_is_never_promoted_blind_but_can_be_recovered() -> Result<()> {
    with_cluster(|cluster| {
        let guest = protected_disk(cluster, &["--to", "birch"])?;
        catches_up(cluster, "birch", &guest)?;
        cluster.node("ash").kill();
        wait_until("ash to be down", TIMEOUT, || {
            Ok(!cluster.cli().hosts()?[0].up)
        })?;

        ensure!(
            cluster
                .refusal("standby promote db")?
                .contains("disk recover")
        );
        cluster.cli().disk_recover("db", "rescued", &[])?;
        assert_eq!(cluster.cli().disk("db")?.owner, "ash");
        cluster.ensure_owner("rescued", "birch", &guest)
    })
}

#[test]
fn a_standby_gives_way_to_one_of_the_other_mode_only_if_that_has_a_host() -> Result<()> {
    with_cluster(|cluster| {
        let guest = protected_disk(cluster, &["--to", "birch", "--sync"])?;
        let controller = cluster.node("controller-0").listen_address();
        let body = r#"{"sync": false}"#;
        let make_async = || http(controller, "PUT /v1/disks/db/standby", body, TIMEOUT);
        let mode = || anyhow::Ok(cluster.operate("disk show db")?["standby"]["mode"].take());
        cluster.operate("host cordon birch")?;
        cluster.operate("host cordon cedar")?;
        ensure!(make_async().is_err_and(|why| why.to_string().contains("no host can take")));
        ensure!(mode()? == "sync");
        cluster.operate("host uncordon birch")?;
        wait_for("the exchange", TIMEOUT, make_async)?;
        ensure!(mode()? == "async");
        catches_up(cluster, "birch", &guest)
    })
}
