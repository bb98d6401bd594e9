//! Looks for a better strategy, and for a plan.
//!
//! No one setting suits every fleet. A roomy one should spread its disks and take them back, and a full
//! one must pack them tightly to keep room for its largest. So the settings are tried in the model. In a small
//! fleet each single choice matters too, so most of the search goes into sketches, which it anneals.

use fastrand::Rng;

use crate::fleet::{Fleet, Terms};
use crate::layout::Rules;
use crate::model::{Forecast, forecast, play_for};
use crate::plan::Step;
use crate::round::Planner;
use crate::sketch::{Habit, sketch};
use crate::strategy::{Strategy, reorder, turn_seconds};

/// To send a hundredth more costs as much as to take this many hundredths longer.
const BYTES_WEIGHT: f64 = 0.5;
/// That holds unless the links are busy for less than this share of the hosts' turns.
const BUSY_SHARE_MIN: f64 = 0.1;
/// A handoff costs as much as sending this share of an average group.
const HANDOFF_SHARE: f64 = 0.05;
/// A compromise costs as much as sending this many average groups.
const BREACH_GROUPS: f64 = 50.0;
/// A fleet with more groups than this gets no plan. Its model is not exact, and its hosts have many choices.
const PLANNED_GROUPS_MAX: usize = crate::model::EXACT_GROUPS_MAX;
/// How many sketches go with each try of other settings, unless there are fewer groups.
const SKETCHES_PER_TRY: usize = 100;
/// A sketch that is worse by this share is accepted one time in e.
const TEMPERATURE: f64 = 0.003;

/// A rollout as it now is, for which strategies are compared.
#[derive(Clone, Copy)]
pub struct Search<'a> {
    fleet: &'a Fleet,
    rules: &'a dyn Rules,
    terms: &'a Terms,
    /// The price of a byte, in seconds.
    byte_seconds: f64,
    /// The time to send an average group.
    group_seconds: f64,
}

impl std::fmt::Debug for Search<'_> {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.debug_struct("Search").finish_non_exhaustive()
    }
}

impl<'a> Search<'a> {
    /// Prepares a search from the state `fleet`.
    pub fn new(fleet: &'a Fleet, rules: &'a dyn Rules, terms: &'a Terms) -> Self {
        let hosts = fleet.hosts.len().max(1);
        let all_links: f64 = fleet.hosts.iter().map(|host| host.bytes_per_second).sum();
        let bytes_per_second =
            all_links / hosts as f64 * terms.limits.max_out.clamp(1, hosts) as f64;
        let all_data: f64 = fleet.groups.iter().map(|it| it.places[0].data_bytes).sum();
        let reboots: f64 = fleet.hosts.iter().map(|host| host.reboot_seconds).sum();
        let busy_share = 1.0 - reboots / turn_seconds(fleet, terms.limits).iter().sum::<f64>();
        Self {
            fleet,
            rules,
            terms,
            byte_seconds: BYTES_WEIGHT / busy_share.max(BUSY_SHARE_MIN) / bytes_per_second,
            group_seconds: all_data / fleet.groups.len().max(1) as f64 / bytes_per_second,
        }
    }

    /// Whether the search looks for a plan, and not only for settings.
    pub fn may_plan(&self) -> bool {
        self.terms.may_plan && self.fleet.groups.len() <= PLANNED_GROUPS_MAX
    }

    /// All that `outcome` costs, in seconds.
    fn seconds(&self, outcome: &Forecast) -> f64 {
        let breaches = outcome.compromises + 4 * outcome.excess_handoffs + outcome.shared_racks;
        let groups = HANDOFF_SHARE * outcome.handoffs as f64 + BREACH_GROUPS * breaches as f64;
        let bytes = outcome.bytes + 3.0 * outcome.uneven_bytes;
        outcome.seconds + bytes * self.byte_seconds + groups * self.group_seconds
    }

    fn is_no_worse(&self, one: &Forecast, other: &Forecast) -> bool {
        (one.blocked.len(), self.seconds(one)) <= (other.blocked.len(), self.seconds(other))
    }

    /// Replaces `best` with `other`, if the model finds that no worse.
    fn try_out(&self, other: Strategy, best: &mut (Strategy, Forecast)) {
        let outcome = forecast(self.fleet, self.rules, self.terms, &other);
        if self.is_no_worse(&outcome, &best.1) {
            *best = (other, outcome);
        }
    }

    fn with_forecast(&self, strategy: Strategy) -> (Strategy, Forecast) {
        let outcome = forecast(self.fleet, self.rules, self.terms, &strategy);
        (strategy, outcome)
    }

    /// The best of `strategy` and `others`, and its forecast.
    pub fn choose(
        &self,
        strategy: Strategy,
        others: impl IntoIterator<Item = Strategy>,
    ) -> (Strategy, Forecast) {
        let mut best = self.with_forecast(strategy);
        others
            .into_iter()
            .for_each(|it| self.try_out(it, &mut best));
        self.with_plan(best)
    }

    /// Tries changes to `strategy` for as long as `may_go_on` says so, which is given the best forecast so far.
    /// Returns the best strategy, and its forecast.
    ///
    /// The rollout goes on meanwhile. So sketches leave alone what `strategy` does in the next `fixed_seconds`.
    pub fn improve(
        &self,
        mut strategy: Strategy,
        fixed_seconds: f64,
        seed: u64,
        mut may_go_on: impl FnMut(&Forecast) -> bool,
    ) -> (Strategy, Forecast) {
        strategy.fit_to(self.fleet);
        let (mut random, terms) = (Rng::with_seed(seed), self.terms.unhindered());
        let mut annealing = (self.may_plan() && !terms.limits.go_home).then(|| {
            Annealing::new(
                self,
                play_for(self.fleet, self.rules, &terms, &strategy, fixed_seconds),
            )
        });
        let plan = std::mem::take(&mut strategy.plan);
        let (mut best, mut attempt) = (self.with_forecast(strategy), 0);
        while may_go_on(&best.1) {
            self.try_out(best.0.varied(attempt, &mut random), &mut best);
            if let Some(annealing) = &mut annealing {
                (0..SKETCHES_PER_TRY.min(self.fleet.groups.len()))
                    .for_each(|_| annealing.step(self, &mut random));
            }
            attempt += 1;
        }
        let settings = best.0.clone();
        if !plan.is_empty() {
            self.try_out(
                Strategy {
                    plan,
                    ..settings.clone()
                },
                &mut best,
            );
        }
        if let Some(sketched) = annealing.and_then(|it| it.into_strategy(settings)) {
            self.try_out(sketched, &mut best);
        }
        self.with_plan(best)
    }

    /// Gives `strategy` the steps that the model has taken with it, if those are fit to be followed.
    fn with_plan(&self, (mut strategy, outcome): (Strategy, Forecast)) -> (Strategy, Forecast) {
        let is_fit = self.may_plan() && outcome.blocked.is_empty() && outcome.compromises == 0;
        strategy.plan = plan_of(if is_fit { &outcome.steps } else { &[] });
        (strategy, outcome)
    }
}

/// `steps` without the last returns, which can spoil nothing, and are better chosen when they are due.
fn plan_of(steps: &[Step]) -> Vec<Step> {
    let last = steps.iter().rposition(|it| !matches!(it, Step::Shift(_)));
    steps[..last.map_or(0, |index| index + 1)].to_vec()
}

/// A walk through the orders and the habits of the hosts.
struct Annealing<'a> {
    start: Planner<'a>,
    /// The steps that lead to `start`.
    fixed: Vec<Step>,
    /// The least that each host's turn adds to the price.
    least_seconds: Vec<f64>,
    current: Candidate,
    best: Option<(Candidate, Vec<Step>)>,
}

#[derive(Clone)]
struct Candidate {
    order: Vec<usize>,
    habits: Vec<Habit>,
    /// How many hosts its sketch leaves unpatched, and then what that costs.
    price: (usize, f64),
}

impl<'a> Annealing<'a> {
    fn new(search: &Search, (mut start, fixed): (Planner<'a>, Vec<Step>)) -> Self {
        start.strategy.plan = Vec::new();
        start.strategy.fit_to(&start.layout.fleet);
        (0..start.layout.books.len()).for_each(|host| start.drop_berths_on(host));
        start.layout.settle();
        let (fleet, limits) = (&start.layout.fleet, search.terms.limits);
        let turns = turn_seconds(fleet, limits).into_iter().zip(&fleet.hosts);
        let least_seconds = turns.map(|(seconds, host)| {
            let bytes = (seconds - host.reboot_seconds) * host.bytes_per_second;
            seconds / limits.max_out as f64 + bytes * search.byte_seconds
        });
        Self {
            least_seconds: least_seconds.collect(),
            current: Candidate {
                order: std::mem::take(&mut start.strategy.order),
                habits: std::mem::take(&mut start.strategy.habits),
                price: (usize::MAX, 0.0),
            },
            start,
            fixed,
            best: None,
        }
    }

    fn step(&mut self, search: &Search, random: &mut Rng) {
        let mut next = self.current.clone();
        let hosts = &self.start.layout.fleet.hosts;
        if next.order.len() > 1 && random.u8(..5) < 3 {
            reorder(&mut next.order, random);
        } else if let Some(host) = random.choice(Vec::from_iter(
            (0..hosts.len()).filter(|it| !hosts[*it].stage.is_lasting()),
        )) {
            next.habits[host].vary(random);
        }
        let allowance = -TEMPERATURE * self.current.price.1 * random.f64().ln();
        let is_hopeless = |so_far: &Forecast, waiting: &[usize]| {
            let least_seconds: f64 = waiting.iter().map(|it| self.least_seconds[*it]).sum();
            (0, search.seconds(so_far) + least_seconds - allowance) > self.current.price
        };
        let Some(sketched) = sketch(&self.start, &next.order, &next.habits, is_hopeless) else {
            return;
        };
        let is_whole = sketched.hosts_left == 0;
        next.price = (
            sketched.hosts_left,
            search.seconds(&sketched.forecast) * f64::from(is_whole),
        );
        if is_whole && (self.best.as_ref()).is_none_or(|(best, _)| next.price < best.price) {
            self.best = Some((next.clone(), sketched.forecast.steps));
        }
        if (next.price.0, next.price.1 - allowance) <= self.current.price {
            self.current = next;
        }
    }

    /// `settings` with the best sketch, if any has completed the rollout.
    fn into_strategy(self, settings: Strategy) -> Option<Strategy> {
        let (Candidate { order, habits, .. }, steps) = self.best?;
        Some(Strategy {
            order,
            habits,
            plan: plan_of(&[self.fixed, steps].concat()),
            ..settings
        })
    }
}
