//! Finds berths for all that must leave a host, and makes room for what fits nowhere.

use std::cmp::Reverse;

use crate::choice::{Aim, Effort};
use crate::fleet::{Move, Slot, Stage};
use crate::layout::HANDOFFS_MAX;
use crate::round::Planner;

/// On how many hosts room is sought for one copy, unless the rollout would otherwise stop.
const CLEARINGS_MAX: usize = 3;

/// Why a host can't go out, or can't be emptied.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Obstacle {
    /// It does not answer.
    Silent,
    /// Too many hosts of one of its quorums would be down.
    Quorum,
    /// This group on it can't be moved.
    Pinned(usize),
    /// No host can take a copy.
    NoPlace {
        /// The copy.
        slot: Slot,
        /// How many hosts take no copies.
        closed: usize,
        /// How many others lack the room.
        full: usize,
        /// One of the hosts that has the room and that a rule forbids, with the reason.
        refusal: Option<(usize, String)>,
    },
    /// A copy can't come back to it.
    NoReturn {
        /// The copy.
        slot: Slot,
        /// The rule that forbids it, if one does.
        refusal: Option<String>,
    },
}

impl Obstacle {
    /// Whether the room that other hosts bring back would not end it.
    pub(crate) fn is_lasting(&self) -> bool {
        !matches!(self, Self::NoPlace { full: 1.., .. })
    }
}

impl Planner<'_> {
    /// Gives each of `slots` a berth, or changes nothing and returns the one that has none.
    pub(crate) fn pack(&mut self, slots: &mut [Slot], effort: Effort) -> Result<(), Slot> {
        slots.sort_by_key(|slot| Reverse(self.layout.place(*slot).space_bytes));
        self.pack_for(slots, Aim::Berth, effort).or_else(|slot| {
            // The largest had the first choice, so no other way to pack would help it.
            if effort == Effort::Prompt || slot == slots[0] {
                return Err(slot);
            }
            self.pack_for(slots, Aim::Tight, effort)
        })
    }

    fn pack_for(&mut self, slots: &[Slot], aim: Aim, effort: Effort) -> Result<(), Slot> {
        let mark = self.layout.mark();
        // Any that are left are from attempts that were undone.
        self.evicted.clear();
        slots
            .iter()
            .for_each(|slot| self.layout.set_berth(*slot, None));
        for &slot in slots {
            if !self.berth(slot, aim, effort) && !self.clear_berth(slot, effort) {
                self.layout.undo_to(mark);
                return Err(slot);
            }
        }
        Ok(())
    }

    pub(crate) fn berth(&mut self, slot: Slot, aim: Aim, effort: Effort) -> bool {
        self.searches += 1;
        let berth = self.choose(slot, aim, effort);
        self.layout.set_berth(slot, berth);
        berth.is_some()
    }

    /// Gives `slot` a berth on a host that lacks the room, by finding other hosts for what is in its way.
    fn clear_berth(&mut self, slot: Slot, effort: Effort) -> bool {
        let layout = &self.layout;
        let place = layout.place(slot);
        let may_serve = |to: &usize| {
            layout.books[*to].limit_bytes >= place.space_bytes && self.may_count_on(place.host, *to)
        };
        let has_place = effort >= Effort::Shuffle && self.free_places() > 0;
        let lack = |to: usize| {
            let lacking = place.space_bytes - layout.books[to].spare_bytes;
            let expected: i64 = layout.books[to]
                .expected
                .iter()
                .map(|it| layout.need(*it, to))
                .sum();
            let evictable = || {
                self.evictable(to, effort, has_place)
                    .map(|it| layout.place(it).space_bytes)
            };
            let to_evict = (lacking - expected).max(0);
            (to_evict == 0 || to_evict <= evictable().sum()).then_some((to_evict, lacking, to))
        };
        let mut hosts = Vec::from_iter((0..layout.books.len()).filter(may_serve).filter_map(lack));
        hosts.sort_unstable();
        let tries = if effort > Effort::MakeRoom {
            16 * CLEARINGS_MAX
        } else {
            CLEARINGS_MAX
        };
        let hosts = hosts.into_iter().map(|(.., to)| to);
        let hosts = Vec::from_iter(hosts.filter(|to| self.suits(slot, *to, effort)).take(tries));
        hosts.into_iter().any(|to| self.clear(slot, to, effort))
    }

    /// The copies that may be moved off `host` to make room. To take one off a host that is still to be patched
    /// is a compromise, and needs a place among those that are out. Only its own VMs show later that it has that.
    pub(crate) fn evictable(
        &self,
        host: usize,
        effort: Effort,
        has_place: bool,
    ) -> impl Iterator<Item = Slot> {
        let layout = &self.layout;
        let may_send = move |host: usize| match layout.fleet.hosts[host].stage {
            Stage::Waiting => effort >= Effort::Shuffle,
            stage => stage.is_lasting(),
        };
        let residents = match effort >= Effort::MakeRoom && may_send(host) {
            true => &layout.books[host].residents[..],
            false => &[],
        };
        let handoffs_max = match effort >= Effort::MoreHandoffs {
            true => 2 * HANDOFFS_MAX,
            false => HANDOFFS_MAX - 1 - u8::from(self.terms.limits.go_home),
        };
        let needs_place = layout.fleet.hosts[host].stage == Stage::Waiting && !self.has_begun(host);
        let has_place = has_place
            && (residents.is_empty()
                || !needs_place
                || self.has_place_in_rack(host, &self.waiting_senders()));
        residents.iter().copied().filter(move |slot| {
            let may_be_first = has_place && slot.is_owner() && layout.place(*slot).home == host;
            let has_handoffs = !slot.is_owner() || layout.group(*slot).handoffs <= handoffs_max;
            layout.is_at_rest(*slot)
                && may_send(layout.sender(*slot))
                && has_handoffs
                && (!needs_place || may_be_first)
        })
    }

    /// Gives `slot` a berth on `to`, if enough of what is in the way can go elsewhere.
    pub(crate) fn clear(&mut self, slot: Slot, to: usize, effort: Effort) -> bool {
        let mark = self.layout.mark();
        let expected = self.layout.books[to].expected.iter().copied();
        let expected = Vec::from_iter(expected.filter(|it| self.layout.need(*it, to) > 0));
        // Two copies that must both come home would push each other out for ever.
        let is_return = self.terms.limits.go_home && self.layout.place(slot).home == to;
        let residents = self
            .evictable(to, effort, self.free_places() > 0)
            .filter(|it| !is_return || self.layout.place(*it).home != to);
        let residents = Vec::from_iter(residents);
        self.layout.set_berth(slot, Some(to));
        for (mut others, aim) in [(expected, Aim::Berth), (residents, Aim::Immediate)] {
            while self.layout.books[to].spare_bytes < 0 {
                // The smallest that is enough by itself, or else the largest.
                let lacking = -self.layout.books[to].spare_bytes;
                others.sort_by_key(|other| {
                    let bytes = self.layout.place(*other).space_bytes;
                    (bytes >= lacking, -(bytes - lacking).abs())
                });
                let Some(other) = others.pop() else { break };
                let before = self.layout.mark();
                self.layout.set_berth(other, None);
                // A copy that is making room elsewhere will be ordered at once, so it cannot wait for a host.
                let is_evicted = self.evicted.contains(&other);
                if !self.berth(other, if is_evicted { Aim::Immediate } else { aim }, effort) {
                    self.layout.undo_to(before);
                } else if aim == Aim::Immediate {
                    self.evicted.push(other);
                }
            }
        }
        let is_clear = self.layout.books[to].spare_bytes >= 0;
        if !is_clear {
            self.layout.undo_to(mark);
        }
        is_clear
    }

    /// Orders the moves that make room for the berths that were kept.
    pub(crate) fn order_evictions(&mut self) {
        for slot in std::mem::take(&mut self.evicted) {
            if let Some(to) = self.layout.place(slot).berth {
                self.order(Move { slot, to });
            }
        }
    }

    /// Says why `slot` has no berth.
    pub(crate) fn obstacle(&self, slot: Slot) -> Obstacle {
        let layout = &self.layout;
        if layout.group(slot).is_pinned {
            return Obstacle::Pinned(slot.group);
        }
        let from = layout.place(slot).host;
        let (mut closed, mut full, mut refusal) = (0, 0, None);
        for to in (0..layout.books.len()).filter(|to| *to != from) {
            if !self.may_count_on(from, to) {
                closed += 1;
            } else if !self.has_spare(slot, to) {
                full += 1;
            } else if refusal.is_none() {
                refusal = self.rules.refusal(layout, slot, to).map(|why| (to, why));
            }
        }
        Obstacle::NoPlace {
            slot,
            closed,
            full,
            refusal,
        }
    }
}
