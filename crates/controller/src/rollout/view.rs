//! Rollouts as operators see them.

use std::collections::BTreeMap;

use jiff::{SignedDuration, Timestamp};
use tidewater_api::{Rollout, RolloutHost, RolloutHostState, RolloutState, TurnTimes};
use tidewater_ownership::{DiskRecord, HostName};

use super::entries::Stage;
use super::facts;
use super::machine::Draft;
use super::steering::{self, Outlook, Plan};
use super::stored::Stored;
use crate::cluster::Cluster;
use crate::hosts;

/// A host that is held up for less than this is not shown as blocked. Hosts report at least this often.
const MOMENT_SECONDS: f64 = 1.0;

/// A stored rollout. The `brief` form has only the hosts that are out, have failed or are blocked.
pub(crate) fn show(cluster: &Cluster, rollout: Stored, brief: bool) -> Rollout {
    let outlook = cluster.fleet.rollouts.get(rollout.id());
    render(
        cluster,
        rollout,
        outlook.filter(|_| !rollout.entry.state.is_final()),
        brief,
    )
}

pub(crate) fn dry_run(
    cluster: &Cluster,
    Plan {
        entry,
        parts,
        outlook,
    }: &Plan,
) -> Rollout {
    Rollout {
        dry_run: true,
        ..render(cluster, Stored { entry, parts }, Some(outlook), false)
    }
}

fn render(cluster: &Cluster, rollout: Stored, outlook: Option<&Outlook>, brief: bool) -> Rollout {
    let (entry, now) = (rollout.entry, Timestamp::now());
    let draft = Draft::new(rollout, now);
    let wait = draft.closure().or_else(|| draft.lack_of_place());
    let forecast = outlook.and_then(|it| it.forecast.as_ref());
    let timed = forecast.filter(|_| entry.state == RolloutState::Running);
    let after = |seconds: f64| {
        let work = SignedDuration::try_from_secs_f64(seconds.max(0.0)).ok()?;
        Some(rollout.after_open_for(outlook?.at, work).ok()??.max(now))
    };
    let expected = timed.iter().flat_map(|it| &it.hosts).filter(|_| !brief);
    let expected =
        BTreeMap::from_iter(expected.map(|(host, out, down, back)| (host, [*out, *down, *back])));
    let mut needs_help = false;
    let host = |name: &HostName| {
        let turn = rollout.turn(name);
        let planned = outlook
            .and_then(|it| it.blocked.get(name))
            .filter(|_| cluster.is_up(name));
        let trouble =
            || lasting_trouble(cluster, rollout, outlook, name).inspect(|_| needs_help = true);
        let blocked_by = planned
            .cloned()
            .or_else(trouble)
            .or_else(|| match turn.stage {
                Stage::Draining if facts(cluster, rollout, name).is_empty => {
                    Some(format!("it is empty, but {}", wait.as_ref()?))
                }
                Stage::Draining if entry.state != RolloutState::Running => draft.closure(),
                Stage::Clearing => Some(format!("it is empty, but {}", draft.closure()?)),
                Stage::Patched => facts(cluster, rollout, name).lack.map(str::to_owned),
                _ => None,
            });
        let is_notable = blocked_by.is_some() || turn.stage.is_out() || turn.stage == Stage::Failed;
        let [out_at, down_at, ended_at] = expected
            .get(name)
            .map(|it| it.map(after))
            .unwrap_or_default();
        (is_notable || !brief).then(|| RolloutHost {
            name: name.clone(),
            state: turn.stage.shown(),
            blocked_by,
            error: turn.error.clone(),
            worker: turn.worker.clone(),
            patched: turn.stage == Stage::Patched,
            times: turn.times,
            expected: TurnTimes {
                out_at: out_at.filter(|_| turn.times.out_at.is_none()),
                down_at: down_at.filter(|_| turn.times.down_at.is_none()),
                ended_at: ended_at.filter(|_| turn.times.ended_at.is_none()),
            },
        })
    };
    let hosts = Vec::from_iter(rollout.parts.roster.iter().filter_map(host));
    let seconds_left = match entry.state {
        RolloutState::Completed => Some(0.0),
        _ if needs_help => None,
        _ => timed
            .and_then(|it| after(it.seconds))
            .map(|end| end.duration_since(now).as_secs_f64().max(0.0)),
    };
    Rollout {
        id: entry.id.clone(),
        state: entry.state,
        dry_run: false,
        reason: entry.reason.clone().or_else(|| {
            draft
                .closure()
                .filter(|_| entry.state == RolloutState::Running)
        }),
        hosts,
        counts: counts(rollout),
        bytes_sent: steering::bytes_sent(cluster, rollout),
        bytes_left: forecast.map(|it| it.bytes),
        seconds_left,
        patch_seconds: forecast.map(|it| it.reboot_seconds),
        options: entry.options.clone(),
        started_by: entry.started_by.clone(),
        started_at: entry.started_at,
        ended_at: entry.ended_at,
        revision: entry.version.0,
    }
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

/// What holds `host` up that the scheduler and its estimate know nothing of.
fn trouble(cluster: &Cluster, rollout: Stored, host: &HostName) -> Option<String> {
    let is_leaving = |record: &DiskRecord| {
        let is_replaced = record
            .standby
            .as_ref()
            .is_some_and(|it| it.location.host == *host && it.replacement.is_some());
        is_replaced || (record.owner.host == *host && record.moving.is_some())
    };
    match rollout.turn(host).stage {
        _ if rollout.entry.state.is_final() => None,
        Stage::Waiting | Stage::Draining if cluster.is_known_down(host) => Some(format!(
            "it does not report. Bring it back, or run `tidewater rollout skip {} --host {host}`",
            rollout.id()
        )),
        Stage::Waiting if !rollout.entry.options.allow_controller_outage => {
            hosts::indispensable(cluster, Some(rollout), host)
        }
        Stage::Draining | Stage::Clearing => {
            let is_idle = !cluster
                .catalog
                .on_host(host)
                .any(|record| is_leaving(record));
            (is_idle && !facts(cluster, rollout, host).is_empty)
                .then(|| hosts::unsafe_reasons(cluster, host).join("; "))
        }
        _ => None,
    }
}

/// Likewise, but not in the moments between two moves, or after the last.
fn lasting_trouble(
    cluster: &Cluster,
    rollout: Stored,
    outlook: Option<&Outlook>,
    host: &HostName,
) -> Option<String> {
    let since = outlook.and_then(|it| it.stuck_since.get(host));
    let has_lasted = since.is_some_and(|since| cluster.now - since >= MOMENT_SECONDS);
    (has_lasted || rollout.turn(host).stage == Stage::Waiting)
        .then(|| trouble(cluster, rollout, host))?
}

/// The hosts that keep a running rollout from getting on, with the reasons. One that waits does so only when no
/// host is out, because the others' turns may well make room for it.
pub(super) fn stuck_hosts(
    cluster: &Cluster,
    rollout: Stored,
    outlook: &Outlook,
) -> BTreeMap<HostName, String> {
    let hosts = match rollout.count(Stage::OUT) {
        _ if rollout.entry.state != RolloutState::Running => Vec::new(),
        0 if Draft::new(rollout, Timestamp::now()).closure().is_none() => {
            rollout.parts.roster.iter().collect()
        }
        _ => rollout.hosts_in(Stage::OUT).collect(),
    };
    let why = |host| {
        outlook
            .blocked
            .get(host)
            .cloned()
            .or_else(|| trouble(cluster, rollout, host))
    };
    hosts
        .into_iter()
        .filter_map(|host| Some((host.clone(), why(host)?)))
        .collect()
}
