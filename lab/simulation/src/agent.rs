//! What an agent's process holds in memory for one copy: the real [`CopyMachine`], the handoff's
//! operation, and the queue of messages that the machine has yet to be given.

use std::collections::VecDeque;
use std::io;

use tidewater_mirror::{Cutover, OtherCopies, StandbySeed};
use tidewater_ownership::{
    Action, Attempt, CopyId, CopyMachine, DiskRecord, DurableEpochs, Effect, Epoch, Event,
    HandoffAbort, HandoffEvent, HandoffOperation, Input, MoveStats, OwnershipMachine, Timing,
};
use tidewater_volume::Volume;

use crate::registry::Registry;

/// The state that is lost when a host crashes.
#[derive(Debug)]
pub(crate) struct Agent {
    /// Tells this process from earlier ones, whose answers it must not receive.
    pub id: u64,
    pub machine: CopyMachine,
    pub inbox: VecDeque<Message>,
    pub operation: Option<Operation>,
    /// What this copy's image may be taken for, if the latest cutover succeeds.
    pub standby_seed: Option<StandbySeed>,
    /// Whether the machine has had the gate closed for a handoff, so that the guest waits.
    pub is_guest_paused: bool,
}

/// Something that waits in a queue for a copy's task.
#[derive(Debug)]
pub(crate) enum Message {
    /// A record, or the answer to a compare-and-swap.
    Ownership(Box<Event>),
    /// The result of the operation with this id. It is dropped if that operation has been replaced.
    Result(u64, HandoffEvent),
}

/// The one operation of a handoff that is under way.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Operation {
    pub id: u64,
    pub work: HandoffOperation,
    pub has_started: bool,
}

impl Operation {
    /// Makes an operation that has not started.
    pub(crate) fn new(work: HandoffOperation, id: u64) -> Self {
        Self {
            id,
            work,
            has_started: false,
        }
    }

    /// Returns the reason with which this operation fails when it times out, if it can.
    pub(crate) fn timeout_reason(&self) -> Option<HandoffAbort> {
        Some(match self.work {
            HandoffOperation::Prepare(_) => HandoffAbort::NoController("timed out".into()),
            HandoffOperation::Throttle(_) => HandoffAbort::StreamEnded,
            HandoffOperation::Drain { timeout } => HandoffAbort::DrainTimedOut(timeout),
            HandoffOperation::CutOver { timeout, .. } => HandoffAbort::CommitTimedOut(timeout),
            HandoffOperation::BackOff(_) => return None,
        })
    }
}

impl Agent {
    /// Makes the state of a copy that has just been opened.
    pub(crate) fn new(volume: &Volume) -> Self {
        let copy = volume.identity().copy;
        let ownership = OwnershipMachine::new(
            copy,
            volume.size_bytes(),
            volume.epochs(),
            volume.lost_writes(),
        );
        Self {
            id: fastrand::u64(..),
            machine: CopyMachine::new(ownership, &Timing::DEFAULT),
            inbox: VecDeque::new(),
            operation: None,
            standby_seed: None,
            is_guest_paused: false,
        }
    }

    /// Starts a copy that the record names as the owner, and runs its machine until it serves.
    /// The registry answers at once.
    pub(crate) fn start_owner(volume: &Volume, registry: &mut Registry) -> io::Result<Self> {
        let mut agent = Self::new(volume);
        let mut next_event = Some(Event::RecordReceived(registry.record().clone()));
        while let Some(event) = next_event.take() {
            for effect in agent.machine.step(Input::Ownership(event)) {
                match effect {
                    Effect::Ownership(Action::EndInbound) => {}
                    Effect::Ownership(Action::Persist(epochs)) => persist(volume, epochs)?,
                    Effect::Ownership(Action::CompareAndSwap(change)) => {
                        let won = registry.compare_and_swap(&change);
                        let record = registry.record().clone();
                        next_event = Some(Event::CasResult {
                            change,
                            won,
                            record,
                        });
                    }
                    Effect::Ownership(Action::Open(_)) => open(volume)?,
                    other => panic!("a sound owner claims the disk, with no {other:?}"),
                }
            }
        }
        assert!(
            agent.machine.ownership().serving().is_some(),
            "a sound owner serves"
        );
        Ok(agent)
    }
}

/// Builds the cutover for `attempt`. If the move is a promotion, this also returns what the
/// source's image will be as a standby.
pub(crate) fn cutover_for(
    volume: &Volume,
    record: &DiskRecord,
    attempt: Attempt,
    retired: &[CopyId],
) -> Result<(Cutover, Option<StandbySeed>), HandoffAbort> {
    let others = other_copies(record, attempt, retired)?;
    let tracker = volume.tracker().ok_or(HandoffAbort::StreamEnded)?;
    let cutover = Cutover::new(&tracker, attempt, MoveStats::default(), others, 0);
    let standby_seed = cutover.seed;
    Ok((cutover, standby_seed))
}

/// The simulated registry drops a retired copy at once, so the caller names those that have `retired`.
pub(crate) fn other_copies(
    record: &DiskRecord,
    attempt: Attempt,
    retired: &[CopyId],
) -> Result<OtherCopies, HandoffAbort> {
    let job = attempt.move_in(record).ok_or(HandoffAbort::Superseded)?;
    Ok(OtherCopies {
        retired: retired.to_vec(),
        ..OtherCopies::of(record, job).with_retired(record, job)
    })
}

/// Carries out [`Action::Persist`].
pub(crate) fn persist(volume: &Volume, epochs: DurableEpochs) -> io::Result<()> {
    if epochs.won == Epoch::UNINITIALIZED && epochs.fence > volume.epochs().fence {
        volume.replica().reset_to_last_point()?;
    }
    volume.persist_epochs(epochs)
}

/// Carries out [`Action::Open`].
pub(crate) fn open(volume: &Volume) -> io::Result<()> {
    volume.become_owner()?;
    volume.gate().open();
    Ok(())
}
