//! What the leader remembers of one rollout between rounds. A new leader starts without it, and loses only time.

use std::collections::BTreeMap;
use std::mem::{Discriminant, discriminant};
use std::sync::Arc;
use std::time::{Duration, Instant};

use tidewater_cluster::store::Group;
use tidewater_ownership::HostName;
use tidewater_policy::schedule::{Journey, Next, Role, Roll, Survey, Wish};
use tidewater_schedule::{self as pure, Fleet, Move, Search, Slot, Stage, Strategy, Terms};
use tokio::task::{JoinHandle, spawn_blocking};
use tokio::time::sleep;

use super::pace::Pace;
use super::search::{self, Found};
use super::speeds::Speeds;
use crate::controller::Controller;

/// A round waits until this many times as long has passed as the last one took.
const REST_PER_WORK: u32 = 2;
/// If the rollout has not changed, there is no new round until this many times as long has passed.
const REST_PER_WORK_UNCHANGED: u32 = 20;
/// For this long after a change, a rollout with a plan has a round as often as it can. Its next step often waits for room that only
/// the following reports show. `journal/rollout-times.md` has the small gain.
const HASTE: Duration = Duration::from_millis(500);
/// A move that is hindered for this long gets another destination. That outlasts the restart of an agent.
const PATIENCE_SECONDS_MIN: f64 = 5.0;
/// It is given as long as it has been copying, up to this.
const PATIENCE_SECONDS_MAX: f64 = 300.0;
/// A move that has sent nothing to a host with too little room loses nothing by going elsewhere. This outlasts a late report.
const NO_ROOM_PATIENCE_SECONDS: f64 = 0.5;
/// For how long its group then stays away from that host. It is a judgement.
const SHUNNING: Duration = Duration::from_secs(30);
/// For how long a host that has fallen silent is expected back. It is a judgement.
const SILENCE_MAX: Duration = Duration::from_secs(20);
/// A compromise is made only once it has seemed necessary for this long. By then the reports have shown the room that
/// the last moves have freed, and a search has looked for another way.
const STUCK_TIME_MIN: Duration = Duration::from_secs(4);

/// Decides for one rollout.
#[derive(Debug, Default)]
pub(crate) struct Scheduler {
    last: Option<Last>,
    found: Option<Found>,
    search: Option<JoinHandle<Found>>,
    searches: u64,
    /// Since when each group's move has been hindered.
    hindered: BTreeMap<Group, Instant>,
    /// When each group last gave a destination up.
    shunned: BTreeMap<(Group, HostName), Instant>,
    /// Since when each host that should be up has been silent.
    silent: BTreeMap<HostName, Instant>,
    /// Since when, and since which search, every round has wanted a compromise.
    stuck_since: Option<(Instant, u64)>,
    /// Since when some group has been pinned.
    pinned_since: Option<Instant>,
    /// When a host's stage or the list of moves last changed.
    changed_at: Option<Instant>,
    speeds: Speeds,
    pace: Pace,
}

/// The last round.
#[derive(Debug)]
struct Last {
    survey: Arc<Survey>,
    /// The fleet with the turns and the berths that the round gave out.
    fleet: Fleet,
    strategy: Strategy,
    outline: Outline,
    blocked: BTreeMap<HostName, String>,
    is_settled: bool,
    /// Whether it had nothing to order, or the rollout may not have been free to obey.
    was_quiet: bool,
    ended: Instant,
    work: Duration,
}

/// The part of a [`Roll`] whose change calls for a round.
type Outline = (bool, Vec<Discriminant<Stage>>, Vec<Journey>);

fn outline(roll: &Roll) -> Outline {
    let open = roll
        .journeys
        .values()
        .filter(|it| it.owner_to.is_some() || it.standby_to.is_some());
    (
        roll.may_start,
        roll.hosts.values().map(discriminant).collect(),
        open.cloned().collect(),
    )
}

/// Waits for work on another thread, which must not hold up the runtime's own.
async fn joined<T>(work: JoinHandle<T>) -> T {
    match work.await {
        Ok(result) => result,
        Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
        // The runtime is shutting down.
        Err(_) => std::future::pending().await,
    }
}

impl Scheduler {
    /// Says what the rollout should do now. Call it after each change, and at least once a second.
    pub(crate) async fn next(&mut self, controller: &Arc<Controller>, roll: &Arc<Roll>) -> Next {
        let outline = outline(roll);
        if let Some(last) = &self.last {
            if last.outline != outline {
                self.changed_at = Some(Instant::now());
            }
            let rested = last.ended.elapsed();
            if last.was_quiet
                && !self.is_in_haste()
                && last.outline == outline
                && rested < last.work * REST_PER_WORK_UNCHANGED
            {
                return self.standing(roll);
            }
            sleep((last.work * REST_PER_WORK).saturating_sub(rested)).await;
        } else {
            controller.await_hosts().await;
        }
        let began = Instant::now();
        let (shared, asked) = (Arc::clone(controller), Arc::clone(roll));
        let mut survey = joined(spawn_blocking(move || {
            shared.read(|cluster| Survey::take(cluster, &asked.hosts, &asked.journeys))
        }))
        .await;
        let given_up = self.give_up_hindered(&mut survey);
        self.recall(&mut survey);
        self.speeds.apply(&mut survey, roll);
        let terms = Terms {
            limits: roll.limits,
            waves: roll.waves.clone(),
            may_start: roll.may_start,
            may_compromise: self.may_compromise(&survey),
            may_plan: self.may_plan(&survey, roll),
            quorums: quorums(&survey, roll),
        };
        let (survey, work) = (Arc::new(survey), began.elapsed());

        let (known, new) = self.strategies(&survey, &terms).await;
        let began = Instant::now();
        let (rules, its_terms) = (Arc::clone(&survey), terms.clone());
        let (mut round, mut fleet, strategy) = joined(spawn_blocking(move || {
            decide(&rules, &its_terms, known, new)
        }))
        .await;
        let is_waiting = self.must_wait(&round);
        if is_waiting {
            fleet.clone_from(&survey.fleet);
            round = pure::Round {
                blocked: round.blocked,
                ..pure::Round::default()
            };
        }
        if self.search.is_none() && (is_waiting || self.found.as_ref().is_none_or(Found::is_old)) {
            self.searches += 1;
            let (survey, strategy) = (Arc::clone(&survey), strategy.clone());
            self.search = Some(search::begin(
                survey,
                terms,
                strategy,
                self.searches,
                is_waiting,
            ));
        }

        // A host that has failed to take a group is still better than none.
        for obstacle in round.blocked.values() {
            if let pure::Obstacle::NoPlace { slot, .. } | pure::Obstacle::NoReturn { slot, .. } =
                obstacle
            {
                self.shunned
                    .retain(|(group, _), _| *group != survey.groups[slot.group].key);
            }
        }
        // A move that only served the balance is called off, by an order to stay.
        let staying = given_up.iter().filter_map(|&slot| {
            let place = &fleet.groups[slot.group].places[slot.place];
            let must_go = fleet.hosts[place.host].stage.is_out() || roll.limits.go_home;
            (place.transfer.is_none() && !must_go).then_some(Move {
                slot,
                to: place.host,
            })
        });
        round.moves.extend(staying);
        let moves = wishes(&survey, &fleet, &round.moves);
        let drain = Vec::from_iter(round.drain.iter().map(|host| survey.name(*host)));
        let retreat = Vec::from_iter(round.retreat.iter().map(|host| survey.name(*host)));
        tracing::trace!(?drain, ?retreat, ?moves, ?round.blocked, ?fleet.hosts, "decided");
        self.last = Some(Last {
            blocked: survey.reasons(&round.blocked),
            is_settled: round.is_settled && outline.2.is_empty(),
            was_quiet: !roll.may_start
                || (moves.is_empty() && drain.is_empty() && retreat.is_empty()),
            ended: Instant::now(),
            work: work + began.elapsed(),
            survey,
            fleet,
            strategy,
            outline,
        });
        Next {
            retreat,
            drain,
            moves,
            ..self.standing(roll)
        }
    }

    /// Whether the next round should follow at once.
    pub(super) fn is_in_haste(&self) -> bool {
        self.changed_at.is_some_and(|it| it.elapsed() < HASTE)
            && (self.last.as_ref()).is_some_and(|it| !it.strategy.plan.is_empty())
    }

    /// What the last round and the last search have found, with nothing to order.
    fn standing(&mut self, roll: &Roll) -> Next {
        let mut forecast = self.found.as_ref().and_then(Found::forecast);
        match forecast.as_mut().filter(|_| roll.may_start) {
            Some(forecast) => {
                let is_back = |it: &&Stage| matches!(it, Stage::Done | Stage::Soaking { .. });
                let done = roll.hosts.values().filter(is_back).count();
                (self.pace).correct(forecast, Instant::now(), done, roll.limits.max_out);
            }
            None if roll.may_start => {}
            None => self.pace.forget(),
        }
        let mut blocked = self.found.as_ref().map(Found::blocked).unwrap_or_default();
        blocked.retain(|host, _| roll.hosts.get(host) == Some(&Stage::Waiting));
        blocked.extend(self.last.iter().flat_map(|last| last.blocked.clone()));
        Next {
            blocked,
            is_settled: self.last.as_ref().is_some_and(|last| last.is_settled),
            forecast,
            ..Next::default()
        }
    }

    /// The strategy of the last round, and any that a search has found since. Only the first round waits for one.
    async fn strategies(
        &mut self,
        survey: &Arc<Survey>,
        terms: &Terms,
    ) -> (Strategy, Option<Strategy>) {
        let Some(last) = &self.last else {
            let strategy = Strategy::new(&survey.fleet, terms.limits);
            let search = search::begin(Arc::clone(survey), terms.clone(), strategy, 0, true);
            return (
                self.found.insert(joined(search).await).strategy_for(survey),
                None,
            );
        };
        let known = search::carry_over(&last.strategy, &last.survey, survey);
        match self.search.take_if(|it| it.is_finished()) {
            Some(search) => (
                known,
                Some(self.found.insert(joined(search).await).strategy_for(survey)),
            ),
            None => (known, None),
        }
    }

    /// Whether `round` has a compromise for which it is too early.
    fn must_wait(&mut self, round: &pure::Round) -> bool {
        let (since, searches) = self.stuck_since.unwrap_or((Instant::now(), self.searches));
        self.stuck_since = (round.compromises > 0).then_some((since, searches));
        // The second search begins when the first has been heeded.
        round.compromises > 0 && (since.elapsed() < STUCK_TIME_MIN || self.searches < searches + 2)
    }

    /// Whether the model can be trusted that every move will end and every host will be back, as a plan needs.
    fn may_plan(&mut self, survey: &Survey, roll: &Roll) -> bool {
        let is_pinned = survey.fleet.groups.iter().any(|it| it.is_pinned);
        self.pinned_since = is_pinned.then(|| self.pinned_since.unwrap_or_else(Instant::now));
        let is_overdue = |host: &pure::Host| {
            let seconds_max = 2.0 * host.reboot_seconds + SILENCE_MAX.as_secs_f64();
            matches!(host.stage, Stage::Down { seconds } if seconds > seconds_max)
        };
        self.pinned_since
            .is_none_or(|since| since.elapsed() < STUCK_TIME_MIN)
            && roll.seconds_held_up.is_empty()
            && !survey.fleet.hosts.iter().any(is_overdue)
    }

    /// Whether no host has only just failed. The rollout would rather wait a little for such a host than do
    /// what cannot be undone.
    fn may_compromise(&mut self, survey: &Survey) -> bool {
        let hosts = survey.fleet.hosts.iter().zip(&survey.hosts);
        let silent = hosts
            .filter(|(host, _)| !host.is_up && !host.stage.is_out())
            .map(|(_, it)| {
                (
                    it.name.clone(),
                    self.silent
                        .get(&it.name)
                        .copied()
                        .unwrap_or_else(Instant::now),
                )
            });
        self.silent = silent.collect();
        self.silent
            .values()
            .chain(self.hindered.values())
            .all(|since| since.elapsed() >= SILENCE_MAX)
    }

    /// Gives the turns and the berths of the last round back.
    fn recall(&self, survey: &mut Survey) {
        let Some(last) = &self.last else { return };
        let indices = Vec::from_iter(last.survey.hosts.iter().map(|it| survey.index(&it.name)));
        for (host, index) in last.fleet.hosts.iter().zip(&indices) {
            if let Some(index) = index.filter(|_| host.stage.is_out()) {
                survey.fleet.hosts[index].turn = host.turn;
            }
        }
        let groups = last.fleet.groups.iter().zip(&last.survey.groups);
        for (group, facts) in
            groups.filter(|(it, _)| it.places.iter().any(|place| place.berth.is_some()))
        {
            if let Some(index) = survey.group_index(&facts.key) {
                for (now, then) in survey.fleet.groups[index]
                    .places
                    .iter_mut()
                    .zip(&group.places)
                {
                    now.berth = then.berth.and_then(|berth| indices[berth]);
                }
            }
        }
    }

    /// Takes the moves that have long been hindered out of `survey`, so that they are decided again.
    fn give_up_hindered(&mut self, survey: &mut Survey) -> Vec<Slot> {
        let (former, mut given_up) = (std::mem::take(&mut self.hindered), Vec::new());
        let groups = survey
            .fleet
            .groups
            .iter_mut()
            .zip(&survey.groups)
            .enumerate();
        for (index, (group, facts)) in groups.filter(|(_, (it, facts))| {
            (facts.is_hindered.contains(&true) || facts.has_failed) && !it.is_pinned
        }) {
            let since = former.get(&facts.key).copied().unwrap_or_else(Instant::now);
            self.hindered.insert(facts.key.clone(), since);
            let link = survey.fleet.hosts[group.places[0].host].bytes_per_second;
            for (place, copies) in group.places.iter_mut().enumerate() {
                let is_overdue = |it: &mut pure::Transfer| {
                    let (to, spent) = (
                        &survey.fleet.hosts[it.to],
                        copies.data_bytes * (1.0 - it.share_left) / link,
                    );
                    let patience = patience_seconds(spent, to.room_bytes + to.freeing_bytes);
                    let is_stuck =
                        facts.is_hindered[place] && since.elapsed().as_secs_f64() >= patience;
                    it.to != copies.host && (facts.has_failed || is_stuck)
                };
                if let Some(transfer) = copies.transfer.take_if(is_overdue) {
                    let slot = Slot {
                        group: index,
                        place,
                    };
                    group.handoffs = group.handoffs.saturating_sub(slot.is_owner().into());
                    self.shunned.insert(
                        (facts.key.clone(), survey.hosts[transfer.to].name.clone()),
                        Instant::now(),
                    );
                    given_up.push(slot);
                }
            }
        }
        self.shunned.retain(|_, since| since.elapsed() < SHUNNING);
        for (key, host) in self.shunned.keys() {
            if let (Some(group), Some(host)) = (survey.group_index(key), survey.index(host)) {
                survey.groups[group]
                    .shunned
                    .push((host, "has just failed to take it"));
            }
        }
        given_up
    }
}

/// For how long a move may be hindered, if it has copied for `seconds_spent` and its destination will have `room_bytes` beside it.
fn patience_seconds(seconds_spent: f64, room_bytes: i64) -> f64 {
    match seconds_spent == 0.0 && room_bytes < 0 {
        true => NO_ROOM_PATIENCE_SECONDS,
        false => seconds_spent.clamp(PATIENCE_SECONDS_MIN, PATIENCE_SECONDS_MAX),
    }
}

/// Runs one round, with the `new` strategy if there is one. A plan may have been overtaken while it was sought, so it
/// must first beat the `known` strategy from the present state.
fn decide(
    survey: &Survey,
    terms: &Terms,
    known: Strategy,
    new: Option<Strategy>,
) -> (pure::Round, Fleet, Strategy) {
    let mut strategy = match new {
        Some(new) if new.plan.is_empty() && known.plan.is_empty() => new,
        Some(new) => {
            Search::new(&survey.fleet, survey, terms)
                .choose(known, [new])
                .0
        }
        None => known,
    };
    let mut fleet = survey.fleet.clone();
    let round = pure::next(&mut fleet, survey, terms, &mut strategy);
    (round, fleet, strategy)
}

fn quorums(survey: &Survey, roll: &Roll) -> Vec<(Vec<usize>, usize)> {
    let indices = |hosts: &[HostName]| hosts.iter().filter_map(|host| survey.index(host)).collect();
    roll.quorums
        .iter()
        .map(|(hosts, most)| (indices(hosts), *most))
        .collect()
}

/// Names `moves`, which `fleet` already has.
fn wishes(survey: &Survey, fleet: &Fleet, moves: &[Move]) -> Vec<Wish> {
    let wishes = moves.iter().map(|&Move { slot, to }| {
        let (group, to) = (&fleet.groups[slot.group], survey.name(to));
        Wish {
            group: survey.groups[slot.group].key.clone(),
            role: if slot.is_owner() {
                Role::Owner
            } else {
                Role::Standby
            },
            journey: Journey {
                home: survey.name(group.places[0].home),
                standby_home: group.places.get(1).map(|it| survey.name(it.home)),
                handoffs: group.handoffs,
                owner_to: slot.is_owner().then(|| to.clone()),
                standby_to: (!slot.is_owner()).then(|| to.clone()),
            },
            to,
        }
    });
    wishes.collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_move_that_has_neither_begun_nor_room_is_given_up_at_once() {
        assert_eq!(patience_seconds(0.0, -1), NO_ROOM_PATIENCE_SECONDS);
        assert_eq!(patience_seconds(0.0, 0), PATIENCE_SECONDS_MIN);
        assert_eq!(patience_seconds(60.0, -1), 60.0);
    }
}
