//! Who may write to a disk. Nothing here does I/O or reads a clock.
//!
//! The registry holds one [`DiskRecord`] for each disk. It changes only through [`DiskRecord::apply`],
//! under a compare-and-swap, so changes cannot race. Each copy of the disk runs a
//! [`CopyMachine`], which opens that copy's write gate only on winning a swap to the next [`Epoch`].
//! Behind the gate, a [`GuestFence`] lets one guest write at a time, as the record's
//! [`Attachments`] say.

mod attachments;
mod change;
mod guest_fence;
mod history;
mod ids;
mod lineage;
mod machine;
mod record;
mod refusal;
mod rules;
mod startup;
mod write_session;

pub use attachments::{ATTACHED_MAX, AttachMode, Attachment, AttachmentNumber, Attachments};
pub use change::Change;
pub use guest_fence::{Admission, GuestFence, Requester};
pub use history::{HistoryTooLong, ReplicaAhead, Restart, RestartHistory, StartGrounds};
pub use ids::{BadName, CopyId, DiskId, DiskName, Epoch, HostName, MoveId, Position, Sequence};
pub use lineage::{Predecessors, Resumed};
pub use machine::enrollment::{EnrollmentEvent, EnrollmentOperation};
pub use machine::failover::{FailoverEvent, FailoverOperation};
pub use machine::handoff::{Attempt, HandoffAbort, HandoffEvent, HandoffOperation};
pub use machine::ownership::{Action, DurableEpochs, Event, OwnershipMachine, Validity};
pub use machine::timing::{Doubling, Timing};
pub use machine::{CopyMachine, Effect, Input, Situation, StreamState};
pub use record::{
    CopyLocation, DiskRecord, KeepReason, Mode, Move, MoveStats, Origin, Outcome, OwnerEpoch,
    Retired, Role, Standby, UnixSeconds,
};
pub use refusal::Refusal;
pub use rules::Applied;
pub use startup::{FileEvidence, ReplicaWait, StartEvidence};
pub use write_session::{InvalidWriteSession, WriteSession};
