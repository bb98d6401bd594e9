//! What an agent's process holds in memory for one copy: the real [`CopyMachine`], the handoff's
//! operation, and the queue of messages that the machine has yet to be given.

use std::collections::VecDeque;
use std::io;

use tidewater_mirror::StandbySeed;
use tidewater_ownership::{
    Action, CopyMachine, DurableEpochs, Effect, Event, HandoffEvent, HandoffOperation, Input,
    OwnershipMachine, Timing,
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
    /// What this copy's image will be as a standby, if the latest cutover promotes the standby.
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

impl Agent {
    /// Makes the state of a copy that has just been opened.
    pub(crate) fn new(volume: &Volume) -> Self {
        let copy = volume.identity().copy;
        let custody = OwnershipMachine::new(
            copy,
            volume.size_bytes(),
            volume.epochs(),
            volume.lost_writes(),
        );
        Self {
            id: fastrand::u64(..),
            machine: CopyMachine::new(custody, &Timing::DEFAULT),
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
                    Effect::Ownership(Action::Persist(memory)) => persist(volume, memory)?,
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

/// Carries out [`Action::Persist`].
pub(crate) fn persist(volume: &Volume, memory: DurableEpochs) -> io::Result<()> {
    if memory.fence > volume.epochs().fence {
        volume.replica().reset_to_last_point()?;
    }
    volume.persist_epochs(memory)
}

/// Carries out [`Action::Open`].
pub(crate) fn open(volume: &Volume) -> io::Result<()> {
    volume.replica().become_owner()?;
    volume.gate().open();
    Ok(())
}
