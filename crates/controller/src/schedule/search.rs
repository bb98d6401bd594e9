//! Has the scheduler's model look for a better strategy, on a thread of its own. That also gives the forecast.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tidewater_ownership::HostName;
use tidewater_schedule::{self as pure, Fleet, Strategy, Terms};
use tokio::task::{JoinHandle, spawn_blocking};

use super::Forecast;
use super::survey::Survey;

/// How long a search goes on. For 18 hosts that is about a hundred tries, and ten times as many gain 3%.
const SEARCH_TIME: Duration = Duration::from_millis(250);
/// It goes on for up to this long while it has made fewer than [`TRIES_MIN`], or has found no way to the end.
const SEARCH_TIME_MAX: Duration = Duration::from_secs(2);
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

/// Begins a search from the state `fleet`, whose indices are those of `survey`.
pub(super) fn begin(
    survey: Arc<Survey>,
    fleet: Fleet,
    terms: Terms,
    mut strategy: Strategy,
    seed: u64,
) -> JoinHandle<Found> {
    let began = Instant::now();
    spawn_blocking(move || {
        let (mut tries, tries_max) = (0, TRIES_PER_HOST * strategy.order.len());
        let forecast = pure::improve(&fleet, &*survey, &terms, &mut strategy, seed, |best| {
            tries += 1;
            match tries < TRIES_MIN || !best.blocked.is_empty() {
                true => tries < 10 * tries_max && began.elapsed() < SEARCH_TIME_MAX,
                false => tries < tries_max && began.elapsed() < SEARCH_TIME,
            }
        });
        tracing::debug!(tries, forecast.seconds, forecast.bytes, work = ?began.elapsed(), ?strategy, "searched");
        Found {
            survey,
            strategy,
            forecast,
            began,
            work: began.elapsed(),
        }
    })
}

/// Translates `strategy` from the hosts' indices in one survey to those in another.
pub(super) fn carry_over(strategy: &Strategy, from: &Survey, to: &Survey) -> Strategy {
    let order = strategy
        .order
        .iter()
        .filter_map(|host| to.index(&from.hosts[*host].name));
    Strategy {
        order: order.collect(),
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
        self.forecast.blocked.is_empty().then(|| Forecast {
            seconds: from_now(self.forecast.seconds),
            bytes: self.forecast.bytes as u64,
            reboot_seconds: self
                .survey
                .fleet
                .hosts
                .first()
                .map_or(0.0, |it| it.reboot_seconds),
            hosts: turns.collect(),
        })
    }
}
