//! Checks evacuations. One that is prepared hands no disk over until it is started, and moves end early
//! only if something has asked for that. A host that owns a disk is never called safe to power off.

use std::collections::BTreeSet;

use tidewater_rig::{Move, MoveState};

use super::{
    handoffs::Handoffs,
    ownership::Owners,
    restores::Restores,
    verdict::{Breach, Findings},
};
use crate::history::{Command, DiskHistory, History, NEVER, Order, Outcome, SECOND, Seen, Span};

/// Every operator's commands that may have taken effect. An evacuation concerns every disk, but is
/// recorded only with the disk whose operator ordered it.
fn commands(history: &History) -> impl Iterator<Item = &Command> {
    let all = history.disks.values().flat_map(|disk| &disk.commands);
    all.filter(|command| !matches!(command.outcome, Outcome::Refused(_)))
}

/// Checks that `host wait --safe` never exited 0 between two views of one epoch on that host.
pub(super) fn check_safe_hosts(
    history: &History,
    owners: &Owners,
    restores: &Restores,
    findings: &mut Findings,
) {
    for command in commands(history).filter(|it| it.outcome == Outcome::Done) {
        let span = command.span;
        if let Order::AwaitSafe(host) = &command.order
            && let Some((before, after)) = owners.before(span).zip(owners.after(span))
            && before.value.owner == *host
            && before.value.epoch == after.value.epoch
            && !restores.overlap(span)
        {
            let evidence = || format!("{command:?}: {}", owners.describe(span));
            findings.add(Breach::UnsafeHost, span.end, evidence);
        }
    }
}

pub(super) fn is_background(job: &Move) -> bool {
    job.other.get("background").is_some_and(|it| it == true)
}

/// Whether `job` was seen under way. A move that is given another destination is queued again.
pub(super) fn has_begun(sightings: &[&Seen<Move>], job: &Move) -> bool {
    sightings
        .iter()
        .map(|seen| &seen.value)
        .any(|seen| seen.to == job.to && seen.state != MoveState::Queued && !seen.state.is_final())
}

pub(super) fn evacuation_id(job: &Move) -> Option<String> {
    Some(job.other.get("evacuation")?.as_str()?.to_owned())
}

/// Whether the move that was seen at its `end` belongs to an evacuation that was prepared, and that
/// nobody can have started by then.
pub(super) fn is_only_prepared(end: &Seen<Move>, history: &History, handoffs: &Handoffs) -> bool {
    let preparation = evacuation_id(&end.value).map(Order::Prepare);
    let preparing = commands(history).filter(|it| Some(&it.order) == preparation.as_ref());
    let since = preparing.map(|command| command.span.start).min();
    since.is_some_and(|start| {
        let within = Span {
            start,
            end: end.span.end,
        };
        start < within.end && handoffs.first_evacuation(&end.value.from, within).is_none()
    })
}

/// Whether `job` says that it has made way for its disk's standby during `life`, and the views bear that out.
/// The disk must have had a standby that was not yet on the host that is named, and `job` must have gone to that
/// host or to the standby's own.
pub(super) fn was_in_its_standbys_way(job: &Move, life: Span, disk: &DiskHistory) -> bool {
    let error = job.error.as_deref().unwrap_or_default();
    let named = error.split_once("the disk's standby is returning to ");
    let Some(((_, home), to)) = named.zip(job.to.as_deref()) else {
        return false;
    };
    let around = disk.between_views(life);
    let views = disk.views.iter().filter(|it| it.span.overlaps(around));
    let places: BTreeSet<_> = views
        .map(|it| {
            it.value
                .standby
                .as_ref()
                .map(|standby| standby.host.as_str())
        })
        .collect();
    let adds_one = |it: &Command| {
        matches!(&it.order, Order::Other(what) if what.starts_with("standby add"))
            && match it.outcome {
                Outcome::Done => it.span.overlaps(around),
                Outcome::Unknown(_) => it.span.extended(60 * SECOND).overlaps(around),
                Outcome::Refused(_) => false,
            }
    };
    // A standby that came, went or moved meanwhile may have been on a host that no view shows.
    let is_unsettled =
        places.len() != 1 || around.end == NEVER || disk.commands.iter().any(adds_one);
    is_unsettled || (places.into_iter().flatten()).any(|at| at != home && [at, home].contains(&to))
}

/// Whether a move that was aborted during `life` names a cause that an operator has given. Any move may
/// end with its evacuation, and a return's move ends if its destination is evacuated again. Only an
/// evacuation's move that is queued or in the background gives way to other commands.
pub(super) fn has_given_way(
    sightings: &[&Seen<Move>],
    end: &Seen<Move>,
    life: Span,
    disk: &DiskHistory,
    history: &History,
    handoffs: &Handoffs,
) -> bool {
    let job = &end.value;
    let says = |text: &str| job.error.as_ref().is_some_and(|error| error.contains(text));
    let cancellation = evacuation_id(job).map(Order::Cancel);
    let was_cancelled = commands(history)
        .any(|it| Some(&it.order) == cancellation.as_ref() && it.span.start < life.end);
    if says("its evacuation was cancelled") {
        return was_cancelled;
    }
    let was_ordered = |prefix: &str| {
        disk.commands.iter().any(|command| {
            let fits = match &command.order {
                Order::Other(what) => what.starts_with(prefix),
                order => matches!(order, Order::Hold(_)) && prefix == "move start",
            };
            match command.outcome {
                Outcome::Done => fits && command.span.overlaps(life),
                Outcome::Unknown(_) => fits && command.span.extended(60 * SECOND).overlaps(life),
                Outcome::Refused(_) => false,
            }
        })
    };
    let until_end = Span { start: 0, ..life };
    let returns = commands(history).filter_map(|command| match &command.order {
        Order::Return(host) if command.span.start < life.end => Some((host, command.span.start)),
        _ => None,
    });
    let returns = Vec::from_iter(returns);
    let is_evacuated = |to: &String| {
        says(&format!("{to} is being evacuated"))
            && handoffs.first_evacuation(to, until_end).is_some()
    };
    // A return whose outcome is unknown has printed no id.
    let is_unknown_return = |it: &Command| {
        matches!(&it.order, Order::Return(host) if job.to.as_ref() == Some(host))
            && it.outcome != Outcome::Done
            && it.span.start < life.end
    };
    let may_be_of_a_return = evacuation_id(job).is_some_and(|id| {
        history.returns.contains(&id) || commands(history).any(is_unknown_return)
    });
    let is_emptied_again = |&(host, start): &(&String, _)| {
        job.to.as_ref() == Some(host)
            && says(&format!("{host} is no longer to be filled"))
            && (handoffs.first_evacuation(host, Span { start, ..life })).is_some()
    };
    let is_background = is_background(job);
    let is_queued = !is_background && !has_begun(sightings, job) && evacuation_id(job).is_some();
    if may_be_of_a_return && returns.iter().any(is_emptied_again) {
        return true;
    } else if !is_background && !is_queued {
        return false;
    }
    let is_returning = returns.iter().any(|(host, _)| **host != job.from);
    let is_prepared =
        |it: &Command| matches!(it.order, Order::Prepare(_)) && it.span.start < life.end;
    let is_leaving = is_queued
        && (handoffs.first_evacuation(&job.from, until_end).is_some()
            || commands(history).any(is_prepared));
    // Of the orders that are given here, only `move start` comes before an evacuation that is running.
    let comes_late = is_background || was_cancelled || may_be_of_a_return;
    let has_rival = was_ordered("move start") || comes_late && (is_returning || is_leaving);
    says("took its place") && has_rival
        || says("was chosen for the disk's standby") && was_ordered("standby add")
        || !returns.is_empty() && was_in_its_standbys_way(job, life, disk)
        || job.to.as_ref().is_some_and(is_evacuated)
}
