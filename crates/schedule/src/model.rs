//! Plays a rollout to its end. Data flows as a fluid, and the scheduler decides as it would in earnest.
//!
//! Each host sends its transfers in the order in which they were given, as an agent does. Transfers that
//! meet on a destination's link or a rack's uplink share it equally.

use std::collections::BTreeMap;

use crate::fleet::{Fleet, Slot, Stage, Terms, Way};
use crate::layout::{HANDOFFS_MAX, Layout, Rules};
use crate::packing::Obstacle;
use crate::plan::Step;
use crate::round::Planner;
use crate::strategy::{Strategy, turn_seconds};

// The first three are from runs with real agents (`journal/rollout-schedule.md`).
/// The time from the decision for a move to its first byte.
pub(crate) const START_SECONDS: f64 = 0.08;
/// The time from its last byte until its source may go down.
pub(crate) const FINISH_SECONDS: f64 = 0.2;
/// The share of a link that carries data.
pub(crate) const GOODPUT: f64 = 0.93;
/// How fast a host compares copies, unless its link is faster still. That is a guess of four disks at 1 GB/s each.
pub(crate) const COMPARE_BYTES_PER_SECOND: f64 = 4e9;
/// The share of a disk that has changed when it comes back to a stale copy. It is a guess.
pub(crate) const CHANGED_SHARE: f64 = 0.02;

/// A guest that writes more than this share of the link is taken to be slowed to it.
const WRITE_SHARE_MAX: f64 = 0.9;
/// With more groups than this, events that are close together are taken in one step.
pub(crate) const EXACT_GROUPS_MAX: usize = 2000;
/// A host's turn then has about this many steps, and is about one step too long.
const STEPS_PER_TURN: f64 = 100.0;
/// The model gives up after this many rounds for each group and host, in case returns keep displacing each other.
const ROUNDS_PER_ITEM_MAX: usize = 20;
/// Less than this of a transfer, or of a second, is nothing.
pub(crate) const NOTHING: f64 = 1e-9;

/// What the rest of a rollout will take.
#[derive(Clone, Debug, Default)]
pub struct Forecast {
    /// The time until the last host is back and the last move has ended, or until nothing more can be done.
    pub seconds: f64,
    /// What will be sent.
    pub bytes: f64,
    /// How many more handoffs will be ordered.
    pub handoffs: usize,
    /// How many handoffs will have been a group's third or later.
    pub excess_handoffs: usize,
    /// The sum of the [`Round::compromises`](crate::Round::compromises).
    pub compromises: usize,
    /// All that will be decided, in order.
    pub steps: Vec<Step>,
    /// How many standbys will be in the rack of their owner.
    pub shared_racks: usize,
    /// By how much the hosts will be fuller or emptier than they should.
    pub uneven_bytes: f64,
    /// How full each host will be, from 0 to 1.
    pub fills: Vec<f64>,
    /// The turn of each host that will come back.
    pub turns: BTreeMap<usize, Turn>,
    /// What will keep the rollout from completing. It is empty if nothing will.
    pub blocked: BTreeMap<usize, Obstacle>,
}

/// When a host goes out, goes down and is back, in seconds from now. What is past is at zero.
#[derive(Clone, Copy, Debug, Default)]
pub struct Turn {
    /// When it begins to drain.
    pub out_at: f64,
    /// When it goes down.
    pub down_at: f64,
    /// When it is back.
    pub back_at: f64,
}

/// Plays the rest of the rollout, as if it were never paused and nothing failed.
pub fn forecast(fleet: &Fleet, rules: &dyn Rules, terms: &Terms, strategy: &Strategy) -> Forecast {
    let terms = terms.unhindered();
    let turns = turn_seconds(fleet, terms.limits);
    let step_seconds_min = match fleet.groups.len() > EXACT_GROUPS_MAX {
        true => turns.iter().sum::<f64>() / turns.len() as f64 / STEPS_PER_TURN,
        false => 0.0,
    };
    let mut model = Model::new(fleet, rules, &terms, strategy);
    'rounds: for _ in 0..ROUNDS_PER_ITEM_MAX * (1 + fleet.groups.len() + fleet.hosts.len()) {
        model.decide();
        let began = model.forecast.seconds;
        let mut has_news = false;
        while !has_news || model.forecast.seconds < began + step_seconds_min {
            let limit = if has_news {
                began + step_seconds_min - model.forecast.seconds
            } else {
                f64::INFINITY
            };
            match model.advance(limit, step_seconds_min / 4.0) {
                Some(is_news) => has_news |= is_news,
                None if has_news => break,
                None if model.planner.strategy.plan.is_empty() => break 'rounds,
                None => {
                    model.planner.strategy.plan.clear();
                    break;
                }
            }
        }
    }
    model.forecast.concluded(&model.planner.layout)
}

/// Plays the next `seconds` of the rollout. Returns the scheduler as it is then, and the steps that it has taken.
pub(crate) fn play_for<'a>(
    fleet: &Fleet,
    rules: &'a dyn Rules,
    terms: &'a Terms,
    strategy: &Strategy,
    seconds: f64,
) -> (Planner<'a>, Vec<Step>) {
    let mut model = Model::new(fleet, rules, terms, strategy);
    while model.forecast.seconds + NOTHING < seconds {
        model.decide();
        if model
            .advance(seconds - model.forecast.seconds, 0.0)
            .is_none()
        {
            break;
        }
    }
    (model.planner, model.forecast.steps)
}

struct Model<'a> {
    planner: Planner<'a>,
    links: Links,
    /// For each group that moves, when its data begins to flow, or when its move ends once that has flowed.
    due_at: Vec<f64>,
    turns: Vec<Turn>,
    /// The hosts that are down, or soak.
    down: Vec<usize>,
    forecast: Forecast,
}

/// All that transfers share: each host's link out, its link in and its drives, and each rack's uplink
/// out and in.
struct Links {
    capacities: Vec<f64>,
    /// What is used of each, and how many transfers want the rest. All are zero between steps.
    loads: Vec<(f64, f64)>,
}

/// A transfer whose data flows.
struct Flow {
    slot: Slot,
    /// The indices of its links. The first is its sender's.
    path: [Option<usize>; 4],
    /// All that it has to pass through them.
    bytes: f64,
    bytes_left: f64,
    /// The share of those bytes that cross the network.
    sent_share: f64,
    bytes_per_second: f64,
}

impl Links {
    fn new(fleet: &Fleet) -> Self {
        let hosts = fleet.hosts.iter().map(|host| host.bytes_per_second);
        let hosts = hosts.flat_map(|link| {
            [
                link * GOODPUT,
                link * GOODPUT,
                COMPARE_BYTES_PER_SECOND.max(link),
            ]
        });
        let racks = fleet.uplinks.iter().flat_map(|link| [link * GOODPUT; 2]);
        let capacities = Vec::from_iter(hosts.chain(racks));
        Self {
            loads: vec![(0.0, 0.0); capacities.len()],
            capacities,
        }
    }

    /// Gives each flow its rate: first each sender's oldest, and then what is left to its next. None gets
    /// more than it needs to end within `seconds_min`.
    fn share(&mut self, flows: &mut [Flow], seconds_min: f64) {
        flows.sort_by_key(|flow| flow.path[0]);
        let mut queues = Vec::from_iter(
            flows
                .chunk_by_mut(|a, b| a.path[0] == b.path[0])
                .map(|it| it.iter_mut()),
        );
        let mut heads = Vec::new();
        while !queues.is_empty() {
            queues.retain_mut(|queue| {
                let has_room = |link: &usize| self.loads[*link].0 < self.capacities[*link] * 0.999;
                let head = queue.find(|flow| flow.path.iter().flatten().all(has_room));
                head.map(|head| heads.push(head)).is_some()
            });
            for link in heads.iter().flat_map(|flow| flow.path).flatten() {
                self.loads[link].1 += 1.0;
            }
            let fair = |loads: &[(f64, f64)], flow: &Flow| {
                let shares = flow
                    .path
                    .iter()
                    .flatten()
                    .map(|it| (self.capacities[*it] - loads[*it].0) / loads[*it].1);
                shares
                    .fold(flow.bytes_left / seconds_min, f64::min)
                    .max(0.0)
            };
            heads
                .iter_mut()
                .for_each(|flow| flow.bytes_per_second = fair(&self.loads, flow));
            // What the slowest leave of their shares goes to the others.
            heads.sort_by(|a, b| a.bytes_per_second.total_cmp(&b.bytes_per_second));
            for flow in heads.drain(..) {
                flow.bytes_per_second = fair(&self.loads, flow);
                for link in flow.path.into_iter().flatten() {
                    let (used, wanting) = self.loads[link];
                    self.loads[link] = (used + flow.bytes_per_second, wanting - 1.0);
                }
            }
        }
        for link in flows.iter().flat_map(|flow| flow.path).flatten() {
            self.loads[link] = (0.0, 0.0);
        }
    }
}

impl Flow {
    fn of(layout: &Layout, slot: Slot) -> Option<Self> {
        let transfer = layout
            .place(slot)
            .transfer
            .filter(|it| it.share_left > NOTHING)?;
        let (hosts, from, to) = (&layout.fleet.hosts, layout.sender(slot), transfer.to);
        let data_bytes = layout.place(slot).data_bytes.max(1.0);
        let (path, bytes, sent_share) = match transfer.way {
            Way::Copy => {
                let crosses = hosts[from].rack != hosts[to].rack;
                let uplink = |host: usize, side| {
                    crosses.then(|| 3 * hosts.len() + 2 * hosts[host].rack + side)
                };
                // Writes to the part that has been copied are sent too, and that part grows from none to all.
                let share =
                    layout.group(slot).write_bytes_per_second / hosts[from].bytes_per_second;
                let share = share.clamp(NOTHING, WRITE_SHARE_MAX);
                let path = [
                    Some(3 * from),
                    Some(3 * to + 1),
                    uplink(from, 0),
                    uplink(to, 1),
                ];
                (path, data_bytes * -(-share).ln_1p() / share, 1.0)
            }
            // Both hosts read, unless a record of changes was kept for the way home.
            Way::Changes => {
                let has_record = layout.go_home && to == layout.place(slot).home;
                let path = [
                    Some(3 * to + 2),
                    (!has_record).then_some(3 * from + 2),
                    None,
                    None,
                ];
                (path, data_bytes, CHANGED_SHARE)
            }
            // An audit reads only the standby.
            Way::Handover => ([Some(3 * to + 2), None, None, None], data_bytes, 0.0),
        };
        Some(Self {
            slot,
            path,
            bytes,
            bytes_left: bytes * transfer.share_left,
            sent_share,
            bytes_per_second: 0.0,
        })
    }
}

impl<'a> Model<'a> {
    fn new(fleet: &Fleet, rules: &'a dyn Rules, terms: &'a Terms, strategy: &Strategy) -> Self {
        let mut planner = Planner::new(fleet.clone(), rules, terms, strategy.clone());
        let mut down = Vec::new();
        for (index, host) in planner.layout.fleet.hosts.iter_mut().enumerate() {
            host.room_bytes += std::mem::take(&mut host.freeing_bytes);
            if let Some(seconds_left) = host.seconds_left() {
                let seconds = host.reboot_seconds - seconds_left;
                host.stage = match host.stage {
                    Stage::Down { .. } => Stage::Down { seconds },
                    _ => Stage::Soaking { seconds_left },
                };
                down.push(index);
            }
        }
        Self {
            planner,
            links: Links::new(fleet),
            due_at: vec![0.0; fleet.groups.len()],
            turns: vec![Turn::default(); fleet.hosts.len()],
            down,
            forecast: Forecast::default(),
        }
    }

    fn decide(&mut self) {
        let now = self.forecast.seconds;
        loop {
            self.note_empty_hosts();
            let round = self.planner.decide();
            self.forecast.compromises += round.compromises;
            (self.forecast.steps).append(&mut self.planner.steps);
            for order in &round.moves {
                self.due_at[order.slot.group] = now + START_SECONDS;
                self.forecast.handoffs += usize::from(order.slot.is_owner());
            }
            round
                .drain
                .iter()
                .for_each(|host| self.turns[*host].out_at = now);
            round
                .down
                .iter()
                .for_each(|host| self.turns[*host].down_at = now);
            self.down.extend(round.down);
            self.forecast.blocked = round.blocked;
            if round
                .drain
                .iter()
                .all(|host| self.planner.leaving(*host).next().is_some())
            {
                return;
            }
        }
    }

    fn note_empty_hosts(&mut self) {
        for host in self.planner.in_turn(Stage::Draining) {
            if self.planner.leaving(host).next().is_none() {
                self.planner.layout.fleet.hosts[host].stage = Stage::Ready;
            }
        }
    }

    /// Goes on to the next event, but by at most `seconds_max` and at least `seconds_min`. Returns whether a
    /// move has ended or a host is back, or `None` if nothing is going on.
    fn advance(&mut self, seconds_max: f64, seconds_min: f64) -> Option<bool> {
        let (layout, now) = (&mut self.planner.layout, self.forecast.seconds);
        let mut step = f64::INFINITY;
        let mut flows = Vec::new();
        for &slot in &layout.moving {
            let wait = self.due_at[slot.group] - now;
            match Flow::of(layout, slot).filter(|_| wait <= seconds_min + NOTHING) {
                Some(flow) => flows.push(flow),
                None => step = step.min(wait),
            }
        }
        self.links.share(&mut flows, seconds_min);
        let ends = flows
            .iter()
            .map(|flow| flow.bytes_left / flow.bytes_per_second);
        let reboots = self
            .down
            .iter()
            .map(|it| &layout.fleet.hosts[*it])
            .map(|host| match host.stage {
                Stage::Down { seconds } => host.reboot_seconds - seconds,
                Stage::Soaking { seconds_left } => seconds_left,
                _ => 0.0,
            });
        let step = ends.chain(reboots).fold(step, f64::min);
        let step = step
            .is_finite()
            .then(|| step.min(seconds_max).max(seconds_min))?;
        let now = now + step;
        self.forecast.seconds = now;
        for flow in flows {
            let passed = (flow.bytes_per_second * step).min(flow.bytes_left);
            self.forecast.bytes += passed * flow.sent_share;
            if let Some(transfer) = &mut layout.place_mut(flow.slot).transfer {
                transfer.share_left = (flow.bytes_left - passed) / flow.bytes;
                if transfer.share_left <= NOTHING {
                    self.due_at[flow.slot.group] = now + FINISH_SECONDS;
                }
            }
        }
        let has_ended = |slot: &Slot| {
            self.due_at[slot.group] <= now + seconds_min + NOTHING
                && layout
                    .place(*slot)
                    .transfer
                    .is_some_and(|it| it.share_left <= NOTHING)
        };
        let ended = Vec::from_iter(layout.moving.iter().copied().filter(has_ended));
        ended.iter().for_each(|slot| layout.finish(*slot));
        Some(self.advance_hosts(step) || !ended.is_empty())
    }

    /// Lets `step` seconds pass for the hosts that are down or soak. Returns whether one has reached its next stage.
    fn advance_hosts(&mut self, step: f64) -> bool {
        let mut has_news = false;
        for &index in &self.down {
            let host = &mut self.planner.layout.fleet.hosts[index];
            let seconds_left = match &mut host.stage {
                Stage::Down { seconds } => {
                    *seconds += step;
                    host.reboot_seconds - *seconds
                }
                Stage::Soaking { seconds_left } => {
                    *seconds_left -= step;
                    *seconds_left
                }
                _ => 0.0,
            };
            if seconds_left <= NOTHING {
                if host.stage.is_out() {
                    self.turns[index].back_at = self.forecast.seconds;
                    self.forecast.turns.insert(index, self.turns[index]);
                }
                self.planner.bring_back(index);
                has_news = true;
            }
        }
        let hosts = &self.planner.layout.fleet.hosts;
        self.down.retain(|index| hosts[*index].stage != Stage::Done);
        has_news
    }
}

impl Forecast {
    /// Adds what follows from the `layout` in which the rollout ends.
    pub(crate) fn concluded(self, layout: &Layout) -> Self {
        let groups = layout.fleet.groups.iter();
        let slots = layout.books.iter().flat_map(|book| &book.residents);
        let shares_rack = |slot: &&Slot| {
            !slot.is_owner() && layout.shares_rack(**slot, layout.place(**slot).host)
        };
        Self {
            excess_handoffs: groups
                .map(|it| usize::from(it.handoffs.saturating_sub(HANDOFFS_MAX)))
                .sum(),
            shared_racks: slots.filter(shares_rack).count(),
            uneven_bytes: layout.uneven_bytes(),
            fills: layout.books.iter().map(|book| book.fill_with(0)).collect(),
            ..self
        }
    }
}
