//! Strict active mirroring: while a held move is *ready*, a write is acknowledged only once the destination has it.
//!
//! Invariant: whenever [`Outbound::is_ready`] is true, the destination has every write that has been acknowledged.
//! Suppose that a guest is 20 MiB ahead when its move catches up. It is held to half of the stream's rate until that lead is
//! small, since stopping it would be a long stall. From then on each write waits, and the move is ready once the rest of
//! the lead has arrived. If the destination then hangs, the move first stops being ready, and only then is the guest let go.
//!
//! No promise about data rests on this, because a destination cannot take the disk alone. `journal/strict-mirroring.md`
//! has what it costs.

use std::time::{Duration, Instant};

use super::{Lead, Outbound, STALL_TIMEOUT, SendAllowance};

/// A guest is let go this long after its move has stopped being ready, so that the controllers hear of that first.
const NOTICE_TIME: Duration = Duration::from_millis(100);
/// The move stops being ready once a frame has been unanswered for this long.
const PATIENCE: Duration = STALL_TIMEOUT.checked_sub(NOTICE_TIME).unwrap();
/// The destination must then go for this long without such a frame. The value is a judgement.
const PROBATION: Duration = Duration::from_secs(2);
/// Nothing tells a stream of its grant, which follows its first status within moments.
const GRANT_POLL: Duration = Duration::from_millis(10);
/// The lead is small once it would take this long to send. That time becomes a stall of the guest. The value is a judgement.
const SMALL_LAG_TIME: Duration = Duration::from_millis(2);
/// A lag of this size always counts as small, however slow the link is.
const SMALL_LAG_BYTES_MIN: u64 = 64 << 10;
/// A larger lag is never small, however fast the link is. If it is made of scattered blocks, a fast
/// drive needs about [`SMALL_LAG_TIME`] for this much.
const SMALL_LAG_BYTES_MAX: u64 = 1 << 20;
/// Nor is it while more than two scattered writes wait for a slow drive at the source, where each can take 0.1 s.
const SLOW_DRIVE_BYTES_MAX: u64 = 10 << 10;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Strictness {
    /// The guest may be a window ahead.
    #[default]
    Loose,
    /// The agent has yet to let this stream slow the guest.
    Ungranted,
    /// The guest is losing this lead.
    Tightening(Lead),
    /// Writes wait. Those up to `unawaited` may have been acknowledged without.
    Strict { unawaited: u64 },
    /// The move is no longer ready, and writes still wait.
    Leaving { until: Instant },
    /// The destination has lately been too slow to be waited for.
    OnProbation { until: Instant },
}

impl Strictness {
    pub(super) fn are_writes_waiting(self) -> bool {
        matches!(self, Self::Strict { .. } | Self::Leaving { .. })
    }

    /// Returns the limit for `Backpressure::written`, now that the writes up to `arrived_now` have arrived.
    pub(super) fn backpressure_limit(self, arrived_now: u64) -> Option<u64> {
        match self {
            Self::Tightening(lead) => Some(lead.limit(arrived_now)),
            _ => None,
        }
    }
}

impl Outbound {
    /// Returns whether the destination has every acknowledged write, and no further one is acknowledged before it has that.
    pub fn is_ready(&self) -> bool {
        // A sync standby has every acknowledged write anyway.
        self.is_awaited()
            || matches!(self.strictness, Strictness::Strict { unawaited } if self.arrived() >= unawaited)
    }

    /// Returns whether the writes that the peer lacks would arrive within a moment.
    pub(crate) fn is_lag_small(&self, allowance: &SendAllowance) -> bool {
        if self.volume.image().is_drive_slow() && self.unapplied_bytes() > SLOW_DRIVE_BYTES_MAX {
            return false;
        }
        let small_bytes = self.bytes_in(SMALL_LAG_TIME, allowance);
        self.lag_bytes() <= small_bytes.clamp(SMALL_LAG_BYTES_MIN, SMALL_LAG_BYTES_MAX)
    }

    /// Returns the cost of the guest's writes that have yet to reach the source's own image.
    fn unapplied_bytes(&self) -> u64 {
        let applied = self.peer_tracker.backlog().applied_cost_bytes();
        (self.volume.backpressure().written()).saturating_sub(applied)
    }

    /// Works towards [`Outbound::is_ready`] if the move `is_held`. Writes that wait already go on doing so through the
    /// handoff. The caller must make any change of that answer known before it calls [`Outbound::answer_writes`].
    pub fn mirror_strictly(&mut self, is_held: bool, now: Instant, allowance: &SendAllowance) {
        let (backpressure, peer) = (self.volume.backpressure(), self.peer_tracker.peer());
        let is_late = self.in_flight.oldest_wait(now) >= PATIENCE;
        // A write that the source's own drive refuses cannot be sent either.
        let is_possible = || {
            !is_late
                && !allowance.is_background
                && !self.is_awaited()
                && self.is_caught_up()
                && self.tracker.fault().is_none()
        };
        let on_probation = Strictness::OnProbation {
            until: now + PROBATION,
        };
        self.strictness = match self.strictness {
            strict @ Strictness::Strict { .. } if is_possible() && backpressure.is_awaiting() => {
                strict
            }
            Strictness::Strict { .. } => Strictness::Leaving {
                until: now + NOTICE_TIME,
            },
            leaving @ Strictness::Leaving { until } if now < until => leaving,
            _ if is_late && is_held => on_probation,
            waiting @ Strictness::OnProbation { until } if now < until => waiting,
            _ if !is_held || !is_possible() => Strictness::Loose,
            _ if !backpressure.is_granted_to(peer) => Strictness::Ungranted,
            _ if self.is_lag_small(allowance) => {
                backpressure.set_arrived(peer, Some(self.arrived()));
                // A write is counted before it asks whether it must wait, so this must come second.
                Strictness::Strict {
                    unawaited: backpressure.written(),
                }
            }
            // Its guest is held to its pace already, as far as it can be.
            _ if self.slow_peer.is_slow() => Strictness::Loose,
            tightening @ Strictness::Tightening(_) => tightening,
            _ => Strictness::Tightening(self.lead()),
        };
    }

    /// Lets the writes be acknowledged that have arrived, or that need no longer wait.
    pub fn answer_writes(&self) {
        let arrived = self.strictness.are_writes_waiting().then(|| self.arrived());
        (self.volume.backpressure()).set_arrived(self.peer_tracker.peer(), arrived);
    }

    /// Returns when [`Outbound::mirror_strictly`] must next be called, if nothing happens before then.
    pub(crate) fn strictness_deadline(&self, now: Instant) -> Option<Instant> {
        match self.strictness {
            Strictness::Strict { .. } if !self.in_flight.is_empty() => {
                Some(now + PATIENCE.saturating_sub(self.in_flight.oldest_wait(now)))
            }
            Strictness::Ungranted => Some(now + GRANT_POLL),
            Strictness::Leaving { until } | Strictness::OnProbation { until } => Some(until),
            _ => None,
        }
    }
}
