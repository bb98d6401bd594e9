//! What the loss or the restore of the registry excuses.
//!
//! Until the hosts have corrected the new registry, controllers' answers may be stale, and those
//! are not judged. Moves and standbys from before it may be forgotten, but a move that was
//! shown to have ended never ends otherwise. It excuses nothing that
//! guests see, and epochs must not have fallen once it is over.

use crate::history::{History, SECOND, Span, Time};

/// The times from each loss of the registry until the hosts had corrected its replacement.
pub(super) struct Restores(Vec<Span>);

impl Restores {
    pub(super) fn new(history: &History) -> Self {
        Self(history.restores().collect())
    }

    /// Whether a restore was under way at any time in `span`.
    pub(super) fn overlap(&self, span: Span) -> bool {
        self.0.iter().any(|restore| restore.overlaps(span))
    }

    /// How many had ended by `time`. Two answers with the same count come from one registry.
    pub(super) fn count_before(&self, time: Time) -> usize {
        self.0.iter().filter(|restore| restore.end < time).count()
    }

    /// Whether a restore may be what ended a move. `life` lasts from when the move was last known
    /// to be under way until `first_seen_ended`. Operators list all moves in every recovery, so a
    /// move that is first seen to have ended more than 30 s later was not ended by the restore.
    pub(super) fn may_have_ended(&self, life: Span, first_seen_ended: Span) -> bool {
        self.0.iter().any(|restore| {
            restore.overlaps(life) && restore.extended(30 * SECOND).overlaps(first_seen_ended)
        })
    }
}
