//! Raises an owner's durable sequence number, so that a rollback of its files can be noticed.
//!
//! Controllers and replicas remember the highest position at which they have seen a copy. A snapshot
//! of the copy that is put back later is recognized only if its position is lower. So the position
//! must rise after each write and each flush, even when no batch of writes would raise it.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use tidewater_ownership::{Position, Sequence};

use super::Volume;
use crate::state::ImageStamp;
use crate::storage::block_on;
use crate::tracking::Tracker;

impl Volume {
    /// Returns the position that a roll call may rely on.
    ///
    /// Files that were put back from a backup may have a newer position than their image. Such an owner claims only
    /// what its image is known to have, so it is rebuilt or waits for an operator.
    pub fn vouched_position(&self) -> Position {
        match self.state.stamp() {
            ImageStamp::TrustedUpTo(limit) => self.durable_position().min(limit),
            _ => self.durable_position(),
        }
    }

    /// Whether [`Volume::bump_durable_sequence`] has anything to do.
    pub fn needs_sequence_bump(&self) -> bool {
        self.written_since_bump.load(Ordering::Relaxed)
            || (self.flushed_since_bump.load(Ordering::Relaxed) && self.gate.is_open())
    }

    /// Stores a higher sequence number if the guest has written or flushed since the last call.
    ///
    /// The agent calls this before each report, and the controller and the replicas remember the
    /// number. A snapshot of this directory from before the write or the flush has a lower one, so
    /// it is recognized if it is ever put back. A flush counts too, because a snapshot of the block
    /// device may hold a write's sequence number and yet lack its data until the flush.
    pub fn bump_durable_sequence(&self) -> io::Result<()> {
        let _switching = self.switching.lock();
        // The destination of a cutover takes the position at which the gate was drained. With a tracker
        // only a batch raises that, and no batch is added behind a closed gate.
        let epochs = self.epochs();
        if epochs.asked > epochs.won && !self.gate.is_open() && self.tracker().is_none() {
            return Ok(());
        }
        let has_written = self.written_since_bump.swap(false, Ordering::Relaxed);
        let has_flushed = self.flushed_since_bump.swap(false, Ordering::AcqRel);
        if !has_written && !has_flushed {
            return Ok(());
        }
        self.store_higher_sequence(has_flushed).inspect_err(|_| {
            self.written_since_bump
                .fetch_or(has_written, Ordering::Relaxed);
            self.flushed_since_bump
                .fetch_or(has_flushed, Ordering::Relaxed);
        })
    }

    #[expect(clippy::disallowed_methods, reason = "it blocks")]
    fn store_higher_sequence(&self, has_flushed: bool) -> io::Result<()> {
        let Some(tracker) = self.tracker() else {
            if has_flushed {
                self.image.raise_sync_counter()?;
                if let Err(error) = self.sample_last_write(|| self.write_barrier.try_write()) {
                    tracing::warn!(%error, "cannot store a checksum of the last write");
                }
            }
            return self
                .state
                .update(|state| state.sequence = state.sequence.next());
        };
        let newest = tracker.newest_sequence();
        tracker.apply_staged()?;
        // A snapshot from before the flush may have the newest batch's record, and yet lack data.
        if has_flushed {
            if !block_on(self.add_batch_after(&tracker, newest))? {
                self.flushed_since_bump.store(true, Ordering::Relaxed);
            }
            tracker.apply_staged()?;
        }
        let sequence = tracker.applied_sequence();
        self.state
            .update(|state| state.sequence = state.sequence.max(sequence))
    }

    /// Follows a flush that began after `writes` writes.
    ///
    /// With a sync standby, an empty batch follows a flush that has needed a sync of the image. A snapshot of the owner's device from
    /// before the flush therefore has a lower position than the standby, which can then tell that
    /// the owner was rolled back. Without that batch, the snapshot would look like the result of
    /// an ordinary power cut, and the standby would give up the flushed writes.
    pub(crate) async fn mark_flush(
        &self,
        tracker: &Arc<Tracker>,
        flushed: Sequence,
        writes: u64,
    ) -> io::Result<()> {
        if self.sync_acks.standby().is_some()
            && tracker.proven_sequence() < flushed
            && self.writes_marked.load(Ordering::Acquire) < writes
            && (self.add_batch_after(tracker, tracker.newest_sequence())).await?
        {
            self.writes_marked.fetch_max(writes, Ordering::AcqRel);
        }
        // The image may have failed a sync while that batch was logged.
        self.image.check()
    }

    /// Logs batches until there is one after `sequence`. A batch is empty if the guest has not written
    /// meanwhile. Returns `false` if the gate was closed, or tracking stopped, before that was done.
    async fn add_batch_after(
        &self,
        tracker: &Arc<Tracker>,
        sequence: Sequence,
    ) -> io::Result<bool> {
        loop {
            tracker.log_staged().await?;
            let logged = tracker.front().logged;
            if logged > sequence {
                return Ok(true);
            }
            // A handoff relies on the sequence standing still once the gate has drained. So a
            // batch is added from inside the gate, as a write's would be.
            let inside = self.gate.try_enter().zip(self.write_barrier.try_read());
            if inside.is_none() || !tracker.require_batch_after(logged) {
                return Ok(false);
            }
        }
    }
}
