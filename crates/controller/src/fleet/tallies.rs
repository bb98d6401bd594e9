//! What each move has sent, shown so that it never falls.
//!
//! Progress is not written to the registry, and any process may lose its memory. So the leader
//! hands a move's count to its *keepers*, which are its two ends and one other host, and shows
//! only what they say they have on disk. Any one of them can then tell the next leader.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::Bound::{Excluded, Unbounded};

use tidewater_ownership::{HostName, Move, MoveId, Tally};

use super::Seconds;
use crate::store::Catalog;

/// A keeper that is behind, and stores nothing for this long, is not waited for until it does.
const KEEPER_PATIENCE_SECONDS: Seconds = 3.0;

#[derive(Debug, Default)]
pub(crate) struct Tallies {
    counts: HashMap<MoveId, Count>,
    /// Includes the moves that a host has ceased to keep, until they are forgotten.
    by_keeper: HashMap<HostName, BTreeSet<MoveId>>,
}

/// Neither tally ever goes down.
#[derive(Debug, Default)]
pub(crate) struct Count {
    /// The highest that anybody has reported. It is what a move's ending stores.
    pub heard: Tally,
    /// What may be shown until then.
    pub kept: Tally,
    /// Nobody keeps the count of a move that has only ever been queued.
    has_begun: bool,
    keepers: BTreeMap<HostName, Keeper>,
}

#[derive(Debug)]
struct Keeper {
    stored: Tally,
    /// When it last stored more, or had nothing more to store.
    kept_up_at: Seconds,
}

/// Every leader picks the same. The third depends on the source, so that an evacuation busies few.
fn keepers<'a>(catalog: &'a Catalog, from: &'a HostName, to: &'a HostName) -> Vec<&'a HostName> {
    let onward = catalog.hosts.range::<HostName, _>((Excluded(from), Unbounded));
    let mut around = onward.chain(&catalog.hosts).map(|(host, _)| host);
    [from, to].into_iter().chain(around.find(|host| ![from, to].contains(host))).collect()
}

impl Tallies {
    pub(crate) fn get(&self, id: MoveId) -> Option<&Count> {
        self.counts.get(&id)
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = (MoveId, &Count)> {
        self.counts.iter().map(|(id, count)| (*id, count))
    }

    /// Starts counting for a move, or goes on with the keepers that it has now.
    pub(super) fn track(&mut self, catalog: &Catalog, from: &HostName, job: &Move, now: Seconds) {
        let count = self.counts.entry(job.id).or_default();
        count.has_begun |= job.admitted;
        count.keepers.clear();
        for host in keepers(catalog, from, &job.to.host) {
            let keeper = Keeper { stored: Tally::default(), kept_up_at: now };
            count.keepers.insert(host.clone(), keeper);
            self.by_keeper.entry(host.clone()).or_default().insert(job.id);
        }
    }

    /// What was sent stays true whoever leads.
    pub(super) fn inherit(&mut self, earlier: &Self) {
        for (id, count) in &mut self.counts {
            if let Some(earlier) = earlier.counts.get(id) {
                count.recall(earlier.heard, earlier.kept);
            }
        }
    }

    pub(super) fn retain(&mut self, is_wanted: impl Fn(MoveId, &Count) -> bool) {
        self.counts.retain(|id, count| is_wanted(*id, count));
        self.by_keeper.retain(|_, ids| {
            ids.retain(|id| self.counts.contains_key(id));
            !ids.is_empty()
        });
    }

    /// Takes an end's word for what a move has sent. Returns whether that is more than was known.
    pub(super) fn hear(&mut self, id: MoveId, tally: Tally) -> bool {
        self.counts.get_mut(&id).is_some_and(|count| {
            let has_risen = tally.bytes_sent > count.heard.bytes_sent;
            count.heard = count.heard.higher(tally);
            has_risen
        })
    }

    /// Takes in what `host` had stored before this leader met it. An earlier one may have shown
    /// all of that, and may have ended the move without it, however long ago.
    pub(super) fn recover(
        &mut self,
        catalog: &Catalog,
        host: &HostName,
        stored: &BTreeMap<MoveId, Tally>,
        now: Seconds,
    ) {
        for (id, tally) in stored {
            if let Some(entry) = catalog.moves.get(id).filter(|_| self.get(*id).is_none()) {
                self.track(catalog, &entry.from, &entry.job, now);
            }
            if let Some(count) = self.counts.get_mut(id).filter(|it| it.keepers.contains_key(host))
            {
                count.recall(*tally, *tally);
            }
        }
    }

    /// Takes in what `host` has stored, and lets each of its moves show what all keepers have.
    pub(super) fn confirm(
        &mut self,
        host: &HostName,
        stored: &BTreeMap<MoveId, Tally>,
        now: Seconds,
        is_down: impl Fn(&HostName) -> bool,
    ) {
        for id in self.by_keeper.get(host).into_iter().flatten() {
            if let Some(count) = self.counts.get_mut(id) {
                count.confirm(host, stored.get(id).copied().unwrap_or_default(), now, &is_down);
            }
        }
    }

    /// What `host` should have on disk: all of its moves that the registry does not account for.
    pub(crate) fn to_keep(&self, catalog: &Catalog, host: &HostName) -> BTreeMap<MoveId, Tally> {
        let wanted = self.by_keeper.get(host).into_iter().flatten().filter_map(|id| {
            let (count, entry) = (self.counts.get(id)?, catalog.moves.get(id)?);
            let is_open = entry.ending.as_ref().is_none_or(|it| count.exceeds(it.tally));
            (is_open && count.has_begun && count.keepers.contains_key(host))
                .then_some((*id, count.heard))
        });
        wanted.collect()
    }
}

impl Count {
    pub(crate) fn keepers(&self) -> impl Iterator<Item = &HostName> {
        self.keepers.keys()
    }

    pub(super) fn exceeds(&self, stored: Tally) -> bool {
        stored.higher(self.heard) != stored
    }

    fn recall(&mut self, heard: Tally, kept: Tally) {
        (self.heard, self.kept) = (self.heard.higher(heard), self.kept.higher(kept));
        self.has_begun |= heard != Tally::default();
    }

    fn confirm(
        &mut self,
        host: &HostName,
        stored: Tally,
        now: Seconds,
        is_down: impl Fn(&HostName) -> bool,
    ) {
        let Some(keeper) = self.keepers.get_mut(host) else { return };
        self.heard = self.heard.higher(stored);
        if stored.bytes_sent > keeper.stored.bytes_sent || stored == self.heard {
            keeper.kept_up_at = now;
        }
        keeper.stored = stored;
        let awaited = self.keepers.iter().filter(|(host, keeper)| {
            now - keeper.kept_up_at < KEEPER_PATIENCE_SECONDS && !is_down(host)
        });
        let least = awaited.map(|(_, it)| it.stored).min_by_key(|it| (it.bytes_sent, it.passes));
        self.kept = self.kept.higher(least.unwrap_or_default());
    }
}
