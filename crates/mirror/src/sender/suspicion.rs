//! Where a stream tells the agent that its peer is keeping a guest waiting, and hears what the agent makes of that.
//!
//! The stream sees only silence and delay. The agent can ask the peer's host and try its own drive, and so tell a
//! peer that has failed from a machine that is busy. Each verdict only makes the stream count as lost.

use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use crate::sender::handle::Mirror;
use crate::sender::planner::Lateness;

/// The agent is told of a silence or a hold this long, if a guest is waiting for it to end.
const SUSPECT_AFTER: Duration = Duration::from_millis(200);

/// Whether a stream's peer is still there.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Presence {
    /// There is no reason to doubt that, or no hurry to find out.
    #[default]
    Assumed,
    /// The peer is silent, and a guest is waiting for it.
    Doubted {
        /// The shortest time in which it has ever answered.
        round_trip: Duration,
    },
    /// The agent has found that the peer's whole host is silent. This lasts until the peer answers.
    Gone,
}

impl Mirror {
    /// Takes in the peer's `silence`, and returns whether the peer counts as gone.
    pub(crate) fn note_silence(
        &self,
        silence: Duration,
        doubt: impl FnOnce() -> Option<Presence>,
    ) -> bool {
        let known = *self.presence.borrow();
        let presence = match known {
            _ if silence < SUSPECT_AFTER => Presence::Assumed,
            Presence::Gone => return true,
            _ => doubt().unwrap_or_default(),
        };
        if presence != known {
            self.presence.send_replace(presence);
        }
        false
    }

    /// Waits until `is_wanted` accepts the peer's presence, and returns that.
    pub async fn await_presence(&self, is_wanted: impl Fn(Presence) -> bool) -> Presence {
        let mut presence = self.presence.subscribe();
        let found = presence.wait_for(|it| is_wanted(*it)).await;
        *found.expect("this handle keeps the sender alive")
    }

    /// Makes the stream count as lost, unless its peer is no longer doubted.
    pub fn declare_gone(&self) {
        let is_gone = self.presence.send_if_modified(|presence| {
            let is_doubted = matches!(presence, Presence::Doubted { .. });
            if is_doubted {
                *presence = Presence::Gone;
            }
            is_doubted
        });
        if is_gone {
            self.status.send_modify(|status| status.is_lost = true);
        }
    }

    /// Takes in `since` when guests have been held, and returns whether the standby counts as crawling. The agent's own
    /// waits for the standby begin no hold, so that needs a guest which `is_waiting`.
    pub(crate) fn note_hold(
        &self,
        since: Option<Instant>,
        is_waiting: impl FnOnce() -> bool,
        now: Instant,
    ) -> bool {
        let known = *self.hold.borrow();
        let since =
            since.filter(|at| now >= *at + SUSPECT_AFTER && (since == known || is_waiting()));
        if since != known {
            self.hold.send_replace(since);
        }
        self.is_crawling.load(SeqCst)
    }

    /// Waits until a sync standby has held its guests for a while without a break, and returns since when.
    pub async fn await_hold(&self) -> Instant {
        let mut hold = self.hold.subscribe();
        let since = hold.wait_for(Option::is_some).await.ok().and_then(|it| *it);
        since.expect("this handle keeps the sender alive")
    }

    /// Waits until the hold that began at `since` is over.
    pub async fn await_relief(&self, since: Instant) {
        (self
            .hold
            .subscribe()
            .wait_for(|it| *it != Some(since))
            .await)
            .ok();
    }

    /// Says whether the standby's drive crawls. While it does, the stream goes on, but counts as lost.
    pub fn set_crawling(&self, is_crawling: bool) {
        self.is_crawling.store(is_crawling, SeqCst);
        if is_crawling {
            self.status.send_modify(|status| status.is_lost = true);
        }
    }

    /// Waits until a guest has been held by a standby's late confirmation. That may have been before this call.
    pub async fn await_lateness(&self) {
        self.guest_was_held.notified().await;
    }

    /// Returns what the standby's confirmations have shown since the last call.
    pub fn take_lateness(&self) -> Lateness {
        std::mem::take(&mut self.stats.lock().lateness)
    }

    /// Returns whether any of those confirmations was slow.
    pub fn has_been_slow(&self) -> bool {
        self.stats.lock().lateness.slow > 0
    }

    /// Says whether the standby limps. While it does, this stream and later ones go on, but count as lost.
    pub fn set_limping(&self, is_limping: bool) {
        self.stats.lock().is_limping = is_limping;
    }
}
