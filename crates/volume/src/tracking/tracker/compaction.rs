//! Keeps the intent log short. The logs are held only to begin a successor, and to switch to it.

use std::io;
use std::sync::Arc;

use super::Tracker;
use crate::storage::unblock;
use crate::tracking::intent_log::{Successor, evict};

impl Tracker {
    /// Takes the intent log's compaction as far as it can go without a sync of the image, if one is due.
    /// It is part of the stage that syncs the image.
    pub(super) async fn compact(self: &Arc<Self>) {
        while self.compact_some().await {}
        let durable_part = self.logs.lock().await.intents.durable_part();
        unblock(move || durable_part.into_iter().for_each(evict)).await;
    }

    /// Takes one step of a compaction, unless that can wait for the next sync of the image. It cannot
    /// on a full file system, where the log grows out of the host's reserve.
    pub(super) async fn compact_if_urgent(self: &Arc<Self>) {
        let has_task = self.pipeline.lock().has_task();
        if !has_task || !self.directory.reserve().is_whole() {
            self.compact_some().await;
        }
    }

    /// Takes one step of a compaction, and returns whether another can follow at once.
    async fn compact_some(self: &Arc<Self>) -> bool {
        (self.try_compact_some().await)
            .inspect_err(|error| tracing::warn!(%error, "cannot shorten the intent log"))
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
            if self.directory.reserve().is_whole() {
                return Ok(false);
            }
            self.sync().await?;
        }

        let logs = self.lock_logs().await;
        let switched = self.with_logs(logs, move |this, logs| {
            let current = logs.intents.successor();
            if !current.is_some_and(|current| Arc::ptr_eq(current, &successor)) {
                return Ok(None);
            }
            // A broken log lacks entries that the backlogs reflect, and so does its successor.
            if written.is_err() || logs.intents.is_broken() || this.check_running().is_err() {
                logs.intents.abandon_successor();
                return written.map(|_| None);
            }
            logs.intents.switch_to_successor().map(Some)
        });
        let predecessor = switched.await?;
        unblock(move || drop(predecessor)).await;
        Ok(false)
    }

    /// Returns the intent log's successor, and begins one if that is due.
    async fn due_successor(self: &Arc<Self>) -> io::Result<Option<Arc<Successor>>> {
        let logs = self.lock_logs().await;
        if self.check_running().is_err() || !logs.intents.needs_compaction() {
            return Ok(None);
        }
        if let Some(successor) = logs.intents.successor() {
            return Ok(Some(Arc::clone(successor)));
        }
        self.apply_logged(&logs).await?;
        self.with_logs(logs, |this, logs| {
            // The successor's tail must not have batches from before its beginning.
            if !logs.commits.intents.is_empty() {
                this.record(logs, [])?;
            }
            let (peer_trackers, applied) = (this.peer_trackers(), this.applied_sequence());
            let successor = logs.intents.begin_successor(&peer_trackers, applied, true);
            successor.map(Some)
        })
        .await
    }
}
