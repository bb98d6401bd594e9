//! Shows the owner of a replica that the replica's drive still works.

use std::sync::Arc;
use std::time::Instant;

use tidewater_volume::{Volume, unblock};
use tokio::sync::Mutex;

/// When a drive's last trial began. It is locked until that has ended, so a drive that hangs holds only one thread.
#[derive(Debug, Default)]
pub(crate) struct Trial(Arc<Mutex<Option<Instant>>>);

impl Trial {
    /// Waits until the drive of `volume` has answered a durable write that began after this call. Callers share writes.
    pub(crate) async fn make(&self, volume: &Arc<Volume>) {
        let (asked_at, volume) = (Instant::now(), Arc::clone(volume));
        let mut began_at = Arc::clone(&self.0).lock_owned().await;
        if *began_at >= Some(asked_at) {
            return;
        }
        let tried = unblock(move || {
            *began_at = Some(Instant::now());
            volume.try_drive()
        });
        // An error is an answer too, and the stream reports its own.
        if let Err(error) = tried.await {
            tracing::debug!(%error, "the trial of a drive has failed");
        }
    }
}
