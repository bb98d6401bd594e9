//! Keeps the change index short. It is held only to begin a successor, and to switch to it.

use std::io;
use std::sync::Arc;

use super::Tracker;
use crate::storage::unblock;
use crate::tracking::change_index::{Successor, evict};

impl Tracker {
    /// Compacts the change index, if that is due.
    /// It is part of the stage that syncs the image.
    pub(super) async fn compact(self: &Arc<Self>) {
        while self.compact_some().await {}
        let durable_part = self.index.lock().await.file.durable_part();
        unblock(move || durable_part.into_iter().for_each(evict)).await;
    }

    /// Takes one step of a compaction, unless that can wait for the next sync of the image. It cannot
    /// on a full file system, where the index grows out of the host's reserve.
    pub(super) async fn compact_if_urgent(self: &Arc<Self>) {
        let has_task = self.pipeline.lock().has_task();
        if !has_task || !self.directory.reserve().is_whole() {
            self.compact_some().await;
        }
    }

    /// Takes one step of a compaction, and returns whether another can follow at once.
    async fn compact_some(self: &Arc<Self>) -> bool {
        (self.try_compact_some().await)
            .inspect_err(|error| tracing::warn!(%error, "cannot shorten the change index"))
            .unwrap_or(false)
    }

    async fn try_compact_some(self: &Arc<Self>) -> io::Result<bool> {
        let Some(successor) = self.due_successor().await? else {
            return Ok(false);
        };
        let writer = Arc::clone(&successor);
        let written = unblock(move || writer.write_some()).await;
        if matches!(written, Ok(true)) {
            return Ok(true);
        }
        let is_synced = self.pipeline.lock().synced() >= Some(successor.sequence);
        if written.is_ok() && !is_synced {
            self.sync().await?;
        }

        let index = self.lock_index().await;
        let switched = self.with_index(index, move |this, index| {
            let current = index.file.successor();
            if !current.is_some_and(|current| Arc::ptr_eq(current, &successor)) {
                return Ok(None);
            }
            // A broken index lacks entries that the backlogs reflect, and so does its successor.
            if written.is_err() || index.file.is_broken() || this.check_running().is_err() {
                index.file.abandon_successor();
                return written.map(|_| None);
            }
            index.file.switch_to_successor().map(Some)
        });
        let predecessor = switched.await?;
        unblock(move || drop(predecessor)).await;
        Ok(false)
    }

    /// Returns the change index's successor, and begins one if that is due.
    async fn due_successor(self: &Arc<Self>) -> io::Result<Option<Arc<Successor>>> {
        let index = self.lock_index().await;
        if self.check_running().is_err() || !index.file.needs_compaction() {
            return Ok(None);
        }
        if let Some(successor) = index.file.successor() {
            return Ok(Some(Arc::clone(successor)));
        }
        self.with_index(index, |this, index| {
            index
                .file
                .begin_successor(&this.peer_trackers(), true)
                .map(Some)
        })
        .await
    }
}
