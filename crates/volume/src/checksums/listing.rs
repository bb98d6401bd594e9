//! Lets the records of an owner's or a standby's log open their own blocks, so that applying them takes no sync.
//!
//! Invariant: a block that the log of checksums does not itself call open changes only while that log has a [`Listing`] which
//! reaches the block's record. Suppose that the listing names the records after 40, and that 41 writes block 7. After a power cut
//! recovery reads those records, and block 7 is unproven. A settling logs its checksum, and only then moves the listing past 41.
//!
//! A record that recovery cannot find makes the whole image unproven, so no way of losing a log makes a sound block look
//! damaged. To keep that rare, a log keeps the records of the listing, and [ends](Checksums::end_listing) it before it goes.

use std::io;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::Checksums;
use super::log::SumsEntry;
use super::state::Intent;
use crate::storage::unblock;
use crate::units::{BlockRange, Runs};
use crate::write_op::WriteOp;

/// The records of one log from some place on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Listing {
    pub log: ListingLog,
    /// For an owner it is the number of the record before them, and for a standby their offset.
    pub from: u64,
}

/// A log whose records are durable before their writes reach the image.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum ListingLog {
    Owner { salt: u64 },
    Standby { salt: u64, segment: u64 },
}

/// The listing that the log has, and the one that the next settling gives it.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Listings {
    pub stored: Option<Listing>,
    pub next: Option<Listing>,
}

impl Listings {
    fn reach(self, records: Listing) -> bool {
        let reaches = |it: Listing| it.log == records.log && it.from <= records.from;
        self.stored.is_some_and(reaches) && self.next.is_some_and(reaches)
    }
}

impl Checksums {
    /// Like [`Checksums::intend`], for `writes` that are among the durable `records`. Only a log's first batch takes a sync.
    pub(crate) async fn intend_listed(
        self: &Arc<Self>,
        writes: &[WriteOp],
        records: Listing,
    ) -> io::Result<Intent> {
        let mut intent =
            Intent::of_batch(&self.state, writes.iter().map(WriteOp::blocks).collect());
        let runs: Runs = std::mem::take(&mut intent.to_open);
        while !runs.is_empty() && !self.open_if_listed(&runs, records) {
            let this = Arc::clone(self);
            unblock(move || this.begin_listing(records)).await?;
        }
        Ok(intent)
    }

    fn open_if_listed(&self, runs: &Runs, records: Listing) -> bool {
        let mut state = self.state.lock();
        let is_listed = state.listings.reach(records);
        if is_listed {
            (state.open).extend(runs.iter().copied().map(BlockRange::numbers));
        }
        is_listed
    }

    fn begin_listing(&self, records: Listing) -> io::Result<()> {
        self.image()?.take_stamped_format()?;
        let settling = self.settling.lock();
        let mut state = self.state.lock();
        state.listings.next = Some(records);
        let has_another = state.listings.stored.is_some();
        drop(state);
        // A settling logs the blocks that only the other one calls open.
        if has_another {
            return self.settle_alone(&settling, true);
        }
        let mut log = self.log.lock();
        self.append(&mut log, vec![SumsEntry::Listed(Some(records))])?;
        self.state.lock().listings.stored = Some(records);
        Ok(())
    }

    /// Notes that the image has the writes of the records before `rest`, so that the next settling need not list those.
    pub(crate) fn note_applied(&self, rest: Listing) {
        let listings = &mut self.state.lock().listings;
        if let Some(next) = listings.next.as_mut().filter(|it| it.log == rest.log) {
            next.from = next.from.max(rest.from);
        }
    }

    /// Returns the records that recovery would need. This never waits for I/O.
    pub(crate) fn listing(&self) -> Option<Listing> {
        self.state.lock().listings.stored
    }

    /// Makes sure that recovery needs none of the records that have been applied. It blocks.
    pub(crate) fn shorten_listing(&self) -> io::Result<()> {
        self.settle_if(|state| state.listings.stored != state.listings.next)
    }

    /// Makes sure that recovery needs no record at all. It blocks.
    pub(crate) fn end_listing(&self) -> io::Result<()> {
        let settling = self.settling.lock();
        let mut state = self.state.lock();
        state.listings.next = None;
        let has_one = state.listings.stored.is_some();
        drop(state);
        match has_one {
            true => self.settle_alone(&settling, true),
            false => Ok(()),
        }
    }
}
