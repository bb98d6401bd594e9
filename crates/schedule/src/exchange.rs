//! The last resort of a full fleet: a move that makes room for the moves that make room.
//!
//! A host whose disks fit in no gap cannot be cleared for a larger one. It can once another host has widened its gap by
//! sending a small VM away, perhaps to that very host. Such a move is ordered only if a trial shows that the rollout
//! then goes on by its other means, so nothing has to be remembered.

use crate::choice::Effort;
use crate::fleet::{Move, Slot, Stage};
use crate::round::Planner;

/// Only so many hosts take part, those with the most room.
const HOSTS_MAX: usize = 8;
/// Each trial costs as much as a round.
const TRIALS_MAX: usize = 4;

impl Planner<'_> {
    /// Orders one move after which a host can be emptied with `effort`, if it finds one.
    pub(crate) fn exchange(&mut self, effort: Effort) {
        // An exchange could not always be undone.
        if self.terms.limits.go_home {
            return;
        }
        let mut trials = self.widenings(effort).into_iter().take(TRIALS_MAX);
        if let Some(order) = trials.find(|it| self.goes_on_after(*it, effort)) {
            self.order(order);
            self.round.compromises += 1;
        }
    }

    /// The moves that open a gap for a copy whose departure would make much room, the smallest first.
    fn widenings(&self, effort: Effort) -> Vec<Move> {
        let layout = &self.layout;
        let bytes = |slot: Slot| layout.place(slot).space_bytes;
        let stage = |host: usize| layout.fleet.hosts[host].stage;
        let unpatched = (0..layout.books.len())
            .filter(|host| matches!(stage(*host), Stage::Waiting | Stage::Draining));
        let largest = unpatched.filter_map(|host| self.unordered(host).map(bytes).max());
        let Some(wanted_bytes) = largest.min() else {
            return Vec::new();
        };
        let hosts = (self.roomiest.iter().copied()).filter(|host| stage(*host).is_lasting());
        let hosts = Vec::from_iter(hosts.take(HOSTS_MAX));
        let movable = hosts
            .iter()
            .flat_map(|it| self.evictable(*it, effort, false));
        let movable = Vec::from_iter(movable);
        let helps = |Move { slot, to }: &Move| {
            let from = layout.place(*slot).host;
            let gap_bytes = layout.free_now(from);
            movable.iter().any(|other| {
                let host = layout.place(*other).host;
                let gained_bytes = bytes(*other) - bytes(*slot) * i64::from(host == *to);
                host != from
                    && (gap_bytes + 1..=gap_bytes + bytes(*slot)).contains(&bytes(*other))
                    && layout.books[host].spare_bytes + gained_bytes >= wanted_bytes
            })
        };
        // An owner's handoffs are counted, so a trial that misleads cannot be followed for ever.
        let owners = movable.iter().filter(|slot| slot.is_owner());
        let moves = owners.flat_map(|&slot| hosts.iter().map(move |&to| Move { slot, to }));
        let possible = moves.filter(|it| layout.may_go_now(self.rules, it.slot, it.to, effort));
        let mut moves = Vec::from_iter(possible.filter(helps));
        moves.sort_by_key(|it| bytes(it.slot));
        moves
    }

    fn goes_on_after(&self, order: Move, effort: Effort) -> bool {
        let mut trial = self.clone();
        trial.layout.begin(order);
        trial.layout.finish(order.slot);
        trial.get_going(effort);
        !trial.is_idle()
    }
}
