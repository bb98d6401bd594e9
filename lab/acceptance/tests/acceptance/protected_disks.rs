//! An evacuation hands a protected disk to its standby, and the disk stays protected throughout.
//!
//! The disk `db` starts on `ash` with its standby on `cedar`, so its next standby belongs on `birch`.

use std::fs::File;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;

use anyhow::{Context, Result, ensure};
use tidewater_acceptance::{Connection, Guest, Layout, Pattern};
use tidewater_rig::{
    Builder, Cluster, FileSystem, Move, MoveState, Node, PowerLoss, Role, StandbyMode,
    StandbyState, TIMEOUT, have_root, image, wait_for, wait_until,
};

use crate::harness::{ClusterExt, GIB, MIB, finish, run_scenario, three_hosts, with_cluster};
use crate::in_place::{finish_without_ash, standby_in_place, three_old_hosts, upgrade_all_but_ash};

fn layout() -> Layout {
    Layout::scattered(128 * MIB, 16 * MIB)
}

fn protect(cluster: &Cluster, flags: &str) -> Result<()> {
    cluster.operate(&format!("standby add db --to cedar {flags}"))?;
    (cluster.cli().wait_for_standby("db", StandbyState::Current)).map(drop)
}

fn protected_disk(cluster: &Cluster, flags: &str) -> Result<Guest> {
    let guest = cluster.disk_with("db", "ash", layout())?;
    protect(cluster, flags).map(|()| guest)
}

fn protected_import(cluster: &Cluster) -> Result<Guest> {
    let path = cluster.node("ash").import_dir().join("db.raw");
    File::create(&path)?.set_len(layout().size_bytes)?;
    let disk = cluster.cli().disk_import("db", &path, "ash")?;
    let guest = Guest::install(layout(), &disk.attach_uri)?;
    protect(cluster, "").map(|()| guest)
}

/// Runs `work`, and fails if the disk is ever shown without a standby that has a recovery point.
fn always_protected<T>(cluster: &Cluster, work: impl FnOnce() -> Result<T>) -> Result<T> {
    let is_over = AtomicBool::new(false);
    thread::scope(|scope| {
        let watcher = scope.spawn(|| {
            while !is_over.load(Ordering::Relaxed) {
                // Unlike `disk show`, the list does not wait for a new standby's first report.
                let Some(disk) = cluster.cli().disks().ok().and_then(|mut all| all.pop()) else {
                    continue;
                };
                let state = disk.standby.as_ref().map(|standby| standby.state);
                ensure!(
                    state.is_some_and(|it| it != StandbyState::Seeding),
                    "{disk:?}"
                );
            }
            Ok(())
        });
        let result = work();
        is_over.store(true, Ordering::Relaxed);
        watcher
            .join()
            .expect("the watcher does not panic")
            .and(result)
    })
}

/// Checks where the two copies have ended up, and that each has all that `guest` wrote.
fn ensure_homes(cluster: &Cluster, owner: &str, standby: &str, guest: &Guest) -> Result<()> {
    cluster.ensure_owner("db", owner, guest)?;
    let disk = cluster
        .cli()
        .wait_for_standby("db", StandbyState::Current)?;
    assert_eq!(disk.standby.context("it has none")?.host, standby);
    cluster.cli().disk_verify("db")?;
    guest.verify(&cluster.node(standby).copy_uri("db"))
}

/// Orders a held evacuation of `ash`, and pauses it once its move is ready. The standby that the
/// handoff leaves on `ash` then stays there until the evacuation is resumed.
fn hold_and_pause(cluster: &Cluster) -> Result<(String, Move)> {
    let evacuation = cluster.cli().evacuate(&["--host", "ash", "--hold"])?;
    let job = (cluster.cli()).wait_for_move(&evacuation.moves[0].id, MoveState::Ready)?;
    assert_eq!(job.to.as_deref(), Some("cedar"));
    cluster.operate(&format!("evacuation pause {}", evacuation.id))?;
    Ok((evacuation.id, job))
}

fn resume_and_wait(cluster: &Cluster, evacuation: &str) -> Result<()> {
    cluster.operate(&format!("evacuation resume {evacuation}"))?;
    (cluster.operate(&format!("evacuation show {evacuation} --wait"))).map(drop)
}

fn is_handed_over(cluster: &Cluster, guest: &Guest) -> Result<()> {
    let mode = cluster.cli().disk("db")?.standby.map(|it| it.mode);
    let mut writing = guest.start(&cluster.node("ash").follow_uri("db"), Pattern::FlushHeavy)?;
    let evacuation = always_protected(cluster, || {
        Ok(cluster.cli().evacuate(&["--host", "ash", "--wait"])?)
    })?;
    let standby = cluster.cli().disk("db")?.standby.context("it has none")?;
    assert_eq!((standby.host.as_str(), Some(standby.mode)), ("birch", mode));
    let job = &evacuation.moves[0];
    assert_eq!((job.state, job.bytes_remaining), (MoveState::Completed, 0));
    writing.wait_for_more()?;
    writing.stop()?;
    cluster.node("ash").wipe()?;
    ensure_homes(cluster, "cedar", "birch", guest)
}

on_both_registries!(
    a_disk_goes_to_its_asynchronous_standby,
    a_disk_goes_to_its_synchronous_standby,
    an_imported_disk_goes_to_its_standby,
);

fn a_disk_goes_to_its_asynchronous_standby(cluster: &Cluster) -> Result<()> {
    is_handed_over(cluster, &protected_disk(cluster, "")?)
}

fn a_disk_goes_to_its_synchronous_standby(cluster: &Cluster) -> Result<()> {
    is_handed_over(cluster, &protected_disk(cluster, "--sync")?)?;
    let standby = cluster.cli().disk("db")?.standby.context("it has none")?;
    assert_eq!(standby.mode, StandbyMode::Sync);
    assert_eq!(standby.other["can_promote"], true);
    Ok(())
}

fn an_imported_disk_goes_to_its_standby(cluster: &Cluster) -> Result<()> {
    is_handed_over(cluster, &protected_import(cluster)?)
}

#[test]
fn the_figures_show_a_move_that_sends_next_to_nothing_and_a_standby_to_seed() -> Result<()> {
    with_cluster(|cluster| {
        protected_disk(cluster, "")?;
        let plan = wait_for("ash to report the disk's size", TIMEOUT, || {
            let plan = cluster.cli().evacuate(&["--host", "ash", "--dry-run"])?;
            ensure!(
                plan.other["bytes_remaining"].as_u64() >= Some(layout().filled_bytes()),
                "{plan:?}"
            );
            Ok(plan)
        })?;
        assert_eq!(plan.moves[0].to.as_deref(), Some("cedar"));
        assert_eq!(plan.moves[0].bytes_remaining, 0);

        let (id, job) = hold_and_pause(cluster)?;
        assert_eq!(job.bytes_remaining, 0);
        let job = cluster.cli().move_complete(&job.id, &["--wait"])?;
        assert!(job.bytes_sent < layout().filled_bytes() / 100, "{job:?}");
        let shown = cluster.operate(&format!("evacuation show {id}"))?;
        assert_eq!([&shown["disks_left"], &shown["standbys_left"]], [0, 1]);
        assert!(
            shown["bytes_remaining"].as_u64() >= Some(layout().filled_bytes()),
            "{shown}"
        );
        resume_and_wait(cluster, &id)
    })
}

/// `victim` dies at `point` in the handoff. The standby that is left on `ash` must have a recovery
/// point and follow the new owner, before its replacement is seeded.
fn dies_at(cluster: &Cluster, guest: &Guest, victim: &str, point: &str) -> Result<()> {
    let victim = cluster.node(victim);
    victim.kill();
    // Until the controller has noticed the death, `current` describes the stream that has just broken. An
    // evacuation that is planned before the next stream has been reported copies the disk instead.
    cluster.cli().wait_for_standby("db", StandbyState::Behind)?;
    victim.start_with(|agent| {
        agent.env("TIDEWATER_CRASH_AT", point);
    })?;
    let uri = cluster.node("birch").follow_uri("db");
    let mut writing = guest.start_reconnecting(&uri, Pattern::Overlapping)?;
    cluster
        .cli()
        .wait_for_standby("db", StandbyState::Current)?;
    let (id, job) = hold_and_pause(cluster)?;
    cluster.cli().move_complete(&job.id, &[])?;
    wait_until(&format!("the crash at {point}"), TIMEOUT, || {
        Ok(!victim.is_running())
    })?;
    ensure!(victim.log()?.contains(&format!("crashing at {point}")));

    let is_decided = cluster.cli().disk("db")?.owner == "cedar";
    if is_decided && victim.name() == "ash" {
        // The standby must get its recovery point with no help from the new owner.
        cluster.node("cedar").pause()?;
        victim.start()?;
        wait_for_recovery_point(cluster)?;
        cluster.node("cedar").resume()?;
    } else {
        victim.start()?;
    }
    cluster.cli().wait_for_move(&job.id, MoveState::Completed)?;
    writing.wait_for_more()?;
    writing.stop()?;
    ensure_homes(cluster, "cedar", "ash", guest)?;
    always_protected(cluster, || resume_and_wait(cluster, &id))?;
    ensure_homes(cluster, "cedar", "birch", guest)
}

/// Waits until the standby on `ash` offers a recovery point to readers.
fn wait_for_recovery_point(cluster: &Cluster) -> Result<()> {
    wait_for("the standby to offer a recovery point", TIMEOUT, || {
        let uri = cluster.node("ash").copy_uri("db");
        Connection::open(&uri)?.read(0, 512)
    })
    .map(drop)
}

macro_rules! crashes {
    ($($test:ident: $victim:literal at $point:literal;)+) => {$(
        #[test]
        fn $test() -> Result<()> {
            with_cluster(|cluster| dies_at(cluster, &protected_disk(cluster, "")?, $victim, $point))
        }
    )+};
}

crashes! {
    the_source_dies_before_its_cutover: "ash" at "source-before-go";
    the_source_dies_after_its_cutover: "ash" at "source-after-go";
    the_source_dies_before_it_closes_its_copy: "ash" at "predecessor-before-close";
    the_source_dies_before_it_passes_its_image_on: "ash" at "successor-before-image";
    the_source_dies_before_its_successor_exists: "ash" at "copy-before-identity";
    the_source_dies_once_its_successor_exists: "ash" at "copy-after-identity";
    the_standby_dies_before_its_swap: "cedar" at "destination-before-swap";
    the_standby_dies_after_its_swap: "cedar" at "destination-after-swap";
}

#[test]
fn a_source_that_loses_power_in_the_handoff_returns_with_its_flushed_writes() -> Result<()> {
    if !have_root() {
        return Ok(());
    }
    let hosts = three_hosts()?.file_systems(FileSystem::Ext4, GIB);
    run_scenario(hosts, |cluster| {
        let guest = protected_disk(cluster, "")?;
        let (id, job) = hold_and_pause(cluster)?;
        let ash = cluster.node("ash");
        ash.stall_at("predecessor-before-close", TIMEOUT)?;
        cluster.cli().move_complete(&job.id, &["--wait"])?;
        wait_until("ash to stall", TIMEOUT, || {
            Ok(!ash.is_stall_pending("predecessor-before-close"))
        })?;
        ash.cut_power(PowerLoss::Total)?;
        cluster.node("cedar").pause()?;
        ash.restore_power()?;
        ash.start()?;
        wait_for_recovery_point(cluster)?;
        guest.verify(&ash.copy_uri("db"))?;

        cluster.node("cedar").resume()?;
        resume_and_wait(cluster, &id)?;
        ensure_homes(cluster, "cedar", "birch", &guest)
    })
}

/// Hosts whose links take a few seconds to seed a standby.
fn slow_hosts() -> Result<Builder> {
    Ok(three_hosts()?.args(Role::Agent, &["--uplink", "40Mbit"]))
}

/// Strikes `victim` while `birch` is being seeded, and checks that the evacuation ends all the same.
fn is_struck_while_seeding(victim: &str, strike: fn(&Node) -> Result<()>) -> Result<()> {
    run_scenario(slow_hosts()?, |cluster| {
        let guest = protected_disk(cluster, "")?;
        let (id, job) = hold_and_pause(cluster)?;
        cluster.cli().move_complete(&job.id, &["--wait"])?;
        cluster
            .cli()
            .wait_for_standby("db", StandbyState::Current)?;
        always_protected(cluster, || {
            cluster.operate(&format!("evacuation resume {id}"))?;
            let waiting = cluster.begin(&format!("evacuation show {id} --wait"))?;
            wait_until("birch to receive data", TIMEOUT, || {
                Ok(image::allocated_bytes(&cluster.image("db", "birch")?)? > MIB)
            })?;
            strike(cluster.node(victim))?;
            assert_eq!(finish(waiting)?.0, Some(0));
            Ok(())
        })?;
        ensure_homes(cluster, "cedar", "birch", &guest)
    })
}

#[test]
fn the_new_owner_restarts_while_it_seeds() -> Result<()> {
    is_struck_while_seeding("cedar", Node::restart)
}

#[test]
fn the_next_standby_restarts_while_it_is_seeded() -> Result<()> {
    is_struck_while_seeding("birch", Node::restart)
}

#[test]
fn the_controller_restarts_while_the_next_standby_is_seeded() -> Result<()> {
    is_struck_while_seeding("controller-0", Node::restart)
}

#[test]
fn the_evacuated_host_dies_for_good_while_the_next_standby_is_seeded() -> Result<()> {
    is_struck_while_seeding("ash", |ash| {
        ash.kill();
        Ok(())
    })
}

#[test]
fn a_cancelled_evacuation_leaves_the_standby_on_the_former_owners_host() -> Result<()> {
    with_cluster(|cluster| {
        let guest = protected_disk(cluster, "")?;
        let mut writing = guest.start(&cluster.node("ash").follow_uri("db"), Pattern::Random)?;
        let (id, job) = hold_and_pause(cluster)?;
        always_protected(cluster, || {
            cluster.cli().move_complete(&job.id, &["--wait"])?;
            cluster.operate(&format!("evacuation cancel {id}"))?;
            writing.wait_for_more()?;
            writing.stop()?;
            cluster.node("ash").restart()?;
            ensure_homes(cluster, "cedar", "ash", &guest)
        })?;
        cluster.operate("host uncordon ash")?;
        cluster.operate("standby promote db")?;
        ensure_homes(cluster, "ash", "cedar", &guest)
    })
}

#[test]
fn a_standby_in_an_imported_file_gives_up_its_point_if_its_directory_is_restored() -> Result<()> {
    run_scenario(three_old_hosts()?, |cluster| {
        let (_, guest) = standby_in_place(cluster)?;
        let ash = cluster.node("ash");
        ash.kill();
        let backup = ash.save_state()?;
        ash.start()?;
        let writing = guest.start(&cluster.node("cedar").follow_uri("db"), Pattern::Random)?;
        writing.stop()?;
        ensure_homes(cluster, "cedar", "ash", &guest)?;

        upgrade_all_but_ash(cluster)?;
        ash.kill();
        finish_without_ash(cluster)?;
        cluster.node("cedar").pause()?;
        ash.roll_back(&backup)?;
        ash.start()?;
        cluster
            .cli()
            .wait_for_standby("db", StandbyState::Seeding)?;
        cluster.node("cedar").resume()?;
        ensure_homes(cluster, "cedar", "ash", &guest)
    })
}

/// Evacuates `ash`, and checks that the disk is copied and its standby left alone.
fn is_copied(cluster: &Cluster, guest: &Guest) -> Result<()> {
    let evacuation = cluster.cli().evacuate(&["--host", "ash", "--wait"])?;
    assert!(
        evacuation.moves[0].bytes_sent > layout().filled_bytes() / 2,
        "{evacuation:?}"
    );
    if !cluster.node("cedar").is_running() {
        cluster.node("cedar").start()?;
    }
    ensure_homes(cluster, "birch", "cedar", guest)
}

#[test]
fn a_disk_is_copied_if_its_standbys_host_is_cordoned() -> Result<()> {
    with_cluster(|cluster| {
        let guest = protected_disk(cluster, "")?;
        cluster.operate("host cordon cedar")?;
        is_copied(cluster, &guest)
    })
}

#[test]
fn a_disk_is_copied_if_its_standby_has_died() -> Result<()> {
    with_cluster(|cluster| {
        let guest = protected_disk(cluster, "")?;
        cluster.node("cedar").kill();
        is_copied(cluster, &guest)
    })
}

#[test]
fn a_promotion_becomes_a_copy_if_the_standbys_host_is_evacuated_too() -> Result<()> {
    run_scenario(three_hosts()?.host("dogwood", "south"), |cluster| {
        let guest = protected_disk(cluster, "--sync")?;
        let mut writing = guest.start(&cluster.node("ash").follow_uri("db"), Pattern::Random)?;
        let (id, job) = hold_and_pause(cluster)?;
        always_protected(cluster, || {
            let other = cluster.cli().evacuate(&["--host", "cedar"])?.id;
            cluster.operate(&format!("evacuation resume {id}"))?;
            wait_until("the move to be redirected", TIMEOUT, || {
                let job = cluster.cli().move_show(&job.id)?;
                Ok(job.to.as_deref() == Some("birch") && job.state == MoveState::Ready)
            })?;
            cluster.cli().move_complete(&job.id, &["--wait"])?;
            cluster.operate(&format!("evacuation show {other} --wait"))
        })?;
        writing.wait_for_more()?;
        writing.stop()?;
        ensure_homes(cluster, "birch", "dogwood", &guest)
    })
}
