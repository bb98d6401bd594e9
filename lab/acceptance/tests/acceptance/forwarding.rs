//! Guests whose requests cross a capped rack's uplink on their way to the disk's owner.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use tidewater_acceptance::Connection;
use tidewater_rig::{Cluster, StandbyState, TIMEOUT, wait_until};

use crate::harness::{ClusterExt, GIB, with_cluster};

const REQUEST_BYTES: u32 = 1 << 20;
/// Half of what a request takes at the cap of 2 MB a second. No machine is that slow without it.
const PACED: Duration = Duration::from_millis(250);

/// Waits until two requests in a row have been held back, so the cap has reached the agent.
fn wait_until_paced(request: impl Fn() -> Result<()>) -> Result<()> {
    let is_paced = || {
        let started = Instant::now();
        request().map(|()| started.elapsed() >= PACED)
    };
    wait_until("requests to be paced", TIMEOUT, || {
        Ok(is_paced()? && is_paced()?)
    })
}

/// A guest on `cedar`, in the rack `south`, of a disk on `ash`, in `north`.
fn distant_guest(cluster: &Cluster) -> Result<Connection> {
    cluster.cli().disk_create("far", GIB, "ash")?;
    Connection::open(&cluster.node("cedar").follow_uri("far"))
}

#[test]
fn forwarded_writes_are_paced_and_leave_no_debt_for_another_disks_guest() -> Result<()> {
    with_cluster(|cluster| {
        cluster.operate("rack set south --uplink 2MB")?;
        cluster.cli().disk_create("own", GIB, "cedar")?;
        cluster.operate("standby add own --to ash --sync")?;
        cluster
            .cli()
            .wait_for_standby("own", StandbyState::Current)?;
        let epoch = cluster.cli().disk("own")?.epoch;
        let distant = distant_guest(cluster)?;
        let data = vec![7; REQUEST_BYTES as usize];
        wait_until_paced(|| distant.write(0, &data))?;

        let neighbour = Connection::open(&cluster.node("cedar").copy_uri("own"))?;
        std::thread::scope(|scope| {
            let flood = scope.spawn(|| distant.write(0, &data.repeat(8)));
            let mut writes = 0;
            while !flood.is_finished() {
                neighbour.write(0, &[1; 4096])?;
                writes += 1;
            }
            ensure!(
                writes >= 8,
                "only {writes} writes got past the forwarded one"
            );
            flood.join().expect("the writer does not panic")
        })?;
        ensure!(
            cluster.cli().disk("own")?.epoch == epoch,
            "the sync standby was given up"
        );
        Ok(())
    })
}

#[test]
fn a_host_that_only_forwards_is_held_to_its_racks_cap() -> Result<()> {
    with_cluster(|cluster| {
        cluster.operate("rack set south --uplink 2MB")?;
        let distant = distant_guest(cluster)?;
        wait_until_paced(|| distant.write(0, &vec![7; REQUEST_BYTES as usize]))
    })
}

#[test]
fn the_data_of_forwarded_reads_counts_against_the_owners_rack() -> Result<()> {
    with_cluster(|cluster| {
        cluster.operate("rack set north --uplink 2MB")?;
        let distant = distant_guest(cluster)?;
        wait_until_paced(|| distant.read(0, REQUEST_BYTES).map(drop))
    })
}

/// Makes the disk `db` of 8 MiB on `host`, and fills it.
fn full_disk(cluster: &Cluster, host: &str) -> Result<()> {
    let bytes = 8 * REQUEST_BYTES;
    cluster.cli().disk_create("db", bytes.into(), host)?;
    let guest = Connection::open(&cluster.node(host).copy_uri("db"))?;
    guest.write(0, &vec![7; bytes as usize])
}

/// Caps the rack of `ash`, and then fails if `copy` takes the disk `db` from there at twice that rate.
fn ensure_capped(cluster: &Cluster, copy: impl FnOnce() -> Result<()>) -> Result<()> {
    cluster.operate("rack set north --uplink 2MB")?;
    // A disk that is made after the cap shows that the cap has reached the agent.
    cluster.cli().disk_create("later", GIB, "ash")?;
    let started = Instant::now();
    copy()?;
    ensure!(
        started.elapsed() >= 8 * PACED,
        "it took only {:?}",
        started.elapsed()
    );
    Ok(())
}

#[test]
fn the_copy_of_a_template_counts_against_its_racks_cap() -> Result<()> {
    with_cluster(|cluster| {
        full_disk(cluster, "ash")?;
        ensure_capped(cluster, || {
            cluster
                .operate("disk create copy --from db --host cedar")
                .map(drop)
        })
    })
}

#[test]
fn a_rebuild_counts_against_the_cap_of_its_standbys_rack() -> Result<()> {
    with_cluster(|cluster| {
        full_disk(cluster, "cedar")?;
        cluster.operate("standby add db --to ash --sync")?;
        wait_until("the standby to be in sync", TIMEOUT, || {
            Ok(cluster.operate("disk show db")?["standby"]["can_promote"] == true)
        })?;
        let (cedar, image) = (cluster.node("cedar"), cluster.image("db", "cedar")?);
        cedar.kill();
        std::fs::remove_dir_all(image.parent().expect("an image has a directory"))?;
        ensure_capped(cluster, || {
            cedar.start()?;
            let read = || Connection::open(&cedar.copy_uri("db"))?.read(0, 512);
            wait_until("the rebuild", TIMEOUT, || Ok(read().is_ok()))
        })
    })
}
