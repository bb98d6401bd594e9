//! Rounds of planning for evacuations that are prepared, and then started.

use tidewater_planner::{Disk, Job, MoveStage, Order, Purpose, Sites, Step, place, plan};

use crate::{LINK, TERABYTE, disks, host, sites};

/// Hosts of which those in rack `s` are being prepared for one evacuation.
fn preparing<const N: usize>(names: [&str; N]) -> Sites {
    let mut sites = sites(names);
    for site in sites.hosts.values_mut() {
        site.preparation = std::mem::take(&mut site.evacuating).then(|| "first".to_owned());
    }
    sites
}

fn ordered(mut disks: Vec<Disk>, is_preparing: bool) -> Vec<Disk> {
    for disk in &mut disks {
        disk.order = Some(Order {
            is_preparing,
            ..Order::default()
        });
    }
    disks
}

fn jobs(disks: &[Disk]) -> impl Iterator<Item = &Job> {
    disks.iter().filter_map(|disk| disk.job.as_ref())
}

/// Plans until every disk has been copied once, and has `bytes_remaining` left. Each round must admit
/// two moves.
fn prepared(sites: &Sites, all: Vec<Disk>, bytes_remaining: u64) -> Vec<Disk> {
    let mut all = ordered(all, true);
    while all
        .iter()
        .any(|disk| disk.job.as_ref().is_none_or(|job| !job.is_copied))
    {
        all = plan(sites.clone(), all).disks;
        assert_eq!(jobs(&all).filter(|job| job.is_copying()).count(), 2);
        for job in all.iter_mut().filter_map(|disk| disk.job.as_mut()) {
            if job.is_copying() {
                job.is_copied = true;
                job.bytes_remaining = bytes_remaining;
                job.seconds_admitted = 3600.0;
            }
        }
    }
    all
}

#[test]
fn every_disk_gets_its_first_copy_though_none_stays_near_and_nothing_is_released() {
    let sites = preparing(["s", "s2", "a", "b"]);
    let mut all = prepared(&sites, disks("s", 0..20), TERABYTE);
    assert!(jobs(&all).all(|job| job.background && job.held && job.to != host("s2")));
    for job in all.iter_mut().filter_map(|disk| disk.job.as_mut()) {
        job.stage = MoveStage::Ready;
    }
    assert!(plan(sites, all).decisions.is_empty());
}

#[test]
fn twenty_nearly_copied_disks_are_all_let_go_in_the_first_round() {
    let all = prepared(&preparing(["s", "a", "b"]), disks("s", 0..20), LINK / 25);
    let started = plan(sites(["s", "a", "b"]), ordered(all, false)).disks;
    assert!(jobs(&started).all(|job| !job.background && !job.held));
}

#[test]
fn disks_that_have_fallen_far_behind_are_let_go_a_few_at_a_time() {
    let all = prepared(&preparing(["s", "a", "b"]), disks("s", 0..20), TERABYTE / 2);
    let started = plan(sites(["s", "a", "b"]), ordered(all, false)).disks;
    assert_eq!(jobs(&started).filter(|job| !job.background).count(), 2);
}

#[test]
fn the_disks_of_a_vm_stay_held_until_all_are_ready() {
    let mut all = disks("s", 0..2);
    all.iter_mut().for_each(|it| it.vm = Some("web".to_owned()));
    let all = prepared(&preparing(["s", "a"]), all, 4096);
    let started = plan(sites(["s", "a"]), ordered(all, false)).disks;
    assert!(jobs(&started).all(|job| !job.background && job.held));
}

#[test]
fn background_moves_keep_no_real_evacuation_from_their_destination() {
    let mut sites = preparing(["s1", "s2", "s3", "s4", "s5", "x", "a"]);
    sites.hosts.get_mut(&host("x")).unwrap().evacuating = true;
    let ahead = (1..=5).flat_map(|number| disks(&format!("s{number}"), number..number + 1));
    let mut all = plan(sites.clone(), ordered(ahead.collect(), true)).disks;
    all.extend(disks("x", 10..11));
    let real = plan(sites, all).disks.pop().unwrap().job.unwrap();
    assert_eq!((real.to, real.stage), (host("a"), MoveStage::Copying));
}

#[test]
fn a_prepared_copy_leaves_a_destination_that_is_to_be_emptied() {
    let all = prepared(&preparing(["s", "a"]), disks("s", 0..2), 0);
    let first_step = |mut sites: Sites, is_started: bool| {
        let site = sites.hosts.get_mut(&host("a")).unwrap();
        site.evacuating = is_started;
        site.preparation = (!is_started).then(|| "second".to_owned());
        let decisions = plan(sites, all.clone()).decisions;
        decisions.first().map(|group| group[0].steps[0].clone())
    };
    for is_started in [false, true] {
        let step = first_step(preparing(["s", "a", "b"]), is_started);
        assert_eq!(step, Some(Step::Redirect(host("b"))));
    }
    assert_eq!(first_step(preparing(["s", "a"]), false), None);
    let step = first_step(preparing(["s", "a"]), true);
    assert!(matches!(step, Some(Step::Withdraw(_))), "{step:?}");
}

#[test]
fn a_standby_returns_at_once_although_its_host_is_being_prepared() {
    for prepared_on in [None, Some("home"), Some("other")] {
        let mut all = disks("a", 0..1);
        all[0] = Disk {
            order: None,
            standby: Some(host("s")),
            standby_must_leave: true,
            standby_home: Some(host("home")),
            replacement: prepared_on.map(host),
            background_replacement: prepared_on.is_some(),
            ..all[0].clone()
        };
        let decisions = plan(preparing(["a", "s", "home", "other"]), all).decisions;
        assert_eq!(decisions[0][0].steps, [Step::RehomeStandby(host("home"))]);
    }
}

#[test]
fn the_disks_of_a_vm_on_two_hosts_each_keep_to_their_own_evacuation() {
    let changes: [fn(&mut Order); 3] = [
        |order| order.is_preparing = true,
        |order| order.hold = true,
        |order| order.paused = true,
    ];
    for (change, waiting) in changes.into_iter().flat_map(|it| [(it, 0), (it, 1)]) {
        let mut all = [disks("s", 0..1), disks("s2", 1..2)].concat();
        all.iter_mut().for_each(|it| it.vm = Some("web".to_owned()));
        change(all[waiting].order.as_mut().unwrap());
        for _ in 0..2 {
            all = plan(sites(["s", "s2", "a"]), all).disks;
            let jobs = all.iter_mut().filter_map(|disk| disk.job.as_mut());
            for job in jobs.filter(|job| job.stage != MoveStage::Queued) {
                job.stage = MoveStage::Ready;
            }
        }
        let hands_over = jobs(&all).map(|job| job.stage == MoveStage::Ready && !job.held);
        assert_eq!(Vec::from_iter(hands_over), [waiting != 0, waiting != 1]);
    }
}

#[test]
fn the_disks_of_a_vm_that_two_evacuations_place_in_one_round_go_to_one_host() {
    let changes: [fn(&mut Order); 2] = [|it| it.is_preparing = true, |it| it.hold = true];
    for change in changes {
        let mut all = [disks("s", 0..1), disks("s2", 1..2)].concat();
        all.iter_mut().for_each(|it| it.vm = Some("web".to_owned()));
        change(all[0].order.as_mut().unwrap());
        let all = plan(sites(["s", "s2", "a", "b", "c"]), all).disks;
        let hosts = Vec::from_iter(jobs(&all).map(|job| &job.to));
        assert_eq!(hosts[0], hosts[1]);
    }
}

#[test]
fn a_new_standby_avoids_the_owners_rack_while_a_move_is_only_prepared() {
    let mut disks = disks("a1", 0..1);
    disks[0].order.as_mut().unwrap().is_preparing = true;
    let disk = plan(sites(["a1", "b1"]), disks).disks.remove(0);
    assert!(disk.job.as_ref().unwrap().background);
    let mut sites = sites(["a1", "a2", "b1", "b2", "c1"]);
    sites.hosts.get_mut(&host("c1")).unwrap().copies = 100;
    assert_eq!(place(&sites, &disk, Purpose::Standby), Ok(host("c1")));
}
