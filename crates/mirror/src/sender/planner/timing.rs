//! What the planner makes of the time that its peer takes to acknowledge each frame.

use std::time::{Duration, Instant};

use super::Outbound;
use super::in_flight::{AckAction, Exchange};
use super::lateness::{LATE_AFTER, Lateness};
use crate::sender::verification::VerifyMode;

impl Outbound {
    /// Times a frame that has just been acknowledged. Call it before the frame's `action` is carried out.
    pub(super) fn time_exchange(&mut self, exchange: Exchange, action: &AckAction, now: Instant) {
        let has_other_work = self.is_taking_steps() || !self.is_prepared();
        let Some(standby) = &mut self.standby else {
            return (self.slow_peer).acknowledged(exchange, self.in_flight.round_trip());
        };
        standby.lateness.bytes += exchange.bytes;
        if let Some(hold) = &mut standby.sync_wait.hold {
            hold.bytes += exchange.bytes;
        }
        if let AckAction::Point { progress, .. } = action {
            let waited = standby
                .sync_wait
                .time_ended_by(*progress, exchange.took, now);
            let is_excused = has_other_work || standby.is_catching_up;
            standby.lateness.count_point(exchange, is_excused, waited);
            if exchange.took >= LATE_AFTER && !waited.is_zero() {
                let mode = self.verification.as_ref().map(|it| it.mode);
                let is_scrubbing = matches!(mode, Some(VerifyMode::Scrub { .. }));
                self.scrub_rest.note_held(is_scrubbing, now);
            }
        }
    }

    /// Returns whether a verification in `mode` may begin now.
    pub(crate) fn may_begin_verification(&mut self, mode: VerifyMode, now: Instant) -> bool {
        !matches!(mode, VerifyMode::Scrub { .. }) || self.scrub_rest.allows_part(now)
    }

    /// Returns what a standby's confirmations have shown since the last call.
    pub(crate) fn take_lateness(&mut self) -> Lateness {
        (self.standby.as_mut())
            .map_or_else(Lateness::default, |it| std::mem::take(&mut it.lateness))
    }

    /// Returns whether a guest is waiting for this standby to confirm something that it could have confirmed.
    pub(crate) fn keeps_guest_waiting(&self) -> bool {
        (self.standby.as_ref()).is_some_and(|it| it.sync_wait.is_waiting())
            && self.is_awaited()
            && self.volume.sync_acks().is_guest_waiting()
    }

    /// Returns since when this standby has held its guests without a break, unless their own data explains that.
    pub(crate) fn held_since(&self, now: Instant) -> Option<Instant> {
        let hold = self.standby.as_ref()?.sync_wait.hold?;
        hold.unexplained_since(self.in_flight.bytes(), now)
    }

    /// Returns the shortest time in which the peer has acknowledged a frame.
    pub(crate) fn round_trip(&self) -> Duration {
        self.in_flight.round_trip()
    }

    /// Takes `pause`, in which this host did not run the stream, off the peer's silence. Its replies may be waiting.
    pub(crate) fn discount_silence(&mut self, pause: Duration, now: Instant) {
        let left = self.in_flight.silence(now).saturating_sub(pause);
        (self.in_flight).excuse_silence(now.checked_sub(left).unwrap_or(now));
    }

    /// Returns whether a move's destination has been taking its frames very slowly.
    pub(crate) fn is_destination_slow(&self) -> bool {
        self.slow_peer.is_slow()
    }

    /// Returns whether that destination is too slow for the guest to be held to its pace.
    pub(crate) fn cannot_converge(&self) -> bool {
        self.slow_peer.cannot_converge()
    }
}
