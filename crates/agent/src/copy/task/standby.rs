//! Runs the operations at both ends of a sync standby: its enrollment by the owner, and its failover.
//!
//! The order of the steps, their timeouts and the retries are decided by
//! [`tidewater_ownership::CopyMachine`].

use std::sync::Arc;
use std::time::Duration;

use tidewater_ownership::{
    CopyId, DiskRecord, EnrollmentEvent, EnrollmentOperation, Epoch, FailoverEvent,
    FailoverOperation, MoveId, Position,
};
use tidewater_volume::unblock;
use tokio::time::{sleep, timeout};

use super::CopyTask;
use crate::context::CachedRecord;
use crate::copy::handle::LocalCopy;
use crate::peer::reach;

/// How often a standby that is to be promoted checks whether its owner is silent. It is a
/// judgement.
const SILENCE_CHECK_INTERVAL: Duration = Duration::from_millis(100);

impl CopyTask {
    /// Cancels the enrollment's operation, and starts `operation` if there is one.
    pub(super) fn run_enrollment(&mut self, operation: Option<EnrollmentOperation>) {
        let Some(operation) = operation else {
            return self.enrollment.cancel();
        };
        let copy = Arc::clone(&self.copy);
        self.enrollment.start(async move {
            match operation {
                EnrollmentOperation::Confirm {
                    standby,
                    timeout: limit,
                } => {
                    let confirmed = timeout(limit, confirm(&copy, standby)).await.ok().flatten();
                    confirmed.map_or(EnrollmentEvent::Failed, EnrollmentEvent::Confirmed)
                }
                EnrollmentOperation::CheckController => check_controller(&copy).await,
                EnrollmentOperation::Pause(duration) => {
                    sleep(duration).await;
                    EnrollmentEvent::Finished
                }
            }
        });
    }

    /// Publishes which standby guests wait for. If they wait for none, it is the sync standby of the
    /// record that this task acts on, because they may begin to wait before the next report.
    pub(super) fn publish_awaited_standby(&self) {
        let owned = (self.record.as_ref()).filter(|record| record.owner.copy == self.copy.id());
        let awaited = owned.and_then(|record| {
            let listed = record.standby.as_ref().filter(|it| it.is_to_be_awaited());
            let engaged = self.copy.volume.sync_acks().standby();
            engaged.or(listed.map(|standby| standby.location.copy))
        });
        let has_changed = self.copy.status.send_if_modified(|status| {
            std::mem::replace(&mut status.awaited_standby, awaited) != awaited
        });
        // An evacuation or a rollout may be waiting for this.
        if has_changed
            && owned
                .is_some_and(|it| it.has_excused_standby() || it.awaited_copies().next().is_some())
        {
            self.copy.context.report_due.notify_one();
        }
    }

    /// Cancels the failover's operation, and starts `operation` if there is one.
    pub(super) async fn run_failover(&mut self, operation: Option<FailoverOperation>) {
        let copy = Arc::clone(&self.copy);
        let asked = self.record.as_deref().and_then(promotion_in);
        match operation {
            None => self.failover.cancel(),
            Some(FailoverOperation::WatchOwner {
                silence,
                timeout: limit,
            }) => {
                self.failover.start(async move {
                    let watched = loop {
                        let watched = timeout(limit, await_silence(&copy, silence)).await;
                        let must_wait = match copy.record_cache.record() {
                            Some(record) if watched.is_err() => {
                                reach::may_strand_guest(&copy.context, &record).await
                            }
                            _ => false,
                        };
                        if !must_wait && is_still_wanted(&copy, asked).await {
                            break watched;
                        }
                        sleep(silence).await;
                    };
                    match watched {
                        Ok(()) => tracing::warn!("the owner is silent, and will be fenced"),
                        Err(_) => {
                            tracing::warn!("the owner has not handed over, and will be fenced")
                        }
                    }
                    FailoverEvent::Finished
                });
            }
            // The task waits for this, because work on another thread cannot be cancelled. If it
            // ran late, it could erase what a later cutover says about the other standbys.
            Some(FailoverOperation::Inspect) => {
                let event = inspect(&copy).await;
                self.failover.start(std::future::ready(event));
            }
            Some(FailoverOperation::Pause(duration)) => self.failover.start(async move {
                sleep(duration).await;
                while !is_still_wanted(&copy, asked).await {
                    sleep(duration).await;
                }
                FailoverEvent::Finished
            }),
        }
    }
}

/// Waits until `standby` durably has every write made so far, notes that it may fail over, and
/// returns its position. Returns `None` if this copy has lost the disk or the standby meanwhile.
async fn confirm(copy: &LocalCopy, standby: CopyId) -> Option<Position> {
    copy.volume.wait_for_standby(true).await.ok()?;
    let durable = copy.mirror(standby)?.stats().durable;
    copy.note_in_sync(standby, durable.epoch).await.ok()?;
    copy.volume.trust_tails(durable.epoch);
    Some(durable)
}

async fn check_controller(copy: &LocalCopy) -> EnrollmentEvent {
    // Once the record has no standby, none can take the disk, so keeping this one helps nobody.
    let is_listed = (copy.record_cache.record()).is_none_or(|record| record.standby.is_some());
    if is_listed && copy.volume.is_waiting_for_device() {
        tracing::debug!("the lost standby is kept while guests wait for this copy's device");
        return EnrollmentEvent::Failed;
    }
    match copy.locate().await {
        Ok(cached_record) => {
            copy.record_cache.learn(cached_record);
            // An owner whose device refuses a write cannot hand over, so the standby must win the disk alone.
            let is_promoting = (copy.record_cache.record())
                .is_some_and(|it| it.moving.as_ref().is_some_and(|job| it.is_promotion(job)));
            let has_fault = (copy.volume.tracker()).is_some_and(|it| it.fault().is_some());
            match is_promoting && has_fault {
                true => EnrollmentEvent::Failed,
                false => EnrollmentEvent::Finished,
            }
        }
        Err(error) => {
            tracing::debug!(%error, "cannot drop the lost standby without a controller");
            EnrollmentEvent::Failed
        }
    }
}

/// Returns the move that may end in a failover, with the epoch of the owner that it would fence.
fn promotion_in(record: &DiskRecord) -> Option<(MoveId, Epoch)> {
    let job = record.moving.as_ref().filter(|job| job.may_fail_over)?;
    record.in_sync().map(|_| (job.id, record.epoch))
}

/// Whether a controller answers, and its record still has the promotion that this standby was `asked` for.
async fn is_still_wanted(copy: &LocalCopy, asked: Option<(MoveId, Epoch)>) -> bool {
    match copy.locate().await {
        Ok(current) => promotion_in(&current.record) == asked,
        Err(error) => {
            tracing::debug!(%error, "cannot take the disk without a controller");
            false
        }
    }
}

async fn await_silence(copy: &LocalCopy, silence: Duration) {
    while copy
        .received
        .borrow()
        .last_frame_at
        .is_some_and(|at| at.elapsed() < silence)
    {
        sleep(SILENCE_CHECK_INTERVAL).await;
    }
}

/// Drops any backlogs from an abandoned cutover, and checks whether this standby may take the disk.
async fn inspect(copy: &LocalCopy) -> FailoverEvent {
    const WORK: &str = "get ready to take the disk";
    let volume = Arc::clone(&copy.volume);
    if let Err(error) = unblock(move || volume.track_only(&[])).await {
        copy.set_error(WORK, error);
        return FailoverEvent::Unfit;
    }
    copy.clear_error(WORK);
    if is_current(copy) {
        FailoverEvent::Current {
            lost_writes: copy.volume.lost_writes(),
        }
    } else {
        FailoverEvent::Unfit
    }
}

/// Whether this standby is listed as in sync, cannot have been rolled back, and has lost no recovery
/// point to damage.
pub(super) fn is_current(copy: &LocalCopy) -> bool {
    let Some(CachedRecord {
        record,
        high_water_marks: Some(high_water_marks),
        ..
    }) = copy.record_cache.cached_record()
    else {
        return false;
    };
    let listed = record
        .standby
        .as_ref()
        .and_then(|standby| standby.in_sync_from);
    let point = copy.volume.replica().point().map(|point| point.position);
    let is_as_seen = Some(&copy.volume.durable_position()) >= high_water_marks.get(&copy.id());
    listed.is_some() && point >= listed && is_as_seen && !copy.volume.is_in_doubt()
}
