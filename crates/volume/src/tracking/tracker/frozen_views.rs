//! Frozen views of an owner's image. Between two batches the image is one instant of the disk, and every
//! later batch saves the blocks that it overwrites.

use std::io;
use std::sync::Arc;
use std::time::SystemTime;

use super::Tracker;
use crate::history::{FrozenView, Opener, Terms};
use crate::state::RecoveryPoint;
use crate::storage::block_on;
use crate::tracking::Backlog;

impl Tracker {
    /// Opens a reader of an instant that follows every write made so far. It blocks.
    #[expect(clippy::disallowed_methods, reason = "it blocks")]
    pub(crate) fn open_frozen_view(self: &Arc<Self>, terms: Terms) -> io::Result<Arc<FrozenView>> {
        self.prepare_frozen_view(terms)?;
        let _applying = block_on(self.lock_between_batches())?;
        self.check_running()?;
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        let point = RecoveryPoint {
            position: self.position(self.applied_sequence()),
            taken_at: u64::try_from(now.as_millis()).unwrap_or(u64::MAX),
        };
        FrozenView::open(&self.image, Opener::Owner, point, terms)
    }

    /// Leaves little for [`Tracker::open_frozen_view`] to do while writes wait.
    fn prepare_frozen_view(self: &Arc<Self>, terms: Terms) -> io::Result<()> {
        if terms.may_last {
            self.image.history().prepare(&self.image)?;
        }
        self.apply_staged()
    }

    /// Opens a reader of each tracker's disk, all at one instant. It blocks.
    ///
    /// No disk takes a write from before the first frozen view until after the last. So a write that is left
    /// out was acknowledged after all that are included had been sent, and none of those can depend on it.
    pub(crate) fn open_frozen_views(
        trackers: &[Arc<Self>],
        terms: Terms,
    ) -> io::Result<Vec<Arc<FrozenView>>> {
        (trackers.iter()).try_for_each(|it| it.prepare_frozen_view(terms))?;
        let mut in_lock_order = Vec::from_iter(trackers);
        in_lock_order.sort_by_key(|tracker| Arc::as_ptr(tracker));
        let _no_writes = Vec::from_iter(in_lock_order.iter().map(|it| it.admission.turn.write()));
        (trackers.iter())
            .map(|tracker| tracker.open_frozen_view(terms))
            .collect()
    }

    /// Has `backlog`, which must be that of a peer, send one instant of the disk from the frozen view that this returns.
    /// Only the stream knows its position. See [`Backlog::may_request_instant`]. It creates a file, but waits for no batch.
    pub fn request_instant(&self, backlog: &mut Backlog) -> io::Result<Arc<FrozenView>> {
        let frozen_view = FrozenView::open(
            &self.image,
            Opener::Stream,
            RecoveryPoint::default(),
            u64::MAX.into(),
        )?;
        backlog.request_instant(Arc::clone(&frozen_view));
        Ok(frozen_view)
    }

    /// Whether the reader of an owner's view or of a backup is connected, or there is a snapshot. Batches make the saving of old blocks much faster.
    pub(crate) fn has_frozen_views(&self) -> bool {
        let views = self.image.history().views();
        (views.iter()).any(|it| matches!(it.opener(), Opener::Owner | Opener::Backup))
            || self.image.history().has_snapshots()
    }
}
