//! The benchmarks run to the end and check their data. Nothing here looks at a speed.

use std::{env, fs, process::Command};

use serde_json::Value;
use tidewater_rig::{Run, built_binary, have_root};

const EVACUATE: &str = "evacuate ../workloads/smoke.json --warm-up-seconds=2";

/// Every contender's figures; none without root.
fn bench(arguments: &str) -> Vec<Value> {
    if !have_root() {
        return Vec::new();
    }
    let json = tempfile::NamedTempFile::new().unwrap();
    let mut command = Command::new(env!("CARGO_BIN_EXE_tidewater-bench"));
    command.arg("--binary").arg(built_binary().unwrap());
    println!(
        "{}",
        command
            .args(arguments.split(' '))
            .arg("--json")
            .arg(json.path())
            .run()
            .unwrap()
    );
    let report: Value = serde_json::from_slice(&fs::read(json.path()).unwrap()).unwrap();
    let columns = report.as_object().unwrap();
    assert!(!columns.is_empty());
    columns
        .values()
        .map(|column| column["median"].clone())
        .collect()
}

/// The rival changes a running job's mode, which QEMU learnt in 8.2. Without it only Tidewater runs.
fn contenders() -> &'static str {
    let banner = Command::new("qemu-storage-daemon")
        .arg("--version")
        .run()
        .unwrap_or_default();
    let version = banner
        .split([' ', '.'])
        .filter_map(|word| word.parse::<u32>().ok());
    if version.take(2).ge([8, 2]) {
        return "tidewater,gentle";
    }
    assert!(
        env::var("CI").as_deref() != Ok("true"),
        "CI needs qemu-storage-daemon 8.2 or later"
    );
    eprintln!("*** SKIPPED, NOT PASSED: the rival needs qemu-storage-daemon 8.2 or later ***");
    "tidewater"
}

#[test]
fn tidewater_and_its_rival_evacuate_the_smoke_workload_with_every_byte_checked() {
    for figures in bench(&format!("{EVACUATE} --only={} --tls=both", contenders())) {
        assert_eq!(figures["disks_not_moved"], 0.0);
    }
}

#[test]
fn a_life_size_workload_runs_scaled_down_on_drives_with_vhost_user_guests() {
    let workload = "../workloads/life-host.json --scale=0.004 --guests=vhost --tls";
    for figures in bench(&format!("evacuate {workload} --only=tidewater")) {
        assert_eq!(figures["disks_not_moved"], 0.0);
        for name in ["machine_limit_s", "syncs_per_write_before", "guest_share"] {
            assert!(figures[name].as_f64() > Some(0.0), "{name}: {figures}");
        }
    }
}

#[test]
fn serving_is_compared_with_the_bare_drive() {
    let choice = "--pattern=write_flushed --only=bare,alone --guests=vhost";
    for figures in bench(&format!("serving {choice} --scale=0.01 --seconds=1")) {
        for name in ["write_flushed_over_bare", "write_flushed_syncs_per_write"] {
            assert!(figures[name].as_f64() > Some(0.0), "{name}: {figures}");
        }
    }
}

#[test]
fn several_queues_read_back_what_they_wrote_with_a_sync_standby_in_a_move() {
    let choice = "--pattern=write_q4,commits_q16 --only=move --guests=vhost --tls";
    for figures in bench(&format!("serving {choice} --scale=0.01 --seconds=1")) {
        assert!(
            figures["commits_q16_iops"].as_f64() > Some(0.0),
            "{figures}"
        );
    }
}

/// There are more disks than any pool has threads.
#[test]
fn disks_that_share_threads_move_with_every_byte_checked() {
    for figures in bench("footprint --disks=18 --scale=0.02 --seconds=0 --guests=vhost") {
        assert!(figures["source_threads"].as_f64() > Some(0.0), "{figures}");
    }
}

#[test]
fn guests_that_follow_their_disks_lose_nothing_across_handoffs() {
    for figures in bench("handoff --count=6 --scale=0.25 --guest-mb-s=2") {
        assert_eq!(figures["handoffs"], 6.0);
    }
}

#[test]
fn a_host_is_failed_over_with_every_acknowledged_write_checked() {
    for figures in bench("failover --disks=4 --scale=0.1 --guest-mb-s=1") {
        assert_eq!(figures["disks_promoted"], 4.0);
    }
}
