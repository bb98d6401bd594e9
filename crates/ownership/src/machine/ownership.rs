//! One copy's side of ownership.
//!
//! Invariant: the gate opens only on winning a swap to the next epoch. Reading the record is never
//! enough, since a paused peer may be about to swap, and a swap that timed out may still land.

use serde::{Deserialize, Serialize};

use crate::change::Change;
use crate::ids::{CopyId, Epoch, MoveId, Position};
use crate::record::{DiskRecord, MoveStats, Role};

/// What a copy must remember through a crash. Nothing in it goes backwards.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct DurableEpochs {
    /// The highest epoch that this copy knows it has won.
    pub won: Epoch,
    /// The highest epoch that it may have asked for. A record that gives it a higher one proves
    /// that its directory was rolled back.
    pub asked: Epoch,
    /// It acknowledges nothing to an owner of a lower epoch.
    pub fence: Epoch,
    #[serde(rename = "standing")]
    pub validity: Validity,
}

impl DurableEpochs {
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

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Validity {
    #[default]
    Live,
    /// Has come back older than it was seen to be. It doesn't serve, and repairs nobody.
    Quarantined,
    /// For good.
    Stale,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Event {
    /// A record arrived. It may be old news.
    RecordReceived(DiskRecord),
    /// A witness saw this copy at a later position than it has now. Look for that at start-up, and
    /// again before showing a closed copy a record that calls it owner: a swap from before the
    /// rollback may have landed since.
    RolledBack,
    /// The controller's verdict on a swap, and the record as it then stood.
    CasResult {
        change: Change,
        won: bool,
        record: DiskRecord,
    },

    /// Replica: an owner at this epoch opens a stream. Nothing may be taken from it before this.
    Connected(Epoch),

    /// Source: the destination has nearly everything, and a controller is in reach.
    StartHandoff,
    /// Source: the gate is closed, and every write is on its way.
    Drained,
    /// Source: the handoff is taking too long, or the stream broke.
    HandoffAbandoned,

    /// Destination: "go" is coming.
    Prepare(Epoch),
    /// Destination: all that "go" named is applied and durable.
    Cutover {
        from: Epoch,
        id: MoveId,
        move_stats: MoveStats,
    },

    /// Owner: guests wait for this standby, and it has all that was acknowledged. `at` bears the
    /// epoch at which they began to wait.
    StandbyCaughtUp { standby: CopyId, at: Position },
    /// Owner: guests must not wait for the standby any longer.
    StandbyLost,
    /// Standby: the record asks for a promotion, and the owner is silent or slow to hand over.
    OwnerSilent { from: Epoch },
    /// Standby: it has fenced `from`, made all that it holds durable, and is still current.
    /// Only now is it known whether a failed sync has dropped writes that it had acknowledged.
    OwnerFenced {
        from: Epoch,
        id: MoveId,
        lost_writes: bool,
    },
    /// Rebuilt copy: it durably equals the point that the standby had once it had fenced this epoch.
    Rebuilt(Epoch),
}

/// Actions are carried out in order, each finished before the next.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Action {
    /// Make this durable. If its fence rose, first stop any stream of a lower epoch, and make all
    /// that it brought durable.
    Persist(DurableEpochs),
    /// Ask until a controller answers, and report that with [`Event::CasResult`].
    CompareAndSwap(Change),
    /// Serve at this epoch, waiting for no standby.
    Open(Epoch),
    /// Close the gate, and report with [`Event::Drained`].
    Drain,
    /// Open the gate again. "Go" was never said.
    Resume,
    /// Refuse all guests' requests, those that wait included.
    Refuse,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum GateState {
    Closed,
    Open,
    Draining,
    CutoverSent,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct OwnershipMachine {
    copy: CopyId,
    size_bytes: u64,
    epochs: DurableEpochs,
    gate: GateState,
    /// The swap whose answer counts. Earlier ones may still land, but can win nothing from it.
    pending_cas: Option<Change>,
    /// Whether acknowledged writes may have been lost, and no swap has said so yet.
    lost_writes: bool,
}

impl OwnershipMachine {
    /// A copy as it is after a start: closed, whatever it was before. Its memory may have been
    /// rolled back, so show it a record read since the start before it takes any stream.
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

    pub fn epochs(&self) -> DurableEpochs {
        self.epochs
    }

    /// The epoch at which the gate is open.
    pub fn serving(&self) -> Option<Epoch> {
        (self.gate == GateState::Open).then_some(self.epochs.won)
    }

    /// Whether this copy may let an owner at `epoch` write to it.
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

    #[must_use]
    pub fn step(&mut self, event: Event) -> Vec<Action> {
        let before = self.epochs;
        let actions = self.handle(event);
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

            // A former owner may not know it yet, and would put its old bytes over newer ones.
            (GateState::Closed, Event::Connected(epoch))
                if self.accepts_stream(epoch) && epoch > self.epochs.fence =>
            {
                self.epochs.fence = epoch;
                vec![Action::Persist(self.epochs)]
            }

            (GateState::Open, Event::StartHandoff) if is_idle => {
                // Remembered now, so that taking the disk back costs the guest no sync.
                let mut actions = self.raise_asked(self.epochs.won.next());
                self.gate = GateState::Draining;
                actions.push(Action::Drain);
                actions
            }
            (GateState::Draining, Event::Drained) => {
                self.gate = GateState::CutoverSent;
                Vec::new()
            }
            (GateState::Draining, Event::HandoffAbandoned) => {
                self.gate = GateState::Open;
                vec![Action::Resume]
            }
            // Silence proves nothing: the destination may own the disk by now. Only a swap decides.
            (GateState::CutoverSent, Event::HandoffAbandoned) if is_idle => {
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
            ) if self.accepts_stream(from) => self.request_cas(Change::Commit {
                copy,
                from,
                id,
                move_stats,
            }),

            (GateState::Open, Event::StandbyCaughtUp { standby, at })
                if is_idle && at.epoch == self.epochs.won =>
            {
                self.request_cas(Change::MarkInSync {
                    copy,
                    standby,
                    from: at,
                })
            }
            // A new epoch unlists the standby, and outruns any enrolment or seizure under way.
            (GateState::Open, Event::StandbyLost) if !self.is_asking_for_epoch() => {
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
                self.lost_writes |= lost_writes;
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

            // Late or repeated. No wildcard: a new event must be handled to compile.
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

    fn on_record(&mut self, record: &DiskRecord) -> Vec<Action> {
        if record.role(self.copy) != Some(Role::Owner) {
            return self.retire_if_replaced(record);
        }
        if record.epoch > self.epochs.asked {
            return self.invalidate(Validity::Quarantined);
        }
        // An epoch below `won` is old news, or a restored backup that has yet to catch up.
        let must_claim = self.gate == GateState::Closed || record.epoch > self.epochs.won;
        if must_claim && record.epoch >= self.epochs.won && !self.is_asking_for_epoch() {
            if self.epochs.won == Epoch::UNINITIALIZED {
                // A rollback may have undone the fence that keeps the former owner out.
                self.epochs.fence = self.epochs.fence.max(record.epoch);
            }
            return self.claim(record.epoch);
        }
        Vec::new()
    }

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
            // An earlier try may have landed. If so the record names this copy, which claims anew.
            _ => self.on_record(record),
        }
    }

    fn retire_if_replaced(&mut self, record: &DiskRecord) -> Vec<Action> {
        let replaced = match record.role(self.copy) {
            Some(Role::Retired | Role::Discarded) => true,
            Some(Role::Owner | Role::Incoming | Role::Standby) => false,
            None => self.epochs.won > Epoch::UNINITIALIZED && record.epoch > self.epochs.won,
        };
        // A record with a lower epoch may be old news. But one that keeps this copy has decided
        // against it in full knowledge of its epoch.
        let is_decided = record.epoch >= self.epochs.won || record.keep_reason(self.copy).is_some();
        if replaced && is_decided && self.epochs.validity != Validity::Stale {
            self.invalidate(Validity::Stale)
        } else {
            Vec::new()
        }
    }

    fn invalidate(&mut self, validity: Validity) -> Vec<Action> {
        self.epochs.validity = validity;
        self.gate = GateState::Closed;
        self.pending_cas = None;
        vec![Action::Refuse, Action::Persist(self.epochs)]
    }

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

    fn request_cas(&mut self, change: Change) -> Vec<Action> {
        let mut actions = change
            .target_epoch()
            .map(|epoch| self.raise_asked(epoch))
            .unwrap_or_default();
        self.pending_cas = Some(change.clone());
        actions.push(Action::CompareAndSwap(change));
        actions
    }

    fn raise_asked(&mut self, epoch: Epoch) -> Vec<Action> {
        if self.epochs.asked >= epoch {
            return Vec::new();
        }
        self.epochs.asked = epoch;
        vec![Action::Persist(self.epochs)]
    }

    /// Whether the copy waits for the verdict of a swap that would win it an epoch.
    pub fn is_asking_for_epoch(&self) -> bool {
        self.pending_cas
            .as_ref()
            .is_some_and(|change| change.target_epoch().is_some())
    }
}
