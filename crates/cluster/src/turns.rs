//! Lets a loop go round a large fleet a few items at a time, so that each of its rounds is brief.

use std::ops::Bound;

use imbl::OrdSet;
use tidewater_ownership::DiskId;

/// How many hosts or standbys a round looks at, which takes about a millisecond (`journal/scale.md`).
pub const ITEMS_PER_TURN: usize = 256;

/// Up to `count` of `items`, whose turn it is in the round that has this `number`.
pub fn in_turn<T>(
    items: impl IntoIterator<Item = T, IntoIter: ExactSizeIterator>,
    count: usize,
    number: usize,
) -> impl Iterator<Item = T> {
    let items = items.into_iter();
    let turns = items.len().div_ceil(count).max(1);
    items.skip(number % turns * count).take(count)
}

/// Goes round and round a set of disks that may change meanwhile, for a slow loop that must not look at all at once.
#[derive(Debug, Default)]
pub struct Cursor(Option<DiskId>);

impl Cursor {
    /// A loop that takes this many every two seconds is through 200,000 disks in about three minutes.
    const DISKS_AT_ONCE: usize = 8 * ITEMS_PER_TURN;

    pub fn next(&mut self, disks: &OrdSet<DiskId>) -> Vec<DiskId> {
        let rest = disks.range((
            self.0.map_or(Bound::Unbounded, Bound::Excluded),
            Bound::Unbounded,
        ));
        let next = Vec::from_iter(rest.take(Self::DISKS_AT_ONCE).copied());
        self.0 = next.get(Self::DISKS_AT_ONCE - 1).copied();
        next
    }
}
