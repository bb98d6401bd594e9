//! Sends a sync standby the guest's writes as soon as they are staged, so that a guest waits for one
//! round trip, and not for the owner's drive as well. Those writes are the standby's [`tidewater_volume::Tail`].

use std::io;
use std::time::Instant;

use tidewater_ownership::Sequence;
use tidewater_volume::{Backlog, StandbyProgress};

use super::{Item, Outbound, Preparation, SendAllowance};
use crate::protocol::message::Frame;

impl Outbound {
    /// Returns whether guests wait for this stream, and it has nothing to do but to carry their writes.
    pub(crate) fn only_serves_guests(&self) -> bool {
        let is_plain = matches!(self.preparation, Preparation::Done) && self.is_caught_up();
        is_plain && self.may_send_early(&self.peer_tracker.backlog())
    }

    /// Like [`Outbound::plan_frames`] on such a stream, but plans only what guests are waiting for.
    pub(crate) fn plan_for_guests(
        &mut self,
        now: Instant,
        unix_millis: u64,
        allowance: &SendAllowance,
    ) -> io::Result<()> {
        let sent = self.standby.as_ref().map(|standby| standby.sent);
        if self.in_flight.has_room()
            && sent.is_some_and(|sent| self.is_point_awaited(sent, &self.peer_tracker.backlog()))
        {
            self.plan_round(now, unix_millis, allowance, None, false)?;
        }
        Ok(())
    }

    /// Takes all planned frames, if they need no reading, have at most `bytes_max`, and are the next to be sent.
    pub(crate) fn take_small_frames(&mut self, bytes_max: u64) -> Option<Vec<Frame>> {
        let are_small = self.items.iter().map(Item::payload_bytes).sum::<u64>() <= bytes_max
            && self.items.iter().all(|item| matches!(item, Item::Ready(_)));
        let are_next = self.items.is_empty() || self.taken_frames() == self.sent_frames();
        let ready = |item| match item {
            Item::Ready(frame) => Some(frame),
            Item::Unread(_) => None,
        };
        (are_small && are_next).then(|| self.items.drain(..).filter_map(ready).collect())
    }

    /// Returns what guests want of the peer, if they wait for it.
    pub(super) fn wanted(&self) -> Option<StandbyProgress> {
        self.volume.sync_acks().wanted(self.peer_tracker.peer())
    }

    /// Returns whether guests wait for the peer.
    pub(crate) fn is_awaited(&self) -> bool {
        self.wanted().is_some()
    }

    /// An owner takes no tail over from a peer that is known to differ, so no flush may rest on one there.
    pub(super) fn may_have_tail(&self) -> bool {
        self.sparing.is_none()
    }

    /// A verification compares the standby with the owner's image, so it keeps the two in step.
    fn may_send_early(&self, backlog: &Backlog) -> bool {
        let standby = self.standby.as_ref();
        standby.is_some_and(|standby| standby.has_sealed_point && !standby.is_catching_up)
            && self.may_have_tail()
            && !self.is_taking_steps()
            && backlog.may_queue_early()
            && self.wanted().is_some()
    }

    /// Queues the staged writes if they may be sent early. Returns a batch all of whose writes have then been queued.
    pub(super) fn queue_early(&self, backlog: &mut Backlog) -> Sequence {
        // A batch is sealed before guests want it synced, so this must be read first.
        let wanted = self.wanted().filter(|_| self.may_send_early(backlog));
        wanted.map_or(Sequence::ZERO, |wanted| {
            self.tracker.queue_early(backlog);
            wanted.synced.min(backlog.front().newest)
        })
    }

    /// Returns as much of `wanted` as a recovery point could confirm now. The rest is waiting for the
    /// owner's own drive.
    pub(super) fn attainable(&self, wanted: StandbyProgress, backlog: &Backlog) -> StandbyProgress {
        let is_early = self.may_send_early(backlog);
        let front = if is_early {
            self.tracker.front()
        } else {
            backlog.front()
        };
        let whole = if is_early { front.newest } else { front.logged };
        StandbyProgress {
            written: wanted.written.min(front.cost_bytes),
            received: wanted.received.min(front.logged),
            durable: wanted.durable.min(front.logged),
            synced: wanted.synced.min(whole),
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
