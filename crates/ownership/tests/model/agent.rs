//! One copy: the [`CopyMachine`] that ships, and the state of the threads and queues around it.

use tidewater_ownership::{
    Attempt, Change, CopyId, CopyMachine, DurableEpochs, EnrollmentOperation, Epoch,
    HandoffOperation, MoveId, OwnershipMachine,
};

use crate::common::SIZE_BYTES;
use crate::driver::TIMING;

/// All that survives a crash, and what a rollback replaces.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Directory {
    pub(crate) epochs: DurableEpochs,
    /// Whether the copy has every acknowledged write, which is all that the promises ask about its
    /// data. A write clears this in each copy that it does not reach, so the number of writes needs
    /// no bound.
    pub(crate) is_current: bool,
    /// The epoch that the standby had fenced when this copy was rebuilt from it.
    pub(crate) rebuilt_at: Option<Epoch>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Stream {
    pub(crate) source: CopyId,
    /// The source's epoch when it connected.
    pub(crate) epoch: Epoch,
}

/// A compare-and-swap whose result the copy is waiting for.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct PendingCas {
    pub(crate) change: Change,
    /// Whether one of its tries has been applied. The result may still be another try's refusal.
    pub(crate) has_won: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Agent {
    pub(crate) directory: Directory,
    pub(crate) machine: CopyMachine,
    /// The latest compare-and-swap. Earlier ones stay in `World::in_flight`.
    pub(crate) pending_cas: Option<PendingCas>,

    /// The epoch of the last `Open` since the start. Only a copy that has one sends streams.
    pub(crate) opened: Option<Epoch>,
    /// The gate itself, as the actions have left it.
    pub(crate) is_open: bool,
    /// The handoff's operation that is under way.
    pub(crate) handoff: Option<HandoffOperation>,
    /// The commands to send a cutover that wait for the stream's thread, oldest first. They stay
    /// queued when the handoff is given up.
    pub(crate) cutovers: Vec<Attempt>,
    /// The destination whose stream has been given a cutover, and has not been told to end. That
    /// stream mirrors nothing more, so its backpressure would hold the guest for good.
    pub(crate) spent_stream: Option<CopyId>,
    /// The sync standby that guests wait for.
    pub(crate) waits_for: Option<CopyId>,
    /// Its replacement, if guests wait for that too.
    pub(crate) also_waits_for: Option<CopyId>,
    /// The enrollment's operation that is under way. Its result may take any time to arrive.
    pub(crate) enrollment: Option<EnrollmentOperation>,
    /// Whether the result of a standby's inspection is on its way to the machine.
    pub(crate) is_inspecting: bool,

    /// The stream that writes to this copy. It goes on writing until something ends it.
    pub(crate) inbound: Option<Stream>,
    /// A cutover that has arrived, after all of the data. It may reach the machine at any time
    /// until its stream is ended or replaced.
    pub(crate) received_cutover: Option<(Epoch, MoveId)>,
}

impl Agent {
    pub(crate) fn start(copy: CopyId, directory: Directory) -> Self {
        Self {
            directory,
            machine: CopyMachine::new(
                OwnershipMachine::new(copy, SIZE_BYTES, directory.epochs, false),
                &TIMING,
            ),
            pending_cas: None,
            opened: None,
            is_open: false,
            handoff: None,
            waits_for: None,
            also_waits_for: None,
            cutovers: Vec::new(),
            spent_stream: None,
            enrollment: None,
            is_inspecting: false,
            inbound: None,
            received_cutover: None,
        }
    }

    pub(crate) fn takes_data_from(&self, source: CopyId) -> bool {
        self.inbound.is_some_and(|stream| stream.source == source)
    }
}
