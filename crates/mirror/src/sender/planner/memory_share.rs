//! Shares a fixed amount of memory among the mirror queues of a host's standbys.
//!
//! A queue that outgrows its share turns into dirty blocks, and its standby gets a catch-up. The
//! guest is never slowed for that. The constants are judgements, which `journal/catch-up.md` checks
//! against twenty busy disks.

use super::{Outbound, StandbyState};

/// The queues of a host's busy standbys share this much. As much again may be in flight.
const QUEUES_BYTES_MAX: u64 = 64 << 20;
/// Every queue has room for a few of the largest writes, however many standbys are busy.
const SHARE_BYTES_MIN: u64 = 2 << 20;
/// A standby that lacks less than this takes no share away from the others.
const BUSY_LAG_BYTES: u64 = 256 << 10;
/// A standby's queued writes are sent before the next heartbeat once they cost this much. Longer
/// recovery points would not stay in the standby's memory.
const POINT_BYTES_MAX: u64 = 8 << 20;

impl Outbound {
    /// Returns whether the peer is a standby for which a noticeable amount of writes is waiting.
    pub fn is_busy_standby(&self) -> bool {
        self.standby.is_some() && self.lag_bytes() >= BUSY_LAG_BYTES
    }

    /// Limits a standby's mirror queue to its share, given how many other standbys are busy.
    ///
    /// The queue keeps its full size while guests wait for the standby, because it is a sync standby
    /// or is being promoted. That wait bounds the queue, and a catch-up would only lengthen it.
    pub fn share_memory_with(&mut self, other_busy_standbys: u64) {
        let Some(standby) = &mut self.standby else {
            return;
        };
        let peer = self.peer_tracker.peer();
        let is_awaited = self.volume.sync_acks().wanted(peer).is_some()
            || self.volume.backpressure().is_granted_to(peer)
            || standby.pace.is_slowing;
        let share_bytes = (QUEUES_BYTES_MAX / (other_busy_standbys + 1)).max(SHARE_BYTES_MIN);
        standby.queue_share_bytes = (!is_awaited).then_some(share_bytes);
        (self.peer_tracker.backlog())
            .set_mirror_queue_share(standby.queue_share_bytes.unwrap_or(u64::MAX));
    }
}

impl StandbyState {
    /// Returns how much may be queued before it is sent without waiting for the next heartbeat.
    pub(super) fn point_bytes(&self) -> u64 {
        let share_bytes = self.queue_share_bytes.unwrap_or(u64::MAX);
        POINT_BYTES_MAX.min(share_bytes / 4)
    }
}
