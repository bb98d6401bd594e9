//! Keeps a standby from giving up an unreadable point that may be all that is left of its disk.

use std::sync::{Arc, Weak};
use std::time::Instant;

use tidewater_ownership::{CopyId, Role};
use tidewater_volume::storage::{PointKeeper, Stake};

use super::Host;
use crate::drives::Drive;

#[derive(Debug)]
struct LastPoints(Weak<Host>);

/// Has the standbys on `drive` ask `host` before they give up a point.
pub(super) fn keep_on(drive: &Drive, host: &Arc<Host>) {
    (drive.reserve.point_keeper).get_or_init(|| Box::new(LastPoints(Arc::downgrade(host))));
}

impl PointKeeper for LastPoints {
    /// A point may go once the owner has called, and so can send another, or once its copy is no standby any more.
    /// A copy that is kept may be the last, and gives up nothing.
    /// A failover does not wait for a common point, since the standby then has the disk itself.
    fn may_give_up(&self, copy: CopyId, stake: Stake, since: Instant) -> bool {
        self.0.upgrade().is_some_and(|host| {
            host.records().any(|(disk, record)| {
                let is_promoted = record.moving.as_ref().is_some_and(|it| it.to.copy == copy);
                let is_kept = record.kept_copies().any(|(it, _)| it.location.copy == copy);
                record.role(copy).filter(|_| !is_kept).is_some_and(|role| {
                    role != Role::Standby
                        || *disk.owner_called_at.lock() > Some(since)
                        || (is_promoted && stake == Stake::CommonPoint)
                })
            })
        })
    }
}
