//! Works out from a disk's moves and promotions when its owner can have changed.

use std::collections::BTreeMap;

use tidewater_rig::{Move, MoveState};

use super::restores::Restores;
use crate::history::{DiskHistory, History, NEVER, Order, Outcome, SECOND, Seen, Span, Time};

/// The events that can explain a change of one disk's owner or standby.
pub(super) struct Handoffs<'a> {
    pub(super) restores: &'a Restores,
    /// For each move, all the sightings of it in one registry.
    pub(super) move_sightings: Vec<Vec<&'a Seen<Move>>>,
    promotions: Vec<Span>,
    /// Each host that was ordered emptied, and when that may have taken effect.
    evacuations: Vec<(&'a str, Span)>,
}

impl<'a> Handoffs<'a> {
    pub(super) fn new(disk: &'a DiskHistory, history: &'a History, restores: &'a Restores) -> Self {
        let mut move_sightings: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for seen in disk
            .moves
            .iter()
            .filter(|seen| !restores.overlap(seen.span))
        {
            let registry = restores.count_before(seen.span.start);
            move_sightings
                .entry((registry, &seen.value.id))
                .or_default()
                .push(seen);
        }
        Self {
            restores,
            move_sightings: move_sightings.into_values().collect(),
            promotions: disk.promotions().collect(),
            evacuations: evacuations(history).collect(),
        }
    }

    /// The earliest that an evacuation of `host` may have begun `within` this time.
    pub(super) fn first_evacuation(&self, host: &str, within: Span) -> Option<Time> {
        let fitting = self
            .evacuations
            .iter()
            .filter(|(of, at)| *of == host && at.overlaps(within));
        fitting.map(|(_, at)| at.start.max(within.start)).min()
    }

    pub(super) fn may_have_promoted(&self, within: Span) -> bool {
        self.promotions
            .iter()
            .any(|promotion| promotion.overlaps(within))
    }

    /// Whether `owner` may have exchanged roles with its `standby` `within` this time.
    pub(super) fn may_have_exchanged(&self, within: Span, owner: &str, standby: &str) -> bool {
        let is_exchange = |job: &Move| job.from == owner && job.to.as_deref() == Some(standby);
        self.may_have_promoted(within) || self.may_have_moved(within, is_exchange)
    }

    /// Whether a move that `fits` may have handed the disk over `within` this time.
    pub(super) fn may_have_moved(&self, within: Span, fits: impl Fn(&Move) -> bool) -> bool {
        let is_called_off =
            |seen: &&Seen<Move>| matches!(seen.value.state, MoveState::Aborted | MoveState::Failed);
        self.move_sightings.iter().any(|sightings| {
            let registry = self.restores.count_before(sightings[0].span.start);
            // A move that outlives a restore has separate sightings in the new registry.
            registry >= self.restores.count_before(within.start)
                && sightings.iter().any(|seen| fits(&seen.value))
                && !sightings.iter().any(is_called_off)
                && decision(sightings).overlaps(within)
        })
    }
}

/// When a move's end was decided: after it was last seen short of switching, and before it was
/// first seen to have ended.
pub(super) fn decision(sightings: &[&Seen<Move>]) -> Span {
    let is_undecided = |state: MoveState| !state.is_final() && state != MoveState::Switching;
    let undecided = sightings
        .iter()
        .rfind(|seen| is_undecided(seen.value.state));
    let ended = sightings.iter().find(|seen| seen.value.state.is_final());
    Span {
        start: undecided.map_or(0, |seen| seen.span.start),
        end: ended.map_or(NEVER, |seen| seen.span.end),
    }
}

/// Lists the evacuations. Each concerns every disk, but is recorded only with the disk whose
/// operator ordered it.
fn evacuations(history: &History) -> impl Iterator<Item = (&str, Span)> {
    history
        .disks
        .values()
        .flat_map(|disk| &disk.commands)
        .filter_map(|command| {
            let Order::Other(what) = &command.order else {
                return None;
            };
            let host = what.strip_prefix("evacuate ")?;
            match command.outcome {
                Outcome::Done => Some((host, command.span)),
                Outcome::Unknown(_) => Some((host, command.span.extended(60 * SECOND))),
                Outcome::Refused(_) => None,
            }
        })
}
