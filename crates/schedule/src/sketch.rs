//! Sketches a plan, some twenty times as fast as the model plays one.
//!
//! A sketch gives no berths. Each host that is out sends its largest copy that has somewhere to go, and chooses by a
//! [`Habit`] of its own. That often gets stuck, and so could never steer real hosts. But it keeps more links busy
//! when it does not, and only the best of thousands is used.

use std::cmp::Reverse;

use fastrand::Rng;

use crate::choice::Effort;
use crate::fleet::{Move, Slot, Stage, Way};
use crate::model::{CHANGED_SHARE, FINISH_SECONDS, Forecast, GOODPUT, NOTHING, START_SECONDS};
use crate::plan::Step;
use crate::round::Planner;

// A path of half the speed has a price of 1. `journal/rollout-plans.md` has the other weights that were tried.
/// The price of a host that is still to be patched.
const DETOUR_WEIGHT: f64 = 0.4;
/// The price of a full host over an empty one.
const FILL_WEIGHT: f64 = 0.3;
/// The most that chance adds to a price.
const SCATTER_WEIGHT: f64 = 0.2;

/// How one host behaves in a sketch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Habit {
    /// By how many hosts fewer than allowed may be out, once it is.
    reticence: usize,
    /// Whether its copies wait for room on a patched host, for as long as anything else is going on.
    waits: bool,
    /// Whether they prefer a full host to an empty one.
    packs: bool,
    /// Whether it takes its own disks back as soon as it has been patched.
    takes_back: bool,
    /// Decides between hosts that are about as good.
    seed: u64,
}

impl Habit {
    /// Changes one trait.
    pub(crate) fn vary(&mut self, random: &mut Rng) {
        match random.u8(..8) {
            0 => self.reticence = random.usize(..3) * usize::from(self.reticence == 0),
            1 | 2 => self.waits = !self.waits,
            3 => self.packs = !self.packs,
            4 => self.takes_back = !self.takes_back,
            _ => self.seed = random.u64(..),
        }
    }
}

/// What a sketch has come to.
pub(crate) struct Sketched {
    /// Its figures and its steps.
    pub forecast: Forecast,
    /// How many hosts it has not patched.
    pub hosts_left: usize,
}

/// Plays the rest of the rollout, with the waiting hosts in `order`, and with each host's habit.
///
/// It gives up once `is_hopeless` says so, which is given the figures so far and the hosts that still wait.
pub(crate) fn sketch(
    start: &Planner,
    order: &[usize],
    habits: &[Habit],
    is_hopeless: impl Fn(&Forecast, &[usize]) -> bool,
) -> Option<Sketched> {
    let hosts = &start.layout.fleet.hosts;
    let mut sketch = Sketch {
        planner: start.clone(),
        order,
        habits,
        out: Vec::new(),
        forecast: Forecast::default(),
    };
    for host in (0..hosts.len()).filter(|it| hosts[*it].stage.is_away()) {
        sketch.add_turn(host);
    }
    let mut flows = Vec::new();
    loop {
        sketch.decide(false);
        if !sketch.advance(&mut flows) {
            sketch.decide(true);
            if !sketch.advance(&mut flows) {
                return Some(Sketched {
                    hosts_left: sketch.order.len() + sketch.out.len(),
                    forecast: sketch.forecast.concluded(&sketch.planner.layout),
                });
            }
        }
        let is_due = |turn: &Turn| {
            turn.due_at
                .is_some_and(|at| at <= sketch.forecast.seconds + NOTHING)
        };
        if let Some(index) = sketch.out.iter().position(is_due) {
            (!is_hopeless(&sketch.forecast, sketch.order)).then(|| sketch.advance_turn(index))?;
        }
    }
}

struct Sketch<'a> {
    planner: Planner<'a>,
    /// The hosts that still wait.
    order: &'a [usize],
    habits: &'a [Habit],
    out: Vec<Turn>,
    forecast: Forecast,
}

/// A host that is out, or soaks.
struct Turn {
    host: usize,
    /// What has yet to be ordered off it, the largest first.
    slots: Vec<Slot>,
    /// Whether any host has come back since those were last looked at.
    has_news: bool,
    /// Whether none of them could go then.
    is_stuck: bool,
    /// When it is empty, or back, once that is known.
    due_at: Option<f64>,
}

impl Sketch<'_> {
    fn add_turn(&mut self, host: usize) {
        let layout = &self.planner.layout;
        let mut slots = Vec::from_iter(self.planner.unordered(host));
        slots.sort_by_key(|slot| Reverse(layout.place(*slot).space_bytes));
        self.out.push(Turn {
            host,
            slots,
            has_news: true,
            is_stuck: false,
            due_at: layout.fleet.hosts[host].seconds_left(),
        });
    }

    fn decide(&mut self, is_idle: bool) {
        while let Some((&host, rest)) = self.order.split_first()
            && (self.out.is_empty()
                || self.out.len() + self.habits[host].reticence < self.planner.terms.limits.max_out)
            && self.planner.is_free_to_go_out(host)
        {
            self.order = rest;
            self.planner.put_out(host);
            self.forecast.steps.push(Step::Out(host));
            self.add_turn(host);
        }
        let mut out = std::mem::take(&mut self.out);
        for turn in &mut out {
            if self.planner.layout.fleet.hosts[turn.host].stage == Stage::Draining
                && turn.due_at.is_none()
            {
                self.drain(turn, is_idle);
            }
        }
        self.out = out;
    }

    /// Orders all that can leave with no copy, and one copy from each sender that is idle.
    fn drain(&mut self, turn: &mut Turn, is_idle: bool) {
        if std::mem::take(&mut turn.has_news) || is_idle {
            turn.is_stuck = false;
            turn.slots.retain(|&slot| {
                let to = self.shortcuts(slot).find(|to| self.may_go(slot, *to));
                to.map(|to| self.begin(Move { slot, to })).is_none()
            });
        }
        if self.planner.leaving(turn.host).next().is_none() {
            turn.due_at = Some(self.forecast.seconds + START_SECONDS + FINISH_SECONDS);
        }
        while !turn.is_stuck {
            let (layout, waits) = (
                &self.planner.layout,
                self.habits[turn.host].waits && !is_idle,
            );
            let has_link = |slot: &Slot| layout.books[layout.sender(*slot)].sending.is_empty();
            let has_hope = |slot: &Slot| {
                self.shortcuts(*slot)
                    .any(|it| layout.fleet.hosts[it].stage.is_away())
            };
            let slots = turn.slots.iter().copied().filter(has_link);
            let first = slots.clone().filter(|it| !has_hope(it));
            let mut slots = first.chain(slots.filter(|it| !waits && has_hope(it)));
            let Some(order) = slots.find_map(|slot| self.choose(slot, waits)) else {
                turn.is_stuck = turn.slots.iter().all(has_link);
                return;
            };
            turn.slots.retain(|slot| *slot != order.slot);
            self.begin(order);
        }
    }

    /// The hosts that `slot` could reach with no copy.
    fn shortcuts(&self, slot: Slot) -> impl Iterator<Item = usize> {
        let group = self.planner.layout.group(slot);
        let may_hand_over = group.can_hand_over && self.planner.terms.limits.keep_standbys;
        let standby = group.places.get(1).filter(|_| may_hand_over);
        (standby.map(|it| it.host).into_iter()).chain(group.seeds.iter().copied())
    }

    fn may_go(&self, slot: Slot, to: usize) -> bool {
        let (host, layout) = (&self.planner.layout.fleet.hosts[to], &self.planner.layout);
        host.is_open
            && !host.stage.is_away()
            && host.stage != Stage::Failed
            && layout.need(slot, to) <= host.room_bytes.max(0)
            && layout.is_at_rest(slot)
            && self.planner.effort_for(slot, to) == Some(Effort::Prompt)
            && self.planner.rules.refusal(layout, slot, to).is_none()
    }

    fn choose(&self, slot: Slot, waits: bool) -> Option<Move> {
        let layout = &self.planner.layout;
        let (hosts, sender) = (&layout.fleet.hosts, layout.sender(slot));
        let (habit, bytes) = (
            self.habits[layout.place(slot).host],
            layout.place(slot).space_bytes,
        );
        let mut best = (f64::INFINITY, None);
        for (to, host) in hosts.iter().enumerate() {
            let is_detour = host.stage == Stage::Waiting;
            if host.room_bytes < bytes || host.stage.is_away() || (is_detour && waits) {
                continue;
            }
            let fill = layout.books[to].fill_with(0);
            let scatter = Rng::with_seed(habit.seed ^ (slot.group << 20 | to) as u64).f64();
            let price = hosts[sender].bytes_per_second / layout.rate(sender, to, false)
                + DETOUR_WEIGHT * f64::from(is_detour)
                + FILL_WEIGHT * if habit.packs { -fill } else { fill }
                + SCATTER_WEIGHT * scatter;
            if price < best.0 && self.may_go(slot, to) {
                best = (price, Some(Move { slot, to }));
            }
        }
        best.1
    }

    fn begin(&mut self, order: Move) {
        self.planner.layout.begin(order);
        self.note(order);
    }

    /// Records a move that has been ordered. One that needs no copy ends at once.
    fn note(&mut self, order: Move) {
        self.forecast.steps.push(self.planner.step_of(order));
        self.forecast.handoffs += usize::from(order.slot.is_owner());
        let place = self.planner.layout.place(order.slot);
        match place.transfer.map(|it| it.way) {
            Some(Way::Copy) => return self.forecast.bytes += place.data_bytes,
            Some(Way::Changes) => self.forecast.bytes += place.data_bytes * CHANGED_SHARE,
            _ => {}
        }
        self.planner.layout.finish(order.slot);
    }

    /// Goes on to the next event, and returns whether there is one. `flows` is only a buffer.
    fn advance(&mut self, flows: &mut Vec<(Slot, f64)>) -> bool {
        let (layout, now) = (&mut self.planner.layout, self.forecast.seconds);
        let due = self.out.iter().filter_map(|turn| turn.due_at);
        let mut step = due.fold(f64::INFINITY, f64::min) - now;
        for &slot in &layout.moving {
            let (place, sender) = (layout.place(slot), layout.sender(slot));
            let Some(transfer) = place.transfer else {
                continue;
            };
            let seconds = match transfer.way {
                Way::Copy if layout.books[sender].sending[0] != slot => continue,
                Way::Copy => place.data_bytes / GOODPUT / layout.rate(sender, transfer.to, false),
                Way::Changes | Way::Handover => 0.0,
            };
            step = step.min(seconds * transfer.share_left);
            flows.push((slot, seconds));
        }
        if step.is_infinite() {
            return false;
        }
        self.forecast.seconds += step;
        for (slot, seconds) in flows.drain(..) {
            match &mut layout.place_mut(slot).transfer {
                Some(it) if seconds * it.share_left > step + NOTHING => {
                    it.share_left -= step / seconds
                }
                _ => layout.finish(slot),
            }
        }
        true
    }

    /// Notes that a host is empty, or is back.
    fn advance_turn(&mut self, index: usize) {
        let host = self.out[index].host;
        let stage = &mut self.planner.layout.fleet.hosts[host].stage;
        if *stage == Stage::Draining {
            (*stage, self.out[index].due_at) = (Stage::Ready, None);
        } else {
            self.planner.bring_back(host);
            self.out[index].due_at = None;
        }
        if self.planner.layout.fleet.hosts[host].stage == Stage::Done {
            self.out.remove(index);
            self.out.iter_mut().for_each(|turn| turn.has_news = true);
            self.refill(host);
        }
        self.planner.power_down();
        for turn in self.out.iter_mut().filter(|it| it.due_at.is_none()) {
            let left = self.planner.layout.fleet.hosts[turn.host].seconds_left();
            turn.due_at = left.map(|seconds| self.forecast.seconds + seconds);
        }
    }

    /// Orders the returns that are due now that `host` is back.
    fn refill(&mut self, host: usize) {
        let planner = &mut self.planner;
        let moves = if self.order.is_empty() && self.out.iter().all(|it| it.slots.is_empty()) {
            planner.is_returning = true;
            planner.restore_balance();
            std::mem::take(&mut planner.round.moves)
        } else if self.habits[host].takes_back {
            planner
                .layout
                .bring_some_home(planner.rules, host..host + 1)
        } else {
            return;
        };
        moves.into_iter().for_each(|order| self.note(order));
    }
}
