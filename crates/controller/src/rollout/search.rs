//! Has the scheduler's model look for a better strategy, on a thread of its own. That also gives the forecast.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use tidewater_cluster::fleet::Forecast;
use tidewater_ownership::HostName;
use tidewater_policy::schedule::Survey;
use tidewater_schedule::{self as pure, Fleet, Move, Search, Slot, Stage, Step, Strategy, Terms};
use tokio::task::{JoinHandle, spawn_blocking};

/// How long a search goes on. For 18 hosts that is about 2,000 sketches on each thread.
const SEARCH_TIME: Duration = Duration::from_millis(300);
/// A search has a thread for this many groups, up to [`THREADS_MAX`] and a quarter of the processors.
const GROUPS_PER_THREAD: usize = 20;
const THREADS_MAX: usize = 4;
/// A search leaves alone what the rollout will do in this time, which it has done when the search ends.
const FIXED_SECONDS: f64 = 0.6;
/// It goes on for up to this long while it has made fewer than [`TRIES_MIN`], or has found no way to the end.
const SEARCH_TIME_MAX: Duration = Duration::from_secs(2);
/// So it does for this share of the time that the rollout has left, if that waits for a plan.
const PLANNING_SHARE: f64 = 0.01;
/// The first tries change the settings that matter most.
const TRIES_MIN: usize = 4;
/// A few hosts have few strategies, so a search also ends after this many tries for each host that waits.
const TRIES_PER_HOST: usize = 20;
/// The next search begins after this many times as long as the last one took.
const REST_PER_WORK: f64 = 0.5;
/// It also waits for this share of the time that the rollout has left, up to [`REST_SECONDS_MAX`].
const REST_SHARE: f64 = 0.002;
const REST_SECONDS_MAX: f64 = 30.0;

/// What a search has found.
#[derive(Debug)]
pub(super) struct Found {
    survey: Arc<Survey>,
    strategy: Strategy,
    forecast: pure::Forecast,
    began: Instant,
    work: Duration,
}

/// Begins the rollout's search with this `number`. Unless the rollout `is_waiting`, it goes on meanwhile.
pub(super) fn begin(
    survey: Arc<Survey>,
    terms: Terms,
    strategy: Strategy,
    number: u64,
    is_waiting: bool,
) -> JoinHandle<Found> {
    let began = Instant::now();
    spawn_blocking(move || {
        let search = || Search::new(&survey.fleet, &*survey, &terms);
        let stages = survey.fleet.hosts.iter().map(|it| it.stage);
        let tries_max = TRIES_PER_HOST
            * stages
                .filter(|it| matches!(it, Stage::Waiting | Stage::Draining))
                .count();
        let improve = |thread: usize| {
            let (mut tries, seed) = (0, number << 8 | thread as u64);
            let fixed_seconds = if is_waiting { 0.0 } else { FIXED_SECONDS };
            let search = search();
            let share = PLANNING_SHARE * f64::from(is_waiting && search.may_plan());
            search.improve(strategy.clone(), fixed_seconds, seed, |best| {
                tries += 1;
                let time = Duration::try_from_secs_f64(share * best.seconds).unwrap_or_default();
                let time = time.clamp(SEARCH_TIME, SEARCH_TIME_MAX);
                match tries < TRIES_MIN || !best.blocked.is_empty() || best.compromises > 0 {
                    true => tries < 10 * tries_max && began.elapsed() < SEARCH_TIME_MAX,
                    false => tries < tries_max && began.elapsed() < time,
                }
            })
        };
        let (strategy, forecast) = thread::scope(|scope| {
            let threads = 1..if search().may_plan() {
                threads(&survey.fleet)
            } else {
                1
            };
            let others = Vec::from_iter(threads.map(|it| scope.spawn(move || improve(it).0)));
            let own = improve(0);
            match others.is_empty() {
                true => own,
                false => search().choose(
                    own.0,
                    others
                        .into_iter()
                        .map(|it| it.join().expect("a search does not panic")),
                ),
            }
        });
        let (steps, work) = (strategy.plan.len(), began.elapsed());
        tracing::debug!(
            forecast.seconds,
            forecast.bytes,
            forecast.compromises,
            steps,
            ?work,
            "searched"
        );
        Found {
            survey,
            strategy,
            forecast,
            began,
            work,
        }
    })
}

fn threads(fleet: &Fleet) -> usize {
    let processors = thread::available_parallelism().map_or(1, usize::from);
    (fleet.groups.len() / GROUPS_PER_THREAD)
        .min(THREADS_MAX)
        .min(processors / 4)
}

/// Translates `strategy` from the indices of one survey to those of another.
pub(super) fn carry_over(strategy: &Strategy, from: &Survey, to: &Survey) -> Strategy {
    let host = |host: usize| to.index(&from.hosts[host].name);
    let order = |it: Move| {
        let group = to.group_index(&from.groups[it.slot.group].key)?;
        to.fleet.groups[group].places.get(it.slot.place)?;
        Some(Move {
            slot: Slot { group, ..it.slot },
            to: host(it.to)?,
        })
    };
    let plan = strategy.plan.iter().filter_map(|step| match *step {
        Step::Out(it) => host(it).map(Step::Out),
        Step::Leave(it) => order(it).map(Step::Leave),
        Step::Shift(it) => order(it).map(Step::Shift),
    });
    Strategy {
        order: strategy.order.iter().filter_map(|it| host(*it)).collect(),
        plan: plan.collect(),
        habits: strategy.habits.clone(),
        ..*strategy
    }
}

impl Found {
    pub(super) fn strategy_for(&self, survey: &Survey) -> Strategy {
        carry_over(&self.strategy, &self.survey, survey)
    }

    pub(super) fn is_old(&self) -> bool {
        let rest = (REST_SHARE * self.forecast.seconds).min(REST_SECONDS_MAX);
        self.began.elapsed().as_secs_f64()
            >= rest.max((1.0 + REST_PER_WORK) * self.work.as_secs_f64())
    }

    /// The hosts at which the rollout will be stuck.
    pub(super) fn blocked(&self) -> BTreeMap<HostName, String> {
        self.survey.reasons(&self.forecast.blocked)
    }

    #[expect(
        clippy::cast_possible_truncation,
        clippy::cast_sign_loss,
        reason = "it is an estimate, and not negative"
    )]
    pub(super) fn forecast(&self) -> Option<Forecast> {
        let age = self.began.elapsed().as_secs_f64();
        let from_now = |seconds: f64| (seconds - age).max(0.0);
        let turns = self.forecast.turns.iter().map(|(host, turn)| {
            (
                self.survey.name(*host),
                from_now(turn.out_at),
                from_now(turn.down_at),
                from_now(turn.back_at),
            )
        });
        let hosts = &self.survey.fleet.hosts;
        let reboots = hosts.iter().map(|it| it.reboot_seconds);
        self.forecast.blocked.is_empty().then(|| Forecast {
            seconds: from_now(self.forecast.seconds),
            bytes: self.forecast.bytes as u64,
            reboot_seconds: reboots.sum::<f64>() / hosts.len().max(1) as f64,
            hosts: turns.collect(),
        })
    }
}
