//! Checks that a starting owner was not rolled back, before it may claim an epoch.
//!
//! The owner compares its position with its high-water mark, which is the furthest position that
//! the controller has seen it at. It also asks each replica for that replica's position.
//! [`StartEvidence`] decides how long it waits for a replica that is silent.

use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tidewater_api::OwnerWait;
use tidewater_ownership::{
    CopyLocation, DiskRecord, FileEvidence, Position, ReplicaWait, StartEvidence, StartGrounds,
};
use tokio::time::timeout;

use super::handle::LocalCopy;
use super::waiting::Overruled;
use crate::context::{Backoff, CachedRecord};
use crate::peer::handshake::{PeerRequest, PeerResponse, dial};

/// A wait is reported once it has lasted this long. That is twice the shortest
/// [`ReplicaWait::AtMost`], so an ordinary restart with a dead replica raises no alert.
const UNREPORTED_WAIT: Duration = Duration::from_secs(2);
/// The longest pause between two calls to a silent replica. It is the same as for a broken stream.
const RETRY_MAX: Duration = Duration::from_millis(700);

/// The result of the check.
#[derive(Clone, Copy, Debug)]
pub(super) enum Finding {
    /// The owner may claim an epoch.
    Current(StartGrounds),
    /// The disk has been seen at a position that this copy lacks.
    RolledBack,
    /// The check must be repeated with the next orders, which are on their way.
    NeedsNewerOrders,
}

/// Checks the copy that `cached_record` names as the owner. This can take any time, but it ends as
/// soon as the record gives a copy another role, as when the standby is promoted or removed.
pub(super) async fn check(copy: &LocalCopy, cached_record: &CachedRecord) -> Finding {
    // Only orders carry high-water marks, and new orders follow every change of the record.
    let Some(high_water_marks) = &cached_record.high_water_marks else {
        return Finding::NeedsNewerOrders;
    };
    let high_water_mark = high_water_marks
        .get(&copy.id())
        .copied()
        .unwrap_or_default();
    if is_behind(copy, high_water_mark) {
        return Finding::RolledBack;
    }
    let epochs = copy.volume.epochs();
    let evidence = StartEvidence {
        files: copy.volume.file_evidence(),
        was_monitored: cached_record.is_owner_monitored,
        is_registry_vouched_for: cached_record.is_registry_vouched_for,
        // A source stores that it may ask for the next epoch before it drains its gate.
        may_have_handed_over: epochs.asked > epochs.won && cached_record.record.epoch == epochs.won,
    };
    if evidence.files == FileEvidence::Replaced {
        tracing::warn!("this copy's files have been replaced since it last served");
    }
    let mut records = copy.record_cache.subscribe();
    let record_changed = records.wait_for(|newest| {
        newest.as_ref().is_none_or(|newest| {
            newest.generation != cached_record.generation
                || !has_same_roles(&newest.record, &cached_record.record)
        })
    });
    tokio::select! {
        finding = ask_replicas(copy, &cached_record.record, evidence) => finding,
        _ = record_changed => Finding::NeedsNewerOrders,
    }
}

/// Whether two records agree in all that the check depends on. Other changes must not interrupt a
/// wait, or its alert would flicker and an operator's order to end it could find none under way.
fn has_same_roles(one: &DiskRecord, other: &DiskRecord) -> bool {
    one.epoch == other.epoch
        && one.owner == other.owner
        && one.deleted == other.deleted
        && one.in_sync() == other.in_sync()
        && one.replicas().eq(other.replicas())
}

async fn ask_replicas(copy: &LocalCopy, record: &DiskRecord, evidence: StartEvidence) -> Finding {
    let mut silent: Vec<_> = record.replicas().collect();
    let mut answers: FuturesUnordered<_> = record
        .replicas()
        .map(|replica| async move {
            let wait = evidence.wait_for_replica(record.in_sync() == Some(replica));
            let needs_answer =
                wait == ReplicaWait::UntilAnswered || evidence.files != FileEvidence::Untouched;
            let asked = ask_position(copy, replica, needs_answer);
            let position = match wait {
                ReplicaWait::AtMost(limit) => timeout(limit, asked).await.ok(),
                ReplicaWait::UntilAnswered => Some(asked.await),
            };
            (replica, position.flatten())
        })
        .collect();
    let mut grounds = StartGrounds::Proven;
    loop {
        let answer = match timeout(UNREPORTED_WAIT, answers.next()).await {
            Ok(answer) => answer,
            Err(_) => {
                match copy
                    .wait_for_peers(describe(&silent, evidence), answers.next())
                    .await
                {
                    Ok(answer) => answer,
                    Err(Overruled) => return Finding::Current(StartGrounds::Forced),
                }
            }
        };
        let Some((replica, position)) = answer else {
            return Finding::Current(grounds);
        };
        silent.retain(|location| *location != replica);
        match position {
            Some(position) if is_behind(copy, position) => return Finding::RolledBack,
            None if evidence.files != FileEvidence::Untouched => grounds = StartGrounds::Presumed,
            Some(_) | None => {}
        }
    }
}

/// Asks `replica` how far it has got, until it answers. An owner that needs no answer asks only once.
async fn ask_position(
    copy: &LocalCopy,
    replica: &CopyLocation,
    needs_answer: bool,
) -> Option<Position> {
    let hello = copy.hello(replica, PeerRequest::Probe { from: copy.id() });
    let mut backoff = Backoff::up_to(RETRY_MAX);
    loop {
        match dial(&copy.context, replica, &hello).await {
            Ok((_, PeerResponse::Probe(position))) => return Some(position),
            Ok((_, answer)) => tracing::debug!(?answer, "a replica did not tell its position"),
            Err(error) => tracing::debug!(%error, "cannot ask a replica for its position"),
        }
        if !needs_answer {
            return None;
        }
        backoff.pause().await;
    }
}

fn is_behind(copy: &LocalCopy, seen: Position) -> bool {
    let position = copy.volume.durable_position();
    if position < seen {
        tracing::error!(%position, %seen, "rolled back");
    }
    position < seen
}

/// Explains to the operator which hosts the owner waits for, and why.
fn describe(silent: &[&CopyLocation], evidence: StartEvidence) -> OwnerWait {
    let reason = match (evidence.files, evidence.was_monitored) {
        (FileEvidence::Replaced, _) => {
            "its files were copied or overwritten, and may be older than the replica"
        }
        (FileEvidence::Untouched, _) => {
            "the leading controller has changed or restarted since it stopped, so only the replica \
             can confirm that it has not taken the disk over"
        }
        (_, false) => {
            "no controller saw how far it had got when it stopped, so only a replica can tell \
             whether it was rolled back"
        }
        (_, true) => "a replica may hold writes that were too recent for a controller to hear of",
    };
    let hosts = silent.iter().map(|replica| replica.host.clone()).collect();
    OwnerWait {
        hosts,
        reason: reason.to_owned(),
    }
}
