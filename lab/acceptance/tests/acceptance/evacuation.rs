//! Emptying hosts and racks.

use std::fs;

use anyhow::{Context, Result, ensure};
use serde_json::Value;
use tidewater_acceptance::{Guest, Layout, Pattern};
use tidewater_rig::{Cluster, Evacuation, MoveState, StandbyState, TIMEOUT, wait_for, wait_until};

use crate::harness::{ClusterExt, GIB, MIB, finish, with_cluster};
use crate::kept_copies::await_alert;

pub(crate) fn host(cluster: &Cluster, name: &str) -> Result<Value> {
    let host = cluster
        .cli()
        .hosts()?
        .into_iter()
        .find(|host| host.name == name);
    Ok(host.context("no such host")?.other.into())
}

fn wait_until_ready(cluster: &Cluster, evacuation: &str, count: usize) -> Result<Evacuation> {
    wait_for("the moves to be ready", TIMEOUT, || {
        let shown: Evacuation = cluster.cli().json(&["evacuation", "show", evacuation])?;
        let ready = shown
            .moves
            .iter()
            .filter(|job| job.state == MoveState::Ready);
        ensure!(ready.count() == count, "{shown:?}");
        Ok(shown)
    })
}

on_both_registries!(
    a_host_is_emptied_under_its_guests_and_is_safe_once_they_leave,
    a_rack_is_emptied_into_another,
    an_evacuation_outlives_its_controller,
);

fn a_host_is_emptied_under_its_guests_and_is_safe_once_they_leave(cluster: &Cluster) -> Result<()> {
    let patterns = [
        Pattern::Random,
        Pattern::Sequential,
        Pattern::FlushHeavy,
        Pattern::Overlapping,
    ];
    let mut machines = Vec::new();
    for pattern in patterns {
        let disk = format!("{pattern:?}");
        let guest = cluster.small_disk(&disk, "ash")?;
        machines.push((
            guest.start(&cluster.node("ash").follow_uri(&disk), pattern)?,
            guest,
            disk,
        ));
    }

    let evacuation = cluster.cli().evacuate(&["--host", "ash", "--wait"])?;
    assert_eq!(evacuation.moves.len(), patterns.len());
    assert_eq!(host(cluster, "ash")?["cordoned"], true);
    wait_until("the guests to be counted", TIMEOUT, || {
        Ok(host(cluster, "ash")?["guests"] == 4)
    })?;
    assert_eq!(host(cluster, "ash")?["safe_to_power_off"], false);

    let mut moved = Vec::new();
    for (mut writing, guest, disk) in machines {
        writing.wait_for_more()?;
        writing.stop()?;
        moved.push((guest, disk));
    }
    wait_until("ash to be safe", TIMEOUT, || {
        Ok(host(cluster, "ash")?["safe_to_power_off"] == true)
    })?;
    cluster.node("ash").wipe()?;
    for (guest, disk) in moved {
        let job = evacuation
            .moves
            .iter()
            .find(|job| job.disk == disk)
            .context("it had no move")?;
        assert_eq!(job.state, MoveState::Completed);
        cluster.ensure_owner(&disk, job.to.as_deref().context("it went nowhere")?, &guest)?;
    }
    Ok(())
}

fn a_rack_is_emptied_into_another(cluster: &Cluster) -> Result<()> {
    let homes = [("a", "ash"), ("b", "ash"), ("c", "birch"), ("d", "cedar")];
    let guests = homes.map(|(disk, host)| cluster.small_disk(disk, host));
    cluster.operate("rack set north --uplink 100MB")?;

    assert_eq!(
        cluster
            .cli()
            .evacuate(&["--rack", "north", "--wait"])?
            .moves
            .len(),
        3
    );
    for ((disk, _), guest) in homes.into_iter().zip(guests) {
        cluster.ensure_owner(disk, "cedar", &guest?)?;
    }
    Ok(())
}

fn an_evacuation_outlives_its_controller(cluster: &Cluster) -> Result<()> {
    let guest = cluster.small_disk("db", "ash")?;
    let writing = guest.start(&cluster.node("ash").follow_uri("db"), Pattern::Random)?;
    let id = cluster.cli().evacuate(&["--rack", "north", "--hold"])?.id;
    let job = wait_until_ready(cluster, &id, 1)?.moves.remove(0);

    for controller in cluster.with_role(tidewater_rig::Role::Controller) {
        controller.restart()?;
    }
    cluster.wait_until_up()?;
    cluster.cli().move_complete(&job.id, &[])?;
    cluster.operate(&format!("evacuation show {id} --wait"))?;
    writing.stop()?;
    cluster.ensure_owner("db", "cedar", &guest)
}

#[test]
fn an_empty_host_is_evacuated_at_once() -> Result<()> {
    with_cluster(|cluster| {
        assert!(
            cluster
                .cli()
                .evacuate(&["--host", "ash", "--wait"])?
                .moves
                .is_empty()
        );
        Ok(())
    })
}

#[test]
fn a_dry_run_does_not_count_what_a_stale_copy_holds_and_fails_if_a_disk_is_blocked() -> Result<()> {
    with_cluster(|cluster| {
        let filled_bytes = cluster.small_disk("db", "ash")?.layout.filled_bytes();
        cluster.move_to("db", "birch")?;
        cluster.operate("host cordon cedar")?;
        wait_until("birch to report the disk's size", TIMEOUT, || {
            Ok(cluster.operate("disk show db")?["allocated_bytes"].as_u64() >= Some(filled_bytes))
        })?;
        let plan = cluster.cli().evacuate(&["--host", "birch", "--dry-run"])?;
        assert!(plan.moves[0].bytes_remaining < filled_bytes / 2, "{plan:?}");
        assert_eq!(plan.other["bytes_remaining"], plan.moves[0].bytes_remaining);

        cluster.operate("host cordon ash")?;
        let (code, plan) = finish(cluster.begin("evacuate --host birch --dry-run")?)?;
        assert_eq!(
            (code, plan["blocked"][0]["disk"].as_str()),
            (Some(1), Some("db"))
        );
        Ok(())
    })
}

#[test]
fn a_dry_run_shows_the_plan_and_changes_nothing() -> Result<()> {
    with_cluster(|cluster| {
        cluster.small_disk("db", "ash")?;
        let plan = cluster.cli().evacuate(&["--rack", "north", "--dry-run"])?;
        assert_eq!(plan.moves[0].to.as_deref(), Some("cedar"));
        assert!(cluster.cli().moves()?.is_empty());
        assert_eq!(
            cluster.operate("evacuation list")?,
            Value::Array(Vec::new())
        );
        assert_eq!(host(cluster, "ash")?["cordoned"], false);
        Ok(())
    })
}

#[test]
fn a_cancelled_evacuation_leaves_its_disks_and_its_wait_fails() -> Result<()> {
    with_cluster(|cluster| {
        let guest = cluster.small_disk("db", "ash")?;
        let id = cluster.cli().evacuate(&["--host", "ash", "--hold"])?.id;
        let waiting = cluster.begin(&format!("evacuation show {id} --wait"))?;
        let job = wait_until_ready(cluster, &id, 1)?.moves.remove(0);
        for (verb, state) in [
            ("pause", "paused"),
            ("resume", "running"),
            ("cancel", "cancelled"),
        ] {
            assert_eq!(
                cluster.operate(&format!("evacuation {verb} {id}"))?["state"],
                state
            );
        }
        assert_eq!(finish(waiting)?.0, Some(1));
        cluster.cli().wait_for_move(&job.id, MoveState::Aborted)?;
        assert_eq!(cluster.operate("host uncordon ash")?["cordoned"], false);
        cluster.ensure_owner("db", "ash", &guest)
    })
}

#[test]
fn an_orchestrators_command_decides_for_each_vm_and_its_disks_stay_together() -> Result<()> {
    with_cluster(|cluster| {
        let mut guests = Vec::new();
        for (disk, vm) in [("root", "web"), ("data", "web"), ("stuck", "legacy")] {
            cluster.operate(&format!(
                "disk create {disk} --size 1G --host ash --vm {vm}"
            ))?;
            let uri = cluster.node("ash").follow_uri(disk);
            guests.push(Guest::install(Layout::scattered(GIB, 4 * MIB), &uri)?);
        }
        let calls = cluster.sandbox().path("calls");
        let script = format!(
            "echo $TIDEWATER_VM $TIDEWATER_FROM | tee -a {}; test $TIDEWATER_VM = web",
            calls.display()
        );
        let outcome = cluster
            .cli()
            .evacuate(&["--host", "ash", "--exec", &script]);
        ensure!(
            outcome.as_ref().is_err_and(|error| error.is_refusal()),
            "{outcome:?}"
        );

        let calls = fs::read_to_string(calls)?;
        let mut calls: Vec<_> = calls.lines().collect();
        calls.sort_unstable();
        assert_eq!(calls, ["legacy ash", "web ash"]);
        let new_home = cluster.cli().disk("root")?.owner;
        assert_ne!(new_home, "ash");
        cluster.ensure_owner("root", &new_home, &guests[0])?;
        cluster.ensure_owner("data", &new_home, &guests[1])?;
        cluster.ensure_owner("stuck", "ash", &guests[2])
    })
}

#[test]
fn the_command_of_an_evacuation_does_not_decide_an_operators_held_move() -> Result<()> {
    with_cluster(|cluster| {
        cluster.operate("disk create db --size 1M --host ash")?;
        cluster.operate("disk create other --size 1M --host ash")?;
        let held = cluster.cli().move_start("db", &["--hold"])?;
        cluster.cli().wait_for_move(&held.id, MoveState::Ready)?;
        let evacuating = cluster.begin("evacuate --host ash --exec true")?;
        wait_until("the other disk to leave", TIMEOUT, || {
            Ok(cluster.cli().disk("other")?.owner != "ash")
        })?;
        assert_eq!(cluster.cli().move_show(&held.id)?.state, MoveState::Ready);
        cluster.cli().move_complete(&held.id, &[])?;
        assert_eq!(finish(evacuating)?.0, Some(0));
        Ok(())
    })
}

#[test]
fn a_dead_host_is_reported_with_its_disks_even_by_a_controller_that_never_heard_it() -> Result<()> {
    with_cluster(|cluster| {
        cluster.small_disk("db", "ash")?;
        cluster.small_disk("logs", "ash")?;
        cluster.operate("standby add db --to cedar --sync")?;
        cluster
            .cli()
            .wait_for_standby("db", StandbyState::Current)?;
        cluster.node("ash").kill();
        cluster.node("controller-0").restart()?;

        let (code, plan) = finish(cluster.begin("evacuate --host ash --dry-run")?)?;
        assert_eq!(code, Some(1), "{plan}");
        assert_eq!(plan["blocked"][0]["reason"], "ash is down");
        assert_eq!(plan["bytes_remaining"], 2 * GIB);
        // The restarted registry lets no standby take over until it has been told not to wait.
        await_alert(cluster, "disk_waiting", "host waive ash")?;
        cluster.operate("host waive ash")?;
        await_alert(
            cluster,
            "host_down",
            "promote DISK` brings these of its disks back: db.",
        )?;
        await_alert(
            cluster,
            "host_down",
            "no standby that can be promoted: logs",
        )
    })
}

#[test]
fn a_disk_whose_copy_is_missing_stays_queued_and_blames_no_destination() -> Result<()> {
    with_cluster(|cluster| {
        cluster.small_disk("lost", "ash")?;
        cluster.node("ash").wipe()?;
        cluster.node("ash").start()?;
        await_alert(cluster, "copy_missing", "lost")?;
        let guest = cluster.small_disk("db", "ash")?;

        cluster.operate("evacuate --host ash")?;
        let owner = wait_for("the other disk to leave", TIMEOUT, || {
            let owner = cluster.cli().disk("db")?.owner;
            ensure!(owner != "ash");
            Ok(owner)
        })?;
        let moves = cluster.operate("move list")?;
        let lost = moves
            .as_array()
            .into_iter()
            .flatten()
            .find(|job| job["disk"] == "lost");
        let lost = lost.cloned().unwrap_or_default();
        assert_eq!(lost["state"], "queued");
        ensure!(
            lost["waiting"]
                .to_string()
                .contains("its copy on ash does not serve"),
            lost
        );
        cluster.ensure_owner("db", &owner, &guest)
    })
}
