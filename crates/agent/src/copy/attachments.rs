//! The I/O behind a copy's [`tidewater_ownership::GuestFence`].
//!
//! Replicas store the disk's attachments too. That keeps the sync out of a handoff's pause, and lets
//! any copy correct a registry that was restored from a backup.

use std::sync::Arc;
use std::time::{Duration, Instant};

use tidewater_ownership::{Attachments, CopyLocation};
use tidewater_volume::unblock;

use super::handle::LocalCopy;
use crate::context::Backoff;
use crate::peer::handshake::{PeerRequest, PeerResponse, dial};

/// The longest pause between two tries. It is a judgement, kept short because a guest's write
/// waits.
const RETRY_PAUSE_MAX: Duration = Duration::from_secs(1);
/// A standby that has not stored a list after this long is dropped, if guests may be waiting for that list. It is
/// a judgement.
const SHARING_MAX: Duration = Duration::from_secs(3);

/// Keeps the gate enforcing the attachments in the disk's record, for as long as the copy is open.
pub(super) async fn keep_enforced(copy: &LocalCopy) {
    tokio::join!(learn_from_records(copy), store_and_enforce(copy));
}

/// Shows the gate every record at once, even while the copy is busy with a change of ownership.
async fn learn_from_records(copy: &LocalCopy) {
    let mut records = copy.record_cache.subscribe();
    loop {
        if let Some(record) = copy.record_cache.record() {
            copy.volume.gate().learn_attachments(&record.attachments);
        }
        if records.changed().await.is_err() {
            return;
        }
    }
}

/// Drops the fences that only this standby has, if the record shows that nobody was ever told of them. Call this
/// before a failover, after which they would be enforced against the running guest.
pub(super) async fn drop_unconfirmed_fences(copy: &LocalCopy) {
    let record = copy.record_cache.record();
    if let Some(record) = record.filter(|it| it.overruled_standby == Some(copy.id())) {
        (copy.volume.gate().replace_attachments(&record.attachments)).await;
    }
}

/// Stores what the gate has learned, puts it in force, and tells the controller.
async fn store_and_enforce(copy: &LocalCopy) {
    const WORK: &str = "store the disk's attachments";
    let gate = copy.volume.gate();
    let mut records = copy.record_cache.subscribe();
    let mut backoff = Backoff::up_to(RETRY_PAUSE_MAX);
    loop {
        let attachments = gate.known_attachments();
        share_with_standby(copy, &attachments).await;
        if attachments == gate.enforced_attachments() {
            tokio::select! {
                changed = records.changed() => if changed.is_err() { return },
                _ = gate.unenforced_attachments() => {}
            }
            continue;
        }
        let volume = Arc::clone(&copy.volume);
        let to_store = attachments.clone();
        match unblock(move || volume.store_attachments(&to_store)).await {
            Ok(()) => {
                gate.enforce_attachments(&attachments).await;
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

/// The standby that could take the disk from this owner, if it is not known to have stored `list`.
pub(super) fn uninformed_standby(copy: &LocalCopy, list: &Attachments) -> Option<CopyLocation> {
    let record = copy.record_cache.record()?;
    let is_due = record.owner.copy == copy.id() && !list.is_unused();
    let standby = record.in_sync().filter(|_| is_due)?;
    let shared = copy.shared_attachments.lock();
    let has_stored =
        (shared.as_ref()).is_some_and(|(id, stored)| *id == standby.copy && stored.includes(list));
    (!has_stored).then(|| standby.clone())
}

/// Waits until a standby that is in sync has stored `list`, which must come before this owner serves a run of it.
/// The standby's orders may be late, and it may be all that is left to tell a restored registry of a run or a fence.
async fn share_with_standby(copy: &LocalCopy, list: &Attachments) {
    let mut records = copy.record_cache.subscribe();
    let mut backoff = Backoff::up_to(RETRY_PAUSE_MAX);
    let (gate, began) = (copy.volume.gate(), Instant::now());
    while let Some(standby) = uninformed_standby(copy, list) {
        // Requests that wait at the gate never reach the standby, so its stream may notice nothing.
        if began.elapsed() >= SHARING_MAX
            && gate.known_attachments() != gate.enforced_attachments()
            && let Some(mirror) = copy.mirror(standby.copy)
        {
            mirror.report_lost();
        }
        let telling = async {
            if tell(copy, &standby, list).await {
                *copy.shared_attachments.lock() = Some((standby.copy, list.clone()));
                copy.context.report_due.notify_one();
            } else {
                backoff.pause().await;
            }
        };
        let is_due = || uninformed_standby(copy, list).as_ref() == Some(&standby);
        let dropped = async { while records.changed().await.is_ok() && is_due() {} };
        tokio::select! {
            // Dialling is rare, so its future is kept out of that of every copy.
            () = Box::pin(telling) => {}
            () = dropped => {}
        }
    }
}

/// Asks the replica `to` to store `list`, and returns whether it has.
pub(super) async fn tell(copy: &LocalCopy, to: &CopyLocation, list: &Attachments) -> bool {
    let (from, list) = (copy.id(), list.clone());
    let hello = copy.hello(to, PeerRequest::Attachments { from, list });
    let answer = dial(&copy.context, to, &hello).await;
    matches!(answer, Ok((_, PeerResponse::Attachments)))
}
