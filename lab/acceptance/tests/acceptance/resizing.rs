//! Growing a disk under its guests.

use anyhow::{Result, ensure};
use tidewater_acceptance::{Connection, Guest, Layout, Pattern};
use tidewater_rig::image::ensure_identical;
use tidewater_rig::{Cluster, StandbyState, TIMEOUT, have_root, wait_for, wait_until};

use crate::harness::{ClusterExt, GIB, MIB, TIB, run_scenario, three_hosts, with_cluster};

/// Neither of these sizes is a whole number of blocks.
const SMALL: u64 = GIB + 512;
const LARGE: u64 = 200 * GIB + 1024;
const DATA_BYTES: u64 = 32 * MIB;

fn protected_disk(cluster: &Cluster, flags: &[&str]) -> Result<Guest> {
    let guest = cluster.disk_with("db", "ash", Layout::scattered(SMALL, DATA_BYTES))?;
    cluster
        .cli()
        .standby_add("db", &[&["--to", "cedar"], flags].concat())?;
    cluster
        .cli()
        .wait_for_standby("db", StandbyState::Current)?;
    Ok(guest)
}

/// Writes just past the old end, and at the new one.
fn mark(cluster: &Cluster, through: &str) -> Result<()> {
    let connection = Connection::open(&cluster.node(through).follow_uri("db"))?;
    assert_eq!(connection.size_bytes(), LARGE);
    assert_eq!(connection.read(SMALL, 8192)?, [0; 8192][..]);
    [SMALL, LARGE - 512]
        .into_iter()
        .try_for_each(|offset| connection.write(offset, &[5; 512]))
}

fn ensure_marked(uri: &str) -> Result<()> {
    let connection = Connection::open(uri)?;
    ensure!(
        connection.size_bytes() == LARGE,
        "{uri} has {} bytes",
        connection.size_bytes()
    );
    for offset in [SMALL, LARGE - 512] {
        ensure!(
            connection.read(offset, 512)? == [5; 512][..],
            "{uri} lacks the write at {offset}"
        );
    }
    Ok(())
}

#[test]
fn a_disk_grows_under_its_guest_and_its_standby_keeps_every_point() -> Result<()> {
    with_cluster(|cluster| {
        let guest = protected_disk(cluster, &[])?;
        let standby = cluster.node("cedar").copy_uri("db");
        let frozen = Connection::open(&standby)?;
        let end_before = frozen.read(SMALL - 4096, 4096)?;
        let mut writing = guest.start(
            &cluster.node("birch").follow_uri("db"),
            Pattern::Overlapping,
        )?;

        cluster.refusal("disk resize db --size 512M")?;
        let grown = cluster.operate(&format!("disk resize db --size {LARGE}"))?;
        assert_ne!(grown["standby"]["state"], "seeding");
        assert_eq!(
            Connection::open(&cluster.node("ash").copy_uri("db"))?.size_bytes(),
            LARGE
        );
        mark(cluster, "birch")?;
        writing.wait_for_more()?;
        wait_for("the standby to have the new blocks", TIMEOUT, || {
            ensure_marked(&standby)
        })?;
        assert_eq!(frozen.read(SMALL - 4096, 4096)?, end_before);

        cluster.move_to("db", "birch")?;
        writing.wait_for_more()?;
        writing.stop()?;
        ensure_marked(&cluster.node("birch").copy_uri("db"))?;
        cluster.ensure_owner("db", "birch", &guest)?;
        wait_for("the standby to be level", TIMEOUT, || {
            guest.verify(&standby)
        })?;
        Ok(cluster.cli().disk_verify("db")?)
    })
}

#[test]
fn a_host_that_has_missed_a_resize_never_offers_the_old_size() -> Result<()> {
    if !have_root() {
        return Ok(());
    }
    run_scenario(three_hosts()?.namespaces(), |cluster| {
        protected_disk(cluster, &[])?;
        cluster.partition(&["cedar"], &["controller-0"])?;
        wait_until("cedar to be down", TIMEOUT, || {
            let hosts = cluster.cli().hosts()?;
            Ok(hosts.iter().any(|host| host.name == "cedar" && !host.up))
        })?;
        cluster.operate(&format!("disk resize db --size {LARGE}"))?;
        mark(cluster, "ash")?;
        let uri = cluster.node("cedar").follow_uri("db");
        ensure_marked(&uri)?;

        cluster.partition(&["cedar"], &["ash"])?;
        let offered = Connection::open(&uri).map(|open| open.size_bytes());
        ensure!(!matches!(offered, Ok(SMALL)), "cedar offers the old size");
        Ok(())
    })
}

#[test]
fn a_sync_standby_of_a_grown_disk_is_promoted_with_every_write() -> Result<()> {
    with_cluster(|cluster| {
        let guest = protected_disk(cluster, &["--sync"])?;
        let mut writing =
            guest.start(&cluster.node("birch").follow_uri("db"), Pattern::FlushHeavy)?;
        cluster.operate(&format!("disk resize db --size {LARGE}"))?;
        mark(cluster, "ash")?;
        cluster
            .cli()
            .wait_for_standby("db", StandbyState::Current)?;

        cluster.node("ash").kill();
        cluster.cli().standby_promote("db")?;
        writing.wait_for_more()?;
        writing.stop()?;
        ensure_marked(&cluster.node("cedar").copy_uri("db"))?;
        cluster.ensure_owner("db", "cedar", &guest)
    })
}

#[test]
fn a_standby_that_missed_the_resize_and_an_owner_that_crashed_after_it_agree() -> Result<()> {
    with_cluster(|cluster| {
        let guest = protected_disk(cluster, &[])?;
        cluster.node("cedar").kill();
        let writing = guest.start(&cluster.node("ash").follow_uri("db"), Pattern::Random)?;
        cluster.operate(&format!("disk resize db --size {LARGE}"))?;
        mark(cluster, "ash")?;
        writing.stop()?;
        cluster.node("ash").restart()?;
        cluster.node("cedar").start()?;

        let standby = cluster.node("cedar").copy_uri("db");
        wait_for("the standby to catch up", TIMEOUT, || {
            ensure_marked(&standby)
        })?;
        guest.verify(&standby)?;
        wait_for("both images to follow their logs", TIMEOUT, || {
            ensure_identical(&cluster.image("db", "ash")?, &cluster.image("db", "cedar")?)
        })
    })
}

#[test]
fn a_disk_returns_to_a_host_whose_stale_copy_is_smaller() -> Result<()> {
    with_cluster(|cluster| {
        let guest = cluster.disk_with("db", "ash", Layout::scattered(SMALL, DATA_BYTES))?;
        let job = cluster.hold("db", "birch")?;
        cluster.refusal(&format!("disk resize db --size {LARGE}"))?;
        cluster.cli().move_complete(&job.id, &["--wait"])?;
        cluster.operate(&format!("disk resize db --size {LARGE}"))?;
        mark(cluster, "ash")?;

        assert!(cluster.move_to("db", "ash")?.bytes_sent < guest.layout.filled_bytes() / 4);
        ensure_marked(&cluster.node("ash").copy_uri("db"))?;
        cluster.ensure_owner("db", "ash", &guest)
    })
}

#[test]
fn a_size_is_either_served_or_refused_whatever_the_file_system_allows() -> Result<()> {
    with_cluster(|cluster| {
        let guest = cluster.small_disk("db", "ash")?;
        let size_bytes = match tempfile::tempfile()?.set_len(64 * TIB) {
            Ok(()) => cluster
                .operate("disk resize db --size 64T")
                .map(|_| 64 * TIB)?,
            Err(_) => cluster.refusal("disk resize db --size 64T").map(|_| GIB)?,
        };
        assert_eq!(
            Connection::open(&cluster.node("birch").follow_uri("db"))?.size_bytes(),
            size_bytes
        );
        cluster.ensure_owner("db", "ash", &guest)
    })
}
