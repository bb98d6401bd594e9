//! Decides which hosts go out, and which go down.

use std::collections::BTreeSet;

use crate::choice::Effort;
use crate::fleet::{Slot, Stage};
use crate::packing::Obstacle;
use crate::round::Planner;

/// While the rollout advances anyway, a round stops trying hosts once it has searched this often in vain.
const VAIN_SEARCHES_MAX: usize = 128;

impl Planner<'_> {
    /// Takes out as many hosts as the limits and the room allow, in the strategy's order.
    pub(crate) fn admit(&mut self, efforts: &[Effort]) {
        let (mut out, mut places) = (self.count(Stage::is_out), self.free_places());
        let (mut is_worth_waiting, senders) = (false, self.waiting_senders());
        for &effort in efforts {
            if out >= self.terms.limits.max_out {
                return;
            }
            let mut is_idle = self.is_idle();
            let is_too_costly =
                effort > Effort::MakeRoom || (effort == Effort::MakeRoom && is_worth_waiting);
            if is_too_costly && !is_idle {
                return;
            }
            let mut vain_searches = 0;
            for host in self.strategy.order.clone() {
                let is_spent = vain_searches >= VAIN_SEARCHES_MAX || effort > Effort::MakeRoom;
                if out >= self.terms.limits.max_out || (is_spent && !is_idle) {
                    break;
                }
                if self.layout.fleet.hosts[host].stage != Stage::Waiting {
                    continue;
                } else if let Some(obstacle) = self.hindrance(host) {
                    self.round.blocked.insert(host, obstacle);
                    continue;
                } else if !senders.contains(&host)
                    && ((places == 0 && !self.has_begun(host))
                        || (!senders.is_empty() && !self.may_have_place(host)))
                {
                    continue;
                } else if !self.layout.books[host].arriving.is_empty()
                    || !self.has_quorum_without(host, Stage::is_out)
                    || !self.has_place_in_rack(host, &senders)
                {
                    // A host takes no disk while it is out, so those on their way must arrive first.
                    is_worth_waiting = true;
                    continue;
                }
                self.searches = 0;
                match self.take_out(host, effort) {
                    Ok(()) => (out, places, is_idle) = (out + 1, self.free_places(), false),
                    Err(homeless) => {
                        let obstacle = homeless
                            .filter(|_| effort > Effort::Prompt)
                            .map(|slot| self.obstacle(slot));
                        if obstacle.as_ref().is_some_and(Obstacle::is_lasting) {
                            // At the head of the queue it would use up every round's searches.
                            self.strategy.order.retain(|it| *it != host);
                            self.strategy.order.push(host);
                        }
                        let obstacle = obstacle.filter(|it| is_idle || it.is_lasting());
                        self.round.blocked.extend(obstacle.map(|it| (host, it)));
                        vain_searches += self.searches;
                    }
                }
            }
        }
    }

    /// Whether `host` waits although VMs have left it, or are about to. It counts against the limit from then on.
    pub(crate) fn has_begun(&self, host: usize) -> bool {
        let (layout, it) = (&self.layout, &self.layout.fleet.hosts[host]);
        let mut evicted = self.evicted.iter().map(|slot| layout.place(*slot));
        (it.stage == Stage::Waiting && it.is_open)
            && (layout.books[host].has_sent
                || evicted.any(|place| place.host == host && place.berth.is_some()))
    }

    /// The waiting hosts that VMs are leaving now, in a rollout that returns them. Each counts against the limit for
    /// as long as that lasts.
    pub(crate) fn waiting_senders(&self) -> BTreeSet<usize> {
        let layout = &self.layout;
        let moving = layout
            .moving
            .iter()
            .take_while(|_| self.terms.limits.go_home);
        let owners = moving.filter(|slot| slot.is_owner() && !layout.group(**slot).is_pinned);
        let hosts = owners.map(|slot| layout.place(*slot).host);
        hosts
            .filter(|host| layout.fleet.hosts[*host].stage == Stage::Waiting)
            .collect()
    }

    /// Whether the waiting `host` has a place among those that are out, or can have one.
    pub(crate) fn may_have_place(&self, host: usize) -> bool {
        let senders = self.waiting_senders();
        senders.contains(&host)
            || (self.count(Stage::is_out) + senders.len() < self.terms.limits.max_out
                && (self.has_begun(host) || self.free_places() > 0)
                && self.has_place_in_rack(host, &senders))
    }

    /// Whether the limit of its rack lets the waiting `host` go out. Those that have begun to send come first.
    pub(crate) fn has_place_in_rack(&self, host: usize, senders: &BTreeSet<usize>) -> bool {
        self.terms.limits.max_out_per_rack.is_none_or(|most| {
            let (hosts, is_first) = (&self.layout.fleet.hosts, self.has_begun(host));
            let others = self.racks[hosts[host].rack].iter().filter(|&&it| {
                let is_sending = senders.contains(&it) || (!is_first && self.has_begun(it));
                it != host && (hosts[it].stage.is_out() || is_sending)
            });
            others.count() < most
        })
    }

    /// The host of `slot`, if that is waiting and would need a place to send it.
    pub(crate) fn waiting_source(&self, slot: Slot) -> Option<usize> {
        let host = self.layout.place(slot).host;
        (slot.is_owner() && self.layout.fleet.hosts[host].stage == Stage::Waiting).then_some(host)
    }

    /// Whether `slot` would leave a waiting host for which there is no place.
    pub(crate) fn lacks_place(&self, slot: Slot) -> bool {
        self.waiting_source(slot)
            .is_some_and(|host| !self.may_have_place(host))
    }

    /// How many more hosts may begin to send.
    pub(crate) fn free_places(&self) -> usize {
        let (hosts, senders) = (
            self.layout.fleet.hosts.iter().enumerate(),
            self.waiting_senders(),
        );
        let taken = hosts.filter(|(host, it)| {
            it.stage.is_out() || self.has_begun(*host) || senders.contains(host)
        });
        self.terms.limits.max_out.saturating_sub(taken.count())
    }

    /// Lets the hosts that lack berths wait again, if some host can then be emptied, which may be one of them.
    pub(crate) fn retreat(&mut self, effort: Effort) {
        let mut stuck = self.stuck_hosts();
        stuck.retain(|host| self.pinned_on(*host).is_none());
        if stuck.is_empty() {
            return;
        }
        let mut other = self.clone();
        (0..other.layout.books.len()).for_each(|host| other.drop_berths_on(host));
        for &host in &stuck {
            (other.layout.fleet.hosts[host].stage, other.back_in[host]) = (Stage::Waiting, 0.0);
        }
        other.strategy.order.splice(..0, stuck.iter().copied());
        other.admit(&[effort]);
        if !other.is_idle() {
            let round = &mut other.round;
            round.retreat =
                Vec::from_iter(stuck.iter().copied().filter(|it| !round.drain.contains(it)));
            round.drain.retain(|host| !stuck.contains(host));
            round.compromises += round.retreat.len();
            *self = other;
        }
    }

    /// Whether nothing but the limit on their number, and perhaps a lack of room, keeps `host` from going out.
    pub(crate) fn is_free_to_go_out(&self, host: usize) -> bool {
        self.layout.books[host].arriving.is_empty()
            && self.has_quorum_without(host, Stage::is_out)
            && self.has_place_in_rack(host, &BTreeSet::new())
            && self.hindrance(host).is_none()
    }

    /// Takes `host` out with no berths, for a plan.
    pub(crate) fn put_out(&mut self, host: usize) {
        self.layout.fleet.hosts[host].stage = Stage::Draining;
        self.give_last_turn(host);
        self.round.drain.push(host);
    }

    /// What keeps `host` in, however much room there is.
    fn hindrance(&self, host: usize) -> Option<Obstacle> {
        if !self.layout.fleet.hosts[host].is_up {
            return Some(Obstacle::Silent);
        } else if !self.has_quorum_without(host, |_| false) {
            return Some(Obstacle::Quorum);
        }
        self.pinned_on(host)
    }

    /// A group that must leave `host` or is on its way there, and that the rollout cannot steer.
    pub(crate) fn pinned_on(&self, host: usize) -> Option<Obstacle> {
        let mut slots = self
            .leaving(host)
            .chain(self.layout.books[host].arriving.iter().copied());
        slots
            .find(|slot| self.layout.group(*slot).is_pinned)
            .map(|slot| Obstacle::Pinned(slot.group))
    }

    /// Whether each quorum of `host` can do without it, and without its members that are `away`.
    fn has_quorum_without(&self, host: usize, away: impl Fn(Stage) -> bool) -> bool {
        let hosts = &self.layout.fleet.hosts;
        let mut quorums = self
            .terms
            .quorums
            .iter()
            .filter(|(members, _)| members.contains(&host));
        quorums.all(|(members, most)| {
            members.iter().filter(|it| away(hosts[**it].stage)).count() < *most
        })
    }

    /// Takes `host` out, or changes nothing. The error has the copy that found no berth, if one did not.
    fn take_out(&mut self, host: usize, effort: Effort) -> Result<(), Option<Slot>> {
        let mark = self.layout.mark();
        self.layout.fleet.hosts[host].stage = Stage::Draining;
        self.give_last_turn(host);
        let expected = self.layout.books[host].expected.iter().copied();
        let mut slots = Vec::from_iter(self.unordered(host).chain(expected));
        let least_seconds = self.outlook(host).empty_in;
        let packed = self.pack(&mut slots, effort).map_err(Some).and_then(|()| {
            let turn_seconds = least_seconds + self.layout.fleet.hosts[host].reboot_seconds;
            let is_prompt = self.outlook(host).empty_in - least_seconds
                <= self.strategy.patience * turn_seconds;
            (is_prompt || effort > Effort::Prompt)
                .then_some(())
                .ok_or(None)
        });
        if packed.is_ok() {
            self.back_in[host] = self.expected_back_in(host);
            self.round.drain.push(host);
            self.round.blocked.remove(&host);
            self.order_evictions();
        } else {
            self.layout.undo_to(mark);
            self.layout.fleet.hosts[host].stage = Stage::Waiting;
            self.back_in[host] = 0.0;
        }
        packed
    }

    /// Takes a host whose reboot or whose soak is over to its next stage.
    pub(crate) fn bring_back(&mut self, host: usize) {
        let is_soaked = self.layout.fleet.hosts[host].stage.is_back();
        let stage = match is_soaked || self.terms.waves.soak_seconds == 0.0 {
            true => Stage::Done,
            false => self.terms.waves.stage_after(self.count(Stage::is_back)),
        };
        let host = &mut self.layout.fleet.hosts[host];
        (host.stage, host.is_up) = (stage, true);
    }

    /// Chooses the empty hosts that go down now: first those that went out first.
    pub(crate) fn power_down(&mut self) {
        let limits = self.terms.limits;
        let is_down = |stage| matches!(stage, Stage::Down { .. });
        let (done, back) = (
            self.count(|it| it == Stage::Done),
            self.count(Stage::is_back),
        );
        let wave_end = self.terms.waves.ends.iter().find(|end| done < **end);
        let most =
            (limits.max_down).min(wave_end.map_or(usize::MAX, |end| end.saturating_sub(back)));
        let mut down = self.count(is_down);
        for host in self.in_turn(Stage::Ready) {
            if down < most && self.has_quorum_without(host, is_down) {
                self.layout.fleet.hosts[host].stage = Stage::Down { seconds: 0.0 };
                self.round.down.push(host);
                down += 1;
            }
        }
    }
}
