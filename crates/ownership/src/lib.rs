//! Decides which copy of a disk may serve it, and which guest may write to it.
//!
//! Nothing in this crate does I/O or reads a clock, so the model checker and the simulation run the
//! same code as the agent and the controller.
//!
//! # Terms
//!
//! - A *copy* is one host's data directory for one disk. The *owner* is the copy that serves
//!   guests. A *replica* is a copy to which the owner mirrors its writes: a standby, or the
//!   destination of a move.
//! - A copy's *gate* admits guests' requests while it is open, and holds them while it is closed.
//! - An [`Epoch`] is one numbered period of ownership. Each epoch has exactly one owner.
//! - The *registry* is the controllers' consistent store. It is *restored* when it is put back from
//!   a backup. A copy is *rolled back* when its directory is replaced by an older state of itself.
//!
//! # How the parts fit together
//!
//! The registry holds one [`DiskRecord`] for each disk. A controller applies a [`Change`] to the
//! record with [`DiskRecord::apply`] and stores the result with a compare-and-swap, so two changes
//! cannot race.
//!
//! Each copy runs a [`CopyMachine`]. That machine lets the copy serve only after the copy has won a
//! compare-and-swap that raises the record's epoch. Behind the gate, a [`GuestFence`] lets one
//! guest write at a time, as the record's [`Attachments`] say.
//!
//! After a copy or the registry has rebooted, a [`RollCall`] makes sure that neither has gone back
//! in time, before any epoch is given out.

mod attachments;
mod backups;
mod change;
mod common_point;
mod connection_order;
mod gaps;
mod guest_fence;
mod guests;
mod ids;
mod io_limits;
mod machine;
mod memory;
mod name_reuse;
mod newcomers;
mod plain_writer;
mod provisioning;
mod record;
mod refusal;
mod revert;
mod roll_call;
mod rules;
mod runs;
mod serial;
mod snapshots;
mod tail;
mod write_session;
mod writer_note;

pub use attachments::{ATTACHED_MAX, AttachMode, Attachment, AttachmentNumber, Attachments, Entry};
pub use backups::{BACKUPS_MAX, Backup, BackupChange, BackupState, VmBackup};
pub use change::Change;
pub use common_point::{Cut, PINS_MAX, PinTable, UNIT_DISKS_MAX};
pub use connection_order::{BegunWrite, ConnectionNumber, ConnectionOrder};
pub use gaps::Gaps;
pub use guest_fence::{Access, Admission, GuestFence, PlainNumber, Requester};
pub use guests::{Goodbye, Guest, Guests, Way};
pub use ids::{
    BackupId, BackupName, BadName, CopyId, CutId, DiskId, DiskName, DriveId, Epoch, HostName,
    MoveId, Position, RevertId, Sequence, SnapshotId, SnapshotName,
};
pub use io_limits::IoLimits;
pub use machine::enrollment::{EnrollmentEvent, EnrollmentOperation};
pub use machine::failover::{FailoverEvent, FailoverOperation};
pub use machine::handoff::{Attempt, HandoffAbort, HandoffEvent, HandoffOperation};
pub use machine::ownership::{Action, DurableEpochs, Event, OwnershipMachine, Validity};
pub use machine::timing::{Doubling, Timing};
pub use machine::{CopyMachine, Effect, Input, Situation, StreamState};
pub use memory::{InvalidResumeName, LastStop, Reliance, ResumeName};
pub use name_reuse::{NAME_NEVER_FREED, name_freed_at, with_name_freed_at};
pub use newcomers::{Newcomers, Stamp, Stamps};
pub use plain_writer::{
    ClientAddress, Place, PlainClient, PlainPeriod, PlainWriter, Rivalry, Seating, Ticket, Tickets,
    WRITER_SILENCE_MAX,
};
pub use provisioning::Provisioning;
pub use record::{
    CopyLocation, Difference, DiskRecord, KeepReason, Mode, Move, MoveStats, Origin, Outcome,
    Replica, ReplicaPurpose, ReplicaStage, Retired, Role, Standby, UnixSeconds,
};
pub use refusal::Refusal;
pub use revert::{
    DoneRevert, REVERT_ROOM_BYTES, Revert, RevertChange, RevertRoom, RevertStage,
    halted_revert_advice,
};
pub use roll_call::{
    Answer, Attendance, Obstacle, RecordMark, ReplicaNotes, RollCall, Settlement, Wait,
};
pub use rules::Applied;
pub use runs::{InvalidRunName, Process, RunId, RunName};
pub use serial::{has_borrowed_end, with_former_serial, with_own_serial};
pub use snapshots::{SNAPSHOTS_MAX, Snapshot, SnapshotChange, SnapshotReport, Snapshots};
pub use tail::TailTrust;
pub use write_session::{InvalidWriteSession, WriteSession};
pub use writer_note::{ConnectionId, PlainConnection, WriterNote};
