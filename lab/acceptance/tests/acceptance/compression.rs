//! A move over a slow link is compressed if both hosts have CPU time to spare, and only then.

use std::fs;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use anyhow::{Result, ensure};
use rustix::thread::{CpuSet, sched_getcpu, sched_setaffinity};
use tidewater_acceptance::{Guest, Layout, Pattern};
use tidewater_rig::{Builder, Cluster, MoveState, TIMEOUT, image, wait_until};

use crate::harness::{ClusterExt, MIB, run_scenario, three_hosts, words};

pub(crate) const DISK_BYTES: u64 = 24 * MIB;
/// The machine that runs the tests may have no idle CPU, so most of them fix the budget.
const WITH_CPUS: &str = "--compression-cpus 2";

/// Describes hosts whose source, ash, has a slow link. The arguments are more flags for ash and birch.
fn hosts(source: &str, destination: &str) -> Result<Builder> {
    hosts_with_link("4MB", source, destination)
}

fn hosts_with_link(uplink: &str, source: &str, destination: &str) -> Result<Builder> {
    let builder = three_hosts()?.args("ash", &["--uplink", uplink]);
    Ok((builder.args("ash", &words(source))).args("birch", &words(destination)))
}

/// Imports a disk of log lines on `host`, and returns its image. LZ4 leaves about 0.55 of it, and zstd 0.3.
pub(crate) fn import_log(cluster: &Cluster, host: &str) -> Result<PathBuf> {
    let mut random = fastrand::Rng::with_seed(1);
    let line = || format!("a request was served, trace_id={:032x}\n", random.u128(..));
    let lines = std::iter::repeat_with(line).flat_map(String::into_bytes);
    let path = cluster.node(host).import_dir().join("log");
    fs::write(
        &path,
        lines.take(DISK_BYTES.try_into()?).collect::<Vec<_>>(),
    )?;
    cluster.cli().disk_import("log", &path, host)?;
    cluster.image("log", host)
}

/// Moves that disk to birch, checks every byte, and returns what was sent over the disk's size.
fn share_sent(hosts: Builder) -> Result<f64> {
    let mut share = 0.0;
    run_scenario(hosts, |cluster| {
        let source = import_log(cluster, "ash")?;
        share = cluster.move_to("log", "birch")?.bytes_sent as f64 / DISK_BYTES as f64;
        image::ensure_identical(&source, &cluster.image("log", "birch")?)
    })?;
    println!("sent {share} of the disk");
    Ok(share)
}

#[test]
fn a_slow_link_gets_zstd() -> Result<()> {
    // A stream that has been kept from its link rightly sends raw data for a while, of which a slower link carries less.
    ensure!(share_sent(hosts_with_link("500KB", WITH_CPUS, WITH_CPUS)?)? < 0.45);
    Ok(())
}

#[test]
fn an_operator_can_allow_only_lz4() -> Result<()> {
    let source = format!("{WITH_CPUS} --compression lz4");
    ensure!((0.5..0.8).contains(&share_sent(hosts(&source, WITH_CPUS)?)?));
    Ok(())
}

#[test]
fn an_operator_can_turn_compression_off() -> Result<()> {
    let source = format!("{WITH_CPUS} --compression off");
    ensure!(share_sent(hosts(&source, WITH_CPUS)?)? >= 1.0);
    Ok(())
}

#[test]
fn a_destination_without_cpu_time_is_sent_mostly_raw_data() -> Result<()> {
    ensure!(share_sent(hosts(WITH_CPUS, "--compression-cpus 0")?)? > 0.7);
    Ok(())
}

#[test]
fn a_source_whose_cpus_are_busy_sends_mostly_raw_data() -> Result<()> {
    let hosts = hosts("", WITH_CPUS)?;
    // The agents and the thread that stands for guests inherit this one CPU.
    let mut one_cpu = CpuSet::new();
    one_cpu.set(sched_getcpu());
    sched_setaffinity(None, &one_cpu)?;
    let is_over = AtomicBool::new(false);
    let share = std::thread::scope(|scope| {
        scope.spawn(|| {
            while !is_over.load(Relaxed) {
                std::hint::spin_loop();
            }
        });
        let share = share_sent(hosts);
        is_over.store(true, Relaxed);
        share
    })?;
    ensure!(share > 0.7);
    Ok(())
}

#[test]
fn a_compressed_move_on_lanes_survives_crashes_of_both_ends_under_a_writing_guest() -> Result<()> {
    let source = format!("{WITH_CPUS} --lanes-above 1KB");
    run_scenario(hosts(&source, WITH_CPUS)?, |cluster| {
        let source = import_log(cluster, "ash")?;
        let uri = cluster.node("ash").follow_uri("log");
        let guest = Guest::install(Layout::scattered(DISK_BYTES, 2 * MIB), &uri)?;
        let writing = guest.start_reconnecting(&uri, Pattern::Random)?;
        let job = (cluster.cli()).move_start("log", &["--to", "birch", "--hold"])?;
        for (host, bytes_sent) in [("birch", MIB), ("ash", 3 * MIB), ("birch", 5 * MIB)] {
            wait_until("the move to advance", TIMEOUT, || {
                Ok(cluster.cli().move_show(&job.id)?.bytes_sent >= bytes_sent)
            })?;
            cluster.node(host).kill();
            cluster.node(host).restart()?;
        }
        cluster.cli().wait_for_move(&job.id, MoveState::Ready)?;
        writing.stop()?;
        cluster.operate(&format!("move complete {}", job.id))?;
        cluster.cli().wait_for_move(&job.id, MoveState::Completed)?;
        image::ensure_identical(&source, &cluster.image("log", "birch")?)?;
        cluster.ensure_owner("log", "birch", &guest)
    })
}
