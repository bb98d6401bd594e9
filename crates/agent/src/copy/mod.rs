//! One copy of a disk, at work on this host.
//!
//! Each copy has one task, in [`task`], which owns a [`tidewater_ownership::CopyMachine`]. That
//! machine makes every decision about ownership, and the task does the I/O for it. The rest of the
//! agent sees only a [`LocalCopy`]: the volume, a queue of commands to the task, and the status that the
//! task publishes. Guests' requests go straight to the volume, and never wait for the task.
//!
//! The modules form three layers, and none uses a higher one:
//!
//! 1. [`handle`] and the types of its fields;
//! 2. the work that needs only a handle, such as the [`outbound`] and [`inbound`] streams, [`backups`] and [`rebuild`];
//! 3. [`task`], whose state nothing else can see.

mod attachments;
mod audit;
mod backups;
pub(crate) mod census;
mod change_records;
mod checksums;
mod command;
mod common_point;
mod error;
mod faults;
mod handle;
mod inbound;
mod interrupted;
mod limiter;
mod limping;
mod mending;
mod missing_writes;
mod notes;
mod open_backups;
mod operation;
mod outbound;
mod plain_writer;
mod point_reader;
mod rebuild;
mod report;
mod revert;
mod revert_room;
mod seed;
mod snapshots;
mod space;
mod task;
mod template;
#[cfg(test)]
mod tests;
mod unchecked;
mod verify;
mod watchdog;

pub(crate) use audit::audit_standby;
pub(crate) use backups::{
    BackupError, begin_backup, export_for_owner, lend_snapshots, take_change_record, take_snapshots,
};
pub(crate) use change_records::keeps_records;
pub(crate) use handle::{LocalCopy, LocalRole};
pub(crate) use inbound::{take_lane, take_stream};
pub(crate) use interrupted::{lend_tail, lend_writes};
pub(crate) use mending::lend;
pub(crate) use missing_writes::lend_image;
pub(crate) use open_backups::OpenBackup;
pub(crate) use plain_writer::Keeping;
pub(crate) use rebuild::lend_point;
pub(crate) use report::Meters;
pub(crate) use snapshots::{SnapshotError, take_snapshot};
pub(crate) use task::{start, stop};
pub(crate) use template::{FrozenTemplate, lend_template};
pub(crate) use verify::{VerifyError, scrub, verify};
