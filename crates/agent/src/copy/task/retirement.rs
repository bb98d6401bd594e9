//! What a copy does when it has been retired.

use std::sync::Arc;

use tidewater_ownership::Validity;
use tidewater_volume::unblock;

use super::CopyTask;

impl CopyTask {
    /// Stops tracking the writes of a copy that has just been retired, once its streams have ended. If an
    /// evacuation has retired it, this first makes its image durable.
    pub(super) async fn finish_retiring(&mut self) {
        if !self.copy.status.borrow().is_retiring || self.outgoing.is_stopping() {
            return;
        }
        if self.copy.volume.epochs().validity == Validity::Stale {
            if self.is_evacuated() {
                self.inbound.end().await;
                let volume = Arc::clone(&self.copy.volume);
                let seed = (self.copy.standby_seed()).filter(|it| it.successor == self.copy.id());
                let sync = move || volume.sync_retired(seed.map(|it| it.checkpoint));
                if let Err(error) = unblock(sync).await {
                    tracing::warn!(%error, "cannot make the image of a retired copy durable");
                }
            }
            // Nothing waits for this, because the copy may have been replaced for a device that hangs.
            let volume = Arc::clone(&self.copy.volume);
            tidewater_blocking::spawn_blocking(move || {
                if let Err(error) = volume.track_only(&[]) {
                    tracing::debug!(%error, "cannot remove the logs of a stale copy");
                }
                if let Err(error) = volume.note_retirement() {
                    tracing::debug!(%error, "the stale copy will have no date after a reboot");
                }
            });
        }
        (self.copy.status).send_modify(|status| status.is_retiring = false);
        self.copy.context.report_due.notify_one();
    }

    fn is_evacuated(&self) -> bool {
        let record = self.copy.record_cache.record();
        record.is_some_and(|it| it.tracked_retired_copies().any(|id| id == self.copy.id()))
    }
}
