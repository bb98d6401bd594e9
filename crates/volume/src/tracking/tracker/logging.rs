//! Seals batches and appends them to the log, which is all that most flushes do.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::Instant;

use futures_util::future::join;
use tidewater_ownership::Sequence;
use tokio::sync::SemaphorePermit;

use super::Tracker;
use super::pipeline::{Contents, Pipeline, Sealing};
use crate::crash;
use crate::image::Image;
use crate::log::{Form, Log, Record, Start};
use crate::state::{LOG_FILE, StateFile};
use crate::storage::{
    Directory, Word, block_on, file_clock, is_blocking, is_out_of_space, on_blocking_thread,
    unblock,
};
use crate::tracking::batch::Batch;

/// A log that is too short grows by this factor.
const GROWTH_FACTOR: u64 = 8;
/// A log takes at most one part in this many of its disk's size, and of its drive's free space.
const SHARE: u64 = 16;

impl Tracker {
    /// Logs every staged write. This never blocks.
    pub(crate) async fn log_staged(self: &Arc<Self>) -> io::Result<()> {
        self.log_through(self.newest_sequence(), |_| ()).await
    }

    /// Makes every staged write durable, and returns the newest batch among them. This never blocks.
    pub(crate) async fn flush(self: &Arc<Self>) -> io::Result<Sequence> {
        self.flush_beside(|_| ()).await
    }

    /// Like [`Tracker::flush`]. It calls `on_sealed` with each batch that it is about to log.
    pub(crate) async fn flush_beside(
        self: &Arc<Self>,
        on_sealed: impl Fn(Sequence),
    ) -> io::Result<Sequence> {
        let (wanted, bare) =
            self.update(|pipeline| (pipeline.want_flush(), pipeline.unsynced_bare()));
        let logged = self.log_through(wanted, on_sealed);
        match bare.filter(|_| !is_blocking() && !self.image.has_sync_counter()) {
            // Earlier batches went to the image without their data being logged, so both files are synced at once.
            Some(bare) => {
                let (logged, synced) = Box::pin(join(logged, self.sync_through(bare))).await;
                logged.and(synced)?;
            }
            None => logged.await?,
        }
        if !self.is_flushed(wanted) {
            Box::pin(self.sync_through(wanted)).await?;
        }
        self.image.check().map(|()| wanted)
    }

    /// After a fault a flush also tries the image again, so that writes are taken once it succeeds.
    fn is_flushed(&self, sequence: Sequence) -> bool {
        let pipeline = self.pipeline.lock();
        pipeline.is_durable(sequence) && pipeline.fault().is_none()
    }

    /// Makes the batches up to `wanted` durable in the image, on a thread that may block.
    async fn sync_through(self: &Arc<Self>, wanted: Sequence) -> io::Result<()> {
        let _place = self.await_place_on_thread().await;
        if self.is_flushed(wanted) {
            return Ok(());
        }
        let this = Arc::clone(self);
        on_blocking_thread(async move {
            this.log_and_apply(wanted).await?;
            // Later flushes can then share this sync, but a slow drive would take too long.
            if !this.image.is_drive_slow() || this.fault().is_some() {
                this.apply_logged().await?;
            }
            this.sync().await
        })
        .await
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

    /// Seals and logs the batches up to `wanted`. It stays on this thread unless the image or the log must first make room.
    pub(super) async fn log_through(
        self: &Arc<Self>,
        wanted: Sequence,
        on_sealed: impl Fn(Sequence),
    ) -> io::Result<()> {
        if self.try_to_log(wanted, on_sealed).await? {
            return Ok(());
        }
        Box::pin(async {
            let _place = self.await_place_on_thread().await;
            if self.pipeline.lock().logged() >= wanted {
                return Ok(());
            }
            let this = Arc::clone(self);
            on_blocking_thread(async move { this.try_to_log(wanted, |_| ()).await.map(drop) }).await
        })
        .await
    }

    /// Logs the batches up to `wanted`, and returns `false` if that needs a thread which may block. Callers that
    /// arrive together share one append.
    async fn try_to_log(
        self: &Arc<Self>,
        wanted: Sequence,
        on_sealed: impl Fn(Sequence),
    ) -> io::Result<bool> {
        loop {
            let logged = self.logged.notified();
            if self.pipeline.lock().logged() >= wanted {
                return Ok(true);
            }
            let mut log = tokio::select! {
                biased;
                log = self.log.lock() => log,
                () = logged => continue,
            };
            let progress = self.progress.notified();
            match self.update(|pipeline| (pipeline.logged() < wanted).then(|| pipeline.seal())) {
                None => {}
                Some(Sealing::AfterWrites) => progress.await,
                Some(Sealing::AfterApplying(_)) if !is_blocking() => return Ok(false),
                Some(Sealing::AfterApplying(holder)) => {
                    Box::pin(self.apply_through(holder)).await?
                }
                Some(Sealing::Sealed(batch)) => {
                    on_sealed(batch.sequence);
                    match self.log_batch(&mut log, &batch).await {
                        Ok(true) => {}
                        Ok(false) => return Ok(false),
                        Err(error) => {
                            self.advance(|pipeline| pipeline.fail_log(batch.sequence, &error));
                            // The threads that may block could all be waiting for the log.
                            drop(log);
                            let image = Arc::clone(&self.image);
                            unblock(move || image.store_failure()).await;
                            return Err(error);
                        }
                    }
                }
            }
        }
    }

    /// Like [`Tracker::append_if_open`], but makes room in the log if this thread may block.
    async fn log_batch(self: &Arc<Self>, log: &mut Option<Log>, batch: &Batch) -> io::Result<bool> {
        crash::point("batch-before-intent");
        self.check_running()?;
        self.image.check()?;
        let is_logged = self.append_if_open(log, batch).await?;
        if is_logged || !is_blocking() {
            return Ok(is_logged);
        }
        Box::pin(async {
            self.settle().await?;
            if !self.append_if_open(log, batch).await? {
                let _index = self.lock_index().await;
                self.restart_log(log, batch)?;
            }
            Ok(true)
        })
        .await
    }

    /// Logs `batch`, and returns `false` if the log cannot take it.
    async fn append_if_open(&self, log: &mut Option<Log>, batch: &Batch) -> io::Result<bool> {
        let Some(log) = log.as_mut().filter(|it| it.form() == form_for(&self.state)) else {
            return Ok(false);
        };
        match self.append(log, batch).await {
            Ok(Some(contents)) => self.note_logged(log, batch, contents),
            Ok(None) => return Ok(false),
            // A file system that copies on write needs the reserve.
            Err(error) if is_out_of_space(&error) => return Ok(false),
            Err(error) => return Err(error),
        }
        Ok(true)
    }

    /// Appends the record of `batch`, and returns what that holds, unless the log cannot take it.
    async fn append(&self, log: &mut Log, batch: &Batch) -> io::Result<Option<Contents>> {
        let (settled, mut contents) =
            self.update(|pipeline| (pipeline.settled(), pipeline.contents_for(batch)));
        log.settle(settled);
        let mut record = batch.record();
        let bytes = log.form().frame_bytes(&record);
        if contents != Contents::Bare
            && bytes > log.length() / 4
            && self.grown_bytes(log) > log.length()
        {
            self.update(Pipeline::want_room_in_log);
        }
        // An image on another volume must hold every flushed write itself, because no log is replayed into
        // one that may have parted from it.
        if (bytes > log.length() / 2 || self.image.has_sync_counter()) && !batch.writes.is_empty() {
            contents = Contents::Bare;
        }
        if contents == Contents::Bare {
            record = Record::without_data(record.header);
        }
        let began = file_clock();
        if !log.append(&record).await? {
            return Ok(None);
        }
        self.state.witness().set(Word::LogWritten, began);
        Ok(Some(contents))
    }

    fn note_logged(&self, log: &Log, batch: &Batch, contents: Contents) {
        match contents {
            Contents::Bare => crash::point("batch-after-intent"),
            Contents::Data | Contents::Proof => crash::point("batch-after-commit"),
        }
        self.update(|pipeline| {
            pipeline.note_logged(batch.sequence, contents);
            if log.form() == Form::Stamped && contents != Contents::Bare {
                pipeline.want_receipt(Instant::now());
            }
            if log.is_half_full() {
                pipeline.want_room_in_log();
            }
        });
        self.logged.notify_waiters();
    }

    /// Gives an idle log its receipt. One that is in use has a later record to vouch for the last.
    pub(super) async fn write_receipt(&self) -> io::Result<()> {
        let mut log = self.log.lock().await;
        match log.as_mut() {
            Some(log) if self.update(Pipeline::is_receipt_next) => log.write_receipt().await,
            _ => Ok(()),
        }
    }

    /// Replaces a log that is full, broken or of an old form with one that has `batch`. All earlier batches must be settled,
    /// and the caller must hold the index. It blocks.
    #[expect(clippy::disallowed_methods, reason = "it blocks")]
    fn restart_log(&self, log: &mut Option<Log>, batch: &Batch) -> io::Result<()> {
        self.check_running()?;
        let wanted_bytes = log.as_ref().map_or(0, |log| self.grown_bytes(log));
        let grown_bytes = if can_afford(&*self.directory, wanted_bytes)? {
            wanted_bytes
        } else {
            0
        };
        let mut stamped_bytes = log.as_ref().map_or(0, Log::stamped_bytes);
        self.close_settled_log(log)?;
        let (directory, form) = (&*self.directory, form_for(&self.state));
        let bare_bytes = form.frame_bytes(&Record::without_data(batch.record().header));
        let bytes = directory
            .limits()
            .log_bytes_min
            .max(grown_bytes)
            .max(4 * bare_bytes);
        let logged = self.pipeline.lock().logged();
        let (salt, new, contents) = directory.reserve().spend(bytes, || {
            let salt = directory.salt()?;
            let start = Start {
                form,
                salt,
                after: logged,
                bytes,
                stamped_bytes: std::mem::take(&mut stamped_bytes),
            };
            let mut new = Log::create(directory, Path::new(LOG_FILE), start)?;
            let contents = block_on(self.append(&mut new, batch))?;
            Ok((salt, new, contents.expect("a new log has room")))
        })?;
        directory.sync()?;
        self.state.update(|state| state.commits = Some(salt))?;
        *self.stamped_salt.lock() = (form == Form::Stamped).then_some(salt);
        self.note_logged(log.insert(new), batch, contents);
        Ok(())
    }

    fn close_settled_log(&self, log: &mut Option<Log>) -> io::Result<()> {
        let (settled, logged) = self.update(|pipeline| (pipeline.settled(), pipeline.logged()));
        assert_eq!(settled, logged, "recovery needs none of the records");
        self.image.sync_and_end_listing()?;
        crash::point("commits-before-close");
        *log = None;
        self.state.update(|state| state.commits = None)
    }

    /// Settles and closes the log, so that the copy can be opened without it. It blocks.
    #[expect(clippy::disallowed_methods, reason = "it blocks")]
    pub(crate) fn close_log(self: &Arc<Self>) -> io::Result<()> {
        let mut log = block_on(self.log.lock());
        block_on(self.settle())?;
        self.close_settled_log(&mut log)
    }

    fn grown_bytes(&self, log: &Log) -> u64 {
        let bytes_max = log_bytes_max(&*self.directory, &self.image);
        (GROWTH_FACTOR * log.length()).min(bytes_max)
    }

    /// Lengthens a log that has been short of room, unless its disk is small or its drive is nearly full.
    pub(super) async fn grow_log(self: &Arc<Self>) -> io::Result<()> {
        let log = self.log.lock().await;
        let Some(open) = log
            .as_ref()
            .filter(|log| self.grown_bytes(log) > log.length())
        else {
            return Ok(());
        };
        // The index keeps the log from being started over. Guests' flushes must not wait for it.
        let Ok(index) = Arc::clone(&self.index).try_lock_owned() else {
            return Ok(());
        };
        let bytes = self.grown_bytes(open);
        let growth = open.growth(bytes);
        drop(log);
        let prepared = self.with_index(index, move |this, _| {
            this.check_running()?;
            (can_afford(&*this.directory, bytes)?.then(|| growth.prepare().map(|()| growth)))
                .transpose()
        });
        if let Some(growth) = prepared.await?
            && let Some(log) = &mut *self.log.lock().await
        {
            log.extend(&growth);
        }
        Ok(())
    }
}

/// Returns the form that a log should have, if the next update of `state` names it.
pub(super) fn form_for(state: &StateFile) -> Form {
    match state.allows_stamps() {
        true => Form::Stamped,
        false => Form::Framed,
    }
}

/// Returns the size of a new tracker's log. On a slow drive a small one would fill before it had grown, and each new
/// start would then hold up a flush for seconds (`journal/slow-source.md`).
pub(super) fn first_log_bytes(
    directory: &dyn Directory,
    image: &Image,
    wanted_bytes: u64,
) -> io::Result<u64> {
    let least = directory.limits().log_bytes_min;
    let bytes = match image.is_drive_slow() {
        true => log_bytes_max(directory, image),
        false => log_bytes_max(directory, image).min(wanted_bytes),
    };
    let is_large = bytes > least && can_afford(directory, bytes)?;
    Ok(if is_large { bytes } else { least })
}

fn log_bytes_max(directory: &dyn Directory, image: &Image) -> u64 {
    (image.size_bytes() / SHARE).min(directory.limits().log_bytes)
}

fn can_afford(directory: &dyn Directory, log_bytes: u64) -> io::Result<bool> {
    Ok(directory.reserve().is_whole() && directory.free_bytes()? >= SHARE * log_bytes)
}
