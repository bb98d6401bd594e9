//! Brings a copy into line with its disk's record.

use std::sync::Arc;
use std::time::Duration;

use tidewater_ownership::{DiskRecord, Epoch, Event, Role};
use tidewater_volume::unblock;

use super::startup::{self, Finding};
use super::task::CopyTask;
use crate::context::CachedRecord;

/// How long a copy that could not grow waits before it tries again. It is a judgement.
const GROWTH_RETRY_INTERVAL: Duration = Duration::from_secs(1);

impl CopyTask {
    /// Does all that `cached_record` calls for. Doing that again for the same record is harmless.
    pub(super) async fn reconcile(&mut self, cached_record: CachedRecord) {
        if self.must_grow(&cached_record.record) {
            self.grow(cached_record.record.size_bytes).await;
        }
        let is_named_owner = cached_record.record.role(self.copy.id()) == Some(Role::Owner);
        if is_named_owner && self.machine.ownership().is_live() && !self.copy.may_own() {
            // The state machine would claim an epoch as soon as it saw this record.
            let copy = Arc::clone(&self.copy);
            self.startup
                .start(async move { (startup::check(&copy, &cached_record).await, cached_record) });
        } else {
            self.follow(&cached_record).await;
        }
    }

    /// Goes on with the record for which [`CopyTask::reconcile`] started a check for a rollback.
    pub(super) async fn finish_startup(&mut self, finding: Finding, cached_record: &CachedRecord) {
        // A cutover has made the copy ask for the disk meanwhile, so the finding is out of date.
        if self.copy.may_own() {
            self.must_reconcile = true;
            return;
        }
        match finding {
            Finding::Current(grounds) => self.copy.volume.begin_restart(grounds),
            Finding::RolledBack => self.raise(Event::RolledBack).await,
            Finding::NeedsNewerOrders => return,
        }
        self.follow(cached_record).await;
    }

    /// Shows the record to the state machine, and then matches an owner's streams to the record.
    async fn follow(&mut self, cached_record: &CachedRecord) {
        let record = &cached_record.record;
        self.record = Some(Arc::clone(record));
        self.raise(Event::RecordReceived(DiskRecord::clone(record)))
            .await;
        self.copy.reconcile_notes(cached_record).await;

        // A record from before this copy won the disk would have it drop the standbys it inherited.
        let is_owner = record.owner.copy == self.copy.id()
            && record.epoch > Epoch::UNINITIALIZED
            && !record.deleted;
        let is_live = self.machine.ownership().is_live();
        if is_owner && is_live && self.copy.has_opened() && !self.must_grow(record) {
            self.outgoing.reconcile(record, &self.machine);
            self.reconcile_outgoing_move(record).await;
        }
    }

    fn must_grow(&self, record: &DiskRecord) -> bool {
        let role = record.role(self.copy.id());
        self.copy.volume.size_bytes() < record.size_bytes
            && self.machine.ownership().is_live()
            && matches!(role, Some(Role::Owner | Role::Incoming | Role::Standby))
    }

    /// Ends the copy's streams and grows it. Guests carry on, and the streams later resume from
    /// their checkpoints. Each copy grows by itself, in any order, and a stream is refused until
    /// both of its ends have the same size.
    async fn grow(&mut self, size_bytes: u64) {
        self.outgoing.stop_all_but(&[]);
        // The end of the last stream leads to another call.
        if self.outgoing.is_stopping() {
            return;
        }
        self.inbound.end().await;
        let volume = Arc::clone(&self.copy.volume);
        match unblock(move || volume.grow(size_bytes)).await {
            Ok(()) => {
                tracing::info!(size_bytes, "grown");
                self.copy.clear_error("grow");
                self.copy.context.report_due.notify_one();
            }
            Err(error) => {
                self.copy.set_error("grow", error);
                self.growth_retry
                    .start(tokio::time::sleep(GROWTH_RETRY_INTERVAL));
            }
        }
    }
}
