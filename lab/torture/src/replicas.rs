//! Finds out from a disk's history whether one of its replicas was given up.
//!
//! A replica is a standby or the destination of a move. The nemesis overrules an owner's wait for a
//! host only if that host's replica was given up, so that any other wait fails the run.

use tidewater_rig::{Disk, Move};

use crate::history::{DiskHistory, Order, Outcome, Span};

/// Whether the standby on `host` was removed, or a move to `host` ended, at some time in `within`.
pub(crate) fn was_given_up(disk: &DiskHistory, host: &str, within: Span) -> bool {
    was_standby_removed(disk, host, within) || has_move_ended(disk, host, within)
}

fn was_standby_removed(disk: &DiskHistory, host: &str, within: Span) -> bool {
    let names_host = |view: &Disk| {
        view.standby
            .as_ref()
            .is_some_and(|standby| standby.host == host)
    };
    let views = || {
        disk.views
            .iter()
            .filter(|view| view.span.start <= within.end)
    };
    let Some(last_listed) = views().rfind(|view| names_host(&view.value)) else {
        return false;
    };
    match views().find(|view| view.span.start > last_listed.span.end) {
        // A standby that has become the owner was not removed.
        Some(next) => next.value.owner != host && next.span.end >= within.start,
        None => may_have_ordered(
            disk,
            last_listed.span,
            within,
            |order| matches!(order, Order::Other(what) if what.starts_with("standby remove")),
        ),
    }
}

/// A move that is redirected to another host has ended as far as `host` is concerned.
fn has_move_ended(disk: &DiskHistory, host: &str, within: Span) -> bool {
    let goes_to_host = |job: &Move| job.to.as_deref() == Some(host);
    let sightings = || {
        disk.moves
            .iter()
            .filter(|seen| seen.span.start <= within.end)
    };
    let Some(last_listed) = sightings().rfind(|seen| goes_to_host(&seen.value)) else {
        return false;
    };
    let id = &last_listed.value.id;
    let ending = sightings().find(|seen| {
        let is_redirected = seen.span.start > last_listed.span.end;
        seen.value.id == *id && (seen.value.state.is_final() || is_redirected)
    });
    match ending {
        Some(ending) => ending.span.end >= within.start,
        None => may_have_ordered(disk, last_listed.span, within, |order| {
            *order == Order::Abort(id.clone())
        }),
    }
}

/// Whether a command that `fits` was not refused, ran in `within`, and ended after `after` began.
fn may_have_ordered(
    disk: &DiskHistory,
    after: Span,
    within: Span,
    fits: impl Fn(&Order) -> bool,
) -> bool {
    disk.commands.iter().any(|command| {
        fits(&command.order)
            && !matches!(command.outcome, Outcome::Refused(_))
            && command.span.end >= after.start
            && command.span.overlaps(within)
    })
}
