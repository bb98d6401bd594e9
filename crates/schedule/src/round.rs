//! One round of decisions for a rollout.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use crate::choice::{Aim, Effort};
use crate::fleet::{Fleet, Move, Slot, Stage, Terms, Way};
use crate::layout::{Layout, Rules};
use crate::packing::Obstacle;
use crate::plan::Step;
use crate::strategy::Strategy;

/// Moves are ordered until a link has work for this long, which covers the time between two rounds.
const LOOKAHEAD_SECONDS: f64 = 1.0;
/// They are also ordered until they make up this share of the host's room, so that a large host has
/// enough of them to keep several drives busy.
const LOOKAHEAD_SHARE: f64 = 0.15;
/// A round looks for better hosts for at most this many of a host's copies that wait for their berths.
const SECOND_THOUGHTS_MAX: usize = 4;

/// What to do now.
#[derive(Clone, Debug, Default)]
pub struct Round {
    /// The waiting hosts that go out.
    pub drain: Vec<usize>,
    /// The draining hosts that wait again, so that others can use their room or their places. They do so first.
    pub retreat: Vec<usize>,
    /// The ready hosts that go down.
    pub down: Vec<usize>,
    /// The moves to order, the most urgent first.
    pub moves: Vec<Move>,
    /// The hosts that can't advance.
    pub blocked: BTreeMap<usize, Obstacle>,
    /// Whether no move is under way, and none must follow once the hosts are back.
    pub is_settled: bool,
    /// How much of this is done only because the rollout would otherwise be stuck: a retreat, a move off a host that
    /// is not out, an exchange, a VM's third handoff, or a move into its standby's rack.
    pub compromises: usize,
}

/// Decides what to do now, and changes `fleet` as if that had been ordered.
///
/// The caller should give each [`Host::turn`](crate::Host::turn) and [`Place::berth`](crate::Place::berth)
/// back in the next round. Otherwise they are worked out again, and a very tight fit may not be found twice.
pub fn next(fleet: &mut Fleet, rules: &dyn Rules, terms: &Terms, strategy: &mut Strategy) -> Round {
    let mut planner = Planner::new(std::mem::take(fleet), rules, terms, strategy.clone());
    // The caller may fail to carry the round out, so nothing is forgotten until `fleet` shows that it was done.
    let plan = planner.strategy.plan.clone();
    let round = planner.decide();
    (*fleet, *strategy) = (
        planner.layout.fleet,
        Strategy {
            plan,
            ..planner.strategy
        },
    );
    round
}

/// The state of the scheduler within a round. The model keeps it from one round to the next.
#[derive(Clone)]
pub(crate) struct Planner<'a> {
    pub layout: Layout,
    pub rules: &'a dyn Rules,
    pub terms: &'a Terms,
    pub strategy: Strategy,
    pub round: Round,
    /// The hosts of each rack.
    pub racks: Vec<Vec<usize>>,
    /// Each host's place in the strategy's order.
    pub ranks: Vec<usize>,
    /// All hosts, those with the most room that lasts first.
    pub roomiest: Vec<usize>,
    /// In how many seconds each host will take copies. It is infinite for one that can't be emptied.
    pub back_in: Vec<f64>,
    /// How many reboots a host that is empty will take to come back, counting those that it waits for.
    pub reboot_factor: f64,
    /// How long the next host that comes back will soak.
    pub soak_seconds: f64,
    /// Whether copies go back to their homes as those return.
    pub is_returning: bool,
    /// The copies that may have been given a berth to make room for another.
    pub evicted: Vec<Slot>,
    /// What the last round has decided, in order.
    pub steps: Vec<Step>,
    /// How many berths have been sought.
    pub searches: usize,
    turns: usize,
}

impl<'a> Planner<'a> {
    pub(crate) fn new(
        fleet: Fleet,
        rules: &'a dyn Rules,
        terms: &'a Terms,
        mut strategy: Strategy,
    ) -> Self {
        strategy.fit_to(&fleet);
        let count = fleet.hosts.len();
        let mut racks = vec![Vec::new(); fleet.uplinks.len()];
        (0..count).for_each(|host| racks[fleet.hosts[host].rack].push(host));

        let turns = fleet
            .hosts
            .iter()
            .filter_map(|host| host.turn)
            .max()
            .unwrap_or(0);
        let (layout, berths) = Layout::new(fleet, terms.limits.go_home);
        let mut this = Self {
            layout,
            rules,
            terms,
            strategy,
            round: Round::default(),
            racks,
            ranks: vec![0; count],
            roomiest: (0..count).collect(),
            back_in: vec![0.0; count],
            reboot_factor: 1.0,
            soak_seconds: 0.0,
            is_returning: false,
            evicted: Vec::new(),
            steps: Vec::new(),
            searches: 0,
            turns,
        };
        this.review_plan();
        this.restore(if this.strategy.plan.is_empty() {
            berths
        } else {
            Vec::new()
        });
        this
    }

    /// Gives a turn to each host that is out and has none, and keeps those of `berths` that still hold.
    fn restore(&mut self, mut berths: Vec<Move>) {
        let hosts = &self.layout.fleet.hosts;
        let lacks_turn = |host: &usize| hosts[*host].stage.is_out() && hosts[*host].turn.is_none();
        let mut newcomers = Vec::from_iter((0..hosts.len()).filter(lacks_turn));
        let space = |slot| self.layout.place(slot).space_bytes;
        newcomers.sort_by_cached_key(|host| self.unordered(*host).map(space).sum::<i64>());
        newcomers.iter().for_each(|host| self.give_last_turn(*host));
        self.back_in.fill(0.0);
        berths.sort_by_key(|it| self.layout.fleet.hosts[self.layout.place(it.slot).host].turn);
        for Move { slot, to } in berths {
            let host = self.layout.place(slot).host;
            let is_wanted = self.layout.fleet.hosts[host].stage == Stage::Draining
                && self.unordered(host).any(|it| it == slot);
            if is_wanted && self.has_spare(slot, to) && self.suits(slot, to, Effort::SharedRack) {
                self.layout.set_berth(slot, Some(to));
            }
        }
    }

    pub(crate) fn decide(&mut self) -> Round {
        self.survey();
        let is_planned = !self.strategy.plan.is_empty();
        if !is_planned {
            self.mend_berths();
        }
        if self.terms.may_start {
            self.power_down();
        }
        match is_planned {
            true => self.follow_plan(),
            false => self.follow_berths(),
        }
        let is_balanced = !is_planned && self.restore_balance();
        if !self.is_idle() {
            let hosts = &self.layout.fleet.hosts;
            (self.round.blocked)
                .retain(|host, why| why.is_lasting() || hosts[*host].stage != Stage::Waiting);
        }
        self.round.is_settled = is_balanced && self.is_still();
        let outs = self.round.drain.iter().map(|host| Step::Out(*host));
        self.steps =
            Vec::from_iter(outs.chain(self.round.moves.iter().map(|it| self.step_of(*it))));
        // A move that has little to send should not wait behind one that has much.
        let is_copy = |it: &Move| {
            self.layout
                .place(it.slot)
                .transfer
                .is_some_and(|it| it.way == Way::Copy)
        };
        self.round.moves.sort_by_key(is_copy);
        self.layout.settle();
        std::mem::take(&mut self.round)
    }

    fn follow_berths(&mut self) {
        if self.terms.limits.go_home {
            self.bring_home_from_waiting_hosts();
        }
        if self.terms.may_start {
            self.admit(Effort::USUAL);
        }
        if self.terms.may_compromise {
            self.compromise();
        }
        self.salvage();
        let draining = self.in_turn(Stage::Draining);
        draining.into_iter().for_each(|host| self.feed(host));
    }

    /// Does the least harm that gets a stuck rollout going again.
    fn compromise(&mut self) {
        for &effort in Effort::LAST_RESORTS {
            self.get_going(effort);
            if self.is_idle() && self.terms.may_start {
                self.retreat(effort);
            }
        }
        for &effort in Effort::LAST_RESORTS {
            if self.is_idle() {
                self.exchange(effort);
            }
        }
    }

    /// Tries to empty a host with `effort`, if nothing else is going on.
    pub(crate) fn get_going(&mut self, effort: Effort) {
        if self.is_idle() {
            self.pack_stuck_hosts(effort);
        }
        if self.is_idle() && self.terms.may_start {
            self.admit(&[effort]);
        }
    }

    /// Works out what the choices of this round rest on.
    fn survey(&mut self) {
        let limits = self.terms.limits;
        let waiting = self.count(|stage| stage == Stage::Waiting);
        self.is_returning = limits.go_home || waiting <= self.strategy.returns_from;
        let ready = self.count(|stage| stage == Stage::Ready);
        self.reboot_factor = 1.0 + (ready / limits.max_down.max(1)) as f64;
        self.soak_seconds = match self.terms.waves.stage_after(self.count(Stage::is_back)) {
            Stage::Soaking { seconds_left } => seconds_left,
            _ => 0.0,
        };
        let Layout { fleet, books, .. } = &self.layout;
        (self.strategy.order).retain(|host| fleet.hosts[*host].stage == Stage::Waiting);
        self.strategy
            .order
            .iter()
            .enumerate()
            .for_each(|(rank, host)| self.ranks[*host] = rank);
        for (host, back_in) in fleet.hosts.iter().zip(&mut self.back_in) {
            *back_in = match host.stage {
                Stage::Draining => f64::INFINITY,
                Stage::Ready => host.reboot_seconds * self.reboot_factor + self.soak_seconds,
                Stage::Down { .. } => host.seconds_left().unwrap_or(0.0) + self.soak_seconds,
                _ => host.seconds_left().unwrap_or(0.0),
            };
        }
        self.roomiest.sort_by_key(|host| {
            let stage = fleet.hosts[*host].stage;
            (
                stage == Stage::Waiting,
                stage.is_away(),
                Reverse(books[*host].spare_bytes),
                *host,
            )
        });
    }

    /// Finds berths for the copies on draining hosts that have none, as after a failure.
    fn mend_berths(&mut self) {
        for host in self.in_turn(Stage::Draining) {
            if !self.layout.fleet.hosts[host].is_up {
                self.drop_berths_on(host);
                self.round.blocked.insert(host, Obstacle::Silent);
            }
        }
        (Effort::USUAL[1..].iter()).for_each(|effort| self.pack_stuck_hosts(*effort));
    }

    /// The draining hosts that are up, and for which this round has yet to find all berths. Each comes after those
    /// that it may count on.
    pub(crate) fn stuck_hosts(&self) -> Vec<usize> {
        let mut stuck = self.in_turn(Stage::Draining);
        stuck.retain(|it| self.layout.fleet.hosts[*it].is_up && self.back_in[*it].is_infinite());
        stuck.sort_by_key(|host| self.unordered(*host).next().is_some());
        stuck
    }

    fn without_berth(&self, host: usize) -> Vec<Slot> {
        let has_none = |slot: &Slot| self.layout.place(*slot).berth.is_none();
        self.unordered(host).filter(has_none).collect()
    }

    fn pack_stuck_hosts(&mut self, effort: Effort) {
        for host in self.stuck_hosts() {
            if effort > Effort::MakeRoom && !self.is_idle() {
                return;
            } else if effort > Effort::Patient {
                self.give_last_turn(host);
            }
            if self.pinned_on(host).is_none()
                && self.pack(&mut self.without_berth(host), effort).is_ok()
            {
                self.back_in[host] = self.expected_back_in(host);
                self.order_evictions();
            } else {
                self.drop_berths_on(host);
            }
        }
    }

    /// Says why hosts are stuck, and lets what can leave them do so meanwhile.
    fn salvage(&mut self) {
        for host in self.stuck_hosts() {
            let pinned = self.pinned_on(host);
            self.round.blocked.extend(pinned.map(|it| (host, it)));
            for slot in self.without_berth(host) {
                if !self.berth(slot, Aim::Berth, Effort::Patient) {
                    let obstacle = self.obstacle(slot);
                    self.round.blocked.entry(host).or_insert(obstacle);
                }
            }
        }
    }

    pub(crate) fn drop_berths_on(&mut self, host: usize) {
        for slot in self.layout.books[host].expected.clone() {
            self.layout.set_berth(slot, None);
        }
    }

    /// Orders enough moves off `host` to keep the links busy. The largest go first, since they are the
    /// hardest to place again if their berths are lost.
    fn feed(&mut self, host: usize) {
        let mut slots = Vec::from_iter(self.unordered(host));
        slots.sort_by_key(|slot| Reverse(self.layout.place(*slot).space_bytes));
        let mut second_thoughts = 0;
        for is_berth_free in [true, false] {
            for &slot in &slots {
                let Some(berth) = self.layout.place(slot).berth else {
                    continue;
                };
                if self.may_begin(slot, berth) != is_berth_free || !self.is_due(slot, berth) {
                    continue;
                }
                second_thoughts += usize::from(!is_berth_free);
                if second_thoughts > SECOND_THOUGHTS_MAX {
                    return;
                }
                self.layout.set_berth(slot, None);
                let to = self
                    .choose(slot, Aim::Departure, Effort::Patient)
                    .unwrap_or(berth);
                if self.may_begin(slot, to) && self.is_due(slot, to) {
                    self.order(Move { slot, to });
                } else {
                    self.layout.set_berth(slot, Some(to));
                }
            }
        }
    }

    pub(crate) fn may_begin(&self, slot: Slot, to: usize) -> bool {
        let (host, need) = (&self.layout.fleet.hosts[to], self.layout.need(slot, to));
        let mut places = self.layout.group(slot).places.iter();
        !host.stage.is_away()
            && (need == 0 || need <= host.room_bytes)
            && places.all(|it| it.transfer.is_none())
    }

    /// Whether a move of `slot` to `to` needs no link, or its link will soon be idle.
    pub(crate) fn is_due(&self, slot: Slot, to: usize) -> bool {
        let (layout, sender) = (&self.layout, self.layout.sender(slot));
        let whole =
            layout.books[sender].limit_bytes as f64 / layout.fleet.hosts[sender].bytes_per_second;
        layout.way(slot, to) != Way::Copy
            || layout.queued_seconds(sender) < LOOKAHEAD_SECONDS.max(LOOKAHEAD_SHARE * whole)
            || layout.is_held_back(sender)
    }

    pub(crate) fn order(&mut self, order: Move) {
        let layout = &self.layout;
        let is_early = layout.fleet.hosts[layout.place(order.slot).host].stage == Stage::Waiting
            && !self.terms.limits.go_home;
        let is_harmful = layout.effort_for(order.slot, order.to) > Some(Effort::Prompt);
        self.round.compromises += usize::from(is_early || is_harmful);
        self.layout.begin(order);
        self.round.moves.push(order);
    }

    /// Puts `host` behind all that are out. Nobody may count on its room until it has been packed.
    pub(crate) fn give_last_turn(&mut self, host: usize) {
        self.turns += 1;
        self.layout.fleet.hosts[host].turn = Some(self.turns);
        self.back_in[host] = f64::INFINITY;
    }

    /// The copies that must leave `host` before it goes down.
    pub(crate) fn leaving(&self, host: usize) -> impl Iterator<Item = Slot> {
        let residents = self.layout.books[host].residents.iter().copied();
        residents.filter(|slot| slot.is_owner() || !self.terms.limits.keep_standbys)
    }

    /// Those of them whose moves have yet to be ordered.
    pub(crate) fn unordered(&self, host: usize) -> impl Iterator<Item = Slot> {
        self.leaving(host)
            .filter(|slot| self.layout.place(*slot).transfer.is_none())
    }

    /// The hosts at `stage`, in the order in which they went out.
    pub(crate) fn in_turn(&self, stage: Stage) -> Vec<usize> {
        let hosts = &self.layout.fleet.hosts;
        let mut found = Vec::from_iter((0..hosts.len()).filter(|it| hosts[*it].stage == stage));
        found.sort_by_key(|host| hosts[*host].turn);
        found
    }

    pub(crate) fn count(&self, is_wanted: impl Fn(Stage) -> bool) -> usize {
        self.layout
            .fleet
            .hosts
            .iter()
            .filter(|host| is_wanted(host.stage))
            .count()
    }

    /// Whether no move is advancing. That of a pinned group may never end.
    fn is_still(&self) -> bool {
        self.layout
            .moving
            .iter()
            .all(|slot| self.layout.group(*slot).is_pinned)
    }

    /// Whether nothing will change unless this round decides something.
    pub(crate) fn is_idle(&self) -> bool {
        let mut hosts = self.layout.fleet.hosts.iter().zip(&self.back_in);
        self.is_still() && !hosts.any(|(host, back_in)| host.stage.is_away() && back_in.is_finite())
    }
}
