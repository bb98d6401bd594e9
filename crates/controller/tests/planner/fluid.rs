//! Whole evacuations in virtual time. Guests write uniformly, and leave with their disks. A write
//! behind the copy's cursor must cross the link, and one into a hole makes the disk grow.
//! `--nocapture` prints the figures.

use std::collections::BTreeMap;

use tidewater_controller::planner::{Disk, Job, Sites, Stage, plan, seconds_left};
use tidewater_ownership::HostName;

use crate::{LINK, TERABYTE, disks, sites};

const STEP_SECONDS: f64 = 2.0;
const GUEST: u64 = 300_000_000;

struct Guest {
    bytes_per_second: f64,
    size_bytes: f64,
    allocated_bytes: f64,
    copied_bytes: f64,
}

/// Seconds until the last disk has left. `guests[n]` belongs to the disk with id `n`.
#[expect(
    clippy::cast_possible_truncation,
    clippy::cast_sign_loss,
    reason = "bytes, to the nearest"
)]
fn evacuate(sites: &Sites, mut disks: Vec<Disk>, mut guests: Vec<Guest>) -> f64 {
    let mut seconds = 0.0;
    while !disks.is_empty() {
        disks = plan(sites.clone(), disks).disks;
        disks.sort_by_key(|disk| disk.job.as_ref().map(|job| job.rank));
        let is_admitted = |job: &Job| job.stage != Stage::Queued;
        let mut budgets: BTreeMap<HostName, f64> = BTreeMap::new();
        budgets.extend(
            disks
                .iter()
                .filter(|it| it.job.as_ref().is_some_and(is_admitted))
                .map(|it| (it.owner.clone(), 0.0)),
        );
        let cap =
            sites.rack_uplinks.get("s").map_or(f64::MAX, |cap| *cap as f64 / budgets.len() as f64);
        budgets.values_mut().for_each(|budget| *budget = cap.min(LINK as f64) * STEP_SECONDS);
        let mut inbound = BTreeMap::new();
        for disk in &mut disks {
            let guest = &mut guests[disk.id.as_u128() as usize];
            let written = guest.bytes_per_second * STEP_SECONDS;
            guest.copied_bytes -= written * guest.copied_bytes / guest.size_bytes;
            guest.allocated_bytes += written * (1.0 - guest.allocated_bytes / guest.size_bytes);
            let job = disk.job.as_mut().unwrap();
            if let Some(budget) = budgets.get_mut(&disk.owner).filter(|_| is_admitted(job)) {
                let room = inbound.entry(job.to.clone()).or_insert(LINK as f64 * STEP_SECONDS);
                let sent = (guest.allocated_bytes - guest.copied_bytes).min(*budget).min(*room);
                (*budget, *room) = (*budget - sent, *room - sent);
                guest.copied_bytes += sent;
                job.bytes_per_second = (sent / STEP_SECONDS) as u64;
                job.seconds_admitted += STEP_SECONDS;
            }
            job.bytes_remaining = (guest.allocated_bytes - guest.copied_bytes) as u64;
        }
        disks.retain(|disk| disk.bytes_remaining() > 0);
        seconds += STEP_SECONDS;
    }
    seconds
}

/// Each source has 20 full disks of 200 GB to 2 TB, whose guests write 300 MB/s.
fn fleet(sources: u128, destinations: usize) -> (Sites, Vec<Disk>, Vec<Guest>) {
    let names =
        (0..sources).map(|n| format!("s{n}")).chain((0..destinations).map(|n| format!("d{n}")));
    let mut all: Vec<_> =
        (0..sources).flat_map(|n| disks(&format!("s{n}"), n * 20..n * 20 + 20)).collect();
    let guests = all.iter_mut().zip((1..=10).cycle()).map(|(disk, fifths)| {
        (disk.allocated_bytes, disk.write_bytes_per_second) = (fifths * TERABYTE / 5, GUEST);
        let bytes = disk.allocated_bytes as f64;
        Guest {
            bytes_per_second: GUEST as f64,
            size_bytes: bytes,
            allocated_bytes: bytes,
            copied_bytes: 0.0,
        }
    });
    let guests = guests.collect();
    (sites(names), all, guests)
}

fn over_wire_limit(
    case: &str,
    (sites, disks, guests): (Sites, Vec<Disk>, Vec<Guest>),
    narrowest: u64,
) -> f64 {
    let bytes: f64 = guests.iter().map(|guest| guest.allocated_bytes).sum();
    let ratio = evacuate(&sites, disks, guests) / (bytes / narrowest as f64);
    println!("{case}: {ratio:.3} times the wire limit");
    ratio
}

#[test]
fn one_host_leaves_at_the_fluid_bound_and_when_it_was_expected_to() {
    let (sites, disks, guests) = fleet(1, 4);
    let expected = seconds_left(&sites, &disks).unwrap();
    assert!((evacuate(&sites, disks, guests) / expected - 1.0).abs() < 0.01);
    assert!(over_wire_limit("1 source", fleet(1, 4), LINK) < 1.06);
}

#[test]
fn sources_keep_out_of_each_others_way() {
    assert!(over_wire_limit("8 sources, 16 destinations", fleet(8, 16), 8 * LINK) < 1.07);
    assert!(over_wire_limit("8 sources, 8 destinations", fleet(8, 8), 8 * LINK) < 1.15);
    assert!(over_wire_limit("8 sources, 2 destinations", fleet(8, 2), 2 * LINK) < 1.25);
}

#[test]
fn a_racks_uplink_stays_full_to_the_end() {
    let (mut sites, disks, guests) = fleet(10, 20);
    sites.rack_uplinks.insert("s".to_owned(), 4 * LINK);
    assert!(over_wire_limit("10 sources behind 4 links", (sites, disks, guests), 4 * LINK) < 1.1);
}

#[test]
fn the_busiest_guests_leave_first_since_thin_disks_grow_while_they_wait() {
    let run = |case, allocated_share: f64, shown_rate: fn(u64) -> u64| {
        let (sites, mut disks, mut guests) = fleet(1, 4);
        for (index, (disk, guest)) in disks.iter_mut().zip(&mut guests).enumerate() {
            let rate = if index % 4 == 3 { GUEST } else { GUEST / 100 };
            (guest.bytes_per_second, disk.write_bytes_per_second) = (rate as f64, shown_rate(rate));
            guest.size_bytes /= allocated_share;
        }
        over_wire_limit(case, (sites, disks, guests), LINK)
    };
    // The other orders come from showing the planner false rates.
    let full = [
        run("full, busiest first", 1.0, |rate| rate),
        run("full, busiest last", 1.0, |rate| GUEST - rate),
    ];
    assert!((full[0] - full[1]).abs() < 0.005);
    let first = run("a quarter full, busiest first", 0.25, |rate| rate);
    let unordered = run("a quarter full, in no order", 0.25, |_| 0);
    let last = run("a quarter full, busiest last", 0.25, |rate| GUEST - rate);
    assert!(first < unordered && unordered < last);
}
