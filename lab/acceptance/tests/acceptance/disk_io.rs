//! The limits on a disk's I/O, and the statistics of it.
//!
//! A slow machine only makes requests take longer. So these tests check that a limit delays requests
//! by at least as much as it must, and never that requests are fast.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use serde_json::json;
use tidewater_acceptance::{Connection, Pattern};
use tidewater_device::Request;
use tidewater_rig::{Cluster, StandbyState, TIMEOUT, wait_for, wait_until};

use crate::harness::{ClusterExt, GIB, MIB, with_cluster};

/// Changes the limits of `db`. The owner has heard of that once it has answered a later request.
fn limit(cluster: &Cluster, flags: &str) -> Result<()> {
    cluster.operate(&format!("disk limit db {flags}"))?;
    cluster.operate("disk stats db").map(drop)
}

/// Reads `length` bytes `count` times through each of `hosts` at once, and returns how long that took.
fn time_reads(cluster: &Cluster, hosts: &[&str], count: u32, length: u32) -> Result<Duration> {
    let uris = hosts.iter().map(|host| cluster.node(host).follow_uri("db"));
    let uris = Vec::from_iter(uris);
    let read = |uri: &str| {
        let connection = wait_for("the disk", TIMEOUT, || Connection::open(uri))?;
        (0..count).try_for_each(|_| connection.read(0, length).map(drop))
    };
    let started = Instant::now();
    thread::scope(|scope| {
        let readers = Vec::from_iter(uris.iter().map(|uri| scope.spawn(|| read(uri))));
        (readers.into_iter()).try_for_each(|reader| reader.join().expect("a reader ends"))
    })?;
    Ok(started.elapsed())
}

/// Checks that two hosts' guests together get no more than 100 requests a second.
fn ensure_100_iops(cluster: &Cluster) -> Result<()> {
    let taken = time_reads(cluster, &["birch", "cedar"], 56, 512)?;
    ensure!(taken >= Duration::from_secs(1), "112 reads took {taken:?}");
    Ok(())
}

#[test]
fn a_limit_covers_all_guests_and_outlasts_a_move_a_crash_and_a_failover() -> Result<()> {
    with_cluster(|cluster| {
        let guest = cluster.small_disk("db", "birch")?;
        let mut writing = guest.start(&cluster.node("cedar").follow_uri("db"), Pattern::Random)?;
        limit(cluster, "--iops 100")?;
        cluster.move_to("db", "ash")?;
        writing.wait_for_more()?;
        writing.stop()?;
        ensure_100_iops(cluster)?;

        cluster.node("ash").restart()?;
        time_reads(cluster, &["birch"], 1, 512)?;
        ensure_100_iops(cluster)?;

        cluster.operate("standby add db --to cedar --sync")?;
        (cluster.cli()).wait_for_standby("db", StandbyState::Current)?;
        cluster.node("ash").kill();
        cluster.cli().standby_promote("db")?;
        ensure_100_iops(cluster)?;

        limit(cluster, "--iops none")?;
        cluster.ensure_owner("db", "cedar", &guest)
    })
}

#[test]
fn each_limit_is_changed_alone_and_a_request_that_waits_is_freed_by_that() -> Result<()> {
    with_cluster(|cluster| {
        cluster.cli().disk_create("db", GIB, "ash")?;
        limit(cluster, "--iops 5000")?;
        limit(cluster, "--bandwidth 4MiB")?;
        let limits = json!({ "iops": 5000, "bytes_per_second": 4 * MIB });
        assert_eq!(cluster.operate("disk show db")?["limits"], limits);
        let taken = time_reads(cluster, &["ash"], 6, 1 << 20)?;
        ensure!(taken >= Duration::from_secs(1), "6 MiB took {taken:?}");

        limit(cluster, "--bandwidth none")?;
        limit(cluster, "--bandwidth 1B")?;
        thread::scope(|scope| {
            let reader = scope.spawn(|| time_reads(cluster, &["birch"], 3, 1 << 20));
            wait_until("the first read", TIMEOUT, || {
                Ok(cluster.operate("disk stats db")?["reads"]["count"] == 7)
            })?;
            // A request that waits for the limit keeps neither a flush nor a handoff waiting.
            Connection::open(&cluster.node("ash").copy_uri("db"))?.execute(Request::Flush)?;
            cluster.move_to("db", "cedar")?;
            ensure!(!reader.is_finished());
            limit(cluster, "--bandwidth none")?;
            reader.join().expect("the reader ends").map(drop)
        })
    })
}

#[test]
fn statistics_count_each_kind_of_request_and_start_again_on_a_new_owner() -> Result<()> {
    with_cluster(|cluster| {
        let disk = cluster.cli().disk_create("db", GIB, "ash")?;
        let connection = Connection::open(&disk.attach_uri)?;
        connection.write(0, &[1; 8192])?;
        connection.execute(Request::Flush)?;
        time_reads(cluster, &["ash", "birch"], 5, 512)?;

        let stats = cluster.operate("disk stats db")?;
        for (kind, count, bytes) in [("reads", 10, 5120), ("writes", 1, 8192)] {
            assert_eq!(stats[kind]["count"], count, "{stats}");
            assert_eq!(stats[kind]["bytes"], bytes, "{stats}");
            assert!(stats[kind]["seconds"].as_f64() > Some(0.0), "{stats}");
        }
        assert_eq!(stats["flushes"]["count"], 1, "{stats}");
        let lately = cluster.operate("disk stats db --over 100ms")?;
        assert_eq!(lately["reads"]["count"], 0);

        cluster.move_to("db", "cedar")?;
        connection.read(0, 512)?;
        let stats = cluster.operate("disk stats db")?;
        assert_eq!(stats["owner"], "cedar");
        assert_eq!(stats["reads"]["count"], 1);

        cluster.node("cedar").kill();
        let refusal = cluster.refusal("disk stats db")?;
        ensure!(refusal.contains("it is down"), refusal);
        Ok(())
    })
}

#[test]
fn a_forwarded_request_that_still_waits_is_shown_with_its_cause() -> Result<()> {
    with_cluster(|cluster| {
        cluster.cli().disk_create("db", GIB, "ash")?;
        limit(cluster, "--bandwidth 1B")?;
        thread::scope(|scope| {
            // The second read would wait for twelve days.
            let reader = scope.spawn(|| time_reads(cluster, &["birch"], 2, 1 << 20));
            let listed = wait_until("the wait in `top`", TIMEOUT, || {
                let load = &cluster.operate("top --host birch")?["disks"][0];
                Ok(load["guest_hosts"] == json!(["birch"])
                    && load["waiting"] == 1
                    && load["mean_seconds"].as_f64() > Some(2.0)
                    && load["causes"]["limit"].as_f64() > Some(0.5))
            });
            let counted = wait_until("the wait in `disk stats`", TIMEOUT, || {
                let guest = &cluster.operate("disk stats db")?["guests"][0];
                Ok(guest["host"] == "birch"
                    && guest["io"]["reads"]["count"] == 1
                    && guest["io"]["waiting"] == 1)
            });
            limit(cluster, "--bandwidth none")?;
            reader.join().expect("the reader ends")?;
            listed.and(counted)
        })
    })
}
