//! Takes a cut across several disks, without making their guest wait.
//!
//! A write joins its disk's pipeline before it is acknowledged. So while the locks of all the pipelines
//! are held, the writes in them are closed under the order that a guest can observe: if a write is
//! among them, so is every write to any of the disks that was acknowledged before it began. The cut is
//! just the count of each pipeline's writes at that moment. Each standby's backlog later marks the
//! place at which its mirror queue reaches that count.

use std::sync::Arc;

use parking_lot::Mutex;
use tidewater_ownership::{CopyId, Cut};

use super::Tracker;
use crate::volume::Volume;

/// A cut that a backlog has yet to reach.
#[derive(Debug)]
pub(super) struct PendingCut {
    pub cut: Arc<Cut>,
    /// The value of [`super::Backpressure::written`] at the cut.
    pub cost_bytes: u64,
}

/// Passes the next cut to a backlog, whose own lock may be held during I/O.
pub(super) type CutInbox = Arc<Mutex<Option<PendingCut>>>;

/// Takes `cut` now, on each of the owners in `members` and for the standby that is named with it. This
/// never waits for I/O.
///
/// It returns false, and does nothing, unless every owner is serving and tracks writes for its standby.
/// An owner whose gate is closed may have handed its disk over, and would then lack later writes.
///
/// A stream drops its reference to `cut` once its standby has the mark, or can no longer get it. Only
/// one thread may take cuts.
pub fn take_cut(cut: &Arc<Cut>, members: &[(&Volume, CopyId)]) -> bool {
    let enter = |(volume, standby): &(&Volume, CopyId)| {
        let tracker = volume.tracker()?;
        let peer_tracker = tracker.peer_tracker(*standby)?;
        Some((tracker, peer_tracker))
    };
    let inside = members.iter().map(|(volume, _)| volume.gate().try_enter());
    let inside: Option<Vec<_>> = inside.collect();
    let entered: Option<Vec<_>> = members.iter().map(enter).collect();
    let (Some(_inside), Some(entered)) = (inside, entered) else {
        return false;
    };
    let trackers = Vec::from_iter(entered.iter().map(|(tracker, _)| &**tracker));
    Tracker::with_writes_held(&trackers, |index, cost_bytes| {
        let cut = Arc::clone(cut);
        *entered[index].1.cut_inbox.lock() = Some(PendingCut { cut, cost_bytes });
    });
    (entered.iter()).for_each(|(_, peer_tracker)| peer_tracker.notify());
    true
}
