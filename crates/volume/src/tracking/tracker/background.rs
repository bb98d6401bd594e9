//! The two threads that commit and sync unasked.

use std::io;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use super::{Front, Tracker};
use crate::tracking::peer_tracker::PeerTracker;

/// How long a write that nobody waits for stays in the stage, gathering company for its sync.
const LINGER: Duration = Duration::from_millis(5);
/// How long the image may hold unsynced writes. After a crash, those are sent again.
const SYNC_INTERVAL: Duration = Duration::from_millis(2200);
/// The intent log can't be shortened past the last sync, so even the first is not put off for long.
const FIRST_SYNC_TIMEOUT: Duration = Duration::from_secs(10);
const LITTLE_BYTES: u64 = 32 << 20;
const RETRY_INTERVAL: Duration = Duration::from_millis(200);

impl Tracker {
    /// Starts the threads that commit and sync unasked. A simulation does that itself instead.
    pub fn run_in_background(self: &Arc<Self>) -> io::Result<()> {
        if self.this.set(Arc::downgrade(self)).is_ok() {
            let committer = Arc::clone(self);
            std::thread::Builder::new()
                .name("commit".into())
                .spawn(move || committer.keep_applying_staged())?;
            self.sync_soon();
        }
        Ok(())
    }

    /// The thread that syncs lasts only while there is something to sync, since most disks idle.
    pub(super) fn sync_soon(&self) {
        let Some(syncer) = self.this.get().and_then(Weak::upgrade) else {
            return;
        };
        if !std::mem::replace(&mut self.front.lock().has_syncer, true)
            && let Err(error) = std::thread::Builder::new()
                .name("sync".into())
                .spawn(move || syncer.keep_syncing())
        {
            tracing::warn!(%error, "cannot sync the image until the next write");
            self.front.lock().has_syncer = false;
        }
    }

    /// Whether the guest is running ahead of the device, in the cache.
    pub(crate) fn is_sync_overdue(&self) -> bool {
        self.front
            .lock()
            .syncing_since
            .is_some_and(|since| since.elapsed() > 2 * SYNC_INTERVAL)
    }

    fn keep_applying_staged(&self) {
        loop {
            let mut front = self.front.lock();
            while !front.halted {
                let is_urgent = front.hurried || front.stage.is_filling();
                match front.stage.waiting_since() {
                    None => self.commit_due.wait(&mut front),
                    Some(since) if is_urgent || since.elapsed() >= LINGER => break,
                    Some(since) => drop(self.commit_due.wait_until(&mut front, since + LINGER)),
                }
            }
            if front.halted {
                return;
            }
            front.hurried = false;
            drop(front);
            if let Err(error) = self.apply_staged() {
                tracing::error!(%error, "cannot commit the guest's writes; will try again");
                std::thread::sleep(RETRY_INTERVAL);
            }
        }
    }

    /// Until the first sync, a crash starts every copy over. That costs nothing while they wait
    /// their turn on the link, and the copy whose turn it is has a better use for the device.
    fn has_little_at_stake(&self) -> bool {
        let is_waiting = |view: &Arc<PeerTracker>| {
            let backlog = view.backlog();
            backlog.has_blocks_to_copy() && backlog.resume_state().bytes_sent < LITTLE_BYTES
        };
        let Front { synced, halted, .. } = *self.front.lock();
        synced.is_none() && !halted && self.peer_trackers().iter().all(is_waiting)
    }

    /// The first sync waits its interval too. It may have a lot to write, and a small disk is gone
    /// before it is needed.
    fn keep_syncing(&self) {
        let patient_until = Instant::now() + FIRST_SYNC_TIMEOUT;
        while self.has_little_at_stake() && Instant::now() < patient_until {
            std::thread::sleep(RETRY_INTERVAL);
        }
        let mut due = Instant::now() + SYNC_INTERVAL;
        loop {
            std::thread::sleep(due.saturating_duration_since(Instant::now()));
            if self.front.lock().halted {
                return;
            }
            due = Instant::now() + SYNC_INTERVAL;
            self.front.lock().syncing_since = Some(Instant::now());
            let gently = self.image.write_back_gently();
            if let Err(error) = gently
                .and_then(|()| self.sync_image())
                .and_then(|()| self.record_sync())
            {
                tracing::warn!(%error, "cannot sync the image");
            }
            let mut front = self.front.lock();
            front.syncing_since = None;
            if front.synced == Some(front.applied) {
                front.has_syncer = false;
                return;
            }
        }
    }
}
