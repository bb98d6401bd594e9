//! One copy of a disk, at work on this host.
//!
//! Each copy has one task, in [`task`], which owns a [`tidewater_ownership::CopyMachine`]. That
//! machine makes every decision about ownership, and the task does the I/O for it. The rest of the
//! agent sees only a [`LocalCopy`]: the volume, a queue of commands to the task, and the status that the
//! task publishes. Guests' requests go straight to the volume, and never wait for the task.
//!
//! | module | what the task does there |
//! | --- | --- |
//! | [`follower`] | brings the copy into line with each new version of the disk's record |
//! | [`custody`] | stores epochs, opens and closes the gate, and asks the registry for an epoch |
//! | [`handoff`] | runs the source's steps of a handoff |
//! | [`standby`] | runs the steps of a sync standby's enrollment and failover |
//! | [`outgoing`] | keeps a stream running from an owner to each replica |
//! | [`intake`] | takes an owner's stream on a replica, and the cutover at its end |
//! | [`startup`] | checks that an owner was not rolled back, before it may claim an epoch |
//! | [`rebuild`] | makes an owner's lost copy anew from its standby |
//! | [`attachments`] | stores and enforces which guest may write |

mod attachments;
mod custody;
mod follower;
mod handoff;
mod intake;
mod notes;
mod operation;
mod outgoing;
mod rebuild;
mod standby;
mod startup;
mod state;
mod status;
mod task;
mod waiting;

pub(crate) use intake::take_stream;
pub(crate) use rebuild::lend_point;
pub(crate) use state::{LocalCopy, LocalRole};
pub(crate) use status::{Meters, verify};
pub(crate) use task::{start, stop};
