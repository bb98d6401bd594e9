//! Made-up fleets, and a cluster that carries orders out one at a time, in any order.

use std::collections::BTreeSet;

use fastrand::Rng;
use tidewater_schedule::{
    Fleet, Group, Host, Layout, Limits, Move, Place, Round, Rules, Slot, Stage, Strategy, Terms,
    Way, next,
};

/// Pairs of groups that may not share a host.
#[derive(Default)]
pub(crate) struct Apart(pub Vec<(usize, usize)>);

impl Apart {
    fn peers(&self, slot: Slot) -> impl Iterator<Item = usize> {
        let both_ways = self.0.iter().flat_map(|&(a, b)| [(a, b), (b, a)]);
        both_ways
            .filter(move |(a, _)| slot.is_owner() && *a == slot.group)
            .map(|(_, b)| b)
    }
}

impl Rules for Apart {
    fn refusal(&self, layout: &Layout, slot: Slot, host: usize) -> Option<String> {
        let mut hosts = self.peers(slot).flat_map(|peer| layout.hosts_of(peer));
        hosts
            .any(|it| it == host)
            .then(|| "has its peer".to_owned())
    }

    fn is_misplaced(&self, layout: &Layout, slot: Slot) -> bool {
        self.peers(slot)
            .any(|peer| layout.next_host_of(peer) == layout.place(slot).host)
    }
}

pub(crate) fn limits(max_out: usize) -> Limits {
    Limits {
        max_out,
        max_down: max_out,
        max_out_per_rack: None,
        keep_standbys: true,
        go_home: false,
    }
}

/// Empty hosts that wait, dealt out among `racks`. Each has room for 100 bytes, and sends 10 a second.
pub(crate) fn hosts(count: usize, racks: usize) -> Fleet {
    let hosts = (0..count).map(|index| Host {
        rack: index % racks,
        bytes_per_second: 10.0,
        reboot_seconds: 2.0,
        room_bytes: 100,
        freeing_bytes: 0,
        is_up: true,
        is_open: true,
        stage: Stage::Waiting,
        turn: None,
    });
    Fleet {
        hosts: hosts.collect(),
        uplinks: vec![f64::INFINITY; racks],
        groups: Vec::new(),
    }
}

/// Adds a group whose owner, and then whose standby, is on `hosts`.
pub(crate) fn add(fleet: &mut Fleet, bytes: i64, hosts: &[usize]) -> usize {
    hosts
        .iter()
        .for_each(|host| fleet.hosts[*host].room_bytes -= bytes);
    fleet.groups.push(Group {
        places: hosts
            .iter()
            .map(|host| Place::new(*host, bytes as f64, bytes))
            .collect(),
        can_hand_over: hosts.len() > 1,
        ..Group::default()
    });
    fleet.groups.len() - 1
}

/// Adds groups of up to 10 bytes until each host has `room_bytes` left. About one in four has a standby.
pub(crate) fn fill(fleet: &mut Fleet, room_bytes: i64, random: &mut Rng) {
    for host in 0..fleet.hosts.len() {
        while fleet.hosts[host].room_bytes > room_bytes {
            let bytes = random
                .i64(1..=10)
                .min(fleet.hosts[host].room_bytes - room_bytes);
            let other = random.usize(..fleet.hosts.len());
            let has_standby = random.bool()
                && fleet.hosts[other].rack != fleet.hosts[host].rack
                && fleet.hosts[other].room_bytes - bytes >= room_bytes;
            add(fleet, bytes, &[host, other][..1 + usize::from(has_standby)]);
        }
    }
}

pub(crate) struct World {
    pub fleet: Fleet,
    pub rules: Apart,
    pub terms: Terms,
    pub strategy: Strategy,
    pub copied_bytes: i64,
    pub random: Rng,
    /// The hosts that a VM has been ordered off, other than for the sake of `--return`.
    pub sources: BTreeSet<usize>,
}

impl World {
    pub(crate) fn new(fleet: Fleet, limits: Limits) -> Self {
        let strategy = Strategy::new(&fleet, limits);
        Self {
            fleet,
            rules: Apart::default(),
            terms: limits.into(),
            strategy,
            copied_bytes: 0,
            random: Rng::with_seed(0),
            sources: BTreeSet::new(),
        }
    }

    /// Plays until nothing more happens, and returns the last round. `meddle` is called before each.
    pub(crate) fn play(&mut self, mut meddle: impl FnMut(&mut Self)) -> Round {
        for _ in 0..100_000 {
            meddle(self);
            let round = next(
                &mut self.fleet,
                &self.rules,
                &self.terms,
                &mut self.strategy,
            );
            self.check(&round);
            if !self.step() {
                return round;
            }
        }
        panic!("the rollout never ends");
    }

    pub(crate) fn count(&self, is_wanted: impl Fn(Stage) -> bool) -> usize {
        self.fleet
            .hosts
            .iter()
            .filter(|host| is_wanted(host.stage))
            .count()
    }

    fn check(&mut self, round: &Round) {
        let (Fleet { hosts, groups, .. }, limits) = (&self.fleet, self.terms.limits);
        let (down, done) = (
            self.count(|it| matches!(it, Stage::Down { .. })),
            self.count(|it| it == Stage::Done),
        );
        let is_return = |it: &Move| limits.go_home && groups[it.slot.group].places[0].home == it.to;
        let owners = (round.moves.iter()).filter(|it| it.slot.is_owner() && !is_return(it));
        (self.sources).extend(owners.map(|it| groups[it.slot.group].places[0].host));
        let moving = groups
            .iter()
            .filter(|it| !it.is_pinned && it.places[0].transfer.is_some());
        let sending = BTreeSet::from_iter(moving.map(|it| it.places[0].host));
        let sources = self.sources.union(&sending);
        let out = self.count(Stage::is_out)
            + sources
                .filter(|it| hosts[**it].stage == Stage::Waiting)
                .count();
        assert!(out <= limits.max_out, "{out} hosts are out");
        assert!(down <= limits.max_down);
        let back = self.count(Stage::is_back);
        assert!((self.terms.waves.ends.iter()).all(|end| done >= *end || down + back <= *end));
        let is_out = |host: &usize| {
            let is_source = self.sources.contains(host) || sending.contains(host);
            hosts[*host].stage.is_out() || (is_source && hosts[*host].stage == Stage::Waiting)
        };
        for rack in 0..self.fleet.uplinks.len() {
            let members = (0..hosts.len()).filter(|it| hosts[*it].rack == rack);
            assert!(
                members.filter(is_out).count() <= limits.max_out_per_rack.unwrap_or(usize::MAX)
            );
        }
        for (members, most) in &self.terms.quorums {
            assert!(
                members
                    .iter()
                    .filter(|it| hosts[**it].stage.is_out())
                    .count()
                    <= *most
            );
        }
        for &Move { slot, to } in &round.moves {
            let from = &hosts[groups[slot.group].places[slot.place].host];
            assert!(
                from.stage != Stage::Waiting || limits.go_home || round.compromises > 0,
                "{slot:?} leaves a host that is in"
            );
            assert!(
                hosts[to].is_open && hosts[to].room_bytes >= 0,
                "{slot:?} does not fit on {to}"
            );
        }
        let transfers = groups
            .iter()
            .flat_map(|it| &it.places)
            .filter_map(|it| it.transfer);
        transfers.for_each(|it| {
            assert!(
                !hosts[it.to].stage.is_away(),
                "{} takes a disk while it is out or soaks",
                it.to
            )
        });
        for (a, b) in &self.rules.0 {
            assert_ne!(groups[*a].places[0].host, groups[*b].places[0].host);
        }
    }

    /// Ends one move, or advances one host. Returns whether there was any.
    fn step(&mut self) -> bool {
        let when_back = self.terms.waves.stage_after(self.count(Stage::is_back));
        let Fleet { hosts, groups, .. } = &mut self.fleet;
        let leaving = if self.terms.limits.keep_standbys {
            1
        } else {
            2
        };
        let may_advance = |host: &usize| match hosts[*host].stage {
            Stage::Draining => groups
                .iter()
                .flat_map(|it| it.places.iter().take(leaving))
                .all(|it| it.host != *host),
            stage => matches!(stage, Stage::Down { .. } | Stage::Soaking { .. }),
        };
        let moving = (0..groups.len())
            .filter(|it| groups[*it].places.iter().any(|it| it.transfer.is_some()));
        let events = Vec::from_iter(
            moving
                .map(Ok)
                .chain((0..hosts.len()).filter(may_advance).map(Err)),
        );
        match self.random.choice(events) {
            Some(Ok(group)) => self.arrive(group),
            Some(Err(host)) if hosts[host].stage == Stage::Draining => {
                hosts[host].stage = Stage::Ready
            }
            Some(Err(host)) if hosts[host].stage.is_out() => hosts[host].stage = when_back,
            Some(Err(host)) => hosts[host].stage = Stage::Done,
            None => return false,
        }
        true
    }

    fn arrive(&mut self, group: usize) {
        let group = &mut self.fleet.groups[group];
        let place = group
            .places
            .iter_mut()
            .find(|it| it.transfer.is_some())
            .unwrap();
        let transfer = place.transfer.take().unwrap();
        let (from, bytes) = (
            std::mem::replace(&mut place.host, transfer.to),
            place.space_bytes,
        );
        if transfer.way == Way::Handover {
            group.places[1].host = from;
        } else {
            self.fleet.hosts[from].room_bytes += bytes;
            self.copied_bytes += bytes * i64::from(transfer.way == Way::Copy);
            group.seeds.push(from);
        }
    }

    /// Closes `host`, and calls off the moves to it.
    pub(crate) fn close(&mut self, host: usize) {
        self.fleet.hosts[host].is_open = false;
        for place in self.fleet.groups.iter_mut().flat_map(|it| &mut it.places) {
            if place
                .transfer
                .take_if(|it| it.to == host)
                .is_some_and(|it| it.way != Way::Handover)
            {
                self.fleet.hosts[host].room_bytes += place.space_bytes;
            }
        }
    }

    /// Fails unless `last` is the round of a completed rollout, which has kept standbys out of their owners' racks.
    pub(crate) fn assert_completed(&self, last: &Round) {
        assert!(last.is_settled && last.blocked.is_empty(), "{last:?}");
        assert_eq!(
            self.count(|it| !matches!(it, Stage::Done | Stage::Skipped)),
            0
        );
        let rack = |place: &Place| self.fleet.hosts[place.host].rack;
        assert!(
            self.fleet
                .groups
                .iter()
                .all(|it| it.places.get(1).map(rack) != Some(rack(&it.places[0])))
        );
    }

    pub(crate) fn handoffs_max(&self) -> u8 {
        self.fleet
            .groups
            .iter()
            .map(|it| it.handoffs)
            .max()
            .unwrap()
    }
}
