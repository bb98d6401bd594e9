//! One copy: the real [`Custody`], and as little of an agent as it takes to drive it.

use tidewater_ownership::{Change, CopyId, Custody, Epoch, Memory, MoveId};

use crate::common::SIZE_BYTES;

/// All that survives a crash, and what a rollback replaces.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Directory {
    pub(crate) memory: Memory,
    /// The data, reduced to what the promises ask of it: has it every acknowledged write? A write
    /// clears this wherever it does not land, so the number of writes needs no bound.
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

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Handoff {
    pub(crate) id: MoveId,
    pub(crate) to: CopyId,
}

/// A swap that awaits its answer.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Call {
    pub(crate) change: Change,
    /// One of its tries has landed. The answer may still be another try's refusal.
    pub(crate) has_won: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Agent {
    pub(crate) directory: Directory,
    pub(crate) custody: Custody,
    /// The latest only. Earlier swaps live on as strays.
    pub(crate) call: Option<Call>,

    /// The epoch of the last `Open` since the start. Only a copy that has one sends streams.
    pub(crate) opened: Option<Epoch>,
    /// The gate itself, as the actions have left it.
    pub(crate) is_open: bool,
    pub(crate) handoff: Option<Handoff>,
    /// The sync standby that guests wait for.
    pub(crate) waits_for: Option<CopyId>,
    /// A report that may be delivered late, and often.
    pub(crate) caught_up: Option<(CopyId, Epoch)>,

    pub(crate) inbound: Option<Stream>,
    /// Arrived behind all the data. It too may be delivered late, and often.
    pub(crate) go: Option<(Epoch, MoveId)>,
}

impl Agent {
    pub(crate) fn start(copy: CopyId, directory: Directory) -> Self {
        Self {
            directory,
            custody: Custody::new(copy, SIZE_BYTES, directory.memory, false),
            call: None,
            opened: None,
            is_open: false,
            handoff: None,
            waits_for: None,
            caught_up: None,
            inbound: None,
            go: None,
        }
    }

    pub(crate) fn takes_data_from(&self, source: CopyId) -> bool {
        self.inbound.is_some_and(|it| it.source == source && self.custody.accepts_stream(it.epoch))
    }
}
