//! Makes guests wait for a sync standby.
//!
//! Invariant: while the record may list the standby as in sync, nothing is answered before the
//! standby has confirmed it, reads included. A standby that has fenced this owner confirms
//! nothing, so the owner falls silent without the help of any clock.

use parking_lot::Mutex;
use tidewater_device::Error;
use tidewater_ownership::{CopyId, Sequence};
use tokio::sync::Notify;

/// How far a standby has got, or must get.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct StandbyProgress {
    /// It has every write up to this sequence.
    pub received: Sequence,
    /// It has synced every write up to this one.
    pub durable: Sequence,
    /// It was still listening after this ticket was drawn.
    pub ticket: u64,
}

impl StandbyProgress {
    pub fn covers(self, other: Self) -> bool {
        self.join(other) == self
    }

    #[must_use]
    pub fn join(self, other: Self) -> Self {
        Self {
            received: self.received.max(other.received),
            durable: self.durable.max(other.durable),
            ticket: self.ticket.max(other.ticket),
        }
    }
}

#[derive(Debug, Default)]
pub struct SyncAckWaiter {
    state: Mutex<State>,
    confirmed: Notify,
    wanted: Notify,
}

#[derive(Debug, Default)]
struct State {
    standby: Option<CopyId>,
    /// Counts releases, so that a waiter notices one that a new engagement followed.
    term: u64,
    wanted: StandbyProgress,
    confirmed: StandbyProgress,
    abandoned: bool,
}

impl SyncAckWaiter {
    /// The standby that guests wait for.
    pub fn standby(&self) -> Option<CopyId> {
        self.state.lock().standby
    }

    /// Does nothing while engaged with another: only a won swap releases that one.
    pub fn engage(&self, standby: CopyId) {
        self.state.lock().standby.get_or_insert(standby);
    }

    pub fn release(&self) {
        let mut state = self.state.lock();
        state.standby = None;
        state.term += 1;
        state.confirmed = StandbyProgress::default();
        self.confirmed.notify_waiters();
    }

    pub(crate) fn abandon(&self) {
        self.state.lock().abandoned = true;
        self.confirmed.notify_waiters();
    }

    /// What guests are waiting for from `standby`, if they wait for it at all.
    pub fn wanted(&self, standby: CopyId) -> Option<StandbyProgress> {
        let state = self.state.lock();
        (state.standby == Some(standby)).then_some(state.wanted)
    }

    /// Ends once guests want more than they did when this was called.
    pub fn more_wanted(&self) -> impl Future<Output = ()> {
        self.wanted.notified()
    }

    pub fn confirm(&self, standby: CopyId, progress: StandbyProgress) {
        let mut state = self.state.lock();
        if state.standby == Some(standby) {
            state.confirmed = state.confirmed.join(progress);
            self.confirmed.notify_waiters();
        }
    }

    /// Waits until the standby has everything up to `received`, has synced everything up to
    /// `durable`, and has been heard from after now.
    pub(crate) async fn wait(&self, received: Sequence, durable: Sequence) -> Result<(), Error> {
        let (term, needed) = {
            let mut state = self.state.lock();
            let needed = StandbyProgress {
                received,
                durable,
                ticket: state.wanted.ticket + 1,
            };
            state.wanted = state.wanted.join(needed);
            (state.standby.map(|_| state.term), needed)
        };
        self.wanted.notify_waiters();
        loop {
            let confirmed = self.confirmed.notified();
            {
                let state = self.state.lock();
                if term != Some(state.term) || state.confirmed.covers(needed) {
                    return Ok(());
                }
                if state.abandoned {
                    return Err(Error::MustDisconnect(
                        "this copy no longer owns the disk".into(),
                    ));
                }
            }
            confirmed.await;
        }
    }
}
