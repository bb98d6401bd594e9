//! When an evacuation hands a disk over to its standby, and where the next standby goes.

use std::collections::BTreeSet;

use tidewater_planner::{Disk, MoveStage, Site, Sites, Step, bytes_left, plan, seconds_left};

use crate::{LINK, TERABYTE, disks, host, sites};

/// Disks on `owner` with a current standby on each of `standbys`. Their ids begin at `first`.
fn protected(owner: &str, first: u128, standbys: &[impl AsRef<str>]) -> Vec<Disk> {
    let mut all = disks(owner, first..first + standbys.len() as u128);
    for (disk, standby) in all.iter_mut().zip(standbys) {
        disk.standby = Some(host(standby.as_ref()));
        disk.standby_lacks = Some(0);
    }
    all
}

fn promoted(disks: &[Disk]) -> usize {
    let is_admitted = |disk: &&Disk| disk.job.as_ref().unwrap().stage != MoveStage::Queued;
    let admitted = disks.iter().filter(is_admitted);
    admitted.filter(|disk| disk.is_promoted()).count()
}

/// Completes the disks' promotions, and plans again.
fn after_handoffs(sites: &Sites, mut disks: Vec<Disk>) -> Vec<Step> {
    for disk in &mut disks {
        let former = std::mem::replace(&mut disk.owner, disk.job.take().unwrap().to);
        (disk.standby, disk.standby_must_leave, disk.order) = (Some(former), true, None);
    }
    let decisions = plan(sites.clone(), disks).decisions.into_iter().flatten();
    decisions.flat_map(|decision| decision.steps).collect()
}

const TEN: [&str; 10] = ["a1", "a2", "a3", "a4", "a5", "b1", "b2", "b3", "b4", "b5"];

#[test]
fn eight_disks_go_to_their_standbys_at_once_and_seed_eight_hosts_in_other_racks() {
    let sites = sites(TEN.into_iter().chain(["s"]));
    let planned = plan(sites.clone(), protected("s", 0, &TEN[1..9])).disks;
    assert_eq!(promoted(&planned), 8);
    assert_eq!(bytes_left(&sites, &planned), 8 * TERABYTE);
    let expected = seconds_left(&sites, &planned).unwrap();
    assert!((expected / (TERABYTE / LINK) as f64 - 1.0).abs() < 0.01);

    let mut homes = BTreeSet::new();
    for (step, owner) in after_handoffs(&sites, planned).into_iter().zip(&TEN[1..9]) {
        let Step::RehomeStandby(to) = step else {
            panic!("{step:?}")
        };
        assert_ne!(to.as_str()[..1], owner[..1]);
        homes.insert(to);
    }
    assert_eq!(homes.len(), 8);
}

#[test]
fn the_source_sends_the_disks_whose_standbys_share_a_host() {
    let sites = sites(TEN.into_iter().chain(["s"]));
    let count =
        |standbys: &[&str]| promoted(&plan(sites.clone(), protected("s", 0, standbys)).disks);
    assert_eq!(count(&["a1"; 8]), 4);
    assert_eq!(count(&["a1", "a1", "a2", "a3"]), 3);
}

#[test]
fn a_standby_is_passed_over_if_it_is_unfit_or_its_host_is() {
    let count = |change: fn(&mut Sites, &mut Disk)| {
        let mut sites = sites(["s", "a", "b"]);
        let mut all = protected("s", 0, &["a"]);
        change(&mut sites, &mut all[0]);
        promoted(&plan(sites, all).disks)
    };
    fn standbys_site(sites: &mut Sites) -> &mut Site {
        sites.hosts.get_mut(&host("a")).unwrap()
    }
    assert_eq!(count(|_, _| ()), 1);
    assert_eq!(count(|_, disk| disk.standby_lacks = None), 0);
    assert_eq!(count(|_, disk| disk.is_served = false), 0);
    assert_eq!(
        count(|_, disk| disk.order.as_mut().unwrap().paused = true),
        0
    );
    assert_eq!(count(|sites, _| standbys_site(sites).up = false), 0);
    assert_eq!(count(|sites, _| standbys_site(sites).cordoned = true), 0);
    assert_eq!(count(|sites, _| standbys_site(sites).evacuating = true), 0);
    assert_eq!(
        count(|sites, _| standbys_site(sites).uplink = Some(LINK / 2)),
        0
    );
    let cap_its_rack = |sites: &mut Sites, _: &mut Disk| {
        sites.rack_uplinks.insert("a".to_owned(), LINK / 2);
    };
    assert_eq!(count(cap_its_rack), 0);
}

#[test]
fn a_queued_move_becomes_a_promotion_once_its_standby_is_fit() {
    let sites = sites(TEN.into_iter().chain(["s"]));
    let mut all = protected("s", 0, &TEN[..8]);
    all.iter_mut().for_each(|disk| disk.standby_lacks = None);
    all = plan(sites.clone(), all).disks;
    all.iter_mut().for_each(|disk| disk.standby_lacks = Some(0));
    assert_eq!(promoted(&plan(sites, all).disks), 6);
}

#[test]
fn promotions_leave_the_sources_link_to_the_other_disks() {
    let all = [protected("s", 0, &TEN[..8]), disks("s", 8..12)].concat();
    let planned = plan(sites(TEN.into_iter().chain(["s"])), all).disks;
    let jobs = planned.iter().filter_map(|disk| disk.job.as_ref());
    assert_eq!(
        jobs.filter(|job| job.stage != MoveStage::Queued).count(),
        10
    );
}

#[test]
fn a_promotion_whose_standby_stays_silent_becomes_a_copy() {
    let sites = sites(["s", "a", "b"]);
    let mut all = plan(sites.clone(), protected("s", 0, &["a"])).disks;
    all[0].job.as_mut().unwrap().silent_seconds = 400.0;
    let job = plan(sites, all).disks.remove(0).job.unwrap();
    assert_eq!((job.to, job.stage), (host("b"), MoveStage::Copying));
}

#[test]
fn a_vm_goes_to_the_host_with_most_of_its_standbys_and_their_replacements_stay_together() {
    let sites = sites(TEN.into_iter().chain(["s"]));
    let mut all = protected("s", 0, &["a1", "a1", "a1", "b1"]);
    (all.iter_mut()).for_each(|disk| disk.vm = Some("web".to_owned()));
    let mut planned = plan(sites.clone(), all.clone()).disks;
    assert!((planned.iter()).all(|disk| disk.job.as_ref().unwrap().to == host("a1")));
    assert_eq!(promoted(&planned), 3);
    planned.pop();
    let mut steps = after_handoffs(&sites, planned);
    steps.dedup();
    assert_eq!(steps.len(), 1);

    // The last disk would end up in the rack of its own standby.
    all[3].standby = Some(host("a2"));
    assert_eq!(promoted(&plan(sites, all).disks), 0);
}

#[test]
fn a_rack_of_protected_disks_spreads_its_seeding_over_the_fleet() {
    let other = |number: u128| format!("{}{number}", ["a", "b", "c", "d"][number as usize % 4]);
    let sources = (0..40).map(|number| format!("s{number}"));
    let mut sites = sites(sources.clone().chain((0..1960).map(other)));
    sites.rack_uplinks.insert("s".to_owned(), 20 * LINK);
    let mut random = fastrand::Rng::with_seed(1);
    let all = sources.zip(0..).flat_map(|(source, number)| {
        let standbys = Vec::from_iter((0..20).map(|_| other(random.u128(..1960))));
        protected(&source, number * 20, &standbys)
    });
    let planned = plan(sites.clone(), all.collect()).disks;
    let wire_limit = (800 * TERABYTE / (20 * LINK)) as f64;
    let ratio = seconds_left(&sites, &planned).unwrap() / wire_limit;
    println!(
        "{} promoted, in {ratio:.3} of the wire limit",
        promoted(&planned)
    );
    assert!(ratio < 0.08);
}

#[test]
fn the_replacements_of_a_unit_are_brought_to_one_host() {
    let mut all = protected("a1", 0, &["s", "s"]);
    for (disk, replacement) in all.iter_mut().zip(["b1", "b2"]) {
        (disk.vm, disk.is_in_unit) = (Some("web".to_owned()), true);
        (disk.order, disk.standby_must_leave) = (None, true);
        disk.replacement = Some(host(replacement));
    }
    let decisions = plan(sites(TEN.into_iter().chain(["s"])), all).decisions;
    let steps = Vec::from_iter(decisions.into_iter().flatten().flat_map(|it| it.steps));
    assert_eq!(steps, [Step::RehomeStandby(host("b1"))]);
}

#[test]
fn a_vm_too_large_for_one_transaction_goes_to_one_host_and_hands_over_together() {
    let sites = sites(TEN.into_iter().chain(["s"]));
    let mut all = disks("s", 0..60);
    for disk in &mut all {
        disk.vm = Some("web".to_owned());
        disk.order.as_mut().unwrap().all_at_once = true;
    }
    let planned = plan(sites.clone(), all);
    assert!(planned.decisions.iter().all(|part| part.len() <= 24));
    let mut all = planned.disks;
    let hosts = BTreeSet::from_iter(all.iter().map(|it| &it.job.as_ref().unwrap().to));
    assert_eq!(hosts.len(), 1);

    for disk in &mut all[1..] {
        disk.job.as_mut().unwrap().stage = MoveStage::Ready;
    }
    assert!(plan(sites, all).decisions.is_empty());
}

#[test]
fn a_standby_does_not_wait_for_a_move_that_is_paused_or_whose_only_destination_is_down() {
    let mut sites = sites(["s", "a", "b", "c", "home"]);
    sites.hosts.get_mut(&host("home")).unwrap().up = false;
    for (paused, home) in [(true, None), (false, Some(host("home")))] {
        let mut all = disks("a", 0..1);
        (all[0].standby, all[0].standby_must_leave) = (Some(host("s")), true);
        all[0].home = home;
        all[0].order.as_mut().unwrap().paused = paused;
        let decisions = plan(sites.clone(), all).decisions;
        let mut steps = decisions.iter().flatten().flat_map(|it| &it.steps);
        assert!(steps.any(|step| matches!(step, Step::RehomeStandby(_))));
    }
}
