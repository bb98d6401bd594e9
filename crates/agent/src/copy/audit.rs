//! Has a replica prove itself before it takes the disk over.
//!
//! Invariant: an orderly handoff goes to a copy only if all that it was not sent has been checked within [`CHECK_LIFETIME`].
//! An audit is tried first, since the replica then reads itself and this copy reads next to nothing. Whatever it finds
//! starts the full comparison, which alone says whether the copies differ. Suppose that an evacuation is prepared on Monday,
//! and started on Friday. The standbys are audited on both days.

use std::time::Duration;

use tidewater_api::agent::Verified;
use tidewater_mirror::{Comparison, VerifyMode};
use tidewater_ownership::{Attempt, CopyLocation, HandoffAbort};
use tokio::time::sleep;

use super::handle::LocalCopy;
use super::verify::{VerifyError, compare, counted, report, verify_replicas};

/// A block that goes bad after its check is found only once the old owner's image may be gone. This bounds that time.
pub(super) const CHECK_LIFETIME: Duration = Duration::from_hours(1);
/// An operator's promotion does not wait for an owner whose drive has kept a write waiting this long. A drive is
/// reported as hung only much later. It is a judgement.
const HUNG_AFTER: Duration = Duration::from_secs(2);

/// Finds out whether the standby is fit to take over. It gives up once `called_off` is ready, or if it `is_hurried` and
/// this copy's drive seems to hang.
pub(crate) async fn audit_standby(
    copy: &LocalCopy,
    is_hurried: bool,
    called_off: impl Future<Output = ()>,
) -> Result<Verified, VerifyError> {
    let work = async {
        let record = copy.record_cache.record().filter(|_| copy.has_opened());
        if let Some(standby) = record.as_ref().and_then(|it| it.standby_locations().next())
            && let Some(passed) = audit(copy, standby).await?
        {
            return Ok(Verified {
                compared: vec![report(standby, passed)],
                ..Verified::default()
            });
        }
        verify_replicas(copy, VerifyMode::Count).await
    };
    let called_off = async {
        tokio::select! {
            () = called_off => {}
            () = until_writes_hang(copy), if is_hurried => {}
        }
    };
    counted(copy, work, called_off).await
}

/// Checks the destination of `attempt` again, if it has blocks that it was not sent, and its last check is too old, or
/// either copy has been opened anew since. A promotion that may fail over cannot wait.
pub(super) async fn renew_check(copy: &LocalCopy, attempt: Attempt) -> Result<(), HandoffAbort> {
    let record = copy.record_cache.record().ok_or(HandoffAbort::Superseded)?;
    let job = attempt.move_in(&record).ok_or(HandoffAbort::Superseded)?;
    let stats = copy.mirror(job.to.copy).map(|it| it.stats());
    let is_due = stats.is_some_and(|stats| {
        (record.is_promotion(job) || stats.has_old_image)
            && (stats.checked_at).is_none_or(|at| at.elapsed() > CHECK_LIFETIME)
    });
    if !is_due || job.may_fail_over {
        return Ok(());
    }
    let check = async {
        match audit(copy, &job.to).await? {
            Some(passed) => Ok(passed),
            None => compare(copy, &job.to, VerifyMode::Count).await,
        }
    };
    // The leader hears of a difference, and ends the move.
    match check.await {
        Ok(comparison) if comparison.bytes_different == 0 => Ok(()),
        Ok(_) => Err(HandoffAbort::Superseded),
        Err(_) => Err(HandoffAbort::StreamEnded),
    }
}

/// Returns the result of an audit, if `replica` has passed one.
async fn audit(
    copy: &LocalCopy,
    replica: &CopyLocation,
) -> Result<Option<Comparison>, VerifyError> {
    let is_known_to_differ = (copy.mirror(replica.copy)).is_some_and(|it| it.findings() > 0)
        || (copy.record_cache.record()).is_some_and(|it| it.differs(replica.copy));
    if is_known_to_differ {
        return Ok(None);
    }
    let comparison = compare(copy, replica, VerifyMode::Audit).await?;
    let has_passed = comparison.vouches_for_peer(VerifyMode::Audit);
    tracing::info!(parent: copy.span(), on = %replica.host, has_passed, "audited a replica");
    Ok(has_passed.then_some(comparison))
}

/// Waits until the drive has kept a staged write waiting for [`HUNG_AFTER`]. No comparison advances meanwhile.
async fn until_writes_hang(copy: &LocalCopy) {
    let waited = || Some(copy.volume.tracker()?.applied_until().elapsed());
    while let Some(left) = HUNG_AFTER.checked_sub(waited().unwrap_or_default()) {
        sleep(left).await;
    }
}
