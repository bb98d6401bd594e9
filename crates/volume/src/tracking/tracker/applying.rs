//! Writes logged batches to the image, and records them in the backlogs.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use tidewater_ownership::Sequence;
use tokio::sync::MutexGuard;

use super::Tracker;
use crate::checksums::Listing;
use crate::error::VolumeError;
use crate::image::{Room, WriteBatch};
use crate::storage::{block_on, is_media_error, unblock};
use crate::tracking::backlog::AppliedBatch;
use crate::tracking::batch::Batch;
use crate::tracking::change_index::Change;
use crate::tracking::refused_writes::{apply_committed, can_move_refused_blocks};
use crate::units::BLOCK_BYTES;
use crate::write_op::WriteOp;

/// Writes that wait for room are woken each time this much has reached the image.
const ROOM_STEP_BYTES: u64 = 128 << 10;
/// A slow drive wakes them after this long, however little it has written.
const ROOM_STEP_TIME: Duration = Duration::from_millis(10);

impl Tracker {
    /// Applies every staged write to the image. It blocks. After an error the writes stay staged.
    #[expect(clippy::disallowed_methods, reason = "it blocks")]
    pub fn apply_staged(self: &Arc<Self>) -> io::Result<()> {
        block_on(self.log_and_apply(self.newest_sequence()))
    }

    /// Brings the batches up to `wanted` into the image.
    pub(super) async fn log_and_apply(self: &Arc<Self>, wanted: Sequence) -> io::Result<()> {
        if self.applied_sequence() < wanted {
            self.log_through(wanted, |_| ()).await?;
            self.apply_through(wanted).await?;
            if let Err(error) = self.look_at_space() {
                tracing::debug!(%error, "cannot find out how much space is free");
            }
            self.compact_if_urgent().await;
        }
        Ok(())
    }

    /// Applies every batch that has been logged so far.
    pub(super) async fn apply_logged(&self) -> io::Result<()> {
        let logged = self.pipeline.lock().logged();
        self.apply_through(logged).await
    }

    /// Applies the logged batches, unless batch `wanted`, which must be logged, is in the image.
    pub(super) async fn apply_through(&self, wanted: Sequence) -> io::Result<()> {
        if self.applied_sequence() < wanted {
            let applying = self.applying.lock().await;
            if self.applied_sequence() < wanted {
                self.apply_with(&applying).await?;
            }
        }
        Ok(())
    }

    /// Holds the image and the backlogs at the end of a batch. Guests' writes and flushes go on meanwhile.
    pub(super) async fn lock_between_batches(&self) -> io::Result<MutexGuard<'_, ()>> {
        let applying = self.applying.lock().await;
        self.apply_with(&applying).await?;
        Ok(applying)
    }

    async fn apply_with(&self, _applying: &MutexGuard<'_, ()>) -> io::Result<()> {
        let batches = self.pipeline.lock().logged_batches();
        if batches.is_empty() {
            return Ok(());
        }
        let applied = match self.image.history().has_chain() {
            true => Box::pin(self.apply_saving_ahead(&batches)).await,
            false => self.apply(&batches).await,
        };
        applied.inspect_err(|error| self.advance(|pipeline| pipeline.fail_apply(error)))
    }

    /// Writes `batches` to the image as if they were one, and then records them in the backlogs.
    pub(super) async fn apply(&self, batches: &[Arc<Batch>]) -> io::Result<()> {
        self.check_running()?;
        let last = batches.last().expect("a batch is logged").sequence;
        let peer_trackers = self.peer_trackers();
        for peer_tracker in &peer_trackers {
            peer_tracker
                .change_backlog(move |backlog| backlog.begin_batch(last))
                .await;
        }
        let writes = batches.iter().flat_map(|batch| &batch.writes);
        let (mut landed_bytes, mut noted_at) = (0, Instant::now());
        let mut on_landed = |bytes: u64| {
            landed_bytes += bytes.max(BLOCK_BYTES);
            let now = self.write_depth.adapts().then(Instant::now);
            if landed_bytes >= ROOM_STEP_BYTES || now >= Some(noted_at + ROOM_STEP_TIME) {
                let bytes = std::mem::take(&mut landed_bytes);
                noted_at = now.unwrap_or(noted_at);
                self.advance(|pipeline| {
                    pipeline.note_landed(bytes);
                    if let Some(now) = now {
                        pipeline.ration_room(bytes, now);
                    }
                });
            }
        };
        let writes: Vec<_> = writes.cloned().collect();
        let sums = Vec::from_iter(batches.iter().flat_map(|it| &it.checksums).copied());
        let records_after = |from| self.listing_log().map(|log| Listing { log, from });
        let batch = WriteBatch::new(&writes)
            .with_sums(&sums)
            .listed_in(records_after(batches[0].sequence.0 - 1))
            .paced(&self.write_depth, &mut on_landed);
        let mut written = self.image.write(batch, Room::Reserve).await;
        if written.as_ref().is_err_and(is_media_error) || self.is_moving_blocks.load(SeqCst) {
            let (this, writes) = (
                self.this.upgrade().ok_or(VolumeError::Closed)?,
                writes.clone(),
            );
            written = unblock(move || this.move_refused_blocks(writes).unwrap_or(written)).await;
        }
        if let Err(error) = written {
            return Err(self.give_up_if_lasting(writes, error).await);
        }
        if let Some((sums, rest)) = self.image.checksums().zip(records_after(last.0)) {
            sums.note_applied(rest);
        }

        let mut cost_bytes = self.pipeline.lock().applied_cost_bytes();
        for batch in batches {
            cost_bytes += batch.cost_bytes();
            let applied = AppliedBatch {
                sequence: batch.sequence,
                cost_bytes,
            };
            for peer_tracker in &peer_trackers {
                let batch = Arc::clone(batch);
                peer_tracker
                    .change_backlog(move |backlog| backlog.record_batch(&batch.writes, applied))
                    .await;
            }
        }
        let changes = Vec::from_iter(batches.iter().map(|batch| Change::of(&batch.writes)));
        self.advance(|pipeline| pipeline.note_applied(last, changes, Instant::now()));
        peer_trackers.iter().for_each(|peer| peer.notify());
        Ok(())
    }

    /// Makes `writes` by moving their blocks off bad sectors, if that is possible. A move that has begun must be
    /// ended before any later batch is applied, because recovery would put its block over that. It blocks.
    fn move_refused_blocks(&self, writes: Vec<WriteOp>) -> Option<io::Result<()>> {
        let (directory, salt) = (&*self.directory, self.state.get().commits?);
        if !self.is_moving_blocks.load(SeqCst)
            && !can_move_refused_blocks(directory, &self.image, &writes)
        {
            return None;
        }
        self.is_moving_blocks.store(true, SeqCst);
        let moved =
            apply_committed(directory, &self.image, salt, writes).and_then(|()| directory.sync());
        self.is_moving_blocks.store(moved.is_err(), SeqCst);
        Some(moved)
    }

    /// Follows the `error` with which the image has refused `writes`. If a few bad sectors have done so for
    /// long, the copy is opened anew, and its recovery gets past them.
    async fn give_up_if_lasting(&self, writes: Vec<WriteOp>, error: io::Error) -> io::Error {
        if !is_media_error(&error) || !self.pipeline.lock().take_lasting_refusal() {
            return error;
        }
        let image = Arc::clone(&self.image);
        unblock(move || {
            if (image.apply_around_bad_sectors(&writes)).is_ok_and(|lacking| !lacking.is_empty()) {
                image.fail_for_refused_write(&error);
            }
            error
        })
        .await
    }
}
