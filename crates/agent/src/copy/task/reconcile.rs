//! Brings a copy into line with its disk's record.

use std::sync::Arc;
use std::time::Duration;

use tidewater_ownership::{DiskRecord, Epoch, Event, Role};
use tidewater_volume::{Volume, unblock};

use super::CopyTask;
use crate::copy::{interrupted, verify};

/// How long a copy that could not grow waits before it tries again. It is a judgement.
const GROWTH_RETRY_INTERVAL: Duration = Duration::from_secs(1);

impl CopyTask {
    /// Does all that `record` calls for. Doing that again for the same record is harmless.
    pub(super) async fn reconcile(&mut self, record: &Arc<DiskRecord>) {
        // The state machine would claim an epoch as soon as it saw a record that names its copy as
        // the owner. So it is shown none until a roll call has approved the copy.
        let is_named_owner = record.role(self.copy.id()) == Some(Role::Owner);
        if is_named_owner && !record.approves_owner(self.copy.doubt()) {
            return;
        }
        // Reading from a peer is rare, so its future is kept out of that of every copy.
        if is_named_owner
            && self.copy.doubt().is_some()
            && !Box::pin(interrupted::take_back(&self.copy, record)).await
        {
            return;
        }
        if is_named_owner && Box::pin(self.has_lost_approved_point(record)).await {
            self.raise(Event::RolledBack).await;
        }
        if self.must_grow(record) {
            self.grow(record.size_bytes).await;
        }
        self.copy.reconcile_space(record);
        let previous = self.record.replace(Arc::clone(record));
        let move_in = |record: &DiskRecord| record.moving.as_ref().map(|job| job.id);
        let previous_move = previous.as_deref().and_then(move_in);
        let has_move_ended = previous_move.is_some() && previous_move != move_in(record);
        self.raise(Event::RecordReceived(DiskRecord::clone(record)))
            .await;
        if record.holds_failover_to(self.copy.context.name()) {
            self.copy.context.report_due.notify_one();
        }
        self.copy.reconcile_common_point(record);
        self.copy.reconcile_notes(record, has_move_ended).await;
        verify::store_own_difference(&self.copy, record).await;
        self.copy
            .reconcile_change_records(previous.as_deref(), record);

        // A record from before this copy won the disk would have it drop the standbys it inherited.
        let is_owner = record.owner.copy == self.copy.id()
            && record.epoch > Epoch::UNINITIALIZED
            && !record.deleted;
        let is_live = self.machine.ownership().is_live();
        if is_owner && is_live && self.copy.has_opened() && !self.must_grow(record) {
            self.outgoing.reconcile(record, &self.machine);
            verify::store_differences(&self.copy).await;
            self.reconcile_outgoing_move(record).await;
        }
    }

    /// Whether this is a replica that has been given the disk at a position which it turns out not to have. It applies its log to
    /// find that out, because damage there leaves an image that matches no moment of the disk.
    async fn has_lost_approved_point(&mut self, record: &DiskRecord) -> bool {
        if record.approved.is_none() || !self.machine.ownership().is_idle_replica() {
            return false;
        }
        self.inbound.end().await;
        let apply = |volume: &Volume| volume.replica().reset_to_last_point();
        self.retry_until_done("apply its log", apply).await;
        let volume = &self.copy.volume;
        volume.replica().point().is_none() && volume.durable_position() < record.reached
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
