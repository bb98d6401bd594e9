//! Sends a sync standby the guest's writes as soon as they are staged, so that a guest waits for one
//! round trip, and not for the owner's drive as well. [`tidewater_volume::EarlyWrites`] is what the
//! standby is told about them.

use tidewater_ownership::Sequence;
use tidewater_volume::{Backlog, EarlyWrites, Runs, StandbyProgress};

use super::Outbound;

impl Outbound {
    /// Returns what guests want of the peer, if they wait for it.
    pub(super) fn wanted(&self) -> Option<StandbyProgress> {
        self.volume.sync_acks().wanted(self.peer_tracker.peer())
    }

    /// A verification compares the standby with the owner's image, so it keeps the two in step.
    fn may_send_early(&self, backlog: &Backlog) -> bool {
        let standby = self.standby.as_ref();
        standby.is_some_and(|standby| standby.has_sealed_point && !standby.is_catching_up)
            && self.verification.is_none()
            && backlog.may_queue_early()
            && self.wanted().is_some()
    }

    /// Queues the staged writes if they may be sent early, and returns their blocks.
    pub(super) fn queue_early(&self, backlog: &mut Backlog) -> Runs {
        match self.may_send_early(backlog) {
            true => self.tracker.queue_early(backlog),
            false => Runs::new(),
        }
    }

    /// Returns as much of `wanted` as a recovery point could confirm now. The rest is waiting for the
    /// owner's own drive.
    pub(super) fn attainable(&self, wanted: StandbyProgress, backlog: &Backlog) -> StandbyProgress {
        let front = match self.may_send_early(backlog) {
            true => self.tracker.front(),
            false => backlog.front(),
        };
        StandbyProgress {
            written: wanted.written.min(front.cost_bytes),
            received: wanted.received.min(front.logged),
            durable: wanted.durable.min(front.logged),
            ticket: wanted.ticket,
        }
    }

    /// Has the staged writes applied at once, if guests wait for writes that cannot be sent before.
    pub(super) fn hurry_tracker(&self, wanted: StandbyProgress, backlog: &Backlog) {
        if !self.may_send_early(backlog) && self.attainable(wanted, backlog) != wanted {
            self.tracker.request_apply();
        }
    }

    /// Returns whether a recovery point now would bring some guest's wait nearer to its end.
    pub(super) fn is_point_awaited(&self, sent: StandbyProgress, backlog: &Backlog) -> bool {
        self.wanted().is_some_and(|wanted| {
            let mut attainable = self.attainable(wanted, backlog);
            // A flush that cannot be confirmed yet is not worth a sync or a round trip of its own.
            if attainable.durable < wanted.durable && self.may_send_early(backlog) {
                attainable.durable = Sequence::ZERO;
            }
            !sent.covers(attainable)
        })
    }
}

/// Returns what the standby must be told with the next recovery point, before which the writes to
/// `blocks` were queued early.
pub(super) fn early_writes(backlog: &Backlog, blocks: Runs) -> Option<EarlyWrites> {
    let through = backlog.front().newest;
    (backlog.is_ahead_of_image()).then_some(EarlyWrites { through, blocks })
}
