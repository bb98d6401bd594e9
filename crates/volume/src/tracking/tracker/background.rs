//! The tracker's two background threads. One applies staged batches, and the other syncs the image.

use std::io;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use super::{Shared, Tracker};
use crate::tracking::peer_tracker::PeerTracker;

/// How long a write that nobody waits for stays staged, so that later writes can share its sync of
/// the intent log. The value is a judgement, and was not measured.
const BATCH_DELAY: Duration = Duration::from_millis(5);
/// How long the image may hold unsynced writes, which are sent again after a crash.
/// `journal/data-path.md` measures the stalls at this interval, but records no comparison with
/// another.
const SYNC_INTERVAL: Duration = Duration::from_millis(2200);
/// The longest that the first sync is delayed. The intent log cannot be shortened past the last
/// sync, so this must not be long. The value is a judgement, and was not measured.
const FIRST_SYNC_TIMEOUT: Duration = Duration::from_secs(10);
/// A peer that has been sent less than this loses little by starting over. The value is a
/// judgement, and was not measured.
const BARELY_STARTED_BYTES: u64 = 32 << 20;
/// The pause after a batch could not be applied, and between checks while the first sync is
/// delayed.
const RETRY_INTERVAL: Duration = Duration::from_millis(200);

impl Tracker {
    /// Starts the threads that apply batches and sync the image, unless they have been started. A
    /// simulation does not call this, and takes those steps itself.
    pub fn run_in_background(self: &Arc<Self>) -> io::Result<()> {
        if self.this.set(Arc::downgrade(self)).is_ok() {
            let applier = Arc::clone(self);
            std::thread::Builder::new()
                .name("apply".into())
                .spawn(move || applier.keep_applying_staged())?;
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

    /// Whether a background sync has run for two intervals, which means that the guest writes to
    /// the page cache faster than the device can follow.
    pub(crate) fn is_sync_overdue(&self) -> bool {
        self.shared
            .lock()
            .syncing_since
            .is_some_and(|since| since.elapsed() > 2 * SYNC_INTERVAL)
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

    /// Whether the first sync is still to come, and every peer's copy has barely started.
    ///
    /// Until the first sync, a crash makes every peer start over. That costs nothing while the
    /// peers are still waiting for their share of the link, and the move that is using the link
    /// needs the device more.
    fn may_delay_first_sync(&self) -> bool {
        let is_waiting = |peer_tracker: &Arc<PeerTracker>| {
            let backlog = peer_tracker.backlog();
            backlog.has_blocks_to_copy() && backlog.resume_state().bytes_sent < BARELY_STARTED_BYTES
        };
        let Shared { synced, halted, .. } = *self.shared.lock();
        synced.is_none() && !halted && self.peer_trackers().iter().all(is_waiting)
    }

    /// Syncs the image at each interval until all of it is durable. The first sync also waits for
    /// one interval, because it may have a lot to write, and a small disk will have moved away by
    /// then.
    fn keep_syncing(&self) {
        let first_sync_deadline = Instant::now() + FIRST_SYNC_TIMEOUT;
        while self.may_delay_first_sync() && Instant::now() < first_sync_deadline {
            std::thread::sleep(RETRY_INTERVAL);
        }
        let mut due = Instant::now() + SYNC_INTERVAL;
        loop {
            std::thread::sleep(due.saturating_duration_since(Instant::now()));
            if self.shared.lock().halted {
                return;
            }
            due = Instant::now() + SYNC_INTERVAL;
            self.shared.lock().syncing_since = Some(Instant::now());
            let written_back = self.image.write_back_in_slices();
            if let Err(error) = written_back
                .and_then(|()| self.sync_image())
                .and_then(|()| self.record_sync())
            {
                tracing::warn!(%error, "cannot sync the image");
            }
            let mut shared = self.shared.lock();
            shared.syncing_since = None;
            if shared.synced == Some(shared.applied) {
                shared.has_syncer = false;
                return;
            }
        }
    }
}
