//! Synchronous replication: makes the replies to a guest wait for its sync standby.
//!
//! While the disk record may list the standby as in sync, no request is answered before the standby
//! has confirmed it, not even a read. A standby that has fenced this owner confirms nothing, so the
//! owner stops answering without the help of any clock.
//!
//! A flush has both copies sync at once. It is answered when the standby has synced its writes, and has heard that the
//! owner has logged them. [`TailTrust`] leads to the rules that make this safe.

use std::fmt::Debug;
use std::sync::Arc;

use parking_lot::{Mutex, MutexGuard};
use tidewater_device::Error;
use tidewater_ownership::{CopyId, Sequence, TailTrust};
use tokio::sync::Notify;

/// How far a standby has got, or must get.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct StandbyProgress {
    /// The standby has every write up to this value of [`crate::Backpressure::written`].
    pub written: u64,
    /// The standby has a recovery point whose position has this sequence number.
    pub received: Sequence,
    /// The standby has synced such a point, and so every write up to this sequence number.
    pub durable: Sequence,
    /// The standby has synced every write up to this sequence number, though perhaps only as its tail.
    pub synced: Sequence,
    /// Each waiting request takes the next ticket number. The standby still accepted this owner's
    /// stream after this one was taken, which is what makes a read safe to answer.
    pub ticket: u64,
}

impl StandbyProgress {
    /// Whether this progress is at least as far as `other` in every respect.
    pub fn covers(self, other: Self) -> bool {
        self.join(other) == self
    }

    /// Returns the higher of the two values in each field.
    #[must_use]
    pub fn join(self, other: Self) -> Self {
        Self {
            written: self.written.max(other.written),
            received: self.received.max(other.received),
            durable: self.durable.max(other.durable),
            synced: self.synced.max(other.synced),
            ticket: self.ticket.max(other.ticket),
        }
    }
}

/// A request's place among those that have asked the standby for a sign of life.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Ticket {
    term: u64,
    number: u64,
}

/// A stream that guests' own threads can drive, so that their requests need no change of thread.
pub trait StandbyLine: Debug + Send + Sync {
    /// Has the stream send what guests want. Returns `false` if that is left to the stream's own thread.
    /// Guests have written `new_bytes` since the last call, which may also be one that `starts_flush`.
    fn call(self: Arc<Self>, new_bytes: u64, starts_flush: bool) -> bool;
}

/// Where guests' requests and the stream to a sync standby meet.
///
/// The agent turns the waiting on with [`SyncAckWaiter::engage`] and off with
/// [`SyncAckWaiter::release`]. In between, the stream reads [`SyncAckWaiter::wanted`], and reports
/// the standby's acknowledgements with [`SyncAckWaiter::confirm`].
#[derive(Debug, Default)]
pub struct SyncAckWaiter {
    state: Mutex<State>,
    confirmed: Notify,
    wanted: Notify,
}

#[derive(Debug, Default)]
struct State {
    /// The standbys that guests wait for, oldest first, and what each has confirmed. There are two while
    /// one is being replaced.
    standbys: Vec<(CopyId, StandbyProgress)>,
    /// Counts releases, so that a waiting request notices one even if a new engagement followed it.
    term: u64,
    wanted: StandbyProgress,
    tail_trust: TailTrust,
    /// Only the streams to awaited standbys have these.
    lines: Arc<Vec<(CopyId, Arc<dyn StandbyLine>)>>,
    /// Set once the copy refuses requests for good.
    abandoned: bool,
}

/// Who waits for a standby. Only a guest's thread drives a [`StandbyLine`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Asker {
    Guest,
    Agent,
}

impl State {
    /// Adds the position that a flush needs each standby to have stored.
    fn with_stored_position(&self, needed: StandbyProgress) -> StandbyProgress {
        let durable = needed
            .durable
            .max(self.tail_trust.must_be_stored(needed.synced));
        StandbyProgress { durable, ..needed }
    }

    fn awaits(&self, standby: CopyId) -> bool {
        self.standbys.iter().any(|(copy, _)| *copy == standby)
    }
}

impl SyncAckWaiter {
    /// Returns the standby that guests have waited for longest.
    pub fn standby(&self) -> Option<CopyId> {
        self.state.lock().standbys.first().map(|(copy, _)| *copy)
    }

    /// Returns whether guests wait for `standby`.
    pub fn awaits(&self, standby: CopyId) -> bool {
        self.state.lock().awaits(standby)
    }

    /// Makes guests wait for `standby`, as well as for any other that they wait for already. That
    /// includes the requests that are waiting now.
    pub fn engage(&self, standby: CopyId) {
        let mut state = self.state.lock();
        if !state.awaits(standby) {
            state.standbys.push((standby, StandbyProgress::default()));
            state.tail_trust = TailTrust::Withheld;
            self.wanted.notify_waiters();
        }
    }

    /// Lets later flushes rest on the standbys' tails, if `newest` returns the newest batch.
    pub(crate) fn trust_tails(&self, newest: impl FnOnce() -> Option<Sequence>) {
        let mut state = self.state.lock();
        state.tail_trust = newest().map_or(state.tail_trust, TailTrust::After);
    }

    /// Sets or removes the line to `standby`.
    pub fn set_line(&self, standby: CopyId, line: Option<Arc<dyn StandbyLine>>) {
        let mut state = self.state.lock();
        let lines = Arc::make_mut(&mut state.lines);
        lines.retain(|(copy, _)| *copy != standby);
        lines.extend(line.map(|line| (standby, line)));
    }

    /// Stops waiting for one of several standbys, while `newest` is the newest batch.
    pub(crate) fn disengage(&self, standby: CopyId, newest: Sequence) {
        let mut state = self.state.lock();
        state.tail_trust.renew(newest);
        state.standbys.retain(|(copy, _)| *copy != standby);
        assert!(
            !state.standbys.is_empty(),
            "only a new epoch releases guests from their last standby"
        );
        self.confirmed.notify_waiters();
    }

    /// Stops waiting for the standby, and lets every waiting request succeed. The disk record must
    /// no longer list the standby as in sync.
    pub fn release(&self) {
        let mut state = self.state.lock();
        state.standbys.clear();
        state.term += 1;
        self.confirmed.notify_waiters();
    }

    /// Fails every request that waits for the standby, now or later.
    pub fn abandon(&self) {
        self.state.lock().abandoned = true;
        self.confirmed.notify_waiters();
    }

    /// Returns the progress that guests need from `standby`, if they wait for it at all.
    pub fn wanted(&self, standby: CopyId) -> Option<StandbyProgress> {
        let state = self.state.lock();
        state.awaits(standby).then_some(state.wanted)
    }

    /// Ends once guests want more than they did when this was called.
    pub fn more_wanted(&self) -> impl Future<Output = ()> {
        self.wanted.notified()
    }

    /// Records that `standby` has acknowledged `progress`, and wakes the waiting requests.
    pub fn confirm(&self, standby: CopyId, progress: StandbyProgress) {
        let mut state = self.state.lock();
        if let Some((_, confirmed)) = state.standbys.iter_mut().find(|(copy, _)| *copy == standby) {
            *confirmed = confirmed.join(progress);
            self.confirmed.notify_waiters();
        }
    }

    /// Asks the standby for a sign of life and for the writes up to `written`, without waiting. Returns `None` if
    /// guests wait for no standby.
    pub(crate) fn take_ticket(&self, written: u64) -> Option<Ticket> {
        let needed = StandbyProgress {
            written,
            ..StandbyProgress::default()
        };
        self.ask(needed, None, Asker::Guest)
    }

    /// Asks the standby to sync the batches up to `sealed`, which no more writes can join, without waiting.
    pub(crate) fn announce_flush(&self, sealed: Sequence) {
        let needed = StandbyProgress {
            synced: sealed,
            ..StandbyProgress::default()
        };
        let state = self.state.lock();
        if !state.standbys.is_empty() {
            self.want(state, needed, Asker::Guest);
        }
    }

    /// Adds `needed` to what is wanted, and tells the streams.
    fn want(&self, mut state: MutexGuard<'_, State>, needed: StandbyProgress, asker: Asker) {
        if state.wanted.covers(needed) {
            return;
        }
        let new_bytes = needed.written.saturating_sub(state.wanted.written);
        let starts_flush = needed.synced > state.wanted.synced && !tidewater_device::off('o');
        state.wanted = state.wanted.join(needed);
        let lines = Arc::clone(&state.lines);
        let has_line = |(standby, _): &(CopyId, _)| lines.iter().any(|(copy, _)| copy == standby);
        let mut is_handled = asker == Asker::Guest && state.standbys.iter().all(has_line);
        drop(state);
        for (_, line) in lines.iter().filter(|_| asker == Asker::Guest) {
            is_handled &= Arc::clone(line).call(new_bytes, starts_flush);
        }
        if !is_handled {
            self.wanted.notify_waiters();
        }
    }

    fn ask(
        &self,
        needed: StandbyProgress,
        earlier: Option<Ticket>,
        asker: Asker,
    ) -> Option<Ticket> {
        let state = self.state.lock();
        state.standbys.first()?;
        let ticket = (earlier.filter(|ticket| ticket.term == state.term)).unwrap_or(Ticket {
            term: state.term,
            number: state.wanted.ticket + 1,
        });
        let needed = state.with_stored_position(StandbyProgress {
            ticket: ticket.number,
            ..needed
        });
        self.want(state, needed, asker);
        Some(ticket)
    }

    /// Waits until the standby has got as far as `needed`, and has acknowledged something that was
    /// sent after the request began. That is after its `earlier` ticket was taken, or else after this
    /// call.
    pub(crate) async fn wait(
        &self,
        mut needed: StandbyProgress,
        earlier: Option<Ticket>,
        asker: Asker,
    ) -> Result<(), Error> {
        let Some(ticket) = self.ask(needed, earlier, asker) else {
            return Ok(());
        };
        needed.ticket = ticket.number;
        loop {
            let confirmed = self.confirmed.notified();
            {
                let state = self.state.lock();
                // The standbys may have changed meanwhile.
                needed = state.with_stored_position(needed);
                let mut progress = state.standbys.iter().map(|(_, confirmed)| confirmed);
                if ticket.term != state.term || progress.all(|it| it.covers(needed)) {
                    return Ok(());
                }
                if state.abandoned {
                    return Err(Error::MustDisconnect(
                        "this copy no longer serves the disk".into(),
                    ));
                }
                self.want(state, needed, asker);
            }
            confirmed.await;
        }
    }
}
