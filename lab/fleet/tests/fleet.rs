//! The fleet at 50 hosts. It is held to the promises, and to none of the targets for speed.

use std::process::Command;

fn put_through(trials: &str, disks_per_host: &str, link: &str) {
    let shape = [
        "--hosts=50",
        "--racks=5",
        "--evacuate=3",
        "--disks-per-host",
        disks_per_host,
    ];
    let load = ["--data-mib=1", "--link", link, "--idle-seconds=1"];
    let mut fleet = Command::new(env!("CARGO_BIN_EXE_tidewater-fleet"));
    let status = fleet
        .arg("run")
        .args(shape)
        .args(load)
        .args(["--trials", trials])
        .status();
    assert!(status.unwrap().success());
}

#[test]
fn hosts_and_racks_are_emptied_with_every_byte_right() {
    put_through("admitted,rack", "12", "8Mbit");
}

#[test]
fn moves_that_all_copy_at_once_all_finish() {
    put_through("all-at-once", "12", "40Mbit");
}

#[test]
fn an_evacuation_outlives_its_leaders_and_a_destination_rack() {
    put_through("faults", "12", "8Mbit");
}

#[test]
fn restarting_everything_in_the_middle_of_an_evacuation_loses_nothing() {
    put_through("rolling,restart", "12", "8Mbit");
}

#[test]
fn after_a_power_failure_only_hosts_that_stay_down_need_an_operator() {
    put_through("power,power-and-dead-hosts", "12", "8Mbit");
}

#[test]
fn one_order_patches_a_fleet_within_its_rules_and_with_every_byte_right() {
    if !tidewater_rig::have_root() {
        return;
    }
    let file = concat!(env!("CARGO_MANIFEST_DIR"), "/../workloads/tiny-fleet.json");
    for options in [&[][..], &["--move-standbys", "--return"]] {
        let mut fleet = Command::new(env!("CARGO_BIN_EXE_tidewater-fleet"));
        // A rollout rightly turns away from a destination whose drive stalls, and other tests stall this machine's.
        fleet.args(["rollout", "run", file, "--under", "/dev/shm"]);
        let status = fleet.args(options).status();
        assert!(status.unwrap().success(), "with {options:?}");
    }
}
