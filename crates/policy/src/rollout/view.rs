//! Rollouts as operators see them.

use std::collections::{BTreeMap, BTreeSet};

use jiff::{SignedDuration, Timestamp};
use tidewater_api::window::after_open_for;
use tidewater_api::{Rollout, RolloutHost, RolloutHostState, RolloutState, Safeguards, TurnTimes};
use tidewater_cluster::fleet::{Hindrance, Outlook};
use tidewater_cluster::store::rollouts::{Stage, Stored};
use tidewater_cluster::{ApiResult, Cluster};
use tidewater_ownership::HostName;

use super::facts::facts;
use super::machine::Draft;
use super::puts;
use crate::facts::bottleneck;

/// A stored rollout. The `brief` form has only the hosts that are out, soak, have failed or are blocked.
pub fn show(cluster: &Cluster, id: &str, brief: bool) -> ApiResult<Rollout> {
    let rollout = cluster.catalog.rollouts.get(id)?;
    Ok(match brief {
        true => summary(cluster, rollout),
        false => whole(
            cluster,
            rollout,
            cluster.fleet.rollouts.get(id).map(|it| &**it),
        ),
    })
}

/// The brief form of a stored rollout.
pub fn summary(cluster: &Cluster, rollout: Stored) -> Rollout {
    brief(
        cluster,
        rollout,
        cluster.fleet.rollouts.get(rollout.id()).map(|it| &**it),
    )
}

/// A rollout with all its hosts.
pub fn whole(cluster: &Cluster, rollout: Stored, outlook: Option<&Outlook>) -> Rollout {
    let mut shown = brief(cluster, rollout, outlook);
    let (windows, now) = (rollout.windows(), Timestamp::now());
    let mut notable = BTreeMap::from_iter(
        shown
            .hosts
            .into_iter()
            .map(|host| (host.name.clone(), host)),
    );
    let forecast = outlook
        .and_then(|it| it.forecast.as_ref())
        .filter(|_| shown.seconds_left.is_some());
    let expected = forecast.iter().flat_map(|it| &it.hosts);
    let expected =
        BTreeMap::from_iter(expected.map(|(host, out, down, back)| (host, [*out, *down, *back])));
    let host = |name: &HostName| {
        let (stage, times) = (rollout.turn(name).stage, rollout.turn(name).times);
        let due = |past: Option<Timestamp>, index: usize| {
            let seconds = expected
                .get(name)
                .filter(|_| past.or(times.ended_at).is_none())?[index];
            Some(after_open_for(windows.as_ref().ok()?, outlook?.at, duration(seconds)?)?.max(now))
        };
        RolloutHost {
            expected: TurnTimes {
                out_at: due(times.out_at, 0),
                down_at: due(times.down_at, 1),
                ended_at: due(times.ended_at, 2),
            },
            ..notable
                .remove(name)
                .unwrap_or_else(|| plain_host(name, stage, times))
        }
    };
    shown.hosts = rollout.parts.roster.iter().map(host).collect();
    shown
}

fn duration(seconds: f64) -> Option<SignedDuration> {
    SignedDuration::try_from_secs_f64(seconds.max(0.0)).ok()
}

fn brief(cluster: &Cluster, rollout: Stored, outlook: Option<&Outlook>) -> Rollout {
    let (entry, now) = (rollout.entry, Timestamp::now());
    let (draft, outlook) = (
        super::facts::draft(cluster, rollout),
        outlook.filter(|_| !entry.state.is_final()),
    );
    let hindered = BTreeMap::from_iter(
        outlook
            .into_iter()
            .flat_map(|it| it.hindered(cluster, rollout)),
    );
    let busy = rollout
        .hosts_in(Stage::OUT)
        .chain(rollout.hosts_in(&[Stage::Failed]))
        .chain(draft.waves().soaking.keys());
    let host = |name: &HostName| {
        let turn = rollout.turn(name);
        RolloutHost {
            blocked_by: hindered
                .get(name)
                .map(|it| it.why.clone())
                .or_else(|| usual_wait(cluster, &draft, name)),
            limited_by: match turn.stage {
                Stage::Draining => bottleneck::of_host(cluster, name),
                _ => Vec::new(),
            },
            error: turn.error.clone(),
            worker: turn.worker.clone(),
            soaks_until: draft.waves().soaking.get(name).map(|it| it.until),
            check_due: draft.check_due(name, || facts(cluster, rollout, name)),
            ..plain_host(name, turn.stage, turn.times)
        }
    };
    let forecast = outlook.and_then(|it| it.forecast.as_ref());
    let end = || {
        rollout
            .after_open_for(outlook?.at, duration(forecast?.seconds)?)
            .ok()?
    };
    let is_running = entry.state == RolloutState::Running;
    let is_midway = !rollout.parts.turns.is_empty() && rollout.hosts_left() > 0;
    Rollout {
        id: entry.id.clone(),
        state: entry.state,
        dry_run: false,
        reason: entry
            .reason
            .clone()
            .or_else(|| is_running.then(|| draft.closure().or_else(|| draft.wait_for_soak()))?),
        hosts: BTreeSet::from_iter(busy.chain(hindered.keys().copied()))
            .into_iter()
            .map(host)
            .collect(),
        counts: counts(rollout),
        bytes_sent: puts::bytes_sent(cluster, rollout),
        bytes_left: forecast.map(|it| it.bytes),
        seconds_left: match entry.state {
            RolloutState::Completed => Some(0.0),
            _ if !is_running
                || hindered
                    .values()
                    .any(|it| spoils_estimate(cluster, rollout, it)) =>
            {
                None
            }
            _ => end().and_then(|end| seconds_left(end.duration_since(now), is_midway)),
        },
        patch_seconds: forecast.map(|it| it.reboot_seconds),
        options: entry.options.clone(),
        safeguards: Safeguards {
            soak_seconds: Some(draft.soak().as_secs_f64()),
            ..entry.safeguards.clone()
        },
        waves: draft.waves().shown(),
        started_by: entry.started_by.clone(),
        started_at: entry.started_at,
        ended_at: entry.ended_at,
        revision: entry.version.0,
    }
}

/// Whether nobody can say when the rollout will end. Among hundreds of hosts, one is always held up for a moment.
fn spoils_estimate(cluster: &Cluster, rollout: Stored, hindrance: &Hindrance) -> bool {
    const MANY_HOSTS: usize = 32;
    const MOMENT_SECONDS: f64 = 30.0;
    hindrance.is_unforeseen
        && (rollout.count(Stage::OUT) < MANY_HOSTS
            || cluster.now - hindrance.since >= MOMENT_SECONDS)
}

/// A forecast that has run out while the rollout `is_midway` says nothing of the hosts that are left.
fn seconds_left(until_end: SignedDuration, is_midway: bool) -> Option<f64> {
    (until_end.is_positive() || !is_midway).then(|| until_end.as_secs_f64().max(0.0))
}

fn plain_host(name: &HostName, stage: Stage, times: TurnTimes) -> RolloutHost {
    RolloutHost {
        name: name.clone(),
        state: stage.shown(),
        blocked_by: None,
        limited_by: Vec::new(),
        error: None,
        worker: None,
        soaks_until: None,
        check_due: None,
        patched: stage == Stage::Patched,
        times,
        expected: TurnTimes::default(),
    }
}

/// What `host` waits for that is no cause for concern.
fn usual_wait(cluster: &Cluster, draft: &Draft, host: &HostName) -> Option<String> {
    let facts = || facts(cluster, draft.stored, host);
    let wait = match draft.turn(host).stage {
        _ if draft.check_due(host, facts).is_some() => {
            let id = draft.stored.id();
            return Some(format!(
                "it waits for its check. If none runs, run `tidewater rollout work {id} --check CMD`"
            ));
        }
        Stage::Draining if facts().is_empty => draft.closure().or_else(|| draft.lack_of_place()),
        Stage::Clearing if draft.turn(host).worker.is_some() => {
            let id = draft.stored.id();
            return Some(format!(
                "the registry has gone back to when it was being patched. If that is over, run \
                 `tidewater rollout done {id} --host {host}`"
            ));
        }
        Stage::Clearing if draft.awaits_report(draft.turn(host)) => {
            let id = draft.stored.id();
            return Some(format!(
                "it was ready, so its patch may have begun. If it has not, run `tidewater rollout skip {id} --host {host}`"
            ));
        }
        Stage::Clearing => {
            (draft.closure().or_else(|| draft.doubt())).or_else(|| draft.earlier_wave(host))
        }
        Stage::Draining if draft.entry.state != RolloutState::Running => return draft.closure(),
        Stage::Patched => return facts().lack.map(str::to_owned),
        _ => None,
    };
    Some(format!("it is empty, but {}", wait?))
}

/// How many of the rollout's hosts are in each state.
fn counts(rollout: Stored) -> BTreeMap<RolloutHostState, u64> {
    let waiting = rollout
        .hosts_left()
        .saturating_sub(rollout.count(Stage::OUT));
    let mut counts = BTreeMap::from([(RolloutHostState::Waiting, waiting as u64)]);
    for stage in Stage::OUT.iter().chain(Stage::ENDED) {
        *counts.entry(stage.shown()).or_default() += rollout.count(&[*stage]) as u64;
    }
    counts
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_forecast_that_has_run_out_midway_gives_no_time() {
        let left = |seconds, is_midway| seconds_left(SignedDuration::from_secs(seconds), is_midway);
        assert_eq!(left(5, true), Some(5.0));
        assert_eq!([left(0, true), left(-5, true)], [None; 2]);
        assert_eq!(left(-5, false), Some(0.0));
    }
}
