//! Limits and statistics, which libvirt cannot offer for a disk on vhost-user-blk.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use serde_json::Value;

use crate::harness::{DISK, Protocol, attach, boot, expect_no_harm, run_scenario, three_hosts};

#[test]
fn a_running_guest_is_slowed_by_a_limit_and_its_requests_are_counted() -> Result<()> {
    run_scenario(three_hosts()?, |cluster| {
        let guest = boot(cluster, "ash", &attach(cluster, "ash", Protocol::Vhost)?)?;
        let limit = |iops| cluster.cli().run(&["disk", "limit", DISK, "--iops", iops]);
        let reads = || {
            let stats: Value = cluster.cli().json(&["disk", "stats", DISK])?;
            stats["reads"]["count"].as_u64().context("no count")
        };
        limit("50")?;
        let (before, started) = (reads()?, Instant::now());
        guest.run("dd if=/dev/vda of=/dev/null bs=4K count=110 iflag=direct")?;
        ensure!(started.elapsed() >= Duration::from_secs(2));
        ensure!(reads()? >= before + 110);

        limit("none")?;
        expect_no_harm(cluster, &guest)
    })
}
