//! The state machine that decides when one copy's gate may be open.
//!
//! Invariant: a copy begins to serve only after it has won a compare-and-swap to the next epoch.
//! Reading the record is never enough. A paused peer may be about to win an epoch, and a
//! compare-and-swap that timed out may still take effect.
//!
//! The machine takes [`Event`]s and returns [`Action`]s. It is driven through
//! [`crate::CopyMachine`], whose other parts decide when to raise the events.

use serde::{Deserialize, Serialize};

use crate::change::Change;
use crate::ids::{CopyId, Epoch, MoveId, Position};
use crate::record::{DiskRecord, MoveStats, Role};

/// The ownership state that a copy stores on disk, so that it survives a crash.
///
/// None of the epochs ever falls, which [`DurableEpochs::assert_follows`] checks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct DurableEpochs {
    /// The highest epoch that this copy knows it has won.
    pub won: Epoch,
    /// The highest epoch that this copy may have requested. It is stored before the request is
    /// sent. So a record that makes this copy the owner at a higher epoch proves that the copy's
    /// directory was rolled back.
    pub asked: Epoch,
    /// This copy accepts no writes from an owner whose epoch is lower than this one. An owner that has restarted
    /// fences its own epoch, unless it had begun a handoff in that. See [`DurableEpochs::may_have_sent_cutover`].
    pub fence: Epoch,
    /// Whether this copy may still take part in the disk.
    pub validity: Validity,
}

impl DurableEpochs {
    /// Returns whether this copy may have told another to take the disk, in the last epoch that it has won.
    ///
    /// A source stores that it may ask for the next epoch before it closes its gate for a handoff. So does an owner
    /// that claims an epoch after a restart, but that one also fences its old epoch, in which it never serves again.
    pub fn may_have_sent_cutover(&self) -> bool {
        self.asked > self.won && self.fence != self.won.next()
    }

    /// Asserts that these values may replace `earlier` ones of the same copy.
    ///
    /// # Panics
    ///
    /// Panics if an epoch has fallen, or if a stale or quarantined copy has become live again.
    /// Storing such values could give the disk two writers.
    #[track_caller]
    pub fn assert_follows(&self, earlier: &Self) {
        assert!(
            self.won >= earlier.won && self.asked >= earlier.asked && self.fence >= earlier.fence,
            "a copy's epochs never fall, but {self:?} follows {earlier:?}"
        );
        assert!(
            self.validity == earlier.validity
                || self.validity == Validity::Stale
                || earlier.validity == Validity::Live,
            "a copy never regains validity, but {self:?} follows {earlier:?}"
        );
    }
}

/// Whether a copy may still serve guests or accept a stream.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Validity {
    /// The copy may be the owner or a replica, as the record says.
    #[default]
    Live,
    /// The copy was found to be older than it had been seen to be, so its directory was rolled
    /// back. It does not serve guests, and it sends its data to no replica.
    Quarantined,
    /// The copy has been retired, or another copy has taken its place. This state is final.
    Stale,
}

/// An input of the [`OwnershipMachine`]. An event that does not fit the machine's state is ignored,
/// because it may have been delayed or repeated.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Event {
    /// A version of the disk's record has arrived. It may be older than one that arrived before.
    RecordReceived(DiskRecord),
    /// The copy's own files show that some of them were rolled back.
    RolledBack,
    /// A controller has responded to an [`Action::CompareAndSwap`].
    CasResult {
        /// The change that was requested.
        change: Change,
        /// Whether this try was applied. If it was refused, an earlier try may still have been
        /// applied.
        won: bool,
        /// The record as it was after the try.
        record: DiskRecord,
    },

    /// On a replica: an owner at this epoch is opening a stream. The replica must take no data from
    /// that stream before it has raised this event.
    Connected(Epoch),

    /// On a move's source: the destination has nearly every write, and a controller is reachable.
    StartHandoff,
    /// On a move's source: the gate is closed and no request is inside it. From now on the cutover
    /// may be sent, which is the message that tells the destination to take the disk.
    Drained,
    /// On a move's source: the handoff has timed out, or cannot go on.
    HandoffAbandoned,

    /// On a move's destination: the source, which is at this epoch, will soon send the cutover.
    Prepare(Epoch),
    /// On a move's destination: the stream has ended with a cutover, and every write before it is
    /// durable.
    Cutover {
        /// The source's epoch.
        from: Epoch,
        /// The move that the cutover completes.
        id: MoveId,
        /// The move's statistics, as the source has counted them.
        move_stats: MoveStats,
    },

    /// On an owner: guests wait for a sync standby, and that standby has every acknowledged write.
    StandbyCaughtUp {
        /// The standby's copy.
        standby: CopyId,
        /// The standby's durable position. Its epoch is the one in which guests began to wait.
        at: Position,
    },
    /// On an owner: guests must stop waiting for the sync standby.
    StandbyLost,
    /// On a standby: the record asks for a promotion, and the owner is silent or slow to hand over.
    OwnerSilent {
        /// The owner's epoch, which the standby now fences.
        from: Epoch,
    },
    /// On a standby: it has fenced the owner, has made all of its data durable, and is still
    /// current.
    OwnerFenced {
        /// The owner's epoch.
        from: Epoch,
        /// The move that the promotion started.
        id: MoveId,
        /// Whether a power cut or a failed sync may have dropped writes that the standby had
        /// acknowledged. This cannot be known before the standby has synced.
        lost_writes: bool,
    },
    /// On a rebuilt copy: it durably holds the recovery point that the standby had after fencing
    /// this epoch.
    Rebuilt(Epoch),
}

/// Something that the driver of an [`OwnershipMachine`] must do. The driver carries out actions in
/// order, and finishes each one before it starts the next.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Action {
    /// End the stream that writes to this copy, if there is one, and wait until it can write and
    /// acknowledge nothing more. Never deliver an event that it had yet to deliver.
    EndInbound,
    /// Store these epochs durably. If the fence has risen, first make the data that the last stream
    /// delivered durable.
    Persist(DurableEpochs),
    /// Start to request this change from the registry, and retry until a controller responds.
    /// Report the response with [`Event::CasResult`].
    CompareAndSwap(Change),
    /// Open the gate and serve at this epoch. Guests no longer wait for any standby.
    Open(Epoch),
    /// Close the gate. The handoff machine raises [`Event::Drained`] once no request is inside the
    /// gate and every staged write is in the image.
    Drain,
    /// Open the gate again in the same epoch. That is safe because no cutover was sent.
    Resume,
    /// Refuse every guest's request from now on, including those that are waiting at the gate.
    Refuse,
}

/// The state of a copy's gate, as the machine has ordered it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum GateState {
    /// The copy must win an epoch before it serves.
    Closed,
    /// The copy serves guests.
    Open,
    /// The gate is closed for a handoff, but may simply be opened again.
    Draining,
    /// The destination may have received the cutover, so only a new epoch opens the gate again.
    CutoverMayBeSent,
}

/// Decides when one copy may serve guests, and whose streams it may accept.
///
/// The driver passes each [`Event`] to [`OwnershipMachine::step`], and carries out the [`Action`]s
/// that it returns. The machine always asks for an epoch to be persisted before it requests that
/// epoch, and before it opens the gate in that epoch.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct OwnershipMachine {
    copy: CopyId,
    size_bytes: u64,
    epochs: DurableEpochs,
    gate: GateState,
    /// The compare-and-swap whose result the machine is waiting for. Earlier ones may still take
    /// effect in the registry, but their results are ignored and never open the gate.
    pending_cas: Option<Change>,
    /// Whether acknowledged writes may have been lost, and the record is not yet known to say so.
    lost_writes: bool,
}

impl OwnershipMachine {
    /// Makes the machine of a copy that has just started. Its gate is closed, whatever it was
    /// before.
    ///
    /// The copy's directory may have been rolled back, and `epochs` with it. So the driver must
    /// show the machine a record that was read after the start, before the copy accepts any stream.
    pub fn new(copy: CopyId, size_bytes: u64, epochs: DurableEpochs, lost_writes: bool) -> Self {
        Self {
            copy,
            size_bytes,
            epochs,
            gate: GateState::Closed,
            pending_cas: None,
            lost_writes,
        }
    }

    /// Returns the epochs that the copy has persisted, or has been told to persist.
    pub fn epochs(&self) -> DurableEpochs {
        self.epochs
    }

    /// Returns the epoch in which the copy serves, if its gate is open.
    pub fn serving(&self) -> Option<Epoch> {
        (self.gate == GateState::Open).then_some(self.epochs.won)
    }

    /// Returns whether this copy may accept writes from an owner at `epoch`.
    pub fn accepts_stream(&self, epoch: Epoch) -> bool {
        self.is_idle_replica() && epoch >= self.epochs.fence
    }

    /// Returns whether this copy has never owned the disk, and is not asking for it now.
    pub fn is_idle_replica(&self) -> bool {
        self.epochs.won == Epoch::UNINITIALIZED && self.is_live() && self.pending_cas.is_none()
    }

    /// Returns whether this copy is neither stale nor quarantined.
    pub fn is_live(&self) -> bool {
        self.epochs.validity == Validity::Live
    }

    pub(crate) fn copy(&self) -> CopyId {
        self.copy
    }

    pub(crate) fn gate(&self) -> GateState {
        self.gate
    }

    /// Takes one event, and returns the actions that the driver must carry out.
    #[must_use]
    pub fn step(&mut self, event: Event) -> Vec<Action> {
        let before = self.epochs;
        let was_accepting = self.accepts_stream(before.fence);
        let mut actions = self.handle(event);
        // A stream lasts only for as long as the copy would accept it. So it ends before the fence
        // rises, before the copy asks for an epoch, and when the copy is retired.
        if was_accepting && !self.accepts_stream(before.fence) {
            actions.insert(0, Action::EndInbound);
        }
        self.epochs.assert_follows(&before);
        if self.gate != GateState::Closed {
            assert!(
                self.is_live() && self.epochs.won > Epoch::UNINITIALIZED,
                "only a live copy that has won an epoch opens its gate"
            );
        }
        actions
    }

    fn handle(&mut self, event: Event) -> Vec<Action> {
        if self.epochs.validity != Validity::Live {
            return match event {
                Event::RecordReceived(record) => self.retire_if_replaced(&record),
                _ => Vec::new(),
            };
        }
        let is_idle = self.pending_cas.is_none();
        let copy = self.copy;
        match (self.gate, event) {
            (_, Event::RecordReceived(record)) => self.on_record(&record),
            (_, Event::RolledBack) => self.invalidate(Validity::Quarantined),
            (
                _,
                Event::CasResult {
                    change,
                    won,
                    record,
                },
            ) => self.on_cas_result(&change, won, &record),

            // Raising the fence keeps out a former owner that does not know of its successor yet.
            // That owner would otherwise write its old data over newer data.
            (GateState::Closed, Event::Connected(epoch))
                if self.accepts_stream(epoch) && epoch > self.epochs.fence =>
            {
                self.epochs.fence = epoch;
                vec![Action::Persist(self.epochs)]
            }

            (GateState::Open, Event::StartHandoff) if is_idle => {
                // The next epoch is persisted now, so that reclaiming the disk after a failed
                // cutover can begin without a sync.
                let mut actions = self.raise_asked(self.epochs.won.next());
                self.gate = GateState::Draining;
                actions.push(Action::Drain);
                actions
            }
            (GateState::Draining, Event::Drained) => {
                self.gate = GateState::CutoverMayBeSent;
                Vec::new()
            }
            (GateState::Draining, Event::HandoffAbandoned) => {
                self.gate = GateState::Open;
                vec![Action::Resume]
            }
            // The destination may own the disk by now, even though it has not said so. Only a
            // compare-and-swap can decide between the two copies.
            (GateState::CutoverMayBeSent, Event::HandoffAbandoned) if is_idle => {
                self.gate = GateState::Closed;
                self.claim(self.epochs.won)
            }

            (GateState::Closed, Event::Prepare(from)) if self.accepts_stream(from) => {
                self.raise_asked(from.next())
            }
            (
                GateState::Closed,
                Event::Cutover {
                    from,
                    id,
                    move_stats,
                },
            ) if self.accepts_stream(from) => {
                // The stream has made good whatever this copy had lost as a replica.
                self.lost_writes = false;
                self.request_cas(Change::Commit {
                    copy,
                    from,
                    id,
                    move_stats,
                })
            }

            (GateState::Open, Event::StandbyCaughtUp { standby, at })
                if is_idle && at.epoch == self.epochs.won =>
            {
                self.request_cas(Change::MarkInSync {
                    copy,
                    standby,
                    from: at,
                })
            }
            // A new epoch removes the standby's in-sync mark. It also makes the registry refuse any
            // `MarkInSync` or `Failover` that is still on its way. A drain waits for the standby
            // as guests do, so it does not hold up the claim, and the new epoch ends the handoff.
            (GateState::Open | GateState::Draining, Event::StandbyLost)
                if !self.is_asking_for_epoch() =>
            {
                self.claim(self.epochs.won)
            }
            (GateState::Closed, Event::OwnerSilent { from })
                if is_idle
                    && self.epochs.won == Epoch::UNINITIALIZED
                    && self.epochs.fence <= from =>
            {
                self.epochs.fence = from.next();
                self.epochs.asked = self.epochs.asked.max(from.next());
                vec![Action::Persist(self.epochs)]
            }
            (
                GateState::Closed,
                Event::OwnerFenced {
                    from,
                    id,
                    lost_writes,
                },
            ) if is_idle && self.epochs.won == Epoch::UNINITIALIZED && self.epochs.fence > from => {
                // The inspection is newer than what the copy knew when it was opened.
                self.lost_writes = lost_writes;
                self.request_cas(Change::Failover {
                    copy,
                    from,
                    id,
                    lost_writes: self.lost_writes,
                })
            }

            (GateState::Closed, Event::Rebuilt(from)) if self.accepts_stream(from) => {
                self.request_cas(Change::PromoteRebuilt { copy, from })
            }

            // These events are late or repeated. They are listed by name, so that the compiler
            // rejects a new event until it is handled.
            (
                _,
                Event::Connected(_)
                | Event::StartHandoff
                | Event::Drained
                | Event::HandoffAbandoned
                | Event::Prepare(_)
                | Event::Cutover { .. }
                | Event::StandbyCaughtUp { .. }
                | Event::StandbyLost
                | Event::OwnerSilent { .. }
                | Event::OwnerFenced { .. }
                | Event::Rebuilt(_),
            ) => Vec::new(),
        }
    }

    /// Compares the copy's epochs with a record of any age. If the record names this copy as the
    /// owner of an epoch in which it is not serving, the copy claims the next one.
    fn on_record(&mut self, record: &DiskRecord) -> Vec<Action> {
        if record.role(self.copy) != Some(Role::Owner) {
            return self.retire_if_replaced(record);
        }
        // Only a roll call gives a copy an epoch that the copy has not asked for.
        if record.epoch > self.epochs.asked && record.approved.is_none() {
            return self.invalidate(Validity::Quarantined);
        }
        // A record whose epoch is below `won` is out of date, or comes from a restored registry
        // that has yet to catch up. The copy waits for a newer one.
        let must_claim = self.gate == GateState::Closed || record.epoch > self.epochs.won;
        if must_claim && record.epoch >= self.epochs.won && !self.is_asking_for_epoch() {
            if self.epochs.won == Epoch::UNINITIALIZED {
                // A rollback may have undone the fence that keeps the former owner out.
                self.epochs.fence = self.epochs.fence.max(record.epoch);
            } else if self.gate == GateState::Closed && self.epochs.asked == self.epochs.won {
                // The claim stores this together with the epoch that it asks for.
                self.epochs.fence = self.epochs.fence.max(self.epochs.won.next());
            }
            return self.claim(record.epoch);
        }
        Vec::new()
    }

    /// Opens the gate if the pending compare-and-swap has won an epoch.
    fn on_cas_result(&mut self, change: &Change, won: bool, record: &DiskRecord) -> Vec<Action> {
        if self
            .pending_cas
            .take_if(|pending| pending == change)
            .is_none()
        {
            return Vec::new();
        }
        match change.target_epoch() {
            Some(epoch) if won => {
                assert!(
                    epoch <= self.epochs.asked,
                    "an epoch is persisted before it is requested"
                );
                self.epochs.won = epoch;
                self.gate = GateState::Open;
                self.lost_writes = false;
                vec![Action::Persist(self.epochs), Action::Open(epoch)]
            }
            // An earlier try may have been applied although this one was refused. The record then
            // names this copy as the owner, and the copy claims the epoch after that.
            _ => self.on_record(record),
        }
    }

    /// Makes the copy stale if `record` shows that it has no role in the disk any more.
    fn retire_if_replaced(&mut self, record: &DiskRecord) -> Vec<Action> {
        let replaced = match record.role(self.copy) {
            Some(Role::Retired | Role::Discarded) => !record.is_awaited(self.copy),
            Some(Role::Owner | Role::Incoming | Role::Standby) => false,
            None => self.epochs.won > Epoch::UNINITIALIZED && record.epoch > self.epochs.won,
        };
        // A record with a lower epoch may be out of date. But a record that lists this copy as kept
        // was written by a controller that knew the copy's epoch.
        let is_decided = record.epoch >= self.epochs.won || record.keep_reason(self.copy).is_some();
        if replaced && is_decided && self.epochs.validity != Validity::Stale {
            self.invalidate(Validity::Stale)
        } else {
            Vec::new()
        }
    }

    /// Closes the gate for good, and stores the reason.
    fn invalidate(&mut self, validity: Validity) -> Vec<Action> {
        self.epochs.validity = validity;
        self.gate = GateState::Closed;
        self.pending_cas = None;
        vec![Action::Refuse, Action::Persist(self.epochs)]
    }

    /// Requests the epoch after `from` for a copy that the record names as the owner.
    fn claim(&mut self, from: Epoch) -> Vec<Action> {
        let Self {
            copy,
            lost_writes,
            size_bytes,
            ..
        } = *self;
        self.request_cas(Change::Claim {
            copy,
            from,
            lost_writes,
            size_bytes,
        })
    }

    /// Requests `change` in place of any pending compare-and-swap.
    fn request_cas(&mut self, change: Change) -> Vec<Action> {
        let mut actions = change
            .target_epoch()
            .map(|epoch| self.raise_asked(epoch))
            .unwrap_or_default();
        self.pending_cas = Some(change.clone());
        actions.push(Action::CompareAndSwap(change));
        actions
    }

    /// Persists that the copy may request `epoch`, unless it has already done so.
    fn raise_asked(&mut self, epoch: Epoch) -> Vec<Action> {
        if self.epochs.asked >= epoch {
            return Vec::new();
        }
        self.epochs.asked = epoch;
        vec![Action::Persist(self.epochs)]
    }

    /// Returns whether the copy is waiting for the result of its request to take the disk from the epoch
    /// `owners`, in the promotion `promotion`.
    pub(crate) fn is_failing_over(&self, promotion: MoveId, owners: Epoch) -> bool {
        matches!(self.pending_cas, Some(Change::Failover { id, from, .. }) if (id, from) == (promotion, owners))
    }

    /// Returns whether the copy is waiting for the result of any compare-and-swap.
    pub(crate) fn is_asking(&self) -> bool {
        self.pending_cas.is_some()
    }

    /// Returns whether the copy is waiting for the result of a compare-and-swap that would win it
    /// an epoch.
    pub fn is_asking_for_epoch(&self) -> bool {
        self.pending_cas
            .as_ref()
            .is_some_and(|change| change.target_epoch().is_some())
    }
}
