//! The machines of VMs: where they fit, when they migrate, and how they share links.

use tidewater_planner::{Compute, MachineNeeds, Needs, Share};
use tidewater_planner::{
    Departure, Disk, Machine, MachineWait, MoveStage, Order, Sites, Step, Wait, Wants, plan,
    plan_migrations,
};

use crate::{LINK, disks, host, sites};

const GIB: u64 = 1 << 30;

/// The host `s1`, which is being evacuated, and others that have so many GiB of free memory.
fn with_memory(hosts: &[(&str, u64)]) -> Sites {
    let mut sites = sites(hosts.iter().map(|(name, _)| *name).chain(["s1"]));
    for (name, gib) in hosts {
        sites.hosts.get_mut(&host(name)).unwrap().compute = Some(Compute {
            free: memory(*gib),
            ..Compute::default()
        });
    }
    sites
}

fn memory(gib: u64) -> Share {
    Share {
        memory_bytes: gib * GIB,
        vcpus: 0,
    }
}

fn wants(vm: &str) -> Wants {
    let needs = Needs {
        vm: Some(vm.to_owned()),
        machine: Some(MachineNeeds {
            share: memory(4),
            ..MachineNeeds::default()
        }),
        ..Needs::default()
    };
    let members = Vec::new();
    Wants { needs, members }
}

/// A machine of 4 GiB on `s1`.
fn machine(vm: &str) -> Machine {
    Machine {
        vm: vm.to_owned(),
        host: host("s1"),
        memory_bytes: 4 * GIB,
        order: Order::default(),
        home: None,
        only_to: Default::default(),
        wants: wants(vm),
        disks_host: None,
        failed_host: None,
        obstacle: None,
    }
}

fn disks_of(vm: &str, ids: std::ops::Range<u128>) -> Vec<Disk> {
    let with_machine = |disk| Disk {
        vm: Some(vm.to_owned()),
        takes_machine: true,
        wants: wants(vm),
        ..disk
    };
    disks("s1", ids).into_iter().map(with_machine).collect()
}

fn depart(sites: &Sites, disks: &[Disk], machines: &[Machine]) -> Vec<Departure> {
    plan_migrations(&mut sites.clone(), disks, machines, Vec::new())
}

#[test]
fn memory_is_promised_once_for_each_vm_and_never_twice() {
    let sites = with_memory(&[("a1", 5), ("a2", 4), ("a3", 3)]);
    let vms = [("x", 0..3), ("y", 3..5), ("z", 5..6)];
    let planned = plan(
        sites,
        vms.into_iter()
            .flat_map(|(vm, ids)| disks_of(vm, ids))
            .collect(),
    );
    let to = |index: usize| Some(planned.disks[index].job.as_ref()?.to.to_string());
    let mut chosen = [to(0), to(3), to(5)];
    chosen.sort();
    assert_eq!(chosen, [None, Some("a1".into()), Some("a2".into())]);
    assert!((planned.waiting.iter()).any(|(_, wait)| matches!(wait, Wait::NoDestination(_))));
}

#[test]
fn the_machine_waits_for_all_its_disks_and_they_wait_for_it() {
    let sites = with_memory(&[("a1", 8)]);
    let mut disks = plan(sites.clone(), disks_of("web", 0..2)).disks;
    for index in 0..2 {
        let waits = depart(&sites, &disks, &[machine("web")]);
        assert_eq!(waits[0].as_ref().err(), Some(&MachineWait::Disks));
        disks[index].job.as_mut().unwrap().stage = MoveStage::Ready;
    }
    assert!(depart(&sites, &disks, &[machine("web")])[0].is_ok());
    assert!(plan(sites.clone(), disks.clone()).decisions.is_empty());

    disks.iter_mut().for_each(|disk| disk.takes_machine = false);
    let released = plan(sites, disks).decisions.concat();
    assert!(released.len() == 2 && released.iter().all(|it| it.steps == [Step::ReleaseHold]));
}

#[test]
fn disks_are_redirected_if_their_destination_runs_out_of_memory_but_not_if_it_is_only_silent() {
    let disks = plan(with_memory(&[("a1", 8)]), disks_of("web", 0..1)).disks;
    let mut sites = with_memory(&[("a1", 1), ("a2", 8)]);
    let destination = |sites| plan(sites, disks.clone()).disks[0].job.clone().unwrap().to;
    assert_eq!(destination(sites.clone()), host("a2"));
    sites.hosts.get_mut(&host("a1")).unwrap().compute = None;
    assert_eq!(destination(sites), host("a1"));
}

#[test]
fn a_machine_that_moves_alone_goes_to_its_disks_unless_it_has_failed_to() {
    let sites = with_memory(&[("a1", 4), ("a2", 64)]);
    let mut web = machine("web");
    web.disks_host = Some(host("a1"));
    let to = |web: &Machine| {
        depart(&sites, &[], std::slice::from_ref(web))[0]
            .clone()
            .unwrap()
            .to
    };
    assert_eq!(to(&web), host("a1"));
    web.failed_host = Some(host("a1"));
    assert_eq!(to(&web), host("a2"));
}

#[test]
fn migrations_leave_part_of_a_link_and_of_a_racks_uplink_to_the_disks() {
    let mut sites = with_memory(&[("a1", 64), ("a2", 64), ("s2", 0)]);
    let mut machines = ["w", "x", "y", "z"].map(machine);
    let shares = |sites: &Sites, machines: &[Machine]| {
        let started = depart(sites, &[], machines).into_iter().flatten();
        Vec::from_iter(started.map(|transit| transit.bytes_per_second.unwrap()))
    };
    assert_eq!(shares(&sites, &machines), [LINK / 10 * 4; 2]);

    machines[3].host = host("s2");
    sites.rack_uplinks.insert("s".to_owned(), LINK / 2);
    assert_eq!(shares(&sites, &machines), [LINK / 20 * 4; 2]);
}
