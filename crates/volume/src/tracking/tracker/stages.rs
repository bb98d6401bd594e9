//! The I/O of the three stages, and the flush, which is made of them.
//!
//! The tracker's task runs a stage when it is due. A caller that needs a stage's result runs the same
//! function itself, which saves it two changes of thread.

use std::io;
use std::sync::Arc;
use std::time::Instant;

use tidewater_ownership::Sequence;
use tokio::sync::SemaphorePermit;

use super::pipeline::{Pipeline, Sealing};
use super::{Logs, LogsGuard, Tracker};
use crate::crash;
use crate::error::VolumeError;
use crate::storage::{block_on, is_blocking, is_media_error, on_blocking_thread, unblock};
use crate::tracking::backlog::AppliedBatch;
use crate::tracking::intent_log::Entry;
use crate::tracking::staging_log::Batch;
use crate::units::BLOCK_BYTES;
use crate::write_op::WriteOp;

/// Writes that wait for room in the staging log are woken each time this much has reached the image.
const ROOM_STEP_BYTES: u64 = 128 << 10;

impl Tracker {
    /// Applies every staged write to the image. It blocks. After an error the writes stay staged.
    pub fn apply_staged(self: &Arc<Self>) -> io::Result<()> {
        block_on(self.log_and_apply(self.newest_sequence()))
    }

    /// Makes every applied batch durable. It blocks.
    pub fn sync_image(&self) -> io::Result<()> {
        block_on(self.sync())
    }

    /// Records in the intent log how much of the image is durable, unless the log says so already.
    /// This also closes the commit log. It blocks.
    pub fn record_sync(self: &Arc<Self>) -> io::Result<()> {
        block_on(self.log_sync())
    }

    /// Logs every staged write. This never blocks.
    pub(crate) async fn log_staged(self: &Arc<Self>) -> io::Result<()> {
        let wanted = self.newest_sequence();
        let is_logged = || self.pipeline.lock().logged() >= wanted;
        if !is_logged() {
            self.commit_through(wanted).await?;
        }
        if is_logged() {
            return Ok(());
        }
        let _place = self.await_place_on_thread().await;
        if is_logged() {
            return Ok(());
        }
        let this = Arc::clone(self);
        on_blocking_thread(async move { this.log_through(wanted).await }).await
    }

    /// Makes every staged write durable, and returns the newest batch among them. This never blocks.
    pub(crate) async fn flush(self: &Arc<Self>) -> io::Result<Sequence> {
        let wanted = self.update(Pipeline::want_flush);
        // After a fault a flush also tries the image again, so that writes are taken once it succeeds.
        let is_durable = move |this: &Self| {
            let pipeline = this.pipeline.lock();
            pipeline.is_durable(wanted) && pipeline.fault().is_none()
        };
        if !is_durable(self) {
            self.commit_through(wanted).await?;
        }
        if is_durable(self) {
            return self.image.check().map(|()| wanted);
        }
        let _place = self.await_place_on_thread().await;
        if !is_durable(self) {
            let this = Arc::clone(self);
            on_blocking_thread(async move {
                this.log_through(wanted).await?;
                if !is_durable(&this) {
                    this.log_and_apply(wanted).await?;
                    this.sync().await?;
                }
                io::Result::Ok(())
            })
            .await?;
        }
        self.image.check().map(|()| wanted)
    }

    /// Waits until a flush may use a blocking thread. An earlier flush may do its work meanwhile.
    ///
    /// A flush that has a thread already must not wait, because those ahead of it may need that thread.
    async fn await_place_on_thread(&self) -> Option<SemaphorePermit<'_>> {
        match is_blocking() {
            true => None,
            false => self.flushes_on_threads.acquire().await.ok(),
        }
    }

    /// Brings the batches up to `wanted` into the image.
    pub(super) async fn log_and_apply(self: &Arc<Self>, wanted: Sequence) -> io::Result<()> {
        if self.applied_sequence() < wanted {
            self.log_through(wanted).await?;
            self.apply_through(wanted).await?;
            self.compact_if_urgent().await;
        }
        Ok(())
    }

    /// Seals and logs the batches up to `wanted`.
    pub(super) async fn log_through(self: &Arc<Self>, wanted: Sequence) -> io::Result<()> {
        while self.pipeline.lock().logged() < wanted {
            let logs = self.lock_logs().await;
            if let Some(batch) = self.seal(&logs, wanted).await? {
                let sequence = batch.sequence;
                if let Err(error) = self.log(logs, batch).await {
                    self.advance(|pipeline| pipeline.fail_log(sequence, &error));
                    self.store_failure().await;
                    return Err(error);
                }
            }
        }
        Ok(())
    }

    /// Returns the oldest batch that is not logged, unless batch `wanted` is. Only the holder of the
    /// logs may ask.
    pub(super) async fn seal(
        &self,
        _logs: &Logs,
        wanted: Sequence,
    ) -> io::Result<Option<Arc<Batch>>> {
        loop {
            let progress = self.progress.notified();
            match self.update(|pipeline| (pipeline.logged() < wanted).then(|| pipeline.seal())) {
                None => return Ok(None),
                Some(Sealing::Sealed(batch)) => return Ok(Some(batch)),
                Some(Sealing::AfterWrite) => progress.await,
                Some(Sealing::AfterApplying(sequence)) => self.apply_through(sequence).await?,
            }
        }
    }

    /// Makes `batch` durable in the commit log if that is worthwhile, and otherwise records its intent.
    async fn log(self: &Arc<Self>, mut logs: LogsGuard, batch: Arc<Batch>) -> io::Result<()> {
        crash::point("batch-before-intent");
        logs.intents.sampler.note_batch(&batch);
        let wants_commit = self.wants_commit(&mut logs, &batch);
        if wants_commit && logs.commits.is_open() && self.commit(&mut logs, &batch).await? {
            return Ok(());
        }
        if wants_commit || logs.commits.is_open() || logs.intents.is_broken() {
            self.apply_logged(&logs).await?;
        }
        self.with_logs(logs, move |this, logs| {
            if wants_commit && !logs.commits.is_open() && this.open_and_commit(logs, &batch) {
                return Ok(());
            }
            this.close_commit_log(logs)?;
            this.record(logs, [batch.intent()])?;
            crash::point("batch-after-intent");
            this.update(|pipeline| pipeline.note_logged(batch.sequence, false));
            Ok(())
        })
        .await
    }

    /// Applies every logged batch. No other can be logged for as long as the caller holds the logs.
    pub(super) async fn apply_logged(&self, _logs: &Logs) -> io::Result<()> {
        let logged = self.pipeline.lock().logged();
        self.apply_through(logged).await
    }

    /// Applies the logged batches, unless batch `wanted`, which must be logged, is in the image.
    pub(super) async fn apply_through(&self, wanted: Sequence) -> io::Result<()> {
        if self.applied_sequence() >= wanted {
            return Ok(());
        }
        let image = self.applying.lock().await;
        if self.applied_sequence() >= wanted {
            return Ok(());
        }
        let batches = self.pipeline.lock().logged_batches();
        for reader in image.readers() {
            let writes = Vec::from_iter(batches.iter().flat_map(|batch| &batch.writes).cloned());
            unblock(move || reader.prepare_for(&writes)).await;
        }
        (self.apply(&batches).await)
            .inspect_err(|error| self.advance(|pipeline| pipeline.fail_apply(error)))
    }

    /// Writes `batches` to the image as if they were one, and then records them in the backlogs.
    async fn apply(&self, batches: &[Arc<Batch>]) -> io::Result<()> {
        self.check_running()?;
        let last = batches.last().expect("a batch is logged").sequence;
        let peer_trackers = self.peer_trackers();
        for peer_tracker in &peer_trackers {
            peer_tracker
                .change_backlog(move |backlog| backlog.begin_batch(last))
                .await;
        }
        let writes = batches.iter().flat_map(|batch| &batch.writes);
        let mut landed_bytes = 0;
        let on_landed = |bytes: u64| {
            landed_bytes += bytes.max(BLOCK_BYTES);
            if landed_bytes >= ROOM_STEP_BYTES {
                self.advance(|pipeline| pipeline.note_landed(std::mem::take(&mut landed_bytes)));
            }
        };
        let writes: Vec<_> = writes.cloned().collect();
        Self::save_for_instants(&peer_trackers, &writes).await;
        if let Err(error) = self.image.write_from_reserve(&writes, on_landed).await {
            return Err(self.give_up_if_lasting(writes, error).await);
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
        self.advance(|pipeline| pipeline.note_applied(last, Instant::now()));
        peer_trackers.iter().for_each(|peer| peer.notify());
        Ok(())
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

    /// Makes every applied batch durable.
    pub(super) async fn sync(&self) -> io::Result<()> {
        let (applied, synced) = self.update(|pipeline| (pipeline.applied(), pipeline.synced()));
        // The first sync also stands for the untracked writes, of which some may still be in flight.
        if synced.is_none() {
            self.image.drained().await?;
        }
        let image = Arc::clone(&self.image);
        unblock(move || image.sync()).await?;
        self.update(|pipeline| pipeline.note_synced(applied));
        Ok(())
    }

    /// See [`Tracker::record_sync`].
    pub(super) async fn log_sync(self: &Arc<Self>) -> io::Result<()> {
        let logs = self.lock_logs_between_batches().await?;
        self.with_logs(logs, |this, logs| {
            this.close_commit_log(logs)?;
            if this.pipeline.lock().synced() <= logs.synced {
                return Ok(());
            }
            this.record(logs, [])
        })
        .await
    }

    /// Makes `entries` durable in the intent log with one sync, after those that have been put off. A
    /// power cut before then may keep only the first few. It blocks.
    pub(super) fn record(
        &self,
        logs: &mut Logs,
        entries: impl IntoIterator<Item = Entry>,
    ) -> io::Result<()> {
        self.check_running()?;
        let (logged, applied, synced) =
            self.update(|pipeline| (pipeline.logged(), pipeline.applied(), pipeline.synced()));
        if logs.intents.is_broken() {
            if applied < logged {
                return Err(VolumeError::IntentLogAwaitsBatch { applied, logged }.into());
            }
            self.image.sync()?;
            logs.intents.rewrite(&self.peer_trackers(), applied, true)?;
            logs.commits.intents.clear();
        }
        let newly_synced = synced
            .filter(|_| synced > logs.synced)
            .map(|sequence| Entry::Synced { sequence });
        let committed = logs.commits.intents.drain(..);
        let samples = synced.and_then(|synced| logs.intents.sampler.note_synced(synced));
        let entries = Vec::from_iter(committed.chain(newly_synced).chain(samples).chain(entries));
        logs.intents.record(&entries)?;
        logs.synced = synced;
        Ok(())
    }
}
