//! The demo is what a new user runs first.

use std::fs;
use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

const TIDEWATER: &str = env!("CARGO_BIN_EXE_tidewater");

#[test]
fn the_demo_verifies_every_disk_and_leaves_nothing_behind() {
    let directory = tempfile::tempdir().unwrap();
    let output = demo(directory.path()).arg("--json").output().unwrap();
    assert!(
        output.status.success(),
        "{}",
        String::from_utf8_lossy(&output.stderr)
    );

    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    let disks = report["disks"].as_array().unwrap();
    assert_eq!(disks.len(), 3);
    assert!(
        disks
            .iter()
            .all(|disk| disk["owner"] != "ash" && disk["writes"] != 0),
        "{report}"
    );
    assert_eq!(processes_in(directory.path()), 0);
    assert_eq!(fs::read_dir(&directory).unwrap().count(), 0);
}

#[test]
fn the_demo_of_a_rollout_reboots_every_host_and_leaves_nothing_behind() {
    let directory = tempfile::tempdir().unwrap();
    let output = demo(directory.path())
        .args(["--rollout", "--json"])
        .output()
        .unwrap();
    assert!(
        output.status.success(),
        "{}",
        String::from_utf8_lossy(&output.stderr)
    );
    let rollout: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(rollout["counts"]["done"], 3, "{rollout}");
    assert_eq!(processes_in(directory.path()), 0);
}

#[test]
fn a_kept_cluster_answers_as_the_demo_says_until_ctrl_c() {
    let directory = tempfile::tempdir().unwrap();
    let (mut demo, exports) = keep_until(directory.path(), "export TIDEWATER");
    let script = format!("{exports}; {TIDEWATER} disk show mail");
    assert!(
        Command::new("sh")
            .args(["-c", &script])
            .status()
            .unwrap()
            .success()
    );
    let script = format!("{exports}; {TIDEWATER} alerts --json");
    let alerts = Command::new("sh").args(["-c", &script]).output().unwrap();
    let alerts: Vec<Value> = serde_json::from_slice(&alerts.stdout).unwrap();
    assert!(
        alerts.iter().all(|it| it["kind"] != "host_overcommitted"),
        "{alerts:?}"
    );

    kill_process(Pid::from_child(&demo), Signal::INT).unwrap();
    assert!(demo.wait().unwrap().success());
    assert_eq!(processes_in(directory.path()), 0);
    assert_eq!(fs::read_dir(&directory).unwrap().count(), 0);
}

#[test]
fn ctrl_c_midway_leaves_nothing_behind() {
    let directory = tempfile::tempdir().unwrap();
    let (mut demo, _) = keep_until(directory.path(), "Making three");
    kill_process(Pid::from_child(&demo), Signal::INT).unwrap();
    demo.wait().unwrap();
    assert_eq!(processes_in(directory.path()), 0);
    assert_eq!(fs::read_dir(&directory).unwrap().count(), 0);
}

#[test]
fn the_cluster_dies_with_a_demo_that_is_killed() {
    let directory = tempfile::tempdir().unwrap();
    let (mut demo, _) = keep_until(directory.path(), "Making three");
    assert_eq!(processes_in(directory.path()), 5);
    demo.kill().unwrap();
    demo.wait().unwrap();
    let killed_at = Instant::now();
    while processes_in(directory.path()) > 0 {
        assert!(
            killed_at.elapsed() < Duration::from_secs(60),
            "some processes live on"
        );
        std::thread::sleep(Duration::from_millis(10));
    }
}

fn demo(directory: &Path) -> Command {
    let mut command = Command::new(TIDEWATER);
    command
        .args(["demo", "--data", "16M", "--under"])
        .arg(directory);
    command
}

/// Runs `demo --keep` until it prints a line with `text`.
fn keep_until(directory: &Path, text: &str) -> (Child, String) {
    let mut demo = demo(directory)
        .arg("--keep")
        .stderr(Stdio::piped())
        .spawn()
        .unwrap();
    let lines = BufReader::new(demo.stderr.as_mut().unwrap())
        .lines()
        .map(Result::unwrap);
    let line = lines
        .inspect(|line| println!("{line}"))
        .find(|line| line.contains(text));
    (demo, line.expect("the demo ended early"))
}

/// How many processes have `directory` in their arguments.
fn processes_in(directory: &Path) -> usize {
    let processes = fs::read_dir("/proc").unwrap().flatten();
    let arguments =
        processes.filter_map(|entry| fs::read_to_string(entry.path().join("cmdline")).ok());
    arguments
        .filter(|arguments| arguments.contains(directory.to_str().unwrap()))
        .count()
}
