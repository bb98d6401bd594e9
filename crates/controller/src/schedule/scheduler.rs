//! What the leader remembers of one rollout between rounds. A new leader starts without it, and loses only time.

use std::collections::BTreeMap;
use std::mem::{Discriminant, discriminant};
use std::sync::Arc;
use std::time::{Duration, Instant};

use tidewater_ownership::HostName;
use tidewater_schedule::{self as pure, Fleet, Move, Slot, Stage, Strategy, Terms};
use tokio::task::{JoinHandle, spawn_blocking};
use tokio::time::sleep;

use super::search::{self, Found};
use super::survey::Survey;
use super::{Journey, Next, Role, Roll, Wish};
use crate::controller::Controller;
use crate::store::Group;

/// A round waits until this many times as long has passed as the last one took.
const REST_PER_WORK: u32 = 2;
/// If the rollout has not changed, there is no new round until this many times as long has passed.
const REST_PER_WORK_UNCHANGED: u32 = 20;
/// A move that is hindered for this long gets another destination. That outlasts the restart of an agent.
const PATIENCE_SECONDS_MIN: f64 = 5.0;
/// It is given as long as it has been copying, up to this.
const PATIENCE_SECONDS_MAX: f64 = 300.0;
/// For how long its group then stays away from that host. It is a judgement.
const SHUNNING: Duration = Duration::from_secs(30);
/// For how long a host that has fallen silent is expected back. It is a judgement.
const SILENCE_MAX: Duration = Duration::from_secs(20);
/// With nothing to go by, a host is taken to be down for this share of the time that it takes to empty one. A fixed
/// guess would dwarf the moves of a small fleet, and the first hosts would be chosen as if those were free.
const REBOOT_SHARE: f64 = 0.5;
/// The guess lies between the restart of an agent, and a server's usual patch and reboot.
const REBOOT_SECONDS_MIN: f64 = 2.0;
const REBOOT_SECONDS_MAX: f64 = 900.0;
/// Once moves have been watched for this long, no link is counted on for much more than the best that was seen.
const WATCHING: Duration = Duration::from_secs(10);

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
    /// The most that any host has been seen to send, and when one was first seen to.
    fastest: Option<(f64, Instant)>,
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
            let rested = last.ended.elapsed();
            if last.was_quiet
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
            Survey::take(&shared, &asked.hosts, &asked.journeys)
        }))
        .await;
        let given_up = self.give_up_hindered(&mut survey);
        self.recall(&mut survey);
        self.set_speeds(&mut survey, roll);
        let may_compromise = self.may_compromise(&survey);
        let (terms, survey, work) = (
            terms(&survey, roll, may_compromise),
            Arc::new(survey),
            began.elapsed(),
        );

        let mut strategy = self.strategy(&survey, &terms).await;
        let began = Instant::now();
        let (rules, its_terms) = (Arc::clone(&survey), terms.clone());
        let (mut round, fleet, strategy) = joined(spawn_blocking(move || {
            let mut fleet = rules.fleet.clone();
            (
                pure::next(&mut fleet, &*rules, &its_terms, &mut strategy),
                fleet,
                strategy,
            )
        }))
        .await;
        if self.search.is_none() && self.found.as_ref().is_none_or(Found::is_old) {
            self.searches += 1;
            self.search = Some(search::begin(
                Arc::clone(&survey),
                fleet.clone(),
                terms,
                strategy.clone(),
                self.searches,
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
        tracing::trace!(?drain, ?moves, ?round.blocked, ?fleet.hosts, "decided");
        self.last = Some(Last {
            blocked: survey.reasons(&round.blocked),
            is_settled: round.is_settled && outline.2.is_empty(),
            was_quiet: !roll.may_start || (moves.is_empty() && drain.is_empty()),
            ended: Instant::now(),
            work: work + began.elapsed(),
            survey,
            fleet,
            strategy,
            outline,
        });
        Next {
            drain,
            moves,
            ..self.standing(roll)
        }
    }

    /// What the last round and the last search have found, with nothing to order.
    fn standing(&self, roll: &Roll) -> Next {
        let mut blocked = self.found.as_ref().map(Found::blocked).unwrap_or_default();
        blocked.retain(|host, _| roll.hosts.get(host) == Some(&Stage::Waiting));
        blocked.extend(self.last.iter().flat_map(|last| last.blocked.clone()));
        Next {
            blocked,
            is_settled: self.last.as_ref().is_some_and(|last| last.is_settled),
            forecast: self.found.as_ref().and_then(Found::forecast),
            ..Next::default()
        }
    }

    /// The best strategy that is known. Only the first round waits for a search.
    async fn strategy(&mut self, survey: &Arc<Survey>, terms: &Terms) -> Strategy {
        let search = match (self.search.take_if(|it| it.is_finished()), &self.last) {
            (Some(search), _) => search,
            (None, Some(last)) => return search::carry_over(&last.strategy, &last.survey, survey),
            (None, None) => {
                let strategy = Strategy::new(&survey.fleet, terms.limits);
                search::begin(
                    Arc::clone(survey),
                    survey.fleet.clone(),
                    terms.clone(),
                    strategy,
                    0,
                )
            }
        };
        self.found.insert(joined(search).await).strategy_for(survey)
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
            if let Ok(index) = survey.groups.binary_search_by(|it| it.key.cmp(&facts.key)) {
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
        for (index, (group, facts)) in groups
            .filter(|(_, (it, facts))| (facts.is_hindered || facts.has_failed) && !it.is_pinned)
        {
            let since = former.get(&facts.key).copied().unwrap_or_else(Instant::now);
            self.hindered.insert(facts.key.clone(), since);
            let link = survey.fleet.hosts[group.places[0].host].bytes_per_second;
            for (place, copies) in group.places.iter_mut().enumerate() {
                let is_overdue = |it: &mut pure::Transfer| {
                    let spent = copies.data_bytes * (1.0 - it.share_left) / link;
                    let patience = spent.clamp(PATIENCE_SECONDS_MIN, PATIENCE_SECONDS_MAX);
                    it.to != copies.host
                        && (facts.has_failed || since.elapsed().as_secs_f64() >= patience)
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
            if let (Ok(group), Some(host)) = (
                survey.groups.binary_search_by(|it| it.key.cmp(key)),
                survey.index(host),
            ) {
                survey.groups[group]
                    .shunned
                    .push((host, "has just failed to take it"));
            }
        }
        given_up
    }

    /// Says how long reboots take, and slows the links to what moves are seen to reach, as when drives hold them back.
    fn set_speeds(&mut self, survey: &mut Survey, roll: &Roll) {
        let Fleet { hosts, groups, .. } = &mut survey.fleet;
        let (mut rates, mut seconds) = (vec![0.0; hosts.len()], 0.0);
        for (owner, facts) in groups.iter().map(|it| &it.places[0]).zip(&survey.groups) {
            rates[owner.host] += facts.measured_bytes_per_second;
            seconds += owner.data_bytes / hosts[owner.host].bytes_per_second;
        }
        if let Some(rate) = rates
            .into_iter()
            .reduce(f64::max)
            .filter(|rate| *rate > 0.0)
        {
            let (fastest, _) = self.fastest.get_or_insert_with(|| (rate, Instant::now()));
            *fastest = fastest.max(rate);
        }
        let fastest = self
            .fastest
            .filter(|(_, since)| since.elapsed() >= WATCHING);
        let guess = (REBOOT_SHARE * seconds / hosts.len() as f64)
            .clamp(REBOOT_SECONDS_MIN, REBOOT_SECONDS_MAX);
        for (host, facts) in hosts.iter_mut().zip(&survey.hosts) {
            host.reboot_seconds = roll.reboot_seconds.unwrap_or(guess);
            let seen = fastest
                .map(|(rate, _)| 1.1 * rate)
                .filter(|it| *it < host.bytes_per_second || !facts.has_uplink);
            host.bytes_per_second = seen.unwrap_or(host.bytes_per_second);
        }
    }
}

fn terms(survey: &Survey, roll: &Roll, may_compromise: bool) -> Terms {
    let indices = |hosts: &[HostName]| hosts.iter().filter_map(|host| survey.index(host)).collect();
    Terms {
        limits: roll.limits,
        may_start: roll.may_start,
        may_compromise,
        quorums: roll
            .quorums
            .iter()
            .map(|(hosts, most)| (indices(hosts), *most))
            .collect(),
    }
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
