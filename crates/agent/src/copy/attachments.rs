//! The I/O behind a copy's [`tidewater_ownership::GuestFence`].
//!
//! Replicas store the disk's attachments too. That keeps the sync out of a handoff's pause, and lets
//! any copy correct a registry that was restored from a backup.

use std::sync::Arc;
use std::time::Duration;

use tidewater_ownership::Change;
use tidewater_volume::unblock;

use super::handle::LocalCopy;
use crate::context::{Backoff, CasOutcome};

/// The longest pause between two tries. It is a judgement, kept short because a guest's write
/// waits.
const RETRY_PAUSE_MAX: Duration = Duration::from_secs(1);

/// Keeps the gate enforcing the attachments in the disk's record, for as long as the copy is open.
pub(super) async fn keep_enforced(copy: &LocalCopy) {
    tokio::join!(
        learn_from_records(copy),
        store_and_enforce(copy),
        take_over_when_asked(copy)
    );
}

/// Shows the gate every record at once, even while the copy is busy with a change of ownership.
async fn learn_from_records(copy: &LocalCopy) {
    let mut records = copy.record_cache.subscribe();
    loop {
        if let Some(record) = copy.record_cache.record() {
            copy.volume.gate().learn_attachments(&record.attachments());
        }
        if records.changed().await.is_err() {
            return;
        }
    }
}

/// Stores what the gate has learned, puts it in force, and tells the controller.
async fn store_and_enforce(copy: &LocalCopy) {
    const WORK: &str = "store the disk's attachments";
    let mut backoff = Backoff::up_to(RETRY_PAUSE_MAX);
    loop {
        let attachments = copy.volume.gate().unenforced_attachments().await;
        let volume = Arc::clone(&copy.volume);
        let to_store = attachments.clone();
        match unblock(move || volume.store_attachments(&to_store)).await {
            Ok(()) => {
                copy.volume.gate().enforce_attachments(&attachments).await;
                copy.clear_error(WORK);
                backoff = Backoff::up_to(RETRY_PAUSE_MAX);
                copy.context.report_due.notify_one();
            }
            Err(error) => {
                copy.set_error(WORK, error);
                backoff.pause().await;
            }
        }
    }
}

/// Asks the registry to fence the older attachments when a migrating guest first writes. The
/// registry must hold the fence before the write lands, or a promoted standby would not know of it.
async fn take_over_when_asked(copy: &LocalCopy) {
    let disk = copy.volume.identity().disk;
    let mut backoff = Backoff::up_to(RETRY_PAUSE_MAX);
    loop {
        let attachment = copy.volume.gate().wanted_takeover().await;
        let change = Change::TakeOver {
            copy: copy.id(),
            attachment,
        };
        let Some(CasOutcome {
            won, cached_record, ..
        }) = copy
            .context
            .compare_and_swap(disk, change, copy.volume.durable_position(), true)
            .await
        else {
            return;
        };
        copy.volume
            .gate()
            .learn_attachments(&cached_record.record.attachments());
        copy.record_cache.learn(cached_record);
        if won {
            tracing::info!(%attachment, "a migrated guest has written, so its old host is fenced");
            backoff = Backoff::up_to(RETRY_PAUSE_MAX);
        } else {
            backoff.pause().await;
        }
    }
}
