//! The I/O behind a copy's [`tidewater_ownership::GuestFence`].
//!
//! Replicas store the disk's attachments too. That keeps the sync out of a handoff's pause, and lets
//! any copy correct a registry that was restored from a backup.

use std::sync::Arc;
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::join_all;
use tidewater_ownership::{Attachment, Attachments, CopyLocation};
use tidewater_volume::unblock;
use tokio::time::timeout;

use super::handle::LocalCopy;
use crate::context::{Backoff, CasOutcome};
use crate::peer::handshake::{PeerHello, PeerRequest, PeerResponse, dial};

/// The longest pause between two tries. It is a judgement, kept short because a guest's write
/// waits.
const RETRY_PAUSE_MAX: Duration = Duration::from_secs(1);
/// How long a newcomer's request waits for another guest's host to say whether that guest is
/// running. It is a judgement: a VM that has migrated away from a silent host pauses for this long.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(2);

/// Keeps the gate enforcing the attachments in the disk's record, for as long as the copy is open.
pub(super) async fn keep_enforced(copy: &LocalCopy) {
    tokio::join!(
        learn_from_records(copy),
        store_and_enforce(copy),
        record_newcomer_steps(copy),
        share_with_standby(copy)
    );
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

/// The standby that could take the disk from this owner, if it is not known to have stored `enforced`.
pub(super) fn uninformed_standby(copy: &LocalCopy, enforced: &Attachments) -> Option<CopyLocation> {
    let record = copy.record_cache.record()?;
    // A record has a lineage only in a cluster whose agents all understand the request.
    let is_due = record.owner.copy == copy.id() && record.lineage.is_some();
    let standby = record.in_sync().filter(|_| is_due)?;
    let shared = copy.shared_attachments.lock();
    let has_stored =
        (shared.as_ref()).is_some_and(|(id, list)| *id == standby.copy && list == enforced);
    (!has_stored).then(|| standby.clone())
}

/// Has a standby that is in sync store each list that this owner enforces. Its orders may be late, and it
/// may be all that is left to tell a restored registry of a fence.
async fn share_with_standby(copy: &LocalCopy) {
    let gate = copy.volume.gate();
    let mut records = copy.record_cache.subscribe();
    let mut backoff = Backoff::up_to(RETRY_PAUSE_MAX);
    loop {
        let list = gate.enforced_attachments();
        let Some(standby) = uninformed_standby(copy, &list) else {
            tokio::select! {
                changed = records.changed() => if changed.is_err() { return },
                () = gate.await_enforced(|enforced| *enforced != list) => {}
            }
            continue;
        };
        let hello = PeerHello {
            disk: copy.volume.identity().disk,
            copy: standby.copy,
            request: PeerRequest::Attachments {
                from: copy.id(),
                list: list.clone(),
            },
        };
        // Dialling is rare, so its future is kept out of that of every copy.
        if let Ok((_, PeerResponse::Attachments)) =
            Box::pin(dial(&copy.context, &standby, &hello)).await
        {
            *copy.shared_attachments.lock() = Some((standby.copy, list));
            copy.context.report_due.notify_one();
            backoff = Backoff::up_to(RETRY_PAUSE_MAX);
        } else {
            backoff.pause().await;
        }
    }
}

/// Has the registry record each step of a newcomer that a request waits for. The registry must hold
/// the step before the request is served, or a promoted standby would not know of it.
async fn record_newcomer_steps(copy: &LocalCopy) {
    let disk = copy.volume.identity().disk;
    let mut backoff = Backoff::up_to(RETRY_PAUSE_MAX);
    loop {
        let request = copy.volume.gate().newcomer_request().await;
        let answers = join_all(request.rivals.iter().map(|rival| is_running(copy, rival))).await;
        // The writer may have sent a write meanwhile, and its step goes first.
        if copy
            .volume
            .gate()
            .newcomer_request()
            .now_or_never()
            .as_ref()
            != Some(&request)
        {
            continue;
        }
        let change = request.change(copy.id(), answers.contains(&true));
        tracing::info!(
            ?change,
            "a request waits for the registry to record a newcomer's step"
        );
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
            .learn_attachments(&cached_record.record.attachments);
        copy.record_cache.learn(cached_record);
        if won {
            backoff = Backoff::up_to(RETRY_PAUSE_MAX);
        } else {
            backoff.pause().await;
        }
    }
}

/// Whether the attachment's host says that its guest is running.
async fn is_running(copy: &LocalCopy, attachment: &Attachment) -> bool {
    if attachment.host == *copy.context.name() {
        let disk = copy.volume.identity().disk;
        return copy.context.guests.is_running(disk, attachment.number);
    }
    let request = PeerRequest::IsGuestRunning(attachment.number);
    let answer = ask_host(copy, attachment, request).await;
    matches!(answer, Some(PeerResponse::IsGuestRunning(true)))
}

/// Returns false only if the attachment's host says that no hypervisor is connected to the disk's socket.
pub(crate) async fn may_have_hypervisor(copy: &LocalCopy, attachment: &Attachment) -> bool {
    if attachment.host == *copy.context.name() {
        let disk = copy.volume.identity().disk;
        return copy.context.guests.may_have_hypervisor(disk);
    }
    let answer = ask_host(copy, attachment, PeerRequest::HasHypervisor).await;
    !matches!(answer, Some(PeerResponse::HasHypervisor(false)))
}

async fn ask_host(
    copy: &LocalCopy,
    attachment: &Attachment,
    request: PeerRequest,
) -> Option<PeerResponse> {
    let hello = PeerHello {
        disk: copy.volume.identity().disk,
        copy: copy.id(),
        request,
    };
    let host = CopyLocation {
        host: attachment.host.clone(),
        copy: copy.id(),
    };
    let answer = timeout(ANSWER_TIMEOUT, dial(&copy.context, &host, &hello)).await;
    Some(answer.ok()?.ok()?.1)
}
