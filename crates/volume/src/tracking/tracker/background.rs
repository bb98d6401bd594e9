//! The tracker's two background threads. One applies staged batches, and the other syncs the image
//! and compacts the intent log.

use std::io;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use tokio::sync::futures::Notified;

use super::Tracker;
use crate::storage::unblock;

/// How long a write that nobody waits for stays staged, so that later writes can share its sync of
/// the intent log. The value is a judgement, and was not measured.
const BATCH_DELAY: Duration = Duration::from_millis(5);
/// How long the image may hold unsynced writes, which are sent again after a crash.
/// `journal/data-path.md` measures the stalls at this interval, but records no comparison with
/// another.
const SYNC_INTERVAL: Duration = Duration::from_millis(2200);
/// The pause after a batch could not be applied.
const RETRY_INTERVAL: Duration = Duration::from_millis(200);

impl Tracker {
    /// Starts the threads that apply batches and sync the image, unless they have been started. A
    /// simulation does not call this, and takes those steps itself.
    pub fn run_in_background(self: &Arc<Self>) -> io::Result<()> {
        if !self.is_in_background() {
            let applier = Arc::clone(self);
            std::thread::Builder::new()
                .name("apply".into())
                .spawn(move || applier.keep_applying_staged())?;
            // Two streams that start at once may each get here, and a second thread does no harm.
            self.this.get_or_init(|| Arc::downgrade(self));
            self.sync_soon();
        }
        Ok(())
    }

    /// Starts the thread that syncs the image, unless it is running. That thread lasts only while
    /// there is something to sync, because most disks are idle.
    pub(super) fn sync_soon(&self) {
        let Some(syncer) = self.this.get().and_then(Weak::upgrade) else {
            return;
        };
        if !std::mem::replace(&mut self.shared.lock().has_syncer, true)
            && let Err(error) = std::thread::Builder::new()
                .name("sync".into())
                .spawn(move || syncer.keep_syncing())
        {
            tracing::warn!(%error, "cannot sync the image until the next write");
            self.shared.lock().has_syncer = false;
        }
    }

    /// Whether [`Tracker::run_in_background`] has been called.
    pub(crate) fn is_in_background(&self) -> bool {
        self.this.get().is_some()
    }

    /// Returns a future that ends when more staged writes have reached the image or become durable,
    /// or when that has failed.
    pub(crate) fn progress(&self) -> Notified<'_> {
        self.progress.notified()
    }

    /// Asks the background thread to apply the staged writes now, because somebody is waiting for
    /// them. Returns whether there are any.
    pub(crate) fn request_apply(&self) -> bool {
        let mut shared = self.shared.lock();
        let is_pending = shared.staging_log.waiting_since().is_some();
        if is_pending {
            shared.is_apply_requested = true;
            self.apply_due.notify_one();
        }
        is_pending
    }

    /// Like [`Tracker::flush`], but waits for the background thread.
    pub(crate) async fn flush_in_background(self: &Arc<Self>) -> io::Result<()> {
        let wanted = self.want_flush();
        self.request_apply();
        loop {
            let progress = self.progress();
            let (is_durable, is_coming) = {
                let shared = self.shared.lock();
                let is_coming = shared.applied < wanted && shared.fault.is_none() && !shared.halted;
                (shared.durable >= Some(wanted), is_coming)
            };
            if is_durable {
                return self.image.check();
            } else if !is_coming {
                let tracker = Arc::clone(self);
                return unblock(move || tracker.flush_through(wanted)).await;
            }
            progress.await;
        }
    }

    fn keep_applying_staged(&self) {
        loop {
            let mut shared = self.shared.lock();
            while !shared.halted {
                let is_urgent = shared.is_apply_requested || shared.staging_log.is_filling();
                match shared.staging_log.waiting_since() {
                    None => self.apply_due.wait(&mut shared),
                    Some(since) if is_urgent || since.elapsed() >= BATCH_DELAY => break,
                    Some(since) => {
                        self.apply_due.wait_until(&mut shared, since + BATCH_DELAY);
                    }
                }
            }
            if shared.halted {
                return;
            }
            shared.is_apply_requested = false;
            drop(shared);
            if let Err(error) = self.apply_staged() {
                tracing::error!(%error, "cannot apply the guest's staged writes; will try again");
                std::thread::sleep(RETRY_INTERVAL);
            }
        }
    }

    /// Syncs the image at each interval until all of it is durable.
    fn keep_syncing(&self) {
        let mut due = Instant::now() + SYNC_INTERVAL;
        loop {
            std::thread::sleep(due.saturating_duration_since(Instant::now()));
            if self.shared.lock().halted {
                return;
            }
            due = Instant::now() + SYNC_INTERVAL;
            // A shorter intent log can take over only after a sync that follows its beginning.
            self.compact();
            if let Err(error) = self.sync_image().and_then(|()| self.record_sync()) {
                tracing::warn!(%error, "cannot sync the image");
            }
            self.compact();
            let mut shared = self.shared.lock();
            if shared.synced == Some(shared.applied) {
                shared.has_syncer = false;
                return;
            }
        }
    }
}
