//! The I/O behind a copy's [`tidewater_ownership::GuestFence`].
//!
//! Replicas store the disk's attachments too. That keeps the sync out of a handoff's pause, and lets
//! any copy correct a registry that was restored from a backup.

use std::sync::Arc;
use std::time::Duration;

use tidewater_ownership::Change;
use tidewater_volume::unblock;

use super::state::Copy;
use crate::context::Backoff;

/// The longest pause between two tries. A guest's write is waiting meanwhile.
const RETRY_PAUSE_MAX: Duration = Duration::from_secs(1);

/// Shows the gate every record at once, even while the copy is busy with a change of ownership.
pub(super) async fn learn_from_records(copy: Arc<Copy>) {
    let mut news = copy.news.subscribe();
    loop {
        if let Some(record) = copy.news.record() {
            copy.volume.gate().learn_attachments(&record.attachments());
        }
        if news.changed().await.is_err() {
            return;
        }
    }
}

/// Stores what the gate has learned, puts it in force, and tells the controller.
pub(super) async fn store_and_enforce(copy: Arc<Copy>) {
    let mut backoff = Backoff::up_to(RETRY_PAUSE_MAX);
    let mut failure = None;
    loop {
        let attachments = copy.volume.gate().unenforced_attachments().await;
        let volume = Arc::clone(&copy.volume);
        let to_store = attachments.clone();
        match unblock(move || volume.store_attachments(&to_store)).await {
            Ok(()) => {
                copy.volume.gate().enforce_attachments(&attachments).await;
                if let Some(message) = failure.take() {
                    copy.error.lock().take_if(|shown| *shown == message);
                }
                backoff = Backoff::up_to(RETRY_PAUSE_MAX);
                copy.context.report_due.notify_one();
            }
            Err(error) => {
                let message = format!("cannot store the disk's attachments: {error}");
                if failure.replace(message.clone()).is_none() {
                    tracing::error!("{message}; will try again");
                }
                *copy.error.lock() = Some(message);
                backoff.pause().await;
            }
        }
    }
}

/// Asks the registry to fence the older attachments when a migrating guest first writes. The
/// registry must hold the fence before the write lands, or a promoted standby would not know of it.
pub(super) async fn take_over_when_asked(copy: Arc<Copy>) {
    let disk = copy.volume.identity().disk;
    let mut backoff = Backoff::up_to(RETRY_PAUSE_MAX);
    loop {
        let attachment = copy.volume.gate().wanted_takeover().await;
        let change = Change::TakeOver { copy: copy.id(), attachment };
        let Some((won, briefing)) =
            copy.context.swap(disk, change, Vec::new(), Default::default(), true).await
        else {
            return;
        };
        copy.volume.gate().learn_attachments(&briefing.record.attachments());
        copy.news.learn(briefing);
        if won {
            tracing::info!(%attachment, "a migrated guest has written, so its old host is fenced");
            backoff = Backoff::up_to(RETRY_PAUSE_MAX);
        } else {
            backoff.pause().await;
        }
    }
}
