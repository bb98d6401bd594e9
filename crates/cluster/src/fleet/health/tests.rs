//! Plays fleets to the judge, one second at a time.

use tidewater_api::health::{DriveHealth, Health, PathHealth, Spread};
use tidewater_ownership::HostName;

use super::{Judge, Network};

const LINK: u64 = 1_000_000_000;
const RACKS: [&str; 10] = ["a", "b", "c", "d", "e", "f", "g", "h", "i", "j"];

/// Hosts are numbered from zero, and each ten are in one rack.
struct Racks(usize);

impl Network for Racks {
    fn hosts(&self) -> usize {
        self.0
    }

    fn rack(&self, host: &HostName) -> Option<&str> {
        Some(RACKS[number(host) / 10 % RACKS.len()])
    }

    fn link(&self, _: &HostName, _: &HostName) -> u64 {
        LINK
    }
}

fn name(number: usize) -> HostName {
    format!("h{number}").parse().unwrap()
}

fn number(host: &HostName) -> usize {
    host.as_str()[1..].parse().unwrap()
}

struct Play {
    judge: Judge,
    /// What each host reports, unless it is down.
    hosts: Vec<Option<Health>>,
    now: f64,
}

impl Play {
    fn new(hosts: usize, micros: u32) -> Self {
        let mut play = Self {
            judge: Judge::new(Some(2.0)),
            hosts: vec![Some(Health::default()); hosts],
            now: 0.0,
        };
        (0..hosts).for_each(|host| play.set_drive(host, micros, micros));
        play.run(1);
        play
    }

    fn host(&mut self, host: usize) -> &mut Health {
        self.hosts[host].as_mut().unwrap()
    }

    fn set_drive(&mut self, host: usize, low: u32, high: u32) {
        self.host(host).drives = vec![DriveHealth {
            drive: None,
            spins: false,
            service_micros: Spread { low, high },
        }];
    }

    fn add_path(&mut self, from: usize, to: usize, lost: u32, held: u32, rate: u64) {
        let steady = |low| Spread { low, high: low };
        *self.host(from).sent_bytes_per_second.get_or_insert(0) += rate;
        self.host(from).paths.push(PathHealth {
            peer: name(to),
            lost_per_mille: steady(lost),
            held_percent: steady(held),
            bytes_per_second: rate,
            is_late: false,
        });
    }

    fn run(&mut self, seconds: usize) -> &mut Self {
        let racks = Racks(self.hosts.len());
        for _ in 0..seconds {
            self.now += 1.0;
            for (host, health) in self.hosts.iter_mut().enumerate() {
                if let Some(health) = health {
                    (self.judge).observe(&racks, &name(host), health.clone(), true, self.now);
                    health.verdicts = self.judge.verdicts_for(&name(host));
                }
            }
        }
        self
    }

    fn slow_drives(&self) -> Vec<usize> {
        self.judge.verdicts.drives.keys().map(number).collect()
    }

    fn at_fault(&self) -> Vec<usize> {
        self.judge.verdicts.at_fault.iter().map(number).collect()
    }

    fn lone_paths(&self) -> Vec<(usize, usize)> {
        let paths = self.judge.verdicts.lone_paths();
        paths.map(|it| (number(it.0), number(it.1))).collect()
    }

    fn is_well(&self) -> bool {
        self.judge.verdicts.is_empty()
    }
}

#[test]
fn a_drive_is_judged_only_if_it_is_far_slower_than_both_its_peers_and_the_floor() {
    let is_judged = |hosts, peers, own| {
        let mut play = Play::new(hosts, peers);
        play.set_drive(0, own, own);
        !play.run(60).is_well()
    };
    assert!(is_judged(2, 100, 10_000));
    assert!(is_judged(9, 1000, 10_000));
    assert!(!is_judged(9, 10, 1000), "it is below the floor");
    assert!(!is_judged(9, 4000, 10_000), "its peers are slow too");
    assert!(!is_judged(1, 0, 10_000), "it may be the usual kind");
    assert!(is_judged(1, 0, 160_000));
}

#[test]
fn a_hard_disk_among_flash_is_merely_different() {
    let mut play = Play::new(9, 100);
    play.set_drive(0, 12_000, 12_000);
    play.host(0).drives[0].spins = true;
    assert!(play.run(60).is_well());
}

#[test]
fn a_prompt_drive_stays_a_peer_while_its_reports_leave_it_out() {
    let mut play = Play::new(2, 100);
    play.set_drive(0, 10_000, 10_000);
    play.hosts[1] = None;
    for _ in 0..20 {
        (play.judge).observe(&Racks(2), &name(1), Health::default(), false, play.now);
        play.run(1);
    }
    assert_eq!(play.slow_drives(), [0]);
}

#[test]
fn a_slowdown_of_the_whole_fleet_accuses_nobody_even_if_one_host_shows_it_first() {
    let mut play = Play::new(20, 100);
    play.set_drive(0, 50_000, 50_000);
    assert!(play.run(1).is_well());
    (1..20).for_each(|host| play.set_drive(host, 100, 50_000));
    assert!(play.run(3).is_well());
    (1..20).for_each(|host| play.set_drive(host, 50_000, 50_000));
    assert!(play.run(60).is_well());
}

#[test]
fn few_are_judged_at_once_and_a_host_that_dies_makes_room() {
    let mut play = Play::new(100, 100);
    (10..40).for_each(|host| play.set_drive(host, 50_000, 50_000));
    assert_eq!(play.run(30).slow_drives(), [10, 11, 12, 13]);
    play.hosts[10] = None;
    let judged = play.run(8).slow_drives();
    assert!(judged.len() == 4 && !judged.contains(&10), "{judged:?}");
}

#[test]
fn a_large_fleet_has_no_more_than_64_culprits() {
    let mut play = Play::new(10_000, 100);
    (0..1000).for_each(|host| play.set_drive(host, 50_000, 50_000));
    assert_eq!(play.run(9).slow_drives().len(), 64);
}

#[test]
fn a_verdict_ends_after_a_probation_that_grows_with_each_relapse() {
    let mut play = Play::new(5, 100);
    let probations = [(); 3].map(|()| {
        play.set_drive(0, 10_000, 10_000);
        assert_eq!(play.run(3).slow_drives(), [0]);
        play.set_drive(0, 3600, 3600);
        assert_eq!(play.run(300).slow_drives(), [0], "it is near the limit");
        play.set_drive(0, 100, 100);
        (1..1000).find(|_| play.run(1).is_well())
    });
    assert_eq!(probations, [10, 40, 160].map(Some));
    assert_eq!(play.judge.take_changed(), [name(0)].into());
}

#[test]
fn a_new_leader_takes_the_verdicts_over_from_the_first_reports() {
    let mut play = Play::new(5, 100);
    play.set_drive(0, 10_000, 10_000);
    play.add_path(1, 2, 50, 0, 1000);
    play.run(3);
    // Both are avoided now, so neither shows enough for a verdict to begin.
    play.set_drive(0, 0, 10_000);
    play.host(1).paths.clear();
    play.judge = Judge::new(Some(2.0));
    assert_eq!(play.run(1).slow_drives(), [0]);
    assert_eq!(play.lone_paths(), [(1, 2)]);
    play.judge = Judge::new(None);
    assert!(play.run(1).is_well());
}

#[test]
fn one_slow_path_blames_neither_end_and_a_second_blames_the_end_that_they_share() {
    for (second, culprit) in [((3, 2), 2), ((1, 3), 1), ((2, 3), 2)] {
        let mut play = Play::new(5, 100);
        play.add_path(1, 2, 50, 0, 1000);
        play.add_path(2, 1, 50, 0, 1000);
        assert_eq!(play.run(3).lone_paths(), [(1, 2)]);
        assert!(play.at_fault().is_empty());
        play.add_path(second.0, second.1, 50, 0, 1000);
        assert_eq!(play.run(3).at_fault(), [culprit]);
        assert_eq!(play.lone_paths(), []);
    }
}

#[test]
fn a_full_link_is_not_a_slow_one_wherever_it_is() {
    let fan_out = |it| (0, 10 * it + 10);
    let incast = |it| (10 * it + 10, 0);
    let uplink_of_a_rack = |it| (it, 10 * it + 10);
    let shapes: [fn(usize) -> (usize, usize); 3] = [fan_out, incast, uplink_of_a_rack];
    for shape in shapes {
        let mut play = Play::new(100, 100);
        (0..100).for_each(|it| play.host(it).has_sound_path = true);
        (0..40).for_each(|it| play.host(2 * it + 11).sent_bytes_per_second = Some(LINK));
        for (from, to) in (0..8).map(shape) {
            play.add_path(from, to, 30, 100, LINK / 10);
        }
        assert!(play.run(30).is_well(), "{:?}", shape(1));
    }
}

#[test]
fn a_narrow_destination_is_found_beside_full_links() {
    let mut play = Play::new(100, 100);
    (0..10).for_each(|source| play.add_path(source, 20 + source, 1, 100, LINK / 10 * 9));
    (0..3).for_each(|source| play.add_path(source, 50, 0, 100, LINK / 30));
    assert_eq!(play.run(3).at_fault(), [50]);
    assert_eq!(play.lone_paths(), []);
}

#[test]
fn paths_with_little_to_carry_do_not_make_a_narrow_network_look_like_one_bad_host() {
    let mut play = Play::new(100, 100);
    (0..100).for_each(|it| play.host(it).has_sound_path = true);
    (0..3).for_each(|it| play.add_path(20 * it, 20 * it + 10, 0, 100, LINK / 10));
    assert!(play.run(30).is_well());
    (60..80).for_each(|it| play.host(it).sent_bytes_per_second = Some(LINK));
    assert_eq!(play.run(4).lone_paths().len(), 3);
}

#[test]
fn a_late_standby_is_judged_unless_its_owners_link_is_full_or_many_are_late() {
    let culprits = |late: usize, sent| {
        let mut play = Play::new(10, 100);
        (0..10).for_each(|it| play.host(it).has_sound_path = true);
        for owner in 0..late {
            play.add_path(owner, owner + 5, 0, 0, 0);
            play.host(owner).paths[0].is_late = true;
            play.host(owner).sent_bytes_per_second = Some(sent);
        }
        play.run(30).lone_paths().len()
    };
    assert_eq!(
        [culprits(1, 0), culprits(1, LINK), culprits(5, 0)],
        [1, 0, 0]
    );
}

#[test]
fn losses_on_most_paths_accuse_nobody_and_on_many_accuse_few() {
    for (lossy, culprits) in [(100, 0), (12, 4)] {
        let mut play = Play::new(100, 100);
        (0..100).for_each(|it| play.host(it).has_sound_path = true);
        play.run(1);
        for (host, step) in (0..lossy).flat_map(|host| [(host, 13), (host, 37)]) {
            play.add_path(host, (host + step) % 100, 50, 0, 1000);
        }
        play.run(60);
        assert_eq!(play.at_fault().len() + play.lone_paths().len(), culprits);
    }
}
