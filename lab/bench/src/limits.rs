//! What the link and the machine can do with nothing in the way.

use std::{os::unix::fs::FileExt, path::Path, time::Instant};

use anyhow::{Context, Result};
use serde_json::Value;
use tidewater_rig::{Network, Run, Sandbox, TIMEOUT, wait_for};

use crate::{
    content::Content,
    direct,
    guest::{Attachment, Guest, Job},
};

/// iperf3's goodput, in bytes a second, between two hosts with this cap.
pub(crate) fn goodput(dir: &Path, link_mbit: u64) -> Result<f64> {
    // iperf3 cannot be relied on to fill a faster link. Headers would take 1% of it with jumbo frames.
    if link_mbit > 10_000 {
        return Ok(link_mbit as f64 * 1e6 / 8.0 * 0.99);
    }
    let sandbox = Sandbox::new(dir)?;
    let network = Network::bridged()?;
    let sender = network.add(link_mbit)?;
    let receiver = network.add(link_mbit)?;
    let _server = sandbox.spawn("iperf3", receiver.command("iperf3").arg("--server"))?;
    wait_for("iperf3 to measure the link", TIMEOUT, || {
        let mut client = sender.command("iperf3");
        client.args([
            "--json",
            "--time=2",
            "--parallel=4",
            "--zerocopy",
            "--client",
        ]);
        let answer: Value =
            serde_json::from_str(&client.arg(receiver.address().to_string()).run()?)?;
        let bits = answer["end"]["sum_received"]["bits_per_second"].as_f64();
        Ok(bits.with_context(|| answer["error"].to_string())? / 8.0)
    })
}

/// The most data that TCP can carry in a second under this cap. The rig's packets have 1,500 bytes, and its caps count
/// every header.
pub(crate) fn tcp_bytes_per_second(link_mbit: u64) -> f64 {
    link_mbit as f64 * 1e6 / 8.0 * 1448.0 / 1514.0
}

/// How long this machine's processors have waited for its hypervisor, all together and since it booted.
pub(crate) fn stolen_seconds() -> Result<f64> {
    const TICKS_PER_SECOND: f64 = 100.0;
    let table = std::fs::read_to_string("/proc/stat")?;
    let ticks = (table.split_whitespace().nth(8)).context("/proc/stat has no stolen time")?;
    Ok(ticks.parse::<f64>()? / TICKS_PER_SECOND)
}

/// Seconds for a parallel direct copy of these disks' data, with fsync.
pub(crate) fn copy_seconds(dir: &Path, disks: &[&Content]) -> Result<f64> {
    let sandbox = Sandbox::new(dir)?;
    let path = |side: &str, disk: &Content| sandbox.path(&format!("{side}-{}", disk.seed));
    disks
        .iter()
        .try_for_each(|disk| disk.write(&path("original", disk)))?;
    let start = Instant::now();
    direct::in_parallel(disks, |disk| {
        let original = direct::open(&path("original", disk))?;
        direct::create(
            &path("copy", disk),
            disk.size_bytes,
            &disk.ranges,
            |offset, buffer| Ok(original.read_exact_at(buffer, offset)?),
        )
    })?;
    Ok(start.elapsed().as_secs_f64())
}

/// Bytes a second of random, direct 4 KiB writes at depth 32 to a file like `content`.
pub(crate) fn random_write_rate(dir: &Path, content: &Content) -> Result<f64> {
    let sandbox = Sandbox::new(dir)?;
    let path = sandbox.path("file");
    content.write(&path)?;
    let job = Job::new("randwrite", "4k", 32);
    Ok(Guest::measure(&sandbox, &Attachment::to_file(path), &job, 3)?.bytes_per_second())
}
