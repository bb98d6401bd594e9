//! Finds out from a disk's history whether one of its replicas was given up.
//!
//! A replica is a standby or the destination of a move. The nemesis overrules an owner's wait for a
//! host only if that host's replica was given up, so that any other wait fails the run.

use std::collections::BTreeSet;

use tidewater_rig::{Disk, Move, MoveState};

use crate::history::{DiskHistory, Order, Outcome, Span};

/// Whether the standby on `host` was removed, or a move to `host` ended, at some time in `within`.
pub(crate) fn was_given_up(disk: &DiskHistory, host: &str, within: Span) -> bool {
    was_standby_removed(disk, host, within)
        || has_move_ended(disk, host, within)
        || was_move_aborted(disk, host, within)
}

/// Whether a move to `host` was first seen aborted in `within`, and no move has completed since.
///
/// A later move to the same host makes a new copy and deletes the aborted move's. An owner that
/// was down for both still waits for the deleted copy, although the latest move has not ended.
fn was_move_aborted(disk: &DiskHistory, host: &str, within: Span) -> bool {
    let mut ended = BTreeSet::new();
    let mut was_aborted = false;
    for seen in &disk.moves {
        let job = &seen.value;
        if seen.span.start > within.end || !job.state.is_final() || !ended.insert(&job.id) {
            continue;
        }
        if job.state == MoveState::Completed {
            was_aborted = false;
        } else if job.state == MoveState::Aborted && job.to.as_deref() == Some(host) {
            was_aborted |= seen.span.end >= within.start;
        }
    }
    was_aborted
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

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    /// Whether dogwood's replica was given up from `start` on. Each sighting is a move's id, its
    /// destination and its state, and the first is at time 0, the second at time 1, and so on.
    fn is_given_up(sightings: &[[&str; 3]], start: u64) -> bool {
        let mut disk = DiskHistory::default();
        for (time, [id, to, state]) in sightings.iter().enumerate() {
            let seen = json!({
                "span": {"start": time, "end": time},
                "value": {
                    "id": id, "disk": "disk", "from": "cedar", "to": to, "state": state,
                    "passes": 0, "bytes_sent": 0, "bytes_remaining": 0, "pause_ms": 0.0,
                    "error": null,
                },
            });
            disk.moves.push(serde_json::from_value(seen).unwrap());
        }
        was_given_up(&disk, "dogwood", Span { start, end: 10 })
    }

    #[test]
    fn a_new_move_to_the_same_host_does_not_hide_an_aborted_one() {
        let aborted = ["first", "dogwood", "aborted"];
        let running = ["last", "dogwood", "copying"];
        assert!(is_given_up(&[aborted, running], 0));

        assert!(!is_given_up(&[running], 0));
        assert!(!is_given_up(&[aborted, aborted, running], 1));
        assert!(!is_given_up(&[["first", "birch", "aborted"], running], 0));
        let completed = ["second", "birch", "completed"];
        assert!(!is_given_up(&[aborted, completed, running], 0));
    }
}
