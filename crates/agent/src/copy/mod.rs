//! One copy of a disk, at work on this host.
//!
//! Each copy has one task, in [`task`], which owns a [`tidewater_ownership::CopyMachine`]. That
//! machine makes every decision about ownership, and the task does the I/O for it. The rest of the
//! agent sees only a [`LocalCopy`]: the volume, a queue of commands to the task, and the status that the
//! task publishes. Guests' requests go straight to the volume, and never wait for the task.
//!
//! | module | what the task does there |
//! | --- | --- |
//! | [`reconcile`] | brings the copy into line with each new version of the disk's record |
//! | [`effects`] | stores epochs, opens and closes the gate, and asks the registry for an epoch |
//! | [`handoff`] | runs the source's steps of a handoff |
//! | [`standby`] | runs the steps of a sync standby's enrollment and failover |
//! | [`outbound`] | keeps a stream running from an owner to each replica |
//! | [`inbound`] | takes an owner's stream on a replica, and the cutover at its end |
//! | [`change_records`] | chooses the backlogs to keep, and makes a retired copy's image durable |
//! | [`backups`] | takes and exports the instants of backups, beside the task |
//! | [`notes`] | stores what a roll call must be told about the copy's replicas |
//! | [`rebuild`] | rebuilds an owner's lost copy from its standby |
//! | [`space`] | keeps a thick image thick, and offers a stale one to those who need its space |
//! | [`attachments`] | stores and enforces which guest may write |

mod attachments;
mod backups;
mod change_records;
mod common_point;
mod effects;
mod error;
mod handle;
mod handoff;
mod inbound;
mod interrupted;
mod io_counters;
mod limiter;
mod notes;
mod operation;
mod outbound;
mod rebuild;
mod reconcile;
mod report;
mod seed;
mod space;
mod standby;
mod task;
mod template;
#[cfg(test)]
mod tests;
mod verify;

pub(crate) use backups::{
    BackupError, OpenBackup, begin_backup, export_for_owner, take_change_record,
};
pub(crate) use handle::{LocalCopy, LocalRole};
pub(crate) use inbound::{take_lane, take_stream};
pub(crate) use interrupted::{lend_tail, lend_writes};
pub(crate) use rebuild::lend_point;
pub(crate) use report::Meters;
pub(crate) use task::{start, stop};
pub(crate) use template::{FrozenTemplate, lend_template};
pub(crate) use verify::{VerifyError, scrub, verify};
