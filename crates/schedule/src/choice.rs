//! Chooses the host for one copy. Each drawback of a host is priced in seconds, and the least sum wins.

use crate::fleet::{Slot, Stage, Transfer, Way};
use crate::layout::{HANDOFFS_MAX, Layout, Rules, Senders};
use crate::model::{COMPARE_BYTES_PER_SECOND, FINISH_SECONDS, START_SECONDS};
use crate::round::Planner;

/// In a large fleet the search ends once it has priced this many hosts, if one has no serious drawback.
const CANDIDATES_MIN: usize = 48;
/// The price of a handoff that a later one must follow, as a share of the time that a copy would take.
const HANDOFF_WEIGHT: f64 = 0.05;
/// Likewise, the price of a host that is next to go out over one that is last.
const NEARNESS_WEIGHT: f64 = 0.5;
/// Likewise, the worth of the bytes that a handover or a stale copy saves, beside their time.
const THRIFT_WEIGHT: f64 = 1.0;
/// Likewise, the price of leaving a host so full that its guests have little room to grow, and that it raises an alert.
const CROWDING_WEIGHT: f64 = 0.3;
const CROWDED_FILL: f64 = 0.9;
/// The price of what [`Effort`] allows only as a last resort. It outweighs all else.
const LAST_RESORT_SECONDS: f64 = 1e9;

/// What the scheduler puts up with, so that a host can go out. Each includes those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Effort {
    /// Nothing.
    Prompt,
    /// The host's link may be idle while it waits for room.
    Patient,
    /// Copies may be moved off patched hosts to make room.
    MakeRoom,
    /// So they may off hosts that are still to be patched, which then count as out.
    Shuffle,
    /// A VM may be handed over more than twice.
    MoreHandoffs,
    /// A disk may end in the rack of its standby.
    SharedRack,
}

impl Effort {
    pub(crate) const USUAL: &[Self] = &[Self::Prompt, Self::Patient, Self::MakeRoom];
    /// The efforts of a rollout that is stuck. With each, it tries a retreat before it goes on to the next.
    pub(crate) const LAST_RESORTS: &[Self] = &[
        Self::MakeRoom,
        Self::Shuffle,
        Self::MoreHandoffs,
        Self::SharedRack,
    ];
}

/// How a host is chosen.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Aim {
    /// The best host for a move that begins later.
    Berth,
    /// The host that is left with the least room.
    Tight,
    /// The best host for a move that may begin now, beside the traffic that there is.
    Departure,
    /// The same, among the hosts that can take it at once.
    Immediate,
}

/// When a draining host will be empty, in seconds from now.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Outlook {
    /// The time for which its link has work.
    pub busy: f64,
    /// The part of that which waits for hosts that are out.
    pub deferred: f64,
    pub empty_in: f64,
}

impl Layout {
    /// How long `slot` takes to go by `way`, if it has its sender to itself.
    pub(crate) fn seconds(&self, slot: Slot, way: Way) -> f64 {
        let link = self.fleet.hosts[self.sender(slot)].bytes_per_second;
        self.place(slot).data_bytes
            / match way {
                Way::Copy => link,
                Way::Changes | Way::Handover => COMPARE_BYTES_PER_SECOND.max(link),
            }
    }

    /// How long the copies that `host` has been ordered to send will keep its link busy.
    pub(crate) fn queued_seconds(&self, host: usize) -> f64 {
        let seconds = |slot: &Slot| {
            let transfer = self
                .place(*slot)
                .transfer
                .filter(|it| it.way == Way::Copy)?;
            Some(self.seconds(*slot, Way::Copy) * transfer.share_left)
        };
        self.books[host].sending.iter().filter_map(seconds).sum()
    }

    /// Whether `host` has few copies to send, and something other than its own link slows them all.
    pub(crate) fn is_held_back(&self, host: usize) -> bool {
        let transfers = self.books[host]
            .sending
            .iter()
            .filter_map(|it| self.place(*it).transfer);
        let mut copies = transfers.filter(|it| it.way == Way::Copy);
        let is_slow =
            |it: Transfer| self.rate(host, it.to, false) < self.fleet.hosts[host].bytes_per_second;
        copies.clone().count() < 3 && copies.all(is_slow)
    }

    /// The least effort at which `slot` may go to `to`, as far as its own group is concerned.
    pub(crate) fn effort_for(&self, slot: Slot, to: usize) -> Option<Effort> {
        let (group, place) = (self.group(slot), self.place(slot));
        let is_handover = self.way(slot, to) == Way::Handover;
        if group.is_pinned || to == place.host {
            return None;
        } else if is_handover {
            (group.can_hand_over && group.places[1].target().is_none()).then_some(())?;
        } else if self
            .others(slot)
            .any(|other| other == to || other == place.host)
        {
            return None;
        } else if self.shares_rack(slot, to) && !self.shares_rack(slot, place.host) {
            return Some(Effort::SharedRack);
        }
        let moves_again = self.fleet.hosts[to].stage == Stage::Waiting;
        let handoffs = group.handoffs.saturating_add(1 + u8::from(moves_again));
        Some(match slot.is_owner() && handoffs > HANDOFFS_MAX {
            true => Effort::MoreHandoffs,
            false => Effort::Prompt,
        })
    }

    /// Whether `slot` could be ordered to `to` now, with no harm to any berth or any rule.
    pub(crate) fn may_go_now(
        &self,
        rules: &dyn Rules,
        slot: Slot,
        to: usize,
        effort: Effort,
    ) -> bool {
        let host = &self.fleet.hosts[to];
        let need = self.need(slot, to);
        host.is_open
            && host.stage.is_lasting()
            && self.is_at_rest(slot)
            && (need == 0 || need <= self.free_now(to))
            && self.effort_for(slot, to).is_some_and(|it| it <= effort)
            && rules.refusal(self, slot, to).is_none()
    }

    /// The rate at which `from` would copy to `to`, alone or beside the transfers under way.
    pub(crate) fn rate(&self, from: usize, to: usize, is_alone: bool) -> f64 {
        let (source, destination) = (&self.fleet.hosts[from], &self.fleet.hosts[to]);
        let mut rate = source.bytes_per_second;
        let mut pass = |link: f64, senders: &Senders| {
            rate = rate.min(if is_alone {
                link
            } else {
                link / senders.with(from)
            });
        };
        pass(destination.bytes_per_second, &self.books[to].senders);
        if source.rack != destination.rack {
            pass(
                self.fleet.uplinks[source.rack],
                &self.crossings[source.rack][0],
            );
            pass(
                self.fleet.uplinks[destination.rack],
                &self.crossings[destination.rack][1],
            );
        }
        rate
    }
}

impl Planner<'_> {
    /// Whether a copy on `from` may count on the room of `to`. A host that is out may wait only for those
    /// that went out before it, or that wait for nothing.
    pub(crate) fn may_count_on(&self, from: usize, to: usize) -> bool {
        let hosts = &self.layout.fleet.hosts;
        hosts[to].is_open
            && match hosts[to].stage {
                Stage::Failed => false,
                Stage::Draining => {
                    self.back_in[to].is_finite()
                        && (hosts[to].turn < hosts[from].turn
                            || self.unordered(to).next().is_none())
                }
                _ => true,
            }
    }

    /// The least effort at which `slot` may have a berth on `to`, room and the rules aside.
    pub(crate) fn effort_for(&self, slot: Slot, to: usize) -> Option<Effort> {
        let (layout, limits) = (&self.layout, self.terms.limits);
        let place = layout.place(slot);
        if layout.way(slot, to) == Way::Handover {
            // A handover leaves a copy behind, so it frees no room that others may be counting on.
            let book = &layout.books[place.host];
            let may_stay = book.spare_bytes >= 0 || book.expected.is_empty();
            (limits.keep_standbys && may_stay).then_some(())?;
        }
        let effort = layout.effort_for(slot, to)?;
        let strays = limits.go_home && slot.is_owner() && layout.group(slot).handoffs > 0;
        Some(match strays && to != place.home {
            true => effort.max(Effort::MoreHandoffs),
            false => effort,
        })
    }

    pub(crate) fn has_spare(&self, slot: Slot, to: usize) -> bool {
        self.layout.place(slot).space_bytes <= self.layout.books[to].spare_bytes
            || self.layout.way(slot, to) == Way::Handover
    }

    /// Whether `slot` may have a berth on `to`, if that has the room.
    pub(crate) fn suits(&self, slot: Slot, to: usize, effort: Effort) -> bool {
        self.may_count_on(self.layout.place(slot).host, to)
            && self.effort_for(slot, to).is_some_and(|it| it <= effort)
            && self.rules.refusal(&self.layout, slot, to).is_none()
    }

    /// The best host for `slot`, which has no berth.
    pub(crate) fn choose(&self, slot: Slot, aim: Aim, effort: Effort) -> Option<usize> {
        let layout = &self.layout;
        let from = layout.place(slot).host;
        let outlook = self.outlook(from);
        let fair_price = layout.seconds(slot, Way::Copy) * (1.0 + self.strategy.evenness.abs());
        let mut best: Option<(f64, usize)> = None;
        let mut priced = 0;
        for to in self.candidates(slot) {
            if !self.has_spare(slot, to) || !self.may_count_on(from, to) {
                continue;
            }
            if aim == Aim::Immediate
                && (layout.fleet.hosts[to].stage.is_away()
                    || layout.need(slot, to) > layout.free_now(to))
            {
                continue;
            }
            if priced >= CANDIDATES_MIN
                && best
                    .is_some_and(|(price, _)| price <= fair_price || priced >= 4 * CANDIDATES_MIN)
            {
                break;
            }
            priced += 1;
            let Some(needed) = self.effort_for(slot, to).filter(|it| *it <= effort) else {
                continue;
            };
            let price = LAST_RESORT_SECONDS * f64::from(needed as u8)
                + match aim {
                    Aim::Tight if layout.need(slot, to) == 0 => 0.0,
                    Aim::Tight => (layout.books[to].spare_bytes as f64).ln_1p(),
                    _ => self.price(slot, to, aim, outlook),
                };
            if best.is_none_or(|(least, _)| price < least)
                && self.rules.refusal(layout, slot, to).is_none()
            {
                best = Some((price, to));
            }
        }
        best.map(|(_, to)| to)
    }

    /// Every host, some twice. The likeliest come first, since a large fleet is not searched to the end.
    fn candidates(&self, slot: Slot) -> impl Iterator<Item = usize> {
        let group = self.layout.group(slot);
        let own = group.places.iter().flat_map(|it| [it.host, it.home]);
        let rack = self.layout.fleet.hosts[self.layout.sender(slot)].rack;
        let near = own.chain(group.seeds.iter().chain(&self.racks[rack]).copied());
        let is_large = self.roomiest.len() > CANDIDATES_MIN;
        (near.take(if is_large { CANDIDATES_MIN * 3 / 4 } else { 0 }))
            .chain(self.roomiest.iter().copied())
    }

    fn price(&self, slot: Slot, to: usize, aim: Aim, outlook: Outlook) -> f64 {
        let (layout, strategy) = (&self.layout, &self.strategy);
        let (place, host, book) = (
            layout.place(slot),
            &layout.fleet.hosts[to],
            &layout.books[to],
        );
        let (way, need) = (layout.way(slot, to), layout.need(slot, to));
        let whole = layout.seconds(slot, Way::Copy).max(f64::EPSILON);
        let seconds = match way {
            Way::Copy => place.data_bytes / layout.rate(layout.sender(slot), to, aim == Aim::Berth),
            Way::Changes | Way::Handover => -whole * THRIFT_WEIGHT,
        };
        let mut price = seconds;
        if way == Way::Copy {
            // The others on a shared link lose as much as this copy does.
            price += seconds - place.data_bytes / layout.rate(layout.sender(slot), to, true);
        }
        if host.stage.is_away() {
            let queue = if way == Way::Copy {
                outlook.deferred + whole
            } else {
                0.0
            };
            price += (self.back_in[to] + queue - outlook.empty_in).max(0.0);
        } else if need > 0 && need > host.room_bytes {
            price += whole / 2.0;
        }
        if host.stage == Stage::Waiting {
            let nearness = 1.0 / (1.0 + self.ranks[to] as f64 / self.terms.limits.max_out as f64);
            price += whole * HANDOFF_WEIGHT;
            if way != Way::Handover {
                price += whole * NEARNESS_WEIGHT * nearness
                    + strategy.detour * place.data_bytes / host.bytes_per_second;
            }
        }
        let owed_bytes = if self.is_returning {
            layout.owed_bytes(to)
        } else {
            0
        };
        if way == Way::Copy {
            let fill = book.fill_with(need + owed_bytes);
            price += whole * CROWDING_WEIGHT * f64::from(fill > CROWDED_FILL);
            price += whole * (strategy.evenness * fill - strategy.evenness.min(0.0));
        }
        if self.is_returning && need > 0 && to != place.home && book.spare_bytes - need < owed_bytes
        {
            price += whole
                * if self.terms.limits.go_home {
                    4.0
                } else {
                    strategy.trespass
                };
        }
        price
    }

    /// When `host` will be empty. A copy with no berth is taken to be free to go at once.
    pub(crate) fn outlook(&self, host: usize) -> Outlook {
        let layout = &self.layout;
        let mut outlook = Outlook::default();
        let mut later = Vec::new();
        for slot in self.leaving(host) {
            let place = layout.place(slot);
            let way = match (place.transfer, place.berth) {
                (Some(transfer), _) => transfer.way,
                (None, Some(berth)) => layout.way(slot, berth),
                (None, None)
                    if self.terms.limits.keep_standbys && layout.group(slot).can_hand_over =>
                {
                    Way::Handover
                }
                (None, None) => Way::Copy,
            };
            let seconds = match place.target().filter(|_| way == Way::Copy) {
                Some(to) => {
                    place.data_bytes
                        / layout.rate(layout.sender(slot), to, place.transfer.is_none())
                }
                None => layout.seconds(slot, way),
            } * place.transfer.map_or(1.0, |it| it.share_left);
            let begins = place.berth.map_or(0.0, |berth| self.back_in[berth]);
            if way != Way::Copy || !slot.is_owner() {
                outlook.empty_in = outlook.empty_in.max(begins + seconds);
            } else {
                outlook.busy += seconds;
                later.extend((begins > 0.0).then_some((begins, seconds)));
            }
        }
        later.sort_by(|a, b| b.0.total_cmp(&a.0));
        for (begins, seconds) in later {
            outlook.deferred += seconds;
            outlook.empty_in = outlook.empty_in.max(begins + outlook.deferred);
        }
        outlook.empty_in = outlook.empty_in.max(outlook.busy);
        outlook
    }

    /// In how many seconds a draining host will be back, if all its copies have berths.
    pub(crate) fn expected_back_in(&self, host: usize) -> f64 {
        let reboot_seconds = self.layout.fleet.hosts[host].reboot_seconds;
        START_SECONDS
            + self.outlook(host).empty_in
            + FINISH_SECONDS
            + reboot_seconds * self.reboot_factor
            + self.soak_seconds
    }
}
