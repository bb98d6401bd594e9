//! The order of the hosts, and the weights of the scheduler's choices.

use std::collections::VecDeque;

use fastrand::Rng;

use crate::fleet::{Fleet, Limits, Stage};
use crate::plan::Step;
use crate::sketch::Habit;

/// How the scheduler makes its choices. Any strategy is safe, and a poor one only costs time or bytes.
#[derive(Clone, Debug, PartialEq)]
pub struct Strategy {
    /// The waiting hosts. The first that can go out does so.
    pub order: Vec<usize>,
    /// Disks begin to go back to their homes when no more than this many hosts wait.
    pub returns_from: usize,
    /// The price of a host that is still to be patched, as a share of the time to copy the disk off it again.
    pub detour: f64,
    /// Likewise, the price of taking room to which other disks could return.
    pub trespass: f64,
    /// Likewise, the price of a full host over an empty one. If it is negative, disks are packed tightly.
    pub evenness: f64,
    /// A host is passed over if waits and slow paths would make its turn longer by more than this share.
    pub patience: f64,
    /// The steps to the end of the rollout. While there are any, they take the place of all the above.
    pub plan: Vec<Step>,
    /// Each host's habit in the best sketch so far, from which the next search starts.
    pub habits: Vec<Habit>,
}

/// How long each host would be out, if it had to wait for nothing.
pub(crate) fn turn_seconds(fleet: &Fleet, limits: Limits) -> Vec<f64> {
    let mut seconds = Vec::from_iter(fleet.hosts.iter().map(|host| host.reboot_seconds));
    for group in fleet
        .groups
        .iter()
        .filter(|it| !(limits.keep_standbys && it.can_hand_over))
    {
        let owner = &group.places[0];
        seconds[owner.host] += owner.data_bytes / fleet.hosts[owner.host].bytes_per_second;
    }
    seconds
}

fn waiting(fleet: &Fleet) -> impl Iterator<Item = usize> {
    (0..fleet.hosts.len()).filter(|host| fleet.hosts[*host].stage == Stage::Waiting)
}

impl Strategy {
    /// A strategy that does fairly well on most fleets.
    ///
    /// The first hosts' disks have no patched host to go to, so the hosts with the least data for their
    /// room go first. Next come those with a VM that only an empty host could take, while there are still
    /// hosts to be emptied. The rest follow with the longest turn first, so that all end together.
    pub fn new(fleet: &Fleet, limits: Limits) -> Self {
        let seconds = turn_seconds(fleet, limits);
        let (mut data, mut largest) = (vec![0; seconds.len()], vec![0; seconds.len()]);
        for place in fleet.groups.iter().flat_map(|group| &group.places) {
            data[place.host] += place.space_bytes;
            largest[place.host] = place.space_bytes.max(largest[place.host]);
        }
        let size = |host: usize| (data[host] + fleet.hosts[host].room_bytes).max(1) as f64;
        let mean_size = (0..seconds.len()).map(size).sum::<f64>() / seconds.len().max(1) as f64;
        let mut order = Vec::from_iter(waiting(fleet));
        let fill = |host: &usize| data[*host] as f64 / size(*host);
        order.sort_by(|a, b| fill(a).total_cmp(&fill(b)));
        let first = limits
            .max_out
            .saturating_sub(seconds.len() - order.len())
            .min(order.len());
        let is_awkward = |host: &usize| largest[*host] as f64 > mean_size / 2.0;
        order[first..].sort_by(|a, b| {
            is_awkward(b)
                .cmp(&is_awkward(a))
                .then(seconds[*b].total_cmp(&seconds[*a]))
        });
        Self {
            order: spread_over_racks(fleet, order.into(), limits.max_out),
            returns_from: 0,
            detour: 1.0,
            trespass: 0.5,
            evenness: 0.2,
            patience: 0.05,
            plan: Vec::new(),
            habits: Vec::new(),
        }
    }

    /// Makes the order list each waiting host of `fleet` once, and no other.
    pub(crate) fn fit_to(&mut self, fleet: &Fleet) {
        let mut is_missing =
            Vec::from_iter(fleet.hosts.iter().map(|it| it.stage == Stage::Waiting));
        self.habits.resize(fleet.hosts.len(), Habit::default());
        self.order.extend(waiting(fleet));
        self.order
            .retain(|host| is_missing.get_mut(*host).is_some_and(std::mem::take));
    }

    /// The strategy to try at the `attempt`th step of a search. The changes that matter most come first,
    /// since a large fleet has time for only a few.
    pub(crate) fn varied(&self, attempt: usize, random: &mut Rng) -> Self {
        let mut next = self.clone();
        let hosts = self.order.len();
        let mut pick = |values: &[f64]| values[random.usize(..values.len())];
        match attempt {
            0 => next.returns_from = if self.returns_from == 0 { hosts } else { 0 },
            1 => (next.returns_from, next.detour, next.trespass) = (hosts, 0.3, 1.0),
            2 => next.evenness = -self.evenness,
            _ if hosts > 1 && !attempt.is_multiple_of(4) => reorder(&mut next.order, random),
            _ => match attempt / 4 % 5 {
                0 => next.detour = pick(&[0.0, 0.2, 0.5, 1.0, 2.0, 4.0]),
                1 => next.evenness = pick(&[-1.0, -0.2, 0.05, 0.2, 1.0]),
                2 => next.trespass = pick(&[0.0, 0.2, 0.5, 1.0, 2.0]),
                3 => next.patience = pick(&[0.01, 0.1, 0.2, 0.5, 10.0]),
                _ => next.returns_from = random.usize(..=hosts),
            },
        }
        next
    }
}

/// Gives one host of `order` another place, or exchanges two.
pub(crate) fn reorder(order: &mut Vec<usize>, random: &mut Rng) {
    let (from, to) = (random.usize(..order.len()), random.usize(..order.len()));
    if random.bool() {
        order.swap(from, to);
    } else {
        let host = order.remove(from);
        order.insert(to, host);
    }
}

/// Changes the order as little as it can, so that hosts which are out together do not overfill an uplink.
fn spread_over_racks(fleet: &Fleet, mut queue: VecDeque<usize>, max_out: usize) -> Vec<usize> {
    let mut left = fleet.uplinks.clone();
    let mut order = Vec::new();
    loop {
        let fits = |host: &usize| {
            let host = &fleet.hosts[*host];
            host.bytes_per_second.min(fleet.uplinks[host.rack]) <= left[host.rack]
        };
        let Some(next) = queue.remove(queue.iter().position(fits).unwrap_or(0)) else {
            return order;
        };
        left[fleet.hosts[next].rack] -= fleet.hosts[next].bytes_per_second;
        order.push(next);
        if let Some(back) = order
            .len()
            .checked_sub(max_out.max(1))
            .map(|it| &fleet.hosts[order[it]])
        {
            left[back.rack] += back.bytes_per_second;
        }
    }
}
