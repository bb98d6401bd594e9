//! Frozen views of an owner's image. Between two batches the image is one instant of the disk, and every
//! later batch saves the blocks that it overwrites.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Instant, SystemTime};

use super::Tracker;
use crate::replica::FrozenView;
use crate::state::RecoveryPoint;
use crate::storage::{block_on, unblock};
use crate::tracking::{Backlog, PeerTracker};
use crate::units::ByteRange;
use crate::write_op::WriteOp;

impl Tracker {
    /// Opens a reader of an instant that follows every write made so far. It blocks.
    #[expect(clippy::disallowed_methods, reason = "it blocks")]
    pub(crate) fn open_frozen_view(
        self: &Arc<Self>,
        pinned_bytes_max: u64,
    ) -> io::Result<Arc<FrozenView>> {
        self.apply_staged()?;
        let mut image = block_on(self.lock_between_batches())?;
        self.check_running()?;
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        let point = RecoveryPoint {
            position: self.position(self.applied_sequence()),
            taken_at: u64::try_from(now.as_millis()).unwrap_or(u64::MAX),
        };
        self.may_have_readers.store(true, Ordering::Relaxed);
        image.open_frozen_view(&self.directory, point, pinned_bytes_max)
    }

    /// Saves what the readers need of `bytes`, which a guest is about to trim. Once the trim is staged,
    /// every later write and flush would wait for all of that.
    pub(crate) async fn save_ahead_of_trim(&self, bytes: ByteRange) {
        if !self.may_have_readers.load(Ordering::Relaxed) {
            return;
        }
        let deadline = Instant::now() + self.directory.limits().trim_wait;
        let image = self.applying.lock().await;
        let readers = image.readers();
        (self.may_have_readers).store(!readers.is_empty(), Ordering::Relaxed);
        drop(image);
        for reader in readers {
            let bytes = bytes.clone();
            unblock(move || reader.save_ahead_of_trim(bytes, deadline)).await;
        }
    }

    /// Opens a reader of each tracker's disk, all at one instant. It blocks.
    ///
    /// No disk takes a write from before the first frozen view until after the last. So a write that is left
    /// out was acknowledged after all that are included had been sent, and none of those can depend on it.
    pub(crate) fn open_frozen_views(
        trackers: &[Arc<Self>],
        pinned_bytes_max: u64,
    ) -> io::Result<Vec<Arc<FrozenView>>> {
        // This leaves little to apply while the guests wait.
        trackers.iter().try_for_each(Self::apply_staged)?;
        let mut in_lock_order = Vec::from_iter(trackers);
        in_lock_order.sort_by_key(|tracker| Arc::as_ptr(tracker));
        let _no_writes = Vec::from_iter(in_lock_order.iter().map(|it| it.admission.turn.write()));
        (trackers.iter())
            .map(|tracker| tracker.open_frozen_view(pinned_bytes_max))
            .collect()
    }

    /// Has `backlog`, which must be that of `peer_tracker`, send one instant of the disk from the frozen view
    /// that this returns. See [`Backlog::may_request_instant`]. It creates a file, but waits for no batch.
    pub fn request_instant(
        &self,
        peer_tracker: &PeerTracker,
        backlog: &mut Backlog,
    ) -> io::Result<Arc<FrozenView>> {
        let peer = peer_tracker.peer();
        let frozen_view = FrozenView::for_stream(&self.image, &self.directory, peer)?;
        *peer_tracker.frozen_view.lock() = Arc::downgrade(&frozen_view);
        backlog.request_instant(Arc::clone(&frozen_view));
        Ok(frozen_view)
    }

    /// Saves what `writes` overwrite for the instants that streams are sending. Their batches must have
    /// been announced to the backlogs.
    pub(super) async fn save_for_instants(peer_trackers: &[Arc<PeerTracker>], writes: &[WriteOp]) {
        for peer_tracker in peer_trackers {
            let frozen_view = peer_tracker.frozen_view.lock().upgrade();
            if let Some(frozen_view) = frozen_view.filter(|it| it.keeps_any_of(writes)) {
                let writes = writes.to_vec();
                unblock(move || frozen_view.prepare_stream_for(&writes)).await;
            }
        }
    }

    /// Whether any frozen view's reader is connected. It blocks.
    #[expect(clippy::disallowed_methods, reason = "it blocks")]
    pub(crate) fn has_frozen_views(&self) -> bool {
        !block_on(self.applying.lock()).readers().is_empty()
    }

    /// Disconnects every frozen view's reader, for this reason. It blocks.
    #[expect(clippy::disallowed_methods, reason = "it blocks")]
    pub(crate) fn disconnect_readers(&self, why: &str) {
        block_on(self.applying.lock()).disconnect_all(why);
    }
}
