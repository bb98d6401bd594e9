//! Evens out how full the hosts are, after a rollout or on an operator's order.
//!
//! A host's *fill* is what its copies take, over what they could take. Every move here makes the sum of
//! the squares of the fills smaller, each weighted by its host's size, so the moves come to an end.

use std::ops::{Range, RangeInclusive};

use crate::choice::Effort;
use crate::fleet::{Fleet, Move, Slot, Stage, Way};
use crate::layout::{Layout, Rules};
use crate::packing::Obstacle;
use crate::round::Planner;

/// [`rebalance`] brings each host's fill to within this of the mean.
const TOLERANCE: f64 = 0.05;
/// In a fleet that is nearly empty, it brings it to within this share of the mean.
const TOLERANCE_SHARE: f64 = 0.2;
/// A rollout copies disks a second time only for a host that it would leave further than this from the mean.
const ROLLOUT_TOLERANCE: f64 = 0.15;
/// A move's slope must be this share of the fill that it adds. Otherwise its two hosts would only trade places.
const SLOPE_SHARE_MIN: f64 = 0.05;
/// How many hosts are considered for the other end of one move.
const PARTNERS_MAX: usize = 24;

/// Why [`rebalance`] moves a copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reason {
    /// It breaks a rule of placement where it is.
    BrokenRule,
    /// It is a standby in the rack of its owner.
    SharedRack,
    /// Its host is fuller than the others.
    FullHost,
    /// The destination is emptier than the others.
    EmptyHost,
}

/// What [`rebalance`] would do.
#[derive(Clone, Debug, Default)]
pub struct Rebalancing {
    /// The moves. They all fit at once, and no group has two.
    pub moves: Vec<(Move, Reason)>,
    /// The copies that break a rule, and that no host can take.
    pub misplaced: Vec<Slot>,
    /// Each host's fill before the moves and after them, from 0 to 1.
    pub fills: Vec<[f64; 2]>,
}

/// Chooses few moves that mend the broken rules, and bring every open host near the mean fill.
pub fn rebalance(fleet: Fleet, rules: &dyn Rules) -> Rebalancing {
    let (mut layout, _) = Layout::new(fleet, false);
    let before = Vec::from_iter(layout.books.iter().map(|book| book.fill_with(0)));
    let mut result = Rebalancing::default();
    let mut slots = Vec::from_iter(layout.books.iter().flat_map(|book| book.residents.clone()));
    // Of two VMs that must part, the smaller goes.
    slots.sort_by_key(|slot| layout.place(*slot).space_bytes);
    let fault = |layout: &Layout, slot: Slot| {
        let shares_rack = !slot.is_owner() && layout.shares_rack(slot, layout.place(slot).host);
        (rules
            .is_misplaced(layout, slot)
            .then_some(Reason::BrokenRule))
        .or(shares_rack.then_some(Reason::SharedRack))
    };
    for &slot in &slots {
        let Some(reason) = fault(&layout, slot) else {
            continue;
        };
        let shares_rack = |to| layout.need(slot, to) > 0 && layout.shares_rack(slot, to);
        let hosts = (0..layout.books.len()).filter(|to| {
            (reason == Reason::BrokenRule || !shares_rack(*to))
                && layout.may_go_now(rules, slot, *to, Effort::Prompt)
        });
        let price =
            |to| f64::from(shares_rack(to)) + layout.books[to].fill_with(layout.need(slot, to));
        if let Some(to) = hosts.min_by(|a, b| price(*a).total_cmp(&price(*b))) {
            layout.begin(Move { slot, to });
            result.moves.push((Move { slot, to }, reason));
        }
    }
    slots.retain(|slot| {
        layout.place(*slot).target().is_none() && rules.is_misplaced(&layout, *slot)
    });
    result.misplaced = slots;
    let mean = layout.mean_fill();
    let tolerance = TOLERANCE.min(mean * TOLERANCE_SHARE);
    let bands = vec![mean - tolerance..=mean + tolerance; before.len()];
    result.moves.extend(layout.even_out(rules, &bands));
    let fills = before.into_iter().zip(&layout.books);
    result.fills = fills
        .map(|(before, book)| [before, book.fill_with(0)])
        .collect();
    result
}

impl Layout {
    /// The fill of all the hosts together that take copies, or will again.
    fn mean_fill(&self) -> f64 {
        let hosts = self.fleet.hosts.iter().zip(&self.books);
        let open = hosts.filter(|(host, _)| host.is_open && host.stage != Stage::Failed);
        let (load, limit) = open.fold((0.0, 0.0), |(load, limit), (_, book)| {
            (
                load + (book.limit_bytes - book.spare_bytes) as f64,
                limit + book.limit_bytes as f64,
            )
        });
        load / limit.max(1.0)
    }

    /// By how much the fill of `host` would be above its band, or below it if negative, with `more_bytes`.
    fn excess(&self, host: usize, more_bytes: i64, bands: &[RangeInclusive<f64>]) -> f64 {
        let fill = self.books[host].fill_with(more_bytes);
        fill - fill.min(*bands[host].end()).max(*bands[host].start())
    }

    fn excess_bytes(&self, host: usize, more_bytes: i64, bands: &[RangeInclusive<f64>]) -> f64 {
        self.excess(host, more_bytes, bands).abs() * self.books[host].limit_bytes.max(1) as f64
    }

    /// How much fuller than `to` the host of `slot` is, halfway through a move between them.
    fn slope(&self, slot: Slot, to: usize) -> f64 {
        let place = self.place(slot);
        let half = place.space_bytes / 2 + 1;
        self.books[place.host].fill_with(-half) - self.books[to].fill_with(half)
    }

    /// Orders moves until each host's fill is in its band, or no move brings it nearer.
    fn even_out(
        &mut self,
        rules: &dyn Rules,
        bands: &[RangeInclusive<f64>],
    ) -> Vec<(Move, Reason)> {
        let takes_part = |host: &usize| {
            self.fleet.hosts[*host].is_open && self.fleet.hosts[*host].stage.is_lasting()
        };
        let mut by_fill = Vec::from_iter((0..bands.len()).filter(takes_part));
        let mut uneven = by_fill.clone();
        let mut moves = Vec::new();
        loop {
            let distance = |host: &usize| self.excess(*host, 0, bands).abs();
            uneven.retain(|host| distance(host) > 0.0);
            let Some(&worst) = uneven
                .iter()
                .max_by(|a, b| distance(a).total_cmp(&distance(b)))
            else {
                return moves;
            };
            by_fill.sort_by(|a, b| {
                self.books[*a]
                    .fill_with(0)
                    .total_cmp(&self.books[*b].fill_with(0))
            });
            let (reason, pairs): (_, Vec<_>) = match self.excess(worst, 0, bands) > 0.0 {
                true => (
                    Reason::FullHost,
                    by_fill.iter().map(|to| (worst, *to)).collect(),
                ),
                false => (
                    Reason::EmptyHost,
                    by_fill.iter().rev().map(|from| (*from, worst)).collect(),
                ),
            };
            match pairs
                .chunks(PARTNERS_MAX)
                .take(8)
                .find_map(|pairs| self.best_move(rules, pairs, bands))
            {
                Some(order) => {
                    self.begin(order);
                    moves.push((order, reason));
                }
                None => uneven.retain(|host| *host != worst),
            }
        }
    }

    /// The move between one of `pairs` of hosts that does the most good for each byte that it sends.
    fn best_move(
        &self,
        rules: &dyn Rules,
        pairs: &[(usize, usize)],
        bands: &[RangeInclusive<f64>],
    ) -> Option<Move> {
        let mut best = (0.0, None);
        for &(from, to) in pairs {
            let residents = &self.books[from].residents;
            // Each move costs a guest a handoff, so one large VM is better than many small ones.
            let all_bytes: i64 = residents.iter().map(|it| self.place(*it).space_bytes).sum();
            let fixed_cost = 0.25 * all_bytes as f64 / residents.len().max(1) as f64;
            for &slot in residents {
                let (bytes, slope) = (self.need(slot, to), self.slope(slot, to));
                let gain = |host, more| {
                    self.excess_bytes(host, 0, bands) - self.excess_bytes(host, more, bands)
                };
                let sent = if self.way(slot, to) == Way::Copy {
                    bytes as f64
                } else {
                    0.0
                };
                let rivals = self.books[self.sender(slot)].sending.len() as f64;
                let worth = (gain(from, -bytes) + gain(to, bytes)) / (sent + fixed_cost)
                    * (1.0 + slope)
                    / (1.0 + 0.05 * rivals);
                let added_fill = self.books[to].fill_with(bytes) - self.books[to].fill_with(0);
                if slope > SLOPE_SHARE_MIN * added_fill
                    && worth > best.0
                    && self.may_go_now(rules, slot, to, Effort::Prompt)
                {
                    best = (worth, Some(Move { slot, to }));
                }
            }
        }
        best.1
    }

    /// The copies that have left `home`, and are not on their way back, the largest first.
    fn absent_from(&self, home: usize) -> Vec<Slot> {
        let is_absent = |slot: &Slot| {
            let place = self.place(*slot);
            place.target().unwrap_or(place.host) != home
        };
        let mut absent = Vec::from_iter(self.books[home].natives.iter().copied().filter(is_absent));
        absent.sort_by_key(|slot| -self.place(*slot).space_bytes);
        absent
    }

    /// Fills those of `homes` that are back with their own disks, which need only their changes. A copy that had to go to the
    /// rack of its owner or its standby comes back too.
    pub(crate) fn bring_some_home(&mut self, rules: &dyn Rules, homes: Range<usize>) -> Vec<Move> {
        let mut moves = Vec::new();
        let mean = self.mean_fill();
        for home in homes {
            if self.fleet.hosts[home].stage != Stage::Done || self.owed_bytes(home) == 0 {
                continue;
            }
            for slot in self.absent_from(home) {
                let host = self.place(slot).host;
                let is_lasting = |host: usize| self.fleet.hosts[host].stage.is_lasting();
                let is_uneven = self.books[home].fill_with(0) < mean
                    || self.books[host].fill_with(0) > mean + TOLERANCE;
                let evens_out = is_uneven
                    && self.way(slot, home) == Way::Changes
                    && self.slope(slot, home) > 0.0;
                let parts_racks = self.shares_rack(slot, host) && !self.shares_rack(slot, home);
                if (evens_out || parts_racks)
                    && is_lasting(host)
                    && self.may_go_now(rules, slot, home, Effort::Prompt)
                {
                    self.begin(Move { slot, to: home });
                    moves.push(Move { slot, to: home });
                }
            }
        }
        moves
    }

    /// The fills that a rollout may leave: near the mean, or no further from it than each host began.
    fn rollout_bands(&self) -> Vec<RangeInclusive<f64>> {
        let mean = self.mean_fill();
        // Even in a full fleet, each host keeps some room for its guests to grow into.
        let fullest = (mean + ROLLOUT_TOLERANCE).min(mean.midpoint(1.0).max(1.0 - TOLERANCE));
        let bands = self.books.iter().map(|book| {
            let bytes: i64 = book
                .natives
                .iter()
                .map(|it| self.place(*it).space_bytes)
                .sum();
            let began = bytes as f64 / book.limit_bytes.max(1) as f64;
            began.min(mean - ROLLOUT_TOLERANCE)..=began.max(fullest)
        });
        bands.collect()
    }

    /// The bytes by which the hosts are fuller or emptier than a rollout should leave them.
    pub(crate) fn uneven_bytes(&self) -> f64 {
        let bands = self.rollout_bands();
        let open = (0..bands.len()).filter(|host| self.fleet.hosts[*host].is_open);
        open.map(|host| self.excess_bytes(host, 0, &bands)).sum()
    }
}

impl Planner<'_> {
    /// Orders the returns that are due, and at the end the moves that leave the fleet in balance. Returns
    /// whether nothing more is owed.
    pub(crate) fn restore_balance(&mut self) -> bool {
        if self.terms.limits.go_home {
            return self.bring_all_home();
        }
        if self.is_returning {
            let homes = 0..self.layout.books.len();
            (self.round.moves).extend(self.layout.bring_some_home(self.rules, homes));
        }
        if self.count(|stage| stage == Stage::Waiting || stage.is_away()) == 0 {
            let moves = self
                .layout
                .even_out(self.rules, &self.layout.rollout_bands());
            self.round
                .moves
                .extend(moves.into_iter().map(|(order, _)| order));
        }
        true
    }

    /// Sends VMs home from waiting hosts. They get the free places before any further host goes out, whose VMs would
    /// take their room.
    pub(crate) fn bring_home_from_waiting_hosts(&mut self) {
        let homes = (0..self.layout.books.len())
            .filter(|it| self.layout.fleet.hosts[*it].stage.is_lasting());
        let mut absent = Vec::from_iter(homes.flat_map(|home| self.layout.absent_from(home)));
        absent.retain(|slot| self.waiting_source(*slot).is_some());
        for slot in absent {
            let to = self.layout.place(slot).home;
            if self
                .layout
                .may_go_now(self.rules, slot, to, Effort::MoreHandoffs)
                && !self.lacks_place(slot)
            {
                self.order(Move { slot, to });
            }
        }
    }

    /// Sends every copy home that can go. Returns whether all are there or on their way.
    fn bring_all_home(&mut self) -> bool {
        let homes = (0..self.layout.books.len())
            .filter(|it| self.layout.fleet.hosts[*it].stage.is_lasting());
        let mut absent = Vec::from_iter(homes.flat_map(|home| self.layout.absent_from(home)));
        for effort in [Effort::MoreHandoffs, Effort::SharedRack] {
            absent.retain(|&slot| {
                let to = self.layout.place(slot).home;
                let may_go = (effort < Effort::SharedRack
                    || (self.terms.may_compromise && self.is_idle()))
                    && self.layout.may_go_now(self.rules, slot, to, effort)
                    && !self.lacks_place(slot);
                may_go.then(|| self.order(Move { slot, to })).is_none()
            });
        }
        for &slot in &absent {
            if !self.is_idle() {
                break;
            }
            // Two hosts may each be full of the other's disks.
            let home = self.layout.place(slot).home;
            if self.terms.may_compromise
                && self.layout.is_at_rest(slot)
                && self.suits(slot, home, Effort::SharedRack)
                && self.clear(slot, home, Effort::MoreHandoffs)
            {
                self.order_evictions();
                self.layout.set_berth(slot, None);
            } else {
                let refusal = self.rules.refusal(&self.layout, slot, home);
                self.round
                    .blocked
                    .entry(home)
                    .or_insert(Obstacle::NoReturn { slot, refusal });
            }
        }
        absent.is_empty()
    }
}
