//! What the planner makes of whole evacuations. `--nocapture` prints the figures.

use tidewater_planner::seconds_left;

use crate::fluid::Policy::{AllAtOnce, OneAtATime, Planner};
use crate::fluid::{Fleet, Outcome};
use crate::{LINK, TERABYTE, host};

const GUEST: u64 = 300_000_000;

/// Disks of 200 GB to 2 TB.
fn fleet(sources: u128, destinations: usize) -> Fleet {
    let sizes: Vec<_> = (1..=10).map(|fifths| fifths * TERABYTE / 5).collect();
    Fleet::new(sources, destinations, &sizes, LINK, GUEST)
}

fn over_wire_limit(case: &str, fleet: Fleet) -> f64 {
    fleet.evacuate(case, Planner).over_wire_limit
}

/// The planner is no slower than either simple policy, and slows no guest.
fn compare(case: &str, fleet: &Fleet) -> Outcome {
    let [planned, all, one] =
        [Planner, AllAtOnce, OneAtATime].map(|policy| fleet.clone().evacuate(case, policy));
    assert!(planned.seconds <= one.seconds && planned.seconds < all.seconds / 2.0);
    assert!(planned.guest_share == 1.0 && all.guest_share < 1.0);
    planned
}

/// One disk in eight has a standby.
fn protected(mut fleet: Fleet) -> Fleet {
    fleet
        .disks
        .iter_mut()
        .step_by(8)
        .for_each(|disk| disk.standby = Some(host("d0")));
    fleet
}

#[test]
fn one_host_leaves_at_the_fluid_bound_and_when_it_was_expected_to() {
    let fleet = fleet(1, 4);
    let expected = seconds_left(&fleet.sites, &fleet.disks).unwrap();
    let outcome = fleet.evacuate("1 source", Planner);
    assert!((outcome.seconds / expected - 1.0).abs() < 0.01);
    assert!(outcome.over_wire_limit < 1.06);
}

#[test]
fn sources_keep_out_of_each_others_way() {
    assert!(over_wire_limit("8 sources, 16 destinations", fleet(8, 16)) < 1.07);
    assert!(over_wire_limit("8 sources, 8 destinations", fleet(8, 8)) < 1.15);
    assert!(over_wire_limit("8 sources, 2 destinations", fleet(8, 2)) < 1.25);
}

#[test]
fn a_racks_uplink_stays_full_to_the_end() {
    assert!(over_wire_limit("10 sources behind 4 links", fleet(10, 20).behind_uplink(4)) < 1.1);
}

#[test]
fn thirty_hosts_of_two_thousand_leave_near_the_wire_limit() {
    let fleet = Fleet::new(30, 1970, &[2 * TERABYTE], LINK, GUEST);
    assert!(compare("30 hosts at full size", &fleet).over_wire_limit < 1.06);
    assert!(over_wire_limit("with standbys", protected(fleet)) < 1.1);
}

#[test]
fn a_rack_of_forty_leaves_near_the_limit_of_its_uplink() {
    let fleet = Fleet::new(40, 1960, &[2 * TERABYTE], LINK, GUEST).behind_uplink(20);
    assert!(compare("a rack at full size", &fleet).over_wire_limit < 1.25);
}

/// The shapes that `docs/scale.md` has real runs of.
#[test]
fn the_model_scales_down_to_the_fleets_that_were_measured() {
    let small = |sources| protected(Fleet::new(sources, 200, &[16 << 20], 5_000_000, 500_000));
    small(30).evacuate("one machine, 30 hosts", AllAtOnce);
    over_wire_limit("one machine, a rack", small(40).behind_uplink(20));
    assert!(over_wire_limit("one machine, 30 hosts", small(30)) < 1.1);
    let machines = Fleet::new(16, 20, &[8 << 20], 4_000_000, 400_000);
    assert!(over_wire_limit("separate machines, 16 hosts", machines) < 1.07);
}

#[test]
fn the_busiest_guests_leave_first_since_thin_disks_grow_while_they_wait() {
    let run = |case, allocated_share: f64, shown_rate: fn(u64) -> u64| {
        let mut fleet = fleet(1, 4);
        for (index, (disk, guest)) in fleet.disks.iter_mut().zip(&mut fleet.guests).enumerate() {
            let rate = if index % 4 == 3 { GUEST } else { GUEST / 100 };
            guest.bytes_per_second = rate as f64;
            disk.write_bytes_per_second = shown_rate(rate);
            guest.size_bytes /= allocated_share;
        }
        over_wire_limit(case, fleet)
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
