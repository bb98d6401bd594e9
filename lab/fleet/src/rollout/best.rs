//! A slow search for the best schedule of a fleet. It shares nothing with the product's scheduler.
//!
//! It anneals the order of the hosts and the way in which each picks its destinations, and plays every
//! candidate as a fluid. It has an easier task than the product: handoffs take no time, copies take no room
//! beside their data, guests write nothing, there is no canary, and the fleet may end in any shape.

use std::cmp::Reverse;

use fastrand::Rng;

use super::description::{Description, GOODPUT, Links, Schedule, mib_per_second};

/// The search starts afresh this often.
const STARTS: usize = 4;
/// At first, a schedule that is this much worse is accepted one time in e.
const TEMPERATURE: f64 = 0.02;

#[derive(Clone)]
struct Plan {
    order: Vec<usize>,
    habits: Vec<Habit>,
}

/// How one host picks destinations.
#[derive(Clone, Copy)]
struct Habit {
    /// Whether it waits for room on a patched host, instead of using one that is not.
    waits: bool,
    /// Whether it prefers the host with the least room to the one with the most.
    packs: bool,
    /// Decides between hosts that are about as good.
    seed: u64,
}

impl Habit {
    fn any(random: &mut Rng) -> Self {
        Self {
            waits: random.bool(),
            packs: random.bool(),
            seed: random.u64(..),
        }
    }
}

/// Returns the quickest schedule among `tries`, unless every one of them got stuck.
pub(super) fn search(fleet: &Description, tries: usize, seed: u64) -> Option<Schedule> {
    let (links, hosts, steps) = (fleet.links(), fleet.hosts.len(), tries / STARTS);
    let mut random = Rng::with_seed(seed);
    let mut best: Option<Schedule> = None;
    for _ in 0..STARTS {
        let habits = (0..hosts).map(|_| Habit::any(&mut random)).collect();
        let mut plan = Plan {
            order: (0..hosts).collect(),
            habits,
        };
        random.shuffle(&mut plan.order);
        let mut cost = f64::INFINITY;
        for step in 0..steps {
            let mut other = plan.clone();
            let (one, two) = (random.usize(..hosts), random.usize(..hosts));
            match random.u8(..3) {
                0 => other.order.swap(one, two),
                1 => other.order[one.min(two)..=one.max(two)].rotate_left(1),
                _ => other.habits[one] = Habit::any(&mut random),
            }
            let (schedule, hosts_left) = Play::new(fleet, &links, &other).finish();
            if hosts_left == 0 && best.is_none_or(|best| schedule.seconds < best.seconds) {
                best = Some(schedule);
            }
            let other_cost = match hosts_left {
                0 => schedule.seconds.ln() + 0.1 * (schedule.mib_sent as f64).ln_1p(),
                _ => 100.0 + hosts_left as f64,
            };
            let temperature = TEMPERATURE * (1.0 - step as f64 / steps as f64);
            if other_cost <= cost - temperature * random.f64().ln() {
                (plan, cost) = (other, other_cost);
            }
        }
    }
    best
}

#[derive(Clone, Copy, PartialEq)]
enum State {
    Unpatched,
    Draining,
    DownUntil(f64),
    Patched,
}

struct Flight {
    vm: usize,
    to: usize,
    mib_left: f64,
    /// The indices of the links that it crosses.
    path: Vec<usize>,
}

struct Play<'a> {
    fleet: &'a Description,
    links: &'a Links,
    plan: &'a Plan,
    /// The rate of each host's link out and in, and then of each rack's.
    capacities: Vec<f64>,
    states: Vec<State>,
    used_mib: Vec<u64>,
    /// The VMs on each host.
    residents: Vec<Vec<usize>>,
    owners: Vec<usize>,
    standbys: Vec<Option<usize>>,
    /// At most one from each host.
    flights: Vec<Flight>,
    started: usize,
    schedule: Schedule,
}

impl<'a> Play<'a> {
    fn new(fleet: &'a Description, links: &'a Links, plan: &'a Plan) -> Self {
        let mbits = (fleet.hosts.iter().map(|it| it.link_mbit))
            .chain(fleet.racks.iter().map(|it| it.uplink_mbit));
        let mut residents = vec![Vec::new(); fleet.hosts.len()];
        links
            .homes
            .iter()
            .enumerate()
            .for_each(|(vm, host)| residents[*host].push(vm));
        Self {
            fleet,
            links,
            plan,
            capacities: mbits
                .flat_map(|mbit| [GOODPUT * mib_per_second(mbit); 2])
                .collect(),
            states: vec![State::Unpatched; fleet.hosts.len()],
            used_mib: fleet.used_mib(&links.homes, &links.standbys),
            residents,
            owners: links.homes.clone(),
            standbys: links.standbys.clone(),
            flights: Vec::new(),
            started: 0,
            schedule: Schedule {
                seconds: 0.0,
                mib_sent: 0,
            },
        }
    }

    /// Plays until nothing moves. Returns also how many hosts are not patched then.
    fn finish(mut self) -> (Schedule, usize) {
        loop {
            self.start_hosts();
            self.drain(false);
            if !self.advance() {
                self.drain(true);
                if !self.advance() {
                    return (
                        self.schedule,
                        self.states
                            .iter()
                            .filter(|it| **it != State::Patched)
                            .count(),
                    );
                }
            }
        }
    }

    fn is_out(&self, host: usize) -> bool {
        matches!(self.states[host], State::Draining | State::DownUntil(_))
    }

    fn start_hosts(&mut self) {
        while let Some(&host) = self.plan.order.get(self.started)
            && (0..self.states.len()).filter(|it| self.is_out(*it)).count()
                < self.fleet.max_hosts_out
            && self.flights.iter().all(|flight| flight.to != host)
        {
            self.states[host] = State::Draining;
            self.started += 1;
            self.residents[host].sort_by_key(|vm| Reverse(self.fleet.vms[*vm].mib()));
            self.hand_over(host);
        }
    }

    fn is_clear(&self, vm: usize, host: usize) -> bool {
        let hosts_of = |peer| {
            let flight = self.flights.iter().find(|it| it.vm == peer);
            flight
                .map(|it| it.to)
                .into_iter()
                .chain([self.owners[peer]])
        };
        !self.is_out(host) && self.links.clash(vm, host, hosts_of).is_none()
    }

    fn hand_over(&mut self, host: usize) {
        for index in (0..self.residents[host].len()).rev() {
            let vm = self.residents[host][index];
            if let Some(standby) = self.standbys[vm].filter(|it| self.is_clear(vm, *it)) {
                self.standbys[vm] = Some(host);
                self.settle(vm, standby);
            }
        }
    }

    fn settle(&mut self, vm: usize, host: usize) {
        self.residents[self.owners[vm]].retain(|it| *it != vm);
        self.residents[host].push(vm);
        self.owners[vm] = host;
    }

    /// Gives each draining host that sends nothing its next VM, or reboots it.
    fn drain(&mut self, is_stuck: bool) {
        for &host in &self.plan.order[..self.started] {
            if self.states[host] != State::Draining
                || self.flights.iter().any(|it| self.owners[it.vm] == host)
            {
                continue;
            }
            self.hand_over(host);
            if self.residents[host].is_empty() {
                self.states[host] =
                    State::DownUntil(self.schedule.seconds + self.fleet.hosts[host].reboot_s);
            }
            let waits = self.plan.habits[host].waits && !is_stuck;
            let awaits_standby =
                |vm: &&usize| self.standbys[**vm].is_some_and(|it| self.is_out(it));
            let first = self.residents[host].iter().filter(|vm| !awaits_standby(vm));
            let last = self.residents[host]
                .iter()
                .filter(|vm| !waits && awaits_standby(vm));
            if let Some((vm, to)) = first
                .chain(last)
                .find_map(|&vm| Some((vm, self.destination(vm, waits)?)))
            {
                self.send(vm, to);
            }
        }
    }

    fn path(&self, from: usize, to: usize) -> impl Iterator<Item = usize> + use<> {
        let uplink = |host: usize| 2 * (self.states.len() + self.links.racks[host]);
        let all = [2 * from, 2 * to + 1, uplink(from), uplink(to) + 1];
        all.into_iter()
            .take(if uplink(from) == uplink(to) { 2 } else { 4 })
    }

    fn destination(&self, vm: usize, only_patched: bool) -> Option<usize> {
        let (from, mib, racks) = (self.owners[vm], self.fleet.vms[vm].mib(), &self.links.racks);
        let habit = self.plan.habits[from];
        let suits = |&to: &usize| {
            self.used_mib[to] + mib <= self.fleet.hosts[to].capacity_mib
                && (self.states[to] == State::Patched || !only_patched)
                && self.standbys[vm].is_none_or(|standby| racks[standby] != racks[to])
                && self.is_clear(vm, to)
        };
        let mut random = Rng::with_seed(habit.seed ^ vm as u64);
        let costs = (0..self.states.len()).filter(suits).map(|to| {
            let users = |link| {
                1 + self
                    .flights
                    .iter()
                    .filter(|it| it.path.contains(&link))
                    .count()
            };
            let rate = self
                .path(from, to)
                .map(|it| self.capacities[it] / users(it) as f64)
                .fold(f64::MAX, f64::min);
            let fill = self.used_mib[to] as f64 / self.fleet.hosts[to].capacity_mib as f64;
            let cost = self.capacities[2 * from] / rate
                + f64::from(self.states[to] != State::Patched)
                + 0.3 * if habit.packs { -fill } else { fill };
            (cost + 0.2 * random.f64(), to)
        });
        costs.min_by(|a, b| a.0.total_cmp(&b.0)).map(|(_, to)| to)
    }

    fn send(&mut self, vm: usize, to: usize) {
        let mib = self.fleet.vms[vm].mib();
        self.used_mib[to] += mib;
        self.schedule.mib_sent += mib;
        let path = self.path(self.owners[vm], to).collect();
        self.flights.push(Flight {
            vm,
            to,
            mib_left: mib as f64,
            path,
        });
    }

    /// The max-min fair rate of each flight.
    fn rates(&self) -> Vec<f64> {
        let mut left = self.capacities.clone();
        let mut rates = vec![0.0; self.flights.len()];
        loop {
            let open = || {
                self.flights
                    .iter()
                    .zip(&rates)
                    .filter(|(_, rate)| **rate == 0.0)
                    .map(|(it, _)| &it.path)
            };
            let share = |link: &usize| {
                (
                    left[*link] / open().filter(|path| path.contains(link)).count() as f64,
                    *link,
                )
            };
            let Some((share, tightest)) = open()
                .flatten()
                .map(share)
                .min_by(|a, b| a.0.total_cmp(&b.0))
            else {
                return rates;
            };
            for (flight, rate) in self.flights.iter().zip(&mut rates) {
                if *rate == 0.0 && flight.path.contains(&tightest) {
                    *rate = share;
                    flight.path.iter().for_each(|link| left[*link] -= share);
                }
            }
        }
    }

    /// Goes on to the next arrival or the next end of a reboot. Returns whether there is one.
    fn advance(&mut self) -> bool {
        let rates = self.rates();
        let arrivals = self
            .flights
            .iter()
            .zip(&rates)
            .map(|(flight, rate)| flight.mib_left / rate);
        let reboots = self.states.iter().filter_map(|state| match state {
            State::DownUntil(until) => Some(until - self.schedule.seconds),
            _ => None,
        });
        let Some(step) = arrivals.chain(reboots).min_by(f64::total_cmp) else {
            return false;
        };
        self.schedule.seconds += step;
        for state in &mut self.states {
            if matches!(*state, State::DownUntil(until) if until <= self.schedule.seconds + 1e-9) {
                *state = State::Patched;
            }
        }
        for (mut flight, rate) in std::mem::take(&mut self.flights).into_iter().zip(rates) {
            flight.mib_left -= rate * step;
            if flight.mib_left > 1e-6 {
                self.flights.push(flight);
            } else {
                self.used_mib[self.owners[flight.vm]] -= self.fleet.vms[flight.vm].mib();
                self.settle(flight.vm, flight.to);
            }
        }
        true
    }
}
