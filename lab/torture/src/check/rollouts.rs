//! Checks that rollouts keep their limits, and hand out only hosts that nothing depends on.
//!
//! A host counts as down by what its orchestrator was told and has said, whatever `rollout show` claims.

use std::collections::BTreeSet;

use tidewater_rig::{CopyRole, Move};

use super::evacuations::{evacuation_id, has_begun, is_background, was_in_its_standbys_way};
use super::verdict::{Breach, Findings};
use crate::history::{
    Answer, DiskHistory, Fault, FaultKind, History, NEVER, RECOVERY, SECOND, Seen, Span, Time,
};
use crate::rollouts::ETCD_HOSTS;
use crate::rollouts::history::{Limits, Patch, Rollout, RolloutHistory};

pub(super) fn check(history: &History, findings: &mut Findings) {
    for rollout in history.rollouts.values() {
        let Some(limits) = rollout.sightings.first().map(|it| it.value.options) else {
            continue;
        };
        for seen @ Seen { span, value: shown } in &rollout.sightings {
            let was_reported = |host: &str| {
                let mut patches = rollout.patches.iter();
                patches.any(|it| it.host == host && it.span.end < span.end)
            };
            // No patch fails here, and none is skipped. A host of a cancelled rollout may be given back untaken.
            let is_rightly_failed = |host| has_cause_to_fail(history, rollout, host, seen);
            let is_untrue = shown.hosts_in(&["skipped"]).count() > 0
                || !shown.hosts_in(&["failed"]).all(is_rightly_failed)
                || (shown.state != "cancelled" && !shown.hosts_in(&["done"]).all(was_reported))
                || (shown.state == "completed"
                    && shown.hosts_in(&["done", "failed"]).count() < shown.hosts.len());
            if is_untrue {
                findings.add(Breach::RolloutFaked, span.end, || format!("{shown:?}"));
            }
            if shown.hosts_in(&["draining", "ready", "down"]).count() > limits.max_out
                || shown.hosts_in(&["ready", "down"]).count() > limits.max_down
            {
                findings.add(Breach::RolloutLimit, span.end, || format!("{shown:?}"));
            }
        }
        for patch in &rollout.patches {
            let at = patch.span.start;
            if let Some(what) = broken_limit(history, rollout, limits, patch) {
                let evidence = || format!("{what}, with {limits:?}: {:?}", rollout.patches);
                findings.add(Breach::RolloutLimit, at, evidence);
            }
            if let Some(what) =
                copy_on(history, limits, patch).or_else(|| guest_on(history, rollout, patch))
            {
                findings.add(Breach::UnsafeHost, at, || format!("{patch:?} had {what}"));
            }
        }
    }
}

/// Whether a fault since the patch of `host` explains why the look at `seen` shows it as failed.
fn has_cause_to_fail(
    history: &History,
    rollout: &RolloutHistory,
    host: &str,
    seen: &Seen<Rollout>,
) -> bool {
    let turn = seen.value.hosts.iter().find(|it| it.name == host);
    let error = turn.and_then(|it| it.error.as_deref()).unwrap_or_default();
    let well = (rollout.sightings.iter())
        .rfind(|it| it.span.end < seen.span.start && !it.value.shows(host, &["failed"]));
    let recent = well.map_or(0, |it| {
        it.span.start.saturating_sub(RECOVERY.as_secs() * SECOND)
    });
    let is_host = |node: &str| seen.value.hosts.iter().any(|it| it.name == node);
    let mut patches = rollout.patches.iter().filter(|it| it.host == host);
    patches.any(|patch| {
        history.faults.iter().any(|fault| {
            patch.span.end.max(recent) < fault.span.end.min(seen.span.end)
                && fault.span.start < seen.span.end
                && explains(fault, host, error, is_host)
        })
    })
}

/// Whether `fault` can fail `host` with this `error`. A fault of another host or of the control plane cannot, unless that keeps the
/// leader from hearing this host while it hears others. Nor can a clock's jump.
fn explains(fault: &Fault, host: &str, error: &str, is_host: impl Fn(&str) -> bool) -> bool {
    use FaultKind::{ClockJump, Kill, Partition, Pause, SlowReads, SlowSyncs, ThreadStall};
    let node = fault.node.as_deref();
    let is_own = node.is_none_or(|it| it == host);
    let is_neighbour = node.is_some_and(|it| ETCD_HOSTS.contains(&(host, it)));
    let is_silence = error.contains("stopped reporting");
    match fault.kind {
        ClockJump => false,
        Kill if error.contains("its agent restarted") => node == Some(host),
        Kill | Pause => is_silence && is_own,
        Partition | ThreadStall => is_silence && (is_own || !node.is_some_and(is_host)),
        SlowReads | SlowSyncs => !error.contains("rebooted") && (is_own || is_neighbour),
        _ => is_own || is_neighbour,
    }
}

/// The limit that was passed by handing out the host of `patch`, if one was.
fn broken_limit(
    history: &History,
    rollout: &RolloutHistory,
    limits: Limits,
    patch: &Patch,
) -> Option<&'static str> {
    let now = patch.span.start;
    let taken = || rollout.patches.iter().filter(|it| it.span.start <= now);
    let down = || taken().filter(|it| it.span.end > now);
    let back = taken().count() - down().count();
    let repeats = taken().filter(|it| it.host == patch.host).count() - 1;
    if repeats
        > rollout
            .late_retries
            .iter()
            .filter(|it| **it == patch.host)
            .count()
    {
        Some("a host was handed out twice")
    } else if !rollout.late_retries.is_empty() && repeats > 0 {
        None
    } else if down().count() > limits.max_down.min(limits.max_out) {
        Some("too many hosts were down")
    } else if taken().count() > limits.canary && back < limits.canary {
        Some("the canaries were not back")
    } else if is_before_end_of_soak(rollout, limits, now) {
        Some("the canaries had not soaked")
    } else {
        let members = down().filter(|it| history.registry_hosts.contains(&it.host));
        (members.count() > 1).then_some("two of etcd's three members were down")
    }
}

/// Whether more hosts had been handed out by `now` than the canaries and those that replace failed ones, although too few
/// patches had been over for a whole soak.
fn is_before_end_of_soak(rollout: &RolloutHistory, limits: Limits, now: Time) -> bool {
    let soak_seconds = rollout.sightings[0].value.safeguards.soak_seconds;
    let taken = rollout.patches.iter().filter(|it| it.span.start <= now);
    let has_soaked = |patch: &&Patch| {
        (now.checked_sub(patch.span.end))
            .is_some_and(|it| it as f64 >= soak_seconds * SECOND as f64)
    };
    let failed = rollout
        .sightings
        .iter()
        .flat_map(|it| it.value.hosts_in(&["failed"]));
    let hosts = BTreeSet::from_iter(taken.clone().map(|it| &it.host));
    hosts.len() > limits.canary + BTreeSet::from_iter(failed).len()
        && taken.filter(has_soaked).count() < limits.canary
}

/// A view that shows a copy in use on a host which was down.
fn copy_on(history: &History, limits: Limits, patch: &Patch) -> Option<String> {
    let mut views = history.disks.values().flat_map(|disk| &disk.views);
    let view = views.find(|view| {
        let (disk, host) = (&view.value, &patch.host);
        let has = |role| {
            disk.copies
                .iter()
                .any(|it| it.host == *host && it.role == role)
        };
        let has_standby = has(CopyRole::Standby) || disk.standby.iter().any(|it| it.host == *host);
        patch.span.contains(view.span)
            && (disk.owner == *host
                || has(CopyRole::Incoming)
                || (has_standby && !limits.keep_standbys))
    })?;
    Some(format!("a copy: {view:?}"))
}

/// A guest that the host served both before it went out, and after it was handed out. One that connects
/// later has only itself to blame.
fn guest_on(history: &History, rollout: &RolloutHistory, patch: &Patch) -> Option<String> {
    let waiting = (rollout.sightings.iter())
        .rfind(|it| it.span.end < patch.span.start && it.value.shows(&patch.host, &["waiting"]))?;
    let mut connections = history.disks.values().flat_map(|disk| &disk.connections);
    let guest = connections.find(|it| {
        it.host == patch.host
            && it.export.follows_the_disk()
            && it.first_success() < waiting.span.start
            && (it.requests.iter())
                .any(|it| it.answer == Answer::Done && it.span.start > patch.span.start)
    })?;
    Some(format!(
        "a guest, which was connected during {:?}",
        guest.span
    ))
}

/// Whether `job`, which was aborted during `life`, names a cause that a rollout or a rebalancing can have given.
/// Those withdraw their own orders, and no operator's. A rollout also closes hosts, and moves that have not begun
/// give way to its owners and standbys.
pub(super) fn has_given_way(
    sightings: &[&Seen<Move>],
    job: &Move,
    life: Span,
    disk: &DiskHistory,
    history: &History,
) -> bool {
    let Some(order) = evacuation_id(job) else {
        return false;
    };
    let says = |text: &str| job.error.as_ref().is_some_and(|error| error.contains(text));
    let was_running = |rollout: &RolloutHistory| {
        let over = rollout.sightings.iter().find(|it| it.value.is_over());
        // Its moves are aborted a moment after it has ended.
        rollout.absent_at < life.end
            && life.start < over.map_or(NEVER, |it| it.span.end + 30 * SECOND)
    };
    let is_automatic = !history.evacuations.contains(&order);
    let is_closed = |to: &String| {
        says(&format!("{to} is no longer to be filled"))
            || says(&format!("{to} is being evacuated"))
    };
    let is_displaced = says("took its place") || was_in_its_standbys_way(job, life, disk);
    let has_cause = job.to.as_ref().is_some_and(is_closed)
        || (says("its evacuation was cancelled") && is_automatic)
        || (is_displaced && (is_background(job) || !has_begun(sightings, job)));
    has_cause
        && (history.rollouts.values().any(was_running)
            || (is_automatic && history.rebalancings.iter().any(|at| *at < life.end)))
}
