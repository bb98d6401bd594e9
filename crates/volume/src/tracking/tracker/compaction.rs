//! Keeps the intent log short. The lock that batches need is held only to begin a successor, and to
//! switch to it.

use std::io;
use std::sync::Arc;

use super::Tracker;
use crate::tracking::intent_log::{Successor, evict};

impl Tracker {
    /// Takes the intent log's compaction as far as it can go without a sync of the image, if one is due.
    /// The thread that syncs the image calls this.
    pub(super) fn compact(&self) {
        while self.compact_some() {}
        let durable_part = self.log.lock().intents.durable_part();
        durable_part.into_iter().for_each(evict);
    }

    /// Takes one step of a compaction on the caller's thread, unless that can be left to the thread that
    /// syncs. It cannot be on a full file system, where the log grows out of the host's reserve.
    pub(super) fn compact_if_urgent(&self) {
        if !self.is_in_background() || !self.directory.reserve().is_whole() {
            self.compact_some();
        }
    }

    /// Takes one step of a compaction, and returns whether another can follow at once.
    fn compact_some(&self) -> bool {
        self.try_compact_some()
            .inspect_err(|error| tracing::warn!(%error, "cannot shorten the intent log"))
            .unwrap_or(false)
    }

    fn try_compact_some(&self) -> io::Result<bool> {
        let Some(successor) = self.due_successor()? else {
            return Ok(false);
        };
        let written = successor.write_some();
        if matches!(written, Ok(true)) {
            return Ok(true);
        }
        let is_synced = || self.shared.lock().synced >= Some(successor.sequence);
        if written.is_ok() && !is_synced() {
            if self.directory.reserve().is_whole() {
                return Ok(false);
            }
            self.sync_image()?;
        }

        let mut log = self.log.lock();
        let current = log.intents.successor();
        if !current.is_some_and(|current| Arc::ptr_eq(current, &successor)) {
            return Ok(false);
        }
        // A broken log lacks entries that the backlogs reflect, and so does its successor.
        if written.is_err() || log.intents.is_broken() || self.shared.lock().halted {
            log.intents.abandon_successor();
            return written;
        }
        let predecessor = log.intents.switch_to_successor()?;
        drop(log);
        drop(predecessor);
        Ok(false)
    }

    /// Returns the intent log's successor, and begins one if that is due.
    fn due_successor(&self) -> io::Result<Option<Arc<Successor>>> {
        let mut log = self.log.lock();
        if self.shared.lock().halted || !log.intents.needs_compaction() {
            return Ok(None);
        }
        if let Some(successor) = log.intents.successor() {
            return Ok(Some(Arc::clone(successor)));
        }
        let applied = self.applied_sequence();
        if applied < log.logged {
            return Ok(None);
        }
        // The successor's tail must not have batches from before its beginning.
        if !log.commits.intents.is_empty() {
            self.record_all(&mut log, [])?;
        }
        let peer_trackers = self.peer_trackers();
        let successor = log.intents.begin_successor(&peer_trackers, applied, true)?;
        Ok(Some(successor))
    }
}
