//! A move carries every byte, and no hole, while the guest writes.

use std::time::Instant;

use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::{Result, ensure};
use tidewater_acceptance::{Connection, Layout, Pattern};
use tidewater_device::Request;
use tidewater_rig::{Cluster, CopyRole, MoveState, TIMEOUT, image, wait_until};

use crate::harness::{ClusterExt, GIB, MIB, TIB, with_cluster};

/// The guest writes to the source's own copy until that refuses, so neither image changes after the
/// switchover. The limit gives it time to race the copier.
fn identical_at_switchover(layout: Layout, pattern: Pattern) -> Result<()> {
    with_cluster(|cluster| {
        let guest = cluster.disk_with("db", "ash", layout)?;
        let source = cluster.image("db", "ash")?;
        let writing = guest.start(&cluster.node("ash").copy_uri("db"), pattern)?;
        cluster.operate("move start db --to birch --limit 60MB --wait")?;
        writing.until_refused()?;
        image::ensure_identical(&source, &cluster.image("db", "birch")?)?;
        cluster.ensure_owner("db", "birch", &guest)
    })
}

#[test]
fn two_tib_under_random_writes_are_identical_at_switchover() -> Result<()> {
    identical_at_switchover(Layout::scattered(2 * TIB, 64 * MIB), Pattern::Random)
}

#[test]
fn two_tib_under_sequential_writes_are_identical_at_switchover() -> Result<()> {
    identical_at_switchover(Layout::scattered(2 * TIB, 64 * MIB), Pattern::Sequential)
}

#[test]
fn two_tib_under_flush_heavy_writes_are_identical_at_switchover() -> Result<()> {
    identical_at_switchover(Layout::scattered(2 * TIB, 64 * MIB), Pattern::FlushHeavy)
}

#[test]
fn overlapping_unaligned_writes_and_trims_race_the_copier_and_none_is_lost() -> Result<()> {
    identical_at_switchover(Layout::scattered(GIB, 32 * MIB), Pattern::Overlapping)
}

#[test]
fn a_tail_shorter_than_a_block_is_moved_too() -> Result<()> {
    identical_at_switchover(Layout::scattered(MIB + 1536, MIB / 2), Pattern::Overlapping)
}

on_both_registries!(
    a_following_guest_sees_no_error_as_its_disk_tours_the_hosts,
    the_old_copy_refuses_a_connection_opened_before_the_handoff,
    a_guest_faster_than_the_limit_is_still_moved,
);

fn a_following_guest_sees_no_error_as_its_disk_tours_the_hosts(cluster: &Cluster) -> Result<()> {
    let guest = cluster.small_disk("db", "ash")?;
    let mut epoch = cluster.cli().disk("db")?.epoch;
    let mut writing = guest.start(&cluster.node("ash").follow_uri("db"), Pattern::Overlapping)?;
    for host in ["birch", "cedar", "ash", "cedar", "birch"] {
        cluster.move_to("db", host)?;
        writing.wait_for_more()?;
        let disk = cluster.cli().disk("db")?;
        assert!(
            disk.epoch > std::mem::replace(&mut epoch, disk.epoch),
            "{disk:?}"
        );
        assert_eq!(disk.attach_uri, cluster.node(host).follow_uri("db"));
    }
    writing.stop()?;
    guest.verify(&cluster.node("cedar").follow_uri("db"))?;
    cluster.ensure_owner("db", "birch", &guest)
}

fn the_old_copy_refuses_a_connection_opened_before_the_handoff(cluster: &Cluster) -> Result<()> {
    let guest = cluster.small_disk("db", "ash")?;
    let early = Connection::open(&cluster.node("ash").copy_uri("db"))?;
    early.write(0, &early.read(0, 4096)?)?;

    cluster.move_to("db", "birch")?;
    ensure!(
        early.write(0, &[1; 4096]).is_err(),
        "the stale copy took a write"
    );
    ensure!(
        early
            .execute(Request::Zero {
                offset: 0,
                length: MIB,
                fua: false
            })
            .is_err()
    );
    ensure!(early.read(0, 4096).is_err(), "the stale copy served a read");
    let disk = cluster.cli().disk("db")?;
    assert_eq!(
        disk.copy_on("ash").map(|copy| copy.role),
        Some(CopyRole::Stale)
    );
    image::ensure_identical(&cluster.image("db", "ash")?, &cluster.image("db", "birch")?)?;

    cluster.node("ash").restart()?;
    cluster.wait_until_up()?;
    cluster.ensure_owner("db", "birch", &guest)
}

fn a_guest_faster_than_the_limit_is_still_moved(cluster: &Cluster) -> Result<()> {
    const LIMIT: f64 = 4e6;
    let guest = cluster.small_disk("db", "ash")?;
    let writing = guest.start(&cluster.node("ash").follow_uri("db"), Pattern::Sequential)?;

    let started = Instant::now();
    let job = cluster
        .cli()
        .move_start("db", &["--to", "birch", "--limit", "4MB", "--wait"])?;
    // A cap is a promise and not a speed: no machine is too slow to keep it.
    let allowed_bytes = LIMIT * (started.elapsed().as_secs_f64() + 0.5);
    let sent_bytes = cluster.cli().move_show(&job.id)?.bytes_sent;
    assert!(
        (sent_bytes as f64) < allowed_bytes,
        "{sent_bytes} is over {allowed_bytes}"
    );
    assert!(
        sent_bytes >= guest.layout.filled_bytes(),
        "{sent_bytes} is less than the disk holds"
    );
    writing.stop()?;
    cluster.ensure_owner("db", "birch", &guest)
}

#[test]
fn a_limit_can_be_lifted_while_the_move_runs() -> Result<()> {
    with_cluster(|cluster| {
        let guest = cluster.small_disk("db", "ash")?;
        let id = cluster
            .cli()
            .move_start("db", &["--to", "birch", "--limit", "10kB"])?
            .id;
        cluster.cli().wait_for_move(&id, MoveState::Copying)?;
        cluster.operate(&format!("move limit {id} none"))?;
        cluster.operate(&format!("move show {id} --wait"))?;
        cluster.ensure_owner("db", "birch", &guest)
    })
}

#[test]
fn a_move_that_waits_for_its_limit_is_in_contact_and_is_not_given_up() -> Result<()> {
    with_cluster(|cluster| {
        let disk = cluster.cli().disk_create("db", 64 * MIB, "ash")?;
        let id = cluster
            .cli()
            .move_start("db", &["--to", "birch", "--hold", "--give-up", "4s"])?
            .id;
        cluster.cli().wait_for_move(&id, MoveState::Ready)?;
        cluster.operate(&format!("move limit {id} 50kB"))?;

        // The first write uses up six seconds of the limit, and the second has to wait for that.
        let guest = Connection::open(&disk.attach_uri)?;
        for bytes in [320 << 10, 4096] {
            let sent_before = cluster.cli().move_show(&id)?.bytes_sent;
            let data: Vec<_> = (0..bytes).map(|_| fastrand::u8(..)).collect();
            guest.write(0, &data)?;
            wait_until("the write to be sent", TIMEOUT, || {
                let job = cluster.cli().move_show(&id)?;
                let waiting = job.other["waiting"].as_str().unwrap_or_default();
                assert!(
                    !job.state.is_final() && !waiting.contains("no contact"),
                    "{job:?}"
                );
                Ok(job.bytes_sent >= sent_before + bytes)
            })?;
        }
        Ok(())
    })
}

#[test]
fn holes_and_zeroes_are_neither_sent_nor_stored() -> Result<()> {
    with_cluster(|cluster| {
        let guest = cluster.disk_with("db", "ash", Layout::scattered(2 * TIB, 8 * MIB))?;
        let connection = Connection::open(&cluster.node("ash").follow_uri("db"))?;
        connection.write(GIB, &vec![0; 32 << 20])?;
        connection.write(2 * GIB, &vec![1; 32 << 20])?;
        connection.execute(Request::Zero {
            offset: 2 * GIB,
            length: 32 * MIB,
            fua: false,
        })?;

        let id = cluster.move_to("db", "birch")?.id;
        let moved = cluster.image("db", "birch")?;
        let slack = 2 * MIB;
        assert!(cluster.cli().move_show(&id)?.bytes_sent < guest.layout.filled_bytes() + slack);
        assert!(image::allocated_bytes(&moved)? < guest.layout.filled_bytes() + slack);
        image::ensure_identical(&cluster.image("db", "ash")?, &moved)
    })
}

#[test]
fn what_was_trimmed_abroad_is_a_hole_after_the_trip_back() -> Result<()> {
    with_cluster(|cluster| {
        let guest = cluster.small_disk("db", "ash")?;
        let connection = Connection::open(&cluster.node("ash").follow_uri("db"))?;
        connection.write(MIB, &vec![1; 16 << 20])?;
        cluster.move_to("db", "birch")?;
        connection.execute(Request::Zero {
            offset: MIB,
            length: 16 * MIB,
            fua: false,
        })?;

        cluster.move_to("db", "ash")?;
        let back = cluster.image("db", "ash")?;
        image::ensure_identical(&cluster.image("db", "birch")?, &back)?;
        assert!(image::allocated_bytes(&back)? < guest.layout.filled_bytes() + 2 * MIB);
        cluster.ensure_owner("db", "ash", &guest)
    })
}

#[test]
fn placement_passes_over_hosts_that_are_down_or_cordoned() -> Result<()> {
    with_cluster(|cluster| {
        let guest = cluster.small_disk("db", "ash")?;
        cluster.operate("host cordon birch")?;
        assert_eq!(cluster.operate("move start db --wait")?["to"], "cedar");

        cluster.operate("host uncordon birch")?;
        cluster.node("ash").kill();
        wait_until("ash to be down", TIMEOUT, || {
            Ok(!cluster.cli().hosts()?[0].up)
        })?;
        cluster.operate("move start db --wait")?;
        cluster.ensure_owner("db", "birch", &guest)
    })
}

#[test]
fn a_limited_move_of_a_thin_disk_ends_under_a_guest_that_writes_32_mib_at_a_time() -> Result<()> {
    with_cluster(|cluster| {
        let disk = cluster.cli().disk_create("db", 64 * GIB, "ash")?;
        let guest = Connection::open(&disk.attach_uri)?;
        let mut data = vec![0; 32 << 20];
        fastrand::fill(&mut data);
        (0..4).try_for_each(|index| guest.write(index * 32 * MIB, &data))?;

        let job = cluster
            .cli()
            .move_start("db", &["--to", "birch", "--limit", "50MB"])?;
        let has_ended = AtomicBool::new(false);
        let job = std::thread::scope(|scope| {
            let writing = scope.spawn(|| {
                while !has_ended.load(Ordering::Relaxed) {
                    guest.write(0, &data)?;
                }
                anyhow::Ok(())
            });
            let job = cluster.cli().wait_for_move(&job.id, MoveState::Completed);
            has_ended.store(true, Ordering::Relaxed);
            writing.join().expect("the guest does not panic").and(job)
        })?;
        // Copying at an eighth of the link would have sent more than 768 MiB.
        assert!(job.bytes_sent < 640 * MIB, "{job:?}");
        image::ensure_identical(&cluster.image("db", "ash")?, &cluster.image("db", "birch")?)
    })
}
