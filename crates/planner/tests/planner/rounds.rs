//! Tests of single rounds of planning.

use std::collections::BTreeSet;

use tidewater_planner::{Disk, Job, MoveStage, NoPlace, Purpose, Sites, Step, Wait, place, plan};

use crate::{LINK, TERABYTE, disks, host, sites};

fn admitted(disks: &[Disk]) -> Vec<&Job> {
    disks
        .iter()
        .filter_map(|disk| disk.job.as_ref())
        .filter(|job| job.stage != MoveStage::Queued)
        .collect()
}

/// Plans, lets `time_passes` happen to each admitted move, and plans again.
fn after(sites: &Sites, disks: Vec<Disk>, time_passes: impl Fn(&mut Job)) -> Vec<Disk> {
    let mut disks = plan(sites.clone(), disks).disks;
    let jobs = disks.iter_mut().filter_map(|disk| disk.job.as_mut());
    for job in jobs.filter(|job| job.stage != MoveStage::Queued) {
        job.seconds_admitted = 60.0;
        time_passes(job);
    }
    plan(sites.clone(), disks).disks
}

#[test]
fn more_than_two_moves_are_admitted_only_if_the_link_has_room() {
    let sites = sites(["s", "a", "b", "c"]);
    let count =
        |time_passes: fn(&mut Job)| admitted(&after(&sites, disks("s", 0..20), time_passes)).len();
    assert_eq!(count(|job| job.bytes_per_second = LINK / 2), 2);
    assert_eq!(count(|job| job.bytes_per_second = LINK / 10), 3);
    assert_eq!(count(|job| job.stage = MoveStage::Ready), 4);
    assert_eq!(count(|job| job.silent_seconds = 2.0), 4);
    assert_eq!(count(|job| job.limit_bytes_per_second = Some(1000)), 4);
}

#[test]
fn moves_that_would_end_before_their_rate_is_known_are_admitted_four_at_a_time() {
    let count = |bytes| {
        let mut disks = disks("s", 0..20);
        (disks.iter_mut()).for_each(|disk| disk.allocated_bytes = bytes);
        admitted(&plan(sites(["s", "a"]), disks).disks).len()
    };
    assert_eq!([LINK / 3, LINK].map(count), [4, 2]);
}

#[test]
fn room_on_the_link_admits_no_more_if_the_guests_keep_the_devices_busy() {
    let mut busy = disks("s", 0..20);
    busy.iter_mut()
        .for_each(|disk| disk.writes_per_second = 50_000);
    let planned = after(&sites(["s", "a", "b"]), busy, |job| {
        job.bytes_per_second = LINK / 10
    });
    assert_eq!(admitted(&planned).len(), 2);
}

#[test]
fn moves_that_cannot_finish_do_not_draw_in_ever_more() {
    let sites = sites(["s", "a", "b"]);
    let stuck = |all, _| after(&sites, all, |job| job.bytes_remaining = 0);
    assert_eq!(admitted(&(0..10).fold(disks("s", 0..20), stuck)).len(), 3);
}

#[test]
fn moves_that_wait_for_a_full_destination_let_others_go_elsewhere() {
    let mut only_a = sites(["s", "a", "b"]);
    only_a.hosts.get_mut(&host("b")).unwrap().cordoned = true;
    let mut all = after(&only_a, disks("s", 0..20), |job| job.waits_for_space = true);
    assert_eq!(admitted(&all).len(), 2, "a full host is sent no more");

    all = plan(sites(["s", "a", "b"]), all).disks;
    assert_eq!(
        admitted(&all)
            .iter()
            .filter(|job| job.to == host("b"))
            .count(),
        2
    );
}

#[test]
fn at_one_rate_guests_that_flush_leave_first_and_those_with_small_writes_next() {
    let mut all = disks("s", 0..3);
    for (disk, requests) in all.iter_mut().zip([(30, 0), (7000, 0), (2000, 250)]) {
        disk.write_bytes_per_second = 30_000_000;
        (disk.writes_per_second, disk.flushes_per_second) = requests;
    }
    let planned = plan(sites(["s", "a"]), all).disks;
    assert!(
        planned
            .iter()
            .rev()
            .map(|disk| disk.job.as_ref().unwrap().rank)
            .is_sorted()
    );
}

#[test]
fn small_disks_are_admitted_ahead() {
    let mut small = disks("s", 0..40);
    small
        .iter_mut()
        .for_each(|disk| disk.allocated_bytes = LINK / 20);
    assert_eq!(admitted(&plan(sites(["s", "a"]), small).disks).len(), 10);
}

#[test]
fn the_most_scattered_disks_go_first_beside_two_that_fill_the_link() {
    let mut all = disks("s", 0..10);
    for (number, disk) in (0..).zip(&mut all).skip(4) {
        disk.pieces = number * TERABYTE / (64 << 10);
    }
    let mut planned = plan(sites(["s", "a"]), all).disks;
    planned.retain(|disk| disk.job.as_ref().unwrap().stage != MoveStage::Queued);
    planned.sort_by_key(|disk| disk.job.as_ref().unwrap().rank);
    let order = Vec::from_iter(planned.iter().map(|disk| disk.id.as_u128()));
    assert_eq!(order, [9, 8, 7, 6, 0, 1]);
}

#[test]
fn sources_are_given_different_destinations() {
    let all = [disks("s1", 0..5), disks("s2", 5..10), disks("s3", 10..15)].concat();
    let planned = plan(sites(["s1", "s2", "s3", "a", "b", "c", "d", "e", "f"]), all).disks;
    let under_way = planned
        .iter()
        .filter_map(|disk| Some((&disk.owner, disk.job.as_ref()?)));
    let pairs: BTreeSet<_> = under_way
        .filter(|(_, job)| job.stage == MoveStage::Copying)
        .map(|(from, job)| (&job.to, from))
        .collect();
    assert_eq!(
        pairs
            .iter()
            .map(|(to, _)| to)
            .collect::<BTreeSet<_>>()
            .len(),
        pairs.len()
    );
}

#[test]
fn a_destination_is_given_up_once_waiting_has_cost_as_much_as_starting_over() {
    let sites = sites(["s", "a", "b"]);
    let first = plan(sites.clone(), disks("s", 0..1))
        .disks
        .remove(0)
        .job
        .unwrap()
        .to;
    let destination = |bytes_done: u64, silent_seconds: f64| {
        let stall = |job: &mut Job| {
            job.bytes_remaining = TERABYTE - bytes_done;
            job.silent_seconds = silent_seconds;
        };
        after(&sites, disks("s", 0..1), stall)
            .remove(0)
            .job
            .unwrap()
            .to
    };
    assert_eq!(destination(0, 9.0), first);
    assert_ne!(destination(0, 10.0), first);
    assert_eq!(destination(100 * LINK, 99.0), first);
    assert_ne!(destination(100 * LINK, 100.0), first);
}

#[test]
fn a_silent_move_waits_longer_for_a_destination_that_is_up_while_other_moves_fill_the_link() {
    let is_redirected = |is_up: bool, others_rate: u64, silent_seconds: f64| {
        let mut sites = sites(["s", "a", "b", "c"]);
        let mut all = plan(sites.clone(), disks("s", 0..2)).disks;
        all[1].job.as_mut().unwrap().bytes_per_second = others_rate;
        let job = all[0].job.as_mut().unwrap();
        job.silent_seconds = silent_seconds;
        let before = job.to.clone();
        sites.hosts.get_mut(&before).unwrap().up = is_up;
        plan(sites, all).disks.remove(0).job.unwrap().to != before
    };
    assert!(!is_redirected(true, LINK, 59.0));
    assert!(is_redirected(true, LINK, 60.0));
    assert!(is_redirected(true, LINK / 10, 10.0));
    assert!(is_redirected(false, LINK, 10.0));
}

#[test]
fn a_move_that_its_source_has_not_begun_keeps_its_destination() {
    let is_redirected = |awaits_source: bool| {
        let sites = sites(["s", "a", "b"]);
        let mut all = plan(sites.clone(), disks("s", 0..1)).disks;
        let job = all[0].job.as_mut().unwrap();
        (job.silent_seconds, job.awaits_source) = (500.0, awaits_source);
        let before = job.to.clone();
        plan(sites, all).disks.remove(0).job.unwrap().to != before
    };
    assert!(is_redirected(false));
    assert!(!is_redirected(true));
}

#[test]
fn no_host_is_promised_more_than_it_has_room_for() {
    let mut sites = sites(["s", "a"]);
    sites.hosts.get_mut(&host("a")).unwrap().space =
        crate::space(3 * tidewater_space::copy_bytes(TERABYTE));
    let plan = plan(sites, disks("s", 0..5));
    assert_eq!(
        plan.disks.iter().filter(|disk| disk.job.is_some()).count(),
        3
    );
    assert_eq!(
        plan.waiting
            .iter()
            .filter(|(_, wait)| matches!(wait, Wait::NoDestination(_)))
            .count(),
        2
    );
}

#[test]
fn disks_that_fit_only_if_they_are_packed_all_get_a_place() {
    let mut sites = sites(["s", "a", "b", "c"]);
    let room_bytes = 4 * tidewater_space::copy_bytes(TERABYTE);
    (sites.hosts.values_mut()).for_each(|site| site.space = crate::space(room_bytes));
    let mut all = disks("s", 0..6);
    (all[4].allocated_bytes, all[5].allocated_bytes) = (4 * TERABYTE, 4 * TERABYTE);
    let plan = plan(sites, all);
    assert!(plan.disks.iter().all(|disk| disk.job.is_some()));
    let mut promises = plan.sites.hosts.values().map(|it| it.space.total());
    assert!(promises.all(|it| it.promised_bytes <= room_bytes));
    let mut waits = plan.waiting.iter();
    assert!(!waits.any(|(_, wait)| matches!(wait, Wait::NoDestination(_))));
}

#[test]
fn placement_keeps_copies_apart_and_likes_old_bytes() {
    let mut sites = sites(["a1", "a2", "b1", "b2"]);
    let mut disk = disks("a1", 0..1).remove(0);
    assert!(
        place(&sites, &disk, Purpose::Standby)
            .unwrap()
            .as_str()
            .starts_with('b')
    );
    disk.seeds.push((host("b2"), TERABYTE));
    assert_eq!(place(&sites, &disk, Purpose::Move), Ok(host("b2")));
    disk.standby = Some(host("b1"));
    assert_eq!(place(&sites, &disk, Purpose::Move), Ok(host("a2")));

    sites.hosts.get_mut(&host("a2")).unwrap().up = false;
    sites.hosts.get_mut(&host("b2")).unwrap().cordoned = true;
    assert_eq!(place(&sites, &disk, Purpose::Move), Ok(host("b1")));
    let no_place = NoPlace {
        down: 1,
        cordoned: 1,
        occupied: 1,
        ..NoPlace::default()
    };
    assert_eq!(place(&sites, &disk, Purpose::Standby), Err(no_place));
}

#[test]
fn a_silent_move_keeps_its_destination_if_its_source_does_not_serve() {
    let sites = sites(["s", "a", "b"]);
    for is_served in [true, false] {
        let mut disks = plan(sites.clone(), disks("s", 0..1)).disks;
        disks[0].is_served = is_served;
        let job = disks[0].job.as_mut().unwrap();
        job.silent_seconds = 60.0;
        let before = job.to.clone();
        let planned = plan(sites.clone(), disks).disks;
        assert_eq!(admitted(&planned)[0].to != before, is_served);
    }
}

#[test]
fn a_member_that_may_go_anywhere_leaves_the_labelled_host_to_the_one_that_requires_it() {
    let labels = tidewater_api::Labels::from([("zone".into(), "eu".into())]);
    for labelled in ["a1", "a2"] {
        let (mut sites, mut disks) = (sites(["s1", "a1", "a2"]), disks("s1", 0..2));
        sites.hosts.get_mut(&host(labelled)).unwrap().traits.labels = labels.clone();
        disks[1].wants.needs.require = labels.clone();
        for disk in &mut disks {
            disk.wants.needs.vm = Some(disk.id.to_string());
            disk.wants.needs.apart = Some(tidewater_api::Apart {
                group: "db".into(),
                scope: Default::default(),
            });
        }
        let planned = plan(sites, disks).disks;
        let [free, bound] = [0, 1].map(|index| planned[index].job.clone().unwrap().to);
        assert!(bound == host(labelled) && free != bound);
    }
}

#[test]
fn thousands_of_disks_spread_evenly_although_their_hosts_have_adjacent_names() {
    let named = |rack: char, count| (0..count).map(move |number| format!("{rack}{number:03}"));
    let sites = sites(named('s', 100).chain(named('t', 500)));
    let disks = (0..).zip(named('s', 100));
    let disks = disks.flat_map(|(index, owner)| crate::disks(&owner, index * 20..(index + 1) * 20));
    let mut counts = std::collections::BTreeMap::<_, usize>::new();
    for disk in plan(sites, disks.collect()).disks {
        *counts.entry(disk.job.unwrap().to).or_default() += 1;
    }
    assert!(counts.values().all(|count| *count <= 8), "{counts:?}");
}

#[test]
fn thousands_of_standbys_spread_evenly_although_every_host_is_soon_being_sent_to() {
    let named = |rack: char, count| (0..count).map(move |number| format!("{rack}{number:03}"));
    let sites = sites(named('a', 200).chain(named('s', 1)).chain(named('t', 500)));
    let disks = (0..).zip(named('a', 200));
    let disks = disks.flat_map(|(index, owner)| crate::disks(&owner, index * 20..(index + 1) * 20));
    let disks = disks.map(|mut disk| {
        (disk.order, disk.standby, disk.standby_must_leave) = (None, Some(host("s000")), true);
        disk
    });
    let mut counts = std::collections::BTreeMap::<_, usize>::new();
    for decision in plan(sites, disks.collect()).decisions.concat() {
        let [Step::RehomeStandby(to)] = &decision.steps[..] else {
            panic!("{decision:?}");
        };
        *counts.entry(to.clone()).or_default() += 1;
    }
    assert_eq!(counts.values().sum::<usize>(), 4000);
    assert!(counts.values().all(|count| *count <= 16), "{counts:?}");
}

#[test]
fn a_move_under_way_follows_its_intent_to_another_host() {
    let sites = sites(["s1", "t1", "t2"]);
    let mut disks = disks("s1", 0..1);
    for to in ["t1", "t2"] {
        disks[0].home = Some(host(to));
        disks = plan(sites.clone(), disks).disks;
        let job = disks[0].job.as_ref().unwrap();
        assert_eq!((&job.to, job.is_copying()), (&host(to), true));
    }
}

#[test]
fn small_returns_leave_their_sources_link_to_a_copy() {
    let mut sites = sites(["s", "a"]);
    sites.hosts.get_mut(&host("s")).unwrap().uplink = Some(10 << 20);
    let mut all = disks("s", 0..5);
    for disk in &mut all[..4] {
        (disk.allocated_bytes, disk.home) = (20 << 20, Some(host("a")));
        disk.seeds.push((host("a"), 20 << 20));
    }
    for disk in plan(sites, all).disks {
        assert_eq!(disk.job.unwrap().stage, MoveStage::Copying);
    }
}

#[test]
fn the_queued_move_of_a_paused_order_holds_up_no_other_from_its_host() {
    let mut all = plan(sites(["s", "a"]), disks("s", 0..8)).disks;
    all.retain(|disk| {
        disk.job
            .as_ref()
            .is_some_and(|job| job.stage == MoveStage::Queued)
    });
    all.sort_by_key(|disk| disk.job.as_ref().map(|job| job.rank));
    assert!(all.len() > 1);
    all[0].order.as_mut().unwrap().paused = true;
    assert!(!admitted(&plan(sites(["s", "a"]), all).disks).is_empty());
}
