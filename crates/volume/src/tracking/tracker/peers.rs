//! Adds and drops the peers' backlogs, and records their checkpoints. All of it blocks.

#![expect(clippy::disallowed_methods, reason = "nothing here is asynchronous")]

use std::io;
use std::sync::Arc;
use std::time::Instant;

use tidewater_ownership::CopyId;

use super::Tracker;
use crate::crash;
use crate::error::VolumeError;
use crate::storage::block_on;
use crate::tracking::backlog::{AppliedBatch, Backlog, CheckpointDelta, ResumeState};
use crate::tracking::change_index::Entry;
use crate::tracking::peer_tracker::PeerTracker;
use crate::units::{BlockBitmap, BlockRange, PackedBlocks, Runs, block_count};

impl Tracker {
    /// Durably gives `resume_state.peer` a new backlog, in place of any that it had. The backlog
    /// holds the `unreplicated` blocks and every block from the durable cursor on.
    pub fn reset_peer_tracker(
        &self,
        resume_state: ResumeState,
        unreplicated: impl Into<PackedBlocks>,
    ) -> io::Result<Arc<PeerTracker>> {
        let new = self.store_backlogs(&[], &[(resume_state, unreplicated.into())]);
        Ok(new?.pop().expect("the backlog is new"))
    }

    /// Makes `backlogs` durable with one sync. Each adds to its peer's tracker in `begun`, or else is like
    /// [`Tracker::reset_peer_tracker`]. Returns the new trackers, and fails if one that was begun is gone.
    pub(in crate::tracking) fn store_backlogs(
        &self,
        begun: &[Arc<PeerTracker>],
        backlogs: &[(ResumeState, PackedBlocks)],
    ) -> io::Result<Vec<Arc<PeerTracker>>> {
        let (mut entries, mut extended, mut new) = (Vec::new(), Vec::new(), Vec::new());
        for &(resume_state, ref blocks) in backlogs {
            if let Some(begun) = begun.iter().find(|it| it.peer() == resume_state.peer) {
                extended.push((begun, resume_state, blocks));
                entries.push(Entry::CheckpointCompleted(CheckpointDelta {
                    resume_state,
                    forget: PackedBlocks::default(),
                    keep: blocks.clone(),
                }));
            } else {
                let dirty = BlockBitmap::new(block_count(self.image.size_bytes()));
                dirty.set_packed(blocks, resume_state.durable_cursor);
                new.push((resume_state, dirty));
                entries.push(Entry::PeerTracker {
                    resume_state,
                    unreplicated: blocks.clone(),
                });
            }
        }
        let mut index = block_on(self.lock_index());
        let _image = block_on(self.lock_between_batches())?;
        if !begun.iter().all(|begun| self.is_live(begun)) {
            return Err(VolumeError::TrackingStopped.into());
        }
        self.record(&mut index, || entries)?;
        for (begun, resume_state, blocks) in extended {
            begun.backlog().extend(resume_state, blocks);
        }
        let applied = self.update(|pipeline| AppliedBatch {
            sequence: pipeline.applied(),
            cost_bytes: pipeline.applied_cost_bytes(),
        });
        let mut peer_trackers = self.peer_trackers.lock();
        let add = |(resume_state, dirty)| {
            let backlog = Backlog::new(resume_state, dirty, applied, self.directory.limits());
            let peer_tracker = PeerTracker::new(backlog, &self.image);
            peer_trackers.retain(|old| old.peer() != peer_tracker.peer());
            peer_trackers.push(Arc::clone(&peer_tracker));
            peer_tracker
        };
        Ok(new.into_iter().map(add).collect())
    }

    /// Durably gives `heir` the backlog of the peer `retired`, if there is one. Neither may have a stream, and the disk must not grow meanwhile.
    ///
    /// The new backlog records every later write before it is given the earlier ones, and gets its checkpoint last.
    pub fn bequeath_backlog(&self, retired: CopyId, heir: CopyId) -> io::Result<()> {
        let Some(old) = self.peer_tracker(retired) else {
            return Ok(());
        };
        let complete = old.backlog().resume_state().transferred_to(heir);
        let unfinished = ResumeState {
            durable_checkpoint: 0,
            ..complete
        };
        let new = [self.reset_peer_tracker(unfinished, PackedBlocks::default())?];
        let last_checkpoint_number = old.backlog().last_checkpoint_number();
        new[0].backlog().last_checkpoint_number = last_checkpoint_number;
        let mut rest = BlockRange::new(0, complete.durable_cursor);
        loop {
            let part = old.backlog().large_part(&mut rest);
            if rest.is_empty() {
                crash::point("record-before-heir");
                return self.store_backlogs(&new, &[(complete, part)]).map(drop);
            }
            self.store_backlogs(&new, &[(unfinished, part)])?;
        }
    }

    /// Whether `peer_tracker` has been neither dropped nor replaced.
    fn is_live(&self, peer_tracker: &Arc<PeerTracker>) -> bool {
        (self.peer_tracker(peer_tracker.peer())).is_some_and(|it| Arc::ptr_eq(&it, peer_tracker))
    }

    /// Durably adds `blocks` to every backlog, although nobody has written them. No stream may be running.
    pub(crate) fn record_changes(&self, blocks: &Runs) -> io::Result<()> {
        let mut index = block_on(self.lock_index());
        let _image = block_on(self.lock_between_batches())?;
        let peer_trackers = self.peer_trackers();
        let entries = peer_trackers
            .iter()
            .map(|peer_tracker| Entry::Unreplicated {
                peer: peer_tracker.peer(),
                blocks: blocks.clone().into(),
            });
        self.record(&mut index, || entries)?;
        for peer_tracker in &peer_trackers {
            blocks
                .iter()
                .for_each(|run| peer_tracker.backlog().mark_changed(*run));
        }
        Ok(())
    }

    /// Durably forgets the samples that recovery has found, so that the image may change without a batch.
    pub(crate) fn withdraw_samples(&self) -> io::Result<()> {
        self.record(&mut block_on(self.lock_index()), || {
            [Entry::Samples(Vec::new())]
        })
    }

    /// Drops the tracker of every peer that is not in `kept`, and returns how many are left.
    pub fn retain_peer_trackers(&self, kept: &[CopyId]) -> io::Result<usize> {
        for peer in self
            .peer_trackers()
            .iter()
            .map(|peer_tracker| peer_tracker.peer())
            .filter(|peer| !kept.contains(peer))
        {
            let mut index = block_on(self.lock_index());
            self.record(&mut index, || [Entry::Dropped { peer }])?;
            self.peer_trackers
                .lock()
                .retain(|peer_tracker| peer_tracker.peer() != peer);
        }
        Ok(self.peer_trackers.lock().len())
    }

    /// Durably gives up every backlog, so that each peer is compared by hash. Only the count of the bytes that
    /// a peer has been sent is kept.
    pub(crate) fn distrust_backlogs(&self) -> io::Result<()> {
        let mut kept = Vec::new();
        for peer_tracker in self.peer_trackers() {
            let bytes_sent = peer_tracker.backlog().resume_state().bytes_sent;
            if bytes_sent > 0 {
                let resume_state = ResumeState {
                    bytes_sent,
                    ..ResumeState::new(peer_tracker.peer(), self.directory.salt()?, true)
                };
                self.reset_peer_tracker(resume_state, PackedBlocks::default())?;
                kept.push(peer_tracker.peer());
            }
        }
        self.retain_peer_trackers(&kept).map(drop)
    }

    /// Records durably that the peer has made checkpoint `number` durable, so that the blocks which
    /// the checkpoint covers are not sent again.
    pub fn complete_checkpoint(
        self: &Arc<Self>,
        peer_tracker: &Arc<PeerTracker>,
        number: u64,
    ) -> io::Result<()> {
        // The index is released after each part, so that batches can be settled.
        while peer_tracker.backlog().has_checkpoint_up_to(number) {
            let mut index = block_on(self.lock_index());
            let complete = || peer_tracker.backlog().complete_checkpoint(number);
            if !self.is_live(peer_tracker) {
                complete();
                continue;
            }
            crash::point("checkpoint-before-settle");
            self.record(&mut index, || complete().map(Entry::CheckpointCompleted))?;
            crash::point("checkpoint-after-settle");
            if index.file.needs_compaction() {
                self.update(|pipeline| pipeline.want_sync(Instant::now()));
            }
            drop(index);
            block_on(self.compact_if_urgent());
        }
        Ok(())
    }
}
