//! Moves and new standbys whose hosts turn out to be slow.

use tidewater_planner::Ailment;
use tidewater_planner::{Disk, Purpose, Sites, StandbyPlacer, place, plan};

use crate::{disks, host, sites};

/// The hosts of these names, of which `a1` has a slow drive.
fn with_slow_a1(names: &[&str]) -> Sites {
    let mut sites = sites(names);
    sites.hosts.get_mut(&host("a1")).unwrap().traits.ailment = Some(Ailment::Drive);
    sites
}

/// The two disks of a VM, both being copied from `s1` to `a1`.
fn vm_bound_for_a1() -> Vec<Disk> {
    let mut vm = disks("s1", 0..2);
    vm.iter_mut().for_each(|disk| disk.vm = Some("web".into()));
    let mut vm = plan(sites(["s1", "a1"]), vm).disks;
    vm.iter_mut()
        .for_each(|disk| disk.siblings = Some(host("a1")));
    vm
}

fn destinations(sites: Sites, edit: impl Fn(&mut Disk)) -> Vec<String> {
    let mut vm = vm_bound_for_a1();
    vm.iter_mut().for_each(edit);
    let planned = plan(sites, vm).disks.into_iter();
    planned
        .map(|disk| disk.job.unwrap().to.to_string())
        .collect()
}

#[test]
fn a_vm_leaves_a_slow_destination_whole_and_only_for_a_better_one() {
    let four = || with_slow_a1(&["s1", "a1", "b1", "b2"]);
    assert_eq!(
        destinations(with_slow_a1(&["s1", "a1", "b1"]), |_| ()),
        ["b1"; 2]
    );
    assert_eq!(destinations(with_slow_a1(&["s1", "a1"]), |_| ()), ["a1"; 2]);
    let has_standby = |disk: &mut Disk| disk.standby = Some(host("b2"));
    assert_eq!(destinations(four(), has_standby), ["a1"; 2]);
    let is_named = |disk: &mut Disk| disk.only_to = std::sync::Arc::new([host("a1")].into());
    assert_eq!(destinations(four(), is_named), ["a1"; 2]);
    let is_released = |disk: &mut Disk| disk.job.as_mut().unwrap().held = false;
    assert_eq!(destinations(four(), is_released), ["a1"; 2]);
}

#[test]
fn a_slow_path_is_left_for_another_but_never_blocks_an_evacuation() {
    let avoids = |disk: &mut Disk| disk.wants.needs.avoided = vec![host("a1"), host("b1")];
    assert_eq!(
        destinations(sites(["s1", "a1", "b1", "c1"]), avoids),
        ["c1"; 2]
    );
    assert_eq!(destinations(sites(["s1", "a1", "b1"]), avoids), ["a1"; 2]);
    let mut disk = disks("s1", 0..1).remove(0);
    avoids(&mut disk);
    assert_eq!(
        place(&sites(["s1", "a1"]), &disk, Purpose::Move),
        Ok(host("a1"))
    );
}

#[test]
fn a_slow_standby_is_better_than_none_or_than_one_in_its_owners_rack() {
    let disks = disks("b1", 0..1);
    let placed = |names| {
        StandbyPlacer::new(with_slow_a1(names))
            .place(&disks, &[])
            .ok()
    };
    assert_eq!(placed(&["a1", "b1", "c1"]), Some(host("c1")));
    assert_eq!(placed(&["a1", "b1", "b2"]), Some(host("a1")));
    assert_eq!(placed(&["a1", "b1"]), None);
    let mut placer = StandbyPlacer::new(with_slow_a1(&["a1", "b1"]));
    assert_eq!(placer.place_even_if_slow(&disks), Ok(host("a1")));
}
