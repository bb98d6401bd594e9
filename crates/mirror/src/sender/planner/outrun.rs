//! Keeps a standby advancing while its guest writes faster than the link carries.
//!
//! A catch-up ends by itself unless the mirror queue overflows during it. A standby whose queue does is
//! *outrun*. Its stream stops mirroring, finishes any first pass, and then sends one instant of the disk
//! after another from a frozen view. Each of those is finite, and ends in a recovery point. The stream
//! mirrors again once an instant leaves much less to send than it found.
//!
//! A sync standby must do better than that, and may slow its guest instead. It does so from the end of its
//! first pass, and for as long as no write has to wait too long. `journal/bugs/mirror-6-outrun-standby.md`
//! has the reasons.

use std::sync::Arc;
use std::time::Instant;

use tidewater_ownership::{Epoch, Position};
use tidewater_volume::{Backlog, FrozenView, WriteOp};

use super::in_flight::AckAction;
use super::sync_wait::CONFIRMATION_TIMEOUT;
use super::{Lead, Outbound, Preparation, SendAllowance, WINDOW_BYTES_MAX};
use crate::protocol::message::Blocks;

/// How a stream to a standby deals with a fast guest.
#[derive(Debug, Default)]
pub(super) struct Pace {
    /// Whether the last planning round left the stream mirroring.
    was_mirroring: bool,
    is_outrun: bool,
    /// Whether the stream applies backpressure for a sync standby.
    pub is_slowing: bool,
    /// How far the guest's writes and the standby had got when the stream last set no limit.
    unlimited_at: Lead,
    /// Whether backpressure has held a write for too long. It ends when the standby has caught up.
    is_too_slow: bool,
    sending: Option<Sending>,
    /// Why the last instant could not be sent.
    failure: Option<String>,
}

/// The instant that has been requested from the backlog.
#[derive(Debug)]
struct Sending {
    frozen_view: Arc<FrozenView>,
    /// It has every write that was acknowledged to the guest before this time.
    as_of: Instant,
    /// The owner's epoch at the time of the request.
    epoch: Epoch,
    found_bytes: u64,
}

impl Sending {
    /// Returns why the frozen view was given up, unless the guest's own trim did that.
    fn fault(&self) -> Option<&str> {
        (self.frozen_view.failure()).filter(|_| !self.frozen_view.was_trimmed())
    }
}

impl Outbound {
    /// Returns whether the peer is a standby whose guest's writes are copied instead of being mirrored.
    pub fn is_outrun(&self) -> bool {
        (self.standby.as_ref()).is_some_and(|standby| standby.pace.is_outrun)
    }

    /// Returns whether the stream is sending one instant after another, and its standby is taking them.
    pub fn is_sending_instants(&self) -> bool {
        self.is_outrun() && !self.is_stalled && self.peer_tracker.backlog().unscanned().is_empty()
    }

    /// Returns whether an instant is about to begin, and would pass through a cut that was taken now.
    pub fn is_ready_for_cut(&self) -> bool {
        self.peer_tracker.backlog().is_waiting_to_freeze()
    }

    /// Says whether each instant waits for a cut of the disk's VM. See [`crate::Cutter`].
    pub fn expect_cuts(&self, expects_cuts: bool) {
        self.peer_tracker.backlog().expect_cuts(expects_cuts);
    }

    /// Returns why an instant could not be sent, if that has happened since the last call.
    pub fn take_view_failure(&mut self) -> Option<String> {
        let pace = &mut self.standby.as_mut()?.pace;
        let present = pace.sending.as_ref().and_then(Sending::fault);
        pace.failure.take().or(present.map(str::to_owned))
    }

    /// Decides whether a standby's stream mirrors the guest's writes.
    pub(super) fn choose_pace(&mut self, now: Instant, allowance: &SendAllowance) {
        let (peer, backpressure) = (self.peer_tracker.peer(), self.volume.backpressure());
        let is_held_too_long = backpressure.longest_wait(now) >= CONFIRMATION_TIMEOUT;
        let has_caught_up = self.is_caught_up() && self.lag_bytes() < self.window(allowance);
        let Some(standby) = &mut self.standby else {
            return;
        };
        standby.pace.is_too_slow = is_held_too_long || (standby.pace.is_too_slow && !has_caught_up);
        let is_slowing = self.sync_window(allowance).is_some();
        let must_mirror = self.wanted().is_some()
            || backpressure.is_granted_to(peer)
            || !matches!(self.preparation, Preparation::Done)
            || is_slowing;

        let was_limiting =
            self.standby.as_ref().is_some_and(|it| it.pace.is_slowing) && !self.is_stalled;

        let mut backlog = self.peer_tracker.backlog();
        let standby = self.standby.as_mut().expect("the peer is a standby");
        let pace = &mut standby.pace;
        pace.is_slowing = is_slowing;
        if !was_limiting {
            pace.unlimited_at = Lead {
                written: backpressure.written(),
                arrived: self.arrived_cost_bytes,
            };
        }
        let has_overflowed = pace.was_mirroring && !backlog.is_mirroring();
        pace.is_outrun |= has_overflowed && standby.is_catching_up;
        let has_failed =
            (pace.sending.as_ref()).is_some_and(|it| it.frozen_view.failure().is_some());
        let fault = pace.sending.as_ref().and_then(Sending::fault);
        pace.failure = fault.map(str::to_owned).or(pace.failure.take());
        if must_mirror || has_failed || !backlog.has_blocks_to_copy() {
            (pace.is_outrun, pace.sending) = (false, None);
            backlog.end_instant();
        }
        if !pace.is_outrun {
            backlog.start_mirroring();
        }
        pace.was_mirroring = backlog.is_mirroring();
    }

    /// Returns how far the guest may run ahead of a sync standby, if that is to be limited now.
    ///
    /// While guests wait for the standby, the limit only keeps the mirror queue from overflowing.
    pub(super) fn sync_window(&self, allowance: &SendAllowance) -> Option<u64> {
        let may_slow = !self.standby.as_ref()?.pace.is_too_slow
            && !allowance.is_background
            && (self.volume.backpressure()).is_granted_to_sync_standby(self.peer_tracker.peer());
        if may_slow && self.wanted().is_some() {
            return Some(WINDOW_BYTES_MAX);
        }
        let is_scanned = || self.peer_tracker.backlog().unscanned().is_empty();
        (may_slow && is_scanned()).then(|| self.window(allowance))
    }

    /// Returns the value of `Backpressure::written` at which the guest should wait for a sync standby.
    pub(super) fn sync_limit(&self, allowance: &SendAllowance) -> Option<u64> {
        let limit = self.arrived_cost_bytes + self.sync_window(allowance)?;
        if self.wanted().is_some() {
            return Some(limit);
        }
        // A guest that is far ahead is not stopped, but may write one byte for every two that arrive.
        let gradual = self
            .standby
            .as_ref()?
            .pace
            .unlimited_at
            .limit(self.arrived());
        (!self.is_stalled).then_some(limit.max(gradual))
    }

    /// Returns whether a copy batch may be taken from `backlog` now.
    pub(super) fn may_take_blocks(&self, backlog: &Backlog) -> bool {
        match self.is_outrun() && backlog.unscanned().is_empty() {
            true => backlog.next_owed().is_some(),
            false => backlog.has_blocks_to_copy(),
        }
    }

    /// Returns whether a planning round would begin or end an instant.
    pub(super) fn is_instant_due(&self, backlog: &Backlog) -> bool {
        let is_taken = backlog.frozen_front().is_some() && backlog.next_owed().is_none();
        is_taken || (self.is_outrun() && backlog.may_request_instant())
    }

    /// Requests the next instant, if one is due. The backlog has every write from before `as_of`.
    pub(super) fn begin_instant(&mut self, backlog: &mut Backlog, as_of: Instant) {
        let Some(pace) = self.standby.as_mut().map(|standby| &mut standby.pace) else {
            return;
        };
        // Sequence numbers go on across epochs, so it may not be known in which the backlog was frozen.
        let epoch = self.volume.epochs().won;
        if pace.sending.take_if(|it| it.epoch != epoch).is_some() {
            backlog.end_instant();
        }
        if !pace.is_outrun || !backlog.may_request_instant() || !backlog.has_blocks_to_copy() {
            return;
        }
        let found_bytes = backlog.dirty_bytes();
        match self.tracker.request_instant(backlog) {
            Ok(frozen_view) => {
                pace.sending = Some(Sending {
                    frozen_view,
                    as_of,
                    epoch,
                    found_bytes,
                });
            }
            Err(error) => (pace.is_outrun, pace.failure) = (false, Some(error.to_string())),
        }
    }

    /// Returns the position of the instant that is being sent, or else that of the backlog.
    pub(super) fn sent_position(&self, backlog: &Backlog) -> Position {
        let sending = self
            .standby
            .as_ref()
            .and_then(|it| it.pace.sending.as_ref());
        match sending.zip(backlog.frozen_front()) {
            Some((sending, front)) => Position {
                epoch: sending.epoch,
                sequence: front.logged,
            },
            None => self.tracker.position(backlog.sequence()),
        }
    }

    /// Plans the recovery point of the instant, if all its blocks have been planned.
    ///
    /// If the frozen view fails to read one of them, the stream ends before the point is sent.
    pub(super) fn end_instant(
        &mut self,
        backlog: &mut Backlog,
        now: Instant,
        unix_millis: u64,
        frame_bytes: u64,
    ) {
        if backlog.frozen_front().is_none() || backlog.next_owed().is_some() {
            return;
        }
        let sending = self
            .standby
            .as_ref()
            .and_then(|it| it.pace.sending.as_ref());
        let &Sending {
            as_of, found_bytes, ..
        } = sending.expect("the instant was requested");
        self.plan_point(backlog, None, now, unix_millis, as_of, true);
        if let Some((before, cut, after)) = backlog.take_tail() {
            self.plan_tail(before, frame_bytes);
            self.plan_cut(Some((0, cut)));
            self.plan_tail(after, frame_bytes);
            self.plan_point(backlog, None, now, unix_millis, as_of, true);
        }
        backlog.end_instant();
        let standby = self.standby.as_mut().expect("the peer is a standby");
        standby.pace.sending = None;
        let left_bytes_max = (found_bytes / 2).max(standby.point_bytes());
        standby.pace.is_outrun = backlog.dirty_bytes() > left_bytes_max;
    }

    /// Plans writes that follow an instant. Their blocks stay dirty, so no backlog waits for their arrival.
    fn plan_tail(&mut self, writes: Vec<WriteOp>, frame_bytes: u64) {
        if let Some(verification) = &mut self.verification {
            writes.iter().for_each(|it| verification.note_mirrored(it));
        }
        let parts = writes.into_iter().flat_map(|it| it.split(frame_bytes));
        let mut parts = parts.peekable();
        while parts.peek().is_some() {
            let (mut blocks, mut bytes) = (Blocks::default(), 0);
            while let Some(part) = parts.next_if(|_| bytes < frame_bytes) {
                bytes += part.cost_bytes();
                blocks.push(part);
            }
            self.plan(blocks.into(), AckAction::Nothing);
        }
    }
}
