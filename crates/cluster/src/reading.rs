//! Lets a scan of a large fleet take many short views of the cluster, so that it delays no report for long.
//! `journal/scale.md` has the measurements.

use std::collections::BTreeSet;
use std::ops::Bound;
use std::sync::Arc;

use tidewater_ownership::{DiskId, HostName};

use crate::view::Cluster;

/// How many hosts or standbys are scanned in one hold of the lock, which takes up to a millisecond.
/// Checking 5,000 standbys in one hold took 20 ms, and delayed every report and reader (`journal/scale.md`).
pub const ITEMS_PER_HOLD: usize = 256;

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
    const DISKS_AT_ONCE: usize = 8 * ITEMS_PER_HOLD;

    pub fn next(&mut self, disks: &BTreeSet<DiskId>) -> Vec<DiskId> {
        let rest = disks.range((
            self.0.map_or(Bound::Unbounded, Bound::Excluded),
            Bound::Unbounded,
        ));
        let next = Vec::from_iter(rest.take(Self::DISKS_AT_ONCE).copied());
        self.0 = next.get(Self::DISKS_AT_ONCE - 1).copied();
        next
    }
}

/// A source of views of the cluster, for a decision that looks at too much for one view.
///
/// Whoever holds a view delays every report. Such a decision therefore takes one view after another, and must allow for
/// changes between them.
pub trait Reader {
    /// Calls `look` with the cluster as it is known now.
    #[track_caller]
    fn read<T>(&self, look: impl FnOnce(&Cluster) -> T) -> T;

    /// Like [`Reader::read`], for a look at one disk or one host that a guest or an operator is
    /// waiting for. It never waits for a scan, and must be too short to delay a writer.
    fn read_briefly<T>(&self, look: impl FnOnce(&Cluster) -> T) -> T;

    /// Does `work`, which concerns this many `items`. If they are many, other tasks carry on without this thread.
    fn lengthy<T>(&self, items: usize, work: impl FnOnce() -> T) -> T;

    /// Calls `look` for one slice of `items` after another, each with a view of its own. Every
    /// scan of all hosts or all standbys must be made this way.
    fn read_in_slices<T>(&self, items: &[T], mut look: impl FnMut(&Cluster, &[T])) {
        self.lengthy(items.len(), || {
            for slice in items.chunks(ITEMS_PER_HOLD) {
                self.read(|cluster| look(cluster, slice));
            }
        });
    }

    /// The name of every registered host, in order.
    fn host_names(&self) -> Vec<HostName> {
        self.read(|cluster| cluster.catalog.index.hosts.all().to_vec())
    }
}

impl<R: Reader> Reader for Arc<R> {
    fn read<T>(&self, look: impl FnOnce(&Cluster) -> T) -> T {
        R::read(self, look)
    }

    fn read_briefly<T>(&self, look: impl FnOnce(&Cluster) -> T) -> T {
        R::read_briefly(self, look)
    }

    fn lengthy<T>(&self, items: usize, work: impl FnOnce() -> T) -> T {
        R::lengthy(self, items, work)
    }
}
