//! Sends fewer heartbeats to a standby that lacks nothing, and that no guest waits for.
//!
//! Most disks are idle, so heartbeats are most of what standbys cost. The reported lag does not
//! grow, because until the next heartbeat the owner can tell by itself that nothing was written.

use std::sync::Arc;
use std::time::{Duration, Instant};

use tidewater_ownership::Sequence;
use tidewater_volume::{Backlog, PeerTracker, Tracker};

use super::{Outbound, Preparation};

/// How much later an idle stream's heartbeat comes, which makes it one a second.
const IDLE_HEARTBEAT_DELAY: Duration = Duration::from_millis(800);

/// Evidence that a standby is current, which another thread can check without the stream.
///
/// The standby durably has the disk at `sequence`. The evidence counts only up to `until`, when the
/// next heartbeat is due, so the lag of a standby that has died still grows.
#[derive(Clone, Debug)]
pub struct IdleState {
    tracker: Arc<Tracker>,
    peer_tracker: Arc<PeerTracker>,
    sequence: Sequence,
    until: Instant,
}

impl IdleState {
    /// Returns the time before which every write acknowledged to the guest is durable on the
    /// standby, or `None` if the guest has written since the stream became idle.
    pub fn as_of(&self) -> Option<Instant> {
        // This is read before the backlog. A write that is acknowledged after this time may not be
        // in the backlog yet, but every earlier one is.
        let applied_until = self.tracker.applied_until();
        is_still_at(&self.peer_tracker.backlog(), self.sequence)
            .then(|| applied_until.min(self.until))
    }
}

fn is_still_at(backlog: &Backlog, sequence: Sequence) -> bool {
    backlog.is_consistent() && backlog.queued_write_bytes() == 0 && backlog.sequence() == sequence
}

impl Outbound {
    /// Returns the idle state, if the peer is a standby that lacks nothing and owes no reply.
    pub fn idle_state(&self) -> Option<IdleState> {
        let standby = self
            .standby
            .as_ref()
            .filter(|standby| standby.has_sealed_point && !standby.is_catching_up)?;
        let is_awaited = self
            .volume
            .sync_acks()
            .wanted(self.peer_tracker.peer())
            .is_some();
        let is_quiet = self.in_flight.is_empty() && matches!(self.preparation, Preparation::Done);
        let backlog = self.peer_tracker.backlog();
        let sequence = standby.sent.durable;
        (is_quiet && !is_awaited && !backlog.needs_checkpoint() && is_still_at(&backlog, sequence))
            .then(|| IdleState {
                tracker: Arc::clone(&self.tracker),
                peer_tracker: Arc::clone(&self.peer_tracker),
                sequence,
                until: self.heartbeat_at + IDLE_HEARTBEAT_DELAY,
            })
    }

    pub(super) fn next_heartbeat(&self) -> Instant {
        self.idle_state()
            .map_or(self.heartbeat_at, |idle_state| idle_state.until)
    }
}
